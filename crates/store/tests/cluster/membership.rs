//! Founding a cluster, and nodes that come and go.

use std::time::{Duration, Instant};

use backtrail_store::admin::Action;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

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
            cluster.try_read(node, 1.into()).await == Err((503, "".into()))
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

/// Another way to the node, on which a request that names it, as only a bootstrap does, is held for a few status polls.
async fn slow_way_to(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let way = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut from_near, mut to_near) = listener.accept().await.unwrap().0.into_split();
        let (mut from_far, mut to_far) = TcpStream::connect(&address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_far, &mut to_near).await });
        let mut bytes = Vec::with_capacity(4096);
        while from_near.read_buf(&mut bytes).await.is_ok_and(|len| len > 0) {
            if String::from_utf8_lossy(&bytes).contains(&address) {
                sleep(Duration::from_millis(700)).await;
            }
            to_far.write_all(&bytes).await.ok();
            bytes.clear();
        }
    });
    way
}

/// One shard lies wholly on the three nodes whose requests are late.
#[tokio::test]
async fn founders_whose_bootstrap_requests_are_late_still_found_their_shards() {
    let mut cluster = Cluster::plan(4, |_| {});
    (0..4).for_each(|node| cluster.run(node));
    let mut ways = cluster.addresses();
    for (node, way) in ways.iter_mut().enumerate() {
        until("it listens", async || cluster.get(node, "/ready").await.0 == 503).await;
        if node > 0 {
            *way = slow_way_to(way.clone()).await;
        }
    }
    Cluster::admin_at(ways, Action::Bootstrap { shards: 4 }).await.unwrap();
    cluster.settle().await;
    let mut writer = cluster.writer();
    writer.store(20).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn no_replica_moves_when_nodes_come_back_one_by_one_from_an_outage_of_all() {
    let cluster = Cluster::start(4, |config| config.rebuild_after = Duration::from_secs(3)).await;
    // The fleet's leader may give a node up once it has led for 5 s, so a round that took longer shows nothing.
    until("a round is quick enough to judge", async || {
        (0..4).for_each(|node| cluster.cut(node, true));
        sleep(Duration::from_secs(4)).await;
        let before = cluster.places().await;
        let keeps_layout = |node: &usize| before[SHARDS as usize].contains(&cluster.address(*node).into());
        let (first, last): (Vec<_>, Vec<_>) = (0..4).partition(keeps_layout);
        let healed = Instant::now();
        first.iter().for_each(|&node| cluster.cut(node, false));
        cluster.answer(first[0], "/api/v1/fleet").await;
        sleep(Duration::from_secs(1)).await;
        let after = cluster.places().await;
        let is_in_time = healed.elapsed() < Duration::from_secs(5);
        assert!(after == before || !is_in_time, "{before:?} became {after:?}");
        last.iter().for_each(|&node| cluster.cut(node, false));
        cluster.settle().await;
        is_in_time
    })
    .await;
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
        if node == 1 {
            cluster.introduce_all_to(0).await;
        }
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
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.check(&[0], &writer.stored).await;
}
