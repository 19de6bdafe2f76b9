//! The agent: one on each host. It keeps the host's recent records in a pool, pins those of flagged traces, and
//! serves them to coordinators.
//!
//! [`Agent`] makes every decision, and has no I/O, clock or randomness of its own. [`run`] is the shell around it.

mod config;
mod core;
mod pool;
mod shell;

pub use crate::core::{Agent, Batch, Feed, Now, Renewal, Settings};
pub use backtrail_ring::Fired;
pub use config::Config;
pub use pool::{MIN_POOL_BYTES, Memory, Unusable};
#[doc(hidden)] // For the lab.
pub use shell::run_light_hosts;
pub use shell::{has_had_rules, run};
#[doc(hidden)] // For the codec benchmark and the fuzz target.
pub use {
    crate::core::templates::templated,
    pool::log::{Folder, segments},
};
