//! The backlog by trace ID, which shows when it waits for only some of the store's shards.

use backtrail_model::TraceId;

/// Each slice lies within one shard, if the number of shards divides this. Otherwise the backlog looks more even than
/// it is, and is treated as one queue.
const SLICES: usize = 240;
/// A slice can be this much longer than another by chance.
const SMALL: u32 = 30;

#[derive(Debug)]
pub(crate) struct Slices([u32; SLICES]);

impl Default for Slices {
    fn default() -> Self {
        Self([0; SLICES])
    }
}

fn slice(trace: TraceId) -> usize {
    trace.shard(SLICES as u32) as usize
}

impl Slices {
    pub(crate) fn note(&mut self, trace: TraceId, has_joined: bool) {
        let length = &mut self.0[slice(trace)];
        *length = if has_joined { *length + 1 } else { *length - 1 };
    }

    /// What the long slices have beyond twice the length of a short one.
    pub(super) fn stranded(&self) -> u64 {
        let short = *self.0.clone().select_nth_unstable(SLICES / 4).1;
        self.0.iter().map(|length| u64::from(length.saturating_sub(2 * short + SMALL))).sum()
    }

    /// Whether the trace's slice has more than its share of so many traces.
    pub(super) fn is_over_share(&self, trace: TraceId, traces: f64) -> bool {
        self.0[slice(trace)] > SMALL.max((traces / SLICES as f64) as u32)
    }
}
