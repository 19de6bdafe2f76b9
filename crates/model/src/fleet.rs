//! What hosts say about themselves.

use serde::{Deserialize, Serialize};

use crate::version::{Build, Since};
use crate::{Epoch, Ledger, Text};

/// A host's registration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostInfo {
    pub name: Text,
    pub epoch: Epoch,
    /// Other names by which callers dial this host: `ip`, `name` or either with `:port`.
    pub addresses: Vec<Text>,
    /// Every service that has recorded here lately, sorted.
    pub services: Vec<Text>,
    /// How long an OpenTelemetry SDK on this host may hold a span; zero where none has exported lately.
    pub export_delay_ms: u32,
    /// Loose spans have arrived lately, so an SDK here may lose spans and leave no sign.
    pub uncounted: bool,
}

/// One pool's cumulative counts and present state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// Grows with every report of an epoch, across agent restarts, so that a late report never undoes a newer one.
    pub sequence: u64,
    pub ledger: Ledger,
    /// The age of the oldest record that the pool still holds.
    pub history_ms: u64,
    /// The pool has filled and evicts, so `history_ms` is all the history that it can hold.
    pub evicting: bool,
    pub pins: u64,
    pub pinned_bytes: u64,
    pub dropped_records: u64,
    /// `None` for an agent that last reported before 0.6.0.
    #[serde(default, with = "Since::<10>")]
    pub build: Option<Build>,
    /// The agent is not stopping, so its silence would show that its host is lost.
    #[serde(default, with = "Since::<11>")]
    pub means_to_stay: bool,
    /// `None` for an agent that takes no rules from the fleet.
    #[serde(default, with = "Since::<12>")]
    pub rules: Option<crate::fleet_rules::HeldRules>,
}

/// A host in the store's roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    pub info: HostInfo,
    /// The last few epochs that this host lost.
    pub lost_epochs: Vec<Epoch>,
    /// It left, was removed or has been silent for long. It can still be named, but roll calls are not sent to it.
    pub departed: bool,
    /// At most how long before the roster was read it departed, or else last reported.
    pub departed_ms_ago: u64,
    /// It has departed only by its silence, so its applications may still be serving requests.
    pub may_be_serving: bool,
    /// It left in order, and told a coordinator what it held.
    pub has_said_goodbye: bool,
    /// With that goodbye someone said that its applications have exited, which a shutdown alone does not show.
    pub has_left_for_good: bool,
    /// Each of its earlier pools said goodbye, as far back as a watch can matter.
    pub follows_goodbye: bool,
    /// The [`HostStatus::sequence`] of its present pool's last report. A change in this alone makes no new roster.
    pub status_sequence: u64,
    /// It has no agent in the fleet, and only a declaration says that it exists, or that it did until it departed.
    pub is_declared: bool,
    /// As in its last [`HostStatus`]. A change in this alone makes no new roster.
    #[serde(default, with = "Since::<11>")]
    pub means_to_stay: bool,
    /// When the roster took its present or last stay. Zero if that is not known.
    #[serde(default, with = "Since::<12>")]
    pub listed_unix_ms: u64,
    /// Its pools that may lately have been lost with requests in flight, each with the time of day from which such a request
    /// may have begun. A change in this alone makes no new roster.
    #[serde(default, with = "Since::<13>")]
    pub serving_pools: Vec<(Epoch, u64)>,
}

impl RosterEntry {
    /// The name of the entry that stands for the expected hosts that a coordinator is not told of one by one.
    pub const OTHERS: &str = "(other silent hosts)";
    /// The name of the entry that stands for the hosts that left long ago. It is dated by the last of them.
    pub const LEFT: &str = "(hosts that left)";
    /// The name of the entry that stands for the hosts that a restored roster may lack.
    pub const UNCONFIRMED: &str = "(hosts that the roster may lack)";

    pub fn stands_for_many(name: &str) -> bool {
        [Self::OTHERS, Self::LEFT, Self::UNCONFIRMED].contains(&name)
    }
}
