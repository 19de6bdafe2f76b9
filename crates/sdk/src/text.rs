//! Header values on the stack, and hex digits eight at a time.

use std::fmt;

use arrayvec::ArrayVec;

/// The value of a header, in printable ASCII.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct HeaderText<const CAPACITY: usize>(ArrayVec<u8, CAPACITY>);

impl<const CAPACITY: usize> HeaderText<CAPACITY> {
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or_default()
    }

    /// Text that does not fit is left out whole.
    #[inline]
    pub(crate) fn push(&mut self, text: &[u8]) {
        let _ = self.0.try_extend_from_slice(text);
    }

    #[inline]
    pub(crate) fn truncate(&mut self, len: usize) {
        self.0.truncate(len);
    }
}

impl<const CAPACITY: usize> AsRef<[u8]> for HeaderText<CAPACITY> {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl<const CAPACITY: usize> fmt::Display for HeaderText<CAPACITY> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl<const CAPACITY: usize> fmt::Debug for HeaderText<CAPACITY> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

const ONES: u64 = 0x0101_0101_0101_0101;

/// Eight lower-case digits, the first in the top byte.
#[inline]
pub fn hex_word(value: u32) -> u64 {
    let mut nibbles = u64::from(value);
    nibbles = (nibbles | nibbles << 16) & 0x0000_ffff_0000_ffff;
    nibbles = (nibbles | nibbles << 8) & 0x00ff_00ff_00ff_00ff;
    nibbles = (nibbles | nibbles << 4) & (0x0f * ONES);
    let letters = ((nibbles + 6 * ONES) >> 4) & ONES;
    nibbles + u64::from(b'0') * ONES + letters * u64::from(b'a' - b'0' - 10)
}

#[inline]
pub fn to_hex(value: u64) -> [u8; 16] {
    (u128::from(hex_word((value >> 32) as u32)) << 64 | u128::from(hex_word(value as u32))).to_be_bytes()
}

/// Lower-case digits only, as W3C Trace Context demands.
#[inline]
pub fn from_hex(digits: &[u8; 16]) -> Option<u64> {
    let word = |digits: u64| {
        let mut value = ((digits & (0x0f * ONES)) + 9 * ((digits >> 6) & ONES)) & (0x0f * ONES);
        value = (value | value >> 4) & 0x00ff_00ff_00ff_00ff;
        value = (value | value >> 8) & 0x0000_ffff_0000_ffff;
        (value | value >> 16) & 0xffff_ffff
    };
    let text = u128::from_be_bytes(*digits);
    is_hex(digits).then(|| word((text >> 64) as u64) << 32 | word(text as u64))
}

#[inline]
pub fn is_hex(digits: &[u8]) -> bool {
    all(digits, |byte| byte.is_ascii_digit() | (byte.wrapping_sub(b'a') < 6))
}

/// Like `Iterator::all`, but with no early exit, so that it compiles to vector instructions.
#[inline(always)]
pub fn all(bytes: &[u8], good: impl Fn(u8) -> bool) -> bool {
    let block = |bytes: &[u8]| bytes.iter().fold(true, |all, &byte| all & good(byte));
    match bytes.last_chunk::<16>() {
        Some(last) => block(last) && bytes[..bytes.len() - 1].as_chunks::<16>().0.iter().all(|chunk| block(chunk)),
        None => block(bytes),
    }
}
