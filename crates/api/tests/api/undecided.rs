//! Undecided traces are shown wherever errors are.

use backtrail_model::Seal;
use backtrail_model::version::Version;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use serde_json::{Value, json};

use crate::support::*;

fn undecided(trace: u64, service: &str) -> Seal {
    let mut seal = seal(trace, 0, vec![group("a", service, [span(1, 0, "stream")])]);
    (seal.triggers[0].cause.rule, seal.triggers[0].cause.is_undecided) = ("aborted".into(), true);
    seal
}

async fn node() -> Node {
    let node = Node::start().await;
    node.store.state().version = Version::NEWEST;
    let failed = Span { status: Some(Status { code: 2, message: String::new() }), ..span(1, 0, "lookup") };
    let error = seal(2, 0, vec![group("a", "rates", [failed])]);
    node.put(&[undecided(1, "rates"), error, undecided(3, "rates"), undecided(4, "depots")]);
    node
}

#[tokio::test]
async fn a_search_for_errors_counts_the_undecided_traces_that_meet_its_other_filters() {
    let node = node().await;
    for path in ["traces", "kinds", "breakdown"] {
        for (filters, count) in [("", 3), ("&service=rates", 2), ("&service=customs", 0)] {
            let found = node.ok(&format!("/api/v1/{path}?class=error{filters}")).await;
            assert_eq!(found["undecided"], json!({"count": count, "exact": true}), "{path} {filters}");
        }
        assert_eq!(node.ok(&format!("/api/v1/{path}?class=slow")).await["undecided"], Value::Null);
    }
    assert_eq!(node.ok("/api/v1/kinds?class=undecided").await["total"], 3);
    let trigger = &node.ok(&format!("/api/v1/traces/{:032x}", 1)).await["triggers"][0];
    assert_eq!(json!([trigger["class"], trigger["undecided"]]), json!(["error", true]));
}

#[tokio::test]
async fn jaegers_search_for_errors_lists_undecided_traces_and_both_viewers_label_them() {
    let node = node().await;
    let range = format!("start={}&end={}", START_NS / 1000, START_NS / 1000 + 1_000_000);
    let found = node.ok(&format!(r#"/jaeger/api/traces?service=rates&{range}&tags={{"error":"true"}}"#)).await;
    let labelled = |trace: &Value| {
        let class = items(&trace["spans"][0]["tags"]).find(|tag| tag["key"] == "backtrail.class");
        json!([trace["traceID"].as_str().unwrap().trim_start_matches('0'), class.map(|tag| &tag["value"])])
    };
    let expected = json!([["3", "undecided"], ["2", null], ["1", "undecided"]]);
    assert_eq!(Value::from_iter(items(&found["data"]).map(labelled)), expected);
    let trace = node.ok(&format!("/tempo/api/traces/{:032x}", 1)).await;
    let label = json!([{"key": "backtrail.class", "value": {"stringValue": "undecided"}}]);
    assert_eq!(spans_in(&trace["batches"])[0]["attributes"], label);
}
