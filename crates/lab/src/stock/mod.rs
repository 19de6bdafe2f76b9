//! `backtrail-lab run storm-stock` and `storm-mixed`: a storm in a fleet whose SDKs send no trails and export every five seconds.
//!
//! The agents' own rules flag these requests, so the other scenarios' player and checker do not apply. A run has a warm-up, in
//! which thresholds are learnt, and then the storm. A timed one ends with three short loads, which differ only in whether
//! each request is healthy, survives an inner error or fails. What the last two add to the first is their cost to the tier.

mod exporter;
mod outcomes;
mod services;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use backtrail_node::Role;
use clap::value_parser;
use serde::Serialize;
use serde_json::Value;

use self::outcomes::{Outcome, outcomes};
use self::services::{Fate, Mix, Request, SERVICES, Services};
use crate::api::Api;
use crate::cluster::{Manifest, Site, eventually};
use crate::usage::{await_warmth, cpu_s, sockets};

pub const SCENARIOS: [&str; 2] = ["storm-stock", "storm-mixed"];
const STORM: Mix = Mix { failed: 0.05, died: 0.002, survived: 0.25 };
/// Each host stores this many errors of requests that are presumed healthy, and then one a second.
const ALLOWANCE: f64 = 256.0;
const PROMISED: Duration = Duration::from_secs(10);
const COSTED: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The number of agents, over which the twelve services are spread
    #[arg(long, value_name = "N", default_value_t = 48, value_parser = value_parser!(u32).range(SERVICES as i64..=20_000))]
    hosts: u32,

    /// Requests played a second
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..=100_000))]
    rps: u32,

    /// The length of the storm, and of the warm-up before it
    #[arg(long, value_name = "N", default_value_t = 25, value_parser = value_parser!(u64).range(1..=3_600))]
    seconds: u64,

    /// Decides the traffic [default: a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// Judge only what is stored, and no deadline, cost or threshold: for a machine that is small or busy
    #[arg(long)]
    untimed: bool,

    /// The product's program [default: the `backtrail` beside this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,

    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    /// Where to make the run's folder, which is removed at the end
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,

    /// Write the nodes' logs here, where they are kept
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,

    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    coordinators: u32,

    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    stores: u32,

    #[arg(long, value_name = "SIZE", default_value = "96MiB")]
    pool_size: String,

    /// Further flags for `backtrail up`
    #[arg(last = true, value_name = "UP FLAGS")]
    up_flags: Vec<String>,
}

/// One figure of the report, with the gate's bounds if it has any.
#[derive(Debug, Serialize)]
struct Reading {
    name: &'static str,
    value: f64,
    at_least: Option<f64>,
    at_most: Option<f64>,
}

impl Reading {
    fn new(name: &'static str, value: f64) -> Self {
        Self { name, value, at_least: None, at_most: None }
    }

    fn at_least(self, at_least: f64) -> Self {
        Self { at_least: Some(at_least), ..self }
    }

    fn at_most(self, at_most: f64) -> Self {
        Self { at_most: Some(at_most), ..self }
    }

    /// A share of nothing meets no bound.
    fn holds(&self) -> bool {
        self.at_least.is_none_or(|least| self.value >= least) && self.at_most.is_none_or(|most| self.value <= most)
    }
}

/// What the coordinators and the store nodes have used so far.
#[derive(Clone, Copy)]
struct Used {
    cpu_s: f64,
    bytes: f64,
}

struct Run {
    args: Args,
    api: Api,
    manifest: Manifest,
    store: String,
    services: Services,
}

/// Tells whether the run passed.
pub async fn run(args: Args, is_mixed: bool) -> Result<bool> {
    let dir = std::path::absolute(&args.dir)?.join(format!("backtrail-lab-{:08x}", rand::random::<u32>()));
    let mut site = Site::new(dir, args.logs.clone())?;
    site.program = args.program.as_ref().map(std::path::absolute).transpose()?;
    let Args { hosts, coordinators, stores, pool_size, .. } = &args;
    let sizes = format!("--hosts {hosts} --coordinators {coordinators} --stores {stores} --pool-size {pool_size}");
    let manifest = site.up(sizes.split(' ').map(String::from).chain(args.up_flags.iter().cloned()).collect()).await?;
    await_warmth(&Vec::from_iter(manifest.nodes.iter().map(|node| node.pid))).await;
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let services = Services::new(&manifest.with_role(Role::Agent), is_mixed, seed)?;
    ensure!(eventually(PROMISED, async || services.are_attached()).await, "an agent has not found its ring");
    let (api, store) = (Api::new(reqwest::Client::builder(), None)?, manifest.with_role(Role::Store)[0].http.clone());
    let mut run = Run { args, api, manifest, store, services };
    let mut readings = run.storm().await?;
    if !run.args.untimed {
        readings.extend(run.costs().await?);
    }
    if let Some(failure) = run.services.exporters.iter().find_map(|exporter| exporter.failure()) {
        bail!("an export failed: {failure}");
    }
    let (scenario, passed) = (SCENARIOS[usize::from(is_mixed)], readings.iter().all(Reading::holds));
    println!("{scenario}, seed {seed}: {}", if passed { "passed" } else { "FAILED" });
    for reading in &readings {
        let bounds = [("at least", reading.at_least), ("at most", reading.at_most)].into_iter();
        let bounds = String::from_iter(bounds.filter_map(|(word, bound)| Some(format!("  {word} {}", bound?))));
        println!(
            "  {:<32}{:>12.4}{bounds}{}",
            reading.name,
            reading.value,
            if reading.holds() { "" } else { "  MISSED" }
        );
    }
    if let Some(path) = &run.args.report {
        let report =
            serde_json::json!({"scenario": scenario, "seed": seed, "passed": passed, "gate_readings": readings});
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(passed)
}

fn share<'a>(all: impl Iterator<Item = &'a Outcome>, holds: impl Fn(&Outcome) -> bool) -> f64 {
    let (held, count) =
        all.fold((0_u32, 0_u32), |(held, count), outcome| (held + u32::from(holds(outcome)), count + 1));
    f64::from(held) / f64::from(count)
}

