//! Fetching, keeping and reading the rates of all requests.

use backtrail_api::Config;
use backtrail_query::slices::{Coverage, DOUBTFUL_ENTRIES, ENTRIES, Latecomer, Listing, Slice, Unreported};
use backtrail_wire::inquiry::{Inquiry, Period, SliceQuestion};
use backtrail_wire::tagged;
use bytes::Bytes;
use serde_json::{Value, json};

use crate::support::*;

/// In the ten seconds with this number, from 07:00 on, each of so many hosts served ten requests. There are two hosts.
fn slice(number: u64, hosts: u64) -> Slice {
    let period = Period { length_ms: 10_000, start_unix_ms: START_NS / 1_000_000 - 3_600_000 + number * 10_000 };
    let unreported = Unreported::of((hosts..2).map(|host| format!("host-{host}").into()).collect());
    let mut slice =
        Slice { coverage: Coverage { period, reports: hosts, counted_ms: 10_000, unreported }, ..Slice::default() };
    slice.operation(&"gateway".into(), KEY.operation("quote")).1.requests.count = 10 * hosts;
    slice
}

fn offer(node: &Node, coordinators: Vec<Vec<Slice>>) {
    offer_with(node, coordinators, Vec::new());
}

fn offer_with(node: &Node, coordinators: Vec<Vec<Slice>>, latecomers: Vec<Latecomer>) {
    node.store.state().inquirer = Some(Box::new(move |inquiry| {
        let answer = |(own, slices): (u64, &Vec<Slice>)| match &inquiry {
            Inquiry::Rates(SliceQuestion::Read { holder, periods }) => {
                let wanted = slices.iter().filter(|it| *holder == own && periods.contains(&it.coverage.period));
                tagged::encode(&Vec::from_iter(wanted.map(|slice| Bytes::from(slice.encode()))))
            }
            _ => tagged::encode(&Listing {
                holder: own,
                latecomers: latecomers.clone(),
                slices: slices.iter().map(|it| (it.coverage.period, it.coverage.reports)).collect(),
            }),
        };
        (0..).zip(&coordinators).map(|it| Some(answer(it).into())).collect()
    }));
}

/// The parameter for the end of the ten seconds with this number.
fn through(number: u64) -> String {
    format!("end={}", jiff::Timestamp::from_millisecond(slice(number, 0).coverage.period.end_unix_ms() as i64).unwrap())
}

async fn column(node: &Node, query: &str, field: &str) -> Value {
    items(&node.ok(&format!("/api/v1/rates?service=gateway&start=7d&{query}")).await["points"])
        .map(|it| it[field].clone())
        .collect()
}

async fn until_counted(node: &Node, query: &str, requests: Value) {
    until(async || column(node, query, "requests").await == requests).await;
}

#[tokio::test]
async fn the_fullest_version_of_each_interval_counts_and_what_it_lacks_is_marked() {
    let query = |rest: &str| format!("{}&{rest}", through(3));
    let node = Node::start().await;
    offer(&node, vec![vec![slice(0, 1), slice(1, 2), slice(3, 1)], vec![slice(0, 2), slice(1, 2)]]);
    until_counted(&node, &query(""), json!([20, 20, 0, 10])).await;
    assert_eq!(column(&node, &query(""), "complete").await, json!([true, true, false, false]));
    assert_eq!(column(&node, &query("step=15s"), "unreported_hosts").await, json!([[], ["host-1"]]));
    offer(&node, vec![vec![slice(0, 1), slice(3, 2)]]);
    until_counted(&node, &query(""), json!([20, 20, 0, 20])).await;

    assert_eq!(column(&node, &query("operation=quote&step=1m"), "requests").await, json!([]));
    node.put(&[seal(1, 0, vec![group("host-0", "gateway", [span(1, 0, "quote"), span(2, 1, "inner")])])]);
    assert_eq!(column(&node, &query("operation=quote&step=1m"), "requests").await, json!([60]));
    assert_eq!(column(&node, &query("operation=inner&step=500y"), "requests").await, json!([0]));
    assert_eq!(node.get("/api/v1/rates?start=1m&end=2m").await.0, 400);
}

#[tokio::test]
async fn rates_reach_a_new_node_are_repaired_from_it_and_outlast_their_detail() {
    let query = |rest: &str| format!("{}&{rest}", through(30));
    let (old, new) = (Node::start().await, Node::start().await);
    offer(&old, vec![(0..31).map(|number| slice(number, 2)).collect()]);
    until_counted(&old, &query("step=5m"), json!([600, 20])).await;
    old.store.state().inquirer = None;
    new.store.state().peers.extend(old.store.state().api.clone());
    until_counted(&new, &query("step=5m"), json!([600, 20])).await;

    std::fs::read_dir(old.dir.path().join("rates"))
        .unwrap()
        .for_each(|file| std::fs::write(file.unwrap().path(), "torn").unwrap());
    old.store.state().peers.extend(new.store.state().api.clone());
    until_counted(&old, &query("step=5m"), json!([600, 20])).await;

    new.store.state().elapsed_us = 48 * 3_600_000_000;
    let new = new.restart(Config::default()).await;
    until_counted(&new, &query("step=10s"), json!([600, 20])).await;
    new.store.state().elapsed_us = 72 * 3_600_000_000;
    until_counted(&new.restart(Config::default()).await, &query(""), json!([])).await;
}

