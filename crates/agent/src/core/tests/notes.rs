//! Notes of the traces that a coordinator follows.

use std::collections::BTreeSet;

use backtrail_model::Slot;
use backtrail_wire::notes::Wanted;

use super::*;

fn follow(rig: &mut Rig, traces: &[u64], since_ms: u64) {
    let slots = traces.iter().map(|&trace| Slot::of(id(trace))).collect();
    rig.receive(0, ToAgent::Follow(Box::new(Wanted { slots, since_ms })));
}

/// Which of the first traces have been noted since the last call, and whether the host has said that it may have missed some.
fn noted(rig: &mut Rig) -> (Vec<u64>, bool) {
    let all = rig.take(|_, message| if let ToCoordinator::Notes(notes) = message { Some(notes.clone()) } else { None });
    let fingerprints = BTreeSet::from_iter(all.iter().flat_map(|notes| notes.fingerprints.to_vec()));
    let traces = (1..10).filter(|&trace| fingerprints.contains(&KEY.fingerprint(id(trace))));
    (traces.collect(), all.iter().any(|notes| notes.may_lack_some))
}

#[test]
fn only_followed_slots_are_noted_from_the_time_given_until_the_link_is_told_to_stop() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.wait(2000);
    rig.record(&[span(2, 0, 50), span(3, 0, 50)]);
    rig.wait(2000);
    assert_eq!(noted(&mut rig), (vec![], false));
    let since_ms = rig.now.ms - 2000;
    follow(&mut rig, &[1, 2, 4, 6], since_ms);
    assert_eq!(noted(&mut rig), (vec![2], false));
    rig.record(&[span(4, 0, 50), span(5, 0, 50)]);
    rig.wait(250);
    assert_eq!(noted(&mut rig), (vec![4], false));
    follow(&mut rig, &[], 0);
    rig.record(&[span(6, 0, 50)]);
    rig.call_roll(0, &[]);
    assert_eq!(noted(&mut rig), (vec![], false));
}

#[test]
fn a_note_goes_ahead_of_the_next_answer_even_for_a_record_that_the_pool_could_not_take() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    follow(&mut rig, &[1, 2], 0);
    rig.record(&[span(1, 0, 50), span(2, 0, MIN_POOL_BYTES)]);
    rig.receive(0, roll_call(&[], &[]));
    let answer = rig.sent.iter().position(|(_, message)| matches!(message, ToCoordinator::RollAnswer(_)));
    rig.sent.truncate(answer.unwrap());
    assert_eq!(noted(&mut rig), (vec![1, 2], false));
}

#[test]
fn an_evicted_trace_is_noted_and_a_forgotten_one_is_owned_up_to() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(1, 0, 50)]);
    let is_remembered = |rig: &Rig| rig.agent.pool.evicted.contains(&rig.agent.pool.memory, KEY.hash(id(1)));
    for (is_wanted, expected) in [(true, (vec![1], false)), (false, (vec![], true))] {
        while is_remembered(&rig) != is_wanted {
            rig.fill(4_000);
        }
        follow(&mut rig, &[1], 0);
        follow(&mut rig, &[], 0);
        assert_eq!(noted(&mut rig), expected);
    }
}

#[test]
fn a_followed_trace_is_noted_again_while_a_visit_of_it_runs() {
    let renewed = |rig: &mut Rig| {
        let all =
            rig.take(|_, it| if let ToCoordinator::Notes(notes) = it { Some(notes.running.to_vec()) } else { None });
        all.concat()
    };
    let [first, third] = [1, 3].map(|trace| KEY.fingerprint(id(trace)));
    let mut rig = Rig::new(1 << 20);
    rig.record(&[begin(1, 1, 0), begin(2, 2, 0), end(2, 2), begin(3, 3, 0)]);
    rig.wait(100_000);
    let since_ms = rig.now.ms - 10_000;
    follow(&mut rig, &[1, 2], since_ms);
    for _ in 0..4 {
        assert_eq!(renewed(&mut rig), [first]);
        rig.wait(30_000);
    }
    rig.record(&[end(1, 1)]);
    rig.sent.clear();
    rig.wait(45_000);
    assert_eq!(renewed(&mut rig), []);
    follow(&mut rig, &[1, 2, 3], since_ms);
    assert_eq!(renewed(&mut rig), [third]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE")]
fn known_issue_an_exporters_visit_is_still_noted_after_six_minutes() {
    let mut rig = Rig::new(1 << 20);
    rig.ingest(Batch { records: &begin(1, 1, 0), ..Batch::new(Feed::Exporter { delay_ms: 700 }) });
    let [early, late] = [100_000, 260_000].map(|ms| {
        (0..ms / 1_000).for_each(|_| rig.wait(1_000));
        follow(&mut rig, &[], 0);
        rig.sent.clear();
        let since_ms = rig.now.ms - 10_000;
        follow(&mut rig, &[1], since_ms);
        rig.sent.iter().any(|(_, it)| matches!(it, ToCoordinator::Notes(notes) if !notes.running.is_empty()))
    });
    assert!(early);
    assert!(late, "KNOWN ISSUE: the agent gives up on the visit, and its pool still has it");
}

fn say_goodbye(rig: &mut Rig) -> Box<backtrail_wire::link::Goodbye> {
    rig.agent.goodbye(rig.now, false);
    rig.sent.extend(rig.agent.output(0).drain(..).map(|message| (0, message)));
    let Some((_, ToCoordinator::Goodbye(goodbye))) = rig.sent.pop() else { panic!("nothing follows a goodbye") };
    goodbye
}

#[test]
fn the_last_records_are_noted_ahead_of_a_goodbye() {
    let mut rig = Rig::new(1 << 20);
    follow(&mut rig, &[1], 0);
    rig.record(&[span(1, 0, 50)]);
    say_goodbye(&mut rig);
    assert_eq!(noted(&mut rig), (vec![1], false));
}

#[test]
fn a_restarted_agent_allows_for_watches_that_were_kept_in_the_last_ones_place() {
    for (waited_ms, was_followed) in [(0, true), (140_000, false)] {
        let mut rig = Rig::new(1 << 20);
        assert!(!rig.agent.was_followed());
        rig = rig.restart();
        rig.now.ms += waited_ms;
        assert_eq!(say_goodbye(&mut rig).was_followed, was_followed);
    }
}

#[test]
fn only_a_followed_host_waits_for_a_look_before_it_leaves() {
    let mut rig = Rig::new(1 << 20);
    let recorded_ms = rig.now.ms;
    assert!(!rig.agent.may_await_a_look(recorded_ms));
    follow(&mut rig, &[1], 0);
    for is_waiting in [true, false] {
        rig.wait(1000);
        assert_eq!(rig.agent.may_await_a_look(recorded_ms), is_waiting);
    }
    rig.agent.link_down(rig.now, 0);
    for is_waiting in [true, false] {
        rig.wait(6000);
        assert_eq!(rig.agent.may_await_a_look(recorded_ms), is_waiting);
    }
}
