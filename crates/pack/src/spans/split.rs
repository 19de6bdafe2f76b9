//! Cutting spans into [streams](super), and hashing their search terms in the same pass.
//!
//! Places are `u32`, so that adding to one cannot overflow a `usize` and needs no check.

use std::ops::Range;

use backtrail_model::proto::{Fields, read_varint};
use backtrail_model::record::steps_between;
use backtrail_rules::is_status_key;
use xxhash_rust::xxh3::xxh3_64;

use super::head::{Head, Kind};
use super::values::{Values, common_len, load};
use super::{SPAN_TAG, Streams, WIDEST_LENGTH, op};
use crate::ample::push_cut;
use crate::term::{self, Key, Term};
use crate::{ODD, hex, number, words};

/// A field that would need a further stem is raw.
const MOST_STEMS: usize = 1 << 11;
const STEM_SLOTS: usize = 2 * MOST_STEMS;
const STEM_PROBES: usize = 8;
/// Shorter text takes no more as words than as a distance.
const SHORTEST_REPEAT: u32 = 10;
/// A value is also found by this many of its first bytes: statements and URLs start alike and end differently.
const PREFIX: usize = 32;

#[derive(Clone, Copy)]
struct Stem {
    /// Where its last field is.
    last: u32,
    head_len: u32,
    field_len: u32,
    form: u32,
    key: Key,
    next: u16,
    kind: Kind,
    /// Its field can show that the span failed.
    tells_outcome: bool,
}

/// Stands before each span's first field. No field matches it.
const ROOT: Stem = Stem {
    last: 0,
    head_len: u32::MAX,
    field_len: 0,
    form: 0,
    key: Key(0),
    next: 0,
    kind: Kind::Other,
    tells_outcome: false,
};

/// Splits the spans of one block after another, reusing its buffers.
#[derive(Default)]
pub struct Splitter {
    /// The block's spans so far, and slack after them, so that a load of a fixed size never meets the end.
    bytes: Vec<u8>,
    len: u32,
    stems: Stems,
    out: Output,
}

struct Stems {
    all: Box<[Stem; MOST_STEMS]>,
    count: usize,
    slots: Box<[u16; STEM_SLOTS]>,
}

#[derive(Default)]
struct Output {
    shape: Vec<u8>,
    text: Vec<Range<u32>>,
    noise: Vec<u8>,
    terms: Vec<u64>,
    values: Values,
    start_time: u64,
    last_id: u64,
    /// A field from here on has given its terms to this entry already.
    entry_start: u32,
    /// The same for a name, whose terms depend on the service too.
    group_start: u32,
}

/// The block's bytes, with the service of the group that is being split.
#[derive(Clone, Copy)]
struct Input<'a> {
    bytes: &'a [u8],
    service: &'a [u8],
}

/// What a field is in.
enum Level {
    Group,
    Span,
}

impl Splitter {
    pub fn begin_block(&mut self) {
        self.out.shape.clear();
        self.out.text.clear();
        self.out.noise.clear();
        self.out.values.begin_block();
        self.out.last_id = 0;
        self.stems.slots.fill(0);
        (self.len, self.out.start_time, self.stems.all[0], self.stems.count) = (0, 0, ROOT, 1);
    }

    pub fn begin_entry(&mut self) {
        self.out.entry_start = self.len;
        self.out.terms.clear();
    }

    /// The hashes of the terms in the entry's spans so far, with repeats.
    pub fn terms(&mut self) -> &mut Vec<u64> {
        &mut self.out.terms
    }

    /// Splits the spans that `append` writes, and returns their length.
    pub fn add(&mut self, service: &str, append: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.bytes.truncate(self.len as usize);
        append(&mut self.bytes);
        let len = self.bytes.len() - self.len as usize;
        self.bytes.extend_from_slice(&[0; words::SLACK]);
        let (mut at, end) = (self.len, self.len + len as u32);
        (self.len, self.out.group_start) = (end, at);
        let input = &Input { bytes: &self.bytes, service: service.as_bytes() };
        while let [tag, rest @ ..] = part(input.bytes, at..end) {
            let mut rest = rest;
            let len = read_varint(&mut rest).filter(|&len| *tag == SPAN_TAG && len <= rest.len() as u64);
            let body = end - rest.len() as u32;
            at = match (len, (body - at - 1) as u8) {
                (Some(len), width @ ..=WIDEST_LENGTH) => {
                    self.out.shape.push(width);
                    split_span(input, body..body + len as u32, &mut self.stems, &mut self.out);
                    body + len as u32
                }
                _ => self.out.raw(input, at..end, Level::Group),
            };
        }
        len
    }

