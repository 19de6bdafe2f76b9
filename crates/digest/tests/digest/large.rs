//! Traces with more spans than a digest keeps.

use backtrail_digest::{Builder, Digest, Merger};
use backtrail_model::{Basis, Class, work};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::trace::*;
use crate::{failed_quote, kept};

#[test]
fn the_work_for_a_span_is_the_same_when_half_of_a_giants_spans_have_failed() {
    let item = |at: u64| match at % 2 {
        0 => inner("item", at, at + 1).failed("bad"),
        _ => inner("item", at, at + 50 + at % 49),
    };
    let visits = server("jobs", "job", 0, 30_000).http_500().over((1..20_000).map(item)).visits(true);
    let (source, records) = (&visits[0].source, &visits[0].records);
    let built = work::steps_of(|| drop(piece(&mut Builder::default(), source, records)));
    let pieces: Vec<_> = records.chunks(10).map(|part| piece(&mut Builder::default(), source, part)).collect();
    let mut merger = Merger::default();
    let merging = work::steps_of(|| pieces.iter().for_each(|piece| merger.add(piece)));
    assert!(built.max(merging) < 3 * 20_000, "{built} steps to build, and {merging} to merge");
}

#[test]
fn the_cause_is_the_end_of_a_chain_however_long() {
    for depth in [10, 30, 400] {
        let layer = |below, level| inner("layer", level, 2000 - level).failed("boom").over([below]);
        let chain = (1..depth).rev().fold(inner("SELECT", 900, 1100).failed("boom"), layer);
        kept(Class::Error, "gateway", "quote", server("gateway", "quote", 0, 2000).failed("boom").over([chain]))
            .blames(Basis::Failure, "gateway SELECT: boom");
    }
}

#[test]
fn the_first_of_many_parallel_failures_is_the_cause() {
    for width in [40, 300] {
        let lookup = |number: u64| match number == width / 2 {
            true => server("rates", "lookup", 2 + number, 400)
                .failed("no tariff")
                .over([inner("SELECT", 350, 399).failed("no tariff")]),
            false => server("rates", "lookup", 2 + number, 800 + number).failed("cancelled"),
        };
        let calls = (0..width).map(|number| call(lookup(number)).failed("upstream"));
        kept(Class::Error, "gateway", "quote", server("gateway", "quote", 0, 1200).http_500().over(calls))
            .blames(Basis::Failure, "rates SELECT: no tariff");
    }
}

#[test]
fn many_quick_children_are_not_their_parents_wait() {
    let queries = (0..400).map(|at| client("SELECT", 6 * at, 6 * at + 5));
    kept(
        Class::Slow,
        "reports",
        "report",
        server("reports", "report", 0, 2900).over(queries).over([inner("render", 2400, 2900)]),
    )
    .blames(Basis::Wait, "reports render: ");
}

/// Calls of 100 ms that their callees account for, and one of 80 ms that waits 76 ms for a connection.
fn calls_in_turn(count: u64) -> crate::Case {
    let lookup = |at: u64| {
        let halves = [inner("SELECT", at + 1, at + 50), inner("SELECT", at + 50, at + 99)];
        call(server("rates", "lookup", at + 1, at + 99).over(halves))
    };
    let last = 100 * count;
    let depots = client("call depots", last, last + 80).over([server("depots", "list", last + 75, last + 79)]);
    let tree = server("gateway", "quote", 0, last + 80).over((0..count).map(|at| lookup(100 * at))).over([depots]);
    kept(Class::Slow, "gateway", "quote", tree)
}

#[test]
fn the_wait_among_many_calls_is_found_or_is_not_named() {
    for (count, is_stock, seed) in
        (0..40).flat_map(|seed| [(40, seed % 2 == 0, seed / 2), (500, seed % 2 == 0, seed / 2)])
    {
        let case = calls_in_turn(count);
        let wait = |is_stored| {
            let wait = case.headline(&merged_from_pieces(&case.tree.visits(is_stock), seed, is_stored)).longest_wait;
            wait.map(|wait| (wait.site.operation, wait.duration_ns / MS))
        };
        let right = Some(("call depots".into(), 76));
        assert!(count > 40 || wait(false) == right, "seed {seed}: {:?}", wait(false));
        for wait in [wait(false), wait(true)] {
            assert!(wait.is_none() || wait == right, "{count} calls, seed {seed}, stock SDK: {is_stock}: {wait:?}");
        }
    }
}

#[test]
fn a_digest_that_version_0_4_0_stored_gives_its_headline() {
    let rates = server("rates", "lookup", 3, 40).http_500().over([client("SELECT", 5, 39).failed("no table")]);
    let case = failed_quote([call(rates).http_500(), client("GET", 42, 44).unanswered_by("ads")]);
    let fresh = merged(&case.tree.visits(false), 0);
    let stored: Digest = postcard::from_bytes(include_bytes!("stored-0.4.0.bin")).unwrap();
    assert_eq!(case.headline(&stored), case.headline(&fresh));
    assert_eq!(case.headline(&stored).cause.unwrap().error, "no table");
}

