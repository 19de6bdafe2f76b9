//! Folders, nodes and settings that are not the cluster's own cost it no trace.

use std::time::Duration;

use backtrail_store::admin::Action;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, SHARDS, copy, until};

async fn stop_all(cluster: &mut Cluster) {
    for node in cluster.up() {
        cluster.crash(node).await;
    }
}

/// Empties every node, and makes a new cluster at the same addresses.
async fn found_anew(cluster: &mut Cluster, shards: u32) {
    stop_all(cluster).await;
    (0..cluster.stores.len()).for_each(|node| cluster.wipe(node));
    cluster.found(shards).await;
}

#[tokio::test]
async fn a_folder_of_an_earlier_cluster_at_the_same_addresses_is_not_heard() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, earlier) = (cluster.writer(), cluster.dir.path().join("earlier"));
    // Restarts give the earlier cluster the higher terms.
    for _ in 0..2 {
        stop_all(&mut cluster).await;
        (0..3).for_each(|node| cluster.run(node));
        writer.store(10).await;
    }
    cluster.stop(2).await;
    copy(&cluster.data(2), &earlier);
    found_anew(&mut cluster, SHARDS).await;
    // The same writer follows the store that was made anew.
    let foreign = std::mem::take(&mut writer.stored);
    writer.store(20).await;

    cluster.stop(2).await;
    copy(&earlier, &cluster.data(2));
    cluster.run(2);
    until("it serves its API", async || cluster.get(2, "/api/v1/cluster").await.0 == 200).await;
    cluster.await_voters(2).await;
    writer.store(5).await;
    cluster.check_at_once(&[0, 1], &writer.stored).await;
    for &trace in foreign.keys() {
        assert_eq!(cluster.read(0, trace, "1").await, Err((404, "unknown".into())));
    }
    assert_eq!(cluster.get(2, "/ready").await.0, 503);
}

#[tokio::test]
async fn an_emptied_node_that_is_bootstrapped_alone_stays_apart_from_its_former_cluster() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(20).await;
    cluster.settle().await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    cluster.wipe(0);
    cluster.stores[0].config.peers.clear();
    cluster.run(0);
    until("it is bootstrapped", async || cluster.admin(Action::Bootstrap { shards: SHARDS }).await.is_ok()).await;
    cluster.settle().await;
    (1..3).for_each(|node| cluster.run(node));
    until("the others have tried it", async || cluster.get(1, "/api/v1/cluster").await.1["stores"][0].is_object())
        .await;
    cluster.check(&[1, 2], &writer.stored).await;
    let id = async |node| cluster.get(node, "/api/v1/cluster").await.1["id"].clone();
    assert_ne!(id(0).await, id(1).await);

    cluster.stop(0).await;
    cluster.wipe(0);
    cluster.run(0);
    cluster.settle().await;
    cluster.check_at_once(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn a_client_learns_that_the_store_was_made_anew_with_other_shards_and_misplaces_no_trace() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let mut resharded = std::pin::pin!(writer.client.until_resharded());
    writer.store(5).await;
    assert!(futures::poll!(&mut resharded).is_pending());
    found_anew(&mut cluster, SHARDS + 2).await;
    timeout(PATIENCE, resharded).await.unwrap();

    let is_moved = |seal: &backtrail_model::Seal| seal.trace.shard(SHARDS) != seal.trace.shard(SHARDS + 2);
    let seal = std::iter::repeat_with(|| writer.seal()).find(is_moved).unwrap();
    assert!(timeout(Duration::from_secs(2), writer.commit(seal)).await.is_err(), "the wrong shard took it");
}

