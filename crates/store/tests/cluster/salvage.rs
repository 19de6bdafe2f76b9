//! What a history that the cluster has given up had acknowledged comes back from the folder that holds it.

use std::time::SystemTime;

use backtrail_model::ruling::Filing;
use backtrail_model::{Cause, Chunk, Class, Doubt, Gap, GapReason, Headline, Seal, Ticket, TraceId, TriggerNote};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use serde_json::Value;

use crate::damage::{record_with, ruin, six_packs, zero};
use crate::harness::{Cluster, SHARDS, copy, until};
use crate::rollbacks::{roll_back_to_days_alone, roll_back_to_days_alone_before};
use crate::rulings::{doubt, filed};
use crate::writer::{Writer, spans};

#[tokio::test]
async fn what_a_node_stored_after_an_unnoticed_rollback_survives_the_return_of_the_others() {
    // With more rounds, the other history has every ID that the node uses again.
    futures::future::join_all([0, 4].map(return_to_a_node_that_stored_alone)).await;
}

async fn return_to_a_node_that_stored_alone(rounds: usize) {
    let (mut cluster, mut writer, _) = roll_back_to_days_alone_before(rounds).await;
    let before = std::mem::take(&mut writer.stored);
    cluster.run(0);
    writer.store_while_polling().await;
    let meanwhile = std::mem::replace(&mut writer.stored, before);
    (1..3).for_each(|node| cluster.run(node));
    cluster.refusal(0).await;
    cluster.wipe(0);
    cluster.stores[0].config.peers = cluster.addresses();
    cluster.run(0);
    writer.store_while_polling().await;
    cluster.check(&[1, 2], &writer.stored).await;
    cluster.check(&[0, 1, 2], &meanwhile).await;
}

async fn latest(cluster: &Cluster, trace: TraceId) -> Value {
    cluster.answer(1, &format!("/api/v1/traces/{trace}?revision=latest")).await.1
}

/// An empty name stands for a gap with no host.
fn hosts_of_gaps(answer: &Value) -> Vec<&str> {
    answer["gaps"].as_array().unwrap().iter().map(|gap| gap["host"].as_str().unwrap_or_default()).collect()
}

/// Brings the newer nodes back, and waits until the lone one has handed everything over.
async fn hand_over(cluster: &mut Cluster) {
    (1..3).for_each(|node| cluster.run(node));
    let refusal = cluster.refusal(0).await;
    assert!(refusal.contains("has taken every trace"), "{refusal}");
}

