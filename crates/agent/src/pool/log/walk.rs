//! Reading the whole log a block at a time, newest first, while it goes on changing.

use std::ops::RangeInclusive;

use super::{Block, Log, Place};
use crate::pool::Memory;

/// The number of the block that was read last.
#[derive(Clone, Copy, Debug)]
pub struct Walk(u32);

impl Log {
    pub fn begin_walk(&self) -> Walk {
        Walk(self.next_block())
    }

    /// The records of the next block that was open at any of `times`, and the times of its first and last.
    pub fn walk<'a>(
        &'a mut self,
        memory: &'a Memory,
        Walk(number): &mut Walk,
        times: &RangeInclusive<u64>,
    ) -> Option<(&'a [u8], RangeInclusive<u64>)> {
        loop {
            let next = number.wrapping_sub(1);
            let &Block { head, place, .. } = self.blocks.get(next.wrapping_sub(self.first_block) as usize)?;
            *number = next;
            if place != Place::Gone && head.last_ms >= *times.start() && head.first_ms <= *times.end() {
                return Some((self.raw(memory, next, 0..head.valid_len as usize), head.first_ms..=head.last_ms));
            }
        }
    }
}
