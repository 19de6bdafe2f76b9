//! A store whose disks are all slow, which no scenario plays.

mod common;

use common::{Cluster, Running, lab, until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// A vote takes two syncs, so saving it takes longer than Raft's election timeout and than a small request's.
const SYNC_MS: u32 = 600;

/// The number of groups that each store node leads, as the first sees it.
fn leads(cluster: &Cluster) -> Vec<u64> {
    let nodes = cluster.ask("cluster", None)["stores"].as_array().cloned().unwrap_or_default();
    nodes.iter().map(|node| node["leads"].as_u64().unwrap_or_default()).collect()
}

#[test]
fn leaders_are_elected_where_a_vote_takes_longer_to_save_than_the_election_timeout() {
    let cluster = Cluster::start_with(&["--hosts", "1", "--stores", "3"]);
    let groups = until("the first leaders", || Some(leads(&cluster).iter().sum::<u64>()).filter(|&sum| sum > 12));
    let control = cluster.dir.path().join("disk");
    let restart = |name| {
        let node: &Value = cluster.node(name);
        kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
        until("the node's end", || std::net::TcpStream::connect(node["listen"].as_str().unwrap()).err());
        let command: Vec<String> = serde_json::from_value(node["command"].clone()).unwrap();
        let running = Running(lab("slow-disk").arg(&control).arg("--").args(command).spawn().unwrap());
        // A replica that has yet to rejoin would wait for the node that the test kills, whatever its disk. Nodes that
        // start together can begin two generations, and then a replica rejoins twice, so these start in turn.
        until("the node to be ready", || cluster.is_ready(name).then_some(()));
        running
    };
    let mut stores = ["store-0", "store-1", "store-2"].map(restart);
    until("every replica to be current", || (cluster.ask("cluster", None)["missing_replicas"] == 0).then_some(()));
    let is_shared = |leads: &Vec<u64>| !leads.contains(&0) && leads.iter().sum::<u64>() == groups;
    until("each node to lead some groups", || Some(leads(&cluster)).filter(is_shared));

    std::fs::write(&control, format!("0 {SYNC_MS}")).unwrap();
    stores[1].0.kill().unwrap();
    // Only a shard with a quorum says that it does not have a trace, and these IDs fall in every shard.
    for id in 1..=100 {
        let read = || cluster.ask(&format!("traces/{id:032x}?revision=latest"), None);
        until("a leader", || (read()["state"] == "unknown").then_some(()));
    }
    std::fs::remove_file(&control).unwrap();
}
