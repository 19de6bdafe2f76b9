//! The table of pins and its two budgets: journal bytes, which bound their number, and bytes carried round the log.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::num::NonZeroU64;

use backtrail_model::fetch::fetch;
use backtrail_model::record::Record;
use backtrail_model::work::step;
use backtrail_model::{ClusterKey, Rank, TraceId};

use super::Now;
use super::pin::{Part, Pin};
use super::watch::{Ending, LateLoss, PutOff};
use super::{Agent, Map, new_map};
use crate::pool::log::Keeper;

/// Timers are rounded up to this, so that a storm's pins share wake-ups.
const TICK_MS: u64 = 50;
/// Searches for offered pins pass at most this many pins in each millisecond on average: about a thousandth of a core.
const SEARCHED_PER_MS: u64 = 20;

/// The greatest is given up first. Every host gives up the same traces first, so that fewer are refused in all.
type Victim = (Reverse<Rank>, u16, u64);

fn victim((&hash, pin): (&u64, &impl AsRef<Pin>)) -> Victim {
    (Reverse(pin.as_ref().rank), pin.as_ref().trace.shed_rank(), hash)
}

#[inline]
fn relist(on_offer: &mut Map<u64, ()>, hash: u64, pin: &mut Pin) {
    let is_on_offer = pin.offered.is_some() || !pin.pending.is_empty();
    match (std::mem::replace(&mut pin.listing.is_on_offer, is_on_offer), is_on_offer) {
        (false, true) => _ = on_offer.insert(hash, ()),
        (true, false) => _ = on_offer.remove(&hash),
        _ => {}
    }
}

/// Pins are keyed by their trace's 64-bit keyed hash, as extents are. Records are still matched by full ID, and a
/// trace whose hash another pin holds is refused.
#[derive(Debug)]
pub struct Pins {
    pub all: Map<u64, Box<Pin>>,
    /// The pins that have an offer or a pending trigger. Most of a storm's have neither, and no regular search passes those.
    on_offer: Map<u64, ()>,
    /// Pins to review, and pins whose journal entry is out of date.
    pub touched: Vec<u64>,
    pub unsaved: Vec<u64>,
    /// Taken out of the table for want of room, and yet to be refused.
    pub given_up: BTreeMap<u64, Box<Pin>>,
    /// Stored or watched traces with work that found no room for its pin.
    pub put_off: Map<u64, PutOff>,
    timers: BinaryHeap<Reverse<(u64, u64)>>,
    /// The offered pins are to be reviewed, and when that may next be done.
    are_offers_stale: bool,
    offers_search_ms: u64,
    /// Every pin at its present rank, among entries that are out of date. It is kept only while room is short.
    victims: Option<BinaryHeap<Victim>>,
    charged: usize,
    budget: usize,
    /// By the rank of the pin.
    carried: [usize; Rank::ALL.len()],
    most_carried: usize,
    pub bytes: u64,
}

impl Pins {
    pub fn new(key: ClusterKey, budget: usize, most_carried: usize) -> Self {
        Self {
            all: new_map(key),
            on_offer: new_map(key),
            touched: Vec::new(),
            unsaved: Vec::new(),
            given_up: BTreeMap::new(),
            put_off: new_map(key),
            timers: BinaryHeap::new(),
            are_offers_stale: false,
            offers_search_ms: 0,
            victims: None,
            charged: 0,
            budget,
            carried: [0; Rank::ALL.len()],
            most_carried,
            bytes: 0,
        }
    }

    #[inline]
    pub fn get(&self, hash: u64) -> Option<&Pin> {
        self.all.get(&hash).map(|pin| &**pin)
    }

    #[inline]
    pub fn get_mut(&mut self, hash: u64) -> Option<&mut Pin> {
        self.all.get_mut(&hash).map(|pin| &mut **pin)
    }

    /// Has the pin reviewed in the next `advance`.
    pub fn touch(&mut self, hash: u64) {
        if let Some(pin) = self.all.get_mut(&hash)
            && !std::mem::replace(&mut pin.listing.touched, true)
        {
            self.touched.push(hash);
        }
    }

    pub fn touch_all(&mut self) {
        let untouched = self
            .all
            .iter_mut()
            .inspect(step)
            .filter_map(|(&hash, pin)| (!std::mem::replace(&mut pin.listing.touched, true)).then_some(hash));
        self.touched.extend(untouched);
    }

