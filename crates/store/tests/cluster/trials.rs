//! Restores beside nodes of the cluster that was backed up: trials, missed nodes, and one restore after another.

use std::path::PathBuf;
use std::time::Duration;

use backtrail_store::admin::{Action, Purpose};
use backtrail_wire::store::StoreRequest;
use tokio::time::sleep;

use crate::harness::{Cluster, copy, until};
use crate::writer::Writer;

/// Every process polls every other four times in this time.
const POLLS: Duration = Duration::from_secs(1);

impl Cluster {
    /// Starts the nodes empty, one after the other, with only each other as their peers. Other nodes go on running.
    async fn start_empty_in_turn(&mut self, nodes: &[usize]) {
        for &node in nodes {
            std::fs::remove_dir_all(self.data(node)).ok();
            self.stores[node].config.peers = nodes.iter().map(|&peer| self.address(peer)).collect();
            self.run(node);
            until("it listens", async || self.get(node, "/api/v1/cluster").await.0 != 0).await;
            sleep(POLLS).await;
        }
    }

    async fn let_go(&mut self, node: usize) {
        self.crash(node).await;
        self.abandon(node).await;
        until("the layout has it", async || self.describe(node).await["abandoned"] == true).await;
        self.settle().await;
    }

    async fn restore_on(&self, nodes: &[usize], backup: &PathBuf) -> Result<(), String> {
        self.restore_for(crate::backup::REPLACE, nodes, backup).await
    }

    async fn restore_for(&self, purpose: Purpose, nodes: &[usize], backup: &PathBuf) -> Result<(), String> {
        let action = Action::Restore { folders: vec![backup.into()], purpose, despite_damage: false };
        let restored = Self::admin_at(nodes.iter().map(|&node| self.address(node)).collect(), action).await;
        restored.map_err(|error| format!("{error:#}"))?;
        for &node in nodes {
            until("it is ready", async || self.get(node, "/ready").await.0 == 200).await;
        }
        Ok(())
    }
}

#[tokio::test]
async fn a_trial_on_a_former_members_machine_leaves_the_live_cluster_and_its_coordinators_alone() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let old = cluster.dir.path().join("old");
    cluster.stop(1).await;
    copy(&cluster.data(1), &old);
    cluster.run(1);
    cluster.settle().await;
    let (backup, trial) = (cluster.back_up().await, [2, cluster.add()]);
    cluster.crash(2).await;
    cluster.start_empty_in_turn(&trial).await;
    let refusal = cluster.restore_on(&trial, &backup).await.unwrap_err();
    assert!(refusal.contains("still runs"), "{refusal}");

    // The settings of the running nodes and coordinators still name the machine.
    cluster.crash_together(&trial).await;
    cluster.abandon(2).await;
    until("the layout has it", async || cluster.describe(2).await["abandoned"] == true).await;
    cluster.settle().await;
    cluster.start_empty_in_turn(&trial).await;
    cluster.restore_on(&trial, &backup).await.unwrap();
    sleep(POLLS).await;
    assert!(!cluster.has_ended(0) && !cluster.has_ended(1));

    // A member that has missed the abandon hears the trial first.
    cluster.crash(1).await;
    copy(&old, &cluster.data(1));
    cluster.cut(0, true);
    cluster.run(1);
    sleep(POLLS).await;
    assert!(!cluster.has_ended(1));
    cluster.cut(0, false);
    writer.store(5).await;
    cluster.check(&[0, 1], &writer.stored).await;
}

#[tokio::test]
async fn a_missed_node_does_not_capture_empty_ones_that_start_in_turn() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let backup = cluster.back_up().await;
    cluster.crash_together(&[0, 1]).await;
    cluster.start_empty_in_turn(&[0, 1]).await;
    cluster.restore_on(&[0, 1], &backup).await.unwrap();
    writer.store(5).await;
    cluster.check(&[0, 1], &writer.stored).await;
}

#[tokio::test]
async fn coordinators_follow_one_restore_after_another_onto_a_minority_of_their_stores() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let (backup, saved) = ([cluster.back_up().await], writer.stored.clone());
    for node in [0, 0, 1] {
        cluster.empty(&[node]).await;
        cluster.restore(&backup).await;
        writer.stored = saved.clone();
        writer.store(5).await;
        cluster.check(&[node], &writer.stored).await;
    }
}

#[tokio::test]
async fn coordinators_follow_a_restore_onto_another_node_whose_clock_is_behind() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let backup = [cluster.back_up().await];
    cluster.stores[0].config.wall_clock.set_error(3600);
    for node in [0, 1] {
        cluster.empty(&[node]).await;
        cluster.restore(&backup).await;
        writer.store(5).await;
        cluster.check(&[node], &std::mem::take(&mut writer.stored)).await;
    }
}

