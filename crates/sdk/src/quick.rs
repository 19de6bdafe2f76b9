//! The usual values, written in as few instructions as possible.

use bytemuck::{Pod, cast};
use wide::{u8x16, u16x8};

use crate::value::Value;

/// The room that every quick write is given, and may scribble on.
pub const ROOM: usize = 128;
/// Below these lengths, the varint before a text has one byte, and two.
const SHORT_TEXT: usize = 1 << 6;
const LONG_TEXT: usize = 1 << 13;

/// Writes a value at the start of `room`, and returns the bytes taken.
#[inline(always)]
pub fn value(room: &mut [u8], value: Value<'_>) -> Option<usize> {
    match value {
        Value::Text(content) => text(room, content.as_bytes()),
        Value::Int(number) => {
            let Some((varint, len)) = varint(number as u64) else { return Some(long_int(room, number as u64)) };
            put(room, 0, varint);
            Some(len)
        }
        Value::Bool(value) => {
            room[0] = value.into();
            Some(1)
        }
        Value::Double(number) => {
            put(room, 0, number.to_le_bytes());
            Some(8)
        }
        _ => None,
    }
}

#[inline(always)]
pub fn text(room: &mut [u8], text: &[u8]) -> Option<usize> {
    if text.len() < SHORT_TEXT {
        room[0] = 2 * text.len() as u8;
        copy(&mut room[1..][..text.len()], text);
        return Some(1 + text.len());
    }
    room.get_mut(2..2 + text.len()).filter(|_| text.len() < LONG_TEXT)?.copy_from_slice(text);
    put(room, 0, [(2 * text.len()) as u8 | 0x80, (text.len() >> 6) as u8]);
    Some(2 + text.len())
}

/// A duration of under 17 s as a zigzag varint at the end of eight bytes, and its length. The ring is claimed for that
/// length, so it comes from branches, which the processor predicts without waiting for the clock.
#[inline(always)]
pub fn duration(nanoseconds: u64) -> Option<([u8; 8], usize)> {
    let with_len = |len: usize| {
        let groups = (0..len).fold(0, |groups, group| groups | (nanoseconds << 1 >> (7 * group) & 0x7f) << (8 * group));
        Some((u64::to_le_bytes((groups | 0x0080_8080_8080_8080 >> (64 - 8 * len)) << (64 - 8 * len)), len))
    };
    match nanoseconds {
        ..0x2000 => with_len(2),
        0x2000..0x10_0000 => with_len(3),
        0x10_0000..0x800_0000 => with_len(4),
        0x800_0000..0x4_0000_0000 => with_len(5),
        _ => None,
    }
}

/// A number that may have over 56 bits, as every negative one does.
#[cold]
#[inline(never)]
fn long_int(room: &mut [u8], number: u64) -> usize {
    let low = (0..8).fold(0, |low, group| low | (number >> (7 * group) & 0x7f) << (8 * group));
    put(room, 0, u64::to_le(low | 0x8080_8080_8080_8080));
    // The ninth byte's top bit says that a tenth follows, and is also the number's.
    put(room, 8, [(number >> 56) as u8, 1]);
    9 + (number >> 63) as usize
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
