//! The rule by which a process chooses among clusters. It does no I/O.
//!
//! A declared trial replaces no cluster, and only a process whose settings name no other node takes it. Any other restore may
//! be meant as a trial too, as 0.7.0 made them, so the place of an answer tells those apart. A cluster
//! *counts on* an address that is an active member's or is in the process's settings, unless an operator has removed or
//! abandoned the node there. An answer from any other address is a *stranger's*, and moves no process that has a cluster.
//!
//! | the process | it hears | it |
//! | --- | --- | --- |
//! | a store node | its cluster's restore, at an address that it counts on | exits |
//! | a client | the same, if it has seen its cluster at work or its settings name that address | follows |
//! | a client whose cluster is idle | any later restore at work, at such an address | follows |
//! | a client of a restored cluster | the backed-up cluster at work, or a memo of it, and all its own nodes are strangers to that | leaves the trial |
//! | a client | one cluster at most of its seeds, which it counts on, and which outnumber its own live nodes | follows |
//! | one without a cluster | one cluster at most of its seeds, or at most of those that are in any | joins |
//! | one without a cluster | a tie among its seeds, with one restored cluster at work | joins that |
//! | an empty node whose other seeds are silent | a cluster that [expects](Scene::is_expected_by) it | joins |
//!
//! No process takes a cluster that a restore has replaced or that a memo or its own layout shows to be a trial, or goes from a later restore to an earlier one.

#[cfg(test)]
mod tests;

use crate::cluster_id::ClusterId;
use crate::layout::{Layout, Standing};

/// What one other node last said.
#[derive(Clone, Copy)]
pub struct Answer<'a> {
    pub address: &'a String,
    /// `None` if the node is empty, or in this process's cluster.
    pub layout: Option<&'a Layout>,
    /// It reaches the leader of its fleet's group.
    pub is_led: bool,
    /// The abandoned nodes that its layout does not show yet.
    pub declared: &'a [(String, u64)],
}

/// What a process knows.
pub struct Scene<'a> {
    pub own: Option<&'a Layout>,
    /// Its address, if it is a store node.
    pub address: Option<&'a String>,
    /// The nodes in its settings, by advertised address. A store node's own is there only if the settings have it.
    pub seeds: Vec<String>,
    pub are_seeds_tried: bool,
    pub answers: Vec<Answer<'a>>,
    /// How many nodes of its own cluster answer.
    pub own_nodes: usize,
    /// Its cluster's fleet group has lacked a leader for longer than an election takes.
    pub is_idle: bool,
    /// It has ever seen that group with a leader.
    pub has_seen_leader: bool,
    /// The clusters that it has left for a restored one.
    pub left: &'a [ClusterId],
    /// The other clusters that earlier coordinators saw at work, by their agents' memos.
    pub recalled: &'a [Layout],
}

