//! A trace that has moved keeps its one history.

use backtrail_model::{Chunk, Class, Doubt, Epoch, Gap, GapReason, HostId, Seal, StoredBy, Ticket, TraceId, TriggerId};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use serde_json::Value;

use super::objects::Fault;
use super::{DAY_S, HOUR_S, Rig, span};
use crate::harness::until;
use crate::rulings::doubt;

impl Rig {
    /// Seals a moved trace on a lone node that has lost its index and its shelf, while the bucket is away.
    pub(super) async fn begin_sequel(&mut self, trace: TraceId) {
        self.until_off_the_disks().await;
        self.cluster.crash(0).await;
        ["bucket", "group-0/index"]
            .iter()
            .for_each(|it| std::fs::remove_dir_all(self.cluster.data(0).join(it)).unwrap());
        self.objects.set(Fault::Absent);
        self.cluster.run(0);
        let sequel = Seal { trace, ..self.seal(Class::Error) };
        self.commit(sequel).await;
        self.objects.set(Fault::None);
        until("the shelf is back", async || self.cluster.try_read(0, 1.into()).await.unwrap_err().0 == 404).await;
    }

    async fn count(&self, query: &str) -> Value {
        self.cluster.answer(0, &format!("/api/v1/kinds?{query}")).await.1["total"].take()
    }

    async fn rebuild_each_node(&mut self) {
        self.until_off_the_disks().await;
        for node in 0..3 {
            self.cluster.crash(node).await;
            self.cluster.wipe(node);
            self.cluster.run(node);
            self.cluster.settle().await;
        }
    }
}

fn crashed(host: &str) -> Gap {
    Gap { host: Some(host.into()), reason: GapReason::Crashed, cause: None, detail: "".into(), parent_span: 0 }
}

