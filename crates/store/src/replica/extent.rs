//! Reading a part of a committed pack, in this shard's log or in the one that keeps the pack's body.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_node::throttled;
use backtrail_pack::{Extent, is_intact};
use bytes::Bytes;
use openraft::LogIdOptionExt;
use tokio::time::timeout;

use super::Replica;
use crate::handshake::Testimony;
use crate::placement::Body;
use crate::protocol::Inner;
use crate::raft::{Command, Entry, Note, body_id, generation_of};

const LOST_PATIENCE: Duration = Duration::from_secs(3);

enum Found {
    Here(Bytes),
    Elsewhere(Body),
}

impl Replica {
    /// A checked part of one of this shard's packs.
    pub async fn extent(self: &Arc<Self>, position: u64, extent: Extent) -> Result<Bytes, Unavailable> {
        if self.applied().index() < Some(position) {
            return Err(self.problem("is behind"));
        }
        match self.find(position, extent).await? {
            Found::Here(part) => Ok(part),
            Found::Elsewhere(body) => {
                let part = self.context.read_body(body, extent).await;
                if part.is_err() {
                    self.void_if_lost(position, body).await;
                }
                part
            }
        }
    }

    /// Those of the parts that this replica has intact, past the page cache. Parts that adjoin share a read.
    pub async fn extents_once(self: &Arc<Self>, parts: Vec<(u64, Extent)>) -> Result<Vec<Option<Bytes>>, Unavailable> {
        self.read_disk(move |replica| {
            let (applied, mut found) = (replica.applied().index(), Vec::with_capacity(parts.len()));
            for run in parts.chunk_by(|one, next| one.0 == next.0 && one.1.range().end == next.1.range().start) {
                let (position, range) = (run[0].0, run[0].1.range().start..run[run.len() - 1].1.range().end);
                let mut bytes =
                    (Some(position) <= applied).then(|| replica.log.read_part_once(position, range)).flatten();
                let mut next = |len: u32| Some(bytes.as_mut()?.split_to(len as usize)).filter(|part| is_intact(part));
                found.extend(run.iter().map(|(_, extent)| next(extent.len)));
            }
            found
        })
        .await
    }

    /// See [`backtrail_api::Store::packs`].
    pub async fn packs_once(self: &Arc<Self>, wanted: Vec<(u64, usize)>) -> Result<Vec<Option<Bytes>>, Unavailable> {
        self.read_disk(move |replica| {
            let applied = replica.applied().index();
            match &wanted[..wanted.partition_point(|&(position, _)| Some(position) <= applied)] {
                [] => vec![None; wanted.len()],
                wanted => replica.log.read_packs_once(wanted),
            }
        })
        .await
    }

    /// A restore or an abandon can take a body's shard further back than its head's. Nothing brings that body back.
    pub async fn void_if_lost(&self, position: u64, body: Body) {
        let (context, shard) = (&self.context, self.group);
        let last = context.view.leader(body.shard).and_then(|it| Testimony::of(it.fresh()?.replica(body.shard)?)?.last);
        if generation_of(last) > generation_of(Some(body_id(body)))
            && self.index.as_ref().is_some_and(|index| !index.is_void(position))
            // The body of a head that has moved is deleted before its time.
            && self.last_move().is_none_or(|(_, moved)| position > moved.through)
            && context.at_leader(body.shard, Inner::HasLostBody(body)).await == Ok(true)
        {
            throttled!(
                warn,
                shard,
                position,
                "the shard that had a pack's spans went on without them; its traces are lost"
            );
            context.at_leader::<()>(shard, Inner::Void { shard, position }).await.ok();
        }
    }

    /// Only a leader knows that no other replica has it.
    pub async fn has_lost_body(&self, body: Body) -> Result<bool, Unavailable> {
        self.barrier().await?;
        if Some(body.position) <= self.log.purged().index() {
            // A backup that lacked the start of this log has dropped it before its time.
            return Ok(body.unix_us >= self.agreement()?.expired_before_us);
        }
        let is_void = self.index.as_ref().is_some_and(|index| index.is_void(body.position));
        Ok(is_void || self.log.log_id(body.position) != Some(body_id(body)))
    }

    /// A checked part of a pack that this shard keeps for another. The body's ID proves that the entry is the committed
    /// one, even if this replica has yet to hear of the commit.
    pub async fn body_extent(self: &Arc<Self>, body: Body, extent: Extent) -> Result<Bytes, Unavailable> {
        if self.log.log_id(body.position) == Some(body_id(body))
            && let Found::Here(part) = self.find(body.position, extent).await?
        {
            return Ok(part);
        }
        Err(self.problem(format!("does not have the pack at position {}", body.position)))
    }

    async fn find(self: &Arc<Self>, position: u64, extent: Extent) -> Result<Found, Unavailable> {
        let part = match self.log.read_recent_part(position, extent.range()) {
            None => self.read_disk(move |replica| replica.log.read_part(position, extent.range())).await?,
            recent => recent,
        };
        if let Some(part) = part.filter(|part| is_intact(part)) {
            return Ok(Found::Here(part));
        }
        let entries = self.entries(position..position + 1).await.unwrap_or_default();
        let found = entries.first().and_then(|entry| find_in(entry, extent));
        found.ok_or_else(|| self.problem(format!("has no intact copy of the pack at position {position}")))
    }

    /// Whether the part is damaged on every replica, of this shard or of the one that keeps its body.
    pub async fn has_lost(self: &Arc<Self>, position: u64, extent: Extent) -> bool {
        match self.repaired(position).await.map(|entry| find_in(&entry, extent)) {
            Some(Some(Found::Elsewhere(body))) => {
                self.context.at_leader(body.shard, Inner::HasDamagedBody(body, extent)).await == Ok(true)
            }
            found => matches!(found, Some(None)),
        }
    }

    pub async fn has_damaged_body(self: &Arc<Self>, body: Body, extent: Extent) -> bool {
        self.repaired(body.position)
            .await
            .is_some_and(|it| it.log_id == body_id(body) && find_in(&it, extent).is_none())
    }

    /// The entry, which lacks a part only if every replica does.
    async fn repaired(self: &Arc<Self>, position: u64) -> Option<Entry> {
        timeout(LOST_PATIENCE, self.entries(position..position + 1)).await.ok()?.ok()?.into_iter().next()
    }
}

fn find_in(entry: &Entry, extent: Extent) -> Option<Found> {
    let command = Command::of(entry)?;
    match (extent.of(&command.pack), command.read_note()) {
        (Ok(part), _) => is_intact(part).then(|| Found::Here(Bytes::copy_from_slice(part))),
        (Err(_), Ok(Note::WrittenHead(_, body))) => Some(Found::Elsewhere(body)),
        (Err(_), _) => None,
    }
}
