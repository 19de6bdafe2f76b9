//! Keeping the watch for a host that cannot keep it alone, and noticing when a host has lost late work.
//!
//! A *look* repeats a round to a pool that has answered it, and asks only for what has come since.
//!
//! | the host | gets |
//! | --- | --- |
//! | had no room to watch a round | A look every few seconds, until it has room or the watch ends |
//! | never had room to watch a round, or did not say after its watch that it had kept those that it accepted | A last look, whenever it is back |
//! | has dropped records or lost its pool during a round's watch, or forgotten records that it was not watching for | A [ruling](crate::rulings) that gives the round's traces its doubt |
//! | has not kept all its watches | A look at each round with traces that had no roll call, which it then watches like the rest |
//!
//! A host that will answer no look has [not kept the watch](super::unkept).

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::HostId;
use backtrail_wire::link::RollAnswer;

use super::host::SentRound;
use super::rounds::{ROUND_BYTES, Round};
use super::unkept::Duty;
use super::{Fleet, Host, Rounds};
use crate::ids::HostIndex;
use crate::rulings::{Batch, Loss, Lost};
use crate::time::{Instant, LONG_AGO, Micros, WATCH, millis};

/// With the walk that follows, this stores late work within the 10 s that a trigger has.
const LOOK_EVERY: Micros = millis(4000);
/// The most that one coordinator spends on such looks. A fleet of small pools in a storm gets them less often.
const LOOK_BYTES_PER_S: i64 = 8 << 20;
/// How long after a watch has ended a host may still vouch for it, in its answer to some later round.
pub(super) const TIME_TO_VOUCH: Micros = millis(3000);

/// What one pool has done of the watch.
#[derive(Clone, Debug)]
pub(crate) struct Watching {
    pub(super) looks_unsent: BTreeSet<u64>,
    /// The rounds that it had no room to watch, and when it was last asked about each.
    pub(super) unwatched: BTreeMap<u64, Instant>,
    /// When it last said that of a round.
    pub(super) declined_at: Instant,
    looked_at: Instant,
    /// It has kept every watch that ended before then.
    vouched_at: Instant,
    /// The same, apart from the rounds that it declined. All hosts' tables fill together, so if one declined round voided
    /// their word for the others, a minute's fingerprints would go to the whole fleet again.
    pub(super) kept_accepted_at: Instant,
    /// It may have declined a round before this number that `unwatched` no longer lists.
    unlisted_until: u64,
    /// When the latest call that it has answered was sent, and the last drop that it told of.
    pub(super) answered_at: Instant,
    pub(super) dropped_at_ms: Option<u64>,
    /// The traces of the rounds before this number have been given the doubt of a drop, where they need it.
    doubted_until: u64,
    /// It has been sent the traces that the rounds before this number only watch.
    named_until: u64,
    /// The seals of the rounds before this number were made without waiting for this pool, so none has a gap for its silence.
    pub(super) unawaited_until: u64,
    /// It may hold late work of the rounds from this one on, which is not stored yet.
    pub(super) unstored_from: Option<u64>,
    /// The host's duty when it was last [reviewed](Rounds::review_duty).
    pub(super) duty: Duty,
}

impl Default for Watching {
    fn default() -> Self {
        Self {
            looks_unsent: BTreeSet::new(),
            unwatched: BTreeMap::new(),
            declined_at: LONG_AGO,
            looked_at: LONG_AGO,
            vouched_at: LONG_AGO,
            kept_accepted_at: LONG_AGO,
            unlisted_until: 0,
            answered_at: LONG_AGO,
            dropped_at_ms: None,
            doubted_until: 0,
            named_until: 0,
            unawaited_until: 0,
            unstored_from: None,
            duty: Duty::Present,
        }
    }
}

impl Watching {
    /// The time from which a look at the round asks.
    pub(super) fn look_since(&self, number: u64, round: &Round) -> Instant {
        self.unwatched.get(&number).copied().unwrap_or(round.watched_since)
    }

