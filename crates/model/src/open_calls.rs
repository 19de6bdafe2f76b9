//! How close an `unverified` trace's doubts come to its own calls.
//!
//! A seal lists its [`OpenCall`]s, each with the hosts that could hold a receiver of it, whether or not those are in doubt.
//! Readers match that list with a revision's gaps, so the answer follows the gaps that [rulings](crate::ruling) add or lift.
//! It only ranks traces, and changes no verdict.

use serde::{Deserialize, Serialize};

use crate::{Doubt, Gap, GapReason, HostId, Text};

/// What the API calls a trace's `doubt`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proximity {
    /// A host in doubt may hold a receiver of one of the trace's calls, or the calls were not checked.
    Near,
    /// All known calls are accounted for.
    Remote,
}

impl Proximity {
    pub fn name(self) -> &'static str {
        ["near", "remote"][self as usize]
    }
}

/// Sixteen bits of a host's ID. A collision can only make a doubt near.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostTag([u8; 2]);

impl From<HostId> for HostTag {
    fn from(host: HostId) -> Self {
        Self((host.0 as u16).to_le_bytes())
    }
}

/// A Bloom filter of hosts, with one bit for each. Only [`Self::ALL`] has the top bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostMask(pub u64);

impl HostMask {
    pub const ALL: Self = Self(u64::MAX);

    fn of(HostTag([low, _]): HostTag) -> Self {
        Self(1 << (low % 63))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn may_have(self, host: HostId) -> bool {
        self.0 & Self::of(host.into()).0 != 0
    }
}

/// A call that may have a receiver which the trace lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenCall {
    /// The calling span. It is zero in an entry that stands for more calls than a seal lists.
    pub span: u64,
    /// The calling service.
    pub caller: Text,
    /// The service that may be lacking, or else the name that was dialled. Empty where neither is known.
    pub callee: Text,
    /// The trace has a receiver, and the call's route has lately had a further one.
    pub is_received: bool,
    /// The hosts to which its route is known to lead. Sorted.
    pub hosts: Vec<HostTag>,
    pub may_reach_any_host: bool,
    /// A host with a stock SDK may be its receiver.
    pub may_reach_stock_sdk: bool,
}

impl OpenCall {
    /// The `unverified` gaps whose hosts may hold its receiver. Hosts that are known to be on its route hide the rest.
    pub fn suspects<'a>(&'a self, gaps: &'a [Gap]) -> impl Iterator<Item = &'a Gap> {
        let suspects_all = self.may_reach_any_host && !gaps.iter().any(|gap| self.leads_to(gap));
        gaps.iter().filter(move |gap| gap.reason == GapReason::Unverified && (suspects_all || self.leads_to(gap)))
    }

    /// A gap with no host stands for many, so the call may lead to one of them.
    fn leads_to(&self, gap: &Gap) -> bool {
        match &gap.host {
            Some(host) => self.hosts.binary_search(&HostId::of(host).into()).is_ok(),
            None => gap.cause != Some(Doubt::NoCounts) || self.may_reach_stock_sdk,
        }
    }
}

/// A seal's open calls. The default says that its calls were not checked, as in the seals of 0.5.0 and earlier.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenCalls(pub Option<Box<[OpenCall]>>);

impl OpenCalls {
    pub fn iter(&self) -> impl Iterator<Item = &OpenCall> {
        self.0.iter().flatten()
    }

    /// The `unverified` gaps that bear on the trace's own calls, perhaps with repeats. The others are bystanders'.
    pub fn near<'a>(&'a self, gaps: &'a [Gap]) -> impl Iterator<Item = &'a Gap> {
        // A part that is known to be missing, and whose host is not, may be on any host in doubt.
        let lacks_a_part = gaps.iter().any(|gap| gap.reason != GapReason::Unverified && gap.host.is_none());
        let suspects_all = self.0.is_none() || lacks_a_part;
        // A doubt with a parent span is about that span's call.
        let is_own = move |gap: &&Gap| gap.reason == GapReason::Unverified && (suspects_all || gap.parent_span != 0);
        gaps.iter().filter(is_own).chain(self.iter().flat_map(|call| call.suspects(gaps)))
    }

    /// The hosts whose doubt would be near.
    pub fn suspects(&self) -> HostMask {
        if self.0.is_none() || self.iter().any(|call| call.may_reach_any_host) {
            return HostMask::ALL;
        }
        let hosts = self.iter().flat_map(|call| &call.hosts).copied();
        hosts.map(HostMask::of).fold(HostMask::default(), HostMask::union)
    }
}
