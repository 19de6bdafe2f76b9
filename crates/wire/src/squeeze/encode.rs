//! The encoder. Its reading of records is only a guess at where repeats begin and end: every operation is checked
//! against the bytes that it stands for, so any input comes back unchanged.

use std::ops::Range;

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::proto::read_varint;
use backtrail_model::record::{self, kind};

use super::hex::pack_hex;
use super::phrases::{BLOCKS_TO_ADMIT, Found, Phrases, RUN_KEY};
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
    blocks_for_head: u8,
}

impl Encoder {
    /// The dictionary grows to `capacity` bytes, at most [`super::LARGEST_DICTIONARY`].
    pub fn new(capacity: usize) -> Self {
        Self { phrases: Phrases::new(capacity), text: Vec::new(), blocks_for_head: BLOCKS_TO_ADMIT }
    }

    /// For a dictionary that is sent to many readers. The heads of records and attributes come in a form for each
    /// length, and only the frequent forms are worth that.
    pub fn sparing(capacity: usize) -> Self {
        Self { blocks_for_head: 4 * BLOCKS_TO_ADMIT, ..Self::new(capacity) }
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
        out.resize(start + raw.len() + OVERHEAD + SLACK, 0);
        let cursor = Cursor::new(&mut out[operations..]);
        let (phrases, text, blocks_for_head) = (&mut self.phrases, &mut self.text, self.blocks_for_head);
        let pass = Pass { raw, done: 0, high: None, phrases, blocks_for_head, out: cursor, text };
        let squeezed = pass.run().filter(|&(operations_len, _)| {
            out.truncate(operations + operations_len);
            append_text(&self.text, out);
            out.len() - start <= raw.len() + OVERHEAD
        });
        let (operations_len, high) = squeezed.unwrap_or_else(|| {
            self.text.clear();
            out.resize(start + raw.len() + OVERHEAD, 0);
            let mut cursor = Cursor::new(&mut out[operations..]);
            put_raw(&mut cursor, raw, raw.len()).expect("the overhead allows for one operation");
            let len = cursor.len();
            out.truncate(operations + len);
            (len, [0; 4])
        });
        let lengths = [operations_len, self.text.len()].map(|len| (len as u32).to_le_bytes());
        out[start..operations].copy_from_slice([lengths[0], lengths[1], high].as_flattened());
    }
}

fn append_text(text: &[u8], out: &mut Vec<u8>) {
    if text.len() < SHORTEST_PACKED_TEXT {
        return out.extend_from_slice(text);
    }
    let start = out.len();
    out.resize(start + lz4_flex::block::get_maximum_output_size(text.len()), 0);
    let packed = lz4_flex::block::compress_into(text, &mut out[start..]);
    out.truncate(start + packed.expect("the buffer has room for the worst case"));
}

#[inline(always)]
fn operation(out: &mut Cursor<'_>, code: u8, count: usize) -> Option<()> {
    if count < LONG.into() {
        return out.put([code | count as u8]);
    }
    out.put([code | LONG])?;
    out.put_varint(count)
}

/// The first `len` of `bytes`, as they are. A count of zero would be another operation.
#[inline(always)]
fn put_raw(out: &mut Cursor<'_>, bytes: &[u8], len: usize) -> Option<()> {
    if len > 0 {
        operation(out, RAW, len)?;
        out.put_start(bytes, len)?;
    }
    Some(())
}

/// The start of a field's value and its end, if `bytes` begin with a whole field.
#[inline(always)]
fn field_bounds(bytes: &[u8]) -> Option<(usize, usize)> {
    let (start, len) = match *bytes {
        [tag @ ..0x80, len @ ..0x80, ..] if tag & 7 == 2 => (2, len.into()),
        [tag @ ..0x80, low, high @ ..0x80, ..] if tag & 7 == 2 => (3, usize::from(low & 0x7f) | usize::from(high) << 7),
        [tag @ ..0x80, ..0x80, ..] if tag & 7 == 0 => (2, 0),
        _ => unusual_field(bytes)?,
    };
    (len <= bytes.len() - start).then(|| (start, start + len))
}

