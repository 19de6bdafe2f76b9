//! What the shards keep and count for the ledger.

use std::sync::Arc;

use backtrail_model::{
    Class, Epoch, HostId, OpenTriggers, PendingTrigger, RefusalReason, Seal, StoredBy, TraceId, TriggerId,
};
use backtrail_wire::store::{ManualOutcome, SealResult, StoreReply, StoreRequest, Sync};

use crate::harness::{Cluster, SHARDS, copy, files, until};
use crate::writer::host_sync;

#[tokio::test]
async fn a_refusal_outlives_restarts_and_a_lost_disk_until_its_trace_is_stored() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, trace) = (cluster.writer(), TraceId::from(0x5f0c_1e7a_9b3d_4c2e_8a6f_0b1d_2c3e_4f50));
    cluster.trigger(0, trace).await;
    let StoreReply::Sync(synced) = writer.ask(StoreRequest::Sync(Box::default())).await else { panic!() };
    let refusal = ManualOutcome::Refused(RefusalReason::NotFound);
    let manual_outcomes = synced.manual.iter().map(|pending| (pending.trigger.id, refusal)).collect();
    let fired = synced.manual.len() as u64;
    writer.ask(StoreRequest::Sync(Sync { manual_outcomes, ..Default::default() }.into())).await;
    // Nothing else in the shard has the trace's ID.
    let has_trace = |file: &std::path::PathBuf| {
        std::fs::read(file).is_ok_and(|bytes| bytes.windows(16).any(|window| window == trace.0))
    };
    for node in 0..3 {
        let dir = cluster.data(node).join(format!("group-{}", trace.shard(SHARDS)));
        until("the shard has the refusal", async || files(&dir).iter().any(has_trace)).await;
    }
    cluster.settle().await;

    cluster.stop(0).await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    let counts = async || {
        let manual = cluster.answer(0, "/api/v1/ledger").await.1["manual"].clone();
        ["refused", "merged"].map(|outcome| manual[outcome].as_u64().unwrap())
    };
    assert_eq!(counts().await, [fired, 0]);
    assert_eq!(cluster.read(2, trace, "1").await, Err((404, "refused".into())));
    let stored_by = StoredBy { id: TriggerId { host: HostId(1), epoch: Epoch(1), sequence: 0 }, class: Class::Error };
    let seal = Seal { trace, stored_by: Some(stored_by), ..writer.seal() };
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
    until("the refusal is overturned", async || counts().await == [0, fired]).await;
}

#[tokio::test]
async fn each_trace_is_counted_once_though_its_seals_are_repeated_and_nodes_crash() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, mut sequence) = (cluster.writer(), 0..);
    for node in [0, 1, 2, 0] {
        for _ in 0..50 {
            let first = writer.seal();
            for seal in [Seal { trace: first.trace, ..writer.seal() }, first] {
                let id = TriggerId { host: HostId(1), epoch: Epoch(1), sequence: sequence.next().unwrap() };
                let seal = Arc::new(Seal { stored_by: Some(StoredBy { id, class: Class::Error }), ..seal });
                (0..2).for_each(|_| writer.client.send(StoreRequest::Seal(seal.clone())));
            }
        }
        writer.reply().await;
        cluster.crash(node).await;
        for _ in 1..200 {
            writer.reply().await;
        }
        cluster.run(node);
        cluster.settle().await;
    }
    let stored = async || cluster.answer(0, "/api/v1/ledger").await.1["error"]["stored"].as_u64().unwrap();
    until("they are counted", async || stored().await >= 200).await;
    assert_eq!(stored().await, 200);
}

#[tokio::test]
async fn a_large_ledger_is_not_saved_again_for_each_segment_of_its_log() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (mut writer, mut sequences) = (cluster.writer(), 1..);
    let trigger = |sequence| PendingTrigger { trace: 1.into(), sequence, class: Class::Error, count: 1 };
    // The state and each report take 1 MB, which is half a segment.
    let open = OpenTriggers { pending: (0..50_000).map(trigger).collect(), ..OpenTriggers::default() };
    let mut segments_after_report = async || {
        let mut sync = host_sync("host", 1, open.clone());
        sync.statuses[0].status.sequence = sequences.next().unwrap();
        writer.ask(StoreRequest::Sync(sync.into())).await;
        // A node looks once in a beat whether a snapshot is due.
        tokio::time::sleep(backtrail_store_client::beat::BEAT).await;
        cluster.logs(0, SHARDS).len()
    };
    until("the log has grown", async || segments_after_report().await >= 3).await;
    until("a snapshot has replaced it", async || segments_after_report().await < 3).await;
}

