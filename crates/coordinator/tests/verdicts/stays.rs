//! A host serves from the start of its stay, which the store may learn of much later. These tests use the store's own logic.

use std::time::Duration;

use backtrail_model::{ClusterKey, Epoch, HostId, HostInfo, HostStatus};
use backtrail_wire::link::{Losses, ToCoordinator};
use backtrail_wire::stays::ToldStay;
use backtrail_wire::store::Sync;

use crate::rig::{Host, Rig, TRACE, Via};

/// A fleet of four, whose time of day is well above zero.
fn fleet() -> Rig {
    let mut rig = Rig::without_wait(4);
    rig.real_fleet = Some(Default::default());
    rig.replace_coordinator();
    rig.run(20_000);
    rig
}

/// Adds a host whose pool is made now, and which has no link yet.
fn add_host(rig: &mut Rig) -> usize {
    let name = format!("host-{}", rig.hosts.len()).into();
    let info = HostInfo { name, services: vec!["service-0".into()], epoch: Epoch(1), ..HostInfo::default() };
    let mut host = Host::default();
    (host.info, host.pool_born_ms) = (info, rig.now_ms);
    rig.hosts.push(host);
    rig.hosts.len() - 1
}

/// The first four hosts report, so that they do not expire.
fn run(rig: &mut Rig, seconds: u64) {
    for _ in 0..seconds {
        let (status, made_at_ms) = (Box::new(HostStatus { sequence: rig.now_ms, ..<_>::default() }), rig.now_ms);
        let status = ToCoordinator::Status { status, open: Default::default(), made_at_ms };
        (0..4).for_each(|host| rig.send(host, status.clone()));
        rig.run(1000);
    }
}

/// A coordinator that was cut off reaches the store again. It welcomed the host as that host's pool was made.
fn heal(rig: &mut Rig, host: usize, is_heard: bool) {
    let (info, began_unix_ms) = (rig.hosts[host].info.clone(), rig.hosts[host].pool_born_ms);
    let registered = vec![info.clone()];
    let stays = vec![ToldStay { info, has_left: false, is_heard, began_unix_ms, seen_unix_ms: began_unix_ms }];
    rig.real_fleet.as_mut().unwrap().0.sync(&Sync { registered, stays, ..Sync::default() }, rig.now_ms);
}

/// A host serves a request while the store is down. `end` removes that host, and the coordinator then restarts.
fn after_an_unlisted_stay(end: impl FnOnce(&mut Rig, usize)) -> Rig {
    let mut rig = fleet();
    rig.is_store_down = true;
    rig.run(2000);
    let newcomer = add_host(&mut rig);
    rig.start(newcomer);
    rig.run(500);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(newcomer, entry, &trail);
    end(&mut rig, newcomer);
    rig.replace_coordinator();
    rig.is_store_down = false;
    rig.run(1000);
    rig.collect(0, 7100);
    rig
}

#[test]
fn a_host_that_joins_and_dies_while_the_store_is_down_outlasts_the_coordinators() {
    for are_keepers_late in [false, true] {
        let mut kept = Vec::new();
        let mut rig = after_an_unlisted_stay(|rig, newcomer| {
            rig.kill(newcomer);
            kept = rig.hosts[3].kept_stays.clone();
            rig.hosts.iter_mut().filter(|_| are_keepers_late).for_each(|host| host.kept_stays.clear());
        });
        if are_keepers_late {
            rig.kill(3);
            rig.hosts[3].kept_stays = kept;
            rig.start(3);
            rig.run(1000);
        }
        assert_eq!(rig.verdicts()[usize::from(are_keepers_late)..], ["2 spans, host-4 unverified"]);
        let listed = rig.real_fleet.as_ref().unwrap().0.view(0).hosts;
        assert!(listed.iter().any(|host| host.entry.info.name == "host-4"));
        assert!(rig.hosts[..4].iter().all(|host| host.kept_stays.is_empty()), "the store has it now");
    }
}

