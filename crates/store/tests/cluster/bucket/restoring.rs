//! The bucket as a backup, and disks that go back in time beside it.

use std::path::Path;

use backtrail_archive::Location;
use backtrail_model::TraceId;

use super::objects::Fault;
use super::{DAY_S, HOUR_S, Rig};
use crate::harness::{copy, files, until};

impl Rig {
    /// Until each shard's record in the bucket has all that has moved.
    pub(super) async fn until_published(&self, shards: u32) {
        for shard in 0..shards {
            // The gauge of before the clocks skipped would pass too.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            self.until_caught_up(shard).await;
        }
    }
}

pub(super) fn url(folder: &Path) -> std::path::PathBuf {
    format!("file://{}", folder.display()).into()
}

#[tokio::test]
async fn empty_nodes_restore_from_the_bucket_alone_and_do_so_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start_with(3, 2, Some(Location::Folder(dir.path().into()))).await;
    let ((deleted, _), kept) = (rig.leak(None).await, rig.store(5).await[0]);
    rig.move_all(6).await;
    rig.ask("PUT", kept, "/keep").await;
    rig.ask("DELETE", deleted, "").await;
    let (unmoved, _) = rig.leak(None).await;
    rig.until_published(2).await;
    for nodes in [&[0, 1][..], &[0]] {
        rig.cluster.empty(nodes).await;
        rig.cluster.restore(&[url(dir.path())]).await;
        rig.check_stored().await;
        rig.cluster.check_maybe_lost([unmoved]).await;
        assert_eq!(rig.cluster.read(0, deleted, "1").await, Err((404, "deleted".into())));
        assert!(rig.cluster.answer(0, &format!("/api/v1/traces/{kept}")).await.1["expires_at"].is_null());
        assert_eq!(rig.cluster.answer(0, "/api/v1/traces").await.1["maybe_lost_shards"], serde_json::json!([0, 1]));
        let stored = rig.writer.stored.clone();
        rig.writer = rig.writer.restarted(&rig.cluster);
        rig.writer.stored = stored;
        rig.store(2).await;
        rig.move_all(2).await;
        rig.until_published(2).await;
    }
    // The last cluster deletes what it has inherited, once that expires.
    let parts =
        || files(dir.path()).iter().filter(|file| file.components().any(|it| it.as_os_str() == "error")).count();
    rig.skip(31 * DAY_S);
    until("the rest expires", async || rig.found(0, "").await == [kept]).await;
    rig.skip(HOUR_S);
    until("only the kept trace's two objects are left", async || parts() == 2).await;
}

#[tokio::test]
async fn a_restore_does_not_guess_among_the_clusters_that_have_used_a_bucket() {
    let dir = tempfile::tempdir().unwrap();
    let location = Some(Location::Folder(dir.path().into()));
    let (mut rig, other) = tokio::join!(Rig::start_with(1, 1, location.clone()), Rig::start_with(1, 1, location));
    rig.store(2).await;
    rig.move_all(2).await;
    tokio::join!(rig.until_published(1), other.until_published(1));
    let id = rig.cluster.id().await.replace('"', "");
    rig.cluster.empty(&[0]).await;
    let refusal = async |path: &Path| rig.cluster.try_restore(&[url(path)], false).await.unwrap_err();
    assert!(refusal(dir.path()).await.contains(&format!("/latest/{id}, last written")));
    assert!(refusal(&dir.path().join("latest/0")).await.contains("no such cluster"));
    assert!(refusal(&dir.path().join("typo")).await.contains("cannot read"));
    rig.cluster.restore(&[url(&dir.path().join("latest").join(id))]).await;
    rig.check_stored().await;
}

#[tokio::test]
async fn the_bucket_is_overdue_for_as_long_as_it_is_away() {
    let mut rig = Rig::start(1, 1).await;
    rig.store(1).await;
    rig.until_published(1).await;
    rig.objects.set(Fault::Absent);
    rig.skip(3 * HOUR_S);
    let overdue = async || rig.cluster.metric(0, "bucket_overdue_seconds").await;
    until("it is overdue", async || overdue().await >= 2 * HOUR_S as u64).await;
    rig.objects.set(Fault::None);
    until("it has caught up", async || overdue().await == 0).await;
    assert_eq!(rig.moved().await, 1);
}

