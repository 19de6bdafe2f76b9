//! Text as numbered words.
//!
//! The new text in spans is mostly old words in a new order. A general compressor finds each of them by a search that
//! it cannot predict; here a word costs one look-up. A *word* is a run of letters and digits with what
//! follows it up to the next run, cut at [`LONGEST`] bytes.
//!
//! ```text
//! code  0, a number       that many of the letters, as they are
//!       1 to 13           a new word of that length, which is next in the letters and takes the next number
//!       14 to 191         word 0 to 177
//!       192 to 255, low   a later word, from 178 up
//! ```
//!
//! A phrase that recurs has the same codes, so the compressor still finds it among them.

use std::hint::select_unpredictable;
use std::ops::Range;

use wide::{bytemuck, u8x16};

use crate::ample::{padded, push_cut};
use crate::{ODD, number};

const LONGEST: usize = 13;
/// Longer text that has lines, such as a stack trace, repeats by whole lines, which the compressor finds better without codes.
const LONGEST_PART: usize = 768;
const VERBATIM: u8 = 0;
const FIRST_SHORT: usize = LONGEST + 1;
const FIRST_LONG: usize = 192;
const SHORT_WORDS: usize = FIRST_LONG - FIRST_SHORT;
const NUMBERED_WORDS: usize = SHORT_WORDS + ((256 - FIRST_LONG) << 8);
const MOST_PAIRS: usize = 1 << 11;
/// Text is looked at this many bytes at a time.
const WINDOW: usize = 64;
/// For the codes of a window, which has at most 32 words.
const ROOM: usize = WINDOW + 1;
/// The bytes that must follow any text.
pub const SLACK: usize = WINDOW + 16;

/// Writes words, reusing its table.
pub struct Encoder {
    pairs: Box<[Pair; MOST_PAIRS]>,
}

/// The first word with some hash, which is likely to be a common one, and the latest. Each is its bytes, padded to 13; its
/// length; and its code, whose first byte is the low.
type Pair = [[u8; 16]; 2];

impl Default for Encoder {
    fn default() -> Self {
        Self { pairs: Box::new([Pair::default(); _]) }
    }
}

/// For each length, the mask of a word's bytes, and the length in its place.
static FRAMES: [[[u8; 16]; 2]; LONGEST + 1] = {
    let (mut frames, mut len) = ([[[0; 16]; 2]; LONGEST + 1], 0);
    while len <= LONGEST {
        frames[len] = [((1u128 << (8 * len)) - 1).to_le_bytes(), ((len as u128) << (8 * LONGEST)).to_le_bytes()];
        len += 1;
    }
    frames
};

/// A bit at the end of each word that is sure to end within the window, where the text has `left` bytes.
#[inline(always)]
fn word_ends(window: &[u8; SLACK], left: usize) -> u64 {
    let bits = |bytes: &[u8; 16]| {
        let bytes = u8x16::from_array(*bytes);
        let past = |bytes: u8x16, first, last| (bytes - u8x16::splat(first)).saturating_sub(u8x16::splat(last - first));
        let strays = past(bytes | u8x16::splat(0x20), b'a', b'z').min(past(bytes, b'0', b'9'));
        u64::from((strays.simd_eq(u8x16::ZERO) | bytes).to_bitmask())
    };
    let is_letter = window[..WINDOW].as_chunks().0.iter().rev().fold(0, |all, bytes| all << 16 | bits(bytes));
    match is_letter & !(is_letter << 1) & !1 {
        ends if left < WINDOW => (ends | 1 << left) & u64::MAX >> (WINDOW - 1 - left),
        0 => 1 << (WINDOW / LONGEST * LONGEST),
        ends => ends,
    }
}

