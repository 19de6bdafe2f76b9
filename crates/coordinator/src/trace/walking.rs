//! What a trace waits for before its last call: its request's end, a roll call after that, and each obligation's expiry.

use std::ops::ControlFlow::{Break, Continue};

use backtrail_model::GapReason;
use backtrail_proof::{Visit, VisitId};

use super::collection::{Collection, Phase, Rest};
use super::decide::{Step, Timetable};
use super::reasons::Finding;
use super::rolls::Roll;
use super::timer::{Alarm, Timer};
use super::verdict::Judged;
use super::walk::Stream;
use super::{Common, Next, Shared};
use crate::fleet::Round;
use crate::time::{Instant, LONG_AGO, LONGEST_ROUND_INTERVAL};

impl Collection {
    fn is_searched_for(&self, common: &Common) -> bool {
        self.base.is_none() && !common.settings.all_calls_direct && !self.evidence.is_over_limit
    }

    fn needs_roll_call(&self, common: &Common) -> bool {
        self.is_searched_for(common) && self.phase.last_call().is_none() && common.fleet.has_roster()
    }

    /// Nothing is sealed without the roster. A verdict meanwhile may name a further host to ask, but in a storm that is left
    /// to the roll call.
    pub(super) fn await_roster(&mut self, shared: &mut Shared) -> Step {
        if shared.fleet.has_roster() {
            return Continue(());
        }
        let poll = Timer::Poll.at(shared.now + LONGEST_ROUND_INTERVAL);
        Break(Next::Wait(self.pin_in_time(shared).min(poll)))
    }

    /// No verdict can seal a first revision while it still waits for a visit that a silent host has been asked for, and that
    /// host's piece would outdate the verdict.
    pub(super) fn await_silent_hosts(&mut self, times: Timetable, shared: &mut Shared) -> Step {
        let common @ Common { fleet, now, .. } = shared.common();
        let owes_visit = |stream: &&Stream| {
            let is_named = stream.received == 0 && stream.lead.named().next().is_some();
            stream.owes() && (is_named || stream.lead.unread().is_some()) && stream.is_subscribed(fleet)
        };
        let expiries = self.walk.iter().filter(owes_visit).map(|it| fleet.waits_for_visit_until(&fleet[it.host], *now));
        let Some(expiry) = expiries.max().filter(|expiry| expiry > now && self.needs_roll_call(common)) else {
            return Continue(());
        };
        // No change in the fleet can bring the seal before a first export is due.
        let poll = self.export_wait_ends(common).map_or(times.poll, |at| times.poll.max(Timer::Poll.at(at)));
        Break(Next::Wait(self.pin_in_time(shared).min(poll).min(Timer::Expiry.at(expiry))))
    }

    /// A piece is left unread only if its visits are whole, so nothing but a roll call can be lacking.
    pub(super) fn await_first_roll_call(&mut self, times: Timetable, shared: &mut Shared) -> Step {
        if self.evidence.unread.is_empty() || !self.needs_roll_call(shared) {
            return Continue(());
        }
        match self.roll(times.deadline, shared.common()) {
            Roll { tally: Some(_), .. } => return Continue(()),
            Roll { is_pending: true, .. } => return Break(self.await_round(times, shared)),
            Roll { is_pending: false, .. } => self.call_roll(shared),
        }
        Break(Next::Wait(times.poll))
    }

    /// No verdict can seal a first revision while a visit runs, or without a roll call that has followed its last record.
    /// Those two waits need no verdict either. A coordinator that is behind keeps to the second past the last call.
    pub(super) fn await_roll_call(&mut self, roll: Roll<'_>, times: Timetable, shared: &mut Shared) -> Step {
        let is_walking = self.needs_roll_call(shared);
        let is_sparing = shared.fleet.is_overloaded() || (shared.fleet.is_behind() && shared.now < times.deadline);
        if !(is_walking || (is_sparing && self.is_searched_for(shared))) {
            return Continue(());
        }
        if is_walking && let Some(visit) = self.visit_running_on_live_host(roll, shared.common()) {
            let until = self.pin_in_time(shared).min(times.poll);
            return Break(self.rest(until, Some(visit), shared.now));
        }
        if roll.covers(self.must_cover()) {
            return Continue(());
        }
        if roll.is_pending {
            return Break(self.await_round(times, shared));
        }
        // Only a verdict can tell whether any other open visit is worth waiting for, or a roll call past the deadline.
        if shared.now >= times.deadline || self.has_open_visit() {
            return Continue(());
        }
        self.call_roll(shared);
        Break(Next::Wait(times.poll))
    }

