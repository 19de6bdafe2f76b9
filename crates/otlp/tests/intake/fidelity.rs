//! What reaches the agent is what was sent.

use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_model::record::{Body, flag, records};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value::*;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, InstrumentationScope, KeyValue, KeyValueList};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::{Event, Link};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use prost::Message;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;

const EVERYTHING_JSON: &str = include_str!("everything.json");

/// The span of `everything.json`.
fn everything() -> Span {
    let list = vec![value(IntValue(0)), AnyValue::default(), AnyValue::default()];
    Span {
        trace_state: "vendor=1".into(),
        flags: 769,
        name: "GET /quote 🚀".into(),
        kind: 2,
        start_time_unix_nano: 1_700_000_000_000_000_001,
        end_time_unix_nano: u64::MAX,
        attributes: vec![
            text("text", ""),
            attribute("bool", BoolValue(false)),
            attribute("least", IntValue(i64::MIN)),
            attribute("exact", IntValue(9_007_199_254_740_993)),
            attribute("written as a float", IntValue(1000)),
            attribute("too large", DoubleValue(1e21)),
            attribute("nan", DoubleValue(f64::NAN)),
            attribute("infinite", DoubleValue(f64::NEG_INFINITY)),
            attribute("whole", DoubleValue(0.0)),
            attribute("precise", DoubleValue(0.1 + 0.2)),
            attribute("bytes", BytesValue(vec![0xfb, 0xff])),
            KeyValue { key: "empty".into(), value: Some(AnyValue::default()) },
            KeyValue { key: "absent".into(), value: None },
            attribute("no elements", ArrayValue(ArrayValue::default())),
            attribute("list", ArrayValue(ArrayValue { values: list })),
            attribute("map", KvlistValue(KeyValueList { values: vec![text("k", "v")] })),
        ],
        dropped_attributes_count: 1,
        events: vec![
            Event { time_unix_nano: 5, name: "retry".into(), attributes: vec![], dropped_attributes_count: 4 },
            Event::default(),
        ],
        dropped_events_count: 2,
        links: vec![Link {
            trace_id: vec![1; 16],
            span_id: vec![2; 8],
            trace_state: "a=b".into(),
            attributes: vec![text("k", "v")],
            dropped_attributes_count: 5,
            flags: 1,
        }],
        dropped_links_count: 3,
        status: Some(Status { message: "no \"rates\"\n".into(), code: 2 }),
        ..span(1)
    }
}

fn only_span(bytes: &[u8]) -> Vec<u8> {
    let all: Vec<_> = records(bytes).map(|record| record.unwrap().0.body).collect();
    let [Body::Span(span)] = all[..] else { panic!("{all:?}") };
    span.to_vec()
}

#[tokio::test]
async fn every_field_arrives_and_json_gives_the_same_bytes_as_protobuf() {
    let intake = Harness::start().await;
    let resource = Resource { attributes: vec![text("service.name", "shop/checkout")], ..Resource::default() };
    let scope = InstrumentationScope {
        name: "library".into(),
        version: "1.2".into(),
        attributes: vec![],
        dropped_attributes_count: 6,
    };
    let resource_spans = vec![ResourceSpans {
        resource: Some(resource.clone()),
        scope_spans: vec![ScopeSpans {
            scope: Some(scope.clone()),
            spans: vec![everything()],
            schema_url: "https://example.com/scope".into(),
        }],
        schema_url: "https://example.com/resource".into(),
    }];
    assert_eq!(
        intake.post(&[PROTOBUF], ExportTraceServiceRequest { resource_spans }.encode_to_vec()).await.status,
        200
    );
    let taken = intake.take();
    let source = &taken[0].source;
    assert_eq!(only_span(&taken[0].records), Span { trace_id: vec![], ..everything() }.encode_to_vec());
    assert_eq!((&source.resource, &source.scope), (&resource.encode_to_vec(), &scope.encode_to_vec()));
    assert_eq!(
        [&source.service, &source.resource_schema_url, &source.scope_schema_url],
        ["shop/checkout", "https://example.com/resource", "https://example.com/scope"]
    );

    let answer = intake.post(&[JSON], EVERYTHING_JSON).await;
    assert_eq!((answer.status, &answer.body[..]), (200, &b"{}"[..]));
    assert_eq!(intake.take(), taken);
}

