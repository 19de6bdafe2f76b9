//! W3C Trace Context: `traceparent`, and other vendors' part of `tracestate`.

use backtrail_model::TraceId;
use backtrail_model::trail::TRACESTATE_KEY;

use crate::text::{HEX, HeaderText, from_hex, number_to_hex, only, to_hex};

pub const TRACEPARENT_LEN: usize = 55;
pub const MAX_TRACESTATE_LEN: usize = 512;
pub const SAMPLED: u8 = 1;
const RANDOM: u8 = 2;
const MAX_MEMBERS: usize = 32;
/// Each costs a hash.
const MAX_PARENT_LINES: usize = 4;
/// Members longer than this are the first to go when a `tracestate` is too long.
const LONG_MEMBER: usize = 128;
/// Bounds the work that an outsider's header can cause. Members that end past it are dropped.
const MAX_INBOUND_LEN: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traceparent {
    pub trace: TraceId,
    pub span: u64,
    pub flags: u8,
}

impl Traceparent {
    #[inline(always)]
    pub fn parse(header: &[u8]) -> Option<Self> {
        let text = match <&[u8; TRACEPARENT_LEN]>::try_from(header) {
            Ok(text @ &[b'0', b'0', .., b'0', b'0'..=b'3']) => text,
            _ if header.is_empty() => return None,
            _ => known_fields(header)?,
        };
        if text[2] != b'-' || text[35] != b'-' || text[52] != b'-' {
            return None;
        }
        let blocks = [text[3..].first_chunk()?, text[19..].first_chunk()?, text[36..].first_chunk()?];
        let [high, low, span] = from_hex(blocks)?;
        let (trace, span) = (TraceId(bytemuck::cast([high, low])), u64::from_be_bytes(span));
        let flags = ((text[54] & 15) + 9 * (text[54] >> 6)) & (SAMPLED | RANDOM);
        (!trace.is_zero() && span != 0).then_some(Self { trace, span, flags })
    }

    #[inline]
    pub fn to_text(self) -> HeaderText<TRACEPARENT_LEN> {
        let mut text = HeaderText::default();
        text.push(b"00-");
        let [high, low] = to_hex(self.trace.0);
        text.push(&high);
        text.push(&low);
        text.push(b"-");
        text.push(&number_to_hex(self.span));
        text.push(&[b'-', b'0', b'0' + (self.flags & (SAMPLED | RANDOM))]);
        text
    }
}

/// The valid ones among the first lines of a `traceparent` that has several, joined by commas.
pub fn listed_parents(header: &[u8]) -> impl Iterator<Item = Traceparent> {
    header.split(|&byte| byte == b',').take(MAX_PARENT_LINES).filter_map(Traceparent::parse)
}

/// The part of a `traceparent` that this version knows, if its version and flags are well formed.
#[cold]
#[inline(never)]
fn known_fields(header: &[u8]) -> Option<&[u8; TRACEPARENT_LEN]> {
    let (text, rest) = header.trim_ascii().split_first_chunk::<TRACEPARENT_LEN>()?;
    let &[major, minor, .., high, low] = text;
    // A later version may add fields.
    let ends_well = rest.is_empty() || ([major, minor] != *b"00" && rest[0] == b'-');
    (ends_well && [major, minor] != *b"ff" && only(&[major, minor, high, low], HEX)).then_some(text)
}

/// The value of `member` if its key is ours.
#[inline]
pub fn own_value(member: &[u8]) -> Option<&[u8]> {
    member.strip_prefix(TRACESTATE_KEY.as_bytes())?.strip_prefix(b"=")
}

/// Returns the value of our first member, and appends the other vendors' to `others`, each after a comma.
/// Malformed members, repeated keys and members past the 32nd are dropped.
pub fn split_tracestate<'a>(header: &'a [u8], others: &mut Vec<u8>) -> Option<&'a [u8]> {
    let header = match header.get(..=MAX_INBOUND_LEN) {
        Some(start) => &start[..start.iter().rposition(|&byte| byte == b',').unwrap_or(0)],
        None => header,
    };
    let (mut own, mut kept) = (None, 0);
    for member in header.split(|&byte| byte == b',').map(<[u8]>::trim_ascii) {
        if let Some(value) = own_value(member) {
            own = own.or(Some(value));
        } else if let Some(key) = valid_key(member)
            && kept < MAX_MEMBERS - 1
            && !members(others).any(|earlier| earlier.starts_with(key) && earlier.get(key.len()) == Some(&b'='))
        {
            others.push(b',');
            others.extend_from_slice(member);
            kept += 1;
        }
    }
    own
}

/// The key of a well-formed member.
fn valid_key(member: &[u8]) -> Option<&[u8]> {
    let equals = member.iter().position(|&byte| byte == b'=')?;
    let (key, value) = (&member[..equals], &member[equals + 1..]);
    let key_characters = [(b'a', b'z'), (b'/', b'9'), (b'_', b'_'), (b'-', b'-'), (b'*', b'*'), (b'@', b'@')];
    let key_is_valid = key.len() <= 256 && key.first()?.is_ascii_alphanumeric() && only(key, key_characters);
    let value_is_valid = (1..=256).contains(&value.len()) && only(value, [(b' ', b'<'), (b'>', b'~')]);
    (key_is_valid && value_is_valid).then_some(key)
}

fn members(others: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    others.split(|&byte| byte == b',').filter(|member| !member.is_empty())
}

/// Appends `others`, as [`split_tracestate`] left them, after our own member.
pub fn append_others(header: &mut HeaderText<MAX_TRACESTATE_LEN>, others: &[u8]) {
    match (header.as_bytes().len() + others.len()).checked_sub(MAX_TRACESTATE_LEN + 1) {
        None => header.push(others),
        Some(over) => append_what_fits(header, others, over + 1),
    }
}

/// Drops long members from the right, and then any from the right, until `excess` characters are gone.
#[cold]
fn append_what_fits(header: &mut HeaderText<MAX_TRACESTATE_LEN>, others: &[u8], mut excess: usize) {
    let (count, mut dropped) = (members(others).count(), 0u32);
    for longer_than in [LONG_MEMBER, 0] {
        for (member, place) in members(others).rev().zip((0..count).rev()) {
            if excess > 0 && member.len() > longer_than && dropped & 1 << place == 0 {
                dropped |= 1 << place;
                excess = excess.saturating_sub(member.len() + 1);
            }
        }
    }
    for (_, member) in members(others).enumerate().filter(|(place, _)| dropped & 1 << place == 0) {
        header.push(b",");
        header.push(member);
    }
}
