//! Declaring which hosts exist.

use backtrail_api::FleetHost;
use serde_json::{Value, json};

use crate::support::*;

fn names(numbers: std::ops::Range<usize>) -> Vec<String> {
    numbers.map(|number| format!("host-{number}")).collect()
}

fn set_fleet(node: &Node, size: usize) {
    let host = |name: String| {
        let mut host = FleetHost { report_age_ms: Some(0), ..FleetHost::default() };
        host.entry.info.name = name.into();
        host
    };
    node.store.state().fleet.hosts = names(0..size).into_iter().map(host).collect();
    node.store.state().fleet.inventory = None;
}

async fn put(node: &Node, body: Value) -> u16 {
    let request = node.client.put(format!("{}/api/v1/inventory", node.url)).body(body.to_string());
    request.send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn an_inventory_that_drops_many_hosts_changes_nothing_unless_it_is_confirmed() {
    let node = Node::start().await;
    for (size, kept, status) in
        [(0, 0, 409), (2, 1, 200), (3, 1, 409), (4, 2, 200), (9, 6, 409), (100, 90, 200), (100, 89, 409)]
    {
        set_fleet(&node, size);
        assert_eq!(put(&node, json!({"hosts": names(0..kept)})).await, status, "{kept} of {size}");
        assert_eq!(node.ok("/api/v1/inventory").await["hosts"].is_null(), status == 409);
    }
    assert_eq!(put(&node, json!({"hosts": names(0..50), "confirm": true})).await, 200);
    assert_eq!(node.ok("/api/v1/inventory").await["unlisted"], json!(names(50..100)));
    assert_eq!(put(&node, json!({"hosts": names(0..50)})).await, 200, "the others are up, so they stay");
    node.store.state().fleet.hosts[50..].iter_mut().for_each(|host| host.report_age_ms = Some(60_000));
    assert_eq!(put(&node, json!({"hosts": names(0..50)})).await, 409, "the others would be cleared");
}

#[tokio::test]
async fn a_malformed_inventory_is_refused() {
    let node = Node::start().await;
    let bad_names = ["", "web-1\n", &"x".repeat(256), backtrail_model::RosterEntry::UNCONFIRMED];
    let bad_bodies = [json!({}), json!({"hosts": "a"}), json!({"hosts": [1]}), json!({"hosts": ["a"], "force": true})];
    for body in bad_names.map(|name| json!({"hosts": ["a", name]})).into_iter().chain(bad_bodies) {
        assert_eq!(put(&node, body.clone()).await, 400, "{body}");
    }
    assert_eq!(node.store.state().fleet.inventory, None);
}

#[tokio::test]
async fn silent_hosts_and_an_unconfirmed_roster_show_in_the_metrics() {
    let node = Node::start().await;
    set_fleet(&node, 3);
    node.store.state().fleet.hosts[0].report_age_ms = None;
    node.store.state().fleet.is_unconfirmed = true;
    let metrics = backtrail_node::Metrics::new(backtrail_node::Role::Store);
    node.store.state().api.clone().unwrap().export_metrics(&metrics);
    assert_eq!(node.ok("/api/v1/fleet").await["roster_confirmed"], false);
    for line in ["fleet_hosts{state=\"silent\"} 1", "fleet_hosts{state=\"up\"} 2", "roster_unconfirmed 1"] {
        assert!(metrics.render().contains(&format!("\nbacktrail_store_{line}\n")), "{line}");
    }
    node.client.post(format!("{}/api/v1/fleet/confirmation", node.url)).send().await.unwrap();
    assert_eq!(node.ok("/api/v1/inventory").await["roster_confirmed"], true);
}
