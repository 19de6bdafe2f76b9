//! What each pin needs next: an offer, a timer, a turn on a link, or its end.

use backtrail_model::TriggerId;
use backtrail_wire::link::{Offer, OfferReason, ToCoordinator};

use super::Agent;
use super::pin::{Offered, Pending};
use super::watch::LateLoss;

/// A link loses nothing, and pings find a dead coordinator, so one that is live and has not answered is most likely
/// behind. A repeat only adds to its queue, and the wait for the next doubles.
const FIRST_RETRY_MS: u64 = 2_000;
const MOST_DOUBLINGS: u8 = 3;
/// A slow coordinator gets this long to finish a trace that should leave it, which is then offered to another. Nine
/// traces in ten of a healthy storm are stored sooner, and the other has 1.3 s left to pin this one.
const MOVE_AFTER_MS: u64 = 700;
/// A trigger that its coordinator has not answered after this long also goes to another, whatever that one's weight,
/// which has a second left to pin the trace.
const SECOND_OFFER_MS: u64 = 1_000;
/// A host that was only asked gives the trace's origin this long to offer it to another coordinator.
const ORPHAN_MS: u64 = 2_000;
const LONGEST_LATE_MS: u64 = 15_000;

fn retry_ms(offered: Offered) -> u64 {
    offered.at_ms + (FIRST_RETRY_MS << offered.repeats.min(MOST_DOUBLINGS))
}

impl Pending {
    fn offer(&mut self, id: TriggerId) -> OfferReason {
        self.offered = true;
        OfferReason::Fired { trigger: self.trigger(id), cause: self.cause.clone(), repeats: self.repeats }
    }
}

