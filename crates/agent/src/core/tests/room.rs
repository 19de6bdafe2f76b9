//! What happens when each part of the pool is full.

use backtrail_model::RefusedTriggers;
use backtrail_model::record::flag;

use super::*;

fn gave_up(rig: &mut Rig) -> Vec<u64> {
    rig.take(|_, message| {
        if let ToCoordinator::GaveUp { trace, .. } = message {
            (0..10_000).find(|&number| id(number) == *trace)
        } else {
            None
        }
    })
}

#[test]
fn a_pinned_piece_keeps_its_order_through_many_laps_and_a_restart() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.fire(1, Class::Error);
    let mut whole = Vec::new();
    for number in 0..40 {
        let span = span(1, number, if number % 10 == 3 { 5_000 } else { 300 });
        whole.extend_from_slice(&span);
        rig.record(&[span]);
        rig.fill(60_000);
    }
    assert_eq!(rig.pull(0, 1), (whole.clone(), false));
    rig = rig.restart();
    rig.fill(1 << 20);
    let (stream, evicted) = rig.pull(0, 1);
    assert_eq!((sorted_records(&stream), evicted), (sorted_records(&whole), false));
}

/// A dead process's whole ring comes as one batch.
#[test]
fn a_failed_span_is_not_evicted_by_the_rest_of_its_own_batch() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let failed = super::redaction::failed_span(b"", b"no route");
    let failed = record(1, 1, flag::AUTOMATIC | flag::ENTRY | flag::TOP | flag::FAILED, Body::Span(&failed));
    let flood = (2..MIN_POOL_BYTES as u64 / 100).map(|trace| span(trace, 0, 468));
    rig.record(&Vec::from_iter([failed].into_iter().chain(flood)));
    let (stream, is_evicted) = rig.pull(0, 1);
    assert_eq!((records(&stream).count(), is_evicted), (1, false));
}

#[test]
fn a_stream_that_waits_for_credit_goes_on_where_it_was_after_its_records_moved() {
    let mut rig = Rig::new(2 << 20);
    let spans: Vec<_> = (0..2_000).flat_map(|number| [span(1, number, 468), span(2, number, 468)]).collect();
    rig.record(&spans);
    rig.ask(0, 1, Class::Error);
    rig.fill(12 << 20);
    assert_eq!(rig.pull(0, 1), (spans.into_iter().step_by(2).flatten().collect(), false));
}

#[test]
fn a_piece_larger_than_the_pool_is_kept_whole_if_it_compresses_to_half_of_it() {
    let mut rig = Rig::new(8 << 20);
    let spans: Vec<_> = (0..19_000).map(|number| span(1, number, 468)).collect();
    rig.record(&spans);
    rig.fire(1, Class::Error);
    rig.fill(30 << 20);
    assert_eq!(rig.pull(0, 1), (spans.concat(), false));
}

#[test]
fn a_long_log_comes_back_in_order_after_a_restart() {
    let mut rig = Rig::new(32 << 20);
    let spans: Vec<_> = (0..10_000).map(|number| span(1, number, 4_000)).collect();
    rig.record(&spans);
    assert!(rig.restart().pull(0, 1) == (spans.concat(), false));
}

#[test]
fn a_trace_that_never_ends_loses_its_oldest_records_and_says_so_and_spares_the_others() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(2, 0, 468)]);
    rig.fire(2, Class::Slow);
    rig.fire(1, Class::Error);
    (0..20_000).for_each(|number| rig.record(&[span(1, number, 468)]));
    let (stream, evicted) = rig.pull(0, 1);
    assert!(evicted && stream.ends_with(&span(1, 19_999, 468)));
    assert_eq!(rig.pull(1, 2), (span(2, 0, 468), false));
}

#[test]
fn pins_past_the_byte_budget_are_refused_whole_lowest_class_first() {
    let mut rig = Rig::new(1 << 20);
    let piece = |trace| (0..200).map(|number| span(trace, number, 468)).collect::<Vec<_>>();
    for trace in 1..=30 {
        rig.fire(trace, if trace % 3 == 0 { Class::Error } else { Class::Slow });
        rig.record(&piece(trace));
    }
    rig.ask(1, 29, Class::Slow);
    rig.fill(5 << 20);
    let kept: Vec<u64> = (1..=30).filter(|&trace| rig.is_pinned(trace)).collect();
    assert_eq!(rig.counts(Class::Error).pending(), 10);
    assert_eq!(rig.refused(Class::Slow, RefusalReason::PinSpace), 30 - kept.len() as u64);
    assert!(kept.len() < 20);
    assert_eq!(gave_up(&mut rig) == [29], !kept.contains(&29));
    rig.pieces();
    for trace in kept {
        assert!(rig.pull(0, trace) == (piece(trace).concat(), false), "trace {trace}");
    }
}