impl Run {
    async fn play(&mut self, mix: Mix, length: Duration) -> Vec<Request> {
        let (start, mut requests) = (tokio::time::Instant::now(), Vec::new());
        for number in 0..(length.as_secs_f64() * f64::from(self.args.rps)) as u32 {
            tokio::time::sleep_until(start + Duration::from_secs(number.into()) / self.args.rps).await;
            requests.push(self.services.play(mix));
        }
        requests
    }

    /// Waits for the last export and its traces' time, and then until no trigger is pending.
    async fn drain(&self) {
        tokio::time::sleep(exporter::INTERVAL + PROMISED).await;
        let is_idle =
            async || self.api.ledger(&self.store).await.is_ok_and(|(all, _)| all.values().all(|it| it.pending == 0));
        eventually(6 * PROMISED, is_idle).await;
    }

    async fn counted(&self, names: &[&str]) -> Result<Vec<f64>> {
        let mut sums = vec![0.0; names.len()];
        for node in self.manifest.with_role(Role::Coordinator) {
            let metrics = self.api.metrics(&node.http).await?;
            sums.iter_mut().zip(names).for_each(|(sum, name)| *sum += metrics.sum(&[&format!("coordinator_{name}")]));
        }
        Ok(sums)
    }

    async fn storm(&mut self) -> Result<Vec<Reading>> {
        let length = Duration::from_secs(self.args.seconds);
        let mut requests = self.play(Mix { died: 0.0, ..STORM }, length).await;
        let warm_up = requests.len();
        requests.extend(self.play(STORM, length).await);
        self.drain().await;
        let found = outcomes(&self.api, &self.store, &requests, &self.services.exporters).await?;
        let of = |from: usize, is_meant: &dyn Fn(&Request) -> bool| {
            Vec::from_iter(
                requests.iter().zip(&found).skip(from).filter(|(it, _)| is_meant(it)).map(|(_, found)| found),
            )
        };
        let is_healthy = |request: &Request| matches!(request.fate, Fate::Healthy | Fate::Survived);
        let (healthy, failed) = (of(warm_up, &is_healthy), of(0, &|request| !is_healthy(request)));
        let p99 = |entry: usize| {
            let storm = requests[warm_up..].iter().filter(|request| request.entry == entry && is_healthy(request));
            let mut durations = Vec::from_iter(storm.map(|request| request.duration));
            durations.sort_unstable();
            durations.get(durations.len() * 99 / 100).copied()
        };
        let p99s = Vec::from_iter((0..SERVICES).map(p99));
        let slow = of(warm_up, &|request| is_healthy(request) && Some(request.duration) > p99s[request.entry]);
        let stored = Vec::from_iter(found.iter().filter(|outcome| outcome.is_stored));
        let is_whole = |outcome: &Outcome| outcome.whole_after.is_some();
        let ledger = self.api.json(&format!("{}/api/v1/ledger", self.store)).await?;
        let total =
            |count: &str| ["error", "slow"].iter().filter_map(|class| ledger[class][count].as_f64()).sum::<f64>();
        let rates = self.api.json(&format!("{}/api/v1/rates?step=10s", self.store)).await?;
        let rate = |field: &str| {
            let points = rates["points"].as_array().into_iter().flatten();
            points.map(|point| &point[field]).filter_map(Value::as_f64).sum::<f64>() / requests.len() as f64
        };
        let healthy_presumed = share(healthy.iter().copied(), |outcome| outcome.is_presumed);
        let healthy_stored =
            Reading::new("healthy_stored", share(healthy.into_iter(), |it| it.is_stored) - healthy_presumed);
        let presumed = found.iter().filter(|outcome| outcome.is_presumed).count() as f64;
        let [unproven_errors, unproven_slow] = ["error", "slow"].map(|class| {
            let refusals = ledger["refusals"].as_array().into_iter().flatten();
            let own = refusals.filter(|it| it["reason"] == "unproven" && it["class"] == class);
            own.filter_map(|it| it["count"].as_f64()).sum::<f64>()
        });
        let lacking_proof = requests.iter().filter(|request| request.lacks_proof).count() as f64;
        let mut readings = vec![
            Reading::new("requests", requests.len() as f64),
            Reading::new("failed_whole", share(failed.iter().copied(), is_whole)).at_least(1.0),
            Reading::new("stored_whole", share(stored.iter().copied(), is_whole)).at_least(1.0),
            Reading::new("called_complete", share(found.iter(), |outcome| outcome.is_called_complete)).at_most(0.0),
            Reading::new("ledger_stored_per_trace", total("stored") / stored.len() as f64).at_least(1.0).at_most(1.0),
            Reading::new(
                "ledger_refused_or_pending",
                total("refused") - unproven_errors - unproven_slow + total("pending"),
            )
            .at_most(0.0),
            Reading::new("presumed_errors", presumed + unproven_errors).at_most(lacking_proof),
            // Each service's threshold flags about 1% of its requests.
            Reading::new("unproven_slow_per_request", unproven_slow / requests.len() as f64)
                .at_most(0.02 * SERVICES as f64),
            Reading::new("healthy_presumed", healthy_presumed),
            Reading::new("presumed_per_host", presumed / f64::from(self.args.hosts))
                .at_most(ALLOWANCE + 2.0 * length.as_secs_f64()),
            Reading::new("failed_undecided", share(failed.iter().copied(), |it| it.is_undecided)).at_most(0.0),
            Reading::new("ledger_dismissed", total("dismissed")),
            Reading::new("rates_per_request", rate("requests")).at_most(1.0),
        ];
        if self.args.untimed {
            // A few hundred requests give no p99, and a busy machine's late answers store more.
            readings.push(healthy_stored.at_most(0.15));
            return Ok(readings);
        }
        let is_in_time = |outcome: &Outcome| outcome.whole_after.is_some_and(|waited| waited <= PROMISED);
        let longest = failed.iter().filter_map(|outcome| outcome.whole_after).max().unwrap_or_default();
        let counted =
            self.counted(&["roll_calls_total", "verdicts_total", "suspects_total", "wide_looks_total"]).await?;
        readings.extend([
            Reading::new("rates_with_unattributed", rate("requests") + rate("unattributed")).at_least(1.0 - STORM.died),
            healthy_stored.at_most(0.02),
            Reading::new("failed_whole_in_10s", share(failed.into_iter(), is_in_time)).at_least(1.0),
            Reading::new("failed_longest_wait_s", longest.as_secs_f64()),
            Reading::new("over_p99_stored", share(slow.into_iter(), |outcome| outcome.is_stored)).at_least(0.95),
            Reading::new("roll_calls_per_trace", counted[0] / stored.len() as f64).at_most(2.5),
            Reading::new("verdicts_per_trace", counted[1] / stored.len() as f64).at_most(2.5),
            Reading::new("suspects_per_request", counted[2] / requests.len() as f64),
            Reading::new("wide_looks_per_request", counted[3] / requests.len() as f64),
        ]);
        Ok(readings)
    }

