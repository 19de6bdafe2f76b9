//! A hold keeps the pin of a trace that waits its turn, and its coordinator renews it. A hold that is not renewed shows that
//! the trace was refused, but only to a host that would have heard the renewal. So a hold's time runs only while that is so.

use backtrail_wire::link::HOLD_MS;

use super::Agent;
use super::links::Links;

/// Sweeps that are further apart show that the agent itself was paused.
const LONGEST_SWEEP_MS: u64 = 4_000;
/// A hold with less time left has missed a renewal.
const OVERDUE_MS: u64 = HOLD_MS / 3 * 2;

/// A coordinator that has lost its weight may be dead, or cut off with the hosts that would offer its traces to another. While
/// pins have room, its holds last this many times as long, which is over five minutes.
const SLOWED_FOR_A_LOST_HOLDER: u64 = 12;

impl Links {
    /// The part of `elapsed_ms` that does not count against this coordinator's holds.
    fn excused_ms(&self, holder: usize, elapsed_ms: u64, is_crowded: bool) -> u64 {
        let may_have_an_heir = self[holder].weight == 0 && self.iter().any(|link| link.is_live());
        let heard_ms = elapsed_ms.min(LONGEST_SWEEP_MS);
        elapsed_ms
            - match self[holder].is_live() || (may_have_an_heir && is_crowded) {
                true => heard_ms,
                false if may_have_an_heir => heard_ms / SLOWED_FOR_A_LOST_HOLDER,
                false => 0,
            }
    }
}

impl Agent {
    /// Gives each hold back the part of the last `elapsed_ms` in which no renewal could have come.
    pub(super) fn prolong_holds(&mut self, elapsed_ms: u64) {
        let is_crowded = self.pins.is_crowded();
        for hold in self.pins.all.values_mut().filter_map(|pin| pin.held.as_mut()) {
            let holder = usize::from(hold.link);
            hold.until_ms += self.links.excused_ms(holder, elapsed_ms, is_crowded);
            // Only a ping shows that a link which carries nothing else has been cut.
            let link = &mut self.links[holder];
            if link.up && hold.until_ms < self.now.ms + OVERDUE_MS {
                link.begin_expecting(self.now.ms);
                link.unconfirmed = true;
            }
        }
    }
}
