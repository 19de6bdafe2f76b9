//! The wait for a stock SDK that has never exported, which its host therefore knows nothing of.
//!
//! Any visit may have called such an SDK and left no sign of it: a proxy may mirror or retry a call, and a topic may have a
//! second consumer. Only a round after its first export can rule it out, so every trace waits for that. A seal that
//! cannot wait says so, and a later revision settles it. See journal/bugs/new-stock-sdk-that-nothing-points-to.md.

use std::ops::ControlFlow::{Break, Continue};

use backtrail_model::GapReason;
use backtrail_proof::{Obligation, Verdict};

use super::collection::Collection;
use super::decide::{Step, Timetable};
use super::timer::Timer;
use super::{Common, Next, Shared};
use crate::fleet::Host;
use crate::stats::Skip;
use crate::time::{DEADLINE, DELIVERY, Instant, LAST_CALL, LONG_AGO, Latest, Micros, millis};

/// A wait that would pass the last call ends this long before it, so that its round can stand in for a stalled one.
/// One that cannot end so soon may put the last call off by as much.
const MARGIN: Micros = millis(400);
/// The time that it takes to read a stored trace, call the roll and commit a revision, in a large fleet's storm.
const REVISION_TAKES: Micros = millis(2000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExportWait {
    /// The wait has yet to end.
    Due,
    /// Only a round from this time on counts. A newer record begins another wait.
    Ended(Instant),
    /// There was no room or no time to wait, so the revision takes a gap instead.
    Skipped,
}

/// When a new stock SDK has exported its spans of a request.
#[derive(Clone, Copy)]
struct FirstExport {
    /// No earlier round rules the SDK out.
    due_at: Instant,
    /// A seal that has the time waits until then.
    overdue_at: Instant,
}

impl Collection {
    /// `None` where a stored revision has ruled such an SDK out, or the operator has.
    ///
    /// The default delay of 6 s is for SDKs that hold a span for 5. An export is due 5.4 s after the request's last record and
    /// its trigger, since a span on a host that nothing points to can outlast every record.
    fn first_export(&self, common: &Common) -> Option<FirstExport> {
        let delay = Some(Micros::from(common.settings.export_delay)).filter(|&delay| delay > Micros::ZERO)?;
        let newest_at = self.dates.ended_by.map(Latest::instant).filter(|_| self.has_news());
        let (ended_by, fired_at) = match self.base.as_deref() {
            None => (newest_at.unwrap_or(LONG_AGO), self.dates.fired_at),
            Some(base) => {
                let is_open = base.gaps.iter().any(|gap| gap.reason != GapReason::Unverified || gap.awaits_export());
                (newest_at.max(is_open.then_some(base.changed_at))?, LONG_AGO)
            }
        };
        Some(FirstExport {
            due_at: ended_by.max(fired_at) + delay * 9 / 10,
            // A trace that is only judged again has been given its time by `export_revisit_at`.
            overdue_at: ended_by.max(fired_at) + if self.is_only_judged_again() { delay * 9 / 10 } else { delay },
        })
    }

    /// Closed calls rule such an SDK out. A trace with no record is stored, and so waits, only if the evidence names a host.
    pub(super) fn may_lack_an_export(&self, verdict: &Verdict) -> bool {
        let names_a_host = || verdict.open.iter().any(|open| open.named_host().is_some());
        verdict.search.is_some() && (self.base.is_some() || self.dates.ended_by.is_some() || names_a_host())
    }

    /// Until when the seal waits before the round that is to rule such an SDK out.
    pub(super) fn export_wait_ends(&self, common: &Common) -> Option<Instant> {
        let export = self.first_export(common).filter(|_| self.export_wait != ExportWait::Skipped)?;
        let with_margin = export.due_at.max(self.dates.fired_at + LAST_CALL - MARGIN);
        Some(with_margin.min(export.overdue_at).min(self.dates.last_call()))
    }

    /// Each export outdates the roll call and the verdict before it. So a trace that has had one since it was named only takes
    /// the others as they come, and gets one more roll call and verdict when all are due. Its draft goes stale meanwhile.
    pub(super) fn await_exports(&mut self, times: Timetable, common: &Common) -> Step {
        if self.base.is_some() || self.evidence.is_over_limit {
            return Continue(());
        }
        let named = self.rolls.named.and_then(|number| common.rounds.get(number));
        let is_outdated =
            named.is_some_and(|it| self.dates.last_records.is_some_and(|(at, _)| at.instant() > it.asked_at));
        if self.evidence.facts.loose().next().is_none() && !(is_outdated && self.expects_export(common)) {
            return Continue(());
        }
        if self.phase.last_call().is_some() {
            let awaits_round = common.now < times.deadline && self.roll(times.deadline, common).is_pending;
            return if awaits_round { Break(Next::Wait(times.poll)) } else { Continue(()) };
        }
        self.put_off_last_call(common);
        let (exported_at, last_call) = (self.dates.fired_at + common.fleet.export_delay(), self.dates.last_call());
        let due_at = self.export_wait_ends(common).map_or(exported_at, |at| at.max(exported_at));
        // A round just before the last call would be followed by that call's own.
        let due = if due_at + MARGIN < last_call { Timer::Expiry.at(due_at) } else { Timer::LastCall.at(last_call) };
        match common.now < due.at && is_outdated {
            true => Break(Next::Wait(due.min(self.ping_alarm().after(common.now)))),
            false => Continue(()),
        }
    }

    /// Whether some call has passed through a span that has yet to come. The roll call finds the visits below that span,
    /// and their records can outdate it before any export does.
    fn expects_export(&mut self, common: &Common) -> bool {
        if common.fleet.export_delay() == Micros::ZERO || self.phase.last_call().is_some() {
            return false;
        }
        self.read_pieces();
        let mut begins = self.evidence.facts.visits.iter().filter_map(|visit| visit.begin);
        begins.any(|it| it.call.is_some_and(|call| call.span != it.parent_span))
    }

    /// The last call waits for an export that is due just after it, and the deadline stays.
    pub(super) fn put_off_last_call(&mut self, common: &Common) {
        if self.phase.last_call().is_none() {
            let usual = self.dates.usual_last_call();
            let overrun = self.first_export(common).map(|export| export.due_at.max(usual) - usual);
            self.dates.overrun = overrun.filter(|&overrun| overrun <= MARGIN).unwrap_or_default();
        }
    }

    pub(super) fn end_export_wait_if_due(&mut self, common: &Common) {
        if let Some(ends_at) = self.export_wait_ends(common).filter(|&at| self.must_cover() < at && at <= common.now) {
            self.export_wait = ExportWait::Ended(ends_at);
        }
    }

    /// No roll call from before this time completes the search.
    pub(super) fn must_cover(&self) -> Instant {
        match self.export_wait {
            ExportWait::Ended(at) => self.dates.changed_at.max(at),
            ExportWait::Due | ExportWait::Skipped => self.dates.changed_at,
        }
    }

    /// Traces that only wait must leave room for new ones: a quarter of their hosts' pins, and of this coordinator's
    /// memory and table.
    pub(super) fn lack_of_room(&self, shared: &Shared) -> Option<Skip> {
        let (settings, stats) = (&shared.settings, &shared.stats);
        let share_of = |all: u64| all / 4 * 3 / settings.parts as u64;
        if stats.held_bytes >= share_of(settings.memory) {
            Some(Skip::Memory)
        } else if stats.traces - stats.backlog - stats.inherited >= share_of(settings.max_traces as u64) {
            Some(Skip::MaxTraces)
        } else {
            self.walk.iter().any(|stream| wants_pins_back(&shared.fleet[stream.host], shared)).then_some(Skip::Pins)
        }
    }

    pub(super) fn skip_export_wait(&mut self, reason: Skip, shared: &mut Shared) {
        let former = std::mem::replace(&mut self.export_wait, ExportWait::Skipped);
        shared.stats.skipped_waits[reason as usize] += u64::from(former != ExportWait::Skipped);
    }

    /// When a trace that is sealed with the gap is to be judged again. One that lacked room leaves time for that to pass.
    /// Any other waits the whole delay, or nine tenths of it where that keeps the promised 10 s.
    pub(super) fn export_revisit_at(&self, Common { settings, now, .. }: &Common) -> Instant {
        if self.export_wait == ExportWait::Skipped {
            return *now + DEADLINE;
        }
        let (delay, promised_at) = (Micros::from(settings.export_delay), self.dates.fired_at + DELIVERY);
        let (soonest, usual) = (self.dates.changed_at + delay * 9 / 10, self.dates.changed_at + delay);
        let at = if soonest < promised_at { (promised_at - REVISION_TAKES).clamp(soonest, usual) } else { usual };
        at.clamp(*now, *now + DEADLINE)
    }

    /// What the trace owes if its search ends at that time.
    pub(super) fn first_export_owed(&self, searched_until: Instant, common: &Common) -> Option<Obligation> {
        (searched_until < self.first_export(common)?.due_at).then_some(Obligation::FirstExport)
    }
}

/// Whether the host is short of room for pins, or is about to stop. A silent host cannot take that word back.
/// A trace that skips its wait is collected twice, so a coordinator with no time for that lets crowded hosts refuse new ones.
pub(crate) fn wants_pins_back(host: &Host, Common { fleet, now, .. }: &Common) -> bool {
    host.is_short_of_pins
        && !(host.is_crowded && fleet.keeps_waits)
        && host.link.is_some()
        && !fleet.is_silent(host, *now)
}
