//! Traces whose templates are in a dictionary, apart from their own packs.

use std::time::Duration;

use backtrail_model::Seal;
use backtrail_wire::store::SealResult;

use crate::compactor::Compactor;
use crate::harness::{Cluster, Writer, spans, until};

/// The spans' name has this much noise, which no compressor can shrink.
const NOISE_BYTES: usize = 4_000;
const TRACES: usize = 20;

/// Stores traces one at a time, each with the same span, and returns the bytes of the packs that were committed.
async fn store(cluster: &Cluster, writer: &mut Writer, link: &mut Compactor) -> u64 {
    let pack_bytes = async || {
        let each = cluster.up().into_iter().map(|node| cluster.metric(node, "pack_bytes_total"));
        futures::future::join_all(each).await.into_iter().sum::<u64>()
    };
    let before = pack_bytes().await;
    for _ in 0..TRACES {
        let seal = Seal { spans: vec![link.compact(&spans("same", NOISE_BYTES)[0])], ..writer.seal() };
        writer.stored.insert(seal.trace, "same".into());
        assert_eq!(writer.commit(seal).await, SealResult::Committed);
    }
    pack_bytes().await - before
}

async fn store_until_templates_are_left_out(cluster: &Cluster, writer: &mut Writer, link: &mut Compactor) {
    until("packs leave out the template", async || store(cluster, writer, link).await < TRACES as u64 * 1_000).await;
}

#[tokio::test]
async fn a_dictionary_outlives_its_leader_and_reaches_a_node_that_lost_its_disk() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, mut link) = (cluster.writer(), Compactor::default());
    store_until_templates_are_left_out(&cluster, &mut writer, &mut link).await;
    cluster.crash(0).await;
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    store(&cluster, &mut writer, &mut link).await;
    cluster.run(0);
    cluster.settle().await;
    cluster.crash(1).await;
    cluster.check(&[0, 2], &writer.stored).await;
}

#[tokio::test]
async fn a_dictionary_is_not_used_past_its_life() {
    // A dictionary serves for a hundredth of this.
    let cluster = Cluster::start(3, |config| config.retention = Duration::from_secs(200)).await;
    let (mut writer, mut link) = (cluster.writer(), Compactor::default());
    store_until_templates_are_left_out(&cluster, &mut writer, &mut link).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(store(&cluster, &mut writer, &mut link).await > NOISE_BYTES as u64, "an old dictionary was used");
    cluster.check(&[0], &writer.stored).await;
}
