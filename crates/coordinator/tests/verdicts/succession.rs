//! Who gets the traces that a dead coordinator told the fleet to watch.

use backtrail_model::{Class, HostId, HostStatus, Watch};
use backtrail_wire::link::ToCoordinator;

use crate::rig::{Rig, Via};

/// Host 2 is silent while a trace with an open edge is sealed, and then the coordinator is replaced.
fn orphaned() -> Rig {
    let mut rig = Rig::new(4);
    rig.pair(Via::Queue);
    rig.kill(2);
    assert_eq!(rig.collect(0, 2500), ["2 spans, host-2 unverified"]);
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig
}

fn heard(rig: &mut Rig) -> Vec<usize> {
    rig.run(1000);
    rig.hosts.iter().map(|host| host.replays_heard).collect()
}

#[test]
fn only_the_hosts_that_missed_the_round_are_sent_it_and_only_once() {
    let mut rig = orphaned();
    assert_eq!(heard(&mut rig), [0, 0, 0, 0]);
    rig.lose_pool(3);
    assert_eq!(heard(&mut rig), [0, 0, 0, 1]);
    rig.run(200_000);
    rig.start(2);
    assert_eq!(heard(&mut rig), [0, 0, 1, 1]);
    rig.describe(2, |_| {});
    assert_eq!(heard(&mut rig), [0, 0, 1, 1]);
}

#[test]
fn a_trace_that_a_coordinator_of_0_8_0_watched_by_notes_is_sent_to_every_host() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Queue);
    assert_eq!(rig.collect(0, 2500), ["2 spans"]);
    rig.revisions[0].1.round.iter_mut().for_each(|round| *round |= Watch::BY_NOTES);
    rig.replace_coordinator();
    rig.inherit(&[]);
    assert_eq!(heard(&mut rig), [1, 1, 1, 1]);
}

#[test]
fn the_heir_takes_one_last_look_as_the_watch_ends_and_again_if_its_link_loses_it() {
    let mut rig = orphaned();
    let looks = |rig: &Rig| rig.hosts.iter().map(|host| host.last_looks_heard).collect::<Vec<_>>();
    rig.run(56_000);
    assert_eq!(looks(&rig), [0, 0, 0, 0]);
    rig.hosts[3].is_paused = true;
    rig.run(15_000);
    assert_eq!(looks(&rig), [1, 1, 0, 0]);
    rig.hosts[3].is_paused = false;
    rig.describe(3, |_| {});
    rig.run(5000);
    assert_eq!(looks(&rig), [1, 1, 0, 1]);
}

#[test]
fn a_pool_that_began_after_the_watch_is_not_sent_it() {
    let mut rig = orphaned();
    rig.run(65_000);
    rig.lose_pool(3);
    assert_eq!(heard(&mut rig), [0, 0, 0, 0]);
}

#[test]
fn a_replay_that_was_lost_with_its_link_is_made_again() {
    let mut rig = orphaned();
    rig.hosts[2].is_paused = true;
    rig.start(2);
    assert_eq!(heard(&mut rig), [0, 0, 0, 0]);
    rig.hosts[2].is_paused = false;
    rig.describe(2, |_| {});
    assert_eq!(heard(&mut rig), [0, 0, 1, 0]);
}

#[test]
fn the_heir_clears_the_doubt_of_a_host_that_comes_back_with_nothing() {
    for away_ms in [0, 100_000] {
        let mut rig = orphaned();
        rig.run(away_ms);
        assert_eq!(rig.verdicts().len(), 1);
        rig.start(2);
        rig.run(3000);
        assert_eq!(rig.verdicts()[1..], ["2 spans"], "after {away_ms} ms");
    }
}

