//! Which store nodes there are, and which of them should hold each group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::raft::Group;

pub const REPLICAS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    /// Silent for too long. It keeps only the places that no other node can take.
    Lost,
    /// An operator removed it.
    Leaving,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub version: u64,
    /// By advertised address.
    pub members: BTreeMap<String, Standing>,
    /// For each shard and then for the fleet's group: its nodes, the one that should lead first.
    pub places: Vec<Vec<String>>,
}

impl Layout {
    pub fn founding(addresses: &[String], shards: u32) -> Self {
        let empty = Self { version: 0, members: BTreeMap::new(), places: vec![Vec::new(); shards as usize + 1] };
        empty.with_members(addresses.iter().map(|address| (address.clone(), Standing::Active)).collect())
    }

    pub fn shards(&self) -> u32 {
        self.places.len() as u32 - 1
    }

    pub fn fleet_group(&self) -> Group {
        self.shards()
    }

    /// The next layout: as even as it can be, with as few replicas moved as that allows.
    pub fn with_members(&self, members: BTreeMap<String, Standing>) -> Self {
        let having = |standing| members.iter().filter(move |(_, has)| **has == standing).map(|(address, _)| address);
        let active: Vec<&String> = having(Standing::Active).collect();
        let mut places = self.places.clone();
        places.iter_mut().for_each(|nodes| nodes.retain(|node| active.contains(&node)));
        let load = |places: &[Vec<String>], node: &String| places.iter().filter(|nodes| nodes.contains(node)).count();
        let idlest = |places: &[Vec<String>], group: usize| {
            active.iter().copied().filter(|node| !places[group].contains(node)).min_by_key(|node| load(places, node))
        };
        for group in 0..places.len() {
            while let Some(node) = idlest(&places, group).filter(|_| places[group].len() < REPLICAS) {
                places[group].push(node.clone());
            }
        }
        let best_move = |places: &[Vec<String>]| {
            let moves = (0..places.len()).filter_map(|group| {
                let from = (0..places[group].len()).max_by_key(|&seat| load(places, &places[group][seat]))?;
                let to = idlest(places, group)?;
                Some((load(places, &places[group][from]).saturating_sub(load(places, to)), group, from, to))
            });
            moves.max().filter(|(gain, ..)| *gain > 1)
        };
        while let Some((_, group, from, to)) = best_move(&places) {
            places[group][from] = to.clone();
        }
        let mut leads = BTreeMap::<String, usize>::new();
        for (nodes, before) in places.iter_mut().zip(&self.places) {
            nodes.sort_by_key(|node| leads.get(node).copied());
            if let Some(leader) = nodes.first() {
                *leads.entry(leader.clone()).or_default() += 1;
            }
            let lost = having(Standing::Lost).filter(|node| before.contains(node));
            nodes.extend(lost.take(REPLICAS - nodes.len()).cloned());
        }
        Self { version: self.version + 1, members, places }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses(count: usize) -> Vec<String> {
        (0..count).map(|node| format!("store-{node}:7430")).collect()
    }

    fn with(layout: &Layout, address: &str, standing: Standing) -> Layout {
        layout.with_members(layout.members.clone().into_iter().chain([(address.into(), standing)]).collect())
    }

    fn load(layout: &Layout, node: &String) -> usize {
        layout.places.iter().filter(|nodes| nodes.contains(node)).count()
    }

    #[test]
    fn growing_spreads_replicas_evenly_and_moves_them_only_to_the_new_node() {
        let mut layout = Layout::founding(&addresses(1), 12);
        for count in 2..=12 {
            let (nodes, before) = (addresses(count), layout.clone());
            layout = with(&layout, &nodes[count - 1], Standing::Active);
            let loads: Vec<_> = nodes.iter().map(|node| load(&layout, node)).collect();
            assert_eq!(loads.iter().sum::<usize>(), 13 * count.min(REPLICAS));
            assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
            for (now, before) in layout.places.iter().zip(&before.places) {
                assert!(now.iter().all(|node| before.contains(node) || *node == nodes[count - 1]));
            }
        }
    }

    #[test]
    fn a_lost_node_keeps_its_places_until_another_can_take_them() {
        let nodes = addresses(4);
        let lost = with(&Layout::founding(&nodes[..3], 12), &nodes[0], Standing::Lost);
        assert!(lost.places.iter().all(|places| places[2] == nodes[0]));
        let replaced = with(&lost, &nodes[3], Standing::Active);
        assert_eq!(nodes.iter().map(|node| load(&replaced, node)).collect::<Vec<_>>(), [0, 13, 13, 13]);
    }
}
