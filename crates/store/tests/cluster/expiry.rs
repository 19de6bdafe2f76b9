//! No one node's clock or setting deletes, hides or misdates a trace.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{Cluster, until};
use crate::writer::Writer;

const FOUR_DAYS: i64 = 4 * 86_400;
/// A node that was going to delete a segment would have begun within this time.
const LONG_ENOUGH: Duration = Duration::from_secs(4);

/// Short, so that leaders look for expired entries often. No test runs for this long.
fn ten_minutes(config: &mut backtrail_store::Config) {
    config.retention = Some(Duration::from_secs(600).into());
}

fn set_clock(cluster: &Cluster, node: usize, error_s: i64) {
    cluster.stores[node].config.wall_clock.set_error(error_s);
}

/// Waits until every node names this node, and no other, as disagreeing about these subjects.
async fn await_dissent(cluster: &Cluster, wrong: usize, subjects: &[&str]) {
    let is_right = |store: &Value| {
        store["disagrees"] == if store["address"] == cluster.address(wrong) { json!(subjects) } else { json!([]) }
    };
    for node in cluster.up() {
        until("the node is named", async || {
            let stores = cluster.get(node, "/api/v1/cluster").await.1["stores"].take();
            let expected = if node == wrong { subjects.len() as u64 } else { 0 };
            stores.as_array().unwrap().iter().all(is_right) && cluster.metric(node, "disagrees").await == expected
        })
        .await;
    }
}

/// Every trace is whole on the disk of `node`, which is left as the only node, and is dated between `began` and now.
async fn check_alone(cluster: &mut Cluster, node: usize, writer: &Writer, began: SystemTime) {
    cluster.check_at_once(&cluster.up(), &writer.stored).await;
    cluster.settle().await;
    for other in cluster.up().into_iter().filter(|other| *other != node) {
        cluster.crash(other).await;
    }
    cluster.check(&[node], &writer.stored).await;
    let slack = Duration::from_secs(60);
    for trace in writer.stored.keys() {
        let body = cluster.answer(node, &format!("/api/v1/traces/{trace}")).await.1;
        let stored_at = humantime::parse_rfc3339(body["stored_at"].as_str().unwrap()).unwrap();
        assert!((began - slack..SystemTime::now() + slack).contains(&stored_at), "{}", body["stored_at"]);
    }
}

#[tokio::test]
async fn a_clock_that_steps_days_ahead_deletes_nothing_and_is_named() {
    let (mut cluster, began) = (Cluster::start(3, ten_minutes).await, SystemTime::now());
    let mut writer = cluster.writer();
    writer.store(20).await;
    // A restart closes the node's segments, and only closed ones can be deleted.
    let wrong = cluster.leader().await;
    cluster.stop(wrong).await;
    cluster.run(wrong);
    until("the node leads again", async || cluster.get(wrong, "/ready").await.0 == 200).await;
    until("the node leads again", async || cluster.metric(wrong, "led_groups").await > 0).await;
    set_clock(&cluster, wrong, FOUR_DAYS);
    await_dissent(&cluster, wrong, &["clock"]).await;
    writer.store(20).await;
    sleep(LONG_ENOUGH).await;
    cluster.check(&[wrong], &writer.stored).await;
    set_clock(&cluster, wrong, 0);
    await_dissent(&cluster, wrong, &[]).await;
    check_alone(&mut cluster, wrong, &writer, began).await;
}

