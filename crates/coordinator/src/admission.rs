//! Admission: which new traces are collected when more are offered than the tier can store.
//!
//! The limit is on waiting time, not on a configured rate. While the backlog is more than a few seconds of the rate
//! lately achieved, or hosts' answers queue for so long that walks would pin late, a budget near that rate is shared
//! out: by class, then equally between kinds, then by the trace's rank.

use std::collections::BTreeMap;

use backtrail_model::{Class, Shedding, TraceId};

use crate::time::{Time, millis};

const WINDOW: Time = millis(250);
/// Shedding starts when the backlog has been over this many seconds of work for [`PERSISTENCE`].
const START_AT_SECONDS: f64 = 2.5;
const PERSISTENCE: Time = millis(1000);
/// It then steers the backlog to this many seconds, correcting the difference over [`STEER_SECONDS`].
const TARGET_SECONDS: f64 = 1.2;
const STEER_SECONDS: f64 = 4.0;
/// A smaller backlog is never a reason to shed.
const SMALL_BACKLOG: f64 = 500.0;
/// By class: the work in hand, in traces and in seconds at the rate achieved, past both of which a new trace is refused
/// at once. A flood of twenty times the capacity would otherwise admit a minute of work before shedding had begun.
const FLOOD: [(f64, f64); 2] = [(30_000.0, 3.0), (45_000.0, 4.0)];
/// By class: the round trip to hosts past which a new trace is refused at once, if this many are in hand. A walk
/// takes three or four, and must end within 2 s.
const CONGESTED: [Time; 2] = [millis(400), millis(500)];
const ENOUGH_TO_CONGEST: u64 = 2000;
/// By class: once the tier's rate is known, walks under way are held to this many seconds of it.
const WALKING_SECONDS: [f64; 2] = [0.9, 1.1];
/// Shedding steers the round trip to this. The budget changes by this share of the difference, within these bounds.
const TARGET_ROUND_TRIP: Time = millis(260);
const ROUND_TRIP_GAIN: f64 = 0.35;
const BUDGET_BOUNDS: (f64, f64) = (0.6, 1.5);
/// Errors get a budget only once slow traces have been shut out for this long. By then the work in hand has shown the
/// tier's rate.
const SHUT_FIRST: Time = millis(1000);
/// The answers of one slow host, a few hundred in a row, move the median little.
const MEDIAN_STEP: Time = 100;
const ERRORS_SHARE: f64 = 0.75;
/// A kind of error is never refused while it has fewer offers a second than this, and than its fair share of half the
/// tier.
const RARE: f64 = 50.0;
/// A class stays shut for this long after the class above it was last shed.
const HOLD_SHUT: Time = millis(2000);
/// Kinds beyond this many in a class are treated as one.
const MAX_KINDS: usize = 8192;
/// Agents are told of this many kinds; the rest are shed here.
const KINDS_ADVERTISED: usize = 128;
/// The share at which a class that was shut is opened, to learn its demand.
const PROBE_RANK: u16 = u16::MAX / 256;

/// How full the coordinator is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub backlog: u64,
    pub pulling: u64,
    /// The share of the table of traces that is in use.
    pub fullness: f64,
}

/// Offers a second, as they would be if agents shed nothing.
#[derive(Clone, Copy, Debug, Default)]
struct Demand {
    rate: f64,
    in_window: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    exact: Shedding,
    /// Admits at least all that `exact` does.
    pub advertised: Shedding,
    demand: [BTreeMap<u32, Demand>; Class::ALL.len()],
    window_start: Time,
    finished_in_window: u64,
    /// Traces finished a second: smoothed, and the fading peak of that.
    rate: f64,
    peak_rate: f64,
    is_steady: bool,
    over_since: Option<Time>,
    errors_shed_at: Option<Time>,
    slow_shut_at: Option<Time>,
    /// Errors admitted in this window and in the last.
    errors_admitted: (u64, u64),
    rare_below: f64,
    /// A running median.
    pub round_trip: Time,
}

impl Admission {
    pub(crate) fn is_shedding(&self) -> bool {
        self.exact.class.is_some()
    }

