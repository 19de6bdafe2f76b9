//! Disks that fill up.

use std::collections::BTreeMap;
use std::time::Duration;

use backtrail_model::{Class, RefusalReason, Seal};
use backtrail_store::admin::Action;
use backtrail_wire::store::{SealResult, StoreRequest};

use crate::harness::{Cluster, SHARDS, until};
use crate::writer::{Writer, spans};

/// Stores a slow trace in each shard at once. Slow traces are the first that a lack of room refuses.
async fn store_slow_traces(writer: &mut Writer, shards: u32, bytes: u64) {
    let mut sent = BTreeMap::new();
    for shard in 0..shards {
        let seal = std::iter::repeat_with(|| writer.seal()).find(|seal| seal.trace.shard(shards) == shard).unwrap();
        sent.insert(seal.attempt.ticket, seal.trace);
        let spans = spans(&seal.attempt.ticket.0.to_string(), bytes as usize);
        writer.client.send(StoreRequest::Seal(Seal { class: Class::Slow, spans, ..seal }.into()));
    }
    writer.collect(sent).await;
}

async fn restart_with_disk(cluster: &mut Cluster, node: usize, bytes: Option<u64>) {
    cluster.stop(node).await;
    cluster.stores[node].config.max_disk = bytes;
    cluster.run(node);
}

#[tokio::test]
async fn one_full_node_of_three_refuses_nothing_and_catches_up_when_it_has_room() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    restart_with_disk(&mut cluster, 2, Some(1 << 20)).await;
    cluster.settle().await;
    let mut writer = cluster.writer();
    for _ in 0..10 {
        store_slow_traces(&mut writer, SHARDS, 100_000).await;
    }
    until("the full node is left behind", async || cluster.metric(0, "missing_replicas").await >= 3).await;
    until("it leads nothing", async || cluster.describe(2).await["leads"] == 0).await;
    assert!(cluster.metric(2, "disk_used_bytes").await < 3 << 19, "it went on taking packs");
    cluster.check_at_once(&[2], &writer.stored).await;

    restart_with_disk(&mut cluster, 2, None).await;
    cluster.settle().await;
    cluster.crash(0).await;
    cluster.crash(1).await;
    cluster.check_at_once(&[2], &writer.stored).await;
}

/// The layout gives a shard no second replica on a node that is silent or opening a log, as on one that has no room.
#[tokio::test]
async fn a_shard_with_one_copy_refuses_only_while_the_other_node_is_known_to_be_full() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let second = cluster.add();
    cluster.stores[second].config.max_disk = Some(1);
    cluster.run(second);
    cluster.introduce_all_to(0).await;
    until("it is a member", async || cluster.get(second, "/ready").await.0 == 200).await;
    let mut writer = cluster.writer();
    let seal = writer.seal();
    assert_eq!(writer.commit(seal).await, SealResult::Refused(RefusalReason::StoreFull));

    cluster.crash(second).await;
    until("its silence is noticed", async || cluster.describe(second).await["up"] == false).await;
    let sent = writer.send(5);
    let early = tokio::time::timeout(Duration::from_secs(1), writer.reply()).await;
    assert!(early.is_err(), "{early:?}");
    cluster.stores[second].config.max_disk = None;
    cluster.run(second);
    writer.collect(sent).await;
}

const DISK: u64 = 8 << 20;

/// Four nodes that each hold three of four shards, and that the last would take past 80%.
///
/// On a busy machine a node may lag meanwhile. Its packs then go to other shards, and the cluster is made anew.
async fn evenly_filled() -> (Cluster, Writer) {
    for _ in 0..10 {
        let mut cluster = Cluster::plan(4, |config| config.max_disk = Some(DISK));
        cluster.found(4).await;
        let mut writer = cluster.writer();
        store_slow_traces(&mut writer, 4, DISK * 21 / 100).await;
        cluster.settle().await;
        if cluster.total("placed_bytes_total").await == 0 {
            return (cluster, writer);
        }
    }
    panic!("each of ten clusters took a node for slow");
}

