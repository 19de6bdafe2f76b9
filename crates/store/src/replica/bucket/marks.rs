//! Keeping and deleting traces. A [`Mark`] takes effect as its entry is applied.
//!
//! A kept trace moves like any other. It is [spared](super::sparing) in the log and in its part.
//! A deleted trace is hidden, left out of its move, and [erased](super::erasure) from the parts that have it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_api::Unavailable;
use backtrail_archive::{Mark, Marks};
use backtrail_model::TraceId;

use crate::raft::Note;
use crate::replica::Replica;
use crate::shard::Horizon;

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
}
