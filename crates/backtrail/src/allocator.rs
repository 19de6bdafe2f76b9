//! The program's allocator: mimalloc, behind a small cache of free blocks for each of a coordinator's threads.
//!
//! A coordinator frees most blocks on another thread than the one that made them, and seconds later. mimalloc hands such a
//! block back to its page, and later follows a list that runs through the blocks themselves, with a cache miss for each. An
//! array of addresses touches no block. Threads pass their surplus to each other through a *depot* of such arrays.
//! journal/a-traces-bytes.md and journal/cold-caches.md have the measurements.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const LARGEST: usize = 16 << 10;
const CLASSES: usize = class_of(LARGEST).0 + 1;
/// A thread keeps at most 14 MB.
const MOST_OF_A_CLASS: usize = 128;
/// Blocks go to and from the depot so many at a time.
const BATCH: usize = MOST_OF_A_CLASS / 2;
/// Of one class, the depot keeps at most so many blocks and bytes. One round of a storm frees thousands of traces at once.
const MOST_IN_DEPOT: (usize, usize) = (8192, 8 << 20);

static IS_ON: AtomicBool = AtomicBool::new(false);

/// Turns the caches on. An agent has one thread and a store node dozens that are mostly idle, so those leave them off.
pub fn keep_free_blocks() {
    IS_ON.store(true, Relaxed);
}

/// The class of a size from 1 to [`LARGEST`], and the size of its blocks. These are mimalloc's own: four to each doubling.
#[inline(always)]
const fn class_of(size: usize) -> (usize, usize) {
    let shift = ((size - 1) | 64).ilog2() as usize - 2;
    let steps = (size - 1) >> shift;
    (4 * (shift - 4) + steps, (steps + 1) << shift)
}

/// The class that serves a layout, if any does, and what mimalloc is asked for.
#[inline(always)]
fn served(layout: Layout) -> (Option<usize>, Layout) {
    if layout.align() > ALIGN || !(1..=LARGEST).contains(&layout.size()) {
        return (None, layout);
    }
    let (class, size) = class_of(layout.size());
    (Some(class), Layout::from_size_align(size, ALIGN).unwrap_or(layout))
}

/// The free blocks of one class that any thread may take.
struct Depot {
    len: usize,
    batches: [[*mut u8; BATCH]; MOST_IN_DEPOT.0 / BATCH],
}

// SAFETY: the blocks are free, and belong to no thread.
unsafe impl Send for Depot {}

impl Depot {
    fn of(class: usize) -> MutexGuard<'static, Self> {
        static ALL: [Mutex<Depot>; CLASSES] =
            [const { Mutex::new(Depot { len: 0, batches: [[std::ptr::null_mut(); _]; _] }) }; _];
        ALL[class].lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn pop(&mut self) -> Option<[*mut u8; BATCH]> {
        self.len = self.len.checked_sub(1)?;
        Some(self.batches[self.len])
    }

    fn push(&mut self, batch: [*mut u8; BATCH], block_size: usize) -> Option<()> {
        *self.batches.get_mut(self.len).filter(|_| self.len * BATCH * block_size < MOST_IN_DEPOT.1)? = batch;
        self.len += 1;
        Some(())
    }
}

/// Call it now and then, since each block in the depot keeps its page from going back to the system.
pub fn empty_depot() {
    for class in 0..CLASSES {
        let batches = std::iter::from_fn(|| Depot::of(class).pop()).take(MOST_IN_DEPOT.0 / BATCH);
        batches.flatten().for_each(give_back);
    }
}

/// For a block that has just left a cache or the depot.
fn give_back(block: *mut u8) {
    // SAFETY: mimalloc made the block, and it is free.
    unsafe { libmimalloc_sys::mi_free(block.cast()) }
}

/// Each address is of a free block of its class, which nothing else refers to.
struct Cache {
    lens: [Cell<usize>; CLASSES],
    blocks: [[Cell<*mut u8>; MOST_OF_A_CLASS]; CLASSES],
}

thread_local! {
    static CACHE: Cache = const {
        Cache { lens: [const { Cell::new(0) }; _], blocks: [const { [const { Cell::new(std::ptr::null_mut()) }; _] }; _] }
    };
}

