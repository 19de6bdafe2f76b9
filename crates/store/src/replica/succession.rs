//! Taking the lead from a slow node.
//!
//! The followers act, because the leader may not be able to: it may hear nothing, or hold entries that it cannot send
//! in time for a handover. Those entries were never acknowledged, and their clients send them again.

use std::cmp::Reverse;

use backtrail_node::throttled;
use openraft::raft::TransferLeaderRequest;

use super::Replica;
use crate::handshake::Testimony;
use crate::raft::node_id;

impl Replica {
    /// Calls an election at once if the leader is slow, and this replica is the voter that should succeed it.
    pub(super) async fn take_over(&self) -> Option<()> {
        let (raft, vote) = (self.raft.get()?, self.log.vote().filter(|vote| vote.committed)?);
        let membership = self.log.membership_at(u64::MAX);
        let leader = self.context.view.peer(&membership.get_node(&vote.leader_id.node_id)?.addr);
        if !leader.is_too_slow_to_lead()
            || self.successor()? != self.context.id
            || !raft.runtime_config().is_elect_enabled()
        {
            return None;
        }
        throttled!(warn, group = self.group, leader = leader.address, "the leader is slow, so this node takes over");
        // A transfer only lets the voters disregard the leader's lease. The election still protects what is committed.
        let transfer = TransferLeaderRequest::new(vote, self.context.id, None);
        self.while_open(raft.handle_transfer_leader(transfer)).await.ok().map(drop)
    }

    /// The voter that can win an election without the slow ones: the one with the longest log, and then the first in
    /// the layout's order. Every voter chooses from the polled statuses, its own included, so that they choose alike.
    fn successor(&self) -> Option<u64> {
        let (membership, order) = (self.log.membership_at(u64::MAX), self.context.places(self.group));
        let candidate = |id| {
            let peer = self.context.view.peer(&membership.get_node(&id)?.addr);
            let status = peer.fresh().filter(|status| !peer.is_slow() && !status.is_stopping)?;
            let last = Testimony::of(status.replica(self.group).filter(|replica| replica.is_running)?)?.last;
            let rank = order.iter().position(|address| node_id(address) == id).unwrap_or(order.len());
            Some((last, Reverse(rank), id))
        };
        let candidates: Vec<_> = membership.voter_ids().filter_map(candidate).collect();
        let is_quorum = 2 * candidates.len() > membership.voter_ids().count();
        candidates.into_iter().max().filter(|_| is_quorum).map(|(.., id)| id)
    }
}
