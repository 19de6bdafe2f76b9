//! The triggers that come through the API, from their firing to their outcome.

use backtrail_model::{Cause, Class, Epoch, HostId, Rank, RefusedTriggers, TraceId, Trigger, TriggerId};
use backtrail_wire::store::ManualOutcome;

use super::Fleet;
use super::books::API;
use super::revivable::Revivable;

/// Further manual triggers are not accepted.
pub(super) const MAX_PENDING: usize = 10_000;
const KEPT_OUTCOMES: usize = 4096;

impl Fleet {
    pub fn has_room_for_trigger(&self) -> bool {
        self.pending.len() < MAX_PENDING
    }

    /// Fires a manual trigger, and one for each related trace. `sequence` is drawn at random by the node that took the
    /// request, and the related triggers take the numbers after it.
    pub fn trigger(&mut self, trace: TraceId, related: &[TraceId], sequence: u64, unix_us: u64) {
        let cause = Cause { related: related.into(), ..Cause::manual() };
        self.fire(trace, Class::Manual, cause, sequence, unix_us);
        for (place, &other) in (1..).zip(related) {
            self.fire(other, Class::Slow, Cause::related_to(trace), sequence.wrapping_add(place), unix_us);
        }
    }

    pub fn keep(&mut self, keep: &backtrail_wire::inquiry::Keep, unix_us: u64) {
        for (place, &trace) in (0..).zip(&keep.traces) {
            self.fire(trace, keep.class, keep.cause.clone(), keep.sequence.wrapping_add(place), unix_us);
        }
    }

    fn fire(&mut self, trace: TraceId, class: Class, cause: Cause, sequence: u64, unix_us: u64) {
        if !self.pending.contains_key(&sequence) && !self.settled.contains(&sequence) {
            let id = TriggerId { host: HostId::API, epoch: Epoch::default(), sequence };
            self.pending.insert(sequence, (trace, Trigger::new(id, class, cause.kind(), unix_us)));
            self.api[class as usize].fired += u64::from(!cause.is_baseline());
            self.books.causes.insert(sequence, cause);
        }
    }

    pub(super) fn settle(&mut self, sequence: u64, outcome: ManualOutcome) {
        let Some((trace, trigger @ Trigger { class, .. })) = self.pending.remove(&sequence) else { return };
        let cause = self.books.causes.remove(&sequence).unwrap_or_else(Cause::manual);
        if matches!(outcome, ManualOutcome::Refused(_)) && trigger.rank() > Rank::Related {
            self.books.revivable.keep(Revivable { trace, trigger, cause });
        }
        if self.books.revived.remove(&sequence) {
            return;
        }
        let counts = &mut self.api[class as usize];
        match outcome {
            // The ledger counts no baseline, but a lookup still says why its trace is absent.
            ManualOutcome::Refused(reason) if trigger.is_baseline() => {
                self.books.refuse((HostId::BASELINE, Epoch(0)), RefusedTriggers { trace, class, reason, count: 1 });
            }
            _ if trigger.is_baseline() => {}
            ManualOutcome::Stored => counts.stored += 1,
            ManualOutcome::Merged => counts.merged += 1,
            ManualOutcome::Refused(reason) => {
                counts.refused[reason as usize] += 1;
                self.books.refuse(API, RefusedTriggers { trace, class, reason, count: 1 });
            }
        }
        if self.settled.len() == KEPT_OUTCOMES {
            self.settled.pop_front();
        }
        self.settled.push_back(sequence);
    }

    /// The traces that have a manual trigger pending.
    pub fn triggered(&self) -> impl Iterator<Item = TraceId> + '_ {
        self.pending.values().map(|(trace, _)| *trace)
    }
}
