//! The other spellings in which a name or a message may repeat a value: in another case, or with escapes.

use std::ops::Range;

/// The bytes of `text` with percent escapes decoded, each with the range that it had.
fn unescaped(text: &[u8]) -> impl Iterator<Item = (u8, Range<usize>)> {
    let (mut start, digit) = (0, |byte: &u8| char::from(*byte).to_digit(16));
    std::iter::from_fn(move || {
        let escaped = match &text[start..] {
            [b'%', high, low, ..] => digit(high).zip(digit(low)).map(|(high, low)| ((high << 4 | low) as u8, 3)),
            _ => None,
        };
        let (byte, len) = escaped.or_else(|| Some((*text.get(start)?, 1)))?;
        start += len;
        Some((byte, start - len..start))
    })
}

/// What is left of a text without ASCII's capitals, percent escapes and backslashes. A `+` counts as a space.
fn plain(text: &[u8]) -> impl Iterator<Item = (u8, Range<usize>)> {
    let kept = unescaped(text).filter(|(byte, _)| *byte != b'\\');
    kept.map(|(byte, range)| (if byte == b'+' { b' ' } else { byte.to_ascii_lowercase() }, range))
}

pub fn plain_bytes(text: &[u8]) -> Vec<u8> {
    plain(text).map(|(byte, _)| byte).collect()
}

/// A text that is ready to be searched for any spelling of a value.
pub struct Spelt<'a> {
    text: &'a [u8],
    pub plain: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl<'a> Spelt<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        let (plain, places) = plain(text).unzip();
        Self { text, plain, places }
    }

    /// Where a part of `plain`, which is not empty, lies in the text.
    pub fn place_of(&self, part: Range<usize>) -> Range<usize> {
        self.places[part.start].start..self.places[part.end - 1].end
    }

    /// The places that have the value as it is, and then those that have it in any spelling.
    pub fn repeats_of(&self, value: &[u8]) -> Vec<Range<usize>> {
        let mut found = Vec::from_iter(memchr::memmem::find_iter(self.text, value).map(|at| at..at + value.len()));
        let value = plain_bytes(value);
        if value.len() >= crate::redact::SHORTEST_REPEATED {
            found.extend(memchr::memmem::find_iter(&self.plain, &value).map(|at| self.place_of(at..at + value.len())));
        }
        found
    }
}

/// The path of a URL or of a request's target, unless that is all of `text`.
pub fn path_of(text: &[u8]) -> Option<&[u8]> {
    let after_scheme = || text.strip_prefix(b"http://").or_else(|| text.strip_prefix(b"https://"));
    let rest = Some(text).filter(|text| text.starts_with(b"/")).or_else(after_scheme)?;
    let rest = rest.split(|byte| b"?#".contains(byte)).next()?;
    Some(&rest[rest.iter().position(|&byte| byte == b'/')?..]).filter(|path| path.len() < text.len())
}
