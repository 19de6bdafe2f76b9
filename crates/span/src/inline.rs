//! A span that carries its own keys. The Rust SDK drafts every span in this form, and sends it so until
//! [`crate::Plans`] has a template for it.
//!
//! ```text
//! span    span ID: 8 bytes    parent: 8 bytes    start: u64    end: u64    length of the layout: u32    layout    values
//! layout  for each field:  role: u8    protobuf tag: u8    the key after its varint length
//! values  for each field:  a number as protobuf writes it  |  varint 2 n, and n bytes  |  nothing, for an event's edge
//! ```
//!
//! The values are those of a template that has no constants, so a plan copies most of them as they are. The first
//! fields are always those of [`FIRST_FIELDS`]. An event's time is a plain field.

use backtrail_model::proto::{self, read_varint};
use backtrail_model::record::{Malformed, take};

pub use crate::field::{Field, Role, tag};
use crate::field::{head_place, take_number, take_sized};
use crate::template::{Filled, Template};

/// The template number of an inline span.
pub const TEMPLATE: u16 = 0;
/// The bytes before the layout.
pub const HEAD_LEN: usize = 36;
/// The layout of a span's kind, flags and name.
pub const FIRST_FIELDS: [[u8; 3]; 3] =
    [[Role::Plain as u8, tag::KIND, 0], [Role::Plain as u8, tag::FLAGS, 0], [Role::Plain as u8, tag::NAME, 0]];
/// The place of the name in the values.
pub const NAME_AT: usize = 5;

/// Appends as OTLP the span of a ring's record, given the ring's templates. After an error `out` is as it was.
pub fn decode(templates: &[Template], number: u16, values: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
    match number {
        TEMPLATE => Inline::parse(values).ok_or(Malformed)?.decode(out),
        _ => templates.get(usize::from(number - 1)).ok_or(Malformed)?.decode(values, out),
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Inline<'a> {
    /// The span's ID, parent, start and end, each as OTLP's bytes read little-endian. A root's parent is zero.
    pub head: [u64; 4],
    pub fields: Fields<'a>,
}

/// Fields in order. Iteration stops at a malformed one, which stays in the layout.
#[derive(Clone, Copy, Debug)]
pub struct Fields<'a> {
    pub layout: &'a [u8],
    pub values: &'a [u8],
}

impl<'a> Iterator for Fields<'a> {
    type Item = Field<'a>;

    #[inline]
    fn next(&mut self) -> Option<Field<'a>> {
        let Self { mut layout, mut values } = *self;
        let [role, tag] = take(&mut layout)?;
        let (role, key) = (*Role::ALL.get(usize::from(role))?, take_sized(&mut layout)?);
        let content = match role {
            Role::Head | Role::EventTime => return None,
            Role::EventStart | Role::EventEnd => &[],
            Role::Attribute if tag == tag::NO_VALUE => &[],
            Role::Plain | Role::Attribute => take_content(tag, &mut values)?,
        };
        *self = Self { layout, values };
        Some(Field { role, tag, key, content })
    }
}

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn name(self) -> &'a [u8] {
        self.values.get(NAME_AT..).and_then(|mut name| take_text(&mut name)).unwrap_or_default()
    }
}

/// The key of each field in a layout, which is empty for all but attributes.
#[inline]
pub fn keys(mut layout: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take::<2>(&mut layout).and_then(|_| take_sized(&mut layout)))
}

#[inline(always)]
pub(crate) fn take_content<'a>(tag: u8, values: &mut &'a [u8]) -> Option<&'a [u8]> {
    if tag::has_length(tag) { take_text(values) } else { take_number(tag, values) }
}

#[inline(always)]
pub(crate) fn take_text<'a>(values: &mut &'a [u8]) -> Option<&'a [u8]> {
    let header = match **values {
        [header @ ..0x80, ref rest @ ..] => {
            *values = rest;
            header.into()
        }
        _ => usize::try_from(read_varint(values)?).ok()?,
    };
    values.split_off(..header / 2)
}

impl<'a> Inline<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        let words: &[[u8; 8]; 4] = bytes.split_off(..32)?.as_chunks().0.first_chunk()?;
        let layout_len = u32::from_le_bytes(take(&mut bytes)?);
        let (layout, values) = bytes.split_at_checked(layout_len as usize)?;
        Some(Self { head: words.map(u64::from_le_bytes), fields: Fields { layout, values } })
    }

    /// What comes before the layout.
    #[inline(always)]
    pub fn head_bytes(&self) -> [u8; HEAD_LEN] {
        let mut bytes = [0; HEAD_LEN];
        bytes[..32].copy_from_slice(self.head.map(u64::to_le_bytes).as_flattened());
        bytes[32..].copy_from_slice(&(self.fields.layout.len() as u32).to_le_bytes());
        bytes
    }

    #[inline(always)]
    pub(crate) fn has_parent(&self) -> bool {
        self.head[1] != 0
    }

    /// Appends the span as OTLP. After an error `out` is as it was.
    pub fn decode(&self, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let (before, mut fields, mut event_start) = (out.len(), self.fields, None);
        out.reserve(2 * self.fields.layout.len() + self.fields.values.len() + 64);
        for tag in [tag::START, tag::END, tag::SPAN_ID].into_iter().chain(self.has_parent().then_some(tag::PARENT)) {
            Filled::write_word(tag, head_place(tag).map_or(0, |place| self.head[place]), out);
        }
        let is_sound = fields.all(|field| {
            match (field.role, event_start) {
                (Role::EventStart, None) => {
                    out.extend_from_slice(&[tag::EVENT, 0]);
                    event_start = Some(out.len());
                }
                (Role::EventEnd, Some(start)) => {
                    proto::finish_length(out, start);
                    event_start = None;
                }
                (Role::Plain | Role::Attribute, _) => Filled::whole(&field, event_start.is_some()).write(out),
                _ => return false,
            }
            true
        });
        if !is_sound || event_start.is_some() || !fields.layout.is_empty() || !fields.values.is_empty() {
            out.truncate(before);
            return Err(Malformed);
        }
        Ok(())
    }
}
