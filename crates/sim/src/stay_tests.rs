//! Hosts that serve before the store knows them. The oracle judges only the roster's hosts, so these tests judge the newcomer.

use rayon::prelude::*;

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::overload_tests::storm;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::workload::{Hop, Workload};
use crate::world::World;

const HOSTS: usize = 6;
const NEWCOMER: usize = HOSTS - 1;
const JOINS_AT: Time = 15 * SECOND;

fn fault(kind: FaultKind, (at_s, until_s): (Time, Time), host: usize, coordinator: usize) -> Fault {
    let lasts = if until_s == NEVER { NEVER } else { (until_s - at_s) * SECOND };
    Fault { at: at_s * SECOND, lasts, kind, host, coordinator }
}

/// Nothing names the receiver of a mirrored call or of a second delivery, so only its host's answer can show such a visit.
fn scenario(seed: u64, faults: &[Fault]) -> Scenario {
    let usual = storm(0, FaultKind::JoinLate);
    let hops = vec![Hop::Mirrored, Hop::RedeliveredLate];
    let workload = Workload { requests: 60, period: 30 * SECOND, services: 2, visits: (2, 2), hops, ..usual.workload };
    let joins = Fault { lasts: JOINS_AT, ..fault(FaultKind::JoinLate, (0, 0), NEWCOMER, 0) };
    let (export_wait, faults) = (seed % 2 == 1, [&[joins], faults].concat());
    Scenario { seed, hosts: HOSTS, coordinators: 2, skew: 300 * SECOND, export_wait, workload, faults, ..usual }
}

/// Plays each seed, and checks that every trace's last revision has each of the newcomer's visits or names that host. If the newcomer
/// is up at the end, no trace may wait for it.
fn the_newcomer_is_accounted_for(faults: &[Fault]) {
    (0..4).into_par_iter().for_each(|seed| {
        let scenario = scenario(seed, faults);
        let mut world = World::new(&scenario, None, None);
        world.run_until(200 * SECOND);
        let (is_up, mut judged) = (world.hosts[NEWCOMER].agent.is_some(), 0);
        for trace in &world.truth.traces {
            let Some(last) = world.oracle.revisions.get(&trace.id).and_then(|all| all.last()) else { continue };
            let story = format!("seed {seed}, trace {}: {:?}", trace.id, last.gaps);
            for visit in trace.visits_on(NEWCOMER) {
                if (JOINS_AT + 100 * MS..last.watched_until - SECOND).contains(&visit.begun) {
                    let is_stored = visit.spans.iter().all(|span| last.spans.contains(span));
                    assert!(is_stored || (!is_up && last.gaps_on(NEWCOMER).next().is_some()), "{story}");
                    judged += 1;
                }
            }
            assert!(!is_up || !last.gaps_on(NEWCOMER).any(|gap| gap.awaits_host()), "{story}");
        }
        assert!(judged > 0, "seed {seed} gave the newcomer no work");
        let shown = world.oracle.violations.iter().map(ToString::to_string);
        assert_eq!(Vec::from_iter(shown), [""; 0], "seed {seed}");
    });
}

/// The second outage discards what the dead coordinators had sent.
fn outage_with_a_restart() -> Vec<Fault> {
    let restart = |coordinator| fault(FaultKind::KillCoordinator, (40, 45), 0, coordinator);
    let outages = [(10, 42), (41, 60)].map(|time| fault(FaultKind::StopStore, time, 0, 0));
    [outages, [0, 1].map(restart)].concat()
}

fn dies() -> Fault {
    fault(FaultKind::LoseHost, (30, NEVER), NEWCOMER, 0)
}

fn cut() -> Fault {
    fault(FaultKind::CutOffZone, (10, 130), NEWCOMER - 1, 1)
}

#[test]
fn a_host_joins_and_dies_while_the_store_is_down() {
    the_newcomer_is_accounted_for(&[outage_with_a_restart(), vec![dies()]].concat());
}

#[test]
fn a_host_joins_and_leaves_while_the_store_is_down() {
    let leaves = fault(FaultKind::Leave, (25, NEVER), NEWCOMER, 0);
    the_newcomer_is_accounted_for(&[outage_with_a_restart(), vec![leaves]].concat());
}

#[test]
fn a_host_joins_and_dies_while_the_store_is_down_and_every_agent_restarts() {
    let restarts = (0..NEWCOMER).map(|host| fault(FaultKind::KillAgent, (41, 43), host, 0));
    the_newcomer_is_accounted_for(&[outage_with_a_restart(), vec![dies()], restarts.collect()].concat());
}

#[test]
fn a_host_joins_in_a_zone_that_is_cut_off() {
    the_newcomer_is_accounted_for(&[cut()]);
}

#[test]
fn a_host_joins_and_dies_in_a_zone_that_is_cut_off() {
    the_newcomer_is_accounted_for(&[cut(), dies()]);
}

#[test]
fn a_host_joins_and_dies_in_a_zone_that_is_cut_off_and_everything_restarts() {
    let restarts = [0, 1].map(|coordinator| fault(FaultKind::KillCoordinator, (120, 125), 0, coordinator));
    let keeper = fault(FaultKind::KillAgent, (121, 123), NEWCOMER - 1, 0);
    the_newcomer_is_accounted_for(&[&restarts[..], &[cut(), dies(), keeper]].concat());
}
