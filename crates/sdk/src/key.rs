//! The fleet's key for trails, as the agent has left it beside the rings.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use backtrail_model::trail::{CRUMB_LEN, Signature, TrailKey};
use backtrail_model::{Crumb, TraceId};

use crate::w3c::{self, Traceparent};

#[derive(Default)]
pub struct Key {
    /// `None` for a key that is only ever set.
    folder: Option<PathBuf>,
    /// Zeros until it is known. A read during a change makes one wrong signature, and so one visit an entry.
    halves: [AtomicU64; 2],
}

impl Key {
    pub const fn unknown() -> Self {
        Self { folder: None, halves: [const { AtomicU64::new(0) }; 2] }
    }

    pub fn in_folder(folder: PathBuf) -> Self {
        let key = Self { folder: Some(folder), halves: Default::default() };
        key.refresh();
        key
    }

    /// The last key stays in use while the file is missing.
    pub fn refresh(&self) {
        self.folder.as_deref().and_then(backtrail_ring::trail_key).inspect(|&key| self.set(key));
    }

    pub fn set(&self, TrailKey(bytes): TrailKey) {
        let halves: [u64; 2] = bytemuck::cast(bytes);
        self.halves.iter().zip(halves).for_each(|(half, value)| half.store(value, Ordering::Relaxed));
    }

    /// The one among the `lines` of a `traceparent` whose trace has this signature.
    pub fn signed_parent(&self, lines: &[u8], signature: &[u8]) -> Option<Traceparent> {
        let given = u64::from_ne_bytes(signature.try_into().ok()?);
        w3c::listed_parents(lines).find(|parent| self.sign(parent.trace).map(u64::from_ne_bytes) == Some(given))
    }

    #[inline]
    pub fn sign(&self, trace: TraceId) -> Option<Signature> {
        Some(self.get()?.sign(trace))
    }

    /// As [`TrailKey::name_entry`], once the key is known.
    #[inline]
    pub fn name_entry(&self, trace: TraceId, epoch_tag: u32) -> TraceId {
        self.get().map_or(trace, |key| key.name_entry(trace, epoch_tag))
    }

    #[inline]
    pub fn get(&self) -> Option<TrailKey> {
        let halves = self.halves.each_ref().map(|half| half.load(Ordering::Relaxed));
        (halves != [0; 2]).then(|| TrailKey(bytemuck::cast(halves)))
    }
}

/// Zero if the crumb names no pool.
#[inline]
pub fn epoch_tag(crumb: &[u8; CRUMB_LEN]) -> u32 {
    Crumb::from_text(crumb).map_or(0, |crumb| crumb.epoch_tag)
}
