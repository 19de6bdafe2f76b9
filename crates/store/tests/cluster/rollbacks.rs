//! Rollbacks that no disk shows, and that a coordinator or its memo has outlived.

use std::path::PathBuf;
use std::time::Duration;

use backtrail_model::RosterEntry;
use backtrail_node::certificates::Authority;
use backtrail_node::{NodeConfig, Role, Security};
use backtrail_wire::store::{StoreReply, StoreRequest};

use crate::harness::{Cluster, SHARDS, copy, files, until};
use crate::writer::Writer;

async fn snapshot(cluster: &mut Cluster, node: usize) -> PathBuf {
    let snapshot = cluster.dir.path().join(format!("snapshot-{node}"));
    cluster.stop(node).await;
    copy(&cluster.data(node), &snapshot);
    cluster.run(node);
    cluster.settle().await;
    snapshot
}

#[tokio::test]
async fn a_store_whose_volumes_all_go_back_says_that_it_may_have_lost_the_later_traces() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, mut snapshots) = (cluster.writer(), Vec::new());
    writer.store(5).await;
    for node in 0..3 {
        snapshots.push(snapshot(&mut cluster, node).await);
    }
    let before = std::mem::take(&mut writer.stored);
    writer.store_while_polling().await;
    cluster.crash_together(&[0, 1, 2]).await;
    (0..3).for_each(|node| copy(&snapshots[node], &cluster.data(node)));
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.check_maybe_lost(std::mem::replace(&mut writer.stored, before).into_keys()).await;
    writer.store(5).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

/// The abandon lets the node that went back vote at once, as a snapshot of its memory would.
#[tokio::test]
async fn a_voter_that_went_back_and_a_stale_one_elect_no_leader_that_denies_a_commit() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let old = snapshot(&mut cluster, 1).await;
    cluster.cut(2, true);
    until("it is silent", async || cluster.describe(2).await["up"] == false).await;
    writer.store(12).await;
    let seen = std::mem::take(&mut writer.stored);
    writer.store_while_polling().await;
    cluster.crash_together(&[0, 1]).await;
    copy(&old, &cluster.data(1));
    cluster.run(1);
    cluster.cut(2, false);
    until("both answer", async || cluster.get(1, "/api/v1/cluster").await.0 == 200).await;
    cluster.abandon(0).await;
    for (trace, name) in seen {
        // An append that the cut has held may still reach the stale node.
        let read = cluster.read(1, trace, "1").await;
        assert!(read == Ok(vec![name]) || read == Err((404, "maybe_lost".into())), "{read:?}");
    }
    writer.stored.clear();
    writer.store(5).await;
    cluster.check(&[1, 2], &writer.stored).await;
}

/// The store has gone on, and has written more entries than it lost, by the time that an agent hands in its memo.
#[tokio::test]
async fn a_store_that_is_rolled_back_while_every_coordinator_restarts_denies_no_trace() {
    futures::future::join_all([(1, 5), (3, 5), (3, 0)].map(roll_back_behind_a_memo)).await;
}

