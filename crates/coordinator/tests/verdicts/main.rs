//! One request a test, with the verdict that it must get.

mod ages;
mod ancestry;
mod causes;
mod closing;
mod deadline;
mod doubts;
mod duties;
mod evidence;
mod exports;
mod flow;
mod full_store;
mod giants;
mod goodbyes;
mod headlines;
mod inventory;
mod known_issues;
mod large_fleets;
mod late_hosts;
mod lateness;
mod lending;
mod limits;
mod losses;
mod lost_entries;
mod overtaking;
mod own_word;
mod patience;
mod pools;
mod races;
mod ranks;
mod reasons;
mod restores;
mod rig;
mod routes;
mod rules;
mod rulings;
mod scaling;
mod settling;
mod shard;
mod silence;
mod stalls;
mod starvation;
mod stays;
mod succession;
mod timing;
mod unreported;
mod waiting;
mod watch;
mod witnesses;

use backtrail_model::{Class, Epoch, HostId, Trigger, TriggerId};
use backtrail_wire::link::{OfferReason, Outcome};
use backtrail_wire::store::Manual;
use rig::{Rig, Via};

/// A finished request through hosts 0, 1, 2 and 3, each calling the next.
fn chain(via: Via) -> Rig {
    let mut rig = Rig::new(8);
    let mut visits = vec![rig.begin(0, 0, "")];
    for host in 1..4 {
        visits.push(rig.call(visits[host - 1], host, via));
    }
    rig.end(&visits, 0);
    rig
}

#[test]
fn direct_replies_do_not_hide_a_callee_that_got_copied_headers() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Direct);
    rig.visit(2, entry, &trail);
    rig.kill(3);
    assert_eq!(rig.collect(0, 2500), ["3 spans, host-3 unverified"]);
}

#[test]
fn crumbs_alone_prove_calls_that_are_declared_direct_even_with_a_stranger_down() {
    let mut rig = chain(Via::Direct).declaring_all_calls_direct();
    rig.kill(5);
    assert_eq!(rig.collect(0, 100), ["4 spans"]);
    assert!(rig.hosts.iter().all(|host| host.rolls_heard == 0));
    assert!(matches!(rig.hosts[0].released[..], [Outcome::Stored { by: Some(_), .. }]));
    assert!(matches!(rig.hosts[3].released[..], [Outcome::Stored { by: None, .. }]));
}

#[test]
fn a_manual_trigger_that_meets_a_seal_in_flight_gets_a_revision() {
    let mut rig = chain(Via::Direct);
    rig.held_seals = Some(Vec::new());
    assert_eq!(rig.collect(0, 100), [""; 0]);
    let id = TriggerId { host: HostId::API, epoch: Epoch(0), sequence: 1 };
    let trigger = Trigger::new(id, Class::Manual, 0, 1);
    rig.manual =
        Some(Manual { trace: rig::TRACE, trigger, cause: backtrail_model::Cause::manual().into(), waited_ms: 0 });
    rig.run(500);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.run(1000);
    assert_eq!(Vec::from_iter(rig.revisions.iter().map(|(_, seal)| seal.class)), [Class::Error, Class::Manual]);
    assert_eq!(rig.manual, None);
}

#[test]
fn a_proxy_retry_is_found_by_asking_every_host() {
    let mut rig = Rig::new(8);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Proxy);
    let tries = [rig.begin(5, entry, &trail), rig.begin(1, entry, &trail), entry];
    rig.end(&tries, 0);
    assert_eq!(rig.collect(0, 200), ["3 spans"]);
    assert!(rig.hosts.iter().all(|host| host.rolls_heard > 0));
}

#[test]
fn a_silent_host_that_could_have_had_a_call_leaves_the_trace_unverified() {
    let mut rig = chain(Via::Proxy);
    rig.hosts[5].is_paused = true;
    assert_eq!(rig.collect(0, 7100), ["4 spans, host-5 unverified"]);
}

