//! What happens to a part's collections as time passes.

use backtrail_model::Ticket;

use super::Turn;
use crate::collection::{Collection, Phase, Standing};
use crate::decide::Next;
use crate::shared::Effect;
use crate::table::PARTS;
use crate::time::{Time, millis};

/// A trace that waits for longer than this stops sharing buffers with those that arrived beside it. One that is merely
/// slow does not: its neighbours are as slow, and the copy would cost most when there is least time.
const DETACH_AFTER: Time = millis(1500);
/// Waiting for hosts counts as backlog only after this long. Shedding cannot shorten a delay that load did not cause,
/// and would otherwise go on until nothing was admitted.
const PULL_ALLOWANCE: Time = millis(1500);
/// Keeps a tick short, so that walks go on, and so that a busy core does not take itself for stalled.
const DECISIONS_PER_TURN: usize = 1500;

impl Turn<'_, '_> {
    pub(super) fn advance_due(&mut self) {
        let mut due = self.table.take_due(self.shared.now, DECISIONS_PER_TURN);
        self.each_fetched(
            due.drain(..),
            |&ticket| Some(ticket),
            |collection, _| collection.fetch_for_decision(),
            Self::advance,
        );
    }

    fn advance(&mut self, ticket: Ticket) {
        let Some(collection) = self.table.get(ticket) else { return };
        collection.is_dirty = false;
        let next = collection.decide(&mut self.shared);
        if matches!(next, Next::Wait(_)) && self.shared.now - collection.start > DETACH_AFTER {
            collection.spool.detach();
        }
        let shared = &mut self.shared;
        let is_young = shared.now - collection.start < PULL_ALLOWANCE
            && shared.total(|stats| stats.held_bytes) < shared.settings.memory;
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
                let (trace, services) = (collection.trace, std::mem::take(&mut collection.sealed.narrowed_to));
                services.into_iter().for_each(|service| shared.defer(Effect::PassedOver(trace, service)));
            }
            Next::Unchanged => self.finish_stored(ticket),
            Next::Refuse(reason) => self.refuse(ticket, reason),
        }
    }

    pub(super) fn do_chores(&mut self, has_new_links: bool) {
        self.recently.stored.age(self.shared.now);
        self.recently.refused.age(self.shared.now);
        self.recently.refused_triggers.age(self.shared.now);
        if has_new_links {
            let fleet = self.shared.fleet;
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
        self.relieve_memory();
    }

    /// Sends the spans of unfinished traces ahead, oldest first, so that they can never fill the budget and leave
    /// no credit for the pieces that would finish them.
    fn relieve_memory(&mut self) {
        let limit = self.shared.settings.memory / 2 / PARTS as u64;
        if self.shared.stats.held_bytes < limit || self.shared.total(|stats| stats.held_bytes) < limit * PARTS as u64 {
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
