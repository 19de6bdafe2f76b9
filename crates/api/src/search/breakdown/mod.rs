//! What a search's traces have in common, from a sample of them. See journal/breakdown.md.

mod contrast;
mod sample;
mod values;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use backtrail_model::{Category, Text};
use backtrail_pack::Outline;
use contrast::Having;
use foldhash::HashMap;
use serde_json::{Value, json};
use values::{OfCause, Values};

use super::conditions::{take_bounds, take_terms};
use super::{Bounds, Terms, limit};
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
/// With fewer baseline requests than this, other stored traces are tried.
const ENOUGH_USUAL: usize = 10;
/// Usual requests may be from this long before the search's range.
const USUAL_LEAD_NS: u64 = 600_000_000_000;

fn reading_until(deadline: Instant) -> Instant {
    deadline.max(Instant::now() + LEAST_READING_TIME)
}

pub(crate) async fn breakdown(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    let (bounds, terms, limit) = (take_bounds(&mut params)?, take_terms(&mut params)?, limit(&mut params)?);
    let by = params.text("by")?;
    params.finish()?;
    let (_admission, began) = (api.scheduler.admit().await?, Instant::now());
    let (size, time) = if by.is_some() { (COUNTED, COUNTED_BY) } else { (COMPARED, COMPARED_BY[0]) };
    let mut sample = api.draw(&bounds, &terms, size, began + DRAWING_TIME).await?;
    let causes = api.read_sample(&mut sample, (&bounds, &terms), reading_until(began + time), values::of_cause).await;
    let mut answer = json!({
        "total": sample.total(), "examined": causes.len(),
        "searched_back_to": sample.searched_back_to_unix_ns.map(time_ns),
        "unreachable_shards": sample.unreachable.to_json(), "maybe_lost_shards": sample.maybe_lost,
    });
    if let Some(key) = by {
        let (counts, without) = count_by(&key, &causes);
        let show =
            |(value, it): &(_, Having<'_>)| json!({"value": value, "traces": it.traces, "resource_of": it.resource_of});
        answer["values"] = counts.iter().take(limit).map(show).collect();
        (answer["distinct"], answer["without_value"]) = (counts.len().into(), without.into());
        return Ok(Json(answer));
    }
    let flagged = Vec::from_iter(causes.into_iter().map(|it| it.values));
    let (usual, source) = api.usual(&flagged, &bounds, began + COMPARED_BY[1]).await?;
    let (distinctive, compared) = contrast::distinctive(&flagged, &usual);
    answer["distinctive"] = json!(distinctive[..distinctive.len().min(limit)]);
    (answer["compared"], answer["usual_examined"]) = (compared.into(), usual.len().into());
    answer["usual_from"] = json!((!usual.is_empty()).then_some(source));
    Ok(Json(answer))
}

/// The values, largest first, and the number of traces that have none.
fn count_by<'a>(key: &str, causes: &'a [OfCause]) -> (Vec<(&'a Text, Having<'a>)>, u64) {
    let (mut counts, mut without) = (HashMap::<_, Having<'_>>::default(), 0);
    for OfCause { cause, values } in causes {
        let named = match key {
            "host" => Some(&cause.site.host),
            "service" => Some(&cause.site.service),
            "operation" => Some(&cause.site.operation),
            _ => None,
        };
        let held = values.by_key.get(key);
        match (named, held) {
            (Some(name), _) if !name.is_empty() => counts.entry(name).or_default().add(None),
            (None, Some(held)) => {
                let resource_of = held.is_of_resource.then_some(&values.place.service);
                held.texts.iter().for_each(|text| counts.entry(text).or_default().add(resource_of));
            }
            _ => without += 1,
        }
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_unstable_by_key(|&(value, Having { traces, .. })| (Reverse(traces), value));
    (counts, without)
}

impl Api {
    /// Usual requests of the operations that these causes lie in, and where they come from. Without a baseline, those are the
    /// operations' successes in traces that were kept for trouble in another service, or for no trouble.
    async fn usual(
        &self,
        flagged: &[Values],
        bounds: &Bounds,
        deadline: Instant,
    ) -> Result<(Vec<Values>, &'static str), Unavailable> {
        let (places, service) = contrast::places(flagged);
        let (places, terms) = (Arc::new(places), Terms { service, ..Terms::default() });
        let active_unix_ns = bounds.active_unix_ns.start().saturating_sub(USUAL_LEAD_NS)..=u64::MAX;
        let mut best = (Vec::new(), "");
        for (class, source) in [(Some(Category::Baseline), "baseline"), (None, "other_traces")] {
            if best.0.len() >= ENOUGH_USUAL || places.is_empty() {
                break;
            }
            let bounds = Bounds { active_unix_ns: active_unix_ns.clone(), class, ..Bounds::default() };
            let mut sample = self.draw_newest(&bounds, &terms, COMPARED, Instant::now() + DRAWING_TIME).await?;
            let places = places.clone();
            let describe = |opened: Opened| async move {
                let cause = Outline::cause(&opened.evidence.headline, &opened.evidence.triggers);
                let is_troubled = matches!(opened.outline.class, Category::Error | Category::Slow);
                let healthy = places.iter().filter(|place| !is_troubled || place.service != cause.site.service);
                let healthy = healthy.cloned().collect();
                values::at_places(&opened, healthy).await
            };
            let found = self.read_sample(&mut sample, (&bounds, &terms), reading_until(deadline), describe).await;
            let found = Vec::from_iter(found.into_iter().flatten());
            if found.len() > best.0.len() {
                best = (found, source);
            }
        }
        Ok(best)
    }
}
