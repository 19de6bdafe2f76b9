//! A block's header, and the two places where blocks live.

use backtrail_model::version::Version;

use crate::pool::{Memory, Region};

pub const HEADER_LEN: usize = 48;
pub const VALID_WORD: usize = 1;
pub const SAFE_WORD: usize = 2;
pub const TRANSACTION_WORD: usize = 3;
pub const LAST_WORD: usize = 5;

/// Six words before each block's bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    /// Cold only: the length after folding, and before.
    pub stored_len: u32,
    pub raw_len: u32,
    /// Cold only: the version in which it was folded. It shares a word with `safe_len`.
    pub version: Version,
    /// The bytes that hold records, if `transaction` committed.
    pub valid_len: u32,
    /// The bytes that hold records if it did not.
    pub safe_len: u32,
    /// The last transaction that wrote to the block.
    pub transaction: u64,
    pub first_ms: u64,
    pub last_ms: u64,
}

impl Head {
    pub fn to_bytes(self) -> [u8; HEADER_LEN] {
        let lengths = u64::from(self.stored_len) | u64::from(self.raw_len) << 32;
        let safe = u64::from(self.safe_len) | u64::from(self.version.0) << 32;
        let words = [lengths, self.valid_len.into(), safe, self.transaction, self.first_ms, self.last_ms];
        words.map(u64::to_ne_bytes).as_flattened().try_into().expect("six words make a header")
    }

    pub fn from_words(word: impl Fn(usize) -> u64) -> Self {
        Self {
            stored_len: word(0) as u32,
            raw_len: (word(0) >> 32) as u32,
            version: Version((word(SAFE_WORD) >> 32) as u8),
            valid_len: word(VALID_WORD) as u32,
            safe_len: word(SAFE_WORD) as u32,
            transaction: word(TRANSACTION_WORD),
            first_ms: word(4),
            last_ms: word(LAST_WORD),
        }
    }

    /// The bytes that the block takes in the cold ring.
    pub fn cold_len(&self) -> usize {
        (HEADER_LEN + self.stored_len as usize).next_multiple_of(8)
    }
}

/// Slots of one size, used in turn, for the newest blocks. They are not folded.
#[derive(Clone, Copy, Debug)]
pub struct Hot {
    at: usize,
    slot_len: usize,
    pub slots: u64,
}

impl Hot {
    pub fn new(region: Region) -> Self {
        let slot_len = (region.len / 4).min(64 << 10);
        Self { at: region.at, slot_len, slots: (region.len / slot_len) as u64 }
    }

    /// The record bytes that a slot holds.
    pub fn room(self) -> usize {
        self.slot_len - HEADER_LEN
    }

    pub fn place(self, slot: u64) -> usize {
        self.at + (slot % self.slots) as usize * self.slot_len
    }
}

/// A ring of folded blocks. Positions count bytes from the pool's birth, and a block may wrap around.
#[derive(Clone, Copy, Debug)]
pub struct Cold(pub Region);

impl Cold {
    pub fn place(self, position: u64) -> usize {
        self.0.at + (position % self.0.len as u64) as usize
    }

    fn until_wrap(self, position: u64, len: usize) -> usize {
        len.min(self.0.at + self.0.len - self.place(position))
    }

    pub fn write(self, memory: &mut Memory, position: u64, bytes: &[u8]) {
        let (first, rest) = bytes.split_at(self.until_wrap(position, bytes.len()));
        memory.write(self.place(position), first);
        memory.write(self.0.at, rest);
    }

    /// `joined` is used only for bytes that wrap around.
    pub fn read<'a>(self, memory: &'a Memory, position: u64, len: usize, joined: &'a mut Vec<u8>) -> &'a [u8] {
        let first = memory.read(self.place(position), self.until_wrap(position, len));
        if first.len() == len {
            return first;
        }
        joined.clear();
        joined.extend_from_slice(first);
        joined.extend_from_slice(memory.read(self.0.at, len - first.len()));
        joined
    }
}

/// Which slots and positions are in use. The pool has two copies and a word that picks one, so that a block moves
/// with a single store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    pub hot_first: u64,
    pub hot_end: u64,
    pub cold_first: u64,
    pub cold_end: u64,
    /// The last write to any block that has reached the ring's end: history is whole since then.
    pub whole_since_ms: u64,
}

impl Bounds {
    const LEN: usize = 40;

    pub fn load(memory: &Memory, control: usize) -> Self {
        let at = control + 8 + (memory.load(control) & 1) as usize * Self::LEN;
        let [hot_first, hot_end, cold_first, cold_end, whole_since_ms] =
            std::array::from_fn(|word| memory.load(at + 8 * word));
        Self { hot_first, hot_end, cold_first, cold_end, whole_since_ms }
    }

    pub fn store(self, memory: &mut Memory, control: usize) {
        let copy = !memory.load(control) & 1;
        let words = [self.hot_first, self.hot_end, self.cold_first, self.cold_end, self.whole_since_ms];
        memory.write(control + 8 + copy as usize * Self::LEN, words.map(u64::to_ne_bytes).as_flattened());
        memory.store(control, copy);
    }
}
