//! TraceQL in Backtrail's own API, and sorting by duration. crates/query tests what a query means.

use backtrail_model::{GapReason, Seal};
use opentelemetry_proto::tonic::common::v1::any_value::Value::IntValue;
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::json;

use crate::search::all_pages;
use crate::support::*;

pub fn escaped(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02X}")).collect()
}

fn lasting(ms: u64, span: Span) -> Span {
    Span { end_time_unix_nano: span.start_time_unix_nano + ms * 1_000_000, ..span }
}

/// `caller` calls `rates`, which takes so long and reads so many rows.
pub fn call(trace: u64, caller: &str, ms: u64) -> Seal {
    let select = Span { attributes: vec![pair("db.rows", IntValue(ms as i64))], ..span(3, 2, "SELECT") };
    let groups = vec![
        group("host-0", caller, [lasting(ms + 1, span(1, 0, "quote"))]),
        group("host-1", "rates", [lasting(ms, span(2, 1, "lookup")), select]),
    ];
    let mut seal = seal(trace, 0, groups);
    seal.headline.duration_ns = (ms + 1) * 1_000_000;
    seal
}

const SLOW_CALLS: &str = r#"{resource.service.name="gateway"} > {resource.service.name="rates" && duration>1s}"#;

fn calls() -> Vec<Seal> {
    let mut partial = call(4, "gateway", 1500);
    partial.gaps.push(gap("host-2", GapReason::Crashed, 2));
    vec![call(1, "gateway", 2000), call(2, "gateway", 20), call(3, "batch", 3000), partial]
}

#[tokio::test]
async fn slow_calls_from_one_service_to_another_are_listed_counted_and_broken_down() {
    let (node, q) = (Node::start().await, escaped(SLOW_CALLS));
    node.put(&calls());
    assert_eq!(all_pages(&node, &format!("q={q}")).await, [4, 1]);
    assert_eq!(all_pages(&node, &format!("q={q}&sort=duration")).await, [1, 4]);
    assert_eq!(all_pages(&node, &format!("q={q}&verdict=complete&host=host-1")).await, [1]);
    assert_eq!(node.ok(&format!("/api/v1/kinds?q={q}")).await["total"], 2);
    assert_eq!(node.ok(&format!("/api/v1/breakdown?by=service&q={q}")).await["total"], 2);
    let found = &node.ok(&format!("/api/v1/traces?q={q}")).await["traces"][0];
    let span = json!({
        "span_id": "0000000000000002", "name": "lookup", "service": "rates", "host": "host-1", "duration_ns": 1_500_000_000u64,
        "start": "2027-01-15T08:00:00.000002Z", "fields": {"resource.service.name": "rates"},
    });
    assert_eq!((&found["verdict"], &found["matched"]), (&json!("partial"), &json!({"count": 1, "spans": [span]})));
}

