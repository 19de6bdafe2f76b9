//! Why a trace was kept, as searches and counts show it.

use serde::{Deserialize, Serialize};

use crate::ending::ABORTED_RULE;
use crate::{Class, TriggerNote};

/// The rules that fire for a slow request and give no threshold. An orphaned pin's trigger has no rule, and formats
/// before 4 have no thresholds.
const SLOW_RULES: [&str; 7] = ["", "slow", "explicit", "cancelled", "still_open", "outcome_lost", ABORTED_RULE];

/// What a trigger says about its request. A [`Class`] is only a priority: `slow` is also that of sampled and related
/// traces, and `manual` outranks `error` though it says less.
///
/// The first three variants are stored as the classes of those names are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Category {
    Slow,
    Error,
    Manual,
    /// A rule of the class `slow` picked it, and that rule asks for no duration. Or a baseline picked it, and it failed.
    Sampled,
    Related,
    /// A healthy request, kept for comparison.
    Baseline,
    /// The request may have failed, and the records cannot tell. Versions before 12 lack this and the next.
    Undecided,
    /// It was undecided for a host's silence, and that host has since answered for it.
    Cleared,
}

impl Category {
    pub const ALL: [Self; 8] = [
        Self::Slow,
        Self::Error,
        Self::Manual,
        Self::Sampled,
        Self::Related,
        Self::Baseline,
        Self::Undecided,
        Self::Cleared,
    ];

    /// That of a trace's [main trigger](TriggerNote::main).
    pub fn of(triggers: &[TriggerNote]) -> Self {
        TriggerNote::main(triggers).map_or(Self::Slow, TriggerNote::category)
    }

    pub fn name(self) -> &'static str {
        ["slow", "error", "manual", "sampled", "related", "baseline", "undecided", "cleared"][self as usize]
    }

    fn precedence(self) -> u8 {
        match self {
            Self::Error => 0,
            Self::Undecided => 1,
            Self::Slow => 2,
            Self::Manual => 3,
            Self::Sampled => 4,
            Self::Related => 5,
            Self::Baseline => 6,
            Self::Cleared => 7,
        }
    }
}

impl TriggerNote {
    pub fn category(&self) -> Category {
        let cause = &self.cause;
        match self.class {
            _ if cause.is_undecided => Category::Undecided,
            Class::Error => Category::Error,
            Class::Manual => Category::Manual,
            Class::Slow if cause.related_to.is_some() => Category::Related,
            Class::Slow if cause.threshold_ns.is_some() || SLOW_RULES.contains(&&*cause.rule) => Category::Slow,
            Class::Slow if cause.is_baseline() && cause.error.is_empty() => Category::Baseline,
            Class::Slow => Category::Sampled,
        }
    }

    /// The trigger that says most about a trace: the first error, or else the first undecided, slow, manual, sampled, related or baseline one.
    pub fn main(triggers: &[Self]) -> Option<&Self> {
        triggers.iter().min_by_key(|trigger| trigger.category().precedence())
    }
}
