//! A seal's evidence after rulings. They change its verdict and its doubt, and leave it the class, cause and kind of its row.

use backtrail_model::ruling::Change;
use backtrail_model::{Category, Gap, RootCause, TriggerNote};

use crate::{Evidence, Outline};

impl Evidence {
    pub fn take_ruling(&mut self, change: &Change) {
        match (change, &mut self.unruled_gaps) {
            (Change::Doubt { .. }, unruled) => _ = unruled.get_or_insert_with(|| self.gaps.clone()),
            // Revisions have been served with the class that these changes gave them.
            (Change::Add { .. } | Change::Lift(_), unruled) => unruled.iter_mut().for_each(|gaps| change.apply(gaps)),
        }
        change.apply(&mut self.gaps);
    }

    /// The gaps that decide its class.
    pub fn class_gaps(&self) -> &[Gap] {
        self.unruled_gaps.as_deref().unwrap_or(&self.gaps)
    }

    pub fn class(&self) -> Category {
        Category::of(&self.triggers, self.class_gaps())
    }

    pub fn main_trigger(&self) -> Option<&TriggerNote> {
        TriggerNote::main(&self.triggers, self.class_gaps())
    }

    pub fn cause(&self) -> RootCause {
        Outline::cause(&self.headline, &self.triggers, self.class_gaps())
    }

    pub fn outline(&self) -> Outline {
        let ruled = Outline::of(&self.headline, &self.triggers, &self.gaps);
        let Some(gaps) = &self.unruled_gaps else { return ruled };
        let Outline { class, kind, .. } = Outline::of(&self.headline, &self.triggers, gaps);
        Outline { class, kind, ..ruled }
    }
}
