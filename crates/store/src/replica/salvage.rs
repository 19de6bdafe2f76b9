//! Handing over what a node stored alone, once it finds that its cluster has another history.
//!
//! A node that was rolled back to its days alone may acknowledge traces before the newer nodes return. Their history wins, so the
//! node writes its log to them as a client would. A pack that they have already changes nothing.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_model::TraceId;
use backtrail_pack::Directory;
use backtrail_wire::store::SealResult;
use bytes::Bytes;
use foldhash::HashSet;
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

use super::Replica;
use super::repair::Copy;
use crate::agreement::micros;
use crate::beat::BEAT;
use crate::disk::log::Log;
use crate::protocol::{Inner, Request};
use crate::raft::{Command, Note};
use crate::rpc::Message;
use crate::view::Peer;
use crate::{blocking, unavailable};

const PATIENCE: Duration = Duration::from_secs(60);

impl Replica {
    /// Whether the peer has another entry under the ID of this sole voter's last one with a date. A lone node that was rolled
    /// back leads a term again, so only the dates tell its two histories apart.
    pub(super) async fn has_reused_id(self: &Arc<Self>, peer: &Peer) -> Option<bool> {
        let last_dated = |log: &Log| {
            let mut positions = (log.first()..log.committed().next_index()).rev();
            positions.find_map(|position| Some((log.log_id(position)?, log.first_date(position..position + 1)?)))
        };
        let replica = self.clone();
        let Some((id, unix_us)) = blocking(move || last_dated(&replica.log)).await else { return Some(false) };
        let request = Message::new(&Request::from(Inner::Entry(self.group, id)), []);
        let copy = peer.call_bulk(request, BEAT * 8).await.ok()?;
        Some(matches!(copy, Copy::Intact(entry) if Command::of(&entry).is_none_or(|theirs| theirs.unix_us != unix_us)))
    }

    /// Returns the traces that the other history has not taken whole. It has revisions of its own for them, or no room.
    pub async fn salvage(self: &Arc<Self>) -> Result<HashSet<TraceId>, Unavailable> {
        let (mut next, end, mut left) = (self.horizon().position + 1, self.log.last().next_index(), HashSet::default());
        let oldest_us = self.context.now_us().saturating_sub(micros(self.context.poll_clocks().agreement.retention));
        while next < end {
            let entries =
                self.entries(next..end).await.map_err(|_| self.problem(format!("cannot read position {next}")))?;
            next += entries.len() as u64;
            for command in entries.iter().filter_map(Command::of).filter(|command| command.unix_us >= oldest_us) {
                match command.read_note().map_err(unavailable)? {
                    Note::Written(places) => self.hand_over(&command.pack, places, &mut left).await?,
                    Note::Decree(decree, _) => self.tell_winner(Request::Rule(self.group, decree), None).await?,
                    _ => {}
                }
            }
        }
        Ok(left)
    }

    /// A seal names its base only by number, so none is sent once an earlier one of its trace has been `left`.
    async fn hand_over(
        &self,
        pack: &Bytes,
        mut places: Vec<u32>,
        left: &mut HashSet<TraceId>,
    ) -> Result<(), Unavailable> {
        let entries = Directory::parse(pack).map_err(unavailable)?.entries;
        places.retain(|&place| entries.get(place as usize).is_some_and(|entry| !left.contains(&entry.trace)));
        let request = Inner::WriteSome((self.group, places.clone())).into();
        let results: Vec<SealResult> = self.tell_winner(request, Some(pack.clone())).await?;
        let failed = places.iter().filter(|&&place| results.get(place as usize) != Some(&SealResult::Committed));
        left.extend(failed.map(|&place| entries[place as usize].trace));
        Ok(())
    }

    async fn tell_winner<T: serde::de::DeserializeOwned>(
        &self,
        request: Request,
        pack: Option<Bytes>,
    ) -> Result<T, Unavailable> {
        let (view, own) = (&self.context.view, &self.context.address);
        // This replica has led, and would take its own pack for a repeat.
        let is_winner = |leader: Arc<Peer>| leader.address != *own || !self.is_sole_voter();
        let has_winner = async {
            while !view.leader(self.group).is_some_and(is_winner) {
                sleep(BEAT).await;
            }
        };
        timeout(PATIENCE, has_winner).await.map_err(|_| self.problem("finds no leader of the other history"))?;
        view.call_leader(self.group, &request, pack, PATIENCE).await
    }
}
