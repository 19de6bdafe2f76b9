//! How far behind the tier is, and so how many new traces it can take.
//!
//! Work queues in two places: before the store, where it may wait for seconds, and before this coordinator, for its
//! threads or its network, where each round of a walk waits again and pins come late. Once either queue is too long, the
//! traces in hand are held to a window.
//! Their number is known at once, so it can be held steady; the delays are known late, and only size the window.

use backtrail_model::{Class, TraceId};

use super::slices::Slices;
use super::spread::Spread;
use crate::time::{Time, millis};

/// A window is set when the backlog has been over this many seconds of work for [`PERSISTENCE`].
const START_AT_SECONDS: f64 = 2.5;
const PERSISTENCE: Time = millis(1000);
/// It leaves room for this many seconds of backlog, and for as many walks as give this round trip.
const TARGET_SECONDS: f64 = 1.2;
const TARGET_ROUND_TRIP: Time = millis(260);
/// Or this delay on the busiest links. Past it they crowd each other out, and less is stored.
const TARGET_LINK_DELAY: Time = millis(130);
/// The spread of the answers counts in full when the mean walk lasts this long, which is over twice the usual.
const LONG_WALK_SECONDS: f64 = 0.6;
/// The window is at most this many times what has lately been in hand.
const WINDOW_GROWTH: f64 = 1.5;
/// The budget closes the gap to the window in this many seconds.
const STEER_SECONDS: f64 = 0.75;
/// The window is dropped when nothing has been shed for this long.
const CALM: Time = millis(2000);
/// The weight of the latest measurement in each running mean.
const WEIGHT: f64 = 0.3;
const STEADY_WEIGHT: f64 = 0.1;
/// A smaller backlog never starts shedding. A lightly loaded tier has not shown its rate, and a store that stalls for a
/// few seconds looks like a very slow one.
const SMALL_BACKLOG: f64 = 5000.0;
/// No window is smaller. A slow round trip does not count with fewer traces in hand, or while every thread here has time
/// to spare: shedding cannot shorten a delay that all hosts or links have, and would go on until nothing was admitted.
const ENOUGH_TO_CONGEST: f64 = 2000.0;
const STRAINED: f64 = 0.88;
/// Time to spare is less strain than this: without a window, and with one. The deciding thread also rests while the
/// machine or its network is full.
const AT_EASE: (f64, f64) = (0.82, 0.7);
/// A longer round trip shows that answers queue.
const QUEUEING: Time = millis(195);
/// The answers of one slow host, a few hundred in a row, move the median little.
const MEDIAN_STEP: Time = 100;

/// Past any of these, a new trace is refused at once. Steering alone would let a flood in for its first second.
struct Limits {
    /// Without a window. A walk takes three or four, and must end within 2 s.
    round_trip: Time,
    /// Walks under way, in seconds of the tier's rate, once that is known.
    walking_seconds: f64,
    /// With one: all work in hand, in windows.
    windows: f64,
    /// All work in hand: so many traces, or so many seconds of the rate achieved if that is more.
    in_hand: (f64, f64),
}

const SLOW: Limits = Limits { round_trip: millis(400), walking_seconds: 0.9, windows: 1.3, in_hand: (30_000.0, 3.0) };
const ERROR: Limits = Limits { round_trip: millis(500), walking_seconds: 1.1, windows: 1.6, in_hand: (45_000.0, 4.0) };

/// How full the coordinator is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub backlog: u64,
    pub pulling: u64,
    /// The share of the table of traces that is in use.
    pub fullness: f64,
    /// The share of the memory for span bytes that is in use.
    pub held: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Pressure {
    /// A running median of the time from asking a host to reading its first answer.
    round_trip: Time,
    spread: Spread,
    /// The spread of the answers, weighed by how long walks last. It counts however idle the threads here are.
    link_delay: Time,
    pub strain: f64,
    pub slices: Slices,
    /// The part of the backlog that waits for the few shards that are behind. Refusing other traces is no help to it.
    stranded: u64,
    finished_in_period: u64,
    queued_in_period: u64,
    /// Running means: of the traces finished a second, of those in hand, of those being pulled, and of the own delay.
    means: [f64; 4],
    /// The fading peak of that rate.
    peak_rate: f64,
    /// A slower mean of that rate. Walks end in a burst when admission is cut, which shows no more room.
    steady_rate: f64,
    was_queueing: bool,
    /// The rate held steady while answers queued, so it is all that the tier can do.
    is_saturated: bool,
    over_since: Option<Time>,
    /// The traces to keep in hand, while the tier is overloaded.
    window: Option<f64>,
    overloaded_at: Time,
}

impl Pressure {
    pub(crate) fn note_round_trip(&mut self, time: Time) {
        self.round_trip += (time - self.round_trip).clamp(-MEDIAN_STEP, MEDIAN_STEP);
        self.spread.note(time);
    }

    pub(crate) fn round_trip(&self) -> Time {
        self.round_trip
    }

    pub(crate) fn is_strained(&self) -> bool {
        self.strain >= STRAINED
    }

    pub(crate) fn is_short_of_cpu(&self, load: Load) -> bool {
        self.is_strained() && (self.window.is_some() || self.in_hand(load) > ENOUGH_TO_CONGEST)
    }

    /// The round trip, as far as it can be this coordinator's doing.
    fn own_delay(&self) -> Time {
        let at_ease = if self.window.is_some() { AT_EASE.1 } else { AT_EASE.0 };
        if self.strain >= at_ease { self.round_trip } else { self.round_trip.min(TARGET_ROUND_TRIP * 2 / 3) }
    }

