//! How quickly the work in hand may rise.
//!
//! The window on [`Pulls`](super::Pulls) rests far above what is in use, and learns of a queue only half a second after it has formed.
//! A failover brings seconds of traces at once, which would all have begun by then. See journal/collapse-after-a-failover.md.

/// The work in hand may be this many times its recent mean.
const HEADROOM: u64 = 2;
/// The mean follows about this many periods, so work that is held back doubles in 700 ms.
const PERIODS: u64 = 10;
/// Work may always rise to this share of the memory, which by default is twice what a storm has in hand.
const LEAST_SHARE: u64 = 16;

/// Belongs to one part. It leaves out large pieces, which are paced by their grants.
#[derive(Debug, Default)]
pub(crate) struct Ramp {
    mean_bytes: u64,
}

impl Ramp {
    pub(crate) fn end_period(&mut self, in_hand_bytes: u64) {
        self.mean_bytes = (self.mean_bytes * (PERIODS - 1) + in_hand_bytes) / PERIODS;
    }

    pub(crate) fn bytes(&self, memory: u64) -> u64 {
        (HEADROOM * self.mean_bytes).clamp(memory / LEAST_SHARE, memory / 2).max(1)
    }
}
