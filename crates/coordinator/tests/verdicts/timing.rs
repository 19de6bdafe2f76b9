//! Work and answers that arrive around the seal.

use backtrail_model::Class;
use backtrail_wire::link::OfferReason;

use crate::rig::{Rig, Via};

/// Collects a request until just before the last call, with host 3 dead.
fn collect_to_the_last_call(rig: &mut Rig, entry: u64) {
    let callee = rig.call(entry, 3, Via::Direct);
    rig.end(&[callee], 0);
    rig.hosts[3].is_paused = true;
    rig.collect(0, 1000);
    rig.kill(3);
    rig.start(3);
    rig.kill(3);
    rig.run(4700);
    assert!(rig.revisions.is_empty());
}

#[test]
fn a_dialled_host_is_asked_again_when_a_trail_shows_that_its_visit_has_begun() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Dialled);
    collect_to_the_last_call(&mut rig, entry);
    rig.hosts[1].is_slow_to_send = true;
    let detached = rig.begin(1, entry, &trail);
    rig.call(detached, 0, Via::Timeout);
    rig.run(1400);
    assert_eq!(rig.verdicts(), ["3 spans, host-0 running, host-1 running, host-3 unreachable"]);
}

#[test]
fn a_visit_that_comes_after_the_roll_call_has_its_caller_looked_for() {
    let mut rig = Rig::new(4);
    rig.visit(0, 70, "");
    rig.hosts[3].is_paused = true;
    rig.collect(0, 0);
    rig.run(450);
    let caller = rig.begin(2, 70, "");
    rig.send_call(caller, 0, Via::Timeout);
    rig.visit(0, caller, "");
    rig.end(&[caller], 0);
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["3 spans, host-3 unverified"]);
}

#[test]
fn a_roll_call_that_was_made_without_the_roster_proves_nothing() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Timeout);
    rig.end(&[entry], 1);
    rig.kill(1);
    rig.is_store_down = true;
    rig.replace_coordinator();
    rig.fire_late(0, Class::Error, 10_000);
    rig.run(100);
    rig.is_store_down = false;
    rig.run(7100);
    assert_eq!(rig.verdicts(), ["1 spans, ? unanswered, host-0 evicted, host-1 unverified"]);
}

#[test]
fn a_slow_walk_is_put_to_the_fleet_within_a_second() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let callee = rig.call(entry, 1, Via::Proxy);
    rig.end(&[callee], 0);
    rig.hosts[1].has_more = true;
    rig.collect(0, 600);
    assert_eq!(rig.hosts[2].rolls_heard, 0);
    rig.run(200);
    assert_eq!(rig.hosts[2].rolls_heard, 1);
}

#[test]
fn a_host_that_falls_silent_with_each_roll_call_does_not_start_another_for_ever() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    rig.hosts[1].delay_ms = 400;
    assert_eq!(rig.collect(0, 9000), ["1 spans, host-1 unanswered"]);
}

#[test]
fn a_slow_host_still_completes_a_trace() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Queue);
    rig.hosts[1].delay_ms = 400;
    assert_eq!(rig.collect(0, 9000), ["2 spans"]);
}

#[test]
fn the_oldest_trigger_sets_the_deadline_though_it_arrives_second() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Queue);
    rig.run(5000);
    assert!(rig.collect(1, 1500).is_empty());
    rig.fire_late(0, Class::Error, 6500);
    rig.run(500);
    assert_eq!(rig.verdicts(), ["2 spans, host-0 running, host-1 running"]);
}

#[test]
fn late_work_that_keeps_coming_does_not_hold_back_a_partial_trace() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    rig.fire(0, Class::Error);
    for _ in 0..900 {
        rig.offer(1, OfferReason::Late);
        rig.run(10);
    }
    assert_eq!(rig.verdicts(), ["1 spans, ? unanswered"]);
}

#[test]
fn records_that_a_host_holds_at_the_last_call_are_never_cut_off() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.hosts[1].has_more = true;
    assert_eq!(rig.collect(0, 20_000), [""; 0]);
    rig.hosts[1].has_more = false;
    rig.send_piece(1);
    rig.run(100);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn a_long_request_is_rolled_once_a_second_and_sealed_as_soon_as_it_ends() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.fire(0, Class::Error);
    for _ in 0..110 {
        let callee = rig.call(entry, 1, Via::Proxy);
        rig.end(&[callee], 0);
        rig.run(50);
    }
    assert!(rig.hosts[1].rolls_heard <= 7, "{}", rig.hosts[1].rolls_heard);
    rig.end(&[entry], 0);
    rig.run(50);
    assert_eq!(rig.verdicts(), ["111 spans"]);
}

#[test]
fn the_callees_of_a_request_that_outlives_its_seal_are_found_without_their_caller() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-0 running"]);
    let callee = rig.call(entry, 2, Via::Direct);
    rig.end(&[callee], 0);
    rig.lose_pool(0);
    assert!(rig.hosts[2].rolls_heard > 0);
    assert_eq!(rig.revise(2, 7100), "2 spans, host-0 crashed");
}

/// Half of the hosts have been answering so late, and the quickest are prompt.
fn with_answers_that_queue(delay_ms: u64) -> Rig {
    let mut rig = Rig::without_wait(8);
    rig.hosts[4..].iter_mut().for_each(|host| host.delay_ms = delay_ms);
    crate::flow::flood(&mut rig, Class::Slow, 1);
    rig.run(1500);
    rig
}

#[test]
fn a_congested_coordinator_does_not_blame_a_host_whose_answers_queue() {
    for (delay_ms, is_blamed) in [(0, true), (600, false)] {
        let mut rig = with_answers_that_queue(delay_ms);
        rig.hosts[3].delay_ms = 2300;
        rig.visit(0, 70, "");
        let verdicts = rig.collect(0, 2500);
        assert_eq!(verdicts[0].contains("host-3"), is_blamed, "{verdicts:?}");
    }
}

#[test]
fn a_queue_that_begins_with_the_trace_blames_no_host_either() {
    for (delay_ms, is_blamed) in [(0, true), (600, false)] {
        let mut rig = Rig::without_wait(8);
        rig.run(500);
        rig.hosts[4..].iter_mut().for_each(|host| host.delay_ms = delay_ms);
        rig.hosts[3].delay_ms = 2300;
        rig.visit(0, 70, "");
        let verdicts = rig.collect(0, 2500);
        assert_eq!(verdicts[0].contains("host-3"), is_blamed, "{verdicts:?}");
    }
}

#[test]
fn records_that_a_roll_call_finds_need_no_second_one_if_they_are_older_than_it() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(2, entry, &trail);
    rig.run(100);
    assert_eq!(rig.collect(0, 200), ["3 spans"]);
    assert_eq!(rig.hosts[3].rolls_heard, 1);
}

#[test]
fn a_congested_coordinator_waits_only_once_for_a_host_that_sends_nothing() {
    let mut rig = with_answers_that_queue(600);
    rig.hosts.iter_mut().for_each(|host| host.delay_ms = 0);
    rig.pair(Via::Direct);
    rig.hosts[3].is_paused = true;
    assert_eq!(rig.collect(0, 2500), ["2 spans, host-3 unverified"]);
}
