//! Runs many seeds, or tells the story of one.

use std::collections::BTreeMap;
use std::process::ExitCode;

use backtrail_sim::{Bug, Check, Load, Outcome, Scenario, Violation, run};
use clap::Parser;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHOWN: usize = 5;

#[derive(Parser)]
#[command(about = "Simulates a Backtrail cluster under faults, and checks its promises")]
enum Command {
    /// Runs a range of seeds on every core, or on RAYON_NUM_THREADS of them.
    Seeds {
        #[arg(default_value_t = 1000)]
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// How many failing seeds to print for each check.
        #[arg(long, default_value_t = SHOWN)]
        shown: usize,
        /// Plants a protocol bug.
        #[arg(long)]
        bug: Option<Bug>,
        #[command(flatten)]
        mix: Mix,
    },
    /// Prints one seed's scenario, and every message about the first trace that breaks a promise.
    Explain {
        seed: u64,
        /// Follows this trace instead.
        #[arg(long)]
        trace: Option<backtrail_model::TraceId>,
        /// Follows the first trace that fails this check.
        #[arg(long, conflicts_with = "trace")]
        check: Option<Check>,
        #[arg(long)]
        bug: Option<Bug>,
        #[command(flatten)]
        mix: Mix,
    },
    /// Counts the messages and bytes that a load of flagged requests costs.
    Cost(Load),
}

#[derive(clap::Args, Clone, Copy)]
struct Mix {
    #[command(flatten)]
    kind: Kind,
    /// Judges each trace with this many visits and calls as a giant, in a job of its own.
    #[arg(long)]
    giant_facts: Option<usize>,
}

#[derive(clap::Args, Clone, Copy)]
#[group(multiple = false)]
struct Kind {
    /// Adds lost pools, full rings, late triggers and open calls to each seed.
    #[arg(long)]
    harsh: bool,
    /// Gives each seed more hosts, requests that run for seconds, and links that stall.
    #[arg(long)]
    stalling: bool,
    /// Gives each seed more hosts, which join, leave and are reset one after another.
    #[arg(long)]
    churning: bool,
    /// Gives each seed late messages while links and coordinators fail.
    #[arg(long)]
    watching: bool,
    /// The same, and rings fill up again and again.
    #[arg(long)]
    overflowing: bool,
    /// Gives each seed a storm and one slow host, coordinator or store.
    #[arg(long)]
    slow: bool,
    /// Gives each seed a storm, messages that come again, and up to three agents that are short of CPU.
    #[arg(long)]
    starved: bool,
}

impl Mix {
    fn scenario(self, seed: u64) -> Scenario {
        let scenario = self.kind.scenario(seed);
        Scenario { giant_facts: self.giant_facts, ..scenario }
    }
}

impl Kind {
    fn scenario(self, seed: u64) -> Scenario {
        match self {
            Self { harsh: true, .. } => Scenario::harsh(seed),
            Self { stalling: true, .. } => Scenario::stalling(seed),
            Self { churning: true, .. } => Scenario::churning(seed),
            Self { watching: true, .. } => Scenario::watching(seed),
            Self { overflowing: true, .. } => Scenario::overflowing(seed),
            Self { slow: true, .. } => Scenario::slow(seed),
            Self { starved: true, .. } => Scenario::starved(seed),
            _ => Scenario::of_seed(seed),
        }
    }
}

fn main() -> ExitCode {
    let is_clean = match Command::parse() {
        Command::Seeds { count, first, shown, bug, mix } => seeds(first..first.saturating_add(count), shown, bug, mix),
        Command::Cost(load) => {
            let cost = load.measure();
            println!("{cost}");
            cost.violations.is_empty()
        }
        Command::Explain { seed, trace, check, bug, mix } => {
            let scenario = mix.scenario(seed);
            println!("{scenario:?}");
            let mut violations = run(&scenario, bug, None).violations;
            violations.retain(|violation| check.is_none_or(|check| violation.check == check));
            run(&scenario, bug, trace.or(violations.iter().find_map(|violation| violation.trace)).or(Some(0.into())));
            violations.iter().take(SHOWN).for_each(|violation| println!("{violation}"));
            violations.is_empty()
        }
    };
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn seeds(range: std::ops::Range<u64>, shown: usize, bug: Option<Bug>, mix: Mix) -> bool {
    let outcomes: Vec<(u64, Outcome)> =
        range.into_par_iter().map(|seed| (seed, run(&mix.scenario(seed), bug, None))).collect();
    let mut failures = BTreeMap::<Check, Vec<(&u64, &Violation)>>::new();
    for (seed, outcome) in &outcomes {
        for violation in &outcome.violations {
            let seeds = failures.entry(violation.check).or_default();
            if seeds.last().is_none_or(|&(last, _)| last != seed) {
                seeds.push((seed, violation));
            }
        }
    }
    for (check, seeds) in &failures {
        println!("{check:?} fails in {} seeds", seeds.len());
        seeds.iter().take(shown).for_each(|(seed, violation)| println!("  seed {seed}: {violation}"));
    }
    let sum = |count: &dyn Fn(&Outcome) -> u64| outcomes.iter().map(|(_, outcome)| count(outcome)).sum::<u64>();
    let [crashed, evicted, unreachable, running, unanswered, unverified, late, unrecorded] =
        std::array::from_fn(|reason| sum(&|one| one.gaps[reason]));
    println!(
        "{} seeds, {} failed, {} events",
        outcomes.len(),
        sum(&|one| u64::from(!one.violations.is_empty())),
        sum(&|one| one.events)
    );
    println!("{} flagged traces, {} refused", sum(&|one| one.flagged), sum(&|one| one.refused));
    println!("{} revisions, {} complete", sum(&|one| one.revisions), sum(&|one| one.complete));
    println!(
        "gaps: {crashed} crashed, {evicted} evicted, {unreachable} unreachable, {running} running, {unanswered} unanswered, {unverified} unverified, {late} late, {unrecorded} unrecorded"
    );
    failures.is_empty()
}
