//! A call outside any visit. It puts every open visit of its process in doubt, so these tests have a process of their own.
#![cfg(feature = "tower")]

mod common;

use axum::body::Body;
use axum::http::{Request, Response};
use backtrail_model::TraceId;
use backtrail_model::record::Body as Record;
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use backtrail_sdk::{Context, Inbound};
use tokio::sync::Mutex;
use tower::{Layer, ServiceExt};

use crate::common::Host;

static TURN: Mutex<()> = Mutex::const_new(());

fn callers(host: &mut Host) -> Vec<TraceId> {
    let calls = host.drain().records().into_iter().filter(|record| matches!(record.body, Record::Call { .. }));
    calls.map(|call| call.header.trace).collect()
}

async fn call(request: Request<()>) {
    let reply = tower::service_fn(async |_| Response::builder().body(Body::empty()));
    ClientLayer::new().layer(reply).oneshot(request).await.unwrap();
}

#[tokio::test]
async fn a_call_with_no_context_gives_one_gap_to_each_visit_that_may_own_it() {
    let (_turn, mut host) = (TURN.lock().await, Host::new("host-0"));
    let begin = || host.recorder.visit("op", Inbound::default());
    let earlier = begin();
    call(Request::builder().extension(Context::default()).body(()).unwrap()).await;
    drop(earlier);

    let (request, task) = (begin(), begin().context());
    let owners = [request.trace_id(), task.trace_id()];
    for _ in 0..2 {
        tokio::spawn(call(Request::default())).await.unwrap();
    }
    drop((request, task));
    drop(begin());

    assert_eq!(callers(&mut host), owners);
    assert_eq!((host.whole_visits(), host.replies()), (4, vec![]));
}

#[tokio::test]
async fn a_request_that_changes_its_task_between_two_layers_leaves_a_gap() {
    let (_turn, mut host) = (TURN.lock().await, Host::new("host-0"));
    let layer = ServerLayer::new(host.recorder.clone());
    let inner = layer.layer(tower::service_fn(async |_| Response::builder().body(Body::empty())));
    let mover = |request: Request<()>| {
        let task = tokio::spawn(inner.clone().oneshot(request));
        async { task.await.unwrap() }
    };
    layer.layer(tower::service_fn(mover)).oneshot(Request::default()).await.unwrap();
    assert_eq!(callers(&mut host), [host.records()[0].header.trace]);
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the request has no gap")]
async fn known_issue_a_rust_tasks_call_with_no_context_after_its_request_leaves_a_gap() {
    let (_turn, mut host) = (TURN.lock().await, Host::new("host-0"));
    let task = host.recorder.visit("op", Inbound::default()).in_scope(|| tokio::spawn(call(Request::default())));
    task.await.unwrap();
    assert!(!callers(&mut host).is_empty(), "KNOWN ISSUE: the request has no gap");
}
