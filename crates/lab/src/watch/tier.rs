//! What the nodes say of themselves during the load: the coordinators each second, and the pools at its end.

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

#[derive(Clone, Debug, Default)]
pub struct Tier {
    pub seconds: Vec<Work>,
    pub by_coordinator: Vec<Vec<Work>>,
    pub pools: Vec<Pool>,
    /// Each shard's leader at the end of the load.
    pub leaders: Vec<String>,
}

fn of(metrics: &Metrics, name: &str) -> f64 {
    metrics.sum(&[&format!("backtrail_coordinator_{name}")])
}

fn totals(metrics: &Metrics) -> [f64; 2] {
    let of = |name| of(metrics, name);
    [of("revisions_total") - of("later_revisions_total"), of("core_busy_seconds_total")]
}

pub async fn run(subject: Arc<Subject>) -> Tier {
    let load_s = subject.schedule.streams.iter().map(|stream| stream.until_s).fold(0.0, f64::max).ceil() as usize;
    let subject = &*subject;
    let follow = async |coordinator: &String| {
        let (mut seconds, mut last) = (vec![Work::default(); load_s], (0, [0.0; 2]));
        for second in 1..=load_s {
            subject.clock.reach(second as f64).await;
            // A reading that is put off by the one before would count its time twice.
            let is_due = subject.clock.ms() as usize / 1000 == second;
            let Some(Ok(metrics)) =
                OptionFuture::from(is_due.then(|| subject.coordinator_api.metrics(coordinator))).await
            else {
                continue;
            };
            let (since, before) = std::mem::replace(&mut last, (second, totals(&metrics)));
            let [stored, busy] = [0, 1].map(|total| (last.1[total] - before[total]).max(0.0) / (second - since) as f64);
            let [backlog, traces_in_hand, round_trip_us, coordinators_shedding] =
                ["backlog ", "traces ", "round_trip_microseconds ", "shedding "].map(|name| of(&metrics, name) as u64);
            let deciding_thread = (100.0 * busy).round() / 100.0;
            let (stored, round_trip_ms) = (stored as u64, round_trip_us / 1000);
            let work = Work { stored, backlog, traces_in_hand, round_trip_ms, coordinators_shedding, deciding_thread };
            seconds[since..second].fill(work);
        }
        seconds
    };
    let mut seconds = vec![Work::default(); load_s];
    let by_coordinator = join_all(subject.coordinators.iter().map(follow)).await;
    for of_one in &by_coordinator {
        for (sum, work) in seconds.iter_mut().zip(of_one) {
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
