//! Whether a stock SDK's request counts among the fleet's entries.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{LOOSE_VISIT, flag};
use backtrail_wire::ancestry::{Finding, Health, Position, Suspect, ToHost, span_key};

use super::rates::{counted, report_of};
use super::redaction::wrap;
use super::relays::{EXPORTED, export_as, quote};
use super::suspects::{CLIENT, CONSUMER, FAILED, PARENT, SERVER, exported, healthy, taught};
use super::*;

#[test]
fn requests_that_left_as_entries_are_amended_once_a_request_is_found_above_one() {
    for is_own_finding in [true, false] {
        let mut rig = taught(Position::Outside);
        rig.reports(None);
        rig.wait(17_000);
        rig.export_spans(Vec::from_iter((1..=100).map(healthy)));
        rig.wait(3_000);
        let first = rig.reports(None)[1].clone();
        assert_eq!(counted(&first).map(|(requests, _)| requests), [100, 100]);
        if is_own_finding {
            rig.find_all(Health::Healthy, Position::Inner);
        } else {
            let operations = vec![rig.suspects()[0].1.operation];
            rig.receive(0, ToAgent::Ancestry(ToHost::CalledFromInside(operations).into()));
        }
        rig.wait(10_000);
        let amendments = Vec::from_iter(rig.reports(Some(first.id)).iter().flat_map(|it| it.amendments.clone()));
        let own = amendments.iter().filter(|it| it.start_unix_ms == first.start_unix_ms && it.were_entries);
        assert_eq!(own.map(|it| it.requests.count).sum::<u64>(), 100);
    }
}

/// The lower span's own probe finds the upper one above it.
#[test]
fn a_request_with_two_spans_has_the_place_of_the_upper() {
    let span = |name: &[u8], id, kind, parent: u64, attributes| {
        let mut span = quote(id, kind, parent, attributes);
        span.splice(20..27, wrap(&[5], name));
        write_field(&mut span, 16, Value::Fixed32(0x100));
        record(1, LOOSE_VISIT, EXPORTED, Body::Span(&span))
    };
    for (kind, parent, position, entries) in [
        (SERVER, 0, Position::Called, (1, 1)),
        (SERVER, 99, Position::Outside, (1, 1)),
        (SERVER, 99, Position::Inner, (0, 0)),
        (CONSUMER, 0, Position::Called, (1, 1)),
        (CONSUMER, 99, Position::Outside, (1, 1)),
    ] {
        let report = report_of(|rig| {
            rig.raise_version();
            let receives = if kind == CONSUMER { &[("messaging.operation.type", "receive")][..] } else { &[] };
            let mut spans = [span(b"lower", 2, kind, PARENT, FAILED), span(b"upper", PARENT, kind, parent, receives)];
            spans.rotate_left((kind == CONSUMER).into());
            rig.export_spans(spans);
            for (link, Suspect { number, parent, .. }) in rig.suspects() {
                let position = Some(if parent == span_key(KEY, id(1), PARENT) { Position::Inner } else { position });
                let finding = Finding { number, health: Health::Unproven, position, is_presumed: false };
                rig.receive(link, ToAgent::Ancestry(ToHost::Findings(vec![finding]).into()));
            }
        });
        assert_eq!(counted(&report), [(1, 1), entries], "{kind}, {position:?}");
        assert!(report.rows.iter().all(|row| row.operation == KEY.operation("lower") && !row.is_doubtful));
    }
}

#[test]
fn a_browsers_own_span_is_no_request_of_the_fleets() {
    let click = [exported(1, CLIENT, 0, 40, &[])];
    let report = report_of(|rig| export_as(rig, "shop", ("telemetry.sdk.language", "webjs"), &click));
    assert_eq!(counted(&report), [(1, 0), (0, 0)]);
}

/// A stock SDK has called it, and so has sent no trail.
#[test]
#[should_panic(expected = "KNOWN ISSUE: it passes for an entry")]
fn known_issue_a_plug_in_that_a_stock_sdk_calls_is_no_entry() {
    let report = report_of(|rig| {
        rig.raise_version();
        rig.record(&[record(1, 1, EXPORTED & !flag::REPEATABLE, Body::Span(&quote(2, SERVER, PARENT, &[])))]);
        rig.find_all(Health::Healthy, Position::Inner);
    });
    assert_eq!(counted(&report)[0], (1, 0));
    assert_eq!(counted(&report)[1], (0, 0), "KNOWN ISSUE: it passes for an entry");
}
