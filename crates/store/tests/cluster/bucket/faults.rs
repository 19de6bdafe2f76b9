//! A fault of the bucket or of a leader costs time, and never a right answer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use backtrail_archive::Location;
use backtrail_model::{Class, Seal, TraceId};
use backtrail_wire::store::SealResult;

use super::objects::Fault;
use super::{HOUR_S, Rig};
use crate::damage::{record_with, zero};
use crate::harness::{CANNOT_KNOW, Cluster, until};
use crate::slow::store_apart;

/// A move of one part: its two objects and the manifest are each uploaded and read back.
const REQUESTS_A_MOVE: usize = 6;

impl Rig {
    /// Each stored trace has one revision, and is listed and counted once.
    pub(super) async fn check_stored(&self) {
        let (stored, node) = (Vec::from_iter(self.writer.stored.keys().copied()), self.cluster.up()[0]);
        self.cluster.check(&self.cluster.up(), &self.writer.stored).await;
        assert_eq!(self.status(node, &stored).await, [1, 1].repeat(stored.len()));
        assert_eq!(self.found(node, "").await, Vec::from_iter(stored.iter().rev().copied()));
        assert_eq!(self.cluster.answer(node, "/api/v1/kinds").await.1["total"], stored.len());
    }

    /// No answer passes for the truth about these moved traces, which cannot be read.
    async fn check_unavailable(&self, node: usize, moved: &[TraceId]) {
        let path = |revision| format!("/api/v1/traces/{}?revision={revision}", moved[0]);
        let paths = [path("1"), path("latest"), "/api/v1/traces".into()];
        let [first, latest, search] = paths.each_ref().map(|path| self.cluster.get(node, path));
        let (first, latest, search) = tokio::join!(first, latest, search);
        assert_eq!((first.0, latest.0), (503, 503), "{first:?} {latest:?}");
        let says_so = !search.1["unreachable_shards"][0].is_null() || !search.1["searched_back_to"].is_null();
        assert!(search.0 == 503 || says_so, "{search:?}");
    }
}

