//! An exhaustive check of the proof, on three hosts.
//!
//! The model knows which visits truly ran. It tries every order of a request's steps, the hosts' faults, their pieces,
//! roll calls, answers and seals, and compares the crate's verdict with the truth in every state. It leaves out what the
//! proof takes on trust: that each host is in the roster, and that a stock SDK has contacted its agent.
//!
//! To check every request in a larger [`Scope`], give its five fields: `BACKTRAIL_MODEL_SCOPE=1,1,1,1,2`.

mod collector;
mod hosts;
mod properties;
mod request;
mod world;

use properties::explore;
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
    /// A revision's second roll call only closes its first.
    closes: bool,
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
    AlertIsLost,
    NewLinkStaysCovered,
    AlertingHostMayForget,
    EvictedClaimCountsAsPin,
}

/// No limit, and so no count that would tell equal states apart.
const ANY: u8 = 9;
const ONE_REVISION: Scope =
    Scope { faults: 1, silences: ANY, overlaps: ANY, roll_calls: 1, revisions: 1, closes: false };
const TWO_REVISIONS: Scope = Scope { faults: 1, silences: 1, overlaps: 1, roll_calls: 1, revisions: 2, closes: false };
/// No answer is late, and the request moves only between collections.
const IN_TURN: Scope = Scope { silences: 0, overlaps: 0, ..TWO_REVISIONS };
const CLOSING: Scope = Scope { faults: 1, silences: 1, overlaps: 1, roll_calls: 2, revisions: 1, closes: true };

fn check(requests: Vec<Request>, scope: Scope) {
    let mut violations = Vec::new();
    for request in requests {
        let Request { name, expected, .. } = request;
        let report = explore(World::new(request, scope, None));
        println!("{name}: {} states, complete in {:?}", report.states, report.complete);
        let can_complete = report.complete[..scope.revisions.into()].iter().all(|&states| states > 0);
        match report.violation {
            Some((violation, way)) => violations.push(format!("{violation:?} in {way}")),
            None => assert!(can_complete || expected == Expected::Incomplete, "{name} is never complete"),
        }
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn every_request_gets_true_verdicts_in_any_order() {
    let scope = std::env::var("BACKTRAIL_MODEL_SCOPE").map_or(ONE_REVISION, |text| {
        let numbers: Option<Vec<u8>> = text.split(',').map(|number| number.parse().ok()).collect();
        let Some(&[faults, silences, overlaps, roll_calls @ 1..=2, revisions @ 1..=3]) = numbers.as_deref() else {
            panic!("the scope is faults, silences, overlaps, roll calls (1 or 2) and revisions (1 to 3): 1,1,1,1,2");
        };
        Scope { faults, silences, overlaps, roll_calls, revisions, closes: false }
    });
    check(Request::all(), scope);
}

#[test]
fn closed_requests_get_true_verdicts_where_no_call_is_declared_direct() {
    let closed = Request::all().into_iter().filter(|request| request.expected == Expected::Closed);
    let undeclared: Vec<_> =
        closed.map(|request| Request { expected: Expected::Complete, ..request.undeclared() }).collect();
    assert!(!undeclared.is_empty());
    check(undeclared, ONE_REVISION);
}

#[test]
fn every_request_gets_true_verdicts_in_a_second_revision() {
    check(Request::all(), IN_TURN);
}

#[test]
fn a_second_revision_is_true_with_a_silent_host_and_a_running_request() {
    check(vec![Request::named("retry on one host")], TWO_REVISIONS);
}

#[test]
fn a_third_revision_keeps_what_the_second_knew() {
    check(vec![Request::named("retry on one host")], Scope { revisions: 3, ..IN_TURN });
}

#[test]
fn verdicts_are_true_after_two_faults_and_two_roll_calls() {
    check(vec![Request::named("retry on one host")], Scope { faults: 2, roll_calls: 2, revisions: 1, ..IN_TURN });
}

#[test]
fn a_closing_roll_call_gives_true_verdicts() {
    check(vec![Request::named("redelivery"), Request::named("retry")], CLOSING);
}

#[test]
fn each_false_witness_is_caught() {
    let planted = [
        (Bug::OutsideParentIsIgnored, "client's retry", ONE_REVISION),
        (Bug::EndCountsWhatArrived, "direct", ONE_REVISION),
        (Bug::RepeatKeepsItsStream, "direct", Scope { faults: 2, ..ONE_REVISION }),
        (Bug::ProxiedReplyIsDirect, "retry", ONE_REVISION),
        (Bug::PieceHidesItsRest, "retry on one host", ONE_REVISION),
        (Bug::PieceHidesEviction, "retry", ONE_REVISION),
        (Bug::PieceIsDatedLate, "retry", ONE_REVISION),
        (Bug::NewPoolAnswersForOld, "retry", ONE_REVISION),
        (Bug::AnswerHidesRecords, "retry", ONE_REVISION),
        (Bug::AnswerHidesLostPool, "retry", ONE_REVISION),
        (Bug::AnswerHidesDrop, "retry", ONE_REVISION),
        (Bug::AnswerHidesForgetting, "retry", ONE_REVISION),
        (Bug::AnswerHidesVanishing, "retry", ONE_REVISION),
        (Bug::AnswerHidesStockSdk, "stock replica", ONE_REVISION),
        (Bug::RosterLacksAHost, "redelivery", ONE_REVISION),
        (Bug::OldRollCallCounts, "retry", ONE_REVISION),
        (Bug::NoLookBack, "client's retry", ONE_REVISION),
        (Bug::RouteIsFalse, "stock replica", ONE_REVISION),
        (Bug::RevisionDropsLeads, "retry", TWO_REVISIONS),
        (Bug::RevisionDropsDoubts, "retry", TWO_REVISIONS),
        (Bug::EvictedClaimCountsAsPin, "retry", IN_TURN),
        (Bug::AlertIsLost, "redelivery", CLOSING),
        (Bug::NewLinkStaysCovered, "redelivery", CLOSING),
        (Bug::AlertingHostMayForget, "redelivery", CLOSING),
    ];
    let is_missed = |&(bug, name, scope): &(Bug, &str, Scope)| {
        let found = explore(World::new(Request::named(name), scope, Some(bug))).violation;
        found.is_none()
    };
    let missed: Vec<Bug> = planted.into_iter().filter(is_missed).map(|(bug, ..)| bug).collect();
    assert_eq!(missed, []);
}
