//! A collection's span bytes, from their arrival until the store has them.

use std::borrow::Cow;
use std::sync::Arc;

use backtrail_model::fetch::{fetch_count, fetch_end};
use backtrail_model::{Attempt, Chunk, Class, GroupHead, Seal, SpanBuffer, TraceId};
use backtrail_proof::VisitId;
use backtrail_wire::store::StoreRequest;

use super::{Shared, USUAL};

/// Spans go to the store ahead of the seal once they take this many bytes as OTLP.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Spool {
    spans: SpanBuffer,
    /// The visit of each group that is lent, and then of each in `spans`.
    visits: Vec<VisitId>,
    /// The seal in flight, which has the first groups until the store answers.
    pub lent_to: Option<Arc<Seal>>,
    /// The seal of a trace that was reopened. Readers are shown it until the next one is made.
    former_draft: Option<Arc<Seal>>,
    /// The memory of its spans, once that is counted.
    former_memory: u32,
    /// The memory that the spans which are [promised](Self::promise) will take.
    promised: u32,
    /// The memory of the spans that are lent.
    lent_memory: u64,
    /// The length as OTLP of `spans` and of the spans that are lent.
    pub buffered: u64,
    /// The length as OTLP of all spans ever kept.
    pub total: u64,
    pub chunks: u32,
    unacknowledged: Vec<SentChunk>,
}

#[derive(Debug)]
struct SentChunk {
    index: u32,
    /// Its length as OTLP.
    size: u64,
    memory: u64,
}

impl Spool {
    /// The memory of the spans that have not left in chunks.
    pub(crate) fn memory(&self) -> u64 {
        self.lent_memory + self.spans.memory() as u64 + u64::from(self.former_memory + self.promised)
    }

    /// The length as OTLP of the chunks that the store has not acknowledged.
    pub(crate) fn on_its_way(&self) -> u64 {
        self.unacknowledged.iter().map(|chunk| chunk.size).sum()
    }

    /// A seal of the first revision that holds all of its own spans.
    pub(crate) fn draft(&self) -> Option<&Arc<Seal>> {
        self.lent_to.as_ref().filter(|seal| seal.base == 0 && seal.chunks == 0).or(self.former_draft.as_ref())
    }

    /// A trace is reopened where its part's counts are out of reach, so its next decision calls this.
    pub(crate) fn count_former_draft(&mut self, shared: &mut Shared) {
        let memory = self.former_draft.as_ref().map_or(0, |seal| seal.spans.memory() as u32);
        if memory != self.former_memory {
            self.counted(shared, |spool| spool.former_memory = memory);
        }
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.unacknowledged.is_empty()
    }

    pub(crate) fn fetch_ends(&self) {
        self.spans.fetch_ends();
        fetch_end(&self.visits);
    }

    /// Makes a change, and counts what it does to the spool's memory.
    #[inline(always)]
    fn counted(&mut self, shared: &mut Shared, change: impl FnOnce(&mut Self)) {
        shared.stats.held_bytes -= self.memory();
        change(self);
        shared.stats.held_bytes += self.memory();
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, visit: VisitId, head: GroupHead, bytes: &[u8], shared: &mut Shared) {
        (self.buffered, self.total) = (self.buffered + u64::from(head.size), self.total + u64::from(head.size));
        self.counted(shared, |spool| spool.spans.push(head, bytes));
        self.visits.reserve(USUAL.saturating_sub(self.visits.len()));
        self.visits.push(visit);
    }

    /// Counts a group that is to come by [`Self::fill`], before any is pushed.
    pub(crate) fn promise(&mut self, head: &GroupHead, len: usize, shared: &mut Shared) {
        (self.buffered, self.total) = (self.buffered + u64::from(head.size), self.total + u64::from(head.size));
        self.counted(shared, |spool| spool.promised += (len + SpanBuffer::GROUP_BYTES) as u32);
    }

    /// Whether no group has been pushed.
    pub(crate) fn may_promise(&self) -> bool {
        self.visits.is_empty() && self.chunks == 0
    }

