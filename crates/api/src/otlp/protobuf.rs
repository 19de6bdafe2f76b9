//! OTLP protobuf.

use std::borrow::Cow;
use std::sync::Arc;

use backtrail_model::proto::{Fields, Value, write_field, write_varint};
use backtrail_model::{Source, TraceId};

use super::{RESOURCE, SCOPE, SPAN, tidy};
use crate::spans::Render;

/// Writes a `TracesData`, which has the form of an `ExportTraceServiceRequest` too.
pub(crate) struct Protobuf(pub TraceId);

impl Render for Protobuf {
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        write_resource_spans(self.0, source, &[], spans, out);
    }
}

/// Appends one `ResourceSpans` as field 1. `more_resource` is merged into its resource.
pub(crate) fn write_resource_spans(
    trace: TraceId,
    source: &Source,
    more_resource: &[u8],
    spans: &[&[u8]],
    out: &mut Vec<u8>,
) {
    let (resource, scope) = (tidy(&RESOURCE, &source.resource), tidy(&SCOPE, &source.scope));
    let (resource_url, scope_url) = (source.resource_schema_url.as_bytes(), source.scope_schema_url.as_bytes());
    let spans: Vec<Cow<'_, [u8]>> = spans.iter().map(|span| tidy(&SPAN, span)).collect();
    let span_len = |span: &[u8]| field_len(trace.0.len()) + span.len();
    let optional_len = |bytes: &[u8]| if bytes.is_empty() { 0 } else { field_len(bytes.len()) };
    let spans_len: usize = spans.iter().map(|span| field_len(span_len(span))).sum();
    let scope_spans_len = field_len(scope.len()) + spans_len + optional_len(scope_url);
    let resource_len = resource.len() + more_resource.len();

    write_head(out, 1, field_len(resource_len) + field_len(scope_spans_len) + optional_len(resource_url));
    write_head(out, 1, resource_len);
    out.extend_from_slice(&resource);
    out.extend_from_slice(more_resource);
    write_head(out, 2, scope_spans_len);
    // An empty scope is written too, since some readers take it for granted.
    write_field(out, 1, Value::Bytes(&scope));
    for span in &spans {
        write_head(out, 2, span_len(span));
        write_field(out, 1, Value::Bytes(&trace.0));
        out.extend_from_slice(span);
    }
    write_optional(out, 3, scope_url);
    write_optional(out, 3, resource_url);
}

/// Appends a `KeyValue` as field `number`. `value` is the one field of its `AnyValue`.
pub(crate) fn write_attribute(out: &mut Vec<u8>, number: u32, key: &str, value: (u32, Value<'_>)) {
    let (mut any, mut pair) = (Vec::new(), Vec::new());
    write_field(&mut any, value.0, value.1);
    write_field(&mut pair, 1, Value::Bytes(key.as_bytes()));
    write_field(&mut pair, 2, Value::Bytes(&any));
    write_field(out, number, Value::Bytes(&pair));
}

/// The content of each field `number` of a message.
pub(crate) fn bytes_of(message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    Fields::new(message).filter_map(move |field| match field {
        (found, Value::Bytes(bytes)) if found == number => Some(bytes),
        _ => None,
    })
}

/// An `ArrayValue` of strings.
pub(crate) fn text_array(texts: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<u8> {
    let mut array = Vec::new();
    for text in texts {
        write_head(&mut array, 1, field_len(text.as_ref().len()));
        write_field(&mut array, 1, Value::Bytes(text.as_ref().as_bytes()));
    }
    array
}

/// The length of a field below 16 that holds `len` bytes.
fn field_len(len: usize) -> usize {
    1 + (len | 1).ilog2() as usize / 7 + 1 + len
}

fn write_head(out: &mut Vec<u8>, number: u8, len: usize) {
    out.push(number << 3 | 2);
    write_varint(out, len as u64);
}

fn write_optional(out: &mut Vec<u8>, number: u32, bytes: &[u8]) {
    if !bytes.is_empty() {
        write_field(out, number, Value::Bytes(bytes));
    }
}
