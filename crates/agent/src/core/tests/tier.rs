//! Ownership by the tier's table.

use std::sync::Arc;

use backtrail_model::tier::{Identity, Tier, claim};

use super::*;

fn identity(link: usize) -> Identity {
    Identity { name: format!("c{link}").into(), address: "here".into() }
}

fn table(version: u64, weights: [u8; LINKS]) -> ToAgent {
    ToAgent::Tier(Arc::new(Tier { version, members: (0..LINKS).map(identity).zip(weights).collect() }))
}

/// Its links have gone to the coordinators in the tables.
fn rig() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (0..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    for link in 0..LINKS {
        assert_eq!(rig.agent.link_to(identity(link).id()), link, "an unlisted coordinator's number is used again");
        rig.agent.link_up(rig.now, link);
    }
    rig
}

#[test]
fn the_newest_table_on_an_open_link_decides_who_owns_a_trace() {
    let mut rig = rig();
    rig.receive(0, table(9, [0, 100, 0]));
    rig.receive(2, table(8, [0, 0, 100]));
    (1..=20).for_each(|trace| rig.fire(trace, Class::Error));
    assert_eq!(rig.offered_to(), [1; 20]);

    rig.agent.link_up(rig.now, 0);
    rig.agent.link_up(rig.now, 2);
    rig.receive(0, table(1, [100, 0, 0]));
    rig.fire(21, Class::Error);
    assert_eq!(rig.offered_to(), [0]);
}

#[test]
fn a_trace_leaves_a_coordinator_with_no_weight_that_has_not_finished_it_in_700_ms() {
    let mut rig = rig();
    rig.receive(0, table(1, [100, 0, 0]));
    rig.fire(1, Class::Error);
    rig.ask(0, 1, Class::Error);
    rig.receive(1, table(2, [0, 100, 0]));
    rig.wait(600);
    assert_eq!(rig.offered_to(), [0]);
    rig.wait(200);
    assert_eq!(rig.offered_to(), [1]);
}

/// The coordinators in the order of their claims on a trace.
fn choices(trace: u64) -> [usize; LINKS] {
    let mut links = std::array::from_fn(|link| link);
    links.sort_by_key(|&link| std::cmp::Reverse(claim(id(trace), identity(link).id(), 100)));
    links
}

#[test]
fn a_new_trace_that_its_owner_does_not_want_goes_to_its_best_choice_with_room() {
    for (short, chosen) in [(&[0][..], 1), (&[1], 0), (&[0, 1], 2), (&[0, 2], 1), (&[0, 1, 2], 0)] {
        let mut rig = rig();
        rig.receive(0, table(1, [100; LINKS]));
        short.iter().for_each(|&choice| rig.receive(choices(1)[choice], wanting([0.0, 0.999, 0.999][choice])));
        rig.fire(1, Class::Error);
        assert_eq!(rig.offered_to(), [choices(1)[chosen]], "{short:?}");
    }
}

#[test]
fn a_small_share_moves_no_trace_that_has_been_offered_and_a_weight_of_zero_does() {
    let [first, second, third] = choices(1);
    for (age_ms, is_called) in [(100, false), (900, true), (2_500, false)] {
        let (mut rig, mut weights) = (rig(), [100; LINKS]);
        rig.receive(0, table(1, weights));
        rig.fire(1, Class::Error);
        rig.ask(first, 1, Class::Error);
        if is_called {
            rig.call_roll(first, &[1]);
        }
        rig.wait(age_ms);
        (weights[first], weights[third]) = (1, 0);
        rig.receive(0, table(2, weights));
        rig.receive(first, wanting(0.0));
        rig.wait(1_000);
        assert_eq!(rig.offered_to(), [first]);
        weights[first] = 0;
        rig.receive(second, wanting(if age_ms < 500 { 0.0 } else { 1.0 }));
        rig.receive(0, table(3, weights));
        rig.wait(1_000);
        let withdrawn = rig.take(|link, message| matches!(message, ToCoordinator::Withdrawn { .. }).then_some(link));
        assert_eq!((rig.offered_to(), withdrawn), (vec![second], vec![first]));
    }
}