    fn is_owed_last_look(&self, number: u64, ended_at: Instant) -> bool {
        let vouched_at = if number < self.unlisted_until { self.vouched_at } else { self.kept_accepted_at };
        vouched_at < ended_at || self.unwatched.contains_key(&number)
    }

    pub(super) fn forget_before(&mut self, number: u64) {
        self.looks_unsent = self.looks_unsent.split_off(&number);
        self.unwatched = self.unwatched.split_off(&number);
    }

    pub(super) fn oldest_round(&self) -> Option<u64> {
        self.looks_unsent.first().into_iter().chain(self.unwatched.keys().next()).copied().min()
    }
}

impl Rounds {
    /// Queues a last look at each round whose watch has ended, for each host that has not vouched for it.
    pub(super) fn end_watches(&mut self, fleet: &mut Fleet, now: Instant) {
        let from = self.watched_from.max(self.first);
        let end = |number: u64| Some((number, self.get(number)?.asked_at + WATCH));
        let ended: Vec<(u64, Instant)> =
            (from..).map_while(end).take_while(|(_, end)| now - *end > TIME_TO_VOUCH).collect();
        self.watched_from = from + ended.len() as u64;
        for index in fleet.indices().into_iter().filter(|_| !ended.is_empty()) {
            let Host { watching, overlooked_at, departure: None, .. } = &mut fleet[index] else { continue };
            for &(number, end) in &ended {
                let is_owed = watching.is_owed_last_look(number, end) || *overlooked_at >= Some(end - WATCH);
                watching.looks_unsent.extend(is_owed.then_some(number));
            }
            self.catch_up(fleet, index, now);
        }
    }

    /// Repeats the rounds that hosts had no room to watch, first to the host that has waited longest.
    pub(super) fn look_again(&mut self, fleet: &mut Fleet, now: Instant) {
        let is_due = |(_, Host { watching, link, .. }): &(HostIndex, &Host)| {
            let is_idle = watching.looks_unsent.is_empty() && link.as_ref().is_some_and(|link| link.rounds.len() < 8);
            is_idle && !watching.unwatched.is_empty() && now - watching.looked_at >= LOOK_EVERY
        };
        let mut due: Vec<_> =
            fleet.iter().filter(is_due).map(|(index, host)| (host.watching.looked_at, index)).collect();
        due.sort_unstable();
        for (_, index) in due {
            if now < self.next_look_at {
                break;
            }
            let watching = &mut fleet[index].watching;
            watching.looks_unsent.extend(watching.unwatched.keys());
            watching.looked_at = now;
            let rounds = watching.unwatched.keys().filter_map(|&number| self.get(number));
            let bytes: usize = rounds.map(|round| ROUND_BYTES + round.fingerprint_bytes()).sum();
            let takes = bytes as i64 * millis(1000) / LOOK_BYTES_PER_S;
            self.next_look_at = self.next_look_at.max(now - LOOK_EVERY / 8) + takes;
            self.catch_up(fleet, index, now);
        }
    }

    /// Whether some host keeps an ended watch open for its late work, and no round has lately asked it whether that is stored.
    pub(super) fn awaits_late_work(&self, fleet: &Fleet, now: Instant) -> bool {
        let is_open = |host: &Host| host.watching.unstored_from.is_some_and(|from| from < self.watched_from);
        self.log.iter().next_back().is_some_and(|last| now - last.asked_at >= LOOK_EVERY)
            && fleet.iter().any(|(_, host)| is_open(host) && host.is_heard(now))
    }