    pub(crate) fn note_finished(&mut self, had_queued: bool) {
        self.queued_in_period += u64::from(had_queued);
        self.finished_in_period += 1;
    }

    pub(super) fn rate(&self) -> f64 {
        self.means[0]
    }

    pub(super) fn peak_rate(&self) -> f64 {
        self.peak_rate
    }

    fn in_hand(&self, load: Load) -> f64 {
        (load.backlog.saturating_sub(self.stranded) + load.pulling) as f64
    }

    /// Busy links that hold up the walks show both as a spread and as walks that last. Either alone is ordinary.
    fn weigh_spread(&mut self, walk_seconds: f64) {
        let [latest, before] = self.spread.end_period();
        // One stall is no reason to begin.
        let spread = if self.window.is_some() { latest } else { latest.min(before) };
        self.link_delay = (spread as f64 * (walk_seconds / LONG_WALK_SECONDS).min(2.0)) as Time;
    }

    /// Ends a period of so many seconds. Returns the traces a second to admit in the next, if there is a limit.
    pub(super) fn end_period(&mut self, seconds: f64, now: Time, load: Load, is_shedding: bool) -> Option<f64> {
        let finished = std::mem::take(&mut self.finished_in_period);
        // Where most traces pass at once, the backlog waits for shards that are away, and refusing others is no help.
        let is_one_queue = 2 * std::mem::take(&mut self.queued_in_period) > finished;
        self.stranded = self.slices.stranded();
        self.weigh_spread(load.pulling as f64 / self.peak_rate.max(finished as f64 / seconds).max(1.0));
        let delay = self.own_delay().max(self.link_delay * TARGET_ROUND_TRIP / TARGET_LINK_DELAY);
        let latest = [finished as f64 / seconds, self.in_hand(load), load.pulling as f64, delay as f64];
        let is_queueing = self.own_delay() > QUEUEING;
        let was_queueing = std::mem::replace(&mut self.was_queueing, is_queueing);
        self.is_saturated = was_queueing && (0.6..1.25).contains(&(latest[0] / self.peak_rate));
        self.means.iter_mut().zip(latest).for_each(|(mean, latest)| *mean += (latest - *mean) * WEIGHT);
        let [rate, in_hand, pulling, delay] = self.means;
        self.steady_rate += (latest[0] - self.steady_rate) * if self.window.is_some() { STEADY_WEIGHT } else { WEIGHT };
        // A store that is away says nothing about capacity.
        if finished > 0 {
            self.peak_rate = rate.max(self.peak_rate * 0.97);
        }

        let is_over =
            is_one_queue && self.in_hand(load) - latest[2] > SMALL_BACKLOG.max(self.peak_rate * START_AT_SECONDS);
        self.over_since = is_over.then(|| self.over_since.unwrap_or(now));
        let is_behind = self.over_since.is_some_and(|since| now - since >= PERSISTENCE);
        if is_shedding || is_behind || self.is_flooded(Class::Slow, load) {
            self.overloaded_at = now;
        } else if self.window.is_none() || now - self.overloaded_at > CALM {
            self.window = None;
            return None;
        }
        // The delay follows late and more than in proportion, so a full correction would overshoot.
        let mut for_walks = in_hand * (TARGET_ROUND_TRIP as f64 / delay).sqrt().min(WINDOW_GROWTH);
        // The median hides a queue at the few hosts that every trace passes.
        if delay > QUEUEING as f64 {
            for_walks = for_walks.min(in_hand - pulling + self.peak_rate * SLOW.walking_seconds);
        }
        let for_store = pulling + self.peak_rate * TARGET_SECONDS;
        let window = *self.window.insert(for_walks.min(for_store).max(ENOUGH_TO_CONGEST));
        Some((self.steady_rate + (window - self.in_hand(load)) / STEER_SECONDS).max(0.0))
    }

    /// Whether a new trace of this class is to be refused, whatever the budget.
    pub(super) fn is_flooded(&self, class: Class, load: Load) -> bool {
        let limits = match class {
            Class::Slow => SLOW,
            Class::Error => ERROR,
            Class::Manual => return false,
        };
        let in_hand = self.in_hand(load);
        let has_many_walks = load.pulling as f64 > self.peak_rate * limits.walking_seconds;
        let is_congested = match self.window {
            // The first window is about what is already in hand, and a multiple of that would pin late.
            Some(window) => in_hand > window * limits.windows || (has_many_walks && self.own_delay() > QUEUEING),
            None if self.link_delay > limits.round_trip => true,
            // Requests that run long keep walks under way too, so their number alone shows nothing.
            None if self.is_saturated && has_many_walks => self.own_delay() > QUEUEING,
            None => self.own_delay() > limits.round_trip,
        };
        in_hand > self.most_in_hand(limits) || (is_congested && in_hand > ENOUGH_TO_CONGEST)
    }

    /// Whether to refuse a trace for the queue at its shard. That is done once some trace must be refused, or
    /// the shard has the most work that the whole tier may. It would otherwise get all of the backlog, and its
    /// traces would wait as many times longer as there are shards.
    pub(super) fn is_shard_full(&self, trace: TraceId, is_shedding: bool) -> bool {
        (is_shedding || self.stranded as f64 > self.most_in_hand(SLOW))
            && self.slices.is_over_share(trace, self.peak_rate * START_AT_SECONDS)
    }

    fn most_in_hand(&self, Limits { in_hand: (traces, seconds), .. }: Limits) -> f64 {
        traces.max(self.peak_rate * seconds)
    }
}
