//! How a replica comes to take part in its group, by the rule in [`crate::handshake`], and when it has to do so again.
//!
//! A group begins a new [`Generation`] wherever another history of it may exist, with committed entries that Raft cannot
//! undo. A replica takes part in only the generation that it joined, and before it joins a later one it checks that it
//! has committed nothing that the group went on without.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use backtrail_node::throttled;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Replica;
use super::repair::Copy;
use crate::beat::BEAT;
use crate::blocking;
use crate::disk::log::Log;
use crate::generation::{Generation, Rejoin, Start};
use crate::handshake::{Finding, Testimony};
use crate::membership::Handshake;
use crate::protocol::{Inner, Request, Status};
use crate::raft::{Command, LogId, Membership, Vote, generation_of, log_id, node_id, refounding_entries};
use crate::rpc::Message;
use crate::view::Peer;

/// Coordinators have this long to tell a sole voter that the cluster has grown, and a group's first voter what it had committed.
const HEARSAY_PATIENCE: Duration = Duration::from_secs(1);
/// A handshake that takes longer gives way to a receipt.
const RESUME_AFTER: Duration = Duration::from_millis(500);
/// No status counts for this long.
const OLDEST_TESTIMONY: Duration = Duration::from_secs(2);
const CHECK_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Joined {
    pub(super) generation: Mutex<Generation>,
    /// In this generation the replica has been the only voter, and the only one that the layout asked for.
    was_alone: AtomicBool,
    /// As the leader, it has learned of a [rollback](super::rollback) that the log does not note.
    pub(super) is_rolled_back: AtomicBool,
}

impl Replica {
    /// By the statuses asked for since `opened`.
    pub(super) fn finding(&self, opened: Instant) -> Finding {
        let (view, mut heard) = (&self.context.view, BTreeMap::new());
        let is_pending = |peer: &Arc<Peer>| {
            let seen = peer.seen();
            if seen.fresh().is_some() { seen.asked < opened } else { !seen.was_tried }
        };
        if view.peers().iter().any(is_pending) {
            return Finding::Waiting(Vec::new());
        }
        for (peer, status) in view.live() {
            let replica = status.replica(self.group).filter(|_| peer.seen().asked >= opened);
            heard.extend(replica.and_then(Testimony::of).map(|testimony| (node_id(&status.address), testimony)));
        }
        heard.insert(self.context.id, self.log.testimony());
        // The peers are listed again, to include those that the statuses above have named.
        let polled = view.peers().into_iter().filter(|peer| view.is_awaited(peer)).map(|peer| peer.advertised());
        let context = &*self.context;
        let (is_given_up, committed) = (context.is_given_up(self.group), self.commit_to_account_for(opened, &heard));
        let handshake = Handshake { heard: &heard, polled: polled.collect(), is_given_up, committed };
        let finding = context.with_member(|member, layout| member.finding(layout, context, handshake));
        match finding.unwrap_or(Finding::Waiting(Vec::new())) {
            ref finding @ Finding::Join { ref membership, .. }
                if !self.is_running() && !self.has_running_voter(membership) =>
            {
                let unheard = context.with_member(|member, layout| member.unheard_by_copy(layout, context, &heard));
                unheard.filter(|unheard| !unheard.is_empty()).map_or(finding.clone(), Finding::Waiting)
            }
            finding => finding,
        }
    }

    /// A commit that one of the logs must have, or else the group has lost entries. They were `heard` since `opened`.
    fn commit_to_account_for(&self, opened: Instant, heard: &BTreeMap<u64, Testimony>) -> Option<LogId> {
        let (commit, learned) = self.context.seen_commit(self.group)?;
        let runs =
            |status: &Status| status.replica(self.group).is_some_and(|it| it.is_running && it.last_term.is_some());
        let is_at_rest = !self.is_running() && !self.context.view.live().iter().any(|(_, status)| runs(status));
        // A group that runs can commit after it has testified, and does not answer for a history that it has not joined.
        let is_earlier = learned < opened || learned.elapsed() > OLDEST_TESTIMONY;
        let voted = heard.values().filter_map(|one| one.vote).map(|vote| Generation::of(vote.leader_id.term)).max();
        (is_at_rest || (is_earlier && Some(generation_of(Some(commit))) <= voted)).then_some(commit)
    }

