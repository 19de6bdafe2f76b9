//! A stock SDK's requests that have a parent. They are counted in rows of their own, which are *placed* as their report leaves:
//! among the fleet's entries, outside them, or among the doubtful ones, by what [probes](crate::core::suspects) have found.

use std::sync::Arc;

use backtrail_model::rates::{RateReport, RateRow};
use backtrail_wire::ancestry::ANSWERED_MS;

use super::Rates;
use crate::core::{Agent, Map};

#[derive(Default)]
pub struct Callees {
    /// By the place of a row of entries in the open interval, that of the row for those with a parent.
    places: Map<usize, usize>,
    closed_ms: u64,
    /// The sequence number of the first report that is not placed.
    placed_before: u64,
}

/// No row leaves the host with these marks.
pub fn is_unplaced(row: &RateRow) -> bool {
    row.is_doubtful && !row.is_entry
}

impl Callees {
    pub fn end_interval(&mut self, now_ms: u64) {
        self.places.clear();
        self.closed_ms = now_ms;
    }

    pub fn are_placed(&self, report: &RateReport) -> bool {
        report.id.sequence < self.placed_before
    }
}

impl Rates {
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
            for row in Arc::make_mut(report).rows.iter_mut().filter(|row| is_unplaced(row)) {
                let enters_fleet = known(row).enters_fleet(self.now.ms);
                (row.is_entry, row.is_doubtful) = (enters_fleet != Some(false), enters_fleet.is_none());
            }
        }
    }
}
