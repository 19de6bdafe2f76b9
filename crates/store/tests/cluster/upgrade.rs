//! Stores that released versions wrote open whole. `tests/stored/make.py` made them, and saved each version's answers.

use std::collections::BTreeMap;
use std::fs::File;
use std::time::Duration;

use backtrail_archive::Location;
use backtrail_store::Config;
use serde_json::Value;

use crate::harness::{Cluster, until};

/// Whether `new` says all that `old` did. A later version may add fields.
fn covers(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(_), Value::Object(old)) => old.iter().all(|(key, old)| covers(&new[key], old)),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| covers(new, old))
        }
        _ => new == old,
    }
}

/// What an old answer says for ever. A host's state and gauges change with time, so only its identity is kept.
fn lasting(path: &str, answer: Value) -> Value {
    if path != "fleet" {
        return answer;
    }
    let identity = |host: &Value| serde_json::json!({"name": host["name"], "epoch": host["epoch"]});
    serde_json::json!({"hosts": answer["hosts"].as_array().unwrap().iter().map(identity).collect::<Value>()})
}

/// The old answer, as a node gives it that leaves the latest revisions open.
fn unconfirmed(old: &Value) -> Value {
    match old {
        Value::Object(fields) => {
            let kept = fields.iter().filter(|(key, _)| *key != "latest_revision");
            kept.map(|(key, value)| (key.clone(), unconfirmed(value))).collect()
        }
        Value::Array(items) => items.iter().map(unconfirmed).collect(),
        other => other.clone(),
    }
}

