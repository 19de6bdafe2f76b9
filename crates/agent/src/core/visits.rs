//! The table of visits in flight on this host.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::record::{Header, LOOSE_VISIT, flag};
use backtrail_model::work::step;
use backtrail_model::{ClusterKey, TraceId};
use backtrail_ring::Listing;
use serde::{Deserialize, Serialize};

use super::long_visits::{Key, LongVisits};
use super::open_counts::OpenCounts;
use super::unbegun::Unbegun;
use super::{Map, new_map};
use crate::pool::log::LONGEST_OPEN_MS;

pub const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;
/// In [`Visit::flags`]: it has had its turn to fire for being open too long. No Begin has this bit.
const EXCUSED: u8 = flag::FIRED;
/// Likewise: its process has said that its response has begun.
pub const ANSWERED: u8 = flag::CANCELLED;
/// A Begin is read at most this long after an End that another thread wrote.
pub const OVERTAKEN_MS: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Running,
    /// The End came first, and waits here for the Begin.
    Ended,
    /// It was running in a pinned trace, and its End was given up for lost. If that comes, the trace is pinned again.
    GivenUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    pub id: u64,
    pub process: Option<u64>,
    pub since_ms: u64,
    /// Its process dropped records at this time, and its End may have been one.
    pub doubted_ms: Option<u64>,
    /// Its Begin's flags. [`flag::ENTRY`] is cleared once it has been open too long.
    pub flags: u8,
    pub state: State,
    /// The pool has been searched for its End.
    pub checked: bool,
    /// It began before the pool was found to be an older copy.
    pub is_rewound: bool,
}

impl Visit {
    pub fn running(header: &Header, process: Option<u64>, since_ms: u64) -> Self {
        let (id, flags) = (header.visit, header.flags);
        Self {
            id,
            process,
            since_ms,
            doubted_ms: None,
            flags,
            state: State::Running,
            checked: false,
            is_rewound: false,
        }
    }

    /// It will not fire for being open too long.
    pub fn excuse(&mut self) {
        self.flags = self.flags & !flag::ENTRY | if self.flags & flag::AUTOMATIC == 0 { 0 } else { EXCUSED };
    }

    /// Whether it has yet to be looked at for a hang. With `[[push]]` tables, an inner visit may be a queue's delivery.
    pub fn may_hang(&self, has_push_tables: bool) -> bool {
        self.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY
            || has_push_tables && self.flags & (flag::AUTOMATIC | EXCUSED) == flag::AUTOMATIC
    }

    /// Nothing tells whether a visit from before `rewound_ms` is still open. It is given up after a horizon, so it fires like
    /// an entry before that, in case it dies later.
    pub fn mark_rewound(&mut self, rewound_ms: u64) {
        if self.since_ms < rewound_ms {
            (self.is_rewound, self.doubted_ms) = (true, Some(rewound_ms));
            self.flags |= if self.flags & flag::AUTOMATIC == 0 { 0 } else { flag::ENTRY };
        }
    }
}

/// The visits of one trace. Nearly every trace has one, which needs no allocation.
#[derive(Debug, Default)]
struct OfTrace {
    first: Option<Visit>,
    others: BTreeMap<u64, Visit>,
    running: u32,
}

impl OfTrace {
    fn get(&self, id: u64) -> Option<&Visit> {
        step(&id);
        self.first.as_ref().filter(|visit| visit.id == id).or_else(|| self.others.get(&id))
    }

    fn insert(&mut self, visit: Visit) {
        self.running += u32::from(visit.state == State::Running);
        match self.first {
            None => self.first = Some(visit),
            Some(_) => drop(self.others.insert(visit.id, visit)),
        }
    }

    /// Returns whether the visit was there.
    fn remove(&mut self, id: u64) -> bool {
        let removed = self.first.take_if(|visit| visit.id == id).or_else(|| self.others.remove(&id));
        self.running -= u32::from(removed.is_some_and(|visit| visit.state == State::Running));
        removed.is_some()
    }

    fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.len()
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Visit> {
        self.first.iter_mut().chain(self.others.values_mut()).inspect(step)
    }
}

