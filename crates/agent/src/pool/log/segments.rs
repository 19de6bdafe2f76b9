//! A cold block's bytes: one LZ4 block, which is how LZ4 does best.

use std::ops::Range;

/// The most that a block grows by.
pub const OVERHEAD: usize = 0;

/// Replaces `packed`. A block that does not shrink is stored as it is.
pub fn pack(raw: &[u8], packed: &mut Vec<u8>) {
    backtrail_wire::squeeze::warm(raw);
    packed.resize(lz4_flex::block::get_maximum_output_size(raw.len()), 0);
    let len = lz4_flex::block::compress_into(raw, packed).expect("the buffer has room for the worst case");
    packed.truncate(len);
    if len >= raw.len() {
        raw.clone_into(packed);
    }
}

/// Appends the whole block of `len` bytes, and returns its range. `None` if the block is corrupt.
pub fn unpack(packed: &[u8], _: &[u8], len: usize, _: Range<usize>, raw: &mut Vec<u8>) -> Option<Range<usize>> {
    if packed.len() == len {
        raw.extend_from_slice(packed);
        return Some(0..len);
    }
    let start = raw.len();
    raw.resize(start + len, 0);
    (lz4_flex::block::decompress_into(packed, &mut raw[start..]).ok()? == len).then_some(0..len)
}
