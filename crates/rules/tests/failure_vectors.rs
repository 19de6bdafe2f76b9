//! The rule for "failed", on the cases that the plug-ins' copies of it also run.

use backtrail_model::TraceId;
use backtrail_model::proto::Value::{self, Bytes, Fixed32, Varint};
use backtrail_model::proto::write_field;
use backtrail_model::record::{Body, Header, Record};
use backtrail_rules::{Callee, Redactor, failure, has_failed, is_status_key};
use serde_json::{Value as Json, json};

fn cases() -> Vec<Json> {
    let all: Json = serde_json::from_str(include_str!("../../../docs/failure-vectors.json")).unwrap();
    all["cases"].as_array().unwrap().clone()
}

fn field(number: u32, value: Value<'_>) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, value);
    out
}

fn attribute(number: u32, key: &str, value: &Json) -> Vec<u8> {
    let value = match value {
        Json::String(text) => field(1, Bytes(text.as_bytes())),
        Json::Bool(value) => field(2, Varint((*value).into())),
        number => field(3, Varint(number.as_u64().unwrap())),
    };
    field(number, Bytes(&[field(1, Bytes(key.as_bytes())), field(2, Bytes(&value))].concat()))
}

fn attributes(case: &Json) -> impl Iterator<Item = (&String, &Json)> {
    case["attributes"].as_object().into_iter().flatten()
}

fn encode(case: &Json) -> Vec<u8> {
    let place = |key, names: &[&str]| names.iter().position(|name| case[key] == *name).map(|place| place as u64);
    let mut span = if case["parent"] == "none" { Vec::new() } else { field(4, Bytes(b"12345678")) };
    span.extend(field(6, Varint(place("kind", &["", "internal", "server", "client", "", "consumer"]).unwrap_or(2))));
    span.extend(attributes(case).flat_map(|(key, value)| attribute(9, key, value)));
    if let Some([kind, message]) = case["exception"].as_array().map(Vec::as_slice) {
        let parts = [attribute(3, "exception.type", kind), attribute(3, "exception.message", message)];
        span.extend(field(11, Bytes(&[field(2, Bytes(b"exception")), parts.concat()].concat())));
    }
    if let Some(code) = place("status", &["", "ok", "error"]) {
        let message = field(2, Bytes(case["message"].as_str().unwrap_or_default().as_bytes()));
        span.extend(field(15, Bytes(&[message, field(3, Varint(code))].concat())));
    }
    [span, field(16, Fixed32(if case["parent"] == "remote" { 0x300 } else { 0x100 }))].concat()
}

#[test]
fn each_case_fails_or_not_and_has_its_label() {
    for case in cases() {
        let span = encode(&case);
        assert_eq!(has_failed(&span), case["failed"], "{case}");
        assert_eq!(failure(&span, &Redactor::default()).as_deref(), case["label"].as_str(), "{case}");
    }
}

/// Packs and digests ask only about spans that have a status, an event or such a key.
#[test]
fn a_failure_has_a_status_an_exception_or_a_status_key() {
    for case in cases().iter().filter(|case| case["failed"] == true) {
        let has_key = attributes(case).any(|(key, _)| is_status_key(key.as_bytes()));
        assert!(has_key || case["status"] == "error" || case["exception"].is_array(), "{case}");
    }
}

#[test]
fn redaction_never_changes_whether_a_span_failed() {
    for case in cases() {
        let (mut record, header) = (Vec::new(), Header { trace: TraceId::from(1), visit: 1, source: 0, flags: 0 });
        Record { header, body: Body::Span(&encode(&case)) }.append_to(&mut record);
        for hidden in attributes(&case).map(|(key, _)| key.as_str()).chain(["*"]) {
            let mut out = Vec::new();
            Redactor::from(vec![hidden.to_owned()]).records(&record, &mut out);
            let Body::Span(span) = Record::parse(&out).unwrap().0.body else { panic!("no span") };
            assert_eq!(has_failed(span), case["failed"], "without {hidden}: {case}");
        }
    }
}

#[test]
fn a_callee_is_known_by_each_key_that_the_conventions_have_had() {
    for key in ["server.service.name", "service.peer.name", "peer.service"] {
        let span = encode(&json!({"kind": "client", "attributes": {key: "rates", "rpc.status_code": "UNAVAILABLE"}}));
        assert_eq!(Callee::of(&span, &Redactor::default()), Callee { name: "rates".into(), has_answered: Some(false) });
        assert!(!Callee::of(&span, &Redactor::from(vec![key.to_owned()])).name.contains("rates"));
    }
}
