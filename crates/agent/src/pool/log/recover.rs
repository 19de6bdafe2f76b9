//! Taking over the log that an earlier agent left: undo its last transaction if that did not commit, check every
//! block, and rebuild the index.

use backtrail_model::ClusterKey;
use backtrail_model::record::{Body, Record, records};

use super::block::{Bounds, HEADER_LEN, Head, TRANSACTION_WORD, VALID_WORD};
use super::{Block, Log, Place};
use crate::pool::{Memory, Unusable};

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

impl Log {
    /// Passes each record to `each` with the time at which it came, which refuses the pool by returning false.
    pub fn recover(
        &mut self,
        memory: &mut Memory,
        key: ClusterKey,
        committed: u64,
        mut each: impl FnMut(&Record<'_>, u64) -> bool,
    ) -> Result<(), Unusable> {
        let bounds = Bounds::load(memory, self.control);
        let within = |first: u64, end: u64, most: u64| first <= end && end - first <= most && end < u64::MAX / 2;
        sound(within(bounds.hot_first, bounds.hot_end, self.hot.slots) && committed < u64::MAX / 2)?;
        sound(
            within(bounds.cold_first, bounds.cold_end, self.capacity() as u64) && bounds.cold_first.is_multiple_of(8),
        )?;
        (self.bounds, self.transaction) = (bounds, committed + 1);
        self.packer.recover(memory)?;
        let mut position = bounds.cold_first;
        while position < bounds.cold_end {
            let head = settle(memory, committed, |word| self.cold.place(position + 8 * word as u64));
            sound(head.cold_len() as u64 <= bounds.cold_end - position)?;
            sound(head.raw_len as usize <= self.longest_record().max(self.hot.room()))?;
            let number = self.index_block(memory, key, head, Place::Cold(position), &mut each)?;
            self.note_cold(number, head, position);
            position += head.cold_len() as u64;
        }
        for slot in (bounds.hot_first..bounds.hot_end).map(|slot| self.hot.place(slot)).collect::<Vec<_>>() {
            let head = settle(memory, committed, |word| slot + 8 * word);
            sound(head.valid_len as usize <= self.hot.room())?;
            let number = self.index_block(memory, key, head, Place::Hot(slot), &mut each)?;
            self.hot_blocks.push_back(number);
        }
        Ok(())
    }

    fn index_block(
        &mut self,
        memory: &Memory,
        key: ClusterKey,
        head: Head,
        place: Place,
        each: &mut impl FnMut(&Record<'_>, u64) -> bool,
    ) -> Result<u32, Unusable> {
        let (number, first) = (self.next_block(), self.index.end());
        let raw = match place {
            Place::Hot(slot) => Some(memory.read(slot + HEADER_LEN, head.valid_len as usize)),
            Place::Cold(position) => self.cache.get(memory, self.cold, &self.packer, position, head),
            Place::Gone => None,
        };
        let mut at = 0;
        for parsed in records(raw.ok_or(Unusable::Corrupt)?) {
            let (record, bytes) = parsed.map_err(|_| Unusable::Corrupt)?;
            sound(at < self.hot.room() && head.first_ms < u64::MAX / 2 && each(&record, head.first_ms))?;
            let structural = !matches!(record.body, Body::Span(_));
            self.index.note(key.hash(record.header.trace), number, at..at + bytes.len(), structural);
            at += bytes.len();
        }
        self.blocks.push_back(Block { head, place, extents: first..self.index.end() });
        Ok(number)
    }
}
