//! A damaged record costs only itself, a failed read costs nothing, and neither stops a node.

use std::collections::BTreeMap;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use backtrail_model::{Seal, Ticket, TraceId};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use tokio::time::sleep;

use crate::harness::{Cluster, PATIENCE, copy, files, until};
use crate::writer::{Writer, spans};

const FLEET: u32 = 1;
const PAGE: usize = 4096;

/// One shard, whose log has a pack of two pages for each of six traces.
pub async fn six_packs(nodes: usize) -> (Cluster, Writer) {
    let mut cluster = Cluster::plan(nodes, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    for _ in 0..6 {
        let seal = Seal { trace: TraceId(rand::random()), ..writer.seal() };
        let name = seal.attempt.ticket.0.to_string();
        writer.stored.insert(seal.trace, name.clone());
        assert_eq!(writer.commit(Seal { spans: spans(&name, 6000), ..seal }).await, SealResult::Committed);
    }
    cluster.settle().await;
    (cluster, writer)
}

/// The file and offset of the first record that has these bytes in its first page.
pub fn record_with(cluster: &Cluster, node: usize, group: u32, wanted: &[u8]) -> Option<(PathBuf, u64)> {
    let mut logs = cluster.logs(node, group);
    logs.sort();
    logs.into_iter().find_map(|log| {
        let place = std::fs::read(&log).ok()?.windows(wanted.len()).position(|bytes| bytes == wanted)?;
        Some((log, (place / PAGE * PAGE) as u64))
    })
}

pub fn zero(file: &Path, offset: u64, len: usize) {
    std::fs::File::options().write(true).open(file).unwrap().write_all_at(&vec![0; len], offset).unwrap();
}

/// Takes the trace of the third pack out of those that must be read.
fn third(stored: &mut BTreeMap<TraceId, String>) -> TraceId {
    stored.extract_if(.., |_, name| name == "4").next().unwrap().0
}

#[tokio::test]
async fn a_lone_node_loses_only_the_record_whose_header_is_gone_says_so_and_still_grows() {
    let (mut cluster, mut writer) = six_packs(1).await;
    let victim = third(&mut writer.stored);
    cluster.stop(0).await;
    let (log, offset) = record_with(&cluster, 0, 0, &victim.0).unwrap();
    zero(&log, offset, 512);
    std::fs::remove_dir_all(cluster.data(0).join("group-0/index")).unwrap();
    cluster.run(0);
    cluster.settle().await;
    writer.store(10).await;
    cluster.check(&[0], &writer.stored).await;
    assert_eq!(cluster.try_read(0, victim).await.unwrap_err().0, 503);

    for _ in 0..2 {
        let node = cluster.add();
        cluster.run(node);
    }
    cluster.introduce_all_to(0).await;
    cluster.settle().await;
    assert_eq!(cluster.try_read(0, victim).await.unwrap_err().0, 503);
    cluster.crash(0).await;
    cluster.check(&[1, 2], &writer.stored).await;
    assert_eq!(cluster.try_read(1, victim).await.unwrap_err().0, 503);
}

#[tokio::test]
async fn a_lone_node_that_crashes_at_once_does_not_take_an_acknowledged_record_for_a_torn_one() {
    let (mut cluster, mut writer) = six_packs(1).await;
    let [victim, last] = [(); 2].map(|()| TraceId(rand::random()));
    for trace in [victim, last] {
        let seal = Seal { trace, ..writer.seal() };
        writer.stored.extend((trace == last).then(|| (trace, seal.attempt.ticket.0.to_string())));
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    cluster.crash(0).await;
    let (log, offset) = record_with(&cluster, 0, 0, &victim.0).unwrap();
    zero(&log, offset, 512);
    std::fs::remove_dir_all(cluster.data(0).join("group-0/index")).unwrap();
    cluster.run(0);
    cluster.settle().await;
    cluster.check(&[0], &writer.stored).await;
    assert_eq!(cluster.try_read(0, victim).await.unwrap_err().0, 503);
}

#[tokio::test]
async fn a_lone_node_that_has_lost_its_mark_does_not_deny_the_traces_of_damaged_records() {
    let (mut cluster, mut writer) = six_packs(1).await;
    let victims = [third(&mut writer.stored), writer.stored.pop_last().unwrap().0];
    cluster.crash(0).await;
    for victim in victims {
        let (log, offset) = record_with(&cluster, 0, 0, &victim.0).unwrap();
        zero(&log, offset, 512);
    }
    std::fs::remove_file(cluster.data(0).join("group-0/committed")).unwrap();
    std::fs::remove_dir_all(cluster.data(0).join("group-0/index")).unwrap();
    for _ in 0..2 {
        cluster.run(0);
        writer.store(3).await;
        cluster.check(&[0], &writer.stored).await;
        for victim in victims {
            assert_eq!(cluster.try_read(0, victim).await.unwrap_err().0, 503);
        }
        cluster.crash(0).await;
    }
}

#[tokio::test]
async fn a_lone_node_waits_for_a_segment_that_it_cannot_read() {
    let (mut cluster, writer) = six_packs(1).await;
    // A start closes the segment, so the next one reads it only to replay it.
    cluster.stop(0).await;
    cluster.run(0);
    cluster.settle().await;
    cluster.stop(0).await;
    std::fs::remove_dir_all(cluster.data(0).join("group-0/index")).unwrap();
    let (log, _) = record_with(&cluster, 0, 0, &writer.stored.first_key_value().unwrap().0.0).unwrap();
    let aside = cluster.dir.path().join("aside");
    std::fs::rename(&log, &aside).unwrap();
    std::os::unix::fs::symlink(&log, &log).unwrap();
    cluster.run(0);
    until("it serves its API", async || cluster.get(0, "/api/v1/cluster").await.0 == 200).await;
    sleep(Duration::from_secs(1)).await;
    std::fs::rename(&aside, &log).unwrap();
    cluster.check(&[0], &writer.stored).await;
}

/// Commits a manual trigger, and gives bytes that only its entry in the fleet's log has.
async fn trigger(cluster: &Cluster, node: usize) -> [u8; 16] {
    let (trace, http) = (TraceId(rand::random()), reqwest::Client::builder().no_proxy().build().unwrap());
    let body = serde_json::json!({ "trace_id": trace.to_string() });
    let send = async || http.post(cluster.url(node, "/api/v1/triggers")).json(&body).send().await;
    until("the trigger is accepted", async || send().await.is_ok_and(|answer| answer.status() == 202)).await;
    trace.0
}

#[tokio::test]
async fn a_lone_node_goes_on_without_a_damaged_entry_of_the_fleet() {
    let (mut cluster, mut writer) = six_packs(1).await;
    let marker = trigger(&cluster, 0).await;
    cluster.stop(0).await;
    let (log, offset) = record_with(&cluster, 0, FLEET, &marker).unwrap();
    zero(&log, offset + 128, 16);
    cluster.run(0);
    cluster.settle().await;
    assert!(cluster.metric(0, "failed_repairs_total").await > 0);
    trigger(&cluster, 0).await;
    writer.store(3).await;
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_damaged_entry_that_the_others_have_dropped_is_replaced_by_their_snapshot() {
    // The fleet's segments close after a sixteenth of the retention.
    let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(48).into())).await;
    let (fleet, mut found) = (crate::harness::SHARDS, None);
    until("a stopped node has a committed entry", async || {
        let marker = trigger(&cluster, 0).await;
        cluster.settle().await;
        cluster.stop(2).await;
        found = record_with(&cluster, 2, fleet, &marker).map(|record| (record, marker));
        found.is_some() || (cluster.run(2), false).1
    })
    .await;
    let ((log, offset), marker) = found.unwrap();
    zero(&log, offset + 128, 16);
    let is_dropped = async || (0..2).all(|node| record_with(&cluster, node, fleet, &marker).is_none());
    until("the others have dropped it", is_dropped).await;
    cluster.run(2);
    cluster.settle().await;
}

#[tokio::test]
async fn a_node_answers_while_a_replica_cannot_open_and_rebuilds_one_whose_base_is_damaged() {
    let (mut cluster, writer) = six_packs(3).await;
    cluster.stop(2).await;
    let [unreadable, damaged] = ["group-0/parting", "group-1/base"].map(|name| cluster.data(2).join(name));
    std::fs::create_dir(&unreadable).unwrap();
    std::fs::write(&damaged, [0; 512]).unwrap();
    cluster.run(2);
    cluster.check(&[2], &writer.stored).await;
    until("it reports no capacity", async || cluster.describe(2).await["disk_capacity_bytes"] == 0).await;
    std::fs::remove_dir(&unreadable).unwrap();
    cluster.settle().await;
}

#[tokio::test]
async fn one_node_of_two_rebuilds_a_replica_whose_base_is_damaged() {
    let (mut cluster, mut writer) = six_packs(2).await;
    cluster.stop(1).await;
    std::fs::write(cluster.data(1).join("group-0/base"), [0; 512]).unwrap();
    cluster.run(1);
    writer.store(3).await;
    cluster.settle().await;
    cluster.crash(0).await;
    cluster.check(&[1], &writer.stored).await;
}

/// Leaves a stopped node's replica with a segment that cannot be opened, and damage that no new base can mend.
pub fn ruin(cluster: &Cluster, node: usize, group: u32) {
    let folder = cluster.data(node).join(format!("group-{group}"));
    let log = cluster.logs(node, group).into_iter().max().unwrap();
    std::fs::remove_file(&log).unwrap();
    std::os::unix::fs::symlink(&log, &log).unwrap();
    std::fs::write(folder.join("base"), [0; 512]).unwrap();
    std::fs::create_dir(folder.join("base.new")).unwrap();
}

#[tokio::test]
async fn a_pair_that_restarts_goes_on_although_one_cannot_read_its_log() {
    let (mut cluster, mut writer) = six_packs(2).await;
    cluster.crash_together(&[0, 1]).await;
    ruin(&cluster, 1, 0);
    (0..2).for_each(|node| cluster.run(node));
    writer.store(3).await;
    cluster.settle().await;
    cluster.crash(0).await;
    cluster.check(&[1], &writer.stored).await;
}

#[tokio::test]
async fn one_of_a_pair_keeps_a_log_that_it_cannot_read_if_its_partner_lacks_what_its_receipt_names() {
    let (mut cluster, mut writer) = six_packs(2).await;
    let [old, intact] = ["old", "intact"].map(|name| cluster.dir.path().join(name));
    let folder = cluster.data(1).join("group-0");
    cluster.crash_together(&[0, 1]).await;
    copy(&cluster.data(0), &old);
    (0..2).for_each(|node| cluster.run(node));
    writer.store(3).await;
    cluster.crash_together(&[0, 1]).await;
    copy(&old, &cluster.data(0));
    copy(&folder, &intact);
    ruin(&cluster, 1, 0);
    std::fs::remove_file(folder.join("committed")).ok();
    (0..2).for_each(|node| cluster.run(node));
    // It gives damaged files up after 10 s.
    sleep(Duration::from_secs(13)).await;
    assert_eq!(cluster.metric(1, "repairs_total").await, 0);
    cluster.crash(1).await;
    copy(&intact, &folder);
    cluster.run(1);
    cluster.check(&[0, 1], &writer.stored).await;
}

#[tokio::test]
async fn a_pair_that_reboots_goes_on_although_one_cannot_read_its_log() {
    let (mut cluster, mut writer) = six_packs(2).await;
    until("it has a mark", async || cluster.data(1).join("group-0/committed").exists()).await;
    cluster.crash_together(&[0, 1]).await;
    (0..2).for_each(|node| cluster.lose_receipts(node));
    ruin(&cluster, 1, 0);
    (0..2).for_each(|node| cluster.run(node));
    writer.store(3).await;
    cluster.settle().await;
    cluster.crash(0).await;
    cluster.check(&[1], &writer.stored).await;
    let mut names = cluster.data(1).read_dir().unwrap().map(|it| it.unwrap().file_name());
    assert!(names.any(|name| name.to_string_lossy().starts_with("unreadable-0-")));
}

#[tokio::test]
async fn a_pair_that_restarts_goes_on_although_the_log_that_cannot_be_read_is_the_longer() {
    let (mut cluster, mut writer) = six_packs(2).await;
    let leader = cluster.leader().await;
    let (partner, seal) = (1 - leader, writer.seal());
    let trace = seal.trace;
    cluster.cut(partner, true);
    writer.client.send(StoreRequest::Seal(seal.into()));
    until("the leader has it", async || record_with(&cluster, leader, 0, &trace.0).is_some()).await;
    // Its receipt follows the sync.
    cluster.crash(partner).await;
    cluster.stop(leader).await;
    let mut next = writer.restarted(&cluster);
    cluster.cut(partner, false);
    ruin(&cluster, leader, 0);
    (0..2).for_each(|node| cluster.run(node));
    next.store(3).await;
    cluster.check(&[0, 1], &next.stored).await;
}

#[tokio::test]
async fn one_node_of_two_rebuilds_a_damaged_replica_whose_log_cannot_be_read() {
    let (mut cluster, mut writer) = six_packs(2).await;
    cluster.stop(1).await;
    ruin(&cluster, 1, 0);
    cluster.run(1);
    cluster.settle().await;
    writer.store(3).await;
    cluster.crash(0).await;
    cluster.check(&[1], &writer.stored).await;
}

/// The other node's disk and this one's mark are both from before the last traces.
#[tokio::test]
async fn one_of_a_pair_keeps_the_only_copy_of_what_it_committed_after_its_mark() {
    let (mut cluster, mut writer) = six_packs(2).await;
    let (old, mark) = (cluster.dir.path().join("old"), cluster.data(1).join("group-0/committed"));
    for node in 0..2 {
        cluster.stop(node).await;
    }
    copy(&cluster.data(0), &old);
    let old_mark = std::fs::read(&mark).unwrap();
    (0..2).for_each(|node| cluster.run(node));
    writer.store(3).await;
    cluster.crash_together(&[0, 1]).await;
    copy(&old, &cluster.data(0));
    std::fs::write(mark, old_mark).unwrap();
    std::fs::write(cluster.data(1).join("group-0/base"), [0; 512]).unwrap();
    (0..2).for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.check(&[0, 1], &writer.stored).await;
}

/// No group has a leader until every voter has been heard, and the fleet's base holds the roster.
#[tokio::test]
async fn nodes_that_all_restart_do_not_wait_for_ever_for_one_whose_base_is_damaged() {
    let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(48).into())).await;
    let mut writer = cluster.writer();
    writer.report("kept", 1, <_>::default()).await;
    let folder = cluster.data(0).join(format!("group-{}", crate::harness::SHARDS));
    let is_in_base = async || {
        let logs = cluster.logs(0, crate::harness::SHARDS);
        logs.iter().all(|log| !std::fs::read(log).unwrap_or_default().windows(4).any(|bytes| bytes == b"kept"))
    };
    cluster.settle().await;
    until("only the base has the host", is_in_base).await;
    cluster.crash_together(&[0, 1, 2]).await;
    (0..3).for_each(|node| cluster.lose_receipts(node));
    std::fs::write(folder.join("base"), [0; 512]).unwrap();
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    let has_host = async || std::fs::read(folder.join("base")).is_ok_and(|it| it.windows(4).any(|it| it == b"kept"));
    until("its base has the host again", has_host).await;
}

