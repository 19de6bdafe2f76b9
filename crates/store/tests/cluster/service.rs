//! What a healthy cluster does.

use std::collections::BTreeSet;
use std::time::Duration;

use backtrail_model::{
    Attempt, Cause, Chunk, Class, Epoch, HostId, HostInfo, OpenTriggers, RefusalReason, Seal, StoredBy, Ticket,
    TriggerId, TriggerNote,
};
use backtrail_wire::store::{ManualOutcome, SealResult, StoreReply, StoreRequest, Sync};

use crate::absences::overloaded;
use crate::harness::{CANNOT_KNOW, Cluster, files, until};
use crate::writer::spans;

#[tokio::test]
async fn clusters_of_any_size_serve_every_trace_from_every_node_and_across_a_restart() {
    let sizes = [1, 2, 5].map(async |count| {
        let mut cluster = Cluster::start(count, |_| {}).await;
        let mut writer = cluster.writer();
        // A single voter hears from no quorum while it is idle, and must lead all the same.
        tokio::time::sleep(Duration::from_secs(3)).await;
        writer.store(20).await;
        cluster.check_at_once(&cluster.up(), &writer.stored).await;
        for node in 0..count {
            cluster.stop(node).await;
        }
        (0..count).for_each(|node| cluster.run(node));
        writer.store(5).await;
        cluster.settle().await;
        cluster.check_at_once(&cluster.up(), &writer.stored).await;
    });
    futures::future::join_all(sizes).await;
}

#[tokio::test]
async fn a_loser_learns_the_prior_and_its_chunks_appear_only_in_the_next_revision() {
    let cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let winner = Seal { spans: spans("first", 0), ..writer.seal() };
    let loser = Seal { trace: winner.trace, chunks: 1, spans: spans("last", 0), ..writer.seal() };
    let (trace, attempt, ticket) = (winner.trace, loser.attempt, Ticket(9));
    let chunk = Chunk { trace, attempt, class: Class::Error, index: 0, spans: spans("chunk", 300_000) };
    assert_eq!(writer.ask(StoreRequest::Chunk(chunk)).await, StoreReply::Chunk { attempt, index: 0, result: Ok(()) });
    assert_eq!(cluster.read(0, trace, "1").await, Err((404, "unknown".into())));
    assert_eq!(writer.ask(StoreRequest::Prior { trace, ticket }).await, StoreReply::Prior { ticket, prior: None });

    assert_eq!(writer.commit(winner.clone()).await, SealResult::Committed);
    assert_eq!(writer.commit(loser.clone()).await, SealResult::Conflict);
    let StoreReply::Prior { prior, .. } = writer.ask(StoreRequest::Prior { trace, ticket }).await else { panic!() };
    assert_eq!(prior.map(|prior| (prior.revision, prior.skeletons[0].to_vec())), Some((1, winner.skeleton.clone())));
    assert_eq!(writer.commit(Seal { base: 1, ..loser }).await, SealResult::Committed);
    assert_eq!(writer.commit(winner).await, SealResult::Committed);
    for node in 0..3 {
        assert_eq!(cluster.read(node, trace, "1").await.unwrap(), ["first"]);
        assert_eq!(cluster.read(node, trace, "latest").await.unwrap(), ["chunk", "first", "last"]);
    }
}

#[tokio::test]
async fn each_of_many_priors_that_are_asked_for_at_once_goes_to_its_own_ticket() {
    let cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(250).await;
    let skeleton = |name: &String| name.parse::<u64>().unwrap().to_le_bytes().to_vec();
    let stored = writer.stored.iter().map(|(&trace, name)| (trace, Some(skeleton(name))));
    let wanted: Vec<_> = stored.chain([(1.into(), None)]).cycle().take(400).collect();
    for (&(trace, _), ticket) in wanted.iter().zip(0..) {
        writer.client.send(StoreRequest::Prior { trace, ticket: Ticket(ticket) });
    }
    let mut answered = BTreeSet::new();
    while answered.len() < wanted.len() {
        let StoreReply::Prior { ticket, prior } = writer.reply().await else { panic!() };
        assert_eq!(prior.map(|prior| prior.skeletons[0].to_vec()), wanted[ticket.0 as usize].1);
        assert!(answered.insert(ticket));
    }
}

