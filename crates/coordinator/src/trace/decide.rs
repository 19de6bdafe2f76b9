//! What a collection does next: wait, call the roll, or seal.
//!
//! ```text
//! trigger      WALK_LIMIT                                    LAST_CALL        DEADLINE
//!    │ walk        │ every host is asked, which pins            │ last roll call   │
//!    ├─────────────┼────────────────────────────────────────────┼──────────────────┤
//!    seal as soon as no obligation is open, or every open one has expired and a roll call has followed
//! ```
//!
//! Only records that a live host already holds can take a seal past the deadline, with one roll call after them.

use backtrail_model::trail::began_inside;
use backtrail_model::{Doubt, Gap, GapReason, HostId, Rank, RefusalReason, Text};
use backtrail_proof::{Case, Obligation, RollCall, Sent, Since, Verdict};
use backtrail_wire::link::ToAgent;

use super::collection::{Collection, Phase};
use super::reasons::{Finding, Reasons};
use super::skeleton::Base;
use super::walk::Stream;
use super::{Common, Effect, Shared};
use crate::admission::HOLD_AFTER;
use crate::fleet::{Entrant, Fleet, Host, Round, Rounds};
use crate::ids::HostIndex;
use crate::time::{
    DEADLINE, DELIVERY, HORIZON, LAST_CALL, LONG_AGO, LONGEST_ROUND_INTERVAL, NEVER, SILENCE, STALL, Time, WALK_LIMIT,
    next_beat,
};

/// A first revision that is past its deadline is looked at this often.
const LATE_BEAT: Time = LONGEST_ROUND_INTERVAL / 4;
/// From the trigger. Of the promised 10 s, it leaves 1.5 for the commit.
const TAKEOVER_DEADLINE: Time = DELIVERY - SILENCE * 3 / 2;

pub(crate) enum Next {
    /// Hosts or the store have work to do for it. Look again at this time, if nothing has arrived.
    Work(Time),
    /// It waits for its request, a roll call or a silent host.
    Wait(Time),
    /// The stored revision already has all that was found.
    Unchanged,
    Refuse(RefusalReason),
}

impl Collection {
    pub(crate) fn decide(&mut self, shared: &mut Shared) -> Next {
        self.was_pulling = false;
        self.place_triggers(shared);
        let crumbs = std::mem::take(&mut self.unplaced_crumbs);
        self.follow(&crumbs, shared);
        if self.phase == Phase::Collecting && self.is_known_stored && self.read_at.is_none() {
            self.read_store(shared);
        }
        self.ask_wanted(shared);
        match self.phase {
            Phase::Reading => Next::Work(self.keep_pinned(shared)),
            Phase::Sealing => Next::Work(NEVER),
            Phase::Collecting if self.has_lost_pin => self.salvage(shared),
            Phase::Collecting => self.collect(shared),
        }
    }

    /// Bytes may be delayed, but pins may not. Returns when to do this again.
    fn keep_pinned(&mut self, shared: &mut Shared) -> Time {
        if self.triggers.notes.is_empty() && self.triggers.unplaced.is_empty() {
            return NEVER;
        }
        let (now, due_at) = (shared.now, self.hold_at.max(self.fired_at + HOLD_AFTER));
        if now < due_at {
            return due_at;
        }
        (self.is_held, self.hold_at) = (true, shared.hold(self.trace, self.triggers.rank(), self.fired_at));
        self.hold_at
    }

    /// What a host has evicted as stored is lost if the store has lost that revision. Call it once the store has been read.
    fn check_stored_evictions(&mut self) {
        let knows_stored_hosts = self.base.as_ref().is_none_or(|base| !base.lacks_facts);
        for stream in self.walk.iter_mut() {
            if std::mem::take(&mut stream.has_evicted_as_stored) && !stream.is_stored && knows_stored_hosts {
                stream.lead.evict();
                self.is_recheck = true;
            }
        }
    }

