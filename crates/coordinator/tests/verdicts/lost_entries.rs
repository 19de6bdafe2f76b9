//! Hosts are told of a pool whose checkpoints have stopped.

use backtrail_model::{Class, Crumb, Fingerprint, HostId, HostStatus};
use backtrail_wire::in_flight::{Checkpoint, MOST_OPEN};
use backtrail_wire::link::ToCoordinator;
use backtrail_wire::store::Sync;

use crate::rig::Rig;

const UNLISTED_MS: u64 = 300;

fn checkpoint(rig: &mut Rig, host: usize, toggled: &[u64]) {
    let mut batch = Vec::new();
    toggled.iter().for_each(|&one| Fingerprint(one).append_to(&mut batch));
    let checkpoint = Checkpoint {
        sent_at_ms: rig.now_ms,
        unlisted_ms: UNLISTED_MS as u32,
        toggled: batch.into(),
        has_true_numbers: true,
        ..Checkpoint::default()
    };
    rig.send(host, ToCoordinator::Checkpoint(Some(checkpoint)));
}

/// Lets time pass while these hosts send their checkpoints.
fn run_with(rig: &mut Rig, hosts: &[usize], ms: u64) {
    for _ in 0..ms / 500 {
        hosts.iter().for_each(|&host| checkpoint(rig, host, &[]));
        rig.run(500);
    }
}

fn crumb(rig: &Rig, host: usize) -> Crumb {
    Crumb::new(HostId::of(&rig.hosts[host].info.name), rig.hosts[host].info.epoch)
}

fn told(rig: &Rig, host: usize) -> Vec<Crumb> {
    rig.hosts[host].lost_entries.iter().flat_map(|lost| lost.entries.iter().map(|entry| entry.crumb)).collect()
}

#[test]
fn a_host_that_stays_dead_or_reboots_is_reported_once_with_its_last_checkpoint() {
    for reboots in [false, true] {
        let mut rig = Rig::new(3);
        checkpoint(&mut rig, 0, &[7, 8]);
        run_with(&mut rig, &[1, 2], 500);
        checkpoint(&mut rig, 0, &[7, 9]);
        let (lost, lost_ms) = (crumb(&rig, 0), rig.now_ms);
        rig.hosts[0].is_paused = !reboots;
        if reboots {
            rig.lose_pool(0);
        }
        let alive = &[0, 1, 2][usize::from(!reboots)..];
        run_with(&mut rig, alive, 3_500);
        assert_eq!(told(&rig, 1), []);
        run_with(&mut rig, alive, 1_000);
        assert_eq!(told(&rig, 1), [lost]);
        run_with(&mut rig, alive, 10_000);
        assert_eq!([told(&rig, 1), told(&rig, 2)], [[lost], [lost]]);
        let report = &rig.hosts[1].lost_entries[0];
        let entry = &report.entries[0];
        assert!(entry.name == "host-0" && entry.clock_ms.unwrap().abs_diff(report.at_ms) < 100, "{entry:?}");
        let unlisted_since_ms = report.at_ms - u64::from(entry.unlisted_ms);
        assert!((lost_ms - UNLISTED_MS - 50..=lost_ms - UNLISTED_MS).contains(&unlisted_since_ms), "{report:?}");
        let open = std::collections::BTreeSet::from_iter(Fingerprint::read_all(&entry.open));
        assert_eq!(open, [8, 9].map(Fingerprint).into());
    }
}

#[test]
fn an_agent_that_stops_on_purpose_or_is_soon_back_is_not_reported() {
    let mut rig = Rig::new(3);
    run_with(&mut rig, &[0, 1, 2], 1_000);
    rig.send(0, ToCoordinator::Checkpoint(None));
    [0, 1].into_iter().for_each(|host| rig.kill(host));
    run_with(&mut rig, &[2], 3_000);
    rig.start(1);
    run_with(&mut rig, &[1, 2], 10_000);
    assert_eq!(told(&rig, 2), []);
}

#[test]
fn a_coordinator_that_hears_no_host_reports_none() {
    let mut rig = Rig::new(3);
    run_with(&mut rig, &[0, 1, 2], 1_000);
    rig.run(20_000);
    run_with(&mut rig, &[2], 2_000);
    run_with(&mut rig, &[0, 1, 2], 10_000);
    assert_eq!(told(&rig, 2), []);
}

