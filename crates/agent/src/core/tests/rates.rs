//! Counting requests.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::rates::{RateReport, ReportId};
use backtrail_model::record::flag;
use backtrail_model::trail::{mark_span_id, mark_trace_id};
use backtrail_wire::inquiry::{HostAnswer, HostQuestion};

use super::pool_search::request;
use super::redaction::wrap;
use super::*;

/// The store's time when the rig's boot clock was at zero. The rig's wall clock is in 1970.
const BOOT_UNIX_MS: u64 = 1_800_000_000_000;
const ENTRY: u8 = flag::TOP | flag::ENTRY;
const INTERNAL: u64 = 1;
const SERVER: u64 = 2;
const CLIENT: u64 = 3;
const CONSUMER: u64 = 5;
const LOCAL: u32 = 0x100;
const REMOTE: u32 = 0x300;
/// The ID of a span that the fleet has made.
const INSIDE: u64 = mark_span_id(9);
const HTTP: &[(&str, &str)] = &[("http.request.method", "GET")];

/// A span named `quote`.
fn quote(id: u64, kind: u64, (parent, flags): (u64, u32), attributes: &[(&str, &str)]) -> Vec<u8> {
    let mut span = request("quote", 40, attributes);
    span.extend([wrap(&[2], &id.to_be_bytes()), wrap(&[4], &parent.to_be_bytes())].concat());
    write_field(&mut span, 6, Value::Varint(kind));
    write_field(&mut span, 16, Value::Fixed32(flags));
    span
}

fn begun(trace: u64, flags: u8, trail: &[u8], operation: &[u8]) -> Vec<u8> {
    let parent_span = if flags == flag::ENTRY && trail.is_empty() { 0 } else { INSIDE };
    let body = Body::Begin { start_unix_ns: 0, parent_span, start_boot_ms: 0, trail, operation };
    record(trace, 1, flags | flag::AUTOMATIC, body)
}

/// The report of an interval in which only this has happened.
pub fn report_of(happen: impl FnOnce(&mut Rig)) -> RateReport {
    report_after(Rig::new(4 << 20), happen)
}

/// The same for an agent that has just started.
pub fn report_after(mut rig: Rig, happen: impl FnOnce(&mut Rig)) -> RateReport {
    rig.reports(None);
    rig.wait(12_000);
    happen(&mut rig);
    rig.wait(10_000);
    RateReport::clone(&rig.reports(None)[1])
}

/// The requests and the failures of the service, and those that entered the fleet there.
pub fn counted(report: &RateReport) -> [(u64, u64); 2] {
    [false, true].map(|only_entries| {
        let rows = report.rows.iter().filter(|row| row.is_entry || !only_entries);
        rows.fold((0, 0), |(count, failed), row| (count + row.requests.count, failed + row.requests.failed))
    })
}

impl Rig {
    /// All that the agent has counted, if it has run for under half a minute and has never been asked.
    pub fn requests_counted(&mut self) -> u64 {
        self.wait(10_000);
        let mut reports = self.reports(None);
        reports.extend(self.reports(reports.last().map(|report| report.id)));
        reports.iter().map(|report| counted(report)[0].0).sum()
    }

    pub fn reports(&mut self, after: Option<ReportId>) -> Vec<std::sync::Arc<RateReport>> {
        self.reports_at(BOOT_UNIX_MS, after)
    }

    fn reports_at(&mut self, boot_unix_ms: u64, after: Option<ReportId>) -> Vec<std::sync::Arc<RateReport>> {
        self.receive(
            0,
            ToAgent::Question(HostQuestion::Rates { store_unix_ms: boot_unix_ms + self.now.ms, after }.into()),
        );
        self.sent_reports()
    }

