//! How a shard dates its entries and lets them expire.
//!
//! The leader takes both times from the nodes' [`Agreement`], and commits a [`Horizon`] like any other entry. A replica
//! hides and deletes by a committed one, and never by a clock or a setting of its own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use bytes::Bytes;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::Replica;
use crate::agreement::{Agreement, micros};
use crate::beat::{self, BEAT};
use crate::blocking;
use crate::disk::log::Base;
use crate::placement::max_body_age;
use crate::raft::{Command, Leader, LogId, Note, node_id};
use crate::shard::Horizon;

/// Each new horizon takes a page of the log, so the leader looks for one only every `retention / STEPS`, or every
/// `LONGEST_STEP` if that is shorter.
const STEPS: u32 = 1000;
const LONGEST_STEP: Duration = Duration::from_secs(10);
/// An expired trace is called `expired` for as long again as it was kept, and at least this long.
const REMEMBER_EXPIRED: Duration = Duration::from_secs(3600);
/// Expired packs stay on disk for this long, for reads that are under way.
const READ_GRACE: Duration = Duration::from_secs(2);
const COMMIT_PATIENCE: Duration = Duration::from_secs(1);
/// The fleet's log grows to this many times its last snapshot before the next is made, or to this fraction of the disk.
const LOG_PER_SNAPSHOT: u64 = 8;
const DISK_PER_FLEET_LOG: u64 = 256;

/// The time between a leader's looks for a new horizon.
fn step(retention: Duration) -> Duration {
    (retention / STEPS).min(LONGEST_STEP)
}

/// How long after a body has expired a head that names it may still be read. The head is younger, and its shard looks for a
/// horizon at other times.
fn body_grace(retention: Duration) -> Duration {
    max_body_age(retention) + step(retention)
}

#[derive(Default)]
pub struct Expiring(Mutex<State>);

#[derive(Default)]
struct State {
    committed: Horizon,
    /// The positions that have expired and may still be read, and when they expired.
    in_grace: VecDeque<(Instant, u64)>,
    /// No read needs a pack at this position or a lower one.
    deletable: u64,
    /// No later position holds a body for another shard.
    last_body: u64,
}

impl Expiring {
    /// Takes a horizon that the shard has committed. What has expired never comes back.
    pub fn advance(&self, horizon: Horizon) {
        let mut state = self.0.lock();
        if horizon.position > state.committed.position {
            state.committed = horizon;
            state.in_grace.push_back((Instant::now(), horizon.position));
        }
    }

    /// Moves the horizon over an entry without a pack or refusals, if that is the next one. There is nothing in it to keep, and it
    /// would hold back the deletion of its segment.
    pub fn pass_over(&self, position: u64) {
        let committed = self.0.lock().committed;
        if position == committed.position + 1 {
            self.advance(Horizon { position, ..committed });
        }
    }

    /// Notes that this position or an earlier one may hold a body for another shard.
    pub fn may_hold_body(&self, position: u64) {
        self.0.lock().last_body = position;
    }

    fn deletable(&self, now: Instant, retention: Duration) -> u64 {
        let mut state = self.0.lock();
        let grace = READ_GRACE + if state.deletable < state.last_body { body_grace(retention) } else { Duration::ZERO };
        while let Some((_, position)) = state.in_grace.pop_front_if(|(since, _)| now - *since >= grace) {
            state.deletable = position;
        }
        state.deletable
    }
}

impl Replica {
    /// What the store nodes agree on, provided that a quorum of this group's voters is among those that were heard.
    pub fn agreement(&self) -> Result<Agreement, Unavailable> {
        let (poll, membership) = (self.context.poll_clocks(), self.log.membership_at(u64::MAX));
        let heard: Vec<u64> = poll.opinions.keys().map(|address| node_id(address)).collect();
        let mut configs = membership.get_joint_config().iter();
        let has_quorum = configs.all(|voters| 2 * heard.iter().filter(|id| voters.contains(id)).count() > voters.len());
        if !has_quorum || membership.voter_ids().next().is_none() {
            return Err(self.problem("has not heard the time from a quorum"));
        }
        Ok(self.context.act_on(&poll))
    }

