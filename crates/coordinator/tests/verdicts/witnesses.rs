//! A host's "no" where the host cannot know, and gaps that must claim neither more nor less than is known.

use backtrail_coordinator::Settings;
use backtrail_model::trail::mark_span_id;
use backtrail_model::{Class, Crumb, Doubt, Epoch, HostId, HostInfo, RefusalReason, Trigger, TriggerId};
use backtrail_wire::link::{Offer, OfferReason, Outcome, ToCoordinator};

use crate::rig::{Host, Rig, Via};

pub fn join(rig: &mut Rig, name: &str) {
    let mut host = Host::default();
    (host.info, host.pool_born_ms) =
        (HostInfo { name: name.into(), epoch: Epoch(2), ..HostInfo::default() }, rig.now_ms);
    rig.hosts.push(host);
    rig.start(rig.hosts.len() - 1);
    rig.run(1000);
}

fn trail_from(name: &str, span: u64) -> String {
    let crumb = Crumb::new(HostId::of(name), Epoch(1)).to_text();
    format!("1{span:016x}1.{}", String::from_utf8_lossy(&crumb))
}

#[test]
fn a_first_known_pool_does_not_disown_the_crumb_of_an_earlier_one() {
    let mut rig = Rig::on_defaults(2);
    join(&mut rig, "new");
    rig.visit(0, 70, &trail_from("new", 70));
    assert_eq!(rig.collect(0, 7100), ["1 spans, new unverified"]);
}

#[test]
fn a_host_whose_first_known_pool_is_younger_than_the_request_cannot_say_no() {
    let mut rig = Rig::new(2);
    rig.pair(Via::Proxy);
    rig.run(1000);
    join(&mut rig, "new");
    assert_eq!(rig.collect(0, 200), ["2 spans, new unverified"]);
}

#[test]
fn a_marked_parent_is_missing_though_the_roster_has_forgotten_its_host() {
    let (mut rig, parent) = (Rig::on_defaults(2), mark_span_id(70));
    rig.visit(0, parent, &trail_from("gone", parent));
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unanswered, ? unverified"]);
}

#[test]
fn a_hosts_word_that_its_piece_is_stored_counts_only_if_the_store_has_it() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.collect(0, 200);
    rig.hosts[..2].iter_mut().for_each(|host| host.believes_stored = true);
    rig.revisions.clear();
    rig.visit(3, 0, "");
    assert_eq!(rig.collect(3, 500), ["3 spans"]);
}

#[test]
fn a_new_pool_is_told_of_the_old_ones_stock_sdk_until_it_shows_that_it_knows() {
    let mut rig = Rig::new(4);
    rig.describe(3, |info| info.uncounted = true);
    rig.run(500);
    rig.hosts[3].info.uncounted = false;
    rig.lose_pool(3);
    rig.hosts[3].is_paused = true;
    rig.run(500);
    rig.hosts[3].is_paused = false;
    rig.describe(3, |_| {});
    rig.run(500);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 200), ["2 spans, host-3 unverified"]);
    assert!(rig.hosts[3].had_exporters_heard > 0);
}

#[test]
fn a_host_that_has_lost_a_pool_and_then_records_is_in_doubt_for_both() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Proxy);
    rig.run(100);
    rig.lose_pool(3);
    rig.hosts[3].lost_ms = Some(rig.now_ms);
    rig.collect(0, 500);
    let mut causes: Vec<_> = rig.revisions[0].1.gaps.iter().filter_map(|gap| gap.cause).collect();
    causes.sort_by_key(|cause| cause.name());
    assert_eq!(causes, [Doubt::Crashed, Doubt::Evicted]);
}

#[test]
fn a_silent_host_with_a_stock_sdk_that_was_dialled_and_answered_is_unreachable() {
    let mut rig = Rig::on_defaults(4);
    rig.describe(1, |info| info.uncounted = true);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Stock);
    rig.end(&[entry], 0);
    rig.run(500);
    rig.kill(1);
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-1 unreachable"]);
}

#[test]
fn a_message_with_no_consumer_is_unanswered_also_beside_a_database_call() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    for via in [Via::Outside, Via::Queue, Via::Queue] {
        rig.send_call(entry, 1, via);
    }
    rig.end(&[entry], 0);
    rig.visit(1, entry, "");
    assert!(rig.collect(0, 7100)[0].contains("? unanswered"), "{:?}", rig.verdicts());
}

#[test]
fn a_trace_is_not_called_not_found_while_another_coordinator_may_hold_what_a_host_has_lost() {
    let mut rig = Rig::new(2);
    rig.lose_pool(1);
    rig.run(500);
    rig.fire(0, Class::Manual);
    rig.run(6500);
    assert_eq!(rig.hosts[0].released, []);
    rig.run(2000);
    assert!(matches!(rig.hosts[0].released[..], [Outcome::Refused { .. }]));
}

