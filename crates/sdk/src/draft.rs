//! A span while it is being written, and its way into the ring.

use std::sync::Arc;

use backtrail_model::Class;
use backtrail_model::outcome::has_failed;
use backtrail_model::proto::{SpanHead, varint_len};
use backtrail_model::record::{HEADER_LEN, Header, flag, kind};
use backtrail_span::inline::{self, Inline, NAME_AT, tag};
use backtrail_span::{FIXED_LEN, Plan};

use crate::encode::{attributes_len, cut, field_len};
use crate::fields::{FIELD_OVERHEAD, Fields, NEAR_VALUE_BYTES, attribute_len, is_attribute, is_status};
use crate::local::{GUESSES, Local, Spare};
use crate::manual::{Finished, Status};
use crate::quick;
use crate::recorder::Shared;
use crate::span::{Kind, Link};
use crate::value::Value;
use crate::visit::{Ending, Visit};

/// Names and status messages are cut here.
pub const MAX_NAME_LEN: usize = 2048;
/// Room that a full span keeps for a new name, a status, the dropped counts and an End record.
pub const RESERVED_BYTES: usize = 2 * MAX_NAME_LEN + 1536;

const SPAN_TYPE: u8 = 17 << 3 | 2;

/// What a span can drop. The tag of each one's count is that of the next field number.
const DROPPABLE: [u8; 3] = [tag::ATTRIBUTE, tag::EVENT, tag::LINK];

