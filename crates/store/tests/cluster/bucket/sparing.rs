//! Expiry leaves what a trace still needs, and takes no missing object for a sign.

use backtrail_model::{Class, Doubt, Seal};

use super::objects::Fault;
use super::{DAY_S, HOUR_S, Rig};
use crate::harness::until;

impl Rig {
    /// Restarts the lone node without these of its folders.
    async fn restart_without(&mut self, folders: &[&str]) {
        self.cluster.crash(0).await;
        folders.iter().for_each(|folder| std::fs::remove_dir_all(self.cluster.data(0).join(folder)).unwrap());
        self.cluster.run(0);
        self.cluster.settle().await;
    }
}

#[tokio::test]
async fn a_kept_trace_past_its_retention_gets_503_while_any_of_its_objects_is_missing() {
    let mut rig = Rig::start(1, 1).await;
    let kept = rig.store(1).await[0];
    crate::rulings::doubt(&mut rig.writer, 1, "a", Doubt::Crashed).await;
    rig.keep(kept).await;
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    rig.skip(31 * DAY_S);
    let mut lost = rig.objects.all().await;
    lost.retain(|(_, content)| !content.ends_with(b"BT-PART1"));
    assert_eq!(lost.len(), 3, "the guide, the decrees and the manifest");
    for (path, content) in lost {
        rig.objects.replace(&path, None).await;
        rig.restart_without(&["bucket", "group-0/index"]).await;
        // The leader has several rounds in which to drop the part.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(rig.cluster.try_read(0, kept).await.unwrap_err().0, 503, "without {path}");
        rig.objects.replace(&path, Some(content)).await;
        rig.skip(HOUR_S);
        assert_eq!(rig.revision(kept, "latest").await["gaps"][0]["host"], "a");
    }
}

#[tokio::test]
async fn a_lost_guide_holds_up_no_other_part_and_ends_with_its_retention() {
    let mut rig = Rig::start(1, 1).await;
    let lost = rig.store(1).await[0];
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    for (path, _) in rig.objects.all().await.into_iter().filter(|(path, _)| path.as_ref().contains("/error/")) {
        rig.objects.replace(&path, None).await;
    }
    rig.restart_without(&["bucket"]).await;
    rig.skip(20 * DAY_S);
    let other = rig.store(1).await[0];
    rig.move_all(1).await;
    assert_eq!(rig.cluster.read(0, other, "1").await, Ok(vec![rig.writer.stored[&other].clone()]));
    let search = rig.cluster.get(0, "/api/v1/traces").await.1;
    assert_eq!(search["traces"][0]["trace_id"], other.to_string());
    assert_eq!(search["unreachable_shards"][0]["shard"], 0, "{search}");
    assert_eq!(rig.cluster.try_read(0, lost).await.unwrap_err().0, 503);
    rig.skip(11 * DAY_S);
    rig.until_expired(lost).await;
    assert_eq!(rig.found(0, "").await, [other]);
}

#[tokio::test]
async fn a_seal_that_raises_the_class_just_before_its_part_expires_gets_the_longer_retention() {
    let mut rig = Rig::start(1, 1).await;
    rig.cluster.stores[0].config.retention = "error=30d,slow=7d".parse().ok();
    rig.restart_all().await;
    let (slow, worsened) = (rig.seal(Class::Slow), rig.seal(Class::Slow));
    let (slow, worsened) = (rig.commit(slow).await, rig.commit(worsened).await);
    rig.move_all(2).await;
    rig.skip(7 * DAY_S - 2 * HOUR_S - 600);
    let error = Seal { trace: worsened, ..rig.seal(Class::Error) };
    rig.revise(error).await;
    rig.skip(1200);
    rig.until_expired(slow).await;
    assert_eq!(rig.cluster.read(0, worsened, "latest").await.map(|spans| spans.len()), Ok(2));
    rig.move_all(1).await;
    assert_eq!(rig.found(0, "class=error").await, [worsened]);
}

#[tokio::test]
async fn a_rebuilt_replica_lets_no_later_seal_of_a_kept_trace_expire_in_its_log() {
    let mut rig = Rig::start(1, 1).await;
    let kept = rig.store(1).await[0];
    let second = Seal { trace: kept, ..rig.seal(Class::Error) };
    rig.revise(second).await;
    rig.keep(kept).await;
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    rig.restart_without(&["group-0/index"]).await;
    let (earlier, third) = (rig.store(1).await[0], Seal { trace: kept, ..rig.seal(Class::Error) });
    rig.revise(third).await;
    rig.objects.set(Fault::Absent);
    rig.skip(31 * DAY_S);
    rig.until_expired(earlier).await;
    rig.objects.set(Fault::None);
    assert_eq!(rig.cluster.read(0, kept, "latest").await.map(|spans| spans.len()), Ok(3));
}

#[tokio::test]
async fn a_backlog_moves_in_parts_that_expire_with_their_own_traces() {
    let mut rig = Rig::start(1, 1).await;
    rig.objects.set(Fault::Absent);
    let old = rig.store(1).await[0];
    rig.skip(20 * DAY_S);
    let young = rig.store(1).await[0];
    rig.skip(2 * HOUR_S);
    rig.objects.set(Fault::None);
    until("both have moved", async || rig.moved().await == 2).await;
    assert_eq!(rig.count_objects("error").await, 4, "two parts");
    rig.skip(11 * DAY_S);
    rig.until_expired(old).await;
    assert_eq!(rig.found(0, "").await, [young]);
}

#[tokio::test]
async fn a_shard_whose_manifest_is_lost_moves_again_once_all_of_that_has_expired() {
    let mut rig = Rig::start(1, 1).await;
    rig.store(1).await;
    rig.move_all(1).await;
    for (path, _) in rig.objects.all().await {
        rig.objects.replace(&path, None).await;
    }
    rig.restart_without(&["bucket"]).await;
    rig.skip(31 * DAY_S);
    let young = rig.store(1).await;
    rig.move_all(1).await;
    assert_eq!(rig.found(0, "").await, young);
}
