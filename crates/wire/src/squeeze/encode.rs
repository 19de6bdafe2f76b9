//! The encoder. Its reading of records is only a guess at where repeats begin and end: every operation is checked
//! against the bytes that it stands for, so any input comes back unchanged.

use backtrail_model::proto::{read_varint, write_varint};
use backtrail_model::record::{self, kind};

use super::phrases::{Found, Phrases, RUN_KEY};
use super::{
    COPY, END_TAG, END_TIME, HEADER_LEN, HEX, LONG, OVERHEAD, PART, PHRASE, RAW, SHORTEST_PACKED_TEXT, START_TAG,
    START_TIME, TEXT,
};

/// The protobuf tags of a span's ID, its parent's and an attribute.
const ID_TAG: u8 = 2 << 3 | 2;
const PARENT_TAG: u8 = 4 << 3 | 2;
const ATTRIBUTE_TAG: u8 = 9 << 3 | 2;
const STRING_TAG: u8 = 1 << 3 | 2;
/// Anything shorter is not worth an operation.
const SHORTEST_PHRASE: usize = 5;
const SHORTEST_TEXT: usize = 12;
const STALE_AFTER: usize = 4_096;
/// A larger buffer is not kept for the next block.
const KEPT_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub struct Encoder {
    phrases: Phrases,
    text: Vec<u8>,
}

impl Encoder {
    /// The dictionary grows to `capacity` bytes, at most [`super::LARGEST_DICTIONARY`].
    pub fn new(capacity: usize) -> Self {
        Self { phrases: Phrases::new(capacity), text: Vec::new() }
    }

    /// It only grows, so the latest serves every block since [`Encoder::load`].
    pub fn dictionary(&self) -> &[u8] {
        &self.phrases.dictionary
    }

    pub fn load(&mut self, dictionary: Vec<u8>) {
        self.phrases.load(dictionary);
    }

    /// Whether a new dictionary would do better: this one has turned many phrases away since that was last said.
    pub fn take_stale(&mut self) -> bool {
        let is_stale = self.phrases.turned_away >= STALE_AFTER;
        if is_stale {
            self.phrases.turned_away = 0;
        }
        is_stale
    }

    /// Worth a call before several KiB are encoded by a process that has slept, and so has lost its caches.
    pub fn warm(&self) {
        self.phrases.warm();
    }

    /// Replaces `out`.
    pub fn encode(&mut self, raw: &[u8], out: &mut Vec<u8>) {
        out.clear();
        self.begin_group();
        self.append(raw, out);
    }

    /// A field must turn up in several groups of blocks to enter the dictionary.
    pub fn begin_group(&mut self) {
        self.phrases.block = self.phrases.block.wrapping_add(1);
    }

    /// Appends a block of the present group. It decodes without the others.
    pub fn append(&mut self, raw: &[u8], out: &mut Vec<u8>) {
        self.text.clear();
        self.text.shrink_to(KEPT_BYTES);
        let (start, operations) = (out.len(), out.len() + HEADER_LEN);
        out.resize(operations, 0);
        let mut pass = Pass { raw, done: 0, high: None, phrases: &mut self.phrases, out, text: &mut self.text };
        let mut at = 0;
        while let Some(end) = pass.record(at) {
            at = end;
        }
        pass.skip_to(raw.len(), raw.len());
        let high = pass.high.unwrap_or_default();
        let mut operations_end = out.len();
        if self.text.len() < SHORTEST_PACKED_TEXT {
            out.extend_from_slice(&self.text);
        } else {
            out.resize(operations_end + lz4_flex::block::get_maximum_output_size(self.text.len()), 0);
            let packed = lz4_flex::block::compress_into(&self.text, &mut out[operations_end..]);
            out.truncate(operations_end + packed.expect("the buffer has room for the worst case"));
        }
        if out.len() - start > raw.len() + OVERHEAD {
            out.truncate(operations);
            self.text.clear();
            operation(out, RAW, raw.len());
            out.extend_from_slice(raw);
            operations_end = out.len();
        }
        let lengths = [operations_end - operations, self.text.len()].map(|len| (len as u32).to_le_bytes());
        out[start..operations].copy_from_slice([lengths[0], lengths[1], high].as_flattened());
    }
}

