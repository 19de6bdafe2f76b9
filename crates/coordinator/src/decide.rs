//! What a collection does next: wait, ask again, call the roll, or seal.

use std::sync::Arc;

use backtrail_model::{Gap, GapReason, Headline, RefusalReason, Seal};
use backtrail_wire::store::StoreRequest;

use crate::collection::{Collection, Phase, Rolled, Sealed, Standing};
use crate::proof::{Case, PARENT_MARGIN};
use crate::roll::{Audience, ROUND_LIMIT, RoundState};
use crate::shared::{Effect, Shared};
use crate::skeleton::{Moment, Skeleton, Suspect};
use crate::time::{
    ANSWER_LIMIT, DEADLINE, GRACE, LAST_CALL, LAST_MOMENT, LAST_SEAL, LONG_AGO, NEVER, PATIENCE_NAMED, PIN_LIMIT,
    PROMISE, ROLL_AGAIN, SILENCE, SLOW_WALK_LIMIT, STALL, Time, WALK_LIMIT, millis,
};
use crate::verdict::{Finding, Openings, Signature, Verdict};

/// A collection that only waits is looked at again this often, in case a host that it waits for has changed.
const IDLE_CHECK: Time = millis(1000);
/// Or this often, between the last call and the seal.
const CLOSING_CHECK: Time = millis(150);
const PROMPT_COMMIT: Time = millis(1000);

pub(crate) enum Next {
    /// Hosts or the store have work to do for it. Look again at this time, if nothing has arrived.
    Work(Time),
    /// It waits for its request, or for a silent host.
    Wait(Time),
    /// A request to the store is in flight.
    Store,
    /// The stored revision already has all that was found.
    Unchanged,
    Refuse(RefusalReason),
}

impl Collection {
    pub(crate) fn decide(&mut self, shared: &mut Shared) -> Next {
        if self.phase != Phase::Collecting {
            return Next::Store;
        }
        let now = shared.now;
        self.resume(shared);
        self.ask_origins(shared);
        self.was_pulling = !self.is_over_limit && self.is_pulling(shared);
        if self.was_pulling {
            return self.keep_pulling(shared);
        }
        if let Some((_, until)) = self.awaited.filter(|&(_, until)| now < until && !self.is_over_limit) {
            return Next::Wait(until);
        }
        self.evidence.tidy();
        if self.has_nothing_new() && !self.is_recheck {
            return self.seal(&Verdict::default(), shared);
        }
        let mut verdict = self.case(shared).verdict();
        if self.is_over_limit {
            verdict.add(None, GapReason::Evicted, "the trace is past its size limit, and the rest was not collected");
            return self.seal(&verdict, shared);
        }
        if self.ask_blamed_hosts(&verdict, shared) {
            return Next::Work(now + SILENCE);
        }
        self.awaited = verdict.running.map(|visit| (visit, self.next_judgement(now)));
        // The sooner a running host's silence is noticed, the less the seal waits for it.
        if now >= self.start + SLOW_WALK_LIMIT {
            let running = verdict.findings.iter().filter(|finding| finding.reason == GapReason::Running);
            running.filter_map(|finding| finding.host).for_each(|host| shared.prod(host));
        }
        // The last asks go out beside the last roll call, so that a stalled link is waited for once.
        let is_confirming = now >= self.start + LAST_CALL && self.confirm(&verdict, shared);
        if let Some(next) = self.close_open_edges(&mut verdict, shared) {
            return next;
        }
        if is_confirming {
            return Next::Work(now + SILENCE);
        }
        if let Some(next) = self.wait_for_gaps(&verdict, shared) {
            return next;
        }
        self.seal(&verdict, shared)
    }

    fn case<'a>(&'a self, shared: &'a Shared) -> Case<'a> {
        let (evidence, walk, fleet) = (&self.evidence, &self.walk, shared.fleet);
        Case {
            evidence,
            walk,
            fleet,
            stored_gaps: self.base.as_ref().map_or(&[], |base| &base.gaps),
            born: self.born,
            begun_by: self.begun_by,
            default_export_delay: shared.default_export_delay(),
            last_asked_at: self.confirmed_at.filter(|&at| at >= self.start + LAST_CALL).unwrap_or(NEVER),
            now: shared.now,
        }
    }

