//! Writing OTLP protobuf straight into a record.

use std::ops::Range;

use backtrail_model::proto::{self, Fields, Value as Field};
use bytemuck::Pod;
use wide::u8x16;

use crate::value::{Attributes, Value};

/// A new buffer's size, which holds a typical span.
const INITIAL_BYTES: usize = 1024;
/// A buffer that grew past this shrinks again after use.
const MAX_KEPT_BYTES: usize = 8 << 10;
/// An attribute of less than this has one-byte lengths throughout.
const SHORT: usize = 128;
/// The bytes that a short attribute takes besides its key and its value's content.
const SHORT_OVERHEAD: usize = 7;
const SHORT_TEXT: usize = 64;
/// A quick attribute's lengths fit in two bytes.
const MAX_QUICK_TEXT: usize = (1 << 14) - 2 * SHORT;
/// A buffer grows by this much more than it must.
pub const SPARE_BYTES: usize = 512;
const MAX_VARINT_LEN: usize = 10;

/// Bytes that are all initialised, so that writing a few fields costs one bounds check.
pub struct Buffer {
    bytes: Vec<u8>,
    len: usize,
}

impl Default for Buffer {
    fn default() -> Self {
        Self { bytes: vec![0; INITIAL_BYTES], len: 0 }
    }
}

impl Buffer {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    #[inline]
    pub fn clear(&mut self) {
        self.len = 0;
        if self.bytes.len() > MAX_KEPT_BYTES {
            self.shrink();
        }
    }

    #[cold]
    fn shrink(&mut self) {
        *self = Self::default();
    }

    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// The place of the next `len` bytes. No buffer nears 4 GiB, and the cast tells the compiler that the sum cannot
    /// overflow, which saves a check on every write.
    #[inline(always)]
    fn next(&self, len: usize) -> Range<usize> {
        let start = self.len as u32 as usize;
        start..start + len
    }

    /// The next `len` bytes, which do not count as written yet.
    #[inline(always)]
    fn room(&mut self, len: usize) -> &mut [u8] {
        let next = self.next(len);
        if self.bytes.len() < next.end {
            return self.grow(len);
        }
        &mut self.bytes[next]
    }

    #[cold]
    fn grow(&mut self, len: usize) -> &mut [u8] {
        self.bytes.resize(self.len + len + SPARE_BYTES, 0);
        &mut self.bytes[self.len..][..len]
    }

    /// Makes room for quick attributes.
    pub fn reserve(&mut self) {
        self.room(SHORT);
    }

    /// Appends `N` bytes for the caller to fill.
    #[inline(always)]
    pub fn block<const N: usize>(&mut self) -> &mut [u8; N] {
        let next = self.next(N);
        if self.bytes.len() < next.end {
            self.grow(N);
        }
        self.len = next.end;
        self.bytes[next].first_chunk_mut().expect("the range has this length")
    }

