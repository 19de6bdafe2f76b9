//! Forwarding to a backend that fails in the ways that real ones do.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use axum::response::{Html, IntoResponse};
use axum::routing::post;
use backtrail_api::{Config, Forwarding};
use backtrail_model::{GapReason, Seal, TraceId};
use bytes::Bytes;
use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::trace::v1::{Span, TracesData};
use prost::Message;

use crate::doubt::reaching;
use crate::memory::SHARDS;
use crate::rulings::{decree, filed, lost};
use crate::support::*;

#[derive(Default)]
struct Backend {
    /// Its answer to every request with spans. Like the OpenTelemetry Collector, it takes one that has none.
    failing_with: Option<StatusCode>,
    shows_a_page: bool,
    refuses_probes: bool,
    /// Whether it has refused the last request, if it refuses every other one.
    alternates: Option<bool>,
    /// It answers 429 to a request that comes sooner than this after the last one that it took.
    least_interval: Duration,
    last_taken_at: Option<Instant>,
    requests_taken: usize,
    /// It answers 503 the first time to a request with a span whose name begins so.
    stumbles_over: Option<&'static str>,
    /// The name of every span that has arrived, taken or not.
    arrived: Vec<String>,
    /// Each span's name, with its resource's attributes. Probes are left out.
    taken: Vec<(String, Vec<KeyValue>)>,
}

async fn start() -> (Node, Config, Arc<Mutex<Backend>>) {
    let backend = Arc::<Mutex<Backend>>::default();
    let shared = backend.clone();
    let receive = async move |headers: HeaderMap, body: Bytes| {
        assert_eq!([&headers["x-token"], &headers["content-type"]], ["secret", "application/x-protobuf"]);
        if body.windows(7).any(|name| name == b"hanging") {
            shared.lock().unwrap().arrived.push("hanging".into());
            tokio::time::sleep(Duration::from_secs(1)).await;
            return StatusCode::GATEWAY_TIMEOUT.into_response();
        }
        if first_name(&body) == "throttled" {
            shared.lock().unwrap().arrived.push("throttled".into());
            tokio::time::sleep(Duration::from_secs(1)).await;
            return (StatusCode::SERVICE_UNAVAILABLE, [("retry-after", "300")]).into_response();
        }
        for (name, seconds) in [("slow", 2), ("endless", 3600)] {
            if first_name(&body) == name {
                shared.lock().unwrap().arrived.push(name.into());
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                return StatusCode::OK.into_response();
            }
        }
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
        let stumbles =
            |(name, _): &(String, _)| is_new(name) && backend.stumbles_over.is_some_and(|it| name.starts_with(it));
        let named = named.or(spans.iter().any(stumbles).then_some(StatusCode::SERVICE_UNAVAILABLE));
        let has = |wanted| spans.iter().any(|(name, _)| name == wanted);
        let poisons = [("poison", StatusCode::UNPROCESSABLE_ENTITY), ("huge", StatusCode::TOO_MANY_REQUESTS)];
        let poisoned = poisons.into_iter().find(|&(name, _)| has(name)).map(|(_, status)| status).or(named);
        backend.arrived.extend(spans.iter().map(|(name, _)| name.clone()));
        if backend.shows_a_page {
            return Html("<title>Sign in</title>").into_response();
        }
        backend.alternates = backend.alternates.map(|has_refused| !has_refused);
        if backend.alternates == Some(true) || backend.refuses_probes && has("backtrail.probe") {
            return StatusCode::BAD_REQUEST.into_response();
        }
        let is_too_soon = backend.last_taken_at.is_some_and(|at| at.elapsed() < backend.least_interval);
        let failure = backend.failing_with.filter(|_| !spans.is_empty()).or(poisoned);
        if let Some(status) = failure.or(is_too_soon.then_some(StatusCode::TOO_MANY_REQUESTS)) {
            return status.into_response();
        }
        backend.last_taken_at = Some(Instant::now());
        backend.requests_taken += 1;
        backend.taken.extend(spans.into_iter().filter(|(name, _)| name != "backtrail.probe"));
        StatusCode::OK.into_response()
    };
    let url = serve(axum::Router::new().route("/v1/traces", post(receive))).await;
    let forward_header = vec![("x-token".parse().unwrap(), "secret".parse().unwrap())];
    let config = Config {
        forwarding: Forwarding { forward_to: Some(url.parse().unwrap()), forward_header },
        ..Config::default()
    };
    (Node::start().await.restart(config.clone()).await, config, backend)
}

