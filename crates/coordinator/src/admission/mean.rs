//! Moving means, and conditions that must last.

use crate::time::{Instant, Micros};

pub(super) fn seconds(time: Micros) -> f64 {
    time.0 as f64 / 1e6
}

/// Takes a sample of the `elapsed` time into a mean `over` a longer one.
pub(super) fn follow(mean: &mut f64, sample: f64, elapsed: Micros, over: Micros) {
    *mean += (sample - *mean) * (1.0 - (-seconds(elapsed) / seconds(over)).exp());
}

/// How quickly a count rises.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rate {
    count: u64,
    pub per_s: f64,
}

impl Rate {
    /// Two of the store's beats, in which seals leave together.
    pub(super) const OVER: Micros = crate::time::millis(600);

    /// A count that has fallen must first rise to its former height.
    pub(super) fn note(&mut self, count: u64, elapsed: Micros) {
        follow(&mut self.per_s, count.saturating_sub(self.count) as f64 / seconds(elapsed), elapsed, Self::OVER);
        self.count = self.count.max(count);
    }
}

/// Since when something has held in every period.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spell(Option<Instant>);

impl Spell {
    pub(super) fn note(&mut self, holds: bool, now: Instant) {
        self.0 = holds.then(|| self.0.unwrap_or(now));
    }

    pub(super) fn has_lasted(self, time: Micros, now: Instant) -> bool {
        self.0.is_some_and(|since| now - since >= time)
    }
}
