//! An empty node's part in a [restore](crate::backup).
//!
//! The logs stay in a folder of their own until the new cluster starts. So a restore that fails leaves the node empty, and can
//! be run again.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use tokio::sync::Mutex;

use super::folder::{self, Owner, group_dir};
use super::{Context, retention};
use crate::backup::{self, Page, Step};
use crate::cluster_id::ClusterId;
use crate::disk::log::Log;
use crate::layout::Layout;
use crate::past::Past;
use crate::raft::{Group, Vote};
use crate::replica::segment_limits;
use crate::space::Disk;
use crate::{blocking, disk};

pub(super) const STAGING_DIR: &str = "restoring";
const IN_A_CLUSTER: &str = "the node is in a cluster: stop every store node, and start these with empty folders";

/// The restore that this node last began.
#[derive(Default)]
pub struct Restoring(Mutex<Option<Staged>>);

struct Staged {
    layout: Layout,
    /// Each lock keeps a page that is sent again from overtaking its first copy.
    logs: BTreeMap<Group, Arc<Mutex<Arc<Log>>>>,
    is_prepared: bool,
}

fn staged_for(staged: &mut Option<Staged>, cluster: ClusterId) -> anyhow::Result<&mut Staged> {
    let staged = staged.as_mut().filter(|staged| staged.layout.cluster == cluster);
    staged.context("the node has restarted, joined a cluster or begun another restore")
}

impl Context {
    /// `cluster` is the ID that the restore has drawn.
    pub(super) async fn restore(self: Arc<Self>, cluster: ClusterId, step: Step) -> anyhow::Result<()> {
        match step {
            Step::Begin { layout, bytes } => self.begin_restore(layout, bytes).await,
            Step::Add(group, page) => self.add_page(cluster, group, page).await,
            Step::Prepare(past) => self.prepare_restored(cluster, past).await,
            Step::Start => self.start_restored(cluster).await,
        }
    }

    fn staging_dir(&self) -> PathBuf {
        self.data_dir.join(STAGING_DIR)
    }

    /// For a node that has joined a cluster: takes the logs that were prepared for it, and frees the room of any others.
    pub(super) async fn end_restore(&self, cluster: ClusterId) -> std::io::Result<()> {
        let mut staged = self.members.restoring.0.lock().await;
        self.move_in(cluster).await?;
        self.clear_staging(&mut staged).await.ok();
        Ok(())
    }

    async fn move_in(&self, cluster: ClusterId) -> std::io::Result<()> {
        let (_changing, staging, dir) = (self.changing_layout.lock().await, self.staging_dir(), self.data_dir.clone());
        blocking(move || folder::move_in(&staging, &dir, cluster)).await
    }

    async fn clear_staging(&self, staged: &mut Option<Staged>) -> std::io::Result<()> {
        for log in staged.take().iter().flat_map(|staged| staged.logs.values()) {
            log.lock().await.close().await;
        }
        let dir = self.staging_dir();
        blocking(move || disk::remove(&dir)).await
    }

    async fn begin_restore(&self, layout: Layout, bytes: u64) -> anyhow::Result<()> {
        let mut staged = self.members.restoring.0.lock().await;
        if staged_for(&mut staged, layout.cluster).is_ok() {
            return Ok(());
        }
        ensure!(self.view.layout().is_none(), IN_A_CLUSTER);
        self.check_founders(&layout.members.keys().cloned().collect::<Vec<_>>()).await?;
        self.check_unclaimed().await?;
        self.clear_staging(&mut staged).await?;
        let (capacity, needed) = (self.disk().capacity, Disk::capacity_to_restore(bytes));
        ensure!(
            needed <= capacity,
            "it needs {needed} bytes for its replicas, their indexes and new errors, and it has room for {capacity}"
        );
        let retention = self.given_retention.or(layout.retention).unwrap_or(retention::DEFAULT);
        let mut logs = BTreeMap::new();
        for (group, _) in (0..).zip(&layout.places).filter(|(_, nodes)| nodes.contains(&self.address)) {
            let (dir, lock) = (group_dir(&self.staging_dir(), group), self.lock.clone());
            let limits = segment_limits(self, group < layout.shards(), retention);
            let log = blocking(move || Log::open(&dir, limits, lock)).await?;
            // A folder that has votes and no owner is refused, so a crash while the logs are moved in mixes nothing.
            log.save_vote(Vote::new(layout.version, 0)).await?;
            logs.insert(group, Arc::new(Mutex::new(log.into())));
        }
        tracing::info!(cluster = %layout.cluster, bytes, "a restore has begun");
        *staged = Some(Staged { layout, logs, is_prepared: false });
        Ok(())
    }

    /// Refuses a restore to which a running cluster might give way, since it may be meant as a trial.
    async fn check_unclaimed(&self) -> anyhow::Result<()> {
        tokio::time::sleep(backup::CALLED_WITHIN.saturating_sub(self.started.elapsed())).await;
        let nodes = self.view.running_claimants().join(", ");
        ensure!(
            nodes.is_empty(),
            "a cluster that counts on this address still runs on {nodes}: stop those nodes to replace that cluster, or \
             abandon this address there to try a backup beside it"
        );
        Ok(())
    }

    async fn add_page(&self, cluster: ClusterId, group: Group, page: Page) -> anyhow::Result<()> {
        let log = staged_for(&mut *self.members.restoring.0.lock().await, cluster)?.logs.get(&group).cloned();
        let log = log.context("the node has no place in that group")?;
        Ok(page.add_to(&*log.lock().await).await?)
    }

    async fn prepare_restored(self: &Arc<Self>, cluster: ClusterId, past: Past) -> anyhow::Result<()> {
        let mut staged = self.members.restoring.0.lock().await;
        let staged = staged_for(&mut staged, cluster)?;
        if staged.is_prepared {
            return Ok(());
        }
        ensure!(self.view.layout().is_none(), IN_A_CLUSTER);
        self.check_unclaimed().await?;
        for log in std::mem::take(&mut staged.logs).values() {
            backup::close(&*log.lock().await).await;
        }
        let (this, owner) = (self.clone(), Owner::founder(&self.address, &staged.layout));
        blocking(move || {
            this.inherit_past(&past)?;
            disk::create_dir(&this.staging_dir())?;
            owner.save(&this.staging_dir())
        })
        .await?;
        staged.is_prepared = true;
        Ok(())
    }

    async fn start_restored(&self, cluster: ClusterId) -> anyhow::Result<()> {
        let mut staged = self.members.restoring.0.lock().await;
        let has_joined = || self.view.layout().is_some_and(|layout| layout.cluster == cluster);
        if !has_joined() {
            let staged = staged_for(&mut staged, cluster)?;
            ensure!(staged.is_prepared, "the node is not prepared");
            ensure!(self.view.pledge(cluster) || has_joined(), IN_A_CLUSTER);
            self.move_in(cluster).await?;
            self.view.offer(&staged.layout);
        }
        Ok(())
    }
}
