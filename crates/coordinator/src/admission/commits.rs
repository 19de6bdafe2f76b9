//! The window on the seals that are on their way to the store.
//!
//! A trace's pack is sent an export delay after its pull, so an overload shows here only once seconds of it have been admitted.
//! Seals that wait in this queue can still give way to errors, or be refused. Those that the store's client has cannot.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use backtrail_model::{Attempt, Class, Rank, Seal, Ticket, TraceId, Trigger};
use foldhash::HashMap;
use slab::Slab;

use super::mean::{Rate, follow, seconds};
use super::{Place, Queue};
use crate::time::{DELIVERY, Instant, Micros, millis};

/// Commits are *queued* once even the quickest quarter has taken this long, in so many periods in a row. A stalled shard delays
/// only its own.
const QUEUED: (Micros, u32) = (millis(300), 3);
/// The window holds what is committed in this time: while commits are queued, and otherwise.
const WINDOW: (Micros, Micros) = (millis(1_400), millis(6_000));
/// On a full link the slowest quarter of the commits takes up to one more than so many times as long as the quickest.
const USUAL_SPREAD: f64 = 0.7;
/// It also holds what is committed in so many times a commit that no pack holds up.
const UNQUEUED_COMMITS: i64 = 3;
/// The least window: while this coordinator's link or CPU has a queue, and while only the store can have one. A store may be
/// slow at any load.
const LEAST: (usize, usize) = (400, 8_000);
/// A seal that is unanswered for this long, and for so many usual commits, waits for a shard that has stalled. It must hold up no
/// other shard's.
const STUCK_AFTER: (Micros, i64) = (millis(500), 4);
/// A store that has committed nothing for this long shows no time for a commit.
const IDLE_AFTER: Micros = millis(2_000);
/// The answers of this long replace what is known of a commit's time. Fewer may be those of small packs alone.
const TELLING: Micros = millis(300);
/// The quickest sync of about so many shows how long a commit takes that no pack holds up.
const SYNCS: usize = 4;
/// A seal that has waited this long is late, whatever its place.
const LONGEST_IN_TIME: Micros = millis(3_000);
/// This share of the commits, and one in each period, goes to seals that have waited for too long.
const OUT_OF_TURN: f64 = 0.05;
/// The store is *behind* while it has this much time's seals to commit, and one of them is as old or waits.
const BEHIND_BY: Micros = millis(700);

#[derive(Debug, Default)]
pub(crate) struct Commits {
    waiting: Slab<(Place, Arc<Seal>)>,
    seats: HashMap<Ticket, usize>,
    queue: Queue,
    /// The traces that have lately been offered to a peer too, and when.
    withdrawn: HashMap<TraceId, Instant>,
    /// When each unanswered seal was sent, and how many of them were sent at each recent time.
    sent_at: HashMap<Ticket, Instant>,
    recent: VecDeque<(Instant, usize)>,
    in_window: usize,
    answered: u64,
    rate: Rate,
    /// The same over a longer time, which outlasts a stall.
    steady_per_s: f64,
    /// How long each of this period's has taken, and lately the quartiles.
    samples: Vec<Micros>,
    quick: Micros,
    slow: Micros,
    median: Micros,
    queued_periods: u32,
    /// How many more may leave out of turn in this period.
    out_of_turn: usize,
    pub is_queue_here: bool,
    pub highest_shed: Option<Rank>,
    answered_at: Instant,
    syncs: [Micros; SYNCS],
}

impl Commits {
    pub(crate) fn per_s(&self) -> f64 {
        self.rate.per_s
    }

    /// Zero if the store has committed nothing lately.
    pub(crate) fn median(&self) -> Micros {
        self.median
    }

    pub(crate) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// A store that commits nothing is out, which shows nothing of its rate.
    pub(crate) fn is_out(&self, now: Instant) -> bool {
        now - self.answered_at > BEHIND_BY && self.recent.front().is_some_and(|oldest| now - oldest.0 > BEHIND_BY)
    }

    fn are_queued(&self) -> bool {
        self.queued_periods >= QUEUED.1
    }

    pub(crate) fn is_behind(&self, now: Instant) -> bool {
        let has_old = self.recent.front().is_some_and(|oldest| now - oldest.0 > BEHIND_BY);
        let due = (self.in_window + self.waiting()) as f64;
        self.are_queued()
            && (has_old || self.waiting() > 0)
            && due > self.rate.per_s * seconds(BEHIND_BY)
            && !self.is_out(now)
    }

    /// Slow traces may fill only half of it.
    fn lowest_rank_to_send(&self) -> Option<Rank> {
        // Seals that take far longer than the quickest wait for stalled shards, and not in a queue.
        let spread = (seconds(self.slow) / seconds(self.quick) - USUAL_SPREAD).max(1.0);
        let time = match self.highest_shed {
            _ if !self.are_queued() => WINDOW.1,
            None => Micros((WINDOW.0.0 as f64 * spread) as i64).min(WINDOW.1),
            // Errors then wait as slow traces otherwise do, and need the same short way to be in time.
            Some(Rank::Error) => WINDOW.0 / 2,
            Some(_) => WINDOW.0,
        };
        let least = if self.is_queue_here { LEAST.0 } else { LEAST.1 };
        let unqueued = self.syncs.into_iter().min().unwrap_or_default();
        let window = self.rate.per_s.max(self.steady_per_s) * seconds(time.max(UNQUEUED_COMMITS * unqueued));
        [Rank::Related, Rank::Error].get(2 * self.in_window / (window as usize).max(least)).copied()
    }