#[tokio::test]
async fn rates_of_a_time_that_the_stores_clock_passes_twice_are_marked() {
    let node = Node::start().await;
    node.store.state().elapsed_us = 1_000_000_000;
    let complete = async || items(&column(&node, "", "complete").await).filter(|it| **it == true).count();
    offer(&node, vec![Vec::from_iter((358..420).map(|number| slice(number, 2)))]);
    until(async || complete().await == 62).await;
    // The clock goes back to the end of the second slice.
    node.store.state().elapsed_us = 0;
    offer(&node, vec![vec![slice(359, 2)]]);
    until(async || complete().await == 2).await;
    assert_eq!(column(&node, "step=5m", "complete").await, json!([false, false, false]));
}

#[tokio::test]
async fn a_point_is_complete_only_with_all_its_time_and_missing_time_is_shown_up_to_the_present() {
    let node = Node::start().await;
    assert!(items(&column(&node, "", "complete").await).next().is_some_and(|it| it == false));
    // The reports stop ten seconds into the third minute before the present.
    offer(&node, vec![Vec::from_iter((336..343).map(|number| slice(number, 2)))]);
    until_counted(&node, "step=1m", json!([120, 20, 0, 0])).await;
    assert_eq!(column(&node, "step=1m", "complete").await, json!([true, false, false, false]));
}

#[tokio::test]
async fn a_node_that_cannot_write_still_gives_the_rates_and_saves_them_once_it_can() {
    let node = Node::start().await;
    let folder = node.dir.path().join("rates");
    std::fs::write(&folder, "in the way").unwrap();
    offer(&node, vec![vec![slice(358, 2), slice(359, 2)]]);
    until_counted(&node, "", json!([20, 20])).await;
    std::fs::remove_file(&folder).unwrap();
    offer(&node, vec![vec![slice(357, 2)]]);
    until(async || std::fs::read_dir(&folder).is_ok_and(|files| files.count() == 3)).await;
    until_counted(&node, "", json!([20, 20, 20])).await;
}

#[tokio::test]
async fn a_latecomer_is_named_in_the_points_that_lack_it_also_once_their_detail_is_gone() {
    let query = |step: &str| format!("{}&step={step}", through(59));
    let node = Node::start().await;
    offer(&node, vec![(0..60).map(|number| slice(number, 2)).collect()]);
    until_counted(&node, &query("5m"), json!([600, 600])).await;
    let [since, until_heard] = [6, 18].map(|number| slice(number, 0).coverage.period.start_unix_ms);
    offer_with(&node, vec![Vec::new()], vec![Latecomer { name: "new".into(), starts_unix_ms: since..until_heard }]);
    let expected = json!([0, 1, 1, 0, 0, 0, 0, 0, 0, 0]);
    until(async || column(&node, &query("1m"), "unreported_count").await == expected).await;
    node.store.state().inquirer = None;
    node.store.state().elapsed_us = 48 * 3_600_000_000;
    let node = node.restart(Config::default()).await;
    until_counted(&node, &query("10s"), json!([600, 600])).await;
    assert_eq!(column(&node, &query("10s"), "unreported_hosts").await, json!([["new"], []]));
}

#[tokio::test]
async fn requests_that_may_be_calls_from_inside_leave_the_fleets_sum_incomplete() {
    let (node, mut slice) = (Node::start().await, slice(0, 2));
    for (part, count) in [(ENTRIES, 15), (DOUBTFUL_ENTRIES, 5)] {
        slice.operation(&part.into(), backtrail_model::OperationKey::OTHERS).1.requests.count = count;
    }
    offer(&node, vec![vec![slice]]);
    until_counted(&node, &through(0), json!([20])).await;
    assert_eq!(column(&node, &through(0), "complete").await, json!([true]));
    let point = &node.ok(&format!("/api/v1/rates?start=7d&{}", through(0))).await["points"][0];
    assert_eq!(json!([point["requests"], point["unattributed"], point["complete"]]), json!([15, 5, false]));
}

#[tokio::test]
async fn as_many_marked_parents_as_chance_gives_leave_the_fleets_sum_complete() {
    for (marked, is_complete) in [(11, true), (40, false)] {
        let (node, mut slice) = (Node::start().await, slice(0, 2));
        for (part, count) in [(ENTRIES, 750_000), (DOUBTFUL_ENTRIES, marked)] {
            slice.operation(&part.into(), backtrail_model::OperationKey::OTHERS).1.requests.count = count;
        }
        offer(&node, vec![vec![slice]]);
        until_counted(&node, &through(0), json!([20])).await;
        let point = &node.ok(&format!("/api/v1/rates?start=7d&{}", through(0))).await["points"][0];
        assert_eq!(json!([point["unattributed"], point["complete"]]), json!([marked, is_complete]));
    }
}
