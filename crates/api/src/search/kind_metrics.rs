//! A gauge for each recent kind of failure, so that a new kind can raise an alert.
//!
//! Only the leader of the first shard counts them, and only while it is being scraped.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use backtrail_model::Category;
use backtrail_node::{Metrics, throttled};
use serde::Deserialize;
use tokio::time::Instant;

use super::{Bounds, Terms, kinds};
use crate::Api;

const WINDOW_NS: u64 = 300_000_000_000;
const INTERVAL: Duration = Duration::from_secs(15);
const UNSCRAPED_LIMIT: Duration = Duration::from_secs(600);
/// The bound on the number of series.
const MOST_KINDS: usize = 200;
/// Stands for the kinds past that bound. Every node has its series, so an alert can tell for how long it has had history.
const OTHERS: &str = "others";

#[derive(Default, Deserialize)]
struct Counted {
    kinds: Vec<Kind>,
    total: i64,
}

#[derive(Deserialize)]
struct Kind {
    kind: String,
    service: String,
    operation: String,
    error: String,
    count: i64,
}

#[derive(Default)]
struct State {
    counted: Counted,
    scraped: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct KindMetrics {
    state: Mutex<State>,
    first_scrape: tokio::sync::Notify,
}

impl KindMetrics {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn export(self: Arc<Self>, metrics: &Metrics) {
        let help =
            "Stored traces of the last five minutes that failed in this way. One store node exports the fleet's.";
        let traces = metrics.gauge_vec("failure_kind_traces", help, &["kind", "service", "operation", "error"]);
        metrics.on_scrape(move || {
            let mut state = self.state();
            if state.scraped.replace(Instant::now()).is_none() {
                self.first_scrape.notify_one();
            }
            traces.reset();
            for Kind { kind, service, operation, error, count } in &state.counted.kinds {
                traces.with_label_values(&[kind, service, operation, error]).set(*count);
            }
            let named: i64 = state.counted.kinds.iter().map(|kind| kind.count).sum();
            traces.with_label_values(&[OTHERS, "", "", ""]).set(state.counted.total - named);
        });
    }

    pub async fn run(api: Api) {
        let this = &api.kind_metrics;
        this.first_scrape.notified().await;
        loop {
            let is_scraped = this.state().scraped.is_some_and(|at| at.elapsed() < UNSCRAPED_LIMIT);
            let active_unix_ns = api.now_unix_ns().saturating_sub(WINDOW_NS)..=u64::MAX;
            let bounds = Bounds { active_unix_ns, class: Some(Category::Error), ..Bounds::default() };
            let mut counted = Counted::default();
            if is_scraped && api.index.leads(0) {
                match kinds::count(&api, &bounds, &Terms::default(), MOST_KINDS).await {
                    Ok(answer) => counted = Counted::deserialize(answer).expect("it is an answer about kinds"),
                    Err(error) => throttled!(warn, error = error.message(), "the kinds of failure were not counted"),
                }
            }
            this.state().counted = counted;
            tokio::time::sleep(INTERVAL).await;
        }
    }
}
