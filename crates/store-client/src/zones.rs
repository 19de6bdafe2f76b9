//! Zones: sets of nodes that can fail together.
//!
//! An entry is acknowledged once a majority of its group's voters has synced it. If no zone holds a majority of the
//! voters, every acknowledged entry is therefore in two zones. The layout puts a group's replicas in different zones, and
//! steering keeps its voters so on the way from one layout to the next.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::layout::REPLICAS;

/// The zone of each node that has one, by advertised address.
pub type Zones = BTreeMap<String, String>;

/// What the loss of one zone can cost a group, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exposure {
    /// The other voters are a majority.
    Nothing,
    /// The zone holds half of the voters. The others have every acknowledged entry, but cannot commit more.
    Writes,
    /// The zone holds a majority, which may have the only copies of an acknowledged entry.
    Data,
}

impl Exposure {
    /// For the loss of so many of the voters.
    pub fn of_losing(lost: usize, voters: usize) -> Self {
        match (2 * lost).cmp(&voters) {
            std::cmp::Ordering::Less => Self::Nothing,
            std::cmp::Ordering::Equal => Self::Writes,
            std::cmp::Ordering::Greater => Self::Data,
        }
    }

    /// For the worst zone of voters that lie in these zones. A voter without a zone fails by itself.
    pub fn of<'a>(zones: impl Iterator<Item = Option<&'a str>>) -> Self {
        let zones: Vec<_> = zones.collect();
        let together = |zone: &Option<&str>| zones.iter().filter(|other| zone.is_some() && *other == zone).count();
        Self::of_losing(zones.iter().map(together).fold(1, usize::max), zones.len())
    }
}

/// Which nodes may hold a group together.
pub struct Spread<'a> {
    zones: &'a Zones,
    pub zone_count: usize,
}

impl<'a> Spread<'a> {
    /// `members` are the nodes whose zones count.
    pub fn new(zones: &'a Zones, members: impl Iterator<Item = &'a String>) -> Self {
        let named: BTreeSet<_> = members.filter_map(|member| zones.get(member)).collect();
        Self { zones, zone_count: named.len() }
    }

    /// Whether there are enough zones to give each replica its own.
    pub fn is_full(&self) -> bool {
        self.zone_count >= REPLICAS
    }

    pub fn share_zone(&self, one: &String, other: &String) -> bool {
        self.zones.get(one).is_some_and(|zone| self.zones.get(other) == Some(zone))
    }

    /// Whether the node's zone has a seat for it beside the group's `others`. A zone has one seat in each group, or two
    /// if there are only two zones, or all if it is the only one.
    pub fn has_seat<'b>(&self, node: &String, others: impl IntoIterator<Item = &'b String>) -> bool {
        let taken = others.into_iter().filter(|other| self.share_zone(node, other)).count();
        taken < REPLICAS.div_ceil(self.zone_count.max(1))
    }

    /// Whether the node may be given a replica beside the group's `others`. A node without a zone may stand in any, so
    /// it gets none where that could undo a full spread.
    pub fn may_join<'b>(&self, node: &String, others: impl IntoIterator<Item = &'b String>) -> bool {
        (self.zones.contains_key(node) || !self.is_full()) && self.has_seat(node, others)
    }
}
