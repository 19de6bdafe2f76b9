//! Founding a cluster, and nodes that come and go.

use std::time::Duration;

use backtrail_store::admin::Action;

use crate::harness::{Cluster, SHARDS, files, until};

async fn replicas_on(cluster: &Cluster, node: usize) -> u64 {
    let stores = cluster.get(node, "/api/v1/cluster").await.1["stores"].clone();
    let own = stores.as_array().into_iter().flatten().find(|store| store["address"] == cluster.address(node));
    own.and_then(|store| store["replicas"].as_u64()).unwrap_or(0)
}

#[tokio::test]
async fn empty_nodes_wait_to_be_bootstrapped_and_only_once() {
    let mut cluster = Cluster::plan(3, |_| {});
    (0..3).for_each(|node| cluster.run(node));
    for node in 0..3 {
        until("it says that it has no cluster", async || {
            cluster.read(node, 1.into(), "1").await == Err((503, "".into()))
        })
        .await;
    }
    let mut writer = cluster.writer();
    for _ in 0..2 {
        cluster.admin(Action::Bootstrap { shards: SHARDS }).await.unwrap();
        writer.store(10).await;
    }
    cluster.settle().await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn one_node_grows_to_four_and_is_then_removed_under_load() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    assert!(cluster.admin(Action::Remove { address: cluster.address(0) }).await.is_err());
    for _ in 0..3 {
        let node = cluster.add();
        cluster.run(node);
        writer.store(5).await;
    }
    cluster.settle().await;
    let mut removing = std::pin::pin!(cluster.admin(Action::Remove { address: cluster.address(0) }));
    while futures::poll!(&mut removing).map(Result::unwrap).is_pending() {
        writer.store(1).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let has_log = || files(&cluster.data(0)).iter().any(|file| file.extension().is_some_and(|it| it == "log"));
    until("its replicas are erased", async || !has_log()).await;
    writer.store(5).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn a_lost_nodes_replicas_are_rebuilt_on_the_others_without_an_operator() {
    let mut cluster = Cluster::start(4, |config| config.rebuild_after = Duration::from_secs(2)).await;
    let mut writer = cluster.writer();
    writer.store(20).await;
    cluster.crash(3).await;
    until("node 0 is to hold everything", async || replicas_on(&cluster, 0).await == u64::from(SHARDS) + 1).await;
    writer.store(5).await;
    cluster.settle().await;
    until("nothing is missing", async || cluster.metric(0, "missing_replicas").await == 0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.check(&[0], &writer.stored).await;
}
