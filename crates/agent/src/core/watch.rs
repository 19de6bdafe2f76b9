//! The traces whose later records must be reported: those that were stored lately, and those that roll calls named.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use backtrail_model::record::next_unparsed;
use backtrail_model::{Class, Fingerprint, Rank, TraceId};
use backtrail_wire::link::{HORIZON_MS, WATCH_EXTRA_MS};

use super::Agent;
use super::links::Link;
use super::pin::{Pin, Subscription};
use super::triggers::LATER_RETRY_MS;
use crate::pool::Pool;
use crate::pool::chains::fingerprint;
use crate::pool::log::Log;

/// A watch outlasts its stated end by this much where there is room, to cover records that waited in a ring and a last look.
const WATCH_SLACK_MS: u64 = 10_000;

/// The traces of a batch that may be watched, in order, or `None` for all. Taking records in begins no watch.
pub struct MaybeWatched(Option<Vec<Fingerprint>>);

impl MaybeWatched {
    #[inline]
    pub fn has(&self, hash: u64) -> bool {
        self.0.as_ref().is_none_or(|found| found.binary_search(&fingerprint(hash)).is_ok())
    }
}

/// Late work that has no pin.
#[derive(Clone, Copy, Debug)]
pub struct PutOff {
    trace: TraceId,
    since_ms: u64,
    /// When a record came that no revision has, if that is known.
    pub unstored_at_ms: Option<u64>,
    /// Such a record has been evicted.
    pub is_lost: bool,
}

/// Whether a pin's trace has lost late work that no revision yet tells of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LateLoss {
    #[default]
    None,
    Untold,
    /// An offer on this link has said so.
    Told(u16),
}

impl LateLoss {
    /// The link's coordinator has kept no offer from this host, so its next revision need not tell of the loss.
    pub fn forget_offer(&mut self, link: usize) {
        if *self == Self::Told(link as u16) {
            *self = Self::Untold;
        }
    }
}

impl Pin {
    /// A revision has the first `taken` bytes of a stream that has ended.
    pub fn settle_late_work(&mut self, ended: &Subscription, taken: u64, log: &Log) {
        if ![LateLoss::None, LateLoss::Told(ended.link)].contains(&self.revisions.late_loss) {
            return;
        }
        self.revisions.late_loss = LateLoss::None;
        self.revisions.unstored &= ended.caught_up != self.records.version || taken < ended.sent;
        if !self.revisions.unstored {
            self.revisions.unstored_at_ms = None;
        } else if taken > 0 {
            // The revision lacks the parts that the stream did not reach, and the end of the last part.
            let unreached = self.records.parts.iter().skip(ended.part as usize + 1).chain(self.records.parts.last());
            self.revisions.unstored_at_ms = unreached.filter_map(|part| Some(log.extent_last_ms(part.extent?))).min();
        }
    }
}

/// What is known of a trace whose pin has ended. It takes the place of the low bits of its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A revision of this class has every record that came here.
    Stored(Class),
    /// It is watched, but this host may hold records that no revision has.
    Unsure,
    /// It takes no more revisions.
    Closed,
}

impl Ending {
    pub fn is_stored(self) -> bool {
        self != Self::Closed
    }
}

const ENDINGS: [Ending; 5] = [
    Ending::Stored(Class::Slow),
    Ending::Stored(Class::Error),
    Ending::Stored(Class::Manual),
    Ending::Unsure,
    Ending::Closed,
];
const ENDING_BITS: u64 = 7;
/// Below a watched fingerprint lies a byte that names the coordinator which called the roll.
const CALLER_SHIFT: u32 = 16;
/// As many as the pool has traces, at about 500 bytes each.
const POOL_BYTES_FOR_EACH_UNPINNED: usize = 512;

impl Agent {
    /// A revision may have stated its watch before this host could tell of a shorter horizon.
    pub(super) fn watch_ms(&self) -> u64 {
        self.settings.horizon_ms.max(HORIZON_MS) + WATCH_EXTRA_MS
    }

    pub(super) fn note_ending(&mut self, hash: u64, ending: Ending) {
        let code = ENDINGS.iter().position(|&listed| listed == ending).expect("every ending is listed") as u64;
        // A trace that had no roll call is watched only by its ending.
        let ended_ms = self.now.ms.saturating_sub(self.watch_ms());
        if !self.pool.stored.make_room(&mut self.pool.memory, 1, ended_ms) {
            self.need_last_looks();
        }
        self.pool.stored.extend(&mut self.pool.memory, [hash & !ENDING_BITS | code], self.now.ms);
    }

