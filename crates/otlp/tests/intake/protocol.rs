//! Transports, status codes and limits.

use backtrail_otlp::LeftOut;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, StreamBody};
use hyper::body::Frame;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use opentelemetry_proto::tonic::trace::v1::Span;
use opentelemetry_proto::tonic::trace::v1::span::Link;
use prost::Message;
use serde_json::json;

use crate::harness::*;

const GZIP: (&str, &str) = ("content-encoding", "gzip");

async fn post_in_chunks(intake: &Harness, chunks: Vec<Bytes>) -> u16 {
    let frames = futures::stream::iter(chunks.into_iter().map(|chunk| Ok::<_, Infallible>(Frame::data(chunk))));
    intake.send("POST", "/v1/traces", &[PROTOBUF], StreamBody::new(frames).boxed()).await.status
}

#[tokio::test]
async fn five_mebibytes_arrive_whole_by_every_transport() {
    let intake = Harness::start().await;
    let spans: Vec<_> = (1..=5200).map(|id| Span { name: "x".repeat(1000), ..span(id) }).collect();
    let body = request(spans.clone());
    assert!(body.len() > 5 << 20);
    let (first, second) = body.split_at(1000);
    for transport in 0..6 {
        match transport {
            0 => assert_eq!(intake.post(&[PROTOBUF], body.clone()).await.status, 200),
            1 => assert_eq!(intake.post(&[PROTOBUF, GZIP], gzip(&body)).await.status, 200),
            2 => assert_eq!(intake.post(&[PROTOBUF, GZIP], [gzip(first), gzip(second)].concat()).await.status, 200),
            3 => {
                assert_eq!(post_in_chunks(&intake, body.chunks(7001).map(Bytes::copy_from_slice).collect()).await, 200)
            }
            4 => assert_eq!(intake.call(GRPC_PATH, &body, false).await, (0, Bytes::new())),
            _ => assert_eq!(intake.call(GRPC_PATH, &gzip(&body), true).await, (0, Bytes::new())),
        }
        assert!(intake.take_spans().iter().map(|(_, span)| span).eq(&spans), "transport {transport}");
    }
}

#[tokio::test]
async fn empty_requests_succeed() {
    let intake = Harness::start().await;
    for (headers, body) in [(&[PROTOBUF][..], ""), (&[PROTOBUF, GZIP], ""), (&[JSON], ""), (&[JSON], "{}")] {
        let answer = intake.post(headers, body).await;
        assert_eq!((answer.status, answer.headers["content-type"].to_str().unwrap()), (200, headers[0].1));
    }
    assert_eq!(intake.call(GRPC_PATH, &[], false).await.0, 0);
    assert_eq!(intake.take(), []);
}

#[tokio::test]
async fn spans_that_a_store_forwarded_are_not_taken_in_again() {
    let intake = Harness::start().await;
    let resource_spans = |key: &str, id: &str| {
        let spans = [json!({"traceId": "ab".repeat(16), "spanId": id})];
        let attributes = [json!({"key": key, "value": {"stringValue": "complete"}})];
        json!({"resource": {"attributes": attributes}, "scopeSpans": [{"spans": spans}]})
    };
    let both = [resource_spans("backtrail.verdict", "0000000000000001"), resource_spans("verdict", "0000000000000002")];
    let answer = intake.post(&[JSON], json!({"resourceSpans": both}).to_string()).await;
    assert!(intake.take_spans().iter().map(|(_, span)| span.span_id[7]).eq([2]));
    let partial = &serde_json::from_slice::<serde_json::Value>(&answer.body).unwrap()["partialSuccess"];
    assert_eq!(partial["rejectedSpans"], "1");
    assert!(partial["errorMessage"].as_str().unwrap().contains("--forward-to"));
}

