//! The visits in flight on this host, and the triggers that fire for those that hang or whose process dies.

use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_model::{Cause, Class, ClusterKey, TraceId};
use smallvec::SmallVec;

use super::templates::{FeedTemplates, span_of};
use super::{Agent, Map, new_map};
use crate::pool::Pool;
use crate::pool::log::LONGEST_OPEN_MS;

/// An exporter's visit is given up after this many horizons, since its process may have died unseen.
const EXPORTED_HORIZONS: u64 = 5;
/// And any visit after this many, in case its ring was removed.
const LONGEST_HORIZONS: u64 = 24 * 60;
/// An exporter's visit that is open this long may be a Begin that was sent again after its End.
const RESENT_MS: u64 = 5_000;
/// A Begin is read at most this long after an End that another thread wrote.
const OVERTAKEN_MS: u64 = 1_000;
/// A search reads this many extents of spans alone in a row, so that a giant trace is not decompressed for it.
const SPAN_EXTENTS: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Visit {
    id: u64,
    process: Option<u64>,
    pub since_ms: u64,
    /// Its process dropped records at this time, and its End may have been one.
    doubted_ms: Option<u64>,
    /// Its Begin's flags. [`flag::ENTRY`] is cleared once it has been open too long.
    flags: u8,
    /// The End came first, and waits here for the Begin.
    ended: bool,
    /// The pool has been searched for its End.
    checked: bool,
}

#[derive(Debug)]
pub struct Visits {
    by_trace: Map<TraceId, SmallVec<[Visit; 1]>>,
    len: usize,
    /// Further visits are recorded as usual, but nothing fires for them and they do not count as running.
    limit: usize,
    /// When an End last found no room. Its Begin may be still to come.
    end_dropped_ms: Option<u64>,
}

impl Visits {
    pub fn new(key: ClusterKey, limit: usize) -> Self {
        Self { by_trace: new_map(key), len: 0, limit, end_dropped_ms: None }
    }

    pub fn begin(&mut self, header: &Header, process: Option<u64>, now_ms: u64) {
        let doubted_ms = self.end_dropped_ms.filter(|dropped_ms| now_ms < dropped_ms + OVERTAKEN_MS).and(Some(now_ms));
        // It may have ended already, so nothing fires for it.
        let (id, flags) = (header.visit, if doubted_ms.is_some() { 0 } else { header.flags });
        self.pair(
            header.trace,
            Visit { id, process, since_ms: now_ms, doubted_ms, flags, ended: false, checked: false },
        );
    }

    pub fn end(&mut self, header: &Header, now_ms: u64) {
        let visit = Visit {
            id: header.visit,
            process: None,
            since_ms: now_ms,
            doubted_ms: None,
            flags: 0,
            ended: true,
            checked: false,
        };
        self.pair(header.trace, visit);
    }

    /// A Begin and an End cancel each other, whichever comes first.
    #[inline]
    fn pair(&mut self, trace: TraceId, half: Visit) {
        use std::collections::hash_map::Entry;
        let has_room = self.len < self.limit;
        let mut leave_out = || self.end_dropped_ms = self.end_dropped_ms.max(half.ended.then_some(half.since_ms));
        match self.by_trace.entry(trace) {
            Entry::Vacant(entry) if has_room => drop(entry.insert([half].into())),
            Entry::Vacant(_) => return leave_out(),
            Entry::Occupied(mut entry) => match entry.get().iter().rposition(|visit| visit.id == half.id) {
                Some(place) if entry.get()[place].ended != half.ended => {
                    entry.get_mut().swap_remove(place);
                    if entry.get().is_empty() {
                        entry.remove();
                    }
                    self.len -= 1;
                    return;
                }
                None if has_room => entry.get_mut().push(half),
                None => return leave_out(),
                Some(_) => return,
            },
        }
        self.len += 1;
    }

    pub fn is_running(&self, trace: TraceId) -> bool {
        self.by_trace.get(&trace).is_some_and(|visits| visits.iter().any(|visit| !visit.ended))
    }

    /// Notes that the End of each chosen visit may have been dropped.
    pub fn doubt(&mut self, time_ms: u64, chosen: impl Fn(&Visit) -> bool) {
        for visit in self.by_trace.values_mut().flatten().filter(|visit| chosen(visit)) {
            visit.doubted_ms.get_or_insert(time_ms);
        }
    }

