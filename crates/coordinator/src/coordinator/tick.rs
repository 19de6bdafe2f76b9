//! What happens as time passes: collections advance, and the chores are done.

use std::time::Duration;

use backtrail_model::Ticket;
use backtrail_wire::link::ToAgent;

use crate::collection::{Collection, Phase, Standing};
use crate::decide::Next;
use crate::table::FETCHED_AT_ONCE;
use crate::time::{Time, millis};

use super::Coordinator;

const STALL: Time = millis(500);
/// A trace that waits for longer than this stops sharing buffers with those that arrived beside it. One that is merely
/// slow does not: its neighbours are as slow, and the copy would cost most when there is least time.
const DETACH_AFTER: Time = millis(1500);
/// The period of the chores that look at every collection or host.
const CHORES_EVERY: Time = millis(100);
/// Waiting for hosts counts as backlog only after this long. Shedding cannot shorten a delay that load did not cause,
/// and would otherwise go on until nothing was admitted.
const PULL_ALLOWANCE: Time = millis(1500);
/// When more than half of at least this many linked hosts are silent at once, the delay is more likely here.
const CROWD: usize = 16;
/// Keeps a tick short, so that walks go on, and so that a busy core does not take itself for stalled.
const DECISIONS_PER_TICK: usize = 5000;

impl Coordinator {
    /// Call it after each batch of input, and at least every [`MAX_TICK_INTERVAL`].
    pub fn tick(&mut self, now: Duration) {
        self.set_time(now);
        let now = self.shared.now;
        if now - std::mem::replace(&mut self.ticked_at, now) > STALL {
            self.shared.grace_until = now + 2 * STALL;
        }
        self.links.stamp_pings(&mut self.shared);
        self.shared.fleet.refresh();
        if now >= self.chores_at {
            self.chores_at = now + CHORES_EVERY;
            self.do_chores();
        }
        let mut woken = Vec::new();
        self.shared.rolls.tick(&mut self.shared.fleet, now, &mut woken);
        self.table.touch_all(woken);
        for tickets in self.table.take_due(now, DECISIONS_PER_TICK).chunks(FETCHED_AT_ONCE) {
            self.table.fetch(tickets.iter().copied(), Collection::fetch_for_decision);
            tickets.iter().for_each(|&ticket| self.advance(ticket));
        }
        let shared = &mut self.shared;
        if shared.stats.held_bytes < shared.settings.memory {
            shared.credit.give_back(&mut shared.fleet, now);
        }
        self.report.tick(shared, || self.merger.thresholds(now as u64 / 1000));
        self.links.flush(shared, self.admission.is_shedding() || self.admission.pressure.is_strained());
    }

    fn advance(&mut self, ticket: Ticket) {
        let Some(collection) = self.table.get(ticket) else { return };
        collection.is_dirty = false;
        let next = collection.decide(&mut self.shared);
        if matches!(next, Next::Wait(_)) && self.shared.now - collection.start > DETACH_AFTER {
            collection.spool.detach();
        }
        let shared = &mut self.shared;
        let is_young =
            shared.now - collection.start < PULL_ALLOWANCE && shared.stats.held_bytes < shared.settings.memory;
        let standing = match next {
            Next::Wait(_) => Standing::Waiting,
            _ if collection.phase == Phase::Reading || collection.base.is_some() => Standing::Late,
            Next::Work(_) if is_young => Standing::Pulling,
            _ => Standing::Backlog,
        };
        collection.set_standing(standing, shared);
        match next {
            Next::Work(time) | Next::Wait(time) => self.table.wake_by(ticket, time),
            Next::Store => {
                self.newcomers.note(collection.trace, &std::mem::take(&mut collection.sealed.narrowed_to), shared.now);
            }
            Next::Unchanged => self.finish_stored(ticket),
            Next::Refuse(reason) => self.refuse(ticket, reason),
        }
    }

    fn do_chores(&mut self) {
        let now = self.shared.now;
        self.recently_stored.age(now);
        self.recently_refused.age(now);
        if self.admission.tick(now, self.load()) {
            let (fleet, shedding) = (&mut self.shared.fleet, &self.admission.advertised);
            fleet.indices().for_each(|host| fleet.send(host, ToAgent::Shed(Box::new(shedding.clone()))));
        }
        if std::mem::take(&mut self.links.has_news) {
            let fleet = &self.shared.fleet;
            let is_relinked = |collection: &&mut Collection| {
                collection
                    .walk
                    .iter()
                    .any(|asked| fleet[asked.host].link.is_some() && !asked.is_subscribed(&fleet[asked.host]))
            };
            let tickets: Vec<Ticket> =
                self.table.iter_mut().filter(is_relinked).map(|found| found.attempt.ticket).collect();
            self.table.touch_all(tickets);
        }
        let linked = self.shared.fleet.hosts.iter().filter(|host| host.link.is_some());
        let silent = linked.filter(|host| host.is_silent(now)).count();
        if self.links.len() >= CROWD && 2 * silent > self.links.len() {
            self.shared.grace_until = now + 2 * STALL;
        }
        self.relieve_memory();
        self.late_window.adjust(self.shared.stats.late_work, self.admission.pressure.round_trip());
        self.newcomers.review(&self.shared.fleet, now, &mut self.returns);
        let room = self.room_for_late_work() as usize;
        if room > 0 {
            for (host, trace) in self.returns.take(&self.shared.fleet, now, room) {
                let ticket = self.table.ticket_of(trace).unwrap_or_else(|| self.open(trace, 0, true));
                let collection = self.table.touch(ticket).expect("it was just found or opened");
                collection.is_recheck = true;
                collection.refresh(host, &mut self.shared);
            }
        }
    }

    /// Sends the spans of unfinished traces ahead, oldest first, so that they can never fill the budget and leave
    /// no credit for the pieces that would finish them.
    fn relieve_memory(&mut self) {
        let limit = self.shared.settings.memory / 2;
        if self.shared.stats.held_bytes < limit {
            return;
        }
        let mut unfinished: Vec<&mut Collection> = self
            .table
            .iter_mut()
            .filter(|collection| collection.phase == Phase::Collecting && collection.spool.buffered > 0)
            .collect();
        let mut buffered: u64 = unfinished.iter().map(|collection| collection.spool.buffered).sum();
        if buffered < limit {
            return;
        }
        unfinished.sort_by_key(|collection| collection.start);
        for collection in unfinished {
            if buffered < limit - limit / 8 {
                break;
            }
            buffered -= collection.spool.buffered;
            collection.spill(&mut self.shared);
        }
    }
}
