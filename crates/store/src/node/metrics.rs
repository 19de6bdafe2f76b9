//! A store node's metrics.

use backtrail_node::prometheus::{Histogram, IntCounter, IntCounterVec, IntGauge, IntGaugeVec};

pub struct Metrics {
    pub traces: IntCounter,
    pub pack_bytes: IntCounter,
    pub conflicts: IntCounter,
    pub refusals: IntCounterVec,
    pub commit_seconds: Histogram,
    pub repairs: IntCounter,
    pub failed_repairs: IntCounter,
    pub index_rebuilds: IntCounter,
    pub missing_replicas: IntGauge,
    pub leaderless_groups: IntGauge,
    pub led_groups: IntGauge,
    pub nodes_down: IntGauge,
    pub disk_used: IntGauge,
    pub disk_capacity: IntGauge,
    pub admits: IntGaugeVec,
}

impl Metrics {
    pub fn new(metrics: &backtrail_node::Metrics) -> Self {
        let seconds = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0];
        let refusals = "Seals and chunks that this node refused as leader.";
        Self {
            traces: metrics.counter("traces_total", "First revisions that this node committed as leader."),
            pack_bytes: metrics.counter("pack_bytes_total", "Bytes of packs that this node committed as leader."),
            conflicts: metrics.counter("conflicts_total", "Seals that lost to another."),
            refusals: metrics.counter_vec("refused_writes_total", refusals, &["class", "reason"]),
            commit_seconds: metrics.histogram("commit_seconds", "From a pack's arrival to its commit.", &seconds),
            repairs: metrics.counter("repairs_total", "Damaged log entries replaced from another replica."),
            failed_repairs: metrics.counter("failed_repairs_total", "Tries to repair an entry that found no copy."),
            index_rebuilds: metrics.counter("index_rebuilds_total", "Damaged indexes rebuilt from the log."),
            missing_replicas: metrics.gauge("missing_replicas", "The cluster's replicas that are down or behind."),
            leaderless_groups: metrics.gauge("leaderless_groups", "The cluster's groups that cannot take writes."),
            led_groups: metrics.gauge("led_groups", "Groups that this node leads."),
            nodes_down: metrics.gauge("nodes_down", "Store nodes that do not answer this one."),
            disk_used: metrics.gauge("disk_used_bytes", "Bytes in the data folder."),
            disk_capacity: metrics.gauge("disk_capacity_bytes", "Bytes that the data folder may grow to."),
            admits: metrics.gauge_vec("disk_admits", "1 while this node's disk has room for the class.", &["class"]),
        }
    }
}