    pub fn doubt_process(&mut self, process: Option<u64>, now_ms: u64) {
        self.doubt(now_ms, |visit| visit.process == process);
    }

    /// The chosen visits may have ended long ago: nothing fires for them, and they are soon forgotten.
    pub fn disarm(&mut self, now_ms: u64, chosen: impl Fn(TraceId, &Visit) -> bool) {
        for (&trace, visits) in &mut self.by_trace {
            for visit in visits.iter_mut().filter(|visit| chosen(trace, visit)) {
                (visit.flags, visit.doubted_ms) = (0, Some(now_ms));
            }
        }
    }

    /// The trace's visits from before `time_ms` will not fire for being open too long.
    pub fn excuse(&mut self, trace: TraceId, time_ms: u64) {
        let visits = self.by_trace.get_mut(&trace).into_iter().flatten();
        visits.filter(|visit| visit.since_ms <= time_ms).for_each(|visit| visit.flags &= !flag::ENTRY);
    }

    /// The pool dates a record by its block, which may be earlier. No visit may be called hung because of that.
    pub fn assume_latest_arrivals(&mut self, now_ms: u64) {
        for visit in self.by_trace.values_mut().flatten() {
            visit.since_ms = now_ms.min(visit.since_ms + LONGEST_OPEN_MS);
        }
    }

    fn retain(&mut self, mut keep: impl FnMut(TraceId, &mut Visit) -> bool) {
        self.by_trace.retain(|&trace, visits| {
            self.len -= visits.len();
            visits.retain(|visit| keep(trace, visit));
            self.len += visits.len();
            !visits.is_empty()
        });
        if self.by_trace.capacity() > 1024.max(8 * self.by_trace.len()) {
            self.by_trace.shrink_to_fit();
        }
    }
}

impl Agent {
    /// Ends the visits that a dead process left open.
    pub(super) fn close_visits(&mut self, process: u64) {
        let open =
            self.visits.by_trace.iter().flat_map(|(&trace, visits)| visits.iter().map(move |&visit| (trace, visit)));
        let open: Vec<_> = open.filter(|(_, visit)| visit.process == Some(process)).collect();
        for (trace, visit) in open {
            if visit.flags & flag::AUTOMATIC != 0 {
                let cause = Cause { error: "the process died".into(), ..self.describe(trace, visit.id, "crash") };
                self.fire_for_visit(trace, Class::Error, cause);
            }
            let header = Header { trace, visit: visit.id, source: 0, flags: flag::CRASHED };
            if visit.doubted_ms.is_some() {
                // It may have ended long ago, so the death is no evidence of a crash during it.
                self.visits.end(&header, self.now.ms);
                self.give_up_on_end(trace);
            } else {
                let mut end = Vec::new();
                Record { header, body: Body::End { records: 0 } }.append_to(&mut end);
                self.take_records(Some(process), &[], &mut FeedTemplates::default(), &end);
            }
        }
    }

    /// Fires for requests that are still open at half the horizon, and forgets visits whose other half is lost.
    pub(super) fn sweep_visits(&mut self) {
        const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;
        let (now_ms, horizon_ms, half_ms) = (self.now.ms, self.settings.horizon_ms, self.real_horizon_ms() / 2);
        let (mut hung, mut ended, mut forgotten) = (Vec::new(), Vec::new(), Vec::new());
        let (key, pool) = (self.settings.key, &mut self.pool);
        self.visits.retain(|trace, visit| {
            let age_ms = now_ms.saturating_sub(visit.since_ms);
            if visit.process.is_none() && !visit.ended && !visit.checked && age_ms >= half_ms.min(RESENT_MS) {
                visit.checked = true;
                let is_end = |record: Record<'_>, _| matches!(record.body, Body::End { .. }).then_some(());
                if find_in_visit(pool, key.hash(trace), trace, visit.id, is_end).is_some() {
                    ended.push(trace);
                    return false;
                }
            }
            if visit.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY && age_ms >= half_ms {
                visit.flags &= !flag::ENTRY;
                hung.push((trace, *visit));
            }
            let keep = match visit {
                Visit { ended: true, .. } => age_ms < horizon_ms / 2,
                Visit { doubted_ms: Some(doubted_ms), .. } => now_ms < *doubted_ms + horizon_ms,
                Visit { process: None, .. } => age_ms < EXPORTED_HORIZONS * horizon_ms,
                Visit { .. } => age_ms < LONGEST_HORIZONS * horizon_ms,
            };
            if visit.ended { &mut ended } else { &mut forgotten }.extend((!keep).then_some(trace));
            keep
        });
        for (trace, visit) in hung {
            if visit.process.is_none() && self.predates_pool(trace, visit.id) || self.is_responding(trace, visit.id) {
                continue;
            }
            let cause = self.describe(trace, visit.id, "still_open");
            if self.judge.watches_open(&cause.service, cause.operation.as_bytes()) {
                self.fire_for_visit(trace, Class::Slow, cause);
            }
        }
        ended.into_iter().for_each(|trace| self.pins.touch(self.settings.key.hash(trace)));
        forgotten.into_iter().for_each(|trace| self.give_up_on_end(trace));
    }

