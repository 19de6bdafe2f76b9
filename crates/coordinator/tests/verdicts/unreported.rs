//! What a coordinator says of triggers that have reached it late, in part or not at all.

use backtrail_model::{Cause, Class, Epoch, HostId, Rank, Trigger, TriggerId};
use backtrail_wire::link::{OfferReason, ToCoordinator};
use backtrail_wire::store::{StoreReply, StoreRequest};

use crate::rig::{Rig, TRACE, Via};

#[test]
fn a_status_that_is_read_late_is_dated_no_later_than_it_was_made() {
    for has_time in [true, false] {
        let mut rig = Rig::new(2);
        let status = |ms| ToCoordinator::Status {
            status: Box::default(),
            open: Box::default(),
            made_at_ms: if has_time { ms } else { 0 },
        };
        rig.run(20_000);
        rig.send(0, status(rig.now_ms));
        rig.run(1_000);
        let made_at_ms = rig.now_ms;
        rig.now_ms += 6_000;
        rig.send(0, status(made_at_ms));
        rig.run(500);
        let dated_ms = rig.reports.last().unwrap().unix_ms;
        assert!((made_at_ms - 1_100..=made_at_ms).contains(&dated_ms), "{dated_ms} for {made_at_ms}");
    }
}

/// Lets time pass in which these hosts send their heartbeats. Returns those that a reader is then told of.
fn unheard_after(rig: &mut Rig, half_seconds: usize, beating: &[usize]) -> Vec<String> {
    for _ in 0..half_seconds {
        beating.iter().for_each(|&host| rig.send(host, ToCoordinator::Ping));
        rig.pass(500);
    }
    rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
    rig.core.tick(rig.now());
    let answer = |request| if let StoreRequest::Pending { unheard, .. } = request { Some(unheard) } else { None };
    rig.core.poll_store().find_map(answer).unwrap().latest.iter().map(|(name, _)| name.to_string()).collect()
}

#[test]
fn a_denial_names_each_host_from_its_first_missed_heartbeat_until_it_has_caught_up() {
    let rig = &mut Rig::new(2);
    assert_eq!(unheard_after(rig, 4, &[0, 1]), [""; 0]);
    assert_eq!(unheard_after(rig, 3, &[0]), ["host-1"]);
    assert_eq!(unheard_after(rig, 16, &[]), ["host-0", "host-1"]);
    assert_eq!(unheard_after(rig, 1, &[0, 1]), ["host-0", "host-1"]);
    assert_eq!(unheard_after(rig, 2, &[0, 1]), [""; 0]);
}

#[test]
fn an_offer_that_is_read_late_does_not_begin_the_wait_for_a_first_export_afresh() {
    let mut rig = Rig::on_defaults(2);
    rig.pair(Via::Direct);
    rig.run(8_000);
    (rig.hosts[0].offer_age_ms, rig.hosts[0].is_short_of_pins) = (8_000, true);
    assert_eq!(rig.collect(0, 1_000), ["2 spans"]);
}

#[test]
fn a_related_or_baseline_trigger_whose_origin_has_died_is_not_listed_as_a_slow_one() {
    for kind in [Trigger::RELATED, Trigger::BASELINE] {
        let mut rig = Rig::new(3);
        rig.pair(Via::Direct);
        let id = TriggerId { host: HostId::of("host-0"), epoch: Epoch(1), sequence: 1 };
        rig.offer(1, OfferReason::Orphaned { trigger: Trigger::new(id, Class::Slow, kind, 1), cause: None });
        rig.run(200);
        let [note] = &rig.revisions[0].1.triggers[..] else { panic!("one trigger is listed") };
        assert_eq!((note.cause.kind(), note.cause.rank(note.class)), (kind, Rank::Related));
    }
}

#[test]
fn a_trigger_that_was_stored_without_its_cause_gets_it_once_its_origin_is_back() {
    let mut rig = Rig::new(3);
    rig.pair(Via::Direct);
    let id = TriggerId { host: HostId::of("host-2"), epoch: Epoch(1), sequence: 1 };
    let trigger = Trigger::new(id, Class::Slow, Trigger::RELATED, 1);
    rig.offer(1, OfferReason::Orphaned { trigger, cause: None });
    rig.run(200);
    rig.offer(2, OfferReason::Fired { trigger, cause: Cause::related_to(9.into()), repeats: 0 });
    rig.run(200);
    let listed = rig.revisions.last().unwrap().1.triggers.iter().map(|note| note.cause.related_to);
    assert_eq!(Vec::from_iter(listed), [Some(9.into())]);
}

#[test]
fn a_trigger_keeps_its_rule_when_its_host_and_its_coordinator_die() {
    use backtrail_model::Category;
    for (rule, class, category) in [
        ("failed", Class::Error, Category::Error),
        ("aborted", Class::Error, Category::Undecided),
        ("one in a hundred", Class::Slow, Category::Sampled),
    ] {
        let mut rig = Rig::on_defaults(3);
        rig.pair(Via::Direct);
        let id = TriggerId { host: HostId::of("host-0"), epoch: Epoch(1), sequence: 1 };
        let cause = Cause { rule: rule.into(), is_undecided: category == Category::Undecided, ..Cause::default() };
        let trigger = Trigger::of(id, class, &cause, 1);
        rig.offer(0, OfferReason::Fired { trigger, cause: cause.clone(), repeats: 0 });
        rig.run(2500);
        rig.kill(0);
        rig.replace_coordinator();
        rig.offer(1, OfferReason::Orphaned { trigger, cause: Some(cause).filter(|_| class == Class::Slow) });
        rig.run(10_000);
        let note = &rig.revisions.last().unwrap().1.triggers[0];
        assert_eq!((&*note.cause.rule, note.category()), (rule, category));
    }
}

#[test]
fn a_trigger_that_is_unread_when_its_host_comes_back_with_a_new_pool_still_stores_its_trace() {
    let mut rig = Rig::new(3);
    rig.pair(Via::Direct);
    rig.fire(0, Class::Error);
    let host = &mut rig.hosts[0];
    (host.records, host.oldest_ms, host.pool_born_ms, host.info.epoch) = (Vec::new(), None, rig.now_ms, Epoch(2));
    rig.start(0);
    rig.run(8_000);
    let verdict = rig.verdicts().pop().unwrap_or_default();
    assert!(verdict.starts_with("1 spans") && verdict.ends_with("host-0 crashed"), "{verdict}");
}

#[test]
fn a_trigger_that_waits_behind_a_flood_of_offers_outlives_its_host() {
    let mut rig = Rig::new(8);
    rig.pair(Via::Direct);
    crate::flow::flood(&mut rig, Class::Error, 60_000);
    rig.fire(0, Class::Error);
    rig.kill(0);
    rig.pass(50);
    assert!(rig.core.progress(TRACE).is_some());
}
