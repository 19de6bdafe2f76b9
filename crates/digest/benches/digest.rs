//! The time and bytes that digests cost, for a healthy trace of 12 visits and 47 spans of about 500 bytes.

#[allow(dead_code)]
#[path = "../tests/digest/trace.rs"]
mod trace;

use std::hint::black_box;
use std::time::Instant;

use backtrail_digest::{Builder, Clocks, Digest};
use trace::{Tree, call, inner, merged, piece, server};

const ROUNDS: u32 = 20_000;

fn filled(tree: Tree) -> Tree {
    (0..8).fold(tree, |tree, key| tree.with(&format!("an.attribute.{key}"), &"v".repeat(32)))
}

fn nanoseconds(mut work: impl FnMut()) -> f64 {
    let start = Instant::now();
    (0..ROUNDS).for_each(|_| work());
    start.elapsed().as_nanos() as f64 / f64::from(ROUNDS)
}

fn main() {
    let visit = |service, from: u64, to: u64| {
        let work = [inner("parse request", from, from + 2), inner("look up tariff", to - 4, to - 1)];
        filled(server(service, "GET /v1/quotes", from, to)).over(work.map(filled))
    };
    let calls = (0..11).map(|place| filled(call(visit("rates", 10 + 20 * place, 20 + 21 * place))));
    let (visits, mut builder) = (visit("gateway", 0, 260).over(calls).visits(false), Builder::default());
    let mut build =
        || -> Vec<Vec<u8>> { visits.iter().map(|visit| piece(&mut builder, &visit.source, &visit.records)).collect() };
    let (pieces, digest, count) = (build(), merged(&visits, 0), visits.len() as f64);
    let stored = || postcard::to_stdvec(&digest.compacted()).unwrap();
    let merge = || {
        let mut digest = Digest::default();
        pieces.iter().for_each(|piece| digest.merge(postcard::from_bytes(piece).unwrap()));
        black_box(digest);
    };
    println!(
        "agent, a piece: {:.0} ns, {:.0} bytes",
        nanoseconds(|| drop(black_box(build()))) / count,
        pieces.concat().len() as f64 / count
    );
    println!("coordinator, decoding and merging a piece: {:.0} ns", nanoseconds(merge) / count);
    println!(
        "coordinator, finishing a trace: {:.0} ns",
        nanoseconds(|| drop(black_box(digest.finish(&[], &[], &Clocks::default()))))
    );
    println!(
        "coordinator, storing a trace's digest: {:.0} ns, {} bytes",
        nanoseconds(|| drop(black_box(stored()))),
        stored().len()
    );
}
