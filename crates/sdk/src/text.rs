//! Header values on the stack, and text checked and converted 16 bytes at a time.

use std::fmt;

use arrayvec::ArrayVec;
use bytemuck::cast;
use wide::{CmpGt, i8x16, u8x16, u16x8};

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

/// The digits of the first eight bytes, and of the last.
#[inline(always)]
pub fn to_hex(bytes: [u8; 16]) -> [[u8; 16]; 2] {
    let low = u8x16::splat(15);
    let (high, low) = (cast::<u16x8, u8x16>(cast::<_, u16x8>(bytes) >> 4_u8) & low, u8x16::new(bytes) & low);
    let digits = |nibbles: u8x16| {
        let letters: u8x16 = cast(cast::<_, i8x16>(nibbles).cmp_gt(i8x16::splat(9)));
        (nibbles + u8x16::splat(b'0') + (letters & u8x16::splat(b'a' - b'0' - 10))).to_array()
    };
    [digits(u8x16::unpack_low(high, low)), digits(u8x16::unpack_high(high, low))]
}

#[inline(always)]
pub fn number_to_hex(number: u64) -> [u8; 16] {
    to_hex(cast([number.to_be(), 0]))[0]
}

/// Eight bytes for each block, if all its characters are [`HEX`].
#[inline(always)]
pub fn from_hex<const N: usize>(blocks: [&[u8; 16]; N]) -> Option<[[u8; 8]; N]> {
    let (mut bytes, mut all) = ([[0; 8]; N], u8x16::splat(0));
    for (bytes, &block) in bytes.iter_mut().zip(blocks) {
        // Each of the two is a character's value if it is of that sort, and otherwise above 15.
        let digits = (u8x16::new(block) + u8x16::splat(!b'9')).saturating_sub(u8x16::splat(6)) + u8x16::splat(16);
        let letters = (u8x16::new(block) - u8x16::splat(b'a')).saturating_add(u8x16::splat(10));
        let nibbles = digits.min(letters);
        let pairs = cast((cast::<_, u16x8>(nibbles) * u16x8::splat(0x1001)) >> 8_u8);
        [*bytes, _] = cast::<_, [[u8; 8]; 2]>(u8x16::narrow_i16x8(pairs, pairs));
        all |= nibbles;
    }
    all.saturating_add(u8x16::splat(0x70)).none().then_some(bytes)
}

/// The range is moved to the top of the signed numbers, where one comparison finds it.
#[inline(always)]
fn in_range(bytes: u8x16, (first, last): (u8, u8)) -> u8x16 {
    if first == last {
        return bytes.cmp_eq(u8x16::splat(first));
    }
    let moved: i8x16 = cast(bytes + u8x16::splat(0x7f - last));
    cast(moved.cmp_gt(i8x16::splat((0x7e - last + first) as i8)))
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
        (_, Some(&first), Some(&last)) => among(&cast::<[[u8; 8]; 2], _>([first, last]), characters),
        _ => return text.iter().all(|byte| characters.iter().any(|(first, last)| (first..=last).contains(&byte))),
    };
    for block in text[..text.len() - 1].as_chunks().0 {
        good &= among(block, characters);
    }
    good.all()
}

#[test]
fn every_byte_is_judged_and_converted_in_every_place() {
    for (place, byte) in (0..32).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut text = *b"0123456789abcdeffedcba9876543210";
        text[place] = byte;
        let is_hex = matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        let expected = is_hex.then(|| u128::from_str_radix(str::from_utf8(&text).unwrap(), 16).unwrap().to_be_bytes());
        let bytes = from_hex([text.first_chunk().unwrap(), text.last_chunk().unwrap()]).map(cast::<_, [u8; 16]>);
        assert_eq!((bytes, only(&text, HEX)), (expected, is_hex));
        assert!(bytes.is_none_or(|bytes| to_hex(bytes).as_flattened() == text));
        assert_eq!(only(&text, [(b' ', b'~')]), matches!(byte, b' '..=b'~'));
    }
}
