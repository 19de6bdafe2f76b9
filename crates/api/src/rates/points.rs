//! `GET /api/v1/rates`.

use std::iter::repeat;
use std::ops::Range;

use axum::Json;
use axum::extract::State;
use backtrail_model::rates::Requests;
use backtrail_model::{OperationKey, service};
use backtrail_node::blocking;
use backtrail_query::slices::{Coverage, DOUBTFUL_ENTRIES, has_entries};
use backtrail_query::{Bounds, Terms};
use backtrail_wire::inquiry::Period;
use serde_json::{Value, json};

use super::LATENESS_MS;
use super::folder::{COARSE_MS, FINE_MS, Folder};
use crate::error::Failure;
use crate::json::time_us;
use crate::params::Params;
use crate::{Api, Unavailable};

const MS: u64 = 1_000_000;
const DEFAULT_RANGE_MS: u64 = 3_600_000;
const STEPS_MS: [u64; 9] = [10_000, 30_000, 60_000, 300_000, 600_000, 1_800_000, 3_600_000, 21_600_000, 86_400_000];
/// With no `step`, and with one.
const MOST_POINTS: [u64; 2] = [150, 10_000];

struct Selection {
    service: Option<String>,
    operation: Option<OperationKey>,
}

pub(crate) async fn rates(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    let (service, operation) = (params.text("service")?, params.text("operation")?);
    let (start_ms, end_ms) = (params.time_ns("start")?.map(|ns| ns / MS), params.time_ns("end")?.map(|ns| ns / MS));
    let step_ms = params.duration_ns("step")?.map(|ns| (ns / MS).max(1).next_multiple_of(FINE_MS));
    let last_ms = end_ms.unwrap_or(u64::MAX).min(params.now_unix_ns / MS);
    let range = start_ms.unwrap_or(last_ms.saturating_sub(DEFAULT_RANGE_MS))..end_ms.unwrap_or(u64::MAX);
    // Points reach to the last interval that is due, whether or not this node has it.
    let due_ms = (params.now_unix_ns / MS).saturating_sub(LATENESS_MS) / FINE_MS * FINE_MS;
    let owed = api.store.expired_before_unix_us() / 1000..due_ms;
    params.finish()?;
    if range.start > range.end {
        return Err(Failure::bad("start is after end"));
    }
    if operation.is_some() && !api.has_shown(service.clone(), operation.clone()).await? {
        return Ok(Json(
            json!({"points": [], "step_ns": step_ms.unwrap_or(FINE_MS).saturating_mul(MS), "named": false}),
        ));
    }
    let operation = operation.map(|name| api.rates.key.operation(&backtrail_rules::name(name.as_bytes())));
    let (rates, selection) = (api.rates.clone(), Selection { service, operation });
    let _admission = api.scheduler.admit().await?;
    blocking(move || selection.points(&rates.folder, range, owed, step_ms)).await.map(Json)
}

impl Api {
    /// Whether a stored trace has the operation. Counts under any other name would confirm a guess at it.
    async fn has_shown(&self, service: Option<String>, operation: Option<String>) -> Result<bool, Unavailable> {
        let terms = Terms { service, operation, ..Terms::default() };
        let results = self.search(&Bounds::default(), &terms, Default::default(), 1, |_| ()).await?;
        if results.found.is_empty() && (results.next.is_some() || !results.unreachable.0.is_empty()) {
            return Err(Unavailable("not every stored trace could be searched for this operation".into()));
        }
        Ok(!results.found.is_empty())
    }
}