    fn fire_for_visit(&mut self, trace: TraceId, class: Class, cause: Cause) {
        let service = self.judge.redactor().service(&cause.service).into_owned();
        self.fire(trace, class, self.now.unix_us, Cause { service, ..cause });
    }

    /// No End will come to replace a stored `running` gap, so the trace is offered for a verdict without it.
    fn give_up_on_end(&mut self, trace: TraceId) {
        let hash = self.settings.key.hash(trace);
        self.pins.get_mut(hash).into_iter().for_each(|pin| pin.unstored |= pin.version > 0);
        self.pins.touch(hash);
    }

    /// A visit that has begun its response, like an event stream, is open on purpose.
    fn is_responding(&mut self, trace: TraceId, visit: u64) -> bool {
        let begins_response = |record: Record<'_>, _| {
            span_of(&self.templates, record.body).filter(|span| backtrail_rules::begins_response(span)).map(drop)
        };
        find_in_visit(&mut self.pool, self.settings.key.hash(trace), trace, visit, begins_response).is_some()
    }

    /// An exporter may send a Begin again. If that is older than the pool, its End may have gone to the last one.
    fn predates_pool(&mut self, trace: TraceId, visit: u64) -> bool {
        let (now, hash) = (self.now, self.settings.key.hash(trace));
        let age_ms = find_in_visit(&mut self.pool, hash, trace, visit, |record, _| {
            matches!(record.body, Body::Begin { .. }).then(|| now.age_of(&record, now.ms))
        });
        age_ms > Some(self.now.ms.saturating_sub(self.pool.created_ms))
    }

    /// Names the visit's service and operation, if its Begin is still here.
    fn describe(&mut self, trace: TraceId, visit: u64, rule: &str) -> Cause {
        let named = find_in_visit(&mut self.pool, self.settings.key.hash(trace), trace, visit, |record, came_ms| {
            let Body::Begin { operation, .. } = record.body else { return None };
            let service = self.sources.named(record.header.source, came_ms)?.source.service.chars().take(128).collect();
            Some((service, String::from_utf8_lossy(operation).chars().take(128).collect()))
        });
        let (service, operation) = named.unwrap_or_default();
        Cause { rule: rule.into(), service, operation, ..Cause::default() }
    }
}

/// Searches a visit's records, oldest first, each with the time of its extent. It may pass over spans of a large trace.
fn find_in_visit<T>(
    pool: &mut Pool,
    hash: u64,
    trace: TraceId,
    visit: u64,
    pick: impl Fn(Record<'_>, u64) -> Option<T>,
) -> Option<T> {
    let mut extents: Vec<u64> = pool.log.extents(hash).collect();
    extents.reverse();
    let mut spans_left = 0_usize;
    extents.retain(|&extent| {
        spans_left = if pool.log.is_structural(extent) { 1 + SPAN_EXTENTS } else { spans_left.saturating_sub(1) };
        spans_left > 0
    });
    extents.into_iter().find_map(|extent| {
        let came_ms = pool.log.extent_ms(extent);
        let records = pool.log.read(&pool.memory, extent, trace).map(|(record, _)| record);
        records.filter(|record| record.header.visit == visit).find_map(|record| pick(record, came_ms))
    })
}
