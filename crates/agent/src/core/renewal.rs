//! Taking the host's name back from a second agent that has used it.
//!
//! The fleet counts a pool as lost once another has registered under its name, and never takes its epoch again. So the
//! pool goes on under a new epoch. It keeps its records and triggers, and vouches for nothing from before that moment.

use backtrail_model::{Epoch, Ledger};

use super::{Agent, Now};

impl Agent {
    /// As [`Agent::renew`], for a pool that may be an older copy. Its open visits may have ended since.
    pub fn renew_copy(&mut self, epoch: Epoch, now: Now) {
        self.totals.rewound_ms = now.ms;
        self.renew(epoch, now);
    }

    /// Commits the new epoch. Only an agent that is opened afterwards may use the pool.
    pub fn renew(&mut self, epoch: Epoch, now: Now) {
        // The store keeps the old epoch's counts, so the new one begins with what has no reported outcome.
        let mut ledger = Ledger::default();
        for pending in self.pins.all.values().flat_map(|pin| &pin.pending) {
            ledger[pending.class as usize].fired += 1 + u64::from(pending.repeats);
        }
        for refused in &self.reports.refusals {
            let counts = &mut ledger[refused.class as usize];
            counts.fired += u64::from(refused.count);
            counts.refused[refused.reason as usize] += u64::from(refused.count);
        }
        (self.totals.ledger, self.changes.any) = (ledger, true);
        self.commit();
        self.pool.renew(epoch, now.ms);
    }
}
