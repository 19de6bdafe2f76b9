//! What a storm's roll calls cost one agent with the default pool: `cargo bench -p backtrail-agent --bench roll_calls`.
//!
//! The agent runs on a simulated clock and records 9,000 visits a second. Once its pool is full, six coordinators ask it
//! about 75,000 fingerprints a second. No socket and no TLS is timed.

use std::time::{Duration, Instant};

use backtrail_agent::{Agent, Batch, Feed, Memory, Now, Settings};
use backtrail_model::record::{Body, Header, Record};
use backtrail_model::{ClusterKey, Epoch, HostId, Source, TraceId};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent, ToCoordinator};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// As in the `backtrail` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEY: ClusterKey = ClusterKey(7);
const LINKS: usize = 6;
const ROUND_MS: u64 = 200;
const VISITS_A_ROUND: usize = 1_800;
const FINGERPRINTS_A_CALL: usize = 2_500;
const ROUNDS: usize = 750;

struct Host {
    agent: Agent,
    now: Now,
    random: SmallRng,
    /// Larger than the processor's caches.
    application: Vec<u64>,
}

impl Host {
    fn new_trace(&mut self) -> TraceId {
        self.random.random::<u128>().into()
    }

    /// Lets one round's time pass, with a late visit for each of these traces among the others. Returns the agent's time.
    fn serve(&mut self, late: &[TraceId]) -> Duration {
        self.now.ms += ROUND_MS;
        let (mut records, mut span) = (Vec::new(), [0; 300]);
        for place in 0..VISITS_A_ROUND {
            let trace = late.get(place).copied().unwrap_or_else(|| self.new_trace());
            self.random.fill_bytes(&mut span);
            Record { header: Header { trace, visit: 1, source: 0, flags: 0 }, body: Body::Span(&span) }
                .append_to(&mut records);
        }
        let batch = Batch { records: &records, sources: &[Source::default()], ..Batch::new(Feed::Process(1)) };
        let began = Instant::now();
        self.agent.ingest(self.now, &batch);
        self.agent.advance(self.now);
        let took = began.elapsed();
        self.application.iter_mut().step_by(8).for_each(|word| *word += 1);
        took
    }

    /// Returns the answer, the time that it took, and the call's bytes.
    fn call_roll(&mut self, link: usize, traces: &[TraceId]) -> (RollAnswer, Duration, usize) {
        let mut fingerprints = Vec::from_iter(traces.iter().map(|&trace| KEY.fingerprint(trace)));
        fingerprints.sort_unstable();
        let (mut call, mut frame, mut codec) = (RollCall::default(), Vec::new(), Codec::default());
        call.asked[0] = backtrail_wire::fingerprints::Fingerprints::packed(&fingerprints);
        codec.encode(&[ToAgent::RollCall(Box::new(call))], false, &mut frame);
        let began = Instant::now();
        codec.decode(&frame, |message| self.agent.receive(self.now, link, message)).unwrap();
        self.agent.advance(self.now);
        let took = began.elapsed();
        let answer = self.agent.output(link).drain(..).find_map(|message| match message {
            ToCoordinator::RollAnswer(answer) => Some(answer),
            _ => None,
        });
        (answer.expect("a roll call is answered at once"), took, frame.len())
    }
}

/// For each of the things that one of the times is for. It sorts the times.
fn median_ns(times: &mut [Duration], things: usize) -> f64 {
    times.sort_unstable();
    times[times.len() / 2].as_nanos() as f64 / things as f64
}

fn main() {
    let (coordinators, now) = ((1..=LINKS as u64).map(HostId).collect(), Now { ms: 1_000, unix_us: 0 });
    let (name, addresses) = ("host".into(), Vec::new());
    let settings =
        Settings { name, addresses, key: KEY, coordinators, horizon_ms: 60_000, fresh_epoch: Epoch(1), boot: 0 };
    let agent = Agent::open(settings, Memory::anonymous(300 << 20).unwrap(), now);
    let mut host = Host { agent, now, random: SmallRng::seed_from_u64(rand::random()), application: vec![0; 6 << 20] };
    (0..LINKS).for_each(|link| host.agent.link_up(now, link));
    let (mut calm, mut stormy) = (Vec::from_iter((0..1_000).map(|_| host.serve(&[]))), Vec::new());
    let (mut times, mut bytes, mut declined, mut watched) = (Vec::new(), 0, 0, Vec::new());
    for _ in 0..ROUNDS {
        stormy.push(host.serve(&[]));
        for link in 0..LINKS {
            let traces = Vec::from_iter((0..FINGERPRINTS_A_CALL).map(|_| host.new_trace()));
            let (answer, took, len) = host.call_roll(link, &traces);
            (bytes, declined) = (bytes + len, declined + usize::from(answer.watch_ms == 0));
            times.push(took);
            watched.extend((link == 0).then_some(traces[0]));
        }
    }
    host.serve(&watched);
    let kept = watched.iter().rev().take_while(|&&trace| host.agent.is_pinned(trace)).count() as u64;
    let count = (times.len() * FINGERPRINTS_A_CALL) as f64;
    let mean_ns = times.iter().sum::<Duration>().as_nanos() as f64 / count;
    let (calm_ns, stormy_ns) = (median_ns(&mut calm, VISITS_A_ROUND), median_ns(&mut stormy, VISITS_A_ROUND));
    println!("a visit: {calm_ns:.0} ns, and {stormy_ns:.0} in the storm");
    let median_ns = median_ns(&mut times, FINGERPRINTS_A_CALL);
    println!("a fingerprint: {mean_ns:.1} ns, or {median_ns:.1} in the median call; {:.2} bytes", bytes as f64 / count);
    println!("the slowest calls: {:.1?}", &times[times.len() - 4..]);
    println!("watches last {} s; {declined} calls were declined", kept * ROUND_MS / 1000);
}
