//! A simulated node's folder.

use std::collections::{BTreeMap, BTreeSet};

use openraft::BasicNode;

use crate::handshake::Testimony;
use crate::layout::Layout;
use crate::membership::Saved;
use crate::raft::{LogId, Membership, Vote, log_id, node_id};

#[derive(Clone, Debug, PartialEq)]
pub enum Payload {
    Blank,
    /// With the step at which it was written.
    Trace(usize),
    Members(Membership),
    Layout(Box<Layout>),
    /// With the step at which the group was founded anew.
    Refounded(usize),
}

#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub owner: Option<(Saved, Layout)>,
    pub vote: Option<Vote>,
    pub log: Vec<(LogId, Payload)>,
    /// How many entries are known to be committed.
    pub committed: usize,
    /// The membership from the last rejoin handshake.
    pub remembered: Membership,
}

impl Disk {
    pub fn last(&self) -> Option<LogId> {
        self.log.last().map(|(id, _)| *id)
    }

    pub fn membership(&self) -> Membership {
        let newest = self.log.iter().rev().find_map(|(_, payload)| match payload {
            Payload::Members(membership) => Some(membership.clone()),
            _ => None,
        });
        newest.unwrap_or_default()
    }

    pub fn testimony(&self) -> Testimony {
        let is_behind = *self.remembered.log_id() > self.last();
        let membership = if is_behind { self.remembered.clone() } else { self.membership() };
        Testimony { vote: self.vote, last: self.last(), membership }
    }

    pub fn has(&self, payload: &Payload) -> bool {
        self.log.iter().any(|(_, own)| own == payload)
    }

    /// Appends an entry in the term of this disk's vote.
    pub fn append(&mut self, payload: Payload) {
        self.log.push((self.next_id(), payload));
    }

    pub fn append_members<'a>(&mut self, voters: BTreeSet<u64>, nodes: impl Iterator<Item = &'a String>) {
        let nodes: BTreeMap<_, _> = nodes.map(|node| (node_id(node), BasicNode::new(node))).collect();
        let membership = openraft::Membership::new(vec![voters], nodes).unwrap();
        self.append(Payload::Members(Membership::new(Some(self.next_id()), membership)));
    }

    fn next_id(&self) -> LogId {
        let leader = self.vote.map_or((0, 0), |vote| (vote.leader_id.term, vote.leader_id.node_id));
        log_id(leader.0, leader.1, self.log.len() as u64)
    }

    /// Takes up to `most` entries from a leader, and says how much of that leader's log it has.
    pub fn follow(&mut self, leader: &Self, most: usize) -> usize {
        // As in Raft, two entries with one log ID are taken to be the same.
        let shared = self.log.iter().zip(&leader.log).take_while(|(own, its)| own.0 == its.0).count();
        let end = leader.log.len().min(shared + most);
        if end > shared {
            self.log.truncate(shared);
            self.log.extend_from_slice(&leader.log[shared..end]);
        }
        (self.vote, self.committed) = (leader.vote, self.committed.min(self.log.len()).max(leader.committed.min(end)));
        end
    }
}