/// What every span uses comes first.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Draft {
    next: Option<Box<Self>>,
    /// The span's ID, parent and start, as in [`Inline::head`].
    fixed: [u64; 3],
    /// The length at which the span is full.
    limit: u32,
    /// The span's entry in [`Local::guesses`], and the place that was in it.
    guess_slot: u16,
    guess: u16,
    /// The guessed plan's [bare template](Plan::bare_template) and the end of the name, or zeros.
    bare: [u16; 2],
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
    pub fn new() -> Box<Self> {
        Box::default()
    }

    /// A span begins as `Internal` unless it is its visit's own, which alone may have no `parent`.
    #[inline(always)]
    #[allow(clippy::too_many_arguments)]
    pub fn begin(&mut self, visit: &Visit, id: u64, parent: u64, name: &str, kind: Kind, flags: u8, start: u64) {
        (self.limit, self.flags) = (visit.span_limit, flags);
        let slot = guess_slot(name.as_bytes(), Arc::as_ptr(&visit.shared).addr());
        (self.guess_slot, self.guess) = (slot as u16, Local::with(|local| local.guesses[slot].get()));
        let plan = visit.shared.templates.plans.at(self.guess);
        self.fields.begin(plan.map(Plan::layout));
        self.fixed = [id.swap_bytes(), parent.swap_bytes(), start];
        // In OTLP's span flags, bit 8 says that bit 9 is known, and bit 9 that the parent is remote.
        let remote = if kind != Kind::Internal && parent != 0 { 3 } else { 1 };
        let values = &mut self.fields.values;
        let first @ [kind_and_flags @ .., _, _, _] =
            (kind as u64 | u64::from(visit.trace_flags) << 8 | remote << 16).to_le_bytes();
        let bare = plan.and_then(|plan| plan.bare_template(parent != 0, kind_and_flags, name.as_bytes()));
        (*values.start(), self.bare) =
            (first, bare.map_or([0; 2], |template| [template, (NAME_AT + 1 + name.len()) as u16]));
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
        if self.fields.expected_attribute(key, value) {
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
        let value = value.into();
        if self.fields.may_have(key) {
            self.fields.remove(is_attribute(key));
        }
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

    pub fn link(&mut self, link: Link<'_>, dropped_attributes: u32) {
        let dropped_len = if dropped_attributes == 0 { 0 } else { 1 + varint_len(dropped_attributes.into()) };
        let len = field_len(16)
            + field_len(8)
            + field_len(link.trace_state.len())
            + attributes_len(link.attributes)
            + dropped_len
            + 5;
        if self.has_room(tag::LINK, FIELD_OVERHEAD + len) {
            self.flags |= flag::LINKS;
            let buffer = self.fields.plain(tag::LINK, len);
            buffer.bytes_field(1, &link.trace.0);
            buffer.bytes_field(2, &link.span.to_be_bytes());
            buffer.bytes_field(3, link.trace_state.as_bytes());
            buffer.attributes(4, link.attributes);
            if dropped_attributes != 0 {
                buffer.varint_field(5, dropped_attributes.into());
            }
            buffer.push(&[6 << 3 | 5]);
            buffer.push(&link.flags.to_le_bytes());
        }
    }

    #[inline]
    pub fn set_kind(&mut self, kind: Kind) {
        (*self.fields.values.at(0), self.bare) = ([kind as u8], [0; 2]);
    }

    /// Has the built-in triggers judge the span, as they do an entry's own.
    #[cfg(feature = "tracing")]
    pub fn make_entry(&mut self) {
        self.flags |= flag::ENTRY | flag::TOP;
    }

    pub fn set_name(&mut self, name: &str) {
        self.bare = [0; 2];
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
    #[cfg(any(feature = "tower", feature = "tracing"))]
    pub fn name_at_entry(&self) -> Option<&[u8]> {
        const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;
        (self.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY).then(|| self.fields.iter().name())
    }

    /// Has the agent judge the span as one that ended early.
    #[cfg(any(feature = "tower", feature = "tracing"))]
    pub fn mark_aborted(&mut self) {
        self.flags |= if self.flags & flag::ENTRY == 0 { 0 } else { flag::CANCELLED };
    }

    pub fn fail_unless_failed(&mut self, message: &str) {
        if self.flags & flag::FAILED == 0 {
            self.status(true, message);
        }
    }

    pub fn status(&mut self, failed: bool, message: &str) {
        self.uncut_status(failed, cut(message, MAX_NAME_LEN));
    }

    fn uncut_status(&mut self, failed: bool, message: &[u8]) {
        self.eventful = true;
        if std::mem::replace(&mut self.has_status, true) {
            self.fields.remove(is_status);
        }
        let buffer = self.fields.plain(tag::STATUS, field_len(message.len()) + 2);
        buffer.bytes_field(2, message);
        buffer.varint_field(3, if failed { 2 } else { 1 });
        self.flags = self.flags & !flag::FAILED | if failed { flag::FAILED } else { 0 };
    }

    /// Appends the span, and leaves the draft ready for another. `ending` is for the visit's End record,
    /// if that is due.
    #[inline(always)]
    pub fn finish(&mut self, visit: &Visit, end_unix_ns: u64, ending: Option<Ending>, local: &Local) {
        // Two cores' counters may differ by a little.
        let end_unix_ns = end_unix_ns.max(self.fixed[2]);
        if self.append_bare(visit, end_unix_ns, ending, local).is_none() {
            match self.eventful || !self.fields.is_small() {
                true => self.finish_eventful(visit, end_unix_ns, ending, local),
                false => self.append::<true>(visit, 0, end_unix_ns, ending, local),
            }
        }
    }

    /// Also fires for a span that failed at an entry.
    #[cold]
    #[inline(never)]
    fn finish_eventful(&mut self, visit: &Visit, end_unix_ns: u64, ending: Option<Ending>, local: &Local) {
        self.write_dropped_counts();
        const FIRES: u8 = flag::AUTOMATIC | flag::ENTRY | flag::FAILED;
        let fires = self.flags & FIRES == FIRES;
        self.flags |= if fires { flag::FIRED } else { 0 };
        self.append::<true>(visit, self.source, end_unix_ns, ending, local);
        if fires {
            let mut head = SpanHead { name: self.fields.iter().name(), ..SpanHead::default() };
            head.read_status(self.fields.find(is_status).map_or(&[], |(status, _)| status.content));
            visit.shared.fire(visit.trace, Class::Error, "failed", head.name, head.status_message);
        }
        self.clear();
    }

    fn write_dropped_counts(&mut self) {
        for (tag, dropped) in DROPPABLE.into_iter().zip(self.dropped) {
            self.fields.dropped_count(tag, dropped);
        }
    }

    fn clear(&mut self) {
        (self.eventful, self.has_status, self.source, self.dropped) = (false, false, 0, [0; 3]);
        self.fields.clear();
    }

    /// Drafts and appends a plug-in's span. Its name and status message may each take a quarter of its room.
    pub fn append_finished(&mut self, visit: &Visit, span: &Finished<'_>, source: u32, flags: u8, local: &Local) {
        let longest_text = visit.span_limit as usize / 4;
        self.begin(visit, span.id, span.parent, span.name, Kind::Internal, flags, span.start_unix_ns);
        *self.fields.values.at(0) = [span.kind.map_or(0, |kind| kind as u8)];
        *self.fields.values.at(1) = span.flags().to_le_bytes();
        if span.name.len() > MAX_NAME_LEN {
            self.fields.set_name(cut(span.name, longest_text));
        }
        // These come after the attributes, which are quicker at the start of a layout, but they get room first.
        let message = if let Status::Error(message) = span.status { message } else { "" };
        let texts @ [message, state, span_type] =
            [message, span.trace_state, span.span_type].map(|text| cut(text, longest_text));
        self.limit -= texts.iter().map(|text| text.len() as u32).sum::<u32>();
        self.dropped = span.dropped;
        for &(key, value) in span.attributes {
            if !self.fields.expected_attribute(key, value) && self.has_room(tag::ATTRIBUTE, attribute_len(key, value)) {
                self.fields.attribute(key, value);
            }
        }
        for event in span.events {
            let len = event.attributes.iter().map(|&(key, value)| attribute_len(key, value)).sum();
            self.event(event.unix_ns, event.name, len, |fields| {
                event.attributes.iter().for_each(|&(key, value)| fields.attribute(key, value));
                fields.dropped_count(tag::EVENT_ATTRIBUTE, event.dropped_attributes);
            });
        }
        span.links.iter().for_each(|&(link, dropped)| self.link(link, dropped));
        for (tag, text) in [(tag::TRACE_STATE, state), (SPAN_TYPE, span_type)] {
            if !text.is_empty() {
                self.fields.plain(tag, text.len()).push(text);
            }
        }
        if span.status != Status::Unset {
            self.uncut_status(span.status != Status::Ok, message);
        }
        self.write_dropped_counts();
        self.append::<false>(visit, source, span.end_unix_ns, None, local);
        if self.eventful || self.dropped != [0; 3] || !self.fields.is_small() {
            self.clear();
        }
    }

    /// Sends the values from where they are, if the span has a bare template. The duration overwrites the name's end.
    #[inline(always)]
    fn append_bare(&mut self, visit: &Visit, end_unix_ns: u64, ending: Option<Ending>, local: &Local) -> Option<()> {
        let [template, name_end] = self.bare;
        let (start, end) = (usize::from(name_end as u8).checked_sub(8)?, self.fields.values.near_len());
        (!self.eventful && self.fields.is_as_guessed() && self.fields.values.has_quick_room()).then_some(())?;
        let (duration, len) = quick::duration(end_unix_ns - self.fixed[2])?;
        let values = self.fields.values.start::<NEAR_VALUE_BYTES>();
        let (overwritten_at, overwritten) = (start, std::mem::replace(values[start..].first_chunk_mut()?, duration));
        // The End record follows the values, so that one append takes both.
        let (start, mut with_end) = (start + 8 - len, end);
        if let Some(ending) = ending {
            with_end += size_of_val(&visit.end_record(ending));
            values[end..with_end].copy_from_slice(&visit.end_record(ending));
        }
        let head = || values_head(visit.header(self.flags), template, self.fixed, end - start);
        let count = 1 + u64::from(ending.is_some());
        if !visit.shared.writer.append_parts::<6, _, _>(&local.lane, head, [&values[start..with_end]], count) {
            values[overwritten_at..][..8].copy_from_slice(&overwritten);
            self.judge_dropped(visit, self.fields.iter());
        }
        Some(())
    }

    /// The agent will not see this span, so it cannot fire for a failure that only an attribute shows, such as a 500.
    #[cold]
    #[inline(never)]
    fn judge_dropped(&self, visit: &Visit, fields: inline::Fields<'_>) {
        const UNJUDGED: u8 = flag::AUTOMATIC | flag::ENTRY;
        if self.flags & (UNJUDGED | flag::FAILED | flag::FIRED) != UNJUDGED {
            return;
        }
        let (head, mut span) = (Inline { head: [0; 4], fields }.head_bytes(), Vec::new());
        let values = [&head[..], fields.layout, fields.values].concat();
        if inline::decode(&[], inline::TEMPLATE, &values, &mut span).is_ok() && has_failed(&span) {
            visit.shared.fire(visit.trace, Class::Error, "failed", fields.name(), b"");
        } else if self.flags & flag::CANCELLED != 0 {
            visit.shared.fire(visit.trace, Class::Error, backtrail_model::ending::ABORTED_RULE, fields.name(), b"");
        }
    }

    /// The span goes as a template's values if a plan fits it, and otherwise inline. A plug-in judges its own dropped spans.
    #[inline(never)]
    fn append<const JUDGES: bool>(
        &mut self,
        visit: &Visit,
        source: u32,
        end_unix_ns: u64,
        ending: Option<Ending>,
        local: &Local,
    ) {
        let (values_len, count) = (self.fields.values.len(), 1 + u64::from(ending.is_some()));
        if let Some(ending) = ending {
            self.fields.values.push(&visit.end_record(ending));
        }
        let (header, [id, parent, start]) = (Header { source, ..visit.header(self.flags) }, self.fixed);
        let (Shared { templates, writer, .. }, room) = (&*visit.shared, &mut *local.room.borrow_mut());
        let inline::Fields { layout, values: with_end } = self.fields.iter();
        let fields = inline::Fields { layout, values: &with_end[..values_len] };
        let span = Inline { head: [id, parent, start, end_unix_ns], fields };
        let followed = templates.plans.at(self.guess).filter(|plan| plan.is_named() && self.fields.is_as_guessed());
        let guess = &local.guesses[usize::from(self.guess_slot) % GUESSES];
        let is_appended = if let Some(planned) = templates.encode(&span, followed, guess, room) {
            let head = || values_head(header, planned.template, self.fixed, planned.written + planned.rest.len());
            let parts = [&room[..planned.written], &with_end[values_len - planned.rest.len()..]];
            writer.append_parts::<4, _, _>(&local.lane, head, parts, count)
        } else {
            let head = || -> [u8; HEADER_LEN + 2 + inline::HEAD_LEN] {
                record_head(header, inline::TEMPLATE, &span.head_bytes(), layout.len() + values_len)
            };
            writer.append_parts::<8, _, _>(&local.lane, head, [layout, with_end], count)
        };
        if JUDGES && !is_appended {
            self.judge_dropped(visit, fields);
        }
    }
}

/// A record up to the end of its values' fixed part, which `tail_len` more bytes follow.
#[inline(always)]
fn values_head(header: Header, template: u16, fixed: [u64; 3], tail_len: usize) -> [u8; HEADER_LEN + 2 + FIXED_LEN] {
    record_head(header, template, fixed.map(u64::to_le_bytes).as_flattened(), tail_len)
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

/// For a literal name, the compiler works out all but the recorder's part.
#[inline(always)]
fn guess_slot(name: &[u8], recorder: usize) -> usize {
    let (first, last) = match (name.first_chunk(), name.last_chunk()) {
        (Some(&first), Some(&last)) => (u64::from_le_bytes(first), u64::from_le_bytes(last)),
        _ => (name.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)), 0),
    };
    let product =
        u128::from(first ^ 0x243f_6a88_85a3_08d3) * u128::from(last ^ name.len() as u64 ^ 0x9e37_79b9_7f4a_7c15);
    ((product >> 64) as usize ^ (product >> 32) as usize ^ (recorder / align_of::<Shared>())) % GUESSES
}