impl Selection {
    /// `owed` is the time for which the cluster may have rates.
    fn points(
        &self,
        folder: &Folder,
        range: Range<u64>,
        owed: Range<u64>,
        step_ms: Option<u64>,
    ) -> Result<Value, Failure> {
        let [fine, coarse] = [FINE_MS, COARSE_MS].map(|length| folder.list(length, 0..u64::MAX));
        let fine_since_ms = fine.first().map_or(u64::MAX, |(period, _)| period.start_unix_ms);
        // The oldest coarse slice tells of an earlier time only if some of its fine ones are gone.
        let outlasting = coarse.first().filter(|&&(period, reports)| {
            let within = fine.iter().take_while(|(it, _)| it.start_unix_ms < period.end_unix_ms());
            within.map(|(_, reports)| reports).sum::<u64>() < reports
        });
        let held_since_ms = outlasting.map_or(u64::MAX, |(it, _)| it.start_unix_ms).min(fine_since_ms);
        let lacked = folder.oldest_listed().filter(|period| period.end_unix_ms() <= held_since_ms);
        let since_ms = lacked.map_or(held_since_ms, |period| period.start_unix_ms);
        // A node that knows of no slice cannot tell when the counting began.
        let start_ms = range.start.max(if since_ms == u64::MAX { owed.start } else { since_ms });
        let newest = fine.last().or(coarse.last());
        let end_ms = range.end.min(newest.map_or(0, |(period, _)| period.end_unix_ms()).max(owed.end));
        let length_ms = end_ms.saturating_sub(start_ms);
        let fitting = STEPS_MS.into_iter().find(|step_ms| length_ms / step_ms < MOST_POINTS[0]);
        let step_ms = step_ms.or(fitting).unwrap_or(STEPS_MS[STEPS_MS.len() - 1]);
        let step_ms = if start_ms < fine_since_ms && (outlasting.is_some() || length_ms / step_ms > MOST_POINTS[1]) {
            step_ms.next_multiple_of(COARSE_MS)
        } else {
            step_ms
        };
        if length_ms / step_ms > MOST_POINTS[1] {
            return Err(Failure::bad(format!("that would be over {} points: give a longer step", MOST_POINTS[1])));
        }
        let starts = (start_ms / step_ms * step_ms..end_ms).step_by(step_ms as usize).filter(|_| length_ms > 0);
        let point = |start_ms: u64| {
            let times = start_ms..start_ms + step_ms;
            let slices = match step_ms.is_multiple_of(COARSE_MS) {
                true => covering(folder, times.clone()),
                false => folder.list(FINE_MS, times.clone()),
            };
            self.point(folder, times, &slices)
        };
        Ok(json!({"points": Value::from_iter(starts.map(point)), "step_ns": step_ms.saturating_mul(MS), "named": true}))
    }

    fn wants(&self, part: &str) -> bool {
        match &self.service {
            Some(name) => !has_entries(part) && service::answers_to(part, &backtrail_rules::name(name.as_bytes())),
            None => has_entries(part) == self.operation.is_none(),
        }
    }

    fn point(&self, folder: &Folder, times: Range<u64>, slices: &[(Period, u64)]) -> Value {
        let (mut sum, mut coverage, mut unattributed) = (Requests::default(), Coverage::default(), 0u64);
        let mut marked = 0u64;
        for slice in slices.iter().filter_map(|&(period, _)| folder.read(period, |part| self.wants(part))) {
            coverage.add(&slice.coverage);
            for (part, (&key, operation)) in slice.services.iter().flat_map(|(part, all)| repeat(part).zip(all)) {
                if part == DOUBTFUL_ENTRIES {
                    marked = marked.saturating_add(operation.requests.count);
                } else if self.operation.is_none_or(|wanted| wanted == key) {
                    sum.add(&operation.requests);
                } else if key == OperationKey::OTHERS {
                    unattributed = unattributed.saturating_add(operation.requests.count);
                }
            }
        }
        let is_one_place = self.service.is_some() || self.operation.is_some();
        let is_covered = coverage.counted_ms >= times.end - times.start && coverage.unreported.count == 0;
        let is_complete = is_covered && unattributed == 0 && is_chance(marked, sum.count);
        json!({
            "time": time_us(times.start.saturating_mul(1000)), "requests": sum.count, "failed": sum.failed,
            "p50_ns": sum.durations.quantile_ns(0.5), "p99_ns": sum.durations.quantile_ns(0.99),
            "slow_ns": sum.slow_ns.filter(|_| is_one_place), "complete": is_complete,
            "counted_ns": coverage.counted_ms.saturating_mul(MS), "unattributed": unattributed.saturating_add(marked),
            "unreported_count": coverage.unreported.count, "unreported_hosts": coverage.unreported.names,
        })
    }
}

/// Whether so many entries could have a marked parent by chance, beside the others. One outside parent in 65,536 has the mark.
fn is_chance(marked: u64, others: u64) -> bool {
    let expected = others as f64 / 65_536.0;
    marked as f64 <= expected + 4.0 * expected.sqrt()
}

/// The fewest slices that hold all the reports of some coarse periods.
fn covering(folder: &Folder, times: Range<u64>) -> Vec<(Period, u64)> {
    let all = [FINE_MS, COARSE_MS].into_iter().flat_map(|length| folder.list(length, times.clone()));
    let starts = std::collections::BTreeSet::from_iter(all.map(|(it, _)| it.start_unix_ms / COARSE_MS * COARSE_MS));
    starts.into_iter().flat_map(|start_unix_ms| folder.best_cover(start_unix_ms)).collect()
}
