//! A collection's span bytes, from their arrival until the store has them.

use std::sync::Arc;

use backtrail_model::fetch::{fetch, fetch_count, fetch_end};
use backtrail_model::{Attempt, Chunk, Class, Seal, SpanGroup, TraceId};
use backtrail_proof::VisitId;
use backtrail_wire::store::StoreRequest;
use bytes::BytesMut;

use super::{Shared, USUAL};
use crate::time::Time;

/// Spans go to the store ahead of the seal once there are this many bytes of them.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Spool {
    groups: Vec<SpanGroup>,
    /// The visit of each group that is lent, and then of each in `groups`.
    visits: Vec<VisitId>,
    /// The seal in flight, which has the first groups until the store answers.
    pub lent_to: Option<Arc<Seal>>,
    /// The first this many groups have a buffer of their own.
    detached: usize,
    /// The bytes in `groups` and `lent_to`. Like the other counts it is of OTLP, several times what is held.
    pub buffered: u64,
    /// All bytes ever kept.
    pub total: u64,
    pub chunks: u32,
    /// The index, size and time of each chunk that the store has not acknowledged.
    unacknowledged: Vec<(u32, u64, Time)>,
}

impl Spool {
    pub(crate) fn held(&self) -> u64 {
        self.buffered + self.on_its_way()
    }

    /// The bytes of the chunks that the store has not acknowledged.
    pub(crate) fn on_its_way(&self) -> u64 {
        self.unacknowledged.iter().map(|&(_, bytes, _)| bytes).sum()
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.unacknowledged.is_empty()
    }

    pub(crate) fn fetch_ends(&self) {
        fetch_end(&self.groups);
        fetch_end(&self.visits);
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, visit: VisitId, group: SpanGroup, shared: &mut Shared) {
        let bytes = group.size() as u64;
        (self.buffered, self.total) = (self.buffered + bytes, self.total + bytes);
        shared.stats.held_bytes += bytes;
        if self.groups.is_empty() {
            self.groups.reserve(USUAL);
            self.visits.reserve(USUAL);
        }
        self.groups.push(group);
        self.visits.push(visit);
    }

    /// Keeps of each buffered group what `unstored` leaves of it.
    pub(crate) fn sift(&mut self, unstored: impl Fn(VisitId, SpanGroup) -> Option<SpanGroup>, shared: &mut Shared) {
        self.total -= self.buffered;
        shared.stats.held_bytes -= std::mem::take(&mut self.buffered);
        for (visit, group) in std::mem::take(&mut self.visits).into_iter().zip(self.lend()) {
            unstored(visit, group).into_iter().for_each(|group| self.push(visit, group, shared));
        }
    }

    /// The buffered spans, for a seal that must then be put in `lent_to`.
    pub(crate) fn lend(&mut self) -> Vec<SpanGroup> {
        self.detached = 0;
        std::mem::take(&mut self.groups)
    }

    /// Takes back the spans of a seal that lost.
    pub(crate) fn take_back(&mut self) {
        if let Some(seal) = self.lent_to.take() {
            self.groups.splice(..0, seal.spans.iter().cloned());
        }
    }

    /// Copies the spans out of the buffers that they arrived in, which other traces share and would soon free.
    pub(crate) fn detach(&mut self) {
        let shared = &mut self.groups[self.detached..];
        let mut copy = BytesMut::with_capacity(shared.iter().map(|group| group.bytes.len()).sum());
        for group in shared {
            copy.extend_from_slice(&group.bytes);
            group.bytes = copy.split().freeze();
        }
        self.detached = self.groups.len();
    }

    pub(crate) fn spill(&mut self, trace: TraceId, attempt: Attempt, class: Class, shared: &mut Shared) {
        let spans = self.lend();
        self.visits.clear();
        shared.output.to_store.push(StoreRequest::Chunk(Chunk { trace, attempt, class, index: self.chunks, spans }));
        self.unacknowledged.push((self.chunks, std::mem::take(&mut self.buffered), shared.now));
        self.chunks += 1;
        shared.stats.chunks += 1;
    }

    pub(crate) fn acknowledge(&mut self, index: u32, shared: &mut Shared) {
        if let Some(place) = self.unacknowledged.iter().position(|&(sent, ..)| sent == index) {
            let ((_, bytes, sent_at), now) = (self.unacknowledged.swap_remove(place), shared.now);
            shared.stats.held_bytes -= bytes;
            shared.output.commits.push(now - sent_at);
        }
    }

    pub(crate) fn close(&mut self, shared: &mut Shared) {
        shared.stats.held_bytes -= self.held();
        // Dropping them would take these misses one at a time.
        if let Some(seal) = &self.lent_to {
            fetch(&seal.spans[..]);
            seal.spans.iter().for_each(|group| fetch_count(&group.source));
        }
    }
}