    #[inline]
    pub(super) fn ending(&self, hash: u64) -> Option<Ending> {
        let mut entries = self.pool.stored.matches(&self.pool.memory, fingerprint(hash));
        let newest = entries.find(|entry| (entry ^ hash) & !ENDING_BITS == 0)?;
        ENDINGS.get((newest & ENDING_BITS) as usize).copied()
    }

    /// The host has records of the trace that may never be stored, so a further trigger must not merge here.
    pub(super) fn doubt_ending(&mut self, hash: u64) {
        if let Some(Ending::Stored(_)) = self.ending(hash) {
            self.note_ending(hash, Ending::Unsure);
        }
    }

    /// Watches a round's fingerprints for the coordinator on this link, and returns whether it had room. Revisions have stated
    /// the watches that the table holds, so none makes way for a new one. The coordinator repeats the round instead.
    pub(super) fn watch(&mut self, link: usize, batches: &[Vec<Fingerprint>]) -> bool {
        let ended_ms = self.now.ms.saturating_sub(self.watch_ms());
        let Pool { memory, called, callers, .. } = &mut self.pool;
        let has_room = called.make_room(memory, batches.iter().map(Vec::len).sum(), ended_ms);
        let Some(caller) = callers.place(memory, self.links[link].id, ended_ms, self.now.ms).filter(|_| has_room)
        else {
            called.leave_out(memory, self.now.ms);
            self.declined_ms = Some(self.now.ms);
            return false;
        };
        for batch in batches {
            called.extend(memory, batch.iter().map(|one| one.0 << 24 | u64::from(caller) << CALLER_SHIFT), self.now.ms);
        }
        true
    }

    /// Whether every watch of the last horizon has been kept.
    pub(super) fn has_kept_watches(&self) -> bool {
        let unwatched_ms = self.pool.called.forgotten_ms(&self.pool.memory);
        unwatched_ms.is_none_or(|ms| ms + self.watch_ms() <= self.now.ms)
    }

    /// The same, apart from the rounds that it declined.
    pub(super) fn has_kept_accepted_watches(&self) -> bool {
        self.overlooked_ms.is_none_or(|ms| ms + self.watch_ms() <= self.now.ms)
    }

    /// The host may overlook late work of any trace that is watched now, so it vouches for none of them.
    pub(super) fn need_last_looks(&mut self) {
        self.overlooked_ms = Some(self.now.ms);
        self.pool.called.leave_out(&mut self.pool.memory, self.now.ms);
    }

    /// Looks up the traces of all these records together. One at a time, each would miss the cache several times in a row.
    pub(super) fn find_watched(&self, mut records: &[u8]) -> MaybeWatched {
        let Pool { stored, called, .. } = &self.pool;
        if stored.is_small() && called.is_small() {
            return MaybeWatched(None);
        }
        let (mut fingerprints, mut found) = (Vec::with_capacity(256), Vec::new());
        let mut last = TraceId::default();
        while let Some((trace, _)) = next_unparsed(&mut records) {
            if std::mem::replace(&mut last, trace) != trace {
                fingerprints.push(self.settings.key.fingerprint(trace));
            }
        }
        stored.find_candidates(&fingerprints, &mut found);
        called.find_candidates(&fingerprints, &mut found);
        found.sort_unstable();
        MaybeWatched(Some(found))
    }

    #[inline]
    pub(super) fn was_called(&self, hash: u64) -> bool {
        self.pool.called.matches(&self.pool.memory, fingerprint(hash)).next().is_some()
    }

    pub(super) fn is_watched(&self, hash: u64) -> bool {
        self.ending(hash).is_some() || self.was_called(hash)
    }

    /// Whether a coordinator other than this link's has called the roll for the trace.
    pub(super) fn was_called_by_another(&self, hash: u64, link: usize) -> bool {
        let mut calls = self.pool.called.matches(&self.pool.memory, fingerprint(hash));
        calls.any(|call| !is_caller(&self.pool, call, &self.links[link]))
    }

