//! Notes for traces whose IDs came from outside, and for those that wait their turn.

use backtrail_model::{Class, ClusterKey, Rank, TraceId};
use backtrail_wire::link::ToCoordinator;
use backtrail_wire::notes::Notes;

use crate::flow::crowd;
use crate::notes::{asked, followed, followed_with, note, request};
use crate::rig::{Rig, TRACE, Via};

/// A round about some other trace, whose answers bring the histories that are due.
fn other_round(rig: &mut Rig) {
    let ours = std::mem::replace(&mut rig.trace, TraceId::from(u128::from(rig.now_ms)));
    rig.fire(0, Class::Slow);
    rig.trace = ours;
    rig.run(8000);
    (rig.revisions, rig.shard) = Default::default();
}

/// Every host has sent its history, after `before`.
fn recalled_after(before: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = followed();
    rig.run(100_000);
    rig.trace = TRACE;
    before(&mut rig);
    other_round(&mut rig);
    rig
}

fn recalled() -> Rig {
    recalled_after(|_| {})
}

#[test]
fn an_id_from_outside_goes_only_to_its_own_hosts() {
    let mut rig = recalled();
    let entry = rig.begin(0, 77, "");
    let callee = rig.call(entry, 1, Via::Direct);
    rig.end(&[entry, callee], 0);
    (0..2).for_each(|host| note(&mut rig, host));
    assert_eq!((rig.collect(0, 7100), asked(&rig)), (vec!["2 spans".into()], vec![0, 1]));
}

#[test]
fn an_earlier_request_with_that_id_is_found_in_the_index_the_past_or_a_history() {
    let noted = |after_ms| {
        let mut rig = recalled();
        rig.visit(2, 0, "");
        note(&mut rig, 2);
        rig.run(after_ms);
        rig
    };
    let unnoted = recalled_after(|rig| {
        rig.visit(2, 0, "");
        rig.run(60_000);
    });
    for (mut rig, hosts) in [(noted(5000), 3), (noted(15_000), 4), (noted(74_000), 4), (unnoted, 4)] {
        request(&mut rig);
        assert_eq!((rig.collect(0, 7100), asked(&rig).len()), (vec!["3 spans".into()], hosts));
    }
}

/// An agent notes a running visit again within 40 s, unless it is of version 11.
#[test]
fn notes_find_an_earlier_request_with_that_id_which_still_runs() {
    for is_old in [false, true] {
        let mut rig = recalled_after(|rig| {
            rig.kill(2);
            rig.hosts[2].is_old = is_old;
            rig.start(2);
        });
        rig.begin(2, 0, "");
        note(&mut rig, 2);
        for _ in 0..4 {
            let running = [ClusterKey::default().fingerprint(TRACE)].into_iter().filter(|_| !is_old).collect();
            rig.send(2, ToCoordinator::Notes(Notes { running, ..Notes::default() }));
            rig.run(40_000);
        }
        request(&mut rig);
        assert_eq!(rig.collect(0, 7100), ["3 spans, host-2 running"], "{is_old}");
    }
}

#[test]
fn a_host_is_asked_itself_while_its_history_may_lack_the_trace() {
    type Step = fn(&mut Rig);
    let cases: [(&str, Step); 3] = [
        ("an outage", |rig| {
            rig.kill(2);
            rig.visit(2, 0, "");
            rig.run(20_000);
            rig.start(2);
        }),
        ("a new pool", |rig| {
            rig.lose_pool(2);
            rig.run(1000);
            rig.visit(2, 0, "");
        }),
        ("a longer horizon", |rig| {
            rig.hosts[2].horizon_ms = Some(300_000);
            rig.describe(2, |_| {});
            rig.visit(2, 0, "");
            rig.run(200_000);
            other_round(rig);
        }),
    ];
    for (name, step) in cases {
        let mut rig = recalled();
        step(&mut rig);
        rig.run(500);
        request(&mut rig);
        assert!(rig.collect(0, 7100)[0].starts_with("3 spans"), "{name}: {:?}", rig.verdicts());
        // In the other cases host 2's old record, once it is found, sends the trace to every host.
        assert_eq!(asked(&rig).contains(&3), name != "a new pool", "{name}");
    }
}

#[test]
fn every_host_is_asked_about_a_trace_that_shows_a_part_from_before_the_notes_reach() {
    for has_trail in [false, true] {
        let mut rig = recalled();
        let entry = rig.begin(3, 0, "");
        let trail = rig.send_call(entry, 0, Via::Queue);
        rig.end(&[entry], 0);
        rig.visit(2, entry, &trail);
        (2..4).for_each(|host| note(&mut rig, host));
        rig.run(120_000);
        match has_trail {
            true => _ = rig.visit(0, entry, &trail),
            false => rig.consume(0, entry, false),
        }
        note(&mut rig, 0);
        assert_eq!(rig.collect(0, 7100), ["3 spans"], "{has_trail}");
    }
}

fn held(rig: &Rig) -> Vec<usize> {
    (0..4).filter(|&host| rig.hosts[host].holds_heard > 0).collect()
}

#[test]
fn a_trace_that_waits_is_held_and_then_named_only_where_it_is_noted_however_long_it_waits() {
    for is_old in [false, true] {
        let mut rig = followed_with(8, 1 << 20);
        rig.hosts[2].is_old = is_old;
        rig.describe(2, |_| {});
        rig.run(100);
        rig.trace = TRACE;
        other_round(&mut rig);
        let (entry, trail) = request(&mut rig);
        rig.is_store_down = true;
        crowd(&mut rig, Class::Error);
        let first_held = if is_old { vec![0, 1, 2] } else { vec![0, 1] };
        assert_eq!((rig.collect(0, 700).len(), held(&rig)), (0, first_held));
        rig.run(20_000);
        rig.visit(2, entry, &trail);
        note(&mut rig, 2);
        rig.run(400);
        assert_eq!((rig.core.progress(TRACE).unwrap().state, held(&rig)), ("queued", vec![0, 1, 2]));
        rig.run(20_000);
        (1..400u128).for_each(|trace| rig.send(7, ToCoordinator::GaveUp { trace: trace.into(), rank: Rank::Error }));
        rig.is_store_down = false;
        rig.run(7000);
        assert_eq!((rig.verdicts(), asked(&rig), held(&rig)), (vec!["3 spans".into()], vec![0, 1, 2], vec![0, 1, 2]));
    }
}
