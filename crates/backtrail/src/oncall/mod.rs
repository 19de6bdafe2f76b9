//! On-call's commands, which are clients of the HTTP API.

mod breakdown;
pub mod certificates;
mod client;
mod compare;
pub mod deleted_nodes;
mod doubt;
pub mod inventory;
mod keep;
pub mod lifetime;
mod matched;
pub mod rates;
pub mod remove_host;
pub mod rules;
pub mod search;
pub mod status;
mod text;
pub mod thresholds;
pub mod trace;
pub mod trigger;
pub mod uncounted;
mod versions;
mod waterfall;
