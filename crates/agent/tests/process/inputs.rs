//! What the tests send an agent, and do to it.

use std::path::Path;

use backtrail_model::record::{Body, records};
use backtrail_sdk::{Inbound, Reason, Recorder, TraceId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::AgentProcess;

pub const REASON: Reason<'_> = Reason { operation: "", error: "" };

pub fn recorder(data_dir: &std::path::Path) -> Recorder {
    Recorder::builder("rates").data_dir(data_dir).automatic_triggers(false).build().unwrap()
}

pub fn request(recorder: &Recorder, trace: TraceId, note: &str) {
    let mut visit = recorder.visit("GET /", Inbound::root(trace));
    visit.attribute("note", note);
    visit.span("child").attribute("filler", "x".repeat(400).as_str());
}

pub fn spans(stream: &[u8]) -> usize {
    records(stream).filter(|record| matches!(record.unwrap().0.body, Body::Span(_))).count()
}

pub fn terminate(agent: &mut AgentProcess) {
    kill_process(Pid::from_child(&agent.child), Signal::TERM).unwrap();
    assert!(agent.child.wait().unwrap().success());
}

pub fn text(key: &str, text: &str) -> Value {
    json!({"key": key, "value": {"stringValue": text}})
}

pub fn span(trace: u64, id: u64, attribute: Value) -> Value {
    json!({"traceId": format!("{trace:032x}"), "spanId": format!("{id:016x}"), "kind": 2, "attributes": [attribute]})
}

/// A request from a pod with a resource of 1 KB, with each span in a scope of its own.
pub fn from_pod(pod: u64, spans: impl IntoIterator<Item = Value>) -> Value {
    let attributes = [text("service.instance.id", &pod.to_string()), text("k8s.pod.labels", &"x".repeat(1_000))];
    let scopes = spans
        .into_iter()
        .enumerate()
        .map(|(scope, span)| json!({"scope": {"name": scope.to_string()}, "spans": [span]}));
    json!({"resourceSpans": [{"resource": {"attributes": attributes}, "scopeSpans": Vec::from_iter(scopes)}]})
}

pub fn overwrite(from: &Path, to: &Path) {
    std::fs::copy(from, to).unwrap();
}