    /// This replica backs no candidate whose log ends before this. A voter that has forgotten a commit might elect one.
    pub(super) fn least_backed(&self) -> Option<LogId> {
        let (seen, joined) =
            (self.context.seen_commit(self.group).map(|(commit, _)| commit), *self.joined.generation.lock());
        seen.filter(|_| generation_of(seen) == joined).max(*self.floor.lock())
    }

    /// Whether another voter has joined the group already.
    fn has_running_voter(&self, membership: &Membership) -> bool {
        self.context.view.live().iter().any(|(_, status)| {
            let is_voter = membership.voter_ids().any(|voter| voter == node_id(&status.address));
            let is_other = status.address != self.context.address;
            is_voter && is_other && status.replica(self.group).is_some_and(|it| it.is_running)
        })
    }

    pub(super) async fn hear(self: &Arc<Self>, opened: Instant) -> io::Result<()> {
        let (context, began) = (&self.context, Instant::now());
        let (mut since, mut is_second_round) = (opened, false);
        loop {
            // A coordinator that calls only after this may have come too late for the finding.
            let was_called = context.with_member(|member, _| member.was_called()) == Some(true);
            let finding = self.finding(since);
            let is_overdue = matches!(finding, Finding::Waiting(_)) && began.elapsed() > RESUME_AFTER;
            if is_overdue && let Some(receipt) = self.honoured_receipt(opened) {
                return self.resume(receipt).await;
            }
            match finding {
                Finding::Join { ref membership, .. } if self.awaits_hearsay(membership, was_called) => {
                    sleep(BEAT / 8).await
                }
                Finding::Join { vote, floor, membership } => match self.check_descent().await {
                    Some(latest) if self.join(latest, vote, floor, membership).await? => return Ok(()),
                    _ => sleep(BEAT).await,
                },
                // Statuses from different moments can look like lost entries, so all are asked for again.
                Finding::Refound { .. } if !is_second_round => (since, is_second_round) = (Instant::now(), true),
                Finding::Refound { term } => {
                    let era = Generation::of(term).dated(self.layout_generation(), context.now_us() / 1_000_000);
                    if self.refound(era.first_term()).await? {
                        return Ok(());
                    }
                }
                Finding::Waiting(_) if began.elapsed() < Duration::from_secs(3) => {
                    context.view.hurry();
                    sleep(BEAT / 8).await;
                }
                Finding::Waiting(nodes) => {
                    if !nodes.is_empty() {
                        let advice = "if one is gone for good, run `backtrail stores abandon ADDRESS`, \
                                      or take it out of --peers if it never joined or was abandoned before";
                        throttled!(warn, ?nodes, "replicas must hear from these nodes before they vote; {advice}");
                    } else if context.places(self.group).contains(&context.address) && !context.has_log(self.group) {
                        let advice = "mount its disks, or if they are lost, stop this node and `abandon` it";
                        throttled!(warn, group = self.group, "no node has a log of this group: {advice}");
                    }
                    sleep(BEAT).await;
                }
            }
        }
    }

    fn awaits_hearsay(&self, membership: &Membership, was_called: bool) -> bool {
        let has_run = self.log.last().index() > Some(0);
        let is_first = !was_called && !self.has_running_voter(membership);
        let is_in_doubt = is_first || membership.voter_ids().eq([self.context.id]);
        has_run && is_in_doubt && self.context.started.elapsed() < HEARSAY_PATIENCE
    }