    /// The bytes of all spans in the block so far.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn finish(&self) -> Streams<'_> {
        Streams { shape: &self.out.shape, text: (&self.bytes, &self.out.text), noise: &self.out.noise }
    }
}

#[inline(always)]
fn part(bytes: &[u8], range: Range<u32>) -> &[u8] {
    &bytes[range.start as usize..range.end as usize]
}

/// The work on a value of text is in functions of its own, so that this loop's places stay in registers.
#[inline(never)]
fn split_span(input: &Input<'_>, span: Range<u32>, stems: &mut Stems, out: &mut Output) {
    let (bytes, mut at, mut previous) = (input.bytes, span.start, 0);
    let mut tells_outcome = false;
    while at < span.end {
        let mut number = stems.get(previous).next;
        let foreseen = stems.get(number);
        let fits = foreseen.field_len <= span.end - at;
        let mut same = if fits { common_len(bytes, foreseen.last, at, foreseen.field_len) } else { 0 };
        if same < foreseen.head_len {
            let Some(found) = stems.find(bytes, at..span.end, previous, out) else {
                (at, tells_outcome) = (out.raw(input, at..span.end, Level::Span), true);
                continue;
            };
            (number, same) = found;
        }
        let stem = stems.get(number);
        tells_outcome |= stem.tells_outcome;
        let (value, end) = (at + stem.head_len, at + stem.field_len);
        let op = match stem.kind {
            _ if same >= stem.field_len => out.same(input, stem, at),
            Kind::Start => out.time(bytes, value, true),
            Kind::End => out.time(bytes, value, false),
            Kind::Id => out.id(bytes, value),
            Kind::Byte if bytes[value as usize] >= 0x80 => {
                at = out.raw(input, at..span.end, Level::Span);
                continue;
            }
            Kind::Byte | Kind::Flags => out.noise(bytes, value..end),
            Kind::Text => out.string(bytes, stem.key, value..end),
            Kind::Integer | Kind::Scalar => out.scalar(input, stem, at),
            Kind::Name => out.name(input, value..end),
            Kind::Other => out.other(input, at, value..end),
        };
        out.shape.push(op);
        (stem.last, previous, at) = (at, number, end);
    }
    if tells_outcome {
        term::of_outcome(part(bytes, span), &mut |term: Term<'_>| out.terms.push(term.hash()));
    }
    out.shape.push(op::END);
}

impl Default for Stems {
    fn default() -> Self {
        Self { all: Box::new([ROOT; _]), count: 1, slots: Box::new([0; _]) }
    }
}

impl Stems {
    #[inline(always)]
    fn get(&mut self, number: u16) -> &mut Stem {
        &mut self.all[usize::from(number) % MOST_STEMS]
    }

    /// For a head that was not foreseen. Returns its stem, and how much of the field is as that stem's last was.
    #[inline(never)]
    fn find(&mut self, bytes: &[u8], rest: Range<u32>, previous: u16, out: &mut Output) -> Option<(u16, u32)> {
        let (at, head) = (rest.start, Head::parse(part(bytes, rest))?);
        let (head_len, field_len) = (head.len as u32, head.field_len as u32);
        let (key_start, key_len) = (head.key.start as u32, head.key.len() as u32);
        let is_it = |stem: &Stem| {
            stem.form == head.form && common_len(bytes, stem.last + key_start, at + key_start, key_len) >= key_len
        };
        let mut number = self.get(previous).next;
        if !is_it(self.get(number)) {
            let key = Key::of(&bytes[at as usize..][head.key.clone()]);
            let first = ((key.0 ^ u64::from(head.form)).wrapping_mul(ODD) >> 48) as usize;
            let mut slots = (first..first + STEM_PROBES).map(|slot| slot % STEM_SLOTS);
            let slot = slots.find(|&slot| self.slots[slot] == 0 || is_it(self.get(self.slots[slot])))?;
            if self.slots[slot] == 0 {
                let tells_outcome = head.kind == Kind::Other || is_status_key(&bytes[at as usize..][head.key.clone()]);
                let stem = Stem {
                    last: at,
                    head_len,
                    field_len,
                    form: head.form,
                    key,
                    next: 0,
                    kind: head.kind,
                    tells_outcome,
                };
                return self.add(stem, slot, previous, out).map(|number| (number, 0));
            }
            number = self.slots[slot];
            self.get(previous).next = number;
            out.shape.push(op::STEM);
            number::write(&mut out.shape, number.into());
        }
        let stem = self.get(number);
        if std::mem::replace(&mut stem.field_len, field_len) == field_len {
            return Some((number, common_len(bytes, stem.last, at, field_len)));
        }
        out.shape.push(op::LENGTH);
        out.number(field_len - head_len);
        Some((number, 0))
    }

    #[cold]
    fn add(&mut self, stem: Stem, slot: usize, previous: u16, out: &mut Output) -> Option<u16> {
        *self.all.get_mut(self.count)? = stem;
        let number = self.count as u16;
        (self.slots[slot], self.get(previous).next, self.count) = (number, number, self.count + 1);
        out.shape.push(op::NEW_STEM);
        out.number(stem.head_len);
        out.number(stem.field_len - stem.head_len);
        out.text.push(stem.last..stem.last + stem.head_len);
        Some(number)
    }
}

/// Each of the methods that return a byte writes a value, adds its terms, and returns its operation.
impl Output {
    /// Takes one field, or all that is left if that is malformed. Returns its end.
    #[cold]
    fn raw(&mut self, input: &Input<'_>, rest: Range<u32>, level: Level) -> u32 {
        let field = rest.start..self.add_terms(input, rest.clone(), level).unwrap_or(rest.end);
        self.shape.push(op::RAW);
        self.number(field.end - field.start);
        self.text.push(field.clone());
        field.end
    }

    /// Adds the terms of the first field, in the way that serves for any. Returns its end.
    #[inline(never)]
    fn add_terms(&mut self, input: &Input<'_>, rest: Range<u32>, level: Level) -> Option<u32> {
        let mut fields = Fields::new(part(input.bytes, rest.clone()));
        let (field, each) = (fields.next()?, &mut |term: Term<'_>| self.terms.push(term.hash()));
        match level {
            Level::Group => term::of_group_field(input.service, field, each),
            Level::Span => term::of_span_field(input.service, field, each),
        }
        Some(rest.end - fields.rest().len() as u32)
    }

    #[inline(always)]
    fn same(&mut self, input: &Input<'_>, stem: &Stem, at: u32) -> u8 {
        if stem.last < if stem.kind == Kind::Name { self.group_start } else { self.entry_start } {
            self.add_terms(input, at..at + stem.field_len, Level::Span);
        }
        op::SAME
    }

    #[inline(always)]
    fn time(&mut self, bytes: &[u8], at: u32, is_start: bool) -> u8 {
        let time = u64::from_le_bytes(*load(bytes, at));
        let difference = time.wrapping_sub(self.start_time) as i64;
        let zigzag = (difference << 1 ^ difference >> 63) as u64;
        if is_start || zigzag >= number::LIMIT {
            self.start_time = time;
        }
        if zigzag >= number::LIMIT {
            self.noise(bytes, at..at + 8);
            return op::FAR_TIME;
        }
        number::write(&mut self.noise, zigzag);
        if is_start { op::START } else { op::TIME }
    }

    #[inline(always)]
    fn id(&mut self, bytes: &[u8], at: u32) -> u8 {
        let id = load::<8>(bytes, at);
        let slot = self.values.id_slot(u64::from_le_bytes(*id).wrapping_mul(ODD));
        let distance = self.values.distance(slot, at);
        self.values.note(slot, at);
        let number = u64::from_be_bytes(*id);
        let op = if let Some(steps) = steps_between(self.last_id, number) {
            self.noise.push(steps as u8);
            op::NEAR_ID
        } else if distance >= 8 && load(bytes, at - distance) == id {
            return self.earlier(distance);
        } else {
            self.noise.extend_from_slice(id);
            op::FAR_ID
        };
        self.last_id = number;
        op
    }

    /// An attribute's integer, boolean or double.
    #[inline(never)]
    fn scalar(&mut self, input: &Input<'_>, stem: &Stem, at: u32) -> u8 {
        let value = at + stem.head_len..at + stem.field_len;
        let mut rest = part(input.bytes, value.clone());
        match read_varint(&mut rest).filter(|_| stem.kind == Kind::Integer && rest.is_empty()) {
            Some(integer) => self.terms.push(stem.key.with_integer(integer as i64)),
            None => _ = self.add_terms(input, at..value.end, Level::Span),
        }
        self.noise(input.bytes, value)
    }

    /// An attribute's string. Its term's hash finds its repeats too.
    #[inline(never)]
    fn string(&mut self, bytes: &[u8], key: Key, value: Range<u32>) -> u8 {
        let (text, before) = (part(bytes, value.clone()), self.noise.len());
        let hash = key.with_text(text);
        self.terms.push(hash);
        let op = if hex::pack(&bytes[value.start as usize..], text.len(), &mut self.noise) {
            op::HEX
        } else if hex::pack_uuid(text, &mut self.noise) {
            op::UUID
        } else {
            return self.text(bytes, hash, value);
        };
        let slot = self.values.id_slot(hash);
        let Some(distance) = self.values.find(slot, bytes, value.start, text.len() as u32) else { return op };
        self.noise.truncate(before);
        self.earlier(distance)
    }

    #[inline(never)]
    fn name(&mut self, input: &Input<'_>, value: Range<u32>) -> u8 {
        let name = part(input.bytes, value.clone());
        term::of_operation(input.service, name, &mut |term: Term<'_>| self.terms.push(term.hash()));
        self.text(input.bytes, xxh3_64(name), value)
    }

    #[inline(never)]
    fn other(&mut self, input: &Input<'_>, at: u32, value: Range<u32>) -> u8 {
        self.add_terms(input, at..value.end, Level::Span);
        self.text(input.bytes, xxh3_64(part(input.bytes, value.clone())), value)
    }

    #[inline(never)]
    fn text(&mut self, bytes: &[u8], hash: u64, value: Range<u32>) -> u8 {
        let (at, len) = (value.start, value.end - value.start);
        if len >= SHORTEST_REPEAT
            && let Some(distance) = self.values.find(self.values.text_slot(hash), bytes, at, len)
        {
            return self.earlier(distance);
        }
        if len >= PREFIX as u32 {
            let slot = self.values.text_slot(xxh3_64(load::<PREFIX>(bytes, at)));
            let distance = self.values.distance(slot, at);
            let most = len.min(distance);
            let same = if most >= PREFIX as u32 { common_len(bytes, at - distance, at, most).min(most) } else { 0 };
            // The longer of the two serves more.
            if same < len {
                self.values.note(slot, at);
            }
            if same >= PREFIX as u32 {
                self.number(distance);
                self.number(len - same);
                self.text.push(at + same..value.end);
                return op::PREFIX;
            }
        }
        self.text.push(value);
        op::TEXT
    }

    #[inline(always)]
    fn earlier(&mut self, distance: u32) -> u8 {
        self.number(distance);
        op::EARLIER
    }

    #[inline(always)]
    fn noise(&mut self, bytes: &[u8], value: Range<u32>) -> u8 {
        match value.end - value.start {
            len @ ..=8 => push_cut(&mut self.noise, *load::<8>(bytes, value.start), len as usize),
            _ => self.noise.extend_from_slice(part(bytes, value)),
        }
        op::NOISE
    }

    #[inline(always)]
    fn number(&mut self, number: u32) {
        number::write(&mut self.noise, number.into());
    }
}
