//! When a request ran, and when its collection began.

use backtrail_wire::uplink::Label;

use crate::fleet::Host;
use crate::ids::HostIndex;
use crate::time::{LAST_CALL, LONG_AGO, NEVER, Time, WALK_LIMIT, millis};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Dates {
    /// When an agent got the first trigger.
    pub fired_at: Time,
    /// When the trace's turn came.
    pub started_at: Time,
    /// An early bound on when the trace's oldest known record was written.
    pub(super) born_at: Time,
    /// A late bound on the same moment, once a piece has dated it.
    pub(super) began_by: Time,
    /// When the facts last changed. An earlier roll call proves nothing.
    pub(super) changed_at: Time,
    /// The search must be extended past this time, even if no record is that new.
    pub(super) search_until: Time,
    /// A late bound on when the newest record was written, and that record's host.
    pub(super) last_records: Option<(Time, HostIndex)>,
    /// A late bound on the newest record that no stock SDK exported. The wait for a first export counts from it. An export
    /// has had its own delay, and leaves the trace `unverified` in any case.
    pub(super) ended_by: Option<Time>,
}

impl Dates {
    pub(super) fn new(fired_at: Time, queued_at: Time, now: Time) -> Self {
        Self {
            fired_at,
            started_at: now,
            born_at: fired_at,
            began_by: NEVER,
            changed_at: queued_at,
            search_until: LONG_AGO,
            last_records: None,
            ended_by: None,
        }
    }

    /// A trace that was delayed or taken over still gets the time for its walk.
    pub(super) fn last_call(&self) -> Time {
        (self.fired_at + LAST_CALL).max(self.started_at + WALK_LIMIT)
    }

    /// Takes the date of a piece's oldest record. `is_stored` says that a revision has an earlier piece from its host.
    pub(super) fn note_beginning(&mut self, piece: &Label, host: &Host, is_stored: bool, now: Time) {
        let Some(began_at_ms) = piece.began_at_ms else { return };
        let (earliest, latest) = (host.clock.earliest(began_at_ms, now), host.clock.latest(began_at_ms, now));
        // A loose span reaches its host only once it has ended, and has waited in an exporter.
        let unseen = if piece.longest_loose_ms > 0 { millis(piece.longest_loose_ms) + host.export_delay() } else { 0 };
        if !piece.evicted {
            self.began_by = self.began_by.min(latest);
        }
        // Dating the stored records again, a little differently, must not undo the stored search.
        if !is_stored || latest - unseen < self.born_at {
            self.born_at = self.born_at.min(earliest - unseen);
        }
    }
}