#[test]
fn a_host_that_links_later_is_told_of_the_pools_that_are_still_silent() {
    let mut rig = Rig::new(4);
    run_with(&mut rig, &[0, 1, 2], 1_000);
    [0, 1, 3].into_iter().for_each(|host| rig.kill(host));
    run_with(&mut rig, &[2], 6_000);
    rig.start(1);
    run_with(&mut rig, &[1, 2], 500);
    rig.start(3);
    run_with(&mut rig, &[1, 2, 3], 1_000);
    assert_eq!(told(&rig, 3), [crumb(&rig, 0)]);
}

#[test]
fn hosts_are_told_once_that_a_lost_pool_has_been_heard_again() {
    let mut rig = Rig::new(3);
    run_with(&mut rig, &[0, 1, 2], 1_000);
    rig.kill(0);
    run_with(&mut rig, &[1, 2], 6_000);
    rig.kill(2);
    rig.start(0);
    let back_ms = rig.now_ms;
    run_with(&mut rig, &[0, 1], 1_000);
    rig.start(2);
    run_with(&mut rig, &[0, 1, 2], 5_000);
    for host in [1, 2] {
        let [_, news] = &rig.hosts[host].lost_entries[..] else { panic!("{:?}", rig.hosts[host].lost_entries) };
        assert!(news.entries.is_empty() && news.found.len() == 1 && news.found[0].crumb == crumb(&rig, 0));
        assert!((news.at_ms - u64::from(news.found[0].silent_ms)).abs_diff(back_ms) < 100, "{news:?}");
    }
}

#[test]
fn a_pool_that_is_heard_again_after_a_minute_is_retracted() {
    let mut rig = Rig::new(3);
    run_with(&mut rig, &[0, 1], 1_000);
    [0, 2].into_iter().for_each(|host| rig.kill(host));
    run_with(&mut rig, &[1], 40_000);
    rig.start(2);
    run_with(&mut rig, &[1, 2], 25_000);
    rig.start(0);
    run_with(&mut rig, &[0, 1, 2], 1_000);
    assert_eq!([1, 2].map(|host| rig.hosts[host].lost_entries.last().unwrap().found.len()), [1, 1]);
}

#[test]
fn an_old_loss_is_told_only_to_a_host_that_has_been_away_since() {
    for (away_ms, may_be_in_doubt) in [(40_000, true), (68_000, true), (80_000, false), (400_000, false)] {
        let mut rig = Rig::new(4);
        run_with(&mut rig, &[0, 1, 2, 3], 1_000);
        [0, 2].into_iter().for_each(|host| rig.kill(host));
        run_with(&mut rig, &[1, 3], away_ms);
        rig.kill(3);
        rig.hosts[3].lost_entries.clear();
        [2, 3].into_iter().for_each(|host| rig.start(host));
        run_with(&mut rig, &[1, 2, 3], 1_000);
        assert_eq!(
            [told(&rig, 2), told(&rig, 3)],
            [1, may_be_in_doubt.into()].map(|count| vec![crumb(&rig, 0); count])
        );
    }
}

#[test]
fn lists_that_are_too_long_to_pass_on_keep_their_oldest_and_say_how_old_the_rest_may_be() {
    let (mut rig, all) = (Rig::new(25), Vec::from_iter(0..25));
    let mut began_ms = 0;
    for open in [0..1_000, 1_000..MOST_OPEN as u64] {
        began_ms = rig.now_ms;
        (1..25).for_each(|host| checkpoint(&mut rig, host, &Vec::from_iter(open.clone())));
        run_with(&mut rig, &all, 5_000);
    }
    run_with(&mut rig, &[0], 500);
    (1..25).for_each(|host| rig.kill(host));
    run_with(&mut rig, &[0], 6_000);
    let report = rig.hosts[0].lost_entries.last().unwrap();
    let entry = report.entries.iter().min_by_key(|entry| entry.open.len()).unwrap();
    let open = Vec::from_iter(Fingerprint::read_all(&entry.open));
    assert!(open.len() < MOST_OPEN && (0..1_000).all(|old| open.contains(&Fingerprint(old))));
    let omitted_since_ms = report.at_ms - u64::from(entry.omitted_ms);
    assert!((began_ms - 1_000..began_ms).contains(&omitted_since_ms), "{omitted_since_ms} for {began_ms}");
}

