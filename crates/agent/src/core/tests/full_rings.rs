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

fn drop_records(rig: &mut Rig, traces: &[u64]) {
    let traces = Vec::from_iter(traces.iter().map(|&trace| id(trace)));
    rig.ingest(Batch { dropped_records: 3, dropped_traces: Some(&traces), ..Batch::new(PROCESS) });
}

fn reasons_offered(rig: &mut Rig) -> Vec<(TraceId, OfferReason)> {
    rig.offers().into_iter().map(|(_, offer)| (offer.trace, offer.reason)).collect()
}

#[test]
fn a_named_drop_is_a_hit_for_its_own_trace_and_no_loss_for_the_others() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(3, 0, 50)]);
    drop_records(&mut rig, &[2, 3]);
    let answer = rig.call_roll(0, &[1, 2, 3]);
    assert_eq!((answer.hits, answer.losses.dropped_at_ms), (vec![1, 2], None));
    assert_eq!([rig.pull(0, 2), rig.pull(0, 3)], [(Vec::new(), true), (span(3, 0, 50), true)]);
    assert_eq!(rig.agent.status().dropped_records, 3);
}

#[test]
fn a_death_after_a_named_drop_is_a_crash_of_the_other_traces_visits() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, ENTRY), begin(2, 1, ENTRY)]);
    drop_records(&mut rig, &[2]);
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    let crashed = [begin(1, 1, ENTRY), record(1, 1, flag::CRASHED, Body::End { records: 0 })].concat();
    assert_eq!([rig.pull(0, 1), rig.pull(0, 2)], [(crashed, false), (begin(2, 1, ENTRY), true)]);
}

#[test]
fn a_dropped_trace_does_not_seem_as_old_as_the_pool() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.wait(HORIZON_MS);
    rig.record(&[span(1, 0, 50)]);
    drop_records(&mut rig, &[1]);
    rig.ask(0, 1, Class::Error);
    let piece = rig.pieces().remove(0);
    assert!(piece.evicted && piece.began_at_ms > Some(HORIZON_MS / 2), "{piece:?}");
}

#[test]
fn dropped_late_work_of_a_watched_trace_alerts_and_is_offered_as_lost() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1, 2]);
    rig.wait(HORIZON_MS);
    drop_records(&mut rig, &[1, 3]);
    assert_eq!(reasons_offered(&mut rig), [(id(1), OfferReason::LateAndLost)]);
    let answer = rig.call_roll(0, &[]);
    assert_eq!((answer.alerts.to_vec(), answer.unstored_at_ms), (vec![KEY.fingerprint(id(1))], Some(rig.now.ms)));
}

#[test]
fn dropped_late_work_of_a_stored_trace_is_offered_as_lost_even_after_its_watch() {
    for (is_running, wait_ms) in [(false, HORIZON_MS), (true, 3 * HORIZON_MS)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.record(&[begin(1, 1, 0), if is_running { span(1, 0, 50) } else { end(1, 1) }]);
        rig.store(1, Class::Error, None);
        rig.wait(wait_ms);
        assert_eq!(reasons_offered(&mut rig), []);
        drop_records(&mut rig, &[1]);
        rig.wait(HORIZON_MS / 4);
        assert_eq!(reasons_offered(&mut rig).first(), Some(&(id(1), OfferReason::LateAndLost)), "{is_running}");
    }
}

#[test]
fn a_look_finds_a_drop_though_the_trace_had_lost_records_before() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    drop_records(&mut rig, &Vec::from_iter(1..200));
    rig.wait(5_000);
    drop_records(&mut rig, &[1]);
    let ToAgent::RollCall(call) = roll_call(&[1, 2], &[]) else { unreachable!() };
    rig.receive(0, ToAgent::RollCall(Box::new(RollCall { since_ms: rig.now.ms - 1_000, ..*call })));
    let answers =
        rig.take(|_, it| if let ToCoordinator::RollAnswer(it) = it { Some(it.evicted.clone()) } else { None });
    assert_eq!(answers, [[0]]);
}

#[test]
fn a_named_drop_doubts_every_trace_after_a_restart_or_beside_damage() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    drop_records(&mut rig, &[1]);
    let (dropped_ms, mut rig) = (rig.now.ms, rig.restart());
    rig.wait(100);
    drop_records(&mut rig, &[2]);
    assert_eq!(rig.call_roll(0, &[]).losses.dropped_at_ms, Some(dropped_ms));
    for (records, corrupt) in [(&b""[..], true), (b"malformed", false)] {
        rig.wait(100);
        rig.ingest(Batch {
            records,
            corrupt,
            dropped_records: 1,
            dropped_traces: Some(&[id(1)]),
            ..Batch::new(PROCESS)
        });
        assert_eq!(rig.call_roll(0, &[]).losses.dropped_at_ms, Some(rig.now.ms));
    }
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
