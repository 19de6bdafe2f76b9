//! What hosts and the query API say of a trace: offers, pieces and triggers.

use backtrail_model::{Cause, Class, HostId, Rank, Refusal, RefusalReason, Ticket, TraceId, Trigger};
use backtrail_wire::link::{MOVABLE_FOR_MS, Offer, OfferReason, Outcome, ToAgent};
use backtrail_wire::store::{Manual, ManualOutcome};

use super::backlog::Claim;
use super::{Sender, Senders, Turn};
use crate::ancestry::Orphan;
use crate::fleet::Revisit;
use crate::ids::HostIndex;
use crate::intake::{Item, Share};
use crate::time::{Instant, Micros, millis};
use crate::trace::{Collection, Delivered, Effect, Phase, Shared};

impl Claim {
    pub(super) fn apply(self, collection: &mut Collection, shared: &mut Shared) {
        let is_recheck = self.is_recheck();
        match self {
            Self::Offer(Sender { host, epoch_tag, .. }, offer) => {
                let Offer { reason, crumbs, .. } = *offer;
                // An ask pins a trace on a host that holds nothing of it, too.
                let holds_records = !(matches!(reason, OfferReason::Orphaned { .. }) && crumbs.is_empty());
                collection.offered_by(host, holds_records.then_some(epoch_tag), shared);
                match reason {
                    OfferReason::Fired { trigger, cause, repeats } => {
                        collection.add_trigger(trigger, cause, repeats.saturating_add(1), shared);
                    }
                    OfferReason::Orphaned { trigger, cause } => {
                        collection.add_trigger(trigger, cause.unwrap_or_else(|| Cause::forgotten(trigger)), 0, shared)
                    }
                    OfferReason::Late => {}
                    OfferReason::LateAndLost => collection.lose_late_work(host, shared),
                }
                collection.follow(&crumbs, shared);
            }
            Self::Manual(manual) => {
                collection.add_trigger(manual.trigger, *manual.cause, 1, shared);
                collection.triggers.manual.push(manual.trigger.id);
            }
            Self::Unlisted(unlisted) => collection.add_trigger(unlisted.0, unlisted.1, unlisted.2, shared),
            Self::Revisit(revisit) => return collection.revisit(revisit),
            Self::Restart { triggers, .. } => collection.triggers = *triggers,
        }
        collection.history.is_recheck |= is_recheck;
    }

    /// A seal in flight cannot list a manual trigger, and its release would pass for a revision that tells of lost work.
    fn needs_a_seal_of_its_own(&self) -> bool {
        match self {
            Self::Offer(_, offer) => offer.reason == OfferReason::LateAndLost,
            other => matches!(other, Self::Manual(_)),
        }
    }
}

fn add_wait(offer: &mut Offer, wait: Micros) {
    offer.waited_ms = offer.waited_ms.saturating_add((wait / millis(1)) as u32);
}

