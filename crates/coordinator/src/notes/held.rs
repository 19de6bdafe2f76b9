//! The hosts of each trace that waits its turn. They are gathered from its first hold on, so it can wait for longer than the index reaches.

use backtrail_model::{Fingerprint, Rank};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::tables::Tables;
use crate::admission::RENEW_HOLDS_EVERY;
use crate::ids::HostIndex;
use crate::time::{Instant, STALL};

/// The batch of a held trace's watch.
pub(super) const HELD: u64 = u64::MAX;

#[derive(Debug)]
pub(super) struct HeldTrace {
    pub hosts: SmallVec<[HostIndex; 16]>,
    /// When the index gave the first of them.
    pub since: Instant,
    pub held_at: Instant,
    /// `None` once a round has named it, since that round's watch pins its later records.
    pub rank: Option<Rank>,
}

#[derive(Debug, Default)]
pub(super) struct Held {
    pub traces: HashMap<Fingerprint, HeldTrace>,
    /// By host: the holds that go with its next call.
    unsent: HashMap<HostIndex, Vec<(Rank, Fingerprint)>>,
    /// A note has added to those since the last round began.
    pub wants_round: bool,
}

impl Held {
    /// The trace must be watched already.
    pub(super) fn begin(&mut self, fingerprint: Fingerprint, hosts: impl Iterator<Item = HostIndex>, now: Instant) {
        self.traces.insert(fingerprint, HeldTrace { hosts: hosts.collect(), since: now, held_at: now, rank: None });
    }

    pub(super) fn renew(&mut self, fingerprint: Fingerprint, rank: Rank, now: Instant) {
        let trace = self.traces.get_mut(&fingerprint).expect("its hold has begun");
        (trace.held_at, trace.rank) = (now, Some(rank));
        trace.hosts.iter().for_each(|&host| self.unsent.entry(host).or_default().push((rank, fingerprint)));
    }

    /// A host that is known already is held again too, since it notes the trace again if its link has lost the hold.
    pub(super) fn take_note(&mut self, fingerprint: Fingerprint, host: HostIndex) {
        let Some(trace) = self.traces.get_mut(&fingerprint) else { return };
        if !trace.hosts.contains(&host) {
            trace.hosts.push(host);
        }
        if let Some(rank) = trace.rank {
            self.unsent.entry(host).or_default().push((rank, fingerprint));
            self.wants_round = true;
        }
    }

    pub(super) fn take_unsent(&mut self, host: HostIndex) -> Option<Vec<(Rank, Fingerprint)>> {
        self.unsent.remove(&host)
    }

    /// Forgets the traces whose holds were not renewed, and the holds of hosts with no link. A new link gets its rounds whole.
    pub(super) fn trim(&mut self, tables: &Tables, has_link: impl Fn(HostIndex) -> bool, now: Instant) {
        for (fingerprint, _) in self.traces.extract_if(|_, trace| now - trace.held_at > RENEW_HOLDS_EVERY + STALL) {
            tables.recent().watches.remove(fingerprint, HELD, 0);
        }
        self.traces.shrink_to(4 * self.traces.len());
        self.unsent.retain(|&host, _| has_link(host));
    }

    pub(super) fn bytes(&self) -> usize {
        self.traces.capacity() * size_of::<(Fingerprint, HeldTrace)>()
    }
}
