//! Spans in the pool are templates' values: making them on the way in, and redacting them on the way out.
//!
//! A template is saved in the same transaction as the first record that names it. It is retired only once the log has
//! evicted every block that was open at its last use, so a record never outlives its template.

use std::borrow::Cow;

use backtrail_model::record::{Body, HEADER_LEN, Header, Record, kind};
use backtrail_rules::Redactor;
use backtrail_span::Learner;

use super::Agent;

/// The span's record as values, if a template fits it. `buffer` only lends its room.
#[inline]
pub fn templated<'a>(
    templates: &mut Learner,
    header: Header,
    span: &[u8],
    buffer: &'a mut Vec<u8>,
) -> Option<&'a [u8]> {
    const VALUES_AT: usize = HEADER_LEN + 2;
    if buffer.len() < VALUES_AT + Learner::room_for(span) {
        buffer.resize(VALUES_AT + Learner::room_for(span), 0);
    }
    let (number, len) =
        templates.encode_into(span, &mut buffer[VALUES_AT..]).filter(|(_, len)| 2 + len <= span.len())?;
    buffer[..HEADER_LEN].copy_from_slice(&header.to_bytes(kind::TEMPLATED, VALUES_AT + len));
    buffer[HEADER_LEN..VALUES_AT].copy_from_slice(&number.to_le_bytes());
    Some(&buffer[..VALUES_AT + len])
}

/// The OTLP of a span's record. `None` for any other record, and for values that a damaged pool has spoilt.
pub fn span_of<'a>(templates: &Learner, body: Body<'a>) -> Option<Cow<'a, [u8]>> {
    match body {
        Body::Span(span) => Some(span.into()),
        Body::Templated { template, values } => {
            let mut span = Vec::new();
            templates.get(template)?.decode(values, &mut span).ok()?;
            Some(span.into())
        }
        _ => None,
    }
}

/// Appends a record of the pool as it may leave the host, with a span as OTLP. Returns `None` if it cannot be read, and
/// otherwise whether redaction has left it alone: only then may its template leave too.
pub fn append_outbound(
    templates: &Learner,
    redactor: &Redactor,
    (record, bytes): (Record<'_>, &[u8]),
    out: &mut Vec<u8>,
) -> Option<bool> {
    let start = out.len();
    if let Body::Templated { template, values } = record.body {
        let template = templates.get(template)?;
        out.extend_from_slice(&[0; HEADER_LEN]);
        template.decode(values, out).inspect_err(|_| out.truncate(start)).ok()?;
        let header = record.header.to_bytes(kind::SPAN, out.len() - start);
        out[start..][..HEADER_LEN].copy_from_slice(&header);
    } else {
        out.extend_from_slice(bytes);
    }
    if redactor.is_empty() {
        return Some(true);
    }
    let unredacted = out.split_off(start);
    redactor.records(&unredacted, out);
    Some(out[start..] == unredacted)
}

impl Agent {
    pub(super) fn retire_templates(&mut self) {
        if let Some(oldest_ms) = self.pool.log.oldest_ms() {
            self.templates.retire(oldest_ms);
        }
    }
}