#[tokio::test]
async fn a_leader_dies_at_each_step_of_a_move() {
    let mut rig = Rig::start(3, 1).await;
    for step in 0..REQUESTS_A_MOVE + 2 {
        rig.store(2).await;
        rig.cluster.settle().await;
        let leader = rig.cluster.leader().await;
        let moved = async |rig: &Rig, node| rig.cluster.metric(node, "moved_traces_total").await;
        let before = moved(&rig, leader).await;
        rig.objects.set(Fault::HoldsAfter(step.min(REQUESTS_A_MOVE - 1)));
        rig.skip(2 * HOUR_S);
        rig.objects.until_asked(step.min(REQUESTS_A_MOVE - 1) + 1).await;
        if step == REQUESTS_A_MOVE {
            // The leader's own log has the entry, which names the manifest, and its followers' logs do not.
            let manifest = rig.objects.requests().pop().unwrap();
            let hash = u128::from_str_radix(manifest.filename().unwrap(), 16).unwrap().to_be_bytes();
            rig.cluster.hold_calls_with(Some(&hash));
            rig.objects.set(Fault::None);
            rig.cluster.until_a_call_is_held().await;
        } else if step > REQUESTS_A_MOVE {
            rig.objects.set(Fault::None);
            until("the move has committed", async || moved(&rig, leader).await > before).await;
        }
        rig.cluster.crash(leader).await;
        rig.cluster.hold_calls_with(None);
        rig.objects.set(Fault::None);
        rig.check_stored().await;
        rig.cluster.run(leader);
        rig.cluster.settle().await;
        let age_s = async |node| rig.cluster.series(node, "bucket_age_seconds").await.unwrap_or(u64::MAX);
        until("the move is finished", async || age_s(rig.cluster.leader().await).await < HOUR_S as u64).await;
    }
    rig.until_off_the_disks().await;
    rig.check_stored().await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_during_its_upload_misses_no_later_seal() {
    let mut rig = Rig::start(3, 1).await;
    let (trace, deposed) = (rig.store(1).await[0], rig.cluster.leader().await);
    rig.objects.set(Fault::HoldsAfter(REQUESTS_A_MOVE - 1));
    rig.skip(2 * HOUR_S);
    rig.objects.until_asked(REQUESTS_A_MOVE).await;
    rig.cluster.cut(deposed, true);
    let later = Seal { trace, base: 1, ..rig.seal(Class::Error) };
    rig.commit(later).await;
    rig.objects.set(Fault::None);
    rig.cluster.cut(deposed, false);
    rig.skip(180);
    until("it has moved", async || rig.moved().await == 1).await;
    rig.skip(2 * HOUR_S);
    rig.until_off_the_disks().await;
    assert_eq!(rig.cluster.read(deposed, trace, "latest").await.unwrap(), ["2", "3"]);
    assert_eq!(rig.status(deposed, &[trace]).await, [2, 1]);
}

#[tokio::test]
async fn an_absent_or_silent_bucket_stops_no_fresh_trace_and_denies_no_old_one() {
    let mut rig = Rig::start(3, 1).await;
    let moved = rig.store(4).await;
    rig.move_all(4).await;
    rig.until_off_the_disks().await;
    for fault in [Fault::Absent, Fault::HoldsAfter(0)] {
        rig.objects.set(fault);
        // The nodes start with empty caches, and with traces that are due to move.
        let overdue = rig.store(1).await[0];
        rig.skip(2 * HOUR_S);
        rig.restart_all().await;
        let fresh = rig.store(1).await[0];
        for base in [0, 1] {
            let later = Seal { trace: moved[3], base, ..rig.seal(Class::Error) };
            assert_eq!(rig.writer.commit(later).await, SealResult::Conflict, "it waits for its prior");
        }
        assert!(rig.prior(fresh).await.is_some() && rig.prior(1.into()).await.is_none());
        for node in 0..3 {
            for trace in [overdue, fresh] {
                assert_eq!(rig.cluster.read(node, trace, "latest").await, Ok(vec![rig.writer.stored[&trace].clone()]));
            }
            assert_eq!(rig.cluster.read(node, 1.into(), "1").await, Err((404, "unknown".into())));
        }
        rig.check_unavailable(0, &moved).await;
        assert_eq!(rig.cluster.try_read(1, moved[3]).await.unwrap_err().0, 503);
        assert_eq!(rig.cluster.status(2, &[moved[0], fresh]).await, [CANNOT_KNOW, [1, 1]].concat());
        let order = &rig.writer.stored[&fresh];
        assert_eq!(rig.found(0, &format!("start=15m&attribute=order={order}")).await, [fresh]);
        let all = rig.cluster.get(0, "/api/v1/traces").await.1;
        assert!(all["traces"].as_array().unwrap().iter().any(|it| it["trace_id"] == fresh.to_string()), "{all}");
        assert!(rig.cluster.get(0, "/api/v1/kinds").await.1["searched_back_to"].is_string());
        assert_eq!(rig.moved().await, 0);
    }
    rig.objects.set(Fault::None);
    // The nodes were started after the clocks had skipped.
    rig.until_caught_up(0).await;
    let later = Seal { trace: moved[3], ..rig.seal(Class::Error) };
    let mut names = vec![rig.writer.stored[&moved[3]].clone(), later.attempt.ticket.0.to_string()];
    names.sort();
    rig.revise(later).await;
    for node in 0..3 {
        assert_eq!(rig.cluster.read(node, moved[3], "latest").await, Ok(names.clone()));
        assert_eq!(rig.status(node, &[moved[3]]).await, [2, 1]);
    }
    rig.cluster.check(&[0, 1, 2], &rig.writer.stored).await;
}

#[tokio::test]
async fn a_slow_bucket_is_waited_for_and_a_read_takes_two_requests() {
    let mut rig = Rig::start(1, 1).await;
    let traces = rig.store(3).await;
    rig.objects.set(Fault::Slow(Duration::from_millis(300)));
    rig.move_all(3).await;
    rig.objects.set(Fault::Slow(Duration::from_millis(300)));
    assert_eq!(rig.cluster.read(0, traces[0], "1").await, Ok(vec!["2".into()]));
    assert_eq!(rig.objects.count_requests(), 2);
    rig.check_stored().await;
}

#[tokio::test]
async fn nothing_leaves_the_log_for_a_bucket_that_does_not_keep_it() {
    let mut rig = Rig::start(1, 1).await;
    rig.store(3).await;
    rig.objects.set(Fault::Forgetful);
    rig.skip(2 * HOUR_S);
    rig.objects.until_asked(2 * REQUESTS_A_MOVE).await;
    assert_eq!(rig.moved().await, 0);
    rig.objects.set(Fault::None);
    rig.until_off_the_disks().await;
    rig.check_stored().await;
}

#[tokio::test]
async fn each_damaged_or_missing_object_gives_503_until_it_is_back() {
    let mut rig = Rig::start(1, 1).await;
    let traces = rig.store(2).await;
    crate::rulings::doubt(&mut rig.writer, 1, "a", backtrail_model::Doubt::Crashed).await;
    rig.move_all(2).await;
    rig.until_off_the_disks().await;
    let (before, objects) = (rig.answers(0, &traces).await, rig.objects.all().await);
    assert_eq!(objects.len(), 4, "a part's two, the decrees and the manifest");
    for (path, content) in objects {
        let mut flipped = content.to_vec();
        flipped[20] ^= 1;
        for broken in [Some(flipped.into()), None] {
            rig.cluster.crash(0).await;
            std::fs::remove_dir_all(rig.cluster.data(0).join("bucket")).ok();
            rig.objects.replace(&path, broken).await;
            rig.cluster.run(0);
            rig.cluster.settle().await;
            rig.check_unavailable(0, &traces).await;
        }
        rig.objects.replace(&path, Some(content)).await;
        rig.check(&traces, &before).await;
    }
}

#[tokio::test]
async fn a_lost_manifest_or_guide_stops_no_fresh_trace() {
    let mut rig = Rig::start(1, 1).await;
    let moved = rig.store(2).await;
    crate::rulings::doubt(&mut rig.writer, 1, "a", backtrail_model::Doubt::Crashed).await;
    rig.move_all(2).await;
    rig.until_off_the_disks().await;
    let (mut fresh, mut lost) = (Vec::new(), rig.objects.all().await);
    lost.retain(|(_, content)| !content.ends_with(b"BT-PART1"));
    assert_eq!(lost.len(), 3, "the guide, the decrees and the manifest");
    rig.writer.is_counted = true;
    for (path, content) in lost {
        rig.cluster.crash(0).await;
        std::fs::remove_dir_all(rig.cluster.data(0).join("bucket")).ok();
        rig.objects.replace(&path, None).await;
        rig.cluster.run(0);
        rig.cluster.settle().await;

        let trace = rig.store(1).await[0];
        let later = Seal { trace, stored_by: None, ..rig.seal(Class::Error) };
        rig.revise(later).await;
        fresh.insert(0, trace);
        assert_eq!(rig.cluster.read(0, trace, "1").await, Ok(vec![rig.writer.stored[&trace].clone()]));
        assert_eq!(rig.cluster.read(0, trace, "latest").await.unwrap().len(), 2);
        assert_eq!(rig.status(0, &[trace]).await, [2, 1]);
        assert_eq!(rig.found(0, "start=15m").await, fresh);
        assert_eq!(rig.cluster.answer(0, "/api/v1/kinds?start=15m").await.1["total"], fresh.len());
        let counted = async || rig.cluster.answer(0, "/api/v1/ledger").await.1["error"]["stored"] == fresh.len();
        until("the ledger has it", counted).await;

        rig.check_unavailable(0, &moved).await;
        let again = Seal { trace: moved[0], ..rig.seal(Class::Error) };
        assert_eq!(rig.writer.commit(again).await, SealResult::Conflict);
        rig.objects.replace(&path, Some(content)).await;
    }
    rig.cluster.check(&[0], &rig.writer.stored).await;
}

#[tokio::test]
async fn a_node_that_was_not_given_the_bucket_denies_nothing() {
    let mut rig = Rig::start(1, 1).await;
    let traces = rig.store(2).await;
    rig.move_all(2).await;
    rig.cluster.stores[0].config.bucket = None;
    rig.restart_all().await;
    rig.check_unavailable(0, &traces).await;
    // Now its saved index has the move.
    rig.cluster.stop(0).await;
    rig.cluster.run(0);
    rig.cluster.settle().await;
    rig.check_unavailable(0, &traces).await;
}

#[tokio::test]
async fn a_replica_that_cannot_know_of_deletions_shows_no_trace_until_its_shard_has_a_quorum() {
    let mut rig = Rig::start(3, 1).await;
    let moved = rig.store(1).await[0];
    rig.move_all(1).await;
    let fresh = rig.store(1).await[0];
    rig.cluster.settle().await;
    let check = async |rig: &Rig| {
        let reads = tokio::join!(rig.cluster.try_read(2, moved), rig.cluster.try_read(2, fresh));
        assert_eq!([reads.0, reads.1].map(|read| read.map_err(|(status, _)| status)), [Err(503), Err(503)]);
    };
    rig.cluster.crash_together(&[0, 1]).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    check(&rig).await;
    rig.cluster.crash(2).await;
    rig.cluster.run(2);
    until("it answers", async || rig.cluster.get(2, "/api/v1/cluster").await.0 == 200).await;
    check(&rig).await;
    (0..2).for_each(|node| rig.cluster.run(node));
    rig.cluster.check(&[0, 2], &rig.writer.stored).await;
}

#[tokio::test]
async fn a_body_stays_until_its_heads_shard_has_moved() {
    let mut rig = Rig::start(4, 4).await;
    store_apart(&rig.cluster, &mut rig.writer).await;
    rig.cluster.settle().await;
    // Only the shard that node 0 is not in holds bodies, and the bucket takes only its objects.
    let shard = rig.cluster.places().await.iter().position(|nodes| !nodes.contains(&rig.cluster.address(0).into()));
    let shard = shard.unwrap() as u32;
    let cluster = rig.cluster.id().await.replace('"', "");
    rig.objects.set(Fault::Absent);
    rig.restart_all().await;
    rig.skip(2 * HOUR_S);
    rig.until_behind(shard).await;
    rig.objects.set(Fault::OnlyFor(xxhash_rust::xxh3::xxh3_64(format!("{cluster}/{shard}").as_bytes())));
    rig.until_caught_up(shard).await;
    // A body that was going to be deleted would be by now: its grace is 22 s.
    tokio::time::sleep(Duration::from_secs(26)).await;
    let mut unmoved = rig.writer.stored.clone();
    unmoved.retain(|trace, _| trace.shard(4) != shard);
    rig.cluster.check(&[0], &unmoved).await;

    rig.objects.set(Fault::None);
    rig.until_off_the_disks().await;
    rig.cluster.check(&[0], &rig.writer.stored).await;
}

#[tokio::test]
async fn nothing_moves_to_a_bucket_that_only_the_leader_has() {
    let mut rig = Rig::start(3, 1).await;
    rig.store(2).await;
    // Whichever node leads now hands the lead to the shard's first.
    let first = rig.cluster.places().await[0][0].take();
    let leader = rig.cluster.addresses().iter().position(|address| *address == first).unwrap();
    let give_followers = async |rig: &mut Rig, bucket: Option<Location>| {
        for node in (0..3).filter(|&node| node != leader) {
            rig.cluster.stop(node).await;
            rig.cluster.stores[node].config.bucket = bucket.clone();
            rig.cluster.run(node);
            rig.cluster.settle().await;
        }
    };
    give_followers(&mut rig, None).await;
    rig.skip(2 * HOUR_S);
    rig.objects.until_asked(2 * REQUESTS_A_MOVE + 1).await;
    rig.until_behind(0).await;
    assert_eq!(rig.moved().await, 0);
    let shared = rig.objects.shared();
    give_followers(&mut rig, Some(shared)).await;
    rig.until_caught_up(0).await;
    rig.check_stored().await;
}

#[tokio::test]
async fn a_node_refuses_a_folder_that_the_running_nodes_do_not_share() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start_with(3, 1, Some(Location::Folder(dir.path().join("shared")))).await;
    rig.store(2).await;
    rig.move_all(2).await;
    rig.cluster.stop(2).await;
    rig.cluster.stores[2].config.bucket = Some(Location::Folder(dir.path().join("own")));
    rig.cluster.run(2);
    let refusal = rig.cluster.refusal(2).await;
    assert!(refusal.contains("give every store node the same bucket"), "{refusal}");
    rig.store(1).await;
    rig.check_stored().await;
}

