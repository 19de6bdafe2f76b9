//! A span's record while it is being written, which is OTLP protobuf from its first moment.

use backtrail_model::Class;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{HEADER_LEN, Header, flag, kind};
use backtrail_ring::Lane;

use crate::encode::{Buffer, attributes_len, cut, field_len, key_of};
use crate::local::Spare;
use crate::quick;
use crate::span::{Kind, Link};
use crate::value::{Attributes, Value};
use crate::visit::Visit;

/// Names and status messages are cut here.
pub const MAX_NAME_LEN: usize = 2048;

/// Field numbers of OTLP's `Span`.
mod field {
    pub const SPAN_ID: u8 = 2;
    pub const TRACE_STATE: u8 = 3;
    pub const PARENT: u8 = 4;
    pub const NAME: u8 = 5;
    pub const KIND: u8 = 6;
    pub const START: u8 = 7;
    pub const END: u8 = 8;
    /// Each of these three is followed by the number of its kind that were dropped.
    pub const ATTRIBUTES: u8 = 9;
    pub const EVENTS: u8 = 11;
    pub const LINKS: u8 = 13;
    pub const STATUS: u8 = 15;
}

/// The field number of an `Event`'s attributes.
pub const EVENT_ATTRIBUTES: u8 = 3;

/// A span's record begins with its header and its two times, which go straight to the ring.
const HEAD_LEN: usize = HEADER_LEN + 18;
/// Where the values of the other fixed fields lie in a draft.
const KIND_AT: usize = 1;
const FLAGS_AT: usize = KIND_AT + 3;
const ID_AT: usize = FLAGS_AT + 6;
const PARENT_AT: usize = ID_AT + 10;
const FIXED_LEN: usize = PARENT_AT + 8;
/// Room that a full span keeps for a new name, a status, the dropped counts and an End record.
pub const RESERVED_BYTES: usize = 2 * MAX_NAME_LEN + 1536;

/// The fields that every span uses come first, and share a cache line.
#[repr(C, align(64))]
pub struct Draft {
    /// A Bloom filter of the attribute keys, so that setting a new key needs no search. A key clears its bits, which
    /// makes looking it up one instruction.
    keys: [u32; 8],
    next: Option<Box<Self>>,
    start_unix_ns: u64,
    /// The length at which the span is full.
    limit: u32,
    flags: u8,
    /// It has more than attributes that all fitted. Without this, `has_status` and the last two fields are at their
    /// defaults.
    eventful: bool,
    has_status: bool,
    buffer: Buffer,
    source: u32,
    /// Attributes, events and links that did not fit.
    dropped: [u32; 3],
}

impl Spare for Draft {
    #[inline(always)]
    fn next(&mut self) -> &mut Option<Box<Self>> {
        &mut self.next
    }
}

impl Draft {
    /// The tag of the ID is written here, for every span that the draft will hold.
    pub fn new() -> Box<Self> {
        let mut draft = Box::new(Self {
            keys: [0; _],
            next: None,
            start_unix_ns: 0,
            limit: 0,
            flags: 0,
            eventful: false,
            has_status: false,
            source: 0,
            dropped: [0; _],
            buffer: Buffer::default(),
        });
        let fixed = draft.buffer.start::<FIXED_LEN>();
        fixed[ID_AT - 2..ID_AT].copy_from_slice(&[field::SPAN_ID << 3 | 2, 8]);
        draft
    }

    /// A span begins as `Internal` unless it is its visit's own, which alone may have no `parent`.
    #[inline(always)]
    #[allow(clippy::too_many_arguments)]
    pub fn begin(&mut self, visit: &Visit, id: u64, parent: u64, name: &str, kind: Kind, flags: u8, start: u64) {
        (self.keys, self.start_unix_ns, self.limit, self.flags) = ([!0; _], start, visit.span_limit, flags);
        // In OTLP's span flags, bit 8 says that bit 9 is known, and bit 9 that the parent is remote.
        let remote = if kind != Kind::Internal && parent != 0 { 3 } else { 1 };
        let fixed = self.buffer.start::<FIXED_LEN>();
        let tags = u64::from_le_bytes([field::KIND << 3, kind as u8, 0x85, 1, 0, remote, 0, 0]);
        fixed[..8].copy_from_slice(&(tags | u64::from(visit.trace_flags) << (8 * FLAGS_AT)).to_le_bytes());
        fixed[ID_AT..][..8].copy_from_slice(&id.to_be_bytes());
        fixed[PARENT_AT - 2..PARENT_AT].copy_from_slice(&[field::PARENT << 3 | 2, 8]);
        fixed[PARENT_AT..].copy_from_slice(&parent.to_be_bytes());
        self.buffer.restart(if kind != Kind::Internal && parent == 0 { PARENT_AT - 2 } else { FIXED_LEN });
        if let Some((len, room)) = self.buffer.room()
            && let Some(more) = quick::name(room, name)
        {
            self.buffer.restart(len + more);
        } else {
            self.buffer.bytes_field(field::NAME, cut(name, MAX_NAME_LEN));
        }
        if let [_comma, others @ ..] = visit.others.as_slice() {
            std::hint::cold_path();
            self.buffer.bytes_field(field::TRACE_STATE, others);
        }
    }

