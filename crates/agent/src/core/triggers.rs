//! Triggers and their outcomes. Each is counted as fired once, and later as stored, merged or refused once.

use backtrail_model::{Cause, Class, Epoch, HostId, Rank, RefusalReason, RefusedTriggers, Ticket, TraceId, TriggerId};
use backtrail_rules::Redactor;
use backtrail_wire::link::{Outcome, ToCoordinator};

use super::Agent;
use super::pin::{Offered, Pending, Pin, Subscription};
use super::saved::Totals;
use super::watch::Ending;

/// Past this many pending triggers in a pin, a new one shares the outcome of an earlier one of its rank.
/// It is as many as a revision lists.
const MOST_PENDING: usize = 32;
/// The same for a related trigger, which no revision has to list.
const MOST_PENDING_RELATED: usize = 8;
/// Another coordinator may be about to seal a trace that its owner calls unflagged, or be waiting for the store. So
/// the offer is repeated this many times, after a wait that doubles.
pub(super) const UNFLAGGED_RETRIES: u8 = 5;
const UNFLAGGED_RETRY_MS: u64 = 1_000;
pub const LATER_RETRY_MS: u64 = 2_000;

impl Totals {
    /// Counts a trigger whose trace is stored, unless an earlier epoch than the `present` has counted it.
    fn settle(&mut self, pending: &mut Pending, host: HostId, present: Epoch, by: Option<TriggerId>) {
        let id = self.trigger_id(host, present, pending.sequence);
        if id.epoch == present {
            let (counts, stored) = (&mut self.ledger[pending.class as usize], by == Some(id) && pending.settled == 0);
            counts.stored += u64::from(stored);
            counts.merged += u64::from(pending.unsettled()) - u64::from(stored);
        }
        pending.settled += pending.unsettled();
    }
}

impl Agent {
    /// The cause's label may have been made from `message`, which is not kept.
    pub(super) fn fire(&mut self, trace: TraceId, class: Class, unix_us: u64, mut cause: Cause, message: &[u8]) {
        let (hash, sequence) = (self.settings.key.hash(trace), self.totals.next_trigger);
        self.totals.next_trigger += 1;
        self.totals.ledger[class as usize].fired += 1;
        self.changes.any = true;
        let is_settled = |pin: &Pin| !pin.unstored && pin.asked.is_none() && pin.pending.is_empty();
        // A stored trace gets a revision to list any trigger but a related one.
        if cause.related_to.is_some()
            && matches!(self.ending(hash), Some(Ending::Stored(stored)) if class <= stored)
            && self.pins.get(hash).is_none_or(is_settled)
        {
            self.totals.ledger[class as usize].merged += 1;
            return;
        }
        if self.sheds(trace, hash, class, &cause) {
            self.keep_unpinned(trace, class, unix_us, &cause);
            return self.refuse(trace, class, RefusalReason::Overload, 1);
        }
        let rank = cause.rank(class);
        let most = if cause.related_to.is_none() { MOST_PENDING } else { MOST_PENDING_RELATED };
        if self.pins.get(hash).is_some_and(|pin| pin.pending.len() >= most) && self.repeat(trace, hash, rank) {
            return;
        }
        let may_repeat_a_secret = !self.judge.redactor().is_empty() && cause.related_to.is_none();
        let growth = if may_repeat_a_secret { Redactor::MOST_CAUSE_GROWTH } else { 0 };
        if !self.pin(trace, hash, rank, Pin::trigger_charge(&cause) + growth) {
            if !self.repeat(trace, hash, rank) {
                self.refuse(trace, class, RefusalReason::PinSpace, 1);
                self.keep_unpinned(trace, class, unix_us, &cause);
            }
            return;
        }
        let pin = self.pins.get_mut(hash).expect("it was just pinned");
        if may_repeat_a_secret {
            pin.learn_hidden_values(&self.judge, &self.templates, &self.sources, &mut self.pool);
            pin.redactor.iter().for_each(|own| own.redactor.conceal_cause(&mut cause, message));
        }
        let pending = Pending {
            sequence,
            class,
            unix_us,
            since_ms: self.now.ms,
            repeats: 0,
            settled: 0,
            cause,
            offered: false,
            covered: 0,
        };
        pin.pending.reserve_exact(1);
        pin.pending.push(pending);
        pin.ending = false;
        self.pins.changed(hash);
    }