    /// The link to the coordinator that last called the roll for a trace, if it is fit to take an offer. It may be
    /// waiting for this host's work, and need not be the owner: weights change, and API triggers go to any coordinator.
    pub(super) fn roll_caller(&self, hash: u64, trace: TraceId) -> Option<usize> {
        let newest = self.pool.called.matches(&self.pool.memory, fingerprint(hash)).next()?;
        let is_fit = |link: &Link| link.is_live() && !link.draining && !self.links.has_lost(link, trace);
        self.links.iter().position(|link| is_caller(&self.pool, newest, link) && is_fit(link))
    }

    /// Has an alert tell each coordinator that called the roll for the trace of a new record. A subscriber gets one too, since
    /// its piece may come after the next answer. Returns whether any has called the roll.
    #[inline]
    pub(super) fn note_record(&mut self, hash: u64) -> bool {
        let mut was_called = false;
        for call in self.pool.called.matches(&self.pool.memory, fingerprint(hash)) {
            was_called = true;
            let (mut pin, mut is_streamed) = (self.pins.get_mut(hash), false);
            let links = self.links.iter_mut().enumerate();
            for (place, link) in links.filter(|(_, link)| link.up && is_caller(&self.pool, call, link)) {
                link.alerts.insert(fingerprint(hash));
                is_streamed |= pin.as_ref().is_some_and(|pin| pin.subscription(place).is_some());
            }
            // A caller that subscribes tells of the outcome. Any other may have stored the trace without this host.
            pin.iter_mut().for_each(|pin| pin.revisions.may_exist |= !is_streamed);
        }
        was_called
    }

    /// Pins a watched trace for a `Late` offer, as its next record arrives. Returns whether the trace has a pin.
    #[inline]
    pub(super) fn pin_if_watched(&mut self, trace: TraceId, hash: u64) -> bool {
        let was_called = self.note_record(hash);
        if self.pins.get(hash).is_some() {
            return true;
        }
        let class = match self.ending(hash) {
            Some(Ending::Closed) => return false,
            Some(Ending::Stored(class)) => class,
            None if !was_called && !self.pins.put_off.contains_key(&hash) => return false,
            Some(Ending::Unsure) | None => Class::Slow,
        };
        self.unstored_ms.get_or_insert(self.now.ms);
        // Late work never takes the place of a flagged trace that has no revision yet.
        let is_pinned = self.pin(trace, hash, Rank::Slow, 0);
        self.doubt_ending(hash);
        match is_pinned {
            true => {
                self.pins.get_mut(hash).expect("it was just pinned").revisions.may_exist = true;
                self.pins.raise(hash, class.into());
            }
            false => self.put_off(trace, Some(self.now.ms)),
        }
        is_pinned
    }

    /// A record never reached the pool. If its trace may be stored, a revision must say so.
    pub(super) fn note_late_loss(&mut self, hash: u64) {
        let is_watched = self.is_watched(hash);
        // A visit that still runs keeps its pin long after the watch. A subscriber's seal may be on its way already.
        let may_be_stored = |pin: &&mut Pin| is_watched || pin.revisions.may_exist || !pin.subscriptions.is_empty();
        if let Some(pin) = self.pins.get_mut(hash).filter(may_be_stored) {
            (pin.revisions.unstored, pin.revisions.late_loss) = (true, LateLoss::Untold);
            pin.revisions.unstored_at_ms.get_or_insert(self.now.ms);
        } else if let Some(put_off) = self.pins.put_off.get_mut(&hash) {
            put_off.is_lost = true;
        }
    }

    /// Remembers late work that has no pin, to pin what is left of it when there is room.
    pub(super) fn put_off(&mut self, trace: TraceId, unstored_at_ms: Option<u64>) {
        let (hash, most) = (self.settings.key.hash(trace), self.pool.memory.len() / POOL_BYTES_FOR_EACH_UNPINNED);
        if self.pins.put_off.len() >= most && !self.pins.put_off.contains_key(&hash) {
            // Last looks find work that has just come for a watch. Older work has a second share, and past that is lost.
            if unstored_at_ms == Some(self.now.ms) && self.is_watched(hash) {
                return self.need_last_looks();
            }
            if self.pins.put_off.len() >= 2 * most {
                self.totals.dropped_records = self.totals.dropped_records.saturating_add(1);
                self.note_unnamed_loss();
                return self.need_last_looks();
            }
        }
        let new = PutOff { trace, since_ms: self.now.ms, unstored_at_ms, is_lost: false };
        let put_off = self.pins.put_off.entry(hash).or_insert(new);
        put_off.unstored_at_ms = earliest(put_off.unstored_at_ms, unstored_at_ms);
    }