#[tokio::test]
async fn field_order_explicit_defaults_and_unknown_fields_do_not_change_the_bytes() {
    let intake = Harness::start().await;
    let plain = Span { attributes: vec![text("k", "v")], status: Some(Status::default()), ..span(1) };
    intake.post(&[PROTOBUF], request([plain])).await;
    let expected = intake.take();

    let base = span(1).encode_to_vec();
    let reversed_attribute = [wrap(&[2, 1], b"v"), wrap(&[1], b"k")].concat();
    let mut fields: Vec<_> = Fields::new(&base).collect();
    fields.extend([(3, Value::Bytes(b"")), (4, Value::Bytes(b"")), (6, Value::Varint(0)), (10, Value::Varint(0))]);
    fields.extend([(9, Value::Bytes(&reversed_attribute)), (15, Value::Bytes(&[0x18, 0])), (99, Value::Varint(1))]);
    for sorted in [false, true] {
        if sorted {
            fields.sort_by_key(|&(number, _)| number);
        }
        let mut span = Vec::new();
        fields.iter().for_each(|&(number, value)| write_field(&mut span, number, value));
        assert_eq!(intake.post(&[PROTOBUF], wrap(&[1, 2, 2], &span)).await.status, 200);
        assert_eq!(intake.take(), expected);
    }
}

#[tokio::test]
async fn a_single_field_that_comes_twice_does_not_change_the_bytes() {
    let intake = Harness::start().await;
    let status = Some(Status { message: "boom".into(), code: 2 });
    let plain = Span { kind: 2, attributes: vec![text("k", "v")], status, ..span(1) }.encode_to_vec();
    intake.post(&[PROTOBUF], wrap(&[1, 2, 2], &plain)).await;
    let expected = intake.take();

    let earlier_choice = [wrap(&[1], b"old"), wrap(&[1], b"k"), wrap(&[2], &[0x18, 1]), wrap(&[2, 1], b"v")].concat();
    let changes = [(5, wrap(&[5], b"old"), true), (6, vec![0x30, 3], true), (15, wrap(&[15], &[0x18, 1]), true)];
    for (number, extra, keeps_field) in changes.into_iter().chain([(9, wrap(&[9], &earlier_choice), false)]) {
        let mut span = Vec::new();
        for (found, value) in Fields::new(&plain) {
            span.extend(extra.iter().filter(|_| found == number));
            if found != number || keeps_field {
                write_field(&mut span, found, value);
            }
        }
        assert_eq!(intake.post(&[PROTOBUF], wrap(&[1, 2, 2], &span)).await.status, 200);
        assert_eq!(intake.take(), expected, "field {number}");
    }
}

#[tokio::test]
async fn a_second_status_overrides_the_first_even_with_defaults() {
    let intake = Harness::start().await;
    let failed = Span { status: Some(Status { message: "boom".into(), code: 2 }), ..span(1) }.encode_to_vec();
    intake.post(&[PROTOBUF], wrap(&[1, 2, 2], &[failed, wrap(&[15], &[0x18, 0])].concat())).await;
    let (header, kept) = intake.take_spans().remove(0);
    assert_eq!((header.flags & flag::FAILED, kept.status), (0, Some(Status { message: "boom".into(), code: 0 })));
}