    /// Takes all the groups that were promised.
    pub(crate) fn fill<'a>(&mut self, count: usize, groups: impl Iterator<Item = (VisitId, GroupHead, &'a [u8])>) {
        let promised = std::mem::take(&mut self.promised) as usize;
        self.spans = SpanBuffer::with_capacity(count, promised - count * SpanBuffer::GROUP_BYTES);
        self.visits.reserve_exact(count);
        for (visit, head, bytes) in groups {
            self.spans.push(head, bytes);
            self.visits.push(visit);
        }
        assert_eq!(self.spans.memory(), promised, "the spans take what was counted for them");
    }

    /// Keeps of each buffered group what `unstored` leaves of it. No spans may be lent.
    pub(crate) fn sift(
        &mut self,
        unstored: impl Fn(VisitId, (GroupHead, &[u8])) -> Option<(GroupHead, Cow<'_, [u8]>)>,
        shared: &mut Shared,
    ) {
        self.total -= std::mem::take(&mut self.buffered);
        let (visits, spans) = (std::mem::take(&mut self.visits), std::mem::take(&mut self.spans));
        shared.stats.held_bytes -= spans.memory() as u64;
        for (visit, (head, bytes)) in visits.into_iter().zip(spans.groups()) {
            if let Some((head, bytes)) = unstored(visit, (head.clone(), bytes)) {
                self.push(visit, head, &bytes, shared);
            }
        }
    }

    /// The buffered spans, for a seal that must then be put in `lent_to`.
    pub(crate) fn lend(&mut self, shared: &mut Shared) -> SpanBuffer {
        self.former_draft.take_if(|_| self.chunks == 0);
        self.count_former_draft(shared);
        self.counted(shared, |spool| spool.spans.shrink_to_fit());
        self.lent_memory += self.spans.memory() as u64;
        std::mem::take(&mut self.spans)
    }

    /// Takes back the spans of a seal that lost.
    pub(crate) fn take_back(&mut self, shared: &mut Shared) {
        let Some(seal) = self.lent_to.take() else { return };
        self.counted(shared, |spool| {
            let later = std::mem::replace(&mut spool.spans, Arc::unwrap_or_clone(seal).spans);
            later.groups().for_each(|(head, bytes)| spool.spans.push(head.clone(), bytes));
            spool.lent_memory = 0;
        });
    }

    /// Takes back the spans of a seal that never left. None can have come since.
    pub(crate) fn unlend(&mut self) {
        let seal = self.lent_to.take().expect("the spans are lent");
        let later = std::mem::replace(&mut self.spans, self.former_draft.insert(seal).spans.clone());
        assert_eq!(later.memory(), 0, "a settling trace takes no piece");
        // The copy can be smaller. The difference stays counted.
        self.lent_memory -= self.spans.memory() as u64;
    }

    /// Sends the buffered spans to the store as a chunk. No spans may be lent.
    pub(crate) fn spill(&mut self, trace: TraceId, attempt: Attempt, class: Class, shared: &mut Shared) {
        let (spans, size) = (std::mem::take(&mut self.spans), std::mem::take(&mut self.buffered));
        let (index, memory) = (self.chunks, spans.memory() as u64);
        self.visits.clear();
        shared.output.to_store.push(StoreRequest::Chunk(Chunk { trace, attempt, class, index, spans }));
        self.unacknowledged.push(SentChunk { index, size, memory });
        self.chunks += 1;
        shared.stats.chunks += 1;
    }

    pub(crate) fn acknowledge(&mut self, index: u32, shared: &mut Shared) {
        if let Some(place) = self.unacknowledged.iter().position(|chunk| chunk.index == index) {
            shared.stats.held_bytes -= self.unacknowledged.swap_remove(place).memory;
        }
    }

    pub(crate) fn close(&mut self, shared: &mut Shared) {
        shared.stats.held_bytes -= self.memory() + self.unacknowledged.iter().map(|chunk| chunk.memory).sum::<u64>();
        // Dropping the groups would take these cache misses one at a time.
        if let Some(seal) = &self.lent_to {
            seal.spans.fetch_heads();
            seal.spans.groups().for_each(|(head, _)| fetch_count(&head.origin));
        }
    }
}
