//! Every field comes back as it was sent, and no content can spoil an answer.

use backtrail_model::Source;
use backtrail_model::proto::{self, write_field};
use base64::prelude::{BASE64_STANDARD, Engine};
use opentelemetry_proto::tonic::common::v1::any_value::Value as Any;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, InstrumentationScope, KeyValue, KeyValueList};
use opentelemetry_proto::tonic::trace::v1::{Span, Status, span};
use prost::Message;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::support::*;

pub fn rich_span() -> Span {
    let values = vec![AnyValue { value: Some(Any::IntValue(1)) }, AnyValue { value: None }];
    let attributes = vec![
        text("text", "<b>\"é\"\\\n\u{1b}[31m"),
        pair("flag", Any::BoolValue(false)),
        pair("least", Any::IntValue(i64::MIN)),
        pair("tenth", Any::DoubleValue(0.1)),
        pair("nan", Any::DoubleValue(f64::NAN)),
        pair("low", Any::DoubleValue(f64::NEG_INFINITY)),
        pair("bytes", Any::BytesValue(vec![0, 255, 254])),
        pair("array", Any::ArrayValue(ArrayValue { values })),
        pair("empty", Any::ArrayValue(ArrayValue::default())),
        pair("map", Any::KvlistValue(KeyValueList { values: vec![text("k", "")] })),
        KeyValue { key: "none".into(), value: None },
    ];
    let event = span::Event {
        time_unix_nano: u64::MAX,
        name: "e".into(),
        attributes: vec![text("a", "b")],
        dropped_attributes_count: 4,
    };
    let link = span::Link {
        trace_id: vec![0xaa; 16],
        span_id: vec![0xbb; 8],
        trace_state: "l=1".into(),
        flags: 1,
        ..Default::default()
    };
    Span {
        trace_state: "v=1".into(),
        flags: 0x301,
        kind: 2,
        attributes,
        dropped_attributes_count: 1,
        events: vec![event],
        dropped_events_count: 2,
        links: vec![link],
        dropped_links_count: u32::MAX,
        status: Some(Status { message: "no".into(), code: 2 }),
        ..span(2, 1, "rich")
    }
}

fn field(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, proto::Value::Bytes(bytes));
    out
}

#[tokio::test]
async fn every_field_comes_back_in_json_and_protobuf() {
    let node = Node::start().await;
    let scope = InstrumentationScope { name: "lib".into(), version: "2".into(), ..Default::default() };
    let (resource_schema_url, scope_schema_url) = ("r/1".into(), "s/1".into());
    let source = Source { scope: scope.encode_to_vec(), resource_schema_url, scope_schema_url, ..source("h", "a/b") };
    node.put(&[seal(1, 0, vec![raw_group(source, [rich_span().encode_to_vec()])])]);

    let attribute = |key: &str, value| json!({"key": key, "value": value});
    let span = json!({
        "traceId": format!("{:032x}", 1), "spanId": "0000000000000002", "parentSpanId": "0000000000000001",
        "traceState": "v=1", "flags": 0x301, "name": "rich", "kind": 2,
        "startTimeUnixNano": "1800000000000002000", "endTimeUnixNano": "1800000000000007000",
        "attributes": [
            attribute("text", json!({"stringValue": "<b>\"é\"\\\n\u{1b}[31m"})),
            attribute("flag", json!({"boolValue": false})),
            attribute("least", json!({"intValue": "-9223372036854775808"})),
            attribute("tenth", json!({"doubleValue": 0.1})),
            attribute("nan", json!({"doubleValue": "NaN"})),
            attribute("low", json!({"doubleValue": "-Infinity"})),
            attribute("bytes", json!({"bytesValue": "AP/+"})),
            attribute("array", json!({"arrayValue": {"values": [{"intValue": "1"}, {}]}})),
            attribute("empty", json!({"arrayValue": {}})),
            attribute("map", json!({"kvlistValue": {"values": [attribute("k", json!({"stringValue": ""}))]}})),
            {"key": "none"},
        ],
        "events": [{"timeUnixNano": "18446744073709551615", "name": "e", "droppedAttributesCount": 4,
                    "attributes": [attribute("a", json!({"stringValue": "b"}))]}],
        "links": [{"traceId": "aa".repeat(16), "spanId": "bb".repeat(8), "traceState": "l=1", "flags": 1}],
        "droppedAttributesCount": 1, "droppedEventsCount": 2, "droppedLinksCount": u32::MAX,
        "status": {"message": "no", "code": 2},
    });
    let resource = [("service.name", "a/b"), ("host.name", "h")].map(|(k, v)| attribute(k, json!({"stringValue": v})));
    let scope_spans = json!([{"scope": {"name": "lib", "version": "2"}, "schemaUrl": "s/1", "spans": [span]}]);
    let expected = json!([{"resource": {"attributes": resource}, "schemaUrl": "r/1", "scopeSpans": scope_spans}]);
    assert_eq!(node.ok("/api/v1/traces/1").await["resourceSpans"], expected);

    let data = node.protobuf("1").await;
    let (resource, scope_spans) = (&data.resource_spans[0], &data.resource_spans[0].scope_spans[0]);
    assert_eq!((&*resource.schema_url, &*scope_spans.schema_url, &scope_spans.scope), ("r/1", "s/1", &Some(scope)));
    let sent = Span { trace_id: 1u128.to_be_bytes().into(), ..rich_span() };
    assert_eq!(scope_spans.spans[0].encode_to_vec(), sent.encode_to_vec());
}

