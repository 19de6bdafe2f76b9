//! The running visits that the journal keeps. A restart finds the others by their Begins, which the pool evicts in time.

use backtrail_model::{ClusterKey, TraceId};

use super::visits::Visit;
use super::{Map, new_map};

/// At least the length of a visit's journal entry.
const CHARGE: usize = 72;

/// A trace and a visit's ID.
pub type Key = (TraceId, u64);

#[derive(Debug)]
pub struct LongVisits {
    /// Each as the journal has it.
    pub all: Map<Key, Visit>,
    /// Those whose journal entry is out of date.
    pub unsaved: Vec<Key>,
    most: usize,
}

impl LongVisits {
    pub fn new(key: ClusterKey, budget: usize) -> Self {
        Self { all: new_map(key), unsaved: Vec::new(), most: budget / CHARGE }
    }

    /// A quarter of the room is for pinned traces alone.
    pub fn keep(&mut self, trace: TraceId, visit: Visit, is_pinned: bool) {
        let (key, most) = ((trace, visit.id), if is_pinned { self.most } else { self.most * 3 / 4 });
        if self.all.get(&key).map_or(self.all.len() < most, |kept| *kept != visit) {
            self.all.insert(key, visit);
            self.unsaved.push(key);
        }
    }

    #[inline]
    pub fn remove(&mut self, key: Key) {
        if !self.all.is_empty() && self.all.remove(&key).is_some() {
            self.unsaved.push(key);
        }
    }

    pub fn is_within_budget(&self) -> bool {
        self.all.len() <= self.most
    }
}
