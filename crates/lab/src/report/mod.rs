//! The figures of a run. `crates/lab/README.md` explains each field.

mod text;

use std::collections::BTreeMap;
use std::ops::Range;

use backtrail_model::Class;
use serde::Serialize;

use crate::api::Pool;
use crate::check::audit::{Audit, Audited, Fate, Outcome};
use crate::check::deadlines::{self, DEADLINE_MS};
use crate::check::drain::Drained;
use crate::check::gates::{Gate, Reading};
use crate::check::ledger::Accounts;
use crate::check::misses::Misses;
use crate::check::{Findings, Promise};
use crate::run::{Cap, Starved};
use crate::scenario::REAL_RPS_PER_HOST;
use crate::truth::NEVER;
use crate::usage::machine::MachineTime;
use crate::usage::steady::Steady;
use crate::usage::{ROLES, Timeline, Usage};
use crate::watch::{OwnWork, Polling, Work, is_finely_polled};

/// The best rate is the best that was held for so many seconds.
const BEST_OF_S: usize = 5;
const SIZES: [(&str, u32); 4] = [
    ("1 to 39 spans", 40),
    ("40 to 199 spans", 200),
    ("200 to 9,999 spans", 10_000),
    ("10,000 spans or more", u32::MAX),
];

/// How a run was set up.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Setting {
    pub scenario: String,
    pub seed: u64,
    pub seconds: f64,
    pub hosts: u32,
    pub coordinators: usize,
    pub stores: usize,
    pub machines: usize,
    pub cores_of_checker: usize,
    /// For the coordinators, and for the store nodes.
    pub cores_set_apart: [Option<usize>; 2],
    pub pool_size: u64,
    pub store_medium: String,
    pub tls: bool,
    /// Deadlines and rates were judged as well as answers.
    pub timed: bool,
    pub gate: Gate,
    /// How long each trace waits for a new stock SDK.
    pub export_wait_ms: u32,
    /// Each fault, and when it struck.
    pub faults: Vec<String>,
    pub capped: Option<Capped>,
    pub light_hosts: bool,
    pub steady: Option<Steady>,
    pub starved: Option<Starved>,
    /// These two are only of a run across machines.
    pub by_machine: Vec<MachineTime>,
    pub drained: Option<Drained>,
}

/// The bound on the coordinators, in a scenario of pressure.
#[derive(Clone, Debug, Serialize)]
pub struct Capped {
    #[serde(flatten)]
    pub cap: Cap,
    /// The whole cluster's, in traces a second.
    pub capacity: f64,
    /// For each coordinator and second, the share of the cap that it used.
    pub used: Vec<Vec<f64>>,
}

impl Capped {
    /// The mean over all the coordinators, dead ones too.
    pub fn used_in(&self, seconds: Range<usize>) -> f64 {
        let sum: f64 = self.used.iter().filter_map(|own| own.get(seconds.clone())).flatten().sum();
        sum / (self.used.len() * seconds.len()).max(1) as f64
    }
}

/// The figures of some flagged requests.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub flagged: u64,
    pub stored: u64,
    pub refused: u64,
    pub missed: u64,
    pub refused_with_live_trigger: u64,
    pub complete_in_10s: Option<f64>,
    pub whole_in_10s: Option<f64>,
    pub not_whole_in_10s: u64,
    pub never_whole: u64,
    /// Stored in time with gaps, and not read back. `whole_in_10s` takes them to be like those that were read.
    pub wholeness_unknown: u64,
    pub stored_p50_ms: Option<u32>,
    pub stored_p99_ms: Option<u32>,
    pub stored_max_ms: Option<u32>,
    pub slowest_ms: Option<u32>,
    pub stored_after_end_p99_ms: Option<u32>,
    pub waits_sampled: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Cost {
    pub collection_cores: f64,
    pub coordinator_cores: f64,
    pub store_cores: f64,
    pub agent_cores: f64,
    pub network_bytes_per_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RoleCost {
    pub cores: f64,
    pub peak_memory_bytes: u64,
    pub largest_process_bytes: u64,
    pub accepted_bytes_per_s: f64,
}

/// One stream's figures, and the whole cluster's cost while it ran.
#[derive(Clone, Debug, Serialize)]
pub struct StreamReport {
    pub name: String,
    pub from_s: f64,
    pub until_s: f64,
    pub planned_per_s: f64,
    pub stored_per_s: f64,
    #[serde(flatten)]
    pub figures: Figures,
    #[serde(flatten)]
    pub cost: Cost,
}

/// One second of the load. Arrays are in the order of [`ROLES`].
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub second: usize,
    /// Of the requests whose first trigger fell in it.
    pub flagged: u64,
    pub errors_refused: u64,
    pub slow_refused: u64,
    pub slow_admitted: u64,
    #[serde(flatten)]
    pub work: Work,
    pub cores: [f64; 4],
    pub memory_mib: [u64; 4],
}

