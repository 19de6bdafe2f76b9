//! The usual attributes and names, encoded in as few instructions as protobuf allows. Everything here is inlined, so
//! that for a literal key the compiler works out all that does not depend on the value.

use bytemuck::{Pod, cast};
use wide::{u8x16, u16x8, u32x4};

use crate::value::Value;

/// The room that every quick write is given, and may scribble on. What fits in it has one-byte lengths throughout.
pub const ROOM: usize = 128;
const SHORT_TEXT: usize = 64;
/// The longest key that leaves room for any short value.
const SHORT_KEY: usize = ROOM - 9 - SHORT_TEXT;
/// With any key, its lengths fit in two bytes.
const LONG_TEXT: usize = 8192;

/// The tags in a `Span`, a `KeyValue` and an `AnyValue`.
const NAME: u8 = 5 << 3 | 2;
const ATTRIBUTE: u8 = 9 << 3 | 2;
const KEY: u8 = 1 << 3 | 2;
const VALUE: u8 = 2 << 3 | 2;
const TEXT: u8 = 1 << 3 | 2;
const BOOL: u8 = 2 << 3;
const INT: u8 = 3 << 3;
const DOUBLE: u8 = 4 << 3 | 1;

/// Writes a span's name at the start of `room`, and returns the bytes taken.
#[inline(always)]
pub fn name(room: &mut [u8], name: &str) -> Option<usize> {
    (name.len() <= SHORT_TEXT).then(|| {
        put(room, 0, [NAME, name.len() as u8]);
        copy(&mut room[2..][..name.len()], name.as_bytes());
        2 + name.len()
    })
}

/// Writes a span's attribute at the start of `room`, and returns the bytes taken.
#[inline(always)]
pub fn attribute(room: &mut [u8], key: &str, value: Value<'_>) -> Option<usize> {
    let key = Some(key.as_bytes()).filter(|key| key.len() <= SHORT_KEY)?;
    let content = 7 + key.len();
    match value {
        Value::Text(text) if text.len() <= SHORT_TEXT => {
            let end = open(room, key, TEXT, text.len() + 1, Some(text.len()));
            copy(&mut room[content + 1..end], text.as_bytes());
            Some(end)
        }
        Value::Text(text) => long_text(room, key, text.as_bytes()),
        Value::Int(number) => {
            let Some((varint, len)) = varint(number as u64) else { return Some(long_int(room, key, number as u64)) };
            let end = open(room, key, INT, len, None);
            put(room, content, varint);
            Some(end)
        }
        Value::Bool(value) => {
            let end = open(room, key, BOOL, 1, None);
            room[content] = value.into();
            Some(end)
        }
        Value::Double(number) => {
            let end = open(room, key, DOUBLE, 8, None);
            put(room, content, number.to_le_bytes());
            Some(end)
        }
        _ => None,
    }
}

/// Writes all of a short attribute but the `len` bytes after its value's `tag`, and returns its whole length.
/// Text has a length of its own as the first of those.
#[inline(always)]
fn open(room: &mut [u8], key: &[u8], tag: u8, len: usize, text_len: Option<usize>) -> usize {
    // As words, because the compiler would store arrays a byte at a time.
    let start = u32::from_le_bytes([ATTRIBUTE, key.len() as u8 + 5, KEY, key.len() as u8]);
    put_key(room, start + ((len as u32) << 8), key);
    let value = match text_len {
        Some(text_len) => u32::from_le_bytes([VALUE, 2, tag, 0]) + text_len as u32 * (1 << 8 | 1 << 24),
        None => u32::from_le_bytes([VALUE, 1, tag, 0]) + ((len as u32) << 8),
    };
    put(room, 4 + key.len(), value.to_le());
    7 + key.len() + len
}

/// Gives the three lengths around the text two bytes each, which protobuf allows even where one would do.
#[inline(always)]
fn long_text(room: &mut [u8], key: &[u8], text: &[u8]) -> Option<usize> {
    let end = 11 + key.len() + text.len();
    if text.len() > LONG_TEXT || end > room.len() {
        return None;
    }
    // One word holds the six bytes between the key and the text, and above them the length of the whole.
    const EACH: u64 = 1 << 8 | 1 << 32 | 1 << 48;
    let lengths = text.len() as u64 * EACH + (3 << 8 | (8 + key.len() as u64) << 48);
    let word = (lengths + (lengths & (0x3f80 * EACH))) | u64::from_le_bytes([VALUE, 0x80, 0, TEXT, 0x80, 0, 0x80, 0]);
    room[0] = ATTRIBUTE;
    put_key(&mut room[1..], u32::from_le_bytes([0, 0, KEY, key.len() as u8]) | (word >> 48) as u32, key);
    put(room, 5 + key.len(), word.to_le());
    room[11 + key.len()..end].copy_from_slice(text);
    Some(end)
}

