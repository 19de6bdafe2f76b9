//! Triggers, offers, failover and the ledger.

use backtrail_model::Refusal;

use super::*;

fn flagged(trace: u64, class: Class) -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(trace, 0, 100)]);
    rig.fire(trace, class);
    rig
}

#[test]
fn a_trigger_is_pinned_offered_to_its_owner_and_counted_once() {
    let mut rig = flagged(1, Class::Error);
    rig.fire(1, Class::Slow);
    let offers = rig.offers();
    assert_eq!(offers.iter().map(|(link, _)| *link).collect::<Vec<_>>(), [owners(1)[0]; 2]);
    assert!(rig.is_pinned(1));
    assert_eq!(rig.store(1, Class::Error, Some(trigger_of(&offers[0].1).id)), span(1, 0, 100));
    rig.answer_offer(owners(1)[0], 1, Outcome::Stored { class: Class::Error, by: None, taken: 0 });
    rig.wait(30_000);
    assert_eq!(rig.counts(Class::Error), Counts { fired: 1, stored: 1, ..Counts::default() });
    assert_eq!(rig.counts(Class::Slow), Counts { fired: 1, merged: 1, ..Counts::default() });
    assert!(!rig.is_pinned(1) && rig.offers().is_empty());
}

#[test]
fn an_unanswered_offer_is_repeated_ever_more_slowly_and_an_answered_one_is_not() {
    let mut rig = flagged(1, Class::Error);
    rig.wait(46_100);
    let (links, waits): (Vec<_>, Vec<_>) = rig.offers().iter().map(|(link, offer)| (*link, offer.waited_ms)).unzip();
    assert_eq!(waits, [0, 1_000, 3_000, 7_000, 15_000, 31_000]);
    assert_eq!(links[..3], [0, 1, 1].map(|place| owners(1)[place]), "another coordinator gets the time to pin it");
    rig.ask(owners(1)[1], 1, Class::Error);
    rig.wait(20_000);
    assert_eq!(rig.offers(), []);
}

#[test]
fn a_killed_or_draining_owner_is_replaced_at_once() {
    let ([first, second, third], mut rig) = (owners(1), flagged(1, Class::Error));
    rig.agent.link_down(rig.now, first);
    rig.advance();
    rig.receive(second, ToAgent::Draining);
    assert_eq!(rig.offered_to(), [first, second, third]);
}

#[test]
fn a_paused_owner_is_replaced_after_700_ms_whether_or_not_it_had_asked() {
    for had_asked in [false, true] {
        let ([first, second, _], mut rig) = (owners(1), flagged(1, Class::Error));
        if had_asked {
            rig.ask(first, 1, Class::Error);
        }
        rig.paused[first] = true;
        rig.wait(699);
        assert_eq!(rig.offered_to(), [first]);
        rig.wait(1);
        assert_eq!(rig.offered_to(), [second]);
        // Its kernel still accepts connections, which proves nothing.
        rig.agent.link_up(rig.now, first);
        let other = (2..).find(|&trace| owners(trace)[0] == first).unwrap();
        rig.fire(other, Class::Error);
        assert_eq!(rig.offered_to(), [owners(other)[1]]);
    }
}

#[test]
fn a_deaf_owner_is_replaced_though_it_goes_on_pinging_and_calling_the_roll() {
    let ([first, second, _], mut rig) = (owners(1), flagged(1, Class::Error));
    rig.paused[first] = true;
    for _ in 0..7 {
        rig.receive(first, ToAgent::Ping);
        rig.receive(first, roll_call(&[], &[]));
        rig.wait(100);
    }
    assert_eq!(rig.offered_to(), [first, second]);
}