#[tokio::test]
async fn settings_that_need_a_bucket_or_would_lose_it_are_refused() {
    type Setting = fn(&mut backtrail_store::Config);
    let cases: [(Setting, &str); 3] = [
        (|it| it.retention = "error=2d,slow=1d".parse().ok(), "needs --bucket"),
        (|it| it.bucket = Some(Location::Folder(it.data_dir.join("bucket"))), "inside --data-dir"),
        (
            |it| {
                (it.retention, it.bucket) =
                    ("error=2d,slow=1m".parse().ok(), Some(Location::Folder(it.run_dir.clone())))
            },
            "shorter than --move-after",
        ),
    ];
    for (setting, expected) in cases {
        let config = Cluster::plan(1, setting).stores[0].config.clone();
        let refusal = backtrail_store::run(config, <_>::default()).await.unwrap_err().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
}

#[tokio::test]
async fn a_trace_that_no_replica_can_read_holds_up_no_other_and_is_never_called_expired() {
    // The record's header and its pack's head, or else its block.
    for (page, len) in [(0, 512), (1, 512)] {
        let mut rig = Rig::start(1, 1).await;
        rig.store(2).await;
        let seal = Seal {
            trace: TraceId(rand::random()),
            spans: crate::writer::spans("lost", 6000),
            ..rig.seal(Class::Error)
        };
        let victim = rig.commit(seal).await;
        rig.store(2).await;
        rig.cluster.stop(0).await;
        let (log, offset) = record_with(&rig.cluster, 0, 0, &victim.0).unwrap();
        zero(&log, offset + page * 4096, len);
        std::fs::remove_dir_all(rig.cluster.data(0).join("group-0/index")).unwrap();
        rig.cluster.run(0);
        rig.cluster.settle().await;
        assert_eq!(rig.cluster.try_read(0, victim).await.unwrap_err().0, 503);
        rig.move_all(4).await;
        rig.until_off_the_disks().await;
        rig.check_stored().await;
        rig.cluster.check_maybe_lost([victim]).await;
    }
}

/// A store that forwards, whether its backend is up, and all that the backend has taken.
pub(super) async fn with_backend_down() -> (Rig, Arc<AtomicBool>, Arc<Mutex<Vec<u8>>>) {
    let (is_up, taken) = (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::new(Vec::new())));
    let take = {
        let (is_up, taken) = (is_up.clone(), taken.clone());
        move |body: bytes::Bytes| async move {
            let took = is_up.load(Relaxed).then(|| taken.lock().unwrap().extend(body));
            took.ok_or(axum::http::StatusCode::SERVICE_UNAVAILABLE)
        }
    };
    let backend = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", backend.local_addr().unwrap());
    tokio::spawn(axum::serve(backend, axum::Router::new().fallback(take)).into_future());
    let mut rig = Rig::start(1, 1).await;
    rig.cluster.stores[0].config.api.forwarding.forward_to = Some(url.parse().unwrap());
    rig.restart_all().await;
    (rig, is_up, taken)
}

