//! The traces that have begun, by ticket and by ID, and which of them need looking at.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::{Rank, Seal, Ticket, TraceId};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::giants::Away;
use super::settling::Settling;
use crate::ids::{HostIndex, MOST_PARTS};
use crate::stats::Reopening;
use crate::time::Instant;
use crate::trace::{Alarm, Collection, Finished, Terms};

/// A ticket is its part's number, then a slot's number in these bits, and above them the count of the slot's uses.
const SLOT_BITS: u32 = 20;
pub(crate) const MAX_SLOTS: usize = 1 << SLOT_BITS;
/// How many items ahead of the one in hand the slot is fetched, the trace in it, and what that points to.
pub(crate) const FETCHED_AHEAD: [usize; 3] = [6, 4, 2];

#[derive(Debug, Default)]
pub(crate) struct Table {
    part: usize,
    /// Each slot's latest ticket, and that ticket's trace.
    slots: Vec<(Ticket, Slot)>,
    free: Vec<u32>,
    /// For each slot, whether its trace began as an error or for a manual trigger, and how many did.
    is_urgent: Vec<bool>,
    urgent: usize,
    by_trace: HashMap<TraceId, Ticket>,
    /// Most of the timers that one turn sets are for the same time.
    timers: BTreeMap<Instant, SmallVec<[Ticket; 2]>>,
    dirty: VecDeque<Ticket>,
    pub(super) settling: Settling,
    pub(super) away: Vec<Away>,
    /// How many traces are settling, without those whose seal has left.
    pub(super) finished: usize,
    /// How many have ever been reopened, by the reason.
    pub reopened: [u64; Reopening::NAMES.len()],
}

#[derive(Debug, Default)]
enum Slot {
    #[default]
    Free,
    Live(Box<Collection>),
    Settling(Box<Finished>),
    /// The trace is being judged elsewhere, and has left its draft.
    Away(Option<Arc<Seal>>),
}

impl Slot {
    fn draft(&self) -> Option<&Arc<Seal>> {
        match self {
            Self::Free => None,
            Self::Live(collection) => collection.spool.draft(),
            Self::Settling(trace) => Some(trace.seal()),
            Self::Away(draft) => draft.as_ref(),
        }
    }

    fn live(&self) -> Option<&Collection> {
        if let Self::Live(collection) = self { Some(collection) } else { None }
    }

    fn live_mut(&mut self) -> Option<&mut Collection> {
        if let Self::Live(collection) = self { Some(collection) } else { None }
    }

    fn finished(&self) -> Option<&Finished> {
        if let Self::Settling(trace) = self { Some(trace) } else { None }
    }
}

fn place(ticket: Ticket) -> usize {
    ticket.0 as usize / MOST_PARTS % MAX_SLOTS
}

fn slot_mut(slots: &mut [(Ticket, Slot)], ticket: Ticket) -> Option<&mut Slot> {
    slots.get_mut(place(ticket)).filter(|(latest, _)| *latest == ticket).map(|(_, slot)| slot)
}

