//! Only a commit or a counted refusal ends a trigger or a revisit.

use backtrail_model::{Class, OpenTriggers, RefusalReason, RefusedTriggers};
use backtrail_wire::link::{OfferReason, Outcome, ToCoordinator};

use crate::rig::{Rig, Via};

/// A stored trace that lists these silent hosts, which had no part in it.
fn stored_without(hosts: &[usize]) -> Rig {
    let mut rig = Rig::new(5);
    rig.pair(Via::Proxy);
    hosts.iter().for_each(|&host| rig.kill(host));
    assert_eq!(rig.collect(0, 2500).len(), 1);
    rig
}

#[test]
fn an_error_is_not_acknowledged_by_a_slow_trace_whose_revision_was_refused() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Proxy);
    rig.fire(0, Class::Slow);
    rig.run(200);
    rig.is_store_full = true;
    rig.collect(0, 500);
    assert_eq!(rig.hosts[0].released.last(), Some(&Outcome::Later));
}

#[test]
fn a_revisit_whose_revision_was_refused_is_made_again() {
    let mut rig = stored_without(&[3]);
    rig.is_store_full = true;
    rig.start(3);
    rig.run(5000);
    rig.is_store_full = false;
    rig.run(3000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_host_that_is_back_is_heard_while_another_stays_away() {
    let mut rig = stored_without(&[3, 4]);
    rig.start(3);
    rig.run(6000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-4 unverified"]);
}

#[test]
fn a_revisit_that_waits_for_the_bucket_holds_no_place_and_is_made_once_that_is_back() {
    let mut rig = crate::chain(Via::Direct);
    rig.kill(3);
    assert_eq!(rig.collect(0, 7100), ["3 spans, host-3 unreachable"]);
    rig.shard.waits_for_bucket = true;
    rig.start(3);
    let holds_none = (0..100).filter(|_| (rig.run(100), rig.core.stats().traces).1 == 0).count();
    assert!(holds_none > 50 && rig.verdicts().len() == 1, "{holds_none}: {:?}", rig.verdicts());
    rig.shard.waits_for_bucket = false;
    rig.run(10_000);
    assert_eq!(rig.verdicts()[1..], ["4 spans"]);
}

#[test]
fn a_host_that_is_back_after_it_has_expired_is_collected() {
    let mut rig = crate::chain(Via::Direct);
    rig.kill(3);
    assert_eq!(rig.collect(0, 7100), ["3 spans, host-3 unreachable"]);
    let set_expired = |rig: &mut Rig, has_expired| {
        (rig.roster[3].departed, rig.roster[3].may_be_serving) = (has_expired, has_expired);
        rig.roster_version += 1;
    };
    set_expired(&mut rig, true);
    rig.run(70_000);
    set_expired(&mut rig, false);
    rig.start(3);
    rig.run(2000);
    assert_eq!(rig.verdicts()[1..], ["4 spans"]);
}

#[test]
fn a_host_that_resumes_on_a_quiet_cluster_is_heard_at_once() {
    let mut rig = Rig::without_wait(4);
    rig.pair(Via::Proxy);
    rig.hosts[3].stalled_until_ms = rig.now_ms + 2600;
    assert_eq!(rig.collect(0, 2500), ["2 spans, host-3 unverified"]);
    rig.run(1000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn late_work_that_was_evicted_before_it_could_be_pinned_is_a_known_loss() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Queue);
    rig.collect(0, 200);
    rig.evict(1);
    rig.offer(1, OfferReason::LateAndLost);
    rig.run(500);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-1 evicted"]);
}

#[test]
fn a_dead_hosts_unused_allowance_does_not_keep_a_live_host_from_its_grant() {
    let mut rig = Rig::new(8);
    rig.pair(Via::Direct);
    rig.hosts[1].left = 1 << 30;
    rig.collect(0, 50);
    rig.kill(1);
    rig.hosts[0].left = 1 << 20;
    rig.send_piece(0);
    rig.run(500);
    assert!(rig.hosts[0].allowed >= 1 << 20, "{}", rig.hosts[0].allowed);
}

#[test]
fn a_trace_that_is_only_judged_again_does_not_wait_for_its_open_call_again() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    rig.kill(3);
    assert_eq!(rig.collect(0, 7100), ["1 spans, ? unanswered, host-3 unverified"]);
    rig.start(3);
    rig.run(2000);
    assert_eq!(rig.verdicts()[1..], ["1 spans, ? unanswered"]);
}

#[test]
fn an_offer_of_records_that_are_stored_already_does_not_wait_for_an_open_call_again() {
    let mut rig = Rig::on_defaults(4);
    let entry = rig.begin(0, 0, "");
    rig.send_call(entry, 1, Via::Queue);
    rig.end(&[entry], 0);
    assert_eq!(rig.collect(0, 80_000), ["1 spans, ? unanswered"]);
    rig.hosts[0].released.clear();
    rig.revise(0, 500);
    assert_eq!((rig.hosts[0].released.len(), rig.revisions.len()), (1, 1));
}

#[test]
fn refusals_wait_on_their_host_while_the_store_has_no_room_for_them() {
    let mut rig = Rig::new(2);
    let refused =
        vec![RefusedTriggers { trace: rig.trace, class: Class::Slow, reason: RefusalReason::Overload, count: 1 }];
    let passed_on = [true, false].map(|is_behind| {
        rig.is_behind_with_refusals = is_behind;
        rig.run(500);
        let open = Box::new(OpenTriggers { refused: refused.clone(), refusals_made: 8, ..OpenTriggers::default() });
        rig.send(1, ToCoordinator::Status { status: Box::default(), open, made_at_ms: 0 });
        rig.run(500);
        rig.reports.pop().map(|report| (report.open.refused.len(), report.open.refusals_made))
    });
    assert_eq!(passed_on, [Some((0, 7)), Some((1, 8))]);
}

#[test]
fn the_store_is_told_of_a_lost_pool_only_if_its_roster_lacks_it() {
    use backtrail_model::Epoch;
    for is_registered in [true, false] {
        let mut rig = Rig::new(2);
        let lost = if is_registered { rig.hosts[1].info.epoch } else { Epoch(77) };
        rig.kill(1);
        (rig.hosts[1].info.epoch, rig.hosts[1].lineage) = (Epoch(78), Some(backtrail_wire::link::Lineage::Lost(lost)));
        rig.start(1);
        for _ in 0..4 {
            rig.send(1, ToCoordinator::Status { status: Box::default(), open: Box::default(), made_at_ms: 0 });
            rig.run(300);
        }
        assert_eq!(rig.unregistered_pools.pop(), (!is_registered).then_some(lost));
    }
}
