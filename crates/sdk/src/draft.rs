//! A span while it is being written, and its way into the ring.

use backtrail_model::Class;
use backtrail_model::proto::{SpanHead, varint_len};
use backtrail_model::record::{HEADER_LEN, Header, flag, kind};
use backtrail_span::FIXED_LEN;
use backtrail_span::inline::{self, Inline, NAME_AT, tag};

use crate::encode::{attributes_len, cut, field_len};
use crate::fields::{FIELD_OVERHEAD, Fields, attribute_len, is_attribute, is_status};
use crate::local::{Local, Spare};
use crate::quick;
use crate::span::{Kind, Link};
use crate::value::Value;
use crate::visit::Visit;

/// Names and status messages are cut here.
pub const MAX_NAME_LEN: usize = 2048;
/// Room that a full span keeps for a new name, a status, the dropped counts and an End record.
pub const RESERVED_BYTES: usize = 2 * MAX_NAME_LEN + 1536;
const FIRST_FIELDS_LEN: usize = size_of_val(&inline::FIRST_FIELDS);

/// What a span can drop. The tag of each one's count is that of the next field number.
const DROPPABLE: [u8; 3] = [tag::ATTRIBUTE, tag::EVENT, tag::LINK];

/// What every span uses comes first.
#[repr(C, align(64))]
pub struct Draft {
    /// A Bloom filter of the attribute keys, so that setting a new key needs no search. A key clears its bits, which
    /// makes looking it up one instruction.
    keys: [u32; 8],
    next: Option<Box<Self>>,
    /// The span's ID, parent and start, as in [`Inline::head`].
    fixed: [u64; 3],
    /// The length at which the span is full.
    limit: u32,
    flags: u8,
    /// It has a status or a scope, or has dropped something. Without this, `has_status` and the last two fields are
    /// at their defaults.
    eventful: bool,
    has_status: bool,
    fields: Fields,
    source: u32,
    /// How many of each of [`DROPPABLE`] did not fit.
    dropped: [u32; 3],
}

impl Spare for Draft {
    #[inline(always)]
    fn next(&mut self) -> &mut Option<Box<Self>> {
        &mut self.next
    }

    #[inline(always)]
    fn prefetch(&self) {
        backtrail_ring::prefetch::<4>((&raw const *self).cast());
        backtrail_ring::prefetch::<3>((&raw const self.fields.values).cast());
    }
}

impl Draft {
    /// The start of the layout is written here, for every span that the draft will hold.
    pub fn new() -> Box<Self> {
        let mut draft = Box::new(Self {
            keys: [0; _],
            next: None,
            fixed: [0; _],
            limit: 0,
            flags: 0,
            eventful: false,
            has_status: false,
            source: 0,
            dropped: [0; _],
            fields: Fields::default(),
        });
        draft.fields.layout.push(inline::FIRST_FIELDS.as_flattened());
        draft
    }

    /// A span begins as `Internal` unless it is its visit's own, which alone may have no `parent`.
    #[inline(always)]
    #[allow(clippy::too_many_arguments)]
    pub fn begin(&mut self, visit: &Visit, id: u64, parent: u64, name: &str, kind: Kind, flags: u8, start: u64) {
        (self.keys, self.limit, self.flags) = ([!0; _], visit.span_limit, flags);
        self.fixed = [id.swap_bytes(), parent.swap_bytes(), start];
        // In OTLP's span flags, bit 8 says that bit 9 is known, and bit 9 that the parent is remote.
        let remote = if kind != Kind::Internal && parent != 0 { 3 } else { 1 };
        let Fields { layout, values } = &mut self.fields;
        *values.start() = (kind as u64 | u64::from(visit.trace_flags) << 8 | remote << 16).to_le_bytes();
        layout.restart(FIRST_FIELDS_LEN);
        values.restart(NAME_AT);
        match values.room().and_then(|(_, room)| quick::text(room, name.as_bytes())) {
            Some(len) => values.restart(NAME_AT + len),
            None => self.fields.push_name(cut(name, MAX_NAME_LEN)),
        }
        if let [_comma, others @ ..] = visit.others.as_slice() {
            std::hint::cold_path();
            self.fields.plain(tag::TRACE_STATE, others.len()).push(others);
        }
    }