#[tokio::test]
async fn bad_ids_give_a_partial_success() {
    let intake = Harness::start().await;
    let body = request([
        span(1),
        Span { trace_id: vec![0; 16], ..span(2) },
        Span { trace_id: vec![1; 8], ..span(3) },
        span(0),
        Span { span_id: vec![1; 9], ..span(4) },
        Span { parent_span_id: vec![1; 3], ..span(5) },
        Span { links: vec![Link { trace_id: vec![1], ..Link::default() }], ..span(6) },
        Span { name: "x".repeat(16 << 20), ..span(7) },
        span(8),
    ]);
    for answer in [intake.post(&[PROTOBUF], body.clone()).await.body, intake.call(GRPC_PATH, &body, false).await.1] {
        let partial = ExportTraceServiceResponse::decode(answer).unwrap().partial_success.unwrap();
        assert_eq!(partial.rejected_spans, 7);
        assert!(partial.error_message.contains("trace ID"));
    }
    let spans: Vec<_> = ["0000000000000001", "sixteen-letters!", "123", "00000000000000010"]
        .map(|id| json!({"traceId": "ab".repeat(16), "spanId": id}))
        .into();
    let answer = intake.post(&[JSON], json!({"resourceSpans": [{"scopeSpans": [{"spans": spans}]}]}).to_string()).await;
    let answer: serde_json::Value = serde_json::from_slice(&answer.body).unwrap();
    assert_eq!(answer["partialSuccess"]["rejectedSpans"], "3");

    assert!(intake.take_spans().iter().map(|(_, span)| span.span_id[7]).eq([1, 8, 1, 8, 1]));
    assert_eq!([&intake.counters.accepted_spans, &intake.counters.rejected_spans].map(|n| n.load(Relaxed)), [5, 17]);
}

#[tokio::test]
async fn more_than_64_mebibytes_is_refused_for_good_and_exactly_64_is_not() {
    let intake = Harness::start().await;
    let largest = wrap(&[2], &vec![0; (64 << 20) - 5]);
    assert_eq!(largest.len(), 64 << 20);
    assert_eq!(intake.post(&[PROTOBUF], largest.clone()).await.status, 200);
    assert_eq!(intake.call(GRPC_PATH, &largest, false).await.0, 0);

    let too_large = [&largest[..], &[0x10, 1]].concat();
    let bomb = gzip(&too_large);
    let bomb_that_looks_small = [&bomb[..], &gzip(&[0x10, 1])].concat();
    assert_eq!(intake.post(&[PROTOBUF, GZIP], bomb.clone()).await.status, 413);
    assert_eq!(intake.post(&[PROTOBUF, GZIP], bomb_that_looks_small).await.status, 413);
    assert_eq!(intake.call(GRPC_PATH, &bomb, true).await.0, 8);
    assert_eq!(intake.call(GRPC_PATH, &too_large, false).await.0, 8);
    assert_eq!(post_in_chunks(&intake, vec![Bytes::from(vec![0; 1 << 20]); 65]).await, 413);
    assert_eq!(intake.post(&[PROTOBUF], too_large).await.status, 413);
    assert_eq!(intake.post(&[PROTOBUF], request([span(1)])).await.status, 200);
}

