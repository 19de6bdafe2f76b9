//! Visits in flight: deaths, hangs, and Ends that come early or never.

use backtrail_model::record::flag;

use super::*;

const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;

fn causes(rig: &mut Rig) -> Vec<(TraceId, Class, String)> {
    let describe = |(_, offer): (usize, Offer)| match offer.reason {
        OfferReason::Fired { trigger, cause, .. } if offer.waited_ms == 0 => {
            assert!(cause.is_undecided || cause.rule != "outcome_lost", "a lost outcome is no error: {cause:?}");
            Some((offer.trace, trigger.class, format!("{} {} {}", cause.rule, cause.service, cause.operation)))
        }
        _ => None,
    };
    rig.offers().into_iter().filter_map(describe).collect()
}

#[test]
fn a_death_ends_its_own_open_visits_once_even_if_the_agent_restarted_first() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, flag::AUTOMATIC), begin(2, 1, 0), end(3, 1), begin(3, 1, flag::AUTOMATIC)]);
    rig.ingest(Batch { records: &begin(4, 1, flag::AUTOMATIC), ..Batch::new(Feed::Process(2)) });
    rig = rig.restart();
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(causes(&mut rig), [(id(1), Class::Error, "crash rates GET /".into())]);
    rig = rig.restart();
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(rig.counts(Class::Error).fired, 1);
    let crashed = record(2, 1, flag::CRASHED, Body::End { records: 0 });
    assert_eq!(rig.pull(0, 2).0, [begin(2, 1, 0), crashed].concat());
    assert_eq!(rig.agent.processes(), [2]);
}

#[test]
fn an_automatic_entry_fires_once_at_half_the_horizon() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, AUTOMATIC_ENTRY), begin(2, 1, flag::AUTOMATIC), begin(3, 1, flag::ENTRY)]);
    rig.record(&[end(4, 1), begin(4, 1, AUTOMATIC_ENTRY)]);
    rig.wait(HORIZON_MS / 2 - 1);
    assert_eq!(rig.offers(), []);
    rig.wait(2_001);
    assert_eq!(causes(&mut rig), [(id(1), Class::Slow, "still_open rates GET /".into())]);
    rig = rig.restart();
    rig.wait(2 * HORIZON_MS);
    assert_eq!(rig.counts(Class::Slow).fired, 1);
}

#[test]
fn a_request_that_has_begun_its_response_is_a_stream_and_has_not_hung() {
    // A span of this name and kind with the attribute `http.status_code` = 200.
    let with_status = |trace, name: &[u8; 9], kind| {
        let span =
            [b"\x2a\x09", &name[..], &[0x30, kind], b"\x4a\x17\x0a\x10http.status_code\x12\x03\x18\xc8\x01"].concat();
        record(trace, 1, 0, Body::Span(&span))
    };
    let (internal, client) = (1, 3);
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[1, 2, 3].map(|trace| begin(trace, 1, AUTOMATIC_ENTRY)));
    rig.wait(1_500);
    rig.record(&[with_status(1, b"http send", internal), with_status(2, b"http send", client)]);
    rig.record(&[with_status(3, b"ask rates", internal), begin(4, 1, AUTOMATIC_ENTRY)]);
    let head = &with_status(4, b"http send", internal)[backtrail_model::record::HEADER_LEN..];
    rig.record(&[record(4, 1, 0, Body::Span(&[head, b"\x4a\x18\x0a\x12backtrail.withheld\x12\x02\x10\x01"].concat()))]);
    rig = rig.restart();
    rig.wait(HORIZON_MS / 2 + 2_000);
    assert_eq!([1, 2, 3, 4].map(|trace| rig.is_pinned(trace)), [false, true, true, true]);
}

#[test]
fn an_open_request_goes_by_the_name_that_a_later_span_gives_it() {
    let named = |trace, name: &[u8; 9]| {
        let span = [b"\x2a\x09", &name[..], b"\x4a\x1d\x0a\x17backtrail.names_request\x12\x02\x10\x01"].concat();
        record(trace, 1, 0, Body::Span(&span))
    };
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.set_rules(Rules::parse("[[ignore]]\noperation = 'GET /poll'\ntriggers = ['still_open']").unwrap());
    rig.record(&[begin(1, 1, AUTOMATIC_ENTRY), begin(2, 1, AUTOMATIC_ENTRY)]);
    rig.record(&[named(1, b"GET /poll"), named(2, b"GET /rate"), begin(2, 1, AUTOMATIC_ENTRY)]);
    rig.wait(HORIZON_MS / 2 - 1);
    rig.wait(2_001);
    assert_eq!(causes(&mut rig), [(id(2), Class::Slow, "still_open rates GET /rate".into())]);
}

