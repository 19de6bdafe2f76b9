//! A cold block's bytes: segments of whole records, each [folded](super::fold) by itself, so that reading one trace
//! does not unfold the whole block.
//!
//! ```text
//! count: u8    for each segment, its end before folding: u32 and its end after: u32    the segments    shared bytes
//! ```
//!
//! A block that folding would not shorten has a count of zero, and then its records as they are.

use std::ops::Range;

use backtrail_model::version::Version;

use super::fold::{Folder, unfold};

/// A segment ends with the record that brings it to this length.
pub const SEGMENT_BYTES: usize = 4 << 10;
const MOST_SEGMENTS: usize = (64 << 10) / SEGMENT_BYTES;
const ENTRY_LEN: usize = 8;

/// The most that a block grows by.
pub const OVERHEAD: usize = 1;

/// Turns an entry's number into its stored form, and back. The stand-in for the next release inverts it, so that
/// `.ci/upgrade` meets blocks which the other build cannot read.
fn recode(end: u32) -> u32 {
    if cfg!(feature = "next-version") && Version::in_scope() == Version::NEWEST { !end } else { end }
}

/// `buffer` only lends its room.
pub fn pack<'a>(folder: &mut Folder, raw: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    // LZ4 wants room for its worst case.
    buffer.resize(buffer.len().max(raw.len() + raw.len() / 8 + 1024), 0);
    let len = fold_block(folder, raw, buffer).filter(|&len| len <= raw.len()).unwrap_or_else(|| {
        buffer[0] = 0;
        buffer[1..][..raw.len()].copy_from_slice(raw);
        1 + raw.len()
    });
    &buffer[..len]
}

fn fold_block(folder: &mut Folder, raw: &[u8], room: &mut [u8]) -> Option<usize> {
    super::warm(raw);
    let (mut ends, mut count, mut at) = ([raw.len(); MOST_SEGMENTS], 1, 0);
    let mut least_end = SEGMENT_BYTES;
    while let Some(&[a, b, c]) = raw.get(at..).and_then(<[u8]>::first_chunk) {
        at += (u32::from_le_bytes([a, b, c, 0]) as usize).max(1);
        if (least_end..raw.len()).contains(&at) && count < MOST_SEGMENTS {
            (ends[count - 1], least_end) = (at, at + SEGMENT_BYTES);
            count += 1;
        }
    }
    room[0] = count as u8;
    folder.begin_block();
    let (mut start, mut len) = (0, 1 + count * ENTRY_LEN);
    for (place, &end) in ends[..count].iter().enumerate() {
        len += folder.fold(&raw[std::mem::replace(&mut start, end)..end], &mut room[len..])?;
        let entry = [end, len].map(|end| recode(end as u32).to_le_bytes());
        room[1 + place * ENTRY_LEN..][..ENTRY_LEN].copy_from_slice(entry.as_flattened());
    }
    room.get_mut(len..len + folder.shared.len())?.copy_from_slice(&folder.shared);
    Some(len + folder.shared.len())
}

