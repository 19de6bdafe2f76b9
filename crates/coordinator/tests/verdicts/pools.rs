//! Which of a host's pools is the live one.

use backtrail_model::Epoch;
use backtrail_model::{Class, HostId, Trigger, TriggerId};
use backtrail_wire::link::{OfferReason, ToCoordinator};

use crate::rig::{Rig, Via};

#[test]
fn a_new_pool_is_registered_only_once_it_has_answered() {
    let mut rig = Rig::new(2);
    rig.hosts[1].is_paused = true;
    rig.lose_pool(1);
    rig.run(1000);
    assert_eq!(rig.roster[1].info.epoch, Epoch(1));
    rig.hosts[1].is_paused = false;
    rig.lose_pool(1);
    rig.run(1000);
    assert_eq!((rig.roster[1].info.epoch, &rig.roster[1].lost_epochs[..]), (Epoch(3), &[Epoch(1)][..]));
}

#[test]
fn a_dead_pools_hello_that_is_read_late_does_not_lock_out_the_live_one() {
    let mut rig = Rig::new(2);
    for (epoch, is_dead) in [(3, false), (2, true), (3, false)] {
        rig.hosts[1].is_paused = is_dead;
        rig.describe(1, |info| info.epoch = Epoch(epoch));
        rig.run(1000);
    }
    assert_eq!((rig.roster[1].info.epoch, rig.hosts[1].is_rejected), (Epoch(3), false));
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 100), ["2 spans"]);
}

#[test]
fn a_pool_that_another_has_replaced_is_rejected() {
    let mut rig = Rig::new(2);
    for epoch in [2, 1] {
        rig.describe(1, |info| info.epoch = Epoch(epoch));
        rig.run(1000);
    }
    assert_eq!((rig.roster[1].info.epoch, rig.hosts[1].is_rejected), (Epoch(2), true));
}

#[test]
fn a_span_that_was_read_into_two_pools_is_counted_once() {
    assert_eq!(read_into_two_pools(Rig::new(2).declaring_all_calls_direct()), ["2 spans"]);
    assert_eq!(read_into_two_pools(Rig::new(2)), ["2 spans, host-0 unverified"]);
}

fn read_into_two_pools(mut rig: Rig) -> Vec<String> {
    let entry = rig.begin(0, 0, "");
    let callee = rig.call(entry, 1, Via::Direct);
    let unread = rig.remove(entry, |_| true);
    rig.append(0, &unread);
    rig.collect(0, 100);
    rig.lose_pool(0);
    rig.append(0, &unread);
    rig.end(&[entry, callee], 0);
    rig.run(1000);
    rig.verdicts()
}

#[test]
fn a_trigger_that_outlives_its_requests_only_pool_names_the_crash() {
    let mut rig = Rig::new(3);
    rig.visit(1, 0, "");
    rig.lose_pool(1);
    rig.run(1000);
    let id = TriggerId { host: HostId::of("host-1"), epoch: rig.hosts[1].info.epoch, sequence: 1 };
    let trigger = Trigger::new(id, Class::Error, 0, 1);
    rig.offer(1, OfferReason::Fired { repeats: 0, trigger, cause: <_>::default() });
    rig.run(500);
    assert_eq!(rig.verdicts(), ["0 spans, ? unverified, host-1 crashed"]);
}

#[test]
fn a_trigger_that_outlives_its_pool_is_not_waited_for_because_its_host_has_an_exporter() {
    let mut rig = Rig::new(2);
    rig.describe(0, |info| info.uncounted = true);
    rig.visit(0, 0, "");
    rig.lose_pool(0);
    rig.run(1000);
    assert_eq!(rig.collect(0, 1000), ["0 spans, ? unverified, host-0 crashed"]);
}

#[test]
fn the_spans_of_a_running_visit_are_counted_once_though_its_pool_takes_a_new_epoch() {
    let mut rig = Rig::new(2);
    rig.begin(0, 0, "");
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-0 running"]);
    rig.describe(0, |info| info.epoch = Epoch(2));
    rig.run(500);
    rig.fire(0, Class::Manual);
    rig.run(7100);
    assert!(
        rig.verdicts().len() > 1 && rig.verdicts().iter().all(|it| it.starts_with("1 spans")),
        "{:?}",
        rig.verdicts()
    );
}

#[test]
fn a_pool_that_dials_again_is_told_how_far_it_had_got_and_a_new_pool_is_not() {
    let mut rig = Rig::new(2);
    [5, 9].into_iter().for_each(|transaction| rig.send(1, ToCoordinator::Progress { transaction }));
    rig.describe(1, |_| {});
    rig.run(1000);
    rig.lose_pool(1);
    rig.run(1000);
    assert_eq!(rig.hosts[1].heard_of, [9]);
}

