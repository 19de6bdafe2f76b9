//! Hosts that stay silent: what they cost other traces, and what is said of them.

use backtrail_model::{Class, Doubt, HostInfo, RosterEntry};
use backtrail_wire::store::{StoreReply, StoreRequest};

use crate::rig::{Rig, TRACE, Via};

/// The store finds that host 2 has been silent for five minutes.
fn with_an_expired_host() -> Rig {
    let mut rig = Rig::new(4);
    rig.kill(2);
    set_entry(&mut rig, |entry| (entry.departed, entry.may_be_serving) = (true, true));
    rig.run(100_000);
    rig
}

fn set_entry(rig: &mut Rig, change: impl FnOnce(&mut RosterEntry)) {
    change(rig.roster.iter_mut().find(|entry| entry.info.name == "host-2").unwrap());
    rig.roster_version += 1;
}

#[test]
fn a_host_is_listed_however_long_it_is_silent_and_costs_no_wait() {
    for (via, verdict) in [(Via::Proxy, "2 spans, host-2 unverified"), (Via::Direct, "2 spans")] {
        let mut rig = with_an_expired_host().declaring_all_calls_direct();
        rig.pair(via);
        assert_eq!(rig.collect(0, 100), [verdict]);

        let mut rig = with_an_expired_host();
        rig.pair(via);
        assert_eq!(rig.collect(0, 100), ["2 spans, host-2 unverified"]);
    }
}

#[test]
fn a_silent_host_that_is_removed_is_listed_for_no_later_request() {
    let mut rig = with_an_expired_host();
    set_entry(&mut rig, |entry| entry.may_be_serving = false);
    rig.run(1000);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 100), ["2 spans"]);
}

#[test]
fn the_silent_hosts_that_the_roster_does_not_list_share_a_gap() {
    let mut rig = Rig::new(4);
    let info = HostInfo { name: RosterEntry::OTHERS.into(), ..HostInfo::default() };
    rig.roster.push(RosterEntry { info, departed: true, may_be_serving: true, ..RosterEntry::default() });
    rig.roster_version += 1;
    rig.run(1000);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 100), ["2 spans, ? unverified"]);
}

#[test]
fn a_reader_is_soon_told_which_silent_host_may_have_a_trace_that_no_other_has() {
    let mut fresh = Rig::new(4);
    fresh.kill(2);
    for (mut rig, awaited) in [(fresh, Some(vec!["host-2".into()])), (with_an_expired_host(), None)] {
        rig.fire(0, Class::Manual);
        rig.run(1500);
        rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
        rig.run(10);
        assert_eq!(rig.pending, awaited);
    }
}

#[test]
fn a_zones_hosts_that_fall_silent_do_not_cut_the_limit() {
    let mut rig = Rig::new(12);
    rig.hosts.iter_mut().for_each(|host| host.delay_ms = 80);
    rig.run(3000);
    let limit = rig.core.stats().pull_window;
    rig.hosts[8..].iter_mut().for_each(|host| host.is_paused = true);
    let entry = rig.begin(0, 0, "");
    rig.end(&[entry], 0);
    rig.fire(0, Class::Error);
    for _ in 0..40 {
        rig.run(100);
        assert_eq!(rig.core.stats().pull_window, limit, "at {} ms", rig.now_ms);
    }
}

#[test]
fn dead_hosts_do_not_make_their_coordinator_seem_slow() {
    let mut rig = Rig::new(7);
    rig.pair(Via::Proxy);
    rig.hosts[4..].iter_mut().for_each(|host| host.is_paused = true);
    rig.collect(0, 900);
    assert!(rig.core.stats().round_trip_us < 50_000, "{:?}", rig.core.stats());
}

