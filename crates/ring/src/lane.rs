//! A thread's place in a ring: the chunk that it tries first, and the room that it last saw there.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::cursor::Cursor;
use crate::layout::{LANES, SMALL_CHUNKS};
use crate::mapping::{Mapping, prefetch};

/// The agent's core was the last to touch the lines ahead, and an atomic operation waits for every earlier store.
/// Asking for them this many bytes early hides that wait.
const PREFETCH_AHEAD: usize = 2048;

/// Each thread keeps one, and may use it with any number of writers.
#[derive(Debug)]
pub struct Lane {
    window: Cell<Window>,
    /// Where this lane's last append to the window's chunk ended.
    position: Cell<u64>,
    chunk: Cell<usize>,
    home: Cell<usize>,
    /// While it is set, records may take the 16th of a sparse ring that is kept for failed requests.
    pub may_use_reserve: Cell<bool>,
}

/// Free bytes in one piece. Positions only grow, so they are still free if the chunk is still at the lane's position.
#[derive(Clone, Copy, Debug)]
struct Window {
    /// The [`Mapping::id`] that the pointers belong to, or zero.
    ring: u64,
    end: u64,
    cursor: *const Cursor,
    /// A position in the window, added to this, is its address.
    origin: *mut u8,
}

impl Lane {
    const UNUSED: usize = usize::MAX;

    pub const fn new() -> Self {
        Self::at(Self::UNUSED)
    }

    pub(crate) const fn at(chunk: usize) -> Self {
        let window = Window { ring: 0, end: 0, cursor: ptr::null(), origin: ptr::null_mut() };
        Self {
            window: Cell::new(window),
            position: Cell::new(0),
            chunk: Cell::new(chunk),
            home: Cell::new(chunk),
            may_use_reserve: Cell::new(false),
        }
    }

    /// The chunk to try first for `len` bytes. A lane whose window is used up looks from its home again, so that bursts
    /// keep to the same few chunks, whose pages are in the TLB, and do not wander into other threads'.
    pub(crate) fn first_choice(&self, len: u64) -> usize {
        /// Spreads homes, with gaps for bursts. It has no factor in common with the number of chunks.
        const STRIDE: usize = 17;
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        if self.home.get() == Self::UNUSED {
            self.home.set(LANES + THREADS.fetch_add(STRIDE, Ordering::Relaxed) % SMALL_CHUNKS);
        }
        if self.position.get() + len >= self.window.get().end { self.home.get() } else { self.chunk.get() }
    }

    /// Goes on from `position` of `chunk`, where an append has just ended.
    pub(crate) fn move_to(&self, ring: &Mapping, chunk: usize, position: u64) {
        let (cursor, capacity) = (&ring.header().cursors[chunk], ring.capacity(chunk) as u64);
        let lap = position & !(capacity - 1);
        let origin = ring.chunk_start(chunk).wrapping_sub(lap as usize);
        let end = (position + cursor.room(position, capacity)).min(lap + capacity);
        self.window.set(Window { ring: ring.id(), end, cursor, origin });
        self.position.set(position);
        self.chunk.set(chunk);
    }

    /// As [`Lane::append`], for a lane whose window is in another ring.
    pub(crate) fn append_in_new_ring(&self, ring: &Mapping, parts: [&[u8]; 3]) -> bool {
        let Some(cursor) = ring.header().cursors.get(self.chunk.get()) else { return false };
        self.window.get().ring != ring.id() && ring.is_allocated(self.chunk.get()) && {
            self.move_to(ring, self.chunk.get(), cursor.committed());
            self.append::<6, _, _>(ring, || [], parts)
        }
    }

    /// Appends if the window is in this ring and has room, and nothing else has touched its chunk. It prefetches
    /// `LINES`, which should be about what such records take.
    #[inline(always)]
    pub(crate) fn append<const LINES: usize, const HEAD: usize, const PARTS: usize>(
        &self,
        ring: &Mapping,
        head: impl FnOnce() -> [u8; HEAD],
        parts: [&[u8]; PARTS],
    ) -> bool {
        let (window, position) = (self.window.get(), self.position.get());
        let end = position + (HEAD + parts.iter().map(|part| part.len()).sum::<usize>()) as u64;
        if window.ring != ring.id() || end > window.end {
            return false;
        }
        // SAFETY: no two mappings have the same ID, so the cursor lies in `ring`.
        let cursor = unsafe { &*window.cursor };
        if !cursor.claim_at(position) {
            return false;
        }
        self.position.set(end);
        let mut next = window.origin.wrapping_add(position as usize);
        prefetch::<LINES>(next.wrapping_add(PREFETCH_AHEAD));
        let mut put = |bytes: &[u8]| {
            // SAFETY: the bytes up to `end` are in the window, so in one chunk of `ring`. No reference to them exists.
            unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), next, bytes.len()) };
            next = next.wrapping_add(bytes.len());
        };
        put(&head());
        for part in parts {
            put(part);
        }
        cursor.publish(end);
        true
    }
}

impl Default for Lane {
    fn default() -> Self {
        Self::new()
    }
}
