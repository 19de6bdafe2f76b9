//! What this node has forwarded since it started, as `/api/v1/forwarding` and the metrics show it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use axum::Json;
use axum::extract::State;
use backtrail_node::{Metrics, throttled};
use serde::Serialize;
use serde_json::json;

use super::Forwarder;
use super::outbox::Takings;
use crate::{Api, Store};

#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Progress {
    pub revisions: u64,
    rejected_spans: u64,
    expired_revisions: u64,
    retries: u64,
    last_error: Option<String>,
    #[serde(skip)]
    pub takings: Takings,
    /// For each shard with a backlog, the time of its oldest commit that the backend has not taken.
    #[serde(skip)]
    pub waiting_since_unix_us: BTreeMap<u32, u64>,
}

impl Progress {
    fn lag_ms(&self, now_unix_us: u64) -> u64 {
        let oldest = self.waiting_since_unix_us.values().min();
        oldest.map_or(0, |oldest| now_unix_us.saturating_sub(*oldest) / 1000)
    }

    pub fn note_retry(&mut self, why: String) {
        throttled!(warn, why, "forwarding failed, and will be tried again");
        self.retries += 1;
        self.last_error = Some(why);
    }

    pub fn note_rejected(&mut self, spans: u64, why: String) {
        if spans > 0 {
            throttled!(warn, spans, why, "the backend refused forwarded spans");
            self.rejected_spans = self.rejected_spans.saturating_add(spans);
            self.last_error = Some(why);
        }
    }

    pub fn note_expired(&mut self, revisions: u64) {
        if revisions > 0 {
            throttled!(warn, revisions, "traces expired before they were forwarded");
            self.expired_revisions += revisions;
        }
    }
}

/// They stay at zero without a forwarder, so that the alert rules find them.
pub(crate) fn export(forwarder: Option<Arc<Forwarder>>, metrics: &Metrics, store: Weak<dyn Store>) {
    let revisions = metrics.counter("forwarded_revisions_total", "Revisions that this node has forwarded.");
    let rejected = metrics.counter("forward_rejected_spans_total", "Spans that the backend refused for good.");
    let expired = metrics.counter("forward_expired_revisions_total", "Revisions that expired before being sent.");
    let retries = metrics.counter("forward_retries_total", "Failed attempts to forward, each tried again.");
    let lag = metrics.float_gauge("forward_lag_seconds", "The age of the oldest commit waiting to be forwarded.");
    metrics.on_scrape(move || {
        let Some(progress) = forwarder.as_ref().map(|forwarder| forwarder.progress()) else { return };
        Metrics::advance(&revisions, progress.revisions);
        Metrics::advance(&rejected, progress.rejected_spans);
        Metrics::advance(&expired, progress.expired_revisions);
        Metrics::advance(&retries, progress.retries);
        lag.set(progress.lag_ms(store.upgrade().map_or(0, |store| store.now_unix_us())) as f64 / 1000.0);
    });
}

pub(crate) async fn status(api: State<Api>) -> Json<serde_json::Value> {
    let Some(progress) = api.forwarder.as_ref().map(|forwarder| forwarder.progress().clone()) else {
        return Json(json!({"enabled": false}));
    };
    let mut status = json!(progress);
    status["enabled"] = true.into();
    status["lag_ms"] = progress.lag_ms(api.store.now_unix_us()).into();
    status["abandoned_revisions"] = api.store.abandoned_revisions().into();
    Json(status)
}
