//! Values at the edges of each type, revisions of many entries, and the packs of earlier releases.

use backtrail_model::{Seal, SpanGroup, TraceId};
use backtrail_pack::fact::{self, Costly, Subject, Value};
use backtrail_pack::{Block, Comparison, Directory};
use backtrail_query::traceql::Field;
use backtrail_query::{Exhibit, Sieve, Terms, Trial};
use opentelemetry_proto::tonic::common::v1::any_value::Value as Any;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue};

use crate::compactor::Compactor;
use crate::naive::{Otlp, Trace};
use crate::random::Random;
use crate::{block_of, check_index, packed, test};

const INTEGERS: [i64; 9] = [i64::MIN, -(1 << 53) - 1, -1, 0, 128, (1 << 24) + 1, 1 << 53, (1 << 53) + 1, i64::MAX];
const DOUBLES: [f64; 10] = [f64::NAN, f64::NEG_INFINITY, -1e300, -1e-50, -0.0, 5e-324, 0.1, 128.0, 1e19, f64::INFINITY];
/// Runs of 16 or more hex digits are stored packed, after any constant start.
const TEXTS: [&str; 15] = [
    "-0",
    "+128",
    ".1",
    "1e19",
    "1e999",
    "inf",
    "NaN",
    "9007199254740993",
    "-9007199254740993",
    "000000000000000000000128",
    "1000000000000000000000e10",
    "1000000000e0000000000010",
    "0.10000000000000000000001",
    "123456789012345678901234567890123456789012345",
    "12345678-1234-1234-1234-123456789012",
];
const ORDERS: [&str; 6] = ["=", "!=", "<", "<=", ">", ">="];

impl Random {
    fn edge(&mut self) -> Any {
        match self.below(5) {
            0 => Any::IntValue(self.pick(&INTEGERS)),
            1 => Any::DoubleValue(self.pick(&DOUBLES)),
            2 => Any::BytesValue(self.pick(&TEXTS).into()),
            _ => Any::StringValue(self.pick(&TEXTS).into()),
        }
    }

    /// Its spans differ only in their IDs and one value, so they soon have templates.
    fn trace_of_edges(&mut self, number: u128) -> Trace {
        let mut trace = self.trace(number);
        trace.spans.truncate(2);
        for span in &mut trace.spans {
            let attributes = vec![KeyValue { key: "k".into(), value: Some(AnyValue { value: Some(self.edge()) }) }];
            span.otlp = Otlp { attributes, span_id: span.otlp.span_id.clone(), ..Otlp::default() };
        }
        trace
    }
}

/// Each filter and query that can be written with the key and the value.
fn comparisons(key: &str, value: &str) -> impl Iterator<Item = Terms> {
    ORDERS.into_iter().chain(["^="]).flat_map(move |sign| {
        let filter = format!("{}{sign}{value}", Comparison::spell_key(key)).parse().ok();
        let filter = filter.map(|filter| Terms { attributes: vec![filter], ..Terms::default() });
        let query = move |value: String| format!("{{.{} {sign} {value}}}", Field::spell_key(key)).parse().ok();
        let queries = [value.into(), format!("{value:?}")].into_iter().filter_map(query);
        filter.into_iter().chain(queries.map(|query| Terms { query: Some(query), ..Terms::default() }))
    })
}

#[test]
fn extreme_values_compare_in_rows_as_in_otlp_and_the_index_rules_out_no_match() {
    let numbers = INTEGERS.map(|it| it.to_string()).into_iter().chain(DOUBLES.map(|it| format!("{it:.1}")));
    let values = Vec::from_iter(numbers.chain(TEXTS.map(String::from)));
    let all = Vec::from_iter(values.iter().flat_map(|value| comparisons("k", value)));
    let (mut compactor, mut outcomes) = (Compactor::default(), [0; 2]);
    for seed in 0..12 {
        let mut random = Random::new(seed);
        let seals = Vec::from_iter((1..=20).map(|number| random.trace_of_edges(number).seal()));
        let block = block_of(&seals, &mut compactor);
        all.iter().flat_map(|terms| test(terms, &seals, &block)).for_each(|is_met| outcomes[usize::from(is_met)] += 1);
    }
    assert!(outcomes.iter().all(|&count| count > 20_000), "the filters are lopsided: {outcomes:?}");
}