#[tokio::test]
async fn bad_text_in_one_span_of_512_costs_none() {
    let intake = Harness::start().await;
    let mut protobuf = request((1..=512).map(span));
    let name = protobuf.windows(4).position(|window| window == b"work").unwrap();
    protobuf[name] = 0xff;
    let json = |name: &[u8]| {
        let spans = (1..=512).map(|id| {
            let head = format!(r#"{{"traceId":"{}","spanId":"{id:016x}","name":""#, "ab".repeat(16));
            [head.as_bytes(), if id == 1 { name } else { b"work" }, b"\"}"].concat()
        });
        let spans = spans.collect::<Vec<_>>().join(&b',');
        [br#"{"resourceSpans":[{"scopeSpans":[{"spans":["#, &spans[..], b"]}]}]}"].concat()
    };
    let cases: [(_, _, &[u8]); 4] = [
        (PROTOBUF, protobuf, b"\xffork"),
        (JSON, json(b"a\xffb"), b"a\xffb"),
        (JSON, json(br"a\ud83d"), "a\u{fffd}".as_bytes()),
        (JSON, json(br"\ude80\ud83d\n\ud83d\u0041"), "\u{fffd}\u{fffd}\n\u{fffd}A".as_bytes()),
    ];
    for (encoding, body, name) in cases {
        assert_eq!(intake.post(&[encoding], body).await.status, 200);
        let bytes = intake.take_records();
        assert_eq!(records(&bytes).count(), 512);
        let first = only_span(records(&bytes).next().unwrap().unwrap().1);
        assert!(Fields::new(&first).any(|field| field == (5, Value::Bytes(name))));
    }
}

#[tokio::test]
async fn a_stock_span_counts_as_an_entry_unless_its_parent_is_local() {
    let intake = Harness::start().await;
    let child = |kind, flags| Span { parent_span_id: vec![9; 8], kind, flags, ..span(1) };
    let failed = Some(Status { message: "boom".into(), code: 2 });
    let entry = flag::TOP | flag::ENTRY;
    let cases = [
        (span(1), entry),
        (Span { parent_span_id: vec![0; 8], ..span(1) }, entry),
        (Span { status: failed.clone(), ..child(2, 0) }, entry | flag::FAILED),
        (child(5, 0x100), entry),
        (child(1, 0x300), entry),
        (child(1, 0x100), 0),
        (Span { status: failed, ..child(3, 0) }, flag::FAILED),
    ];
    for (span, flags) in cases {
        intake.post(&[PROTOBUF], request([span.clone()])).await;
        let (header, kept) = intake.take_spans().remove(0);
        assert_eq!((header.visit, header.flags & !flag::REPEATABLE, kept), (0, flags | flag::AUTOMATIC, span));
    }
}

/// Where prost can read a damaged request, the intake must keep the same spans that prost sees.
#[tokio::test]
async fn damaged_requests_are_refused_or_read_as_prost_reads_them() {
    let intake = Harness::start().await;
    let mut random = StdRng::seed_from_u64(1);
    let stamp = "1 a entry 5\nbegin entry 1 0  op\ncall request 1 1 h s\nreply direct 1 1x\nend 3\n.";
    let stamped = request([Span { attributes: vec![text("backtrail.visit", stamp)], ..span(2) }]);
    let originals = [(PROTOBUF, request([everything()])), (PROTOBUF, stamped), (JSON, EVERYTHING_JSON.into())];
    let mut compared = 0;
    for round in 0..4500 {
        let (encoding, mut body) = originals[round % 3].clone();
        for _ in 0..random.random_range(1..4) {
            let place = random.random_range(0..body.len());
            body[place] = if random.random() { random.random() } else { body[random.random_range(0..body.len())] };
        }
        let status = intake.post(&[encoding], body.clone()).await.status;
        assert!(matches!(status, 200 | 400), "round {round}: {status}");
        let bytes = intake.take_records();
        assert!(records(&bytes).all(|record| record.is_ok()), "round {round}");
        if let (0, Ok(sent)) = (round % 3, ExportTraceServiceRequest::decode(&body[..])) {
            let mut sent = sent.resource_spans.into_iter().flat_map(|all| all.scope_spans).flat_map(|all| all.spans);
            if let (Some(sent), false) = (sent.next(), bytes.is_empty()) {
                let kept = Span::decode(&only_span(&bytes)[..]).unwrap();
                assert_eq!(kept.encode_to_vec(), Span { trace_id: vec![], ..sent }.encode_to_vec(), "round {round}");
                compared += 1;
            }
        }
    }
    assert!(compared > 100, "{compared}");
}

#[tokio::test]
async fn a_number_for_a_scopes_text_is_kept_as_text() {
    let intake = Harness::start().await;
    let span = format!(r#"{{"traceId":"{}","spanId":"{:016x}"}}"#, "ab".repeat(16), 1);
    let body = format!(
        r#"{{"resourceSpans":[{{"scopeSpans":[{{"scope":{{"name":"app","version":1.5}},"spans":[{span}]}}]}}]}}"#
    );
    let answer = intake.post(&[JSON], body).await;
    assert_eq!((answer.status, &answer.body[..]), (200, &b"{}"[..]));
    let scope = InstrumentationScope { name: "app".into(), version: "1.5".into(), ..InstrumentationScope::default() };
    assert_eq!(intake.take()[0].source.scope, scope.encode_to_vec());
}

#[tokio::test]
async fn a_rejected_span_shows_the_rules_its_good_attributes_and_no_status_message() {
    let (intake, mut batches) = Harness::unattended().await;
    let attributes =
        r#"[{"key":"user","value":{"stringValue":7}},{"key":"http.status_code","value":{"intValue":503}}]"#;
    let ids = format!(r#""traceId":"{}","spanId":"{:016x}""#, "ab".repeat(16), 1);
    let span = format!(r#"{{{ids},"attributes":{attributes},"status":{{"message":"no user 7"}}}}"#);
    let take = async {
        let batch = batches.recv().await.unwrap();
        let outline = Span::decode(&batch.rejected[0].outline[..]).unwrap();
        batch.taken(Default::default());
        outline
    };
    let body = format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{span}]}}]}}]}}"#);
    let (_, outline) = tokio::join!(intake.post(&[JSON], body), take);
    assert_eq!(outline.attributes, [attribute("http.status_code", IntValue(503))]);
    assert_eq!(outline.status.unwrap_or_default().message, "");
}

