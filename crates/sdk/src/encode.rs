//! A buffer, and the protobuf for what has no simpler form: resources, links, statuses and nested values.

use std::ops::Range;

use backtrail_model::proto::varint_len;
use backtrail_span::inline::tag;

use crate::quick::{self, copy};
use crate::value::{Attributes, Value};

/// A buffer that grew past this shrinks again after use. It grows by doubling, so 8 KiB of content never takes more.
const MAX_KEPT_BYTES: usize = 16 << 10;

/// Bytes that lie in the buffer itself until they outgrow it. A quick write then follows no pointer, and makes one
/// comparison with a constant.
#[repr(C)]
pub struct Buffer<const NEAR_BYTES: usize = 2048> {
    /// Above `NEAR_BYTES`, the content has moved to `far`.
    near_len: usize,
    near: [u8; NEAR_BYTES],
    far: Vec<u8>,
}

impl<const NEAR_BYTES: usize> Default for Buffer<NEAR_BYTES> {
    fn default() -> Self {
        Self { far: Vec::new(), near_len: 0, near: [0; _] }
    }
}

impl<const NEAR_BYTES: usize> Buffer<NEAR_BYTES> {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.as_bytes().len()
    }

    /// The length, or a greater one than any that is near.
    #[inline(always)]
    pub fn near_len(&self) -> usize {
        self.near_len
    }

    #[inline(always)]
    pub fn as_bytes(&self) -> &[u8] {
        self.near.get(..self.near_len).unwrap_or(&self.far)
    }

    #[inline(always)]
    fn as_mut_bytes(&mut self) -> &mut [u8] {
        self.near.get_mut(..self.near_len).unwrap_or(&mut self.far)
    }

    #[inline(always)]
    fn has_moved(&self) -> bool {
        self.near_len > NEAR_BYTES
    }

    pub fn clear(&mut self) {
        self.near_len = 0;
        self.far.clear();
        if self.far.capacity() > MAX_KEPT_BYTES {
            self.far = Vec::new();
        }
    }

    /// Keeps the first `len` bytes as the whole content. The buffer has not moved.
    #[inline(always)]
    pub fn restart(&mut self, len: usize) {
        self.near_len = len;
    }

    /// The place of the first `N` bytes, written or not, of a buffer that has not moved. They outlast a `clear`.
    #[inline(always)]
    pub fn start<const N: usize>(&mut self) -> &mut [u8; N] {
        self.near.first_chunk_mut().expect("it is short")
    }

    /// Bytes that were written before.
    #[inline(always)]
    pub fn at<const N: usize>(&mut self, offset: usize) -> &mut [u8; N] {
        let bytes = if self.has_moved() { &mut self.far[..] } else { &mut self.near };
        bytes[offset..].first_chunk_mut().expect("the bytes were written")
    }

    /// The length so far, and at least [`quick::ROOM`] bytes after that, if there are so many without a move.
    #[inline(always)]
    pub fn room(&mut self) -> Option<(usize, &mut [u8])> {
        if self.has_quick_room() { Some((self.near_len, &mut self.near[self.near_len..])) } else { None }
    }

    #[inline(always)]
    pub fn has_quick_room(&self) -> bool {
        self.near_len <= NEAR_BYTES - quick::ROOM
    }

    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        let end = self.near_len + bytes.len();
        let Some(room) = self.near.get_mut(self.near_len..end) else { return self.push_far(bytes) };
        copy(room, bytes);
        self.near_len = end;
    }

    #[cold]
    #[inline(never)]
    fn push_far(&mut self, bytes: &[u8]) {
        if let Some(near) = self.near.get(..self.near_len) {
            self.far.extend_from_slice(near);
            self.near_len = NEAR_BYTES + 1;
        }
        self.far.extend_from_slice(bytes);
    }

    pub fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(&[value as u8 | 0x80]);
            value >>= 7;
        }
        self.push(&[value as u8]);
    }

    /// The tag and length of a field of bytes. `number` is below 16.
    fn open(&mut self, number: u8, len: usize) {
        if len < 0x80 {
            self.push(&[number << 3 | 2, len as u8]);
        } else {
            self.push(&[number << 3 | 2]);
            self.varint(len as u64);
        }
    }

    #[inline(never)]
    pub fn bytes_field(&mut self, number: u8, bytes: &[u8]) {
        self.open(number, bytes.len());
        self.push(bytes);
    }

    pub fn varint_field(&mut self, number: u8, value: u64) {
        self.push(&[number << 3]);
        self.varint(value);
    }

    /// Writes each attribute as a field `number`, in the [`attributes_len`] bytes that the shortest encoding takes.
    pub fn attributes(&mut self, number: u8, attributes: Attributes<'_>) {
        for &(key, value) in attributes {
            self.open(number, pair_len(key, value));
            self.bytes_field(1, key.as_bytes());
            self.any_value(2, value);
        }
    }

    fn any_value(&mut self, number: u8, value: Value<'_>) {
        self.open(number, value_len(value));
        let tag = value.tag();
        if tag::has_length(tag) {
            self.open(tag >> 3, content_len(value));
        } else if tag != tag::NO_VALUE {
            self.push(&[tag]);
        }
        self.content(value);
    }

    /// What follows a value's tag and any length, in [`content_len`] bytes.
    pub fn content(&mut self, value: Value<'_>) {
        match value {
            Value::Empty => {}
            Value::Text(text) => self.push(text.as_bytes()),
            Value::Bool(value) => self.varint(value.into()),
            Value::Int(value) => self.varint(value as u64),
            Value::Double(value) => self.push(&value.to_le_bytes()),
            Value::Array(values) => values.iter().for_each(|&value| self.any_value(1, value)),
            Value::Map(attributes) => self.attributes(1, attributes),
            Value::Bytes(bytes) => self.push(bytes),
        }
    }

    /// Takes out a range of the bytes.
    pub fn remove(&mut self, range: Range<usize>) {
        self.as_mut_bytes().copy_within(range.end.., range.start);
        let len = self.len() - range.len();
        if self.has_moved() { self.far.truncate(len) } else { self.restart(len) }
    }

    /// Moves the bytes from `from` on to the earlier place `to`.
    pub fn move_end(&mut self, from: usize, to: usize) {
        self.as_mut_bytes()[to..].rotate_left(from - to);
    }
}