#[tokio::test]
async fn disks_that_go_back_deny_no_trace_and_delete_none_of_the_objects_that_they_have_forgotten() {
    let mut rig = Rig::start(3, 1).await;
    let snapshot = async |rig: &mut Rig, name: &str| {
        let folders = [0, 1, 2].map(|node| rig.cluster.dir.path().join(format!("{name}-{node}")));
        rig.cluster.crash_together(&[0, 1, 2]).await;
        (0..3).for_each(|node| copy(&rig.cluster.data(node), &folders[node]));
        folders
    };
    let resume = async |rig: &mut Rig| {
        (0..3).for_each(|node| rig.cluster.run(node));
        rig.cluster.settle().await;
    };
    // Two have moved by the snapshot, and two move after it, in both histories.
    rig.store(2).await;
    rig.move_all(2).await;
    rig.store(2).await;
    let (old, in_old) = (snapshot(&mut rig, "old").await, rig.writer.stored.clone());
    resume(&mut rig).await;
    let later: Vec<TraceId> = rig.store(2).await;
    rig.move_all(4).await;
    rig.until_off_the_disks().await;
    let (new, objects) = (snapshot(&mut rig, "new").await, rig.objects.all().await);

    let in_new = std::mem::replace(&mut rig.writer.stored, in_old);
    (0..3).for_each(|node| copy(&old[node], &rig.cluster.data(node)));
    resume(&mut rig).await;
    // A shard that learns of the rollback before it runs again goes on from the bucket's record, and so has the later traces.
    let (mut later, is_resumed) = (later.clone(), rig.cluster.read(0, later[0], "1").await.is_ok());
    rig.writer.stored.extend(later.extract_if(.., |_| is_resumed).map(|trace| (trace, in_new[&trace].clone())));
    rig.cluster.check_maybe_lost(later.clone()).await;
    rig.store(2).await;
    rig.skip(3 * HOUR_S);
    rig.until_off_the_disks().await;
    rig.check_stored().await;
    rig.cluster.check_maybe_lost(later).await;

    let left = rig.objects.all().await;
    assert!(objects.iter().all(|object| left.contains(object)));
    rig.cluster.empty(&[0]).await;
    rig.cluster.restore(&new).await;
    rig.cluster.check(&[0], &in_new).await;
}

#[tokio::test]
async fn a_restore_refuses_a_bucket_that_lacks_an_object() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start_with(1, 1, Some(Location::Folder(dir.path().into()))).await;
    let traces = rig.store(2).await;
    rig.move_all(2).await;
    rig.until_published(1).await;
    rig.cluster.empty(&[0]).await;
    let mut objects = files(dir.path());
    objects.retain(|file| file.components().any(|it| it.as_os_str() == "error" || it.as_os_str() == "any"));
    objects.sort_by_key(|file| file.metadata().unwrap().len());
    assert_eq!(objects.len(), 3, "the guide, the manifest and the data");
    for object in &objects {
        let content = std::fs::read(object).unwrap();
        std::fs::remove_file(object).unwrap();
        let refusal = rig.cluster.try_restore(&[url(dir.path())], false).await.unwrap_err();
        assert!(refusal.contains("lacks the object"), "{refusal}");
        std::fs::write(object, content).unwrap();
    }
    std::fs::remove_file(&objects[2]).unwrap();
    rig.cluster.try_restore(&[url(dir.path())], true).await.unwrap();
    rig.cluster.settle().await;
    assert_eq!(rig.cluster.try_read(0, traces[0]).await.unwrap_err().0, 503);
    rig.writer = rig.writer.restarted(&rig.cluster);
    rig.store(1).await;
    rig.cluster.check(&[0], &rig.writer.stored).await;
}
