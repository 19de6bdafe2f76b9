//! Cutting spans into [streams](crate::streams), and hashing their search terms in the same pass.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use backtrail_model::SpanGroup;
use backtrail_model::proto::{Fields, Value, write_varint};
use foldhash::fast::FixedState;

use crate::hex::{self, UUID_LEN};
use crate::streams::{Form, NEW_STEM, REPEAT, Stem, Streams, TIME};
use crate::term::{self, Key, Term};

const NUMBERED_PIECES: usize = 0x8000;

const HAS_LENGTH: u8 = 2;
const SPAN_ID_TAG: u8 = 0x12;
const PARENT_TAG: u8 = 0x22;
const START_TAG: u8 = 0x39;
const END_TAG: u8 = 0x41;
const ATTRIBUTE_TAG: u8 = 0x4a;

/// IDs and large numbers are most pieces, and repeat soon or never. They have slots of their own, so that they push out
/// no text and both tables can stay in the cache.
const ID_SLOTS: usize = 1 << 10;
const TEXT_SLOTS: usize = 1 << 13;
const LARGE_NUMBER: u64 = 1 << 14;
const STEM_SLOTS: usize = 1 << 11;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Finds the latest piece or stem with a hash. A slot may be stale or another item's, so every hit must be compared.
pub(crate) struct Slots {
    /// A piece's number, under more bits of its hash: most pieces are new, and are told so without a comparison.
    pieces: Box<[u32; ID_SLOTS + TEXT_SLOTS]>,
    stems: Box<[u16; STEM_SLOTS]>,
    /// Changes those bits for each block.
    blocks: u32,
}

impl Default for Slots {
    fn default() -> Self {
        Self { pieces: Box::new([0; _]), stems: Box::new([0; _]), blocks: 0 }
    }
}

/// Splits the spans of one block.
pub(crate) struct Splitter<'a, 'b> {
    out: &'b mut Streams,
    slots: &'b mut Slots,
    /// The term hashes of the block's entries so far, with repeats.
    terms: &'b mut Vec<u64>,
    pieces: Vec<&'a [u8]>,
    stems: Vec<Stem<'a>>,
    time: u64,
}

impl<'a, 'b> Splitter<'a, 'b> {
    pub fn new(out: &'b mut Streams, slots: &'b mut Slots, terms: &'b mut Vec<u64>, span_bytes: usize) -> Self {
        let pieces = Vec::with_capacity((span_bytes / 48).min(NUMBERED_PIECES));
        slots.blocks = slots.blocks.wrapping_add(1);
        Self { out, slots, terms, pieces, stems: Vec::with_capacity(64), time: 0 }
    }

