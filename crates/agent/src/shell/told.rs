//! How far each coordinator has been told that the pool has got.
//!
//! A snapshot of a running machine takes back the pool, its files and this process together, so only another machine
//! can know that the host once got further. A coordinator repeats on each new link the last transaction that it was told
//! of. If this agent never told it so much, the pool has gone back.
//!
//! A coordinator is told only of transactions that came before something that it sent. A restored agent hears nothing on
//! its old links, so what it commits meanwhile does not make up for what it lost.

use std::collections::BTreeMap;

use backtrail_model::HostId;

/// Past this many, the coordinators are no longer told apart.
const MOST_COORDINATORS: usize = 4096;

pub struct Told {
    /// The most that a coordinator without an entry can have been told.
    at_most: u64,
    by_coordinator: BTreeMap<HostId, u64>,
}

impl Told {
    /// An earlier agent may have told any coordinator of all that the pool has.
    pub fn new(transaction: u64) -> Self {
        Self { at_most: transaction, by_coordinator: BTreeMap::new() }
    }

    pub fn note(&mut self, coordinator: HostId, transaction: u64) {
        self.by_coordinator.insert(coordinator, transaction);
        if self.by_coordinator.len() > MOST_COORDINATORS {
            *self = Self::new(self.by_coordinator.values().copied().fold(self.at_most, u64::max));
        }
    }

    pub fn at_most(&self, coordinator: HostId) -> u64 {
        self.by_coordinator.get(&coordinator).copied().unwrap_or(self.at_most)
    }
}
