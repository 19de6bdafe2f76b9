//! Header values on the stack, and text checked and converted 16 bytes at a time.

use std::fmt;

use arrayvec::ArrayVec;
use wide::u8x16;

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
    let word = |mut nibbles: u64| {
        nibbles = (nibbles | nibbles >> 4) & 0x00ff_00ff_00ff_00ff;
        nibbles = (nibbles | nibbles >> 8) & 0x0000_ffff_0000_ffff;
        (nibbles | nibbles >> 16) & 0xffff_ffff
    };
    let text = u8x16::new(*digits);
    let nibbles = (text & u8x16::splat(15)) + (in_range(text, HEX[1]) & u8x16::splat(9));
    let nibbles = u128::from_be_bytes(nibbles.to_array());
    only(digits, HEX).then(|| word((nibbles >> 64) as u64) << 32 | word(nibbles as u64))
}

#[inline(always)]
fn in_range(bytes: u8x16, (first, last): (u8, u8)) -> u8x16 {
    let offsets = bytes - u8x16::splat(first);
    offsets.min(u8x16::splat(last - first)).cmp_eq(offsets)
}

/// Whether `text` has no characters but these.
#[inline(always)]
pub fn only<const N: usize>(text: &[u8], characters: Characters<N>) -> bool {
    let check = |block: &[u8; 16]| {
        let mut good = u8x16::splat(0);
        for range in characters {
            good |= in_range(u8x16::new(*block), range);
        }
        good
    };
    let mut good = match (text.last_chunk::<16>(), text.first_chunk(), text.last_chunk()) {
        (Some(last), ..) => check(last),
        (_, Some(&first), Some(&last)) => {
            check(&(u128::from(u64::from_ne_bytes(first)) << 64 | u128::from(u64::from_ne_bytes(last))).to_ne_bytes())
        }
        _ => return text.iter().all(|byte| characters.iter().any(|(first, last)| (first..=last).contains(&byte))),
    };
    for block in text[..text.len() - 1].as_chunks().0 {
        good &= check(block);
    }
    good.to_array() == [0xff; 16]
}
