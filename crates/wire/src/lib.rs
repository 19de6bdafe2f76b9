//! The messages between Backtrail's nodes, and their framing. Nothing here does I/O.

pub mod ancestry;
pub mod facts;
pub mod fingerprints;
pub mod frame;
pub mod in_flight;
pub mod inquiry;
pub mod link;
pub mod notes;
pub mod positional;
pub mod repeats;
pub mod routes;
mod shares;
pub mod stays;
pub mod store;
pub mod tagged;
pub mod uplink;
