//! The spans of a stored trace that match a TraceQL query.

use backtrail_query::traceql::{Choice, Matched, MatchedSpan, Matching, Query, Shown};
use futures::TryStreamExt;
use serde_json::{Map, Value, json};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Unavailable;
use crate::error::Failure;
use crate::head::{Summary, span_id};
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::{Opened, offload, unpacked_bytes};

const DEFAULT_SPANS: usize = 3;
const MOST_SPANS: usize = 100;
const MOST_SPANS_A_PAGE: usize = 10_000;
/// About the most that matching holds for a span: its node, its identity and its place in the tree, while their tables grow.
const BYTES_PER_SPAN: u64 = 256;
/// For all the large traces that the process matches at once. It holds two of a million spans.
const ROOM_KIB: u32 = 512 << 10;

/// It serves in order of arrival. No holder waits for more of it.
static ROOM: Semaphore = Semaphore::const_new(ROOM_KIB as usize);

/// Memory for matching one trace, until it is dropped.
pub(crate) type Room = Option<SemaphorePermit<'static>>;

/// How many of each trace's matching spans a request for so many traces gets.
pub(crate) fn take_count(params: &mut Params, name: &str, traces: usize) -> Result<usize, Failure> {
    Ok(params.number(name)?.unwrap_or(DEFAULT_SPANS).min(MOST_SPANS).min(MOST_SPANS_A_PAGE / traces))
}

impl Opened {
    /// Waits until there is memory for something of every span. Small traces are bounded by their number, and never wait for large ones.
    pub(super) async fn room(&self) -> Room {
        if self.is_small() {
            return None;
        }
        let bytes = self.outline.spans.saturating_mul(BYTES_PER_SPAN).saturating_add(self.working_bytes());
        ROOM.acquire_many((bytes >> 10).min(ROOM_KIB.into()) as u32).await.ok()
    }

    /// The room must be kept for as long as the choice.
    pub(crate) async fn choose(&self, query: &Query, most: usize) -> Result<(Choice, Room), Unavailable> {
        let room = self.room().await;
        let (mut contents, mut matching) = (self.contents(), Matching::new(query, self.trace, &self.evidence));
        let mut bytes = 0;
        while let Some(content) = contents.try_next().await? {
            bytes += content.size();
            let add = |mut matching: Matching| {
                offload(unpacked_bytes(&content), move || {
                    matching.add(&content.spans);
                    matching
                })
            };
            matching = add(matching).await;
        }
        Ok(offload(bytes, move || (matching.choose(most), room)).await)
    }

    pub(crate) async fn matched(&self, query: &Query, most: usize) -> Result<Matched, Unavailable> {
        let (mut choice, _room) = self.choose(query, most).await?;
        let (mut contents, mut matched) = (self.contents(), Matched { count: choice.count(), spans: Vec::new() });
        while !choice.is_done()
            && let Some(content) = contents.try_next().await?
        {
            choice.show(query, (self.trace, &self.evidence), &content.spans, &mut matched);
            tokio::task::yield_now().await;
        }
        Ok(matched)
    }

    /// Its summary, with its matching spans if the search has a query.
    pub(super) async fn listed(&self, query: Option<&Query>, most: usize) -> Result<Summary, Unavailable> {
        let mut summary = Summary::of(self);
        if let Some(query) = query {
            summary.matched = Some(to_json(self.matched(query, most).await?));
        }
        Ok(summary)
    }
}

pub(crate) fn value_to_json(value: &Shown) -> Value {
    match value {
        Shown::Text(text) => json!(text),
        Shown::Integer(number) => json!(number),
        Shown::Double(number) => json!(number),
        Shown::Boolean(flag) => json!(flag),
    }
}

/// A field with several values is an array.
pub(crate) fn values_to_json(values: &[Shown]) -> Value {
    if let [only] = values { value_to_json(only) } else { values.iter().map(value_to_json).collect() }
}

pub(super) fn to_json(Matched { count, spans }: Matched) -> Value {
    // JavaScript would round a larger integer, which is likely to be an ID.
    let exact = |value: Shown| match value {
        Shown::Integer(number) if number.unsigned_abs() >= 1 << 53 => Shown::Text(number.to_string()),
        other => other,
    };
    let field = |(name, values): (_, Vec<_>)| (name, values_to_json(&Vec::from_iter(values.into_iter().map(exact))));
    let span = |MatchedSpan { id, name, service, host, start_unix_ns, duration_ns, fields }| {
        json!({
            "span_id": span_id(id), "name": name, "service": service, "host": host, "start": time_ns(start_unix_ns),
            "duration_ns": duration_ns, "fields": Map::from_iter(fields.into_iter().map(field)),
        })
    };
    json!({"count": count, "spans": Value::from_iter(spans.into_iter().map(span))})
}
