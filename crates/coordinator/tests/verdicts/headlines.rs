//! What a revision says of its request: the duration, and the triggers.

use backtrail_model::record::Body;
use backtrail_model::{Cause, Class, HostId, Trigger, TriggerId};
use backtrail_wire::link::{OfferReason, Outcome};

use crate::chain;
use crate::rig::{Rig, Via};

/// Offers triggers of host 0 that share their class, cause and instant, as those of one export do.
fn fire_together(rig: &mut Rig, sequences: impl IntoIterator<Item = u64>) {
    sequences.into_iter().for_each(|sequence| fire(rig, sequence, 0));
    rig.run(1000);
}

fn fire(rig: &mut Rig, sequence: u64, repeats: u32) {
    let id = TriggerId { host: HostId::of("host-0"), epoch: rig.hosts[0].info.epoch, sequence };
    let trigger = Trigger::new(id, Class::Error, 0, 1);
    rig.offer(0, OfferReason::Fired { trigger, cause: Cause { rule: "failed".into(), ..Cause::default() }, repeats });
}

/// The latest revision's count, and whether it is exact.
fn counted(rig: &Rig) -> (u64, bool) {
    let seal = &rig.revisions.last().expect("the trace is stored").1;
    (seal.trigger_count.total(&seal.triggers), seal.trigger_count.is_exact())
}

fn listed(rig: &Rig) -> usize {
    rig.revisions.last().expect("the trace is stored").1.triggers.len()
}

#[test]
fn a_request_that_is_still_running_lasts_until_its_verdict() {
    let mut rig = Rig::new(2);
    let entry = rig.begin(0, 0, "");
    rig.remove(entry, |body| matches!(body, Body::Span(_)));
    assert_eq!(rig.collect(0, 7100), ["0 spans, host-0 running"]);
    let seal = &rig.revisions[0].1;
    let end_unix_us = (seal.headline.start_unix_ns + seal.headline.duration_ns) / 1000;
    assert!(end_unix_us.abs_diff(seal.as_of_unix_us) < 100_000, "{end_unix_us} is not {}", seal.as_of_unix_us);
}

#[test]
fn a_clock_that_is_stepped_after_a_request_does_not_move_its_trace() {
    let mut rig = Rig::new(2);
    rig.loose_span(0, 0, 10);
    rig.run(1000);
    rig.step_clock(0, 3_600_000_000);
    rig.replace_coordinator();
    assert!(rig.collect(0, 7100)[0].starts_with("1 spans"));
    assert_eq!(rig.revisions[0].1.headline.clock_ahead_ns, 0);
}

#[test]
fn the_store_is_told_what_most_hosts_clocks_say_and_how_many_differ() {
    const HOUR_US: u64 = 3_600_000_000;
    let mut rig = Rig::new(5);
    (0..3).for_each(|host| rig.step_clock(host, HOUR_US));
    // A quiet link has no pongs.
    rig.replace_coordinator();
    rig.run(5_000);
    let clock = rig.core.hosts_clock().unwrap();
    let (others_us, others) = clock.dissent.unwrap();
    let hours_ahead = |unix_us: u64| (unix_us + 1_000_000 - rig.now_ms * 1000) / HOUR_US;
    assert_eq!([(hours_ahead(clock.unix_us), clock.hosts), (hours_ahead(others_us), others)], [(1, 3), (0, 2)]);
}

#[test]
fn a_clock_that_was_stepped_in_a_quiet_time_is_allowed_for() {
    let mut rig = Rig::new(2);
    rig.step_clock(0, 3_600_000_000);
    rig.run(30_000);
    rig.loose_span(0, 0, 10);
    assert!(rig.collect(0, 7100)[0].starts_with("1 spans"));
    assert_eq!((rig.revisions[0].1.headline.clock_ahead_ns as f64 / 1e9).round(), 3600.0);
}

#[test]
fn triggers_of_one_instant_are_each_listed_once() {
    let mut rig = chain(Via::Direct);
    fire_together(&mut rig, [1, 2, 1]);
    assert_eq!(listed(&rig), 2);

    // The host has not heard that they were stored, and offers them again with new work.
    rig.visit(0, 0, "");
    fire_together(&mut rig, [2, 1]);
    assert_eq!((rig.revisions.len(), listed(&rig)), (2, 2));
}

