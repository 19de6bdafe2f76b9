//! A trace that rises in rank is not refused for want of room at its former one.

use backtrail_coordinator::Settings;
use backtrail_model::{Cause, Class, Epoch, HostId, Rank, RefusalReason, Trigger, TriggerId};
use backtrail_wire::link::{OfferReason, Outcome, ToCoordinator};

use crate::flow::{crowd, finished_request};
use crate::rig::{Rig, TRACE};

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
    let trigger = Trigger { id, class: Class::Slow, kind: Trigger::RELATED, unix_us: 1 };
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
        let trigger = Trigger { id, class: Class::Slow, kind: Trigger::RELATED, unix_us: sequence };
        rig.offer(2, OfferReason::Fired { repeats: 0, trigger, cause: Cause::related_to(1.into()) });
    }
    rig.fire(0, Class::Slow);
    rig.run(200);
    assert!(rig.revisions[0].1.triggers.iter().any(|note| note.cause.related_to.is_none()));
}
