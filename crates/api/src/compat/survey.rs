//! What both of Jaeger's APIs ask: which traces match, and which services, operations and calls there are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use backtrail_model::proto::SpanHead;
use backtrail_model::{Source, Text, TraceId};
use backtrail_pack::SpanSet;
use backtrail_rules::has_failed;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};

use crate::error::Failure;
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::{Opened, Reader, Wanted, ahead};
use crate::search::{Bounds, MAX_LIMIT, Page, Terms};
use crate::spans::{Render, Window};
use crate::traces::JSON;
use crate::{Api, Unavailable, send};

const DEFAULT_LIMIT: usize = 100;
/// Jaeger's search returns whole traces, and its page holds them all at once.
const SPANS_IN_SEARCH: u64 = 5000;
/// The lists of services and operations look at this many recent traces.
const SURVEYED_TRACES: usize = 200;
const TRACES_AHEAD: usize = 16;

pub(super) struct Query {
    pub bounds: Bounds,
    pub terms: Terms,
    pub limit: Option<usize>,
}

pub(super) struct Found {
    pub traces: Vec<TraceId>,
    /// Why matching traces may be missing.
    pub caveat: Option<String>,
}

/// Adds the attributes in a parameter that holds a JSON object of strings.
pub(super) fn take_attributes(params: &mut Params, name: &str, terms: &mut Terms) -> Result<(), Failure> {
    for object in params.all(name) {
        let refuse = |_| Failure::bad(format!("{name} must be a JSON object of strings"));
        let object: BTreeMap<String, String> = serde_json::from_str(&object).map_err(refuse)?;
        object.iter().try_for_each(|(key, value)| terms.add_attribute(key, value))?;
    }
    Ok(())
}

/// A span without its attributes.
pub(super) struct Skimmed {
    pub source: Arc<Source>,
    pub name: String,
    pub head: SpanHead<'static>,
}

/// The revision's first spans.
pub(super) async fn skim(opened: &Opened) -> Result<Vec<Skimmed>, Unavailable> {
    let (mut contents, mut set, mut spans) = (opened.contents(), SpanSet::default(), Vec::new());
    while let Some(content) = contents.try_next().await? {
        for group in &content.spans {
            for span in set.add(group) {
                let (SpanHead { id, parent, name, kind, start_unix_ns, end_unix_ns, .. }, failed) =
                    (SpanHead::scan(span), has_failed(span));
                let head = SpanHead { id, parent, kind, start_unix_ns, end_unix_ns, failed, ..SpanHead::default() };
                spans.push(Skimmed { source: group.source.clone(), name: String::from_utf8_lossy(name).into(), head });
                if spans.len() as u64 == SPANS_IN_SEARCH {
                    return Ok(spans);
                }
            }
        }
    }
    Ok(spans)
}

