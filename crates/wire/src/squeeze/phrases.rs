//! The encoder's memory: the dictionary, and the fields that it has seen lately.

use xxhash_rust::xxh3::xxh3_64;

use super::warm;

const SHORT: usize = 32;
const RECENT: usize = 2_048;
/// A field enters the dictionary in this many blocks' time, so that one request's IDs do not.
pub const BLOCKS_TO_ADMIT: u8 = 3;
const LONGEST_PHRASE: usize = 2_048;
/// A *run* is a phrase from a long value. It is found by its first bytes, and serves for as far as it matches.
pub const RUN_KEY: usize = SHORT;
const LONGEST_RUN: usize = 254;
const RUN: u16 = 1 << 15;

/// The phrase at a place in a dictionary, and whether it is a run.
#[inline(always)]
fn phrase(dictionary: &[u8], place: u16) -> Option<(&[u8], bool)> {
    let (head, rest) = dictionary.get(usize::from(place) * 8..)?.split_first_chunk()?;
    let head = u16::from_le_bytes(*head);
    Some((rest.get(..usize::from(head & !RUN))?, head & RUN != 0))
}

/// The dictionary from a phrase's first byte on, and the phrase's length, which may lie past the end.
#[inline(always)]
pub fn phrase_and_rest(dictionary: &[u8], place: u16) -> Option<(&[u8], usize)> {
    let (head, rest) = dictionary.get(usize::from(place) * 8..)?.split_first_chunk()?;
    Some((rest, usize::from(u16::from_le_bytes(*head) & !RUN)))
}

/// Up to [`SHORT`] bytes, padded with zeros, so that hashing and comparing them takes no loop or call.
#[derive(Clone, Copy)]
struct Short(u128, u128);

impl Short {
    #[inline(always)]
    fn whole(bytes: &[u8; SHORT]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self(u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]))
    }

    /// `len` bytes of ones.
    #[inline(always)]
    fn mask(len: usize) -> Self {
        static ONES_THEN_ZEROS: [[u8; SHORT]; 2] = [[0xff; SHORT], [0; SHORT]];
        Self::whole(ONES_THEN_ZEROS.as_flattened()[SHORT - len..].first_chunk().expect("half the table is left"))
    }

    #[inline(always)]
    fn and(self, mask: Self) -> Self {
        Self(self.0 & mask.0, self.1 & mask.1)
    }

    #[inline(always)]
    fn is(self, other: Self) -> bool {
        (self.0 ^ other.0) | (self.1 ^ other.1) == 0
    }

    #[inline(always)]
    fn hash(self) -> u64 {
        let fold = |half: u128| {
            let product = u128::from(half as u64) * (half >> 64);
            product as u64 ^ (product >> 64) as u64
        };
        fold(self.0 ^ 0x243f_6a88_85a3_08d3_1319_8a2e_0370_7344)
            ^ fold(self.1 ^ 0xa409_3822_299f_31d0_082e_fa98_ec4e_6c89)
    }
}

fn hash_of(bytes: &[u8]) -> u64 {
    if bytes.len() > SHORT {
        return xxh3_64(bytes);
    }
    let mut padded = [0; SHORT];
    padded[..bytes.len()].copy_from_slice(bytes);
    Short::whole(&padded).hash()
}

#[inline(always)]
fn common_len(one: &[u8], other: &[u8]) -> usize {
    let most = one.len().min(other.len());
    if one[..most] == other[..most] {
        return most;
    }
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let len = 8 * words.take_while(|(one, other)| one == other).count();
    len + one[len..].iter().zip(&other[len..]).take_while(|(one, other)| one == other).count()
}

pub enum Found {
    Phrase(u16),
    /// The distance back to the same bytes in this block.
    Earlier(u16),
}

#[derive(Clone, Copy, Debug, Default)]
struct Sighting {
    tag: u32,
    at: u16,
    block: u8,
    blocks: u8,
}

#[derive(Debug)]
pub struct Phrases {
    pub dictionary: Vec<u8>,
    capacity: usize,
    /// Open addressing, at most half full: a hash's tag, a set bit and a phrase's place.
    known: Vec<u32>,
    count: usize,
    /// Fields that would have been admitted had there been room.
    pub turned_away: usize,
    recent: Box<[Sighting; RECENT]>,
    pub block: u8,
}

impl Phrases {
    pub fn new(capacity: usize) -> Self {
        let (known, recent) = (vec![0; 64], Box::new([Sighting::default(); RECENT]));
        Self { dictionary: Vec::new(), capacity, known, count: 0, turned_away: 0, recent, block: 0 }
    }

    /// Starts again from a dictionary that an encoder made.
    pub fn load(&mut self, dictionary: Vec<u8>) {
        (self.dictionary, self.turned_away) = (dictionary, 0);
        self.index();
    }

    pub fn warm(&self) {
        warm(&self.known);
        warm(&self.recent[..]);
        warm(&self.dictionary);
    }

    fn index(&mut self) {
        let (mut phrases, mut place) = (Vec::new(), 0);
        while let Some((bytes, is_run)) = phrase(&self.dictionary, place) {
            phrases.push((place, hash_of(if is_run { &bytes[..RUN_KEY.min(bytes.len())] } else { bytes })));
            place += (2 + bytes.len()).div_ceil(8) as u16;
        }
        (self.known, self.count) = (vec![0; (4 * phrases.len()).next_power_of_two().max(64)], 0);
        phrases.into_iter().for_each(|(place, hash)| self.insert(hash, place));
    }

    fn insert(&mut self, hash: u64, place: u16) {
        let mask = self.known.len() - 1;
        let free = (hash as usize & mask..).map(|slot| slot & mask).find(|&slot| self.known[slot] == 0);
        self.known[free.expect("the table is never full")] = Self::mark(hash) | u32::from(place);
        self.count += 1;
    }

