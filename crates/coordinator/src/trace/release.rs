//! What follows once the store has a revision: its count, its revisits, and the release of its hosts' pins.

use backtrail_model::{GapReason, HostId, Seal, Ticket, TraceId};
use backtrail_wire::link::{Outcome, ToAgent};

use super::dates::Dates;
use super::seal::Sealed;
use super::stages::Stages;
use super::triggers::Triggers;
use super::{Effect, Shared};
use crate::ids::HostIndex;
use crate::time::{DELIVERY, Instant};

impl Sealed {
    /// Whether hosts may have given up the trace's late work meanwhile. They do so once other coordinators have called it
    /// unflagged for half a minute.
    pub(crate) fn was_slow_to_commit(&self, now: Instant) -> bool {
        now - self.sent_at > DELIVERY
    }

    pub(crate) fn count_commit(&self, seal: &Seal, dates: &Dates, shared: &mut Shared) {
        let stages = (seal.base == 0).then(|| Stages::new(dates, self.sent_at, shared.now));
        shared.output.stages.extend(stages);
        let stats = &mut shared.stats;
        match seal.gaps.iter().any(|gap| gap.reason != GapReason::Unverified) {
            true => stats.partial += 1,
            false if seal.gaps.is_empty() => stats.complete += 1,
            false => stats.unverified += 1,
        }
        stats.first_export_gaps += u64::from(self.awaits_export_until.is_some());
        stats.later_revisions += u64::from(seal.base > 0);
        if seal.base > 0 && !seal.gaps.iter().any(|gap| gap.broad_reason() == GapReason::Running) {
            shared.defer(Effect::NothingRuns(seal.trace));
        }
        if let Some(cohort) = seal.filing.cohort {
            shared.defer(Effect::Committed(cohort.batch, seal.trace));
        }
    }

    /// Arranges for the trace to be judged again when one of its gaps may have closed.
    pub(crate) fn plan_revisits(self, trace: TraceId, shared: &mut Shared) {
        self.absent.into_iter().for_each(|hosts| shared.defer(Effect::Absent(hosts, trace)));
        self.running.into_iter().for_each(|pool| shared.defer(Effect::Running(pool, trace)));
        if let Some(until) = self.awaits_export_until {
            shared.defer(Effect::AwaitExport(trace, until));
        }
    }
}

impl Triggers {
    /// Ends a host's subscription, unless the link of that generation has ended already.
    pub(crate) fn release(
        &self,
        (trace, ticket): (TraceId, Ticket),
        (id, host, generation): (HostId, HostIndex, u32),
        outcome: Outcome,
        shared: &mut Shared,
    ) {
        let triggers = self.covered(id);
        if matches!(outcome, Outcome::Stored { .. }) && !triggers.is_empty() {
            shared.defer(Effect::Send(host, generation, ToAgent::Covered { trace, triggers }));
        }
        shared.defer(Effect::Send(host, generation, ToAgent::Release { trace, ticket: Some(ticket), outcome }));
    }
}
