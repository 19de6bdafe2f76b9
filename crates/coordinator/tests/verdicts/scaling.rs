//! The work for one trace follows its size, since every trace shares the thread that does it.

#![cfg(debug_assertions)]

use backtrail_model::Class;
use backtrail_model::work::steps_of;

use crate::rig::{Rig, TICK_MS, Via};

/// Collects a request at one size and at ten times that size.
fn assert_linear(request: impl Fn(&mut Rig, u64), verdict: impl Fn(u64) -> String) {
    let [small, large] = [200, 2_000].map(|size| {
        let mut rig = Rig::new(4);
        request(&mut rig, size);
        steps_of(|| assert_eq!(rig.collect(0, 8_000).pop().unwrap(), verdict(size)))
    });
    assert!(small > 0 && large <= 12 * small, "{small} steps grew to {large}");
}

#[test]
fn many_calls_to_a_host_that_lost_its_pool() {
    let request = |rig: &mut Rig, size| {
        let entry = rig.begin(0, 0, "");
        (0..size).for_each(|_| drop(rig.send_call(entry, 1, Via::Direct)));
        rig.end(&[entry], 0);
        rig.run(100);
        rig.lose_pool(1);
    };
    assert_linear(request, |_| "1 spans, host-1 crashed".into());
}

#[test]
fn many_replies_from_a_host_that_has_no_visit() {
    let request = |rig: &mut Rig, size| {
        let entry = rig.begin(0, 0, "");
        (0..size).for_each(|_| drop(rig.send_call(entry, 1, Via::Proxy)));
        rig.end(&[entry], 0);
    };
    assert_linear(request, |_| "1 spans, ? unanswered".into());
}

#[test]
fn many_unanswered_calls_to_a_host_that_dropped_records() {
    let request = |rig: &mut Rig, size| {
        let entry = rig.begin(0, 0, "");
        for _ in 0..size {
            let caller = rig.call(entry, 2, Via::Direct);
            let callee = rig.call(caller, 1, Via::Dialled);
            rig.end(&[caller, callee], 0);
        }
        rig.end(&[entry], 0);
        rig.hosts[1].lost_ms = Some(rig.now_ms);
    };
    assert_linear(request, |size| format!("{} spans, host-1 unverified", 2 * size + 1));
}

#[test]
fn a_large_trace_is_not_judged_again_for_each_piece_and_is_sealed_in_time() {
    const MESSAGES: usize = 150_000;
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let trails: Vec<String> = (0..MESSAGES).map(|_| rig.send_call(entry, 1, Via::Queue)).collect();
    rig.end(&[entry], 0);
    rig.visit(1, entry, &trails[0]);
    rig.fire(0, Class::Error);
    let steps = steps_of(|| {
        for trail in &trails[1..=160] {
            rig.visit(1, entry, trail);
            rig.run(50);
        }
    });
    assert_eq!(rig.revisions.len(), 1, "sealed within 8 s");
    assert!(steps < 60 * MESSAGES as u64, "{} passes over the trace for 160 pieces", steps / MESSAGES as u64);
}

#[test]
fn no_turn_of_a_giants_verdict_grows_with_its_size() {
    let [small, large] = [2_000, 20_000].map(|messages| {
        let mut rig = Rig::new(4);
        let entry = rig.begin(0, 0, "");
        (0..messages).for_each(|_| drop(rig.send_call(entry, 1, Via::Queue)));
        rig.end(&[entry], 0);
        assert!(rig.collect(0, 1000).is_empty());
        rig.held_jobs = Some(Vec::new());
        let turn = |_| {
            rig.run_held_jobs();
            steps_of(|| rig.pass(TICK_MS))
        };
        let longest = (0..7000 / TICK_MS).map(turn).max().unwrap();
        assert_eq!(rig.revisions.len(), 1);
        longest
    });
    assert!(large <= 2 * small, "one verdict holds its part for {large} steps, against {small}");
}
