//! The list of all that one shard has in the bucket.

use std::ops::RangeInclusive;

use backtrail_model::Category;
use serde::{Deserialize, Serialize};

use crate::Name;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Every trace that has an entry at this log position or a lower one is in a part, or has expired.
    pub through: u64,
    /// The number of parts that the shard has ever had.
    pub parts_made: u32,
    /// In order of number.
    pub parts: Vec<Listing>,
    /// The decrees up to `through`, in order of position.
    pub decrees: Vec<Decrees>,
    /// Every [owner](crate::Prefix::owner) that has written one of the shard's manifests.
    pub owners: Vec<u64>,
}

/// One part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// From 1.
    pub number: u32,
    pub data: Name,
    pub guide: Name,
    /// That of each trace's last seal. `None` for a part of refusals.
    pub class: Option<Category>,
    /// The range of its traces' first commits. It expires with the last.
    pub stored_unix_us: RangeInclusive<u64>,
    /// The range of the times by which a search lists its traces.
    pub listed_unix_ns: RangeInclusive<u64>,
    /// From the earliest start to the latest work or trigger.
    pub active_unix_ns: RangeInclusive<u64>,
    /// The highest log position of its seals. Any later seal of one of its traces came after the move.
    pub last_position: u64,
    /// These traces count as not in it, since a later part has them with more seals.
    pub omitted: Vec<backtrail_model::TraceId>,
}

/// The latest times of a manifest's traces. A search can do without the manifest after them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub listed_unix_ns: u64,
    pub active_unix_ns: u64,
}

/// An object with the decrees of one move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decrees {
    pub name: Name,
    /// The date of the last. A decree names only earlier seals, so it is needed no longer than a trace of that date.
    pub unix_us: u64,
}

impl Reach {
    pub(crate) fn of(parts: &[Listing]) -> Self {
        let of_traces = || parts.iter().filter(|part| part.class.is_some());
        Self {
            listed_unix_ns: of_traces().map(|part| *part.listed_unix_ns.end()).max().unwrap_or(0),
            active_unix_ns: of_traces().map(|part| *part.active_unix_ns.end()).max().unwrap_or(0),
        }
    }
}

impl Listing {
    pub fn has_expired(&self, expired_before_us: impl Fn(Option<Category>) -> u64) -> bool {
        *self.stored_unix_us.end() < expired_before_us(self.class)
    }
}

impl Manifest {
    /// Drops the parts whose traces have all expired, unless their numbers are `spared`, and the decrees that can name no other.
    pub fn expire(&mut self, expired_before_us: impl Fn(Option<Category>) -> u64, spared: impl Fn(u32) -> bool) {
        self.parts.retain(|part| !part.has_expired(&expired_before_us) || spared(part.number));
        let oldest = self.parts.iter().map(|part| *part.stored_unix_us.start()).fold(expired_before_us(None), u64::min);
        self.decrees.retain(|decrees| decrees.unix_us >= oldest);
    }

    pub fn reach(&self) -> Reach {
        Reach::of(&self.parts)
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = Name> {
        self.parts.iter().map(|part| part.guide).chain(self.decrees.iter().map(|decrees| decrees.name))
    }
}
