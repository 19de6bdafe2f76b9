//! What a move must not change.

use std::time::{Duration, Instant};

use backtrail_model::{Chunk, Class, Doubt, Seal, TraceId};
use backtrail_wire::store::StoreRequest;
use serde_json::Value;

use super::objects::Fault;
use super::{DAY_S, HOUR_S, Rig, span};
use crate::harness::until;
use crate::rulings::doubt;

impl Rig {
    /// Traces of two classes, with rulings, later seals and a chunk.
    pub(super) async fn store_all_sorts(&mut self) -> Vec<TraceId> {
        let mut traces = self.store(6).await;
        doubt(&mut self.writer, 1, "a", Doubt::Crashed).await;
        for _ in 0..6 {
            let seal = self.seal(Class::Slow);
            traces.push(self.commit(seal).await);
        }
        for trace in [traces[0], traces[7]] {
            let later = Seal { trace, base: 1, ..self.seal(Class::Error) };
            self.commit(later).await;
        }
        let giant = Seal { chunks: 1, ..self.seal(Class::Error) };
        let (Seal { trace, attempt, class, .. }, spans) = (giant.clone(), span(1, "cart", "chunk", 1));
        self.writer.ask(StoreRequest::Chunk(Chunk { trace, attempt, class, index: 0, spans })).await;
        traces.push(self.commit(giant).await);
        traces
    }

    pub(super) async fn revision(&self, trace: TraceId, revision: &str) -> Value {
        self.cluster.answer(0, &format!("/api/v1/traces/{trace}?revision={revision}")).await.1
    }
}

#[tokio::test]
async fn every_answer_is_the_same_before_during_and_after_a_move_and_on_a_rebuilt_node() {
    let mut rig = Rig::start(3, 2).await;
    let traces = rig.store_all_sorts().await;
    let before = rig.answers(0, &traces).await;
    let count = |query: &str| before[query].1.as_array().unwrap().len();
    assert_eq!(["", "verdict=unverified", "attribute=order=7", "attribute=order=chunk"].map(count), [13, 6, 1, 1]);
    assert_eq!(before["/api/v1/kinds"].1["total"], 13);

    rig.objects.set(Fault::HoldsAfter(2));
    rig.skip(2 * HOUR_S);
    rig.objects.until_asked(3).await;
    rig.check(&traces, &before).await;
    rig.objects.set(Fault::None);
    let moving = until("the traces have moved", async || rig.moved().await == traces.len() as u64);
    tokio::join!(rig.check(&traces, &before), moving);

    rig.until_off_the_disks().await;
    rig.check(&traces, &before).await;
    // Each node in turn loses all that it has, so that only the bucket and the logs' bases are left.
    for node in 0..3 {
        rig.cluster.crash(node).await;
        rig.cluster.wipe(node);
        rig.cluster.run(node);
        rig.cluster.settle().await;
    }
    rig.check(&traces, &before).await;
}

#[tokio::test]
async fn a_trace_moves_whole_with_a_seal_that_is_young_or_comes_during_its_upload() {
    let mut rig = Rig::start(1, 1).await;
    // As on a disk that is half full.
    rig.cluster.stores[0].config.move_once_quiet_for = Duration::ZERO;
    rig.restart_all().await;
    let traces = rig.store(3).await;
    rig.skip(HOUR_S / 2);
    let (young, staying) = (Seal { trace: traces[0], base: 1, ..rig.seal(Class::Error) }, rig.store(1).await[0]);
    rig.commit(young).await;
    // The first seal comes during the part's upload, and the second during the manifest's, just before the claim.
    rig.objects.set(Fault::HoldsAfter(0));
    rig.skip(HOUR_S * 3 / 4);
    // A part takes two uploads at once, and two reads. So six more requests come before the manifest's.
    for (trace, held, next) in [(traces[1], 2, Fault::HoldsAfter(6)), (traces[2], 7, Fault::None)] {
        rig.objects.until_asked(held).await;
        let late = Seal { trace, base: 1, ..rig.seal(Class::Error) };
        rig.commit(late).await;
        rig.objects.set(next);
    }
    until("the traces have moved", async || rig.moved().await == 3).await;
    for (trace, spans) in traces.iter().zip([["2", "5"], ["3", "7"], ["4", "8"]]) {
        assert_eq!(rig.cluster.read(0, *trace, "2").await.unwrap(), spans);
    }
    assert_eq!(rig.status(0, &traces).await, [2, 1, 2, 1, 2, 1]);
    assert_eq!(rig.found(0, "").await, [traces[2], traces[1], staying, traces[0]]);
    assert_eq!(rig.cluster.answer(0, "/api/v1/kinds").await.1["total"], 4);
}

