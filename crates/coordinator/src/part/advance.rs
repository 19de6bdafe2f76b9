//! What happens to a part's collections as time passes and room comes free.

use backtrail_model::Ticket;

use super::Turn;
use crate::time::{HORIZON, NEVER};
use crate::trace::{CHUNK_BYTES, Charge, Collection, Next};

/// Keeps a tick to a few milliseconds, so that walks go on, and so that a busy core does not take itself for stalled.
pub(super) const DECISIONS_PER_TURN: usize = 3000;

impl Turn<'_> {
    pub(super) fn memory(&self) -> u64 {
        self.shared.settings.memory / self.shared.settings.parts as u64
    }

    /// Large traces share half the limit, so neither they nor the others can be starved.
    pub(super) fn grant_in_line(&mut self) {
        let (most, mut held_back) = (self.quota.bulk_bytes, Vec::new());
        while self.budget.bulk_bytes < most - most / 8
            && let Some(ticket) = self.budget.line.pop_front()
        {
            let Some(collection) = self.table.live(ticket) else { continue };
            let precedence = self.budget.reservations.get(&ticket).map(|it| it.precedence);
            if precedence > self.quota.last_wide {
                held_back.push(ticket);
                continue;
            }
            collection.schedule.is_in_line = false;
            let room = (most - self.budget.bulk_bytes) / (1 + self.budget.line.len().min(7) as u64);
            let (granted, Charge { all, bulk }) =
                (collection.grant(room, &mut self.shared), collection.schedule.charge);
            self.recharge(ticket, Charge { all: all + granted, bulk: bulk + granted });
        }
        self.budget.was_blocked |= !self.budget.line.is_empty();
        self.budget.line.extend(held_back);
    }

    pub(super) fn recharge(&mut self, ticket: Ticket, charge: Charge) {
        let Some(collection) = self.table.live(ticket) else { return };
        let former = std::mem::replace(&mut collection.schedule.charge, charge);
        self.shared.stats.in_hand_bytes = self.shared.stats.in_hand_bytes + charge.all - former.all;
        let walks = |charge: Charge| u64::from(charge.all > charge.bulk);
        self.shared.stats.walking = self.shared.stats.walking + walks(charge) - walks(former);
        if walks(former) > walks(charge) {
            // Grants pace what a trace has beyond a chunk.
            self.budget.sizes.end(ticket, collection.triggers.rank(), collection.spool.total.min(CHUNK_BYTES));
        }
        self.budget.bulk_bytes = self.budget.bulk_bytes + charge.bulk - former.bulk;
    }

    pub(super) fn advance_due(&mut self) {
        let mut due = self.table.take_due(self.shared.now, DECISIONS_PER_TURN);
        let fleet = &self.shared.common().fleet;
        self.each_fetched(
            due.drain(..),
            |&ticket| Some(ticket),
            |collection, _| collection.fetch_for_decision(fleet),
            Self::advance,
        );
    }

    fn advance(&mut self, ticket: Ticket) {
        let Some(collection) = self.table.live(ticket) else { return };
        collection.schedule.is_dirty = false;
        let next = collection.decide(&mut self.shared);
        self.carry_out(ticket, next);
    }

    pub(super) fn carry_out(&mut self, ticket: Ticket, next: Next) {
        let collection = self.table.live(ticket).expect("only a collection decides");
        let wants_grant = collection.wants_grant(&self.shared.fleet);
        let since =
            self.budget.reservations.get(&ticket).map(|it| it.precedence.since).or(wants_grant.then_some(NEVER));
        if let Some(needed) = since.and_then(|since| collection.reservation(since)) {
            self.budget.reservations.insert(ticket, needed);
        }
        if wants_grant && !std::mem::replace(&mut collection.schedule.is_in_line, true) {
            self.budget.line.push_back(ticket);
        }
        let charge = collection.due_charge(&next, self.budget.usual_bytes, self.shared.common());
        self.recharge(ticket, charge);
        match next {
            Next::Work(alarm) | Next::Wait(alarm) => self.table.wake_by(ticket, alarm),
            Next::Judge => self.send_away(ticket),
            Next::Settle(terms) => self.table.settle(ticket, terms),
            Next::Unchanged(sealed) => self.finish_stored(ticket, sealed),
            Next::Refuse(reason) => self.refuse(ticket, reason),
        }
    }

    pub(super) fn do_chores(&mut self, has_new_links: bool) {
        self.recently.stored.age(HORIZON / 2, self.shared.now);
        self.recently.refused.age(HORIZON / 4, self.shared.now);
        self.budget.ramp.end_period(self.shared.stats.in_hand_bytes - self.budget.bulk_bytes);
        self.recently.spares.retain(|&ticket, _| self.table.has(ticket));
        let is_open = |trace| self.table.ticket_of(trace).is_some() || self.backlog.seat_of(trace).is_some();
        self.recently.adopted.retain(|&trace, _| is_open(trace));
        // A period in which nothing began counts as one trace, so the oldest have their turns at a standstill too.
        if std::mem::replace(&mut self.budget.begun_by_last_period, self.shared.stats.begun) == self.shared.stats.begun
        {
            self.earn_turn();
        }
        self.refuse_overdue();
        if has_new_links {
            let fleet = &self.shared.fleet;
            let is_relinked = |collection: &&mut Collection| {
                let mut wanted = collection.walk.iter().filter(|stream| stream.is_wanted);
                collection.phase.is_collecting()
                    && wanted.any(|stream| fleet.link_of(stream.host).is_some_and(|link| link != stream.generation))
            };
            let tickets: Vec<Ticket> =
                self.table.iter_mut().filter(is_relinked).map(|found| found.attempt.ticket).collect();
            self.table.touch_all(tickets);
        }
        self.relieve_pins();
        self.relieve_memory();
    }

    /// Sends the spans of unfinished traces ahead, oldest first, so that they can never fill the memory and keep every
    /// other trace waiting.
    fn relieve_memory(&mut self) {
        let limit = self.memory() / 2;
        if self.shared.stats.held_bytes < limit {
            return;
        }
        let mut unfinished: Vec<&mut Collection> = self
            .table
            .iter_mut()
            .filter(|collection| collection.phase.is_collecting() && collection.spool.buffered > 0)
            .collect();
        let mut buffered: u64 = unfinished.iter().map(|collection| collection.spool.memory()).sum();
        if buffered < limit {
            return;
        }
        unfinished.sort_by_key(|collection| collection.dates.started_at);
        for collection in unfinished {
            if buffered < limit - limit / 8 {
                break;
            }
            buffered -= collection.spool.memory();
            collection.spill(&mut self.shared);
        }
    }
}
