//! Which nodes are left over from a history that was given up when old folders were put back without `stores restore`.
//!
//! Such a node can have the later era, if the store had grown from one node or gone on after an abandon since the backup.
//! Abandoned nodes that start together look just like a restored store, but for one thing: a restored store includes a
//! node that has been in the later era. That node is the *witness*.
//!
//! The witness may be down, so each node saves how it last saw the others, and tells its callers. Such a [`Sighting`] may
//! be out of date. It therefore keeps a process from taking a later era's layout, and makes none give up a layout that
//! it has seen at work.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::View;
use crate::generation::Generation;
use crate::layout::{Layout, Standing};
use crate::node_id;
use crate::protocol::Status;

/// A node's folder and history, by its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    joined: u64,
    generation: Generation,
}

/// The last of each member, by address.
pub type Sightings = BTreeMap<String, Sighting>;

impl Sighting {
    fn of(status: &Status) -> Option<Self> {
        Some(Self { joined: status.joined?, generation: Generation::of(status.layout_version) })
    }

    /// Whether the node at this address is a member of the layout, and runs in a restored store.
    fn is_witness_against(self, layout: &Layout, address: &String) -> bool {
        layout.members.get(address) == Some(&Standing::Active)
            && !layout.in_earlier_era.contains(address)
            && !layout.shuts_out(address, self.joined)
            && self.generation.is_restarted_behind(Generation::of(layout.version))
    }
}

impl View {
    /// Whether a member of this layout runs in a restored store, or did when this process's own history last saw it.
    pub fn is_given_up(&self, layout: &Layout) -> bool {
        let (own, mut live) = (self.layout(), self.live());
        if own.as_ref().is_some_and(|own| !own.cluster.matches(layout.cluster)) {
            return false;
        }
        live.retain(|(_, status)| status.cluster.is_some_and(|its| its.matches(layout.cluster)));
        let own = own.map(|own| Generation::of(own.version));
        // A node that has just started has no status of itself yet. It counts only if it was never barred.
        let itself = self.own.as_ref().zip(own.map(|generation| Sighting { joined: 0, generation }));
        let present = live.iter().filter_map(|(_, status)| Some((&status.address, Sighting::of(status)?)));
        if itself.into_iter().chain(present).any(|(address, it)| it.is_witness_against(layout, address)) {
            return true;
        }
        if own.is_some_and(|own| !own.is_restarted_behind(Generation::of(layout.version))) {
            return false;
        }
        let has_seen = self.sightings.lock().iter().any(|(address, it)| it.is_witness_against(layout, address));
        has_seen || live.iter().any(|(_, status)| self.has_silent_witness(status, layout))
    }

    pub(super) fn note_sighting(&self, status: &Status) {
        let Some(layout) = self.layout().filter(|own| status.cluster.is_some_and(|its| own.cluster.matches(its)))
        else {
            return;
        };
        let mut sightings = self.sightings.lock();
        sightings.extend(Sighting::of(status).map(|sighting| (status.address.clone(), sighting)));
        sightings.retain(|address, _| layout.members.contains_key(address));
    }

    /// A client's layout, if a restore gave it up. Unlike a store node, a client has nothing to keep, and takes another.
    pub(super) fn layout_to_replace(&self) -> Option<Arc<Layout>> {
        self.layout().filter(|layout| self.own.is_none() && (self.is_given_up(layout) || self.was_taken_rashly(layout)))
    }

    /// Whether the fleet's group has had no leader in this layout's era, and a node that it shuts out has a sighting
    /// against it. A client that had heard that node first would not have taken the layout.
    fn was_taken_rashly(&self, layout: &Layout) -> bool {
        if !self.led_generation.lock().unwrap_or_default().has_earlier_era_than(Generation::of(layout.version)) {
            return false;
        }
        let foreign = self.peers().into_iter().filter_map(|peer| peer.seen().foreign);
        let mut shut_out = foreign.filter(|status| status.cluster.is_some_and(|its| layout.cluster.matches(its)));
        shut_out.any(|status| self.has_silent_witness(&status, layout))
    }

    fn has_silent_witness(&self, teller: &Status, layout: &Layout) -> bool {
        let is_silent =
            |address: &str| self.peer(address).fresh().is_none() && self.peer(address).seen().foreign.is_none();
        teller.sightings.iter().any(|(address, it)| it.is_witness_against(layout, address) && is_silent(address))
    }

    pub(super) fn follow_restore(&self, offered: &Layout) {
        let is_behind = |own: &Layout| Generation::of(offered.version).is_restarted_behind(Generation::of(own.version));
        if let Some(own) = self.layout_to_replace().filter(|own| own.cluster.matches(offered.cluster) && is_behind(own))
        {
            self.take_layout(offered, |known| known == Some(&own));
        }
    }

    /// Whether neither the layout nor any member's replica knows of the node at this address.
    pub fn is_stranger(&self, layout: &Layout, address: &str) -> bool {
        let knows = |status: &Status| status.replicas.iter().flatten().any(|it| it.members.contains(&node_id(address)));
        !layout.members.contains_key(address)
            && !layout.members.keys().any(|member| self.peer(member).fresh().is_some_and(|status| knows(&status)))
    }

    pub(super) fn is_left_over(&self, own: &Layout, status: &Status) -> bool {
        let has_logs = || status.replicas.iter().flatten().any(|replica| replica.last_term.is_some());
        match status.layout.as_ref().filter(|layout| layout.version > own.version) {
            Some(newer) => self.is_given_up(newer),
            None => self.own.as_ref() != Some(&status.address) && has_logs() && self.is_stranger(own, &status.address),
        }
    }
}
