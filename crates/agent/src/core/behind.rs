//! Keeping pins prompt while a coordinator is behind. See journal/late-pins.md.

use backtrail_model::{Class, RefusalReason};

use super::Agent;
use super::links::Link;

/// A trigger that is offered later than this is unlikely to be pinned on other hosts within the promised 2 s.
const LATEST_OFFER_MS: u64 = 1_000;
/// A coordinator that sheds nothing may only be reading a burst, and then needs no more than the rest of those 2 s.
const LAST_CHANCE_MS: u64 = 1_500;

impl Agent {
    /// The offer waits for a beat, and so does the round.
    pub(super) fn last_chance_ms(&self) -> u64 {
        LAST_CHANCE_MS.saturating_sub(2 * self.extra_beat_ms())
    }

    /// Refuses the slow triggers that a live coordinator's window has kept out for too long. Newer ones go first, so these
    /// would have no pins on other hosts until the overload had ended.
    pub(super) fn refuse_stale_triggers(&mut self, link: usize) {
        let Link { shares, up_since_ms, woke_ms, .. } = self.links[link];
        let shed = shares.highest_shed();
        // An earlier agent may have offered what fired before this one started. What fired in an outage shows no overload.
        let (longest_ms, own_since_ms) = match shed {
            Some(_) => (LATEST_OFFER_MS, self.links.started_ms),
            None => (self.last_chance_ms(), woke_ms.unwrap_or(up_since_ms)),
        };
        let before_ms = self.now.ms.saturating_sub(longest_ms);
        while (shed.is_some() || self.links[link].is_live())
            && let Some(hash) = self.links[link].window.take_slow_before(before_ms)
        {
            let is_watched = self.is_watched(hash);
            let Some(pin) = self.pins.get_mut(hash) else { continue };
            let is_taken_up = is_watched || pin.asked.is_some() || pin.held.is_some() || pin.revisions.may_exist;
            let is_stale = pin.pending.iter().all(|it| it.class == Class::Slow && !it.offered);
            let is_own = pin.pending.first().is_some_and(|first| first.since_ms >= own_since_ms);
            if is_taken_up || !is_stale || !is_own {
                self.links[link].window.wait(pin.rank, 0, hash);
                continue;
            }
            let (trace, refused) = (pin.trace, std::mem::take(&mut pin.pending));
            refused.iter().for_each(|pending| self.refuse_pending(trace, pending, RefusalReason::Overload));
            self.end_pin(hash);
            self.pins.changed(hash);
        }
    }
}
