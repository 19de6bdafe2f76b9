//! A counted reference to a visit. `Arc` cannot do this job: its last owner cannot take the allocation back for
//! reuse without a race, and the records need a second counter, which here shares one atomic operation.
#![allow(unsafe_code)]

use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::Ordering;

use crate::visit::Visit;

/// `Visit::counts` has the handles in its low half, and in its high half the records written or promised.
const HANDLE: u64 = 1;
const RECORD: u64 = 1 << 32;
const MAX_HANDLES: u32 = 1 << 31;

/// It has no destructor: its owner calls [`Handle::release`].
#[must_use]
pub struct Handle(NonNull<Visit>);

// SAFETY: a handle gives only shared access to a `Visit`, which is `Send` and `Sync`.
unsafe impl Send for Handle where Visit: Send + Sync {}
// SAFETY: as above.
unsafe impl Sync for Handle where Visit: Send + Sync {}

impl Handle {
    /// The first handle, which has promised `records`.
    #[inline]
    pub fn new(mut visit: Box<Visit>, records: u32) -> Self {
        *visit.counts.get_mut() = HANDLE + u64::from(records) * RECORD;
        Self(NonNull::from(Box::leak(visit)))
    }

    /// Counts a record that no handle has promised.
    #[inline]
    pub fn count_record(&self) {
        self.counts.fetch_add(RECORD, Ordering::Relaxed);
    }

    /// Another handle, which promises `records` more. Returns it with the number promised before.
    #[inline]
    pub fn share(&self, records: u32) -> Option<(Self, u32)> {
        let before = self.counts.fetch_add(HANDLE + u64::from(records) * RECORD, Ordering::Relaxed);
        if before as u32 >= MAX_HANDLES {
            self.counts.fetch_sub(HANDLE, Ordering::Relaxed);
            return None;
        }
        Some((Self(self.0), (before / RECORD) as u32))
    }

    /// The visit and its count of records, if this is the only handle.
    #[inline]
    pub fn into_only(self) -> Result<(Box<Visit>, u32), Self> {
        let counts = self.counts.load(Ordering::Acquire);
        if counts as u32 != 1 {
            return Err(self);
        }
        // SAFETY: the pointer came from a box, and the Acquire load follows the release of every other handle.
        Ok((unsafe { Box::from_raw(self.0.as_ptr()) }, (counts / RECORD) as u32))
    }

    /// Counts `records` that were not promised. The last handle gets the visit and its count of records.
    #[inline]
    pub fn release(self, records: u32) -> Option<(Box<Visit>, u32)> {
        let change = (u64::from(records) * RECORD).wrapping_sub(HANDLE);
        let counts = self.counts.fetch_add(change, Ordering::AcqRel).wrapping_add(change);
        // SAFETY: the pointer came from a box, and every other handle has been released.
        (counts as u32 == 0).then(|| (unsafe { Box::from_raw(self.0.as_ptr()) }, (counts / RECORD) as u32))
    }
}

impl Deref for Handle {
    type Target = Visit;

    #[inline]
    fn deref(&self) -> &Visit {
        // SAFETY: the visit lives until its last handle is released.
        unsafe { self.0.as_ref() }
    }
}