#[inline]
fn operation(out: &mut Vec<u8>, code: u8, count: usize) {
    if count < LONG.into() {
        out.push(code | count as u8);
    } else {
        out.push(code | LONG);
        write_varint(out, count as u64);
    }
}

/// Sixteen lower-case hex digits as eight bytes, each with a digit of the first half and one of the second.
#[inline]
pub fn pack_hex(digits: &[u8; 16]) -> Option<[u8; 8]> {
    const ONES: u64 = u64::MAX / 255;
    let (halves, _) = digits.as_chunks();
    let nibbles = |half: [u8; 8]| {
        let text = u64::from_le_bytes(half);
        let nibbles = ((text & (0x0f * ONES)) + 9 * (text >> 6 & ONES)) & (0x0f * ONES);
        (nibbles, text ^ super::decode::digits_of(nibbles))
    };
    let ((low, low_error), (high, high_error)) = (nibbles(halves[0]), nibbles(halves[1]));
    (low_error | high_error == 0).then(|| (low | high << 4).to_le_bytes())
}

/// One pass over a block. Bytes that no operation claims go out as they are, before the next that does.
struct Pass<'a> {
    raw: &'a [u8],
    /// The operations so far stand for this many bytes.
    done: usize,
    high: Option<[u8; 4]>,
    phrases: &'a mut Phrases,
    out: &'a mut Vec<u8>,
    text: &'a mut Vec<u8>,
}

