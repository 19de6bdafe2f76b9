//! Searches for rare values among millions of small traces, and reads by ID beside a crowd of such searches, on one
//! store node and with every answer checked: `cargo bench -p backtrail-api --bench rare -- --help`.

#[path = "query/cluster.rs"]
mod cluster;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::{Attempt, Class, Headline, Seal, Source, SpanGroup, Ticket, TraceId, TriggerNote};
use backtrail_wire::store::StoreRequest;
use clap::Parser;
use cluster::{ChildCommand, Cluster, report};
use futures::future::join_all;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::trace::v1::{ScopeSpans, Span};
use prost::Message;
use serde_json::Value;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOADERS: u64 = 4;
const UNIQUE_TERMS: u64 = 10;
const FIRST_START_UNIX_NS: u64 = 1_700_000_000_000_000_000;
const CROWD_TIME: Duration = Duration::from_secs(12);

#[derive(Parser)]
struct Options {
    /// The traces to search. Those that `--dir` lacks are stored first
    #[arg(long, default_value_t = 5_000_000)]
    traces: u64,
    /// The searches of each kind
    #[arg(long, default_value_t = 10)]
    rounds: usize,
    /// The searches that run at once beside the reads by ID
    #[arg(long, default_value_t = 128)]
    crowd: usize,
    /// A folder on the disk to measure, which is kept for the next run
    #[arg(long, default_value = concat!(env!("CARGO_TARGET_TMPDIR"), "/rare"))]
    dir: PathBuf,
    /// Another build of this benchmark, to run as the store node
    #[arg(long)]
    program: Option<PathBuf>,
    /// The traces stored each second beside the reads by ID
    #[arg(long, default_value_t = 16_500)]
    rate: u64,
    #[arg(long, hide = true)]
    bench: bool,
    #[command(subcommand)]
    child: Option<ChildCommand>,
}

fn main() {
    let mut options = Options::parse();
    cluster::run(options.child.take(), drive(options));
}

fn trace(number: u64) -> TraceId {
    xxh3_128(&number.to_le_bytes()).into()
}

/// The value of a trace's attribute `id.{term}`, which no other trace has.
fn value(number: u64, term: u64) -> u64 {
    (number ^ xxh3_64_with_seed(b"", term)) & 0xffff_ffff
}

fn seal(number: u64, source: &Arc<Source>) -> Seal {
    let (start_unix_ns, duration_ns, class) = (FIRST_START_UNIX_NS + number * 1_000_000, 5_000_000, Class::Error);
    let attribute = |term: u64| KeyValue {
        key: format!("id.{term}"),
        value: Some(AnyValue { value: Some(any_value::Value::IntValue(value(number, term) as i64)) }),
    };
    let attributes = (0..UNIQUE_TERMS).map(attribute).collect();
    let span = Span { span_id: vec![1; 8], name: "quote".into(), attributes, ..Span::default() };
    let bytes = ScopeSpans { spans: vec![span], ..ScopeSpans::default() }.encode_to_vec().into();
    Seal {
        trace: trace(number),
        attempt: Attempt { sealer: 1, ticket: Ticket(number) },
        base: 0,
        class,
        chunks: 0,
        spans: vec![SpanGroup { source: source.clone(), count: 1, bytes }].into(),
        gaps: Vec::new(),
        triggers: vec![TriggerNote { host: source.host.clone(), class, unix_us: 0, cause: Default::default() }],
        stored_by: None,
        round: None,
        filing: Default::default(),
        is_correction: false,
        headline: Headline {
            service: source.service.clone(),
            operation: "quote".into(),
            start_unix_ns,
            duration_ns,
            spans: 1,
            hosts: 1,
            ..Headline::default()
        },
        as_of_unix_us: 0,
        watched_until_unix_us: 0,
        trigger_count: Default::default(),
        skeleton: Vec::new(),
    }
}

async fn load(cluster: &Arc<Cluster>, first: u64, end: u64) {
    let loader = |offset: u64| {
        let cluster = cluster.clone();
        tokio::spawn(async move {
            let source = Arc::new(Source { host: "host-0".into(), service: "gateway".into(), ..Source::default() });
            for number in (first + offset..end).step_by(LOADERS as usize) {
                cluster.write(StoreRequest::Seal(seal(number, &source).into())).await;
            }
        })
    };
    join_all((0..LOADERS).map(loader)).await.into_iter().for_each(Result::unwrap);
}

/// Drops the folder's files, and no others, from the page cache.
fn evict(dir: &Path) {
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            evict(&path);
        } else if let Ok(file) = File::open(path) {
            file.sync_data().unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }
}

/// The node's CPU time, the bytes that it has read, and those of them that came from the disk.
fn costs(cluster: &Cluster) -> (Duration, [u64; 2]) {
    let io = fs::read_to_string(format!("/proc/{}/io", cluster.children[0].id().unwrap())).unwrap();
    let field = |name: &str| io.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap();
    (cluster.cpu(), [field("rchar: "), field("read_bytes: ")])
}

#[derive(Clone)]
struct Client {
    http: reqwest::Client,
    url: String,
    traces: u64,
}

impl Client {
    /// `None` if the node refuses.
    async fn get(&self, path: &str) -> Option<Value> {
        let response = self.http.get(format!("{}/api/v1/{path}", self.url)).send().await.unwrap();
        if response.status() == 503 { None } else { Some(response.error_for_status().unwrap().json().await.unwrap()) }
    }

