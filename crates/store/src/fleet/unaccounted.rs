//! The times that the store cannot account for.
//!
//! A store that was only off has the same bytes as one that ran on and was then rolled back. Whatever a rollback lost was stored
//! after the last entry that is left. So from that entry until the next, the store vouches for no absence.

use backtrail_api::Stretch;
use serde::{Deserialize, Serialize};

const MOST_STRETCHES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unaccounted {
    /// Oldest first.
    ended: Vec<Stretch>,
    /// The date of the fleet's last entry that has one.
    last_unix_ms: Option<u64>,
    /// The fleet's voters have all started since that entry.
    is_open: bool,
}

impl Unaccounted {
    /// Takes each entry of the fleet's group, with its date or zero. It `is_cold` if no voter has run since the one before.
    pub fn note_entry(&mut self, is_cold: bool, unix_ms: u64) {
        self.is_open |= is_cold && self.last_unix_ms.is_some();
        if unix_ms > 0 {
            if std::mem::take(&mut self.is_open) {
                self.push(Stretch { from_unix_ms: self.last_unix_ms, to_unix_ms: unix_ms });
            }
            self.last_unix_ms = Some(unix_ms);
        }
    }

    /// A shard lacks commits that were counted, so it has gone back further than the fleet's group.
    pub(super) fn note_cut(&mut self) {
        self.push(Stretch { from_unix_ms: None, to_unix_ms: self.last_unix_ms.unwrap_or(0) });
    }

    /// Too many stretches are joined, the oldest first.
    fn push(&mut self, stretch: Stretch) {
        self.ended.push(stretch);
        if self.ended.len() > MOST_STRETCHES {
            let (oldest, next) = (self.ended.remove(0), &mut self.ended[0]);
            next.from_unix_ms = next.from_unix_ms.min(oldest.from_unix_ms);
            next.to_unix_ms = next.to_unix_ms.max(oldest.to_unix_ms);
        }
    }

    pub(super) fn stretches(&self, unix_ms: u64) -> impl Iterator<Item = Stretch> {
        let open = self.is_open.then_some(Stretch { from_unix_ms: self.last_unix_ms, to_unix_ms: unix_ms });
        self.ended.iter().copied().chain(open)
    }
}

#[test]
fn every_cold_start_but_the_founding_stays_covered() {
    let mut unaccounted = Unaccounted::default();
    unaccounted.note_entry(true, 0);
    unaccounted.note_entry(false, 10);
    assert_eq!(unaccounted.stretches(15).count(), 0);
    for start in 1..40 {
        unaccounted.note_entry(true, 0);
        let open = Stretch { from_unix_ms: Some(start * 10), to_unix_ms: start * 10 + 3 };
        assert_eq!(unaccounted.stretches(open.to_unix_ms).last(), Some(open));
        [5, 10].into_iter().for_each(|later| unaccounted.note_entry(false, start * 10 + later));
    }
    let is_covered = |at| unaccounted.stretches(500).any(|it| it.from_unix_ms < Some(at) && at < it.to_unix_ms);
    assert!((1..40).all(|start| is_covered(start * 10 + 1)) && !is_covered(397));
    assert_eq!(unaccounted.stretches(500).count(), MOST_STRETCHES);
}
