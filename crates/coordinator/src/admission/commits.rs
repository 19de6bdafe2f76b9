//! What the store's commits show, and the *window* that follows while the store is the bottleneck.
//!
//! The store gets a trace an export delay after it began, so a limit that answered to commit delay would swing with that
//! period. The window instead counts every trace that has begun, and holds what the store can commit in time.
//! See journal/three-bounds-on-admission.md.

use std::collections::VecDeque;

use crate::fleet::quantile;
use crate::time::{Instant, Micros, millis};

/// A loaded store that keeps up takes up to a second over a commit.
const TARGET: Micros = millis(1_200);
/// The window holds what is committed in the export delay and this. It is over the target, so that a store which is still
/// the bottleneck goes on showing that.
const QUEUEING: Micros = millis(1_700);
/// One period has only a pack or two, which may all be a slow shard's.
const MEASURED_OVER: Micros = millis(2_000);
/// Longer than a trace takes from its beginning to its commit. A window that followed a dip in the commits would begin
/// fewer traces, and so make the next dip.
const BEST_OVER: Micros = millis(10_000);
/// A store that is slow at any load is still given this many traces.
const LEAST_WINDOW: usize = 4_000;

#[derive(Clone, Copy, Debug)]
struct Period {
    ended_at: Instant,
    median: Micros,
    count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Commits {
    /// How long each of this period's has taken.
    pub samples: Vec<Micros>,
    /// The recent ones that had a commit.
    periods: VecDeque<Period>,
    /// Over all of those.
    median: Micros,
    count: usize,
    /// The recent values of `count` with which the store was delayed.
    delayed_counts: VecDeque<(Instant, usize)>,
}

impl Commits {
    /// Returns whether the period had a commit.
    pub(crate) fn end_period(&mut self, now: Instant) -> bool {
        let (median, count) = (quantile(&mut self.samples, 2), self.samples.len());
        self.samples.clear();
        self.periods.extend(median.map(|median| Period { ended_at: now, median, count }));
        self.periods.retain(|period| now - period.ended_at < MEASURED_OVER);
        let mut periods = Vec::from_iter(&self.periods);
        periods.sort_unstable_by_key(|period| period.median);
        self.count = periods.iter().map(|period| period.count).sum();
        let mut quicker = 0;
        let middle = periods.into_iter().find(|period| {
            quicker += period.count;
            2 * quicker >= self.count
        });
        self.median = middle.map_or(Micros::ZERO, |period| period.median);
        self.delayed_counts.extend(self.is_store_delayed().then_some((now, self.count)));
        self.delayed_counts.retain(|&(counted_at, _)| now - counted_at < BEST_OVER);
        count > 0
    }

    /// Zero if the store has committed nothing lately.
    pub(crate) fn median(&self) -> Micros {
        self.median
    }

    pub(crate) fn is_store_delayed(&self) -> bool {
        self.median > TARGET
    }

    /// The most traces that may have begun and not be stored.
    pub(crate) fn window(&self, export_delay: Micros) -> usize {
        let best = self.delayed_counts.iter().map(|&(_, count)| count).max().unwrap_or(0);
        let in_time = best * (export_delay + QUEUEING).0 as usize / MEASURED_OVER.0 as usize;
        if self.is_store_delayed() { in_time.max(LEAST_WINDOW) } else { usize::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::PERIOD;

    /// A coordinator that could begin 300 traces in a period, each of which reaches the store 58 periods later. Returns
    /// the traces that are committed in the second minute, and their longest commit.
    fn run(least_commit: Micros, committed_in_a_period: impl Fn(i64) -> usize) -> (usize, Micros) {
        let (mut commits, mut begun, mut taken) = (Commits::default(), VecDeque::new(), Vec::new());
        for period in 0..1_200 {
            let now = Instant::START + period * PERIOD;
            let done = std::iter::from_fn(|| begun.pop_front_if(|sent_at| *sent_at + least_commit <= now));
            commits.samples.extend(done.take(committed_in_a_period(period)).map(|sent_at: Instant| now - sent_at));
            taken.extend(commits.samples.iter().copied().filter(|_| period >= 600));
            commits.end_period(now);
            let room = commits.window(millis(6_000)).saturating_sub(begun.len());
            begun.extend(std::iter::repeat_n(now + 58 * PERIOD, room.min(300)));
        }
        (taken.len(), taken.into_iter().max().unwrap())
    }

    #[test]
    fn a_store_that_is_offered_three_times_too_much_stays_busy_and_in_time() {
        let (committed, longest) = run(millis(300), |_| 100);
        assert!(committed == 60_000 && longest < millis(3_000), "{committed} {longest:?}");
    }

    #[test]
    fn a_store_that_is_slow_at_any_load_is_given_the_whole_load() {
        for ms in [1_300, 1_600, 2_000] {
            let (committed, _) = run(millis(ms), |_| usize::MAX);
            assert!(committed >= 175_000, "{committed} of 180,000 with commits of {ms} ms");
        }
    }

    #[test]
    fn a_store_that_stalls_for_a_second_now_and_then_holds_nothing_back() {
        assert_eq!(run(millis(300), |period| if period % 50 < 10 { 0 } else { 450 }).0, 180_000);
    }
}
