//! Bugs that are still open. Each test fails for its bug's reason, and is expected to.

use backtrail_model::{Class, RefusalReason};
use backtrail_wire::link::Outcome;

use crate::rig::{Rig, Via};

#[test]
#[should_panic(expected = "KNOWN ISSUE: a new stock SDK")]
fn known_issue_the_first_request_through_a_new_stock_sdk_is_complete_without_it() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Stock);
    rig.end(&[entry], 0);
    rig.collect(0, 5000);
    rig.describe(1, |info| info.uncounted = true);
    rig.loose_span(1, entry, 10);
    assert!(rig.revise(1, 7100).starts_with("2 spans"));
    assert_ne!(rig.verdicts()[0], "1 spans", "KNOWN ISSUE: a new stock SDK is in no gap before its first export");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: not_found")]
fn known_issue_a_trace_whose_only_host_is_silent_for_a_minute_is_called_not_found() {
    let mut rig = Rig::new(4);
    rig.visit(1, 0, "");
    rig.kill(1);
    rig.fire(0, Class::Manual);
    rig.run(65_000);
    let not_found = Outcome::Refused { class: Class::Manual, reason: RefusalReason::NotFound };
    assert!(
        !rig.hosts[0].released.contains(&not_found),
        "KNOWN ISSUE: not_found, though a silent host holds the trace"
    );
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a late seal")]
fn known_issue_a_seal_is_late_when_most_hosts_hang() {
    let mut rig = Rig::new(5);
    rig.visit(0, 0, "");
    rig.hosts[1..].iter_mut().for_each(|host| host.is_paused = true);
    assert!(
        !rig.collect(0, 10_000).is_empty(),
        "KNOWN ISSUE: a late seal, since the silence seems to be the coordinator's own"
    );
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a pool lost during the watch")]
fn known_issue_late_work_that_is_lost_with_its_pool_leaves_the_trace_complete() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    assert_eq!(rig.collect(0, 10_000), ["2 spans"]);
    rig.visit(3, entry, &trail);
    rig.lose_pool(3);
    rig.run(70_000);
    assert!(rig.verdicts().len() > 1, "KNOWN ISSUE: a pool lost during the watch brings no revision with a gap");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a loss from before")]
fn known_issue_a_loss_just_before_a_request_can_cast_doubt_on_it() {
    let mut rig = Rig::new(4);
    rig.lose_pool(3);
    (rig.hosts[3].delay_ms, rig.hosts[3].pong_age_ms) = (900, 900);
    rig.run(300);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 2000), ["2 spans"], "KNOWN ISSUE: a loss from before the request is dated into it");
}
