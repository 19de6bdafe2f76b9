//! Visits that have recorded a span, and that the table of visits does not have.
//!
//! A full ring may have dropped the Begin, or it may have gone to a pool that is lost. More often the span has only overtaken
//! its Begin, or been overtaken by its End, so a visit waits here until the pool has been searched.

use backtrail_model::ClusterKey;
use backtrail_model::record::{Header, flag};

use super::long_visits::Key;
use super::visits::Visit;
use super::{Map, new_map};

/// It bounds the searches of one sweep. A further visit is noted at its next span.
const MOST_WAITING: usize = 4096;
/// About half a second of a busy host's Ends.
const RECENT_ENDS: usize = 4096;

#[derive(Debug)]
pub struct Unbegun {
    pub waiting: Map<Key, Visit>,
    /// The hashes of visits that have just ended, which spare the pool most searches. A newer one takes an older one's place.
    recent_ends: Box<[u64; RECENT_ENDS]>,
}

fn hash(header: &Header) -> u64 {
    header.trace.spread(header.visit)
}

impl Unbegun {
    pub fn new(key: ClusterKey) -> Self {
        Self { waiting: new_map(key), recent_ends: Box::new([0; RECENT_ENDS]) }
    }

    pub fn note_span(&mut self, header: &Header, process: u64, now_ms: u64) {
        let hash = hash(header);
        if self.recent_ends[hash as usize % RECENT_ENDS] != hash && self.waiting.len() < MOST_WAITING {
            let visit = Visit { flags: flag::AUTOMATIC, ..Visit::running(header, Some(process), now_ms) };
            self.waiting.entry((header.trace, header.visit)).or_insert(visit);
        }
    }

    #[inline]
    pub fn note_end(&mut self, header: &Header) {
        let hash = hash(header);
        self.recent_ends[hash as usize % RECENT_ENDS] = hash;
        self.remove(header);
    }

    #[inline]
    pub fn remove(&mut self, header: &Header) {
        if !self.waiting.is_empty() {
            self.waiting.remove(&(header.trace, header.visit));
        }
    }
}
