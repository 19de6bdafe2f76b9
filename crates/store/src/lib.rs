//! The replicated, write-once trace store, and the client through which coordinators write to it.
//!
//! Each shard is a Raft group whose log *is* the store: a pack is written once a replica, as one log entry, and stays
//! there until it expires. The leader decides which of a pack's seals win before it proposes the entry, so the index
//! is only a cache of the log. One more group keeps the fleet's state and the placement of every group.
//!
//! [`shard`], [`fleet`], `agreement`, `past`, `layout`, `zones`, `space`, `delays`, `handshake`, `membership` and `steering` hold the decisions, and do no I/O.

mod addressee;
pub mod admin;
mod agreement;
mod backup;
mod beat;
mod bulk;
mod client;
mod cluster_id;
mod config;
mod delays;
mod disk;
pub mod fleet;
mod gathering;
mod generation;
mod handshake;
mod lane;
mod layout;
mod lineage;
mod membership;
mod node;
mod past;
mod placement;
mod protocol;
mod raft;
mod receipts;
mod replica;
mod rpc;
pub mod shard;
mod space;
mod steering;
mod view;
mod zones;

pub use backup::open_backup;
pub use client::StoreClient;
pub use config::{Config, DEFAULT_SHARDS};
pub use node::{WallClock, bootstrap, bootstrap_in_zones, run};
pub use zones::Zones;

use backtrail_api::{Unavailable, blocking};

/// This machine's own clock, which may be wrong. It sets timetables and gives the node's opinion, and dates nothing.
fn unix_us() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}

fn encode<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

fn unavailable(reason: impl ToString) -> Unavailable {
    Unavailable(reason.to_string())
}
