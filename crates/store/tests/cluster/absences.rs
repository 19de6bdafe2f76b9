//! A trace reads `unknown` only when everyone who could know better has said no.

use std::time::Duration;

use backtrail_model::{Class, OpenTriggers, PendingTrigger, RefusalReason, RefusedTriggers, Seal, TraceId};
use backtrail_wire::store::{SealResult, StoreRequest};
use serde_json::{Value, json};

use crate::harness::{CANNOT_KNOW, Cluster, SHARDS, until};
use crate::writer::{Writer, host_sync};

pub fn overloaded(trace: TraceId) -> RefusedTriggers {
    RefusedTriggers { trace, class: Class::Slow, reason: RefusalReason::Overload, count: 1 }
}

fn state(name: &str) -> Result<Vec<String>, (u16, String)> {
    Err((404, name.into()))
}

#[tokio::test]
async fn a_trigger_that_only_its_host_has_reported_is_pending_and_is_refused_once_the_pool_is_lost() {
    let cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, trace) = (cluster.writer(), TraceId::from(7));
    let pending = vec![PendingTrigger { trace, sequence: 0, class: Class::Error, count: 1 }];
    writer.report("host", 1, OpenTriggers { pending, next_sequence: 1, ..Default::default() }).await;
    assert_eq!(cluster.read(0, trace, "1").await, state("pending"));

    writer.report("host", 2, OpenTriggers::default()).await;
    for node in 0..3 {
        let body = cluster.answer(node, &format!("/api/v1/traces/{trace}")).await.1;
        let said = ["state", "reason", "class", "host"].map(|field| body[field].as_str().unwrap_or_default());
        assert_eq!(said, ["refused", "origin_lost", "error", "host"]);
    }
}

#[tokio::test]
async fn unknown_says_when_a_trigger_may_have_died_unreported_or_lost_its_id() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    let path = format!("/api/v1/traces/{}", TraceId::from(1));
    let caveats = async |cluster: &Cluster| {
        let body = cluster.answer(0, &path).await.1;
        let hosts = Vec::from_iter(body["unreported"].as_array().unwrap().iter().map(|it| it["host"].clone()));
        json!([body["state"], hosts, body["unnamed_refusals_until"].is_string()])
    };
    writer.report("host", 1, OpenTriggers::default()).await;
    writer.report("host", 2, OpenTriggers::default()).await;
    assert_eq!(caveats(&cluster).await, json!(["unknown", ["host"], false]));

    let mut sync = host_sync("host", 2, OpenTriggers::default());
    let status = &mut sync.statuses[0].status;
    (status.sequence, status.ledger[0].fired, status.ledger[0].refused[RefusalReason::LaneFull as usize]) = (1, 1, 1);
    writer.ask(StoreRequest::Sync(sync.into())).await;
    for hosts in [json!(["host"]), json!(["the store", "host"])] {
        assert_eq!(caveats(&cluster).await, json!(["unknown", hosts, true]));
        cluster.stop(0).await;
        cluster.run(0);
    }
}

#[tokio::test]
async fn a_coordinator_that_does_not_answer_is_not_taken_to_say_no() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(1).await;
    let is_in_touch = async || cluster.get(0, "/api/v1/cluster").await.1["coordinators"][1].is_object();
    until("both coordinators are in touch", is_in_touch).await;
    assert_eq!(cluster.read(0, 1.into(), "1").await, state("unknown"));
    writer.collecting.send_replace(None);
    assert_eq!(cluster.try_read(0, 1.into()).await.unwrap_err().0, 503);
    drop(writer);
    until("they are gone", async || cluster.get(0, "/api/v1/cluster").await.1["coordinators"][0].is_null()).await;
    assert_eq!(cluster.try_read(0, 1.into()).await.unwrap_err().0, 503);
}

#[tokio::test]
async fn a_store_that_restarts_before_its_coordinators_does_not_take_them_to_say_no() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.report("host", 1, OpenTriggers::default()).await;
    drop(writer);
    cluster.crash(0).await;
    cluster.run(0);
    cluster.settle().await;
    assert_eq!(cluster.try_read(0, 7.into()).await.map_err(|(status, _)| status), Err(503));
    let _writer = cluster.writer();
    assert_eq!(cluster.read(0, 7.into(), "1").await, Err((404, "unknown".into())));
}

