//! Delay before refusal, and how fast a large piece may flow.

use backtrail_coordinator::Settings;
use backtrail_model::{Cause, Class, Epoch, HostId, Rank, RefusalReason, Trigger, TriggerId};
use backtrail_wire::link::{Offer, OfferReason, Outcome, ToCoordinator};

use crate::rig::{Rig, TRACE, Via};

/// Host 7 offers many other traces, and never answers for them.
pub fn crowd(rig: &mut Rig, class: Class) {
    flood(rig, class, 399);
}

pub fn flood(rig: &mut Rig, class: Class, traces: u64) {
    flood_of(rig, class, 0, 1..=traces);
}

pub fn flood_of(rig: &mut Rig, class: Class, kind: u32, traces: std::ops::RangeInclusive<u64>) {
    for sequence in traces {
        let id = TriggerId { host: HostId::of("host-7"), epoch: Epoch(1), sequence };
        let reason =
            OfferReason::Fired { repeats: 0, trigger: Trigger::new(id, class, kind, 1), cause: Cause::default() };
        let offer = Offer {
            trace: u128::from(sequence).into(),
            reason,
            waited_ms: 0,
            is_pinned: false,
            made_at_ms: 0,
            crumbs: Default::default(),
        };
        rig.send(7, ToCoordinator::Offer(Box::new(offer)));
    }
    rig.run(5);
}

pub fn finished_request(settings: Settings) -> Rig {
    let mut rig = Rig::new(8);
    rig.pair(Via::Direct);
    rig.replace_coordinator_with(settings);
    rig
}

#[test]
fn a_trace_that_must_wait_is_held_on_every_host_and_stored_whole_later() {
    let mut rig = finished_request(Settings { memory: 1 << 20, ..Settings::default() });
    crowd(&mut rig, Class::Error);
    assert_eq!(rig.collect(0, 500), [""; 0]);
    assert_eq!(rig.core.progress(TRACE).unwrap().state, "queued");
    assert!(rig.hosts.iter().all(|host| host.holds_heard == 1 && host.released.is_empty()));
    rig.run(4000);
    assert!(rig.hosts[3].holds_heard >= 2, "the hold is renewed");
    (1..400u128).for_each(|trace| rig.send(7, ToCoordinator::GaveUp { trace: trace.into(), rank: Rank::Error }));
    rig.run(200);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}

#[test]
fn a_gap_for_a_first_export_is_lifted_after_an_overload_of_a_minute() {
    let last_after = |seconds: u64| {
        let mut rig = Rig::on_defaults(8);
        rig.pair(Via::Direct);
        rig.replace_coordinator_with(Settings { memory: 1 << 20, ..Settings::default() });
        rig.hosts[0].is_short_of_pins = true;
        assert_eq!(rig.collect(0, 500), ["2 spans, ? unverified"]);
        rig.hosts[0].is_short_of_pins = false;
        // The crowd's first traces wait for the store, and the others for them.
        rig.is_store_down = true;
        crowd(&mut rig, Class::Error);
        rig.run(seconds * 1000);
        (1..400u128).for_each(|trace| rig.send(7, ToCoordinator::GaveUp { trace: trace.into(), rank: Rank::Error }));
        rig.run(100);
        rig.is_store_down = false;
        rig.run(30_000);
        rig.verdicts().pop().unwrap()
    };
    assert_eq!(last_after(20), "2 spans");
    assert_eq!(last_after(60), "2 spans");
}

#[test]
fn seals_stay_within_the_memory_while_the_store_commits_nothing() {
    let (mut rig, memory) = (Rig::without_wait(8), 64 << 10);
    rig.replace_coordinator_with(Settings { memory, parts: 1, ..Settings::default() });
    rig.held_seals = Some(Vec::new());
    for trace in 1..=1_000u128 {
        rig.begin_trace(trace.into());
        rig.visit(3, 0, "");
        rig.collect(3, 50);
        assert!(rig.core.stats().held_bytes <= memory + memory / 16, "{:?}", rig.core.stats());
    }
    assert!(rig.held_seals.iter().flatten().count() > 0 && rig.core.stats().backlog > 0, "{:?}", rig.core.stats());
}

