//! The share of its traces that a coordinator asks agents to offer elsewhere.
//!
//! Hashing gives every coordinator the same load, but not the same machine or network. One that falls behind passes
//! work on long before it would refuse any. When all do, each gets back as much as it gives.

use crate::admission::Load;
use crate::time::{Time, millis};

const PERIOD: Time = millis(250);
/// The share grows from nothing to its most as the queue goes from the first of these seconds to the second. An
/// ordinary queue is a fifth of a second.
const QUEUE_SECONDS: (f64, f64) = (0.35, 2.1);
/// Or as the table of traces fills.
const FULLNESS: (f64, f64) = (0.3, 1.0);
/// A shorter queue says nothing, however few traces are finished.
const SMALL_QUEUE: f64 = 500.0;
/// A change of owner in the middle of a request can have it collected twice, so the share moves in steps, up to seven
/// eighths, and comes down slowly.
const STEPS: u16 = 28;
const STEP: u16 = u16::MAX / 32;
const STEP_DOWN_EVERY: Time = millis(500);

#[derive(Debug, Default)]
pub(crate) struct Balance {
    steps: u16,
    changed_at: Time,
    /// When the last period ended, and the traces finished by then.
    measured: (Time, u64),
    /// Traces finished a second.
    rate: f64,
}

impl Balance {
    /// Out of 65,536.
    pub(crate) fn passed_on(&self) -> u16 {
        self.steps * STEP
    }

    /// Returns whether the share has changed. Walks are a queue too while the coordinator `is_strained`.
    pub(crate) fn tick(&mut self, now: Time, finished: u64, load: Load, is_strained: bool) -> bool {
        let (then, before) = self.measured;
        if now - then < PERIOD {
            return false;
        }
        self.measured = (now, finished);
        let rate = (finished - before) as f64 * 1e6 / (now - then) as f64;
        self.rate = rate.max(self.rate + (rate - self.rate) * 0.2);
        let queue = (load.backlog + if is_strained { load.pulling } else { 0 }) as f64;
        let seconds = (queue - SMALL_QUEUE) / self.rate.max(1.0);
        let within = |value: f64, (least, most): (f64, f64)| ((value - least) / (most - least)).clamp(0.0, 1.0);
        let wanted = (within(seconds, QUEUE_SECONDS).max(within(load.fullness, FULLNESS)) * f64::from(STEPS)) as u16;
        let may_fall = now - self.changed_at >= STEP_DOWN_EVERY;
        let steps = wanted.max(self.steps.saturating_sub(may_fall.into()));
        let has_changed = std::mem::replace(&mut self.steps, steps) != steps;
        if has_changed {
            self.changed_at = now;
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 10,000 traces a second, less those passed on, for 30 s. Returns the longest backlog and the last share.
    fn run(balance: &mut Balance, start_ms: u64, capacity: f64) -> (f64, f64) {
        let (mut backlog, mut finished, mut longest) = (2000.0_f64, balance.measured.1 as f64, 0.0_f64);
        let share = |balance: &Balance| f64::from(balance.passed_on()) / 65_536.0;
        for ms in (start_ms..start_ms + 30_000).step_by(100) {
            backlog += 1000.0 * (1.0 - share(balance));
            let done = (capacity / 10.0).min(backlog - 2000.0);
            (backlog, finished, longest) = (backlog - done, finished + done, longest.max(backlog));
            balance.tick(millis(ms + 100), finished as u64, Load { backlog: backlog as u64, ..Load::default() }, false);
        }
        (longest, share(balance))
    }

    #[test]
    fn a_slow_coordinator_passes_on_what_it_cannot_do_and_takes_it_back() {
        let mut balance = Balance::default();
        assert_eq!(run(&mut balance, 0, 12_000.0).1, 0.0);
        let (longest, share) = run(&mut balance, 30_000, 7000.0);
        assert!(longest < 2.0 * 7000.0 && (0.25..0.35).contains(&share), "{longest} {share}");
        assert_eq!(run(&mut balance, 60_000, 12_000.0).1, 0.0);
    }

    #[test]
    fn one_that_can_do_under_a_third_of_a_sudden_storm_stays_short_of_shedding() {
        let (longest, share) = run(&mut Balance::default(), 0, 3000.0);
        assert!(longest < 2.5 * 3000.0 && (0.65..0.75).contains(&share), "{longest} {share}");
    }
}
