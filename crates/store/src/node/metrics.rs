//! A store node's metrics.

use std::sync::Weak;

use backtrail_node::prometheus::{Gauge, Histogram, IntCounter, IntCounterVec, IntGauge, IntGaugeVec};
use openraft::LogIdOptionExt;

use super::Context;

pub struct Metrics {
    pub traces: IntCounter,
    pub pack_bytes: IntCounter,
    pub body_bytes: IntCounter,
    pub spared_bytes: IntCounter,
    pub placed_traces: IntCounterVec,
    pub conflicts: IntCounter,
    pub refusals: IntCounterVec,
    pub commit_seconds: Histogram,
    pub proxied: IntCounter,
    pub repairs: IntCounter,
    pub failed_repairs: IntCounter,
    pub index_rebuilds: IntCounter,
    pub unforwarded: IntCounter,
    pub missing_replicas: IntGauge,
    /// It has no value until the node is in a cluster, so that a node outside one cannot mask the others'.
    pub leaderless_groups: IntGaugeVec,
    /// Likewise.
    pub cluster_version: IntGaugeVec,
    pub led_groups: IntGauge,
    pub nodes_down: IntGauge,
    pub nodes_slow: IntGauge,
    pub disk_used: IntGauge,
    pub disk_capacity: IntGauge,
    pub admits: IntGaugeVec,
    pub clock_offset: Gauge,
    pub disagrees: IntGaugeVec,
}

impl Metrics {
    pub fn new(metrics: &backtrail_node::Metrics) -> Self {
        let seconds = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0];
        let refusals = "Seals and chunks that this node refused as leader.";
        let placed = "First revisions that this node committed as leader, whose spans are in this other shard.";
        Self {
            traces: metrics.counter("traces_total", "First revisions that this node committed as leader."),
            pack_bytes: metrics.counter("pack_bytes_total", "Bytes of packs that this node committed as leader."),
            body_bytes: metrics
                .counter("placed_bytes_total", "Bytes of packs that this node committed for other shards."),
            spared_bytes: metrics.counter(
                "spared_bytes_total",
                "Bytes of packs that this node passed on to their leader, and so was not sent back.",
            ),
            placed_traces: metrics.counter_vec("placed_traces_total", placed, &["shard"]),
            conflicts: metrics.counter("conflicts_total", "Seals that lost to another."),
            refusals: metrics.counter_vec("refused_writes_total", refusals, &["class", "reason"]),
            commit_seconds: metrics.histogram("commit_seconds", "From a pack's arrival to its commit.", &seconds),
            proxied: metrics.counter("proxied_requests_total", "Reads that this node passed on while it was slow."),
            repairs: metrics.counter("repairs_total", "Damaged log entries replaced from another replica."),
            failed_repairs: metrics.counter("failed_repairs_total", "Tries to repair an entry that found no copy."),
            index_rebuilds: metrics.counter("index_rebuilds_total", "Damaged indexes rebuilt from the log."),
            unforwarded: metrics.counter(
                "forward_abandoned_revisions_total",
                "Revisions that this replica deleted before any node had forwarded or counted them.",
            ),
            missing_replicas: metrics.gauge("missing_replicas", "The cluster's replicas that are down or behind."),
            leaderless_groups: metrics.gauge_vec(
                "leaderless_groups",
                "The cluster's groups that cannot take writes.",
                &[],
            ),
            cluster_version: metrics.gauge_vec("cluster_version", "The version in which everything is stored.", &[]),
            led_groups: metrics.gauge("led_groups", "Groups that this node leads."),
            nodes_down: metrics.gauge("nodes_down", "Store nodes that do not answer this one."),
            nodes_slow: metrics.gauge("nodes_slow", "Store nodes that answer, but are much slower than their peers."),
            disk_used: metrics.gauge("disk_used_bytes", "Bytes in the data folder."),
            disk_capacity: metrics.gauge("disk_capacity_bytes", "Bytes that the data folder may grow to."),
            clock_offset: metrics
                .float_gauge("clock_offset_seconds", "How far this node's clock is ahead of the others'."),
            disagrees: metrics.gauge_vec("disagrees", "1 while this node is outvoted on the subject.", &["subject"]),
            admits: metrics.gauge_vec("disk_admits", "1 while this node's disk has room for the class.", &["class"]),
        }
    }
}

/// Where writes are waiting: in which group, and for which disk or follower.
pub fn export_lags(metrics: &backtrail_node::Metrics, context: Weak<Context>) {
    let applied = metrics.gauge_vec("applied_entries", "Log entries that this replica has applied.", &["group"]);
    let unapplied = metrics.gauge_vec("unapplied_entries", "Log entries that wait for their commit.", &["group"]);
    let unwritten = metrics.gauge_vec("unwritten_bytes", "Bytes that wait for this node's disk.", &["group"]);
    let help = "Log entries that a follower has yet to acknowledge to this node, its leader.";
    let lags = metrics.gauge_vec("follower_lag_entries", help, &["group", "follower"]);
    metrics.on_scrape(move || {
        [&applied, &unapplied, &unwritten, &lags].into_iter().for_each(IntGaugeVec::reset);
        let replicas = context.upgrade().map(|context| context.replicas()).unwrap_or_default();
        for replica in replicas.iter().filter(|replica| replica.is_member()) {
            let group = replica.group.to_string();
            applied.with_label_values(&[&group]).set(replica.applied().next_index() as i64);
            let waiting = replica.log.last().next_index().saturating_sub(replica.applied().next_index());
            unapplied.with_label_values(&[&group]).set(waiting as i64);
            unwritten.with_label_values(&[&group]).set(replica.log.unwritten_bytes() as i64);
            for (follower, lag) in replica.follower_lags().unwrap_or_default() {
                lags.with_label_values(&[&group, &follower]).set(lag as i64);
            }
        }
    });
}

/// A series lasts only as long as its zone. A store without zones has one with an empty name, since it may all fail at once.
pub fn export_zones(metrics: &backtrail_node::Metrics, context: Weak<Context>) {
    let help = "1 while the cluster would lose no trace and go on storing without this zone.";
    let can_be_lost = metrics.gauge_vec("zone_can_be_lost", help, &["store_zone"]);
    metrics.on_scrape(move || {
        can_be_lost.reset();
        let outlooks = context.upgrade().and_then(|context| Some(context.zone_outlooks(&*context.view.layout()?)));
        if outlooks.as_ref().is_some_and(Vec::is_empty) {
            can_be_lost.with_label_values(&[""]).set(0);
        }
        for outlook in outlooks.unwrap_or_default() {
            can_be_lost.with_label_values(&[&outlook.name]).set(outlook.can_be_lost.into());
        }
    });
}
