//! A host's gap ends only on that host's own word for that round.

use backtrail_model::{Class, ClusterKey, Epoch, HostInfo, RosterEntry};
use backtrail_wire::link::Losses;

use crate::rig::{Host, Rig, TRACE, Via};

/// Adds a host whose pool is made now, and which has no link yet.
fn add_host(rig: &mut Rig) -> usize {
    let name = format!("host-{}", rig.hosts.len()).into();
    let info = HostInfo { name, services: vec!["service-0".into()], epoch: Epoch(1), ..HostInfo::default() };
    let mut host = Host::default();
    (host.info, host.pool_born_ms) = (info, rig.now_ms);
    rig.hosts.push(host);
    rig.hosts.len() - 1
}

#[test]
fn a_claim_that_its_host_has_since_forgotten_leaves_that_host_in_doubt() {
    for has_forgotten in [true, false] {
        let mut rig = Rig::without_wait(4);
        // A host that has only just joined answers for the whole request in any case.
        rig.run(20_000);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(3, entry, &trail);
        let written_ms = rig.now_ms;
        rig.evict(3);
        rig.hosts[3].holds_back_roll_calls = Some(Vec::new());
        rig.collect(0, 300);
        rig.answer_held_roll_calls(3);
        rig.kill(3);
        rig.run(20_000);
        assert_eq!(rig.verdicts(), ["2 spans, host-3 unreachable"]);

        // A host that has forgotten nothing made its claim for another trace with the same fingerprint.
        let host = &mut rig.hosts[3];
        (host.has_evicted, host.oldest_ms, host.forgot_ms) = (false, None, has_forgotten.then_some(written_ms + 1));
        rig.start(3);
        rig.run(10_000);
        assert_eq!(rig.verdicts()[1..], [if has_forgotten { "2 spans, host-3 unverified" } else { "2 spans" }]);
    }
}

#[test]
fn a_paused_host_that_holds_a_visit_is_not_cleared_by_a_closing_round_that_names_nothing() {
    let mut rig = Rig::on_defaults(4);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(3, entry, &trail);
    rig.hosts[3].stalled_until_ms = rig.now_ms + 8500;
    rig.fire(0, Class::Error);
    // So many rounds follow the first that the closing one waits for the host's answers.
    for other in 1..400_u128 {
        rig.trace = other.into();
        rig.fire(1, Class::Manual);
        rig.trace = TRACE;
        rig.run(10);
    }
    rig.run(15_000);
    let ours = rig.revisions.iter().zip(rig.verdicts()).filter(|((_, seal), _)| seal.trace == TRACE);
    let verdicts = Vec::from_iter(ours.map(|(_, verdict)| verdict));
    assert_eq!(verdicts, ["2 spans, host-3 unverified", "3 spans"]);
}

#[test]
fn a_host_that_only_another_coordinator_knew_answers_for_the_watches_that_ended_meanwhile() {
    // A silent host keeps the rounds in the log.
    for (is_logged, joins_ms, rolls, verdict) in [
        (true, 5000, 1, "2 spans"),
        (false, 5000, 0, "2 spans, host-4 unverified"),
        (true, 80_000, 0, "2 spans"),
        (false, 80_000, 0, "2 spans"),
    ] {
        let mut rig = Rig::without_wait(4);
        rig.pair(Via::Proxy);
        assert_eq!(rig.collect(0, 300), ["2 spans"]);
        if is_logged {
            rig.kill(2);
        }
        rig.run(joins_ms);
        let newcomer = add_host(&mut rig);
        rig.hosts[newcomer].unlisted_ms = Some(rig.now_ms..rig.now_ms + 80_000);
        rig.run(80_000);
        rig.start(newcomer);
        rig.run(2000);
        assert_eq!((rig.hosts[newcomer].rolls_heard, rig.verdicts().pop().unwrap().as_str()), (rolls, verdict));
    }
}

