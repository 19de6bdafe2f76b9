//! What a leader deletes: the log of moved traces, by committing a horizon over it, and expired objects.

use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_api::Unavailable;
use backtrail_archive::{Bucket, Folder, Prefix, Shelf};
use futures::future::try_join_all;
use openraft::LogIdOptionExt;
use xxhash_rust::xxh3::xxh3_64;

use crate::agreement::{Agreement, micros};
use crate::backup::published::{publishers, replaced_by};
use crate::blocking;
use crate::placement::max_body_age;
use crate::protocol::Inner;
use crate::raft::{Command, Group};
use crate::replica::Replica;
use crate::replica::expiry::horizon_at;

/// See [`Prefix::owner`].
pub fn owner_of(cluster: impl std::fmt::Display, shard: Group) -> u64 {
    xxh3_64(format!("{cluster}/{shard}").as_bytes())
}

impl Replica {
    pub(super) fn owner(&self) -> Result<u64, Unavailable> {
        let cluster = Some(self.context.layout()?.cluster).filter(|cluster| cluster.is_named());
        Ok(owner_of(cluster.ok_or_else(|| self.problem("waits for its cluster's ID"))?, self.group))
    }

    /// Those whose objects this shard may delete: its own, and unless it is a trial those of the clusters that it has replaced.
    async fn owners(&self, bucket: &Bucket, shelf: &Shelf) -> Result<BTreeSet<u64>, Unavailable> {
        let (mut owners, cluster) = (BTreeSet::from([self.owner()?]), self.context.layout()?.cluster);
        if !cluster.is_trial() {
            owners.extend(&shelf.manifest.owners);
            owners.extend(replaced_by(bucket, cluster).await?.into_iter().map(|other| owner_of(other, self.group)));
        }
        Ok(owners)
    }

    /// Those whose objects may have this shard's traces. A trial writes no record, so that is any owner with none.
    pub(super) async fn owners_of_copies(&self, bucket: &Bucket, shelf: &Shelf) -> Result<Vec<u64>, Unavailable> {
        let (mut owners, layout) = (self.owners(bucket, shelf).await?, self.context.layout()?);
        if !layout.cluster.is_trial() {
            let own = (0..layout.shards()).map(|shard| (layout.cluster.to_string(), shard));
            let named = publishers(bucket).await?.into_iter().chain(own);
            let named = BTreeSet::from_iter(named.map(|(cluster, shard)| owner_of(cluster, shard)));
            owners.extend(bucket.owners().await?.into_iter().filter(|owner| !named.contains(owner)));
        }
        Ok(owners.into_iter().collect())
    }

    /// Fails unless the bucket has the shard's manifest. A mistyped bucket would take parts, and pass for one that is erased.
    pub(super) async fn check_same_bucket(&self, bucket: &Bucket, shelf: &Shelf) -> Result<(), Unavailable> {
        let Some(name) = shelf.name else { return Ok(()) };
        if bucket.has(&name.to_string()).await? {
            return Ok(());
        }
        Err(self.problem(format!("has moved traces to another bucket than this, which lacks {name}: check --bucket")))
    }

    /// As the leader, deletes expired objects, unless it has `swept` in this hour.
    pub(super) async fn sweep(&self, folder: &Folder, swept: &mut Option<Prefix>) -> Result<(), Unavailable> {
        let (Ok(leader), Ok(agreement), Ok(owner)) = (self.leadership(), self.agreement(), self.owner()) else {
            return Ok(());
        };
        let hour = Some(Prefix::at(owner, agreement.unix_us));
        // A restore goes by the record, which must not name an object that is gone.
        let is_published = || self.has_published(&self.news(leader));
        if *swept != hour && self.last_move().is_some() && (self.context.layout()?.cluster.is_trial() || is_published())
        {
            // A deposed leader's shelf may lack a part that is kept.
            let shelf = self.shelf(self.barrier().await?.index).await?;
            self.shelving.unswept_since_us.lock().get_or_insert(agreement.unix_us);
            let owners = Vec::from_iter(self.owners(&folder.bucket, &shelf).await?);
            folder.bucket.sweep(&owners, &shelf, self.context.expiry(agreement)).await?;
            (*swept, *self.shelving.unswept_since_us.lock()) = (hour, None);
        }
        Ok(())
    }

    /// A body stays until every shard has moved the heads that can name it. While the disks have room, the log also stays
    /// until forwarding has passed it, and until no heir needs its watches.
    pub(super) async fn release_moved(self: &Arc<Self>, agreement: Agreement) -> Result<(), Unavailable> {
        let after = self.horizon().position;
        let Some((_, moved)) = self.last_move().filter(|(_, moved)| moved.through > after) else { return Ok(()) };
        let mut position = moved.through;
        if self.has_room_for(|disk| disk.is_roomy()) {
            position = position.min(self.passed_by_forwarding(position).await);
            position = self.end_before_inherited(after, position).await?;
        }
        if position <= after {
            return Ok(());
        }
        if moved.last_body > after {
            let ask = |shard| self.context.at_leader::<u64>(shard, Inner::UnmovedSince(shard));
            let since_us = try_join_all((0..self.context.layout()?.shards()).map(ask)).await?.into_iter().min();
            let before_us = since_us.unwrap_or(0).saturating_sub(micros(max_body_age(agreement.retention)));
            let replica = self.clone();
            let last = blocking(move || replica.log.last_older(after, before_us, agreement.unix_us)).await;
            let Some(last) = last else { return Ok(()) };
            position = position.min(last);
        }
        if position == moved.through {
            position = self.end_of_bare_entries(position).await;
        }
        self.commit_horizon(self.leadership()?, horizon_at(position, agreement)).await
    }

    /// The last of the applied entries without a date that follow this position, such as the move's own. They hold nothing to
    /// keep, and would hold back the deletion of their segment.
    async fn end_of_bare_entries(self: &Arc<Self>, mut position: u64) -> u64 {
        let is_bare = |it: &Command| it.unix_us == 0 && it.pack.is_empty() && !it.is_lost();
        while Some(position) < self.applied().index()
            && let Ok(entries) = self.entries(position + 1..position + 2).await
            && entries.first().is_some_and(|entry| Command::of(entry).is_none_or(is_bare))
        {
            position += 1;
        }
        position
    }

    /// As the leader, the date of the oldest entry that has neither moved nor expired, or else the present time.
    pub async fn unmoved_since(self: &Arc<Self>) -> Result<u64, Unavailable> {
        let now_us = self.agreement()?.unix_us;
        self.barrier().await?;
        let after = self.last_move().map_or(0, |(_, moved)| moved.through).max(self.horizon().position);
        let (replica, end) = (self.clone(), self.applied().next_index());
        Ok(blocking(move || replica.log.first_date(after + 1..end)).await.unwrap_or(now_us).min(now_us))
    }
}
