//! The agent's state as a snapshot and the changes since, in one half of a region.
//!
//! One word says which half is current and how much of it is committed. A commit appends and then moves that word;
//! a snapshot fills the other half and then flips it. A kill leaves the state of the last commit, whole.
//!
//! ```text
//! word  bit 0: the half    1: the length    48: the version, inverted    56: the version of the entries
//! ```

use backtrail_model::version::Version;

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
    version: Version,
    next_version: Version,
}

impl Journal {
    pub fn new(control: usize, region: Region) -> Self {
        Self {
            control,
            region,
            half: 0,
            len: 0,
            snapshot_len: 0,
            version: Version::FIRST,
            next_version: Version::FIRST,
        }
    }

    /// Of the committed entries.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Of the next commit's.
    pub fn next_version(&self) -> Version {
        self.next_version
    }

    /// Follows the cluster version, as far as this agent can. Returns whether a commit is due for that.
    pub fn raise_version(&mut self, cluster_version: Version) -> bool {
        self.next_version = cluster_version.clamp(self.next_version, Version::NEWEST);
        self.next_version != self.version
    }

    /// `None` if the word is corrupt.
    pub fn stored_version(memory: &Memory, control: usize) -> Option<Version> {
        match memory.load(control).to_be_bytes() {
            [0, 0, 0, 0, 0, 0, 0, 0] => Some(Version::FIRST),
            [number, inverted, ..] => Some(Version(number)).filter(|&it| number == !inverted && it >= Version::FIRST),
        }
    }

    /// The most bytes in a snapshot.
    pub fn capacity(&self) -> usize {
        self.region.len / 2
    }

    /// Everything committed since the last snapshot began.
    pub fn recover<'a>(&mut self, memory: &'a Memory) -> Result<&'a [u8], Unusable> {
        let version = Self::stored_version(memory, self.control).ok_or(Unusable::Corrupt)?;
        self.version = version.known().map_err(|_| Unusable::Version)?;
        self.next_version = version;
        let word = (memory.load(self.control) << 16 >> 16) as usize;
        (self.half, self.len) = (word & 1, word >> 1);
        (self.len <= self.capacity()).then(|| memory.read(self.start(), self.len)).ok_or(Unusable::Corrupt)
    }

    fn start(&self) -> usize {
        self.region.at + self.half * self.capacity()
    }

    /// Whether this many bytes of changes should be appended, or a snapshot written in their place.
    pub fn takes(&self, len: usize) -> bool {
        self.next_version == self.version && self.len + len <= (4 * self.snapshot_len).max(SHORT).min(self.capacity())
    }

    pub fn append(&mut self, memory: &mut Memory, changes: &[u8]) {
        assert!(self.len + changes.len() <= self.capacity(), "pins and sources keep within their budgets");
        memory.write(self.start() + self.len, changes);
        self.len += changes.len();
        let version = u16::from_be_bytes([self.version.0, !self.version.0]);
        memory.store(self.control, u64::from(version) << 48 | (self.len << 1 | self.half) as u64);
    }

    pub fn replace(&mut self, memory: &mut Memory, snapshot: &[u8]) {
        (self.half, self.len, self.snapshot_len) = (self.half ^ 1, 0, snapshot.len());
        self.version = self.next_version;
        self.append(memory, snapshot);
    }
}
