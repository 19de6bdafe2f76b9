//! A host that is not shown to have kept a watch gets a gap, and a goodbye clears its host only of what it shows.

use backtrail_model::{ClusterKey, Epoch, HostInfo, RosterEntry};
use backtrail_wire::link::Losses;

use crate::rig::{Host, Rig, Via};
use crate::watch::watched;

/// Changes what the store's roster says of a host.
fn list(rig: &mut Rig, host: usize, change: impl FnOnce(&mut RosterEntry)) {
    let name = &rig.hosts[host].info.name;
    change(rig.roster.iter_mut().find(|entry| entry.info.name == *name).unwrap());
    rig.roster_version += 1;
}

fn list_goodbye(rig: &mut Rig, host: usize) {
    list(rig, host, |entry| (entry.departed, entry.has_said_goodbye) = (true, true));
}

#[test]
fn a_goodbye_does_not_speak_for_a_host_that_has_served_and_left_again() {
    for was_heard in [true, false] {
        let mut rig = Rig::new(4);
        if was_heard {
            rig.say_goodbye(3, Vec::new(), Losses::default());
        }
        rig.kill(3);
        list_goodbye(&mut rig, 3);
        rig.run(5000);
        let (entry, trail) = rig.pair(Via::Queue);
        rig.visit(3, entry, &trail);
        rig.run(1000);
        list(&mut rig, 3, |entry| entry.status_sequence += 1);
        rig.run(1000);
        assert_eq!(rig.collect(0, 1000), ["2 spans, host-3 unverified"], "{was_heard}");
    }
}

/// A watched trace, whose coordinator may have been replaced.
fn watched_by(has_heir: bool) -> Rig {
    let mut rig = Rig::new(4);
    watched(&mut rig);
    if has_heir {
        rig.replace_coordinator();
        rig.inherit(&[]);
    }
    rig.run(5000);
    rig
}

/// Host 4 joins through another coordinator, and does not reach this one.
fn join_unheard(rig: &mut Rig) {
    let info = HostInfo { name: "host-4".into(), epoch: Epoch(1), ..HostInfo::default() };
    rig.roster.push(RosterEntry { info: info.clone(), ..RosterEntry::default() });
    rig.hosts.push(Host::default());
    (rig.hosts[4].info, rig.hosts[4].pool_born_ms) = (info, rig.now_ms);
    rig.roster_version += 1;
}

#[test]
fn a_host_whose_goodbye_was_not_heard_has_not_kept_the_watch() {
    for (has_heir, host, stay_ms) in
        [(false, 3, 0), (false, 4, 0), (false, 4, 100_000), (true, 3, 0), (true, 4, 100_000)]
    {
        let mut rig = watched_by(has_heir);
        if host == 4 {
            join_unheard(&mut rig)
        } else {
            rig.kill(host)
        }
        rig.run(stay_ms);
        list_goodbye(&mut rig, host);
        rig.run(2000);
        assert_eq!(rig.verdicts()[1..], [format!("2 spans, host-{host} unverified")], "{has_heir} {stay_ms}");
    }
}

#[test]
fn a_pool_whose_goodbye_was_not_heard_is_in_doubt_though_another_has_followed_it() {
    let mut rig = watched_by(false);
    rig.kill(3);
    list(&mut rig, 3, |it| (it.info.epoch, it.lost_epochs, it.follows_goodbye) = (Epoch(2), vec![Epoch(1)], true));
    (rig.hosts[3].info.epoch, rig.hosts[3].pool_born_ms) = (Epoch(2), rig.now_ms);
    rig.run(1000);
    rig.start(3);
    rig.run(2000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-3 unverified"]);
}

#[test]
fn a_host_that_leaves_before_it_has_answered_the_watched_rounds_is_judged_by_its_goodbye() {
    for (has_heir, has_late_work) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut rig = watched_by(has_heir);
        join_unheard(&mut rig);
        rig.hosts[4].holds_back_roll_calls = Some(Vec::new());
        rig.start(4);
        rig.run(500);
        let (mut held, trace) = (Vec::new(), if has_late_work { rig.trace } else { 1.into() });
        ClusterKey::default().fingerprint(trace).append_to(&mut held);
        rig.say_goodbye(4, held, Losses::default());
        rig.kill(4);
        list_goodbye(&mut rig, 4);
        rig.run(10_000);
        assert_eq!(rig.verdicts().pop().unwrap().contains("host-4"), has_late_work, "{has_heir}");
    }
}