    /// When a request that is still running is judged again. Its records stream in all the while, and a verdict on
    /// each piece would cost more than everything else. Roll calls are not held back until its hosts are pinned.
    fn next_judgement(&self, now: Time) -> Time {
        if now >= self.asked_at + PIN_LIMIT {
            (now + IDLE_CHECK).min(self.start + LAST_CALL)
        } else if self.rolled.is_none() {
            self.start + WALK_LIMIT
        } else {
            now
        }
    }

    fn has_nothing_new(&self) -> bool {
        self.base.as_ref().is_some_and(|base| self.evidence.weight() <= base.skeleton.weight)
    }

    /// Whether a host that answers still owes records. Hosts that have a new link are asked again here.
    fn is_pulling(&mut self, shared: &mut Shared) -> bool {
        let now = shared.now;
        let mut is_pulling = false;
        let mut relinked = Vec::new();
        for asked in self.walk.iter() {
            let host = &shared.fleet[asked.host];
            if host.link.is_some() && !asked.is_subscribed(host) {
                relinked.push(asked.host);
            } else if !is_pulling && !host.is_silent(now) && !asked.is_trailing(host) {
                let owes = !asked.is_current(host) || (asked.has_more && now < self.start + LAST_CALL);
                is_pulling = owes && !(asked.is_unanswered() && now - asked.first_asked_at > ANSWER_LIMIT);
            }
        }
        relinked.iter().for_each(|&host| self.ask(host, shared));
        is_pulling || !relinked.is_empty()
    }

    /// Bytes may be delayed, but pins may not: a walk that is still going at its limit puts the trace to the fleet.
    fn keep_pulling(&mut self, shared: &mut Shared) -> Next {
        let (now, limit) = (shared.now, self.start + SLOW_WALK_LIMIT);
        if now < limit {
            return Next::Work(limit.min(now + SILENCE + millis(100)));
        }
        let is_put_to_fleet = self.rolled.as_ref().is_some_and(|rolled| rolled.audience == Audience::Fleet);
        if !is_put_to_fleet && self.base.is_none() && shared.has_spare_roll_room() {
            self.call_roll(Audience::Fleet, false, None, shared);
        }
        self.walk.iter().filter(|asked| asked.has_more).for_each(|asked| shared.prod(asked.host));
        let next = now + SILENCE.max((now - self.start) / 8).min(IDLE_CHECK);
        let is_in_time = now < self.start + LAST_MOMENT;
        Next::Work(if is_in_time { next.min((self.start + LAST_CALL).max(now + CLOSING_CHECK)) } else { next })
    }

    /// No live host is blamed without having been asked.
    fn ask_blamed_hosts(&mut self, verdict: &Verdict, shared: &mut Shared) -> bool {
        let mut hosts = verdict.blamed();
        hosts.retain(|&host| self.walk.get(host).is_none());
        hosts.iter().for_each(|&host| self.ask(host, shared));
        hosts.iter().any(|&host| shared.fleet[host].link.is_some())
    }

    fn call_roll(&mut self, audience: Audience, watch: bool, verdict: Option<&Verdict>, shared: &mut Shared) {
        let signature = verdict.map(|verdict| verdict.openings.signature);
        let is_last =
            shared.now >= self.start + LAST_CALL && verdict.is_some_and(|found| found.has(GapReason::Running));
        let round = shared.rolls.next_number();
        shared.defer(Effect::Roll {
            ticket: self.attempt.ticket,
            trace: self.trace,
            audience: audience.clone(),
            watch,
        });
        shared.stats.rolled += 1;
        shared.stats.rolled_fleet += u64::from(audience == Audience::Fleet);
        self.rolled = Some(Rolled { round, at: shared.now, audience, signature, is_outdated: false, is_last });
    }

