//! Live hosts that are slow to answer, which must neither be blamed nor make a trace late.

use backtrail_model::tier::{Identity, Tier};
use backtrail_model::{Class, GapReason};
use backtrail_wire::link::{OfferReason, RollAnswer, ToCoordinator};

use crate::rig::{Rig, TICK_MS, Via};

/// The time from `fired_ms` to the first revision, and the reasons of its gaps.
fn first_revision(rig: &Rig, fired_ms: u64) -> (u64, Vec<GapReason>) {
    let (stored_ms, seal) = rig.revisions.first().expect("the trace is stored");
    let mut reasons = Vec::from_iter(rig.shown_gaps(seal).map(|gap| gap.reason));
    reasons.sort_unstable();
    reasons.dedup();
    (stored_ms - fired_ms, reasons)
}

#[test]
fn an_overdue_trace_waits_for_agents_to_reconnect_and_no_longer() {
    for via in [Via::Proxy, Via::Direct] {
        let mut rig = Rig::new(8);
        rig.pair(via);
        (1..8).for_each(|host| rig.kill(host));
        rig.replace_coordinator();
        rig.fire_late(0, Class::Error, 7500);
        rig.run(1800);
        (1..8).for_each(|host| rig.start(host));
        rig.run(400);
        assert_eq!(rig.verdicts(), ["2 spans"]);
    }
}

#[test]
fn a_link_that_stalls_for_two_seconds_is_blamed_only_if_it_misses_the_last_roll_call() {
    for (via, stalled) in [(Via::Direct, 0), (Via::Direct, 1), (Via::Proxy, 5), (Via::Queue, 2)] {
        for stall_ms in (0..8000).step_by(100) {
            let mut rig = Rig::new(8);
            let (entry, fired_ms) = (rig.begin(0, 0, ""), rig.now_ms);
            rig.call(entry, 1, via);
            rig.fire(0, Class::Error);
            for step_ms in (0..9500).step_by(100) {
                if step_ms == stall_ms {
                    rig.hosts[stalled].stalled_until_ms = rig.now_ms + 2000;
                }
                // A new open edge needs a new roll call.
                if step_ms == 6300 {
                    rig.call(entry, 1, via);
                }
                rig.run(100);
            }
            let (wait_ms, reasons) = first_revision(&rig, fired_ms);
            let is_in_time = wait_ms <= 7000 + TICK_MS;
            let name = format!("host-{stalled}");
            let mut blamed = rig.shown_gaps(&rig.revisions[0].1).filter(|gap| gap.reason != GapReason::Running);
            let is_stall_blamed = !reasons.is_empty() && blamed.all(|gap| gap.host.as_deref() == Some(&name));
            let is_fair = reasons == [GapReason::Running] || ((4800..=5800).contains(&stall_ms) && is_stall_blamed);
            assert!(is_in_time && is_fair, "host {stalled} at {stall_ms} ms: {wait_ms} ms, {reasons:?}");
        }
    }
}

#[test]
fn a_host_that_stops_early_in_a_running_request_costs_no_time() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Direct);
    rig.collect(0, 2000);
    rig.hosts[1].is_paused = true;
    rig.run(5100);
    assert_eq!(rig.verdicts(), ["2 spans, host-0 running, host-1 unreachable"]);
}

#[test]
fn a_request_that_keeps_calling_new_hosts_is_stored_in_time_and_blames_none() {
    for via in [Via::Direct, Via::Proxy, Via::Queue] {
        let mut rig = Rig::new(250);
        // Every tenth host is as late as a retransmission makes it.
        (1..250).for_each(|host| rig.hosts[host].delay_ms = if host % 10 == 0 { 700 } else { 120 });
        let (entry, fired_ms) = (rig.begin(0, 0, ""), rig.now_ms);
        rig.fire(0, Class::Error);
        for host in 1..250 {
            let callee = rig.call(entry, host, via);
            rig.end(&[callee], 0);
            if via == Via::Queue {
                rig.offer(host, OfferReason::Late);
            }
            rig.run(50);
        }
        let (wait_ms, mut reasons) = first_revision(&rig, fired_ms);
        reasons.retain(|&reason| via != Via::Queue || reason != GapReason::Unanswered);
        assert!(wait_ms < 8500 && reasons == [GapReason::Running], "{wait_ms} ms: {:?}", rig.verdicts());
        rig.end(&[entry], 0);
        rig.offer(0, OfferReason::Late);
        rig.run(9000);
        assert_eq!(rig.verdicts().pop().unwrap(), "250 spans");
    }
}