/// What the hosts last reported before the load ended.
#[derive(Clone, Debug, Serialize)]
pub struct Pools {
    pub evicting: usize,
    /// Of those that evict: the least, the median and the most.
    pub history_ms: [Option<u32>; 3],
}

#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    pub requests_planned: u64,
    pub requests: u64,
    pub requests_per_s: f64,
    pub visits_per_s: f64,
    pub spans_per_s: f64,
    pub span_bytes_per_s: f64,
    pub header_bytes_per_s: f64,
    pub longest_header: u64,
    pub lag_max_ms: u64,
    pub calls_lost: u64,
    pub hosts_whose_ring_overflowed: usize,
    pub share_of_real_traffic: f64,
    pub thinning: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Checked {
    pub share_of_flagged: f64,
    /// What became of the requests that were read back.
    pub fates: BTreeMap<Fate, u64>,
    pub spans: u64,
    pub traces_on_every_store: u64,
    pub unflagged_requests: u64,
    pub pins: usize,
    pub reads: usize,
    pub searches: usize,
    pub reads_unavailable: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    pub promise: &'static str,
    pub kind: &'static str,
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub setting: Setting,
    #[serde(flatten)]
    pub figures: Figures,
    pub flagged_per_s: f64,
    pub best_stored_per_s: f64,
    pub traces_per_s_per_coordinator_core: f64,
    pub pin_max_ms: Option<u32>,
    pub pin_missing_max_ms: Option<u32>,
    /// From the first trigger until a reader who takes drafts has the trace.
    pub shown_p50_ms: Option<u32>,
    pub shown_p99_ms: Option<u32>,
    pub read_p99_ms: Option<f64>,
    pub search_p99_ms: Option<f64>,
    #[serde(flatten)]
    pub cost: Cost,
    pub violations: BTreeMap<&'static str, u64>,
    pub problems: Vec<Problem>,
    /// The figures of the gate, in a timed run.
    pub gate_readings: Vec<Reading>,
    pub by_class: BTreeMap<Class, Figures>,
    pub by_size: BTreeMap<&'static str, Figures>,
    pub by_stream: Vec<StreamReport>,
    pub ran_on: Figures,
    pub on_unharmed_hosts: Figures,
    pub gaps: BTreeMap<String, u64>,
    pub later_revisions: u64,
    /// The traces that were found whole and `unverified`, by their doubt.
    pub doubts: BTreeMap<String, u64>,
    pub refusals: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub accounts: Accounts,
    pub by_role: BTreeMap<&'static str, RoleCost>,
    pub load: LoadReport,
    pub pools: Pools,
    pub checked: Checked,
    pub polling: Polling,
    pub misses: Misses,
    pub by_second: Vec<Second>,
    /// For each coordinator, each second.
    pub by_coordinator: Vec<Vec<OwnWork>>,
}

