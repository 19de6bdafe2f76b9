//! The limit on the work in hand, in span bytes. Queueing delay drives it.
//!
//! Whatever is short (this machine's CPU, its link, the hosts' CPU or the store) shows as delay, so no cause needs a
//! rule of its own. The delays are quantiles, so one slow host or shard holds up only its own traces.

use crate::time::{Micros, millis};

/// The queueing allowed in a round trip to a host. A walk takes about four, and one that is not done in a second is put
/// to the whole fleet. That must stay rare at the limit, or it would add to the load just when there is none to spare.
const ROUND_TRIP_TARGET: Micros = millis(150);
/// The queueing allowed in a commit: twice the longest that the store's client gathers a pack.
const COMMIT_TARGET: Micros = millis(500);
/// About 200 traces, which no machine that is worth running takes long over.
const LEAST_BYTES: u64 = 4 << 20;
/// The factors for the time that a change takes to show, which is the time that a trace takes. Were they for a fixed
/// time, the limit would swing the more widely the longer the queues are. Near the target it grows slowly, so that it settles.
/// It shrinks in proportion to the excess delay, between these bounds.
const SHRINK: (f64, f64) = (0.25, 0.7);
const GROW: f64 = 2.0;
const GROW_NEAR_TARGET: f64 = 1.1;
/// The limit is reviewed this often. A change takes from three to ten periods to show.
pub(crate) const PERIOD: Micros = millis(100);
/// The round trips in a typical walk: the depth of a request that touches a dozen hosts.
const WALK_ROUND_TRIPS: i64 = 4;

/// The time that a trace takes once it has started.
pub(crate) fn trace_time(round_trip: Micros, commit: Micros) -> Micros {
    WALK_ROUND_TRIPS * round_trip + commit
}

/// What one period showed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub round_trip: Option<Micros>,
    /// `None` if nothing was committed.
    pub commit: Option<Micros>,
    pub in_hand_bytes: u64,
    /// Some trace waited for the limit.
    pub is_blocked: bool,
}

/// A delay, and the part of it that is not queueing.
#[derive(Clone, Copy, Debug, Default)]
struct Delay {
    latest: Micros,
    least: Option<Micros>,
    /// In the last period, and in the one before.
    queueing: [Micros; 2],
}

impl Delay {
    /// A delay that remains with almost nothing in hand is not this coordinator's to shorten.
    fn note(&mut self, sample: Option<Micros>, is_unloaded: bool) {
        self.queueing = [Micros::ZERO, self.queueing[0]];
        let Some(sample) = sample else { return };
        let least = self.least.filter(|_| !is_unloaded).map_or(sample, |least| least.min(sample));
        (self.latest, self.least, self.queueing[0]) = (sample, Some(least), sample - least);
    }
}

#[derive(Debug)]
pub(crate) struct Limit {
    bytes: u64,
    memory: u64,
    round_trip: Delay,
    commit: Delay,
}

impl Limit {
    pub(crate) fn new(memory: u64) -> Self {
        let (round_trip, commit) = Default::default();
        let limit = Self { bytes: 0, memory, round_trip, commit };
        Self { bytes: limit.resting_bytes(), ..limit }
    }