#[derive(Debug)]
pub struct Visits {
    by_trace: Map<TraceId, OfTrace>,
    len: usize,
    /// Further visits are recorded as usual, but do not count as running. Their hangs and deaths are found in the pool.
    limit: usize,
    /// How many visits have begun past the limit.
    pub untracked: u64,
    /// For each live process that has had such a visit, when its first began.
    pub untracked_since_ms: Map<u64, u64>,
    /// When the first and the last such visit began, of those that have not been looked at for a hang.
    pub unexamined_ms: Option<(u64, u64)>,
    /// When an End last found no room. Its Begin may be still to come.
    end_dropped_ms: Option<u64>,
    pub long: LongVisits,
    pub unbegun: Unbegun,
    pub counts: OpenCounts,
}

impl Visits {
    pub fn new(key: ClusterKey, limit: usize) -> Self {
        Self {
            by_trace: new_map(key),
            len: 0,
            limit,
            untracked: 0,
            untracked_since_ms: new_map(key),
            unexamined_ms: None,
            end_dropped_ms: None,
            long: LongVisits::new(key),
            unbegun: Unbegun::new(key),
            counts: OpenCounts::new(key),
        }
    }

    pub fn begin(&mut self, header: &Header, process: Option<u64>, now_ms: u64) {
        self.unbegun.remove(header);
        self.counts.begin(process, header.flags);
        let doubted_ms = self.end_dropped_ms.filter(|dropped_ms| now_ms < dropped_ms + OVERTAKEN_MS).and(Some(now_ms));
        // It may have ended already, so nothing fires for it.
        let flags = if doubted_ms.is_some() { 0 } else { header.flags };
        self.pair(header.trace, Visit { doubted_ms, flags, ..Visit::running(header, process, now_ms) });
    }

    /// A span shows that its visit is open, if the Begin is lost.
    #[inline]
    pub fn note_span(&mut self, header: &Header, process: u64, now_ms: u64) {
        let may_fire = header.flags & flag::AUTOMATIC != 0 && header.visit != LOOSE_VISIT;
        if may_fire && self.len < self.limit && !self.has(header.trace, header.visit) {
            self.unbegun.note_span(header, process, now_ms);
        }
    }

    /// Takes in a running visit that the table lacks. Such visits may take as much room again as the others.
    pub fn adopt(&mut self, trace: TraceId, visit: Visit) {
        if self.len < 2 * self.limit && !self.has(trace, visit.id) {
            self.by_trace.entry(trace).or_default().insert(visit);
            self.len += 1;
            // A restart may find no Begin for it, or no room.
            if visit.process.is_some() {
                self.long.keep(trace, visit);
            }
        }
    }

    #[inline]
    fn has(&self, trace: TraceId, id: u64) -> bool {
        self.by_trace.get(&trace).is_some_and(|visits| visits.get(id).is_some())
    }

    /// Returns whether the visit had been given up.
    pub fn end(&mut self, header: &Header, process: Option<u64>, now_ms: u64) -> bool {
        let visit = Visit { flags: 0, state: State::Ended, ..Visit::running(header, None, now_ms) };
        self.long.remove((header.trace, header.visit));
        self.unbegun.note_end(header);
        let begun = self.pair(header.trace, visit);
        // A process that has replaced its ring ends its older visits under another number.
        self.counts.end(begun.map_or(process, |begun| begun.process));
        begun.is_some_and(|begun| begun.state == State::GivenUp)
    }

    /// A Begin and an End cancel each other, whichever comes first. Returns the half that was cancelled.
    #[inline]
    fn pair(&mut self, trace: TraceId, half: Visit) -> Option<Visit> {
        let (is_end, entry) = (half.state == State::Ended, self.by_trace.entry(trace));
        if let Entry::Occupied(visits) = &entry
            && let Some(&known) = visits.get().get(half.id)
        {
            if (known.state == State::Ended) == is_end {
                // A Begin that comes twice is one visit.
                self.counts.end(half.process);
                return None;
            }
            Self::remove(entry, half.id, &mut self.len);
            return Some(known);
        }
        if self.len < self.limit {
            entry.or_default().insert(half);
            self.len += 1;
            if half.doubted_ms.is_some() {
                self.note_untracked(half);
            }
        } else if is_end {
            self.end_dropped_ms = self.end_dropped_ms.max(Some(half.since_ms));
        } else {
            self.note_untracked(half);
        }
        None
    }

