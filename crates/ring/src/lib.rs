//! The staging ring: shared memory that carries one process's records and triggers to the agent on its host.
//!
//! An application holds a [`Writer`], and the agent holds [`Rings`]. Neither waits for the other, and either may
//! start, stop or be killed first. `layout` describes the file, and `cursor` the protocol between the two sides.

mod cursor;
mod dead;
mod fired;
mod lane;
mod layout;
mod mapping;
mod reader;
mod rings;
mod writer;

use std::sync::atomic::{AtomicU64, Ordering};

pub use fired::{Fired, Firing};
pub use lane::Lane;
pub use layout::{MAX_RING_BYTES, MIN_RING_BYTES};
pub use mapping::{boot_clock, prefetch};
pub use reader::{Batch, RingId, Unreadable};
pub use rings::{Drained, Rings};
pub use writer::Writer;

/// The folder, under the agent's data directory, that holds the rings.
pub const RINGS_FOLDER: &str = "rings";
