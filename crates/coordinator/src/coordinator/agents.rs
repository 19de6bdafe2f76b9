//! What agents send: registrations, offers, pieces and answers to roll calls.

use std::time::Duration;

use backtrail_model::{Cause, Class, RefusalReason, Ticket, TraceId, Trigger};
use backtrail_wire::link::{Offer, OfferReason, Outcome, RollAnswer, ToAgent, ToCoordinator};

use crate::collection::{Collection, Phase, Standing};
use crate::fleet::{HostIndex, LinkId};
use crate::intake::{Digest, Facts, Inbound, Message};
use crate::roll::RoundState;
use crate::shared::Shared;
use crate::table::FETCHED_AT_ONCE;
use crate::time::{Time, millis};

use super::Coordinator;

impl Coordinator {
    pub fn handle_link_closed(&mut self, now: Duration, link: LinkId) {
        self.set_time(now);
        self.links.forget(link, &mut self.shared);
    }

    /// Takes messages from one link, in order. A link begins with its first `Hello`.
    pub fn handle_agent(&mut self, now: Duration, link: LinkId, inbound: Inbound) {
        self.set_time(now);
        let mut host = self.links.host(link);
        let Inbound { messages, mut facts } = inbound;
        // A host that can send but not receive goes on offering, reporting and streaming, which is no sign that it will
        // answer. An answer may be queued behind bulk, though, and credit bounds that.
        let is_answering = messages.is_empty()
            || messages.iter().any(|message| match message {
                Message::Piece(digest) => digest.piece.more,
                Message::Other(message) => {
                    matches!(message, ToCoordinator::Pong | ToCoordinator::RollAnswer(_) | ToCoordinator::Hello { .. })
                }
            });
        let mut messages = messages.into_iter();
        for place in 0.. {
            if place % FETCHED_AT_ONCE == 0 {
                let tickets = messages.as_slice().iter().take(FETCHED_AT_ONCE).filter_map(Message::ticket);
                self.table.fetch(tickets, Collection::fetch_for_piece);
            }
            let Some(message) = messages.next() else { break };
            match (message, host) {
                (Message::Piece(digest), Some(host)) => self.handle_piece(host, digest, &mut facts),
                (Message::Other(ToCoordinator::Hello { info, key_check, pool_age_ms }), _) => {
                    let pool_born = self.shared.now - millis(pool_age_ms);
                    if let Some(new) = self.links.hello(link, *info, key_check, pool_born, &mut self.shared) {
                        self.welcome(new);
                    }
                    host = self.links.host(link);
                }
                (Message::Other(message), Some(host)) => self.handle_message(host, message),
                (_, None) => {}
            }
        }
        let Shared { fleet, rolls, now, .. } = &mut self.shared;
        if let Some(host) = host.filter(|_| is_answering) {
            fleet[host].link.iter_mut().for_each(|link| link.heard_at = *now);
            rolls.catch_up(fleet, host, *now);
        }
    }

    fn welcome(&mut self, host: HostIndex) {
        // The ping tells the agent that it was accepted.
        self.shared.fleet.send(host, if self.is_draining { ToAgent::Draining } else { ToAgent::Ping });
        if self.admission.is_shedding() {
            self.shared.fleet.send(host, ToAgent::Shed(Box::new(self.admission.advertised.clone())));
        }
    }

    fn handle_message(&mut self, host: HostIndex, message: ToCoordinator) {
        let Shared { fleet, now, .. } = &mut self.shared;
        match message {
            ToCoordinator::Offer(offer) => self.handle_offer(host, *offer),
            ToCoordinator::RollAnswer(answer) => self.handle_roll_answer(host, &answer),
            ToCoordinator::GaveUp { ticket } => match self.table.get(ticket) {
                Some(collection) if collection.phase == Phase::Sealing => {
                    collection.has_lost_pin = true;
                    collection.walk.entry(host).taken = 0;
                }
                _ => self.refuse(ticket, RefusalReason::PinSpace),
            },
            ToCoordinator::Status { status, refusals } => {
                self.report.add_status(fleet[host].id, fleet[host].info.epoch, *status, refusals);
            }
            ToCoordinator::Sketches(sketches) => {
                let thresholds = self.merger.merge(&sketches, *now as u64 / 1000);
                if !thresholds.is_empty() {
                    fleet.send(host, ToAgent::Thresholds(thresholds));
                }
            }
            ToCoordinator::Ping => fleet.send(host, ToAgent::Pong),
            ToCoordinator::Pong => fleet[host].take_pong(),
            ToCoordinator::Goodbye => {
                fleet[host].departed = true;
                self.report.departed.push(fleet[host].id);
            }
            ToCoordinator::Hello { .. } | ToCoordinator::Source { .. } | ToCoordinator::Piece(_) => {}
        }
    }

    fn note_loss(&mut self, host: HostIndex, loss_ms_ago: Option<u64>) {
        if let Some(ago) = loss_ms_ago {
            let time = self.shared.now - millis(ago);
            self.shared.fleet[host].dropped_at = time;
            self.shared.fleet.note_loss(host, time);
        }
    }

