//! Header values on the stack, and text checked and converted 16 bytes at a time.

use std::fmt;

use arrayvec::ArrayVec;
use wide::{i16x8, u8x16};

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
    #[inline(always)]
    pub(crate) fn push(&mut self, text: &[u8]) {
        let _ = self.0.try_extend_from_slice(text);
    }

    /// Adds the first `len` bytes of `text`. Copying all of a short array is quicker than copying a part.
    #[inline(always)]
    pub(crate) fn push_start(&mut self, text: &[u8], len: usize) {
        let end = self.0.len() + len;
        self.push(text);
        self.0.truncate(end);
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

/// A set of characters, as ranges.
pub type Characters<const N: usize> = [(u8, u8); N];

/// Lower case only, as W3C Trace Context demands.
pub const HEX: Characters<2> = [(b'0', b'9'), (b'a', b'f')];
const LOW_NIBBLES: u64 = 0x0f0f_0f0f_0f0f_0f0f;

#[inline(always)]
pub fn to_hex(value: u64) -> [u8; 16] {
    let nibbles = |bits: u64| u8x16::new(u128::from(bits & LOW_NIBBLES).to_le_bytes());
    let nibbles = u8x16::unpack_low(nibbles(value.swap_bytes() >> 4), nibbles(value.swap_bytes()));
    let letters = in_range(nibbles, (10, 15)) & u8x16::splat(b'a' - b'0' - 10);
    (nibbles + u8x16::splat(b'0') + letters).to_array()
}

#[inline(always)]
pub fn from_hex(digits: &[u8; 16]) -> Option<u64> {
    let text = u8x16::new(*digits);
    let nibbles = (text & u8x16::splat(15)) + (in_range(text, HEX[1]) & u8x16::splat(9));
    let pairs: i16x8 = bytemuck::cast(nibbles);
    let bytes = (pairs << 4_u8 | pairs >> 8_u8) & i16x8::splat(0xff);
    let [value, _]: [[u8; 8]; 2] = bytemuck::cast(u8x16::narrow_i16x8(bytes, bytes));
    only(digits, HEX).then_some(u64::from_be_bytes(value))
}

#[inline(always)]
fn in_range(bytes: u8x16, (first, last): (u8, u8)) -> u8x16 {
    let offsets = bytes - u8x16::splat(first);
    offsets.min(u8x16::splat(last - first)).cmp_eq(offsets)
}

#[inline(always)]
fn among<const N: usize>(block: &[u8; 16], characters: Characters<N>) -> u8x16 {
    let mut good = u8x16::splat(0);
    for range in characters {
        good |= in_range(u8x16::new(*block), range);
    }
    good
}

/// Whether `text` has no characters but these.
#[inline(always)]
pub fn only<const N: usize>(text: &[u8], characters: Characters<N>) -> bool {
    let mut good = match (text.last_chunk::<16>(), text.first_chunk(), text.last_chunk()) {
        (Some(last), ..) => among(last, characters),
        (_, Some(&first), Some(&last)) => among(&bytemuck::cast::<[[u8; 8]; 2], _>([first, last]), characters),
        _ => return text.iter().all(|byte| characters.iter().any(|(first, last)| (first..=last).contains(&byte))),
    };
    for block in text[..text.len() - 1].as_chunks().0 {
        good &= among(block, characters);
    }
    good.all()
}