fn gap_hosts(trace: &Value) -> String {
    trace["gaps"].as_array().unwrap().iter().map(|gap| gap["host"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn a_coordinator_gets_the_same_prior_after_a_move_and_its_seals_change_no_answer_as_they_move() {
    let mut rig = Rig::start(3, 1).await;
    let traces = rig.store_all_sorts().await;
    let mut priors = Vec::new();
    for &trace in &traces {
        priors.push(rig.prior(trace).await.unwrap());
    }
    rig.move_all(traces.len()).await;
    // The indexes then have no key of a moved trace but its first.
    rig.rebuild_each_node().await;
    for (&trace, before) in traces.iter().zip(priors) {
        assert_eq!(rig.prior(trace).await, Some(before));
    }

    let revised = [traces[0], traces[8], traces[12]];
    for trace in revised {
        let later = Seal { trace, chunks: 1, ..rig.seal(Class::Error) };
        assert_eq!(rig.writer.commit(Seal { chunks: 0, ..later.clone() }).await, SealResult::Conflict);
        let (Seal { attempt, class, .. }, spans) = (later.clone(), span(999, "cart", "late", 1));
        rig.writer.ask(StoreRequest::Chunk(Chunk { trace, attempt, class, index: 0, spans })).await;
        rig.revise(later).await;
    }
    let prior = rig.prior(traces[0]).await.unwrap();
    assert_eq!((prior.revision, prior.skeletons.len()), (3, 2), "one skeleton is in the log, and one in the bucket");
    let before = rig.answers(0, &traces).await;
    assert_eq!((before[""].1.as_array().unwrap().len(), &before["/api/v1/kinds"].1["total"]), (13, &13.into()));
    assert_eq!(rig.count("attribute=order=late").await, 3);

    rig.move_all(revised.len()).await;
    rig.check(&traces, &before).await;
    rig.rebuild_each_node().await;
    rig.check(&traces, &before).await;
    assert_eq!(rig.prior(traces[0]).await, Some(prior));
}

#[tokio::test]
async fn a_prior_that_waits_for_the_bucket_is_put_off_and_comes_however_slow_the_bucket_is() {
    let mut rig = Rig::start(1, 1).await;
    let ((neighbour, secret), trace) = (rig.leak(None).await, rig.store(1).await[0]);
    rig.move_all(2).await;
    rig.ask("DELETE", neighbour, "").await;
    until("their block is redirected", async || !rig.is_in_bucket(&secret).await).await;
    rig.restart_all().await;
    for fault in [Fault::Absent, Fault::Slow(std::time::Duration::from_millis(600))] {
        rig.objects.set(fault);
        let reply = rig.writer.ask(StoreRequest::Prior { trace, ticket: Ticket(1) }).await;
        assert_eq!(reply, StoreReply::PriorLater(Ticket(1)));
    }
    let later = Seal { trace, ..rig.seal(Class::Error) };
    rig.revise(later).await;
    assert_eq!(rig.prior(trace).await.unwrap().revision, 2);
}

#[tokio::test]
async fn a_later_seal_closes_a_moved_gap_and_its_trace_is_found_and_counted_once() {
    let mut rig = Rig::start(1, 1).await;
    let first = Seal { gaps: vec![crashed("a")], ..rig.seal(Class::Slow) };
    let trace = rig.commit(first).await;
    rig.move_all(1).await;
    let later = Seal { trace, ..rig.seal(Class::Error) };
    rig.revise(later).await;
    // This has the term index take the later seal's segment.
    rig.skip(HOUR_S / 2);
    let other = rig.store(1).await[0];
    until("it is indexed", async || {
        crate::harness::files(&rig.cluster.data(0)).iter().any(|it| it.extension().is_some_and(|it| it == "run"))
    })
    .await;

    let check = async |rig: &Rig| {
        assert_eq!(rig.cluster.read(0, trace, "latest").await.unwrap(), ["2", "3"]);
        assert_eq!(rig.status(0, &[trace]).await, [2, 1]);
        assert_eq!(rig.found(0, "").await, [other, trace]);
        assert_eq!(rig.count("").await, 2);
        for query in ["attribute=order=2", "attribute=order=3", "attribute=order=2&attribute=order=3"] {
            assert_eq!((rig.found(0, query).await, rig.count(query).await), (vec![trace], 1.into()), "{query}");
        }
        for query in ["class=slow", "verdict=partial", "class=slow&attribute=order=2"] {
            assert_eq!((rig.found(0, query).await, rig.count(query).await), (vec![], 0.into()), "{query}");
        }
    };
    check(&rig).await;
    rig.move_all(2).await;
    check(&rig).await;
}

#[tokio::test]
async fn a_trace_that_moves_again_still_expires_by_its_first_commit() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.store(1).await[0];
    rig.move_all(1).await;
    rig.skip(20 * DAY_S);
    let (later, young) = (Seal { trace, ..rig.seal(Class::Error) }, rig.store(1).await[0]);
    rig.revise(later).await;
    rig.move_all(2).await;
    rig.skip(11 * DAY_S);
    rig.until_expired(trace).await;
    assert_eq!(rig.found(0, "").await, [young]);
}

#[tokio::test]
async fn a_kept_traces_later_seal_outlives_the_retention_in_the_log_and_then_joins_it() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.store(2).await[0];
    rig.ask("PUT", trace, "/keep").await;
    rig.move_all(2).await;
    let (earlier, later) = (rig.store(1).await[0], Seal { trace, ..rig.seal(Class::Error) });
    rig.revise(later).await;
    rig.objects.set(Fault::Absent);
    rig.skip(31 * DAY_S);
    rig.until_expired(earlier).await;
    // One move both takes it out of its expired part and adds the seal.
    rig.objects.set(Fault::None);
    until("it has moved again", async || rig.moved().await == 3).await;
    assert_eq!(rig.cluster.read(0, trace, "latest").await.unwrap(), ["2", "5"]);
    assert_eq!((rig.status(0, &[trace]).await, rig.count("").await), (vec![2, 1], 1.into()));
}

#[tokio::test]
async fn refusals_that_have_moved_are_overturned_by_their_trace() {
    tokio::join!(overturn_during_an_outage(true), overturn_during_an_outage(false));
}

async fn overturn_during_an_outage(has_shelf: bool) {
    let mut rig = Rig::start(1, 1).await;
    let ledger = async |rig: &Rig| rig.cluster.answer(0, "/api/v1/ledger").await.1;
    let mut trace = TraceId::default();
    for refused in [1, 2] {
        trace = rig.refuse().await;
        rig.store(1).await;
        rig.move_all(1).await;
        rig.until_off_the_disks().await;
        assert_eq!(ledger(&rig).await["manual"]["refused"], refused);
    }
    let stored_by = StoredBy { id: TriggerId { host: HostId(1), epoch: Epoch(1), sequence: 0 }, class: Class::Error };
    let seal = Seal { trace, stored_by: Some(stored_by), ..rig.seal(Class::Error) };
    // The trace itself does not wait for the bucket.
    rig.objects.set(Fault::Absent);
    rig.cluster.crash(0).await;
    if !has_shelf {
        std::fs::remove_dir_all(rig.cluster.data(0).join("bucket")).unwrap();
    }
    rig.cluster.run(0);
    rig.commit(seal).await;
    assert!(rig.cluster.read(0, trace, "latest").await.is_ok());
    // The ledger has several rounds in which to count it wrongly.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    rig.objects.set(Fault::None);
    until("the commit is counted", async || ledger(&rig).await["error"]["stored"] == 1).await;
    assert_eq!(ledger(&rig).await["manual"]["refused"], 0);
}

#[tokio::test]
async fn a_sequel_and_a_late_ruling_follow_the_moved_revisions_and_keep_their_numbers() {
    let mut rig = Rig::start(1, 1).await;
    let (first, complete) = (Seal { gaps: vec![crashed("a")], ..rig.seal(Class::Slow) }, rig.store(1).await[0]);
    let trace = rig.commit(first).await;
    rig.move_all(2).await;

    doubt(&mut rig.writer, 1, "b", Doubt::Evicted).await;
    assert_eq!(rig.found(0, "verdict=unverified").await, [complete]);
    rig.begin_sequel(trace).await;

    let check = async |rig: &Rig| {
        for (number, spans, gaps) in [("1", &["2"][..], "a"), ("2", &["2"], "ab"), ("3", &["2", "4"], "ab")] {
            assert_eq!(rig.cluster.read(0, trace, number).await.unwrap(), spans);
            let body = rig.revision(trace, number).await;
            assert_eq!(
                (gap_hosts(&body), &body["latest_revision"], &body["span_count"]),
                (gaps.into(), &3.into(), &spans.len().into())
            );
        }
        assert_eq!(rig.revision(trace, "latest").await["class"], "error");
        assert_eq!(rig.status(0, &[trace, complete]).await, [3, 0, 2, 0]);
        for order in [2, 4] {
            assert_eq!(rig.found(0, &format!("attribute=order={order}")).await, [trace]);
        }
    };
    check(&rig).await;
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    std::fs::remove_dir_all(rig.cluster.data(0).join("bucket")).unwrap();
    rig.cluster.crash(0).await;
    std::fs::remove_dir_all(rig.cluster.data(0).join("group-0/index")).unwrap();
    rig.cluster.run(0);
    check(&rig).await;
}
