//! A host's gap ends only on that host's own word for that round.

use backtrail_model::Class;

use crate::rig::{Rig, TRACE, Via};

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
