//! Counts by cause, and the times by which a trace is found.

use backtrail_model::{Basis, GapReason, RootCause, Seal, Site, TraceId};
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};

use crate::memory::SHARDS;
use crate::search::all_pages;
use crate::support::*;

const SECOND_NS: u64 = 1_000_000_000;

/// A request whose entry gave HTTP 500 this many seconds after 08:00, because of a failure in `service`.
fn failure(trace: u64, at_s: u64, service: &str, error: &str) -> Seal {
    let region = text("region", if trace.is_multiple_of(3) { "north" } else { "south" });
    let mut seal = seal(trace, 0, vec![group("h", "auth", [Span { attributes: vec![region], ..span(1, 0, "check") }])]);
    let site = Site { service: service.into(), operation: "lookup".into(), host: "h".into(), span: 1 };
    seal.headline.cause = Some(RootCause { basis: Basis::Failure, site, error: error.into() }.into());
    seal.headline.start_unix_ns = START_NS + at_s * SECOND_NS;
    seal
}

/// Each kind's service, count, first and last times of day, and the number of buckets that it is in.
fn shown(answer: &Value) -> Value {
    let row = |kind: &Value| {
        let counts: Vec<u64> = items(&kind["counts"]).map(|count| count.as_u64().unwrap()).collect();
        assert_eq!(
            (json!(counts.iter().sum::<u64>()), counts.len()),
            (kind["count"].clone(), items(&answer["timeline"]["counts"]).count())
        );
        let [first, last] = ["first", "last"].map(|key| &kind[key].as_str().unwrap()[11..19]);
        json!([kind["service"], kind["count"], first, last, counts.iter().filter(|&&count| count > 0).count()])
    };
    assert_eq!((&answer["unconfirmed"], &answer["truncated"]), (&json!(0), &json!(false)));
    items(&answer["kinds"]).map(row).collect()
}

#[tokio::test]
async fn two_outages_and_a_trickle_get_their_true_counts_and_times() {
    let node = Node::start().await;
    let first = (1..=3000).map(|trace| failure(trace, 600 + trace % 200, "rates", "KeyError"));
    let second = (4001..=4015).map(|trace| failure(trace, 200 + trace, "customs", "no such table"));
    let trickle = (0..120).map(|minute| failure(5000 + minute, minute * 60, "labels", "timeout"));
    first.chain(second).chain(trickle).collect::<Vec<_>>().chunks(100).for_each(|seals| _ = node.put(seals));

    let all = node.ok("/api/v1/kinds").await;
    let expected = json!([
        ["rates", 3000, "08:10:00", "08:13:19", 4],
        ["labels", 120, "08:00:00", "09:59:00", 120],
        ["customs", 15, "09:10:01", "09:10:15", 1]
    ]);
    assert_eq!((shown(&all), &all["total"]), (expected, &json!(3135)));
    let timeline = &all["timeline"];
    assert_eq!(
        (&timeline["start"], &timeline["step_ns"]),
        (&json!("2027-01-15T08:00:00.000000Z"), &json!(60 * SECOND_NS))
    );
    assert_eq!([9, 10, 70].map(|minute| &timeline["counts"][minute]), [1, 901, 16]);

    let day = node.ok("/api/v1/kinds?start=2027-01-15T00:00:00Z&end=2027-01-16T00:00:00Z&service=customs").await;
    assert_eq!(shown(&day), json!([["customs", 15, "09:10:01", "09:10:15", 1]]));
    assert_eq!((items(&day["timeline"]["counts"]).count(), &day["timeline"]["counts"][18]), (48, &json!(15)));
    let kind = day["kinds"][0]["kind"].as_str().unwrap();
    assert_eq!(all_pages(&node, &format!("kind={kind}")).await, (4001..=4015).rev().collect::<Vec<_>>());
    let trace = node.ok("/api/v1/traces/fa1").await;
    let cause = json!({"basis": "failure", "service": "customs", "operation": "lookup", "error": "no such table", "host": "h", "span_id": "0000000000000001", "rule": "failed"});
    assert_eq!((&trace["cause"], &trace["kind"]), (&cause, &json!(kind)));

    let north = node.ok("/api/v1/kinds?service=auth&attribute=region=north&start=2027-01-15T09:00:00Z").await;
    assert_eq!(
        shown(&north),
        json!([["labels", 20, "09:01:00", "09:58:00", 20], ["customs", 5, "09:10:02", "09:10:14", 1]])
    );
}

