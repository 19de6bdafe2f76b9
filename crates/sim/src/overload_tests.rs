//! What is stored when a coordinator or a host's link is offered too much.

use std::sync::LazyLock;

use backtrail_model::{Class, RefusalReason};
use rayon::prelude::*;

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::scenario::{Fault, FaultKind, START, Scenario};
use crate::workload::{Hop, Workload};
use crate::world::World;

const SECONDS: usize = 8;
const PERIOD: Time = SECONDS as Time * SECOND;

/// Requests that are all flagged, beside one node that is slow throughout.
pub(crate) fn storm(offered_per_s: usize, kind: FaultKind) -> Scenario {
    Scenario {
        seed: 1,
        hosts: 12,
        coordinators: 1,
        pool_bytes: 64 << 20,
        overloaded: false,
        link_delay: MS / 2,
        store_delay: 20 * MS,
        skew: 1,
        declares_routes: false,
        all_calls_direct: false,
        export_wait: false,
        workload: Workload {
            requests: offered_per_s * SECONDS,
            period: PERIOD,
            services: 12,
            visits: (12, 12),
            work: 20 * MS,
            spans_per_visit: (3, 4),
            span_noise: 450,
            hops: vec![Hop::Direct],
            flagged: 1.0,
            ..Workload::default()
        },
        export_delay: crate::application::ANNOUNCED_EXPORT_DELAY,
        giant_facts: None,
        faults: vec![Fault { at: START, lasts: NEVER, kind, host: 0, coordinator: 0 }],
    }
}

/// Checks the seeds from 1 to `last`, side by side.
pub(crate) fn each_seed(last: u64, check: impl Fn(u64) + Sync) {
    let check = &check;
    std::thread::scope(|scope| (1..=last).for_each(|seed| _ = scope.spawn(move || check(seed))));
}

/// The traces a second that are stored in the second half of the load. Each message costs the coordinator the same time.
fn stored_per_s(offered_per_s: usize) -> usize {
    let scenario = storm(offered_per_s, FaultKind::SlowCoordinatorCpu { per_message: MS / 4 });
    let mut world = World::new(&scenario, None, None);
    let [half, all] = [PERIOD / 2, PERIOD].map(|time| {
        world.run_until(START + time);
        world.oracle.revisions.len()
    });
    (all - half) / (SECONDS / 2)
}

#[test]
fn a_coordinator_that_is_offered_three_times_too_much_still_stores_nine_tenths_of_its_rate() {
    let (usual, overloaded) = (stored_per_s(340), stored_per_s(1020));
    assert!(usual >= 280, "it cannot store the usual load: {usual}");
    assert!(overloaded * 10 >= usual * 9, "a long overload lowers {usual} traces/s to {overloaded}");
}

#[test]
fn a_trace_that_waits_its_turn_is_still_sent_to_each_host_once() {
    let scenario = storm(150, FaultKind::SlowCoordinatorCpu { per_message: MS });
    let mut world = World::new(&scenario, None, None);
    world.run_until(START);
    world.meter = Some(Default::default());
    world.run_until(START + 3 * PERIOD);
    assert_eq!(world.oracle.revisions.len(), scenario.workload.requests);
    assert_eq!(world.meter.unwrap().fingerprints as usize, scenario.workload.requests * scenario.hosts);
}

/// The store could take any rate, but its commits are of traces that were admitted an export delay earlier.
#[test]
fn a_store_that_slows_down_does_not_stop_admission_for_an_export_delay() {
    let mut scenario = Scenario { export_wait: true, ..storm(0, FaultKind::SlowStore { delay: 3_500 * MS }) };
    scenario.faults[0].at = START + PERIOD;
    let (requests, period) = (3_000, 2 * PERIOD);
    scenario.workload = Workload { requests, period, visits: (1, 1), spans_per_visit: (100, 100), ..scenario.workload };
    let mut world = World::new(&scenario, None, None);
    world.run_until(START + 5 * PERIOD);
    let wait = |trace: &crate::truth::Trace| world.oracle.revisions[&trace.id][0].committed - trace.flagged;
    assert_eq!(world.truth.traces.iter().filter(|trace| wait(trace) > 10 * SECOND).count(), 0);
}

/// The `pin_space` refusals of two hosts with pools of 4 MiB, while their coordinator is paused. Each request has 45 kB of noise.
fn refused_for_pin_space(offered_per_s: usize) -> u64 {
    let mut scenario = Scenario { hosts: 2, pool_bytes: 4 << 20, ..storm(offered_per_s, FaultKind::PauseCoordinator) };
    scenario.faults[0].lasts = PERIOD;
    scenario.workload = Workload { services: 1, visits: (1, 1), spans_per_visit: (100, 100), ..scenario.workload };
    assert_eq!(crate::run(&scenario, None, None).violations, []);
    pin_space_refusals(&scenario)
}