#[tokio::test]
async fn the_watched_seals_of_dead_processes_are_read_back_after_every_node_has_restarted() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, mut expected) = (cluster.writer(), BTreeSet::new());
    for (number, (sealer, is_watched)) in (0..12).zip([(1, true), (1, false), (2, true)].into_iter().cycle()) {
        let seal = writer.seal();
        let (attempt, round) = (Attempt { sealer, ..seal.attempt }, is_watched.then_some(number));
        expected.extend(round.filter(|_| sealer == 1).map(|round| (seal.trace, round, 61)));
        writer.commit(Seal { attempt, round, watched_until_unix_us: 60_500_000, ..seal }).await;
    }
    // These share a pack, in which the second loses.
    let winner = Seal { round: Some(100), watched_until_unix_us: 60_500_000, ..writer.seal() };
    let loser = Seal { round: Some(101), attempt: writer.seal().attempt, ..winner.clone() };
    expected.insert((winner.trace, 100, 61));
    writer.client.send(StoreRequest::Seal(winner.into()));
    writer.commit(loser).await;
    writer.reply().await;
    for node in 0..3 {
        cluster.crash(node).await;
    }
    (0..3).for_each(|node| cluster.run(node));
    for (during_unix_us, is_found) in [(1..u64::MAX, true), (1..2, false)] {
        let request = StoreRequest::Watched { live: vec![2], during_unix_us };
        let StoreReply::Watched(watched) = writer.ask(request).await else { panic!() };
        let found = watched.iter().map(|seal| (seal.trace, seal.watch.round, seal.watch.until_unix_s));
        assert_eq!(found.collect::<BTreeSet<_>>(), if is_found { expected.clone() } else { BTreeSet::new() });
    }
}

#[tokio::test]
async fn the_roster_and_manual_triggers_outlive_every_node_and_absences_are_explained() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let (manual, refused) = (1.into(), 2.into());
    let tries = cluster.trigger(1, manual).await;
    // Enough to close the group's first segment, so that the state is read back from a snapshot.
    for host in 0..600 {
        let registered = vec![HostInfo { name: format!("host-{host}").into(), ..Default::default() }];
        writer.ask(StoreRequest::Sync(Sync { registered, ..Default::default() }.into())).await;
    }
    let base = cluster.data(0).join("group-3/base");
    until("the snapshot is saved", async || base.exists()).await;
    for node in 0..3 {
        cluster.crash(node).await;
    }
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    assert_eq!(cluster.read(2, manual, "1").await, Err((404, "pending".into())));

    let StoreReply::Sync(synced) = writer.ask(StoreRequest::Sync(Box::default())).await else { panic!() };
    assert_eq!(synced.roster.unwrap().1.len(), 600);
    assert!((1..=tries).contains(&synced.manual.len()) && synced.manual.iter().all(|pending| pending.trace == manual));
    let manual_outcomes = synced.manual.iter().map(|pending| (pending.trigger.id, ManualOutcome::Merged)).collect();
    let sync = Sync { manual_outcomes, ..Default::default() };
    writer.ask(StoreRequest::Sync(sync.into())).await;
    let open = OpenTriggers { refused: vec![overloaded(refused)], refusals_made: 1, ..Default::default() };
    writer.report("host-0", 0, open).await;
    for node in 0..3 {
        assert_eq!(cluster.read(node, refused, "1").await, Err((404, "refused".into())));
    }
    assert_eq!(cluster.answer(2, "/api/v1/ledger").await.1["manual"]["merged"], synced.manual.len());
    cluster.stop(1).await;
    cluster.run(1);
    cluster.settle().await;
    assert_eq!(cluster.read(1, refused, "1").await, Err((404, "refused".into())));
    writer.collecting.send_replace(Some(true));
    assert_eq!(cluster.read(0, 3.into(), "1").await, Err((404, "pending".into())));
}

#[tokio::test]
async fn the_ledger_counts_each_trace_once_with_no_report_and_whichever_nodes_die() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    for node in 0..3 {
        for sequence in 10 * node as u64..10 * (node as u64 + 1) {
            let id = TriggerId { host: HostId(1), epoch: Epoch(1), sequence };
            let stored_by = Some(StoredBy { id, class: Class::Slow });
            // Every other trace is a baseline at first, so its second revision names the trigger.
            let [first, second] = [0, 1].map(|parity| stored_by.filter(|_| sequence % 2 == parity));
            let winner = Seal { stored_by: first, ..writer.seal() };
            let loser = Seal { trace: winner.trace, stored_by, ..writer.seal() };
            for seal in [winner.clone(), winner, loser.clone(), Seal { base: 1, stored_by: second, ..loser }] {
                writer.commit(seal).await;
            }
        }
        cluster.crash(node).await;
        std::fs::remove_dir_all(cluster.data(node)).unwrap();
        cluster.run(node);
        cluster.settle().await;
    }
    let expected =
        serde_json::json!({"fired": 30, "merged": 0, "stored": 30, "refused": 0, "pending": 0, "dismissed": 0});
    until("all are counted", async || cluster.get(0, "/api/v1/ledger").await.1["slow"] == expected).await;
}