#[test]
fn a_full_pin_table_refuses_equals_and_gives_up_lower_classes() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (1..=200).for_each(|trace| rig.ask(0, trace, Class::Slow));
    let held = rig.agent.status().pins;
    assert_eq!(gave_up(&mut rig), (held + 1..=200).collect::<Vec<_>>());
    (201..=400).for_each(|trace| rig.fire(trace, Class::Error));
    assert!(gave_up(&mut rig).len() as u64 >= held - 1);
    let errors = rig.counts(Class::Error);
    assert!(errors.pending() >= held - 1 && errors.refused_total() == 200 - errors.pending());
    rig.fire(401, Class::Manual);
    rig = rig.restart();
    assert_eq!((rig.agent.replaced(), rig.is_pinned(401)), (None, true));
}

#[test]
fn a_record_too_large_for_the_pool_marks_its_trace_and_spares_its_neighbours() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(1, 0, 50), span(1, 1, 20_000), span(2, 0, 50)]);
    assert_eq!([rig.pull(0, 1), rig.pull(0, 2)], [(span(1, 0, 50), true), (span(2, 0, 50), false)]);
    assert_eq!(rig.agent.status().dropped_records, 1);
    assert_eq!(rig.call_roll(1, &[3]).losses, <_>::default());
}

#[test]
fn the_sources_of_dead_processes_make_room_once_their_records_are_gone() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    for process in 10..400 {
        let sources = [source(&format!("job-{process}"))];
        let batch = Batch { sources: &sources, closed: true, ..Batch::new(Feed::Process(process)) };
        rig.agent.ingest(rig.now, &Batch { records: &span(process, 0, 50), ..batch });
        rig.fill(20_000);
        rig.wait(10);
        rig.pull(0, process);
        let defined = rig.take(|_, message| match message {
            ToCoordinator::Source { source, .. } => Some(source.service.clone()),
            _ => None,
        });
        assert_eq!(defined, [sources[0].service.clone()]);
        rig.release(0, process, Outcome::Closed);
    }
    assert_eq!(rig.agent.status().dropped_records, 0);
}

#[test]
fn pins_of_one_class_that_overflow_do_not_cost_the_pool_its_newest_records() {
    let mut rig = Rig::new(1 << 20);
    for trace in 1..=21 {
        let piece: Vec<_> = (0..200).map(|number| span(trace, number, 468)).collect();
        rig.record(&piece);
        rig.fire(trace, Class::Slow);
    }
    let piece: Vec<_> = (0..200).map(|number| span(99, number, 468)).collect();
    rig.record(&piece);
    assert!(rig.refused(Class::Slow, RefusalReason::PinSpace) > 0);
    assert!(rig.pull(0, 99) == (piece.concat(), false));
}

#[test]
fn a_carried_block_can_still_be_read_after_the_traffic_and_its_templates_have_changed_many_times() {
    let mut rig = Rig::new(1 << 20);
    let worded = |trace: u64, era: u64| {
        let phrase = |word: u64| {
            [b"\x2a\x1e".as_slice(), format!("{:030}", era * 1_000 + (trace + word) % 300).as_bytes()].concat()
        };
        record(trace, 1, 0, Body::Span(&(0..20).flat_map(phrase).collect::<Vec<_>>()))
    };
    for era in 1..=24 {
        (0..3_000).for_each(|trace| rig.record(&[worded(era << 20 | trace, era)]));
        rig.record(&[worded(era, era)]);
        rig.fire(era, Class::Error);
        if era == 12 {
            rig = rig.restart();
        }
    }
    (1..=24).for_each(|era| assert!(rig.pull(0, era) == (worded(era, era), false), "era {era}"));
}

