//! The simulated nodes together: their polls, a small Raft, and one coordinator. A call and its answer are one step.

use std::collections::{BTreeMap, BTreeSet};

use super::disk::{Disk, Payload};
use super::node::{Node, Seen};
use crate::handshake::{Finding, Testimony};
use crate::layout::Layout;
use crate::membership::{Hearsay, Saved};
use crate::raft::{Vote, generation_of, node_id};

pub const NODES: usize = 4;

#[derive(Default)]
pub struct Coordinator {
    /// Its `--stores`.
    pub stores: Vec<String>,
    pub layout: Option<Layout>,
    pub has_seen_leader: bool,
    /// The nodes that have answered it.
    pub heard: BTreeSet<usize>,
}

pub struct World {
    pub nodes: Vec<Node>,
    pub coordinator: Coordinator,
    /// The node that no other node reaches.
    pub cut_off: Option<usize>,
    pub step: usize,
    /// Each acknowledged trace, and the step at which it was acknowledged.
    pub acknowledged: BTreeMap<usize, usize>,
}

pub fn address(node: usize) -> String {
    format!("n{node}")
}

impl World {
    pub fn found(founders: usize) -> Self {
        let peers: Vec<_> = (0..founders).map(address).collect();
        let mut layout = Layout::founding(&peers, 0);
        layout.cluster = layout.cluster.advanced(true);
        let saved = Saved { joined: layout.version, ..Saved::default() };
        let mut disk = Disk { owner: Some((saved, layout)), ..Disk::default() };
        disk.append_members(peers.iter().map(|peer| node_id(peer)).collect(), peers.iter());
        let node = |node| {
            let disk = if node < founders { disk.clone() } else { Disk::default() };
            Node { address: address(node), disk, peers: peers.clone(), ..Node::default() }
        };
        let mut nodes: Vec<_> = (0..NODES).map(node).collect();
        nodes[..founders].iter_mut().for_each(Node::start);
        let coordinator = Coordinator { stores: peers, ..Coordinator::default() };
        Self { nodes, coordinator, cut_off: None, step: 0, acknowledged: BTreeMap::new() }
    }

    fn reaches(&self, from: usize, to: usize) -> bool {
        self.nodes[to].is_up && (from == to || self.cut_off.is_none_or(|cut| cut != from && cut != to))
    }

    /// One round of a node's polls.
    pub fn poll(&mut self, from: usize) {
        for to in 0..NODES {
            if !self.nodes[from].view.seen.contains_key(&address(to)) {
                continue;
            }
            let status = self.reaches(from, to).then(|| {
                let hearsay = hearsay(self.nodes[from].layout.as_ref());
                self.nodes[to].meet(&address(from));
                self.tell(to, hearsay);
                self.nodes[to].status()
            });
            let node = &mut self.nodes[from];
            status.iter().flat_map(|status| &status.layout).for_each(|layout| node.offer(layout));
            let joined = status.as_ref().and_then(|status| status.joined).zip(node.layout.as_ref());
            let is_foreign = joined.is_some_and(|(joined, layout)| layout.shuts_out(&address(to), joined));
            let seen = node.view.seen.entry(address(to)).or_default();
            let is_live = status.is_some() && !is_foreign;
            *seen = Seen {
                status: status.or(seen.status.take()).filter(|_| !is_foreign),
                is_live,
                is_foreign,
                was_tried: true,
            };
        }
    }

    fn tell(&mut self, node: usize, hearsay: Hearsay) {
        let node = &mut self.nodes[node];
        node.layout.iter().for_each(|layout| node.member.take_hearsay(layout, hearsay.clone()));
        node.rumoured().iter().for_each(|other| node.meet(other));
    }

