//! Spans, which are OTLP protobuf from their first moment.

use std::ops::Deref;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, thread};

use backtrail_model::proto::SpanHead;
use backtrail_model::record::{HEADER_LEN, Header, flag, kind};
use backtrail_model::{Class, TraceId};

use crate::clock::unix_ns;
use crate::encode::{Buffer, SPARE_BYTES, attributes_len, cut, field_len, key_of};
use crate::handle::Handle;
use crate::local::Local;
use crate::recorder::{Reason, Scope};
use crate::value::{Attributes, Value};
use crate::visit::{self, Visit};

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

/// Where the values of the fixed fields lie in a span's record.
const START_AT: usize = HEADER_LEN + 1;
const END_AT: usize = START_AT + 9;
const KIND_AT: usize = END_AT + 9;
const FLAGS_AT: usize = KIND_AT + 3;
const ID_AT: usize = FLAGS_AT + 6;
const PARENT_AT: usize = ID_AT + 10;
/// Room that a full span keeps for attributes in its spare bytes, a new name, a status, the dropped counts and an End record.
const RESERVED_BYTES: usize = 2 * SPARE_BYTES + 2 * MAX_NAME_LEN + 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Internal = 1,
    Server,
    Client,
    Producer,
    Consumer,
}

/// A reference to another span. Links do not bring another trace into this one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link<'a> {
    pub trace: TraceId,
    pub span: u64,
    pub trace_state: &'a str,
    /// OTLP's `SpanFlags`.
    pub flags: u32,
    pub attributes: Attributes<'a>,
}

/// A span's record while it is being written.
#[derive(Default)]
pub struct Draft {
    pub buffer: Buffer,
    /// The length at which the span is full.
    limit: usize,
    /// A Bloom filter of the attribute keys, so that setting a new key needs no search.
    keys: [u64; 4],
    /// Attributes, events and links that did not fit.
    dropped: [u32; 3],
    source: u32,
    flags: u8,
    has_status: bool,
}

impl Draft {
    #[inline(always)]
    #[allow(clippy::too_many_arguments)]
    pub fn begin(&mut self, visit: &Visit, id: u64, parent: u64, name: &[u8], kind: Kind, flags: u8, start: u64) {
        self.limit = visit.shared.writer.max_append() - RESERVED_BYTES;
        (self.keys, self.dropped, self.source, self.flags, self.has_status) = ([0; 4], [0; 3], 0, flags, false);
        // In OTLP's span flags, bit 8 says that bit 9 is known, and bit 9 that the parent is remote.
        let remote = if flags & flag::TOP != 0 && parent != 0 { 3 } else { 1 };
        self.buffer.truncate(0);
        let fixed = self.buffer.block::<{ PARENT_AT + 8 }>();
        fixed[START_AT - 1] = field::START << 3 | 1;
        fixed[START_AT..][..8].copy_from_slice(&start.to_le_bytes());
        fixed[END_AT - 1] = field::END << 3 | 1;
        fixed[KIND_AT - 1..FLAGS_AT].copy_from_slice(&[field::KIND << 3, kind as u8, 0x85, 1]);
        fixed[FLAGS_AT..ID_AT].copy_from_slice(&[visit.trace_flags, remote, 0, 0, field::SPAN_ID << 3 | 2, 8]);
        fixed[ID_AT..][..8].copy_from_slice(&id.to_be_bytes());
        fixed[PARENT_AT - 2..PARENT_AT].copy_from_slice(&[field::PARENT << 3 | 2, 8]);
        fixed[PARENT_AT..].copy_from_slice(&parent.to_be_bytes());
        self.buffer.truncate(if parent == 0 { PARENT_AT - 2 } else { PARENT_AT + 8 });
        self.buffer.bytes_field(field::NAME, name);
        if let [b',', others @ ..] = visit.others.as_slice() {
            self.buffer.bytes_field(field::TRACE_STATE, others);
        }
    }

