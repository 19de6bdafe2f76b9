//! When a dead or stalled coordinator's settling traces are offered to its heirs.

use super::*;

/// The trace's coordinator has pulled it and called its roll, so long ago.
fn settling(class: Class, age_ms: u64) -> Rig {
    let ([first, ..], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
    rig.record(&[begin(1, 1, 0), end(1, 1)]);
    rig.fire(1, class);
    rig.ask(first, 1, class);
    rig.call_roll(first, &[1]);
    rig.wait(age_ms);
    rig.receive(first, ToAgent::Pong);
    rig.offers();
    rig
}

/// How long after its coordinator has stopped the trace is offered to the next, in tenths of a second.
fn moves_after(rig: &mut Rig) -> u64 {
    let [first, second, _] = owners(1);
    rig.paused[first] = true;
    let has_moved = |_: &u64| {
        rig.wait(100);
        rig.offered_to() == [second]
    };
    (1..100).find(has_moved).expect("it moves")
}

#[test]
fn a_slow_trace_that_is_pinned_everywhere_outwaits_a_stall_unless_that_would_make_it_late() {
    let tenths = [0, 2_000, 6_000, 7_000].map(|age_ms| moves_after(&mut settling(Class::Slow, age_ms)));
    assert_eq!(tenths, [7, 23, 10, 7]);
}

#[test]
fn an_offer_says_that_its_trace_is_pinned_only_if_the_roll_was_called_well_before_and_no_trigger_is_new() {
    for (age_ms, fires_again, is_pinned) in [(2_000, false, true), (500, false, false), (2_000, true, false)] {
        let mut rig = settling(Class::Slow, age_ms);
        rig.agent.link_down(rig.now, owners(1)[0]);
        if fires_again {
            rig.fire(1, Class::Error);
        }
        rig.wait(0);
        let offers = rig.sent.iter().filter_map(|(_, message)| match message {
            ToCoordinator::Offer(offer) => Some(offer.is_pinned),
            _ => None,
        });
        assert_eq!(offers.min(), Some(is_pinned), "{age_ms} ms");
    }
}

#[test]
fn an_error_outwaits_a_stall_only_in_a_tier_that_has_lately_had_one() {
    for class in [Class::Error, Class::Manual] {
        assert_eq!(moves_after(&mut settling(class, 2_000)), 7);
        let mut rig = settling(class, 2_000);
        rig.agent.links[owners(1)[2]].woke_ms = Some(rig.now.ms);
        assert_eq!(moves_after(&mut rig), 23);
    }
}

#[test]
fn neither_a_new_trigger_nor_a_host_that_is_leaving_nor_a_new_link_nor_a_closed_one_waits() {
    let [first, second, _] = owners(1);
    for (case, owner) in [second, second, first, second].into_iter().enumerate() {
        let mut rig = settling(Class::Slow, 2_000);
        rig.paused[first] = true;
        rig.wait(1_000);
        assert_eq!(rig.offers(), []);
        rig.paused[first] = case != 2;
        match case {
            0 => rig.fire(1, Class::Error),
            1 => rig.agent.hurry(),
            2 => {
                rig.agent.link_up(rig.now, first);
                rig.agent.receive(rig.now, first, ToAgent::Pong);
            }
            _ => rig.agent.link_down(rig.now, first),
        }
        rig.advance();
        rig.wait(0);
        assert_eq!(rig.offered_to().first(), Some(&owner), "{case}");
    }
}

#[test]
fn a_loss_of_power_beside_full_heirs_leaves_them_time_for_the_oldest_slow_trace() {
    let mut rig = settling(Class::Slow, 6_000);
    rig.receive(owners(1)[1], wanting(0.999));
    assert!(moves_after(&mut rig) <= 23);
}

#[test]
fn a_host_that_was_only_asked_offers_a_dead_coordinators_trace_unless_an_heir_holds_it() {
    let [first, second, _] = owners(1);
    for (is_held, due_ms) in [(false, 2_050), (true, 11_050)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.record(&[begin(1, 1, 0), end(1, 1)]);
        rig.ask(first, 1, Class::Error);
        rig.agent.link_down(rig.now, first);
        rig.wait(1_000);
        if is_held {
            rig.receive(second, roll_call(&[], &[1]));
        }
        rig.wait(due_ms - 1_100);
        assert_eq!(rig.offered_to(), [0; 0]);
        rig.wait(100);
        assert_eq!(rig.offered_to(), [second]);
    }
}

#[test]
fn a_longer_beat_takes_longer_to_pin_a_trace_everywhere() {
    for (interval_ms, is_pinned) in [(100, true), (200, false)] {
        let mut rig = settling(Class::Slow, 1_750);
        rig.receive(owners(1)[0], ToAgent::Beat { interval_ms });
        rig.agent.link_down(rig.now, owners(1)[0]);
        rig.wait(0);
        assert_eq!(Vec::from_iter(rig.offers().iter().map(|(_, offer)| offer.is_pinned)), [is_pinned]);
    }
}
