//! Records: the one format of what a host knows about a trace, in the ring, in the pool and on the wire.
//!
//! Integers are little-endian and nothing is aligned.
//!
//! ```text
//! header  0 length of the whole record: u24    3 kind: u8    4 source: u24    7 flags: u8
//!         8 trace ID: 16 bytes                24 visit: u64
//! Begin   start_unix_ns: u64, parent span: u64, start_boot_ms: u32, trail length: u8, trail, operation
//! Span    an OTLP `Span` message without its `trace_id` field
//! Templated  template: u16, values: a Span as the Rust SDK writes it and the agent keeps it
//! Call    span: u64, number: u32, dialled length: u8, dialled, service
//! Reply   number: u32, response trail
//! End     the number of Span, Call and Reply records that the visit wrote or dropped: u32
//! ```
//!
//! A visit's ID is unique within its trace. Visit zero marks a *loose* span, from an SDK that keeps no counts.
//! A visit's records may come in any order, since its threads write to different chunks.
//!
//! `source` names a [`crate::Source`] in the numbering of whoever holds the record: a ring's own table, then the
//! pool's, which the agent also uses on the wire. It is set on Begin and Span records.

use crate::trail::{Crumbs, Trail};
use crate::{Crumb, TraceId};

pub const HEADER_LEN: usize = 32;
pub const MAX_LEN: usize = (1 << 24) - 1;
pub const LOOSE_VISIT: u64 = 0;
/// The agent writes an End of this visit, and nothing else of it, for a trace of which it has refused a span.
pub const REFUSED_VISIT: u64 = u64::MAX;
/// The attribute of a link to a request that was ahead in a queue. No message came from that request.
pub const AHEAD_KEY: &str = "backtrail.ahead_in_queue";
/// The attribute of a request whose client gave up before the response.
pub const CANCELLED_KEY: &str = "backtrail.cancelled";
/// The attribute of a span with a response's status that the server has not sent yet.
pub const WITHHELD_KEY: &str = "backtrail.withheld";
/// The attribute of a span which says that its request owes bytes of a response, and has long written none.
pub const STALLED_KEY: &str = "backtrail.stalled";
/// The name of the event in which OpenTelemetry records an exception.
pub const EXCEPTION_EVENT: &[u8] = b"exception";
/// The attribute under which other systems get a trace's verdict. Every forwarded resource has it.
pub const VERDICT_KEY: &str = "backtrail.verdict";
/// The Rust SDK makes a span's ID by adding a small multiple of this to its visit's, which lets it be kept in a byte.
/// No `u32` times this reaches bit 47, so the sum keeps the [mark](crate::trail::mark_span_id) of the visit's ID.
pub const SPAN_ID_STEP: u64 = 0x4f1b;

/// Multiplying by this undoes multiplying by [`SPAN_ID_STEP`].
pub const INVERSE_STEP: u64 = 0x8e6a_deb7_1f63_7313;
const _: () = assert!(INVERSE_STEP.wrapping_mul(SPAN_ID_STEP) == 1);

/// How many times [`SPAN_ID_STEP`] lies between two span IDs, if that fits in a byte.
#[inline(always)]
pub fn steps_between(from: u64, to: u64) -> Option<i8> {
    (to.wrapping_sub(from).wrapping_mul(INVERSE_STEP) as i64).try_into().ok()
}

/// Undoes [`steps_between`].
#[inline(always)]
pub fn after_steps(from: u64, steps: i8) -> u64 {
    from.wrapping_add((steps as u64).wrapping_mul(SPAN_ID_STEP))
}

/// The `kind` byte.
pub mod kind {
    pub const BEGIN: u8 = 1;
    pub const SPAN: u8 = 2;
    pub const CALL: u8 = 3;
    pub const REPLY: u8 = 4;
    pub const END: u8 = 5;
    pub const TEMPLATED: u8 = 6;

    #[inline]
    pub fn is_span(kind: u8) -> bool {
        matches!(kind, SPAN | TEMPLATED)
    }
}

