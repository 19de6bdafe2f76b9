//! An OTLP `Span` as a flat list of fields.

use std::hash::{BuildHasher, Hasher};

use arrayvec::ArrayVec;
use backtrail_model::proto::read_varint;
use foldhash::fast::FixedState;

/// A span with more fields than this has no template.
pub const MOST_FIELDS: usize = 192;

/// Protobuf tags: a field's number and its wire type.
pub mod tag {
    pub const SPAN_ID: u8 = 2 << 3 | 2;
    pub const TRACE_STATE: u8 = 3 << 3 | 2;
    pub const PARENT: u8 = 4 << 3 | 2;
    pub const NAME: u8 = 5 << 3 | 2;
    pub const KIND: u8 = 6 << 3;
    pub const START: u8 = 7 << 3 | 1;
    pub const END: u8 = 8 << 3 | 1;
    pub const ATTRIBUTE: u8 = 9 << 3 | 2;
    pub const EVENT: u8 = 11 << 3 | 2;
    pub const LINK: u8 = 13 << 3 | 2;
    pub const STATUS: u8 = 15 << 3 | 2;
    pub const FLAGS: u8 = 16 << 3 | 5;
    pub const EVENT_TIME: u8 = 1 << 3 | 1;
    pub const EVENT_NAME: u8 = 2 << 3 | 2;
    pub const EVENT_ATTRIBUTE: u8 = 3 << 3 | 2;
    pub const KEY: u8 = 1 << 3 | 2;
    pub const VALUE: u8 = 2 << 3 | 2;
    /// Stands for the tag of an inline attribute whose `AnyValue` is empty.
    pub const NO_VALUE: u8 = 0;

    pub const fn has_length(tag: u8) -> bool {
        tag & 7 == 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Role {
    /// Any field of the span or of an event that has no role below. Its content is never packed.
    Plain,
    /// An attribute with a key and one value. The tag is that of the value within its `AnyValue`.
    Attribute,
    /// One of the two IDs or times with which the values begin.
    Head,
    EventStart,
    EventTime,
    EventEnd,
}

impl Role {
    pub const ALL: [Self; 6] =
        [Self::Plain, Self::Attribute, Self::Head, Self::EventStart, Self::EventTime, Self::EventEnd];

    /// Whether a slot with this role has a constant, a rest or both.
    #[inline(always)]
    pub fn has_content(self) -> bool {
        matches!(self, Self::Plain | Self::Attribute | Self::EventTime)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Field<'a> {
    pub role: Role,
    pub tag: u8,
    pub key: &'a [u8],
    /// Without a tag or length. It is empty for a [`Role::Head`], whose content is in [`Scanned::head`].
    pub content: &'a [u8],
}

#[derive(Default)]
pub struct Scanned<'a> {
    pub fields: ArrayVec<Field<'a>, MOST_FIELDS>,
    /// The span's ID, parent, start and end, each read as a little-endian number.
    pub head: [u64; 4],
    pub name: &'a [u8],
    /// A hash of the roles, tags and keys.
    pub layout: u64,
}

/// The place in [`Scanned::head`] of the field with this tag.
#[inline(always)]
pub fn head_place(tag: u8) -> Option<usize> {
    match tag {
        tag::SPAN_ID => Some(0),
        tag::PARENT => Some(1),
        tag::START => Some(2),
        tag::END => Some(3),
        _ => None,
    }
}

/// Hashes only choose what to compare, so a collision costs bytes and never changes a span.
#[inline(always)]
pub fn hash(seed: u64, bytes: &[u8]) -> u64 {
    let mut hasher = FixedState::with_seed(seed).build_hasher();
    hasher.write(bytes);
    hasher.finish()
}

impl<'a> Scanned<'a> {
    /// `None` if the span is malformed, has too many fields, or has an ID or time twice.
    #[inline]
    pub fn scan(&mut self, mut span: &'a [u8]) -> Option<()> {
        let mut heads_seen = 0;
        while !span.is_empty() {
            let (tag, content) = take_field(&mut span)?;
            if tag == tag::ATTRIBUTE {
                self.push_attribute(tag, content)?;
            } else if let Some(place) = head_place(tag) {
                self.head[place] =
                    u64::from_le_bytes(content.try_into().ok().filter(|_| heads_seen & 1 << place == 0)?);
                heads_seen |= 1 << place;
                self.push(Role::Head, tag, &[])?;
            } else if tag == tag::EVENT {
                self.scan_event(content)?;
            } else {
                self.name = if tag == tag::NAME { content } else { self.name };
                self.push(Role::Plain, tag, content)?;
            }
        }
        Some(())
    }

    #[inline(never)]
    fn scan_event(&mut self, mut event: &'a [u8]) -> Option<()> {
        self.push(Role::EventStart, tag::EVENT, &[])?;
        while !event.is_empty() {
            match take_field(&mut event)? {
                (tag @ tag::EVENT_ATTRIBUTE, content) => self.push_attribute(tag, content),
                (tag @ tag::EVENT_TIME, content) => self.push(Role::EventTime, tag, content),
                (tag, content) => self.push(Role::Plain, tag, content),
            }?;
        }
        self.push(Role::EventEnd, tag::EVENT, &[])
    }

    #[inline(always)]
    fn push(&mut self, role: Role, tag: u8, content: &'a [u8]) -> Option<()> {
        self.layout = self.layout.rotate_left(13).wrapping_add(u64::from(tag) << 3 | role as u64);
        self.fields.try_push(Field { role, tag, key: &[], content }).ok()
    }

    #[inline(always)]
    fn push_attribute(&mut self, outer_tag: u8, pair: &'a [u8]) -> Option<()> {
        let Some((key, tag, content)) = split_attribute(pair) else { return self.push(Role::Plain, outer_tag, pair) };
        self.layout = self.layout.rotate_left(13).wrapping_add(hash(tag.into(), key));
        self.fields.try_push(Field { role: Role::Attribute, tag, key, content }).ok()
    }
}

/// The key, the value's tag and its content, for a `KeyValue` that has nothing else.
#[inline(always)]
fn split_attribute(mut pair: &[u8]) -> Option<(&[u8], u8, &[u8])> {
    let key = take_tagged(tag::KEY, &mut pair)?;
    let mut value = take_tagged(tag::VALUE, &mut pair)?;
    let (tag, content) = take_field(&mut value)?;
    (pair.is_empty() && value.is_empty()).then_some((key, tag, content))
}

#[inline(always)]
fn take_tagged<'a>(tag: u8, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    (*bytes.split_off_first()? == tag).then(|| take_sized(bytes))?
}

/// Takes a varint length and that many bytes.
#[inline(always)]
pub fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = match **bytes {
        [len @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            len.into()
        }
        _ => usize::try_from(read_varint(bytes)?).ok()?,
    };
    bytes.split_off(..len)
}

