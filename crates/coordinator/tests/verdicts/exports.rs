//! A stock SDK is unknown to its host until its first export, so every trace waits for that.

use std::time::Duration;

use backtrail_model::{Class, Doubt};

use crate::rig::{Rig, Via};

/// An unmarked span that no host has.
const OUTSIDE: u64 = 70;

/// Has the host asked for another trace, so that it owes an answer from now on.
pub fn make_owe(rig: &mut Rig, host: usize) {
    let trace = std::mem::replace(&mut rig.trace, 1.into());
    rig.fire(host, Class::Manual);
    rig.trace = trace;
}

fn export_first(rig: &mut Rig, host: usize, parent: u64) {
    rig.describe(host, |info| info.uncounted = true);
    rig.loose_span(host, parent, 10);
}

#[test]
fn a_request_with_an_outside_parent_waits_for_the_first_export_of_a_new_stock_sdk() {
    for (has_sdk, verdict) in [(true, "2 spans, ? unanswered, host-1 unverified"), (false, "1 spans")] {
        let mut rig = Rig::on_defaults(4);
        rig.visit(0, OUTSIDE, "");
        rig.collect(0, 5200);
        if has_sdk {
            // With this root, the visit's parent is a span that the trace lacks.
            export_first(&mut rig, 1, 0);
        }
        rig.run(1800);
        assert_eq!(rig.verdicts(), [verdict]);
    }
}

#[test]
fn a_request_that_ends_too_late_for_the_wait_is_unverified_until_it_has_passed() {
    for parent in [0, OUTSIDE] {
        let mut rig = Rig::on_defaults(4);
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
fn a_new_stock_sdk_that_is_a_second_receiver_is_waited_for() {
    for (via, exports_ms) in [Via::Queue, Via::Proxy, Via::Direct].into_iter().zip([2400, 5000, 5300]) {
        let mut rig = Rig::on_defaults(4);
        let (entry, _) = rig.pair(via);
        rig.collect(0, exports_ms);
        export_first(&mut rig, 2, entry);
        rig.run(60_000);
        assert_eq!(rig.verdicts(), ["3 spans, host-2 unverified"]);
    }
}

#[test]
fn a_trigger_that_comes_late_still_gives_a_first_export_its_time() {
    let mut rig = Rig::on_defaults(4);
    let (entry, _) = rig.pair(Via::Proxy);
    rig.run(6100);
    rig.collect(0, 5300);
    export_first(&mut rig, 2, entry);
    rig.run(1700);
    assert_eq!(rig.verdicts(), ["3 spans, host-2 unverified"]);
}

#[test]
fn a_request_that_runs_on_for_three_seconds_is_complete_within_ten() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 3000);
    rig.end(&[entry], 0);
    rig.run(4900);
    assert_eq!(rig.verdicts(), ["1 spans, ? unverified"]);
    rig.run(1500);
    assert_eq!(rig.verdicts()[1..], ["1 spans"]);
}

#[test]
fn a_request_that_runs_on_is_complete_within_ten_though_round_trips_are_near_their_target() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 3000);
    rig.end(&[entry], 0);
    rig.pass(4000);
    assert_eq!(rig.verdicts(), ["1 spans, ? unverified"]);
    rig.hosts.iter_mut().for_each(|host| host.delay_ms = 120);
    for other in 1..=250 {
        let trace = std::mem::replace(&mut rig.trace, other.into());
        rig.fire(3, Class::Error);
        rig.trace = trace;
        rig.pass(20);
    }
    assert_eq!(rig.verdicts()[1..], ["1 spans"]);
    let stats = rig.core.stats();
    assert_eq!((stats.first_export_gaps, stats.revisits, stats.skipped_waits), (1, 1, [0; 5]));
}

/// Whether the first revision's only gap is that for a first export, or says truly that this host is late.
fn blames_nobody(rig: &Rig, host: &str) -> bool {
    let [gap] = &rig.revisions[0].1.gaps[..] else { return false };
    gap.awaits_export() || (gap.cause == Some(Doubt::Late) && gap.host.as_deref() == Some(host))
}

#[test]
fn a_stall_at_the_end_of_the_wait_blames_no_host() {
    for (stalled, stalls_at_ms) in (0..3).flat_map(|host| (4000..6000).step_by(100).map(move |ms| (host, ms))) {
        let mut rig = Rig::on_defaults(8);
        rig.pair(Via::Proxy);
        rig.collect(0, stalls_at_ms);
        rig.hosts[stalled].stalled_until_ms = rig.now_ms + 1900;
        rig.run(7010 - stalls_at_ms);
        let (first, case) = (rig.verdicts(), format!("host {stalled} at {stalls_at_ms} ms"));
        let may_outlast_deadline = (5100..=5400).contains(&stalls_at_ms);
        assert!(
            first == ["2 spans"] || may_outlast_deadline && first == ["2 spans, ? unverified"],
            "{case}: {first:?}"
        );
        rig.run(900);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans", "{case}");
    }
}