    #[inline(always)]
    pub fn attribute(&mut self, key: &str, value: Value<'_>) {
        let (word, bits) = key_bits(key.as_bytes());
        if self.keys[word] & bits != 0
            && let Some((len, room)) = self.buffer.room()
            && let Some(more) = quick::attribute(room, key, value)
        {
            self.buffer.restart(len + more);
            self.keys[word] &= !bits;
            return;
        }
        // A whole value would be written to the stack for this call even where the call is not made.
        match value {
            Value::Text(text) => self.slow_attribute(key, text),
            Value::Int(number) => self.slow_attribute(key, number),
            _ => self.slow_attribute(key, value),
        }
    }

    #[cold]
    #[inline(never)]
    fn slow_attribute<'a>(&mut self, key: &str, value: impl Into<Value<'a>>) {
        let (value, (word, bits)) = (value.into(), key_bits(key.as_bytes()));
        if self.keys[word] & bits == 0 {
            self.buffer.remove_field(field::ATTRIBUTES, |pair| key_of(pair) == Some(key.as_bytes()));
        }
        self.keys[word] &= !bits;
        if self.has_room(field::ATTRIBUTES, attributes_len(&[(key, value)])) {
            self.buffer.attributes(field::ATTRIBUTES, &[(key, value)]);
        }
    }

    /// Counts the field as dropped if it has no room.
    fn has_room(&mut self, number: u8, len: usize) -> bool {
        let fits = self.buffer.len() + len <= self.limit as usize;
        self.eventful |= !fits;
        let dropped = &mut self.dropped[usize::from(number - field::ATTRIBUTES) / 2];
        *dropped = dropped.saturating_add(u32::from(!fits));
        fits
    }

    /// Returns the buffer for the event's attributes, which take `attributes_len` bytes, if it has room.
    pub fn open_event(&mut self, unix_ns: u64, name: &str, attributes_len: usize) -> Option<&mut Buffer> {
        let len = 9 + field_len(name.len()) + attributes_len;
        self.has_room(field::EVENTS, len).then(|| {
            self.buffer.open(field::EVENTS, len);
            self.buffer.fixed64_field(1, unix_ns);
            self.buffer.bytes_field(2, name.as_bytes());
            &mut self.buffer
        })
    }

    pub fn event(&mut self, unix_ns: u64, name: &str, attributes: Attributes<'_>) {
        if let Some(buffer) = self.open_event(unix_ns, name, attributes_len(attributes)) {
            buffer.attributes(EVENT_ATTRIBUTES, attributes);
        }
    }

    pub fn link(&mut self, link: Link<'_>) {
        let len =
            field_len(16) + field_len(8) + field_len(link.trace_state.len()) + attributes_len(link.attributes) + 5;
        if self.has_room(field::LINKS, len) {
            self.flags |= flag::LINKS;
            self.buffer.open(field::LINKS, len);
            self.buffer.bytes_field(1, &link.trace.0);
            self.buffer.bytes_field(2, &link.span.to_be_bytes());
            self.buffer.bytes_field(3, link.trace_state.as_bytes());
            self.buffer.attributes(4, link.attributes);
            self.buffer.push(&[6 << 3 | 5]);
            self.buffer.push(&link.flags.to_le_bytes());
        }
    }

    #[inline]
    pub fn set_kind(&mut self, kind: Kind) {
        *self.buffer.at(KIND_AT) = [kind as u8];
    }

    pub fn set_name(&mut self, name: &str) {
        self.buffer.remove_field(field::NAME, |_| true);
        self.buffer.bytes_field(field::NAME, cut(name, MAX_NAME_LEN));
    }

    pub fn set_start(&mut self, unix_ns: u64) {
        self.start_unix_ns = unix_ns;
    }

    pub fn set_source(&mut self, source: u32) {
        (self.source, self.eventful) = (source, true);
    }

    #[cfg(feature = "tower")]
    pub fn has_attribute(&self, key: &str) -> bool {
        use backtrail_model::proto::{Fields, Value};
        Fields::new(self.buffer.as_bytes()).any(|(number, value)| {
            number == u32::from(field::ATTRIBUTES)
                && matches!(value, Value::Bytes(pair) if key_of(pair) == Some(key.as_bytes()))
        })
    }

    /// The span's name, if it is an entry's and has automatic triggers.
    #[cfg(feature = "tower")]
    pub fn name_at_entry(&self) -> Option<&[u8]> {
        const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;
        (self.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY).then(|| SpanHead::scan(self.buffer.as_bytes()).name)
    }

    pub fn fail_unless_failed(&mut self, message: &str) {
        if self.flags & flag::FAILED == 0 {
            self.status(true, message);
        }
    }

    pub fn status(&mut self, failed: bool, message: &str) {
        self.eventful = true;
        if std::mem::replace(&mut self.has_status, true) {
            self.buffer.remove_field(field::STATUS, |_| true);
        }
        let message = cut(message, MAX_NAME_LEN);
        self.buffer.open(field::STATUS, field_len(message.len()) + 2);
        self.buffer.bytes_field(2, message);
        self.buffer.varint_field(3, if failed { 2 } else { 1 });
        self.flags = self.flags & !flag::FAILED | if failed { flag::FAILED } else { 0 };
    }

    /// Appends the span, and leaves the draft ready for another. `records` is the count for the visit's End record,
    /// if that is due.
    #[inline(always)]
    pub fn finish(&mut self, visit: &Visit, end_unix_ns: u64, records: Option<u32>, lane: &Lane) {
        if self.eventful || !self.buffer.has_quick_room() {
            return self.finish_eventful(visit, end_unix_ns, records, lane);
        }
        self.append(visit, 0, end_unix_ns, records, lane);
    }

    /// Also fires for a span that failed at an entry.
    #[cold]
    #[inline(never)]
    fn finish_eventful(&mut self, visit: &Visit, end_unix_ns: u64, records: Option<u32>, lane: &Lane) {
        if self.dropped != [0; 3] {
            for (number, dropped) in [field::ATTRIBUTES, field::EVENTS, field::LINKS].into_iter().zip(self.dropped) {
                self.buffer.varint_field(number + 1, dropped.into());
            }
        }
        const FIRES: u8 = flag::AUTOMATIC | flag::ENTRY | flag::FAILED;
        let (fires, len) = (self.flags & FIRES == FIRES, self.buffer.len());
        self.flags |= if fires { flag::FIRED } else { 0 };
        self.append(visit, self.source, end_unix_ns, records, lane);
        if fires {
            let head = SpanHead::scan(&self.buffer.as_bytes()[..len]);
            visit.shared.fire(visit.trace, Class::Error, "failed", head.name, head.status_message);
        }
        (self.eventful, self.has_status, self.source, self.dropped) = (false, false, 0, [0; 3]);
        self.buffer.clear();
    }

    #[inline(always)]
    fn append(&mut self, visit: &Visit, source: u32, end_unix_ns: u64, records: Option<u32>, lane: &Lane) {
        let len = HEAD_LEN + self.buffer.len();
        if let Some(records) = records {
            self.buffer.push(&visit.end_record(records));
        }
        let head = || {
            let (mut head, start_unix_ns) = ([0; HEAD_LEN], self.start_unix_ns);
            let header = Header { source, ..visit.header(self.flags) };
            head[..HEADER_LEN].copy_from_slice(&header.to_bytes(kind::SPAN, len));
            head[HEADER_LEN] = field::START << 3 | 1;
            head[HEADER_LEN + 1..][..8].copy_from_slice(&start_unix_ns.to_le_bytes());
            head[HEADER_LEN + 9] = field::END << 3 | 1;
            // Two cores' counters may differ by a little.
            head[HEADER_LEN + 10..].copy_from_slice(&end_unix_ns.max(start_unix_ns).to_le_bytes());
            head
        };
        let count = 1 + u64::from(records.is_some());
        visit.shared.writer.append_parts::<9, _, _>(lane, head, [self.buffer.as_bytes()], count);
    }
}

/// A word of the filter, and three bits in it. For a literal key the compiler works them out.
#[inline(always)]
fn key_bits(key: &[u8]) -> (usize, u32) {
    let (first, last) = match (key.first_chunk(), key.last_chunk()) {
        (Some(&first), Some(&last)) => (u64::from_le_bytes(first), u64::from_le_bytes(last)),
        _ => (key.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)), 0),
    };
    let product =
        u128::from(first ^ 0x243f_6a88_85a3_08d3) * u128::from(last ^ key.len() as u64 ^ 0x9e37_79b9_7f4a_7c15);
    let hash = product as u64 ^ (product >> 64) as u64;
    ((hash >> 61) as usize, 1 << (hash >> 20 & 31) | 1 << (hash >> 32 & 31) | 1 << (hash >> 44 & 31))
}
