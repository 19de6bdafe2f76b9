//! A loss counts against a request that may be as old as it. Each test hides the request's age in another way.

use backtrail_model::trail::{mark_span_id, mark_trace_id};

use crate::rig::{Rig, Via};
use crate::witnesses::join;

/// Host 2 lost records three seconds ago, and host 3 exports.
fn after_a_loss(export_delay_ms: u32) -> Rig {
    let mut rig = Rig::new(4);
    rig.describe(3, |info| info.export_delay_ms = export_delay_ms);
    rig.hosts[2].lost_ms = Some(rig.now_ms);
    rig.run(3000);
    rig
}

#[test]
fn a_parent_from_outside_may_be_a_horizon_old() {
    for (wait_ms, verdict) in [(0, "1 spans, host-2 unverified"), (58_000, "1 spans")] {
        let mut rig = after_a_loss(0);
        rig.run(wait_ms);
        rig.visit(0, 70, "");
        assert_eq!(rig.collect(0, 200), [verdict]);
    }
}

#[test]
fn a_missing_parent_that_left_a_trail_is_not_from_outside() {
    let mut rig = after_a_loss(0);
    rig.visit(0, 70, "100000000000000460.");
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unanswered, ? unverified, host-2 unverified"]);
}

#[test]
fn a_forgotten_parent_of_any_age_is_missed_if_its_id_or_its_trail_shows_that_it_is_inside() {
    let missed = "1 spans, ? unanswered, ? unverified, host-2 unverified";
    let doubted = "1 spans, ? unverified, ? unverified, host-2 unverified";
    for (parent, trail, verdict) in
        [(mark_span_id(7), "", doubted), (70, "100000000000000460.", missed), (70, "", "1 spans")]
    {
        let mut rig = Rig::new(4);
        rig.hosts[2].forgot_ms = Some(rig.now_ms);
        rig.run(100_000);
        rig.visit(0, parent, trail);
        assert_eq!(rig.collect(0, 200), [verdict]);
    }
}

#[test]
fn one_gap_stands_for_the_old_losses_of_a_large_fleet() {
    let mut rig = Rig::new(70);
    rig.hosts.iter_mut().for_each(|host| host.forgot_ms = Some(0));
    rig.run(62_000);
    rig.visit(0, mark_span_id(7), "");
    assert_eq!(rig.collect(0, 200), ["1 spans, ? unverified, ? unverified"]);
}

#[test]
fn a_caller_is_not_disowned_by_a_host_that_has_evicted_the_trace_since_it_was_stored() {
    let mut rig = Rig::new(4);
    rig.visit(1, 70, "");
    assert_eq!(rig.collect(1, 200), ["1 spans"]);
    let caller = rig.begin(1, 70, "");
    let callee = rig.call(caller, 2, Via::Queue);
    rig.end(&[caller, callee], 0);
    rig.evict(1);
    assert_eq!(rig.revise(2, 7100), "2 spans, ? unverified, host-1 evicted");
}

#[test]
fn a_missing_parent_is_not_from_outside_if_the_triggers_host_has_nothing() {
    let mut rig = after_a_loss(0);
    rig.visit(0, 70, "");
    assert_eq!(rig.collect(1, 7100), ["1 spans, host-2 unverified"]);
}

#[test]
fn a_missing_parent_may_be_a_stock_sdks_span_of_any_age() {
    let mut rig = after_a_loss(0);
    rig.describe(3, |info| info.uncounted = true);
    rig.visit(0, 70, "");
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-2 unverified, host-3 unverified"]);
}

#[test]
fn a_missing_parent_may_be_of_any_age_once_some_host_could_have_lost_it() {
    let mut rig = after_a_loss(0);
    rig.visit(0, 70, "");
    rig.hosts[1].lost_ms = Some(rig.now_ms);
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-1 unverified, host-2 unverified"]);
}