#[test]
fn a_new_coordinator_tells_a_pool_of_its_last_report_in_the_store() {
    let mut rig = Rig::new(2);
    rig.roster.iter_mut().for_each(|entry| entry.status_sequence = 9);
    rig.replace_coordinator();
    assert_eq!(rig.hosts[1].reported, [9], "it dialled before the roster was read");
    rig.start(1);
    rig.run(1000);
    assert_eq!(rig.hosts[1].reported, [9, 9]);
    rig.roster.iter_mut().for_each(|entry| entry.status_sequence = 0);
    rig.lose_pool(1);
    rig.run(1000);
    assert_eq!(rig.hosts[1].reported, [9, 9], "a new pool has made no report");
}

#[test]
fn a_pool_whose_clock_has_lost_time_may_be_a_restored_snapshot_and_vouches_for_nothing() {
    for (clock_lost_ms, is_restored) in [(0, false), (1500, false), (2500, true), (20_000, true)] {
        let mut rig = Rig::new(4);
        rig.kill(2);
        rig.pair(Via::Proxy);
        rig.run(20_000);
        rig.hosts[2].clock_lost_ms = clock_lost_ms;
        rig.start(2);
        let verdict = if is_restored { "2 spans, host-2 unverified" } else { "2 spans" };
        assert_eq!(rig.collect(0, 7100), [verdict]);
        assert_eq!(rig.hosts[2].heard_of.contains(&u64::MAX), is_restored);
        // It is told on each link, until it has a new epoch.
        rig.hosts[2].heard_of.clear();
        rig.describe(2, |_| {});
        rig.run(1000);
        assert_eq!(std::mem::take(&mut rig.hosts[2].heard_of).contains(&u64::MAX), is_restored);
        rig.hosts[2].clock_lost_ms = 0;
        rig.lose_pool(2);
        rig.run(1000);
        assert_eq!(rig.hosts[2].heard_of, [0; 0]);
        assert!(rig.revisions.last().unwrap().1.gaps.iter().all(|gap| !gap.awaits_host()));
    }
}

/// Host 1 takes a new epoch, and its pool then has an open visit. That began before its agent stopped (0), while it was
/// down (1) or afterwards (2).
pub fn open_across_epochs(begins_in: usize) -> Rig {
    let mut rig = Rig::new(2);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    for step in 0..3 {
        if step == 1 {
            rig.hosts[1].copy_ends_at_ms = Some(rig.now_ms);
            rig.kill(1);
        } else if step == 2 {
            (rig.hosts[1].pool_born_ms, rig.hosts[1].info.epoch) = (rig.now_ms, Epoch(2));
            rig.start(1);
        }
        rig.run(1500);
        if step == begins_in {
            rig.begin(1, entry, &trail);
        }
        rig.run(1500);
    }
    rig
}

#[test]
fn a_visit_that_is_open_in_an_older_copy_of_its_pool_does_not_stay_running() {
    for (begins_in, verdict) in ["host-1 crashed", "host-1 running", "host-1 running"].into_iter().enumerate() {
        let mut rig = open_across_epochs(begins_in);
        assert!(rig.collect(0, 57_000)[0].contains("host-1 running"));
        // Its agent offers the trace when it gives up on the end.
        assert!(rig.revise(1, 7100).contains(verdict), "{:?}", rig.verdicts());
    }
}

#[test]
fn a_visit_that_began_while_its_agent_hung_is_not_crashed_with_that_pool() {
    let mut rig = Rig::new(2);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    rig.hosts[1].is_paused = true;
    rig.run(200);
    rig.begin(1, entry, &trail);
    rig.run(500);
    rig.kill(1);
    rig.run(500);
    (rig.hosts[1].pool_born_ms, rig.hosts[1].info.epoch, rig.hosts[1].is_paused) = (rig.now_ms, Epoch(2), false);
    rig.start(1);
    rig.run(33_000);
    let first = rig.collect(0, 7100).remove(0);
    assert!(!first.contains("host-1 crashed"), "a record that waited in a ring passes for one in a copy");
    assert!(first.contains("host-1 running"), "{first}");
}

#[test]
fn a_new_coordinator_knows_that_a_visit_in_an_older_copy_is_not_running() {
    let mut rig = open_across_epochs(0);
    rig.replace_coordinator();
    rig.collect(0, 57_000);
    assert!(!rig.revise(1, 7100).contains("running"), "a visit in an older copy stays `running`");
}

#[test]
fn a_host_that_leaves_before_its_clock_is_measured_is_no_newcomer_and_its_old_losses_stay_old() {
    let mut rig = Rig::new(4);
    rig.run(200_000);
    rig.pair(Via::Direct);
    rig.run(100);
    rig.start_coordinator(Default::default());
    let losses = backtrail_wire::link::Losses { dropped_at_ms: Some(1000), forgot_at_ms: Some(1000) };
    rig.say_goodbye(3, Vec::new(), losses);
    rig.kill(3);
    rig.list_as_departed(3, true);
    rig.run(1500);
    assert_eq!(rig.collect(0, 7100), ["2 spans"]);
}
