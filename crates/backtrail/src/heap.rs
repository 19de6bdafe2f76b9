//! Memory that is ready before a storm needs it.
//!
//! The first touch of a page costs up to 3 s a gigabyte on a virtual machine. A node that grows as a storm begins
//! stalls, falls behind, and so needs to grow further.

use backtrail_node::parse;
use rustix::mm::{Advice, madvise};

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// Small enough to come from the allocator's shared arenas, which any thread and any size can use again.
const BLOCK_BYTES: usize = 16 << 20;
const PAGE_BYTES: usize = 4096;

/// A coordinator's or store node's settings.
#[derive(clap::Args)]
pub struct Warmed<C: clap::Args> {
    #[command(flatten)]
    pub config: C,
    /// Heap to touch at start, so that a storm does not wait for it. Unless this is 0, freed memory is kept too
    #[arg(long, env = "BACKTRAIL_WARM_MEMORY", value_name = "SIZE", default_value = "1GiB", value_parser = parse::size)]
    warm_memory: u64,
}

impl<C: clap::Args> Warmed<C> {
    /// Warms the heap on a thread of its own, so that a restart is not delayed.
    pub fn start(self) -> C {
        if self.warm_memory > 0 {
            #[allow(unsafe_code)]
            // SAFETY: it stores one integer in the allocator's table of options, and -1 means "never".
            unsafe {
                libmimalloc_sys::mi_option_set(PURGE_DELAY, -1);
            }
            let blocks = self.warm_memory / BLOCK_BYTES as u64;
            std::thread::spawn(move || {
                std::hint::black_box((0..blocks).map(|_| warm_block()).collect::<Vec<_>>());
            });
        }
        self.config
    }
}

/// Huge pages too: a storm's working set is far beyond the TLB, whose misses a virtual machine pays for twice.
fn warm_block() -> Vec<u8> {
    let mut block = Vec::<u8>::with_capacity(BLOCK_BYTES);
    let start = block.as_mut_ptr().map_addr(|address| address.next_multiple_of(PAGE_BYTES));
    #[allow(unsafe_code)]
    // SAFETY: the range lies within the block, and this advice changes no byte. Without it the block only stays slower.
    unsafe { madvise(start.cast(), BLOCK_BYTES - PAGE_BYTES, Advice::LinuxHugepage) }.ok();
    block.resize(BLOCK_BYTES, 1);
    block
}