#[test]
fn a_dialled_host_that_joined_since_is_not_said_to_have_crashed() {
    let mut rig = Rig::new(2);
    rig.hosts.push(Host::default());
    rig.hosts[2].info = HostInfo { name: "new".into(), services: vec!["rates".into()], ..HostInfo::default() };
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 2, Via::Dialled);
    rig.end(&[entry], 0);
    rig.hosts.pop();
    rig.run(1000);
    join(&mut rig, "new");
    assert_eq!(rig.collect(0, 7100), ["1 spans, new unanswered, new unverified"]);
}

#[test]
fn a_host_that_has_just_joined_is_in_doubt_for_a_request_whose_entry_is_missing() {
    for (wait_ms, verdict) in [(30_000, ", new unverified"), (70_000, "")] {
        let mut rig = Rig::new(2);
        rig.run(5000);
        join(&mut rig, "new");
        rig.run(wait_ms);
        rig.visit(0, mark_span_id(70), "");
        assert_eq!(rig.collect(0, 7100), [format!("1 spans, ? unverified, ? unverified{verdict}")]);
    }
}

#[test]
fn a_reply_with_no_trail_waits_for_the_first_export_of_a_new_stock_sdk() {
    for (has_sdk, verdict) in [(true, "2 spans, host-1 unverified"), (false, "1 spans")] {
        let mut rig = Rig::on_defaults(4);
        let entry = rig.begin(0, 0, "");
        rig.send_call(entry, 1, Via::Outside);
        rig.end(&[entry], 0);
        rig.collect(0, 5200);
        if has_sdk {
            rig.describe(1, |info| info.uncounted = true);
            rig.loose_span(1, entry, 10);
        }
        rig.run(1800);
        assert_eq!(rig.verdicts(), [verdict]);
    }
}

#[test]
fn a_request_that_ended_and_was_flagged_an_export_delay_ago_waits_for_no_new_stock_sdk() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Outside);
    rig.end(&[entry], 0);
    rig.run(6100);
    rig.fire_late(0, Class::Error, 6100);
    rig.run(200);
    assert_eq!(rig.verdicts(), ["1 spans"]);
}

#[test]
fn a_trace_that_a_silent_host_may_hold_is_refused_as_unreachable() {
    for (is_silent, reason) in [(true, RefusalReason::Unreachable), (false, RefusalReason::NotFound)] {
        let mut rig = Rig::new(4);
        rig.hosts[1].is_paused = is_silent;
        rig.fire(0, Class::Manual);
        rig.run(65_000);
        assert_eq!(rig.hosts[0].released, [Outcome::Refused { class: Class::Manual, reason }]);
    }
}

#[test]
fn a_later_revision_does_not_take_the_whole_fleet_for_newcomers() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.collect(0, 5000);
    // The store dates the revision early, as it can after an outage.
    rig.revisions[0].0 = 0;
    rig.hosts.iter_mut().for_each(|host| host.pool_born_ms = 500);
    rig.replace_coordinator();
    rig.visit(3, entry, &trail);
    assert_eq!(rig.revise(3, 1000), "3 spans");
}

fn calling_outside() -> Rig {
    let mut rig = Rig::on_defaults(8);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Outside);
    rig.end(&[entry], 0);
    rig
}

#[test]
fn a_storm_that_there_is_room_for_leaves_a_database_call_complete() {
    let mut rig = calling_outside();
    for sequence in 1..=400 {
        let id = TriggerId { host: HostId::of("host-0"), epoch: Epoch(1), sequence };
        let reason =
            OfferReason::Fired { repeats: 0, trigger: Trigger::new(id, Class::Error, 0, 1), cause: <_>::default() };
        let offer = Offer {
            trace: u128::from(sequence).into(),
            reason,
            waited_ms: 0,
            is_pinned: false,
            made_at_ms: 0,
            crumbs: <_>::default(),
        };
        rig.send(0, ToCoordinator::Offer(Box::new(offer)));
    }
    assert_eq!(rig.collect(0, 7000), ["1 spans"]);
}

#[test]
fn a_coordinator_that_is_short_of_room_keeps_no_trace_waiting_for_a_new_stock_sdk() {
    for settings in [Settings { memory: 128, ..Settings::default() }, Settings { max_traces: 8, ..Settings::default() }]
    {
        let mut rig = calling_outside();
        rig.replace_coordinator_with(settings);
        assert_eq!(rig.collect(0, 500), ["1 spans, ? unverified"]);
    }
}

