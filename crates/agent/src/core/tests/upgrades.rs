//! Pools that another release has left. `.ci/upgrade` runs two real builds.

use backtrail_model::version::{TooNew, Version};

use super::*;

const LATER: Version = Version(Version::NEWEST.0 + 1);

#[test]
fn a_pool_whose_parts_have_other_lengths_is_kept_with_its_triggers_and_history() {
    let (mut memory, now) = (Memory::anonymous(1 << 20).unwrap(), Now { ms: 1_000, unix_us: 0 });
    Pool::format_with(&mut memory, settings(1).identity(), Epoch(1), now.ms, [96, 8, 4, 8, 32].map(|kib| kib << 10));
    let mut rig = Rig::open(memory, now);
    rig.record(&[span(1, 0, 300), span(2, 0, 300)]);
    rig.fire(1, Class::Error);
    rig.fill(100_000);
    rig.receive(0, ToAgent::ClusterVersion(LATER));
    rig.fill(100_000);

    let mut rig = rig.restart();
    assert_eq!((rig.agent.replaced(), rig.agent.epoch()), (None, Epoch(1)));
    assert_eq!(rig.offers().iter().map(|(_, offer)| offer.trace).collect::<Vec<_>>(), [id(1)]);
    assert_eq!([1, 2].map(|trace| rig.pull(0, trace)), [1, 2].map(|trace| (span(trace, 0, 300), false)));
}

#[test]
fn a_pool_of_a_raised_cluster_is_told_from_a_corrupt_one() {
    let mut memory = Rig::new(MIN_POOL_BYTES).agent.into_memory();
    assert_eq!(Pool::check_version(&memory), Ok(()));
    for (check, expected) in [(!LATER.0, Err(TooNew(LATER))), (LATER.0, Ok(()))] {
        memory.store(crate::pool::JOURNAL_CONTROL_AT, u64::from_be_bytes([LATER.0, check, 0, 0, 0, 0, 0, 8]));
        assert_eq!(Pool::check_version(&memory), expected);
    }
}
