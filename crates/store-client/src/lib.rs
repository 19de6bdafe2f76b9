//! How a process finds and calls the store's nodes, and the [`StoreClient`] through which coordinators write.
//!
//! Store nodes call each other in the same way, so they use this crate too. It knows neither Raft nor the query API.
//!
//! [`agreement`], [`past`], [`layout`], [`zones`], [`space`] and [`delays`] are what a node's status speaks of. They do no I/O.

mod addressee;
pub mod agreement;
pub mod beat;
mod bulk;
mod catch_up;
mod client;
pub mod cluster_id;
pub mod delays;
pub mod generation;
mod lane;
pub mod layout;
pub mod lineage;
mod low_water;
pub mod past;
pub mod placement;
pub mod protocol;
pub mod rpc;
pub mod space;
pub mod view;
pub mod zones;

use backtrail_model::Unavailable;
pub use client::StoreClient;

/// A shard's number, or the number of shards for the group that keeps the fleet's state.
pub type Group = u32;

/// A node's Raft ID, which follows from its advertised address.
pub fn node_id(address: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(address.as_bytes())
}

/// This machine's own clock, which may be wrong. It sets timetables and gives the node's opinion, and dates nothing.
pub fn unix_us() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}

pub fn encode<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

pub fn unavailable(reason: impl ToString) -> Unavailable {
    Unavailable(reason.to_string())
}
