//! Searches by comparisons, prefixes and TraceQL on real store nodes, with every answer checked:
//! `cargo bench -p backtrail-api --bench filters -- --help`. Each node needs about 7 kB of disk a trace.

#[path = "query/cluster.rs"]
#[allow(dead_code)]
mod cluster;
#[path = "../../pack/tests/compactor/mod.rs"]
mod compactor;
#[path = "../../pack/benches/workload/mod.rs"]
mod workload;

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use backtrail_model::{Seal, SpanGroup, Text};
use backtrail_pack::term::{self, Term};
use backtrail_wire::store::StoreRequest;
use clap::Parser;
use cluster::{ChildCommand, Cluster};
use compactor::Compactor;
use serde_json::Value;
use workload::Workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// No span's `message.size` is greater.
const MOST_SIZE: i64 = 1 << 28;
/// About one trace in 1,600 has a `request.id` that begins with it.
const PREFIX: &str = "abcd";
const PAGE: usize = 20;
/// No trace meets these, and the index cannot tell.
const UNMET: [&str; 7] = [
    r#"{span.db.query.text =~ ".*DROP.*"}"#,
    "{kind = internal} > {kind = client}",
    r#"{name =~ "operation-9.*"}"#,
    r#"{resource.host.name =~ "db-.*"}"#,
    "{span.lab.span > 0 && duration > 1ms && kind = server}",
    "{span.lab.visit > 10} >> {kind = server}",
    r#"{.session.id =~ "[0-9]+x" || span:childCount > 20}"#,
];
const READS: usize = 1000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 100_000)]
    traces: u64,
    #[arg(long, default_value_t = 3)]
    stores: usize,
    /// The traces stored each second. A low rate makes small packs, which cost a search more for each trace
    #[arg(long, default_value_t = 1000)]
    rate: u64,
    /// The times that each search is made
    #[arg(long, default_value_t = 5)]
    rounds: u32,
    /// Search again once the term index is whole, which takes over two minutes
    #[arg(long)]
    index: bool,
    /// A folder on the disk to measure
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    dir: PathBuf,
    /// A `backtrail` program to run as the store nodes
    #[arg(long)]
    program: Option<PathBuf>,
    #[arg(long, hide = true)]
    bench: bool,
    #[command(subcommand)]
    child: Option<ChildCommand>,
}

fn main() {
    let mut options = Options::parse();
    cluster::run(options.child.take(), drive(options));
}

/// What the checks know of a stored trace.
struct Facts {
    id: String,
    greatest_size: i64,
    has_prefix: bool,
}

impl Facts {
    fn of(seal: &Seal, groups: &[SpanGroup]) -> Self {
        let mut facts = Self { id: seal.trace.to_string(), greatest_size: 0, has_prefix: false };
        for group in groups {
            term::of_spans(group, &mut |term| match term {
                Term::Integer(b"message.size", size) => facts.greatest_size = facts.greatest_size.max(size),
                Term::Attribute(b"request.id", id) => facts.has_prefix |= id.starts_with(PREFIX.as_bytes()),
                _ => {}
            });
        }
        facts
    }
}

/// The facts come oldest first.
async fn load(cluster: &Cluster, traces: u64, rate: u64) -> Vec<Facts> {
    let (started, mut workload, mut facts) = (tokio::time::Instant::now(), Workload::new(rand::random()), Vec::new());
    let mut links = HashMap::<Text, Compactor>::new();
    for number in 0..traces {
        let seal = workload.seal(number);
        let groups = seal.spans.to_otlp();
        facts.push(Facts::of(&seal, &groups));
        let spans = groups.iter().map(|it| links.entry(it.source.service.clone()).or_default().compact(it)).collect();
        cluster.write(StoreRequest::Seal(Seal { spans, ..seal }.into())).await;
        if number % 64 == 0 {
            tokio::time::sleep_until(started + Duration::from_secs(number) / rate as u32).await;
        }
    }
    cluster.drain().await;
    facts
}

struct Client<'a> {
    http: reqwest::Client,
    cluster: &'a Cluster,
    facts: &'a [Facts],
    rounds: u32,
    /// The CPU time that the nodes use in a second with no searches.
    idle: Duration,
}

