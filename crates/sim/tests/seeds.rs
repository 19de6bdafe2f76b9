//! The seeds that run with every test, and the proof that they would catch a bug.

use backtrail_model::GapReason;
use backtrail_sim::{Bug, Check, Load, Outcome, Routes, Scenario, Violation, run};
use rayon::prelude::*;

const SEEDS: u64 = 500;
/// Each of these once found a bug in the product.
const PAST_FAILURES: &[u64] = &[
    750, 1649, 1776, 1782, 2984, 3456, 4632, 4647, 4712, 4779, 6019, 6376, 7354, 7651, 8966, 13412, 17286, 17617,
    22504, 24350, 36840, 41829, 51303, 53587, 67609, 11805, 150772, 167894, 218610, 221111, 266475, 288451, 306095,
    391553, 435812, 511714, 529382, 549983, 611221, 641822, 655030, 687552, 1005238, 1075204, 718322, 907443, 1119014,
    1235486, 1276312, 1279754, 1342780, 1352270, 1368515, 1519386, 1537687, 2092571, 7015635, 7000734, 7000889,
    7004110, 7004781, 7008881, 7012572, 7019179, 7019592, 8006506, 8017197, 9008993, 10000601, 10001958, 11009017,
    11013956, 15008107, 40001593, 60000928,
];
const PAST_HARSH_FAILURES: &[u64] = &[
    2159, 7847, 23516, 25825, 27339, 34989, 41316, 120101, 145941, 148984, 154284, 37234, 114793, 139127, 200545,
    304592, 341173, 2108535, 2117875, 2105425, 7101345, 7103987, 8102122, 8103509, 8104382, 8105798, 8105854, 12102600,
    12103837, 13102838, 13105988, 2544, 101031, 20000810, 20001983, 1358, 40004002, 40003246, 40000636, 60005735,
    60001322,
];
const HARSH_SEEDS: u64 = 100;
const STALLING_SEEDS: u64 = 60;
const CHURNING_SEEDS: u64 = 60;
const WATCHING_SEEDS: u64 = 12;
const SLOW_SEEDS: u64 = 30;
const STARVED_SEEDS: u64 = 100;

fn outcome(seed: u64, bug: Option<Bug>) -> Outcome {
    run(&Scenario::of_seed(seed), bug, None)
}

