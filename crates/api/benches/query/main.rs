//! Reads and searches over HTTP while real store nodes ingest, with every answer checked:
//! `cargo bench -p backtrail-api --bench query -- --help`. Each node needs about 8 kB of disk a trace.

mod cluster;
#[path = "../../../pack/tests/compactor/mod.rs"]
mod compactor;
mod giant;
#[path = "../../../pack/benches/workload/mod.rs"]
mod workload;

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use backtrail_model::{Class, Seal, SpanGroup, Text};
use backtrail_pack::term::{self, Term};
use backtrail_wire::store::StoreRequest;
use clap::Parser;
use cluster::{ChildCommand, Cluster, report};
use compactor::Compactor;
use futures::future::join_all;
use serde_json::Value;
use workload::{FIRST_START_UNIX_NS, START_STEP_NS, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOADERS: u64 = 4;

#[derive(Parser)]
struct Options {
    /// The traces stored before the first query
    #[arg(long, default_value_t = 2_000_000)]
    traces: u64,
    #[arg(long, default_value_t = 3)]
    stores: usize,
    /// The traces stored each second during the queries
    #[arg(long, default_value_t = 16_500)]
    rate: u64,
    /// The times that each search is made, with other values; reads are twenty times as many
    #[arg(long, default_value_t = 100)]
    rounds: usize,
    /// Wait for the term index before the first query, which takes over two minutes, and say what it costs
    #[arg(long)]
    index: bool,
    /// A folder on the disk to measure
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    dir: PathBuf,
    #[arg(long, hide = true)]
    bench: bool,
    #[command(subcommand)]
    child: Option<ChildCommand>,
}

/// What the checks know of a stored trace.
struct Facts {
    hosts: [u16; 12],
    duration_ns: u64,
    class: Class,
}

impl Facts {
    fn of(seal: &Seal) -> Self {
        let mut sources = seal.spans.groups().map(|(head, _)| head.origin.source());
        let hosts = std::array::from_fn(|_| sources.next().unwrap().host["host-".len()..].parse().unwrap());
        Self { hosts, duration_ns: seal.headline.duration_ns, class: seal.class }
    }
}

fn main() {
    let mut options = Options::parse();
    cluster::run(options.child.take(), drive(options));
}

async fn drive(options: Options) {
    let (seed, dir) = (rand::random(), tempfile::tempdir_in(&options.dir).unwrap());
    let cluster = Arc::new(Cluster::start(&std::env::current_exe().unwrap(), options.stores, dir.path()).await);
    let started = Instant::now();
    let facts = load(&cluster, seed, options.traces).await;
    println!("seed {seed}; {} traces on {} nodes in {:.1?}", facts.len(), options.stores, started.elapsed());
    println!("all nodes used {:.1?} of CPU to store a trace", cluster.cpu() / facts.len() as u32);
    if options.index {
        measure_index(&cluster, facts.len() as u32, dir.path()).await;
    }

    let (started, written) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let spawn = |_| tokio::spawn(ingest(cluster.clone(), seed, options.traces, options.rate, written.clone()));
    let ingesting: Vec<_> = (0..LOADERS).map(spawn).collect();
    let mut client = Client { http: reqwest::Client::new(), urls: cluster.urls.clone(), workload: Workload::new(seed) };
    println!("{:34} {:>8} {:>8} {:>8}", "ms", "p50", "p99", "slowest");
    client.reads(options.traces, options.rounds * 20).await;
    client.searches(&facts, options.rounds).await;
    let rate = written.load(Ordering::Relaxed) as f64 / started.elapsed().as_secs_f64();
    println!("meanwhile {rate:.0} traces/s were stored, for {:.1?}", started.elapsed());
    ingesting.iter().for_each(tokio::task::JoinHandle::abort);
    join_all(ingesting).await;
    giant::run(&cluster, seed).await;
}

/// Nodes use some CPU while they wait, so their idle rate is measured afterwards and taken off.
async fn measure_index(cluster: &Cluster, traces: u32, dir: &Path) {
    const IDLE: Duration = Duration::from_secs(20);
    let (started, stored) = (Instant::now(), cluster.cpu());
    cluster.wait_for_term_index().await;
    let (waited, indexed) = (started.elapsed(), cluster.cpu());
    tokio::time::sleep(IDLE).await;
    let (all, idle) = (indexed - stored, (cluster.cpu() - indexed).mul_f64(waited.div_duration_f64(IDLE)));
    println!(
        "they used {:.1?} to index it, or {:.1?} with their idling",
        all.saturating_sub(idle) / traces,
        all / traces
    );
    println!("it takes {} B of their disks", bytes_in(dir) / u64::from(traces));
}

/// The disk space of all files in a folder.
fn bytes_in(dir: &Path) -> u64 {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths
        .map(|path| if path.is_dir() { bytes_in(&path) } else { path.metadata().map_or(0, |it| 512 * it.blocks()) })
        .sum()
}

/// Gives a seal's spans the form in which agents send them.
#[derive(Default)]
struct Links(HashMap<Text, Compactor>);

impl Links {
    fn send(&mut self, seal: Seal) -> Seal {
        let mut send = |group: &SpanGroup| self.0.entry(group.source.service.clone()).or_default().compact(group);
        Seal { spans: seal.spans.to_otlp().iter().map(&mut send).collect(), ..seal }
    }
}

async fn load(cluster: &Arc<Cluster>, seed: u64, traces: u64) -> Vec<Facts> {
    let loader = |first| {
        let cluster = cluster.clone();
        tokio::spawn(async move {
            let (mut workload, mut facts, mut links) = (Workload::new(seed), Vec::new(), Links::default());
            for number in (first..traces).step_by(LOADERS as usize) {
                let seal = workload.seal(number);
                facts.push((number, Facts::of(&seal)));
                cluster.write(StoreRequest::Seal(links.send(seal).into())).await;
            }
            facts
        })
    };
    let mut facts: Vec<_> = join_all((0..LOADERS).map(loader)).await.into_iter().flat_map(Result::unwrap).collect();
    cluster.drain().await;
    facts.sort_unstable_by_key(|&(number, _)| number);
    facts.into_iter().map(|(_, facts)| facts).collect()
}

/// Stores traces from number `first` on, at a fixed schedule.
async fn ingest(cluster: Arc<Cluster>, seed: u64, first: u64, rate: u64, written: Arc<AtomicU64>) {
    let (started, mut workload) = (Instant::now(), Workload::new(seed));
    loop {
        while (written.load(Ordering::Relaxed) as f64) < started.elapsed().as_secs_f64() * rate as f64 {
            let number = first + written.fetch_add(1, Ordering::Relaxed);
            cluster.write(StoreRequest::Seal(workload.seal(number).into())).await;
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

struct Client {
    http: reqwest::Client,
    urls: Vec<String>,
    workload: Workload,
}

fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn request_ids(seal: &Seal) -> Vec<String> {
    let mut ids = Vec::new();
    for group in &seal.spans.to_otlp() {
        term::of_group(group, &mut |term| {
            if let Term::Attribute(b"request.id", id) = term {
                ids.push(String::from_utf8_lossy(id).into());
            }
        });
    }
    ids
}

impl Client {
    async fn get(&self, path: &str, times: &mut Vec<Duration>) -> Value {
        let (url, started) = (&self.urls[times.len() % self.urls.len()], Instant::now());
        let response = self.http.get(format!("{url}/api/v1/{path}")).send().await.unwrap();
        let (status, body) = (response.status(), response.bytes().await.unwrap());
        times.push(started.elapsed());
        assert!(status.is_success(), "{path}: {body:?}");
        serde_json::from_slice(&body).unwrap()
    }

    async fn reads(&mut self, traces: u64, count: usize) {
        let mut times = Vec::new();
        for _ in 0..count {
            let seal = self.workload.seal(rand::random_range(0..traces));
            let trace = self.get(&format!("traces/{}", seal.trace), &mut times).await;
            let spans = items(&trace["resourceSpans"]).flat_map(|resource| items(&resource["scopeSpans"][0]["spans"]));
            let ids: Vec<_> =
                spans.map(|span| span["attributes"][2]["value"]["stringValue"].as_str().unwrap()).collect();
            assert_eq!(ids, request_ids(&seal));
        }
        report("read by ID", times);
    }

    /// Checks that a search gives the first fifty of `expected`, and no others.
    async fn search(&self, query: &str, expected: impl Iterator<Item = u64>, times: &mut Vec<Duration>) {
        let page = self.get(&format!("traces?{query}"), times).await;
        let found: Vec<_> = items(&page["traces"]).map(|trace| trace["trace_id"].as_str().unwrap()).collect();
        let expected: Vec<_> = expected.take(50).map(|number| self.workload.trace(number).to_string()).collect();
        assert_eq!(found, expected, "{query}");
        assert!(items(&page["unreachable_shards"]).count() == 0 && (found.len() == 50 || page["next"].is_null()));
    }

    /// Searches that traces stored meanwhile could match end before those, so that their answers are known.
    async fn searches(&mut self, facts: &[Facts], rounds: usize) {
        let count = facts.len() as u64;
        let end = jiff::Timestamp::from_nanosecond((FIRST_START_UNIX_NS + count * START_STEP_NS).into()).unwrap();
        let matching = |test: Box<dyn Fn(&Facts) -> bool>| (0..count).rev().filter(move |&n| test(&facts[n as usize]));
        let mut times: [Vec<Duration>; 7] = Default::default();
        let mut unconfirmed_in_all = 0;
        for _ in 0..rounds {
            self.search(&format!("end={end}"), (0..count).rev(), &mut times[0]).await;

            let host = rand::random_range(0..2000);
            let on_host = matching(Box::new(move |facts| facts.hosts.contains(&host)));
            self.search(&format!("end={end}&host=host-{host}"), on_host, &mut times[1]).await;

            let in_service = move |facts: &Facts| facts.hosts.iter().any(|other| other / 5 == host / 5);
            let rare =
                move |facts: &Facts| facts.class == Class::Slow && facts.duration_ns >= 20_000_000 && in_service(facts);
            let query = format!("end={end}&service=service-{}&class=slow&min_duration=20ms", host / 5);
            self.search(&query, matching(Box::new(rare)), &mut times[2]).await;

            let number = rand::random_range(0..count);
            let id = request_ids(&self.workload.seal(number)).swap_remove(rand::random_range(0..40));
            self.search(&format!("attribute=request.id={id}"), [number].into_iter(), &mut times[3]).await;
            self.search(&format!("attribute=session.id={id}"), [].into_iter(), &mut times[4]).await;

            assert_eq!(self.get(&format!("kinds?end={end}"), &mut times[5]).await["total"], count);
            let counted = self.get(&format!("kinds?end={end}&service=service-{}", host / 5), &mut times[6]).await;
            let expected = matching(Box::new(in_service)).count() as u64;
            let (total, unconfirmed) = (counted["total"].as_u64().unwrap(), counted["unconfirmed"].as_u64().unwrap());
            assert!(
                (total - unconfirmed..=total).contains(&expected),
                "{total} with {unconfirmed} unconfirmed, for {expected}"
            );
            unconfirmed_in_all += unconfirmed;
        }
        let names = [
            "newest",
            "host",
            "service, class and duration",
            "attribute of one trace",
            "attribute of none",
            "kinds",
            "kinds of a service",
        ];
        names.into_iter().zip(times).for_each(|(name, times)| report(&format!("search: {name}"), times));
        println!("traces counted without confirmation: {unconfirmed_in_all}");
    }
}
