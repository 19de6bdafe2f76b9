//! What a collection does next.
//!
//! ```text
//! trigger      WALK_LIMIT                                    LAST_CALL        DEADLINE
//!    │ walk        │ every host is asked, which pins            │ last roll call   │
//!    ├─────────────┼────────────────────────────────────────────┼──────────────────┤
//! ```
//!
//! A decision passes these steps in order, and stops at the first that has something to wait for. So a trace is judged
//! only when a verdict could change what is done, which is usually once.
//!
//! | step | waits for |
//! | --- | --- |
//! | [`Collection::await_pieces`] | The hosts that owe records |
//! | [`Collection::await_change`] | A change in the evidence, or the next verdict that a large trace is allowed |
//! | [`Collection::await_stall`] | The late answers that the last verdict lacked |
//! | [`Collection::await_silent_hosts`] | The silent hosts that have been asked for a visit, until a seal would give up on them |
//! | [`Collection::await_exports`] | The rest of the stock SDKs' exports, once one has come too late for the first roll call |
//! | [`Collection::await_first_roll_call`] | The same as the next step, for a usual trace whose pieces are still unread |
//! | [`Collection::await_roll_call`] | The request's end, and a roll call after it |
//! | [`Collection::examine`] | Nothing: this is the verdict |
//! | [`Collection::await_witnesses`] | The hosts that the verdict names, and the roster |
//! | [`Collection::conclude_walk`] or [`Collection::conclude_last_call`] | Whatever can still discharge an obligation |

use std::ops::ControlFlow::{self, Break, Continue};

use backtrail_model::{GapReason, HostId, RefusalReason};
use backtrail_proof::{Obligation, RollCall, Verdict};
use backtrail_wire::link::ToAgent;

use super::collection::{Collection, Phase, Walking};
use super::finished::Terms;
use super::seal::Sealed;
use super::skeleton::Base;
use super::timer::{Alarm, Timer};
use super::unread::LONGEST_UNREAD;
use super::verdict::Judged;
use super::walk::Stream;
use super::{Common, Effect, Shared};
use crate::ids::HostIndex;
use crate::stats::Skip;
use crate::time::{DELIVERY, Instant, LAST_CALL, NEVER, SILENCE, STALL};

#[derive(Debug)]
pub(crate) enum Next {
    /// Hosts or the store have work to do for the trace.
    Work(Alarm),
    /// The trace waits for its request, a roll call or a silent host.
    Wait(Alarm),
    /// The rest of the decision takes long, and is left to [`Collection::conclude`].
    Judge,
    /// The seal is made, and only waits for a closing round.
    Settle(Terms),
    /// The stored revision already has all that was found.
    Unchanged(Sealed),
    Refuse(RefusalReason),
}

/// `Break` ends the decision.
pub(super) type Step = ControlFlow<Next>;

/// The times that one decision keeps to.
#[derive(Clone, Copy)]
pub(super) struct Timetable {
    /// [`NEVER`] before the last call.
    pub deadline: Instant,
    /// The deadline has passed, and this revision is bound by it.
    pub is_out_of_time: bool,
    /// The last call or the deadline, whichever comes next.
    pub milestone: Alarm,
    /// The milestone, or the next look at the fleet if that is sooner.
    pub poll: Alarm,
}

impl Collection {
    pub(crate) fn decide(&mut self, shared: &mut Shared) -> Next {
        self.assert_invariants();
        self.schedule.is_pulling = false;
        self.spool.count_former_draft(shared);
        if shared.now >= self.dates.started_at + LONGEST_UNREAD {
            self.read_pieces();
        }
        self.place_triggers(shared);
        let crumbs = std::mem::take(&mut self.walk.unplaced_crumbs);
        self.follow(&crumbs, shared);
        if self.phase.is_collecting() && self.history.is_known_stored && self.history.read_at.is_none() {
            self.read_store(shared);
        }
        self.want_links(shared);
        self.ask_wanted(shared);
        let step = match self.phase {
            Phase::Reading { .. } => Break(Next::Work(self.keep_pinned(shared))),
            Phase::Committing(_) => Break(Next::Work(Alarm::NONE)),
            Phase::Walking(_) | Phase::LastCall(_) if self.walk.has_lost_pin => self.await_salvage(shared),
            Phase::Walking(_) | Phase::LastCall(_) => self.await_evidence(shared),
        };
        match step {
            Break(next) => next,
            Continue(()) if self.evidence.facts.len() + self.evidence.unread.len() >= shared.settings.giant_facts => {
                Next::Judge
            }
            Continue(()) => self.conclude(shared),
        }
    }