#[tokio::test]
async fn nodes_that_all_restart_do_not_wait_for_ever_for_one_that_cannot_read_a_file() {
    let (mut cluster, mut writer) = six_packs(3).await;
    cluster.crash_together(&[0, 1, 2]).await;
    (0..3).for_each(|node| cluster.lose_receipts(node));
    ruin(&cluster, 0, 0);
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    writer.store(3).await;
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_coordinators_word_stands_in_for_the_mark_of_a_replica_that_cannot_read_its_log() {
    let (mut cluster, writer) = six_packs(3).await;
    cluster.crash_together(&[0, 1, 2]).await;
    std::fs::remove_file(cluster.data(0).join("group-0/committed")).ok();
    ruin(&cluster, 0, 0);
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.check(&[0], &writer.stored).await;
}

/// The two others have disks from before the last traces, as one that was restored and one that lagged would.
#[tokio::test]
async fn a_replica_that_can_read_neither_its_log_nor_its_mark_keeps_them_beside_two_voters() {
    let (mut cluster, mut writer) = six_packs(3).await;
    let old = [1, 2].map(|node| (cluster.data(node), cluster.dir.path().join(format!("old-{node}"))));
    cluster.crash_together(&[0, 1, 2]).await;
    old.iter().for_each(|(data, old)| copy(data, old));
    (0..3).for_each(|node| cluster.run(node));
    writer.store(3).await;
    cluster.settle().await;
    cluster.crash_together(&[0, 1, 2]).await;
    old.iter().for_each(|(data, old)| copy(old, data));
    let (folder, intact) = (cluster.data(0).join("group-0"), cluster.dir.path().join("intact"));
    copy(&folder, &intact);
    ruin(&cluster, 0, 0);
    std::fs::remove_file(folder.join("committed")).unwrap();
    (0..3).for_each(|node| cluster.run(node));
    // It gives damaged files up after 10 s.
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert_eq!(cluster.metric(0, "repairs_total").await, 0);
    cluster.crash(0).await;
    copy(&intact, &folder);
    cluster.run(0);
    cluster.settle().await;
    cluster.check(&[0, 1, 2], &writer.stored).await;
}

#[tokio::test]
async fn a_sole_survivor_mends_a_damaged_base_as_a_lone_node_does() {
    let (mut cluster, mut writer) = six_packs(2).await;
    cluster.crash(1).await;
    cluster.abandon(1).await;
    cluster.stop(0).await;
    std::fs::write(cluster.data(0).join("group-0/base"), [0; 512]).unwrap();
    cluster.run(0);
    writer.store(3).await;
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_folder_that_was_open_to_other_users_is_closed_to_them() {
    let (mut cluster, mut writer) = six_packs(1).await;
    cluster.stop(0).await;
    let paths = |dir: PathBuf| {
        let files = files(&dir);
        let paths = files.iter().flat_map(|file| file.ancestors().take_while(|path| path.starts_with(&dir)));
        paths.map(PathBuf::from).collect::<Vec<_>>()
    };
    for path in paths(cluster.data(0)) {
        std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o755)).unwrap();
    }
    cluster.run(0);
    writer.store(3).await;
    cluster.stop(0).await;
    for path in paths(cluster.data(0)) {
        let mode = path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, if path.is_dir() { 0o700 } else { 0o600 }, "{path:?}");
    }
}