#[test]
fn a_trace_that_its_coordinator_cannot_keep_goes_once_to_a_peer_with_room_and_to_no_other() {
    let [first, second, third] = choices(1);
    let mut rig = rig();
    rig.receive(0, table(1, [100; LINKS]));
    rig.fire(1, Class::Error);
    rig.ask(first, 1, Class::Error);
    [second, third].into_iter().for_each(|link| rig.receive(link, wanting(0.0)));
    rig.receive(first, ToAgent::Shares(Shares { wanted: Share::NONE, kept: Share::NONE, ..Shares::default() }));
    rig.wait(3_000);
    assert_eq!(rig.offered_to(), [first]);
    rig.receive(third, wanting(1.0));
    rig.wait(100);
    assert_eq!(rig.offered_to(), [third]);
    rig.ask(third, 1, Class::Error);
    rig.receive(first, wanting(1.0));
    rig.wait(3_000);
    assert_eq!(rig.offered_to(), [0; 0]);
}

#[test]
fn a_trigger_on_a_second_host_goes_to_the_busy_coordinator_that_is_collecting_its_trace() {
    let ([first, ..], mut rig) = (choices(1), rig());
    rig.receive(0, table(1, [100; LINKS]));
    rig.ask(first, 1, Class::Error);
    rig.receive(first, wanting(0.0));
    rig.fire(1, Class::Error);
    assert_eq!(rig.offered_to(), [first]);
}

#[test]
fn a_coordinator_with_no_weight_stands_in_for_a_silent_one() {
    let mut rig = rig();
    rig.receive(0, table(1, [100, 0, 0]));
    rig.agent.link_down(rig.now, 2);
    rig.paused[0] = true;
    rig.fire(1, Class::Error);
    rig.wait(1_000);
    assert_eq!(rig.offered_to(), [0, 1]);
}

#[test]
fn work_that_a_roll_call_awaits_goes_to_its_caller_unless_that_has_no_weight() {
    let [owner, _, caller] = choices(1);
    for (weight, chosen) in [(100, caller), (1, caller), (0, owner)] {
        let (mut rig, mut weights) = (rig(), [100; LINKS]);
        rig.call_roll(caller, &[1]);
        weights[caller] = weight;
        rig.receive(0, table(1, weights));
        rig.record(&[begin(1, 1, 0), end(1, 1)]);
        assert_eq!(rig.offered_to(), [chosen], "weight {weight}");
    }
}

#[test]
fn a_trace_is_not_withdrawn_from_a_silent_coordinator_for_one_that_may_be_cut_off_from_the_store() {
    let mut rig = rig();
    rig.receive(0, table(1, [100, 0, 0]));
    rig.agent.link_down(rig.now, 2);
    (0..2).for_each(|link| rig.receive(link, wanting(0.999)));
    rig.paused[0] = true;
    rig.fire(1, Class::Error);
    rig.wait(1_000);
    assert_eq!(rig.offered_to(), [0, 1]);
    assert!(!rig.sent.iter().any(|(_, message)| matches!(message, ToCoordinator::Withdrawn { .. })));
}

#[test]
fn late_work_does_not_wait_for_a_subscriber_that_has_no_weight() {
    for is_stored_by_another in [true, false] {
        let mut rig = rig();
        rig.receive(0, table(1, [100, 0, 0]));
        rig.record(&[span(1, 0, 50)]);
        rig.pull(0, 1);
        let stored = Outcome::Stored { class: Class::Error, by: None, taken: rig.agent.sent_bytes() };
        rig.receive(1, table(2, [0, 100, 0]));
        if is_stored_by_another {
            rig.pull(1, 1);
            rig.release(1, 1, stored);
        }
        rig.record(&[span(1, 1, 50)]);
        rig.wait(7_000);
        assert_eq!(rig.offered_to().first(), Some(&1), "{is_stored_by_another}");
    }
}
