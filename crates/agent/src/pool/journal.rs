//! The agent's state as a snapshot and the changes since, in one half of a region.
//!
//! One word says which half is current and how much of it is committed. A commit appends and then moves that word;
//! a snapshot fills the other half and then flips it. A kill leaves the state of the last commit, whole.

use super::{Memory, Region, Unusable};

/// Below this length a journal is never worth a snapshot. It also bounds the pages that a quiet agent touches.
const SHORT: usize = 32 << 10;

#[derive(Debug)]
pub struct Journal {
    control: usize,
    region: Region,
    half: usize,
    len: usize,
    snapshot_len: usize,
}

impl Journal {
    pub fn new(control: usize, region: Region) -> Self {
        Self { control, region, half: 0, len: 0, snapshot_len: 0 }
    }

    /// The most bytes in a snapshot.
    pub fn capacity(&self) -> usize {
        self.region.len / 2
    }

    /// Everything committed since the last snapshot began.
    pub fn recover<'a>(&mut self, memory: &'a Memory) -> Result<&'a [u8], Unusable> {
        let word = memory.load(self.control) as usize;
        (self.half, self.len) = (word & 1, word >> 1);
        (self.len <= self.capacity()).then(|| memory.read(self.start(), self.len)).ok_or(Unusable::Corrupt)
    }

    fn start(&self) -> usize {
        self.region.at + self.half * self.capacity()
    }

    /// Whether this many bytes of changes should be appended, or a snapshot written in their place.
    pub fn takes(&self, len: usize) -> bool {
        self.len + len <= (4 * self.snapshot_len).max(SHORT).min(self.capacity())
    }

    pub fn append(&mut self, memory: &mut Memory, changes: &[u8]) {
        assert!(self.len + changes.len() <= self.capacity(), "pins and sources keep within their budgets");
        memory.write(self.start() + self.len, changes);
        self.len += changes.len();
        memory.store(self.control, (self.len << 1 | self.half) as u64);
    }

    pub fn replace(&mut self, memory: &mut Memory, snapshot: &[u8]) {
        (self.half, self.len, self.snapshot_len) = (self.half ^ 1, 0, snapshot.len());
        self.append(memory, snapshot);
    }
}