    #[cold]
    fn note_untracked(&mut self, visit: Visit) {
        self.untracked += 1;
        let (first_ms, last_ms) = self.unexamined_ms.unwrap_or((visit.since_ms, visit.since_ms));
        self.unexamined_ms = Some((first_ms.min(visit.since_ms), last_ms.max(visit.since_ms)));
        if let Some(process) = visit.process {
            let since_ms = self.untracked_since_ms.entry(process).or_insert(visit.since_ms);
            *since_ms = visit.since_ms.min(*since_ms);
        }
    }

    #[inline]
    fn remove(entry: Entry<'_, TraceId, OfTrace>, id: u64, len: &mut usize) {
        let Entry::Occupied(mut visits) = entry else { return };
        *len -= usize::from(visits.get_mut().remove(id));
        if visits.get().len() == 0 {
            visits.remove();
        }
    }

    pub fn forget(&mut self, trace: TraceId, id: u64) {
        self.long.remove((trace, id));
        Self::remove(self.by_trace.entry(trace), id, &mut self.len);
    }

    /// Puts the journal's visits in the place of what the pool shows of them.
    pub fn restore_long(&mut self) {
        for (&(trace, id), &visit) in &self.long.all {
            Self::remove(self.by_trace.entry(trace), id, &mut self.len);
            let state = if visit.state == State::GivenUp { State::GivenUp } else { State::Running };
            self.by_trace.entry(trace).or_default().insert(Visit { id, state, ..visit });
            self.len += 1;
        }
    }

    /// Whether the table has the visit, and fires for it.
    pub fn is_armed(&self, trace: TraceId, id: u64) -> bool {
        let visit = self.by_trace.get(&trace).and_then(|visits| visits.get(id));
        visit.is_some_and(|visit| visit.flags & flag::AUTOMATIC != 0)
    }

    pub fn mark_rewound(&mut self, rewound_ms: u64) {
        self.iter_mut().for_each(|(_, visit)| visit.mark_rewound(rewound_ms));
    }

    pub fn is_running(&self, trace: TraceId) -> bool {
        self.by_trace.get(&trace).is_some_and(|visits| visits.running > 0)
    }

