//! An agent that is behind, and so takes many turns over what it owes a link.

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
        receive_behind_a_backlog(&mut rig, [roll_call(&[1], &[])]);
        rig.ask(0, 1, Class::Slow);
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