#[tokio::test]
async fn a_query_can_ask_about_the_whole_trace_even_if_that_has_no_spans() {
    let node = Node::start().await;
    node.put(&calls());
    node.put(&[Seal { gaps: vec![gap("host-0", GapReason::Crashed, 0)], ..seal(5, 0, vec![]) }]);
    for (query, expected) in [
        ("{}", &[5, 4, 3, 2, 1][..]),
        (r#"{.backtrail.verdict="partial"}"#, &[5, 4]),
        (r#"{.backtrail.class="slow"}"#, &[]),
        (r#"{trace:id="3"}"#, &[3]),
        ("{traceDuration>2001ms}", &[3]),
        ("{traceDuration>2s && traceDuration<1s}", &[]),
        ("{status=unset}", &[4, 3, 2, 1]),
    ] {
        assert_eq!(all_pages(&node, &format!("q={}", escaped(query))).await, expected, "{query}");
    }
}

#[tokio::test]
async fn spans_are_related_across_chunks_and_revisions_and_a_copy_counts_once() {
    let node = Node::start().await;
    let leaves = || group("host-1", "rates", (10..20).map(|id| lasting(id, span(id, 2, "SELECT"))));
    node.put_chunked(seal(1, 0, vec![group("host-0", "gateway", [span(1, 0, "quote")])]), [leaves()]);
    let q = escaped(r#"{name="quote"} >> {name="SELECT"} | select(span:parentID, status)"#);
    assert_eq!(all_pages(&node, &format!("q={q}")).await, [0; 0], "the span between them is missing");
    node.put(&[seal(1, 1, vec![group("host-1", "rates", [span(2, 1, "lookup")]), leaves()])]);
    let matched = &node.ok(&format!("/api/v1/traces?q={q}&spans=2")).await["traces"][0]["matched"];
    let durations = Vec::from_iter(items(&matched["spans"]).map(|span| span["duration_ns"].as_u64().unwrap()));
    assert_eq!((&matched["count"], durations), (&json!(10), vec![19_000_000, 18_000_000]));
    assert_eq!(matched["spans"][0]["fields"], json!({"span:parentID": "0000000000000002", "status": "unset"}));
    assert_eq!(all_pages(&node, &format!("q={}", escaped("{span:childCount=10}"))).await, [1]);
}

#[tokio::test]
async fn a_draft_is_found_with_its_matching_spans() {
    let node = Node::start().await;
    node.store.state().drafts = vec![Some(calls())];
    let found = node.ok(&format!("/api/v1/traces?draft=true&q={}", escaped(SLOW_CALLS))).await;
    let names = Vec::from_iter(items(&found["traces"]).map(|trace| &trace["matched"]["spans"][0]["duration_ns"]));
    assert_eq!(
        (names, &found["unsearched_drafts"]),
        (vec![&json!(1_500_000_000), &json!(2_000_000_000)], &json!(false))
    );
}

#[tokio::test]
async fn the_longest_come_first_over_many_pages_by_their_latest_revisions() {
    let node = Node::start().await;
    let ms = |trace: u64| if trace == 9 { 5000 } else { trace * 7919 % 500 };
    node.put(&Vec::from_iter((1..=2000).map(|trace| call(trace, "gateway", trace * 7919 % 500))));
    node.put(&[Seal { base: 1, ..call(9, "gateway", 5000) }]);
    let mut expected = Vec::from_iter(1..=2000);
    expected.sort_by_key(|&trace| std::cmp::Reverse((ms(trace), trace)));
    assert_eq!(all_pages(&node, "sort=duration&limit=700").await, expected);
    expected.retain(|&trace| ms(trace) < 3);
    assert_eq!(all_pages(&node, &format!("sort=duration&limit=5&q={}", escaped("{.db.rows<3}"))).await, expected);
}

#[tokio::test]
async fn every_search_refuses_what_it_cannot_run() {
    let node = Node::start().await;
    for path in ["/api/v1/traces", "/api/v1/kinds", "/api/v1/breakdown", "/tempo/api/search"] {
        let answer = node.fetch(&format!("{path}?q={}", escaped("{} | count() > 2"))).await;
        assert_eq!(answer.status(), 400);
        assert!(answer.text().await.unwrap().contains("at character 6: count() is not supported"));
    }
    assert_eq!(node.get("/api/v1/traces?sort=name").await.0, 400);
}

#[tokio::test]
async fn giants_are_matched_only_as_far_as_there_is_memory_for_their_spans() {
    let node = Node::start().await;
    let mut last_chunks = Vec::new();
    for trace in 1..=4 {
        let mut giant = seal(trace, 0, Vec::new());
        giant.headline.spans = 2_000_000;
        // The first chunk confirms the match, so only the choice of the spans to show reads the last.
        let chunks = node.put_chunked(giant, (1..=40).map(|id| group("host-0", "jobs", [span(id, 0, "batch")])));
        last_chunks.push(chunks[39]);
    }
    // The index must have done its own reading.
    until(async || items(&node.ok("/api/v1/traces").await["traces"]).count() == 4).await;
    node.store.state().stuck.extend(last_chunks);
    let path = format!("/api/v1/traces?q={}", escaped(r#"{name="batch"}"#));
    let watching = async {
        until(async || node.store.state().stuck_reads > 0).await;
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    };
    tokio::select! {
        () = watching => assert_eq!(node.store.state().stuck_reads, 1),
        answer = node.get(&path) => panic!("{answer:?}"),
    }
}
