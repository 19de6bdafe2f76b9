//! `backtrail remove-deleted-nodes`: removes the hosts whose Kubernetes Node was seen to be deleted.
//!
//! An autoscaler ends a machine without its agent's goodbye. Unlike an inventory, this says nothing of any host that was
//! never a node, or of a node that has no agent.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use anyhow::Context;
use backtrail_node::own_name;
use serde::Deserialize;
use serde_json::{Value, json};

use super::client::{Client, ClientArgs};
use super::inventory::read_names;
use super::text::harmless;

/// A host that is heard this long after its Node's deletion has outlived it, so its later silence means nothing.
const OUTLIVED_MS: i64 = 120_000;

/// Each node's name, and when it was first missed by the store's clock.
type Seen = BTreeMap<String, Option<i64>>;

#[derive(clap::Args)]
pub struct Args {
    /// All the cluster's nodes, as `kubectl get nodes -o json` prints them; - is standard input
    #[arg(value_name = "FILE")]
    nodes: PathBuf,

    /// The ConfigMap that remembers the nodes, as JSON. The command prints the ConfigMap to replace it with
    #[arg(long, value_name = "FILE")]
    seen: PathBuf,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
struct Fleet {
    hosts: Vec<Host>,
}

#[derive(Deserialize)]
struct Host {
    name: String,
    state: String,
    report_age_ms: Option<i64>,
}

#[derive(Deserialize)]
struct Cluster {
    now: String,
}

pub async fn run(Args { nodes, seen: file, client }: Args) -> anyhow::Result<()> {
    let (client, nodes) = (Client::new(&client)?, read_names(&nodes, true)?);
    let text = std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let mut config_map: serde_json::Map<String, Value> = serde_json::from_slice(&text).context("it is no ConfigMap")?;
    let before = config_map.get("data").and_then(|data| data["nodes"].as_str()).unwrap_or("{}");
    let before: Seen = serde_json::from_str(before).context("the ConfigMap's list of nodes is damaged")?;
    let now: jiff::Timestamp = client.read::<Cluster>("cluster", &[]).await?.now.parse()?;
    let (seen, gone) = compare(before, nodes, &client.read::<Fleet>("fleet", &[]).await?.hosts, now.as_millisecond());
    for name in gone {
        // A host stays in `seen` until it has departed, so the next run tries again.
        match client.post("fleet/removals", &json!({"host": name})).await {
            Ok(_) => eprintln!("Removed {}, whose Node was deleted.", harmless(&name)),
            Err(error) => eprintln!("warning: cannot remove {}: {error:#}", harmless(&name)),
        }
    }
    config_map.insert("data".into(), json!({"nodes": json!(seen).to_string()}));
    println!("{}", Value::Object(config_map));
    Ok(())
}

/// What to remember, and the hosts to remove.
fn compare(mut before: Seen, nodes: Vec<String>, hosts: &[Host], now_ms: i64) -> (Seen, Vec<String>) {
    // A machine that is built anew under its Node's name serves under a provisional one, beside the former host.
    let mut by_node = HashMap::<_, Vec<_>>::new();
    for host in hosts.iter().filter(|host| host.state != "departed") {
        by_node.entry(own_name(&host.name)).or_default().push(host);
    }
    let (mut seen, mut gone) = (Seen::from_iter(nodes.into_iter().map(|name| (name, None))), Vec::new());
    before.retain(|name, _| !seen.contains_key(name));
    for (name, missed_ms) in before {
        let (mut hosts, missed_ms) = (by_node.remove(&*name).unwrap_or_default(), missed_ms.unwrap_or(now_ms));
        // A host that has left may come back for a moment, when its DaemonSet replaces the agent.
        let may_return = hosts.is_empty() && now_ms < missed_ms + OUTLIVED_MS;
        hosts.retain(|host| host.report_age_ms.is_none_or(|age_ms| now_ms - age_ms < missed_ms + OUTLIVED_MS));
        gone.extend(hosts.iter().filter(|host| host.state == "silent").map(|host| host.name.clone()));
        if may_return || !hosts.is_empty() {
            seen.insert(name, Some(missed_ms));
        }
    }
    (seen, gone)
}

#[test]
fn only_a_silent_host_whose_node_was_deleted_is_removed() {
    let host =
        |name: &str, state: &str, age_ms| Host { name: name.into(), state: state.into(), report_age_ms: Some(age_ms) };
    let names = |names: &[&str]| Vec::from_iter(names.iter().map(ToString::to_string));
    let (seen, _) = compare(Seen::new(), names(&["dead", "dying", "not ready", "outliving"]), &[], 0);

    let hosts = ["dead", "not ready", "outside"].map(|name| host(name, "silent", 20_000));
    let hosts = Vec::from_iter(hosts.into_iter().chain(["dying", "outliving"].map(|name| host(name, "up", 0))));
    let (seen, gone) = compare(seen, names(&["not ready"]), &hosts, 30_000);
    assert_eq!(gone, ["dead"]);

    let hosts =
        [host("dead", "departed", 590_000), host("dying", "silent", 560_000), host("outliving", "silent", 20_000)];
    let (seen, gone) = compare(seen, names(&["not ready"]), &hosts, 600_000);
    assert_eq!((gone, Vec::from_iter(seen.into_keys())), (names(&["dying"]), names(&["dying", "not ready"])));
}

#[test]
fn a_deleted_nodes_provisional_host_is_removed_too() {
    let names = ["spot", "spot.provisional-0123abcd", "stays.provisional-0123abcd"];
    let hosts = names.map(|name| Host { name: name.into(), state: "silent".into(), report_age_ms: Some(20_000) });
    let (seen, _) = compare(Seen::new(), vec!["spot".into(), "stays".into()], &[], 0);
    assert_eq!(compare(seen, vec!["stays".into()], &hosts, 30_000).1, names[..2]);
}
