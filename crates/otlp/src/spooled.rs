//! The OTLP/JSON in a plug-in's spool file, as sources and records.

use backtrail_model::Source;
use backtrail_model::record::{HEADER_LEN, Header, Record, flag};
use backtrail_model::schema::{RESOURCE_SPANS, SPAN};

use crate::span::{self, Appended};
use crate::{export, json};

/// Reads a `ResourceSpans` that has one scope and no spans.
pub fn source(line: &[u8]) -> Option<Source> {
    export::first_source(&json::message_to_protobuf(&RESOURCE_SPANS, line).ok()?)
}

/// Appends the records of one stamped `Span`, under the number `source`. If the span is unusable, it appends nothing
/// and returns false.
pub fn append_records(line: &[u8], source: u16, out: &mut Vec<u8>) -> bool {
    let start = out.len();
    let appended = json::message_to_protobuf(&SPAN, line).and_then(|span| span::append(&span, out));
    if !matches!(appended, Ok(Appended::Counted { .. })) {
        out.truncate(start);
        return false;
    }
    let mut rest = &mut out[start..];
    while let Ok((Record { header, .. }, len)) = Record::parse(rest) {
        // A spool is read exactly once, so nobody needs to look for repeats.
        let header = Header { source: source.into(), flags: header.flags & !flag::REPEATABLE, ..header };
        let bytes = header.to_bytes(rest[3], len);
        rest[..HEADER_LEN].copy_from_slice(&bytes);
        rest = &mut rest[len..];
    }
    true
}
