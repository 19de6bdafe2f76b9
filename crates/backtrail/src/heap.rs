//! Memory that is ready before a storm needs it.
//!
//! The first touch of a page costs up to 3 s a gigabyte on a virtual machine. A node that grows as a storm begins
//! stalls, falls behind, and so needs to grow further.

use backtrail_node::parse;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// Small enough to come from the allocator's shared arenas, which any thread and any size can use again.
const BLOCK_BYTES: usize = 1 << 20;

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
            let blocks = self.warm_memory.div_ceil(BLOCK_BYTES as u64);
            std::thread::spawn(move || {
                std::hint::black_box((0..blocks).map(|_| vec![1_u8; BLOCK_BYTES]).collect::<Vec<_>>());
            });
        }
        self.config
    }
}
