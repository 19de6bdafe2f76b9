//! Three coordinators in a storm, whose seals fill half of their links. See journal/stalls-are-no-shortage.md.

use backtrail_coordinator::Stats;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::overload_tests::{each_seed, storm};
use crate::scenario::{Fault, FaultKind, START, Scenario};
use crate::truth::Trace;
use crate::workload::Workload;
use crate::world::World;

const OFFERED_PER_S: u64 = 600;
/// What each coordinator can store.
const CAPACITY: u64 = 400;
/// The first seals have been committed by then.
const PRESSED_AT: Time = START + 8 * SECOND;
const PRESSED_FOR: Time = 15 * SECOND;

fn fault(at: Time, lasts: Time, kind: FaultKind, node: usize) -> Fault {
    Fault { at, lasts, kind, host: node, coordinator: node }
}

fn cap(at: Time, coordinator: usize, seals_per_s: u64) -> Fault {
    fault(at, NEVER, FaultKind::CapCoordinator { seals_per_s }, coordinator)
}

fn on_all(at: Time, lasts: Time, kind: FaultKind) -> impl Iterator<Item = Fault> {
    (0..3).map(move |coordinator| fault(at, lasts, kind, coordinator))
}

fn pressed(seed: u64, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let (storm, period) = (storm(0, FaultKind::PauseAgent), PRESSED_AT + PRESSED_FOR - START);
    let requests = (OFFERED_PER_S * period / SECOND) as usize;
    let (visits, spans_per_visit) = ((2, 4), (1, 1));
    Scenario {
        seed,
        pool_bytes: 16 << 20,
        coordinators: 3,
        export_wait: true,
        export_delay: 6 * SECOND,
        workload: Workload { requests, period, visits, spans_per_visit, span_noise: 0, ..storm.workload.clone() },
        faults: (0..3).map(|coordinator| cap(0, coordinator, CAPACITY)).chain(faults).collect(),
        ..storm
    }
}

/// Each share is of all the traces.
#[derive(Debug)]
struct Seen {
    /// Those that were refused, or not whole in 10 s.
    missed: f64,
    refused: u64,
    /// Those that a second coordinator was offered, and seals that were sent in vain.
    moved: f64,
    conflicts: f64,
    /// The longest queues of traces and of seals.
    most_waiting: u64,
    /// Each coordinator's seals.
    sealed: [f64; 3],
}

fn watch(scenario: &Scenario) -> Seen {
    let mut world = World::new(scenario, None, None);
    let stats = |world: &World<'_>| -> [Stats; 3] {
        std::array::from_fn(|place| world.coordinators[place].core.as_ref().map(|it| it.stats()).unwrap_or_default())
    };
    let mut most_waiting = 0;
    for time in (START..START + scenario.workload.period + 12 * SECOND).step_by(100 * MS as usize) {
        world.run_until(time);
        most_waiting = stats(&world).iter().map(|it| it.backlog + it.waiting_seals).fold(most_waiting, u64::max);
    }
    assert_eq!(world.oracle.violations, []);
    let is_missed = |trace: &&Trace| {
        let spans: usize = trace.visits.iter().map(|visit| visit.spans.len()).sum();
        let mut revisions = world.oracle.revisions.get(&trace.id).into_iter().flatten();
        !revisions.any(|it| it.spans.len() == spans && it.committed <= trace.flagged + 10 * SECOND)
    };
    let ledgers = world.hosts.iter().flat_map(|host| &host.agent).flat_map(|agent| agent.status().ledger);
    let (traces, stats) = (world.truth.traces.len() as f64, stats(&world));
    let share = |of: fn(&Stats) -> u64| stats.iter().map(of).sum::<u64>() as f64 / traces;
    Seen {
        missed: world.truth.traces.iter().filter(is_missed).count() as f64 / traces,
        refused: ledgers.flat_map(|counts| counts.refused).sum(),
        moved: share(|it| it.offers) - 1.0,
        conflicts: share(|it| it.conflicts),
        most_waiting,
        sealed: stats.map(|it| it.revisions() as f64 / traces),
    }
}