impl Turn<'_> {
    /// Pieces and hits are taken in the order of their link, since a piece meets only a claim that came before it.
    pub(super) fn handle_share(&mut self, Share { mut items, contents, hits }: Share, senders: &Senders) {
        let (mut delivered, mut hits) = (Delivered::from(contents), hits.into_iter().peekable());
        let bytes = std::sync::Arc::clone(delivered.bytes());
        let ticket = |(_, item): &(u32, Item)| match item {
            Item::Piece(piece) => Some(piece.label.ticket),
            _ => None,
        };
        let fleet = &self.shared.common().fleet;
        let fetch = |collection: &Collection, (read, item): &(u32, Item)| {
            if let (Some(sender), Item::Piece(piece)) = (senders[*read as usize], item) {
                fleet[sender.host].fetch_for_piece();
                collection.fetch_for_piece(sender.host, &bytes[piece.facts.range()]);
            }
        };
        self.each_fetched(items.drain(..), ticket, fetch, |turn, (read, item)| {
            let Some(sender @ Sender { host, .. }) = senders[read as usize] else { return };
            match item {
                Item::Piece(piece) => {
                    while let Some((_, hit)) = hits.next_if(|&(place, _)| place < piece.messages_before) {
                        turn.handle_hit(hit);
                    }
                    turn.handle_piece(sender, piece, &mut delivered)
                }
                Item::Offer(offer) if sender.is_stale(&offer, &turn.shared.fleet) => {}
                Item::Offer(offer) => turn.read_or_queue(sender, offer),
                _ if sender.is_replaced(&turn.shared.fleet) => {}
                Item::GaveUp(trace, rank) => turn.handle_gave_up(host, trace, rank),
                Item::Withdrawn(trace) => turn.handle_withdrawn(trace),
                Item::Spare(trace) => turn.handle_spare(host, trace),
            }
        });
        hits.for_each(|(_, hit)| self.handle_hit(hit));
    }

    fn read_or_queue(&mut self, sender: Sender, mut offer: Box<Offer>) {
        // Its time on the link counts too, but only as much as is certain, since a wait for a first export rests on it.
        let host = &self.shared.fleet[sender.host];
        if offer.made_at_ms > 0 && host.info.epoch.tag() == sender.epoch_tag {
            let made_by = host.clock.latest(offer.made_at_ms, self.shared.now);
            add_wait(&mut offer, self.shared.now - made_by.instant());
        }
        // A host that has told of lost work takes the next release for an answer, so nothing may overtake that.
        if (self.offers_left == 0 || self.budget.offers.len() > 0) && offer.reason != OfferReason::LateAndLost {
            return self.queue_offer((sender, self.shared.now), offer);
        }
        self.offers_left = self.offers_left.saturating_sub(1);
        self.handle_offer(sender, offer);
    }

    pub(super) fn queue_offer(&mut self, origin: (Sender, Instant), offer: Box<Offer>) {
        let dropped = self.budget.offers.push(origin, offer);
        // An agent trusts an overloaded coordinator to keep a trigger's offer. It repeats late work by itself.
        if let Some(((sender, _), offer)) = dropped.filter(|(_, offer)| offer.reason.trigger().is_some())
            && !sender.is_replaced(&self.shared.fleet)
        {
            let release = ToAgent::Release { trace: offer.trace, ticket: None, outcome: Outcome::Later };
            self.shared.send(sender.host, release);
        }
    }

    pub(super) fn read_waiting_offers(&mut self) {
        while self.offers_left > 0
            && let Some(((sender, came_at), mut offer)) = self.budget.offers.pop()
        {
            if let Some(giant) = self.table.away.iter_mut().find(|away| away.trace == offer.trace) {
                giant.offers.push(((sender, came_at), offer));
            } else if !sender.is_stale(&offer, &self.shared.fleet) {
                self.offers_left -= 1;
                add_wait(&mut offer, self.shared.now - came_at);
                self.handle_offer(sender, offer);
            }
        }
    }

    /// A host that had no room for a slow trace may have room for the error that it has since become.
    fn handle_gave_up(&mut self, host: HostIndex, trace: TraceId, rank: Rank) {
        if let Some(seat) = self.backlog.seat_of(trace).filter(|&seat| self.backlog[seat].rank <= Some(rank)) {
            return self.refuse_waiting(seat, RefusalReason::PinSpace);
        }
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
        let Some(former) = self.table.get(ticket).filter(|found| found.triggers.first.is_some()) else { return };
        let (trace, fired_at, is_recheck) = (former.trace, former.dates.fired_at, former.history.is_recheck);
        let triggers = Box::new(former.triggers.take_unplaced());
        self.finish(ticket, |_, _| Outcome::Later);
        self.claim(trace, Claim::Restart { triggers, is_recheck }, fired_at).expect("it takes the room that it had");
    }

    /// A second seal would cost the store a conflict and a read, and this coordinator the bytes that it is short of. Hosts
    /// keep their pins, and any other origin offers the trace again.
    fn handle_withdrawn(&mut self, trace: TraceId) {
        if let Some(seat) = self.backlog.seat_of(trace).filter(|&seat| !self.backlog[seat].is_recheck()) {
            return self.dismiss(seat, Outcome::Later);
        }
        let is_spare = |found: &&Collection| match found.phase {
            _ if found.history.is_recheck || found.may_hold_only_copy(&self.shared.fleet) => false,
            Phase::Reading { .. } | Phase::Walking(_) | Phase::LastCall(_) => {
                self.shared.now < found.dates.fired_at + millis(MOVABLE_FOR_MS)
            }
            Phase::Committing(_) => false,
        };
        if let Some(ticket) = self.table.find(trace).filter(is_spare).map(|found| found.attempt.ticket) {
            return self.finish(ticket, |_, _| Outcome::Later);
        }
        self.shared.defer(Effect::Withdrawn(trace));
    }

    /// Gives a claim to a trace that has begun.
    pub(super) fn join(&mut self, ticket: Ticket, claim: Claim, fired_at: Instant) -> Result<(), Outcome> {
        if self.join_settling(ticket, &claim, fired_at) {
            return Ok(());
        }
        let collection = self.table.touch(ticket).expect("a listed trace has a collection");
        // After a failover, the oldest trigger need not be the first to arrive.
        if collection.base.is_none() {
            collection.dates.fired_at = collection.dates.fired_at.min(fired_at);
        }
        if collection.phase.is_committing() && claim.needs_a_seal_of_its_own() {
            return Err(Outcome::Later);
        }
        claim.apply(collection, &mut self.shared);
        Ok(())
    }

    pub(super) fn handle_revisit(&mut self, trace: TraceId, revisit: Revisit) {
        self.shared.stats.revisits += 1;
        if self.claim(trace, Claim::Revisit(revisit), self.shared.now).is_err() {
            self.shared.defer(Effect::Revisit(trace, revisit));
        }
    }

    fn handle_offer(&mut self, sender: Sender, offer: Box<Offer>) {
        self.shared.stats.offers += 1;
        let fired_at = self.shared.now - millis(offer.waited_ms.into());
        let (trace, is_late_work) = (offer.trace, offer.reason == OfferReason::Late);
        match self.claim(trace, Claim::Offer(sender, offer), fired_at) {
            // With no answer the host waits twice as long before each repeat. With one, every host of every such trace
            // would repeat it every 2 s for as long as the overload lasts.
            Err(Outcome::Later) if is_late_work => {}
            Err(outcome) => self.shared.send(sender.host, ToAgent::Release { trace, ticket: None, outcome }),
            Ok(()) => {}
        }
    }

    /// Lists a trigger that came during the seal. Its origin offers it again too, unless it dies first.
    pub(super) fn list_late_trigger(&mut self, trace: TraceId, late: (Trigger, Cause, u32)) {
        self.claim(trace, Claim::Unlisted(Box::new(late)), self.shared.now).ok();
    }

    /// No host has counted the trigger, so a refusal is reported from here, whenever it comes.
    pub(super) fn adopt(&mut self, Orphan { trace, trigger, fired_at }: Orphan) {
        let claim = Claim::Unlisted(Box::new((trigger, Cause::forgotten(trigger), 1)));
        let adopted = (trigger.class, trigger.id.host);
        match self.claim(trace, claim, fired_at) {
            Ok(()) => self.recently.adopted.entry(trace).or_default().push(adopted),
            Err(Outcome::Refused { reason, .. }) => self.report_refusal(trace, adopted, reason),
            Err(_) => {}
        }
    }

    pub(super) fn report_refusal(&mut self, trace: TraceId, (class, host): (Class, HostId), reason: RefusalReason) {
        self.shared.defer(Effect::Refusal(Refusal { trace, class, reason, host }));
    }

    pub(super) fn handle_manual(&mut self, manual: Manual) {
        let (trace, id, fired_at) =
            (manual.trace, manual.trigger.id, self.shared.now - millis(manual.waited_ms.into()));
        match self.claim(trace, Claim::Manual(Box::new(manual)), fired_at) {
            Ok(()) => {}
            Err(Outcome::Refused { class, reason }) => {
                self.shared.defer(Effect::Refusal(Refusal { trace, class, reason, host: HostId::API }));
                self.shared.defer(Effect::Manual(id, ManualOutcome::Refused(reason)));
            }
            Err(_) => self.shared.defer(Effect::PutBack(id)),
        }
    }
}
