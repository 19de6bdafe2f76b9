//! Store nodes in zones.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_node::NodeConfig;
use backtrail_store::admin::Action;
use backtrail_store::{Config, Zones};
use serde_json::{Value, json};

use crate::harness::{Cluster, SHARDS, until};
use crate::writer::Writer;

fn impatient(config: &mut Config) {
    config.rebuild_after = Duration::from_secs(2);
}

/// Each letter is a node's zone.
async fn start(zones: &str, settings: fn(&mut Config)) -> Cluster {
    let mut cluster = Cluster::plan(zones.len(), settings);
    let (addresses, names) = (cluster.addresses(), zones.chars().map(String::from));
    let zones: Zones = addresses.iter().cloned().zip(names).collect();
    for (node, address) in addresses.iter().enumerate() {
        cluster.stores[node].config.node.zone = Some(zones[address].clone());
        backtrail_store::bootstrap_in_zones(&cluster.data(node), address, &addresses, &zones, SHARDS).unwrap();
        cluster.run(node);
    }
    cluster.settle().await;
    cluster
}

impl Cluster {
    async fn account(&self) -> Value {
        self.get(self.up()[0], "/api/v1/cluster").await.1
    }

    fn zone_at(&self, address: &Value) -> Option<String> {
        let node = self.addresses().iter().position(|one| one == address)?;
        self.stores[node].config.node.zone.clone()
    }

    fn nodes_in(&self, zone: &str) -> Vec<usize> {
        (0..self.stores.len()).filter(|&node| self.stores[node].config.node.zone.as_deref() == Some(zone)).collect()
    }

    /// Waits until so many groups would stall without each zone.
    async fn await_stalls(&self, expected: &[u64]) {
        until(&format!("the zones would stall {expected:?} groups"), async || {
            let zones = self.account().await["zones"].take();
            zones.as_array().is_some_and(|zones| zones.iter().map(|zone| &zone["groups_stalled"]).eq(expected))
        })
        .await;
    }
}

const GROUPS: u64 = SHARDS as u64 + 1;

#[tokio::test]
async fn the_zone_that_leads_the_fleets_group_is_lost_with_its_disks_and_nothing_else_is() {
    let mut cluster = start("abcabc", impatient).await;
    cluster.await_stalls(&[0; 3]).await;
    assert_eq!(cluster.metric(0, "zone_can_be_lost").await, 3);
    let (mut writer, mut zone) = (cluster.writer(), None);
    writer.store(30).await;
    until("the fleet's group has a leader", async || {
        zone = cluster.zone_at(&cluster.account().await["groups"][SHARDS as usize]["leader"]);
        zone.is_some()
    })
    .await;
    let (zone, places) = (zone.unwrap(), cluster.places().await);
    let lost = cluster.nodes_in(&zone);
    cluster.crash_together(&lost).await;
    lost.iter().for_each(|&node| cluster.wipe(node));
    writer.store(30).await;
    cluster.trigger(cluster.up()[0], 7.into()).await;
    for &node in &lost {
        until("it is given up", async || cluster.describe(node).await["standing"] == "lost").await;
    }
    cluster.check(&cluster.up(), &writer.stored).await;
    for (now, before) in cluster.places().await.iter().zip(&places) {
        assert!(now.iter().all(|node| before.contains(node)), "{now:?} was {before:?}");
    }
    cluster.await_stalls(&["a", "b", "c"].map(|other| if other == zone { 0 } else { GROUPS })).await;

    lost.iter().for_each(|&node| cluster.run(node));
    cluster.await_stalls(&[0; 3]).await;
    cluster.settle().await;
    cluster.crash_together(&cluster.nodes_in(if zone == "a" { "b" } else { "a" })).await;
    writer.store(5).await;
    cluster.check(&lost, &writer.stored).await;
}