#[tokio::test]
async fn every_node_gives_the_status_of_stored_and_absent_traces_with_a_node_down_too() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let (mut ids, mut expected) = (Vec::new(), Vec::new());
    for absent in u128::MAX - 30..u128::MAX {
        let seal = writer.seal();
        ids.extend([seal.trace, absent.into()]);
        expected.extend([1, seal.gaps.is_empty().into(), 0, 0]);
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    cluster.settle().await;
    let view = cluster.view();
    let (_stop, mut in_a_row) = (view.stop.clone().drop_guard(), 0);
    until("thirty statuses in a row are certain", async || {
        let (leads, asked) = (steady_leads(&view).await, std::time::Instant::now());
        in_a_row = if cluster.has_certain_status(in_a_row % 3, &ids, &expected).await { in_a_row + 1 } else { 0 };
        // A status waits 0.2 s for a leader. One that gave up sooner needs a change of leader to excuse it.
        let is_quick_doubt = in_a_row == 0 && asked.elapsed() < Duration::from_millis(200);
        let is_unexcused = is_quick_doubt && leads.is_some() && leads == steady_leads(&view).await;
        assert!(!is_unexcused, "a healthy store is unsure");
        in_a_row == 30
    })
    .await;
    cluster.crash(2).await;
    for node in 0..2 {
        cluster.check_status(node, &ids, &expected).await;
    }
    cluster.crash(1).await;
    // Without a quorum no trace is called absent.
    until("the last node has stopped leading", async || cluster.metric(0, "led_groups").await == 0).await;
    expected.chunks_mut(4).for_each(|pairs| pairs[3] = CANNOT_KNOW[1]);
    assert_eq!(cluster.status(0, &ids).await, expected);
}

#[tokio::test]
async fn a_status_asks_a_leader_whose_poll_is_late() {
    let mut cluster = Cluster::plan(3, |_| {});
    cluster.found(1).await;
    let (leader, absent) = (cluster.leader().await, [1.into()]);
    let (asker, view) = ((leader + 1) % 3, cluster.view());
    let (_stop, peer) = (view.stop.clone().drop_guard(), view.peer(&cluster.address(leader)));
    let led_term = async || peer.next_status().await?.commits.iter().find(|it| it.0 == 0).map(|it| it.1.term);
    let term = led_term().await;
    // Only a poll has its caller's address.
    *cluster.stores[leader].faults.holds_pieces_with.lock().unwrap() = Some(cluster.address(asker).into());
    until("its last poll no longer counts", async || {
        let asked = std::time::Instant::now();
        let is_quick_doubt =
            !cluster.has_certain_status(asker, &absent, &[0, 0]).await && asked.elapsed() < Duration::from_millis(200);
        let leads = cluster.get(asker, "/api/v1/cluster").await.1["groups"][0]["leader"] == cluster.address(leader);
        assert!(!(is_quick_doubt && leads && term.is_some() && term == led_term().await), "the leader was not asked");
        !leads
    })
    .await;
}

#[tokio::test]
async fn retention_frees_the_disk_and_a_rebuilt_replica_starts_after_what_expired() {
    let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(80).into())).await;
    let mut writer = cluster.writer();
    let seal = Seal { spans: spans("old", 1 << 20), ..writer.seal() };
    assert_eq!(writer.commit(seal.clone()).await, SealResult::Committed);
    let is_large = |file: &std::path::PathBuf| file.metadata().is_ok_and(|metadata| metadata.len() > 1 << 20);
    let shard = format!("group-{}", seal.trace.shard(crate::harness::SHARDS));
    for node in 0..3 {
        let dir = cluster.data(node).join(&shard);
        until("the pack is written", async || files(&dir).iter().any(is_large)).await;
    }
    cluster.set_clocks(100);
    for node in 0..3 {
        let dir = cluster.data(node).join(&shard);
        until("the pack is deleted", async || !files(&dir).iter().any(is_large)).await;
        assert_eq!(cluster.read(node, seal.trace, "1").await, Err((404, "expired".into())));
    }
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.stores[node].config.retention = Some(Duration::from_secs(3600).into());
    }
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    (0..3).for_each(|node| cluster.run(node));
    writer.store(10).await;
    cluster.settle().await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.check_at_once(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_seal_whose_resources_are_too_large_for_a_message_is_refused() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    let group = |resource| {
        let mut group = spans("span", 0).to_otlp().remove(0);
        std::sync::Arc::make_mut(&mut group.source).resource = vec![0; resource];
        group
    };
    let shared = Seal { spans: vec![group(1 << 20); 200].into(), ..writer.seal() };
    assert_eq!(writer.commit(shared).await, SealResult::Committed);
    let distinct = Seal { spans: (0..200).map(|more| group((1 << 20) + more)).collect(), ..writer.seal() };
    assert_eq!(writer.commit(distinct).await, SealResult::Refused(RefusalReason::TooLarge));
}