#[test]
fn a_change_of_relay_that_outlasts_a_stall_at_the_end_of_the_wait_blames_no_host() {
    let mut rig = Rig::on_defaults(4);
    rig.pair(Via::Proxy);
    rig.collect(0, 3900);
    rig.hosts[1].stalled_until_ms = rig.now_ms + 3200;
    rig.run(3110);
    assert_eq!(rig.verdicts(), ["2 spans, ? unverified"]);
    rig.run(500);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_silence_that_the_deadline_leaves_time_to_outlast_does_not_cost_the_wait() {
    for (lasts_ms, verdict) in [(2600, "2 spans"), (60_000, "2 spans, host-1 unverified")] {
        let mut rig = Rig::on_defaults(4);
        rig.pair(Via::Proxy);
        rig.collect(0, 3850);
        rig.hosts[1].stalled_until_ms = rig.now_ms + lasts_ms;
        make_owe(&mut rig, 1);
        rig.run(3160);
        assert_eq!(rig.verdicts(), [verdict]);
    }
}

#[test]
fn a_host_that_finds_another_relay_as_the_deadline_comes_is_at_most_late() {
    for linked_at_ms in (6600..7100).step_by(10) {
        let mut rig = Rig::on_defaults(4);
        rig.pair(Via::Proxy);
        rig.hosts[1].delay_ms = 30;
        rig.collect(0, 5350);
        rig.hosts[1].is_paused = true;
        rig.run(linked_at_ms - 5350);
        rig.hosts[1].is_paused = false;
        rig.kill(1);
        rig.start(1);
        rig.run(7200 - linked_at_ms);
        let first = rig.verdicts();
        assert!(first == ["2 spans"] || blames_nobody(&rig, "host-1"), "at {linked_at_ms} ms: {first:?}");
        rig.run(500);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans", "at {linked_at_ms} ms");
    }
}

#[test]
fn links_that_are_all_reset_as_the_wait_ends_are_not_blamed_on_their_hosts() {
    for (reset_ms, is_running) in [5100, 5300, 5700].into_iter().flat_map(|ms| [(ms, true), (ms, false)]) {
        let mut rig = Rig::on_defaults(8);
        let entry = rig.begin(0, 0, "");
        if !is_running {
            rig.end(&[entry], 0);
        }
        rig.collect(0, reset_ms);
        (0..8).for_each(|host| rig.kill(host));
        rig.run(1800);
        (0..8).for_each(|host| rig.start(host));
        rig.run(1000);
        let first = rig.verdicts()[0].replace(", ? unverified", "");
        assert_eq!(first, if is_running { "1 spans, host-0 running" } else { "1 spans" }, "at {reset_ms} ms");
    }
}

#[test]
fn a_request_that_runs_on_is_not_complete_without_a_first_export_that_comes_within_the_delay() {
    for ends_at_ms in [3000, 4000, 4800] {
        let verdicts = with_a_span_that_outlasts_its_request(ends_at_ms).verdicts();
        assert!(!verdicts.contains(&"1 spans".into()), "it ends at {ends_at_ms} ms: {verdicts:?}");
    }
}

#[test]
fn a_new_stock_sdks_span_that_just_misses_the_wait_comes_in_a_later_revision() {
    let mut rig = with_a_span_that_outlasts_its_request(600);
    assert_eq!(rig.revise(2, 7100), "2 spans, host-2 unverified");
}

#[test]
fn a_new_stock_sdks_span_that_outlasts_its_request_by_a_moment_leaves_no_revision_complete() {
    for ends_at_ms in (0..=1200).step_by(100) {
        let verdicts = with_a_span_that_outlasts_its_request(ends_at_ms).verdicts();
        assert!(!verdicts.contains(&"1 spans".into()), "it ends at {ends_at_ms} ms: {verdicts:?}");
    }
}

#[test]
fn a_wait_that_puts_the_last_call_off_keeps_the_deadline_and_costs_no_gap() {
    for (ends_at_ms, stalls) in [500, 750].into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        let mut rig = Rig::on_defaults(8);
        let entry = rig.begin(0, 0, "");
        rig.collect(0, ends_at_ms);
        rig.end(&[entry], 0);
        rig.run(5300);
        rig.hosts[2].is_paused = stalls;
        rig.run(1800 - ends_at_ms);
        let [(_, seal)] = &rig.revisions[..] else { panic!("{ends_at_ms} ms: {:?}", rig.verdicts()) };
        let is_right = if stalls { blames_nobody(&rig, "host-2") } else { seal.gaps.is_empty() };
        assert!(is_right && seal.headline.spans == 1, "{ends_at_ms} ms: {:?}", rig.verdicts());
    }
}

