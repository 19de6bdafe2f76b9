//! The connection on which an agent uploads its spans to a store node, at the node's usual port.
//!
//! ```text
//! greeting  "BTU", version: u8, the cluster key's check: u64 LE     from the agent
//! batch     number: u32 LE, length: u32 LE, its bytes               from the agent
//! ```
//!
//! The node answers each batch with a [`Receipt`], in [frames](crate::frame) and in any order.

use std::sync::Arc;

use backtrail_model::{ClusterKey, Text};
use backtrail_pack::parts::Start;
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;
pub const GREETING_LEN: usize = 12;
/// It leaves room for several of the largest record.
pub const MAX_BATCH_BYTES: usize = 128 << 20;

/// The shards that should take uploads, each with the address of its leader.
pub type Leaders = Arc<[(u32, Text)]>;

pub fn greeting(key: ClusterKey) -> Vec<u8> {
    [&b"BTU"[..], &[VERSION], &key.check().to_le_bytes()].concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub batch: u32,
    /// `None` if the node could not commit it.
    pub start: Option<Start>,
}
