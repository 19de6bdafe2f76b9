//! What agents have sent, sorted for the core: what concerns a link, and each part's share of what concerns a trace.
//!
//! Memory that crosses between threads is what a coordinator mostly pays for, so the reads of many links share a few
//! flat arrays.

use std::ops::Range;

use backtrail_model::fetch::fetch;
use backtrail_model::{GroupHead, Rank, TraceId};
use backtrail_wire::link::{Offer, ToCoordinator};
use backtrail_wire::uplink::Label;

use crate::fleet::Hit;
use crate::ids::{LinkId, MOST_PARTS};
use crate::spare::fetch_spare;

/// Waiting for more than this would save nothing.
const MOST_READS: usize = 128;
const MOST_ITEMS_IN_A_SHARE: usize = 128;
const FEWEST_ITEMS: usize = 8;
/// The usual length of a piece's facts, digest and spans.
const USUAL_ITEM_BYTES: usize = 448;

#[derive(Debug, Default)]
pub(crate) struct Inbound {
    pub reads: Vec<Read>,
    /// Those that concern no one trace, in the order of the reads.
    pub messages: Vec<ToCoordinator>,
    pub shares: [Share; MOST_PARTS],
    /// A moving mean of the items in the largest share of each earlier batch.
    usual_items: usize,
}

impl Inbound {
    /// Leaves an empty batch that expects to grow as large.
    pub(crate) fn take(&mut self) -> Self {
        let largest = self.shares.iter().map(|share| share.items.len()).max().unwrap_or(0);
        let usual_items = (3 * self.usual_items + largest.min(MOST_ITEMS_IN_A_SHARE)) / 4;
        std::mem::replace(self, Self { usual_items, ..Self::default() })
    }

    /// A part's share, which has room for a usual batch.
    pub(crate) fn share(&mut self, part: usize) -> &mut Share {
        let (share, items) = (&mut self.shares[part], self.usual_items + FEWEST_ITEMS);
        if share.items.capacity() == 0 {
            share.items.reserve(items);
            share.contents.spans.reserve(items);
            share.contents.bytes.reserve(items * USUAL_ITEM_BYTES);
        }
        share
    }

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
    pub offers: u32,
    pub pieces: u32,
    pub record_bytes: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Share {
    /// Each with the place of its read.
    pub items: Vec<(u32, Item)>,
    pub contents: Contents,
    /// Each with the place, among [`Inbound::messages`], of the answer that it came in.
    pub hits: Vec<(u32, Hit)>,
}

impl Share {
    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty() && self.hits.is_empty()
    }

    /// Adds an item whose contents have been added, with the place of its read.
    pub(crate) fn push(&mut self, read: u32, item: Item) {
        self.items.push((read, item));
        fetch_spare(&mut self.items, 1);
        fetch_spare(&mut self.contents.spans, 1);
        fetch_spare(&mut self.contents.bytes, USUAL_ITEM_BYTES);
    }

    pub(crate) fn offers(&self) -> impl Iterator<Item = &Offer> {
        self.items.iter().filter_map(|(_, item)| if let Item::Offer(offer) = item { Some(&**offer) } else { None })
    }

    /// Another core has written it. Most of its bytes are not read yet.
    pub(crate) fn fetch(&self) {
        fetch(&self.items[..]);
        fetch(&self.contents.spans[..]);
    }
}

#[derive(Debug)]
pub(crate) enum Item {
    Piece(Arrival),
    Offer(Box<Offer>),
    GaveUp(TraceId, Rank),
    Withdrawn(TraceId),
    Spare(TraceId),
}

/// What the pieces of one [`Share`] held, end to end.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contents {
    /// Facts, digests and spans, as their agents wrote them.
    pub bytes: Vec<u8>,
    /// Each group's visit, head and bytes. The collection that keeps a group takes it.
    pub spans: Vec<Option<(u64, GroupHead, Places)>>,
}

impl Contents {
    pub(crate) fn add_bytes(&mut self, bytes: &[u8]) -> Places {
        let mut places = Places::after(&self.bytes);
        self.bytes.extend_from_slice(bytes);
        places.end_with(&self.bytes);
        places
    }
}

/// One piece, with its places in the [`Contents`].
#[derive(Debug)]
pub(crate) struct Arrival {
    pub label: Label,
    /// How many of [`Inbound::messages`] came before it.
    pub messages_before: u32,
    pub facts: Places,
    pub digest: Places,
    pub spans: Places,
    pub links: Places,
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
