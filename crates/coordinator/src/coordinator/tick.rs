//! What happens as time passes: collections advance, and the chores are done.

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::Class;
use backtrail_model::tier::FULL_WEIGHT;
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{StoreReply, StoreRequest};

use super::Coordinator;
use crate::admission::{Demand, Drain, Load, PERIOD};
use crate::fleet::Revisit;
use crate::ids::{part_of_ticket, part_of_trace};
use crate::part::Errand;
use crate::stats::Stats;
use crate::time::{DELIVERY, LONG_AGO, Micros, SILENCE, millis};
use crate::trace::Common;

/// Stored traces that are judged again in one period, while nothing else waits: about a tenth of a core's work.
/// The second figure is for while the hosts and the store are both quick.
const REVISITS: (usize, usize) = (200, 600);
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
            self.limit.note_review(now - self.chores_at, self.stats.in_hand_bytes);
            self.chores_at = now + PERIOD;
            self.inherited.sort(&mut self.absences, &mut self.common);
            self.common.unheard = self.last_reads.unheard(&self.common).into();
            self.do_chores();
            self.review_demand();
            self.announce_load();
            self.announce_shedding();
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
        let unix_ms = self.common.store_clock.remote_us(now, now) / 1000;
        let sync = self.report.tick(&self.common, &self.delay, &self.tier, || self.merger.to_save(unix_ms));
        if let Some(StoreRequest::Sync(mut sync)) = sync {
            sync.stays = self.newcomers.tell(&self.common.fleet, self.common.store_clock, now);
            sync.settled_stays = self.latecomers.take_settled();
            sync.running = self.absences.running.take_changes(now);
            self.to_store.push(StoreRequest::Sync(sync));
        }
    }

    fn do_chores(&mut self) {
        let Common { settings, fleet, rounds, store_clock, store_step, now, .. } = &mut self.common;
        fleet.note_reset(*now);
        let load = Load { round_trip: fleet.measure(*now), in_hand_bytes: self.stats.in_hand_bytes };
        let (has_committed, is_blocked) = (self.commits.end_period(*now), std::mem::take(&mut self.was_blocked));
        let committing = self.parts.iter().map(|berth| berth.committing).sum();
        self.delay.note(load.round_trip, self.commits.median(), &self.stats, committing, *now);
        self.limit.end_period(load);
        let drain = Drain {
            backlog: self.stats.backlog as usize,
            stored_per_s: self.delay.traces_per_s(),
            has_committed,
            are_hosts_delayed: self.limit.are_hosts_delayed(),
        };
        self.room.end_period(drain, *now);
        let Stats { traces, backlog, rolled, held, .. } = self.stats;
        let (limit, weight, stored) = (self.limit.bytes(), self.weight, self.stats.revisions());
        tracing::debug!(?load, limit, weight, traces, backlog, stored, rolled, held, "reviewed the limit");
        let weight = if self.tier.version > 0 { weight } else { FULL_WEIGHT };
        let is_late = self.limit.is_near_target() || self.crowding.has_standing_backlog(*now);
        fleet.note_load(traces, is_late, load.round_trip, *now);
        fleet.set_congestion(self.limit.is_near_target(), weight, *now);
        fleet.date_founding(*now);
        self.entries.tick(fleet, *now);
        self.newcomers.review(fleet, *now);
        rounds.trim(fleet, *now);
        rounds.review_pace(fleet, settings, self.stats.settling, *now);
        rounds.review_notes(fleet, settings, &self.tier, *now);
        self.inherited.tick(fleet, &mut rounds.rulings, settings.cluster_key, *now);
        self.report.settled_goodbyes.append(&mut self.inherited.settled_goodbyes);
        self.latecomers.tick(fleet, &mut rounds.rulings, settings.cluster_key, (*store_clock, *store_step), *now);
        // A latecomer's gap must be in the store before any other host's is lifted.
        rounds.rulings.holds_lifts = !self.newcomers.is_empty() || self.latecomers.is_asking();
        if let Some(mut decree) = rounds.rule(fleet, *store_clock, *now) {
            Arc::make_mut(&mut decree).since_unix_us = store_step.least_reading_us(decree.since_unix_us);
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
        self.make_revisits(is_blocked || self.flood.is_shedding());
    }

    fn make_revisits(&mut self, is_blocked: bool) {
        let Common { settings, fleet, rounds, now, .. } = &mut self.common;
        let has_room =
            !is_blocked && !self.commits.is_store_delayed() && !self.limit.is_near_target() && !self.is_draining;
        let has_slack = has_room && !fleet.is_congested() && self.commits.median() < EASY_COMMIT;
        // A request that ran on has its 10 s to keep, so its revisit gives way only to an overload.
        let is_overloaded = self.crowding.has_standing_backlog(*now) || self.commits.is_store_delayed();
        let most = if has_slack { REVISITS.1 } else { REVISITS.0 }.min(settings.max_traces.div_ceil(16));
        // Hosts forget in a few minutes, after which nothing can lift the gap. So an overload only slows these revisits.
        let (export_room, due_by) = if is_overloaded { (most.div_ceil(4), *now - DELIVERY) } else { (most, *now) };
        let export_room = if self.is_draining { 0 } else { export_room };
        let lossy = [
            &mut rounds.evicted,
            &mut rounds.watcher.doubted,
            &mut self.inherited.watcher.doubted,
            &mut self.latecomers.doubted,
        ];
        lossy
            .into_iter()
            .flat_map(|traces| traces.drain(..))
            .for_each(|trace| self.absences.put_off(trace, Revisit::Search, *now));
        // Those that have only just fallen due can still be in time, so no backlog or overload keeps them from half of the room.
        let mut due = Vec::from_iter(self.absences.take_exported(*now - SILENCE..*now, export_room / 2));
        let room = if has_room && !rounds.rulings.holds_lifts { most } else { due.len() };
        due.extend(self.absences.take_due(fleet, *now, room - due.len()));
        due.extend(rounds.rulings.unfiled.take_due(room - due.len()).map(|trace| (trace, Revisit::Search)));
        due.extend(self.absences.take_exported(LONG_AGO..due_by, export_room.saturating_sub(due.len())));
        for (trace, revisit) in due {
            self.parts[part_of_trace(trace, settings.parts)].input.errands.push(Errand::Revisit(trace, revisit));
        }
    }

    fn review_demand(&mut self) {
        let (Stats { arrivals, begun, walking, backlog, .. }, now) = (self.stats, self.common.now);
        let is_holding_back = backlog > 0 || self.flood.is_steering();
        self.walks.end_period(begun, walking, is_holding_back, self.limit.is_near_target(), now);
        let awaits_store = self.parts.iter().any(|part| part.awaits_store) && !self.limit.are_hosts_delayed();
        self.flood.end_period(Demand { arrivals, backlog, awaits_store }, &self.walks, now);
        self.delay.is_shedding = self.flood.is_shedding();
        tracing::debug!(?self.walks, share = self.flood.wanted_share(), backlog, "reviewed the demand");
    }

    fn announce_load(&mut self) {
        let has_backlog = self.stats.backlog > 0 || self.flood.is_shedding();
        let news = self.crowding.end_period(self.limit.are_hosts_delayed(), has_backlog, self.common.now);
        news.iter().flatten().for_each(|message| self.common.fleet.broadcast(message));
        self.common.fleet.note_full(self.crowding.is_full(), self.common.now);
    }

    fn announce_shedding(&mut self) {
        let admitted_share = self.parts.iter().map(|part| part.slow_share).sum::<f64>() / self.parts.len() as f64;
        let refused = self.stats.refused[Class::Slow as usize];
        if self.shedding.end_period(admitted_share, refused, self.flood.wanted_share()) {
            self.common.fleet.broadcast(&ToAgent::Shedding(self.shedding.shed_from()));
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