fn percentile(values: &mut [u32], share: f64) -> Option<u32> {
    values.sort_unstable();
    values.get(((values.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

fn mean(seconds: &[Usage], of: impl Fn(&Usage) -> f64) -> f64 {
    (1e3 * seconds.iter().map(of).sum::<f64>() / seconds.len().max(1) as f64).round() / 1e3
}

fn stored_per_s(seconds: &[Work]) -> f64 {
    (seconds.iter().map(|work| work.stored).sum::<u64>() as f64 / seconds.len().max(1) as f64).round()
}

impl Pools {
    fn of(pools: &[Pool]) -> Self {
        let evicting = pools.iter().filter(|pool| pool.evicting == Some(true));
        let mut histories: Vec<u32> = evicting.filter_map(|pool| pool.history_ms).collect();
        Self { evicting: histories.len(), history_ms: [0.0, 0.5, 1.0].map(|share| percentile(&mut histories, share)) }
    }
}

impl Second {
    fn all(audit: &Audit, audited: &Audited, timeline: &Timeline) -> Vec<Self> {
        let second = |(second, &work): (usize, &Work)| {
            let usage = timeline.0.get(second).copied().unwrap_or_default();
            let (cores, memory_mib) =
                (usage.cpu_s.map(|cpu_s| (100.0 * cpu_s).round() / 100.0), usage.memory.map(|bytes| bytes >> 20));
            Self { second, flagged: 0, errors_refused: 0, slow_refused: 0, slow_admitted: 0, work, cores, memory_mib }
        };
        let mut seconds: Vec<Self> = audit.watched.tier.seconds.iter().enumerate().map(second).collect();
        for outcome in &audited.outcomes {
            let Some(second) = seconds.get_mut(audit.watched.sighting(outcome.key).fired_ms as usize / 1000) else {
                continue;
            };
            second.flagged += 1;
            second.errors_refused += u64::from((outcome.class, outcome.fate) == (Class::Error, Fate::Refused));
            second.slow_refused += u64::from((outcome.class, outcome.fate) == (Class::Slow, Fate::Refused));
            second.slow_admitted += u64::from((outcome.class, outcome.fate) == (Class::Slow, Fate::Stored));
        }
        seconds
    }
}

impl Cost {
    pub fn of(seconds: &[Usage]) -> Self {
        Self {
            collection_cores: mean(seconds, |usage| usage.cpu_s[1] + usage.cpu_s[2]),
            coordinator_cores: mean(seconds, |usage| usage.cpu_s[1]),
            store_cores: mean(seconds, |usage| usage.cpu_s[2]),
            agent_cores: mean(seconds, |usage| usage.cpu_s[0]),
            network_bytes_per_s: mean(seconds, |usage| usage.network.iter().sum::<u64>() as f64),
        }
    }
}

/// The traces that were stored in time with gaps, and were read back.
#[derive(Clone, Copy, Default)]
struct Sample {
    read: u64,
    not_whole: u64,
}

impl Sample {
    /// Every refused or late trace is known, so to leave the unread ones out would count those many times over.
    fn share_whole(self, all: u64, not_whole: u64, unread: u64) -> Option<f64> {
        let unread_not_whole = unread as f64 * self.not_whole as f64 / self.read.max(1) as f64;
        (all > 0 && (unread == 0 || self.read > 0)).then(|| 1.0 - (not_whole as f64 + unread_not_whole) / all as f64)
    }
}

#[test]
fn unread_traces_count_as_the_read_ones_do() {
    // Of 1,000 traces, 100 were refused. Ten of the others were read, and one of those lacked a span.
    let share = Sample { read: 10, not_whole: 1 }.share_whole(1_000, 101, 890).unwrap();
    assert!((share - 0.81).abs() < 1e-9, "{share}");
    assert_eq!(Sample::default().share_whole(1_000, 100, 900), None);
    assert_eq!(Sample::default().share_whole(1_000, 500, 0), Some(0.5));
}

impl Figures {
    /// Requests that ran on count toward `complete_in_10s` and the waits only where `ran_on` is set, and alone.
    fn of<'a>(audit: &Audit, outcomes: impl Iterator<Item = &'a Outcome>, ran_on: bool) -> Self {
        let (mut figures, mut waits, mut timed, mut in_time) = (Self::default(), Vec::new(), 0u64, 0u64);
        let (mut waits_after_end, mut sample) = (Vec::new(), Sample::default());
        for outcome in outcomes {
            figures.flagged += 1;
            figures.stored += u64::from(matches!(outcome.fate, Fate::Stored | Fate::Expired));
            figures.refused += u64::from(outcome.fate == Fate::Refused);
            figures.refused_with_live_trigger += u64::from(outcome.fate == Fate::Refused && outcome.has_live_trigger());
            let sighting = audit.watched.sighting(outcome.key);
            let may_be_whole = outcome.whole_revision > 0 || !outcome.is_read && outcome.fate == Fate::Stored;
            figures.never_whole += u64::from(!may_be_whole);
            if deadlines::ran_on(outcome, sighting) == ran_on {
                timed += 1;
                let whole_ms = deadlines::whole_after_ms(outcome, sighting);
                if outcome.is_read && deadlines::must_be_read(outcome, sighting) {
                    sample.read += 1;
                    sample.not_whole += u64::from(whole_ms > Some(DEADLINE_MS));
                }
                match whole_ms {
                    Some(ms) => figures.not_whole_in_10s += u64::from(ms > DEADLINE_MS),
                    None => figures.wholeness_unknown += 1,
                }
                in_time += u64::from(deadlines::complete_after_ms(outcome, sighting) <= DEADLINE_MS);
                let stamped =
                    (outcome.stamped_ms != NEVER).then(|| outcome.stamped_ms.saturating_sub(sighting.fired_ms));
                figures.slowest_ms = figures.slowest_ms.max(stamped);
                let stream = &audit.subject.schedule.streams[outcome.key.stream()];
                if sighting.readable_ms != NEVER && is_finely_polled(stream, outcome.key) {
                    waits.push(sighting.readable_ms.saturating_sub(sighting.fired_ms));
                    waits_after_end.push(sighting.readable_ms.saturating_sub(sighting.fired_ms.max(outcome.ended_ms)));
                }
            }
        }
        let [stored_p50_ms, stored_p99_ms, stored_max_ms] = [0.5, 0.99, 1.0].map(|share| percentile(&mut waits, share));
        let complete_in_10s = (timed > 0).then(|| in_time as f64 / timed as f64);
        Self {
            whole_in_10s: sample.share_whole(timed, figures.not_whole_in_10s, figures.wholeness_unknown),
            missed: timed - in_time,
            complete_in_10s,
            stored_p50_ms,
            stored_p99_ms,
            stored_max_ms,
            slowest_ms: figures.slowest_ms.max(stored_max_ms),
            stored_after_end_p99_ms: percentile(&mut waits_after_end, 0.99),
            waits_sampled: waits.len(),
            ..figures
        }
    }
}

impl LoadReport {
    fn of(audit: &Audit, setting: &Setting) -> Self {
        let (totals, streams) = (&audit.watched.book.totals, &audit.subject.schedule.streams);
        let seconds = setting.seconds.max(totals.last_start_us as f64 / 1e6);
        let per_s = |count: u64| (count as f64 / seconds).round();
        let share = totals.requests as f64 / seconds / f64::from(setting.hosts) / REAL_RPS_PER_HOST;
        let thinned = format!(
            "each host played {:.1}% of a real host's requests, and the rest, all unflagged, were left out",
            100.0 * share
        );
        let kept = if setting.machines > 1 { "; unflagged requests stayed within one machine" } else { "" };
        let is_flood = streams.iter().any(|stream| stream.flagged && !stream.tracked);
        let flood = if is_flood { ", and so did the flagged ones that were not followed" } else { "" };
        Self {
            requests_planned: streams.iter().map(|stream| stream.requests()).sum(),
            requests: totals.requests,
            requests_per_s: per_s(totals.requests),
            visits_per_s: per_s(totals.visits),
            spans_per_s: per_s(totals.spans),
            span_bytes_per_s: per_s(totals.span_bytes),
            header_bytes_per_s: per_s(totals.header_bytes),
            longest_header: totals.longest_header,
            lag_max_ms: totals.lag_max_us / 1000,
            calls_lost: totals.calls_lost,
            hosts_whose_ring_overflowed: totals.overflowed.len(),
            share_of_real_traffic: (1e4 * share).round() / 1e4,
            thinning: format!("{}{kept}{flood}", if share < 0.98 { &thinned } else { "none" }),
        }
    }
}

impl Report {
    pub fn new(
        setting: Setting,
        audit: &Audit,
        audited: &Audited,
        accounts: Accounts,
        misses: Misses,
        timeline: &Timeline,
    ) -> Self {
        let those =
            |keep: &dyn Fn(&Outcome) -> bool| Figures::of(audit, audited.outcomes.iter().filter(|o| keep(o)), false);
        let size = |outcome: &Outcome| SIZES[SIZES.partition_point(|&(_, limit)| limit <= outcome.spans)].0;
        let is_present = |figures: &Figures| figures.flagged > 0;
        let work = &audit.watched.tier.seconds;
        let stream_report = |(number, stream): (usize, &crate::load::Stream)| StreamReport {
            name: stream.name.clone(),
            from_s: stream.from_s,
            until_s: stream.until_s,
            planned_per_s: stream.per_s,
            stored_per_s: stored_per_s(
                work.get(stream.from_s.ceil() as usize..stream.until_s as usize).unwrap_or_default(),
            ),
            figures: those(&|outcome| outcome.key.stream() == number),
            cost: Cost::of(timeline.between(stream.from_s, stream.until_s)),
        };
        let seconds = timeline.between(0.0, setting.seconds);
        let role_cost = |role: usize| RoleCost {
            cores: mean(seconds, |usage| usage.cpu_s[role]),
            peak_memory_bytes: timeline.0.iter().map(|usage| usage.memory[role]).max().unwrap_or_default(),
            largest_process_bytes: timeline.0.iter().map(|usage| usage.largest_process[role]).max().unwrap_or_default(),
            accepted_bytes_per_s: mean(seconds, |usage| usage.network[role] as f64),
        };
        let (reads, load) = (&audit.watched.reads, LoadReport::of(audit, &setting));
        let p99_ms = |mut us: Vec<u32>| percentile(&mut us, 0.99).map(|us| f64::from(us) / 1e3);
        let mut shown_ms: Vec<u32> = audit.watched.shown.iter().map(|shown| shown.after_ms).collect();
        let pins: Vec<_> = deadlines::pins(audit, audited).collect();
        let flagged = audit.watched.flagged().count() as f64;
        let mut fates = BTreeMap::new();
        audited.outcomes.iter().filter(|it| it.is_read).for_each(|it| *fates.entry(it.fate).or_default() += 1);
        let read: u64 = fates.values().sum();
        let ran_on = audited.outcomes.iter().filter(|o| deadlines::ran_on(o, audit.watched.sighting(o.key)));
        Self {
            figures: those(&|_| true),
            flagged_per_s: (flagged / setting.seconds.max(audit.watched.book.totals.last_start_us as f64 / 1e6))
                .round(),
            best_stored_per_s: work.windows(BEST_OF_S).map(stored_per_s).fold(0.0, f64::max),
            traces_per_s_per_coordinator_core: (flagged / seconds.iter().map(|usage| usage.cpu_s[1]).sum::<f64>())
                .round(),
            pin_max_ms: pins.iter().map(|pin| pin.at_most_ms).max(),
            pin_missing_max_ms: pins.iter().map(|pin| pin.at_least_ms).max(),
            shown_p50_ms: percentile(&mut shown_ms, 0.5),
            shown_p99_ms: percentile(&mut shown_ms, 0.99),
            read_p99_ms: p99_ms(reads.answered.iter().map(|read| read.took_us).collect()),
            search_p99_ms: p99_ms(reads.searches_us.clone()),
            cost: Cost::of(seconds),
            violations: BTreeMap::new(),
            problems: Vec::new(),
            gate_readings: Vec::new(),
            by_class: Class::ALL
                .map(|class| (class, those(&|o| o.class == class)))
                .into_iter()
                .filter(|(_, f)| is_present(f))
                .collect(),
            by_size: SIZES
                .map(|(name, _)| (name, those(&|o| size(o) == name)))
                .into_iter()
                .filter(|(_, f)| is_present(f))
                .collect(),
            by_stream: audit.subject.schedule.streams.iter().enumerate().map(stream_report).collect(),
            ran_on: Figures::of(audit, ran_on, true),
            on_unharmed_hosts: those(&|outcome| !outcome.is_harmed),
            gaps: audited.gaps.clone(),
            later_revisions: audited.later_revisions,
            doubts: audited.doubts.clone(),
            refusals: audited.refusals.clone(),
            accounts,
            by_role: ROLES.into_iter().zip((0..).map(role_cost)).collect(),
            load,
            pools: Pools::of(&audit.watched.tier.pools),
            polling: audit.watched.polling,
            misses,
            by_second: Second::all(audit, audited, timeline),
            by_coordinator: audit.watched.tier.by_coordinator.clone(),
            checked: Checked {
                share_of_flagged: if flagged > 0.0 { read as f64 / flagged } else { 1.0 },
                fates,
                spans: audited.spans_checked,
                traces_on_every_store: audited.compared_on_every_store,
                unflagged_requests: audited.unflagged_checked,
                pins: pins.len(),
                reads: reads.answered.len(),
                searches: reads.searches_us.len(),
                reads_unavailable: reads.unavailable,
            },
            setting,
        }
    }

    pub fn set_findings(&mut self, findings: Findings) {
        self.violations = Promise::ALL.map(|promise| (promise.name(), findings.count(promise))).into();
        let problem =
            |((promise, kind), (count, examples))| Problem { promise: Promise::name(promise), kind, count, examples };
        self.problems = findings.kinds.into_iter().map(problem).collect();
    }
}
