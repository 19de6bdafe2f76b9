//! The log of records: blocks that start in a hot slot, are folded into the cold ring when the slot is needed
//! again, and are evicted from its far end. Pinned records that reach that end are carried back to its start.

mod block;
mod evict;
mod fold;
mod read;
mod recover;
pub mod segments;
mod walk;

use std::collections::VecDeque;
use std::ops::Range;

use backtrail_model::fetch::fetch;
use backtrail_model::record::{self, kind};
use backtrail_model::version::Version;
use block::{Bounds, Cold, HEADER_LEN, Head, Hot, LAST_WORD, SAFE_WORD, TRANSACTION_WORD, VALID_WORD};
pub use evict::Keeper;
pub use fold::Folder;
use read::Cache;
pub use walk::Walk;

use super::hashes::Hashes;
use super::index::Index;
use super::{Memory, Region};

/// A block takes no records after this long, so that its times stand for theirs.
pub const LONGEST_OPEN_MS: u64 = 1_000;
/// Records that fill all the hot slots, or this many, within this time are a flood: none would still be hot when it is asked for.
const FLOOD_LAP_MS: u64 = 15;
const FLOOD_LAP_SLOTS: u64 = 32;
const FETCHED_AHEAD: usize = 2 << 10;
/// Each extent counts as at least this much of the cold ring, which bounds the index when records are tiny.
const EXTENT_WEIGHT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    /// The address of its slot.
    Hot(usize),
    /// Its position in the cold ring.
    Cold(u64),
    Gone,
}

#[derive(Clone, Debug)]
struct Block {
    head: Head,
    place: Place,
    extents: Range<u64>,
}

impl Block {
    fn weight(&self) -> usize {
        self.head.cold_len().max(self.extents.clone().count() * EXTENT_WEIGHT)
    }
}

#[derive(Debug)]
pub struct Log {
    /// In which blocks are folded from now on.
    pub version: Version,
    control: usize,
    hot: Hot,
    cold: Cold,
    bounds: Bounds,
    /// Blocks in the order in which they were made, numbered from `first_block`.
    blocks: VecDeque<Block>,
    first_block: u32,
    /// The numbers of the blocks in each place, oldest first.
    hot_blocks: VecDeque<u32>,
    cold_blocks: VecDeque<u32>,
    cold_weight: usize,
    /// The lengths of the cold blocks that are larger than a slot's can be, oldest first.
    large: VecDeque<usize>,
    /// The newest block is hot and takes records.
    open: bool,
    /// The open block's header in the pool is behind the one here.
    unsynced: bool,
    /// When the present lap of the hot slots began, and the blocks opened since.
    lap: (u64, u64),
    flooded_until_ms: u64,
    transaction: u64,
    index: Index,
    noted: Box<[u64; evict::NOTED]>,
    folder: Folder,
    cache: Cache,
    packed: Vec<u8>,
    carried: Vec<u8>,
}

/// What an append may need besides the log.
pub struct Surroundings<'a, K> {
    pub memory: &'a mut Memory,
    pub evicted: &'a mut Hashes,
    pub keeper: &'a mut K,
}

/// The pool's own numbers, which take the place of a feed's in a record.
#[derive(Clone, Copy)]
pub struct Numbers {
    pub source: u32,
    pub template: Option<u16>,
}

impl Numbers {
    #[inline(always)]
    fn write(self, mut write: impl FnMut(usize, &[u8])) {
        write(4, &self.source.to_le_bytes()[..3]);
        self.template.into_iter().for_each(|template| write(record::HEADER_LEN, &template.to_le_bytes()));
    }
}

impl Log {
    pub fn new(control: usize, hot: Region, cold: Region) -> Self {
        Self {
            version: Version::FIRST,
            control,
            hot: Hot::new(hot),
            cold: Cold(cold),
            bounds: Bounds::default(),
            blocks: VecDeque::new(),
            first_block: 0,
            hot_blocks: VecDeque::new(),
            cold_blocks: VecDeque::new(),
            cold_weight: 0,
            large: VecDeque::new(),
            open: false,
            unsynced: false,
            lap: (0, 0),
            flooded_until_ms: 0,
            transaction: 1,
            index: Index::default(),
            noted: Box::new([0; evict::NOTED]),
            folder: Folder::default(),
            cache: Cache::default(),
            packed: Vec::new(),
            carried: Vec::new(),
        }
    }