#[test]
fn an_older_loss_stops_counting_once_the_entry_is_found() {
    let mut rig = after_a_loss(0);
    rig.pair(Via::Queue);
    rig.kill(0);
    assert_eq!(rig.collect(1, 7100), ["1 spans, ? unverified, host-0 unreachable, host-2 unverified"]);
    rig.start(0);
    rig.run(1000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_loose_root_does_not_date_its_request_since_its_export_may_have_been_held_up() {
    let mut rig = after_a_loss(0);
    rig.run(100_000);
    rig.loose_span(3, 0, 0);
    assert!(rig.collect(3, 7100)[0].contains("host-2"));
}

#[test]
fn a_loose_span_is_as_old_as_its_length_and_the_export_delay() {
    for (lasted_ms, export_delay_ms, is_named) in [(0, 0, false), (3000, 0, true), (0, 3000, true)] {
        let mut rig = after_a_loss(export_delay_ms);
        rig.visit(0, 0, "");
        rig.loose_span(3, 1, lasted_ms);
        assert_eq!(rig.collect(3, 7100)[0].contains("host-2"), is_named);
    }
}

#[test]
fn records_that_come_after_the_first_answer_can_make_a_trace_older() {
    let mut rig = after_a_loss(0);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Queue);
    rig.visit(1, entry, &trail);
    rig.collect(0, 100);
    rig.hosts[0].oldest_ms = Some(0);
    rig.end(&[entry], 0);
    rig.run(1000);
    assert_eq!(rig.verdicts(), ["2 spans, host-2 unverified"]);
}

#[test]
fn a_running_gap_does_not_hide_its_hosts_loss_from_the_next_revision() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.visit(2, entry, &trail);
    rig.run(100);
    rig.lose_pool(2);
    rig.run(1000);
    let running = rig.begin(2, entry, &trail);
    assert_eq!(rig.collect(0, 7100), ["3 spans, host-2 running, host-2 unverified"]);
    rig.end(&[running], 0);
    assert_eq!(rig.revise(2, 1000), "3 spans, host-2 unverified");
}

/// Collects a request with a message while the store is down for 20 s. `meanwhile` runs after the seal.
fn commit_late(rig: &mut Rig, meanwhile: impl FnOnce(&mut Rig)) {
    rig.is_store_down = true;
    rig.collect(0, 1000);
    meanwhile(rig);
    rig.run(20_000);
    rig.is_store_down = false;
    rig.run(100);
    // No piece is left to say how old the request is.
    rig.hosts.iter_mut().for_each(|host| host.oldest_ms = None);
}

#[test]
fn a_loss_between_a_seal_and_its_commit_counts_against_the_next_revision() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    commit_late(&mut rig, |rig| {
        let dropped = rig.visit(2, entry, &trail);
        rig.drop_visit(dropped);
    });
    rig.visit(3, entry, &trail);
    assert_eq!(rig.revise(3, 1000), "3 spans, host-2 unverified");
}

#[test]
fn a_counted_loss_stands_for_a_coordinator_that_cannot_date_the_seal() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.hosts[2].lost_ms = Some(rig.now_ms);
    commit_late(&mut rig, |_| {});
    rig.replace_coordinator();
    rig.visit(3, entry, &trail);
    assert_eq!(rig.revise(3, 1000), "3 spans, host-2 unverified");
}

#[test]
fn a_paused_host_that_evicted_its_piece_is_not_blamed_for_a_pool_lost_before_the_request() {
    let mut rig = Rig::new(2);
    rig.lose_pool(1);
    rig.run(3000);
    rig.pair(Via::Direct);
    rig.evict(1);
    rig.hosts[1].oldest_ms = Some(rig.now_ms - 10);
    rig.hosts[1].stalled_until_ms = rig.now_ms + 5000;
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-1 evicted"]);
}

#[test]
fn a_host_that_evicted_its_piece_is_not_blamed_for_a_pool_that_was_heard_of_late() {
    let mut rig = Rig::new(2);
    rig.lose_pool(1);
    rig.run(3000);
    rig.pair(Via::Direct);
    rig.evict(1);
    rig.kill(1);
    assert!(rig.collect(0, 100).is_empty());
    // The age in its greeting is out of date by the time that it is read.
    rig.hosts[1].pool_born_ms = rig.now_ms;
    rig.start(1);
    rig.run(7000);
    assert_eq!(rig.verdicts(), ["1 spans, host-1 evicted"]);
}

