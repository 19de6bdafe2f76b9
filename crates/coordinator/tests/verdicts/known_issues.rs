//! Bugs that are still open. Each test fails for its bug's reason, and is expected to.

use crate::rig::{Rig, Via};

#[test]
#[should_panic(expected = "KNOWN ISSUE: a loss from before")]
fn known_issue_a_loss_just_before_a_request_can_cast_doubt_on_it() {
    let mut rig = Rig::new(4);
    rig.lose_pool(3);
    (rig.hosts[3].delay_ms, rig.hosts[3].pong_age_ms) = (900, 900);
    rig.run(1000);
    rig.hosts[3].lost_ms = Some(rig.now_ms);
    rig.run(300);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 2000), ["2 spans"], "KNOWN ISSUE: a loss from before the request is dated into it");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a bystander")]
fn known_issue_an_error_trigger_from_a_host_that_had_no_part_is_no_gap() {
    let mut rig = Rig::new(4);
    rig.hosts[2].forgot_ms = Some(rig.now_ms);
    rig.run(120_000);
    rig.pair(Via::Direct);
    let verdicts = rig.collect(2, 7100);
    assert!(verdicts != ["2 spans, host-2 unverified"], "KNOWN ISSUE: a bystander is in doubt");
    assert_eq!(verdicts, ["2 spans"]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a goodbye")]
fn known_issue_a_host_that_left_just_before_a_request_casts_no_doubt_on_it() {
    let mut rig = Rig::new(4);
    rig.say_goodbye(3, Vec::new(), Default::default());
    rig.kill(3);
    rig.run(500);
    rig.pair(Via::Direct);
    // The store dates the departure by when it hears of it, and a new coordinator has only that date.
    rig.list_as_departed(3, true);
    rig.replace_coordinator();
    let verdicts = rig.collect(0, 7100);
    assert!(verdicts != ["2 spans, host-3 unverified"], "KNOWN ISSUE: a goodbye is dated after the request");
    assert_eq!(verdicts, ["2 spans"]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a stall at the end")]
fn known_issue_a_request_that_ended_in_time_has_no_gap_for_a_first_export() {
    let mut rig = Rig::on_defaults(8);
    rig.pair(Via::Proxy);
    rig.collect(0, 5300);
    rig.hosts[2].stalled_until_ms = rig.now_ms + 1900;
    rig.run(10_000);
    let verdicts = rig.verdicts();
    assert_eq!(verdicts.last().unwrap(), "2 spans");
    assert_eq!(verdicts[0], "2 spans", "KNOWN ISSUE: a stall at the end of the wait makes the seal give it up");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the wait")]
fn known_issue_a_request_that_ends_five_seconds_after_its_trigger_is_complete_within_ten() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 4800);
    rig.end(&[entry], 0);
    rig.run(5200);
    let on_time = rig.verdicts().pop().unwrap();
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["1 spans, ? unverified", "1 spans"]);
    assert_eq!(on_time, "1 spans", "KNOWN ISSUE: the wait for a first export passes the 10 s");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the deadline")]
fn known_issue_a_roll_call_that_the_deadline_cuts_short_doubts_no_live_host() {
    let mut rig = Rig::without_wait(8);
    let entry = rig.begin(0, 0, "");
    rig.hosts[5].delay_ms = 900;
    rig.collect(0, 6600);
    rig.end(&[entry], 0);
    rig.run(1500);
    assert!(!rig.verdicts()[0].contains("host-5"), "KNOWN ISSUE: the deadline leaves a host under a second to answer");
}

/// The coordinator pauses so many times in the second half of late work's ten seconds, and runs for so long after each.
fn is_late_work_in_time_beside(pauses: u64, running_ms: u64) -> bool {
    let mut rig = Rig::on_defaults(8);
    rig.kill(5);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.collect(0, 7500);
    rig.visit(2, entry, &trail);
    rig.revise(2, 5000);
    for _ in 0..pauses {
        rig.now_ms += 4950 / pauses - running_ms;
        rig.run(running_ms);
    }
    let on_time = rig.verdicts().pop().unwrap();
    rig.run(2000);
    assert_eq!(rig.verdicts().last().unwrap(), "3 spans, host-5 unverified");
    on_time.starts_with("3 spans")
}

#[test]
fn late_work_keeps_its_ten_seconds_though_its_coordinator_pauses_after_each_second() {
    assert!(is_late_work_in_time_beside(3, 950));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: each pause")]
fn known_issue_late_work_keeps_its_ten_seconds_though_its_coordinator_pauses_again_and_again() {
    assert!(is_late_work_in_time_beside(4, 400), "KNOWN ISSUE: each pause gives a dead host more time to answer");
}
