//! Making room in the cold ring: the oldest block goes, and its pinned records are carried to the ring's start.
//!
//! A carried copy is never larger than its block, and the ring always has room for one, so the copy is whole before
//! the original is given up.

use std::ops::Range;

use backtrail_model::TraceId;
use backtrail_model::record::next_unparsed;

use super::block::{HEADER_LEN, Head};
use super::{Block, Log, Place, Surroundings, segments};
use crate::pool::Memory;
use crate::pool::chains::fingerprint;
use crate::pool::index::Extent;

/// The number of lately evicted traces that are not noted again.
pub const NOTED: usize = 512;

/// Says which records must stay. Pins are references to extents, so the keeper follows them as they move.
pub trait Keeper {
    /// The trace to keep, if this extent of it must stay. Over a lap of the ring, the weights of the extents that
    /// are kept must stay within [`Log::most_carried`].
    fn keeps(&mut self, hash: u64, extent: u64) -> Option<TraceId>;

    /// A kept extent has a new number, and takes `weight` bytes of the ring.
    fn moved(&mut self, hash: u64, from: u64, to: u64, weight: usize);

    /// An extent is gone, whose last record came at about `last_ms`.
    fn lost(&mut self, hash: u64, last_ms: u64);
}

/// An extent of the oldest block.
struct Leaving {
    number: u64,
    extent: Extent,
    range: Range<usize>,
    keep: Option<TraceId>,
}

impl Log {
    /// The most weight that may be kept. It leaves room for a new block, for a copy, and for overshooting by a block,
    /// and it keeps the copying to three times the intake.
    pub fn most_carried(&self) -> usize {
        let longest = self.longest_record() + segments::OVERHEAD + HEADER_LEN + 8;
        (self.capacity() / 4 * 3).min(self.capacity() - 3 * longest.max(2 * self.longest_ordinary()))
    }

    pub(super) fn make_room<K: Keeper>(&mut self, around: &mut Surroundings<'_, K>, weight: usize) {
        loop {
            let to_carry = self.large.iter().copied().max().unwrap_or(self.longest_ordinary()).max(weight);
            if self.cold_weight + weight + to_carry <= self.capacity() {
                return;
            }
            self.evict_oldest(around);
        }
    }

    fn evict_oldest<K: Keeper>(&mut self, around: &mut Surroundings<'_, K>) {
        let number = self.cold_blocks.pop_front().expect("an empty ring has room for any block");
        let block = self.block(number).clone();
        let describe = |number| {
            let extent = self.index.get(number);
            let (range, keep) = (extent.range(block.head.valid_len as usize), around.keeper.keeps(extent.hash, number));
            Leaving { number, extent, range, keep }
        };
        let leaving: Vec<Leaving> = block.extents.clone().map(describe).collect();
        around.evicted.warm(leaving.iter().map(|leaving| fingerprint(leaving.extent.hash)));
        let carried_whole = leaving.iter().any(|extent| extent.keep.is_some()) && self.carry(around, number, &leaving);
        if !carried_whole {
            let lost = leaving.iter().filter(|extent| extent.keep.is_none()).map(|lost| lost.extent.hash);
            lost.clone().for_each(|hash| around.keeper.lost(hash, block.head.last_ms));
            // A trace is noted once a segment, so that its entry is never older than its last evicted record.
            let segment = around.evicted.renew_segment(around.memory, block.head.last_ms);
            let unnoted = |&hash: &u64| {
                std::mem::replace(&mut self.noted[hash as usize % NOTED], hash ^ segment) != hash ^ segment
            };
            around.evicted.extend(around.memory, lost.filter(unnoted), block.head.last_ms);
        }
        self.bounds.cold_first += block.head.cold_len() as u64;
        self.bounds.whole_since_ms = self.bounds.whole_since_ms.max(block.head.last_ms);
        self.bounds.store(around.memory, self.control);
        self.cold_weight -= block.weight();
        if block.head.cold_len() > self.longest_ordinary() {
            self.large.pop_front();
        }
        self.blocks[number.wrapping_sub(self.first_block) as usize].place = Place::Gone;
        while let Some(gone) = self.blocks.pop_front_if(|block| block.place == Place::Gone) {
            self.index.forget_before(gone.extents.end);
            self.first_block = self.first_block.wrapping_add(1);
        }
    }

