//! Writing OTLP protobuf straight into a record.

use backtrail_model::proto::{self, Fields, Value as Field};

use crate::value::{Attributes, Value};

/// A new buffer's size, which holds a typical span.
const INITIAL_BYTES: usize = 1024;
/// A buffer that grew past this shrinks again after use.
const MAX_KEPT_BYTES: usize = 16 << 10;
/// An attribute of less than this has one-byte lengths throughout.
const SHORT: usize = 128;
/// The bytes that a short attribute takes besides its key and its value's content.
const SHORT_OVERHEAD: usize = 7;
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
            *self = Self::default();
        }
    }

    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// The next `len` bytes, which do not count as written yet.
    #[inline(always)]
    fn room(&mut self, len: usize) -> &mut [u8] {
        if self.bytes.len() < self.len + len {
            self.grow(len);
        }
        &mut self.bytes[self.len..self.len + len]
    }

    #[cold]
    fn grow(&mut self, len: usize) {
        self.bytes.resize((self.len + len).next_power_of_two(), 0);
    }

    /// Appends `N` bytes for the caller to fill.
    #[inline(always)]
    pub fn block<const N: usize>(&mut self) -> &mut [u8; N] {
        self.room(N);
        self.len += N;
        self.at(self.len - N)
    }

    /// Bytes that were written before.
    #[inline(always)]
    pub fn at<const N: usize>(&mut self, offset: usize) -> &mut [u8; N] {
        self.bytes[offset..].first_chunk_mut().expect("the bytes were written")
    }

    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        copy(self.room(bytes.len()), bytes);
        self.len += bytes.len();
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

    /// Writes a `KeyValue` as field `number` if it is short and simple, which nearly all are.
    #[inline(always)]
    pub fn short_attribute(&mut self, number: u8, key: &str, value: Value<'_>) -> bool {
        let most = match value {
            Value::Text(text) => 1 + text.len(),
            Value::Int(_) | Value::Bool(_) | Value::Double(_) => MAX_VARINT_LEN,
            _ => return false,
        };
        if SHORT_OVERHEAD + key.len() + most >= SHORT {
            return false;
        }
        let (head, content) = self.room(SHORT).split_at_mut(SHORT_OVERHEAD + key.len());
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
        head[..4].copy_from_slice(&[number << 3 | 2, total as u8 - 2, 1 << 3 | 2, key.len() as u8]);
        copy(&mut head[4..4 + key.len()], key.as_bytes());
        head[4 + key.len()..].copy_from_slice(&[2 << 3 | 2, len as u8 + 1, tag]);
        self.len += total;
        true
    }

    /// Writes each attribute as a field `number`.
    pub fn attributes(&mut self, number: u8, attributes: Attributes<'_>) {
        for &(key, value) in attributes {
            if !self.short_attribute(number, key, value) {
                self.open(number, pair_len(key, value));
                self.bytes_field(1, key.as_bytes());
                self.any_value(2, value);
            }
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

/// Has no branch on the length up to 56 bits, since the lengths of real numbers cannot be predicted.
/// `out` has room for the longest varint.
#[inline(always)]
fn put_varint(out: &mut [u8], value: u64) -> usize {
    let len = varint_len(value);
    let mut groups = (value & 0xfff_ffff) | (value & 0xff_ffff_f000_0000) << 4;
    groups = (groups & 0x0000_3fff_0000_3fff) | (groups & 0x0fff_c000_0fff_c000) << 2;
    groups = (groups & 0x007f_007f_007f_007f) | (groups & 0x3f80_3f80_3f80_3f80) << 1;
    const MORE: u64 = 0x8080_8080_8080_8080;
    if len <= 8 {
        out[..8].copy_from_slice(&(groups | MORE & ((1 << (8 * (len - 1))) - 1)).to_le_bytes());
    } else {
        out[..8].copy_from_slice(&(groups | MORE).to_le_bytes());
        out[8..10].copy_from_slice(&[(value >> 56) as u8, 1]);
    }
    len
}

/// Copies short text with two overlapping moves, which is faster than calling `memcpy`.
#[inline(always)]
fn copy(to: &mut [u8], from: &[u8]) {
    #[inline(always)]
    fn both_ends<const N: usize>(to: &mut [u8], from: &[u8]) {
        let last = from.len() - N;
        to[..N].copy_from_slice(&from[..N]);
        to[last..last + N].copy_from_slice(&from[last..]);
    }
    match from.len() {
        0 => {}
        8..=16 => both_ends::<8>(to, from),
        17..=32 => both_ends::<16>(to, from),
        33..=64 => both_ends::<32>(to, from),
        _ => to.copy_from_slice(from),
    }
}

/// The longest start of `text` that has at most `len` bytes.
#[inline(always)]
pub fn cut(text: &str, len: usize) -> &[u8] {
    if text.len() <= len { text.as_bytes() } else { &text.as_bytes()[..text.floor_char_boundary(len)] }
}