    #[inline(always)]
    pub fn attribute(&mut self, key: &str, value: Value<'_>) {
        let (word, bits) = key_bits(key.as_bytes());
        if self.keys[word] & bits != 0 && self.fields.quick_attribute(key, value) {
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
            self.fields.remove(is_attribute(key));
        }
        self.keys[word] &= !bits;
        if self.has_room(tag::ATTRIBUTE, attribute_len(key, value)) {
            self.fields.attribute(key, value);
        }
    }

    /// Counts the field as dropped if it has no room.
    fn has_room(&mut self, tag: u8, len: usize) -> bool {
        let fits = self.fields.len() + len <= self.limit as usize;
        self.eventful |= !fits;
        for (_, dropped) in DROPPABLE.into_iter().zip(&mut self.dropped).filter(|&(listed, _)| listed == tag) {
            *dropped = dropped.saturating_add(u32::from(!fits));
        }
        fits
    }

    /// `attributes` adds the event's own, which take at most `attributes_len` bytes.
    pub fn event(&mut self, unix_ns: u64, name: &str, attributes_len: usize, attributes: impl FnOnce(&mut Fields)) {
        if self.has_room(tag::EVENT, 2 * FIELD_OVERHEAD + name.len() + attributes_len) {
            self.fields.event(unix_ns, name, attributes);
        }
    }

    pub fn link(&mut self, link: Link<'_>) {
        let len =
            field_len(16) + field_len(8) + field_len(link.trace_state.len()) + attributes_len(link.attributes) + 5;
        if self.has_room(tag::LINK, FIELD_OVERHEAD + len) {
            self.flags |= flag::LINKS;
            let buffer = self.fields.plain(tag::LINK, len);
            buffer.bytes_field(1, &link.trace.0);
            buffer.bytes_field(2, &link.span.to_be_bytes());
            buffer.bytes_field(3, link.trace_state.as_bytes());
            buffer.attributes(4, link.attributes);
            buffer.push(&[6 << 3 | 5]);
            buffer.push(&link.flags.to_le_bytes());
        }
    }

    #[inline]
    pub fn set_kind(&mut self, kind: Kind) {
        *self.fields.values.at(0) = [kind as u8];
    }

    pub fn set_name(&mut self, name: &str) {
        self.fields.set_name(cut(name, MAX_NAME_LEN));
    }

    pub fn set_start(&mut self, unix_ns: u64) {
        self.fixed[2] = unix_ns;
    }

    pub fn set_source(&mut self, source: u32) {
        (self.source, self.eventful) = (source, true);
    }

    #[cfg(feature = "tower")]
    pub fn has_attribute(&self, key: &str) -> bool {
        self.fields.find(is_attribute(key)).is_some()
    }

    /// The span's name, if it is an entry's and has automatic triggers.
    #[cfg(feature = "tower")]
    pub fn name_at_entry(&self) -> Option<&[u8]> {
        const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;
        (self.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY).then(|| self.fields.iter().name())
    }

    pub fn fail_unless_failed(&mut self, message: &str) {
        if self.flags & flag::FAILED == 0 {
            self.status(true, message);
        }
    }

    pub fn status(&mut self, failed: bool, message: &str) {
        self.eventful = true;
        if std::mem::replace(&mut self.has_status, true) {
            self.fields.remove(is_status);
        }
        let message = cut(message, MAX_NAME_LEN);
        let buffer = self.fields.plain(tag::STATUS, field_len(message.len()) + 2);
        buffer.bytes_field(2, message);
        buffer.varint_field(3, if failed { 2 } else { 1 });
        self.flags = self.flags & !flag::FAILED | if failed { flag::FAILED } else { 0 };
    }

