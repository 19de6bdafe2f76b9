//! What a host's reports count and name.

use super::*;

#[test]
fn a_status_with_too_many_pending_triggers_names_the_errors() {
    let mut rig = Rig::new(64 << 20);
    let class = |trace| if trace % 100 == 0 { Class::Error } else { Class::Slow };
    let triggers = Vec::from_iter((1..=30_000).map(|trace| fired(trace, class(trace))));
    rig.ingest(Batch { triggers: &triggers, ..Batch::new(PROCESS) });
    let named = rig.agent.open_triggers(0).pending;
    assert_eq!((named.len(), named.iter().filter(|it| it.class == Class::Error).count()), (16_384, 300));
}

#[test]
fn a_trigger_that_is_pending_when_a_twin_takes_the_name_counts_under_one_epoch() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.fire(1, Class::Error);
    let (offered, old) = (trigger_of(&rig.offers()[0].1), rig.agent.epoch());
    rig.agent.renew(Renewal::Superseded, Epoch(77), rig.now);
    let mut rig = rig.restart();
    assert_eq!((trigger_of(&rig.offers()[0].1), rig.counts(Class::Error).fired), (offered, 0));
    let former = &rig.agent.reports.former[0];
    assert_eq!((former.epoch, former.status.ledger[Class::Error as usize].fired), (old, 1));
}

/// Pins come by triggers, asks, holds and hits, and some end, while the pool turns over. Small pieces fill the table of pins
/// first, and large ones the room for their records.
#[test]
fn no_error_loses_its_pin_while_a_slow_trace_has_room_on_the_host() {
    for (seed, span_bytes) in (0..8).zip([30, 6_000].into_iter().cycle()) {
        let (mut rig, mut random) = (Rig::new(MIN_POOL_BYTES), SmallRng::seed_from_u64(seed));
        let mut losses = 0;
        for trace in 1..=1_000 {
            let class = if random.random_bool(0.3) { Class::Error } else { Class::Slow };
            let (mut call, batch) = (RollCall::default(), [KEY.fingerprint(id(trace))].into_iter().collect());
            let refused = rig.counts(Class::Error).refused_total();
            rig.record(&[span(trace, 0, span_bytes)]);
            match random.random_range(0..4) {
                0 => rig.fire(trace, class),
                1 => rig.ask(0, trace, class),
                2 => call.held[backtrail_model::Rank::from(class) as usize] = batch,
                _ => call.asked[class as usize] = batch,
            }
            rig.receive(0, ToAgent::RollCall(Box::new(call)));
            let is_for_error =
                |(_, it)| matches!(it, ToCoordinator::GaveUp { rank, .. } if rank.class() == Class::Error);
            if std::mem::take(&mut rig.sent).into_iter().any(is_for_error)
                || rig.counts(Class::Error).refused_total() > refused
            {
                let slow = rig.agent.pins.all.values().filter(|pin| pin.rank.class() == Class::Slow);
                assert_eq!(slow.filter(|pin| span_bytes < 100 || pin.records.carried > 0).count(), 0, "seed {seed}");
                losses += 1;
            }
            rig.release(0, random.random_range(1..=trace), Outcome::Closed);
        }
        assert!(losses > 0, "errors never filled the room with seed {seed}");
    }
}
