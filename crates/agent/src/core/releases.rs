//! What a coordinator's release does to a pin and its triggers.

use backtrail_model::{Class, RefusalReason, Ticket, TraceId, TriggerId};
use backtrail_wire::link::Outcome;

use super::Agent;
use super::backoff::FULL_RETRY_MS;
use super::pin::{Offered, Pending, Subscription};
use super::triggers::{LATER_RETRY_MS, UNFLAGGED_RETRIES};
use super::watch::Ending;

const UNFLAGGED_RETRY_MS: u64 = 1_000;

/// A release that has found its pin.
struct Release {
    hash: u64,
    link: usize,
    /// The subscription that it has ended. `None` if it only answers an offer.
    ended: Option<Subscription>,
    /// A live link that still subscribes. It is the release's own if that only answers an offer.
    subscriber: Option<u16>,
}

impl Release {
    /// If not, the coordinator had not begun to collect the trace.
    fn has_taken_records(&self) -> bool {
        self.ended.as_ref().is_some_and(|ended| ended.sent > 0)
    }
}

impl Agent {
    pub(super) fn release(&mut self, link: usize, trace: TraceId, ticket: Option<Ticket>, outcome: Outcome) {
        let hash = self.settings.key.hash(trace);
        if self.visits.untracked > 0 {
            self.adopt_untracked(trace, hash);
        }
        let Some(pin) = self.pins.get_mut(hash).filter(|pin| pin.trace == trace) else { return };
        let is_meant = |&place: &usize| pin.subscriptions[place].ticket == ticket.unwrap_or(Subscription::QUEUED);
        let ended = pin.subscription(link).filter(is_meant).map(|place| pin.subscriptions.remove(place));
        if ticket.is_some() && ended.is_none() {
            return;
        }
        self.links[link].outstanding -= usize::from(ended.is_some());
        pin.informed.clear();
        if pin.late.released_ms.is_some() || matches!(outcome, Outcome::Stored { .. } | Outcome::Refused { .. }) {
            pin.late.released_ms = Some(self.now.ms);
        }
        if !matches!(outcome, Outcome::Stored { .. }) {
            pin.revisions.late_loss.forget_offer(link);
        }
        let release = Release { hash, link, ended, subscriber: self.links.live_subscriber(pin) };
        match (outcome, release.subscriber) {
            (Outcome::Stored { class, by, taken }, _) => self.take_stored(&release, class, by, taken),
            (Outcome::Closed, _) => self.take_closed(hash),
            (Outcome::Refused { class, .. }, Some(subscriber)) => self.leave_to(subscriber, hash, class),
            (Outcome::Refused { class, reason }, None) => self.take_refused(&release, class, reason),
            (Outcome::Unflagged | Outcome::Later, _) => self.take_put_aside(&release, outcome == Outcome::Unflagged),
        }
        self.pins.changed(hash);
    }

    fn take_stored(
        &mut self,
        &Release { hash, link, ref ended, .. }: &Release,
        class: Class,
        by: Option<TriggerId>,
        taken: u64,
    ) {
        let (pin, now_ms) = (self.pins.get_mut(hash).expect("a release has a pin"), self.now.ms);
        if let Some(ended) = ended {
            pin.settle_late_work(ended, taken, &self.pool.log);
            let is_running = self.visits.is_running(pin.trace);
            pin.note_stored(ended.place_after(taken), is_running, &mut self.pool);
            // A visit that began after the ask may also have begun after the seal.
            let asked = pin.asked.filter(|_| is_running && taken > 0);
            pin.revisions.shows_running = asked.is_some_and(|it| self.visits.has_run_since(pin.trace, it.since_ms));
        }
        // A coordinator that took nothing must not be offered the same again at once.
        let has_taken_nothing = taken == 0 && (pin.is_late_work() || ended.is_some());
        pin.late.not_before_ms = if has_taken_nothing { now_ms + LATER_RETRY_MS } else { 0 };
        (pin.late.denials, pin.late.is_origin, pin.revisions.may_exist) = (0, false, true);
        (pin.asked, pin.held, pin.ending) = (None, None, false);
        // No coordinator has heard of a trigger that has just fired. One that is in no revision stays to be offered, since
        // its coordinator may stop before the next.
        let is_related = |pending: &Pending| pending.cause.related_to.is_some();
        let settled = pin.pending.iter_mut().filter(|it| it.class <= class && (it.offered || is_related(it)));
        settled.for_each(|pending| self.totals.settle(pending, self.host, self.pool.epoch, by));
        let has_covered = pin.pending.iter().any(|pending| pending.covered > 0);
        pin.pending
            .retain_mut(|it| std::mem::take(&mut it.covered) <= it.repeats && !is_related(it) || it.unsettled() > 0);
        // A store that has no room to list a trigger is not asked again at once.
        let must_wait = taken == 0 && !has_covered && pin.pending.iter().any(|pending| pending.unsettled() == 0);
        let standing = Offered { link: link as u16, at_ms: now_ms, repeats: 0, moves: 0, answered: false };
        self.links.set_offered(pin, must_wait.then_some(standing), now_ms);
        if ended.is_some() && pin.pending.is_empty() && !pin.revisions.unstored && !pin.records.evicted {
            self.links.call_spare(pin, None);
        }
        // The revision may have been sealed before it heard of an eviction.
        let ending = if pin.revisions.unstored || pin.records.evicted { Ending::Unsure } else { Ending::Stored(class) };
        // What was put off before this stream is now stored, or the pin answers for it.
        if let Some(put_off) = self.pins.put_off.get_mut(&hash).filter(|_| taken > 0) {
            put_off.unstored_at_ms = None;
        }
        self.note_ending(hash, ending);
    }