#[tokio::test]
async fn a_rejected_span_that_failed_by_an_exception_with_a_long_stack_trace_has_still_failed() {
    let attributes = vec![text("exception.type", "KeyError"), text("exception.stacktrace", &"x".repeat(5_000))];
    let events = vec![Event { name: "exception".into(), attributes, ..Event::default() }];
    let (intake, mut batches) = Harness::unattended().await;
    let body = request([Span { span_id: vec![1], kind: 2, events, ..span(1) }]);
    tokio::spawn(async move { intake.post(&[PROTOBUF], body).await.status });
    let outline = &batches.recv().await.unwrap().rejected[0].outline;
    assert_eq!(backtrail_rules::failure(outline, &<_>::default()).as_deref(), Some("KeyError"));
}

/// The type is newer than the generated `Span`.
#[tokio::test]
async fn a_spans_type_arrives_by_both_encodings() {
    let (intake, field) = (Harness::start().await, wrap(&[17], b"http.server.request"));
    intake.post(&[PROTOBUF], wrap(&[1, 2, 2], &[span(1).encode_to_vec(), field.clone()].concat())).await;
    assert!(only_span(&intake.take_records()).ends_with(&field));
    intake.post(&[JSON], EVERYTHING_JSON.replace(r#""flags": 769"#, r#""type": "http.server.request""#)).await;
    assert!(only_span(&intake.take_records()).ends_with(&field));
}

#[tokio::test]
async fn json_that_strays_from_otlp_is_read_as_meant_or_refused() {
    let intake = Harness::start().await;
    let body = |outer: &str, kind: &str, code: &str| {
        let span = serde_json::json!({"traceId": "ab".repeat(16), "spanId": "cd".repeat(8), "kind": kind, "status": {"code": code}});
        serde_json::json!({outer: [{"scopeSpans": [{"spans": [span]}]}]}).to_string()
    };
    for (kind, code) in [("SERVER", "ERROR"), ("Server", "Error"), ("span_kind_server", "STATUS_CODE_ERROR")] {
        assert_eq!(&intake.post(&[JSON], body("resourceSpans", kind, code)).await.body[..], b"{}");
        let span = Span::decode(&only_span(&intake.take_records())[..]).unwrap();
        assert_eq!((span.kind, span.status.unwrap().code), (2, 2), "{kind}, {code}");
    }
    for (outer, code, status, told) in
        [("resourceSpans", "FAILED", 200, "rejectedSpans"), ("batches", "ERROR", 400, "resourceSpans[]")]
    {
        let answer = intake.post(&[JSON], body(outer, "SERVER", code)).await;
        assert!(answer.status == status && String::from_utf8_lossy(&answer.body).contains(told), "{outer}, {code}");
    }
}
