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
fn a_dead_coordinators_hold_lapses_once_its_heir_could_have_renewed_it() {
    let mut rig = with_hold();
    rig.agent.link_down(rig.now, 0);
    rig.agent.links[0].weight = 0;
    rig.wait(HOLD_MS);
    assert!(!rig.is_pinned(1));
}
