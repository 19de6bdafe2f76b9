//! What the agent is told of a span that is turned away, so that its trace has a gap and its failure still fires.

use backtrail_model::TraceId;
use backtrail_model::proto::{Fields, Value, repeated, write_field};
use backtrail_model::record::{self, Body, Header, Record};
use backtrail_model::trail::TrailKey;

use crate::canonical::text_attribute;
use crate::span::{self, Appended};
use crate::stamp;

/// A longer field is left out of an outline.
const LONGEST_FIELD: usize = 4 << 10;
const MOST_EVENT_FIELDS: usize = 8;
const LONGEST_OUTLINE: usize = 1 << 20;
/// Stands for an ID that may be the span's fault.
const ANY_ID: Value<'_> = Value::Bytes(&[1; 8]);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejected {
    /// As the span's record would have had it.
    pub header: Header,
    /// The span without its IDs, links, status message and long fields, for the trigger rules.
    pub outline: Vec<u8>,
}

/// `None` if the span names no trace, or its plug-in has delivered it by another way.
pub(crate) fn trace_that_lacks(span: &[u8]) -> Option<TraceId> {
    let trace = TraceId(repeated(span, 1).last()?.try_into().ok()?);
    let is_copy = repeated(span, 9).any(|pair| text_attribute(pair) == Some((stamp::KEY, stamp::COPY)));
    (!trace.is_zero() && !is_copy).then_some(trace)
}

impl Rejected {
    pub(crate) fn of(span: &[u8]) -> Option<Self> {
        let trace = trace_that_lacks(span)?;
        let mut outline = Vec::new();
        for (number, value) in Fields::new(span).chain([(2, ANY_ID)]) {
            match (number, value) {
                (4, Value::Bytes(parent)) if !matches!(parent.len(), 0 | 8) => write_field(&mut outline, 4, ANY_ID),
                (13, _) => {}
                // The message may repeat a redacted value that the outline lacks, so no label may be made from it.
                (15, Value::Bytes(status)) => {
                    let mut code = Vec::new();
                    Fields::new(status)
                        .filter(|(number, _)| *number == 3)
                        .last()
                        .inspect(|&(_, value)| write_field(&mut code, 3, value));
                    write_field(&mut outline, 15, Value::Bytes(&code));
                }
                (9 | 11, _) if outline.len() > LONGEST_OUTLINE => {}
                // An exception with a long stack trace may be all that shows a failure.
                (11, Value::Bytes(event)) if event.len() > LONGEST_FIELD => {
                    let mut short = Vec::new();
                    let is_long =
                        |value: &Value<'_>| matches!(value, Value::Bytes(bytes) if bytes.len() > LONGEST_FIELD);
                    for (number, value) in
                        Fields::new(event).filter(|(_, value)| !is_long(value)).take(MOST_EVENT_FIELDS)
                    {
                        write_field(&mut short, number, value);
                    }
                    write_field(&mut outline, 11, Value::Bytes(&short));
                }
                (_, Value::Bytes(bytes)) if bytes.len() > LONGEST_FIELD => {}
                _ => write_field(&mut outline, number, value),
            }
        }
        let mut records = Vec::new();
        let is_read = matches!(span::append(&outline, &mut records), Ok(Appended::Loose | Appended::Counted { .. }));
        let found =
            record::records(&records).filter(|_| is_read).flatten().find_map(
                |(Record { header, body }, _)| match body {
                    Body::Span(span) => Some(Self { header, outline: span.to_vec() }),
                    _ => None,
                },
            );
        Some(found.unwrap_or(Self::bare(trace)))
    }

    /// For a span that came with no token. Only its trace state's signature can show that the fleet has called its sender.
    pub(crate) fn if_signed(span: &[u8], key: TrailKey) -> Option<Self> {
        let trace = TraceId(repeated(span, 1).last()?.try_into().ok()?);
        let mut members = repeated(span, 3).last()?.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
        let signature = members.find(|member| member.starts_with(b"bt="))?.last_chunk()?;
        key.has_signed(trace, *signature).then(|| Self::bare(trace))
    }

    fn bare(trace: TraceId) -> Self {
        Self { header: Header { trace, visit: 0, source: 0, flags: 0 }, outline: Vec::new() }
    }
}
