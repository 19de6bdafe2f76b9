//! The CPU, memory and history of a real agent process that the real SDK feeds at a fixed rate.
//!
//! `cargo bench -p backtrail-agent --bench cost -- --rate 9000`. It first fills the pool and the memory of evicted
//! traces several times over, so that the measured time evicts throughout. It checks every trace that it flags.

#[allow(dead_code)]
#[path = "../tests/support/mod.rs"]
mod support;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_lab::content::{Content, SpanSpec, Value};
use backtrail_model::ClusterKey;
use backtrail_model::record::{Body, records};
use backtrail_model::trail::TrailKey;
use backtrail_model::{Crumb, Epoch, HostId};
use backtrail_sdk::{Call, Class, Inbound, Peer, Reason, Recorder, Route, Span, TraceId};
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{AgentProcess, Seen};

/// As in the `backtrail` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FLEET: usize = 2_000;
const OPERATIONS: u64 = 30;
/// Visits overlap, as on an async server.
const IN_FLIGHT: usize = 32;
const WARM_UP_BURST: u64 = 6_000;

#[derive(Parser)]
struct Options {
    /// Visits a second, of 3.33 spans of 500 B each
    #[arg(long, default_value_t = 9_000)]
    rate: u64,
    #[arg(long, default_value_t = 90)]
    seconds: u64,
    /// Visits to record first, as fast as the agent takes them
    #[arg(long, default_value_t = 3_000_000)]
    warm_up: u64,
    /// Flag one visit in this many
    #[arg(long, default_value_t = 1_000)]
    flag_every: u64,
    /// Flag each visit up to this long after its end, as triggers on other hosts would
    #[arg(long, default_value_t = 0)]
    flag_after_ms: u64,
    #[command(flatten)]
    rolls: support::Rolls,
    /// The agent's default if absent
    #[arg(long)]
    pool_size: Option<String>,
    #[arg(long, hide = true)]
    bench: bool,
}

fn spans_of(visit: u64) -> u32 {
    if visit.is_multiple_of(3) { 4 } else { 3 }
}

/// The visit's number, and random digits.
fn trace_of(seed: u64, visit: u64) -> TraceId {
    (u128::from(TraceId::from(u128::from(visit)).spread(seed)) << 64 | u128::from(visit ^ mask(seed, visit))).into()
}

