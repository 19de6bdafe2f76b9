//! An exhaustive check of the proof, on three hosts.
//!
//! The model knows which visits truly ran. It tries every order of a request's steps, the hosts' faults, their pieces,
//! roll calls, answers and seals, and compares the crate's verdict with the truth in every state. It leaves out what the
//! proof takes on trust: that each host is in the roster, and that a stock SDK has contacted its agent.
//!
//! `BACKTRAIL_MODEL_SCOPE=FAULTS,SILENCES,OVERLAPS,ROLL_CALLS,REVISIONS` checks another scope: `2,1,1,1,2`, for example.

mod collector;
mod hosts;
mod properties;
mod request;
mod world;

use properties::{Violation, explore};
use request::{Expected, Request};
use world::World;

#[derive(Clone, Copy, Debug)]
struct Scope {
    /// Losses, pieces in parts, new links, and releases that are not heard. 
    faults: u8,
    /// Answers to roll calls that come late or never. Any piece may always be late.
    silences: u8,
    /// How often the request moves on in the middle of a collection. Between two it always may.
    overlaps: u8,
    /// For each revision.
    roll_calls: u8,
    revisions: u8,
}

/// A false witness, which the check must notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    OutsideParentIsIgnored,
    EndCountsWhatArrived,
    RepeatKeepsItsStream,
    ProxiedReplyIsDirect,
    PieceHidesItsRest,
    PieceHidesEviction,
    PieceIsDatedLate,
    NewPoolAnswersForOld,
    AnswerHidesRecords,
    AnswerHidesLostPool,
    AnswerHidesDrop,
    AnswerHidesForgetting,
    AnswerHidesVanishing,
    AnswerHidesStockSdk,
    RosterLacksAHost,
    OldRollCallCounts,
    NoLookBack,
    RouteIsFalse,
    RevisionDropsLeads,
    RevisionDropsDoubts,
}

const TWO_REVISIONS: Scope = Scope { faults: 1, silences: 1, overlaps: 1, roll_calls: 1, revisions: 2 };
const TWO_FAULTS: Scope = Scope { faults: 2, silences: 1, overlaps: 1, roll_calls: 1, revisions: 1 };

fn check(scope: Scope) {
    let mut violations = Vec::new();
    let reports = std::thread::scope(|threads| {
        let start = |request| threads.spawn(move || explore(World::new(request, scope, None)));
        let running: Vec<_> = Request::all().into_iter().map(start).collect();
        running.into_iter().map(|thread| thread.join().unwrap()).collect::<Vec<_>>()
    });
    for (Request { name, expected, .. }, report) in Request::all().into_iter().zip(reports) {
        println!("{name}: {} states, complete in {:?}", report.states, report.complete);
        let can_complete = report.complete[..scope.revisions.into()].iter().all(|&states| states > 0);
        assert!(report.violation.is_some() || can_complete || expected == Expected::Incomplete, "{name}: never complete");
        violations.extend(report.violation.map(|(violation, way)| format!("{violation:?} in {way}")));
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn every_verdict_is_true_over_two_revisions() {
    check(std::env::var("BACKTRAIL_MODEL_SCOPE").map_or(TWO_REVISIONS, |text| {
        let numbers: Option<Vec<u8>> = text.split(',').map(|number| number.parse().ok()).collect();
        let Some(&[faults, silences, overlaps, roll_calls @ 1..=2, revisions @ 1..=3]) = numbers.as_deref() else {
            panic!("the scope is faults, silences, overlaps, roll calls (1 or 2) and revisions (1 to 3), such as 2,1,1,1,2");
        };
        Scope { faults, silences, overlaps, roll_calls, revisions }
    }));
}

#[test]
fn every_verdict_is_true_after_two_faults() {
    check(TWO_FAULTS);
}

#[test]
fn each_false_witness_is_caught() {
    let planted = [
        (Bug::OutsideParentIsIgnored, "client's retry", TWO_FAULTS),
        (Bug::EndCountsWhatArrived, "direct", TWO_FAULTS),
        (Bug::RepeatKeepsItsStream, "direct", TWO_FAULTS),
        (Bug::ProxiedReplyIsDirect, "retry", TWO_FAULTS),
        (Bug::PieceHidesItsRest, "retry on one host", TWO_FAULTS),
        (Bug::PieceHidesEviction, "retry", TWO_FAULTS),
        (Bug::PieceIsDatedLate, "retry", TWO_FAULTS),
        (Bug::NewPoolAnswersForOld, "retry", TWO_FAULTS),
        (Bug::AnswerHidesRecords, "retry", TWO_FAULTS),
        (Bug::AnswerHidesLostPool, "retry", TWO_FAULTS),
        (Bug::AnswerHidesDrop, "retry", TWO_FAULTS),
        (Bug::AnswerHidesForgetting, "retry", TWO_FAULTS),
        (Bug::AnswerHidesVanishing, "retry", TWO_FAULTS),
        (Bug::AnswerHidesStockSdk, "stock replica", TWO_FAULTS),
        (Bug::RosterLacksAHost, "redelivery", TWO_FAULTS),
        (Bug::OldRollCallCounts, "stock host behind a mirror", TWO_FAULTS),
        (Bug::NoLookBack, "client's retry", TWO_FAULTS),
        (Bug::RouteIsFalse, "stock replica", TWO_FAULTS),
        (Bug::RevisionDropsLeads, "retry", TWO_REVISIONS),
        (Bug::RevisionDropsDoubts, "retry", TWO_REVISIONS),
    ];
    let is_missed = |&(bug, name, scope): &(Bug, &str, Scope)| {
        let found = explore(World::new(Request::named(name), scope, Some(bug))).violation;
        println!("{bug:?}: {found:?}");
        !matches!(found, Some((Violation::FalseComplete | Violation::HostNotNamed, _)))
    };
    let missed: Vec<Bug> = planted.into_iter().filter(is_missed).map(|(bug, ..)| bug).collect();
    assert_eq!(missed, []);
}
