//! A trace that is known to lack late work says so, though the store has no room for that work.

use backtrail_wire::link::OfferReason;

use crate::rig::Rig;
use crate::watch::watched;

fn lacking(host: usize) -> Rig {
    let mut rig = Rig::new(4);
    let (entry, trail) = watched(&mut rig);
    rig.is_store_full = true;
    rig.visit(host, entry, &trail);
    for _ in 0..3 {
        rig.offer(0, OfferReason::Late);
        rig.revise(host, 30_000);
    }
    assert_eq!(rig.verdicts()[1..], [format!("2 spans, host-{host} running")]);
    rig
}

#[test]
fn late_work_is_a_gap_until_the_store_has_room_for_it() {
    for host in [1, 3] {
        let mut rig = lacking(host);
        rig.is_store_full = false;
        assert_eq!(rig.revise(host, 10_000), "3 spans");
    }
}

#[test]
fn late_work_that_is_lost_before_the_store_has_room_stays_a_gap() {
    for host in [1, 3] {
        let mut rig = lacking(host);
        rig.lose_pool(host);
        rig.run(10_000);
        rig.is_store_full = false;
        rig.run(10_000);
        let last = rig.verdicts().pop().unwrap();
        assert!(last.starts_with(&format!("2 spans, host-{host} crashed")), "{last}");
    }
}
