//! Compressing blocks, and keeping in the pool the dictionaries that they need.
//!
//! One dictionary grows at a time. When it is full and the traffic has moved on, the next begins in a slot that no
//! block uses. While there is no such slot the old one goes on serving, and blocks are merely larger.
//!
//! ```text
//! control word:  the growing dictionary's length << 8 | its slot
//! ```

use backtrail_wire::squeeze::{self, Encoder};

use super::segments;
use crate::pool::{Memory, Region, Unusable};

const SLOTS: usize = 4;

/// Where the slots are.
#[derive(Clone, Copy, Debug)]
pub struct Dictionaries {
    at: usize,
    slot_len: usize,
}

impl Dictionaries {
    fn start(self, slot: u8) -> usize {
        self.at + usize::from(slot) * self.slot_len
    }

    pub fn get(self, memory: &Memory, slot: u8) -> Option<&[u8]> {
        (usize::from(slot) < SLOTS).then(|| memory.read(self.start(slot), self.slot_len))
    }
}

#[derive(Debug)]
pub struct Packer {
    control: usize,
    dictionaries: Dictionaries,
    slot: u8,
    saved_len: usize,
    encoder: Encoder,
}

impl Packer {
    pub fn region_len(pool_len: usize) -> usize {
        (pool_len / 64).min(SLOTS * squeeze::LARGEST_DICTIONARY)
    }

    pub fn new(control: usize, region: Region) -> Self {
        let slot_len = region.len / SLOTS;
        Self {
            control,
            dictionaries: Dictionaries { at: region.at, slot_len },
            slot: 0,
            saved_len: 0,
            encoder: Encoder::new(slot_len),
        }
    }

    pub fn recover(&mut self, memory: &Memory) -> Result<(), Unusable> {
        let word = memory.load(self.control);
        (self.slot, self.saved_len) = (word as u8, (word >> 8) as usize);
        let dictionary = self.dictionaries.get(memory, self.slot).and_then(|slot| slot.get(..self.saved_len));
        self.encoder.load(dictionary.filter(|bytes| bytes.len().is_multiple_of(8)).ok_or(Unusable::Corrupt)?.to_vec());
        Ok(())
    }

    pub fn dictionaries(&self) -> Dictionaries {
        self.dictionaries
    }

    /// `in_use` gives the dictionary of every block. Call it only while none is on its way into the ring.
    pub fn renew_if_stale(&mut self, memory: &mut Memory, in_use: impl Iterator<Item = u8>) {
        if !self.encoder.take_stale() {
            return;
        }
        let in_use = in_use.fold(1 << self.slot, |slots, slot| slots | 1 << slot);
        if let Some(free) = (0..SLOTS as u8).find(|slot| in_use & 1 << slot == 0) {
            (self.slot, self.saved_len) = (free, 0);
            self.encoder.load(Vec::new());
            memory.store(self.control, free.into());
        }
    }

    pub fn warm(&self) {
        self.encoder.warm();
    }

    /// Replaces `packed`. Call [`Packer::save`] before the block is written.
    pub fn pack(&mut self, raw: &[u8], packed: &mut Vec<u8>) {
        segments::pack(&mut self.encoder, raw, packed);
    }

    /// Writes the phrases that packing has added, and returns the dictionary's slot.
    pub fn save(&mut self, memory: &mut Memory) -> u8 {
        let dictionary = self.encoder.dictionary();
        if dictionary.len() > self.saved_len {
            memory.write(self.dictionaries.start(self.slot) + self.saved_len, &dictionary[self.saved_len..]);
            self.saved_len = dictionary.len();
            memory.store(self.control, (self.saved_len as u64) << 8 | u64::from(self.slot));
        }
        self.slot
    }
}
