//! What is lost or mistaken after a ring has filled up.

use backtrail_model::record::flag;

use super::*;

#[test]
#[should_panic(expected = "KNOWN ISSUE: without its Begin")]
fn known_issue_a_hang_fires_though_its_begin_was_lost() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ingest(Batch { dropped_records: 1, ..Batch::new(PROCESS) });
    rig.wait(5_000);
    rig.record(&[record(1, 1, flag::AUTOMATIC, Body::Span(&[]))]);
    rig.wait(HORIZON_MS / 2 + 5_000);
    assert!(rig.is_pinned(1), "KNOWN ISSUE: without its Begin, a hung entry cannot be told from a stream");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a ring's triggers")]
fn known_issue_a_flagged_span_is_not_evicted_by_the_rest_of_its_ring() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let backlog = Vec::from_iter((1..MIN_POOL_BYTES as u64 / 100).flat_map(|trace| span(trace, 0, 468)));
    rig.ingest(Batch { records: &backlog, triggers: &[fired(1, Class::Error)], ..Batch::new(PROCESS) });
    assert!(rig.pull(0, 1).0 == span(1, 0, 468), "KNOWN ISSUE: a ring's triggers are read after its records");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a ring does not say")]
fn known_issue_a_request_whose_end_was_dropped_is_no_error_when_its_process_exits() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ingest(Batch { records: &begin(1, 1, flag::AUTOMATIC), dropped_records: 2, ..Batch::new(PROCESS) });
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(rig.counts(Class::Error).fired, 0, "KNOWN ISSUE: a ring does not say which Ends it has dropped");
}
