//! What hosts say of a trace: offers, pieces, and answers to roll calls.

use backtrail_model::{Cause, Class, RefusalReason, Ticket, TraceId, Trigger};
use backtrail_wire::link::{Offer, OfferReason, Outcome, ToAgent};

use super::{Senders, Turn};
use crate::collection::{Collection, Phase, Standing};
use crate::fleet::HostIndex;
use crate::inbound::{Digest, Facts, Item, Share};
use crate::late;
use crate::shared::Effect;
use crate::time::{LAST_CALL, Time, millis};

impl Turn<'_, '_> {
    pub(super) fn handle_share(&mut self, Share { mut items, mut facts }: Share, senders: &Senders) {
        let ticket = |(_, item): &(u32, Item)| match item {
            Item::Piece(digest) => Some(digest.ticket),
            _ => None,
        };
        let fetch = |collection: &Collection, &(read, _): &(u32, Item)| {
            senders[read as usize].inspect(|&(host, _)| collection.fetch_for_piece(host));
        };
        self.each_fetched(items.drain(..), ticket, fetch, |turn, (read, item)| {
            let fleet = turn.shared.fleet;
            // A link that has been replaced or closed since loses its last messages, as any link may.
            let stands = |&(host, generation): &(HostIndex, u32)| {
                fleet[host].link.is_some() && fleet[host].generation == generation
            };
            let Some((host, _)) = senders[read as usize].filter(stands) else { return };
            match item {
                Item::Piece(digest) => turn.handle_piece(host, digest, &mut facts),
                Item::Offer(offer) => turn.handle_offer(host, *offer),
                Item::GaveUp(ticket) => turn.handle_gave_up(host, ticket),
            }
        });
    }

    fn handle_gave_up(&mut self, host: HostIndex, ticket: Ticket) {
        match self.table.get(ticket) {
            Some(collection) if collection.phase == Phase::Sealing => {
                collection.has_lost_pin = true;
                collection.walk.entry(host).taken = 0;
            }
            _ => self.refuse(ticket, RefusalReason::PinSpace),
        }
    }

    fn handle_piece(&mut self, host: HostIndex, digest: Digest, facts: &mut Facts) {
        let (shared, ticket) = (&mut self.shared, digest.ticket);
        let Some(collection) = self.table.get(ticket) else { return };
        if let Some(asked) = collection.walk.get(host).filter(|asked| asked.is_unanswered())
            && shared.now >= shared.grace_until
            && !shared.fleet[host].has_paused_since(asked.first_asked_at)
        {
            shared.output.round_trips.push(shared.now - asked.first_asked_at);
        }
        collection.add_piece(host, digest, facts, shared);
        if !collection.is_still_pulling() {
            self.table.touch(ticket);
        }
    }

    pub(super) fn handle_hit(&mut self, host: HostIndex, ticket: Ticket, trace: TraceId, is_late: bool) {
        if let Some(collection) = self.table.touch(ticket) {
            collection.refresh(host, &mut self.shared);
            collection.walk.entry(host).claim();
            collection.walk.entry(host).stop_trailing();
        } else if is_late {
            // The trace was sealed without this host, which nothing led it to suspect.
            self.shared.defer(Effect::Absent { host, trace, is_named: true });
        }
    }

    pub(super) fn handle_return(&mut self, host: HostIndex, trace: TraceId) {
        let ticket = self.table.ticket_of(trace).unwrap_or_else(|| self.open(trace, 0, true));
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        collection.is_recheck = true;
        collection.refresh(host, &mut self.shared);
    }

