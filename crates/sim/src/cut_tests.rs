//! Late work beside a fault that never heals, in a fleet whose hosts come and go. The usual seeds are judged only after every
//! such fault has ended, by when its node has made up for it.

use backtrail_model::Class;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::agenda::{NEVER, SECOND, Time};
use crate::scenario::{Fault, FaultKind, START};
use crate::workload::Hop;
use crate::{Check, Scenario, run};

const SEEDS: [u64; 7] = [0, 1, 2, 3, 4, 5, 23];

/// Messages come again for a minute. Early in that minute the fault begins, and hosts then join, leave and reboot.
fn scenario(seed: u64, kind: FaultKind, lasts: Time) -> Scenario {
    let (mut scenario, rng) = (Scenario::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
    (scenario.hosts, scenario.coordinators, scenario.all_calls_direct) = (8, rng.random_range(2..=3), false);
    (scenario.pool_bytes, scenario.overloaded) = (64 << 20, false);
    let workload = &mut scenario.workload;
    (workload.requests, workload.period, workload.visits, workload.flagged) = (60, 20 * SECOND, (2, 3), 1.0);
    (workload.hops, workload.busy_hosts) = (vec![Hop::RedeliveredLate], 0);
    let mut after = |time: Time, seconds: Time| time + rng.random_range(0..seconds * SECOND);
    let fault = |kind, at, lasts, host| Fault { at, lasts, kind, host, coordinator: 0 };
    let at = after(START + 5 * SECOND, 20);
    scenario.faults = vec![fault(kind, at, lasts, 0), fault(FaultKind::LoseHost, after(at, 90), SECOND, 5)];
    for host in [6, 7] {
        let joins_at = after(at, 10);
        scenario.faults.push(fault(FaultKind::JoinLate, 0, joins_at, host));
        scenario.faults.push(fault(FaultKind::Leave, after(joins_at, 50), NEVER, host));
    }
    if seed.is_multiple_of(3) {
        scenario.faults.push(Fault { coordinator: 1, ..fault(FaultKind::DrainCoordinator, after(at, 30), SECOND, 0) });
    }
    scenario
}

fn loses_nothing_unseen(kind: FaultKind, lasts: Time) {
    let failure = |seed| {
        let violations = run(&scenario(seed, kind, lasts), None, None).violations;
        let checks = [Check::FalseComplete, Check::HostNotNamed, Check::LateWorkLost, Check::Panic];
        let found = violations.iter().find(|found| checks.contains(&found.check))?;
        // This prints the trace's story.
        run(&scenario(seed, kind, lasts), None, found.trace);
        Some(format!("seed {seed}: {found}"))
    };
    let failures: Vec<String> = SEEDS.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn no_late_work_is_lost_beside_a_coordinator_that_hears_no_host() {
    loses_nothing_unseen(FaultKind::DeafenCoordinator, NEVER);
}

#[test]
fn no_late_work_is_lost_beside_a_coordinator_that_no_host_hears() {
    loses_nothing_unseen(FaultKind::MuteCoordinator, NEVER);
}

#[test]
fn no_late_work_is_lost_beside_a_coordinator_that_is_cut_from_the_store() {
    loses_nothing_unseen(FaultKind::CutOffStore, NEVER);
}

#[test]
fn no_late_work_is_lost_unseen_while_the_store_is_full() {
    loses_nothing_unseen(FaultKind::FillStore(Class::Manual), 120 * SECOND);
}

#[test]
fn a_coordinator_that_is_cut_from_the_store_keeps_no_pin_for_good() {
    let violations = run(&scenario(1, FaultKind::CutOffStore, NEVER), None, None).violations;
    assert_eq!(violations.iter().find(|found| found.check == Check::NeverEnds && found.detail.contains("pin")), None);
}