    /// The live node whose log ends latest, and that log's generation.
    pub(super) fn best_log(&self) -> Option<(Generation, Arc<Peer>)> {
        let logs = self.context.view.live().into_iter();
        let logs = logs.filter_map(|(peer, status)| Some((Testimony::of(status.replica(self.group)?)?.last, peer)));
        logs.max_by_key(|(last, _)| *last).map(|(last, peer)| (generation_of(last), peer))
    }

    /// The group's latest generation, once it is certain that it has all that this replica has committed.
    async fn check_descent(self: &Arc<Self>) -> Option<Generation> {
        let (own, committed) = (generation_of(self.log.last()), self.log.committed());
        let Some((latest, peer)) = self.best_log() else { return Some(own) };
        if let Some(committed) = committed.filter(|_| latest > generation_of(committed)) {
            let request = Message::new(&Request::from(Inner::Holds(self.group, committed, latest)), []);
            let is_held = peer.control.call::<bool>(request, CHECK_PATIENCE).await.ok()?.0;
            if !is_held || (self.is_sole_voter() && self.has_reused_id(&peer).await?) {
                self.context.report_fork(self.context.view.name(self.group));
                return None;
            }
        }
        Some(latest.max(own))
    }

    /// Whether the peer has another entry under the ID of this sole voter's last one with a date. A lone node that was rolled
    /// back leads a term again, so only the dates tell its two histories apart.
    async fn has_reused_id(self: &Arc<Self>, peer: &Peer) -> Option<bool> {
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

    /// Whether this log, which must have reached `generation`, has the entry or has deleted its position.
    pub fn holds(&self, id: LogId, generation: Generation) -> Result<bool, Unavailable> {
        if generation_of(self.log.last()) < generation {
            return Err(self.problem("is behind"));
        }
        Ok(self.log.log_id(id.index).map_or(Some(id.index) < self.log.purged().index(), |own| own == id))
    }

    /// Returns false if it has to be tried again.
    async fn join(
        self: &Arc<Self>,
        latest: Generation,
        vote: Option<Vote>,
        floor: Option<LogId>,
        membership: Membership,
    ) -> io::Result<bool> {
        let context = &self.context;
        let rejoin = Rejoin {
            latest,
            voted: vote.map(|vote| Generation::of(vote.leader_id.term)).unwrap_or_default(),
            is_sole_voter: membership.voter_ids().eq([context.id]),
            is_placed_alone: self.is_placed_alone(),
            is_first_voter: membership.voter_ids().any(|id| id == context.id) && !self.has_running_voter(&membership),
            is_copy: context.is_restored(),
            may_have_lost: context.with_member(|member, _| member.may_have_lost(self.group)).unwrap_or_default(),
            rolled_back_from: context.rollbacks.lock().remove(&self.group),
            layout: self.layout_generation(),
            now_s: context.now_us() / 1_000_000,
        };
        let (generation, vote) = match rejoin.start() {
            Start::Refound(era) => return self.refound(era.first_term()).await,
            Start::Begin(generation) => (generation, Some(Vote::new(generation.first_term(), context.id))),
            Start::NoteLoss(generation) => (generation, Some(Vote::new(generation.first_term() - 1, context.id))),
            Start::Follow(generation) => (generation, vote),
        };
        self.joined.was_alone.store(rejoin.is_sole_voter && rejoin.is_placed_alone, Relaxed);
        *self.joined.generation.lock() = generation;
        let replica = self.clone();
        blocking(move || replica.log.remember(membership)).await?;
        *self.floor.lock() = floor;
        match vote.filter(|vote| self.log.vote() != Some(*vote)) {
            Some(vote) => self.log.save_vote(vote).await.map(|()| true),
            None => Ok(true),
        }
    }

    fn layout_generation(&self) -> Generation {
        self.context.view.layout().map(|layout| Generation::of(layout.version)).unwrap_or_default()
    }

    /// The latest that a coordinator has seen. A history that is founded anew must outrank it, or no such coordinator follows.
    fn witnessed_generation(&self) -> Generation {
        let of_layout = self.context.with_member(|member, _| Generation::of(member.rumoured_version()));
        generation_of(self.context.seen_commit(self.group).map(|(commit, _)| commit)).max(of_layout.unwrap_or_default())
    }

    /// Writes the only entries that an era's first term ever has. Returns false, and changes nothing, while the bucket is away.
    async fn refound(self: &Arc<Self>, term: u64) -> io::Result<bool> {
        let (context, resumption) = (&self.context, self.resumption().await);
        let Ok(resumption) = resumption.inspect_err(|error| {
            let advice = "if the bucket is lost for good, start this node without --bucket";
            throttled!(warn, shard = self.group, %error, "a shard goes on once it has read its record in the bucket; {advice}");
        }) else {
            sleep(BEAT * 4).await;
            return Ok(false);
        };
        let published = generation_of(resumption.as_ref().and_then(|it| it.base.last));
        let term = term.max(self.witnessed_generation().max(published).next_start(0).first_term());
        tracing::warn!(
            group = self.group,
            "nodes that may hold later entries are gone; the group goes on from this replica"
        );
        *self.joined.generation.lock() = Generation::of(term);
        self.log.save_vote(Vote::new(term, context.id)).await?;
        if let Some(resumption) = resumption {
            self.resume_from(resumption, term).await?;
        }
        let (nodes, is_fleet) = (std::slice::from_ref(&context.address), self.index.is_none());
        let next = self.log.last().next_index();
        self.log.append(refounding_entries(log_id(term, context.id, next), nodes, is_fleet, context.now_us()), || {});
        self.log.flush().await.map(|()| true)
    }

    /// In order, the positions at which the group was founded anew, unless traces that it lost then would have expired by now.
    pub(super) fn refoundings(&self) -> Vec<u64> {
        let foundings = self.log.leaders().into_iter().filter(|id| Generation::is_refounding(id.leader_id.term));
        let moved = self.moved_refoundings().into_keys();
        let in_log = foundings.map(|id| id.index).filter(|&position| position >= self.horizon().position);
        std::collections::BTreeSet::from_iter(moved.chain(in_log)).into_iter().collect()
    }

    fn is_placed_alone(&self) -> bool {
        self.context.places(self.group).iter().all(|node| *node == self.context.address)
    }

    pub fn is_sole_voter(&self) -> bool {
        self.log.membership_at(u64::MAX).voter_ids().eq([self.context.id])
    }

    /// Whether it is the only voter by its log, and does not lead.
    pub fn is_stalled_alone(&self) -> bool {
        self.is_sole_voter() && self.leadership().is_err()
    }

    /// Whether a sole voter has learned of company. It must not lead until it has heard the others and begun a generation.
    fn has_company(&self) -> bool {
        self.joined.was_alone.load(Relaxed) && !(self.is_placed_alone() && self.context.rumoured().is_empty())
    }

    pub(super) fn must_stand_down(&self) -> bool {
        self.joined.is_rolled_back.load(Relaxed) || self.has_company() || self.is_rewound()
    }

    /// Whether this running replica has to close, and hear the others again. It is called at each beat.
    pub(super) fn must_rejoin(&self) -> bool {
        if self.is_placed_alone() && self.is_sole_voter() {
            self.joined.was_alone.store(true, Relaxed);
        }
        self.must_stand_down() || self.best_log().is_some_and(|(latest, _)| latest > *self.joined.generation.lock())
    }

    /// Refuses the entries of a leader in a generation that this replica has not joined.
    pub(super) fn check_generation(&self, leader: &Vote) -> Result<(), Unavailable> {
        let is_joined = Generation::of(leader.leader_id.term) <= *self.joined.generation.lock();
        is_joined.then_some(()).ok_or_else(|| self.problem("has yet to join the group's new generation"))
    }
}