/// Takes a field whose number is below 32, as all of OTLP's are.
#[inline(always)]
fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (tag, rest) = match **bytes {
        [tag @ 8..0x80, ref rest @ ..] | [tag @ 0x80..=0xff, 1, ref rest @ ..] => (tag, rest),
        _ => return None,
    };
    *bytes = rest;
    Some((tag, take_content(tag, bytes)?))
}

/// The content of a span's first name field.
#[inline(always)]
pub fn find_name(mut span: &[u8]) -> Option<&[u8]> {
    std::iter::from_fn(|| take_field(&mut span)).find_map(|(tag, content)| (tag == tag::NAME).then_some(content))
}

/// Takes what follows a field's tag, and returns it without any length.
#[inline(always)]
fn take_content<'a>(tag: u8, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    if tag::has_length(tag) { take_sized(bytes) } else { take_number(tag, bytes) }
}

/// Takes the content of a field that has no length.
#[inline(always)]
pub fn take_number<'a>(tag: u8, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = if tag & 7 == 0 {
        1 + bytes.iter().take(10).position(|&byte| byte < 0x80)?
    } else if tag & 3 == 1 {
        8 - usize::from(tag & 4)
    } else {
        return None;
    };
    bytes.split_off(..len)
}

/// Compares text as short as keys are by its two ends, which is quicker than calling `memcmp`.
#[inline(always)]
pub fn same(one: &[u8], other: &[u8]) -> bool {
    #[inline(always)]
    fn ends<const N: usize>(one: &[u8], other: &[u8]) -> bool {
        (one.first_chunk::<N>() == other.first_chunk()) & (one.last_chunk::<N>() == other.last_chunk())
    }
    one.len() == other.len()
        && match one.len() {
            0 => true,
            1 => one[0] == other[0],
            len @ 2..4 => (one[0] == other[0]) & (one[len / 2] == other[len / 2]) & (one[len - 1] == other[len - 1]),
            4..8 => ends::<4>(one, other),
            8..=16 => ends::<8>(one, other),
            17..=32 => ends::<16>(one, other),
            _ => one == other,
        }
}