    fn collect(&mut self, shared: &mut Shared) -> Next {
        let (common, now) = (shared.common(), shared.now);
        // A trace that was delayed or taken over still gets the time for its walk, and so does one that turns up late.
        let has_any = |stream: &Stream| stream.lead.unread().is_some() || stream.received > 0;
        if !self.awaited_hosts.is_empty() && self.walk.iter().any(has_any) {
            (self.awaited_hosts, self.started_at, self.closing) = (Vec::new(), now, None);
        }
        let last_call = (self.fired_at + LAST_CALL).max(self.started_at + WALK_LIMIT);
        let has_roster = common.fleet.has_roster();
        if now >= last_call && self.closing.is_none() && has_roster {
            self.call_closing_roll(shared);
        }
        // The deadline moves only with this coordinator's own delay, and with the last of the records that were due.
        let last_call_ends = |since| match self.base {
            None => common.fleet.last_call_ends(since),
            Some(_) => common.fleet.after_waits(since, 1),
        };
        let deadline = self.closing.map_or(NEVER, |since| last_call_ends(since) + Rounds::interval(&common.fleet));
        let next_step = [last_call, deadline].into_iter().find(|&time| time > now).unwrap_or(NEVER);
        let look_at = next_step.min(now + SILENCE);
        let is_out_of_time = now >= deadline && self.has_time_to_keep(common);
        if let Some(silent_at) = self.pull(is_out_of_time, shared) {
            self.was_pulling = true;
            return Next::Work(self.pin_in_time(shared).min(look_at).min(silent_at));
        }
        if self.base.is_none() && self.closing.is_none() && now >= last_call - STALL {
            self.ping_idle_hosts(shared);
        }
        if let Some((_, until)) = self.awaited.filter(|&(_, until)| now < until && !self.is_over_limit) {
            return Next::Wait(until);
        }
        if let Err(until) = self.pace.take(self.facts.len(), now, next_step) {
            return Next::Wait(self.pin_in_time(shared).min(until));
        }
        self.check_stored_evictions();
        if !self.is_sought_after_watch && self.is_flagged_after_watch(common) {
            (self.is_sought_after_watch, self.is_recheck) = (true, true);
            if self.search_until == LONG_AGO {
                self.search_until = now;
            }
        }
        self.weigh();
        if self.base.as_ref().is_some_and(|base| self.weight <= base.weight) && !self.is_recheck {
            return self.seal(None, shared);
        }
        let (tally, is_pending) = self.roll(deadline, common);
        let verdict = self.judge(tally, common);
        if verdict.search.is_none() && self.claim_stored_hosts(shared) {
            return self.collect(shared);
        }
        let exported_at = self.export_wait_ends(&verdict, last_call, common);
        if now < exported_at && tally.is_some() && !self.has_room_to_wait(shared) {
            self.skips_export_wait = true;
            return self.collect(shared);
        }
        if self.changed_at < exported_at && exported_at <= now {
            self.end_export_wait(exported_at, common);
            return self.collect(shared);
        }
        // Whoever triggers a stored trace by hand wants it looked for again.
        let is_sought = !self.triggers.manual.is_empty() && verdict.search.is_some() && tally.is_none();
        if has_roster && ((verdict.open.is_empty() && !is_sought && exported_at <= now) || self.is_over_limit) {
            return self.seal(Some((verdict, tally)), shared);
        }
        if self.ask_named_hosts(&verdict, shared) && now < deadline {
            return Next::Work(self.pin_in_time(shared).min(look_at));
        }
        if !has_roster {
            return Next::Wait(self.pin_in_time(shared).min(now + LONGEST_ROUND_INTERVAL));
        }
        if (is_pending && self.closing.is_none())
            || (!is_out_of_time && tally.is_some_and(|it| self.awaits_queued(it, common)))
        {
            return Next::Wait(look_at);
        }
        let findings = Reasons::new(self, &verdict, tally, common).findings();
        // The stored revision has waited for its request already, and hosts offer whatever that brings later.
        let has_waited = |found: &&Finding| {
            self.is_only_judged_again() && (found.running.is_some() || found.gap.reason == GapReason::Unanswered)
        };
        let expiries = findings.iter().filter(|found| !has_waited(found)).map(|found| found.expiry);
        let expiry = expiries.fold(exported_at, Time::max).min(last_call);
        let running = running_visit(&findings);
        let covers = |time| tally.is_some_and(|tally| tally.asked_at() >= time);
        let stall_ends = |tally| {
            let after_takeover = self.stall_after_takeover_ends(tally, deadline, common);
            self.stall_ends(tally, common).max(after_takeover.filter(|_| exported_at > LONG_AGO))
        };
        if self.closing.is_none() {
            // Once no visit is running, only a roll call can find what is still missing.
            if now < expiry && (running.is_some() || covers(self.changed_at)) {
                let until = self.pin_in_time(shared).min(look_at).min(expiry);
                // A running request's records stream in all the while, and a verdict on each would cost more than the rest.
                self.awaited = running.map(|visit| (visit, until));
                return Next::Wait(until);
            }
            if !covers(self.changed_at.max(expiry)) {
                self.call_roll(shared);
                return Next::Wait(look_at);
            }
            if let Some(until) = tally.and_then(stall_ends) {
                // A late answer wakes no trace, so it is looked for on a beat.
                return Next::Wait(look_at.min(until).min(next_beat(now, LONGEST_ROUND_INTERVAL)));
            }
            return self.seal(Some((verdict, tally)), shared);
        }
        // Only a first revision has a time to keep, so a later one waits for the roll call that is under way.
        let has_time = now < deadline || self.base.is_some();
        // An answer wakes no trace, and the round may be held up by hosts that this seal has waited for already.
        let look_at = if has_time { look_at } else { look_at.min(next_beat(now, LATE_BEAT)) };
        let needs_roll = tally.is_none() || (running.is_none() && !covers(self.changed_at));
        let is_asked = is_pending && self.last_round(common).is_none_or(|round| round.asked_at >= self.changed_at);
        if needs_roll && !is_asked && (now < deadline || !self.has_called_past_deadline || tally.is_none()) {
            self.has_called_past_deadline = now >= deadline;
            self.call_roll(shared);
            return Next::Wait(look_at.min(answered_by(now, deadline, common)));
        }
        if is_pending && (has_time || (needs_roll && (is_asked || tally.is_none()))) {
            let until = self.last_round(common).map(|round| round_answered_by(round, deadline, common));
            let until = until.unwrap_or_else(|| answered_by(now, deadline, common));
            return Next::Wait(if until > now { look_at.min(until) } else { look_at });
        }
        // A named host that has only just fallen silent gets all the time that there is.
        let is_worth_waiting = |found: &Finding| found.gap.reason == GapReason::Unreachable && found.expiry > now;
        if now < deadline && findings.iter().any(is_worth_waiting) {
            return Next::Wait(look_at);
        }
        // A trace that waited for an export has had no earlier roll call in which to wait out a stall.
        if let Some(until) = tally.filter(|_| exported_at > LONG_AGO).and_then(stall_ends) {
            return Next::Wait(until.min(next_beat(now, LONGEST_ROUND_INTERVAL)));
        }
        if let Some(until) = self.relinked_piece_due(common) {
            return Next::Work(until);
        }
        if let Some(before) = tally.and_then(|tally| self.before_stalled_export(tally, common)) {
            // By the deadline such a host may answer, or have been silent for long enough to be named.
            if now < self.fired_at + DEADLINE {
                return Next::Wait((self.fired_at + DEADLINE).min(next_beat(now, LONGEST_ROUND_INTERVAL)));
            }
            self.give_up_export_wait(before);
            return self.collect(shared);
        }
        self.seal(Some((verdict, tally)), shared)
    }