    /// Counts a trigger with the trace's last pending one of its rank, which takes no room. Returns whether there is one.
    fn repeat(&mut self, trace: TraceId, hash: u64, rank: Rank) -> bool {
        let pin = self.pins.get_mut(hash).filter(|pin| pin.trace == trace);
        let last = pin.and_then(|pin| pin.pending.iter_mut().rfind(|it| it.cause.rank(it.class) == rank));
        let Some(last) = last.filter(|last| self.totals.former_epoch(last.sequence).is_none()) else { return false };
        last.repeats += 1;
        self.pins.changed(hash);
        true
    }

    pub(super) fn refuse(&mut self, trace: TraceId, class: Class, reason: RefusalReason, count: u32) {
        self.totals.ledger[class as usize].refused[reason as usize] += u64::from(count);
        self.changes.any = true;
        self.list_refusal(RefusedTriggers { trace, class, reason, count });
    }

    /// A trigger of an earlier epoch counts there, as lost with it. Only its trace is named here.
    fn refuse_pending(&mut self, trace: TraceId, pending: &Pending, reason: RefusalReason) {
        self.keep_refused(trace, pending);
        if pending.unsettled() > 0 {
            let is_own = self.totals.former_epoch(pending.sequence).is_none();
            self.refuse(trace, pending.class, reason, if is_own { pending.unsettled() } else { 0 });
        }
    }

    /// Turns the pins that lost their room into refusals.
    pub(super) fn refuse_given_up(&mut self) {
        while let Some((hash, mut pin)) = self.pins.given_up.pop_last() {
            self.reports.pins_given_up += 1;
            for pending in &pin.pending {
                self.refuse_pending(pin.trace, pending, RefusalReason::PinSpace);
            }
            if let Some(asked) = pin.asked.filter(|_| pin.pending.is_empty()) {
                self.refuse(pin.trace, asked.class, RefusalReason::PinSpace, 0);
            }
            let subscribers = pin.subscriptions.iter().map(|subscription| subscription.link);
            for link in subscribers.chain(pin.held.map(|(link, _)| link)) {
                self.links[usize::from(link)].out.push(ToCoordinator::GaveUp { trace: pin.trace, rank: pin.rank });
            }
            self.links.detach(&mut pin);
            let is_watched = self.ending(hash).is_some() || self.was_called(hash);
            // A revision that calls a visit running is owed its end, however long after the watch that comes.
            let may_be_stored = !pin.ending && (pin.may_have_revision || self.ending(hash).is_some());
            if pin.unstored && pin.held.is_none() && is_watched || may_be_stored && self.visits.is_running(pin.trace) {
                self.put_off_pin(hash, &pin);
            }
            self.doubt_ending(hash);
        }
    }

    pub(super) fn note_covered(&mut self, trace: TraceId, covered: &[(TriggerId, u32)]) {
        let pin = self.pins.get_mut(self.settings.key.hash(trace)).filter(|pin| pin.trace == trace);
        for pending in pin.into_iter().flat_map(|pin| &mut pin.pending) {
            let id = self.totals.trigger_id(self.host, self.pool.epoch, pending.sequence);
            let counts = covered.iter().filter(|(covered, _)| *covered == id);
            pending.covered = counts.map(|&(_, count)| count).fold(pending.covered, u32::max);
        }
    }

