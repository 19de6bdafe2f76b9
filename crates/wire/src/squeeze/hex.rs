//! Sixteen lower-case hex digits as eight bytes, each with a digit of the first half and one of the second.

use wide::u8x16;

#[inline(always)]
pub fn pack_hex(digits: &[u8; 16]) -> Option<[u8; 8]> {
    let digits = u8x16::from_array(*digits);
    let (number, letter) = (digits - u8x16::splat(b'0'), digits - u8x16::splat(b'a'));
    let strays = number.saturating_sub(u8x16::splat(9)).min(letter.saturating_sub(u8x16::splat(5)));
    let nibbles = u128::from_le_bytes(number.min(letter + u8x16::splat(10)).to_array());
    strays.simd_eq(u8x16::ZERO).all().then(|| (nibbles as u64 | ((nibbles >> 64) as u64) << 4).to_le_bytes())
}

#[inline(always)]
pub fn unpack_hex(packed: [u8; 8]) -> [u8; 16] {
    let packed = u64::from_le_bytes(packed);
    let nibbles =
        u8x16::from_array((u128::from(packed) | u128::from(packed >> 4) << 64).to_le_bytes()) & u8x16::splat(15);
    let is_number = nibbles.min(u8x16::splat(9)).simd_eq(nibbles);
    (nibbles + u8x16::splat(b'a' - 10) - (is_number & u8x16::splat(b'a' - 10 - b'0'))).to_array()
}
