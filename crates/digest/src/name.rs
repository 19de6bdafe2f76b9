//! The name of a host, service or span in a digest.
//!
//! Names are read, copied and compared far more often than they are shown. So a short one is a padded array, which needs
//! no call to compare, and no name is checked to be UTF-8 until it is shown.

use std::cmp::Ordering;
use std::fmt::{self, Debug, Formatter};
use std::num::NonZeroU64;
use std::sync::Arc;

use backtrail_model::Text;
use backtrail_model::proto::{read_varint, write_varint};

const LONGEST_SHORT: usize = 23;

#[derive(Clone, PartialEq, Eq)]
pub struct Name(Bytes);

#[derive(Clone, PartialEq, Eq)]
enum Bytes {
    /// In the order of memory: the bytes, 0xff up to the last byte, and their length. Whole words move through registers.
    /// Words that are never zero leave room for the enum's tag, which keeps a node small enough to move without a call.
    Short([NonZeroU64; 3]),
    Long(Arc<[u8]>),
}

/// For each word of a short name, the bits that hold its first `len` bytes, when read as a little-endian number.
#[inline(always)]
fn masks(len: usize) -> [u64; 3] {
    [0, 8, 16].map(|before| !u64::MAX.unbounded_shl(8 * len.saturating_sub(before) as u32))
}

impl Name {
    pub fn new(bytes: impl AsRef<[u8]>) -> Self {
        let (bytes, mut ample) = (bytes.as_ref(), [0; LONGEST_SHORT + 1]);
        let copied = ample.get_mut(..bytes.len()).map(|start| start.copy_from_slice(bytes));
        copied.and_then(|()| Self::short(&ample, bytes.len())).unwrap_or_else(|| Self(Bytes::Long(bytes.into())))
    }

    /// Appends its length and its bytes.
    #[inline(always)]
    pub fn append_to(&self, out: &mut Vec<u8>) {
        write_varint(out, self.as_bytes().len() as u64);
        out.extend_from_slice(self.as_bytes());
    }

    /// Takes the same off the front of `bytes`.
    #[inline(always)]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let len = read_varint(bytes)?.try_into().ok()?;
        let (ample, own) = (bytes.first_chunk(), bytes.split_off(..len)?);
        Some(ample.and_then(|ample| Self::short(ample, len)).unwrap_or_else(|| Self::new(own)))
    }

    #[inline(always)]
    fn short(ample: &[u8; LONGEST_SHORT + 1], len: usize) -> Option<Self> {
        let masks = Some(len).filter(|&len| len <= LONGEST_SHORT).map(masks)?;
        let [a, b, c] = [0, 1, 2].map(|place| u64::from_le_bytes(ample.as_chunks().0[place]) | !masks[place]);
        let [a, b, c] = [a, b, c << 8 >> 8 | (len as u64) << 56].map(|word| NonZeroU64::new(word.to_le()));
        Some(Self(Bytes::Short([a?, b?, c?])))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Bytes::Short(words) => {
                let bytes: &[u8] = bytemuck::cast_slice(words);
                &bytes[..bytes[LONGEST_SHORT].into()]
            }
            Bytes::Long(long) => long,
        }
    }

    pub fn to_text(&self) -> Text {
        Text::from_utf8(self.as_bytes()).unwrap_or_else(|_| Text::from_utf8_lossy(self.as_bytes()))
    }

    /// Whether `text` is given, and is this name.
    pub fn is(&self, text: &Option<Text>) -> bool {
        text.as_ref().is_some_and(|text| self == text)
    }
}

impl Default for Name {
    #[inline]
    fn default() -> Self {
        Self::short(&[0; _], 0).expect("padding is not zero")
    }
}

impl PartialEq<Text> for Name {
    #[inline]
    fn eq(&self, text: &Text) -> bool {
        self.as_bytes() == text.as_bytes()
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if self == other { Ordering::Equal } else { self.as_bytes().cmp(other.as_bytes()) }
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Debug for Name {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.to_text().fmt(formatter)
    }
}

#[test]
fn names_compare_as_their_text_does() {
    let stems = (0..26).map(|len| "n".repeat(len));
    let texts = Vec::from_iter(
        stems.flat_map(|stem| ["", "\0", "\0\0\0\0\0\0\0\0", "a", "é"].map(|end| Text::from(stem.clone() + end))),
    );
    for (one, other) in texts.iter().flat_map(|one| texts.iter().map(move |other| (one, other))) {
        let names = (Name::new(one), Name::new(other));
        assert_eq!(
            (names.0.cmp(&names.1), names.0 == names.1, &names.0.to_text()),
            (one.cmp(other), one == other, one)
        );
    }
}