fn mask(seed: u64, visit: u64) -> u64 {
    TraceId::from(u128::from(visit)).spread(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn visit_of(trace: TraceId) -> u64 {
    let id = u128::from_be_bytes(trace.0);
    id as u64 ^ ((id >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

struct Load {
    recorder: Recorder,
    content: Content,
    random: SmallRng,
    seed: u64,
    crumbs: Vec<String>,
    in_flight: VecDeque<(u64, Span, Call)>,
    /// Visits, by the one with whose end they are flagged.
    to_flag: BinaryHeap<Reverse<(u64, u64)>>,
    begun: u64,
    flagged: u64,
}

impl Load {
    fn describe(&mut self, span: &mut Span, visit: u64, number: u32) {
        let operation = self.seed.wrapping_add(visit) % OPERATIONS;
        let spec = SpanSpec { trace_seed: self.seed ^ visit, operation, visit: 0, span: number, bytes: 500 };
        for (key, value) in self.content.attributes(spec) {
            match value {
                Value::Int(number) => span.attribute(key, number),
                Value::Text(text) => span.attribute(key, text),
            };
        }
    }

    fn trail(&mut self, crumbs: usize) -> String {
        (0..crumbs).map(|_| self.crumbs[self.random.random_range(0..FLEET)].as_str()).collect()
    }

    /// Begins one visit, which has a trail and makes a call, and ends the oldest.
    fn step(&mut self, flag_every: u64, flag_lag: u64) {
        self.begun += 1;
        let (number, parent) = (self.begun, self.random.random::<u64>());
        let traceparent = format!("00-{}-{parent:016x}-01", trace_of(self.seed, number));
        let signature = TrailKey::of(ClusterKey::default()).sign(trace_of(self.seed, number));
        let tracestate = format!("bt=1{parent:016x}1.{}{}", self.trail(3), String::from_utf8_lossy(&signature));
        let mut visit = self.recorder.visit("POST /v1/shipments/quote", Inbound::new(&traceparent, &tracestate));
        self.describe(&mut visit, number, 0);
        self.describe(&mut visit.span("load the customer's tariff"), number, 1);
        let dialled = format!("host-{}", self.random.random_range(0..FLEET));
        let call = visit.call(Peer { dialled: &dialled, service: "tariffs" });
        self.in_flight.push_back((number, visit, call));
        if self.in_flight.len() > IN_FLIGHT
            && let Some((number, visit, call)) = self.in_flight.pop_front()
        {
            call.replied(&format!("1{}", self.trail(2)), Route::Direct);
            (2..spans_of(number)).for_each(|place| self.describe(&mut visit.span("price the parcel"), number, place));
            visit.end();
            if number.is_multiple_of(flag_every) {
                self.to_flag.push(Reverse((number + self.random.random_range(0..=flag_lag), number)));
            }
            while let Some(&Reverse((_, visit))) = self.to_flag.peek().filter(|next| next.0.0 <= number) {
                self.to_flag.pop();
                self.flag(visit);
            }
        }
    }

    fn flag(&mut self, visit: u64) {
        let reason = Reason { operation: "POST /v1/shipments/quote", error: "no tariff" };
        assert!(self.recorder.trigger(trace_of(self.seed, visit), Class::Error, reason));
        self.flagged += 1;
    }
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
        counts[0].fetch_add(1, Relaxed);
        counts[1].fetch_add(bytes / u64::from(spans), Relaxed);
    });
    let pool_size = options.pool_size.map(|size| format!("--pool-size={size}"));
    let start = || AgentProcess::start(&[], folder.path(), coordinator, pool_size.as_deref().as_slice());
    let agent = start();
    agent.wait_until_ready();
    let crumb = |host| Crumb::new(HostId::of(&format!("host-{host}")), Epoch(rand::random())).to_text();
    let mut load = Load {
        recorder: Recorder::builder("rates").data_dir(folder.path()).build().unwrap(),
        content: Content::default(),
        random: SmallRng::seed_from_u64(seed),
        seed,
        crumbs: (0..FLEET).map(|host| String::from_utf8_lossy(&crumb(host)).into()).collect(),
        in_flight: VecDeque::new(),
        to_flag: BinaryHeap::new(),
        begun: 0,
        flagged: 0,
    };
    while load.begun < options.warm_up {
        (0..WARM_UP_BURST).for_each(|_| load.step(WARM_UP_BURST, 0));
        // A flagged visit is collected only once the agent has taken the records before it.
        support::eventually("the agent has caught up", || checked[0].load(Relaxed) >= load.flagged);
    }
    // The warm-up's bursts are not the load under test, so the peak is taken from here on.
    std::thread::sleep(Duration::from_secs(2));
    std::fs::write(format!("/proc/{}/clear_refs", agent.child.id()), "5").unwrap();

    let (started, cpu_before, first) = (Instant::now(), cpu_seconds(&agent), load.begun);
    while started.elapsed().as_secs() < options.seconds {
        while load.begun - first < (started.elapsed().as_secs_f64() * options.rate as f64) as u64 {
            load.step(options.flag_every, options.flag_after_ms * options.rate / 1_000);
        }
        std::thread::sleep(Duration::from_micros(500));
    }
    let (seconds, cpu, visits) =
        (started.elapsed().as_secs_f64(), cpu_seconds(&agent) - cpu_before, load.begun - first);
    // What is still in the ring will evict more, so the agent's claim is read once that is in.
    std::thread::sleep(Duration::from_millis(200));
    let held_since = -agent.metric("history_seconds") + started.elapsed().as_secs_f64();
    let history = seconds - held_since;
    // The oldest visit that the agent claims to hold. None begins before its time.
    let oldest = first + 1 + ((held_since.max(0.0) + 0.002) * options.rate as f64) as u64;
    load.flag(oldest + u64::from(oldest.is_multiple_of(options.flag_every)));
    support::eventually("every flagged trace was whole", || checked[0].load(Relaxed) >= load.flagged);
    assert_eq!(agent.metric("dropped_records_total") + agent.metric("triggers_refused_total"), 0.0);
    let span_bytes = checked[1].load(Relaxed) / checked[0].load(Relaxed);
    println!(
        "load: {:.0} visits/s, spans of {span_bytes} B, {} traces flagged and whole",
        visits as f64 / seconds,
        load.flagged
    );
    println!("CPU: {:.2}% of a core, {:.0} ns a visit", 100.0 * cpu / seconds, 1e9 * cpu / visits as f64);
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