    /// The coordinator polls a node.
    pub fn call(&mut self, to: usize) {
        let Coordinator { stores, layout, has_seen_leader, heard } = &self.coordinator;
        let may_be_alone = layout.as_ref().is_none_or(Layout::was_always_alone);
        let is_silent = |&node: &usize| !heard.contains(&node) || !self.nodes[node].is_up;
        let named = (0..stores.len()).filter(|node| may_be_alone && is_silent(node)).map(address).collect();
        self.tell(
            to,
            Hearsay { named, is_coordinator: true, has_seen_leader: *has_seen_leader, ..hearsay(layout.as_ref()) },
        );
        let (node, coordinator) = (&mut self.nodes[to], &mut self.coordinator);
        node.view.has_coordinator = true;
        coordinator.heard.insert(to);
        coordinator.has_seen_leader |= node.leads();
        let version = |layout: &Option<Layout>| layout.as_ref().map(|layout| layout.version);
        if version(&node.layout) > version(&coordinator.layout) {
            coordinator.layout = node.layout.clone();
        }
    }

    /// A step of the rejoin handshake, or of the later ones that may lower a replica's floor.
    pub fn hear(&mut self, node: usize) {
        if let Finding::Refound { .. } = self.nodes[node].finding() {
            self.nodes[node].reopen();
            self.poll(node);
        }
        let finding = self.nodes[node].finding();
        if let Some(running) = &mut self.nodes[node].running {
            if let Finding::Join { floor, .. } = finding {
                running.floor = running.floor.min(floor);
            }
            return;
        }
        match self.descends(node) {
            Some(false) if matches!(finding, Finding::Join { .. }) => self.nodes[node].is_up = false,
            None if matches!(finding, Finding::Join { .. }) => {}
            _ => self.nodes[node].rejoin(finding, 1_800_000_000 + self.step as u64 / 20, self.step),
        }
    }

    /// Whether the group's latest generation has all that the node has committed. `None` if it cannot ask.
    fn descends(&self, node: usize) -> Option<bool> {
        let Node { disk, view, .. } = &self.nodes[node];
        let Some(((id, _), (latest, best))) = disk.log[..disk.committed].last().zip(view.best_log()) else {
            return Some(true);
        };
        if latest <= generation_of(Some(*id)) {
            return Some(true);
        }
        let best = (0..NODES).find(|&other| address(other) == *best && self.reaches(node, other))?;
        let best = Some(&self.nodes[best].disk).filter(|best| generation_of(best.last()) >= latest)?;
        Some(best.log.iter().any(|(own, _)| own == id))
    }

    fn is_quorum(&self, node: usize, holds: impl Fn(&Node) -> bool) -> bool {
        let voters: BTreeSet<_> = self.nodes[node].disk.membership().voter_ids().collect();
        2 * self.nodes.iter().filter(|other| voters.contains(&other.id()) && holds(other)).count() > voters.len()
    }

    /// An election, in which the node reaches those in `asked`.
    pub fn stand(&mut self, node: usize, asked: u8) -> Option<()> {
        let (id, disk) = (self.nodes[node].id(), &self.nodes[node].disk);
        let (last, vote) = (disk.last(), Vote::new(disk.vote.map_or(0, |vote| vote.leader_id.term) + 1, id));
        let backs = |other: &usize| {
            let Node { disk, running, .. } = &self.nodes[*other];
            let is_later = disk.vote.is_none_or(|own| own.leader_id < vote.leader_id);
            let is_asked = (asked >> other & 1 == 1 || *other == node) && self.reaches(node, *other);
            is_asked && is_later && last >= disk.last() && running.as_ref().is_some_and(|it| last >= it.floor)
        };
        let backers: Vec<_> = (0..NODES).filter(backs).collect();
        (backers.contains(&node) && disk.membership().voter_ids().any(|voter| voter == id)).then_some(())?;
        for &backer in &backers {
            self.nodes[backer].disk.vote = Some(vote);
            self.nodes[backer].running.as_mut()?.matched = None;
        }
        if !self.is_quorum(node, |other| backers.iter().any(|&backer| address(backer) == other.address)) {
            // A refusal carries the voter's own vote, which the candidate adopts if it is higher.
            let reached = (0..NODES).filter(|&other| self.reaches(node, other)).map(|other| &self.nodes[other]);
            let votes = reached.filter(|other| other.running.is_some()).filter_map(|other| other.disk.vote);
            let highest = votes.max_by_key(|vote| vote.leader_id)?;
            self.nodes[node].disk.vote = Some(Vote { committed: false, ..highest });
            return None;
        }
        let leader = &mut self.nodes[node];
        leader.disk.vote = Some(Vote { committed: true, ..vote });
        leader.running.as_mut()?.matched = Some(BTreeMap::new());
        leader.disk.append(Payload::Blank);
        Some(())
    }

