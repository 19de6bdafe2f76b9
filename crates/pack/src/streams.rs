//! Splitting spans into three streams, so that the compressor sees only what it can shrink.
//!
//! Spans are cut into *pieces*, one for each field. Most pieces repeat an earlier one of the block. The others are a
//! *stem* that repeats (tags, lengths and an attribute's key) and a new *tail*.
//!
//! | stream | holds | compressed |
//! | --- | --- | --- |
//! | shape | a token for each piece | yes |
//! | text | new stems, and tails that are text | yes |
//! | noise | IDs, numbers, times as differences, and hex strings at two digits a byte | no |
//!
//! A token is a `u16`, little-endian. From [`REPEAT`] up it numbers an earlier piece, and below [`NEW_STEM`] an
//! earlier stem. Both are numbered as they appear, until the numbers run out. Decoding only joins pieces, so any
//! bytes come back exactly, whether or not they are protobuf.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use backtrail_model::SpanGroup;
use backtrail_model::proto::{Fields, Value, read_varint, write_varint};
use foldhash::fast::FixedState;

use crate::term::{self, Term};

/// Followed in the shape by the tail's form, the stem's length and the tail's length.
const NEW_STEM: u16 = 0x7f00;
/// Plus the tag of a time field, whose difference from the last time is in the noise.
const TIME: u16 = 0x7f00;
const REPEAT: u16 = 0x8000;
const NUMBERED_PIECES: usize = 0x8000;

const SPAN_ID_TAG: u8 = 0x12;
const PARENT_TAG: u8 = 0x22;
const START_TAG: u8 = 0x39;
const END_TAG: u8 = 0x41;
const ATTRIBUTE_TAG: u8 = 0x4a;

const SHORTEST_HEX: usize = 12;
const UUID_LEN: usize = 36;
const UUID_DIGITS: [Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];

/// How a tail is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Text,
    Noise,
    Hex,
    Uuid,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Stem<'a> {
    bytes: &'a [u8],
    form: Form,
    tail_len: usize,
}

#[derive(Default)]
pub(crate) struct Streams {
    pub shape: Vec<u8>,
    pub text: Vec<u8>,
    pub noise: Vec<u8>,
}

struct Piece<'a> {
    bytes: &'a [u8],
    /// Where an attribute's term hashes were last put.
    terms: Range<u32>,
}

/// Finds the latest item with a hash. A slot may be stale or another item's, so every hit must be compared.
pub(crate) struct Slots(Box<[u16; 1 << 14]>);

impl Default for Slots {
    fn default() -> Self {
        Self(Box::new([0; _]))
    }
}

impl Slots {
    #[inline(always)]
    fn of(&mut self, bytes: &[u8], seed: u64) -> &mut u16 {
        let mut hasher = FixedState::with_seed(seed).build_hasher();
        hasher.write(bytes);
        &mut self.0[(hasher.finish() >> 50) as usize]
    }
}

/// Splits the spans of one block, and hashes their search terms on the way, each distinct attribute once.
pub(crate) struct Splitter<'a, 'b> {
    out: &'b mut Streams,
    slots: &'b mut Slots,
    /// The term hashes of the block's entries so far.
    terms: &'b mut Vec<u64>,
    entry_start: u32,
    pieces: Vec<Piece<'a>>,
    stems: Vec<Stem<'a>>,
    time: u64,
}

impl<'a, 'b> Splitter<'a, 'b> {
    pub fn new(out: &'b mut Streams, slots: &'b mut Slots, terms: &'b mut Vec<u64>, span_bytes: usize) -> Self {
        let pieces = Vec::with_capacity((span_bytes / 64).min(NUMBERED_PIECES));
        Self { out, slots, terms, entry_start: 0, pieces, stems: Vec::with_capacity(64), time: 0 }
    }

