//! A node whose links to the others work only in part.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::harness::{Cluster, SHARDS, until};

/// A leader gives a silent node up after 30 s.
const GONE_AFTER: Duration = Duration::from_secs(33);

async fn fleets_leader(cluster: &Cluster) -> usize {
    let mut leader = None;
    until("the fleet's group has a leader", async || {
        let address = cluster.get(0, "/api/v1/cluster").await.1["groups"][SHARDS as usize]["leader"].take();
        leader = cluster.addresses().iter().position(|one| *one == address);
        leader.is_some()
    })
    .await;
    leader.unwrap()
}

#[tokio::test]
async fn a_leader_takes_no_vote_from_a_node_that_another_voter_hears() {
    let cluster = Cluster::start(3, |_| {}).await;
    let sick = cluster.leader().await;
    // Only the sick node's polls have its address.
    *cluster.stores[(sick + 1) % 3].faults.holds_pieces_with.lock().unwrap() = Some(cluster.address(sick).into());
    tokio::time::sleep(GONE_AFTER).await;
    until("its shard has three voters", async || {
        let voters = cluster.get(sick, "/api/v1/cluster").await.1["groups"][0]["voters"].take();
        voters.as_array().is_some_and(|voters| voters.len() == 3)
    })
    .await;
}

#[tokio::test]
async fn a_leader_that_gets_small_messages_and_no_packs_is_replaced() {
    let cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    cluster.stores[(fleets_leader(&cluster).await + 1) % 3].faults.holds_packs.store(true, Relaxed);
    writer.store(40).await;
}
