//! Jaeger's and Tempo's APIs.

use backtrail_model::{GapReason, Seal, Source};
use opentelemetry_proto::tonic::common::v1::any_value::Value::DoubleValue;
use opentelemetry_proto::tonic::trace::v1::span::Link;
use opentelemetry_proto::tonic::trace::v1::{Span, Status, TracesData};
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
        ("service=gateway&tag=flag:false&start=1800000000007000&end=1800000000007000", 1),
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
    assert_eq!(node.get("/jaeger/api/v3/traces?query.attributes%5Bk%5D=v").await.1["error"]["httpCode"], 400);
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

async fn tempo_protobuf(node: &Node, path: &str) -> bytes::Bytes {
    let request = node.client.get(format!("{}/tempo/api/{path}", node.url)).header("accept", "application/protobuf");
    request.send().await.unwrap().bytes().await.unwrap()
}

#[tokio::test]
async fn tempo_marks_a_trace_with_gaps_as_partial() {
    let node = node().await;
    let protobuf = async |path: &str| tempo_protobuf(&node, path).await;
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
    assert!(node.ok("/tempo/api/traces/2").await.to_string().contains("backtrail.verdict"));
    assert_eq!(node.fetch("/tempo/api/traces/3").await.status(), 404);
    assert_eq!(node.fetch("/tempo/api/echo").await.text().await.unwrap(), "echo");
}

/// Trace 1 has everything that OTLP allows and Grafana's data sources cannot take. Trace 2 has no spans.
async fn awkward_node() -> Node {
    let node = Node::start().await;
    let odd = Span { attributes: vec![pair("ratio", DoubleValue(f64::NAN))], ..span(1, 0, "odd") };
    let unended = Span { end_time_unix_nano: 0, ..span(2, 1, "unended") };
    let bare = raw_group(Source::default(), [odd.encode_to_vec(), unended.encode_to_vec()]);
    node.put(&[
        seal(1, 0, vec![bare]),
        Seal { gaps: vec![gap("host-9", GapReason::Crashed, 0)], ..seal(2, 0, vec![]) },
    ]);
    node
}

#[tokio::test]
async fn tempo_sends_every_field_that_grafana_reads_without_a_check() {
    let node = awkward_node().await;
    for (trace, names) in [(1, &["odd", "unended"][..]), (2, &["no spans were collected"])] {
        let first = TracesData::decode(tempo_protobuf(&node, &format!("traces/{trace}")).await).unwrap();
        let second = TraceByIdResponse::decode(tempo_protobuf(&node, &format!("v2/traces/{trace}")).await).unwrap();
        assert_eq!(second.trace.as_ref(), Some(&first));
        for resource in &first.resource_spans {
            assert!(!resource.resource.as_ref().unwrap().attributes.is_empty());
            assert!(resource.scope_spans.iter().all(|scope| scope.scope.is_some()));
        }
        let spans = decoded_spans(first);
        assert_eq!(spans.iter().map(|span| &span.name).collect::<Vec<_>>(), names);
        for span in &spans {
            assert!(span.status.is_some() && (START_NS..=span.end_time_unix_nano).contains(&span.start_time_unix_nano));
        }
        assert!(trace == 2 || spans[0].attributes == [text("ratio", "NaN")]);
    }
}

#[tokio::test]
async fn every_result_of_a_jaeger_search_has_a_span() {
    let node = awkward_node().await;
    let found = node.ok("/jaeger/api/traces").await;
    assert_eq!(items(&found["data"]).map(|trace| items(&trace["spans"]).count()).collect::<Vec<_>>(), [1, 2]);
    let (trace, stand_in) = (&found["data"][0], &found["data"][0]["spans"][0]);
    assert_eq!(
        (&stand_in["operationName"], &stand_in["warnings"]),
        (&json!("no spans were collected"), &json!([WARNING]))
    );
    assert_eq!(trace["processes"][stand_in["processID"].as_str().unwrap()]["serviceName"], "backtrail");

    let found = node.ok("/jaeger/api/v3/traces").await["result"]["resourceSpans"].take();
    assert_eq!(spans_in(&found).len(), 3);
    assert!(!found.to_string().contains("doubleValue"), "Grafana cannot parse \"NaN\" as a number");
}

fn with_verdict(spans: &Value) -> Vec<&Value> {
    let has_verdict = |span: &&Value| items(&span["tags"]).any(|tag| tag["key"] == "backtrail.verdict");
    items(spans).filter(has_verdict).map(|span| &span["operationName"]).collect()
}

