//! The HTTP API that every store node serves, over the [`Store`] trait. `docs/api.md` describes its requests.

mod bulk;
mod comparison;
mod compat;
mod config;
mod dependency;
pub mod direct;
pub mod docket;
mod doubt;
mod drafts;
mod error;
mod fleet;
mod forward;
mod head;
mod inventory;
mod json;
mod keep;
mod lifetime;
mod moved;
mod old_names;
mod otlp;
mod params;
mod pod;
mod rates;
mod reader;
mod rules;
mod search;
mod send;
mod spans;
mod standing;
mod store;
mod thresholds;
mod traces;
mod uncounted;
mod web;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::{delete, get, post, put};
use backtrail_node::Metrics;
use bytes::Bytes;
pub use config::Config;
pub use docket::{Docket, Entered};
pub use fleet::SILENT_AFTER_MS;
pub use forward::Config as Forwarding;
use futures::future::OptionFuture;
pub use inventory::Declaration;
pub use moved::{MovedTraces, Repacked, Whole, extract};
pub use params::time_ns;
pub use rates::Rates;
pub use search::SearchBytes;
pub use store::{
    Absence, BlindSpots, Commit, Fleet, FleetHost, Glance, Lifetime, Losses, Replica, Retentions, Revision, Ruled,
    Store, Stored, Stretch, Unavailable,
};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

/// One node's API. Clones share their state.
#[derive(Clone)]
pub struct Api {
    store: Arc<dyn Store>,
    index: Arc<search::Index>,
    scheduler: Arc<search::Scheduler>,
    /// For the traces that are being sent.
    trace_memory: Arc<send::Budget>,
    /// For answers of many traces. These also wait for `trace_memory`, so one budget for both could deadlock.
    list_memory: Arc<send::Budget>,
    large_loads: Arc<Semaphore>,
    /// Searches use these in place of `large_loads`.
    large_search_loads: Arc<Semaphore>,
    old_names: Arc<old_names::OldNames>,
    history: Arc<fleet::History>,
    rates: Arc<Rates>,
    forwarder: Option<Arc<forward::Forwarder>>,
    kind_metrics: Arc<search::KindMetrics>,
    baseline_every: Option<Duration>,
}

