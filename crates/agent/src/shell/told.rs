//! How far each coordinator, and the store, has been told that the pool has got.
//!
//! A snapshot of a running machine takes back the pool, its files and this process together, so only another machine
//! can know that the host once got further. A coordinator repeats on each new link the last transaction that it was told
//! of. If this agent never told it so much, the pool has gone back.
//!
//! A coordinator is told only of transactions that came before something that it sent. A restored agent hears nothing on
//! its old links, so what it commits meanwhile does not make up for what it lost.
//!
//! Coordinators forget that when they restart. So they also repeat the number of the last status that the store has had.

use std::collections::{BTreeMap, VecDeque};

use backtrail_model::HostId;

/// Past this many, the coordinators are no longer told apart.
const MOST_COORDINATORS: usize = 4096;
/// A status is sent at most once a second.
const MOST_STATUSES: usize = 1024;

pub struct Told {
    /// The most that a coordinator without an entry can have been told.
    at_most: u64,
    by_coordinator: BTreeMap<HostId, u64>,
    /// The sequence numbers of the last statuses, in order. Any number up to the first may have been sent.
    statuses: VecDeque<u64>,
}

impl Told {
    /// An earlier agent may have told any coordinator of all that the pool has.
    pub fn new(transaction: u64, status: u64) -> Self {
        Self { at_most: transaction, by_coordinator: BTreeMap::new(), statuses: [status].into() }
    }

    pub fn note(&mut self, coordinator: HostId, transaction: u64) {
        self.by_coordinator.insert(coordinator, transaction);
        if self.by_coordinator.len() > MOST_COORDINATORS {
            self.at_most = std::mem::take(&mut self.by_coordinator).into_values().fold(self.at_most, u64::max);
        }
    }

    pub fn at_most(&self, coordinator: HostId) -> u64 {
        self.by_coordinator.get(&coordinator).copied().unwrap_or(self.at_most)
    }

    pub fn note_status(&mut self, sequence: u64) {
        if self.statuses.back() != Some(&sequence) {
            self.statuses.push_back(sequence);
            self.statuses.drain(..self.statuses.len().saturating_sub(MOST_STATUSES));
        }
    }

    pub fn may_have_sent(&self, sequence: u64) -> bool {
        sequence <= self.statuses[0] || self.statuses.binary_search(&sequence).is_ok()
    }
}

#[test]
fn statuses_that_were_sent_after_a_restore_do_not_hide_those_that_were_forgotten() {
    let mut told = Told::new(0, 100);
    [100, 130, 130, 190].into_iter().for_each(|sequence| told.note_status(sequence));
    assert_eq!([7, 100, 130, 150, 190, 200].map(|it| told.may_have_sent(it)), [true, true, true, false, true, false]);
}
