//! The staging ring: shared memory that carries one process's records and triggers to the agent on its host.
//!
//! An application holds a [`Writer`], and the agent holds [`Rings`]. Neither waits for the other, and either may
//! start, stop or be killed first. `layout` describes the file, and `cursor` the protocol between the two sides.

mod cursor;
mod dead;
mod descriptor;
mod drops;
mod fired;
mod lane;
mod layout;
mod life;
mod listing;
mod mapping;
mod open_visits;
mod reader;
mod refused;
mod rings;
mod tables;
mod tap;
mod writer;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use backtrail_model::trail::{KEY_FILE, TrailKey};
pub use fired::{Fired, Firing};
pub use lane::Lane;
pub use layout::{MAX_RING_BYTES, MIN_RING_BYTES};
pub use listing::Listing;
pub use mapping::prefetch;
pub use open_visits::VisitSlot;
pub use reader::{Batch, RingId, Unreadable};
pub use rings::{Drained, Rings};
use rustix::time::{ClockId, clock_gettime};
pub use tables::MAX_TEMPLATE_BYTES;
pub use tap::Tap;
pub use writer::Writer;

/// The folder, under the agent's data directory, that holds the rings.
pub const RINGS_FOLDER: &str = "rings";

/// The key for trails that the agent has left in the rings' `folder`.
pub fn trail_key(folder: &Path) -> Option<TrailKey> {
    TrailKey::parse(&std::fs::read_to_string(folder.join(KEY_FILE)).ok()?)
}

/// The time since the host booted. Its processes all share this clock, and unlike the wall clock it cannot be set.
pub fn boot_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
