//! How many triggers a trace has had, of which a revision lists only the first.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{TriggerId, TriggerNote};

/// An exact count holds this many offered triggers: a few from each host of the widest request.
const MOST_IDS: usize = 4096;

/// Offers are repeated freely, to any coordinator, so an exact count remembers which triggers it has.
/// Related triggers are left out, since hosts do not offer them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerCount {
    /// Sorted by the hash of an offered trigger's ID, with the number of triggers that it stands for on its host.
    Exact(Vec<([u8; 8], u32)>),
    /// Counting has stopped.
    AtLeast(u64),
}

impl Default for TriggerCount {
    fn default() -> Self {
        Self::Exact(Vec::new())
    }
}

impl TriggerCount {
    /// For a revision that was stored with only its list, which may have left some out.
    pub const UNCOUNTED: Self = Self::AtLeast(0);

    /// Notes that the trigger stands for at least so many, and says whether that changed anything.
    pub fn add(&mut self, TriggerId { host, epoch, sequence }: TriggerId, count: u32) -> bool {
        let hash = xxh3_64([host.0, epoch.0, sequence].map(u64::to_le_bytes).as_flattened());
        count > 0 && self.raise(hash.to_le_bytes(), count)
    }

    /// Takes in another count of the same trace, and says whether that changed anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        match other {
            Self::Exact(counts) => counts.iter().filter(|&&(hash, count)| self.raise(hash, count)).count() > 0,
            Self::AtLeast(_) if !self.is_exact() => false,
            Self::AtLeast(count) => {
                *self = Self::AtLeast(self.sum().max(*count));
                true
            }
        }
    }

    pub fn stop(&mut self) {
        *self = Self::AtLeast(self.sum());
    }

    pub fn is_exact(&self) -> bool {
        matches!(self, Self::Exact(_))
    }

    /// With the related triggers that are listed. A trigger whose origin died may be known only from the list.
    pub fn total(&self, listed: &[TriggerNote]) -> u64 {
        let related = listed.iter().filter(|note| note.cause.related_to.is_some()).count();
        (self.sum() + related as u64).max(listed.len() as u64)
    }

    fn sum(&self) -> u64 {
        match self {
            Self::Exact(counts) => counts.iter().map(|&(_, count)| u64::from(count)).sum(),
            Self::AtLeast(count) => *count,
        }
    }

    fn raise(&mut self, hash: [u8; 8], count: u32) -> bool {
        let Self::Exact(counts) = self else { return false };
        match counts.binary_search_by_key(&hash, |&(hash, _)| hash) {
            Ok(place) if counts[place].1 >= count => return false,
            Ok(place) => counts[place].1 = count,
            Err(place) => counts.insert(place, (hash, count)),
        }
        if counts.len() > MOST_IDS {
            self.stop();
        }
        true
    }
}

#[test]
fn repeated_offers_count_once_in_any_order_until_there_are_too_many_to_remember() {
    let id = |sequence| TriggerId { host: crate::HostId(1), epoch: crate::Epoch(1), sequence };
    let [mut one, mut other] = [(); 2].map(|()| TriggerCount::default());
    let changes = [(1, 1), (2, 5), (1, 1), (2, 3), (3, 0)].map(|(sequence, count)| one.add(id(sequence), count));
    assert_eq!((changes, one.total(&[])), ([true, true, false, false, false], 6));
    other.add(id(2), 1_000_000);
    assert_eq!((one.merge(&other), one.merge(&other), one.total(&[])), (true, false, 1_000_001));

    (3..=MOST_IDS as u64).for_each(|sequence| _ = one.add(id(sequence), 1));
    assert!(one.is_exact() && one.add(id(0), 1) && !one.add(id(u64::MAX), 1));
    assert_eq!(one, TriggerCount::AtLeast(1_000_000 + MOST_IDS as u64));
    assert!(other.merge(&one) && other == one);
}