#[test]
fn a_host_that_was_only_asked_pings_after_a_second_and_an_origin_sooner() {
    // The link that takes the host's statuses expects answers of its own.
    let status_link = owners(Rig::new(MIN_POOL_BYTES).agent.host.0)[0];
    let trace = (1..).find(|&trace| owners(trace)[0] != status_link).unwrap();
    let ([first, second, _], mut rig) = (owners(trace), Rig::new(MIN_POOL_BYTES));
    let pings = |rig: &mut Rig| rig.take(|link, message| (*message == ToCoordinator::Ping).then_some(link));
    rig.wait(2_000);
    rig.ask(first, trace, Class::Slow);
    rig.paused[first] = true;
    rig.wait(999);
    assert!(!pings(&mut rig).contains(&first));
    rig.wait(1);
    assert!(pings(&mut rig).contains(&first));
    rig.wait(2_450);
    assert_eq!(rig.offered_to(), [second]);

    let mut rig = flagged(trace, Class::Error);
    rig.ask(first, trace, Class::Error);
    rig.paused[first] = true;
    rig.wait(700);
    assert_eq!(rig.offered_to(), [first, second]);
}

#[test]
fn with_no_coordinator_a_trigger_waits_for_one() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (0..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    rig.fire(1, Class::Slow);
    rig.wait(100_000);
    rig.agent.link_up(rig.now, 2);
    rig.advance();
    let [(2, offer)] = &rig.offers()[..] else { panic!() };
    assert_eq!(offer.waited_ms, 100_000);
}

