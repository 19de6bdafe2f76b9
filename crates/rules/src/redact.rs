//! Replaces the values of named attributes.

use backtrail_model::Source;
use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_model::record::{self, Body, Record};
use serde::Deserialize;

use crate::attribute::{self, field};
use crate::pattern::Pattern;

/// An encoded `AnyValue`.
const MARK: &[u8] = b"\x0a\x0a[redacted]";
/// Values nested deeper than this are not searched, so they are left out.
const MAX_DEPTH: u32 = 64;

/// Hides attributes by key, in any letter case, wherever they occur: maps inside other attributes too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(transparent)]
pub struct Redactor {
    keys: Vec<Pattern>,
}

/// The OTLP messages that can lead to an attribute.
#[derive(Clone, Copy, PartialEq)]
enum Message {
    Span,
    /// A message whose only attributes are in this field.
    Attributes(u32),
    Pair,
    Value,
    Array,
}

impl Message {
    fn child(self, number: u32) -> Option<Self> {
        Some(match (self, number) {
            (Self::Span, field::SPAN_ATTRIBUTES) => Self::Pair,
            (Self::Span, field::SPAN_EVENTS) => Self::Attributes(field::EVENT_ATTRIBUTES),
            (Self::Span, field::SPAN_LINKS) => Self::Attributes(field::LINK_ATTRIBUTES),
            (Self::Attributes(pairs), _) if pairs == number => Self::Pair,
            (Self::Pair, field::VALUE) | (Self::Array, field::ITEMS) => Self::Value,
            (Self::Value, field::ARRAY) => Self::Array,
            (Self::Value, field::MAP) => Self::Attributes(field::ITEMS),
            _ => return None,
        })
    }
}

impl Redactor {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(crate) fn hides(&self, key: &[u8]) -> bool {
        self.keys.iter().any(|pattern| pattern.matches_any_case(key))
    }

    /// Appends a redacted copy of whole records, whose length may differ. Malformed bytes cannot be searched, so
    /// they are left out.
    pub fn records(&self, records: &[u8], out: &mut Vec<u8>) {
        if self.is_empty() {
            return out.extend_from_slice(records);
        }
        for (record, bytes) in record::records(records).flatten() {
            let Body::Span(span) = record.body else {
                out.extend_from_slice(bytes);
                continue;
            };
            let mut redacted = self.rewrite(span, Message::Span, MARK, 0);
            if redacted.as_ref().is_some_and(|span| span.len() > record::MAX_LEN - record::HEADER_LEN) {
                redacted = self.rewrite(span, Message::Span, &[], 0);
            }
            Record { header: record.header, body: Body::Span(redacted.as_deref().unwrap_or(span)) }.append_to(out);
        }
    }

    pub fn source(&self, source: &Source) -> Source {
        let mut source = source.clone();
        let parts = [(&mut source.resource, field::RESOURCE_ATTRIBUTES), (&mut source.scope, field::SCOPE_ATTRIBUTES)];
        for (bytes, number) in parts.into_iter().filter(|_| !self.is_empty()) {
            if let Some(redacted) = self.rewrite(bytes, Message::Attributes(number), MARK, 0) {
                *bytes = redacted;
            }
        }
        source
    }

    /// `None` where nothing changes. With an empty `mark`, the result is never longer than `bytes`.
    fn rewrite(&self, bytes: &[u8], message: Message, mark: &[u8], depth: u32) -> Option<Vec<u8>> {
        if depth > MAX_DEPTH {
            return Some(Vec::new());
        }
        let keys = attribute::repeated(bytes, field::KEY);
        if message == Message::Pair
            && let Some(key) = keys.into_iter().find(|key| self.hides(key))
        {
            let mut pair = Vec::new();
            write_field(&mut pair, field::KEY, Value::Bytes(key));
            if !mark.is_empty() {
                write_field(&mut pair, field::VALUE, Value::Bytes(mark));
            }
            return Some(pair);
        }
        let (mut fields, mut out, mut copied) = (Fields::new(bytes), Vec::new(), 0);
        let mut start = 0;
        while let Some((number, value)) = fields.next() {
            let end = bytes.len() - fields.rest().len();
            if let (Some(child), Value::Bytes(inner)) = (message.child(number), value)
                && let Some(redacted) = self.rewrite(inner, child, mark, depth + 1)
            {
                out.extend_from_slice(&bytes[copied..start]);
                write_field(&mut out, number, Value::Bytes(&redacted));
                copied = end;
            }
            start = end;
        }
        (copied > 0 || start < bytes.len()).then(|| [&out, &bytes[copied..start]].concat())
    }
}
