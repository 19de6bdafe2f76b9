//! Offers that are put off while their coordinator is overloaded.

use super::*;

fn all_full() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (0..LINKS).for_each(|link| rig.receive(link, wanting(0.999)));
    rig
}

#[test]
fn a_pinned_trace_outlasts_a_short_silence_in_a_full_tier_and_is_withdrawn_after_a_long_one() {
    for (class, stay_ms) in [(Class::Slow, 5_000), (Class::Error, 1_500)] {
        let ([first, second, _], mut rig) = (owners(1), all_full());
        rig.fire(1, class);
        rig.ask(first, 1, class);
        rig.call_roll(first, &[1]);
        rig.paused[first] = true;
        rig.wait(699 + stay_ms);
        assert_eq!(rig.offered_to(), [first]);
        rig.wait(1);
        assert_eq!(rig.offered_to(), [second]);
        let withdrawn = rig.take(|link, message| matches!(message, ToCoordinator::Withdrawn { .. }).then_some(link));
        assert_eq!(withdrawn, [first]);
    }
}

#[test]
fn an_error_that_has_often_moved_leaves_a_hung_coordinator_seven_seconds_after_its_trigger() {
    let ([first, second, _], mut rig) = (owners(1), all_full());
    rig.fire(1, Class::Error);
    rig.ask(first, 1, Class::Error);
    rig.call_roll(first, &[1]);
    rig.agent.pins.get_mut(KEY.hash(id(1))).unwrap().offered.as_mut().unwrap().moves = 3;
    rig.paused[first] = true;
    rig.wait(6_999);
    assert_eq!(rig.offered_to(), [first]);
    rig.wait(1);
    assert_eq!(rig.offered_to(), [second]);
}

#[test]
fn a_trace_that_is_not_yet_pinned_passes_two_dead_coordinators_for_a_full_one_without_a_wait() {
    let ([first, second, third], mut rig) = (owners(1), all_full());
    (rig.paused[first], rig.paused[second]) = (true, true);
    rig.fire(1, Class::Slow);
    rig.wait(1_400);
    assert_eq!(rig.offered_to().last(), Some(&third));
}

#[test]
fn coordinators_that_fall_silent_in_turn_are_offered_a_trace_ever_more_rarely() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.paused = [true; LINKS];
    rig.fire(1, Class::Error);
    for turn in 0..30 {
        rig.wait(1_000);
        rig.receive(turn % LINKS, ToAgent::Pong);
    }
    let offers = rig.offers().len();
    assert!((3..=7).contains(&offers), "{offers}");
}

#[test]
fn an_orphan_waits_for_its_origins_offer_only_while_the_next_coordinator_is_full() {
    for (class, stays_full, further_ms) in
        [(Class::Slow, true, 7_050), (Class::Error, true, 2_050), (Class::Error, false, 0)]
    {
        let ([first, second, _], mut rig) = (owners(1), all_full());
        rig.ask(first, 1, class);
        rig.agent.link_down(rig.now, first);
        rig.wait(5_000);
        assert_eq!(rig.offers(), []);
        rig.receive(second, wanting(if stays_full { 0.999 } else { 1.0 }));
        rig.wait(further_ms);
        assert_eq!(rig.offered_to(), [second]);
    }
}

#[test]
fn late_work_is_offered_to_a_full_coordinator_three_times_in_half_a_minute() {
    for answer in [None, Some(Outcome::Later), Some(Outcome::Unflagged)] {
        let (mut rig, mut offers) = (all_full(), 0);
        rig.call_roll(0, &[1]);
        rig.record(&[begin(1, 1, 0), end(1, 1)]);
        for second in 0..35 {
            assert!(rig.is_pinned(1) || second > 31, "a seal may still be on its way");
            for link in rig.offered_to() {
                offers += 1;
                answer.into_iter().for_each(|outcome| rig.answer_offer(link, 1, outcome));
            }
            rig.wait(1_000);
        }
        assert_eq!((offers, rig.is_pinned(1)), (3, answer != Some(Outcome::Unflagged)), "{answer:?}");
    }
}

/// What an idle coordinator says, also one that has no room while it inherits.
fn at_ease(wanted: Share) -> ToAgent {
    ToAgent::Shares(Shares { wanted, is_at_ease: true, ..Shares::default() })
}

/// Each coordinator pauses so long, in turn, while it has an offer.
fn pause_in_turn(rig: &mut Rig, pauses: u64, pause_ms: u64) {
    for number in 0..pauses {
        let link = number as usize % LINKS;
        let trace = (100 * (number + 1)..).find(|&trace| owners(trace)[0] == link).unwrap();
        rig.paused[link] = true;
        rig.fire(trace, Class::Error);
        rig.wait(pause_ms);
        rig.paused[link] = false;
        rig.receive(link, ToAgent::Pong);
        (0..LINKS).for_each(|link| {
            rig.answer_offer(link, trace, Outcome::Refused { class: Class::Error, reason: RefusalReason::Overload })
        });
    }
    rig.offers();
}

#[test]
fn no_earlier_pause_keeps_a_trace_from_a_coordinator_that_is_at_ease() {
    let histories = [(LINKS as u64, 1_000), (2 * LINKS as u64, 6_000), (2 * LINKS as u64, 16_000)];
    for ((pauses, pause_ms), wanted) in histories.into_iter().flat_map(|it| [(it, Share::ALL), (it, Share::NEARLY_ALL)])
    {
        for (class, is_pinned, due_ms) in [
            (Class::Slow, false, 700),
            (Class::Error, false, 700),
            (Class::Slow, true, 2_300),
            (Class::Error, true, 700),
        ] {
            let ([first, second, _], mut rig) = (owners(1), Rig::new(MIN_POOL_BYTES));
            (0..LINKS).for_each(|link| rig.receive(link, at_ease(wanted)));
            pause_in_turn(&mut rig, pauses, pause_ms);
            rig.fire(1, class);
            if is_pinned {
                rig.ask(first, 1, class);
                rig.call_roll(first, &[1]);
                rig.wait(1_500);
                rig.receive(first, ToAgent::Pong);
            }
            rig.paused[first] = true;
            rig.wait(due_ms);
            assert_eq!(
                rig.offered_to(),
                [first, second],
                "{pauses} of {pause_ms} ms, {wanted:?}, {class:?}, {is_pinned}"
            );
        }
    }
}