/// Acknowledges each status, and returns the refusals that the store would read from them.
fn reported_refusals(rig: &mut Rig) -> Vec<RefusedTriggers> {
    let mut read = Vec::new();
    for _ in 0..5 {
        rig.wait(1_000);
        let status = |link, message: &_| match message {
            ToCoordinator::Status { open, .. } => Some((link, open.clone())),
            _ => None,
        };
        for (link, open) in rig.take(status) {
            let new = open.refusals_made as usize - read.len();
            read.extend(&open.refused[open.refused.len() - new..]);
            rig.receive(link, ToAgent::Counted { refusals: open.refusals_made });
        }
    }
    read
}

#[test]
fn more_refusals_than_one_status_names_are_all_reported_and_none_is_counted_again() {
    const REFUSED: u64 = 60_000;
    let mut rig = Rig::new(32 << 20);
    let cause = Cause { rule: "lane_full".into(), ..Cause::default() };
    let triggers: Vec<_> =
        (1..=REFUSED).map(|trace| Fired { cause: cause.clone(), ..fired(trace, Class::Error) }).collect();
    rig.ingest(Batch { triggers: &triggers, dropped_triggers: [0, REFUSED, 0], ..Batch::new(PROCESS) });
    assert!(reported_refusals(&mut rig).iter().map(|refused| refused.trace).eq((1..=REFUSED).map(id)));
    assert_eq!(
        (rig.counts(Class::Error).fired, rig.refused(Class::Error, RefusalReason::LaneFull)),
        (REFUSED, REFUSED)
    );
}

/// The busiest of 2,000 hosts is in a seventh of the storm's traces, and each waits for over 6 s.
#[test]
fn a_default_pool_has_room_for_all_that_waits_on_the_busiest_host_in_twice_the_storm() {
    let mut rig = Rig::new(300 << 20);
    for trace in 1..=140_000 {
        rig.ask(0, trace, Class::Slow);
        rig.pieces();
    }
    assert!(rig.is_pinned(1) && rig.is_pinned(140_000));
    assert!(!rig.call_roll(0, &[]).is_short_of_pins);
    assert!(rig.restart().is_pinned(140_000));
}

/// The busiest of 200 hosts is in over a quarter of the storm's traces, and fires for some of them.
#[test]
fn a_pool_of_160_mib_has_room_for_all_that_waits_on_the_busiest_of_200_hosts() {
    let mut rig = Rig::new(160 << 20);
    let [rule, service, operation] = ["failed", "service-123", "POST /v1/shipments/quote"].map(Text::from);
    let cause = Cause { rule, service, operation, error: "no tariff".into(), ..Cause::default() };
    let triggers =
        Vec::from_iter((1..=40_000).map(|trace| Fired { cause: cause.clone(), ..fired(trace, Class::Error) }));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    (1..=160_000).for_each(|trace| rig.agent.receive(rig.now, 1, ask(trace, trace, Class::Error)));
    assert_eq!(rig.agent.status().pins, 160_000);
    assert!(!rig.call_roll(0, &[]).is_short_of_pins);
    assert_eq!(rig.agent.pins.on_offer().count(), 40_000);
    assert_eq!(rig.restart().agent.status().pins, 160_000);
}

#[test]
fn a_pin_takes_eight_cache_lines() {
    assert!(size_of::<pin::Pin>() <= 8 * 64, "{}", size_of::<pin::Pin>());
}

#[test]
fn a_full_pin_table_outlasts_restarts_with_every_pending_trigger() {
    for are_fired in [false, true] {
        let mut rig = Rig::new(4 << 20);
        rig.agent.totals.next_trigger = 1 << 34;
        if are_fired {
            let triggers = Vec::from_iter((1..=6_000).map(|trace| fired(trace, Class::Error)));
            rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
        }
        (1..=6_000).for_each(|trace| rig.agent.receive(rig.now, 1, ask(trace, trace, Class::Error)));
        assert!(rig.call_roll(0, &[]).is_short_of_pins);
        let held = |rig: &Rig| (rig.agent.status().pins, rig.agent.open_triggers(0).pending.len() as u64);
        let before @ (pins, pending) = held(&rig);
        assert!(pins < 6_000 && (pending + 1 >= pins) == are_fired, "{before:?}");
        assert_eq!(held(&rig.restart().restart()), before);
    }
}
