//! What only a group's leader does: proposing, proving that it is current, and steering the membership.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use backtrail_model::Class;
use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use openraft::{BasicNode, ChangeMembers, Instant as _, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Replica;
use crate::delays::hears;
use crate::node::mandate::Mandate;
use crate::protocol::Lead;
use crate::raft::{Command, Leader, LogId, Note, node_id};
use crate::steering::{Health, Role, Seat, Step, exposure, next_step};
use crate::view::Commit;

/// A leader that no quorum has answered for this long takes no more work.
const QUORUM_SILENCE: Duration = Duration::from_secs(2);
/// The library refuses to change the membership of a leader that no quorum has answered for a little longer than this.
const LEASE: Duration = Duration::from_millis(600);
/// A replica is current if it has applied what its leader had this long ago.
const LAG: Duration = Duration::from_secs(1);
/// A node is gone once its address has refused connections for the first of these, or been silent for the second.
/// Silence gets longer because a node that was only cut off could still be part of a quorum when it is back.
const GONE_REFUSED: Duration = Duration::from_secs(2);
const GONE_SILENT: Duration = Duration::from_secs(30);
/// Barriers begin at least this far apart, which bounds the work that readers give Raft.
const BARRIER_GAP: Duration = Duration::from_millis(3);
const STEP_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Leading {
    /// The last barrier, and when it began.
    barrier: tokio::sync::Mutex<Option<(Instant, LogId)>>,
    /// The last position that readers may have seen: a follower has been told that it is committed, or this replica has begun to apply it.
    pub(super) announced: AtomicU64,
    /// What was applied at each recent tick.
    applied: Mutex<VecDeque<(Instant, Option<u64>)>>,
    /// The last tick at which this replica did not lead.
    followed: Mutex<Option<Instant>>,
}

impl Replica {
    /// This replica's term as leader, if it has applied every entry from earlier terms and has a quorum.
    pub fn leadership(&self) -> Result<Leader, Unavailable> {
        let leader = self.raft()?.as_leader().map_err(|_| self.problem("is not the leader"))?;
        let is_heard = leader.last_quorum_acked().is_some_and(|acked| acked.elapsed() < QUORUM_SILENCE)
            || leader.raft().voter_ids().eq([self.context.id]);
        let id = leader.to_committed_leader_id();
        let is_ready =
            is_heard && !self.must_stand_down() && self.applied().is_some_and(|applied| applied.leader_id == id);
        is_ready.then_some(id).ok_or_else(|| self.problem("has no quorum"))
    }

    /// The last entry that this replica has applied, if it leads.
    pub fn led_commit(&self) -> Option<Commit> {
        let LogId { leader_id, index } = self.leadership().ok().and(self.applied())?;
        let first_dated = self.reigns.lock().at(index)?.first_dated.filter(|dated| dated.position <= index);
        Some(Commit { term: leader_id.term, leader: leader_id.node_id, position: index, first_dated })
    }

    /// Returns once the note is applied here.
    pub async fn propose(&self, note: &Note) -> Result<(), Unavailable> {
        self.propose_as(self.leadership()?, self.command(note, Bytes::new())?).await.map(drop)
    }

    pub async fn propose_as(&self, leader: Leader, command: Command) -> Result<LogId, Unavailable> {
        let bytes = command.pack.len() as u64;
        if bytes > 0 && (self.context.expect_packs(bytes).is_full() || self.needs_full_voter()) {
            return Err(self.problem("has a full disk, or needs a follower that has one"));
        }
        self.propose_however_full(leader, command).await
    }

    pub(super) async fn propose_however_full(&self, leader: Leader, command: Command) -> Result<LogId, Unavailable> {
        let (responder, applied) = ProgressResponder::complete_only();
        let write = self.raft()?.write(command).with_leader(leader).responder(responder);
        self.while_open(write.into_future()).await?.map_err(|error| self.problem(error))?;
        applied
            .await
            .ok()
            .and_then(Result::ok)
            .map(|done| done.log_id)
            .ok_or_else(|| self.problem("is no longer the leader"))
    }

    /// Returns once this replica, as the leader, has applied all that it has acknowledged or announced.
    pub async fn mandate(&self) -> Result<Mandate, Unavailable> {
        let leader = self.leadership()?;
        self.wait_until_applied(self.leading.announced.load(Relaxed)).await;
        Ok(Mandate { group: self.group, leader, voters: self.log.membership_at(u64::MAX).get_joint_config().clone() })
    }

    /// Returns once this replica has applied everything committed before the call. A quorum confirms that it still
    /// leads, so no clock is trusted, and callers that arrive together share one confirmation.
    pub async fn barrier(&self) -> Result<LogId, Unavailable> {
        let arrived = Instant::now();
        let mut last = self.leading.barrier.lock().await;
        if let Some((_, id)) = last.filter(|(began, _)| *began > arrived) {
            return Ok(id);
        }
        self.leadership()?;
        if let Some(pause) = last.and_then(|(began, _)| BARRIER_GAP.checked_sub(began.elapsed())) {
            tokio::time::sleep(pause).await;
        }
        let began = Instant::now();
        let confirming = async {
            let mandate = self.mandate().await.ok()?;
            let id = self.applied().filter(|id| id.leader_id == mandate.leader)?;
            self.context.confirm(&mandate, &[self.context.votes()], QUORUM_SILENCE).await.then_some(id)
        };
        let confirmed = self.while_open(timeout(QUORUM_SILENCE, Box::pin(confirming))).await?;
        let id = confirmed.ok().flatten().ok_or_else(|| self.problem("has no quorum"))?;
        *last = Some((began, id));
        Ok(id)
    }

    /// The lowest class for which a majority of the voters have room for so many bytes. A silent voter counts as having
    /// room until it loses its vote, so that a short silence delays traces and refuses none.
    pub(super) fn admits(&self, bytes: u64) -> Option<Class> {
        let (context, membership) = (&self.context, self.log.membership_at(u64::MAX));
        let admits = |id: &u64| match membership.get_node(id) {
            Some(_) if *id == context.id => context.disk().admits_packs(bytes),
            node => context
                .view
                .peer(&node?.addr)
                .fresh()
                .map_or(Some(Class::Slow), |status| status.disk.admits_packs(bytes)),
        };
        let has_room = |voters: &BTreeSet<u64>, class| {
            2 * voters.iter().filter_map(admits).filter(|lowest| *lowest <= class).count() > voters.len()
        };
        Class::ALL.into_iter().find(|&class| membership.get_joint_config().iter().all(|voters| has_room(voters, class)))
    }

    pub(super) fn lead(&self) -> Option<Lead> {
        self.leadership().ok()?;
        let seats = self.seats();
        let is_current = |seat: &&Seat| seat.role.is_some() && seat.health >= Health::Current;
        let is_placed = |seat: &Seat| seat.rank.is_some() && seat.role == Some(Role::Voter) && is_current(&seat);
        let is_committed = *self.log.membership_at(u64::MAX).log_id() <= self.applied();
        let is_settled = is_committed && seats.values().all(is_placed);
        let current = seats.values().filter(is_current).map(|seat| seat.id).collect();
        let exposure = exposure(seats.values().filter(|seat| seat.role == Some(Role::Voter)));
        Some(Lead { current, exposure, admits: self.admits(0), is_settled })
    }

    /// By address.
    fn seats(&self) -> BTreeMap<String, Seat> {
        let membership = self.log.membership_at(u64::MAX);
        let layout = self.context.view.layout();
        let places = layout.as_ref().map(|layout| layout.succession(self.group)).unwrap_or_default();
        let lately = self.leading.applied.lock().front().map_or(self.applied().index(), |(_, applied)| *applied);
        let seat = |address: &String| {
            let (id, rank) = (node_id(address), places.iter().position(|place| place == address));
            let role = if membership.voter_ids().any(|voter| voter == id) { Role::Voter } else { Role::Learner };
            let health = if id == self.context.id { Health::Steady } else { self.health(address, lately) };
            let peer = self.context.view.peer(address);
            let (is_full, is_slow) = (peer.fresh().is_some_and(|status| status.disk.is_full()), peer.is_slow());
            let zone = layout.as_ref().and_then(|layout| layout.zones.get(address).cloned());
            let role = membership.get_node(&id).map(|_| role);
            (address.clone(), Seat { id, zone, rank, role, health, is_full, is_slow })
        };
        membership.nodes().map(|(_, node)| &node.addr).chain(&places).map(seat).collect()
    }

    /// A voter that is about to stop could not come back while a silent one has its vote.
    fn has_parting_voter(&self) -> bool {
        let membership = self.log.membership_at(u64::MAX);
        let mut voters = membership.voter_ids().filter_map(|id| membership.get_node(&id));
        voters.any(|node| self.context.view.peer(&node.addr).fresh().is_some_and(|status| status.is_parting))
    }

    /// Whether the node answers the polls of another voter. Those two can then go on without this leader, whose own link may
    /// be the one at fault.
    fn is_heard_by_voter(&self, address: &str) -> bool {
        let (membership, id) = (self.log.membership_at(u64::MAX), node_id(address));
        let others = membership.voter_ids().filter(|voter| *voter != self.context.id);
        let mut statuses =
            others.filter_map(|voter| self.context.view.peer(&membership.get_node(&voter)?.addr).fresh());
        statuses.any(|status| hears(&status.delays, id))
    }

    fn health(&self, address: &str, lately: Option<u64>) -> Health {
        let peer = self.context.view.peer(address);
        let seen = peer.seen();
        let is_refused = seen.refused.is_some_and(|since| since.elapsed() > GONE_REFUSED);
        let is_silent = seen.fresh().is_none() && seen.asked.elapsed() > GONE_REFUSED;
        let is_unreached = is_refused || seen.asked.elapsed() > GONE_SILENT || (is_silent && self.has_parting_voter());
        if (is_silent || is_refused) && self.context.abandoned().contains(&node_id(address)) {
            return Health::Gone;
        } else if is_unreached {
            return if self.is_heard_by_voter(address) { Health::Behind } else { Health::Gone };
        }
        let status = seen.fresh().filter(|status| !status.is_stopping);
        let health = match status.and_then(|status| status.replica(self.group)) {
            Some(replica) if !replica.is_running => Health::Silent,
            Some(replica) if replica.applied < lately => Health::Behind,
            // A leader that has just fallen silent still has a status that counts, and must not be given the lead back.
            Some(_) if peer.is_avoided() || peer.is_late() => Health::Current,
            Some(_) => Health::Steady,
            None => Health::Silent,
        };
        let cannot_catch_up = health < Health::Current && status.is_some_and(|status| status.disk.is_full());
        if cannot_catch_up { Health::Gone } else { health }
    }

    /// Frees the memory of entries that are applied and, if this replica leads, that every live follower has.
    pub(super) fn release_entries(&self) {
        let followers = self.raft.get().and_then(|raft| {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            let is_live = |id: &u64| {
                let node = metrics.membership_config.membership().get_node(id);
                node.is_some_and(|node| self.context.view.peer(&node.addr).fresh().is_some())
            };
            let others = metrics.replication.as_ref()?.iter().filter(|(id, _)| **id != self.context.id && is_live(id));
            Some(others.map(|(_, matched)| matched.next_index()).collect::<Vec<_>>())
        });
        self.log.release(&followers.unwrap_or_default());
    }

    /// If this replica leads, each follower's address and how many entries it has yet to acknowledge.
    pub fn follower_lags(&self) -> Option<Vec<(String, u64)>> {
        let metrics = self.raft.get()?.metrics();
        let (metrics, next) = (metrics.borrow_watched(), self.log.last().next_index());
        let others = metrics.replication.as_ref()?.iter().filter(|(id, _)| **id != self.context.id);
        let address = |id| Some(metrics.membership_config.membership().get_node(id)?.addr.clone());
        Some(others.filter_map(|(id, had)| Some((address(id)?, next.saturating_sub(had.next_index())))).collect())
    }

    /// If this replica leads, for how long it has waited for each other voter to acknowledge an entry.
    pub fn replication_delays(&self) -> Option<Vec<(u64, Duration)>> {
        let metrics = self.raft.get()?.metrics();
        let (metrics, led_for) = (metrics.borrow_watched(), self.leading.followed.lock().as_ref()?.elapsed());
        let (matched, voters) = (metrics.replication.as_ref()?, metrics.membership_config.voter_ids());
        let delay = |id| Some((id, self.log.age(matched.get(&id)?.as_ref()?.index + 1).min(led_for)));
        Some(voters.filter(|id| *id != self.context.id).filter_map(delay).collect())
    }

    pub(super) fn sample_progress(&self, is_leader: bool) {
        if !is_leader {
            *self.leading.followed.lock() = Some(Instant::now());
        }
        let mut applied = self.leading.applied.lock();
        applied.retain(|(at, _)| at.elapsed() < LAG);
        applied.push_back((Instant::now(), self.applied().index()));
    }

    /// Takes one step toward the layout, if this replica leads and there is one to take.
    pub(super) async fn steer(&self) -> Option<()> {
        self.leadership().ok()?;
        self.date_loss().await.ok()?;
        if self.context.stopping.is_cancelled() {
            return self.resign().await;
        }
        let (raft, seats, membership) = (self.raft().ok()?, self.seats(), self.log.membership_at(u64::MAX));
        // The library would refuse a step, and log that as an error.
        let is_heard = raft.as_leader().ok()?.last_quorum_acked().is_some_and(|acked| acked.elapsed() < LEASE);
        if *membership.log_id() > self.applied() || !(is_heard || membership.voter_ids().count() == 1) {
            return None;
        }
        let step = match &membership.get_joint_config()[..] {
            [_, interrupted] => Step::SetVoters(interrupted.clone()),
            _ => next_step(self.context.id, &seats.values().cloned().collect::<Vec<_>>())?,
        };
        let named = |ids: &BTreeSet<u64>| -> Vec<&String> {
            seats.iter().filter(|(_, seat)| ids.contains(&seat.id)).map(|(address, _)| address).collect()
        };
        let (what, nodes, change) = match step {
            Step::HandOver(heir) => {
                // A node that has just resigned in order to stop, and may be starting again, looked steady at the last poll.
                let status = self.context.view.peer(named(&[heir].into()).first()?).next_status().await?;
                (!status.is_parting && status.replica(self.group)?.is_running).then_some(())?;
                raft.trigger().transfer_leader(heir).await.ok()?;
                tokio::time::sleep(STEP_PATIENCE).await;
                return Some(());
            }
            Step::AddLearner(id) => {
                let nodes = named(&[id].into());
                let change = ChangeMembers::AddNodes([(id, BasicNode::new(nodes.first()?))].into());
                ("added a replica", nodes, change)
            }
            Step::RemoveLearner(id) => {
                ("dropped a replica", named(&[id].into()), ChangeMembers::RemoveNodes([id].into()))
            }
            Step::SetVoters(ids) => ("changed the voters", named(&ids), ChangeMembers::ReplaceAllVoters(ids)),
        };
        timeout(STEP_PATIENCE, raft.change_membership(change, true)).await.ok()?.ok()?;
        tracing::info!(group = self.group, ?nodes, "{what}");
        Some(())
    }

    /// Gives the lead to another current voter, if there is one, and waits until it has gone.
    pub async fn resign(&self) -> Option<()> {
        self.leadership().ok()?;
        let heirs = self.seats().into_values().filter(|seat| seat.id != self.context.id);
        let heirs = heirs.filter(|seat| seat.role == Some(Role::Voter) && seat.health >= Health::Current);
        let (heir, raft) =
            (heirs.min_by_key(|seat| (seat.is_full, seat.is_slow, seat.rank.is_none(), seat.rank))?, self.raft().ok()?);
        raft.trigger().transfer_leader(heir.id).await.ok()?;
        raft.wait(Some(STEP_PATIENCE)).current_leader(heir.id, "handing over").await.ok().map(drop)
    }
}
