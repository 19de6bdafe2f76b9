//! One OTLP span to its record. This is the hot path: a span that is already canonical is checked and copied.

use backtrail_model::outcome::{KIND_CLIENT, KIND_CONSUMER, KIND_SERVER, REMOTE_PARENT, STATUS_ERROR, has_failed};
use backtrail_model::proto::{Fields, Value};
use backtrail_model::record::{self, HEADER_LEN, Header, LOOSE_VISIT, flag, kind};
use backtrail_model::schema::SPAN;
use backtrail_model::{TraceId, proxy};

use crate::canonical::{self, text_attribute};
use crate::failure::Failure;
use crate::{json, stamp};

/// The messages above a span: the request, `ResourceSpans` and `ScopeSpans`.
const SPAN_DEPTH: usize = 3;
const ATTRIBUTES: u32 = 9;

const STALLED_KEY: &[u8] = record::STALLED_KEY.as_bytes();

/// Why one span is left out of a request that is otherwise accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("its trace ID is zero or not 16 bytes")]
    TraceId,
    #[error("its span ID is zero or not 8 bytes")]
    SpanId,
    #[error("the ID of its parent or of a link has the wrong length")]
    Reference,
    #[error("a field of its JSON has a value of the wrong type")]
    Json,
    #[error("it is larger than 16 MiB")]
    TooLarge,
    #[error("its resource and scope are larger than 1 MiB")]
    SourceTooLarge,
    #[error("it is too large for the agent's pool; raise --pool-size")]
    TooLargeForPool,
    #[error("the agent's pool has no room for its resource and scope; raise --pool-size")]
    NoRoomForSource,
    #[error("a Backtrail store has forwarded it, and would again: --forward-to must not lead back to an agent")]
    Forwarded,
}

/// What [`append`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    Loose,
    /// A plug-in's span or note, with the other records that it carried.
    Counted {
        export_delay_ms: u32,
    },
    /// The export of a span that its plug-in has delivered itself. It is not kept.
    Copy,
    /// A note that its plug-in has dropped so many failed requests. It is not kept.
    Dropped {
        failures: u32,
    },
    /// A note that a hook of its plug-in does not fit. It is not kept.
    Unfit,
    Nothing(Rejection),
}

/// What a span's fields say about it.
#[derive(Default)]
struct Facts<'a> {
    trace: &'a [u8],
    id: &'a [u8],
    parent: &'a [u8],
    has_links: bool,
    bad_link: bool,
    kind: u64,
    /// Of its flags, the bits of [`REMOTE_PARENT`]. They are zero if it does not say where its parent is.
    parent_flags: u32,
    failed: bool,
    is_stalled: bool,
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

/// Appends the canonical span without its trace ID and stamp, unless its fields turn out to be repeated or out of order.
#[inline]
fn copy<'a>(span: &'a [u8], out: &mut Vec<u8>) -> Result<Option<Facts<'a>>, Failure> {
    let (mut facts, mut previous) = (Facts::default(), 0);
    // Fields that need no change are copied in runs. `run` is where the present one began.
    let (mut run, mut rest) = (span, span);
    if let Some((trace, after)) = short_field(0x0a, span) {
        facts.trace = trace;
        (run, (rest, previous)) = (after, facts.note_plain_head(after));
    }
    while !rest.is_empty() {
        if previous <= ATTRIBUTES {
            while let Some(after) = skip_plain_attribute(rest) {
                (rest, previous) = (after, ATTRIBUTES);
            }
            if rest.is_empty() {
                break;
            }
        }
        let mut fields = Fields::new(rest);
        let (number, value) = fields.next().ok_or(Failure::Malformed)?;
        if number <= previous && !SPAN.field(number).is_some_and(|field| field.may_follow(previous)) {
            return Ok(None);
        }
        previous = number;
        let before = &run[..run.len() - rest.len()];
        rest = fields.rest();
        let change = facts.note(number, value);
        if change == Change::None {
            continue;
        }
        out.extend_from_slice(before);
        run = rest;
        if let Some(field) = SPAN.field(number).filter(|_| change == Change::Rewrite) {
            canonical::field(field, value, false, SPAN_DEPTH, out)?;
        }
    }
    out.extend_from_slice(run);
    Ok(Some(facts))
}

