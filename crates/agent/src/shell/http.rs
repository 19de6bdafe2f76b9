//! The agent's HTTP routes and metrics. A connection can outlive its server, so neither may keep the host and its pool's lock.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, Weak};

use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use backtrail_model::{Class, RefusalReason, TraceId};
use backtrail_node::Metrics;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::host::Host;
use super::{Shared, lock};

pub fn routes(shared: &Shared, leave: CancellationToken) -> Router {
    let crumb = String::from_utf8_lossy(&lock(shared).agent.crumb().to_text()).into_owned();
    let host = Arc::downgrade(shared);
    let pin = async move |Path(id): Path<String>| match id.parse::<TraceId>() {
        Ok(trace) => {
            let Some(shared) = host.upgrade() else {
                return (StatusCode::SERVICE_UNAVAILABLE, Json(json!({"error": "the agent is stopping"})));
            };
            let pinned = lock(&shared).agent.is_pinned(trace);
            let status = if pinned { StatusCode::OK } else { StatusCode::NOT_FOUND };
            (status, Json(json!({"trace_id": trace.to_string(), "pinned": pinned})))
        }
        Err(error) => (StatusCode::BAD_REQUEST, Json(json!({"error": error.to_string()}))),
    };
    let leave = async move || {
        leave.cancel();
        StatusCode::ACCEPTED
    };
    Router::new()
        .route("/api/v1/pins/{id}", get(pin))
        .route("/api/v1/crumb", get(async move || crumb.clone()))
        .route("/api/v1/leave", post(leave))
}

pub fn register_metrics(metrics: &Metrics, host: Weak<Mutex<Host>>, otlp: Arc<backtrail_otlp::Counters>) {
    let by_class = |name, help| metrics.counter_vec(name, help, &["class"]);
    let fired = by_class("triggers_fired_total", "Triggers that fired on this host, over the life of its pool.");
    let stored = by_class("triggers_stored_total", "Triggers that stored their trace.");
    let merged = by_class("triggers_merged_total", "Triggers whose trace another trigger stored.");
    let dismissed = by_class("triggers_dismissed_total", "Stock spans' triggers whose requests were healthy.");
    let refused = metrics.counter_vec("triggers_refused_total", "Triggers that were refused.", &["class", "reason"]);
    let pending = metrics.gauge_vec("triggers_pending", "Triggers with no outcome yet.", &["class"]);
    let history = metrics.float_gauge("history_seconds", "How far back the pool holds every record.");
    let gauges = [
        ("evicting", "1 once the pool has filled, so that history_seconds is all that it can hold."),
        ("pins", "Pinned traces."),
        ("pinned_bytes", "About the size of the pinned records, before compression."),
        ("rings", "Application processes that record through a ring."),
        ("coordinators_connected", "Coordinators with an open link."),
        ("coordinators_silent", "Connected coordinators that do not answer."),
        ("coordinators_relayed", "Coordinators that this agent reaches only through another."),
        ("rules_rejected", "1 while the rules file has a mistake, and the rules before it are in force."),
        ("pool_version", "The version in which the pool is kept. It follows the cluster version."),
    ]
    .map(|(name, help)| metrics.gauge(name, help));
    let counters = [
        ("dropped_records_total", "Records lost to a full or damaged ring, or too large for the pool."),
        ("baselines_fired_total", "Triggers of this host's rules for a baseline. The ledger does not count them."),
        ("baselines_refused_total", "Those of them that were refused."),
        ("slow_spared_total", "Slow stock spans that were refused with no look, since their operation has always been inner."),
        ("pins_given_up_total", "Pins that the agent had no room to make or keep."),
        (
            "untracked_visits_total",
            "Visits that found the table full, so that their hangs must be looked for in the pool.",
        ),
        (
            "unjudged_requests_total",
            "Requests that could not fire as slow: the fleet had no threshold for them yet, or they found no room to wait for it.",
        ),
        ("ring_bytes_total", "Record bytes taken from rings."),
        ("piece_bytes_total", "Record bytes sent to coordinators, before compression."),
        ("link_sent_bytes_total", "Bytes sent to coordinators, before TLS."),
        ("link_received_bytes_total", "Bytes received from coordinators, after TLS."),
        ("otlp_accepted_spans_total", "Spans taken over OTLP."),
        ("otlp_rejected_spans_total", "Spans left out of OTLP requests that were otherwise accepted."),
        ("otlp_refused_requests_total", "OTLP requests that were answered with an error."),
        ("otlp_unnoted_traces_total", "Traces that lost a span for its token and got no gap, past its sender's quota."),
        ("otlp_closed_connections_total", "OTLP connections that were closed to make room for new ones."),
    ]
    .map(|(name, help)| metrics.counter(name, help));
    metrics.on_scrape(move || {
        let Some(shared) = host.upgrade() else { return };
        let mut host = lock(&shared);
        let silent_links = host.silent_links();
        let (agent, mesh, status) = (&host.agent, &host.mesh, host.agent.status());
        for (class, counts) in Class::ALL.map(Class::name).into_iter().zip(status.ledger) {
            for (counter, total) in [(&fired, counts.fired), (&stored, counts.stored), (&merged, counts.merged)] {
                Metrics::advance(&counter.with_label_values(&[class]), total);
            }
            Metrics::advance(&dismissed.with_label_values(&[class]), counts.dismissed);
            for (reason, total) in RefusalReason::ALL.into_iter().zip(counts.refused) {
                Metrics::advance(&refused.with_label_values(&[class, reason.name()]), total);
            }
            pending.with_label_values(&[class]).set(counts.pending() as i64);
        }
        history.set(status.history_ms as f64 / 1e3);
        let levels = [
            status.evicting.into(),
            status.pins,
            status.pinned_bytes,
            host.drain.rings() as u64,
            mesh.links.len() as u64,
            silent_links as u64,
            mesh.relayed() as u64,
            host.rules.held().is_own_rejected.into(),
            agent.pool_version().0.into(),
        ];
        gauges.iter().zip(levels).for_each(|(gauge, level)| gauge.set(level as i64));
        let totals = [
            status.dropped_records,
            agent.baselines().0,
            agent.baselines().1,
            agent.spared_triggers(),
            agent.pins_given_up(),
            agent.untracked_visits(),
            agent.unjudged_requests(),
            host.drain.bytes,
            agent.sent_bytes(),
            host.link_bytes,
            mesh.received_bytes,
            otlp.accepted_spans.load(Ordering::Relaxed),
            otlp.rejected_spans.load(Ordering::Relaxed),
            otlp.refused_requests.load(Ordering::Relaxed),
            otlp.unnoted_traces.load(Ordering::Relaxed),
            otlp.closed_connections.load(Ordering::Relaxed),
        ];
        counters.iter().zip(totals).for_each(|(counter, total)| Metrics::advance(counter, total));
    });
}