/// A new stock SDK's span ends 250 ms after the request, and is exported 5 s later.
fn with_a_span_that_outlasts_its_request(ends_at_ms: u64) -> Rig {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, ends_at_ms);
    rig.end(&[entry], 0);
    rig.run(5250);
    export_first(&mut rig, 2, entry);
    rig.run(15_000);
    rig
}

#[test]
fn work_that_only_the_roll_call_after_the_wait_finds_is_waited_for_from_its_own_end() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 2, Via::Queue);
    rig.end(&[entry], 0);
    rig.collect(0, 4300);
    rig.visit(2, entry, &trail);
    rig.run(5400);
    assert_eq!(rig.verdicts(), ["2 spans, ? unverified"]);
    rig.run(300);
    assert_eq!(rig.verdicts(), ["2 spans, ? unverified", "2 spans"]);
}

#[test]
fn a_request_that_ends_four_seconds_after_its_trigger_is_complete_within_ten() {
    for ends_at_ms in (3000..=4400).step_by(200) {
        let mut rig = Rig::on_defaults(4);
        let entry = rig.begin(0, 0, "");
        rig.collect(0, ends_at_ms);
        rig.end(&[entry], 0);
        rig.run(5400);
        assert_eq!(rig.verdicts(), ["1 spans, ? unverified"], "{ends_at_ms} ms");
        rig.run(4600 - ends_at_ms);
        assert_eq!(rig.verdicts()[1..], ["1 spans"], "{ends_at_ms} ms");
    }
}

#[test]
fn a_stall_at_the_end_of_the_wait_hides_no_first_export() {
    let mut rig = Rig::on_defaults(8);
    let (entry, _) = rig.pair(Via::Proxy);
    rig.collect(0, 5300);
    rig.hosts[2].stalled_until_ms = rig.now_ms + 1900;
    rig.run(1850);
    export_first(&mut rig, 2, entry);
    rig.run(15_000);
    assert_eq!(rig.verdicts(), ["2 spans, ? unverified", "3 spans, host-2 unverified"]);
}

#[test]
fn a_request_that_ended_in_time_has_the_gap_for_a_first_export_only_while_a_stall_lasts() {
    for (host, lasts_ms) in (1..3).flat_map(|host| [1500, 1900, 4000].map(|ms| (host, ms))) {
        let mut rig = Rig::on_defaults(8);
        rig.pair(Via::Proxy);
        rig.collect(0, 5300);
        rig.hosts[host].stalled_until_ms = rig.now_ms + lasts_ms;
        rig.run(lasts_ms + 500);
        let at_deadline = (5300 + lasts_ms > 7000).then_some("2 spans, ? unverified");
        assert_eq!(rig.verdicts(), Vec::from_iter(at_deadline.into_iter().chain(["2 spans"])));
    }
}

#[test]
fn a_host_that_falls_silent_for_good_as_the_wait_ends_is_named_in_the_next_revision() {
    let mut rig = Rig::on_defaults(8);
    rig.pair(Via::Proxy);
    rig.collect(0, 5300);
    rig.hosts[2].is_paused = true;
    rig.run(11_000);
    assert_eq!(rig.verdicts(), ["2 spans, ? unverified", "2 spans, host-2 unverified"]);
}

#[test]
fn a_trace_that_is_taken_over_at_any_moment_does_not_begin_its_wait_again() {
    for waited_ms in (0..=7000_u32).step_by(100) {
        let mut rig = Rig::on_defaults(4);
        rig.pair(Via::Proxy);
        rig.run(waited_ms.into());
        rig.fire_late(0, Class::Manual, waited_ms);
        rig.run((8000 - waited_ms).into());
        assert_eq!(rig.verdicts(), ["2 spans"], "taken over after {waited_ms} ms");
    }
}

#[test]
fn a_trace_that_is_taken_over_late_in_its_wait_outlasts_the_stall_of_a_relay() {
    for stalled in [1, 2] {
        let mut rig = Rig::on_defaults(4);
        rig.pair(Via::Proxy);
        rig.run(6200);
        rig.hosts[stalled].stalled_until_ms = rig.now_ms + 1600;
        rig.fire_late(0, Class::Error, 6200);
        rig.run(2000);
        assert_eq!(rig.verdicts(), ["2 spans"], "host {stalled}");
    }
}

