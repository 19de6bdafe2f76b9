//! Tempo's lists of tags and of their values, for Grafana's menus. The index has only hashes, so they come from recent traces.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use axum::Json;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use backtrail_model::Category;
use backtrail_model::service::NAME_KEY;
use backtrail_pack::Verdict;
use backtrail_pack::fact::{self, Costly, Intrinsic, Scope, Subject, Value};
use backtrail_query::traceql::{Field, Query};
use futures::TryStreamExt;
use serde_json::json;

use super::survey::{SPANS_IN_SEARCH, SURVEYED_TRACES};
use super::tempo_search::{every_span, take_range};
use crate::error::Failure;
use crate::params::Params;
use crate::reader::Opened;
use crate::search::{Bounds, Page, Terms};
use crate::{Api, Unavailable};

const MOST_ITEMS: usize = 5000;
/// A longer key or value is not offered, since a part of it would match nothing.
const MOST_ITEM_BYTES: usize = 512;

struct Request {
    bounds: Bounds,
    query: Option<Query>,
    limit: usize,
}

impl Request {
    /// Grafana sends a query as it is being typed, so one that cannot be run narrows nothing. It also sends parameters of its own.
    fn take(params: &mut Params) -> Result<Self, Failure> {
        let limit = params.number("limit")?.filter(|&limit| limit > 0).unwrap_or(MOST_ITEMS).min(MOST_ITEMS);
        Ok(Self { bounds: take_range(params)?, query: params.text("q")?.and_then(|text| text.parse().ok()), limit })
    }
}

impl Api {
    /// The least that `item` makes of the facts of the matching spans, in the newest traces that have any.
    async fn offered<T: Ord + Send + 'static>(
        &self,
        Request { mut bounds, query, limit }: Request,
        item: impl Fn(Subject<'_>, Value<'_>) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<BTreeSet<T>, Unavailable> {
        let query = query.unwrap_or_else(every_span);
        query.narrow(&mut bounds);
        let terms = Terms { query: Some(query.clone()), ..Terms::default() };
        let items = Arc::new(Mutex::new(BTreeSet::new()));
        let least = items.clone();
        let describe = move |opened: Opened| {
            let (query, item, least) = (query.clone(), item.clone(), least.clone());
            async move {
                let (mut choice, _room) = opened.choose(&query, SPANS_IN_SEARCH).await?;
                let note = &mut |subject: Subject<'_>, value: Value<'_>| {
                    let Some(item) = item(subject, value) else { return };
                    let mut least = least.lock().expect("no holder panics");
                    if least.insert(item) && least.len() > limit {
                        least.pop_last();
                    }
                };
                let headline = &opened.evidence.headline;
                note(Intrinsic::RootName.into(), Value::Text(headline.operation.as_bytes()));
                note(Intrinsic::RootService.into(), Value::Text(headline.service.as_bytes()));
                let mut contents = opened.contents();
                while !choice.is_done()
                    && let Some(content) = contents.try_next().await?
                {
                    choice.find(&content.spans, |source, span, _| {
                        fact::of_source(source, note);
                        fact::of_span(span, Costly::ALL, note);
                    });
                }
                Ok(())
            }
        };
        let results = self.search_and(&bounds, &terms, Page::default(), SURVEYED_TRACES, describe).await?;
        match self.caveat(&bounds, &results) {
            Some(caveat) if results.found.is_empty() && !caveat.is_lasting => Err(Unavailable(caveat.text)),
            _ => Ok(std::mem::take(&mut *items.lock().expect("no holder panics"))),
        }
    }
}

fn offerable(text: &[u8]) -> Option<&str> {
    str::from_utf8(text).ok().filter(|text| (1..=MOST_ITEM_BYTES).contains(&text.len()))
}