#[tokio::test]
async fn nesting_has_one_limit_in_both_encodings() {
    let intake = Harness::start().await;
    for (arrays, status) in [(47, 200), (48, 400), (5000, 400)] {
        let attribute = wrap(&[&[9, 2][..], &[5, 1].repeat(arrays)].concat(), &[]);
        let protobuf = wrap(&[1, 2, 2], &[span(1).encode_to_vec(), attribute].concat());
        assert_eq!(intake.post(&[PROTOBUF], protobuf.clone()).await.status, status);
        assert_eq!(intake.call(GRPC_PATH, &protobuf, false).await.0, if status == 200 { 0 } else { 3 });
        let value = format!("{}{{}}{}", r#"{"arrayValue":{"values":["#.repeat(arrays), "]}}".repeat(arrays));
        let json =
            format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{{"attributes":[{{"value":{value}}}]}}]}}]}}]}}"#);
        assert_eq!(intake.post(&[JSON], json).await.status, status);
    }
    let deep_and_unknown = format!(r#"{{"x":{}{}}}"#, "[".repeat(1 << 20), "]".repeat(1 << 20));
    assert_eq!(intake.post(&[JSON], deep_and_unknown).await.status, 200);
    assert_eq!(intake.post(&[JSON], format!(r#"{{"resourceSpans":{}"#, "[".repeat(1 << 20))).await.status, 400);
}

#[tokio::test]
async fn each_mistake_gets_its_status_and_a_reason() {
    let intake = Harness::start().await;
    let cases: [(_, _, &[_], _); 8] = [
        ("POST", "/v1/metrics", &[PROTOBUF], 404),
        ("GET", "/v1/traces", &[], 405),
        ("POST", "/v1/traces", &[("content-type", "text/plain")], 415),
        ("POST", "/v1/traces", &[PROTOBUF, ("content-encoding", "br")], 415),
        ("POST", "/v1/traces", &[JSON, ("origin", "https://example.com")], 403),
        ("OPTIONS", "/v1/traces", &[("origin", "null")], 403),
        ("GET", "/api/v1/crumb", &[("sec-fetch-site", "same-origin")], 403),
        ("GET", "/api/v1/crumb", &[], 200),
    ];
    for (method, path, headers, status) in cases {
        let answer = intake.send(method, path, headers, Empty::new().boxed()).await;
        assert_eq!(answer.status, status, "{method} {path} {headers:?}");
        let crumb = format!(
            r#"{{"crumb":"{}","rings":"/no/rings","rings_id":null,"trail_key":"07070707070707070707070707070707"}}"#,
            str::from_utf8(&crumb().to_text()).unwrap()
        );
        assert!(if status == 200 { answer.body == crumb } else { answer.body.len() > 20 });
    }
    let whole = request([span(1)]);
    assert_eq!(intake.post(&[PROTOBUF], whole[..whole.len() - 1].to_vec()).await.status, 400);
    assert_eq!(intake.post(&[PROTOBUF, GZIP], whole.clone()).await.status, 400);
    assert_eq!(intake.post(&[JSON], "{\"resourceSpans\": 1}").await.status, 400);
    assert_eq!(intake.call("/opentelemetry.proto.collector.logs.v1.LogsService/Export", &whole, false).await.0, 12);
    assert_eq!(intake.take(), []);
}

#[tokio::test]
async fn a_request_is_acknowledged_only_when_the_agent_has_taken_it() {
    let (intake, mut batches) = Harness::unattended().await;
    for (takes, status) in [(true, 200), (false, 503)] {
        let mut answer = std::pin::pin!(intake.post(&[PROTOBUF], request([span(1)])));
        let batch = tokio::select! {
            _ = &mut answer => panic!("answered before the agent saw it"),
            batch = batches.recv() => batch.unwrap(),
        };
        assert!(tokio::time::timeout(Duration::from_millis(100), &mut answer).await.is_err());
        if takes {
            batch.taken(LeftOut::default())
        } else {
            drop(batch)
        }
        assert_eq!(answer.await.status, status);
    }
}

#[tokio::test]
async fn requests_past_the_memory_budget_are_told_to_retry() {
    let (intake, mut batches) = Harness::unattended().await;
    let body = Bytes::from([request([span(1)]), wrap(&[2], &vec![0; 60 << 20])].concat());
    let held = futures::future::join(intake.post(&[PROTOBUF], body.clone()), intake.post(&[PROTOBUF], body.clone()));
    let ((first, second), third) = tokio::join!(held, async {
        let waiting = [batches.recv().await.unwrap(), batches.recv().await.unwrap()];
        let third = intake.post(&[PROTOBUF], body.clone()).await;
        waiting.into_iter().for_each(|batch| batch.taken(LeftOut::default()));
        third
    });
    assert_eq!([first.status, second.status, third.status], [200, 200, 503]);
    assert_eq!(third.headers["retry-after"], "1");
}
