//! The fields of a span or an event while they are being written, as the layout and values of an inline span.

use backtrail_span::inline::{self, Field, Role, tag};

use crate::encode::{Buffer, content_len};
use crate::quick;
use crate::value::Value;

/// A field takes at most this many bytes more than its key and content, here or as OTLP.
pub const FIELD_OVERHEAD: usize = 20;

#[derive(Default)]
#[repr(C)]
pub struct Fields {
    pub layout: Buffer<1024>,
    pub values: Buffer<2048>,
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
        self.layout.clear();
        self.values.clear();
    }

    /// Adds a usual attribute. It does nothing and returns false for any other, and near the end of a buffer.
    #[inline(always)]
    pub fn quick_attribute(&mut self, key: &str, value: Value<'_>) -> bool {
        if let Some((layout_len, layout_room)) = self.layout.room()
            && let Some((values_len, values_room)) = self.values.room()
            && let Some(entry_len) = quick::entry(layout_room, key, value.tag())
            && let Some(value_len) = quick::value(values_room, value)
        {
            self.layout.restart(layout_len + entry_len);
            self.values.restart(values_len + value_len);
            return true;
        }
        false
    }

    pub fn attribute(&mut self, key: &str, value: Value<'_>) {
        if !self.quick_attribute(key, value) {
            self.open(Role::Attribute, value.tag(), key.as_bytes(), content_len(value)).content(value);
        }
    }

    /// Begins a plain field, and returns the buffer for the `len` bytes of its content.
    pub fn plain(&mut self, tag: u8, len: usize) -> &mut Buffer {
        self.open(Role::Plain, tag, &[], len)
    }

    /// `attributes` adds the event's own.
    pub fn event(&mut self, unix_ns: u64, name: &str, attributes: impl FnOnce(&mut Self)) {
        self.layout.push(&[Role::EventStart as u8, tag::EVENT, 0]);
        self.plain(tag::EVENT_TIME, 8).push(&unix_ns.to_le_bytes());
        self.plain(tag::EVENT_NAME, name.len()).push(name.as_bytes());
        attributes(self);
        self.layout.push(&[Role::EventEnd as u8, tag::EVENT, 0]);
    }

    fn open(&mut self, role: Role, tag: u8, key: &[u8], len: usize) -> &mut Buffer {
        self.layout.push(&[role as u8, tag]);
        self.layout.varint(key.len() as u64);
        self.layout.push(key);
        if tag::has_length(tag) {
            self.values.varint(2 * len as u64);
        }
        &mut self.values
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
        self.layout.remove(layout_start..layout_end);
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