pub(super) async fn tags(api: State<Api>, mut params: Params) -> Result<Response, Failure> {
    let names = Vec::from_iter(Field::SCOPES.map(Field::scope_name).into_iter().chain(["intrinsic"]));
    let wanted = params.take("scope", "span, resource, event, link, instrumentation or intrinsic", |name| {
        names.iter().copied().chain(["all", "none"]).find(|&known| known == name)
    })?;
    let request = Request::take(&mut params)?;
    let limit = request.limit;
    let key = |subject: Subject<'_>, _: Value<'_>| match subject {
        Subject::Attribute(scope, key) => Some((scope, Field::spell_key(offerable(key)?))),
        Subject::Intrinsic(_) => None,
    };
    let mut keys = api.offered(Request { limit: MOST_ITEMS, ..request }, key).await?;
    keys.extend(Field::own_keys().map(|key| (Scope::Span, key.into())).chain([(Scope::Resource, NAME_KEY.into())]));
    let of_scope = |wanted| keys.iter().filter(|(scope, _)| *scope == wanted).map(|(_, key)| &**key).collect();
    let lists = Field::SCOPES.map(of_scope).into_iter().chain([Vec::from_iter(Field::intrinsic_names())]);
    let is_wanted = |name: &str| wanted.is_none_or(|wanted| wanted == name || !names.contains(&wanted));
    let scopes = names.iter().zip(lists).filter(|(name, tags)| is_wanted(name) && !tags.is_empty());
    let scopes = scopes.map(|(name, tags)| json!({"name": name, "tags": tags[..tags.len().min(limit)]}));
    Ok(Json(json!({"scopes": Vec::from_iter(scopes)})).into_response())
}

/// Grafana does not escape the slashes in a tag's name.
pub(super) async fn values(api: State<Api>, Path(path): Path<String>, mut params: Params) -> Result<Response, Failure> {
    let tag = path.strip_suffix("/values").ok_or_else(|| Failure::bad("the path must end in /values"))?;
    let field = Field::parse(tag)
        .ok_or_else(|| Failure::bad(format!("{tag:?} is neither an intrinsic nor an attribute with its scope")))?;
    let mut request = Request::take(&mut params)?;
    request.query = request.query.and_then(|query| query.without(&field));
    let (limit, is_narrowed) = (request.limit, request.query.is_some());
    let all = |kind, words: &[&str]| words.iter().map(|&word| (word.to_owned(), kind)).collect();
    let mut values: BTreeSet<(String, &str)> = match field.clone() {
        Field::Intrinsic(Intrinsic::Kind | Intrinsic::Status) => all("keyword", field.keywords()),
        Field::Intrinsic(Intrinsic::Class) => all("string", &Category::ALL.map(Category::name)),
        Field::Intrinsic(Intrinsic::Verdict) => all("string", &Verdict::ALL.map(Verdict::name)),
        Field::Intrinsic(Intrinsic::Failed) => all("bool", &["true", "false"]),
        Field::Intrinsic(Intrinsic::Duration | Intrinsic::TraceDuration | Intrinsic::EventTime) => BTreeSet::new(),
        field => api.offered(request, move |subject, value| field.is(subject).then(|| typed(value))?).await?,
    };
    if !is_narrowed && field.is(Subject::Attribute(Scope::Resource, NAME_KEY.as_bytes())) {
        // The roster has full names, and a resource only their last part. Without a quorum the traces' names remain.
        let hosts = api.store.fleet().await.map(|fleet| fleet.hosts).unwrap_or_default();
        let names = hosts.iter().flat_map(|host| &host.entry.info.services).filter_map(|name| name.rsplit('/').next());
        values.extend(names.filter_map(|name| typed(Value::Text(name.as_bytes()))));
    }
    let values = values.into_iter().take(limit).map(|(value, kind)| json!({"type": kind, "value": value}));
    Ok(Json(json!({"tagValues": Vec::from_iter(values)})).into_response())
}

/// Grafana writes the value into a query as it is, and in quotes if its type is `string`.
fn typed(value: Value<'_>) -> Option<(String, &'static str)> {
    Some(match value {
        Value::Text(text) => (offerable(text)?.into(), "string"),
        Value::Integer(number) => (number.to_string(), "int"),
        Value::Double(number) => (number.is_finite().then(|| format!("{number:?}"))?, "float"),
        Value::Boolean(flag) => (flag.to_string(), "bool"),
    })
}