impl Encoder {
    /// Appends some parts of each buffer. Every part has [`SLACK`] bytes after it.
    pub fn encode(&mut self, texts: [(&[u8], &[Range<u32>]); 2], codes: &mut Vec<u8>, letters: &mut Vec<u8>) {
        let parts = texts.into_iter().flat_map(|(bytes, parts)| parts.iter().map(move |part| (bytes, part)));
        let len: usize = parts.clone().map(|(_, part)| part.len()).sum();
        let last_pair = ((len / 4).next_power_of_two() - 1) % MOST_PAIRS;
        self.pairs[..=last_pair].fill(Pair::default());
        let mut table = Table { pairs: &mut self.pairs, last_pair, count: 0, letters };
        for (bytes, part) in parts {
            if part.len() > LONGEST_PART && bytes[part.start as usize..][..LONGEST_PART].contains(&b'\n') {
                codes.push(VERBATIM);
                number::write(codes, part.len() as u64);
                table.letters.extend_from_slice(&bytes[part.start as usize..part.end as usize]);
                continue;
            }
            let mut at = part.start as usize;
            while at < part.end as usize {
                let window = bytes[at..].first_chunk().expect("slack follows");
                at += table.encode(window, word_ends(window, part.end as usize - at), codes);
            }
        }
    }
}

struct Table<'a> {
    pairs: &'a mut [Pair; MOST_PAIRS],
    /// A short text uses only the first pairs, so that it need not clear them all.
    last_pair: usize,
    count: usize,
    letters: &'a mut Vec<u8>,
}

impl Table<'_> {
    /// Returns the end of the last word.
    #[inline(always)]
    fn encode(&mut self, window: &[u8; SLACK], mut ends: u64, codes: &mut Vec<u8>) -> usize {
        let (before, mut written, mut start) = (codes.len(), 0, 0);
        codes.extend_from_slice(&[0; ROOM]);
        let room: &mut [u8; ROOM] = codes[before..].first_chunk_mut().expect("it was just added");
        while ends != 0 {
            let mut len = ends.trailing_zeros() as usize - start;
            if len > LONGEST {
                std::hint::cold_path();
                len = LONGEST;
            } else {
                ends &= ends - 1;
            }
            let ample = u8x16::from_array(*window[start % WINDOW..].first_chunk().expect("slack follows"));
            let word = ample & u8x16::from_array(FRAMES[len][0]) | u8x16::from_array(FRAMES[len][1]);
            let [low, high]: [u64; 2] = bytemuck::cast(word);
            let pair = &mut self.pairs[((low ^ high).wrapping_mul(ODD) >> 53) as usize & self.last_pair];
            // One branch serves both slots, since which of them has a word cannot be predicted. No word's code is zero.
            let code_in = |slot: &[u8; 16]| {
                let is_it = u8x16::from_array(*slot).simd_eq(word).to_bitmask() & 0x3fff == 0x3fff;
                select_unpredictable(is_it, u16::from_le_bytes([slot[14], slot[15]]), 0)
            };
            let known = code_in(&pair[0]) | code_in(&pair[1]);
            let code = if known != 0 {
                known.to_le_bytes()
            } else {
                if self.count < NUMBERED_WORDS {
                    let slot = &mut pair[usize::from(pair[0][LONGEST] != 0)];
                    *slot = word.to_array();
                    slot[14..].copy_from_slice(&code(self.count));
                    self.count += 1;
                }
                push_cut(self.letters, word.to_array(), len);
                [len as u8, 0]
            };
            room[written % WINDOW..][..2].copy_from_slice(&code);
            written += 1 + usize::from(usize::from(code[0]) >= FIRST_LONG);
            start += len;
        }
        codes.truncate(before + written);
        start
    }
}

#[inline(always)]
fn code(number: usize) -> [u8; 2] {
    let long = (number + (FIRST_LONG << 8) - SHORT_WORDS) as u16;
    if number < SHORT_WORDS { [(FIRST_SHORT + number) as u8, 0] } else { long.to_be_bytes() }
}

