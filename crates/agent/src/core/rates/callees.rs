//! A stock SDK's requests that have a parent. They are counted in rows of their own, which are *placed* as their report leaves:
//! among the fleet's entries, outside them, or among the doubtful ones, by what [probes](crate::core::suspects) have found.
//! If a finding then shows an outside request among those that left as calls, the next report amends theirs.

use std::sync::Arc;

use backtrail_model::rates::{Amendment, INTERVAL_MS, RateReport, RateRow};
use backtrail_wire::ancestry::ANSWERED_MS;

use super::Rates;
use crate::core::suspects::operation_key;
use crate::core::{Agent, Map};

/// No finding comes later after its request's interval.
const AMENDABLE_MS: u64 = 60_000;

#[derive(Default)]
pub struct Callees {
    /// By the place of a row of entries in the open interval, that of the row for those with a parent.
    places: Map<usize, usize>,
    closed_ms: u64,
    /// The sequence number of the first report that is not placed.
    placed_before: u64,
    /// The rows that were lately placed as calls, each with its operation.
    calls: Vec<(u64, Amendment)>,
}

/// No row leaves the host with these marks.
pub fn is_unplaced(row: &RateRow) -> bool {
    row.is_doubtful && !row.is_entry
}

impl Callees {
    pub fn end_interval(&mut self, start_unix_ms: u64, now_ms: u64) {
        self.places.clear();
        self.closed_ms = now_ms;
        self.calls.retain(|(_, call)| start_unix_ms.abs_diff(call.start_unix_ms) < AMENDABLE_MS);
    }

    pub fn are_placed(&self, report: &RateReport) -> bool {
        report.id.sequence < self.placed_before
    }
}

impl Rates {
    /// The operation has had a request from outside, whose span came no earlier than `came_ms`.
    pub fn doubt_calls(&mut self, operation: u64, came_ms: u64) {
        let since_unix_ms = came_ms.saturating_add_signed(self.ahead_ms) / INTERVAL_MS * INTERVAL_MS;
        let is_doubted = |(of, call): &mut (u64, Amendment)| *of == operation && call.start_unix_ms >= since_unix_ms;
        self.open.amendments.extend(self.callees.calls.extract_if(.., is_doubted).map(|(_, amendment)| amendment));
    }

    pub(super) fn callee_row(&mut self, row: usize) -> usize {
        let rows = &mut self.open.rows;
        *self.callees.places.entry(row).or_insert_with(|| {
            rows.push(RateRow {
                requests: Default::default(),
                is_entry: false,
                is_doubtful: true,
                ..rows[row].clone()
            });
            self.polls.rows.extend(self.polls.rows.contains(&row).then_some(rows.len() - 1));
            rows.len() - 1
        })
    }
}

impl Agent {
    /// If it `may_wait`, the newest report waits for the first finding of a new operation.
    pub(in crate::core) fn place_callees(&mut self, may_wait: bool) {
        let Rates { closed, callees, open, .. } = &mut self.rates;
        let known = |row: &RateRow| self.suspects.operation(&row.service, row.operation);
        let (may_wait, placed_before) =
            (may_wait && self.now.ms < callees.closed_ms + ANSWERED_MS, callees.placed_before);
        for report in closed.iter_mut().filter(|report| report.id.sequence >= placed_before) {
            let is_awaited = |row: &RateRow| is_unplaced(row) && known(row).awaits_first_finding();
            if may_wait && report.id.sequence + 1 == open.id.sequence && report.rows.iter().any(is_awaited) {
                return;
            }
            callees.placed_before = report.id.sequence + 1;
            let start_unix_ms = report.start_unix_ms;
            for row in Arc::make_mut(report).rows.iter_mut().filter(|row| is_unplaced(row)) {
                let enters_fleet = known(row).enters_fleet(self.now.ms);
                (row.is_entry, row.is_doubtful) = (enters_fleet != Some(false), enters_fleet.is_none());
                if !row.is_entry {
                    let amendment = Amendment { start_unix_ms, requests: row.requests.clone() };
                    callees.calls.push((operation_key(&row.service, row.operation), amendment));
                }
            }
        }
    }
}
