//! A trace that rises in rank is not refused for want of room at its former one.

use backtrail_coordinator::Settings;
use backtrail_model::{Cause, Class, Epoch, HostId, Rank, RefusalReason, Trigger, TriggerId};
use backtrail_wire::link::{OfferReason, Outcome, ToCoordinator};

use crate::flow::{crowd, finished_request, flood_of};
use crate::rig::{Rig, TRACE, Via};

fn classes_listed(rig: &Rig) -> Vec<Class> {
    rig.revisions[0].1.triggers.iter().map(|note| note.class).collect()
}

/// A slow trace whose collection has begun, and waits for host 1 to send the rest.
fn begun_as_slow() -> Rig {
    let mut rig = finished_request(Settings::default());
    rig.hosts[1].has_more = true;
    rig.fire(0, Class::Slow);
    rig.run(200);
    rig
}

#[test]
fn every_host_that_was_asked_hears_that_a_slow_trace_has_failed() {
    let mut rig = begun_as_slow();
    assert_eq!(rig.hosts[1].asked_as, Some(Class::Slow));
    rig.collect(0, 200);
    assert_eq!(rig.hosts[1].asked_as, Some(Class::Error));
}

#[test]
fn an_error_is_collected_afresh_if_a_host_gave_up_its_pin_while_it_was_slow() {
    let mut rig = begun_as_slow();
    rig.hosts[1].has_more = false;
    rig.fire(0, Class::Error);
    rig.give_up(1, Rank::Slow);
    rig.run(500);
    assert_eq!((rig.verdicts(), rig.core.stats().refused), (vec!["2 spans".to_string()], [0; 3]));
    assert_eq!(classes_listed(&rig), [Class::Slow, Class::Error]);
}

#[test]
fn an_error_that_waits_its_turn_outlives_a_hold_that_was_given_up_while_it_was_slow() {
    let mut rig = finished_request(Settings { memory: 1 << 20, ..Settings::default() });
    crowd(&mut rig, Class::Error);
    rig.fire(0, Class::Slow);
    rig.run(500);
    rig.fire(0, Class::Error);
    rig.give_up(1, Rank::Slow);
    rig.run(200);
    assert_eq!((rig.core.stats().refused, rig.hosts[1].holds_heard), ([0; 3], 2));
    rig.give_up(1, Rank::Error);
    rig.run(200);
    assert_eq!(rig.hosts[0].released, [Outcome::Refused { class: Class::Error, reason: RefusalReason::PinSpace }]);
}

#[test]
fn an_error_is_sealed_again_if_the_store_had_no_room_for_it_as_a_slow_trace() {
    let mut rig = finished_request(Settings::default());
    rig.held_seals = Some(Vec::new());
    rig.fire(0, Class::Slow);
    rig.run(200);
    rig.collect(1, 50);
    rig.is_store_full = true;
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.is_store_full = false;
    rig.run(500);
    assert_eq!((rig.verdicts(), rig.core.stats().refused), (vec!["2 spans".to_string()], [0; 3]));
    assert_eq!(classes_listed(&rig), [Class::Slow, Class::Error]);
}