#[test]
fn a_host_that_joins_and_says_goodbye_while_the_store_is_down_outlasts_the_coordinators() {
    let mut rig = after_an_unlisted_stay(|rig, newcomer| {
        let mut held = Vec::new();
        ClusterKey::default().fingerprint(TRACE).append_to(&mut held);
        rig.say_goodbye(newcomer, held, Losses::default());
        rig.kill(newcomer);
        rig.run(1000);
    });
    assert_eq!(rig.verdicts(), ["2 spans, host-4 unverified"]);

    rig.begin_trace(8_u128.into());
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 7100), ["2 spans"], "the host has left");
}

#[test]
fn a_goodbye_during_an_outage_stays_one_if_its_coordinator_lives() {
    let mut rig = fleet();
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    rig.is_store_down = true;
    let newcomer = add_host(&mut rig);
    rig.start(newcomer);
    rig.run(10_000);
    rig.say_goodbye(newcomer, Vec::new(), Losses::default());
    rig.kill(newcomer);
    rig.run(10_000);
    rig.is_store_down = false;
    run(&mut rig, 30);
    assert_eq!(rig.verdicts(), ["2 spans"]);
    let listed = rig.real_fleet.as_ref().unwrap().0.view(0).hosts;
    assert!(listed.iter().any(|it| it.entry.info.name == "host-4" && it.entry.departed && it.unknown.is_empty()));
}

#[test]
fn a_host_that_joins_and_dies_in_a_zone_that_is_cut_off_is_a_gap() {
    for (cut_s, is_sealer_dead) in [(20, false), (80, false), (20, true), (80, true), (1000, false), (1000, true)] {
        let mut rig = fleet();
        let newcomer = add_host(&mut rig);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(newcomer, entry, &trail);
        assert_eq!(rig.collect(0, 300), ["2 spans"]);
        run(&mut rig, cut_s);
        if is_sealer_dead {
            rig.replace_coordinator();
        }
        heal(&mut rig, newcomer, false);
        run(&mut rig, 5);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-4 unverified"], "{cut_s} s, {is_sealer_dead}");
    }
}

#[test]
fn a_host_that_joins_and_says_goodbye_in_a_zone_that_is_cut_off_is_a_gap() {
    let mut rig = fleet();
    let newcomer = add_host(&mut rig);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(newcomer, entry, &trail);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    run(&mut rig, 80);
    // The zone's coordinator registers the host, and then sends its goodbye and its stay together.
    let (info, began_unix_ms) = (rig.hosts[newcomer].info.clone(), rig.hosts[newcomer].pool_born_ms);
    let (registered, departed) = (vec![info.clone()], vec![HostId::of(&info.name)]);
    let stays = vec![ToldStay { info, has_left: true, is_heard: false, began_unix_ms, seen_unix_ms: rig.now_ms }];
    for sync in [Sync { registered, ..Sync::default() }, Sync { departed, stays, ..Sync::default() }] {
        rig.real_fleet.as_mut().unwrap().0.sync(&sync, rig.now_ms);
    }
    run(&mut rig, 5);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-4 unverified"]);
}

/// Host 3 says goodbye while the store is down. It joins again where no coordinator of ours hears it, serves a request and dies.
/// A keeper's word of that stay reaches the store before the goodbye or after it, and may end with a second goodbye.
#[test]
fn a_stay_that_only_keepers_know_is_a_gap_whenever_the_goodbye_before_it_arrives() {
    for (is_told_first, has_left) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = fleet();
        run(&mut rig, 5);
        rig.is_store_down = true;
        rig.run(1000);
        rig.say_goodbye(3, Vec::new(), Losses::default());
        rig.kill(3);
        rig.run(20_000);
        let (info, began_unix_ms) = (rig.hosts[3].info.clone(), rig.now_ms);
        rig.run(1000);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(3, entry, &trail);
        rig.collect(0, 10_000);
        let seen_unix_ms = if has_left { rig.now_ms } else { began_unix_ms };
        let stays = vec![ToldStay { info, has_left, is_heard: false, began_unix_ms, seen_unix_ms }];
        rig.is_store_down = false;
        if !is_told_first {
            rig.run(5000);
        }
        rig.real_fleet.as_mut().unwrap().0.sync(&Sync { stays, ..Sync::default() }, rig.now_ms);
        rig.run(30_000);
        let verdicts = rig.verdicts();
        assert_eq!(verdicts.last().unwrap(), "2 spans, host-3 unverified", "{is_told_first}, {has_left}: {verdicts:?}");
    }
}

