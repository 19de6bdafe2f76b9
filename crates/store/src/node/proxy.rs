//! Letting a quick node answer the reads and searches that reach a slow one.
//!
//! A read is several calls to other nodes and a whole block of traces, and a search is dozens of calls. Through a
//! proxy either crosses the slow node's link once, with only its compressed answer.
//!
//! TCP takes 200 ms or more to replace a lost packet that no other follows. So a read by ID, which costs little, is
//! *hedged*: it goes to two nodes at once, and the first answer counts.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{self, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use backtrail_api::Unavailable;
use bytes::Bytes;
use futures::future::select_ok;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tower::ServiceExt;

use super::Context;
use crate::protocol::{self, Inner};
use crate::rpc::Message;
use crate::unavailable;

/// Every node gives the same answers under these paths.
const PROXIED: [&str; 4] = ["/api/v1/traces", "/api/v1/kinds", "/jaeger/", "/tempo/"];
/// Reads by ID have this in their paths, in each of those APIs.
const BY_ID: &str = "/traces/";
/// The slow node streams a longer answer itself.
const MAX_BODY_BYTES: usize = 2 << 20;
/// Longer than the API takes to give up on a search.
const PATIENCE: Duration = Duration::from_secs(15);

/// A GET that the slow node has already authorised.
#[derive(Debug, Serialize, Deserialize)]
pub struct Get {
    uri: String,
    accept: Vec<Vec<u8>>,
}

/// An answer's status and headers. Its body travels beside it, compressed.
type Head = (u16, Vec<(String, Vec<u8>)>);

pub async fn while_slow(State(context): State<Arc<Context>>, request: Request, next: Next) -> Response {
    let is_shared =
        request.method() == Method::GET && PROXIED.iter().any(|path| request.uri().path().starts_with(path));
    if is_shared && context.view.peer(&context.address).is_avoided() {
        let accept = request.headers().get_all(header::ACCEPT).iter().map(|value| value.as_bytes().into()).collect();
        let copies = if request.uri().path().contains(BY_ID) { 2 } else { 1 };
        if let Some(response) = context.get_elsewhere(Get { uri: request.uri().to_string(), accept }, copies).await {
            context.metrics.proxied.inc();
            return response;
        }
    }
    next.run(request).await
}

impl Context {
    async fn get_elsewhere(&self, get: Get, copies: usize) -> Option<Response> {
        let quick = self.view.live().into_iter().filter(|(peer, status)| !peer.is_avoided() && !status.is_stopping);
        let peers = Some(quick.choose_multiple(&mut rand::rng(), copies)).filter(|peers| !peers.is_empty())?;
        let request = Message::new(&protocol::Request::from(Inner::Get(get)), []);
        let mut calls = Vec::new();
        for (peer, _) in &peers {
            calls.push(Box::pin(peer.while_live(peer.extents.call::<Head>(request.clone(), PATIENCE))));
        }
        let (((status, headers), parts), _) = select_ok(calls).await.ok()?;
        let body = zstd::bulk::decompress(parts.first()?, MAX_BODY_BYTES).ok()?;
        let response = headers.into_iter().fold(Response::builder(), |head, (name, value)| head.header(name, value));
        response.status(status).body(body.into()).ok()
    }

    pub(super) async fn get_here(&self, get: Get) -> Result<Message, Unavailable> {
        let router = self.router.lock().clone().ok_or_else(|| unavailable("the API is not running"))?;
        let request =
            get.accept.into_iter().fold(http::Request::get(get.uri), |head, it| head.header(header::ACCEPT, it));
        let Ok(response) = router.oneshot(request.body(Body::empty()).map_err(unavailable)?).await;
        let (head, body) = response.into_parts();
        let body = zstd::bulk::compress(&to_bytes(body, MAX_BODY_BYTES).await.map_err(unavailable)?, 1);
        let headers = head.headers.iter().map(|(name, value)| (name.to_string(), value.as_bytes().into()));
        let head: Head = (head.status.as_u16(), headers.collect());
        Ok(Message::answer(head, [Bytes::from(body.map_err(unavailable)?)]))
    }
}