    /// Counts the offer of a new trace, and says whether to collect it.
    pub(crate) fn admit(&mut self, trace: TraceId, class: Class, kind: u32, load: Load, now: Time) -> bool {
        let mut is_rare = false;
        if let Some(highest) = self.advertised.highest_rank(class, kind).filter(|&rank| trace.shed_rank() <= rank) {
            let kinds = &mut self.demand[class as usize];
            let kind = if kinds.len() < MAX_KINDS || kinds.contains_key(&kind) { kind } else { 0 };
            let demand = kinds.entry(kind).or_default();
            demand.in_window += 65_536.0 / (f64::from(highest) + 1.0);
            is_rare = class == Class::Error && demand.in_window.max(demand.rate) < self.rare_below.max(RARE / 5.0);
        }
        let room = [0.7, 0.95, 1.0][class as usize];
        let has_room = load.fullness < room && (is_rare || !self.is_flooded(class, load));
        if !has_room && class == Class::Error {
            self.errors_shed_at = Some(now);
        }
        let is_shut = class == Class::Slow && self.holds_slow_shut(now);
        let is_admitted = has_room && !is_shut && (is_rare || self.exact.admits(trace, class, kind));
        self.errors_admitted.0 += u64::from(is_admitted && class == Class::Error);
        is_admitted
    }

    /// Whether errors alone would keep the tier busy. Otherwise none is refused to clear a queue of slow traces.
    fn is_busy_with_errors(&self) -> bool {
        let (now, before) = self.errors_admitted;
        self.is_shedding_errors() || now.max(before) as f64 * 1e6 / WINDOW as f64 > self.peak_rate * ERRORS_SHARE
    }

    /// A rate that holds steady while answers queue is all that the tier can do.
    fn knows_rate(&self) -> bool {
        self.is_shedding() || (self.is_steady && self.round_trip > TARGET_ROUND_TRIP)
    }

    fn is_shedding_errors(&self) -> bool {
        self.exact.class == Some(Class::Error) && !self.exact.kinds.is_empty()
    }

    fn holds_slow_shut(&self, now: Time) -> bool {
        self.errors_shed_at.is_some_and(|at| now - at < HOLD_SHUT)
    }

    pub(crate) fn note_round_trip(&mut self, time: Time) {
        self.round_trip += (time - self.round_trip).clamp(-MEDIAN_STEP, MEDIAN_STEP);
    }

    fn is_flooded(&self, class: Class, load: Load) -> bool {
        let place = class as usize;
        if class == Class::Manual || (class == Class::Error && !self.is_busy_with_errors()) {
            return false;
        }
        let (in_hand, (traces, seconds)) = (load.backlog + load.pulling, FLOOD[place]);
        let is_congested = self.round_trip > CONGESTED[place]
            || (self.knows_rate() && load.pulling as f64 > self.peak_rate * WALKING_SECONDS[place]);
        in_hand as f64 > traces.max(self.peak_rate * seconds) || (is_congested && in_hand > ENOUGH_TO_CONGEST)
    }

    pub(crate) fn note_finished(&mut self) {
        self.finished_in_window += 1;
    }

