//! What a trace brings from the queue to its collection.

use backtrail_model::TraceId;

use super::HOLD_AFTER;
use crate::fleet::Revisit;
use crate::time::{NEVER, Time};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Admitted {
    pub trace: TraceId,
    /// When an agent got the trigger, and when the trace joined the queue.
    pub fired_at: Time,
    pub queued_at: Time,
    /// This coordinator has lately stored a revision.
    pub is_known_stored: bool,
    /// Whether its fingerprint has pinned it on every host, and when that is next due.
    pub is_held: bool,
    pub hold_at: Time,
    pub revisit: Option<Revisit>,
}

impl Admitted {
    pub(crate) fn new(trace: TraceId, is_known_stored: bool, now: Time) -> Self {
        Self { trace, fired_at: now, queued_at: now, is_known_stored, is_held: false, hold_at: NEVER, revisit: None }
    }

    pub(crate) fn first_hold_at(&self) -> Time {
        self.fired_at + HOLD_AFTER
    }
}