#[tokio::test]
async fn a_manual_trigger_stays_pending_while_the_fleets_leader_is_silent() {
    let cluster = Cluster::start(3, |_| {}).await;
    let traces: Vec<TraceId> = (1..=4 * u128::from(SHARDS)).map(TraceId::from).collect();
    for &trace in &traces {
        cluster.trigger(0, trace).await;
    }
    let leader = cluster.answer(0, "/api/v1/cluster").await.1["groups"][SHARDS as usize]["leader"].take();
    let silent = cluster.addresses().iter().position(|address| *address == leader).unwrap_or(0);
    cluster.cut(silent, true);
    let reads = traces.iter().map(|&trace| cluster.read((silent + 1) % 3, trace, "1"));
    futures::future::join_all(reads).await.into_iter().for_each(|read| assert_eq!(read, state("pending")));
}

#[tokio::test]
async fn what_an_abandon_may_have_lost_is_not_called_unknown() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    cluster.crash(0).await;
    writer.store(10).await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.run(0);
    for gone in [1, 2] {
        cluster.abandon(gone).await;
    }
    for _ in 0..2 {
        for &trace in writer.stored.keys() {
            assert_eq!(cluster.read(0, trace, "1").await, state("maybe_lost"));
            assert_eq!(cluster.status(0, &[trace]).await, CANNOT_KNOW);
        }
        cluster.stop(0).await;
        cluster.run(0);
    }
}

