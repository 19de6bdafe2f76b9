//! Rulings: changes to the doubts of many stored traces at once.
//!
//! A shard's log holds a [`Decree`] as one entry. Each entry that changes a trace's gaps is that trace's next revision.
//! A ruling reaches only the seals that come before it in the log, so a revision depends on nothing later than itself,
//! and a trace expires before any ruling that it needs.
//!
//! Postcard names no fields, and logs hold these types. So each keeps its fields, and a new [`Change`] goes last.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::open_calls::HostMask;
use crate::version::Version;
use crate::{Doubt, Gap, GapReason, HostId, RosterEntry, Text, TraceId};

/// What a seal says so that rulings can reach it without its gaps being read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filing {
    /// `None` if the seal starts no watch on every host. Only rulings on its trace's earlier seals reach it then.
    pub cohort: Option<Cohort>,
    /// The seal's own gaps account for the silent hosts that rulings added up to this position in its shard's log.
    pub heeded: u64,
}

/// Seals of one sealer that the same answers of the fleet vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohort {
    /// Their sealer's serial number for them, which rises with time.
    pub batch: u64,
    /// The hosts that have [a silent bystander's gap](Gap::silent_bystander).
    pub silent: HostSum,
    /// They have no other gap.
    pub lacks_nothing_else: bool,
}

/// Stands for a set of hosts. It is the sum of their hashes, so it can be made in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostSum(pub u64);

impl HostSum {
    /// Each host must come once.
    pub fn of(hosts: impl IntoIterator<Item = HostId>) -> Self {
        Self(hosts.into_iter().map(|host| xxh3_64(&host.0.to_le_bytes())).fold(0, u64::wrapping_add))
    }
}

impl Cohort {
    pub fn of(batch: u64, gaps: &[Gap]) -> Self {
        let silent = || gaps.iter().filter_map(Gap::silent_bystander);
        Self { batch, silent: HostSum::of(silent()), lacks_nothing_else: silent().count() == gaps.len() }
    }
}

impl Gap {
    /// Its host, if nothing names that host and it only failed to answer a roll call.
    pub fn silent_bystander(&self) -> Option<HostId> {
        self.host.as_deref().filter(|_| self.broad_cause() == Some(Doubt::Unreachable)).map(HostId::of)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    /// What [`Self::Doubt`] is written as before cluster version 13. It drops the `parent_span` of a gap that it replaces, and
    /// its gap counts for the trace's class. Every read applies it again, so it must go on doing that.
    Add { host: Text, cause: Doubt, detail: Text },
    /// Ends a seal's own gap for a silent bystander. It touches no later seal, and no gap that a ruling added.
    Lift(HostId),
    /// Adds an `unverified` gap, which later seals keep. A later seal can end only one whose cause is silence. It never makes a
    /// near doubt remote, and changes no class.
    Doubt { host: Text, cause: Doubt, detail: Text },
}

impl Change {
    /// The change as a cluster of that version can store it.
    pub fn in_version(self, version: Version) -> Self {
        match self {
            Self::Doubt { host, cause, detail } if version < Version(13) => Self::Add { host, cause, detail },
            change => change,
        }
    }

    pub fn apply(&self, gaps: &mut Vec<Gap>) {
        match self {
            Self::Add { host, cause, detail } | Self::Doubt { host, cause, detail } => {
                let host = Some(host.clone()).filter(|name| !RosterEntry::stands_for_many(name));
                let (reason, cause, detail) = (GapReason::Unverified, Some(*cause), detail.clone());
                let gap = Gap { host, reason, cause, detail, parent_span: 0 };
                let is_its = |other: &Gap| gap.host.is_some() && other.host == gap.host;
                let is_loss = |it| matches!(it, GapReason::Crashed | GapReason::Evicted | GapReason::Unreachable);
                // A host that is known to lack a part needs no doubt beside that.
                if !gaps.iter().any(|other| *other == gap || is_its(other) && is_loss(other.broad_reason())) {
                    let replaced = gaps.extract_if(.., |other| is_its(other) && other.broad_cause() == cause);
                    let mut spans = BTreeSet::from_iter(replaced.map(|other| other.parent_span));
                    if spans.is_empty() || matches!(self, Self::Add { .. }) {
                        spans = [0].into();
                    }
                    for gap in spans.into_iter().map(|parent_span| Gap { parent_span, ..gap.clone() }) {
                        gaps.insert(gaps.partition_point(|other| *other < gap), gap);
                    }
                }
            }
            Self::Lift(host) => gaps.retain(|gap| gap.silent_bystander() != Some(*host)),
        }
    }

