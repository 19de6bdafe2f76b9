//! One trace, from its offer to its seal.

mod clocks;
mod collection;
mod decide;
mod exports;
mod few;
mod filing;
mod grants;
mod listing;
mod pace;
mod progress;
mod reasons;
mod seal;
mod shared;
mod skeleton;
mod spool;
mod triggers;
mod walk;

pub(crate) use collection::{Charge, Collection, Phase};
pub(crate) use decide::Next;
pub use progress::Progress;
pub(crate) use shared::{Common, Effect, Output, Shared};
pub(crate) use spool::CHUNK_BYTES;
pub(crate) use triggers::Triggers;

/// A trace usually has at most this many hosts, visits or calls.
const USUAL: usize = 16;
