//! Ownership by the tier's table.

use std::sync::Arc;

use backtrail_model::tier::{Identity, Tier};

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
fn a_trace_leaves_a_coordinator_with_no_weight_that_has_not_finished_it_in_a_second() {
    let mut rig = rig();
    rig.receive(0, table(1, [100, 0, 0]));
    rig.fire(1, Class::Error);
    rig.ask(0, 1, Class::Error);
    rig.receive(1, table(2, [0, 100, 0]));
    rig.wait(900);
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
fn work_that_a_roll_call_awaits_goes_to_its_caller_whoever_owns_the_trace_now() {
    let mut rig = rig();
    rig.call_roll(2, &[1, 2]);
    rig.receive(0, table(1, [100, 100, 50]));
    rig.record(&[begin(1, 1, 0), end(1, 1)]);
    assert_eq!(rig.offered_to(), [2]);
    rig.receive(0, table(2, [100, 0, 0]));
    rig.record(&[begin(2, 1, 0), end(2, 1)]);
    assert_eq!(rig.offered_to(), [0]);
}
