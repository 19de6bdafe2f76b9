//! A node's Prometheus metrics. Nothing runs between scrapes.

use std::sync::{Arc, Mutex};

use prometheus::core::Collector;
use prometheus::{Gauge, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry};

use crate::Role;

type Refresh = Box<dyn FnMut() + Send>;

/// Makes metrics named `backtrail_<role>_<name>`. Names are constants, so a bad or repeated one is a bug and panics.
#[derive(Clone)]
pub struct Metrics {
    registry: Registry,
    refreshes: Arc<Mutex<Vec<Refresh>>>,
}

impl Metrics {
    pub fn new(role: Role) -> Self {
        let registry = Registry::new_custom(Some(format!("backtrail_{role}")), None).expect("the prefix is valid");
        Self { registry, refreshes: Arc::default() }
    }

    pub fn counter(&self, name: &str, help: &str) -> IntCounter {
        self.register(IntCounter::new(name, help))
    }

    pub fn counter_vec(&self, name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
        self.register(IntCounterVec::new(Opts::new(name, help), labels))
    }

    pub fn gauge(&self, name: &str, help: &str) -> IntGauge {
        self.register(IntGauge::new(name, help))
    }

    pub fn gauge_vec(&self, name: &str, help: &str, labels: &[&str]) -> IntGaugeVec {
        self.register(IntGaugeVec::new(Opts::new(name, help), labels))
    }

    pub fn float_gauge(&self, name: &str, help: &str) -> Gauge {
        self.register(Gauge::new(name, help))
    }

    pub fn histogram(&self, name: &str, help: &str, buckets: &[f64]) -> Histogram {
        self.register(Histogram::with_opts(HistogramOpts::new(name, help).buckets(buckets.into())))
    }

    /// Adds any other kind of metric.
    pub fn register<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("a metric's name and labels are valid");
        self.registry.register(Box::new(metric.clone())).expect("each metric is made once");
        metric
    }

    /// Runs `refresh` before each scrape, for figures that are cheaper to copy than to keep up to date.
    pub fn on_scrape(&self, refresh: impl FnMut() + Send + 'static) {
        self.refreshes.lock().expect("no refresh panicked").push(Box::new(refresh));
    }

    /// Brings a counter up to a total that is kept elsewhere.
    pub fn advance(counter: &IntCounter, total: u64) {
        counter.inc_by(total.saturating_sub(counter.get()));
    }

    /// The Prometheus text format.
    pub fn render(&self) -> String {
        self.refreshes.lock().expect("no refresh panicked").iter_mut().for_each(|refresh| refresh());
        prometheus::TextEncoder::new().encode_to_string(&self.registry.gather()).expect("gather drops empty families")
    }
}

impl std::fmt::Debug for Metrics {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Metrics").finish_non_exhaustive()
    }
}