    /// Whether it can make the doubt of a seal with these [suspects](crate::open_calls::OpenCalls::suspects) near or remote.
    pub fn may_concern(&self, suspects: HostMask) -> bool {
        match self {
            _ if self.doubts_many() => suspects != HostMask::default(),
            Self::Add { host, .. } | Self::Doubt { host, .. } => suspects.may_have(HostId::of(host)),
            Self::Lift(host) => suspects.may_have(*host),
        }
    }

    /// Whether it can change the doubt of a seal whatever that seal's suspects are. A gap can be near by its `parent_span` alone,
    /// and one with no host is near for any open call.
    pub fn may_concern_bystanders(&self, is_near: bool) -> bool {
        if is_near { !matches!(self, Self::Doubt { .. }) } else { self.doubts_many() }
    }

    fn doubts_many(&self) -> bool {
        matches!(self, Self::Add { host, .. } | Self::Doubt { host, .. } if RosterEntry::stands_for_many(host))
    }

    /// The doubt that it adds.
    pub fn added(&self) -> Option<(HostId, Doubt)> {
        match self {
            Self::Add { host, cause, .. } | Self::Doubt { host, cause, .. } => Some((HostId::of(host), *cause)),
            Self::Lift(_) => None,
        }
    }
}

/// One change, and the seals that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub sealer: u64,
    /// At most [`Self::MOST_BATCHES`].
    pub batches: RangeInclusive<u64>,
    /// If set, only the cohorts with exactly these silent hosts. A lift must set it, and its host must be among them.
    pub silent: Option<HostSum>,
    /// Sorted.
    pub except: Vec<TraceId>,
    pub change: Change,
}

impl Ruling {
    pub const MOST_BATCHES: u64 = 1 << 16;

    pub fn is_well_formed(&self) -> bool {
        let has_cohort = self.silent.is_some() || self.change.added().is_some();
        let count = self.batches.end().checked_sub(*self.batches.start());
        has_cohort && count.is_some_and(|count| count < Self::MOST_BATCHES) && self.except.is_sorted()
    }

    pub fn names(&self, trace: TraceId, sealer: u64, cohort: Cohort) -> bool {
        self.sealer == sealer
            && self.batches.contains(&cohort.batch)
            && self.silent.is_none_or(|silent| silent == cohort.silent)
            && self.except.binary_search(&trace).is_err()
    }
}

/// Rulings that take effect together. So a host's silence can give way to its loss with no `complete` in between.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decree {
    /// Its coordinator's process, and that one's count of decrees. They identify it, so sending it again is harmless.
    pub author: u64,
    pub serial: u64,
    /// No seal that it names was committed before then.
    pub since_unix_us: u64,
    pub rulings: Vec<Ruling>,
}

impl Decree {
    /// A copy without the exceptions of other shards.
    pub fn for_shard(&self, shard: u32, shards: u32) -> Self {
        let mut copy = self.clone();
        copy.rulings.iter_mut().for_each(|ruling| ruling.except.retain(|trace| trace.shard(shards) == shard));
        copy
    }
}

#[test]
fn a_doubt_of_hosts_that_the_roster_does_not_name_has_no_host_and_replaces_no_gap() {
    let add = |detail: &str| Change::Add {
        host: RosterEntry::OTHERS.into(),
        cause: Doubt::Unreachable,
        detail: detail.into(),
    };
    let mut gaps = Vec::new();
    ["one", "other", "one"].into_iter().for_each(|detail| add(detail).apply(&mut gaps));
    assert_eq!(
        Vec::from_iter(gaps.iter().map(|gap| (gap.host.is_some(), &*gap.detail))),
        [(false, "one"), (false, "other")]
    );
}