#[test]
fn a_congested_coordinator_waits_for_a_queued_answer_before_a_later_revision() {
    for queued_for_ms in [0, 500] {
        let mut rig = Rig::without_wait(8);
        let (entry, trail) = rig.pair(Via::Queue);
        rig.collect(0, 500);
        rig.hosts.iter_mut().for_each(|host| host.delay_ms = 400);
        rig.run(queued_for_ms);
        rig.hosts[3].delay_ms = 3000;
        rig.visit(2, entry, &trail);
        rig.revise(2, 9000);
        assert_eq!(rig.verdicts(), ["2 spans", "3 spans"], "{queued_for_ms} ms");
    }
}

#[test]
fn a_coordinator_that_was_paused_reads_the_roster_before_it_believes_a_roll_call() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Proxy);
    rig.now_ms += 5000;
    rig.roster.push(RosterEntry {
        info: HostInfo { name: "host-9".into(), ..HostInfo::default() },
        ..RosterEntry::default()
    });
    rig.roster_version += 1;
    rig.is_store_down = true;
    rig.collect(0, 100);
    rig.is_store_down = false;
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["2 spans, host-9 unverified"]);
}

#[test]
fn a_new_pool_that_leaves_before_it_has_registered_does_not_speak_for_the_old_one() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.lose_pool(0);
    rig.say_goodbye(0, Default::default(), Default::default());
    rig.kill(0);
    rig.roster.iter_mut().for_each(|entry| entry.departed = entry.info.name == "host-0");
    rig.roster_version += 1;
    rig.run(500);
    assert_eq!(rig.collect(1, 7100), ["1 spans, ? unverified, host-0 crashed"]);
}

#[test]
fn a_request_from_before_the_last_unlisted_host_left_is_not_complete() {
    for (left_ms_ago, verdict) in [(1_000, "2 spans, ? unverified"), (9_000, "2 spans")] {
        let mut rig = Rig::new(4);
        let info = HostInfo { name: RosterEntry::LEFT.into(), ..HostInfo::default() };
        rig.roster.push(RosterEntry { info, departed: true, departed_ms_ago: 600_000, ..RosterEntry::default() });
        rig.roster_version += 1;
        rig.run(10_000);
        rig.pair(Via::Proxy);
        rig.run(5_000);
        rig.roster.last_mut().unwrap().departed_ms_ago = left_ms_ago;
        rig.roster_version += 1;
        rig.run(1000);
        assert_eq!(rig.collect(0, 500), [verdict]);
    }
}

#[test]
fn a_hung_host_that_is_removed_stays_removed_though_its_link_is_open() {
    let mut rig = Rig::new(4);
    rig.hosts[2].is_paused = true;
    rig.run(12_000);
    set_entry(&mut rig, |entry| entry.departed = true);
    rig.run(2_000);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 3_000), ["2 spans"]);
}

#[test]
fn a_new_coordinator_denies_no_trace_until_the_hosts_have_had_time_to_dial() {
    for has_trigger in [false, true] {
        let mut rig = Rig::new(4);
        rig.begin(0, 0, "");
        rig.kill(0);
        rig.replace_coordinator();
        rig.pending = Some(vec!["no answer yet".into()]);
        rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
        rig.run(500);
        assert!(rig.pending.is_some());
        if has_trigger {
            rig.start(0);
            rig.fire(0, Class::Error);
        }
        rig.run(1500);
        assert_eq!(rig.pending, has_trigger.then(Vec::new));
    }
}

#[test]
fn a_new_coordinator_denies_no_trace_while_its_hosts_may_still_offer_it_to_a_peer_that_has_yet_to_start() {
    let mut rig = Rig::new(4);
    rig.begin(0, 0, "");
    rig.roster.iter_mut().for_each(|entry| entry.status_sequence = 1);
    rig.start_coordinator(Default::default());
    rig.run(200);
    rig.pending = Some(vec!["no answer yet".into()]);
    rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
    rig.run(700);
    assert!(rig.pending.is_some());
    rig.run(900);
    assert_eq!(rig.pending, None);
}

