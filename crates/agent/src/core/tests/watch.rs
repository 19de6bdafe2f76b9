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
fn a_record_of_a_watched_trace_alerts_each_caller_once_though_a_piece_has_carried_it() {
    let mut rig = Rig::new(1 << 20);
    [0, 1].into_iter().for_each(|link| _ = rig.call_roll(link, &[1, 2]));
    rig.ask(1, 1, Class::Error);
    rig.record(&[span(1, 0, 50), span(3, 0, 50)]);
    assert!(rig.pieces().iter().any(|piece| !piece.records.is_empty()));
    let alerts = [0, 0, 1, 1, 2].map(|link| rig.call_roll(link, &[]).alerts.to_vec());
    let alert = vec![KEY.fingerprint(id(1))];
    assert_eq!(alerts, [alert.clone(), vec![], alert, vec![], vec![]]);
}

#[test]
fn a_record_that_finds_no_room_for_its_pin_alerts_too() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    crowd_out(&mut rig);
    rig.record(&[span(1, 0, 50)]);
    assert_eq!(rig.call_roll(0, &[]).alerts.to_vec(), [KEY.fingerprint(id(1))]);
}

#[test]
fn a_restarted_agent_asks_for_last_looks() {
    let mut rig = Rig::new(1 << 20).restart();
    assert!(!rig.call_roll(0, &[1]).has_kept_watches);
    rig.wait(HORIZON_MS + 5_999);
    assert!(!rig.call_roll(0, &[1]).has_kept_watches);
    rig.wait(1);
    assert!(rig.call_roll(0, &[1]).has_kept_watches);
}

#[test]
fn a_declined_round_is_dated_for_an_heir_and_leaves_the_accepted_watches_kept() {
    let mut rig = Rig::new(1 << 20);
    let declined_ms = rig.now.ms;
    let answer = rig.call_roll(0, &Vec::from_iter(1..4000));
    assert_eq!((answer.watch_ms, answer.has_kept_watches, answer.has_kept_accepted_watches), (0, false, true));
    rig.wait(1000);
    rig.agent.answer_roll_call(1, &RollCall { round: RollCall::INHERITED, ..RollCall::default() });
    let Some(ToCoordinator::RollAnswer(answer)) = rig.agent.output(1).pop() else { panic!("it answers") };
    assert_eq!(answer.declined_at_ms, Some(declined_ms));
    assert!(!rig.restart().call_roll(0, &[]).has_kept_accepted_watches);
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
    rig.receive(0, ToAgent::Ask { trace, ticket, trigger, allowance: 0, links: [].into() });
    rig.release(0, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    assert!(rig.is_pinned(1));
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
fn a_host_does_not_say_goodbye_until_a_revision_shows_its_running_visit() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.pull(owners(1)[0], 1);
    let sealed = Outcome::Stored { class: Class::Error, by: None, taken: rig.agent.sent_bytes() };
    rig.call_roll(0, &[1]);
    rig.wait(100);
    rig.record(&[begin(1, 1, 0)]);
    assert!(!rig.agent.may_say_goodbye());
    rig.release(owners(1)[0], 1, sealed);
    assert!(!rig.agent.may_say_goodbye(), "the visit began after that seal");
    rig.agent.hurry();
    rig.advance();
    assert_eq!(rig.offers().len(), 1);
    rig.store(1, Class::Error, None);
    rig.record(&[span(1, 1, 50)]);
    assert!(rig.agent.may_say_goodbye());
}

#[test]
fn every_coordinator_that_gets_a_goodbye_gets_the_last_status() {
    let mut rig = Rig::new(1 << 20);
    rig.sent.clear();
    rig.agent.goodbye(rig.now, false);
    rig.advance();
    assert_eq!(rig.take(|link, message| matches!(message, ToCoordinator::Status { .. }).then_some(link)), [0, 1, 2]);
}

#[test]
fn a_host_with_a_short_horizon_keeps_the_longest_watch_that_a_revision_can_state() {
    let mut rig = Rig::new(1 << 20).restart();
    rig.agent.settings.horizon_ms = 15_000;
    rig.call_roll(0, &[1]);
    rig.wait(65_000);
    rig.record(&[span(1, 0, 50)]);
    assert!(rig.is_pinned(1));
    assert!(!rig.call_roll(0, &[]).has_kept_watches, "it has restarted within that time");
}

#[test]
fn a_goodbye_leaves_out_the_traces_whose_records_are_all_stored() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50), span(2, 0, 50)]);
    rig.store(1, Class::Error, None);
    rig.agent.goodbye(rig.now, false);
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

