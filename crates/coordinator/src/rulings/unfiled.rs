//! The watched seals that no ruling can name, and which of them a loss has judged again.
//!
//! Where all calls are declared direct, a loss concerns a closed trace only if it ran on that host. A ruling cannot tell
//! that, so such a seal is in no cohort. Nor is one that a later seal may close.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::{HostId, TraceId};

/// A Bloom filter of hosts. With twelve in it, it passes 3% of the others.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Concerned(u128);

impl Concerned {
    pub(crate) const BY_ANY_HOST: Self = Self(u128::MAX);

    pub(crate) fn by(hosts: impl IntoIterator<Item = HostId>) -> Self {
        Self(hosts.into_iter().fold(0, |bits, HostId(hash)| bits | 1 << (hash % 128) | 1 << (hash / 128 % 128)))
    }

    fn may_have(self, host: HostId) -> bool {
        Self::by([host]).0 & !self.0 == 0
    }
}

#[derive(Debug, Default)]
struct Batch {
    traces: Vec<(TraceId, Concerned)>,
    /// A trace may be sealed after a loss that concerns its batch.
    lossy: BTreeSet<HostId>,
}

#[derive(Debug, Default)]
pub(crate) struct Unfiled {
    batches: BTreeMap<u64, Batch>,
    due: BTreeSet<TraceId>,
}

impl Unfiled {
    pub(crate) fn note_seal(&mut self, batch: u64, trace: TraceId, concerned: Concerned) {
        let Batch { traces, lossy } = self.batches.entry(batch).or_default();
        self.due.extend(lossy.iter().any(|&host| concerned.may_have(host)).then_some(trace));
        traces.push((trace, concerned));
    }

    pub(crate) fn note_loss(&mut self, batch: u64, host: HostId) {
        let Batch { traces, lossy } = self.batches.entry(batch).or_default();
        lossy.insert(host);
        self.due.extend(traces.iter().filter(|(_, concerned)| concerned.may_have(host)).map(|&(trace, _)| trace));
    }

    pub(crate) fn forget_before(&mut self, batch: u64) {
        self.batches = self.batches.split_off(&batch);
    }

    pub(crate) fn take_due(&mut self, most: usize) -> impl Iterator<Item = TraceId> {
        std::iter::from_fn(|| self.due.pop_first()).take(most)
    }
}