/// A number that may have over 56 bits, as every negative one does.
#[cold]
#[inline(never)]
fn long_int(room: &mut [u8], key: &[u8], number: u64) -> usize {
    let low = (0..8).fold(0, |low, group| low | (number >> (7 * group) & 0x7f) << (8 * group));
    let (end, content) = (open(room, key, INT, 9 + (number >> 63) as usize, None), 7 + key.len());
    put(room, content, u64::to_le(low | 0x8080_8080_8080_8080));
    // The ninth byte's top bit says that a tenth follows, and is also the number's.
    put(room, content + 8, [(number >> 56) as u8, 1]);
    end
}

/// A varint of up to eight bytes, and its length. It has no branch on the length, which real numbers make
/// unpredictable.
#[inline(always)]
fn varint(value: u64) -> Option<(u64, usize)> {
    /// By the place of the highest bit: the bits that say that a byte is not the last, and the length.
    const SHAPES: ([u64; 56], [u8; 56]) = {
        let (mut shapes, mut bit) = (([0; _], [0; _]), 0);
        while bit < 56 {
            shapes.0[bit] = (0x0080_8080_8080_8080u64 >> (56 - bit / 7 * 8)).to_le();
            shapes.1[bit] = bit as u8 / 7 + 1;
            bit += 1;
        }
        shapes
    };
    // A float's exponent is that place, and older processors find it sooner. Rounding can only make it too high.
    let (shapes, bit) = (&SHAPES, (((value | 1) as i64 as f64).to_bits() >> 52) as usize - 1023);
    let (continued, len) = (*shapes.0.get(bit)?, shapes.1[bit]);
    // Lane `n` has bytes `n - 1` and `n`, and so group `n` of seven bits, which the product moves to its top.
    let bytes = |word: u64| -> u8x16 { cast([word.to_le(), 0]) };
    let lanes: u16x8 = cast(u8x16::unpack_low(bytes(value << 8), bytes(value)));
    let groups = cast((lanes * u16x8::new([2, 4, 8, 16, 32, 64, 128, 256])) >> 9_u8);
    let [varint, _]: [u64; 2] = cast(u8x16::narrow_i16x8(groups, groups) | cast::<_, u8x16>([continued, 0]));
    Some((varint, usize::from(len & 15)))
}

#[inline(always)]
fn put<Word: Pod>(room: &mut [u8], at: usize, word: Word) {
    room[at..][..size_of::<Word>()].copy_from_slice(bytemuck::bytes_of(&word));
}

/// Writes the four bytes of `start`, the key, and up to four bytes of anything. Stores are what a span waits for when
/// it ends, and the usual key takes one.
#[inline(always)]
fn put_key(room: &mut [u8], start: u32, key: &[u8]) {
    let (Some(&first), Some(&last)) = (key.first_chunk::<4>(), key.last_chunk::<8>()) else {
        put(room, 0, start.to_le());
        return copy(&mut room[4..][..key.len()], key);
    };
    let next = match key[4..].first_chunk() {
        Some(&next) => next,
        None => (u64::from_le_bytes(last) >> (8 * (12 - key.len()))).to_le_bytes(),
    };
    let [second, third] = cast(next);
    put(room, 0, u32x4::new([0, cast(first), second, third]) | u32x4::new([start.to_le(), 0, 0, 0]));
    match key.len() {
        ..=12 => {}
        13..=20 => put(room, key.len() - 4, last),
        _ => copy(&mut room[12..4 + key.len()], &key[8..]),
    }
}

/// Copies short text with two overlapping moves, which is faster than calling `memcpy`.
#[inline(always)]
pub fn copy(to: &mut [u8], from: &[u8]) {
    /// As arrays the ends would pass through the stack, and as slices all sizes would share one call of `memcpy`.
    #[inline(always)]
    fn both_ends<Word: Pod>(to: &mut [u8], from: &[u8]) {
        for start in [0, from.len() - size_of::<Word>()] {
            put::<Word>(to, start, bytemuck::pod_read_unaligned(&from[start..][..size_of::<Word>()]));
        }
    }
    match from.len() {
        16..=32 => both_ends::<u8x16>(to, from),
        8..16 => both_ends::<u64>(to, from),
        _ => {
            std::hint::cold_path();
            to.copy_from_slice(from);
        }
    }
}
