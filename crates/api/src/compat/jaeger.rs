//! The first of Jaeger's HTTP APIs, which its page and Grafana's data source call.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use backtrail_model::service::answers_to;
use backtrail_model::{Text, TraceId};
use backtrail_pack::Comparison;
use serde::Serialize;
use serde_json::{Value, json};

use super::census::Census;
use super::model::Trace;
use super::survey::{Found, Listed, Query, SPANS_IN_SEARCH, durations, take_attributes};
use super::viewable::NeverEmpty;
use super::warned::Warned;
use crate::error::Failure;
use crate::params::Params;
use crate::reader::{Opened, Wanted};
use crate::search::conditions::{add_attribute, checked};
use crate::search::{Bounds, MAX_LIMIT, Terms};
use crate::spans::{Framed, Window};
use crate::traces::JSON;
use crate::{Api, json};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

pub(super) fn searches() -> Router<Api> {
    Router::new()
        .route("/traces", get(search))
        .route("/services", get(services))
        // Grafana does not escape the slashes in a service's name.
        .route("/services/{*path}", get(operation_names))
        .route("/operations", get(operations))
        .route("/dependencies", get(dependencies))
}

pub(super) struct Error(Failure);

impl<E: Into<Failure>> From<E> for Error {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let mut body = envelope(0, json!([{"code": self.0.status().as_u16(), "msg": self.0.message()}]));
        body["data"] = Value::Null;
        (self.0.status(), Json(body)).into_response()
    }
}

fn envelope(total: usize, errors: Value) -> Value {
    json!({"total": total, "limit": 0, "offset": 0, "errors": errors})
}

fn caveat_as_error(caveat: &String) -> Value {
    json!({"code": 503, "msg": caveat})
}

/// Grafana shows nothing of a list that has errors, so the bounds, which a large fleet always meets, are not among them.
fn listed<T: Serialize>(Listed { items, shortfall }: Listed<T>) -> Json<Value> {
    let mut body = envelope(items.len(), json!(shortfall.caveat.as_ref().map(|caveat| [caveat_as_error(caveat)])));
    if !shortfall.bounds.is_empty() {
        body["warnings"] = json!(shortfall.bounds);
    }
    body["data"] = json!(items);
    Json(body)
}

/// An answer up to the first of its traces.
fn opening(errors: Value) -> Vec<u8> {
    json::open_with(&envelope(0, errors), "data")
}

fn render(opened: &Opened, caveat: Option<&str>, most_spans: usize) -> NeverEmpty<Warned<Trace>> {
    NeverEmpty::new(opened, Warned::new(opened, caveat, most_spans, Trace::new(opened)))
}

pub(super) async fn trace(api: State<Api>, Path(id): Path<String>) -> Result<Response, Error> {
    let opened = api.reader().find(id.parse()?, Wanted::Latest).await?;
    let inner = render(&opened, None, usize::MAX);
    let render = Framed { before: opening(Value::Null), inner, after: ["]}"; 2] };
    Ok(api.respond(&opened, Window::default(), render, JSON).await?)
}

/// Jaeger's page sends parameters that are only for itself, so unknown ones are ignored.
fn query(params: &mut Params) -> Result<Query, Failure> {
    let mut terms =
        Terms { service: params.text("service")?, operation: params.text("operation")?, ..Terms::default() };
    take_attributes(params, "tags", &mut terms)?;
    for tag in params.all("tag") {
        let (key, value) = tag.split_once(':').ok_or_else(|| Failure::bad("tag must be key:value"))?;
        add_attribute(&mut terms, Comparison::of_tag(key, value))?;
    }
    let (start_us, end_us) = (params.number("start")?.unwrap_or(0u64), params.number("end")?.unwrap_or(u64::MAX));
    let (shortest, longest) = (params.duration_ns("minDuration")?, params.duration_ns("maxDuration")?);
    let bounds = Bounds {
        active_unix_ns: start_us.saturating_mul(1000)..=end_us.saturating_mul(1000).saturating_add(999),
        duration_ns: durations(shortest, longest),
        ..Bounds::default()
    };
    Ok(Query { bounds: checked(bounds)?, terms, limit: params.number("limit")? })
}

