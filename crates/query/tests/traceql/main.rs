//! TraceQL's parser, and its matcher beside a naive one.

#[path = "../../../pack/tests/compactor/mod.rs"]
mod compactor;
mod edges;
mod naive;
mod parsing;
mod random;

use backtrail_model::{Seal, SpanGroup};
use backtrail_pack::{Block, Directory, Effort, Item, Outline, Packer};
use backtrail_query::traceql::Query;
use backtrail_query::{Bounds, Exhibit, Extremes, Sieve, Terms, Trial};
use compactor::Compactor;
use random::Random;

/// One block of the traces. Most spans have templates, and the rest stay OTLP.
fn block_of(seals: &[Seal], compactor: &mut Compactor) -> Vec<u8> {
    let mut compact = |group: &SpanGroup| compactor.compact(group);
    let sent = |seal: &Seal| Seal { spans: seal.spans.to_otlp().iter().map(&mut compact).collect(), ..seal.clone() };
    packed(&Vec::from_iter(seals.iter().map(sent).chain(seals.iter().cloned())))
}

fn packed(seals: &[Seal]) -> Vec<u8> {
    let pack = Packer::default().pack(&Vec::from_iter(seals.iter().map(Item::Seal)), Effort::Fast);
    Directory::parse(&pack).unwrap().entries[0].location.block.of(&pack).unwrap().into()
}

/// Neither the terms nor the extremes of an entry that matches may rule it out.
fn check_index(terms: &Terms, block: &Block, slot: u32) {
    let (mut held, mut extremes) = (Vec::new(), Extremes::default());
    block.terms([slot], &mut |hash| held.push(hash)).unwrap();
    assert!(terms.hashes().iter().all(|any| any.iter().any(|hash| held.contains(hash))), "{terms:?}");
    extremes.add(block, &[slot], &mut <_>::default()).unwrap();
    assert!(extremes.may_meet(&terms.reaches()), "{terms:?} in slot {slot}");
}

/// Whether each trace meets the terms. Its rows, its plain rows and its OTLP must agree, and the index must not rule it out.
fn test(terms: &Terms, seals: &[Seal], bytes: &[u8]) -> Vec<bool> {
    let block = &Block::open(bytes).unwrap();
    let entries = Vec::from_iter(seals.iter().chain(seals).map(|seal| seal.trace).zip(0..));
    let mut trials = Vec::from_iter(entries.iter().map(|&(trace, _)| Trial::new(trace, 1, false)));
    let exhibits = entries.iter().map(|&(_, slot)| Exhibit { trial: slot as usize, slot, is_seal: true });
    Sieve::new(terms).examine(bytes, &Vec::from_iter(exhibits), &mut trials).unwrap();
    let by_rows = Vec::from_iter(trials.iter().map(|trial| trial.is_met().unwrap()));
    for (&(trace, slot), &is_met) in entries.iter().zip(&by_rows) {
        let content = block.entry(slot).unwrap();
        let evidence = content.evidence.as_ref().unwrap();
        let seen = terms.examine(&content, terms.examine_evidence(trace, evidence).unwrap());
        assert_eq!(terms.conclude(&seen), is_met, "{terms:?} in slot {slot}");
        assert!(is_met || !terms.are_surely_met(&seen), "{terms:?}");
        let seal = &seals[slot as usize % seals.len()];
        assert_eq!(terms.are_met_by_draft(trace, evidence, &seal.spans), is_met, "{terms:?}");
        if is_met {
            check_index(terms, block, slot);
            let mut bounds = Bounds::default();
            terms.query.iter().for_each(|query| query.narrow(&mut bounds));
            assert!(bounds.admit(&Outline::of(&seal.headline, &seal.triggers, &seal.gaps)), "{terms:?}");
            assert!(bounds.trace.is_none_or(|only| only == trace), "{terms:?}");
        }
    }
    by_rows[..seals.len()].to_vec()
}

#[test]
fn random_queries_find_the_spans_that_a_naive_matcher_finds() {
    let (mut compactor, mut outcomes) = (Compactor::default(), [0; 2]);
    for seed in 0..40 {
        let mut random = Random::new(seed);
        let traces = Vec::from_iter((1..=10).map(|number| random.trace(number)));
        let seals = Vec::from_iter(traces.iter().map(naive::Trace::seal));
        let block = block_of(&seals, &mut compactor);
        let opened = Block::open(&block).unwrap();
        for _ in 0..100 {
            let spans = random.spans(2);
            let query: Query = spans.to_string().parse().unwrap_or_else(|error| panic!("{spans}: {error}"));
            let found = test(&Terms { query: Some(query.clone()), ..Terms::default() }, &seals, &block);
            for ((trace, is_met), slot) in traces.iter().zip(found).zip(0..) {
                let expected = spans.find(trace);
                assert_eq!(is_met, !expected.is_empty(), "seed {seed}: {spans} in {trace:#?}");
                outcomes[usize::from(is_met)] += 1;
                // Every span comes twice, as it does in a second revision.
                let content = opened.entry(slot).unwrap();
                let twice = [&content.spans[..], &content.spans].concat();
                let matched = query.matched((trace.id, &content.evidence.unwrap()), &twice, 3);
                let mut longest =
                    Vec::from_iter(expected.iter().map(|&span| (trace.duration_ns(span), span as u64 + 1)));
                longest.sort_by_key(|&(duration_ns, _)| std::cmp::Reverse(duration_ns));
                let shown = Vec::from_iter(matched.spans.iter().map(|span| (span.duration_ns, span.id)));
                assert_eq!(
                    (matched.count as usize, &shown[..]),
                    (longest.len(), &longest[..longest.len().min(3)]),
                    "{spans}"
                );
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count > 10_000), "the queries are lopsided: {outcomes:?}");
}

#[test]
fn random_filters_find_the_same_traces_in_rows_as_in_otlp() {
    let (mut compactor, mut outcomes) = (Compactor::default(), [0; 2]);
    for seed in 100..130 {
        let mut random = Random::new(seed);
        let seals = Vec::from_iter((1..=10).map(|number| random.trace(number).seal()));
        let block = block_of(&seals, &mut compactor);
        for _ in 0..100 {
            test(&random.terms(), &seals, &block).into_iter().for_each(|is_met| outcomes[usize::from(is_met)] += 1);
        }
    }
    assert!(outcomes.iter().all(|&count| count > 5_000), "the filters are lopsided: {outcomes:?}");
}

#[test]
fn a_loop_of_parents_and_a_long_chain_are_each_walked_once() {
    let mut trace = Random::new(1).trace(1);
    let (first, count) = (trace.spans[0].clone(), 100_000u64);
    let span = |id: u64| {
        let mut span = first.clone();
        span.otlp = naive::Otlp { name: id.to_string(), ..Default::default() };
        (span.otlp.span_id, span.otlp.parent_span_id) =
            (id.to_be_bytes().into(), (id % count + 1).to_be_bytes().into());
        span
    };
    trace.spans = (1..=count).map(span).collect();
    let groups = trace.seal().spans.to_otlp();
    for (text, expected) in [(r#"{name="7"} >> {}"#, count), ("{} >> {}", count), (r#"{name="7"} > {}"#, 1)] {
        let query: Query = text.parse().unwrap();
        assert_eq!(query.matched((trace.id, &Default::default()), &groups, 1).count, expected, "{text}");
    }
}
