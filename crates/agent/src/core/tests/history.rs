//! How far back a host's records go.

use super::*;

/// Whether a span is still there after one horizon in which the host records this many bytes a second.
fn outlives_the_horizon(bytes_per_s: usize) -> bool {
    let mut rig = Rig::new(2 << 20);
    rig.record(&[span(1, 0, 468)]);
    for _ in 0..HORIZON_MS / 1_000 {
        rig.fill(bytes_per_s);
        rig.wait(1_000);
    }
    rig.pull(0, 1) == (span(1, 0, 468), false)
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a hot host")]
fn known_issue_a_host_with_ten_times_the_usual_traffic_keeps_a_minute_of_history() {
    assert!(outlives_the_horizon(40_000));
    assert!(outlives_the_horizon(400_000), "KNOWN ISSUE: a hot host keeps far less than a minute");
}
