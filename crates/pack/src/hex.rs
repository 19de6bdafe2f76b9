//! Lower-case hex at two digits a byte.

use std::ops::Range;

use wide::{bytemuck, i16x8, u8x16, u16x8};

const SHORTEST: usize = 16;
pub const UUID_LEN: usize = 36;
pub const UUID_DIGITS: [Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];

#[inline(always)]
fn pack_16(digits: &[u8; 16]) -> Option<[u8; 8]> {
    let digits = u8x16::from_array(*digits);
    let (number, letter) = (digits - u8x16::splat(b'0'), digits - u8x16::splat(b'a'));
    let strays = number.saturating_sub(u8x16::splat(9)).min(letter.saturating_sub(u8x16::splat(5)));
    let pairs: u16x8 = bytemuck::cast(number.min(letter + u8x16::splat(10)));
    let bytes: i16x8 = bytemuck::cast((pairs << 4 | pairs >> 8) & u16x8::splat(0xff));
    let bytes = u8x16::narrow_i16x8(bytes, bytes).to_array();
    strays.simd_eq(u8x16::ZERO).all().then(|| bytes.as_chunks().0[0])
}

#[inline(always)]
pub fn ends_in_hex(text: &[u8]) -> bool {
    text.last_chunk().and_then(pack_16).is_some()
}

/// If the text is hex, and long enough for it to pay, appends all of it but an odd first digit.
#[inline(always)]
pub fn pack(text: &[u8], out: &mut Vec<u8>) -> bool {
    let (digits, start) = (&text[text.len() & 1..], out.len());
    let Some(last) = digits.last_chunk::<SHORTEST>().and_then(pack_16) else { return false };
    for chunk in digits[..digits.len() - 1].as_chunks().0 {
        let Some(bytes) = pack_16(chunk) else {
            out.truncate(start);
            return false;
        };
        out.extend_from_slice(&bytes);
    }
    out.truncate(start + digits.len() / 2 - last.len());
    out.extend_from_slice(&last);
    true
}

/// If the text is a UUID, appends its digits.
#[inline(always)]
pub fn pack_uuid(text: &[u8], out: &mut Vec<u8>) -> bool {
    if text.len() != UUID_LEN || UUID_DIGITS[..4].iter().any(|part| text[part.end] != b'-') {
        return false;
    }
    let (mut digits, mut len) = ([0; 32], 0);
    for part in UUID_DIGITS {
        digits[len..][..part.len()].copy_from_slice(&text[part.clone()]);
        len += part.len();
    }
    pack(&digits, out)
}

#[inline(always)]
fn unpack_8(bytes: [u8; 8]) -> [u8; 16] {
    let pairs = u16x8::from_u8x16_low(bytemuck::cast([bytes; 2]));
    let nibbles: u8x16 = bytemuck::cast((pairs >> 4 | pairs << 8) & u16x8::splat(0x0f0f));
    let is_number = nibbles.min(u8x16::splat(9)).simd_eq(nibbles);
    (nibbles + u8x16::splat(b'a' - 10) - (is_number & u8x16::splat(b'a' - 10 - b'0'))).to_array()
}

/// Appends the digits of the first `len` bytes. It may read past them.
#[inline(always)]
pub fn unpack(bytes: &mut &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
    let (all, end) = (*bytes, out.len() + 2 * bytes.split_off(..len)?.len());
    for start in (0..len).step_by(8) {
        let padded = || std::array::from_fn(|place| all.get(start + place).copied().unwrap_or(0));
        out.extend_from_slice(&unpack_8(all[start..].first_chunk().copied().unwrap_or_else(padded)));
    }
    out.truncate(end);
    Some(())
}
