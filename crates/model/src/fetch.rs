//! Asking for memory before it is needed. A storm's traces do not fit in the cache, and a miss costs more than the work
//! on a piece; misses that are asked for together overlap.

use std::sync::Arc;

const LINE: usize = 64;
/// A giant trace's arrays are walked in order, which the processor foresees by itself.
const MOST_BYTES: usize = 8 << 10;

#[inline]
fn bytes(start: *const u8, len: usize) {
    let skew = start.addr() % LINE;
    for offset in (0..skew + len.min(MOST_BYTES)).step_by(LINE) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset).wrapping_sub(skew));
    }
}

#[inline]
pub fn fetch<T: ?Sized>(value: &T) {
    if size_of_val(value) > 0 {
        bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
    }
}

/// The place after the last item, where the next will go.
#[inline]
pub fn fetch_end<T>(items: &Vec<T>) {
    if items.len() < items.capacity() {
        bytes(items.as_ptr_range().end.cast(), size_of::<T>());
    }
}

/// The count of its references, which lies before the value.
#[inline]
pub fn fetch_count<T: ?Sized>(value: &Arc<T>) {
    bytes(Arc::as_ptr(value).cast::<u8>().wrapping_sub(align_of_val(&**value).max(2 * size_of::<usize>())), 1);
}
