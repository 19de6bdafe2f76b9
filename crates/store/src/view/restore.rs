//! Which nodes are left over from a history that a restore gave up.
//!
//! Such a node can have the later era, if the store had grown from one node or gone on after an abandon since the backup.
//! Abandoned nodes that start together look just like a restored store, but for one thing: a restored store includes a
//! node that has been in the later era.

use super::View;
use crate::generation::Generation;
use crate::layout::{Layout, Standing};
use crate::protocol::Status;
use crate::raft::node_id;

impl View {
    /// Whether a member of this layout now runs in a restored store.
    pub fn is_given_up(&self, layout: &Layout) -> bool {
        let is_restored = |address: &String, joined: u64, version: u64| {
            layout.members.get(address) == Some(&Standing::Active)
                && !layout.in_earlier_era.contains(address)
                && !layout.shuts_out(address, joined)
                && Generation::of(version).is_restarted_behind(Generation::of(layout.version))
        };
        // A node that has just started has no status of itself yet. It counts only if it was never barred.
        self.own.as_ref().zip(self.layout()).is_some_and(|(address, own)| is_restored(address, 0, own.version))
            || self
                .live()
                .iter()
                .any(|(_, it)| it.joined.is_some_and(|at| is_restored(&it.address, at, it.layout_version)))
    }

    /// Whether neither the layout nor any member's replica knows of the node at this address.
    pub fn is_stranger(&self, layout: &Layout, address: &str) -> bool {
        let knows = |status: &Status| {
            status.replicas.iter().flatten().any(|it| it.testimony.membership.get_node(&node_id(address)).is_some())
        };
        !layout.members.contains_key(address)
            && !layout.members.keys().any(|member| self.peer(member).fresh().is_some_and(|status| knows(&status)))
    }

    pub(super) fn is_left_over(&self, own: &Layout, status: &Status) -> bool {
        let has_logs = || status.replicas.iter().flatten().any(|replica| replica.testimony.last.is_some());
        match status.layout.as_ref().filter(|layout| layout.version > own.version) {
            Some(newer) => self.is_given_up(newer),
            None => self.own.as_ref() != Some(&status.address) && has_logs() && self.is_stranger(own, &status.address),
        }
    }
}
