//! The time and bytes that digests cost, for uneven traces of about 12 visits and 45 spans, half of which fail.
//!
//! `cargo bench -p backtrail-digest -- SEED` repeats a run. Builds that give the same answers print the same checksum.

#[allow(dead_code)]
#[path = "../tests/digest/trace.rs"]
mod trace;

use std::hash::{DefaultHasher, Hasher};
use std::hint::black_box;
use std::time::Instant;

use backtrail_digest::{Builder, Clocks, Digest, Merger};
use backtrail_model::{Headline, plain};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trace::{Tree, call, inner, piece, server};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRACES: usize = 5000;
const RUNS: usize = 7;

/// Its mean is one, and its tail heavy.
fn heavy(random: &mut StdRng) -> f64 {
    (0.5 / random.random_range(1e-4..1.0f64).sqrt()).min(20.0)
}

/// A tree of so many visits that begins at `from`, and its end.
fn visits(count: usize, from: u64, fails: bool, services: &[&'static str], random: &mut StdRng) -> (Tree, u64) {
    let service = services[(services.len() as f64).powf(random.random()) as usize - 1];
    let (mut children, mut at, mut left) = (Vec::new(), from + 1, count - 1);
    for step in 0..(2.3 * heavy(random)) as usize {
        let end = at + (20.0 * heavy(random)) as u64;
        children.push(inner(&format!("{service} step {step}"), std::mem::replace(&mut at, end + 1), end));
    }
    while left > 0 {
        let count = random.random_range(1..=left);
        let fails = fails && count == left && random.random_bool(0.5);
        let (callee, end) = visits(count, at + 1, fails, services, random);
        children.push(if fails { call(callee).http_500() } else { call(callee) });
        (at, left) = (end + 2, left - count);
    }
    let visit = server(service, &format!("GET /{service}"), from, at).over(children);
    (if fails { visit.http_500() } else { visit }, at)
}

/// The least µs a trace.
fn time<T>(traces: &[T], mut work: impl FnMut(&T)) -> f64 {
    let mut run = |_| {
        let start = Instant::now();
        traces.iter().for_each(&mut work);
        start.elapsed().as_secs_f64() * 1e6 / traces.len() as f64
    };
    (0..RUNS).map(&mut run).fold(f64::MAX, f64::min)
}

fn merger(pieces: &[Vec<u8>]) -> Merger {
    let mut merger = Merger::default();
    pieces.iter().for_each(|piece| merger.add(piece));
    merger
}

fn headline(digest: &Digest) -> Headline {
    let ahead_ns = digest.hosts().into_iter().map(|host| (host.clone(), 0)).collect();
    digest.finish(&[], &[], &Clocks { ahead_ns, ..Clocks::default() })
}

fn sealed(pieces: &[Vec<u8>]) -> (Headline, Vec<u8>) {
    let (mut merger, mut stored) = (merger(pieces), Vec::with_capacity(1024));
    let digest = merger.merged();
    plain::append(&digest.compacted(), &mut stored);
    (headline(digest), stored)
}

fn main() {
    let seed = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or_else(rand::random);
    let (random, mut builder) = (&mut StdRng::seed_from_u64(seed), Builder::default());
    let services = Vec::from_iter((0..400).map(|number| &*format!("service-{number}").leak()));
    let mut trace =
        |_| visits((3.2 + 9.8 * heavy(random)) as usize, 0, random.random(), &services, random).0.visits(false);
    let traces = Vec::from_iter((0..TRACES).map(&mut trace));
    let mut build = |visits: &Vec<trace::Visit>| {
        Vec::from_iter(visits.iter().map(|it| piece(&mut builder, &it.source, &it.records)))
    };
    println!("seed {seed}\nagents: {:.1} µs", time(&traces, |visits| drop(black_box(build(visits)))));
    let traces = Vec::from_iter(traces.iter().map(build));
    println!("merging: {:.1} µs", time(&traces, |pieces| _ = black_box(merger(pieces).merged())));
    println!("with the headline: {:.1} µs", time(&traces, |pieces| drop(black_box(headline(merger(pieces).merged())))));
    println!("with the stored digest: {:.1} µs", time(&traces, |pieces| drop(black_box(sealed(pieces)))));

    let (mut checksum, mut stored_bytes) = (DefaultHasher::new(), 0);
    for (headline, stored) in traces.iter().map(|pieces| sealed(pieces)) {
        checksum.write(format!("{headline:?} {:?}", postcard::from_bytes::<Digest>(&stored).unwrap()).as_bytes());
        stored_bytes += stored.len();
    }
    let sent = traces.iter().flatten().map(Vec::len).sum::<usize>() / TRACES;
    println!("{sent} B from agents, {} B stored; checksum {:016x}", stored_bytes / TRACES, checksum.finish());
}
