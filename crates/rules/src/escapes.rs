//! Undoing one layer of escapes: those of URLs, or those of JSON and of programming languages' strings.

use std::ops::Range;

/// The byte that begins an escape, and what reads the rest of one.
pub type Syntax = (u8, fn(&[u8]) -> Option<(Unit, usize)>);

/// `\xe9` is a byte in Python's bytes, Go and C, and a character in Python's strings and JavaScript.
pub const SYNTAXES: [Syntax; 3] = [(b'%', percent), (b'\\', backslash), (b'\\', latin_1)];

/// What an escape stands for.
pub enum Unit {
    Byte(u8),
    Char(char),
}

pub struct Decoded {
    pub bytes: Vec<u8>,
    /// Where each byte was in the original text.
    pub places: Vec<Range<usize>>,
}

impl Decoded {
    pub fn of(text: &[u8]) -> Self {
        Self { bytes: text.to_vec(), places: (0..text.len()).map(|place| place..place + 1).collect() }
    }

    /// `None` if it has no such escape.
    pub fn decode(&self, (mark, read): Syntax) -> Option<Self> {
        let escape_at = |start: usize| (self.bytes[start] == mark).then(|| read(&self.bytes[start + 1..])).flatten();
        memchr::memchr_iter(mark, &self.bytes).find_map(escape_at)?;
        let (mut out, mut start) = (Self::of(b""), 0);
        while start < self.bytes.len() {
            let (unit, rest) = escape_at(start).unwrap_or((Unit::Byte(self.bytes[start]), 0));
            match unit {
                Unit::Byte(byte) => out.bytes.push(byte),
                Unit::Char(char) => out.bytes.extend(char.encode_utf8(&mut [0; 4]).bytes()),
            }
            out.places.resize(out.bytes.len(), self.places[start].start..self.places[start + rest].end);
            start += 1 + rest;
        }
        Some(out)
    }
}

/// The number that the first `len` bytes spell, which are at most 8.
fn number(text: &[u8], len: usize, radix: u32) -> Option<u32> {
    text.get(..len)?.iter().try_fold(0, |sum, &digit| Some(sum * radix + char::from(digit).to_digit(radix)?))
}

fn percent(rest: &[u8]) -> Option<(Unit, usize)> {
    Some((Unit::Byte(number(rest, 2, 16)? as u8), 2))
}

/// The bytes of `text` with one layer of percent escapes undone, each with where it was.
pub fn percent_decoded(text: &[u8]) -> impl Iterator<Item = (usize, u8)> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let (place, &first) = (next, text.get(next)?);
        let escaped = (first == b'%').then(|| number(&text[place + 1..], 2, 16)).flatten();
        next += if escaped.is_some() { 3 } else { 1 };
        Some((place, escaped.map_or(first, |byte| byte as u8)))
    })
}

fn latin_1(rest: &[u8]) -> Option<(Unit, usize)> {
    let code = number(rest.strip_prefix(b"x")?, 2, 16)?;
    Some((Unit::Char(char::from(code as u8)), 3))
}

fn backslash(rest: &[u8]) -> Option<(Unit, usize)> {
    let char = |code, len| Some((Unit::Char(char::from_u32(code)?), len));
    let byte = |code: u32, len| Some((Unit::Byte(code.try_into().ok()?), len));
    match rest {
        [b'u', b'{', digits @ ..] => {
            let len = digits.iter().take(7).position(|&digit| digit == b'}')?;
            char(number(digits, len, 16)?, 3 + len)
        }
        [b'u', digits @ ..] => match number(digits, 4, 16)? {
            high @ 0xd800..0xdc00 => {
                let low = number(digits[4..].strip_prefix(b"\\u")?, 4, 16)?;
                char(char::decode_utf16([high as u16, low as u16]).next()?.ok()?.into(), 11)
            }
            code => char(code, 5),
        },
        [b'U', digits @ ..] => char(number(digits, 8, 16)?, 9),
        [b'x', digits @ ..] => byte(number(digits, 2, 16)?, 3),
        [b'0'..=b'7', ..] => byte(number(rest, 3, 8)?, 3),
        _ => {
            let place = b"\\abfnrtv".iter().position(|letter| rest.first() == Some(letter))?;
            byte(b"\\\x07\x08\x0c\n\r\t\x0b"[place].into(), 1)
        }
    }
}