    fn sent_reports(&mut self) -> Vec<std::sync::Arc<RateReport>> {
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

#[test]
fn each_sort_of_failed_span_counts_as_what_it_is() {
    let (entry, inner, late_failure, nothing) = ([(3, 3); 2], [(3, 3), (0, 0)], [(0, 3); 2], [(0, 0); 2]);
    let cases = [
        ("a request from outside", ENTRY, quote(2, SERVER, (7, REMOTE), HTTP), entry),
        ("a message from outside", ENTRY, quote(2, CONSUMER, (7, REMOTE), &[]), entry),
        ("a job", ENTRY, quote(2, INTERNAL, (0, LOCAL), &[]), entry),
        ("a worker with no kind, for an outsider", ENTRY, quote(2, INTERNAL, (7, REMOTE), &[]), entry),
        ("a worker with no kind", ENTRY, quote(2, INTERNAL, (INSIDE, REMOTE), &[]), inner),
        ("a message", ENTRY, quote(2, CONSUMER, (INSIDE, REMOTE), &[]), inner),
        ("a call", flag::TOP, quote(2, SERVER, (INSIDE, REMOTE), &[]), inner),
        ("a call with an internal span", flag::TOP, quote(2, INTERNAL, (INSIDE, REMOTE), HTTP), inner),
        ("a late failure", ENTRY, quote(2, INTERNAL, (INSIDE, LOCAL), HTTP), late_failure),
        ("a call's late failure", flag::TOP, quote(2, INTERNAL, (INSIDE, LOCAL), HTTP), [(0, 3), (0, 0)]),
        ("late work", flag::TOP, quote(2, INTERNAL, (INSIDE, LOCAL), &[]), nothing),
        ("a job in a pool of processes", flag::TOP, quote(2, INTERNAL, (INSIDE, REMOTE), &[]), nothing),
        ("a late call", flag::TOP, quote(2, CLIENT, (INSIDE, LOCAL), HTTP), nothing),
    ];
    let wrong = cases.into_iter().filter_map(|(what, flags, span, expected)| {
        let records = [1, 2, 3].map(|trace| record(trace, 1, flags | flag::FAILED, Body::Span(&span)));
        Some((what, counted(&report_of(|rig| rig.record(&records))))).filter(|(_, found)| *found != expected)
    });
    assert_eq!(Vec::from_iter(wrong), []);
}

#[test]
fn a_server_span_that_outlasts_the_one_around_it_is_the_same_request() {
    let (outer, inner) = (quote(INSIDE, SERVER, (0, LOCAL), HTTP), quote(2, SERVER, (INSIDE, LOCAL), HTTP));
    let report = report_of(|rig| {
        for (trace, first, second) in [(1, 0, 0), (2, 0, flag::FAILED), (3, flag::FAILED, flag::FAILED)] {
            rig.record(&[(first, &outer), (second, &inner)].map(|it| record(trace, 1, ENTRY | it.0, Body::Span(it.1))));
        }
    });
    assert_eq!(counted(&report), [(3, 2); 2]);
}

#[test]
fn a_stock_request_that_several_instrumentations_give_a_server_span_counts_once() {
    let report = report_of(|rig| {
        let mut export = |trace: u64, flags: u8, id: u64, parent: (u64, u32)| {
            rig.record(&[record(trace, 0, ENTRY | flags, Body::Span(&quote(id, SERVER, parent, HTTP)))]);
        };
        for (trace, inner, outer) in [(1, 0, 0), (2, 0, flag::FAILED), (3, flag::FAILED, flag::FAILED)] {
            export(trace, inner, 3, (2, LOCAL));
            export(trace, outer, 2, (1, LOCAL));
            export(trace, outer, 1, (0, LOCAL));
        }
        // Two requests under a span that started their server, and one that calls its own service.
        [2, 3].into_iter().for_each(|id| export(4, 0, id, (1, LOCAL)));
        export(5, 0, 2, (1, REMOTE));
        export(5, 0, 1, (0, LOCAL));
    });
    assert_eq!(counted(&report), [(7, 2); 2]);
}

#[test]
fn a_stock_span_that_receives_messages_adds_nothing_to_those_inside_it() {
    let report = report_of(|rig| {
        for (flags, id, parent) in [(flag::FAILED, 2, 1), (0, 3, 1), (flag::FAILED, 1, 0)] {
            rig.record(&[record(1, 0, ENTRY | flags, Body::Span(&quote(id, CONSUMER, (parent, LOCAL), &[])))]);
        }
    });
    assert_eq!(counted(&report), [(2, 1); 2]);
}

#[test]
fn a_message_that_is_received_and_then_processed_counts_once() {
    let consumer = |name: &str, queue: &str, parent: u64| {
        let operation = if name == "poll" { "receive" } else { name };
        let attributes =
            [("messaging.system", "kafka"), ("messaging.operation", operation), ("messaging.destination.name", queue)];
        [
            quote(if name == "receive" { INSIDE } else { 2 }, CONSUMER, (parent, LOCAL), &attributes),
            wrap(&[5], name.as_bytes()),
        ]
        .concat()
    };
    let (receive, process) = (consumer("receive", "scans", 0), consumer("process", "scans", INSIDE));
    let only_received = ["scans", "labels"].map(|queue| consumer("poll", queue, 0));
    for visit in [0, 1] {
        let count = |spans: &[(&Vec<u8>, u8)]| {
            let records = Vec::from_iter(spans.iter().map(|it| record(1, visit, ENTRY | it.1, Body::Span(it.0))));
            counted(&report_of(|rig| rig.record(&records)))[0]
        };
        assert_eq!(count(&[(&receive, 0), (&process, 0)]), (1, 0));
        assert_eq!(count(&[(&receive, 0), (&process, flag::FAILED), (&process, 0)]), (2, 1));
        assert_eq!(count(&[(&receive, 0), (&process, 0), (&receive, flag::FAILED)]), (2, 1));
        for only_received in &only_received {
            assert_eq!(count(&[(&receive, 0), (&process, 0), (only_received, 0)]), (2, 0));
        }
    }
}

#[test]
fn a_call_whose_trail_was_stripped_does_not_enter_the_fleet_again() {
    let sure_and_doubtful = |parents: &[u64]| {
        let call = |(trace, &parent)| record(trace, 1, ENTRY, Body::Span(&quote(2, SERVER, (parent, REMOTE), HTTP)));
        let report = report_of(|rig| rig.record(&Vec::from_iter((1..).zip(parents).map(call))));
        [false, true]
            .map(|is| report.rows.iter().filter(|it| it.is_doubtful == is).map(|it| it.requests.count).sum::<u64>())
    };
    assert_eq!(sure_and_doubtful(&[7, INSIDE].repeat(100)), [100, 100]);
    assert_eq!(sure_and_doubtful(&[&[INSIDE][..], &[7; 2000]].concat().repeat(3)), [6000, 3]);
    let header = Header { trace: mark_trace_id(id(1)), visit: 1, source: 0, flags: ENTRY };
    let mut call = Vec::new();
    Record { header, body: Body::Span(&quote(2, SERVER, (INSIDE, REMOTE), HTTP)) }.append_to(&mut call);
    assert!(matches!(&report_of(|rig| rig.record(&[call])).rows[..], [row] if row.is_doubtful));
}

#[test]
fn a_rare_call_whose_trail_was_stripped_does_not_enter_the_fleet_again() {
    let call = record(1, 1, ENTRY, Body::Span(&quote(2, SERVER, (INSIDE, REMOTE), HTTP)));
    assert!(report_of(|rig| rig.record(&[call])).rows[0].is_doubtful);
}

#[test]
fn a_span_that_is_exported_while_open_counts_once_with_its_last_duration_and_outcome() {
    let copy = |flags, end_unix_ns| {
        let mut span = quote(2, SERVER, (0, REMOTE), HTTP);
        write_field(&mut span, 8, Value::Fixed64(end_unix_ns));
        record(1, 0, ENTRY | flag::REPEATABLE | flags, Body::Span(&span))
    };
    for open_until_ns in [0, 1, 1_000_000] {
        let [open, ended] = [copy(0, open_until_ns), copy(flag::FAILED, 8_000_000_000)];
        for copies in [[&open, &ended, &ended], [&ended, &open, &ended]] {
            let report = report_of(|rig| rig.record(&copies.map(Vec::clone)));
            assert_eq!(counted(&report)[0], (1, 1));
            assert!(report.rows[0].requests.durations.quantile_ns(0.01) > Some(7_000_000_000));
        }
    }
}

#[test]
fn the_requests_that_a_dead_process_was_serving_count_as_failed() {
    let report = report_of(|rig| {
        rig.record(&[
            // This one has been answered, and only its background work fails.
            begun(1, flag::ENTRY, b"", b"quote"),
            record(1, 1, ENTRY, Body::Span(&request("quote", 1, &[]))),
            begun(2, flag::ENTRY, b"", b"quote"),
            begun(3, flag::ENTRY, b"", b"GET"),
            begun(4, 0, b"a caller", b"quote"),
            begun(5, flag::ENTRY, b"a sender", b"quote"),
            record(6, INSIDE, ENTRY, Body::Span(&request("quote", 1, &[]))),
            begun(6, 0, b"", b"late work"),
        ]);
        (0..2).for_each(|_| rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) }));
    });
    assert_eq!((counted(&report), report.is_whole), ([(6, 6), (4, 4)], true));
    let unrouted = report.rows.iter().filter(|row| row.operation == backtrail_model::OperationKey::OTHERS);
    assert_eq!(Vec::from_iter(unrouted.map(|row| row.requests.count)), [1]);
}

