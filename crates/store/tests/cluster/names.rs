//! A node's name can lead to another node for a while, as when a pod gets a peer's old IP.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::timeout;

use crate::harness::{Cluster, until};
use crate::relay::relay;
use crate::writer::Writer;

#[tokio::test]
async fn a_node_that_answers_at_a_stopped_peers_address_does_not_count_as_two() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    cluster.stop(2).await;
    let (faults, (_open, cut)) = (cluster.stores[2].faults.clone(), tokio::sync::watch::channel(false));
    *faults.leads_to.lock().unwrap() = Some(cluster.stores[1].config.listen);
    tokio::spawn(relay(cluster.address(2).parse().unwrap(), cluster.stores[2].config.listen, cut, faults.clone()));
    until("each caller has dialled it", async || faults.misled.load(Relaxed) >= 3).await;
    cluster.await_voters(2).await;
    writer.store(5).await;
    assert_eq!(cluster.describe(2).await["up"], false);

    cluster.crash(0).await;
    let seal = writer.seal();
    assert!(timeout(Duration::from_secs(3), writer.commit(seal)).await.is_err(), "one disk acknowledged a trace");
}

#[tokio::test]
async fn nodes_that_restart_on_each_others_addresses_wait_and_go_on_once_the_names_are_right() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    cluster.crash_together(&[0, 1, 2]).await;
    let faults: Vec<_> = cluster.stores.iter().map(|store| store.faults.clone()).collect();
    for (node, faults) in faults.iter().enumerate() {
        *faults.leads_to.lock().unwrap() = Some(cluster.stores[(node + 1) % 3].config.listen);
        cluster.run(node);
    }
    let has_exited = || (0..3).any(|node| cluster.has_ended(node));
    until("each was dialled often", async || has_exited() || faults.iter().all(|it| it.misled.load(Relaxed) >= 12))
        .await;
    assert!(!has_exited());

    // The connections that were misled stay open, as they do when DNS changes.
    faults.iter().for_each(|faults| *faults.leads_to.lock().unwrap() = None);
    cluster.settle().await;
    writer.store(10).await;
    cluster.check_at_once(&cluster.up(), &writer.stored).await;
}

/// Until a coordinator has reached both addresses, it takes each for a node that may hold later traces.
#[tokio::test]
async fn a_lone_node_that_restarts_does_not_wait_for_another_name_of_its_own() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    cluster.stop(0).await;
    let mut writer = Writer::new(&[cluster.address(0), cluster.stores[0].config.listen.to_string()]);
    cluster.run(0);
    writer.store(5).await;
    assert_eq!(cluster.read(0, 999.into(), "1").await, Err((404, "unknown".into())));
}
