//! The fields of a span or an event while they are being written, as the layout and values of an inline span.

use backtrail_span::Layout;
use backtrail_span::inline::{self, Field, Role, tag};

use crate::encode::{Buffer, content_len};
use crate::quick;
use crate::value::Value;

/// A field takes at most this many bytes more than its key and content, here or as OTLP.
pub const FIELD_OVERHEAD: usize = 20;

pub const NEAR_VALUE_BYTES: usize = 2048;
const LONGEST_EXPECTED: usize = 1024;
const NEAR_LAYOUT_BYTES: usize = LONGEST_EXPECTED + quick::ROOM + 2;

/// Most spans have the same keys as an earlier one, so the layout's buffer starts with a whole *expected* layout in
/// it. A span that follows that only compares its keys, and cannot have set one twice.
#[derive(Default)]
#[repr(C)]
pub struct Fields {
    /// The length of the expected layout. It is zero once the span has departed from it.
    expected_len: usize,
    /// The [`Layout::id`] of the guess, while that is what is expected, and otherwise zero.
    expected_id: u64,
    layout: Buffer<NEAR_LAYOUT_BYTES>,
    pub values: Buffer<NEAR_VALUE_BYTES>,
}

impl Fields {
    #[inline(always)]
    pub fn iter(&self) -> inline::Fields<'_> {
        inline::Fields { layout: self.layout.as_bytes(), values: self.values.as_bytes() }
    }

    pub fn len(&self) -> usize {
        self.layout.len() + self.values.len()
    }

    pub fn clear(&mut self) {
        self.depart().clear();
        self.values.clear();
    }

    /// Begins a span's layout with its [first fields](inline::FIRST_FIELDS). Without a `guess`, the last span's is expected.
    #[inline(always)]
    pub fn begin(&mut self, guess: Option<&Layout>) {
        match guess {
            Some(guess) if guess.id == self.expected_id => {}
            _ => self.expect(guess),
        }
        self.layout.restart(size_of_val(&inline::FIRST_FIELDS));
    }

    #[inline(never)]
    fn expect(&mut self, guess: Option<&Layout>) {
        let (bytes, id) = match guess.filter(|guess| guess.bytes.len() <= LONGEST_EXPECTED) {
            Some(guess) => (&guess.bytes[..], guess.id),
            None if self.layout.len() == 0 => (inline::FIRST_FIELDS.as_flattened(), 0),
            None => return (self.expected_len, self.expected_id) = (self.expected_len.max(self.layout.len()), 0),
        };
        self.layout.start::<NEAR_LAYOUT_BYTES>()[..bytes.len()].copy_from_slice(bytes);
        (self.expected_len, self.expected_id) = (bytes.len(), id);
    }

    /// Whether the span has exactly the layout that was guessed for it.
    #[inline(always)]
    pub fn is_as_guessed(&self) -> bool {
        (self.expected_id != 0) & (self.layout.near_len() == self.expected_len)
    }

    /// The layout, for a change that the expected one may not have.
    fn depart(&mut self) -> &mut Buffer<NEAR_LAYOUT_BYTES> {
        (self.expected_len, self.expected_id) = (0, 0);
        &mut self.layout
    }

    /// Adds a usual attribute, if it is the one that is expected next. For a literal key, the comparison is a few
    /// instructions.
    #[inline(always)]
    pub fn expected_attribute(&mut self, key: &str, value: Value<'_>) -> bool {
        let (start, entry) = (self.layout.near_len(), [Role::Attribute as u8, value.tag(), key.len() as u8, 0]);
        let end = start + 3 + key.len();
        // The mask shows the compiler that a short key is in bounds.
        let expected = &self.layout.start::<NEAR_LAYOUT_BYTES>()[start & (LONGEST_EXPECTED - 1)..];
        if key.len() < 0x80
            && end <= self.expected_len
            && expected
                .first_chunk()
                .is_some_and(|&four| u32::from_le_bytes(four) << 8 == u32::from_le_bytes(entry) << 8)
            && expected[3..][..key.len()] == *key.as_bytes()
            && self.quick_value(value)
        {
            self.layout.restart(end);
            return true;
        }
        false
    }

    #[inline(always)]
    fn quick_value(&mut self, value: Value<'_>) -> bool {
        let Some((len, room)) = self.values.room() else { return false };
        quick::value(room, value).map(|more| self.values.restart(len + more)).is_some()
    }

    #[inline]
    pub fn attribute(&mut self, key: &str, value: Value<'_>) {
        self.push_entry(Role::Attribute, value.tag(), key.as_bytes());
        if !self.quick_value(value) {
            self.open_value(value.tag(), content_len(value)).content(value);
        }
    }

    #[cfg(feature = "tracing")]
    pub fn extend(&mut self, other: &Self) {
        self.depart().push(other.layout.as_bytes());
        self.values.push(other.values.as_bytes());
    }

    /// Begins a plain field, and returns the buffer for the `len` bytes of its content.
    pub fn plain(&mut self, tag: u8, len: usize) -> &mut Buffer {
        self.push_entry(Role::Plain, tag, &[]);
        self.open_value(tag, len)
    }

    /// Adds the count of the dropped fields that have `tag`, unless it is zero. It has the next field number.
    pub fn dropped_count(&mut self, tag: u8, count: u32) {
        if count != 0 {
            self.plain((tag & !7) + 8, 0).varint(count.into());
        }
    }

    /// `attributes` adds the event's own.
    pub fn event(&mut self, unix_ns: u64, name: &str, attributes: impl FnOnce(&mut Self)) {
        self.push_entry(Role::EventStart, tag::EVENT, &[]);
        self.plain(tag::EVENT_TIME, 8).push(&unix_ns.to_le_bytes());
        self.plain(tag::EVENT_NAME, name.len()).push(name.as_bytes());
        attributes(self);
        self.push_entry(Role::EventEnd, tag::EVENT, &[]);
    }

    #[inline(always)]
    fn push_entry(&mut self, role: Role, tag: u8, key: &[u8]) {
        let layout = self.depart();
        layout.push(&[role as u8, tag]);
        layout.varint(key.len() as u64);
        if !key.is_empty() {
            layout.push(key);
        }
    }

    fn open_value(&mut self, tag: u8, len: usize) -> &mut Buffer {
        if tag::has_length(tag) {
            self.values.varint(2 * len as u64);
        }
        &mut self.values
    }

    /// It reads only the layout, and so is quicker than [`Fields::find`]. An event's attribute counts too.
    pub fn may_have(&self, key: &str) -> bool {
        inline::keys(self.layout.as_bytes()).any(|held| held.len() == key.len() && held == key.as_bytes())
    }

    /// Whether the buffers can take another span without being cleared.
    #[inline(always)]
    pub fn is_small(&self) -> bool {
        (self.layout.near_len() <= LONGEST_EXPECTED) & self.values.has_quick_room()
    }

    /// The first field outside any event that is `wanted`, with what follows from its start and from its end.
    pub fn find(&self, wanted: impl Fn(&Field<'_>) -> bool) -> Option<(Field<'_>, [inline::Fields<'_>; 2])> {
        let (mut rest, mut in_event) = (self.iter(), false);
        loop {
            let (before, field) = (rest, rest.next()?);
            in_event ^= matches!(field.role, Role::EventStart | Role::EventEnd);
            if !in_event && wanted(&field) {
                return Some((field, [before, rest]));
            }
        }
    }

    /// Removes the field that [`Fields::find`] finds.
    #[cold]
    pub fn remove(&mut self, wanted: impl Fn(&Field<'_>) -> bool) {
        let Some((_, edges)) = self.find(wanted) else { return };
        let [layout_start, layout_end] = edges.map(|rest| self.layout.len() - rest.layout.len());
        let [values_start, values_end] = edges.map(|rest| self.values.len() - rest.values.len());
        self.depart().remove(layout_start..layout_end);
        self.values.remove(values_start..values_end);
    }

    /// The name keeps its place among the first fields.
    pub fn set_name(&mut self, name: &[u8]) {
        let mut rest = self.iter();
        rest.nth(inline::FIRST_FIELDS.len() - 1);
        self.values.remove(inline::NAME_AT..self.values.len() - rest.values.len());
        let end = self.values.len();
        self.push_name(name);
        self.values.move_end(end, inline::NAME_AT);
    }

    #[inline(never)]
    pub fn push_name(&mut self, name: &[u8]) {
        self.values.varint(2 * name.len() as u64);
        self.values.push(name);
    }
}

pub fn is_attribute(key: &str) -> impl Fn(&Field<'_>) -> bool {
    move |field| field.role == Role::Attribute && field.key == key.as_bytes()
}

pub fn is_status(field: &Field<'_>) -> bool {
    field.role == Role::Plain && field.tag == tag::STATUS
}

/// At least the bytes that an attribute takes.
pub fn attribute_len(key: &str, value: Value<'_>) -> usize {
    FIELD_OVERHEAD + key.len() + content_len(value)
}