#[tokio::test]
async fn a_member_that_missed_an_abandon_starts_alone_beside_a_trial() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let old = cluster.dir.path().join("old");
    cluster.stop(1).await;
    copy(&cluster.data(1), &old);
    cluster.run(1);
    cluster.settle().await;
    let backup = cluster.back_up().await;
    cluster.let_go(2).await;
    cluster.stop(0).await;
    cluster.crash(1).await;
    cluster.start_empty_in_turn(&[2]).await;
    cluster.restore_on(&[2], &backup).await.unwrap();
    copy(&old, &cluster.data(1));
    cluster.run(1);
    until("it listens", async || cluster.has_ended(1) || cluster.get(1, "/api/v1/cluster").await.0 == 200).await;
    sleep(3 * POLLS).await;
    assert!(!cluster.has_ended(1));
    assert_eq!(cluster.get(1, "/ready").await.0, 503);
    // New coordinators take its stale layout.
    let mut writer = Writer::new(&cluster.addresses()[..2]);
    sleep(POLLS).await;
    cluster.run(0);
    writer.store(5).await;
    cluster.check(&[0, 1], &writer.stored).await;
}

#[tokio::test]
async fn a_coordinator_that_starts_during_an_outage_takes_no_trial_that_its_settings_name() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let backup = cluster.back_up().await;
    cluster.let_go(2).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let memo = writer.memo().await;
    cluster.crash_together(&[0, 1]).await;
    cluster.start_empty_in_turn(&[2]).await;
    cluster.restore_on(&[2], &backup).await.unwrap();

    // A coordinator hears the trial before any agent has linked.
    let mut writer = writer.restarted(&cluster);
    writer.report("host", 1, <_>::default()).await;
    writer.client.recall(memo.clone());
    tokio::time::timeout(crate::harness::PATIENCE, writer.client.until_misled()).await.expect("it must start anew");
    writer = writer.restarted(&cluster);
    writer.client.recall(memo);
    sleep(POLLS).await;
    let seal = writer.seal();
    let (trace, ticket) = (seal.trace, seal.attempt.ticket);
    writer.client.send(StoreRequest::Seal(seal.into()));
    sleep(POLLS).await;
    assert_eq!(writer.client.memo(), None, "agents must keep the live cluster's");
    (0..2).for_each(|node| cluster.run(node));
    writer.collect([(ticket, trace)].into()).await;
    cluster.check(&[0, 1], &writer.stored).await;
}

#[tokio::test]
async fn a_coordinator_with_no_memo_takes_no_trial_that_was_made_beside_the_live_cluster() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let backup = cluster.back_up().await;
    cluster.let_go(2).await;
    cluster.start_empty_in_turn(&[2]).await;
    cluster.restore_on(&[2], &backup).await.unwrap();
    cluster.crash_together(&[0, 1, 2]).await;
    cluster.run(2);
    // The trial's own coordinators name only it.
    let mut writer = Writer::new(&[cluster.address(2)]);
    writer.store(1).await;
    let mut writer = writer.restarted(&cluster);
    let sent = writer.send(5);
    let early = tokio::time::timeout(4 * POLLS, writer.reply()).await;
    assert!(early.is_err(), "it wrote to the trial: {early:?}");
    (0..2).for_each(|node| cluster.run(node));
    writer.collect(sent).await;
    cluster.check(&[0, 1], &writer.stored).await;
}

#[tokio::test]
async fn a_trial_counts_no_time_since_its_backup_although_the_live_cluster_calls_it() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let backup = cluster.back_up().await;
    cluster.crash(2).await;
    cluster.abandon(2).await;
    until("the layout has it", async || cluster.describe(2).await["abandoned"] == true).await;
    cluster.set_clocks(86_400);
    cluster.start_empty_in_turn(&[2]).await;
    // The live nodes' last answers to the empty node stay their last.
    cluster.hold_calls_with(Some(b"Start"));
    let (restored, ()) = tokio::join!(cluster.restore_on(&[2], &backup), async {
        cluster.until_a_call_is_held().await;
        (0..2).for_each(|node| cluster.cut(node, true));
        cluster.hold_calls_with(None);
    });
    restored.unwrap();
    sleep(3 * POLLS).await;
    cluster.check(&[2], &writer.stored).await;
}

#[tokio::test]
async fn a_restore_on_one_node_does_not_wait_for_a_missed_node_that_has_stopped() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let backup = cluster.back_up().await;
    cluster.crash_together(&[0, 1]).await;
    cluster.start_empty_in_turn(&[0]).await;
    cluster.crash(2).await;
    // A node that has called is otherwise awaited for a minute.
    tokio::time::timeout(45 * POLLS, cluster.restore_on(&[0], &backup)).await.expect("it waits").unwrap();
}

#[tokio::test]
async fn a_coordinator_with_no_memo_takes_no_declared_trial_that_was_made_during_an_outage() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let backup = cluster.back_up().await;
    cluster.let_go(2).await;
    cluster.crash_together(&[0, 1]).await;
    cluster.start_empty_in_turn(&[2]).await;
    cluster.restore_for(Purpose { replace: false, trial: true }, &[2], &backup).await.unwrap();
    // The trial's own coordinators name only it.
    let mut writer = Writer::new(&[cluster.address(2)]);
    writer.store(1).await;
    let mut writer = writer.restarted(&cluster);
    let sent = writer.send(5);
    let early = tokio::time::timeout(4 * POLLS, writer.reply()).await;
    assert!(early.is_err(), "it wrote to the trial: {early:?}");
    (0..2).for_each(|node| cluster.run(node));
    writer.collect(sent).await;
    cluster.check(&[0, 1], &writer.stored).await;
}