#[test]
fn a_request_that_ends_just_before_the_last_call_waits_for_its_last_callee() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.hosts[0].delay_ms = 200;
    rig.collect(0, 5200);
    rig.hosts[1].stalled_until_ms = rig.now_ms + 1500;
    let callee = rig.call(entry, 1, Via::Direct);
    rig.end(&[callee, entry], 0);
    rig.run(1600);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn offers_that_a_slow_host_keeps_repeating_neither_hold_the_seal_nor_count_against_it() {
    let mut rig = Rig::new(4);
    let (entry, fired_ms) = (rig.begin(0, 0, ""), rig.now_ms);
    for host in 1..4 {
        rig.call(entry, host, Via::Direct);
        rig.hosts[host].delay_ms = 700;
    }
    rig.fire(0, Class::Error);
    for waited_ms in (0..12_000).step_by(100) {
        rig.fire_late(1 + waited_ms as usize / 100 % 3, Class::Error, waited_ms);
        rig.run(100);
    }
    let (wait_ms, reasons) = first_revision(&rig, fired_ms);
    assert!(wait_ms < 8500 && reasons == [GapReason::Running], "{wait_ms} ms: {:?}", rig.verdicts());
}

#[test]
fn a_repeated_offer_does_not_turn_an_eviction_into_late_work() {
    let mut rig = Rig::new(2);
    let entry = rig.begin(0, 0, "");
    let evicted = rig.call(entry, 1, Via::Direct);
    rig.end(&[evicted], 1);
    rig.hosts[1].delay_ms = 200;
    rig.fire(0, Class::Error);
    for waited_ms in (0..8000).step_by(5) {
        rig.fire_late(1, Class::Error, waited_ms);
        rig.run(5);
    }
    assert_eq!(rig.verdicts()[0], "2 spans, host-0 running, host-1 evicted");
}

/// Runs while the host answers something every 100 ms, as one does that is far behind with other traces.
fn run_hearing(rig: &mut Rig, host: usize, ms: u64) {
    for _ in 0..ms / 100 {
        rig.send(host, ToCoordinator::RollAnswer(RollAnswer { round: u64::MAX, ..RollAnswer::default() }));
        rig.run(100);
    }
}

#[test]
fn an_overdue_trace_is_not_held_for_ever_by_a_host_that_lags_behind_each_roll_call() {
    let mut rig = Rig::new(8);
    rig.pair(Via::Proxy);
    // It runs the callee's service, and served nothing.
    rig.hosts[5].delay_ms = 11_000;
    rig.fire_late(0, Class::Error, 10_500);
    run_hearing(&mut rig, 5, 9000);
    let in_time = rig.verdicts();
    run_hearing(&mut rig, 5, 120_000);
    assert_eq!(in_time, ["2 spans, host-5 unverified"], "two minutes later: {:?}", rig.verdicts());
}

#[test]
fn a_host_that_is_heard_and_never_answers_its_ask_is_given_up_on() {
    let mut rig = Rig::new(2);
    rig.pair(Via::Direct);
    rig.hosts[1].is_paused = true;
    rig.fire(0, Class::Error);
    run_hearing(&mut rig, 1, 40_000);
    let in_time = rig.verdicts();
    run_hearing(&mut rig, 1, 120_000);
    assert_eq!(in_time, ["1 spans, host-1 unreachable"], "two minutes later: {:?}", rig.verdicts());
}

#[test]
fn a_silent_host_that_nothing_names_costs_one_wait_and_then_none() {
    let mut rig = Rig::new(8);
    rig.run(8000);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.hosts[5].is_paused = true;
    rig.fire_late(0, Class::Error, 8000);
    rig.run(1100);
    assert_eq!(rig.verdicts(), ["2 spans, host-5 unverified"]);
    // By now its silence is longer than a stall.
    rig.run(1000);
    rig.visit(2, entry, &trail);
    assert_eq!(rig.revise(2, 200), "3 spans, host-5 unverified");
}

#[test]
fn a_coordinator_that_wakes_late_still_seals_in_time() {
    let mut rig = Rig::new(8);
    rig.run(4000);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    assert!(rig.collect(0, 5700).is_empty());
    rig.hosts[5].is_paused = true;
    rig.now_ms += 2400;
    rig.run(1500);
    assert_eq!(rig.verdicts(), ["1 spans, ? unanswered, host-5 unverified"]);
}

#[test]
fn a_cut_of_the_coordinator_is_not_blamed_on_the_hosts_that_are_last_to_be_heard_after_it() {
    for (cut_ms, via) in [(4000, Via::Proxy), (4000, Via::Direct), (9000, Via::Proxy), (9000, Via::Direct)] {
        let mut rig = Rig::new(8);
        rig.pair(via);
        for (place, host) in rig.hosts.iter_mut().enumerate() {
            host.stalled_until_ms = rig.now_ms + cut_ms + if place % 2 == 1 { 800 } else { 0 };
        }
        // A cut that outlasts the deadline is known to be the coordinator's only because the store is silent too.
        rig.is_store_down = cut_ms > 7000;
        rig.collect(0, cut_ms - 1500);
        rig.is_store_down = false;
        rig.run(3500);
        assert_eq!(rig.verdicts(), ["2 spans"], "after a cut of {cut_ms} ms");
    }
}