/// As the lab's: 30% of the time, in stalls of 50 ms to 2 s.
fn stalls(rng: &mut SmallRng) -> Vec<(Time, Time)> {
    let (mut stalls, mut at) = (Vec::new(), PRESSED_AT + rng.random_range(0..2 * SECOND));
    while at < PRESSED_AT + PRESSED_FOR {
        let lasts = (50.0 * 40_f64.powf(rng.random())) as Time * MS;
        stalls.push((at, lasts));
        at += lasts + 50 * MS + rng.random_range(0..lasts * 14 / 3);
    }
    stalls
}

#[test]
fn stalls_of_hosts_coordinators_and_the_store_refuse_nothing_and_leave_99_in_100_in_time() {
    each_seed(3, |seed| {
        let (rng, mut faults) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        for group in 0..6 {
            let both = |(at, lasts)| [group, group + 6].map(|host| fault(at, lasts, FaultKind::PauseAgent, host));
            faults.extend(stalls(rng).into_iter().flat_map(both));
        }
        for node in 0..3 {
            faults
                .extend(stalls(rng).into_iter().map(|(at, lasts)| fault(at, lasts, FaultKind::PauseCoordinator, node)));
        }
        faults.extend(stalls(rng).into_iter().flat_map(|(at, lasts)| on_all(at, lasts, FaultKind::CutOffStore)));
        let seen = watch(&pressed(seed, faults));
        assert!(seen.missed <= 0.01 && seen.refused == 0 && seen.conflicts < 0.03, "seed {seed}: {seen:?}");
    });
}

#[test]
fn stalled_hosts_a_store_that_stalls_and_harmless_delays_hold_nothing_back() {
    let every_third_second = || (PRESSED_AT..PRESSED_AT + PRESSED_FOR).step_by(3 * SECOND as usize);
    let hosts = every_third_second().flat_map(|at| on_all(at, 1_500 * MS, FaultKind::PauseAgent));
    let store = every_third_second().flat_map(|at| on_all(at, SECOND, FaultKind::CutOffStore));
    let slow_store = fault(PRESSED_AT, NEVER, FaultKind::SlowStore { delay: 1_500 * MS }, 0);
    let far = Scenario { link_delay: 100 * MS, ..pressed(1, []) };
    let cases = [pressed(1, hosts), pressed(1, store), pressed(1, [slow_store]), far];
    each_seed(cases.len() as u64, |case| {
        let seen = watch(&cases[case as usize - 1]);
        assert!(seen.missed == 0.0 && seen.refused == 0, "case {case}: {seen:?}");
        assert!(seen.moved < 0.001 && seen.most_waiting < 10, "case {case}: {seen:?}");
    });
}

/// New triggers must be pinned meanwhile, so those of its first second go to a peer too.
#[test]
fn a_coordinator_that_stumbles_for_two_seconds_has_hardly_a_trace_sealed_twice() {
    each_seed(2, |case| {
        let kind = [FaultKind::PauseCoordinator, FaultKind::CutOffStore][case as usize - 1];
        let seen = watch(&pressed(1, [fault(PRESSED_AT, 2 * SECOND, kind, 0)]));
        assert!(seen.missed == 0.0 && seen.refused == 0 && seen.conflicts < 0.003, "{kind:?}: {seen:?}");
        assert!(seen.sealed[0] > 0.28, "{kind:?}: {seen:?}");
    });
}

#[test]
fn a_short_outage_of_the_store_refuses_nothing() {
    let seen = watch(&pressed(1, [fault(PRESSED_AT, 6 * SECOND, FaultKind::StopStore, 0)]));
    assert_eq!(seen.refused, 0, "{seen:?}");
}

/// Each is offered 200 a second.
#[test]
fn unequal_coordinators_are_all_in_time_and_each_stays_busy() {
    let cases = [[CAPACITY / 4, CAPACITY], [170, CAPACITY], [150, 150]];
    each_seed(cases.len() as u64, |case| {
        let caps = cases[case as usize - 1];
        let seen = watch(&pressed(1, [cap(PRESSED_AT, 0, caps[0]), cap(PRESSED_AT, 1, caps[1])]));
        assert!(seen.missed == 0.0 && seen.refused == 0, "{caps:?}: {seen:?}");
        assert!(seen.sealed[0] > 0.6 * caps[0] as f64 / OFFERED_PER_S as f64, "{caps:?}: {seen:?}");
    });
}
