//! A tier in a storm loses two of its six coordinators. See journal/collapse-after-a-failover.md.

use backtrail_model::Class;

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::overload_tests::{each_seed, storm};
use crate::scenario::{Fault, FaultKind, START, Scenario};
use crate::truth::Trace;
use crate::world::World;

const OFFERED_PER_S: usize = 165;
const KILLED_AT: Time = START + 10 * SECOND;
const SECONDS: usize = 30;
const END: Time = START + SECONDS as Time * SECOND;
/// A coordinator's `memory` and `max_traces`, which stand to this storm about as the defaults do to a real one.
const ROOM: (u64, usize) = (9_240_000, 660);

fn failover((seed, class): (u64, Option<Class>), bottleneck: FaultKind, death: FaultKind) -> Scenario {
    let mut scenario =
        Scenario { seed, coordinators: 6, export_wait: true, export_delay: 6 * SECOND, ..storm(0, bottleneck) };
    (scenario.workload.requests, scenario.workload.period) = (OFFERED_PER_S * SECONDS, END - START);
    scenario.workload.class = class;
    let fault = |at, kind| move |coordinator| Fault { at, lasts: NEVER, kind, host: 0, coordinator };
    scenario.faults = (0..6).map(fault(START, bottleneck)).chain((0..2).map(fault(KILLED_AT, death))).collect();
    scenario
}

/// Returns the share of the traces whose fingerprints cost a host more than once for each coordinator that had them,
/// and the share that had a hold.
fn check_survivors(
    (seed, class): (u64, Option<Class>),
    bottleneck: FaultKind,
    death: FaultKind,
    least_percent_in_time: usize,
) -> (f64, f64) {
    let scenario = failover((seed, class), bottleneck, death);
    let mut world = World::with_room(&scenario, None, None, Some(ROOM));
    world.meter = Some(Default::default());
    world.run_until(KILLED_AT - MS);
    let inherited: u64 = world.coordinators[..2].iter().flat_map(|it| &it.core).map(|core| core.stats().traces).sum();
    world.run_until(END);
    let is_late = |trace: &&Trace| {
        world.oracle.revisions.get(&trace.id).is_none_or(|it| it[0].committed > trace.flagged + 10 * SECOND)
    };
    let due = world.truth.traces.iter().filter(|it| (KILLED_AT - 5 * SECOND..END - 10 * SECOND).contains(&it.flagged));
    let (count, late) = (due.clone().count(), Vec::from_iter(due.filter(is_late)));
    assert!(100 * (count - late.len()) >= least_percent_in_time * count, "{} of {count} are late", late.len());
    assert_eq!(
        late.iter().filter(|trace| trace.triggers[0].class == Class::Error).count(),
        0,
        "late errors with seed {seed}"
    );
    let stats = world.coordinators.iter().flat_map(|it| &it.core).map(|core| core.stats());
    let offers: u64 = stats.clone().map(|stats| stats.offers).sum();
    let triggers: usize = world.truth.traces.iter().map(|trace| trace.triggers.len()).sum();
    assert!(offers as usize <= triggers * 6 / 5, "{offers} offers for {triggers} triggers");
    let named = world.meter.as_ref().unwrap().fingerprints as f64 / scenario.hosts as f64 - inherited as f64;
    let traces = world.truth.traces.len() as f64;
    (named / traces - 1.0, stats.map(|stats| stats.held).sum::<u64>() as f64 / traces)
}

/// Here and in the next test, each can store about 40 traces a second.
#[test]
fn survivors_that_are_short_of_cpu_store_nearly_all_in_time() {
    check_survivors((1, None), FaultKind::SlowCoordinatorCpu { per_message: 2 * MS }, FaultKind::KillCoordinator, 85);
}

#[test]
fn survivors_with_narrow_links_store_every_error_in_time() {
    let narrow = FaultKind::SlowCoordinatorLink { bytes_per_s: 1_000_000 };
    each_seed(8, |seed| _ = check_survivors((seed, None), narrow, FaultKind::KillCoordinator, 80));
}

#[test]
fn survivors_with_a_third_to_spare_take_over_from_a_loss_of_power_in_time_and_name_no_trace_twice() {
    let roomy = FaultKind::SlowCoordinatorLink { bytes_per_s: 1_700_000 };
    for class in [Some(Class::Slow), None] {
        let (twice, _) = check_survivors((1, class), roomy, FaultKind::LoseCoordinator, 100);
        assert!(twice < 0.015, "{twice} for {class:?}");
    }
}

/// In these seeds the heirs' walks slow down just as the oldest inherited traces fall due.
#[test]
fn an_heir_with_a_short_queue_gives_up_on_no_inherited_trace() {
    let roomy = FaultKind::SlowCoordinatorLink { bytes_per_s: 1_700_000 };
    for seed in [5, 9] {
        check_survivors((seed, Some(Class::Slow)), roomy, FaultKind::LoseCoordinator, 100);
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: fresh traces")]
fn known_issue_a_loss_of_power_in_a_storm_needs_hardly_any_holds() {
    let roomy = FaultKind::SlowCoordinatorLink { bytes_per_s: 1_700_000 };
    let most_held = std::sync::Mutex::new(0.0f64);
    each_seed(6, |seed| {
        for class in [Some(Class::Slow), None] {
            let (_, held) = check_survivors((seed, class), roomy, FaultKind::LoseCoordinator, 100);
            let mut most = most_held.lock().unwrap();
            *most = most.max(held);
        }
    });
    let held = most_held.into_inner().unwrap();
    assert!(held < 0.015, "KNOWN ISSUE: fresh traces wait behind inherited ones, and {held} are held");
}

#[test]
fn survivors_with_room_have_a_dead_coordinators_slow_traces_within_two_seconds() {
    let wide = FaultKind::SlowCoordinatorLink { bytes_per_s: 5_000_000 };
    let scenario = failover((1, Some(Class::Slow)), wide, FaultKind::KillCoordinator);
    let mut world = World::with_room(&scenario, None, None, Some(ROOM));
    let [before, after] = [KILLED_AT - MS, KILLED_AT + 2 * SECOND].map(|time| {
        world.run_until(time);
        world.coordinators.iter().flat_map(|it| &it.core).map(|core| core.stats().settling).sum::<u64>()
    });
    assert!(after * 100 >= before * 92, "{after} traces are pulled, and {before} were");
}
