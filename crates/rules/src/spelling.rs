//! The other spellings in which a name or a message may repeat a value: in another case, or with escapes.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;

use crate::cuts;
use crate::escapes::{self, Decoded};
use crate::names::is_boundary;
use crate::redact::SHORTEST_REPEATED;

/// A text may be read in this many ways, which may have this many bytes in all beyond those of the first.
const MOST_READINGS: usize = 32;
const MOST_DECODED_BYTES: usize = 1 << 20;

/// A text with some layers of escapes undone.
pub struct Reading {
    /// Without ASCII's capitals and backslashes, and with a space for each `+`.
    pub plain: Vec<u8>,
    /// Where each byte was in the text.
    places: Vec<Range<usize>>,
    /// In `plain`.
    ellipses: OnceCell<Vec<Range<usize>>>,
}

fn plain(byte: u8) -> u8 {
    if byte == b'+' { b' ' } else { byte.to_ascii_lowercase() }
}

/// The [`Reading::plain`] of a text that has no escape, which is far quicker to make than a [`Spelt`].
pub fn only_reading(text: &[u8]) -> Option<Vec<u8>> {
    memchr::memchr2(b'%', b'\\', text).is_none().then(|| text.iter().copied().map(plain).collect())
}

impl Reading {
    fn new(Decoded { bytes, places }: Decoded) -> Self {
        let kept = bytes.into_iter().zip(places).filter(|(byte, _)| *byte != b'\\');
        let (plain, places) = kept.map(|(byte, place)| (plain(byte), place)).unzip();
        Self { plain, places, ellipses: OnceCell::new() }
    }

    /// Where a part of `plain`, which is not empty, lies in the text.
    pub fn place_of(&self, part: Range<usize>) -> Range<usize> {
        self.places[part.start].start..self.places[part.end - 1].end
    }

    /// Whether a word or a number of `text` may begin or end at this place in `plain`. One may after any escape.
    pub fn is_boundary(&self, text: &[u8], place: usize) -> bool {
        let Some(before) = place.checked_sub(1).map(|last| &self.places[last]) else { return true };
        before.len() > 1 || is_boundary(text, before.end)
    }
}

/// A text that is ready to be searched for any spelling of a value.
pub struct Spelt<'a> {
    text: &'a [u8],
    pub readings: Vec<Reading>,
    /// It has more readings than these, so it may repeat anything.
    pub is_too_deep: bool,
}

impl<'a> Spelt<'a> {
    /// A `%` or a backslash may begin an escape or not, as in `LIKE '%ada%'`, and an escaped text may be escaped again in
    /// another way. So the text is read before and after each layer, in every order.
    pub fn new(text: &'a [u8]) -> Self {
        let (mut all, mut next, mut room, mut is_too_deep) = (vec![Decoded::of(text)], 0, MOST_DECODED_BYTES, false);
        while next < all.len() && !is_too_deep {
            for syntax in escapes::SYNTAXES {
                let is_new = |decoded: &Decoded| all.iter().all(|known| known.bytes != decoded.bytes);
                let Some(decoded) = all[next].decode(syntax).filter(is_new) else { continue };
                is_too_deep |= all.len() == MOST_READINGS || decoded.bytes.len() > room;
                if !is_too_deep {
                    room -= decoded.bytes.len();
                    all.push(decoded);
                }
            }
            next += 1;
        }
        Self { text, readings: all.into_iter().map(Reading::new).collect(), is_too_deep }
    }

    /// The bytes that a search for one spelling compares.
    pub fn len(&self) -> usize {
        self.readings.iter().map(|reading| reading.plain.len()).sum::<usize>().max(self.text.len())
    }

    /// The places that have the value as it is, and then those that have it in any spelling or cut short. Each says
    /// whether it is whole words.
    pub fn repeats_of(&self, Sought { value, spellings }: &Sought<'_>) -> Vec<(Range<usize>, bool)> {
        if self.is_too_deep {
            return vec![(0..self.text.len(), true)];
        }
        let is_words = |at| is_boundary(self.text, at) && is_boundary(self.text, at + value.len());
        let as_it_is = places_of(value, self.text);
        let mut found = Vec::from_iter(as_it_is.map(|at| (at..at + value.len(), is_words(at))));
        for value in spellings {
            for reading in &self.readings {
                found.extend(places_of(value, &reading.plain).map(|start| {
                    let end = start + value.len();
                    let is_words = reading.is_boundary(self.text, start) && reading.is_boundary(self.text, end);
                    (reading.place_of(start..end), is_words)
                }));
                let ellipses = reading.ellipses.get_or_init(|| cuts::ellipses(&reading.plain));
                let parts = cuts::parts_of(value, &reading.plain, ellipses);
                found.extend(parts.into_iter().map(|part| (reading.place_of(part), true)));
            }
        }
        found
    }
}

/// A value that is ready to be looked for in many texts.
pub struct Sought<'a> {
    pub value: Cow<'a, [u8]>,
    pub spellings: Vec<Vec<u8>>,
}

impl<'a> From<Cow<'a, [u8]>> for Sought<'a> {
    fn from(value: Cow<'a, [u8]>) -> Self {
        Self { spellings: spellings(&value), value }
    }
}

/// A search first reads all of its value, so none is begun for a value that is longer than the text.
fn places_of(value: &[u8], text: &[u8]) -> impl Iterator<Item = usize> {
    (value.len() <= text.len()).then(|| memchr::memmem::find_iter(text, value)).into_iter().flatten()
}

/// What a [`Reading`] of a text that repeats the value may have.
pub fn spellings(value: &[u8]) -> Vec<Vec<u8>> {
    let mut all = Vec::from_iter(Spelt::new(value).readings.into_iter().map(|reading| reading.plain));
    all.retain(|plain| plain.len() >= SHORTEST_REPEATED);
    all.dedup();
    all
}

/// The path of a URL or of a request's target, unless that is all of `text`.
pub fn path_of(text: &[u8]) -> Option<&[u8]> {
    let after_scheme = || text.strip_prefix(b"http://").or_else(|| text.strip_prefix(b"https://"));
    let rest = Some(text).filter(|text| text.starts_with(b"/")).or_else(after_scheme)?;
    let rest = rest.split(|byte| b"?#".contains(byte)).next()?;
    Some(&rest[rest.iter().position(|&byte| byte == b'/')?..]).filter(|path| path.len() < text.len())
}