    /// Takes what an answer says of the host's watch.
    pub(super) fn note_watch(&mut self, host: &mut Host, sent: SentRound, answer: &RollAnswer, now: Instant) {
        let pool_lost_at = host.crashed_at(now);
        let Host { watching, clock, id, info, link, unstored_at, overlooked_at, .. } = host;
        // An agent that has restarted has forgotten the late work that it had put off, whose watches may have ended.
        let is_new_link = link.as_ref().is_some_and(|link| link.opened_at >= watching.answered_at);
        if let Some(from) =
            watching.unstored_from.filter(|_| is_new_link && *overlooked_at > Some(watching.answered_at))
        {
            watching.looks_unsent.extend(from.max(self.first)..self.watched_from);
        }
        watching.unstored_from = unstored_at.map(|at| self.first_asked_after(at - WATCH));
        let loss = |lost, at| Loss { host: info.name.clone(), lost, at };
        if answer.has_kept_watches {
            watching.vouched_at = sent.at;
        }
        if answer.has_kept_accepted_watches {
            watching.kept_accepted_at = sent.at;
        }
        if answer.watch_ms == 0 {
            watching.declined_at = now;
        }
        let was_unwatched = watching.unwatched.remove(&sent.number).is_some() || sent.look_since.is_none();
        if let Some(round) = self.get(sent.number) {
            // An agent of 0.7.0 says only whether it has overlooked anything in the last watch's time.
            let was_unwatched =
                was_unwatched || !answer.has_kept_accepted_watches || *overlooked_at >= Some(round.watched_since);
            let forgot_at = answer.losses.forgot_at_ms.map(|at_ms| clock.latest(at_ms, now).instant());
            if let Some(at) = forgot_at.filter(|&at| was_unwatched && at >= sent.look_since.unwrap_or(round.asked_at)) {
                self.doubt(self.with_closing_rounds(sent.number), *id, &loss(Lost::Forgotten, at));
                watching.unlisted_until = watching.unlisted_until.max(sent.number + 1);
            } else if answer.watch_ms == 0 && sent.number >= self.watched_from {
                // A host's first look comes a whole interval after the first round that it declines.
                watching.looked_at =
                    if watching.unwatched.is_empty() && sent.look_since.is_none() { now } else { watching.looked_at };
                watching.unwatched.entry(sent.number).or_insert(sent.at);
            }
        }
        // A trace that had no roll call is watched only by its hosts' memory of what is stored.
        if !answer.has_kept_watches && sent.look_since.is_none() {
            // Missed rounds are answered newest first, and each answer has just cleared its own round.
            for number in (watching.named_until.max(self.watched_from)..sent.number).chain([sent.number]) {
                let round = self.get(number).filter(|round| !round.unasked.is_empty());
                watching.unwatched.extend(round.map(|round| (number, round.watched_since)));
            }
            watching.named_until = watching.named_until.max(sent.number + 1);
        }
        // A new pool is sent every round that the last one had not vouched for.
        if sent.look_since.is_none()
            && let Some(at) = pool_lost_at.filter(|&at| self.get(sent.number).is_some_and(|it| at > it.watched_since))
        {
            self.doubt([sent.number], *id, &loss(Lost::Pool, at));
        }
        // The drop came after the last answer. Its records name no trace, so they may be of any that was watched then.
        if let Some(at_ms) = answer.losses.dropped_at_ms.filter(|&at_ms| Some(at_ms) != watching.dropped_at_ms) {
            let dropped_at = clock.latest(at_ms, now).instant();
            let from = self.first_asked_after(watching.answered_at - WATCH).max(watching.doubted_until);
            watching.doubted_until = self.first_watched_after(dropped_at).max(watching.doubted_until);
            self.doubt(from..watching.doubted_until, *id, &loss(Lost::Dropped, dropped_at));
        }
        (watching.answered_at, watching.dropped_at_ms) = (sent.at, answer.losses.dropped_at_ms);
    }

    /// Gives the traces of these rounds the doubt of a loss that came during their watch.
    pub(super) fn doubt(&mut self, numbers: impl IntoIterator<Item = u64>, host: HostId, loss: &Loss) {
        for number in numbers {
            let Some(round) = number.checked_sub(self.first).and_then(|place| self.log.get(place as usize)) else {
                continue;
            };
            self.rulings.unfiled.note_loss(number, host);
            // Where the host has yet to answer, the round's seals have its silence or will have its loss.
            let is_awaited = round.tally.as_ref().is_some_and(|tally| tally.awaits(host));
            if round.asked_at <= loss.at && !is_awaited {
                let batch = Batch { sealer: self.sealer, number, asked_at: round.asked_at };
                self.rulings.doubt(batch, loss, round.traces.iter().flatten().copied());
            }
        }
    }
}