    /// Adds one entry's spans, and returns where in `terms` their hashes are.
    pub fn add(&mut self, groups: &'a [SpanGroup]) -> Range<usize> {
        self.entry_start = self.terms.len() as u32;
        for group in groups {
            term::of_source(&group.source, &mut |term: Term<'_>| self.terms.push(term.hash()));
            self.each_field(&group.bytes, |splitter, whole, field| match field {
                (2, Value::Bytes(span)) => {
                    splitter.piece(&whole[..whole.len() - span.len()], 0, Form::Text);
                    splitter.add_span(group.source.service.as_bytes(), span);
                }
                _ => splitter.piece(whole, whole.len(), Form::Text),
            });
        }
        self.entry_start as usize..self.terms.len()
    }

    /// Calls `each` with every field and its bytes. What is malformed becomes one piece.
    #[inline]
    fn each_field(&mut self, message: &'a [u8], mut each: impl FnMut(&mut Self, &'a [u8], (u32, Value<'a>))) {
        let (mut fields, mut rest) = (Fields::new(message), message);
        while let Some(field) = fields.next() {
            each(self, &rest[..rest.len() - fields.rest().len()], field);
            rest = fields.rest();
        }
        if !rest.is_empty() {
            self.piece(rest, rest.len(), Form::Text);
        }
    }

    fn add_span(&mut self, service: &[u8], span: &'a [u8]) {
        self.each_field(span, |splitter, whole, field| match (whole[0], field.1) {
            (ATTRIBUTE_TAG, Value::Bytes(pair)) => splitter.add_attribute(whole, pair),
            (tag @ (START_TAG | END_TAG), Value::Fixed64(time)) => {
                let difference = time.wrapping_sub(std::mem::replace(&mut splitter.time, time)) as i64;
                splitter.token(TIME + u16::from(tag));
                write_varint(&mut splitter.out.noise, (difference << 1 ^ difference >> 63) as u64);
            }
            (SPAN_ID_TAG, Value::Bytes(id)) => splitter.new_piece(whole, id.len(), Form::Noise, 0..0),
            (PARENT_TAG, Value::Bytes(id)) => splitter.piece(whole, id.len(), Form::Noise),
            (_, Value::Bytes(bytes)) => {
                term::of_span_field(service, field, &mut |term: Term<'_>| splitter.terms.push(term.hash()));
                splitter.piece(whole, bytes.len(), Form::Text);
            }
            _ => splitter.piece(whole, 0, Form::Text),
        });
    }

    #[inline]
    fn add_attribute(&mut self, whole: &'a [u8], pair: &'a [u8]) {
        let start = self.terms.len() as u32;
        if let Some(number) = self.repeat(whole) {
            let earlier = &mut self.pieces[number].terms;
            if earlier.start < self.entry_start {
                (earlier.start..earlier.end).for_each(|place| self.terms.push(self.terms[place as usize]));
                *earlier = start..self.terms.len() as u32;
            }
            if earlier.start != earlier.end {
                return;
            }
            // The same bytes may have come as something other than an attribute.
            return term::of_pair(pair, &mut |term: Term<'_>| self.terms.push(term.hash()));
        }
        let (tail_len, form) = match term::plain_pair(pair) {
            Some((key, Value::Bytes(text))) => {
                self.terms.push(Term::Attribute(key, text).hash());
                form_of(text)
            }
            Some((key, Value::Varint(number))) => {
                self.terms.push(Term::Integer(key, number as i64).hash());
                ((number | 1).ilog2() as usize / 7 + 1, Form::Noise)
            }
            _ => {
                term::of_pair(pair, &mut |term: Term<'_>| self.terms.push(term.hash()));
                (term::split_pair(pair).1.len(), Form::Text)
            }
        };
        self.new_piece(whole, tail_len, form, start..self.terms.len() as u32);
    }

    #[inline]
    fn piece(&mut self, bytes: &'a [u8], tail_len: usize, form: Form) {
        if self.repeat(bytes).is_none() {
            self.new_piece(bytes, tail_len, form, 0..0);
        }
    }

    /// Writes a token for the earlier piece with these bytes, or else notes that the next new piece will have them.
    #[inline(always)]
    fn repeat(&mut self, bytes: &[u8]) -> Option<usize> {
        let slot = self.slots.of(bytes, 0);
        let number = *slot;
        if self.pieces.get(usize::from(number)).is_some_and(|piece| piece.bytes == bytes) {
            self.token(REPEAT + number);
            return Some(number.into());
        }
        if self.pieces.len() < NUMBERED_PIECES {
            *slot = self.pieces.len() as u16;
        }
        None
    }

    #[inline]
    fn new_piece(&mut self, bytes: &'a [u8], tail_len: usize, form: Form, terms: Range<u32>) {
        let (head, tail) = bytes.split_at(bytes.len() - tail_len);
        self.stem(Stem { bytes: head, form, tail_len });
        match form {
            Form::Text => self.out.text.extend_from_slice(tail),
            Form::Noise => self.out.noise.extend_from_slice(tail),
            Form::Hex => pack_hex(tail, &mut self.out.noise),
            Form::Uuid => UUID_DIGITS.into_iter().for_each(|digits| pack_hex(&tail[digits], &mut self.out.noise)),
        }
        if self.pieces.len() < NUMBERED_PIECES {
            self.pieces.push(Piece { bytes, terms });
        }
    }

    #[inline]
    fn stem(&mut self, stem: Stem<'a>) {
        let slot = self.slots.of(stem.bytes, 1 + stem.form as u64);
        let number = *slot;
        if self.stems.get(usize::from(number)) == Some(&stem) {
            return self.token(number);
        }
        if self.stems.len() < NEW_STEM.into() {
            *slot = self.stems.len() as u16;
            self.stems.push(stem);
        }
        self.token(NEW_STEM);
        self.out.shape.push(stem.form as u8);
        write_varint(&mut self.out.shape, stem.bytes.len() as u64);
        write_varint(&mut self.out.shape, stem.tail_len as u64);
        self.out.text.extend_from_slice(stem.bytes);
    }

    #[inline]
    fn token(&mut self, token: u16) {
        self.out.shape.extend_from_slice(&token.to_le_bytes());
    }
}

/// How much of the end of a string is its tail, and in which form. An odd hex digit stays in the stem.
#[inline]
fn form_of(text: &[u8]) -> (usize, Form) {
    if text.len() >= SHORTEST_HEX && is_hex(&text[..8]) {
        if is_hex(&text[8..]) {
            return (text.len() & !1, Form::Hex);
        }
        let is_part =
            |digits: Range<usize>| text.get(digits.end).is_none_or(|&next| next == b'-') && is_hex(&text[digits]);
        if text.len() == UUID_LEN && UUID_DIGITS.into_iter().all(is_part) {
            return (UUID_LEN, Form::Uuid);
        }
    }
    (text.len(), Form::Text)
}

/// Without an early exit, the compiler tests many bytes at a time.
#[inline]
fn is_hex(text: &[u8]) -> bool {
    text.iter().fold(true, |all, byte| all & ((byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6)))
}

#[inline]
fn pack_hex(digits: &[u8], out: &mut Vec<u8>) {
    out.extend(digits.as_chunks().0.iter().map(|&pair| {
        let pair = u16::from_le_bytes(pair);
        let values = (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9;
        (values << 4 | values >> 8) as u8
    }));
}

#[inline]
fn unpack_hex(bytes: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    for (pair, &byte) in out[start..].as_chunks_mut().0.iter_mut().zip(bytes) {
        let values = u16::from(byte >> 4) | u16::from(byte & 15) << 8;
        *pair = (values + 0x3030 + ((values + 0x0606) >> 4 & 0x0101) * 39).to_le_bytes();
    }
}

/// The bytes that were split into these streams, which must come to `len`.
pub(crate) fn join(mut shape: &[u8], mut text: &[u8], mut noise: &[u8], len: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(len.min(64 << 20));
    let (mut pieces, mut stems, mut time) = (Vec::<Range<usize>>::new(), Vec::<Stem<'_>>::new(), 0u64);
    while out.len() < len {
        let stem = match u16::from_le_bytes(shape.split_off(..2)?.try_into().ok()?) {
            token @ REPEAT.. => {
                out.extend_from_within(pieces.get(usize::from(token - REPEAT))?.clone());
                continue;
            }
            token @ ..NEW_STEM => *stems.get(usize::from(token))?,
            NEW_STEM => {
                let form =
                    *[Form::Text, Form::Noise, Form::Hex, Form::Uuid].get(usize::from(*shape.split_off_first()?))?;
                let (stem_len, tail_len) = (read_varint(&mut shape)? as usize, read_varint(&mut shape)? as usize);
                let stem = Stem { bytes: text.split_off(..stem_len)?, form, tail_len };
                stems.push(stem);
                stem
            }
            token => {
                let difference = read_varint(&mut noise)?;
                time = time.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg());
                out.push((token - TIME) as u8);
                out.extend_from_slice(&time.to_le_bytes());
                continue;
            }
        };
        let start = out.len();
        out.extend_from_slice(stem.bytes);
        match stem.form {
            Form::Text => out.extend_from_slice(text.split_off(..stem.tail_len)?),
            Form::Noise => out.extend_from_slice(noise.split_off(..stem.tail_len)?),
            Form::Hex => unpack_hex(noise.split_off(..stem.tail_len / 2)?, &mut out),
            Form::Uuid => {
                for digits in UUID_DIGITS {
                    out.extend((digits.start > 0).then_some(b'-'));
                    unpack_hex(noise.split_off(..digits.len() / 2)?, &mut out);
                }
            }
        }
        pieces.push(start..out.len());
    }
    (out.len() == len).then_some(out)
}
