//! A daemon thread that is inside this module as the interpreter exits.
//!
//! Before 3.14, Python ends such a thread by `pthread_exit` when it next wants the GIL. That unwinds its stack, and
//! unwinding a frame of Rust aborts the process. So the thread is made to sleep instead, as Python 3.14 does itself.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};

/// Room for libc's `_pthread_cleanup_buffer`.
type Buffer = [usize; 4];

unsafe extern "C" {
    fn _pthread_cleanup_push(buffer: *mut Buffer, handler: extern "C" fn(*mut c_void), argument: *mut c_void);
    fn _pthread_cleanup_pop(buffer: *mut Buffer, execute: c_int);
}

thread_local! {
    /// The thread's guards, which greenlets may drop in any order, and its buffer. glibc runs the handler of a buffer
    /// that is not on the stack before it unwinds any frame.
    static GUARDS: (Cell<usize>, Box<Cell<Buffer>>) = Default::default();
}

/// Hold one in each function that Python calls and that may run Python code.
pub struct ExitGuard;

impl ExitGuard {
    pub fn new() -> Self {
        let _ = GUARDS.try_with(|(count, buffer)| {
            if count.replace(count.get() + 1) == 0 {
                // SAFETY: the buffer is not in use, and lasts as long as the thread.
                unsafe { _pthread_cleanup_push(buffer.as_ptr(), sleep_if_exiting, std::ptr::null_mut()) };
            }
        });
        Self
    }
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        let _ = GUARDS.try_with(|(count, buffer)| {
            if count.replace(count.get() - 1) == 1 {
                // SAFETY: the thread's first guard pushed this buffer.
                unsafe { _pthread_cleanup_pop(buffer.as_ptr(), 0) };
            }
        });
    }
}

extern "C" fn sleep_if_exiting(_: *mut c_void) {
    // SAFETY: this function needs no GIL.
    while unsafe { pyo3::ffi::Py_IsInitialized() } == 0 {
        std::thread::sleep(std::time::Duration::MAX);
    }
}