#[test]
fn the_heir_names_a_host_that_comes_back_having_evicted_its_visit() {
    let mut rig = orphaned();
    rig.run(3000);
    rig.evict(2);
    rig.start(2);
    rig.run(3000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-2 evicted"]);
}

#[test]
fn the_heir_does_not_ask_about_a_trace_whose_doubt_the_dead_had_cleared() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Queue);
    rig.kill(2);
    rig.collect(0, 2500);
    rig.start(2);
    rig.run(3000);
    assert_eq!(rig.verdicts(), ["2 spans, host-2 unverified", "2 spans"]);
    rig.replace_coordinator();
    rig.inherit(&[]);
    let reads = rig.prior_reads;
    rig.run(3000);
    assert_eq!(rig.prior_reads, reads);
}

#[test]
fn a_host_that_returns_after_it_has_expired_is_collected_though_the_coordinator_was_replaced() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.kill(1);
    assert_eq!(rig.collect(0, 400_000), ["1 spans, host-1 unreachable"]);
    let entry = rig.roster.iter_mut().find(|entry| entry.info.name == "host-1").unwrap();
    (entry.departed, entry.may_be_serving, entry.departed_ms_ago) = (true, true, 400_000);
    rig.roster_version += 1;
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(5000);
    rig.start(1);
    rig.run(5000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_removed_host_that_returns_gives_its_piece_though_the_coordinators_have_restarted() {
    // The real store expires a host that sends no status.
    let run = |rig: &mut Rig, hosts: &[usize], seconds| {
        for _ in 0..seconds {
            let (status, made_at_ms) = (Box::new(HostStatus { sequence: rig.now_ms, ..<_>::default() }), rig.now_ms);
            let status = ToCoordinator::Status { status, open: Default::default(), made_at_ms };
            hosts.iter().for_each(|&host| rig.send(host, status.clone()));
            rig.pass(1000);
        }
    };
    for has_restarted in [false, true] {
        let mut rig = Rig::new(4);
        rig.real_fleet = Some(Default::default());
        rig.replace_coordinator();
        run(&mut rig, &[0, 1, 2, 3], 5);
        rig.pair(Via::Direct);
        rig.kill(1);
        rig.fire(0, Class::Error);
        run(&mut rig, &[0, 2, 3], 415);
        rig.real_fleet.as_mut().unwrap().0.remove_host(HostId::of("host-1"), rig.now_ms);
        // By then no succession lists it any more.
        run(&mut rig, &[0, 2, 3], 415);
        if has_restarted {
            rig.replace_coordinator();
        }
        run(&mut rig, &[0, 2, 3], 5);
        rig.start(1);
        run(&mut rig, &[0, 1, 2, 3], 45);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans");
    }
}

/// A trace that is `complete`, and another seal of its coordinator so much later.
fn outlived(by_ms: u64, meanwhile: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 10_000), ["2 spans"]);
    meanwhile(&mut rig);
    rig.run(by_ms);
    let mut other = rig.revisions[0].clone();
    (other.0, other.1.trace, other.1.watched_until_unix_us) = (rig.now_ms, 1.into(), (rig.now_ms + 66_000) * 1000);
    other.1.filing.cohort.iter_mut().for_each(|cohort| cohort.batch += 1);
    rig.other_seals.push(other);
    rig
}

#[test]
fn an_heir_that_the_host_has_dialled_notices_a_pool_that_was_lost_in_the_watch_and_no_later_one() {
    for (away_ms, later) in [(11_000, &["2 spans, host-3 unverified"][..]), (91_000, &[])] {
        let mut rig = outlived(81_000, |rig| rig.kill(3));
        (rig.hosts[3].info.epoch.0, rig.hosts[3].pool_born_ms) = (2, rig.now_ms);
        rig.start(3);
        rig.replace_coordinator();
        rig.inherit(&[(3, away_ms)]);
        rig.run(10_000);
        assert_eq!(rig.verdicts()[1..], *later);
    }
}

#[test]
fn an_heir_waits_until_a_host_that_died_late_in_the_watch_has_expired() {
    let mut rig = outlived(0, |_| {});
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(40_000);
    rig.kill(3);
    rig.run(300_000);
    let entry = rig.roster.iter_mut().find(|entry| entry.info.name == "host-3").unwrap();
    (entry.departed, entry.may_be_serving, entry.departed_ms_ago) = (true, true, 300_000);
    rig.roster_version += 1;
    rig.run(10_000);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"]);
}