async fn search(api: State<Api>, mut params: Params) -> Result<Response, Error> {
    let traces = params.all("traceID").iter().map(|id| id.parse()).collect::<Result<Vec<TraceId>, _>>()?;
    let mut errors = Vec::new();
    let Found { traces, caveat, .. } = if traces.is_empty() {
        api.find(query(&mut params)?).await?
    } else {
        for (trace, revisions) in traces.iter().zip(api.reader().revisions(&traces).await) {
            errors
                .extend(revisions?.is_empty().then(|| json!({"msg": "trace not found", "traceID": trace.to_string()})));
        }
        Found { traces, caveat: None, has_more: false, is_lasting: false }
    };
    errors.extend(caveat.as_ref().map(caveat_as_error));
    let errors = if errors.is_empty() { Value::Null } else { errors.into() };
    let render = move |opened: &Opened| render(opened, caveat.as_deref(), SPANS_IN_SEARCH);
    Ok(api.list(opening(errors), traces, render, "]}").await?)
}

async fn services(api: State<Api>) -> Result<Json<Value>, Error> {
    Ok(listed(api.services().await?))
}

async fn operation_names(api: State<Api>, Path(path): Path<String>) -> Result<Json<Value>, Error> {
    let service =
        path.strip_suffix("/operations").ok_or_else(|| Failure::bad("ask for /services/{name}/operations"))?;
    let Listed { items, shortfall } = api.operations(service).await?;
    let names: BTreeSet<String> = items.into_iter().map(|(name, _)| name).collect();
    Ok(listed(Listed { items: names.into_iter().collect(), shortfall }))
}

/// The operations that the parameters ask for, as both APIs show them.
pub(super) async fn operations_asked(api: &Api, mut params: Params) -> Result<Listed<Value>, Failure> {
    let service = params.text("service")?.ok_or_else(|| Failure::bad("service is required"))?;
    let wanted = params.text("spanKind")?.or(params.text("span_kind")?);
    let Listed { mut items, shortfall } = api.operations(&service).await?;
    items.retain(|(_, kind)| wanted.as_ref().is_none_or(|wanted| wanted == kind));
    Ok(Listed { items: items.iter().map(|(name, kind)| json!({"name": name, "spanKind": kind})).collect(), shortfall })
}

async fn operations(api: State<Api>, params: Params) -> Result<Json<Value>, Error> {
    Ok(listed(operations_asked(&api, params).await?))
}

async fn dependencies(api: State<Api>, mut params: Params) -> Result<Json<Value>, Error> {
    let to_ns = |ms: u64| ms.saturating_mul(1_000_000);
    let end = params.number("endTs")?.map_or_else(|| api.now_unix_ns(), to_ns);
    let start = end.saturating_sub(to_ns(params.number("lookback")?.unwrap_or(DAY_MS)));
    let service = params.text("service")?;
    let bounds = Bounds { active_unix_ns: start..=end, ..Bounds::default() };
    let terms = Terms { service: service.clone(), ..Terms::default() };

    let mut calls = BTreeMap::<(Text, Text), u64>::new();
    let count = |_: &Opened, census: &Census| {
        census.calls().for_each(|(caller, callee)| *calls.entry((caller.clone(), callee.clone())).or_default() += 1);
    };
    let shortfall = api.survey(Query { bounds, terms, limit: Some(MAX_LIMIT) }, count).await?;
    calls.retain(|(parent, child), _| {
        service.as_deref().is_none_or(|service| answers_to(parent, service) || answers_to(child, service))
    });
    let items =
        calls.iter().map(|((parent, child), count)| json!({"parent": parent, "child": child, "callCount": count}));
    Ok(listed(Listed { items: items.collect(), shortfall }))
}
