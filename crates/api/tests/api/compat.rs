//! Jaeger's and Tempo's APIs.

use backtrail_model::{GapReason, Seal};
use opentelemetry_proto::tonic::trace::v1::TracesData;
use prost::Message;
use serde_json::{Value, json};

use crate::output::rich_span;
use crate::support::*;

const WARNING: &str = "missing spans of host-9: crashed (a detail)";

/// Trace 1 is complete in its second revision, and trace 2 has a gap under its child span.
async fn node() -> Node {
    let node = Node::start().await;
    let spans = || vec![group("host-1", "eu/rates", [rich_span()]), group("host-0", "gateway", [span(1, 0, "quote")])];
    let partial = |trace| Seal { gaps: vec![gap("host-9", GapReason::Crashed, 2)], ..seal(trace, 0, spans()) };
    node.put(&[partial(1), partial(2), seal(1, 1, Vec::new())]);
    node
}

fn tag<'a>(span: &'a Value, key: &str) -> (&'a str, &'a Value) {
    let tag = items(&span["tags"]).find(|tag| tag["key"] == key).unwrap_or_else(|| panic!("no {key} in {span}"));
    (tag["type"].as_str().unwrap(), &tag["value"])
}

#[tokio::test]
async fn jaeger_gets_its_own_model_with_gaps_as_warnings() {
    let node = node().await;
    let trace = &node.ok("/jaeger/api/traces/2").await["data"][0];
    let (child, root) = (&trace["spans"][0], &trace["spans"][1]);
    assert_eq!([&trace["warnings"], &child["warnings"], &root["warnings"]], [&json!([WARNING]); 3]);
    assert_eq!(tag(root, "backtrail.verdict").1, "partial");
    assert_eq!((&child["startTime"], &child["duration"]), (&json!(1_800_000_000_000_002u64), &json!(5)));
    let references: Value = items(&child["references"]).map(|to| json!([to["refType"], to["spanID"]])).collect();
    assert_eq!(references, json!([["CHILD_OF", "0000000000000001"], ["FOLLOWS_FROM", "bbbbbbbbbbbbbbbb"]]));
    for (key, kind, value) in [
        ("error", "bool", json!(true)),
        ("span.kind", "string", json!("server")),
        ("least", "int64", json!("-9223372036854775808")),
        ("tenth", "float64", json!(0.1)),
        ("nan", "string", json!("NaN")),
        ("bytes", "binary", json!("AP/+")),
        ("array", "string", json!("[1,null]")),
    ] {
        assert_eq!(tag(child, key), (kind, &value));
    }
    assert_eq!(child["logs"][0]["fields"][0], json!({"key": "event", "type": "string", "value": "e"}));
    let process = &trace["processes"][child["processID"].as_str().unwrap()];
    assert_eq!((&process["serviceName"], tag(process, "host.name").1), (&json!("eu/rates"), &json!("host-1")));

    assert_eq!(node.ok("/jaeger/api/traces/1").await["data"][0]["warnings"], json!([]));
    let (status, body) = node.get("/jaeger/api/traces/3").await;
    assert_eq!((status, &body["errors"][0]["code"]), (404, &json!(404)));
}

#[tokio::test]
async fn jaeger_lists_and_searches_services_with_slashes() {
    let node = node().await;
    let data = async |path: &str| node.ok(&format!("/jaeger/api/{path}")).await["data"].take();
    assert_eq!(data("services").await, json!(["eu/rates", "gateway"]));
    assert_eq!(data("services/eu%2Frates/operations").await, json!(["rich"]));
    assert_eq!(data("services/eu/rates/operations").await, json!(["rich"]));
    assert_eq!(
        data("operations?service=eu/rates&spanKind=server").await,
        json!([{"name": "rich", "spanKind": "server"}])
    );
    let calls = data("dependencies?endTs=1800000001000&lookback=5000").await;
    assert_eq!(calls, json!([{"parent": "gateway", "child": "eu/rates", "callCount": 2}]));
    for (query, count) in [
        (r#"service=eu/rates&lookback=1h&maxDuration&minDuration=1.2ms&tags={"error":"true"}"#, 2),
        ("service=gateway&tag=flag:false&start=1800000000002000&end=1800000000002000", 1),
        ("service=gateway&limit=1", 1),
        ("service=gateway&minDuration=1s", 0),
        ("traceID=1&traceID=3&traceID=2", 2),
    ] {
        assert_eq!(items(&data(&format!("traces?{query}")).await).count(), count, "{query}");
    }
}

#[tokio::test]
async fn jaegers_third_api_speaks_otlp() {
    let node = node().await;
    let get = async |path: &str| node.ok(&format!("/jaeger/api/v3/{path}")).await;
    let trace = get("traces/2").await;
    let warnings = json!({"key": "@jaeger@warnings", "value": {"arrayValue": {"values": [{"stringValue": WARNING}]}}});
    assert_eq!(spans_in(&trace["result"]["resourceSpans"])[1]["attributes"][0], warnings);
    let found = get("traces?query.service_name=eu/rates&query.startTimeMin=2027-01-15T08:00:00Z").await;
    assert_eq!(spans_in(&found["result"]["resourceSpans"]).len(), 4);
    let summaries = get("trace-summaries?query.serviceName=gateway&query.searchDepth=1").await["summaries"].take();
    assert_eq!((items(&summaries).count(), &summaries[0]["errorSpanCount"]), (1, &json!(1)));
    assert_eq!(get("services").await, json!({"services": ["eu/rates", "gateway"]}));
    assert_eq!(
        get("operations?service=gateway").await,
        json!({"operations": [{"name": "quote", "spanKind": "internal"}]})
    );
    assert_eq!(node.get("/jaeger/api/v3/traces?query.service_name=none").await.1["error"]["httpCode"], 404);
}

#[derive(Message)]
struct TraceByIdResponse {
    #[prost(message, tag = 1)]
    trace: Option<TracesData>,
    #[prost(int32, tag = 3)]
    status: i32,
    #[prost(string, tag = 4)]
    message: String,
}

#[tokio::test]
async fn tempo_marks_a_trace_with_gaps_as_partial() {
    let node = node().await;
    let protobuf = async |path: &str| {
        let request =
            node.client.get(format!("{}/tempo/api/{path}", node.url)).header("accept", "application/protobuf");
        request.send().await.unwrap().bytes().await.unwrap()
    };
    for (trace, status, message) in [(1, 0, ""), (2, 1, WARNING)] {
        let response = TraceByIdResponse::decode(protobuf(&format!("v2/traces/{trace}?start=1&end=2")).await).unwrap();
        assert_eq!(
            (decoded_spans(response.trace.unwrap()).len(), response.status, &*response.message),
            (2, status, message)
        );
    }
    assert_eq!(decoded_spans(TracesData::decode(protobuf("traces/2").await).unwrap()).len(), 2);

    let partial = node.ok("/tempo/api/v2/traces/2").await;
    assert_eq!((&partial["status"], &partial["message"]), (&json!("PARTIAL"), &json!(WARNING)));
    let span = spans_in(&partial["trace"]["resourceSpans"])[0];
    assert_eq!((&span["spanId"], &span["kind"]), (&json!("AAAAAAAAAAI="), &json!("SPAN_KIND_SERVER")));
    assert!(node.ok("/tempo/api/v2/traces/1").await["status"].is_null());
    assert_eq!(node.fetch("/tempo/api/traces/3").await.status(), 404);
    assert_eq!(node.fetch("/tempo/api/echo").await.text().await.unwrap(), "echo");
}