#[test]
fn an_heir_doubts_a_host_that_was_removed_but_not_one_that_said_goodbye_to_the_dead() {
    for (has_said_goodbye, revisions) in [(false, 2), (true, 1)] {
        let mut rig = outlived(0, |rig| rig.kill(3));
        let entry = rig.roster.iter_mut().find(|entry| entry.info.name == "host-3").unwrap();
        (entry.departed, entry.has_said_goodbye) = (true, has_said_goodbye);
        rig.replace_coordinator();
        rig.inherit(&[]);
        rig.run(70_000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"][..revisions]);
    }
}

#[test]
fn a_host_that_expired_and_is_back_before_the_heir_has_a_roster_is_collected() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.kill(1);
    assert_eq!(rig.collect(0, 400_000), ["1 spans, host-1 unreachable"]);
    rig.start(1);
    rig.replace_coordinator();
    rig.inherit(&[(1, 1000)]);
    rig.run(5000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn a_gap_from_late_in_a_long_silence_closes_though_the_coordinator_was_replaced() {
    let mut rig = Rig::new(4);
    rig.kill(2);
    let silent_since_ms = rig.now_ms;
    rig.now_ms += 2 * 3_600_000;
    rig.run(5000);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 400_000), ["2 spans, host-2 unverified"]);
    let entry = rig.roster.iter_mut().find(|entry| entry.info.name == "host-2").unwrap();
    (entry.departed, entry.may_be_serving, entry.departed_ms_ago) = (true, true, rig.now_ms - silent_since_ms);
    rig.roster_version += 1;
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(5000);
    rig.start(2);
    rig.run(5000);
    assert_eq!(rig.verdicts()[1..], ["2 spans"]);
}

#[test]
fn the_heir_closes_the_gap_for_a_first_export_however_long_no_coordinator_ran() {
    for down_ms in [0, 20_000, 50_000] {
        let mut rig = Rig::on_defaults(4);
        let entry = rig.begin(0, 70, "");
        rig.collect(0, 3000);
        rig.end(&[entry], 0);
        rig.run(4000);
        assert_eq!(rig.verdicts(), ["1 spans, ? unverified"]);
        rig.now_ms += down_ms;
        rig.replace_coordinator();
        rig.inherit(&[]);
        rig.run(60_000);
        assert_eq!(rig.verdicts()[1..], ["1 spans"]);
    }
}

#[test]
fn an_heir_doubts_a_trace_for_a_pool_that_was_lost_after_its_watch_only_if_its_sealer_had_died_by_then() {
    for (lived_ms, later) in [(91_000, &[][..]), (30_000, &["2 spans, host-3 unverified"])] {
        let mut rig = Rig::new(4);
        rig.pair(Via::Direct);
        rig.collect(0, lived_ms);
        rig.is_store_down = lived_ms < 91_000;
        rig.now_ms += 91_000 - lived_ms;
        rig.lose_pool(3);
        rig.run(10_000);
        assert_eq!(rig.verdicts(), ["2 spans"]);
        rig.replace_coordinator();
        rig.is_store_down = false;
        rig.inherit(&[]);
        rig.run(10_000);
        assert_eq!(rig.verdicts()[1..], *later);
    }
}

#[test]
fn a_seal_that_commits_late_loses_its_gap_for_a_host_that_is_back() {
    let last_verdict = |is_late: bool| {
        let mut rig = Rig::new(4);
        rig.pair(Via::Queue);
        rig.kill(3);
        rig.held_seals = Some(Vec::new());
        rig.collect(0, 7000);
        let mut held = rig.held_seals.take().unwrap();
        let mut commit = |rig: &mut Rig| held.drain(..).for_each(|seal| rig.store(seal));
        rig.replace_coordinator();
        if !is_late {
            commit(&mut rig);
        }
        rig.inherit(&[]);
        rig.run(15_000);
        commit(&mut rig);
        assert_eq!(rig.verdicts(), ["2 spans, host-3 unverified"]);
        rig.start(3);
        rig.run(100_000);
        rig.verdicts().pop().unwrap()
    };
    assert_eq!(last_verdict(false), "2 spans");
    assert_eq!(last_verdict(true), "2 spans");
}