#[test]
fn a_host_that_joins_again_after_a_goodbye_which_its_coordinator_missed_outlasts_that_coordinator() {
    let mut rig = fleet();
    rig.is_store_down = true;
    rig.kill(3);
    rig.run(1000);
    let id = HostId::of("host-3");
    let goodbye = Sync { departed: vec![id], departed_unix_ms: vec![(id, rig.now_ms)], ..Sync::default() };
    rig.real_fleet.as_mut().unwrap().0.sync(&goodbye, rig.now_ms);
    for _ in 0..20 {
        rig.run(1000);
        rig.real_fleet.as_mut().unwrap().0.sync(&Sync::default(), rig.now_ms);
    }
    rig.start(3);
    rig.run(1000);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(3, entry, &trail);
    rig.kill(3);
    rig.replace_coordinator();
    rig.is_store_down = false;
    rig.run(1000);
    assert_eq!(rig.collect(0, 7100), ["2 spans, host-3 unverified"]);
}

#[test]
fn a_host_that_only_another_coordinator_knew_answers_for_the_watches_that_it_overlapped() {
    for (joins_s, has_visit, rolls, verdict) in
        [(5, true, 1.., "3 spans"), (5, false, 1.., "2 spans"), (80, false, 0.., "2 spans")]
    {
        for is_sealer_dead in [false, true] {
            let mut rig = fleet();
            let (entry, trail) = rig.pair(Via::Proxy);
            assert_eq!(rig.collect(0, 300), ["2 spans"]);
            run(&mut rig, joins_s);
            let newcomer = add_host(&mut rig);
            has_visit.then(|| rig.visit(newcomer, entry, &trail));
            run(&mut rig, 500);
            if is_sealer_dead {
                rig.replace_coordinator();
            }
            heal(&mut rig, newcomer, true);
            run(&mut rig, 2);
            rig.start(newcomer);
            run(&mut rig, 20);
            let (heard, verdicts) = (rig.hosts[newcomer].rolls_heard, rig.verdicts());
            assert!(rolls.contains(&heard) && (heard == 0) == (joins_s == 80), "{heard} roll calls");
            assert!(verdicts.last().unwrap().starts_with(verdict), "{verdicts:?}");
            assert!(has_visit || verdicts.len() == 1, "{verdicts:?}");
        }
    }
}

#[test]
fn a_host_that_joins_late_clears_the_traces_that_it_had_no_part_in() {
    let mut rig = fleet();
    let newcomer = add_host(&mut rig);
    run(&mut rig, 1);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    run(&mut rig, 80);
    heal(&mut rig, newcomer, false);
    run(&mut rig, 30);
    rig.start(newcomer);
    run(&mut rig, 20);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-4 unverified", "2 spans"]);
}

#[test]
fn a_latecomer_that_has_forgotten_the_time_of_a_request_is_its_gap() {
    let mut rig = fleet();
    let newcomer = add_host(&mut rig);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    rig.hosts[newcomer].forgot_ms = Some(rig.now_ms);
    run(&mut rig, 80);
    heal(&mut rig, newcomer, true);
    rig.start(newcomer);
    run(&mut rig, 20);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-4 unverified"]);
}