    /// A command with the agreed date.
    pub fn command(&self, note: &Note, pack: Bytes) -> Result<Command, Unavailable> {
        self.command_at(note, pack, self.agreement()?.unix_us)
    }

    pub(super) fn command_at(&self, note: &Note, pack: Bytes, unix_us: u64) -> Result<Command, Unavailable> {
        let command = Command::in_version(self.context.view.cluster_version(), note, pack, unix_us);
        command.ok_or_else(|| self.problem("cannot store that until the cluster version is raised"))
    }

    pub fn horizon(&self) -> Horizon {
        let committed = self.expiring.0.lock().committed;
        Horizon { position: committed.position.max(self.log.purged().index().unwrap_or(0)), ..committed }
    }

    /// Takes a horizon that the shard has committed, as far as this replica's own committed entries reach. If the group is
    /// founded anew, the later positions are used again, by traces that have not expired.
    pub(super) fn follow_horizon(&self, horizon: Horizon) {
        let position = horizon.position.min(self.log.committed().index().unwrap_or(0));
        self.expiring.advance(Horizon { position, ..horizon });
    }

    /// A follower with a full disk takes no entries, and has to delete before it can. The leader's status tells it what
    /// is committed. `None` if there is no leader.
    fn follow_leaders_horizon(&self) -> Option<()> {
        let status = self.context.view.leader(self.group)?.fresh()?;
        let leader = status.replica(self.group)?;
        if leader.horizon.position > self.index.as_ref()?.moves.read().hiding(self.horizon()).position {
            self.shelving.note_followed(leader.applied.unwrap_or(0));
        }
        self.follow_horizon(leader.horizon);
        Some(())
    }

    /// A shard's base that stands for the segments that can go.
    pub(super) fn expired_base(&self) -> Base {
        self.shard_base(self.spent().min(self.applied()))
    }

    pub(super) fn shard_base(&self, last: Option<LogId>) -> Base {
        self.base_with(last, self.horizon())
    }

    pub(super) fn base_with(&self, last: Option<LogId>, horizon: Horizon) -> Base {
        let membership = last.map(|id| self.log.membership_at(id.index)).unwrap_or_default();
        let state = [crate::encode(&horizon), self.for_base(last.index().unwrap_or(0))].concat();
        Base { last, membership, state: state.into() }
    }

    /// Deletes a shard's expired segments while its disk is too full for Raft to run. If that leaves the shard without a
    /// leader, nothing can commit a horizon, so the replica finds the one that a leader would.
    pub(super) async fn shed_expired(self: &Arc<Self>) -> std::io::Result<()> {
        if self.index.is_none() {
            return Ok(());
        }
        if self.follow_leaders_horizon().is_none()
            && let Ok(agreement) = self.agreement()
            && let Some(horizon) = self.next_horizon(agreement).await
        {
            self.follow_horizon(horizon);
        }
        let (replica, base) = (self.clone(), self.expired_base());
        if base.last > self.log.base_last() { blocking(move || replica.log.shed(base)).await } else { Ok(()) }
    }

    /// The last entry of the segments that can go: a shard's expired ones, or the fleet's closed ones.
    ///
    /// Only the saved index remembers an expired trace once its segment has gone.
    pub(super) fn spent(&self) -> Option<LogId> {
        if self.index.is_none() {
            return self.log.last_closed(u64::MAX).filter(|_| self.is_worth_a_snapshot());
        }
        self.log.last_closed(self.last_deletable().min(self.saved_next.load(Relaxed).checked_sub(1)?))
    }

