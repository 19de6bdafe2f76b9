//! What each pin needs next: an offer, a timer, a turn on a link, or its end.

use backtrail_model::TriggerId;
use backtrail_wire::link::{Offer, OfferReason, ToCoordinator};

use super::Agent;
use super::links::Links;
use super::pin::{Asked, Offered, Pending, Phase, Pin, Timer};
use super::triggers::LATER_RETRY_MS;
use super::watch::LateLoss;

const LONGEST_LATE_MS: u64 = 15_000;
/// An overloaded coordinator drops offers that it has no room to keep, so one is repeated after this long in any case.
const LONGEST_UNANSWERED_MS: u64 = 120_000;

impl Pending {
    fn offer(&mut self, id: TriggerId) -> OfferReason {
        self.offered = true;
        OfferReason::Fired { trigger: self.trigger(id), cause: self.cause.clone(), repeats: self.repeats }
    }
}

impl Pin {
    /// Its [`Offered::moves`] once it is offered to `owner`.
    fn moves_to(&self, owner: usize) -> u8 {
        self.offered.map_or(0, |last| last.moves.saturating_add(u8::from(usize::from(last.link) != owner)))
    }
}

/// What has become of a pin's last offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// It is good until one of its timers ends.
    Stands { link: usize, is_leaving: bool },
    /// Its coordinator has not answered in time, and this other one is idle.
    Unheeded { second: usize, leaves: Option<usize> },
    /// There is none, or it must be made again. The coordinator that it `leaves` for being out of touch or too slow is told so.
    Lapsed { leaves: Option<usize> },
}

impl Links {
    fn standing(&self, pin: &Pin, now_ms: u64) -> Standing {
        let Some(offered) = pin.offered else { return Standing::Lapsed { leaves: None } };
        let has_ended = |timer| pin.due_ms(timer).is_some_and(|due_ms| due_ms <= now_ms);
        let (place, link) = (usize::from(offered.link), &self[usize::from(offered.link)]);
        if self.keeper(pin).is_some_and(|keeper| keeper != place) {
            return Standing::Lapsed { leaves: None };
        }
        let is_leaving = self.has_lost(link, pin.trace);
        let leaves = is_leaving.then_some(place);
        let is_first = Some(offered.at_ms) < pin.due_ms(Timer::SecondOffer);
        if is_first
            && !offered.answered
            && has_ended(Timer::SecondOffer)
            && let Some(second) = self.idle_besides(place, pin.trace)
        {
            return Standing::Unheeded { second, leaves };
        }
        // A link loses nothing, so a repeat would only add to the coordinator's queue.
        let is_only_behind = link.is_overloaded(now_ms)
            && (pin.informed.has(place) && !pin.is_late_work())
            && now_ms < offered.at_ms + LONGEST_UNANSWERED_MS;
        let is_in_hand = match offered.answered {
            true => pin.subscription(place).is_some(),
            false => (is_only_behind || !has_ended(Timer::Retry)) && !self.is_passed_over(link),
        };
        match link.is_live() && is_in_hand && !(is_leaving && has_ended(Timer::Move)) {
            true => Standing::Stands { link: place, is_leaving },
            false => Standing::Lapsed { leaves },
        }
    }
}

impl Agent {
    pub(super) fn review_pins(&mut self) {
        self.pins.run_timers(self.now.ms);
        let mut touched = std::mem::take(&mut self.pins.touched);
        for hash in touched.drain(..) {
            let Some(pin) = self.pins.get_mut(hash) else { continue };
            if std::mem::take(&mut pin.listing.touched) {
                self.links.schedule(hash, pin);
                let is_shared = pin.subscriptions.len() > 1;
                let due_ms = self.review(hash);
                self.pins.set_timer(hash, due_ms);
                if is_shared && let Some(pin) = self.pins.get_mut(hash) {
                    self.links.tell_spares(pin);
                }
            }
        }
        (0..self.links.len()).for_each(|link| self.offer_waiting(link));
        debug_assert!(self.pins.touched.is_empty(), "a review touches no pin");
        self.pins.touched = touched;
        self.pins.run_timers(self.now.ms);
    }

    /// Reviews the pins that wait for the link's window, for as long as that has room.
    fn offer_waiting(&mut self, link: usize) {
        while let Some(hash) = self.links[link].window.next() {
            let due_ms = self.review(hash);
            self.pins.set_timer(hash, due_ms);
        }
        self.links[link].window.trim(self.pins.all.len(), |hash| self.pins.get(hash).is_some());
    }

