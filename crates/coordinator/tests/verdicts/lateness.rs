//! A trace that has begun costs no more when its coordinator is late.

#[path = "../../benches/parts/request.rs"]
mod request;
#[path = "../../benches/parts/storm.rs"]
mod storm;

use std::time::Duration;

use backtrail_coordinator::Settings;
use backtrail_model::tier::{Identity, Tier};
use backtrail_model::{Class, Seal, TraceId};

use self::storm::{STEADY_FROM, Storm, Trouble};
use crate::flow::{crowd, flood, withdraw_crowd};
use crate::rig::{Rig, Via};

/// What a storm cost beyond one verdict and one roll call for each trace.
#[derive(Debug, Default, PartialEq)]
struct Waste {
    verdicts: u64,
    roll_calls: u64,
    reopened: u64,
    reads: u64,
    seals_with_gaps: u64,
}

/// The trouble lasts for 6,000 of the storm's 9,500 traces, and until they are all stored.
fn play(trouble: Trouble) -> Storm {
    let mut storm = Storm::new(100, 1);
    storm.run_until(STEADY_FROM, 500);
    storm.trouble = Some(trouble);
    storm.run_until(STEADY_FROM + Duration::from_secs(12), 500);
    storm.run_until(STEADY_FROM + Duration::from_secs(40), 0);
    assert_eq!(storm.core.stats().revisions(), storm.fired);
    storm
}

fn waste(trouble: Trouble) -> Waste {
    let storm = play(trouble);
    let stats = storm.core.stats();
    // The other two make traces queue.
    let is_in_time = storm.slowest_seal < Duration::from_secs(10);
    assert!(is_in_time || matches!(trouble, Trouble::Behind | Trouble::TakenOver), "{:?}", storm.slowest_seal);
    Waste {
        verdicts: stats.verdicts - storm.fired,
        roll_calls: stats.rolled - storm.fired,
        reopened: stats.reopened.iter().sum(),
        reads: stats.prior_reads,
        seals_with_gaps: storm.doubted,
    }
}

#[test]
fn settling_traces_wait_for_a_closing_round_that_is_late() {
    let waste = waste(Trouble::Behind);
    assert!(
        matches!(waste, Waste { verdicts: ..100, roll_calls: 0, reopened: 0, reads: 0, seals_with_gaps: 0 }),
        "{waste:?}"
    );
}

#[test]
fn a_pause_costs_only_the_rounds_that_were_called_without_the_roster() {
    let waste = waste(Trouble::Pauses);
    assert!(
        matches!(waste, Waste { verdicts: ..100, roll_calls: ..300, reopened: ..50, reads: 0, seals_with_gaps: 0 }),
        "{waste:?}"
    );
}

#[test]
fn a_trace_that_begins_during_its_wait_is_judged_once() {
    assert_eq!(waste(Trouble::Queued), Waste::default());
}

#[test]
fn a_trace_that_begins_after_its_wait_is_judged_once() {
    assert_eq!(waste(Trouble::TakenOver), Waste::default());
}

#[test]
fn busy_hosts_that_are_always_late_cost_hardly_any_verdict_or_read() {
    let storm = play(Trouble::LateHosts);
    let stats = storm.core.stats();
    assert!(storm.doubted > storm.fired / 2, "{} of {}", storm.doubted, storm.fired);
    assert!(stats.verdicts - storm.fired + stats.prior_reads < storm.fired / 200, "{stats:?}");
}

#[test]
fn a_host_that_stalls_has_only_its_own_traces_read_back() {
    let waste = waste(Trouble::Stalls);
    assert!(waste.verdicts < 2 * waste.seals_with_gaps && waste.reads < waste.seals_with_gaps / 10, "{waste:?}");
}

#[test]
fn a_host_that_stalls_beside_slow_ones_takes_no_seal_past_its_deadline() {
    let storm = play(Trouble::StallsInTime);
    assert!(storm.latest_seal < Duration::from_millis(7300), "{:?}", storm.latest_seal);
    let reads = storm.core.stats().prior_reads;
    assert!(reads < storm.doubted / 10, "{reads} of {}", storm.doubted);
}

#[test]
fn a_trigger_that_is_offered_again_after_its_trace_was_stored_calls_no_roll() {
    let mut rig = Rig::on_defaults(4);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 7000), ["2 spans"]);
    rig.hosts[1].delay_ms = 100;
    rig.fire_late(1, Class::Error, 7000);
    rig.run(3000);
    assert_eq!(rig.revisions.last().unwrap().1.triggers.len(), 2);
    assert_eq!((rig.hosts[3].rolls_heard, rig.hosts[3].holds_heard), (1, 0));
}

