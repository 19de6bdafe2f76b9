//! Server layers that are called inside a visit.

use axum::Router;
use axum::body::Body;
use axum::http::{Request, StatusCode};
use axum::routing::get;
use backtrail_model::record::Body as Record;
use backtrail_sdk::tower::ServerLayer;
use backtrail_sdk::{InSpan, Inbound, span, with_current};
use http_body_util::BodyExt;
use tower::{Layer, ServiceExt};

use crate::common::{Host, TRACEPARENT};
use crate::tree_of;

/// A router that has the layer, and a handler that fails its own span.
fn part(host: &Host) -> Router {
    let handler = async || {
        span("work").end();
        with_current(|request| _ = request.fail("no tariff"));
        "answer"
    };
    Router::new().route("/tariff", get(handler)).layer(ServerLayer::new(host.recorder.clone()))
}

fn request(path: &str) -> Request<Body> {
    Request::get(path).body(Body::empty()).unwrap()
}

#[tokio::test]
async fn a_request_that_passes_two_layers_has_one_span() {
    for traceparent in ["", TRACEPARENT] {
        let mut host = Host::new("host-0");
        let whole = ServerLayer::new(host.recorder.clone()).layer(Router::new().nest("/v1", part(&host)));
        let request = Request::get("/v1/tariff").header("traceparent", traceparent).body(Body::empty()).unwrap();
        whole.oneshot(request).await.unwrap().into_body().collect().await.unwrap();
        assert_eq!((&*tree_of(&mut host, 1).await, host.triggers.len()), ("GET /v1/tariff !no tariff\n  work\n", 1));
    }
}

#[tokio::test]
async fn a_request_that_a_handler_makes_in_its_process_is_a_child() {
    let mut host = Host::new("host-0");
    let part = part(&host);
    let batch = async move || {
        part.oneshot(request("/tariff")).await.unwrap().into_body().collect().await.unwrap();
        StatusCode::OK
    };
    let whole = Router::new().route("/batch", get(batch)).layer(ServerLayer::new(host.recorder.clone()));
    whole.oneshot(request("/batch")).await.unwrap();
    let tree = "GET /batch\n  GET /tariff !no tariff\n    work\n";
    assert_eq!((&*tree_of(&mut host, 1).await, host.triggers.len()), (tree, 0));
}

#[tokio::test]
async fn a_request_inside_another_kind_of_visit_fires_by_itself_and_leaves_that_visit_a_gap() {
    let mut host = Host::new("host-0");
    let around = host.recorder.visit("main", Inbound::default());
    let trace = around.trace_id();
    part(&host).oneshot(request("/tariff")).in_span(around).await.unwrap().into_body().collect().await.unwrap();
    assert_eq!((&*tree_of(&mut host, 2).await, host.triggers.len()), ("main\nGET /tariff !no tariff\n  work\n", 1));
    let calls = host.records().into_iter().filter(|record| matches!(record.body, Record::Call { .. }));
    assert_eq!((Vec::from_iter(calls.map(|call| call.header.trace)), host.replies()), (vec![trace], vec![]));
}
