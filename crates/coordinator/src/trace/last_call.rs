//! From the last call to the deadline: one more roll call, and as much patience with late hosts as the time allows.
//!
//! Only records that a live host already holds can take a seal past the deadline, with one roll call after them.

use std::ops::ControlFlow::{Break, Continue};

use backtrail_model::{Doubt, GapReason, HostId};
use backtrail_proof::{Closing, Obligation, RollCall};

use super::collection::{Collection, LastCall, Phase, Stall};
use super::decide::{Step, Timetable};
use super::reasons::Finding;
use super::rolls::{Roll, answered_by, is_held_up_only_by, round_answered_by};
use super::timer::{Alarm, Timer};
use super::verdict::Judged;
use super::walk::Stream;
use super::walking::running_visit;
use super::{Common, Next, Shared};
use crate::fleet::{Fleet, Host, Round, Rounds};
use crate::stats::Skip;
use crate::time::{
    DEADLINE, DELIVERY, Instant, LAST_CALL, LONGEST_ROUND_INTERVAL, Micros, NEVER, SILENCE, STALL, millis, next_beat,
};

/// A first revision that is past its deadline is looked at this often, and so is a batch that waits for late hosts.
pub(super) const LATE_BEAT: Micros = millis(50);
/// From the trigger. Of the promised 10 s, it leaves 1.5 for the commit.
const TAKEOVER_DEADLINE: Micros = DELIVERY.minus(millis(1500));
/// An agent that is only being asked notices late that its relay has stopped, so its silence can outlast a stall by this much.
const RELAY_CHANGE: Micros = millis(1000);

impl LastCall {
    pub(super) fn since(since: Instant) -> Self {
        Self { since, has_called_past_deadline: false }
    }

    /// A first revision's deadline moves only with this coordinator's own delay.
    pub(super) fn deadline(self, is_first: bool, fleet: &Fleet) -> Instant {
        let answered_by = if is_first { fleet.last_call_ends(self.since) } else { fleet.after_waits(self.since, 1) };
        answered_by + Rounds::interval(fleet)
    }
}

impl Collection {
    /// A trace that an overload kept waiting gets that time back: as much of it as a late round needs, or all of it if the trace
    /// is late in any case. To cut it short would only cost a second revision.
    pub(super) fn deadline(&self, fleet: &Fleet) -> Instant {
        let Some(call) = self.phase.last_call() else { return NEVER };
        let usual = call.deadline(self.base.is_none(), fleet);
        if !fleet.is_overloaded() {
            return usual;
        }
        let answered_by = fleet.given_up_at(call.since) + Rounds::interval(fleet);
        let wanted = if answered_by > self.dates.fired_at + DELIVERY { NEVER } else { answered_by };
        usual.max(wanted.min(self.dates.started_at + DEADLINE))
    }

    pub(super) fn begin_last_call_if_due(&mut self, shared: &mut Shared) {
        // A trace that turns up on a host which was silent gets the time for its walk.
        let has_any = |stream: &Stream| stream.lead.unread().is_some() || stream.received > 0;
        if !self.awaited_hosts.is_empty() && self.walk.iter().any(has_any) {
            (self.awaited_hosts, self.dates.started_at) = (Vec::new(), shared.now);
            self.phase.cancel_last_call();
        }
        let (due_at, Phase::Walking(walking)) = (self.dates.last_call(), &mut self.phase) else { return };
        let closing_since = walking.closing_since.take();
        if shared.now < due_at || !shared.fleet.has_roster() {
            return;
        }
        // For a trace that was settling at its last call, the closing round was that call.
        let since = closing_since.map_or(shared.now, |since| since.max(due_at));
        self.phase = Phase::LastCall(LastCall::since(since - self.dates.overrun));
        self.walk.iter_mut().filter(|stream| stream.owes()).for_each(Stream::make_due);
        if closing_since.is_none() && !self.has_roll_for_last_call(shared.common()) {
            self.call_roll(shared);
        }
    }

    /// In a storm, a trace that began late makes do with the roll call that it has, unless that misses a record or an export.
    fn has_roll_for_last_call(&self, common: &Common) -> bool {
        let will_do = |round: &Round| {
            round.asked_at >= self.dates.fired_at + LAST_CALL + self.dates.overrun
                || (common.fleet.is_behind() && !round.is_settled)
        };
        common.fleet.is_storm() && self.base.is_none() && self.rolls.last_round(common).is_some_and(will_do)
    }

    pub(super) fn conclude_last_call(&mut self, judged: Judged<'_>, times: Timetable, shared: &mut Shared) -> Next {
        let common = shared.common();
        let findings = self.findings(&judged, common);
        if let Break(next) = self.await_last_roll_call(judged.roll, &findings, times, shared) {
            return next;
        }
        if let Break(next) = self.await_late_hosts(&judged, &findings, times, common) {
            return next;
        }
        let named = judged.roll.tally.and_then(|last| self.rolls.named_tally(last, common));
        let closing = judged.roll.tally.zip(named).map(|(last, named)| Closing { named, last });
        let may_name = !common.fleet.is_mostly_mute(common.now)
            && (closing.is_none_or(|closing| has_clear_silences(closing, common))
                || has_other_gaps(&judged, &findings));
        match judged.roll.tally.filter(|_| !may_name && self.is_closing_stalled(judged.roll, common)) {
            Some(closing) => self.seal_without(closing, times, shared),
            None => self.seal(judged, shared),
        }
    }