/// The text that was encoded.
pub fn decode(mut codes: &[u8], letters: &[u8]) -> Option<Vec<u8>> {
    let mut text = Vec::with_capacity(letters.len() + 8 * codes.len());
    let mut words = Vec::with_capacity(FIRST_SHORT + NUMBERED_WORDS.min(letters.len() / 4) + WINDOW);
    words.resize(FIRST_SHORT, [0; 16]);
    let (mut decoder, mut room) = (Decoder { words, letters }, [0; _]);
    while let Some((&first, mut rest)) = codes.split_first() {
        if first == VERBATIM {
            text.extend_from_slice(decoder.letters.split_off(..number::read(&mut rest)? as usize)?);
            codes = rest;
        } else {
            let (taken, len) = decoder.decode(&padded(codes), &mut room)?;
            text.extend_from_slice(room.get(..len)?);
            codes = codes.get(taken..)?;
        }
    }
    Some(text)
}

struct Decoder<'a> {
    /// By its number plus [`FIRST_SHORT`], each word's bytes, with its length in the last.
    words: Vec<[u8; 16]>,
    /// Those that are unread.
    letters: &'a [u8],
}

/// A bit for each byte of the window that is at most this.
#[inline(always)]
fn at_most(window: &[u8], most: usize) -> u64 {
    let bits = |bytes: &[u8; 16]| {
        u8x16::from_array(*bytes).saturating_sub(u8x16::splat(most as u8)).simd_eq(u8x16::ZERO).to_bitmask()
    };
    window.as_chunks().0.iter().rev().fold(0, |all, bytes| all << 16 | u64::from(bits(bytes)))
}

/// A bit at the start of each code, given one for each byte that could begin a long code. In a run of such bytes every second one
/// begins a code. The sum's carry clears the runs that begin at an odd place, which tells them from the others.
#[inline(always)]
fn code_starts(high: u64) -> u64 {
    const EVEN: u64 = 0x5555_5555_5555_5555;
    let in_even_runs = high & high.wrapping_add(high & !(high << 1) & !EVEN);
    !((in_even_runs & EVEN | high & !in_even_runs & !EVEN) << 1)
}

impl Decoder<'_> {
    /// Decodes most of a window's codes, up to the first zero. Returns their length and that of their text. It finds all the codes
    /// and their words' numbers first, so that no word waits for the one before it.
    #[inline(never)]
    fn decode(&mut self, codes: &[u8; WINDOW + 1], room: &mut [u8; 16 * WINDOW + 16]) -> Option<(usize, usize)> {
        let starts = code_starts(!at_most(codes, FIRST_LONG - 1));
        let taken = (starts & at_most(codes, VERBATIM.into())).trailing_zeros().min(starts.ilog2());
        let mut starts = starts & !(u64::MAX << taken);
        let mut numbers: [u16; WINDOW] = std::array::from_fn(|at| {
            let long = u16::from_be_bytes([codes[at], codes[at + 1]]).wrapping_sub(255 * FIRST_LONG as u16);
            select_unpredictable(usize::from(codes[at]) < FIRST_LONG, codes[at].into(), long)
        });
        let mut new = starts & at_most(codes, LONGEST);
        while new != 0 {
            let (at, mut word) = (new.trailing_zeros() as usize, padded(self.letters));
            self.letters.split_off(..codes[at].into())?;
            (word[15], numbers[at]) = (codes[at], self.words.len() as u16);
            self.words.push(word);
            new &= new - 1;
        }
        let (words, mut len) = (&self.words[..], 0);
        while starts != 0 {
            let word = words.get(usize::from(numbers[starts.trailing_zeros() as usize]))?;
            room[len % (16 * WINDOW)..][..16].copy_from_slice(word);
            (len, starts) = (len + usize::from(word[15]), starts & (starts - 1));
        }
        self.words.truncate(FIRST_SHORT + NUMBERED_WORDS);
        Some((taken as usize, len))
    }
}

#[test]
fn a_code_starts_wherever_no_long_one_has_just_started() {
    for high in (0..100_000u64).map(|seed| seed.wrapping_mul(ODD) | seed.wrapping_mul(ODD).rotate_left(seed as u32)) {
        let starts = std::iter::successors(Some(0), |&at| (at < 64).then(|| at + 1 + (high >> at & 1)));
        assert_eq!(code_starts(high), starts.filter(|&at| at < 64).map(|at| 1 << at).sum(), "{high:b}");
    }
}