    /// Returns when to look at the pin again. A change in any link has every pin looked at.
    fn review(&mut self, hash: u64) -> Option<u64> {
        let now_ms = self.now.ms;
        let pin = self.pins.get_mut(hash)?;
        if cfg!(debug_assertions) {
            pin.check();
        }
        let (trace, is_subscribed) = (pin.trace, self.links.live_subscriber(pin).is_some());
        if let Some(asked) = &mut pin.asked {
            asked.orphaned_ms = (!is_subscribed).then(|| asked.orphaned_ms.unwrap_or(now_ms));
        }
        match pin.phase(is_subscribed, || self.visits.is_running(trace)) {
            Phase::Flagged => return self.keep_on_offer(hash),
            Phase::Collected => self.links.set_offered(pin, None, now_ms),
            Phase::Orphaned => return self.offer_at(Timer::Orphan, hash),
            Phase::Held if pin.due_ms(Timer::Hold) > Some(now_ms) => return pin.due_ms(Timer::Hold),
            Phase::Unstored => {
                let may_rest = pin.revisions.shows_running || !self.is_in_a_hurry;
                let interval_ms = (self.real_horizon_ms() / 4).min(LONGEST_LATE_MS);
                let running_interval_ms = (may_rest && self.visits.is_running(trace)).then_some(interval_ms);
                return self.offer_at(Timer::LateWork { running_interval_ms }, hash);
            }
            Phase::Idle => {}
            // A hold ends if the trace was refused, or its coordinator and its origin are both gone.
            Phase::Held | Phase::Over => self.end_pin(hash),
        }
        None
    }

    fn offer_at(&mut self, timer: Timer, hash: u64) -> Option<u64> {
        let pin = self.pins.get_mut(hash)?;
        let due_ms = pin.due_ms(timer).expect("a phase's own timer is running");
        if due_ms <= self.now.ms {
            return self.keep_on_offer(hash);
        }
        self.links.set_offered(pin, None, self.now.ms);
        Some(due_ms)
    }

    /// Makes an offer, unless one stands that has all of the pin's triggers.
    fn keep_on_offer(&mut self, hash: u64) -> Option<u64> {
        let (pin, now_ms) = (self.pins.get(hash).filter(|_| !self.links.awaits_rules)?, self.now.ms);
        let (trace, is_late_work) = (pin.trace, pin.is_late_work());
        let standing = self.links.standing(pin, now_ms);
        let second_ms = pin.due_ms(Timer::SecondOffer).filter(|&due_ms| now_ms < due_ms);
        let (second, leaves) = match standing {
            Standing::Stands { is_leaving, .. } if pin.pending.iter().all(|pending| pending.offered) => {
                return pin
                    .due_ms(if is_leaving { Timer::Move } else { Timer::Retry })
                    .map(|due_ms| if due_ms <= now_ms { now_ms + LATER_RETRY_MS } else { due_ms })
                    .into_iter()
                    .chain(second_ms)
                    .min();
            }
            Standing::Stands { link, is_leaving } => (None, is_leaving.then_some(link)),
            Standing::Unheeded { second, leaves } => (Some(second), leaves),
            Standing::Lapsed { leaves } => (None, leaves),
        };
        let caller = if is_late_work { self.roll_caller(hash, trace) } else { None };
        let pin = self.pins.get_mut(hash)?;
        let owner = self.links.keeper(pin).or(second).or(caller).or_else(|| self.links.owner(trace, Some(pin), now_ms));
        let Some(owner) = owner.filter(|&owner| self.links[owner].is_live()) else {
            // A silent coordinator keeps its offer while no other can take it. If it is only behind, it has the offer, and
            // a repeat of its whole queue would silence it again.
            if pin.offered.is_some_and(|offered| self.links[usize::from(offered.link)].is_live()) {
                self.links.set_offered(pin, None, now_ms);
            }
            return self.links.starting_until_ms(now_ms);
        };
        let pin = self.pins.get(hash)?;
        let backoff = || self.links.backoff_until_ms(owner, pin, self.was_called(hash));
        let until_ms =
            self.links[owner].is_overloaded(now_ms).then(backoff).flatten().max(self.handover_ms(hash, pin, owner));
        let until_ms = until_ms.max(self.links[owner].welcome_due_ms);
        if Some(now_ms) < until_ms {
            return until_ms;
        }
        let pin = self.pins.get_mut(hash)?;
        // Coordinators that are behind fall silent in turn. Offering each its whole queue again would keep them so for ever.
        let has_it_already = pin.informed.has(owner)
            && (!is_late_work || pin.revisions.late_loss == LateLoss::None)
            && pin.pending.iter().all(|pending| pending.offered)
            && pin.offered.is_none_or(|offered| usize::from(offered.link) != owner);
        if !has_it_already && !self.links[owner].window.has_room(pin.rank) {
            let since_ms = pin.pending.first().map_or(0, |first| first.since_ms);
            self.links[owner].window.wait(pin.rank, since_ms, hash);
            return Some(since_ms + self.last_chance_ms() + 1).filter(|&stale_ms| now_ms < stale_ms);
        }
        let last = pin.offered.map(|offered| usize::from(offered.link));
        let leaves = leaves.or(last.filter(|&last| self.links.would_both_collect(last, owner, now_ms)));
        if let Some(former) = leaves.filter(|&former| former != owner) {
            self.links[former].out.push(ToCoordinator::Withdrawn { trace });
            pin.informed.remove(former);
        }
        if has_it_already {
            let (repeats, answered) = (pin.offered.map_or(0, |it| it.repeats), pin.subscription(owner).is_some());
            let offered = Offered { link: owner as u16, at_ms: now_ms, repeats, moves: pin.moves_to(owner), answered };
            self.links.set_offered(pin, Some(offered), now_ms);
        } else {
            self.send_offers(hash, owner, matches!(standing, Standing::Stands { link, .. } if link == owner));
        }
        second_ms.or(self.pins.get(hash)?.due_ms(Timer::Retry))
    }