/// Trace 1 is stored, and a late span of it was evicted while errors took every pin. The host has just offered that loss.
fn with_loss_offered() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    (2..200).for_each(|trace| rig.ask(0, trace, Class::Error));
    rig.record(&[span(1, 0, 50)]);
    assert!(!rig.is_pinned(1));
    rig.wait(2_000);
    rig.fill(2 << 20);
    assert_eq!(late_offer_once_there_is_room(&mut rig), OfferReason::LateAndLost);
    rig
}

fn late_offer_once_there_is_room(rig: &mut Rig) -> OfferReason {
    (2..200).for_each(|trace| rig.release(0, trace, Outcome::Closed));
    rig.offers();
    rig.wait(4_100);
    rig.offers().into_iter().rfind(|(_, offer)| offer.trace == id(1)).expect("late work is offered").1.reason
}

/// Another host's offer has the same coordinator collect the trace. Returns what this host offers after that.
fn offers_after_a_revision(rig: &mut Rig) -> Vec<OfferReason> {
    rig.pull(0, 1);
    rig.offers();
    rig.release(0, 1, Outcome::Stored { class: Class::Error, by: None, taken: 0 });
    rig.wait(2_100);
    rig.offers().into_iter().map(|(_, offer)| offer.reason).collect()
}

#[test]
fn late_work_that_is_evicted_for_want_of_a_pin_is_offered_as_lost_until_a_revision_has_heard() {
    assert_eq!(offers_after_a_revision(&mut with_loss_offered()), []);
}

#[test]
fn a_loss_whose_offer_found_no_room_is_offered_again() {
    let mut rig = with_loss_offered();
    rig.answer_offer(0, 1, Outcome::Later);
    assert_eq!(offers_after_a_revision(&mut rig), [OfferReason::LateAndLost]);
}

#[test]
fn a_loss_whose_offer_went_with_its_link_is_offered_again() {
    let mut rig = with_loss_offered();
    rig.agent.link_up(rig.now, 0);
    rig.agent.receive(rig.now, 0, ask(1, 1, Class::Error));
    assert_eq!(offers_after_a_revision(&mut rig), [OfferReason::LateAndLost]);
}

/// Trace 1 is watched, and its late span is pinned and has been sent to coordinator 0.
fn with_late_span_sent() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    rig.record(&[span(1, 0, 50)]);
    rig.ask(0, 1, Class::Slow);
    rig
}

fn release_as_stored(rig: &mut Rig, taken: u64) {
    rig.release(0, 1, Outcome::Stored { class: Class::Slow, by: None, taken });
}

fn crowd_out(rig: &mut Rig) {
    (2..200).for_each(|trace| rig.ask(0, trace, Class::Error));
    assert!(!rig.is_pinned(1));
}

/// Records unflagged traces until the pool holds only so many extents of trace 1.
fn evict_down_to(rig: &mut Rig, extents: usize) {
    while rig.agent.pool.log.extents(KEY.hash(id(1))).count() > extents {
        rig.fill(4_000);
        rig.wait(1);
    }
}

