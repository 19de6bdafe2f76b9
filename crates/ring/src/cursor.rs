//! The protocol of one chunk, which is a circular queue of bytes. Positions only grow.
//!
//! A thread owns a chunk for the length of one append, so a thread that idles or exits holds nothing, and a thread
//! that finds a chunk busy takes another instead of waiting. The reader never takes a chunk: it reads up to the
//! committed position whatever the writer is doing, so a frozen writer cannot hold it up.
//!
//! The tests compile this file a second time against loom's atomics.

use super::{AtomicU64, Ordering};

/// A thread is appending. Set and cleared by that thread.
const BUSY: u64 = 1;
/// The reader has stopped looking at this chunk. Set by the reader, and cleared by the next thread to append.
const PARKED: u64 = 2;
const FLAG_BITS: u32 = 2;

/// Two cache lines, since processors fetch lines in pairs.
#[derive(Default)]
#[repr(C, align(128))]
pub struct Cursor {
    /// The committed position, above the flags.
    state: AtomicU64,
    /// The writer may overwrite everything before this position. Only the reader stores it.
    consumed: AtomicU64,
}

impl Cursor {
    /// Takes the chunk if it is free and has room for `len` bytes, and returns the position to write at.
    /// `bit` is this chunk's bit in `active`.
    #[inline]
    pub fn claim(&self, len: u64, capacity: u64, active: &AtomicU64, bit: u64) -> Option<u64> {
        let mut state = self.state.load(Ordering::Relaxed);
        loop {
            let position = state >> FLAG_BITS;
            if state & BUSY != 0 || self.room(position, capacity) < len {
                return None;
            }
            match self.take(state) {
                Ok(_) if state & PARKED == 0 => return Some(position),
                Ok(_) => {
                    active.fetch_or(bit, Ordering::Relaxed);
                    return Some(position);
                }
                // The reader parked the chunk just now, which is no reason to pass it over.
                Err(parked) if parked != state && parked == state | PARKED => state = parked,
                Err(_) => return None,
            }
        }
    }

    /// Takes the chunk if it is free, not parked and at `position`, for which the caller knows its room.
    #[inline(always)]
    pub fn claim_at(&self, position: u64) -> bool {
        self.take(position << FLAG_BITS).is_ok()
    }

    #[inline(always)]
    fn take(&self, state: u64) -> Result<u64, u64> {
        // Acquire: follows the previous owner's bytes, and the reader's clearing of the chunk's bit.
        self.state.compare_exchange(state, state | BUSY, Ordering::Acquire, Ordering::Relaxed)
    }

    /// The bytes from `position` on that may be overwritten.
    #[inline]
    pub fn room(&self, position: u64, capacity: u64) -> u64 {
        // Acquire: the reader has finished copying them.
        capacity.saturating_sub(position.wrapping_sub(self.consumed.load(Ordering::Acquire)))
    }

    /// Commits everything before `end`, and gives the chunk back.
    #[inline]
    pub fn publish(&self, end: u64) {
        self.state.store(end << FLAG_BITS, Ordering::Release);
    }

    #[inline]
    pub fn committed(&self) -> u64 {
        self.state.load(Ordering::Acquire) >> FLAG_BITS
    }

    pub fn consumed(&self) -> u64 {
        self.consumed.load(Ordering::Relaxed)
    }

    pub fn consume(&self, position: u64) {
        self.consumed.store(position, Ordering::Release);
    }

    /// Takes the chunk out of `active` if nothing follows `position` and no append is under way.
    pub fn park(&self, position: u64, active: &AtomicU64, bit: u64) {
        let idle = position << FLAG_BITS;
        active.fetch_and(!bit, Ordering::Relaxed);
        // Release: a writer that sees PARKED sets the bit after it was cleared. Each side changes `state` by a
        // read-modify-write, so one of them always sees the other.
        let before = self.state.compare_exchange(idle, idle | PARKED, Ordering::Release, Ordering::Relaxed);
        if before.is_err() {
            // Even a chunk that was parked already may have been claimed, and its bit set, before the clearing.
            let again = self.state.compare_exchange(idle | PARKED, idle | PARKED, Ordering::Release, Ordering::Relaxed);
            if again.is_err() {
                active.fetch_or(bit, Ordering::Relaxed);
            }
        }
    }
}
