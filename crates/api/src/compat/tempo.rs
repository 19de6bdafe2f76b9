//! Tempo's routes, and its trace-by-ID in both versions.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::VERDICT_KEY;
use backtrail_model::{Source, TraceId};
use backtrail_pack::Verdict;
use serde_json::json;

use super::viewable::{NeverEmpty, Strict};
use super::{tempo_search, tempo_tags};
use crate::Api;
use crate::doubt::DOUBT_KEY;
use crate::error::Failure;
use crate::otlp::{Dialect, Json, Protobuf, SPAN, tidy, write_attribute};
use crate::params::Params;
use crate::reader::{Opened, Wanted};
use crate::spans::{Framed, Render, Window};
use crate::traces::JSON;

const PROTOBUF: &str = "application/protobuf";
const NO_FILTER: &str = "a filter (q) on one trace is not supported: leave it empty, or search with trace:id";
const NO_METRICS: &str = "TraceQL's metrics are not supported: only flagged traces are stored, so they would be false";

pub(super) fn router() -> Router<Api> {
    Router::new()
        .route("/api/echo", get(async || "echo"))
        .route("/api/traces/{id}", get(async |api, id, headers| plain(first_version(api, id, headers).await)))
        .route(
            "/api/v2/traces/{id}",
            get(async |api, id, params, headers| plain(second_version(api, id, params, headers).await)),
        )
}

pub(super) fn searches() -> Router<Api> {
    let values = async |api, path, params| plain(tempo_tags::values(api, path, params).await);
    Router::new()
        .route("/api/search", get(async |api, params| plain(tempo_search::search(api, params).await)))
        .route("/api/v2/search/tags", get(async |api, params| plain(tempo_tags::tags(api, params).await)))
        .route("/api/v2/search/tag/{*path}", get(values))
        .route("/api/metrics/{*path}", get(async || plain(Err(Failure::bad(NO_METRICS)))))
}

/// Tempo's errors are text, which Grafana shows as it is.
fn plain(result: Result<Response, Failure>) -> Response {
    result.unwrap_or_else(|failure| (failure.status(), failure.message().to_owned()).into_response())
}

fn wants_protobuf(headers: &HeaderMap) -> bool {
    headers.get(header::ACCEPT).and_then(|accept| accept.to_str().ok()).is_some_and(|accept| accept.contains(PROTOBUF))
}

fn viewable<R>(opened: &Opened, format: R) -> NeverEmpty<Marked<Strict<R>>> {
    let verdict = Some(opened.outline.verdict).filter(|verdict| *verdict != Verdict::Complete);
    let marks = [
        (VERDICT_KEY, verdict.map(Verdict::name)),
        (DOUBT_KEY, opened.outline.doubt().map(|doubt| doubt.name())),
        super::class_mark(&opened.outline),
        ("backtrail.warning", opened.loss_warning()),
    ];
    let marks = marks.into_iter().filter_map(|(key, text)| Some((key, text?))).collect();
    NeverEmpty::new(opened, Marked { inner: Strict::new(opened, format), marks })
}

/// Gives every span of a trace that may lack some the attributes that say so, since the first version has no such field.
struct Marked<R> {
    inner: R,
    marks: Vec<(&'static str, &'static str)>,
}

impl<R: Render> Render for Marked<R> {
    fn open(&mut self, out: &mut Vec<u8>) {
        self.inner.open(out);
    }

    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        if self.marks.is_empty() {
            return self.inner.spans(source, spans, out);
        }
        let mark = |span: &&[u8]| {
            let mut span = tidy(&SPAN, span).into_owned();
            for (key, text) in &self.marks {
                write_attribute(&mut span, 9, key, (1, Value::Bytes(text.as_bytes())));
            }
            span
        };
        let marked: Vec<_> = spans.iter().map(mark).collect();
        self.inner.spans(source, &marked.iter().map(Vec::as_slice).collect::<Vec<_>>(), out);
    }

    fn close(&mut self, more: bool, out: &mut Vec<u8>) {
        self.inner.close(more, out);
    }
}

async fn first_version(api: State<Api>, Path(id): Path<String>, headers: HeaderMap) -> Result<Response, Failure> {
    let opened = api.reader().find(id.parse()?, Wanted::Latest).await?;
    if wants_protobuf(&headers) {
        return api.respond(&opened, Window::default(), viewable(&opened, Protobuf(opened.trace)), PROTOBUF).await;
    }
    let inner = viewable(&opened, Json::new(opened.trace, Dialect::Standard));
    api.respond(&opened, Window::default(), Framed { before: b"{\"batches\":[".into(), inner, after: ["]}"; 2] }, JSON)
        .await
}

async fn second_version(
    api: State<Api>,
    Path(id): Path<String>,
    params: Params,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    if params.has(|name, value| name == "q" && !value.split_whitespace().flat_map(str::chars).eq("{}".chars())) {
        return Err(Failure::bad(NO_FILTER));
    }
    let opened = api.reader().find(id.parse()?, Wanted::Latest).await?;
    let message = opened.warnings().map(|(_, text)| text).collect::<Vec<_>>().join("; ");
    if wants_protobuf(&headers) {
        let mut before = Vec::new();
        write_field(&mut before, 1, Value::Bytes(&[]));
        write_field(&mut before, 2, Value::Bytes(&[]));
        if !message.is_empty() {
            write_field(&mut before, 3, Value::Varint(1));
            write_field(&mut before, 4, Value::Bytes(message.as_bytes()));
        }
        let inner = viewable(&opened, TraceField { trace: opened.trace, scratch: Vec::new() });
        return api.respond(&opened, Window::default(), Framed { before, inner, after: [""; 2] }, PROTOBUF).await;
    }
    let status =
        if message.is_empty() { String::new() } else { format!(r#""status":"PARTIAL","message":{},"#, json!(message)) };
    let before = format!(r#"{{"metrics":{{}},{status}"trace":{{"resourceSpans":["#).into_bytes();
    let inner = viewable(&opened, Json::new(opened.trace, Dialect::Standard));
    api.respond(&opened, Window::default(), Framed { before, inner, after: ["]}}"; 2] }, JSON).await
}

/// Writes the response's `trace` field once for each group. Protobuf merges the repeats, so the whole trace's length
/// need not be known first.
struct TraceField {
    trace: TraceId,
    scratch: Vec<u8>,
}

impl Render for TraceField {
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        self.scratch.clear();
        Protobuf(self.trace).spans(source, spans, &mut self.scratch);
        write_field(out, 1, Value::Bytes(&self.scratch));
    }
}
