//! A node that answers, but slowly.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_model::{Chunk, Seal, Ticket};
use backtrail_wire::store::{StoreReply, StoreRequest};
use futures::future::join_all;

use crate::harness::{Cluster, copy, until};
use crate::relay::has_pack;
use crate::writer::{Writer, spans};

#[tokio::test]
async fn a_slow_node_loses_the_lead_and_gets_it_back_when_it_has_recovered() {
    let cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, leads) = (cluster.writer(), async || cluster.describe(0).await["leads"] != 0);
    until("it leads", &leads).await;
    cluster.stores[0].faults.is_far.store(true, Relaxed);
    until("it is slow, and leads nothing", async || {
        writer.store(3).await;
        cluster.describe(0).await["slow"] == true && !leads().await
    })
    .await;
    // The node judges by its own polls, so it may learn that it is slow later than the others do.
    until("it passes reads on", async || {
        cluster.check(&[0], &writer.stored).await;
        assert_eq!(cluster.read(0, 1.into(), "1").await, Err((404, "unknown".into())));
        let found = cluster.answer(0, "/api/v1/traces?limit=3").await.1;
        assert_eq!(found["traces"].as_array().map(Vec::len), Some(3), "{found}");
        cluster.metric(0, "proxied_requests_total").await > 0
    })
    .await;

    cluster.stores[1].faults.holds_reads.store(true, Relaxed);
    let (&trace, name) = writer.stored.first_key_value().unwrap();
    until("the third node answers each read that is stuck on its way to the second", async || {
        let before = cluster.metric(0, "proxied_requests_total").await;
        for read in join_all((0..20).map(|_| cluster.read(0, trace, "1"))).await {
            assert_eq!(read, Ok(vec![name.clone()]));
        }
        cluster.metric(0, "proxied_requests_total").await >= before + 20
    })
    .await;
    cluster.stores[1].faults.holds_reads.store(false, Relaxed);

    cluster.stores[0].faults.is_far.store(false, Relaxed);
    until("it leads again", &leads).await;
    writer.store(3).await;
    cluster.check_at_once(&cluster.up(), &writer.stored).await;
}

