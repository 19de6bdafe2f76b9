//! The revisions that rulings make, as reads, polls and searches show them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use backtrail_model::open_calls::{OpenCall, OpenCalls};
use backtrail_model::ruling::{Change, Cohort, Decree, HostSum, Ruling};
use backtrail_model::version::Version;
use backtrail_model::{Cause, Doubt, Gap, GapReason, HostId, Seal, TraceId};
use serde_json::{Value, json};

use crate::support::*;

const SEALER: u64 = 7;

/// The seal in a batch, with a doubt for each of these silent hosts.
pub fn filed(mut seal: Seal, batch: u64, silent: &[&str]) -> Seal {
    let doubt = |host: &&str| Gap { cause: Some(Doubt::Unreachable), ..gap(host, GapReason::Unverified, 0) };
    seal.gaps.extend(silent.iter().map(doubt));
    (seal.attempt.sealer, seal.filing.cohort) = (SEALER, Some(Cohort::of(batch, &seal.gaps)));
    seal
}

pub fn decree(serial: u64, rulings: impl IntoIterator<Item = Ruling>) -> Decree {
    Decree { author: SEALER, serial, since_unix_us: 0, rulings: rulings.into_iter().collect() }
}

fn added(batches: RangeInclusive<u64>, host: &str, cause: Doubt) -> Ruling {
    let change = Change::Doubt { host: host.into(), cause, detail: "a detail".into() };
    Ruling { sealer: SEALER, batches, silent: None, except: Vec::new(), change }
}

pub fn lost(batches: RangeInclusive<u64>, host: &str) -> Ruling {
    added(batches, host, Doubt::Crashed)
}

pub fn lift(batch: u64, host: &str, silent: &[&str], except: &[u128]) -> Ruling {
    let silent = Some(HostSum::of(silent.iter().map(|name| HostId::of(name))));
    let (except, change) = (except.iter().map(|&trace| trace.into()).collect(), Change::Lift(HostId::of(host)));
    Ruling { sealer: SEALER, batches: batch..=batch, silent, except, change }
}

pub fn plain(trace: u64, base: u32) -> Seal {
    seal(trace, base, vec![group("h", "s", [span(u64::from(base) + 1, 0, "work")])])
}

/// Each revision as its number of spans and the hosts of its gaps. A poll and a search must agree with the reads.
async fn revisions(node: &Node, trace: u64) -> Vec<String> {
    let latest = node.ok(&format!("/api/v1/traces/{trace:x}?revision=latest")).await;
    let (mut shown, mut completes) = (Vec::new(), Vec::new());
    for number in 1..=latest["revision"].as_u64().unwrap() {
        let read = node.ok(&format!("/api/v1/traces/{trace:x}?revision={number}")).await;
        assert_eq!((&read["revision"], &read["latest_revision"]), (&json!(number), &latest["revision"]));
        let hosts = items(&read["gaps"]).map(|gap| format!(" {}", gap["host"].as_str().unwrap()));
        shown.push(format!("{}{}", names(&read).len(), hosts.collect::<String>()));
        completes.push(read["complete"].clone());
    }
    let id = TraceId::from(u128::from(trace));
    let status = || node.client.post(format!("{}/api/v1/bulk/status", node.url));
    let polled: Value =
        status().json(&json!({"trace_ids": [id.to_string()]})).send().await.unwrap().json().await.unwrap();
    assert_eq!(Vec::from_iter(items(&polled["traces"][0]["revisions"]).map(|it| it["complete"].clone())), completes);
    let glance = status().body(id.0.to_vec()).send().await.unwrap().bytes().await.unwrap();
    assert_eq!(glance[..], [shown.len() as u8, u8::from(latest["complete"] == true)]);
    for verdict in ["complete", "unverified", "partial"] {
        let found = node.ok(&format!("/api/v1/traces?verdict={verdict}")).await;
        let row = items(&found["traces"]).find(|row| row["trace_id"] == latest["trace_id"]);
        assert_eq!(row.map(|row| &row["revision"]), Some(&latest["revision"]).filter(|_| latest["verdict"] == verdict));
        let counted = node.ok(&format!("/api/v1/kinds?verdict={verdict}")).await;
        assert_eq!((&counted["total"], &counted["unconfirmed"]), (&json!(items(&found["traces"]).count()), &json!(0)));
    }
    shown
}

