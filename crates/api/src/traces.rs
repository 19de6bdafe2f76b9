//! Reading one trace, and triggering one.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::JsonRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use backtrail_model::proto::SpanHead;
use backtrail_model::{MAX_RELATED, Source, Text, TraceId, related_traces};
use backtrail_rules::has_failed;
use foldhash::HashMap;
use serde::Deserialize;
use serde_json::json;

use crate::Api;
use crate::error::Failure;
use crate::head::Head;
use crate::json::{self, comma, write_hex, write_integer, write_text};
use crate::otlp::{self, Dialect, Protobuf};
use crate::params::Params;
use crate::reader::{Opened, Wanted};
use crate::spans::{self, Framed, Render, Window};

pub(crate) const JSON: &str = "application/json";
pub(crate) const PROTOBUF: &str = "application/x-protobuf";

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Format {
    Json,
    Protobuf,
}

impl Api {
    /// The response that `render` makes of a revision's spans.
    pub(crate) async fn respond(
        &self,
        opened: &Opened,
        window: Window,
        render: impl Render,
        content_type: &'static str,
    ) -> Result<Response, Failure> {
        let client = Arc::default();
        let reservation = Arc::new(self.trace_memory.reserve(&client, window.memory_bytes(opened)).await?);
        let pieces = spans::render_within(Some(reservation.clone()), opened, window, render);
        let body: Body = crate::send::body(client, reservation, pieces).await?;
        let verdict = [
            ("backtrail-revision", if opened.is_draft() { "draft".into() } else { opened.revision().to_string() }),
            ("backtrail-latest-revision", opened.latest_revision.map_or("unknown".into(), |it| it.to_string())),
            ("backtrail-verdict", opened.outline.verdict.name().to_owned()),
        ];
        let doubt = opened.outline.doubt().map(|doubt| [("backtrail-doubt", doubt.name())]);
        Ok(([(header::CONTENT_TYPE, content_type)], verdict, doubt, body).into_response())
    }
}

pub(crate) fn wanted(params: &mut Params) -> Result<Wanted, Failure> {
    Ok(named_revision(params)?.unwrap_or(Wanted::Number(1)))
}

fn named_revision(params: &mut Params) -> Result<Option<Wanted>, Failure> {
    let parse =
        |text: &str| if text == "latest" { Some(Wanted::Latest) } else { text.parse().ok().map(Wanted::Number) };
    params.take("revision", "a number or latest", parse)
}

async fn open(api: &Api, id: &str, mut params: Params) -> Result<(Opened, Window), Failure> {
    let (offset, limit) = (params.number("offset")?.unwrap_or(0), params.number("limit")?);
    let window = Window { after_entries: 0, span: params.hex("span")?, offset, limit };
    let (wanted, wants_draft) = (named_revision(&mut params)?, crate::drafts::is_wanted(&mut params)?);
    params.finish()?;
    // A numbered revision never changes, so no draft stands in for one.
    if wants_draft
        && !matches!(wanted, Some(Wanted::Number(_)))
        && let Some(draft) = api.draft(id.parse()?).await?
    {
        return Ok((draft.with_dependency().await.with_pod().await, window));
    }
    Ok((
        api.reader()
            .find(id.parse()?, wanted.unwrap_or(Wanted::Number(1)))
            .await?
            .with_dependency()
            .await
            .with_pod()
            .await,
        window,
    ))
}

/// The revision's head, with the output of `inner` in the array `key`.
fn within_head<R>(opened: &Opened, window: Window, key: &str, inner: R) -> Framed<R> {
    let after = if window.limit.is_some() { ["],\"more_spans\":false}", "],\"more_spans\":true}"] } else { ["]}"; 2] };
    Framed { before: json::open_with(&Head::of(opened), key), inner, after }
}