    /// The steps that read all the facts. They must see the same fleet as the steps before them.
    pub(crate) fn conclude(&mut self, shared: &mut Shared) -> Next {
        if self.walk.has_lost_pin {
            return self.salvage(shared);
        }
        let (Break(next) | Continue(next)) = self.judge_evidence(shared);
        next
    }

    fn await_evidence(&mut self, shared: &mut Shared) -> Step {
        self.begin_last_call_if_due(shared);
        let times = self.timetable(shared);
        self.await_pieces(times, shared)?;
        if shared.fleet.is_storm() {
            self.await_roster(shared)?;
        }
        self.await_change(times, shared)?;
        self.await_stall(times, shared.common())?;
        self.await_silent_hosts(times, shared)?;
        self.await_exports(times, shared.common())?;
        self.await_first_roll_call(times, shared)
    }

    fn judge_evidence(&mut self, shared: &mut Shared) -> ControlFlow<Next, Next> {
        let common = shared.common();
        self.take_stock(common);
        self.put_off_last_call(common);
        self.begin_last_call_if_due(shared);
        let times = self.timetable(common);
        if !self.has_news() && !self.history.is_recheck {
            return Continue(self.seal_triggers(shared));
        }
        self.end_export_wait_if_due(common);
        let roll = self.roll(times.deadline, common);
        self.await_roll_call(roll, times, shared)?;
        let judged = self.examine(roll, shared);
        let may_lack_a_revision = self.base.as_ref().is_some_and(|base| base.may_have_lost_next);
        if (judged.verdict.search.is_none() || may_lack_a_revision) && self.claim_stored_hosts(shared) {
            return Break(Next::Work(Timer::Poll.at(common.now)));
        }
        if self.is_final(&judged, common) {
            return Continue(self.seal(judged, shared));
        }
        self.await_witnesses(&judged, times, shared)?;
        Continue(match self.phase {
            Phase::Walking(_) => self.conclude_walk(judged, times, shared),
            _ => self.conclude_last_call(judged, times, shared),
        })
    }

    fn timetable(&self, common: &Common) -> Timetable {
        let (now, is_first) = (common.now, self.base.is_none());
        let deadline = self.deadline(&common.fleet);
        let milestone =
            Timer::LastCall.at(self.dates.last_call()).after(now).min(Timer::Deadline.at(deadline).after(now));
        // Late work that has arrived has a deadline too. That gives way while this coordinator is congested, since the
        // hosts that it waits for are then not to blame.
        let is_bound = is_first || (self.spool.total > 0 && !common.fleet.is_congested());
        let poll = milestone.min(Timer::Poll.at(now + SILENCE));
        Timetable { deadline, is_out_of_time: now >= deadline && is_bound, milestone, poll }
    }

    fn await_pieces(&mut self, times: Timetable, shared: &mut Shared) -> Step {
        let Some(silence) = self.pull(times.is_out_of_time, shared) else { return Continue(()) };
        Break(Next::Work(self.pin_in_time(shared).min(times.poll).min(silence)))
    }

