//! Keeping and deleting traces.

use std::sync::Arc;
use std::time::SystemTime;

use backtrail_model::{Class, Seal, Source, SpanGroup, TraceId};
use backtrail_store::admin::{Action, Purpose};
use serde_json::{Value, json};

use super::objects::Fault;
use super::{DAY_S, HOUR_S, MONTH, Rig};
use crate::harness::{Cluster, files, until};
use crate::writer::field;

/// Random bytes, which no compression hides.
pub(super) struct Secret(Vec<u8>);

impl Secret {
    pub fn is_in(&self, bytes: &[u8]) -> bool {
        bytes.windows(32).any(|window| window == &self.0[1000..1032])
    }
}

fn gone(state: &str) -> Result<Vec<String>, (u16, String)> {
    Err((404, state.into()))
}

impl Rig {
    /// An error with a secret, as the next revision of a trace or as a new one.
    pub(super) async fn leak(&mut self, of: Option<TraceId>) -> (TraceId, Secret) {
        let (seal, secret) = (self.seal(Class::Error), Vec::from_iter((0..4000).map(|_| rand::random::<u8>())));
        let attribute = [field(1, b"card"), field(2, &field(7, &secret))].concat();
        let span = [field(2, &seal.attempt.ticket.0.to_be_bytes()), field(5, b"leak"), field(9, &attribute)].concat();
        let source = Arc::new(Source { host: "host".into(), service: "leaky".into(), ..Default::default() });
        let spans = vec![SpanGroup { source, count: 1, bytes: field(2, &span).into() }].into();
        let trace = of.unwrap_or(seal.trace);
        let seal = Seal { trace, spans, ..seal };
        if of.is_some() {
            self.revise(seal).await
        } else {
            _ = self.commit(seal).await
        }
        (trace, Secret(secret))
    }

    pub(super) async fn ask(&self, method: &str, trace: TraceId, path: &str) -> Value {
        let (status, body) = self.cluster.change(method, &format!("/api/v1/traces/{trace}{path}")).await;
        assert_eq!(status, 200, "{body}");
        body
    }

    /// In days from its first commit.
    async fn lifetime(&self, trace: TraceId) -> Option<u64> {
        let first = self.cluster.answer(0, &format!("/api/v1/traces/{trace}")).await.1;
        let time = |field: &str| -> Option<SystemTime> { humantime::parse_rfc3339(first[field].as_str()?).ok() };
        Some(time("expires_at")?.duration_since(time("stored_at").unwrap()).unwrap().as_secs() / DAY_S as u64)
    }

    pub(super) async fn is_in_bucket(&self, secret: &Secret) -> bool {
        self.objects.all().await.iter().any(|(_, content)| secret.is_in(content))
    }

    fn is_on_a_disk(&self, secret: &Secret) -> bool {
        let all = self.cluster.up().into_iter().flat_map(|node| files(&self.cluster.data(node)));
        all.filter_map(|file| std::fs::read(file).ok()).any(|content| secret.is_in(&content))
    }
}

#[tokio::test]
async fn a_trace_says_when_it_expires_by_the_class_of_its_latest_revision() {
    let mut rig = Rig::start(1, 1).await;
    rig.cluster.stores[0].config.retention = "error=30d,slow=7d".parse().ok();
    rig.restart_all().await;
    let (slow, worsened) = (rig.seal(Class::Slow), rig.seal(Class::Slow));
    let (slow, worsened) = (rig.commit(slow).await, rig.commit(worsened).await);
    rig.leak(Some(worsened)).await;
    assert_eq!([rig.lifetime(slow).await, rig.lifetime(worsened).await], [Some(7), Some(30)]);
    rig.move_all(2).await;
    assert_eq!([rig.lifetime(slow).await, rig.lifetime(worsened).await], [Some(7), Some(30)]);
    rig.skip(7 * DAY_S);
    rig.until_expired(slow).await;
}

