//! Seals traces of 40 spans of 500 B into store nodes, and reads a sample back.
//!
//! `cargo bench -p backtrail-store --bench ingest -- --rate 75000 --seconds 10 --dir DIR`

mod load;
mod local;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::ensure;
use backtrail_node::{NodeConfig, Role};
use backtrail_store::{Config, DEFAULT_SHARDS};
use clap::Parser;
use tokio::time::sleep;

use crate::load::Load;
use crate::local::{Store, Usage, usage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// Traces a second
    #[arg(long, default_value_t = 75_000)]
    rate: u64,
    /// Sends as fast as the store commits, in place of --rate
    #[arg(long)]
    flat_out: bool,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Spans a trace
    #[arg(long, default_value_t = 40)]
    spans: u32,
    /// Clients, each as one coordinator
    #[arg(long, default_value_t = 2)]
    clients: u64,
    /// Writes to this running cluster, with a coordinator's --tls-dir and --cluster-key, and starts no store nodes
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with_all = ["tls", "signal"])]
    connect: Vec<String>,
    #[command(flatten)]
    node: NodeConfig,
    /// Store nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    stores: u16,
    #[arg(long, default_value_t = DEFAULT_SHARDS)]
    shards: u32,
    /// Holds each store node to this many CPUs of its own, from the first that this process may use, and the clients to the rest
    #[arg(long)]
    store_cpus: Option<NonZeroUsize>,
    /// Where the stores write [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Connects the nodes with mutual TLS, as they are off loopback
    #[arg(long)]
    tls: bool,
    /// Traces to read back
    #[arg(long, default_value = "600")]
    checks: NonZeroUsize,
    /// Sends this signal, KILL or STOP, to one store halfway
    #[arg(long)]
    signal: Option<String>,
    /// Spreads the stores over three zones, and sends --signal to all of one. STOP is then as silent as a loss of power
    #[arg(long)]
    zones: bool,
    /// Stops and starts the stores one at a time, throughout the load
    #[arg(long, conflicts_with_all = ["signal", "store_cpus", "connect"])]
    roll: bool,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Parser)]
struct StoreOptions {
    #[command(flatten)]
    config: Config,
}

fn main() -> anyhow::Result<()> {
    let runtime = |threads| tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    if std::env::args().nth(1).as_deref() == Some("store") {
        let config = StoreOptions::parse_from(std::env::args().skip(1)).config;
        return runtime(config.worker_threads())?.block_on(local::serve(config));
    }
    let mut options = Options::parse();
    if !options.connect.is_empty() {
        return runtime(4)?.block_on(drive(&options, &mut [], &options.connect));
    }
    let dir = tempfile::tempdir_in(options.dir.clone().unwrap_or_else(std::env::temp_dir))?;
    let (mut stores, addresses) = local::start(dir.path(), &options)?;
    options.node.tls_dir = options.tls.then(|| local::issue(dir.path(), Role::Coordinator)).transpose()?;
    runtime(4)?.block_on(drive(&options, &mut stores, &addresses))
}

/// The median, the 99th percentile and the largest.
fn quantiles(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    [0.5, 0.99, 1.0].map(|share| values[((values.len() - 1) as f64 * share) as usize])
}

async fn roll(options: &Options, stores: &mut [Store], load: &mut Load, http: &reqwest::Client) -> anyhow::Result<()> {
    let (started, mut restarts) = (Instant::now(), 0);
    let rolling = async {
        while started.elapsed().as_secs() < options.seconds {
            sleep(Duration::from_secs(1)).await;
            stores[restarts % stores.len()].restart(http).await?;
            restarts += 1;
        }
        Ok(())
    };
    let (waits_ms, ()) = tokio::try_join!(load.run(options, || {}), rolling)?;
    for _ in 0..options.checks.get() {
        load.check_any().await?;
    }
    let [p50, p99, max] = quantiles(waits_ms);
    println!("{restarts} restarts; wait p50 {p50:.0} p99 {p99:.0} max {max:.0} ms");
    Ok(())
}

async fn drive(options: &Options, stores: &mut [Store], addresses: &[String]) -> anyhow::Result<()> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    for store in &*stores {
        store.until_ready(&http).await;
    }
    let mut load = Load::new(options, &options.node, addresses)?;
    sleep(Duration::from_millis(500)).await;

    if options.roll {
        return roll(options, stores, &mut load, &http).await;
    }
    let signalled = options.signal.as_ref().map_or(0, |_| if options.zones { stores.len().div_ceil(3) } else { 1 });
    let pids: Vec<_> = [std::process::id()].into_iter().chain(stores.iter().map(|store| store.process.id())).collect();
    let measure = || pids.iter().map(|&pid| usage(pid)).collect::<anyhow::Result<Vec<_>>>();
    let signal = || {
        if let Some(signal) = &options.signal {
            let killed =
                Command::new("kill").args(["-s", signal]).args(pids[1..=signalled].iter().map(u32::to_string)).status();
            assert!(killed.is_ok_and(|status| status.success()), "kill failed");
        }
    };
    let (before, started) = (measure()?, Instant::now());
    let waits_ms = load.run(options, signal).await?;
    let (traces, seconds, after) = (waits_ms.len() as f64, started.elapsed().as_secs_f64(), measure()?);
    let spent = |of: fn(&Usage) -> f64| before.iter().zip(&after).map(move |(before, after)| of(after) - of(before));
    let cpu: Vec<_> = spent(|usage| usage.cpu_seconds).collect();

    for _ in 0..options.checks.get() {
        load.check_any().await?;
    }
    let [p50, p99, max] = quantiles(waits_ms);
    println!(
        "{:.0} traces/s, {:.0} MB/s a replica; wait p50 {p50:.0} p99 {p99:.0} max {max:.0} ms; \
         clients {:.2} cores, {:.1} µs a trace",
        traces / seconds,
        load.packed_bytes()? / seconds / 1e6,
        cpu[0] / seconds,
        cpu[0] * 1e6 / traces,
    );
    if stores.is_empty() {
        return Ok(());
    }

    let mut reads_ms = Vec::new();
    for store in stores[signalled..].iter().cycle().take(options.checks.get()) {
        let (trace, asked) = (load.any_trace(), Instant::now());
        let response = http.get(format!("http://{}/api/v1/traces/{trace}", store.http)).send().await?;
        let body = response.error_for_status()?.text().await?;
        reads_ms.push(asked.elapsed().as_secs_f64() * 1e3);
        ensure!(body.matches("\"lab.span\"").count() == options.spans as usize, "{trace} came back wrong");
    }
    let ([p50, p99, _], store_cpu) = (quantiles(reads_ms), cpu[1..].iter().sum::<f64>());
    println!(
        "stores {:.2} cores (busiest {:.2}), {:.1} µs a trace (search index {:.1}), {} MiB each; \
         read p50 {p50:.1} p99 {p99:.1} ms",
        store_cpu / seconds,
        cpu[1..].iter().copied().fold(0.0, f64::max) / seconds,
        store_cpu * 1e6 / traces,
        spent(|usage| usage.index_seconds).sum::<f64>() * 1e6 / traces,
        after[2].peak_mib,
    );
    Ok(())
}
