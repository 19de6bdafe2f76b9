//! What hosts and the query API say of a trace: offers, pieces and triggers.

use backtrail_model::{Attempt, Cause, Class, HostId, Rank, Refusal, RefusalReason, Ticket, TraceId, Trigger};
use backtrail_wire::link::{MOVABLE_FOR_MS, Offer, OfferReason, Outcome, ToAgent};
use backtrail_wire::store::{Manual, ManualOutcome};

use super::{LASTING_REASONS, Sender, Senders, Turn, refusal_key};
use crate::admission::{Admission, Place, most_held};
use crate::fleet::Revisit;
use crate::ids::{HostIndex, PARTS};
use crate::intake::{Item, Share};
use crate::time::{Time, millis};
use crate::trace::{Collection, Effect, Phase};

/// Work on stored traces queues as one more kind of slow trace.
const LATE_WORK: (Class, u32) = (Class::Slow, 0);
/// Errors alone may fill the queue's room this many times. An overload's first seconds store little, and that must delay
/// errors without refusing them.
const ERRORS_ROOMS: usize = 4;

impl Turn<'_> {
    pub(super) fn handle_share(&mut self, Share { mut items, mut contents }: Share, senders: &Senders) {
        let ticket = |(_, item): &(u32, Item)| match item {
            Item::Piece(piece) => Some(piece.label.ticket),
            _ => None,
        };
        let fetch = |collection: &Collection, &(read, _): &(u32, Item)| {
            senders[read as usize].inspect(|sender| collection.fetch_for_piece(sender.host));
        };
        self.each_fetched(items.drain(..), ticket, fetch, |turn, (read, item)| {
            let fleet = &turn.shared.common().fleet;
            let Some(sender @ Sender { host, epoch_tag, .. }) = senders[read as usize] else { return };
            let is_replaced = sender.is_replaced(fleet);
            match item {
                // A link that has been replaced loses its last messages, as any link may. But its answer to a roll call
                // may have been counted, and that vouched for this piece.
                Item::Piece(piece) if is_replaced => {
                    turn.table
                        .touch(piece.label.ticket)
                        .into_iter()
                        .for_each(|found| found.hit(host, epoch_tag, &mut turn.shared));
                }
                _ if is_replaced => {}
                Item::Piece(piece) => {
                    let ticket = piece.label.ticket;
                    if turn
                        .table
                        .get(ticket)
                        .is_some_and(|found| found.add_piece(host, piece, &mut contents, &mut turn.shared))
                    {
                        turn.table.touch(ticket);
                    }
                }
                Item::Offer(offer) => turn.read_or_queue(sender, offer),
                Item::GaveUp(trace, rank) => turn.handle_gave_up(host, trace, rank),
                Item::Withdrawn(trace) => turn.handle_withdrawn(trace),
            }
        });
    }

    fn read_or_queue(&mut self, sender: Sender, offer: Box<Offer>) {
        // A host that has told of lost work takes the next release for an answer, so nothing may overtake that.
        if (self.offers_left == 0 || self.budget.offers.len() > 0) && offer.reason != OfferReason::LateAndLost {
            return self.budget.offers.push((sender, self.shared.now), offer);
        }
        self.offers_left = self.offers_left.saturating_sub(1);
        self.handle_offer(sender.host, *offer);
    }

    pub(super) fn read_waiting_offers(&mut self) {
        while self.offers_left > 0
            && let Some(((sender, came_at), mut offer)) = self.budget.offers.pop()
        {
            if !sender.is_replaced(&self.shared.fleet) {
                self.offers_left -= 1;
                offer.waited_ms = offer.waited_ms.saturating_add(((self.shared.now - came_at) / millis(1)) as u32);
                self.handle_offer(sender.host, *offer);
            }
        }
    }

    /// A host that had no room for a slow trace may have room for the error that it has since become.
    fn handle_gave_up(&mut self, host: HostIndex, trace: TraceId, rank: Rank) {
        let Some(ticket) = self.table.ticket_of(trace) else { return };
        match self.table.get(ticket) {
            Some(collection) if collection.outlives_a_pin() => {
                collection.lose_pin(host);
                self.table.touch(ticket);
            }
            Some(collection) if collection.has_risen_above(rank) => {
                // Any other host has been, or will be, asked or told to hold the trace at its present rank.
                if collection.walk.get(host).is_some_and(|stream| stream.was_asked_at_or_below(rank)) {
                    self.restart(ticket);
                }
            }
            _ => self.refuse(ticket, RefusalReason::PinSpace),
        }
    }

    /// Collects the trace afresh for the same triggers. A stream that has broken off, or a refused write, can begin again
    /// only under another ticket.
    pub(super) fn restart(&mut self, ticket: Ticket) {
        let Some(former) = self.table.get(ticket) else { return };
        let Some(Trigger { class, kind, .. }) = former.triggers.for_asks() else { return };
        let (trace, fired_at, is_recheck) = (former.trace, former.fired_at, former.is_recheck);
        let triggers = former.triggers.take_unplaced();
        self.finish(ticket, |_, _| Outcome::Later);
        let ticket = self.open(trace, Place { class, kind, since: self.shared.now }, fired_at);
        let collection = self.table.touch(ticket).expect("it was just opened");
        (collection.triggers, collection.is_recheck) = (triggers, is_recheck);
    }

    /// A second seal would cost the store a conflict and a read, and this coordinator the bytes that it is short of. Hosts
    /// keep their pins, and any other origin offers the trace again.
    fn handle_withdrawn(&mut self, trace: TraceId) {
        let is_spare = |found: &&Collection| match found.phase {
            _ if found.is_recheck || found.may_hold_only_copy(&self.shared.fleet) => false,
            Phase::Queued(_) => true,
            Phase::Reading | Phase::Collecting => self.shared.now < found.fired_at + millis(MOVABLE_FOR_MS),
            Phase::Sealing => false,
        };
        if let Some(ticket) = self.table.find(trace).filter(is_spare).map(|found| found.attempt.ticket) {
            self.finish(ticket, |_, _| Outcome::Later);
        }
    }

    pub(super) fn handle_revisit(&mut self, trace: TraceId, revisit: Revisit) {
        match self.find_or_admit(trace, None, 0).ok().and_then(|ticket| self.table.touch(ticket)) {
            Some(collection) => collection.revisit(revisit, self.shared.now),
            None => self.shared.defer(Effect::Revisit(trace, revisit)),
        }
    }

    fn handle_offer(&mut self, host: HostIndex, Offer { trace, reason, waited_ms, crumbs }: Offer) {
        self.shared.stats.offers += 1;
        // An ask pins a trace on a host that holds nothing of it, too.
        let holds_records = !(matches!(reason, OfferReason::Orphaned { .. }) && crumbs.is_empty());
        let has_lost_late_work = reason == OfferReason::LateAndLost;
        let (trigger, cause, count) = match reason {
            OfferReason::Fired { trigger, cause, repeats } => (Some(trigger), cause, repeats.saturating_add(1)),
            OfferReason::Orphaned { trigger } => (Some(trigger), Cause::default(), 0),
            OfferReason::Late | OfferReason::LateAndLost => (None, Cause::default(), 0),
        };
        let ticket = match self.find_or_admit(trace, trigger, waited_ms) {
            Ok(ticket) => ticket,
            Err(outcome) => return self.shared.send(host, ToAgent::Release { trace, ticket: None, outcome }),
        };
        let shared = &mut self.shared;
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        // The release that follows a seal in flight would pass for a revision that tells of the loss.
        if has_lost_late_work && collection.phase == Phase::Sealing {
            return shared.send(host, ToAgent::Release { trace, ticket: None, outcome: Outcome::Later });
        }
        if let Some(trigger) = trigger {
            collection.add_trigger(trigger, cause, count, shared);
        }
        // The host may have evicted its late work before it could pin it.
        collection.is_recheck |= trigger.is_none();
        collection.offered_by(host, holds_records, shared);
        if has_lost_late_work {
            collection.lose_late_work(host, shared);
        }
        collection.follow(&crumbs, shared);
    }

    /// Lists a trigger that came during the seal. Its origin offers it again too, unless it dies first.
    pub(super) fn list_late_trigger(&mut self, trace: TraceId, (trigger, cause, count): (Trigger, Cause, u32)) {
        if let Some(collection) =
            self.find_or_admit(trace, Some(trigger), 0).ok().and_then(|ticket| self.table.touch(ticket))
        {
            collection.add_trigger(trigger, cause, count, &mut self.shared);
        }
    }

    pub(super) fn handle_manual(&mut self, Manual { trace, trigger, cause, waited_ms }: Manual) {
        let ticket = match self.find_or_admit(trace, Some(trigger), waited_ms) {
            Ok(ticket) => ticket,
            Err(Outcome::Refused { class, reason }) => {
                self.shared.defer(Effect::Refusal(Refusal { trace, class, reason, host: HostId::API }));
                return self.shared.defer(Effect::Manual(trigger.id, ManualOutcome::Refused(reason)));
            }
            Err(_) => return self.shared.defer(Effect::PutBack(trigger.id)),
        };
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        // A seal in flight cannot list it.
        if collection.phase == Phase::Sealing {
            return self.shared.defer(Effect::PutBack(trigger.id));
        }
        collection.add_trigger(trigger, *cause, 1, &mut self.shared);
        collection.triggers.manual.push(trigger.id);
        collection.is_recheck = true;
    }

    /// The places that are free for a new trace, and how many there are, by whichever is short: memory, time or fingerprints.
    pub(super) fn room(&self) -> (usize, usize) {
        self.room_within(self.most_queued)
    }

    fn room_within(&self, most_queued: usize) -> (usize, usize) {
        let of = |room: usize, used: usize| (room.saturating_sub(used), room);
        let in_memory = of(self.shared.settings.max_traces.div_ceil(PARTS), self.table.len());
        in_memory.min(of(most_queued.min(most_held(self.shared.fleet.len())), self.budget.queue.len()))
    }

    /// An error first takes the place of a lower trace. Only where none waits does it use the further room that errors have.
    fn admit(&mut self, trace: TraceId, place: Place) -> Admission {
        let (free, room) = self.room();
        let admission = self.budget.queue.admit(trace, place, free, room);
        if admission != Admission::Refuse || place.rank() < Rank::Error {
            return admission;
        }
        let (free, room) = self.room_within(ERRORS_ROOMS * self.most_queued);
        self.budget.queue.admit(trace, place, free, room)
    }

    /// The trace's collection, or the answer to an offer that gets none.
    fn find_or_admit(&mut self, trace: TraceId, trigger: Option<Trigger>, waited_ms: u32) -> Result<Ticket, Outcome> {
        let (class, kind) = trigger.map_or(LATE_WORK, |trigger| (trigger.class, trigger.kind));
        let (place, fired_at) =
            (Place { class, kind, since: self.shared.now }, self.shared.now - millis(waited_ms.into()));
        if let Some(ticket) = self.table.ticket_of(trace) {
            let collection = self.table.get(ticket).expect("a listed trace has a collection");
            // After a failover, the oldest trigger need not be the first to arrive.
            if collection.base.is_none() {
                collection.fired_at = collection.fired_at.min(fired_at);
            }
            if let Phase::Queued(former) = collection.phase
                && former.rank() < place.rank()
            {
                self.budget.queue.remove(former, ticket);
                self.budget.queue.push(place, ticket);
                collection.phase = Phase::Queued(place);
            }
            return Ok(ticket);
        }
        let is_stored = self.recently.stored.contains(trace.spread(0));
        let is_new = trigger.is_some() && !is_stored;
        let was_refused = |&reason: &RefusalReason| {
            let mut ranks = Rank::ALL[place.rank() as usize..].iter();
            is_new && ranks.any(|&rank| self.recently.refused.contains(refusal_key(trace, rank, reason)))
        };
        if let Some(reason) = LASTING_REASONS.into_iter().find(was_refused) {
            return Err(Outcome::Refused { class, reason });
        }
        match self.admit(trace, place) {
            Admission::Admit => {}
            Admission::Displace(victim) => self.refuse(victim, RefusalReason::Overload),
            Admission::Refuse if is_new => {
                self.note_refusal(trace, place.rank(), RefusalReason::Overload);
                return Err(Outcome::Refused { class, reason: RefusalReason::Overload });
            }
            Admission::Refuse => return Err(Outcome::Later),
        }
        Ok(self.open(trace, place, fired_at))
    }

    fn open(&mut self, trace: TraceId, place: Place, fired_at: Time) -> Ticket {
        let (sealer, is_stored) = (self.shared.settings.sealer, self.recently.stored.contains(trace.spread(0)));
        let ticket =
            self.table.open(trace, |ticket| Collection::new(trace, Attempt { sealer, ticket }, place, fired_at));
        self.table.get(ticket).expect("it was just opened").is_known_stored = is_stored;
        self.budget.queue.push(place, ticket);
        ticket
    }
}
