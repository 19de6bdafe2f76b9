//! The strings of the block that is being written. Each is stored once, and may begin as an earlier one does.

use std::ops::Range;

use backtrail_model::proto::write_varint;
use backtrail_span::same;
use xxhash_rust::xxh3::xxh3_64;

use super::code;
use crate::spans::common_len;
use crate::{number, words};

const SLOTS: usize = 1 << 14;
/// A string is also found by this many of its first bytes: statements and URLs start alike and end differently.
const PREFIX: usize = 32;

pub struct Strings {
    /// The strings end to end. A candidate for the next one is written after them.
    pub bytes: Vec<u8>,
    known: Vec<Known>,
    /// The number of the latest string with each hash, or with each hash of its prefix. It may be stale.
    slots: Box<[u32; SLOTS]>,
    /// The parts of `bytes` that are stored.
    new_text: Vec<Range<u32>>,
}

#[derive(Clone, Copy)]
struct Known {
    start: u32,
    len: u32,
    hash: u32,
    prefix_hash: u32,
}

impl Default for Strings {
    fn default() -> Self {
        Self { bytes: Vec::new(), known: Vec::new(), slots: Box::new([0; _]), new_text: Vec::new() }
    }
}

#[inline(always)]
fn slot_of(hash: u64) -> usize {
    (hash >> 48) as usize % SLOTS
}

impl Strings {
    pub fn begin_block(&mut self) {
        self.bytes.clear();
        self.known.clear();
        self.new_text.clear();
        // Stale slots would do no harm, but filling them in order brings them into the cache for far less than misses do.
        self.slots.fill(0);
    }

    /// Writes a string whose xxh3 is `hash`.
    #[inline(always)]
    pub fn write(&mut self, (text, hash): (&[u8], u64), shape: &mut Vec<u8>, noise: &mut Vec<u8>) {
        if !self.write_known(text, hash, shape) {
            let start = self.bytes.len();
            self.bytes.extend_from_slice(text);
            self.write_new(start, hash, shape, noise);
        }
    }

    /// Writes the string that has been appended to `bytes` from `start` on, and returns its xxh3.
    #[inline(never)]
    pub fn write_last(&mut self, start: usize, shape: &mut Vec<u8>, noise: &mut Vec<u8>) -> u64 {
        let hash = xxh3_64(&self.bytes[start..]);
        match self.write_known(&self.bytes[start..], hash, shape) {
            true => self.bytes.truncate(start),
            false => self.write_new(start, hash, shape, noise),
        }
        hash
    }

    /// Returns false, and writes nothing, if the block lacks the string.
    #[inline(always)]
    fn write_known(&self, text: &[u8], hash: u64, shape: &mut Vec<u8>) -> bool {
        let number = self.slots[slot_of(hash)];
        let known = self.known.get(number as usize).filter(|known| known.hash == hash as u32);
        let is_known = known.is_some_and(|known| same(&self.bytes[known.start as usize..][..known.len as usize], text));
        if is_known {
            write_varint(shape, code::KNOWN_STRING + 2 * u64::from(number));
        }
        is_known
    }

    #[inline(never)]
    fn write_new(&mut self, start: usize, hash: u64, shape: &mut Vec<u8>, noise: &mut Vec<u8>) {
        let text = &self.bytes[start..];
        let prefix_hash = text.first_chunk::<PREFIX>().map(|prefix| !xxh3_64(prefix));
        let (start, len) = (start as u32, text.len() as u32);
        let new = Known { start, len, hash: hash as u32, prefix_hash: prefix_hash.unwrap_or(0) as u32 };
        let base = prefix_hash.and_then(|hash| self.find_base(new, slot_of(hash)));
        let kept = base.map_or(0, |(_, kept)| kept);
        shape.push(code::NEW_STRING as u8);
        write_varint(shape, 2 * u64::from(len - kept) + u64::from(base.is_some()));
        if let Some((base, kept)) = base {
            number::write(noise, base.into());
            number::write(noise, kept.into());
        }
        self.new_text.extend((kept < len).then_some(start + kept..start + len));
        self.slots[slot_of(hash)] = self.known.len() as u32;
        self.known.push(new);
    }

    /// An earlier string that begins as the new one does, and how many bytes they share.
    #[inline(always)]
    fn find_base(&mut self, new: Known, slot: usize) -> Option<(u32, u32)> {
        let number = self.slots[slot];
        let base = self.known.get(number as usize).filter(|base| base.prefix_hash == new.prefix_hash);
        let kept = base.map_or(0, |base| {
            let (most, end) = (base.len.min(new.len), self.bytes.len());
            self.bytes.extend_from_slice(&[0; 2 * PREFIX]);
            let same = common_len(&self.bytes, base.start, new.start, most);
            self.bytes.truncate(end);
            same.min(most)
        });
        // The longer of the two serves more.
        if kept < new.len {
            self.slots[slot] = self.known.len() as u32;
        }
        (kept >= PREFIX as u32).then_some((number, kept))
    }

    /// The buffer, with slack at its end, and its parts that are to be stored.
    pub fn finish(&mut self) -> (&[u8], &[Range<u32>]) {
        self.bytes.extend_from_slice(&[0; words::SLACK]);
        (&self.bytes, &self.new_text)
    }
}
