//! The tower and `tracing` layers, with real axum, hyper and tonic servers on loopback.
#![cfg(all(feature = "axum", feature = "tracing"))]

#[path = "../common/mod.rs"]
mod common;
mod listing;
mod nesting;
mod requests;
mod spans;
mod stops;

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Response};
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use tokio::net::TcpListener;
use tower::{Layer, ServiceExt};

use crate::common::Host;

async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

async fn serve(host: &Host, router: Router) -> SocketAddr {
    let (listener, address) = listen().await;
    let router = router.layer(ServerLayer::new(host.recorder.clone()).listening_on(address));
    tokio::spawn(axum::serve(backtrail_sdk::tower::Watched::new(listener), router).into_future());
    address
}

async fn fetch(layer: ClientLayer, url: String) -> Option<Response<Body>> {
    let client = layer.layer(Client::builder(TokioExecutor::new()).build_http());
    let (head, body) = client.oneshot(Request::get(url).body(Body::empty()).unwrap()).await.ok()?.into_parts();
    Some(Response::from_parts(head, body.collect().await.ok()?.to_bytes().into()))
}

async fn tree_of(host: &mut Host, visits: usize) -> String {
    for _ in 0..3000 {
        if host.drain().whole_visits() >= visits {
            break;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(host.whole_visits(), visits);
    host.tree()
}
