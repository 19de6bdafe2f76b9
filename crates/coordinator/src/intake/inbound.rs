//! What agents have sent, sorted for the core: what concerns a link, and each part's share of what concerns a trace.
//!
//! Memory that crosses between threads is what a coordinator mostly pays for, so the reads of many links share a few
//! flat arrays.

use std::ops::Range;

use backtrail_digest::Digest;
use backtrail_model::fetch::fetch;
use backtrail_model::{Crumb, SpanGroup, Ticket, TraceId};
use backtrail_proof::{Call, Mark, Visit, VisitId};
use backtrail_wire::link::{Offer, ToCoordinator};

use crate::ids::{LinkId, PARTS};

/// Waiting for more than this would save nothing.
const MOST_READS: usize = 128;
const MOST_ITEMS_IN_A_SHARE: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Inbound {
    pub reads: Vec<Read>,
    /// Those that concern no one trace, in the order of the reads.
    pub messages: Vec<ToCoordinator>,
    pub shares: [Share; PARTS],
}

impl Inbound {
    pub(crate) fn is_full(&self) -> bool {
        self.reads.len() >= MOST_READS || self.shares.iter().any(|share| share.items.len() >= MOST_ITEMS_IN_A_SHARE)
    }
}

/// What one link had to say at one time.
#[derive(Debug, Default)]
pub(crate) struct Read {
    /// `None` if all that it said is to be ignored.
    pub link: Option<LinkId>,
    /// How many of [`Inbound::messages`] are its own.
    pub messages: usize,
    pub is_answering: bool,
    pub pieces: u32,
    pub record_bytes: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Share {
    /// Each with the place of its read.
    pub items: Vec<(u32, Item)>,
    pub facts: Contents,
}

impl Share {
    /// Makes room at once for a usual batch, or for its share of a read of so many messages.
    pub(crate) fn open(&mut self, messages: usize) -> &mut Self {
        if self.items.len() == self.items.capacity() {
            let pieces = 32 + messages / PARTS;
            self.items.reserve(pieces);
            self.facts.visits.reserve(pieces);
            self.facts.spans.reserve(pieces);
            self.facts.calls.reserve(2 * pieces);
            self.facts.crumbs.reserve(8 * pieces);
        }
        self
    }

    /// Another core has written it.
    pub(crate) fn fetch(&self) {
        fetch(&self.items[..]);
        fetch(&self.facts.visits[..]);
        fetch(&self.facts.calls[..]);
        fetch(&self.facts.crumbs[..]);
        fetch(&self.facts.spans[..]);
    }
}

#[derive(Debug)]
pub(crate) enum Item {
    Piece(Arrival),
    Offer(Box<Offer>),
    GaveUp(TraceId),
}

/// What the pieces of one [`Share`] held, end to end.
#[derive(Debug, Default)]
pub(crate) struct Contents {
    pub visits: Vec<Visit>,
    pub calls: Vec<Call>,
    pub marks: Vec<Mark>,
    pub crumbs: Vec<Crumb>,
    /// Each is taken by the collection that keeps it.
    pub spans: Vec<Option<(VisitId, SpanGroup)>>,
}

/// One piece, with its places in the [`Contents`].
#[derive(Debug, Default)]
pub(crate) struct Arrival {
    /// These six are as in its [`backtrail_wire::link::Piece`].
    pub ticket: Ticket,
    pub asks: u32,
    pub left: u64,
    pub began_at_ms: Option<u64>,
    pub evicted: bool,
    pub is_stored: bool,
    pub record_bytes: u32,
    pub visits: Places,
    pub calls: Places,
    pub marks: Places,
    pub crumbs: Places,
    pub spans: Places,
    pub digest: Digest,
    /// Zero if it has no loose span.
    pub longest_loose_ms: u64,
}

/// A range in half the bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Places(u32, u32);

impl Places {
    /// Where the next of `facts` will go.
    pub(crate) fn after<T>(facts: &[T]) -> Self {
        Self(facts.len() as u32, facts.len() as u32)
    }

    pub(crate) fn end_with<T>(&mut self, facts: &[T]) {
        self.1 = facts.len() as u32;
    }

    pub(crate) fn range(self) -> Range<usize> {
        self.0 as usize..self.1 as usize
    }
}
