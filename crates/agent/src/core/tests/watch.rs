//! Late work: how long it is watched for, and what keeps it when it cannot be stored at once.

use super::*;

#[test]
fn a_host_with_an_exporter_watches_for_as_long_as_it_has_room() {
    for (feed, is_pinned) in [(PROCESS, false), (Feed::Exporter { delay_ms: 5_000 }, true)] {
        let mut rig = Rig::new(1 << 20);
        rig.ingest(Batch::new(feed));
        rig.call_roll(0, &[1]);
        rig.wait(5 * HORIZON_MS);
        rig.ingest(Batch { records: &span(1, 0, 50), ..Batch::new(feed) });
        assert_eq!(rig.is_pinned(1), is_pinned);
    }
}

#[test]
fn a_round_that_comes_after_its_watch_finds_all_that_the_host_has_never_answered_for() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.wait(2 * HORIZON_MS);
    let ToAgent::RollCall(mut call) = roll_call(&[1], &[]) else { unreachable!() };
    call.is_last_look = true;
    rig.receive(0, ToAgent::RollCall(call));
    assert!(rig.is_pinned(1));
}

#[test]
fn a_restarted_agent_asks_for_last_looks() {
    let mut rig = Rig::new(1 << 20).restart();
    assert!(!rig.call_roll(0, &[1]).has_kept_watches);
    rig.wait(HORIZON_MS);
    assert!(rig.call_roll(0, &[1]).has_kept_watches);
}

#[test]
fn a_host_says_which_of_its_noes_rest_on_a_stored_revision() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.store(1, Class::Error, None);
    let answer = rig.call_roll(0, &[2, 1]);
    assert_eq!((answer.hits, answer.stored), (vec![], vec![1]));
}

#[test]
fn late_work_stays_pinned_when_a_restarted_coordinator_refuses_a_trigger_without_reading_the_store() {
    let mut rig = Rig::new(1 << 20);
    rig.call_roll(0, &[1]);
    rig.record(&[span(1, 0, 50)]);
    rig.fire(1, Class::Slow);
    let ToAgent::Ask { trace, ticket, trigger, .. } = ask(1, 1, Class::Slow) else { unreachable!() };
    rig.receive(0, ToAgent::Ask { trace, ticket, trigger, allowance: 0 });
    rig.release(0, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    assert!(rig.is_pinned(1));
}

#[test]
fn late_work_that_is_evicted_for_want_of_a_pin_is_offered_as_lost() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    (2..200).for_each(|trace| rig.ask(0, trace, Class::Error));
    rig.record(&[span(1, 0, 50)]);
    assert!(!rig.is_pinned(1));
    rig.wait(2_000);
    rig.fill(2 << 20);
    (2..200).for_each(|trace| rig.release(0, trace, Outcome::Closed));
    rig.wait(2_000);
    let reasons: Vec<_> = rig.offers().into_iter().map(|(_, offer)| offer.reason).collect();
    assert_eq!(reasons.first(), Some(&OfferReason::LateAndLost));
}

#[test]
fn a_trigger_whose_revision_was_put_off_is_offered_again_after_a_wait() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.fire(1, Class::Error);
    rig.wait(500);
    rig.pull(owners(1)[0], 1);
    rig.wait(1_000);
    rig.offers();
    rig.release(owners(1)[0], 1, Outcome::Later);
    rig.wait(1_900);
    assert_eq!(rig.offers(), []);
    rig.wait(200);
    assert_eq!(rig.offers().len(), 1);
}

#[test]
fn a_late_visit_that_is_running_is_offered_before_the_host_vouches_for_its_watch() {
    let mut rig = Rig::new(1 << 20);
    rig.call_roll(0, &[1]);
    rig.wait(HORIZON_MS - 100);
    rig.record(&[begin(1, 1, 0)]);
    assert!(matches!(rig.offers()[..], [(0, Offer { reason: OfferReason::Late, .. })]));
}

#[test]
fn a_host_says_that_it_has_evicted_what_it_was_told_is_stored() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(1, 0, 50)]);
    rig.store(1, Class::Error, None);
    rig.fill(200 << 10);
    let answer = rig.call_roll(0, &[2, 1]);
    assert_eq!((answer.hits, answer.stored), (vec![], vec![1]));
    rig.ask(0, 1, Class::Error);
    assert!(
        matches!(&rig.pieces()[..], [Piece { evicted: false, evicted_as_stored: true, records, .. }] if records.is_empty())
    );
}

#[test]
fn a_host_with_late_work_that_no_revision_has_does_not_say_goodbye() {
    let mut rig = Rig::new(1 << 20);
    rig.call_roll(0, &[1]);
    assert!(rig.agent.may_say_goodbye());
    rig.record(&[span(1, 0, 50)]);
    assert!(!rig.agent.may_say_goodbye());
    rig.store(1, Class::Error, None);
    assert!(rig.agent.may_say_goodbye());
}

#[test]
fn a_goodbye_leaves_out_the_traces_whose_records_are_all_stored() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50), span(2, 0, 50)]);
    rig.store(1, Class::Error, None);
    rig.agent.goodbye(rig.now);
    rig.advance();
    let held = |_, sent: &_| match sent {
        ToCoordinator::Goodbye(goodbye) => Some(goodbye.fingerprints.to_vec()),
        _ => None,
    };
    let mut unstored = Vec::new();
    settings(0).key.fingerprint(id(2)).append_to(&mut unstored);
    assert_eq!(rig.take(held)[0], unstored);
}

#[test]
fn a_host_that_has_had_to_forget_stored_traces_does_not_vouch_for_their_watch() {
    let mut rig = Rig::new(1 << 20);
    for trace in 1..=2000 {
        rig.record(&[span(trace, 0, 50)]);
        rig.store(trace, Class::Error, None);
        if trace == 100 {
            assert!(rig.call_roll(0, &[]).has_kept_watches);
        }
    }
    assert!(!rig.call_roll(0, &[]).has_kept_watches);
    rig.wait(2 * HORIZON_MS);
    assert!(rig.call_roll(0, &[]).has_kept_watches);
}
