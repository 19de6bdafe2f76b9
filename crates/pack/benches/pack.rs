//! The cost of packing traces, reading one and finding their search terms, in time and bytes.
//!
//! `cargo bench -p backtrail-pack --bench pack` packs a storm's. After `--` it takes files instead: a store's log, or
//! OTLP export requests whose names end in `.otlp`.

#[path = "../tests/compactor/mod.rs"]
mod compactor;
mod corpus;
mod workload;

use std::collections::HashMap;
use std::hint::black_box;
use std::time::Instant;

use backtrail_model::{Seal, SpanGroup};
use backtrail_pack::{Block, Content, Directory, Effort, Entries, Item, Note, Packer, salted};
use compactor::Compactor;
use sbbf_rs_safe::Filter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each service learns its templates from the first half of the traces, and the second half is measured.
const TRACES: u64 = 20_000;
const RUNS: usize = 5;
const ABSENT_VALUES: usize = 2000;

/// The least and the greatest µs a trace.
fn time(traces: usize, mut work: impl FnMut()) -> String {
    let mut runs = [0.0; RUNS].map(|_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6 / traces as f64
    });
    runs.sort_by(f64::total_cmp);
    format!("{:.1}–{:.1}", runs[0], runs[RUNS - 1])
}

/// How many traces in a million pass their filters for a value that none has, over many such values.
fn false_candidates(items: &[Item<'_>]) {
    let mut packer = Packer::default();
    let mut filters = Vec::new();
    for pack in items.chunks(100).map(|items| packer.pack(items, Effort::Fast)) {
        for entry in Directory::parse(&pack).unwrap().entries {
            let note = Note::parse(entry.location.note.of(&pack).unwrap()).unwrap();
            filters.push((entry.trace, Filter::from_bytes(note.filter).unwrap()));
        }
    }
    let passed =
        |hash: u64| filters.iter().filter(|(trace, filter)| filter.contains_hash(salted(hash, *trace))).count();
    let mut counts: Vec<_> = (0..ABSENT_VALUES).map(|_| passed(rand::random()) * 1_000_000 / filters.len()).collect();
    counts.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| counts[(ABSENT_VALUES - 1) * percent / 100]);
    println!("false candidates in a million traces: p50 {median}, p99 {p99}, most {most}");
}

/// Prints one row, and checks that every trace comes back as `expected` has it.
fn measure(name: &str, seals: &[Seal], expected: &[Seal], (effort, per_pack): (Effort, usize)) {
    let (mut packer, mut packs) = (Packer::default(), Vec::new());
    let items = Vec::from_iter(seals.iter().map(Item::Seal));
    let packing = time(seals.len(), || {
        items.chunks(per_pack).for_each(|items| drop(black_box(packer.pack(items, effort))));
    });
    packs.extend(items.chunks(per_pack).map(|items| packer.pack(items, effort)));
    let entries = packs.iter().flat_map(|pack| {
        let locations = Directory::verify(pack).unwrap().entries.into_iter().map(|entry| entry.location);
        locations.map(|location| (location.block.of(pack).unwrap(), location))
    });
    let entries = Vec::from_iter(entries);
    for ((block, location), seal) in entries.iter().zip(expected) {
        let Content { evidence, spans } = Content::read(block, location.slot).unwrap();
        assert!(spans == seal.spans.to_otlp() && evidence.unwrap().skeleton == seal.skeleton);
    }
    let reading = time(entries.len().div_ceil(7), || {
        entries.iter().step_by(7).for_each(|(block, location)| drop(black_box(Content::read(block, location.slot))));
    });
    let prior = time(entries.len().div_ceil(7), || {
        for (block, location) in entries.iter().step_by(7) {
            black_box(Entries::open(block).unwrap().evidence(location.slot).unwrap());
        }
    });
    let terms = time(entries.len(), || {
        for same in entries.chunk_by(|_, next| next.1.slot > 0) {
            let block = Block::open(same[0].0).unwrap();
            block.terms(0..same.len() as u32, &mut |hash| _ = black_box(hash)).unwrap();
        }
    });
    let bytes = packs.iter().map(Vec::len).sum::<usize>() / seals.len();
    let notes = entries.iter().map(|(_, location)| location.note.len as usize).sum::<usize>() / seals.len();
    println!(
        "{name:22} {:8} {per_pack:6} {packing:>12} {reading:>12} {prior:>12} {terms:>12} {bytes:6} {notes:6}",
        format!("{effort:?}")
    );
}

fn run(name: &str, plain: &[Seal]) {
    let mut links = HashMap::<_, Compactor>::new();
    let mut send = |group: &SpanGroup| links.entry(group.source.service.clone()).or_default().compact(group);
    let sent = |seal: &Seal| Seal { spans: seal.spans.to_otlp().iter().map(&mut send).collect(), ..seal.clone() };
    let (sent, plain) = (Vec::from_iter(plain.iter().map(sent)).split_off(plain.len() / 2), &plain[plain.len() / 2..]);
    let memory = sent.iter().map(|seal| seal.spans.clone().memory()).sum::<usize>() / sent.len();
    let size = plain.iter().map(|seal| seal.spans.size()).sum::<usize>() / plain.len();
    println!("{name}: a trace's spans take {size} B as OTLP, and {memory} B of memory");
    println!(
        "spans                  effort   a pack   µs to pack      to read  for a prior    for terms  bytes   note"
    );
    for setting in [(Effort::Smallest, 1), (Effort::Smallest, 4), (Effort::Small, 100), (Effort::Fast, 100)] {
        measure("templates and values", &sent, plain, setting);
    }
    measure("OTLP", plain, plain, (Effort::Small, 100));
    false_candidates(&Vec::from_iter(sent.iter().map(Item::Seal)));
}

fn main() {
    let (seed, files) = (rand::random(), Vec::from_iter(std::env::args().skip(1).filter(|arg| arg != "--bench")));
    println!("seed {seed}");
    let bytes: Vec<u8> = files.iter().flat_map(|file| std::fs::read(file).unwrap()).collect();
    match files.first() {
        Some(file) if file.ends_with(".otlp") => run("exported", &corpus::exported(&bytes, seed)),
        Some(_) => run("stored", &corpus::stored(&bytes, seed)),
        None => [200, 2000]
            .into_iter()
            .for_each(|hosts| run(&format!("{hosts} hosts"), &corpus::storm(hosts, seed, TRACES))),
    }
}
