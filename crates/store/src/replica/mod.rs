//! One node's replica of one group: its log, what it has applied, and its Raft instance once it may have one.

pub mod bucket;
mod endorsement;
mod expired;
mod expiry;
mod extent;
mod fleet_state;
mod heads;
mod ingest;
mod lead;
mod life;
mod lookup;
mod network;
mod opening;
mod pages;
mod pipeline;
mod refusals;
mod reigns;
mod rejoin;
mod repair;
mod resume;
mod rollback;
mod room;
mod rulings;
mod storage;
#[cfg(test)]
mod storage_tests;
mod succession;
mod thresholds;
mod unforwarded;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use backtrail_api::Unavailable;
use backtrail_pack::Directory;
pub use life::keep;
pub use opening::segment_limits;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use self::fleet_state::FleetState;
use crate::disk::index::Index;
use crate::disk::log::Log;
use crate::layout::Layout;
use crate::node::Context;
use crate::protocol::ReplicaStatus;
use crate::raft::{Command, Entry, Group, LogId, Membership, Note, Types, generation_of, membership_of};
use crate::shard::{Key, Placed};
use crate::unavailable;

type Raft = openraft::Raft<Types, storage::Storage>;

pub struct Replica {
    pub group: Group,
    pub log: Log,
    context: Arc<Context>,
    /// A shard has an index, and the fleet's group has `fleet`.
    index: Option<Index>,
    pub fleet: Mutex<FleetState>,
    pub passes: crate::node::triggered::Passes,
    pub forwarded: AtomicU64,
    unforwarded: unforwarded::Unforwarded,
    expiring: expiry::Expiring,
    shelving: bucket::Shelving,
    /// The bytes of pack heads applied since the index was last saved, which a restart would read again.
    unsaved_bytes: AtomicU64,
    /// The saved index has the entries before this position. After a failed save it is the greatest number, since a
    /// full disk has to delete first.
    saved_next: AtomicU64,
    /// The same when the replica opened.
    indexed_from: u64,
    /// The position of the newest pack that was lost before it was indexed, or zero.
    lost: AtomicU64,
    /// By the position of each loss that a read has met, the date of the next entry.
    loss_dates: Mutex<std::collections::BTreeMap<u64, u64>>,
    /// The index may lack the expired traces up to this position, unless it is zero.
    skipped_to: AtomicU64,
    /// Held while an entry is applied, so that the index is saved between two entries.
    applying: Mutex<()>,
    applied: watch::Sender<Option<LogId>>,
    reigns: Mutex<reigns::Reigns>,
    /// The newest membership among the applied entries.
    applied_membership: Mutex<Membership>,
    /// Wakes the appends that have overtaken an earlier one.
    appended: Notify,
    raft: OnceLock<Raft>,
    /// This replica backs no candidate whose log ends before this.
    floor: Mutex<Option<LogId>>,
    joined: rejoin::Joined,
    /// The count of the machine's restores when the replica opened.
    restores: u64,
    leading: lead::Leading,
    claims: ingest::Claims,
    /// Held while refusals are looked up and filed.
    filing: tokio::sync::Mutex<()>,
    gathering: ingest::Gathering,
    heads: Mutex<heads::Heads>,
    damage: repair::Damage,
    index_damaged: CancellationToken,
    closing: CancellationToken,
}

impl Replica {
    pub fn applied(&self) -> Option<LogId> {
        *self.applied.borrow()
    }

    pub async fn wait_until_applied(&self, position: u64) {
        self.applied.subscribe().wait_for(|applied| applied.index() >= Some(position)).await.ok();
    }

    pub fn status(&self) -> ReplicaStatus {
        let (lead, is_running) = (self.lead(), self.is_running());
        let (testimony, log_bytes) = (self.log.testimony(), self.log.disk_bytes());
        ReplicaStatus {
            vote: testimony.vote.map(|vote| (vote.leader_id.term, vote.leader_id.node_id)),
            last_term: testimony.last.map(|id| id.leader_id.term),
            members: testimony.membership.nodes().map(|(id, _)| *id).collect(),
            members_position: testimony.membership.log_id().index(),
            testimony: crate::encode(&testimony).into(),
            applied: self.applied().index(),
            horizon: self.horizon(),
            log_bytes,
            is_running,
            lead,
        }
    }

