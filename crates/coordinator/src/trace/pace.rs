//! Bounds the share of the deciding thread that one trace's verdicts take.
//!
//! A verdict reads all of a trace's facts, and each new piece calls for one. So a large trace gets a few verdicts at
//! once, and after that one for each `REST_PER_FACT × facts`, as from a leaky bucket.

use crate::time::{Instant, LONG_AGO, Micros};

/// A trace with fewer facts is judged whenever it changes.
const PACED_FROM_FACTS: usize = 10_000;
/// In microseconds: several times what a verdict takes for one fact.
const REST_PER_FACT: Micros = Micros(2);
/// A request that has ended needs no more: one before its roll call, one after it, and one once its spans are flushed.
const VERDICTS_AT_ONCE: i64 = 3;

#[derive(Debug)]
pub(super) struct Pace {
    /// When the verdicts so far will have had their rest.
    rested_at: Instant,
    /// From this time on, one verdict is allowed even without rest.
    due_at: Instant,
}

impl Default for Pace {
    fn default() -> Self {
        Self { rested_at: LONG_AGO, due_at: LONG_AGO }
    }
}

impl Pace {
    /// Allows a verdict now, or says when one will be. A rest never lasts past `next_step`, on which a deadline depends.
    pub(super) fn take(&mut self, facts: usize, now: Instant, next_step: Instant) -> Result<(), Instant> {
        if facts < PACED_FROM_FACTS {
            return Ok(());
        }
        let rest = facts as i64 * REST_PER_FACT;
        let allowed_at = self.due_at.min(self.rested_at - (VERDICTS_AT_ONCE - 1) * rest);
        if now < allowed_at {
            return Err(allowed_at);
        }
        self.rested_at = (self.rested_at.max(now) + rest).min(now + VERDICTS_AT_ONCE * rest);
        self.due_at = next_step;
        Ok(())
    }

    pub(super) fn allow_one(&mut self) {
        self.due_at = LONG_AGO;
    }
}