#[tokio::test]
async fn a_doubt_is_one_revision_however_often_it_is_ruled_and_later_seals_keep_it() {
    let node = Node::start().await;
    node.put(&[filed(plain(1, 0), 1, &[]), filed(plain(2, 0), 3, &[]), filed(plain(3, 0), 1, &[])]);
    node.store.rule(&decree(1, [lost(0..=2, "a")]));
    node.store.rule(&decree(2, [lost(1..=1, "a")]));
    node.put(&[filed(plain(1, 1), 600, &[])]);
    node.store.rule(&decree(3, [lost(1..=1, "a"), lost(1..=1, "b"), lost(1..=1, "c")]));
    assert_eq!(revisions(&node, 1).await, ["1", "1 a", "2 a", "2 a b c"]);
    assert_eq!(revisions(&node, 2).await, ["1"]);
    assert_eq!(revisions(&node, 3).await, ["1", "1 a", "1 a b c"]);
}

#[tokio::test]
async fn a_ruling_changes_no_seal_that_follows_it_until_it_is_made_again() {
    let node = Node::start().await;
    node.store.rule(&decree(1, [lost(1..=1, "a")]));
    node.put(&[filed(plain(1, 0), 1, &[])]);
    assert_eq!(revisions(&node, 1).await, ["1"]);
    node.store.rule(&decree(2, [lost(1..=1, "a")]));
    assert_eq!(revisions(&node, 1).await, ["1", "1 a"]);
}

#[tokio::test]
async fn a_lift_spares_its_exceptions_other_cohorts_later_seals_and_other_gaps() {
    let node = Node::start().await;
    node.put(&[1, 2, 3].map(|trace| filed(plain(trace, 0), 1, &["a", "b"])));
    let partial = Seal { gaps: vec![gap("slow", GapReason::Running, 0)], ..plain(5, 0) };
    node.put(&[filed(plain(3, 1), 2, &["a", "b"]), filed(plain(4, 0), 1, &["a"]), filed(partial, 1, &["a", "b"])]);
    node.store.rule(&decree(1, [lift(1, "a", &["a", "b"], &[2])]));
    assert_eq!(revisions(&node, 1).await, ["1 a b", "1 b"]);
    node.store.rule(&decree(2, [lift(1, "b", &["a", "b"], &[]), lift(1, "a", &["a", "b"], &[2])]));
    assert_eq!(revisions(&node, 1).await, ["1 a b", "1 b", "1"]);
    assert_eq!(revisions(&node, 2).await, ["1 a b", "1 a"]);
    assert_eq!(revisions(&node, 3).await, ["1 a b", "2 a b"]);
    assert_eq!(revisions(&node, 4).await, ["1 a"]);
    assert_eq!(revisions(&node, 5).await, ["1 slow a b", "1 slow b", "1 slow"]);
}

#[tokio::test]
async fn silence_gives_way_to_a_loss_with_no_complete_revision_between() {
    let node = Node::start().await;
    node.put(&[filed(plain(1, 0), 1, &["a"])]);
    node.store.rule(&decree(1, [lift(1, "a", &["a"], &[]), lost(1..=1, "a")]));
    assert_eq!(revisions(&node, 1).await, ["1 a", "1 a"]);
    assert_eq!(node.ok("/api/v1/traces/1?revision=2").await["gaps"][0]["cause"], "crashed");
}

#[tokio::test]
async fn an_added_silence_ends_only_with_a_seal_that_has_heeded_it() {
    let node = Node::start().await;
    node.put(&[filed(plain(1, 0), 1, &[]), filed(plain(2, 0), 1, &["a"])]);
    node.store.rule(&decree(1, [added(1..=1, "a", Doubt::Unreachable)]));
    node.store.rule(&decree(2, [lift(1, "a", &["a"], &[])]));
    let mut heeding = plain(1, 2);
    heeding.filing.heeded = node.put(&[plain(1, 1)]);
    node.put(&[heeding]);
    assert_eq!(revisions(&node, 1).await, ["1", "1 a", "2 a", "3"]);
    assert_eq!(revisions(&node, 2).await.last().unwrap(), "1 a");
}

