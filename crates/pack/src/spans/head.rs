//! The start of a span's field, up to its value.

use std::ops::Range;

use crate::term::short_bytes;

const SPAN_ID_TAG: u8 = 0x12;
const PARENT_TAG: u8 = 0x22;
const NAME_TAG: u8 = 0x2a;
const START_TAG: u8 = 0x39;
const END_TAG: u8 = 0x41;
const ATTRIBUTE_TAG: u8 = 0x4a;
const FLAGS_TAG: [u8; 2] = [0x85, 0x01];
const KEY_TAG: u8 = 0x0a;
const VALUE_TAG: u8 = 0x12;
const STRING_TAG: u8 = 0x0a;
const BOOLEAN_TAG: u8 = 0x10;
const INTEGER_TAG: u8 = 0x18;
const DOUBLE_TAG: u8 = 0x21;

/// What a head says of its value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Id,
    Start,
    End,
    Flags,
    /// A varint that took one byte when the head was read. The head cannot say that the next will.
    Byte,
    Name,
    /// An attribute's string.
    Text,
    /// An attribute's integer.
    Integer,
    /// An attribute's boolean or double.
    Scalar,
    Other,
}

pub struct Head {
    pub kind: Kind,
    pub len: usize,
    pub field_len: usize,
    /// Where an attribute's key is.
    pub key: Range<usize>,
    /// With the key, all of the head but the values of its lengths.
    pub form: u32,
}

impl Head {
    /// The head of the whole field that `bytes` begin with, unless it is of a rare form or 16 KiB long.
    #[inline(always)]
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (kind, len, value_len) = match *bytes {
            [START_TAG, ..] => (Kind::Start, 1, 8),
            [END_TAG, ..] => (Kind::End, 1, 8),
            [first, second, ..] if [first, second] == FLAGS_TAG => (Kind::Flags, 2, 4),
            [tag @ 8..0x80, ..0x80, ..] if tag & 7 == 0 => (Kind::Byte, 1, 1),
            [tag @ 8..0x80, ref after @ ..] if tag & 7 == 2 => {
                let (value, rest) = short_bytes(after)?;
                let len = bytes.len() - rest.len() - value.len();
                let kind = match tag {
                    ATTRIBUTE_TAG if let Some(head) = Self::of_attribute(len, value) => return Some(head),
                    SPAN_ID_TAG | PARENT_TAG if value.len() == 8 => Kind::Id,
                    NAME_TAG => Kind::Name,
                    _ => Kind::Other,
                };
                (kind, len, value.len())
            }
            _ => return None,
        };
        let form = u32::from_le_bytes([bytes[0], kind as u8, len as u8, 0]);
        (len + value_len <= bytes.len()).then_some(Self { kind, len, field_len: len + value_len, key: 0..0, form })
    }

    /// `pair` begins `start` bytes into its field.
    #[inline(always)]
    fn of_attribute(start: usize, pair: &[u8]) -> Option<Self> {
        let [KEY_TAG, key_len @ ..0x80, rest @ ..] = pair else { return None };
        let key = start + 2..start + 2 + usize::from(*key_len);
        let [VALUE_TAG, rest @ ..] = rest.get(key.len()..)? else { return None };
        let (any @ [tag, after @ ..], []) = short_bytes(rest)? else { return None };
        let (kind, value) = match *tag {
            STRING_TAG if let Some((text, [])) = short_bytes(after) => (Kind::Text, text),
            INTEGER_TAG => (Kind::Integer, after),
            BOOLEAN_TAG | DOUBLE_TAG => (Kind::Scalar, after),
            _ => return None,
        };
        let widths = start << 4 | (rest.len() - any.len()) << 2 | (after.len() - value.len());
        let (len, field_len) = (start + pair.len() - value.len(), start + pair.len());
        Some(Self { kind, len, field_len, key, form: u32::from_le_bytes([0, *tag, *key_len, widths as u8]) })
    }
}

/// Rewrites a head's lengths, each in as many bytes as it has now, for a field of another length.
#[inline]
pub fn set_lengths(head: &mut [u8], field_len: usize) -> Option<()> {
    let mut at = set_length(head, 1, field_len)?;
    if let Some(&key_len) = head.get(at + 1) {
        at = set_length(head, at + 3 + usize::from(key_len), field_len)?;
        if at + 1 < head.len() {
            set_length(head, at + 1, field_len)?;
        }
    }
    Some(())
}

/// Makes the length at `at` reach to the end of the field, and returns its own end.
#[inline(always)]
fn set_length(head: &mut [u8], at: usize, field_len: usize) -> Option<usize> {
    let end = at + 1 + usize::from(head.get(at)? >> 7);
    write_length(head.get_mut(at..end)?, field_len - end);
    Some(end)
}

/// Fills `room` with a varint, which an SDK may have padded.
#[inline(always)]
pub fn write_length(room: &mut [u8], mut len: usize) {
    let last = room.len() - 1;
    for (place, byte) in room.iter_mut().enumerate() {
        (*byte, len) = (len as u8 & 0x7f | u8::from(place < last) << 7, len >> 7);
    }
}
