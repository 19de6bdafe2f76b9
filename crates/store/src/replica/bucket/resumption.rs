//! A shard that is founded anew goes on from its [record](crate::backup::published) in the bucket, if that is ahead of its log.
//!
//! The record has the shard's last move and its marks. So an abandon loses only traces that had yet to move.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_api::Unavailable;
use backtrail_archive::{FIRST_VERSION, Mark, Marks};
use openraft::LogIdOptionExt;

use super::{Moved, read_published};
use crate::agreement::micros;
use crate::backup::append_move;
use crate::backup::published::Published;
use crate::blocking;
use crate::disk::log::Base;
use crate::generation::Generation;
use crate::placement::max_body_age;
use crate::raft::{Leader, LogId, Note, note_entry};
use crate::replica::Replica;

pub(in crate::replica) struct Resumption {
    pub base: Base,
    moved: Option<(u64, Moved)>,
    marks: Marks,
    /// No shard needs anything in this replica's log, so the base takes its place.
    replaces_log: bool,
}

/// Whether the entry stands for a part of a record. Such entries have the term just before their refounding's.
fn is_from_record(id: LogId) -> bool {
    Generation::is_refounding(id.leader_id.term + 1)
}

impl Replica {
    /// The last position whose traces the shard still had when a leader began with this entry. A record has only those that had moved.
    pub fn last_retained_before(&self, first: LogId) -> u64 {
        let before = first.index.saturating_sub(1);
        let through = |position| Some(self.index.as_ref()?.moves.read().as_of(position)?.1.through);
        if is_from_record(first) {
            let refounding = self.log.leaders().into_iter().find(|id| id.leader_id.term > first.leader_id.term);
            return refounding.and_then(|id| through(id.index)).map_or(before, |through| through.max(before));
        }
        let follows_record =
            Generation::is_refounding(first.leader_id.term) && self.log.purged().index() == Some(before);
        if follows_record && self.context.bucket.is_some() { through(before).unwrap_or(0).min(before) } else { before }
    }

    /// `None` if the log has all that the bucket knows of.
    pub(in crate::replica) async fn resumption(&self) -> Result<Option<Resumption>, Unavailable> {
        let Some(bucket) = self.folder().map(|folder| folder.bucket) else { return Ok(None) };
        let (layout, last) = (self.context.layout()?, self.log.last());
        // A crash can come between these entries and the refounding.
        let is_half_resumed = last.is_some_and(is_from_record);
        let record = Published::read(&bucket, layout.cluster, self.group).await?;
        let Some(Published { base, .. }) = record.filter(|it| it.base.last > last || is_half_resumed) else {
            return Ok(None);
        };
        let (moved, marks) = read_published(&base).map_err(|error| self.problem(error))?;
        let mut replaces_log =
            !is_half_resumed && moved.as_ref().is_some_and(|(_, moved)| last.index() <= Some(moved.through));
        // The log may hold the bodies of heads that another shard has yet to move.
        if let Some(newest_us) = self.log.newest_unix_us().filter(|_| replaces_log) {
            let needed_until_us = newest_us.saturating_add(micros(max_body_age(self.context.retention())));
            for other in (0..layout.shards()).filter(|&shard| shard != self.group) {
                let record = Published::read(&bucket, layout.cluster, other).await?;
                replaces_log &= record.is_some_and(|record| record.lacks_since_us > needed_until_us);
            }
        }
        Ok(Some(Resumption { base, moved, marks, replaces_log }))
    }

    /// Brings the log as far as the record, for a refounding in this term. Raft must not be running.
    pub(in crate::replica) async fn resume_from(self: &Arc<Self>, from: Resumption, term: u64) -> io::Result<()> {
        let Resumption { base, moved, marks, replaces_log } = from;
        if replaces_log {
            let (replica, saved) = (self.clone(), base.clone());
            blocking(move || replica.log.shed(saved)).await?;
            self.skipped_to.fetch_max(base.last.index().unwrap_or(0), Relaxed);
            return self.restore(base.last, &base.state);
        }
        // No entry of the lost history has this term, so none of these passes for one.
        let leader = Leader { term: term - 1, node_id: self.context.id };
        let next = || LogId::new(leader, self.log.last().next_index());
        if self.log.last().is_none() {
            // Position zero cannot hold a note.
            self.log.append(vec![crate::raft::Entry { log_id: next(), payload: openraft::EntryPayload::Blank }], || {});
        }
        for (had, mark) in [(Mark::Kept, Mark::Kept), (Mark::Deleted, Mark::Deleted), (Mark::Erased, Mark::Deleted)] {
            let traces = Vec::from_iter(marks.with(had).map(|(trace, _)| trace));
            if !traces.is_empty() {
                let note = Note::Mark((traces, mark));
                self.log.append(vec![note_entry(next(), FIRST_VERSION, &note, self.context.now_us())], || {});
            }
        }
        if let Some(moved) = moved { append_move(&self.log, leader, moved).await } else { Ok(()) }
    }
}
