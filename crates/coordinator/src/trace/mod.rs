//! One trace, from its turn to its seal.
//!
//! | modules | job |
//! | --- | --- |
//! | `collection`, `dates`, `timer` | Its state: the phases, the dates and the timers |
//! | `news`, `pieces`, `unread`, `walk`, `triggers`, `heard`, `spool`, `grants` | What arrives for it |
//! | `decide`, `walking`, `last_call`, `rolls`, `exports`, `pace` | What it waits for. Start at `decide`. |
//! | `verdict`, `reasons`, `doubts`, `listing` | What it lacks, and why |
//! | `seal`, `skeleton`, `clocks`, `filing`, `release` | Its revision |
//! | `finished`, `packed`, `batch`, `amendment` | Its wait in the settling queue, and its way out |

mod amendment;
mod batch;
mod clocks;
mod collection;
mod correction;
mod dates;
mod decide;
mod doubts;
mod exports;
mod few;
mod filing;
mod finished;
mod grants;
mod heard;
mod last_call;
mod listing;
mod news;
mod pace;
mod packed;
mod pieces;
mod progress;
mod reasons;
mod release;
mod rolls;
mod seal;
mod shared;
mod skeleton;
mod spool;
mod stages;
mod timer;
mod triggers;
mod unread;
mod verdict;
mod walk;
mod walking;

pub(crate) use batch::{Batch, BatchId, Fate};
pub(crate) use collection::{Charge, Collection, Phase};
pub(crate) use decide::Next;
pub(crate) use exports::wants_pins_back;
pub(crate) use finished::{Finished, Terms};
pub use progress::Progress;
pub(crate) use seal::Sealed;
pub(crate) use shared::{Common, Effect, Output, Shared};
pub(crate) use spool::CHUNK_BYTES;
pub(crate) use stages::Stages;
pub(crate) use timer::Alarm;
pub use timer::Timer;
pub(crate) use triggers::Triggers;
pub(crate) use unread::Delivered;

/// A trace usually has at most this many hosts, visits or calls.
const USUAL: usize = 16;
/// And at most this many triggers.
const USUAL_TRIGGERS: usize = 3;