    /// Whether a new trigger has come when hosts may have stopped reporting the stored trace's late work.
    fn is_flagged_after_watch(&self, Common { fleet, now, .. }: &Common) -> bool {
        let age = self.base.as_ref().filter(|_| self.triggers.has_unstored()).map_or(0, |base| now - base.as_of);
        age > HORIZON || (age > DELIVERY && fleet.iter().any(|(_, host)| host.horizon.is_some_and(|it| age > it)))
    }

    /// A first revision has a deadline, and so has late work that has arrived. The latter gives way while this coordinator
    /// is congested, since the hosts that it waits for are then not to blame.
    fn has_time_to_keep(&self, common: &Common) -> bool {
        self.base.is_none() || (self.spool.total > 0 && !common.fleet.is_congested())
    }

    /// The last roll call can tell a host that has just stalled from one that stopped long ago only if it was heard lately.
    fn ping_idle_hosts(&self, shared: &mut Shared) {
        let Common { fleet, now, .. } = shared.common();
        for stream in self.walk.iter().filter(|stream| fleet[stream.host].is_idle_since(now - SILENCE / 2)) {
            shared.send(stream.host, ToAgent::Ping);
        }
    }

    /// Until when a revision that has time waits on for hosts that a round gave up on just as they fell silent.
    fn stall_ends(&self, tally: &RollCall, Common { fleet, now, .. }: &Common) -> Option<Time> {
        let stalled_until = tally.awaited().filter_map(|id| fleet.get(id)?.stalled_until()).max()?;
        Some(stalled_until.min(tally.asked_at() + STALL).min(self.fired_at + DEADLINE)).filter(|until| until > now)
    }