    fn handle_offer(&mut self, host: HostIndex, offer: Offer) {
        self.shared.stats.offers += 1;
        let Offer { trace, reason, waited_ms, crumbs } = offer;
        // An ask pins a trace on a host that holds nothing of it, too.
        let is_orphaned = matches!(reason, OfferReason::Orphaned { .. });
        let holds_records = !(is_orphaned && crumbs.is_empty());
        let (trigger, cause) = match reason {
            OfferReason::Fired { trigger, cause } => (Some(trigger), cause),
            OfferReason::Orphaned { trigger } => (Some(trigger), Cause::default()),
            OfferReason::Late => (None, Cause::default()),
        };
        let ticket = match self.find_or_admit(trace, trigger, waited_ms) {
            Ok(ticket) => ticket,
            Err(outcome) => return self.shared.send(host, ToAgent::Release { trace, ticket: None, outcome }),
        };
        let shared = &mut self.shared;
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        // After a failover, the oldest trigger need not be the first to arrive.
        if collection.base.is_none() && collection.phase == Phase::Collecting {
            collection.start = collection.start.min(shared.now - millis(waited_ms.into()));
        }
        match (trigger, &mut collection.rolled) {
            (Some(trigger), _) => collection.add_trigger(trigger, cause, shared.fleet),
            // What began after the roll call may have company.
            (None, Some(rolled)) => rolled.is_outdated = true,
            (None, None) => {}
        }
        let origin = trigger.filter(|_| is_orphaned).map(|trigger| trigger.id.host);
        collection.origins.extend(origin.filter(|origin| !collection.origins.contains(origin)));
        let is_late_work = collection.is_late_trigger(shared.now - millis(waited_ms.into()));
        // An ask that is still on its way answers this offer. Another would keep a slow host owing for ever.
        if !collection.walk.get(host).is_some_and(|asked| asked.is_ask_on_its_way(&shared.fleet[host])) {
            // A stream that is open brings new records unasked, however often a stalling link repeats its offer.
            let is_repeat = shared.now >= collection.start + LAST_CALL && collection.walk.get(host).is_some();
            collection.ask_for(host, is_late_work || is_repeat, shared);
        }
        collection.walk.entry(host).has_late_work |= trigger.is_none();
        if holds_records {
            collection.walk.entry(host).claim();
        }
        if collection.phase != Phase::Reading {
            collection.follow(&crumbs, is_late_work, shared);
        }
    }

    /// The trace's collection, or the answer to an offer that gets none.
    pub(super) fn find_or_admit(
        &mut self,
        trace: TraceId,
        trigger: Option<Trigger>,
        waited_ms: u32,
    ) -> Result<Ticket, Outcome> {
        if let Some(ticket) = self.table.ticket_of(trace) {
            return Ok(ticket);
        }
        let (load, is_stored) = (self.shared.load(), self.recently.stored.contains(trace.spread(0)));
        if let Some(Trigger { id, class, kind, .. }) = trigger {
            let key = |class: Class| trace.spread(id.host.0 << 2 | class as u64);
            let own_key = trace.spread(id.host.0 ^ id.sequence.rotate_left(32));
            let was_refused = self.recently.refused_triggers.contains(own_key)
                || Class::ALL[class as usize..].iter().any(|&class| self.recently.refused.contains(key(class)));
            let is_admitted = match is_stored {
                true => load.fullness < 1.0,
                false => !was_refused && self.gate.admission().admit(trace, class, kind, load, self.shared.now),
            };
            if !is_admitted {
                self.recently.refused_triggers.insert(own_key);
                if !was_refused {
                    self.recently.refused.insert(key(class));
                }
                self.shared.stats.refused[class as usize] += 1;
                return Err(Outcome::Refused { class, reason: RefusalReason::Overload });
            }
        } else if !self.has_room_for_late_work() {
            return Err(Outcome::Later);
        }
        let reads_first = is_stored || trigger.is_none();
        let waited = if reads_first { 0 } else { millis(waited_ms.into()) };
        Ok(self.open(trace, waited, reads_first))
    }

    fn has_room_for_late_work(&self) -> bool {
        let (shared, is_shedding) = (&self.shared, self.gate.admission().is_shedding());
        let in_hand = shared.total(|stats| stats.late_work);
        late::may_begin(is_shedding, shared.load(), shared.fleet) && self.gate.late_window.room(in_hand) > 0
    }

    fn open(&mut self, trace: TraceId, waited: Time, reads_first: bool) -> Ticket {
        let ticket = self.table.open(trace, self.shared.settings.sealer, self.shared.now - waited);
        self.shared.stats.traces += 1;
        let collection = self.table.touch(ticket).expect("it was just opened");
        if reads_first {
            collection.read_store(&mut self.shared);
        }
        collection.set_standing(if reads_first { Standing::Late } else { Standing::Pulling }, &mut self.shared);
        ticket
    }
}