    /// When every SDK that may hold spans of the trace will have exported them.
    fn exported_at(&self, verdict: &Verdict) -> Time {
        let delay = verdict.openings.export_delay;
        let margin = if verdict.has_outside_parent { PARENT_MARGIN } else { 0 };
        let spent = self.export_lag.map_or(0, |lag| (lag - margin).clamp(0, delay));
        if delay == 0 { LONG_AGO } else { self.start + delay - spent }
    }

    /// Returns `None` once a roll call has covered the open edges, having added its findings.
    fn close_open_edges(&mut self, verdict: &mut Verdict, shared: &mut Shared) -> Option<Next> {
        if verdict.openings.audience.is_empty() {
            return None;
        }
        let (now, last_call) = (shared.now, self.start + LAST_CALL);
        // Without the roster no roll call proves anything, but it still pins the trace on the hosts that are here.
        if shared.fleet.roster_version == 0 {
            if self.rolled.as_ref().is_none_or(|rolled| now - rolled.at >= IDLE_CHECK) {
                self.call_roll(Audience::Fleet, true, None, shared);
            }
            return Some(Next::Wait(now + SILENCE));
        }
        let exported_at = self.exported_at(verdict);
        let Openings { audience, signature, is_settled, expects_more, .. } = &verdict.openings;
        let is_running = verdict.has(GapReason::Running);
        let is_partial = verdict.findings.iter().any(|finding| finding.reason != GapReason::Unverified);
        let is_same = |rolled: &Rolled| {
            !rolled.is_outdated
                && rolled.signature.is_some_and(|then| Signature { parents: signature.parents, ..then } == *signature)
                && (rolled.audience == Audience::Fleet || rolled.audience == *audience)
        };
        let covers = |rolled: &&Rolled| {
            let (Some(then), is_to_fleet) = (rolled.signature, rolled.audience == Audience::Fleet) else {
                return false;
            };
            if rolled.at < last_call {
                // A missing parent that came to light after the round may have begun after it.
                return is_same(rolled) && then.parents == signature.parents && rolled.at >= exported_at;
            }
            // A trace that is still running at the last call will not be complete, whatever it has opened since. Nor
            // will one that is partial at the deadline, whatever late work is offered, and however often a slow host
            // falls silent with a roll call and then answers.
            is_same(rolled)
                || (is_running && (rolled.is_last || !rolled.is_outdated))
                || (is_partial && is_to_fleet && rolled.at >= self.start + DEADLINE)
        };
        if let Some(rolled) = self.rolled.as_ref().filter(covers) {
            match shared.rolls.state(rolled.round) {
                RoundState::Sent(round) if round.is_settled => {
                    // Listing the hosts in doubt is dear in a large fleet, and no use while one is still waited for.
                    if rolled.audience == Audience::Fleet
                        && now < last_call
                        && let Some(until) = self.case(shared).hope_for_answer(round, verdict)
                    {
                        return Some(Next::Wait(until.min(last_call).min(now + IDLE_CHECK)));
                    }
                    let found = verdict.findings.len();
                    self.case(shared).judge_roll(round, verdict);
                    // A receiver that cannot answer may have called any host.
                    if verdict.findings.len() > found && rolled.audience != Audience::Fleet {
                        self.call_roll(Audience::Fleet, verdict.openings.expects_more, Some(verdict), shared);
                        return Some(Next::Work(now + IDLE_CHECK));
                    }
                    if rolled.at < exported_at {
                        verdict.add(
                            None,
                            GapReason::Unverified,
                            "an SDK's export delay is longer than a seal can wait",
                        );
                    }
                    return None;
                }
                RoundState::Sent(_) | RoundState::Filling => return Some(Next::Work(now + IDLE_CHECK)),
                RoundState::Forgotten => self.rolled = None,
            }
        }
        let is_quiet = *is_settled && !is_running;
        let due = match &self.rolled {
            None if is_quiet => now,
            None => self.start + WALK_LIMIT,
            Some(rolled) if is_same(rolled) => exported_at,
            Some(_) if is_quiet && now >= exported_at => now,
            Some(rolled) => rolled.at + ROLL_AGAIN,
        };
        if now < due.min(last_call) {
            return Some(Next::Wait(due.min(last_call)));
        }
        // No call is declared unanswered before the fleet has been asked.
        let is_widened = now >= last_call && verdict.has(GapReason::Unanswered);
        let audience = if is_widened { Audience::Fleet } else { audience.clone() };
        self.call_roll(audience, *expects_more, Some(verdict), shared);
        Some(Next::Work(now + IDLE_CHECK))
    }