/// Has every read of a segment hang, until the result is dropped.
fn hang_reads(cluster: &Cluster, log: PathBuf) -> impl Drop + use<> {
    struct Hang([PathBuf; 2]);
    impl Drop for Hang {
        fn drop(&mut self) {
            // The writer stays for a read that had found the pipe before it was removed.
            std::fs::remove_file(&self.0[0]).unwrap();
            std::mem::forget(std::fs::File::options().read(true).write(true).open(&self.0[1]).unwrap());
        }
    }
    let [aside, pipe] = ["aside", "pipe"].map(|name| cluster.dir.path().join(name));
    // Opening a pipe waits until it has a writer.
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    std::fs::hard_link(&pipe, &aside).unwrap();
    std::fs::rename(&aside, &log).unwrap();
    Hang([log, pipe])
}

#[tokio::test]
async fn a_leader_whose_reads_hang_is_replaced() {
    let (mut cluster, writer) = six_packs(3).await;
    let (leader, trace) = (cluster.leader().await, writer.stored.first_key_value().unwrap().0);
    let emptied = (leader + 1) % 3;
    let _hang = hang_reads(&cluster, record_with(&cluster, leader, 0, &trace.0).unwrap().0);
    cluster.crash(emptied).await;
    cluster.wipe(emptied);
    cluster.run(emptied);
    until("the emptied node has caught up", async || cluster.get(emptied, "/ready").await.0 == 200).await;
}

