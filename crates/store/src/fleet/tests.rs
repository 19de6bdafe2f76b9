use backtrail_model::{Cause, Class, RefusalReason, TriggerId};
use backtrail_wire::store::ManualOutcome;

use super::*;

fn register(epoch: u64) -> Sync {
    let info = HostInfo { name: "host".into(), epoch: Epoch(epoch), ..Default::default() };
    Sync { registered: vec![info], ..Default::default() }
}

fn report(epoch: u64, sequence: u64, fired: u64, merged: u64) -> Sync {
    let mut status = HostStatus { sequence, ..Default::default() };
    (status.ledger[0].fired, status.ledger[0].merged) = (fired, merged);
    let report = HostReport { host: HostId::of("host"), epoch: Epoch(epoch), status, open: <_>::default(), unix_ms: 0 };
    Sync { statuses: vec![report], ..Default::default() }
}

/// Fired, merged, origin lost and pending.
fn counts(fleet: &Fleet) -> [u64; 4] {
    let host = &fleet.view(0).hosts[0];
    let sum = add(host.lost, host.status.ledger)[0];
    [sum.fired, sum.merged, sum.refused[RefusalReason::OriginLost as usize], sum.pending()]
}

#[test]
fn a_lost_epoch_refuses_its_pending_triggers_and_never_returns() {
    let mut fleet = Fleet::default();
    for sync in [register(1), report(1, 2, 10, 6), report(1, 1, 3, 3), register(2), register(1), report(2, 1, 5, 4)] {
        fleet.sync(&sync, 0);
        fleet.sync(&sync, 0);
    }
    assert_eq!(counts(&fleet), [15, 10, 4, 1]);
    fleet.sync(&report(1, 3, 11, 9), 0);
    assert_eq!(counts(&fleet), [16, 13, 2, 1]);
    (3..20).for_each(|epoch| fleet.sync(&register(epoch), 0));
    assert_eq!(counts(&fleet), [16, 13, 3, 0]);
}

/// Registers the epoch from a coordinator with that roster, and returns the host's epoch.
fn screened(fleet: &mut Fleet, dispatcher: &mut Dispatcher, epoch: u64, roster_version: u64) -> u64 {
    let mut sync = Sync { roster_version, ..register(epoch) };
    dispatcher.screen(fleet, &mut sync);
    fleet.sync(&sync, 0);
    fleet.view(0).hosts[0].entry.info.epoch.0
}

#[test]
fn a_delayed_registration_does_not_replace_a_pool_that_its_coordinator_never_saw() {
    let (fleet, dispatcher) = (&mut Fleet::default(), &mut Dispatcher::default());
    assert_eq!(screened(fleet, dispatcher, 1, 0), 1);
    let version = fleet.roster_version();
    assert_eq!(screened(fleet, dispatcher, 3, version), 3);
    for stale in [0, version, version] {
        assert_eq!(screened(fleet, dispatcher, 2, stale), 3);
    }
}

#[test]
fn a_registration_that_was_held_up_does_not_undo_a_removal() {
    let (fleet, dispatcher) = (&mut Fleet::default(), &mut Dispatcher::default());
    screened(fleet, dispatcher, 1, 0);
    let stale = fleet.roster_version();
    fleet.remove_host(HostId::of(&register(1).registered[0].name), 0);
    assert!(fleet.has_new_pool(&register(1)));
    for (version, stays_removed) in [(stale, true), (fleet.roster_version(), false)] {
        screened(fleet, dispatcher, 1, version);
        assert_eq!(fleet.roster()[0].departed, stays_removed);
    }
}

#[test]
fn a_goodbye_is_ignored_once_its_host_has_another_pool_or_a_later_status() {
    for (epoch, sequence, is_stale) in [(2, 5, false), (2, 6, false), (2, 4, true), (1, 9, true)] {
        let fleet = &mut Fleet::default();
        [register(1), register(2), report(2, 5, 0, 0)].iter().for_each(|sync| fleet.sync(sync, 0));
        let id = HostId::of(&register(2).registered[0].name);
        let mut sync = Sync { departed: vec![id], ..Sync::default() };
        sync.vitals.goodbyes.push((id, Epoch(epoch), sequence));
        Dispatcher::screen_goodbyes(fleet, &mut sync);
        fleet.sync(&sync, 0);
        let rejoined = Dispatcher::default().answer(fleet, &sync, 0).rejoined;
        assert_eq!((fleet.roster()[0].departed, rejoined == [id]), (!is_stale, is_stale));
    }
}

