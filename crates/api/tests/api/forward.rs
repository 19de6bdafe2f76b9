//! Forwarding to a backend that fails in the ways that real ones do.

use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use backtrail_api::Config;
use backtrail_model::{GapReason, Seal};
use bytes::Bytes;
use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::trace::v1::{Span, TracesData};
use prost::Message;

use crate::support::*;

#[derive(Default)]
struct Backend {
    failing_with: Option<StatusCode>,
    /// The name of every span that has arrived, taken or not.
    arrived: Vec<String>,
    /// Each span's name, with its resource's attributes.
    taken: Vec<(String, Vec<KeyValue>)>,
}

async fn start() -> (Node, Config, Arc<Mutex<Backend>>) {
    let backend = Arc::<Mutex<Backend>>::default();
    let shared = backend.clone();
    let receive = async move |headers: HeaderMap, body: Bytes| {
        assert_eq!([&headers["x-token"], &headers["content-type"]], ["secret", "application/x-protobuf"]);
        let (mut backend, mut spans) = (shared.lock().unwrap(), Vec::new());
        for resource in TracesData::decode(body).unwrap().resource_spans {
            let attributes = resource.resource.unwrap_or_default().attributes;
            spans.extend(
                resource
                    .scope_spans
                    .iter()
                    .flat_map(|scope| &scope.spans)
                    .map(|span| (span.name.clone(), attributes.clone())),
            );
        }
        // A span named after a status gets that answer the first time.
        let is_new = |name: &String| !backend.arrived.contains(name);
        let named = spans.iter().find_map(|(name, _)| name.parse().ok().filter(|_| is_new(name)));
        let poisoned = spans.iter().any(|(name, _)| name == "poison").then_some(StatusCode::BAD_REQUEST).or(named);
        backend.arrived.extend(spans.iter().map(|(name, _)| name.clone()));
        backend.failing_with.or(poisoned).unwrap_or_else(|| {
            backend.taken.append(&mut spans);
            StatusCode::OK
        })
    };
    let url = serve(axum::Router::new().route("/v1/traces", post(receive))).await;
    let forward_header = vec![("x-token".parse().unwrap(), "secret".parse().unwrap())];
    let config = Config { forward_to: Some(url.parse().unwrap()), forward_header };
    (Node::start().await.restart(config.clone()).await, config, backend)
}

fn one(trace: u64, base: u32, name: &str) -> Seal {
    seal(trace, base, vec![group("h", "s", [span(1, 0, name)])])
}

async fn taken(backend: &Mutex<Backend>, count: usize) -> Vec<String> {
    until(async || backend.lock().unwrap().taken.len() >= count).await;
    let mut names: Vec<String> = backend.lock().unwrap().taken.iter().map(|(name, _)| name.clone()).collect();
    names.sort();
    names
}

#[tokio::test]
async fn each_span_goes_once_with_the_verdict_of_its_revision() {
    let (node, _, backend) = start().await;
    node.put(&[Seal { gaps: vec![gap("host-9", GapReason::Running, 0)], ..one(1, 0, "early") }]);
    node.put(&[seal(1, 1, vec![group("h", "s", [span(1, 0, "early"), span(2, 1, "late")])]), one(1, 1, "loser")]);
    assert_eq!(taken(&backend, 2).await, ["early", "late"]);
    let taken = &backend.lock().unwrap().taken;
    assert!(taken[0].1.contains(&text("backtrail.verdict", "partial")) && taken[0].1.contains(&text("host.name", "h")));
    assert!(format!("{:?}", taken[0].1).contains("missing spans of host-9: running"));
    assert!(taken[1].1.contains(&text("backtrail.verdict", "complete")));
}

#[tokio::test]
async fn forwarding_waits_out_failures_and_resumes_after_a_restart() {
    let (node, config, backend) = start().await;
    let position = node.put(&[one(1, 0, "a")]);
    until(async || node.store.state().forwarded.contains(&position)).await;

    for (trace, status) in
        [(2, StatusCode::SERVICE_UNAVAILABLE), (3, StatusCode::UNAUTHORIZED), (5, StatusCode::BAD_REQUEST)]
    {
        backend.lock().unwrap().failing_with = Some(status);
        node.put(&[one(trace, 0, "b")]);
        until(async || node.ok("/api/v1/forwarding").await["last_error"].to_string().contains(status.as_str())).await;
        node.ok(&format!("/api/v1/traces/{trace}")).await;
    }
    node.store.state().is_follower = true;
    let node = node.restart(config).await;
    node.put(&[one(4, 0, "c")]);
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert_eq!(node.ok("/api/v1/forwarding").await["retries"], 0, "a follower forwarded");

    backend.lock().unwrap().failing_with = None;
    node.store.state().is_follower = false;
    assert_eq!(taken(&backend, 5).await, ["a", "b", "b", "b", "c"]);
}

#[tokio::test]
async fn a_refused_span_is_counted_and_takes_no_others_with_it() {
    let (node, _, backend) = start().await;
    node.put(&(1..=40).map(|trace| one(trace, 0, if trace == 17 { "poison" } else { "good" })).collect::<Vec<_>>());
    assert_eq!(taken(&backend, 39).await, ["good"; 39]);
    until(async || node.ok("/api/v1/forwarding").await["rejected_spans"] == 1).await;
}

#[tokio::test]
async fn a_large_trace_is_cut_into_requests_that_a_backend_takes() {
    let (node, _, backend) = start().await;
    let large = |id| Span { attributes: vec![text("padding", &"x".repeat(2000))], ..span(id, 0, "large") };
    // The backend refuses bodies over 2 MB.
    node.put(&[seal(1, 0, vec![group("h", "s", (1..=3000).map(large))])]);
    assert_eq!(taken(&backend, 3000).await.len(), 3000);
}

#[tokio::test]
async fn only_what_otlp_calls_retryable_is_sent_again() {
    let (node, _, backend) = start().await;
    let statuses = ["401", "404", "408", "422", "429", "500", "501", "502", "503", "504"];
    for (trace, status) in (1..).zip(statuses) {
        let position = node.put(&[one(trace, 0, status)]);
        until(async || node.ok("/api/v1/forwarding").await["revisions"] == position).await;
    }
    assert_eq!(taken(&backend, 4).await, ["429", "502", "503", "504"]);
    assert_eq!(backend.lock().unwrap().arrived.len(), statuses.len() + 4);
    assert_eq!(node.ok("/api/v1/forwarding").await["rejected_spans"], 6);
}

#[tokio::test]
async fn a_backend_that_refuses_everything_gets_no_spans_until_it_is_mended() {
    let (node, _, backend) = start().await;
    backend.lock().unwrap().failing_with = Some(StatusCode::UNAUTHORIZED);
    node.put(&[one(1, 0, "a")]);
    until(async || node.ok("/api/v1/forwarding").await["retries"].as_u64() >= Some(3)).await;
    assert_eq!(backend.lock().unwrap().arrived, ["a"]);
    backend.lock().unwrap().failing_with = None;
    assert_eq!(taken(&backend, 1).await, ["a"]);
}