    /// Returns whether the advertised policy has changed.
    pub(crate) fn tick(&mut self, now: Time, load: Load) -> bool {
        if now - self.window_start < WINDOW {
            return false;
        }
        let seconds = (now - std::mem::replace(&mut self.window_start, now)) as f64 / 1e6;
        self.errors_admitted = (0, self.errors_admitted.0);
        let finished = std::mem::take(&mut self.finished_in_window) as f64;
        self.is_steady = (0.6..1.25).contains(&(finished / seconds / self.peak_rate));
        self.rate += (finished / seconds - self.rate) * 0.3;
        // A store that is away says nothing about capacity.
        if finished > 0.0 {
            self.peak_rate = self.rate.max(self.peak_rate * 0.97);
        }
        for (class, kinds) in Class::ALL.into_iter().zip(&mut self.demand) {
            if Some(class) >= self.advertised.class {
                kinds.retain(|_, demand| {
                    let seen = std::mem::take(&mut demand.in_window) / seconds;
                    demand.rate = if demand.rate == 0.0 { seen } else { demand.rate + (seen - demand.rate) * 0.4 };
                    demand.rate > 0.05
                });
            }
        }
        self.rare_below = fair_level(&self.demand[Class::Error as usize], self.peak_rate / 2.0).min(RARE);
        let backlog = load.backlog as f64;
        let is_over = finished > 0.0 && backlog > SMALL_BACKLOG.max(self.peak_rate * START_AT_SECONDS);
        self.over_since = is_over.then(|| self.over_since.unwrap_or(now));
        let is_flooded = self.is_flooded(Class::Slow, load);
        if !self.is_shedding() && !is_flooded && self.over_since.is_none_or(|since| now - since < PERSISTENCE) {
            return false;
        }
        let target = SMALL_BACKLOG.max(self.peak_rate * TARGET_SECONDS);
        let mut budget = (self.peak_rate + (target - backlog) / STEER_SECONDS).max(self.peak_rate / 4.0);
        // A tier with next to no backlog has room that its rate does not show.
        if backlog < target / 3.0 {
            budget *= 1.5;
        }
        if load.backlog + load.pulling > ENOUGH_TO_CONGEST {
            let slack = (TARGET_ROUND_TRIP - self.round_trip) as f64 / TARGET_ROUND_TRIP as f64;
            let rate = self.rate.max(self.peak_rate * 0.75);
            budget = budget.min(rate * (1.0 + ROUND_TRIP_GAIN * slack).clamp(BUDGET_BOUNDS.0, BUDGET_BOUNDS.1));
        }
        let has_shut_out_slow = self.slow_shut_at.is_some_and(|at| now - at >= SHUT_FIRST);
        let may_shed_errors = self.is_flooded(Class::Error, load) || (has_shut_out_slow && self.is_busy_with_errors());
        self.share_out(budget, may_shed_errors, now)
    }

    fn share_out(&mut self, mut budget: f64, may_shed_errors: bool, now: Time) -> bool {
        let mut exact = Shedding::default();
        for class in [Class::Error, Class::Slow] {
            let is_held_shut = class == Class::Slow && (self.holds_slow_shut(now) || budget <= 0.0);
            let may_shed = class == Class::Slow || may_shed_errors;
            let kinds = &mut self.demand[class as usize];
            let demand: f64 = kinds.values().map(|demand| demand.rate).sum();
            if is_held_shut {
                exact = Shedding { class: Some(Class::Error), kinds: Vec::new(), other_kinds: u16::MAX };
            } else if Some(class) < self.advertised.class && kinds.is_empty() {
                exact = Shedding { class: Some(class), kinds: Vec::new(), other_kinds: PROBE_RANK };
            } else if demand > budget && may_shed {
                exact = Shedding { class: Some(class), kinds: fair_ranks(kinds, budget), other_kinds: u16::MAX };
                if class == Class::Error {
                    self.errors_shed_at = Some(now);
                }
            } else {
                budget -= demand;
                continue;
            }
            break;
        }
        self.slow_shut_at = (exact.class == Some(Class::Error)).then(|| self.slow_shut_at.unwrap_or(now));
        let mut advertised = exact.clone();
        advertised.kinds.sort_by_key(|&(kind, rank)| (rank, kind));
        advertised.kinds.truncate(KINDS_ADVERTISED);
        // Rounded up to few values, so that agents are told again only when something has really changed.
        advertised.kinds.iter_mut().for_each(|(_, rank)| *rank = u16::MAX >> (*rank | 0xff).leading_zeros());
        advertised.kinds.retain(|&(_, rank)| rank != u16::MAX);
        advertised.kinds.sort_unstable();
        self.exact = exact;
        std::mem::replace(&mut self.advertised, advertised) != self.advertised
    }
}

/// The most that one kind gets, when `budget` is shared out max-min fairly.
fn fair_level(kinds: &BTreeMap<u32, Demand>, mut budget: f64) -> f64 {
    let mut rates: Vec<f64> = kinds.values().map(|demand| demand.rate).collect();
    rates.sort_by(f64::total_cmp);
    for (place, &rate) in rates.iter().enumerate() {
        let level = budget / (rates.len() - place) as f64;
        if rate > level {
            return level;
        }
        budget -= rate;
    }
    f64::INFINITY
}

