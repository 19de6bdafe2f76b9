//! Which commits have seals whose verdict or doubt a ruling may still change, so that a decree need not have all read again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use backtrail_model::Doubt;
use backtrail_model::open_calls::HostMask;
use backtrail_model::ruling::{Decree, Ruling};
use backtrail_pack::{Entry, Note};

use crate::{Commit, Entered, Unavailable};

/// About 7 MB. Past it the older half is forgotten, and a decree that reaches back there has its commits scanned.
const MOST_PLACES: usize = 100_000;

/// A sealer, its batch, and the position of a commit with seals of that.
type Place = (u64, u64, u64);

/// Which rulings may still change the seals at a place.
#[derive(Default)]
struct Exposure {
    /// They have a doubt that never ends, so their verdicts stand.
    is_doubted_for_good: bool,
    /// The hosts that can still make one of them near after that.
    suspects: HostMask,
}

pub(super) fn suspects_of(commit: &Commit, entry: &Entry) -> HostMask {
    let note = entry.location.note.of(&commit.head).and_then(Note::parse).ok();
    note.and_then(|note| note.outline).map_or(HostMask::ALL, |outline| outline.suspects)
}

/// A seal that suspects every host is near for good once it is doubted for good.
pub(super) fn once_doubted_for_good(suspects: HostMask) -> HostMask {
    if suspects == HostMask::ALL { HostMask::default() } else { suspects }
}

/// The hosts that can make a seal near through a ruling that names only an earlier seal of its trace.
pub(super) fn inherited_suspects(commit: &Commit, entry: &Entry, number: u32) -> HostMask {
    if number > 1 { once_doubted_for_good(suspects_of(commit, entry)) } else { HostMask::default() }
}

pub(super) fn may_concern(decree: &Decree, suspects: HostMask) -> bool {
    suspects != HostMask::default() && decree.rulings.iter().any(|ruling| ruling.change.may_concern(suspects))
}

pub(super) struct Unsettled {
    /// It knows nothing of the commits up to this position.
    pub known_after: u64,
    places: BTreeMap<Place, Exposure>,
    /// By each commit's position, its [`inherited_suspects`].
    later_seals: BTreeMap<u64, HostMask>,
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
        Self { known_after: position, places: BTreeMap::new(), later_seals: BTreeMap::new() }
    }

    /// Takes each commit in order, once its news has been read.
    pub fn note(&mut self, commit: &Commit) -> Result<(), Unavailable> {
        for (entry, number) in commit.seals()? {
            let inherited = inherited_suspects(commit, &entry, number);
            if inherited != HostMask::default() {
                let suspects = self.later_seals.entry(commit.position).or_default();
                *suspects = suspects.union(inherited);
            }
            let Some(cohort) = entry.filing.cohort else { continue };
            let exposure = self.places.entry((entry.attempt.sealer, cohort.batch, commit.position)).or_default();
            exposure.suspects = exposure.suspects.union(once_doubted_for_good(suspects_of(commit, &entry)));
        }
        for ruling in commit.decree.iter().flat_map(|entered| &entered.decree.rulings).filter(|it| settles(it)) {
            let settle = |_: &Place, exposure: &mut Exposure| {
                exposure.is_doubted_for_good = true;
                exposure.suspects == HostMask::default()
            };
            self.places.extract_if(named_by(ruling), settle).for_each(drop);
        }
        if self.places.len() + self.later_seals.len() > MOST_PLACES {
            let mut positions: Vec<u64> = self.places.keys().map(|&(.., position)| position).collect();
            positions.extend(self.later_seals.keys());
            self.known_after = *positions.select_nth_unstable(MOST_PLACES / 2).1;
            self.places.retain(|&(.., position), _| position > self.known_after);
            self.later_seals.retain(|&position, _| position > self.known_after);
        }
        Ok(())
    }

    /// The positions of the known commits whose verdicts or doubts the decree may change.
    pub fn concerned_by(&self, Entered { decree, after, .. }: &Entered) -> BTreeSet<u64> {
        let places = decree.rulings.iter().flat_map(|ruling| {
            let named = self.places.range(named_by(ruling));
            named.filter(|(_, it)| !it.is_doubted_for_good || ruling.change.may_concern(it.suspects))
        });
        let later = self.later_seals.range(after..).filter(|&(_, &suspects)| may_concern(decree, suspects));
        places.map(|(&(.., position), _)| position).chain(later.map(|(&position, _)| position)).collect()
    }
}