#[test]
fn a_zone_that_returns_lifts_no_gap_before_its_newcomer_has_one() {
    let mut rig = fleet();
    rig.kill(3);
    let newcomer = add_host(&mut rig);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(newcomer, entry, &trail);
    assert_eq!(rig.collect(0, 80_000), ["2 spans, host-3 unverified"]);
    let (info, began_at_ms) = (rig.hosts[newcomer].info.clone(), rig.hosts[newcomer].pool_born_ms as i64);
    rig.hosts[3].kept_stays = vec![backtrail_wire::stays::KeptStay { info, began_at_ms, ..<_>::default() }];
    rig.start(3);
    run(&mut rig, 20);
    let verdicts = rig.verdicts();
    assert!(!verdicts.contains(&"2 spans".into()), "{verdicts:?}");
    assert_eq!(verdicts.last().unwrap(), "2 spans, host-4 unverified");
}

#[test]
fn a_coordinator_that_was_cut_off_answers_for_the_hosts_that_joined_meanwhile() {
    let mut rig = fleet();
    let (entry, trail) = rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    rig.is_store_down = true;
    let newcomer = add_host(&mut rig);
    rig.visit(newcomer, entry, &trail);
    heal(&mut rig, newcomer, true);
    rig.run(80_000);
    rig.is_store_down = false;
    run(&mut rig, 10);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-4 unverified"]);
}

/// The store hears from a coordinator that is on its side of a cut.
fn sync_elsewhere(rig: &mut Rig, registered: Vec<HostInfo>) {
    rig.real_fleet.as_mut().unwrap().0.sync(&Sync { registered, ..Sync::default() }, rig.now_ms);
}