/// What a field needs on its way into the record.
#[derive(Clone, Copy, PartialEq)]
enum Change {
    None,
    Remove,
    Rewrite,
}

impl<'a> Facts<'a> {
    /// Without a plug-in an inner service cannot be told from the entry, so each counts as one.
    #[inline]
    fn may_be_entry(&self, span: &[u8]) -> bool {
        let is_root = self.parent.is_empty() || self.parent == [0; 8];
        match (self.kind, self.parent_flags) {
            _ if is_root || self.stamp == Some(stamp::LOOSE_ENTRY) => true,
            (KIND_SERVER | KIND_CONSUMER, _) => true,
            // It is a gateway's request or a sidecar's call, and the agent finds out which. It need not for a known sidecar's success.
            (KIND_CLIENT, 0 | REMOTE_PARENT) if proxy::is_proxys(span) => !proxy::is_sidecars(span) || has_failed(span),
            (_, flags) => flags == REMOTE_PARENT,
        }
    }

    /// Notes the fields between the trace ID and the attributes, as far as they are canonical. Returns what follows,
    /// and the number of the last. Each field has a test of its own here, which the processor learns to predict.
    #[inline(always)]
    fn note_plain_head(&mut self, fields: &'a [u8]) -> (&'a [u8], u32) {
        let mut state = (fields, 1);
        self.note_if_plain::<0x12>(&mut state);
        self.note_if_plain::<0x1a>(&mut state);
        self.note_if_plain::<0x22>(&mut state);
        self.note_if_plain::<0x2a>(&mut state);
        self.note_if_plain::<0x30>(&mut state);
        self.note_if_plain::<0x39>(&mut state);
        self.note_if_plain::<0x41>(&mut state);
        state
    }

