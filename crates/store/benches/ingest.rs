//! Seals traces of 40 spans of 500 B into store processes at a fixed rate, and reads a sample back from each.
//!
//! `cargo bench -p backtrail-store --bench ingest -- --rate 75000 --seconds 10 --dir DIR`

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use backtrail_lab::content::{Content, SpanSpec};
use backtrail_model::{Attempt, Class, Headline, Seal, Source, SpanGroup, Ticket, TraceId};
use backtrail_node::certificates::Authority;
use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store::{Config, DEFAULT_SHARDS, StoreClient};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use clap::Parser;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOSTS: u32 = 12;
/// Traces reuse this many sets of spans: far more than one pack holds, so compression gains nothing by it.
const SAMPLES: u64 = 4096;
/// Past this many unanswered seals the schedule slips, and the waits show it.
const MAX_UNANSWERED: u64 = 150_000;

#[derive(Parser)]
struct Options {
    /// Traces a second
    #[arg(long, default_value_t = 75_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Spans a trace
    #[arg(long, default_value_t = 40)]
    spans: u32,
    /// Clients, each as one coordinator
    #[arg(long, default_value_t = 2)]
    clients: u64,
    /// Store nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    stores: u16,
    /// Holds each store node to this many CPUs of its own, from the first that this process may use, and the clients to the rest
    #[arg(long)]
    store_cpus: Option<NonZeroUsize>,
    /// Where the stores write [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Connects the nodes with mutual TLS, as they are off loopback
    #[arg(long)]
    tls: bool,
    /// Sends this signal, KILL or STOP, to one store halfway
    #[arg(long)]
    signal: Option<String>,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Parser)]
struct StoreOptions {
    #[command(flatten)]
    config: Config,
}

struct Store {
    process: Child,
    http: String,
}

impl Drop for Store {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn sample(seed: u64, spans: u32, content: &mut Content) -> Vec<SpanGroup> {
    let visit = |visit: u32| {
        let operation = (seed.wrapping_mul(31) + u64::from(visit) * 97) % 1200;
        let (count, mut bytes) = ((spans + visit) / HOSTS, Vec::new());
        for span in 0..count {
            let mut encoded = Vec::new();
            content.encode(SpanSpec { trace_seed: seed, operation, visit, span, bytes: 500 }, &mut encoded);
            bytes = postcard::to_extend(&(2u8 << 3 | 2, &encoded[..]), bytes).expect("a Vec never fills");
        }
        let (host, service) = (format!("host-{}", operation % 200).into(), format!("service-{}", operation / 3).into());
        SpanGroup { source: Arc::new(Source { host, service, ..Default::default() }), count, bytes: bytes.into() }
    };
    (0..HOSTS).map(visit).filter(|group| group.count > 0).collect()
}

fn cpu_seconds(task: &Path) -> anyhow::Result<f64> {
    let stat = std::fs::read_to_string(task.join("stat"))?;
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    Ok(fields.skip(11).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}

struct Usage {
    cpu_seconds: f64,
    /// Of the readers' threads, which here do nothing but keep the search index.
    index_seconds: f64,
    peak_mib: u64,
}

fn usage(pid: u32) -> anyhow::Result<Usage> {
    let process = PathBuf::from(format!("/proc/{pid}"));
    let status = std::fs::read_to_string(process.join("status"))?;
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).and_then(|kib| kib.parse().ok());
    let threads = std::fs::read_dir(process.join("task"))?.flatten().map(|thread| thread.path());
    let readers = threads.filter(|thread| std::fs::read(thread.join("comm")).is_ok_and(|name| name == b"reader\n"));
    let index_seconds = readers.flat_map(|thread| cpu_seconds(&thread)).sum();
    Ok(Usage { cpu_seconds: cpu_seconds(&process)?, index_seconds, peak_mib: peak.unwrap_or(0u64) >> 10 })
}

/// A folder of certificates for the role.
fn issue(dir: &Path, role: Role) -> anyhow::Result<PathBuf> {
    Authority::open_or_create(dir)?.issue(role, None, &[], &dir.join(role.name()))?;
    Ok(dir.join(role.name()))
}

/// Threads and processes that the calling thread starts from now on are held to these CPUs.
fn hold_to(cpus: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(None, &set)?)
}