fn first_name(body: &[u8]) -> String {
    let scopes = TracesData::decode(body).unwrap().resource_spans.into_iter().flat_map(|resource| resource.scope_spans);
    scopes.flat_map(|scope| scope.spans).next().unwrap_or_default().name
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
async fn a_ruling_that_changes_a_verdict_is_forwarded_once_and_with_no_span_again() {
    let (node, _, backend) = start().await;
    node.put(&[filed(one(1, 0, "a"), 1, &[]), filed(one(2, 0, "b"), 2, &["quiet"]), filed(one(3, 0, "c"), 9, &[])]);
    node.put(&[filed(one(1, 1, "late"), 2, &[])]);
    node.store.rule(&decree(1, [lost(1..=2, "gone")]));
    node.store.rule(&decree(2, [lost(1..=2, "gone too")]));
    node.put(&[4, 5, 6, 7, 8, 9].map(|trace| one(trace, 0, "z")));
    let names = taken(&backend, 11).await;
    until(async || node.ok("/api/v1/forwarding").await["revisions"] == 11).await;
    assert_eq!(names[..5], ["a", "b", "backtrail.revision", "c", "late"]);
    let taken = &backend.lock().unwrap().taken;
    let (_, labels) = taken.iter().find(|(name, _)| name == "backtrail.revision").unwrap();
    assert!(labels.contains(&text("backtrail.verdict", "unverified")) && format!("{labels:?}").contains("on gone:"));
}

#[tokio::test]
async fn a_ruling_that_makes_a_remote_doubt_near_is_forwarded() {
    let (node, _, backend) = start().await;
    node.put(&[filed(reaching(one(1, 0, "a"), &["callee"]), 1, &[])]);
    for (serial, host) in (1..).zip(["stranger", "other stranger", "callee", "last stranger"]) {
        node.store.rule(&decree(serial, [lost(1..=1, host)]));
    }
    assert_eq!(doubts_through(one(1, 1, "z"), &node, &backend).await, ["", "remote", "near", "near"]);
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: a ruling")]
async fn known_issue_a_ruling_that_only_names_a_further_host_is_forwarded() {
    let (node, _, backend) = start().await;
    node.put(&[filed(reaching(one(1, 0, "a"), &[]), 1, &["bystander"])]);
    node.store.rule(&decree(1, [lost(1..=1, "crashed")]));
    doubts_through(one(1, 1, "z"), &node, &backend).await;
    let names = Vec::from_iter(backend.lock().unwrap().taken.iter().map(|(name, _)| name.clone()));
    assert_eq!(names, ["a", "backtrail.revision", "z"], "KNOWN ISSUE: a ruling that changes no doubt is not sent");
}

#[tokio::test]
async fn a_ruling_on_an_earlier_seal_that_makes_the_latest_ones_doubt_near_is_forwarded() {
    for restarts in [false, true] {
        let (mut node, config, backend) = start().await;
        node.put(&[filed(reaching(one(1, 0, "a"), &[]), 1, &[])]);
        node.store.rule(&decree(1, [lost(1..=1, "stranger")]));
        let position = node.put(&[filed(reaching(one(1, 1, "b"), &["callee"]), 2, &[])]);
        if restarts {
            until(async || node.store.state().forwarded.contains(&position)).await;
            node = node.restart(config).await;
        }
        for (serial, (batch, host)) in (2..).zip([(1, "other stranger"), (1, "callee"), (2, "callee")]) {
            node.store.rule(&decree(serial, [lost(batch..=batch, host)]));
        }
        assert_eq!(doubts_through(one(1, 2, "z"), &node, &backend).await, ["", "remote", "remote", "near", "near"]);
    }
}

/// Stores a last seal, whose span is "z". Returns the doubt of each span that the backend has taken by then.
async fn doubts_through(last: Seal, node: &Node, backend: &Mutex<Backend>) -> Vec<&'static str> {
    node.put(&[last]);
    until(async || backend.lock().unwrap().taken.iter().any(|(name, _)| name == "z")).await;
    let doubt =
        |labels: &[KeyValue]| ["near", "remote"].into_iter().find(|it| labels.contains(&text("backtrail.doubt", it)));
    backend.lock().unwrap().taken.iter().map(|(_, labels)| doubt(labels).unwrap_or_default()).collect()
}

#[tokio::test]
async fn rulings_have_only_the_commits_read_again_whose_verdicts_they_may_change() {
    let (node, _, backend) = start().await;
    (1..=40).for_each(|trace| _ = node.put(&[filed(one(trace, 0, "a"), trace, &[])]));
    taken(&backend, 40).await;
    let read_before = node.store.state().commits_read;
    (1..=100).for_each(|serial| node.store.rule(&decree(serial, [lost(1..=20 + serial / 5, &format!("{serial}"))])));
    until(async || node.ok("/api/v1/forwarding").await["revisions"] == 80).await;
    // The sender and the search index each read every decree. A scan for each would read over 20,000 commits.
    let read = node.store.state().commits_read - read_before;
    assert!(read < 4 * 100 * SHARDS as usize, "{read}");
}

#[tokio::test]
async fn a_ruling_is_forwarded_for_seals_from_before_and_after_a_restart() {
    let (node, config, backend) = start().await;
    let position = node.put(&[filed(one(1, 0, "a"), 1, &[])]);
    until(async || node.store.state().forwarded.contains(&position)).await;
    let node = node.restart(config).await;
    (2..=7).for_each(|trace| _ = node.put(&[filed(one(trace, 0, "b"), trace % 2, &[])]));
    node.store.rule(&decree(1, [lost(1..=1, "gone")]));
    let names = taken(&backend, 11).await;
    assert_eq!(names.iter().filter(|name| *name == "backtrail.revision").count(), 4);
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
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(node.ok("/api/v1/forwarding").await["retries"], 0, "a follower forwarded");

    backend.lock().unwrap().failing_with = None;
    node.store.state().is_follower = false;
    assert_eq!(taken(&backend, 5).await, ["a", "b", "b", "b", "c"]);
}

#[tokio::test]
async fn a_refused_span_is_counted_and_takes_no_others_with_it() {
    let (node, _, backend) = start().await;
    let name = |trace, id| if (trace, id) == (17, 5) { "poison" } else { "good" };
    let spans = |trace| vec![group("h", "s", (1..=9).map(|id| span(id, 0, name(trace, id))))];
    node.put(&(1..=40).map(|trace| seal(trace, 0, spans(trace))).collect::<Vec<_>>());
    assert_eq!(taken(&backend, 359).await, ["good"; 359]);
    until(async || node.ok("/api/v1/forwarding").await["rejected_spans"] == 1).await;
}

fn padded(id: u64, name: &str, bytes: usize) -> Span {
    Span { attributes: vec![text("padding", &"x".repeat(bytes))], ..span(id, 0, name) }
}

#[tokio::test]
async fn a_refused_trace_that_is_larger_than_the_outbox_is_counted_and_stops_no_other() {
    let (node, _, backend) = start().await;
    node.put(&[seal(1, 0, vec![group("h", "s", (1..=120).map(|id| padded(id, "poison", 100_000)))])]);
    node.put(&[one(1, 1, "good")]);
    assert_eq!(taken(&backend, 1).await, ["good"]);
    until(async || node.ok("/api/v1/forwarding").await["rejected_spans"] == 120).await;
}

#[tokio::test]
async fn a_limit_on_the_rate_of_requests_does_not_multiply_them() {
    const BATCHES: usize = 8;
    let (node, _, backend) = start().await;
    backend.lock().unwrap().least_interval = Duration::from_millis(700);
    let spans = (1..=BATCHES as u64 * 10).map(|id| padded(id, "good", 100_000));
    node.put(&[seal(1, 0, vec![group("h", "s", spans)])]);
    assert_eq!(taken(&backend, BATCHES * 10).await.len(), BATCHES * 10);
    let requests = backend.lock().unwrap().requests_taken;
    assert!(requests <= BATCHES + 1, "{requests} requests");
}

#[tokio::test]
async fn a_revision_that_expires_in_the_outbox_is_counted_at_once() {
    let (node, _, backend) = start().await;
    backend.lock().unwrap().failing_with = Some(StatusCode::SERVICE_UNAVAILABLE);
    let position = node.put(&[one(1, 0, "a")]);
    until(async || node.ok("/api/v1/forwarding").await["retries"] != 0).await;
    node.store.hide_through(position);
    until(async || node.ok("/api/v1/forwarding").await["expired_revisions"] == 1).await;
    assert_eq!(node.ok("/api/v1/forwarding").await["revisions"], 0);
}

#[tokio::test]
async fn a_large_trace_is_cut_into_requests_that_a_backend_takes() {
    let (node, _, backend) = start().await;
    let large = |id| padded(id, "large", 2000);
    // The backend refuses bodies over 2 MB.
    node.put(&[seal(1, 0, vec![group("h", "s", (1..=3000).map(large))])]);
    assert_eq!(taken(&backend, 3000).await.len(), 3000);
}

#[tokio::test]
async fn no_passing_failure_loses_a_span() {
    let (node, _, backend) = start().await;
    let statuses = ["400", "401", "403", "404", "408", "422", "429", "500", "501", "502", "503", "504"];
    for (trace, status) in (1..).zip(statuses) {
        let position = node.put(&[one(trace, 0, status)]);
        until(async || node.ok("/api/v1/forwarding").await["revisions"] == position).await;
    }
    assert_eq!(backend.lock().unwrap().arrived.len(), 2 * statuses.len());
    assert_eq!(node.ok("/api/v1/forwarding").await["rejected_spans"], 0);
    assert_eq!(taken(&backend, statuses.len()).await, statuses);
}

#[tokio::test]
async fn a_backend_that_takes_nothing_loses_nothing() {
    let failures = [StatusCode::BAD_REQUEST, StatusCode::UNAUTHORIZED, StatusCode::INTERNAL_SERVER_ERROR];
    let case = async |failing_with: Option<StatusCode>| {
        let (node, _, backend) = start().await;
        *backend.lock().unwrap() = Backend { failing_with, shows_a_page: failing_with.is_none(), ..Backend::default() };
        node.put(&[one(1, 0, "a")]);
        until(async || {
            let status = node.ok("/api/v1/forwarding").await;
            assert_eq!([&status["revisions"], &status["rejected_spans"]], [0, 0], "{failing_with:?}");
            status["retries"].as_u64() >= Some(3)
        })
        .await;
        *backend.lock().unwrap() = Backend::default();
        assert_eq!(taken(&backend, 1).await, ["a"]);
    };
    futures::future::join_all(failures.map(Some).into_iter().chain([None]).map(case)).await;
}

#[tokio::test]
async fn a_span_that_never_passes_holds_up_no_other() {
    let (node, _, backend) = start().await;
    node.put(&[one(1, 0, "huge")]);
    until(async || node.ok("/api/v1/forwarding").await["retries"] != 0).await;
    node.put(&(2..=41).map(|trace| one(trace, 0, "good")).collect::<Vec<_>>());
    assert_eq!(taken(&backend, 40).await, ["good"; 40]);
}

#[tokio::test]
async fn a_span_that_never_passes_is_found_among_passing_failures() {
    let (node, _, backend) = start().await;
    backend.lock().unwrap().stumbles_over = Some("unlucky");
    node.put(&[seal(1, 0, vec![group("h", "s", [span(1, 0, "huge"), span(2, 1, "beside it")])])]);
    // Between any two failures of that request, one that had failed is taken.
    let mut traces = 2..;
    until(async || {
        for name in ["unlucky", "lucky"] {
            let trace = traces.next().unwrap();
            let name = format!("{name} {trace}");
            node.put(&[one(trace, 0, &name)]);
            until(async || backend.lock().unwrap().taken.iter().any(|(taken, _)| *taken == name)).await;
        }
        backend.lock().unwrap().taken.iter().any(|(name, _)| name == "beside it")
    })
    .await;
}

#[tokio::test]
async fn requests_that_hang_do_not_take_turns_with_a_backlog() {
    const COMMITS: usize = 640;
    let (node, _, backend) = start().await;
    let hangs = || backend.lock().unwrap().arrived.iter().filter(|name| *name == "hanging").count();
    let mut traces = (1..).filter(|&trace| TraceId::from(u128::from(trace)).shard(SHARDS) == 0);
    for round in 1..=3 {
        node.put(&[one(traces.next().unwrap(), 0, "hanging")]);
        until(async || hangs() >= 2 * round).await;
    }
    traces.take(COMMITS).for_each(|trace| _ = node.put(&[one(trace, 0, "good")]));
    let before = hangs();
    taken(&backend, COMMITS).await;
    assert!(hangs() - before < 6, "the backlog waited for {} of them", hangs() - before);
}

#[tokio::test]
async fn a_revision_with_no_new_span_still_brings_its_verdict() {
    let (node, _, backend) = start().await;
    node.put(&[Seal { gaps: vec![gap("host-9", GapReason::Unreachable, 0)], ..one(1, 0, "a") }]);
    node.put(&[seal(1, 1, Vec::new())]);
    assert_eq!(taken(&backend, 2).await, ["a", "backtrail.revision"]);
    assert!(backend.lock().unwrap().taken[1].1.contains(&text("backtrail.verdict", "complete")));
}

#[tokio::test]
async fn an_orderly_restart_sends_nothing_twice() {
    let (node, config, backend) = start().await;
    node.put(&[one(1, 0, "a")]);
    taken(&backend, 1).await;
    let node = node.restart(config).await;
    node.put(&[one(1, 1, "b")]);
    assert_eq!(taken(&backend, 2).await, ["a", "b"]);
}

/// The span that arrives next, if the node restarts while the backend has yet to answer for the span `first`.
async fn next_after_a_restart_during(first: &str) -> String {
    let (node, config, backend) = start().await;
    node.put(&[one(1, 0, first)]);
    until(async || !backend.lock().unwrap().arrived.is_empty()).await;
    let node = node.restart(config).await;
    node.put(&[one(1, 1, "next")]);
    until(async || backend.lock().unwrap().arrived.len() >= 2).await;
    backend.lock().unwrap().arrived[1].clone()
}

#[tokio::test]
async fn an_orderly_restart_waits_for_a_slow_backend() {
    assert_eq!(next_after_a_restart_during("slow").await, "next");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the request outlasts")]
async fn known_issue_an_orderly_restart_sends_nothing_twice_however_slow_the_backend() {
    assert_eq!(next_after_a_restart_during("endless").await, "next", "KNOWN ISSUE: the request outlasts the handover");
}

#[tokio::test]
async fn revisions_that_expire_unsent_are_counted() {
    const REVISIONS: u64 = 40;
    let (node, _, backend) = start().await;
    backend.lock().unwrap().failing_with = Some(StatusCode::SERVICE_UNAVAILABLE);
    // They are of one shard, and more than forwarding holds in memory.
    let large = |id| padded(id, "large", 900_000);
    let put = |base| node.put(&[seal(1, base as u32, vec![group("h", "s", [large(base + 1)])])]);
    let last = (0..REVISIONS).map(put).max().unwrap();
    until(async || node.ok("/api/v1/forwarding").await["retries"] != 0).await;
    node.store.hide_through(last);
    backend.lock().unwrap().failing_with = None;
    until(async || {
        let status = node.ok("/api/v1/forwarding").await;
        let (sent, expired) = (backend.lock().unwrap().taken.len() as u64, status["expired_revisions"].as_u64());
        sent < REVISIONS && expired == Some(REVISIONS - sent) && status["lag_ms"] == 0
    })
    .await;
}

#[tokio::test]
async fn a_commit_that_cannot_be_read_shows_in_the_lag() {
    let (node, _, _) = start().await;
    node.store.state().lost.insert(1);
    assert_eq!(node.put(&[one(1, 0, "a")]), 1);
    node.store.state().elapsed_us = 3_600_000_000;
    until(async || node.ok("/api/v1/forwarding").await["retries"].as_u64() >= Some(3)).await;
    assert_ne!(node.ok("/api/v1/forwarding").await["lag_ms"], 0);
}

#[tokio::test]
async fn a_revision_that_expires_while_no_node_forwards_is_counted() {
    let (node, config, backend) = start().await;
    node.store.state().is_follower = true;
    let node = node.restart(config).await;
    node.store.hide_through(node.put(&[one(1, 0, "a")]));
    node.store.state().is_follower = false;
    node.put(&(2..20).map(|trace| one(trace, 0, "b")).collect::<Vec<_>>());
    assert_eq!(taken(&backend, 18).await, ["b"; 18]);
    assert_eq!(node.ok("/api/v1/forwarding").await["expired_revisions"], 1);
}

#[tokio::test]
async fn a_span_that_shares_a_request_with_one_that_hangs_is_soon_sent_alone() {
    let (node, _, backend) = start().await;
    let spans = (1..=200).map(|id| span(id, 0, if id == 77 { "hanging" } else { "good" }));
    node.put(&[seal(1, 0, vec![group("h", "s", spans)])]);
    assert_eq!(taken(&backend, 199).await, ["good"; 199]);
    let hangs = backend.lock().unwrap().arrived.iter().filter(|name| *name == "hanging").count();
    assert!(hangs < 8, "they waited for {hangs} hangs, and halving takes at least 8");
}

#[tokio::test]
async fn a_slow_answer_with_retry_after_is_no_hang() {
    let (node, _, backend) = start().await;
    node.put(&[seal(1, 0, vec![group("h", "s", (1..=4).map(|id| span(id, 0, "throttled")))])]);
    until(async || node.ok("/api/v1/forwarding").await["retries"] != 0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(backend.lock().unwrap().arrived, ["throttled"]);
}

#[tokio::test]
async fn a_backend_that_refuses_every_other_request_loses_no_span() {
    let (node, _, backend) = start().await;
    backend.lock().unwrap().alternates = Some(false);
    node.put(&[one(1, 0, "good")]);
    until(async || node.ok("/api/v1/forwarding").await["revisions"] == 1).await;
    assert_eq!(node.ok("/api/v1/forwarding").await["rejected_spans"], 0);
}

#[tokio::test]
async fn a_refused_span_is_given_up_though_the_backend_refuses_probes_too() {
    let (node, _, backend) = start().await;
    backend.lock().unwrap().refuses_probes = true;
    node.put(&[one(1, 0, "poison")]);
    let mut traces = 2..;
    until(async || {
        node.put(&[one(traces.next().unwrap(), 0, "good")]);
        node.ok("/api/v1/forwarding").await["rejected_spans"] == 1
    })
    .await;
}