#[tokio::test]
async fn a_kept_trace_outlives_its_part_and_every_disk_until_it_is_released() {
    let mut rig = Rig::start(3, 1).await;
    let (kept, (other, secret)) = (rig.store(2).await, rig.leak(None).await);
    assert_eq!(rig.ask("PUT", kept[0], "/keep").await["expires_at"], Value::Null);
    rig.move_all(3).await;
    rig.ask("PUT", kept[1], "/keep").await;
    assert_eq!([rig.lifetime(kept[0]).await, rig.lifetime(other).await], [None, Some(30)]);
    rig.until_off_the_disks().await;
    for node in 0..3 {
        rig.cluster.crash(node).await;
        rig.cluster.wipe(node);
        rig.cluster.run(node);
        rig.cluster.settle().await;
    }
    let pass = async |rig: &mut Rig, days: i64| {
        rig.cluster.crash_together(&[0, 1, 2]).await;
        rig.skip(days * DAY_S);
        (0..3).for_each(|node| rig.cluster.run(node));
        rig.cluster.settle().await;
    };
    assert!(rig.is_in_bucket(&secret).await);
    pass(&mut rig, 31).await;
    until("the rest of the part expires", async || rig.cluster.read(0, other, "1").await.is_err()).await;
    pass(&mut rig, 61).await;
    until("it is deleted", async || !rig.is_in_bucket(&secret).await).await;
    rig.check_stored().await;
    assert_eq!(rig.cluster.change("PUT", &format!("/api/v1/traces/{other}/keep")).await.0, 404);

    rig.cluster.change("DELETE", &format!("/api/v1/traces/{}/keep", kept[0])).await;
    until("it expires", async || rig.cluster.read(0, kept[0], "1").await.is_err()).await;
    rig.writer.stored.remove(&kept[0]);
    rig.check_stored().await;
}

#[tokio::test]
async fn a_kept_trace_outlives_the_retention_in_the_log_while_the_bucket_is_away() {
    let mut rig = Rig::start(1, 1).await;
    let ((earlier, _), kept) = (rig.leak(None).await, rig.store(1).await[0]);
    rig.objects.set(Fault::Absent);
    rig.ask("PUT", kept, "/keep").await;
    rig.skip(31 * DAY_S);
    rig.until_expired(earlier).await;
    rig.check_stored().await;
    rig.objects.set(Fault::None);
    rig.until_off_the_disks().await;
    rig.check_stored().await;
}

#[tokio::test]
async fn a_deleted_trace_is_hidden_at_once_and_then_leaves_the_disks_and_the_bucket() {
    let mut rig = Rig::start(3, 2).await;
    rig.store(2).await;
    let (moved, first) = rig.leak(None).await;
    rig.ask("PUT", moved, "/keep").await;
    rig.store(2).await;
    rig.move_all(5).await;
    let ((_, second), (fresh, third)) = (rig.leak(Some(moved)).await, rig.leak(None).await);
    rig.store(2).await;
    assert!(rig.is_in_bucket(&first).await && rig.is_on_a_disk(&second) && rig.is_on_a_disk(&third));

    // Neither an outage nor a restart holds a deletion up or loses it.
    rig.objects.set(Fault::Absent);
    for trace in [moved, fresh, fresh] {
        assert_eq!(rig.ask("DELETE", trace, "").await, json!({"deleted": [trace.to_string()]}));
        assert_eq!(rig.cluster.read(2, trace, "1").await, gone("deleted"));
    }
    assert!(rig.prior(fresh).await.is_some(), "a coordinator goes on revising it");
    let (_, late) = rig.leak(Some(fresh)).await;
    rig.restart_all().await;
    rig.objects.set(Fault::None);
    let check = async |rig: &Rig| {
        for (node, trace) in (0..3).flat_map(|node| [(node, moved), (node, fresh)]) {
            assert_eq!(rig.cluster.read(node, trace, "latest").await, gone("deleted"));
        }
        assert_eq!(rig.status(0, &[moved, fresh]).await, [0; 4]);
        rig.check_stored().await;
    };
    check(&rig).await;
    until("the bucket is rid of it", async || !rig.is_in_bucket(&first).await).await;
    rig.move_all(2).await;
    rig.until_off_the_disks().await;
    for secret in [first, second, third, late] {
        assert!(!rig.is_in_bucket(&secret).await && !rig.is_on_a_disk(&secret));
    }
    check(&rig).await;
    assert_eq!(rig.cluster.change("PUT", &format!("/api/v1/traces/{moved}/keep")).await.1["state"], "deleted");
    until("nothing is overdue", async || rig.cluster.total("bucket_overdue_seconds").await == 0).await;
}

