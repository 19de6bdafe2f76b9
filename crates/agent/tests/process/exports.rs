//! What the agent takes over OTLP, and what it answers.

use std::sync::mpsc;
use std::time::Duration;

use backtrail_model::record::records;
use backtrail_sdk::TraceId;
use serde_json::json;

use crate::inputs::{from_pod, span, text};
use crate::support::{AgentProcess, Seen, become_agent_if_asked, coordinator};

#[test]
fn a_failure_is_collected_whole_after_many_pods_have_come_and_gone() {
    become_agent_if_asked();
    let (folder, (sender, traces)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(trace, stream, evicted) = event {
            sender.send((trace, records(stream).count(), evicted)).unwrap();
        }
    });
    let agent = AgentProcess::start(&["a_failure_is_collected"], folder.path(), coordinator, &["--pool-size=64MiB"]);
    agent.wait_until_ready();
    for pod in 1..=400 {
        let status = |id| text("http.response.status_code", if (pod, id) == (400, 10) { "503" } else { "200" });
        assert_eq!(agent.export(&from_pod(pod, (1..=10).map(|id| span(pod, id, status(id))))), json!({}));
    }
    assert_eq!(agent.metric("dropped_records_total"), 0.0);
    assert_eq!(traces.recv_timeout(Duration::from_secs(60)), Ok((TraceId::from(400), 10, false)));
}

#[test]
fn a_span_that_the_pool_cannot_take_is_reported_as_a_partial_success() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let agent = AgentProcess::start(&["a_span_that_the_pool"], folder.path(), coordinator, &["--pool-size=64MiB"]);
    agent.wait_until_ready();
    let spans = [8 << 20, 10].map(|len| span(1, len, text("body", &"x".repeat(len as usize))));
    let answer = &agent.export(&from_pod(1, spans))["partialSuccess"];
    assert_eq!(answer["rejectedSpans"], "1");
    assert!(answer["errorMessage"].as_str().unwrap().contains("--pool-size"), "{answer}");
    assert_eq!(["otlp_accepted_spans_total", "otlp_rejected_spans_total"].map(|name| agent.metric(name)), [1.0; 2]);
}

#[test]
fn failures_that_a_plug_in_says_it_has_dropped_are_counted_once() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let agent =
        AgentProcess::start(&["failures_that_a_plug_in_says"], folder.path(), coordinator, &["--pool-size=1MiB"]);
    agent.wait_until_ready();
    for trace in [1, 1, 2] {
        let stamp = serde_json::json!({"key": "backtrail.visit", "value": {"stringValue": "dropped 3"}});
        let note =
            serde_json::json!({"traceId": format!("{trace:032x}"), "spanId": "f".repeat(16), "attributes": [stamp]});
        agent.export(&serde_json::json!({"resourceSpans": [{"scopeSpans": [{"spans": [note]}]}]}));
    }
    assert_eq!(agent.metric("triggers_refused_total"), 6.0);
}