#[test]
fn a_dialled_host_that_had_left_is_no_longer_unreachable_once_it_is_back() {
    for (has_left, is_forgotten) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(4);
        if has_left {
            rig.say_goodbye(1, Default::default(), Default::default());
        }
        rig.kill(1);
        rig.list_as_departed(1, has_left);
        rig.run(500);
        let entry = rig.begin(0, 0, "");
        rig.send_call(entry, 1, Via::Dialled);
        rig.end(&[entry], 0);
        assert_eq!(rig.collect(0, 7100), ["1 spans, host-1 unreachable"]);
        if is_forgotten {
            rig.roster.retain(|entry| entry.info.name != "host-1");
            rig.run(70_000);
        }
        rig.start(1);
        if !is_forgotten {
            rig.list_as_departed(1, false);
        }
        rig.run(20_000);
        assert_eq!(rig.verdicts().pop().unwrap(), "1 spans, host-1 unanswered");
    }
}

#[test]
fn a_host_that_returns_from_a_long_silence_during_a_roll_call_is_not_called_evicted() {
    for back_after_ms in [100, 900, 5900, 6300] {
        let mut rig = Rig::new(4);
        rig.kill(1);
        rig.list_as_departed(1, true);
        rig.roster.iter_mut().for_each(|entry| entry.may_be_serving = entry.departed);
        rig.run(500);
        let entry = rig.begin(0, 0, "");
        rig.send_call(entry, 1, Via::Dialled);
        rig.end(&[entry], 0);
        rig.hosts[2].delay_ms = 800;
        rig.collect(0, back_after_ms);
        rig.start(1);
        rig.list_as_departed(1, false);
        rig.roster.iter_mut().for_each(|entry| entry.may_be_serving = false);
        rig.run(30_000);
        assert!(rig.verdicts().iter().all(|it| !it.contains("evicted")), "{back_after_ms}: {:?}", rig.verdicts());
        assert_eq!(rig.verdicts().pop().unwrap(), "1 spans, host-1 unanswered");
    }
}

#[test]
fn a_manual_trigger_whose_hosts_are_all_silent_is_stored_once_one_is_back() {
    let mut rig = Rig::new(4);
    rig.visit(1, 0, "");
    rig.kill(1);
    rig.fire(0, Class::Manual);
    rig.run(10_000);
    assert!(rig.verdicts().is_empty(), "its ID may be mistyped");
    rig.start(1);
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["1 spans"]);
}

#[test]
fn a_host_that_has_long_been_silent_is_not_late_after_the_coordinators_own_trouble() {
    let mut rig = Rig::on_defaults(4);
    rig.hosts[3].is_paused = true;
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 12_000), ["2 spans, host-3 unverified"]);
    rig.begin_trace(1_u128.into());
    rig.pair(Via::Proxy);
    rig.collect(0, 1_000);
    // The trigger has the trace judged again just after a pause.
    rig.now_ms += 1_200;
    rig.run(300);
    rig.collect(2, 100);
    assert_eq!(rig.core.draft(rig.trace).unwrap().gaps[0].cause, Some(Doubt::Unreachable));
    rig.is_store_down = true;
    rig.run(300);
    let hosts =
        rig.core.poll_store().find_map(|it| if let StoreRequest::Sync(it) = it { Some(it.vitals.hosts) } else { None });
    assert_eq!(hosts, Some(3), "it counts for no weight either");
}

#[test]
fn a_running_visit_that_is_lost_with_its_pool_is_news_though_another_running_host_is_silent() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Direct);
    assert_eq!(rig.collect(0, 80_000), ["2 spans, host-0 running, host-1 running"]);
    rig.kill(0);
    rig.run(5_000);
    rig.lose_pool(1);
    rig.run(15_000);
    assert_eq!(rig.verdicts().last().unwrap(), "2 spans, host-0 unreachable, host-1 crashed");
}