#[test]
fn a_pool_with_little_history_fires_before_it_evicts_the_request() {
    let mut rig = Rig::new(1 << 20);
    for second in 0..20 {
        if second == 10 {
            rig.record(&[begin(1, 1, AUTOMATIC_ENTRY)]);
        }
        rig.fill(400_000);
        rig.wait(1_000);
    }
    assert!((4_000..8_000).contains(&rig.agent.status().history_ms), "{:?}", rig.agent.status());
    assert_eq!(rig.counts(Class::Slow).fired, 1);
    assert_eq!(rig.pull(0, 1), (begin(1, 1, AUTOMATIC_ENTRY), false));
}

#[test]
fn a_visit_whose_end_may_have_been_dropped_is_not_called_crashed_and_does_not_hold_its_pin_for_ever() {
    for dies in [false, true] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.ingest(Batch { records: &begin(1, 1, 0), dropped_records: 3, ..Batch::new(PROCESS) });
        rig.store(1, Class::Error, None);
        assert!(rig.is_pinned(1));
        rig.ingest(Batch { closed: dies, ..Batch::new(PROCESS) });
        rig.wait(if dies { 0 } else { HORIZON_MS + 2_000 });
        assert_eq!(rig.offers().last().unwrap().1.reason, OfferReason::Late, "the stored `running` gap must go");
        assert_eq!(rig.store(1, Class::Error, None), begin(1, 1, 0));
        assert!(!rig.is_pinned(1));
    }
}

#[test]
fn a_begin_that_was_carried_past_its_end_does_not_fire_after_a_restart() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ask(0, 2, Class::Error);
    rig.record(&[begin(1, 1, AUTOMATIC_ENTRY), span(2, 0, 1_800)]);
    rig.fill(8_000);
    rig.record(&[end(1, 1)]);
    rig.fill(1 << 20);
    rig = rig.restart();
    rig.wait(HORIZON_MS / 2 + 2_000);
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(rig.agent.status().ledger, [Counts::default(); 3]);
    rig.ask(1, 1, Class::Error);
    let piece = rig.pieces().into_iter().find(|piece| piece.ticket == Ticket(1)).unwrap();
    assert_eq!(piece.records, begin(1, 1, AUTOMATIC_ENTRY));
    let losses = rig.call_roll(1, &[]).losses;
    assert!(piece.left == 0 && (piece.evicted || losses.dropped_at_ms.max(losses.forgot_at_ms) >= piece.began_at_ms));
}

#[test]
fn an_ignored_failure_that_an_sdk_fired_for_is_dropped_uncounted_and_still_meets_the_rules() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let rules = "[[ignore]]\noperation = 'GET /health'\ntriggers = ['failed']\n\
                 [[rule]]\nname = 'audit'\nservice = 'rates'";
    rig.agent.set_rules(Rules::parse(rules).unwrap());
    let causes = [("failed", "GET /health"), ("failed", "GET /quote"), ("application", "GET /health")];
    for (trace, (rule, operation)) in (1..).zip(causes) {
        let cause = Cause { rule: rule.into(), operation: operation.into(), ..Cause::default() };
        rig.ingest(Batch { triggers: &[Fired { cause, ..fired(trace, Class::Error) }], ..Batch::new(PROCESS) });
    }
    assert_eq!([1, 2, 3].map(|trace| rig.is_pinned(trace)), [false, true, true]);
    let flags = AUTOMATIC_ENTRY | flag::TOP | flag::FAILED | flag::FIRED;
    rig.record(&[record(4, 1, flags, Body::Span(b"\x2a\x0bGET /health")), record(5, 1, flags, Body::Span(b""))]);
    assert_eq!([4, 5].map(|trace| rig.is_pinned(trace)), [true, false]);
    assert_eq!([Class::Error, Class::Slow].map(|class| rig.counts(class).fired), [2, 1]);
}