    /// Returns the seal if it may leave at once. A correction always may.
    pub(crate) fn push(&mut self, seal: Arc<Seal>, now: Instant) -> Option<Arc<Seal>> {
        if seal.is_correction || (self.waiting.is_empty() && self.lowest_rank_to_send() == Some(Rank::Related)) {
            return Some(self.send(seal, now));
        }
        let trigger = seal.triggers.iter().find(|it| it.class == seal.class && seal.base == 0);
        let kind = trigger.map_or(0, |it| it.cause.kind());
        // Such a seal is needed only if a host has died since it was pulled.
        let is_spare = seal.base == 0 && self.withdrawn.remove(&seal.trace).is_some();
        let (class, kind) = if is_spare { (Class::Slow, Trigger::RELATED) } else { (seal.class, kind) };
        let place = Place { class, kind, since: now };
        let (ticket, seat) = (seal.attempt.ticket, self.waiting.insert((place, seal)));
        self.seats.insert(ticket, seat);
        self.queue.push(place, seat);
        None
    }

    /// The next waiting seal, if the window has room for it.
    pub(crate) fn pop(&mut self, now: Instant) -> Option<Arc<Seal>> {
        let seat = match self.next_out_of_turn(now) {
            Some(seat) => seat,
            None => self.queue.next(self.lowest_rank_to_send()?, now - LONGEST_IN_TIME, false)?,
        };
        let seal = self.remove(seat);
        Some(self.send(seal, now))
    }

    /// A few seals pass the window and every rank. So none waits for ever, and shards that are back show it while others are not.
    fn next_out_of_turn(&mut self, now: Instant) -> Option<usize> {
        let left = self.out_of_turn.checked_sub(1)?;
        let oldest = self.queue.oldest().filter(|&(since, _)| now - since > DELIVERY || self.is_out(now));
        self.out_of_turn = if oldest.is_some() { left } else { 0 };
        oldest.map(|(_, seat)| seat)
    }

    /// Takes out the first revisions, of this rank or lower, that began to wait in that time.
    pub(crate) fn take_overdue(&mut self, highest: Rank, since: Range<Instant>) -> Vec<Attempt> {
        let mut overdue = self.queue.overdue(highest, since);
        overdue.retain(|&seat| self.waiting[seat].1.base == 0 && self.waiting[seat].1.class <= highest.class());
        overdue.into_iter().map(|seat| self.remove(seat).attempt).collect()
    }

    /// Takes out a seal, if it still waits.
    pub(crate) fn take_back(&mut self, ticket: Ticket) -> Option<Attempt> {
        let seat = *self.seats.get(&ticket)?;
        Some(self.remove(seat).attempt)
    }

    fn remove(&mut self, seat: usize) -> Arc<Seal> {
        let (place, seal) = self.waiting.remove(seat);
        self.seats.remove(&seal.attempt.ticket);
        self.queue.remove(place, seat);
        seal
    }

    fn send(&mut self, seal: Arc<Seal>, now: Instant) -> Arc<Seal> {
        self.sent_at.insert(seal.attempt.ticket, now);
        match self.recent.back_mut() {
            Some((at, count)) if *at == now => *count += 1,
            _ => self.recent.push_back((now, 1)),
        }
        self.in_window += 1;
        seal
    }

    pub(crate) fn note_withdrawn(&mut self, trace: TraceId, now: Instant) {
        self.withdrawn.insert(trace, now);
    }

    pub(crate) fn note_sync(&mut self, took: Micros) {
        self.syncs.rotate_left(1);
        self.syncs[0] = took;
    }

    pub(crate) fn note_answer(&mut self, ticket: Ticket, now: Instant) {
        let Some(sent_at) = self.sent_at.remove(&ticket) else { return };
        if let Ok(place) = self.recent.binary_search_by_key(&sent_at, |&(at, _)| at) {
            (self.recent[place].1, self.in_window) = (self.recent[place].1 - 1, self.in_window - 1);
        }
        (self.answered, self.answered_at) = (self.answered + 1, now);
        self.samples.push(now - sent_at);
    }

    pub(crate) fn end_period(&mut self, elapsed: Micros, now: Instant) {
        self.rate.note(self.answered, elapsed);
        follow(&mut self.steady_per_s, self.rate.per_s, elapsed, LONGEST_IN_TIME);
        let weight = (self.samples.len() as f64 / (self.steady_per_s * seconds(TELLING))).min(1.0);
        self.samples.sort_unstable();
        for (time, quarters) in [&mut self.quick, &mut self.median, &mut self.slow].into_iter().zip(1..) {
            let former = if now - self.answered_at < IDLE_AFTER { *time } else { Micros::ZERO };
            let moved = |&sample: &Micros| former + Micros(((sample - former).0 as f64 * weight) as i64);
            *time = self.samples.get(self.samples.len() * quarters / 4).map_or(former, moved);
        }
        if !self.samples.is_empty() {
            // To widen the window while seals wait would send seconds of them at once.
            let is_queued = self.quick > QUEUED.0 || (self.are_queued() && self.waiting() > 0);
            self.queued_periods = if is_queued { self.queued_periods.saturating_add(1) } else { 0 };
        }
        self.samples.clear();
        self.out_of_turn = 1 + (OUT_OF_TURN * self.rate.per_s * seconds(super::PERIOD)) as usize;
        self.withdrawn.retain(|_, &mut at| now - at < DELIVERY);
        // While the store answers nothing at all, further seals are better off in the queue.
        let stuck_before = self.answered_at - STUCK_AFTER.0.max(STUCK_AFTER.1 * self.median);
        while let Some((_, count)) = self.recent.pop_front_if(|&mut (at, count)| count == 0 || at < stuck_before) {
            self.in_window -= count;
        }
    }
}