#[tokio::test]
async fn a_deleted_trace_is_neither_forwarded_from_the_outbox_nor_counted_as_expired() {
    let (mut rig, is_up, taken) = with_backend_down().await;
    let forwarding = async |rig: &Rig| rig.cluster.answer(0, "/api/v1/forwarding").await.1;
    let ((deleted, secret), (_, other)) = (rig.leak(None).await, rig.leak(None).await);
    until("the backend was tried", async || forwarding(&rig).await["retries"].as_u64() > Some(2)).await;
    rig.ask("DELETE", deleted, "").await;
    // The next try begins after the deletion.
    let retries = forwarding(&rig).await["retries"].as_u64();
    until("it was tried again", async || forwarding(&rig).await["retries"].as_u64() > retries).await;
    is_up.store(true, Relaxed);
    let ((_, later), (_, last)) = (rig.leak(Some(deleted)).await, rig.leak(None).await);
    until("the others arrive", async || [&other, &last].iter().all(|it| it.is_in(&taken.lock().unwrap()))).await;
    assert!([secret, later].iter().all(|it| !it.is_in(&taken.lock().unwrap())));
    assert_eq!(forwarding(&rig).await["expired_revisions"], 0);
}

#[tokio::test]
async fn traces_that_move_while_the_backend_is_down_are_forwarded_with_their_later_seals() {
    let (mut rig, is_up, taken) = with_backend_down().await;
    let trace = TraceId::from(7);
    let [first, second] = [(1, "first-stay"), (2, "second-stay")].map(|(id, order)| Seal {
        trace,
        spans: super::span(id, "cart", order, 1),
        ..rig.seal(Class::Error)
    });
    rig.commit(first).await;
    rig.move_all(1).await;
    rig.revise(second).await;
    rig.move_all(1).await;
    // The forwarder loses what it had read.
    rig.restart_all().await;
    is_up.store(true, Relaxed);
    let times = |order: &str| taken.lock().unwrap().windows(order.len()).filter(|it| *it == order.as_bytes()).count();
    until("the later seal is forwarded", async || times("second-stay") > 0).await;
    assert_eq!(["first-stay", "second-stay"].map(times), [1, 1]);
    rig.until_off_the_disks().await;
}

