//! The CPU, memory and history of a real agent process that is fed at a fixed rate, by the Rust SDK or over OTLP.
//!
//! `cargo bench -p backtrail-agent --bench cost -- --rate 9000`. It first fills the pool and the memory of evicted
//! traces several times over, so that the measured time evicts throughout. It checks that every trace which it flags
//! is whole and shows no secret.

mod ring;
mod stock;
#[allow(dead_code)]
#[path = "../../tests/support/mod.rs"]
mod support;
mod visits;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_model::record::{Body, records};
use backtrail_sdk::{Class, Reason, Recorder};
use clap::Parser;
use support::{AgentProcess, Seen};
use visits::{SECRET, Visits, spans_of, visit_of};

/// As in the `backtrail` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WARM_UP_BURST: u64 = 6_000;
const REASON: Reason<'static> = Reason { operation: "POST /v1/shipments/quote", error: "no tariff" };

#[derive(Parser)]
struct Options {
    /// Visits a second, of 3.33 spans of about 500 B each
    #[arg(long, default_value_t = 9_000)]
    rate: u64,
    #[arg(long, default_value_t = 90)]
    seconds: u64,
    /// Visits to record first, as fast as the agent takes them
    #[arg(long, default_value_t = 3_000_000)]
    warm_up: u64,
    /// Seconds at the rate before the measured time, in which the SDK finishes learning its templates
    #[arg(long, default_value_t = 25)]
    lead_in: u64,
    /// Flag one visit in this many
    #[arg(long, default_value_t = 1_000)]
    flag_every: u64,
    /// Flag each visit up to this long after its end, as triggers on other hosts would
    #[arg(long, default_value_t = 0, conflicts_with = "stock")]
    flag_after_ms: u64,
    /// Export the spans as a stock SDK does. The flagged visits are then those that fail
    #[arg(long)]
    stock: bool,
    /// Give every span the lab's attributes, with no status, path or query
    #[arg(long)]
    no_http: bool,
    /// Run with no rules file, and not with the one that `backtrail init` writes
    #[arg(long)]
    no_rules: bool,
    /// Measure the agent of this `backtrail` program, such as the last release's
    #[arg(long, value_name = "PROGRAM")]
    agent: Option<PathBuf>,
    #[command(flatten)]
    rolls: support::Rolls,
    /// The agent's default if absent
    #[arg(long)]
    pool_size: Option<String>,
    #[arg(long, hide = true)]
    bench: bool,
}

/// An application.
trait Load {
    /// Begins the visit with this number. Returns how many visits it has flagged meanwhile.
    fn step(&mut self, number: u64, flag_every: u64, flag_lag: u64) -> u64;

    /// Hands over any spans that it has kept back.
    fn flush(&mut self) {}
}

fn cpu_seconds(agent: &AgentProcess) -> f64 {
    let threads = std::fs::read_dir(format!("/proc/{}/task", agent.child.id())).unwrap();
    let stats = threads.map(|thread| std::fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap());
    stats.map(|stat| stat.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9).sum()
}

fn memory_mib(agent: &AgentProcess, field: &str) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", agent.child.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<f64>().unwrap() / 1024.0
}

/// The pages that the folder's files really take.
fn files_mib(folder: &Path) -> f64 {
    let files = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap());
    files.map(|file| file.blocks() as f64 / 2048.0).sum()
}

