//! What happens as time passes: collections advance, and the chores are done.

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::RefusalReason;
use backtrail_model::ruling::Decree;
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};

use super::Coordinator;
use crate::admission::{Load, PERIOD};
use crate::fleet::Revisit;
use crate::ids::{part_of_ticket, part_of_trace};
use crate::part::Errand;
use crate::stats::Stats;
use crate::time::{DEADLINE, DELIVERY, LONG_AGO, Micros, NEVER, SILENCE, millis};
use crate::trace::Common;

/// Stored traces that are judged again in one period, while nothing else waits: about a tenth of a core's work.
/// The second figure is for while the hosts and the store are both quick.
const REVISITS: (usize, usize) = (200, 600);
/// An overloaded coordinator spares this share of a second's capacity for them in each period, which is a twentieth of it.
const SPARED_FOR_REVISITS: f64 = 0.005;
/// A store that commits sooner has time for more reads.
const EASY_COMMIT: Micros = millis(600);

impl Coordinator {
    /// Call it after each batch of input, and at least every [`MAX_TICK_INTERVAL`](super::MAX_TICK_INTERVAL).
    pub fn tick(&mut self, now: Duration) {
        self.set_time(now);
        let now = self.common.now;
        self.ticked_at = now;
        self.common.fleet.refresh(self.common.settings.cluster_key);
        if now >= self.chores_at {
            self.chores_at = now + PERIOD;
            self.inherited.sort(&mut self.absences, &mut self.common);
            self.common.unheard = self.last_reads.unheard(&self.common).into();
            self.review_admission();
            self.do_chores();
        }
        for orphan in self.ancestry.tick(&mut self.common) {
            self.parts[part_of_trace(orphan.trace, self.common.settings.parts)]
                .input
                .errands
                .push(Errand::Adopt(orphan));
        }
        let mut woken = Vec::new();
        self.common.rounds.tick(&mut self.common.fleet, now, &mut woken);
        for ticket in woken {
            self.parts[part_of_ticket(ticket)].input.errands.push(Errand::Wake(ticket));
        }
        self.take_turns_and_sweep();
        self.to_store.extend(std::iter::from_fn(|| self.commits.pop(self.clock.running(now))).map(StoreRequest::Seal));
        let unix_ms = self.common.store_clock.remote_us(now, now) / 1000;
        self.screen_seals();
        if self.unconfirmed.awaits_sync() {
            self.report.hasten(&self.common.fleet);
        }
        let sync = self.report.tick(&self.common, &self.tier, || self.merger.to_save(unix_ms));
        if let Some(StoreRequest::Sync(mut sync)) = sync {
            sync.stays = self.newcomers.tell(&self.common.fleet, self.common.store_clock, now);
            sync.settled_stays = self.latecomers.take_settled();
            sync.running = self.absences.running.take_changes(now);
            self.to_store.push(StoreRequest::Sync(sync));
        }
    }

    fn review_admission(&mut self) {
        let (Common { settings, fleet, now, .. }, Stats { arrivals, begun, walking, traces, backlog, .. }) =
            (&mut self.common, self.stats);
        let (elapsed, running) = (self.clock.begin_review(*now), self.clock.running(*now));
        fleet.note_reset(*now);
        let round_trip = fleet.measure(*now);
        self.pulls.end_period((round_trip, fleet.heard_round_trip), [begun, walking], elapsed);
        self.commits.is_queue_here = self.pulls.is_queue_here();
        self.commits.highest_shed = self.capacity.shares().highest_shed();
        self.clock.end_review(self.pulls.are_hosts_late());
        self.commits.end_period(elapsed, running);
        let load = Load {
            arrivals,
            traces,
            queued: backlog,
            inherited: self.stats.inherited,
            export_wait: Micros::from(settings.export_delay).min(DEADLINE) * 9 / 10,
            awaits_roster: !fleet.has_roster() && fleet.resumed_at <= fleet.woke_at,
            has_lately_stalled: self.clock.has_lately_stalled(),
            are_many_heard_slowly: fleet.are_many_heard_slowly(*now),
            crowded_share: fleet.crowded_share(*now),
        };
        if self.capacity.end_period(load, (&self.pulls, &self.commits), elapsed, running) {
            fleet.broadcast(&ToAgent::Shares(self.capacity.shares()));
        }
        let (shares, bottleneck) = (self.capacity.shares(), self.capacity.bottleneck());
        let (capacity, pulled, committed) = (self.capacity.per_s(), self.pulls.per_s(), self.commits.per_s());
        tracing::debug!(
            ?round_trip,
            ?bottleneck,
            capacity,
            pulled,
            committed,
            traces,
            backlog,
            crowded = load.crowded_share,
            ?shares,
            "reviewed admission"
        );

        fleet.note_delay(traces, self.pulls.delay(), self.capacity.crawls(running), *now);
        fleet.keeps_waits = !self.capacity.can_skip_waits(traces, running);
        let overdue =
            self.capacity.flooded_rank().map(|rank| self.commits.take_overdue(rank, self.capacity.overdue(running)));
        for attempt in overdue.into_iter().flatten() {
            self.take_reply(StoreReply::Seal { attempt, result: SealResult::Refused(RefusalReason::Overload) });
        }
    }