#[test]
fn a_crowd_of_silent_strangers_shares_one_gap_until_it_is_back() {
    let mut rig = Rig::new(80);
    let entry = rig.begin(0, 0, "");
    let dead = rig.call(entry, 1, Via::Direct);
    let behind = rig.call(dead, 20, Via::Direct);
    rig.end(&[behind, dead, entry], 0);
    (1..70).for_each(|host| rig.kill(host));
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unverified, host-1 unreachable"]);
    assert!((2..70).all(|host| format!("{},", rig.revisions[0].1.gaps[0].detail).contains(&format!("host-{host},"))));
    (1..70).for_each(|host| rig.start(host));
    rig.run(500);
    assert_eq!(rig.verdicts()[1..], ["3 spans"]);
}

#[test]
fn a_host_whose_link_breaks_during_a_replay_gets_the_round_again() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 3, Via::Queue);
    rig.end(&[entry], 0);
    rig.kill(3);
    assert_eq!(rig.collect(0, 30_000), ["1 spans, ? unanswered, host-3 unverified"]);
    let rounds = rig.hosts[0].rolls_heard;
    rig.hosts[3].delay_ms = 200;
    rig.start(3);
    rig.run(100);
    rig.kill(3);
    assert_eq!(rig.hosts[3].rolls_heard, 0);
    rig.start(3);
    rig.run(500);
    assert!(rounds > 0);
    assert_eq!(rig.hosts[3].rolls_heard, rig.hosts[0].rolls_heard, "it has heard each round that the others have");
}

#[test]
fn an_orphaned_pin_names_its_triggers_origin_even_before_the_roster_is_read() {
    for is_store_down in [false, true] {
        let mut rig = Rig::new(3);
        rig.visit(1, 0, "");
        rig.kill(1);
        rig.is_store_down = is_store_down;
        rig.replace_coordinator();
        let id = TriggerId { host: HostId::of("host-1"), epoch: Epoch(1), sequence: 1 };
        rig.offer(0, OfferReason::Orphaned { trigger: Trigger::new(id, Class::Slow, 0, 1), cause: None });
        rig.run(1000);
        rig.is_store_down = false;
        rig.run(7000);
        assert_eq!(rig.verdicts(), ["0 spans, ? unverified, host-1 unreachable"]);
    }
}

#[test]
fn timeouts_and_queues_are_closed_by_a_roll_call() {
    for via in [Via::Timeout, Via::Queue] {
        assert_eq!(chain(via).collect(0, 300), ["4 spans"]);
    }
}

#[test]
fn hosts_behind_a_dead_one_are_collected_and_it_completes_the_trace_when_it_returns() {
    let mut rig = chain(Via::Direct);
    rig.kill(1);
    assert_eq!(rig.collect(0, 7100), ["3 spans, host-1 unreachable"]);
    rig.start(1);
    rig.run(500);
    assert_eq!(rig.verdicts()[1..], ["4 spans"]);
    assert_eq!(rig.revisions[1].1.spans.groups().len(), 1, "stored spans are not stored again");
}

#[test]
fn a_host_that_comes_back_empty_has_crashed() {
    let mut rig = chain(Via::Direct);
    rig.lose_pool(2);
    assert_eq!(rig.collect(0, 300), ["3 spans, host-2 crashed"]);
}

#[test]
fn an_evicted_piece_names_its_host_even_with_no_crumb() {
    for (via, wait_ms, gaps) in
        [(Via::Direct, 300, "host-3 evicted"), (Via::Queue, 7100, "? unanswered, host-3 evicted")]
    {
        let mut rig = chain(via);
        rig.evict(3);
        assert_eq!(rig.collect(0, wait_ms), [format!("3 spans, {gaps}")]);
    }
}

#[test]
fn a_visit_short_of_its_count_is_not_made_whole_by_arriving_twice() {
    let mut rig = Rig::new(2);
    let entry = rig.begin(0, 0, "");
    let child = rig.call(entry, 1, Via::Direct);
    rig.end(&[child], 1);
    assert!(rig.collect(0, 100).is_empty());
    rig.kill(1);
    rig.start(1);
    rig.end(&[entry], 0);
    rig.run(500);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 evicted"]);
}

#[test]
fn a_running_request_is_stored_in_time_and_whole_later() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-0 running"]);
    let child = rig.call(entry, 1, Via::Direct);
    rig.end(&[child, entry], 0);
    rig.offer(0, OfferReason::Late);
    rig.run(300);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_message_that_nobody_has_is_unanswered() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unanswered"]);
    assert!(rig.revisions[0].1.gaps[0].detail.starts_with("host-0 sent a message"));
}