#[tokio::test]
async fn nothing_is_written_in_place_of_a_folder_that_is_not_mounted() {
    let dir = tempfile::tempdir().unwrap();
    let [folder, away] = ["bucket", "away"].map(|name| dir.path().join(name));
    let mut rig = Rig::start_with(1, 1, Some(Location::Folder(folder.clone()))).await;
    let (deleted, secret) = rig.leak(None).await;
    rig.store(2).await;
    rig.move_all(3).await;
    rig.store(2).await;
    rig.cluster.crash(0).await;
    std::fs::rename(&folder, &away).unwrap();
    rig.cluster.run(0);
    rig.cluster.settle().await;
    rig.ask("DELETE", deleted, "").await;
    rig.skip(4 * HOUR_S);
    let overdue = async |rig: &Rig| rig.cluster.series(0, "bucket_overdue_seconds").await;
    until("it is overdue", async || overdue(&rig).await > Some(HOUR_S as u64)).await;
    // Each of the leader's loops has had several tries by then.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!folder.exists() && rig.moved().await == 0);

    std::fs::rename(&away, &folder).unwrap();
    until("it has caught up", async || overdue(&rig).await == Some(0)).await;
    let mut objects = crate::harness::files(&folder).into_iter().filter_map(|file| std::fs::read(file).ok());
    assert!(!objects.any(|object| secret.is_in(&object)));
    rig.until_off_the_disks().await;
    rig.check_stored().await;
}

#[tokio::test]
async fn nothing_moves_to_a_mistyped_bucket_and_nothing_counts_as_erased_there() {
    let mut rig = Rig::start(1, 1).await;
    let (deleted, secret) = rig.leak(None).await;
    rig.move_all(1).await;
    rig.store(2).await;
    let wrong = Arc::<super::Objects>::default();
    rig.cluster.stores[0].config.bucket = Some(wrong.shared());
    rig.restart_all().await;
    rig.ask("DELETE", deleted, "").await;
    rig.skip(4 * HOUR_S);
    let overdue = async |rig: &Rig| rig.cluster.series(0, "bucket_overdue_seconds").await;
    until("it is overdue", async || overdue(&rig).await > Some(HOUR_S as u64)).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(wrong.all().await.is_empty() && rig.moved().await == 0);

    rig.cluster.stores[0].config.bucket = Some(rig.objects.shared());
    rig.until_off_the_disks().await;
    until("it is erased", async || !rig.objects.all().await.iter().any(|(_, it)| secret.is_in(it))).await;
    rig.check_stored().await;
}