impl Pass<'_> {
    /// Makes way for an operation that stands for `at..end`.
    #[inline(always)]
    fn skip_to(&mut self, at: usize, end: usize) {
        if at > self.done {
            let (len, rest) = (at - self.done, &self.raw[self.done..]);
            operation(self.out, RAW, len);
            // A copy of a fixed length needs no call.
            if let (..=32, Some(ample)) = (len, rest.first_chunk::<32>()) {
                self.out.extend_from_slice(ample);
                self.out.truncate(self.out.len() - 32 + len);
            } else {
                self.out.extend_from_slice(&rest[..len]);
            }
        }
        self.done = end;
    }

    #[inline(always)]
    fn refer(&mut self, found: Option<Found>, at: usize, end: usize) -> bool {
        let Some(found) = found else { return false };
        self.skip_to(at, end);
        match found {
            Found::Phrase(place) => self.out.extend_from_slice(&[PHRASE | (place >> 8) as u8, place as u8]),
            Found::Earlier(distance) => {
                operation(self.out, COPY, end - at);
                self.out.extend_from_slice(&distance.to_le_bytes());
            }
        }
        true
    }

    /// Returns whether the bytes were a repeat.
    #[inline]
    fn repeat(&mut self, at: usize, end: usize) -> bool {
        let found = if end >= at + SHORTEST_PHRASE { self.phrases.find(self.raw, at, end) } else { None };
        self.refer(found, at, end)
    }

    #[inline]
    fn id<const N: usize>(&mut self, at: usize) {
        let found = self.raw[at..].first_chunk::<N>().and_then(|id| self.phrases.find_in_block(self.raw, at, id));
        self.refer(found, at, at + N);
    }

    #[inline(always)]
    fn text(&mut self, at: usize, end: usize) {
        if end >= at + SHORTEST_TEXT {
            self.skip_to(at, end);
            operation(self.out, TEXT, end - at);
            self.text.extend_from_slice(&self.raw[at..end]);
        }
    }

    /// Long values, such as statements and URLs, often start alike and end differently.
    #[inline]
    fn runs(&mut self, mut at: usize, end: usize) {
        while let Some((place, len)) = self.phrases.find_run(self.raw, at, end) {
            self.skip_to(at, at + len);
            self.out.extend_from_slice(&[PART, place as u8, (place >> 8) as u8]);
            write_varint(self.out, len as u64);
            at += len;
        }
        self.text(at, end);
    }

    /// Returns the end of the record, if there is one at `at`.
    #[inline]
    fn record(&mut self, at: usize) -> Option<usize> {
        let &[a, b, c, kind] = self.raw[at..].first_chunk()?;
        let (body, end) = (at + record::HEADER_LEN, at + u32::from_le_bytes([a, b, c, 0]) as usize);
        let bytes = self.raw.get(body..end)?;
        self.repeat(at, at + 8);
        self.id::<24>(at + 8);
        match kind {
            kind::SPAN => {
                let mut at = body;
                while let Some(next) = self.field(at, end) {
                    at = next;
                }
                self.text(at, end);
            }
            kind::BEGIN if bytes.len() > 16 => _ = self.repeat(body + 17 + usize::from(bytes[16]), end),
            kind::CALL if bytes.len() > 12 => {
                self.id::<8>(body);
                if !self.repeat(body + 12, end) {
                    self.repeat(body + 13 + usize::from(bytes[12]), end);
                }
            }
            _ => {}
        }
        Some(end)
    }

    /// Returns the end of the span's field at `at`, if it is well formed.
    #[inline]
    fn field(&mut self, at: usize, span_end: usize) -> Option<usize> {
        let mut rest = &self.raw[at..span_end];
        let tag = *rest.first()?;
        let len = if let &[..0x80, len @ ..0x80, ref after @ ..] = rest
            && tag & 7 == 2
        {
            rest = after;
            len.into()
        } else {
            read_varint(&mut rest)?;
            match tag & 7 {
                0 => read_varint(&mut rest).map(|_| 0)?,
                1 => 8,
                2 => read_varint(&mut rest)? as usize,
                5 => 4,
                _ => return None,
            }
        };
        let (value, start) = (rest.get(..len)?, span_end - rest.len());
        let end = start + len;
        match (tag, value) {
            (ATTRIBUTE_TAG, &[STRING_TAG, key_len @ ..0x80, ..]) => {
                self.attribute(at, start + 2 + usize::from(key_len), end)
            }
            (START_TAG | END_TAG, &[a, b, c, d, e, f, g, h])
                if *self.high.get_or_insert([e, f, g, h]) == [e, f, g, h] =>
            {
                self.skip_to(at, end);
                self.out.extend_from_slice(&[if tag == START_TAG { START_TIME } else { END_TIME }, a, b, c, d]);
            }
            (ID_TAG, _) => {}
            (PARENT_TAG, [_, _, _, _, _, _, _, _]) if start == at + 2 => self.id::<10>(at),
            _ if tag & 7 == 2 && !self.repeat(at, end) => self.text(at, end),
            _ => {}
        }
        Some(end)
    }

    /// An attribute that is not a repeat as a whole has a head that is: its key and the lengths around it.
    #[inline]
    fn attribute(&mut self, at: usize, key_end: usize, end: usize) {
        let value = match self.raw.get(key_end..end) {
            Some([_, ..0x80, STRING_TAG, _, ..]) => key_end + 4,
            Some([_, 0x80..=0xff, _, STRING_TAG, _, _, ..]) => key_end + 6,
            _ => end.min(key_end + 3),
        };
        let (chunks, _) = self.raw[value..end].as_chunks::<16>();
        let Some(first) = chunks.first().and_then(pack_hex) else {
            if end - value >= 2 * RUN_KEY || !self.repeat(at, end) {
                self.repeat(at, value);
                self.runs(value, end);
            }
            return;
        };
        self.repeat(at, value);
        self.skip_to(value, value);
        let mut rest = chunks[1..].iter().map_while(pack_hex);
        let mut next = Some(first);
        while let Some(packed) = next {
            let (place, mut count) = (self.out.len(), 1);
            self.out.push(HEX);
            self.out.extend_from_slice(&packed);
            next = rest.next();
            while let (Some(packed), ..30) = (next, count) {
                self.out.extend_from_slice(&packed);
                (next, count) = (rest.next(), count + 1);
            }
            self.out[place] |= count;
            self.done += 16 * usize::from(count);
        }
        self.text(self.done, end);
    }
}