#[tokio::test]
async fn fields_in_any_order_and_invalid_text_are_read_by_protobufs_rules() {
    let node = Node::start().await;
    let attribute = |key: &str| field(9, &text(key, "v").encode_to_vec());
    let status = |message: &str, code| field(15, &Status { message: message.into(), code }.encode_to_vec());
    let parts = [attribute("a"), field(5, b"old"), status("why", 0), field(99, b"new"), attribute("b"), status("", 2)];
    node.put(&[seal(1, 0, vec![raw_group(source("h", "s"), [[parts.concat(), field(5, b"caf\xe9")].concat()])])]);

    let trace = node.ok("/api/v1/traces/1").await;
    let span = spans_in(&trace["resourceSpans"])[0];
    assert_eq!((&span["name"], &span["status"]), (&json!("caf\u{fffd}"), &json!({"message": "why", "code": 2})));
    assert_eq!(items(&span["attributes"]).map(|pair| &pair["key"]).collect::<Vec<_>>(), ["a", "b"]);
    assert_eq!(decoded_spans(node.protobuf("1").await)[0].name, "caf\u{fffd}");
}

fn nested(depth: usize) -> Vec<u8> {
    let value = (1..depth)
        .fold(field(1, b"core"), |inner, _| field(6, &field(1, &[field(1, b"k"), field(2, &inner)].concat())));
    field(11, &field(3, &[field(1, b"deep"), field(2, &value)].concat()))
}

#[tokio::test]
async fn what_cannot_be_shown_is_kept_as_bytes() {
    let node = Node::start().await;
    let faults =
        [nested(25), nested(5000), field(1, &[7; 16]), field(4, b"short"), b"\x4a\x7fcut".into(), b"\x28\x01".into()];
    let spans: Vec<Vec<u8>> =
        faults.iter().chain([&nested(24)]).map(|fault| [&field(5, b"kept")[..], fault].concat()).collect();
    node.put(&[seal(1, 0, vec![raw_group(source("h", "s"), spans.clone())])]);

    let trace = node.ok("/api/v1/traces/1").await;
    assert_eq!(names(&trace), ["kept"; 7]);
    let shown = spans_in(&trace["resourceSpans"]);
    for (shown, sent) in shown.iter().zip(&spans[..faults.len()]) {
        let original = json!({"key": "backtrail.malformed", "value": {"bytesValue": BASE64_STANDARD.encode(sent)}});
        assert_eq!(shown["attributes"], json!([original]));
    }
    assert!(shown[6]["attributes"].is_null() && shown[6].to_string().contains("core"));
    assert!(decoded_spans(node.protobuf("1").await).iter().all(|span| span.trace_id == 1u128.to_be_bytes()));
}

#[tokio::test]
async fn no_mutation_of_a_span_or_source_spoils_an_answer() {
    let (node, mut random) = (Node::start().await, StdRng::seed_from_u64(1));
    let mut mutate = |mut bytes: Vec<u8>| {
        for _ in 0..random.random_range(1..5) {
            let place = random.random_range(0..bytes.len());
            match random.random_range(0..4) {
                0 => bytes.insert(place, random.random()),
                1 => drop(bytes.remove(place)),
                _ => bytes[place] ^= 1 << random.random_range(0..8),
            }
        }
        bytes
    };
    let mut group = |id: u64| {
        let source = Source {
            resource: mutate(source("h", "s").resource),
            scope: mutate(source("h", "s").resource),
            ..source("h", "s")
        };
        let spans = (0..10)
            .map(|place| [mutate(rich_span().encode_to_vec()), field(98, &(id * 10 + place).to_le_bytes())].concat());
        raw_group(source, spans.collect::<Vec<_>>())
    };
    node.put(&[seal(1, 0, (0..500).map(&mut group).collect())]);

    assert_eq!(spans_in(&node.ok("/api/v1/traces/1").await["resourceSpans"]).len(), 5000);
    assert_eq!(decoded_spans(node.protobuf("1").await).len(), 5000);
    assert_eq!(items(&node.ok("/api/v1/traces/1/outline").await["spans"]).count(), 5000);
    assert_eq!(items(&node.ok("/jaeger/api/traces/1").await["data"][0]["spans"]).count(), 5000);
    assert_eq!(spans_in(&node.ok("/tempo/api/traces/1").await["batches"]).len(), 5000);
    assert_eq!(items(&node.ok("/api/v1/traces?attribute=tenth=0.1").await["traces"]).count(), 1);
}