impl Rig {
    /// The ledger's count of stored traces after a deleted trace has been sealed again, and one more has been stored.
    pub(super) async fn count_with_a_deleted_trace_twice(&mut self, is_deleted_in_bucket: bool) -> u64 {
        let stored =
            async |rig: &Rig, class: &str| rig.cluster.answer(0, "/api/v1/ledger").await.1[class]["stored"].as_u64();
        self.writer.is_counted = true;
        let trace = self.store(2).await[0];
        until("both are counted", async || stored(self, "error").await == Some(2)).await;
        if !is_deleted_in_bucket {
            self.ask("DELETE", trace, "").await;
        }
        self.move_all(1 + usize::from(is_deleted_in_bucket)).await;
        self.ask("DELETE", trace, "").await;
        let (again, mut last) = (Seal { trace, ..self.seal(Class::Error) }, self.seal(Class::Slow));
        last.stored_by.iter_mut().for_each(|by| by.class = Class::Slow);
        self.commit(again).await;
        self.commit(last).await;
        until("the last is counted", async || stored(self, "slow").await == Some(1)).await;
        stored(self, "error").await.unwrap()
    }
}

#[tokio::test]
async fn a_moved_trace_that_is_deleted_and_triggered_again_counts_as_stored_once() {
    assert_eq!(Rig::start(1, 1).await.count_with_a_deleted_trace_twice(true).await, 2);
}

#[tokio::test]
async fn a_trace_that_is_deleted_during_its_upload_is_erased_too() {
    let mut rig = Rig::start(1, 1).await;
    rig.store(1).await;
    let (trace, secret) = rig.leak(None).await;
    rig.objects.set(Fault::HoldsAfter(4));
    rig.skip(2 * HOUR_S);
    rig.objects.until_asked(5).await;
    // The part is uploaded, and no manifest will ever name it.
    rig.cluster.crash(0).await;
    rig.objects.set(Fault::Absent);
    rig.cluster.run(0);
    rig.cluster.settle().await;
    assert!(rig.is_in_bucket(&secret).await);
    rig.ask("DELETE", trace, "").await;
    rig.objects.set(Fault::None);
    until("the bucket is rid of it", async || rig.moved().await > 0 && !rig.is_in_bucket(&secret).await).await;
    rig.check_stored().await;
}

#[tokio::test]
async fn a_deletion_outlasts_the_restore_of_an_earlier_backup() {
    let mut rig = Rig::start(1, 1).await;
    rig.store(2).await;
    let (moved, secret) = rig.leak(None).await;
    rig.move_all(3).await;
    let (fresh, _) = rig.leak(None).await;
    let backup = rig.cluster.back_up().await;
    for trace in [fresh, moved] {
        rig.ask("DELETE", trace, "").await;
    }
    until("the bucket is rid of it", async || !rig.is_in_bucket(&secret).await).await;
    rig.cluster.empty(&[0]).await;
    rig.cluster.restore(&[backup]).await;
    for trace in [fresh, moved] {
        until("it is deleted again", async || rig.cluster.read(0, trace, "1").await == gone("deleted")).await;
    }
    rig.check_stored().await;
}

#[tokio::test]
async fn a_trials_deletion_changes_nothing_that_the_live_cluster_reads() {
    let mut live = Rig::start(1, 1).await;
    let traces = live.store(2).await;
    live.move_all(2).await;
    live.until_off_the_disks().await;
    let (folders, objects) = (vec![live.cluster.back_up().await], live.objects.all().await);
    // From here on, every change is the trial's.
    live.cluster.crash(0).await;
    live.objects.take_changes();
    let mut trial = Cluster::plan(1, |config| config.retention = Some(MONTH.into()));
    trial.stores[0].config.bucket = Some(live.objects.shared());
    trial.set_clocks(live.skipped_s);
    trial.run(0);
    trial.until_empty_nodes_listen().await;
    let purpose = Purpose { replace: false, trial: true };
    trial.admin(Action::Restore { folders, purpose, despite_damage: false }).await.unwrap();
    trial.settle().await;
    assert_eq!(trial.change("DELETE", &format!("/api/v1/traces/{}", traces[0])).await.0, 200);
    assert_eq!(trial.read(0, traces[0], "1").await, gone("deleted"));
    // Its next entry says that it has finished erasing.
    let applied = async || trial.metric(0, "applied_entries{group=\"0\"}").await;
    let before = applied().await;
    trial.set_clocks(live.skipped_s + HOUR_S / 2);
    until("the trial has erased it", async || applied().await > before).await;

    live.objects.check_only_new_owners_changed(&objects);
    live.cluster.run(0);
    live.cluster.settle().await;
    live.check_stored().await;
    let left = live.objects.all().await;
    assert!(objects.iter().all(|object| left.contains(object)));
}