    /// Looks for a random trace by one of its values, in up to `pages` requests. True if the search was whole.
    async fn search(&self, pages: usize) -> bool {
        let (number, term) = (rand::random_range(0..self.traces), rand::random_range(0..UNIQUE_TERMS));
        let (mut found, mut token) = (Vec::new(), String::new());
        for _ in 0..pages {
            let path = format!("traces?attribute=id.{term}={}&page={token}", value(number, term));
            let page = self.get(&path).await.filter(|page| page["unreachable_shards"][0].is_null());
            let Some(page) = page else { continue };
            found.extend(page["traces"].as_array().unwrap().iter().map(|trace| trace["trace_id"].clone()));
            let Some(next) = page["next"].as_str() else {
                assert_eq!(found, [trace(number).to_string()]);
                return true;
            };
            token = next.into();
        }
        false
    }

    async fn reads(&self, name: &str, time: Duration) {
        let (started, mut times) = (Instant::now(), Vec::new());
        while started.elapsed() < time {
            let (trace, sent) = (trace(rand::random_range(0..self.traces)).to_string(), Instant::now());
            assert_eq!(self.get(&format!("traces/{trace}")).await.expect("a read was refused")["trace_id"], trace);
            times.push(sent.elapsed());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        report(&format!("{} {name}", times.len()), times);
    }

    /// Every trace has a value of its own, so a count by it must find as many values as it examines.
    async fn breakdowns(&self, when: &str) {
        for query in ["by=id.0", "by=id.0&service=gateway", "class=error"] {
            let (mut times, mut found) = (Vec::new(), Value::Null);
            for _ in 0..3 {
                let sent = Instant::now();
                found = self.get(&format!("breakdown?{query}")).await.expect("a breakdown was refused");
                times.push(sent.elapsed());
                assert!(found["distinct"] == found["examined"] || found["distinctive"] == Value::Array(Vec::new()));
            }
            report(&format!("breakdown {query}"), times);
            println!("    {when}: {} of {} traces", found["examined"], found["total"]);
        }
    }

    async fn crowd(&self, size: usize) {
        let started = Instant::now();
        let searcher = |_| {
            let client = self.clone();
            tokio::spawn(async move {
                let mut outcomes = Vec::new();
                while started.elapsed() < CROWD_TIME {
                    let sent = Instant::now();
                    outcomes.push((client.search(1).await, sent.elapsed()));
                }
                outcomes
            })
        };
        let searchers: Vec<_> = (0..size).map(searcher).collect();
        self.reads(&format!("reads beside {size} searches"), CROWD_TIME).await;
        let (whole, times): (Vec<bool>, Vec<_>) =
            join_all(searchers).await.into_iter().flat_map(Result::unwrap).unzip();
        report(&format!("{} searches, {} whole", times.len(), whole.iter().filter(|&&whole| whole).count()), times);
    }
}

async fn drive(options: Options) {
    let Options { traces, rounds, dir, .. } = options;
    fs::create_dir_all(&dir).unwrap();
    evict(&dir);
    let (started, program) = (Instant::now(), options.program.unwrap_or_else(|| std::env::current_exe().unwrap()));
    let cluster = Arc::new(Cluster::start(&program, 1, &dir).await);
    let client = Client { http: reqwest::Client::new(), url: cluster.urls[0].clone(), traces };
    while client.get("traces?limit=1").await.is_none_or(|page| !page["unreachable_shards"][0].is_null()) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    println!("the first search was answered {:.1?} after a cold start", started.elapsed());

    let stored = fs::read_to_string(dir.join("traces")).map_or(0, |text| text.parse().unwrap());
    load(&cluster, stored, traces).await;
    cluster.drain().await;
    fs::write(dir.join("traces"), traces.max(stored).to_string()).unwrap();
    let loaded = cluster.cpu();
    cluster.wait_for_term_index().await;
    let (settling, resident_mib) = (cluster.cpu() - loaded, cluster.resident_mib());
    println!("{traces} traces; CPU {loaded:.1?} to load and {settling:.1?} to index; {resident_mib} MiB resident");

    println!("{:34} {:>8} {:>8} {:>8}", "ms", "p50", "p99", "slowest");
    for (name, is_cold) in [("cold search", true), ("warm search", false)] {
        let (mut times, mut cpu, mut bytes) = (Vec::new(), Duration::ZERO, [0.0; 2]);
        for _ in 0..rounds {
            if is_cold {
                evict(&dir);
            }
            let (before, sent) = (costs(&cluster), Instant::now());
            assert!(client.search(1000).await);
            times.push(sent.elapsed());
            let after = costs(&cluster);
            cpu += (after.0 - before.0) / rounds as u32;
            (0..2).for_each(|kind| bytes[kind] += (after.1[kind] - before.1[kind]) as f64 / rounds as f64 / 1e6);
        }
        report(name, times);
        println!("    each: {cpu:.0?} of CPU, {:.1} MB read, {:.1} MB from the disk", bytes[0], bytes[1]);
    }
    client.breakdowns("alone").await;
    client.reads("reads alone", CROWD_TIME / 4).await;
    let (began, first, mut end) = (Instant::now(), traces.max(stored), traces.max(stored));
    let ingest = async {
        while began.elapsed() < CROWD_TIME {
            let next = std::mem::replace(&mut end, first + options.rate * began.elapsed().as_millis() as u64 / 1000);
            load(&cluster, next, end).await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        cluster.drain().await;
    };
    tokio::join!(ingest, client.reads("reads during ingest", CROWD_TIME), client.breakdowns("during ingest"));
    fs::write(dir.join("traces"), end.to_string()).unwrap();
    if options.crowd > 0 {
        client.crowd(options.crowd).await;
    }
    // The next run needs the node's ports.
    Arc::into_inner(cluster).unwrap().children[0].kill().await.unwrap();
}
