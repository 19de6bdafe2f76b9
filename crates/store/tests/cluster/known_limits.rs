//! Open bugs that need a new feature. Each test must fail at its last assertion, and docs/known-issues.md lists it.

use backtrail_model::{Cause, Class, Seal, TriggerNote};
use backtrail_wire::store::SealResult;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::Cluster;
use crate::writer::field;

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: a span is in the clear")]
async fn known_issue_a_stored_span_cannot_be_read_from_the_disk() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let (mut writer, mut secret) = (cluster.writer(), [0; 1024]);
    // Compression leaves random bytes as they are.
    StdRng::seed_from_u64(1).fill(&mut secret);
    let mut seal = writer.seal();
    let attribute = [field(1, b"secret"), field(2, &field(7, &secret))].concat();
    let mut groups = seal.spans.to_otlp();
    groups[0].bytes = field(2, &[field(2, &[1; 8]), field(9, &attribute)].concat()).into();
    seal.spans = groups.into();
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
    let logs: Vec<u8> = cluster.logs(0, 0).iter().flat_map(|log| std::fs::read(log).unwrap()).collect();
    assert!(!logs.windows(32).any(|bytes| bytes == &secret[..32]), "KNOWN ISSUE: a span is in the clear on the disk");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: a rebooted node waits for a silent one")]
async fn known_issue_writes_go_on_when_a_node_reboots_beside_a_silent_one() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    cluster.crash_together(&[1, 2]).await;
    cluster.lose_receipts(1);
    cluster.run(1);
    let stored = tokio::time::timeout(std::time::Duration::from_secs(5), writer.store(1)).await;
    assert!(stored.is_ok(), "KNOWN ISSUE: a rebooted node waits for a silent one");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: it is stored under its priority")]
async fn known_issue_an_undecided_trace_from_before_the_raise_is_no_error_after_it() {
    let (_turn, mut cluster, _) = crate::upgrade::released("0.7.0");
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    let (mut writer, cause) = (cluster.writer(), Cause { is_undecided: true, ..Cause::default() });
    let triggers = vec![TriggerNote { host: "host".into(), class: Class::Error, unix_us: 1, cause }];
    let seal = Seal { triggers, ..writer.seal() };
    let path = format!("/api/v1/traces/{}", seal.trace);
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
    cluster.admin(backtrail_store::admin::Action::RaiseVersion).await.unwrap();
    let class = cluster.answer(0, &path).await.1["class"].take();
    assert!(class == "undecided" || class == "error", "{class}");
    assert_eq!(class, "undecided", "KNOWN ISSUE: it is stored under its priority");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the node that is back has no vote")]
async fn known_issue_writes_go_on_when_a_node_returns_after_another_has_died() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    cluster.crash(0).await;
    cluster.await_voters(2).await;
    cluster.crash(1).await;
    cluster.run(0);
    let stored = tokio::time::timeout(std::time::Duration::from_secs(4), writer.store(1)).await;
    assert!(stored.is_ok(), "KNOWN ISSUE: the node that is back has no vote");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: no node is ready")]
async fn known_issue_a_node_that_starts_in_a_stall_is_ready_for_reads() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.crash_together(&[0, 1, 2]).await;
    for node in [0, 1] {
        cluster.lose_receipts(node);
        cluster.run(node);
    }
    let ready = crate::harness::until("it is ready", async || cluster.get(0, "/ready").await.0 == 200);
    let ready = tokio::time::timeout(std::time::Duration::from_secs(3), ready).await;
    assert!(ready.is_ok(), "KNOWN ISSUE: no node is ready, so the chart's Service leads to none");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: `expires_at` has passed")]
async fn known_issue_a_restored_traces_expiry_leaves_out_the_time_since_the_backup() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let trace = cluster.writer().store_unrivalled().await;
    let folder = cluster.back_up().await;
    cluster.crash(0).await;
    cluster.set_clocks(7 * 86_400);
    cluster.empty(&[0]).await;
    cluster.restore(&[folder]).await;
    let head = cluster.answer(0, &format!("/api/v1/traces/{trace}")).await.1;
    let time = |field: &str| humantime::parse_rfc3339(head[field].as_str().unwrap()).unwrap();
    let days = time("expires_at").duration_since(time("stored_at")).unwrap().as_secs() / 86_400;
    assert_eq!(days, 7, "KNOWN ISSUE: `expires_at` has passed, though an hour is left");
}
