//! How far behind the tier is, and so how many new traces it can take.
//!
//! The limits are on waiting time, not on a configured rate. Work queues in two places: before the store, where it
//! may wait for seconds, and before this coordinator, where each round of a walk waits again and pins come late.

use backtrail_model::Class;

use crate::time::{Time, millis};

/// Shedding starts when the backlog has been over this many seconds of work for [`PERSISTENCE`].
const START_AT_SECONDS: f64 = 2.5;
const PERSISTENCE: Time = millis(1000);
/// It then steers the backlog to this many seconds, correcting the difference over [`STEER_SECONDS`].
const TARGET_SECONDS: f64 = 1.2;
const STEER_SECONDS: f64 = 4.0;
/// A smaller backlog is never a reason to shed.
const SMALL_BACKLOG: f64 = 500.0;
/// Nor is a slow round trip with fewer traces in hand, or while every thread here has time to spare. Shedding cannot
/// shorten a delay in the hosts or the network, and would go on until nothing was admitted.
const ENOUGH_TO_CONGEST: u64 = 2000;
const STRAINED: f64 = 0.88;
/// Shedding steers the round trip to this. The budget changes by this share of the difference, within these bounds.
const TARGET_ROUND_TRIP: Time = millis(260);
const ROUND_TRIP_GAIN: f64 = 0.2;
const BUDGET_BOUNDS: (f64, f64) = (0.7, 1.5);
/// The answers of one slow host, a few hundred in a row, move the median little.
const MEDIAN_STEP: Time = 100;

/// Past any of these, a new trace is refused at once. Steering alone would let a flood in for its first second.
struct Limits {
    /// A walk takes three or four, and must end within 2 s.
    round_trip: Time,
    /// Walks under way, in seconds of the tier's rate, once that is known.
    walking_seconds: f64,
    /// All work in hand: so many traces, or so many seconds of the rate achieved if that is more.
    in_hand: (f64, f64),
}

const SLOW: Limits = Limits { round_trip: millis(400), walking_seconds: 0.9, in_hand: (30_000.0, 3.0) };
const ERROR: Limits = Limits { round_trip: millis(500), walking_seconds: 1.1, in_hand: (45_000.0, 4.0) };

/// How full the coordinator is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub backlog: u64,
    pub pulling: u64,
    /// The share of the table of traces that is in use.
    pub fullness: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Pressure {
    /// A running median of the time from asking a host to reading its first answer.
    round_trip: Time,
    pub strain: f64,
    finished_in_window: u64,
    queued_in_window: u64,
    /// Traces finished a second: smoothed, and the fading peak of that.
    rate: f64,
    peak_rate: f64,
    was_queueing: bool,
    /// The rate held steady while answers queued, so it is all that the tier can do.
    is_saturated: bool,
    over_since: Option<Time>,
}

impl Pressure {
    pub(crate) fn note_round_trip(&mut self, time: Time) {
        self.round_trip += (time - self.round_trip).clamp(-MEDIAN_STEP, MEDIAN_STEP);
    }

    pub(crate) fn round_trip(&self) -> Time {
        self.round_trip
    }

    pub(crate) fn is_strained(&self) -> bool {
        self.strain >= STRAINED
    }

    /// The round trip, as far as it can be this coordinator's doing.
    fn own_delay(&self) -> Time {
        if self.is_strained() { self.round_trip } else { self.round_trip.min(TARGET_ROUND_TRIP / 2) }
    }

    pub(crate) fn note_finished(&mut self, had_queued: bool) {
        self.queued_in_window += u64::from(had_queued);
        self.finished_in_window += 1;
    }

    pub(super) fn peak_rate(&self) -> f64 {
        self.peak_rate
    }

    /// Ends a window of so many seconds. Returns whether the backlog calls for shedding.
    pub(super) fn end_window(&mut self, seconds: f64, now: Time, load: Load) -> bool {
        let finished = std::mem::take(&mut self.finished_in_window);
        // Where most traces pass at once, the backlog waits for shards that are away, and refusing others is no help.
        let is_one_queue = 2 * std::mem::take(&mut self.queued_in_window) > finished;
        let rate = finished as f64 / seconds;
        let is_queueing = self.own_delay() > TARGET_ROUND_TRIP * 3 / 4;
        let was_queueing = std::mem::replace(&mut self.was_queueing, is_queueing);
        self.is_saturated = was_queueing && (0.6..1.25).contains(&(rate / self.peak_rate));
        self.rate += (rate - self.rate) * 0.3;
        // A store that is away says nothing about capacity.
        if rate > 0.0 {
            self.peak_rate = self.rate.max(self.peak_rate * 0.97);
        }
        let is_over = is_one_queue && load.backlog as f64 > SMALL_BACKLOG.max(self.peak_rate * START_AT_SECONDS);
        self.over_since = is_over.then(|| self.over_since.unwrap_or(now));
        self.over_since.is_some_and(|since| now - since >= PERSISTENCE)
    }

    pub(super) fn is_flooded(&self, class: Class, load: Load, is_shedding: bool) -> bool {
        let limits = match class {
            Class::Slow => SLOW,
            Class::Error => ERROR,
            Class::Manual => return false,
        };
        let (in_hand, (traces, seconds)) = (load.backlog + load.pulling, limits.in_hand);
        // Requests that run long keep walks under way too, so their number alone shows nothing.
        let knows_rate = (is_shedding || self.is_saturated) && self.own_delay() > TARGET_ROUND_TRIP;
        let is_congested = self.own_delay() > limits.round_trip
            || (knows_rate && load.pulling as f64 > self.peak_rate * limits.walking_seconds);
        in_hand as f64 > traces.max(self.peak_rate * seconds) || (is_congested && in_hand > ENOUGH_TO_CONGEST)
    }

    /// The traces a second to admit while shedding.
    pub(super) fn budget(&self, load: Load) -> f64 {
        let (backlog, target) = (load.backlog as f64, SMALL_BACKLOG.max(self.peak_rate * TARGET_SECONDS));
        let mut budget = (self.peak_rate + (target - backlog) / STEER_SECONDS).max(self.peak_rate / 4.0);
        // A tier with next to no backlog has room that its rate does not show.
        if backlog < target / 3.0 {
            budget *= 1.5;
        }
        if load.backlog + load.pulling <= ENOUGH_TO_CONGEST {
            return budget;
        }
        let slack = (TARGET_ROUND_TRIP - self.own_delay()) as f64 / TARGET_ROUND_TRIP as f64;
        let share = (1.0 + ROUND_TRIP_GAIN * slack).clamp(BUDGET_BOUNDS.0, BUDGET_BOUNDS.1);
        budget.min(self.rate.max(self.peak_rate * 0.75) * share)
    }
}
