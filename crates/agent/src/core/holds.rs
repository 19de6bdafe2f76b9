//! A hold keeps the pin of a trace that waits its turn, and its coordinator renews it. A hold that is not renewed shows that
//! the trace was refused, but only to a host that would have heard the renewal. So a hold's time runs only while that is so.

use backtrail_wire::link::HOLD_MS;

use super::Agent;
use super::links::Links;

/// Sweeps that are further apart show that the agent itself was paused.
const LONGEST_SWEEP_MS: u64 = 4_000;
/// A hold with less time left has missed a renewal.
const OVERDUE_MS: u64 = HOLD_MS / 3 * 2;

impl Links {
    /// A coordinator that has lost its weight has left its traces to the others.
    fn would_hear_renewal(&self, holder: usize) -> bool {
        self[holder].is_live() || (self[holder].weight == 0 && self.iter().any(|link| link.is_live()))
    }
}

impl Agent {
    /// Gives each hold back the part of the last `elapsed_ms` in which no renewal could have come.
    pub(super) fn prolong_holds(&mut self, elapsed_ms: u64) {
        let paused_ms = elapsed_ms.saturating_sub(LONGEST_SWEEP_MS);
        for hold in self.pins.all.values_mut().filter_map(|pin| pin.held.as_mut()) {
            let holder = usize::from(hold.link);
            hold.until_ms += if self.links.would_hear_renewal(holder) { paused_ms } else { elapsed_ms };
            // Only a ping shows that a link which carries nothing else has been cut.
            let link = &mut self.links[holder];
            if link.up && hold.until_ms < self.now.ms + OVERDUE_MS {
                link.begin_expecting(self.now.ms);
                link.unconfirmed = true;
            }
        }
    }
}