#[test]
fn a_seal_that_was_made_in_a_cut_is_not_stored_without_a_host_that_the_store_had_listed() {
    for (export_delay_s, cut_s, dials) in [(0, 2, false), (0, 12, true), (6, 12, false), (6, 12, true), (6, 300, true)]
    {
        let mut rig = Rig::with_export_delay(4, Duration::from_secs(export_delay_s));
        rig.real_fleet = Some(Default::default());
        rig.replace_coordinator();
        rig.run(20_000);
        rig.is_store_down = true;
        rig.run(1000);
        let newcomer = add_host(&mut rig);
        let info = rig.hosts[newcomer].info.clone();
        sync_elsewhere(&mut rig, vec![info]);
        rig.run(1000);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(newcomer, entry, &trail);
        rig.collect(0, cut_s * 1000);
        rig.is_store_down = false;
        dials.then(|| rig.start(newcomer));
        run(&mut rig, 10);
        let expected = if dials { "3 spans" } else { "2 spans, host-4 unverified" };
        assert_eq!(rig.verdicts()[0], expected, "{export_delay_s} s of delay, and a cut of {cut_s} s");
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: only as_of")]
fn known_issue_a_seal_covers_a_host_that_was_listed_during_its_wait_in_a_cut() {
    let mut rig = Rig::on_defaults(4);
    rig.real_fleet = Some(Default::default());
    rig.replace_coordinator();
    rig.run(20_000);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.collect(0, 1000);
    rig.is_store_down = true;
    let newcomer = add_host(&mut rig);
    let info = rig.hosts[newcomer].info.clone();
    sync_elsewhere(&mut rig, vec![info]);
    rig.run(1000);
    rig.visit(newcomer, entry, &trail);
    rig.run(10_000);
    rig.is_store_down = false;
    run(&mut rig, 15);
    assert_eq!(rig.verdicts().last().unwrap(), "2 spans, host-4 unverified");
    assert_ne!(rig.verdicts()[0], "2 spans", "KNOWN ISSUE: only as_of is confirmed against the roster");
}

#[test]
fn a_seal_that_was_made_in_an_outage_is_stored_as_it_is_if_hosts_joined_only_after_it() {
    let mut rig = fleet();
    rig.is_store_down = true;
    rig.run(1000);
    rig.pair(Via::Proxy);
    rig.collect(0, 100_000);
    rig.hosts[3].forgot_ms = Some(rig.now_ms - 60_000);
    let newcomer = add_host(&mut rig);
    rig.start(newcomer);
    rig.run(1000);
    rig.is_store_down = false;
    run(&mut rig, 5);
    assert_eq!((&*rig.verdicts()[0], rig.core.stats().conflicts), ("2 spans", 0));
}

/// A host joins a zone that is cut off, and changes in some way before the cut ends. Returns the last verdict on a trace of that time.
fn after_a_latecomers_no(change: impl FnOnce(&mut Host, u64)) -> String {
    let mut rig = fleet();
    let newcomer = add_host(&mut rig);
    run(&mut rig, 1);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    run(&mut rig, 5);
    let (changed_ms, began_ms) = (rig.now_ms, rig.hosts[newcomer].pool_born_ms);
    run(&mut rig, 80);
    change(&mut rig.hosts[newcomer], changed_ms);
    let pool_born_ms = std::mem::replace(&mut rig.hosts[newcomer].pool_born_ms, began_ms);
    heal(&mut rig, newcomer, true);
    rig.hosts[newcomer].pool_born_ms = pool_born_ms;
    rig.start(newcomer);
    run(&mut rig, 20);
    rig.verdicts().pop().unwrap()
}

#[test]
fn a_latecomers_no_counts_if_its_pool_is_as_old_as_its_stay() {
    assert_eq!(after_a_latecomers_no(|_, _| ()), "2 spans");
}

#[test]
fn a_latecomer_whose_pool_is_younger_than_its_stay_cannot_say_no() {
    assert_eq!(after_a_latecomers_no(|host, now_ms| host.pool_born_ms = now_ms), "2 spans, host-4 unverified");
}

#[test]
fn a_latecomer_with_a_stock_sdk_cannot_say_no() {
    assert_eq!(after_a_latecomers_no(|host, _| host.info.uncounted = true), "2 spans, host-4 unverified");
}

#[test]
fn a_host_that_was_removed_while_a_coordinator_was_cut_off_stays_removed() {
    for (is_heard_after_removal, verdict) in [(false, "2 spans"), (true, "2 spans, host-4 unverified")] {
        let mut rig = fleet();
        rig.is_store_down = true;
        rig.run(1000);
        let newcomer = add_host(&mut rig);
        let info = rig.hosts[newcomer].info.clone();
        rig.start(newcomer);
        sync_elsewhere(&mut rig, vec![info.clone()]);
        let pass = |rig: &mut Rig| {
            for _ in 0..10 {
                run(rig, 1);
                sync_elsewhere(rig, Vec::new());
            }
        };
        pass(&mut rig);
        (!is_heard_after_removal).then(|| rig.kill(newcomer));
        pass(&mut rig);
        rig.real_fleet.as_mut().unwrap().0.remove_host(HostId::of(&info.name), rig.now_ms);
        pass(&mut rig);
        is_heard_after_removal.then(|| rig.kill(newcomer));
        rig.is_store_down = false;
        run(&mut rig, 5);
        rig.pair(Via::Proxy);
        assert_eq!(rig.collect(0, 7100), [verdict]);
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: nothing that the store can reach")]
fn known_issue_no_trace_is_complete_without_a_host_that_only_a_zone_which_is_cut_off_knows() {
    let mut rig = fleet();
    let newcomer = add_host(&mut rig);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(newcomer, entry, &trail);
    assert_ne!(rig.collect(0, 300), ["2 spans"], "KNOWN ISSUE: nothing that the store can reach has heard of it");
}

#[test]
fn a_visit_that_has_hung_for_long_stops_running_with_its_pool_though_the_coordinators_restart_with_it() {
    let mut rig = fleet();
    rig.begin(1, 0, "");
    rig.collect(1, 1000);
    run(&mut rig, 430);
    assert_eq!(rig.verdicts(), ["1 spans, host-1 running"]);
    rig.lose_pool(1);
    rig.replace_coordinator();
    run(&mut rig, 75);
    assert_eq!(rig.verdicts()[1..], ["1 spans, host-1 crashed"]);
}