#[tokio::test]
async fn the_verdict_is_on_the_entry_whose_parent_is_outside_the_fleet() {
    let node = Node::start().await;
    let spans = [span(3, 2, "query"), span(2, 1, "call"), span(1, 99, "quote"), span(4, 1, "audit")];
    node.put(&[seal(1, 0, vec![group("h", "gateway", spans)])]);
    assert_eq!(with_verdict(&node.ok("/jaeger/api/traces/1").await["data"][0]["spans"]), ["quote"]);
}

#[tokio::test]
async fn a_link_that_says_child_of_names_a_parent() {
    let node = Node::start().await;
    let (trace_id, span_id) = (1u128.to_be_bytes().into(), 1u64.to_be_bytes().into());
    let link =
        Link { trace_id, span_id, attributes: vec![text("opentracing.ref_type", "child_of")], ..Link::default() };
    let child = Span { links: vec![link], ..span(2, 0, "step") };
    node.put(&[seal(1, 0, vec![group("h", "gateway", [child, span(1, 0, "entry")])])]);
    let spans = &node.ok("/jaeger/api/traces/1").await["data"][0]["spans"];
    assert_eq!(spans[0]["references"][0]["refType"], "CHILD_OF");
    assert_eq!(with_verdict(spans), ["entry"]);
    assert_eq!(node.ok("/jaeger/api/v3/trace-summaries").await["summaries"][0]["orphanSpanCount"], 0);
}

#[tokio::test]
async fn a_large_trace_is_summed_up_whole_and_listed_with_its_root() {
    let node = Node::start().await;
    let failed = |span| Span { status: Some(Status { code: 2, ..Status::default() }), ..span };
    let steps = (2..=6000).map(|id| span(id, 1, "step")).chain([failed(span(6001, 1, "step"))]);
    node.put(&[seal(1, 0, vec![group("h", "rates", steps), group("h", "gateway", [failed(span(1, 0, "quote"))])])]);
    let summary = &node.ok("/jaeger/api/v3/trace-summaries").await["summaries"][0];
    assert_eq!([&summary["errorSpanCount"], &summary["orphanSpanCount"]], [2, 0]);
    let spans = &node.ok("/jaeger/api/traces?service=gateway&maxDuration=0s").await["data"][0]["spans"];
    assert_eq!((items(spans).count(), with_verdict(spans)), (5000, vec![&json!("quote")]));
    let calls = node.ok("/jaeger/api/dependencies?endTs=1800000001000&lookback=5000").await["data"].take();
    assert_eq!(calls, json!([{"parent": "gateway", "child": "rates", "callCount": 6000}]));
}

#[tokio::test]
async fn lists_from_a_search_that_was_not_whole_say_so() {
    let node = node().await;
    node.put(
        &(3..40).map(|trace| seal(trace, 0, vec![group("h", "gateway", [span(1, 0, "quote")])])).collect::<Vec<_>>(),
    );
    node.store.state().down.insert(1);
    for list in ["dependencies?endTs=1800000001000", "services", "services/gateway/operations"] {
        let errors = node.ok(&format!("/jaeger/api/{list}")).await["errors"].to_string();
        assert!(errors.contains("could not reach 1 of"), "{list}: {errors}");
    }
}

#[tokio::test]
async fn lists_that_come_from_only_some_traces_say_so() {
    let node = Node::start().await;
    let quotes = |traces: std::ops::RangeInclusive<u64>| {
        node.put(&traces.map(|it| seal(it, 0, vec![group("h", "gateway", [span(1, 0, "quote")])])).collect::<Vec<_>>())
    };
    let check = async |lists: &[&str], expected: Option<&str>| {
        for list in lists {
            let answer = node.ok(&format!("/jaeger/api/{list}")).await;
            assert_eq!(answer["warnings"], json!(expected.map(|warning| [warning])), "{list}");
            assert_eq!(answer["errors"], Value::Null, "Grafana shows nothing of a list that has errors");
        }
    };
    let names = ["services", "v3/services", "services/gateway/operations", "v3/operations?service=gateway"];
    let calls = ["dependencies?endTs=1800000100000"];
    quotes(1..=200);
    check(&names, None).await;
    quotes(201..=1000);
    check(&names, Some("only the newest 200 traces were read")).await;
    check(&calls, None).await;
    quotes(1001..=1001);
    check(&calls, Some("only the newest 1000 traces were read")).await;

    node.put(&[seal(2000, 0, vec![group("h", "rates", (1..=5001).map(|id| span(id, 0, "step")))])]);
    check(&["operations?service=rates"], Some("only the first 5000 spans of a trace were read")).await;
}