impl Table {
    pub(crate) fn new(part: usize) -> Self {
        Self { part, ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.by_trace.len()
    }

    pub(crate) fn urgent(&self) -> usize {
        self.urgent
    }

    pub(crate) fn settling(&self) -> usize {
        self.finished
    }

    /// The traces that are not settling.
    pub(crate) fn walking(&self) -> usize {
        self.len() - self.finished
    }

    pub(crate) fn dirty(&self) -> usize {
        self.dirty.len()
    }

    pub(crate) fn ticket_of(&self, trace: TraceId) -> Option<Ticket> {
        self.by_trace.get(&trace).copied()
    }

    fn slot(&self, ticket: Ticket) -> Option<&Slot> {
        self.slots.get(place(ticket)).filter(|(latest, _)| *latest == ticket).map(|(_, slot)| slot)
    }

    pub(super) fn has(&self, ticket: Ticket) -> bool {
        self.slot(ticket).is_some_and(|slot| !matches!(slot, Slot::Free))
    }

    pub(crate) fn open(&mut self, trace: TraceId, rank: Rank, new: impl FnOnce(Ticket) -> Collection) -> Ticket {
        let place = self.free.pop().map_or(self.slots.len(), |place| place as usize);
        if place == self.slots.len() {
            self.slots.push((Ticket((place * MOST_PARTS + self.part) as u64), Slot::Free));
            self.is_urgent.push(false);
        }
        self.is_urgent[place] = rank >= Rank::Error;
        self.urgent += usize::from(self.is_urgent[place]);
        let ticket = Ticket(self.slots[place].0.0 + (MAX_SLOTS * MOST_PARTS) as u64);
        self.slots[place] = (ticket, Slot::Live(Box::new(new(ticket))));
        assert!(self.by_trace.insert(trace, ticket).is_none(), "a trace has one collection");
        ticket
    }

    pub(crate) fn close(&mut self, ticket: Ticket) -> Option<Box<Collection>> {
        self.get(ticket)?;
        let Slot::Live(collection) = std::mem::take(&mut self.slots[place(ticket)].1) else { unreachable!() };
        self.vacate(ticket, collection.trace);
        Some(collection)
    }

    /// As [`Self::close`], for a trace that is known to be no collection.
    pub(super) fn close_finished(&mut self, ticket: Ticket) -> Box<Finished> {
        let slot = slot_mut(&mut self.slots, ticket).expect("the ticket is in use");
        let Slot::Settling(finished) = std::mem::take(slot) else { panic!("the trace is finished") };
        self.vacate(ticket, finished.trace);
        finished
    }

    pub(super) fn take_away(&mut self, ticket: Ticket) -> Box<Collection> {
        let slot = slot_mut(&mut self.slots, ticket).expect("the ticket is in use");
        let away = Slot::Away(slot.draft().cloned());
        let Slot::Live(collection) = std::mem::replace(slot, away) else { panic!("only a collection is judged") };
        collection
    }

    pub(super) fn put_back(&mut self, collection: Box<Collection>) {
        let slot = slot_mut(&mut self.slots, collection.attempt.ticket).expect("a trace that is away cannot end");
        *slot = Slot::Live(collection);
    }

    fn vacate(&mut self, ticket: Ticket, trace: TraceId) {
        self.free.push(place(ticket) as u32);
        self.urgent -= usize::from(self.is_urgent[place(ticket)]);
        self.by_trace.remove(&trace);
    }

    /// The ticket's collection, to give it news. A settling trace is reopened for that.
    pub(crate) fn get(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        self.reopen(ticket, Reopening::Other);
        self.live(ticket)
    }

    /// Makes a finished trace a collection again, and has it looked at.
    pub(super) fn reopen(&mut self, ticket: Ticket, reason: Reopening) {
        if self.finished(ticket).is_some() {
            self.unsettle(ticket, reason, Finished::reopen);
            self.touch_live(ticket);
        }
    }

    /// As [`Self::get`], and has the collection looked at in the next tick.
    pub(crate) fn touch(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        self.get(ticket)?;
        self.touch_live(ticket)
    }

    pub(crate) fn touch_all(&mut self, tickets: Vec<Ticket>) {
        for ticket in tickets {
            self.touch(ticket);
        }
    }

    /// As [`Self::get`], but leaves a settling trace alone.
    pub(crate) fn live(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        slot_mut(&mut self.slots, ticket)?.live_mut()
    }

    /// As [`Self::touch`], but leaves a settling trace alone.
    pub(crate) fn touch_live(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        let collection = self.wake(ticket)?;
        collection.schedule.stall = None;
        Some(collection)
    }

    /// Has the collection looked at, though it has no news.
    fn wake(&mut self, ticket: Ticket) -> Option<&mut Collection> {
        let collection = slot_mut(&mut self.slots, ticket)?.live_mut()?;
        if !std::mem::replace(&mut collection.schedule.is_dirty, true) {
            self.dirty.push_back(ticket);
        }
        Some(collection)
    }

    /// The trace's collection, unless it is settling.
    pub(crate) fn find(&self, trace: TraceId) -> Option<&Collection> {
        self.slot(self.ticket_of(trace)?)?.live()
    }

    /// The collections, without the settling traces.
    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Collection> {
        self.slots.iter_mut().filter_map(|(_, slot)| slot.live_mut())
    }

    pub(crate) fn hosts_in_use(&self) -> impl Iterator<Item = HostIndex> {
        let slots = || self.slots.iter().map(|(_, slot)| slot);
        let live = slots().filter_map(Slot::live).flat_map(|it| it.walk.iter().map(|stream| stream.host));
        live.chain(slots().filter_map(Slot::finished).flat_map(Finished::hosts))
    }

    /// Takes one step of fetching a ticket's trace: the step is a place in [`FETCHED_AHEAD`].
    #[inline]
    pub(crate) fn fetch(&self, step: usize, ticket: Ticket, parts: impl Fn(&Collection)) {
        match (step, self.slots.get(place(ticket))) {
            (0, Some(slot)) => fetch(slot),
            (1, Some((_, Slot::Live(collection)))) => fetch(&**collection),
            (1, Some((_, Slot::Settling(finished)))) => fetch(&**finished),
            (_, Some((_, Slot::Live(collection)))) => parts(collection),
            (_, Some((_, Slot::Settling(finished)))) => finished.fetch_parts(),
            (_, Some((_, Slot::Free | Slot::Away(_))) | None) => {}
        }
    }

    /// Puts a collection whose seal is made into the settling queue.
    pub(super) fn settle(&mut self, ticket: Ticket, terms: Terms) {
        let slot = slot_mut(&mut self.slots, ticket).expect("the ticket is in use");
        let Slot::Live(collection) = std::mem::take(slot) else { panic!("only a collection settles") };
        self.settling.waiting.insert((terms.due_at, ticket));
        self.finished += 1;
        *slot = Slot::Settling(Box::new(Finished::new(collection, terms)));
    }

    /// Makes a finished trace a collection. It counts as reopened unless that is committing.
    pub(super) fn unsettle(
        &mut self,
        ticket: Ticket,
        reason: Reopening,
        how: impl FnOnce(Finished) -> Box<Collection>,
    ) -> &Collection {
        let slot = slot_mut(&mut self.slots, ticket).expect("the ticket is in use");
        let Slot::Settling(trace) = std::mem::take(slot) else { panic!("the trace is settling") };
        if trace.is_waiting() {
            self.settling.waiting.remove(&(trace.terms.due_at, ticket));
        }
        self.finished -= usize::from(!trace.is_committing());
        let collection = how(*trace);
        self.reopened[reason as usize] += u64::from(!collection.phase.is_committing());
        *slot = Slot::Live(collection);
        slot.live().expect("it was just put there")
    }

    /// The round that a trace meant to join had begun, so the trace is in a later one.
    pub(super) fn renumber_round(&mut self, ticket: Ticket, assumed: u64, actual: u64) {
        match slot_mut(&mut self.slots, ticket) {
            Some(Slot::Live(collection)) => collection.rolls.renumber(assumed, actual),
            Some(Slot::Settling(trace)) => {
                trace.rolls.renumber(assumed, actual);
                self.settling.add_to_batch(ticket, trace);
            }
            Some(Slot::Free | Slot::Away(_)) | None => {}
        }
    }

    pub(super) fn finished(&self, ticket: Ticket) -> Option<&Finished> {
        self.slot(ticket)?.finished()
    }

    pub(super) fn finished_mut(&mut self, ticket: Ticket) -> Option<(&mut Finished, &mut Settling)> {
        let Slot::Settling(trace) = slot_mut(&mut self.slots, ticket)? else { return None };
        Some((trace, &mut self.settling))
    }

    /// The seal of the trace's first revision, from when it is made until the store has it.
    pub(crate) fn draft(&self, trace: TraceId) -> Option<&Arc<Seal>> {
        self.slot(self.ticket_of(trace)?)?.draft()
    }

    pub(crate) fn drafts(&self) -> impl Iterator<Item = &Arc<Seal>> {
        self.slots.iter().filter_map(|(_, slot)| slot.draft())
    }

    /// An earlier time stands, since looking too soon is harmless and cheaper than a second timer.
    pub(crate) fn wake_by(&mut self, ticket: Ticket, alarm: Alarm) {
        let Some(Alarm { at, timer }) = self.live(ticket).map(|it| &mut it.schedule.alarm) else { return };
        *timer = alarm.timer;
        if alarm.at < *at {
            *at = alarm.at;
            self.timers.entry(alarm.at).or_default().push(ticket);
        }
    }

    /// The collections that have had news, or whose time has come. Those beyond `most` keep their turn.
    pub(crate) fn take_due(&mut self, now: Instant, most: usize) -> Vec<Ticket> {
        while let Some(timer) = self.timers.first_entry().filter(|timer| *timer.key() <= now) {
            let (time, mut tickets) = timer.remove_entry();
            tickets.retain(|&mut ticket| self.live(ticket).is_some());
            tickets.sort_unstable();
            for ticket in tickets {
                if let Some(collection) = self.live(ticket).filter(|collection| collection.schedule.alarm.at == time) {
                    collection.schedule.alarm = Alarm::NONE;
                    self.wake(ticket);
                }
            }
        }
        self.dirty.drain(..most.min(self.dirty.len())).collect()
    }
}