fn start_stores(dir: &Path, options: &Options) -> anyhow::Result<(Vec<Store>, Vec<String>)> {
    let (count, tls) = (usize::from(options.stores), options.tls.then(|| issue(dir, Role::Store)).transpose()?);
    let allowed = sched_getaffinity(None)?;
    let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let sockets = (0..2 * count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let mut addresses: Vec<_> =
        sockets.into_iter().flat_map(|socket| socket.local_addr()).map(|it| it.to_string()).collect();
    let https = addresses.split_off(count);
    let start = |(address, http): (&String, String)| {
        let data = dir.join(address.replace(':', "-"));
        backtrail_store::bootstrap(&data, address, &addresses, DEFAULT_SHARDS)?;
        let arguments = ["store", "--listen", address, "--http", &http, "--peers", &addresses.join(","), "--data-dir"];
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments).arg(data).envs(tls.iter().map(|tls| ("BACKTRAIL_TLS_DIR", tls)));
        // As in `backtrail store`, whose warm memory would hold all of this.
        command.env("MIMALLOC_PURGE_DELAY", "-1");
        if let Some(each) = options.store_cpus.map(usize::from) {
            ensure!(each < cpus.len(), "there are too few CPUs for {count} stores of {each}, and the clients");
            hold_to(cpus.drain(..each).as_slice())?;
        }
        let store = Store { process: command.spawn()?, http };
        hold_to(&cpus).map(|()| store)
    };
    Ok((addresses.iter().zip(https).map(start).collect::<anyhow::Result<_>>()?, addresses))
}

fn trace(seed: u64, number: u64) -> TraceId {
    (u128::from(xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed)) << 64 | u128::from(number + 1))
        .into()
}

fn main() -> anyhow::Result<()> {
    let runtime = |threads| tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    if std::env::args().nth(1).as_deref() != Some("store") {
        let options = Options::parse();
        let dir = tempfile::tempdir_in(options.dir.clone().unwrap_or_else(std::env::temp_dir))?;
        let (stores, addresses) = start_stores(dir.path(), &options)?;
        return runtime(4)?.block_on(drive(&options, dir.path(), &stores, &addresses));
    }
    let config = StoreOptions::parse_from(std::env::args().skip(1)).config;
    runtime(config.worker_threads())?.block_on(backtrail_store::run(config, <_>::default()))
}

