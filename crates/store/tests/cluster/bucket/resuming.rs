//! A backup, a restore and an abandon lose nothing that the bucket has.

use backtrail_archive::Location;
use backtrail_model::{Class, Doubt, Seal, TraceId};

use super::objects::Fault;
use super::restoring::url;
use super::{DAY_S, HOUR_S, Rig};
use crate::harness::until;

impl Rig {
    /// Keeps the trace, and waits until the first shard's record says so.
    pub(super) async fn keep(&self, trace: TraceId) {
        self.ask("PUT", trace, "/keep").await;
        self.until_record_names(trace).await;
    }

    async fn until_record_names(&self, trace: TraceId) {
        let path = format!("latest/{}/0", self.cluster.id().await.replace('"', ""));
        let names = async || self.objects.record(&path).await.is_some_and(|it| it.windows(16).any(|it| it == trace.0));
        until("the mark is published", names).await;
    }

    async fn restore_alone(&mut self, backup: &std::path::Path) {
        self.cluster.empty(&[0]).await;
        self.cluster.restore(&[backup.into()]).await;
    }
}

#[tokio::test]
async fn a_backup_has_the_traces_that_leave_the_log_before_it_has_copied_them() {
    let mut rig = Rig::start(1, 1).await;
    let (dir, stores) = (rig.cluster.dir.path().join("backup"), rig.cluster.addresses());
    rig.store(3).await;
    // The request for the shard's first page, as MessagePack.
    rig.cluster.hold_calls_with(Some(b"Page\x83\xa5group\x00"));
    let backup =
        crate::harness::Cluster::admin_at(stores, backtrail_store::admin::Action::Backup { folder: dir.clone() });
    let meanwhile = async {
        rig.cluster.until_a_call_is_held().await;
        // A later trace lies between those and their move, so the log's base will not have that move.
        let segments = rig.cluster.logs(0, 0);
        rig.objects.set(Fault::Absent);
        rig.skip(2 * HOUR_S);
        rig.leak(None).await;
        rig.objects.set(Fault::None);
        until("their log is deleted", async || !segments.iter().any(|segment| segment.exists())).await;
        rig.cluster.hold_calls_with(None);
    };
    tokio::join!(backup, meanwhile).0.unwrap();
    rig.restore_alone(&dir).await;
    rig.check_stored().await;
}

/// The restores come after the traces' part is swept, and then after the backup's manifest is too.
#[tokio::test]
async fn an_old_backup_restores_its_own_log_and_the_traces_that_were_kept_before_or_after_it() {
    let mut rig = Rig::start(1, 1).await;
    rig.cluster.stores[0].config.retention = "error=7d,slow=30d".parse().ok();
    rig.restart_all().await;
    let ((_, secret), kept) = (rig.leak(None).await, rig.store(2).await);
    crate::rulings::doubt(&mut rig.writer, 1, "a", Doubt::Crashed).await;
    rig.move_all(3).await;
    rig.keep(kept[0]).await;
    let unmoved = rig.store(1).await[0];
    let backup = rig.cluster.back_up().await;
    rig.keep(kept[1]).await;
    let later = Seal { trace: kept[0], ..rig.seal(Class::Error) };
    rig.revise(later).await;
    rig.skip(8 * DAY_S);
    until("the part is swept", async || !rig.is_in_bucket(&secret).await).await;
    rig.until_expired(unmoved).await;

    for is_second in [false, true] {
        rig.restore_alone(&backup).await;
        rig.cluster.check(&[0], &rig.writer.stored).await;
        for trace in kept.clone() {
            let body = rig.revision(trace, "latest").await;
            assert_eq!((&body["gaps"][0]["host"], &body["span_count"]), (&"a".into(), &1.into()));
            rig.until_record_names(trace).await;
        }
        if !is_second {
            let objects = rig.objects.all().await;
            let manifests = Vec::from_iter(objects.into_iter().filter(|(path, _)| path.as_ref().contains("/any/")));
            rig.skip(40 * DAY_S);
            let is_left = async |all: Vec<_>| manifests.iter().filter(|it| all.contains(*it)).count() > 1;
            until("all but the decrees are swept", async || {
                rig.skip(HOUR_S);
                !is_left(rig.objects.all().await).await
            })
            .await;
        }
    }
}

#[tokio::test]
async fn a_restore_refuses_a_backup_whose_part_is_lost_and_then_goes_on_without_it() {
    let mut rig = Rig::start(1, 1).await;
    let lost = rig.store(1).await[0];
    rig.move_all(1).await;
    let other = rig.store(1).await[0];
    let first = rig.objects.all().await;
    rig.move_all(1).await;
    let backup = [rig.cluster.back_up().await];
    rig.cluster.empty(&[0]).await;
    for (path, _) in first {
        rig.objects.replace(&path, None).await;
    }
    assert!(rig.cluster.try_restore(&backup, false).await.unwrap_err().contains("lacks the object"));
    rig.cluster.try_restore(&backup, true).await.unwrap();
    rig.cluster.settle().await;
    rig.cluster.check_maybe_lost([lost]).await;
    assert_eq!(rig.found(0, "").await, [other]);
}

