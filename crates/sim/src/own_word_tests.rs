//! Histories in which a coordinator could take something else for a host's "no".

use backtrail_model::Gap;
use rayon::prelude::*;

use crate::agenda::{MS, SECOND, Time};
use crate::overload_tests::storm;
use crate::scenario::{Fault, FaultKind, START, Scenario};
use crate::workload::{Hop, Workload};
use crate::world::World;
use crate::{Check, host_name, run};

fn usual() -> Scenario {
    let usual = storm(0, FaultKind::CutOffHost);
    let workload = Workload { services: 2, visits: (2, 2), hops: vec![Hop::Mirrored], span_noise: 8, ..usual.workload };
    Scenario { hosts: 6, workload, ..usual }
}

fn fault(kind: FaultKind, host: usize, at: Time, lasts: Time) -> Fault {
    Fault { at, lasts, kind, host, coordinator: 0 }
}

fn every_verdict_is_true(seeds: u64, scenario: Scenario) {
    let checks = [Check::FalseComplete, Check::HostNotNamed, Check::LateWorkLost, Check::StaleGap, Check::Panic];
    let failure = |seed| {
        let outcome = run(&Scenario { seed, ..scenario.clone() }, None, None);
        assert!(outcome.revisions > outcome.complete, "the fault left no gap in seed {seed}");
        let found = outcome.violations.iter().find(|found| checks.contains(&found.check))?;
        Some(format!("seed {seed}: {found}"))
    };
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The oracle does not read a gap that stands for over 64 hosts, so this test does.
#[test]
fn eighty_hosts_are_silent_for_over_five_minutes() {
    let workload =
        Workload { requests: 200, period: 400 * SECOND, visits: (8, 8), hops: vec![Hop::Direct], ..usual().workload };
    let faults = (20..100).map(|host| fault(FaultKind::CutOffHost, host, START, 410 * SECOND)).collect();
    let scenario = Scenario { hosts: 100, workload, faults, ..usual() };
    let mut world = World::new(&scenario, None, None);
    world.run_until(500 * SECOND);
    for trace in &world.truth.traces {
        let revisions = &world.oracle.revisions[&trace.id];
        for (revision, visit) in revisions.iter().flat_map(|it| trace.visits.iter().map(move |visit| (it, visit))) {
            let name = host_name(visit.host);
            let names_it =
                |gap: &Gap| gap.host.as_deref() == Some(&name) || gap.detail.split([' ', ',']).any(|it| it == name);
            let is_stored = visit.spans.iter().all(|span| revision.spans.contains(span));
            assert!(
                is_stored || visit.begun >= revision.as_of || revision.gaps.iter().any(names_it),
                "{name} in {}",
                trace.id
            );
        }
        let last = revisions.last().unwrap();
        assert!(!last.gaps.iter().any(Gap::awaits_host), "{}: {:?}", trace.id, last.gaps);
    }
}

#[test]
fn a_host_is_paused_while_more_rounds_are_called_than_its_link_is_sent() {
    let workload = Workload { requests: 2000, period: 8 * SECOND, ..usual().workload };
    let faults = vec![fault(FaultKind::PauseAgent, 5, START + SECOND, 8500 * MS)];
    every_verdict_is_true(2, Scenario { export_wait: true, workload, faults, ..usual() });
}

/// The host answers about traces that it has evicted, and is then cut off for long enough to forget them.
#[test]
fn a_host_claims_what_it_has_evicted_and_then_forgets_it() {
    let workload = Workload { requests: 2000, period: 80 * SECOND, late: 1.0, span_noise: 800, ..usual().workload };
    let faults =
        (0..6).map(|host| fault(FaultKind::CutOffHost, host, (20 + 5 * host as Time) * SECOND, 40 * SECOND)).collect();
    every_verdict_is_true(4, Scenario { pool_bytes: 128 << 10, link_delay: 100 * MS, workload, faults, ..usual() });
}