impl Api {
    /// `index_dir` holds the search index, which is rebuilt from the store's commits wherever it is missing.
    /// Searches run on `search_threads`, which should serve nothing else.
    pub fn new(
        store: Arc<dyn Store>,
        config: Config,
        index_dir: &Path,
        rates: Rates,
        search_threads: Handle,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            index: search::Index::new(store.clone(), index_dir).into(),
            scheduler: search::Scheduler::new(search_threads).into(),
            store,
            trace_memory: Arc::default(),
            list_memory: Arc::default(),
            large_loads: Semaphore::new(reader::LARGE_LOADS).into(),
            large_search_loads: Semaphore::new(reader::LARGE_LOADS / 2).into(),
            old_names: Arc::default(),
            history: Arc::default(),
            rates: rates.into(),
            forwarder: forward::Forwarder::new(config.forwarding)?,
            kind_metrics: Arc::default(),
            baseline_every: config.baseline_every,
        })
    }

    /// Every route but `/metrics` and `/ready`.
    pub fn router(&self) -> Router {
        let searches = Router::new()
            .route("/api/v1/traces", get(search::search).delete(lifetime::delete_matching))
            .route("/api/v1/kinds", get(search::kinds))
            .route("/api/v1/breakdown", get(search::breakdown))
            .route("/api/v1/traces/{id}/comparison", get(comparison::compare))
            .route("/api/v1/rates", get(rates::rates))
            .merge(compat::searches())
            .route_layer(from_fn_with_state(self.clone(), search::on_search_threads))
            .with_state(self.for_searches());
        Router::new()
            .route("/api/v1/triggers", post(traces::trigger))
            .route("/api/v1/bulk/status", post(bulk::status))
            .route("/api/v1/ledger", get(fleet::ledger))
            .route("/api/v1/ledger/history", get(fleet::history))
            .route("/api/v1/fleet", get(fleet::hosts))
            .route("/api/v1/fleet/removals", post(fleet::remove))
            .route("/api/v1/fleet/uncounted", get(uncounted::list))
            .route("/api/v1/fleet/clearings", post(uncounted::clear))
            .route("/api/v1/fleet/confirmation", post(inventory::confirm_roster))
            .route("/api/v1/inventory", get(inventory::get).put(inventory::put))
            .route("/api/v1/rules", get(rules::get).put(rules::put))
            .route("/api/v1/thresholds", get(thresholds::all))
            .route("/api/v1/thresholds/news", get(thresholds::news))
            .route("/api/v1/cluster", get(fleet::cluster))
            .route("/api/v1/forwarding", get(forward::status))
            .route("/api/v1/traces/{id}", delete(lifetime::delete))
            .route("/api/v1/traces/{id}/keep", put(lifetime::keep).delete(lifetime::release))
            .route_layer(from_fn_with_state(self.clone(), error::without_parameters))
            .route("/api/v1/traces/{id}", get(traces::trace))
            .route("/api/v1/traces/{id}/outline", get(traces::outline))
            .route("/api/v1/alerts", post(keep::alerts).layer(DefaultBodyLimit::max(keep::LONGEST_NOTIFICATION)))
            .route("/api/v1/bulk/traces", post(bulk::traces))
            .merge(compat::reads())
            .with_state(self.clone())
            .merge(searches)
            .merge(web::router())
            .fallback(StatusCode::NOT_FOUND)
            .layer(from_fn(error::in_json))
    }

    fn now_unix_ns(&self) -> u64 {
        self.store.now_unix_us().saturating_mul(1000)
    }

    pub fn search_bytes(&self) -> Arc<SearchBytes> {
        self.index.bytes.clone()
    }

    /// Adds the metrics of the ledger, the search index and forwarding to the node's.
    pub fn export_metrics(&self, metrics: &Metrics) {
        self.history.clone().export(metrics);
        self.kind_metrics.clone().export(metrics);
        self.rates.clone().export(metrics, Arc::downgrade(&self.store));
        let unindexed = metrics.gauge("unindexed_segments", "Search segments that the term index lacks.");
        let index = Arc::downgrade(&self.index);
        metrics
            .on_scrape(move || unindexed.set(index.upgrade().map_or(0, |index| index.unindexed.load(Relaxed) as i64)));
        forward::export(self.forwarder.clone(), metrics, Arc::downgrade(&self.store));
    }

    /// Indexes, forwards and samples the ledger until `shutdown`.
    pub async fn run(self, shutdown: CancellationToken) {
        let forwarding = OptionFuture::from(self.forwarder.clone().map(|forwarder| forwarder.run(&self, &shutdown)));
        let indexing = self.scheduler.run(search::Indexer::run(self.for_searches()));
        let counting = self.scheduler.run(search::KindMetrics::run(self.for_searches()));
        let sampling = OptionFuture::from(self.baseline_every.map(|interval| self.keep_standing_baseline(interval)));
        let work = async {
            tokio::join!(
                self.index.follow(),
                indexing,
                fleet::sample_ledger(&self),
                self.gather_rates(),
                counting,
                sampling
            )
        };
        tokio::join!(shutdown.run_until_cancelled(work), forwarding);
    }

    /// Answers a question given to [`Store::ask`], from this node's replica of the shard.
    pub async fn answer(&self, shard: u32, question: Bytes) -> Result<Bytes, Unavailable> {
        let api = self.for_searches();
        self.scheduler.run(async move { api.index.answer(shard, &question, api.reader(), &api.scheduler).await }).await
    }

    fn for_searches(&self) -> Self {
        Self { large_loads: self.large_search_loads.clone(), ..self.clone() }
    }

    fn reader(&self) -> reader::Reader {
        reader::Reader::new(self.store.clone(), self.large_loads.clone(), self.old_names.clone())
    }
}
