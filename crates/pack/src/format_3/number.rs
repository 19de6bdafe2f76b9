//! Numbers under 2^56 at seven bits a byte. The first byte's trailing zeros count the bytes that follow, so reading
//! one takes no loop.

use crate::ample::padded;

#[inline(always)]
pub fn read(bytes: &mut &[u8]) -> Option<u64> {
    let word = u64::from_le_bytes(padded(bytes));
    let len = (word | 0x80).trailing_zeros() + 1;
    bytes.split_off(..len as usize)?;
    Some(word << (64 - 8 * len) >> (64 - 7 * len))
}