#[test]
fn a_begin_that_an_exporter_sends_again_after_its_end_is_not_an_open_visit() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let records = [begin(1, 1, AUTOMATIC_ENTRY), end(1, 1), begin(1, 1, AUTOMATIC_ENTRY), begin(2, 1, AUTOMATIC_ENTRY)];
    rig.ingest(Batch { records: &records.concat(), ..Batch::new(Feed::Exporter { delay_ms: 1 }) });
    rig.store(1, Class::Error, None);
    rig.wait(HORIZON_MS / 2 + 2_000);
    assert!(!rig.is_pinned(1));
    assert_eq!((rig.counts(Class::Slow).fired, rig.is_pinned(2)), (1, true));
}

#[test]
fn a_begin_whose_end_found_no_room_neither_fires_nor_runs_for_ever() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let crowd = 2..2_000;
    rig.record(&crowd.clone().map(|trace| begin(trace, 1, 0)).collect::<Vec<_>>());
    rig.record(&[end(1, 1)]);
    rig.record(&crowd.map(|trace| end(trace, 1)).take(10).collect::<Vec<_>>());
    rig.record(&[begin(1, 1, flag::AUTOMATIC | flag::ENTRY)]);
    assert!(rig.agent.visits.is_running(id(1)));
    rig.wait(HORIZON_MS + 5_000);
    assert!(rig.offers().is_empty() && !rig.agent.visits.is_running(id(1)));
}

#[test]
fn a_death_after_dropped_records_does_not_fire_as_a_crash() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ingest(Batch { records: &begin(1, 1, flag::AUTOMATIC), dropped_records: 3, ..Batch::new(PROCESS) });
    rig.ingest(Batch { records: &begin(2, 1, flag::AUTOMATIC), closed: true, ..Batch::new(PROCESS) });
    let mut causes = causes(&mut rig);
    causes.sort();
    let expected = [(1, "outcome_lost rates GET /"), (2, "crash rates GET /")];
    assert_eq!(causes, expected.map(|(trace, cause)| (id(trace), Class::Error, cause.into())));
}

#[test]
fn the_end_of_a_stored_visit_is_offered_however_long_after_it_was_given_up() {
    for (feed, dropped_records) in [(PROCESS, 3), (Feed::Exporter { delay_ms: 1 }, 0)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.ingest(Batch { records: &begin(1, 1, 0), dropped_records, ..Batch::new(feed) });
        rig.store(1, Class::Error, None);
        rig.wait(6 * HORIZON_MS);
        rig.store(1, Class::Error, None);
        rig.wait(3 * HORIZON_MS);
        assert!(!rig.is_pinned(1));
        rig.offers();
        rig.ingest(Batch { records: &end(1, 1), ..Batch::new(feed) });
        rig.wait(5_000);
        assert_eq!(rig.offers().first().map(|(_, offer)| &offer.reason), Some(&OfferReason::Late));
    }
}

#[test]
fn a_restart_remembers_a_stored_visit_that_was_given_up() {
    for (feed, dropped_records) in [(PROCESS, 3), (Feed::Exporter { delay_ms: 1 }, 0)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.ingest(Batch { records: &begin(1, 1, 0), dropped_records, ..Batch::new(feed) });
        rig.store(1, Class::Error, None);
        rig.wait(6 * HORIZON_MS);
        rig.store(1, Class::Error, None);
        rig.fill(4 << 20);
        rig = rig.restart();
        rig.wait(20 * HORIZON_MS);
        assert!(!rig.is_pinned(1) && !rig.agent.visits.is_running(id(1)));
        rig.offers();
        rig.ingest(Batch { records: &end(1, 1), ..Batch::new(feed) });
        rig.wait(5_000);
        assert_eq!(rig.offers().first().map(|(_, offer)| &offer.reason), Some(&OfferReason::Late));
        assert!(rig.restart().agent.visits.long.all.is_empty());
    }
}

#[test]
fn a_pinned_visit_that_is_older_than_the_forgotten_evictions_still_runs_after_a_restart() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, flag::AUTOMATIC)]);
    rig.store(1, Class::Slow, None);
    rig.wait(2_000);
    rig.fill(4 << 20);
    assert!(rig.agent.pool.evicted.forgotten_ms(&rig.agent.pool.memory).is_some());
    rig = rig.restart();
    rig.offers();
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(causes(&mut rig), [(id(1), Class::Error, "crash rates GET /".into())]);
}

