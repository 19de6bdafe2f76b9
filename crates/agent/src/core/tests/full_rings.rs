//! What is lost or mistaken after a ring has filled up.

use backtrail_model::record::flag;
use backtrail_ring::Listing;

use super::*;

const ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;

/// The process lists a visit of each of these traces.
fn list(rig: &mut Rig, unanswered: &[u64], spared: &[u64], is_whole: bool, closed: bool) {
    let [unanswered, spared] = [unanswered, spared].map(|all| Vec::from_iter(all.iter().map(|&trace| (id(trace), 1))));
    let open_visits = &[&unanswered[..], &spared].concat();
    let listing = Some(&Listing { unanswered, spared, is_whole });
    rig.ingest(Batch { open_visits, listing, closed, ..Batch::new(PROCESS) });
}

#[test]
fn a_hang_fires_though_its_begin_was_lost() {
    for restarts in [false, true] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        // 1 and 2 hang, 3 and 4 are streams, 5 ends, and 6 has a Begin on its way.
        rig.ingest(Batch { records: &begin(4, 1, ENTRY), dropped_records: 5, ..Batch::new(PROCESS) });
        rig.record(&[record(1, 1, flag::AUTOMATIC, Body::Span(&[]))]);
        rig.wait(3_000);
        list(&mut rig, &[1, 2, 5, 6], &[3, 4], true, false);
        rig.record(&[begin(6, 1, ENTRY), end(6, 1)]);
        rig.wait(5_000);
        rig.record(&[end(5, 1)]);
        for _ in 0..3 {
            if restarts {
                rig = rig.restart();
                list(&mut rig, &[1, 2], &[3, 4], true, false);
            }
            rig.wait(HORIZON_MS / 2);
            assert_eq!([1, 2, 3, 4, 5, 6].map(|trace| rig.is_pinned(trace)), [true, true, false, false, false, false]);
            assert_eq!(rig.counts(Class::Slow).fired, 2);
        }
    }
}

#[test]
fn a_flagged_span_is_not_evicted_by_the_rest_of_its_ring() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let backlog = Vec::from_iter((1..MIN_POOL_BYTES as u64 / 100).flat_map(|trace| span(trace, 0, 468)));
    rig.ingest(Batch { records: &backlog, triggers: &[fired(1, Class::Error)], ..Batch::new(PROCESS) });
    assert!(rig.pull(0, 1).0 == span(1, 0, 468));
}

#[test]
fn an_expected_trigger_that_never_fires_leaves_no_pin_and_no_offer() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.expect_triggers(&[fired(1, Class::Error)]);
    rig.record(&[span(1, 0, 468)]);
    assert_eq!((rig.is_pinned(1), rig.offers().len()), (false, 0));
}

#[test]
fn a_request_whose_end_was_dropped_is_no_error_when_its_process_exits() {
    for (is_whole, restarts) in [(true, false), (true, true), (false, false)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let records =
            &[begin(1, 1, ENTRY), begin(2, 1, ENTRY), record(3, 1, flag::AUTOMATIC, Body::Span(&[]))].concat();
        rig.ingest(Batch { records, dropped_records: 2, ..Batch::new(PROCESS) });
        rig.wait(2_000);
        // This one is killed between leaving its slot and appending its End.
        rig.record(&[begin(4, 1, ENTRY)]);
        if restarts {
            rig = rig.restart();
        }
        list(&mut rig, &[2], &[], is_whole, true);
        assert_eq!([1, 2, 3, 4].map(|trace| rig.is_pinned(trace)), [!is_whole, true, !is_whole, true]);
        assert_eq!(rig.counts(Class::Error).fired, if is_whole { 2 } else { 4 });
    }
}

#[test]
fn a_request_whose_end_was_dropped_has_not_hung() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    list(&mut rig, &[3], &[], true, false);
    let records = &[begin(1, 1, ENTRY), begin(2, 1, ENTRY)].concat();
    rig.ingest(Batch { records, dropped_records: 2, ..Batch::new(PROCESS) });
    list(&mut rig, &[2], &[], true, false);
    rig.wait(2 * HORIZON_MS);
    assert_eq!([1, 2, 3].map(|trace| rig.is_pinned(trace)), [false, true, false]);
    assert_eq!([1, 2, 3].map(|trace| rig.agent.visits.is_running(id(trace))), [false, true, false]);
}

#[test]
fn a_backlog_with_more_triggers_than_the_table_holds_keeps_as_many_as_rounds_do() {
    let triggers = Vec::from_iter((1..=3_000).map(|trace| fired(trace, Class::Error)));
    let [in_rounds, as_backlog] = [false, true].map(|is_backlog| {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        if is_backlog {
            rig.agent.expect_triggers(&triggers);
        }
        rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
        let kept = (1..=3_000).filter(|&trace| rig.is_pinned(trace)).count() as u64;
        assert_eq!(kept + rig.refused(Class::Error, RefusalReason::PinSpace), 3_000);
        kept
    });
    assert!((100..3_000).contains(&in_rounds) && as_backlog + 2 >= in_rounds, "{as_backlog} against {in_rounds}");
}