    fn used(&self) -> Result<Used> {
        let tier = Vec::from_iter(self.manifest.nodes.iter().filter(|node| node.role() != Some(Role::Agent)));
        let ports =
            Vec::from_iter(tier.iter().filter_map(|node| node.flag("--listen")?.rsplit_once(':')?.1.parse().ok()));
        let connections = sockets::connections()?.into_iter().filter(|it| ports.contains(&it.local.port()));
        Ok(Used {
            cpu_s: tier.iter().map(|node| cpu_s(node.pid)).sum(),
            bytes: connections.map(|it| it.bytes as f64).sum(),
        })
    }

    async fn costs(&mut self) -> Result<[Reading; 6]> {
        let mut costs = Vec::new();
        for mix in [Mix::default(), Mix { survived: 1.0, ..Mix::default() }, Mix { failed: 1.0, ..Mix::default() }] {
            let before = self.used()?;
            let requests = self.play(mix, COSTED).await.len() as f64;
            self.drain().await;
            let after = self.used()?;
            costs.push([(after.cpu_s - before.cpu_s) * 1e6 / requests, (after.bytes - before.bytes) / requests]);
        }
        let [survived, failed] = [1, 2].map(|load| [0, 1].map(|kind| costs[load][kind] - costs[0][kind]));
        Ok([
            Reading::new("stored_cpu_us", failed[0]),
            Reading::new("stored_bytes", failed[1]),
            Reading::new("survived_cpu_us", survived[0]),
            Reading::new("survived_bytes", survived[1]),
            Reading::new("survived_to_stored_cpu", survived[0] / failed[0]).at_most(0.33),
            Reading::new("survived_to_stored_bytes", survived[1] / failed[1]).at_most(0.33),
        ])
    }
}