impl Cluster {
    /// Waits until so many errors count as stored, and as refused or lost.
    pub async fn await_ledger(&self, expected: [usize; 2]) {
        until(&format!("the ledger has {expected:?}"), async || {
            let errors = self.answer(0, "/api/v1/ledger").await.1["error"].take();
            ["stored", "refused"].map(|outcome| errors[outcome].as_u64().unwrap() as usize) == expected
        })
        .await;
    }
}

/// The shard leads the lost entries' term again, and has passed them when the ledger first looks.
#[tokio::test]
async fn traces_that_a_lone_nodes_shard_loses_by_itself_count_as_lost() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let folder = |cluster: &Cluster, group| cluster.data(0).join(format!("group-{group}"));
    let saved = |cluster: &Cluster, name: &str, group| cluster.dir.path().join(format!("{name}-{group}"));
    let mut next = 1;
    for (name, traces) in [("first", 0), ("long", 30), ("short", 7)] {
        let mut writer = cluster.writer();
        (writer.next, writer.is_counted) = (next, true);
        for _ in 0..traces {
            writer.store_unrivalled().await;
        }
        cluster.await_ledger([traces, 0]).await;
        cluster.stop(0).await;
        next = writer.next;
        drop(writer);
        (0..2).for_each(|group| copy(&folder(&cluster, group), &saved(&cluster, name, group)));
        for (group, name) in (0..).zip(if name == "short" { ["long", "short"] } else { ["first"; 2] }) {
            copy(&saved(&cluster, name, group), &folder(&cluster, group));
        }
        cluster.run(0);
    }
    cluster.await_ledger([30, 7]).await;
}

/// The survivor is behind in the shard, and current in the fleet's group.
#[tokio::test]
async fn traces_that_a_shard_loses_after_they_were_counted_count_as_lost() {
    futures::future::join_all([0, 5].map(async |kept| {
        let mut cluster = Cluster::plan(3, |_| {});
        cluster.found(1).await;
        let mut writer = cluster.writer();
        let mut store = async |cluster: &Cluster, count: usize, expected: [usize; 2]| {
            for _ in 0..count {
                let id = TriggerId { host: HostId(1), epoch: Epoch(1), sequence: writer.next };
                let seal = Seal { stored_by: Some(StoredBy { id, class: Class::Error }), ..writer.seal() };
                assert_eq!(writer.commit(seal).await, SealResult::Committed);
            }
            cluster.await_ledger(expected).await;
            cluster.settle().await;
        };
        let (shard, old) = (cluster.data(0).join("group-0"), cluster.dir.path().join("old"));
        store(&cluster, kept, [kept, 0]).await;
        cluster.stop(0).await;
        copy(&shard, &old);
        cluster.run(0);
        store(&cluster, 7, [kept + 7, 0]).await;
        cluster.crash_together(&[0, 1, 2]).await;
        copy(&old, &shard);
        cluster.run(0);
        for gone in [1, 2] {
            cluster.abandon(gone).await;
        }
        store(&cluster, 30, [kept + 30, 7]).await;
    }))
    .await;
}

#[tokio::test]
async fn a_pool_that_reports_under_a_provisional_name_and_its_own_is_counted_once() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (mut writer, provisional) = (cluster.writer(), "host.provisional-01234567");
    for (name, epoch, fired, total) in
        [(provisional, 1, 50, 50), ("host", 1, 53, 53), (provisional, 1, 60, 60), ("host", 2, 1, 61)]
    {
        let mut sync = host_sync(name, epoch, OpenTriggers::default());
        let status = &mut sync.statuses[0].status;
        (status.sequence, status.ledger[Class::Error as usize].fired) = (fired, fired);
        writer.ask(StoreRequest::Sync(sync.into())).await;
        assert_eq!(cluster.answer(0, "/api/v1/ledger").await.1["error"]["fired"], total);
    }
}