#[test]
fn a_revision_whose_spans_are_spread_over_blocks_is_judged_as_the_whole_trace() {
    let (mut compactor, mut outcomes) = (Compactor::default(), [0; 2]);
    for seed in 200..260 {
        let mut random = Random::new(seed);
        let seal = random.trace(1).seal();
        let (whole, groups) = (block_of(std::slice::from_ref(&seal), &mut compactor), seal.spans.to_otlp());
        // An entry may be empty, and may repeat another's spans.
        let mut entries: [Vec<&SpanGroup>; 3] = <_>::default();
        groups.iter().chain(&groups[..1]).for_each(|group| entries[random.below(3) as usize].push(group));
        let blocks = entries.map(|groups| {
            packed(&[Seal { spans: groups.into_iter().map(|it| compactor.compact(it)).collect(), ..seal.clone() }])
        });
        for _ in 0..50 {
            let query = Some(random.spans(2).to_string().parse().unwrap());
            for terms in [random.terms(), Terms { query, ..Terms::default() }] {
                let (mut sieve, mut trials) = (Sieve::new(&terms), [Trial::new(seal.trace, blocks.len(), false)]);
                for (nth, block) in blocks.iter().enumerate() {
                    assert_eq!(trials[0].is_met(), None);
                    sieve.examine(block, &[Exhibit { trial: 0, slot: 0, is_seal: nth == 0 }], &mut trials).unwrap();
                }
                let is_met = test(&terms, std::slice::from_ref(&seal), &whole)[0];
                assert_eq!(trials[0].is_met(), Some(is_met), "seed {seed}: {terms:?}");
                outcomes[usize::from(is_met)] += 1;
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count > 1000), "the searches are lopsided: {outcomes:?}");
}

/// The attributes of an entry's spans, with their values as a filter writes them.
fn attributes(groups: &[SpanGroup]) -> Vec<(String, String)> {
    let mut all = Vec::new();
    for span in groups.iter().flat_map(|group| backtrail_model::proto::repeated(&group.bytes, 2)) {
        fact::of_span(span, Costly::ALL, &mut |subject, value| {
            let Subject::Attribute(_, key) = subject else { return };
            let value = match value {
                Value::Text(text) => String::from_utf8_lossy(text).into(),
                Value::Integer(number) => number.to_string(),
                Value::Double(number) => number.to_string(),
                Value::Boolean(flag) => flag.to_string(),
            };
            all.push((String::from_utf8_lossy(key).into(), value));
        });
    }
    all
}

#[test]
fn the_packs_of_earlier_releases_are_sifted_as_their_otlp_reads() {
    let (mut random, mut outcomes) = (Random::new(1), [0; 2]);
    for name in ["0.1.0", "0.2.0-zstd", "0.3.0-lz4", "0.4.0-zstd", "format-5-lz4", "0.5.0-zstd"] {
        let pack = std::fs::read(format!("{}/../pack/tests/stored/{name}.pack", env!("CARGO_MANIFEST_DIR"))).unwrap();
        for location in Directory::verify(&pack).unwrap().entries.iter().map(|entry| entry.location) {
            let (bytes, slot) = (location.block.of(&pack).unwrap(), location.slot);
            let block = Block::open(bytes).unwrap();
            let content = block.entry(slot).unwrap();
            let (Some(evidence), all) = (&content.evidence, attributes(&content.spans)) else { continue };
            for _ in 0..all.len().min(4) {
                let (key, value) = &all[random.below(all.len() as u64) as usize];
                for terms in comparisons(key, value) {
                    let mut trials = [Trial::new(TraceId::default(), 1, false)];
                    Sieve::new(&terms)
                        .examine(bytes, &[Exhibit { trial: 0, slot, is_seal: true }], &mut trials)
                        .unwrap();
                    let seen = terms.examine(&content, terms.examine_evidence(TraceId::default(), evidence).unwrap());
                    let is_met = terms.conclude(&seen);
                    assert_eq!(trials[0].is_met(), Some(is_met), "{name}: {terms:?}");
                    is_met.then(|| check_index(&terms, &block, slot));
                    outcomes[usize::from(is_met)] += 1;
                }
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count > 200), "the filters are lopsided: {outcomes:?}");
}
