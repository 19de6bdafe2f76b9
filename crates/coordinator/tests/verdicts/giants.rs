//! A giant is judged in a job of its own, and misses nothing that happens meanwhile.

use backtrail_coordinator::Settings;
use backtrail_model::{Class, TraceId};
use backtrail_wire::link::OfferReason;
use backtrail_wire::store::StoreReply;

use crate::rig::{Rig, TICK_MS, TRACE, Via};

/// A request that counts as a giant, and whose verdict has begun. With it come its entry and the trail of that one's call.
fn being_judged() -> (Rig, u64, String) {
    let mut rig = Rig::on_defaults(8);
    rig.replace_coordinator_with(Settings { giant_facts: 2, parts: 1, ..Settings::default() });
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.held_jobs = Some(Vec::new());
    rig.collect(0, 200);
    assert!(rig.core.is_lent(TRACE));
    (rig, entry, trail)
}

fn end_verdict(rig: &mut Rig) {
    assert_eq!(rig.run_held_jobs(), 1);
    rig.held_jobs = None;
    rig.run(7000);
    assert_eq!((rig.core.stats().traces, rig.core.stats().held_bytes), (0, 0));
}

#[test]
fn a_visit_during_the_verdict_is_in_the_first_revision_however_it_comes_to_light() {
    for (host, is_offered, is_relinked) in [(1, false, false), (1, false, true), (2, true, false), (2, false, false)] {
        let (mut rig, entry, trail) = being_judged();
        rig.visit(host, entry, &trail);
        if is_offered {
            rig.offer(host, OfferReason::Late);
        }
        rig.run(100);
        if is_relinked {
            rig.describe(host, |_| ());
        }
        rig.run(2000);
        end_verdict(&mut rig);
        assert_eq!(rig.verdicts()[0][..7], *"3 spans", "host {host}");
    }
}

#[test]
fn a_trigger_and_a_readers_question_wait_for_the_verdict() {
    let (mut rig, ..) = being_judged();
    rig.fire(1, Class::Slow);
    rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
    rig.run(2000);
    end_verdict(&mut rig);
    assert_eq!((rig.verdicts(), rig.revisions[0].1.triggers.len()), (vec!["2 spans".into()], 2));
    assert_eq!((rig.pending, rig.core.stats().verdicts), (Some(Vec::new()), 1));
}

#[test]
fn another_trace_of_its_part_is_stored_during_the_verdict() {
    let (mut rig, ..) = being_judged();
    rig.begin_trace(TraceId([8; 16]));
    rig.visit(3, 0, "");
    assert_eq!(rig.collect(3, 6000), ["1 spans"]);
    assert!(rig.core.is_lent(TRACE));
}

#[test]
fn a_trigger_that_was_still_unread_as_the_verdict_began_waits_for_it() {
    let triggered = || {
        let mut rig = Rig::on_defaults(8);
        rig.replace_coordinator_with(Settings { giant_facts: 2, parts: 1, ..Settings::default() });
        rig.pair(Via::Proxy);
        rig.held_jobs = Some(Vec::new());
        rig.fire(0, Class::Error);
        rig
    };
    let (mut ahead, mut rig) = (triggered(), triggered());
    ahead.run(TICK_MS);
    while !ahead.core.is_lent(TRACE) {
        [&mut ahead, &mut rig].into_iter().for_each(|rig| rig.run(TICK_MS));
    }
    // More offers than one turn reads.
    rig.trace = TraceId([8; 16]);
    (0..7000).for_each(|_| rig.offer(3, OfferReason::Late));
    rig.trace = TRACE;
    rig.fire(1, Class::Slow);
    rig.run(2000);
    assert!(rig.core.is_lent(TRACE));
    end_verdict(&mut rig);
    assert_eq!((rig.verdicts(), rig.revisions[0].1.triggers.len()), (vec!["2 spans".into()], 2));
}
