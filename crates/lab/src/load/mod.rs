//! What is to be played: requests as plans, and when each is due.

mod absence;
mod plan;
mod replay_file;
mod schedule;
mod topology;
mod traffic;

use std::sync::Arc;

pub use absence::Absence;
pub use plan::{Cast, Hop, Process, Request, Visit, host_name, host_number};
pub use replay_file::ReplayFile;
pub use schedule::{Schedule, Share, Stream};
use serde::{Deserialize, Serialize};
pub use topology::Topology;
pub use traffic::{Mix, Shape};

/// Names one request of a load. Every lab process can make the request's plan from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(u64);

impl Key {
    const INDEX_BITS: u32 = 40;

    pub fn new(stream: usize, index: u64) -> Self {
        Self((stream as u64) << Self::INDEX_BITS | index)
    }

    pub fn stream(self) -> usize {
        (self.0 >> Self::INDEX_BITS) as usize
    }

    pub fn index(self) -> u64 {
        self.0 & ((1 << Self::INDEX_BITS) - 1)
    }

    pub fn bits(self) -> u64 {
        self.0
    }
}

/// Numbered streams of requests, each in order of time.
pub trait Load: Send + Sync {
    fn cast(&self) -> &Cast;

    fn streams(&self) -> usize;

    /// The stream's first request from `key` on that this process starts, and when it is due in microseconds.
    fn next(&self, key: Key) -> Option<(Key, u64)>;

    fn request(&self, key: Key) -> Arc<Request>;

    /// Whether the player keeps a record of what the stream's requests did.
    fn is_tracked(&self, stream: usize) -> bool;

    /// The most span bytes that each process is expected to record in a second, which sizes its ring.
    fn peak_bytes_per_s(&self) -> Vec<u64>;

    /// The processes that exit during the load, each with its time in microseconds. No visit runs in one after that.
    fn exits(&self) -> Vec<(u32, u64)> {
        Vec::new()
    }

    /// The span bytes of each process's largest visit, where that estimate can miss it. It may take seconds.
    fn largest_visits(&self) -> Vec<u64> {
        vec![0; self.cast().processes.len()]
    }
}
