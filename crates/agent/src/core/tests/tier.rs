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

#[test]
fn a_deep_cut_moves_the_waiting_traces_that_changed_owner_and_a_small_one_moves_none() {
    for (weight, moved) in [(60, 0..=0), (25, 34..=46)] {
        let mut rig = rig();
        rig.receive(0, table(1, [100, 0, 0]));
        for trace in 1..=50 {
            rig.fire(trace, Class::Error);
            rig.ask(0, trace, Class::Error);
        }
        assert_eq!(rig.offered_to(), [0; 50]);
        rig.receive(1, table(2, [weight, 100, 0]));
        rig.wait(1_100);
        let offered = rig.offered_to();
        assert!(moved.contains(&offered.len()) && offered.iter().all(|&link| link == 1), "{offered:?}");
    }
}

/// The coordinators in the order of their claims on a trace.
fn choices(trace: u64) -> [usize; LINKS] {
    let mut links = std::array::from_fn(|link| link);
    links.sort_by_key(|&link| std::cmp::Reverse(claim(id(trace), identity(link).id(), 100)));
    links
}

#[test]
fn a_new_trace_passes_a_busy_coordinator_for_its_second_choice_and_no_further() {
    for (busy, chosen) in [(&[0][..], 1), (&[1], 0), (&[0, 1], 0), (&[0, 2], 1), (&[0, 1, 2], 0)] {
        let mut rig = rig();
        rig.receive(0, table(1, [100; LINKS]));
        busy.iter().for_each(|&choice| rig.receive(choices(1)[choice], ToAgent::Busy(true)));
        rig.fire(1, Class::Error);
        assert_eq!(rig.offered_to(), [choices(1)[chosen]], "{busy:?}");
    }
}

#[test]
fn a_young_trace_is_withdrawn_from_a_busy_coordinator_once_and_an_old_one_stays() {
    let [first, second, _] = choices(1);
    for (age_ms, moved) in [(100, true), (1_500, true), (2_500, false)] {
        let mut rig = rig();
        rig.receive(0, table(1, [100; LINKS]));
        rig.fire(1, Class::Error);
        rig.ask(first, 1, Class::Error);
        rig.wait(age_ms);
        rig.receive(first, ToAgent::Busy(true));
        rig.wait(700);
        let withdrawn = rig.take(|link, message| matches!(message, ToCoordinator::Withdrawn { .. }).then_some(link));
        assert_eq!(withdrawn, [first][..moved.into()]);
        assert_eq!(rig.offered_to(), [first, second][..1 + usize::from(moved)]);
        if moved {
            rig.release(first, 1, Outcome::Later);
            rig.ask(second, 1, Class::Error);
            rig.receive(first, ToAgent::Busy(false));
            rig.receive(second, ToAgent::Busy(true));
            rig.wait(1_000);
            assert!(rig.offered_to().is_empty() && rig.is_pinned(1));
        }
    }
}

#[test]
fn a_trace_that_waits_for_a_first_export_leaves_only_a_coordinator_with_under_a_quarter_of_its_weight() {
    let [first, second, third] = choices(1);
    for (age_ms, is_called, last_weight) in [(900, true, 0), (2_500, false, 0), (900, true, 24), (2_500, false, 6)] {
        let (mut rig, mut weights) = (rig(), [100; LINKS]);
        rig.receive(0, table(1, weights));
        rig.fire(1, Class::Error);
        rig.ask(first, 1, Class::Error);
        if is_called {
            rig.call_roll(first, &[1]);
        }
        rig.wait(age_ms);
        (weights[first], weights[third]) = (25, 0);
        rig.receive(0, table(2, weights));
        rig.receive(first, ToAgent::Busy(true));
        rig.wait(1_000);
        assert_eq!(rig.offered_to(), [first]);
        weights[first] = last_weight;
        rig.receive(0, table(3, weights));
        rig.wait(1_000);
        assert_eq!(rig.offered_to(), [second]);
    }
}

#[test]
fn a_trigger_on_a_second_host_goes_to_the_busy_coordinator_that_is_collecting_its_trace() {
    let ([first, ..], mut rig) = (choices(1), rig());
    rig.receive(0, table(1, [100; LINKS]));
    rig.ask(first, 1, Class::Error);
    rig.receive(first, ToAgent::Busy(true));
    rig.fire(1, Class::Error);
    assert_eq!(rig.offered_to(), [first]);
}

#[test]
fn a_full_coordinator_takes_waiting_traces_only_from_one_with_no_weight() {
    let [first, second, third] = choices(1);
    let mut rig = rig();
    rig.receive(0, table(1, [100; LINKS]));
    (0..LINKS).for_each(|link| rig.receive(link, ToAgent::Full(true)));
    rig.receive(first, ToAgent::Busy(true));
    rig.fire(1, Class::Error);
    rig.ask(first, 1, Class::Error);
    let mut weights = [100; LINKS];
    (weights[first], weights[third]) = (1, 0);
    rig.receive(0, table(2, weights));
    rig.wait(1_000);
    assert_eq!(rig.offered_to(), [first]);
    weights[first] = 0;
    rig.receive(0, table(3, weights));
    rig.wait(1_000);
    assert_eq!(rig.offered_to(), [second]);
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
fn work_that_a_roll_call_awaits_goes_to_its_caller_unless_that_has_lost_half_its_weight() {
    let [owner, _, caller] = choices(1);
    for (weight, chosen) in [(100, caller), (50, caller), (49, owner), (0, owner)] {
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
    (0..2).for_each(|link| rig.receive(link, ToAgent::Full(true)));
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