#[test]
fn a_new_pool_registers_at_the_second_try_however_fast_the_roster_changes() {
    let (fleet, dispatcher) = (&mut Fleet::default(), &mut Dispatcher::default());
    screened(fleet, dispatcher, 1, 0);
    for (other, epoch) in [("a", 1), ("b", 2)] {
        let version = fleet.roster_version();
        fleet.register(&HostInfo { name: other.into(), ..Default::default() });
        let mut sync = Sync { roster_version: version, ..register(2) };
        dispatcher.screen(fleet, &mut sync);
        fleet.sync(&sync, 0);
        assert_eq!(fleet.epoch_of(&register(2).registered[0]), Some(Epoch(epoch)));
    }
}

#[test]
fn a_host_expires_only_while_coordinators_could_have_heard_it() {
    let mut fleet = Fleet::default();
    fleet.sync(&register(1), 0);
    fleet.sync(&report(1, 1, 2, 1), 0);
    fleet.sync(&Sync::default(), 10 * EXPIRE_MS);
    assert!(!fleet.view(0).hosts[0].entry.departed);
    (0..EXPIRE_MS).step_by(1000).for_each(|ms| fleet.sync(&Sync::default(), 10 * EXPIRE_MS + ms));
    assert!(fleet.view(0).hosts[0].entry.departed);
    assert_eq!(counts(&fleet), [2, 1, 1, 0]);
    fleet.sync(&report(1, 2, 2, 2), 0);
    assert!(!fleet.view(0).hosts[0].entry.departed);
    assert_eq!(counts(&fleet), [2, 2, 0, 0]);
}

#[test]
fn silent_hosts_stay_in_the_roster_by_name_until_they_are_removed() {
    let names = (0..2000).map(|number| Text::from(number.to_string()));
    let registered: Vec<_> = names.map(|name| HostInfo { name, ..Default::default() }).collect();
    let mut departed: Vec<_> = registered.iter().map(|info| HostId::of(&info.name)).collect();
    let (mut fleet, hour_ms) = (Fleet::default(), 3_600_000);
    fleet.sync(&Sync { registered, ..Default::default() }, 0);
    (0..hour_ms).step_by(2000).for_each(|ms| fleet.sync(&Sync::default(), ms));
    let in_doubt = |fleet: &Fleet| -> Vec<Text> {
        fleet.roster().into_iter().filter(|entry| entry.may_be_serving).map(|entry| entry.info.name).collect()
    };
    assert_eq!(Vec::from_iter(in_doubt(&fleet).iter().filter(|name| name.parse::<u32>().is_ok())).len(), 2000);
    assert_eq!(fleet.roster().len(), 2000);
    departed.remove(0);
    fleet.sync(&Sync { departed, ..Default::default() }, hour_ms);
    assert_eq!(in_doubt(&fleet), ["0"]);
    fleet.clock_ms += FORGET_MS;
    fleet.sync(&Sync::default(), hour_ms + 1000);
    assert_eq!((in_doubt(&fleet), fleet.roster().len()), (vec!["0".into()], 1), "silence alone removed it");
    fleet.remove_host(HostId::of("0"), hour_ms + 2000);
    assert!(in_doubt(&fleet).is_empty());
    fleet.clock_ms += FORGET_MS;
    fleet.sync(&Sync::default(), hour_ms + 3000);
    assert_eq!(fleet.roster(), []);
}

#[test]
fn a_full_roster_gives_the_places_of_departed_hosts_to_new_ones_and_keeps_their_counts() {
    let name = |number: usize| Text::from(if number == 0 { "host".into() } else { number.to_string() });
    let join = |fleet: &mut Fleet, numbers: std::ops::Range<usize>, unix_ms| {
        let registered = numbers.map(|number| HostInfo { name: name(number), ..Default::default() }).collect();
        fleet.sync(&Sync { registered, ..Default::default() }, unix_ms);
    };
    let is_listed = |fleet: &Fleet, number| fleet.host_name(HostId::of(&name(number))).is_some();
    let mut fleet = Fleet::default();
    join(&mut fleet, 0..1, 0);
    fleet.sync(&report(0, 1, 2, 1), 0);
    join(&mut fleet, 1..MAX_HOSTS + 1, 100);
    assert!(!is_listed(&fleet, MAX_HOSTS), "a live host lost its place");

    let departed = [5, 0].map(|number| HostId::of(&name(number))).into();
    fleet.sync(&Sync { departed, ..Default::default() }, 200);
    join(&mut fleet, MAX_HOSTS..MAX_HOSTS + 1, 300);
    assert_eq!([0, 5, MAX_HOSTS].map(|number| is_listed(&fleet, number)), [false, true, true]);
    assert_eq!((fleet.forgotten[0].fired, fleet.forgotten[0].pending()), (2, 0));
}