    /// A trace that is taken over late in its wait has had no roll call here, and has a deadline of its own. The fault that
    /// moved it may also have stalled a relay, so a host that has only just fallen silent gets all of that time.
    fn stall_after_takeover_ends(
        &self,
        tally: &RollCall,
        deadline: Time,
        Common { fleet, now, .. }: &Common,
    ) -> Option<Time> {
        let is_late = self.base.is_none() && self.started_at + WALK_LIMIT > self.fired_at + LAST_CALL;
        let is_newly_silent = |id| fleet.get(id).is_some_and(|host| host.stalled_until() > Some(self.started_at));
        let until = deadline.min(self.fired_at + TAKEOVER_DEADLINE);
        (is_late && *now < until && tally.awaited().any(is_newly_silent)).then_some(until)
    }

    /// Whether to wait on for an answer that a round has given up on, because it may be queued behind its host's own records.
    /// Only a later revision can afford to, since the narrow link may be the host's and not this coordinator's.
    fn awaits_queued(&self, tally: &RollCall, Common { fleet, now, .. }: &Common) -> bool {
        let since = now - LAST_CALL;
        self.base.is_some()
            && tally.asked_at() > since
            && tally.awaited().any(|id| fleet.may_be_queued(id, since, *now))
    }

    /// Seals the late work that has arrived, if the revision was only waiting for more. Otherwise its hosts offer it again.
    fn salvage(&mut self, shared: &mut Shared) -> Next {
        let common = shared.common();
        if let Some(silent_at) = self.pull(false, shared) {
            self.was_pulling = true;
            return Next::Work(silent_at);
        }
        if let Err(until) = self.pace.take(self.facts.len(), common.now, NEVER) {
            return Next::Wait(until);
        }
        self.skips_export_wait = true;
        self.weigh();
        let (tally, is_pending) = self.roll(NEVER, common);
        let verdict = self.judge(tally, common);
        let findings = Reasons::new(self, &verdict, tally, common).findings();
        let is_waiting = findings.iter().any(|found| found.expiry > common.now && !found.is_cut_short);
        let base = self.base.as_deref().expect("only a later revision outlives a pin");
        if is_waiting && self.weight > base.weight && common.fleet.has_roster() {
            if tally.is_some() {
                return self.seal(Some((verdict, tally)), shared);
            }
            if !is_pending {
                self.call_roll(shared);
            }
            return Next::Wait(common.now + SILENCE);
        }
        // A `running` host may have nothing to offer.
        let running = base.gaps.iter().filter(|gap| gap.reason == GapReason::Running);
        if let Some(name) = running.filter_map(|gap| gap.host.as_deref()).next() {
            shared.defer(Effect::Absent([HostId::of(name)].into(), self.trace));
        }
        Next::Refuse(RefusalReason::PinSpace)
    }

    /// Puts a trace that is still not sealed to the fleet, which pins it. Returns when to look again for that.
    fn pin_in_time(&mut self, shared: &mut Shared) -> Time {
        // One that was held has its pins already.
        let pin_at = WALK_LIMIT + if self.is_held { self.started_at } else { self.fired_at };
        if self.round.is_none() && shared.now >= pin_at {
            self.call_roll(shared);
        }
        if self.round.is_none() { pin_at } else { NEVER }
    }