/// The length of a field of `len` bytes, with its tag.
pub fn field_len(len: usize) -> usize {
    1 + varint_len(len as u64) + len
}

pub fn attributes_len(attributes: Attributes<'_>) -> usize {
    attributes.iter().map(|&(key, value)| field_len(pair_len(key, value))).sum()
}

fn pair_len(key: &str, value: Value<'_>) -> usize {
    field_len(key.len()) + field_len(value_len(value))
}

fn value_len(value: Value<'_>) -> usize {
    match value.tag() {
        tag::NO_VALUE => 0,
        tag if tag::has_length(tag) => field_len(content_len(value)),
        _ => 1 + content_len(value),
    }
}

pub fn content_len(value: Value<'_>) -> usize {
    match value {
        Value::Empty => 0,
        Value::Text(text) => text.len(),
        Value::Bool(_) => 1,
        Value::Int(value) => varint_len(value as u64),
        Value::Double(_) => 8,
        Value::Bytes(bytes) => bytes.len(),
        Value::Array(values) => values.iter().map(|&value| field_len(value_len(value))).sum(),
        Value::Map(attributes) => attributes_len(attributes),
    }
}

/// The longest start of `text` that has at most `len` bytes.
#[inline(always)]
pub fn cut(text: &str, len: usize) -> &[u8] {
    #[cold]
    fn shorten(text: &str, len: usize) -> &str {
        &text[..text.floor_char_boundary(len)]
    }
    if text.len() <= len { text } else { shorten(text, len) }.as_bytes()
}
