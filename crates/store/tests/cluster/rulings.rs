//! Rulings give the same revisions on every replica, whatever it has been through.

use backtrail_model::ruling::{Change, Cohort, Decree, Filing, Ruling};
use backtrail_model::{Doubt, Seal, Ticket, TraceId};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use serde_json::Value;

use crate::harness::{Cluster, until};
use crate::writer::Writer;

fn filed(seal: Seal) -> Seal {
    Seal { filing: Filing { cohort: Some(Cohort::of(5, &[])), heeded: 0 }, ..seal }
}

async fn doubt(writer: &mut Writer, serial: u64, host: &str, cause: Doubt) {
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
