//! Who belongs to the cluster: founding it, taking nodes in, and giving them up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use backtrail_node::throttled;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Context;
use super::folder::{self, Owner};
use super::restoring::Restoring;
use crate::beat::{self, BEAT};
use crate::cluster_id::ClusterId;
use crate::delays::hears;
use crate::generation::Generation;
use crate::layout::{Layout, REPLICAS, Standing};
use crate::membership::{Contact, Hearsay, Member, Peers, Saved};
use crate::raft::{Group, LogId, Note, log_id, node_id};
use crate::replica::Replica;
use crate::zones::Zones;
use crate::{blocking, unavailable};

/// After an outage every node has long been silent, and they come back one by one. So the fleet's leader gives none up
/// until it has led for this long without a break.
pub(super) const RECOVERY: Duration = Duration::from_secs(5);
/// How long a node that is told to stop waits for silent nodes to lose their votes.
const PARTING_PATIENCE: Duration = Duration::from_secs(4);

/// What a node knows of the members beyond the layout.
#[derive(Default)]
pub struct Members {
    pub member: Mutex<Member>,
    /// The version of the layout that is on this node's disk.
    pub saved_version: AtomicU64,
    /// What this process last saved. It is held while the layout is saved.
    saved: Arc<tokio::sync::Mutex<Option<Owner>>>,
    /// The groups of which no live node has had a log since one of their nodes was abandoned. Only these may be founded
    /// again empty.
    pub given_up: Mutex<BTreeSet<Group>>,
    pub restoring: Restoring,
    /// See [`crate::protocol::Status::latest_restore`].
    pub latest_restore: AtomicU32,
}

impl Peers for Context {
    fn named(&self) -> Vec<(String, Contact)> {
        self.view.seeds().map(|seed| (seed.advertised(), seed.contact())).collect()
    }

    fn contact(&self, address: &str) -> Contact {
        self.view.peer(address).contact()
    }

    fn has_coordinator(&self) -> bool {
        self.notes.coordinator_count() > 0
    }
}

impl Context {
    /// Puts a question or an event to the state machine. `None` while the node is in no cluster.
    pub fn with_member<T>(&self, act: impl FnOnce(&mut Member, &Layout) -> T) -> Option<T> {
        self.view.layout().map(|layout| act(&mut self.members.member.lock(), &layout))
    }

    /// The nodes that nobody waits for.
    pub fn abandoned(&self) -> BTreeSet<u64> {
        self.with_member(|member, layout| member.abandoned(layout, self)).unwrap_or_default()
    }

    pub fn rumoured(&self) -> Vec<String> {
        self.with_member(|member, layout| member.rumoured(layout, self)).unwrap_or_default()
    }

    pub fn may_have_grown(&self) -> bool {
        self.with_member(|member, layout| member.may_have_grown(layout, self)).unwrap_or_default()
    }

    /// Takes what the folder says, if it has been in a cluster. `peers` are the addresses in the settings.
    pub(super) fn recall(&self, owner: Option<Owner>, peers: &[String]) {
        let Some(Owner { joined, layout, declared, sightings, may_have_lost, is_copy, .. }) = owner else {
            *self.members.member.lock() = Member::with_empty_folder(&self.address);
            return;
        };
        let saved = Saved { joined, declared, may_have_lost, is_copy };
        *self.members.member.lock() = Member::with_folder(&self.address, saved, &layout, peers);
        *self.view.sightings.lock() = sightings;
        self.view.offer(&layout);
    }

    /// The last entry that this node or a coordinator saw the group commit, and when this node learned of it.
    pub fn seen_commit(&self, group: Group) -> Option<(LogId, Instant)> {
        let (commit, learned) = self.view.commits.lock().of(group)?;
        Some((log_id(commit.term, commit.leader, commit.position), learned))
    }

    pub(super) fn take_hearsay(&self, hearsay: Hearsay) {
        // A store that was made anew passes for the former one until it has a name.
        let own = self.view.layout().map(|layout| layout.cluster).filter(|own| own.is_named());
        let is_own =
            |(cluster, _): &&(ClusterId, _)| cluster.is_named() && own.is_some_and(|own| own.matches(*cluster));
        for &(group, commit) in hearsay.commits.iter().filter(is_own).flat_map(|(_, commits)| commits) {
            self.view.commits.lock().learn(group, commit, Instant::now());
        }
        self.with_member(|member, layout| member.take_hearsay(layout, hearsay));
        self.rumoured().iter().for_each(|address| self.view.meet(address));
    }

