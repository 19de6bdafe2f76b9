//! The watches that have ended, and that a stock SDK's span may still concern, since it is exported only after its end.

use std::collections::VecDeque;

use backtrail_model::{Fingerprint, Slot};

use super::tables::Tables;
use crate::time::{Instant, Micros, millis};

/// A watch lingers while there is room. But it keeps a slot followed for only this long after its end, or five minutes in all.
pub(crate) const LINGERS_FOR: Micros = millis(300_000).minus(crate::time::WATCH);
/// Of all slots. A host's own table of watches would have room for as many.
const MOST_WATCHED: usize = 4_000_000;

/// Watches linger only while there are no more than these, the running ones included.
pub(crate) fn most_watched(slots: usize) -> usize {
    MOST_WATCHED * slots / Slot::COUNT
}

#[derive(Debug)]
struct Ended {
    round: u64,
    at: Instant,
    traces: Vec<(u32, Fingerprint)>,
}

/// Oldest first.
#[derive(Debug, Default)]
pub(super) struct Lingering(VecDeque<Ended>);

impl Lingering {
    /// Takes a round's watches, each with its place.
    pub(super) fn add(&mut self, round: u64, traces: Vec<(u32, Fingerprint)>, now: Instant) {
        self.0.push_back(Ended { round, at: now, traces });
    }

    pub(super) fn first_round(&self) -> Option<u64> {
        self.0.front().map(|ended| ended.round)
    }

    /// Drops the watches that ended before that time, and those that there is no room for.
    pub(super) fn trim(&mut self, tables: &Tables, most_watched: usize, before: Instant) {
        while let Some(Ended { round, traces, .. }) =
            self.0.pop_front_if(|ended| ended.at < before || tables.recent().watches.len() >= most_watched)
        {
            let watches = &mut tables.recent().watches;
            traces.into_iter().for_each(|(place, fingerprint)| watches.remove(fingerprint, round, place));
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(|ended| size_of_val(&ended.traces[..])).sum()
    }
}