    /// If a host that answers owes records that the seal waits for, returns when it may have fallen silent.
    fn pull(&self, is_out_of_time: bool, shared: &mut Shared) -> Option<Time> {
        let Common { fleet, now, .. } = shared.common();
        // A later revision also waits for a piece that has not begun to come: past its time, only for one that its host has claimed.
        let is_awaited = |stream: &&Stream| match (self.closing, is_out_of_time) {
            (None, _) => stream.owes(),
            (Some(_), true) if self.base.is_some() && stream.lead.unread().is_none() => false,
            (Some(_), _) if self.base.is_some() => stream.owes() && (stream.is_due() || stream.is_unopened()),
            (Some(_), false) => stream.owes() && stream.is_due(),
            (Some(_), true) => stream.is_streaming_due(),
        };
        let mut silent_at = None;
        for stream in self.walk.iter().filter(is_awaited) {
            let host = &fleet[stream.host];
            let Some(link) = host.link.as_deref().filter(|_| stream.is_subscribed(host) && !self.is_over_limit) else {
                continue;
            };
            // An ask is answered ahead of any records, so only a stream of records is excused by the host's other bytes.
            // A later revision can afford to wait for any host that is being heard.
            let is_prompt = stream.asks_open() > 0 && self.base.is_none();
            let owed_since = if is_prompt { link.pings.front().copied() } else { host.quiet_since() };
            let owed_since = owed_since.unwrap_or(*now);
            let is_late = is_out_of_time && self.base.is_none() && fleet.is_mostly_mute(*now);
            let overdue_at = if is_late { fleet.last_call_ends(owed_since) } else { fleet.overdue_at(owed_since) };
            silent_at = silent_at.max(Some(overdue_at).filter(|at| at > now));
            // A host that stops while it owes no pong would never count as silent.
            if host.is_idle_since(now - SILENCE / 2) {
                shared.send(stream.host, ToAgent::Ping);
            }
        }
        silent_at
    }

    pub(super) fn weigh(&mut self) {
        self.facts.tidy();
        let weight = self.facts.weight() + u64::from(self.has_uncounted_spans);
        if weight > self.weight {
            self.changed_at = self.changed_at.max(self.last_records.map_or(LONG_AGO, |(at, _)| at));
        }
        (self.weight, self.changed_at) = (weight, self.changed_at.max(self.search_until));
        // Reading the store excuses an eviction on a host whose piece is stored, but not one of these.
        for &index in &self.lost_late_work {
            self.walk.get_mut(index).into_iter().for_each(|stream| stream.lead.evict());
        }
    }

    pub(crate) fn renumber_round(&mut self, assumed: u64, actual: u64) {
        let rounds = [&mut self.round, &mut self.named_round].into_iter().flatten();
        rounds.filter(|round| **round == assumed).for_each(|round| *round = actual);
    }

