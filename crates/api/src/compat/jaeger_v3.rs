//! Jaeger's third HTTP API, which speaks OTLP/JSON.

use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

use super::census::{Census, Service};
use super::jaeger::operations_asked;
use super::survey::{Found, Listed, Query, SPANS_IN_SEARCH, durations, take_attributes};
use super::viewable::{NeverEmpty, Strict};
use super::warned::Warned;
use crate::Api;
use crate::error::Failure;
use crate::otlp::{self, Dialect};
use crate::params::Params;
use crate::reader::{Opened, Wanted};
use crate::search::conditions::checked;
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

fn render(opened: &Opened, caveat: Option<&str>, most_spans: usize) -> NeverEmpty<Warned<Strict<otlp::Json>>> {
    let json = Strict::new(opened, otlp::Json::new(opened.trace, Dialect::Otlp));
    NeverEmpty::new(opened, Warned::new(opened, caveat, most_spans, json))
}

pub(super) async fn trace(api: State<Api>, Path(id): Path<String>) -> Result<Response, Error> {
    let opened = api.reader().find(id.parse()?, Wanted::Latest).await?;
    let render = Framed { before: BEFORE.into(), inner: render(&opened, None, usize::MAX), after: [AFTER; 2] };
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
    // Other unknown names are passed over, as Jaeger does. This one is a filter, and would match everything.
    if params.has_name_that_begins("query.attributes") {
        return Err(Failure::bad(r#"give attributes as one JSON object: query.attributes={"key":"value"}"#));
    }
    let (start, end) = (params.time_ns("query.starttimemin")?, params.time_ns("query.starttimemax")?);
    let (shortest, longest) = (params.duration_ns("query.durationmin")?, params.duration_ns("query.durationmax")?);
    let bounds = Bounds {
        active_unix_ns: start.unwrap_or(0)..=end.unwrap_or(u64::MAX),
        duration_ns: durations(shortest, longest),
        ..Bounds::default()
    };
    Ok(Query {
        bounds: checked(bounds)?,
        terms,
        limit: params.number("query.searchdepth")?.or(params.number("query.numtraces")?),
    })
}

async fn search(api: State<Api>, params: Params) -> Result<Response, Error> {
    let Found { traces, caveat, .. } = api.find(query(params)?).await?;
    if traces.is_empty() {
        return Err(Error(Failure::Absent { message: "No traces found".into(), body: Value::Null }));
    }
    Ok(api.list(BEFORE.into(), traces, move |opened| render(opened, caveat.as_deref(), SPANS_IN_SEARCH), AFTER).await?)
}

async fn summaries(api: State<Api>, params: Params) -> Result<Json<Value>, Error> {
    let mut items = Vec::new();
    let shortfall = api.survey(query(params)?, |opened, census| items.push(summary(opened, census))).await?;
    Ok(listed("summaries", Listed { items, shortfall }))
}

fn listed<T: serde::Serialize>(name: &str, Listed { items, shortfall }: Listed<T>) -> Json<Value> {
    let mut body = json!({name: items});
    let warnings: Vec<String> = shortfall.caveat.into_iter().chain(shortfall.bounds).collect();
    if !warnings.is_empty() {
        body["warnings"] = json!(warnings);
    }
    Json(body)
}

fn summary(opened: &Opened, census: &Census) -> Value {
    let mut services: Vec<&Service> = census.services.iter().collect();
    services.sort_by_key(|service| &service.name);
    let start = opened.outline.start_unix_ns;
    let end = census.end_unix_ns.max(start.saturating_add(opened.outline.duration_ns));
    let service = |it: &&Service| json!({"name": it.name, "spanCount": it.spans, "errorSpanCount": it.failed});
    json!({
        "traceId": opened.trace.to_string(),
        "rootServiceName": opened.evidence.headline.service, "rootOperationName": opened.evidence.headline.operation,
        "minStartTimeUnixNano": start.to_string(), "maxEndTimeUnixNano": end.to_string(),
        "spanCount": opened.outline.spans,
        "errorSpanCount": services.iter().map(|service| service.failed).sum::<u64>(),
        "orphanSpanCount": census.orphans(),
        "services": services.iter().map(service).collect::<Value>(),
    })
}

async fn services(api: State<Api>) -> Result<Json<Value>, Error> {
    Ok(listed("services", api.services().await?))
}

async fn operations(api: State<Api>, params: Params) -> Result<Json<Value>, Error> {
    Ok(listed("operations", operations_asked(&api, params).await?))
}
