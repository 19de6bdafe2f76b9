//! Many traces in one request.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use backtrail_model::TraceId;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::Failure;
use crate::head::Head;
use crate::json::{self, time_us};
use crate::otlp::Protobuf;
use crate::params::Params;
use crate::reader::{Opened, Reader, ahead};
use crate::send::{self, Client};
use crate::spans::{Pieces, Window};
use crate::traces::{JSON, wanted};
use crate::{Api, Glance, Revision};

/// The binary status of a trace that no replica has shown, and no leader has denied.
const CANNOT_KNOW: [u8; 2] = [0, 2];
const MAX_TRACES: usize = 4096;
const TRACES_AHEAD: usize = 32;
const BINARY: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/octet-stream")];

/// The kinds of frame.
const HEAD: u8 = 1;
const SPANS: u8 = 2;
const BROKEN: u8 = 3;

#[derive(Deserialize)]
struct Ids {
    trace_ids: Vec<String>,
}

fn is_json(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(JSON.as_bytes()))
}

fn ids(headers: &HeaderMap, body: &[u8]) -> Result<Vec<TraceId>, Failure> {
    let traces: Vec<TraceId> = match body.as_chunks() {
        _ if is_json(headers) => {
            let ids = serde_json::from_slice::<Ids>(body).map_err(Failure::bad)?;
            ids.trace_ids.iter().map(|id| id.parse()).collect::<Result<_, _>>()?
        }
        (ids, []) => ids.iter().copied().map(TraceId).collect(),
        _ => return Err(Failure::bad("send trace IDs of 16 bytes each, or JSON with its content type")),
    };
    if traces.len() > MAX_TRACES { Err(Failure::bad(format!("send at most {MAX_TRACES} IDs"))) } else { Ok(traces) }
}

pub(crate) async fn status(api: State<Api>, headers: HeaderMap, body: Bytes) -> Result<Response, Failure> {
    let traces = ids(&headers, &body)?;
    if is_json(&headers) {
        return Ok(Json(json!({"traces": statuses_in_json(&api.reader(), &traces).await})).into_response());
    }
    let pair = |glance: Glance| [glance.revisions.min(255) as u8, glance.complete.into()];
    let bytes = crate::moved::glance(&*api.store, &traces)
        .await
        .into_iter()
        .flat_map(|glance| glance.map_or(CANNOT_KNOW, pair));
    Ok((BINARY, bytes.collect::<Vec<u8>>()).into_response())
}

async fn statuses_in_json(reader: &Reader, traces: &[TraceId]) -> Vec<Value> {
    let found: Vec<_> = traces.iter().copied().zip(reader.revisions(traces).await).collect();
    let absent = found.iter().filter(|(_, all)| all.as_ref().is_ok_and(Vec::is_empty)).map(|(trace, _)| *trace);
    let mut losses = reader.may_have_lost(&Vec::from_iter(absent)).await.into_iter();
    let mut statuses = Vec::with_capacity(found.len());
    for (trace, found) in found {
        let state = match &found {
            Ok(all) if !all.is_empty() => "stored",
            Ok(_) if let Some(Ok(is_lost)) = losses.next() => {
                if is_lost {
                    "maybe_lost"
                } else {
                    "absent"
                }
            }
            _ => "unavailable",
        };
        statuses.push(status_in_json(reader, trace, state, found.unwrap_or_default()).await);
    }
    statuses
}

async fn status_in_json(reader: &Reader, trace: TraceId, state: &str, revisions: Vec<Revision>) -> Value {
    let show = |(unix_us, complete): (u64, bool)| json!({"complete": complete, "stored_at": time_us(unix_us)});
    let shown: Vec<Value> = revisions.iter().flat_map(Revision::verdicts).map(show).collect();
    let mut status = json!({"trace_id": trace.to_string(), "state": state, "revisions": shown});
    if may_have_lost_revisions(reader, trace, revisions).await {
        status["maybe_lost_revisions"] = true.into();
    }
    status
}

/// A trace that was stored after a loss may have been lost whole before. Only its seal says when its request began.
async fn may_have_lost_revisions(reader: &Reader, trace: TraceId, revisions: Vec<Revision>) -> bool {
    match revisions.last() {
        Some(last) if last.may_have_lost_next => true,
        Some(last) if last.earlier_loss_unix_us.is_some() => {
            let latest = Revision::count(&revisions);
            reader.open(trace, revisions, latest).await.ok().is_none_or(|opened| opened.may_have_reused_number)
        }
        _ => false,
    }
}

pub(crate) async fn traces(
    State(api): State<Api>,
    mut params: Params,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Failure> {
    let (traces, wanted) = (ids(&headers, &body)?, wanted(&mut params)?);
    params.finish()?;
    let (reader, client) = (api.reader(), Arc::default());
    let reservation = api.list_memory.reserve(&client, Reader::cache_bytes(traces.len())).await?;
    let found = reader.look_up(&traces, wanted).await;
    let opened = stream::iter(traces.into_iter().zip(found)).map(move |(trace, revisions)| {
        let reader = reader.clone();
        async move { reader.choose(trace, revisions?, wanted).await }
    });
    let receiver = client.clone();
    let frames = opened
        .map(ahead)
        .buffered(TRACES_AHEAD)
        .then(move |opened| frames(api.clone(), receiver.clone(), opened))
        .flatten();
    Ok((BINARY, send::body(client, reservation, frames).await?).into_response())
}

async fn frames(api: Api, client: Arc<Client>, opened: Result<Opened, Failure>) -> Pieces {
    let mut head = Vec::new();
    let pieces = match opened {
        Ok(opened) => {
            json::write(&mut head, &Head::of(&opened));
            let pieces = api.render_listed(&client, &opened, Window::default(), Protobuf(opened.trace)).await;
            pieces.unwrap_or_else(|error| stream::iter([Err(error)]).boxed())
        }
        Err(failure) => {
            json::write(&mut head, &failure.into_body());
            stream::empty().boxed()
        }
    };
    let rest = pieces.map(|piece| match piece {
        Ok(spans) if spans.is_empty() => spans,
        Ok(spans) => frame(SPANS, &spans),
        Err(error) => frame(BROKEN, error.0.as_bytes()),
    });
    stream::iter([frame(HEAD, &head)]).chain(rest).map(Ok).boxed()
}

fn frame(kind: u8, bytes: &[u8]) -> Vec<u8> {
    [&[kind][..], &(bytes.len() as u32).to_le_bytes(), bytes].concat()
}
