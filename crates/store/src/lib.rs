//! The replicated, write-once trace store. What its nodes share with their callers is in [`backtrail_store_client`].
//!
//! Each shard is a Raft group whose log *is* the store: a pack is written once a replica, as one log entry, and stays
//! there until it expires. The leader decides which of a pack's seals win before it proposes the entry, so the index
//! is only a cache of the log. One more group keeps the fleet's state and the placement of every group.
//!
//! [`shard`], [`fleet`], `handshake`, `membership` and `steering` hold the decisions, and do no I/O.

pub mod admin;
mod backup;
mod config;
mod disk;
pub mod fleet;
mod gathering;
#[cfg(test)]
mod golden;
mod handshake;
mod membership;
mod node;
mod protocol;
mod raft;
mod receipts;
mod replica;
pub mod shard;
mod steering;

pub use backtrail_store_client::zones::Zones;
pub use backup::open_backup;
pub use config::{Config, DEFAULT_SHARDS, Retention};
pub use node::{WallClock, bootstrap, bootstrap_in_zones, run};

use backtrail_node::blocking;
use backtrail_store_client::{
    agreement, beat, cluster_id, delays, encode, generation, layout, lineage, past, placement, rpc, space, unavailable,
    unix_us, view, zones,
};