#[test]
fn an_heir_looks_for_the_work_that_hosts_gave_up_while_a_first_revision_took_long_to_commit() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 7000);
    rig.visit(3, entry, &trail);
    rig.run(37_000);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(10_000);
    assert_eq!(rig.verdicts(), ["2 spans", "3 spans"]);
}

#[test]
fn an_heir_in_a_storm_rules_within_a_second_of_a_loss_and_only_on_the_traces_that_were_watched() {
    for (age_ms, expected) in [(0, &["2 spans", "2 spans, host-3 unverified"][..]), (100_000, &["2 spans"])] {
        let mut rig = outlived(age_ms, |_| {});
        rig.replace_coordinator();
        rig.inherit(&[]);
        rig.copies_of_other_seals = 1_000_000;
        rig.lose_pool(3);
        rig.pass(700);
        assert_eq!(rig.verdicts(), expected);
        rig.run(5000);
        assert_eq!(rig.verdicts(), expected);
    }
}

/// A trace is stored, the store's clock is stepped, and two coordinators follow each other.
fn after_a_step_of_the_stores_clock(steps_ms: &[i64]) -> (Rig, u64, String) {
    let mut rig = Rig::without_wait(4);
    (rig.real_fleet, rig.store_ahead_ms) = (Some(Default::default()), 120_000);
    rig.replace_coordinator();
    let (entry, trail) = rig.pair(Via::Queue);
    assert_eq!(rig.collect(0, 3000), ["2 spans"]);
    for &by_ms in steps_ms {
        rig.run(500);
        rig.store_ahead_ms = rig.store_ahead_ms.saturating_add_signed(by_ms);
    }
    for _ in 0..2 {
        rig.run(3000);
        rig.replace_coordinator();
    }
    (rig, entry, trail)
}

#[test]
fn an_heir_keeps_a_watch_for_its_true_length_though_the_stores_clock_has_jumped_ahead() {
    for (steps_ms, loses_after_ms, expected) in [
        (&[120_000][..], 40_000, "2 spans, host-3 unverified"),
        (&[120_000, -3000], 40_000, "2 spans, host-3 unverified"),
        (&[120_000], 75_000, "2 spans"),
    ] {
        let (mut rig, ..) = after_a_step_of_the_stores_clock(steps_ms);
        rig.run(loses_after_ms);
        rig.lose_pool(3);
        rig.run(3000);
        assert_eq!(rig.verdicts().pop().unwrap(), expected);
    }
}

#[test]
fn a_store_clock_that_is_set_back_hides_no_loss_from_the_next_revision() {
    let (mut rig, entry, trail) = after_a_step_of_the_stores_clock(&[-60_000]);
    // The store finds that no time has passed since the commit.
    rig.revisions[0].0 = rig.now_ms;
    rig.hosts[..2].iter_mut().for_each(|host| host.believes_stored = true);
    rig.hosts[3].forgot_ms = Some(rig.now_ms - 5000);
    rig.visit(2, entry, &trail);
    assert!(rig.revise(2, 400).contains("host-3 unverified"), "{:?}", rig.verdicts());
}

#[test]
fn a_step_of_the_stores_clock_while_no_coordinator_runs_ends_no_watch() {
    let mut rig = Rig::without_wait(4);
    rig.real_fleet = Some(Default::default());
    rig.replace_coordinator();
    rig.pair(Via::Queue);
    assert_eq!(rig.collect(0, 3000), ["2 spans"]);
    rig.store_ahead_ms = 120_000;
    rig.replace_coordinator();
    rig.run(30_000);
    rig.lose_pool(3);
    rig.run(3000);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"]);
}