async fn roll_back_behind_a_memo((nodes, traces): (usize, usize)) {
    let mut cluster = Cluster::start(nodes, |_| {}).await;
    let (mut writer, mut snapshots, all) = (cluster.writer(), Vec::new(), cluster.up());
    writer.store(traces).await;
    for node in 0..nodes {
        snapshots.push(snapshot(&mut cluster, node).await);
    }
    let before = std::mem::take(&mut writer.stored);
    writer.store_while_polling().await;
    let (memo, lost) = (writer.memo().await, std::mem::take(&mut writer.stored));
    cluster.crash_together(&all).await;
    let mut writer = writer.restarted(&cluster);
    all.iter().for_each(|&node| copy(&snapshots[node], &cluster.data(node)));
    all.iter().for_each(|&node| cluster.run(node));
    writer.stored = before;
    cluster.settle().await;
    // An empty shard's horizon follows its log closely.
    for _ in 0..4 * traces {
        writer.store(6).await;
    }
    writer.client.recall(memo.clone());
    writer.store(3 * traces).await;
    for &trace in lost.keys() {
        until("the loss is noted", async || cluster.read(0, trace, "1").await != Err((404, "unknown".into()))).await;
    }
    cluster.settle().await;
    cluster.check(&all, &writer.stored).await;

    // The note outlasts a restart, and a memo that comes again stops nothing.
    cluster.crash_together(&all).await;
    let mut writer = writer.restarted(&cluster);
    writer.client.recall(memo);
    all.iter().for_each(|&node| cluster.run(node));
    writer.store(12).await;
    cluster.check_maybe_lost(lost.into_keys()).await;
    assert_eq!(cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"], false);
}

#[tokio::test]
async fn a_rollback_that_loses_only_a_host_puts_the_roster_in_doubt_after_further_restarts() {
    roll_back_a_host(1, true).await;
}

#[tokio::test]
async fn a_rollback_that_loses_only_the_first_host_puts_the_roster_in_doubt() {
    tokio::join!(roll_back_a_host(1, false), roll_back_a_host(3, false));
}

async fn until_in_doubt(cluster: &Cluster) {
    until("it is in doubt", async || cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"] == false).await;
}

/// The memo comes once the fleet's group has dropped the log of that time.
async fn roll_back_a_host(nodes: usize, has_another: bool) {
    let mut cluster = Cluster::start(nodes, |config| config.retention = Some(Duration::from_secs(16).into())).await;
    let (mut writer, all) = (cluster.writer(), cluster.up());
    if has_another {
        writer.report("old", 1, <_>::default()).await;
    }
    writer.memo().await;
    let folders = |&node: &usize| {
        (cluster.data(node).join(format!("group-{SHARDS}")), cluster.dir.path().join(format!("old-{node}")))
    };
    let folders = Vec::from_iter(all.iter().map(folders));
    cluster.crash_together(&all).await;
    folders.iter().for_each(|(fleet, old)| copy(fleet, old));
    all.iter().for_each(|&node| cluster.run(node));
    writer.report("new", 1, <_>::default()).await;
    let memo = writer.restarted(&cluster).memo().await;
    cluster.settle().await;
    let end = cluster.metric(0, &format!("applied_entries{{group=\"{SHARDS}\"}}")).await;
    cluster.crash_together(&all).await;
    folders.iter().for_each(|(fleet, old)| copy(old, fleet));
    all.iter().for_each(|&node| cluster.run(node));
    let (mut writer, mut epochs) = (cluster.writer(), 1..);
    until("the log has gone", async || {
        writer.report("old", epochs.next().unwrap(), <_>::default()).await;
        let mut logs = all.iter().flat_map(|&node| cluster.logs(node, SHARDS));
        logs.all(|log| log.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap() > end)
    })
    .await;
    cluster.crash_together(&all).await;
    all.iter().for_each(|&node| cluster.run(node));
    cluster.settle().await;
    assert_eq!(cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"], true);
    writer.client.recall(memo);
    until_in_doubt(&cluster).await;
}

/// It gives the lost entries' IDs to others, and has restarted again when the memo comes.
#[tokio::test]
async fn a_lone_node_that_has_led_a_term_twice_denies_no_trace_of_the_first_time() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let (old, mut writer) = (snapshot(&mut cluster, 0).await, cluster.writer());
    writer.store(12).await;
    let lost = std::mem::take(&mut writer.stored);
    let writer = writer.restarted(&cluster);
    let memo = writer.memo().await;
    cluster.crash(0).await;
    let mut writer = writer.restarted(&cluster);
    copy(&old, &cluster.data(0));
    cluster.run(0);
    for _ in 0..10 {
        writer.store(12).await;
    }
    cluster.stop(0).await;
    cluster.run(0);
    cluster.settle().await;
    writer.client.recall(memo);
    for &trace in lost.keys() {
        until("the loss is noted", async || cluster.read(0, trace, "1").await == Err((404, "maybe_lost".into()))).await;
    }
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn folders_that_are_put_back_after_restores_deny_no_trace_of_the_restored_store() {
    futures::future::join_all([1, 2].map(async |restores| {
        let mut cluster = Cluster::start(1, |_| {}).await;
        let (old, mut writer) = (snapshot(&mut cluster, 0).await, cluster.writer());
        let first_memo = writer.memo().await;
        for _ in 0..restores {
            let backup = [cluster.back_up().await];
            cluster.empty(&[0]).await;
            cluster.restore(&backup).await;
            std::fs::remove_dir_all(&backup[0]).unwrap();
            writer.store_while_polling().await;
        }
        let (memo, lost) = (writer.memo().await, std::mem::take(&mut writer.stored));
        cluster.crash(0).await;
        let mut writer = writer.restarted(&cluster);
        copy(&old, &cluster.data(0));
        cluster.run(0);
        [first_memo, memo].into_iter().for_each(|memo| writer.client.recall(memo));
        until_in_doubt(&cluster).await;
        for &trace in lost.keys() {
            until("it is noted", async || cluster.read(0, trace, "1").await == Err((404, "maybe_lost".into()))).await;
        }
        writer.store(5).await;
    }))
    .await;
}

/// A store that was rolled back, a new coordinator, and a memo of the lost commits whose signer is not trusted.
async fn roll_back_and_revoke() -> (Cluster, Writer, bytes::Bytes) {
    let cluster = Cluster::plan(1, |_| {});
    backtrail_store::bootstrap(&cluster.data(0), &cluster.address(0), &cluster.addresses(), 1).unwrap();
    roll_back_and_revoke_in(cluster).await
}

/// The same, for nodes that have their folders and are yet to run.
async fn roll_back_and_revoke_in(mut cluster: Cluster) -> (Cluster, Writer, bytes::Bytes) {
    let issue = |authority: &str, role: Role| {
        let (dir, folder) = (cluster.dir.path().join(authority), cluster.dir.path().join(authority).join(role.name()));
        Authority::open_or_create(&dir).unwrap().issue(role, None, &[], &folder).unwrap();
        Some(folder)
    };
    let (store, former) = (issue("present", Role::Store), issue("former", Role::Coordinator));
    let config = NodeConfig { tls_dir: issue("present", Role::Coordinator), ..NodeConfig::default() };
    let (stores, old) = (cluster.addresses(), cluster.dir.path().join("old"));
    let all = Vec::from_iter(0..stores.len());
    for &node in &all {
        cluster.stores[node].config.node.tls_dir = store.clone();
        cluster.run(node);
    }
    Writer::with_config(&stores, &config).memo().await;
    for &node in &all {
        cluster.stop(node).await;
        copy(&cluster.data(node), &old.join(node.to_string()));
    }
    all.iter().for_each(|&node| cluster.run(node));
    Writer::with_config(&stores, &config).store(3).await;
    let memo = Writer::with_config(&stores, &config).memo().await;
    cluster.crash_together(&all).await;
    all.iter().for_each(|&node| copy(&old.join(node.to_string()), &cluster.data(node)));
    all.iter().for_each(|&node| cluster.run(node));

    let [present, former] =
        [&config.tls_dir, &former].map(|dir| Security::new(dir.as_deref(), Role::Coordinator).unwrap());
    let memo = former.sign(present.verify(&memo, Role::Coordinator).unwrap()).unwrap();
    (cluster, Writer::with_config(&stores, &config), memo)
}

async fn doubts_the_roster(writer: &mut Writer) -> bool {
    let StoreReply::Sync(synced) = writer.ask(StoreRequest::Sync(Box::default())).await else { panic!() };
    synced.roster.unwrap().1.iter().any(|entry| entry.info.name == RosterEntry::UNCONFIRMED)
}

#[tokio::test]
async fn a_memo_whose_signer_is_no_longer_trusted_still_shows_a_rollback() {
    let (_cluster, mut writer, memo) = roll_back_and_revoke().await;
    writer.client.recall(memo);
    until("the roster is in doubt", async || doubts_the_roster(&mut writer).await).await;
    writer.store(3).await;
}

#[tokio::test]
async fn a_revoked_signers_memo_shows_a_rollback_before_the_cluster_version_is_raised() {
    let (_turn, cluster, _) = crate::upgrade::released("0.7.0");
    let (_cluster, mut writer, memo) = roll_back_and_revoke_in(cluster).await;
    assert!(!doubts_the_roster(&mut writer).await);
    writer.client.recall(memo);
    until("the roster is in doubt", async || doubts_the_roster(&mut writer).await).await;
}

#[tokio::test]
async fn a_fresh_memo_does_not_silence_the_witnesses_of_a_rollback() {
    let (_cluster, mut writer, memo) = roll_back_and_revoke().await;
    let fresh = writer.memo().await;
    [fresh, memo].into_iter().for_each(|memo| writer.client.recall(memo));
    until("the roster is in doubt", async || doubts_the_roster(&mut writer).await).await;
}

#[tokio::test]
async fn a_memo_that_a_host_has_altered_shows_nothing() {
    let (_cluster, mut writer, memo) = roll_back_and_revoke().await;
    let mut message = Security::unverified(&memo).unwrap().to_vec();
    // The endorsement is last, and a checksum is first.
    let place = message.len() - 8;
    message[place] ^= 1;
    let checksum = xxhash_rust::xxh3::xxh3_64(&message[8..]);
    message[..8].copy_from_slice(&checksum.to_le_bytes());
    writer.client.recall(Security::new(None, Role::Coordinator).unwrap().sign(message.into()).unwrap());
    // There is a memo again only once the store has been asked about this one.
    writer.memo().await;
    writer.store_while_polling().await;
    assert!(!doubts_the_roster(&mut writer).await);
}

#[tokio::test]
async fn a_rollback_that_no_coordinator_or_host_outlives_denies_no_trace() {
    futures::future::join_all([1, 3].map(async |nodes| {
        let mut cluster = Cluster::start(nodes, |_| {}).await;
        let (mut writer, all) = (cluster.writer(), cluster.up());
        writer.memo().await;
        let absent = format!("/api/v1/traces/{:032x}", 1000);
        assert_eq!(cluster.answer(0, &absent).await.1.get("caveat"), None, "a new store accounts for all its time");
        let folders = |&node: &usize| (cluster.data(node), cluster.dir.path().join(format!("old-{node}")));
        let folders = Vec::from_iter(all.iter().map(folders));
        cluster.crash_together(&all).await;
        folders.iter().for_each(|(data, old)| copy(data, old));
        all.iter().for_each(|&node| cluster.run(node));
        let path = format!("/api/v1/traces/{}", writer.store_unrivalled().await);
        let time = |value: &serde_json::Value| humantime::parse_rfc3339(value.as_str().unwrap()).unwrap();
        let stored_at = time(&cluster.answer(0, &path).await.1["stored_at"]);
        cluster.crash_together(&all).await;
        let _writer = writer.restarted(&cluster);
        for (node, (data, old)) in folders.iter().enumerate() {
            // Each file keeps its inode, so that no folder shows itself to be a copy.
            files(data).iter().filter(|file| !old.join(file.strip_prefix(data).unwrap()).exists()).for_each(remove);
            for file in files(old) {
                let place = data.join(file.strip_prefix(old).unwrap());
                std::fs::create_dir_all(place.parent().unwrap()).unwrap();
                std::fs::copy(file, place).unwrap();
            }
            cluster.lose_receipts(node);
        }
        for _ in 0..2 {
            all.iter().for_each(|&node| cluster.run(node));
            let answer = cluster.answer(0, &path).await.1;
            let covers = |it: &serde_json::Value| {
                it["host"] == "the store" && (time(&it["from"])..time(&it["to"])).contains(&stored_at)
            };
            assert!(
                answer["caveat"].is_string() && answer["unreported"].as_array().unwrap().iter().any(covers),
                "{answer}"
            );
            cluster.crash_together(&all).await;
        }
    }))
    .await;
}

fn remove(file: &PathBuf) {
    std::fs::remove_file(file).unwrap();
}

#[tokio::test]
async fn old_memos_find_no_loss_in_a_store_that_has_only_restarted_moved_and_rebuilt() {
    futures::future::join_all([1, 3].map(async |nodes| {
        let mut cluster = Cluster::start(nodes, |_| {}).await;
        let (mut writer, mut memos, all) = (cluster.writer(), Vec::new(), cluster.up());
        for round in 0..3 {
            writer.store(12).await;
            memos.push(writer.memo().await);
            cluster.settle().await;
            cluster.crash_together(&all).await;
            if round == 1 {
                for (data, moved) in all.iter().map(|&node| (cluster.data(node), cluster.dir.path().join("moved"))) {
                    copy(&data, &moved);
                    copy(&moved, &data);
                }
            } else if nodes > 1 {
                cluster.wipe(round);
            }
            writer = writer.restarted(&cluster);
            memos.iter().for_each(|memo| writer.client.recall(memo.clone()));
            all.iter().for_each(|&node| cluster.run(node));
        }
        writer.store_while_polling().await;
        for trace in 1000..1020 {
            assert_eq!(cluster.read(0, trace.into(), "1").await, Err((404, "unknown".into())));
        }
        assert_eq!(cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"], true);
    }))
    .await;
}

/// The first node's settings and the coordinators' go back too, and the two newer nodes are down. It gives the last memo.
pub async fn roll_back_to_days_alone() -> (Cluster, Writer, bytes::Bytes) {
    roll_back_to_days_alone_before(0).await
}

/// The node stored alone for so many more rounds.
pub async fn roll_back_to_days_alone_before(rounds: usize) -> (Cluster, Writer, bytes::Bytes) {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let (mut writer, alone) = (cluster.writer(), cluster.addresses());
    writer.memo().await;
    let old = snapshot(&mut cluster, 0).await;
    for _ in 0..rounds {
        writer.store_while_polling().await;
    }
    let added = [cluster.add(), cluster.add()];
    cluster.introduce_all_to(0).await;
    added.into_iter().for_each(|node| cluster.run(node));
    cluster.await_voters(3).await;
    writer.store_while_polling().await;
    let (memo, next, stored) = (writer.memo().await, writer.next, writer.stored.clone());
    cluster.crash_together(&[0, 1, 2]).await;
    drop(writer);
    copy(&old, &cluster.data(0));
    cluster.stores[0].config.peers.clone_from(&alone);
    let mut writer = Writer::new(&alone);
    (writer.next, writer.stored) = (next, stored);
    (cluster, writer, memo)
}

#[tokio::test]
async fn a_memo_makes_a_node_that_went_back_to_its_days_alone_wait_for_the_others() {
    let (mut cluster, mut writer, memo) = roll_back_to_days_alone().await;
    writer.client.recall(memo);
    cluster.run(0);
    let sent = writer.send(12);
    let early = tokio::time::timeout(Duration::from_secs(3), writer.reply()).await;
    assert!(early.is_err(), "it went on alone: {early:?}");
    (1..3).for_each(|node| cluster.run(node));
    writer.collect(sent).await;
    cluster.check(&[0, 1, 2], &writer.stored).await;
}

impl Writer {
    /// What its agents would be given to keep.
    pub async fn memo(&self) -> bytes::Bytes {
        let mut memo = None;
        until("it has a memo", async || {
            memo = self.client.memo();
            memo.is_some()
        })
        .await;
        memo.unwrap().bytes
    }

    /// Stores traces in every shard for as long as coordinators need for several polls.
    pub async fn store_while_polling(&mut self) {
        for _ in 0..5 {
            self.store(12).await;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }
}
