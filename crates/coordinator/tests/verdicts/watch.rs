//! Work that comes during a revision's watch is in a later revision, or that revision says that it may be lost.

use backtrail_model::{Class, ClusterKey, Doubt};
use backtrail_wire::link::{Losses, OfferReason};

use crate::rig::{Rig, Via};

/// A complete trace whose message can be delivered again.
pub fn watched(rig: &mut Rig) -> (u64, String) {
    let message = rig.pair(Via::Queue);
    assert_eq!(rig.collect(0, 200), ["2 spans"]);
    message
}

#[test]
fn a_host_that_drops_records_during_the_watch_is_in_doubt_once() {
    for (wait_ms, later) in [(30_000, &["2 spans, host-3 unverified"][..]), (70_000, &[])] {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        rig.run(wait_ms);
        rig.hosts[3].lost_ms = Some(rig.now_ms);
        rig.run(40_000);
        rig.hosts[2].lost_ms = Some(rig.now_ms);
        rig.run(100_000);
        assert_eq!(rig.verdicts()[1..], *later);
    }
}

#[test]
fn a_host_with_no_room_to_watch_is_named_if_it_evicts_or_forgets_between_two_looks() {
    for (remembers, verdict) in [(true, "2 spans, host-3 evicted"), (false, "2 spans, host-3 unverified")] {
        let mut rig = Rig::new(4);
        rig.hosts[3].has_full_watch_table = true;
        let (entry, trail) = watched(&mut rig);
        rig.run(10_000);
        rig.visit(3, entry, &trail);
        rig.evict(3);
        rig.hosts[3].has_evicted = remembers;
        rig.hosts[3].forgot_ms = (!remembers).then_some(rig.now_ms);
        rig.run(8000);
        assert_eq!(rig.verdicts()[1..], [verdict]);
    }
}

/// Lets time pass with a round every two seconds, in whose answers hosts vouch for their watches.
pub fn run_with_rounds(rig: &mut Rig, seconds: u64) {
    let ours = rig.trace;
    for _ in 0..seconds / 2 {
        rig.trace = u128::from(rig.now_ms).into();
        rig.fire(2, Class::Slow);
        rig.trace = ours;
        rig.run(2000);
    }
}

#[test]
fn a_host_that_declines_later_rounds_gets_no_last_look_at_one_that_it_accepted() {
    for has_heir in [false, true] {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        if has_heir {
            rig.replace_coordinator();
            rig.inherit(&[]);
        }
        rig.run(10_000);
        (rig.hosts[3].has_full_watch_table, rig.hosts[3].rolls_heard) = (true, 0);
        run_with_rounds(&mut rig, 80);
        assert_eq!(rig.hosts[3].rolls_heard, 0, "{has_heir}");
    }
}

#[test]
fn an_heir_takes_a_last_look_at_a_declined_round_though_the_host_has_had_room_ever_since() {
    for unattended_ms in [0, 100_000] {
        let mut rig = Rig::new(5);
        rig.hosts[3].has_full_watch_table = true;
        watched(&mut rig);
        rig.hosts[3].has_full_watch_table = false;
        rig.replace_coordinator();
        rig.run(unattended_ms);
        run_with_rounds(&mut rig, 2);
        rig.inherit(&[]);
        run_with_rounds(&mut rig, 80);
        assert_eq!([3, 4].map(|host| rig.hosts[host].last_looks_heard), [1, 0], "{unattended_ms}");
    }
}

#[test]
fn late_work_that_a_host_has_overlooked_is_stored_or_leaves_a_doubt_however_late_the_host_is_heard() {
    let mut wrong = Vec::new();
    for case in 0..8 {
        let [has_heir, is_unheard, forgets] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut rig = Rig::new(4);
        let (entry, trail) = watched(&mut rig);
        rig.run(10_000);
        rig.visit(3, entry, &trail);
        rig.hosts[3].overlooked_ms = Some(rig.now_ms);
        if forgets {
            (rig.hosts[3].records, rig.hosts[3].forgot_ms) = (Vec::new(), Some(rig.now_ms));
        }
        if has_heir {
            rig.replace_coordinator();
        }
        if is_unheard {
            rig.kill(3);
            rig.run(100_000);
            rig.start(3);
            run_with_rounds(&mut rig, 2);
        }
        if has_heir {
            rig.inherit(&[]);
        }
        run_with_rounds(&mut rig, 80);
        let is_sound = match forgets {
            true => rig.verdicts().pop().unwrap() == "2 spans, host-3 unverified",
            false => rig.hosts[3].last_looks_heard > 0 || !has_heir && rig.hosts[3].since_heard_ms > Some(0),
        };
        wrong.extend((!is_sound).then_some([has_heir, is_unheard, forgets]));
    }
    assert_eq!(wrong, [[false; 3]; 0]);
}

