//! Giving the cluster what only a log that it went on without has acknowledged.
//!
//! Such a log is that of a node which was [rolled back to its days alone](Context::salvage), or one that a pair
//! [set aside](aside). The cluster's history wins, so the node writes the log to it as a client would.

mod aside;
mod handover;
mod merge;
mod packs;

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use bytes::Bytes;
use futures::future::try_join_all;
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

pub use self::aside::aside_dir;
use self::handover::Handover;
use super::Context;
use super::members::RECOVERY;
use crate::beat::BEAT;
use crate::disk::log::{Log, ReadError};
use crate::protocol::Request;
use crate::raft::{Entry, Group};
use crate::replica::Replica;
use crate::view::Peer;
use crate::{blocking, unavailable};

const PATIENCE: Duration = Duration::from_secs(60);

/// A group's log that the cluster went on without.
#[derive(Clone)]
enum GivenUp {
    Forked(Arc<Replica>),
    Aside(Arc<Log>),
}

impl GivenUp {
    fn log(&self) -> &Log {
        match self {
            Self::Forked(replica) => &replica.log,
            Self::Aside(log) => log,
        }
    }

    /// One entry or more, from this position on.
    async fn read(&self, position: u64) -> Result<Vec<Entry>, Unavailable> {
        let range = position..self.log().last().next_index();
        let entries = match self.clone() {
            Self::Forked(replica) => replica.entries(range).await,
            Self::Aside(log) => blocking(move || log.read(range)).await,
        };
        entries.map_err(|error: ReadError| unavailable(format!("cannot read position {position}: {error:?}")))
    }
}

/// The leader of a group in the history that has won.
struct Winner<'a> {
    context: &'a Context,
    group: Group,
    /// This node has led the history that lost, and would take its own packs for repeats.
    is_other_node: bool,
}

impl Winner<'_> {
    async fn leader(&self) -> Result<Arc<Peer>, Unavailable> {
        let is_winner = |leader: &Arc<Peer>| !self.is_other_node || leader.address != self.context.address;
        let finding = async {
            loop {
                match self.context.view.leader(self.group).filter(is_winner) {
                    Some(leader) => return leader,
                    None => sleep(BEAT).await,
                }
            }
        };
        timeout(PATIENCE, finding).await.map_err(|_| unavailable("the other history has no leader"))
    }

    async fn call<T: serde::de::DeserializeOwned>(
        &self,
        request: impl Into<Request>,
        pack: Option<Bytes>,
    ) -> Result<T, Unavailable> {
        self.leader().await?;
        self.context.view.call_leader(self.group, &request.into(), pack, PATIENCE).await
    }
}

impl Context {
    /// After a fork, hands over what this node stored alone. It gives the words to add to its reason to stop.
    pub(super) async fn salvage(&self) -> String {
        let is_let_go = self.with_member(|member, layout| member.is_shut_out(layout)).unwrap_or(true);
        if self.fork.borrow().is_none() || is_let_go {
            return String::new();
        }
        let mut replicas = Vec::new();
        for shard in 0..self.view.layout().map_or(0, |layout| layout.shards()) {
            // A replica opens again when it learns of company.
            let opening = async {
                loop {
                    match self.replica(shard) {
                        Ok(replica) => return replica,
                        Err(_) => sleep(BEAT / 4).await,
                    }
                }
            };
            match timeout(RECOVERY, opening).await {
                Ok(replica) => replicas.extend(replica.is_sole_voter().then_some(replica)),
                Err(_) => return format!(". Its shard {shard} does not open, so it has handed nothing over"),
            }
        }
        if replicas.is_empty() {
            return String::new();
        }
        tracing::warn!("the cluster has another history; writing to it what this node stored alone");
        // The fleet's group commits once a second while a coordinator runs, so an idle shard's history ended no earlier.
        let fleet = self.fleet_replica().ok().filter(|fleet| fleet.is_sole_voter());
        let ended_unix_us = fleet.and_then(|fleet| fleet.log.newest_unix_us()).unwrap_or(0);
        let hand_over = async |replica: Arc<Replica>| {
            let winner = Winner { context: self, group: replica.group, is_other_node: true };
            let first = replica.horizon().position + 1;
            Handover::new(winner, GivenUp::Forked(replica), ended_unix_us).run(first).await
        };
        let has_moved = replicas.iter().any(|replica| replica.last_move().is_some());
        match try_join_all(replicas.into_iter().map(hand_over)).await.map(|left| left.iter().sum()) {
            Ok(0) if has_moved => {
                ". The cluster has taken the traces that this node stored alone, but none that it had \
                                   moved to the bucket: a trial restore of that folder reads those"
                    .into()
            }
            Ok(0_usize) => ". The cluster has taken every trace that this node stored alone".into(),
            Ok(left) => format!(". Only that folder has what is left of its revisions of about {left} traces"),
            Err(error) => {
                format!(". It could not hand over what it stored alone ({error}), so start it once more first")
            }
        }
    }
}
