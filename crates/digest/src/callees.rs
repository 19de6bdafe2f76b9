//! Keeps the pieces of a large trace that have a failure whose parent is elsewhere.
//!
//! Until its caller's piece comes, nothing shows which of hundreds of failed callees matters, so a reduction may drop it.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::node::{Node, role};

/// A failed visit's piece has about 150 bytes.
const MOST_BYTES: usize = 4 << 20;
/// What an entry of `by_caller` takes.
const ENTRY_BYTES: usize = 64;

#[derive(Debug, Default)]
pub struct Callees {
    /// Digests as postcard, end to end.
    pieces: Vec<u8>,
    /// By the parent of a failure and the start of its piece, that piece's end.
    by_caller: BTreeMap<(u64, usize), usize>,
}

impl Callees {
    /// `nodes` are those of `piece`.
    pub fn keep(&mut self, piece: &[u8], nodes: &[Node]) {
        if self.pieces.len() + self.by_caller.len() * ENTRY_BYTES > MOST_BYTES {
            return;
        }
        let Range { start, end } = self.pieces.len()..self.pieces.len() + piece.len();
        let heads = nodes.iter().filter(|node| node.failure.is_some() && node.parent != 0);
        for head in heads.filter(|node| node.is_awaited() && !node.is(role::PLACED)) {
            self.by_caller.insert((head.parent, start), end);
            if self.pieces.len() == start {
                self.pieces.extend_from_slice(piece);
            }
        }
    }

    /// The pieces with a failed child of this span.
    pub fn of(&self, caller: u64) -> impl Iterator<Item = Range<usize>> {
        self.by_caller.range((caller, 0)..=(caller, usize::MAX)).map(|(&(_, start), &end)| start..end)
    }

    pub fn piece(&self, place: Range<usize>) -> &[u8] {
        &self.pieces[place]
    }
}