#[test]
fn a_declined_round_keeps_its_last_look_though_the_host_has_been_doubted_for_it() {
    let mut rig = Rig::new(4);
    rig.hosts[3].has_full_watch_table = true;
    watched(&mut rig);
    rig.hosts[3].forgot_ms = Some(rig.now_ms);
    rig.run(50_000);
    rig.hosts[3].rolls_heard = 0;
    run_with_rounds(&mut rig, 30);
    assert!(rig.hosts[3].rolls_heard > 0);
}

#[test]
fn a_new_pool_is_asked_about_a_watch_that_ended_while_its_host_was_away() {
    let mut rig = Rig::new(4);
    watched(&mut rig);
    rig.run(30_000);
    rig.kill(3);
    rig.run(100_000);
    (rig.hosts[3].since_heard_ms, rig.hosts[3].info.epoch.0) = (None, 2);
    rig.start(3);
    rig.run(500);
    assert_eq!(rig.hosts[3].since_heard_ms, Some(0), "it has never answered, so it leaves nothing out");
}

#[test]
fn a_word_from_just_before_the_end_of_a_watch_does_not_spare_the_host_its_last_look() {
    let mut rig = Rig::without_wait(4);
    watched(&mut rig);
    rig.run(65_400);
    rig.visit(1, 0, "");
    rig.revise(1, 100);
    rig.kill(3);
    rig.run(10_000);
    let heard = rig.hosts[3].rolls_heard;
    rig.start(3);
    rig.run(500);
    assert_eq!(rig.hosts[3].rolls_heard, heard + 1);
}

#[test]
fn work_that_hosts_gave_up_while_the_first_revision_took_long_to_commit_is_looked_for_again() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 5000);
    rig.visit(3, entry, &trail);
    rig.run(37_000);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.run(3000);
    assert_eq!(rig.verdicts(), ["2 spans", "3 spans"]);
}

#[test]
fn a_host_that_loses_its_pool_during_the_watch_is_in_doubt_once() {
    for (wait_ms, later) in [(10_000, &["2 spans, host-3 unverified"][..]), (70_000, &[])] {
        let mut rig = Rig::new(4);
        let (entry, trail) = watched(&mut rig);
        rig.run(wait_ms);
        rig.visit(3, entry, &trail);
        rig.lose_pool(3);
        rig.run(200_000);
        assert_eq!(rig.verdicts()[1..], *later);
    }
}

#[test]
fn a_host_that_dies_for_good_during_the_watch_is_in_doubt() {
    for (wait_ms, later) in [(10_000, &["2 spans, host-3 unverified"][..]), (70_000, &[])] {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        rig.run(wait_ms);
        rig.kill(3);
        rig.run(300_000);
        (rig.roster[3].departed, rig.roster[3].may_be_serving) = (true, true);
        rig.roster_version += 1;
        rig.run(100_000);
        assert_eq!(rig.verdicts()[1..], *later);
    }
}

