//! Whose word on a lost pool counts, and when.

use super::*;

#[test]
fn a_new_agent_acts_on_a_blind_report_once_the_silent_host_has_had_time_to_dial() {
    for (dials, fired) in [(false, 5), (true, 0)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        lose_entry(&mut rig, &[visit(4, &[ENTRY]), visit(5, &[ENTRY, OTHER])]);
        rig = rig.restart();
        report_blind(&mut rig, &ALL_LINKS);
        rig.wait(10_000);
        let found =
            Vec::from_iter(dials.then_some(FoundEntry { crumb: crumb(ENTRY), silent_ms: 0, has_stopped: false }))
                .into();
        rig.receive(0, ToAgent::LostEntries(LostEntries { at_ms: rig.now.ms, entries: [].into(), found }));
        rig.wait(11_000);
        assert_eq!(priorities(&mut rig), [fired, 0]);
    }
}

#[test]
fn a_coordinator_that_last_heard_an_earlier_agent_stop_is_no_witness() {
    // For each case: how long before the loss its last word was, whether it has heard the pool since, and what fires.
    for (before_ms, has_heard_since, fired) in [(3_000, false, vec![4]), (3_000, true, vec![]), (0, false, vec![])] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
        let silent_ms = (rig.now.ms - heard_ms + before_ms) as u32;
        for (link, has_stopped) in [(2, true), (1, true), (1, !has_heard_since)] {
            let found = [FoundEntry { crumb: crumb(ENTRY), silent_ms, has_stopped }].into();
            rig.receive(link, ToAgent::LostEntries(LostEntries { at_ms: rig.now.ms, entries: [].into(), found }));
        }
        report(&mut rig, &[0], ENTRY, heard_ms, &[]);
        assert_eq!(fired_soon(&mut rig), fired, "{before_ms}, {has_heard_since}");
    }
}

#[test]
fn a_trace_that_was_stored_for_one_hosts_silence_fires_again_for_anothers() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY]), visit(4, &[MIDDLE, ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    assert_eq!(named_soon(&mut rig), [(4, "host-11".into())].into());
    rig.store(4, Class::Error, None);
    rig.wait(10_000);
    let heard_ms = rig.now.ms - 4_000;
    report(&mut rig, &ALL_LINKS, MIDDLE, heard_ms, &[4]);
    assert_eq!(named_soon(&mut rig), [(4, "host-12".into())].into());
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: an agent")]
fn known_issue_a_restarted_agent_fires_for_a_second_silent_host_of_a_stored_trace() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY]), visit(4, &[MIDDLE, ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [4]);
    rig.store(4, Class::Error, None);
    rig = rig.restart();
    rig.wait(10_000);
    let heard_ms = rig.now.ms - 4_000;
    report(&mut rig, &ALL_LINKS, MIDDLE, heard_ms, &[4]);
    assert_eq!(fired_soon(&mut rig), [4], "KNOWN ISSUE: an agent keeps only a stored trace's priority");
}

fn tell_of_stop(rig: &mut Rig, links: &[usize], silent_ms: u32) {
    let found = [FoundEntry { crumb: crumb(ENTRY), silent_ms, has_stopped: true }].into();
    let news = LostEntries { at_ms: rig.now.ms, entries: [].into(), found };
    links.iter().for_each(|&link| rig.receive(link, ToAgent::LostEntries(news.clone())));
}

#[test]
fn a_coordinator_that_has_linked_anew_since_it_told_of_a_stop_is_a_witness_again() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    tell_of_stop(&mut rig, &[1, 2], 0);
    rig.wait(1_000);
    rig.agent.links[1].up_since_ms = rig.now.ms;
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
    report(&mut rig, &[0], ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [0; 0]);
}

#[test]
fn a_stopped_agents_pool_fires_nothing_once_it_has_called_after_the_report() {
    for (serves_on, fired) in [(true, 0), (false, 4)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
        report_blind(&mut rig, &ALL_LINKS);
        tell_of_stop(&mut rig, &ALL_LINKS, 40_000);
        rig.wait(2_000);
        let before = priorities(&mut rig)[0];
        serves_on.then(|| rig.record(&[visit(5, &[ENTRY]), visit(6, &[ENTRY])]));
        rig.wait(45_000);
        assert_eq!(priorities(&mut rig)[0] - if serves_on { before } else { 0 }, fired);
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a stop")]
fn known_issue_an_agent_that_stops_after_its_coordinators_and_returns_late_fires_nothing() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    lose_entry(&mut rig, &[]);
    rig = rig.restart();
    report_blind(&mut rig, &ALL_LINKS);
    rig.wait(35_000);
    assert_eq!(priorities(&mut rig), [0, 0], "KNOWN ISSUE: a stop that no coordinator heard passes for a death");
}