/// Appends the segments that `wanted` lies in, of a block of `len` bytes, and returns their range in it. `None` if
/// the block is corrupt.
pub fn unpack(packed: &[u8], len: usize, wanted: Range<usize>, raw: &mut Vec<u8>) -> Option<Range<usize>> {
    let (&count, rest) = packed.split_first()?;
    let entries = rest.as_chunks::<ENTRY_LEN>().0.get(..count.into())?;
    let ends = |&[a, b, c, d, e, f, g, h]: &[u8; ENTRY_LEN]| {
        [[a, b, c, d], [e, f, g, h]].map(|end| recode(u32::from_le_bytes(end)) as usize)
    };
    let Some([_, shared_start]) = entries.last().map(ends) else {
        raw.extend_from_slice(rest.get(wanted.clone())?);
        return Some(wanted);
    };
    let (mut first, mut start, mut packed_start) = (0, 0, 1 + entries.len() * ENTRY_LEN);
    for [end, packed_end] in entries.iter().map(ends) {
        let segment_len = end.checked_sub(start).filter(|_| end <= len)?;
        if end > wanted.start {
            unfold(packed.get(packed_start..packed_end)?, packed.get(shared_start..)?, segment_len, raw)?;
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
    use backtrail_model::record::{Body, Header, Record, SPAN_ID_STEP};
    use rand::prelude::*;

    use super::*;

    /// Records of every kind, whose fields are often, but not always, what folding expects.
    fn block(random: &mut SmallRng) -> Vec<u8> {
        let (mut raw, letters) = (Vec::new(), random.random_range(1..=255));
        for _ in 0..random.random_range(1..120) {
            let (trace, visit) = (random.random_range(1..4).into(), random.random_range(1..4));
            let header =
                Header { trace, visit, source: random.random_range(0..2) << 16, flags: random.random_range(0..3) };
            let [id, parent] = [(); 2].map(|()| random.random_range(0..4_u64));
            let (start, number) =
                (random.random::<u64>() >> random.random_range(0..64), random.random::<u32>() >> (id * 9));
            let len = if random.random_bool(0.2) { random.random_range(0..700) } else { random.random_range(0..3) };
            let text: Vec<u8> = (0..len).map(|_| random.random_range(0..=letters)).collect();
            let id = id.wrapping_add(SPAN_ID_STEP.wrapping_mul(*[0, 0, 1, 255, 256].choose(random).unwrap()));
            let trail = format!("1{id:016x}1.crumbs");
            let trail = &trail.as_bytes()[..random.random_range(15..=trail.len())];
            let values = [&id.to_be_bytes(), &parent.to_be_bytes(), &start.to_le_bytes(), &text[..]].concat();
            let body = match random.random_range(0..7) {
                0 => Body::Begin {
                    start_unix_ns: start,
                    parent_span: parent,
                    start_boot_ms: number,
                    trail,
                    operation: &text,
                },
                1 => Body::Call { span: id, number, dialled: trail, service: &text },
                2 => Body::Reply { number, trail: &text },
                3 => Body::End { records: number },
                4 => Body::Span(&text),
                5 => Body::Templated { template: number as u16, values: &text },
                _ => Body::Templated { template: number as u16, values: &values },
            };
            Record { header, body }.append_to(&mut raw);
        }
        raw
    }

    #[test]
    fn any_range_comes_back_for_the_cost_of_its_own_segments() {
        let (mut folder, random, mut buffer) = (Folder::default(), &mut SmallRng::seed_from_u64(1), Vec::new());
        for _ in 0..1_000 {
            let raw = block(random);
            let packed = pack(&mut folder, &raw, &mut buffer).to_vec();
            assert!(packed.len() <= raw.len() + OVERHEAD && (packed[0] > 0 || raw.len() < 4_000));
            let start = random.random_range(0..raw.len());
            let (wanted, mut out) = (start..random.random_range(start..raw.len()) + 1, vec![7]);
            let got = unpack(&packed, raw.len(), wanted.clone(), &mut out).unwrap();
            assert!(got.start <= wanted.start && wanted.end <= got.end && out[1..] == raw[got.clone()]);
            assert!(got.len() < wanted.len() + 2 * (SEGMENT_BYTES + 800));
        }
    }

    #[test]
    fn a_damaged_block_is_refused_or_has_its_length() {
        let (mut folder, random, mut buffer) = (Folder::default(), &mut SmallRng::seed_from_u64(2), Vec::new());
        for _ in 0..2_000 {
            let (raw, mut out) = (block(random), Vec::new());
            let mut packed = pack(&mut folder, &raw, &mut buffer).to_vec();
            *packed.choose_mut(random).unwrap() = random.random();
            assert!(unpack(&packed, raw.len(), 0..raw.len(), &mut out).is_none() || out.len() == raw.len());
        }
    }
}
