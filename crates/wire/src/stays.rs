//! A host's *stay* is its time in the fleet. It begins when a coordinator first welcomes the host's agent.
//!
//! A coordinator that cannot reach the store cannot put a stay in the roster, and has no disk. So the stay takes this way:
//!
//! ```text
//! coordinator ── KeptStay ──► agents, on disk ── KeptStay ──► any coordinator ── ToldStay ──► store ── LateStay ──► all coordinators
//! ```

use std::ops::Range;

use backtrail_model::{HostInfo, Text};
use serde::{Deserialize, Serialize};

/// The store remembers a host that has left for this long. After that nothing shows whether it has had a stay, so keepers drop that.
pub const REMEMBERED_MS: u64 = 7 * 24 * 3_600_000;
/// A watcher that learns of a stay within this long of its start is not late for it.
pub const IN_TIME_MS: u64 = 2000;

/// A stay that the store may lack, as an agent keeps it. Times are on that agent's boot clock, and may lie before its boot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptStay {
    pub info: HostInfo,
    /// It has said goodbye.
    pub has_left: bool,
    /// No later than a moment at which the two fields above had these values. The later word holds.
    pub seen_at_ms: i64,
    /// No later than the stay began.
    pub began_at_ms: i64,
}

impl KeptStay {
    /// By one agent.
    pub const MOST: usize = 1024;
}

/// The same, as a coordinator tells the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToldStay {
    pub info: HostInfo,
    pub has_left: bool,
    /// The coordinator hears the host, so the others soon will.
    pub is_heard: bool,
    pub began_unix_ms: u64,
    /// As in [`KeptStay::seen_at_ms`].
    pub seen_unix_ms: u64,
}

/// The part of a stay that came before the roster had it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateStay {
    /// The store counts them from one.
    pub number: u64,
    pub host: Text,
    pub unlisted_unix_ms: Range<u64>,
    /// As in [`ToldStay::is_heard`].
    pub was_heard: bool,
    /// The coordinator processes whose seals of that time have the host's answer or its gap. Sorted.
    pub settled_for: Vec<u64>,
}
