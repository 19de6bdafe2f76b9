//! Lower-case hex at two digits a byte, as formats 2 and 3 have it.

use std::ops::Range;

use backtrail_model::cursor::Cursor;
use wide::{bytemuck, u8x16, u16x8};

use crate::ample::padded;

const UUID_LEN: usize = 36;
const UUID_DIGITS: [Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];

#[inline(always)]
fn unpack_16(bytes: [u8; 16]) -> [u8; 32] {
    let digits = |pairs: u16x8| {
        let nibbles: u8x16 = bytemuck::cast((pairs >> 4 | pairs << 8) & u16x8::splat(0x0f0f));
        let is_number = nibbles.min(u8x16::splat(9)).simd_eq(nibbles);
        nibbles + u8x16::splat(b'a' - 10) - (is_number & u8x16::splat(b'a' - 10 - b'0'))
    };
    bytemuck::cast([digits(u16x8::from_u8x16_low(bytes.into())), digits(u16x8::from_u8x16_high(bytes.into()))])
}

/// Takes `len` digits from the start of `bytes`.
#[inline(always)]
pub fn unpack(bytes: &mut &[u8], mut len: usize, out: &mut Cursor<'_>) -> Option<()> {
    let mut rest = *bytes;
    bytes.split_off(..len.div_ceil(2))?;
    while len > 32 {
        out.put(unpack_16(*rest.first_chunk()?))?;
        (rest, len) = (&rest[16..], len - 32);
    }
    out.put_cut(unpack_16(padded(rest)), len)
}

#[inline(always)]
pub fn unpack_uuid(bytes: &mut &[u8], out: &mut Cursor<'_>) -> Option<()> {
    let (mut uuid, digits) = ([b'-'; UUID_LEN], unpack_16(*bytes.split_off(..16)?.first_chunk()?));
    for (part, dashes) in UUID_DIGITS.into_iter().zip(0..) {
        uuid[part.clone()].copy_from_slice(&digits[part.start - dashes..part.end - dashes]);
    }
    out.put(uuid)
}