#[test]
fn late_work_that_came_during_a_seal_and_then_lost_its_pin_is_offered_as_lost() {
    let mut rig = with_late_span_sent();
    let taken = rig.agent.sent_bytes();
    rig.record(&[span(1, 1, 50)]);
    release_as_stored(&mut rig, taken);
    crowd_out(&mut rig);
    evict_down_to(&mut rig, 0);
    assert_eq!(late_offer_once_there_is_room(&mut rig), OfferReason::LateAndLost);
}

#[test]
fn late_work_is_offered_as_lost_though_an_older_record_was_carried_past_it() {
    let mut rig = with_late_span_sent();
    let taken = rig.agent.sent_bytes();
    release_as_stored(&mut rig, taken);
    rig.wait(10);
    rig.fill(40_000);
    rig.record(&[span(1, 1, 50)]);
    let first_extent = |rig: &Rig| rig.agent.pins.get(KEY.hash(id(1))).unwrap().records.parts[0].extent;
    let before = first_extent(&rig);
    while first_extent(&rig) == before {
        rig.fill(4_000);
    }
    crowd_out(&mut rig);
    evict_down_to(&mut rig, 1);
    assert_eq!(late_offer_once_there_is_room(&mut rig), OfferReason::LateAndLost);
}

#[test]
fn late_work_that_was_put_off_and_then_stored_is_not_lost_by_its_eviction() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    crowd_out(&mut rig);
    rig.record(&[span(1, 0, 50)]);
    (2..200).for_each(|trace| rig.release(0, trace, Outcome::Closed));
    rig.store(1, Class::Error, None);
    evict_down_to(&mut rig, 0);
    rig.wait(4_000);
    assert!(rig.offers().iter().all(|(_, offer)| offer.reason != OfferReason::LateAndLost));
}

#[test]
fn a_visit_that_has_long_been_running_is_offered_again_when_a_coordinator_goes() {
    for (running_ms, offers) in [(60_000, 0), (420_000, 1)] {
        let mut rig = Rig::new(1 << 20);
        rig.record(&[begin(1, 1, 0)]);
        rig.store(1, Class::Error, None);
        rig.wait(running_ms);
        rig.offers();
        rig.agent.link_down(rig.now, owners(1)[0]);
        rig.wait(100);
        let late = rig.offers();
        assert_eq!(late.len(), offers);
        for (link, offer) in late {
            assert_eq!(offer.reason, OfferReason::Late);
            let before = rig.agent.sent_bytes();
            rig.pull(link, 1);
            let taken = rig.agent.sent_bytes() - before;
            rig.release(link, 1, Outcome::Stored { class: Class::Error, by: None, taken });
        }
        rig.wait(60_000);
        assert_eq!(rig.offers(), []);
    }
}

/// The running job of trace 1 was stored this long ago.
fn with_quiet_job(quiet_ms: u64) -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, 0)]);
    rig.fire(1, Class::Slow);
    rig.ask(0, 1, Class::Slow);
    release_as_stored(&mut rig, u64::MAX);
    rig.offers();
    rig.wait(quiet_ms);
    rig
}

/// The job stays quiet until every watch has ended, and then ends.
fn is_quiet_jobs_end_offered(mut rig: Rig) -> bool {
    for _ in 0..3 {
        rig.wait(HORIZON_MS);
        if rig.offers().iter().any(|(_, offer)| offer.trace == id(1)) {
            rig.store(1, Class::Slow, None);
        }
    }
    rig.record(&[end(1, 1)]);
    rig.wait(2_100);
    rig.offers().iter().any(|(_, offer)| offer.trace == id(1))
}

#[test]
fn a_quiet_job_whose_pin_was_given_up_still_has_its_end_offered() {
    for quiet_ms in [0, 2 * HORIZON_MS] {
        let mut rig = with_quiet_job(quiet_ms);
        (100..300).for_each(|trace| rig.fire(trace, Class::Error));
        assert!(!rig.is_pinned(1));
        (100..300).for_each(|trace| rig.answer_offer(0, trace, Outcome::Closed));
        assert!(is_quiet_jobs_end_offered(rig), "{quiet_ms}");
    }
}

