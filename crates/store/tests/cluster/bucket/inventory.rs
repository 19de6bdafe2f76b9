//! Erasure and the sweep reach every copy that a store has written, and nothing else.

use std::time::{Duration, SystemTime};

use backtrail_archive::Location;
use backtrail_archive::object_store::path::Path;

use super::objects::Fault;
use super::{DAY_S, HOUR_S, Rig};
use crate::harness::{files, until};

#[tokio::test]
async fn an_erasure_needs_no_conditional_upload_and_reaches_the_copy_of_an_old_trial() {
    let mut rig = Rig::start(1, 1).await;
    let ((trace, secret), _) = (rig.leak(None).await, rig.store(1).await);
    rig.move_all(2).await;
    let (path, data) = rig.objects.all().await.into_iter().find(|(_, content)| secret.is_in(content)).unwrap();
    let copy = Path::from(format!("0123456789abcdef{}", &path.as_ref()[16..]));
    rig.objects.replace(&copy, Some(data)).await;
    rig.objects.set(Fault::Unconditional);
    rig.ask("DELETE", trace, "").await;
    until("the bucket is rid of it", async || !rig.is_in_bucket(&secret).await).await;
    rig.check_stored().await;
    rig.skip(31 * DAY_S);
    until("only the unknown owner's copy is left", async || {
        rig.skip(HOUR_S);
        rig.count_objects("error").await == 1
    })
    .await;
    assert!(rig.objects.record(copy.as_ref()).await.is_some());
}

#[tokio::test]
async fn an_erasure_removes_an_unfinished_upload_and_passes_over_foreign_files() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start_with(1, 1, Some(Location::Folder(dir.path().into()))).await;
    let (trace, secret) = rig.leak(None).await;
    rig.move_all(1).await;
    let has_it = |file: &std::path::PathBuf| std::fs::read(file).is_ok_and(|content| secret.is_in(&content));
    let data = files(dir.path()).into_iter().find(has_it).unwrap();
    let (unfinished, foreign) = (format!("{}#7", data.display()), data.with_file_name(".DS_Store"));
    std::fs::copy(&data, &unfinished).unwrap();
    let killed_at = SystemTime::now() - Duration::from_secs(3600);
    std::fs::File::options().append(true).open(&unfinished).unwrap().set_modified(killed_at).unwrap();
    std::fs::write(&foreign, "").unwrap();

    rig.ask("DELETE", trace, "").await;
    until("both copies are rid of it", async || !has_it(&data) && !has_it(&unfinished.clone().into())).await;
    // Only a trace that is erased is forgotten.
    until("the erasure ends", async || {
        rig.skip(61 * DAY_S);
        rig.store(1).await;
        rig.cluster.read(0, trace, "1").await != Err((404, "deleted".into()))
    })
    .await;
    assert!(foreign.exists());
}

#[tokio::test]
async fn the_restore_of_a_backup_from_before_the_first_move_takes_over_the_objects_and_heeds_the_deletions() {
    let mut rig = Rig::start(1, 1).await;
    let ((before, first), (after, second)) = (rig.leak(None).await, rig.leak(None).await);
    let backup = rig.cluster.back_up().await;
    rig.move_all(2).await;
    rig.until_published(1).await;
    rig.ask("DELETE", before, "").await;
    until("the bucket is rid of the first", async || !rig.is_in_bucket(&first).await).await;
    rig.cluster.empty(&[0]).await;
    // Some tools that copy a bucket make such an object for each folder.
    rig.objects.replace(&"deleted/0/0000000000000000".into(), Some(<_>::default())).await;
    rig.cluster.restore(&[backup]).await;
    until("it is deleted again", async || rig.cluster.read(0, before, "1").await == Err((404, "deleted".into()))).await;
    rig.ask("DELETE", after, "").await;
    until("the bucket is rid of the second", async || !rig.is_in_bucket(&second).await).await;
    rig.skip(31 * DAY_S);
    until("the old cluster's part is swept", async || {
        rig.skip(HOUR_S);
        rig.count_objects("error").await == 0
    })
    .await;
}
