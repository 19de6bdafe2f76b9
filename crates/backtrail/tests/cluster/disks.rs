//! A store node whose disk takes no writes.
//!
//! A file size limit of zero fails every write as a full disk does, and needs no privileges.

use std::hash::{BuildHasher, RandomState};
use std::process::Command;
use std::time::Duration;

use backtrail_sdk::{Class, Inbound, Reason, TraceId};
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

#[test]
fn a_store_node_that_can_write_small_files_but_no_pack_reports_no_capacity_until_it_can() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &[]);
    let (node, recorder) = (up.named("store-2"), up.recorder("host-0"));
    let url = |path: &str| format!("{}{path}", text(&node["http"]));
    end(node, Signal::TERM);
    let process = start(node, "");
    eventually(|| get(&url("/ready"), 200));
    let limit = Rlimit { current: Some(200_000), ..getrlimit(Resource::Fsize) };
    prlimit(Some(Pid::from_child(&process.0)), Resource::Fsize, limit).unwrap();

    let entry = recorder.visit("large", Inbound::root(TraceId::from(1)));
    for span in 0..1000u64 {
        let noise: String = (0..60).map(|word| format!("{:x}", RandomState::new().hash_one((span, word)))).collect();
        entry.span("step").attribute("noise", noise.as_str());
    }
    assert!(entry.trigger(Class::Error, Reason::default()));
    drop(entry);
    let has_none = || Ok(get(&url("/metrics"), 200)?.contains("backtrail_store_disk_capacity_bytes 0\n"));
    eventually(|| holds(has_none()?, "it reports capacity"));
    // It tries its disk every second.
    for _ in 0..12 {
        std::thread::sleep(Duration::from_millis(250));
        assert_eq!(has_none(), Ok::<_, String>(true));
    }

    set_full(&process, false);
    eventually(|| holds(!has_none()?, "it reports no capacity"));
}
