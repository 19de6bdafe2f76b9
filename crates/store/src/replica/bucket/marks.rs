//! Keeping and deleting traces. A [`Mark`] takes effect as its entry is applied.
//!
//! A kept trace moves like any other. When its part expires, it is copied into a part of its own, and no horizon passes it while
//! it is in the log. A deleted trace is hidden, left out of its move, and [erased](super::erasure) from the parts that have it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_api::{Revision, Unavailable};
use backtrail_archive::{Mark, Marks};
use backtrail_model::TraceId;

use crate::disk::index::Index;
use crate::raft::Note;
use crate::replica::Replica;
use crate::shard::{self, Catalog, Horizon, Key};

impl Replica {
    pub fn marks(&self) -> Arc<Marks> {
        self.index.as_ref().map(|index| index.marks.read().clone()).unwrap_or_default()
    }

    pub(in crate::replica) fn apply_mark(&self, traces: &[TraceId], mark: Mark, unix_us: u64) {
        self.context.has_moved.store(true, Relaxed);
        self.change_marks(|marks| traces.iter().for_each(|&trace| marks.apply(trace, mark, unix_us)));
    }

    /// A deleted trace reads `deleted` for as long as it would have read `expired`.
    pub(in crate::replica) fn forget_marks(&self, horizon: Horizon) {
        self.change_marks(|marks| marks.forget_erased(horizon.forget_before_us));
    }

    fn change_marks(&self, change: impl FnOnce(&mut Marks)) {
        if let Some(index) = &self.index {
            change(Arc::make_mut(&mut index.marks.write()));
        }
    }

    /// As the leader. The inner error is a refusal.
    pub async fn mark(&self, traces: Vec<TraceId>, mark: Mark) -> Result<Result<(), String>, Unavailable> {
        let _marking = self.shelving.marking.lock().await;
        if mark != Mark::Released && self.context.bucket.is_none() {
            return Err(self.problem("has no --bucket"));
        }
        if mark != Mark::Released && !self.marks().has_room_for(&traces) {
            return Ok(Err(format!(
                "shard {} has {} kept and deleted traces, the most that it can",
                self.group,
                Marks::MOST
            )));
        }
        self.propose(&Note::Mark((traces, mark))).await.map(Ok)
    }

    /// The first position in the log that a kept trace needs, or else the greatest number.
    pub(in crate::replica) async fn first_kept_position(self: &Arc<Self>) -> Result<u64, Unavailable> {
        let marks = self.marks();
        if marks.is_empty() {
            return Ok(u64::MAX);
        }
        self.with_index(move |index, horizon| {
            marks.with(Mark::Kept).try_fold(u64::MAX, |first, (trace, _)| {
                let revisions = shard::history(index, trace, horizon)?.revisions();
                let oldest = revisions.iter().flat_map(Revision::entries).map(|entry| entry.position).min();
                Ok(oldest.map_or_else(|| first_since_move(index, trace, horizon), Ok)?.min(first))
            })
        })
        .await
    }
}

/// The same for a trace that has moved. It goes by the index alone, since the log reaches its retention only if the bucket is away.
fn first_since_move(index: &Index, trace: TraceId, horizon: Horizon) -> std::io::Result<u64> {
    let mut first = u64::MAX;
    for number in 2.. {
        let Some(seal) = index.get(Key::Revision(trace, number))? else { break };
        let chunks = (0..seal.chunks).filter_map(|chunk| index.get(Key::Chunk(trace, seal.attempt, chunk)).transpose());
        for placed in chunks.chain([Ok(seal)]) {
            first = Some(placed?.stored.position).filter(|&it| it > horizon.position).map_or(first, |it| it.min(first));
        }
    }
    Ok(first)
}