pub(crate) async fn trace(api: State<Api>, Path(id): Path<String>, mut params: Params) -> Result<Response, Failure> {
    let format = params.variant("format", "json or protobuf")?;
    let (opened, window) = open(&api, &id, params).await?;
    if let Some(Format::Protobuf) = format {
        return api.respond(&opened, window, Protobuf(opened.trace), PROTOBUF).await;
    }
    let spans = otlp::Json::new(opened.trace, Dialect::Otlp);
    api.respond(&opened, window, within_head(&opened, window, "resourceSpans", spans), JSON).await
}

pub(crate) async fn outline(api: State<Api>, Path(id): Path<String>, params: Params) -> Result<Response, Failure> {
    let (opened, window) = open(&api, &id, params).await?;
    let rows = Rows { origin_unix_ns: opened.outline.start_unix_ns, sources: HashMap::default(), started: false };
    api.respond(&opened, window, within_head(&opened, window, "spans", rows), JSON).await
}

/// Writes an outline's rows, and then the fields that they refer to, up to the items of its `sources`.
struct Rows {
    origin_unix_ns: u64,
    /// The number of each (service, host).
    sources: HashMap<(Text, Text), usize>,
    started: bool,
}

impl Render for Rows {
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        let next = self.sources.len();
        let source = *self.sources.entry((source.service.clone(), source.host.clone())).or_insert(next);
        for (span, failed) in spans.iter().map(|span| (SpanHead::scan(span), has_failed(span))) {
            comma(&mut self.started, out);
            out.push(b'[');
            write_hex(out, &span.id.to_be_bytes());
            out.push(b',');
            write_hex(out, &span.parent.to_be_bytes()[..if span.parent == 0 { 0 } else { 8 }]);
            out.push(b',');
            write_integer(out, source);
            out.push(b',');
            write_text(out, span.name);
            let start = i128::from(span.start_unix_ns) - i128::from(self.origin_unix_ns);
            let start = (span.start_unix_ns != 0).then_some(start);
            let rest = out.len();
            json::write(out, &(span.kind, start, span.duration_ns(), u8::from(failed)));
            out[rest] = b',';
        }
    }

    fn close(&mut self, _more: bool, out: &mut Vec<u8>) {
        let mut sources: Vec<_> = self.sources.drain().collect();
        sources.sort_unstable_by_key(|&(_, number)| number);
        let sources: Vec<_> =
            sources.iter().map(|((service, host), _)| json!({"service": service, "host": host})).collect();
        out.extend_from_slice(format!("],\"origin_unix_ns\":\"{}\",\"sources\":[", self.origin_unix_ns).as_bytes());
        let mut started = false;
        for source in sources {
            comma(&mut started, out);
            json::write(out, &source);
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct TriggerRequest {
    trace_id: String,
    #[serde(default)]
    related: Vec<String>,
}

/// The body is read as JSON whatever its content type, since `curl -d` calls it a form.
pub(crate) async fn trigger(api: State<Api>, body: bytes::Bytes) -> Result<Response, Failure> {
    if let Ok(fields) = serde_json::from_slice::<serde_json::Map<_, _>>(&body)
        && !fields.contains_key("trace_id")
    {
        let refuse = |error| Failure::bad(format!("send {{\"trace_id\": \"…\"}}, or what to search for: {error}"));
        let kept = api.keep(serde_json::from_value(fields.into()).map_err(refuse)?, "search").await?;
        return Ok((StatusCode::ACCEPTED, Json(kept)).into_response());
    }
    let refuse = |error: JsonRejection| Failure::bad(format!("send {{\"trace_id\": \"…\"}}: {}", error.body_text()));
    let Json(TriggerRequest { trace_id, related }) = Json::from_bytes(&body).map_err(refuse)?;
    if related.len() > MAX_RELATED {
        return Err(Failure::bad(format!("`related` has {} trace IDs, and the limit is {MAX_RELATED}", related.len())));
    }
    let trace: TraceId = trace_id.parse()?;
    let related: Vec<TraceId> = related.iter().map(|id| id.parse()).collect::<Result<_, _>>()?;
    api.store.trigger(trace, related_traces(trace, related)).await?;
    Ok((StatusCode::ACCEPTED, Json(json!({"trace_id": trace.to_string()}))).into_response())
}