impl Api {
    /// Jaeger has no paging and its page shows no errors, so a search that found nothing and was not whole fails.
    pub(super) async fn find(&self, Query { bounds, terms, limit }: Query) -> Result<Found, Unavailable> {
        let limit = limit.filter(|&limit| limit > 0).unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT);
        let results = self.search(&bounds, &terms, Page::default(), limit, |opened| opened.trace).await?;
        let out_of_time = results.searched_back_to_unix_ns.map(time_ns).map(|time| {
            format!("the search ran out of time and got back only to {time}: end its range there to go on")
        });
        let (missed, shards) = (results.unreachable.0.len(), self.store.shards());
        let out_of_reach = (missed > 0).then(|| format!("the search could not reach {missed} of {shards} shards"));
        let caveat = out_of_time.into_iter().chain(out_of_reach).reduce(|one, other| format!("{one}; {other}"));
        match caveat {
            Some(caveat) if results.found.is_empty() => Err(Unavailable(caveat)),
            _ => Ok(Found { traces: results.found, caveat }),
        }
    }

    /// The latest revision of each trace, leaving out any that is not stored.
    pub(super) fn latest(
        &self,
        traces: Vec<TraceId>,
    ) -> impl Stream<Item = Result<Opened, Unavailable>> + Send + use<> {
        let reader = self.reader();
        let open = move |trace| {
            let reader = reader.clone();
            async move {
                match reader.find(trace, Wanted::Latest).await {
                    Err(Failure::Unavailable(error)) => Some(Err(error)),
                    opened => opened.ok().map(Ok),
                }
            }
        };
        stream::iter(traces).map(open).map(ahead).buffered(TRACES_AHEAD).filter_map(std::future::ready)
    }

    /// A JSON answer of `before`, what `render` makes of each trace, and `after`. Commas go between the traces.
    pub(super) async fn list<R: Render>(
        &self,
        before: Vec<u8>,
        traces: Vec<TraceId>,
        render: impl Fn(&Opened) -> R + Send + 'static,
        after: &str,
    ) -> Result<Response, Failure> {
        let client = Arc::default();
        let reservation = self.list_memory.reserve(&client, Reader::cache_bytes(traces.len())).await?;
        let (api, receiver, mut started) = (self.clone(), client.clone(), false);
        let window = Window { limit: Some(SPANS_IN_SEARCH), ..Window::default() };
        let each = move |opened: Opened| {
            let (render, api, receiver) = (render(&opened), api.clone(), receiver.clone());
            async move { api.render_listed(&receiver, &opened, window, render).await?.try_concat().await }
        };
        let separate = move |trace: Vec<u8>| {
            let needs_comma = !trace.is_empty() && std::mem::replace(&mut started, true);
            if needs_comma { [b",", &trace[..]].concat() } else { trace }
        };
        let traces = self.latest(traces).and_then(each).map_ok(separate);
        let pieces = stream::iter([Ok(before)]).chain(traces).chain(stream::iter([Ok(after.into())]));
        Ok(([(header::CONTENT_TYPE, JSON)], send::body(client, reservation, pieces).await?).into_response())
    }

    /// Calls `each` with the first spans of every trace that the query finds. Returns [`Found::caveat`].
    pub(super) async fn survey(
        &self,
        query: Query,
        mut each: impl FnMut(&Opened, Vec<Skimmed>) + Send,
    ) -> Result<Option<String>, Unavailable> {
        let Found { traces, caveat } = self.find(query).await?;
        let mut traces = self.latest(traces).boxed();
        while let Some(opened) = traces.try_next().await? {
            each(&opened, skim(&opened).await?);
        }
        Ok(caveat)
    }

    /// The services that the fleet has registered, and those of recent traces.
    pub(super) async fn services(&self) -> Result<BTreeSet<Text>, Unavailable> {
        let hosts = self.store.fleet().await?.hosts;
        let mut services: BTreeSet<Text> = hosts.into_iter().flat_map(|host| host.entry.info.services).collect();
        let recent = Query { bounds: Bounds::default(), terms: Terms::default(), limit: Some(SURVEYED_TRACES) };
        self.survey(recent, |_, spans| services.extend(spans.iter().map(|span| span.source.service.clone()))).await?;
        services.remove("");
        Ok(services)
    }

    /// The (name, kind) of a service's spans in its recent traces, and of the operations that have a threshold.
    pub(super) async fn operations(&self, service: &str) -> Result<BTreeSet<(String, &'static str)>, Unavailable> {
        let mut operations = BTreeSet::new();
        let terms = Terms { service: Some(service.into()), ..Terms::default() };
        let collect = |_: &Opened, spans: Vec<Skimmed>| {
            let own = spans.into_iter().filter(|span| span.source.service == service);
            operations.extend(own.map(|span| (span.name, super::model::kind_name(span.head.kind))));
        };
        self.survey(Query { bounds: Bounds::default(), terms, limit: Some(SURVEYED_TRACES) }, collect).await?;
        for threshold in self.store.fleet().await?.thresholds {
            if threshold.service == service && operations.iter().all(|(name, _)| name != threshold.operation.as_str()) {
                operations.insert((threshold.operation.into(), "server"));
            }
        }
        Ok(operations)
    }
}