#[test]
fn a_request_that_runs_on_is_complete_in_time_beside_a_backlog_of_revisits() {
    let run_on = |rig: &mut Rig| {
        let entry = rig.begin(0, 0, "");
        rig.collect(0, 3000);
        rig.end(&[entry], 0);
        rig.run(4000);
        assert_eq!(rig.verdicts(), ["1 spans, ? unverified"]);
    };
    let mut rig = Rig::on_defaults(4);
    run_on(&mut rig);
    rig.lost_traces = (1..=60_000).map(TraceId::from).collect();
    let (at_ms, seal) = rig.revisions[0].clone();
    rig.other_seals = rig.lost_traces.iter().map(|&trace| (at_ms, Seal { trace, ..seal.clone() })).collect();
    rig.begin_trace(TraceId([8; 16]));
    rig.replace_coordinator();
    rig.run(5000);
    rig.inherit(&[]);
    run_on(&mut rig);
    rig.run(1500);
    assert_eq!(rig.verdicts()[1..], ["1 spans"]);
    let revisits = rig.core.stats().revisits;
    assert!((40_000..60_000).contains(&revisits), "{revisits} revisits in 8.5 s");
}

#[test]
fn a_request_that_runs_on_is_complete_in_time_after_a_queue_that_stood_as_it_fell_due() {
    let mut rig = Rig::on_defaults(8);
    rig.replace_coordinator_with(Settings { memory: 1 << 20, ..Settings::default() });
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 3000);
    rig.end(&[entry], 0);
    rig.run(4800);
    crowd(&mut rig, Class::Slow);
    rig.run(900);
    let stats = rig.core.stats();
    assert!(stats.backlog > 0 && stats.revisits == 1, "{stats:?}");
    withdraw_crowd(&mut rig);
    rig.run(300);
    assert_eq!(rig.verdicts(), ["1 spans, ? unverified", "1 spans"]);
}

#[test]
fn an_heir_in_a_storm_spends_little_on_the_seals_that_wait_for_a_dead_host_until_it_is_back() {
    let mut rig = Rig::on_defaults(8);
    rig.pair(Via::Direct);
    rig.kill(2);
    assert_eq!(rig.collect(0, 7000), ["2 spans, host-2 unverified"]);
    rig.lost_traces = (10_000..70_000).map(TraceId::from).collect();
    let (at_ms, seal) = rig.revisions[0].clone();
    rig.other_seals = rig.lost_traces.iter().map(|&trace| (at_ms, Seal { trace, ..seal.clone() })).collect();
    rig.replace_coordinator();
    rig.run(10_000);
    flood(&mut rig, Class::Slow, 1500);
    rig.run(500);
    rig.inherit(&[]);
    rig.run(2000);
    let revisits = rig.core.stats().revisits;
    assert!((100..1000).contains(&revisits), "{revisits}");
    rig.start(2);
    rig.run(2000);
    assert!(rig.core.stats().revisits > 3000, "{:?}", rig.core.stats());
    rig.run(30_000);
    assert!(rig.core.stats().revisits > 60_000, "{:?}", rig.core.stats());
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans");
}

#[test]
fn the_low_weight_of_a_coordinator_that_has_just_started_moves_no_deadline() {
    let mut rig = Rig::on_defaults(8);
    rig.tier = Tier { version: 1, members: vec![(Identity::default(), 20)] }.into();
    rig.run(1000);
    rig.pair(Via::Direct);
    rig.collect(0, 5300);
    rig.hosts[3].is_paused = true;
    rig.run(1750);
    assert_eq!(rig.revisions.len(), 1);
}

#[test]
fn a_coordinator_with_under_a_quarter_of_its_weight_seals_within_seven_seconds() {
    let mut rig = Rig::on_defaults(8);
    rig.replace_coordinator_with(Settings { memory: 1 << 20, ..Settings::default() });
    rig.tier = Tier { version: 1, members: vec![(Identity::default(), 20)] }.into();
    rig.run(1000);
    crowd(&mut rig, Class::Slow);
    rig.run(900);
    withdraw_crowd(&mut rig);
    rig.run(20_000);
    rig.pair(Via::Direct);
    rig.collect(0, 5300);
    rig.hosts[3].is_paused = true;
    let sealed = [1750, 1250].map(|ms| {
        rig.run(ms);
        rig.revisions.len()
    });
    assert_eq!(sealed, [1, 1]);
}

#[test]
fn a_coordinator_whose_hosts_have_answered_late_seals_within_seven_seconds() {
    let mut rig = Rig::on_defaults(8);
    rig.hosts.iter_mut().for_each(|host| host.delay_ms = 400);
    flood(&mut rig, Class::Slow, 1);
    rig.run(1500);
    withdraw_crowd(&mut rig);
    rig.hosts.iter_mut().for_each(|host| host.delay_ms = 0);
    rig.run(1000);
    rig.pair(Via::Direct);
    rig.collect(0, 5300);
    rig.hosts[3].is_paused = true;
    let sealed = [1750, 1250].map(|ms| {
        rig.run(ms);
        rig.revisions.iter().filter(|(_, seal)| seal.trace == crate::rig::TRACE).count()
    });
    assert_eq!(sealed, [1, 1]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a seal")]
fn known_issue_an_overloaded_coordinator_seals_within_seven_seconds() {
    let latest = play(Trouble::Behind).latest_seal;
    assert!(latest < Duration::from_millis(7300), "KNOWN ISSUE: a seal takes {latest:?}");
}

#[test]
fn a_late_closing_round_costs_no_second_verdict() {
    assert_eq!(waste(Trouble::Behind).verdicts, 0);
}