#[test]
fn a_loss_during_the_watch_is_noticed_though_its_coordinator_has_died() {
    let losses: [fn(&mut Rig); 4] = [
        |rig| rig.lose_pool(3),
        |rig| rig.hosts[3].lost_ms = Some(rig.now_ms),
        |rig| (rig.hosts[3].has_full_watch_table, rig.hosts[3].forgot_ms) = (true, Some(rig.now_ms)),
        |_| {},
    ];
    for (lose, revisions) in losses.into_iter().zip([2, 2, 2, 1]) {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        rig.replace_coordinator();
        rig.inherit(&[]);
        rig.run(10_000);
        lose(&mut rig);
        rig.run(100_000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"][..revisions]);
    }
}

#[test]
fn a_pool_lost_during_the_watch_is_noticed_though_its_host_outstays_both_the_watch_and_the_coordinator() {
    let mut rig = Rig::new(4);
    watched(&mut rig);
    rig.run(10_000);
    rig.kill(3);
    rig.run(75_000);
    // The coordinator was still sealing other traces.
    let mut other = rig.revisions[0].clone();
    (other.0, other.1.trace, other.1.watched_until_unix_us) = (rig.now_ms, 1.into(), (rig.now_ms + 66_000) * 1000);
    rig.other_seals.push(other);
    let killed_ms = rig.now_ms - 75_000;
    rig.replace_coordinator();
    rig.inherit(&[(3, killed_ms)]);
    rig.run(10_000);
    (rig.hosts[3].info.epoch.0, rig.hosts[3].pool_born_ms) = (2, rig.now_ms);
    rig.start(3);
    rig.run(10_000);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"]);
}

#[test]
fn a_revision_that_only_adds_a_doubt_states_no_more_watch_than_is_kept() {
    for wait_ms in [10_000, 20_000, 45_000, 55_000] {
        let mut rig = Rig::without_wait(4);
        watched(&mut rig);
        rig.run(35_000);
        rig.lose_pool(3);
        rig.run(wait_ms);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"]);
        let seal = &rig.revisions[1].1;
        assert_eq!(seal.watched_until_unix_us, seal.as_of_unix_us + 66_000_000);
        let is_watched = rig.now_ms * 1000 < seal.watched_until_unix_us;
        rig.lose_pool(2);
        rig.run(70_000);
        assert_eq!(rig.verdicts().pop().unwrap().contains("host-2"), is_watched, "after {wait_ms} ms");
    }
}

/// A trace that is stored with no roll call.
fn closed() -> Rig {
    let mut rig = Rig::new(4).declaring_all_calls_direct();
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 200), ["2 spans"]);
    rig
}

#[test]
fn a_closed_trace_is_in_doubt_for_a_loss_during_the_watch_on_its_own_hosts_alone() {
    let losses: [fn(&mut Rig, usize); 2] = [Rig::lose_pool, |rig, host| rig.hosts[host].lost_ms = Some(rig.now_ms)];
    let doubt = &["2 spans, host-1 unverified"][..];
    for (host, wait_ms, later) in [(1, 100, doubt), (1, 50_000, doubt), (1, 70_000, &[]), (3, 10_000, &[])] {
        for (lose, has_heir) in losses.into_iter().flat_map(|lose| [(lose, false), (lose, true)]) {
            let mut rig = closed();
            if has_heir {
                rig = rig.declaring_all_calls_direct();
                rig.inherit(&[]);
            }
            rig.run(wait_ms);
            lose(&mut rig, host);
            rig.run(100_000);
            assert_eq!(rig.verdicts()[1..], *later, "host {host} after {wait_ms} ms, with an heir: {has_heir}");
        }
    }
}

#[test]
fn a_closed_trace_keeps_the_doubt_of_its_watch_in_later_revisions() {
    let mut rig = closed();
    rig.run(10_000);
    rig.lose_pool(1);
    rig.run(10_000);
    rig.visit(0, 0, "");
    assert_eq!(rig.revise(0, 1000), "3 spans, host-1 unverified");
}

#[test]
fn a_closed_trace_names_a_host_that_has_evicted_its_late_work() {
    let mut rig = closed();
    rig.evict(1);
    rig.offer(1, OfferReason::LateAndLost);
    rig.run(1000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-1 evicted"]);
}

#[test]
fn a_pool_lost_during_the_watch_is_noticed_though_its_host_is_silent_when_the_trace_is_judged_again() {
    let mut rig = Rig::new(4);
    watched(&mut rig);
    rig.run(10_000);
    rig.lose_pool(3);
    rig.run(20);
    rig.kill(3);
    rig.run(20_000);
    rig.start(3);
    rig.run(100_000);
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-3 unverified");
    assert_eq!(rig.revisions.last().unwrap().1.gaps[0].cause, Some(Doubt::Crashed));
}

#[test]
fn a_hung_visit_has_crashed_once_its_host_is_rebooted_however_late() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    rig.collect(0, 600_000);
    rig.lose_pool(1);
    rig.run(5000);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 running", "2 spans, host-1 crashed"]);
}

#[test]
fn a_hung_visit_stops_running_once_its_dead_host_is_removed() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    rig.collect(0, 100_000);
    rig.kill(1);
    rig.list_as_departed(1, true);
    rig.run(5000);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 running", "2 spans, host-1 unreachable"]);
}

#[test]
fn an_heir_that_finds_a_hung_visits_host_silent_still_notices_its_removal() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    rig.call(entry, 1, Via::Dialled);
    rig.end(&[entry], 0);
    rig.collect(0, 20_000);
    rig.kill(1);
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(30_000);
    rig.list_as_departed(1, true);
    rig.run(10_000);
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-1 unreachable");
}

