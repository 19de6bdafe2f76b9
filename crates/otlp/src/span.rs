//! One OTLP span to its record. This is the hot path: a span that is already canonical is checked and copied.

use backtrail_model::TraceId;
use backtrail_model::proto::{Fields, Value, read_varint};
use backtrail_model::record::{self, HEADER_LEN, Header, LOOSE_VISIT, flag, kind};

use crate::canonical::{self, finished, text_attribute};
use crate::failure::Failure;
use crate::schema::SPAN;
use crate::stamp;

/// The messages above a span: the request, `ResourceSpans` and `ScopeSpans`.
const SPAN_DEPTH: usize = 3;
const KIND_SERVER: u64 = 2;
const KIND_CONSUMER: u64 = 5;
const STATUS_ERROR: u64 = 2;
/// The bits of `Span.flags` that say "it is known whether the parent is remote" and "it is".
const REMOTE_PARENT: u32 = 0x300;

/// Why one span is left out of a request that is otherwise accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("its trace ID is zero or not 16 bytes")]
    TraceId,
    #[error("its span ID is zero or not 8 bytes")]
    SpanId,
    #[error("the ID of its parent or of a link has the wrong length")]
    Reference,
    #[error("it is larger than 16 MiB")]
    TooLarge,
    #[error("its resource and scope are larger than 1 MiB")]
    SourceTooLarge,
}

/// What [`append`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    Loose,
    /// A plug-in's span or note, with the other records that it carried.
    Counted {
        export_delay_ms: u32,
    },
    Nothing(Rejection),
}

/// What a span's fields say about it.
#[derive(Default)]
struct Facts<'a> {
    trace: &'a [u8],
    id: &'a [u8],
    parent: &'a [u8],
    bad_link: bool,
    /// It serves a request or a message from another process.
    serves: bool,
    failed: bool,
    stamp: Option<&'a [u8]>,
}

/// Appends the span's record, and any records that a plug-in stamped on it. After a failure `out` is unusable.
pub fn append(span: &[u8], out: &mut Vec<u8>) -> Result<Appended, Failure> {
    if span.len() > record::MAX_LEN {
        return Ok(Appended::Nothing(Rejection::TooLarge));
    }
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_LEN]);
    match copy(span, out)? {
        Some(facts) => Ok(finish(&facts, start, out)),
        None => {
            out.truncate(start);
            let mut ordered = Vec::with_capacity(span.len());
            canonical::message(&SPAN, span, SPAN_DEPTH, &mut ordered)?;
            append(&ordered, out)
        }
    }
}

/// Appends the canonical span without its trace ID and stamp, unless its fields turn out not to be in order.
#[inline]
fn copy<'a>(span: &'a [u8], out: &mut Vec<u8>) -> Result<Option<Facts<'a>>, Failure> {
    let mut facts = Facts::default();
    let (mut fields, mut previous) = (Fields::new(span), 0);
    // Fields that need no change are copied in runs. This is where the present run began.
    let mut run = span;
    loop {
        let here = fields.rest();
        let Some((number, value)) = fields.next() else { break };
        if number < previous {
            return Ok(None);
        }
        let overrides = std::mem::replace(&mut previous, number) == number;
        let (unchanged, stripped) = match (number, value) {
            (9, Value::Bytes(attribute)) => match plain_key(attribute) {
                Some(key) if key != stamp::KEY => continue,
                _ => {
                    let stamp = text_attribute(attribute).filter(|(key, _)| *key == stamp::KEY);
                    facts.stamp = stamp.map(|(_, text)| text).or(facts.stamp);
                    (false, stamp.is_some())
                }
            },
            (1, Value::Bytes(id)) => {
                facts.trace = id;
                (false, true)
            }
            _ => (facts.note(number, value), false),
        };
        if unchanged {
            continue;
        }
        out.extend_from_slice(&run[..run.len() - here.len()]);
        run = fields.rest();
        if let Some(field) = SPAN.field(number).filter(|_| !stripped) {
            canonical::field(field, value, overrides, SPAN_DEPTH, out)?;
        }
    }
    finished(&fields)?;
    out.extend_from_slice(run);
    Ok(Some(facts))
}