#[tokio::test]
async fn abandoned_nodes_that_start_on_their_old_folders_are_refused() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    cluster.crash(0).await;
    until("node 0 has lost its vote", async || cluster.voters().await == [2; SHARDS as usize + 1]).await;
    // The two reach terms and entries that node 0 never hears of.
    for _ in 0..2 {
        stop_all(&mut cluster).await;
        (1..3).for_each(|node| cluster.run(node));
        writer.store(5).await;
    }
    stop_all(&mut cluster).await;
    writer.stored.clear();
    cluster.run(0);
    for gone in [1, 2] {
        cluster.abandon(gone).await;
    }
    writer.store(20).await;
    for gone in [1, 2] {
        cluster.run(gone);
    }
    for gone in [1, 2] {
        assert!(cluster.refusal(gone).await.contains("empty"));
    }
    writer.store(5).await;
    cluster.check_at_once(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_second_process_with_a_nodes_address_stops() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, twin) = (cluster.writer(), cluster.add());
    cluster.stores[twin].config.advertise = Some(cluster.address(0));
    let ended = timeout(PATIENCE, backtrail_store::run(cluster.stores[twin].config.clone(), <_>::default())).await;
    assert!(ended.unwrap().unwrap_err().to_string().contains("another store node answers at"));
    writer.store(10).await;
}

#[tokio::test]
async fn logs_whose_owner_is_not_on_record_are_refused() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    cluster.stop(0).await;
    std::fs::write(cluster.data(0).join("cluster"), [0; 512]).unwrap();
    cluster.run(0);
    cluster.settle().await;
    cluster.stop(0).await;
    let files = ["cluster", "cluster-copy"].map(|file| cluster.data(0).join(file));
    for file in &files {
        std::fs::remove_file(file).unwrap();
        // Reading its first byte gives EIO, which says nothing about the folder.
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    }
    cluster.run(0);
    let reason = cluster.refusal(0).await;
    assert!(reason.contains("check the disk") && !reason.contains("empty"), "{reason}");
    files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    cluster.run(0);
    assert!(cluster.refusal(0).await.contains("may be another cluster's"));
}

#[tokio::test]
async fn nodes_that_are_given_no_retention_keep_the_clusters() {
    const MONTH: Duration = Duration::from_secs(30 * 86_400);
    let mut cluster = Cluster::start(1, |config| config.retention = None).await;
    let kept = async |cluster: &Cluster, node| {
        Duration::from_secs(cluster.answer(node, "/api/v1/cluster").await.1["retention_seconds"].as_u64().unwrap())
    };
    assert_eq!(kept(&cluster, 0).await, Duration::from_secs(72 * 3600));
    cluster.stop(0).await;
    (0..2).for_each(|_| _ = cluster.add());
    (cluster.stores[0].config.retention, cluster.stores[0].config.peers) = (Some(MONTH.into()), cluster.addresses());
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    assert_eq!(kept(&cluster, 1).await, MONTH);

    for given in [None, Some(Duration::from_secs(1))] {
        stop_all(&mut cluster).await;
        cluster.stores[0].config.retention = given.map(Into::into);
        (0..3).for_each(|node| cluster.run(node));
        cluster.settle().await;
        assert_eq!(kept(&cluster, 0).await, MONTH, "one node was given {given:?}");
    }

    // A majority shortens it, also for the node that has no setting.
    stop_all(&mut cluster).await;
    (0..2).for_each(|node| cluster.stores[node].config.retention = Some((MONTH / 2).into()));
    (0..3).for_each(|node| cluster.run(node));
    let told = async || cluster.get(2, "/api/v1/cluster").await.1["stores"].take();
    let has_shorter = |store: &serde_json::Value| store["retention_seconds"] == (MONTH / 2).as_secs();
    until("all agree", async || told().await.as_array().is_some_and(|stores| stores.iter().all(has_shorter))).await;
}

