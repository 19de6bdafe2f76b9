//! A real agent that is behind with its pieces. However its answers pass them, no seal that lacks a visit is `complete`.

use backtrail_coordinator::Settings;
use backtrail_model::{Class, Rank};
use backtrail_wire::link::{ToAgent, ToCoordinator};

use crate::rig::{Rig, TICK_MS, Via};

/// The host with the real agent.
const HOT: usize = 1;

/// A finished request that the hot host has served. Returns its entry, and the trail of its call.
fn served(rig: &mut Rig) -> (u64, String) {
    rig.make_live(HOT);
    let call = rig.pair(Via::Proxy);
    rig.pass(100);
    call
}

/// Lets time pass until the starved agent has been sent such a message.
fn await_message(rig: &mut Rig, is_meant: impl Fn(&ToAgent) -> bool) {
    let until_ms = rig.now_ms + 7000;
    while !rig.live(HOT).inbox.iter().any(&is_meant) {
        assert!(rig.now_ms < until_ms, "the message never came");
        rig.pass(TICK_MS);
    }
}

fn await_roll_call(rig: &mut Rig) {
    await_message(rig, |message| matches!(message, ToAgent::RollCall(_)));
}

/// Gives the agent one turn, in which it must answer a round and send no record of the trace.
fn answer_ahead_of_the_piece(rig: &mut Rig) {
    let sent = rig.give_turn(HOT);
    assert!(sent.iter().any(|message| matches!(message, ToCoordinator::RollAnswer(_))), "the answer has waited");
    let is_ours = |records: &[u8]| {
        backtrail_model::record::records(records).flatten().any(|(it, _)| it.header.trace == rig.trace)
    };
    assert!(!sent.iter().any(|message| matches!(message, ToCoordinator::Piece(piece) if is_ours(&piece.records))));
}

/// Leaves the agent starved for a while, and then lets it catch up. The trace must end whole, and never have seemed so before.
fn assert_no_false_complete(rig: &mut Rig, spans: usize) {
    rig.pass(3000);
    rig.live(HOT).is_starved = false;
    rig.pass(12_000);
    let (verdicts, whole) = (rig.verdicts(), format!("{spans} spans"));
    assert!(verdicts.iter().all(|verdict| verdict.contains(',') || *verdict == whole), "{verdicts:?}");
    assert_eq!(verdicts.last(), Some(&whole));
}

/// The trace waits for a first export, and the hot host has a second visit that its agent has yet to see.
fn with_a_second_visit_during_the_wait(before_it: fn(&mut Rig, usize)) -> Rig {
    let mut rig = Rig::on_defaults(4);
    let (entry, trail) = served(&mut rig);
    assert!(rig.collect(0, 4500).is_empty());
    before_it(&mut rig, HOT);
    rig.visit(HOT, entry, &trail);
    rig
}

#[test]
fn a_closing_answer_that_passes_the_piece_of_a_second_visit_tells_of_it() {
    let mut rig = with_a_second_visit_during_the_wait(Rig::put_behind);
    await_roll_call(&mut rig);
    answer_ahead_of_the_piece(&mut rig);
    assert_no_false_complete(&mut rig, 3);
}

#[test]
fn a_piece_does_not_clear_a_hit_that_follows_it_in_the_same_turn() {
    for mut rig in [Rig::without_wait(4), Rig::on_defaults(4)] {
        let (entry, trail) = served(&mut rig);
        rig.live(HOT).is_starved = true;
        rig.fire(0, Class::Error);
        await_roll_call(&mut rig);
        let is_call = |message: &mut ToAgent| matches!(message, ToAgent::RollCall(_));
        let calls = Vec::from_iter(rig.live(HOT).inbox.extract_if(.., is_call));
        rig.give_turn(HOT);
        rig.put_behind(HOT);
        rig.visit(HOT, entry, &trail);
        rig.live(HOT).inbox = calls;
        answer_ahead_of_the_piece(&mut rig);
        assert_no_false_complete(&mut rig, 3);
    }
}

#[test]
fn a_piece_clears_a_hit_that_comes_before_it_in_the_same_turn_with_no_further_ask() {
    let mut rig = Rig::on_defaults(4);
    served(&mut rig);
    rig.put_behind(HOT);
    rig.fire(0, Class::Error);
    await_roll_call(&mut rig);
    answer_ahead_of_the_piece(&mut rig);
    while rig.give_turn(HOT).iter().any(|message| matches!(message, ToCoordinator::Piece(_))) {}
    rig.pass(300);
    assert!(!rig.live(HOT).inbox.iter().any(|message| matches!(message, ToAgent::Ask { .. })));
    assert_no_false_complete(&mut rig, 2);
    assert_eq!(rig.core.stats().verdicts, 1);
}

#[test]
fn a_participant_that_owes_both_rounds_and_sends_a_piece_before_its_no_lifts_no_gap() {
    let mut rig = Rig::on_defaults(4);
    // No ruling lifts the gap of a host that has just joined.
    rig.pass(70_000);
    let (entry, trail) = served(&mut rig);
    rig.live(HOT).is_starved = true;
    rig.fire(0, Class::Error);
    await_message(&mut rig, |message| matches!(message, ToAgent::Ask { .. }));
    rig.give_turn(HOT);
    rig.pass(1000);
    rig.visit(HOT, entry, &trail);
    rig.pass(7000);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 unverified"]);
    // The agent reads the release only after it has answered.
    let mut calls = std::mem::take(&mut rig.live(HOT).inbox);
    let rest = calls.split_off(calls.iter().position(|it| matches!(it, ToAgent::Release { .. })).unwrap());
    rig.give_turn(HOT);
    rig.live(HOT).inbox = calls;
    rig.give_turn(HOT);
    rig.live(HOT).inbox = rest;
    assert_no_false_complete(&mut rig, 3);
}

