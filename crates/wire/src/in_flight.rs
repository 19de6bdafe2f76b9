//! How the requests in flight at an entry are flagged when its whole host is lost.
//!
//! ```text
//! entry's agent              every coordinator              every other agent
//!   Checkpoint ──────────────────►│
//!   Checkpoint ──────────────────►│
//!       ✗                         │ 4 s with none
//!                                 │  LostEntries ─────────────►│  fires for the visits that those requests made here
//! ```
//!
//! A checkpoint describes the host's unfinished requests in few bytes: a time, and the fingerprints of the open requests
//! that began before it. Any request that was in flight at the loss is either listed or younger than that time.
//!
//! A list that has no room for them all keeps the oldest, and says how old the omitted ones may be. Every request of that age
//! then fires.
//!
//! Nothing shows whether a silent host is dead, so the trigger is undecided and names the host.

use std::sync::Arc;

use backtrail_model::version::Since;
use backtrail_model::{Crumb, Text};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most requests that a checkpoint lists.
pub const MOST_OPEN: usize = 4096;
/// A request is listed for half the horizon.
pub const OLDEST_LISTED_MS: u64 = crate::link::HORIZON_MS / 2 + 1_000;

/// A loss is matched against new calls for this long, which is half a lap of the time in their numbers.
pub const REMEMBERED_MS: u64 = 1_024_000;

/// A heartbeat with the state of the host's entries. It leaves with a link's other frames, about once a second or more often.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub sent_at_ms: u64,
    /// Every request that entered here more than this long before `sent_at_ms` has ended, unless it is listed or omitted.
    pub unlisted_ms: u32,
    /// The fingerprints that have joined or left the list since this link's last checkpoint. A link begins with an empty list.
    pub toggled: Bytes,
    /// The age of the oldest open request for which the list has no room, or zero.
    #[serde(default, with = "Since::<11>")]
    pub omitted_ms: u32,
    /// Some of its entries are consumers of messages with a trail. Their calls name the sender's entry in place of this host.
    #[serde(default, with = "Since::<11>")]
    pub has_consumers: bool,
    /// The times in the numbers of this host's calls are by the clock of `sent_at_ms`. Those of a process in a time namespace are not.
    #[serde(default, with = "Since::<12>")]
    pub has_true_numbers: bool,
}

/// The pools whose checkpoints have stopped, and those whose checkpoints have begun again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntries {
    /// The moment from which the ages count back, on the receiver's boot clock.
    pub at_ms: u64,
    pub entries: Arc<[LostEntry]>,
    pub found: Arc<[FoundEntry]>,
}

/// A pool that was reported lost and has been heard since, or whose agent has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundEntry {
    pub crumb: Crumb,
    /// The age of that sign of life.
    pub silent_ms: u32,
    /// Its agent then stopped on purpose, and the sender has heard nothing since. So the sender is no witness of its later life.
    #[serde(default, with = "Since::<13>")]
    pub has_stopped: bool,
}

/// A pool's last checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntry {
    pub crumb: Crumb,
    /// The age of the last sign of life.
    pub silent_ms: u32,
    /// Every request older than this had ended, apart from those in `open` and the omitted ones.
    pub unlisted_ms: u32,
    /// Fingerprints.
    pub open: Bytes,
    /// No open request that `open` omits is older than this.
    #[serde(default, with = "Since::<11>")]
    pub omitted_ms: u32,
    #[serde(default, with = "Since::<11>")]
    pub has_consumers: bool,
    #[serde(default, with = "Since::<12>")]
    pub name: Text,
    /// What the clock in its calls' numbers reads at [`LostEntries::at_ms`], if that is known.
    #[serde(default, with = "Since::<12>")]
    pub clock_ms: Option<u64>,
}

impl LostEntry {
    /// Whether it comes from a coordinator that started after the pool's last checkpoint. It then omits every open request.
    pub fn is_blind(&self) -> bool {
        self.unlisted_ms == 0
    }
}