    /// Where it rests while nothing waits. With the default memory, that is half a second of a storm.
    fn resting_bytes(&self) -> u64 {
        self.memory / 8
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn round_trip(&self) -> Micros {
        self.round_trip.latest
    }

    pub(crate) fn commit(&self) -> Micros {
        self.commit.latest
    }

    /// The greater of the two queueing delays, as a share of its target.
    fn pressure(&self) -> f64 {
        let share = |delay: Delay, target: Micros| delay.queueing[0].0 as f64 / target.0 as f64;
        share(self.round_trip, ROUND_TRIP_TARGET).max(share(self.commit, COMMIT_TARGET))
    }

    pub(crate) fn is_near_target(&self) -> bool {
        self.pressure() > 2.0 / 3.0
    }

    /// Whether hosts answer well within their target, so that any pressure is the store's.
    pub(crate) fn are_hosts_prompt(&self) -> bool {
        self.round_trip.queueing.iter().all(|&queueing| queueing < ROUND_TRIP_TARGET.over(2))
    }

    pub(crate) fn is_store_delayed(&self) -> bool {
        self.commit.least.is_some_and(|least| self.commit.latest - least > COMMIT_TARGET)
    }

    /// Whether the round trips to hosts have been over their target for two periods in a row. Unlike a slow store, that
    /// need not be so for its peers. One period alone is a hiccup, which a loaded coordinator has every few seconds.
    pub(crate) fn are_hosts_delayed(&self) -> bool {
        self.round_trip.queueing.iter().all(|&queueing| queueing > ROUND_TRIP_TARGET)
    }

    /// A review that comes late with much in hand shows a shortage of CPU, before any round trip can. The offers that
    /// have piled up meanwhile must not all begin.
    pub(crate) fn note_late_review(&mut self, late_by: Micros, in_hand_bytes: u64) {
        if late_by > ROUND_TRIP_TARGET && in_hand_bytes > LEAST_BYTES {
            let kept = (ROUND_TRIP_TARGET.0 as f64 / late_by.0 as f64).max(SHRINK.0);
            self.bytes = self.bytes.min(((kept * in_hand_bytes as f64) as u64).max(LEAST_BYTES));
        }
    }

    pub(crate) fn end_period(&mut self, load: Load) {
        let least = LEAST_BYTES.min(self.resting_bytes());
        let is_unloaded = self.bytes == least && load.in_hand_bytes <= 2 * least;
        self.round_trip.note(load.round_trip, is_unloaded);
        self.commit.note(load.commit, is_unloaded);
        let periods = trace_time(self.round_trip.latest, self.commit.latest).clamp(3 * PERIOD, 10 * PERIOD).0 as f64
            / PERIOD.0 as f64;
        let scaled = |factor: f64| (self.bytes as f64 * factor.powf(1.0 / periods)) as u64;
        self.bytes = if self.pressure() > 1.0 {
            // A limit that is far above the work in hand halves, since it has no effect until it is reached.
            scaled((1.0 / self.pressure()).clamp(SHRINK.0, SHRINK.1))
                .min(load.in_hand_bytes.max(self.bytes / 2))
                .max(least)
        } else {
            let most = if load.is_blocked && load.commit.is_some() { self.memory / 2 } else { self.resting_bytes() };
            let grown = scaled(if self.is_near_target() { GROW_NEAR_TARGET } else { GROW }).min(most);
            // Above its resting place, it sinks back once nothing waits.
            grown.max(if load.is_blocked { self.bytes } else { scaled(1.0 / GROW_NEAR_TARGET) })
        };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A bottleneck of so many bytes a second behind a fixed delay, with endless demand. The delay is seen two periods
    /// late. Returns the share of the bottleneck that is used, and the longest round trip, once it has settled.
    fn saturate(limit: &mut Limit, bytes_per_s: f64, fixed: Micros) -> (f64, Micros) {
        let (mut seen, mut used, mut longest) = (VecDeque::from([fixed; 2]), 0.0, Micros::ZERO);
        for period in 0..300 {
            let in_hand_bytes = limit.bytes();
            let queued = in_hand_bytes as f64 / bytes_per_s * 1e6;
            seen.push_back(fixed.max(Micros(queued as i64)));
            limit.end_period(Load {
                round_trip: seen.pop_front(),
                commit: Some(Micros::ZERO),
                in_hand_bytes,
                is_blocked: true,
            });
            if period >= 100 {
                (used, longest) = (used + (queued / fixed.0 as f64).min(1.0) / 200.0, longest.max(seen[1]));
            }
        }
        (used, longest)
    }

    #[test]
    fn it_keeps_any_bottleneck_busy_with_a_short_queue() {
        let mut limit = Limit::new(2 << 30);
        for bytes_per_s in [50e6, 900e6, 25e6, 300e6] {
            let (used, longest) = saturate(&mut limit, bytes_per_s, millis(50));
            assert!(used > 0.99 && longest < millis(450), "{bytes_per_s}: {used} {longest:?}");
        }
    }

    #[test]
    fn a_delay_that_load_did_not_cause_does_not_hold_it_down() {
        let mut limit = Limit::new(2 << 30);
        saturate(&mut limit, 200e6, millis(10));
        let (used, _) = saturate(&mut limit, 200e6, millis(600));
        assert!(used > 0.85, "{used}");
    }

    #[test]
    fn it_does_not_grow_while_the_store_commits_nothing() {
        let mut limit = Limit::new(2 << 30);
        (0..100).for_each(|_| limit.end_period(Load { is_blocked: true, ..Load::default() }));
        assert_eq!(limit.bytes(), 256 << 20);
    }
}
