//! Which processes have run as each store node, as far as this machine has seen.
//!
//! A store node's receipt vouches for a disk only if no process has acknowledged anything without updating it. Such a
//! process ran on another machine, or was erased by a snapshot of this one. It had to call other nodes first, so they name it.
//!
//! A receipt lists its [`Witnesses`]. Each process that goes on by it must have been heard by a quorum of them. So of two
//! that start from one snapshot, the second meets a witness that has heard the first.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A node that starts this often without rejoining a group has to hear every voter.
const KEPT: usize = 8;
const MOST_NODES: usize = 15;
const MOST_COORDINATORS: usize = 7;

/// Those that a receipt's writer had heard lately: store nodes by their IDs, and coordinators by their processes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Witnesses {
    nodes: Vec<u64>,
    coordinators: Vec<u64>,
}

impl Witnesses {
    /// Each list begins with the one that was heard last.
    pub fn new(nodes: impl IntoIterator<Item = u64>, coordinators: impl IntoIterator<Item = u64>) -> Self {
        let nodes = nodes.into_iter().take(MOST_NODES).collect();
        Self { nodes, coordinators: coordinators.into_iter().take(MOST_COORDINATORS).collect() }
    }

    /// Whether most of the nodes testify. The coordinators break a tie, and their first breaks one among them. With no
    /// coordinators the first node does. Any two such sets share a witness.
    pub fn is_quorum(&self, testifies: impl Fn(&u64) -> bool) -> bool {
        let majority = |all: &[u64]| (2 * all.iter().filter(|witness| testifies(witness)).count()).cmp(&all.len());
        let verdict = majority(&self.nodes).then(majority(&self.coordinators));
        let first = self.coordinators.first().or(self.nodes.first());
        !self.nodes.is_empty() && (verdict.is_gt() || verdict.is_eq() && first.is_some_and(&testifies))
    }
}

/// By node ID, the last processes, oldest first.
#[derive(Default)]
pub struct Lineages(BTreeMap<u64, Vec<u64>>);

impl Lineages {
    /// A process knows other nodes' lineages only from its own life, since its machine may have been rolled back.
    pub fn with_own(node: u64, lineage: Vec<u64>) -> Self {
        Self([(node, lineage)].into())
    }

    /// Returns whether the process is new.
    pub fn note(&mut self, node: u64, process: u64) -> bool {
        let lineage = self.0.entry(node).or_default();
        let is_new = !lineage.contains(&process);
        if is_new {
            lineage.push(process);
            lineage.drain(..lineage.len().saturating_sub(KEPT));
        }
        is_new
    }

    pub fn of(&self, node: u64) -> &[u64] {
        self.0.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Whether this machine knows every process that another has `seen` of the node after the `writer` of a receipt.
    pub fn accounts_for(&self, node: u64, writer: u64, seen: &[u64]) -> bool {
        let later = seen.rsplit(|process| *process == writer).next().unwrap_or_default();
        later.len() < KEPT && later.iter().all(|process| self.of(node).contains(process))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineages(processes: impl IntoIterator<Item = u64>) -> Lineages {
        let mut lineages = Lineages::default();
        processes.into_iter().for_each(|process| assert!(lineages.note(0, process)));
        lineages
    }

    #[test]
    fn only_an_unknown_process_after_the_writer_voids_a_receipt() {
        let own = lineages([1, 2, 3]);
        for seen in [&[][..], &[3], &[1, 3], &[99, 1, 2, 3]] {
            assert!(own.accounts_for(0, 1, seen), "{seen:?}");
        }
        for seen in [&[1, 99, 3][..], &[1, 99, 2, 3], &[99, 3]] {
            assert!(!own.accounts_for(0, 1, seen), "{seen:?}");
        }
    }

    #[test]
    fn any_two_quorums_of_witnesses_share_one() {
        for (nodes, coordinators) in (1..=5).flat_map(|nodes| (0..=4).map(move |others| (nodes, others))) {
            let count = nodes + coordinators;
            let witnesses = Witnesses::new(0..nodes, nodes..count);
            let is_quorum = |set: &u64| witnesses.is_quorum(|witness| set >> witness & 1 == 1);
            let quorums = Vec::from_iter((0..1 << count).filter(is_quorum));
            assert_eq!(quorums.len(), (1 << count) / 2, "of each set and its complement, one is a quorum");
            assert!(quorums.iter().all(|one| quorums.iter().all(|other| one & other != 0)));
        }
    }

    #[test]
    fn restarts_do_not_push_an_unknown_process_out_of_mind() {
        let restarts = 2..2 + KEPT as u64;
        let (own, other) = (lineages(restarts.clone()), lineages([1, 99].into_iter().chain(restarts)));
        assert!(!own.accounts_for(0, 1, other.of(0)));
    }
}