#[test]
fn a_pin_whose_subscriber_vanished_is_offered_after_two_seconds_even_across_a_restart() {
    for restarts in [false, true] {
        let ([first, second, _], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
        rig.ask(first, 1, Class::Slow);
        if restarts {
            rig = rig.restart();
        }
        rig.agent.link_down(rig.now, first);
        rig.wait(1_999);
        assert_eq!(rig.offers(), []);
        rig.wait(51);
        let [(link, offer)] = rig.offers().try_into().unwrap();
        assert_eq!(
            (link, offer.reason),
            (second, OfferReason::Orphaned { trigger: foreign(Class::Slow), cause: None })
        );
    }
}

#[test]
fn an_orphan_has_its_triggers_rule_from_the_rules_file_even_after_a_restart() {
    let ([first, ..], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
    let cause = Cause { rule: "audit".into(), ..Cause::default() };
    let trigger = Trigger::of(foreign(Class::Slow).id, Class::Slow, &cause, 0);
    rig.receive(
        first,
        ToAgent::Ask { trace: id(1), ticket: Ticket(1), trigger, allowance: ALLOWANCE, links: [].into() },
    );
    rig = rig.restart();
    let rules = "[[rule]]\nname = 'other'\nservice = 'a'\n[[rule]]\nname = 'audit'\nservice = 'b'";
    rig.agent.set_rules(Rules::parse(rules).unwrap());
    rig.wait(2_050);
    let [(_, offer)] = rig.offers().try_into().unwrap();
    assert_eq!(offer.reason, OfferReason::Orphaned { trigger, cause: Some(cause) });
}

#[test]
fn a_failure_is_offered_behind_any_number_of_other_pending_errors() {
    let mut rig = Rig::new(1 << 20);
    let rules = (0..140).map(|place| format!("rule {}", place.max(40))).chain(["failed".into()]);
    let with_rule =
        |rule: String| Fired { cause: Cause { rule: rule.into(), ..Cause::default() }, ..fired(1, Class::Error) };
    rig.ingest(Batch { triggers: &Vec::from_iter(rules.map(with_rule)), ..Batch::new(PROCESS) });
    rig.wait(100);
    let offers = rig.offers();
    assert!(matches!(&offers.last().unwrap().1.reason, OfferReason::Fired { cause, .. } if cause.rule == "failed"));
    assert_eq!(offers.len(), 65);
}

#[test]
fn an_orphan_has_waited_since_its_first_ask() {
    let ([first, ..], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
    rig.ask(first, 1, Class::Slow);
    rig.wait(500);
    rig.ask(first, 1, Class::Slow);
    rig.agent.link_down(rig.now, first);
    rig.wait(2_050);
    let [(_, offer)] = rig.offers().try_into().unwrap();
    assert!((2_500..=2_550).contains(&offer.waited_ms), "{offer:?}");
}

#[test]
fn late_work_whose_coordinator_vanishes_is_offered_again_at_once_by_the_host_that_found_it() {
    let ([first, second, _], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
    rig.call_roll(first, &[1]);
    rig.record(&[begin(1, 1, 0), end(1, 1)]);
    assert_eq!(rig.offered_to(), [first]);
    rig.ask(first, 1, Class::Slow);
    rig.wait(5_000);
    rig.agent.link_down(rig.now, first);
    rig.wait(50);
    let [(link, offer)] = rig.offers().try_into().expect("no other host would offer it");
    assert!(link == second && offer.waited_ms >= 5_000, "{offer:?}");
}

#[test]
fn a_higher_trigger_outlives_the_outcome_of_a_lower_one() {
    let refusal = Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload };
    for outcome in [refusal, Outcome::Stored { class: Class::Slow, by: None, taken: 132 }] {
        let mut rig = flagged(1, Class::Slow);
        rig.ask(owners(1)[0], 1, Class::Slow);
        rig.fire(1, Class::Error);
        rig.offers();
        rig.release(owners(1)[0], 1, outcome);
        let [(_, offer)] = rig.offers().try_into().unwrap();
        assert_eq!(trigger_of(&offer).class, Class::Error);
        assert_eq!((rig.counts(Class::Slow).pending(), rig.counts(Class::Error).pending()), (0, 1));
    }
}

#[test]
fn a_refusal_waits_for_another_live_subscriber() {
    let ([first, second, _], mut rig) = (owners(1), flagged(1, Class::Error));
    rig.ask(second, 1, Class::Error);
    rig.answer_offer(first, 1, Outcome::Refused { class: Class::Error, reason: RefusalReason::Overload });
    rig.wait(5_000);
    assert_eq!((rig.offered_to(), rig.counts(Class::Error).pending()), (vec![first], 1));
    rig.release(second, 1, Outcome::Stored { class: Class::Error, by: None, taken: 132 });
    assert_eq!((rig.counts(Class::Error).merged, rig.is_pinned(1)), (1, false));
}

#[test]
fn a_trigger_for_a_stored_trace_is_offered_so_that_a_revision_can_list_it() {
    let mut rig = flagged(1, Class::Slow);
    rig.store(1, Class::Slow, None);
    rig = rig.restart();
    for class in [Class::Slow, Class::Error, Class::Manual, Class::Manual] {
        rig.fire(1, class);
        assert_eq!(rig.offers().len(), 1);
        rig.store(1, class, None);
    }
    assert_eq!(rig.counts(Class::Slow).merged, 2);
    rig.ingest(Batch { records: &span(1, 1, 100), triggers: &[fired(1, Class::Slow)], ..Batch::new(PROCESS) });
    assert_eq!(rig.counts(Class::Slow).pending(), 1);
}

#[test]
fn a_refused_trigger_for_a_stored_or_watched_trace_leaves_its_late_work_pinned() {
    let refusal = Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload };
    for (ends_first, is_stored) in [(true, true), (false, true), (true, false), (false, false)] {
        let (owner, mut rig) = (owners(1)[0], Rig::new(MIN_POOL_BYTES));
        rig.call_roll(owner, if is_stored { &[] } else { &[1] });
        rig.record(&[begin(1, 1, 0)]);
        if is_stored {
            rig.store(1, Class::Slow, None);
        }
        rig.record(&[if ends_first { end(1, 1) } else { span(1, 0, 100) }]);
        rig.fire(1, Class::Slow);
        rig.answer_offer(owner, 1, refusal);
        assert_eq!((rig.refused(Class::Slow, RefusalReason::Overload), rig.is_pinned(1)), (1, true));
        rig.offers();
        rig.record(&[end(1, 1)][..usize::from(!ends_first)]);
        rig.wait(2_100);
        let [(_, offer)] = rig.offers().try_into().unwrap();
        assert_eq!(offer.reason, OfferReason::Late);
        assert!(rig.pull(owner, 1).0.ends_with(&end(1, 1)));
        rig.release(owner, 1, refusal);
        assert!(rig.is_pinned(1), "a coordinator that refuses has not read the store");
        rig.store(1, Class::Slow, None);
        assert!(!rig.is_pinned(1));
    }
}

#[test]
fn a_refused_orphan_stays_pinned_for_its_late_work_since_its_vanished_coordinator_may_have_sealed_it() {
    let ([first, second, _], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
    rig.record(&[begin(1, 1, 0)]);
    rig.ask(first, 1, Class::Slow);
    rig.agent.link_down(rig.now, first);
    rig.wait(2_100);
    assert_eq!(rig.offered_to(), [second]);
    rig.answer_offer(second, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    rig.record(&[end(1, 1)]);
    rig.wait(2_100);
    let [(_, offer)] = rig.offers().try_into().unwrap();
    assert_eq!(offer.reason, OfferReason::Late);
}

#[test]
fn a_flood_of_triggers_for_one_trace_is_bounded_and_balances() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (0..5_000).for_each(|_| rig.fire(1, Class::Error));
    let offers = rig.offers();
    assert_eq!(offers.len(), 32);
    rig.store(1, Class::Error, Some(trigger_of(&offers[7].1).id));
    assert_eq!(rig.counts(Class::Error), Counts { fired: 5_000, stored: 1, merged: 4_999, ..Counts::default() });
}

#[test]
fn an_error_stays_with_the_coordinator_that_refused_only_the_slow_trigger_before_it() {
    let (mut rig, owner) = (flagged(1, Class::Slow), owners(1)[0]);
    rig.fire(1, Class::Error);
    assert_eq!(rig.offered_to(), [owner; 2]);
    rig.answer_offer(owner, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    assert!(rig.offers().is_empty() && rig.is_pinned(1));
}

#[test]
fn refused_triggers_are_reported() {
    let mut rig = flagged(1, Class::Slow);
    rig.answer_offer(owners(1)[0], 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    rig.fire(2, Class::Slow);
    rig.ingest(Batch { dropped_triggers: [4, 0, 0], ..Batch::new(PROCESS) });
    rig.sent.clear();
    rig.wait(1_000);
    let [(status, refusals)] = rig
        .take(|_, message| match message {
            ToCoordinator::Status { status, open, .. } => {
                Some((status.clone(), open.refused.iter().map(|one| one.on(HostId::of("host"))).collect::<Vec<_>>()))
            }
            _ => None,
        })
        .try_into()
        .unwrap();
    let host = HostId::of("host");
    assert_eq!(refusals, [Refusal { trace: id(1), class: Class::Slow, reason: RefusalReason::Overload, host }]);
    assert_eq!(status.ledger[0], Counts { fired: 6, refused: [1, 0, 4, 0, 0, 0, 0, 0, 0], ..Counts::default() });
}

#[test]
fn a_refusal_is_repeated_across_a_restart_until_the_store_has_counted_it() {
    let named = |rig: &mut Rig| {
        rig.sent.clear();
        rig.wait(10_000);
        let mut statuses = rig.take(|_, message| match message {
            ToCoordinator::Status { open, .. } => Some((open.refused.len(), open.pending.len(), open.refusals_made)),
            _ => None,
        });
        statuses.pop().unwrap()
    };
    let mut rig = flagged(1, Class::Slow);
    rig.answer_offer(owners(1)[0], 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    rig.fire(2, Class::Slow);
    assert_eq!(named(&mut rig), (1, 1, 1));
    let mut rig = rig.restart();
    assert_eq!(named(&mut rig), (1, 1, 1));
    rig.receive(0, ToAgent::Counted { refusals: 1 });
    assert_eq!(named(&mut rig), (0, 1, 1));
    assert_eq!(named(&mut rig.restart()), (0, 1, 1));
}

#[test]
fn a_status_leaves_out_the_traces_that_the_store_has_acknowledged() {
    let mut rig = flagged(1, Class::Slow);
    rig.fire(2, Class::Slow);
    let [first, second] = rig.agent.open_triggers(0).pending[..] else { panic!("two triggers are pending") };
    rig.receive(0, ToAgent::Named { below: first.sequence.max(second.sequence) });
    rig.wait(10_000);
    let statuses = rig.take(|_, message| match message {
        ToCoordinator::Status { open, .. } => {
            Some((Vec::from_iter(open.pending.iter().map(|it| it.trace)), open.abridged().count()))
        }
        _ => None,
    });
    assert_eq!(statuses.last(), Some(&(vec![id(2)], 1)));
}

#[test]
fn traces_that_the_store_turns_out_to_lack_are_named_again_within_a_second() {
    let mut rig = flagged(1, Class::Slow);
    let named_in_a_second = |rig: &mut Rig| {
        rig.wait(1_000);
        rig.take(|_, message| match message {
            ToCoordinator::Status { open, .. } => Some(open.pending.len()),
            _ => None,
        })
    };
    rig.receive(0, ToAgent::Named { below: u64::MAX });
    assert!((0..20).any(|_| named_in_a_second(&mut rig).last() == Some(&0)));
    rig.receive(0, ToAgent::Named { below: 0 });
    assert_eq!(named_in_a_second(&mut rig), [1]);
}

#[test]
fn without_triggers_traffic_does_not_grow_with_the_request_rate() {
    let messages = [4_000, 400_000].map(|bytes_a_second| {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.fill(1 << 20);
        rig.wait(20_000);
        rig.sent.clear();
        for _ in 0..30 {
            rig.fill(bytes_a_second);
            rig.wait(1_000);
        }
        rig.sent.len()
    });
    assert_eq!(messages, [3, 3]);
}

#[test]
fn a_refused_collection_leaves_late_work_pinned_only_if_an_earlier_one_may_have_stored_the_trace() {
    for (caller, is_pinned) in [(None, false), (Some(0), true), (Some(1), true)] {
        let mut rig = Rig::new(1 << 20);
        caller.into_iter().for_each(|caller| _ = rig.call_roll(caller, &[1]));
        rig.record(&[span(1, 0, 50)]);
        rig.fire(1, Class::Slow);
        rig.ask(0, 1, Class::Slow);
        rig.release(0, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
        assert_eq!(rig.is_pinned(1), is_pinned);
    }
}

#[test]
fn late_work_stays_pinned_when_a_waiting_collection_is_refused_after_another_has_stored_the_trace() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    let ToAgent::Ask { trace, ticket, trigger, .. } = ask(1, 1, Class::Slow) else { unreachable!() };
    rig.receive(1, ToAgent::Ask { trace, ticket, trigger, allowance: 0, links: [].into() });
    rig.ask(0, 1, Class::Slow);
    rig.release(0, 1, Outcome::Stored { class: Class::Slow, by: None, taken: 0 });
    rig.release(1, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    rig.wait(2_100);
    assert_eq!(rig.offers().last().unwrap().1.reason, OfferReason::Late);
}

/// How many of a trace's triggers are offered by a host that has so many other pins, and how many they stand for.
fn triggers_offered_beside(other_pins: u64, fired: u64) -> (usize, u32) {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (2..2 + other_pins).for_each(|trace| rig.ask(0, trace, Class::Error));
    (0..fired).for_each(|_| rig.fire(1, Class::Error));
    assert_eq!(rig.counts(Class::Error).fired, fired);
    let mut offers = rig.offers();
    rig.store(1, Class::Error, None);
    offers.extend(rig.offers());
    let count = |(_, offer): &(_, Offer)| match offer.reason {
        OfferReason::Fired { trigger, repeats, .. } => (trigger.id.sequence, 1 + repeats),
        _ => panic!("{offer:?}"),
    };
    let offered: std::collections::BTreeMap<_, _> = offers.iter().map(count).collect();
    (offered.len(), offered.values().sum())
}

#[test]
fn every_trigger_of_a_trace_is_offered_to_be_listed() {
    assert_eq!([0, 50].map(|other_pins| triggers_offered_beside(other_pins, 32)), [(32, 32); 2]);
}

#[test]
fn triggers_that_a_host_has_no_room_to_keep_apart_are_offered_to_be_counted() {
    assert_eq!(triggers_offered_beside(0, 40), (32, 40));
    let (offered, counted) = triggers_offered_beside(103, 32);
    assert!(offered < 32 && counted == 32, "a host with no room at all refuses none of them: {offered}, {counted}");
}

/// The coordinator may stop before the revision that would count them.
#[test]
fn a_trigger_is_offered_until_a_revision_has_counted_it() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (0..40).for_each(|_| rig.fire(1, Class::Error));
    rig.offers();
    rig.store(1, Class::Error, None);
    let has_repeats = |(_, offer): &(_, Offer)| matches!(offer.reason, OfferReason::Fired { repeats: 8, .. });
    assert!(rig.offers().iter().any(has_repeats));
    rig.wait(2_100);
    assert!(rig.offers().iter().any(has_repeats));
    rig = rig.restart();
    assert!(rig.offers().iter().any(has_repeats));
    rig.store(1, Class::Error, None);
    assert_eq!((rig.counts(Class::Error).merged, rig.is_pinned(1)), (40, false));
}

#[test]
fn a_trigger_that_was_offered_too_late_for_a_seal_outlives_its_release() {
    let mut rig = flagged(1, Class::Error);
    rig.fire(1, Class::Error);
    let [first, late] = rig.offers().try_into().unwrap();
    rig.uncovered.pop();
    rig.store(1, Class::Error, Some(trigger_of(&first.1).id));
    assert_eq!(rig.offers(), [late]);
    assert_eq!(rig.counts(Class::Error), Counts { fired: 2, stored: 1, merged: 1, ..Counts::default() });
}

#[test]
fn a_trigger_for_whose_revision_the_store_has_no_room_is_counted_once_and_offered_after_a_wait() {
    let mut rig = flagged(1, Class::Error);
    let by = Some(trigger_of(&rig.offers()[0].1).id);
    for _ in 0..2 {
        rig.ask(owners(1)[0], 1, Class::Error);
        rig.uncovered.clear();
        rig.offers();
        rig.release(owners(1)[0], 1, Outcome::Stored { class: Class::Error, by, taken: 0 });
        assert_eq!(rig.offers(), []);
        rig.wait(2_100);
        assert!(matches!(rig.offers()[..], [(_, Offer { reason: OfferReason::Fired { .. }, .. })]));
        rig = rig.restart();
    }
    rig.store(1, Class::Error, by);
    assert_eq!(rig.counts(Class::Error), Counts { fired: 1, stored: 1, ..Counts::default() });
    assert!(!rig.is_pinned(1));
}

#[test]
fn a_refused_trigger_of_a_stored_trace_is_in_its_count() {
    let mut rig = flagged(1, Class::Slow);
    rig.store(1, Class::Slow, None);
    rig.fire(1, Class::Slow);
    rig.offers();
    rig.answer_offer(owners(1)[0], 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    rig.wait(30_000);
    let is_fired = |(_, offer): &(_, Offer)| matches!(offer.reason, OfferReason::Fired { .. });
    assert!(rig.offers().iter().any(is_fired), "no revision hears of a trigger that was refused");
    rig.store(1, Class::Slow, None);
    rig.wait(30_000);
    let counts = rig.counts(Class::Slow);
    assert_eq!((counts.fired, counts.refused_total(), counts.pending(), rig.is_pinned(1)), (2, 1, 0, false));
}

#[test]
fn a_refused_trigger_is_offered_again_only_if_its_trace_is_collected_and_for_one_horizon() {
    let refusal = Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload };
    let (mut rig, owner) = (flagged(1, Class::Slow), owners(1)[0]);
    let first = trigger_of(&rig.offers()[0].1);
    rig.answer_offer(owner, 1, refusal);
    rig.wait(10_000);
    assert!(rig.offers().is_empty() && !rig.is_pinned(1));
    rig.ask(owner, 1, Class::Error);
    assert_eq!(trigger_of(&rig.offers()[0].1), first);
    rig.store(1, Class::Error, None);
    assert_eq!((rig.counts(Class::Slow).fired, rig.counts(Class::Slow).refused_total()), (1, 1));

    rig.fire(1, Class::Slow);
    for _ in 0..2 * HORIZON_MS / 1_000 {
        rig.offers().into_iter().for_each(|(link, _)| rig.answer_offer(link, 1, refusal));
        rig.wait(1_000);
    }
    rig.wait(30_000);
    assert!(rig.offers().iter().all(|(_, offer)| offer.reason == OfferReason::Late));
    assert_eq!(rig.counts(Class::Slow).refused_total(), 2);
}

#[test]
fn a_trigger_that_fires_just_before_its_traces_release_is_still_offered() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let owner = owners(1)[0];
    rig.ask(owner, 1, Class::Error);
    rig.offers();
    rig.agent.ingest(rig.now, &Batch { triggers: &[fired(1, Class::Error)], ..Batch::new(PROCESS) });
    rig.release(owner, 1, Outcome::Stored { class: Class::Error, by: None, taken: 0 });
    assert!(matches!(rig.offers()[..], [(_, Offer { reason: OfferReason::Fired { .. }, .. })]));
}

#[test]
fn a_trigger_that_was_pending_in_a_restored_pool_keeps_its_id_and_is_not_counted_again() {
    let ids = |rig: &mut Rig| {
        std::collections::BTreeSet::from_iter(
            rig.offers().iter().map(|(_, offer)| (offer.trace, trigger_of(offer).id.epoch.0)),
        )
    };
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let first = rig.agent.epoch().0;
    [1, 2].into_iter().for_each(|trace| rig.fire(trace, Class::Error));
    for (why, epoch, trace) in [(Renewal::Copy, 5, 3), (Renewal::Snapshot, 6, 4)] {
        rig.agent.renew(why, Epoch(epoch), rig.now);
        rig = rig.restart();
        rig.fire(trace, Class::Error);
    }
    assert_eq!(ids(&mut rig), [(id(1), first), (id(2), first), (id(3), 5), (id(4), 6)].into());
    [1, 3, 4].into_iter().for_each(|trace| drop(rig.store(trace, Class::Error, None)));
    assert_eq!((rig.counts(Class::Error).fired, rig.counts(Class::Error).pending()), (1, 0));
    assert!(!rig.agent.may_say_goodbye());
    let outcome = Outcome::Refused { class: Class::Error, reason: RefusalReason::Overload };
    rig.receive(owners(2)[0], ToAgent::Release { trace: id(2), ticket: None, outcome });
    assert_eq!((rig.counts(Class::Error).fired, rig.counts(Class::Error).refused_total()), (1, 0));
    let former =
        rig.agent.reports.former.iter().map(|it| (it.epoch.0, it.status.ledger[Class::Error as usize].pending()));
    assert_eq!(Vec::from_iter(former), [(first, 2), (5, 1)], "the store counts these as lost until they are stored");
}

#[test]
fn a_restored_pool_reports_its_old_epochs_counts_until_the_store_has_them() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let (epoch, sequence) = (rig.agent.epoch(), rig.agent.status().sequence + 1);
    rig.agent.ingest(rig.now, &Batch { triggers: &[fired(1, Class::Error)], ..Batch::new(PROCESS) });
    rig.agent.renew(Renewal::Copy, Epoch(5), rig.now);
    let reported = |rig: &mut Rig| {
        rig.take(|_, message| {
            let ToCoordinator::FormerStatus(former) = message else { return None };
            let pending = Vec::from_iter(former.open.pending.iter().map(|trigger| trigger.trace));
            Some((former.epoch, former.status.sequence, former.status.ledger[Class::Error as usize].fired, pending))
        })
    };
    for acknowledged in [sequence - 1, sequence] {
        rig = rig.restart();
        assert_eq!(reported(&mut rig), [(epoch, sequence, 1, vec![id(1)])]);
        rig.receive(0, ToAgent::CountedFormer { epoch, sequence: acknowledged });
    }
    rig = rig.restart();
    assert_eq!((reported(&mut rig), rig.counts(Class::Error).fired), (vec![], 0));
}
