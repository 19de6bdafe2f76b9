//! A usual trace's pieces, left in the buffers in which they came until its verdict.
//!
//! Pieces arrive far apart, so whatever a trace holds has left the cache each time. Noting a piece here touches two cache
//! lines. Its spans are then copied once, into a buffer of the right size.

use std::sync::Arc;

use backtrail_model::fetch::{fetch, fetch_end};
use backtrail_model::{Crumb, GroupHead};
use backtrail_proof::VisitId;
use backtrail_wire::facts;
use smallvec::SmallVec;

use super::collection::Collection;
use super::{Shared, USUAL};
use crate::intake::{Arrival, Contents, Places};
use crate::time::{Micros, millis};

/// A piece keeps other traces' bytes alive, and those are not counted. So it waits no longer than this after its trace
/// began, and in no larger buffer than this.
pub(super) const LONGEST_UNREAD: Micros = millis(1500);
const LARGEST_BUFFER: usize = 256 << 10;
/// A larger trace's pieces are read as they come. A piece's place must fit in a byte.
const MOST_PIECES: usize = 128;

/// The [`Contents`] of a batch of pieces, whose bytes their traces can keep.
#[derive(Debug)]
pub(crate) struct Delivered {
    bytes: Arc<Vec<u8>>,
    spans: Vec<Option<(u64, GroupHead, Places)>>,
}

impl From<Contents> for Delivered {
    fn from(Contents { bytes, spans }: Contents) -> Self {
        // A small batch has come in a buffer for a usual one.
        let bytes = if bytes.len() < bytes.capacity() / 2 { bytes.to_vec() } else { bytes };
        Self { bytes: Arc::new(bytes), spans }
    }
}

impl Delivered {
    pub(crate) fn bytes(&self) -> &Arc<Vec<u8>> {
        &self.bytes
    }

    /// Takes the visit, head and bytes of each of the piece's groups.
    pub(super) fn take_groups(&mut self, piece: &Arrival) -> impl Iterator<Item = (u64, GroupHead, &[u8])> {
        let groups = self.spans[piece.spans.range()].iter_mut().filter_map(Option::take);
        groups.map(|(visit, head, places)| (visit, head, &self.bytes[places.range()]))
    }
}

#[derive(Debug)]
struct Piece {
    bytes: Arc<Vec<u8>>,
    pool: Crumb,
    stream: u32,
    facts: Places,
    digest: Places,
    groups: SmallVec<[(u64, GroupHead, Places); 1]>,
}

#[derive(Debug, Default)]
pub(super) struct Unread(Vec<Piece>);

impl Unread {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn may_keep(&self, delivered: &Delivered) -> bool {
        self.0.len() < MOST_PIECES && delivered.bytes.capacity() <= LARGEST_BUFFER
    }

    pub(super) fn fetch(&self) {
        fetch(&self.0[..]);
    }

    pub(super) fn fetch_end(&self) {
        fetch_end(&self.0);
    }
}

impl Collection {
    /// The piece's facts must be well formed.
    pub(super) fn keep_unread(
        &mut self,
        (pool, stream): (Crumb, u32),
        &Arrival { facts, digest, spans, .. }: &Arrival,
        delivered: &mut Delivered,
        shared: &mut Shared,
    ) {
        let bytes = Arc::clone(&delivered.bytes);
        let mut groups = SmallVec::new();
        for (visit, head, places) in delivered.spans[spans.range()].iter_mut().filter_map(Option::take) {
            self.spool.promise(&head, places.range().len(), shared);
            groups.push((visit, head, places));
        }
        let pieces = &mut self.evidence.unread.0;
        pieces.reserve(USUAL.saturating_sub(pieces.len()));
        pieces.push(Piece { bytes, pool, stream, facts, digest, groups });
    }

    /// Call it before using the facts, the digest or the spans.
    pub(super) fn read_pieces(&mut self) {
        let (mut pieces, evidence) = (std::mem::take(&mut self.evidence.unread.0), &mut self.evidence);
        if pieces.is_empty() {
            return;
        }
        for Piece { bytes, facts, digest, groups, .. } in &pieces {
            let end = groups.last().map_or(*digest, |&(.., places)| places).range().end;
            fetch(&bytes[facts.range().start..end]);
        }
        evidence.facts.visits.reserve(pieces.len());
        evidence.facts.calls.reserve(pieces.len());
        pieces.iter().for_each(|piece| evidence.digest.add(&piece.bytes[piece.digest.range()]));
        // Facts are large, and are then nearly tidy as they are read.
        let mut order: SmallVec<[u64; 2 * USUAL]> =
            pieces.iter().zip(0..).map(|(piece, place)| piece.pool.host.0 << 8 | place).collect();
        order.sort_unstable();
        for &Piece { ref bytes, pool, stream, facts, .. } in
            order.into_iter().map(|key| &pieces[usize::from(key as u8)])
        {
            facts::read(&bytes[facts.range()], pool, stream, &mut evidence.facts).expect("they were read as they came");
        }
        let count = pieces.iter().map(|piece| piece.groups.len()).sum();
        let groups = pieces.iter_mut().flat_map(|Piece { bytes, pool, groups, .. }| {
            let (bytes, host) = (&bytes[..], pool.host);
            groups.drain(..).map(move |(id, head, places)| (VisitId { host, id }, head, &bytes[places.range()]))
        });
        self.spool.fill(count, groups);
    }
}