fn pin_space_refusals(scenario: &Scenario) -> u64 {
    let mut world = World::new(scenario, None, None);
    world.run_until(START + 2 * PERIOD);
    let ledgers = world.hosts.iter().flat_map(|host| &host.agent).flat_map(|agent| agent.status().ledger);
    ledgers.map(|counts| counts.refused[RefusalReason::PinSpace as usize]).sum()
}

#[test]
fn a_few_large_traces_are_refused_for_pin_space_only_once_they_fill_a_pool() {
    assert_eq!(refused_for_pin_space(6), 0);
    assert!(refused_for_pin_space(30) > 0);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: pins last")]
fn known_issue_a_storm_whose_pins_fit_still_fits_while_coordinators_are_replaced() {
    for seed in 1..=20 {
        let mut scenario = Scenario { seed, hosts: 2, coordinators: 3, ..storm(0, FaultKind::LoseCoordinator) };
        (scenario.pool_bytes, scenario.export_wait, scenario.export_delay) = (4 << 20, true, 6 * SECOND);
        let (requests, period) = (2 * SECONDS * 15, 2 * PERIOD);
        scenario.workload =
            Workload { requests, period, services: 2, visits: (2, 2), spans_per_visit: (50, 50), ..scenario.workload };
        let loss = Fault { lasts: 3 * SECOND, ..scenario.faults.remove(0) };
        assert_eq!(pin_space_refusals(&scenario), 0);
        let in_turn = |coordinator| Fault { coordinator, at: START + (5 + 3 * coordinator as Time) * SECOND, ..loss };
        scenario.faults.extend((0..3).map(in_turn));
        assert_eq!(pin_space_refusals(&scenario), 0, "KNOWN ISSUE: pins last longer in a failover");
    }
}

/// The link has room for each trigger's offer many times over. A revision with a gap would do.
#[test]
#[should_panic(expected = "KNOWN ISSUE: an offer")]
fn known_issue_a_trace_that_ran_only_on_a_host_with_a_narrow_link_is_stored_in_time() {
    for bytes_per_s in [5_000, 10_000] {
        let mut scenario = storm(240, FaultKind::SlowHost { bytes_per_s });
        scenario.workload.visits = (1, 1);
        let mut world = World::new(&scenario, None, None);
        world.run_until(START + 120 * SECOND);
        let wait = |trace: &crate::truth::Trace| world.oracle.revisions[&trace.id][0].committed - trace.flagged;
        let longest = world.truth.traces.iter().map(wait).max().unwrap();
        assert!(longest <= 10 * SECOND, "KNOWN ISSUE: an offer waits behind spans, and its trace for {longest} us");
    }
}

/// The longest that an error waits for its commit, and for its pins.
fn slowest_error(scenario: &Scenario) -> (Time, Time) {
    let mut world = World::new(scenario, None, None);
    world.run_until(START + 3 * PERIOD);
    let (mut commit, mut pin) = (0, 0);
    for trace in world.truth.traces.iter().filter(|trace| trace.triggers[0].class == Class::Error) {
        let committed = world.oracle.revisions.get(&trace.id).map_or(NEVER, |revisions| revisions[0].committed);
        commit = commit.max(committed - trace.flagged);
        for visit in &trace.visits {
            let pinned = world.oracle.pinned.get(&(trace.id, visit.host)).unwrap_or(&NEVER);
            pin = pin.max(pinned.saturating_sub(trace.flagged));
        }
    }
    (commit, pin)
}

/// A small coordinator is suddenly offered three times too much. It falls so far behind that agents take it for silent now and then.
static SLOWEST_ERROR: LazyLock<(Time, Time)> = LazyLock::new(|| {
    slowest_error(&Scenario { export_wait: true, ..storm(255, FaultKind::SlowCoordinatorCpu { per_message: MS }) })
});

#[test]
fn errors_are_stored_in_time_though_a_sudden_overload_silences_their_coordinator() {
    let (commit, _) = *SLOWEST_ERROR;
    assert!((1..=10 * SECOND).contains(&commit), "{commit} us");
}

#[test]
fn errors_are_pinned_in_time_as_a_sudden_overload_begins() {
    let (_, pin) = *SLOWEST_ERROR;
    assert!(pin <= 2 * SECOND, "a pin takes {pin} us");
}

/// Three coordinators, each so short of CPU that agents take them for silent in turn.
fn starved_tier(offered_per_s: usize, per_message: Time) -> Scenario {
    let storm = storm(offered_per_s, FaultKind::SlowCoordinatorCpu { per_message });
    let faults = (0..3).map(|coordinator| Fault { coordinator, ..storm.faults[0] }).collect();
    Scenario { export_wait: true, coordinators: 3, faults, ..storm }
}

/// The traces that a starved tier has yet to store once it has had the load's time, and so many `times` the time that its work takes. That
/// work is to read each trace's offer, and a piece for each of its visits.
fn left_after_the_work(times: Time, seed: u64, offered_per_s: usize, per_message: Time) -> usize {
    let scenario = Scenario { seed, ..starved_tier(offered_per_s, per_message) };
    let messages = scenario.workload.requests * (1 + scenario.workload.visits.1) / scenario.coordinators;
    let mut world = World::new(&scenario, None, None);
    world.run_until(START + PERIOD + times * messages as Time * per_message);
    scenario.workload.requests - world.oracle.revisions.len()
}

#[test]
fn coordinators_that_fall_silent_in_turn_store_their_backlog_once_the_load_has_ended() {
    each_seed(3, |seed| assert_eq!(left_after_the_work(2, seed, 255, 3 * MS), 0, "seed {seed}"));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the backlog")]
fn known_issue_a_tier_that_is_hung_up_on_for_its_lateness_catches_up_in_twice_the_time_of_its_work() {
    for seed in 1..=40 {
        assert_eq!(left_after_the_work(2, seed, 50, 50 * MS), 0, "KNOWN ISSUE: the backlog outlasts its work");
    }
}

/// The load is ten times what the tier can store, and one host's offers take a coordinator longer than agents usually wait.
fn ends_every_trigger_in_forty_minutes(seed: u64) -> bool {
    let scenario = Scenario { seed, ..starved_tier(50, 50 * MS) };
    let mut world = World::new(&scenario, None, None);
    (1..=40).any(|minute| {
        world.run_until(START + minute * 60 * SECOND);
        let mut ledgers = world.hosts.iter().flat_map(|host| &host.agent).flat_map(|agent| agent.status().ledger);
        ledgers.all(|counts| counts.fired == counts.stored + counts.merged)
    })
}

#[test]
fn a_tier_that_is_hung_up_on_for_its_lateness_ends_every_trigger_in_every_run() {
    let ended = (1..=20u64).into_par_iter().filter(|&seed| ends_every_trigger_in_forty_minutes(seed)).count();
    assert_eq!(ended, 20, "triggers are pending after 40 minutes");
}

/// The load is about three times what the tier can store.
#[test]
#[should_panic(expected = "KNOWN ISSUE: a pin takes")]
fn known_issue_errors_are_pinned_in_time_though_every_coordinator_is_starved() {
    let (_, pin) = slowest_error(&starved_tier(255, 3 * MS));
    assert!(pin <= 2 * SECOND, "KNOWN ISSUE: a pin takes {pin} us");
}

/// The share of the traces that are stored after their 10 s. A refused one is not late.
fn share_stored_late(scenario: &Scenario, until: Time) -> f64 {
    let mut world = World::new(scenario, None, None);
    world.run_until(START + until);
    let is_late = |trace: &&crate::truth::Trace| {
        world.oracle.revisions.get(&trace.id).is_some_and(|it| it[0].committed > trace.flagged + 10 * SECOND)
    };
    world.truth.traces.iter().filter(is_late).count() as f64 / world.truth.traces.len() as f64
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: errors queue")]
fn known_issue_errors_past_the_capacity_are_refused_so_that_the_rest_are_in_time() {
    let mut scenario = storm(130, FaultKind::SlowCoordinatorCpu { per_message: 2 * MS });
    scenario.workload.class = Some(Class::Error);
    let late = share_stored_late(&scenario, 4 * PERIOD);
    assert!(late <= 0.001, "KNOWN ISSUE: errors queue, and {late:.2} are late");
}

#[test]
fn a_host_that_died_while_it_was_short_of_pins_ends_no_later_wait_for_a_first_export() {
    assert_eq!(crate::run(&Scenario::of_seed(100_841), None, None).violations, []);
}

#[test]
fn a_host_that_stalls_in_a_storm_is_named_so_that_a_ruling_can_clear_it() {
    let mut scenario = Scenario { export_wait: true, hosts: 30, ..storm(300, FaultKind::PauseAgent) };
    (scenario.faults[0].at, scenario.faults[0].lasts) = (START + 7 * SECOND, 2_800 * MS);
    scenario.workload = Workload { visits: (2, 2), span_noise: 10, ..scenario.workload };
    assert_eq!(crate::run(&scenario, None, None).violations, []);
    // Only with the product's own delay is a closing round so late that its stall lasts until the deadline.
    scenario.export_delay = backtrail_coordinator::Settings::default().export_delay.as_micros() as Time;
    let mut world = World::new(&scenario, None, None);
    world.run_until(START + 3 * PERIOD);
    let (mut named, mut nameless) = (0, 0);
    for trace in &world.truth.traces {
        let revisions = &world.oracle.revisions[&trace.id];
        assert!(revisions.iter().any(|it| it.gaps.is_empty() && it.committed <= trace.flagged + 10 * SECOND));
        named += revisions[0].gaps.iter().filter(|gap| gap.host.is_some()).count();
        nameless += revisions[0].gaps.iter().filter(|gap| gap.awaits_export()).count();
    }
    assert!(named > 300 && nameless < named / 10, "{named} named it, and {nameless} had to be judged again");
}
