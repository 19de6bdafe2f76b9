//! A flagged request brings the traces that it links to or names.

use std::time::{Duration, SystemTime};

use backtrail_sdk::{Class, Inbound, Link, Peer, QueueHistory, Reason, Recorder, TraceId};
use serde_json::{Value, json};

use crate::support::*;

fn cluster(dir: &tempfile::TempDir) -> Up {
    Up::start(dir.path(), &["--hosts", "2", "--coordinators", "2", "--stores", "1"])
}

fn id(trace: u128) -> String {
    TraceId::from(trace).to_string()
}

/// Revision 1, which is what on-call opens first.
fn stored(up: &Up, trace: u128) -> Value {
    json(&eventually(|| get(&up.api(&format!("traces/{}", id(trace))), 200)))
}

#[track_caller]
fn assert_related(up: &Up, trace: u128, flagged: u128) -> Value {
    let found = stored(up, trace);
    let trigger = &found["triggers"][0];
    assert_eq!((&trigger["rule"], &trigger["related_to"]), (&json!("related"), &json!(id(flagged))), "{found}");
    assert_eq!(found["span_count"], 1, "{found}");
    found
}

/// Waits until the ledger has settled with these counts of `slow` triggers, among which are the related ones.
fn expect_slow(up: &Up, stored: u64, refused: u64) {
    let counts = json!({"fired": stored + refused, "merged": 0, "stored": stored, "refused": refused, "pending": 0, "dismissed": 0});
    up.ledger_when(|ledger| ledger["slow"] == counts);
}

/// Sends a message from a new trace. Returns its span and `tracestate`.
fn produce(producer: &Recorder, trace: u128, links_to: Option<u128>) -> (u64, String) {
    let mut entry = producer.visit("order", Inbound::root(trace.into()));
    links_to.inspect(|&earlier| _ = entry.link(Link { trace: earlier.into(), span: 1, ..Link::default() }));
    (entry.span_id(), entry.message(Peer::default()).tracestate().as_str().into())
}

#[test]
fn a_failed_batch_brings_its_producers_whole_and_stops_after_one_hop() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = cluster(&dir);
    let (producer, consumer) = (up.recorder("host-0"), up.recorder("host-1"));
    drop(producer.visit("basket", Inbound::root(9.into())));
    let messages = [1, 2, 3].map(|trace| (trace, produce(&producer, trace, Some(9))));

    let mut batch = consumer.visit("send mail", Inbound::root(100.into()).consumer());
    for (trace, (span, tracestate)) in &messages {
        // Not every consumer copies the message's `tracestate`.
        let trace_state = if *trace == 1 { "" } else { tracestate };
        batch.link(Link { trace: (*trace).into(), span: *span, trace_state, ..Link::default() });
    }
    // This producer is outside the fleet.
    batch.link(Link { trace: 4.into(), span: 4, ..Link::default() });
    assert!(batch.trigger(Class::Error, Reason::default()));
    drop(batch);

    for trace in 1..=3 {
        let found = assert_related(&up, trace, 100);
        assert_eq!((&found["gaps"], &found["host_count"]), (&json!([]), &json!(1)), "{found}");
    }
    expect_slow(&up, 3, 1);
    let absence = |trace| json(&get(&up.api(&format!("traces/{}", id(trace))), 404).unwrap());
    eventually(|| holds(absence(4)["reason"] == "not_found", absence(4)));
    assert_eq!(absence(9)["state"], "unknown");
}