    #[inline(always)]
    fn note_if_plain<const TAG: u8>(&mut self, (rest, previous): &mut (&'a [u8], u32)) {
        let field = match (TAG & 7, *rest) {
            (0, &[tag, value @ ..0x80, ref after @ ..]) if tag == TAG => Some((Value::Varint(value.into()), after)),
            (1, &[tag, ref after @ ..]) if tag == TAG => {
                after.split_first_chunk().map(|(&value, after)| (Value::Fixed64(u64::from_le_bytes(value)), after))
            }
            (2, fields) => short_field(TAG, fields).map(|(bytes, after)| (Value::Bytes(bytes), after)),
            _ => None,
        };
        if let Some((value, after)) = field
            && self.note((TAG >> 3).into(), value) == Change::None
        {
            (*rest, *previous) = (after, (TAG >> 3).into());
        }
    }

    #[inline(always)]
    fn note(&mut self, number: u32, value: Value<'a>) -> Change {
        match (number, value) {
            (1, Value::Bytes(id)) => {
                self.trace = id;
                return Change::Remove;
            }
            (2, Value::Bytes(id)) => self.id = id,
            (4, Value::Bytes(id)) => self.parent = id,
            (3 | 5 | 17, Value::Bytes(_)) | (7 | 8, Value::Fixed64(_)) => {}
            (6, Value::Varint(kind)) => self.kind = kind,
            (ATTRIBUTES, Value::Bytes(attribute)) => {
                self.is_stalled |= short_field(0x0a, attribute).is_some_and(|(key, _)| key == STALLED_KEY);
                let Some((stamp::KEY, text)) = text_attribute(attribute) else { return Change::Rewrite };
                self.stamp = Some(text);
                return Change::Remove;
            }
            (13, Value::Bytes(link)) => {
                self.has_links = true;
                self.bad_link |= Fields::new(link).any(|field| match field {
                    (1, Value::Bytes(id)) => !matches!(id.len(), 0 | 16),
                    (2, Value::Bytes(id)) => !matches!(id.len(), 0 | 8),
                    _ => false,
                });
                return Change::Rewrite;
            }
            (15, Value::Bytes(status)) => {
                if let Some((_, code)) = Fields::new(status).filter(|(number, _)| *number == 3).last() {
                    self.failed = code == Value::Varint(STATUS_ERROR);
                }
                return if matches!(status, [] | [0x18, 1..0x80]) { Change::None } else { Change::Rewrite };
            }
            (16, Value::Fixed32(flags)) => self.parent_flags = flags & REMOTE_PARENT,
            _ => return Change::Rewrite,
        }
        match value {
            Value::Bytes([]) | Value::Varint(0) | Value::Fixed64(0) | Value::Fixed32(0) => Change::Rewrite,
            _ => Change::None,
        }
    }
}

/// What follows the first field, if that is a canonical attribute with a string, a number or a boolean, and no stamp.
#[inline(always)]
fn skip_plain_attribute(fields: &[u8]) -> Option<&[u8]> {
    let (attribute, after) = short_field(0x4a, fields)?;
    let (key, value) = short_field(0x0a, attribute)?;
    let (value, []) = short_field(0x12, value)? else { return None };
    let is_plain = match value {
        [0x10 | 0x18, more @ .., 0..0x80] => more.len() < 10 && more.iter().all(|&byte| byte >= 0x80),
        [0x21, double @ ..] => double.len() == 8,
        _ => matches!(short_field(0x0a, value), Some((_, []))),
    };
    (is_plain && !key.is_empty() && key != stamp::KEY && key != STALLED_KEY).then_some(after)
}

/// The content of the first field and what follows it, if it has this tag and is shorter than 16 KiB.
#[inline(always)]
fn short_field(tag: u8, fields: &[u8]) -> Option<(&[u8], &[u8])> {
    match *fields {
        [found, len @ 0..0x80, ref rest @ ..] if found == tag => rest.split_at_checked(len.into()),
        [found, low, high @ 1..0x80, ref rest @ ..] if found == tag => {
            rest.split_at_checked(usize::from(low & 0x7f) | usize::from(high) << 7)
        }
        _ => None,
    }
}

/// Completes the record that begins at `start`, or takes it back.
#[inline]
fn finish(facts: &Facts, start: usize, out: &mut Vec<u8>) -> Appended {
    let len = out.len() - start;
    let trace = TraceId(facts.trace.try_into().unwrap_or_default());
    let rejection = if trace.is_zero() {
        Some(Rejection::TraceId)
    } else if facts.id == json::BAD_SPAN {
        Some(Rejection::Json)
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

    let unkept = facts.stamp.and_then(|text| match text {
        stamp::COPY => Some(Appended::Copy),
        _ if crate::early::names_known_writer(text) => Some(Appended::Copy),
        stamp::UNFIT => Some(Appended::Unfit),
        _ => stamp::dropped_failures(text).map(|failures| Appended::Dropped { failures }),
    });
    if let Some(unkept) = unkept {
        out.truncate(start);
        return unkept;
    }
    let stamp = facts.stamp.and_then(|text| stamp::append_records(text, trace, out));
    let span = &out[start + HEADER_LEN..start + len];
    // A proxy's error status is not always a failure.
    let failed = facts.failed && (stamp.is_some() || has_failed(span));
    let loose = Some(if stamp.is_none() && facts.may_be_entry(span) { flag::TOP | flag::ENTRY } else { 0 });
    match stamp.map_or(loose, |stamp| stamp.span_flags) {
        Some(role) => {
            let flags = role | flag::AUTOMATIC | flag::REPEATABLE | if failed { flag::FAILED } else { 0 };
            let flags = flags | if facts.has_links { flag::LINKS } else { 0 };
            let flags = flags | if facts.is_stalled && role == 0 { flag::STALLED } else { 0 };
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
