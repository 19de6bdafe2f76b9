//! Jaeger's third HTTP API, which speaks OTLP/JSON.

use std::collections::BTreeMap;

use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use foldhash::HashSet;
use serde_json::{Value, json};

use super::jaeger::operations_asked;
use super::survey::{Found, Query, Skimmed, take_attributes};
use super::viewable::{NeverEmpty, Strict};
use super::warned::Warned;
use crate::Api;
use crate::error::Failure;
use crate::otlp::{self, Dialect};
use crate::params::Params;
use crate::reader::{Opened, Wanted};
use crate::search::{Bounds, Terms};
use crate::spans::{Framed, Window};
use crate::traces::JSON;

const BEFORE: &[u8] = b"{\"result\":{\"resourceSpans\":[";
const AFTER: &str = "]}}";

pub(super) fn searches() -> Router<Api> {
    Router::new()
        .route("/traces", get(search))
        .route("/trace-summaries", get(summaries))
        .route("/services", get(services))
        .route("/operations", get(operations))
}

pub(super) struct Error(Failure);

impl<E: Into<Failure>> From<E> for Error {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let body = json!({"error": {"httpCode": self.0.status().as_u16(), "message": self.0.message()}});
        (self.0.status(), Json(body)).into_response()
    }
}

fn render(opened: &Opened, caveat: Option<&str>) -> NeverEmpty<Warned<Strict<otlp::Json>>> {
    let json = Strict::new(opened, otlp::Json::new(opened.trace, Dialect::Otlp));
    NeverEmpty::new(opened, Warned::new(opened, caveat, json))
}

pub(super) async fn trace(api: State<Api>, Path(id): Path<String>) -> Result<Response, Error> {
    let opened = api.reader().find(id.parse()?, Wanted::Latest).await?;
    let render = Framed { before: BEFORE.into(), inner: render(&opened, None), after: [AFTER; 2] };
    Ok(api.respond(&opened, Window::default(), render, JSON).await?)
}

fn query(mut params: Params) -> Result<Query, Failure> {
    // Jaeger takes each name in camel case and in snake case.
    params.rename(|name| name.replace('_', "").to_ascii_lowercase());
    if params.text("query.filter")?.is_some() {
        return Err(Failure::bad("query.filter is not supported: use query.attributes"));
    }
    let (service, operation) = (params.text("query.servicename")?, params.text("query.operationname")?);
    let mut terms = Terms { service, operation, ..Terms::default() };
    take_attributes(&mut params, "query.attributes", &mut terms)?;
    let (start, end) = (params.time_ns("query.starttimemin")?, params.time_ns("query.starttimemax")?);
    let (shortest, longest) = (params.duration_ns("query.durationmin")?, params.duration_ns("query.durationmax")?);
    let bounds = Bounds {
        active_unix_ns: start.unwrap_or(0)..=end.unwrap_or(u64::MAX),
        duration_ns: shortest.unwrap_or(0)..=longest.unwrap_or(u64::MAX),
        ..Bounds::default()
    };
    Ok(Query { bounds, terms, limit: params.number("query.searchdepth")?.or(params.number("query.numtraces")?) })
}

async fn search(api: State<Api>, params: Params) -> Result<Response, Error> {
    let Found { traces, caveat } = api.find(query(params)?).await?;
    if traces.is_empty() {
        return Err(Error(Failure::Absent { message: "No traces found".into(), body: Value::Null }));
    }
    Ok(api.list(BEFORE.into(), traces, move |opened| render(opened, caveat.as_deref()), AFTER).await?)
}

async fn summaries(api: State<Api>, params: Params) -> Result<Json<Value>, Error> {
    let mut summaries = Vec::new();
    let caveat = api.survey(query(params)?, |opened, spans| summaries.push(summary(opened, &spans))).await?;
    let mut body = json!({"summaries": summaries});
    caveat.into_iter().for_each(|caveat| body["warnings"] = json!([caveat]));
    Ok(Json(body))
}

fn summary(opened: &Opened, spans: &[Skimmed]) -> Value {
    let mut services = BTreeMap::<&str, (u64, u64)>::new();
    for span in spans {
        let (count, failed) = services.entry(&span.source.service).or_default();
        (*count, *failed) = (*count + 1, *failed + u64::from(span.head.failed));
    }
    let ids: HashSet<u64> = spans.iter().map(|span| span.head.id).chain([0]).collect();
    let (start, duration) = (opened.outline.start_unix_ns, opened.outline.duration_ns);
    let end = spans.iter().map(|span| span.head.end_unix_ns).fold(start.saturating_add(duration), u64::max);
    let service = |(name, (count, failed)): (&&str, &(u64, u64))| json!({"name": name, "spanCount": count, "errorSpanCount": failed});
    json!({
        "traceId": opened.trace.to_string(),
        "rootServiceName": opened.evidence.headline.service, "rootOperationName": opened.evidence.headline.operation,
        "minStartTimeUnixNano": start.to_string(), "maxEndTimeUnixNano": end.to_string(),
        "spanCount": opened.outline.spans,
        "errorSpanCount": spans.iter().filter(|span| span.head.failed).count(),
        "orphanSpanCount": spans.iter().filter(|span| !ids.contains(&span.head.parent)).count(),
        "services": services.iter().map(service).collect::<Value>(),
    })
}

async fn services(api: State<Api>) -> Result<Json<Value>, Error> {
    Ok(Json(json!({"services": api.services().await?})))
}

async fn operations(api: State<Api>, params: Params) -> Result<Json<Value>, Error> {
    Ok(Json(json!({"operations": operations_asked(&api, params).await?})))
}
