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