    /// Bytes that were written before.
    #[inline(always)]
    pub fn at<const N: usize>(&mut self, offset: usize) -> &mut [u8; N] {
        self.bytes[offset..offset + N].first_chunk_mut().expect("the bytes were written")
    }

    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        let end = self.len + bytes.len();
        copy(&mut self.room(bytes.len())[..bytes.len()], bytes);
        self.len = end;
    }

    #[inline]
    pub fn varint(&mut self, value: u64) {
        self.len += put_varint(self.room(MAX_VARINT_LEN), value);
    }

    /// The tag and length of a field of bytes. `number` is below 16.
    #[inline(always)]
    pub fn open(&mut self, number: u8, len: usize) {
        if len < SHORT {
            *self.block() = [number << 3 | 2, len as u8];
        } else {
            *self.block() = [number << 3 | 2];
            self.varint(len as u64);
        }
    }

    #[inline(always)]
    pub fn bytes_field(&mut self, number: u8, bytes: &[u8]) {
        self.open(number, bytes.len());
        self.push(bytes);
    }

    pub fn varint_field(&mut self, number: u8, value: u64) {
        *self.block() = [number << 3];
        self.varint(value);
    }

    pub fn fixed64_field(&mut self, number: u8, value: u64) {
        *self.block() = [number << 3 | 1];
        *self.block() = value.to_le_bytes();
    }

    /// Writes a `KeyValue` as field `number` if it is simple and the buffer need not grow, as is nearly always so.
    #[inline(always)]
    pub fn quick_attribute(&mut self, number: u8, key: &str, value: Value<'_>) -> bool {
        let most = match value {
            Value::Text(text) if text.len() > SHORT_TEXT => return self.text_attribute(number, key, text),
            Value::Text(_) => 1 + SHORT_TEXT,
            Value::Int(_) | Value::Bool(_) | Value::Double(_) => MAX_VARINT_LEN,
            _ => return false,
        };
        if SHORT_OVERHEAD + key.len() + most >= SHORT {
            return false;
        }
        let next = self.next(SHORT);
        let Some(room) = self.bytes.get_mut(next.clone()) else { return false };
        let (head, content) = room.split_at_mut(SHORT_OVERHEAD + key.len());
        let (tag, len) = match value {
            Value::Text(text) => {
                content[0] = text.len() as u8;
                copy(&mut content[1..=text.len()], text.as_bytes());
                (1 << 3 | 2, 1 + text.len())
            }
            Value::Bool(value) => (2 << 3, put_varint(content, value.into())),
            Value::Int(value) => (3 << 3, put_varint(content, value as u64)),
            Value::Double(value) => {
                content[..8].copy_from_slice(&value.to_le_bytes());
                (4 << 3 | 1, 8)
            }
            _ => return false,
        };
        let total = head.len() + len;
        // As words, because the compiler would store arrays a byte at a time.
        let start = u32::from_le_bytes([number << 3 | 2, head.len() as u8 - 2, 1 << 3 | 2, key.len() as u8]);
        head[..4].copy_from_slice(&(start + ((len as u32) << 8)).to_le_bytes());
        copy(&mut head[4..4 + key.len()], key.as_bytes());
        head[4 + key.len()..].copy_from_slice(&[2 << 3 | 2, len as u8 + 1, tag]);
        self.len = next.start + total;
        true
    }

    /// Gives the three lengths around the text two bytes each, which protobuf allows even where one would do.
    #[inline(always)]
    fn text_attribute(&mut self, number: u8, key: &str, text: &str) -> bool {
        let total = SHORT_OVERHEAD + 4 + key.len() + text.len();
        if key.len() >= SHORT || text.len() >= MAX_QUICK_TEXT {
            return false;
        }
        let next = self.next(total);
        let Some(room) = self.bytes.get_mut(next.clone()) else { return false };
        let open = |number: u8, len: usize| [number << 3 | 2, len as u8 | 0x80, (len >> 7) as u8];
        let (head, content) = room.split_at_mut(total - text.len());
        let (start, rest) = head.split_at_mut(5);
        start[..3].copy_from_slice(&open(number, total - 3));
        start[3..].copy_from_slice(&[1 << 3 | 2, key.len() as u8]);
        copy(&mut rest[..key.len()], key.as_bytes());
        rest[key.len()..].copy_from_slice([open(2, text.len() + 3), open(1, text.len())].as_flattened());
        content.copy_from_slice(text.as_bytes());
        self.len = next.end;
        true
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
        match value {
            Value::Empty => {}
            Value::Text(text) => self.bytes_field(1, text.as_bytes()),
            Value::Bool(value) => self.varint_field(2, value.into()),
            Value::Int(value) => self.varint_field(3, value as u64),
            Value::Double(value) => self.fixed64_field(4, value.to_bits()),
            Value::Array(values) => {
                self.open(5, array_len(values));
                values.iter().for_each(|&value| self.any_value(1, value));
            }
            Value::Map(attributes) => {
                self.open(6, attributes_len(attributes));
                self.attributes(1, attributes);
            }
            Value::Bytes(bytes) => self.bytes_field(7, bytes),
        }
    }

    /// Removes the first field `number`, of the message that starts at `start`, whose content is `wanted`.
    #[cold]
    pub fn remove_field(&mut self, start: usize, number: u8, wanted: impl Fn(&[u8]) -> bool) {
        let mut fields = Fields::new(&self.bytes[start..self.len]);
        let mut from = start;
        while let Some(field) = fields.next() {
            let to = self.len - fields.rest().len();
            if matches!(field, (found, Field::Bytes(content)) if found == u32::from(number) && wanted(content)) {
                self.bytes.copy_within(to..self.len, from);
                self.len -= to - from;
                return;
            }
            from = to;
        }
    }
}