#[test]
fn a_full_queue_refuses_a_slow_trace_for_good_and_makes_room_for_an_error() {
    let mut rig = finished_request(Settings { max_traces: 8, ..Settings::default() });
    crowd(&mut rig, Class::Slow);
    crowd(&mut rig, Class::Slow);
    rig.fire(0, Class::Slow);
    rig.run(50);
    (1..400u128).for_each(|trace| rig.send(7, ToCoordinator::GaveUp { trace: trace.into(), rank: Rank::Error }));
    rig.run(10_000);
    rig.fire(1, Class::Slow);
    rig.run(200);
    let refused = [Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload }];
    assert!(rig.revisions.is_empty() && rig.hosts[..2].iter().all(|host| host.released == refused));
    assert_eq!(rig.collect(0, 200), ["2 spans"]);
}

#[test]
fn a_large_piece_gets_half_of_its_parts_limit_ahead_of_it() {
    let mut rig = Rig::new(8);
    rig.pair(Via::Direct);
    rig.hosts[1].left = 1 << 30;
    rig.collect(0, 50);
    assert!((128 << 20..129 << 20).contains(&rig.hosts[1].allowed), "{}", rig.hosts[1].allowed);
    assert_eq!(rig.core.progress(TRACE).unwrap().pulling_from, ["host-1"]);
}

#[test]
fn a_large_piece_keeps_no_slow_trace_of_its_part_waiting() {
    for parts in [4, 8, 16] {
        let mut rig = finished_request(Settings { parts, ..Settings::default() });
        rig.hosts[1].left = 1 << 30;
        rig.collect(0, 50);
        crowd(&mut rig, Class::Slow);
        assert_eq!(rig.core.stats().backlog, 0, "with {parts} parts");
    }
}

#[test]
fn an_error_starts_though_slow_traces_have_taken_the_whole_limit() {
    let mut rig = finished_request(Settings { memory: 8 << 20, ..Settings::default() });
    crowd(&mut rig, Class::Slow);
    assert!(rig.core.stats().backlog > 0);
    assert_eq!(rig.collect(0, 200), ["2 spans"]);
}

#[test]
fn one_turn_reads_a_bounded_share_of_a_flood_of_offers_and_an_error_overtakes_the_rest() {
    for traces in [60_000, 150_000] {
        let mut rig = finished_request(Settings::default());
        flood(&mut rig, Class::Slow, traces);
        assert_eq!(rig.core.stats().offers, 24_000, "of {traces}");
        rig.fire(0, Class::Error);
        rig.run(5);
        assert_eq!(rig.core.stats().offers, 48_000, "of {traces}");
        assert!(rig.core.progress(TRACE).is_some());
        rig.run(200);
        assert_eq!((rig.verdicts(), rig.core.stats().offers), (vec!["2 spans".to_string()], traces + 1));
    }
}

pub fn withdraw_crowd(rig: &mut Rig) {
    (1..400u128).for_each(|trace| rig.send(7, ToCoordinator::Withdrawn { trace: trace.into() }));
}

#[test]
fn a_coordinator_wants_few_traces_while_its_queue_stands_and_all_soon_after() {
    let mut rig = finished_request(Settings { memory: 1 << 20, ..Settings::default() });
    let with_room = |rig: &Rig| rig.hosts.iter().filter(|host| host.shares.has_room()).count();
    crowd(&mut rig, Class::Slow);
    rig.run(200);
    assert!(rig.core.stats().backlog > 0);
    assert_eq!(with_room(&rig), 8, "a short wait shows nothing");
    rig.run(800);
    assert_eq!(with_room(&rig), 0);
    assert!(rig.hosts.iter().all(|host| host.shares.highest_shed().is_none()), "a burst is no flood");
    withdraw_crowd(&mut rig);
    rig.run(8_000);
    assert_eq!((rig.core.stats().backlog, rig.core.stats().refused, with_room(&rig)), (0, [0; 3], 8));
}

#[test]
fn a_withdrawn_trace_is_left_to_its_new_coordinator_unless_it_is_too_old_to_start_again() {
    for (age_ms, released) in [(200, &[Outcome::Later][..]), (2_500, &[])] {
        let mut rig = finished_request(Settings::default());
        rig.hosts[1].has_more = true;
        assert_eq!(rig.collect(0, age_ms), [""; 0]);
        rig.send(0, ToCoordinator::Withdrawn { trace: TRACE });
        rig.run(500);
        assert!(rig.revisions.is_empty() && rig.hosts[..2].iter().all(|host| host.released == released));
    }
}