    /// The same for a pin that was given up.
    pub(super) fn put_off_pin(&mut self, hash: u64, pin: &Pin) {
        self.put_off(pin.trace, pin.revisions.unstored_at_ms);
        if let Some(put_off) = self.pins.put_off.get_mut(&hash) {
            put_off.is_lost |= pin.revisions.late_loss != LateLoss::None;
        }
    }

    pub(super) fn retry_late_work(&mut self) {
        let due = self.pins.put_off.iter().filter(|(_, put_off)| self.now.ms >= put_off.since_ms + LATER_RETRY_MS);
        let mut oldest_first = BinaryHeap::from_iter(due.map(|(&hash, it)| Reverse((it.since_ms, hash, it.trace))));
        while let Some(Reverse((_, hash, trace))) = oldest_first.pop() {
            if !self.pin(trace, hash, Rank::Slow, 0) {
                return;
            }
            let put_off = self.pins.put_off.remove(&hash).expect("only a retry ends it");
            let pin = self.pins.get_mut(hash).expect("it was just pinned");
            if put_off.is_lost {
                (pin.records.evicted, pin.revisions.late_loss) = (true, LateLoss::Untold);
            }
            pin.revisions.unstored_at_ms = earliest(put_off.unstored_at_ms, pin.revisions.unstored_at_ms);
            // If it has been evicted meanwhile, the next revision says so.
            pin.revisions.unstored |= pin.records.evicted;
            pin.revisions.may_exist = true;
            self.pins.raise(hash, Rank::Slow);
        }
    }

    /// Coordinators keep a watch open for as long as this host may hold the only sign of its late work.
    pub(super) fn date_late_work(&mut self) {
        let is_late = |(_, pin): &(&u64, &Pin)| {
            pin.is_late_work() || pin.late.is_origin || pin.revisions.unstored_at_ms.is_some()
        };
        let pins = self.pins.all.iter().map(|(hash, pin)| (hash, &**pin)).filter(is_late);
        let pins = pins.filter(|&(&hash, pin)| self.is_owed_to_a_revision(hash, pin));
        let put_off = self.pins.put_off.iter().map(|(&hash, put_off)| (hash, put_off.unstored_at_ms));
        let all = pins.map(|(&hash, pin)| (hash, pin.revisions.unstored_at_ms)).chain(put_off);
        self.unstored_ms = all.filter_map(|(hash, at_ms)| at_ms.or_else(|| self.oldest_record_ms(hash))).min();
    }

    /// Whether a stored trace may lack records of the pin, and have no gap for a visit here that is still running.
    pub(super) fn is_owed_to_a_revision(&self, hash: u64, pin: &Pin) -> bool {
        let has_gap = pin.revisions.shows_running && self.visits.is_running(pin.trace);
        let is_late = pin.revisions.may_exist || (pin.is_late_work() && pin.held.is_none() && !pin.ending);
        pin.revisions.unstored && !has_gap && (is_late || self.is_watched(hash))
    }

    pub(super) fn oldest_record_ms(&self, hash: u64) -> Option<u64> {
        self.pool.log.matches(fingerprint(hash)).map(|(number, _)| self.pool.log.extent_ms(number)).min()
    }

    /// An exporter tells of a span only after its end, however long ago it began. So a host that has one keeps each
    /// watch until a new round needs its room.
    pub(super) fn expire_watches(&mut self) {
        let (long_ago, pool) = (self.now.ms.saturating_sub(self.watch_ms() + WATCH_SLACK_MS), &mut self.pool);
        pool.stored.expire(&mut pool.memory, long_ago);
        if self.totals.loose_ms.is_none() {
            pool.called.expire(&mut pool.memory, long_ago);
        }
    }
}

/// Whether the link's coordinator asked for this watch.
fn is_caller(pool: &Pool, watch: u64, link: &Link) -> bool {
    pool.callers.has(&pool.memory, (watch >> CALLER_SHIFT) as u8, link.id)
}

pub fn earliest(one_ms: Option<u64>, other_ms: Option<u64>) -> Option<u64> {
    one_ms.into_iter().chain(other_ms).min()
}
