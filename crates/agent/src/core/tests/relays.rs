//! Telling a gateway's requests from a sidecar's calls.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{LOOSE_VISIT, flag};

use super::pool_search::request;
use super::rates::{counted, report_of};
use super::redaction::wrap;
use super::*;

pub const EXPORTED: u8 = flag::TOP | flag::ENTRY | flag::AUTOMATIC | flag::REPEATABLE;
const INNER: u8 = flag::AUTOMATIC | flag::REPEATABLE;
const PARENT: u64 = 7;

/// Its IDs and kind come before its times, as in any span from the OTLP ports.
pub fn quote(id: u64, kind: u8, parent: u64, attributes: &[(&str, &str)]) -> Vec<u8> {
    let common = request("quote", 40, attributes);
    let after_kind = common.windows(2).position(|field| field == [0x30, 2]).unwrap() + 2;
    let head = [wrap(&[2], &id.to_be_bytes()), wrap(&[4], &parent.to_be_bytes()), wrap(&[5], b"quote")].concat();
    [&head, &[0x30, kind][..], &common[after_kind..]].concat()
}

fn call(trace: u64, code: &str) -> Vec<u8> {
    let span = quote(2, 3, PARENT, &[("http.status_code", code), ("response_flags", "-")]);
    record(trace, LOOSE_VISIT, EXPORTED, Body::Span(&span))
}

fn inbound(trace: u64) -> Vec<u8> {
    record(trace, LOOSE_VISIT, EXPORTED, Body::Span(&quote(PARENT, 2, 0, &[("http.status_code", "200")])))
}

pub fn export(rig: &mut Rig, records: &[Vec<u8>]) {
    rig.ingest(Batch { records: &records.concat(), ..Batch::new(Feed::Exporter { delay_ms: 5_500 }) });
}

pub fn export_as(rig: &mut Rig, service: &str, (key, value): (&str, &str), records: &[Vec<u8>]) {
    let resource = wrap(&[1], &[wrap(&[1], key.as_bytes()), wrap(&[2, 1], value.as_bytes())].concat());
    let sources = [Source { resource, ..source(service) }];
    let batch =
        Batch { records: &records.concat(), sources: &sources, ..Batch::new(Feed::Exporter { delay_ms: 5_500 }) };
    rig.agent.ingest(rig.now, &batch);
    rig.advance();
}

/// A client span that says neither where its parent is nor what made it.
fn unmarked(trace: u64, code: &str) -> Vec<u8> {
    record(trace, LOOSE_VISIT, INNER, Body::Span(&quote(2, 3, PARENT, &[("http.status_code", code)])))
}

fn with_local_parent(span: &[u8]) -> Vec<u8> {
    let mut span = span.to_vec();
    write_field(&mut span, 16, Value::Fixed32(0x101));
    span
}

/// Of the trace's trigger, which must have an error's priority. `None` if it has none.
fn is_undecided(rig: &mut Rig, trace: u64) -> Option<bool> {
    let (_, offer) = rig.offers().into_iter().find(|(_, offer)| offer.trace == TraceId::from(u128::from(trace)))?;
    let OfferReason::Fired { trigger, cause, .. } = offer.reason else { panic!("{offer:?}") };
    assert_eq!((trigger.class, &*cause.rule), (Class::Error, "failed"));
    Some(cause.is_undecided)
}

#[test]
fn a_proxys_client_span_is_a_request_only_if_its_parent_is_not_on_its_host() {
    let report = report_of(|rig| {
        export(rig, &[call(1, "503"), call(2, "404"), call(3, "200")]);
        rig.wait(6_000);
        assert_eq!([1, 2, 3].map(|trace| rig.is_pinned(trace)), [true, false, false]);
    });
    assert_eq!(counted(&report), [(3, 1); 2]);

    let report = report_of(|rig| {
        export(rig, &[inbound(1), call(1, "503"), call(2, "503")]);
        rig.wait(5_000);
        export(rig, &[inbound(2)]);
        rig.wait(1_000);
        assert_eq!(rig.counts(Class::Error).fired, 0);
    });
    assert_eq!(counted(&report), [(2, 0); 2]);
}

#[test]
fn a_plug_ins_call_is_the_parent_though_its_span_is_open() {
    let mut rig = Rig::new(4 << 20);
    rig.record(&[record(1, 1, 0, Body::Call { span: PARENT, number: 1, dialled: b"rates", service: b"" })]);
    export(&mut rig, &[call(1, "503")]);
    rig.wait(30_000);
    assert_eq!(rig.counts(Class::Error).fired, 0);
}