#[test]
fn a_manual_trigger_has_one_owner_at_a_time_and_one_outcome() {
    let (mut fleet, mut dispatcher) = (Fleet::default(), Dispatcher::default());
    fleet.trigger(1.into(), &[], 7, 0);
    let mut given = |name: &str, now_ms| {
        dispatcher.answer(&fleet, &Sync { coordinator: name.into(), ..Default::default() }, now_ms).manual.len()
    };
    assert_eq!([given("a", 0), given("b", 600), given("a", 650), given("b", 1400), given("a", 1500)], [1, 0, 1, 1, 0]);
    let id = fleet.pending[&7].1.id;
    let manual_outcomes = vec![(id, ManualOutcome::Stored), (id, ManualOutcome::Merged)];
    fleet.sync(&Sync { manual_outcomes, ..Default::default() }, 0);
    fleet.trigger(1.into(), &[], 7, 0);
    let counts = fleet.api[Class::Manual as usize];
    assert_eq!([counts.fired, counts.stored, counts.merged], [1, 1, 0]);
}

#[test]
fn a_manual_trigger_keeps_its_age_when_the_fleets_leader_dies_with_its_coordinator() {
    for (dies_after_ms, waited_ms) in [(0, 0), (2000, 2000), (4500, 4500), (5800, 5000), (90_000, 5000)] {
        let (mut fleet, mut follower) = (Fleet::default(), Dispatcher::default());
        fleet.trigger(1.into(), &[2.into()], u64::MAX, 0);
        follower.note_trigger(&fleet, u64::MAX, 1, 20_000);
        // The time of day leaps, which must not count.
        fleet.sync(&Sync::default(), 3_600_000);
        let given = follower.answer(&fleet, &Sync::default(), 20_000 + dies_after_ms).manual;
        assert_eq!(given.iter().map(|manual| manual.waited_ms).collect::<Vec<_>>(), [waited_ms; 2]);
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a restarted leader")]
fn known_issue_a_manual_trigger_keeps_its_age_under_a_leader_that_has_restarted_since() {
    let mut fleet = Fleet::default();
    fleet.trigger(1.into(), &[], 7, 0);
    (0..=4).for_each(|second| fleet.sync(&Sync::default(), second * 1000));
    let given = Dispatcher::default().answer(&fleet, &Sync::default(), 0).manual;
    assert_eq!(given.len(), 1);
    assert!(given[0].waited_ms >= 4000, "KNOWN ISSUE: a restarted leader does not know how long it has waited");
}

#[test]
fn the_ledger_counts_no_baseline_as_slow() {
    let (mut fleet, cause) = (Fleet::default(), Cause { rule: Cause::baseline_rule("search"), ..Cause::default() });
    let traces = vec![1.into(), 2.into()];
    fleet.keep(&backtrail_wire::inquiry::Keep { traces, class: Class::Slow, cause, sequence: 7 }, 0);
    assert_eq!((fleet.triggered().count(), fleet.api), (2, Ledger::default()));
    let manual_outcomes = [(7, ManualOutcome::Stored), (8, ManualOutcome::Refused(RefusalReason::Overload))]
        .map(|(sequence, outcome)| (TriggerId { host: HostId::API, epoch: Epoch(0), sequence }, outcome));
    fleet.sync(&Sync { manual_outcomes: manual_outcomes.into(), ..Sync::default() }, 0);
    assert_eq!((fleet.triggered().count(), fleet.view(0).api), (0, Ledger::default()));
}

#[test]
fn one_entry_dates_the_last_of_the_departed_hosts_that_are_no_longer_listed() {
    let mut fleet = Fleet::default();
    fleet.sync(&register(1), 0);
    fleet.sync(&Sync { departed: vec![HostId::of("host")], ..Default::default() }, 0);
    fleet.clock_ms += 2 * DEPARTED_LISTED_MS;
    let listed: Vec<_> = fleet.roster().into_iter().map(|it| (it.info.name, it.departed, it.departed_ms_ago)).collect();
    assert_eq!(listed, [(RosterEntry::LEFT.into(), true, 2 * DEPARTED_LISTED_MS - LONGEST_STEP_MS)]);
}

#[test]
fn an_operators_removal_is_no_goodbye() {
    for has_expired in [false, true] {
        let mut fleet = Fleet::default();
        fleet.sync(&register(1), 0);
        fleet.sync(&report(1, 1, 2, 1), 0);
        fleet.clock_ms += if has_expired { EXPIRE_MS } else { 0 };
        fleet.sync(&Sync::default(), 1000);
        fleet.remove_host(HostId::of("host"), 2000);
        assert!(fleet.roster().iter().all(|entry| entry.departed && !entry.may_be_serving));
        fleet.clock_ms += EXPIRE_MS;
        fleet.sync(&Sync::default(), 3000);
        fleet.sync(&register(2), 4000);
        let host = &fleet.view(0).hosts[0];
        assert_eq!((host.unknown.len(), host.abrupt_losses, counts(&fleet)), (1, 1, [2, 1, 1, 0]));
    }
}