    /// An owner that `has_earlier` offers is sent only the new triggers.
    fn send_offers(&mut self, hash: u64, owner: usize, has_earlier: bool) {
        let is_pinned = self.is_inherited(hash);
        let (pin, now_ms) = (self.pins.get_mut(hash).expect("only a pin is offered"), self.now.ms);
        pin.read_up(&mut self.pool, self.now);
        if pin.pending.iter().any(|pending| !pending.offered) {
            // A new trigger may raise the rank of the other hosts' pins.
            pin.informed.clear();
        }
        pin.informed.add(owner);
        let mut offer = |reason, since_ms: u64| {
            let waited_ms = now_ms.saturating_sub(since_ms).try_into().unwrap_or(u32::MAX);
            let crumbs = pin.learnt.crumbs[..].into();
            let offer = Offer { trace: pin.trace, reason, waited_ms, is_pinned, crumbs, made_at_ms: now_ms };
            self.links[owner].out.push(ToCoordinator::Offer(Box::new(offer)));
            self.links[owner].window.note_sent();
        };
        for pending in pin.pending.iter_mut().filter(|pending| !(has_earlier && pending.offered)) {
            let id = self.totals.trigger_id(self.host, self.pool.epoch, pending.sequence);
            offer(pending.offer(id), pending.since_ms);
        }
        match pin.asked {
            _ if !pin.pending.is_empty() => {}
            // The next coordinator gets what is left of the vanished one's time, and does not begin its waits again.
            Some(Asked { trigger, since_ms, .. }) => {
                offer(OfferReason::Orphaned { trigger, cause: self.judge.cause_of(trigger) }, since_ms)
            }
            // Each late offer starts a revision of its own, with its whole time for the walk.
            None if pin.revisions.late_loss == LateLoss::None => offer(OfferReason::Late, now_ms),
            None => {
                offer(OfferReason::LateAndLost, now_ms);
                pin.revisions.late_loss = LateLoss::Told(owner as u16);
            }
        }
        if pin.is_late_work() {
            (pin.late.is_origin, pin.revisions.may_exist) = (true, true);
        }
        let unanswered = pin.offered.filter(|offered| !offered.answered && usize::from(offered.link) == owner);
        let repeats = unanswered.map_or(0, |offered| offered.repeats.saturating_add(u8::from(!has_earlier)));
        // Late work gets no answer while it is queued.
        let repeats = if pin.is_late_work() && self.links[owner].is_overloaded(now_ms) { u8::MAX } else { repeats };
        let offered =
            Offered { link: owner as u16, at_ms: now_ms, repeats, moves: pin.moves_to(owner), answered: false };
        self.links.set_offered(pin, Some(offered), now_ms);
    }
}
