//! The ledger, the fleet and manual triggers.

use backtrail_api::{Config, Fleet, FleetHost, Stretch};
use backtrail_model::{Class, Counts, Ledger, RefusalReason, TraceId};
use serde_json::json;

use crate::support::*;

fn errors(fired: u64, stored: u64, reason: RefusalReason, refused: u64) -> Ledger {
    let mut ledger = Ledger::default();
    ledger[Class::Error as usize] = Counts { fired, stored, ..Counts::default() };
    ledger[Class::Error as usize].refused[reason as usize] = refused;
    ledger
}

#[tokio::test]
async fn the_ledger_adds_up_every_origin_and_epoch() {
    let node = Node::start().await;
    let mut host = FleetHost {
        lost: errors(5, 3, RefusalReason::OriginLost, 2),
        report_age_ms: Some(60_000),
        unknown: vec![Stretch { from_unix_ms: None, to_unix_ms: 2000 }],
        ..Default::default()
    };
    (host.entry.info.name, host.abrupt_losses) = ("host-0".into(), 1);
    host.status.ledger = errors(10, 6, RefusalReason::Overload, 1);
    node.store.state().fleet =
        Fleet { hosts: vec![host], forgotten: errors(4, 0, RefusalReason::Overload, 4), ..Fleet::default() };

    let ledger = node.ok("/api/v1/ledger").await;
    assert_eq!(
        ledger["error"],
        json!({"fired": 19, "merged": 0, "stored": 9, "refused": 7, "pending": 3, "dismissed": 0})
    );
    let refusal = |reason: &str, host: Option<&str>, count: u64| json!({"class": "error", "reason": reason, "host": host, "count": count});
    let refusals = [
        refusal("overload", Some("host-0"), 1),
        refusal("origin_lost", Some("host-0"), 2),
        refusal("overload", None, 4),
    ];
    assert_eq!((&ledger["refusals"], &ledger["manual"]["fired"]), (&json!(refusals), &json!(0)));
    let stretches = json!([{"from": null, "to": "1970-01-01T00:00:02.000000Z"}]);
    assert_eq!(ledger["unknown"], json!([{"host": "host-0", "lost_pools": 1, "stretches": stretches}]));
    let host = &node.ok("/api/v1/fleet").await["hosts"][0];
    assert_eq!((&host["state"], &host["fired"], &host["pending"]), (&json!("silent"), &json!(15), &json!(3)));

    let metrics = backtrail_node::Metrics::new(backtrail_node::Role::Store);
    node.store.state().api.clone().unwrap().export_metrics(&metrics);
    let line = "\nbacktrail_store_ledger_refused_triggers{class=\"error\",reason=\"origin_lost\"} 2\n";
    assert!(metrics.render().contains(line));

    let node = node.restart(Config::default()).await;
    let by_reason = json!({"overload": 5, "origin_lost": 2});
    until(async || node.ok("/api/v1/ledger/history").await["samples"][0]["refusals"] == by_reason).await;
}

#[tokio::test]
async fn a_trigger_is_accepted_only_once_it_is_committed() {
    let node = Node::start().await;
    let post = async |body: &'static str| {
        node.client.post(format!("{}/api/v1/triggers", node.url)).body(body).send().await.unwrap().status()
    };
    assert_eq!(post(r#"{"trace_id": "AB"}"#).await, 202);
    assert_eq!(post(r#"{"trace_id": "1", "related": ["2", "1", "2"]}"#).await, 202);
    let too_many = format!(r#"{{"trace_id": "1", "related": {:?}}}"#, ["2"; 33]).leak();
    let bad_related = r#"{"trace_id": "1", "related": ["2", "x"]}"#;
    for bad in ["", "{}", r#"{"trace_id": "0"}"#, r#"{"trace_id": 5}"#, bad_related, too_many] {
        assert_eq!(post(bad).await, 400, "{bad}");
    }
    node.store.state().down.insert(0);
    assert_eq!(post(r#"{"trace_id": "cd"}"#).await, 503);
    assert_eq!(node.store.state().triggered, [0xab, 1, 2].map(TraceId::from));
}

#[tokio::test]
async fn every_refusal_is_json_and_no_filter_is_ignored() {
    let node = Node::start().await;
    for (path, status) in [
        ("traces/%ff", 400),
        ("trace/1", 404),
        ("triggers", 405),
        ("ledger?host=a", 400),
        ("ledger/history?host=a", 400),
        ("fleet?state=silent", 400),
        ("thresholds?service=a", 400),
        ("cluster?node=a", 400),
        ("forwarding?shard=1", 400),
    ] {
        let (got, body) = node.get(&format!("/api/v1/{path}")).await;
        assert!(got == status && body["error"].as_str().is_some_and(|why| !why.is_empty()), "{path}: {got} {body}");
    }
    let status = node.client.post(format!("{}/api/v1/bulk/status?revision=2", node.url)).body(vec![1; 16]);
    assert_eq!(status.send().await.unwrap().status(), 400);
}

#[tokio::test]
async fn an_idle_host_whose_next_report_is_on_its_way_is_up() {
    let node = Node::start().await;
    node.store.state().fleet.hosts = vec![FleetHost { report_age_ms: Some(12_000), ..Default::default() }];
    assert_eq!(node.ok("/api/v1/fleet").await["hosts"][0]["state"], "up");
}

#[tokio::test]
async fn a_host_is_not_silent_for_the_time_in_which_the_store_could_not_hear_it() {
    let node = Node::start().await;
    for (deaf_ms, state) in [(58_000, "unknown"), (40_000, "silent")] {
        node.store.state().fleet.hosts = vec![FleetHost { report_age_ms: Some(60_000), deaf_ms, ..Default::default() }];
        assert_eq!(node.ok("/api/v1/fleet").await["hosts"][0]["state"], state);
    }
}
