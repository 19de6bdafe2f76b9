//! A whole cluster through a backup and a restore, by the manual.

use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

fn words(node: &Value) -> Vec<&str> {
    node["command"].as_array().unwrap().iter().map(text).collect()
}

/// A coordinator that has not heard of the commit would store the trace again. It releases the pins once it has.
fn await_release(up: &Up, id: &str) {
    let agents: Vec<&Value> = up.processes().filter(|node| text(&node["name"]).starts_with("host-")).collect();
    assert!(!agents.is_empty());
    for agent in agents {
        eventually(|| get(&format!("{}/api/v1/pins/{id}", text(&agent["http"])), 404));
    }
}

/// Waits until the store has a report from each host that counts every trigger so far.
fn await_reports(up: &Up) {
    for agent in up.processes().filter(|node| text(&node["name"]).starts_with("host-")) {
        let metrics = eventually(|| get(&format!("{}/metrics", text(&agent["http"])), 200));
        let counts = metrics.lines().filter(|line| line.starts_with("backtrail_agent_triggers_fired_total"));
        let fired: u64 = counts.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum();
        eventually(|| {
            let fleet = json(&get(&up.api("fleet"), 200)?);
            let row = fleet["hosts"].as_array().unwrap().iter().find(|host| host["name"] == agent["name"]);
            holds(row.and_then(|host| host["fired"].as_u64()) >= Some(fired), &fleet)
        });
    }
}

#[test]
fn running_coordinators_and_agents_follow_a_restored_store_whose_roster_is_doubted_until_it_is_confirmed() {
    let (_turn, dir, backups) = (turn(), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo"]);
    let nodes = ["store-0", "store-1", "store-2"].map(|name| up.named(name));
    let key = words(nodes[0]).into_iter().skip_while(|word| *word != "--cluster-key").nth(1).unwrap();
    let addresses = nodes.map(|node| text(&node["listen"])).join(",");
    let stores = |action: &[&str]| {
        output(backtrail(&["stores", "--stores", &addresses, "--cluster-key", key]).args(action).arg(backups.path()))
    };
    let stored_trace = || {
        let id = up.failing_request();
        up.complete_trace(&id);
        id
    };
    let before = stored_trace();
    let refusal =
        output(&mut backtrail(&["stores", "--stores", &addresses, "backup", "s3://backups/monday"])).unwrap_err();
    assert!(format!("{refusal:?}").contains("not a URL"), "{refusal:?}");
    stores(&["backup"]).unwrap();
    let after = stored_trace();
    await_release(&up, &after);
    let last = stored_trace();

    nodes.iter().for_each(|node| end(node, Signal::KILL));
    let _emptied = nodes.map(|node| {
        std::fs::remove_dir_all(text(&node["data_dir"])).unwrap();
        let words = words(node);
        let process = Process::start(Command::new(words[0]).args(&words[1..]).env("BACKTRAIL_LOG", "error"));
        eventually(|| get(&format!("{}/api/v1/cluster", text(&node["http"])), 503));
        process
    });
    let refusal = stores(&["restore"]).unwrap_err();
    assert!(format!("{refusal:?}").contains("--replace|--trial"), "{refusal:?}");
    stores(&["restore", "--replace"]).unwrap();
    up.complete_trace(&before);
    // A sync that was in flight when the store died reaches the restored one, and lists the trigger until its host reports again.
    let absence = || json(&eventually(|| get(&up.api(&format!("traces/{after}")), 404)));
    let first = absence();
    assert!(first["state"] == "pending" || first["state"] == "maybe_lost", "{first}");
    assert!(first["awaited_hosts"].as_array().is_none_or(Vec::is_empty), "{first}");
    let doubted = up.failing_request();
    let doubted = json(&eventually(|| up.ask(&["trace", &doubted, "--json"])));
    assert_eq!(doubted["complete"], false, "{doubted}");
    await_reports(&up);
    assert_eq!(absence()["state"], "maybe_lost");
    // The store died before or after its coordinator had heard of this commit. If before, it is stored again.
    eventually(|| {
        let Ok(absence) = get(&up.api(&format!("traces/{last}")), 404).map(|body| json(&body)) else {
            return get(&up.api(&format!("traces/{last}")), 200).map(drop);
        };
        assert!(absence["state"] == "pending" || absence["state"] == "maybe_lost", "{absence}");
        holds(absence["state"] == "maybe_lost", &absence)
    });

    up.ask(&["inventory", "--confirm-roster"]).unwrap();
    eventually(|| {
        let id = up.failing_request();
        let trace = json(&eventually(|| up.ask(&["trace", &id, "--json"])));
        holds(trace["complete"] == true, &trace["gaps"])
    });
}

fn restart_together<'a>(nodes: impl Iterator<Item = &'a Value>) -> Vec<Process> {
    std::thread::scope(|scope| {
        let starting = Vec::from_iter(nodes.map(|node| scope.spawn(|| Process::restart(node))));
        starting.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn agents_show_a_rollback_that_no_coordinator_has_outlived() {
    let (_turn, dir, copies) = (turn(), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo", "--tls"]);
    let named = |role| up.processes().filter(move |node| text(&node["name"]).starts_with(role));
    let copy_of = |node: &Value| copies.path().join(text(&node["name"]));
    let stored_trace = || {
        let id = up.failing_request();
        eventually(|| get(&up.api(&format!("traces/{id}")), 200));
        id
    };
    let memo = || std::fs::read(std::path::Path::new(text(&up.named("host-0")["data_dir"])).join("store-memo")).ok();
    eventually(|| holds(memo().is_some(), "the agent has no memo"));
    named("store").for_each(|node| end(node, Signal::KILL));
    for node in named("store") {
        output(Command::new("cp").args(["-a", text(&node["data_dir"])]).arg(copy_of(node))).unwrap();
    }
    let mut stores = restart_together(named("store"));
    // Memos name each shard's new leader long before a trace is sealed.
    let lost = stored_trace();
    await_release(&up, &lost);

    named("coordinator").for_each(|node| end(node, Signal::KILL));
    stores.iter_mut().for_each(|store| _ = store.stop(Signal::KILL));
    for node in named("store") {
        std::fs::remove_dir_all(text(&node["data_dir"])).unwrap();
        std::fs::rename(copy_of(node), text(&node["data_dir"])).unwrap();
    }
    let _stores = restart_together(named("store"));
    let _coordinators = restart_together(named("coordinator"));
    eventually(|| {
        let absence = json(&get(&up.api(&format!("traces/{lost}")), 404)?);
        holds(absence["state"] == "maybe_lost", &absence)
    });
}
