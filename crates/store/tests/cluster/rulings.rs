//! Rulings give the same revisions on every replica, whatever it has been through.

use backtrail_model::ruling::{Change, Cohort, Decree, Filing, Ruling};
use backtrail_model::{Doubt, Seal, Ticket, TraceId};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use serde_json::Value;

use crate::damage::{record_with, zero};
use crate::harness::{Cluster, until};
use crate::writer::Writer;

pub fn filed(seal: Seal) -> Seal {
    Seal { filing: Filing { cohort: Some(Cohort::of(5, &[])), heeded: 0 }, ..seal }
}

pub async fn doubt(writer: &mut Writer, serial: u64, host: &str, cause: Doubt) {
    let change = Change::Add { host: host.into(), cause, detail: "a detail".into() };
    let rulings = vec![Ruling { sealer: 1, batches: 0..=9, silent: None, except: Vec::new(), change }];
    let decree = Decree { author: 1, serial, since_unix_us: 0, rulings };
    assert_eq!(writer.ask(StoreRequest::Rule(decree.into())).await, StoreReply::Ruled(serial));
}

/// Waits until the node gives these revisions of each trace, as the hosts of their gaps.
async fn expect(cluster: &Cluster, node: usize, traces: &[TraceId], revisions: &[&str]) {
    for trace in traces {
        let read = async |number| cluster.answer(node, &format!("/api/v1/traces/{trace}?revision={number}")).await.1;
        until("the node has every revision", async || {
            let first = read(1).await;
            first["latest_revision"] == revisions.len() || first["readable_revisions"] == revisions.len()
        })
        .await;
        for (number, expected) in (1..).zip(revisions) {
            let gaps = read(number).await["gaps"].take();
            let hosts = gaps.as_array().unwrap().iter().map(|gap: &Value| gap["host"].as_str().unwrap());
            assert_eq!(hosts.collect::<String>(), *expected, "revision {number} on node {node}");
        }
    }
}

#[tokio::test]
async fn ruled_revisions_keep_their_numbers_through_a_restart_a_lost_index_and_a_lost_disk() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, mut traces) = (cluster.writer(), Vec::new());
    for _ in 0..6 {
        let seal = filed(writer.seal());
        traces.push(seal.trace);
        writer.commit(seal).await;
    }
    doubt(&mut writer, 1, "a", Doubt::Crashed).await;
    doubt(&mut writer, 2, "b", Doubt::Unreachable).await;
    for &trace in &traces {
        let StoreReply::Prior { prior, .. } = writer.ask(StoreRequest::Prior { trace, ticket: Ticket(0) }).await else {
            panic!()
        };
        let prior = prior.unwrap();
        assert_eq!((prior.revision, prior.gaps.len(), prior.ruled.len()), (1, 2, 2));
        let filing = Filing { cohort: None, heeded: prior.ruled_through };
        let later = Seal { trace, base: prior.revision, filing, ..writer.seal() };
        assert_eq!(writer.commit(later).await, SealResult::Committed);
    }
    // A retry that comes late does not bring the silence back.
    doubt(&mut writer, 2, "b", Doubt::Unreachable).await;
    cluster.settle().await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    (0..3).for_each(|group| std::fs::remove_dir_all(cluster.data(1).join(format!("group-{group}/index"))).unwrap());
    cluster.wipe(2);
    (0..3).for_each(|node| cluster.run(node));
    doubt(&mut writer, 3, "c", Doubt::Evicted).await;

    for alone in 0..3 {
        cluster.settle().await;
        let others: Vec<usize> = (0..3).filter(|&node| node != alone).collect();
        cluster.crash_together(&others).await;
        expect(&cluster, alone, &traces, &["", "a", "ab", "a", "ac"]).await;
        others.into_iter().for_each(|node| cluster.run(node));
    }
}

/// A lone node, with one trace whose revisions are a seal, a ruling, a second seal and two more rulings.
async fn twice_sealed() -> (Cluster, TraceId) {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    let first = filed(writer.seal());
    let trace = first.trace;
    writer.commit(first).await;
    doubt(&mut writer, 1, "first-host", Doubt::Crashed).await;
    let second = Seal { trace, base: 1, ..writer.seal() };
    assert_eq!(writer.commit(second).await, SealResult::Committed);
    doubt(&mut writer, 2, "second-host", Doubt::Crashed).await;
    doubt(&mut writer, 3, "third-host", Doubt::Crashed).await;
    (cluster, trace)
}

#[tokio::test]
async fn no_ruling_takes_the_number_of_a_seal_or_a_decree_that_is_damaged_everywhere() {
    // The second seal's record takes the one page before the second decree's. The decree keeps its header.
    for (offset, len, left) in [(-4096, 512, 2), (128, 16, 3)] {
        let (mut cluster, trace) = twice_sealed().await;
        let path = |revision: &str| format!("/api/v1/traces/{trace}?revision={revision}");
        let read = async |cluster: &Cluster, revision: &str| {
            let (status, mut body) = cluster.answer(0, &path(revision)).await;
            (status, body["span_count"].take(), body["gaps"].take())
        };
        let mut expected = Vec::new();
        for number in 1..=left {
            expected.push(read(&cluster, &number.to_string()).await);
        }
        cluster.stop(0).await;
        let (log, decree) = record_with(&cluster, 0, 0, b"second-host").unwrap();
        zero(&log, decree.strict_add_signed(offset), len);
        std::fs::remove_dir_all(cluster.data(0).join("group-0/index")).unwrap();
        cluster.run(0);
        cluster.settle().await;
        for (number, expected) in (1..).zip(expected) {
            assert_eq!((expected.0, read(&cluster, &format!("{number}")).await), (200, expected));
        }
        for revision in [&(left + 1).to_string(), "latest"] {
            assert_eq!(cluster.get(0, &path(revision)).await.0, 503, "revision {revision}, with {left} left");
        }
    }
}
