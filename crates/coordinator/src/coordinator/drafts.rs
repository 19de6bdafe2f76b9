//! Hands out drafts: the seals of first revisions that the store does not have yet.

use backtrail_model::TraceId;

use super::Coordinator;
use crate::ids::part_of_trace;
use crate::part::{DraftSink, Errand};

impl Coordinator {
    /// Has each part give the sink its drafts of these traces, or with `None` all of them, in its next turn. The channel
    /// closes when all have done so.
    pub fn send_drafts(&mut self, traces: Option<&[TraceId]>, sink: &DraftSink) {
        self.drafts_read_at = self.common.now;
        let parts = self.parts.len();
        for (number, berth) in self.parts.iter_mut().enumerate() {
            let is_own = |trace: &TraceId| part_of_trace(*trace, parts) == number;
            let own: Option<Vec<TraceId>> = traces.map(|traces| traces.iter().copied().filter(is_own).collect());
            if own.as_ref().is_none_or(|own| !own.is_empty()) {
                berth.input.errands.push(Errand::Drafts(own, sink.clone()));
            }
        }
    }
}