#[test]
fn a_withdrawn_trace_keeps_the_spans_that_its_new_coordinator_may_not_get() {
    // In turn: the walk is over and the host dies later, and the walk goes on when the host has died.
    for is_walk_over in [true, false] {
        let mut rig = Rig::on_defaults(4);
        rig.pair(Via::Direct);
        rig.hosts[0].has_more = !is_walk_over;
        rig.collect(0, 500);
        if !is_walk_over {
            rig.lose_pool(1);
            rig.run(10);
        }
        rig.send(0, ToCoordinator::Withdrawn { trace: TRACE });
        rig.run(10);
        rig.hosts[0].has_more = false;
        rig.send_piece(0);
        rig.kill(1);
        rig.run(7000);
        assert!(rig.verdicts().first().is_some_and(|it| it.starts_with("2 spans")), "{:?}", rig.verdicts());
    }
}

#[test]
fn a_slow_trace_that_turns_out_to_have_failed_is_asked_for_as_an_error() {
    let mut rig = finished_request(Settings { memory: 8 << 20, ..Settings::default() });
    crowd(&mut rig, Class::Slow);
    rig.fire(0, Class::Slow);
    rig.run(5);
    assert_eq!(rig.core.progress(TRACE).unwrap().state, "queued");
    assert_eq!(rig.collect(0, 200), ["2 spans"]);
    assert_eq!(rig.hosts[1].asked_as, Some(Class::Error));
}

#[test]
fn a_part_reads_and_begins_a_bounded_number_of_traces_in_one_turn() {
    let mut rig = finished_request(Settings { parts: 1, ..Settings::default() });
    flood(&mut rig, Class::Slow, 15_000);
    let stats = rig.core.stats();
    assert_eq!((stats.offers, stats.traces - stats.backlog), (6_000, 320));
}

#[test]
fn a_host_that_is_only_crowded_keeps_its_traces_wait_for_a_first_export() {
    let mut rig = Rig::on_defaults(4);
    rig.hosts.iter_mut().for_each(|host| host.is_crowded = true);
    rig.pair(Via::Direct);
    assert_eq!(rig.collect(0, 7_000), ["2 spans"]);
}

#[test]
fn wide_requests_get_their_grants_one_by_one_if_their_facts_would_not_fit_together() {
    let is_granted = |memory: u64| {
        let mut rig = Rig::without_wait(8);
        rig.replace_coordinator_with(Settings { memory, ..Settings::default() });
        [1, 2].map(|host| {
            rig.begin_trace((host as u128).into());
            let entry = rig.begin(host, 0, "");
            (0..100).for_each(|_| _ = rig.send_call(entry, host, Via::Timeout));
            // A thousand times as many calls are still to come, whose facts take about 40 MB.
            rig.hosts[host].left = 1_000 * rig.hosts[host].records.len() as u64;
            rig.collect(host, 100);
            rig.hosts[host].allowed > 0
        })
    };
    assert_eq!(
        [is_granted(2 << 30), is_granted(64 << 20), is_granted(8 << 20)],
        [[true; 2], [true, false], [true, false]]
    );
}

#[test]
fn large_slow_traces_count_as_several_while_hosts_answer_late() {
    let begun = |slow_spans: u64| {
        let mut rig = Rig::without_wait(8);
        rig.replace_coordinator_with(Settings { parts: 1, ..Settings::default() });
        for number in 1_000..1_040u128 {
            let (class, spans) = if number % 20 == 0 { (Class::Slow, slow_spans) } else { (Class::Error, 1) };
            rig.begin_trace(number.into());
            let visit = rig.begin(3, 0, "");
            (0..spans).for_each(|span| rig.write_span(visit, 100 + span, 0));
            rig.end(&[visit], 0);
            rig.fire(3, class);
            rig.run(100);
        }
        rig.hosts.iter_mut().for_each(|host| host.delay_ms = 400);
        for number in 2_000..2_015u128 {
            rig.begin_trace(number.into());
            rig.visit(3, 0, "");
            rig.collect(3, 200);
        }
        let before = rig.core.stats().begun;
        crowd(&mut rig, Class::Slow);
        rig.core.stats().begun - before
    };
    let (usual, large) = (begun(1), begun(500));
    assert!(large >= 1 && 2 * large < usual, "{large} large traces begin at once, and {usual} usual ones");
}
