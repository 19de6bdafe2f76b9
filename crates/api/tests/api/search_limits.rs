//! Searches end on time, say how far they got, and leave room for reads.

use backtrail_model::{GapReason, Seal, TraceId};
use futures::future::join_all;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue};
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::json;

use crate::memory::SHARDS;
use crate::search::{all_pages, ids, tagged};
use crate::support::*;

/// Stores each trace in a pack of its own, and returns their positions.
fn put_singly(node: &Node, traces: u64) -> Vec<u64> {
    (1..=traces).map(|trace| node.put(&[tagged(trace, 1)])).collect()
}

#[tokio::test]
async fn a_search_that_runs_out_of_time_says_how_far_back_it_got() {
    let node = Node::start().await;
    let positions = put_singly(&node, 9);
    node.store.state().stuck.insert(positions[4]);
    let (page, jaeger, summaries, nothing) = tokio::join!(
        node.ok("/api/v1/traces"),
        node.ok("/jaeger/api/traces?service=gateway"),
        node.ok("/jaeger/api/v3/trace-summaries"),
        node.ok("/api/v1/traces?limit=2"),
    );
    let reached = "2027-01-15T08:00:00.006000Z";
    assert_eq!((ids(&page), &page["searched_back_to"]), (vec![9, 8, 7, 6], &json!(reached)));
    let warning = format!("the search ran out of time and got back only to {reached}: end its range there to go on");
    assert_eq!(jaeger["data"][0]["spans"][0]["warnings"], json!([warning]));
    assert_eq!(summaries["warnings"], json!([warning]));
    assert!(nothing["searched_back_to"].is_null(), "a full page did not run out of time");

    node.store.state().stuck.clear();
    let rest = node.ok(&format!("/api/v1/traces?page={}", page["next"].as_str().unwrap())).await;
    assert_eq!((ids(&rest), &rest["searched_back_to"]), (vec![5, 4, 3, 2, 1], &json!(null)));
}

#[tokio::test]
async fn a_silent_shard_does_not_cost_the_results_of_the_others() {
    let node = Node::start().await;
    put_singly(&node, 30);
    node.store.state().silent.insert(1);
    let (page, kinds) = tokio::join!(node.ok("/api/v1/traces"), node.ok("/api/v1/kinds"));
    let named = json!([{"shard": 1, "error": "it did not answer in time"}]);
    assert_eq!((&page["unreachable_shards"], &kinds["unreachable_shards"]), (&named, &named));
    assert!(!ids(&page).is_empty() && kinds["total"].as_u64() > Some(0));
}

#[tokio::test]
async fn a_crowd_of_searches_is_bounded_and_reads_go_on() {
    let node = Node::start().await;
    let positions = put_singly(&node, 60);
    assert_eq!(all_pages(&node, "").await.len(), 60);
    node.store.state().stuck.extend(&positions[1..]);

    // The searches that are admitted never end. They keep their places until their clients leave.
    let mut crowd = futures::stream::FuturesUnordered::from_iter((0..40).map(|_| node.get("/api/v1/traces")));
    for _ in 0..32 {
        let (status, body) = futures::StreamExt::next(&mut crowd).await.unwrap();
        assert_eq!((status, &body["error"]), (503, &json!("this node is busy with 8 other searches: try again")));
    }
    assert!(node.store.state().stuck_reads <= 32);
    let reads = ["/api/v1/traces/1", "/jaeger/api/traces/1", "/jaeger/api/v3/traces/1"];
    join_all(reads.map(|path| node.ok(path))).await;

    node.store.state().stuck.clear();
    drop(crowd);
    until(async || node.get("/api/v1/traces").await.0 == 200).await;
}

#[tokio::test]
async fn a_value_is_found_at_any_depth_that_is_shown() {
    let node = Node::start().await;
    let nested = |depth: u64| {
        let wrap = |value, _| Value::ArrayValue(ArrayValue { values: vec![AnyValue { value: Some(value) }] });
        let attributes = vec![pair("deep", (0..depth).fold(Value::StringValue("v".into()), wrap))];
        seal(depth, 0, vec![group("h", "s", [Span { attributes, ..span(1, 0, "step") }])])
    };
    node.put(&[nested(8), nested(9), nested(23)]);
    let mut found = all_pages(&node, "attribute=deep=v").await;
    found.sort_unstable();
    assert_eq!(found, [8, 9, 23]);
}

#[tokio::test]
async fn a_count_of_over_ten_thousand_candidates_a_shard_includes_no_trace_that_does_not_match() {
    let node = Node::start().await;
    let traces: Vec<u64> =
        (1..).filter(|&trace| TraceId::from(u128::from(trace)).shard(SHARDS) == 0).take(10_100).collect();
    for traces in traces.chunks(500) {
        let with_gap =
            |&trace: &u64| Seal { gaps: vec![gap("late", GapReason::Running, 0)], ..seal(trace, 0, Vec::new()) };
        node.put(&traces.iter().map(with_gap).collect::<Vec<_>>());
        node.put(&traces.iter().map(|&trace| seal(trace, 1, Vec::new())).collect::<Vec<_>>());
    }
    until(async || node.get("/api/v1/kinds").await.1["total"] == 10_100).await;
    let answer = node.ok("/api/v1/kinds?host=late").await;
    assert_eq!(answer["total"], answer["unconfirmed"]);
    let is_exact = answer["total"] == 0 && answer["truncated"] == false && answer["unreachable_shards"] == json!([]);
    assert!(is_exact, "{answer}");
}

#[tokio::test]
async fn a_count_says_how_many_traces_it_could_not_read() {
    let node = Node::start().await;
    let positions = put_singly(&node, 9);
    node.store.state().stuck.extend(positions);
    let answer = node.ok("/api/v1/kinds?attribute=id!=x").await;
    assert_eq!(["total", "unconfirmed", "unread"].map(|key| &answer[key]), [0, 0, 9]);
}

#[tokio::test]
async fn a_search_that_reaches_past_the_retention_says_so() {
    let node = Node::start().await;
    for path in ["traces", "kinds", "breakdown"] {
        for (range, is_past) in [("start=7d", true), ("end=now", true), ("start=71h", false)] {
            let found = node.ok(&format!("/api/v1/{path}?{range}")).await;
            assert_eq!(found["expired_before"].is_string(), is_past, "{path} {range}");
        }
    }
    let (status, answer) = node.get("/jaeger/api/traces?service=rates&start=1000000&end=2000000").await;
    assert!(status == 503 && answer.to_string().contains("retention"), "{answer}");
}