#[test]
fn a_sidecars_call_waits_longer_for_its_parent_and_fires_if_that_never_comes() {
    let mut rig = Rig::new(4 << 20);
    export(&mut rig, &[call(1, "200"), inbound(1), call(2, "503"), call(3, "503")]);
    rig.wait(15_000);
    export(&mut rig, &[inbound(2)]);
    rig.wait(6_000);
    assert_eq!([2, 3].map(|trace| rig.is_pinned(trace)), [false, true]);
    assert_eq!(is_undecided(&mut rig, 3), Some(true));
}

#[test]
fn a_gateways_failure_fires_though_the_agent_is_killed_while_it_waits() {
    let mut rig = Rig::new(4 << 20);
    export(&mut rig, &[call(1, "503"), call(2, "503"), inbound(2)]);
    let mut rig = rig.restart();
    rig.wait(21_000);
    assert_eq!((rig.is_pinned(1), rig.counts(Class::Error).fired), (true, 1));
}

#[test]
fn more_spans_than_can_wait_all_fire_or_are_counted() {
    let mut rig = Rig::new(64 << 20);
    let padding = "x".repeat(10_000);
    for trace in 1..=3_000 {
        let span = quote(2, 3, PARENT, &[("http.status_code", "503"), ("response_flags", "UH"), ("pad", &padding)]);
        export(&mut rig, &[record(trace, LOOSE_VISIT, EXPORTED, Body::Span(&span))]);
    }
    assert!(rig.counts(Class::Error).fired > 1_000);
    rig.wait(6_000);
    assert_eq!(rig.counts(Class::Error).fired, 3_000);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the wait has ended")]
fn known_issue_a_sidecars_call_is_no_request_though_its_parent_comes_after_the_wait() {
    let mut rig = Rig::new(4 << 20);
    export(&mut rig, &[call(1, "200"), inbound(1), call(2, "503")]);
    rig.wait(25_000);
    export(&mut rig, &[inbound(2)]);
    assert_eq!(rig.counts(Class::Error).fired, 0, "KNOWN ISSUE: the wait has ended");
}

#[test]
fn a_gateways_failure_fires_though_a_collector_brings_its_callers_spans() {
    let (click, fetch) = (quote(6, 1, 0, &[]), quote(PARENT, 3, 6, &[("http.status_code", "503")]));
    for (key, value, has_root, node, expected) in [
        ("host.name", "phone", true, "emissary", Some(true)),
        ("host.name", "phone", false, "emissary", Some(true)),
        ("telemetry.sdk.language", "webjs", false, "emissary", Some(false)),
        ("device.model.identifier", "iPhone3,4", true, "emissary", Some(false)),
        ("host.name", "phone", true, "router~10.4.0.2", Some(false)),
        ("host.name", "nightly-job", true, "sidecar~10.4.0.7", None),
    ] {
        let rig = &mut Rig::new(4 << 20);
        let mut caller = vec![record(1, LOOSE_VISIT, INNER | flag::FAILED, Body::Span(&with_local_parent(&fetch)))];
        caller.extend(has_root.then(|| record(1, LOOSE_VISIT, EXPORTED, Body::Span(&click))));
        export_as(rig, "app", (key, value), &caller);
        let span = quote(2, 3, PARENT, &[("http.status_code", "503"), ("response_flags", "UH"), ("node_id", node)]);
        export(rig, &[record(1, LOOSE_VISIT, EXPORTED, Body::Span(&span))]);
        rig.wait(21_000);
        assert_eq!(is_undecided(rig, 1), expected, "{value} {node}");
        assert_eq!(rig.requests_counted(), u64::from(has_root) + u64::from(expected == Some(false)), "{value} {node}");
    }
}

#[test]
fn a_call_that_a_request_survived_fires_nothing_however_deep_it_lies() {
    let mut rig = Rig::new(4 << 20);
    let fetch = with_local_parent(&quote(PARENT, 3, 6, &[("http.status_code", "503")]));
    export_as(&mut rig, "app", ("host.name", "pod"), &[record(1, LOOSE_VISIT, INNER, Body::Span(&fetch))]);
    export(&mut rig, &[call(1, "503")]);
    rig.wait(15_000);
    export_as(
        &mut rig,
        "app",
        ("host.name", "pod"),
        &[record(1, LOOSE_VISIT, EXPORTED, Body::Span(&quote(6, 2, 5, &[])))],
    );
    rig.wait(15_000);
    assert_eq!(rig.counts(Class::Error).fired, 0);
}

#[test]
fn a_gateways_client_span_with_no_flags_and_no_mark_of_envoy_is_a_request() {
    let report = report_of(|rig| {
        export(rig, &[unmarked(1, "503"), unmarked(2, "200"), unmarked(3, "200")]);
        rig.wait(6_000);
        assert_eq!((is_undecided(rig, 1), rig.counts(Class::Error).fired), (Some(false), 1));
    });
    assert_eq!(counted(&report), [(3, 1); 2]);

    let mut rig = Rig::new(4 << 20);
    export(&mut rig, &[unmarked(1, "503")]);
    let mut rig = rig.restart();
    rig.wait(6_000);
    assert!(rig.is_pinned(1));
}

#[test]
fn an_applications_calls_with_no_flags_are_no_requests_though_their_parents_come_late() {
    let report = report_of(|rig| {
        export(rig, &[unmarked(2, "503"), unmarked(1, "503"), inbound(1)]);
        rig.wait(6_000);
        export(rig, &[unmarked(3, "503")]);
        assert_eq!(rig.agent.relays.since_ms(), None);
        rig.wait(21_000);
        assert_eq!(rig.counts(Class::Error).fired, 0);
    });
    assert_eq!(counted(&report), [(1, 0); 2]);
}

#[test]
fn a_long_jobs_calls_are_no_requests_though_nothing_says_what_made_them() {
    let call =
        |id, code| record(1, LOOSE_VISIT, INNER, Body::Span(&quote(id, 3, PARENT, &[("http.status_code", code)])));
    for (job_ms, expected) in [(15_000, None), (21_000, Some(true))] {
        let mut rig = Rig::new(4 << 20);
        export(&mut rig, &[call(2, "503"), call(3, "200")]);
        rig.wait(job_ms);
        export(&mut rig, &[inbound(1)]);
        rig.wait(21_000 - job_ms);
        assert_eq!((is_undecided(&mut rig, 1), rig.requests_counted()), (expected, 1));
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: it passed for a gateway's request")]
fn known_issue_a_long_jobs_only_call_is_no_request_though_nothing_says_what_made_it() {
    let mut rig = Rig::new(4 << 20);
    export(&mut rig, &[unmarked(1, "503")]);
    rig.wait(15_000);
    export(&mut rig, &[inbound(1)]);
    rig.wait(6_000);
    let fired_and_counted = (rig.counts(Class::Error).fired, rig.requests_counted());
    assert_ne!(fired_and_counted, (1, 2), "KNOWN ISSUE: it passed for a gateway's request");
    assert_eq!(fired_and_counted, (0, 1));
}

#[test]
fn an_sdks_first_calls_with_no_flags_are_not_counted_and_fail_as_undecided() {
    let mut rig = Rig::new(4 << 20);
    export_as(&mut rig, "job", ("telemetry.sdk.language", "python"), &[unmarked(1, "503"), unmarked(2, "200")]);
    rig.wait(21_000);
    assert_eq!((is_undecided(&mut rig, 1), rig.counts(Class::Error).fired), (Some(true), 1));
    assert_eq!(rig.requests_counted(), 0);
}

#[test]
fn a_change_of_rules_leaves_no_waiting_request_uncounted() {
    let report = report_of(|rig| {
        export(rig, &[call(1, "503"), call(2, "200")]);
        rig.fire(1, Class::Manual);
        rig.agent.set_rules(Rules::parse("redact = ['user.email']").unwrap());
        rig.advance();
        rig.wait(6_000);
        assert_eq!(rig.counts(Class::Error).fired, 1);
    });
    assert_eq!(counted(&report), [(2, 1); 2]);
}

#[test]
fn a_gateways_failure_outlives_a_restart_though_its_trace_is_stored_as_slow() {
    let mut rig = Rig::new(4 << 20);
    export(&mut rig, &[call(1, "504")]);
    rig.store(1, Class::Slow, None);
    let mut rig = rig.restart();
    rig.wait(6_000);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn a_gateways_failure_for_a_browser_fires_though_the_pages_request_lies_above_it() {
    let mut rig = Rig::new(4 << 20);
    let page = record(1, LOOSE_VISIT, EXPORTED, Body::Span(&quote(9, 2, 0, &[])));
    let fetch = record(1, LOOSE_VISIT, INNER, Body::Span(&quote(PARENT, 3, 9, &[])));
    export_as(&mut rig, "shop", ("telemetry.sdk.language", "webjs"), &[fetch]);
    export(&mut rig, &[page, call(1, "504")]);
    rig.wait(6_000);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}