    /// The pins that have an offer or a pending trigger.
    pub fn on_offer(&self) -> impl Iterator<Item = &Pin> {
        // They have left the cache. Each pass is so short that its misses overlap.
        let pins = Vec::from_iter(self.on_offer.keys().inspect(step).filter_map(|&hash| self.get(hash)));
        pins.iter().for_each(|pin| fetch(&pin.pending[..]));
        pins.into_iter()
    }

    /// Has the offered pins reviewed, since their traces may be better off with another coordinator. Weights change several
    /// times a second in an overload, so the more offers there are, the longer each search waits after the last.
    pub fn touch_offered_soon(&mut self) {
        self.are_offers_stale = true;
    }

    /// Has the pin reviewed, and saved by the next commit. Room for any growth must have been made.
    pub fn changed(&mut self, hash: u64) {
        self.raise(hash, Rank::Related);
    }

    /// As [`Pins::changed`], and the pin gets at least this rank.
    pub fn raise(&mut self, hash: u64, least: Rank) {
        self.victims.take_if(|victims| victims.len() > 2 * self.all.len());
        let Some(pin) = self.all.get_mut(&hash) else { return };
        let former = pin.rank;
        pin.raise_rank(least);
        self.carried[former as usize] -= pin.records.carried;
        self.carried[pin.rank as usize] += pin.records.carried;
        if let Some(victims) = self.victims.as_mut().filter(|_| pin.rank != former || pin.listing.charge == 0) {
            victims.push(victim((&hash, pin)));
        }
        let charge = pin.due_charge();
        self.charged = self.charged - std::mem::replace(&mut pin.listing.charge, charge as u32) as usize + charge;
        relist(&mut self.on_offer, hash, pin);
        if !std::mem::replace(&mut pin.listing.unsaved, true) {
            self.unsaved.push(hash);
        }
        if !std::mem::replace(&mut pin.listing.touched, true) {
            self.touched.push(hash);
        }
    }

    /// Call [`Pins::changed`] once the pin has its reason to exist.
    pub fn insert(&mut self, hash: u64, pin: Box<Pin>) {
        self.bytes += pin.records.bytes;
        self.all.insert(hash, pin);
    }

    /// Puts back a pin from the journal. Returns whether the table is still within its budget.
    pub fn restore(&mut self, hash: u64, pin: Box<Pin>) -> bool {
        self.insert(hash, pin);
        self.changed(hash);
        self.charged <= self.budget
    }

    pub fn remove(&mut self, hash: u64) -> Option<Box<Pin>> {
        let pin = self.all.remove(&hash)?;
        if pin.listing.is_on_offer {
            self.on_offer.remove(&hash);
        }
        self.charged -= pin.listing.charge as usize;
        self.carried[pin.rank as usize] -= pin.records.carried;
        self.bytes -= pin.records.bytes;
        if !pin.listing.unsaved {
            self.unsaved.push(hash);
        }
        Some(pin)
    }

    /// Whether half of both budgets is free. Related traces are pinned only then.
    pub fn has_spare_room(&self) -> bool {
        self.charged <= self.budget / 2 && self.carried.iter().sum::<usize>() <= self.most_carried / 2
    }

    /// Whether traces may keep their pins only to wait for a first export. One that cannot wait is collected twice, so this
    /// leaves no more room than the second or so in which coordinators hear of it needs.
    pub fn has_room_to_wait(&self) -> bool {
        self.charged <= self.budget / 4 * 3 && self.carried.iter().sum::<usize>() <= self.most_carried / 2
    }

    /// Holds a little before [`Self::has_room_to_wait`] ceases to.
    pub fn is_crowded(&self) -> bool {
        self.charged > self.budget / 8 * 5 || self.carried.iter().sum::<usize>() > self.most_carried / 8 * 3
    }

    /// Makes room for `charge` by giving up pins of a lower rank than `rank`, other than `spared`.
    pub fn make_room(&mut self, rank: Rank, charge: usize, spared: u64) -> bool {
        if rank == Rank::Related && charge > 0 && !self.has_spare_room() {
            return false;
        }
        let mut passed_over = None;
        while self.charged + charge > self.budget {
            let victims = self.victims.get_or_insert_with(|| self.all.iter().inspect(step).map(victim).collect());
            let Some(next) = victims.peek_mut().filter(|next| next.0.0 < rank).map(PeekMut::pop) else { break };
            let (Reverse(listed), _, hash) = next;
            if hash == spared {
                passed_over = Some(next);
            } else if self.get(hash).is_some_and(|pin| pin.rank == listed) {
                self.give_up(hash);
            }
        }
        self.victims.iter_mut().for_each(|victims| victims.extend(passed_over));
        self.charged + charge <= self.budget
    }