    /// Adds one entry's spans, and returns where in `terms` their hashes are. `next` is fetched into the cache meanwhile.
    pub fn add(&mut self, groups: &'a [SpanGroup], next: &[SpanGroup]) -> Range<usize> {
        let (start, mut ahead) = (self.terms.len(), groups.iter().chain(next).skip(1));
        for group in groups {
            ahead.next().into_iter().for_each(prefetch);
            term::of_source(&group.source, &mut |term: Term<'_>| self.terms.push(term.hash()));
            let (mut rest, mut name) = (&group.bytes[..], None);
            while !rest.is_empty() {
                let (whole, field) = take_field(&mut rest);
                if let Some((2, Value::Bytes(span))) = field {
                    self.piece(&whole[..whole.len() - span.len()], 0, Form::Text);
                    self.add_span(group.source.service.as_bytes(), span, &mut name);
                } else {
                    self.piece(whole, whole.len(), Form::Text);
                }
            }
        }
        start..self.terms.len()
    }

    /// `name` is that of the group's last span, whose terms need not be added again.
    #[inline(always)]
    fn add_span(&mut self, service: &[u8], mut rest: &'a [u8], name: &mut Option<&'a [u8]>) {
        while let Some(&tag) = rest.first() {
            match (tag, take_field(&mut rest)) {
                (ATTRIBUTE_TAG, (whole, Some((_, Value::Bytes(pair))))) => self.add_attribute(whole, pair),
                (START_TAG | END_TAG, (_, Some((_, Value::Fixed64(time))))) => {
                    let difference = time.wrapping_sub(std::mem::replace(&mut self.time, time)) as i64;
                    self.token(TIME + u16::from(tag));
                    write_varint(&mut self.out.noise, (difference << 1 ^ difference >> 63) as u64);
                }
                (SPAN_ID_TAG | PARENT_TAG, (whole, Some((_, Value::Bytes(id))))) => {
                    self.piece(whole, id.len(), Form::Noise);
                }
                (_, (whole, Some(field @ (number, Value::Bytes(bytes))))) => {
                    if number != 5 || name.replace(bytes).is_none_or(|last| !is_same(last, bytes)) {
                        term::of_span_field(service, field, &mut |term: Term<'_>| self.terms.push(term.hash()));
                    }
                    self.piece(whole, bytes.len(), Form::Text);
                }
                (_, (whole, field)) => self.piece(whole, if field.is_some() { 0 } else { whole.len() }, Form::Text),
            }
        }
    }

    /// An attribute's term hash finds its repeats too, and its key's hash finds its stem.
    #[inline(always)]
    fn add_attribute(&mut self, whole: &'a [u8], pair: &'a [u8]) {
        let Some((key, value)) = term::plain_pair(pair) else {
            term::of_pair(pair, &mut |term: Term<'_>| self.terms.push(term.hash()));
            return self.piece(whole, term::split_pair(pair).1.len(), Form::Text);
        };
        let key = Key::of(key);
        let (hash, is_id) = match value {
            term::Plain::Text(text) => (key.with_text(text), text.len() == UUID_LEN || hex::ends_in_hex(text)),
            term::Plain::Integer(number) => (key.with_integer(number), number as u64 >= LARGE_NUMBER),
        };
        self.terms.push(hash);
        if self.is_repeat(whole, hash, is_id) {
            return;
        }
        let (tail_len, form) = match value {
            term::Plain::Integer(number) => ((number as u64 | 1).ilog2() as usize / 7 + 1, Form::Noise),
            // An odd hex digit stays in the stem.
            term::Plain::Text(text) if is_id && hex::pack(text, &mut self.out.noise) => (text.len() & !1, Form::Hex),
            term::Plain::Text(text) if hex::pack_uuid(text, &mut self.out.noise) => (UUID_LEN, Form::Uuid),
            term::Plain::Text(text) => (text.len(), Form::Text),
        };
        self.new_piece(whole, tail_len, form, key.0);
    }

    #[inline(always)]
    fn piece(&mut self, bytes: &'a [u8], tail_len: usize, form: Form) {
        if !self.is_repeat(bytes, hash(bytes), form == Form::Noise) {
            self.new_piece(bytes, tail_len, form, hash(&bytes[..bytes.len() - tail_len]));
        }
    }

    /// Writes a token for the earlier piece with these bytes, or else notes that the next new piece will have them.
    #[inline(always)]
    fn is_repeat(&mut self, bytes: &[u8], hash: u64, is_id: bool) -> bool {
        let place = (hash >> 32) as usize;
        let slot = &mut self.slots.pieces[if is_id { place % ID_SLOTS } else { ID_SLOTS + place % TEXT_SLOTS }];
        let check = (hash as u32).wrapping_add(self.slots.blocks) << 16;
        let number = (*slot ^ check) as usize;
        if self.pieces.get(number).is_some_and(|piece| is_same(piece, bytes)) {
            self.token(REPEAT + number as u16);
            return true;
        }
        if self.pieces.len() < NUMBERED_PIECES {
            *slot = check | self.pieces.len() as u32;
        }
        false
    }

    /// A tail in hex is in the noise already. `stem_hash` need not cover the lengths and the stem's last byte.
    #[inline(always)]
    fn new_piece(&mut self, bytes: &'a [u8], tail_len: usize, form: Form, stem_hash: u64) {
        let (head, tail) = bytes.split_at(bytes.len() - tail_len);
        let rest = (tail_len as u64) << 16 | (form as u64) << 8 | u64::from(head.last().copied().unwrap_or(0));
        let slot = ((stem_hash ^ rest).wrapping_mul(ODD) >> 48) as usize % STEM_SLOTS;
        let number = self.slots.stems[slot];
        let is_it = |stem: &Stem<'_>| stem.form == form && stem.tail_len == tail_len && is_same(stem.bytes, head);
        if self.stems.get(usize::from(number)).is_some_and(is_it) {
            self.token(number);
        } else {
            self.new_stem(Stem { bytes: head, form, tail_len }, slot);
        }
        match form {
            Form::Text => self.out.text.extend_from_slice(tail),
            Form::Noise => self.out.noise.extend_from_slice(tail),
            Form::Hex | Form::Uuid => {}
        }
        if self.pieces.len() < NUMBERED_PIECES {
            self.pieces.push(bytes);
        }
    }

    #[inline(never)]
    fn new_stem(&mut self, stem: Stem<'a>, slot: usize) {
        if self.stems.len() < NEW_STEM.into() {
            self.slots.stems[slot] = self.stems.len() as u16;
            self.stems.push(stem);
        }
        self.token(NEW_STEM);
        self.out.shape.push(stem.form as u8);
        write_varint(&mut self.out.shape, stem.bytes.len() as u64);
        write_varint(&mut self.out.shape, stem.tail_len as u64);
        self.out.text.extend_from_slice(stem.bytes);
    }

    #[inline(always)]
    fn token(&mut self, token: u16) {
        self.out.shape.extend_from_slice(&token.to_le_bytes());
    }
}

/// Takes the next field's bytes, and says what it is. What is malformed is taken whole.
#[inline(always)]
fn take_field<'a>(rest: &mut &'a [u8]) -> (&'a [u8], Option<(u32, Value<'a>)>) {
    let all = *rest;
    let field = if let [tag @ 8..0x80, after @ ..] = all
        && tag & 7 == HAS_LENGTH
        && let Some((bytes, after)) = term::short_bytes(after)
    {
        *rest = after;
        Some((u32::from(tag >> 3), Value::Bytes(bytes)))
    } else {
        let mut fields = Fields::new(all);
        let field = fields.next();
        *rest = if field.is_some() { fields.rest() } else { &[] };
        field
    };
    (&all[..all.len() - rest.len()], field)
}

#[inline(always)]
fn hash(bytes: &[u8]) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(bytes);
    hasher.finish()
}

/// As `==`, without its call for the short strings that most are.
#[inline(always)]
fn is_same(one: &[u8], other: &[u8]) -> bool {
    fn ends<const N: usize>(one: &[u8], other: &[u8]) -> bool {
        (one.first_chunk::<N>() == other.first_chunk()) & (one.last_chunk::<N>() == other.last_chunk())
    }
    one.len() == other.len()
        && match one.len() {
            2..4 => ends::<2>(one, other),
            4..8 => ends::<4>(one, other),
            8..16 => ends::<8>(one, other),
            16..=32 => ends::<16>(one, other),
            _ => one == other,
        }
}

/// Spans have waited for their pack since another core wrote them, and each group lies apart.
#[inline]
fn prefetch(_group: &SpanGroup) {
    #[cfg(target_arch = "x86_64")]
    {
        safe_arch::prefetch_t0(&*_group.source);
        _group.bytes.iter().step_by(64).take(64).for_each(safe_arch::prefetch_t0);
    }
}
