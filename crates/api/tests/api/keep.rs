//! Triggers by a search, and from alerts.

use std::sync::mpsc;

use backtrail_model::{Class, HostId};
use backtrail_wire::inquiry::{FleetMatches, Inquiry, Match, Matches, PoolSearch};
use backtrail_wire::tagged;
use serde_json::{Value, json};

use crate::support::*;

/// One coordinator is silent, and two hear a host each. Nobody hears the host `c`.
async fn with_coordinators() -> (Node, mpsc::Receiver<PoolSearch>) {
    let (node, (sink, searches)) = (Node::start().await, mpsc::channel());
    let answer = |host: &str, traces: [u64; 2], reached_age_ms: Option<u64>| {
        let least = traces.map(|order| Match { order, trace: u128::from(order).into() }).into();
        let (roster, answered) = (["a", "b", "c"].map(Into::into).into(), vec![(HostId::of(host), reached_age_ms)]);
        Some(tagged::encode(&FleetMatches { matches: Matches { least, has_more: false }, roster, answered }).into())
    };
    node.store.state().inquirer = Some(Box::new(move |inquiry| {
        let Inquiry::Search(search) = inquiry else { return Vec::new() };
        sink.send(search).unwrap();
        vec![None, answer("a", [1, 3], None), answer("b", [1, 2], Some(5_000))]
    }));
    (node, searches)
}

async fn post(node: &Node, path: &str, body: Value) -> (u16, Value) {
    let answer = node.client.post(format!("{}/api/v1/{path}", node.url)).json(&body).send().await.unwrap();
    (answer.status().as_u16(), answer.json().await.unwrap())
}

#[tokio::test]
async fn the_newest_matches_are_triggered_once_and_hosts_that_fell_short_are_named() {
    let (node, searches) = with_coordinators().await;
    let (status, kept) =
        post(&node, "triggers", json!({"attributes": {"parcel.id": 8812}, "since": "30s", "limit": 2})).await;
    assert_eq!((status, &kept["trace_ids"]), (202, &json!([1, 2].map(|trace| format!("{trace:032x}")))));
    assert_eq!(
        json!([kept["more"], kept["unanswered_hosts"], kept["unfinished_hosts"][0]["host"]]),
        json!([true, ["c"], "b"])
    );
    assert_eq!(searches.recv().unwrap().age_ms, 0..=30_000);
    post(&node, "triggers", json!({"baseline": true})).await;
    let kept =
        Vec::from_iter(node.store.state().kept.iter().map(|it| (it.traces.len(), it.class, it.cause.is_baseline())));
    assert_eq!(kept, [(2, Class::Manual, false), (3, Class::Slow, true)]);
    post(&node, "triggers", json!({"baseline": true, "attributes": {"country": "NO"}})).await;
    assert_eq!(node.store.state().kept.last().unwrap().cause.rule, "baseline:search:filtered");

    node.store.state().inquirer = None;
    assert_eq!(post(&node, "triggers", json!({"service": "rates"})).await.0, 503);
}

#[tokio::test]
async fn a_search_that_makes_no_sense_asks_no_host() {
    let (node, searches) = with_coordinators().await;
    for body in [
        json!({}),
        json!({"servce": "rates"}),
        json!({"service": ""}),
        json!({"service": "x".repeat(5000)}),
        json!({"service": "rates", "limit": 1001}),
        json!({"service": "rates", "since": "10s", "until": "20s"}),
        json!({"min_duration": "5"}),
        json!({"attributes": {"a": [1]}}),
        json!({"attributes": {"": " y"}}),
        json!({"attributes": ["a>b"]}),
        json!({"attributes": vec!["a=1"; 17]}),
    ] {
        assert_eq!(post(&node, "triggers", body.clone()).await.0, 400, "{body}");
    }
    assert!(searches.try_recv().is_err());
}

