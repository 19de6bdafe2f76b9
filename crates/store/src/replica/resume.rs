//! Going on by a [receipt](crate::receipts), when a voter that the replica should hear is silent.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Instant;

use openraft::LogIdOptionExt;

use super::Replica;
use crate::handshake::Testimony;
use crate::raft::{Vote, node_id};
use crate::receipts::Receipt;

impl Replica {
    /// The receipt that this replica had when it was `opened`, if its disk has all of it and going on would be of use.
    pub(super) fn honoured_receipt(&self, opened: Instant) -> Option<Receipt> {
        let live = self.context.view.live();
        let latest_clock_us = live.iter().map(|(_, status)| status.unix_us).max()?;
        let seen: Vec<_> =
            live.iter().map(|(_, status)| (node_id(&status.address), status.callers_lineage.as_slice())).collect();
        let (receipt, mut testifying) =
            self.context.receipts.read(self.group, opened.elapsed(), latest_clock_us, &seen)?;
        testifying.insert(self.context.id);
        self.has_quorum_among(&testifying).then_some(())?;
        let has_vote = [receipt.vote, receipt.next_vote].contains(&self.log.vote().map(|vote| vote.leader_id));
        let is_outdated = self.best_log().is_some_and(|(latest, _)| latest > receipt.generation);
        let is_copy = self.context.is_restored();
        (self.has_last_of(&receipt) && has_vote && !is_outdated && !is_copy).then_some(receipt)
    }

    fn has_last_of(&self, receipt: &Receipt) -> bool {
        let is_purged = receipt.last.index() <= self.log.purged().index();
        is_purged || receipt.last.is_some_and(|last| self.log.log_id(last.index) == Some(last))
    }

    /// Whether it has yet to rejoin, and its receipt shows that its log has all that it acknowledged.
    pub fn is_waiting_intact(&self) -> bool {
        let receipt = || self.context.receipts.last_written(self.group, self.context.started.elapsed());
        !self.is_running() && receipt().is_some_and(|it| it.last >= it.floor && self.has_last_of(&it))
    }

    /// Whether those of the nodes that are live voters with logs are a majority.
    ///
    /// A later process that went on without a receipt has called every voter, but only of the membership of its time. So
    /// no log may have a voter that this one lacks.
    fn has_quorum_among(&self, nodes: &BTreeSet<u64>) -> bool {
        let live = self.context.view.live().into_iter();
        let heard = live.filter_map(|(_, it)| Some((node_id(&it.address), Testimony::of(it.replica(self.group)?)?)));
        let logs: BTreeMap<_, _> = heard.filter(|(node, it)| it.last.is_some() && nodes.contains(node)).collect();
        let own = self.log.testimony().membership;
        let newer = logs.values().map(|it| &it.membership).filter(|it| it.log_id() > own.log_id());
        let knows_voters = newer.flat_map(|it| it.voter_ids()).all(|voter| own.voter_ids().any(|id| id == voter));
        let is_majority =
            |voters: &BTreeSet<u64>| 2 * logs.keys().filter(|it| voters.contains(it)).count() > voters.len();
        knows_voters && own.voter_ids().count() > 1 && own.get_joint_config().iter().all(is_majority)
    }

    pub(super) async fn resume(&self, receipt: Receipt) -> io::Result<()> {
        tracing::info!(
            group = self.group,
            "the disk has all that this replica acknowledged, so it awaits no silent voter"
        );
        *self.floor.lock() = receipt.floor;
        *self.joined.generation.lock() = receipt.generation;
        // A leader sends entries before it has synced them, so it never leads again in a term that it led before.
        match self.log.vote().filter(|vote| vote.leader_id.node_id == self.context.id) {
            Some(vote) => self.log.save_vote(Vote { committed: false, ..vote }).await,
            None => Ok(()),
        }
    }

    /// For a replica that has just joined its group.
    pub(super) fn begin_receipt(&self) {
        let (floor, generation) = (*self.floor.lock(), *self.joined.generation.lock());
        let vote = self.log.vote().map(|vote| vote.leader_id);
        let receipt = Receipt { vote, next_vote: vote, last: self.log.last(), floor, generation };
        self.name_witnesses();
        self.context.receipts.begin(self.group, receipt);
    }

    /// Keeps the receipt valid while nothing is written.
    pub(super) fn renew_receipt(&self) {
        let floor = *self.floor.lock();
        self.name_witnesses();
        self.context.receipts.update(self.group, |receipt| receipt.floor = floor);
    }

    fn name_witnesses(&self) {
        let others = self.context.view.peers().into_iter().filter(|peer| peer.address != self.context.address);
        let heard = others.filter_map(|peer| {
            let seen = peer.seen();
            (seen.status?.address == peer.address).then(|| (seen.answered, node_id(&peer.address)))
        });
        self.context.receipts.set_witnesses(heard);
    }
}