fn main() {
    support::become_agent_if_asked();
    let (options, seed) = (Options::parse(), rand::random());
    let (folder, checked) = (tempfile::tempdir_in("/dev/shm").unwrap(), Arc::new([0, 0].map(AtomicU64::new)));
    let counts = checked.clone();
    let coordinator = support::coordinator(Duration::from_millis(10), options.rolls, move |event| {
        let Seen::Trace(trace, stream, evicted) = event else { return };
        let (mut spans, mut bytes, mut others) = (0, 0, 0);
        for (record, _) in records(stream).map(Result::unwrap) {
            assert_eq!(record.header.trace, trace);
            match record.body {
                Body::Span(span) => (spans, bytes) = (spans + 1, bytes + span.len() as u64 + 18),
                _ => others += 1,
            }
        }
        assert_eq!((spans, others, evicted), (spans_of(visit_of(trace)), 0, false));
        assert!(!stream.windows(SECRET.len()).any(|text| text == SECRET.as_bytes()), "a secret has left the host");
        counts[0].fetch_add(1, Relaxed);
        counts[1].fetch_add(bytes / u64::from(spans), Relaxed);
    });
    let rules = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&rules, format!("redact = {:?}", backtrail_rules::credentials::KEYS)).unwrap();
    let flags = [
        options.pool_size.map(|size| format!("--pool-size={size}")),
        (!options.no_rules).then(|| format!("--rules={}", rules.path().display())),
    ];
    let flags = Vec::from_iter(flags.iter().flatten().map(String::as_str));
    let start = || match &options.agent {
        Some(program) => AgentProcess::start_program(program, folder.path(), coordinator, &flags),
        None => AgentProcess::start(&[], folder.path(), coordinator, &flags),
    };
    let agent = start();
    agent.wait_until_ready();
    let recorder = || Recorder::builder("rates").data_dir(folder.path()).build().unwrap();
    let visits = Visits::new(seed, !options.no_http);
    let mut load: Box<dyn Load> = match options.stock {
        true => Box::new(stock::Exporter::new(agent.otlp, visits)),
        false => Box::new(ring::Application::new(recorder(), visits)),
    };
    let (mut begun, mut flagged) = (0, 0);
    while begun < options.warm_up {
        flagged += (begun + 1..=begun + WARM_UP_BURST).map(|number| load.step(number, WARM_UP_BURST, 0)).sum::<u64>();
        begun += WARM_UP_BURST;
        load.flush();
        // A flagged visit is collected only once the agent has taken the records before it.
        support::eventually("the agent has caught up", || checked[0].load(Relaxed) >= flagged);
    }
    // Returns the number of the last visit before it.
    let mut feed = |seconds| {
        let (started, first) = (Instant::now(), begun);
        while started.elapsed().as_secs() < seconds {
            while begun - first < (started.elapsed().as_secs_f64() * options.rate as f64) as u64 {
                begun += 1;
                flagged += load.step(begun, options.flag_every, options.flag_after_ms * options.rate / 1_000);
            }
            std::thread::sleep(Duration::from_micros(500));
        }
        load.flush();
        first
    };
    feed(options.lead_in);
    // The warm-up's bursts are not the load under test, so the peak is taken from here on.
    std::fs::write(format!("/proc/{}/clear_refs", agent.child.id()), "5").unwrap();
    println!("measuring: process {}", agent.child.id());

    let (started, cpu_before) = (Instant::now(), cpu_seconds(&agent));
    let first = feed(options.seconds);
    let (seconds, cpu, visits) = (started.elapsed().as_secs_f64(), cpu_seconds(&agent) - cpu_before, begun - first);
    // What is still in the ring will evict more, so the agent's claim is read once that is in.
    std::thread::sleep(Duration::from_millis(200));
    let held_since = -agent.metric("history_seconds") + started.elapsed().as_secs_f64();
    let history = seconds - held_since;
    // The oldest visit that the agent claims to hold. None begins before its time.
    let oldest = first + 1 + ((held_since.max(0.0) + 0.002) * options.rate as f64) as u64;
    let on_call = recorder();
    if let Some(unflagged) = (oldest..oldest + 2).find(|visit| !visit.is_multiple_of(options.flag_every)) {
        assert!(on_call.trigger(visits::trace_of(seed, unflagged), Class::Error, REASON));
        flagged += 1;
    }
    support::eventually("every flagged trace was whole", || checked[0].load(Relaxed) >= flagged);
    assert_eq!(agent.metric("dropped_records_total") + agent.metric("triggers_refused_total"), 0.0);
    let span_bytes = checked[1].load(Relaxed) / checked[0].load(Relaxed);
    let rate = visits as f64 / seconds;
    println!("load: {rate:.0} visits/s, spans of {span_bytes} B, {flagged} traces flagged and whole");
    let visit_ns = 1e9 * cpu / visits as f64;
    println!("CPU: {:.2}% of a core, {visit_ns:.0} ns a visit, {:.0} a span", 100.0 * cpu / seconds, 0.3 * visit_ns);
    let private = memory_mib(&agent, "VmHWM") - memory_mib(&agent, "RssShmem");
    let [pool, ring] = [folder.path().to_owned(), folder.path().join("rings")].map(|folder| files_mib(&folder));
    println!("memory: {:.0} MiB (pool {pool:.0}, ring {ring:.0}, heap and code {private:.0})", pool + ring + private);
    println!(
        "history: {history:.1} s{}",
        if history > seconds { " (longer than the run, so not at this rate)" } else { "" }
    );
    drop(agent);
    let restarted = Instant::now();
    start().wait_until_ready();
    println!("restart: {:.0} ms", 1e3 * restarted.elapsed().as_secs_f64());
}