/// A founder's folder has no name until it hears of one, like a folder of 0.4.0.
#[tokio::test]
async fn a_member_that_is_away_while_the_cluster_is_named_joins_on_its_own_folder() {
    let mut cluster = Cluster::plan(4, |config| config.rebuild_after = Duration::from_secs(1));
    for node in 0..4 {
        backtrail_store::bootstrap(&cluster.data(node), &cluster.address(node), &cluster.addresses(), SHARDS).unwrap();
    }
    let late = (0..4).find(|&node| !cluster.data(node).join(format!("group-{SHARDS}")).exists()).unwrap();
    (0..4).filter(|&node| node != late).for_each(|node| cluster.run(node));
    until("it serves its API", async || cluster.get(cluster.up()[0], "/api/v1/cluster").await.0 == 200).await;
    until("its places are taken", async || cluster.describe(late).await["replicas"] == 0).await;
    // The others plan the layout eight times in this time.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.run(late);
    cluster.settle().await;
    cluster.writer().store(20).await;
}

#[tokio::test]
async fn abandoned_nodes_that_start_with_a_member_that_missed_the_abandon_do_not_pass_for_a_restored_store() {
    let mut cluster = Cluster::plan(5, |_| {});
    cluster.found(1).await;
    let fleet = cluster.places().await.remove(1);
    let (voters, others): (Vec<_>, Vec<_>) = (0..5).partition(|&node| fleet.contains(&cluster.address(node).into()));
    let (&[survivor, b, c], &[missed, other]) = (&voters[..], &others[..]) else { panic!() };
    cluster.crash(survivor).await;
    until("it has lost its vote", async || cluster.voters().await[1] == 2).await;
    for node in [b, c, missed] {
        cluster.crash(node).await;
    }
    // The abandon takes effect only once every member has been heard. This one saves nothing of it.
    let (draft, before) = (cluster.data(missed).join("cluster.new"), cluster.dir.path().join("before"));
    copy(&cluster.data(missed), &before);
    std::fs::remove_file(&draft).ok();
    std::fs::create_dir(&draft).unwrap();
    cluster.stores[missed].config.max_disk = Some(1);
    [survivor, missed].into_iter().for_each(|node| cluster.run(node));
    for gone in [b, c] {
        cluster.abandon(gone).await;
    }
    let has_no_place =
        async || cluster.get(other, "/api/v1/cluster").await.1["stores"].to_string().matches("lost").count() == 2;
    until("the layout has the abandon", has_no_place).await;
    for node in [missed, survivor, other] {
        cluster.stop(node).await;
    }
    copy(&before, &cluster.data(missed));
    cluster.stores[missed].config.max_disk = None;
    cluster.set_clocks(60);
    [b, c, missed].into_iter().for_each(|node| cluster.run(node));
    until("they have a leader", async || cluster.get(missed, "/api/v1/fleet").await.0 == 200).await;
    // The layout of their new generation spreads in this time.
    tokio::time::sleep(Duration::from_secs(2)).await;
    [survivor, other].into_iter().for_each(|node| cluster.run(node));
    for gone in [b, c] {
        assert!(cluster.refusal(gone).await.contains("empty"));
    }
    until("the survivor serves", async || cluster.get(survivor, "/api/v1/fleet").await.0 == 200).await;
}

#[tokio::test]
async fn an_empty_node_casts_no_vote_for_the_default_retention() {
    const MONTH: Duration = Duration::from_secs(30 * 86_400);
    let mut cluster = Cluster::start(3, |config| config.retention = Some(MONTH.into())).await;
    stop_all(&mut cluster).await;
    for (node, given) in [None, Some(Duration::from_secs(3600)), None].into_iter().enumerate() {
        cluster.stores[node].config.retention = given.map(Into::into);
        cluster.run(node);
    }
    cluster.settle().await;
    cluster.stop(2).await;
    cluster.wipe(2);
    // It stays empty, since it waits for a node that never starts.
    let absent = cluster.add();
    cluster.stores[2].config.peers = vec![cluster.address(absent)];
    cluster.run(2);
    until("it answers", async || cluster.describe(2).await["retention_seconds"] == 72 * 3600).await;
    assert_eq!(cluster.answer(0, "/api/v1/cluster").await.1["retention_seconds"], MONTH.as_secs());
}
