//! A stock SDK's requests that have a parent. They are counted in rows of their own, which are *placed* as their report leaves:
//! among the fleet's entries, outside them, or among the doubtful ones, by what [probes](crate::core::suspects) have found.
//! If a finding then contradicts a row that has left, the next report amends it.
//!
//! A request with several spans has the name of its lowest, and the place of its topmost.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::TraceId;
use backtrail_model::outcome::KIND_CONSUMER;
use backtrail_model::proto::SpanHead;
use backtrail_model::rates::{Amendment, INTERVAL_MS, RateReport, RateRow, Requests};
use backtrail_wire::ancestry::ANSWERED_MS;

use super::Rates;
use crate::core::{Agent, Map};

/// No finding comes later after its request's interval.
const AMENDABLE_MS: u64 = 60_000;
/// A request's server spans end together, so few others come between them.
const MOST_NESTED: usize = 4_096;
/// In each of two generations.
const MOST_POLLS: usize = 16_384;

/// The operation whose findings place a request. `None` if its topmost span has no parent, which makes it an entry.
pub type Placer = Option<u64>;

/// A stock span that may enter the fleet, or be part of a request that does.
#[derive(Clone, Copy)]
pub struct Candidate {
    /// Its operation's row of entries.
    pub entries: usize,
    pub placer: Placer,
}

/// A request that has been counted for a span whose parent in the same process has yet to come.
struct Nested {
    counted_as: Candidate,
    duration_ns: Option<u64>,
    has_failed: bool,
}

#[derive(Default)]
pub struct Callees {
    /// By the place of a row of entries in the open interval and by a placer, that of the row for those with a parent.
    places: Map<(usize, u64), usize>,
    /// By a hash of that parent.
    nested: Map<u64, Nested>,
    /// By their hashes, the spans that only receive messages: the latest, and those before.
    polls: [Map<u64, Placer>; 2],
    closed_ms: u64,
    /// By the sequence number of each closed report that is not placed, the placers of its unplaced rows in order.
    unplaced: BTreeMap<u64, Vec<u64>>,
    /// The rows that were lately placed as calls or as entries, each with its placer.
    placed: Vec<(u64, Amendment)>,
}

/// No row leaves the host with these marks.
pub fn is_unplaced(row: &RateRow) -> bool {
    row.is_doubtful && !row.is_entry
}

impl Callees {
    /// Drops the empty rows of a report that has just closed. `oldest` is the number of the oldest report that is kept.
    pub fn end_interval(&mut self, report: &mut RateReport, oldest: u64, now_ms: u64) {
        let is_kept = |row: &RateRow| row.requests.count + row.requests.failed > 0;
        let placers = BTreeMap::from_iter(self.places.drain().map(|((_, placer), row)| (row, placer)));
        let kept = placers.into_iter().filter(|&(row, _)| is_kept(&report.rows[row]));
        self.unplaced.insert(report.id.sequence, kept.map(|(_, placer)| placer).collect());
        self.unplaced.retain(|&sequence, _| sequence >= oldest);
        report.rows.retain(is_kept);
        self.nested.clear();
        self.closed_ms = now_ms;
        self.placed.retain(|(_, placed)| report.start_unix_ms.abs_diff(placed.start_unix_ms) < AMENDABLE_MS);
    }

    pub fn are_placed(&self, report: &RateReport) -> bool {
        !self.unplaced.contains_key(&report.id.sequence)
    }
}

impl Rates {
    /// A request of the operations that `is_meant` picks has come from inside the fleet, or else from outside. Its span
    /// came no earlier than `came_ms`.
    pub fn contradict(&mut self, is_meant: impl Fn(u64) -> bool, is_from_inside: bool, came_ms: u64) {
        let since_unix_ms = came_ms.saturating_add_signed(self.ahead_ms) / INTERVAL_MS * INTERVAL_MS;
        let is_doubted = |(placer, placed): &mut (u64, Amendment)| {
            placed.were_entries == is_from_inside && placed.start_unix_ms >= since_unix_ms && is_meant(*placer)
        };
        self.open.amendments.extend(self.callees.placed.extract_if(.., is_doubted).map(|(_, amendment)| amendment));
    }