#[test]
fn a_trigger_that_is_backdated_by_four_seconds_is_sealed_in_three_with_the_lost_hosts_gap() {
    for (reboots, verdict) in [(false, "host-0 unreachable"), (true, "host-0 crashed")] {
        let mut rig = Rig::on_defaults(3);
        rig.run(70_000);
        rig.pair(crate::rig::Via::Direct);
        if reboots {
            rig.lose_pool(0)
        } else {
            rig.kill(0)
        }
        rig.run(5_000);
        rig.fire_late(1, Class::Error, 4_000);
        rig.run(3_000);
        assert!(rig.verdicts()[0].contains(verdict), "{:?}", rig.verdicts());
    }
}

#[test]
fn a_new_coordinator_reports_a_pool_that_it_never_hears_unless_its_agent_was_stopped() {
    let mut rig = Rig::new(4);
    run_with(&mut rig, &[0, 1, 2, 3], 1_000);
    [0, 1].into_iter().for_each(|host| rig.kill(host));
    rig.roster.iter_mut().for_each(|entry| entry.means_to_stay = entry.info.name != "host-1");
    rig.replace_coordinator();
    run_with(&mut rig, &[2, 3], 12_000);
    assert_eq!(told(&rig, 2), [crumb(&rig, 0)]);
    let entry = &rig.hosts[2].lost_entries[0].entries[0];
    assert!(entry.is_blind() && entry.omitted_ms > entry.silent_ms + 30_000, "{entry:?}");
}

#[test]
fn a_new_coordinator_reports_a_dead_pool_that_was_removed_meanwhile_and_not_one_that_said_goodbye() {
    let mut rig = Rig::new(4);
    run_with(&mut rig, &[0, 1, 2, 3], 1_000);
    [0, 1].into_iter().for_each(|host| rig.kill(host));
    for entry in rig.roster.iter_mut().filter(|entry| ["host-0", "host-1"].contains(&&*entry.info.name)) {
        (entry.means_to_stay, entry.departed, entry.has_said_goodbye) = (true, true, entry.info.name == "host-1");
    }
    rig.replace_coordinator();
    run_with(&mut rig, &[2, 3], 12_000);
    assert_eq!(told(&rig, 2), [crumb(&rig, 0)]);
}

#[test]
fn a_pool_whose_first_checkpoint_after_a_cut_is_old_is_found_again_by_its_next() {
    let mut rig = Rig::new(2);
    run_with(&mut rig, &[0, 1], 1_000);
    let held_up = Checkpoint { sent_at_ms: rig.now_ms, ..Checkpoint::default() };
    rig.hosts[0].is_paused = true;
    run_with(&mut rig, &[1], 8_000);
    rig.hosts[0].is_paused = false;
    rig.send(0, ToCoordinator::Checkpoint(Some(held_up)));
    run_with(&mut rig, &[0, 1], 2_000);
    assert!(rig.hosts[1].lost_entries.last().unwrap().found.iter().any(|found| found.silent_ms < 1_000));
}

#[test]
fn a_pool_that_stalls_and_is_heard_again_on_its_link_keeps_its_list() {
    let mut rig = Rig::new(2);
    checkpoint(&mut rig, 0, &[7, 8]);
    rig.hosts[0].is_paused = true;
    run_with(&mut rig, &[1], 6_000);
    checkpoint(&mut rig, 0, &[8, 9]);
    run_with(&mut rig, &[0, 1], 5_000);
    run_with(&mut rig, &[1], 6_000);
    assert_eq!(told(&rig, 1), [crumb(&rig, 0); 2]);
    let open = Fingerprint::read_all(&rig.hosts[1].lost_entries.last().unwrap().entries[0].open);
    assert_eq!(std::collections::BTreeSet::from_iter(open), [7, 9].map(Fingerprint).into());
}