#[tokio::test]
async fn a_trace_that_two_histories_have_stored_keeps_the_spans_of_both() {
    let (mut cluster, mut writer, _) = roll_back_to_days_alone().await;
    let [(trace, name), (same, its_name)] = [(); 2].map(|()| writer.stored.pop_last().unwrap());
    cluster.run(0);
    let gap = |host: &str| {
        let (host, reason) = (Some(host.into()), GapReason::Unreachable);
        Gap { host, reason, cause: None, detail: "".into(), parent_span: 0 }
    };
    // The first revision has the other history's span again, and one of its own in a chunk.
    let first = Seal { trace, spans: spans(&name, 500), chunks: 1, gaps: vec![gap("back")], ..writer.seal() };
    let chunk = Chunk { trace, attempt: first.attempt, class: first.class, index: 0, spans: spans("chunk", 500) };
    assert!(matches!(writer.ask(StoreRequest::Chunk(chunk)).await, StoreReply::Chunk { result: Ok(()), .. }));
    let triggers = vec![TriggerNote { host: "lone".into(), class: Class::Error, unix_us: 1, cause: Cause::default() }];
    let (late, headline) = (spans("late", 500), Headline { spans: 3, ..Headline::default() });
    let second = Seal { trace, base: 1, spans: late, gaps: vec![gap("gone")], triggers, headline, ..writer.seal() };
    for seal in [first, second, Seal { trace: same, spans: spans(&its_name, 500), ..writer.seal() }] {
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    hand_over(&mut cluster).await;
    let merged = latest(&cluster, trace).await;
    assert_eq!(cluster.read(1, trace, "1").await, Ok(vec![name.clone()]));
    assert_eq!(cluster.read(1, trace, "latest").await, Ok(vec![name, "chunk".into(), "late".into()]));
    assert_eq!((hosts_of_gaps(&merged), &merged["span_count"]), (vec!["gone", ""], &3.into()));
    assert_eq!(merged["triggers"][0]["host"], "lone");
    assert_eq!(latest(&cluster, same).await["revision"], 1, "a copy that adds nothing makes no revision");

    cluster.run(0);
    assert!(cluster.refusal(0).await.contains("has taken every trace"));
    assert_eq!(latest(&cluster, trace).await["revision"], merged["revision"], "a second handover changes nothing");
}

/// The lone node stores three traces in one shard, and then its disk zeroes these bytes of the second one's record.
async fn hand_over_a_damaged_record(bytes: std::ops::Range<u64>) {
    let (mut cluster, mut writer, _) = roll_back_to_days_alone().await;
    cluster.run(0);
    let in_shard = || std::iter::repeat_with(|| TraceId(rand::random())).find(|it| it.shard(SHARDS) == 0).unwrap();
    let [before, victim, after] = [(); 3].map(|()| in_shard());
    for trace in [before, victim, after] {
        let seal = Seal { trace, spans: spans("alone", 6000), ..writer.seal() };
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    cluster.stop(0).await;
    let (log, offset) = record_with(&cluster, 0, 0, &victim.0).unwrap();
    zero(&log, offset + bytes.start, bytes.count());
    cluster.run(0);
    cluster.check(&[0], &[before, after].map(|trace| (trace, "alone".into())).into()).await;
    assert_eq!(cluster.try_read(0, victim).await.unwrap_err().0, 503);
    (1..3).for_each(|node| cluster.run(node));
    let refusal = cluster.refusal(0).await;
    cluster.check(&[1, 2], &[before, after].map(|trace| (trace, "alone".into())).into()).await;
    assert!(!refusal.contains("has taken every trace") && !refusal.contains("once more"), "{refusal}");
}

#[tokio::test]
async fn a_handover_goes_on_past_a_damaged_block_and_says_so() {
    hand_over_a_damaged_record(4096..4608).await;
}

#[tokio::test]
async fn a_handover_goes_on_past_a_record_whose_header_is_gone_and_says_so() {
    hand_over_a_damaged_record(0..512).await;
}

/// The position stands for that of a lone log which is longer than the other history's. The ruling comes before it in both.
#[tokio::test]
async fn a_seal_that_is_handed_over_heeds_no_ruling_of_the_other_history() {
    let (mut cluster, mut writer, _) = roll_back_to_days_alone().await;
    cluster.run(0);
    let first = filed(writer.seal());
    let trace = first.trace;
    assert_eq!(writer.commit(first).await, SealResult::Committed);
    doubt(&mut writer, 1, "silent", Doubt::Unreachable).await;
    let second = Seal { trace, base: 1, filing: Filing { cohort: None, heeded: 1 << 20 }, ..writer.seal() };
    assert_eq!(writer.commit(second).await, SealResult::Committed);
    hand_over(&mut cluster).await;
    assert_eq!(hosts_of_gaps(&latest(&cluster, trace).await), ["silent"]);
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: it heeds no ruling")]
async fn known_issue_a_seal_that_is_handed_over_still_ends_the_silence_that_it_had_heeded() {
    let (mut cluster, mut writer, _) = roll_back_to_days_alone().await;
    cluster.run(0);
    let first = filed(writer.seal());
    let trace = first.trace;
    assert_eq!(writer.commit(first).await, SealResult::Committed);
    doubt(&mut writer, 1, "back", Doubt::Unreachable).await;
    let StoreReply::Prior { prior, .. } = writer.ask(StoreRequest::Prior { trace, ticket: Ticket(0) }).await else {
        panic!()
    };
    let filing = Filing { cohort: None, heeded: prior.unwrap().ruled_through };
    let second = Seal { trace, base: 1, filing, ..writer.seal() };
    assert_eq!(writer.commit(second).await, SealResult::Committed);
    hand_over(&mut cluster).await;
    assert_eq!(latest(&cluster, trace).await["verdict"], "complete", "KNOWN ISSUE: it heeds no ruling");
}

/// A ruling reaches only the seals before it, and a coordinator may rule in the other history before these get there.
#[tokio::test]
async fn a_seal_that_is_handed_over_during_its_watch_is_not_complete() {
    let (mut cluster, mut writer, _) = roll_back_to_days_alone().await;
    cluster.run(0);
    let (now_us, mut traces) = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64, Vec::new());
    for watched_until_unix_us in [now_us - 600_000_000, now_us + 600_000_000] {
        let seal = filed(Seal { watched_until_unix_us, round: Some(1), ..writer.seal() });
        traces.push(seal.trace);
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    hand_over(&mut cluster).await;
    assert_eq!(latest(&cluster, traces[0]).await["verdict"], "complete");
    assert_eq!(latest(&cluster, traces[1]).await["verdict"], "unverified");
}

/// Node 1 of a pair cannot read the group's log, whose mark lags, and node 0 has gone back to that mark. Nothing has seen
/// what `commit` stored. Returns once the pair has gone on, and the disk reads again.
async fn set_aside_beside_an_old_partner(group: u32, commit: impl AsyncFnOnce(&Cluster, &mut Writer)) -> Cluster {
    let (mut cluster, mut writer) = six_packs(2).await;
    let [folder, partners] = [1, 0].map(|node| cluster.data(node).join(format!("group-{group}")));
    let [old, intact] = ["old", "intact"].map(|name| cluster.dir.path().join(name));
    for node in 0..2 {
        cluster.stop(node).await;
    }
    copy(&partners, &old);
    let old_mark = std::fs::read(folder.join("committed")).unwrap();
    (0..2).for_each(|node| cluster.run(node));
    cluster.settle().await;
    commit(&cluster, &mut writer).await;
    cluster.crash_together(&[0, 1]).await;
    let mut writer = writer.restarted(&cluster);
    (0..2).for_each(|node| cluster.lose_receipts(node));
    copy(&old, &partners);
    std::fs::write(folder.join("committed"), old_mark).unwrap();
    copy(&folder, &intact);
    ruin(&cluster, 1, group);
    (0..2).for_each(|node| cluster.run(node));
    writer.store(3).await;
    cluster.settle().await;
    let denial = cluster.answer(0, &format!("/api/v1/traces/{:032x}", 1000)).await.1;
    assert!(denial["caveat"].is_string(), "{denial}");
    let mut folders = cluster.data(1).read_dir().unwrap().map(|it| it.unwrap().path());
    let aside = folders.find(|path| path.file_name().unwrap().to_string_lossy().starts_with("unreadable-")).unwrap();
    cluster.stop(1).await;
    copy(&intact, &aside);
    cluster.run(1);
    until("the folder has been handed over", async || !aside.exists()).await;
    cluster
}

#[tokio::test]
async fn the_traces_that_only_a_log_which_was_set_aside_has_come_back_once_it_can_be_read() {
    let mut stored = <_>::default();
    let cluster = set_aside_beside_an_old_partner(0, async |_, writer| {
        writer.store(3).await;
        stored = writer.stored.clone();
    })
    .await;
    cluster.check(&[0, 1], &stored).await;
}

#[tokio::test]
async fn a_fleets_log_that_was_set_aside_gives_back_its_triggers_and_shows_a_lost_host() {
    let trace = TraceId::from(2000);
    let cluster = set_aside_beside_an_old_partner(1, async |cluster, writer| {
        cluster.trigger(0, trace).await;
        writer.report("lost", 1, <_>::default()).await;
    })
    .await;
    assert_eq!(cluster.read(0, trace, "1").await, Err((404, "pending".into())));
    assert_eq!(cluster.answer(0, "/api/v1/fleet").await.1["roster_confirmed"], false);
}
