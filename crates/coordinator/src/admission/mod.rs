//! Admission: which new traces are collected when more are offered than the tier can store.
//!
//! A budget of traces a second is shared out: by class, then equally between kinds, then by the trace's rank.

mod pressure;
mod slices;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use backtrail_model::{Class, Shedding, TraceId};

pub(crate) use self::pressure::Load;
use self::pressure::Pressure;
use crate::time::{Time, millis};

const PERIOD: Time = millis(250);
/// A period ends with the next chores.
const LONGEST_PERIOD: Time = millis(320);
/// Errors get a budget only once slow traces have been shut out for this long. By then the work in hand has shown the
/// tier's rate.
const SHUT_FIRST: Time = millis(1000);
/// Errors keep the tier busy when they are this share of its rate.
const ERRORS_SHARE: f64 = 0.75;
/// A kind of error is never refused while it has fewer offers a second than its fair share of half the tier,
/// within these bounds.
const RARE: (f64, f64) = (10.0, 50.0);
/// While errors come faster than they are stored, even rare ones are refused past this share of the memory. A trace
/// that waits for the store takes twice its span bytes, and room must be left to catch up in.
const HELD_FOR_ERRORS: f64 = 0.65;
/// A class stays shut for this long after the class above it was last shed.
const HOLD_SHUT: Time = millis(2000);
/// Agents hold back slow traces from every coordinator for this long after this one has refused an error.
const TELL_ERRORS_SHED: Time = millis(1000);
/// Kinds beyond this many in a class are treated as one.
const MAX_KINDS: usize = 8192;
/// Agents are told of this many kinds; the rest are shed here.
const KINDS_ADVERTISED: usize = 128;
/// The share at which a class that was shut is opened, to learn its demand.
const PROBE_RANK: u16 = u16::MAX / 256;

/// Offers a second, as they would be if agents shed nothing.
#[derive(Clone, Copy, Debug, Default)]
struct Demand {
    rate: f64,
    in_period: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    exact: Shedding,
    /// Admits at least all that `exact` does.
    pub advertised: Shedding,
    demand: [BTreeMap<u32, Demand>; Class::ALL.len()],
    period_start: Time,
    pub pressure: Pressure,
    errors_shed_at: Option<Time>,
    slow_shut_at: Option<Time>,
    /// Errors admitted in this period, and a second in the last.
    errors_admitted: (u64, f64),
    rare_below: f64,
    /// Errors alone are offered faster than the tier now stores, as while the store is away.
    errors_outrun: bool,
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
            demand.in_period += 65_536.0 / (f64::from(highest) + 1.0);
            is_rare = class == Class::Error && demand.in_period.max(demand.rate) < self.rare_below.max(RARE.0);
        }
        let room = [0.7, 0.95, 1.0][class as usize];
        let is_out_of_memory =
            self.errors_outrun && load.held > HELD_FOR_ERRORS && self.pressure.is_flooded(class, load);
        let has_room = load.fullness < room && !is_out_of_memory && (is_rare || !self.is_flooded(class, load));
        if !has_room && class == Class::Error {
            self.errors_shed_at = Some(now);
        }
        let is_shut = match class {
            Class::Slow => self.holds_slow_shut(now) || self.pressure.is_shard_full(trace, self.is_shedding()),
            Class::Error => !is_rare && self.exact.refuses_errors() && self.pressure.is_shard_full(trace, true),
            Class::Manual => false,
        };
        let is_admitted = has_room && !is_shut && (is_rare || self.exact.admits(trace, class, kind));
        self.errors_admitted.0 += u64::from(is_admitted && class == Class::Error);
        is_admitted
    }

    /// Whether errors alone would keep the tier busy. Otherwise none is refused to clear a queue of slow traces.
    fn is_busy_with_errors(&self) -> bool {
        let (now, before) = self.errors_admitted;
        self.exact.refuses_errors()
            || before.max(now as f64 * 1e6 / LONGEST_PERIOD as f64) > self.pressure.peak_rate() * ERRORS_SHARE
    }

    fn holds_slow_shut(&self, now: Time) -> bool {
        self.errors_shed_at.is_some_and(|at| now - at < HOLD_SHUT)
    }

    fn is_flooded(&self, class: Class, load: Load) -> bool {
        (class != Class::Error || self.is_busy_with_errors()) && self.pressure.is_flooded(class, load)
    }

    /// Returns whether the advertised policy has changed.
    pub(crate) fn tick(&mut self, now: Time, load: Load) -> bool {
        if now - self.period_start < PERIOD {
            return false;
        }
        let seconds = (now - std::mem::replace(&mut self.period_start, now)) as f64 / 1e6;
        self.errors_admitted = (0, self.errors_admitted.0 as f64 / seconds);
        let budget = self.pressure.end_period(seconds, now, load, self.is_shedding());
        for (class, kinds) in Class::ALL.into_iter().zip(&mut self.demand) {
            if Some(class) >= self.advertised.class {
                kinds.retain(|_, demand| {
                    let seen = std::mem::take(&mut demand.in_period) / seconds;
                    demand.rate = if demand.rate == 0.0 { seen } else { demand.rate + (seen - demand.rate) * 0.4 };
                    demand.rate > 0.05
                });
            }
        }
        let errors: f64 = self.demand[Class::Error as usize].values().map(|demand| demand.rate).sum();
        self.errors_outrun = errors > self.pressure.rate();
        self.rare_below =
            fair_level(&self.demand[Class::Error as usize], self.pressure.peak_rate() / 2.0).clamp(RARE.0, RARE.1);
        let Some(budget) = budget else { return false };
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
                let least = if class == Class::Error { self.rare_below } else { 0.0 };
                let kinds = fair_ranks(kinds, fair_level(kinds, budget).max(least));
                exact = Shedding { class: Some(class), kinds, other_kinds: u16::MAX };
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
        if self.errors_shed_at.is_some_and(|at| now - at < TELL_ERRORS_SHED) {
            advertised.note_errors_refused();
        }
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

/// The highest rank for each kind that asks for more than `level`.
fn fair_ranks(kinds: &BTreeMap<u32, Demand>, level: f64) -> Vec<(u32, u16)> {
    let over = kinds.iter().filter(|(_, demand)| demand.rate > level);
    over.map(|(&kind, demand)| (kind, (level / demand.rate * f64::from(u16::MAX)) as u16)).collect()
}
