//! The last status of an epoch that a restore, or a second agent under the host's name, has ended.
//!
//! A restored pool cannot know what its old epoch reported after the copy was made. So it reports the copy's counts under
//! that epoch, numbered just after the copy's last status. The store keeps whichever status is newer, and either one counts
//! every trigger in the copy exactly once.

use backtrail_model::{Epoch, HostStatus};
use backtrail_wire::link::{FormerStatus, ToCoordinator};

use super::Agent;

/// A pool that is restored more often than this before the store hears of it forgets the oldest.
const MOST_KEPT: usize = 2;
/// A status names one pending trigger, and one refusal, for this many bytes of the journal. Each takes under 40.
const JOURNAL_BYTES_FOR_EACH_NAME: usize = 4096;

impl Agent {
    /// Moves the present epoch's counts and refusals to its last status.
    pub(super) fn close_epoch(&mut self) {
        let most_named = self.pool.journal.capacity() / JOURNAL_BYTES_FOR_EACH_NAME;
        let mut open = self.open_triggers(0);
        open.pending.truncate(most_named);
        open.refused.drain(..open.refused.len().saturating_sub(most_named));
        let status = HostStatus { sequence: self.totals.status_sequence + 1, ..self.status() };
        let former = &mut self.reports.former;
        former.push(FormerStatus { epoch: self.pool.epoch, status, open });
        former.drain(..former.len().saturating_sub(MOST_KEPT));
        self.changes.former_statuses = true;
        self.forget_refusals(u64::MAX);
    }

    /// They go with each status, until the store has them.
    pub(super) fn send_former_statuses(&mut self, link: usize) {
        let former = self.reports.former.iter().map(|former| ToCoordinator::FormerStatus(Box::new(former.clone())));
        self.links[link].out.extend(former);
    }

    pub(super) fn forget_former_status(&mut self, epoch: Epoch, sequence: u64) {
        self.reports.former.retain(|former| former.epoch != epoch || former.status.sequence > sequence);
        (self.changes.former_statuses, self.changes.any) = (true, true);
    }
}
