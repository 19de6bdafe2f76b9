//! The decoder. It trusts nothing in a block.

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::proto::read_varint;

use super::hex::unpack_hex;
use super::phrases::phrase_and_rest;
use super::{
    COPY, END_TAG, END_TIME, HEADER_LEN, HEX, LONG, PART, PHRASE, RAW, SHORTEST_PACKED_TEXT, START_TAG, START_TIME,
    TEXT,
};

/// Appends the block's `len` bytes. `None` if the block is corrupt.
pub fn decode(packed: &[u8], dictionary: &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
    let start = out.len();
    out.resize(start + len + SLACK, 0);
    let decoded = decode_into(packed, dictionary, len, &mut out[start..]);
    out.truncate(start + len);
    decoded
}

fn decode_into(packed: &[u8], dictionary: &[u8], len: usize, room: &mut [u8]) -> Option<()> {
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
    let mut out = Cursor::new(room);
    while let Some(&code) = operations.split_off_first() {
        if code >= PHRASE {
            let place = u16::from_be_bytes([code & !PHRASE, *operations.split_off_first()?]);
            let (rest, len) = phrase_and_rest(dictionary, place)?;
            out.put_start(rest, len)?;
            continue;
        }
        let count = if code & LONG == LONG { read_varint(&mut operations)? as usize } else { (code & LONG).into() };
        match code & !LONG {
            _ if code == START_TIME || code == END_TIME => {
                let (&[a, b, c, d], [e, f, g, h]) = (operations.split_off(..4)?.first_chunk()?, high);
                out.put([if code == START_TIME { START_TAG } else { END_TAG }, a, b, c, d, e, f, g, h])?;
            }
            _ if code == PART => {
                let place = u16::from_le_bytes(*operations.split_off(..2)?.first_chunk()?);
                let (rest, len) = phrase_and_rest(dictionary, place)?;
                out.put_start(rest, Some(read_varint(&mut operations)? as usize).filter(|&part| part <= len)?)?;
            }
            RAW => out.take(&mut operations, count)?,
            TEXT => out.take(&mut text, count)?,
            HEX => {
                let (packed, _) = operations.split_off(..count.checked_mul(8)?)?.as_chunks();
                packed.iter().try_for_each(|&packed| out.put(unpack_hex(packed)))?;
            }
            code => {
                debug_assert_eq!(code, COPY);
                out.put_earlier(u16::from_le_bytes(*operations.split_off(..2)?.first_chunk()?).into(), count)?;
            }
        }
    }
    (out.len() == len).then_some(())
}
