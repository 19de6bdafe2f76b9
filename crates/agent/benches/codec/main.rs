//! The bytes and time that a span takes as a template's values, beside other codecs, on the lab's spans and real ones.
//!
//! `cargo bench -p backtrail-agent --bench codec -- FILE...`, where each file is one that `real/capture.py` wrote. Each
//! codec learns from the first half of a corpus and is measured on the second, so no span is ever seen twice.

use std::path::PathBuf;
use std::time::Instant;

use backtrail_agent::{Folder, segments, templated};
use backtrail_lab::content::{Content, SpanSpec};
use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_model::record::{Body, Header, Record, records};
use backtrail_span::Learner;
use clap::Parser;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

const SPANS: u64 = 40_000;
/// The pool decodes about this much to read one trace.
const UNIT_BYTES: usize = 4 << 10;
const BLOCK_BYTES: usize = 16 << 10;
const DICTIONARY_BYTES: usize = 256 << 10;
const ROUNDS: usize = 7;

#[derive(Parser)]
struct Options {
    files: Vec<PathBuf>,
    #[arg(long, hide = true)]
    bench: bool,
}

/// Span records, in units of about [`UNIT_BYTES`].
#[derive(Default)]
struct Corpus(Vec<Vec<u8>>);

impl Corpus {
    fn unit(&mut self) -> &mut Vec<u8> {
        if self.0.last().is_none_or(|unit| unit.len() >= UNIT_BYTES) {
            self.0.push(Vec::new());
        }
        self.0.last_mut().unwrap()
    }

    /// Three spans to a trace. `write` is given the span's number and its trace's seed.
    fn made(mut write: impl FnMut(u64, u64, &mut Vec<u8>)) -> Self {
        let mut corpus = Self::default();
        for number in 0..SPANS {
            let (random, mut span) = (&mut SmallRng::seed_from_u64(number / 3), Vec::new());
            let header = Header { trace: random.random::<u128>().into(), visit: random.random(), source: 0, flags: 0 };
            write(number, random.random(), &mut span);
            Record { header, body: Body::Span(&span) }.append_to(corpus.unit());
        }
        corpus
    }

    fn captured(request: &[u8]) -> Self {
        fn children(message: &[u8], wanted: u32) -> impl Iterator<Item = &[u8]> {
            Fields::new(message).filter_map(move |field| match field {
                (number, Value::Bytes(child)) if number == wanted => Some(child),
                _ => None,
            })
        }
        let mut corpus = Self::default();
        let scopes = children(request, 1).flat_map(|resource| children(resource, 2));
        for span in scopes.flat_map(|scope| children(scope, 2)) {
            backtrail_otlp::append_span(span, corpus.unit()).unwrap();
        }
        corpus
    }
}

fn lab(operations: u64, size: impl Fn(u64) -> u32) -> Corpus {
    let mut content = Content::default();
    Corpus::made(|number, trace_seed, out| {
        let (operation, span) = (trace_seed % operations, number as u32 % 3);
        content.encode(SpanSpec { trace_seed, operation, visit: 0, span, bytes: size(trace_seed) }, out);
    })
}

/// Spans in which no name or value recurs, and with `keys_differ` no key.
fn never_repeating(keys_differ: bool, text: impl Fn(&mut SmallRng) -> String) -> Corpus {
    let random = &mut SmallRng::seed_from_u64(1);
    Corpus::made(|number, _, out| {
        write_field(out, 2, Value::Bytes(&random.random::<[u8; 8]>()));
        write_field(out, 5, Value::Bytes(text(random).as_bytes()));
        for field in [7, 8] {
            write_field(out, field, Value::Fixed64((1 << 60) + number * 99_991 + u64::from(field)));
        }
        for place in 0..6 {
            let (mut pair, mut value) = (Vec::new(), Vec::new());
            let key = format!("shipment.field_{}", if keys_differ { random.random::<u32>() } else { place });
            write_field(&mut value, 1, Value::Bytes(text(random).as_bytes()));
            write_field(&mut pair, 1, Value::Bytes(key.as_bytes()));
            write_field(&mut pair, 2, Value::Bytes(&value));
            write_field(out, 9, Value::Bytes(&pair));
        }
    })
}