    fn do_chores(&mut self) {
        let Common { settings, fleet, rounds, store_clock, store_step, cluster_version, now, .. } = &mut self.common;
        fleet.date_founding(*now);
        self.entries.tick(fleet, *now);
        self.newcomers.review(fleet, *now);
        let lent_since = self.lent_at.iter().copied().min().unwrap_or(NEVER);
        rounds.trim(fleet, lent_since, *now);
        self.inherited.tick(fleet, &mut rounds.rulings, settings.cluster_key, *now);
        self.report.settled_goodbyes.append(&mut self.inherited.settled_goodbyes);
        self.latecomers.tick(fleet, &mut rounds.rulings, settings.cluster_key, (*store_clock, *store_step), *now);
        // A latecomer's gap must be in the store before any other host's is lifted.
        rounds.rulings.holds_lifts = !self.newcomers.is_empty() || self.latecomers.is_asking();
        if let Some(mut decree) = rounds.rule(fleet, lent_since, *store_clock, *now) {
            let Decree { since_unix_us, rulings, .. } = Arc::make_mut(&mut decree);
            *since_unix_us = store_step.least_reading_us(*since_unix_us);
            rulings.iter_mut().for_each(|ruling| ruling.change = ruling.change.clone().in_version(*cluster_version));
            self.absences.note_decree(&decree);
            self.to_store.push(StoreRequest::Rule(decree));
        }
        rounds.rulings.take_unsettled().for_each(|(hosts, traces)| self.absences.remember(hosts, traces));
        // One reading of seals is in flight at a time, since its answer does not say whose it is.
        if !self.inherited.is_reading() {
            self.to_store.extend(self.latecomers.read(*store_clock, *store_step, *now));
        }
        if !self.latecomers.is_reading() {
            self.to_store.extend(self.inherited.read_back(fleet, *store_clock, *now));
        }
        for (query, trace) in self.unanswered.drain(..) {
            self.parts[part_of_trace(trace, settings.parts)].input.replies.push(StoreReply::IsPending { query, trace });
        }
        let has_new_links = std::mem::take(&mut self.links.has_news);
        self.parts.iter_mut().for_each(|part| part.input.errands.push(Errand::Chores { has_new_links }));
        let is_blocked = std::mem::take(&mut self.was_blocked);
        self.make_revisits(is_blocked || self.is_flooded());
    }

    fn make_revisits(&mut self, is_blocked: bool) {
        let Common { settings, fleet, rounds, now, .. } = &mut self.common;
        let is_overloaded = self.capacity.has_standing_queue(self.clock.running(*now))
            || self.commits.waiting() > 0
            || self.capacity.flooded_rank().is_some();
        let has_room = !is_blocked && !is_overloaded && !self.pulls.are_hosts_late() && !self.is_draining;
        let has_slack = has_room && !fleet.is_congested() && self.commits.median() < EASY_COMMIT;
        // A request that ran on has its 10 s to keep, so its revisit gives way only to an overload.
        let most = if has_slack { REVISITS.1 } else { REVISITS.0 }.min(settings.max_traces.div_ceil(16));
        // Hosts forget in a few minutes, after which nothing can lift the gap. So an overload only slows these revisits.
        let spared = self
            .capacity
            .per_s()
            .map_or(most, |per_s| (per_s * SPARED_FOR_REVISITS) as usize + 2)
            .min(most.div_ceil(4));
        let (export_room, due_by) = if is_overloaded { (spared, *now - DELIVERY) } else { (most, *now) };
        let export_room = if self.is_draining { 0 } else { export_room };
        let lossy =
            rounds.evicted.drain(..).chain(self.inherited.doubted.drain(..)).chain(self.latecomers.doubted.drain(..));
        lossy.for_each(|trace| self.absences.put_off(trace, Revisit::Search, *now));
        // Those that have only just fallen due can still be in time, so no backlog or overload keeps them from half of the room.
        let mut due = Vec::from_iter(self.absences.take_exported(*now - SILENCE..*now, export_room / 2));
        // A search may end a wrong `complete`, so neither an overload nor a stop keeps it from its share.
        let searches = if has_room {
            most.div_ceil(2)
        } else if self.is_draining {
            most
        } else {
            spared
        };
        if !rounds.rulings.holds_lifts {
            let room = due.len() + searches;
            due.extend(self.absences.take_timed(Revisit::Search, *now, searches));
            due.extend(rounds.rulings.unfiled.take_due(room - due.len()).map(|trace| (trace, Revisit::Search)));
        }
        let room = if has_room && !rounds.rulings.holds_lifts { most.max(due.len()) } else { due.len() };
        due.extend(self.absences.take_due(fleet, *now, room - due.len()));
        due.extend(rounds.rulings.unfiled.take_due(room - due.len()).map(|trace| (trace, Revisit::Search)));
        self.stats.dropped_searches = self.absences.dropped_searches;
        due.extend(self.absences.take_exported(LONG_AGO..due_by, export_room.saturating_sub(due.len())));
        for (trace, revisit) in due {
            self.parts[part_of_trace(trace, settings.parts)].input.errands.push(Errand::Revisit(trace, revisit));
        }
    }

    /// A forgotten host's place is freed only while every part and giant is here, to say which hosts it refers to.
    fn take_turns_and_sweep(&mut self) {
        let is_due = self.common.now - self.swept_at >= DELIVERY;
        let must_sweep = is_due && self.common.fleet.has_forgotten_hosts() && !self.is_judging_a_giant();
        self.take_turns(self.common.settings.lends_parts && !must_sweep);
        if self.is_judging_a_giant() {
            return;
        }
        if must_sweep {
            let parts: Option<Vec<_>> = self.parts.iter_mut().map(|berth| berth.part.as_mut()).collect();
            let Some(parts) = parts else { return };
            self.common.fleet.free_places(&parts.into_iter().flat_map(|part| part.hosts_in_use()).collect());
        }
        if is_due {
            self.swept_at = self.common.now;
        }
    }
}
