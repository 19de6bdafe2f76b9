//! How many traces may be walking at once: those whose walks end in about a second, at the present rate.
//!
//! Nearly every trace crosses one of a few busy hosts. Those run out of CPU while the fleet's round trips are only a little
//! long, so the [`Limit`](super::Limit) hardly sees them. The walks do. Beside prompt hosts, long walks only wait for one that has
//! stalled, and are not bounded. See journal/shedding-before-the-queue.md.

use crate::time::{Instant, Micros, SILENCE, millis};

/// The mean walk may take this long, or twice as long as usual.
const LONGEST_WALK: Micros = SILENCE;
/// So many walks are no burden to any fleet.
const LEAST_WALKS: f64 = 2_000.0;
pub(super) const RATE_OVER: Micros = millis(500);
/// Longer than a dead host holds up a walk, so that its death does not shrink the bound.
const BEST_OVER: Micros = SILENCE.times(4);
const USUAL_OVER: Micros = SILENCE.times(10);

pub(super) fn seconds(time: Micros) -> f64 {
    time.0 as f64 / 1e6
}

/// Takes a sample of the `elapsed` time into a mean `over` a longer one.
pub(super) fn follow(mean: &mut f64, sample: f64, elapsed: Micros, over: Micros) {
    *mean += (sample - *mean) * (seconds(elapsed) / seconds(over)).min(1.0);
}

#[derive(Debug, Default)]
pub(crate) struct Walks {
    walking: u64,
    ended: u64,
    ended_per_s: f64,
    pub(super) best_per_s: f64,
    /// The mean walk while no load prolongs it.
    usual_s: f64,
    /// The bound applies until then. It is lifted in between, so that a storm can begin at once.
    bounded_until: Instant,
    /// When few were last walking. A burst since then may not have had its time yet.
    few_at: Instant,
    hosts_slow_until: Instant,
    noted_at: Instant,
    begun_per_s: f64,
}

impl Walks {
    /// Takes all the traces that have `begun`, and whether any others are being delayed or refused.
    pub(crate) fn end_period(
        &mut self,
        begun: u64,
        walking: u64,
        is_holding_back: bool,
        are_hosts_slow: bool,
        now: Instant,
    ) {
        if are_hosts_slow {
            self.hosts_slow_until = now + SILENCE;
        }
        let elapsed = (now - std::mem::replace(&mut self.noted_at, now)).max(Micros(1));
        let per_s = |count: u64, before: u64| (count as f64 - before as f64) / seconds(elapsed);
        follow(&mut self.begun_per_s, per_s(begun, self.ended + self.walking), elapsed, RATE_OVER);
        follow(&mut self.ended_per_s, per_s(begun - walking, self.ended), elapsed, RATE_OVER);
        // A reopened trace takes back the end of its walk.
        (self.walking, self.ended, self.ended_per_s) = (walking, begun - walking, self.ended_per_s.max(0.0));
        follow(&mut self.best_per_s, self.ended_per_s, elapsed, BEST_OVER);
        self.best_per_s = self.best_per_s.max(self.ended_per_s);
        if walking as f64 <= LEAST_WALKS / 2.0 {
            self.few_at = now;
        }
        let are_slow =
            now - self.few_at >= LONGEST_WALK && walking as f64 > self.most_at(self.best_per_s.max(self.begun_per_s));
        // A storm that has only just begun has ended few walks.
        if are_slow && now >= self.bounded_until {
            self.best_per_s = self.best_per_s.max(self.begun_per_s / 2.0);
        }
        if are_slow || is_holding_back && now < self.bounded_until {
            self.bounded_until = now + SILENCE;
        }
        let is_unloaded = self.most_at(self.best_per_s) <= LEAST_WALKS || !is_holding_back && !are_slow;
        if is_unloaded && self.best_per_s >= 1.0 {
            let walk_s = (walking as f64 / self.best_per_s).min(self.longest_s());
            follow(&mut self.usual_s, walk_s, elapsed, USUAL_OVER);
        }
    }

    /// The rate at which walks end, as a share of the recent best. It falls when hosts stall or die.
    pub(super) fn flow(&self) -> f64 {
        self.ended_per_s / self.best_per_s.max(1.0)
    }

    pub(super) fn are_hosts_slow(&self) -> bool {
        self.noted_at < self.hosts_slow_until
    }

    fn longest_s(&self) -> f64 {
        seconds(LONGEST_WALK).max(2.0 * self.usual_s)
    }

    fn most_at(&self, per_s: f64) -> f64 {
        (per_s * self.longest_s()).max(LEAST_WALKS)
    }

    pub(crate) fn most(&self) -> u64 {
        let is_bounded = self.noted_at < self.bounded_until && self.are_hosts_slow();
        if is_bounded { self.most_at(self.best_per_s) as u64 } else { u64::MAX }
    }
}