    /// A host that may be live behind a stalled link or relay is not called unreachable. The seal takes the gap for a first
    /// export instead, and the trace is judged again as soon as that host is back.
    fn seal_without(&mut self, closing: &RollCall, times: Timetable, shared: &mut Shared) -> Next {
        self.skip_export_wait(Skip::Stall, shared);
        self.rolls.drop_closing_rounds();
        let roll = self.roll(times.deadline, shared.common());
        let judged = self.examine(roll, shared);
        let next = self.seal(judged, shared);
        if let Phase::Committing(sealed) = &mut self.phase {
            let stalled = closing.awaited().filter(|&id| roll.tally.is_none_or(|named| !named.awaits(id)));
            sealed.absent.push(stalled.collect());
        }
        next
    }

    fn await_last_roll_call(
        &mut self,
        roll: Roll<'_>,
        findings: &[Finding],
        Timetable { deadline, poll, .. }: Timetable,
        shared: &mut Shared,
    ) -> Step {
        let (common, now, must_cover) = (shared.common(), shared.now, self.must_cover());
        let Phase::LastCall(call) = &mut self.phase else { panic!("the last call has been made") };
        // Only a first revision has a time to keep, so a later one waits for the roll call that is under way.
        let has_time = now < deadline || self.base.is_some();
        // An answer wakes no trace, and the round may be held up by hosts that this seal has waited for already.
        let poll = if has_time || common.fleet.is_overloaded() {
            poll
        } else {
            poll.min(Timer::Poll.at(next_beat(now, LATE_BEAT)))
        };
        let needs_roll = roll.tally.is_none() || (running_visit(findings).is_none() && !roll.covers(must_cover));
        let round = self.rolls.last_round(common);
        let is_asked = roll.is_pending && round.is_none_or(|round| round.asked_at >= must_cover);
        let may_call = now < deadline || !call.has_called_past_deadline || roll.tally.is_none();
        if needs_roll && !is_asked && may_call {
            call.has_called_past_deadline = now >= deadline;
            self.call_roll(shared);
            return Break(Next::Wait(poll.min(Timer::Answers.at(answered_by(now, deadline, common)))));
        }
        let is_needed = needs_roll && (is_asked || roll.tally.is_none());
        if roll.is_pending && (has_time || is_needed) {
            let until = round.map(|round| round_answered_by(round, deadline, common));
            let until = until.unwrap_or_else(|| answered_by(now, deadline, common));
            return Break(Next::Wait(poll.min(Timer::Answers.at(until).after(now))));
        }
        Continue(())
    }

    fn await_late_hosts(
        &mut self,
        judged: &Judged<'_>,
        findings: &[Finding],
        times: Timetable,
        common: &Common,
    ) -> Step {
        let now = common.now;
        // A named host that has only just fallen silent gets all the time that there is.
        let is_worth_waiting =
            |found: &Finding| found.gap.broad_reason() == GapReason::Unreachable && found.expiry > now;
        let usual_deadline =
            self.phase.last_call().map_or(now, |call| call.deadline(self.base.is_none(), &common.fleet));
        if now < usual_deadline && findings.iter().any(is_worth_waiting) {
            return Break(Next::Wait(times.poll.min(Timer::Deadline.at(usual_deadline))));
        }
        // A trace that waited for an export has had no earlier roll call in which to wait out a stall.
        if let Some(stall) = judged.wait_ends.and_then(|_| self.stall_ends(judged, times, common)) {
            return Break(self.begin_stall(stall, judged, now));
        }
        if let Some(until) = self.claimed_piece_due(common) {
            return Break(Next::Work(Timer::Silence.at(until)));
        }
        let deadline = self.dates.fired_at + DEADLINE;
        if now < deadline && self.is_closing_stalled(judged.roll, common) {
            return Break(self.begin_stall(Timer::Deadline.at(deadline), judged, now));
        }
        Continue(())
    }

    /// Waits for the silent hosts that the verdict doubts. A late answer wakes no trace, so it is looked for on a beat.
    pub(super) fn begin_stall(&mut self, until: Alarm, judged: &Judged<'_>, now: Instant) -> Next {
        let silent = |open: &Obligation| {
            if let Obligation::NoMore(host, Doubt::Unreachable) = *open { Some(host) } else { None }
        };
        let hosts = judged.verdict.open.iter().filter_map(silent).collect();
        self.schedule.stall = Some(Box::new(Stall { until, hosts }));
        Next::Wait(on_beat(until, now))
    }

