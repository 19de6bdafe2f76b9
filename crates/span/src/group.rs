//! Spans in a row, as they cross a link and wait on a coordinator. Each group decodes alone, given its templates.
//!
//! ```text
//! span  0, length, OTLP
//!       16 (1 + template's number) + links, length, ID, parent, start - the last start, the rest of its values
//! ```
//!
//! Numbers are varints. A visit's spans are mostly siblings that end before their parent, and the Rust SDK gives them
//! IDs that are near each other. So each of the two IDs has a *link* of two bits, which says how it is written.

use std::ops::Deref;

use backtrail_model::proto::{self, read_varint, varint_len, write_varint};
use backtrail_model::record::{Malformed, after_steps, steps_between, take};

use crate::field::take_sized;
use crate::template::{unzigzag, zigzag};
use crate::{FIXED_LEN, Template};

mod link {
    /// In eight bytes.
    pub const NONE: u64 = 0;
    pub const LAST_ID: u64 = 1;
    pub const LAST_PARENT: u64 = 2;
    /// In a byte of [steps](backtrail_model::record::steps_between): an ID's from the last ID, and a parent's from its child's.
    pub const NEAR: u64 = 3;
}

/// A span's ID, parent and start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fixed {
    pub id: u64,
    pub parent: u64,
    pub start: u64,
}

impl Fixed {
    /// Appends the span as OTLP, given the rest of its values. After an error `out` is as it was.
    pub fn decode(self, template: &Template, rests: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        template.decode_rests([self.id.swap_bytes(), self.parent.swap_bytes(), self.start], rests, out)
    }

    /// The link of an ID of the next span, and the ID as it is written: so many of these bytes.
    #[inline(always)]
    fn link_id(self, id: u64, near: u64) -> (u64, [u8; 8], usize) {
        match steps_between(near, id) {
            _ if id == self.id => (link::LAST_ID, [0; 8], 0),
            _ if id == self.parent => (link::LAST_PARENT, [0; 8], 0),
            Some(steps) => (link::NEAR, [steps as u8; 8], 1),
            None => (link::NONE, id.to_be_bytes(), 8),
        }
    }

    #[inline(always)]
    fn read_id(self, link: u64, near: u64, bytes: &mut &[u8]) -> Option<u64> {
        match link {
            link::LAST_ID => Some(self.id),
            link::LAST_PARENT => Some(self.parent),
            link::NEAR => take(bytes).map(|steps| after_steps(near, i8::from_le_bytes(steps))),
            _ => take(bytes).map(u64::from_be_bytes),
        }
    }
}

/// Writes one group.
#[derive(Debug, Default)]
pub struct Writer {
    last: Fixed,
}

impl Writer {
    pub fn plain(&mut self, span: &[u8], out: &mut Vec<u8>) {
        write_varint(out, 0);
        write_varint(out, span.len() as u64);
        out.extend_from_slice(span);
    }

    /// The values must be some template's, and so have their fixed part.
    #[inline]
    pub fn values(&mut self, template: u32, values: &[u8], out: &mut Vec<u8>) {
        let (fixed, rest) = values.split_at(FIXED_LEN);
        let word = |place: usize| fixed.as_chunks().0[place];
        let (id, parent, start) =
            (u64::from_be_bytes(word(0)), u64::from_be_bytes(word(1)), u64::from_le_bytes(word(2)));
        let last = std::mem::replace(&mut self.last, Fixed { id, parent, start });
        let ids = [last.link_id(id, last.id), last.link_id(parent, id)];
        let step = zigzag(start.wrapping_sub(last.start));
        write_varint(out, 16 * (1 + u64::from(template)) + ids[0].0 + 4 * ids[1].0);
        write_varint(out, (ids[0].2 + ids[1].2 + varint_len(step) + rest.len()) as u64);
        for (_, bytes, len) in ids {
            out.extend_from_slice(&bytes);
            out.truncate(out.len() - bytes.len() + len);
        }
        write_varint(out, step);
        out.extend_from_slice(rest);
    }
}

/// One span of a group.
#[derive(Clone, Copy, Debug)]
pub struct Span<'a> {
    /// `None` if the body is OTLP.
    pub template: Option<u32>,
    link: u64,
    pub body: &'a [u8],
}

impl<'a> Span<'a> {
    /// The fixed part of its values and the rest of them, given the fixed part of the group's last span with a template.
    #[inline(always)]
    pub fn unfold(self, last: Fixed) -> Option<(Fixed, &'a [u8])> {
        let mut rest = self.body;
        let id = last.read_id(self.link % 4, last.id, &mut rest)?;
        let parent = last.read_id(self.link / 4, id, &mut rest)?;
        Some((Fixed { id, parent, start: last.start.wrapping_add(unzigzag(read_varint(&mut rest)?)) }, rest))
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
        Some(Span { template: (code / 16).checked_sub(1), link: (code % 16).into(), body })
    })
}

/// Appends a group as repeats of protobuf field 2. A span that cannot be decoded is passed on
/// as it is, and readers report it as malformed.
pub fn decode<T: Deref<Target = Template>>(
    group: &[u8],
    mut template: impl FnMut(u32) -> Option<T>,
    out: &mut Vec<u8>,
) {
    let mut last = Fixed::default();
    for span in spans(group) {
        proto::write_long_field(out, 2, |out| {
            let mut decode = || {
                let (number, rest);
                (number, (last, rest)) = (span.template?, span.unfold(last)?);
                last.decode(&*template(number)?, rest, out).ok()
            };
            if decode().is_none() {
                out.extend_from_slice(span.body);
            }
        });
    }
}
