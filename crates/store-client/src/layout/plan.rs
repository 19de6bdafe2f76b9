//! Choosing each group's nodes: in different zones first, then as evenly as the disks allow, with the fewest bytes moved.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Layout, REPLICAS, Standing};
use crate::space::Space;
use crate::zones::Spread;

/// The fleet's group weighs one. It counts for less than a shard, so that shards are spread evenly wherever it lies.
const SHARD_WEIGHT: usize = 2;

/// Whether, with these places, the node at an address can take a group.
type Fits = fn(&Space, &[Vec<String>], &String, usize) -> bool;

/// The places that should follow the layout's.
pub fn plan(layout: &Layout, space: &Space) -> Vec<Vec<String>> {
    let (active, mut places): (Vec<_>, _) = (layout.active().collect(), layout.places.clone());
    places.iter_mut().for_each(|nodes| nodes.retain(|node| active.contains(&node)));
    let mut plan = Plan { layout, space, spread: layout.spread(), active, places };
    plan.fill_seats();
    plan.move_replicas(Plan::crowds_its_zone, Space::can_rebuild);
    plan.move_replicas(
        |plan, group, seat| space.needs_relief(&plan.places, &plan.places[group][seat]),
        Space::has_room,
    );
    while let Some((group, seat, to)) = plan.most_evening_move() {
        plan.places[group][seat] = to.clone();
    }
    plan.share_leads();
    plan.keep_lost_nodes();
    plan.places
}

struct Plan<'a> {
    layout: &'a Layout,
    space: &'a Space,
    spread: Spread<'a>,
    active: Vec<&'a String>,
    /// With the moves that have been chosen so far. Until the last step they name only active nodes.
    places: Vec<Vec<String>>,
}

impl<'a> Plan<'a> {
    /// Every group gets a second replica before any gets a third. The fleet's is small, and every shard depends on it.
    fn fill_seats(&mut self) {
        let fleet = self.places.len() - 1;
        let every_group = |replicas| [fleet].into_iter().chain(0..fleet).map(move |group| (group, replicas));
        let has_sole_replica = self.places.iter().any(|nodes| nodes.len() == 1);
        for (group, replicas) in every_group(2).filter(|_| has_sole_replica).chain(every_group(REPLICAS)) {
            while self.places[group].len() < replicas
                && let Some(node) = self.for_empty_seat(group)
            {
                self.places[group].push(node.clone());
            }
        }
    }

    fn for_empty_seat(&self, group: usize) -> Option<&'a String> {
        let seat = self.places[group].len();
        // A node that is being removed still has its replica, so no disk need give up its room to grow for that.
        let is_leaving = self.holders(group, Standing::Leaving).next().is_some();
        let tight = || self.idlest(group, seat, Space::can_rebuild).filter(|_| !is_leaving);
        self.idlest(group, seat, Space::has_room).or_else(tight)
    }

    /// Gives each seat that `must_move` to the idlest node that `fits`. The busiest of a group's nodes goes first.
    fn move_replicas(&mut self, must_move: impl Fn(&Self, usize, usize) -> bool, fits: Fits) {
        for group in 0..self.places.len() {
            let mut seats: Vec<_> = (0..self.places[group].len()).collect();
            seats.sort_by_key(|&seat| Reverse(self.load(&self.places[group][seat])));
            for seat in seats {
                if must_move(self, group, seat)
                    && let Some(node) = self.idlest(group, seat, fits)
                {
                    self.places[group][seat] = node.clone();
                }
            }
        }
    }

    fn crowds_its_zone(&self, group: usize, seat: usize) -> bool {
        !self.spread.has_seat(&self.places[group][seat], self.others(group, seat))
    }

    /// A group, a seat in it and that seat's new node. Of moves that gain as much, it is the one that copies the least.
    fn most_evening_move(&self) -> Option<(usize, usize, &'a String)> {
        let loads: BTreeMap<_, _> = self.active.iter().map(|node| (*node, self.load(node))).collect();
        let mut moves = Vec::new();
        for (group, nodes) in self.places.iter().enumerate() {
            for (seat, from) in nodes.iter().enumerate() {
                let lighter = self.active.iter().filter(|to| loads[from] > loads[*to] + self.weight(group));
                for to in lighter.filter(|to| self.may_take(to, group, seat)) {
                    moves.push((Reverse(loads[from] - loads[to]), self.space.lacking(to, group), group, seat, *to));
                }
            }
        }
        moves.sort();
        let mut moves = moves.into_iter().map(|(_, _, group, seat, to)| (group, seat, to));
        moves.find(|&(group, seat, to)| self.space.may_even_out(&self.places, &self.places[group][seat], to, group))
    }

    fn share_leads(&mut self) {
        let mut leads = BTreeMap::<String, usize>::new();
        for nodes in &mut self.places {
            nodes.sort_by_key(|node| leads.get(node).copied());
            if let Some(leader) = nodes.first() {
                *leads.entry(leader.clone()).or_default() += 1;
            }
        }
    }

    /// A lost node keeps each seat that no other has taken.
    fn keep_lost_nodes(&mut self) {
        for group in 0..self.places.len() {
            for node in self.holders(group, Standing::Lost).filter(|node| !self.layout.is_abandoned(node)) {
                if self.places[group].len() < REPLICAS && self.spread.has_seat(node, &self.places[group]) {
                    self.places[group].push(node.clone());
                }
            }
        }
    }

    fn idlest(&self, group: usize, seat: usize, fits: Fits) -> Option<&'a String> {
        let is_able = |node: &&String| self.may_take(node, group, seat) && fits(self.space, &self.places, node, group);
        self.active.iter().copied().filter(is_able).min_by_key(|node| {
            let load = self.load(node);
            (load / SHARD_WEIGHT, self.space.lacking(node, group), self.overlap(node, group), load)
        })
    }

    fn may_take(&self, node: &String, group: usize, seat: usize) -> bool {
        !self.places[group].contains(node)
            && self.spread.may_join(node, self.others(group, seat))
            && !self.awaits_neighbour(node, group)
    }

    /// A zone's nodes come back one by one. The first leaves the others time to return to their own replicas.
    fn awaits_neighbour(&self, node: &String, group: usize) -> bool {
        let is_neighbour = |lost: &String| self.spread.share_zone(node, lost);
        self.space.has_just_started(node)
            && self.layout.is_placed(node)
            && self.holders(group, Standing::Lost).any(is_neighbour)
    }

    /// The nodes of this standing to which the present layout gives the group.
    fn holders(&self, group: usize, standing: Standing) -> impl Iterator<Item = &'a String> + use<'a> {
        let layout = self.layout;
        layout.having(standing).filter(move |node| layout.places[group].contains(node))
    }

    /// The group's nodes in the other seats.
    fn others(&self, group: usize, seat: usize) -> impl Iterator<Item = &String> {
        self.places[group].iter().enumerate().filter(move |(other, _)| *other != seat).map(|(_, node)| node)
    }

    fn weight(&self, group: usize) -> usize {
        if group + 1 == self.places.len() { 1 } else { SHARD_WEIGHT }
    }

    fn load(&self, node: &String) -> usize {
        (0..self.places.len()).filter(|&group| self.places[group].contains(node)).map(|group| self.weight(group)).sum()
    }

    /// How often the node already shares a group with this group's nodes. Mixing them spreads the work of a node that is
    /// slow or lost over all the others.
    fn overlap(&self, node: &String, group: usize) -> usize {
        let partners = self.places.iter().filter(|nodes| nodes.contains(node)).flatten();
        partners.filter(|other| self.places[group].contains(other)).count()
    }
}