/// The key of an encoded `KeyValue`.
pub fn key_of(pair: &[u8]) -> Option<&[u8]> {
    match proto::Fields::new(pair).next()? {
        (1, Field::Bytes(key)) => Some(key),
        _ => None,
    }
}

/// The length of a field of `len` bytes, with its tag.
pub fn field_len(len: usize) -> usize {
    1 + varint_len(len as u64) + len
}

pub fn attributes_len(attributes: Attributes<'_>) -> usize {
    attributes.iter().map(|&(key, value)| field_len(pair_len(key, value))).sum()
}

fn array_len(values: &[Value<'_>]) -> usize {
    values.iter().map(|&value| field_len(value_len(value))).sum()
}

fn pair_len(key: &str, value: Value<'_>) -> usize {
    field_len(key.len()) + field_len(value_len(value))
}

fn value_len(value: Value<'_>) -> usize {
    match value {
        Value::Empty => 0,
        Value::Text(text) => field_len(text.len()),
        Value::Bool(_) => 2,
        Value::Int(value) => 1 + varint_len(value as u64),
        Value::Double(_) => 9,
        Value::Bytes(bytes) => field_len(bytes.len()),
        Value::Array(values) => field_len(array_len(values)),
        Value::Map(attributes) => field_len(attributes_len(attributes)),
    }
}

#[inline(always)]
fn varint_len(value: u64) -> usize {
    (((value | 1).ilog2() * 9 + 73) / 64) as usize
}

/// Has no branch on the length up to five bytes, since the lengths of real numbers cannot be predicted.
/// `out` has room for the longest varint.
#[inline(always)]
fn put_varint(out: &mut [u8], value: u64) -> usize {
    /// By the place of the highest bit: the length, and the bits that say that a byte is not the last.
    const SHAPES: [(u32, u32); 35] = {
        let (mut shapes, mut bit) = ([(0, 0); _], 0);
        while bit < shapes.len() {
            shapes[bit] = (bit as u32 / 7 + 1, (0x8080_8080u64 >> (32 - bit / 7 * 8)) as u32);
            bit += 1;
        }
        shapes
    };
    let Some(&(len, continued)) = SHAPES.get((value | 1).ilog2() as usize) else { return put_long_varint(out, value) };
    // Each step moves the groups above one of them a bit further up.
    let groups = [7, 15, 23, 31].into_iter().fold(value, |groups, bit| groups + (groups & (!0 << bit)));
    out[..8].copy_from_slice(&(groups | u64::from(continued)).to_le_bytes());
    len as usize
}

#[inline(never)]
fn put_long_varint(out: &mut [u8], value: u64) -> usize {
    let len = varint_len(value);
    for (place, byte) in out[..MAX_VARINT_LEN].iter_mut().enumerate() {
        *byte = (value >> (7 * place)) as u8 | 0x80;
    }
    out[len - 1] &= 0x7f;
    len
}

/// Copies short text with two overlapping moves, which is faster than calling `memcpy`.
#[inline(always)]
fn copy(to: &mut [u8], from: &[u8]) {
    /// As arrays the ends would pass through the stack, and as slices all sizes would share one call of `memcpy`.
    #[inline(always)]
    fn both_ends<Word: Pod>(to: &mut [u8], from: &[u8]) {
        for start in [0, from.len() - size_of::<Word>()] {
            let word: Word = bytemuck::pod_read_unaligned(&from[start..][..size_of::<Word>()]);
            to[start..][..size_of::<Word>()].copy_from_slice(bytemuck::bytes_of(&word));
        }
    }
    match from.len() {
        65.. => to.copy_from_slice(from),
        33.. => {
            let last = from.len() - 32;
            both_ends::<u8x16>(&mut to[..32], &from[..32]);
            both_ends::<u8x16>(&mut to[last..][..32], &from[last..][..32]);
        }
        16.. => both_ends::<u8x16>(to, from),
        8.. => both_ends::<u64>(to, from),
        4.. => both_ends::<u32>(to, from),
        _ => to.copy_from_slice(from),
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
