//! How a shard's leader carries deletions to the bucket, and learns from it of the marks that a restore has forgotten.

use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_api::Unavailable;
use backtrail_archive::{Bucket, FIRST_VERSION, Mark};
use backtrail_model::TraceId;
use backtrail_node::throttled;
use xxhash_rust::xxh3::xxh3_128;

use super::LONGEST_PAUSE;
use crate::agreement::micros;
use crate::backup::published::Published;
use crate::beat::{self, BEAT};
use crate::raft::Leader;
use crate::replica::Replica;
use crate::shard::{Catalog, Key};

/// What this replica has done as a leader.
#[derive(Default)]
struct Done {
    recalled_as: Option<Leader>,
    /// The deleted traces that the last pass erased.
    passed: BTreeSet<TraceId>,
}

impl Replica {
    pub(super) async fn keep_erasing(self: &Arc<Self>) {
        let Some(folder) = self.folder() else { return };
        let (mut pause, mut done) = (BEAT, Done::default());
        loop {
            beat::next(pause).await;
            let is_able = self.context.view.cluster_version() >= FIRST_VERSION
                && self.owner().is_ok()
                && self.agreement().is_ok();
            let Some(leader) = self.leadership().ok().filter(|_| is_able) else { continue };
            let mut outcome = Ok(());
            if done.recalled_as != Some(leader) {
                outcome = Box::pin(self.recall_deletions(&folder.bucket)).await;
                outcome = outcome.and(Box::pin(self.recall_keeps(&folder.bucket)).await);
                done.recalled_as = outcome.is_ok().then_some(leader);
            }
            let outcome = outcome.and(Box::pin(self.erase(&folder.bucket, &mut done.passed)).await);
            pause = if outcome.is_ok() { BEAT } else { LONGEST_PAUSE.min(pause * 2) };
            if let Err(error) = outcome {
                throttled!(warn, shard = self.group, %error, "the bucket may still have deleted traces");
            }
        }
    }

    /// It has only IDs, and is never swept, since a backup of any age may be restored.
    fn deletions_folder(&self) -> String {
        format!("deleted/{}", self.group)
    }

    /// Deletes again what this cluster has deleted. A restored one cannot name all of its forebears, and so heeds every cluster.
    async fn recall_deletions(self: &Arc<Self>, bucket: &Bucket) -> Result<(), Unavailable> {
        let (cluster, all) = (self.context.layout()?.cluster, self.deletions_folder());
        let folder = if cluster.is_restored() || cluster.is_trial() { all } else { format!("{all}/{cluster}") };
        let mut traces = BTreeSet::new();
        let mut outcome = Ok(());
        for record in bucket.hashed_in(&folder).await? {
            // A damaged record must not bring back the traces of the others.
            let read = bucket.read_record::<Vec<TraceId>>(record.location.as_ref()).await;
            outcome = outcome.and(read.map(|deleted| traces.extend(deleted)));
        }
        self.mark_held(traces, Mark::Deleted).await.and(Ok(outcome?))
    }

    /// A restored cluster keeps what the cluster before it last kept. It does so only once, or no release would last.
    async fn recall_keeps(self: &Arc<Self>, bucket: &Bucket) -> Result<(), Unavailable> {
        let cluster = self.context.layout()?.cluster;
        let done = format!("recalled/{cluster}/{}", self.group);
        if !cluster.is_restored() || bucket.has(&done).await? {
            return Ok(());
        }
        if let Some(Published { base, .. }) = Published::last_of_others(bucket, cluster, self.group).await? {
            let (_, marks) = super::read_published(&base).map_err(|error| self.problem(error))?;
            self.mark_held(marks.with(Mark::Kept).map(|(trace, _)| trace).collect(), Mark::Kept).await?;
        }
        Ok(bucket.write_record(&done, FIRST_VERSION, &()).await?)
    }

    /// Marks those of the traces that this shard has, and has not deleted.
    async fn mark_held(self: &Arc<Self>, mut traces: BTreeSet<TraceId>, mark: Mark) -> Result<(), Unavailable> {
        let marks = self.marks();
        traces.retain(|&trace| !marks.is_deleted(trace));
        if traces.is_empty() {
            return Ok(());
        }
        let moved = self.shelf(0).await?;
        let wanted = traces.iter().copied().collect();
        let mut held = BTreeSet::from_iter(moved.parts.iter().flat_map(|part| part.among(&wanted)));
        let looking = self.with_index(move |index, _| {
            let has = |trace| index.get(Key::Revision(trace, 1)).map(|first| first.map(|_| trace)).transpose();
            traces.into_iter().filter_map(has).collect::<std::io::Result<Vec<_>>>()
        });
        held.extend(looking.await?);
        // A move may have taken a trace from the log meanwhile, but the index keeps its key.
        if !held.is_empty() {
            self.mark(held.into_iter().collect(), mark).await?.map_err(Unavailable)?;
        }
        self.check_whole(&moved)
    }

    /// Each trace is erased at once, and again a period later, in case a deposed leader has uploaded it meanwhile.
    async fn erase(self: &Arc<Self>, bucket: &Bucket, passed: &mut BTreeSet<TraceId>) -> Result<(), Unavailable> {
        let period = self.context.bucket.as_ref().map(|settings| settings.period()).unwrap_or_default();
        let (marks, due_us) = (self.marks(), self.agreement()?.unix_us.saturating_sub(micros(period)));
        let deleted = BTreeSet::from_iter(marks.with(Mark::Deleted).map(|(trace, _)| trace));
        let due = marks.with(Mark::Deleted).filter(|(trace, unix_us)| *unix_us <= due_us && passed.contains(trace));
        let (due, new) = (Vec::from_iter(due.map(|(trace, _)| trace)), Vec::from_iter(deleted.difference(passed)));
        if due.is_empty() && new.is_empty() {
            return Ok(());
        }
        let (version, cluster) = (self.context.view.cluster_version(), self.context.layout()?.cluster);
        self.check_same_bucket(bucket, &*self.shelf(0).await?).await?;
        if !new.is_empty() && !cluster.is_trial() {
            let path = format!("{}/{cluster}/{:032x}", self.deletions_folder(), xxh3_128(&crate::encode(&new)));
            bucket.write_record(&path, version, &new).await?;
        }
        // Any later move leaves these traces out.
        drop(self.shelving.moving.lock().await);
        let shelf = self.shelf(0).await?;
        let owners = self.owners_of_copies(bucket, &shelf).await?;
        bucket.erase(&owners, &shelf, &new.into_iter().chain(&due).copied().collect(), version).await?;
        *passed = deleted;
        if due.is_empty() { Ok(()) } else { self.mark(due, Mark::Erased).await?.map_err(Unavailable) }
    }
}
