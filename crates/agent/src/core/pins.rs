//! The table of pins and its two budgets: journal bytes, which bound their number, and bytes carried round the log.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use backtrail_model::record::Record;
use backtrail_model::{Class, ClusterKey, TraceId};

use super::Now;
use super::pin::{Part, Pin};
use super::watch::Ending;
use super::{Agent, Map, new_map};
use crate::pool::log::Keeper;

/// Timers are rounded up to this, so that a storm's pins share wake-ups.
const TICK_MS: u64 = 50;

/// Pins are keyed by their trace's 64-bit keyed hash, as extents are. Records are still matched by full ID, and a
/// trace whose hash another pin holds is refused.
#[derive(Debug)]
pub struct Pins {
    pub all: Map<u64, Box<Pin>>,
    /// Pins to review, and pins whose journal entry is out of date.
    pub touched: Vec<u64>,
    pub unsaved: Vec<u64>,
    /// Taken out of the table for want of room, and yet to be refused.
    #[allow(clippy::vec_box)]
    pub given_up: Vec<Box<Pin>>,
    timers: BinaryHeap<Reverse<(u64, u64)>>,
    /// The next pins to give up, last first.
    victims: Vec<u64>,
    /// No pin was below this class at the last search, and none has been added below it since.
    lowest: Class,
    charged: usize,
    budget: usize,
    /// By the class of the pin.
    carried: [usize; Class::ALL.len()],
    most_carried: usize,
    pub bytes: u64,
}

