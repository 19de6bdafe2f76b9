//! The collections in progress, by ticket and by trace, and which of them need looking at.

use std::collections::{BTreeMap, VecDeque};

use backtrail_model::fetch::fetch;
use backtrail_model::{Ticket, TraceId};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::ids::MOST_PARTS;
use crate::time::{NEVER, Time};
use crate::trace::Collection;

/// A ticket is its part's number, then a slot's number in these bits, and above them the count of the slot's uses.
const SLOT_BITS: u32 = 20;
pub(crate) const MAX_SLOTS: usize = 1 << SLOT_BITS;
/// This many collections fit in the nearest cache.
pub(crate) const FETCHED_AT_ONCE: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Table {
    part: usize,
    /// Each slot's latest ticket, and its collection while that lasts.
    slots: Vec<(Ticket, Option<Box<Collection>>)>,
    free: Vec<u32>,
    by_trace: HashMap<TraceId, Ticket>,
    /// Most of the timers that one turn sets are for the same time.
    timers: BTreeMap<Time, SmallVec<[Ticket; 2]>>,
    dirty: VecDeque<Ticket>,
}

fn slot(ticket: Ticket) -> usize {
    ticket.0 as usize / MOST_PARTS % MAX_SLOTS
}

impl Table {
    pub(crate) fn new(part: usize) -> Self {
        Self { part, ..Self::default() }
    }

    pub(crate) fn dirty(&self) -> usize {
        self.dirty.len()
    }

    pub(crate) fn ticket_of(&self, trace: TraceId) -> Option<Ticket> {
        self.by_trace.get(&trace).copied()
    }

    pub(crate) fn open(&mut self, trace: TraceId, new: impl FnOnce(Ticket) -> Collection) -> Ticket {
        let place = self.free.pop().map_or(self.slots.len(), |place| place as usize);
        if place == self.slots.len() {
            self.slots.push((Ticket((place * MOST_PARTS + self.part) as u64), None));
        }
        let ticket = Ticket(self.slots[place].0.0 + (MAX_SLOTS * MOST_PARTS) as u64);
        self.slots[place] = (ticket, Some(Box::new(new(ticket))));
        self.by_trace.insert(trace, ticket);
        ticket
    }

    pub(crate) fn get(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        self.slots.get_mut(slot(ticket)).filter(|(latest, _)| *latest == ticket)?.1.as_deref_mut()
    }

    /// Fetches the collections of the items' tickets, and then through `parts` what they point to.
    pub(crate) fn fetch<T>(&self, items: &[T], ticket: impl Fn(&T) -> Option<Ticket>, parts: impl Fn(&Collection, &T)) {
        let slot_of = |item| self.slots.get(slot(ticket(item)?));
        items.iter().filter_map(slot_of).for_each(fetch);
        let collections = || items.iter().filter_map(|item| Some((slot_of(item)?.1.as_deref()?, item)));
        collections().for_each(|(collection, _)| fetch(collection));
        collections().for_each(|(collection, item)| parts(collection, item));
    }

    /// As [`Self::get`], and has the collection looked at in the next tick.
    pub(crate) fn touch(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        let collection = self.slots.get_mut(slot(ticket)).filter(|(latest, _)| *latest == ticket)?.1.as_deref_mut()?;
        if !std::mem::replace(&mut collection.is_dirty, true) {
            self.dirty.push_back(ticket);
        }
        Some(collection)
    }

    pub(crate) fn touch_all(&mut self, tickets: Vec<Ticket>) {
        for ticket in tickets {
            self.touch(ticket);
        }
    }

    pub(crate) fn close(&mut self, ticket: Ticket) -> Option<Box<Collection>> {
        let collection = self.slots.get_mut(slot(ticket)).filter(|(latest, _)| *latest == ticket)?.1.take()?;
        self.free.push(slot(ticket) as u32);
        self.by_trace.remove(&collection.trace);
        Some(collection)
    }

    pub(crate) fn len(&self) -> usize {
        self.by_trace.len()
    }

    pub(crate) fn find(&self, trace: TraceId) -> Option<&Collection> {
        self.slots[slot(self.ticket_of(trace)?)].1.as_deref()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Collection> {
        self.slots.iter_mut().filter_map(|(_, collection)| collection.as_deref_mut())
    }

    /// An earlier timer stands, since looking too soon is harmless and cheaper than a second timer.
    pub(crate) fn wake_by(&mut self, ticket: Ticket, time: Time) {
        if let Some(collection) = self.get(ticket).filter(|collection| time < collection.wake_at) {
            collection.wake_at = time;
            self.timers.entry(time).or_default().push(ticket);
        }
    }

    /// The collections that have had news, or whose time has come. Those beyond `most` keep their turn.
    pub(crate) fn take_due(&mut self, now: Time, most: usize) -> Vec<Ticket> {
        while let Some(timer) = self.timers.first_entry().filter(|timer| *timer.key() <= now) {
            let (time, mut tickets) = timer.remove_entry();
            tickets.retain(|&mut ticket| self.get(ticket).is_some());
            tickets.sort_unstable();
            for ticket in tickets {
                if let Some(collection) = self.get(ticket).filter(|collection| collection.wake_at == time) {
                    collection.wake_at = NEVER;
                    self.touch(ticket);
                }
            }
        }
        self.dirty.drain(..most.min(self.dirty.len())).collect()
    }
}