#[tokio::test]
async fn a_filling_disk_refuses_related_traces_while_it_still_takes_slow_ones() {
    let cluster = Cluster::start(1, |config| config.max_disk = Some(16 << 20)).await;
    let mut writer = cluster.writer();
    let cause = Cause::related_to(1.into());
    let triggers = vec![TriggerNote { host: "host".into(), class: Class::Slow, unix_us: 1, cause }];
    let mut stored = 0;
    loop {
        let (triggers, spans) = (triggers.clone(), spans("related", 50_000));
        let seal = Seal { class: Class::Slow, triggers, spans, ..writer.seal() };
        match writer.commit(seal).await {
            SealResult::Committed => stored += 1,
            result => break assert_eq!(result, SealResult::Refused(RefusalReason::StoreFull)),
        }
    }
    assert!(stored >= 3, "{stored} related traces had room");
    let slow = Seal { class: Class::Slow, spans: spans("slow", 50_000), ..writer.seal() };
    assert_eq!(writer.commit(slow).await, SealResult::Committed);
}

#[tokio::test]
async fn a_filling_disk_refuses_slow_traces_first_and_deletes_nothing() {
    let cluster = Cluster::start(3, |config| config.max_disk = Some(8 << 20)).await;
    let (mut writer, mut kept) = (cluster.writer(), Vec::new());
    for class in [Class::Slow, Class::Error] {
        let before = kept.len();
        loop {
            let seal = Seal { class, spans: spans("kept", 150_000), ..writer.seal() };
            match writer.commit(seal.clone()).await {
                SealResult::Committed => kept.push(seal.trace),
                result => break assert_eq!(result, SealResult::Refused(RefusalReason::StoreFull)),
            }
        }
        assert!(kept.len() >= before + 3, "{class:?} had room for {}", kept.len() - before);
    }
    assert!(files(&cluster.data(0)).iter().flat_map(|file| file.metadata()).map(|it| it.len()).sum::<u64>() < 8 << 20);
    for trace in kept {
        assert_eq!(cluster.read(1, trace, "1").await.unwrap(), ["kept"]);
    }
}

/// A lone leader announces its commits to nobody, and a trace can be read before its entry counts as applied.
#[tokio::test]
async fn a_search_finds_each_trace_that_a_read_has_just_found() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    for count in 1..=10 {
        let seal = writer.seal();
        let trace = seal.trace;
        let searching = async {
            while cluster.status(0, &[trace]).await[0] == 0 {}
            cluster.answer(0, "/api/v1/traces?limit=20").await.1
        };
        let storing = async { assert_eq!(writer.commit(seal).await, SealResult::Committed) };
        let ((), found) = tokio::join!(storing, searching);
        assert_eq!(found["traces"].as_array().unwrap().len(), count, "{found}");
    }
}

/// Every replica's vote, by new polls. `None` unless each group is led, and each node reaches every leader without delay.
async fn steady_leads(view: &backtrail_store_client::view::View) -> Option<Vec<(u64, u64)>> {
    let (mut votes, mut leads) = (Vec::new(), 0);
    for peer in view.peers() {
        let status = peer.next_status().await.filter(|status| !status.sees_leaders.contains(&false))?;
        status.delays.iter().all(|delay| delay.time < Duration::from_millis(600)).then_some(())?;
        votes.extend(status.replicas.iter().flatten().filter_map(|replica| replica.vote));
        leads += status.commits.len() as u32;
    }
    (leads == crate::harness::SHARDS + 1).then_some(votes)
}