#[test]
fn a_forgotten_entry_is_not_blamed_on_a_pool_that_was_lost_before_the_oldest_record() {
    let mut rig = Rig::new(2);
    rig.lose_pool(0);
    rig.run(4000);
    let (entry, _) = rig.pair(Via::Direct);
    rig.remove(entry, |_| true);
    (rig.hosts[0].forgot_ms, rig.hosts[0].oldest_ms) = (Some(rig.now_ms), None);
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unverified, host-0 evicted"]);
}

#[test]
fn an_entry_that_a_later_revision_finds_dates_the_request_however_little_older_it_is() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    rig.kill(0);
    rig.run(100);
    let dropped = rig.visit(2, entry, &trail);
    rig.drop_visit(dropped);
    rig.run(400);
    rig.visit(1, entry, &trail);
    rig.collect(1, 7100);
    rig.start(0);
    rig.run(1000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-2 unverified"]);
}

#[test]
fn an_old_caller_behind_a_hop_that_replaces_the_parent_is_missed_if_the_request_began_inside() {
    let losses: [fn(&mut Rig); 2] = [|rig| rig.lose_pool(0), |rig| rig.hosts[0].forgot_ms = Some(rig.now_ms)];
    for lose in losses {
        let mut rig = Rig::on_defaults(4);
        rig.trace = mark_trace_id(rig.trace);
        lose(&mut rig);
        rig.run(65_000);
        rig.visit(1, 70, "");
        assert_eq!(rig.collect(1, 7100), ["1 spans, ? unanswered, ? unverified, host-0 unverified"]);
    }
}

#[test]
fn a_host_that_was_removed_long_ago_is_listed_where_nothing_dates_the_request() {
    // A root whose export was held up, and a message from a stock SDK that waited in its queue.
    let arrivals: [fn(&mut Rig); 2] = [|rig| rig.loose_span(0, 0, 10), |rig| _ = rig.visit(0, 70, "")];
    for (arrive, wait_ms) in arrivals.into_iter().flat_map(|arrive| [(arrive, 30_000), (arrive, 100_000)]) {
        let mut rig = Rig::new(4);
        rig.describe(3, |info| info.uncounted = true);
        rig.visit(2, 70, "");
        rig.kill(2);
        rig.list_as_departed(2, true);
        rig.run(wait_ms);
        arrive(&mut rig);
        assert!(rig.collect(0, 7100)[0].contains("host-2"), "after {wait_ms} ms: {:?}", rig.verdicts());
    }
}

#[test]
fn a_pool_that_was_lost_just_before_a_request_casts_no_doubt_however_slow_its_link() {
    let mut rig = Rig::new(4);
    rig.lose_pool(3);
    (rig.hosts[3].delay_ms, rig.hosts[3].pong_age_ms) = (900, 900);
    rig.run(300);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 2000), ["2 spans"]);
}

#[test]
fn a_clock_that_one_slow_answer_has_blurred_is_measured_again() {
    let mut rig = Rig::new(4);
    (rig.hosts[3].delay_ms, rig.hosts[3].pong_age_ms) = (900, 900);
    rig.replace_coordinator();
    rig.run(3000);
    (rig.hosts[3].delay_ms, rig.hosts[3].pong_age_ms, rig.hosts[3].lost_ms) = (0, 0, Some(rig.now_ms));
    rig.run(300);
    rig.pair(Via::Direct);
    rig.run(10_000);
    assert_eq!(rig.collect(0, 2000), ["2 spans"]);
}

#[test]
fn a_bystanders_error_trigger_is_no_gap_unless_it_has_lost_records_since_the_request_began_inside() {
    for (is_loss_later, verdict) in [(false, "2 spans"), (true, "2 spans, host-2 evicted")] {
        let mut rig = Rig::new(4);
        rig.trace = mark_trace_id(rig.trace);
        rig.hosts[2].forgot_ms = Some(rig.now_ms);
        rig.run(3000);
        rig.pair(Via::Direct);
        rig.hosts[2].forgot_ms = rig.hosts[2].forgot_ms.max(is_loss_later.then_some(rig.now_ms));
        assert_eq!(rig.collect(2, 7100), [verdict]);
    }
}

