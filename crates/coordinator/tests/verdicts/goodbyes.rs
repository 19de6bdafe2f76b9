//! A goodbye clears its host only of what it shows.

use backtrail_model::RosterEntry;
use backtrail_wire::link::Losses;

use crate::rig::{Rig, Via};

/// Changes what the store's roster says of a host.
fn list(rig: &mut Rig, host: usize, change: impl FnOnce(&mut RosterEntry)) {
    let name = &rig.hosts[host].info.name;
    change(rig.roster.iter_mut().find(|entry| entry.info.name == *name).unwrap());
    rig.roster_version += 1;
}

fn list_goodbye(rig: &mut Rig, host: usize) {
    list(rig, host, |entry| (entry.departed, entry.has_said_goodbye) = (true, true));
}

#[test]
fn a_goodbye_does_not_speak_for_a_host_that_has_served_and_left_again() {
    for was_heard in [true, false] {
        let mut rig = Rig::new(4);
        if was_heard {
            rig.say_goodbye(3, Vec::new(), Losses::default());
        }
        rig.kill(3);
        list_goodbye(&mut rig, 3);
        rig.run(5000);
        let (entry, trail) = rig.pair(Via::Queue);
        rig.visit(3, entry, &trail);
        rig.run(1000);
        list(&mut rig, 3, |entry| entry.status_sequence += 1);
        rig.run(1000);
        assert_eq!(rig.collect(0, 1000), ["2 spans, host-3 unverified"], "{was_heard}");
    }
}
