//! Spans in a row, as they cross a link and wait on a coordinator. Each group decodes alone, given its templates.
//!
//! ```text
//! span  0, length, OTLP
//!       4 (1 + template's number) + link, length, [ID] [parent], start - the last start, the rest of its values
//! ```
//!
//! Numbers are varints. A visit's spans are mostly siblings that end before their parent, so the *link* says which of
//! the two IDs the span before it has given already.

use std::ops::Deref;

use backtrail_model::proto::{self, read_varint, write_varint};

use crate::field::take_sized;
use crate::template::{unzigzag, zigzag};
use crate::{FIXED_LEN, Template};

/// Field 2 of `ScopeSpans`.
const SPAN_TAG: u8 = 2 << 3 | 2;

mod link {
    pub const NONE: u64 = 0;
    pub const SIBLING: u64 = 1;
    pub const PARENT: u64 = 2;
    pub const CHILD: u64 = 3;
}

/// A span's ID, parent and start.
type Fixed = [u64; 3];

/// Writes one group.
#[derive(Debug, Default)]
pub struct Writer {
    last: Fixed,
}

impl Writer {
    pub fn plain(&mut self, span: &[u8], out: &mut Vec<u8>) {
        Span { template: None, link: link::NONE, body: span }.append_to(out);
    }

    /// The values must be some template's, and so have their fixed part.
    pub fn values(&mut self, template: u32, values: &[u8], scratch: &mut Vec<u8>, out: &mut Vec<u8>) {
        let (fixed, rest) = values.split_at(FIXED_LEN);
        let [id, parent, start] = [0, 1, 2].map(|place| u64::from_le_bytes(fixed.as_chunks().0[place]));
        let [last_id, last_parent, last_start] = std::mem::replace(&mut self.last, [id, parent, start]);
        let (link, ids) = match () {
            () if parent == last_parent => (link::SIBLING, &fixed[..8]),
            () if id == last_parent => (link::PARENT, &fixed[8..16]),
            () if parent == last_id => (link::CHILD, &fixed[..8]),
            () => (link::NONE, &fixed[..16]),
        };
        scratch.clear();
        scratch.extend_from_slice(ids);
        write_varint(scratch, zigzag(start.wrapping_sub(last_start)));
        scratch.extend_from_slice(rest);
        Span { template: Some(template), link, body: scratch }.append_to(out);
    }
}

/// One span of a group.
#[derive(Clone, Copy, Debug)]
pub struct Span<'a> {
    /// `None` if the body is OTLP.
    pub template: Option<u32>,
    link: u64,
    body: &'a [u8],
}

impl<'a> Span<'a> {
    #[inline]
    fn append_to(self, out: &mut Vec<u8>) {
        write_varint(out, self.template.map_or(0, |number| 4 * (1 + u64::from(number)) + self.link));
        write_varint(out, self.body.len() as u64);
        out.extend_from_slice(self.body);
    }

    #[inline(always)]
    fn unfold(self, [last_id, last_parent, last_start]: Fixed) -> Option<(Fixed, &'a [u8])> {
        let mut rest = self.body;
        let mut take = || Some(u64::from_le_bytes(*rest.split_off(..8)?.first_chunk()?));
        let (id, parent) = match self.link {
            link::SIBLING => (take()?, last_parent),
            link::PARENT => (last_parent, take()?),
            link::CHILD => (take()?, last_id),
            _ => (take()?, take()?),
        };
        Some(([id, parent, last_start.wrapping_add(unzigzag(read_varint(&mut rest)?))], rest))
    }
}

/// A group's spans. Bytes that are not a span come out as one plain span, so that nothing is dropped unseen.
#[inline]
pub fn spans(mut group: &[u8]) -> impl Iterator<Item = Span<'_>> {
    std::iter::from_fn(move || {
        let all = Some(std::mem::take(&mut group)).filter(|all| !all.is_empty())?;
        let mut rest = all;
        let parsed = read_varint(&mut rest).and_then(|code| u32::try_from(code).ok()).zip(take_sized(&mut rest));
        let Some((code, body)) = parsed else { return Some(Span { template: None, link: link::NONE, body: all }) };
        group = rest;
        Some(Span { template: (code / 4).checked_sub(1), link: (code % 4).into(), body })
    })
}

/// Appends a group as repeats of protobuf field 2. A span that cannot be decoded is passed on
/// as it is, and readers report it as malformed.
pub fn decode<T: Deref<Target = Template>>(
    group: &[u8],
    mut template: impl FnMut(u32) -> Option<T>,
    out: &mut Vec<u8>,
) {
    let (mut last, mut values) = (Fixed::default(), Vec::with_capacity(256));
    for span in spans(group) {
        // Most spans take two bytes for their length.
        out.extend_from_slice(&[SPAN_TAG, 0, 0]);
        let start = out.len();
        let mut decode = || {
            let (number, rest);
            (number, (last, rest)) = (span.template?, span.unfold(last)?);
            values.clear();
            values.extend_from_slice(last.map(u64::to_le_bytes).as_flattened());
            values.extend_from_slice(rest);
            template(number)?.decode(&values, out).ok()
        };
        if decode().is_none() {
            out.extend_from_slice(span.body);
        }
        match out.len() - start {
            len @ 0x80..0x4000 => out[start - 2..start].copy_from_slice(&[len as u8 | 0x80, (len >> 7) as u8]),
            _ => {
                out.remove(start - 1);
                proto::finish_length(out, start - 1);
            }
        }
    }
}
