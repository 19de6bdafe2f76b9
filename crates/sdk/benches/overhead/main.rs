//! What tracing adds to an application's latency, against a real cluster.
//!
//! ```text
//! cargo build --release -p backtrail
//! cargo bench -p backtrail-sdk --bench overhead -- [--scenarios quiet,storm,stopped,empty] [--rounds N]
//! ```
//!
//! A chain is an open-loop client and three HTTP services, each a process that shares its host's cores with its
//! agent and keeps them half busy. Each service listens three times: traced, untraced, and untraced again as a
//! control. A round sends the same second of traffic to all three in a random order, so that chance in the traffic
//! cancels out.

mod cluster;
mod load;
mod service;
#[allow(dead_code)]
#[path = "../common/workload.rs"]
mod workload;

use std::path::PathBuf;
use std::thread;

use clap::{Parser, ValueEnum};
use cluster::{Cluster, Usage};
use load::{Round, Traffic};
use rand::prelude::*;

/// The places of the three listeners.
const OFF: usize = 0;
const CONTROL: usize = 1;
const ON: usize = 2;
const SERVICES: [&str; 3] = ["gateway", "rates", "tariffs"];
/// About what a visit's HTTP costs.
const HTTP_US: f64 = 100.0;
const RESAMPLES: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// One request in a thousand fails, and the slowest are flagged as well.
    Quiet,
    /// One request in twenty fails.
    Storm,
    /// The agents are paused, and the rings are full.
    Stopped,
    /// As quiet, with handlers that do nothing.
    Empty,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "quiet,storm,stopped,empty")]
    scenarios: Vec<Scenario>,
    /// Each takes about four seconds.
    #[arg(long, default_value_t = 25)]
    rounds: usize,
    /// By default, as many as leave four cores for coordinators and stores.
    #[arg(long)]
    chains: Option<usize>,
    #[arg(long, default_value_t = 4)]
    host_cores: usize,
    /// The mean of each handler's exponentially distributed work. The rate of requests follows from it.
    #[arg(long, default_value_t = 450.0)]
    work_us: f64,
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/release/backtrail"))]
    backtrail: PathBuf,
    /// Runs as one service: its place in the chain, its agent's data directory, and its callee's addresses.
    #[arg(long, hide = true, num_args = 2..)]
    serve: Vec<String>,
    #[arg(long, hide = true)]
    bench: bool,
}

fn quantile(rounds: &[&Round], side: usize, share: f64) -> f64 {
    let mut all: Vec<u32> = rounds.iter().flat_map(|round| &round[side].latencies_ns).copied().collect();
    let place = (all.len() as f64 * share) as usize;
    f64::from(*all.select_nth_unstable(place).1)
}

/// How much slower than untraced, over all requests.
fn pooled(rounds: &[&Round], side: usize, share: f64) -> f64 {
    100.0 * (quantile(rounds, side, share) / quantile(rounds, OFF, share) - 1.0)
}

/// A statistic of `samples` in percent, with a 95% interval from resampling them.
fn with_interval<T: Copy>(samples: &[T], statistic: impl Fn(&mut [T]) -> f64) -> String {
    let random = &mut rand::rng();
    let mut resample = || samples.iter().filter_map(|_| samples.choose(random).copied()).collect::<Vec<_>>();
    let mut all: Vec<f64> = (0..RESAMPLES).map(|_| statistic(&mut resample())).collect();
    all.sort_by(f64::total_cmp);
    let (low, high) = (all[RESAMPLES / 40], all[RESAMPLES - RESAMPLES / 40]);
    format!("{:+.2}% ({low:+.2} to {high:+.2})", statistic(&mut samples.to_vec()))
}

fn compare(rounds: &[&Round], side: usize, share: f64) -> String {
    // One stall of the machine can decide a pooled p99, but not that of the median round.
    let by_round: Vec<f64> = rounds.iter().map(|&round| pooled(&[round], side, share)).collect();
    let median = |percents: &mut [f64]| *percents.select_nth_unstable_by(percents.len() / 2, f64::total_cmp).1;
    let all = with_interval(rounds, |rounds| pooled(rounds, side, share));
    format!("{all}, median round {}", with_interval(&by_round, median))
}

fn run(arguments: &Arguments, scenario: Scenario) {
    let cores = cluster::cores();
    let chain_cores = SERVICES.len() * arguments.host_cores + 1;
    let chains = arguments.chains.unwrap_or((cores.len().saturating_sub(4) / chain_cores).max(1));
    let cluster = Cluster::start(&arguments.backtrail, chains, chain_cores, &cores);
    let traffic = Traffic {
        per_second: 0.5e6 * arguments.host_cores as f64 / (arguments.work_us + HTTP_US),
        work_steps: if scenario == Scenario::Empty { 0.0 } else { arguments.work_us * service::steps_per_us() },
        failing: if scenario == Scenario::Storm { 0.05 } else { 0.001 },
    };
    if scenario == Scenario::Stopped {
        cluster.signal_agents("STOP");
    }
    let rounds: Vec<Round> = thread::scope(|scope| {
        let drive = |chain| scope.spawn(move || load::drive(chain, traffic, arguments.rounds));
        let clients: Vec<_> = cluster.chains.iter().map(drive).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    cluster.signal_agents("CONT");
    let stored = cluster.check(rounds.iter().map(|round| round[ON].failed).sum(), scenario == Scenario::Stopped);

    let rounds: Vec<&Round> = rounds.iter().collect();
    let requests: usize = rounds.iter().map(|round| round[OFF].latencies_ns.len()).sum();
    let visit_us = |side: usize, part: fn(Usage) -> u64| {
        rounds.iter().map(|round| part(round[side].usage)).sum::<u64>() as f64
            / (SERVICES.len() * requests) as f64
            / 1e3
    };
    let added_us = |part| visit_us(ON, part) - visit_us(OFF, part);
    let untraced_us = visit_us(OFF, |usage| usage.services + usage.agents);
    println!("{scenario:?}: {chains} chains, {requests} requests a side, {stored} failed ones stored");
    println!(
        "  CPU {:.1}%, {untraced_us:.1} us a visit; traced, service {:+.1} us, agent {:+.1}, waiting for a core {:+.1}",
        untraced_us * requests as f64 / (rounds.len() * arguments.host_cores) as f64 / 1e4,
        added_us(|usage| usage.services),
        added_us(|usage| usage.agents),
        added_us(|usage| usage.waiting),
    );
    let stalled =
        |side: usize| rounds.iter().filter(|round| round[side].latencies_ns.iter().any(|&ns| ns > 50_000_000)).count();
    println!(
        "  seconds with a request over 50 ms, untraced, control and traced: {:?}",
        [OFF, CONTROL, ON].map(stalled)
    );
    for (name, share) in [("p50", 0.5), ("p99", 0.99)] {
        let (traced, control) = (compare(&rounds, ON, share), compare(&rounds, CONTROL, share));
        println!(
            "  {name} {:.3} ms untraced\n    traced {traced}\n    control {control}",
            quantile(&rounds, OFF, share) / 1e6
        );
    }
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

fn main() {
    let arguments = Arguments::parse();
    match &arguments.serve[..] {
        [place, data_dir, callee @ ..] => service::serve(place.parse().unwrap(), data_dir, callee),
        _ => arguments.scenarios.iter().for_each(|&scenario| run(&arguments, scenario)),
    }
}
