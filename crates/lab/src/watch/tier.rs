//! What the nodes say of themselves during the load: the coordinators each second, and the pools at its end.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{OptionFuture, join_all};
use serde::Serialize;

use super::Subject;
use crate::api::{Metrics, Pool};

/// One second of a coordinator, or of all.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Work {
    /// Traces whose first revision was committed.
    pub stored: u64,
    pub backlog: u64,
    pub traces_in_hand: u64,
    /// The longest of the coordinators' median times from asking a host to reading its answer.
    pub round_trip_ms: u64,
    pub coordinators_shedding: u64,
    /// The share of the second for which the busiest deciding thread was busy.
    pub deciding_thread: f64,
}

/// One second of one coordinator.
#[derive(Clone, Debug, Default, Serialize)]
pub struct OwnWork {
    #[serde(flatten)]
    pub work: Work,
    /// The [`LEVELS`] and the [`RATES`], by their names in the report.
    #[serde(flatten)]
    pub causes: BTreeMap<&'static str, u64>,
}

/// Each gauge's name in the report, its series, and its unit.
const LEVELS: [(&str, &str, f64); 7] = [
    ("capacity", "capacity ", 1.0),
    ("in_hand_mb", "in_hand_bytes ", 1e6),
    ("held_mb", "held_bytes ", 1e6),
    ("commit_ms", "commit_microseconds ", 1e3),
    ("wanted_percent", "wanted_percent ", 1.0),
    ("weight", "weight ", 1.0),
    ("settling", "settling ", 1.0),
];
const RATES: [(&str, &str); 23] = [
    ("verdicts", "verdicts_total"),
    ("rulings", "rulings_total"),
    ("offers", "offers_total"),
    ("refused", "refused_total"),
    ("holds", "holds_total"),
    ("reopened", "reopened_total"),
    ("reopened_for_offer", r#"reopened_total{reason="offer"}"#),
    ("reopened_for_piece", r#"reopened_total{reason="piece"}"#),
    ("reopened_for_hit", r#"reopened_total{reason="hit"}"#),
    ("reopened_for_ran_on", r#"reopened_total{reason="ran_on"}"#),
    ("reopened_for_partial", r#"reopened_total{reason="partial"}"#),
    ("reopened_for_round", r#"reopened_total{reason="round"}"#),
    ("conflicts", "conflicts_total"),
    ("resent_packs", "resent_packs_total"),
    ("revisits", "revisits_total"),
    ("prior_reads", "prior_reads_total"),
    ("later_revisions", "later_revisions_total"),
    ("first_export_gaps", "first_export_gaps_total"),
    ("skipped_for_pins", r#"skipped_waits_total{reason="pins"}"#),
    ("skipped_for_memory", r#"skipped_waits_total{reason="memory"}"#),
    ("skipped_for_max_traces", r#"skipped_waits_total{reason="max_traces"}"#),
    ("skipped_for_lost_pin", r#"skipped_waits_total{reason="lost_pin"}"#),
    ("skipped_for_stall", r#"skipped_waits_total{reason="stall"}"#),
];

#[derive(Clone, Debug, Default)]
pub struct Tier {
    pub seconds: Vec<Work>,
    pub by_coordinator: Vec<Vec<OwnWork>>,
    pub pools: Vec<Pool>,
    /// Each shard's leader at the end of the load.
    pub leaders: Vec<String>,
}

fn of(metrics: &Metrics, name: &str) -> f64 {
    metrics.sum(&[&format!("backtrail_coordinator_{name}")])
}

/// The mean second between two readings. Before the first, every count was zero.
fn work_between(before: Option<&Metrics>, metrics: &Metrics, seconds: usize) -> OwnWork {
    let rate = |name| (of(metrics, name) - before.map_or(0.0, |before| of(before, name))).max(0.0) / seconds as f64;
    let level = |name| of(metrics, name) as u64;
    let work = Work {
        stored: (rate("revisions_total") - rate("later_revisions_total")) as u64,
        backlog: level("backlog "),
        traces_in_hand: level("traces "),
        round_trip_ms: level("round_trip_microseconds ") / 1000,
        coordinators_shedding: level("shedding "),
        deciding_thread: (100.0 * rate("core_busy_seconds_total")).round() / 100.0,
    };
    let levels = LEVELS.map(|(name, series, unit)| (name, (of(metrics, series) / unit) as u64));
    let rates = RATES.map(|(name, series)| (name, rate(series) as u64));
    OwnWork { work, causes: levels.into_iter().chain(rates).collect() }
}

pub async fn run(subject: Arc<Subject>) -> Tier {
    let load_s = subject.schedule.streams.iter().map(|stream| stream.until_s).fold(0.0, f64::max).ceil() as usize;
    let subject = &*subject;
    let follow = async |coordinator: &String| {
        let (mut seconds, mut since, mut before) = (vec![OwnWork::default(); load_s], 0, None);
        for second in 1..=load_s {
            subject.clock.reach(second as f64).await;
            // A reading that is put off by the one before would count its time twice.
            let is_due = subject.clock.ms() as usize / 1000 == second;
            let Some(Ok(metrics)) =
                OptionFuture::from(is_due.then(|| subject.coordinator_api.metrics(coordinator))).await
            else {
                continue;
            };
            seconds[since..second].fill(work_between(before.as_ref(), &metrics, second - since));
            (since, before) = (second, Some(metrics));
        }
        seconds
    };
    let mut seconds = vec![Work::default(); load_s];
    let by_coordinator = join_all(subject.coordinators.iter().map(follow)).await;
    for of_one in &by_coordinator {
        for (sum, OwnWork { work, .. }) in seconds.iter_mut().zip(of_one) {
            sum.stored += work.stored;
            sum.backlog += work.backlog;
            sum.traces_in_hand += work.traces_in_hand;
            sum.round_trip_ms = sum.round_trip_ms.max(work.round_trip_ms);
            sum.coordinators_shedding += work.coordinators_shedding;
            sum.deciding_thread = sum.deciding_thread.max(work.deciding_thread);
        }
    }
    let pools = subject.stores.ask(|store| async move { subject.store_api.pools(&store).await }).await;
    let leaders = subject.shards().await.into_iter().filter_map(|nodes| nodes.into_iter().next()).collect();
    Tier { seconds, by_coordinator, pools: pools.unwrap_or_default(), leaders }
}
