//! The limit on the work in hand: the span bytes of the traces that are being pulled. The hosts' queueing delay drives it.
//!
//! A narrow link or hosts that lack CPU show as that delay. It is a quantile, so one slow host holds up only its own traces.
//! The store has [a bound of its own](super::Commits), since it gets a trace an export delay after it was pulled.

use crate::time::{Micros, millis};

/// The queueing allowed in a round trip to a host. An offer and a roll call then leave half a second of a pin's two.
/// Machines that share their cores show 150 ms with no congestion. See journal/three-bounds-on-admission.md.
const ROUND_TRIP_TARGET: Micros = millis(250);
const LATE_REVIEW: Micros = millis(150);
/// About 25 traces, which no machine that is worth running takes long over.
const LEAST_BYTES: u64 = 512 << 10;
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

pub(crate) fn walk_time(round_trip: Micros) -> Micros {
    WALK_ROUND_TRIPS * round_trip
}

/// What one period showed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub round_trip: Option<Micros>,
    pub in_hand_bytes: u64,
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
    /// Where it rests while hosts are prompt.
    most_bytes: u64,
    round_trip: Delay,
    was_late: bool,
}

impl Limit {
    pub(crate) fn new(memory: u64) -> Self {
        Self { bytes: memory / 2, most_bytes: memory / 2, round_trip: Delay::default(), was_late: false }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn round_trip(&self) -> Micros {
        self.round_trip.latest
    }

    /// The queueing delay, as a share of its target.
    fn pressure(&self) -> f64 {
        self.round_trip.queueing[0].0 as f64 / ROUND_TRIP_TARGET.0 as f64
    }

    pub(crate) fn is_near_target(&self) -> bool {
        self.pressure() > 0.5
    }

    /// Whether the round trips to hosts have been over their target for two periods in a row. Unlike a slow store, that
    /// need not be so for its peers. One period alone is a hiccup, which a loaded coordinator has every few seconds.
    pub(crate) fn are_hosts_delayed(&self) -> bool {
        self.round_trip.queueing.iter().all(|&queueing| queueing > ROUND_TRIP_TARGET)
    }

    /// Reviews that come late show that the driver lacks CPU, before any round trip can. One alone is only a pause.
    pub(crate) fn note_review(&mut self, late_by: Micros, in_hand_bytes: u64) {
        let was_late = std::mem::replace(&mut self.was_late, late_by > LATE_REVIEW / 3);
        if was_late && late_by > LATE_REVIEW && in_hand_bytes > LEAST_BYTES {
            let kept = (LATE_REVIEW.0 as f64 / late_by.0 as f64).max(SHRINK.0);
            self.bytes = self.bytes.min(((kept * in_hand_bytes as f64) as u64).max(LEAST_BYTES));
        }
    }

    pub(crate) fn end_period(&mut self, load: Load) {
        let least = LEAST_BYTES.min(self.most_bytes / 4);
        let is_unloaded = self.bytes == least && load.in_hand_bytes <= 2 * least;
        self.round_trip.note(load.round_trip, is_unloaded);
        let periods = walk_time(self.round_trip.latest).clamp(3 * PERIOD, 10 * PERIOD).0 as f64 / PERIOD.0 as f64;
        let (factor, from) = match self.pressure() {
            // A limit that is above the work in hand has no effect until it is reached.
            pressure if self.are_hosts_delayed() => {
                ((1.0 / pressure).clamp(SHRINK.0, SHRINK.1), self.bytes.min(load.in_hand_bytes))
            }
            1.0.. => (1.0, self.bytes),
            _ => (if self.is_near_target() { GROW_NEAR_TARGET } else { GROW }, self.bytes),
        };
        // A cut shows only once the work in hand has come down to it. To cut again meanwhile would leave nothing for afterwards.
        let deepest = self.bytes.min((load.in_hand_bytes as f64 * SHRINK.0) as u64);
        self.bytes = ((from as f64 * factor.powf(1.0 / periods)) as u64).max(deepest).clamp(least, self.most_bytes);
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
            limit.end_period(Load { round_trip: seen.pop_front(), in_hand_bytes });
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
    fn it_is_not_cut_again_and_again_for_work_that_has_yet_to_drain() {
        let mut limit = Limit::new(2 << 30);
        for round_trip in [60].into_iter().chain([2_000; 60]) {
            limit.end_period(Load { round_trip: Some(millis(round_trip)), in_hand_bytes: 512 << 20 });
        }
        assert_eq!(limit.bytes(), 128 << 20);
    }

    #[test]
    fn hiccups_and_the_jitter_of_shared_machines_do_not_cut_it() {
        let mut limit = Limit::new(2 << 30);
        for round_trip in [40, 120, 220, 210, 230, 600, 150].repeat(10) {
            limit.end_period(Load { round_trip: Some(millis(round_trip)), in_hand_bytes: 200 << 20 });
            assert_eq!(limit.bytes(), 1 << 30);
        }
    }
}