#[test]
fn a_rebooted_host_that_is_removed_before_it_has_answered_is_in_doubt() {
    let mut rig = watched_by(false);
    rig.hosts[3].holds_back_roll_calls = Some(Vec::new());
    rig.lose_pool(3);
    rig.run(500);
    rig.kill(3);
    rig.list_as_departed(3, true);
    rig.run(2000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-3 unverified"]);
}

#[test]
fn a_host_that_only_other_coordinators_hear_is_in_doubt_until_it_has_answered() {
    for has_heir in [false, true] {
        let mut rig = watched_by(has_heir);
        rig.kill(3);
        rig.run(400_000);
        assert_eq!(rig.verdicts()[1..], ["2 spans, host-3 unverified"], "{has_heir}");
        rig.start(3);
        rig.run(10_000);
        assert_eq!(rig.verdicts()[2..], ["2 spans"], "{has_heir}");
    }
}

#[test]
fn an_heir_doubts_a_goodbye_from_before_its_start_unless_the_dead_had_settled_it() {
    for (has_late_work, has_new_pool) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = watched_by(false);
        let mut held = Vec::new();
        ClusterKey::default().fingerprint(rig.trace).append_to(&mut held);
        rig.hosts[3].has_full_watch_table = has_late_work;
        rig.say_goodbye(3, held, Losses::default());
        rig.run(400);
        rig.kill(3);
        if has_new_pool {
            list(&mut rig, 3, |it| {
                (it.info.epoch, it.lost_epochs, it.follows_goodbye) = (Epoch(2), vec![Epoch(1)], true)
            });
        } else {
            list_goodbye(&mut rig, 3);
        }
        rig.replace_coordinator();
        rig.inherit(&[]);
        rig.succession.as_mut().unwrap().goodbyes_unix_ms = rig.settled_goodbyes.clone();
        rig.run(5000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"][..=usize::from(has_late_work)]);
    }
}

#[test]
fn a_pool_that_is_lost_after_the_watch_is_in_doubt_if_it_still_had_late_work_to_store() {
    for (has_heir, has_late_work) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut rig = watched_by(has_heir);
        rig.hosts[3].unstored_ms = has_late_work.then_some(rig.now_ms);
        rig.run(120_000);
        rig.hosts[3].unstored_ms = None;
        rig.lose_pool(3);
        rig.run(5000);
        assert_eq!(
            rig.verdicts(),
            ["2 spans", "2 spans, host-3 unverified"][..=usize::from(has_late_work)],
            "{has_heir}"
        );
    }
}

#[test]
fn a_link_that_was_cut_just_before_its_hosts_goodbye_does_not_bring_the_host_back() {
    for is_closed in [false, true] {
        let mut rig = Rig::new(4);
        rig.hosts[3].is_paused = true;
        list_goodbye(&mut rig, 3);
        let version = rig.roster_version;
        rig.run(1000);
        if is_closed {
            rig.kill(3);
        }
        rig.run(7000);
        rig.pair(Via::Direct);
        assert_eq!((rig.collect(0, 3000), rig.roster_version), (vec!["2 spans".into()], version));
    }
}

#[test]
fn a_pool_that_comes_and_goes_while_the_store_is_away_is_registered_before_its_goodbye() {
    let mut rig = Rig::new(4);
    rig.say_goodbye(3, Vec::new(), Losses::default());
    list_goodbye(&mut rig, 3);
    rig.run(1000);
    rig.is_store_down = true;
    rig.run(1000);
    rig.lose_pool(3);
    rig.run(1000);
    rig.say_goodbye(3, Vec::new(), Losses::default());
    rig.kill(3);
    rig.is_store_down = false;
    rig.run(1000);
    list(&mut rig, 3, |entry| assert_eq!(entry.info.epoch, Epoch(2)));
    assert_eq!(rig.settled_goodbyes.last().unwrap().0.epoch, Epoch(2));
}

#[test]
fn a_quiet_coordinator_learns_that_a_host_has_stored_its_late_work() {
    let mut rig = watched_by(false);
    rig.hosts[3].unstored_ms = Some(rig.now_ms);
    rig.run(80_000);
    rig.hosts[3].unstored_ms = None;
    rig.run(10_000);
    rig.lose_pool(3);
    rig.run(5000);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}
