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
