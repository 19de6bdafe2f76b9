//! What a coordinator stores when it is offered too much. Each message costs it the same simulated time.

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::scenario::{Fault, FaultKind, START, Scenario};
use crate::workload::{Hop, Workload};
use crate::world::World;

const SECONDS: usize = 8;

/// The traces a second that are stored in the second half of the load.
fn stored_per_s(offered_per_s: usize) -> usize {
    let period = SECONDS as Time * SECOND;
    let kind = FaultKind::SlowCoordinatorCpu { per_message: MS / 4 };
    let scenario = Scenario {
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
        workload: Workload {
            requests: offered_per_s * SECONDS,
            period,
            services: 12,
            visits: (12, 12),
            work: 20 * MS,
            spans_per_visit: (3, 4),
            span_noise: 450,
            hops: vec![Hop::Direct],
            flagged: 1.0,
            ..Workload::default()
        },
        faults: vec![Fault { at: START, lasts: NEVER, kind, host: 0, coordinator: 0 }],
    };
    let mut world = World::new(&scenario, None, None);
    let [half, all] = [period / 2, period].map(|time| {
        world.run_until(START + time);
        world.oracle.revisions.len()
    });
    (all - half) / (SECONDS / 2)
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a long overload")]
fn known_issue_a_coordinator_that_is_offered_three_times_too_much_still_stores_nine_tenths_of_its_rate() {
    let (usual, overloaded) = (stored_per_s(340), stored_per_s(1020));
    assert!(usual >= 280, "it cannot store the usual load: {usual}");
    assert!(overloaded * 10 >= usual * 9, "KNOWN ISSUE: a long overload lowers {usual} traces/s to {overloaded}");
}
