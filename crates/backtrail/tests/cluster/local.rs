//! `backtrail up`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::support::*;

const SMALL: &[&str] = &["--hosts", "1", "--coordinators", "1", "--stores", "1"];

#[test]
fn a_failing_request_is_complete_on_every_store_node_and_is_still_there_after_the_next_up() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let mut up = Up::start(dir.path(), &["--demo"]);
    let id = up.failing_request();
    let read = |up: &Up, store: &str| {
        json(&eventually(|| get(&format!("{}/api/v1/traces/{id}", text(&up.named(store)["http"])), 200)))
    };
    let trace = read(&up, "store-0");
    assert_eq!((&trace["complete"], &trace["host_count"]), (&true.into(), &6.into()), "{}", trace["gaps"]);
    for store in ["store-1", "store-2"] {
        assert_eq!(read(&up, store)["resourceSpans"], trace["resourceSpans"]);
    }

    assert!(up.process.stop(Signal::INT));
    assert!(!up.processes().any(is_alive));
    assert!(!Path::new(text(&up.named("host-0")["data_dir"])).exists() && !dir.path().join("cluster.json").exists());

    // A store whose disk was lost meanwhile gets its traces back from the others.
    std::fs::remove_dir_all(text(&up.named("store-1")["data_dir"])).unwrap();
    let again = Up::start(dir.path(), &["--hosts", "1"]);
    assert_eq!(read(&again, "store-1")["resourceSpans"], trace["resourceSpans"]);
}

#[test]
fn clusters_run_side_by_side_and_one_that_is_killed_leaves_nothing_for_long() {
    // Any other `up` would free the killed one's memory too.
    let (_turns, dir) = (all_turns(), tempfile::tempdir().unwrap());
    let [mut killed, other] = ["killed", "other"].map(|name| Up::start(&dir.path().join(name), SMALL));
    let refusal = output(backtrail(&["up", "--dir"]).arg(&other.dir)).unwrap_err();
    assert!(refusal.contains("another `backtrail up` is running"), "{refusal}");

    killed.process.stop(Signal::KILL);
    eventually(|| holds(!killed.processes().any(is_alive), "a node outlived up"));
    // As an application that outlives its cluster would.
    let remade = PathBuf::from(format!("/dev/shm/backtrail-up-{:012x}/host-0/rings", std::process::id()));
    std::fs::create_dir_all(&remade).ok();
    let refusal = output(backtrail(&["up", "--stores", "2", "--dir"]).arg(&killed.dir)).unwrap_err();
    assert!(refusal.contains("holds a cluster of 1 store"), "{refusal}");
    assert!(!Path::new(text(&killed.named("host-0")["data_dir"])).exists() && !remade.exists());
    assert!(Path::new(text(&other.named("host-0")["data_dir"])).exists());
    other.ask(&["status"]).unwrap();
}

#[test]
fn a_node_that_cannot_start_stops_the_cluster_with_its_own_words() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    std::fs::create_dir(dir.path().join("logs")).unwrap();
    std::fs::write(dir.path().join("logs/store-0.log"), "an earlier run\n").unwrap();
    let mut up = backtrail(&["up", "--store-flags", "--retention soon", "--dir"]);
    let refusal = output(up.arg(dir.path()).args(SMALL)).unwrap_err();
    assert!(refusal.contains("store-0 ended") && refusal.contains(r#"--retention: "soon" is not valid"#), "{refusal}");
    assert!(!refusal.contains("an earlier run"), "{refusal}");
}

#[test]
fn other_users_can_open_no_pool_ring_or_stored_trace() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &[SMALL, &["--demo"]].concat());
    up.complete_trace(&up.failing_request());
    let is_private = |path: &Path| path.metadata().unwrap().mode() & 0o077 == 0;
    let agent = files(Path::new(text(&up.named("host-0")["data_dir"])));
    assert!(agent.len() > 6, "a pool and six rings: {agent:?}");
    for file in agent {
        assert!(is_private(&file) && is_private(file.parent().unwrap()), "{file:?}");
    }
    for path in [text(&up.named("store-0")["data_dir"]).into(), dir.path().join("cluster.json")] {
        assert!(is_private(&path), "{path:?}");
    }
}

pub fn files(path: &Path) -> Vec<PathBuf> {
    path.read_dir().map_or(vec![path.into()], |folder| folder.flat_map(|entry| files(&entry.unwrap().path())).collect())
}