#[tokio::test]
async fn a_seal_that_comes_during_the_upload_keeps_its_trace_in_the_log_until_it_is_quiet() {
    let mut rig = Rig::start(1, 1).await;
    let traces = rig.store(2).await;
    rig.objects.set(Fault::HoldsAfter(0));
    rig.skip(2 * HOUR_S);
    rig.objects.until_asked(2).await;
    let late = Seal { trace: traces[1], base: 1, ..rig.seal(Class::Error) };
    rig.commit(late).await;
    rig.objects.set(Fault::None);
    until("the quiet trace has moved", async || rig.moved().await > 0).await;
    assert_eq!(rig.moved().await, 1);
    rig.skip(180);
    until("the other has moved", async || rig.moved().await == 2).await;
    assert_eq!(rig.cluster.read(0, traces[1], "latest").await.unwrap(), ["3", "4"]);
}

#[tokio::test]
async fn a_restored_store_has_its_moved_traces_and_goes_on_moving() {
    let mut rig = Rig::start(1, 1).await;
    let moved = rig.store(3).await;
    rig.move_all(3).await;
    rig.until_off_the_disks().await;
    let in_log = rig.store(3).await;
    let backup = rig.cluster.back_up().await;
    rig.cluster.empty(&[0]).await;
    rig.cluster.restore(&[backup]).await;
    rig.cluster.check(&[0], &rig.writer.stored).await;
    assert_eq!(rig.found(0, "").await.len(), 6);

    // The doubt that the restore casts outlasts the log of that time.
    rig.writer = rig.writer.restarted(&rig.cluster);
    let later = rig.store(1).await[0];
    let traces = [moved[0], in_log[0], later];
    let before = rig.answers(0, &traces).await;
    for trace in [moved[0], in_log[0]] {
        assert_eq!(rig.revision(trace, "1").await["maybe_lost_revisions"], true);
    }
    rig.move_all(4).await;
    rig.until_off_the_disks().await;
    rig.check(&traces, &before).await;
    assert_eq!(rig.revision(1.into(), "1").await["state"], "maybe_lost");
    assert_eq!(rig.cluster.answer(0, "/api/v1/traces").await.1["maybe_lost_shards"], serde_json::json!([0]));
    assert_eq!(rig.cluster.answer(0, "/api/v1/traces?start=1h").await.1["maybe_lost_shards"], serde_json::json!([]));
    rig.skip(31 * DAY_S);
    until("the doubt ends", async || rig.revision(1.into(), "1").await["state"] == "unknown").await;
}

#[tokio::test]
async fn a_trace_moves_only_once_it_has_been_quiet_while_its_shard_could_take_a_seal() {
    const QUIET: Duration = Duration::from_secs(6);
    let mut rig = Rig::start(1, 1).await;
    let config = &mut rig.cluster.stores[0].config;
    (config.move_once_quiet_for, config.move_once_served_for) = (QUIET, None);
    let traces = rig.store(3).await;
    // All are due as the store comes back, and late work has been waiting for it.
    rig.cluster.crash(0).await;
    rig.skip(2 * HOUR_S);
    let restarted = Instant::now();
    rig.cluster.run(0);
    let mut base = 0;
    let mut revise = async |rig: &mut Rig| {
        base += 1;
        let late = Seal { trace: traces[1], base, ..rig.seal(Class::Error) };
        rig.commit(late).await;
    };
    while rig.cluster.get(0, "/ready").await.0 != 200 || rig.moved().await == 0 {
        revise(&mut rig).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(restarted.elapsed() >= QUIET);
    revise(&mut rig).await;
    assert_eq!(rig.moved().await, 1);
    until("the others move too", async || rig.moved().await == 3).await;
}

#[tokio::test]
#[ignore = "it measures, and takes minutes"]
async fn time_a_read_and_a_search_for_a_rare_value_with_30_ms_a_request() {
    const PARTS: usize = 341;
    let mut rig = Rig::start(1, 1).await;
    let oldest = rig.store(1).await[0];
    for _ in 0..PARTS {
        rig.move_all(1).await;
        rig.store(1).await;
    }
    for _ in 0..3 {
        rig.objects.set(Fault::None);
        rig.restart_all().await;
        let (read, search) = (format!("/api/v1/traces/{oldest}"), "/api/v1/traces?attribute=order=none".into());
        rig.cluster.answer(0, "/api/v1/traces?start=1m").await;
        for path in [read, search] {
            rig.objects.set(Fault::Slow(Duration::from_millis(30)));
            let began = Instant::now();
            assert_eq!(rig.cluster.answer(0, &path).await.0, 200);
            println!("{path}: {:?} and {} requests, with {PARTS} parts", began.elapsed(), rig.objects.count_requests());
        }
    }
}