    /// Returns `None` when every gap is final, or the time for waiting is over.
    fn wait_for_gaps(&mut self, verdict: &Verdict, shared: &mut Shared) -> Option<Next> {
        let (now, last_call) = (shared.now, self.start + LAST_CALL);
        let has_more = self.walk.iter().any(|asked| asked.has_more);
        if verdict.findings.is_empty() && !has_more {
            return None;
        }
        if shared.fleet.roster_version == 0 {
            return Some(Next::Wait(now + SILENCE));
        }
        let until = verdict.hope_until().min(last_call).max(shared.grace_until);
        if now < until {
            return Some(Next::Wait(until.min(now + IDLE_CHECK)));
        }
        if self.confirm(verdict, shared) {
            return Some(Next::Work(now + SILENCE));
        }
        let confirmed_at = self.confirmed_at.unwrap_or(now);
        // A trace that the backlog has already made late gains nothing by giving up on a host that just fell silent.
        // A host that is heard from and lags is never silent for long, so the wait needs an end of its own.
        let is_overdue = confirmed_at > self.start + PROMISE;
        let limit = if is_overdue { confirmed_at + PATIENCE_NAMED } else { self.start + DEADLINE };
        let limit = limit.max(shared.fleet.gathering_until);
        let last_moment = self.last_moment(shared);
        let patience = |finding: &Finding| finding.hope_until.min(limit.max(finding.stalled_until.min(last_moment)));
        let silent = verdict.findings.iter().filter(|finding| finding.is_for_silence());
        let mut until = silent.map(patience).max().unwrap_or(LONG_AGO);
        if self.walk.iter().any(|asked| asked.is_trailing(&shared.fleet[asked.host])) {
            until = until.max(confirmed_at + DEADLINE - LAST_CALL);
            // A request that has ended may need only these answers to be complete.
            if verdict.running.is_none() {
                until = until.max((confirmed_at + STALL).min(self.start + LAST_MOMENT));
            }
        }
        let period = if now < self.start + LAST_MOMENT { CLOSING_CHECK } else { IDLE_CHECK };
        (now < until).then(|| Next::Wait(until.min(now + period)))
    }

    /// When a host that may only have stalled is given up on. The last roll call gets its time, unless half of that lets
    /// the trace be stored on time. After a late takeover or a pause, the half counts from then.
    fn last_moment(&self, shared: &Shared) -> Time {
        let (rolled_at, latest) = (self.rolled.as_ref().map_or(LONG_AGO, |rolled| rolled.at), self.start + LAST_SEAL);
        let resumed_at = self.asked_at.max(shared.grace_until - GRACE);
        let began_at = if resumed_at >= self.start + DEADLINE { resumed_at } else { rolled_at };
        let is_pressed = began_at + ROUND_LIMIT / 2 <= latest;
        (rolled_at + ROUND_LIMIT).min(if is_pressed { latest } else { NEVER }).max(self.start + LAST_MOMENT)
    }