/// The highest rank for each kind that cannot have all that it asks.
fn fair_ranks(kinds: &BTreeMap<u32, Demand>, budget: f64) -> Vec<(u32, u16)> {
    let level = fair_level(kinds, budget);
    let over = kinds.iter().filter(|(_, demand)| demand.rate > level);
    over.map(|(&kind, demand)| (kind, (level / demand.rate * f64::from(u16::MAX)) as u16)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers each (class, kind, rate) to a tier that finishes 10,000 traces a second. Returns the share of each
    /// that was admitted in the last ten seconds, the tier's rate then, and its backlog at the end.
    fn run(
        admission: &mut Admission,
        seconds: std::ops::Range<i64>,
        offered: &[(Class, u32, u64)],
    ) -> (Vec<f64>, u64, u64) {
        let (mut backlog, mut finished, mut next_id) = (0, 0, seconds.start as u128 * 1_000_000_000);
        let mut admitted = vec![0; offered.len()];
        for step in seconds.start * 100..seconds.end * 100 {
            let is_measured = step >= (seconds.end - 10) * 100;
            for (place, &(class, kind, rate)) in offered.iter().enumerate() {
                for _ in 0..rate / 100 {
                    next_id += 1;
                    let trace = TraceId::from(next_id);
                    let load = Load { backlog, pulling: 0, fullness: 0.0 };
                    if admission.advertised.admits(trace, class, kind)
                        && admission.admit(trace, class, kind, load, millis(step as u64 * 10))
                    {
                        backlog += 1;
                        admitted[place] += u64::from(is_measured);
                    }
                }
            }
            for _ in 0..backlog.min(100) {
                admission.note_finished();
                (backlog, finished) = (backlog - 1, finished + u64::from(is_measured));
            }
            admission.tick(millis(step as u64 * 10), Load { backlog, pulling: 0, fullness: 0.0 });
        }
        let shares = admitted.iter().zip(offered).map(|(&count, offer)| count as f64 / (offer.2 * 10) as f64);
        (shares.collect(), finished / 10, backlog)
    }

    #[test]
    fn slow_traces_are_shed_before_any_error() {
        let (shares, rate, backlog) =
            run(&mut Admission::default(), 0..30, &[(Class::Error, 1, 6000), (Class::Slow, 2, 30_000)]);
        assert_eq!(shares[0], 1.0);
        assert!(rate >= 9900 && backlog < 25_000, "{rate} a second, {backlog} waiting");
    }

    #[test]
    fn a_rare_error_survives_a_flood_and_shedding_ends_with_it() {
        let mut admission = Admission::default();
        let offered = [(Class::Error, 1, 40_000), (Class::Error, 2, 100), (Class::Slow, 3, 1000)];
        let (shares, rate, _) = run(&mut admission, 0..40, &offered);
        assert_eq!((shares[1], shares[2]), (1.0, 0.0));
        assert!(rate >= 9900, "{rate} a second");
        let (shares, _, _) = run(&mut admission, 40..58, &[(Class::Error, 1, 500), (Class::Slow, 3, 1000)]);
        assert_eq!(shares, [1.0, 1.0]);
    }

    #[test]
    fn a_sudden_flood_admits_only_seconds_of_work() {
        let mut admission = Admission::default();
        run(&mut admission, 0..5, &[(Class::Slow, 3, 1000)]);
        let offered = [(Class::Error, 1, 100_000), (Class::Slow, 3, 100_000)];
        let (.., backlog) = run(&mut admission, 5..6, &offered);
        assert!(backlog < 46_000, "{backlog} waiting");
    }

    #[test]
    fn nothing_is_shed_within_capacity() {
        let (shares, ..) = run(&mut Admission::default(), 0..10, &[(Class::Error, 1, 4000), (Class::Slow, 2, 5900)]);
        assert_eq!(shares, [1.0, 1.0]);
    }
}
