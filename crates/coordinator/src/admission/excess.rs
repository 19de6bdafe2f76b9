//! Tells errors that keep exceeding the capacity from a burst of them.
//!
//! An excess is as long as its errors went on *firing*. Their offers can come seconds later, and a moving mean of the offers
//! stays high for longer still, so neither may lengthen a burst.

use std::collections::VecDeque;

use super::mean::seconds;
use crate::time::{Instant, Micros, millis};

/// Errors are shed only once they alone have exceeded the capacity for this long. A burst is over sooner.
pub(super) const ERRORS_LASTING: Micros = millis(7_000);
/// The offers of this time show the present rate, and when its errors fired. It holds five of a large fleet's frames.
const LATEST: Micros = millis(1_000);
/// Offers that come later than this count as if they had come this late.
const LONGEST_LAG: Micros = millis(20_000);

/// The new errors of one period.
#[derive(Clone, Copy, Debug)]
pub(super) struct Errors {
    /// The moving mean of their rate, or zero if they were being committed as they came.
    pub mean_per_s: f64,
    /// How many came, and the sum of their times since firing. Both count as if no share had kept any out.
    pub count: f64,
    pub waited_s: f64,
}

#[derive(Debug, Default)]
pub(super) struct Excess {
    /// Each with the end of its period, oldest first.
    periods: VecDeque<(Instant, Errors)>,
}

impl Excess {
    pub(super) fn note(&mut self, errors: Errors, now: Instant) {
        self.periods.push_back((now, errors));
        while self.periods.pop_front_if(|&mut (at, _)| now - at > ERRORS_LASTING + LONGEST_LAG).is_some() {}
    }

    pub(super) fn has_lasted(&self, capacity_per_s: f64, now: Instant) -> bool {
        let within = |time: Micros| self.periods.iter().rev().take_while(move |&&(at, _)| now - at < time);
        let (mut count, mut age_s) = (0.0, 0.0);
        for &(at, errors) in within(LATEST) {
            (count, age_s) = (count + errors.count, age_s + errors.waited_s + errors.count * seconds(now - at));
        }
        let lag = Micros((1e6 * age_s / count.max(1.0)) as i64);
        count > capacity_per_s * seconds(LATEST)
            && within(ERRORS_LASTING + lag).all(|(_, errors)| errors.mean_per_s > capacity_per_s)
    }
}
