//! Where each trace's records lie in the log. It is rebuilt from the log at start-up.

use std::ops::Range;

use backtrail_model::Fingerprint;

use super::chains::{Chains, fingerprint};
use super::queue::Queue;

/// An extent grows over at most this many bytes of other traces' records, which a reader must then step over.
const LONGEST_GAP: usize = 8 << 10;
const GROWING: usize = 256;
/// Extents enter their chains in groups of this many, by when their buckets have been fetched.
const LINKED_TOGETHER: usize = 32;
const STRUCTURAL: u32 = 1 << 31;

/// A range of one block, in which the records of one trace lie among others. A trace's extents never overlap.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    pub hash: u64,
    /// The low bits of the block's number, and [`STRUCTURAL`].
    block: u32,
    start: u16,
    /// `u16::MAX` stands for the end of the block, which one large record may put further off.
    end: u16,
}

impl Extent {
    /// It holds a record other than a span, which may name other hosts.
    pub fn is_structural(self) -> bool {
        self.block & STRUCTURAL != 0
    }

    /// The distance of its block from the block numbered `first`.
    pub fn blocks_after(self, first: u32) -> usize {
        (self.block.wrapping_sub(first) & !STRUCTURAL) as usize
    }

    pub fn range(self, block_len: usize) -> Range<usize> {
        usize::from(self.start)..if self.end == u16::MAX { block_len } else { usize::from(self.end) }
    }
}

#[derive(Debug)]
pub struct Index {
    extents: Queue<Extent>,
    chains: Chains,
    /// The hash and newest extent of each of the traces seen last, by a few bits of the hash.
    growing: Box<[(u64, u64); GROWING]>,
}

impl Default for Index {
    fn default() -> Self {
        Self { extents: Queue::default(), chains: Chains::default(), growing: Box::new([(0, 0); GROWING]) }
    }
}

impl Index {
    /// The number that the next extent will get.
    pub fn end(&self) -> u64 {
        self.extents.numbers().end
    }

    pub fn numbers(&self) -> Range<u64> {
        self.extents.numbers()
    }

    #[inline]
    pub fn get(&self, number: u64) -> Extent {
        *self.extents.get(number)
    }

    /// Notes a record at `range` of the newest block. Returns its extent's number, if that is new.
    #[inline]
    pub fn note(&mut self, hash: u64, block: u32, range: Range<usize>, structural: bool) -> Option<u64> {
        let slot = hash as usize % GROWING;
        let (last_hash, number) = self.growing[slot];
        if last_hash == hash
            && let Some(extent) = self.extents.get_mut(number)
            && extent.hash == hash
            && extent.blocks_after(block) == 0
            && range.start - usize::from(extent.end) <= LONGEST_GAP
        {
            extent.end = range.end.try_into().unwrap_or(u16::MAX);
            extent.block |= if structural { STRUCTURAL } else { 0 };
            return None;
        }
        self.growing[slot] = (hash, self.push(hash, block, range, structural));
        Some(self.growing[slot].1)
    }

    /// Adds an extent and returns its number.
    #[inline]
    pub fn push(&mut self, hash: u64, block: u32, range: Range<usize>, structural: bool) -> u64 {
        let number = self.end();
        if (number - self.chains.end()) as usize >= LINKED_TOGETHER {
            self.link();
        }
        self.chains.fetch(fingerprint(hash));
        self.extents.push(Extent {
            hash,
            block: block & !STRUCTURAL | if structural { STRUCTURAL } else { 0 },
            start: range.start as u16,
            end: range.end.try_into().unwrap_or(u16::MAX),
        });
        number
    }

    /// Look-ups are right without it, but slower.
    pub fn link(&mut self) {
        for number in self.chains.end()..self.end() {
            self.chains.push(self.get(number).hash, |earlier| self.extents.get(earlier).hash);
        }
    }

    pub fn forget_before(&mut self, first: u64) {
        self.link();
        self.extents.forget_before(first);
        self.chains.forget_before(first);
    }

    /// Fetches what looking for these will touch.
    pub fn warm_matches(&self, wanted: &[Fingerprint]) {
        self.chains.fetch_chains(wanted);
        let newest = wanted.iter().filter_map(|&fingerprint| self.chains.candidates(fingerprint).next());
        newest.for_each(|number| branches::prefetch_read_data::<Extent, 0>(self.extents.get(number)));
    }

    /// The extents with this fingerprint and their numbers, newest first.
    #[inline]
    pub fn matches(&self, wanted: Fingerprint) -> impl Iterator<Item = (u64, Extent)> {
        let unlinked = (self.chains.end()..self.end()).rev();
        let extents = unlinked.chain(self.chains.candidates(wanted)).map(|number| (number, self.get(number)));
        extents.filter(move |(_, extent)| fingerprint(extent.hash) == wanted)
    }
}