impl<'a> Scene<'a> {
    fn layouts(&self, is_heard: impl Fn(&Answer) -> bool) -> Vec<&'a Layout> {
        self.answers.iter().filter(|answer| is_heard(answer)).filter_map(|answer| answer.layout).collect()
    }

    /// As `layouts`, without the clusters that a restore has replaced, or others' trials.
    fn candidates(&self, is_heard: impl Fn(&Answer) -> bool) -> Vec<&'a Layout> {
        let is_replaced = |layout: &Layout| {
            self.own.is_some_and(|own| own.cluster.replaces(layout.cluster) || self.is_earlier_restore(layout, own))
                || (layout.cluster.is_trial() && !self.names_only(layout))
                || self.left.contains(&layout.cluster)
                || self.successor(layout).is_some()
        };
        self.layouts(is_heard).into_iter().filter(|layout| !is_replaced(layout)).collect()
    }

    fn names_only(&self, layout: &Layout) -> bool {
        let is_its = |seed: &String| layout.members.contains_key(seed) || layout.bars.contains_key(seed);
        self.seeds.iter().all(|seed| Some(seed) == self.address || is_its(seed))
    }

    /// A restore is dated after every cluster that called its nodes. If none did, its date is only the clocks', so a cluster
    /// that has taken the place of one of `own`'s members is the later one, whatever its date.
    fn is_earlier_restore(&self, layout: &Layout, own: &Layout) -> bool {
        let on_members = self.layouts(|answer| own.active().any(|member| member == answer.address));
        layout.cluster.is_restored()
            && layout.cluster.restored_at() < own.cluster.restored_at()
            && !on_members.iter().any(|its| its.cluster == layout.cluster)
    }

    fn counts_on(&self, layout: &Layout, address: &String) -> bool {
        let is_active = layout.members.get(address) == Some(&Standing::Active);
        !layout.has_let_go(address) && (is_active || self.seeds.contains(address))
    }

    /// A layout that a client has never seen at work may be from before a trial's nodes were removed.
    fn may_follow_to(&self, address: &String) -> bool {
        self.has_seen_leader || self.seeds.contains(address)
    }

    fn other_seeds(&self) -> usize {
        self.seeds.iter().filter(|seed| Some(*seed) != self.address).count()
    }

    /// The cluster that was restored from a backup of this one, in order to replace it.
    pub fn successor(&self, layout: &Layout) -> Option<&'a Layout> {
        let mut layouts = self.layouts(|answer| self.counts_on(layout, answer.address));
        layouts.retain(|other| other.cluster.replaces(layout.cluster) && !other.cluster.is_trial());
        most_common(&layouts).map(|(successor, _)| successor)
    }

    /// The cluster to which the process must turn. A store node never changes its own.
    pub fn choice(&self) -> Option<&'a Layout> {
        match self.own {
            Some(_) if self.address.is_some() => None,
            Some(own) => {
                let live = || self.tried_cluster(own).or_else(|| self.recalled_original(own));
                self.successor(own)
                    .filter(|it| it.members.keys().any(|node| self.may_follow_to(node)))
                    .or_else(live)
                    .or_else(|| self.replacement(own))
            }
            None => self.choice_of_seeds().or_else(|| self.choice_of_callers()),
        }
    }

    /// The live cluster, if this one is only a trial of its backup. A client that started during an outage may have taken that.
    fn tried_cluster(&self, own: &Layout) -> Option<&'a Layout> {
        let mut layouts = self.layouts(|answer| answer.is_led && self.seeds.contains(answer.address));
        layouts.retain(|live| own.cluster.replaces(live.cluster));
        let (live, _) = most_common(&layouts)?;
        self.is_on_strangers(own, live).then_some(live)
    }

    /// A cluster that this process has left may since have called a restore's nodes lost, so only an operator's word counts then.
    fn is_on_strangers(&self, restored: &Layout, live: &Layout) -> bool {
        let is_left = self.left.contains(&live.cluster);
        restored.members.keys().all(|node| if is_left { live.has_let_go(node) } else { !self.counts_on(live, node) })
    }

    /// The recalled cluster of whose backup this one is only a trial. An operator who means it as more takes the recalled
    /// cluster's members out of the settings.
    fn recalled_original(&self, trial: &Layout) -> Option<&'a Layout> {
        let is_still_named = |node: &String| self.seeds.contains(node) && !trial.bars.contains_key(node);
        self.recalled.iter().find(|live| {
            trial.cluster.replaces(live.cluster)
                && live.active().any(is_still_named)
                && self.is_on_strangers(trial, live)
        })
    }

    fn replacement(&self, own: &Layout) -> Option<&'a Layout> {
        let counts = |it: &Answer| self.seeds.contains(it.address) && self.counts_on(own, it.address);
        match most_common(&self.candidates(counts)) {
            Some((layout, nodes)) if 2 * nodes > self.seeds.len() && nodes > self.own_nodes => Some(layout),
            _ => self.sole_restored_at_work(|answer| {
                self.is_idle && self.may_follow_to(answer.address) && self.counts_on(own, answer.address)
            }),
        }
    }

    fn sole_restored_at_work(&self, is_heard: impl Fn(&Answer) -> bool) -> Option<&'a Layout> {
        let mut layouts = self.candidates(|answer| answer.is_led && is_heard(answer));
        layouts.retain(|layout| layout.cluster.is_restored());
        most_common(&layouts).filter(|&(_, nodes)| nodes == layouts.len()).map(|(layout, _)| layout)
    }

    /// Whether it comes from a restored cluster, and is a stranger's to the cluster that was backed up, which answers too or is recalled.
    fn is_trial(&self, answer: &Answer) -> bool {
        let is_tried = |live: &&Layout| {
            answer.layout.is_some_and(|it| it.cluster.replaces(live.cluster)) && !self.counts_on(live, answer.address)
        };
        self.layouts(|_| true).iter().any(is_tried)
            || answer.layout.is_some_and(|it| {
                self.recalled_original(it).is_some() || self.was_tried_beside_seed(it, answer.address)
            })
    }

    /// Whether this client's settings still name a node of the cluster that ran beside the restore on that address.
    fn was_tried_beside_seed(&self, trial: &Layout, address: &String) -> bool {
        let is_live_seed = |node: &String| {
            self.seeds.contains(node) && !trial.members.contains_key(node) && !trial.bars.contains_key(node)
        };
        self.address.is_none() && trial.tried_beside.get(address).is_some_and(|live| live.iter().any(is_live_seed))
    }

    fn choice_of_seeds(&self) -> Option<&'a Layout> {
        let is_seed = |answer: &Answer| self.seeds.contains(answer.address) && !self.is_trial(answer);
        let layouts = self.candidates(is_seed);
        let (layout, nodes) = most_common(&layouts)?;
        if 2 * nodes > if self.are_seeds_tried { layouts.len() } else { self.other_seeds() } {
            return Some(layout);
        }
        self.sole_restored_at_work(|answer| self.are_seeds_tried && is_seed(answer))
    }

    fn choice_of_callers(&self) -> Option<&'a Layout> {
        if !self.are_seeds_tried || self.answers.iter().any(|answer| self.seeds.contains(answer.address)) {
            return None;
        }
        let layouts = self.candidates(|_| true);
        let (layout, nodes) = most_common(&layouts)?;
        (2 * nodes > layouts.len() && self.is_expected_by(layout)).then_some(layout)
    }

    /// Whether an empty node is meant for this cluster, which calls it, and not for a new one.
    ///
    /// It is if its settings name no node but those that the cluster has let go. If they name only the cluster's nodes, it may be
    /// the first node of a restore, called by one that the operator missed. Most of the cluster must then be running.
    fn is_expected_by(&self, layout: &Layout) -> bool {
        let declared: Vec<_> = self.answers.iter().flat_map(|it| it.declared).map(|(address, _)| address).collect();
        let is_gone =
            |seed: &String| Some(seed) != self.address && (layout.has_let_go(seed) || declared.contains(&seed));
        let is_known = |seed: &String| layout.members.contains_key(seed) || layout.bars.contains_key(seed);
        self.seeds.iter().all(is_gone) || (self.seeds.iter().all(is_known) && !self.claimants(layout).is_empty())
    }

    /// The cluster's active members that answer, if those are most of them.
    fn running_members(&self, layout: &Layout) -> Option<Vec<String>> {
        let answers = |node: &&String| {
            self.layouts(|answer| answer.address == *node).iter().any(|its| its.cluster.matches(layout.cluster))
        };
        let nodes: Vec<_> = layout.active().filter(answers).cloned().collect();
        (2 * nodes.len() > layout.active().count()).then_some(nodes)
    }

    /// The same, if the cluster has not let this node go.
    fn claimants(&self, layout: &Layout) -> Vec<String> {
        let is_claimed = self.address.is_some_and(|address| !layout.has_let_go(address));
        self.running_members(layout).filter(|_| is_claimed).unwrap_or_default()
    }

    /// The members of a running cluster that has let this empty node go. A restore on the node is then a trial.
    pub fn former_fellows(&self) -> Option<Vec<String>> {
        let (layout, _) = most_common(&self.layouts(|_| true))?;
        self.running_members(layout).filter(|_| self.address.is_some_and(|address| layout.has_let_go(address)))
    }

    /// The nodes of a running cluster that calls this empty node, and might give way to a restore on it.
    pub fn running_claimants(&self) -> Vec<String> {
        most_common(&self.layouts(|_| true)).map(|(layout, _)| self.claimants(layout)).unwrap_or_default()
    }
}

/// The newest layout of the cluster that has the most of these, and how many that is.
fn most_common<'a>(layouts: &[&'a Layout]) -> Option<(&'a Layout, usize)> {
    let count = |layout: &Layout| layouts.iter().filter(|other| other.cluster.matches(layout.cluster)).count();
    layouts.iter().map(|&layout| (layout, count(layout))).max_by_key(|&(layout, nodes)| (nodes, layout.version))
}
