//! Numbers under 2^56 at seven bits a byte. The first byte's trailing zeros count the bytes that follow, so neither
//! side loops or branches on the size.

use crate::ample::{padded, push_cut};

pub const LIMIT: u64 = 1 << 56;

#[inline(always)]
pub fn write(out: &mut Vec<u8>, number: u64) {
    debug_assert!(number < LIMIT);
    let more = ((number | 1).ilog2() * 37) >> 8;
    push_cut(out, ((number << 1 | 1) << more).to_le_bytes(), 1 + more as usize);
}

#[inline(always)]
pub fn read(bytes: &mut &[u8]) -> Option<u64> {
    let word = u64::from_le_bytes(padded(bytes));
    let len = (word | 0x80).trailing_zeros() + 1;
    bytes.split_off(..len as usize)?;
    Some(word << (64 - 8 * len) >> (64 - 7 * len))
}

/// Writes a number of any size. One that is too large for [`write`] follows the largest that is not, in eight bytes.
#[inline(always)]
pub fn write_any(out: &mut Vec<u8>, number: u64) {
    write(out, number.min(LIMIT - 1));
    if number >= LIMIT - 1 {
        out.extend_from_slice(&number.to_le_bytes());
    }
}

#[inline(always)]
pub fn read_any(bytes: &mut &[u8]) -> Option<u64> {
    let number = read(bytes)?;
    if number < LIMIT - 1 { Some(number) } else { backtrail_model::record::take(bytes).map(u64::from_le_bytes) }
}

#[test]
fn each_size_comes_back_in_as_few_bytes_as_a_varint() {
    for number in (0..56).flat_map(|bits| [1 << bits, (2 << bits) - 1, (1 << bits) - 1]) {
        let (mut bytes, mut varint) = (Vec::new(), Vec::new());
        write(&mut bytes, number);
        backtrail_model::proto::write_varint(&mut varint, number);
        assert_eq!((bytes.len(), read(&mut &bytes[..])), (varint.len(), Some(number)));
    }
}
