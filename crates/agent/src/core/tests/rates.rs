//! Counting requests.

use backtrail_model::rates::{RateReport, ReportId};
use backtrail_model::record::flag;
use backtrail_wire::inquiry::{HostAnswer, HostQuestion};

use super::pool_search::request;
use super::redaction::wrap;
use super::*;

/// The store's time when the rig's boot clock was at zero. The rig's wall clock is in 1970.
const BOOT_UNIX_MS: u64 = 1_800_000_000_000;

impl Rig {
    fn reports(&mut self, after: Option<ReportId>) -> Vec<std::sync::Arc<RateReport>> {
        self.reports_at(BOOT_UNIX_MS, after)
    }

    fn reports_at(&mut self, boot_unix_ms: u64, after: Option<ReportId>) -> Vec<std::sync::Arc<RateReport>> {
        self.receive(
            0,
            ToAgent::Question(HostQuestion::Rates { store_unix_ms: boot_unix_ms + self.now.ms, after }.into()),
        );
        let pick = |_, message: &_| match message {
            ToCoordinator::Answer(answer) if let HostAnswer::Rates(reports) = &**answer => Some(reports.clone()),
            _ => None,
        };
        self.take(pick).concat()
    }

    /// Each report's start in seconds after the boot, and whether it is whole.
    fn intervals(&mut self, after: Option<ReportId>) -> Vec<(u64, bool)> {
        self.reports(after).iter().map(|it| ((it.start_unix_ms - BOOT_UNIX_MS) / 1000, it.is_whole)).collect()
    }
}

#[test]
fn a_request_counts_once_though_it_is_exported_twice_or_fails_after_its_response() {
    let mut rig = Rig::new(4 << 20);
    let (span, flags) = (request("quote", 40, &[]), flag::TOP | flag::REPEATABLE);
    let sequel = [&span[..], &wrap(&[2], &[2; 8]), &wrap(&[4], &1u64.to_be_bytes()), &[6 << 3, 1]].concat();
    let refusal = request("quote", 40, &[("http.response.status_code", "503")]);
    for _ in 0..2 {
        rig.record(&[
            record(1, 1, flags, Body::Span(&span)),
            record(1, 1, flag::REPEATABLE, Body::Span(&request("inner", 1, &[]))),
            record(2, 1, flags, Body::Span(&span)),
            record(2, 1, flags | flag::FAILED, Body::Span(&sequel)),
            record(3, 1, flags, Body::Span(&refusal)),
        ]);
    }
    rig.wait(10_000);
    let [row] = &rig.reports(None)[0].rows.clone()[..] else { panic!("there is one operation") };
    assert_eq!((&*row.service, row.operation), ("rates", KEY.operation("quote")));
    assert_eq!((row.requests.count, row.requests.failed), (3, 2));
    assert!(row.requests.durations.quantile_ns(0.5).unwrap().abs_diff(40_000_000) < 2_500_000);
}

#[test]
fn reports_follow_the_stores_clock_and_are_not_whole_after_a_start_a_loss_or_a_pause() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    assert_eq!(rig.intervals(None), []);
    rig.wait(24_000);
    rig.ingest(Batch { dropped_records: 1, ..Batch::new(PROCESS) });
    rig.wait(20_000);
    rig.now.ms += 20_000;
    assert_eq!(rig.intervals(None), [(0, false), (10, true), (20, false)]);
    rig.wait(10_000);
    let last = rig.reports(None)[2].id;
    assert_eq!(rig.intervals(Some(last)), [(30, true), (40, false), (60, false)]);
}

#[test]
fn names_with_ids_in_them_share_a_row_and_are_all_counted() {
    let mut rig = Rig::new(4 << 20);
    let named = |trace| record(trace, 1, flag::TOP, Body::Span(&request(&format!("GET /parcels/{trace}"), 1, &[])));
    rig.record(&Vec::from_iter((1..=10_000).map(named)));
    rig.wait(10_000);
    let rows = rig.reports(None)[0].rows.clone();
    assert_eq!((rows.len(), rows.iter().map(|row| row.requests.count).sum()), (257, 10_000));
}

#[test]
fn an_interval_that_a_step_of_the_stores_clock_shortens_or_repeats_is_not_whole() {
    for (step_ms, expected) in
        [(25_000, [(100, true), (130, false), (140, true)]), (-8_000, [(100, true), (100, false), (110, true)])]
    {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let first = |rig: &mut Rig| rig.reports(None).first().map(|report| report.id);
        assert_eq!(first(&mut rig), None);
        rig.wait(40_000);
        let after = first(&mut rig).map(|id| ReportId { sequence: 9, ..id });
        rig.wait(64_000);
        rig.reports_at(BOOT_UNIX_MS.saturating_add_signed(step_ms), None);
        rig.wait(40_000);
        let reports = rig.reports_at(BOOT_UNIX_MS.saturating_add_signed(step_ms), after);
        let intervals = reports.iter().map(|it| ((it.start_unix_ms - BOOT_UNIX_MS) / 1000, it.is_whole));
        assert_eq!(Vec::from_iter(intervals), expected);
    }
}