/// A node leaves a trace's latest revision open while it takes its shard's leader for slow. All else must hold at once.
async fn check_answer(cluster: &Cluster, node: usize, path: &str, old: &Value) {
    until("the leader confirms it", async || {
        let new = cluster.answer(node, &format!("/api/v1/{path}")).await.1;
        let (text, was) = (new.to_string(), old.to_string());
        let is_open = text.contains(r#""latest_revision":null"#);
        let holds = covers(&new, old) || (is_open && covers(&new, &unconfirmed(old)));
        assert!(holds, "{path} from node {node}:\n{text:.3000}\nwas\n{was:.3000}");
        !is_open
    })
    .await;
}

fn keep_for_ever(config: &mut Config) {
    config.retention = Some(Duration::from_secs(100 * 365 * 86_400).into());
}

/// Gives the planned nodes that version's folders, and its bucket if it had one. Returns its answers, each with its path.
fn unpack(cluster: &mut Cluster, name: &str) -> Vec<(Value, String)> {
    let archive = File::open(format!("{}/tests/stored/{name}.tar.zst", env!("CARGO_MANIFEST_DIR"))).unwrap();
    tar::Archive::new(zstd::Decoder::new(archive).unwrap()).unpack(cluster.dir.path()).unwrap();
    let bucket = Some(cluster.dir.path().join("bucket")).filter(|folder| folder.exists()).map(Location::Folder);
    cluster.stores.iter_mut().for_each(|store| store.config.bucket = bucket.clone());
    let answers = std::fs::read(cluster.dir.path().join("answers.json")).unwrap();
    let answers: BTreeMap<String, Value> = serde_json::from_slice(&answers).unwrap();
    assert!(answers.keys().any(|path| path.ends_with("revision=2")) && answers.len() > 30);
    answers.into_iter().map(|(path, old)| (lasting(&path, old), path)).collect()
}

/// That version's nodes, yet to run, with its answers. Keep the file while they run.
pub fn released(name: &str) -> (File, Cluster, Vec<(Value, String)>) {
    let version = name.split('-').next().unwrap();
    // The nodes' addresses are part of the stored data, so test runs on one machine take turns.
    let turn = File::create(std::env::temp_dir().join(format!("backtrail-upgrade-{version}.lock"))).unwrap();
    turn.lock().unwrap();
    let mut cluster = Cluster::plan(3, keep_for_ever);
    let answers = unpack(&mut cluster, name);
    for (store, port) in cluster.stores.iter_mut().zip(7430..) {
        (store.config.advertise, store.config.peers) = (Some(format!("127.{version}:{port}")), Vec::new());
    }
    (turn, cluster, answers)
}

async fn opens_whole(name: &str) {
    let (_turn, mut cluster, answers) = released(name);
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    for node in 0..3 {
        for (old, path) in &answers {
            check_answer(&cluster, node, path, old).await;
        }
        assert_eq!(cluster.metric(node, "index_rebuilds_total").await + cluster.metric(node, "repairs_total").await, 0);
    }

    // New entries follow the old ones, and an empty node is rebuilt from both.
    let mut writer = cluster.writer();
    writer.store(5).await;
    cluster.crash(0).await;
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.stores[0].config.peers = cluster.addresses();
    cluster.run(0);
    cluster.settle().await;
    cluster.check(&[0], &writer.stored).await;
    for (old, path) in answers.iter().filter(|(_, path)| path.starts_with("traces/")) {
        check_answer(&cluster, 0, path, old).await;
    }
}

const COPIES: [&str; 3] = ["copy-0", "copy-1", "copy-2"];

async fn is_restored_whole(name: &str, folders: &[&str]) {
    let mut cluster = Cluster::plan(3, keep_for_ever);
    let answers = unpack(&mut cluster, name);
    (0..3).for_each(|node| std::fs::rename(cluster.data(node), cluster.dir.path().join(COPIES[node])).unwrap());
    cluster.empty(&[0, 1]).await;
    cluster.restore(&folders.iter().map(|folder| cluster.dir.path().join(folder)).collect::<Vec<_>>()).await;
    for (old, path) in answers.iter().filter(|(old, _)| old["resourceSpans"].is_array()) {
        let new = cluster.answer(0, &format!("/api/v1/{path}")).await.1;
        assert!(covers(&new["resourceSpans"], &old["resourceSpans"]), "{path}: {new}");
    }
}

#[tokio::test]
async fn the_folders_of_the_first_and_the_latest_releases_are_restored_whole() {
    let releases = ["0.2.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"];
    futures::future::join_all(releases.map(|name| is_restored_whole(name, &COPIES))).await;
}

#[tokio::test]
async fn a_backup_of_0_6_0_is_restored_whole() {
    is_restored_whole("0.6.0", &["backup"]).await;
}

#[tokio::test]
async fn a_backup_of_0_7_0_is_restored_whole() {
    is_restored_whole("0.7.0", &["backup"]).await;
}

#[tokio::test]
async fn a_backup_of_0_8_0_is_restored_whole() {
    is_restored_whole("0.8.0", &["backup"]).await;
}

#[tokio::test]
async fn a_bucket_of_0_8_0_alone_restores_all_that_had_moved() {
    let mut cluster = Cluster::plan(1, keep_for_ever);
    let answers = unpack(&mut cluster, "0.8.0");
    cluster.empty(&[0]).await;
    cluster.restore(&[format!("file://{}/bucket", cluster.dir.path().display()).into()]).await;
    // These are the first twenty of `make.py`. One of them is kept, and one is deleted.
    for number in 1..=20 {
        let trace = format!("traces/{:032x}", 0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835_u128.wrapping_mul(number));
        let (old, path) = answers.iter().rfind(|(_, path)| path.starts_with(&trace)).unwrap();
        let new = cluster.answer(0, &format!("/api/v1/{path}")).await.1;
        let same = ["resourceSpans", "expires_at", "state"].iter().all(|field| covers(&new[field], &old[field]));
        assert!(same, "{path}: {new}");
    }
}

#[tokio::test]
async fn a_store_of_0_2_0_opens_whole() {
    opens_whole("0.2.0").await;
}

#[tokio::test]
async fn a_store_of_0_3_0_opens_whole() {
    opens_whole("0.3.0").await;
}

#[tokio::test]
async fn a_store_of_0_4_0_opens_whole() {
    opens_whole("0.4.0").await;
}

#[tokio::test]
async fn a_store_of_0_5_0_opens_whole() {
    opens_whole("0.5.0").await;
}

#[tokio::test]
async fn a_store_of_0_6_0_opens_whole() {
    opens_whole("0.6.0").await;
}

#[tokio::test]
async fn a_store_of_0_7_0_opens_whole() {
    opens_whole("0.7.0").await;
}

#[tokio::test]
async fn a_store_of_0_8_0_opens_whole_with_its_bucket() {
    opens_whole("0.8.0").await;
}

/// A build before the release wrote it.
#[tokio::test]
async fn a_store_with_packs_of_format_5_opens_whole() {
    opens_whole("0.5.0-format-5").await;
}

/// A build before the release wrote it.
#[tokio::test]
async fn a_store_from_before_the_release_of_0_5_0_opens_whole() {
    opens_whole("0.5.0-format-6").await;
}