    /// Whether it has finished its rejoin handshake, and takes part in Raft.
    pub fn is_running(&self) -> bool {
        self.raft().is_ok()
    }

    /// Whether this node is in the group, by the newest membership in its log.
    pub fn is_member(&self) -> bool {
        self.log.membership_at(u64::MAX).get_node(&self.context.id).is_some()
    }

    /// Gives up a call to Raft when the replica closes, before the library would log its end as an error.
    async fn while_open<T>(&self, call: impl Future<Output = T>) -> Result<T, Unavailable> {
        tokio::select! {
            biased;
            () = self.closing.cancelled() => Err(self.problem("is closing")),
            answer = call => Ok(answer),
        }
    }

    fn raft(&self) -> Result<&Raft, Unavailable> {
        let raft = self.raft.get().filter(|_| !self.is_rewound());
        raft.ok_or_else(|| self.problem("has not heard from the other replicas since it started"))
    }

    /// Whether the machine has gone back to a snapshot of its memory, and so may have forgotten what it acknowledged.
    fn is_rewound(&self) -> bool {
        self.context.machine.present() != self.restores
    }

    fn problem(&self, what: impl std::fmt::Display) -> Unavailable {
        unavailable(format!("{} on {} {what}", self.context.view.name(self.group), self.context.name))
    }

    fn apply(&self, entry: &Entry) -> io::Result<()> {
        let (_applying, mut is_kept) = (self.applying.lock(), false);
        self.leading.announced.fetch_max(entry.log_id.index, Relaxed);
        let unix_us = Command::of(entry).map_or(0, |command| command.unix_us);
        if self.index.is_none() {
            let is_cold = self.follows_cold_start(entry.log_id);
            self.fleet.lock().fleet.books.unaccounted.note_entry(is_cold, unix_us / 1000);
        }
        if let Some(command) = Command::of(entry) {
            let note = command.read_note()?;
            if self.index.is_none() {
                let state = &mut *self.fleet.lock();
                state.version = state.version.max(command.version());
            }
            is_kept = !command.pack.is_empty()
                || matches!(note, Note::Refusals(_) | Note::Decree(..) | Note::Lost | Note::Refounded);
            self.shelving.applied_bytes.fetch_add(command.pack.len() as u64, Relaxed);
            self.apply_command(note, command, entry.log_id.index)?;
        } else if let Some(membership) = membership_of(entry) {
            *self.applied_membership.lock() = membership;
        }
        if !is_kept {
            self.expiring.pass_over(entry.log_id.index);
        }
        self.reigns.lock().note(entry.log_id, unix_us);
        self.log.set_committed(Some(entry.log_id));
        self.applied.send_replace(Some(entry.log_id));
        Ok(())
    }

    /// Whether all voters have started since the last applied entry. They then begin a generation, or a sole voter a term.
    fn follows_cold_start(&self, next: LogId) -> bool {
        let Some(last) = self.applied().filter(|last| last.leader_id != next.leader_id) else { return false };
        generation_of(Some(last)) != generation_of(Some(next))
            || self.applied_membership.lock().voter_ids().count() == 1
    }