#[tokio::test]
async fn a_leader_whose_clock_is_days_behind_dates_traces_rightly_even_with_a_node_down() {
    let (mut cluster, began) = (Cluster::start(3, ten_minutes).await, SystemTime::now());
    let mut writer = cluster.writer();
    let wrong = cluster.leader().await;
    set_clock(&cluster, wrong, -FOUR_DAYS);
    writer.store(20).await;
    await_dissent(&cluster, wrong, &["clock"]).await;

    // After these restarts the two clocks tie, and neither node remembers an agreement.
    let (down, right) = ((wrong + 1) % 3, (wrong + 2) % 3);
    cluster.stop(down).await;
    until("the stopped node has lost its votes", async || {
        let groups = cluster.get(right, "/api/v1/cluster").await.1["groups"].take();
        groups.as_array().unwrap().iter().all(|group| group["voters"].as_array().is_some_and(|it| it.len() == 2))
    })
    .await;
    for node in [wrong, right] {
        cluster.stop(node).await;
        cluster.run(node);
    }
    writer.store(20).await;
    cluster.run(down);
    cluster.settle().await;
    sleep(LONG_ENOUGH).await;
    check_alone(&mut cluster, right, &writer, began).await;
}

#[tokio::test]
async fn one_short_retention_is_outvoted_and_a_second_makes_a_majority() {
    let mut cluster = Cluster::start(3, ten_minutes).await;
    let mut writer = cluster.writer();
    let shorten = async |cluster: &mut Cluster, node: usize| {
        cluster.stop(node).await;
        cluster.stores[node].config.retention = Some(Duration::from_secs(1).into());
        cluster.run(node);
        cluster.settle().await;
    };
    writer.store(20).await;
    shorten(&mut cluster, 0).await;
    await_dissent(&cluster, 0, &["retention"]).await;
    until("the node leads again", async || cluster.metric(0, "led_groups").await > 0).await;
    sleep(LONG_ENOUGH).await;
    cluster.check_at_once(&cluster.up(), &writer.stored).await;

    shorten(&mut cluster, 1).await;
    await_dissent(&cluster, 2, &["retention"]).await;
    await_expiry(&cluster, &writer).await;
}

/// The first half of the nodes has a short retention, and so many of those are removed and left running. The last node then
/// goes down, and one that has never heard it gives the cluster's retention.
async fn retention_without_the_last_node(nodes: usize, removed: usize) -> u64 {
    let mut cluster = Cluster::plan(nodes, ten_minutes);
    cluster.stores[..nodes / 2]
        .iter_mut()
        .for_each(|store| store.config.retention = Some(Duration::from_secs(60).into()));
    cluster.found(1).await;
    let remove = |node| cluster.admin(backtrail_store::admin::Action::Remove { address: cluster.address(node) });
    futures::future::try_join_all((0..removed).map(remove)).await.unwrap();
    let (teller, mut told) = (nodes - 2, Value::Null);
    cluster.crash(nodes - 1).await;
    cluster.crash(teller).await;
    cluster.run(teller);
    until("it has heard the others", async || {
        told = cluster.get(teller, "/api/v1/cluster").await.1;
        told["stores"].as_array().into_iter().flatten().filter(|store| store["up"] == true).count() == nodes - 1
    })
    .await;
    told["retention_seconds"].as_u64().unwrap()
}

#[tokio::test]
async fn a_node_that_is_down_does_not_turn_a_tie_into_a_shorter_retention() {
    assert!(retention_without_the_last_node(4, 0).await >= 600);
}

#[tokio::test]
async fn removed_nodes_that_still_run_have_no_say_in_the_retention() {
    assert!(retention_without_the_last_node(6, 3).await >= 600);
}

async fn await_expiry(cluster: &Cluster, writer: &Writer) {
    for node in cluster.up() {
        for &trace in writer.stored.keys() {
            until("it expires", async || cluster.read(node, trace, "1").await == Err((404, "expired".into()))).await;
        }
    }
}

#[tokio::test]
async fn an_expiry_outlives_restarts_and_never_reaches_later_traces() {
    let mut cluster = Cluster::start(3, ten_minutes).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    cluster.set_clocks(FOUR_DAYS);
    await_expiry(&cluster, &writer).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    cluster.set_clocks(0);
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    for trace in std::mem::take(&mut writer.stored).into_keys() {
        assert_eq!(cluster.read(0, trace, "1").await, Err((404, "expired".into())));
    }
    writer.store(10).await;
    cluster.check_at_once(&cluster.up(), &writer.stored).await;
}