    #[inline]
    fn mark(hash: u64) -> u32 {
        (hash >> 32) as u32 & 0xffff_0000 | 0x8000
    }

    /// Looks for `block[at..end]` in the dictionary and in the block so far, and notes that it was seen. Once this
    /// many blocks have `needed` it, it enters the dictionary.
    #[inline(always)]
    pub fn find(&mut self, block: &[u8], at: usize, end: usize, needed: u8) -> Option<Found> {
        let len = end - at;
        let (..=SHORT, Some(ample)) = (len, block[at..].first_chunk()) else {
            return self.find_any(block, at, end, needed);
        };
        let mask = Short::mask(len);
        let short = Short::whole(ample).and(mask);
        let hash = short.hash();
        let entry = self.known[hash as usize & (self.known.len() - 1)];
        if entry & !0x7fff == Self::mark(hash)
            && let place = entry as u16 & 0x7fff
            && let Some((rest, known_len)) = phrase_and_rest(&self.dictionary, place)
            && let Some(known) = rest.first_chunk()
            && known_len == len
            && Short::whole(known).and(mask).is(short)
        {
            return Some(Found::Phrase(place));
        }
        self.find_hashed(hash, block, at, end, needed)
    }

    #[inline(never)]
    pub fn find_any(&mut self, block: &[u8], at: usize, end: usize, needed: u8) -> Option<Found> {
        (end - at <= LONGEST_PHRASE).then(|| self.find_hashed(hash_of(&block[at..end]), block, at, end, needed))?
    }

    #[inline(never)]
    fn find_hashed(&mut self, hash: u64, block: &[u8], at: usize, end: usize, needed: u8) -> Option<Found> {
        let bytes = &block[at..end];
        if let Some((place, _)) = self.look_up(hash, |phrase| phrase == bytes) {
            return Some(Found::Phrase(place));
        }
        let (earlier, blocks) = self.sight(hash, block, at, bytes);
        if blocks >= needed { self.admit(hash, bytes, 0).map(Found::Phrase).or(earlier) } else { earlier }
    }

    /// Looks for a phrase that starts as `block[at..end]` does. Returns it with the length that they share.
    #[inline]
    pub fn find_run(&mut self, block: &[u8], at: usize, end: usize) -> Option<(u16, usize)> {
        let bytes = &block[at..end];
        let key = bytes.first_chunk::<RUN_KEY>()?;
        let hash = Short::whole(key).hash();
        if let Some((place, phrase)) = self.look_up(hash, |phrase| phrase.first_chunk() == Some(key)) {
            return Some((place, common_len(phrase, bytes)));
        }
        let run = &bytes[..bytes.len().min(LONGEST_RUN)];
        let (_, blocks) = self.sight(hash, block, at, key);
        (blocks >= BLOCKS_TO_ADMIT).then(|| Some((self.admit(hash, run, RUN)?, run.len())))?
    }

    #[inline(always)]
    fn look_up(&self, hash: u64, is_wanted: impl Fn(&[u8]) -> bool) -> Option<(u16, &[u8])> {
        let (mut slot, mask) = (hash as usize, self.known.len() - 1);
        while let entry @ 1.. = self.known[slot & mask] {
            let place = entry as u16 & 0x7fff;
            if entry & !0x7fff == Self::mark(hash)
                && let Some((phrase, _)) = phrase(&self.dictionary, place)
                && is_wanted(phrase)
            {
                return Some((place, phrase));
            }
            slot = slot.wrapping_add(1);
        }
        None
    }

    /// The same for `N` bytes that belong to one request, and so never enter the dictionary.
    #[inline(always)]
    pub fn find_in_block<const N: usize>(&mut self, block: &[u8], at: usize) -> Option<Found> {
        let bytes = block[at..].first_chunk::<N>()?;
        let mut padded = [0; SHORT];
        padded[..N].copy_from_slice(bytes);
        self.sight(Short::whole(&padded).hash(), block, at, bytes).0
    }

    #[inline(always)]
    fn sight(&mut self, hash: u64, block: &[u8], at: usize, bytes: &[u8]) -> (Option<Found>, u8) {
        let now = Sighting { tag: (hash >> 32) as u32, at: at as u16, block: self.block, blocks: 1 };
        let sighting = &mut self.recent[hash as usize % RECENT];
        let last = std::mem::replace(sighting, now);
        if last.tag != now.tag {
            return (None, 1);
        }
        sighting.blocks = last.blocks.saturating_add(u8::from(last.block != now.block));
        let distance = now.at.wrapping_sub(last.at);
        let earlier = at.checked_sub(distance.into()).filter(|&from| from + bytes.len() <= at);
        let is_same = earlier.is_some_and(|from| block[from..][..bytes.len()] == *bytes);
        (is_same.then_some(Found::Earlier(distance)), sighting.blocks)
    }

    #[cold]
    fn admit(&mut self, hash: u64, bytes: &[u8], sort: u16) -> Option<u16> {
        let (start, end) = (self.dictionary.len(), self.dictionary.len() + (2 + bytes.len()).next_multiple_of(8));
        if end > self.capacity {
            self.turned_away += 1;
            return None;
        }
        self.dictionary.extend_from_slice(&(bytes.len() as u16 | sort).to_le_bytes());
        self.dictionary.extend_from_slice(bytes);
        self.dictionary.resize(end, 0);
        if 2 * (self.count + 1) > self.known.len() {
            self.index()
        } else {
            self.insert(hash, (start / 8) as u16)
        }
        Some((start / 8) as u16)
    }
}
