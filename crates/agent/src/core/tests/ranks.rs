//! Who gets a full table's pins.

use backtrail_model::Rank;
use backtrail_model::work::steps_of;

use super::*;

fn hold(trace: u64, rank: Rank) -> ToAgent {
    let mut call = RollCall::default();
    call.held[rank as usize] = [KEY.fingerprint(id(trace))].into_iter().collect();
    ToAgent::RollCall(Box::new(call))
}

/// Fires for the traces from 1,000 up until one is refused, and returns that one.
fn fill_pins(rig: &mut Rig, class: Class) -> u64 {
    let is_refused = |&trace: &u64| {
        rig.fire(trace, class);
        !rig.is_pinned(trace)
    };
    (1_000..).find(is_refused).unwrap()
}

#[test]
fn slow_traces_take_the_pins_of_related_ones_before_any_is_refused() {
    let mut rig = Rig::new(1 << 20);
    rig.agent.fire_related(id(u64::MAX), &[id(1)]);
    rig.record(&[span(2, 0, 50)]);
    rig.receive(0, hold(2, Rank::Related));
    assert!(rig.is_pinned(1) && rig.is_pinned(2));
    fill_pins(&mut rig, Class::Slow);
    assert!(!rig.is_pinned(1) && !rig.is_pinned(2));
    let gave_up = |_, message: &_| match *message {
        ToCoordinator::GaveUp { trace, rank } => Some((trace, rank)),
        _ => None,
    };
    assert_eq!(rig.take(gave_up), [(id(2), Rank::Related)]);
}

#[test]
fn the_work_to_give_up_a_pin_does_not_grow_with_the_table() {
    for pool_bytes in [1 << 20, 10 << 20] {
        let mut rig = Rig::new(pool_bytes);
        let refused = fill_pins(&mut rig, Class::Error);
        // One error is stored, a slow trace takes its place, and the next error takes that.
        let churn = || {
            for turn in 0..200 {
                rig.receive(0, ToAgent::Release { trace: id(1_000 + turn), ticket: None, outcome: Outcome::Closed });
                rig.fire(1 + turn, Class::Slow);
                assert!(rig.is_pinned(1 + turn));
                rig.fire(refused + 1 + turn, Class::Error);
                assert!(!rig.is_pinned(1 + turn));
            }
        };
        let steps = steps_of(churn);
        assert!(steps < 2_000, "{steps} steps with {} pins", refused - 1_000);
        assert_eq!(rig.refused(Class::Error, RefusalReason::PinSpace), 1);
    }
}

#[test]
fn a_traces_own_slow_trigger_is_not_merged_into_related_ones() {
    let mut rig = Rig::new(1 << 20);
    (0..10).for_each(|flagged| rig.agent.fire_related(id(100 + flagged), &[id(1)]));
    let mut others = 1_000_000..;
    while rig.agent.pins.has_spare_room() {
        rig.fire(others.next().unwrap(), Class::Slow);
    }
    rig.fire(1, Class::Slow);
    fill_pins(&mut rig, Class::Slow);
    assert!(rig.is_pinned(1));
}