/// The bits of the `flags` byte.
pub mod flag {
    /// Begin, Span: automatic triggers apply. Without it only an explicit trigger flags the trace.
    pub const AUTOMATIC: u8 = 1;
    /// Begin, top Span: the visit is the request's entry or a queue consumer, or cannot be told from one.
    /// A [delivery](crate::delivery) that came with a trail has it on its Begin alone.
    pub const ENTRY: u8 = 2;
    /// Span: the visit's own span, which covers the work that its caller waited for.
    pub const TOP: u8 = 4;
    /// Begin: the visit consumes a message. One that came through OTLP shows that by the kind of its top span instead.
    pub const CONSUMER: u8 = 4;
    /// Span: its status is an error.
    pub const FAILED: u8 = 8;
    /// Span: the SDK has already fired the error trigger for it.
    pub const FIRED: u8 = 16;
    /// Span: it has links.
    pub const LINKS: u8 = 32;
    /// Span: a plug-in's request whose client gave up before the response, or that was [aborted](crate::ending). The Rust SDK
    /// fires for those itself.
    pub const CANCELLED: u8 = 64;
    /// Span that is not a top one: it has the [attribute](super::STALLED_KEY) of a stalled response.
    pub const STALLED: u8 = 64;
    /// Begin, End: a *receipt*. This empty visit says that a span which links to `parent_span` took a message from it.
    pub const RECEIPT: u8 = 32;
    /// Call: a message, for which no reply is expected.
    pub const MESSAGE: u8 = 1;
    /// Reply: the caller dialled the replier itself, or the route is declared free of retries and mirrors.
    pub const DIRECT: u8 = 1;
    /// End: written by the agent for a visit whose process died. Its count is meaningless.
    pub const CRASHED: u8 = 1;
    /// End: these four bits [bound](super::lasted) how long the visit lasted.
    pub const LASTED: u8 = 0b1_1110;
    /// Any kind: the record came through OTLP, where an exporter may send it twice. Equal ones count once.
    pub const REPEATABLE: u8 = 128;
}

/// The time from a visit's `start_boot_ms` to its End, by the recorder's own clock and rounded up. Spans cannot tell that, since
/// an application may set their times.
pub mod lasted {
    const BOUNDS_MS: [u64; 15] =
        [100, 200, 300, 400, 500, 700, 1_000, 1_400, 2_000, 2_800, 4_000, 5_600, 8_000, 11_000, 16_000];

    /// The End's flags. They say nothing of a visit that is longer than the last bound.
    #[inline]
    pub fn to_flags(lasted_ms: u64) -> u8 {
        BOUNDS_MS.iter().position(|&bound_ms| lasted_ms < bound_ms).map_or(0, |place| (place as u8 + 1) << 1)
    }

