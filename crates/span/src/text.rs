//! Text among the values. IDs are most of what differs between spans, so hex digits and UUIDs take half a byte each.

use std::ops::Range;

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::proto::read_varint;
use wide::{bytemuck, i16x8, u8x16, u16x8};

/// Digits are converted this many at a time, and shorter text stays as it is.
const BLOCK: usize = 16;
const UUID_LEN: usize = 36;
const UUID_GROUPS: [Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];
const UUID_HEADER: u64 = 1;

#[derive(Clone, Copy, Debug)]
pub enum Text<'a> {
    Raw(&'a [u8]),
    Hex { digits: usize, packed: &'a [u8] },
    Uuid(&'a [u8; 16]),
}

impl<'a> Text<'a> {
    #[inline]
    pub fn take(values: &mut &'a [u8]) -> Option<Self> {
        Self::take_after(read_varint(values)?, values)
    }

    /// Takes the text whose first varint has been read.
    #[inline(always)]
    pub fn take_after(header: u64, values: &mut &'a [u8]) -> Option<Self> {
        let len = usize::try_from(header >> 1).ok()?;
        Some(match header {
            UUID_HEADER => Self::Uuid(values.split_off(..16)?.first_chunk()?),
            _ if header & 1 == 0 => Self::Raw(values.split_off(..len)?),
            _ => Self::Hex { digits: len, packed: values.split_off(..len.div_ceil(2))? },
        })
    }

    #[inline]
    #[allow(clippy::len_without_is_empty)]
    pub fn len(self) -> usize {
        match self {
            Self::Raw(bytes) => bytes.len(),
            Self::Hex { digits, .. } => digits,
            Self::Uuid(_) => UUID_LEN,
        }
    }

    #[inline(always)]
    pub fn append_to(self, out: &mut Vec<u8>) {
        match self {
            Self::Raw(bytes) => out.extend_from_slice(bytes),
            Self::Hex { digits, packed } => {
                let (blocks, tail) = packed.split_at(digits / BLOCK * 8);
                blocks.as_chunks().0.iter().for_each(|&block| out.extend_from_slice(&hex_digits(block)));
                if !tail.is_empty() {
                    let last = packed.last_chunk().copied().unwrap_or_else(|| right_aligned(tail));
                    let (count, end) = (digits % BLOCK, out.len() + digits % BLOCK);
                    out.extend_from_slice(
                        &(u128::from_le_bytes(hex_digits(last)) >> (8 * (BLOCK - count))).to_le_bytes(),
                    );
                    out.truncate(end);
                }
            }
            Self::Uuid(packed) => {
                let digits = bytemuck::cast::<_, [[u8; 8]; 2]>(*packed).map(hex_digits);
                let mut uuid = [b'-'; UUID_LEN];
                for (group, dashes) in UUID_GROUPS.into_iter().zip(0..) {
                    uuid[group.clone()]
                        .copy_from_slice(&digits.as_flattened()[group.start - dashes..group.end - dashes]);
                }
                out.extend_from_slice(&uuid);
            }
        }
    }
}

#[cold]
fn right_aligned(bytes: &[u8]) -> [u8; 8] {
    let mut aligned = [0; 8];
    aligned[8 - bytes.len()..].copy_from_slice(bytes);
    aligned
}

/// Writes the first `len` bytes of `ample`, packed if they are an ID and `may_pack`.
#[inline(always)]
pub fn write(ample: &[u8], len: usize, may_pack: bool, out: &mut Cursor<'_>) -> Option<()> {
    if may_pack
        && len >= BLOCK
        && let Some(written) = write_id(ample.get(..len)?, out.room())
    {
        out.advance(written);
        return Some(());
    }
    out.put_varint(2 * len)?;
    out.put_start(ample, len)
}

/// Whether the text is a UUID, or at least 16 hex digits, in lower case.
pub fn is_id(text: &[u8]) -> bool {
    write_id(text, &mut vec![0; text.len() + SLACK]).is_some()
}

/// Returns the bytes that it took. The digits after the last whole block are the end of a block that overlaps it.
#[inline(always)]
fn write_id(text: &[u8], room: &mut [u8]) -> Option<usize> {
    if let Ok(uuid) = text.try_into()
        && text[8] == b'-'
    {
        return write_uuid(uuid, room);
    }
    let (mut out, (blocks, tail)) = (Cursor::new(room), text.as_chunks());
    out.put_varint(2 * text.len() + 1)?;
    for block in blocks {
        out.put(hex_bytes(block)?)?;
    }
    if !tail.is_empty() {
        let (last, len) = (u64::from_le_bytes(hex_bytes(text.last_chunk()?)?), tail.len().div_ceil(2));
        out.put_cut((last >> (64 - 8 * len)).to_le_bytes(), len)?;
    }
    (!text.is_empty()).then_some(out.len())
}

fn write_uuid(uuid: &[u8; UUID_LEN], room: &mut [u8]) -> Option<usize> {
    let (mut out, mut digits) = (Cursor::new(room), [[0; BLOCK]; 2]);
    for (group, dashes) in UUID_GROUPS.into_iter().zip(0..) {
        uuid.get(group.end).is_none_or(|&byte| byte == b'-').then_some(())?;
        digits.as_flattened_mut()[group.start - dashes..group.end - dashes].copy_from_slice(&uuid[group]);
    }
    out.put([UUID_HEADER as u8])?;
    digits.iter().try_for_each(|block| out.put(hex_bytes(block)?))?;
    Some(out.len())
}

/// Undoes [`hex_digits`], if all are lower-case digits.
#[inline(always)]
pub fn hex_bytes(digits: &[u8; BLOCK]) -> Option<[u8; 8]> {
    let digits = u8x16::from_array(*digits);
    let (number, letter) = (digits - u8x16::splat(b'0'), digits - u8x16::splat(b'a'));
    let strays = number.saturating_sub(u8x16::splat(9)).min(letter.saturating_sub(u8x16::splat(5)));
    let pairs: u16x8 = bytemuck::cast(number.min(letter + u8x16::splat(10)));
    let bytes: i16x8 = bytemuck::cast((pairs << 4 | pairs >> 8) & u16x8::splat(0xff));
    let [packed, _]: [[u8; 8]; 2] = bytemuck::cast(u8x16::narrow_i16x8(bytes, bytes));
    strays.simd_eq(u8x16::ZERO).all().then_some(packed)
}

/// Two lower-case digits for each byte.
#[inline(always)]
pub fn hex_digits(packed: [u8; 8]) -> [u8; BLOCK] {
    let pairs = u16x8::from_u8x16_low(bytemuck::cast([packed, [0; 8]]));
    let nibbles: u8x16 = bytemuck::cast((pairs >> 4 | pairs << 8) & u16x8::splat(0x0f0f));
    let is_number = nibbles.min(u8x16::splat(9)).simd_eq(nibbles);
    (nibbles + u8x16::splat(b'a' - 10) - (is_number & u8x16::splat(b'a' - 10 - b'0'))).to_array()
}
