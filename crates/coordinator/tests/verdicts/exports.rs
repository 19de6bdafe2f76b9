//! A stock SDK is unknown to its host until its first export, so a trace that it may have had a part in waits for that.

use std::time::Duration;

use backtrail_coordinator::Settings;
use backtrail_model::Class;

use crate::rig::{Rig, Via};

/// An unmarked span that no host has.
const OUTSIDE: u64 = 70;

#[test]
fn a_request_with_an_outside_parent_waits_for_the_first_export_of_a_new_stock_sdk() {
    for (has_sdk, verdict) in [(true, "2 spans, host-1 unverified"), (false, "1 spans")] {
        let mut rig = Rig::new(4);
        rig.visit(0, OUTSIDE, "");
        rig.collect(0, 5200);
        if has_sdk {
            rig.describe(1, |info| info.uncounted = true);
            rig.loose_span(1, 0, 10);
        }
        rig.run(1800);
        assert_eq!(rig.verdicts(), [verdict]);
    }
}

#[test]
fn a_request_that_ends_too_late_for_the_wait_is_unverified_until_it_has_passed() {
    for parent in [0, OUTSIDE] {
        let mut rig = Rig::new(4);
        let entry = rig.begin(0, parent, "");
        rig.collect(0, 3000);
        if parent == 0 {
            rig.send_call(entry, 1, Via::Outside);
        }
        rig.end(&[entry], 0);
        rig.run(4000);
        assert_eq!(rig.verdicts(), ["1 spans, ? unverified"]);
        rig.run(60_000);
        assert_eq!(rig.verdicts()[1..], ["1 spans"]);
    }
}

#[test]
fn a_database_call_from_before_the_trigger_costs_no_doubt_though_the_request_runs_on() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Outside);
    rig.collect(0, 3000);
    rig.end(&[entry], 0);
    rig.run(4000);
    assert_eq!(rig.verdicts(), ["1 spans"]);
}

#[test]
fn a_revision_that_follows_a_partial_one_still_waits_for_a_first_export() {
    for parent in [0, OUTSIDE] {
        let mut rig = Rig::new(4);
        let entry = rig.begin(0, parent, "");
        rig.collect(0, 5500);
        if parent == 0 {
            rig.send_call(entry, 1, Via::Outside);
        }
        rig.run(600);
        rig.end(&[entry], 0);
        assert_eq!(rig.revise(0, 4000), "1 spans, host-0 running");
        rig.run(3000);
        assert_eq!(rig.verdicts()[1..], ["1 spans"]);
    }
}

#[test]
fn late_work_does_not_wait_for_a_first_export_again() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, OUTSIDE, "");
    rig.send_call(entry, 1, Via::Outside);
    let trail = rig.send_call(entry, 2, Via::Queue);
    rig.end(&[entry], 0);
    rig.visit(2, entry, &trail);
    assert_eq!(rig.collect(0, 6000), ["2 spans"]);
    rig.visit(3, entry, &trail);
    assert_eq!(rig.revise(3, 200), "3 spans");
}

#[test]
fn an_export_delay_that_is_longer_than_a_seal_can_wait_is_kept_by_a_later_revision() {
    let mut rig = Rig::new(4);
    rig.replace_coordinator_with(Settings { export_delay: Duration::from_secs(30), ..Settings::default() });
    rig.visit(0, OUTSIDE, "");
    assert_eq!(rig.collect(0, 7000), ["1 spans, ? unverified"]);
    rig.fire(0, Class::Manual);
    rig.run(17_000);
    assert_eq!(rig.verdicts().pop().unwrap(), "1 spans, ? unverified");
    rig.run(30_000);
    assert_eq!(rig.verdicts().pop().unwrap(), "1 spans");
}

#[test]
fn an_old_database_call_on_a_host_that_has_been_away_costs_no_wait_and_no_doubt() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let callee = rig.call(entry, 1, Via::Direct);
    rig.send_call(callee, 2, Via::Outside);
    rig.end(&[callee, entry], 0);
    rig.kill(1);
    assert_eq!(rig.collect(0, 40_000), ["1 spans, host-1 unreachable"]);
    rig.start(1);
    rig.run(1000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_mirrors_visit_does_not_stand_for_the_stock_sdk_that_replied() {
    let mut rig = Rig::new(4);
    let (entry, _) = rig.pair(Via::Outside);
    rig.collect(0, 4000);
    rig.describe(2, |info| info.uncounted = true);
    rig.loose_span(2, entry, 10);
    rig.run(3000);
    assert_eq!(rig.verdicts(), ["3 spans, host-2 unverified"]);
}

#[test]
fn a_retry_from_a_new_stock_sdk_is_waited_for_though_its_callees_host_has_a_stored_part() {
    let mut rig = Rig::new(4);
    rig.visit(0, OUTSIDE, "");
    assert_eq!(rig.collect(0, 9000), ["1 spans"]);
    rig.visit(0, OUTSIDE + 1, "");
    rig.revise(0, 4500);
    rig.describe(1, |info| info.uncounted = true);
    rig.loose_span(1, OUTSIDE, 10);
    rig.run(2500);
    assert_eq!(rig.verdicts()[1..], ["3 spans, host-1 unverified"]);
}

#[test]
fn a_partial_trace_that_had_no_room_to_wait_says_so_too() {
    let mut rig = Rig::new(4);
    rig.hosts[0].is_short_of_pins = true;
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Outside);
    rig.end(&[entry], 1);
    rig.hosts[0].has_evicted = true;
    assert_eq!(rig.collect(0, 2000), ["1 spans, ? unverified, host-0 evicted"]);
    rig.run(20_000);
    assert_eq!(rig.verdicts()[1..], ["1 spans, host-0 evicted"]);
}