    /// If a host that answers owes records that the seal waits for, returns when it may have fallen silent.
    fn pull(&mut self, is_out_of_time: bool, shared: &mut Shared) -> Option<Alarm> {
        let (Common { fleet, now, .. }, is_first) = (shared.common(), self.base.is_none());
        // The piece of a host that is being heard is probably queued here, if this coordinator is overloaded.
        let may_be_queued = |stream: &Stream| {
            fleet.is_overloaded() && *now < self.dates.started_at + DELIVERY && fleet[stream.host].is_heard(*now)
        };
        // A later revision also waits for a piece that has not begun to come: past its time, only for one that its host has claimed.
        let is_awaited = |stream: &&Stream| match (self.phase.last_call(), is_out_of_time) {
            _ if self.evidence.is_over_limit => false,
            (None, _) => stream.owes(),
            (Some(_), false) if is_first => stream.owes() && stream.is_due(),
            (Some(_), true) if is_first => {
                stream.is_streaming_due() || (stream.owes() && stream.is_due() && may_be_queued(stream))
            }
            (Some(_), true) if stream.lead.unread().is_none() => false,
            (Some(_), _) => stream.owes() && (stream.is_due() || stream.is_unopened()),
        };
        let mut silent_at = None;
        for stream in self.walk.iter().filter(is_awaited) {
            let is_prompt = stream.asks_open() > 0 && is_first;
            // An ask has its own ping, and an alarm that is too early only costs another look.
            if is_prompt && silent_at > Some(*now + SILENCE / 2) {
                continue;
            }
            let host = &fleet[stream.host];
            let Some(link) = host.link.as_deref().filter(|_| stream.is_subscribed(fleet)) else { continue };
            // An ask is answered ahead of any records, so only a stream of records is excused by the host's other bytes.
            // A later revision can afford to wait for any host that is being heard.
            let owed_since = if is_prompt { link.pings.front().copied() } else { host.quiet_since() };
            let owed_since = owed_since.unwrap_or(*now);
            let is_late = is_out_of_time && is_first && fleet.is_mostly_mute(*now);
            let overdue_at = if is_late { fleet.last_call_ends(owed_since) } else { fleet.overdue_at(owed_since) };
            silent_at = silent_at.max(Some(overdue_at).filter(|at| at > now));
            // A host that stops while it owes no pong would never count as silent.
            if host.is_idle_since(*now - SILENCE / 2) {
                shared.send(stream.host, ToAgent::Ping);
            }
        }
        self.schedule.is_pulling = silent_at.is_some();
        silent_at.map(|at| Timer::Silence.at(at))
    }

    fn await_change(&mut self, times: Timetable, shared: &mut Shared) -> Step {
        if let Phase::Walking(Walking { rest, .. }) = self.phase {
            self.ping_idle_hosts(shared);
            if let Some(rest) = rest.filter(|rest| shared.now < rest.until.at && !self.evidence.is_over_limit) {
                return Break(Next::Wait(rest.until.min(self.ping_alarm().after(shared.now))));
            }
        }
        match self.pace.take(self.evidence.facts.len(), shared.now, times.milestone.at) {
            Ok(()) => Continue(()),
            Err(until) => Break(Next::Wait(self.pin_in_time(shared).min(Timer::Pace.at(until)))),
        }
    }

    pub(super) fn ping_alarm(&self) -> Alarm {
        if self.base.is_none() { Timer::Ping.at(self.dates.last_call() - STALL) } else { Alarm::NONE }
    }

    /// The last roll call can tell a host that has just stalled from one that stopped long ago only if it was heard lately.
    fn ping_idle_hosts(&self, shared: &mut Shared) {
        let Common { fleet, now, .. } = shared.common();
        if *now >= self.ping_alarm().at {
            let idle = self.walk.iter().filter(|stream| fleet[stream.host].is_idle_since(*now - SILENCE / 2));
            idle.for_each(|stream| shared.send(stream.host, ToAgent::Ping));
        }
    }

    /// Whether nothing is owed, or the trace can take nothing more.
    fn is_final(&self, Judged { verdict, roll, wait_ends }: &Judged<'_>, common: &Common) -> bool {
        // Whoever triggers a stored trace by hand wants it looked for again.
        let is_sought = !self.triggers.manual.is_empty() && verdict.search.is_some() && roll.tally.is_none();
        let is_proven = verdict.open.is_empty() && !is_sought && *wait_ends <= Some(common.now);
        common.fleet.has_roster() && (is_proven || self.evidence.is_over_limit)
    }

    fn await_witnesses(&mut self, judged: &Judged<'_>, times: Timetable, shared: &mut Shared) -> Step {
        let (common, roll) = (shared.common(), judged.roll);
        if self.ask_named_hosts(&judged.verdict, shared) && common.now < times.deadline {
            return Break(Next::Work(self.pin_in_time(shared).min(times.poll)));
        }
        self.await_roster(shared)?;
        let awaits_round = roll.is_pending && self.phase.last_call().is_none();
        let awaits_queued =
            !times.is_out_of_time && roll.tally.is_some_and(|tally| self.awaits_queued(tally, times, common));
        if awaits_round || awaits_queued { Break(Next::Wait(times.poll)) } else { Continue(()) }
    }

