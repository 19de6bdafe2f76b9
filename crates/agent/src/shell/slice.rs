//! Letting the applications on the agent's core go first.
//!
//! A drain takes about a millisecond, and Linux lets a task finish its time slice before one that has just woken,
//! unless the waking task's slice is shorter. So the agent asks for a long slice. Unlike a higher nice value, that
//! leaves its share of a busy core as it was. Kernels before 6.12 ignore the request.

use std::io;

const SLICE_NS: u64 = 50_000_000;

/// Applies to the calling thread, and keeps its policy and nice value.
#[allow(unsafe_code)]
pub fn lengthen() -> io::Result<()> {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: all zeros is a valid `sched_attr`, and both calls stay within its size.
    let done = unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0 && {
            attributes.sched_runtime = SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0
        }
    };
    if done { Ok(()) } else { Err(io::Error::last_os_error()) }
}