    pub(super) async fn abandon(&self, address: String, running: &[String]) -> Result<(), Unavailable> {
        if self.view.live().iter().any(|(_, status)| status.address == address) {
            return Err(unavailable(format!("{address} still answers {}", self.name)));
        }
        tracing::warn!(node = address, "an operator has abandoned a store node");
        let layout = self.layout()?;
        let held: Vec<Group> =
            (0..=layout.fleet_group()).filter(|&it| self.gives_up(&layout, it, &address, running)).collect();
        self.members.given_up.lock().extend(held);
        let is_stalled = |&group: &Group| self.replica(group).ok().is_none_or(|replica| replica.is_stalled_alone());
        let stalled: Vec<_> = (0..=layout.fleet_group()).filter(is_stalled).collect();
        self.members.member.lock().abandon(&layout, self, address, &stalled);
        // A full disk must not keep an operator from ending a stall.
        self.save_layout().await.ok();
        Ok(())
    }

    /// Whether abandoning this node gives up a group that has no log. While some of the group's nodes run, their disks
    /// may only be unmounted. It then takes a node that ran without its own, and that the operator has stopped for this.
    fn gives_up(&self, layout: &Layout, group: Group, address: &String, running: &[String]) -> bool {
        let (nodes, last) = (&layout.places[group as usize], self.view.peer(address).seen().status);
        let ran_empty = last.is_some_and(|it| it.replica(group).is_some_and(|replica| replica.last_term.is_none()));
        // One node's word gives the group up, and this one may not have heard a node that answers the operator.
        let are_all_down = nodes.iter().all(|node| !running.contains(node) && self.view.peer(node).fresh().is_none());
        nodes.contains(address) && !self.has_log(group) && (ran_empty || are_all_down)
    }

    /// Whether some live node has a log of the group.
    pub fn has_log(&self, group: Group) -> bool {
        self.view.live().iter().any(|(_, status)| status.replica(group).is_some_and(|it| it.last_term.is_some()))
    }

    pub fn is_given_up(&self, group: Group) -> bool {
        self.members.given_up.lock().contains(&group)
    }

    fn share_declared(&self, layout: &Layout) {
        let live = self.view.live();
        let live: Vec<_> = live.iter().map(|(_, status)| (&status.address, &status.declared[..])).collect();
        self.members.member.lock().share_declared(layout, &live);
    }

    /// A node may be told of an abandon only after the layout has taken the abandoned node's places away.
    fn share_given_up(&self) {
        let (live, mut given_up) = (self.view.live(), self.members.given_up.lock());
        given_up.extend(live.iter().flat_map(|(_, status)| &status.given_up));
        given_up.retain(|&group| !self.has_log(group));
    }

    fn end_doubts(&self, layout: &Layout) {
        let is_running = |group| self.replica(group).is_ok_and(|replica| replica.is_running());
        let is_led = |group| is_running(group) && self.view.leader(group).is_some();
        let are_groups_led = (0..=layout.fleet_group()).all(is_led);
        self.members.member.lock().end_doubts(layout, self, are_groups_led);
    }

    /// Returns why this node must stop, as soon as it must.
    pub(super) async fn until_expelled(&self) -> String {
        loop {
            if let Some(reason) = self.reason_to_stop() {
                return reason;
            }
            tokio::select! {
                reason = self.until_forked() => return reason,
                too_new = self.view.until_too_old() => return too_new.to_string(),
                () = sleep(BEAT / 4) => {}
            }
        }
    }

    fn reason_to_stop(&self) -> Option<String> {
        let (at_own_address, dir) = (self.view.peer(&self.address).seen(), self.data_dir.display());
        if at_own_address.status.or(at_own_address.foreign).is_some_and(|status| status.process != self.view.process) {
            return Some(format!("another store node answers at {}: give each its own --advertise", self.address));
        }
        let layout = self.view.layout()?;
        if self.view.is_replaced() {
            return Some(self.describe_fork("a history"));
        }
        if self.members.member.lock().is_shut_out(&layout) {
            return Some(format!(
                "an operator has removed or abandoned this node, and {dir} is from before that: empty it to join again"
            ));
        }
        (self.view.is_given_up(&layout) || self.is_left_over(&layout)).then(|| self.describe_fork("a history"))
    }

