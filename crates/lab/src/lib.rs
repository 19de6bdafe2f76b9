//! Load, faults and checking for Backtrail. `crates/lab/README.md` is the manual.

mod api;
mod check;
mod cluster;
pub mod content;
mod link;
pub mod load;
pub mod machines;
mod part;
mod player;
pub mod random;
pub mod replay;
mod report;
pub mod run;
pub mod scenario;
pub mod slow_disk;
pub mod stock;
mod truth;
mod usage;
mod verdict;
mod watch;

pub use cluster::free_address;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
