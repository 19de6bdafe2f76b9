//! Counts the steps of loops whose length follows a trace's size, so that tests can bound work without a clock.
//! A release build counts nothing.

use std::cell::Cell;

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

/// Counts one step for an item. It fits [`Iterator::inspect`].
#[inline]
pub fn step<T: ?Sized>(_item: &T) {
    if cfg!(debug_assertions) {
        STEPS.set(STEPS.get() + 1);
    }
}

/// The steps that `work` takes on this thread.
pub fn steps_of(work: impl FnOnce()) -> u64 {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}
