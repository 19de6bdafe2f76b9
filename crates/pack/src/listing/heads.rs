//! A span's *head*: its IDs and times. Only a span that has a template has one. Each entry's heads are read alone.
//!
//! ```text
//! head  <ID> <parent> <start - the last start> <end - start>
//! ```
//!
//! These are in the noise. A byte of the codes has the ID's [link], and 8 times the parent's.

use backtrail_model::record::{after_steps, steps_between, take};
use backtrail_span::{unzigzag, zigzag};

use crate::ample::push_cut;
use crate::{ODD, number};

#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    pub id: u64,
    pub parent: u64,
    pub start: u64,
    pub duration: u64,
    pub source: u32,
}

/// How a span's ID or its parent's is written.
mod link {
    /// In eight bytes.
    pub const FAR: u8 = 0;
    pub const LAST_ID: u8 = 1;
    pub const LAST_PARENT: u8 = 2;
    /// In a byte of [steps](backtrail_model::record::steps_between): an ID's from the last ID, a parent's from its child's.
    pub const NEAR: u8 = 3;
    /// In a byte, its [`super::id_slot`].
    pub const SEEN: u8 = 4;
}

/// What an entry's heads have said so far. The writer and the reader keep the same.
pub struct Context {
    last: Head,
    /// The latest ID with each [`id_slot`].
    seen: [u64; 256],
}

impl Default for Context {
    fn default() -> Self {
        Self::starting_at(0)
    }
}

#[inline(always)]
fn id_slot(id: u64) -> usize {
    // Near IDs differ by multiples of one constant, which a product alone could send to one slot.
    ((id ^ id >> 29).wrapping_mul(ODD) >> 56) as usize
}

impl Context {
    /// `start` is the block's first.
    pub fn starting_at(start: u64) -> Self {
        Self { last: Head { start, ..Head::default() }, seen: [0; _] }
    }

    /// Returns the head's links.
    #[inline(always)]
    pub fn write(&mut self, head: Head, noise: &mut Vec<u8>) -> u8 {
        let links = self.write_id(head.id, self.last.id, noise) + 8 * self.write_id(head.parent, head.id, noise);
        number::write_any(noise, zigzag(head.start.wrapping_sub(self.last.start)));
        number::write_any(noise, head.duration);
        self.last = head;
        links
    }

    #[inline(always)]
    fn write_id(&mut self, id: u64, near: u64, noise: &mut Vec<u8>) -> u8 {
        let slot = id_slot(id);
        let is_seen = std::mem::replace(&mut self.seen[slot], id) == id;
        let (link, word, len) = match steps_between(near, id) {
            _ if id == self.last.parent => (link::LAST_PARENT, 0, 0),
            _ if id == self.last.id => (link::LAST_ID, 0, 0),
            Some(steps) => (link::NEAR, steps as u64, 1),
            None if is_seen => (link::SEEN, slot as u64, 1),
            None => (link::FAR, id, 8),
        };
        push_cut(noise, word.to_le_bytes(), len);
        link
    }

    #[inline(always)]
    pub fn read(&mut self, links: u8, source: u32, noise: &mut &[u8]) -> Option<Head> {
        let id = self.read_id(links % 8, self.last.id, noise)?;
        let parent = self.read_id(links / 8, id, noise)?;
        let start = self.last.start.wrapping_add(unzigzag(number::read_any(noise)?));
        self.last = Head { id, parent, start, duration: number::read_any(noise)?, source };
        Some(self.last)
    }

    #[inline(always)]
    fn read_id(&mut self, link: u8, near: u64, noise: &mut &[u8]) -> Option<u64> {
        let id = match link {
            link::FAR => u64::from_le_bytes(take(noise)?),
            link::LAST_ID => self.last.id,
            link::LAST_PARENT => self.last.parent,
            link::NEAR => after_steps(near, i8::from_le_bytes(take(noise)?)),
            link::SEEN => self.seen[usize::from(*noise.split_off_first()?)],
            _ => return None,
        };
        self.seen[id_slot(id)] = id;
        Some(id)
    }
}