#[tokio::test]
async fn firing_alerts_start_one_search_for_each_service() {
    let (node, searches) = with_coordinators().await;
    let alerts = json!({"version": "4", "alerts": [
        {"status": "firing", "labels": {"alertname": "Slow", "service": "rates", "instance": "a", "min_duration": "1s"}},
        {"status": "firing", "labels": {"alertname": "Slow", "service": "rates", "instance": "b", "min_duration": "1s"}},
        {"status": "resolved", "labels": {"alertname": "Slow", "service": "customs"}},
        {"status": "firing", "labels": {"alertname": "DiskFull"}},
    ]});
    let (status, answer) = post(&node, "alerts?limit=7", alerts).await;
    assert_eq!(
        json!([status, answer["kept"][0]["service"], answer["skipped"][0]["alert"]]),
        json!([202, "rates", "DiskFull"])
    );
    let asked = Vec::from_iter(searches.try_iter().map(|it| (it.service, it.min_duration_ns, it.limit)));
    assert_eq!(asked, [(Some("rates".into()), Some(1_000_000_000), 7)]);
    assert_eq!(node.store.state().kept[0].cause.rule, "alert:Slow");
    assert_eq!(post(&node, "alerts", json!({})).await.0, 400);
}

#[tokio::test]
async fn an_alert_that_cannot_be_searched_for_does_not_stop_the_others() {
    let (node, _searches) = with_coordinators().await;
    let alerts = json!({"alerts": [
        {"labels": {"alertname": "Long", "service": "rates", "operation": "x".repeat(5000)}},
        {"labels": {"alertname": "Bare", "service": "rates", "min_duration": "5"}},
        {"labels": {"alertname": "Slow", "service": "rates"}},
    ]});
    let (status, answer) = post(&node, "alerts", alerts.clone()).await;
    assert_eq!(status, 202, "{answer}");
    let names = ["kept", "skipped"].map(|list| Vec::from_iter(items(&answer[list]).map(|it| &it["alert"])));
    assert_eq!(json!(names), json!([["Slow"], ["Long", "Bare"]]));
    assert_eq!(post(&node, "alerts?limit=1001", alerts).await.0, 400);
}

#[tokio::test]
async fn a_message_about_a_whole_fleet_is_taken_and_each_of_its_alerts_is_listed() {
    let (node, _searches) = with_coordinators().await;
    let alert = |name: &str| json!({"labels": {"alertname": name, "job": "rates"}, "generatorURL": "q".repeat(1200)});
    let alerts = [vec![alert("Errors"); 2000], vec![alert("Slow"); 2000]].concat();
    let (status, answer) = post(&node, "alerts", json!({"alerts": alerts, "truncatedAlerts": 5})).await;
    assert_eq!(status, 202, "{answer}");
    let names = ["kept", "skipped"].map(|list| Vec::from_iter(items(&answer[list]).map(|it| &it["alert"])));
    assert_eq!(json!(names), json!([["Errors"], ["Slow", ""]]));
}

#[tokio::test]
async fn a_baseline_takes_only_requests_whose_entry_has_ended_well_and_to_which_no_host_objects() {
    let node = Node::start().await;
    node.store.state().inquirer = Some(Box::new(|inquiry| {
        let Inquiry::Search(search) = inquiry else { return Vec::new() };
        let found = match search.vetted.is_empty() {
            true => Vec::from_iter((1..=5).map(|trace| (trace, 7)).take(search.limit)),
            false => [1, 3, 4, 5].map(|it| (it, Match::ENDED_WELL)).into_iter().chain([(1, Match::UNWELL)]).collect(),
        };
        let least = found.into_iter().map(|(trace, order): (u128, _)| Match { order, trace: trace.into() }).collect();
        let (matches, answered) = (Matches { least, has_more: false }, vec![(HostId::of("a"), None)]);
        vec![Some(tagged::encode(&FleetMatches { matches, roster: vec!["a".into()], answered }).into())]
    }));
    let (_, kept) = post(&node, "triggers", json!({"baseline": true, "limit": 2})).await;
    assert_eq!(kept["trace_ids"], json!([3, 4].map(|trace| format!("{trace:032x}"))));
}