/// The start of the value and its length.
#[inline(never)]
fn unusual_field(bytes: &[u8]) -> Option<(usize, usize)> {
    let mut rest = bytes;
    let len = match read_varint(&mut rest)? & 7 {
        0 => read_varint(&mut rest).map(|_| 0)?,
        1 => 8,
        2 => read_varint(&mut rest)? as usize,
        5 => 4,
        _ => return None,
    };
    Some((bytes.len() - rest.len(), len))
}

/// One pass over a block. Bytes that no operation claims go out as they are, before the next that does.
///
/// It is all one function once inlined, so that its positions stay in registers. `None` means that the operations
/// have outgrown the block.
struct Pass<'a> {
    raw: &'a [u8],
    /// The operations so far stand for this many bytes.
    done: usize,
    high: Option<[u8; 4]>,
    phrases: &'a mut Phrases,
    blocks_for_head: u8,
    out: Cursor<'a>,
    text: &'a mut Vec<u8>,
}

impl Pass<'_> {
    /// Returns the length of the operations, and the high half of times.
    #[inline(always)]
    fn run(mut self) -> Option<(usize, [u8; 4])> {
        let mut at = 0;
        while let Some(&[a, b, c, kind]) = self.raw[at..].first_chunk()
            && let end = at + u32::from_le_bytes([a, b, c, 0]) as usize
            && (at + record::HEADER_LEN..=self.raw.len()).contains(&end)
        {
            self.record(kind, at, end)?;
            at = end;
        }
        self.skip_to(self.raw.len(), self.raw.len())?;
        Some((self.out.len(), self.high.unwrap_or_default()))
    }

    /// Makes way for an operation that stands for `at..end`.
    #[inline(always)]
    fn skip_to(&mut self, at: usize, end: usize) -> Option<()> {
        let done = std::mem::replace(&mut self.done, end);
        if at > done { put_raw(&mut self.out, &self.raw[done..], at - done) } else { Some(()) }
    }

    #[inline(always)]
    fn refer(&mut self, found: Option<Found>, at: usize, end: usize) -> Option<bool> {
        let Some(found) = found else { return Some(false) };
        self.skip_to(at, end)?;
        match found {
            Found::Phrase(place) => self.out.put((u16::from(PHRASE) << 8 | place).to_be_bytes())?,
            Found::Earlier(distance) => {
                operation(&mut self.out, COPY, end - at)?;
                self.out.put(distance.to_le_bytes())?;
            }
        }
        Some(true)
    }

    /// Returns whether the bytes were a repeat.
    #[inline(always)]
    fn repeat(&mut self, at: usize, end: usize) -> Option<bool> {
        let found =
            if end >= at + SHORTEST_PHRASE { self.phrases.find(self.raw, at, end, BLOCKS_TO_ADMIT) } else { None };
        self.refer(found, at, end)
    }

    /// Bytes with lengths among them. Where those are unusual, the part between them is still a repeat.
    #[inline(always)]
    fn head(&mut self, whole: Range<usize>, between: Range<usize>) -> Option<()> {
        let (mut part, mut found) =
            (whole.clone(), self.phrases.find(self.raw, whole.start, whole.end, self.blocks_for_head));
        if found.is_none() && between.len() >= SHORTEST_PHRASE && between.end <= whole.end {
            (found, part) = (self.phrases.find_any(self.raw, between.start, between.end, BLOCKS_TO_ADMIT), between);
        }
        self.refer(found, part.start, part.end).map(drop)
    }

    #[inline(always)]
    fn id<const N: usize>(&mut self, at: usize) -> Option<()> {
        let found = self.phrases.find_in_block::<N>(self.raw, at);
        self.refer(found, at, at + N).map(drop)
    }

    #[inline(always)]
    fn text(&mut self, at: usize, end: usize) -> Option<()> {
        if end >= at + SHORTEST_TEXT {
            self.skip_to(at, end)?;
            operation(&mut self.out, TEXT, end - at)?;
            self.text.extend_from_slice(&self.raw[at..end]);
        }
        Some(())
    }

    /// Long values, such as statements and URLs, often start alike and end differently.
    #[inline(always)]
    fn runs(&mut self, mut at: usize, end: usize) -> Option<()> {
        while end >= at + RUN_KEY
            && let Some((place, len)) = self.phrases.find_run(self.raw, at, end)
        {
            self.skip_to(at, at + len)?;
            self.out.put([PART, place as u8, (place >> 8) as u8])?;
            self.out.put_varint(len)?;
            at += len;
        }
        self.text(at, end)
    }

    #[inline(always)]
    fn record(&mut self, kind: u8, at: usize, end: usize) -> Option<()> {
        let body = at + record::HEADER_LEN;
        let bytes = &self.raw[body..end];
        self.head(at..at + 8, at + 3..at + 8)?;
        self.id::<24>(at + 8)?;
        match kind {
            kind::SPAN => self.span(body, end)?,
            kind::BEGIN if bytes.len() > 20 => _ = self.repeat(body + 21 + usize::from(bytes[20]), end)?,
            kind::CALL if bytes.len() > 12 => {
                self.id::<8>(body)?;
                if !self.repeat(body + 12, end)? {
                    self.repeat(body + 13 + usize::from(bytes[12]), end)?;
                }
            }
            _ => {}
        }
        Some(())
    }

    #[inline(always)]
    fn span(&mut self, mut at: usize, span_end: usize) -> Option<()> {
        loop {
            let rest = &self.raw[at..span_end];
            if let &[tag @ (START_TAG | END_TAG), a, b, c, d, e, f, g, h, ..] = rest {
                if *self.high.get_or_insert([e, f, g, h]) == [e, f, g, h] {
                    self.skip_to(at, at + 9)?;
                    self.out.put([if tag == START_TAG { START_TIME } else { END_TIME }, a, b, c, d])?;
                }
                at += 9;
                continue;
            }
            let Some((start, len)) = field_bounds(rest) else { return self.text(at, span_end) };
            let end = at + len;
            match (rest[0], &rest[start..len]) {
                (ATTRIBUTE_TAG, &[STRING_TAG, key_len @ ..0x80, ..]) => {
                    self.attribute(at, at + start..at + start + 2 + usize::from(key_len), end)?;
                }
                (ID_TAG, _) => {}
                (PARENT_TAG, _) if (start, len) == (2, 10) => self.id::<10>(at)?,
                (tag, _) if tag & 7 == 2 && !self.repeat(at, end)? => self.text(at, end)?,
                _ => {}
            }
            at = end;
        }
    }

    /// An attribute that is not a repeat as a whole has a head that is: its key and the lengths around it.
    #[inline(always)]
    fn attribute(&mut self, at: usize, key: Range<usize>, end: usize) -> Option<()> {
        let key_end = key.end;
        let value = match self.raw.get(key_end..end) {
            Some([_, ..0x80, STRING_TAG, _, ..]) => key_end + 4,
            Some([_, 0x80..=0xff, _, STRING_TAG, _, _, ..]) => key_end + 6,
            _ => end.min(key_end + 3),
        };
        let (chunks, _) = self.raw[value..end].as_chunks::<16>();
        let first = chunks.first().and_then(pack_hex);
        if first.is_none() && end - value < 2 * RUN_KEY && self.repeat(at, end)? {
            return Some(());
        }
        self.head(at..value, key.start..key_end + 1)?;
        let Some(first) = first else { return self.runs(value, end) };
        self.skip_to(value, value + 16)?;
        let (mut place, mut count) = (self.out.len(), 1);
        self.out.put([HEX])?;
        self.out.put(first)?;
        for chunk in &chunks[1..] {
            let Some(packed) = pack_hex(chunk) else { break };
            if count == LONG - 1 {
                self.out.amend(place, count);
                (place, count) = (self.out.len(), 0);
                self.out.put([HEX])?;
            }
            self.out.put(packed)?;
            (count, self.done) = (count + 1, self.done + 16);
        }
        self.out.amend(place, count);
        self.text(self.done, end)
    }
}
