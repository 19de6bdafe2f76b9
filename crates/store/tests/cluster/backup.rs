//! `backtrail stores backup` and `backtrail stores restore`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_model::{Seal, TraceId};
use backtrail_store::admin::{Action, Purpose};
use backtrail_wire::store::{SealResult, StoreRequest};

use crate::harness::{Cluster, SHARDS, copy, files, until};
use crate::relay::has_pack;
use crate::writer::spans;

pub const REPLACE: Purpose = Purpose { replace: true, trial: false };

impl Cluster {
    pub async fn back_up(&self) -> PathBuf {
        let folder = self.dir.path().join("backup");
        self.admin(Action::Backup { folder: folder.clone() }).await.unwrap();
        folder
    }

    /// Stops every node, and starts these empty with only each other as their peers.
    pub async fn empty(&mut self, nodes: &[usize]) {
        self.crash_together(&self.up()).await;
        for &node in nodes {
            std::fs::remove_dir_all(self.data(node)).ok();
            self.stores[node].config.peers = nodes.iter().map(|&peer| self.address(peer)).collect();
            self.run(node);
        }
        self.until_empty_nodes_listen().await;
    }

    pub async fn until_empty_nodes_listen(&self) {
        for node in self.up() {
            until("it listens", async || self.get(node, "/api/v1/cluster").await.0 == 503).await;
        }
    }

    pub async fn try_restore(&self, folders: &[PathBuf], despite_damage: bool) -> Result<(), String> {
        let restored = self.admin(Action::Restore { folders: folders.into(), purpose: REPLACE, despite_damage }).await;
        restored.map_err(|error| format!("{error:#}"))
    }

    pub async fn restore(&self, folders: &[PathBuf]) {
        self.try_restore(folders, false).await.unwrap();
        self.settle().await;
    }

    /// Makes every call that has these bytes wait on its way to any node.
    pub fn hold_calls_with(&self, mark: Option<&[u8]>) {
        self.stores.iter().for_each(|store| *store.faults.holds_pieces_with.lock().unwrap() = mark.map(Vec::from));
    }

    pub async fn until_a_call_is_held(&self) {
        until("a call is held", async || self.stores.iter().any(|store| store.faults.has_held.load(Relaxed))).await;
    }

    pub async fn check_maybe_lost(&self, traces: impl IntoIterator<Item = TraceId>) {
        for trace in traces {
            assert_eq!(self.read(self.up()[0], trace, "1").await, Err((404, "maybe_lost".into())), "{trace}");
        }
    }

    pub async fn id(&self) -> String {
        self.answer(self.up()[0], "/api/v1/cluster").await.1["id"].to_string()
    }
}

pub fn contents(dir: &Path) -> BTreeMap<PathBuf, (Vec<u8>, std::time::SystemTime)> {
    let content = |file: &PathBuf| (std::fs::read(file).unwrap(), file.metadata().unwrap().modified().unwrap());
    files(dir).into_iter().map(|file| (file.clone(), content(&file))).collect()
}