impl Agent {
    pub(super) fn review_pins(&mut self) {
        self.pins.run_timers(self.now.ms);
        let mut touched = std::mem::take(&mut self.pins.touched);
        for hash in touched.drain(..) {
            let Some(pin) = self.pins.get_mut(hash) else { continue };
            if std::mem::take(&mut pin.touched) {
                self.links.schedule(hash, pin);
                let due_ms = self.review(hash);
                self.pins.set_timer(hash, due_ms);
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
        let (now_ms, late_ms) = (self.now.ms, (self.real_horizon_ms() / 4).min(LONGEST_LATE_MS));
        let pin = self.pins.get_mut(hash)?;
        let subscribed = self.links.live_subscriber(pin).is_some();
        pin.orphaned_ms = (!subscribed && pin.asked.is_some()).then(|| pin.orphaned_ms.unwrap_or(now_ms));
        // The time from which there has been something to offer.
        let since_ms = if !pin.pending.is_empty() {
            0
        } else if subscribed {
            self.links.set_offered(pin, None, now_ms);
            return None;
        } else if let Some(orphaned_ms) = pin.orphaned_ms {
            // A subscriber that is only silent may be about to seal the trace.
            orphaned_ms + if pin.is_late_origin && pin.subscriptions.is_empty() { 0 } else { ORPHAN_MS }
        } else if let Some((_, until_ms)) = pin.held {
            if now_ms < until_ms {
                return Some(until_ms);
            }
            // The trace was refused, or its coordinator and its origin are both gone.
            self.end_pin(hash);
            return None;
        } else {
            match (pin.ending, pin.unstored, self.visits.is_running(pin.trace)) {
                // Retries of a trace that no coordinator knows end after half a minute, running or not.
                (false, true, true) if pin.has_outcome && pin.denials == 0 => pin.hold_ms.max(pin.quiet_ms + late_ms),
                (false, true, _) => pin.hold_ms,
                (false, false, running) if running || !pin.subscriptions.is_empty() => return None,
                _ => {
                    self.end_pin(hash);
                    return None;
                }
            }
        };
        if now_ms < since_ms {
            self.links.set_offered(pin, None, now_ms);
            return Some(since_ms);
        }
        let leaving = pin.offered.filter(|offered| {
            self.links.should_leave(&self.links[usize::from(offered.link)], pin.trace, now_ms - offered.at_ms)
        });
        let moves_ms = leaving.map(|offered| offered.at_ms + MOVE_AFTER_MS);
        let unpinned_ms =
            pin.pending.first().filter(|_| pin.asked.is_none()).map(|first| first.since_ms + SECOND_OFFER_MS);
        let unheeded = pin.offered.filter(|offered| !offered.answered && Some(offered.at_ms) < unpinned_ms);
        let second = unheeded
            .filter(|_| unpinned_ms <= Some(now_ms))
            .and_then(|offered| self.links.idle_besides(offered.link.into(), pin.trace));
        let second_ms = unpinned_ms.filter(|&due_ms| now_ms < due_ms);
        let standing = pin.offered.filter(|offered| {
            let link = &self.links[usize::from(offered.link)];
            link.is_live()
                && second.is_none()
                && moves_ms.is_none_or(|moves_ms| now_ms < moves_ms)
                && match offered.answered {
                    true => pin.subscription(offered.link.into()).is_some(),
                    false => now_ms < retry_ms(*offered) && !self.links.is_passed_over(link),
                }
        });
        if let Some(offered) = standing.filter(|_| pin.pending.iter().all(|pending| pending.offered)) {
            let due_ms = moves_ms.or((!offered.answered).then_some(retry_ms(offered)));
            return due_ms.into_iter().chain(second_ms).min();
        }
        let is_late = pin.pending.is_empty() && pin.asked.is_none();
        let trace = pin.trace;
        let caller = if is_late { self.roll_caller(hash, trace) } else { None };
        let pin = self.pins.get_mut(hash)?;
        let owner = second.or(caller).or_else(|| self.links.owner(pin.trace, Some(pin), now_ms));
        let Some(owner) = owner.filter(|&owner| self.links[owner].is_live()) else {
            self.links.set_offered(pin, None, now_ms);
            return self.links.starting_until_ms(now_ms);
        };
        if !self.links[owner].window.has_room(pin.rank) {
            self.links[owner].window.wait(pin.rank, pin.pending.first().map_or(0, |first| first.since_ms), hash);
            return None;
        }
        if let Some(former) = leaving.map(|offered| usize::from(offered.link)).filter(|&former| former != owner) {
            self.links[former].out.push(ToCoordinator::Withdrawn { trace });
        }
        let has_earlier = standing.is_some_and(|offered| usize::from(offered.link) == owner);
        pin.read_up(&mut self.pool, self.now);
        let mut offer = |reason, since_ms: u64| {
            let waited_ms = now_ms.saturating_sub(since_ms).try_into().unwrap_or(u32::MAX);
            let offer = Offer { trace: pin.trace, reason, waited_ms, crumbs: pin.crumbs[..].into() };
            self.links[owner].out.push(ToCoordinator::Offer(Box::new(offer)));
            self.links[owner].window.note_sent();
        };
        for pending in pin.pending.iter_mut().filter(|pending| !(has_earlier && pending.offered)) {
            offer(
                pending.offer(self.totals.trigger_id(self.host, self.pool.epoch, pending.sequence)),
                pending.since_ms,
            );
        }
        match (pin.pending.is_empty(), pin.asked) {
            // The next coordinator gets what is left of the vanished one's time, and does not begin its waits again.
            (true, Some(trigger)) => offer(OfferReason::Orphaned { trigger }, pin.asked_ms),
            // Each late offer starts a revision of its own, with its whole time for the walk.
            (true, None) if pin.late_loss == LateLoss::None => offer(OfferReason::Late, now_ms),
            (true, None) => {
                offer(OfferReason::LateAndLost, now_ms);
                pin.late_loss = LateLoss::Told(owner as u16);
            }
            (false, _) => {}
        }
        pin.is_late_origin |= is_late;
        let unanswered = pin.offered.filter(|offered| !offered.answered && usize::from(offered.link) == owner);
        let repeats = unanswered.map_or(0, |offered| offered.repeats.saturating_add(u8::from(!has_earlier)));
        let offered = Offered { link: owner as u16, at_ms: now_ms, repeats, answered: false };
        self.links.set_offered(pin, Some(offered), now_ms);
        Some(second_ms.unwrap_or(retry_ms(offered)))
    }
}