#[tokio::test]
async fn the_newest_backup_restores_its_kept_traces_after_an_older_one_was_restored() {
    let mut rig = Rig::start(1, 1).await;
    rig.cluster.stores[0].config.retention = "error=7d,slow=30d".parse().ok();
    rig.restart_all().await;
    let (slow, older) = (rig.seal(Class::Slow), rig.cluster.dir.path().join("older"));
    rig.commit(slow).await;
    rig.move_all(1).await;
    std::fs::rename(rig.cluster.back_up().await, &older).unwrap();
    let ((_, secret), kept) = (rig.leak(None).await, rig.store(1).await[0]);
    rig.move_all(2).await;
    rig.keep(kept).await;
    let newest = rig.cluster.back_up().await;
    rig.skip(8 * DAY_S);
    until("the part is swept", async || {
        rig.skip(HOUR_S);
        !rig.is_in_bucket(&secret).await
    })
    .await;
    rig.restore_alone(&older).await;
    let id = rig.cluster.id().await.replace('"', "");
    for group in 0..2 {
        until("it has published", async || rig.objects.record(&format!("latest/{id}/{group}")).await.is_some()).await;
    }
    rig.restore_alone(&newest).await;
    rig.cluster.check(&[0], &rig.writer.stored).await;
}

#[tokio::test]
async fn a_restore_closes_its_segments_as_often_as_a_store_with_that_bucket() {
    let mut rig = Rig::start(1, 1).await;
    let (_, earlier) = rig.leak(None).await;
    rig.skip(HOUR_S / 2);
    let (_, later) = rig.leak(None).await;
    let backup = rig.cluster.back_up().await;
    rig.restore_alone(&backup).await;
    let segments = Vec::from_iter(rig.cluster.logs(0, 0).into_iter().map(|segment| std::fs::read(segment).unwrap()));
    assert!(!later.is_in(segments.iter().find(|segment| earlier.is_in(segment)).unwrap()));
}

#[tokio::test]
async fn an_abandoned_shard_goes_on_from_the_buckets_record() {
    tokio::join!(abandon_beside_a_replica_that_is_behind(true), abandon_beside_a_replica_that_is_behind(false));
}

/// If that replica has an unmoved trace its log must stay, and otherwise the record replaces it.
pub(super) async fn abandon_beside_a_replica_that_is_behind(has_unmoved: bool) -> Rig {
    let mut rig = Rig::start(3, 1).await;
    rig.writer.is_counted = true;
    let mut moved = rig.store(2).await;
    if has_unmoved {
        rig.objects.set(Fault::Absent);
        rig.skip_while_down(2 * HOUR_S).await;
        rig.store(1).await;
    }
    rig.cluster.settle().await;
    rig.cluster.crash(2).await;
    // This seal moves with its trace, from a position that the third replica has not reached.
    for _ in 0..3 {
        rig.store(1).await;
    }
    let later = Seal { trace: moved[0], stored_by: None, ..rig.seal(Class::Error) };
    rig.revise(later).await;
    let last = Vec::from_iter(rig.writer.stored.keys().rev().take(3).copied());
    rig.objects.set(Fault::None);
    rig.skip(if has_unmoved { 300 } else { 2 * HOUR_S });
    moved.extend(last.iter().filter(|_| !has_unmoved));
    until("they have moved", async || rig.moved().await == moved.len() as u64).await;
    rig.keep(moved[1]).await;
    rig.writer.stored.retain(|trace, _| moved.contains(trace) || !last.contains(trace));

    rig.cluster.crash_together(&[0, 1]).await;
    rig.objects.set(Fault::Absent);
    rig.cluster.run(2);
    rig.cluster.abandon(0).await;
    rig.cluster.abandon(1).await;
    rig.objects.set(Fault::None);
    rig.cluster.await_voters(1).await;
    rig.cluster.check(&[2], &rig.writer.stored).await;
    assert!(rig.cluster.answer(2, &format!("/api/v1/traces/{}", moved[1])).await.1["expires_at"].is_null());
    rig.cluster.check_maybe_lost(last.into_iter().filter(|_| has_unmoved)).await;

    let stored = rig.writer.stored.clone();
    rig.writer = rig.writer.restarted(&rig.cluster);
    let later = Seal { trace: moved[0], ..rig.seal(Class::Error) };
    rig.revise(later).await;
    rig.store(1).await;
    rig.writer.stored.extend(stored);
    rig.restart_all().await;
    rig.cluster.check(&[2], &rig.writer.stored).await;
    assert_eq!(rig.cluster.read(2, moved[0], "latest").await.unwrap().len(), 3);
    rig
}

#[tokio::test]
async fn the_ledger_counts_as_lost_the_traces_that_a_restore_from_the_bucket_lacks() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start_with(1, 1, Some(Location::Folder(dir.path().into()))).await;
    rig.writer.is_counted = true;
    let has_stored =
        async |rig: &Rig, count| rig.cluster.answer(0, "/api/v1/ledger").await.1["error"]["stored"] == count;
    rig.store(2).await;
    rig.move_all(2).await;
    rig.store(3).await;
    until("all are counted", async || has_stored(&rig, 5).await).await;
    let record = dir.path().join(format!("latest/{}/1", rig.cluster.id().await.replace('"', "")));
    // The first may have been under way.
    for _ in 0..2 {
        let before = std::fs::read(&record).ok();
        rig.skip(120);
        until("the ledger is published", async || std::fs::read(&record).ok() != before).await;
    }
    rig.restore_alone(&url(dir.path())).await;
    until("the ledger has only the moved ones", async || has_stored(&rig, 2).await).await;
}

#[tokio::test]
async fn a_node_with_neither_the_bucket_nor_a_replica_finds_moved_traces() {
    let mut rig = Rig::start(4, 1).await;
    let places = rig.cluster.places().await;
    let other = (0..4).find(|&node| !places[0].contains(&rig.cluster.address(node).into())).unwrap();
    rig.cluster.stores[other].config.bucket = None;
    rig.restart_all().await;
    let mut traces = rig.store(2).await;
    rig.skip_while_down(2 * HOUR_S).await;
    until("they have moved", async || rig.moved().await == 2).await;
    traces.reverse();
    assert_eq!(rig.found(other, "").await, traces);
}