#[tokio::test]
async fn after_an_abandon_no_read_or_search_hides_that_a_revision_may_be_lost() {
    let mut cluster = Cluster::plan(3, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    writer.store(1).await;
    cluster.settle().await;
    let trace = *writer.stored.keys().next().unwrap();
    let get = async |cluster: &Cluster, path: &str| cluster.answer(0, &path.replace("ID", &trace.to_string())).await.1;
    assert_eq!(get(&cluster, "/api/v1/traces").await["maybe_lost_shards"], json!([]));
    cluster.crash(0).await;
    let second = Seal { trace, base: 1, ..writer.seal() };
    let lost_whole = writer.seal();
    for seal in [&second, &lost_whole] {
        assert_eq!(writer.commit(seal.clone()).await, SealResult::Committed);
    }
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.run(0);
    for gone in [1, 2] {
        cluster.abandon(gone).await;
    }

    let doubt = |body: Value| json!([body["revision"], body["latest_revision"], body["maybe_lost_revisions"]]);
    assert_eq!(doubt(get(&cluster, "/api/v1/traces/ID?revision=latest").await), json!([1, null, true]));
    assert_eq!(cluster.read(0, trace, "2").await, state("maybe_lost"));
    let ids = json!({"trace_ids": [trace.to_string(), TraceId::from(1).to_string()]});
    let statuses_of = async |ids: &Value| {
        let answer = reqwest::Client::builder().no_proxy().build().unwrap().post(cluster.url(0, "/api/v1/bulk/status"));
        answer.json(ids).send().await.unwrap().json::<Value>().await.unwrap()["traces"].take()
    };
    let statuses = async || statuses_of(&ids).await;
    until("the status in JSON is certain", async || {
        let found = statuses().await;
        assert_ne!(found[1]["state"], "absent");
        found[0]["maybe_lost_revisions"] == true && found[1]["state"] == "maybe_lost"
    })
    .await;
    assert_eq!(doubt(get(&cluster, "/api/v1/traces").await["traces"][0].take()), json!([1, null, true]));
    for path in ["/api/v1/traces", "/api/v1/kinds"] {
        assert_eq!(get(&cluster, path).await["maybe_lost_shards"], json!([0]), "{path}");
        let later = format!("{path}?start=2200-01-01T00:00:00Z");
        assert_eq!(get(&cluster, &later).await["maybe_lost_shards"], json!([]), "{path}");
    }
    until("the ledger says so", async || get(&cluster, "/api/v1/ledger").await["maybe_lost_shards"] == json!([0]))
        .await;
    let others = ["/jaeger/api/traces", "/jaeger/api/v3/traces", "/tempo/api/traces", "/tempo/api/v2/traces"];
    for path in others.map(|path| format!("{path}/ID")) {
        assert!(get(&cluster, &path).await.to_string().contains("may have lost a later revision"), "{path}");
    }
    assert!(get(&cluster, "/jaeger/api/traces").await["errors"].to_string().contains("may have lost traces"));
    // Grafana shows nothing of a list that has errors, and this lasts for a retention.
    let services = get(&cluster, "/jaeger/api/services").await;
    assert!(services["errors"].is_null() && services["warnings"].to_string().contains("may have lost"), "{services}");

    // A revision from after the abandon is the latest for certain, but a reader may have had other spans under its number.
    assert_eq!(writer.commit(second).await, SealResult::Committed);
    assert_eq!(doubt(get(&cluster, "/api/v1/traces/ID?revision=latest").await), json!([2, 2, true]));
    assert!(get(&cluster, "/jaeger/api/traces/ID").await.to_string().contains("used its number again"));
    until("the status has the new revision", async || {
        let status = statuses().await[0].take();
        assert!(status["revisions"][1].is_null() || status["maybe_lost_revisions"] == true, "{status}");
        status["revisions"][1].is_object()
    })
    .await;
    let mut later_request = writer.seal();
    later_request.headline.start_unix_ns = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    for (seal, is_told) in [(lost_whole, json!(true)), (later_request, Value::Null)] {
        let path = format!("/api/v1/traces/{}?revision=latest", seal.trace);
        let id = json!({"trace_ids": [seal.trace.to_string()]});
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
        assert_eq!(doubt(get(&cluster, &path).await), json!([1, 1, is_told]));
        until("the status has it", async || {
            let status = statuses_of(&id).await[0].take();
            assert!(status["state"] != "stored" || status["maybe_lost_revisions"] == is_told, "{status}");
            status["state"] == "stored"
        })
        .await;
    }
}

#[tokio::test]
async fn what_two_emptied_nodes_may_have_lost_is_not_called_unknown() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    // It keeps its vote, so the other two commit without it.
    cluster.cut(0, true);
    writer.store(10).await;
    for node in 0..3 {
        cluster.crash(node).await;
    }
    cluster.cut(0, false);
    (1..3).for_each(|node| cluster.wipe(node));
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    for (&trace, name) in &writer.stored {
        let read = cluster.read(0, trace, "1").await;
        assert!(read == state("maybe_lost") || read == Ok(vec![name.clone()]), "{read:?}");
    }
}

#[tokio::test]
async fn a_clock_that_is_ahead_does_not_hide_for_how_long_a_coordinator_has_been_silent() {
    let cluster = Cluster::start(3, |_| {}).await;
    cluster.stores[1].config.wall_clock.set_error(4 * 86_400);
    let writer = cluster.writer();
    for node in 0..3 {
        until("it is called", async || cluster.get(node, "/api/v1/cluster").await.1["coordinators"][0].is_object())
            .await;
    }
    drop(writer);
    for node in 0..3 {
        let silent_ms =
            async || cluster.get(node, "/api/v1/cluster").await.1["down_coordinators"][0]["silent_ms"].clone();
        until("it is down", async || silent_ms().await.as_u64().is_some_and(|ms| (3000..3_600_000).contains(&ms)))
            .await;
    }
    let _another = cluster.writer();
    assert_eq!(cluster.read(0, 1.into(), "1").await, state("unknown"));
}