#[tokio::test]
async fn counting_a_services_traces_does_not_read_them() {
    let node = Node::start().await;
    (1..=200).for_each(|trace| _ = node.put(&[failure(trace, 0, "rates", "x")]));
    let bytes_read = async |query: &str| {
        node.store.state().bytes_read = 0;
        assert_eq!(node.ok(&format!("/api/v1/kinds?{query}")).await["total"], 200);
        node.store.state().bytes_read
    };
    assert_eq!(bytes_read("service=auth").await, bytes_read("").await);
}

#[tokio::test]
async fn a_count_leaves_out_what_only_the_index_would_match() {
    let node = Node::start().await;
    let with_gap = |trace| Seal { gaps: vec![gap("late", GapReason::Running, 0)], ..failure(trace, 0, "rates", "x") };
    let expired = node.put(&[with_gap(9)]);
    node.put(&[with_gap(1), with_gap(2)]);
    // The second revision's filters include the first's, which name a host that it no longer names.
    node.put(&[Seal { base: 1, ..failure(2, 0, "rates", "x") }]);
    assert_eq!(node.ok("/api/v1/kinds?host=late").await["total"], 2);
    node.store.expire_through(expired);
    assert_eq!(
        (&node.ok("/api/v1/kinds?host=late").await["total"], &node.ok("/api/v1/kinds").await["total"]),
        (&json!(1), &json!(2))
    );
}

#[tokio::test]
async fn a_trace_is_found_at_the_time_of_its_latest_trigger_or_work() {
    let node = Node::start().await;
    let (mut fired_late, mut worked_late) = (failure(1, 0, "rates", "x"), failure(2, 0, "mailer", "x"));
    fired_late.triggers[0].unix_us = (START_NS + 7200 * SECOND_NS) / 1000;
    worked_late.headline.duration_ns = 7100 * SECOND_NS;
    node.put(&[fired_late, worked_late, failure(3, 7150, "labels", "x"), failure(4, 1, "labels", "x")]);

    assert_eq!(all_pages(&node, "start=2027-01-15T09:45:00Z&limit=1").await, [1, 3, 2]);
    assert_eq!(all_pages(&node, "end=2027-01-15T08:15:00Z").await, [1, 2, 4]);
    let recent = node.ok("/api/v1/kinds?start=2027-01-15T09:45:00Z&service=rates").await;
    assert_eq!(shown(&recent), json!([["rates", 1, "10:00:00", "10:00:00", 1]]));
}

#[tokio::test]
async fn a_trace_is_no_longer_counted_once_its_oldest_entry_has_expired() {
    let node = Node::start().await;
    node.put(&[failure(1, 0, "rates", "x"), failure(2, 0, "rates", "x")]);
    let chunk = node.put_chunked(failure(3, 0, "rates", "x"), [group("h", "s", [span(2, 1, "step")])])[0];
    node.put(&[Seal { base: 1, ..failure(2, 0, "rates", "x") }, failure(4, 0, "rates", "x")]);
    assert_eq!(node.ok("/api/v1/kinds").await["total"], 4);
    node.store.hide_through(chunk);
    assert_eq!((all_pages(&node, "").await, &node.ok("/api/v1/kinds").await["total"]), (vec![4], &json!(1)));
}

#[tokio::test]
async fn a_service_that_only_an_earlier_cause_named_is_not_counted() {
    let node = Node::start().await;
    node.put(&[failure(1, 0, "pricing", "timeout")]);
    node.put(&[Seal { base: 1, ..failure(1, 0, "rates", "timeout") }]);
    for (service, total) in [("pricing", 0), ("rates", 1), ("auth", 1)] {
        assert_eq!(node.ok(&format!("/api/v1/kinds?service={service}")).await["total"], total, "{service}");
    }
}

#[tokio::test]
async fn the_largest_kind_is_listed_behind_more_kinds_than_a_shard_keeps() {
    let node = Node::start().await;
    let mut traces = (1..).filter(|&trace| TraceId::from(u128::from(trace)).shard(SHARDS) == 0);
    node.put(&traces.by_ref().take(200).map(|trace| failure(trace, 0, "rates", "outage")).collect::<Vec<_>>());
    let singles: Vec<_> = traces.take(11_000).map(|trace| failure(trace, 1, "rates", &trace.to_string())).collect();
    singles.chunks(500).for_each(|seals| _ = node.put(seals));
    let answer = node.ok("/api/v1/kinds?limit=1").await;
    let largest = &answer["kinds"][0];
    assert_eq!((&largest["error"], &largest["count"]), (&json!("outage"), &json!(200)));
    assert_eq!((&answer["total"], &answer["short_by"]), (&json!(11_200), &json!(1)));
}
