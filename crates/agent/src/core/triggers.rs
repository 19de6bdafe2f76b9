//! Triggers and their outcomes. Each is counted as fired once, and later as stored, merged or refused once.
//!
//! A baseline's trigger flags a healthy request, so it is in no class of the ledger. Only the metrics count it.

use backtrail_model::{Cause, Class, Epoch, HostId, Rank, RefusalReason, RefusedTriggers, RuleTag, TraceId, TriggerId};
use backtrail_wire::link::ToCoordinator;

use super::Agent;
use super::pin::{Pending, Pin};
use super::saved::Totals;
use super::watch::Ending;

/// Past this many pending triggers in a pin, a new one shares the outcome of an earlier one of its rank and rule.
/// It is as many as a revision lists. Past twice as many, only a built-in rule is kept apart.
const MOST_PENDING: usize = 32;
/// The same for a related trigger, which no revision has to list.
const MOST_PENDING_RELATED: usize = 8;
/// Another coordinator may be about to seal a trace that its owner calls unflagged, or be waiting for the store. So
/// the offer is repeated this many times, after a wait that doubles.
pub(super) const UNFLAGGED_RETRIES: u8 = 5;
pub const LATER_RETRY_MS: u64 = 2_000;

impl Totals {
    /// Counts a trigger whose trace is stored, unless an earlier epoch than the `present` has counted it.
    pub(super) fn settle(&mut self, pending: &mut Pending, host: HostId, present: Epoch, by: Option<TriggerId>) {
        let id = self.trigger_id(host, present, pending.sequence);
        if id.epoch == present && !pending.cause.is_baseline() {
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
        let class = self.undecided.priority(class, &cause, self.now.ms);
        let (hash, sequence) = (self.settings.key.hash(trace), self.totals.next_trigger);
        self.totals.next_trigger += 1;
        match cause.is_baseline() {
            true => self.reports.baselines_fired += 1,
            false => self.totals.ledger[class as usize].fired += 1,
        }
        self.changes.any = true;
        let is_settled = |pin: &Pin| !pin.revisions.unstored && pin.is_late_work();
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
            return self.refuse_fired(trace, class, &cause, RefusalReason::Overload, 1);
        }
        let rank = cause.rank(class);
        let most = if cause.related_to.is_none() { MOST_PENDING } else { MOST_PENDING_RELATED };
        let pending = self.pins.get(hash).map_or(0, |pin| pin.pending.len());
        let is_apart = pending < 2 * most || RuleTag::of(&cause).is_built_in();
        if pending >= most && self.repeat(trace, hash, rank, Some(&*cause.rule).filter(|_| is_apart)) {
            return;
        }
        let may_repeat_a_secret = !self.judge.redactor().is_empty() && cause.related_to.is_none();
        let charge = Pin::trigger_charge(&cause);
        if !self.pin(trace, hash, rank, charge) {
            if !self.repeat(trace, hash, rank, Some(&cause.rule)) {
                self.refuse_fired(trace, class, &cause, RefusalReason::PinSpace, 1);
                self.keep_unpinned(trace, class, unix_us, &cause);
                self.give_back_expected(trace, hash, rank);
            }
            return;
        }
        let pin = self.pins.get_mut(hash).expect("it was just pinned");
        if may_repeat_a_secret {
            pin.learn_hidden_values(&self.judge, &self.templates, &self.sources, &mut self.pool);
            pin.redactor.iter().for_each(|own| own.redactor.conceal_cause(&mut cause, message));
        }
        // An alias can be longer than the value that it hides. No trigger is refused for that.
        let grown = Pin::trigger_charge(&cause);
        if grown > charge && !self.pin(trace, hash, rank, grown) {
            cause.operation = Default::default();
        }
        let pin = self.pins.get_mut(hash).expect("making room spares it");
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

    /// Ends the pin that only waited for a trigger that has been refused. Such pins can fill the table, and leave no room
    /// for any of their triggers: see [`Agent::expect_triggers`]. One of a higher rank waits for another trigger.
    fn give_back_expected(&mut self, trace: TraceId, hash: u64, rank: Rank) {
        let is_only_expected = |pin: &Pin| pin.ending && pin.held.is_none() && pin.subscriptions.is_empty();
        if self.pins.get(hash).is_some_and(|pin| pin.trace == trace && pin.rank <= rank && is_only_expected(pin)) {
            self.end_pin(hash);
        }
    }

    /// Counts a trigger with the trace's last pending one of its rank and `rule`, which takes no room. Returns whether there is one.
    fn repeat(&mut self, trace: TraceId, hash: u64, rank: Rank, rule: Option<&str>) -> bool {
        let pin = self.pins.get_mut(hash).filter(|pin| pin.trace == trace);
        let is_alike =
            |it: &&mut Pending| it.cause.rank(it.class) == rank && rule.is_none_or(|rule| it.cause.rule == rule);
        let last = pin.and_then(|pin| pin.pending.iter_mut().rfind(is_alike));
        let Some(last) = last.filter(|last| self.totals.former_epoch(last.sequence).is_none()) else { return false };
        last.repeats += 1;
        self.pins.changed(hash);
        true
    }

    fn refuse_fired(&mut self, trace: TraceId, class: Class, cause: &Cause, reason: RefusalReason, count: u32) {
        match cause.is_baseline() {
            true => self.reports.baselines_refused += u64::from(count),
            false => self.refuse(trace, class, reason, count),
        }
    }

    pub(super) fn refuse(&mut self, trace: TraceId, class: Class, reason: RefusalReason, count: u32) {
        self.totals.ledger[class as usize].refused[reason as usize] += u64::from(count);
        self.changes.any = true;
        self.list_refusal(RefusedTriggers { trace, class, reason, count });
    }

    /// A trigger of an earlier epoch counts there, as lost with it. Only its trace is named here.
    pub(super) fn refuse_pending(&mut self, trace: TraceId, pending: &Pending, reason: RefusalReason) {
        self.keep_refused(trace, pending);
        if pending.unsettled() > 0 {
            let is_own = self.totals.former_epoch(pending.sequence).is_none();
            self.refuse_fired(
                trace,
                pending.class,
                &pending.cause,
                reason,
                if is_own { pending.unsettled() } else { 0 },
            );
        }
    }

    /// Turns the pins that lost their room into refusals.
    pub(super) fn refuse_given_up(&mut self) {
        while let Some((hash, mut pin)) = self.pins.given_up.pop_last() {
            self.reports.pins_given_up += 1;
            for pending in &pin.pending {
                self.refuse_pending(pin.trace, pending, RefusalReason::PinSpace);
            }
            if let Some(asked) = pin.asked.filter(|it| pin.pending.is_empty() && !it.trigger.is_baseline()) {
                self.refuse(pin.trace, asked.trigger.class, RefusalReason::PinSpace, 0);
            }
            let subscribers = pin.subscriptions.iter().map(|subscription| subscription.link);
            for link in subscribers.chain(pin.held.map(|hold| hold.link)) {
                self.links[usize::from(link)].out.push(ToCoordinator::GaveUp { trace: pin.trace, rank: pin.rank });
            }
            self.links.detach(&mut pin);
            // A coordinator that has called the roll may seal the trace before it hears of this.
            pin.revisions.may_exist |= pin.revisions.unstored && pin.held.is_none() && self.is_watched(hash);
            if pin.owes_late_work(|| self.visits.is_running(pin.trace)) {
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

    /// Ends a pin that has no trigger left, or lets it end with its last subscription. One that owes late work stays.
    ///
    /// A silent subscriber may wake and go on with its stream, so the pin stays for as long as that link does.
    pub(super) fn end_pin(&mut self, hash: u64) {
        let Some(pin) = self.pins.get_mut(hash) else { return };
        self.links.set_offered(pin, None, self.now.ms);
        if pin.owes_late_work(|| self.visits.is_running(pin.trace)) {
            pin.ending = false;
        } else if pin.subscriptions.is_empty() {
            self.pins.remove(hash);
        } else {
            pin.ending = true;
        }
    }
}