    /// Whether this node started with logs, and most members say that the cluster has never heard of it.
    fn is_left_over(&self, layout: &Layout) -> bool {
        let agrees = |node: &&String| {
            self.view.peer(node).fresh().is_some_and(|it| it.layout_version == layout.version && it.has_counted_bytes())
        };
        self.view.is_stranger(layout, &self.address)
            && 2 * layout.active().filter(agrees).count() > layout.active().count()
            && self.replicas().iter().any(|replica| replica.log.committed_at_start().is_some())
    }

    /// Has the node stop, because one of its replicas holds entries that its group went on without.
    pub fn report_fork(&self, group: String) {
        self.fork.send_replace(Some(group));
    }

    async fn until_forked(&self) -> String {
        self.fork.subscribe().wait_for(Option::is_some).await.ok();
        self.describe_fork(&self.fork.borrow().clone().unwrap_or_default())
    }

    fn describe_fork(&self, group: &str) -> String {
        let dir = self.data_dir.display();
        format!(
            "{dir} holds entries of {group} that the cluster went on without, as after an abandon or a \
             restore: move it away, and start this node with an empty folder"
        )
    }

    /// Saves the layout and the declared nodes, unless they are on disk or would keep this folder from ever opening again.
    pub(super) async fn save_layout(&self) -> Result<(), Unavailable> {
        let mut saved = self.members.saved.clone().lock_owned().await;
        let layout = self.layout()?;
        let Some(Saved { joined, declared, may_have_lost, is_copy }) = self.members.member.lock().prepare_save(&layout)
        else {
            return Ok(());
        };
        let (address, sightings) = (self.address.clone(), self.view.sightings.lock().clone());
        let owner =
            Owner { address, joined, layout: Layout::clone(&layout), declared, sightings, may_have_lost, is_copy };
        if saved.as_ref() != Some(&owner) {
            let (dir, lock) = (self.data_dir.clone(), self.lock.clone());
            // The write goes on if its caller gives up, so it holds the locks itself.
            let saving = blocking(move || owner.save(&dir).map(|()| drop(lock)).map(|()| *saved = Some(owner))).await;
            saving.inspect_err(|error| throttled!(error, %error, "cannot save the layout")).map_err(unavailable)?;
        }
        self.members.saved_version.store(layout.version, Relaxed);
        Ok(())
    }

    pub(super) async fn tend_layout(&self) {
        let (mut leading_since, mut looked) = (Instant::now(), Instant::now());
        loop {
            let layout = self.view.wait_for_layout().await;
            self.share_declared(&layout);
            self.share_given_up();
            self.end_doubts(&layout);
            self.save_layout().await.ok();
            let was_stalled = std::mem::replace(&mut looked, Instant::now()).elapsed() > RECOVERY;
            if was_stalled || self.fleet_replica().and_then(|replica| replica.leadership()).is_err() {
                leading_since = looked;
            }
            timeout(Duration::from_secs(2), self.follow_members(leading_since.elapsed() > RECOVERY)).await.ok();
            self.set_gauges(&layout);
            self.report_dissent();
            beat::next(BEAT).await;
        }
    }

    pub(super) fn draft(&self, fleet: &Replica) -> Result<Layout, Unavailable> {
        let (term, layout) = (fleet.leadership()?.term, self.layout()?);
        self.share_declared(&layout);
        Ok(self.members.member.lock().draft(&layout, term))
    }