#[test]
fn a_trace_that_is_taken_over_just_before_its_deadline_outlasts_a_stall_that_began_earlier() {
    let mut rig = Rig::on_defaults(4);
    rig.pair(Via::Proxy);
    rig.run(5900);
    rig.hosts[2].stalled_until_ms = rig.now_ms + 1600;
    make_owe(&mut rig, 2);
    rig.run(600);
    rig.fire_late(0, Class::Error, 6500);
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn a_trace_whose_records_are_all_lost_waits_for_a_first_export_too() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.visit(0, 0, "");
    rig.evict(0);
    rig.collect(0, 3000);
    export_first(&mut rig, 2, entry);
    rig.run(4000);
    let first = rig.verdicts().remove(0);
    assert!(first.starts_with("1 spans") && first.ends_with("host-0 evicted, host-2 unverified"), "{first}");
}

#[test]
fn a_revision_that_follows_a_partial_one_still_waits_for_a_first_export() {
    for parent in [0, OUTSIDE] {
        let mut rig = Rig::on_defaults(4);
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
fn late_work_waits_for_a_first_export_too() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, OUTSIDE, "");
    rig.send_call(entry, 1, Via::Outside);
    let trail = rig.send_call(entry, 2, Via::Queue);
    rig.end(&[entry], 0);
    rig.visit(2, entry, &trail);
    assert_eq!(rig.collect(0, 6000), ["2 spans"]);
    let late = rig.visit(3, entry, &trail);
    rig.revise(3, 5000);
    export_first(&mut rig, 1, late);
    rig.run(2000);
    assert_eq!(rig.verdicts()[1..], ["4 spans, host-1 unverified"]);
}

#[test]
fn an_export_delay_that_is_longer_than_a_seal_can_wait_is_kept_by_a_later_revision() {
    let mut rig = Rig::with_export_delay(4, Duration::from_secs(30));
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
    let mut rig = Rig::on_defaults(4);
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
    let mut rig = Rig::on_defaults(4);
    let (entry, _) = rig.pair(Via::Outside);
    rig.collect(0, 4000);
    export_first(&mut rig, 2, entry);
    rig.run(3000);
    assert_eq!(rig.verdicts(), ["3 spans, host-2 unverified"]);
}

#[test]
fn a_retry_from_a_new_stock_sdk_is_waited_for_though_its_callees_host_has_a_stored_part() {
    let mut rig = Rig::on_defaults(4);
    rig.visit(0, OUTSIDE, "");
    assert_eq!(rig.collect(0, 9000), ["1 spans"]);
    rig.visit(0, OUTSIDE + 1, "");
    rig.revise(0, 4500);
    export_first(&mut rig, 1, OUTSIDE);
    rig.run(2500);
    assert_eq!(rig.verdicts()[1..], ["3 spans, host-1 unverified"]);
}

#[test]
fn a_partial_trace_that_had_no_room_to_wait_says_so_too() {
    let mut rig = Rig::on_defaults(4);
    rig.hosts[0].is_short_of_pins = true;
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Outside);
    rig.end(&[entry], 1);
    rig.hosts[0].has_evicted = true;
    assert_eq!(rig.collect(0, 2000), ["1 spans, ? unverified, host-0 evicted"]);
    rig.run(20_000);
    assert_eq!(rig.verdicts()[1..], ["1 spans, host-0 evicted"]);
}

#[test]
fn a_seal_that_has_a_gap_in_any_case_keeps_its_closing_round_and_names_the_host_that_missed_it() {
    let mut rig = Rig::on_defaults(8);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    rig.collect(0, 5300);
    rig.hosts[2].stalled_until_ms = rig.now_ms + 4000;
    rig.run(1800);
    assert_eq!(rig.verdicts(), ["1 spans, ? unanswered, host-2 unverified"]);
    rig.run(10_000);
    assert_eq!(rig.verdicts()[1..], ["1 spans, ? unanswered"]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: nothing has heard")]
fn known_issue_a_new_stock_sdks_span_that_long_outlasts_its_request_leaves_no_revision_complete() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.visit(0, 0, "");
    rig.collect(0, 6000);
    export_first(&mut rig, 2, entry);
    rig.run(2000);
    assert_ne!(rig.verdicts()[0], "1 spans", "KNOWN ISSUE: nothing has heard of the SDK as the wait ends");
}