    /// A round that is held up is not waited for once the request has ended with a newer record. Hosts that stall in turn would
    /// otherwise hold up that round and then the next. A storm spares itself the further roll call.
    fn await_round(&mut self, times: Timetable, shared: &mut Shared) -> Next {
        let common = shared.common();
        let is_outdated = |round: &&Round| self.dates.last_records.is_some_and(|(at, _)| at.instant() > round.asked_at);
        let outdated = self.rolls.last_round(common).filter(is_outdated);
        let outdated =
            outdated.filter(|_| self.needs_roll_call(common) && !common.fleet.is_storm() && !self.has_open_visit());
        match outdated.map(|round| common.fleet.prompt_by(round.asked_at)) {
            Some(due_at) if common.now < due_at => return Next::Wait(times.poll.min(Timer::Answers.at(due_at))),
            Some(_) => self.call_roll(shared),
            None => {}
        }
        Next::Wait(times.poll)
    }

    fn has_open_visit(&self) -> bool {
        self.evidence.facts.best_visits().iter().any(is_open)
    }

    /// A visit whose end its host will send unasked: the entry, if that is one.
    fn visit_running_on_live_host(&self, roll: Roll<'_>, Common { fleet, now, .. }: &Common) -> Option<VisitId> {
        let is_streaming = |visit: &&Visit| {
            let Some(stream) = fleet.find(visit.id.host).and_then(|index| self.walk.get(index)) else { return false };
            let host = &fleet[stream.host];
            let is_heard = !fleet.is_silent(host, *now) && roll.tally.is_none_or(|tally| !tally.awaits(host.id));
            let has_its_pool = host.info.epoch.tag() == visit.epoch_tag && host.departure.is_none();
            stream.is_subscribed(fleet) && is_heard && has_its_pool
        };
        let visits = self.evidence.facts.best_visits();
        let running = visits.iter().filter(|visit| is_open(visit)).filter(is_streaming);
        running.filter_map(|visit| Some((visit.begin?.parent_span != 0, visit.id))).min().map(|(_, id)| id)
    }

    /// Seals once every open obligation has expired, and a roll call has followed that.
    pub(super) fn conclude_walk(&mut self, judged: Judged<'_>, times: Timetable, shared: &mut Shared) -> Next {
        let (common, now) = (shared.common(), shared.now);
        let findings = self.findings(&judged, common);
        let (expiry, running) = (self.expiry(&findings, &judged), running_visit(&findings));
        if now < expiry && running.is_some() {
            // A running request's records stream in all the while, and a verdict on each would cost more than the rest.
            let until = self.pin_in_time(shared).min(times.poll).min(Timer::Expiry.at(expiry));
            return self.rest(until, running, now);
        }
        if now < expiry && judged.roll.covers(self.must_cover()) {
            if self.may_settle(&judged, &findings, common) {
                return self.settle(judged, findings, expiry, shared);
            }
            return match judged.wait_ends.filter(|&at| now < at) {
                // No change in the fleet can bring the seal before then.
                Some(at) => self.rest(Timer::FirstExport.at(at), None, now),
                None => Next::Wait(times.poll.min(Timer::Expiry.at(expiry))),
            };
        }
        // Once no visit is running, only a roll call can find what is still missing.
        if !judged.roll.covers(self.must_cover().max(expiry)) {
            self.call_roll(shared);
            return Next::Wait(times.poll);
        }
        if let Some(stall) = self.stall_ends(&judged, times, common) {
            return self.begin_stall(stall.min(times.milestone), &judged, now);
        }
        self.seal(judged, shared)
    }

    /// Until when waiting can still discharge an obligation.
    pub(super) fn expiry(&self, findings: &[Finding], judged: &Judged<'_>) -> Instant {
        // The stored revision has waited for its request already, and hosts offer whatever that brings later.
        let has_waited = |found: &&Finding| {
            !self.has_news() && (found.running.is_some() || found.gap.reason == GapReason::Unanswered)
        };
        let expiries = findings.iter().filter(|found| !has_waited(found)).map(|found| found.expiry);
        expiries.chain(judged.wait_ends).max().unwrap_or(LONG_AGO).min(self.dates.last_call())
    }

    fn rest(&mut self, until: Alarm, visit: Option<VisitId>, now: Instant) -> Next {
        let Phase::Walking(walking) = &mut self.phase else { panic!("a trace rests only before its last call") };
        walking.rest = Some(Rest { until, visit });
        Next::Wait(until.min(self.ping_alarm().after(now)))
    }
}

fn is_open(visit: &Visit) -> bool {
    visit.end.is_none() && !visit.has_crashed
}

/// A visit that has not ended: the entry, if that is one.
pub(super) fn running_visit(findings: &[Finding]) -> Option<VisitId> {
    findings.iter().filter_map(|finding| Some((finding.gap.parent_span != 0, finding.running?))).min().map(|(_, id)| id)
}