impl Cache {
    /// `None` while the caches are off, and once the thread's has been dropped.
    #[inline(always)]
    fn with<T>(work: impl FnOnce(&Self) -> Option<T>) -> Option<T> {
        IS_ON.load(Relaxed).then(|| CACHE.try_with(work).ok()?)?
    }

    #[inline(always)]
    fn pop(&self, class: usize, layout: Layout) -> Option<*mut u8> {
        let len = self.lens[class].get().checked_sub(1).or_else(|| self.refill(class, layout))?;
        self.lens[class].set(len);
        branches::prefetch_read_data::<u8, 0>(self.blocks[class].get(len.saturating_sub(1))?.get());
        Some(self.blocks[class].get(len)?.get())
    }

    #[inline(always)]
    fn push(&self, class: usize, block: *mut u8, size: usize) -> Option<()> {
        self.blocks[class].get(self.lens[class].get()).or_else(|| self.unload(class, size))?.set(block);
        self.lens[class].update(|len| len + 1);
        Some(())
    }

    /// Gives an empty class a batch from the depot or else a new one, and returns the place of its last block.
    #[cold]
    fn refill(&self, class: usize, layout: Layout) -> Option<usize> {
        let kept = Depot::of(class).pop();
        // SAFETY: a class's layout is not empty.
        let batch = kept.unwrap_or_else(|| std::array::from_fn(|_| unsafe { MiMalloc.alloc(layout) }));
        let places = self.blocks[class].iter().zip(batch.into_iter().filter(|block| !block.is_null()));
        places
            .fold(0usize, |len, (place, block)| {
                place.set(block);
                len + 1
            })
            .checked_sub(1)
    }

    /// Moves a batch of a full class to the depot or else to mimalloc, and returns the first free place.
    #[cold]
    fn unload(&self, class: usize, size: usize) -> Option<&Cell<*mut u8>> {
        let surplus = self.blocks[class].last_chunk()?;
        let batch = surplus.each_ref().map(Cell::get);
        if Depot::of(class).push(batch, size).is_none() {
            batch.into_iter().for_each(give_back);
        }
        self.lens[class].set(MOST_OF_A_CLASS - BATCH);
        surplus.first()
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        for (blocks, len) in self.blocks.iter().zip(&self.lens) {
            blocks[..len.take()].iter().map(Cell::get).for_each(give_back);
        }
    }
}

pub struct Allocator;

// SAFETY: every block is mimalloc's. One that serves a class has that class's whole size and alignment, whether or not the
// caches are on, so it fits any layout of the class. A cache gives out each block once.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = served(layout);
        // SAFETY: the layout is no smaller than the caller's.
        Cache::with(|cache| cache.pop(class?, layout)).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is no smaller than the caller's.
        unsafe { MiMalloc.alloc_zeroed(served(layout).1) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = served(layout);
        // SAFETY: mimalloc made the block with this layout.
        Cache::with(|cache| cache.push(class?, block, layout.size()))
            .unwrap_or_else(|| unsafe { MiMalloc.dealloc(block, layout) });
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block, its layout and the new size. A new block does not overlap a live one.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (served(old).0, served(new).0) {
                (None, None) => MiMalloc.realloc(block, old, size),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[test]
fn each_size_fits_its_class_and_each_class_has_one_size() {
    for size in 1..=LARGEST {
        let ((class, room), (next_class, next_room)) = (class_of(size), class_of(size + 1));
        assert!(
            class < CLASSES && (size..size + ALIGN.max(size / 4 + 1)).contains(&room) && room.is_multiple_of(ALIGN)
        );
        assert_eq!(next_class, class + usize::from(next_room != room));
    }
}

#[test]
fn blocks_that_grow_shrink_and_change_threads_keep_their_bytes() {
    keep_free_blocks();
    let mut buffers = vec![Vec::new(); 250];
    for round in 0..40 {
        let resize = move || {
            for (buffer, mark) in buffers.iter_mut().zip(0u8..) {
                assert!(buffer.iter().all(|&byte| byte == mark));
                buffer.resize((usize::from(mark) * 7919 + round * 104_729) % ((2 * LARGEST) >> (round % 9)), mark);
                buffer.shrink_to_fit();
            }
            buffers
        };
        buffers = std::thread::spawn(resize).join().unwrap();
    }
}
