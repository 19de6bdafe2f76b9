//! The other spellings in which a name or a message may repeat a value: in another case, or with escapes.

use std::ops::Range;

/// A text without ASCII's capitals and backslashes, and with a space for each `+`.
pub struct Reading {
    pub plain: Vec<u8>,
    /// Where each byte was in the text.
    places: Vec<Range<usize>>,
}

impl Reading {
    fn new(text: &[u8], decodes: bool) -> Self {
        let (mut start, digit) = (0, |byte: &u8| char::from(*byte).to_digit(16));
        let bytes = std::iter::from_fn(|| {
            let escaped = match &text[start..] {
                [b'%', high, low, ..] if decodes => {
                    digit(high).zip(digit(low)).map(|(high, low)| ((high << 4 | low) as u8, 3))
                }
                _ => None,
            };
            let (byte, len) = escaped.or_else(|| Some((*text.get(start)?, 1)))?;
            start += len;
            Some((if byte == b'+' { b' ' } else { byte.to_ascii_lowercase() }, start - len..start))
        });
        let (plain, places) = bytes.filter(|(byte, _)| *byte != b'\\').unzip();
        Self { plain, places }
    }

    /// Where a part of `plain`, which is not empty, lies in the text.
    pub fn place_of(&self, part: Range<usize>) -> Range<usize> {
        self.places[part.start].start..self.places[part.end - 1].end
    }
}

/// A `%` may begin an escape or not, as in `LIKE '%ada%'`, so a text that has one is read both ways.
pub fn readings(text: &[u8]) -> impl Iterator<Item = Reading> {
    [false, true]
        .into_iter()
        .filter(|&decodes| !decodes || text.contains(&b'%'))
        .map(|decodes| Reading::new(text, decodes))
}

/// A text that is ready to be searched for any spelling of a value.
pub struct Spelt<'a> {
    text: &'a [u8],
    readings: Vec<Reading>,
}

impl<'a> Spelt<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self { text, readings: readings(text).collect() }
    }

    /// The places that have the value as it is, and then those that have it in any spelling.
    pub fn repeats_of(&self, value: &[u8]) -> Vec<Range<usize>> {
        let mut found = Vec::from_iter(memchr::memmem::find_iter(self.text, value).map(|at| at..at + value.len()));
        for Reading { plain: value, .. } in
            readings(value).filter(|it| it.plain.len() >= crate::redact::SHORTEST_REPEATED)
        {
            for text in &self.readings {
                found.extend(
                    memchr::memmem::find_iter(&text.plain, &value).map(|at| text.place_of(at..at + value.len())),
                );
            }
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