#[tokio::test]
async fn a_node_whose_reads_hang_answers_from_the_other_replicas() {
    let (mut cluster, writer) = six_packs(3).await;
    cluster.stop(2).await;
    cluster.run(2);
    cluster.settle().await;
    let (&trace, name) = writer.stored.first_key_value().unwrap();
    let _hang = hang_reads(&cluster, record_with(&cluster, 2, 0, &trace.0).unwrap().0);
    let read = tokio::time::timeout(PATIENCE, cluster.read(2, trace, "1")).await;
    assert_eq!(read.unwrap(), Ok(vec![name.clone()]));
}

#[tokio::test]
async fn a_lone_node_survives_the_loss_of_both_copies_in_each_of_a_replicas_small_files() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    for name in ["committed", "base", "vote"] {
        writer.store(3).await;
        let files = [0, FLEET].map(|group| cluster.data(0).join(format!("group-{group}/{name}")));
        until("the files are written", async || files.iter().all(|file| file.exists())).await;
        cluster.stop(0).await;
        files.iter().for_each(|file| zero(file, 0, 512));
        cluster.run(0);
        cluster.settle().await;
        cluster.check(&[0], &writer.stored).await;
    }
    trigger(&cluster, 0).await;
    writer.store(3).await;
    cluster.check(&[0], &writer.stored).await;
}

