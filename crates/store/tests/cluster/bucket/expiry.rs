//! How long the bucket keeps what, and who deletes it.

use std::time::Duration;

use backtrail_model::{Class, RefusalReason, TraceId};
use backtrail_store::admin::{Action, Purpose};
use backtrail_wire::store::{ManualOutcome, StoreReply, StoreRequest, Sync};

use super::{DAY_S, HOUR_S, Rig};
use crate::harness::{files, until};

impl Rig {
    /// Has a manual trigger refused, and waits until the first shard has filed that.
    pub(super) async fn refuse(&mut self) -> TraceId {
        let refused = TraceId::from(0x5f0c_1e7a_9b3d_4c2e_8a6f_0b1d_2c3e_4f50);
        self.cluster.trigger(0, refused).await;
        let StoreReply::Sync(synced) = self.writer.ask(StoreRequest::Sync(Box::default())).await else { panic!() };
        let outcome = ManualOutcome::Refused(RefusalReason::NotFound);
        let manual_outcomes = synced.manual.iter().map(|pending| (pending.trigger.id, outcome)).collect();
        self.writer.ask(StoreRequest::Sync(Sync { manual_outcomes, ..Default::default() }.into())).await;
        let has_it = |log| std::fs::read(log).is_ok_and(|bytes| bytes.windows(16).any(|window| window == refused.0));
        until("the shard has the refusal", async || self.cluster.logs(0, 0).into_iter().any(has_it)).await;
        refused
    }

    pub(super) async fn count_objects(&self, class: &str) -> usize {
        self.objects.all().await.iter().filter(|(path, _)| path.parts().nth(1).unwrap().as_ref() == class).count()
    }

    pub(super) async fn until_expired(&self, trace: TraceId) {
        until("it expires", async || self.cluster.read(0, trace, "1").await == Err((404, "expired".into()))).await;
    }
}

#[tokio::test]
async fn a_refusal_lasts_as_long_as_a_trace_and_a_moved_trace_then_reads_expired() {
    let mut rig = Rig::start(1, 1).await;
    let refused = rig.refuse().await;
    let old = rig.store(1).await[0];
    rig.move_all(1).await;
    rig.until_off_the_disks().await;

    rig.skip(29 * DAY_S);
    let young = rig.store(1).await[0];
    rig.move_all(1).await;
    assert_eq!(rig.cluster.read(0, refused, "1").await, Err((404, "refused".into())));
    assert_eq!(rig.found(0, "").await, [young, old]);

    rig.skip(DAY_S);
    until("it expires", async || rig.cluster.read(0, old, "1").await == Err((404, "expired".into()))).await;
    assert_eq!(rig.cluster.read(0, refused, "1").await, Err((404, "unknown".into())));
    assert_eq!(rig.found(0, "").await, [young]);
    assert_eq!(files(&rig.cluster.data(0).join("bucket")).len(), 2, "the manifest and one guide");
}

#[tokio::test]
async fn a_majority_shortens_one_class_and_its_objects_are_then_deleted() {
    let mut rig = Rig::start(3, 1).await;
    let (slow, worsened) = (rig.seal(Class::Slow), rig.seal(Class::Slow));
    let (slow, worsened) = (rig.commit(slow).await, rig.commit(worsened).await);
    let error = backtrail_model::Seal { trace: worsened, base: 1, ..rig.seal(Class::Error) };
    rig.commit(error).await;
    rig.move_all(2).await;
    // The days pass while the nodes are down. Running nodes would take them for a jump, since each other's readings lag.
    let shorten = async |rig: &mut Rig, node: usize, days: i64| {
        rig.cluster.crash_together(&[0, 1, 2]).await;
        rig.skip(days * DAY_S);
        rig.cluster.stores[node].config.retention = Some("error=30d,slow=7d".parse().unwrap());
        (0..3).for_each(|node| rig.cluster.run(node));
        rig.cluster.settle().await;
    };
    let leader = rig.cluster.leader().await;
    shorten(&mut rig, leader, 8).await;
    // A move drops what has expired, so this one shows that nothing has.
    let young = rig.store(1).await[0];
    rig.move_all(1).await;
    assert_eq!(rig.found(0, "").await, [young, worsened, slow]);

    shorten(&mut rig, (leader + 1) % 3, 0).await;
    rig.until_expired(slow).await;
    assert_eq!(rig.found(0, "").await, [young, worsened]);
    for (class, is_past_its_retention) in [("slow", true), ("error", false)] {
        let answer = rig.cluster.answer(0, &format!("/api/v1/traces?start=10d&class={class}")).await.1;
        assert_eq!(answer["expired_before"].is_string(), is_past_its_retention);
    }
    assert_eq!(rig.cluster.read(0, worsened, "1").await, Ok(vec!["3".into()]));
    rig.skip(HOUR_S);
    until("its objects are deleted", async || rig.count_objects("slow").await == 0).await;
    assert_eq!(rig.count_objects("error").await, 4);
}