    /// Copies the kept records to the ring's start. Returns whether the others came along.
    fn carry<K: Keeper>(&mut self, around: &mut Surroundings<'_, K>, number: u32, leaving: &[Leaving]) -> bool {
        let (old, new) = (self.block(number).head, self.next_block());
        let unkept: usize = leaving.iter().filter(|extent| extent.keep.is_none()).map(|e| e.range.len()).sum();
        // A block that is mostly pinned, as a giant trace's are, moves as it is, for the cost of a copy.
        let sifted = (unkept > old.valid_len as usize / 4).then(|| self.sift(around.memory, number, leaving));
        let sifted = sifted.filter(|(head, ..)| head.stored_len < old.stored_len);
        let whole = sifted.is_none();
        let (head, packed, ranges) = sifted.unwrap_or_else(|| {
            let (at, mut joined) = (self.bounds.cold_first + HEADER_LEN as u64, Vec::new());
            let packed = self.cold.read(around.memory, at, old.stored_len as usize, &mut joined).to_vec();
            (old, packed, leaving.iter().map(|extent| extent.range.clone()).collect())
        });
        let first = self.index.end();
        let moving = || leaving.iter().filter(|extent| whole || extent.keep.is_some()).zip(&ranges).zip(first..);
        for ((old, range), _) in moving() {
            self.index.push(old.extent.hash, new, range.clone(), old.extent.is_structural());
        }
        self.blocks.push_back(Block { head, place: Place::Gone, extents: first..self.index.end() });
        self.write_cold(around.memory, new, head, &packed);
        let kept = || moving().filter(|((old, _), _)| old.keep.is_some());
        let kept_len = kept().map(|((_, range), _)| range.len()).sum::<usize>().max(1);
        for ((old, range), to) in kept() {
            let weight = (self.block(new).weight() * range.len()).div_ceil(kept_len);
            around.keeper.moved(old.extent.hash, old.number, to, weight);
        }
        whole
    }

    /// A block of the kept records alone, and each kept extent's range in it.
    fn sift(&mut self, memory: &Memory, number: u32, leaving: &[Leaving]) -> (Head, Vec<u8>, Vec<Range<usize>>) {
        let mut head = self.block(number).head;
        let mut carried = std::mem::take(&mut self.carried);
        carried.clear();
        let kept = Vec::from_iter(leaving.iter().filter(|extent| extent.keep.is_some()));
        let mut places = Vec::from_iter(0..kept.len());
        places.sort_unstable_by_key(|&place| kept[place].range.start);
        let (mut ranges, mut places) = (vec![0..0; kept.len()], &places[..]);
        let old_safe_len = std::mem::take(&mut head.safe_len) as usize;
        // Only the segments that have kept records are unfolded. Extents that may share one are read together.
        while let Some(&first) = places.first() {
            let mut stretch = kept[first].range.start..kept[first].range.start;
            let is_near = |&&place: &&usize| {
                let is_near = kept[place].range.start < stretch.end + segments::SEGMENT_BYTES;
                stretch.end = stretch.end.max(if is_near { kept[place].range.end } else { 0 });
                is_near
            };
            let near;
            (near, places) = places.split_at(places.iter().take_while(is_near).count());
            let raw = self.raw(memory, number, stretch.start..stretch.end.min(head.valid_len as usize));
            // Records keep their order, so that those of an unfinished transaction stay at the end.
            let mut found: Vec<(usize, &[u8], usize)> = Vec::new();
            for (place, &Leaving { ref range, keep, .. }) in near.iter().map(|&place| (place, kept[place])) {
                let mut at = range.start;
                let mut rest = raw.get(at - stretch.start..range.end.saturating_sub(stretch.start)).unwrap_or_default();
                while let Some((trace, bytes)) = next_unparsed(&mut rest) {
                    found.extend((Some(trace) == keep).then_some((at, bytes, place)));
                    at += bytes.len();
                }
            }
            found.sort_unstable_by_key(|&(at, ..)| at);
            for (at, bytes, place) in found {
                let start = if ranges[place].is_empty() { carried.len() } else { ranges[place].start };
                carried.extend_from_slice(bytes);
                ranges[place] = start..carried.len();
                if at < old_safe_len {
                    head.safe_len = carried.len() as u32;
                }
            }
        }
        head.version = self.version;
        let packed = self.version.scope(|| segments::pack(&mut self.folder, &carried, &mut Vec::new()).to_vec());
        (head.stored_len, head.raw_len, head.valid_len) =
            (packed.len() as u32, carried.len() as u32, carried.len() as u32);
        self.carried = carried;
        (head, packed, ranges)
    }
}