#[test]
fn a_quiet_job_that_found_the_table_of_visits_full_still_has_its_end_offered() {
    let mut rig = Rig::new(8 * MIN_POOL_BYTES);
    rig.record(&Vec::from_iter((100..1_124).chain([1, 2]).map(|trace| begin(trace, 1, 0))));
    rig.record(&[end(2, 1)]);
    for trace in [1, 2] {
        rig.fire(trace, Class::Slow);
        rig.store(trace, Class::Slow, None);
    }
    assert!(!rig.is_pinned(2));
    assert!(is_quiet_jobs_end_offered(rig));
}

#[test]
fn a_quiet_job_whose_trace_has_a_later_trigger_refused_still_has_its_end_offered() {
    for restarts in [false, true] {
        let mut rig = with_quiet_job(2 * HORIZON_MS);
        rig.fire(1, Class::Slow);
        if restarts {
            rig = rig.restart();
        }
        rig.offers();
        rig.answer_offer(owners(1)[0], 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
        assert!(is_quiet_jobs_end_offered(rig), "{restarts}");
    }
}

/// A hold of trace 1, and then a roll call that names it only by its position in that hold.
fn hold_and_abridged_call() -> [ToAgent; 2] {
    use backtrail_wire::repeats::{Abridger, Dictionary};
    let (mut dictionary, mut abridger) = (Dictionary::default(), Abridger::default());
    [roll_call(&[], &[1]), roll_call(&[1], &[])].map(|message| {
        let ToAgent::RollCall(mut call) = message else { unreachable!() };
        let round = dictionary.add(RollCall::clone(&call));
        abridger.abridge(&mut call, &round);
        assert!(call.asked[0].is_empty());
        ToAgent::RollCall(call)
    })
}

#[test]
fn a_roll_call_by_position_finds_a_record_that_came_after_the_hold() {
    let (mut rig, [hold, call]) = (Rig::new(1 << 20), hold_and_abridged_call());
    rig.receive(0, hold);
    rig.record(&[span(1, 0, 50)]);
    assert!(!rig.is_pinned(1));
    rig.receive(0, call);
    assert!(rig.is_pinned(1));
}

#[test]
fn a_roll_call_that_refers_to_another_links_round_ends_its_link_unanswered() {
    let (mut rig, [hold, call]) = (Rig::new(1 << 20), hold_and_abridged_call());
    rig.receive(0, hold);
    rig.receive(1, call);
    rig.wait(100);
    assert!(!rig.agent.is_linked(1) && rig.agent.output(1).is_empty());
}

#[test]
fn a_newer_trace_with_the_same_fingerprint_does_not_take_a_called_or_held_ones_pin() {
    let mut seen = std::collections::HashMap::new();
    let (older, newer) = (1..).find_map(|it| Some((seen.insert(KEY.fingerprint(id(it)), it)?, it))).unwrap();
    for call in [roll_call(&[older], &[]), roll_call(&[], &[older])] {
        let mut rig = Rig::new(1 << 20);
        rig.record(&[span(older, 0, 50), span(newer, 0, 50)]);
        rig.receive(0, call);
        rig.advance();
        assert!(rig.is_pinned(older));
    }
}

#[test]
fn the_service_of_a_process_that_has_died_is_no_stock_service() {
    let mut rig = Rig::new(1 << 20);
    rig.receive(0, ToAgent::ClusterVersion(Version::NEWEST));
    let exporter = Batch::new(Feed::Exporter { delay_ms: 5_000 });
    let stock_services = |rig: &Rig| match rig.agent.hello() {
        ToCoordinator::Hello(hello) => hello.stock_services,
        _ => unreachable!(),
    };
    rig.agent.ingest(rig.now, &Batch { sources: &[source("billing")], ..exporter });
    rig.record(&[span(1, 0, 50)]);
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    let mut rig = rig.restart();
    assert_eq!(stock_services(&rig), ["billing"]);
    rig.ingest(exporter);
    assert_eq!(stock_services(&rig), ["billing", "rates"]);
}

#[test]
fn a_host_vouches_again_once_each_of_its_quiet_stock_services_is_cleared() {
    let mut rig = Rig::new(1 << 20);
    rig.receive(0, ToAgent::ClusterVersion(Version::NEWEST));
    let export = |rig: &mut Rig, service| {
        let batch = Batch::new(Feed::Exporter { delay_ms: 5_000 });
        rig.agent.ingest(rig.now, &Batch { sources: &[source(service)], ..batch });
    };
    let after_clearing = |rig: &mut Rig, service: &str| {
        rig.receive(0, ToAgent::ClearService(service.into()));
        rig.advance();
        let ToCoordinator::Hello(hello) = rig.agent.hello() else { unreachable!() };
        (hello.info.uncounted, hello.stock_services.join(" "))
    };
    ["billing", "labels"].into_iter().for_each(|service| export(&mut rig, service));
    assert_eq!(after_clearing(&mut rig, "billing"), (true, "billing labels".into()));
    rig.now.ms += 61_000;
    assert_eq!(after_clearing(&mut rig, "another"), (true, "billing labels".into()));
    assert_eq!(after_clearing(&mut rig, "billing"), (true, "labels".into()));
    let mut rig = rig.restart();
    rig.now.ms += 61_000;
    assert_eq!(after_clearing(&mut rig, "labels"), (false, "".into()));
    export(&mut rig, "billing");
    assert_eq!(after_clearing(&mut rig, "billing"), (true, "billing".into()));
}

#[test]
fn a_host_does_not_vouch_for_the_time_before_its_stock_service_was_cleared() {
    let mut rig = Rig::new(1 << 20);
    let batch = Batch::new(Feed::Exporter { delay_ms: 5_000 });
    rig.agent.ingest(rig.now, &Batch { sources: &[source("billing")], ..batch });
    rig.wait(61_000);
    let cleared_ms = rig.now.ms;
    for _ in 0..2 {
        rig.receive(0, ToAgent::ClearService("billing".into()));
        rig.wait(1000);
    }
    assert_eq!(rig.restart().call_roll(0, &[]).losses.dropped_at_ms, Some(cleared_ms));
}

#[test]
fn a_host_tells_of_its_late_work_until_that_is_stored() {
    let mut rig = Rig::new(1 << 20);
    rig.call_roll(0, &[1]);
    rig.wait(HORIZON_MS);
    rig.record(&[span(1, 0, 50)]);
    let came_ms = rig.now.ms;
    for wait_ms in [0, HORIZON_MS] {
        rig.wait(wait_ms);
        assert_eq!(rig.call_roll(0, &[]).unstored_at_ms, Some(came_ms));
    }
    rig.store(1, Class::Error, None);
    rig.wait(2_000);
    assert_eq!(rig.call_roll(0, &[]).unstored_at_ms, None);
}

#[test]
fn a_span_that_is_refused_during_a_watch_is_offered_and_holds_up_a_goodbye() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    let header = |trace| backtrail_model::record::Header { trace: id(trace), visit: 0, source: 0, flags: 0 };
    let spans = [1, 2].map(|trace| backtrail_otlp::Rejected { header: header(trace), outline: Vec::new() });
    rig.agent.note_rejected(rig.now, &source("rates"), &spans);
    rig.wait(100);
    assert_eq!(Vec::from_iter(rig.offers().into_iter().map(|(_, offer)| offer.reason)), [OfferReason::Late]);
    assert!(!rig.agent.may_say_goodbye());
    let refusal = record(
        1,
        backtrail_model::record::REFUSED_VISIT,
        backtrail_model::record::flag::REPEATABLE,
        Body::End { records: 1 },
    );
    assert_eq!(rig.pull(0, 1), (refusal, false));
}