#[test]
fn a_host_that_is_short_of_pins_keeps_none_waiting_for_a_new_stock_sdk() {
    let mut rig = calling_outside();
    rig.hosts[0].is_short_of_pins = true;
    assert_eq!(rig.collect(0, 500), ["1 spans, ? unverified"]);
    rig.visit(2, 0, "");
    rig.revise(2, 4000);
    assert!(!rig.verdicts().contains(&"2 spans".into()), "late work does not end the wait");
    assert_eq!(rig.revise(2, 15_000), "2 spans");
}

#[test]
fn a_trace_that_waits_for_a_new_stock_sdk_gets_no_gap_for_a_short_stall() {
    for stalls_at_ms in (4000..6000).step_by(100) {
        let mut rig = calling_outside();
        rig.collect(0, stalls_at_ms);
        rig.hosts[2].stalled_until_ms = rig.now_ms + 1500;
        rig.run(7100 - stalls_at_ms);
        assert_eq!(rig.verdicts(), ["1 spans"], "at {stalls_at_ms} ms");
    }
}

#[test]
fn what_a_host_has_evicted_as_stored_is_a_gap_only_if_the_store_lacks_it() {
    for (is_lost, expected) in [(true, "1 spans, host-0 evicted"), (false, "3 spans")] {
        let mut rig = Rig::new(4);
        if is_lost {
            _ = rig.visit(0, 0, "")
        } else {
            _ = rig.pair(Via::Direct)
        }
        rig.collect(0, 200);
        rig.hosts[0].believes_stored = true;
        rig.evict(0);
        rig.revisions.retain(|_| !is_lost);
        rig.visit(3, 0, "");
        assert_eq!(rig.collect(3, 8000).last().unwrap(), expected);
    }
}

#[test]
fn a_caller_that_nothing_names_may_have_been_lost_before_any_host_joined() {
    let mut rig = Rig::new(3);
    rig.lose_pool(2);
    rig.run(100_000);
    // Host 1 served the entry into a pool that no coordinator heard of, and its message has no trail.
    rig.visit(0, mark_span_id(70), "");
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unverified, ? unverified, host-2 unverified"]);
    assert!(rig.revisions[0].1.gaps[0].detail.ends_with("before its host joined: host-0, host-1"));
}

#[test]
fn a_host_that_joined_long_ago_is_named_where_a_missing_callers_own_caller_is_unknown() {
    let mut rig = Rig::new(2);
    rig.run(5000);
    join(&mut rig, "new");
    rig.run(100_000);
    let caller = rig.begin(1, mark_span_id(70), "");
    let callee = rig.call(caller, 0, Via::Direct);
    rig.end(&[callee, caller], 0);
    rig.lose_pool(1);
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unverified, host-1 crashed"]);
    assert!(rig.revisions[0].1.gaps[0].detail.ends_with(": host-0, new"));
}

#[test]
fn a_stripped_message_beside_a_database_call_is_complete() {
    // Only a consumer is known to have taken the message, and each takes one.
    for (messages, consumer, verdict) in [
        (1, Some(false), "2 spans"),
        (1, Some(true), "2 spans"),
        (1, None, "2 spans, ? unverified"),
        (2, Some(false), "2 spans, ? unanswered"),
    ] {
        let mut rig = Rig::new(4);
        let entry = rig.begin(0, 0, "");
        rig.send_call(entry, 1, Via::Outside);
        (0..messages).for_each(|_| _ = rig.send_call(entry, 1, Via::Queue));
        rig.end(&[entry], 0);
        match consumer {
            Some(is_plug_in) => rig.consume(1, entry, is_plug_in),
            None => _ = rig.visit(1, entry, ""),
        }
        assert_eq!(rig.collect(0, 7100), [verdict]);
    }
}

#[test]
fn a_host_that_began_the_cluster_is_named_where_it_may_have_lost_a_missing_callers_caller() {
    let mut rig = Rig::new(3);
    // Host 1 served the entry into a pool that no coordinator heard of. Its message to host 2 has no trail.
    let caller = rig.begin(2, mark_span_id(70), "");
    let callee = rig.call(caller, 0, Via::Direct);
    rig.end(&[callee, caller], 0);
    rig.lose_pool(2);
    assert_eq!(rig.collect(0, 7100).len(), 1);
    let gaps = format!("{:?}", rig.revisions[0].1.gaps);
    assert!(gaps.contains("host-2") && gaps.contains("host-1"), "{gaps}");
}

#[test]
fn a_host_that_joined_long_ago_is_named_where_no_record_of_the_request_is_left() {
    let mut rig = Rig::new(2);
    rig.run(5000);
    join(&mut rig, "new");
    rig.run(70_000);
    rig.evict(0);
    assert_eq!(rig.collect(0, 7100).len(), 1);
    let gaps = &rig.revisions[0].1.gaps;
    assert!(gaps.iter().any(|gap| gap.detail.ends_with("host-1, new")), "{gaps:?}");
}