/// Every lookup fails two hosts down, and the gateway gets by without all but one. Its piece comes last. A revision is
/// stored before it, and after every so many pieces, unless that number is zero.
fn cause_among_failed_callees(pieces_a_revision: usize) -> String {
    let lookup = |at: u64| {
        let tariff = server("tariffs", "get", 4 + at, 7 + at)
            .http_500()
            .over([inner("SELECT", 5 + at, 6 + at).failed("no tariff")]);
        let call = call(server("rates", "lookup", 2 + at, 9 + at).http_500().over([call(tariff).http_500()]));
        if at == 500 { call.failed("upstream") } else { call }
    };
    let tree = server("gateway", "quote", 0, 1100).http_500().over((0..1000).map(lookup));
    let (case, mut merger) = (kept(Class::Error, "gateway", "quote", tree), Merger::default());
    let mut visits = case.tree.visits(false);
    visits.sort_by_key(|visit| visit.source.service == "gateway");
    for (number, Visit { source, records, .. }) in visits.into_iter().enumerate() {
        if pieces_a_revision > 0 && (number % pieces_a_revision == 0 || source.service == "gateway") {
            let stored = postcard::to_stdvec(&std::mem::take(&mut merger).merged().compacted()).unwrap();
            merger.merged().merge(postcard::from_bytes(&stored).unwrap());
        }
        merger.add(&piece(&mut Builder::default(), &source, &records));
    }
    let headline = case.headline(&merger.merged().compacted());
    assert!(!headline.is_cause_approximate);
    let cause = headline.cause.unwrap();
    format!("{}: {}", cause.site.service, cause.error)
}

#[test]
fn the_cause_is_followed_into_one_of_a_thousand_failed_callees() {
    assert_eq!(cause_among_failed_callees(0), "tariffs: no tariff");
}

#[test]
fn the_cause_is_followed_into_one_of_a_thousand_failed_callees_of_an_earlier_revision() {
    assert_eq!([usize::MAX, 40].map(cause_among_failed_callees), ["tariffs: no tariff"; 2]);
}

#[test]
fn a_cause_that_stops_at_a_call_whose_callee_was_forgotten_says_so() {
    let lookup = |at: u64| {
        let call = call(server("rates", "lookup", 2 + at, 9 + at).failed("no tariff"));
        if at == 500 { call.http_500() } else { call }
    };
    let case = kept(
        Class::Error,
        "gateway",
        "quote",
        server("gateway", "quote", 0, 1100).http_500().over((0..1000).map(lookup)),
    );
    let mut visits = case.tree.visits(false);
    visits.sort_by_key(|visit| visit.source.service == "gateway");
    // Digests that are merged directly spare no callees, as a merger that has run out of room does not.
    let mut digest = Digest::default();
    for Visit { source, records, .. } in visits {
        digest.merge(crate::trace::read_piece(&source, &records));
    }
    let headline = case.headline(&postcard::from_bytes(&postcard::to_stdvec(&digest).unwrap()).unwrap());
    assert_eq!((&*headline.cause.unwrap().site.service, headline.is_cause_approximate), ("gateway", true));
}

/// The report's own time is 1,500 ms. Its render comes in a later piece than the queries that ran beside it.
/// Gives the least and the most that the headline allows.
fn wait_beside_a_late_child_ms() -> (u64, u64) {
    let queries = (0..400).map(|at| inner("SELECT", 6 * at, 6 * at + 1));
    let tree = server("reports", "report", 0, 2500).over(queries).over([inner("render", 1800, 2500)]);
    let case = kept(Class::Slow, "reports", "report", tree);
    let Visit { source, records, .. } = &case.tree.visits(true)[0];
    let mut merger = Merger::default();
    records.chunks(400).for_each(|part| merger.add(&piece(&mut Builder::default(), source, part)));
    let headline = case.headline(merger.merged());
    let wait = headline.longest_wait.unwrap();
    assert_eq!(wait.site.operation, "report");
    ((wait.duration_ns - headline.wait_excess_ns) / MS, wait.duration_ns / MS)
}

#[test]
fn a_late_child_that_overlaps_hundreds_of_others_hides_only_one_window_of_them() {
    let (_, wait_ms) = wait_beside_a_late_child_ms();
    assert!((1500..=1500 + 400 / 8).contains(&wait_ms), "{wait_ms} ms");
}

#[test]
fn a_late_child_that_overlaps_hundreds_of_others_leaves_bounds_on_the_wait() {
    let (least_ms, most_ms) = wait_beside_a_late_child_ms();
    assert!((1435..=1500).contains(&least_ms) && (1500..=1512).contains(&most_ms), "{least_ms} to {most_ms} ms");
}

#[test]
fn the_true_wait_is_within_its_bounds_however_the_children_overlap_and_arrive() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut child = |_| (random.random_range(0..4900), random.random_range(1..12u64));
        let children: Vec<(u64, u64)> = (0..[5, 500][seed as usize % 4 / 2]).map(&mut child).collect();
        let idle_ms =
            (0..5000).filter(|ms| children.iter().all(|&(at, length)| !(at..at + length).contains(ms))).count() as u64;
        let tree = server("reports", "report", 0, 5000)
            .over(children.iter().map(|&(at, length)| inner("SELECT", at, at + length)));
        let case = kept(Class::Slow, "reports", "report", tree);
        let headline = case.headline(&merged_from_pieces(&case.tree.visits(true), seed, seed % 2 == 0));
        let most_ns = headline.longest_wait.unwrap().duration_ns;
        assert!((most_ns - headline.wait_excess_ns..=most_ns).contains(&(idle_ms * MS)), "seed {seed}");
        assert!(children.len() > 5 || headline.wait_excess_ns == 0, "seed {seed}");
    }
}