    /// Makes sure that each gap is still true, once before the last call and once after. Returns whether there is
    /// anything to wait for.
    fn confirm(&mut self, verdict: &Verdict, shared: &mut Shared) -> bool {
        let last_call = self.start + LAST_CALL;
        if self.confirmed_at.is_some_and(|at| at >= last_call || shared.now < last_call)
            || shared.fleet.roster_version == 0
            || shared.now < shared.grace_until
        {
            return false;
        }
        self.confirmed_at = Some(shared.now);
        let in_doubt = verdict.findings.iter().filter(|finding| {
            finding.hope_until == NEVER || !matches!(finding.reason, GapReason::Unverified | GapReason::Crashed)
        });
        let mut hosts: Vec<_> = in_doubt.filter_map(|finding| finding.host).collect();
        hosts.extend(self.walk.iter().filter(|asked| asked.has_more).map(|asked| asked.host));
        hosts.retain(|&host| !shared.fleet[host].is_silent(shared.now));
        hosts.iter().for_each(|&host| self.refresh(host, shared));
        let is_stale = |rolled: &Rolled| rolled.audience != Audience::Fleet || shared.now - rolled.at > ROLL_AGAIN;
        let rolls_again = verdict.has(GapReason::Unanswered) && self.rolled.as_ref().is_some_and(is_stale);
        // A request that runs on may call any host, and its own may be lost before it has said which.
        let runs_on = verdict.running.is_some() && self.base.is_none() && shared.has_spare_roll_room();
        if rolls_again || runs_on {
            self.call_roll(Audience::Fleet, verdict.openings.expects_more || runs_on, Some(verdict), shared);
        }
        rolls_again || !hosts.is_empty()
    }

    fn seal(&mut self, verdict: &Verdict, shared: &mut Shared) -> Next {
        let weight = self.evidence.weight();
        if weight == 0 && self.base.is_none() {
            if !self.has_read_store {
                self.read_store(shared);
                return Next::Store;
            }
            // A silent host may have it all, so the trace is stored empty, to be revised when the host is back.
            if verdict
                .findings
                .iter()
                .all(|finding| finding.reason == GapReason::Unverified && !finding.is_for_silence())
            {
                return Next::Refuse(RefusalReason::NotFound);
            }
        }
        if !self.spool.is_flushed() {
            return Next::Work(shared.now + IDLE_CHECK);
        }
        self.name_trigger(shared.fleet);
        let absent = verdict.findings.iter().filter(|finding| finding.is_for_silence());
        let absent = absent.filter_map(|finding| Some((finding.host?, finding.reason == GapReason::Unreachable)));
        let trailing = self.walk.iter().filter(|asked| asked.is_trailing(&shared.fleet[asked.host]));
        let absent = absent.chain(trailing.map(|asked| (asked.host, true)));
        let absent = absent.chain(verdict.one_of_crowd.map(|host| (host, false))).collect();
        let prompt_until = if self.standing == Standing::Backlog { LONG_AGO } else { shared.now + PROMPT_COMMIT };
        self.sealed = Sealed { class: Some(self.class), absent, prompt_until, ..Sealed::default() };
        if let (Some(rolled), Audience::Services(services)) = (&self.rolled, &verdict.openings.suspects)
            && matches!(shared.rolls.state(rolled.round), RoundState::Sent(round) if round.awaiting().len() > 0)
        {
            self.sealed.narrowed_to = services.to_vec();
        }
        if let Some(rolled) = self.rolled.as_ref().filter(|_| verdict.one_of_crowd.is_some()) {
            shared.defer(Effect::Crowded(self.trace, rolled.round));
        }
        self.walk.iter_mut().for_each(|asked| asked.taken = asked.received);

        let mut gaps = verdict.gaps(shared.fleet);
        let mut skeleton = self.skeleton(verdict, weight, shared);
        if let Some(base) = self.base.as_ref().filter(|base| weight <= base.skeleton.weight)
            && !(self.is_recheck && weight > 0 && is_better(&gaps, &base.gaps))
        {
            if self.class <= base.skeleton.class {
                return Next::Unchanged;
            }
            gaps = base.gaps.clone();
            skeleton = Skeleton {
                class: self.class,
                doubt_ms: ((shared.now - self.born) / 1000) as u64,
                age_ms: skeleton.age_ms,
                ..base.skeleton.clone()
            };
        }
        self.sealed.is_complete = gaps.is_empty();
        self.sealed.is_partial = gaps.iter().any(|gap| gap.reason != GapReason::Unverified);
        self.phase = Phase::Sealing;
        // Where crumbs prove a trace whole, no later visit is expected, and no loss needs dating.
        let moment = (!gaps.is_empty() || self.rolled.is_some())
            .then_some(Moment { sealer: self.attempt.sealer, at: shared.now });
        let seal = Arc::new(Seal {
            trace: self.trace,
            attempt: self.attempt,
            base: self.base.as_ref().map_or(0, |base| base.revision),
            class: self.class,
            chunks: self.spool.chunks,
            spans: self.spool.lend(),
            gaps,
            triggers: self.notes.clone(),
            headline: self.headline(),
            as_of_unix_us: 0,
            watched_until_unix_us: 0,
            skeleton: skeleton.encode(&self.evidence, moment),
        });
        self.spool.lent_to = Some(Arc::clone(&seal));
        shared.output.to_store.push(StoreRequest::Seal(seal));
        Next::Store
    }