#[test]
fn a_trigger_that_brings_no_span_and_no_higher_class_is_listed() {
    let mut rig = chain(Via::Direct);
    fire_together(&mut rig, [1]);
    assert_eq!(listed(&rig), 1);
    fire_together(&mut rig, [2]);
    assert_eq!(listed(&rig), 2);
    fire_together(&mut rig, [2, 1]);
    assert_eq!(rig.revisions.len(), 2);
}

#[test]
fn a_trigger_that_comes_while_the_seal_is_in_flight_is_listed() {
    let mut rig = chain(Via::Direct);
    rig.held_seals = Some(Vec::new());
    fire_together(&mut rig, [1]);
    fire_together(&mut rig, [2]);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.run(1000);
    assert_eq!((rig.revisions.len(), listed(&rig)), (2, 2));
}

#[test]
fn a_host_is_told_of_only_the_triggers_that_the_store_has() {
    let mut rig = chain(Via::Direct);
    rig.held_seals = Some(Vec::new());
    fire_together(&mut rig, [1, 2]);
    fire(&mut rig, 2, 5);
    fire_together(&mut rig, [3, 3]);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.held_seals = Some(Vec::new());
    rig.run(1000);
    assert_eq!(rig.hosts[0].covered, [(1, 1)]);
    fire_together(&mut rig, [3]);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.run(1000);
    assert_eq!(rig.hosts[0].covered, [(1, 1), (2, 6), (3, 1)]);

    rig.is_store_full = true;
    fire_together(&mut rig, [4]);
    assert_eq!(rig.hosts[0].covered.len(), 3);
    assert!(matches!(rig.hosts[0].released[..], [_, _, Outcome::Stored { taken: 0, .. }]));
}

#[test]
fn a_revision_counts_each_trigger_that_it_has_no_room_to_list_once() {
    let mut rig = chain(Via::Direct);
    fire_together(&mut rig, 1..=40);
    assert_eq!((listed(&rig), counted(&rig)), (32, (40, true)));

    let revisions = rig.revisions.len();
    rig.replace_coordinator();
    fire_together(&mut rig, (1..=40).rev());
    assert_eq!(rig.revisions.len(), revisions);

    rig.held_seals = Some(Vec::new());
    fire_together(&mut rig, [41]);
    fire_together(&mut rig, [42]);
    fire(&mut rig, 1, 100);
    rig.run(1000);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.run(1000);
    assert_eq!((listed(&rig), counted(&rig)), (32, (142, true)));
}

#[test]
fn counting_triggers_does_not_use_up_a_traces_revisions() {
    let mut rig = chain(Via::Direct);
    (1..=300).for_each(|sequence| fire_together(&mut rig, [sequence]));
    assert_eq!((rig.revisions.len(), counted(&rig)), (257, (257, false)));
}

#[test]
fn a_traces_last_revision_does_not_call_its_count_of_triggers_exact() {
    let mut rig = chain(Via::Direct);
    fire_together(&mut rig, [1]);
    let first = rig.revisions[0].clone();
    rig.revisions.resize(backtrail_store::shard::MAX_REVISIONS as usize - 1, first);
    rig.visit(0, 0, "");
    rig.revise(0, 7100);
    assert_eq!((rig.hosts[0].released.last(), counted(&rig)), (Some(&Outcome::Closed), (1, false)));
}

#[test]
fn a_span_that_fires_again_keeps_its_time_and_a_new_one_has_its_own() {
    let mut rig = Rig::new(2);
    let fire_at = |rig: &mut Rig, unix_us| {
        let id = TriggerId { host: HostId::of("host-0"), epoch: rig.hosts[0].info.epoch, sequence: unix_us };
        let (trigger, cause) = (
            Trigger { id, class: Class::Error, kind: 0, unix_us, rule: Default::default() },
            Cause { rule: "failed".into(), ..Cause::default() },
        );
        rig.offer(0, OfferReason::Fired { trigger, cause, repeats: 0 });
        rig.run(8000);
        Vec::from_iter(rig.revisions.last().expect("the trace is stored").1.triggers.iter().map(|note| note.unix_us))
    };
    rig.loose_span(0, 0, 10);
    assert_eq!(fire_at(&mut rig, 1), [1]);
    assert_eq!(fire_at(&mut rig, 2), [1, 1]);
    rig.loose_span(0, 0, 10);
    assert_eq!(fire_at(&mut rig, 3), [1, 1, 3]);
}
