//! What an agent sends and spends while its coordinators are behind.

use std::sync::Arc;

use backtrail_model::tier::{Identity, Tier};
use backtrail_model::work::steps_of;
use backtrail_wire::link::OFFER_WINDOW;

use super::*;

const WINDOW: usize = OFFER_WINDOW as usize;

/// Its one link is number 0.
fn with_one_coordinator() -> Rig {
    let mut rig = Rig::new(64 << 20);
    (1..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    rig
}

fn fire_all(rig: &mut Rig, traces: std::ops::Range<u64>, class: Class) {
    let triggers: Vec<_> = traces.map(|trace| fired(trace, class)).collect();
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
}

#[test]
fn a_coordinator_that_reads_nothing_is_offered_one_window_however_often_it_falls_silent() {
    let mut rig = with_one_coordinator();
    fire_all(&mut rig, 1..5_000, Class::Slow);
    for _ in 0..10 {
        rig.paused[0] = true;
        rig.wait(2_000);
        rig.paused[0] = false;
        rig.receive(0, ToAgent::Pong);
    }
    assert_eq!(rig.offers().len(), WINDOW);
}

#[test]
fn coordinators_that_fall_silent_in_turn_are_each_offered_a_trigger_once_on_a_connection() {
    let mut rig = Rig::new(64 << 20);
    rig.agent.link_down(rig.now, 2);
    let offers_after_silences = |rig: &mut Rig, turns: usize| {
        for link in [0, 1].repeat(turns) {
            rig.paused[link] = true;
            rig.wait(1_500);
            rig.paused[link] = false;
            rig.receive(link, ToAgent::Pong);
            rig.ask(1 - link, 1, Class::Slow);
        }
        let offered_to = rig.offered_to();
        [0, 1].map(|link| offered_to.iter().filter(|&&to| to == link).count())
    };
    rig.fire(1, Class::Slow);
    assert_eq!(offers_after_silences(&mut rig, 3), [1, 1]);
    rig.agent.link_up(rig.now, 0);
    assert_eq!(offers_after_silences(&mut rig, 3), [1, 0]);
    rig.fire(1, Class::Error);
    assert_eq!(offers_after_silences(&mut rig, 1), [1, 0], "the owner gets the new trigger");
    rig.paused[0] = true;
    for _ in 0..4 {
        assert_eq!(rig.offered_to(), [0; 0], "the owner keeps it through a short silence");
        rig.wait(1_000);
        rig.ask(1, 1, Class::Slow);
    }
    assert_eq!(rig.offered_to(), [1, 1], "the other gets both while the error can still be in time");
    assert_eq!(offers_after_silences(&mut rig, 3), [0, 0], "further silences offer neither again");
}

#[test]
fn errors_pass_a_window_full_of_slow_traces_and_every_trace_is_offered_as_it_moves() {
    let mut rig = with_one_coordinator();
    fire_all(&mut rig, 1..3_001, Class::Slow);
    fire_all(&mut rig, 3_001..5_001, Class::Error);
    let mut offers = rig.offers();
    assert_eq!(offers.len(), 2 * WINDOW);
    for _ in 0..3 {
        rig.receive(0, ToAgent::OffersRead(offers.len() as u64));
        offers.extend(rig.offers());
    }
    let classes: Vec<_> = offers.iter().map(|(_, offer)| trigger_of(offer).class).collect();
    assert_eq!(classes[WINDOW..WINDOW + 2_000], [Class::Error; 2_000]);
    let traces: std::collections::BTreeSet<_> = offers.iter().map(|(_, offer)| offer.trace).collect();
    assert_eq!((offers.len(), traces.len()), (5_000, 5_000));
}

#[test]
fn changing_weights_cost_no_more_with_ten_times_the_waiting_traces() {
    let steps = |traces: u64, are_offered: bool| {
        let mut rig = Rig::new(64 << 20);
        let held: Vec<u64> = (1..=traces).collect();
        rig.record(&held.iter().map(|&trace| span(trace, 0, 30)).collect::<Vec<_>>());
        rig.receive(0, roll_call(&[], &held));
        let triggers = Vec::from_iter(held.iter().filter(|_| are_offered).map(|&trace| fired(trace, Class::Slow)));
        rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
        assert_eq!(rig.agent.status().pins, traces);
        let identity = Identity { name: "coordinator".into(), address: "here".into() };
        steps_of(|| {
            for version in 1..=200 {
                let members = vec![(identity.clone(), version as u8 % 100)];
                rig.receive(0, ToAgent::Tier(Arc::new(Tier { version, members })));
                rig.receive(1, wanting(0.5 / (1 + version % 2) as f64));
                rig.wait(50);
            }
        })
    };
    assert_eq!(steps(20_000, false), 0);
    let (few, many) = (steps(2_000, true), steps(20_000, true));
    assert!(few > 0 && many <= 2 * few, "{few} steps, and {many} with ten times the pins");
}

#[test]
fn a_shedding_coordinators_slow_traces_are_refused_and_counted_where_they_fire() {
    let mut rig = with_one_coordinator();
    rig.receive(0, shedding(0.25));
    fire_all(&mut rig, 1..2_001, Class::Slow);
    let offered: Vec<_> = rig.offers().into_iter().map(|(_, offer)| offer.trace).collect();
    assert!((400..600).contains(&offered.len()), "{}", offered.len());
    assert!(offered.iter().filter(|trace| trace.shed_rank() >= 1 << 14).count() <= 1);
    assert_eq!(rig.refused(Class::Slow, RefusalReason::Overload), 2_000 - offered.len() as u64);
    assert_eq!(rig.agent.status().pins, offered.len() as u64);

    rig.receive(0, shedding(1.0));
    fire_all(&mut rig, 2_001..2_101, Class::Slow);
    assert_eq!(rig.offers().len(), 100);
}

#[test]
fn shedding_spares_errors_rare_kinds_and_traces_that_are_being_collected() {
    let mut rig = with_one_coordinator();
    rig.receive(0, shedding(0.0));
    fire_all(&mut rig, 1..101, Class::Slow);
    assert_eq!(rig.offers().len(), 1);

    rig.fire(101, Class::Error);
    let cause = Cause { operation: "rare".into(), ..Cause::default() };
    rig.ingest(Batch { triggers: &[Fired { cause, ..fired(102, Class::Slow) }], ..Batch::new(PROCESS) });
    rig.ask(0, 103, Class::Error);
    rig.fire(103, Class::Slow);
    let offered: Vec<_> = rig.offers().into_iter().map(|(_, offer)| offer.trace).collect();
    assert_eq!(offered, [id(101), id(102), id(103)]);
}

#[test]
fn one_flooded_coordinator_sheds_nothing_while_a_peer_has_room() {
    let mut rig = Rig::new(64 << 20);
    rig.agent.links.iter_mut().for_each(|link| link.weight = 100);
    rig.receive(0, shedding(0.0));
    rig.receive(1, wanting(0.999));
    fire_all(&mut rig, 1..301, Class::Slow);
    assert_eq!(rig.refused(Class::Slow, RefusalReason::Overload), 0);
    assert!(!rig.offered_to().contains(&0));
    rig.receive(2, wanting(0.999));
    fire_all(&mut rig, 301..601, Class::Slow);
    assert!((70..130).contains(&rig.refused(Class::Slow, RefusalReason::Overload)));
}

#[test]
fn no_error_is_refused_while_a_peer_sheds_only_slow_traces() {
    let mut rig = Rig::new(64 << 20);
    rig.agent.links.iter_mut().for_each(|link| link.weight = 100);
    rig.receive(
        0,
        ToAgent::Shares(Shares { wanted: Share::NONE, slow: Share::NONE, errors: Share::NONE, ..Shares::default() }),
    );
    (1..LINKS).for_each(|link| rig.receive(link, shedding(0.5)));
    fire_all(&mut rig, 1..301, Class::Error);
    let offered_to = rig.offered_to();
    assert!(offered_to.len() == 300 && !offered_to.contains(&0));
}

#[test]
fn while_errors_are_shed_no_slow_trace_is_offered_and_every_manual_one_is() {
    let mut rig = with_one_coordinator();
    rig.receive(
        0,
        ToAgent::Shares(Shares { wanted: Share::NONE, slow: Share::NONE, errors: Share::of(0.5), ..Shares::default() }),
    );
    let offered = [(0, Class::Slow), (1_000, Class::Error), (2_000, Class::Manual)].map(|(after, class)| {
        fire_all(&mut rig, after + 1..after + 401, class);
        let offered = rig.offers().len() as u64;
        assert_eq!(offered + rig.refused(class, RefusalReason::Overload), 400);
        offered
    });
    assert!(matches!(offered, [0, 170..=230, 400]), "{offered:?}");
}

fn queued(trace: u64) -> ToAgent {
    ToAgent::Queued([id(trace)][..].into())
}

#[test]
fn a_queued_trace_draws_no_piece_and_no_further_offer_until_it_is_asked_for() {
    let mut rig = with_one_coordinator();
    rig.record(&[span(1, 0, 30)]);
    rig.fire(1, Class::Error);
    rig.receive(0, queued(1));
    rig.record(&[span(1, 1, 30)]);
    rig.wait(40_000);
    assert_eq!((rig.offered_to(), rig.pieces()), (vec![0], vec![]));
    rig.ask(0, 1, Class::Error);
    assert_eq!(sorted_records(&rig.pull(0, 1).0).len(), 2);
}

#[test]
fn a_queued_trace_ends_with_a_release_that_has_no_ticket_and_outlives_its_coordinator() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let [first, second, _] = owners(1);
    rig.fire(1, Class::Slow);
    rig.receive(first, queued(1));
    rig.agent.link_down(rig.now, first);
    rig.wait(100);
    assert_eq!(rig.offered_to(), [first, second]);
    rig.receive(second, queued(1));
    rig.answer_offer(second, 1, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    assert_eq!((rig.refused(Class::Slow, RefusalReason::Overload), rig.is_pinned(1)), (1, false));
}

#[test]
fn late_work_of_a_queued_trace_is_not_offered_again() {
    let mut rig = with_one_coordinator();
    rig.call_roll(0, &[1]);
    rig.record(&[begin(1, 1, 0), end(1, 1)]);
    rig.receive(0, queued(1));
    rig.wait(40_000);
    assert_eq!(rig.offered_to(), [0]);
    rig.answer_offer(0, 1, Outcome::Later);
    rig.wait(2_100);
    assert_eq!(rig.offered_to(), [0]);
}

#[test]
fn a_trigger_that_never_had_a_pin_is_offered_again_with_all_that_decides_its_class() {
    let slow = Cause { rule: "checkout".into(), threshold_ns: Some(5), ..Cause::default() };
    let lost = Cause { rule: "entry_lost".into(), is_undecided: true, silent_host: "entry".into(), ..Cause::default() };
    for cause in [slow, lost] {
        let mut rig = with_one_coordinator();
        rig.receive(0, shedding(0.0));
        let full = Cause { operation: "a secret".into(), ..cause.clone() };
        (1..4).for_each(|trace| rig.agent.fire(id(trace), Class::Slow, 0, full.clone(), b""));
        rig.advance();
        assert!(rig.offers().iter().all(|(_, offer)| offer.trace != id(3)));
        rig.receive(0, shedding(1.0));
        rig.ask(0, 3, Class::Error);
        let offered = rig.offers().into_iter().find(|(_, offer)| offer.trace == id(3)).unwrap().1;
        assert!(matches!(&offered.reason, OfferReason::Fired { cause: kept, .. } if *kept == cause), "{offered:?}");
    }
}
