//! Open bugs. Each test must fail at its last assertion, and docs/known-issues.md lists it.

use backtrail_model::{Class, Epoch, HostId, Seal, StoredBy, TriggerId};

use super::Rig;
use crate::harness::until;

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: late work has nothing to build on")]
async fn known_issue_a_coordinator_can_build_on_a_trace_that_has_moved() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.store(1).await[0];
    rig.move_all(1).await;
    assert!(rig.has_prior(trace).await, "KNOWN ISSUE: late work has nothing to build on");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: each stay is counted")]
async fn known_issue_a_trace_that_is_sealed_again_after_its_move_is_counted_once() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.store(1).await[0];
    rig.move_all(1).await;
    let sequel = Seal { trace, ..rig.seal(Class::Error) };
    rig.commit(sequel).await;
    assert_eq!(rig.cluster.answer(0, "/api/v1/kinds").await.1["total"], 1, "KNOWN ISSUE: each stay is counted");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the refusal stands")]
async fn known_issue_a_refusal_that_has_moved_is_overturned_by_its_trace() {
    let mut rig = Rig::start(1, 1).await;
    let trace = rig.refuse().await;
    rig.store(1).await;
    rig.move_all(1).await;
    let stored_by = StoredBy { id: TriggerId { host: HostId(1), epoch: Epoch(1), sequence: 0 }, class: Class::Error };
    let seal = Seal { trace, stored_by: Some(stored_by), ..rig.seal(Class::Error) };
    rig.commit(seal).await;
    let ledger = async || rig.cluster.answer(0, "/api/v1/ledger").await.1;
    until("the commit is counted", async || ledger().await["error"]["stored"] == 1).await;
    assert_eq!(ledger().await["manual"]["refused"], 0, "KNOWN ISSUE: the refusal stands");
}
