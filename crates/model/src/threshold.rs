//! Request durations on their way from hosts, and the slow thresholds that follow from them.

use serde::{Deserialize, Serialize};

use crate::Text;

/// Stands for an operation's name, which may be private: a hash of it [under the cluster key](crate::ClusterKey::operation).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OperationKey(#[serde(with = "postcard::fixint::le")] pub u64);

impl OperationKey {
    /// The pool of a service's operations that have no threshold of their own.
    pub const OTHERS: Self = Self(0);
    /// The name under which that pool is shown.
    pub const OTHERS_NAME: &str = "(other operations)";
}

/// The durations of one operation's successful requests on one host since its last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    pub service: Text,
    pub operation: OperationKey,
    /// (logarithmic bucket, requests).
    pub buckets: Vec<(u16, u32)>,
}

/// The fleet's limit for one operation: a request that takes longer is slow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threshold {
    pub service: Text,
    pub operation: OperationKey,
    pub slow_ns: u64,
    /// False while the operation borrows the limit of its service's pool.
    pub is_own: bool,
}

/// An operation's threshold as on-call sees it. The store keeps this type, so it must not change in place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThresholdSummary {
    pub service: Text,
    pub operation: OperationKey,
    /// `None` until a stored trace has shown it.
    pub name: Option<Text>,
    pub slow_ns: u64,
    /// The number of requests behind `slow_ns`.
    pub samples: u64,
    pub slowdown: Option<Slowdown>,
    /// The last few, oldest first.
    pub changes: Vec<ThresholdChange>,
}

impl ThresholdSummary {
    /// Whether the operation is slower than usual, or its usual has changed at `unix_ms` or later.
    pub fn has_news_since(&self, unix_ms: u64) -> bool {
        self.slowdown.is_some() || self.changes.last().is_some_and(|change| change.unix_ms >= unix_ms)
    }
}

/// The operation is slower than usual, and its threshold stands still.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    pub since_unix_ms: u64,
    /// What the threshold would be if the latest requests were usual.
    pub recent_ns: u64,
}

/// A lasting change in an operation's durations has become the usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThresholdChange {
    pub unix_ms: u64,
    pub from_ns: u64,
    pub to_ns: u64,
}

/// What the store keeps of one operation, so that any coordinator can go on from there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedThreshold {
    pub summary: ThresholdSummary,
    /// From the store, the entry's version. To the store, the version that it is to replace, or zero.
    pub version: u64,
    /// The coordinator's process that wrote it.
    pub writer: u64,
    /// The operation's history. Only coordinators read it.
    #[serde(with = "serde_bytes")]
    pub history: Vec<u8>,
}

/// A coordinator's half of an exchange with the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThresholdsToSave {
    /// The coordinator has read every entry up to this version.
    pub read_version: u64,
    pub entries: Vec<SavedThreshold>,
}

/// The store's half: entries that the coordinator lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedThresholds {
    pub entries: Vec<SavedThreshold>,
    /// The next [`ThresholdsToSave::read_version`].
    pub read_version: u64,
    pub has_more: bool,
}