#[test]
fn a_death_that_leaves_a_visit_unexplained_leaves_its_interval_not_whole() {
    let batch = Batch { closed: true, open_visits: &[(id(1), 1)], ..Batch::new(PROCESS) };
    assert!(!report_of(|rig| rig.ingest(batch)).is_whole);
    let report = report_of(|rig| {
        rig.record(&[begun(1, 0, b"", b"late work of a request that has been evicted")]);
        rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    });
    assert!(!report.is_whole);
}

#[test]
fn a_host_that_leaves_reports_its_last_requests() {
    let mut rig = Rig::new(4 << 20);
    rig.reports(None);
    for (trace, wait_ms) in [(1, 10_000), (2, 0)] {
        rig.record(&[record(trace, 1, ENTRY, Body::Span(&request("quote", 1, &[])))]);
        rig.wait(wait_ms);
    }
    rig.agent.goodbye(rig.now, false);
    rig.advance();
    let reports = Vec::from_iter(rig.sent_reports().iter().map(|report| (counted(report)[0].0, report.is_whole)));
    assert_eq!(reports, [(1, false); 2 * LINKS]);
}

#[test]
fn a_crash_after_the_response_counts_as_one_failure() {
    for flags in [ENTRY, ENTRY | flag::FAILED] {
        let report = report_of(|rig| {
            rig.record(&[
                begun(1, flag::ENTRY, b"", b"GET"),
                record(1, 1, flags, Body::Span(&request("quote", 1, &[]))),
            ]);
            (0..2).for_each(|_| rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) }));
        });
        assert_eq!((counted(&report), report.rows.len(), report.is_whole), ([(1, 1); 2], 1, true));
    }
}

