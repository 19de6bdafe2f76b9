//! The requests of Grafana's Tempo data source, and its strict reading of the answers. Both follow its source at version 13.5.

use std::collections::HashMap;
use std::mem::discriminant;

use opentelemetry_proto::tonic::common::v1::ArrayValue;
use opentelemetry_proto::tonic::common::v1::any_value::Value as Any;
use opentelemetry_proto::tonic::trace::v1::{Span as OtlpSpan, Status};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::support::*;
use crate::traceql::{call, escaped};

/// Tempo's `SearchResponse`. The data source reads it with `jsonpb`, which fails on an unknown field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Response {
    traces: Vec<Trace>,
    metrics: Metrics,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Metrics {
    completed_jobs: u32,
    total_jobs: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Trace {
    #[serde(rename = "traceID")]
    trace_id: String,
    root_service_name: String,
    root_trace_name: String,
    start_time_unix_nano: String,
    duration_ms: u32,
    span_sets: Vec<SpanSet>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SpanSet {
    spans: Vec<Span>,
    matched: u32,
    attributes: Vec<Pair>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Span {
    #[serde(rename = "spanID")]
    span_id: String,
    name: String,
    start_time_unix_nano: String,
    duration_nanos: String,
    attributes: Vec<Pair>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pair {
    key: String,
    value: Cell,
}

/// The only values that the data source can put in a table.
#[derive(Debug, PartialEq, Deserialize)]
enum Cell {
    #[serde(rename = "stringValue")]
    Text(String),
    #[serde(rename = "intValue")]
    Integer(String),
    #[serde(rename = "doubleValue")]
    Double(f64),
    #[serde(rename = "boolValue")]
    Boolean(bool),
}

fn cell<'a>(pairs: &'a [Pair], key: &str) -> &'a Cell {
    &pairs.iter().find(|pair| pair.key == key).unwrap_or_else(|| panic!("no {key}")).value
}

const RANGE: &str = "start=1799999000&end=1800000000";

/// Also builds the data source's table of spans, in which a key has one type.
async fn search(node: &Node, query: &str) -> Response {
    let answer = node.ok(&format!("/tempo/api/search?{RANGE}&limit=20&q={}&spss=2", escaped(query))).await;
    let (answer, mut columns) = (Response::deserialize(answer).unwrap(), HashMap::new());
    for set in answer.traces.iter().flat_map(|trace| &trace.span_sets) {
        for span in &set.spans {
            assert!([&span.start_time_unix_nano, &span.duration_nanos].iter().all(|it| it.parse::<u64>().is_ok()));
        }
        for Pair { key, value } in set.attributes.iter().chain(set.spans.iter().flat_map(|span| &span.attributes)) {
            let is_number = matches!(value, Cell::Integer(digits) if digits.parse::<i64>().is_ok());
            let column = discriminant(if is_number { &Cell::Double(0.0) } else { value });
            assert_eq!(*columns.entry(key.clone()).or_insert(column), column, "{key} has two types");
        }
    }
    answer
}

async fn found(node: &Node, query: &str) -> Vec<u64> {
    let traces = search(node, query).await.traces;
    traces.iter().map(|trace| u64::from_str_radix(&trace.trace_id, 16).unwrap()).collect()
}

async fn scene() -> Node {
    let node = Node::start().await;
    let array =
        Any::ArrayValue(ArrayValue { values: vec![text("", "a").value.unwrap(), text("", "b").value.unwrap()] });
    let mixed = [Any::IntValue(7), Any::DoubleValue(1e30), Any::BoolValue(true), array];
    let mut attributes = Vec::from_iter(mixed.map(|value| vec![pair("mixed", value)]));
    attributes[0].extend([text("odd key/x", "say \"hi\" (a|b)\\\n"), pair("ratio", Any::DoubleValue(f64::NAN))]);
    let spans = (1..).zip(attributes).map(|(id, attributes)| OtlpSpan {
        attributes,
        kind: 3,
        status: Some(Status { code: 2, message: "refused".into() }),
        ..span(id, 0, "GET /a")
    });
    let odd = spans.zip(3..).map(|(span, trace)| seal(trace, 0, vec![group("host-2", "odd", [span])]));
    node.put(&Vec::from_iter([call(1, "gateway", 2000), call(2, "batch", 20)].into_iter().chain(odd)));
    node
}

#[tokio::test]
async fn the_search_tab_finds_traces_with_their_spans_and_verdict() {
    let node = scene().await;
    for (query, expected) in [
        ("{}", &[6, 5, 4, 3, 2, 1][..]),
        (r#"{resource.service.name="rates" && name="lookup" && duration>1s}"#, &[1]),
        (r#"{(resource.service.name="gateway" || resource.service.name="batch") && traceDuration<=1.2s}"#, &[2]),
        (r#"{(resource.service.name!="gateway" && resource.service.name!="rates") && status=unset}"#, &[2]),
        (r#"{name=~"GET /a|look\\(up\\)" && span:kind=client && status=error && .mixed>=7}"#, &[4, 3]),
    ] {
        assert_eq!(found(&node, query).await, expected, "{query}");
    }
    let Response { traces, metrics } = search(&node, "{duration>0s && traceDuration>1s} | select(span.db.rows)").await;
    let (trace, set) = (&traces[0], &traces[0].span_sets[0]);
    assert_eq!((&*trace.root_service_name, &*trace.root_trace_name, trace.duration_ms), ("gateway", "quote", 2001));
    assert_eq!(trace.start_time_unix_nano, (START_NS + 1_000_000).to_string());
    assert_eq!((set.matched, set.spans.len(), metrics.completed_jobs), (3, 2, metrics.total_jobs));
    assert_eq!((&*set.spans[1].span_id, &*set.spans[1].name), ("0000000000000002", "lookup"));
    assert_eq!(cell(&set.spans[1].attributes, "service"), &Cell::Text("rates".into()));
    assert_eq!(cell(&set.attributes, "backtrail.verdict"), &Cell::Text("complete".into()));
    assert_eq!(node.ok("/tempo/api/search?start=1700000000&end=1799999999").await["traces"], json!([]));
    assert_eq!(items(&node.ok("/tempo/api/search?limit=2").await["traces"]).count(), 2);
}

#[tokio::test]
async fn a_key_with_values_of_several_types_is_one_column_of_text() {
    let node = scene().await;
    let traces = search(&node, "{.mixed != nil} | select(.ratio)").await.traces;
    let cells = Vec::from_iter(traces.iter().map(|trace| cell(&trace.span_sets[0].spans[0].attributes, ".mixed")));
    let expected = [r#"["a","b"]"#, "true", &json!(1e30).to_string(), "7"].map(|text| Cell::Text(text.into()));
    assert_eq!(cells, Vec::from_iter(&expected));
}

#[tokio::test]
async fn a_search_that_missed_a_shard_says_so_or_fails() {
    let node = scene().await;
    node.store.state().down.insert(0);
    let Response { traces, metrics } = search(&node, "{}").await;
    assert!(metrics.completed_jobs < metrics.total_jobs);
    let said = cell(&traces[0].span_sets[0].attributes, "backtrail.search");
    assert_eq!(said, &Cell::Text("the search could not reach 1 of 3 shards".into()));
    assert_eq!(node.fetch(&format!("/tempo/api/search?q={}", escaped("{.nowhere=1}"))).await.status(), 503);
    let filtered = node.fetch(&format!("/tempo/api/v2/traces/1?q={}", escaped("{.a=1}"))).await;
    assert_eq!(filtered.status(), 400, "a filter that is ignored makes every span pass for a match");
    let metrics = node.fetch("/tempo/api/metrics/query_range?q=%7B%7D").await;
    assert!(metrics.status() == 400 && metrics.text().await.unwrap().contains("metrics are not supported"));
}

/// The data source leaves a tag's slashes in the path, and repeats the tag as a parameter.
async fn values(node: &Node, tag: &str, query: &str) -> Vec<Value> {
    let (path, q) = (escaped(tag).replace("%2F", "/"), escaped(query));
    let url = format!("/tempo/api/v2/search/tag/{path}/values?limit=5000&q={q}&{RANGE}&tag={}", escaped(&escaped(tag)));
    items(&node.ok(&url).await["tagValues"]).cloned().collect()
}

#[tokio::test]
async fn every_tag_and_value_that_is_offered_finds_a_trace_as_the_search_tab_writes_it() {
    let node = scene().await;
    let (scopes, mut tried) = (node.ok(&format!("/tempo/api/v2/search/tags?limit=5000&{RANGE}")).await, Vec::new());
    for scope in items(&scopes["scopes"]) {
        for tag in items(&scope["tags"]).map(|tag| tag.as_str().unwrap()) {
            let name = scope["name"].as_str().unwrap();
            let tag = if name == "intrinsic" { tag.into() } else { format!("{name}.{tag}") };
            for offered in values(&node, &tag, "{}").await {
                let value = offered["value"].as_str().unwrap();
                let quoted = format!("\"{}\"", value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"));
                let query = format!("{{{tag}={}}}", if offered["type"] == "string" { &quoted } else { value });
                let is_from_a_list = offered["type"] == "keyword" || tag.contains("backtrail.");
                assert!(!found(&node, &query).await.is_empty() || is_from_a_list, "{query}");
                tried.push(query);
            }
        }
    }
    let odd = r#"{span."odd key/x"="say \"hi\" (a|b)\\\n"}"#;
    for query in [odd, "{span.mixed=1e30}", r#"{span.mixed="b"}"#, "{status=error}", r#"{resource.host.name="host-2"}"#]
    {
        assert!(tried.contains(&query.into()), "{query} is not among {tried:?}");
    }
}

#[tokio::test]
async fn values_are_narrowed_by_the_other_conditions_of_the_query() {
    let node = scene().await;
    let mut host = backtrail_api::FleetHost::default();
    host.entry.info.services.push("team/quiet".into());
    node.store.state().fleet.hosts.push(host);
    for (tag, query, expected) in [
        ("resource.service.name", "{}", &["batch", "gateway", "odd", "quiet", "rates"][..]),
        ("resource.service.name", r#"{resource.service.name="odd"}"#, &["batch", "gateway", "odd", "quiet", "rates"]),
        ("resource.service.name", r#"{name="quote"}"#, &["batch", "gateway"]),
        ("name", r#"{resource.service.name="rates" && name="lookup"}"#, &["SELECT", "lookup"]),
        ("name", "{name = }", &["GET /a", "SELECT", "lookup", "quote"]),
        (".db.rows", "{traceDuration>1s}", &["2000"]),
    ] {
        let offered = values(&node, tag, query).await;
        assert_eq!(Vec::from_iter(offered.iter().map(|it| it["value"].as_str().unwrap())), expected, "{tag} {query}");
    }
}