    fn take_closed(&mut self, hash: u64) {
        let pin = self.pins.get_mut(hash).expect("a release has a pin");
        (pin.asked, pin.revisions.unstored, pin.revisions.may_exist) = (None, false, false);
        for mut pending in pin.pending.drain(..) {
            self.totals.settle(&mut pending, self.host, self.pool.epoch, None);
        }
        self.note_ending(hash, Ending::Closed);
        self.end_pin(hash);
    }

    /// Refused triggers wait for the release of a subscriber, which may store them. A higher one is offered afresh.
    fn leave_to(&mut self, subscriber: u16, hash: u64, refused: Class) {
        let pin = self.pins.get_mut(hash).expect("a release has a pin");
        let waits = pin.pending.iter().all(|pending| pending.class <= refused);
        pin.pending.iter_mut().for_each(|pending| pending.offered |= waits);
        let standing = Offered { link: subscriber, at_ms: self.now.ms, repeats: 0, moves: 0, answered: true };
        self.links.set_offered(pin, waits.then_some(standing), self.now.ms);
    }

    fn take_refused(&mut self, release: &Release, class: Class, reason: RefusalReason) {
        let (&Release { hash, link, .. }, now_ms) = (release, self.now.ms);
        // A coordinator that has called the roll may be about to ask. The refused one called none unless it took records.
        let was_called_by_another = match release.has_taken_records() {
            true => self.was_called_by_another(hash, link),
            false => self.was_called(hash),
        };
        let pin = self.pins.get_mut(hash).expect("a release has a pin");
        let refused: Vec<_> = pin.pending.extract_if(.., |pending| pending.class <= class).collect();
        let (trace, is_over) = (pin.trace, pin.pending.is_empty());
        pin.revisions.may_exist |= was_called_by_another;
        if is_over {
            pin.late.not_before_ms = now_ms + LATER_RETRY_MS;
        }
        pin.asked = None;
        // The offer of a higher class still stands there. Another coordinator might refuse what that one stores.
        let stands = |offered: Offered| usize::from(offered.link) == link && !offered.answered;
        if is_over || release.ended.is_some() || !pin.offered.is_some_and(stands) {
            self.links.set_offered(pin, None, now_ms);
        }
        refused.iter().for_each(|pending| self.refuse_pending(trace, pending, reason));
        if is_over {
            self.doubt_ending(hash);
            self.end_pin(hash);
        }
    }

    fn take_put_aside(&mut self, release: &Release, is_unflagged: bool) {
        let (pin, now_ms) = (self.pins.get_mut(release.hash).expect("a release has a pin"), self.now.ms);
        if release.ended.is_some() && release.subscriber.is_none() {
            pin.asked = None;
        }
        // The offer now counts as unanswered, so it is repeated only at its retry timer.
        let answered = pin.offered.filter(|offered| usize::from(offered.link) == release.link && offered.answered);
        if let Some(offered) = answered.filter(|_| release.has_taken_records()) {
            self.links.set_offered(pin, Some(Offered { at_ms: now_ms, answered: false, ..offered }), now_ms);
        }
        if !pin.is_late_work() {
            return;
        }
        self.links.set_offered(pin, None, now_ms);
        let is_full = self.links[release.link].is_overloaded(now_ms);
        if !is_unflagged {
            pin.late.not_before_ms = now_ms + if is_full { FULL_RETRY_MS } else { LATER_RETRY_MS };
        } else if pin.late.denials < UNFLAGGED_RETRIES {
            // A full coordinator gets only the last two retries, at their usual times. Each costs it a read of the store.
            let denials = (pin.late.denials + 1).max(if is_full { UNFLAGGED_RETRIES - 1 } else { 0 });
            pin.late.not_before_ms =
                now_ms + (UNFLAGGED_RETRY_MS << denials) - (UNFLAGGED_RETRY_MS << pin.late.denials);
            pin.late.denials = denials;
        } else {
            // A seal that is committed later than this has its trace searched again.
            pin.revisions.may_exist = false;
            self.doubt_ending(release.hash);
            self.end_pin(release.hash);
        }
    }
}