    fn skeleton(&self, verdict: &Verdict, weight: u64, shared: &Shared) -> Skeleton {
        // A verdict that leaves no host in doubt has found all that had begun by its roll call.
        // A host that is running gets no second gap for its losses, so they are looked up here.
        let is_lossy = |host| shared.fleet[host].lost_at >= self.born;
        let only_runs = |finding: &Finding| finding.reason == GapReason::Running && !finding.host.is_some_and(is_lossy);
        let is_sure = verdict.findings.iter().all(only_runs);
        let doubt_since = if is_sure { self.rolled.as_ref().map_or(self.start, |rolled| rolled.at) } else { self.born };
        let named = verdict.findings.iter().filter(|finding| finding.reason != GapReason::Unverified);
        let mut hosts: Vec<_> = named.filter_map(|finding| self.walk.get(finding.host?)).collect();
        hosts.sort_unstable_by_key(|asked| asked.host);
        hosts.dedup_by_key(|asked| asked.host);
        // What is lost for good stays lost, even once the host has forgotten losing it.
        let is_lost = |finding: &&Finding| finding.reason == GapReason::Evicted && finding.hope_until == LONG_AGO;
        let lost_records = |host| verdict.findings.iter().filter(is_lost).any(|finding| finding.host == Some(host));
        let suspect = |asked: &crate::walk::Asked| Suspect {
            host: shared.fleet[asked.host].id,
            epoch_tags: asked.epoch_tags.clone(),
            evicted: asked.evicted || lost_records(asked.host),
        };
        Skeleton {
            first: self.first.expect("hosts are asked only once the trace is known to be flagged"),
            class: self.class,
            weight,
            bytes: if self.is_over_limit { u64::MAX } else { self.bytes() },
            doubt_ms: ((shared.now - doubt_since) / 1000) as u64,
            age_ms: ((shared.now - self.begun_by) / 1000) as u64,
            title: self.title.clone(),
            suspects: hosts.into_iter().map(suspect).collect(),
        }
    }

    fn headline(&self) -> Headline {
        let counts =
            Headline { spans: self.evidence.spans(), hosts: self.evidence.hosts().len() as u32, ..Headline::default() };
        match (&self.title, self.notes.first()) {
            (Some(title), _) => Headline {
                service: title.service.clone(),
                operation: title.operation.clone(),
                start_unix_ns: title.start_unix_ns(),
                duration_ns: title.duration_ns,
                ..counts
            },
            (None, Some(note)) => Headline {
                service: note.cause.service.clone(),
                operation: note.cause.operation.clone(),
                start_unix_ns: note.unix_us.saturating_mul(1000),
                ..counts
            },
            (None, None) => counts,
        }
    }
}

/// Whether a verdict on the same spans is worth a revision: it is complete, or a gap that was open has been settled.
fn is_better(gaps: &[Gap], stored: &[Gap]) -> bool {
    let count = |gaps: &[Gap], reason| gaps.iter().filter(|gap| gap.reason == reason).count();
    let open = |gaps| (count(gaps, GapReason::Unreachable), count(gaps, GapReason::Running));
    (gaps.is_empty() && !stored.is_empty()) || open(gaps) < open(stored)
}