    /// A span that processes a message has the place of the one that received it.
    pub(super) fn candidate(&mut self, trace: TraceId, head: &SpanHead<'_>, entries: usize, own: Placer) -> Candidate {
        if u64::from(head.kind) != KIND_CONSUMER {
            return Candidate { entries, placer: own };
        }
        let polls = &mut self.callees.polls;
        let placer = polls.iter().find_map(|polls| polls.get(&trace.spread(head.parent)).copied()).unwrap_or(own);
        if self.polls.rows.contains(&entries) {
            if polls[0].len() >= MOST_POLLS {
                *polls = [Map::default(), std::mem::take(&mut polls[0])];
            }
            polls[0].insert(trace.spread(head.id), placer);
        }
        Candidate { entries, placer }
    }

    pub(super) fn row_of(&mut self, Candidate { entries, placer }: Candidate) -> usize {
        let (Some(placer), rows) = (placer, &mut self.open.rows) else { return entries };
        *self.callees.places.entry((entries, placer)).or_insert_with(|| {
            let requests = Requests::default();
            rows.push(RateRow { requests, is_entry: false, is_doubtful: true, ..rows[entries].clone() });
            self.polls.rows.extend(self.polls.rows.contains(&entries).then_some(rows.len() - 1));
            rows.len() - 1
        })
    }

    /// Call it once the span is counted. `added` is whether it has added a request, and a failure.
    pub(super) fn place_by_top(
        &mut self,
        trace: TraceId,
        head: &SpanHead<'_>,
        (own, is_nested): (Candidate, bool),
        (is_request, has_failed): (bool, bool),
    ) {
        let hash = |id: u64| trace.spread(id ^ u64::from(head.kind));
        let request = match is_request {
            true => Some(Nested { counted_as: own, duration_ns: super::duration_ns(head), has_failed }),
            false => self.callees.nested.remove(&hash(head.id)).map(|below| self.move_request(below, own.placer)),
        };
        if let Some(request) = request.filter(|_| is_nested) {
            if self.callees.nested.len() >= MOST_NESTED {
                self.callees.nested.clear();
            }
            self.callees.nested.insert(hash(head.parent), request);
        }
    }

    fn move_request(&mut self, request @ Nested { duration_ns, has_failed, .. }: Nested, placer: Placer) -> Nested {
        let counted_as = Candidate { placer, ..request.counted_as };
        let mut moved = Requests { count: 1, failed: has_failed.into(), ..Requests::default() };
        duration_ns.into_iter().for_each(|ns| moved.durations.count(ns));
        let [from, to] = [request.counted_as, counted_as].map(|candidate| self.row_of(candidate));
        self.open.rows[from].requests.remove(&moved);
        self.open.rows[to].requests.add(&moved);
        Nested { counted_as, ..request }
    }
}

impl Agent {
    /// If it `may_wait`, the newest report waits for the first finding of a new operation.
    pub(in crate::core) fn place_callees(&mut self, may_wait: bool) {
        let Rates { closed, callees, open, .. } = &mut self.rates;
        let may_wait = may_wait && self.now.ms < callees.closed_ms + ANSWERED_MS;
        for report in closed {
            let (sequence, start_unix_ms) = (report.id.sequence, report.start_unix_ms);
            let Some(placers) = callees.unplaced.get(&sequence) else { continue };
            let is_awaited = |&placer: &u64| self.suspects.operation(placer).awaits_first_finding();
            if may_wait && sequence + 1 == open.id.sequence && placers.iter().any(is_awaited) {
                return;
            }
            for (row, &placer) in Arc::make_mut(report).rows.iter_mut().filter(|row| is_unplaced(row)).zip(placers) {
                let enters_fleet = self.suspects.operation(placer).enters_fleet(self.now.ms);
                (row.is_entry, row.is_doubtful) = (enters_fleet != Some(false), enters_fleet.is_none());
                if let Some(were_entries) = enters_fleet {
                    let requests = row.requests.clone();
                    callees.placed.push((placer, Amendment { start_unix_ms, requests, were_entries }));
                }
            }
            callees.unplaced.remove(&sequence);
        }
    }
}