#[test]
fn a_trace_that_was_refused_as_a_related_one_is_taken_as_a_slow_one() {
    let mut rig = finished_request(Settings::default());
    let id = TriggerId { host: HostId::of("host-2"), epoch: Epoch(1), sequence: 1 };
    let trigger = Trigger::new(id, Class::Slow, Trigger::RELATED, 1);
    rig.offer(2, OfferReason::Fired { repeats: 0, trigger, cause: Cause::related_to(1.into()) });
    rig.send(2, ToCoordinator::GaveUp { trace: TRACE, rank: Rank::Related });
    rig.run(200);
    assert_eq!(rig.core.stats().refused, [1, 0, 0]);
    rig.fire(0, Class::Slow);
    rig.run(200);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn a_traces_own_slow_trigger_is_listed_however_many_related_ones_came_first() {
    let mut rig = finished_request(Settings::default());
    for sequence in 1..=40 {
        let id = TriggerId { host: HostId::of("host-2"), epoch: Epoch(1), sequence };
        let trigger = Trigger::new(id, Class::Slow, Trigger::RELATED, sequence);
        rig.offer(2, OfferReason::Fired { repeats: 0, trigger, cause: Cause::related_to(1.into()) });
    }
    rig.fire(0, Class::Slow);
    rig.run(200);
    assert!(rig.revisions[0].1.triggers.iter().any(|note| note.cause.related_to.is_none()));
}

#[test]
fn errors_are_refused_only_once_they_fill_the_room_themselves_though_slow_traces_have_begun_in_all_of_it() {
    const ROOM: u64 = 100;
    let mut rig = Rig::on_defaults(8);
    rig.replace_coordinator_with(Settings { max_traces: ROOM as usize, parts: 1, ..Settings::default() });
    rig.held_seals = Some(Vec::new());
    for trace in 10_001..=10_300u128 {
        rig.begin_trace(trace.into());
        rig.visit(3, 0, "");
        rig.fire(3, Class::Slow);
        rig.run(15);
    }
    assert!(rig.core.stats().traces >= ROOM * 9 / 10 && rig.core.stats().refused[Class::Slow as usize] > 0);
    flood_of(&mut rig, Class::Error, 1, 1..=80);
    flood_of(&mut rig, Class::Error, 2, 81..=90);
    assert_eq!(rig.core.stats().refused[Class::Error as usize], 0);
    flood_of(&mut rig, Class::Error, 1, 91..=1_000);
    let stats = rig.core.stats();
    assert!(stats.traces - stats.backlog <= ROOM && stats.backlog <= ROOM, "{stats:?}");
}

#[test]
fn a_rare_error_takes_no_other_errors_place_while_errors_have_further_room() {
    let mut rig = finished_request(Settings { memory: 1 << 20, parts: 1, ..Settings::default() });
    flood_of(&mut rig, Class::Error, 1, 1..=25_000);
    rig.run(50);
    flood_of(&mut rig, Class::Error, 2, 25_001..=25_010);
    assert_eq!((rig.core.stats().traces, rig.core.stats().refused), (25_010, [0; 3]));
}

#[test]
fn a_failure_that_a_baseline_took_first_counts_as_stored_once() {
    // The baseline is walking, settling and stored in turn.
    for after_ms in [0, 1_000, 10_000] {
        let mut rig = Rig::on_defaults(4);
        rig.pair(Via::Direct);
        let id = TriggerId { host: HostId::of("host-1"), epoch: Epoch(1), sequence: 1 };
        let trigger = Trigger::new(id, Class::Slow, Trigger::BASELINE, 1);
        let cause = Cause { rule: Cause::baseline_rule("standing"), ..Cause::default() };
        rig.offer(1, OfferReason::Fired { repeats: 0, trigger, cause });
        rig.run(after_ms);
        (0..2).for_each(|host| _ = rig.collect(host, 10_000));
        let counted = rig.revisions.iter().filter_map(|(_, seal)| seal.stored_by).map(|by| (by.id.host, by.class));
        assert_eq!(Vec::from_iter(counted), [(HostId::of("host-0"), Class::Error)], "after {after_ms} ms");
    }
}

fn stored_as_related() -> Rig {
    let mut rig = Rig::new(4);
    (rig.cluster_version, rig.hosts[1].links) = (backtrail_model::version::Version::NEWEST, vec![7.into()]);
    rig.run(500);
    rig.pair(crate::rig::Via::Direct);
    let id = TriggerId { host: HostId::of("host-0"), epoch: Epoch(1), sequence: 1 };
    let trigger = Trigger::new(id, Class::Slow, Trigger::RELATED, 1);
    rig.offer(0, OfferReason::Fired { repeats: 0, trigger, cause: Cause::related_to(1.into()) });
    rig.run(1000);
    assert_eq!(rig.verdicts(), ["2 spans"]);
    rig
}

#[test]
fn the_hosts_of_a_related_trace_are_asked_again_when_it_is_flagged_itself() {
    let mut rig = stored_as_related();
    for asked_as in [Some(Class::Manual), None] {
        rig.hosts.iter_mut().for_each(|host| (host.believes_stored, host.asked_as) = (true, None));
        rig.fire(3, Class::Manual);
        rig.run(1000);
        assert_eq!([rig.hosts[0].asked_as, rig.hosts[1].asked_as], [asked_as; 2]);
    }
    assert_eq!(rig.verdicts(), ["2 spans"; 3]);
}

#[test]
fn a_related_traces_links_are_kept_by_the_store_and_given_back_once() {
    let mut rig = stored_as_related();
    assert_eq!((std::mem::take(&mut rig.hosts[1].links).len(), rig.hosts[1].links_given.len()), (1, 0));
    for _ in 0..2 {
        rig.fire(3, Class::Manual);
        rig.run(1000);
    }
    assert_eq!([&rig.hosts[0].links_given[..], &rig.hosts[1].links_given], [&[][..], &[7.into()]]);
}

#[test]
fn another_host_follows_the_stored_links_of_one_that_has_left() {
    let mut rig = stored_as_related();
    rig.say_goodbye(1, Vec::new(), Default::default());
    rig.kill(1);
    rig.run(1000);
    rig.fire(3, Class::Manual);
    rig.run(2000);
    assert_eq!(Vec::from_iter(rig.hosts.iter().flat_map(|host| host.links_given.clone())), [7.into()]);
}

#[test]
fn a_silent_host_of_a_related_trace_that_is_flagged_is_asked_when_it_is_back() {
    let mut rig = stored_as_related();
    rig.hosts.iter_mut().for_each(|host| (host.believes_stored, host.asked_as) = (true, None));
    rig.kill(1);
    rig.fire(3, Class::Manual);
    rig.run(30_000);
    rig.start(1);
    rig.run(10_000);
    assert_eq!((rig.hosts[1].asked_as.is_some(), &*rig.verdicts().pop().unwrap()), (true, "2 spans"));
}
