//! What tells one cluster from another that has the same addresses, key and certificates.
//!
//! Founders are prepared one by one, and the folders of versions before 0.5.0 have no ID, so a cluster cannot begin with a
//! random one. It gets it in two steps, each a change of the layout:
//!
//! 1. The fleet's leader draws a `name`. Folders of the same `origin` that have no name yet still belong.
//! 2. Once every member that has a place has the name on its disk, the ID is *closed*: only folders with that name belong.
//!    The layout lists the other members, which take the name when they return.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId {
    /// A hash of the founders and the number of shards, or of the cluster that this one was restored from.
    origin: u64,
    name: Option<u64>,
    is_closed: bool,
}

impl ClusterId {
    pub fn founded(founders: &[&String], shards: u32) -> Self {
        Self { origin: xxh3_64(&crate::encode(&(founders, shards))), name: None, is_closed: false }
    }

    /// For a cluster from before version 0.5.0, whose founders are not on record.
    pub fn migrated(shards: u32) -> Self {
        Self::founded(&[], shards)
    }

    /// Draws the ID of a cluster that is restored from a backup of this one, at this time.
    pub fn restored(self, unix_s: u32) -> Self {
        Self {
            origin: self.origin_of_restores(),
            name: Some(marked(u64::from(unix_s) << 32 | u64::from(rand::random::<u32>()), RESTORE)),
            is_closed: true,
        }
    }

    /// Draws the ID of a cluster that only tries a backup of this one.
    pub fn tried(self) -> Self {
        Self { origin: self.origin_of_restores(), name: Some(marked(rand::random(), TRIAL)), is_closed: true }
    }

    /// Whether an operator has declared this cluster to be only a trial.
    pub fn is_trial(self) -> bool {
        self.name.is_some_and(|name| name == marked(name, TRIAL))
    }

    /// Whether a restore made this cluster, and not as a trial. Release 0.6.0 did not mark its restores so.
    pub fn is_restored(self) -> bool {
        self.restored_at().is_some()
    }

    /// The Unix second of that restore, by its nodes' clocks, or else just after the last restore that they had heard of.
    pub fn restored_at(self) -> Option<u32> {
        self.name.filter(|&name| name == marked(name, RESTORE)).map(|name| (name >> 32) as u32)
    }

    /// Whether this cluster was restored from a backup of `other`, or tries one.
    pub fn replaces(self, other: Self) -> bool {
        self.origin == other.origin_of_restores()
    }

    fn origin_of_restores(self) -> u64 {
        xxh3_64(&crate::encode(&("restored", self.origin, self.name)))
    }

    pub fn is_named(self) -> bool {
        self.name.is_some()
    }

    pub fn is_closed(self) -> bool {
        self.is_closed
    }

    pub fn has_origin_of(self, other: Self) -> bool {
        self.origin == other.origin
    }

    /// Whether both belong to one cluster.
    pub fn matches(self, other: Self) -> bool {
        let is_same = self.name.zip(other.name).map_or(!self.is_closed && !other.is_closed, |(own, its)| own == its);
        self.has_origin_of(other) && is_same
    }

    /// The ID after the next step that is due.
    pub fn advanced(self, is_name_on_every_disk: bool) -> Self {
        match self.name {
            None => Self { name: Some(marked(rand::random(), FOUNDING)), ..self },
            Some(_) => Self { is_closed: self.is_closed || is_name_on_every_disk, ..self },
        }
    }
}

const RESTORE: u64 = 0;
const TRIAL: u64 = 1;
const FOUNDING: u64 = 2;

/// A name shows how its cluster was made: its last bits are a hash of the rest, plus that kind. A restore's has the time and 12
/// random bits before them.
fn marked(bits: u64, kind: u64) -> u64 {
    const HASH_BITS: u32 = 20;
    let kept = bits >> HASH_BITS;
    kept << HASH_BITS | (xxh3_64(&kept.to_le_bytes()) >> (u64::BITS - HASH_BITS) ^ kind)
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.name {
            Some(name) => write!(f, "{name:016x}"),
            None => f.write_str("unnamed"),
        }
    }
}

#[test]
fn a_folder_without_the_name_belongs_only_until_every_member_has_it() {
    let unnamed = ClusterId::migrated(12);
    let (named, twin) = (unnamed.advanced(true), unnamed.advanced(true));
    let closed = named.advanced(true);
    assert!(unnamed.matches(named) && unnamed.matches(named.advanced(false)) && named.matches(closed));
    assert!(!unnamed.matches(closed) && !closed.matches(unnamed) && !named.matches(twin));
    assert!(!unnamed.matches(ClusterId::founded(&[&"a:1".into()], 12)) && !unnamed.matches(ClusterId::migrated(24)));
}