    /// Whether a visit of the trace that had begun by then is still running.
    pub fn has_run_since(&self, trace: TraceId, time_ms: u64) -> bool {
        let visits = self.by_trace.get(&trace).into_iter().flat_map(|it| it.first.iter().chain(it.others.values()));
        visits.inspect(step).any(|visit| visit.state == State::Running && visit.since_ms <= time_ms)
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (TraceId, &mut Visit)> {
        self.by_trace.iter_mut().flat_map(|(&trace, visits)| visits.iter_mut().map(move |visit| (trace, visit)))
    }

    /// The requests that entered here with automatic triggers and have not been open too long, and those whose End may
    /// have been dropped.
    pub fn open_entries(&mut self) -> impl Iterator<Item = (TraceId, &mut Visit)> {
        let is_open = |visit: &Visit| visit.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY && !visit.is_rewound;
        self.iter_mut().filter(move |(_, visit)| is_open(visit))
    }

    /// The process's open visits, those of one trace in a row.
    pub fn of_process(&mut self, process: u64) -> Vec<(TraceId, Visit)> {
        self.iter_mut()
            .filter(|(_, visit)| visit.process == Some(process))
            .map(|(trace, visit)| (trace, *visit))
            .collect()
    }

    /// Notes that the End of each chosen visit may have been dropped.
    pub fn doubt(&mut self, time_ms: u64, chosen: impl Fn(&Visit) -> bool) {
        for (_, visit) in self.iter_mut().filter(|(_, visit)| chosen(visit)) {
            visit.doubted_ms.get_or_insert(time_ms);
        }
    }

    /// The same for the process's visits of the `dropped` traces, or for all of them if those are unknown.
    pub fn doubt_process(&mut self, process: Option<u64>, dropped: Option<&[TraceId]>, now_ms: u64) {
        let dropped = dropped.map(BTreeSet::from_iter);
        let is_chosen =
            |trace, visit: &Visit| visit.process == process && dropped.as_ref().is_none_or(|all| all.contains(&trace));
        for (_, visit) in self.iter_mut().filter(|(trace, visit)| is_chosen(*trace, visit)) {
            visit.doubted_ms.get_or_insert(now_ms);
        }
        let waiting = self.unbegun.waiting.iter_mut().filter(|((trace, _), visit)| is_chosen(*trace, visit));
        waiting.for_each(|(_, visit)| visit.doubted_ms = Some(now_ms));
    }

    /// Takes a process's own word on its `open` visits, in the place of any Begin, End or stream's marker that was lost.
    pub fn settle(&mut self, process: u64, open: &[Key], listing: &Listing, now_ms: u64) {
        let [open, unanswered, spared] = [open, &listing.unanswered, &listing.spared].map(BTreeSet::from_iter);
        for &&(trace, visit) in &unanswered {
            if !self.has(trace, visit) {
                let header = Header { trace, visit, source: 0, flags: flag::AUTOMATIC };
                self.unbegun.waiting.entry((trace, visit)).or_insert(Visit::running(&header, Some(process), now_ms));
            }
        }
        // Returns false for a visit that has ended unseen.
        let settle = |trace: TraceId, visit: &mut Visit| {
            let key = (trace, visit.id);
            if visit.process != Some(process) || visit.flags & flag::AUTOMATIC == 0 || visit.is_rewound {
                return true;
            }
            if !open.contains(&key) {
                return !listing.is_whole || visit.doubted_ms.is_none();
            }
            visit.doubted_ms.take_if(|_| visit.state == State::Running);
            if unanswered.contains(&key) && visit.flags & EXCUSED == 0 {
                visit.flags |= flag::ENTRY;
            } else if spared.contains(&key) && visit.flags & flag::ENTRY != 0 {
                visit.flags |= ANSWERED;
            }
            true
        };
        self.unbegun.waiting.retain(|&(trace, _), visit| settle(trace, visit));
        for (trace, visit) in self.iter_mut() {
            if !settle(trace, visit) {
                visit.flags = 0;
            }
        }
    }

    /// The chosen visits may have ended long ago, unless the journal has them: nothing fires for them, and they are soon forgotten.
    pub fn disarm(&mut self, now_ms: u64, chosen: impl Fn(TraceId, &Visit) -> bool) {
        for (&trace, visits) in &mut self.by_trace {
            let is_chosen =
                |visit: &&mut Visit| chosen(trace, visit) && !self.long.all.contains_key(&(trace, visit.id));
            visits.iter_mut().filter(is_chosen).for_each(|visit| (visit.flags, visit.doubted_ms) = (0, Some(now_ms)));
        }
    }

    /// The trace's visits from before `time_ms` will not fire for being open too long.
    pub fn excuse(&mut self, trace: TraceId, time_ms: u64) {
        let visits = self.by_trace.get_mut(&trace).into_iter().flat_map(OfTrace::iter_mut);
        visits.filter(|visit| visit.since_ms <= time_ms).for_each(Visit::excuse);
    }

    /// Nor will those that had been in doubt for `horizon_ms` at `time_ms`.
    pub fn excuse_given_up(&mut self, time_ms: u64, horizon_ms: u64) {
        let given_up =
            self.iter_mut().filter(|(_, visit)| visit.doubted_ms.is_some_and(|ms| ms + horizon_ms <= time_ms));
        given_up.for_each(|(_, visit)| visit.excuse());
    }

    /// The pool dates a record by its block, which may be earlier. No visit may be called hung because of that.
    pub fn assume_latest_arrivals(&mut self, now_ms: u64) {
        self.iter_mut().for_each(|(_, visit)| visit.since_ms = now_ms.min(visit.since_ms + LONGEST_OPEN_MS));
    }

    /// The visits of one trace come in a row. `keep` may change their states.
    pub fn retain(&mut self, mut keep: impl FnMut(TraceId, &mut Visit) -> bool) {
        self.by_trace.retain(|&trace, visits| {
            self.len -= visits.len();
            visits.first.take_if(|visit| !keep(trace, visit));
            visits.others.retain(|_, visit| keep(trace, visit));
            visits.running = visits.iter_mut().filter(|visit| visit.state == State::Running).count() as u32;
            self.len += visits.len();
            visits.len() > 0
        });
        if self.by_trace.capacity() > 1024.max(8 * self.by_trace.len()) {
            self.by_trace.shrink_to_fit();
        }
    }
}