#[tokio::test]
async fn a_rebuild_or_a_removal_never_takes_the_room_for_slow_traces() {
    let (mut cluster, mut writer) = evenly_filled().await;
    for node in 0..4 {
        until("it is 62% full", async || cluster.metric(node, "disk_used_bytes").await > DISK * 62 / 100).await;
    }
    let refusal = cluster.admin(Action::Remove { address: cluster.address(3) }).await.unwrap_err();
    assert!(refusal.to_string().contains("no room"), "{refusal}");

    for node in 0..4 {
        cluster.stop(node).await;
        cluster.stores[node].config.rebuild_after = Duration::from_secs(1);
    }
    (0..4).for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.crash(3).await;
    until("the node is given up", async || cluster.describe(3).await["standing"] == "lost").await;
    // The fleet's group is small enough to move, which it does once the leader has heard of a disk with room.
    until("it keeps only shards", async || cluster.describe(3).await["replicas"] != 4).await;
    assert_eq!(cluster.describe(3).await["replicas"], 3, "its shards wait for room");
    store_slow_traces(&mut writer, 4, 50_000).await;

    let added = cluster.add();
    cluster.run(added);
    until("the new node takes them", async || cluster.describe(3).await["replicas"] == 0).await;
    cluster.settle().await;
    cluster.check_at_once(&[added], &writer.stored).await;
}

/// What the first node counts as used beyond its files.
async fn unwritten_bytes(cluster: &Cluster) -> u64 {
    let used = cluster.metric(0, "disk_used_bytes").await;
    let files = crate::harness::files(&cluster.data(0));
    used.saturating_sub(files.iter().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum())
}

/// The search index writes a shard's rows only when they fill a segment, long after their traces were admitted.
#[tokio::test]
async fn search_rows_count_as_used_before_they_are_written() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    writer.store(5000).await;
    cluster.answer(0, "/api/v1/traces?limit=1").await;
    until("they are counted", async || unwritten_bytes(&cluster).await > 5000 * 40).await;
}

#[tokio::test]
async fn search_rows_stop_counting_once_their_traces_are_deleted() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    writer.store(5000).await;
    until("they are counted", async || unwritten_bytes(&cluster).await > 5000 * 40).await;
    // A start closes the segment.
    cluster.stop(0).await;
    cluster.run(0);
    cluster.answer(0, "/api/v1/traces?limit=1").await;
    cluster.set_clocks(2 * 3600);
    let is_deleted =
        async || cluster.logs(0, 0).iter().filter_map(|log| log.metadata().ok()).all(|it| it.len() < 500_000);
    until("the traces are deleted", is_deleted).await;
    until("their rows are gone", async || unwritten_bytes(&cluster).await < 5000 * 10).await;
}

#[tokio::test]
async fn a_pack_that_would_pass_the_capacity_is_refused() {
    let mut cluster = Cluster::plan(1, |config| config.max_disk = Some(4 << 20));
    cluster.found(1).await;
    let mut writer = cluster.writer();
    for (name, result) in [("fits", SealResult::Committed), ("passes", SealResult::Refused(RefusalReason::StoreFull))] {
        let seal = Seal { spans: spans(name, 2_200_000), ..writer.seal() };
        assert_eq!(writer.commit(seal).await, result);
    }
    writer.store(3).await;
}

#[tokio::test]
async fn a_node_with_a_smaller_disk_than_the_others_takes_no_pack_that_passes_its_capacity() {
    let mut cluster = Cluster::plan(3, |_| {});
    cluster.stores[2].config.max_disk = Some(2 << 20);
    cluster.found(1).await;
    store_slow_traces(&mut cluster.writer(), 1, 3 << 20).await;
    until("it has the pack, or has lost its vote", async || {
        let used = cluster.metric(2, "disk_used_bytes").await;
        assert!(used <= 2 << 20, "a small disk has passed its capacity");
        cluster.voters().await[0] == 2
            && cluster.describe(2).await["admits"].is_null()
            && cluster.metric(2, "disk_used_bytes").await <= 2 << 20
    })
    .await;
}