#[tokio::test]
async fn a_store_spreads_itself_once_its_nodes_have_zones() {
    let mut cluster = Cluster::start(5, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(30).await;
    assert_eq!(cluster.account().await["zones"], json!([]));
    // The first shard's nodes all get one zone.
    let (crowded, mut others) = (cluster.places().await.swap_remove(0), ["b", "c"].into_iter());
    for node in 0..5 {
        let zone = if crowded.contains(&cluster.address(node).into()) { "a" } else { others.next().unwrap() };
        cluster.stop(node).await;
        cluster.stores[node].config.node.zone = Some(zone.into());
        cluster.run(node);
        until("it is ready", async || cluster.get(node, "/ready").await.0 == 200).await;
    }
    cluster.await_stalls(&[0; 3]).await;
    writer.store(10).await;
    cluster.crash_together(&cluster.nodes_in("a")).await;
    writer.store(10).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn a_lost_node_is_rebuilt_in_its_zone_and_a_zones_last_node_is_not_removed() {
    let mut cluster = start("aabcb", impatient).await;
    let mut writer = cluster.writer();
    writer.store(20).await;
    let refusal = cluster.admin(Action::Remove { address: cluster.address(3) }).await.unwrap_err();
    assert!(refusal.to_string().contains("only two zones"), "{refusal}");
    cluster.crash(0).await;
    until("its neighbour is to hold everything", async || cluster.describe(1).await["replicas"] == GROUPS).await;
    cluster.settle().await;
    cluster.await_stalls(&[0; 3]).await;
    cluster.crash_together(&[2, 3, 4]).await;
    cluster.check(&[1], &writer.stored).await;
}

#[tokio::test]
async fn two_zones_or_a_node_without_one_are_not_called_safe() {
    let mut cluster = start("aab", |_| {}).await;
    cluster.await_stalls(&[GROUPS, 0]).await;
    assert_eq!(cluster.account().await["zones"][0]["groups_at_risk"], GROUPS);
    cluster.stop(0).await;
    cluster.stores[0].config.node.zone = None;
    cluster.run(0);
    until("either zone may hold a majority", async || {
        let zones = cluster.account().await["zones"].take();
        [0, 1].iter().all(|&zone| zones[zone]["groups_at_risk"] == GROUPS && zones[zone]["can_be_lost"] == false)
    })
    .await;
}

#[tokio::test]
async fn no_zone_is_called_safe_to_lose_if_a_node_that_would_be_left_has_no_room_for_errors() {
    let mut cluster = start("abc", |_| {}).await;
    let mut writer = cluster.writer();
    let seal = backtrail_model::Seal { spans: crate::writer::spans("large", 24 << 20), ..writer.seal() };
    writer.commit(seal).await;
    cluster.settle().await;
    let mut used = 0;
    until("the node has counted the pack", async || {
        used = cluster.describe(2).await["disk_used_bytes"].as_u64().unwrap_or(0);
        (24 << 20..32 << 20).contains(&used)
    })
    .await;
    cluster.stop(2).await;
    let capacity = used * 1000 / 945;
    cluster.stores[2].config.max_disk = Some(capacity);
    cluster.run(2);
    until("it keeps up", async || {
        let account = cluster.account().await;
        let node =
            account["stores"].as_array().unwrap().iter().find(|it| it["disk_capacity_bytes"] == capacity).cloned();
        account["missing_replicas"] == 0 && node.is_some_and(|node| node["disk_used_bytes"].as_u64() >= Some(24 << 20))
    })
    .await;
    let zones = cluster.account().await["zones"].take();
    assert!(zones[0]["groups_stalled"] != 0 && zones[1]["groups_stalled"] != 0, "{zones}");
}

/// Three nodes, and coordinators in the zone of the first, which has passed a pack on and was not sent it back.
async fn start_with_gateway() -> (Cluster, Writer) {
    let cluster = start("abc", |_| {}).await;
    let config = NodeConfig { zone: Some("a".into()), ..NodeConfig::default() };
    let mut writer = Writer::with_config(&cluster.addresses(), &config);
    until("a pack is spared", async || {
        writer.store(100).await;
        cluster.metric(0, "spared_bytes_total").await > 0
    })
    .await;
    (cluster, writer)
}

#[tokio::test]
async fn a_follower_is_not_sent_the_packs_that_it_passed_on_and_has_them_all_the_same() {
    let (mut cluster, mut writer) = start_with_gateway().await;
    writer.store(100).await;
    cluster.settle().await;
    assert_eq!(cluster.total("spared_bytes_total").await, cluster.metric(0, "spared_bytes_total").await);
    cluster.check(&[0], &writer.stored).await;
    assert_eq!(cluster.total("repairs_total").await, 0);
    let sent = writer.send(100);
    cluster.crash(0).await;
    writer.collect(sent).await;
    cluster.check(&[1, 2], &writer.stored).await;
}

#[tokio::test]
async fn packs_that_do_not_reach_their_gateway_go_straight_to_their_leader() {
    let (cluster, mut writer) = start_with_gateway().await;
    *cluster.stores[0].faults.holds_pieces_with.lock().unwrap() = Some(b"PassOn".to_vec());
    until("a pack is held", async || {
        writer.store(100).await;
        cluster.stores[0].faults.has_held.load(Relaxed)
    })
    .await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn a_follower_that_has_forgotten_a_pack_is_sent_it_whole() {
    let (cluster, mut writer) = start_with_gateway().await;
    let faults = &cluster.stores[0].faults;
    *faults.holds_pieces_with.lock().unwrap() = Some(b"AppendKept".to_vec());
    until("an append is held", async || {
        writer.store(100).await;
        faults.has_held.load(Relaxed)
    })
    .await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    *faults.holds_pieces_with.lock().unwrap() = None;
    cluster.settle().await;
    cluster.check(&[0], &writer.stored).await;
    assert_eq!(cluster.total("repairs_total").await, 0);
}