    pub(super) fn last_round<'a>(&self, common: &'a Common) -> Option<&'a Round> {
        common.rounds.get(self.round?)
    }

    /// The latest tally that has settled, and whether a later roll call is under way.
    ///
    /// At a first revision's deadline, a roll call that is still under way takes the place of one from before the last
    /// fact, once a sound host would have answered it. The hosts that held it up are then the ones in doubt.
    fn roll<'a>(&self, deadline: Time, common: &'a Common) -> (Option<&'a RollCall>, bool) {
        // Another coordinator's revision may have overtaken a roll call, whose answers then clear none of its doubts.
        let searched_until = self.base.as_ref().and_then(|base| Some(base.search.as_ref()?.until)).unwrap_or(LONG_AGO);
        let settled = |number: Option<u64>| {
            common.rounds.get(number?).filter(|round| round.is_settled && round.asked_at >= searched_until)
        };
        let mut tally = settled(self.round).or(settled(self.round_before)).and_then(|round| round.tally.as_deref());
        // The last roll call has no time to wait out a stall. The one before serves, if nothing has been recorded since.
        if let Some((last, before)) = tally.zip(settled(self.round_before).and_then(|round| round.tally.as_deref()))
            && (self.closing.is_some() && self.base.is_none() && before.asked_at() >= self.changed_at)
            && is_held_up_only_by(last, before, &common.fleet, |host| {
                host.has_just_stalled(last.asked_at(), common.now)
            })
        {
            tally = Some(before);
        }
        let pending = self.last_round(common).filter(|round| !round.is_settled);
        // While most hosts send nothing, no round may ever settle.
        let is_stale = self.base.is_none()
            && tally.map_or(common.fleet.is_mostly_mute(common.now), |tally| tally.asked_at() < self.changed_at);
        let has_had_time = |round: &&Round| common.now >= round_answered_by(round, deadline, common).max(deadline);
        match pending.filter(|round| is_stale && has_had_time(round)) {
            Some(round) => (round.tally.as_deref(), false),
            None => (tally, pending.is_some() || self.round == Some(common.rounds.next_number())),
        }
    }

    pub(super) fn judge(&self, roll: Option<&RollCall>, common: &Common) -> Verdict {
        let is_off_route = |id: HostId, calls: &[&Sent]| {
            let services = common.fleet.get(id).map_or(&[][..], Host::all_stock_services);
            let is_avoided = |service: &Text| {
                let is_meant = |name: &Text| name == service || common.fleet.services.named(name) == Some(service);
                let mut routes = common.settings.routes.iter().filter(|route| is_meant(&route.service)).peekable();
                routes.peek().is_some() && !routes.any(|route| calls.iter().any(|call| route.may_carry(call)))
            };
            !services.is_empty() && services.iter().all(is_avoided)
        };
        // An export puts the early bound of the request's start far too early, but a revision keeps no other.
        let is_born_at_close = self.facts.loose().next().is_none();
        let as_of = |base: &Base| base.as_of.max(common.store_clock.latest(base.as_of_unix_us / 1000, common.now));
        let began_by = match &self.base {
            // What a host has evicted may be older than every piece that gave a date.
            None if self.walk.iter().any(|stream| stream.has_evicted) => {
                self.began_by.min(self.born_at.max(common.fleet.founded_by))
            }
            None if self.began_by < NEVER || !is_born_at_close => {
                self.began_by.min(self.fired_at.max(common.fleet.founded_by))
            }
            // Each passage between clocks errs early, which must not put a request before the whole fleet.
            Some(base) => self.began_by.min(self.born_at.max(common.fleet.founded_by.min(as_of(base)))),
            None => self.born_at,
        };
        let case = Case {
            facts: &self.facts,
            changed_at: self.changed_at,
            born_at: self.born_at,
            began_by,
            newcomers_since: (self.born_at - HORIZON).max(common.fleet.founded_by),
            // A hop outside the fleet may hide a caller inside it, so losses from a while before the request count too. A busy
            // host forgets all the time, so for that the margin is the least history in which a trace can be delivered.
            before_birth: Since { lost: self.born_at - HORIZON, forgot: self.born_at - DELIVERY },
            began_inside: began_inside(self.trace),
            earlier: self.base.as_ref().and_then(|base| base.search.as_ref()),
            roll,
            named: roll.and_then(|roll| self.named_before(roll.asked_at(), common)?.tally.as_deref()),
            all_calls_direct: common.settings.all_calls_direct && !self.may_have_lost_late_work(common),
            is_off_route: &is_off_route,
        };
        let strays = self.base.iter().flat_map(|base| &base.stray_leads);
        let mut verdict = case.judge(self.walk.iter().map(|stream| &stream.lead).chain(strays));
        verdict.open.extend(self.first_export_owed(&verdict, common));
        verdict
    }

    /// Whether one of a stored trace's own hosts may have lost late work. Closed calls say nothing of that work, or of
    /// the hosts that it called.
    fn may_have_lost_late_work(&self, Common { settings, fleet, now, .. }: &Common) -> bool {
        let Some(base) = self.base.as_deref() else { return false };
        let has_lost_since =
            |time| base.hosts.iter().any(|&id| fleet.get(id).is_some_and(|host| host.lost_at(*now) >= Some(time)));
        let tells_of_loss = |gap: &Gap| {
            (gap.reason == GapReason::Evicted || gap.cause.is_some_and(Doubt::is_loss))
                && gap.host.as_deref().is_none_or(|name| base.has_host(HostId::of(name)))
        };
        // While a long request runs, its busy host is in doubt merely for having forgotten that time.
        let has_told = base.revision > 1
            && base.gaps.iter().any(tells_of_loss)
            && (base.are_visits_whole() || has_lost_since(self.born_at));
        let fingerprint = settings.cluster_key.fingerprint(self.trace);
        let has_left_with_it =
            |&id| fleet.get(id).and_then(Host::careless_goodbye).is_some_and(|it| it.lists(fingerprint));
        has_told
            || base.hosts.iter().any(has_left_with_it)
            || !self.lost_late_work.is_empty()
            || has_lost_since(base.as_of)
    }

    /// With no roll call, only a trace's own hosts keep its watch, each from its last release. So a revision that will state
    /// a new watch must hear them all. Returns whether any had yet to be asked.
    fn claim_stored_hosts(&mut self, shared: &mut Shared) -> bool {
        let fleet = &shared.common().fleet;
        let may_be_news = |base: &&Base| self.weight > base.weight || !base.gaps.is_empty();
        let base = self.base.as_deref().filter(may_be_news).filter(|_| !self.is_only_judged_again());
        let is_unasked = |&index: &HostIndex| {
            let stream = self.walk.get(index);
            fleet[index].departure.is_none() && stream.is_none_or(|it| it.generation == 0 && it.lead.unread().is_none())
        };
        let hosts = base.into_iter().flat_map(|base| &base.hosts).filter_map(|&id| fleet.find(id));
        let unasked: Vec<HostIndex> = hosts.filter(is_unasked).collect();
        for &index in &unasked {
            self.hit(index, fleet[index].info.epoch.tag(), shared);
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
        for index in verdict.open.iter().filter_map(named).collect::<Vec<HostIndex>>() {
            if !std::mem::replace(&mut self.stream(index, shared).is_wanted, true) {
                self.ask(index, shared);
                if self.closing.is_some() {
                    self.stream(index, shared).make_due();
                }
                has_asked |= fleet[index].link.is_some();
            }
        }
        has_asked
    }

    fn call_closing_roll(&mut self, shared: &mut Shared) {
        (self.closing, self.awaited) = (Some(shared.now), None);
        self.walk.iter_mut().filter(|stream| stream.owes()).for_each(|stream| stream.make_due());
        self.call_roll(shared);
    }

    pub(super) fn is_only_judged_again(&self) -> bool {
        self.revisit.is_some() && self.base.as_ref().is_some_and(|base| self.weight <= base.weight)
    }

    fn call_roll(&mut self, shared: &mut Shared) {
        let number = shared.rounds.next_number();
        if self.round != Some(number) {
            if self.last_round(shared.common()).is_some_and(|round| round.is_settled) || self.round_before.is_none() {
                self.round_before = self.round;
            }
            self.round = Some(number);
            let (fingerprint, ticket) =
                (shared.settings.cluster_key.fingerprint(self.trace), Some(self.attempt.ticket));
            // Late work never takes the place of a trace that has no revision yet.
            let rank = if self.base.is_some() { Rank::Slow } else { self.triggers.rank() };
            let standing = self.round_to_stand_on(shared.common());
            self.name_in(standing.unwrap_or(number));
            self.is_round_watched = !self.is_only_judged_again();
            let watched = self.is_round_watched.then_some(self.trace);
            shared.defer(Effect::Roll(Entrant { fingerprint, rank, ticket, watched, standing }));
            shared.stats.rolled += u64::from(standing.is_none());
        }
    }
}

