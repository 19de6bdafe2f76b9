//! A node that is killed beside a silent one goes on by its receipts, and only if its disk has all that they name.

use futures::future::join_all;

use crate::harness::{Cluster, SHARDS, copy, until};
use crate::writer::Writer;

/// Cuts a node off, until node 1 has noticed and the others have gone on without it.
async fn silence(cluster: &Cluster, writer: &mut Writer, node: usize) {
    cluster.cut(node, true);
    until("its silence is noticed", async || {
        let stores = cluster.get(1, "/api/v1/cluster").await.1["stores"].take();
        stores.as_array().unwrap().iter().all(|it| it["up"] == (it["address"] != cluster.address(node)))
    })
    .await;
    writer.store(10).await;
}

#[tokio::test]
async fn a_node_that_is_killed_beside_a_silent_one_does_not_stall_writes() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    silence(&cluster, &mut writer, 2).await;
    cluster.crash(1).await;
    cluster.run(1);
    let stored = tokio::time::timeout(std::time::Duration::from_secs(10), writer.store(10)).await;
    assert!(stored.is_ok(), "writes have stalled");
    cluster.check(&[0, 1], &writer.stored).await;
    cluster.cut(2, false);
    cluster.settle().await;
    cluster.check(&[2], &writer.stored).await;
}

/// Of three nodes, the killed one has two witnesses, and the coordinators break the tie. Node 0's short silence makes node 2
/// the one that it heard last.
#[tokio::test]
async fn one_of_three_nodes_that_is_killed_just_as_another_falls_silent_does_not_stall_writes() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    silence_briefly(&cluster, &mut writer, 0).await;
    cluster.cut(2, true);
    cluster.crash(1).await;
    cluster.cut(0, false);
    cluster.run(1);
    let stored = tokio::time::timeout(std::time::Duration::from_secs(10), writer.store(10)).await;
    assert!(stored.is_ok(), "writes have stalled");
    cluster.check(&[0, 1], &writer.stored).await;
}

/// As [`silence`], and the node is still a witness of node 1. A round in which the machine stalls is done again.
async fn silence_briefly(cluster: &Cluster, writer: &mut Writer, node: usize) {
    until("the silence is short", async || {
        let began = std::time::Instant::now();
        silence(cluster, writer, node).await;
        let is_short = began.elapsed().as_millis() < 3500;
        if !is_short {
            cluster.cut(node, false);
            cluster.settle().await;
        }
        is_short
    })
    .await;
}