    /// Appends the span, and leaves the draft ready for another. `records` is the count for the visit's End record,
    /// if that is due.
    #[inline(always)]
    pub fn finish(&mut self, visit: &Visit, end_unix_ns: u64, records: Option<u32>, local: &Local) {
        if self.eventful || !(self.fields.layout.has_quick_room() & self.fields.values.has_quick_room()) {
            return self.finish_eventful(visit, end_unix_ns, records, local);
        }
        self.append(visit, 0, end_unix_ns, records, local);
    }

    /// Also fires for a span that failed at an entry.
    #[cold]
    #[inline(never)]
    fn finish_eventful(&mut self, visit: &Visit, end_unix_ns: u64, records: Option<u32>, local: &Local) {
        if self.dropped != [0; 3] {
            for (tag, dropped) in DROPPABLE.into_iter().zip(self.dropped.map(u64::from)) {
                self.fields.plain((tag & !7) + 8, varint_len(dropped)).varint(dropped);
            }
        }
        const FIRES: u8 = flag::AUTOMATIC | flag::ENTRY | flag::FAILED;
        let fires = self.flags & FIRES == FIRES;
        self.flags |= if fires { flag::FIRED } else { 0 };
        self.append(visit, self.source, end_unix_ns, records, local);
        if fires {
            let mut head = SpanHead { name: self.fields.iter().name(), ..SpanHead::default() };
            head.read_status(self.fields.find(is_status).map_or(&[], |(status, _)| status.content));
            visit.shared.fire(visit.trace, Class::Error, "failed", head.name, head.status_message);
        }
        (self.eventful, self.has_status, self.source, self.dropped) = (false, false, 0, [0; 3]);
        self.fields.clear();
    }

    /// The span goes as a template's values if a plan fits it, and otherwise inline.
    #[inline(always)]
    fn append(&mut self, visit: &Visit, source: u32, end_unix_ns: u64, records: Option<u32>, local: &Local) {
        let (header, [id, parent, start]) = (Header { source, ..visit.header(self.flags) }, self.fixed);
        // The End record follows the values, so that one append takes both.
        let values_len = self.fields.values.len();
        if let Some(records) = records {
            self.fields.values.push(&visit.end_record(records));
        }
        let (inline::Fields { layout, values: with_end }, count) = (self.fields.iter(), 1 + u64::from(records.is_some()));
        // Two cores' counters may differ by a little.
        let head = [id, parent, start, end_unix_ns.max(start)];
        let span = Inline { head, fields: inline::Fields { layout, values: &with_end[..values_len] } };
        let (shared, room) = (&*visit.shared, &mut *local.room.borrow_mut());
        let Some(planned) = shared.templates.plans.encode(&span, room) else {
            shared.templates.offer(&span);
            let head = || -> [u8; HEADER_LEN + 2 + inline::HEAD_LEN] {
                record_head(header, inline::TEMPLATE, &span.head_bytes(), layout.len() + values_len)
            };
            shared.writer.append_parts::<8, _, _>(&local.lane, head, [layout, with_end], count);
            return;
        };
        if !planned.is_named {
            shared.templates.offer(&span);
        }
        let head = || -> [u8; HEADER_LEN + 2 + FIXED_LEN] {
            let fixed = [id, parent, start].map(u64::to_le_bytes);
            record_head(header, planned.template, fixed.as_flattened(), planned.written + planned.rest.len())
        };
        let parts = [&room[..planned.written], &with_end[values_len - planned.rest.len()..]];
        shared.writer.append_parts::<6, _, _>(&local.lane, head, parts, count);
    }
}

/// The first `N` bytes of a span's record, which `tail_len` more follow.
#[inline(always)]
fn record_head<const N: usize>(header: Header, template: u16, start: &[u8], tail_len: usize) -> [u8; N] {
    let mut head = [0; N];
    head[..HEADER_LEN].copy_from_slice(&header.to_bytes(kind::TEMPLATED, N + tail_len));
    head[HEADER_LEN..][..2].copy_from_slice(&template.to_le_bytes());
    head[HEADER_LEN + 2..].copy_from_slice(start);
    head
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
