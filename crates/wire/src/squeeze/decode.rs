//! The decoder. It trusts nothing in a block.

use backtrail_model::proto::read_varint;

use super::phrases::phrase;
use super::{
    COPY, END_TAG, END_TIME, HEADER_LEN, HEX, LONG, PART, PHRASE, RAW, SHORTEST_PACKED_TEXT, START_TAG, START_TIME,
    TEXT,
};

const ONES: u64 = u64::MAX / 255;

/// The hex digit for each byte's low half.
#[inline]
pub fn digits_of(nibbles: u64) -> u64 {
    nibbles + 0x30 * ONES + 0x27 * ((nibbles + 6 * ONES) >> 4 & ONES)
}

#[inline]
pub fn unpack_hex(packed: [u8; 8]) -> [u8; 16] {
    let half = |shift: u32| u128::from(digits_of(u64::from_le_bytes(packed) >> shift & (0x0f * ONES)));
    (half(0) | half(4) << 64).to_le_bytes()
}

/// Appends the block's `len` bytes. `None` if the block is corrupt.
pub fn decode(packed: &[u8], dictionary: &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
    let (header, rest) = packed.split_first_chunk::<HEADER_LEN>()?;
    let &[operations_len, text_len, high] = header.as_chunks().0 else { return None };
    let (mut operations, text) = rest.split_at_checked(u32::from_le_bytes(operations_len) as usize)?;
    let unpacked;
    let mut text = match u32::from_le_bytes(text_len) as usize {
        ..SHORTEST_PACKED_TEXT => text,
        text_len if text_len <= len => {
            unpacked = lz4_flex::block::decompress(text, text_len).ok()?;
            &unpacked
        }
        _ => return None,
    };
    let (start, end) = (out.len(), out.len() + len);
    out.reserve(len);
    while let Some(&code) = operations.split_off_first() {
        if out.len() >= end {
            return None;
        }
        if code >= PHRASE {
            let place = u16::from_be_bytes([code & !PHRASE, *operations.split_off_first()?]);
            out.extend_from_slice(phrase(dictionary, place)?.0);
            continue;
        }
        let count = if code & LONG == LONG { read_varint(&mut operations)? as usize } else { (code & LONG).into() };
        match code & !LONG {
            _ if code == START_TIME || code == END_TIME => {
                let (&[a, b, c, d], [e, f, g, h]) = (operations.split_off(..4)?.first_chunk()?, high);
                out.extend_from_slice(&[if code == START_TIME { START_TAG } else { END_TAG }, a, b, c, d, e, f, g, h]);
            }
            _ if code == PART => {
                let (phrase, _) = phrase(dictionary, u16::from_le_bytes(*operations.split_off(..2)?.first_chunk()?))?;
                out.extend_from_slice(phrase.get(..read_varint(&mut operations)? as usize)?);
            }
            RAW => out.extend_from_slice(operations.split_off(..count)?),
            TEXT => out.extend_from_slice(text.split_off(..count)?),
            HEX => {
                let (packed, _) = operations.split_off(..count.checked_mul(8)?)?.as_chunks();
                packed.iter().for_each(|&packed| out.extend_from_slice(&unpack_hex(packed)));
            }
            code => {
                debug_assert_eq!(code, COPY);
                let distance = usize::from(u16::from_le_bytes(*operations.split_off(..2)?.first_chunk()?));
                let from = out.len().checked_sub(distance).filter(|&from| from >= start && count <= distance)?;
                out.extend_from_within(from..from + count);
            }
        }
    }
    (out.len() == end).then_some(())
}
