//! An empty node's part in a [restore](crate::backup).
//!
//! The logs are gathered in a folder of their own. So a restore that fails leaves the node empty, and can be run again.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use tokio::sync::Mutex;

use super::folder::{self, group_dir};
use super::{Context, retention};
use crate::backup::{self, Page, Step};
use crate::cluster_id::ClusterId;
use crate::disk::log::Log;
use crate::layout::Layout;
use crate::past::Past;
use crate::raft::{Group, Vote};
use crate::replica::segment_limits;
use crate::{blocking, disk};

const STAGING_DIR: &str = "restoring";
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
            Step::Start => {
                let mut staged = self.members.restoring.0.lock().await;
                if self.view.layout().is_none_or(|layout| layout.cluster != cluster) {
                    let staged = staged_for(&mut staged, cluster)?;
                    ensure!(staged.is_prepared, "the node is not prepared");
                    self.view.offer(&staged.layout);
                }
                Ok(())
            }
        }
    }

    fn staging_dir(&self) -> PathBuf {
        self.data_dir.join(STAGING_DIR)
    }

    /// Frees the room of a restore that is over.
    pub(super) async fn forget_restore(&self) {
        self.clear_staging(&mut *self.members.restoring.0.lock().await).await.ok();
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
        self.clear_staging(&mut staged).await?;
        let capacity = self.disk().capacity;
        ensure!(bytes <= capacity, "its replicas take {bytes} bytes, and it has room for {capacity}");
        let retention = self.given_retention.or(layout.retention).unwrap_or(retention::DEFAULT);
        let mut logs = BTreeMap::new();
        for (group, _) in (0..).zip(&layout.places).filter(|(_, nodes)| nodes.contains(&self.address)) {
            let (dir, lock) = (group_dir(&self.staging_dir(), group), self.lock.clone());
            let limits = segment_limits(group < layout.shards(), retention);
            let log = blocking(move || Log::open(&dir, limits, lock)).await?;
            // A folder that has votes and no owner is refused, so a crash while the logs are moved in mixes nothing.
            log.save_vote(Vote::new(layout.version, 0)).await?;
            logs.insert(group, Arc::new(Mutex::new(log.into())));
        }
        tracing::info!(cluster = %layout.cluster, bytes, "a restore has begun");
        *staged = Some(Staged { layout, logs, is_prepared: false });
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
        let _changing = self.changing_layout.lock().await;
        ensure!(self.view.pledge(cluster), IN_A_CLUSTER);
        for log in std::mem::take(&mut staged.logs).values() {
            backup::close(&*log.lock().await).await;
        }
        let (this, layout) = (self.clone(), staged.layout.clone());
        blocking(move || {
            this.inherit_past(&past)?;
            folder::move_in(&this.staging_dir(), &this.data_dir, &this.address, &layout)
        })
        .await?;
        staged.is_prepared = true;
        Ok(())
    }
}