    #[inline(always)]
    fn attribute(&mut self, key: &str, value: Value<'_>) {
        let (word, bits) = key_bits(key.as_bytes());
        let before = self.keys[word];
        self.keys[word] = before | bits;
        if before & bits == bits || !self.buffer.quick_attribute(field::ATTRIBUTES, key, value) {
            // A whole value would be written to the stack for this call even where the call is not made.
            let may_exist = before & bits == bits;
            match value {
                Value::Text(text) => self.slow_attribute(key, text, may_exist),
                Value::Int(number) => self.slow_attribute(key, number, may_exist),
                _ => self.slow_attribute(key, value, may_exist),
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn slow_attribute<'a>(&mut self, key: &str, value: impl Into<Value<'a>>, may_exist: bool) {
        let value = value.into();
        if may_exist {
            self.buffer.remove_field(HEADER_LEN, field::ATTRIBUTES, |pair| key_of(pair) == Some(key.as_bytes()));
        }
        if self.has_room(field::ATTRIBUTES, attributes_len(&[(key, value)])) {
            self.buffer.attributes(field::ATTRIBUTES, &[(key, value)]);
            self.buffer.reserve();
        }
    }

    /// Counts the field as dropped if it has no room.
    fn has_room(&mut self, number: u8, len: usize) -> bool {
        let fits = self.buffer.len() + len <= self.limit;
        let dropped = &mut self.dropped[usize::from(number - field::ATTRIBUTES) / 2];
        *dropped = dropped.saturating_add(u32::from(!fits));
        fits
    }

    /// Returns the buffer for the event's attributes, which take `attributes_len` bytes, if it has room.
    fn open_event(&mut self, unix_ns: u64, name: &str, attributes_len: usize) -> Option<&mut Buffer> {
        let len = 9 + field_len(name.len()) + attributes_len;
        self.has_room(field::EVENTS, len).then(|| {
            self.buffer.open(field::EVENTS, len);
            self.buffer.fixed64_field(1, unix_ns);
            self.buffer.bytes_field(2, name.as_bytes());
            &mut self.buffer
        })
    }

    fn event(&mut self, unix_ns: u64, name: &str, attributes: Attributes<'_>) {
        if let Some(buffer) = self.open_event(unix_ns, name, attributes_len(attributes)) {
            buffer.attributes(EVENT_ATTRIBUTES, attributes);
        }
    }

    fn status(&mut self, failed: bool, message: &str) {
        if std::mem::replace(&mut self.has_status, true) {
            self.buffer.remove_field(HEADER_LEN, field::STATUS, |_| true);
        }
        let message = cut(message, MAX_NAME_LEN);
        self.buffer.open(field::STATUS, field_len(message.len()) + 2);
        self.buffer.bytes_field(2, message);
        self.buffer.varint_field(3, if failed { 2 } else { 1 });
        self.flags = self.flags & !flag::FAILED | if failed { flag::FAILED } else { 0 };
    }

    #[inline]
    fn finish(&mut self, visit: &Visit, end_unix_ns: Option<u64>) {
        // Two cores' counters may differ by a little.
        let end = end_unix_ns.unwrap_or_else(|| visit.now()).max(u64::from_le_bytes(*self.buffer.at(START_AT)));
        *self.buffer.at(END_AT) = end.to_le_bytes();
        if self.dropped != [0; 3] {
            for (number, dropped) in [field::ATTRIBUTES, field::EVENTS, field::LINKS].into_iter().zip(self.dropped) {
                self.buffer.varint_field(number + 1, dropped.into());
            }
        }
        const FIRES: u8 = flag::AUTOMATIC | flag::ENTRY | flag::FAILED;
        if self.flags & FIRES == FIRES {
            self.flags |= flag::FIRED;
        }
        let header = Header { source: self.source, ..visit.header(self.flags) };
        *self.buffer.at(0) = header.to_bytes(kind::SPAN, self.buffer.len());
    }

    /// Appends the span, and fires for it if it failed at an entry. `end` is the visit's End record, if it is due.
    #[inline(always)]
    fn append(&mut self, visit: &Visit, end: Option<u32>, local: &mut Local) {
        let span_len = self.buffer.len();
        if let Some(records) = end {
            *self.buffer.block() = visit.end_record(records);
        }
        visit.append(local, &self.buffer, 1 + u64::from(end.is_some()));
        if self.flags & flag::FIRED != 0 {
            fire_for(visit, &self.buffer.as_bytes()[HEADER_LEN..span_len]);
        }
        self.buffer.clear();
    }
}

#[cold]
fn fire_for(visit: &Visit, span: &[u8]) {
    let head = SpanHead::scan(span);
    visit.shared.fire(visit.trace, Class::Error, "failed", head.name, head.status_message);
}

/// A word of the filter, and three bits in it. For a literal key the compiler works them out.
#[inline(always)]
fn key_bits(key: &[u8]) -> (usize, u64) {
    let (first, last) = match (key.first_chunk(), key.last_chunk()) {
        (Some(&first), Some(&last)) => (u64::from_le_bytes(first), u64::from_le_bytes(last)),
        _ => (key.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)), 0),
    };
    let product =
        u128::from(first ^ 0x243f_6a88_85a3_08d3) * u128::from(last ^ key.len() as u64 ^ 0x9e37_79b9_7f4a_7c15);
    let hash = product as u64 ^ (product >> 64) as u64;
    ((hash >> 62) as usize, 1 << (hash >> 20 & 63) | 1 << (hash >> 32 & 63) | 1 << (hash >> 44 & 63))
}

