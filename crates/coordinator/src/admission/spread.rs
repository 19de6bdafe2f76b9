//! How much longer the slowest answers take than the usual one.
//!
//! A full network shares itself out equally between links, so its whole queue stands on the links of the few hosts that
//! most traces pass. The median answer does not show that. Hosts that are all slow alike have no spread.

use crate::time::{Time, millis};

const STEP: Time = millis(20);
const STEPS: usize = 128;
/// One answer in this many counts as slow. That is more than any one host of a large fleet gives, and fewer than a
/// service that every trace passes.
const SLOW_ONE_IN: u32 = 20;
/// Fewer answers in a period show nothing.
const FEWEST: u32 = 500;

#[derive(Debug)]
pub(super) struct Spread {
    /// This period's answers, by their time.
    answers: [u32; STEPS],
    /// The spread of the period before.
    last: Time,
}

impl Default for Spread {
    fn default() -> Self {
        Self { answers: [0; STEPS], last: 0 }
    }
}

impl Spread {
    pub(super) fn note(&mut self, time: Time) {
        self.answers[((time / STEP) as usize).min(STEPS - 1)] += 1;
    }

    /// Returns the spread of this period, and of the one before.
    pub(super) fn end_period(&mut self) -> [Time; 2] {
        let answers = std::mem::replace(&mut self.answers, [0; STEPS]);
        let total: u32 = answers.iter().sum();
        let of_slowest = |count: u32| {
            let mut slower = 0;
            let step = answers.iter().rposition(|&answers| {
                slower += answers;
                slower > count
            });
            step.unwrap_or(0) as Time * STEP
        };
        // A frame waits for its turn at each end, so slow hosts' answers differ by half their median anyway.
        let excess = of_slowest(total / SLOW_ONE_IN) - of_slowest(total / 2) * 3 / 2;
        let spread = if total < FEWEST { 0 } else { excess.max(0) };
        [spread, std::mem::replace(&mut self.last, spread)]
    }
}