#[test]
fn a_message_is_unanswered_until_a_consumer_links_to_it() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = cluster(&dir);
    let (producer, consumer) = (up.recorder("host-0"), up.recorder("host-1"));
    let consume = |trace: u128, span, inbound| {
        consumer.visit("send mail", inbound).link(Link { trace: trace.into(), span, ..Link::default() });
    };
    let [(taken, _), (queued, _)] = [1, 2].map(|trace| produce(&producer, trace, None));
    consume(1, taken, Inbound::default().consumer());
    // A span that is no consumer's may link to a message that is still in its queue.
    consume(2, queued, Inbound::default());
    [1, 2].into_iter().for_each(|trace| assert!(producer.trigger(trace.into(), Class::Error, Reason::default())));

    assert_eq!(stored(&up, 1)["gaps"], json!([]));
    assert_eq!(stored(&up, 2)["gaps"][0]["reason"], "unanswered");
    consume(2, queued, Inbound::default().consumer());
    assert_eq!(up.complete_trace(&id(2))["span_count"], 1);
}

#[test]
fn links_that_come_through_otlp_are_followed() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = cluster(&dir);
    let producer = up.recorder("host-0");
    let link = |trace| json!({"traceId": id(trace), "spanId": format!("{:016x}", produce(&producer, trace, None).0)});
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    let span = json!({
        "traceId": id(100), "spanId": "00000000000000aa", "name": "send mail", "kind": 5, "status": {"code": 2},
        "startTimeUnixNano": now.to_string(), "endTimeUnixNano": (now + 1000).to_string(), "links": ([1, 2, 3].map(link)),
    });
    let export = json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}).to_string();
    let request = http().post(format!("{}/v1/traces", text(&up.named("host-1")["otlp_http"])));
    assert_eq!(request.header("content-type", "application/json").body(export).send().unwrap().status(), 200);

    for trace in 1..=3 {
        let gaps = &assert_related(&up, trace, 100)["gaps"];
        // A stock SDK can never say that it has no more, but the message is known to have arrived.
        assert!(gaps.as_array().unwrap().iter().all(|gap| gap["cause"] == "no_counts"), "{gaps}");
    }
    expect_slow(&up, 3, 0);
}

#[test]
fn a_request_brings_those_that_held_it_up_and_those_that_its_trigger_names() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = cluster(&dir);
    let (service, other) = (up.recorder("host-0"), up.recorder("host-1"));
    let pool = QueueHistory::new(2, Duration::from_millis(5));
    let request = |trace: u128, waited_ms| {
        let mut entry = service.visit("quote", Inbound::root(trace.into()));
        pool.admit(&mut entry, Duration::from_millis(waited_ms));
        entry
    };
    (1..=3).for_each(|trace| drop(request(trace, 0)));
    drop(other.visit("migrate", Inbound::root(50.into())));
    assert!(request(100, 900).trigger_with_related(Class::Error, Reason::default(), &[50.into(), 50.into()]));
    assert!(request(101, 0).trigger(Class::Error, Reason::default()));

    [2, 3, 50].into_iter().for_each(|trace| assert_eq!(assert_related(&up, trace, 100)["complete"], true));
    assert_eq!(stored(&up, 100)["triggers"][0]["related"], json!([id(50)]));
    let spans = stored(&up, 101)["resourceSpans"].to_string();
    assert!(!spans.contains("links"), "a request that did not wait has no links: {spans}");
    expect_slow(&up, 3, 0);
}

#[test]
fn a_manual_trigger_names_related_traces() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = cluster(&dir);
    let service = up.recorder("host-0");
    [1, 100].into_iter().for_each(|trace| drop(service.visit("quote", Inbound::root(trace.into()))));
    up.ask(&["trigger", &id(100), "--related", &id(1), "--related", &id(2)]).unwrap();

    assert_eq!(assert_related(&up, 1, 100)["complete"], true);
    assert_eq!(stored(&up, 100)["triggers"][0]["related"], json!([id(1), id(2)]));
    assert!(up.ask(&["trace", &id(1)]).unwrap().contains(&id(100)));
    assert!(up.ask(&["trace", &id(100)]).unwrap().contains(&id(1)));
    expect_slow(&up, 1, 1);
    up.ledger_when(|ledger| ledger["manual"]["stored"] == 1);
}