    pub fn at_most_ms(flags: u8) -> Option<u64> {
        usize::from((flags & super::flag::LASTED) >> 1).checked_sub(1).map(|place| BOUNDS_MS[place])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub trace: TraceId,
    pub visit: u64,
    pub source: u32,
    pub flags: u8,
}

impl Header {
    /// The header of a record of `len` bytes in all, at most [`MAX_LEN`].
    #[inline]
    pub fn to_bytes(self, kind: u8, len: usize) -> [u8; HEADER_LEN] {
        let mut bytes = [0; HEADER_LEN];
        bytes[..4].copy_from_slice(&(len as u32 | u32::from(kind) << 24).to_le_bytes());
        bytes[4..8].copy_from_slice(&(self.source & 0xff_ffff | u32::from(self.flags) << 24).to_le_bytes());
        bytes[8..24].copy_from_slice(&self.trace.0);
        bytes[24..].copy_from_slice(&self.visit.to_le_bytes());
        bytes
    }
}

/// Text fields are raw bytes from a client: they may not be UTF-8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    /// `parent_span` is from the inbound `traceparent`, and zero where the trace began. `trail` is the inbound
    /// `bt` value, if any. `start_boot_ms` is the start by the host's `CLOCK_BOOTTIME`, which no one can set, modulo
    /// 2^32; zero means that the sender does not know it.
    Begin {
        start_unix_ns: u64,
        parent_span: u64,
        start_boot_ms: u32,
        trail: &'a [u8],
        operation: &'a [u8],
    },
    Span(&'a [u8]),
    /// A span as the values of one of its ring's or its pool's templates; see `backtrail_span`. It has a Span's source and flags.
    Templated {
        template: u16,
        values: &'a [u8],
    },
    /// `span` is the parent in the outbound `traceparent`, and `number` is unique within the visit. `dialled` is a
    /// host name or address, and `service` the `service.name` of every possible receiver; either may be empty.
    Call {
        span: u64,
        number: u32,
        dialled: &'a [u8],
        service: &'a [u8],
    },
    /// The call was answered. A call that timed out or failed has no Reply.
    Reply {
        number: u32,
        trail: &'a [u8],
    },
    End {
        records: u32,
    },
}

impl Body<'_> {
    /// Its header's `source` means something.
    #[inline]
    pub fn has_source(&self) -> bool {
        matches!(self, Self::Begin { .. } | Self::Span(_) | Self::Templated { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub header: Header,
    pub body: Body<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed record")]
pub struct Malformed;

impl<'a> Record<'a> {
    /// Reads the record at the start of `bytes`, and returns it with its length. A span's content is not checked.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<(Self, usize), Malformed> {
        Self::try_parse(bytes).ok_or(Malformed)
    }

    #[inline(always)]
    fn try_parse(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let mut rest = bytes;
        let [a, b, c, kind, d, e, f, flags] = take(&mut rest)?;
        let len = u32::from_le_bytes([a, b, c, 0]) as usize;
        let (trace, visit) = (TraceId(take(&mut rest)?), u64::from_le_bytes(take(&mut rest)?));
        let header = Header { trace, visit, source: u32::from_le_bytes([d, e, f, 0]), flags };
        let rest = &mut bytes.get(HEADER_LEN..len)?;
        let body = match kind {
            kind::SPAN => Body::Span(rest),
            kind::TEMPLATED => Body::Templated { template: u16::from_le_bytes(take(rest)?), values: rest },
            _ if visit == LOOSE_VISIT => return None,
            kind::BEGIN => Body::Begin {
                start_unix_ns: u64::from_le_bytes(take(rest)?),
                parent_span: u64::from_le_bytes(take(rest)?),
                start_boot_ms: u32::from_le_bytes(take(rest)?),
                trail: take_short(rest)?,
                operation: rest,
            },
            kind::CALL => Body::Call {
                span: u64::from_le_bytes(take(rest)?),
                number: u32::from_le_bytes(take(rest)?),
                dialled: take_short(rest)?,
                service: rest,
            },
            kind::REPLY => Body::Reply { number: u32::from_le_bytes(take(rest)?), trail: rest },
            kind::END => Body::End { records: u32::from_le_bytes(take(rest)?) },
            _ => return None,
        };
        (!trace.is_zero()).then_some((Self { header, body }, len))
    }

    /// Appends the record, which must fit in [`MAX_LEN`]. A trail or address is cut at 255 bytes.
    #[inline]
    pub fn append_to(&self, out: &mut Vec<u8>) {
        let short = |text: &'a [u8]| &text[..text.len().min(255)];
        let mut write = |kind: u8, parts: &[&[u8]]| {
            let len = HEADER_LEN + parts.iter().map(|part| part.len()).sum::<usize>();
            debug_assert!(len <= MAX_LEN);
            out.extend_from_slice(&self.header.to_bytes(kind, len));
            parts.iter().for_each(|part| out.extend_from_slice(part));
        };
        match self.body {
            Body::Begin { start_unix_ns, parent_span, start_boot_ms, trail, operation } => {
                let (start, parent, trail) = (start_unix_ns.to_le_bytes(), parent_span.to_le_bytes(), short(trail));
                write(
                    kind::BEGIN,
                    &[&start, &parent, &start_boot_ms.to_le_bytes(), &[trail.len() as u8], trail, operation],
                );
            }
            Body::Span(span) => write(kind::SPAN, &[span]),
            Body::Templated { template, values } => write(kind::TEMPLATED, &[&template.to_le_bytes(), values]),
            Body::Call { span, number, dialled, service } => {
                let (span, number, dialled) = (span.to_le_bytes(), number.to_le_bytes(), short(dialled));
                write(kind::CALL, &[&span, &number, &[dialled.len() as u8], dialled, service]);
            }
            Body::Reply { number, trail } => write(kind::REPLY, &[&number.to_le_bytes(), trail]),
            Body::End { records } => write(kind::END, &[&records.to_le_bytes()]),
        }
    }

    /// The hosts that this record's trail names.
    pub fn crumbs(&self) -> impl Iterator<Item = Crumb> + 'a {
        match self.body {
            Body::Begin { trail, .. } => Trail::parse(trail).map(|trail| trail.crumbs).unwrap_or_default(),
            Body::Reply { trail, .. } => Crumbs::of_reply(trail),
            _ => Crumbs::default(),
        }
        .iter()
    }
}

/// The records in `bytes`, each with its own bytes. The first malformed one ends the sequence with an error.
#[inline]
pub fn records(mut bytes: &[u8]) -> impl Iterator<Item = Result<(Record<'_>, &[u8]), Malformed>> {
    std::iter::from_fn(move || {
        let all = std::mem::take(&mut bytes);
        (!all.is_empty()).then(|| {
            let (record, len) = Record::parse(all)?;
            bytes = &all[len..];
            Ok((record, &all[..len]))
        })
    })
}

/// Takes the next record's trace and bytes by its header alone. It takes at least every record that [`Record::parse`] does.
#[inline(always)]
pub fn next_unparsed<'a>(bytes: &mut &'a [u8]) -> Option<(TraceId, &'a [u8])> {
    let &[a, b, c, _, _, _, _, _, ref rest @ ..] = bytes.first_chunk::<HEADER_LEN>()?;
    let len = Some(u32::from_le_bytes([a, b, c, 0]) as usize).filter(|&len| len >= HEADER_LEN)?;
    Some((TraceId(*rest.first_chunk()?), bytes.split_off(..len)?))
}

/// The records of one trace among those of others, each with its own bytes. A malformed one ends them.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordsOf<'a> {
    pub trace: TraceId,
    pub bytes: &'a [u8],
}

