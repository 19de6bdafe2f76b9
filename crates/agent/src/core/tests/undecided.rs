//! The priority of triggers for requests that may have failed.

use backtrail_model::ending::ABORTED_RULE;

use super::*;

fn abort(rig: &mut Rig, traces: std::ops::Range<u64>, operation: &str) {
    let cause = Cause { rule: ABORTED_RULE.into(), operation: operation.into(), ..Cause::default() };
    let triggers = Vec::from_iter(traces.map(|trace| Fired { cause: cause.clone(), ..fired(trace, Class::Error) }));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
}

#[test]
fn aborted_requests_past_an_operations_bound_are_kept_with_a_slow_traces_priority() {
    let mut rig = Rig::new(64 << 20);
    let fired = |rig: &Rig| [Class::Error, Class::Slow].map(|class| rig.counts(class).fired);
    abort(&mut rig, 1..1_101, "GET /events");
    assert_eq!(fired(&rig), [1_024, 76]);
    assert!((1..1_101).all(|trace| rig.is_pinned(trace)));

    abort(&mut rig, 2_000..2_001, "GET /quote");
    rig.fire(2_001, Class::Error);
    assert_eq!(fired(&rig), [1_026, 76], "neither another operation nor a failure is bounded by it");

    rig.wait(2_000);
    abort(&mut rig, 3_000..3_005, "GET /events");
    assert_eq!(fired(&rig), [1_028, 79]);
}