/// A place in a visit, under which spans and calls are made. Clone it into tasks and threads: the visit stays open
/// while any clone lives. The default is outside every visit, and records nothing.
#[derive(Default)]
pub struct Context {
    pub(crate) visit: Option<Handle>,
    pub(crate) span: u64,
}

impl Context {
    /// Begins a child span, which ends when it is dropped.
    #[inline]
    pub fn span(&self, name: &str) -> Span {
        let Some((visit, _)) = self.visit.as_ref().and_then(|visit| visit.share(1)) else { return Span::default() };
        let (id, draft) = Local::with(|local| (local.random_id(), local.drafts.take()));
        let mut draft = draft.unwrap_or_default();
        draft.begin(
            &visit,
            id,
            self.span,
            cut(name, MAX_NAME_LEN),
            Kind::Internal,
            visit.automatic_flag(),
            visit.now(),
        );
        Span::new(visit, id, draft)
    }

    #[inline]
    pub fn is_recording(&self) -> bool {
        self.visit.is_some()
    }

    /// Zero outside a visit.
    #[inline]
    pub fn trace_id(&self) -> TraceId {
        self.visit.as_ref().map(|visit| visit.trace).unwrap_or_default()
    }

    /// Zero outside a visit.
    #[inline]
    pub fn span_id(&self) -> u64 {
        self.span
    }

    /// Flags this trace. False if the trigger was refused, which the agent then counts.
    pub fn trigger(&self, class: Class, reason: Reason<'_>) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.shared.fire_explicit(visit.trace, class, reason))
    }
}

impl Clone for Context {
    #[inline]
    fn clone(&self) -> Self {
        Self { visit: self.visit.as_ref().and_then(|visit| visit.share(0)).map(|(visit, _)| visit), span: self.span }
    }
}

impl Drop for Context {
    #[inline]
    fn drop(&mut self) {
        if let Some(visit) = self.visit.take() {
            Local::with(|local| visit::release(visit, 0, local));
        }
    }
}

impl fmt::Debug for Context {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.trace_id(), self.span)
    }
}

/// A span that is being recorded. It ends when it is dropped, as failed if that is by a panic.
///
/// Once a span has a quarter of the ring, further attributes, events and links are dropped and counted in it.
#[derive(Default)]
#[must_use = "a span ends when it is dropped"]
pub struct Span {
    context: Context,
    draft: Option<Box<Draft>>,
}

impl Span {
    #[inline]
    pub(crate) fn new(visit: Handle, span: u64, draft: Box<Draft>) -> Self {
        Self { context: Context { visit: Some(visit), span }, draft: Some(draft) }
    }

    #[inline(always)]
    fn edit(&mut self, edit: impl FnOnce(&mut Draft)) -> &mut Self {
        if let Some(draft) = &mut self.draft {
            edit(draft);
        }
        self
    }

    /// A context for a task that may outlive this span.
    #[inline]
    pub fn context(&self) -> Context {
        self.context.clone()
    }