/// Fails with all of `failures`. A panic on one of rayon's threads would be printed for whichever test started that thread.
fn assert_none(failures: impl ParallelIterator<Item = String>) {
    let failures: Vec<String> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The first of a seed's violations, with the command that explains it.
fn failure(violations: &[Violation], seed: u64, flag: &str) -> Option<String> {
    Some(format!("{}\nsee: cargo run --release -p backtrail-sim -- explain {seed} {flag}", violations.first()?))
}

#[test]
fn every_promise_holds() {
    let seeds: Vec<u64> = (0..SEEDS).chain(PAST_FAILURES.iter().copied()).collect();
    let outcomes: Vec<Outcome> = seeds.par_iter().map(|&seed| outcome(seed, None)).collect();
    assert_none(outcomes.par_iter().zip(seeds).filter_map(|(outcome, seed)| failure(&outcome.violations, seed, "")));
    // No simulated process counts a record that it neither writes nor reports as dropped.
    for reason in (0..outcomes[0].gaps.len()).filter(|&reason| reason != GapReason::Unrecorded as usize) {
        assert!(outcomes.iter().any(|outcome| outcome.gaps[reason] > 0), "no seed made gap reason {reason}");
    }
    assert!(outcomes.iter().any(|outcome| outcome.refused > 0) && outcomes.iter().any(|outcome| outcome.complete > 0));
}

fn holds(seeds: impl ParallelIterator<Item = u64>, scenario: fn(u64) -> Scenario, flag: &str) {
    assert_none(seeds.filter_map(|seed| failure(&run(&scenario(seed), None, None).violations, seed, flag)));
}

#[test]
fn every_promise_holds_where_many_records_are_lost() {
    holds((0..HARSH_SEEDS).into_par_iter().chain(PAST_HARSH_FAILURES.par_iter().copied()), Scenario::harsh, "--harsh");
}

#[test]
fn past_failures_that_declare_no_stock_sdk_stay_mended_with_the_default_wait_too() {
    let plain = PAST_FAILURES.iter().map(|&seed| Scenario::of_seed(seed));
    // With the wait, 304592 shows a known issue: an overloaded coordinator takes a trace up late, and has no room to wait.
    let harsh = PAST_HARSH_FAILURES.iter().filter(|&&seed| seed != 304592).map(|&seed| Scenario::harsh(seed));
    let hasty: Vec<Scenario> = plain.chain(harsh).filter(|scenario| !scenario.export_wait).collect();
    assert_none(hasty.into_par_iter().filter_map(|scenario| {
        let (seed, outcome) = (scenario.seed, run(&Scenario { export_wait: true, ..scenario }, None, None));
        Some(format!("seed {seed}, with the wait: {}", outcome.violations.first()?))
    }));
}

#[test]
fn every_promise_holds_while_links_stall() {
    holds((0..STALLING_SEEDS).into_par_iter().chain([921000158, 31877, 36741]), Scenario::stalling, "--stalling");
}

#[test]
fn every_promise_holds_while_hosts_come_and_go() {
    holds((0..CHURNING_SEEDS).into_par_iter().chain([267, 310000216, 511000267]), Scenario::churning, "--churning");
}

#[test]
fn every_promise_holds_while_watches_outlast_links_and_coordinators() {
    holds((0..WATCHING_SEEDS).into_par_iter().chain([141, 720000644]), Scenario::watching, "--watching");
}

#[test]
fn every_promise_holds_while_rings_drop_late_work() {
    holds((0..WATCHING_SEEDS).into_par_iter(), Scenario::overflowing, "--overflowing");
}

#[test]
fn every_promise_holds_with_a_slow_node() {
    holds((0..SLOW_SEEDS).into_par_iter().chain([45600478, 50000143]), Scenario::slow, "--slow");
}

fn is_late_seal(violation: &Violation) -> bool {
    matches!(violation.check, Check::StoredLate | Check::NeedlessWait)
}

/// It leaves out two known issues: the time of a seal, below, and the gap for a first export that a stalled host causes (G2).
#[test]
fn every_answer_is_right_while_agents_are_short_of_cpu() {
    assert_none((0..STARVED_SEEDS).into_par_iter().filter_map(|seed| {
        let mut violations = run(&Scenario::starved(seed), None, None).violations;
        violations
            .retain(|found| !is_late_seal(found) && !found.detail.contains("`no host unverified (no_counts)` is not"));
        failure(&violations, seed, "--starved")
    }));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE")]
fn known_issue_a_seal_is_in_time_while_agents_are_short_of_cpu() {
    let fails = some_seed_shows(Scenario::starved, &[47, 107], is_late_seal);
    assert!(!fails, "KNOWN ISSUE: hosts that answer late stretch the coordinator's deadline");
}

#[test]
fn a_proxy_that_passes_for_direct_hides_no_visit_unless_all_calls_are_declared_direct() {
    assert_none((0..60).into_par_iter().filter_map(|seed| {
        let scenario = Scenario { all_calls_direct: false, ..Scenario::of_seed(seed) };
        let violations = run(&scenario, "forge-direct-reply".parse().ok(), None).violations;
        let is_hidden = |found: &&Violation| matches!(found.check, Check::FalseComplete | Check::LateWorkLost);
        violations.iter().find(is_hidden).map(|found| format!("seed {seed}: {found}"))
    }));
}

#[test]
fn a_seed_always_plays_the_same() {
    let differing = (0..40).into_par_iter().filter(|&seed| outcome(seed, None) != outcome(seed, None));
    assert_none(differing.map(|seed| format!("seed {seed} played in two ways")));
}

#[test]
fn every_planted_bug_is_caught() {
    assert_none(Bug::all().into_par_iter().filter_map(|bug| {
        let fails = |scenario: &Scenario, planted| {
            run(scenario, planted, None).violations.iter().any(|found| found.check == bug.symptom())
        };
        let kinds: &[fn(u64) -> Scenario] = &[Scenario::of_seed, Scenario::harsh];
        let mut scenarios = (0..SEEDS).flat_map(|seed| kinds.iter().map(move |kind| kind(seed)));
        let is_caught = scenarios.any(|one| fails(&one, Some(bug)) && !fails(&one, None));
        (!is_caught).then(|| format!("{} went unnoticed", bug.name()))
    }));
}

fn load(routes: Routes) -> Load {
    let (stock_percent, declare_routes, all_calls_direct, silent_host) = Default::default();
    Load {
        hosts: 40,
        coordinators: 2,
        traces_per_s: 100,
        seconds: 1,
        routes,
        stock_percent,
        declare_routes,
        all_calls_direct,
        silent_host,
        seed: 1,
    }
}

#[test]
fn revision_1_is_whole_in_every_kind_of_fleet_and_complete_where_every_host_can_say_no() {
    let mesh = Load { hosts: 60, ..load(Routes::Mesh) };
    let fleets = [
        (mesh.clone(), 1.0..=1.0),
        (Load { stock_percent: 100, ..mesh.clone() }, 0.0..=0.0),
        (Load { stock_percent: 5, ..mesh.clone() }, 0.0..=0.0),
        (Load { stock_percent: 5, declare_routes: true, ..mesh.clone() }, 0.2..=0.5),
        (Load { silent_host: true, ..mesh.clone() }, 0.0..=0.0),
        (Load { silent_host: true, routes: Routes::Direct, ..mesh.clone() }, 0.0..=0.0),
        (Load { silent_host: true, routes: Routes::Direct, all_calls_direct: true, ..mesh }, 1.0..=1.0),
    ];
    for (load, complete) in fleets {
        let cost = load.measure();
        assert!(cost.violations.is_empty() && cost.whole == 1.0 && complete.contains(&cost.complete), "{cost}");
    }
}

#[test]
fn a_roll_call_finds_every_host_and_only_calls_declared_direct_need_none() {
    for routes in [Routes::Direct, Routes::Mixed, Routes::Mesh, Routes::BlindMesh] {
        for all_calls_direct in [false, true] {
            let cost = Load { all_calls_direct, ..load(routes) }.measure();
            assert_eq!((cost.violations.len(), cost.never_whole), (0, 0.0), "{cost}");
            assert_eq!(cost.fingerprints_per_s == 0.0, all_calls_direct && matches!(routes, Routes::Direct), "{cost}");
        }
    }
}

/// Whether some seed shows the violation. Any change to the messages moves failures to other seeds. So when none of the known ones
/// does, their fleets and faults get other requests, and then further seeds are searched.
fn some_seed_shows(scenario: fn(u64) -> Scenario, known: &[u64], is_it: impl Fn(&Violation) -> bool + Sync) -> bool {
    let shows = |scenario: Scenario| run(&scenario, None, None).violations.iter().any(&is_it);
    known.iter().any(|&seed| shows(scenario(seed)))
        || (0..100).into_par_iter().any(|seed| known.iter().any(|&old| shows(Scenario { seed, ..scenario(old) })))
        || (1_000..7_000).into_par_iter().any(|seed| shows(scenario(seed)))
}

#[test]
fn a_slow_coordinator_calls_no_live_host_unreachable() {
    let seeds = [950000057, 950000061, 950000085, 950000113, 950000265, 950000326, 950000467];
    let is_untrue = |violation: &Violation| {
        violation.detail.contains("unreachable)` is not") || violation.detail.contains("unreachable` is not")
    };
    seeds.into_par_iter().for_each(|seed| {
        let found = run(&Scenario::slow(seed), None, None).violations;
        assert_eq!(Vec::from_iter(found.into_iter().filter(is_untrue).map(|it| it.detail)), [""; 0], "seed {seed}");
    });
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a live host")]
fn known_issue_a_slow_coordinator_calls_no_live_bystander_unreachable() {
    let is_untrue = |found: &Violation| found.detail.contains("(unreachable)` is not true");
    let fails = some_seed_shows(Scenario::slow, &[975000071, 975000297], is_untrue);
    assert!(!fails, "KNOWN ISSUE: a live host is blamed for the coordinator's own delay");
}

#[test]
fn a_coordinator_with_far_too_little_memory_soon_ends_its_revisits() {
    let seeds = [200620036, 200744333, 200609616, 100066063, 200662343, 200777367, 90463240];
    holds(seeds.into_par_iter(), Scenario::of_seed, "");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a slow coordinator")]
fn known_issue_a_pin_is_in_time_beside_a_slow_coordinator() {
    let fails =
        some_seed_shows(Scenario::slow, &[975000207, 975000531, 975000902], |found| found.check == Check::PinnedLate);
    assert!(
        !fails,
        "KNOWN ISSUE: a slow coordinator that has asked the origin keeps the trace, and calls its roll late"
    );
}

#[test]
#[should_panic(expected = "KNOWN ISSUE")]
fn known_issue_a_pin_is_in_time_though_its_coordinator_pauses_in_the_roll_call() {
    let fails = some_seed_shows(Scenario::of_seed, &[91002918], |found| found.check == Check::PinnedLate);
    assert!(!fails, "KNOWN ISSUE: the origin offers the trace to another coordinator only after 2.5 s");
}
