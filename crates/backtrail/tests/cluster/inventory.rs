//! `backtrail inventory`, from the command line to a verdict.

use backtrail_sdk::{Class, Inbound, Reason};
use serde_json::json;

use crate::support::*;

#[test]
fn a_named_host_with_no_agent_is_in_every_trace_until_an_inventory_drops_it() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let flags = ["--hosts", "2", "--coordinators", "1", "--stores", "1", "--coordinator-flags", "--export-delay 0s"];
    let up = Up::start(dir.path(), &flags);
    let recorder = up.recorder("host-0");
    let declare = |names: &str| {
        let file = dir.path().join("hosts.txt");
        std::fs::write(&file, names).unwrap();
        up.ask(&["inventory", "--set", file.to_str().unwrap()])
    };
    // Coordinators learn of an inventory a moment after the store.
    let await_gaps = |hosts: &[&str]| {
        eventually(|| {
            let visit = recorder.visit("pay", Inbound::default());
            let id = visit.trace_id();
            visit.trigger(Class::Error, Reason::default());
            drop(visit);
            let trace = json(&eventually(|| get(&up.api(&format!("traces/{id}")), 200)));
            let listed: Vec<_> = trace["gaps"].as_array().unwrap().iter().map(|gap| &gap["host"]).collect();
            holds(json!(listed) == json!(hosts), &trace["gaps"])
        })
    };
    assert!(declare("").unwrap_err().contains("--confirm"));
    declare("host-0\nhost-1\n\nweb-7\n").unwrap();
    eventually(|| up.ask(&["inventory"]).and_then(|shown| holds(shown.contains("agents register: web-7"), shown)));
    assert!(up.ask(&["status"]).unwrap().contains("web-7"));
    await_gaps(&["web-7"]);
    declare("host-0\nhost-1\n").unwrap();
    await_gaps(&[]);
}