#[tokio::test]
async fn a_search_deletes_its_matches_and_needs_a_condition() {
    let mut rig = Rig::start(1, 2).await;
    let mut leaks = vec![rig.leak(None).await.0, rig.leak(None).await.0];
    rig.store(2).await;
    rig.move_all(4).await;
    leaks.push(rig.leak(None).await.0);
    let slips = [
        "?service=&start=1h",
        "?service=leaky&host=",
        "?end=now",
        "?q=%7B%7D&start=1h",
        "?min_duration=0s",
        "?attribute=user%5E%3D",
        "?service=leaky&start=2M",
    ];
    for bad in ["", "?limit=5", "?service=", "?servce=leaky", "?service=leaky&draft=true"].into_iter().chain(slips) {
        assert_eq!(rig.cluster.change("DELETE", &format!("/api/v1/traces{bad}")).await.0, 400, "{bad}");
    }
    let unknown = rig.cluster.change("DELETE", &format!("/api/v1/traces/{}", TraceId::from(1))).await;
    assert_eq!((unknown.0, &unknown.1["state"]), (404, &json!("unknown")));
    let (mut deleted, mut page) = (Vec::<TraceId>::new(), Some(String::new()));
    while let Some(next) = page {
        let answer = rig.cluster.change("DELETE", &format!("/api/v1/traces?service=leaky&limit=2&page={next}")).await.1;
        deleted.extend(
            answer["deleted"].as_array().unwrap().iter().map(|id| id.as_str().unwrap().parse::<TraceId>().unwrap()),
        );
        page = answer["next"].as_str().map(Into::into);
    }
    leaks.reverse();
    assert_eq!(deleted, leaks);
    rig.check_stored().await;
}

#[tokio::test]
async fn a_store_without_a_bucket_says_when_a_trace_expires_and_refuses_to_keep_or_delete_it() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(1).await;
    let path = format!("/api/v1/traces/{}", writer.stored.keys().next().unwrap());
    assert!(cluster.answer(0, &path).await.1["expires_at"].is_string());
    for (method, path) in
        [("PUT", format!("{path}/keep")), ("DELETE", path), ("DELETE", "/api/v1/traces?class=error".into())]
    {
        let (status, body) = cluster.change(method, &path).await;
        assert!(status == 400 && body["error"].as_str().unwrap().contains("--bucket"), "{body}");
    }
    cluster.check(&[0], &writer.stored).await;
}

#[tokio::test]
async fn a_keep_outlasts_the_restore_of_an_earlier_backup_and_so_does_its_release() {
    let mut rig = Rig::start(1, 1).await;
    let traces = rig.store(2).await;
    rig.move_all(2).await;
    let backup = rig.cluster.back_up().await;
    for &trace in &traces {
        rig.ask("PUT", trace, "/keep").await;
    }
    let record = format!("latest/{}/0", rig.cluster.id().await.replace('"', ""));
    let has = async |rig: &Rig, path: &str, bytes: &[u8]| {
        rig.objects.record(path).await.is_some_and(|it| it.windows(bytes.len().max(1)).any(|it| it.starts_with(bytes)))
    };
    until("the marks are published", async || has(&rig, &record, &traces[1].0).await).await;
    rig.cluster.empty(&[0]).await;
    rig.cluster.restore(&[backup]).await;
    let recalled = format!("recalled/{}/0", rig.cluster.id().await.replace('"', ""));
    until("they are recalled", async || has(&rig, &recalled, &[]).await).await;
    rig.ask("DELETE", traces[0], "/keep").await;
    rig.restart_all().await;
    rig.skip(31 * DAY_S);
    until("the released one expires", async || rig.found(0, "").await == [traces[1]]).await;
}

#[tokio::test]
async fn a_cluster_that_shares_a_bucket_by_mistake_takes_over_no_deletion() {
    let mut one = Rig::start(1, 1).await;
    let mut other = Rig::start_with(1, 1, Some(one.objects.shared())).await;
    let ((trace, secret), same) = (one.leak(None).await, other.store(1).await);
    assert_eq!([trace], *same);
    one.move_all(1).await;
    one.ask("DELETE", trace, "").await;
    until("the bucket is rid of it", async || !one.is_in_bucket(&secret).await).await;
    other.restart_all().await;
    other.move_all(1).await;
    other.check_stored().await;
}
