//! Writing OTLP protobuf straight into a record.

use backtrail_model::proto::{self, Fields, Value as Field};
use bytemuck::Pod;
use wide::u8x16;

use crate::value::{Attributes, Value};

/// The bytes that a buffer holds in itself, which is more than nearly any span takes.
const NEAR_BYTES: usize = 2048;
/// A buffer that grew past this shrinks again after use. It grows by doubling, so 8 KiB of content never takes more.
const MAX_KEPT_BYTES: usize = 16 << 10;
/// An attribute of less than this has one-byte lengths throughout.
const SHORT: usize = 128;
/// The bytes that a short attribute takes besides its key and its value's content.
const SHORT_OVERHEAD: usize = 7;
const SHORT_TEXT: usize = 64;
const MAX_VARINT_LEN: usize = 10;
/// As `near_len`: the content has moved to `far`.
const MOVED: u32 = u32::MAX;

/// Bytes that lie in the buffer itself until they outgrow it. A quick write then follows no pointer, and makes one
/// comparison with a constant.
#[repr(C)]
pub struct Buffer {
    far: Vec<u8>,
    near_len: u32,
    near: [u8; NEAR_BYTES],
}

impl Default for Buffer {
    fn default() -> Self {
        Self { far: Vec::new(), near_len: 0, near: [0; _] }
    }
}

impl Buffer {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.as_bytes().len()
    }

    #[inline(always)]
    pub fn as_bytes(&self) -> &[u8] {
        self.near.get(..self.near_len as usize).unwrap_or(&self.far)
    }

    #[inline(always)]
    fn as_mut_bytes(&mut self) -> &mut [u8] {
        self.near.get_mut(..self.near_len as usize).unwrap_or(&mut self.far)
    }

    #[inline(always)]
    pub fn has_moved(&self) -> bool {
        self.near_len as usize > NEAR_BYTES
    }

    pub fn clear(&mut self) {
        self.near_len = 0;
        self.far.clear();
        if self.far.capacity() > MAX_KEPT_BYTES {
            self.far = Vec::new();
        }
    }

    /// Keeps the first `len` bytes of [`Buffer::start`] as the whole content. The buffer has not moved.
    #[inline(always)]
    pub fn restart(&mut self, len: usize) {
        self.near_len = len as u32;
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

    /// The next `len` bytes, which do not count as written yet, if they need no move.
    #[inline(always)]
    fn room(&mut self, len: usize) -> Option<&mut [u8]> {
        let start = self.near_len as usize;
        if start > NEAR_BYTES.checked_sub(len)? { None } else { Some(&mut self.near[start..start + len]) }
    }

    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        let end = self.near_len.wrapping_add(bytes.len() as u32);
        let Some(room) = self.room(bytes.len()) else { return self.push_far(bytes) };
        copy(room, bytes);
        self.near_len = end;
    }

    #[cold]
    #[inline(never)]
    fn push_far(&mut self, bytes: &[u8]) {
        if let Some(near) = self.near.get(..self.near_len as usize) {
            self.far.extend_from_slice(near);
            self.near_len = MOVED;
        }
        self.far.extend_from_slice(bytes);
    }

    fn varint(&mut self, value: u64) {
        let mut bytes = [0; MAX_VARINT_LEN];
        let len = put_varint(&mut bytes, value);
        self.push(&bytes[..len]);
    }

    /// The tag and length of a field of bytes. `number` is below 16.
    pub fn open(&mut self, number: u8, len: usize) {
        if len < SHORT {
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

    /// As [`Buffer::bytes_field`], for a field that is written often and is nearly always short.
    #[inline(always)]
    pub fn quick_bytes_field(&mut self, number: u8, bytes: &[u8]) {
        let end = self.near_len.wrapping_add(2 + bytes.len() as u32);
        match self.room(SHORT) {
            Some(room) if bytes.len() <= SHORT_TEXT => {
                room[..2].copy_from_slice(&[number << 3 | 2, bytes.len() as u8]);
                copy(&mut room[2..][..bytes.len()], bytes);
                self.near_len = end;
            }
            _ => self.bytes_field(number, bytes),
        }
    }

    pub fn varint_field(&mut self, number: u8, value: u64) {
        self.push(&[number << 3]);
        self.varint(value);
    }

    pub fn fixed64_field(&mut self, number: u8, value: u64) {
        self.push(&[number << 3 | 1]);
        self.push(&value.to_le_bytes());
    }

    /// Writes a `KeyValue` as field `number` if it is simple and the buffer need not move, as is nearly always so.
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
        let before = self.near_len;
        let Some(room) = self.room(SHORT) else { return false };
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
        self.near_len = before + total as u32;
        true
    }

    /// Gives the three lengths around the text two bytes each, which protobuf allows even where one would do.
    #[inline(always)]
    fn text_attribute(&mut self, number: u8, key: &str, text: &str) -> bool {
        if key.len() >= SHORT || text.len() >= NEAR_BYTES {
            return false;
        }
        let (before, total) = (self.near_len, SHORT_OVERHEAD + 4 + key.len() + text.len());
        let Some(room) = self.room(total) else { return false };
        let open = |number: u8, len: usize| {
            let len = len as u32;
            ((len + (len & !0x7f)) << 8 | 0x8000 | u32::from(number << 3 | 2)).to_le_bytes()
        };
        // Each word's last byte is overwritten by what follows.
        room[..4].copy_from_slice(&open(number, total - 3));
        room[3..5].copy_from_slice(&[1 << 3 | 2, key.len() as u8]);
        let (place, rest) = room[5..].split_at_mut(key.len());
        copy(place, key.as_bytes());
        rest[..4].copy_from_slice(&open(2, text.len() + 3));
        rest[3..7].copy_from_slice(&open(1, text.len()));
        rest[6..].copy_from_slice(text.as_bytes());
        self.near_len = before + total as u32;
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

    /// Removes the first field `number` whose content is `wanted`.
    #[cold]
    pub fn remove_field(&mut self, number: u8, wanted: impl Fn(&[u8]) -> bool) {
        let bytes = self.as_mut_bytes();
        let (mut fields, mut from) = (Fields::new(bytes), 0);
        while let Some(field) = fields.next() {
            let to = bytes.len() - fields.rest().len();
            if matches!(field, (found, Field::Bytes(content)) if found == u32::from(number) && wanted(content)) {
                bytes.copy_within(to.., from);
                let len = bytes.len() - (to - from);
                return if self.has_moved() { self.far.truncate(len) } else { self.restart(len) };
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
    // Group `n` of seven bits must move up by `n`, and each step doubles the share of all the groups from one on.
    let groups = (0..4).fold(value, |groups, step| groups + ((value & !0 << (7 * step + 7)) << step));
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
        16..=32 => both_ends::<u8x16>(to, from),
        8..16 => both_ends::<u64>(to, from),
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
