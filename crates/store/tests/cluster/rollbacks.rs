//! Rollbacks that no disk shows, and that a running coordinator has outlived.

use std::path::PathBuf;

use crate::harness::{Cluster, copy, until};

async fn snapshot(cluster: &mut Cluster, node: usize) -> PathBuf {
    let snapshot = cluster.dir.path().join(format!("snapshot-{node}"));
    cluster.stop(node).await;
    copy(&cluster.data(node), &snapshot);
    cluster.run(node);
    cluster.settle().await;
    snapshot
}

#[tokio::test]
async fn a_store_whose_volumes_all_go_back_says_that_it_may_have_lost_the_later_traces() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, mut snapshots) = (cluster.writer(), Vec::new());
    writer.store(5).await;
    for node in 0..3 {
        snapshots.push(snapshot(&mut cluster, node).await);
    }
    let before = std::mem::take(&mut writer.stored);
    writer.store_while_polling().await;
    cluster.crash_together(&[0, 1, 2]).await;
    (0..3).for_each(|node| copy(&snapshots[node], &cluster.data(node)));
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.check_maybe_lost(std::mem::replace(&mut writer.stored, before).into_keys()).await;
    writer.store(5).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

/// The abandon lets the node that went back vote at once, as a snapshot of its memory would.
#[tokio::test]
async fn a_voter_that_went_back_and_a_stale_one_elect_no_leader_that_denies_a_commit() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let old = snapshot(&mut cluster, 1).await;
    cluster.cut(2, true);
    until("it is silent", async || cluster.describe(2).await["up"] == false).await;
    writer.store(12).await;
    let seen = std::mem::take(&mut writer.stored);
    writer.store_while_polling().await;
    cluster.crash_together(&[0, 1]).await;
    copy(&old, &cluster.data(1));
    cluster.run(1);
    cluster.cut(2, false);
    until("both answer", async || cluster.get(1, "/api/v1/cluster").await.0 == 200).await;
    cluster.abandon(0).await;
    for (trace, name) in seen {
        // An append that the cut has held may still reach the stale node.
        let read = cluster.read(1, trace, "1").await;
        assert!(read == Ok(vec![name]) || read == Err((404, "maybe_lost".into())), "{read:?}");
    }
    writer.stored.clear();
    writer.store(5).await;
    cluster.check(&[1, 2], &writer.stored).await;
}

impl crate::writer::Writer {
    /// Stores traces in every shard for as long as coordinators need for several polls.
    async fn store_while_polling(&mut self) {
        for _ in 0..5 {
            self.store(12).await;
            tokio::time::sleep(std::time::Duration::from_millis(250)).await;
        }
    }
}
