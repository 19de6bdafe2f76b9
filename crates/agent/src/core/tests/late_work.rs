//! A pin that may owe work to a stored trace outlasts every refusal, every shortage of room, and its own watch.

use backtrail_wire::link::OFFER_WINDOW;

use super::*;

const REFUSAL: Outcome = Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload };

/// Trace 1 was watched when its span came, and that watch has ended since.
fn with_late_span_and_no_watch(pool_bytes: usize) -> Rig {
    let mut rig = Rig::new(pool_bytes);
    rig.call_roll(0, &[1]);
    rig.record(&[span(1, 0, 50)]);
    rig.wait(2 * HORIZON_MS);
    assert!(!rig.agent.is_watched(KEY.hash(id(1))));
    rig
}

fn is_offered_as_late_work(rig: &mut Rig) -> bool {
    rig.offers();
    rig.wait(20_000);
    rig.offers().iter().any(|(_, offer)| offer.trace == id(1) && offer.reason == OfferReason::Late)
}

#[test]
fn late_work_outlasts_the_refusal_of_its_trigger_after_its_watch() {
    let mut rig = with_late_span_and_no_watch(1 << 20);
    rig.fire(1, Class::Slow);
    rig.answer_offer(owners(1)[0], 1, REFUSAL);
    assert!(is_offered_as_late_work(&mut rig));
}

#[test]
fn late_work_that_gives_way_to_errors_after_its_watch_is_offered_once_there_is_room() {
    let mut rig = with_late_span_and_no_watch(MIN_POOL_BYTES);
    (2..200).for_each(|trace| rig.ask(0, trace, Class::Error));
    assert!(!rig.is_pinned(1) && !rig.agent.may_say_goodbye());
    (2..200).for_each(|trace| rig.release(0, trace, Outcome::Closed));
    assert!(is_offered_as_late_work(&mut rig));
}

#[test]
fn late_work_outlasts_a_hold_that_came_after_its_watch() {
    let mut rig = with_late_span_and_no_watch(1 << 20);
    rig.receive(0, roll_call(&[], &[1]));
    rig.wait(HORIZON_MS);
    assert!(is_offered_as_late_work(&mut rig));
}

#[test]
fn late_work_outlasts_a_trigger_that_its_coordinators_window_kept_out() {
    let mut rig = with_late_span_and_no_watch(16 << 20);
    (1..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    let errors = Vec::from_iter((2..2 + OFFER_WINDOW).map(|trace| fired(trace, Class::Error)));
    rig.ingest(Batch { triggers: &errors, ..Batch::new(PROCESS) });
    rig.fire(1, Class::Slow);
    rig.wait(3_000);
    assert!(rig.is_pinned(1));
}

#[test]
fn what_one_coordinator_did_not_store_outlasts_the_refusal_of_another() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.pull(0, 1);
    let taken = rig.agent.sent_bytes();
    rig.pull(1, 1);
    rig.record(&[span(1, 1, 50)]);
    rig.release(0, 1, Outcome::Stored { class: Class::Error, by: None, taken });
    rig.release(1, 1, REFUSAL);
    assert!(is_offered_as_late_work(&mut rig));
}

/// The first coordinator may have stored the trace, and the host never hears of it.
#[test]
fn a_refusal_ends_no_pin_that_another_coordinator_pulled_and_never_released() {
    for vanishes_first in [true, false] {
        let mut rig = Rig::new(1 << 20);
        rig.record(&[span(1, 0, 50)]);
        [0, 1].into_iter().for_each(|link| _ = rig.pull(link, 1));
        rig.paused[0] = true;
        rig.wait(3_000);
        rig.record(&[span(1, 1, 50)]);
        if vanishes_first {
            rig.agent.link_down(rig.now, 0);
        }
        rig.release(1, 1, REFUSAL);
        rig.agent.link_down(rig.now, 0);
        assert!(is_offered_as_late_work(&mut rig), "{vanishes_first}");
    }
}

/// A coordinator forgets within a minute that it has stored a trace, and then collects it as new for a further trigger.
#[test]
fn a_watched_traces_first_visit_here_outlasts_the_refusal_of_a_collection_that_was_waiting_for_it() {
    let mut rig = Rig::new(1 << 20);
    rig.call_roll(0, &[1]);
    rig.wait(50_000);
    rig.ask(0, 1, Class::Slow);
    rig.record(&[span(1, 0, 50)]);
    rig.release(0, 1, REFUSAL);
    assert!(is_offered_as_late_work(&mut rig));
}

#[test]
fn the_refusal_of_a_traces_only_collection_ends_its_pin() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[begin(1, 1, 0)]);
    rig.pull(0, 1);
    rig.call_roll(0, &[1]);
    rig.record(&[end(1, 1)]);
    rig.release(0, 1, REFUSAL);
    assert!(!rig.is_pinned(1));
}

#[test]
fn late_work_gets_a_turn_in_a_window_that_newer_triggers_keep_full() {
    let mut rig = Rig::new(64 << 20);
    (1..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    rig.call_roll(0, &[1]);
    let fire_all = |rig: &mut Rig, traces: std::ops::Range<u64>| {
        let triggers = Vec::from_iter(traces.map(|trace| fired(trace, Class::Slow)));
        rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    };
    fire_all(&mut rig, 2..2 + OFFER_WINDOW);
    rig.record(&[span(1, 0, 50)]);
    fire_all(&mut rig, 10_000..10_200);
    rig.receive(0, ToAgent::OffersRead(100));
    assert!(rig.offers().iter().any(|(_, offer)| offer.trace == id(1)));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: only the agent's memory")]
fn known_issue_a_refused_error_is_listed_when_its_trace_is_flagged_after_a_restart() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(1, 0, 50)]);
    rig.fire(1, Class::Error);
    rig.answer_offer(owners(1)[0], 1, Outcome::Refused { class: Class::Error, reason: RefusalReason::Overload });
    let mut rig = rig.restart();
    rig.ask(0, 1, Class::Manual);
    assert!(!rig.offers().is_empty(), "KNOWN ISSUE: only the agent's memory has a refused trigger");
}