fn words(random: &mut SmallRng) -> String {
    let words = ["parcel", "depot", "held", "at", "customs", "for", "carrier", "invoice", "missing", "since", "route"];
    (0..8).map(|_| *words.choose(random).unwrap()).collect::<Vec<_>>().join(" ")
}

/// Prints the mean bytes for a span, and the time in the quickest round. A codec returns a unit's length.
fn measure<Codec: FnMut(&[u8]) -> usize>(name: &str, corpus: &Corpus, new: impl Fn(&[Vec<u8>]) -> Codec) {
    let (first, second) = corpus.0.split_at(corpus.0.len() / 2);
    let spans = second.iter().map(|unit| records(unit).count()).sum::<usize>() as f64;
    let round = |_| {
        let mut codec = new(first);
        first.iter().for_each(|unit| _ = codec(unit));
        let started = Instant::now();
        let bytes: usize = second.iter().map(|unit| codec(unit)).sum();
        (started.elapsed(), bytes)
    };
    let (time, bytes) = (0..ROUNDS).map(round).min().unwrap();
    println!("  {name:30} {:6.0} B {:6.0} ns", bytes as f64 / spans, time.as_nanos() as f64 / spans);
}

fn compare(name: &str, corpus: &Corpus) {
    println!("{name}");
    measure("records", corpus, |_| <[u8]>::len);
    let dictionary = zstd::dict::from_samples(&corpus.0[..corpus.0.len() / 2], DICTIONARY_BYTES).unwrap();
    measure("zstd 1 with a dictionary", corpus, |_| {
        let mut zstd = zstd::bulk::Compressor::with_dictionary(1, &dictionary).unwrap();
        move |unit: &[u8]| zstd.compress(unit).unwrap().len()
    });
    for (name, is_folded) in [("values, with headers", false), ("values, folded as in the pool", true)] {
        measure(name, corpus, |_| {
            let (mut learner, mut folder) = (Learner::new(1 << 20), Folder::default());
            let (mut block, mut buffer) = (Vec::new(), Vec::new());
            move |unit: &[u8]| {
                for (record, bytes) in records(unit).flatten() {
                    let Body::Span(span) = record.body else { continue };
                    block.extend(templated(&mut learner, record.header, span, &mut buffer).unwrap_or(bytes));
                }
                if is_folded && block.len() < BLOCK_BYTES {
                    return 0;
                }
                let len = if is_folded { segments::pack(&mut folder, &block, &mut buffer).len() } else { block.len() };
                block.clear();
                len
            }
        });
    }
    let mut learner = Learner::new(1 << 20);
    for (record, _) in corpus.0.iter().flat_map(|unit| records(unit).flatten()) {
        let Body::Span(span) = record.body else { continue };
        learner.encode(span, &mut Vec::new());
    }
    let bytes: usize = learner.numbers().map(|number| learner.get(number).unwrap().as_bytes().len()).sum();
    println!("  {} templates of {bytes} B in all", learner.numbers().count());
}

fn main() {
    compare("lab, 500 B each", &lab(30, |_| 500));
    // As in the lab's storms, where each visit cuts its statements at a length of its own.
    let heavy = |seed| (300.0 - 200.0 * SmallRng::seed_from_u64(seed).random::<f64>().ln()) as u32;
    compare("lab, sizes vary", &lab(3, heavy));
    compare("random letters", &never_repeating(false, |random| Alphanumeric.sample_string(random, 50)));
    compare("random words", &never_repeating(false, words));
    compare("random words and keys", &never_repeating(true, words));
    for file in Options::parse().files {
        compare(&file.file_stem().unwrap().to_string_lossy(), &Corpus::captured(&std::fs::read(&file).unwrap()));
    }
}
