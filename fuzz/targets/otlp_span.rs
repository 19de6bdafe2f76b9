//! Any bytes as an OTLP span, and as a plug-in's stamp. The scanner must keep what prost reads.
#![no_main]

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Record, records};
use backtrail_otlp::append_span;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

fn field(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, Value::Bytes(bytes));
    out
}

/// The span's record, if it has one.
fn kept(span: &[u8]) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    append_span(span, &mut out).ok()?;
    let all: Vec<Record> = records(&out).map(|record| record.unwrap().0).collect();
    all.into_iter().find_map(|record| match record.body {
        Body::Span(span) => Some(span.to_vec()),
        _ => None,
    })
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let ids = [field(1, &[1; 16]), field(2, &[2; 8])].concat();
    kept(&[ids.clone(), field(9, &[field(1, b"backtrail.visit"), field(2, &field(1, bytes))].concat())].concat());

    let span = [&ids, bytes].concat();
    let (Some(ours), Ok(sent)) = (kept(&span), Span::decode(&span[..])) else { return };
    if sent.attributes.iter().all(|attribute| attribute.key != "backtrail.visit") {
        // As bytes, since NaN differs from itself.
        let sent = Span { trace_id: Vec::new(), ..sent }.encode_to_vec();
        assert_eq!(Span::decode(&ours[..]).unwrap().encode_to_vec(), sent);
        assert_eq!(kept(&[&field(1, &[1; 16])[..], &sent].concat()), Some(sent), "prost's own encoding is canonical");
    }
});
