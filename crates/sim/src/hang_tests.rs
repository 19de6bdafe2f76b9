//! A visit that hangs for longer than an heir reads back.

use backtrail_model::GapReason;

use crate::agenda::SECOND;
use crate::overload_tests::storm;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::workload::Workload;
use crate::world::World;

#[test]
fn a_hung_visit_stops_running_with_its_pool_though_the_coordinators_restarted_long_after_its_last_revision() {
    let usual = storm(1, FaultKind::KillCoordinator);
    let workload = Workload {
        requests: 1,
        services: 1,
        visits: (1, 1),
        endless: 1.0,
        automatic: true,
        open_limit: SECOND,
        ..usual.workload.clone()
    };
    let fault = |at, kind| Fault { at: at * SECOND, lasts: SECOND, kind, host: 0, coordinator: 0 };
    let faults = vec![fault(450, FaultKind::KillCoordinator), fault(465, FaultKind::LoseHost)];
    let scenario = Scenario { hosts: 1, workload, faults, ..usual };
    let mut world = World::new(&scenario, None, None);
    let mut reasons_at = |seconds| {
        world.run_until(seconds * SECOND);
        let last = world.oracle.revisions.values().flat_map(|revisions| revisions.last());
        Vec::from_iter(last.flat_map(|revision| &revision.gaps).map(|gap| gap.reason))
    };
    assert_eq!(reasons_at(464), [GapReason::Running]);
    assert_eq!(reasons_at(500), [GapReason::Crashed]);
}
