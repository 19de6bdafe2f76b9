//! Hosts that lose their records while every coordinator is down, so that none hears of it.

use backtrail_model::{Gap, HostId};
use rayon::prelude::*;

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::overload_tests::storm;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::truth::Trace;
use crate::workload::{Hop, Workload};
use crate::world::World;
use crate::{UNIX_US, host_name};

const VICTIM: usize = 3;
const LOST_AT: Time = 100 * SECOND;

/// Both coordinators are down from 15 s before the loss until 15 s after it.
fn scenario(seed: u64, workload: impl FnOnce(Workload) -> Workload, faults: &[(Time, Time, FaultKind)]) -> Scenario {
    let usual = storm(0, FaultKind::KillCoordinator);
    let (at, lasts, kind) = (LOST_AT - 15 * SECOND, 30 * SECOND, FaultKind::KillCoordinator);
    let outage = (0..2).map(|coordinator| Fault { at, lasts, kind, host: 0, coordinator });
    let faults = faults.iter().map(|&(at, lasts, kind)| Fault { at, lasts, kind, host: VICTIM, coordinator: 0 });
    let period = 140 * SECOND;
    let workload = workload(Workload { requests: 500, period, services: 2, visits: (2, 2), ..usual.workload });
    Scenario { seed, hosts: VICTIM + 1, coordinators: 2, workload, faults: outage.chain(faults).collect(), ..usual }
}

/// Asserts that the trace's last revision names the victim.
fn assert_named(world: &World<'_>, trace: &Trace, seed: u64) {
    let last = world.oracle.revisions.get(&trace.id).and_then(|all| all.last());
    let gaps = last.map(|last| &last.gaps);
    let names = |gap: &Gap| gap.host.as_deref().unwrap_or(&gap.detail).contains(&host_name(VICTIM));
    assert!(gaps.is_some_and(|gaps| gaps.iter().any(names)), "seed {seed}, trace {}: {gaps:?}", trace.id);
}

#[test]
fn a_dead_entrys_requests_fire_though_it_is_removed_before_a_coordinator_is_back() {
    let judged = (0..4).into_par_iter().map(|seed| {
        let slow = |usual| Workload { flagged: 0.5, long: 0.6, automatic: true, open_limit: 29 * SECOND, ..usual };
        let scenario = scenario(seed, slow, &[(LOST_AT, NEVER, FaultKind::LoseHost)]);
        let mut world = World::new(&scenario, None, None);
        world.hosts.iter_mut().for_each(|host| host.sends_checkpoints = true);
        world.run_until(LOST_AT + 10 * SECOND);
        world.store.fleet.remove_host(HostId::of(&host_name(VICTIM)), (UNIX_US + LOST_AT + 10 * SECOND) / MS);
        world.run_until(200 * SECOND);
        let is_stranded = |trace: &&Trace| {
            let Some((entry, callees)) = trace.visits.split_first() else { return false };
            (entry.host, entry.died) == (VICTIM, LOST_AT)
                && trace.triggers.is_empty()
                && callees.iter().any(|visit| visit.host != VICTIM && visit.begun < LOST_AT)
        };
        world.truth.traces.iter().filter(is_stranded).inspect(|trace| assert_named(&world, trace, seed)).count()
    });
    assert!(judged.sum::<usize>() > 0, "no request was stranded");
}

/// No coordinator ever hears of the host's first pool, and nothing names the receiver of a mirrored call.
#[test]
fn a_host_that_loses_its_lineage_file_with_its_first_pool_is_a_gap() {
    (0..4).into_par_iter().for_each(|seed| {
        let faults = [(0, LOST_AT - 10 * SECOND, FaultKind::JoinLate), (LOST_AT, 2 * SECOND, FaultKind::LosePool)];
        let scenario = scenario(seed, |usual| Workload { hops: vec![Hop::Mirrored], ..usual }, &faults);
        let mut world = World::new(&scenario, None, None);
        world.hosts[VICTIM].keeps_lineage_beside_pool = true;
        world.run_until(200 * SECOND);
        let is_harmed = |trace: &&Trace| {
            let fired = trace.triggers.iter().filter_map(|trigger| trigger.origin).any(|(host, _)| host != VICTIM);
            fired && trace.visits_on(VICTIM).any(|visit| (LOST_AT - 9 * SECOND..LOST_AT).contains(&visit.begun))
        };
        let harmed = world.truth.traces.iter().filter(is_harmed);
        assert!(harmed.inspect(|trace| assert_named(&world, trace, seed)).count() > 0, "seed {seed} lost no visit");
    });
}
