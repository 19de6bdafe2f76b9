//! What both of Jaeger's APIs ask: which traces match, and which services, operations and calls there are.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use backtrail_model::proto::SpanHead;
use backtrail_model::service::answers_to;
use backtrail_model::{Category, Text, TraceId};
use backtrail_pack::{Comparison, SpanSet};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};

use super::census::Census;
use super::model::kind_name;
use crate::error::Failure;
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::{Opened, Reader, Wanted, ahead};
use crate::search::conditions::add_attribute;
use crate::search::{Bounds, MAX_LIMIT, Page, Results, Terms};
use crate::spans::{Render, Window};
use crate::traces::JSON;
use crate::{Api, Unavailable, send};

const DEFAULT_LIMIT: usize = 100;
/// Jaeger's search returns whole traces, and its page holds them all at once.
pub(super) const SPANS_IN_SEARCH: usize = 5000;
/// The lists of services and operations look at this many recent traces.
pub(super) const SURVEYED_TRACES: usize = 200;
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
    /// The limit was reached, and older traces may match too.
    pub has_more: bool,
    /// The caveat is only a loss, which lasts for a retention.
    pub is_lasting: bool,
}

/// Why a search may lack traces that match.
pub(super) struct Caveat {
    pub text: String,
    /// As in [`Found`].
    pub is_lasting: bool,
}

pub(super) struct Listed<T> {
    pub items: Vec<T>,
    pub shortfall: Shortfall,
}

/// Why a list may lack items.
#[derive(Default)]
pub(super) struct Shortfall {
    /// As [`Found::caveat`].
    pub caveat: Option<String>,
    /// What asking again would not mend.
    pub bounds: Vec<String>,
}

impl Found {
    fn shortfall(&self) -> Shortfall {
        let bound = self.has_more.then(|| format!("only the newest {} traces were read", self.traces.len()));
        let mut caveat = self.caveat.clone();
        let loss = caveat.take_if(|_| self.is_lasting);
        Shortfall { caveat, bounds: loss.into_iter().chain(bound).collect() }
    }
}

/// The bounds of a trace's duration. Jaeger takes a longest of zero for none.
pub(super) fn durations(shortest: Option<u64>, longest: Option<u64>) -> RangeInclusive<u64> {
    shortest.unwrap_or(0)..=longest.filter(|&longest| longest > 0).unwrap_or(u64::MAX)
}

/// Adds the attributes in a parameter that holds a JSON object of strings.
pub(super) fn take_attributes(params: &mut Params, name: &str, terms: &mut Terms) -> Result<(), Failure> {
    for object in params.all(name) {
        let refuse = |_| Failure::bad(format!("{name} must be a JSON object of strings"));
        let object: BTreeMap<String, String> = serde_json::from_str(&object).map_err(refuse)?;
        object.iter().try_for_each(|(key, value)| add_attribute(terms, Comparison::of_tag(key, value)))?;
    }
    Ok(())
}

/// Calls `each` with the service and the bytes of the revision's first spans.
async fn walk(opened: &Opened, most: usize, mut each: impl FnMut(&Text, &[u8])) -> Result<(), Unavailable> {
    let (mut contents, mut set, mut left) = (opened.contents(), SpanSet::default(), most);
    while left > 0
        && let Some(content) = contents.try_next().await?
    {
        for group in &content.spans {
            for span in set.add(group).take(left) {
                each(&group.source.service, span);
                left -= 1;
            }
        }
    }
    Ok(())
}

impl Api {
    /// Jaeger has no paging and its page shows no errors, so a search that found nothing and was not whole fails.
    pub(super) async fn find(&self, query: Query) -> Result<Found, Unavailable> {
        match self.find_what_is_left(query).await? {
            Found { traces, caveat: Some(caveat), .. } if traces.is_empty() => Err(Unavailable(caveat)),
            found => Ok(found),
        }
    }