    /// Whether to wait on for an answer that a round has given up on, because it may be queued behind its host's own records.
    /// Only a later revision can afford to, since the narrow link may be the host's and not this coordinator's.
    /// Past its deadline, late work that can still keep its 10 s waits for no host that sends nothing.
    fn awaits_queued(&self, tally: &RollCall, times: Timetable, Common { fleet, now, .. }: &Common) -> bool {
        let since = *now - LAST_CALL;
        let can_be_in_time = *now < self.dates.fired_at + DELIVERY && !fleet.is_overloaded();
        let is_due = *now >= times.deadline && self.spool.total > 0 && can_be_in_time;
        let is_given_up = |id| is_due && fleet.get(id).is_some_and(|host| fleet.holds_up_no_round(host, *now));
        self.base.is_some()
            && tally.asked_at() > since
            && tally.awaited().any(|id| fleet.may_be_queued(id, since, *now) && !is_given_up(id))
    }

    /// With no roll call, only a trace's own hosts keep its watch, each from its last release. So a revision that will state
    /// a new watch must hear them all. So must one that follows a lost revision, since only a claim outlasts a host's silence.
    /// Returns whether any had yet to be asked.
    fn claim_stored_hosts(&mut self, shared: &mut Shared) -> bool {
        let fleet = &shared.common().fleet;
        let may_be_news = |base: &Base| (self.has_news() || !base.gaps.is_empty()) && !self.is_only_judged_again();
        let base = self.base.as_deref().filter(|base| base.may_have_lost_next || may_be_news(base));
        let is_unasked = |&index: &HostIndex| {
            let stream = self.walk.get(index);
            fleet[index].departure.is_none() && stream.is_none_or(|it| it.generation == 0 && it.lead.unread().is_none())
        };
        let hosts = base.into_iter().flat_map(|base| &base.hosts).filter_map(|&id| fleet.find(id));
        let unasked: Vec<HostIndex> = hosts.filter(is_unasked).collect();
        for &index in &unasked {
            self.hit(index, fleet[index].info.epoch.tag(), false, shared);
        }
        !unasked.is_empty()
    }

    /// No live host is blamed without having been asked. Returns whether there is an answer to wait for.
    fn ask_named_hosts(&mut self, verdict: &Verdict, shared: &mut Shared) -> bool {
        let fleet = &shared.common().fleet;
        let named = |obligation: &Obligation| match obligation {
            Obligation::Receiver { sent, replier: None, .. } => fleet.dialled_by(sent),
            _ => fleet.find(obligation.named_host()?),
        };
        let mut has_asked = false;
        for index in verdict.open.iter().filter_map(named) {
            if !std::mem::replace(&mut self.stream(index, shared).is_wanted, true) {
                self.ask(index, shared);
                if self.phase.last_call().is_some() {
                    self.stream(index, shared).make_due();
                }
                has_asked |= fleet[index].link.is_some();
            }
        }
        has_asked
    }

    fn await_salvage(&mut self, shared: &mut Shared) -> Step {
        assert!(self.base.is_some(), "only a later revision outlives a pin");
        if let Some(silence) = self.pull(false, shared) {
            return Break(Next::Work(silence));
        }
        match self.pace.take(self.evidence.facts.len(), shared.now, NEVER) {
            Ok(()) => Continue(()),
            Err(until) => Break(Next::Wait(Timer::Pace.at(until))),
        }
    }

    /// A host has given up its pin. Seals the late work that has arrived, if the revision was only waiting for more.
    /// Otherwise its hosts offer it again.
    fn salvage(&mut self, shared: &mut Shared) -> Next {
        if self.history.lacks_room {
            return self.seal_correction(shared);
        }
        let common = shared.common();
        self.skip_export_wait(Skip::LostPin, shared);
        self.weigh();
        let judged = self.examine(self.roll(NEVER, common), shared);
        let findings = self.findings(&judged, common);
        let is_waiting = findings.iter().any(|found| found.expiry > common.now && !found.is_cut_short);
        if is_waiting && self.has_news() && common.fleet.has_roster() {
            if judged.roll.tally.is_some() {
                return self.seal(judged, shared);
            }
            if !judged.roll.is_pending {
                self.call_roll(shared);
            }
            return Next::Wait(Timer::Poll.at(common.now + SILENCE));
        }
        // A `running` host may have nothing to offer.
        let running = self.stored_gaps().iter().filter(|gap| gap.broad_reason() == GapReason::Running);
        if let Some(name) = running.filter_map(|gap| gap.host.as_deref()).next() {
            shared.defer(Effect::Absent([HostId::of(name)].into(), self.trace));
        }
        Next::Refuse(RefusalReason::PinSpace)
    }
}