#[test]
fn a_host_that_has_served_unheard_says_since_when_if_it_no_longer_has_those_counts() {
    let serve_for = |rig: &mut Rig, ms: u64| {
        rig.record(&[record(rig.now.ms, 1, ENTRY, Body::Span(&request("quote", 1, &[])))]);
        (0..ms / 1000).for_each(|_| rig.wait(1000));
    };
    let owned_up = |rig: &mut Rig| rig.reports(None)[0].unreported_since_unix_ms.map(|unix_ms| unix_ms - BOOT_UNIX_MS);
    // This pool's first agent has met no coordinator, and so does not know the cluster's version.
    let Rig { agent, now, .. } = Rig::new(4 << 20);
    let unheard = Agent::open(agent.settings, Memory::anonymous(4 << 20).unwrap(), now);
    let mut rig = Rig::open(unheard.into_memory(), Now { ms: now.ms + 15_000, ..now });
    serve_for(&mut rig, 20_000);
    assert_eq!(owned_up(&mut rig), Some(now.ms));
    for (unheard_ms, restarts, is_lost) in [(20_000, false, false), (300_000, false, true), (20_000, true, true)] {
        let mut rig = Rig::new(4 << 20);
        rig.receive(0, ToAgent::ClusterVersion(backtrail_model::version::Version::NEWEST));
        for _new_and_then_returning in 0..2 {
            let began_ms = rig.now.ms;
            serve_for(&mut rig, unheard_ms);
            if restarts {
                rig = rig.restart();
                serve_for(&mut rig, 20_000);
            }
            assert_eq!(owned_up(&mut rig), is_lost.then_some(began_ms));
            // Coordinators now expect it, and name it themselves.
            serve_for(&mut rig, 1000);
            rig = rig.restart();
            serve_for(&mut rig, 300_000);
            assert_eq!(owned_up(&mut rig), None);
            rig.agent.goodbye(rig.now, false);
            rig.now.ms += 60_000;
            rig = rig.restart();
        }
    }
}