/// Nothing knows whose revisions a lost pack held.
#[tokio::test]
async fn a_trace_whose_latest_revision_was_lost_does_not_give_an_earlier_one_as_latest() {
    let (mut cluster, mut writer) = six_packs(1).await;
    let trace = third(&mut writer.stored);
    let marker: [u8; 16] = rand::random();
    let revision = Seal { trace, base: 1, ..writer.seal() };
    for seal in [revision, Seal { trace: TraceId(marker), ..writer.seal() }] {
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    cluster.stop(0).await;
    // The revision's record takes the one page before the next pack's.
    let (log, next) = record_with(&cluster, 0, 0, &marker).unwrap();
    zero(&log, next - PAGE as u64, 512);
    std::fs::remove_dir_all(cluster.data(0).join("group-0/index")).unwrap();
    cluster.run(0);
    cluster.settle().await;
    cluster.check(&[0], &writer.stored).await;
    for revision in ["latest", "2"] {
        assert_eq!(cluster.get(0, &format!("/api/v1/traces/{trace}?revision={revision}")).await.0, 503);
    }
    let first = cluster.answer(0, &format!("/api/v1/traces/{trace}")).await;
    assert_eq!((first.0, first.1["latest_revision"].is_null()), (200, true));
    assert!(cluster.read(0, TraceId(marker), "latest").await.is_ok(), "it was stored after the lost pack");
}

#[tokio::test]
async fn a_lone_node_starts_although_its_small_files_are_on_bad_sectors() {
    let (mut cluster, mut writer) = six_packs(1).await;
    cluster.stop(0).await;
    for name in ["group-0/vote", "group-0/base", "group-1/vote", "group-1/base"] {
        let file = cluster.data(0).join(name);
        std::fs::remove_file(&file).ok();
        // Reading its first byte gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    }
    cluster.run(0);
    cluster.settle().await;
    writer.store(3).await;
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_coordinator_is_told_that_a_trace_which_is_damaged_everywhere_cannot_be_revised() {
    let (mut cluster, mut writer) = six_packs(1).await;
    let trace = third(&mut writer.stored);
    cluster.stop(0).await;
    let (log, offset) = record_with(&cluster, 0, 0, &trace.0).unwrap();
    zero(&log, offset + PAGE as u64, 512);
    cluster.run(0);
    let reply = writer.ask(StoreRequest::Prior { trace, ticket: Ticket(7) }).await;
    assert!(matches!(reply, StoreReply::PriorLost(Ticket(7))), "{reply:?}");
}

#[tokio::test]
async fn a_sole_survivor_keeps_its_traces_when_the_entry_that_made_it_the_only_voter_is_damaged() {
    let (mut cluster, mut writer) = six_packs(3).await;
    for node in 1..3 {
        cluster.crash(node).await;
    }
    for node in 1..3 {
        cluster.abandon(node).await;
    }
    writer.store(5).await;
    until("the layout shows it", async || cluster.places().await[0].len() == 1).await;
    cluster.stop(0).await;
    // Of the entries that name this node, only that one names no other.
    let names =
        |page: &[u8], node| page.windows(cluster.address(node).len()).any(|it| it == cluster.address(node).as_bytes());
    let mut damaged = 0;
    for log in cluster.logs(0, 0) {
        for (page, place) in std::fs::read(&log).unwrap().chunks(PAGE).zip(0..) {
            if names(page, 0) && !names(page, 1) && !names(page, 2) {
                zero(&log, place * PAGE as u64, PAGE);
                std::fs::remove_file(log.with_extension("table")).ok();
                damaged += 1;
            }
        }
    }
    assert_eq!(damaged, 1);
    cluster.run(0);
    writer.store(3).await;
    cluster.check(&[0], &writer.stored).await;
}
