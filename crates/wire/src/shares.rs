//! The new traces that a coordinator has time for.

use backtrail_model::{Rank, TraceId};
use serde::{Deserialize, Serialize};

/// The trace IDs with the lowest [`TraceId::shed_rank`]s, so every host picks the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share(u16);

impl Share {
    pub const NONE: Self = Self(0);
    pub const NEARLY_ALL: Self = Self(Self::ALL.0 - 1);
    pub const ALL: Self = Self(1 << 12);

    pub fn of(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::ALL.0)) as u16)
    }

    pub fn fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::ALL.0)
    }

    pub fn has(self, trace: TraceId) -> bool {
        self >= Self::ALL || trace.shed_rank() >> 4 < self.0
    }
}

/// A link begins with every share whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// Any other new trace goes to a coordinator that wants all, if there is one.
    pub wanted: Share,
    /// If there is none, the agent refuses a new trace that is outside the share of its class.
    pub slow: Share,
    pub errors: Share,
    /// It has lost so much of its capacity that it cannot store the traces that it has in time. Those outside this share are
    /// offered to a coordinator that wants all too, if there is one.
    pub kept: Share,
    /// The coordinator has few traces and has lately been short of nothing, so it can afford to collect a trace twice.
    /// Agents then take none of its silences, and no backlog that it inherits, for an overload.
    #[serde(default, with = "backtrail_model::version::Since::<13>")]
    pub is_at_ease: bool,
}

impl Default for Shares {
    fn default() -> Self {
        Self { wanted: Share::ALL, slow: Share::ALL, errors: Share::ALL, kept: Share::ALL, is_at_ease: false }
    }
}

impl Shares {
    /// Whether the coordinator can take its peers' traces too.
    pub fn has_room(self) -> bool {
        self.wanted >= Share::ALL
    }

    /// Whether it should take a trace that its `owner` has no time for. A busy one relieves only an owner that has lost its capacity.
    pub fn can_relieve(self, owner: Self, trace: TraceId) -> bool {
        let is_sound = self.kept >= Share::ALL && self.highest_shed().is_none();
        self.has_room() || (owner.kept < Share::ALL && is_sound && self.wanted.has(trace))
    }

    pub fn of(self, rank: Rank) -> Share {
        match rank {
            Rank::Related | Rank::Slow => self.slow,
            Rank::Error => self.errors,
            Rank::Manual => Share::ALL,
        }
    }

    /// The highest rank of which any trace is refused.
    pub fn highest_shed(self) -> Option<Rank> {
        [Rank::Error, Rank::Slow].into_iter().find(|&rank| self.of(rank) < Share::ALL)
    }

    /// Hosts that have heard different shares may offer one trace to two coordinators, so small changes are not told.
    pub fn differs_noticeably_from(self, told: Self) -> bool {
        let differs = |(new, told): (Share, Share)| {
            new.0.abs_diff(told.0) > told.0 / 20 || (new == Share::ALL) != (told == Share::ALL)
        };
        [(self.wanted, told.wanted), (self.slow, told.slow), (self.errors, told.errors), (self.kept, told.kept)]
            .into_iter()
            .any(differs)
            || self.is_at_ease != told.is_at_ease
    }
}
