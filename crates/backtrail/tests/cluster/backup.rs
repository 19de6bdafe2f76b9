//! A whole cluster through a backup and a restore, by the manual.

use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

fn words(node: &Value) -> Vec<&str> {
    node["command"].as_array().unwrap().iter().map(text).collect()
}

#[test]
fn running_coordinators_and_agents_follow_a_restored_store_whose_roster_is_doubted_until_it_is_confirmed() {
    let (_turn, dir, backups) = (turn(), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo"]);
    let nodes = ["store-0", "store-1", "store-2"].map(|name| up.named(name));
    let key = words(nodes[0]).into_iter().skip_while(|word| *word != "--cluster-key").nth(1).unwrap();
    let addresses = nodes.map(|node| text(&node["listen"])).join(",");
    let stores = |action| {
        output(backtrail(&["stores", "--stores", &addresses, "--cluster-key", key, action]).arg(backups.path()))
    };
    let stored_trace = || {
        let id = up.failing_request();
        up.complete_trace(&id);
        id
    };
    let before = stored_trace();
    stores("backup").unwrap();
    let after = stored_trace();
    // A coordinator that has not heard of the commit would store the trace again. It releases the pins once it has.
    let agents: Vec<&Value> = up.processes().filter(|node| text(&node["name"]).starts_with("host-")).collect();
    assert!(!agents.is_empty());
    for agent in agents {
        eventually(|| get(&format!("{}/api/v1/pins/{after}", text(&agent["http"])), 404));
    }
    let last = stored_trace();

    nodes.iter().for_each(|node| end(node, Signal::KILL));
    let _emptied = nodes.map(|node| {
        std::fs::remove_dir_all(text(&node["data_dir"])).unwrap();
        let words = words(node);
        let process = Process::start(Command::new(words[0]).args(&words[1..]).env("BACKTRAIL_LOG", "error"));
        eventually(|| get(&format!("{}/api/v1/cluster", text(&node["http"])), 503));
        process
    });
    stores("restore").unwrap();
    up.complete_trace(&before);
    // A sync that was in flight when the store died reaches the restored one, and lists the trigger until the next.
    let mut pending_since = None;
    let absence = eventually(|| {
        let absence = json(&get(&up.api(&format!("traces/{after}")), 404)?);
        if absence["state"] != "pending" {
            return Ok(absence);
        }
        assert!(pending_since.get_or_insert_with(Instant::now).elapsed() < Duration::from_secs(3), "{absence}");
        assert!(absence["awaited_hosts"].as_array().is_none_or(Vec::is_empty), "{absence}");
        Err(absence.to_string())
    });
    assert_eq!(absence["state"], "maybe_lost");
    // The store died before or after its coordinator had heard of this commit. If before, it is stored again.
    eventually(|| {
        let Ok(absence) = get(&up.api(&format!("traces/{last}")), 404).map(|body| json(&body)) else {
            return get(&up.api(&format!("traces/{last}")), 200).map(drop);
        };
        assert!(absence["state"] == "pending" || absence["state"] == "maybe_lost", "{absence}");
        holds(absence["state"] == "maybe_lost", &absence)
    });

    let doubted = up.failing_request();
    let doubted = json(&eventually(|| up.ask(&["trace", &doubted, "--json"])));
    assert_eq!(doubted["complete"], false, "{doubted}");
    up.ask(&["inventory", "--confirm-roster"]).unwrap();
    eventually(|| {
        let id = up.failing_request();
        let trace = json(&eventually(|| up.ask(&["trace", &id, "--json"])));
        holds(trace["complete"] == true, &trace["gaps"])
    });
}
