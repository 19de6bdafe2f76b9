//! Restores of backups and data folders that lack some of their files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use backtrail_model::TraceId;

use crate::backup::contents;
use crate::harness::{Cluster, SHARDS, copy, files};

type Stored = BTreeMap<TraceId, String>;

fn segments(folder: &Path) -> Vec<PathBuf> {
    files(&folder.join("group-0")).into_iter().filter(|file| file.extension() == Some("log".as_ref())).collect()
}

/// The traces that the segment holds, and the others.
fn split(stored: &Stored, segment: &Path) -> (Stored, Stored) {
    let bytes = std::fs::read(segment).unwrap();
    let packs = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"BTP"));
    let directories = packs.filter_map(|at| backtrail_pack::Directory::parse(&bytes[at..]).ok());
    let held: Vec<_> = directories.flat_map(|directory| directory.entries).map(|entry| entry.trace).collect();
    stored.clone().into_iter().partition(|(trace, _)| held.contains(trace))
}

/// Stopped nodes with one shard, whose traces lie in three segments, and a copy of each node's folder.
async fn with_three_segments(nodes: usize) -> (Cluster, Stored, Vec<PathBuf>) {
    let mut cluster = Cluster::plan(nodes, |_| {});
    cluster.found(1).await;
    let mut writer = cluster.writer();
    for round in 0..3 {
        (0..nodes).filter(|_| round > 0).for_each(|node| cluster.run(node));
        writer.store(5).await;
        cluster.settle().await;
        for node in 0..nodes {
            cluster.stop(node).await;
        }
    }
    let copies: Vec<_> = (0..nodes).map(|node| cluster.dir.path().join(format!("copy-{node}"))).collect();
    (0..nodes).for_each(|node| copy(&cluster.data(node), &copies[node]));
    (cluster, writer.stored, copies)
}

fn segments_with_traces(folder: &Path, stored: &Stored) -> Vec<PathBuf> {
    segments(folder).into_iter().filter(|segment| !split(stored, segment).0.is_empty()).collect()
}

impl Cluster {
    async fn restore_only_despite_damage(&mut self, folder: &Path) {
        self.empty(&[0]).await;
        let refusal = self.try_restore(&[folder.into()], false).await.unwrap_err();
        assert!(refusal.contains("--despite-damage"), "{refusal}");
        self.try_restore(&[folder.into()], true).await.unwrap();
        self.settle().await;
    }
}

#[tokio::test]
async fn a_missing_segment_is_reported_and_costs_only_its_own_traces() {
    let (mut cluster, stored, copies) = with_three_segments(1).await;
    let spoilt = cluster.dir.path().join("spoilt");
    for place in [1, 0, 2] {
        copy(&copies[0], &spoilt);
        let segment = segments_with_traces(&spoilt, &stored).swap_remove(place);
        let (lost, intact) = split(&stored, &segment);
        let gone = segments(&spoilt).into_iter().filter(|it| *it == segment || (place == 0 && *it < segment));
        gone.for_each(|file| std::fs::remove_file(file).unwrap());
        cluster.restore_only_despite_damage(&spoilt).await;
        for (&trace, name) in &intact {
            assert_eq!(cluster.try_read(0, trace).await, Ok(vec![name.clone()]), "without segment {place}");
        }
        for &trace in lost.keys() {
            let read = cluster.try_read(0, trace).await;
            assert!(matches!(read, Err((503, _))) || read == Err((404, "maybe_lost".into())), "{read:?}");
        }
    }
}

#[tokio::test]
async fn copies_that_each_lack_other_segments_are_restored_whole() {
    let (mut cluster, stored, copies) = with_three_segments(2).await;
    let [first, second] = [0, 1].map(|node| segments_with_traces(&copies[node], &stored));
    let start = segments(&copies[0]).into_iter().filter(|segment| *segment <= first[0]);
    start.chain([second[1].clone()]).for_each(|file| std::fs::remove_file(file).unwrap());
    // Of two logs that end alike, the restore follows the one that is named first.
    for order in [[0, 1], [1, 0]] {
        cluster.empty(&[0]).await;
        cluster.restore(&order.map(|node| copies[node].clone())).await;
        cluster.check(&[0], &stored).await;
    }
    // No copy has its start now, but the second has lost only its base.
    let founding = segments(&copies[1]).into_iter().filter(|segment| *segment < second[0]);
    founding.chain([copies[1].join("group-0/base")]).for_each(|file| _ = std::fs::remove_file(file));
    cluster.empty(&[0]).await;
    cluster.try_restore(&copies, true).await.unwrap();
    cluster.check(&[0], &stored).await;
}

#[tokio::test]
async fn a_backup_that_lacks_whole_groups_restores_the_others_and_stays_as_it_is() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let mut writer = cluster.writer();
    writer.store(20).await;
    let backup = cluster.back_up().await;
    for group in [1, SHARDS] {
        std::fs::remove_dir_all(backup.join(format!("group-{group}"))).unwrap();
    }
    for file in files(&backup).into_iter().filter(|file| file.extension() != Some("log".as_ref())) {
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[3] ^= 1;
        std::fs::write(file, bytes).unwrap();
    }
    std::fs::write(backup.join("group-2/base"), [0; 64]).unwrap();
    let saved = contents(&backup);
    cluster.restore_only_despite_damage(&backup).await;
    assert!(contents(&backup) == saved, "the restore changed the backup");
    let lost: Vec<_> = writer.stored.extract_if(.., |trace, _| trace.shard(SHARDS) == 1).collect();
    writer.store(10).await;
    cluster.check(&[0], &writer.stored).await;
    cluster.check_maybe_lost(lost.into_iter().map(|(trace, _)| trace)).await;
}

#[tokio::test]
async fn a_copy_without_its_record_of_the_time_counts_no_time_since_its_last_entry() {
    let (mut cluster, stored, copies) = with_three_segments(1).await;
    std::fs::remove_file(copies[0].join("time")).ok();
    cluster.set_clocks(86_400);
    cluster.empty(&[0]).await;
    cluster.restore(&copies).await;
    // The leader looks for expired entries every 3.6 s.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    cluster.check(&[0], &stored).await;
}