impl Pins {
    pub fn new(key: ClusterKey, budget: usize, most_carried: usize) -> Self {
        Self {
            all: new_map(key),
            touched: Vec::new(),
            unsaved: Vec::new(),
            given_up: Vec::new(),
            timers: BinaryHeap::new(),
            victims: Vec::new(),
            lowest: Class::Slow,
            charged: 0,
            budget,
            carried: [0; Class::ALL.len()],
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
            && !std::mem::replace(&mut pin.touched, true)
        {
            self.touched.push(hash);
        }
    }

    pub fn touch_all(&mut self) {
        let untouched =
            self.all.iter_mut().filter_map(|(&hash, pin)| (!std::mem::replace(&mut pin.touched, true)).then_some(hash));
        self.touched.extend(untouched);
    }

    /// Has the pin reviewed, and saved by the next commit. Room for any growth must have been made.
    pub fn changed(&mut self, hash: u64) {
        self.raise(hash, Class::Slow);
    }

    /// As [`Pins::changed`], and the pin gets at least this class.
    pub fn raise(&mut self, hash: u64, least: Class) {
        let Some(pin) = self.all.get_mut(&hash) else { return };
        self.carried[pin.class as usize] -= pin.carried;
        pin.raise_class(least);
        self.carried[pin.class as usize] += pin.carried;
        self.lowest = self.lowest.min(pin.class);
        let charge = pin.due_charge();
        self.charged = self.charged - std::mem::replace(&mut pin.charge, charge) + charge;
        if !std::mem::replace(&mut pin.unsaved, true) {
            self.unsaved.push(hash);
        }
        if !std::mem::replace(&mut pin.touched, true) {
            self.touched.push(hash);
        }
    }

    /// Call [`Pins::changed`] once the pin has its reason to exist.
    pub fn insert(&mut self, hash: u64, pin: Box<Pin>) {
        self.bytes += pin.bytes;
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
        self.charged -= pin.charge;
        self.carried[pin.class as usize] -= pin.carried;
        self.bytes -= pin.bytes;
        if !pin.unsaved {
            self.unsaved.push(hash);
        }
        Some(pin)
    }

    /// Whether half of both budgets is free. Related traces are pinned only then, so they crowd out no flagged one.
    pub fn has_spare_room(&self) -> bool {
        self.charged <= self.budget / 2 && self.carried.iter().sum::<usize>() <= self.most_carried / 2
    }

    /// Makes room for `charge` by giving up pins of a lower class than `class`, other than `spared`.
    pub fn make_room(&mut self, class: Class, charge: usize, spared: u64) -> bool {
        while self.charged + charge > self.budget {
            let is_lower = |hash: &u64, pin: &Pin| pin.class < class && *hash != spared;
            if self.victims.is_empty() && self.lowest < class {
                // Every host gives up the same traces first, so that fewer are refused in all.
                let lower = self.all.iter().filter(|(hash, pin)| is_lower(hash, pin));
                let mut lower: Vec<_> =
                    lower.map(|(&hash, pin)| (Reverse(pin.class), pin.trace.shed_rank(), hash)).collect();
                lower.sort_unstable();
                self.victims = lower.into_iter().map(|(.., hash)| hash).collect();
                self.lowest = self.all.values().map(|pin| pin.class).min().unwrap_or(Class::Manual);
            }
            let Some(&hash) = self.victims.last().filter(|_| self.lowest < class) else { return false };
            self.victims.pop();
            if self.get(hash).is_some_and(|pin| is_lower(&hash, pin)) {
                self.give_up(hash);
            }
        }
        true
    }

    fn give_up(&mut self, hash: u64) {
        let pin = self.remove(hash);
        self.given_up.extend(pin);
    }

    /// A record of a pinned trace was appended.
    #[inline]
    pub fn arrived(&mut self, hash: u64, record: &Record<'_>, len: usize, new_extent: Option<u64>, now: Now) {
        let Some(pin) = self.all.get_mut(&hash) else { return };
        pin.parts.extend(new_extent.map(|extent| Part { extent: Some(extent), carried: 0 }));
        pin.learn(record, now.ms, now);
        pin.version += 1;
        pin.unstored = true;
        pin.unstored_at_ms.get_or_insert(now.ms);
        pin.bytes += len as u64;
        self.bytes += len as u64;
        if !std::mem::replace(&mut pin.touched, true) {
            self.touched.push(hash);
        }
    }

    pub fn mark_evicted(&mut self, hash: u64) {
        if self.get_mut(hash).is_some_and(|pin| !std::mem::replace(&mut pin.evicted, true)) {
            self.changed(hash);
        }
        self.touch(hash);
    }

    pub fn set_timer(&mut self, hash: u64, due_ms: Option<u64>) {
        let due_ms = due_ms.map(|due_ms| due_ms.next_multiple_of(TICK_MS));
        if let Some(pin) = self.all.get_mut(&hash)
            && std::mem::replace(&mut pin.due_ms, due_ms) != due_ms
        {
            self.timers.extend(due_ms.map(|due_ms| Reverse((due_ms, hash))));
        }
    }

    /// Touches the pins whose time has come, and drops timers at the front that no pin still wants.
    pub fn run_timers(&mut self, now_ms: u64) {
        while let Some(&Reverse((due_ms, hash))) = self.timers.peek() {
            if let Some(pin) = self.get_mut(hash).filter(|pin| pin.due_ms == Some(due_ms)) {
                if due_ms > now_ms {
                    return;
                }
                pin.due_ms = None;
                self.touch(hash);
            }
            self.timers.pop();
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        if self.touched.is_empty() { self.timers.peek().map(|&Reverse((due_ms, _))| due_ms) } else { Some(0) }
    }

    /// Gives up the heaviest pins of lower classes until the rest are well within the budget, or else this one.
    ///
    /// This one is at the ring's end, so its room is free at once. Any other's is free only after a lap, which costs
    /// the pool its whole history.
    #[cold]
    fn shed_carried(&mut self, hash: u64, class: Class) {
        if self.carried[..class as usize].iter().any(|&carried| carried > 0) {
            let lower = self.all.iter().filter(|(_, pin)| pin.carried > 0 && pin.class < class);
            let mut lower: Vec<_> = lower.map(|(&hash, pin)| (pin.class, Reverse(pin.carried), hash)).collect();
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
        let class = self.get(hash)?.class;
        if self.carried.iter().sum::<usize>() > self.most_carried {
            self.shed_carried(hash, class);
        }
        let pin = self.all.get_mut(&hash)?;
        let has_room = pin.carried <= self.most_carried / 10 * 9;
        let part = pin.part_of(extent)?;
        if has_room {
            return Some(pin.trace);
        }
        // A trace that never ends must not take the whole pool. It goes on without its oldest records.
        let carried = std::mem::replace(part, Part { extent: None, carried: 0 }).carried as usize;
        pin.carried -= carried;
        self.carried[pin.class as usize] -= carried;
        self.mark_evicted(hash);
        None
    }

    fn moved(&mut self, hash: u64, from: u64, to: u64, weight: usize) {
        let Some(pin) = self.all.get_mut(&hash) else { return };
        let Some(part) = pin.part_of(from) else { return };
        let before = std::mem::replace(part, Part { extent: Some(to), carried: weight as u32 }).carried as usize;
        pin.carried = pin.carried - before + weight;
        self.carried[pin.class as usize] = self.carried[pin.class as usize] - before + weight;
    }
}

impl Agent {
    /// A pin on all that the pool holds of the trace, not yet in the table. It takes the index alone.
    pub(super) fn gather(&mut self, trace: TraceId, hash: u64) -> Box<Pin> {
        // What a revision has in full was not lost by being evicted.
        let is_stored = matches!(self.ending(hash), Some(Ending::Stored(_)));
        let (mut pin, pool) = (Box::new(Pin::new(trace, self.now.ms)), &mut self.pool);
        pin.parts.extend(pool.log.extents(hash).map(|extent| Part { extent: Some(extent), carried: 0 }));
        pin.parts.reverse();
        let (evicted_ms, forgotten_ms) =
            (pool.evicted.earliest_ms(&pool.memory, hash), pool.evicted.forgotten_ms(&pool.memory));
        let mut times = pin.parts.iter().filter_map(|part| Some(pool.log.extent_ms(part.extent?)));
        pin.may_lack_ends =
            evicted_ms.is_some() || forgotten_ms.is_some_and(|forgotten_ms| times.any(|ms| ms <= forgotten_ms));
        if let Some(earliest_ms) = evicted_ms.filter(|_| !is_stored) {
            pin.evicted = true;
            pin.raise_age(self.now.ms.saturating_sub(earliest_ms.max(pool.created_ms)), self.now.ms);
        }
        (pin.version, pin.unstored) = (pin.parts.len() as u64, !pin.parts.is_empty());
        pin.unread = pin.unstored;
        pin.bytes = pin.parts.iter().filter_map(|part| Some(pool.log.extent_len(part.extent?) as u64)).sum();
        pin
    }

    /// Makes sure that the trace has a pin with room for `charge` more. Returns false if there is no room.
    pub(super) fn pin(&mut self, trace: TraceId, hash: u64, class: Class, charge: usize) -> bool {
        let held = self.pins.get(hash).map(|pin| pin.trace);
        let charge = charge + if held.is_none() { Pin::BASE_CHARGE } else { 0 };
        let has_room = held.is_none_or(|held| held == trace) && self.pins.make_room(class, charge, hash);
        self.refuse_given_up();
        if has_room && held.is_none() {
            let pin = self.gather(trace, hash);
            self.pins.insert(hash, pin);
        }
        has_room
    }
}
