//! What a part knows of one trace, apart from its spans and evidence.

use backtrail_model::TraceId;
use backtrail_model::ruling::Filing;
use backtrail_pack::{Extent, Outline};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub trace: TraceId,
    /// From the first. Rulings are not applied: a read applies them, as it does for a trace in the log.
    pub seals: Vec<Sealed>,
    /// For a trace that has no seal: all its refusals so far, as its shard files them.
    pub refusals: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub committed_unix_us: u64,
    pub sealer: u64,
    pub filing: Filing,
    /// [As stored](Outline::as_stored).
    pub outline: Outline,
    pub chunks: Vec<Entry>,
    pub seal: Entry,
}

/// A seal or a chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The position that it had in its shard's log. Rulings and the pages of a search go by it.
    pub position: u64,
    pub block: Extent,
    pub slot: u32,
}
