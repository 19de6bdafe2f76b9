//! Keeps the pieces of a large trace that have a failure whose parent is elsewhere.
//!
//! Until its caller's piece comes, nothing shows which of hundreds of failed callees matters, so a reduction may drop it.
//! That piece may come only in a later revision, so these are stored with a digest that has dropped any.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::node::{Node, role};

/// A failed visit's piece has about 150 bytes.
const MOST_BYTES: usize = 4 << 20;
/// What an entry of `by_caller` takes.
const ENTRY_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Callees {
    /// [Pieces](crate::piece), end to end.
    #[serde(with = "serde_bytes")]
    pieces: Vec<u8>,
    /// By the parent of a failure and the start of its piece, that piece's end.
    by_caller: BTreeMap<(u64, usize), usize>,
    /// A piece was turned away for lack of room.
    pub has_overflowed: bool,
}

impl Node {
    /// Whether it failed, and may be the reason why a span of another piece did.
    pub fn is_failed_callee(&self) -> bool {
        self.failure.is_some() && self.parent != 0 && self.is_awaited() && !self.is(role::PLACED)
    }
}

impl Callees {
    /// `nodes` are those of `piece`.
    pub fn keep(&mut self, piece: &[u8], nodes: &[Node]) {
        self.insert(piece, nodes.iter().filter(|node| node.is_failed_callee()).map(|node| node.parent));
    }

    pub fn merge(&mut self, other: &Self) {
        let mut entries: Vec<_> = other.by_caller.iter().map(|(&(caller, start), &end)| (start, end, caller)).collect();
        entries.sort_unstable();
        for same in entries.chunk_by(|a, b| a.0 == b.0) {
            self.insert(other.piece(same[0].0..same[0].1), same.iter().map(|&(.., caller)| caller));
        }
        self.has_overflowed |= other.has_overflowed;
    }

    fn insert(&mut self, piece: &[u8], callers: impl Iterator<Item = u64>) {
        let mut callers = callers.peekable();
        let Some(&first) = callers.peek() else { return };
        // A piece that is sent again is among the few of its caller. A caller of thousands may keep a repeat.
        if self.of(first).take(8).any(|place| self.piece(place) == piece) {
            return;
        } else if self.pieces.len() + self.by_caller.len() * ENTRY_BYTES > MOST_BYTES {
            self.has_overflowed = true;
            return;
        }
        let start = self.pieces.len();
        self.pieces.extend_from_slice(piece);
        self.by_caller.extend(callers.map(|caller| ((caller, start), start + piece.len())));
    }

    /// The pieces with a failed child of this span.
    pub fn of(&self, caller: u64) -> impl Iterator<Item = Range<usize>> {
        self.by_caller.range((caller, 0)..=(caller, usize::MAX)).map(|(&(_, start), &end)| start..end)
    }

    pub fn piece(&self, place: Range<usize>) -> &[u8] {
        self.pieces.get(place).unwrap_or_default()
    }
}
