//! Open bugs. Each test must fail at its last assertion, and docs/known-issues.md lists it.

use backtrail_model::Class;

use super::Rig;

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: each stay is counted")]
async fn known_issue_a_trace_that_is_sealed_again_while_nothing_shows_its_move_is_counted_once() {
    let mut rig = Rig::start(1, 1).await;
    let first = rig.seal(Class::Error);
    let trace = rig.commit(first).await;
    rig.move_all(1).await;
    rig.begin_sequel(trace).await;
    assert_eq!(rig.cluster.answer(0, "/api/v1/kinds").await.1["total"], 1, "KNOWN ISSUE: each stay is counted");
}
