//! A hold lapses only while its host would have heard of a renewal.

use backtrail_wire::link::HOLD_MS;

use super::*;

fn with_hold() -> Rig {
    let mut rig = Rig::new(1 << 20);
    rig.agent.links.iter_mut().for_each(|link| link.weight = 100);
    rig.record(&[span(1, 0, 50)]);
    rig.receive(0, roll_call(&[], &[1]));
    rig.wait(HOLD_MS / 3);
    rig
}

#[test]
fn a_hold_outlasts_any_time_in_which_its_coordinator_cannot_be_heard() {
    let cuts: [fn(&mut Rig); 4] = [
        |rig| {
            (0..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
            rig.wait(3 * HOLD_MS);
        },
        |rig| {
            rig.agent.link_down(rig.now, 0);
            rig.wait(3 * HOLD_MS);
        },
        |rig| {
            rig.paused = [true; LINKS];
            rig.wait(3 * HOLD_MS);
        },
        // The agent itself is paused.
        |rig| rig.now.ms += 3 * HOLD_MS,
    ];
    for (case, cut) in cuts.into_iter().enumerate() {
        let mut rig = with_hold();
        cut(&mut rig);
        rig.paused = [false; LINKS];
        (0..LINKS).for_each(|link| rig.agent.link_up(rig.now, link));
        rig.wait(HOLD_MS / 3 + 2_000);
        assert!(rig.is_pinned(1), "{case}: the next renewal must find it");
        rig.wait(HOLD_MS);
        assert!(!rig.is_pinned(1), "{case}: no renewal has come");
    }
}

#[test]
fn a_lost_coordinators_hold_outlasts_a_cut_of_five_minutes_unless_pins_are_short() {
    for is_crowded in [false, true] {
        let mut rig = with_hold();
        rig.agent.link_down(rig.now, 0);
        rig.agent.links[0].weight = 0;
        while is_crowded && !rig.agent.pins.is_crowded() {
            rig.ask(1, 1 + rig.agent.pins.all.len() as u64, Class::Slow);
        }
        rig.wait(HOLD_MS);
        assert_eq!(rig.is_pinned(1), !is_crowded);
        rig.wait(300_000 - HOLD_MS);
        assert_eq!(rig.is_pinned(1), !is_crowded);
        rig.wait(120_000);
        assert!(!rig.is_pinned(1), "no hold lasts for ever");
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: nothing tells")]
fn known_issue_the_holds_of_refused_errors_leave_their_room_to_new_errors() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let refused = Vec::from_iter(1..200);
    rig.record(&Vec::from_iter(refused.iter().map(|&trace| span(trace, 0, 10))));
    let mut call = RollCall::default();
    call.held[backtrail_model::Rank::Error as usize] = refused.iter().map(|&it| KEY.fingerprint(id(it))).collect();
    rig.receive(0, ToAgent::RollCall(Box::new(call)));
    // The coordinator refuses them all, and so renews none.
    rig.wait(HOLD_MS / 2);
    rig.fire(1_000, Class::Error);
    assert!(rig.is_pinned(1_000), "KNOWN ISSUE: nothing tells a host that a held trace was refused");
}
