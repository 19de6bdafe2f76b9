//! Hosts that only a declaration knows of. The rosters here come from the store's own state machine.

use backtrail_store::fleet::{Declaration, Dispatcher, Fleet};
use backtrail_wire::store::Sync;

use crate::rig::{Rig, Via};

/// A store that has heard of these hosts alone.
fn store_of(rig: &Rig, hosts: &[usize]) -> Fleet {
    let mut fleet = Fleet::default();
    let registered = hosts.iter().map(|&host| rig.hosts[host].info.clone()).collect();
    fleet.sync(&Sync { registered, ..Sync::default() }, 0);
    fleet
}

fn declare(rig: &mut Rig, fleet: &mut Fleet, declaration: Declaration) {
    fleet.declare(declaration, 0);
    rig.roster = Dispatcher::default().answer(fleet, &Sync::default(), 0).roster.unwrap().1;
    rig.roster_version += 1;
    rig.run(1000);
}

fn inventory(hosts: usize) -> Declaration {
    Declaration::Inventory((0..hosts).map(|host| format!("host-{host}").into()).collect())
}

/// Host 2 is down, and neither the store nor the coordinator has heard of it.
fn with_an_unknown_host(declaration: Declaration) -> (Rig, Fleet) {
    let mut rig = Rig::on_defaults(3);
    rig.kill(2);
    let mut fleet = store_of(&rig, &[0, 1]);
    declare(&mut rig, &mut fleet, declaration);
    rig.replace_coordinator();
    (rig, fleet)
}

#[test]
fn a_host_that_is_down_across_a_restore_of_the_store_is_not_missed() {
    let mut rig = Rig::on_defaults(3);
    let (entry, trail) = rig.pair(Via::Queue);
    rig.visit(2, entry, &trail);
    rig.kill(2);
    let mut restored = store_of(&rig, &[0, 1]);
    declare(&mut rig, &mut restored, Declaration::RosterInDoubt);
    rig.replace_coordinator();
    assert_eq!(rig.collect(0, 7100), ["2 spans, ? unverified"]);
    assert!(rig.revisions[0].1.gaps[0].detail.contains("restored"));
}

#[test]
fn a_declaration_clears_only_the_requests_that_begin_after_it() {
    let cases = [
        (Declaration::RosterInDoubt, Declaration::RosterConfirmed, "2 spans, ? unverified"),
        (inventory(3), inventory(2), "2 spans, host-2 unverified"),
    ];
    for (doubt, clearance, in_doubt) in cases {
        let (mut before, mut fleet) = with_an_unknown_host(doubt.clone());
        before.pair(Via::Proxy);
        declare(&mut before, &mut fleet, clearance.clone());
        assert_eq!(before.collect(0, 7100), [in_doubt]);

        let (mut after, mut fleet) = with_an_unknown_host(doubt);
        declare(&mut after, &mut fleet, clearance);
        after.pair(Via::Proxy);
        assert_eq!(after.collect(0, 7100), ["2 spans"]);
    }
}

#[test]
fn a_named_host_is_in_doubt_until_its_agent_connects_and_gives_its_piece() {
    let (mut rig, _) = with_an_unknown_host(inventory(3));
    let (entry, trail) = rig.pair(Via::Queue);
    rig.visit(2, entry, &trail);
    assert_eq!(rig.collect(0, 7100), ["2 spans, host-2 unverified"]);
    assert!(rig.revisions[0].1.gaps[0].detail.contains("inventory"));
    rig.start(2);
    rig.run(20_000);
    assert_eq!(rig.verdicts().pop().unwrap(), "3 spans");
}

#[test]
fn a_host_that_is_named_after_its_goodbye_is_in_doubt_again() {
    let mut rig = Rig::on_defaults(3);
    let mut fleet = store_of(&rig, &[0, 1, 2]);
    rig.say_goodbye(2, Vec::new(), Default::default());
    rig.kill(2);
    fleet.sync(&Sync { departed: vec![backtrail_model::HostId::of("host-2")], ..Sync::default() }, 0);
    declare(&mut rig, &mut fleet, inventory(2));
    declare(&mut rig, &mut fleet, inventory(3));
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 7100), ["2 spans, host-2 unverified"]);
}

#[test]
fn a_host_that_is_named_during_a_watch_answers_for_it_however_late_its_agent_comes() {
    for (has_agent, verdict) in [(true, "2 spans"), (false, "2 spans, host-2 unverified")] {
        let (mut rig, mut fleet) = with_an_unknown_host(inventory(2));
        rig.run(5000);
        rig.pair(Via::Queue);
        assert_eq!(rig.collect(0, 10_000), ["2 spans"]);
        declare(&mut rig, &mut fleet, inventory(3));
        rig.run(100_000);
        match has_agent {
            true => rig.start(2),
            false => declare(&mut rig, &mut fleet, inventory(2)),
        }
        rig.run(2000);
        assert_eq!((rig.hosts[2].rolls_heard > 0, &*rig.verdicts().pop().unwrap()), (has_agent, verdict));
    }
}
