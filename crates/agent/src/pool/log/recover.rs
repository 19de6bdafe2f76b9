//! Taking over the log that an earlier agent left: undo its last transaction if that did not commit, check every
//! block, and rebuild the index.

use std::sync::mpsc;

use backtrail_model::ClusterKey;
use backtrail_model::record::{Header, Record, kind, records};

use super::block::{Bounds, HEADER_LEN, Head, TRANSACTION_WORD, VALID_WORD};
use super::{Block, Log, Place};
use crate::pool::{Memory, Unusable};

const FEW_BLOCKS: usize = 512;
const THREADS: usize = 3;
/// A thread unpacks this many blocks at a time.
const RUN_BLOCKS: usize = 32;

fn sound(condition: bool) -> Result<(), Unusable> {
    condition.then_some(()).ok_or(Unusable::Corrupt)
}

/// Reads the header whose words lie at `place(0..6)`, and cuts off the records of a transaction after `committed`.
fn settle(memory: &mut Memory, committed: u64, place: impl Fn(usize) -> usize) -> Head {
    let mut head = Head::from_words(|word| memory.load(place(word)));
    if head.transaction > committed {
        (head.valid_len, head.transaction) = (head.safe_len, 0);
        memory.store(place(VALID_WORD), head.valid_len.into());
        memory.store(place(TRANSACTION_WORD), 0);
    }
    head
}

/// What recovery needs of a record.
struct Outline {
    header: Header,
    kind: u8,
    len: u32,
    hash: u64,
}

fn outline(raw: &[u8], key: ClusterKey) -> Option<Vec<Outline>> {
    let mut outline = Vec::with_capacity(256);
    for parsed in records(raw) {
        let (Record { header, .. }, bytes) = parsed.ok()?;
        outline.push(Outline { header, kind: bytes[3], len: bytes.len() as u32, hash: key.hash(header.trace) });
    }
    Some(outline)
}

impl Log {
    /// Passes each record's header and kind to `each` with the time at which it came, which refuses the pool by returning false.
    pub fn recover(
        &mut self,
        memory: &mut Memory,
        key: ClusterKey,
        committed: u64,
        mut each: impl FnMut(&Header, u8, u64) -> bool,
    ) -> Result<(), Unusable> {
        let bounds = Bounds::load(memory, self.control);
        let within = |first: u64, end: u64, most: u64| first <= end && end - first <= most && end < u64::MAX / 2;
        sound(within(bounds.hot_first, bounds.hot_end, self.hot.slots) && committed < u64::MAX / 2)?;
        sound(
            within(bounds.cold_first, bounds.cold_end, self.capacity() as u64) && bounds.cold_first.is_multiple_of(8),
        )?;
        (self.bounds, self.transaction) = (bounds, committed + 1);
        let (mut position, mut blocks) = (bounds.cold_first, Vec::new());
        while position < bounds.cold_end {
            let head = settle(memory, committed, |word| self.cold.place(position + 8 * word as u64));
            sound(head.cold_len() as u64 <= bounds.cold_end - position)?;
            sound(head.raw_len as usize <= self.longest_record().max(self.hot.room()))?;
            blocks.push((head, position));
            position += head.cold_len() as u64;
        }
        let (cold, shared) = (self.cold, &*memory);
        let read = |&(head, position): &(Head, u64), raw: &mut Vec<u8>| {
            raw.clear();
            cold.unpack(shared, position, head, 0..head.raw_len as usize, raw)?;
            outline(raw.get(..head.valid_len as usize)?, key)
        };
        in_order(&blocks, read, |&(head, position), outline| {
            let number = self.index_block(outline, head, &mut each)?;
            self.note_cold(number, head, position);
            Ok(())
        })?;
        let hot = self.hot;
        for slot in (bounds.hot_first..bounds.hot_end).map(|slot| hot.place(slot)) {
            let head = settle(memory, committed, |word| slot + 8 * word);
            sound(head.valid_len as usize <= hot.room())?;
            let raw = memory.read(slot + HEADER_LEN, head.valid_len as usize);
            let number = self.index_block(&outline(raw, key).ok_or(Unusable::Corrupt)?, head, &mut each)?;
            self.blocks.back_mut().expect("it was just indexed").place = Place::Hot(slot);
            self.hot_blocks.push_back(number);
        }
        Ok(())
    }

    /// Adds a block, which the caller then gives its place.
    fn index_block(
        &mut self,
        outline: &[Outline],
        head: Head,
        each: &mut impl FnMut(&Header, u8, u64) -> bool,
    ) -> Result<u32, Unusable> {
        let (number, first) = (self.next_block(), self.index.end());
        let mut at = 0;
        for &Outline { header, kind, len, hash } in outline {
            sound(at < self.hot.room() && head.first_ms < u64::MAX / 2 && each(&header, kind, head.first_ms))?;
            self.index.note(hash, number, at..at + len as usize, !kind::is_span(kind));
            at += len as usize;
        }
        self.blocks.push_back(Block { head, place: Place::Gone, extents: first..self.index.end() });
        Ok(number)
    }
}

/// Reads each block, with a buffer to unpack it in, and passes them on in order. A long log is read on several
/// threads, because applications fill their rings until the agent is back.
fn in_order<B: Sync>(
    blocks: &[B],
    read: impl Fn(&B, &mut Vec<u8>) -> Option<Vec<Outline>> + Sync,
    mut take: impl FnMut(&B, &[Outline]) -> Result<(), Unusable>,
) -> Result<(), Unusable> {
    let read_run = |run: &[B], raw: &mut Vec<u8>| run.iter().map(|block| read(block, raw)).collect::<Option<Vec<_>>>();
    let mut take_run = |run: &[B], outlines: Option<Vec<Vec<Outline>>>| {
        run.iter().zip(outlines.ok_or(Unusable::Corrupt)?).try_for_each(|(block, outline)| take(block, &outline))
    };
    if blocks.len() < FEW_BLOCKS {
        return take_run(blocks, read_run(blocks, &mut Vec::new()));
    }
    std::thread::scope(|scope| {
        let lanes: [_; THREADS] = std::array::from_fn(|lane| {
            let (sender, receiver) = mpsc::sync_channel(2);
            let (mut runs, mut raw) = (blocks.chunks(RUN_BLOCKS).skip(lane).step_by(THREADS), Vec::new());
            scope.spawn(move || runs.try_for_each(|run| sender.send(read_run(run, &mut raw))));
            receiver
        });
        let mut runs = blocks.chunks(RUN_BLOCKS).zip(lanes.iter().cycle());
        runs.try_for_each(|(run, lane)| take_run(run, lane.recv().ok().flatten()))
    })
}