    /// In a storm the fleet's state is tens of megabytes, and its log fills several segments a second.
    fn is_worth_a_snapshot(&self) -> bool {
        let bytes = self.log.disk_bytes();
        bytes >= LOG_PER_SNAPSHOT * self.log.base().state.len() as u64
            || bytes >= self.context.disk().capacity / DISK_PER_FLEET_LOG
    }

    /// Whether a shard's segment could go, if the index were saved.
    pub(super) fn is_held_by_index(&self) -> bool {
        self.index.is_some() && self.log.last_closed(self.last_deletable()).next_index() > self.saved_next.load(Relaxed)
    }

    fn last_deletable(&self) -> u64 {
        self.expiring.deletable(Instant::now(), self.context.poll_clocks().agreement.retention).min(self.released())
    }

    /// Keeps a shard's expiry moving, for as long as the replica runs.
    pub(super) async fn expire<Never>(self: &Arc<Self>) -> Never {
        let mut examined = Instant::now();
        loop {
            beat::next(BEAT).await;
            if self.index.is_none() {
                continue;
            }
            self.note_service(self.follow_leaders_horizon().is_some());
            self.renew_lease();
            self.release_forwarded().await;
            self.propose_horizon(&mut examined).await.ok();
        }
    }

    /// As the leader, commits a new horizon if some entry has become old enough. `examined` is when it last looked.
    async fn propose_horizon(self: &Arc<Self>, examined: &mut Instant) -> Result<(), Unavailable> {
        // Followers ask too, so that every node sees each jump of the agreed time.
        let (agreement, leader) = (self.agreement()?, self.leadership()?);
        if examined.elapsed() < step(agreement.retention) {
            return Ok(());
        }
        *examined = Instant::now();
        let Ok(_marking) = self.shelving.marking.try_lock() else { return Ok(()) };
        let Some(horizon) = self.next_horizon(agreement).await else { return Ok(()) };
        self.commit_horizon(leader, horizon).await
    }

    pub(super) async fn commit_horizon(&self, leader: Leader, horizon: Horizon) -> Result<(), Unavailable> {
        // The entry has no date, so it never calls for another.
        let command = self.command_at(&Note::Expire(horizon), Bytes::new(), 0)?;
        let committing = tokio::time::timeout(COMMIT_PATIENCE, self.propose_as(leader, command));
        committing.await.map_err(|_| self.problem("has no quorum"))?.map(drop)
    }

    /// A later horizon, if some entry has become old enough.
    async fn next_horizon(self: &Arc<Self>, agreement: Agreement) -> Option<Horizon> {
        let Agreement { unix_us, expired_before_us, .. } = agreement;
        let (replica, after) = (self.clone(), self.horizon().position);
        let position = blocking(move || replica.log.last_older(after, expired_before_us, unix_us)).await?;
        let position = self.end_before_kept(position).await.ok()?;
        (position > after).then(|| horizon_at(position, agreement))
    }
}

pub(super) fn horizon_at(position: u64, Agreement { expired_before_us, retention, .. }: Agreement) -> Horizon {
    Horizon { position, forget_before_us: expired_before_us.saturating_sub(micros(retention.max(REMEMBER_EXPIRED))) }
}

#[test]
fn a_body_stays_on_disk_until_its_latest_possible_head_has_expired() {
    let (retention, expiring, before) = (Duration::from_secs(72 * 3600), Expiring::default(), Instant::now());
    let head_expires_after = max_body_age(retention) + LONGEST_STEP;
    expiring.may_hold_body(5);
    expiring.advance(Horizon { position: 7, ..Horizon::default() });
    assert_eq!(expiring.deletable(before + head_expires_after, retention), 0);
    assert_eq!(expiring.deletable(Instant::now() + head_expires_after + READ_GRACE, retention), 7);
    expiring.advance(Horizon { position: 9, ..Horizon::default() });
    assert_eq!(expiring.deletable(Instant::now() + READ_GRACE, retention), 9, "no body is left to wait for");
}
