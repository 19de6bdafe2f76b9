//! Open bugs that need a new feature. Each test must fail at its last assertion, and README.md lists it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_wire::store::SealResult;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use crate::harness::Cluster;
use crate::writer::field;

/// A shard's leader gets packs only from coordinators, so holding them slows no path between store nodes.
#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: a slow path")]
async fn known_issue_a_trace_is_stored_in_time_when_only_the_coordinators_path_to_its_leader_is_slow() {
    let mut cluster = Cluster::plan(3, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    // An election, as a busy machine may cause, lets one seal past the slow path.
    for _ in 0..20 {
        writer.store(1).await;
        let (path, seal) = (&cluster.stores[cluster.leader().await].faults, writer.seal());
        path.holds_packs.store(true, Relaxed);
        let mut commit = std::pin::pin!(writer.commit(seal));
        let in_time = timeout(Duration::from_secs(10), &mut commit).await;
        path.holds_packs.store(false, Relaxed);
        let is_late = in_time.is_err();
        assert_eq!(if let Ok(result) = in_time { result } else { commit.await }, SealResult::Committed);
        assert!(!is_late, "KNOWN ISSUE: a slow path from a coordinator holds up the shard, though two nodes are quick");
    }
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: a span is in the clear")]
async fn known_issue_a_stored_span_cannot_be_read_from_the_disk() {
    let mut cluster = Cluster::plan(1, |_| {});
    cluster.found(1).await;
    let (mut writer, mut secret) = (cluster.writer(), [0; 1024]);
    // Compression leaves random bytes as they are.
    StdRng::seed_from_u64(1).fill(&mut secret);
    let mut seal = writer.seal();
    let attribute = [field(1, b"secret"), field(2, &field(7, &secret))].concat();
    seal.spans[0].bytes = field(2, &[field(2, &[1; 8]), field(9, &attribute)].concat()).into();
    assert_eq!(writer.commit(seal).await, SealResult::Committed);
    let logs: Vec<u8> = cluster.logs(0, 0).iter().flat_map(|log| std::fs::read(log).unwrap()).collect();
    assert!(!logs.windows(32).any(|bytes| bytes == &secret[..32]), "KNOWN ISSUE: a span is in the clear on the disk");
}
