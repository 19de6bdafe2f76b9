//! What a search's traces have in common, from a sample of them. See journal/breakdown.md.

mod contrast;
mod dialled;
mod lineage;
mod picked;
mod sample;
mod values;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use backtrail_model::{Category, Text};
use contrast::Having;
use foldhash::{HashMap, HashSet};
pub(super) use picked::is_usual_at;
use serde_json::{Value, json};
pub(super) use values::cause_has;
use values::{Held, Place, Values};

use super::{Bounds, Terms, conditions, limit};
use crate::error::Failure;
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::Opened;
use crate::{Api, Unavailable};

/// The traces that are read to count by a key, and on each side of a comparison. The shares of 500 are within 4.5 points of the
/// true ones, 19 times in 20.
const COUNTED: usize = 2_000;
const COMPARED: usize = 500;
/// How long shards are waited for. Each scans for half of that.
const DRAWING_TIME: Duration = Duration::from_millis(1_400);
/// From the request's start, when reading ends: for a count, and for each side of a comparison.
const COUNTED_BY: Duration = Duration::from_millis(1_600);
const COMPARED_BY: [Duration; 2] = [Duration::from_millis(1_100), Duration::from_millis(1_800)];
/// Reading gets this long even if drawing took all the time.
const LEAST_READING_TIME: Duration = Duration::from_millis(300);
/// Usual requests may be from this long before the search's range.
const USUAL_LEAD_NS: u64 = 600_000_000_000;

fn reading_until(deadline: Instant) -> Instant {
    deadline.max(Instant::now() + LEAST_READING_TIME)
}

pub(crate) async fn breakdown(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    let ((bounds, terms), limit) = (conditions::take(&mut params)?, limit(&mut params)?);
    let by = params.text("by")?;
    params.finish()?;
    api.with_asides((&bounds, &terms), true, describe(&api, (&bounds, &terms), by, limit)).await.map(Json)
}

async fn describe(
    api: &Api,
    search @ (bounds, terms): (&Bounds, &Terms),
    by: Option<String>,
    limit: usize,
) -> Result<Value, Failure> {
    let (_admission, began) = (api.scheduler.admit().await?, Instant::now());
    let size = if by.is_some() { COUNTED } else { COMPARED };
    let mut sample = api.draw(bounds, terms, size, began + DRAWING_TIME).await?;
    let (mut answer, requests): (Value, Vec<Request>) = if let Some(key) = by {
        let describe =
            |opened: Opened| async move { Ok((values::counted_under(&opened, &key).await?, Request::of(&opened))) };
        let read = api.read_sample(&mut sample, search, reading_until(began + COUNTED_BY), describe).await;
        let (held, requests): (Vec<_>, _) = read.into_iter().unzip();
        (counts(&held, limit), requests)
    } else {
        let describe =
            |opened: Opened| async move { Ok((values::of_cause(&opened, None).await?, Request::of(&opened))) };
        let read = api.read_sample(&mut sample, search, reading_until(began + COMPARED_BY[0]), describe).await;
        let (flagged, requests): (Vec<_>, Vec<_>) = read.into_iter().unzip();
        let usual = api.usual(&flagged, &requests, bounds, began + COMPARED_BY[1]).await?;
        let (distinctive, compared) = contrast::distinctive(&flagged, &usual);
        let answer = json!({
            "distinctive": distinctive[..distinctive.len().min(limit)], "distinct": distinctive.len(),
            "compared": compared, "usual_examined": usual.len(), "usual_from": (!usual.is_empty()).then_some("baseline"),
        });
        (answer, requests)
    };
    (answer["total"], answer["examined"]) = (sample.total().into(), requests.len().into());
    answer["approximate"] = requests.iter().filter(|request| request.is_cause_approximate).count().into();
    answer["searched_back_to"] = json!(sample.searched_back_to_unix_ns.map(time_ns));
    (answer["unreachable_shards"], answer["maybe_lost_shards"]) =
        (sample.unreachable.to_json(), json!(sample.maybe_lost));
    Ok(answer)
}

