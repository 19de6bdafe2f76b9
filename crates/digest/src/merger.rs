//! Merges a trace's digests as late as possible.
//!
//! Pieces arrive far apart, so whatever a trace holds has left the cache each time. Appending a digest's 70 bytes touches
//! one cache line, where placing its nodes among the others would touch dozens.

use serde::Deserialize;
use serde::de::DeserializeSeed;

use crate::reduce::Budget;
use crate::wire::Appended;
use crate::{Call, Digest};

/// So many bytes hold about a third of the nodes that a digest may have.
const MOST_UNREAD: usize = 8 << 10;
/// The digests of a usual trace fit in this.
const USUAL_BYTES: usize = 1536;

#[derive(Debug, Default)]
pub struct Merger {
    merged: Digest,
    /// Digests as postcard, end to end.
    unread: Vec<u8>,
}

impl Merger {
    /// Adds a piece's digest, as postcard. If it is malformed, only the headline suffers.
    pub fn add(&mut self, digest: &[u8]) {
        self.unread.reserve(USUAL_BYTES.saturating_sub(self.unread.len()));
        self.unread.extend_from_slice(digest);
        if self.unread.len() > MOST_UNREAD {
            self.merged();
        }
    }

    /// All that has been added.
    pub fn merged(&mut self) -> &mut Digest {
        let unread = &mut postcard::Deserializer::from_bytes(&self.unread);
        self.merged.nodes.reserve(self.unread.len() / 32);
        while Appended(&mut self.merged).deserialize(&mut *unread).is_ok()
            && let Ok((calls, replies)) = <(Vec<Call>, Vec<u32>)>::deserialize(&mut *unread)
        {
            self.merged.calls.extend(calls);
            self.merged.replies.extend(replies);
        }
        self.unread = Vec::new();
        self.merged.tidy();
        if self.merged.is_full() {
            self.merged.reduce(Budget::WIDE);
        }
        &mut self.merged
    }
}