/// A pool in which trace 1's Begin has been carried with a pinned neighbour, and its End has been evicted.
fn with_a_lone_begin(is_stored_first: bool) -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ask(0, 2, Class::Error);
    rig.record(&[begin(1, 1, AUTOMATIC_ENTRY), span(2, 0, 1_800)]);
    rig.fill(8_000);
    rig.record(&[end(1, 1)]);
    if is_stored_first {
        rig.store(1, Class::Slow, None);
    }
    while !rig.agent.pool.evicted.contains(&rig.agent.pool.memory, rig.agent.settings.key.hash(id(1))) {
        rig.fill(4_000);
    }
    rig
}

#[test]
fn a_lone_begin_that_is_pinned_again_after_it_was_stored_does_not_run_after_a_restart() {
    let mut rig = with_a_lone_begin(true);
    rig.ask(1, 1, Class::Error);
    rig.wait(2_000);
    rig.fill(4 << 20);
    rig = rig.restart();
    rig.wait(HORIZON_MS + 5_000);
    assert!(!rig.agent.visits.is_running(id(1)));
}

#[test]
fn a_pin_remembers_its_eviction_over_a_restart_and_its_lone_begin_does_not_run() {
    let mut rig = with_a_lone_begin(false);
    rig.fire(1, Class::Slow);
    rig.wait(2_000);
    rig.fill(4 << 20);
    rig = rig.restart();
    rig.ask(1, 1, Class::Slow);
    let piece = rig.pieces().into_iter().find(|piece| piece.ticket == Ticket(1)).unwrap();
    assert_eq!((piece.records, piece.evicted), (begin(1, 1, AUTOMATIC_ENTRY), true));
    rig.wait(HORIZON_MS + 5_000);
    assert!(!rig.agent.visits.is_running(id(1)));
}

#[test]
fn visits_and_operations_that_find_their_table_full_are_counted() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&(1..=1_030).map(|trace| begin(trace, 1, flag::AUTOMATIC)).collect::<Vec<_>>());
    assert_eq!(rig.agent.untracked_visits(), 6);
    let timed = [&[0x39][..], &1_u64.to_le_bytes(), &[0x41], &2_u64.to_le_bytes()].concat();
    for service in 0..2_050 {
        let records = &record(1, 1, AUTOMATIC_ENTRY | flag::TOP, Body::Span(&timed));
        rig.now.ms += 1;
        let sources = &[source(&service.to_string())];
        rig.agent.ingest(rig.now, &Batch { sources, records, ..Batch::new(Feed::Exporter { delay_ms: 1 }) });
    }
    assert_eq!(rig.agent.unjudged_requests(), 2);
}

#[test]
fn a_death_fires_for_every_open_visit() {
    for restarts in [false, true] {
        let mut rig = Rig::new(4 * MIN_POOL_BYTES);
        let crowd: Vec<u8> = (1_000..2_024).flat_map(|trace| begin(trace, 1, flag::AUTOMATIC)).collect();
        let other = Feed::Process(77);
        rig.ingest(Batch { records: &crowd, ..Batch::new(other) });
        rig.record(&[begin(1, 1, flag::AUTOMATIC), begin(2, 1, flag::AUTOMATIC), begin(3, 1, 0), end(2, 1)]);
        rig.record(&[end(4, 1), begin(4, 1, flag::AUTOMATIC)]);
        rig.ingest(Batch { records: &[begin(5, 1, flag::AUTOMATIC), end(1_000, 1)].concat(), ..Batch::new(other) });
        // The table has room for this one, but has just turned an End away.
        rig.record(&[begin(6, 1, flag::AUTOMATIC)]);
        if restarts {
            rig = rig.restart();
        }
        rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
        let mut causes = causes(&mut rig);
        causes.sort();
        assert_eq!(causes, [1, 6].map(|trace| (id(trace), Class::Error, "crash rates GET /".into())));
        rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
        rig.ingest(Batch { closed: true, ..Batch::new(other) });
        assert_eq!(rig.counts(Class::Error).fired, 2 + 1_024);
    }
}

#[test]
fn every_request_that_hangs_fires() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&(1..=1_030).map(|trace| begin(trace, 1, AUTOMATIC_ENTRY)).collect::<Vec<_>>());
    rig.wait(HORIZON_MS);
    assert_eq!(rig.counts(Class::Slow).fired, 1_030);
}

