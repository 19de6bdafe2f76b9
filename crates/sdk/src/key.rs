//! The fleet's key for trails, as the agent has left it beside the rings.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use backtrail_model::TraceId;
use backtrail_model::trail::{Signature, TrailKey};

pub struct Key {
    folder: PathBuf,
    /// Zeros until it is known. A read during a change makes one wrong signature, and so one visit an entry.
    halves: [AtomicU64; 2],
}

impl Key {
    pub fn in_folder(folder: PathBuf) -> Self {
        let key = Self { folder, halves: Default::default() };
        key.refresh();
        key
    }

    /// The last key stays in use while the file is missing.
    pub fn refresh(&self) {
        if let Some(TrailKey(bytes)) = backtrail_ring::trail_key(&self.folder) {
            let halves: [u64; 2] = bytemuck::cast(bytes);
            self.halves.iter().zip(halves).for_each(|(half, value)| half.store(value, Ordering::Relaxed));
        }
    }

    #[inline]
    pub fn sign(&self, trace: TraceId) -> Option<Signature> {
        let halves = self.halves.each_ref().map(|half| half.load(Ordering::Relaxed));
        (halves != [0; 2]).then(|| TrailKey(bytemuck::cast(halves)).sign(trace))
    }
}