    /// The bytes in the cold ring.
    fn capacity(&self) -> usize {
        self.cold.0.len
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn longest_record(&self) -> usize {
        (self.capacity() / 10).min(record::MAX_LEN)
    }

    pub fn is_evicting(&self) -> bool {
        self.bounds.cold_first > 0
    }

    /// The time since which the log holds every record that it was given.
    pub fn whole_since_ms(&self) -> Option<u64> {
        if self.is_evicting() { Some(self.bounds.whole_since_ms) } else { self.oldest_ms() }
    }

    /// No record that the log holds, carried ones included, came before this time.
    pub fn oldest_ms(&self) -> Option<u64> {
        self.blocks.iter().filter(|block| block.place != Place::Gone).map(|block| block.head.first_ms).min()
    }

    pub fn newest_ms(&self) -> Option<u64> {
        self.blocks.iter().map(|block| block.head.last_ms).max()
    }

    fn block(&self, number: u32) -> &Block {
        &self.blocks[number.wrapping_sub(self.first_block) as usize]
    }

    fn next_block(&self) -> u32 {
        self.first_block.wrapping_add(self.blocks.len() as u32)
    }

    /// Appends one well-formed record of at most [`Log::longest_record`], with `numbers` in place of its own. Returns
    /// the number of its extent, if that is new.
    #[inline]
    pub fn append<K: Keeper>(
        &mut self,
        around: &mut Surroundings<'_, K>,
        hash: u64,
        record: &[u8],
        numbers: Numbers,
        now_ms: u64,
    ) -> Option<u64> {
        let structural = !kind::is_span(record[3]);
        let fits = |block: &Block| {
            block.head.valid_len as usize + record.len() <= self.hot.room()
                && now_ms < block.head.first_ms + LONGEST_OPEN_MS
        };
        if !(self.open && self.blocks.back().is_some_and(fits)) {
            if record.len() > self.hot.room() {
                return Some(self.append_large(around, hash, record, numbers, now_ms));
            }
            self.open_block(around, now_ms);
        }
        let number = self.next_block().wrapping_sub(1);
        let Some(Block { head, place: Place::Hot(slot), extents }) = self.blocks.back_mut() else {
            unreachable!("an open block is hot")
        };
        if head.transaction != self.transaction {
            (head.safe_len, head.transaction) = (head.valid_len, self.transaction);
        }
        let start = head.valid_len as usize;
        // The slot has left the cache since its last lap. The cold ring follows the last one, so this is in bounds.
        fetch(around.memory.read(*slot + HEADER_LEN + start + FETCHED_AHEAD, record.len().min(FETCHED_AHEAD / 2)));
        around.memory.write(*slot + HEADER_LEN + start, record);
        numbers.write(|at, number| around.memory.write(*slot + HEADER_LEN + start + at, number));
        head.valid_len += record.len() as u32;
        head.last_ms = now_ms;
        self.unsynced = true;
        let new = self.index.note(hash, number, start..start + record.len(), structural);
        extents.end = self.index.end();
        new
    }

    fn open_block<K: Keeper>(&mut self, around: &mut Surroundings<'_, K>, now_ms: u64) {
        self.close_block(around.memory);
        if self.is_flooded(now_ms) {
            // One slot is used again and again, so that records are written and folded within the cache.
            (0..self.hot_blocks.len()).for_each(|_| self.cool_oldest(around));
            self.bounds.hot_end += self.hot.slots - 1;
            self.bounds.hot_first = self.bounds.hot_end;
        } else if self.hot_blocks.len() as u64 == self.hot.slots {
            self.cool_oldest(around);
        }
        let (slot, head) = (self.hot.place(self.bounds.hot_end), self.new_head(now_ms));
        around.memory.write(slot, &head.to_bytes());
        self.bounds.hot_end += 1;
        self.bounds.store(around.memory, self.control);
        self.hot_blocks.push_back(self.next_block());
        self.blocks.push_back(Block { head, place: Place::Hot(slot), extents: self.index.end()..self.index.end() });
        self.open = true;
    }

    /// Counts a new block.
    fn is_flooded(&mut self, now_ms: u64) -> bool {
        self.lap.1 += 1;
        if self.lap.1 > self.hot.slots.min(FLOOD_LAP_SLOTS)
            && now_ms < std::mem::replace(&mut self.lap, (now_ms, 0)).0 + FLOOD_LAP_MS
        {
            self.flooded_until_ms = now_ms + 2 * FLOOD_LAP_MS;
        }
        now_ms < self.flooded_until_ms
    }

    fn new_head(&self, now_ms: u64) -> Head {
        Head {
            version: self.version,
            transaction: self.transaction,
            first_ms: now_ms,
            last_ms: now_ms,
            ..Head::default()
        }
    }

    fn close_block(&mut self, memory: &mut Memory) {
        self.sync(memory);
        self.open = false;
    }

    /// Brings the open block's header up to date, in an order that a kill may cut anywhere.
    fn sync(&mut self, memory: &mut Memory) {
        if std::mem::take(&mut self.unsynced)
            && let Some(&Block { head, place: Place::Hot(slot), .. }) = self.blocks.back()
        {
            memory.store(slot + 8 * SAFE_WORD, head.safe_len.into());
            memory.store(slot + 8 * TRANSACTION_WORD, head.transaction);
            memory.store(slot + 8 * VALID_WORD, head.valid_len.into());
            memory.store(slot + 8 * LAST_WORD, head.last_ms);
        }
    }

    /// Ends the transaction. Its records survive once the journal has committed the number returned.
    pub fn end_transaction(&mut self, memory: &mut Memory) -> u64 {
        self.sync(memory);
        self.index.link();
        self.cache.clear();
        self.transaction += 1;
        self.transaction - 1
    }

    /// A record too large for a slot becomes a cold block of its own.
    #[cold]
    fn append_large<K: Keeper>(
        &mut self,
        around: &mut Surroundings<'_, K>,
        hash: u64,
        record: &[u8],
        numbers: Numbers,
        now_ms: u64,
    ) -> u64 {
        self.close_block(around.memory);
        // Otherwise a run of large records would never move the hot blocks, which hold back the index's front.
        if !self.hot_blocks.is_empty() {
            self.cool_oldest(around);
        }
        let (mut record, mut buffer) = (record.to_vec(), Vec::new());
        numbers.write(|at, number| record[at..][..number.len()].copy_from_slice(number));
        let packed = self.version.scope(|| segments::pack(&mut self.folder, &record, &mut buffer));
        let len = record.len() as u32;
        let head = Head { stored_len: packed.len() as u32, raw_len: len, valid_len: len, ..self.new_head(now_ms) };
        self.make_room(around, head.cold_len());
        let number = self.next_block();
        let extent = self.index.push(hash, number, 0..record.len(), !kind::is_span(record[3]));
        self.blocks.push_back(Block { head, place: Place::Gone, extents: extent..extent + 1 });
        self.write_cold(around.memory, number, head, packed);
        self.bounds.store(around.memory, self.control);
        extent
    }

    /// Folds the oldest hot block into the cold ring.
    fn cool_oldest<K: Keeper>(&mut self, around: &mut Surroundings<'_, K>) {
        let number = self.hot_blocks.pop_front().expect("the caller saw a hot block");
        let Block { mut head, extents, .. } = self.block(number).clone();
        let raw = around.memory.read(self.hot.place(self.bounds.hot_first) + HEADER_LEN, head.valid_len as usize);
        let mut buffer = std::mem::take(&mut self.packed);
        let packed = self.version.scope(|| segments::pack(&mut self.folder, raw, &mut buffer));
        (head.stored_len, head.raw_len, head.version) = (packed.len() as u32, head.valid_len, self.version);
        self.make_room(around, Block { head, place: Place::Gone, extents }.weight());
        self.write_cold(around.memory, number, head, packed);
        self.bounds.hot_first += 1;
        self.bounds.store(around.memory, self.control);
        self.packed = buffer;
    }

    /// Puts a block at the cold ring's start. It is there for good once the bounds are stored.
    fn write_cold(&mut self, memory: &mut Memory, number: u32, head: Head, packed: &[u8]) {
        self.cold.write(memory, self.bounds.cold_end, &head.to_bytes());
        self.cold.write(memory, self.bounds.cold_end + HEADER_LEN as u64, packed);
        self.note_cold(number, head, self.bounds.cold_end);
        self.bounds.cold_end += head.cold_len() as u64;
    }

    fn note_cold(&mut self, number: u32, head: Head, position: u64) {
        let block = &mut self.blocks[number.wrapping_sub(self.first_block) as usize];
        (block.head, block.place) = (head, Place::Cold(position));
        self.cold_weight += block.weight();
        self.cold_blocks.push_back(number);
        if head.cold_len() > self.longest_ordinary() {
            self.large.push_back(head.cold_len());
        }
    }

    fn longest_ordinary(&self) -> usize {
        self.hot.room() + segments::OVERHEAD + HEADER_LEN + 8
    }
}

/// Brings memory into the cache, in a loop so short that its misses overlap. Stepping through cold records would take
/// them one at a time.
#[inline]
fn warm(bytes: &[u8]) {
    bytes.iter().step_by(64).for_each(|&byte| _ = std::hint::black_box(byte));
}
