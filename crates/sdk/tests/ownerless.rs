//! A call outside any visit. It puts every open visit of its process in doubt, so this test has a process of its own.
#![cfg(feature = "tower")]

mod common;

use axum::body::Body;
use axum::http::{Request, Response};
use backtrail_model::record::Body as Record;
use backtrail_sdk::tower::ClientLayer;
use backtrail_sdk::{Context, Inbound};
use tower::{Layer, ServiceExt};

use crate::common::Host;

async fn call(request: Request<()>) {
    let reply = tower::service_fn(async |_| Response::builder().body(Body::empty()));
    ClientLayer::new().layer(reply).oneshot(request).await.unwrap();
}

#[tokio::test]
async fn a_call_with_no_context_gives_one_gap_to_each_visit_that_may_own_it() {
    let mut host = Host::new("host-0");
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

    let calls = host.drain().records().into_iter().filter(|record| matches!(record.body, Record::Call { .. }));
    assert_eq!(Vec::from_iter(calls.map(|call| call.header.trace)), owners);
    assert_eq!((host.whole_visits(), host.replies()), (4, vec![]));
}