/// What a breakdown needs of a trace's headline.
struct Request {
    /// The service and the operation.
    entry: (Text, Text),
    took_ns: u64,
    /// The request itself passed its threshold. A rule may have flagged it for any inner span.
    is_slow: bool,
    is_cause_approximate: bool,
}

impl Request {
    fn of(opened: &Opened) -> Self {
        let headline = &opened.evidence.headline;
        Self {
            entry: (headline.service.clone(), headline.operation.clone()),
            took_ns: headline.duration_ns,
            is_slow: opened.outline.class == Category::Slow
                && opened.evidence.triggers.iter().any(|it| ["", "slow"].contains(&&*it.cause.rule)),
            is_cause_approximate: headline.is_cause_approximate,
        }
    }
}

/// The `limit` most common values, and the number of traces that have none.
fn counts(traces: &[Option<Held>], limit: usize) -> Value {
    let mut counts = HashMap::<_, Having<'_>>::default();
    for Held { texts, resource_of } in traces.iter().flatten() {
        texts.iter().for_each(|text| counts.entry(text).or_default().add(resource_of.as_ref()));
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_unstable_by_key(|&(value, Having { traces, .. })| (Reverse(traces), value));
    let show =
        |(value, it): &(_, Having<'_>)| json!({"value": value, "traces": it.traces, "resource_of": it.resource_of});
    json!({
        "values": Value::from_iter(counts.iter().take(limit).map(show)), "distinct": counts.len(),
        "without_value": traces.iter().filter(|held| held.is_none()).count(),
    })
}

/// For each entry, the duration that nine in ten of its slow requests reach.
fn slow_from_ns(requests: &[Request]) -> HashMap<(Text, Text), u64> {
    let mut slow = Vec::from_iter(requests.iter().filter(|it| it.is_slow).map(|it| (&it.entry, it.took_ns)));
    slow.sort_unstable();
    slow.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0.clone(), same[same.len() / 10].1)).collect()
}

impl Api {
    /// Usual requests of the operations that these causes lie in.
    ///
    /// Only a baseline that [stands for](picked::stands_for) the place is usual: any other trace shares whatever it was kept for. Nor is a request that is as
    /// slow as the flagged ones, which a threshold that has risen lets into a baseline.
    async fn usual(
        &self,
        flagged: &[Values],
        requests: &[Request],
        bounds: &Bounds,
        deadline: Instant,
    ) -> Result<Vec<Values>, Unavailable> {
        let (places, service) = contrast::places(flagged);
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let entries = HashSet::from_iter(requests.iter().map(|request| request.entry.clone()));
        let wanted = Arc::new((places, entries, slow_from_ns(requests)));
        let terms = Terms { service, ..Terms::default() };
        let active_unix_ns = bounds.active_unix_ns.start().saturating_sub(USUAL_LEAD_NS)..=u64::MAX;
        let bounds = Bounds { active_unix_ns, class: Some(Category::Baseline), ..Bounds::default() };
        let mut sample = self.draw_newest(&bounds, &terms, COMPARED, Instant::now() + DRAWING_TIME).await?;
        let describe = |opened: Opened| async move {
            let ((places, entries, slow_from_ns), request) = (&*wanted, Request::of(&opened));
            let (triggers, entry) = (&opened.evidence.triggers, entries.get(&request.entry));
            let is_fair = |place: &&Place| triggers.iter().any(|it| picked::stands_for(&it.cause, place, entry));
            match slow_from_ns.get(&request.entry) {
                Some(&slow_ns) if request.took_ns >= slow_ns => Ok(Vec::new()),
                _ => values::at_places(&opened, places.iter().filter(is_fair).cloned().collect()).await,
            }
        };
        let found = self.read_sample(&mut sample, (&bounds, &terms), reading_until(deadline), describe).await;
        Ok(found.into_iter().flatten().collect())
    }
}