    /// A leader sends up to `most` entries, and commits what a quorum has.
    pub fn replicate(&mut self, from: usize, to: usize, most: usize) -> Option<()> {
        self.nodes[from].running.as_ref()?.matched.as_ref().filter(|_| self.reaches(from, to))?;
        let (disk, id) = (self.nodes[from].disk.clone(), self.nodes[to].id());
        let mut has = disk.log.len();
        if to != from {
            disk.membership().get_node(&id)?;
            let follower = &mut self.nodes[to];
            let running = follower.running.as_mut().filter(|it| generation_of(disk.last()) <= it.generation)?;
            if follower.disk.vote.is_some_and(|own| Some(own.leader_id) > disk.vote.map(|vote| vote.leader_id)) {
                self.nodes[from].disk.vote = self.nodes[to].disk.vote;
                return self.nodes[from].running.as_mut()?.matched.take().map(drop);
            }
            (running.matched, has) = (None, follower.disk.follow(&disk, most));
            follower.apply();
        }
        let matched = self.nodes[from].running.as_mut()?.matched.as_mut()?;
        matched.insert(id, has);
        let matched = matched.clone();
        let is_committed = |&len: &usize| {
            Some(disk.log[len - 1].0.leader_id) == disk.vote.map(|vote| vote.leader_id)
                && self.is_quorum(from, |node| matched.get(&node.id()) >= Some(&len))
        };
        let committed = (disk.committed + 1..=disk.log.len()).rev().find(is_committed)?;
        for (id, payload) in &disk.log[disk.committed..committed] {
            if let Payload::Trace(trace) = payload
                && Some(id.leader_id) == disk.vote.map(|vote| vote.leader_id)
            {
                self.acknowledged.entry(*trace).or_insert(self.step);
            }
        }
        self.nodes[from].disk.committed = committed;
        self.nodes[from].apply();
        Some(())
    }

    /// A leader with nothing under way changes the layout or the voters.
    pub fn lead(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        if node.leads() && node.disk.committed == node.disk.log.len() {
            node.plan_layout();
            node.steer();
        }
    }

    /// The coordinator writes a trace. A cluster of several nodes acknowledges none with one copy.
    pub fn write(&mut self, to: usize) {
        self.call(to);
        let node = &mut self.nodes[to];
        let is_alone = node.layout.as_ref().is_some_and(|layout| layout.active().count() == 1);
        if node.leads() && (is_alone || !node.is_sole_voter()) {
            node.disk.append(Payload::Trace(self.step));
        }
    }

    /// Whether the node would now say that a trace which it lacks is not stored.
    pub fn denies(&self, node: usize) -> bool {
        let Node { disk: leader, .. } = &self.nodes[node];
        let confirms = |other: &Node| other.is_up && other.running.is_some() && other.disk.vote == leader.vote;
        self.nodes[node].leads() && !self.nodes[node].may_have_grown() && self.is_quorum(node, confirms)
    }
}

impl std::fmt::Display for World {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for node in &self.nodes {
            let Testimony { last, membership, .. } = node.disk.testimony();
            let voters: Vec<_> =
                membership.voter_ids().filter_map(|id| Some(&membership.get_node(&id)?.addr)).collect();
            let state = if !node.is_up {
                "down"
            } else if node.leads() {
                "leads"
            } else if node.running.is_some() {
                "runs"
            } else {
                "waits"
            };
            let (last, layout) = (
                last.map(|id| (id.leader_id.term, id.index)),
                node.layout.as_ref().map(|it| (it.version, &it.members)),
            );
            writeln!(
                f,
                "{} {state}: peers {:?}, voters {voters:?}, last {last:?}, layout {layout:?}",
                node.address, node.peers
            )?;
        }
        Ok(())
    }
}

fn hearsay(layout: Option<&Layout>) -> Hearsay {
    let members = layout.iter().flat_map(|layout| layout.active().cloned()).collect();
    Hearsay { layout_version: layout.map_or(0, |layout| layout.version), members, ..Hearsay::default() }
}