#[test]
fn past_the_table_only_requests_that_hang_fire_and_each_once() {
    let mut rig = Rig::new(8 * MIN_POOL_BYTES);
    rig.record(&(1..=1_030).map(|trace| begin(trace, 1, AUTOMATIC_ENTRY)).collect::<Vec<_>>());
    for trace in (2_000..2_040).step_by(4) {
        rig.wait(3_000);
        let begun = [(0, AUTOMATIC_ENTRY), (1, AUTOMATIC_ENTRY), (2, flag::AUTOMATIC), (3, flag::ENTRY)];
        rig.record(&begun.map(|(place, flags)| begin(trace + place, 1, flags)));
        rig.wait(1_000);
        rig.record(&[end(trace, 1)]);
    }
    assert_eq!(rig.agent.untracked_visits(), 46);
    assert!(!rig.is_pinned(2_013), "it began 28 s ago");
    rig.wait(HORIZON_MS);
    assert_eq!(rig.counts(Class::Slow).fired, 1_040);
}

/// These records are in a pool when it is found to be a copy.
fn in_an_older_copy(records: &[Vec<u8>]) -> Rig {
    let mut rig = Rig::new(8 * MIN_POOL_BYTES);
    rig.record(records);
    rig.wait(1);
    rig.agent.renew(Renewal::Copy, Epoch(5), rig.now);
    rig.restart()
}

#[test]
fn a_visit_that_is_open_in_an_older_copy_fires_and_ends_with_its_process() {
    let mut rig = in_an_older_copy(&[begin(1, 1, flag::AUTOMATIC), begin(2, 1, 0)]);
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(causes(&mut rig), [(id(1), Class::Error, "outcome_lost rates GET /".into())]);
    let (stream, _) = rig.pull(0, 1);
    assert!(records(&stream).flatten().any(|(record, _)| matches!(record.body, Body::End { .. })));
}

#[test]
fn a_visit_of_an_older_copy_that_does_not_end_fires_once() {
    let mut rig = in_an_older_copy(
        &[(1, AUTOMATIC_ENTRY), (2, flag::AUTOMATIC), (3, AUTOMATIC_ENTRY)]
            .map(|(trace, flags)| begin(trace, 1, flags)),
    );
    rig.record(&[end(3, 1)]);
    rig.wait(HORIZON_MS * 3 / 4);
    let mut causes = causes(&mut rig);
    causes.sort();
    assert_eq!(causes, [1, 2].map(|trace| (id(trace), Class::Error, "outcome_lost rates GET /".into())));
    rig = rig.restart();
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!([Class::Slow, Class::Error].map(|class| rig.counts(class).fired), [0, 2]);
}

#[test]
fn an_older_copy_fires_for_visits_past_the_table_too() {
    let begins = Vec::from_iter((1..=1_030).map(|trace| begin(trace, 1, AUTOMATIC_ENTRY)));
    let (mut hung, mut dead) = (in_an_older_copy(&begins), in_an_older_copy(&begins));
    hung.wait(HORIZON_MS);
    dead.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    let priorities = |rig: Rig| [Class::Error, Class::Slow].map(|class| rig.counts(class).fired);
    // A death fires them all at once, which passes the bound on undecided triggers.
    assert_eq!([hung, dead].map(priorities), [[1_030, 0], [1_024, 6]]);
}