/// A poll that takes a second leaves the node with no status that counts for a part of each round.
#[tokio::test]
async fn a_node_whose_polls_are_slow_still_reads_what_only_others_have() {
    let mut cluster = Cluster::plan(4, |_| {});
    cluster.found(4).await;
    let shard = cluster.places().await.iter().position(|nodes| !nodes.contains(&cluster.address(0).into())).unwrap();
    let mut writer = cluster.writer();
    let seal = std::iter::repeat_with(|| writer.seal()).find(|seal| seal.trace.shard(4) as usize == shard).unwrap();
    let (trace, name) = (seal.trace, seal.attempt.ticket.0.to_string());
    assert_eq!(writer.commit(seal).await, backtrail_wire::store::SealResult::Committed);
    cluster.settle().await;
    for store in &cluster.stores[1..] {
        store.faults.delays_pieces_with.set(cluster.address(0).to_string().into()).unwrap();
    }
    for _ in 0..40 {
        assert_eq!(cluster.try_read(0, trace).await, Ok(vec![name.clone()]));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// An abandon could otherwise take a seal's chunks from another shard before the seal is acknowledged.
#[tokio::test]
async fn chunks_stay_in_their_own_shard_beside_a_slow_node() {
    const BYTES: usize = 100_000;
    let mut cluster = Cluster::plan(4, |_| {});
    cluster.found(4).await;
    let mut writer = cluster.writer();
    cluster.stores[0].faults.is_far.store(true, Relaxed);
    cluster.stores[0].faults.holds_packs.store(true, Relaxed);
    until("seals are placed apart", async || {
        let seal = writer.seal();
        writer.commit(seal).await;
        cluster.total("placed_traces_total").await >= 4
    })
    .await;
    let before = cluster.total("placed_bytes_total").await;
    for _ in 0..12 {
        let Seal { trace, attempt, class, .. } = writer.seal();
        let chunk = Chunk { trace, attempt, class, index: 0, spans: spans("chunk", BYTES) };
        assert!(matches!(writer.ask(StoreRequest::Chunk(chunk)).await, StoreReply::Chunk { result: Ok(()), .. }));
    }
    assert!(cluster.total("placed_bytes_total").await - before < BYTES as u64);
}

/// Writes rival seals until dozens have won whose spans are in the shard that node 0 is not in, and says how many.
///
/// Bytes would not show that. A seal that is placed apart takes two commits, so it loses to a rival that went home, and
/// on a busy machine another node may lag too, which sends bodies to node 0.
pub async fn store_apart(cluster: &Cluster, writer: &mut Writer) -> usize {
    let shard = cluster.places().await.iter().position(|nodes| !nodes.contains(&cluster.address(0).into())).unwrap();
    let series = format!("placed_traces_total{{shard=\"{shard}\"}}");
    let placed = async || cluster.total(&series).await;
    let faults = &cluster.stores[0].faults;
    let set_slow = |is_slow| [&faults.is_far, &faults.holds_packs].map(|fault| fault.store(is_slow, Relaxed));
    set_slow(true);
    until("packs go to the shard that the slow node is not in", async || {
        writer.store(8).await;
        placed().await >= 24
    })
    .await;
    set_slow(false);
    assert!(cluster.total("placed_bytes_total").await > 0);
    placed().await as usize
}

#[tokio::test]
async fn traces_whose_bodies_a_restore_lacks_are_given_up_and_spoil_no_search() {
    let mut cluster = Cluster::plan(4, |_| {});
    cluster.found(4).await;
    let shard = cluster.places().await.iter().position(|nodes| !nodes.contains(&cluster.address(0).into())).unwrap();
    let dirs = |cluster: &Cluster, node| {
        [cluster.data(node).join(format!("group-{shard}")), cluster.dir.path().join(format!("backup-{node}"))]
    };
    for node in 1..4 {
        cluster.stop(node).await;
        let [live, backup] = dirs(&cluster, node);
        copy(&live, &backup);
        cluster.run(node);
        cluster.settle().await;
    }
    let mut writer = cluster.writer();
    writer.is_counted = true;
    store_apart(&cluster, &mut writer).await;
    cluster.await_ledger([writer.stored.len(), 0]).await;
    cluster.settle().await;
    for node in 0..4 {
        cluster.crash(node).await;
    }
    (1..4).map(|node| dirs(&cluster, node)).for_each(|[live, backup]| copy(&backup, &live));
    // Voters that start within five seconds share a generation.
    cluster.set_clocks(10);
    (0..4).for_each(|node| cluster.run(node));
    cluster.settle().await;

    // The first search that reads traces is what finds the loss.
    let mut first = serde_json::Value::Null;
    until("a search has not run out of time", async || {
        first = cluster.get(1, "/api/v1/traces?limit=1000").await.1;
        assert!(!first["unreachable_shards"].to_string().contains("does not have the pack"), "{first}");
        first["unreachable_shards"] == serde_json::json!([]) && first["searched_back_to"].is_null()
    })
    .await;
    assert!(first["maybe_lost_shards"][0].is_number(), "{}", first["maybe_lost_shards"]);

    let (mut kept, mut lost) = (0, Vec::new());
    for (&trace, name) in &writer.stored {
        match cluster.read(1, trace, "1").await {
            Ok(names) => kept += usize::from(names == [name.clone()]),
            Err(state) => lost.extend((state == (404, "maybe_lost".into())).then_some(trace)),
        }
    }
    assert_eq!(kept + lost.len(), writer.stored.len());
    cluster.await_ledger([kept, lost.len()]).await;
    let trace = lost.into_iter().find(|trace| trace.shard(4) as usize != shard).unwrap();
    cluster.stop(1).await;
    cluster.run(1);
    cluster.settle().await;
    let found = cluster.answer(1, "/api/v1/traces?limit=1000").await.1["traces"].take();
    assert_eq!(found.as_array().unwrap().len(), kept.min(1000));
    assert_eq!(cluster.answer(1, "/api/v1/kinds").await.1["total"], kept);
    let again = Seal { trace, ..writer.seal() };
    assert_eq!(writer.commit(again).await, backtrail_wire::store::SealResult::Committed);
    assert!(cluster.read(1, trace, "1").await.is_ok());
}

#[tokio::test]
async fn packs_that_avoid_a_slow_node_are_found_and_read_after_restarts_and_a_lost_disk() {
    let mut cluster = Cluster::plan(4, |_| {});
    cluster.found(4).await;
    let mut writer = cluster.writer();
    let placed = store_apart(&cluster, &mut writer).await;
    cluster.check(&[1], &writer.stored).await;

    cluster.settle().await;
    for node in 0..4 {
        cluster.crash(node).await;
    }
    std::fs::remove_dir_all(cluster.data(1)).unwrap();
    (0..4).for_each(|node| cluster.run(node));
    cluster.settle().await;
    cluster.check_at_once(&cluster.up(), &writer.stored).await;
    let (mut found, mut page) = (Vec::new(), Some(String::new()));
    while let Some(query) = page {
        let answer = cluster.answer(1, &format!("/api/v1/traces?limit=1000{query}")).await.1;
        let traces = answer["traces"].as_array().unwrap_or_else(|| panic!("{answer}"));
        found.extend(traces.iter().map(|trace| trace["trace_id"].as_str().unwrap().to_string()));
        page = answer["next"].as_str().map(|next| format!("&page={next}"));
    }
    found.sort();
    assert_eq!(found, writer.stored.keys().map(ToString::to_string).collect::<Vec<_>>(), "each trace once");

    // The slow node has every head of three shards, and none of the bodies that went to the fourth.
    for node in 1..4 {
        cluster.crash(node).await;
    }
    let reads = writer.stored.iter().filter(|(trace, _)| !cluster.logs(0, trace.shard(4)).is_empty()).map(
        async |(&trace, name)| {
            let read = cluster.try_read(0, trace).await;
            match &read {
                Ok(names) => assert_eq!(names, std::slice::from_ref(name)),
                Err((status, _)) => assert_eq!(*status, 503),
            }
            read.is_err()
        },
    );
    let refused = join_all(reads).await.into_iter().filter(|is_refused| *is_refused).count();
    assert!(refused >= placed, "{refused} reads were refused, and {placed} bodies are out of reach");
}

#[tokio::test]
async fn packs_that_were_placed_apart_expire_and_free_their_disk() {
    let mut cluster = Cluster::plan(4, |config| config.retention = Some(Duration::from_secs(80).into()));
    cluster.found(4).await;
    let mut writer = cluster.writer();
    store_apart(&cluster, &mut writer).await;
    // Each read of an absent trace would wait for the writer to say whether it is collecting that trace.
    let stored = std::mem::take(&mut writer.stored);
    drop(writer);
    cluster.set_clocks(100);
    for (trace, name) in stored {
        until("it expires", async || match cluster.read(1, trace, "1").await {
            Ok(names) if names == [name.as_str()] => false,
            answer => {
                assert_eq!(answer, Err((404, "expired".into())));
                true
            }
        })
        .await;
    }
    let is_left = |file: PathBuf| std::fs::read(file).is_ok_and(|bytes| has_pack(&bytes));
    until("no pack is left", async || !(0..4).flat_map(|shard| cluster.logs(1, shard)).any(is_left)).await;
}

/// Followers get packs only from their leader, so one that has a pack first has it from the coordinator.
#[tokio::test]
async fn packs_go_round_a_path_that_is_slow_only_from_the_coordinator_to_their_leader() {
    let mut cluster = Cluster::plan(3, |_| {});
    cluster.found(1).await;
    // An election, as a busy machine may cause, would let a seal past without a detour.
    let mut writer = cluster.writer();
    for _ in 0..2 {
        writer = writer.restarted(&cluster);
        writer.store(1).await;
        cluster.settle().await;
        let leader = cluster.leader().await;
        let others: Vec<_> =
            (0..3).filter(|&node| node != leader).map(|node| cluster.stores[node].faults.clone()).collect();
        others.iter().for_each(|other| other.packs.store(0, Relaxed));
        let set_relays = |relays| *cluster.stores[leader].faults.takes_packs_only_from.lock().unwrap() = relays;
        set_relays(others);
        let seal = writer.seal();
        let in_time = tokio::time::timeout(std::time::Duration::from_secs(10), writer.commit(seal)).await;
        assert_eq!(in_time, Ok(backtrail_wire::store::SealResult::Committed));
        set_relays(Vec::new());
    }
}

#[tokio::test]
async fn a_coordinator_is_told_that_a_trace_whose_body_is_damaged_everywhere_cannot_be_revised() {
    let mut cluster = Cluster::plan(4, |_| {});
    cluster.found(4).await;
    let shard = cluster.places().await.iter().position(|nodes| !nodes.contains(&cluster.address(0).into())).unwrap();
    let mut writer = cluster.writer();
    store_apart(&cluster, &mut writer).await;
    cluster.settle().await;
    for node in 0..4 {
        cluster.stop(node).await;
    }
    // A record has its pack's length in its header, and the pack after both copies of that. A pack ends with a block.
    for log in (1..4).flat_map(|node| cluster.logs(node, shard as u32)) {
        let mut bytes = std::fs::read(&log).unwrap();
        for start in (0..bytes.len()).step_by(4096) {
            if bytes[start + 128..].starts_with(b"BTP") {
                let len = u32::from_le_bytes(*bytes[start + 48..].first_chunk().unwrap());
                bytes[start + 127 + len as usize] ^= 1;
            }
        }
        std::fs::write(log, bytes).unwrap();
    }
    (0..4).for_each(|node| cluster.run(node));
    let traces: Vec<_> = writer.stored.keys().copied().filter(|trace| trace.shard(4) as usize != shard).collect();
    traces.iter().for_each(|&trace| writer.client.send(StoreRequest::Prior { trace, ticket: Ticket(7) }));
    let mut lost = 0;
    for _ in traces {
        lost += usize::from(matches!(writer.reply().await, StoreReply::PriorLost(_)));
    }
    assert!(lost > 0);
}

#[tokio::test]
async fn a_backup_has_the_body_of_every_head_and_a_restore_without_it_gives_the_head_up() {
    let mut cluster = Cluster::plan(4, |_| {});
    cluster.found(4).await;
    let keeper = cluster.places().await.iter().position(|nodes| !nodes.contains(&cluster.address(0).into())).unwrap();
    let (mut writer, late) = (cluster.writer(), (keeper as u8 + 1) % 4);
    // The packs commit after the first barrier of the shard that keeps their bodies, and before that of the late one.
    cluster.hold_calls_with(Some(&[&b"Barrier"[..], &[late]].concat()));
    let (backup, ()) = tokio::join!(cluster.back_up(), async {
        cluster.until_a_call_is_held().await;
        store_apart(&cluster, &mut writer).await;
        cluster.hold_calls_with(None);
    });
    writer.stored.retain(|trace, _| trace.shard(4) == u32::from(late));
    cluster.empty(&[0]).await;
    cluster.restore(std::slice::from_ref(&backup)).await;
    cluster.check(&[0], &writer.stored).await;

    std::fs::remove_dir_all(backup.join(format!("group-{keeper}"))).unwrap();
    cluster.empty(&[0]).await;
    cluster.try_restore(&[backup], true).await.unwrap();
    cluster.settle().await;
    for (&trace, name) in &writer.stored {
        let read = cluster.read(0, trace, "1").await;
        assert!(read == Ok(vec![name.clone()]) || read == Err((404, "maybe_lost".into())), "{read:?}");
    }
}
