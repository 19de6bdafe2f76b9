//! Full disks still elect, commit and expire, and keep the room for errors.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_model::{Class, Gap, GapReason, RefusalReason, Seal, TraceId};
use backtrail_wire::store::{ManualOutcome, SealResult, StoreReply, StoreRequest, Sync};
use tokio::time::sleep;

use crate::harness::{Cluster, copy, until};
use crate::writer::spans;

#[tokio::test]
async fn nodes_that_restart_full_with_packs_that_only_one_has_still_expire_them() {
    let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(600).into())).await;
    let (mut writer, dir) = (cluster.writer(), cluster.dir.path().to_owned());
    let old = |node: usize| dir.join(format!("old-{node}"));
    for node in 0..3 {
        cluster.crash(node).await;
        copy(&cluster.data(node), &old(node));
    }
    (0..3).for_each(|node| cluster.run(node));
    writer.store(10).await;
    cluster.settle().await;
    for node in 0..3 {
        cluster.crash(node).await;
        cluster.stores[node].config.max_disk = Some(1);
    }
    (1..3).for_each(|node| copy(&old(node), &cluster.data(node)));
    (0..3).for_each(|node| cluster.run(node));
    let is_led = async || cluster.get(0, "/api/v1/cluster").await.1["leaderless_groups"] == 0;
    until("every group has a leader", is_led).await;
    cluster.check(&[0], &writer.stored).await;
    cluster.set_clocks(700);
    for &trace in writer.stored.keys() {
        until("it expires", async || cluster.read(0, trace, "1").await == Err((404, "expired".into()))).await;
    }
}

#[tokio::test]
async fn refusals_wait_for_room_and_are_counted_meanwhile() {
    const DISK: u64 = 32 << 20;
    let mut cluster = Cluster::plan(1, |config| config.max_disk = Some(DISK));
    cluster.found(1).await;
    let (mut writer, trace) = (cluster.writer(), TraceId(rand::random()));
    let seal = Seal { class: Class::Error, spans: spans("large", DISK as usize * 85 / 100), ..writer.seal() };
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
    until("only errors have room", async || cluster.metric(0, "disk_admits").await == 2).await;

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let body = serde_json::json!({ "trace_id": trace.to_string() });
    let send = async || http.post(cluster.url(0, "/api/v1/triggers")).json(&body).send().await.unwrap().status();
    until("the trigger is accepted", async || send().await == 202).await;
    let StoreReply::Sync(synced) = writer.ask(StoreRequest::Sync(Box::default())).await else { panic!() };
    let manual_outcomes = vec![(synced.manual[0].trigger.id, ManualOutcome::Refused(RefusalReason::NotFound))];
    writer.ask(StoreRequest::Sync(Sync { manual_outcomes, ..Default::default() }.into())).await;
    until("it is counted", async || cluster.answer(0, "/api/v1/ledger").await.1["manual"]["refused"] == 1).await;
    let is_filed = |cluster: &Cluster| {
        let logs = cluster.logs(0, 0).into_iter().flat_map(std::fs::read);
        logs.into_iter().any(|log| log.rchunks(1 << 16).take(1).any(|end| end.windows(16).any(|it| it == trace.0)))
    };
    // The fleet's leader offers the refusal to the shard eight times in this time.
    sleep(Duration::from_secs(2)).await;
    assert!(!is_filed(&cluster));

    cluster.stop(0).await;
    cluster.stores[0].config.max_disk = None;
    cluster.run(0);
    until("the shard has the refusal", async || is_filed(&cluster)).await;
}

#[tokio::test]
async fn a_follower_on_a_narrow_link_does_not_keep_the_leader_from_deleting() {
    const PACKS: u64 = 60;
    let mut cluster = Cluster::plan(3, |config| config.retention = Some(Duration::from_secs(48).into()));
    cluster.found(1).await;
    let mut writer = cluster.writer();
    let follower = (cluster.leader().await + 1) % 3;
    cluster.stores[follower].faults.is_far.store(true, Relaxed);
    for _ in 0..PACKS {
        let seal = Seal { spans: spans("large", 1 << 20), ..writer.seal() };
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    cluster.set_clocks(100);
    let mebibytes =
        |node| cluster.logs(node, 0).iter().flat_map(|log| log.metadata()).map(|it| it.len()).sum::<u64>() >> 20;
    let is_freed = async || (0..3).all(|node| node == follower || mebibytes(node) == 0);
    until("the quick nodes have deleted the packs", is_freed).await;
    let sent = cluster.stores[follower].faults.far_bytes.load(Relaxed) as u64 >> 20;
    assert!(sent < PACKS, "they waited until the follower had {sent} MiB");
}

#[tokio::test]
async fn a_full_store_takes_a_correction_or_refuses_it_and_never_leaves_it_waiting() {
    const FULL: SealResult = SealResult::Refused(RefusalReason::StoreFull);
    for nodes in [1, 3] {
        let mut cluster = Cluster::plan(nodes, |_| {});
        cluster.found(1).await;
        let (mut writer, all) = (cluster.writer(), cluster.up());
        let trace = writer.store_unrivalled().await;
        cluster.crash_together(&all).await;
        cluster.stores.iter_mut().for_each(|store| store.config.max_disk = Some(1));
        all.iter().for_each(|&node| cluster.run(node));
        let gap = Gap { host: None, reason: GapReason::Running, cause: None, detail: "".into(), parent_span: 0 };
        for (spans, result) in [(spans("large", 1 << 20), FULL), (<_>::default(), SealResult::Committed)] {
            let seal = Seal { trace, base: 1, gaps: vec![gap.clone()], spans, is_correction: true, ..writer.seal() };
            assert_eq!(writer.commit(seal).await, result);
            let other = writer.seal();
            assert_eq!(writer.commit(other).await, FULL);
        }
        let latest = cluster.answer(0, &format!("/api/v1/traces/{trace}?revision=latest")).await.1;
        assert_eq!(latest["complete"], false, "{latest}");
    }
}
