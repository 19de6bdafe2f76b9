//! The IDs of the triggers that a full ring refused. The ring only counts those, so the process keeps the IDs on its
//! heap, and names them once its agent is reading again.
//!
//! A request thread must not wait or allocate. So the lists are reserved at the start, though no page is touched
//! until it is needed, and nobody ever waits for a list's lock: a thread that finds one taken tries the next.

use std::array;
use std::sync::Mutex;

use backtrail_model::{Class, TraceId};

/// Each class has room for one ID for each so many bytes of the ring.
const RING_BYTES_FOR_EACH: usize = 256;
const LISTS: usize = 8;

pub struct Refused {
    lists: [[Mutex<Vec<TraceId>>; LISTS]; Class::ALL.len()],
    most_in_list: usize,
}

impl Refused {
    pub fn new(ring_bytes: usize) -> Self {
        let most_in_list = ring_bytes / RING_BYTES_FOR_EACH / LISTS;
        Self {
            lists: array::from_fn(|_| array::from_fn(|_| Mutex::new(Vec::with_capacity(most_in_list)))),
            most_in_list,
        }
    }

    /// If no list takes it, the trigger is only counted.
    pub fn push(&self, class: Class, trace: TraceId) {
        let mut free = self.lists[class as usize].iter().filter_map(|list| list.try_lock().ok());
        if let Some(mut list) = free.find(|list| list.len() < self.most_in_list) {
            list.push(trace);
        }
    }

    /// Passes on the IDs of one list, until `name` has no room for one. That leaves most of the ring to records.
    pub fn drain(&self, class: Class, mut name: impl FnMut(TraceId) -> bool) {
        let mut free = self.lists[class as usize].iter().filter_map(|list| list.try_lock().ok());
        if let Some(mut list) = free.find(|list| !list.is_empty()) {
            while list.pop_if(|trace| name(*trace)).is_some() {}
        }
    }
}
