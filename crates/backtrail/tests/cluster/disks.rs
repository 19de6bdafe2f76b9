//! A store node whose disk takes no writes.
//!
//! A file size limit of zero fails every write as a full disk does, and needs no privileges.

use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::Value;

use crate::support::*;

/// The shell keeps a write past the limit from killing the node.
fn start(node: &Value, shell_setup: &str) -> Process {
    let words = node["command"].as_array().unwrap().iter().map(text);
    let script = format!("trap '' XFSZ; {shell_setup} exec \"$@\"");
    Process::start(Command::new("sh").args(["-c", &script, "sh"]).args(words).env("BACKTRAIL_LOG", "off"))
}

fn set_full(process: &Process, is_full: bool) {
    let usual = getrlimit(Resource::Fsize);
    let limit = if is_full { Rlimit { current: Some(0), ..usual } } else { usual };
    prlimit(Some(Pid::from_child(&process.0)), Resource::Fsize, limit).unwrap();
}

#[test]
fn a_store_node_that_cannot_write_delays_nothing_stops_starts_and_recovers_by_itself() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo"]);
    let node = up.named("store-2");
    let url = |path: &str| format!("{}{path}", text(&node["http"]));
    let reads = |id: &str| _ = eventually(|| get(&url(&format!("/api/v1/traces/{id}")), 200));
    let stores_a_trace = || {
        let id = up.failing_request();
        up.complete_trace(&id);
        id
    };
    end(node, Signal::TERM);
    let mut process = start(node, "");
    eventually(|| get(&url("/ready"), 200));

    set_full(&process, true);
    reads(&stores_a_trace());
    eventually(|| {
        let metrics = get(&url("/metrics"), 200)?;
        holds(metrics.contains("backtrail_store_disk_capacity_bytes 0\n"), "it does not say that it is full")
    });
    stores_a_trace();
    end(&serde_json::json!({ "pid": process.0.id() }), Signal::TERM);
    assert!(process.stop(Signal::TERM));

    let process = start(node, "ulimit -S -f 0;");
    let missed = stores_a_trace();
    reads(&missed);

    set_full(&process, false);
    eventually(|| get(&url("/ready"), 200));
    ["store-0", "store-1"].into_iter().for_each(|other| end(up.named(other), Signal::KILL));
    reads(&missed);
}