#[test]
fn a_doubted_visit_that_was_given_up_does_not_fire_again_after_a_restart() {
    let mut rig = in_an_older_copy(&[begin(1, 1, AUTOMATIC_ENTRY)]);
    rig.wait(2 * HORIZON_MS);
    rig.agent.receive(rig.now, 0, ToAgent::Release { trace: id(1), ticket: None, outcome: Outcome::Closed });
    rig.wait(1);
    assert!(!rig.is_pinned(1));
    rig = rig.restart();
    rig.wait(HORIZON_MS);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn a_visit_of_an_older_copy_fires_though_its_hangs_are_ignored() {
    let mut rig = in_an_older_copy(&[begin(1, 1, AUTOMATIC_ENTRY)]);
    rig.agent.set_rules(Rules::parse("[[ignore]]\noperation = '*'\ntriggers = ['still_open']").unwrap());
    rig.wait(HORIZON_MS * 3 / 4);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn a_visit_of_an_older_copy_ends_with_its_process_though_its_agent_was_away_for_a_horizon() {
    let rig = in_an_older_copy(&[begin(1, 1, AUTOMATIC_ENTRY)]);
    let mut rig = Rig::open(rig.agent.into_memory(), Now { ms: rig.now.ms + 2 * HORIZON_MS, ..rig.now });
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert!(records(&rig.pull(0, 1).0).flatten().any(|(record, _)| matches!(record.body, Body::End { .. })));
}

#[test]
fn a_job_that_has_outgrown_its_pin_still_runs_after_restarts_and_fires_when_it_dies() {
    for ends in [false, true] {
        let mut rig = Rig::new(1 << 20);
        rig.record(&[begin(1, 1, flag::AUTOMATIC)]);
        rig.fire(1, Class::Slow);
        (0..100).for_each(|burst| rig.record(&Vec::from_iter((0..200).map(|it| span(1, 200 * burst + it, 468)))));
        rig.store(1, Class::Slow, None);
        rig.wait(2_000);
        rig = rig.restart().restart();
        rig.wait(2 * HORIZON_MS);
        assert!(rig.agent.visits.is_running(id(1)));
        if ends {
            rig.record(&[end(1, 1)]);
            rig = rig.restart();
        }
        rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
        assert_eq!(rig.counts(Class::Error).fired, u64::from(!ends));
    }
}

fn automatic_span(trace: u64) -> Vec<u8> {
    record(trace, 1, flag::AUTOMATIC, Body::Span(b""))
}

/// The trace and the rule of each trigger that the process's death fires.
fn fired_by_death(rig: &mut Rig) -> Vec<(TraceId, Text)> {
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    let fired = rig.offers().into_iter().map(|(_, offer)| match offer.reason {
        OfferReason::Fired { cause, .. } if cause.service == "rates" => (offer.trace, cause.rule),
        _ => panic!("{offer:?}"),
    });
    fired.collect()
}

#[test]
fn a_death_fires_for_a_visit_that_has_recorded_since_its_begin_was_lost() {
    for (wait_ms, restarts) in [(0, false), (5_000, true), (3 * HORIZON_MS, false)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.wait(2_000);
        rig.record(&[automatic_span(1), automatic_span(2), span(3, 0, 10)]);
        // These have their records out of order.
        rig.record(&[begin(4, 1, flag::AUTOMATIC), end(4, 1), automatic_span(4)]);
        rig.record(&[automatic_span(5), end(5, 1), begin(5, 1, flag::AUTOMATIC)]);
        rig.wait(wait_ms);
        rig.record(&[end(2, 1)]);
        if restarts {
            rig = rig.restart();
            rig.record(&[automatic_span(4)]);
        }
        assert_eq!(fired_by_death(&mut rig), [(id(1), "crash".into())], "{wait_ms}");
    }
}

#[test]
fn a_visit_with_no_begin_is_no_crash_if_its_end_may_have_been_lost_too() {
    for (wait_ms, dropped_records) in [(0, 0), (2_000, 1)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.wait(wait_ms);
        rig.ingest(Batch { records: &automatic_span(1), dropped_records, ..Batch::new(PROCESS) });
        rig.wait(5_000);
        assert_eq!(fired_by_death(&mut rig), [(id(1), "outcome_lost".into())]);
    }
}

#[test]
fn a_span_that_was_overtaken_by_an_end_that_the_pool_has_forgotten_is_no_crash() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.wait(2_000);
    rig.record(&[begin(1, 1, flag::AUTOMATIC), end(1, 1)]);
    rig.fill(4 << 20);
    // Only the pool can then tell of the End.
    rig = rig.restart();
    rig.record(&[automatic_span(1)]);
    assert_eq!(fired_by_death(&mut rig), []);
}

#[test]
fn a_death_fires_once_for_each_visit_that_its_process_lists_whatever_the_pool_knows() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ingest(Batch { records: &begin(2, 1, flag::AUTOMATIC), dropped_records: 1, ..Batch::new(PROCESS) });
    rig.record(&[begin(3, 1, flag::AUTOMATIC)]);
    let death = Batch { closed: true, open_visits: &[1, 2, 3].map(|trace| (id(trace), 1)), ..Batch::new(PROCESS) };
    rig.ingest(death);
    let expected = [(1, "crash rates "), (2, "crash rates GET /"), (3, "crash rates GET /")];
    let mut fired = causes(&mut rig);
    fired.sort();
    assert_eq!(fired, expected.map(|(trace, cause)| (id(trace), Class::Error, cause.into())));
    rig = rig.restart();
    rig.ingest(death);
    assert_eq!(rig.counts(Class::Error).fired, 3);
}