async fn drive(options: &Options, dir: &Path, stores: &[Store], addresses: &[String]) -> anyhow::Result<()> {
    let (seed, mut content) = (rand::random::<u64>(), Content::default());
    let samples: Vec<_> =
        (0..SAMPLES).map(|place| sample(seed.wrapping_add(place), options.spans, &mut content)).collect();
    let http = reqwest::Client::builder().no_proxy().build()?;
    for store in stores {
        while !http.get(format!("http://{}/ready", store.http)).send().await.is_ok_and(|it| it.status() == 200) {
            sleep(Duration::from_millis(50)).await;
        }
    }
    let config = NodeConfig {
        tls_dir: options.tls.then(|| issue(dir, Role::Coordinator)).transpose()?,
        ..NodeConfig::default()
    };
    let nodes = (0..options.clients).map(|_| Node::new(&config, Role::Coordinator));
    let nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
    let mut clients: Vec<_> = nodes.iter().map(|node| StoreClient::start(addresses, node)).collect();
    sleep(Duration::from_millis(500)).await;

    let pids: Vec<_> = stores.iter().map(|store| store.process.id()).chain([std::process::id()]).collect();
    let before = pids.iter().map(|&pid| usage(pid)).collect::<anyhow::Result<Vec<_>>>()?;
    let (total, started, mut signal) = (options.rate * options.seconds, Instant::now(), options.signal.clone());
    let (mut sent, mut waits_ms) = (0, Vec::new());
    while (waits_ms.len() as u64) < total {
        let due = (started.elapsed().as_secs_f64() * options.rate as f64) as u64 + 1;
        while sent < due.min(total).min(waits_ms.len() as u64 + MAX_UNANSWERED) {
            let seal = Seal {
                trace: trace(seed, sent),
                attempt: Attempt { sealer: seed, ticket: Ticket(sent) },
                base: 0,
                class: Class::Error,
                chunks: 0,
                spans: samples[(sent % SAMPLES) as usize].clone(),
                gaps: Vec::new(),
                triggers: Vec::new(),
                headline: Headline { spans: options.spans.into(), hosts: HOSTS, ..Default::default() },
                skeleton: Vec::new(),
            };
            clients[(sent % options.clients) as usize].0.send(StoreRequest::Seal(seal.into()));
            sent += 1;
        }
        if let Some(signal) = signal.take_if(|_| sent > total / 2) {
            ensure!(
                Command::new("kill").args(["-s", &signal, &pids[0].to_string()]).status()?.success(),
                "kill failed"
            );
        }
        sleep(Duration::from_millis(1)).await;
        for reply in
            clients.iter_mut().flat_map(|(_, replies)| std::iter::from_fn(|| replies.try_recv().ok())).flatten()
        {
            let StoreReply::Seal { attempt, result: SealResult::Committed } = reply else { anyhow::bail!("{reply:?}") };
            waits_ms.push((started.elapsed().as_secs_f64() - attempt.ticket.0 as f64 / options.rate as f64) * 1e3);
        }
    }
    let seconds = started.elapsed().as_secs_f64();
    let after = pids.iter().map(|&pid| usage(pid)).collect::<anyhow::Result<Vec<_>>>()?;
    let cores: Vec<_> =
        before.iter().zip(&after).map(|(before, after)| (after.cpu_seconds - before.cpu_seconds) / seconds).collect();
    let (store_cores, client_cores) = (cores[..stores.len()].iter().sum::<f64>(), cores[stores.len()]);

    let mut reads_ms = Vec::new();
    for store in &stores[usize::from(options.signal.is_some())..] {
        for _ in 0..600 / stores.len() {
            let (trace, asked) = (trace(seed, rand::random_range(0..total)), Instant::now());
            let response = http.get(format!("http://{}/api/v1/traces/{trace}", store.http)).send().await?;
            let body = response.error_for_status()?.text().await?;
            reads_ms.push(asked.elapsed().as_secs_f64() * 1e3);
            ensure!(body.matches("\"lab.span\"").count() == options.spans as usize, "{trace} came back wrong");
        }
    }
    let packed = nodes.iter().map(|node| {
        let text = node.metrics.render();
        text.lines().find_map(|line| line.strip_prefix("backtrail_coordinator_pack_bytes_total ")?.parse::<f64>().ok())
    });
    let packed = packed.sum::<Option<f64>>().context("the client counts its packs")?;
    waits_ms.sort_by(f64::total_cmp);
    reads_ms.sort_by(f64::total_cmp);
    let at = |sorted: &[f64], share: f64| sorted[((sorted.len() - 1) as f64 * share) as usize];
    println!(
        "{:.0} traces/s, {:.0} MB/s a replica; wait p50 {:.0} p99 {:.0} max {:.0} ms; read p50 {:.1} p99 {:.1} ms; \
         clients {:.2} cores, stores {:.2} cores (busiest {:.2}), {} MiB a store; µs a trace: clients {:.1}, stores {:.1} (search index {:.1})",
        total as f64 / seconds,
        packed / seconds / 1e6,
        at(&waits_ms, 0.5),
        at(&waits_ms, 0.99),
        at(&waits_ms, 1.0),
        at(&reads_ms, 0.5),
        at(&reads_ms, 0.99),
        client_cores,
        store_cores,
        cores[..stores.len()].iter().copied().fold(0.0, f64::max),
        after[1].peak_mib,
        client_cores * seconds * 1e6 / total as f64,
        store_cores * seconds * 1e6 / total as f64,
        before.iter().zip(&after).map(|(before, after)| after.index_seconds - before.index_seconds).sum::<f64>() * 1e6
            / total as f64,
    );
    Ok(())
}
