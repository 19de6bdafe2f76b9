//! The figures of a run. `docs/lab.md` explains each field.

use std::collections::BTreeMap;
use std::fmt;

use backtrail_model::Class;
use serde::Serialize;

use crate::api::Ledger;
use crate::check::audit::{Audit, Audited, Fate, Outcome};
use crate::check::deadlines::{self, DEADLINE_MS};
use crate::check::{Findings, Promise};
use crate::scenario::REAL_RPS_PER_HOST;
use crate::truth::NEVER;
use crate::usage::{LAB, ROLES, Timeline, Usage};
use crate::watch::is_finely_polled;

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
    pub pool_size: u64,
    pub store_medium: String,
    pub tls: bool,
    /// Deadlines and rates were judged as well as answers.
    pub timed: bool,
    /// Each fault, and when it struck.
    pub faults: Vec<String>,
}

/// The figures of some flagged requests.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub flagged: u64,
    pub stored: u64,
    pub refused: u64,
    pub complete_in_10s: Option<f64>,
    pub stored_p50_ms: Option<u32>,
    pub stored_p99_ms: Option<u32>,
    pub stored_max_ms: Option<u32>,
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
    #[serde(flatten)]
    pub figures: Figures,
    #[serde(flatten)]
    pub cost: Cost,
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
    pub traces_per_s_per_coordinator_core: f64,
    pub pin_max_ms: Option<u32>,
    pub read_p99_ms: Option<f64>,
    pub search_p99_ms: Option<f64>,
    #[serde(flatten)]
    pub cost: Cost,
    pub violations: BTreeMap<&'static str, u64>,
    pub problems: Vec<Problem>,
    pub by_class: BTreeMap<Class, Figures>,
    pub by_size: BTreeMap<&'static str, Figures>,
    pub by_stream: Vec<StreamReport>,
    pub ran_on: Figures,
    pub on_unharmed_hosts: Figures,
    pub gaps: BTreeMap<String, u64>,
    pub later_revisions: u64,
    pub refusals: BTreeMap<String, u64>,
    pub ledger: Ledger,
    pub by_role: BTreeMap<&'static str, RoleCost>,
    pub load: LoadReport,
    pub checked: Checked,
}