#[test]
fn a_visit_whose_beginning_went_with_an_old_pool_is_not_called_evicted() {
    let mut rig = Rig::on_defaults(4);
    let visit = rig.begin(1, 70, "");
    rig.lose_pool(1);
    rig.run(10_000);
    rig.write_span(visit, 100, 0);
    rig.end(&[visit], 0);
    rig.loose_span(0, 0, 10);
    assert_eq!(rig.collect(1, 7100), ["2 spans, host-0 unverified, host-1 crashed"]);
}

#[test]
fn a_host_that_joined_after_an_evicted_entry_may_have_begun_is_in_doubt() {
    let mut rig = Rig::new(4);
    rig.run(5000);
    let entry = rig.begin(0, 0, "");
    rig.end(&[entry], 1);
    rig.hosts[0].has_evicted = true;
    rig.run(5000);
    join(&mut rig, "new");
    rig.run(5000);
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-0 evicted, new unverified"]);
}

#[test]
fn a_message_whose_sender_is_missing_may_be_of_any_age() {
    let losses: [fn(&mut Rig); 3] = [|_| {}, |rig| rig.lose_pool(0), |rig| rig.hosts[0].forgot_ms = Some(rig.now_ms)];
    let verdicts = ["1 spans", "1 spans, host-0 unverified", "1 spans, host-0 unverified"];
    for (lose, verdict) in losses.into_iter().zip(verdicts) {
        for is_plug_in in [false, true] {
            let mut rig = Rig::new(4);
            lose(&mut rig);
            rig.run(65_000);
            // The trace's ID has no mark, and the broker has replaced the parent ID.
            rig.consume(1, 70, is_plug_in);
            assert_eq!(rig.collect(1, 7100), [verdict]);
            rig.replace_coordinator();
            rig.visit(2, 1, "");
            assert_eq!(rig.revise(2, 7100).contains("host-0"), verdict.contains("host-0"));
        }
    }
}

#[test]
fn a_message_whose_sender_is_here_is_as_old_as_its_request() {
    let mut rig = Rig::new(4);
    rig.hosts[3].forgot_ms = Some(rig.now_ms);
    rig.run(65_000);
    let entry = rig.begin(0, 70, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    rig.consume(1, entry, false);
    assert_eq!(rig.collect(0, 7100), ["2 spans"]);
}

#[test]
fn a_bystander_is_not_said_to_have_served_a_request_for_a_loss_from_before_it() {
    let mut rig = Rig::new(4);
    rig.hosts[2].forgot_ms = Some(rig.now_ms);
    rig.run(120_000);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(2, 7100), ["2 spans, host-2 unverified"]);
}

#[test]
fn a_pool_that_was_lost_before_a_stock_entry_casts_no_doubt_unless_its_export_may_have_been_held_up() {
    for (seems_held_ms, has_stepped, is_doubted) in
        [(100, false, false), (4500, false, false), (26_000, false, true), (100, true, true), (-60_000, false, true)]
    {
        let mut rig = Rig::on_defaults(4);
        rig.describe(0, |info| info.export_delay_ms = 5000);
        rig.lose_pool(3);
        rig.run(1000);
        if has_stepped {
            rig.step_clock(0, 0);
        }
        rig.run(24_000);
        rig.loose_span_from(0, 0, rig.now_ms.saturating_add_signed(-seems_held_ms), 10);
        let verdict = rig.collect(0, 7100).remove(0);
        assert_eq!(verdict.contains("host-3"), is_doubted, "{seems_held_ms} ms, {has_stepped}: {verdict}");
    }
}

#[test]
fn an_old_loss_casts_no_doubt_on_a_stock_entry_whose_export_was_held_up() {
    for (held_ms, is_doubted) in [(20_000, false), (42_000, true), (50_000, true)] {
        let mut rig = Rig::on_defaults(4);
        rig.describe(0, |info| info.export_delay_ms = 5000);
        rig.run(10_000);
        rig.lose_pool(3);
        rig.run(45_000);
        rig.loose_span_from(0, 0, rig.now_ms - held_ms, 10);
        assert_eq!(rig.collect(0, 7100)[0].contains("host-3"), is_doubted, "{held_ms} ms");
    }
}
