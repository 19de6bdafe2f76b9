//! Asking a host for *notes*: the fingerprints of the traces that it records, flagged or not.

use backtrail_model::Slot;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::fingerprints::Fingerprints;

/// A set of slots, with a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(Bytes);

impl Slots {
    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get(slot.index() / 8).is_some_and(|byte| byte >> (slot.index() % 8) & 1 == 1)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }
}

impl FromIterator<Slot> for Slots {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut bits = Vec::new();
        for slot in slots {
            bits.resize(Slot::COUNT / 8, 0_u8);
            bits[slot.index() / 8] |= 1 << (slot.index() % 8);
        }
        Self(bits.into())
    }
}

/// Which traces to note: those of these slots that have had a record at or after this time on the host's boot clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub slots: Slots,
    pub since_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// In any order. One may come many times, and needless ones may be among them.
    pub fingerprints: Fingerprints,
    /// As in [`Losses`](crate::link::Losses). A note pins nothing, so each change goes ahead of the link's next piece.
    pub forgot_at_ms: Option<u64>,
    /// The host may have forgotten a trace before it could note it.
    pub may_lack_some: bool,
    /// Traces with a visit that has long been running. They have no new record, so they concern no watch.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub running: Fingerprints,
}
