//! Fires for the requests that were in flight at another host when that host was lost. See [`backtrail_wire::in_flight`].

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::record::Record;
use backtrail_model::work::step;
use backtrail_model::{Cause, Class, Fingerprint, Rank, Text, TraceId};
use backtrail_wire::in_flight::{LostEntries, LostEntry};

use super::Agent;
use super::links::Link;
use super::losses::{GATHERING_MS, LAST_CALL_MS, RECOUNT_MS};
use super::pin::Pending;
use super::recent_calls::{Call, PoolKey};
use super::watch::Ending;

const RULE: &str = "entry_lost";
/// Only a coordinator that has reported a loss retracts it. With no such link left, a pool that calls this much later is taken as heard.
const UNVOUCHED_MS: u64 = 60_000;
/// A trigger's deadline counts from this long before it fires. That is most of the time which it took to notice the loss,
/// so the trace is stored within 10 s of it, and the walk still has 3 s.
const BACKDATED_MS: u64 = 4_000;

impl Agent {
    pub(super) fn note_lost_entries(&mut self, link: usize, LostEntries { at_ms, entries, found }: LostEntries) {
        let (own, reporter, now_ms) = (self.crumb(), self.links[link].id, self.now.ms);
        // If this agent has restarted along with the coordinators, the silent host's may only be a little later.
        let ran_ms = at_ms.saturating_sub(self.links.started_ms);
        let may_be_restarting = |it: &LostEntry| it.is_blind() && ran_ms <= u64::from(it.silent_ms) + LAST_CALL_MS;
        // A host that died before this machine booted has sent it nothing.
        let may_have_called = |entry: &&LostEntry| entry.crumb != own && u64::from(entry.silent_ms) <= at_ms;
        for entry in entries.iter().filter(may_have_called) {
            self.losses.report(entry, at_ms.min(now_ms), reporter, may_be_restarting(entry), now_ms);
        }
        found.iter().for_each(|entry| self.losses.note_found(entry, at_ms.min(now_ms), reporter, now_ms));
        self.losses.review_by(now_ms + GATHERING_MS);
    }

    /// Takes a call as it arrives, which may be before its caller's loss is known, or long after.
    #[inline]
    pub(super) fn note_call(&mut self, call: Call) {
        self.recent_calls.push(call, self.now.ms);
        self.losses.note_call(&call, self.now.ms, |_| true);
    }

    /// The same for a Begin or a span that names no caller.
    #[inline]
    pub(super) fn note_untrailed(&mut self, record: &Record<'_>) {
        let now_ms = self.now.ms;
        if let Some(call) = Call::without_trail(record, &self.templates, now_ms, self.now) {
            self.note_call(call);
        } else if self.losses.has_lists() && Call::may_lack_trail(record) {
            self.losses.note_if_listed(&Call::untrailed(record.header.trace, now_ms), now_ms, |_| true);
        }
    }

    /// Acts on the losses that are due, and that most coordinators have reported.
    pub(super) fn review_losses(&mut self) {
        let now_ms = self.now.ms;
        if self.losses.due_ms.is_none_or(|due_ms| now_ms < due_ms) {
            return;
        }
        let confirmed = self.count_votes();
        confirmed.iter().for_each(|&pool| self.losses.confirm(pool));
        self.gather_calls(&confirmed);
        self.losses.sweep(now_ms);
        let mut stranded = Vec::from_iter(self.losses.settle(now_ms));
        // Only so many get an error's priority, and a listed request is the likeliest to have failed.
        stranded.sort_by_key(|(_, request)| !request.is_listed);
        stranded.into_iter().for_each(|(trace, request)| self.fire_for_lost_entry(trace, request.hosts));
    }

    /// Returns the losses that have just got their majority.
    fn count_votes(&mut self) -> BTreeSet<PoolKey> {
        let (now_ms, mut confirmed) = (self.now.ms, BTreeSet::new());
        for (&pool, loss) in &mut self.losses.by_pool {
            let would_retract =
                |link: &Link| link.up && link.up_since_ms <= loss.reported_ms && loss.reporters.contains(&link.id);
            let is_unvouched =
                loss.last_call_ms() > loss.heard_ms + UNVOUCHED_MS && !self.links.iter().any(would_retract);
            // A stopped agent's pool is reported only in case its machine died unheard, which a later call rules out.
            let serves_without_agent = loss.has_outlived_blind_report()
                && loss.reporters.iter().any(|&reporter| self.losses.stops.contains_key(&(pool, reporter)));
            if is_unvouched || serves_without_agent {
                loss.found_ms = loss.found_ms.max(loss.last_call_ms());
            }
            if loss.due_ms.is_none_or(|due_ms| now_ms < due_ms) {
                continue;
            }
            // A coordinator may never have heard the lost agent if it linked after the loss, or last heard an earlier agent stop.
            let has_missed_it = |link: &Link| {
                // The coordinator may have restarted since an earlier link, and would then not take its word back.
                let stop = self.losses.stops.get(&(pool, link.id)).filter(|(_, told_ms)| *told_ms >= link.up_since_ms);
                link.up_since_ms >= loss.heard_ms || stop.is_some_and(|&(ms, _)| loss.was_heard_after(ms))
            };
            let is_silent_witness =
                |link: &Link| link.is_live() && !has_missed_it(link) && !loss.reporters.contains(&link.id);
            let is_confirmed = loss.reporters.len() > self.links.iter().filter(|it| is_silent_witness(it)).count();
            // Nothing else may be expected of a dead coordinator, which would then have its vote for ever.
            for link in self.links.iter_mut().filter(|link| !is_confirmed && is_silent_witness(link)) {
                link.begin_expecting(now_ms);
                link.unconfirmed = true;
            }
            loss.due_ms = (!is_confirmed).then_some(now_ms + RECOUNT_MS);
            confirmed.extend(is_confirmed.then_some(pool));
        }
        confirmed
    }