/// Whichever node falls silent, two of the killed one's three witnesses are left. The killed one and the silent one each lead a group.
#[tokio::test]
async fn one_of_four_nodes_that_is_killed_just_as_another_falls_silent_does_not_stall_writes() {
    let mut cluster = Cluster::start(4, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    cluster.cut(2, true);
    cluster.crash(1).await;
    cluster.run(1);
    let stored = tokio::time::timeout(std::time::Duration::from_secs(10), writer.store(10)).await;
    assert!(stored.is_ok(), "writes have stalled");
    cluster.check(&[0, 1, 3], &writer.stored).await;
}

#[tokio::test]
async fn a_disk_that_lacks_what_its_receipt_names_waits_for_the_silent_node() {
    check_old_logs_wait_for_the_silent_node(Rollback::Disk).await;
}

/// Its receipts and its boot clock go back with its disk, so only the other nodes can tell how long ago that was.
#[tokio::test]
async fn a_machine_that_goes_back_to_a_snapshot_with_its_memory_waits_for_the_silent_node() {
    check_old_logs_wait_for_the_silent_node(Rollback::UnheardMachine).await;
}

/// The same files are left if the node runs on another machine for a moment, and returns to its first.
#[tokio::test]
async fn a_machine_that_goes_back_within_a_minute_waits_for_the_silent_node() {
    check_old_logs_wait_for_the_silent_node(Rollback::Machine).await;
}

/// The node went on by its receipt with one voter, and must not do so again with the other.
#[tokio::test]
async fn a_machine_that_goes_back_within_a_minute_waits_although_no_live_node_has_heard_it_since() {
    check_old_logs_wait_for_the_silent_node(Rollback::MachineThatOnlyOneHeard).await;
}

/// The node went on by its receipt with one voter and the coordinators. Those that have replaced them never heard of that.
#[tokio::test]
async fn a_machine_that_goes_back_within_a_minute_waits_although_no_live_node_or_coordinator_has_heard_it_since() {
    check_old_logs_wait_for_the_silent_node(Rollback::MachineWhoseCoordinatorsRestart).await;
}

#[derive(PartialEq)]
enum Rollback {
    Disk,
    Machine,
    /// Two minutes pass, and no node can name a process that the snapshot does not know.
    UnheardMachine,
    /// Node 0 is cut off for all the time that the snapshot undoes.
    MachineThatOnlyOneHeard,
    /// The same, and the coordinators have restarted since.
    MachineWhoseCoordinatorsRestart,
}

/// Only nodes 1 and 2 have the newest traces. Node 1's logs are rolled back, with no sign of that in its folder.
async fn check_old_logs_wait_for_the_silent_node(rollback: Rollback) {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    let only_one_hears =
        matches!(rollback, Rollback::MachineThatOnlyOneHeard | Rollback::MachineWhoseCoordinatorsRestart);
    if only_one_hears {
        silence(&cluster, &mut writer, 0).await;
        cluster.crash(1).await;
    } else {
        cluster.stop(1).await;
    }
    let [old, old_memory] = ["old", "old-memory"].map(|name| cluster.dir.path().join(name));
    let memory = cluster.stores[1].config.run_dir.clone();
    copy(&cluster.data(1), &old);
    copy(&memory, &old_memory);
    cluster.run(1);
    if !only_one_hears {
        cluster.settle().await;
        cluster.cut(0, true);
    }
    writer.store(30).await;
    cluster.crash_together(&[1, 2]).await;
    for group in (0..SHARDS).map(|shard| format!("group-{shard}")) {
        copy(&old.join(&group), &cluster.data(1).join(&group));
    }
    if rollback == Rollback::UnheardMachine {
        let mut names = memory.read_dir().unwrap().map(|file| file.unwrap().file_name());
        let lineages = names.find(|name| name.to_str().unwrap().ends_with("-lineages")).unwrap();
        std::fs::copy(memory.join(&lineages), old_memory.join(&lineages)).unwrap();
        [0, 2].into_iter().for_each(|node| cluster.stores[node].config.wall_clock.set_skipped(120));
    }
    if rollback == Rollback::MachineWhoseCoordinatorsRestart {
        let stored = std::mem::take(&mut writer.stored);
        writer = writer.restarted(&cluster);
        writer.stored = stored;
    }
    if rollback != Rollback::Disk {
        copy(&old_memory, &memory);
    }
    cluster.cut(0, false);
    cluster.run(1);
    let waiting = async || cluster.describe(1).await["waiting"].as_u64();
    until("its replicas are open", async || waiting().await >= Some(SHARDS.into())).await;
    // No shard has a quorum, so each of these waits for longer than a receipt and an election would take.
    let reads = join_all(writer.stored.keys().map(|&trace| cluster.try_read(0, trace))).await;
    assert!(reads.iter().all(|read| matches!(read, Ok(_) | Err((503, _)))), "{reads:?}");
    let groups = cluster.voters().await;
    assert_eq!(groups[..SHARDS as usize], [0; SHARDS as usize], "a shard has a leader");
    cluster.run(2);
    cluster.check(&[0, 1, 2], &writer.stored).await;
}

#[tokio::test]
async fn a_node_whose_machine_is_restored_from_a_snapshot_hears_every_voter_before_it_takes_part() {
    let mut cluster = Cluster::plan(3, |_| {});
    let device = std::fs::File::create(&cluster.stores[1].config.vmclock).unwrap();
    let set =
        |offset, word: u64| std::os::unix::fs::FileExt::write_all_at(&device, &word.to_le_bytes(), offset).unwrap();
    let (flags, generation) = (24, 104);
    set(flags, 1 << 8);
    set(generation, 1);
    cluster.found(SHARDS).await;
    let mut writer = cluster.writer();
    silence(&cluster, &mut writer, 2).await;
    set(generation, 2);
    let sent = writer.send(3);
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.crash(1).await;
            cluster.run(1);
        }
        let early = tokio::time::timeout(std::time::Duration::from_secs(4), writer.reply()).await;
        assert!(early.is_err(), "it took part: {early:?}");
    }
    cluster.cut(2, false);
    writer.collect(sent).await;
    cluster.check(&[0, 1, 2], &writer.stored).await;
}
