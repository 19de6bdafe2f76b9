//! What a trace brings from the queue to its collection.

use backtrail_model::TraceId;

use super::HOLD_AFTER;
use crate::fleet::Revisit;
use crate::time::{Instant, NEVER};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Admitted {
    pub trace: TraceId,
    /// When an agent got the trigger, and when the trace joined the queue.
    pub fired_at: Instant,
    pub queued_at: Instant,
    /// This coordinator has lately stored a revision.
    pub is_known_stored: bool,
    /// Whether its fingerprint has pinned it on every host, and when that is next due.
    pub is_held: bool,
    pub hold_at: Instant,
    pub revisit: Option<Revisit>,
}

impl Admitted {
    pub(crate) fn new(trace: TraceId, is_known_stored: bool, now: Instant) -> Self {
        Self { trace, fired_at: now, queued_at: now, is_known_stored, is_held: false, hold_at: NEVER, revisit: None }
    }

    pub(crate) fn first_hold_at(&self) -> Instant {
        self.fired_at + HOLD_AFTER
    }
}