impl<'a> Iterator for RecordsOf<'a> {
    type Item = (Record<'a>, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (trace, bytes) = next_unparsed(&mut self.bytes)?;
            if trace == self.trace {
                return Some((Record::parse(bytes).ok()?.0, bytes));
            }
        }
    }
}

#[inline]
pub fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// Takes a one-byte length and that many bytes.
#[inline]
pub fn take_short<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let [len] = take(bytes)?;
    bytes.split_off(..usize::from(len))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_round_trips_and_every_truncation_is_refused() {
        let header = Header { trace: 9.into(), visit: 3, source: 70_000, flags: 5 };
        for body in [
            Body::Begin { start_unix_ns: 1, parent_span: 2, start_boot_ms: 7, trail: b"trail", operation: b"GET /" },
            Body::Span(b"bytes"),
            Body::Templated { template: 300, values: b"values" },
            Body::Call { span: 4, number: 5, dialled: b"host-1", service: b"rates" },
            Body::Reply { number: 5, trail: b"1" },
            Body::End { records: 6 },
        ] {
            let mut bytes = Vec::new();
            Record { header, body }.append_to(&mut bytes);
            assert_eq!(Record::parse(&bytes), Ok((Record { header, body }, bytes.len())));
            assert!((0..bytes.len()).all(|len| Record::parse(&bytes[..len]).is_err()));
        }
    }
}