#[test]
fn a_host_that_joins_and_dies_while_the_store_is_down_outlasts_the_coordinators() {
    for are_keepers_late in [false, true] {
        let mut rig = Rig::without_wait(4);
        rig.is_store_down = true;
        rig.run(2000);
        let newcomer = add_host(&mut rig);
        rig.start(newcomer);
        rig.run(500);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(newcomer, entry, &trail);
        rig.kill(newcomer);
        let kept = rig.hosts[3].newcomers.clone();
        if are_keepers_late {
            rig.hosts.iter_mut().for_each(|host| host.newcomers.clear());
        }
        rig.replace_coordinator();
        rig.is_store_down = false;
        rig.run(1000);
        rig.collect(0, 7100);
        if are_keepers_late {
            rig.kill(3);
            rig.hosts[3].newcomers = kept;
            rig.start(3);
            rig.run(1000);
        }
        assert_eq!(rig.verdicts()[usize::from(are_keepers_late)..], ["2 spans, host-4 unverified"]);
        assert!(rig.roster.iter().any(|entry| entry.info.name == "host-4"));
        assert!(rig.hosts.iter().all(|host| host.newcomers.is_empty()), "the store has it now");
    }
}

/// The first verdict of a request that a host served while the store was down. `end` removes that host, and the coordinator then restarts.
fn after_an_unlisted_stay(end: impl FnOnce(&mut Rig, usize)) -> String {
    let mut rig = Rig::without_wait(4);
    rig.is_store_down = true;
    rig.run(2000);
    let newcomer = add_host(&mut rig);
    rig.start(newcomer);
    rig.run(500);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(newcomer, entry, &trail);
    end(&mut rig, newcomer);
    rig.run(1000);
    rig.replace_coordinator();
    rig.is_store_down = false;
    rig.run(1000);
    rig.collect(0, 7100).remove(0)
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a goodbye relieves its keepers")]
fn known_issue_a_host_that_joins_and_says_goodbye_while_the_store_is_down_outlasts_the_coordinators() {
    let verdict = after_an_unlisted_stay(|rig, newcomer| {
        let mut held = Vec::new();
        ClusterKey::default().fingerprint(TRACE).append_to(&mut held);
        rig.say_goodbye(newcomer, held, Losses::default());
        rig.kill(newcomer);
    });
    assert_eq!(verdict, "2 spans, host-4 unverified", "KNOWN ISSUE: a goodbye relieves its keepers");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: keepers hold a registration only in memory")]
fn known_issue_a_host_that_the_store_never_had_outlasts_its_keepers_agents() {
    let verdict = after_an_unlisted_stay(|rig, newcomer| {
        rig.kill(newcomer);
        rig.hosts.iter_mut().for_each(|host| host.newcomers.clear());
    });
    assert_ne!(verdict, "2 spans", "KNOWN ISSUE: keepers hold a registration only in memory");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: only a host's own link dates its join")]
fn known_issue_a_host_that_joins_and_dies_in_a_zone_that_is_cut_off_is_a_gap() {
    let last_verdict = |cut_ms| {
        let mut rig = Rig::without_wait(4);
        let newcomer = add_host(&mut rig);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(newcomer, entry, &trail);
        assert_eq!(rig.collect(0, 300), ["2 spans"]);
        rig.run(cut_ms);
        // The zone's coordinator reaches the store again, and registers it.
        rig.roster.push(RosterEntry { info: rig.hosts[newcomer].info.clone(), ..RosterEntry::default() });
        rig.roster_version += 1;
        rig.run(400_000);
        rig.verdicts().pop().unwrap()
    };
    let verdicts = [20_000, 80_000].map(last_verdict);
    assert_eq!(verdicts, ["2 spans, host-4 unverified"; 2], "KNOWN ISSUE: only a host's own link dates its join");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the traces' IDs left the log with their rounds")]
fn known_issue_a_host_that_joins_late_clears_the_traces_that_it_had_no_part_in() {
    let mut rig = Rig::without_wait(4);
    let newcomer = add_host(&mut rig);
    rig.hosts[newcomer].unlisted_ms = Some(rig.now_ms..rig.now_ms + 80_000);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 300), ["2 spans"]);
    rig.run(80_000);
    rig.start(newcomer);
    rig.run(20_000);
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans", "KNOWN ISSUE: the traces' IDs left the log with their rounds");
}