#[tokio::test]
async fn an_old_backup_restores_without_the_objects_that_have_since_been_deleted() {
    let mut rig = Rig::start(1, 1).await;
    let old = rig.store(1).await[0];
    crate::rulings::doubt(&mut rig.writer, 1, "a", backtrail_model::Doubt::Crashed).await;
    rig.move_all(1).await;
    rig.skip(20 * DAY_S);
    let young = rig.store(1).await[0];
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    let backup = rig.cluster.back_up().await;
    rig.skip(11 * DAY_S);
    rig.until_expired(old).await;
    rig.skip(HOUR_S);
    until("the old part is deleted", async || rig.count_objects("error").await == 2).await;
    rig.cluster.empty(&[0]).await;
    rig.cluster.restore(&[backup]).await;
    assert_eq!(rig.cluster.read(0, young, "1").await, Ok(vec!["3".into()]));
    assert_eq!(rig.found(0, "").await, [young]);
}

#[tokio::test]
async fn a_trial_restore_deletes_none_of_the_live_clusters_objects() {
    let mut live = Rig::start(1, 1).await;
    let traces = live.store(2).await;
    live.move_all(2).await;
    live.until_off_the_disks().await;
    let (folders, objects) = (vec![live.cluster.back_up().await], live.objects.all().await);
    // From here on, every change is the trial's.
    live.cluster.crash(0).await;
    live.objects.take_changes();

    let mut trial = crate::harness::Cluster::plan(1, |config| config.retention = Some(Duration::from_hours(4).into()));
    trial.stores[0].config.bucket = live.cluster.stores[0].config.bucket.clone();
    trial.set_clocks(live.skipped_s);
    trial.run(0);
    trial.until_empty_nodes_listen().await;
    let purpose = Purpose { replace: false, trial: true };
    trial.admin(Action::Restore { folders, purpose, despite_damage: false }).await.unwrap();
    trial.check(&[0], &live.writer.stored).await;
    // It writes a manifest without those traces, and moves none of its own.
    trial.set_clocks(2 * DAY_S);
    until("the trial drops the traces", async || trial.read(0, traces[0], "1").await.is_err()).await;
    let seal = live.seal(Class::Error);
    let own = seal.trace;
    trial.writer().commit(seal).await;
    trial.set_clocks(2 * DAY_S + 2 * HOUR_S);
    // The trial sweeps this old object of its own. Each sweep follows a look for traces to move.
    let (manifest, content) = live.objects.all().await.into_iter().find(|object| !objects.contains(object)).unwrap();
    let old = format!("{}/any/1/{}", &manifest.as_ref()[..16], manifest.filename().unwrap());
    live.objects.replace(&old.as_str().into(), Some(content)).await;
    trial.set_clocks(2 * DAY_S + 3 * HOUR_S);
    until("it has swept", async || live.objects.record(&old).await.is_none()).await;
    assert!(trial.read(0, own, "1").await.is_ok() && trial.total("moved_traces_total").await == 0);

    live.objects.check_only_new_owners_changed(&objects);
    let left = live.objects.all().await;
    assert!(objects.iter().all(|object| left.contains(object)));
}