#[test]
fn a_trace_that_only_silent_hosts_had_gets_its_walk_when_they_are_back() {
    for away_ms in (3000..30_000).step_by(1700) {
        let mut rig = Rig::new(8);
        rig.pair(Via::Direct);
        (0..2).for_each(|host| rig.kill(host));
        rig.fire(5, Class::Manual);
        rig.run(away_ms);
        for host in 0..2 {
            rig.hosts[host].delay_ms = 50;
            rig.start(host);
        }
        rig.run(200);
        rig.offer(0, OfferReason::Late);
        rig.run(3000);
        assert_eq!(rig.verdicts(), ["2 spans"], "after {away_ms} ms");
    }
}

#[test]
fn a_host_that_nothing_names_gets_no_gap_for_a_stall_of_under_two_seconds() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(2, entry, &trail);
    rig.hosts[2].stalled_until_ms = rig.now_ms + 1800;
    assert_eq!(rig.collect(0, 2200), ["3 spans"]);
}

#[test]
fn a_host_that_has_sent_all_it_has_is_not_unreachable_for_a_stall_at_the_last_call() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    rig.collect(0, 5650);
    rig.hosts[1].stalled_until_ms = rig.now_ms + 1300;
    rig.run(1400);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 running"]);
}

#[test]
fn late_work_is_stored_in_time_beside_a_host_whose_answers_are_far_behind() {
    for is_named in [false, true] {
        let mut rig = Rig::new(8);
        let (entry, trail) = rig.pair(Via::Queue);
        assert_eq!(rig.collect(0, 500), ["2 spans"]);
        let consumer = rig.begin(2, entry, &trail);
        let mut visits = vec![consumer];
        visits.extend(is_named.then(|| rig.call(consumer, 5, Via::Direct)));
        rig.end(&visits, 0);
        rig.hosts[5].delay_ms = 15_000;
        rig.offer(2, OfferReason::Late);
        run_hearing(&mut rig, 5, 7500);
        let in_time = if is_named { "3 spans, host-5 unreachable" } else { "3 spans, host-5 unverified" };
        assert_eq!(rig.verdicts()[1..], [in_time]);
        rig.hosts[5].delay_ms = 0;
        run_hearing(&mut rig, 5, 30_000);
        assert_eq!(rig.verdicts()[2..], [if is_named { "4 spans" } else { "3 spans" }]);
    }
}

#[test]
fn a_later_revision_waits_out_a_stall_of_under_two_seconds() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.collect(0, 5000);
    rig.visit(3, entry, &trail);
    rig.hosts[2].stalled_until_ms = rig.now_ms + 1600;
    assert_eq!(rig.revise(3, 3000), "3 spans");
    assert_eq!(rig.verdicts()[1], "3 spans");
}

#[test]
fn a_seal_is_on_time_when_most_hosts_hang() {
    for hosts in [5, 40] {
        let mut rig = Rig::new(hosts);
        rig.pair(Via::Direct);
        rig.hosts[1..].iter_mut().for_each(|host| host.is_paused = true);
        assert!(rig.collect(0, 8500)[0].starts_with("1 spans, host-1 unreachable"));

        let mut rig = Rig::new(hosts);
        rig.visit(0, 0, "");
        rig.hosts[1..].iter_mut().for_each(|host| host.is_paused = true);
        assert!(rig.collect(0, 8500)[0].starts_with("1 spans, host-1 unverified"));
    }
}

#[test]
fn links_that_are_all_reset_at_the_last_call_are_not_blamed_on_their_hosts() {
    for reset_ms in [5300, 5700] {
        let mut rig = Rig::new(8);
        rig.begin(0, 0, "");
        rig.collect(0, reset_ms);
        (0..8).for_each(|host| rig.kill(host));
        rig.run(1800);
        (0..8).for_each(|host| rig.start(host));
        rig.run(1000);
        assert_eq!(rig.verdicts(), ["1 spans, host-0 running"], "at {reset_ms} ms");
    }
}

