//! Reads and searches with `draft=true`.

use backtrail_api::Absence;
use backtrail_model::{Seal, TraceId};
use serde_json::{Value, json};

use crate::rulings::plain;
use crate::support::*;

fn numbers(found: &Value) -> Vec<u64> {
    items(&found["traces"]).map(|it| u64::from_str_radix(it["trace_id"].as_str().unwrap(), 16).unwrap()).collect()
}

#[tokio::test]
async fn a_draft_is_shown_only_to_those_who_ask_and_is_never_complete() {
    let node = Node::start().await;
    node.store.state().drafts = vec![None, Some(Vec::new()), Some(vec![plain(1, 0)])];
    node.store.state().absences.insert(TraceId::from(1), Absence::Pending);
    let state = |it: &Value| json!(["settling", "revision", "latest_revision", "complete"].map(|key| &it[key]));
    for path in ["1?draft=true", "1?draft=true&revision=latest", "1/outline?draft=true"] {
        let draft = node.ok(&format!("/api/v1/traces/{path}")).await;
        assert_eq!(state(&draft), json!([true, null, null, false]));
        assert_eq!(json!([draft["verdict"], draft["gap_count"], draft["stored_at"]]), json!(["unverified", 1, null]));
    }
    assert_eq!(names(&node.ok("/api/v1/traces/1?draft=true").await), ["work"]);
    for query in ["", "draft=false", "revision=latest", "revision=1&draft=true"] {
        assert_eq!(node.get(&format!("/api/v1/traces/1?{query}")).await.1["state"], "pending", "{query}");
    }
    assert_eq!(node.get("/api/v1/traces/1?draft=yes").await.0, 400);
    assert_eq!(node.get("/api/v1/traces/2?draft=true").await.1["state"], "unknown");
    for query in ["", "draft=true&verdict=complete"] {
        assert_eq!(numbers(&node.ok(&format!("/api/v1/traces?{query}")).await), [0; 0]);
    }
    let found = node.ok("/api/v1/traces?draft=true").await;
    assert_eq!(
        json!([state(&found["traces"][0]), found["unsearched_drafts"]]),
        json!([[true, null, null, false], true])
    );

    node.put(&[plain(1, 0)]);
    assert_eq!(state(&node.ok("/api/v1/traces/1?draft=true").await), json!([false, 1, 1, true]));
    assert_eq!(numbers(&node.ok("/api/v1/traces?draft=true&verdict=unverified").await), [0; 0]);
}

#[tokio::test]
async fn paging_lists_each_trace_once_though_drafts_are_stored_meanwhile_with_an_earlier_start() {
    for (limit, stored_before_page) in [1, 3, 7].into_iter().flat_map(|limit| [1, 2, 3].map(|page| (limit, page))) {
        let node = Node::start().await;
        let share = |rest| Vec::from_iter((1..=24).filter(|trace| trace % 3 == rest).map(|trace| plain(trace, 0)));
        node.put(&share(0));
        // A trace that has moved is on two coordinators, and one that has just been stored is still on its own.
        node.store.state().drafts = vec![Some(share(1)), Some(share(2)), Some(vec![plain(22, 0), plain(21, 0)])];
        let (mut listed, mut page) = (Vec::new(), String::new());
        for number in 0.. {
            if number == stored_before_page {
                let mut seals: Vec<Seal> = [share(1), share(2)].concat();
                seals.iter_mut().skip(8).for_each(|seal| seal.headline.start_unix_ns -= 9_500_000);
                node.put(&seals);
                node.store.state().drafts.truncate(1);
            }
            let found = node.ok(&format!("/api/v1/traces?draft=true&limit={limit}&page={page}")).await;
            assert!(numbers(&found).len() <= limit && found["unsearched_drafts"] == false);
            listed.extend(numbers(&found));
            let Some(next) = found["next"].as_str() else { break };
            page = next.to_owned();
        }
        assert!(listed[..limit].iter().copied().eq((1..=24).rev().take(limit)), "{listed:?}");
        listed.sort_unstable();
        assert_eq!(listed, Vec::from_iter(1..=24), "by {limit}, stored before page {stored_before_page}");
    }
}

#[tokio::test]
async fn paging_lists_a_draft_that_moves_onto_a_page_that_has_been_read() {
    for is_stored in [true, false] {
        let node = Node::start().await;
        let mut moved = vec![plain(2, 0), plain(3, 0)];
        node.put(&[plain(1, 0), plain(4, 0)]);
        node.store.state().drafts = vec![Some(moved.clone())];
        let mut found = node.ok("/api/v1/traces?draft=true&limit=1").await;
        moved.iter_mut().for_each(|seal| seal.headline.start_unix_ns = plain(5, 0).headline.start_unix_ns);
        node.store.state().drafts = vec![Some(moved.clone())];
        if is_stored {
            node.put(&moved);
        }
        assert_eq!(numbers(&node.ok("/api/v1/traces?draft=true").await), [3, 2, 4, 1]);
        let mut listed = numbers(&found);
        while let Some(next) = found["next"].as_str() {
            found = node.ok(&format!("/api/v1/traces?draft=true&limit=1&page={next}")).await;
            assert_eq!(found["unsearched_drafts"], false);
            listed.extend(numbers(&found));
        }
        assert_eq!(listed, [4, 3, 2, 1], "stored: {is_stored}");
    }
}

#[tokio::test]
async fn a_later_page_says_so_if_there_were_too_many_drafts_to_follow() {
    let node = Node::start().await;
    node.store.state().drafts = vec![Some((1..=102).map(|trace| plain(trace, 0)).collect())];
    for (limit, has_lost_track) in [(1, true), (2, false)] {
        let first = node.ok(&format!("/api/v1/traces?draft=true&limit={limit}")).await;
        let second = node.ok(&format!("/api/v1/traces?draft=true&page={}", first["next"].as_str().unwrap())).await;
        assert_eq!(json!([first["unsearched_drafts"], second["unsearched_drafts"]]), json!([false, has_lost_track]));
    }
}

#[tokio::test]
async fn a_search_that_reaches_no_coordinator_says_so() {
    let node = Node::start().await;
    for draft in [true, false] {
        assert_eq!(node.ok(&format!("/api/v1/traces?draft={draft}")).await["unsearched_drafts"], draft);
    }
}

#[tokio::test]
async fn a_coordinator_that_runs_out_of_time_costs_no_stored_trace_and_says_so() {
    let node = Node::start().await;
    node.put(&[seal(1, 0, vec![group("h", "rare", [span(1, 0, "work")])])]);
    node.store.state().drafts = vec![Some((2..1000).map(|trace| plain(trace, 0)).collect())];
    let found = node.ok("/api/v1/traces?draft=true&service=rare").await;
    assert_eq!((numbers(&found), &found["unsearched_drafts"]), (vec![1], &json!(true)));
}
