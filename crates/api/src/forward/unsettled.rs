//! Which commits have seals whose verdict a ruling may still change, so that a decree need not have all read again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use backtrail_model::Doubt;
use backtrail_model::ruling::{Decree, Ruling};

use crate::{Commit, Unavailable};

/// About 4 MB. Past it the older half is forgotten, and a decree that reaches back there has its commits scanned.
const MOST_PLACES: usize = 100_000;

/// A sealer, its batch, and the position of a commit with seals of that.
type Place = (u64, u64, u64);

pub(super) struct Unsettled {
    /// It knows nothing of the commits up to this position.
    pub known_after: u64,
    places: BTreeSet<Place>,
}

fn named_by(Ruling { sealer, batches, .. }: &Ruling) -> RangeInclusive<Place> {
    (*sealer, *batches.start(), 0)..=(*sealer, *batches.end(), u64::MAX)
}

/// Whether it gives every seal of its batches a doubt that never ends.
fn settles(ruling: &Ruling) -> bool {
    let is_for_good = ruling.change.added().is_some_and(|(_, cause)| cause != Doubt::Unreachable);
    is_for_good && ruling.silent.is_none() && ruling.except.is_empty()
}

impl Unsettled {
    pub fn after(position: u64) -> Self {
        Self { known_after: position, places: BTreeSet::new() }
    }

    /// Takes each commit in order, once its news has been read.
    pub fn note(&mut self, commit: &Commit) -> Result<(), Unavailable> {
        for (entry, _) in commit.seals()? {
            self.places.extend(entry.filing.cohort.map(|it| (entry.attempt.sealer, it.batch, commit.position)));
        }
        for ruling in commit.decree.iter().flat_map(|entered| &entered.decree.rulings).filter(|it| settles(it)) {
            self.places.extract_if(named_by(ruling), |_| true).for_each(drop);
        }
        if self.places.len() > MOST_PLACES {
            let mut positions: Vec<u64> = self.places.iter().map(|&(.., position)| position).collect();
            self.known_after = *positions.select_nth_unstable(MOST_PLACES / 2).1;
            self.places.retain(|&(.., position)| position > self.known_after);
        }
        Ok(())
    }

    /// The positions of the known commits whose verdicts the decree may change.
    pub fn concerned_by(&self, decree: &Decree) -> BTreeSet<u64> {
        let places = decree.rulings.iter().flat_map(|ruling| self.places.range(named_by(ruling)));
        places.map(|&(.., position)| position).collect()
    }
}
