//! Open bugs. Each test must fail at its last assertion, and docs/known-issues.md lists it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_model::{Class, Seal};
use tokio::time::sleep;

use super::objects::Fault;
use super::{HOUR_S, Rig};
use crate::harness::until;

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: each stay is counted")]
async fn known_issue_a_trace_that_is_sealed_again_while_nothing_shows_its_move_is_counted_once() {
    let mut rig = Rig::start(1, 1).await;
    let first = rig.seal(Class::Error);
    let trace = rig.commit(first).await;
    rig.move_all(1).await;
    rig.begin_sequel(trace).await;
    assert_eq!(rig.cluster.answer(0, "/api/v1/kinds").await.1["total"], 1, "KNOWN ISSUE: each stay is counted");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: forwarding begins with the log")]
async fn known_issue_forwarding_begins_with_the_moved_traces() {
    let (mut rig, is_up, taken) = super::faults::with_backend_down().await;
    let backend = rig.cluster.stores[0].config.api.forwarding.forward_to.take();
    rig.restart_all().await;
    let (_, moved) = rig.leak(None).await;
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    is_up.store(true, Relaxed);
    rig.cluster.stores[0].config.api.forwarding.forward_to = backend;
    rig.restart_all().await;
    let (_, fresh) = rig.leak(None).await;
    until("the fresh trace is forwarded", async || fresh.is_in(&taken.lock().unwrap())).await;
    assert!(moved.is_in(&taken.lock().unwrap()), "KNOWN ISSUE: forwarding begins with the log");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the shard's moves wait")]
async fn known_issue_a_revised_trace_whose_part_is_lost_holds_up_no_other() {
    let mut rig = Rig::start(1, 1).await;
    let (trace, secret) = rig.leak(None).await;
    rig.move_all(1).await;
    rig.leak(Some(trace)).await;
    let (data, _) = rig.objects.all().await.into_iter().find(|(_, content)| secret.is_in(content)).unwrap();
    rig.objects.replace(&data, None).await;
    rig.restart_all().await;
    rig.store(1).await;
    rig.skip(2 * HOUR_S);
    sleep(Duration::from_secs(3)).await;
    assert!(rig.moved().await > 0, "KNOWN ISSUE: the shard's moves wait");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the ledger waits")]
async fn known_issue_the_ledger_goes_on_while_a_moved_refusal_cannot_be_read() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.refuse().await;
    rig.store(1).await;
    rig.move_all(1).await;
    rig.objects.set(Fault::Absent);
    rig.restart_all().await;
    rig.writer.is_counted = true;
    let seal = Seal { trace, ..rig.seal(Class::Error) };
    rig.commit(seal).await;
    rig.store(1).await;
    sleep(Duration::from_secs(3)).await;
    let stored = rig.cluster.answer(0, "/api/v1/ledger").await.1["error"]["stored"].as_u64();
    assert!(stored > Some(0), "KNOWN ISSUE: the ledger waits");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: it shows until the bucket is read")]
async fn known_issue_a_restored_store_never_shows_a_deleted_trace() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.store(1).await[0];
    let backup = rig.cluster.back_up().await;
    rig.ask("DELETE", trace, "").await;
    rig.cluster.empty(&[0]).await;
    rig.objects.set(Fault::Absent);
    rig.cluster.restore(&[backup]).await;
    assert!(rig.cluster.read(0, trace, "1").await.is_err(), "KNOWN ISSUE: it shows until the bucket is read");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: it counts twice")]
async fn known_issue_a_trace_that_is_deleted_before_its_move_and_triggered_after_it_counts_as_stored_once() {
    assert_eq!(Rig::start(1, 1).await.count_with_a_deleted_trace_twice(false).await, 2, "KNOWN ISSUE: it counts twice");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: only a log's commits are counted")]
async fn known_issue_the_ledger_counts_the_moved_traces_that_an_abandoned_shard_goes_on_with() {
    let rig = super::resuming::abandon_beside_a_replica_that_is_behind(false).await;
    let stored = rig.cluster.answer(2, "/api/v1/ledger").await.1["error"]["stored"].as_u64();
    assert!(stored >= Some(5), "KNOWN ISSUE: only a log's commits are counted");
}
