//! The figures that a cluster must reach under pressure.

use std::ops::Range;

use backtrail_model::Class;
use serde::Serialize;

use super::Findings;
use super::audit::{Fate, Outcome};
use super::deadlines::{DEADLINE_MS, whole_after_ms};
use super::expectations::{Evidence, doubled};
use super::gates::Reading;
use crate::scenario::pressure::{AFTER, BEFORE, PRESSED};

/// A queue can fill at the start of the pressure and drain after its end, which flatters the rate. The middle leaves out
/// so much of both ends.
const ENDS_MS: u32 = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Demand {
    /// Every trace whole in 10 s, and none refused.
    All,
    /// 99% whole in 10 s, and none refused.
    NearlyAll,
    /// 90% of the capacity whole in 10 s.
    Rate,
    /// The same, and every error.
    ErrorsAndRate,
    /// No error refused, and each whole in the end.
    ErrorsWait,
}

/// Some flagged requests, by whether they were whole in 10 s.
#[derive(Clone, Copy, Debug, Default)]
struct Timeliness {
    all: u64,
    complete: u64,
    /// Stored in time with gaps: all of those, the ones that were read back, and the ones that were found whole in time.
    with_gaps: [u64; 3],
}

impl Timeliness {
    /// Those that were read back stand for those that were not.
    fn whole(self) -> u64 {
        let [all, read, whole] = self.with_gaps;
        self.complete + all * whole / read.max(1)
    }

    fn not_whole(self) -> f64 {
        (self.all - self.whole()) as f64
    }
}

/// Rounded up to a hundredth.
fn percent(part: f64, all: f64) -> f64 {
    (1e4 * part / all).ceil() / 100.0
}

impl Evidence<'_> {
    fn timeliness(&self, counts: impl Fn(&Outcome) -> bool) -> Timeliness {
        let mut sum = Timeliness::default();
        for outcome in self.audited.outcomes.iter().filter(|outcome| counts(outcome)) {
            let seen = self.audit.watched.sighting(outcome.key);
            sum.all += 1;
            if !self.audit.is_miss(outcome) {
                sum.complete += 1;
            } else if seen.readable_ms.saturating_sub(seen.fired_ms) <= DEADLINE_MS {
                let is_whole = whole_after_ms(outcome, seen).is_some_and(|ms| ms <= DEADLINE_MS);
                let own = [true, outcome.is_read, is_whole];
                sum.with_gaps.iter_mut().zip(own).for_each(|(sum, own)| *sum += u64::from(own));
            }
        }
        sum
    }

    /// How far the requests that fired then and were whole in 10 s fall short of the capacity, in percent.
    fn shortfall(&self, ms: Range<u32>) -> Option<f64> {
        let room = self.report.setting.capped.as_ref()?.capacity * ms.len() as f64 / 1e3;
        let whole = self.timeliness(|outcome| ms.contains(&self.audit.watched.sighting(outcome.key).fired_ms)).whole();
        (room > 0.0).then(|| percent(room - whole as f64, room))
    }

    pub fn pressure_readings(&self, demand: Demand, findings: &Findings) -> Vec<Reading> {
        let reading = |name, measured, at_most| Reading { name, measured, at_most };
        let none = |name, count: f64| reading(name, Some(count), 0.0);
        let (pressed, after, report) = (self.stream(PRESSED), self.stream(AFTER), self.report);
        let [from_ms, until_ms] = [pressed.1.from_s, pressed.1.until_s].map(|seconds| (seconds * 1e3) as u32);
        let is_error = |outcome: &Outcome| outcome.class == Class::Error;
        let refused = |counts: fn(Class) -> bool| {
            let ledger = report.accounts.ledger.iter().filter(|(class, _)| counts(**class));
            let traces = self.audited.outcomes.iter().filter(|it| counts(it.class) && it.fate == Fate::Refused);
            ledger.map(|(_, counts)| counts.refused).sum::<u64>().max(traces.count() as u64) as f64
        };
        let none_refused = || none("triggers refused", refused(|_| true));
        let rate = || {
            let middle = from_ms + ENDS_MS..until_ms.saturating_sub(ENDS_MS);
            [
                reading("whole in 10 s, % short of the capacity", self.shortfall(from_ms..until_ms), 10.0),
                reading("the same in the middle of the pressure", self.shortfall(middle), 10.0),
            ]
        };
        let mut readings = match demand {
            Demand::All => {
                vec![none("traces not whole in 10 s", self.timeliness(|_| true).not_whole()), none_refused()]
            }
            Demand::NearlyAll => {
                let own = self.timeliness(|outcome| outcome.key.stream() == pressed.0);
                let share = percent(own.not_whole(), own.all as f64);
                vec![reading("traces under pressure not whole in 10 s, %", Some(share), 1.0), none_refused()]
            }
            Demand::Rate => rate().into(),
            Demand::ErrorsAndRate => {
                let errors = none("errors not whole in 10 s", self.timeliness(is_error).not_whole());
                [&[errors][..], &rate()].concat()
            }
            Demand::ErrorsWait => {
                let never_whole = report.by_class.get(&Class::Error).map(|errors| errors.never_whole as f64);
                vec![
                    none("error triggers refused", refused(|class| class == Class::Error)),
                    reading("errors never whole", never_whole, 0.0),
                ]
            }
        };
        let untrue = findings.kinds.iter().filter(|((_, kind), _)| ["untrue gap", "wrong reason"].contains(kind));
        // Polls of a trace are 4% of its age apart.
        let usual_ms = self.stream(BEFORE).1.figures.stored_p99_ms.unwrap_or_default();
        let most_ms = doubled(usual_ms, report.setting.export_wait_ms) + usual_ms / 25;
        readings.extend([
            none("traces with an untrue gap", untrue.map(|(_, (count, _))| count).sum::<u64>() as f64),
            none("traces afterwards not whole in 10 s", self.timeliness(|it| it.key.stream() == after.0).not_whole()),
            reading("p99 wait afterwards, ms", after.1.figures.stored_p99_ms.map(f64::from), most_ms.into()),
        ]);
        readings
    }
}

#[test]
fn traces_with_gaps_count_as_whole_only_as_far_as_those_that_were_read_back_are() {
    let not_whole = |with_gaps| Timeliness { all: 1000, complete: 900, with_gaps }.not_whole();
    assert_eq!([[100, 100, 100], [100, 10, 9], [100, 0, 0], [60, 10, 10]].map(not_whole), [0.0, 10.0, 100.0, 40.0]);
}