/// A trace that was kept because `entry` fell silent. `own` is its one gap, and its one open call leads to `callee`.
fn undecided(trace: u64, own: Option<Gap>, callee: Option<&str>) -> Seal {
    let mut seal = plain(trace, 0);
    seal.triggers[0].cause = Cause { is_undecided: true, silent_host: "entry".into(), ..Cause::default() };
    let hosts = Vec::from_iter(callee.map(|name| HostId::of(name).into()));
    seal.headline.open_calls = OpenCalls(Some([OpenCall { span: 1, hosts, ..OpenCall::default() }].into()));
    seal.gaps.extend(own);
    filed(seal, trace, &[])
}

#[tokio::test]
async fn a_search_by_class_or_doubt_agrees_with_a_read_after_any_ruling() {
    let node = Node::start().await;
    node.store.state().version = Version::NEWEST;
    let doubt = |host, cause, span| Some(Gap { cause: Some(cause), ..gap(host, GapReason::Unverified, span) });
    let owns = [
        None,
        doubt("entry", Doubt::Crashed, 1),
        doubt("other", Doubt::Crashed, 1),
        doubt("other", Doubt::Crashed, 0),
        doubt("other", Doubt::Late, 1),
    ];
    let (mut trace, mut rulings) = (0, Vec::new());
    for (own, callee) in owns.iter().flat_map(|own| [(own, None), (own, Some("other"))]) {
        for host in ["entry", "other", backtrail_model::RosterEntry::OTHERS] {
            for cause in [Doubt::Crashed, Doubt::Unreachable] {
                trace += 1;
                node.put(&[undecided(trace, own.clone(), callee)]);
                rulings.push(added(trace..=trace, host, cause));
            }
        }
    }
    for callee in [None, Some("other")] {
        trace += 1;
        let mut seal = plain(trace, 0);
        seal.headline.open_calls = undecided(trace, None, callee).headline.open_calls;
        seal.gaps.extend(doubt("other", Doubt::Unreachable, 1));
        node.put(&[filed(seal, trace, &["bystander"])]);
        rulings.push(lift(trace, "other", &["other", "bystander"], &[]));
    }
    node.store.rule(&decree(1, rulings));
    let mut reads = Vec::new();
    for trace in 1..=trace {
        let [first, last] = ["1", "latest"].map(|revision| format!("/api/v1/traces/{trace:x}?revision={revision}"));
        let (first, last) = (node.ok(&first).await, node.ok(&last).await);
        assert_eq!((&first["class"], &first["cause"]), (&last["class"], &last["cause"]), "{trace}");
        let is_lifted = items(&last["gaps"]).count() < items(&first["gaps"]).count();
        assert!(first["doubt"] != "near" || last["doubt"] == "near" || is_lifted, "{trace}");
        reads.push(last);
    }
    for (key, value) in [("class", "undecided"), ("class", "cleared"), ("doubt", "near"), ("doubt", "remote")] {
        let found = node.ok(&format!("/api/v1/traces?{key}={value}&limit=100")).await;
        let ids = |traces: Vec<&Value>| BTreeSet::from_iter(traces.iter().map(|it| it["trace_id"].to_string()));
        let read = ids(reads.iter().filter(|read| read[key] == value).collect());
        assert!(!read.is_empty());
        assert_eq!(ids(items(&found["traces"]).collect()), read, "{key}={value}");
    }
}

#[tokio::test]
async fn a_ruling_from_before_version_13_makes_the_revision_that_it_always_has() {
    let node = Node::start().await;
    node.store.state().version = Version::NEWEST;
    let own = Gap { cause: Some(Doubt::Crashed), ..gap("other", GapReason::Unverified, 1) };
    node.put(&[undecided(1, Some(own), None)]);
    let former = |host| {
        let ruling = lost(1..=1, host);
        Ruling { change: ruling.change.in_version(Version(12)), ..ruling }
    };
    node.store.rule(&decree(1, [former("entry"), former("other")]));
    node.store.rule(&decree(2, [lost(1..=1, "third")]));
    for revision in [2, 3] {
        let read = node.ok(&format!("/api/v1/traces/1?revision={revision}")).await;
        assert_eq!((&read["class"], &read["doubt"]), (&json!("undecided"), &json!("remote")));
    }
}