    /// As [`Self::find`], but a loss, which asking again would not mend, is only a caveat.
    async fn find_what_is_left(&self, Query { bounds, terms, limit }: Query) -> Result<Found, Unavailable> {
        let limit = limit.filter(|&limit| limit > 0).unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT);
        let results = self.search_with_undecided(&bounds, &terms, limit).await?;
        let has_more = results.found.len() > limit || results.next.is_some() && results.found.len() == limit;
        let caveat = self.caveat(&bounds, &results);
        let is_lasting = caveat.as_ref().is_none_or(|caveat| caveat.is_lasting);
        let traces: Vec<_> = results.found.into_iter().take(limit).map(|(_, trace)| trace).collect();
        match caveat.map(|caveat| caveat.text) {
            Some(caveat) if traces.is_empty() && !is_lasting => Err(Unavailable(caveat)),
            caveat => Ok(Found { traces, caveat, has_more, is_lasting }),
        }
    }

    pub(super) fn caveat<T>(&self, bounds: &Bounds, results: &Results<T>) -> Option<Caveat> {
        let out_of_time = results.searched_back_to_unix_ns.map(time_ns).map(|time| {
            format!("the search ran out of time and got back only to {time}: end its range there to go on")
        });
        let (missed, shards) = (results.unreachable.0.len(), self.store.shards());
        let out_of_reach = (missed > 0).then(|| format!("the search could not reach {missed} of {shards} shards"));
        let is_lasting = out_of_time.is_none() && out_of_reach.is_none();
        let lossy = results.maybe_lost.len();
        let lost = (lossy > 0).then(|| format!("{lossy} of {shards} shards may have lost traces of this time"));
        let expiry = self.expiry_after(*bounds.active_unix_ns.end());
        let expired = expiry.map(|time| format!("the retention has removed the traces from before {time}"));
        let reasons = [out_of_time, out_of_reach, lost, expired].into_iter().flatten();
        reasons.reduce(|one, other| format!("{one}; {other}")).map(|text| Caveat { text, is_lasting })
    }

    /// Jaeger has no classes, so its search for `error=true` also finds the undecided traces that meet the other terms.
    /// It then finds up to twice the limit.
    async fn search_with_undecided(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        limit: usize,
    ) -> Result<Results<(Reverse<u64>, TraceId)>, Unavailable> {
        let listed = |opened: &Opened| (Reverse(opened.searched_outline().listed_unix_ns()), opened.trace);
        let mut results = self.search(bounds, terms, Page::default(), limit, listed).await?;
        let mut others = terms.clone();
        others.attributes.retain(|tag| (tag.key(), tag.equal_text()) != ("error", Some("true")));
        let undecided = Bounds { class: Some(Category::Undecided), ..bounds.clone() };
        // A shard of 0.7.0 does not know the class, and has no such trace. The first search has named any that is away.
        if others.attributes.len() < terms.attributes.len()
            && let Ok(more) = self.search(&undecided, &others, Page::default(), limit, listed).await
        {
            results.found.extend(more.found);
            results.found.sort_unstable();
            results.found.dedup_by_key(|(_, trace)| *trace);
            results.next = results.next.or(more.next);
            results.searched_back_to_unix_ns = results.searched_back_to_unix_ns.max(more.searched_back_to_unix_ns);
        }
        Ok(results)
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
        let each = move |opened: Opened| {
            let (render, api, receiver) = (render(&opened), api.clone(), receiver.clone());
            async move { api.render_listed(&receiver, &opened, Window::default(), render).await?.try_concat().await }
        };
        let separate = move |trace: Vec<u8>| {
            let needs_comma = !trace.is_empty() && std::mem::replace(&mut started, true);
            if needs_comma { [b",", &trace[..]].concat() } else { trace }
        };
        let traces = self.latest(traces).and_then(each).map_ok(separate);
        let pieces = stream::iter([Ok(before)]).chain(traces).chain(stream::iter([Ok(after.into())]));
        Ok(([(header::CONTENT_TYPE, JSON)], send::body(client, reservation, pieces).await?).into_response())
    }

    /// Calls `each` with the counts of every trace that the query finds.
    pub(super) async fn survey(
        &self,
        query: Query,
        mut each: impl FnMut(&Opened, &Census) + Send,
    ) -> Result<Shortfall, Unavailable> {
        let (found, client) = (self.find(query).await?, Arc::default());
        let (shortfall, mut traces) = (found.shortfall(), self.latest(found.traces).boxed());
        while let Some(opened) = traces.try_next().await? {
            let bytes = Window::default().memory_bytes(&opened) + opened.outline.spans * Census::BYTES_PER_SPAN;
            let (_reservation, mut census) = (self.trace_memory.reserve(&client, bytes).await?, Census::default());
            walk(&opened, usize::MAX, |service, span| census.add(service, span)).await?;
            each(&opened, &census);
        }
        Ok(shortfall)
    }

    /// Calls `each` with the first spans of the newest traces that have the terms.
    async fn sample(&self, terms: Terms, mut each: impl FnMut(&Text, &[u8]) + Send) -> Result<Shortfall, Unavailable> {
        let found =
            self.find_what_is_left(Query { bounds: Bounds::default(), terms, limit: Some(SURVEYED_TRACES) }).await?;
        let (mut shortfall, mut traces, mut is_cut) = (found.shortfall(), self.latest(found.traces).boxed(), false);
        while let Some(opened) = traces.try_next().await? {
            walk(&opened, SPANS_IN_SEARCH, &mut each).await?;
            is_cut |= opened.outline.spans > SPANS_IN_SEARCH as u64;
        }
        shortfall.bounds.extend(is_cut.then(|| format!("only the first {SPANS_IN_SEARCH} spans of a trace were read")));
        Ok(shortfall)
    }

    /// The services that the fleet has registered, and those of recent traces.
    pub(super) async fn services(&self) -> Result<Listed<Text>, Unavailable> {
        let hosts = self.store.fleet().await?.hosts;
        let mut services: BTreeSet<Text> = hosts.into_iter().flat_map(|host| host.entry.info.services).collect();
        let shortfall = self.sample(Terms::default(), |service, _| _ = services.insert(service.clone())).await?;
        services.remove("");
        Ok(Listed { items: services.into_iter().collect(), shortfall })
    }

    /// The (name, kind) of a service's spans in its recent traces, and of the operations that have a threshold.
    pub(super) async fn operations(&self, service: &str) -> Result<Listed<(String, &'static str)>, Unavailable> {
        let mut operations = BTreeSet::<(String, &str)>::new();
        let collect = |of: &Text, span: &[u8]| {
            let head = answers_to(of, service).then(|| SpanHead::scan(span));
            operations.extend(head.map(|head| (String::from_utf8_lossy(head.name).into(), kind_name(head.kind))));
        };
        let shortfall = self.sample(Terms { service: Some(service.into()), ..Terms::default() }, collect).await?;
        let thresholds =
            self.store.thresholds(None).await?.into_iter().filter(|threshold| answers_to(&threshold.service, service));
        for entry in thresholds.filter_map(|threshold| threshold.name) {
            if operations.iter().all(|(name, _)| name != entry.as_str()) {
                operations.insert((entry.into(), "server"));
            }
        }
        Ok(Listed { items: operations.into_iter().collect(), shortfall })
    }
}