#[test]
fn a_message_is_only_in_doubt_if_a_consumer_has_dropped_links_since_it_was_sent() {
    for (ago_ms, verdict) in [(0, "1 spans, ? unverified"), (5_000, "1 spans, ? unanswered")] {
        let mut rig = Rig::new(4);
        rig.run(5_000);
        let entry = rig.begin(0, 0, "");
        rig.send_call(entry, 1, Via::Queue);
        rig.end(&[entry], 0);
        rig.hosts[2].dropped_links_ms = Some(rig.now_ms - ago_ms);
        assert_eq!(rig.collect(0, 7100), [verdict]);
    }
}

#[test]
fn a_stripped_or_forged_trail_costs_only_a_roll_call() {
    for trail in ["", "1ffffffffffffffff1.ZZZZZZZZZZZZ", "junk"] {
        let mut rig = Rig::new(4);
        let entry = rig.begin(0, 0, "");
        rig.send_call(entry, 1, Via::Timeout);
        let child = rig.begin(1, entry, trail);
        rig.end(&[entry, child], 0);
        assert_eq!(rig.collect(0, 300), ["2 spans"], "{trail}");
    }
}

#[test]
fn a_missing_caller_that_no_crumb_names_is_still_declared() {
    let mut rig = Rig::on_defaults(4);
    let child = rig.begin(1, 7, "100000000000000070.AAAAAAAAAAAA");
    rig.end(&[child], 0);
    rig.kill(0);
    rig.fire(1, Class::Error);
    rig.run(7100);
    assert_eq!(rig.verdicts(), ["1 spans, ? unanswered, ? unverified, host-0 unverified"]);
}

#[test]
fn a_trace_that_only_a_silent_host_may_have_stays_pending_until_that_host_is_back() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(1, 0, "");
    rig.end(&[entry], 0);
    rig.kill(1);
    assert_eq!(rig.collect(0, 7100), [""; 0]);
    assert_eq!(rig.hosts[0].released, []);
    rig.start(1);
    rig.run(1500);
    assert_eq!(rig.verdicts(), ["1 spans"]);
}

#[test]
fn a_visit_that_begins_after_the_last_call_comes_in_the_next_revision() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    rig.collect(0, 6300);
    rig.hosts[2].is_paused = true;
    rig.run(950);
    let consumer = rig.begin(1, entry, &trail);
    rig.end(&[consumer], 0);
    rig.offer(1, OfferReason::Late);
    rig.run(2300);
    assert_eq!(rig.verdicts(), ["1 spans, ? unanswered", "2 spans, host-2 unverified"]);
}

#[test]
fn each_new_trigger_makes_a_revision_of_the_same_spans() {
    let mut rig = chain(Via::Direct);
    for class in [Class::Slow, Class::Slow, Class::Error] {
        rig.fire(2, class);
        rig.run(200);
    }
    let classes: Vec<Class> = rig.revisions.iter().map(|(_, seal)| seal.class).collect();
    assert_eq!(classes, [Class::Slow, Class::Slow, Class::Error]);
    assert_eq!(rig.verdicts(), ["4 spans"; 3]);
}

#[test]
fn a_late_offer_of_an_unflagged_trace_moves_no_bytes() {
    let mut rig = chain(Via::Direct);
    rig.offer(1, OfferReason::Late);
    rig.run(200);
    assert_eq!(rig.hosts[1].released, [Outcome::Unflagged]);
    assert!(rig.revisions.is_empty());
}

#[test]
fn a_second_parent_from_outside_is_in_doubt_only_where_an_sdk_exports_late() {
    for (export_delay_ms, verdict) in [(0, "2 spans"), (1000, "2 spans, host-3 unverified")] {
        let mut rig = Rig::on_defaults(4);
        rig.describe(3, |info| info.export_delay_ms = export_delay_ms);
        let visits = [rig.begin(0, 70, ""), rig.begin(1, 71, "")];
        rig.end(&visits, 0);
        assert_eq!(rig.collect(0, 7100), [verdict]);
    }
}