/// Three hosts that have reported to the store's own logic. Host 0 has said whether it means to stay.
fn reported_fleet(means_to_stay: bool) -> Rig {
    let mut rig = Rig::new(3);
    rig.real_fleet = Some(Default::default());
    rig.replace_coordinator();
    run_with(&mut rig, &[0, 1, 2], 100_000);
    for (host, means_to_stay) in [(0, means_to_stay), (1, true), (2, true)] {
        let status = Box::new(HostStatus { sequence: 1, means_to_stay, ..HostStatus::default() });
        rig.send(host, ToCoordinator::Status { status, open: Default::default(), made_at_ms: rig.now_ms });
    }
    run_with(&mut rig, &[0, 1, 2], 500);
    rig
}

#[test]
fn a_pool_that_dies_early_in_an_outage_of_the_coordinators_is_dated_by_its_last_report() {
    let mut rig = reported_fleet(true);
    let lost_ms = rig.now_ms;
    rig.kill(0);
    rig.now_ms += 50_000;
    rig.replace_coordinator();
    run_with(&mut rig, &[1, 2], 10_000);
    assert_eq!(told(&rig, 1), [crumb(&rig, 0)]);
    let report = &rig.hosts[1].lost_entries[0];
    let omitted_since_ms = report.at_ms - u64::from(report.entries[0].omitted_ms);
    assert!((lost_ms - 33_000..lost_ms - 30_000).contains(&omitted_since_ms), "{omitted_since_ms} for {lost_ms}");
}

#[test]
fn a_coordinator_whose_first_roster_has_a_hosts_next_pool_reports_the_lost_one() {
    // The requests from before a stop are not lost, but the agent may have started again unheard.
    for (means_to_stay, back_ms) in [(true, 31_000), (false, 0)] {
        let mut rig = reported_fleet(means_to_stay);
        let (lost, reported_ms) = (crumb(&rig, 0), rig.now_ms);
        rig.is_store_down = true;
        rig.lose_pool(0);
        rig.replace_coordinator();
        let (fleet, registered) = (&mut rig.real_fleet.as_mut().unwrap().0, vec![rig.hosts[0].info.clone()]);
        fleet.sync(&Sync { registered, ..Sync::default() }, rig.now_ms);
        rig.is_store_down = false;
        run_with(&mut rig, &[0, 1, 2], 10_000);
        assert_eq!(told(&rig, 1), [lost]);
        let report = &rig.hosts[1].lost_entries[0];
        let omitted_since_ms = report.at_ms - u64::from(report.entries[0].omitted_ms);
        assert!(omitted_since_ms.abs_diff(reported_ms - back_ms) < 2_500, "{omitted_since_ms} for {reported_ms}");
    }
}

#[test]
fn a_pool_that_only_other_coordinators_have_heard_is_reported_too() {
    let mut rig = reported_fleet(true);
    let info = backtrail_model::HostInfo { name: "host-9".into(), ..rig.hosts[0].info.clone() };
    let lost = Crumb::new(HostId::of(&info.name), info.epoch);
    rig.real_fleet.as_mut().unwrap().0.sync(&Sync { registered: vec![info], ..Sync::default() }, rig.now_ms);
    run_with(&mut rig, &[0, 1, 2], 10_000);
    assert_eq!(told(&rig, 1), [lost]);
}

#[test]
fn hosts_are_told_of_an_agent_that_stays_stopped_and_of_its_return() {
    let mut rig = Rig::new(2);
    run_with(&mut rig, &[0, 1], 1_000);
    rig.send(0, ToCoordinator::Checkpoint(None));
    rig.kill(0);
    run_with(&mut rig, &[1], 6_000);
    rig.start(0);
    run_with(&mut rig, &[0, 1], 1_000);
    let found = rig.hosts[1].lost_entries.iter().flat_map(|news| news.found.iter().map(|it| it.has_stopped));
    assert_eq!((Vec::from_iter(found), told(&rig, 1)), (vec![true, false], vec![]));
}

#[test]
fn a_new_coordinator_says_that_a_pool_which_it_reports_had_stopped() {
    for means_to_stay in [true, false] {
        let mut rig = reported_fleet(means_to_stay);
        rig.kill(0);
        rig.replace_coordinator();
        run_with(&mut rig, &[1, 2], 10_000);
        assert_eq!(told(&rig, 1), [crumb(&rig, 0)]);
        assert_eq!(rig.hosts[1].lost_entries[0].found.iter().any(|it| it.has_stopped), !means_to_stay);
    }
}
