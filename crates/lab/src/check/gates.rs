//! The figures that a storm must reach, healthy and under each kind of fault.

use std::fmt;

use backtrail_model::Class;
use serde::Serialize;

use super::audit::{Audit, Audited, Outcome};
use super::deadlines::{DEADLINE_MS, PIN_DEADLINE_MS};
use super::pressure::Demand;
use crate::load::Shape;
use crate::report::{Figures, Report};
use crate::run::Starved;
use crate::truth::{NEVER, Totals};
use crate::usage::steady::Steady;

/// A trace that a harmed host served must be readable this long after a trigger on a live host.
pub const HARMED_DEADLINE_MS: u32 = 8_500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Gate {
    /// All complete in 10 s; p99 1.5 s
    Healthy,
    /// All complete in 10 s; p99 2 s; each giant request in 6 s
    Giants,
    /// A coordinator is slow or lost, or a store node is lost or has a slow disk or a lossy link: all in 10 s; p99 2 s
    OneNode,
    /// The same, and reads in 0.2 s
    SlowStore,
    /// On other hosts all whole in 10 s and p99 2.5 s; none refused
    SlowHost,
    /// The same, and every other trace with a trigger on a live host readable in 8.5 s
    HostsLost,
    /// All errors complete in 10 s
    SlowAndDead,
    /// None refused, all whole in the end, and all errors in 10 s
    Burst,
    /// All complete in 10 s; no coordinator's thread over 60% busy; 8 kB sent for a trace
    #[value(skip)]
    Links,
    /// 99% whole in 10 s, and 99% complete on unharmed hosts, for 1.25 times the control's CPU
    #[value(skip)]
    Starved,
    #[value(skip)]
    Pressure(Demand),
    /// Only the promises
    #[default]
    None,
}

/// One figure of a gate.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Reading {
    pub name: &'static str,
    /// `None` if the run did not measure it, which fails the gate.
    pub measured: Option<f64>,
    pub at_most: f64,
}

impl Reading {
    pub fn holds(&self) -> bool {
        self.measured.is_some_and(|measured| measured <= self.at_most)
    }
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let measured = self.measured.map_or("not measured".into(), |measured| measured.to_string());
        write!(f, "{}: {measured}, against at most {}", self.name, self.at_most)
    }
}

/// What every timed run must reach, whatever its gate: a player that falls behind must not make the load lighter unseen.
pub fn load_readings(&Totals { requests, skipped: [untracked, tracked], .. }: &Totals) -> [Reading; 2] {
    let hundredths = (10_000 * (untracked + tracked)).div_ceil((requests + untracked + tracked).max(1));
    [
        Reading {
            name: "requests that the player left out, %",
            measured: Some(hundredths as f64 / 100.0),
            at_most: 1.0,
        },
        Reading { name: "tracked requests that it left out", measured: Some(tracked as f64), at_most: 0.0 },
    ]
}

/// What the gates ask of a run, beyond its report's plain figures.
#[derive(Clone, Debug, Default)]
pub struct Storm {
    pub all: Figures,
    pub errors: Figures,
    pub unharmed: Figures,
    pub ran_on: Figures,
    pub triggers_refused: u64,
    pub pin_missing_max_ms: Option<u32>,
    pub read_p99_ms: Option<f64>,
    pub slowest_giant_ms: Option<u32>,
    pub harmed_and_late: u64,
    pub export_wait_ms: u32,
    pub steady: Option<Steady>,
    pub cpu_against_control: Option<f64>,
}

