//! A batch of fingerprints, as a roll call carries it.
//!
//! A sorted batch is sent in the Elias-Fano code. Each fingerprint's low bits are listed, and its high bits are a count of
//! zeros in a bit string that has a one for each fingerprint. A batch of 2,500 takes 31 bits for each, in place of 40.

use backtrail_model::Fingerprint;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

const BITS: usize = 8 * Fingerprint::BYTES;
/// The code saves nothing on fewer.
const FEWEST_PACKED: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fingerprints {
    /// Five bytes each, in any order.
    Listed(Bytes),
    /// The low bits of each, and then from the next byte on the string for their high bits.
    Packed { count: u32, bits: Bytes },
}

impl Default for Fingerprints {
    fn default() -> Self {
        Self::Listed(Bytes::new())
    }
}

impl FromIterator<Fingerprint> for Fingerprints {
    fn from_iter<I: IntoIterator<Item = Fingerprint>>(all: I) -> Self {
        let all = all.into_iter();
        let mut bytes = Vec::with_capacity(all.size_hint().0 * Fingerprint::BYTES);
        all.for_each(|fingerprint| fingerprint.append_to(&mut bytes));
        Self::Listed(bytes.into())
    }
}

fn low_bits(count: usize) -> usize {
    BITS - count.max(1).ilog2() as usize
}

/// The eight bytes from there on, with zeros past the end.
#[inline]
pub(crate) fn word_at(bytes: &[u8], at: usize) -> u64 {
    let rest = bytes.get(at..).unwrap_or_default();
    let padded = || rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    rest.first_chunk().map_or_else(padded, |&word| u64::from_le_bytes(word))
}

/// Sets a value's bits from this one on. Eight bytes must follow that bit's.
#[inline]
pub(crate) fn set_bits(bytes: &mut [u8], bit: usize, value: u64) {
    let word = word_at(bytes, bit / 8) | value << (bit % 8);
    bytes[bit / 8..][..8].copy_from_slice(&word.to_le_bytes());
}

impl Fingerprints {
    /// The shortest form of these, in the same order.
    pub fn packed(all: &[Fingerprint]) -> Self {
        if all.len() < FEWEST_PACKED || !all.is_sorted() {
            return all.iter().copied().collect();
        }
        let low_bits = low_bits(all.len());
        let highs_at = (all.len() * low_bits).next_multiple_of(8);
        let len = (highs_at + all.len() + (1 << (BITS - low_bits))).div_ceil(8);
        let mut bits = vec![0; len + 8];
        for (place, Fingerprint(value)) in all.iter().enumerate() {
            set_bits(&mut bits, place * low_bits, value & ((1 << low_bits) - 1));
            set_bits(&mut bits, highs_at + place + (value >> low_bits) as usize, 1);
        }
        bits.truncate(len);
        Self::Packed { count: all.len() as u32, bits: bits.into() }
    }

    /// A batch that claims more fingerprints than it has gives only those that it has.
    pub fn to_vec(&self) -> Vec<Fingerprint> {
        let (count, bits) = match self {
            Self::Listed(bytes) => return Fingerprint::read_all(bytes).collect(),
            Self::Packed { count, bits } => (*count as usize, bits),
        };
        let low_bits = low_bits(count);
        let highs = bits.get((count * low_bits).div_ceil(8)..).unwrap_or_default();
        let mut all = Vec::with_capacity(count.min(8 * highs.len()));
        for at in (0..highs.len()).step_by(8) {
            let mut ones = word_at(highs, at);
            while ones != 0 && all.len() < count {
                let (high, bit) = (8 * at + ones.trailing_zeros() as usize - all.len(), all.len() * low_bits);
                let low = word_at(bits, bit / 8) >> (bit % 8) & ((1 << low_bits) - 1);
                all.push(Fingerprint(((high as u64) << low_bits | low) & ((1 << BITS) - 1)));
                ones &= ones - 1;
            }
        }
        all
    }

    /// Makes it a listed batch, and returns the list.
    pub(crate) fn unpack(&mut self) -> Bytes {
        if let Self::Packed { .. } = self {
            *self = self.to_vec().into_iter().collect();
        }
        self.bytes().clone()
    }

    /// Tells without reading either. All empty batches count as clones.
    pub(crate) fn is_clone_of(&self, other: &Self) -> bool {
        self.len() == other.len() && (self.is_empty() || std::ptr::eq(&self.bytes()[..], &other.bytes()[..]))
    }

    fn bytes(&self) -> &Bytes {
        let (Self::Listed(bytes) | Self::Packed { bits: bytes, .. }) = self;
        bytes
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Listed(bytes) => bytes.len() / Fingerprint::BYTES,
            Self::Packed { count, .. } => *count as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes that it takes.
    pub fn size(&self) -> usize {
        self.bytes().len()
    }

    /// Where a sorted batch has the fingerprint. A packed one is unpacked for that.
    pub fn places_of(&self, wanted: Fingerprint) -> std::ops::Range<usize> {
        match self {
            Self::Listed(bytes) => wanted.places_in(bytes),
            Self::Packed { .. } => Self::from_iter(self.to_vec()).places_of(wanted),
        }
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::ClusterKey;

    use super::*;

    fn sorted(count: u128) -> Vec<Fingerprint> {
        let edges = [0, 0, (1 << BITS) - 1, (1 << BITS) - 1].map(Fingerprint);
        let mut all = Vec::from_iter((0..count).map(|id| ClusterKey(7).fingerprint(id.into())).chain(edges));
        all.sort_unstable();
        all
    }

    #[test]
    fn a_batch_of_any_length_comes_back_in_its_order() {
        for mut all in (0..300).map(sorted) {
            assert_eq!(Fingerprints::packed(&all).to_vec(), all);
            assert_eq!(Fingerprints::packed(&all).places_of(Fingerprint(0)), 0..2);
            all.reverse();
            assert_eq!(Fingerprints::packed(&all).to_vec(), all);
        }
    }

    #[test]
    fn a_storms_round_takes_under_31_bits_for_each() {
        assert!(8 * Fingerprints::packed(&sorted(2_500)).size() < 31 * 2_500);
    }

    #[test]
    fn a_false_count_gives_no_more_fingerprints_than_the_bytes_hold() {
        for count in [0, 1, 17, 100, u32::MAX] {
            assert!(Fingerprints::Packed { count, bits: vec![0xff; 100].into() }.to_vec().len() <= 20);
        }
    }
}