    /// Goes on with that wait, with no verdict, while one of those hosts may yet answer.
    pub(super) fn await_stall(&mut self, times: Timetable, common: &Common) -> Step {
        let Some(stall) = self.schedule.stall.take() else { return Continue(()) };
        let (now, tally) = (common.now, self.roll(times.deadline, common).tally);
        let is_stalled = |&id: &HostId| {
            tally.is_some_and(|tally| tally.awaits(id))
                && common.fleet.get(id).and_then(Host::stalled_until) > Some(now)
        };
        if now >= stall.until.at || !stall.hosts.iter().any(is_stalled) {
            return Continue(());
        }
        Break(Next::Wait(on_beat(self.schedule.stall.insert(stall).until, now)))
    }

    /// Until when a revision that has time waits on for hosts that a round gave up on just as they fell silent.
    pub(super) fn stall_ends(&self, judged: &Judged<'_>, times: Timetable, common: &Common) -> Option<Alarm> {
        // The rounds of a coordinator that is behind have waited out a stall already.
        let (tally, dates) = (judged.roll.tally.filter(|_| !common.fleet.is_behind())?, &self.dates);
        let stalled_until = tally.awaited().filter_map(|id| common.fleet.get(id)?.stalled_until()).max()?;
        let mut until = stalled_until.min(tally.asked_at() + STALL).min(dates.fired_at + DEADLINE);
        // A trace that is taken over late in its wait has a deadline of its own. The fault that moved it may also have
        // stalled a relay, so a host that has only just fallen silent gets all of that time.
        let is_taken_over = self.base.is_none() && dates.usual_last_call() > dates.fired_at + LAST_CALL;
        if is_taken_over && judged.wait_ends.is_some() && stalled_until > dates.started_at {
            until = until.max(times.deadline.min(dates.fired_at + TAKEOVER_DEADLINE));
        }
        (until > common.now).then_some(Timer::Stall.at(until))
    }

    /// Until when the seal waits for records that a live host has claimed, though the last roll call's time is up. A host that has
    /// just changed its link claims all of its records again, and gets a little longer to send them.
    fn claimed_piece_due(&self, Common { fleet, now, .. }: &Common) -> Option<Instant> {
        let due = |stream: &Stream| {
            let link = Some(&fleet[stream.host]).filter(|host| host.is_heard(*now))?.link.as_ref()?;
            let overtime = if link.opened_at > *now - SILENCE { LONGEST_ROUND_INTERVAL } else { Micros::ZERO };
            (stream.lead.unread().is_some() && stream.owes()).then_some(self.dates.fired_at + DEADLINE + overtime)
        };
        self.walk.iter().filter_map(due).max().filter(|until| until > now)
    }

    /// Whether only hosts that may be stalled owe the closing round their answers.
    fn is_closing_stalled(&self, roll: Roll<'_>, common: &Common) -> bool {
        let named = roll.tally.and_then(|last| self.rolls.named_tally(last, common));
        let is_stalled = |host: &Host| may_be_stalled(host, common);
        roll.tally.zip(named).is_some_and(|(last, named)| is_held_up_only_by(last, named, &common.fleet, is_stalled))
    }
}

/// Whether each host that misses only the closing round is known to be either late or out of reach. One that was idle until it was
/// asked may have stalled just then, or have died long before.
pub(super) fn has_clear_silences(Closing { named, last }: Closing<'_>, common: &Common) -> bool {
    let Common { fleet, now, .. } = common;
    let mut silent = last.awaited().filter(|&id| !named.awaits(id)).filter_map(|id| fleet.get(id));
    !silent
        .any(|host| host.was_idle_until_asked() && may_be_stalled(host, common) && !fleet.may_only_be_late(host, *now))
}

/// Whether the seal has a gap whatever its stalled hosts say, and its closing round rules out a first export on all the others.
fn has_other_gaps(Judged { verdict, roll, .. }: &Judged<'_>, findings: &[Finding]) -> bool {
    let is_awaited = |found: &&Finding| found.host.zip(roll.tally).is_some_and(|(id, tally)| tally.awaits(id));
    !verdict.open.contains(&Obligation::FirstExport)
        && findings.iter().filter(is_awaited).all(|found| found.gap.reason == GapReason::Unverified)
        && !findings.iter().all(|found| is_awaited(&found))
}

fn on_beat(until: Alarm, now: Instant) -> Alarm {
    until.min(Timer::Poll.at(next_beat(now, LONGEST_ROUND_INTERVAL)))
}

/// Whether a host that owes an answer may only be stalled, has just changed its link, or has lost it with most others.
pub(super) fn may_be_stalled(host: &Host, Common { fleet, now, .. }: &Common) -> bool {
    match &host.link {
        Some(link) => host.stalled_until() > Some(*now - RELAY_CHANGE) || link.opened_at > *now - SILENCE,
        None => host.link_changed_at() > *now - STALL && fleet.is_mostly_mute(*now),
    }
}
