//! Prefetching the memory that is about to be written. A store to a cold line holds up the loads behind it.

/// The room for so many more items, as far as there is any.
#[inline]
pub(crate) fn fetch_spare<T>(items: &mut Vec<T>, count: usize) {
    let spare = items.spare_capacity_mut();
    backtrail_model::fetch::fetch(&spare[..count.min(spare.len())]);
}
