//! A cold block's bytes: segments of whole records, each squeezed by itself, so that reading one trace does not
//! decompress the whole block.
//!
//! ```text
//! count: u8    for each segment, its end before squeezing: u32 and its end after: u32    the segments
//! ```

use std::ops::Range;

use backtrail_wire::squeeze::{self, Encoder};

/// A segment ends with the record that brings it to this length.
const SEGMENT_BYTES: usize = 4 << 10;
const MOST_SEGMENTS: usize = (64 << 10) / SEGMENT_BYTES;
const ENTRY_LEN: usize = 8;

/// The most that a block grows by.
pub const OVERHEAD: usize = 1 + MOST_SEGMENTS * (ENTRY_LEN + squeeze::OVERHEAD);

/// Replaces `packed`.
pub fn pack(encoder: &mut Encoder, raw: &[u8], packed: &mut Vec<u8>) {
    squeeze::warm(raw);
    let (mut ends, mut count, mut at) = ([raw.len(); MOST_SEGMENTS], 1, 0);
    let mut least_end = SEGMENT_BYTES;
    while let Some(&[a, b, c]) = raw.get(at..).and_then(<[u8]>::first_chunk) {
        at += (u32::from_le_bytes([a, b, c, 0]) as usize).max(1);
        if (least_end..raw.len()).contains(&at) && count < MOST_SEGMENTS {
            (ends[count - 1], least_end) = (at, at + SEGMENT_BYTES);
            count += 1;
        }
    }
    packed.clear();
    packed.push(count as u8);
    packed.resize(1 + count * ENTRY_LEN, 0);
    encoder.begin_group();
    let mut start = 0;
    for (place, &end) in ends[..count].iter().enumerate() {
        encoder.append(&raw[std::mem::replace(&mut start, end)..end], packed);
        let entry = [end, packed.len()].map(|end| (end as u32).to_le_bytes());
        packed[1 + place * ENTRY_LEN..][..ENTRY_LEN].copy_from_slice(entry.as_flattened());
    }
}

/// Appends the segments that `wanted` lies in, of a block of `len` bytes, and returns their range in it. `None` if
/// the block is corrupt.
pub fn unpack(
    packed: &[u8],
    dictionary: &[u8],
    len: usize,
    wanted: Range<usize>,
    raw: &mut Vec<u8>,
) -> Option<Range<usize>> {
    let (&count, rest) = packed.split_first()?;
    let entries = rest.as_chunks::<ENTRY_LEN>().0.get(..count.into())?;
    let (mut first, mut start, mut packed_start) = (0, 0, 1 + entries.len() * ENTRY_LEN);
    for &[a, b, c, d, e, f, g, h] in entries {
        let [end, packed_end] = [[a, b, c, d], [e, f, g, h]].map(|end| u32::from_le_bytes(end) as usize);
        let segment_len = end.checked_sub(start).filter(|_| end <= len)?;
        if end > wanted.start {
            squeeze::decode(packed.get(packed_start..packed_end)?, dictionary, segment_len, raw)?;
        } else {
            first = end;
        }
        if end >= wanted.end {
            return Some(first..end);
        }
        (start, packed_start) = (end, packed_end);
    }
    None
}

#[cfg(test)]
mod tests {
    use backtrail_model::record::{Body, Header, Record};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_range_comes_back_for_the_cost_of_its_own_segments() {
        let (mut encoder, mut random) = (Encoder::new(4_096), SmallRng::seed_from_u64(1));
        for _ in 0..200 {
            let (mut raw, mut packed) = (Vec::new(), Vec::new());
            for _ in 0..random.random_range(1..60) {
                let header = Header { trace: random.random_range(0..4).into(), visit: 1, source: 0, flags: 0 };
                let span: Vec<u8> = (0..random.random_range(0..1_000)).map(|_| random.random()).collect();
                Record { header, body: Body::Span(&span) }.append_to(&mut raw);
            }
            pack(&mut encoder, &raw, &mut packed);
            assert!(packed.len() <= raw.len() + OVERHEAD);
            let start = random.random_range(0..raw.len());
            let (wanted, mut out) = (start..random.random_range(start..raw.len()) + 1, vec![7]);
            let got = unpack(&packed, encoder.dictionary(), raw.len(), wanted.clone(), &mut out).unwrap();
            assert!(got.start <= wanted.start && wanted.end <= got.end && out[1..] == raw[got.clone()]);
            assert!(got.len() < wanted.len() + 2 * (SEGMENT_BYTES + 1_100));
        }
    }
}
