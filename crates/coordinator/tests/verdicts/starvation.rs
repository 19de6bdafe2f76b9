//! No queue or table of a coordinator drops work unseen, or keeps its oldest entry waiting for as long as an overload lasts.

use backtrail_coordinator::Settings;
use backtrail_model::{Class, HostId, Rank};
use backtrail_wire::link::{OfferReason, Outcome, ToCoordinator};

use crate::flow::{crowd, finished_request, flood};
use crate::rig::{Rig, TRACE, Via};

/// The errors of a crowd fill its memory, and others always wait behind them.
fn with_little_memory() -> Rig {
    let mut rig = Rig::without_wait(8);
    rig.replace_coordinator_with(Settings { memory: 1 << 20, ..Settings::default() });
    rig
}

/// Keeps errors waiting for so long. Their host answers no ask, so each takes its room until its deadline.
fn run_amid_errors(rig: &mut Rig, seconds: u64) {
    for second in 1..=seconds {
        crate::flow::flood_of(rig, Class::Error, 0, 100 * second..=100 * second + 99);
        rig.run(1_000);
        assert!(rig.core.stats().backlog > 0);
    }
}

#[test]
fn late_work_is_stored_while_errors_always_wait() {
    let mut rig = with_little_memory();
    let (entry, trail) = crate::watch::watched(&mut rig);
    crowd(&mut rig, Class::Error);
    rig.visit(3, entry, &trail);
    rig.offer(3, OfferReason::Late);
    run_amid_errors(&mut rig, 25);
    assert_eq!(rig.verdicts().last().unwrap(), "3 spans");
}

#[test]
fn a_trace_that_was_slow_to_commit_is_searched_again_while_errors_always_wait() {
    let mut rig = with_little_memory();
    let (entry, trail) = rig.pair(Via::Queue);
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 5_000);
    rig.visit(3, entry, &trail);
    rig.run(37_000);
    crowd(&mut rig, Class::Error);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    run_amid_errors(&mut rig, 25);
    assert_eq!(rig.verdicts(), ["2 spans", "3 spans"]);
}

#[test]
fn a_coordinator_that_stops_first_searches_the_traces_that_may_be_wrongly_complete() {
    let mut rig = Rig::without_wait(4);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 5_000);
    rig.visit(3, entry, &trail);
    rig.run(37_000);
    rig.core.drain();
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    for _ in 0..1_000 {
        rig.run(5);
        if rig.core.is_idle() {
            break;
        }
    }
    assert_eq!(rig.verdicts(), ["2 spans", "3 spans"]);
}

#[test]
fn an_offer_that_finds_no_room_to_wait_is_answered() {
    let mut rig = finished_request(Settings { parts: 1, ..Settings::default() });
    // One turn reads the first 6,000, and keeps 65,536 more.
    let flood_before = 6_000;
    for sequence in 1..=flood_before {
        rig.trace = u128::from(u64::MAX - sequence).into();
        rig.fire(6, Class::Slow);
    }
    rig.trace = TRACE;
    rig.fire(0, Class::Slow);
    flood(&mut rig, Class::Slow, 65_536);
    rig.run(20);
    assert_eq!(rig.hosts[0].released, [Outcome::Later]);
}

/// An agent's list of the work that it has put off is not in its journal.
#[test]
fn late_work_that_an_agent_forgets_in_a_restart_after_its_watch_is_looked_for() {
    let mut rig = Rig::without_wait(4);
    let (entry, trail) = crate::watch::watched(&mut rig);
    rig.run(30_000);
    rig.visit(3, entry, &trail);
    rig.hosts[3].unstored_ms = Some(rig.now_ms);
    crate::watch::run_with_rounds(&mut rig, 70);
    let heard = rig.hosts[3].rolls_heard;
    (rig.hosts[3].unstored_ms, rig.hosts[3].overlooked_ms) = (None, Some(rig.now_ms));
    rig.describe(3, |_| ());
    rig.run(10_000);
    assert_eq!(rig.hosts[3].rolls_heard, heard + 1);
}

#[test]
fn a_dead_hosts_held_trigger_that_is_refused_after_its_admission_is_reported() {
    let mut rig = crate::ancestry::with_adopted_trigger();
    assert!(rig.core.progress(TRACE).is_some());
    rig.send(0, ToCoordinator::GaveUp { trace: TRACE, rank: Rank::Error });
    rig.run(1_000);
    let refused = Vec::from_iter(rig.refusals.iter().map(|it| (it.trace, it.class, it.host)));
    assert_eq!(refused, [(TRACE, Class::Error, HostId::of("host-1"))]);
}

#[test]
fn traces_whose_host_never_answers_keep_no_higher_rank_from_beginning() {
    for (kind, class) in [(backtrail_model::Trigger::RELATED, Class::Slow), (0, Class::Error)] {
        let mut rig = finished_request(Settings { max_traces: 400, parts: 1, ..Settings::default() });
        crate::flow::flood_of(&mut rig, Class::Slow, kind, 1..=300);
        rig.fire(0, class);
        rig.run(500);
        assert_eq!(rig.verdicts(), ["2 spans"], "{class:?}");
    }
}

#[test]
fn the_size_of_earlier_slow_traces_costs_late_work_no_turn() {
    let mut rig = Rig::without_wait(8);
    rig.replace_coordinator_with(Settings { memory: 1 << 20, parts: 1, ..Settings::default() });
    for number in 99_970..=100_000u128 {
        let (class, spans) = if number == 99_970 { (Class::Slow, 2_000) } else { (Class::Error, 1) };
        rig.begin_trace(number.into());
        let visit = rig.begin(3, 0, "");
        (0..spans).for_each(|span| rig.write_span(visit, 100 + span, 0));
        rig.end(&[visit], 0);
        rig.fire(3, class);
        rig.run(100);
    }
    crowd(&mut rig, Class::Error);
    for number in 100_001..=100_003u128 {
        rig.begin_trace(number.into());
        rig.offer(3, OfferReason::Late);
    }
    run_amid_errors(&mut rig, 8);
    let is_queued = |number: &u128| rig.core.progress((*number).into()).is_some_and(|it| it.state == "queued");
    assert_eq!((100_001..=100_003).filter(is_queued).count(), 0);
}