    /// Matches the calls that came before these losses were confirmed.
    fn gather_calls(&mut self, lost: &BTreeSet<PoolKey>) {
        let losses = || lost.iter().map(|pool| &self.losses.by_pool[pool]);
        let Some(since_ms) = losses().map(|loss| loss.omitted_since_ms).min() else { return };
        let listed = Vec::from_iter(losses().flat_map(|loss| &loss.open).copied());
        let (listed, older) = (self.listed_calls(&listed), self.forgotten_calls(since_ms));
        for call in listed.iter().chain(&older).chain(&self.recent_calls.calls) {
            self.losses.note_call(call, self.now.ms, |pool| lost.contains(&pool));
        }
    }

    /// The calls since `since_ms` that only the pool has, as after a restart.
    fn forgotten_calls(&mut self, since_ms: u64) -> Vec<Call> {
        let (pool, now, times) = (&mut self.pool, self.now, since_ms..=self.recent_calls.whole_since_ms);
        let mut calls = Vec::new();
        if !times.is_empty() {
            // A call may have waited in its ring for as long as no agent ran.
            pool.log.scan(&pool.memory, since_ms..=now.ms, |record, came_ms| {
                let call = Call::of(&record, came_ms, now)
                    .or_else(|| Call::without_trail(&record, &self.templates, came_ms, now));
                calls.extend(call.filter(|call| call.began_ms <= *times.end()));
            });
        }
        calls
    }

    /// The calls of these traces.
    fn listed_calls(&mut self, fingerprints: &[Fingerprint]) -> Vec<Call> {
        let (has_exporter, pool, mut calls) = (self.totals.loose_ms.is_some(), &mut self.pool, Vec::new());
        for (_, listed) in pool.sift(fingerprints) {
            let extents = pool.log.matches(listed).filter(|(_, extent)| has_exporter || extent.is_structural());
            for (number, hash) in BTreeMap::from_iter(extents.map(|(number, extent)| (number, extent.hash))) {
                let came_ms = pool.log.extent_ms(number);
                let read = pool.log.read_all(&pool.memory, number).inspect(step);
                let all = read.filter_map(|(record, _)| {
                    Call::of(&record, came_ms, self.now).or_else(|| {
                        Call::may_lack_trail(&record).then(|| Call::untrailed(record.header.trace, came_ms))
                    })
                });
                calls.extend(all.filter(|call| self.settings.key.hash(call.trace) == hash));
            }
        }
        calls.dedup_by_key(|call| (call.trace, call.caller));
        calls
    }

    /// A trace that is already flagged as an error needs no further trigger. A manual one ranks higher, but shows no failure.
    /// Nor does one that was flagged for another host's silence, which may have ended.
    fn fire_for_lost_entry(&mut self, trace: TraceId, hosts: BTreeSet<Text>) {
        let hash = self.settings.key.hash(trace);
        let suffices = |it: &Pending| it.class == Class::Error || it.cause.rule == RULE;
        let is_pinned =
            self.pins.get(hash).is_some_and(|pin| pin.rank == Rank::Error || pin.pending.iter().any(suffices));
        let is_further_loss = self.losses.strand(trace, &hosts, self.now.ms);
        if !is_further_loss && (is_pinned || matches!(self.ending(hash), Some(Ending::Stored(Class::Error)))) {
            return;
        }
        for silent_host in hosts {
            let (rule, error) = (RULE.into(), "a host that served it fell silent".into());
            let cause = Cause { rule, error, is_undecided: true, silent_host, ..Cause::default() };
            self.fire(trace, Class::Error, self.now.unix_us, cause, b"");
        }
        let pending = self.pins.get_mut(hash).into_iter().flat_map(|pin| &mut pin.pending);
        for fired in pending.filter(|it| it.class == Class::Error) {
            fired.since_ms = fired.since_ms.min(self.now.ms.saturating_sub(BACKDATED_MS));
        }
    }
}