    fn give_up(&mut self, hash: u64) {
        let pin = self.remove(hash);
        self.given_up.extend(pin.map(|pin| (hash, pin)));
    }

    /// A record of a pinned trace was appended.
    #[inline]
    pub fn arrived(&mut self, hash: u64, record: &Record<'_>, len: usize, new_extent: Option<u64>, now: Now) {
        let Some(pin) = self.all.get_mut(&hash) else { return };
        pin.records.parts.extend(new_extent.map(|extent| Part { extent: Some(extent), carried: 0 }));
        pin.learn(record, now.ms, now);
        pin.records.version += 1;
        pin.revisions.unstored = true;
        pin.revisions.unstored_at_ms.get_or_insert(now.ms);
        pin.records.bytes += len as u64;
        self.bytes += len as u64;
        if !std::mem::replace(&mut pin.listing.touched, true) {
            self.touched.push(hash);
        }
    }

    pub fn mark_evicted(&mut self, hash: u64) {
        if self.get_mut(hash).is_some_and(|pin| !std::mem::replace(&mut pin.records.evicted, true)) {
            self.changed(hash);
        }
        self.touch(hash);
    }

    /// Ends a review.
    pub fn set_timer(&mut self, hash: u64, due_ms: Option<u64>) {
        let due_ms = due_ms.and_then(|due_ms| NonZeroU64::new(due_ms.max(1).next_multiple_of(TICK_MS)));
        let Some(pin) = self.all.get_mut(&hash) else { return };
        relist(&mut self.on_offer, hash, pin);
        if std::mem::replace(&mut pin.listing.due_ms, due_ms) != due_ms {
            self.timers.extend(due_ms.map(|due_ms| Reverse((due_ms.get(), hash))));
        }
    }

    /// Touches the pins whose time has come, and drops timers at the front that no pin still wants.
    pub fn run_timers(&mut self, now_ms: u64) {
        if now_ms >= self.offers_search_ms && std::mem::take(&mut self.are_offers_stale) {
            self.offers_search_ms = now_ms + self.on_offer.len() as u64 / SEARCHED_PER_MS;
            Vec::from_iter(self.on_offer.keys().copied().inspect(step)).into_iter().for_each(|hash| self.touch(hash));
        }
        while let Some(&Reverse((due_ms, hash))) = self.timers.peek() {
            if let Some(pin) = self.get_mut(hash).filter(|pin| pin.listing.due_ms == NonZeroU64::new(due_ms)) {
                if due_ms > now_ms {
                    return;
                }
                pin.listing.due_ms = None;
                self.touch(hash);
            }
            self.timers.pop();
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let timer_ms = self.timers.peek().map(|&Reverse((due_ms, _))| due_ms);
        let search_ms = self.are_offers_stale.then_some(self.offers_search_ms);
        if self.touched.is_empty() { timer_ms.into_iter().chain(search_ms).min() } else { Some(0) }
    }

    /// Gives up the heaviest pins of lower ranks until the rest are well within the budget, or else this one.
    ///
    /// This one is at the ring's end, so its room is free at once. Any other's is free only after a lap, which costs
    /// the pool its whole history.
    #[cold]
    fn shed_carried(&mut self, hash: u64, rank: Rank) {
        if self.carried[..rank as usize].iter().any(|&carried| carried > 0) {
            let lower = self.all.iter().filter(|(_, pin)| pin.records.carried > 0 && pin.rank < rank);
            let mut lower: Vec<_> = lower.map(|(&hash, pin)| (pin.rank, Reverse(pin.records.carried), hash)).collect();
            lower.sort_unstable();
            for (.., hash) in lower {
                if self.carried.iter().sum::<usize>() > self.most_carried - self.most_carried / 16 {
                    self.give_up(hash);
                }
            }
        }
        if self.carried.iter().sum::<usize>() > self.most_carried {
            self.give_up(hash);
        }
    }
}

impl Keeper for Pins {
    #[inline]
    fn keeps(&mut self, hash: u64, extent: u64) -> Option<TraceId> {
        let rank = self.get(hash)?.rank;
        if self.carried.iter().sum::<usize>() > self.most_carried {
            self.shed_carried(hash, rank);
        }
        let pin = self.all.get_mut(&hash)?;
        let has_room = pin.records.carried <= self.most_carried / 10 * 9;
        let part = pin.records.part_of(extent)?;
        if has_room {
            return Some(pin.trace);
        }
        // A trace that never ends must not take the whole pool. It goes on without its oldest records.
        let carried = std::mem::replace(part, Part { extent: None, carried: 0 }).carried as usize;
        pin.records.carried -= carried;
        self.carried[pin.rank as usize] -= carried;
        self.mark_evicted(hash);
        None
    }