/// When a sound host will have answered a roll call that begins near the deadline. A seal that a giant has made late
/// already can afford as long again.
fn answered_by(asked_at: Time, deadline: Time, common: &Common) -> Time {
    common.fleet.prompt_by(asked_at) + Rounds::interval(&common.fleet) + (asked_at - deadline).max(0)
}

/// As [`answered_by`], and a host that has just changed its link has had time to be asked on the new one. No host is
/// waited for again that has let a last call's time pass.
fn round_answered_by(round: &Round, deadline: Time, common: &Common) -> Time {
    let Common { fleet, now, .. } = common;
    let has_had_time =
        |id| fleet.get(id).and_then(Host::quiet_since).is_some_and(|since| fleet.last_call_ends(since) <= *now);
    if round.tally.as_ref().is_some_and(|tally| tally.awaited().all(has_had_time)) {
        return *now;
    }
    let usual = answered_by(round.asked_at, deadline, common);
    // Before then most of the fleet may be awaited.
    let late = round.tally.iter().filter(|_| common.now >= usual).flat_map(|tally| tally.awaited());
    late.filter_map(|id| common.fleet.get(id)).map(|host| host.link_changed_at() + SILENCE / 2).fold(usual, Time::max)
}

/// Whether the last roll call lacks answers that the one before has, and only from such hosts.
pub(super) fn is_held_up_only_by(
    last: &RollCall,
    before: &RollCall,
    fleet: &Fleet,
    is_such: impl Fn(&Host) -> bool,
) -> bool {
    last.awaited().any(|id| !before.awaits(id))
        && last.awaited().all(|id| before.awaits(id) || fleet.get(id).is_some_and(&is_such))
}

/// A visit that has not ended: the entry, if that is one.
fn running_visit(findings: &[Finding]) -> Option<backtrail_proof::VisitId> {
    findings.iter().filter_map(|finding| Some((finding.gap.parent_span != 0, finding.running?))).min().map(|(_, id)| id)
}