impl Client<'_> {
    async fn get(&self, path: &str, parameters: &[(&str, &str)]) -> Value {
        let url = reqwest::Url::parse_with_params(&format!("{}/api/v1/{path}", self.cluster.urls[0]), parameters);
        let answer: Value = self.http.get(url.unwrap()).send().await.unwrap().json().await.unwrap();
        assert_eq!(answer["unreachable_shards"], Value::Array(Vec::new()), "{parameters:?}: {answer}");
        answer
    }

    async fn time(&self, name: &str, once: impl AsyncFn()) {
        let (cpu, mut times) = (self.cluster.cpu(), Vec::new());
        for _ in 0..self.rounds {
            let sent = Instant::now();
            once().await;
            times.push(sent.elapsed());
        }
        let idled = self.idle.mul_f64(times.iter().sum::<Duration>().as_secs_f64());
        let cpu = (self.cluster.cpu() - cpu).saturating_sub(idled) / self.rounds;
        let first = times[0];
        times.sort_unstable();
        let [first, median, slowest, cpu] =
            [first, times[times.len() / 2], times[times.len() - 1], cpu].map(|time| time.as_secs_f64() * 1e3);
        let each_us = cpu * 1e3 / self.facts.len() as f64;
        println!("{first:8.1} {median:8.1} {slowest:8.1} {cpu:8.0} {each_us:8.1}  {name}");
    }

    /// Follows the pages until one page's worth has been found, which must be the newest that match.
    async fn search(&self, parameter: &str, filter: &str, matches: impl Fn(&Facts) -> bool) {
        let expected = Vec::from_iter(self.facts.iter().rev().filter(|it| matches(it)).take(PAGE).map(|it| &*it.id));
        let once = async || {
            let (mut found, mut next) = (Vec::new(), Some(String::new()));
            while let Some(token) = next.filter(|_| found.len() < PAGE) {
                let limit = (PAGE - found.len()).to_string();
                let page = self.get("traces", &[(parameter, filter), ("limit", &limit), ("page", &token)]).await;
                found.extend(page["traces"].as_array().unwrap().iter().map(|trace| trace["trace_id"].clone()));
                next = page["next"].as_str().map(String::from);
            }
            assert_eq!(found, expected, "{filter}");
        };
        self.time(&format!("{filter}: {} found", expected.len()), once).await;
    }

    async fn all(&self, when: &str) {
        println!("{when}\nms first   median  slowest      CPU µs/trace");
        let mut sizes = Vec::from_iter(self.facts.iter().map(|facts| facts.greatest_size));
        let sixth = *sizes.select_nth_unstable_by(5, |one, other| other.cmp(one)).1;
        for size in [MOST_SIZE, sixth, 0] {
            self.search("attribute", &format!("message.size>{size}"), |facts| facts.greatest_size > size).await;
        }
        self.search("q", &format!("{{span.message.size > {MOST_SIZE} || duration > 1s}}"), |_| false).await;
        self.search("attribute", "request.id^=z", |_| false).await;
        self.search("attribute", &format!("request.id^={PREFIX}"), |facts| facts.has_prefix).await;
        for query in UNMET {
            self.search("q", query, |_| false).await;
        }

        let (filter, unread) = (format!("request.id^={PREFIX}"), std::cell::Cell::new(0));
        let expected = self.facts.iter().filter(|facts| facts.has_prefix).count() as u64;
        let count = async || {
            let counted = self.get("kinds", &[("attribute", &filter)]).await;
            let [total, left] = ["total", "unread"].map(|field| counted[field].as_u64().unwrap());
            assert!((total..=total + left).contains(&expected), "{counted}");
            unread.set(unread.get().max(left));
        };
        self.time(&format!("kinds of {filter}"), count).await;
        let read = async || {
            for facts in self.facts.iter().step_by(self.facts.len().div_ceil(READS)) {
                let answer = self.http.get(format!("{}/api/v1/traces/{}", self.cluster.urls[0], facts.id)).send().await;
                answer.unwrap().error_for_status().unwrap().bytes().await.unwrap();
            }
        };
        self.time(&format!("about {READS} reads by ID"), read).await;
        println!("a count left up to {} traces unread", unread.get());
    }
}

async fn drive(options: Options) {
    const REST: Duration = Duration::from_secs(5);
    let dir = tempfile::tempdir_in(&options.dir).unwrap();
    let program = options.program.unwrap_or_else(|| std::env::current_exe().unwrap());
    let cluster = &Cluster::start(&program, options.stores, dir.path()).await;
    let (started, facts) = (Instant::now(), &load(cluster, options.traces, options.rate).await);
    let each = cluster.cpu() / facts.len() as u32;
    println!("{} traces in {:.1?}, at {each:.0?} of the nodes' CPU each", facts.len(), started.elapsed());
    let idle = async || {
        let before = cluster.cpu();
        tokio::time::sleep(REST).await;
        (cluster.cpu() - before) / REST.as_secs() as u32
    };
    let mut client =
        Client { http: reqwest::Client::new(), cluster, facts, rounds: options.rounds, idle: idle().await };
    client.all("five seconds after the last trace").await;
    if options.index {
        cluster.wait_for_term_index().await;
        client.idle = idle().await;
        client.all("with the term index").await;
    }
}