impl<'a> Facts<'a> {
    /// Returns whether the field is known to be canonical as it is.
    #[inline]
    fn note(&mut self, number: u32, value: Value<'a>) -> bool {
        match (number, value) {
            (2, Value::Bytes(id)) => self.id = id,
            (4, Value::Bytes(id)) => self.parent = id,
            (3 | 5, Value::Bytes(_)) | (7 | 8, Value::Fixed64(_)) => {}
            (6, Value::Varint(kind)) => self.serves |= kind == KIND_SERVER || kind == KIND_CONSUMER,
            (16, Value::Fixed32(flags)) => self.serves |= flags & REMOTE_PARENT == REMOTE_PARENT,
            (13, Value::Bytes(link)) => {
                self.bad_link |= Fields::new(link).any(|field| match field {
                    (1, Value::Bytes(id)) => !matches!(id.len(), 0 | 16),
                    (2, Value::Bytes(id)) => !matches!(id.len(), 0 | 8),
                    _ => false,
                });
                return false;
            }
            (15, Value::Bytes(status)) => {
                self.failed |= Fields::new(status).any(|field| field == (3, Value::Varint(STATUS_ERROR)));
                return matches!(status, [] | [0x18, 1..0x80]);
            }
            _ => return false,
        }
        !matches!(value, Value::Bytes([]) | Value::Varint(0) | Value::Fixed64(0) | Value::Fixed32(0))
    }
}

/// The key of a canonical `KeyValue` that holds a string, a number or a boolean.
#[inline]
fn plain_key(attribute: &[u8]) -> Option<&[u8]> {
    let [0x0a, key_len @ 1..0x80, rest @ ..] = attribute else { return None };
    let (key, [0x12, value @ ..]) = rest.split_at_checked(usize::from(*key_len))? else { return None };
    let is_plain = match whole(value)? {
        [0x0a, text @ ..] => whole(text).is_some(),
        [0x10 | 0x18, number @ ..] => {
            let mut rest = number;
            read_varint(&mut rest).is_some() && rest.is_empty()
        }
        [0x21, double @ ..] => double.len() == 8,
        _ => false,
    };
    is_plain.then_some(key)
}

/// What follows a length, if the length covers exactly that.
#[inline]
fn whole(mut bytes: &[u8]) -> Option<&[u8]> {
    (read_varint(&mut bytes)? == bytes.len() as u64).then_some(bytes)
}

/// Completes the record that begins at `start`, or takes it back.
#[inline]
fn finish(facts: &Facts, start: usize, out: &mut Vec<u8>) -> Appended {
    let len = out.len() - start;
    let trace = TraceId(facts.trace.try_into().unwrap_or_default());
    let rejection = if trace.is_zero() {
        Some(Rejection::TraceId)
    } else if facts.id.len() != 8 || facts.id == [0; 8] {
        Some(Rejection::SpanId)
    } else if !matches!(facts.parent.len(), 0 | 8) || facts.bad_link {
        Some(Rejection::Reference)
    } else {
        (len > record::MAX_LEN).then_some(Rejection::TooLarge)
    };
    if let Some(rejection) = rejection {
        out.truncate(start);
        return Appended::Nothing(rejection);
    }

    let stamp = facts.stamp.and_then(|text| stamp::append_records(text, trace, out));
    // Without a plug-in an inner service cannot be told from the entry, so each counts as one.
    let may_be_entry = facts.serves || facts.parent.is_empty() || facts.parent == [0; 8];
    let loose = Some(if may_be_entry { flag::TOP | flag::ENTRY } else { 0 });
    match stamp.map_or(loose, |stamp| stamp.span_flags) {
        Some(role) => {
            let flags = role | flag::AUTOMATIC | flag::REPEATABLE | if facts.failed { flag::FAILED } else { 0 };
            let header = Header { trace, visit: stamp.map_or(LOOSE_VISIT, |stamp| stamp.visit), source: 0, flags };
            out[start..start + HEADER_LEN].copy_from_slice(&header.to_bytes(kind::SPAN, len));
            // Begin goes before the span and End after it, so the span moves behind Begin.
            if let Some(stamp) = stamp {
                out[start..start + len + stamp.begin_len].rotate_right(stamp.begin_len);
            }
        }
        None => _ = out.drain(start..start + len),
    }
    stamp.map_or(Appended::Loose, |stamp| Appended::Counted { export_delay_ms: stamp.export_delay_ms })
}
