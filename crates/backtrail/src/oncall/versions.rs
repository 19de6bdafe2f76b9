//! The part of `backtrail status` that says which nodes run which release.

use std::collections::BTreeMap;

use backtrail_model::version::{Build, Version};
use serde::Deserialize;
use serde_json::Value;

use super::text::{count, harmless, table};

/// One line if all nodes run one release, and otherwise a table with up to `most` names in a row.
pub fn show(cluster: &Value, fleet: &Value, most: usize) -> String {
    let roles =
        [("store node", &cluster["stores"]), ("coordinator", &cluster["coordinators"]), ("agent", &fleet["hosts"])];
    let mut names = BTreeMap::<(Build, &str), Vec<&str>>::new();
    for (role, nodes) in roles {
        for node in nodes.as_array().into_iter().flatten().filter(|node| node["state"] != "departed") {
            if let Ok(build) = Build::deserialize(&node["build"]) {
                names.entry((build, role)).or_default().extend(node["name"].as_str());
            }
        }
    }
    let builds = || names.keys().map(|(build, _)| build);
    let oldest = builds().min_by_key(|build| build.format_version);
    let Some((oldest, version)) = oldest.zip(Version::deserialize(&cluster["cluster_version"]).ok()) else {
        return String::new();
    };
    let row = |((build, role), names): (&(Build, &str), &Vec<&str>)| {
        let listed = names[..names.len().min(most)].join(", ") + if names.len() > most { ", ..." } else { "" };
        [build.release.to_string(), build.format_version.to_string(), count(names.len() as u64, role), listed]
    };
    let mut lines = if builds().all(|build| build == oldest) {
        format!("Cluster version {version}. Every node runs {}.\n", harmless(&oldest.release))
    } else {
        format!(
            "Cluster version {version}.\n{}",
            table(["RELEASE", "VERSION", "NODES", "NAMES"], names.iter().map(row))
        )
    };
    if oldest.format_version > version {
        lines += "To finish the upgrade, run `backtrail stores raise-version`. Until then you can go back.\n";
    }
    lines + "\n"
}

#[test]
fn a_mixed_cluster_is_listed_by_release_and_a_finished_roll_asks_for_the_raise() {
    use serde_json::json;

    let node = |name, minor: u8| json!({"name": name, "build": {"release": format!("0.{minor}.0"), "format_version": minor + 4}});
    let cluster = json!({"cluster_version": 10, "stores": [node("s0", 7)], "coordinators": [node("c0", 7)]});
    let mixed = show(&cluster, &json!({"hosts": [node("a", 6), node("b", 6), node("c", 7), {"name": "declared"}]}), 1);
    let lines: Vec<_> = mixed.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect();
    let rows =
        ["0.6.0 10 2 agents a, ...", "0.7.0 11 1 agent c", "0.7.0 11 1 coordinator c0", "0.7.0 11 1 store node s0", ""];
    assert_eq!(lines[2..], rows);
    let rolled = show(&cluster, &json!({"hosts": [node("a", 7)]}), 1);
    assert!(rolled.starts_with("Cluster version 10. Every node runs 0.7.0.\nTo finish the upgrade"), "{rolled}");
}