#[tokio::test]
async fn a_replica_that_was_away_does_not_bring_back_what_has_expired() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    cluster.settle().await;
    cluster.stop(2).await;
    cluster.await_voters(2).await;
    for node in 0..2 {
        cluster.stop(node).await;
        cluster.stores[node].config.retention = Some(Duration::from_secs(1).into());
        cluster.run(node);
        writer.store_unrivalled().await;
    }
    let old: Vec<_> = writer.stored.keys().copied().take(10).collect();
    for &trace in &old {
        until("it has expired", async || cluster.read(0, trace, "1").await == state("expired")).await;
    }
    // The entry that says so has reached node 0 too, whichever node leads.
    cluster.settle_replicas().await;
    cluster.crash(1).await;
    // With its receipts it would wait for only half a second.
    cluster.lose_receipts(2);
    cluster.run(2);
    until("it has its replicas", async || cluster.describe(2).await["waiting"] == SHARDS + 1).await;
    let reads = old.iter().flat_map(|&trace| [0, 2].map(|node| cluster.try_read(node, trace)));
    futures::future::join_all(reads).await.into_iter().for_each(|read| assert!(read.is_err(), "{read:?}"));
}

#[tokio::test]
async fn a_node_without_a_quorum_does_not_say_which_revision_is_the_latest() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(1).await;
    cluster.settle().await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    let body = cluster.answer(0, &format!("/api/v1/traces/{}", writer.stored.keys().next().unwrap())).await.1;
    assert_eq!((&body["latest_revision"], &body["readable_revisions"]), (&serde_json::Value::Null, &1.into()));
}

#[tokio::test]
async fn a_busy_node_without_a_quorum_still_serves_the_traces_that_it_has() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, trace) = (cluster.writer(), TraceId::from(0x5f0c_1e7a_9b3d_4c2e_8a6f_0b1d_2c3e_4f50));
    let seal = Seal { trace, ..writer.seal() };
    let name = seal.attempt.ticket.0.to_string();
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
    cluster.settle().await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.stores[0].faults.delays_pieces_with.set(trace.0.into()).unwrap();
    assert_eq!(cluster.try_read(0, trace).await, Ok(vec![name]));
}

/// One shard whose only trace has expired, and is in no log any more.
async fn with_a_deleted_trace(nodes: usize) -> (Cluster, Writer, TraceId) {
    let mut cluster = Cluster::plan(nodes, |config| config.retention = Some(Duration::from_secs(1).into()));
    cluster.found(1).await;
    let mut writer = cluster.writer();
    let trace = writer.store_unrivalled().await;
    let has_trace = |log: &std::path::PathBuf| {
        std::fs::read(log).is_ok_and(|bytes| bytes.windows(16).any(|window| window == trace.0))
    };
    until("it has expired", async || cluster.read(0, trace, "1").await == state("expired")).await;
    until("it is deleted", async || !(0..nodes).any(|node| cluster.logs(node, 0).iter().any(has_trace))).await;
    (cluster, writer, trace)
}

#[tokio::test]
async fn an_expired_trace_reads_expired_after_a_crash() {
    let (mut cluster, _writer, trace) = with_a_deleted_trace(1).await;
    cluster.crash(0).await;
    cluster.run(0);
    assert_eq!(cluster.read(0, trace, "1").await, state("expired"));
}

/// A snapshot says how far a shard has expired, but not which traces that was.
#[tokio::test]
async fn an_expired_trace_reads_expired_once_every_replica_has_been_rebuilt() {
    let (mut cluster, _writer, trace) = with_a_deleted_trace(3).await;
    for node in 0..3 {
        cluster.crash(node).await;
        cluster.wipe(node);
        cluster.run(node);
        cluster.settle().await;
    }
    assert_eq!(cluster.read(0, trace, "1").await, state("expired"));
}

#[tokio::test]
async fn unknown_names_the_hosts_that_a_coordinator_does_not_hear() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.report("host", 1, OpenTriggers::default()).await;
    let unheard = backtrail_wire::store::Unheard { latest: vec![("host".into(), Some(1_000))], count: 1 };
    writer.unheard.send_replace(unheard.into());
    let body = cluster.answer(0, &format!("/api/v1/traces/{}", TraceId::from(1))).await.1;
    let said = json!([body["state"], body["unreported"][0]["host"], body["unreported_count"]]);
    assert_eq!(said, json!(["unknown", "host", 1]));
}