    /// Sets an attribute, in place of any with the same key.
    #[inline(always)]
    pub fn attribute<'a>(&mut self, key: &str, value: impl Into<Value<'a>>) -> &mut Self {
        if let Some(draft) = &mut self.draft {
            draft.attribute(key, value.into());
        }
        self
    }

    pub fn event(&mut self, name: &str, attributes: Attributes<'_>) -> &mut Self {
        let now = self.context.visit.as_ref().map_or(0, |visit| visit.now());
        self.edit(|draft| draft.event(now, name, attributes))
    }

    #[cfg(feature = "tracing")]
    pub(crate) fn encoded_event(&mut self, name: &str, attributes: &[u8]) {
        if let (Some(visit), Some(draft)) = (&self.context.visit, &mut self.draft)
            && let Some(buffer) = draft.open_event(visit.now(), name, attributes.len())
        {
            buffer.push(attributes);
        }
    }

    pub fn event_at(&mut self, time: SystemTime, name: &str, attributes: Attributes<'_>) -> &mut Self {
        self.edit(|draft| draft.event(unix_ns(time), name, attributes))
    }

    pub fn link(&mut self, link: Link<'_>) -> &mut Self {
        self.edit(|draft| {
            let len =
                field_len(16) + field_len(8) + field_len(link.trace_state.len()) + attributes_len(link.attributes) + 5;
            if draft.has_room(field::LINKS, len) {
                draft.buffer.open(field::LINKS, len);
                draft.buffer.bytes_field(1, &link.trace.0);
                draft.buffer.bytes_field(2, &link.span.to_be_bytes());
                draft.buffer.bytes_field(3, link.trace_state.as_bytes());
                draft.buffer.attributes(4, link.attributes);
                *draft.buffer.block() = [6 << 3 | 5];
                *draft.buffer.block() = link.flags.to_le_bytes();
            }
        })
    }

    /// Sets the status to an error. On the own span of an entry or a consumer, that flags the trace when it ends.
    pub fn fail(&mut self, message: &str) -> &mut Self {
        self.edit(|draft| draft.status(true, message))
    }

    /// Sets the status to OK, in place of any error.
    pub fn succeed(&mut self) -> &mut Self {
        self.edit(|draft| draft.status(false, ""))
    }

    #[inline]
    pub fn set_kind(&mut self, kind: Kind) -> &mut Self {
        self.edit(|draft| *draft.buffer.at(KIND_AT) = [kind as u8])
    }

    pub fn set_name(&mut self, name: &str) -> &mut Self {
        self.edit(|draft| {
            draft.buffer.remove_field(HEADER_LEN, field::NAME, |_| true);
            draft.buffer.bytes_field(field::NAME, cut(name, MAX_NAME_LEN));
        })
    }

    pub fn set_start(&mut self, time: SystemTime) -> &mut Self {
        self.edit(|draft| *draft.buffer.at(START_AT) = unix_ns(time).to_le_bytes())
    }

    /// A scope of another recorder is ignored.
    pub fn set_scope(&mut self, scope: Scope) -> &mut Self {
        let own =
            self.context.visit.as_ref().is_some_and(|visit| Arc::as_ptr(&visit.shared) as usize == scope.recorder);
        self.edit(|draft| draft.source = if own { scope.source } else { draft.source })
    }

    /// Ends the span now, as dropping it does.
    #[inline]
    pub fn end(self) {}

    pub fn end_at(mut self, time: SystemTime) {
        self.finish(Some(unix_ns(time)));
    }

    /// Keeps an error that was set before, which says more.
    pub(crate) fn fail_unless_failed(&mut self, message: &str) {
        if self.draft.as_ref().is_some_and(|draft| draft.flags & flag::FAILED == 0) {
            self.fail(message);
        }
    }

    fn finish(&mut self, end_unix_ns: Option<u64>) {
        if thread::panicking() {
            self.fail_unless_failed("panicked");
        }
        let (Some(mut draft), Some(handle)) = (self.draft.take(), self.context.visit.take()) else { return };
        draft.finish(&handle, end_unix_ns);
        Local::with(|local| {
            match handle.into_only() {
                Ok((visit, records)) => {
                    draft.append(&visit, Some(records), local);
                    local.visits.put(visit);
                }
                Err(handle) => {
                    draft.append(&handle, None, local);
                    visit::release(handle, 0, local);
                }
            }
            local.drafts.put(draft);
        });
    }
}

impl Drop for Span {
    #[inline]
    fn drop(&mut self) {
        if self.draft.is_some() {
            self.finish(None);
        }
    }
}

impl Deref for Span {
    type Target = Context;

    #[inline]
    fn deref(&self) -> &Context {
        &self.context
    }
}

/// A stand-in for a span that is recorded elsewhere: it has children and calls, and ignores edits.
impl From<Context> for Span {
    #[inline]
    fn from(context: Context) -> Self {
        Self { context, draft: None }
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.context.fmt(f)
    }
}