    /// As the leader of the fleet's group: takes in new nodes, and moves replicas from lost or crowded nodes to those
    /// that have room. It plans again at each beat, since room comes and goes.
    async fn follow_members(&self, may_give_up: bool) -> Result<(), Unavailable> {
        let (_changing, replica) = (self.changing_layout.lock().await, self.fleet_replica()?);
        // No memo is made until the cluster is named, so every folder that one knows of has the key.
        replica.draw_memo_key().await?;
        let (layout, mut next) = (self.layout()?, self.draft(&replica)?);
        for (_, status) in self.view.live() {
            // A node is ready once it has its places, so it must get them in the layout that takes it in.
            let Some(joined) = status.joined.filter(|_| status.has_counted_bytes()) else { continue };
            if !self.members.member.lock().take_in(&layout, self, &mut next, (&status.address, joined)) {
                let advice = "restart this node with the new one in its --peers";
                throttled!(warn, node = status.address, "a second store node is waiting to join: {advice}");
                continue;
            }
            next.set_zone(&status.address, status.zone.as_ref());
        }
        next.members.retain(|address, standing| {
            let seen = self.view.peer(address).seen();
            let is_silent = seen.fresh().is_none() && seen.asked.elapsed() > self.rebuild_after;
            let is_lost = may_give_up && is_silent && !self.is_heard_by_most_others(address);
            if is_lost && *standing == Standing::Active {
                *standing = Standing::Lost;
            }
            !(is_lost && *standing == Standing::Leaving && self.view.groups_with(address).is_empty())
        });
        if next.members.get(&self.address) == Some(&Standing::Lost) {
            return Err(unavailable("this node does not reach its own address"));
        }
        self.advance_naming(&layout, &mut next);
        if self.is_saved_by_all(&layout) {
            next.cluster_version = layout.required_version;
        }
        let era = Generation::of(next.version);
        next.in_earlier_era.retain(|node| {
            let saved = self.view.peer(node).fresh().map(|status| Generation::of(status.saved_version));
            next.members.contains_key(node) && saved.is_none_or(|saved| saved.has_earlier_era_than(era))
        });
        next.retention = self.retention_to_record(&layout);
        next.place(&self.space(&layout));
        self.keep_stalled_places(&layout, &mut next);
        let is_new_generation = Generation::of(next.version) != Generation::of(layout.version);
        if is_new_generation || next != (Layout { version: next.version, ..Layout::clone(&layout) }) {
            tracing::info!(cluster = %next.cluster, members = ?next.members, "the layout has changed");
            replica.propose(&Note::Layout(next)).await?;
        }
        Ok(())
    }

    /// Whether most of the other live nodes hear this one, so that its silence here is the fault of a link.
    fn is_heard_by_most_others(&self, address: &str) -> bool {
        let others = Vec::from_iter(self.view.live().into_iter().filter(|(_, status)| status.address != self.address));
        2 * others.iter().filter(|(_, status)| hears(&status.delays, node_id(address))).count() > others.len()
    }

    /// A group with no leader can copy nothing, and its places show whose abandon would give it up.
    fn keep_stalled_places(&self, layout: &Layout, next: &mut Layout) {
        // The cluster's ID closes only once a member that is away has lost its places.
        let is_kept = |group| !self.has_log(group) || (layout.cluster.is_closed() && self.view.leader(group).is_none());
        for (nodes, group) in layout.places.iter().zip(0..).filter(|(_, group)| is_kept(*group)) {
            if nodes.len() == REPLICAS && nodes.iter().all(|node| next.members.contains_key(node)) {
                next.places[group as usize] = nodes.clone();
            }
        }
    }

    fn has_saved(&self, node: &str, layout: &Layout) -> bool {
        self.view.peer(node).fresh().is_some_and(|it| it.saved_version == layout.version)
    }

    /// Whether each node that is active or has a replica has this layout on its disk.
    fn is_saved_by_all(&self, layout: &Layout) -> bool {
        layout.active().chain(layout.places.iter().flatten()).all(|node| self.has_saved(node, layout))
    }

    fn advance_naming(&self, layout: &Layout, next: &mut Layout) {
        next.cluster = layout.cluster.advanced(self.is_saved_by_all(layout));
        if next.cluster.is_closed() && !layout.cluster.is_closed() {
            next.unnamed = layout.members.keys().cloned().collect();
        }
        next.unnamed.retain(|node| next.members.contains_key(node) && !self.has_saved(node, layout));
    }