#[tokio::test]
async fn a_backup_made_under_load_is_restored_on_other_nodes_and_later_traces_read_maybe_lost() {
    let mut cluster = Cluster::start(4, |_| {}).await;
    let (mut writer, old_id) = (cluster.writer(), cluster.id().await);
    writer.store(40).await;
    let before = std::mem::take(&mut writer.stored);
    let (backup, ()) = tokio::join!(cluster.back_up(), async {
        for _ in 0..20 {
            writer.store(3).await;
        }
    });
    let during = std::mem::take(&mut writer.stored);
    writer.store(10).await;
    assert_eq!(cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"], true);
    let (after, saved) = (std::mem::replace(&mut writer.stored, before), contents(&backup));

    // The writer knows only the first of these, and goes on running.
    let nodes = [0, cluster.add(), cluster.add()];
    cluster.empty(&nodes).await;
    cluster.restore(std::slice::from_ref(&backup)).await;
    assert_ne!(cluster.id().await, old_id);
    assert_eq!(cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"], false);
    assert!(contents(&backup) == saved, "the restore changed the backup");
    writer.store(10).await;
    cluster.check(&nodes, &writer.stored).await;
    cluster.check_maybe_lost(after.into_keys()).await;
    for (trace, name) in during {
        let read = cluster.read(0, trace, "1").await;
        assert!(read == Ok(vec![name]) || read == Err((404, "maybe_lost".into())), "{trace}: {read:?}");
    }
    let found = cluster.answer(0, "/api/v1/traces?limit=1000").await.1["traces"].to_string();
    assert!(writer.stored.keys().take(40).all(|trace| found.contains(&trace.to_string())));

    // The restored store survives a restart and the loss of a disk like any other.
    cluster.crash_together(&nodes).await;
    cluster.wipe(0);
    nodes.into_iter().for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_backup_is_tried_beside_the_live_cluster_and_again_after_a_restore_that_was_cut_short() {
    let live = Cluster::start(3, |_| {}).await;
    let mut writer = live.writer();
    writer.store(20).await;
    let (backup, before) = ([live.back_up().await], writer.stored.clone());
    let (mut trial, nodes) = (Cluster::plan(2, |_| {}), [0, 1]);
    trial.empty(&nodes).await;
    trial.restore(&backup).await;
    let first_id = trial.id().await;

    // The second node takes no packs, so the restore cannot end before its command and the first node do.
    trial.empty(&nodes).await;
    trial.stores[1].faults.holds_packs.store(true, Relaxed);
    let has_packs = |file: &PathBuf| std::fs::read(file).is_ok_and(|bytes| has_pack(&bytes));
    let staged = |shard| trial.data(0).join(format!("restoring/group-{shard}")).read_dir().into_iter().flatten();
    let is_under_way = async || (0..SHARDS).flat_map(staged).flatten().any(|file| has_packs(&file.path()));
    tokio::select! {
        ended = trial.try_restore(&backup, false) => panic!("{ended:?}"),
        () = until("the restore is under way", is_under_way) => {}
    }
    trial.crash_together(&nodes).await;
    trial.stores[1].faults.holds_packs.store(false, Relaxed);
    nodes.into_iter().for_each(|node| trial.run(node));
    trial.until_empty_nodes_listen().await;
    trial.restore(&backup).await;
    assert_ne!(trial.id().await, first_id);
    trial.check(&nodes, &before).await;

    writer.store(5).await;
    live.check(&[0, 1, 2], &writer.stored).await;
}

#[tokio::test]
async fn a_quorum_that_the_restore_missed_gives_way_although_its_clocks_are_ahead() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    let (backup, before, next) = (cluster.back_up().await, writer.stored.clone(), writer.next);
    drop(writer);
    cluster.crash(0).await;
    cluster.await_voters(2).await;
    cluster.empty(&[0]).await;
    cluster.restore(&[backup]).await;

    // The missed nodes run while the restored one is down, and a new coordinator writes to them.
    cluster.stop(0).await;
    for missed in 1..3 {
        cluster.stores[missed].config.wall_clock.set_error(86_400);
        cluster.run(missed);
    }
    let mut later = cluster.writer();
    later.next = next;
    later.store(5).await;
    cluster.run(0);
    for missed in 1..3 {
        assert!(cluster.refusal(missed).await.contains("the cluster went on without"));
        cluster.wipe(missed);
        cluster.stores[missed].config.wall_clock.set_error(0);
    }
    cluster.introduce_all_to(0).await;
    (1..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    let given_up = std::mem::replace(&mut later.stored, before);
    later.store(10).await;
    cluster.check_maybe_lost(given_up.into_keys()).await;
    cluster.check(&cluster.up(), &later.stored).await;
}

#[tokio::test]
async fn copies_of_data_folders_from_different_times_are_restored_from_each_groups_longest_log() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let copies: Vec<_> = (0..3).map(|node| cluster.dir.path().join(format!("copy-{node}"))).collect();
    for node in [0, 2, 1] {
        writer.store(10).await;
        cluster.settle().await;
        cluster.stop(node).await;
        copy(&cluster.data(node), &copies[node]);
        cluster.run(node);
    }
    let before = std::mem::take(&mut writer.stored);
    writer.store(5).await;
    cluster.empty(&[0, 1, 2]).await;
    cluster.restore(&copies).await;
    cluster.check(&cluster.up(), &before).await;
    cluster.check_maybe_lost(writer.stored.keys().copied()).await;
}

#[tokio::test]
async fn a_restore_keeps_the_retention_and_counts_no_time_since_the_backup() {
    let mut cluster = Cluster::start(1, |config| config.retention = Some(Duration::from_secs(600).into())).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    let backup = cluster.back_up().await;
    cluster.stores[0].config.retention = None;
    cluster.crash(0).await;
    cluster.set_clocks(86_400);
    cluster.empty(&[0]).await;
    cluster.restore(&[backup]).await;
    assert_eq!(cluster.answer(0, "/api/v1/cluster").await.1["retention_seconds"], 600);
    // The leaders look for expired entries three times in this time.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.check(&[0], &writer.stored).await;

    cluster.set_clocks(86_400 + 700);
    let trace = *writer.stored.keys().next().unwrap();
    until("it expires", async || cluster.read(0, trace, "1").await == Err((404, "expired".into()))).await;
}

#[tokio::test]
async fn a_store_that_has_dropped_expired_segments_is_restored_from_its_bases() {
    let mut cluster = Cluster::plan(1, |config| config.retention = Some(Duration::from_secs(16).into()));
    cluster.found(1).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    cluster.set_clocks(100);
    let is_spent = |log: &PathBuf| std::fs::read(log).is_ok_and(|bytes| !has_pack(&bytes));
    until("their segments have gone", async || cluster.logs(0, 0).iter().all(is_spent)).await;
    cluster.stop(0).await;
    cluster.stores[0].config.retention = Some(Duration::from_secs(3600).into());
    cluster.run(0);
    let expired = std::mem::take(&mut writer.stored);
    writer.store(5).await;
    let backup = cluster.back_up().await;
    assert!(backup.join("group-0/base").exists());
    cluster.empty(&[0]).await;
    cluster.restore(&[backup]).await;
    cluster.check(&[0], &writer.stored).await;
    cluster.check_maybe_lost(expired.into_keys()).await;
}

#[tokio::test]
async fn a_restore_that_is_refused_says_why_and_leaves_the_nodes_as_they_were() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let backup = cluster.back_up().await;
    let again = cluster.admin(Action::Backup { folder: backup.clone() }).await;
    assert!(again.unwrap_err().to_string().contains("is not empty"));
    let bad = cluster.dir.path().join("bad");
    let refusal = async |cluster: &Cluster, spoil: fn(&Path, &Path)| {
        copy(&backup, &bad);
        spoil(&bad, files(&bad.join("group-0")).iter().find(|file| file.extension() == Some("log".as_ref())).unwrap());
        cluster.try_restore(std::slice::from_ref(&bad), false).await.unwrap_err()
    };
    assert!(refusal(&cluster, |_, _| {}).await.contains("in a cluster"));
    cluster.check(&[0], &writer.stored).await;

    cluster.stores[0].config.max_disk = Some(1000);
    cluster.empty(&[0]).await;
    assert!(refusal(&cluster, |_, _| {}).await.contains("has room for 1000"));
    cluster.stores[0].config.max_disk = None;
    cluster.empty(&[0]).await;
    let unfinished = refusal(&cluster, |dir, _| std::fs::remove_file(dir.join("manifest")).unwrap()).await;
    assert!(unfinished.contains("neither a finished backup"), "{unfinished}");
    let cut = refusal(&cluster, |_, log| std::fs::write(log, &std::fs::read(log).unwrap()[..4096]).unwrap()).await;
    assert!(cut.contains("cut short"), "{cut}");
    let damaged = refusal(&cluster, damage_first_pack).await;
    assert!(damaged.contains("--despite-damage"), "{damaged}");

    cluster.try_restore(&[bad], true).await.unwrap();
    cluster.settle().await;
    let mut unread = 0;
    for (&trace, name) in &writer.stored {
        let read = cluster.try_read(0, trace).await;
        assert!(read == Ok(vec![name.clone()]) || matches!(read, Err((503, _))), "{trace}: {read:?}");
        unread += usize::from(read.is_err());
    }
    assert!(unread > 0);
}

#[tokio::test]
async fn nodes_that_restart_just_before_the_last_step_of_a_restore_are_empty() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(5).await;
    let backup = [cluster.back_up().await];
    cluster.empty(&[0]).await;
    cluster.hold_calls_with(Some(b"Start"));
    tokio::select! {
        ended = cluster.try_restore(&backup, false) => panic!("{ended:?}"),
        () = cluster.until_a_call_is_held() => {}
    }
    cluster.crash(0).await;
    cluster.hold_calls_with(None);
    cluster.run(0);
    until("it listens", async || cluster.get(0, "/api/v1/cluster").await.0 != 0).await;
    cluster.restore(&backup).await;
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn the_smallest_disk_that_a_restore_accepts_has_room_for_its_indexes_and_for_errors() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    // Small traces have the largest indexes for their size.
    for _ in 0..10_000 {
        let seal = Seal { spans: spans("small", 0), ..writer.seal() };
        writer.client.send(StoreRequest::Seal(seal.into()));
    }
    for _ in 0..10_000 {
        writer.reply().await;
    }
    let backup = [cluster.back_up().await];
    cluster.stores[0].config.max_disk = Some(1000);
    cluster.empty(&[0]).await;
    let refusal = cluster.try_restore(&backup, false).await.unwrap_err();
    let needed: u64 = refusal.split(' ').find_map(|word| word.parse().ok()).unwrap();
    cluster.stores[0].config.max_disk = Some(needed);
    cluster.empty(&[0]).await;
    cluster.restore(&backup).await;
    // A stop saves the index of IDs, and a search completes the other.
    cluster.stop(0).await;
    cluster.run(0);
    cluster.answer(0, "/api/v1/traces?limit=1").await;
    let used = cluster.answer(0, "/api/v1/cluster").await.1["stores"][0]["disk_used_bytes"].as_u64().unwrap();
    assert!((50..95).contains(&(100 * used / needed)), "{used} of {needed}");
    let seal = writer.seal();
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
}

fn damage_first_pack(_: &Path, log: &Path) {
    let mut bytes = std::fs::read(log).unwrap();
    let pack = bytes.windows(3).position(|magic| magic == b"BTP").unwrap();
    bytes[pack..pack + 32].fill(0);
    std::fs::write(log, bytes).unwrap();
}

#[tokio::test]
async fn a_node_that_crashes_while_it_moves_restored_logs_in_starts_again() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    let folder = cluster.back_up().await;
    cluster.empty(&[0, 1, 2]).await;
    cluster.restore(&[folder]).await;
    cluster.crash(0).await;
    // Only the first group has been moved.
    let (data, staging) = (cluster.data(0), cluster.data(0).join("restoring"));
    std::fs::create_dir_all(&staging).unwrap();
    for name in (1..=SHARDS).map(|group| format!("group-{group}")).chain(["cluster", "cluster-copy"].map(String::from))
    {
        std::fs::rename(data.join(&name), staging.join(&name)).unwrap();
    }
    cluster.run(0);
    until("it is ready or has ended", async || cluster.has_ended(0) || cluster.get(0, "/ready").await.0 == 200).await;
    assert!(!cluster.has_ended(0));
    cluster.check(&[0], &writer.stored).await;
}