    fn moved(&mut self, hash: u64, from: u64, to: u64, weight: usize) {
        let Some(pin) = self.all.get_mut(&hash) else { return };
        let Some(part) = pin.records.part_of(from) else { return };
        let before = std::mem::replace(part, Part { extent: Some(to), carried: weight as u32 }).carried as usize;
        pin.records.carried = pin.records.carried - before + weight;
        self.carried[pin.rank as usize] = self.carried[pin.rank as usize] - before + weight;
    }

    #[inline]
    fn lost(&mut self, hash: u64, last_ms: u64) {
        let is_unstored = |unstored_at_ms: Option<u64>| unstored_at_ms.is_some_and(|at_ms| at_ms <= last_ms);
        if let Some(pin) = self.given_up.get_mut(&hash).filter(|pin| is_unstored(pin.revisions.unstored_at_ms)) {
            pin.revisions.late_loss = LateLoss::Untold;
        }
        if let Some(put_off) = self.put_off.get_mut(&hash) {
            put_off.is_lost |= is_unstored(put_off.unstored_at_ms);
        }
    }
}

impl Agent {
    /// A pin on all that the pool holds of the trace, not yet in the table. It takes the index alone.
    pub(super) fn gather(&mut self, trace: TraceId, hash: u64) -> Box<Pin> {
        // What a revision has in full was not lost by being evicted.
        let ending = self.ending(hash);
        let is_stored = matches!(ending, Some(Ending::Stored(_)));
        let (mut pin, pool) = (Box::new(Pin::new(trace)), &mut self.pool);
        pin.records.parts.extend(pool.log.extents(hash).map(|extent| Part { extent: Some(extent), carried: 0 }));
        pin.records.parts.reverse();
        let (has_evicted, forgotten_ms) =
            (pool.evicted.contains(&pool.memory, hash), pool.evicted.forgotten_ms(&pool.memory));
        let mut times = pin.records.parts.iter().filter_map(|part| Some(pool.log.extent_ms(part.extent?)));
        pin.records.may_lack_ends =
            has_evicted || forgotten_ms.is_some_and(|forgotten_ms| times.any(|ms| ms <= forgotten_ms));
        pin.records.evicted_as_stored = is_stored && has_evicted;
        pin.records.evicted = !is_stored && has_evicted;
        if pin.records.evicted
            && let Some(earliest_ms) = pool.evicted.earliest_ms(&pool.memory, hash)
        {
            pin.raise_age(self.now.ms.saturating_sub(earliest_ms.max(pool.created_ms)), self.now.ms);
        }
        (pin.records.version, pin.revisions.unstored) = (pin.records.parts.len() as u64, !pin.records.parts.is_empty());
        pin.learnt.unread = pin.revisions.unstored;
        pin.records.bytes =
            pin.records.parts.iter().filter_map(|part| Some(pool.log.extent_len(part.extent?) as u64)).sum();
        // A record of a watched trace makes its own pin, so only a pin without records can be the first to meet the watch.
        pin.revisions.may_exist =
            ending.map_or_else(|| pin.records.parts.is_empty() && self.was_called(hash), Ending::is_stored);
        pin
    }

    /// Makes sure that the trace has a pin with room for `charge` more. Returns false if there is no room.
    pub(super) fn pin(&mut self, trace: TraceId, hash: u64, rank: Rank, charge: usize) -> bool {
        let held = self.pins.get(hash).map(|pin| pin.trace);
        let charge = charge + if held.is_none() { Pin::BASE_CHARGE } else { 0 };
        let has_room = held.is_none_or(|held| held == trace) && self.pins.make_room(rank, charge, hash);
        self.refuse_given_up();
        if has_room && held.is_none() {
            let pin = self.gather(trace, hash);
            self.pins.insert(hash, pin);
        }
        has_room
    }
}