    /// The inner error is a refusal, which asking again would not change.
    pub(super) async fn remove(&self, address: String) -> Result<Result<(), String>, Unavailable> {
        let (_changing, replica) = (self.changing_layout.lock().await, self.fleet_replica()?);
        let (layout, mut next) = (self.layout()?, self.draft(&replica)?);
        if !next.members.contains_key(&address) {
            return Ok(Err(format!("{address} is not a member")));
        }
        next.remove(&address);
        let is_up = |address: &str| self.view.peer(address).fresh().is_some();
        if is_up(&address) && next.active().filter(|other| is_up(other)).count() < REPLICAS {
            return Ok(Err(format!("that would leave fewer than {REPLICAS} live nodes: start its replacement first")));
        }
        if is_up(&address) && layout.spread().is_full() && !next.spread().is_full() {
            return Ok(Err(
                "that would leave only two zones: start its replacement first, or else stop it first".into()
            ));
        }
        let uncounted = self.view.live().into_iter().find(|(_, status)| !status.has_counted_bytes());
        next.place(&self.space(&layout));
        if is_up(&address) && next.places.iter().zip(&layout.places).any(|(next, now)| next.len() < now.len()) {
            if let Some((_, status)) = uncounted {
                return Err(unavailable(format!("{} has not measured its room yet", status.name)));
            }
            return Ok(Err("the other nodes have no room for its replicas: add a node or disk space first".into()));
        }
        self.keep_stalled_places(&layout, &mut next);
        replica.propose(&Note::Layout(next)).await.map(Ok)
    }

    /// Every founder's disk is prepared before any is asked to `start`. One that heard of the cluster earlier would
    /// join it empty. Asking again, even at the same time, does no harm.
    pub(super) async fn bootstrap(
        self: Arc<Self>,
        founders: Vec<String>,
        zones: Zones,
        shards: u32,
        start: bool,
    ) -> Result<(), Unavailable> {
        let _changing = self.changing_layout.lock().await;
        let layout = folder::founding_layout(&self.address, &founders, &zones, shards).map_err(unavailable)?;
        match self.view.layout() {
            Some(present) if present.cluster.has_origin_of(layout.cluster) => return Ok(()),
            Some(_) => return Err(unavailable(format!("{} is already in a cluster", self.name))),
            None => {}
        }
        self.check_founders(&founders).await?;
        let (this, founding) = (self.clone(), layout.clone());
        let found = move || folder::found(&this.data_dir, this.lock.clone(), &this.address, &founding);
        blocking(found).await.map_err(|error| unavailable(format!("{error:#}")))?;
        if start {
            self.view.offer(&layout);
        }
        Ok(())
    }

    /// Refuses to found a cluster without a node that this one's settings name.
    pub(super) async fn check_founders(&self, founders: &[String]) -> Result<(), Unavailable> {
        // A peer may be another name for a founder, which shows once it has answered.
        let left_out = || self.view.seeds().map(|seed| seed.advertised()).find(|peer| !founders.contains(peer));
        if left_out().is_some() {
            sleep(BEAT * 4).await;
        }
        if let Some(peer) = left_out() {
            return Err(unavailable(format!(
                "{} has {peer} in its --peers, which is not among the founders and might hold a cluster's data: \
                 start that node and name it in --stores, or take it out of --peers",
                self.name
            )));
        }
        Ok(())
    }

    /// The survivor of an abandon needs a coordinator to vouch for it at its next start. None does until the abandon is in
    /// the layout, and it has seen a leader.
    async fn await_voucher(&self) {
        while self.fleet_replica().is_ok_and(|fleet| fleet.is_running() && fleet.is_sole_voter())
            && !self.abandoned().is_empty()
            && !self.members.member.lock().has_voucher()
        {
            self.follow_members(false).await.ok();
            sleep(BEAT / 4).await;
        }
    }

    /// Before this node stops. It will have to hear from every voter when it is back, so the groups' leaders take the
    /// vote from any that is silent while they still can.
    pub(super) async fn shed_silent_voters(&self) {
        self.parting.cancel();
        let has_silent_voter = |replica: &Arc<Replica>| {
            let membership = replica.log.membership_at(u64::MAX);
            let voters = || membership.voter_ids().filter_map(|id| membership.get_node(&id));
            let silent = voters().filter(|node| self.view.peer(&node.addr).fresh().is_none()).count();
            let is_sheddable = silent == 1 && voters().count() >= REPLICAS && replica.is_member();
            is_sheddable && self.view.leader(replica.group).is_some()
        };
        let shed = async {
            self.await_voucher().await;
            while self.replicas().iter().any(has_silent_voter) {
                sleep(BEAT / 4).await;
            }
        };
        timeout(PARTING_PATIENCE, shed).await.ok();
    }
}
