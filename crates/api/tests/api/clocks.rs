//! Searches and counts beside hosts whose clocks are wrong.

use backtrail_model::Seal;
use serde_json::json;

use crate::search::{all_pages, tagged};
use crate::support::*;

const SECOND_NS: u64 = 1_000_000_000;
const DAY_NS: u64 = 86_400 * SECOND_NS;

/// A request that its host dates at this time.
fn dated(trace: u64, unix_ns: u64) -> Seal {
    let mut seal = tagged(trace, 1);
    (seal.headline.start_unix_ns, seal.triggers[0].unix_us) = (unix_ns, unix_ns / 1000);
    seal
}

/// Commits a seal this many seconds after 08:00, which becomes the present.
fn put_at(node: &Node, second: u64, seal: Seal) {
    node.store.state().elapsed_us = second * 1_000_000;
    node.store.state().commits_at_us = Some(second * 1_000_000);
    node.put(&[seal]);
}

#[tokio::test]
async fn a_trace_from_the_future_is_found_and_counted_when_it_was_stored() {
    let node = Node::start().await;
    let mut endless = dated(2, START_NS + 19 * SECOND_NS);
    endless.headline.duration_ns = i64::MAX as u64;
    put_at(&node, 20, dated(1, START_NS + DAY_NS));
    put_at(&node, 20, endless);
    put_at(&node, 22, dated(3, START_NS + 21 * SECOND_NS));
    assert_eq!(all_pages(&node, "start=1m&end=0s&limit=1").await, [3, 2, 1]);
    let ahead = node.ok("/api/v1/traces/1").await;
    let times = ["start", "time", "last"].map(|key| &ahead[key].as_str().unwrap()[8..19]);
    assert_eq!(times, ["16T08:00:00", "15T08:00:10", "15T08:00:20"]);
    let kinds = node.ok("/api/v1/kinds?start=1m").await;
    assert_eq!((&kinds["total"], &kinds["timeline"]["step_ns"]), (&json!(3), &json!(SECOND_NS)));

    // A later revision keeps the trace's start.
    put_at(&node, 600, Seal { base: 1, ..dated(1, START_NS + DAY_NS) });
    assert_eq!(all_pages(&node, "start=1m").await, [1]);
    assert_eq!(all_pages(&node, "end=9m").await, [1, 3, 2]);
}

#[tokio::test]
async fn a_trace_whose_hosts_clocks_are_all_behind_is_found_at_its_true_time() {
    let node = Node::start().await;
    let mut behind = dated(2, START_NS + 15 * SECOND_NS - DAY_NS);
    behind.headline.clock_ahead_ns = -(DAY_NS as i64);
    put_at(&node, 20, dated(1, START_NS + 14 * SECOND_NS));
    put_at(&node, 20, behind);
    put_at(&node, 20, dated(3, START_NS + 16 * SECOND_NS));
    // Its clock is right, and it waited out an outage.
    put_at(&node, 20, dated(4, START_NS - DAY_NS));
    assert_eq!(all_pages(&node, "start=15m&limit=1").await, [3, 2, 1]);
    assert_eq!(all_pages(&node, "end=15m").await, [4]);
    let behind = node.ok("/api/v1/traces/2").await;
    assert_eq!(["start", "time"].map(|key| &behind[key].as_str().unwrap()[8..19]), ["14T08:00:15", "15T08:00:15"]);
}

#[tokio::test]
async fn a_trace_whose_first_span_began_after_its_first_revision_is_found_at_that_time() {
    let node = Node::start().await;
    put_at(&node, 20, Seal { spans: Default::default(), ..dated(1, START_NS + 19 * SECOND_NS) });
    put_at(&node, 23, dated(2, START_NS + 22 * SECOND_NS));
    put_at(&node, 26, Seal { base: 1, ..dated(1, START_NS + 25 * SECOND_NS) });
    assert_eq!(all_pages(&node, "start=1m").await, [1, 2]);
}