    pub(super) fn release(&mut self, link: usize, trace: TraceId, ticket: Option<Ticket>, outcome: Outcome) {
        let (hash, now_ms) = (self.settings.key.hash(trace), self.now.ms);
        if self.visits.untracked > 0 {
            self.adopt_untracked(trace, hash);
        }
        let subscribed = self.pins.get(hash).and_then(|pin| Some(pin.subscriptions[pin.subscription(link)?].ticket));
        let ticket = ticket.or(subscribed.filter(|&ticket| ticket == Subscription::QUEUED));
        // A roll call shows that the trace was admitted for another trigger, unless this refuses that collection. An
        // ask does too: a coordinator that has vanished since may have sealed the trace. A collection that has taken
        // nothing was refused before its turn, so the roll was called by another, perhaps before a restart.
        let has_taken_nothing =
            |pin: &Pin| pin.subscription(link).is_none_or(|place| pin.subscriptions[place].sent == 0);
        let may_be_stored = matches!(outcome, Outcome::Refused { .. })
            && match self.ending(hash) {
                Some(ending) => ending != Ending::Closed,
                None if self.pins.get(hash).is_some_and(|pin| pin.may_have_revision) => true,
                None if self.was_called_by_another(hash, link) => true,
                None if self.was_called(hash) => ticket.is_none() || self.pins.get(hash).is_some_and(has_taken_nothing),
                None => ticket.is_none() && self.pins.get(hash).is_some_and(|pin| pin.asked.is_some()),
            };
        let Some(pin) = self.pins.get_mut(hash).filter(|pin| pin.trace == trace) else { return };
        let place = pin.subscription(link).filter(|&place| Some(pin.subscriptions[place].ticket) == ticket);
        if ticket.is_some() && place.is_none() {
            return;
        }
        let ended = place.map(|place| pin.subscriptions.remove(place));
        self.links[link].outstanding -= usize::from(ended.is_some());
        let other = self.links.live_subscriber(pin);
        // What is still pending waits for the other subscriber's release, and is otherwise offered afresh.
        let waits_for = other.map(|link| Offered { link, at_ms: now_ms, repeats: 0, answered: true });
        let was_late = pin.pending.is_empty() && pin.asked.is_none();
        pin.quiet_ms = now_ms;
        pin.has_outcome |= matches!(outcome, Outcome::Stored { .. } | Outcome::Refused { .. });
        if !matches!(outcome, Outcome::Stored { .. }) {
            pin.late_loss.forget_offer(link);
        }
        match outcome {
            Outcome::Stored { class, by, taken } => {
                if let Some(ended) = &ended {
                    pin.settle_late_work(ended, taken, &self.pool.log);
                    pin.note_stored(ended.place_after(taken), self.visits.is_running(trace), &mut self.pool);
                }
                (pin.asked, pin.held, pin.denials, pin.ending) = (None, None, 0, false);
                (pin.may_have_revision, pin.is_late_origin) = (true, false);
                // A coordinator that took nothing must not be offered the same again at once.
                pin.hold_ms = if taken == 0 && (was_late || ended.is_some()) { now_ms + LATER_RETRY_MS } else { 0 };
                // The revision may have been sealed before it heard of an eviction.
                let unstored = pin.unstored || pin.evicted;
                // No coordinator has heard of a trigger that has just fired. One that is in no revision stays to be
                // offered, since its coordinator may stop before the next.
                let is_related = |pending: &Pending| pending.cause.related_to.is_some();
                let settled = pin.pending.iter_mut().filter(|it| it.class <= class && (it.offered || is_related(it)));
                settled.for_each(|pending| self.totals.settle(pending, self.host, self.pool.epoch, by));
                let has_covered = pin.pending.iter().any(|pending| pending.covered > 0);
                pin.pending.retain_mut(|it| {
                    std::mem::take(&mut it.covered) <= it.repeats && !is_related(it) || it.unsettled() > 0
                });
                // A store that has no room for it is not asked again at once.
                let must_wait =
                    taken == 0 && !has_covered && pin.pending.iter().any(|pending| pending.unsettled() == 0);
                let standing = Offered { link: link as u16, at_ms: now_ms, repeats: 0, answered: false };
                self.links.set_offered(pin, must_wait.then_some(standing), now_ms);
                // What was put off before this stream is now stored, or the pin answers for it.
                if let Some(put_off) = self.pins.put_off.get_mut(&hash).filter(|_| taken > 0) {
                    put_off.unstored_at_ms = None;
                }
                self.note_ending(hash, if unstored { Ending::Unsure } else { Ending::Stored(class) });
            }
            Outcome::Closed => {
                (pin.asked, pin.unstored) = (None, false);
                for mut pending in pin.pending.drain(..) {
                    self.totals.settle(&mut pending, self.host, self.pool.epoch, None);
                }
                self.note_ending(hash, Ending::Closed);
                self.end_pin(hash);
            }
            // Without a ticket it answers an offer, and this link's own subscription goes on too.
            Outcome::Refused { class, .. } if other.is_some() => {
                if pin.pending.iter().all(|pending| pending.class <= class) {
                    pin.pending.iter_mut().for_each(|pending| pending.offered = true);
                    self.links.set_offered(pin, waits_for, now_ms);
                } else {
                    self.links.set_offered(pin, None, now_ms);
                }
            }
            Outcome::Refused { class, reason } => {
                let (refused, rest): (Vec<_>, Vec<_>) =
                    pin.pending.drain(..).partition(|pending| pending.class <= class);
                pin.pending = rest;
                let is_over = pin.pending.is_empty();
                // The trigger is refused, but the stored trace is still owed its late work. A refusal of that
                // work itself is final. A collection that took no byte was still waiting its turn for a trigger, which
                // another coordinator may have settled since.
                let is_trigger = ended.is_none_or(|ended| ended.sent == 0) || !refused.is_empty();
                let is_owed = is_trigger && may_be_stored && (pin.unstored || self.visits.is_running(trace));
                pin.hold_ms = if is_over && is_owed { now_ms + LATER_RETRY_MS } else { pin.hold_ms };
                pin.asked = None;
                // The offer of a higher class still stands there. Another coordinator might refuse what that one stores.
                let stands = |offered: Offered| usize::from(offered.link) == link && !offered.answered;
                if is_over || ticket.is_some() || !pin.offered.is_some_and(stands) {
                    self.links.set_offered(pin, None, now_ms);
                }
                for pending in refused {
                    self.refuse_pending(trace, &pending, reason);
                }
                if is_over && !is_owed {
                    self.doubt_ending(hash);
                    self.end_pin(hash);
                }
            }
            Outcome::Unflagged | Outcome::Later => {
                if ended.is_some() && other.is_none() {
                    pin.asked = None;
                }
                // The offer stands as one with no answer, so a trigger that cannot be stored now is not repeated at once.
                if let Some(offered) =
                    pin.offered.filter(|offered| usize::from(offered.link) == link && offered.answered)
                    && ended.is_some_and(|ended| ended.sent > 0)
                {
                    self.links.set_offered(pin, Some(Offered { at_ms: now_ms, answered: false, ..offered }), now_ms);
                }
                if pin.pending.is_empty() && pin.asked.is_none() {
                    self.links.set_offered(pin, None, now_ms);
                    let unflagged = outcome == Outcome::Unflagged;
                    pin.hold_ms = now_ms + if unflagged { UNFLAGGED_RETRY_MS << pin.denials } else { LATER_RETRY_MS };
                    if unflagged && pin.denials < UNFLAGGED_RETRIES {
                        pin.denials += 1;
                    } else if unflagged {
                        self.doubt_ending(hash);
                        self.end_pin(hash);
                    }
                }
            }
        }
        self.pins.changed(hash);
    }

    /// Ends a pin that has no trigger left, or lets it end with its last subscription.
    ///
    /// A silent subscriber may wake and go on with its stream, so the pin stays for as long as that link does.
    pub(super) fn end_pin(&mut self, hash: u64) {
        let Some(pin) = self.pins.get_mut(hash) else { return };
        self.links.set_offered(pin, None, self.now.ms);
        if pin.subscriptions.is_empty() {
            self.pins.remove(hash);
        } else {
            pin.ending = true;
        }
    }
}