#[test]
fn the_time_in_which_a_coordinator_was_paused_is_no_part_of_a_hosts_silence() {
    let mut rig = Rig::new(8);
    // It is sent another trace's roll call, and its answer is lost with its link during the pause.
    rig.hosts[1].is_paused = true;
    crate::flow::crowd(&mut rig, Class::Slow);
    rig.run(900);
    crate::flow::withdraw_crowd(&mut rig);
    rig.run(5);
    rig.now_ms += 8000;
    rig.kill(1);
    rig.hosts[1].is_paused = false;
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 3000), [""; 0]);
    rig.start(1);
    rig.run(500);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn a_host_that_changes_its_link_during_the_roll_call_at_the_deadline_is_waited_for() {
    for unlinked_ms in [0, 300] {
        let mut rig = Rig::new(4);
        let (entry, fired_ms) = (rig.begin(0, 0, ""), rig.now_ms);
        let trail = rig.send_call(entry, 1, Via::Direct);
        rig.end(&[entry], 0);
        // The callee's host stalls so late that it is waited for past the last call.
        rig.run(1200);
        rig.fire_late(0, Class::Error, 1200);
        rig.hosts[1].stalled_until_ms = fired_ms + 6750;
        rig.run(5545);
        // Its agent wakes, and only now reads the callee's records.
        rig.visit(1, entry, &trail);
        rig.hosts[2].stalled_until_ms = fired_ms + 7250;
        rig.run(50);
        rig.kill(2);
        rig.run(unlinked_ms);
        rig.start(2);
        rig.run(1500);
        assert_eq!(rig.verdicts(), ["2 spans"], "{unlinked_ms}");
    }
}

#[test]
fn the_silence_of_most_hosts_or_of_all_takes_no_seal_past_its_deadline() {
    let requests: [fn(&mut Rig); 3] = [
        |rig| _ = rig.pair(Via::Direct),
        |rig| _ = rig.begin(0, 0, ""),
        |rig| {
            let entry = rig.begin(0, 0, "");
            rig.send_call(entry, 1, Via::Outside);
            rig.end(&[entry], 0);
        },
    ];
    let silences: [fn(&mut Rig, usize); 2] = [|rig, host| rig.hosts[host].is_paused = true, Rig::kill];
    for (request, silence) in (0..3).flat_map(|request| [(request, 0), (request, 1)]) {
        for (first_silent, silent_ms) in (0..7000).step_by(300).flat_map(|silent_ms| [(0, silent_ms), (1, silent_ms)]) {
            let mut rig = Rig::on_defaults(8);
            rig.run(2000);
            requests[request](&mut rig);
            rig.fire(0, Class::Error);
            rig.run(silent_ms + TICK_MS);
            (first_silent..8).for_each(|host| silences[silence](&mut rig, host));
            rig.run(7020 - silent_ms);
            let case = format!("request {request}, silence {silence} of hosts {first_silent}.. from {silent_ms} ms");
            assert!(!rig.revisions.is_empty(), "{case}");
        }
    }
}

#[test]
fn a_roll_call_at_the_deadline_does_not_wait_again_for_a_host_that_has_long_been_silent() {
    let mut rig = Rig::new(8);
    rig.tier = Tier { version: 1, members: vec![(Identity::default(), 30)] }.into();
    rig.run(500);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 2000);
    rig.hosts[3].is_paused = true;
    rig.run(1000);
    rig.call(entry, 3, Via::Direct);
    rig.run(3780);
    rig.end(&[entry], 0);
    rig.run(150);
    assert_eq!(rig.verdicts(), ["1 spans, host-3 unreachable"]);
}

#[test]
fn a_later_revision_does_not_wait_for_ever_when_every_host_has_died() {
    let mut rig = Rig::new(2);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.collect(0, 10_000);
    rig.visit(1, entry, &trail);
    rig.offer(1, OfferReason::Late);
    rig.hosts.iter_mut().for_each(|host| host.is_paused = true);
    rig.run(25_000);
    assert_eq!(rig.core.stats().traces, 0);
}

#[test]
fn hosts_that_are_all_silent_past_the_deadline_are_named_and_collected_when_they_are_back() {
    for via in [Via::Proxy, Via::Direct] {
        let mut rig = Rig::new(8);
        rig.pair(via);
        for (place, host) in rig.hosts.iter_mut().enumerate() {
            host.stalled_until_ms = rig.now_ms + 9000 + if place % 2 == 1 { 800 } else { 0 };
        }
        let doubts: String = (1..8).map(|host| format!(", host-{host} unverified")).collect();
        assert_eq!(rig.collect(0, 7000), [format!("0 spans, host-0 unreachable{doubts}")]);
        rig.run(4000);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans");
    }
}

#[test]
fn a_host_that_has_just_changed_its_link_gets_the_rest_of_a_stall_to_answer_on_it() {
    for linked_at_ms in (1100..1700).step_by(10) {
        let mut rig = Rig::without_wait(4);
        rig.pair(Via::Proxy);
        (rig.hosts[2].delay_ms, rig.hosts[2].is_paused) = (30, true);
        rig.collect(0, linked_at_ms);
        rig.hosts[2].is_paused = false;
        rig.kill(2);
        rig.start(2);
        rig.run(1000);
        assert_eq!(rig.verdicts(), ["2 spans"], "at {linked_at_ms} ms");
    }
}