#[test]
fn a_second_visit_is_found_though_its_alert_is_lost_with_the_link_or_the_agent() {
    for fault in [Rig::dial_again, Rig::restart_agent] {
        let mut rig = with_a_second_visit_during_the_wait(Rig::kill);
        rig.give_turn(HOT);
        fault(&mut rig, HOT);
        rig.pass(TICK_MS);
        rig.put_behind(HOT);
        await_roll_call(&mut rig);
        answer_ahead_of_the_piece(&mut rig);
        assert_no_false_complete(&mut rig, 3);
    }
}

/// A scripted host that holds back the piece of a second visit, which came during the wait.
fn withholding(prepare: fn(&mut Rig)) -> Rig {
    let mut rig = Rig::on_defaults(4);
    prepare(&mut rig);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.pass(100);
    assert!(rig.collect(0, 4500).is_empty());
    rig.hosts[HOT].withholds_pieces = true;
    rig.visit(HOT, entry, &trail);
    rig
}

#[test]
fn a_host_that_declined_the_watch_claims_the_piece_that_its_closing_answer_passes() {
    let mut rig = withholding(|rig| rig.hosts[HOT].has_full_watch_table = true);
    rig.pass(4000);
    assert!(rig.verdicts()[0].contains("host-1"), "{:?}", rig.verdicts());
}

#[test]
fn a_claim_stands_when_its_host_gives_up_or_evicts_the_pin_before_the_piece() {
    let faults: [fn(&mut Rig); 2] = [|rig| rig.give_up(HOT, Rank::Error), |rig| rig.evict_unsent(HOT)];
    for fault in faults {
        let mut rig = withholding(|_| {});
        rig.pass(1200);
        fault(&mut rig);
        rig.hosts[HOT].withholds_pieces = false;
        rig.pass(4000);
        assert!(rig.verdicts().iter().all(|verdict| verdict.contains("host-1")), "{:?}", rig.verdicts());
        assert!(!rig.verdicts().is_empty() || rig.core.stats().refused != [0; 3], "the trace has no outcome");
    }
}

#[test]
fn a_restored_machine_that_is_behind_with_its_pieces_vouches_for_nothing() {
    let mut rig = Rig::without_wait(4);
    rig.make_live(3);
    rig.pass(5000);
    rig.pair(Via::Proxy);
    rig.put_behind(3);
    // Its clock stands still, and it has none of what it served meanwhile.
    rig.pass(3000);
    rig.hosts[3].clock_lost_ms = 3000;
    rig.fire(0, Class::Error);
    rig.pass(100);
    let sent = rig.give_turn(3);
    assert!(sent.iter().any(|message| matches!(message, ToCoordinator::RollAnswer(_))), "the answer has waited");
    rig.pass(8000);
    assert_eq!(rig.verdicts(), ["2 spans, host-3 unverified"]);
}

#[test]
fn a_piece_does_not_clear_a_hit_that_follows_it_in_the_same_read() {
    let mut rig = Rig::without_wait(4);
    let (entry, trail) = served(&mut rig);
    rig.live(HOT).is_starved = true;
    rig.fire(0, Class::Error);
    await_roll_call(&mut rig);
    let calls = Vec::from_iter(rig.live(HOT).inbox.extract_if(.., |it| matches!(it, ToAgent::RollCall(_))));
    rig.live(HOT).holds_output = true;
    rig.give_turn(HOT);
    rig.put_behind(HOT);
    rig.visit(HOT, entry, &trail);
    (rig.live(HOT).inbox, rig.live(HOT).holds_output) = (calls, false);
    rig.give_turn(HOT);
    assert_no_false_complete(&mut rig, 3);
}

/// The hot host's ring drops a second visit while the seal is on its way, and its agent does not watch the trace yet.
fn verdicts_after_a_drop_during_the_commit(all_calls_direct: bool, is_named: bool) -> Vec<String> {
    let mut rig = Rig::on_defaults(4);
    rig.replace_coordinator_with(Settings { all_calls_direct, ..Settings::default() });
    rig.make_live(HOT);
    if !all_calls_direct {
        rig.fill_watch_table(HOT);
    }
    rig.pair(Via::Direct);
    rig.pass(100);
    rig.held_seals = Some(Vec::new());
    rig.fire(0, Class::Error);
    while rig.held_seals.as_ref().is_some_and(Vec::is_empty) {
        rig.pass(TICK_MS);
    }
    rig.pass(100);
    rig.note_drop(HOT, is_named);
    rig.pass(5000);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.pass(90_000);
    rig.verdicts()
}

#[test]
fn a_visit_that_a_ring_drops_before_the_release_leaves_a_gap() {
    let cases = [(false, false), (true, false), (false, true), (true, true)];
    let ends = cases.map(|(is_direct, is_named)| verdicts_after_a_drop_during_the_commit(is_direct, is_named));
    assert!(ends.iter().all(|verdicts| verdicts.last().unwrap().contains("host-1")), "{ends:?}");
}