impl Storm {
    pub fn of(report: &Report, audit: &Audit, audited: &Audited) -> Self {
        let seen = |outcome: &Outcome| audit.watched.sighting(outcome.key);
        let streams = &audit.subject.schedule.streams;
        let giants = audited.outcomes.iter().filter(|o| matches!(streams[o.key.stream()].shape, Shape::Giant { .. }));
        let is_late = |outcome: &&Outcome| {
            let stamped_ms = if outcome.stamped_ms == NEVER { 0 } else { outcome.stamped_ms };
            let absent_ms = if seen(outcome).readable_ms == NEVER { NEVER } else { seen(outcome).absent_ms };
            absent_ms.max(stamped_ms) > outcome.live_trigger_ms.saturating_add(HARMED_DEADLINE_MS)
        };
        Self {
            all: report.figures.clone(),
            errors: report.by_class.get(&Class::Error).cloned().unwrap_or_default(),
            unharmed: report.on_unharmed_hosts.clone(),
            ran_on: report.ran_on.clone(),
            triggers_refused: report.accounts.ledger.values().map(|counts| counts.refused).sum(),
            pin_missing_max_ms: report.pin_missing_max_ms,
            read_p99_ms: report.read_p99_ms,
            export_wait_ms: report.setting.export_wait_ms,
            steady: report.setting.steady.clone(),
            cpu_against_control: report.setting.starved.as_ref().map(Starved::cpu_ratio),
            slowest_giant_ms: giants.map(|o| seen(o).complete_ms.saturating_sub(seen(o).fired_ms)).max(),
            harmed_and_late: audited.outcomes.iter().filter(|outcome| outcome.is_harmed).filter(is_late).count() as u64,
        }
    }
}

