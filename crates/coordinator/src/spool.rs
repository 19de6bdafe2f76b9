//! A collection's span bytes, from their arrival until the store has them.

use backtrail_model::{Attempt, Chunk, Class, SpanGroup, TraceId};
use backtrail_wire::store::StoreRequest;

use crate::evidence::VisitId;
use crate::fleet::HostIndex;
use crate::shared::Shared;

/// Spans go to the store ahead of the seal once there are this many bytes of them.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
/// A trace that holds more than this gets no credit back until the store catches up with it.
const MAX_HELD: u64 = 32 << 20;

#[derive(Debug, Default)]
pub(crate) struct Spool {
    groups: Vec<(VisitId, SpanGroup)>,
    /// The bytes in `groups`.
    pub buffered: u64,
    /// All bytes ever kept.
    pub total: u64,
    pub chunks: u32,
    /// The index and size of each chunk that the store has not acknowledged.
    unacknowledged: Vec<(u32, u64)>,
    /// Credit that is being kept back: (host, link generation, bytes).
    withheld: Vec<(HostIndex, u32, u32)>,
}

impl Spool {
    fn held(&self) -> u64 {
        self.buffered + self.unacknowledged.iter().map(|&(_, bytes)| bytes).sum::<u64>()
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.unacknowledged.is_empty()
    }

    pub(crate) fn push(&mut self, visit: VisitId, group: SpanGroup, shared: &mut Shared) {
        const USUAL_GROUPS: usize = 16;
        let bytes = group.bytes.len() as u64;
        (self.buffered, self.total) = (self.buffered + bytes, self.total + bytes);
        shared.stats.held_bytes += bytes;
        if self.groups.is_empty() {
            self.groups.reserve(USUAL_GROUPS);
        }
        self.groups.push((visit, group));
    }

    /// Forgets the buffered spans of visits that a stored revision already has.
    pub(crate) fn drop_stored(&mut self, is_stored: impl Fn(VisitId) -> bool, shared: &mut Shared) {
        let dropped = self.groups.extract_if(.., |&mut (visit, _)| is_stored(visit));
        let bytes: u64 = dropped.map(|(_, group)| group.bytes.len() as u64).sum();
        (self.buffered, self.total) = (self.buffered - bytes, self.total - bytes);
        shared.stats.held_bytes -= bytes;
    }

    /// The buffered spans, which stay here in case their seal loses.
    pub(crate) fn spans(&self) -> Vec<SpanGroup> {
        self.groups.iter().map(|(_, group)| group.clone()).collect()
    }

    pub(crate) fn spill(&mut self, trace: TraceId, attempt: Attempt, class: Class, shared: &mut Shared) {
        let spans = std::mem::take(&mut self.groups).into_iter().map(|(_, group)| group).collect();
        shared.to_store.push(StoreRequest::Chunk(Chunk { trace, attempt, class, index: self.chunks, spans }));
        self.unacknowledged.push((self.chunks, std::mem::take(&mut self.buffered)));
        self.chunks += 1;
        shared.stats.chunks += 1;
    }

    pub(crate) fn acknowledge(&mut self, index: u32, shared: &mut Shared) {
        if let Some(place) = self.unacknowledged.iter().position(|&(sent, _)| sent == index) {
            shared.stats.held_bytes -= self.unacknowledged.swap_remove(place).1;
        }
        if self.held() <= MAX_HELD {
            self.give_back_credit(shared);
        }
    }

    /// Gives back the credit for a piece, or keeps it while this one trace is far ahead of the store.
    pub(crate) fn settle_credit(&mut self, host: HostIndex, bytes: u32, backlog: bool, shared: &mut Shared) {
        if self.held() > MAX_HELD {
            self.withheld.push((host, shared.fleet[host].generation, bytes));
        } else {
            shared.credit.received(&mut shared.fleet, host, bytes, backlog, shared.now);
        }
    }

    fn give_back_credit(&mut self, shared: &mut Shared) {
        for (host, generation, bytes) in self.withheld.drain(..) {
            if shared.fleet[host].generation == generation {
                shared.credit.received(&mut shared.fleet, host, bytes, true, shared.now);
            }
        }
    }

    pub(crate) fn close(&mut self, shared: &mut Shared) {
        shared.stats.held_bytes -= self.held();
        self.give_back_credit(shared);
    }
}
