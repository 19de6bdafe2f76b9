//! A node's bucket. Only a shard's replicas read its objects, and other nodes ask them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context as _;
use async_trait::async_trait;
use backtrail_api::{MovedTraces, Unavailable, Whole};
use backtrail_archive::{Bucket, FIRST_VERSION, Mark, Marks, Shelf};
use backtrail_model::{Category, TraceId};
use backtrail_node::Metrics;
use backtrail_node::prometheus::{IntCounter, IntGaugeVec};
use backtrail_pack::Extent;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use super::Context;
use super::store::PATIENCE;
use crate::agreement::{Agreement, micros};
use crate::protocol::{Inner, Request};
use crate::raft::Group;
use crate::rpc::Message;
use crate::shard::History;
use crate::{Config, unavailable};

pub struct NodeBucket {
    pub bucket: Bucket,
    pub location: String,
    pub move_after: Duration,
    /// See [`Config::move_once_quiet_for`].
    pub quiet: Duration,
    pub served: Duration,
    pub(super) class_retention: Vec<(Category, Duration)>,
    /// The readers' threads. Signing, encrypting and checking a part would hold up Raft's for a second.
    pub threads: Handle,
    pub moved_traces: IntCounter,
    /// These have a series for each shard that this node leads.
    pub age: IntGaugeVec,
    pub overdue: IntGaugeVec,
}

impl NodeBucket {
    pub(super) fn open(config: &Config, metrics: &Metrics, threads: &Handle) -> anyhow::Result<Option<Self>> {
        let age = "How far back a restore from the bucket would lack this shard's traces.";
        let overdue = "How long ago this shard's oldest trace should have reached the bucket, or a deleted or expired one left it.";
        let (age, overdue) = (
            metrics.gauge_vec("bucket_age_seconds", age, &["shard"]),
            metrics.gauge_vec("bucket_overdue_seconds", overdue, &["shard"]),
        );
        let Some(location) = &config.bucket else {
            // The alert's rule finds it on every store.
            overdue.with_label_values(&[""]).set(0);
            return Ok(None);
        };
        Ok(Some(Self {
            bucket: location.attach(&config.data_dir.join("bucket")).context("--bucket")?,
            location: location.to_string(),
            move_after: config.move_after.max(config.move_once_quiet_for),
            quiet: config.move_once_quiet_for,
            served: config.move_once_served_for.unwrap_or(config.move_once_quiet_for),
            class_retention: config.retention.iter().flat_map(|retention| retention.shorter.clone()).collect(),
            threads: threads.clone(),
            moved_traces: metrics.counter("moved_traces_total", "Traces that this node moved to the bucket as leader."),
            age,
            overdue,
        }))
    }

    /// A move waits until the oldest entry is overdue by this long, so that its parts are few and large.
    pub fn period(&self) -> Duration {
        (self.move_after / 6).min(Duration::from_secs(600))
    }
}

impl Context {
    /// A node that has yet to be given the bucket must still ask for moved traces, also in the shards that it has no replica of.
    pub(super) fn note_others_buckets(&self) {
        let may_move = self.view.cluster_version() >= FIRST_VERSION;
        if may_move && self.view.live().iter().any(|(_, status)| status.may_have_moved) {
            self.has_moved.store(true, Relaxed);
        }
    }

    /// For each class, the time before which its traces have expired.
    pub fn expiry(&self, agreement: Agreement) -> impl Fn(Option<Category>) -> u64 + use<> {
        let retention = self.class_retention(agreement);
        let by_class = Category::ALL.map(|class| self.expired_before_us(agreement, retention(Some(class))));
        move |class| class.map_or(agreement.expired_before_us, |class| by_class[class as usize])
    }

    /// The same by the clock alone. It is later after a restore, for which the time since the backup counts as none.
    pub fn expiry_by_clock(&self) -> impl Fn(Option<Category>) -> u64 + use<> {
        let agreement = self.poll_clocks().agreement;
        let retention = self.class_retention(agreement);
        move |class| agreement.unix_us.saturating_sub(micros(retention(class)))
    }

    /// A class is kept for the shortest time that is long enough for a majority of all members. One that is silent wants the longest.
    pub(super) fn class_retention(&self, agreement: Agreement) -> impl Fn(Option<Category>) -> Duration + use<> {
        let layout = self.view.layout();
        let members = layout.iter().flat_map(|it| it.members.keys().filter(|node| !it.is_leaving(node)));
        let statuses: Vec<_> = members.map(|node| self.view.peer(node).fresh()).collect();
        let by_class = Category::ALL.map(|class| {
            // A request that may have failed is kept as one that has.
            let class = if class == Category::Undecided { Category::Error } else { class };
            let own = |given: &[(Category, Duration)]| given.iter().find(|it| it.0 == class).map(|it| it.1);
            let wanted = statuses.iter().map(|status| status.as_ref().and_then(|it| own(&it.class_retention)));
            let mut wanted = Vec::from_iter(wanted.map(|it| it.unwrap_or(Duration::MAX)));
            wanted.sort_unstable();
            wanted.get(wanted.len() / 2).map_or(agreement.retention, |&it| it.min(agreement.retention))
        });
        move |class| class.map_or(agreement.retention, |class| by_class[class as usize])
    }

    /// The answer of the first of the shard's replicas that has one.
    async fn at_any_replica<T: DeserializeOwned>(
        &self,
        shard: Group,
        request: Inner,
    ) -> Result<(T, Vec<Bytes>), Unavailable> {
        let request = Message::new(&Request::from(request), []);
        let mut problem = unavailable(format!("no replica of shard {shard} answers"));
        for peer in self.holders(shard) {
            match peer.while_live(peer.extents.call(request.clone(), PATIENCE)).await {
                Ok(answer) => return Ok(answer),
                Err(error) => problem = error,
            }
        }
        Err(problem)
    }
}

#[async_trait]
impl MovedTraces for Context {
    async fn wholes(&self, shard: u32, traces: &[TraceId], applied: Option<u64>) -> Result<Vec<Whole>, Unavailable> {
        let applied = match applied {
            Some(position) => position,
            None => self.at_leader(shard, Inner::Barrier(shard)).await?,
        };
        Ok(self.at_any_replica(shard, Inner::Wholes((shard, traces.into(), applied))).await?.0)
    }

    async fn block(&self, shard: u32, part: u32, block: Extent) -> Result<Bytes, Unavailable> {
        let (read, mut parts): (Result<(), Unavailable>, _) =
            self.at_any_replica(shard, Inner::MovedBlock((shard, part, block))).await?;
        read.map(|()| parts.pop().unwrap_or_default())
    }

    async fn shelf(&self, shard: u32) -> Result<Arc<Shelf>, Unavailable> {
        self.replica(shard)?.shelf_or_unread(0).await
    }

    fn marks(&self, shard: u32) -> Result<Arc<Marks>, Unavailable> {
        Ok(self.replica(shard)?.marks())
    }

    async fn deletions(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Option<u64>>, Unavailable> {
        let time = |history| if let History::Deleted(unix_us) = history { Some(unix_us) } else { None };
        Ok(self.current(shard, traces, PATIENCE).await?.into_iter().map(time).collect())
    }

    async fn mark(&self, shard: u32, traces: Vec<TraceId>, mark: Mark) -> Result<Result<(), String>, Unavailable> {
        self.at_leader(shard, Inner::Mark((shard, traces, mark))).await
    }
}
