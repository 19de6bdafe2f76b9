//! An agent that is behind, and so takes many turns over what it owes a link.

use backtrail_wire::link::OFFER_WINDOW;

use super::*;

/// Passes in more asks than one turn answers, and then the messages.
fn receive_behind_a_backlog(rig: &mut Rig, messages: impl IntoIterator<Item = ToAgent>) {
    let backlog = (1_000..2_000).map(|trace| ask(trace, trace, Class::Slow));
    backlog.chain(messages).for_each(|message| rig.agent.receive(rig.now, 0, message));
    rig.advance();
}

fn evict(rig: &mut Rig, trace: u64) {
    while rig.agent.pool.log.extents(KEY.hash(id(trace))).next().is_some() {
        rig.fill(100_000);
    }
}

/// Whether the first answer to a roll call tells of trace 1, or follows a piece that does.
fn is_told_by_the_answer(rig: &mut Rig) -> bool {
    rig.wait(0);
    let told = rig.sent.iter().find_map(|(_, message)| match message {
        ToCoordinator::Piece(piece) if piece.ticket == Ticket(1) && (piece.evicted || piece.evicted_as_stored) => {
            Some(true)
        }
        ToCoordinator::RollAnswer(answer) => Some(answer.hits == [0]),
        _ => None,
    });
    told.expect("the roll call is answered")
}

#[test]
fn an_ask_that_overtakes_a_roll_calls_answer_hides_no_eviction() {
    for is_stored in [false, true] {
        let mut rig = Rig::new(4 << 20);
        rig.record(&[span(1, 0, 30)]);
        if is_stored {
            rig.store(1, Class::Error, None);
        }
        evict(&mut rig, 1);
        receive_behind_a_backlog(&mut rig, [roll_call(&[1], &[]), ask(1, 1, Class::Slow)]);
        assert!(is_told_by_the_answer(&mut rig), "{is_stored}");
    }
}

#[test]
fn a_trace_that_is_queued_at_its_coordinator_hides_no_eviction() {
    let mut rig = Rig::new(4 << 20);
    rig.record(&[span(1, 0, 30)]);
    evict(&mut rig, 1);
    rig.fire(1, Class::Slow);
    rig.receive(0, ToAgent::Queued([id(1)][..].into()));
    rig.receive(0, roll_call(&[1], &[]));
    assert!(is_told_by_the_answer(&mut rig));
}

#[test]
fn no_slow_traces_piece_goes_while_an_errors_waits() {
    let mut rig = Rig::new(16 << 20);
    rig.record(&Vec::from_iter((1..3_000).map(|trace| span(trace, 0, 30))));
    let class = |trace| if trace < 1_000 { Class::Slow } else { Class::Error };
    (1..3_000).for_each(|trace| rig.agent.receive(rig.now, 0, ask(trace, trace, class(trace))));
    rig.wait(0);
    let classes = Vec::from_iter(rig.pieces().iter().map(|piece| class(piece.ticket.0)));
    assert!(classes.len() == 2_999 && classes.iter().rev().is_sorted());
}

/// How many pieces were sent before the first pong, and before the first answer to a roll call.
fn pieces_before_the_answers(rig: &Rig) -> [Option<usize>; 2] {
    let before = |is_meant: fn(&ToCoordinator) -> bool| {
        let place = rig.sent.iter().position(|(_, message)| is_meant(message))?;
        Some(rig.sent[..place].iter().filter(|(_, message)| matches!(message, ToCoordinator::Piece(_))).count())
    };
    [before(|it| matches!(it, ToCoordinator::Pong { .. })), before(|it| matches!(it, ToCoordinator::RollAnswer(_)))]
}

#[test]
fn a_coordinator_of_0_8_0_gets_every_piece_that_it_is_owed_before_an_answer_or_a_pong() {
    let mut rig = Rig::new(4 << 20);
    rig.agent.set_link_version(0, Version(12));
    receive_behind_a_backlog(&mut rig, [roll_call(&[1], &[]), ToAgent::Ping]);
    assert_eq!(pieces_before_the_answers(&rig), [Some(1_000); 2]);
}

#[test]
fn a_roll_call_is_answered_and_pins_its_traces_in_the_turn_that_reads_it() {
    let mut rig = Rig::new(4 << 20);
    rig.record(&[span(1, 0, 30)]);
    receive_behind_a_backlog(&mut rig, [roll_call(&[1], &[]), ToAgent::Ping]);
    assert!(pieces_before_the_answers(&rig).iter().all(|pieces| matches!(pieces, Some(..500))));
    assert!(rig.is_pinned(1));
    assert!(is_told_by_the_answer(&mut rig));
    rig.wait(2_100);
    assert_eq!(rig.offered_to(), [0], "a hit that no ask follows is late work, as usual");
}

#[test]
fn a_shedding_coordinators_slow_triggers_are_refused_after_a_second_for_want_of_a_window() {
    let mut rig = Rig::new(16 << 20);
    (1..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    let triggers = Vec::from_iter((0..2 * OFFER_WINDOW).map(|trace| fired(100 + trace, Class::Error)));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    [(1, Class::Slow), (2, Class::Error), (3, Class::Slow)]
        .into_iter()
        .for_each(|(trace, class)| rig.fire(trace, class));
    rig.ask(0, 3, Class::Slow);
    rig.wait(1_100);
    rig.fire(4, Class::Slow);
    assert_eq!([1, 2, 3, 4].map(|trace| rig.is_pinned(trace)), [true; 4]);

    rig.receive(0, shedding(0.999));
    assert_eq!([1, 2, 3, 4].map(|trace| rig.is_pinned(trace)), [false, true, true, true]);
    assert_eq!(rig.refused(Class::Slow, RefusalReason::Overload), 1);
    rig.offers();
    rig.receive(0, ToAgent::OffersRead(2 * OFFER_WINDOW));
    assert_eq!(Vec::from_iter(rig.offers().iter().map(|(_, offer)| offer.trace)), [2, 4, 3].map(id));
}

#[test]
fn a_trigger_in_an_overload_is_offered_or_refused_in_time_for_its_pins() {
    let mut rig = Rig::new(16 << 20);
    (1..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    let triggers = Vec::from_iter((1..=OFFER_WINDOW + 1).map(|trace| fired(trace, Class::Slow)));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    rig.wait(2_000);
    let handled = rig.offers().len() + rig.refused(Class::Slow, RefusalReason::Overload) as usize;
    assert_eq!(handled, triggers.len(), "a trigger waits for its offer");
}

#[test]
fn the_backlog_of_an_outage_is_not_refused_for_want_of_a_window() {
    let mut rig = Rig::new(16 << 20);
    (0..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    let triggers = Vec::from_iter((1..=2 * OFFER_WINDOW).map(|trace| fired(trace, Class::Slow)));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    rig.wait(5_000);
    rig.agent.link_up(rig.now, 0);
    rig.wait(5_000);
    assert_eq!(rig.counts(Class::Slow).pending(), 2 * OFFER_WINDOW);
}