    fn apply_command(&self, note: Note, command: &Command, position: u64) -> io::Result<()> {
        match note {
            Note::Written(places) | Note::WrittenHead(places, _) => {
                let index = self.index.as_ref().ok_or_else(|| io::Error::other("a pack is in the fleet's log"))?;
                let directory = Directory::parse(&command.pack).map_err(io::Error::other)?;
                let written = places.iter().filter_map(|&place| directory.entries.get(place as usize));
                index.insert(written.map(|entry| (Key::of(entry), Placed::of(entry, position, command.unix_us))));
                self.unsaved_bytes.fetch_add(directory.head_len() as u64, Relaxed);
                self.heads.lock().push(heads::commit(command, position, places, &directory));
            }
            Note::Refusals(filed) => {
                let index = self.index.as_ref().ok_or_else(|| io::Error::other("refusals are in the fleet's log"))?;
                index.insert_refusals(position, filed);
                self.unsaved_bytes.fetch_add(command.note.len() as u64, Relaxed);
            }
            Note::Decree(decree, after) => self.apply_decree(*decree, after, command, position)?,
            Note::Void(head) => self.index.iter().for_each(|index| index.make_void(head)),
            Note::Lost => {
                self.index.iter().for_each(|index| index.make_void(position));
                self.lost.store(position, Relaxed)
            }
            Note::Body => self.expiring.may_hold_body(position),
            Note::Forwarded(position) => self.note_forwarded(position),
            Note::Expire(horizon) => {
                self.expiring.advance(horizon);
                self.forget_marks(horizon);
            }
            Note::Mark((traces, mark)) => self.apply_mark(&traces, mark, command.unix_us),
            Note::Moved(moved) => self.apply_move(position, moved),
            Note::Sync(sync) => self.fleet.lock().fleet.sync(&sync, command.unix_us / 1000),
            Note::RemoveHost(host) => self.fleet.lock().fleet.remove_host(host, command.unix_us / 1000),
            Note::Declare(declaration) => self.fleet.lock().fleet.declare(declaration, command.unix_us / 1000),
            Note::Certify { issued, revoked } => {
                self.fleet.lock().fleet.certify(*issued, revoked.as_deref(), command.unix_us / 1000)
            }
            Note::FormerSync(sync) => self.fleet.lock().fleet.former_sync(*sync, command.unix_us / 1000),
            Note::Tally(tally) => self.fleet.lock().fleet.tally(*tally),
            Note::RefusalsDropped => self.fleet.lock().fleet.books.unnamed.lose(command.unix_us / 1000),
            Note::Thresholds(entries) => self.fleet.lock().thresholds.save(entries, command.unix_us),
            Note::Grant(claims) => self.fleet.lock().fleet.grant(claims),
            Note::FormerTrigger { trace, sequence } => {
                self.fleet.lock().fleet.trigger(trace, &[], sequence, command.unix_us)
            }
            Note::Trigger { trace, sequence, related } => {
                self.fleet.lock().fleet.trigger(trace, &related, sequence, command.unix_us);
                let now_ms = self.context.started.elapsed().as_millis() as u64;
                self.context.dispatcher.lock().note_trigger(&self.fleet.lock().fleet, sequence, related.len(), now_ms);
            }
            Note::Keep(keep) => {
                self.fleet.lock().fleet.keep(&keep, command.unix_us);
                let (now_ms, others) =
                    (self.context.started.elapsed().as_millis() as u64, keep.traces.len().saturating_sub(1));
                self.context.dispatcher.lock().note_trigger(&self.fleet.lock().fleet, keep.sequence, others, now_ms);
            }
            Note::FormerLayout(layout) => self.apply_layout(layout.into()),
            Note::UnzonedLayout(layout) => self.apply_layout(layout.into()),
            Note::Layout(layout) => self.apply_layout(layout),
            Note::MemoKey(key) => _ = self.fleet.lock().memo_key.get_or_insert(key),
            Note::Refounded => {}
        }
        Ok(())
    }

    /// A proposal that was given up may still commit, beside the next one of the same version. The first counts.
    fn apply_layout(&self, layout: Layout) {
        let known = &mut self.fleet.lock().layout;
        if known.as_ref().is_none_or(|known| known.version < layout.version) {
            self.context.view.offer(known.insert(layout));
        }
    }

    /// Takes the state that a base stands for.
    fn restore(&self, last: Option<LogId>, state: &[u8]) -> io::Result<()> {
        let _applying = self.applying.lock();
        self.log.set_committed(last);
        if !state.is_empty() && self.index.is_some() {
            let (horizon, rest) = postcard::take_from_bytes(state).map_err(io::Error::other)?;
            self.follow_horizon(horizon);
            self.restore_from_base(rest, last <= self.log.base_last())?;
        } else if !state.is_empty() {
            let (state, reigns) = FleetState::decode(state)?;
            *self.reigns.lock() = reigns;
            state.layout.iter().for_each(|layout| self.context.view.offer(layout));
            *self.fleet.lock() = state;
        }
        *self.applied_membership.lock() = last.map(|id| self.log.membership_at(id.index)).unwrap_or_default();
        // The entries up to here are not applied again, so their notes are unknown.
        self.expiring.may_hold_body(last.index().unwrap_or(0));
        self.applied.send_replace(last);
        Ok(())
    }
}
