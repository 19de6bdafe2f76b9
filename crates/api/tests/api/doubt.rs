//! An `unverified` trace's `doubt`, as reads, searches and other products' APIs show it.

use backtrail_model::open_calls::{OpenCall, OpenCalls};
use backtrail_model::{GapReason, HostId, Seal};
use serde_json::{Value, json};

use crate::rulings::{decree, filed, lift, lost, plain};
use crate::support::*;

/// The seal with its calls checked. Each of these hosts may have the receiver of one.
pub fn reaching(mut seal: Seal, hosts: &[&str]) -> Seal {
    let call = |host: &&str| {
        let (caller, callee, hosts) = ("s".into(), "billing".into(), vec![HostId::of(host).into()]);
        OpenCall { span: 1, caller, callee, hosts, ..OpenCall::default() }
    };
    seal.headline.open_calls = OpenCalls(Some(hosts.iter().map(call).collect()));
    seal
}

/// The latest doubts of the traces from 1 on. Searches and counts must agree with the reads.
async fn doubts(node: &Node, traces: u64) -> Value {
    let mut reads = Vec::new();
    for trace in 1..=traces {
        reads.push(node.ok(&format!("/api/v1/traces/{trace}?revision=latest")).await);
    }
    for doubt in ["near", "remote"] {
        let brief = |trace: &Value| json!([trace["trace_id"], trace["doubt"], trace["may_lack"]]);
        let expected: Vec<Value> = reads.iter().rev().filter(|read| read["doubt"] == doubt).map(brief).collect();
        let found = node.ok(&format!("/api/v1/traces?doubt={doubt}")).await;
        assert_eq!(Vec::from_iter(items(&found["traces"]).map(brief)), expected);
        assert_eq!(node.ok(&format!("/api/v1/kinds?doubt={doubt}")).await["total"], expected.len());
    }
    reads.iter().map(|read| read["doubt"].clone()).collect()
}

#[tokio::test]
async fn a_doubt_follows_the_gaps_that_rulings_add_and_lift() {
    let node = Node::start().await;
    let partial = Seal { gaps: vec![gap("slow", GapReason::Running, 0)], ..plain(5, 0) };
    node.put(&[
        filed(reaching(plain(1, 0), &["a"]), 1, &["a", "b"]),
        filed(reaching(plain(2, 0), &["c"]), 1, &["a", "b"]),
        filed(reaching(plain(3, 0), &["c"]), 1, &[]),
        filed(reaching(plain(4, 0), &[]), 1, &[]),
        filed(reaching(partial, &["a"]), 1, &["a"]),
    ]);
    assert_eq!(doubts(&node, 5).await, json!(["near", "remote", null, null, null]));
    node.store.rule(&decree(1, [lift(1, "a", &["a", "b"], &[])]));
    assert_eq!(doubts(&node, 5).await, json!(["remote", "remote", null, null, null]));
    node.store.rule(&decree(2, [lost(1..=1, "c")]));
    assert_eq!(doubts(&node, 5).await, json!(["remote", "near", "near", "remote", null]));
    node.put(&[reaching(plain(3, 1), &[]), reaching(plain(4, 1), &["c"])]);
    assert_eq!(doubts(&node, 5).await, json!(["remote", "near", "remote", "near", null]));
    assert_eq!(node.ok("/api/v1/traces/1").await["doubt"], "near");
    assert_eq!(node.get("/api/v1/traces?doubt=far").await.0, 400);
}

#[tokio::test]
async fn a_trace_whose_calls_were_not_checked_is_never_remote() {
    let node = Node::start().await;
    node.put(&[filed(plain(1, 0), 1, &["a"]), filed(plain(2, 0), 1, &[])]);
    node.store.rule(&decree(1, [lost(1..=1, "c")]));
    assert_eq!(doubts(&node, 2).await, json!(["near", "near"]));
}

#[tokio::test]
async fn warnings_name_the_callee_first_and_give_all_bystanders_one_line() {
    let node = Node::start().await;
    node.put(&[(1, &["c"][..]), (2, &[])].map(|(id, hosts)| filed(reaching(plain(id, 0), hosts), 1, &["a", "b", "c"])));
    let read = node.ok("/api/v1/traces/1").await;
    let span = "0000000000000001";
    let call = json!({"callee": "billing", "caller": "s", "parent_span_id": span, "received": false, "hosts": ["c"]});
    assert_eq!(read["may_lack"], json!([call]));
    assert_eq!(Vec::from_iter(items(&read["gaps"]).map(|gap| gap["bystander"] == true)), [true, true, false]);
    let warnings = async |trace| node.ok(&format!("/jaeger/api/traces/{trace}")).await["data"][0]["warnings"].clone();
    let others = "further spans not ruled out on a (unreachable), b (unreachable)";
    let near = ["may lack billing, called by s, on c", "may lack spans on c: unverified (a detail)", others];
    assert_eq!(warnings(1).await, json!(near));
    assert_eq!(warnings(2).await, json!([format!("all known calls accounted for; {others}, c (unreachable)")]));
}