#[test]
fn a_host_that_leaves_during_the_watch_is_in_doubt_only_if_it_has_dropped_records() {
    for (has_dropped, revisions) in [(false, 1), (true, 2)] {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        rig.run(10_000);
        let losses = Losses { dropped_at_ms: has_dropped.then_some(rig.now_ms), forgot_at_ms: None };
        rig.say_goodbye(3, Default::default(), losses);
        rig.kill(3);
        rig.roster[3].departed = true;
        rig.roster_version += 1;
        rig.run(100_000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"][..revisions]);
    }
}

#[test]
fn a_pool_that_said_goodbye_has_lost_no_late_work() {
    for (has_crashed_before, revisions) in [(false, 1), (true, 2)] {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        if has_crashed_before {
            rig.lose_pool(3);
        }
        rig.say_goodbye(3, Default::default(), Default::default());
        rig.lose_pool(3);
        rig.run(100_000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"][..revisions]);
    }
}

#[test]
fn an_heir_learns_from_the_roster_that_a_pool_said_goodbye() {
    let mut rig = Rig::new(4);
    watched(&mut rig);
    rig.say_goodbye(3, Default::default(), Default::default());
    rig.lose_pool(3);
    rig.run(5000);
    rig.roster.iter_mut().for_each(|entry| entry.follows_goodbye = entry.info.name == "host-3");
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(100_000);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn a_long_request_whose_calls_are_closed_is_complete_though_its_host_has_forgotten_its_start() {
    let mut rig = Rig::new(4).declaring_all_calls_direct();
    let entry = rig.begin(0, 0, "");
    rig.run(10_000);
    rig.hosts[0].forgot_ms = Some(rig.now_ms - 5000);
    rig.collect(0, 20_000);
    rig.write_span(entry, 100, 0);
    assert_eq!(rig.revise(0, 20_000), "2 spans, host-0 evicted");
    rig.end(&[entry], 0);
    assert_eq!(rig.revise(0, 1000), "2 spans");
}

#[test]
fn late_work_that_was_offered_is_a_gap_if_its_host_is_lost_after_the_watch_and_before_it_is_read() {
    for (away_ms, host) in [(0, 3), (20_000, 3), (20_000, 1)] {
        let mut rig = Rig::new(4);
        let (entry, trail) = watched(&mut rig);
        rig.run(50_000);
        rig.is_store_down = true;
        rig.visit(host, entry, &trail);
        rig.revise(host, 25_000);
        rig.kill(host);
        rig.is_store_down = false;
        rig.run(away_ms);
        let lost = &mut rig.hosts[host];
        (lost.records, lost.oldest_ms, lost.info.epoch.0, lost.pool_born_ms) = (Vec::new(), None, 2, rig.now_ms);
        rig.start(host);
        rig.run(20_000);
        assert_eq!(rig.verdicts().pop().unwrap(), format!("2 spans, host-{host} crashed"), "after {away_ms} ms");
    }
}

#[test]
fn an_heir_doubts_a_host_that_loses_late_work_and_then_leaves() {
    for (has_crashed, has_dropped, revisions) in [(true, false, 2), (false, true, 2), (false, false, 1)] {
        let mut rig = Rig::new(4);
        watched(&mut rig);
        rig.replace_coordinator();
        rig.inherit(&[]);
        rig.run(10_000);
        if has_crashed {
            rig.lose_pool(3);
        }
        let losses = Losses { dropped_at_ms: has_dropped.then_some(rig.now_ms), forgot_at_ms: None };
        rig.run(5000);
        rig.say_goodbye(3, Default::default(), losses);
        rig.kill(3);
        rig.roster[3].departed = true;
        rig.roster_version += 1;
        rig.run(100_000);
        assert_eq!(
            rig.verdicts(),
            ["2 spans", "2 spans, host-3 unverified"][..revisions],
            "{has_crashed} {has_dropped}"
        );
    }
}

#[test]
fn a_goodbye_that_is_read_late_speaks_for_no_trace_until_the_store_has_taken_it() {
    for (is_stale, verdict) in [(false, "2 spans"), (true, "2 spans, host-3 unverified")] {
        let mut rig = Rig::new(4);
        rig.run(10_000);
        (rig.hosts[3].pong_age_ms, rig.are_goodbyes_stale, rig.is_store_down) = (8000, is_stale, true);
        rig.say_goodbye(3, Vec::new(), Losses::default());
        rig.kill(3);
        rig.pair(Via::Direct);
        rig.collect(0, 300);
        rig.is_store_down = false;
        rig.run(3000);
        assert_eq!(rig.verdicts(), [verdict]);
    }
}

#[test]
fn a_host_that_could_not_watch_and_leaves_with_late_work_gets_its_gap() {
    for (has_late_work, has_heir) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = Rig::new(4);
        rig.hosts[3].has_full_watch_table = true;
        watched(&mut rig);
        if has_heir {
            rig.replace_coordinator();
            rig.inherit(&[]);
        }
        rig.run(10_000);
        let mut fingerprints = Vec::new();
        ClusterKey::default()
            .fingerprint(if has_late_work { rig.trace } else { 1.into() })
            .append_to(&mut fingerprints);
        rig.say_goodbye(3, fingerprints, Losses::default());
        rig.kill(3);
        rig.roster[3].departed = true;
        rig.roster_version += 1;
        rig.run(10_000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 crashed"][..=usize::from(has_late_work)]);
    }
}

/// A closed trace joins a round only to be watched, so that round's answers say nothing of it.
#[test]
fn a_closed_trace_whose_seal_loses_its_race_takes_no_answers_from_the_round_that_watches_it() {
    let mut rig = Rig::without_wait(8).declaring_all_calls_direct();
    rig.pair(Via::Direct);
    let second_entry = rig.begin(2, 0, "");
    let trail = rig.send_call(second_entry, 4, Via::Proxy);
    rig.end(&[second_entry], 0);
    rig.visit(4, second_entry, &trail);
    rig.visit(3, second_entry, &trail);
    rig.hosts[3].is_paused = true;
    assert_eq!(rig.collect(2, 8000), ["4 spans, host-3 unverified"]);
    rig.hosts[3].is_paused = false;
    let mut rig = rig.declaring_all_calls_direct();
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 100);
    crate::flow::crowd(&mut rig, Class::Slow);
    rig.run(100);
    let held = rig.held_seals.take().unwrap();
    assert_eq!(held.len(), 1);
    held.into_iter().for_each(|seal| rig.store(seal));
    rig.run(20_000);
    assert_eq!(rig.verdicts()[1..], ["5 spans"]);
}

#[test]
fn a_trace_that_had_no_roll_call_is_put_to_a_host_that_has_not_kept_its_watches() {
    let mut rig = Rig::new(8).declaring_all_calls_direct();
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 5000), ["2 spans"]);
    rig.hosts[1].has_full_watch_table = true;
    crate::flow::crowd(&mut rig, Class::Slow);
    rig.run(6000);
    assert_eq!(Vec::from_iter(rig.hosts.iter().map(|host| host.rolls_heard)), [0, 1, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn a_later_revision_with_no_roll_call_hears_every_host_of_its_own() {
    for (is_silent, verdict) in [(false, "4 spans"), (true, "3 spans, host-1 unreachable")] {
        let mut rig = Rig::new(4).declaring_all_calls_direct();
        let entry = rig.begin(0, 0, "");
        let callee = rig.call(entry, 1, Via::Direct);
        rig.end(&[callee], 0);
        assert_eq!(rig.collect(0, 75_000), ["2 spans, host-0 running"]);
        // The callee's host has stopped watching, so it does not offer this.
        rig.visit(1, callee, "");
        rig.hosts[1].is_paused = is_silent;
        rig.write_span(entry, 100, 0);
        rig.end(&[entry], 0);
        assert_eq!(rig.revise(0, 8000), verdict);
    }
}

#[test]
fn an_heir_that_has_doubted_a_host_which_left_still_notices_the_next_lost_pool() {
    let mut rig = Rig::new(4);
    watched(&mut rig);
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(5000);
    rig.lose_pool(3);
    rig.run(2000);
    rig.say_goodbye(3, Vec::new(), Losses::default());
    rig.kill(3);
    rig.roster[3].departed = true;
    rig.roster_version += 1;
    rig.run(10_000);
    assert_eq!(rig.verdicts()[1..], ["2 spans, host-3 unverified"]);
    rig.lose_pool(2);
    rig.run(100_000);
    assert_eq!(rig.verdicts()[2..], ["2 spans, host-2 unverified, host-3 unverified"]);
}

#[test]
fn a_trace_that_had_no_roll_call_is_put_to_such_a_host_though_it_missed_the_round() {
    let mut rig = Rig::new(8).declaring_all_calls_direct();
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    rig.kill(1);
    rig.run(2000);
    crate::flow::crowd(&mut rig, Class::Slow);
    rig.run(1000);
    rig.hosts[1].has_forgotten_endings = true;
    rig.start(1);
    rig.run(6000);
    assert_eq!(rig.hosts[1].rolls_heard, 1);
}

#[test]
fn a_trigger_after_the_watch_has_the_trace_searched_for_again() {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.collect(0, 80_000);
    rig.visit(2, entry, &trail);
    // The origin has had a revision lately, so it says that its piece is stored.
    rig.hosts[0].believes_stored = true;
    rig.evict(0);
    assert_eq!(rig.collect(0, 7100).pop().unwrap(), "3 spans");
}

#[test]
fn a_new_coordinator_that_is_offered_a_hung_visit_notices_its_hosts_reboot() {
    let mut rig = Rig::new(4);
    rig.begin(1, 0, "");
    rig.collect(1, 600_000);
    rig.replace_coordinator();
    assert_eq!(rig.revise(1, 10_000), "1 spans, host-1 running");
    rig.lose_pool(1);
    rig.run(5000);
    assert!(rig.verdicts()[1].contains("host-1 crashed"));
}

#[test]
fn a_bystanders_trigger_after_the_watch_leaves_a_complete_trace_as_it_was() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.collect(0, 75_000);
    rig.hosts.iter_mut().for_each(|host| host.forgot_ms = Some(70_000));
    rig.hosts[..2].iter_mut().for_each(|host| (host.records, host.oldest_ms) = (Vec::new(), None));
    assert_eq!(rig.collect(2, 7100), ["2 spans", "2 spans"]);
}

#[test]
fn a_trigger_after_the_watch_lists_a_host_that_is_silent_or_has_lost_its_pool_since() {
    for has_rebooted in [false, true] {
        let mut rig = Rig::on_defaults(4);
        let (entry, trail) = rig.pair(Via::Queue);
        rig.collect(0, 80_000);
        rig.visit(2, entry, &trail);
        if has_rebooted {
            rig.lose_pool(2);
        } else {
            rig.kill(2);
        }
        rig.run(3000);
        rig.fire(0, Class::Manual);
        rig.run(10_000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-2 unverified"], "rebooted: {has_rebooted}");
    }
}

#[test]
fn an_error_after_the_watch_lists_a_silent_host_although_every_pool_has_wrapped() {
    for origin in [0, 3] {
        let mut rig = Rig::on_defaults(4);
        let (entry, trail) = rig.pair(Via::Queue);
        rig.collect(0, 100_000);
        for host in &mut rig.hosts {
            (host.records, host.oldest_ms, host.forgot_ms) = (Vec::new(), None, Some(70_000));
        }
        rig.visit(2, entry, &trail);
        rig.kill(2);
        rig.run(3000);
        let verdicts = rig.collect(origin, 15_000);
        assert!(verdicts.last().unwrap().contains("host-2"), "from {origin}: {verdicts:?}");
    }
}

#[test]
fn a_drop_that_only_a_goodbye_tells_of_casts_its_doubt_on_a_closed_trace_too() {
    for mut rig in [Rig::new(4), Rig::new(4).declaring_all_calls_direct()] {
        rig.pair(Via::Direct);
        rig.collect(0, 2500);
        rig.say_goodbye(1, Vec::new(), Losses { dropped_at_ms: Some(rig.now_ms), ..Losses::default() });
        rig.kill(1);
        rig.list_as_departed(1, true);
        rig.run(8000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-1 unverified"]);
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: an heir looks only once")]
fn known_issue_an_heir_doubts_no_host_that_remembers_half_a_minute_and_has_no_room_to_watch() {
    let verdicts = |has_heir: bool| {
        let mut rig = Rig::new(4);
        rig.hosts[3].has_full_watch_table = true;
        watched(&mut rig);
        if has_heir {
            rig.replace_coordinator();
            rig.inherit(&[]);
        }
        for _ in 0..100 {
            rig.hosts[3].forgot_ms = rig.now_ms.checked_sub(30_000);
            rig.run(1000);
        }
        rig.verdicts()
    };
    assert_eq!(verdicts(false), ["2 spans"]);
    assert_eq!(verdicts(true), ["2 spans"], "KNOWN ISSUE: an heir looks only once, as the watch ends");
}
