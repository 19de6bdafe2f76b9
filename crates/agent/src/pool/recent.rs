//! The traces that have had a record lately, read from the pool's indexes. Recording itself does no work for this.

use super::Pool;

/// A point in the pool's history.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark {
    pub extent: u64,
    evicted: u64,
    pub ms: u64,
}

impl Pool {
    pub fn mark(&self, now_ms: u64) -> Mark {
        Mark { extent: self.log.index().end(), evicted: self.evicted.numbers().end, ms: now_ms }
    }

    pub fn has_changed_after(&self, mark: Mark) -> bool {
        (mark.extent, mark.evicted) != (self.log.index().end(), self.evicted.numbers().end)
    }

    /// The hash of each trace whose first record came after the mark, and of some others. One may come more than once.
    pub fn hashes_after(&self, mark: Mark) -> impl Iterator<Item = u64> {
        let index = self.log.index();
        let held = (mark.extent.max(index.numbers().start)..index.end()).map(|number| index.get(number).hash);
        held.chain(self.evicted.since(&self.memory, mark.evicted, mark.ms))
    }

    /// Likewise, of each trace that has had any record at that time or later.
    pub fn hashes_since(&self, time_ms: u64) -> impl Iterator<Item = u64> {
        let held = self.log.extents_since(time_ms).map(|number| self.log.index().get(number).hash);
        held.chain(self.evicted.since(&self.memory, 0, time_ms))
    }
}