#[test]
fn a_death_counts_no_visit_that_has_ended_in_another_ring_or_was_begun_twice_or_lost_its_end() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[1, 2, 2, 3].map(|trace| begin(trace, 1, flag::AUTOMATIC)));
    rig.ingest(Batch { records: &end(1, 1), ..Batch::new(Feed::Process(2)) });
    rig.ingest(Batch { records: &end(2, 1), dropped_records: 1, ..Batch::new(PROCESS) });
    rig.wait(2 * HORIZON_MS);
    assert_eq!((fired_by_death(&mut rig), rig.counts(Class::Error).fired), (vec![], 0));
}

/// These visits are open while the pool evicts their Begins, and the first then ends. Returns the errors that a death fires after a restart,
/// and how many of those it refuses.
fn crashes_of_evicted_visits(count: u64) -> (u64, u64) {
    let mut rig = Rig::new(8 * MIN_POOL_BYTES);
    rig.record(&Vec::from_iter((1..=count).map(|trace| begin(trace, 1, flag::AUTOMATIC))));
    rig.wait(HORIZON_MS);
    rig.fill(4 << 20);
    rig.record(&[end(1, 1)]);
    rig = rig.restart();
    rig.wait(2 * HORIZON_MS);
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    rig = rig.restart();
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    (rig.counts(Class::Error).fired, rig.counts(Class::Error).refused_total())
}

#[test]
fn a_restart_remembers_an_unflagged_visit_whose_begin_was_evicted() {
    assert_eq!(crashes_of_evicted_visits(10), (9, 0));
}

#[test]
fn a_restart_remembers_as_many_visits_whose_begins_were_evicted_as_the_table_holds() {
    // This pool has room for the pins of only over half of them.
    let (fired, refused) = crashes_of_evicted_visits(1_024);
    assert!(fired == 1_023 && refused < 512, "{refused} of {fired} were refused");
}

#[test]
fn long_visits_give_way_to_pins_in_the_journal_and_return_after_them() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&Vec::from_iter((1..=250).map(|trace| begin(trace, 1, flag::AUTOMATIC))));
    rig.wait(HORIZON_MS);
    rig.fill(1 << 20);
    let cause = Cause { operation: "x".repeat(120).into(), ..Cause::default() };
    let triggers =
        Vec::from_iter((1_000..1_030).map(|trace| Fired { cause: cause.clone(), ..fired(trace, Class::Error) }));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    assert!(rig.agent.visits.long.all.len() < 250 && rig.counts(Class::Error).pending() == 30);
    (1_000..1_030).for_each(|trace| drop(rig.store(trace, Class::Error, None)));
    rig.wait(2_000);
    rig = rig.restart();
    rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) });
    assert_eq!(rig.counts(Class::Error).fired, 30 + 250);
}

#[test]
fn a_death_fires_for_any_number_of_visits_whose_begins_were_evicted() {
    // Those that the table had no room for count as refused.
    assert_eq!(crashes_of_evicted_visits(1_100), (1_099, crashes_of_evicted_visits(1_024).1 + 76));
}

fn quote(trace: u64, duration_ns: u64) -> Vec<u8> {
    let span = [&b"\x2a\x05quote\x39"[..], &1_u64.to_le_bytes(), &[0x41], &(1 + duration_ns).to_le_bytes()].concat();
    record(trace, 1, AUTOMATIC_ENTRY | flag::TOP, Body::Span(&span))
}

/// The triggers that fire when the next reports, if any come, are answered with a threshold of 1,000 ns.
fn answer_reports(rig: &mut Rig) -> Vec<(TraceId, Class, String)> {
    rig.wait(1_500);
    let threshold = backtrail_model::Threshold {
        service: "rates".into(),
        operation: KEY.operation("quote"),
        slow_ns: 1_000,
        is_own: true,
    };
    for link in rig.take(|link, message| matches!(message, ToCoordinator::Sketches(_)).then_some(link)) {
        rig.receive(link, ToAgent::Thresholds(vec![threshold.clone()]));
    }
    causes(rig)
}

