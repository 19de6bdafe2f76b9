//! Admission's clock stands still while the process is stalled, since a stall says nothing of the rate after it.
//!
//! A coordinator that is short of CPU has long gaps too, but one after another. So a gap is a *stall* only if all was prompt
//! before it.

use crate::time::{Instant, Micros, millis};

/// A shorter gap between two calls is no stall, and a stall counts for the usual gap.
const SHORTEST_STALL: Micros = millis(250);
const USUAL_GAP: Micros = millis(50);

#[derive(Debug, Default)]
pub(crate) struct RunningClock {
    stalled_for: Micros,
    reviewed_at: Instant,
    was_prompt: bool,
    has_had_gap: bool,
}

impl RunningClock {
    /// Takes the time since the last call. Returns whether that was a stall.
    pub(crate) fn note_gap(&mut self, gap: Micros) -> bool {
        let is_stall = gap >= SHORTEST_STALL && std::mem::take(&mut self.was_prompt);
        self.has_had_gap |= gap >= SHORTEST_STALL;
        self.stalled_for = self.stalled_for + if is_stall { gap - USUAL_GAP } else { Micros::ZERO };
        is_stall
    }

    pub(crate) fn running(&self, now: Instant) -> Instant {
        now - self.stalled_for
    }

    /// The time on the process's clock of a running time since the last stall. An earlier one comes out too late.
    pub(crate) fn real(&self, running: Instant) -> Instant {
        running + self.stalled_for
    }

    /// Returns the running time since the last review.
    pub(crate) fn begin_review(&mut self, now: Instant) -> Micros {
        let now = self.running(now);
        (now - std::mem::replace(&mut self.reviewed_at, now)).max(Micros(1))
    }

    pub(crate) fn end_review(&mut self, are_hosts_late: bool) {
        self.was_prompt = !std::mem::take(&mut self.has_had_gap) && !are_hosts_late;
    }
}