    fn handle_piece(&mut self, host: HostIndex, digest: Digest, facts: &mut Facts) {
        self.note_loss(host, digest.piece.loss_ms_ago);
        let shared = &mut self.shared;
        shared.stats.pieces += 1;
        shared.stats.record_bytes += u64::from(digest.record_bytes);
        shared.credit.received(&mut shared.fleet, host, digest.record_bytes, digest.piece.more, shared.now);
        let ticket = digest.piece.ticket;
        let Some(collection) = self.table.get(ticket) else { return };
        if let Some(asked) = collection.walk.get(host).filter(|asked| asked.is_unanswered())
            && shared.now >= shared.grace_until
        {
            self.admission.pressure.note_round_trip(shared.now - asked.first_asked_at);
        }
        collection.add_piece(host, digest, facts, shared);
        if !collection.is_still_pulling() {
            self.table.touch(ticket);
        }
    }

    fn handle_roll_answer(&mut self, host: HostIndex, answer: &RollAnswer) {
        self.note_loss(host, answer.loss_ms_ago);
        let shared = &mut self.shared;
        let is_late = matches!(shared.rolls.state(answer.round), RoundState::Sent(round) if round.is_settled);
        for (ticket, trace) in shared.rolls.answer(&mut shared.fleet, host, answer.round, &answer.hits) {
            if let Some(collection) = self.table.touch(ticket) {
                collection.refresh(host, shared);
                collection.walk.entry(host).claim();
                collection.walk.entry(host).stop_trailing();
            } else if is_late {
                // The trace was sealed without this host, which nothing led it to suspect.
                self.returns.remember(host, trace, true);
            }
        }
    }

    fn handle_offer(&mut self, host: HostIndex, offer: Offer) {
        self.shared.stats.offers += 1;
        let Offer { trace, reason, waited_ms, crumbs } = offer;
        // An ask pins a trace on a host that holds nothing of it, too.
        let holds_records = !(matches!(reason, OfferReason::Orphaned { .. }) && crumbs.is_empty());
        let (trigger, cause) = match reason {
            OfferReason::Fired { trigger, cause } => (Some(trigger), cause),
            OfferReason::Orphaned { trigger } => (Some(trigger), Cause::default()),
            OfferReason::Late => (None, Cause::default()),
        };
        let ticket = match self.find_or_admit(trace, trigger, waited_ms) {
            Ok(ticket) => ticket,
            Err(outcome) => return self.shared.fleet.send(host, ToAgent::Release { trace, ticket: None, outcome }),
        };
        let shared = &mut self.shared;
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        // After a failover, the oldest trigger need not be the first to arrive.
        if collection.base.is_none() && collection.phase == Phase::Collecting {
            collection.start = collection.start.min(shared.now - millis(waited_ms.into()));
        }
        match (trigger, &mut collection.rolled) {
            (Some(trigger), _) => collection.add_trigger(trigger, cause, &shared.fleet),
            // What began after the roll call may have company.
            (None, Some(rolled)) => rolled.is_outdated = true,
            (None, None) => {}
        }
        // Late work that has no part in the walk yet is left to the next revision, which looks for its company.
        if trigger.is_none()
            && collection.rolled.as_ref().is_some_and(|rolled| rolled.is_last)
            && collection.walk.get(host).is_none()
        {
            return shared.fleet.send(host, ToAgent::Release { trace, ticket: None, outcome: Outcome::Later });
        }
        let is_late_work = collection.is_late_trigger(shared.now - millis(waited_ms.into()));
        // An ask that is still on its way answers this offer. Another would keep a slow host owing for ever.
        if !collection.walk.get(host).is_some_and(|asked| asked.is_ask_on_its_way(&shared.fleet[host])) {
            collection.ask_for(host, is_late_work, shared);
        }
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
        let (load, is_stored) = (self.load(), self.recently_stored.contains(trace.spread(0)));
        if let Some(Trigger { id, class, kind, .. }) = trigger {
            let key = |class: Class| trace.spread(id.host.0 << 2 | class as u64);
            let was_refused =
                Class::ALL[class as usize..].iter().any(|&class| self.recently_refused.contains(key(class)));
            let is_admitted = match is_stored {
                true => load.fullness < 1.0,
                false => !was_refused && self.admission.admit(trace, class, kind, load, self.shared.now),
            };
            if !is_admitted {
                if !was_refused {
                    self.recently_refused.insert(key(class));
                }
                self.shared.stats.refused[class as usize] += 1;
                return Err(Outcome::Refused { class, reason: RefusalReason::Overload });
            }
        } else if self.room_for_late_work() == 0 {
            return Err(Outcome::Later);
        }
        let reads_first = is_stored || trigger.is_none();
        let waited = if reads_first { 0 } else { millis(waited_ms.into()) };
        Ok(self.open(trace, waited, reads_first))
    }

    pub(super) fn room_for_late_work(&self) -> u64 {
        let is_busy = self.admission.is_shedding() || self.load().fullness >= 0.5;
        if is_busy || self.shared.fleet.roster_version == 0 {
            0
        } else {
            self.late_window.room(self.shared.stats.late_work)
        }
    }

    pub(super) fn open(&mut self, trace: TraceId, waited: Time, reads_first: bool) -> Ticket {
        let ticket = self.table.open(trace, self.shared.settings.sealer, self.shared.now - waited);
        let collection = self.table.touch(ticket).expect("it was just opened");
        if reads_first {
            collection.read_store(&mut self.shared);
        }
        collection.set_standing(if reads_first { Standing::Late } else { Standing::Pulling }, &mut self.shared);
        ticket
    }
}