fn lose_links_for_twenty_seconds(rig: &mut Rig, meanwhile: &[Vec<u8>]) {
    (0..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    rig.record(meanwhile);
    rig.wait(20_000);
    rig.sent.clear();
    (0..LINKS).for_each(|link| rig.agent.link_up(rig.now, link));
}

#[test]
fn a_slow_request_that_ends_before_its_host_has_the_fleets_threshold_fires_when_that_comes() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    // The fleet has no threshold for the first.
    rig.record(&[quote(1, 9_000)]);
    rig.wait(1_500);
    rig.receive(0, ToAgent::Thresholds(Vec::new()));
    rig.wait(20_000);
    assert_eq!(rig.agent.unjudged_requests(), 1);
    rig.record(&[quote(4, 900)]);
    rig.wait(2_000);
    lose_links_for_twenty_seconds(&mut rig, &[quote(2, 9_000), quote(3, 900)]);
    assert_eq!(answer_reports(&mut rig), [(id(2), Class::Slow, "slow rates quote".into())]);
    assert_eq!(rig.counts(Class::Slow).fired, 1);
}

#[test]
fn a_threshold_is_asked_for_again_if_its_report_was_lost_with_a_link() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[quote(1, 9_000)]);
    rig.wait(1_500);
    lose_links_for_twenty_seconds(&mut rig, &[]);
    assert_eq!(answer_reports(&mut rig).len(), 1);
}

#[test]
fn a_slow_request_that_waits_for_its_threshold_outlasts_its_agent() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[quote(1, 9_000)]);
    rig = rig.restart();
    rig.record(&[quote(2, 9_000)]);
    let fired = answer_reports(&mut rig);
    assert!(fired.iter().any(|(trace, ..)| *trace == id(2)));
    assert_eq!(fired.len(), 2);
    rig.record(&[quote(3, 9_000)]);
    rig = rig.restart();
    answer_reports(&mut rig);
    assert_eq!(rig.counts(Class::Slow).fired, 3);
}

#[test]
fn a_slow_request_waits_for_its_threshold_through_a_change_of_rules_and_a_coordinators_silence() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[quote(1, 9_000)]);
    rig.agent.set_rules(Rules::parse("redact = ['user.name']").unwrap());
    rig.wait(30_000);
    rig.sent.clear();
    assert_eq!(answer_reports(&mut rig), [(id(1), Class::Slow, "slow rates quote".into())]);
}

#[test]
fn a_restart_does_not_fire_again_for_a_slow_request_that_came_while_another_waited() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[quote(1, 900)]);
    answer_reports(&mut rig);
    let mut other = quote(2, 9_000);
    other[backtrail_model::record::HEADER_LEN + 2] = b'Q';
    rig.record(&[other, quote(3, 9_000)]);
    rig = rig.restart();
    rig.record(&[quote(4, 900)]);
    answer_reports(&mut rig);
    assert_eq!(rig.counts(Class::Slow).fired, 1);
}

#[test]
fn a_slowdown_that_flags_every_request_leaves_room_for_errors_and_counts_what_it_refuses() {
    const REQUESTS: u64 = 20_000;
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[quote(1, 900)]);
    answer_reports(&mut rig);
    for first in (2..2 + REQUESTS).step_by(1000) {
        rig.record(&Vec::from_iter((first..first + 1000).map(|trace| quote(trace, 9_000))));
        rig.wait(100);
        rig.sent.clear();
        let failed = first + REQUESTS;
        rig.record(&[record(failed, 1, AUTOMATIC_ENTRY | flag::TOP | flag::FAILED, Body::Span(b""))]);
        rig.wait(100);
        assert!(causes(&mut rig).iter().any(|(trace, class, _)| (*trace, *class) == (id(failed), Class::Error)));
    }
    let (slow, errors) = (rig.counts(Class::Slow), rig.counts(Class::Error));
    let pinned = (2..2 + REQUESTS).filter(|&trace| rig.agent.is_pinned(id(trace))).count() as u64;
    assert!(pinned < REQUESTS, "the pool was never short of room");
    assert_eq!((slow.fired, slow.refused_total()), (REQUESTS, REQUESTS - pinned));
    assert_eq!((errors.fired, errors.refused_total()), (REQUESTS / 1000, 0));
}

#[test]
fn only_a_pool_that_is_a_copy_tells_when_its_records_end() {
    for (why, expected) in [(Renewal::Copy, Some(1_000)), (Renewal::Snapshot, None)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.record(&[begin(1, 1, 0)]);
        rig.wait(5_000);
        rig.agent.renew(why, Epoch(5), rig.now);
        rig = rig.restart();
        let told =
            rig.take(|_, sent| if let ToCoordinator::Hello(it) = sent { Some(it.copy_ends_at_ms) } else { None });
        assert_eq!(told, [expected; LINKS]);
    }
}
