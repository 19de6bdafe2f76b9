//! The settling queue: finished traces in the order in which they fall due, and then in batches by their closing round.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::Ticket;

use super::Turn;
use super::advance::DECISIONS_PER_TURN;
use super::backlog::Claim;
use crate::ids::HostIndex;
use crate::stats::Reopening;
use crate::time::{Instant, LONG_AGO, SILENCE};
use crate::trace::{Batch, BatchId, Fate, Finished, wants_pins_back};

/// A trace leaves for about a quarter of a decision's work.
const LEAVING_PER_TURN: usize = 4 * DECISIONS_PER_TURN;

#[derive(Debug, Default)]
pub(super) struct Settling {
    /// The traces that have yet to enter a closing round, by when they are due.
    pub waiting: BTreeSet<(Instant, Ticket)>,
    batches: BTreeMap<BatchId, Batch>,
    /// When each batch is next looked at. Hundreds may be waiting for one late host.
    looks: BTreeSet<(Instant, BatchId)>,
    /// The hosts that wanted their pins back when that was last looked at, and when it may next be.
    pressed: BTreeSet<HostIndex>,
    relieve_at: Instant,
}

impl Settling {
    /// Lists the trace under its rounds, if it has entered a closing round.
    pub(super) fn add_to_batch(&mut self, ticket: Ticket, trace: &Finished) {
        let Some(id) = trace.batch() else { return };
        let begin = || {
            self.looks.insert((LONG_AGO, id));
            Batch::default()
        };
        self.batches.entry(id).or_insert_with(begin).add(ticket, trace);
    }
}

impl Turn<'_> {
    /// The turn's hits and pieces must have been taken, since a host's answer to a round vouches only for the rest.
    pub(super) fn advance_settling(&mut self) {
        if self.shared.fleet.trusts_tallies() {
            self.release_batches();
        }
        // No new round proves anything until the roster has been read again.
        if !self.shared.fleet.has_roster() {
            return;
        }
        let (waiting, now) = (&mut self.table.settling.waiting, self.shared.now);
        let due = waiting.extract_if(..=(now, Ticket(u64::MAX)), |_| true);
        let mut due: Vec<Ticket> = due.map(|(_, ticket)| ticket).collect();
        self.each_fetched(due.drain(..), |&ticket| Some(ticket), |_, _| (), Self::enter_closing_round);
    }

    fn enter_closing_round(&mut self, ticket: Ticket) {
        let (trace, settling) = self.table.finished_mut(ticket).expect("a reopened trace leaves the queue");
        match trace.enter_closing_round(ticket, &mut self.shared) {
            Ok(()) => settling.add_to_batch(ticket, trace),
            Err(reason) => self.table.reopen(ticket, reason),
        }
    }

    /// Returns whether the trace is settling, and has taken the claim as it is. A settling trace that cannot is reopened.
    pub(super) fn join_settling(&mut self, ticket: Ticket, claim: &Claim, fired_at: Instant) -> bool {
        let (Some((trace, _)), Claim::Offer(sender, offer)) = (self.table.finished_mut(ticket), claim) else {
            return false;
        };
        let is_taken = trace.take_offer((ticket, (sender.host, sender.generation)), offer, fired_at, &mut self.shared);
        if !is_taken {
            self.table.reopen(ticket, Reopening::Offer);
        }
        is_taken
    }

    fn release_batches(&mut self) {
        let (common, mut room) = (self.shared.common(), LEAVING_PER_TURN);
        let mut next_looks = Vec::new();
        while room > 0
            && let Settling { looks, batches, .. } = &mut self.table.settling
            && let Some(&(at, id)) = looks.first().filter(|(at, _)| *at <= common.now)
        {
            let batch = batches.get_mut(&id).expect("each look is of a batch");
            let fate = match batch.fate(id, common) {
                // Without the roster, a reopened trace would only wait too.
                Ok(Fate::Reopened) if !common.fleet.has_roster() => Err(common.now),
                fate => fate,
            };
            let count = fate.map_or(0, |_| room.min(batch.tickets.len()));
            let mut tickets = Vec::from_iter(batch.tickets.drain(..count));
            looks.pop_first();
            match batch.tickets.is_empty() {
                true => _ = batches.remove(&id),
                false => next_looks.push((fate.err().unwrap_or(at), id)),
            }
            let Ok(fate) = fate else { continue };
            room -= count;
            let release = |turn: &mut Self, ticket| turn.release(ticket, id, fate);
            self.each_fetched(tickets.drain(..), |&ticket| Some(ticket), |_, _| (), release);
        }
        self.table.settling.looks.extend(next_looks);
    }

    fn release(&mut self, ticket: Ticket, batch: BatchId, fate: Fate<'_>) {
        let Some((trace, _)) = self.table.finished_mut(ticket).filter(|(it, _)| it.batch() == Some(batch)) else {
            return;
        };
        let until = trace.clear(fate, self.shared.common());
        if until.is_some_and(|until| trace.commit(until, &mut self.shared)) {
            self.table.finished -= 1;
            return;
        }
        let collection =
            self.table.unsettle(ticket, Reopening::Round, |trace| trace.leave(fate, until, &mut self.shared));
        if !collection.phase.is_committing() {
            self.table.touch(ticket);
        }
    }

    /// Reopens the traces of each host that has begun to want its pins back, so that they give up their wait.
    pub(super) fn relieve_pins(&mut self) {
        let (common, settling) = (self.shared.common(), &mut self.table.settling);
        if common.now < settling.relieve_at {
            return;
        }
        let pressed: BTreeSet<HostIndex> =
            common.fleet.iter().filter(|(_, host)| wants_pins_back(host, common)).map(|(index, _)| index).collect();
        let newly = &pressed - &std::mem::replace(&mut settling.pressed, pressed.clone());
        if newly.is_empty() {
            return;
        }
        // This looks at every trace in the queue.
        settling.relieve_at = common.now + SILENCE;
        let is_pinned_there =
            |&ticket: &Ticket| self.table.finished(ticket).is_some_and(|it| it.hosts().any(|it| newly.contains(&it)));
        let waiting = self.table.settling.waiting.iter().map(|&(_, ticket)| ticket);
        for ticket in Vec::from_iter(waiting.filter(is_pinned_there)) {
            self.table.reopen(ticket, Reopening::Pins);
        }
    }
}