impl Gate {
    pub fn readings(self, storm: &Storm) -> Vec<Reading> {
        let none = |name, count: u64| Reading { name, measured: Some(count as f64), at_most: 0.0 };
        let time = |name, ms: Option<u32>, at_most: u32| Reading {
            name,
            measured: ms.map(f64::from),
            at_most: at_most.into(),
        };
        let all_in_time = none("traces not complete in 10 s", storm.all.missed + storm.ran_on.missed);
        let wait = |name, ms, at_most: u32| time(name, ms, DEADLINE_MS.min(storm.export_wait_ms + at_most));
        let p99 = |at_most| wait("p99 wait, ms", storm.all.stored_p99_ms, at_most);
        let errors = none("errors not complete in 10 s", storm.errors.missed);
        let refused = none("traces refused", storm.all.refused);
        let unharmed = [
            none("traces on unharmed hosts not whole in 10 s", storm.unharmed.not_whole_in_10s),
            wait("p99 wait on unharmed hosts, ms", storm.unharmed.stored_p99_ms, 2500),
        ];
        let mut readings = match self {
            Self::Healthy => vec![all_in_time, p99(1500)],
            Self::Giants => vec![all_in_time, p99(2000), wait("slowest giant, ms", storm.slowest_giant_ms, 6000)],
            Self::OneNode => vec![all_in_time, p99(2000)],
            Self::SlowStore => {
                let reads = Reading { name: "p99 read, ms", measured: storm.read_p99_ms, at_most: 200.0 };
                vec![all_in_time, p99(2000), reads]
            }
            Self::SlowHost => [&unharmed[..], &[refused]].concat(),
            Self::HostsLost => {
                let others = none("other traces with a live trigger not readable in 8.5 s", storm.harmed_and_late);
                [
                    &unharmed[..],
                    &[others, none("traces with a live trigger refused", storm.all.refused_with_live_trigger)],
                ]
                .concat()
            }
            Self::SlowAndDead => vec![errors],
            Self::Burst => {
                let triggers = none("triggers refused", storm.triggers_refused);
                vec![refused, triggers, none("traces never whole", storm.all.never_whole), errors]
            }
            Self::Links => {
                let steady = storm.steady.as_ref();
                let (thread, bytes) =
                    (steady.and_then(Steady::busiest_thread), steady.and_then(Steady::sent_by_coordinators));
                vec![
                    all_in_time,
                    Reading { name: "busiest thread of a coordinator, cores", measured: thread, at_most: 0.6 },
                    Reading { name: "bytes sent for a trace", measured: bytes.map(|it| it as f64), at_most: 8000.0 },
                ]
            }
            Self::Starved => {
                let short = |name, share: Option<f64>| Reading {
                    name,
                    measured: share.map(|share| (1e4 * (1.0 - share)).ceil() / 100.0),
                    at_most: 1.0,
                };
                vec![
                    Reading {
                        name: "CPU for a trace, in controls",
                        measured: storm.cpu_against_control,
                        at_most: 1.25,
                    },
                    short("traces not whole in 10 s, %", storm.all.whole_in_10s),
                    short("traces on unharmed hosts not complete in 10 s, %", storm.unharmed.complete_in_10s),
                ]
            }
            // The others come from `pressure_readings`.
            Self::Pressure(_) => Vec::new(),
            Self::None => return Vec::new(),
        };
        readings.push(time("slowest pin on a live host, ms", storm.pin_missing_max_ms, PIN_DEADLINE_MS));
        readings
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::{Gate::*, *};

    /// The gates that a flawless storm fails after this change.
    fn failed(change: fn(&mut Storm)) -> Vec<Gate> {
        let quick = || Figures { stored_p99_ms: Some(1500), ..Figures::default() };
        let mut storm = Storm {
            all: quick(),
            unharmed: quick(),
            pin_missing_max_ms: Some(2000),
            read_p99_ms: Some(200.0),
            slowest_giant_ms: Some(6000),
            ..Storm::default()
        };
        change(&mut storm);
        Gate::value_variants()
            .iter()
            .copied()
            .filter(|gate| !gate.readings(&storm).iter().all(Reading::holds))
            .collect()
    }

    #[test]
    fn a_run_fails_if_its_player_left_out_over_a_hundredth_or_any_tracked_request() {
        let holds =
            |skipped| load_readings(&Totals { requests: 990, skipped, ..Totals::default() }).iter().all(Reading::holds);
        assert_eq!([[0, 0], [10, 0], [11, 0], [0, 1]].map(holds), [true, true, false, false]);
    }

    #[test]
    fn each_figure_fails_the_gates_that_ask_for_it() {
        assert_eq!(failed(|_| {}), []);
        assert_eq!(failed(|storm| storm.all.missed = 1), [Healthy, Giants, OneNode, SlowStore]);
        assert_eq!(failed(|storm| storm.all.stored_p99_ms = Some(1501)), [Healthy]);
        assert_eq!(failed(|storm| storm.all.stored_p99_ms = Some(2001)), [Healthy, Giants, OneNode, SlowStore]);
        assert_eq!(failed(|storm| (storm.export_wait_ms, storm.all.stored_p99_ms) = (5400, Some(6901))), [Healthy]);
        assert_eq!(failed(|storm| storm.slowest_giant_ms = Some(6001)), [Giants]);
        assert_eq!(failed(|storm| (storm.export_wait_ms, storm.slowest_giant_ms) = (5400, Some(10_001))), [Giants]);
        assert_eq!(failed(|storm| storm.read_p99_ms = Option::None), [SlowStore]);
        assert_eq!(failed(|storm| storm.unharmed.not_whole_in_10s = 1), [SlowHost, HostsLost]);
        assert_eq!(failed(|storm| storm.unharmed.stored_p99_ms = Some(2501)), [SlowHost, HostsLost]);
        assert_eq!(failed(|storm| storm.harmed_and_late = 1), [HostsLost]);
        assert_eq!(failed(|storm| storm.all.refused_with_live_trigger = 1), [HostsLost]);
        assert_eq!(failed(|storm| storm.all.refused = 1), [SlowHost, Burst]);
        assert_eq!(failed(|storm| storm.errors.missed = 1), [SlowAndDead, Burst]);
        assert_eq!(failed(|storm| storm.all.never_whole = 1), [Burst]);
        assert_eq!(failed(|storm| storm.pin_missing_max_ms = Some(2001)).len(), 8);
    }
}