fn percentile(values: &mut [u32], share: f64) -> Option<u32> {
    values.sort_unstable();
    values.get(((values.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

fn mean(seconds: &[Usage], of: impl Fn(&Usage) -> f64) -> f64 {
    (1e3 * seconds.iter().map(of).sum::<f64>() / seconds.len().max(1) as f64).round() / 1e3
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

impl Figures {
    /// Requests that ran on count toward `complete_in_10s` and the waits only where `ran_on` is set, and alone.
    fn of<'a>(audit: &Audit, outcomes: impl Iterator<Item = &'a Outcome>, ran_on: bool) -> Self {
        let (mut figures, mut waits, mut timed, mut in_time) = (Self::default(), Vec::new(), 0u64, 0u64);
        let mut waits_after_end = Vec::new();
        for outcome in outcomes {
            figures.flagged += 1;
            figures.stored += u64::from(matches!(outcome.fate, Fate::Stored | Fate::Expired));
            figures.refused += u64::from(outcome.fate == Fate::Refused);
            let sighting = audit.watched.sighting(outcome.key);
            if deadlines::ran_on(outcome, sighting) == ran_on {
                timed += 1;
                in_time += u64::from(deadlines::complete_after_ms(outcome, sighting) <= DEADLINE_MS);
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
            complete_in_10s,
            stored_p50_ms,
            stored_p99_ms,
            stored_max_ms,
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
            thinning: format!("{}{kept}", if share < 0.98 { &thinned } else { "none" }),
        }
    }
}

impl Report {
    pub fn new(setting: Setting, audit: &Audit, audited: &Audited, ledger: Ledger, timeline: &Timeline) -> Self {
        let those =
            |keep: &dyn Fn(&Outcome) -> bool| Figures::of(audit, audited.outcomes.iter().filter(|o| keep(o)), false);
        let size = |outcome: &Outcome| SIZES[SIZES.partition_point(|&(_, limit)| limit <= outcome.spans)].0;
        let is_present = |figures: &Figures| figures.flagged > 0;
        let stream_report = |(number, stream): (usize, &crate::load::Stream)| StreamReport {
            name: stream.name.clone(),
            from_s: stream.from_s,
            until_s: stream.until_s,
            planned_per_s: stream.per_s,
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
        let pins: Vec<u32> = deadlines::pins(audit, audited).map(|pin| pin.at_most_ms).collect();
        let flagged = audit.watched.flagged().count() as f64;
        let ran_on = audited.outcomes.iter().filter(|o| deadlines::ran_on(o, audit.watched.sighting(o.key)));
        Self {
            figures: those(&|_| true),
            flagged_per_s: (flagged / setting.seconds.max(audit.watched.book.totals.last_start_us as f64 / 1e6))
                .round(),
            traces_per_s_per_coordinator_core: (flagged / seconds.iter().map(|usage| usage.cpu_s[1]).sum::<f64>())
                .round(),
            pin_max_ms: pins.iter().copied().max(),
            read_p99_ms: p99_ms(reads.answered.iter().map(|read| read.took_us).collect()),
            search_p99_ms: p99_ms(reads.searches_us.clone()),
            cost: Cost::of(seconds),
            violations: BTreeMap::new(),
            problems: Vec::new(),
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
            refusals: audited.refusals.clone(),
            ledger,
            by_role: ROLES.into_iter().zip((0..).map(role_cost)).collect(),
            load,
            checked: Checked {
                share_of_flagged: if flagged > 0.0 { audited.outcomes.len() as f64 / flagged } else { 1.0 },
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

fn or_dash(value: Option<impl fmt::Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let share = or_dash(self.complete_in_10s.map(|share| format!("{:.3}%", (share * 1e5).floor() / 1e3)));
        let [p50, p99, max] = [self.stored_p50_ms, self.stored_p99_ms, self.stored_max_ms].map(or_dash);
        write!(f, "{} flagged, {} refused, {share} complete in 10 s; ", self.flagged, self.refused)?;
        write!(
            f,
            "stored after p50 {p50}, p99 {p99}, max {max} ms (p99 {} from the request's end)",
            or_dash(self.stored_after_end_p99_ms)
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { setting, load, checked, .. } = self;
        let Setting { scenario, hosts, seconds, seed, store_medium, .. } = setting;
        writeln!(f, "{scenario}: {hosts} hosts, {seconds} s, seed {seed}, store on {store_medium}")?;
        let (requests, flagged, lag) = (load.requests_per_s, self.flagged_per_s, load.lag_max_ms);
        writeln!(f, "load      {requests} requests/s, {flagged} flagged/s, at most {lag} ms behind")?;
        writeln!(f, "thinning  {}", load.thinning)?;
        setting.faults.iter().take(20).try_for_each(|fault| writeln!(f, "fault     {fault}"))?;
        writeln!(f, "traces    {}", self.figures)?;
        for stream in self.by_stream.iter().filter(|stream| (1..self.figures.flagged).contains(&stream.figures.flagged))
        {
            writeln!(f, "          {}: {}", stream.name, stream.figures)?;
        }
        if self.ran_on.flagged > 0 {
            writeln!(f, "          ran on: {}", self.ran_on)?;
        }
        writeln!(f, "gaps      {:?} in first revisions; {} traces have later ones", self.gaps, self.later_revisions)?;
        if self.figures.refused > 0 {
            writeln!(f, "refusals  {:?}, as lookups gave them", self.refusals)?;
        }
        let (pin, read, search) = (or_dash(self.pin_max_ms), or_dash(self.read_p99_ms), or_dash(self.search_p99_ms));
        writeln!(f, "times     slowest pin {pin} ms, read p99 {read} ms, search p99 {search} ms")?;
        for role in ROLES {
            let RoleCost { cores, peak_memory_bytes, largest_process_bytes, .. } = self.by_role[role];
            let (all, largest) = (peak_memory_bytes >> 20, largest_process_bytes >> 20);
            let note = if role == ROLES[LAB] { ", rings included" } else { "" };
            writeln!(f, "cost      {role}: {cores:.2} cores, {all} MiB{note}, largest process {largest} MiB")?;
        }
        writeln!(f, "          {} traces/s for each coordinator core", self.traces_per_s_per_coordinator_core)?;
        writeln!(f, "network   {:.2} MB/s between nodes", self.cost.network_bytes_per_s / 1e6)?;
        let (spans, unflagged, pins, reads) = (checked.spans, checked.unflagged_requests, checked.pins, checked.reads);
        write!(f, "checked   {:.1}% of the flagged traces: {spans} spans; ", 100.0 * checked.share_of_flagged)?;
        writeln!(f, "{unflagged} unflagged requests, {pins} pins, {reads} reads under load")?;
        for Problem { promise, kind, count, examples } in &self.problems {
            writeln!(f, "VIOLATION {promise}: {kind} ({count})")?;
            examples.iter().try_for_each(|example| writeln!(f, "          {example}"))?;
        }
        write!(f, "{}", if self.problems.is_empty() { "passed" } else { "FAILED" })
    }
}
