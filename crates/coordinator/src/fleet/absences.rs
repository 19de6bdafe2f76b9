//! Stored traces whose verdict may improve once some silent hosts are back.
//!
//! A returning host offers what it holds by itself. These revisits only turn its "no", or its word that it has evicted
//! the trace, into a better verdict. So they take the room that no other trace wants, and losing one loses no span.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use backtrail_model::{HostId, TraceId};
use backtrail_wire::store::Watched;

use super::{Fleet, Host};
use crate::time::Time;

/// At 16 bytes each, 64 MB. Further traces keep their gaps.
const MOST_TRACES: usize = 4_000_000;

#[derive(Debug, Default)]
pub(crate) struct Absences {
    /// By the hosts that they wait for, sorted. The traces of one storm share a few such lists.
    waiting: BTreeMap<Box<[HostId]>, Vec<TraceId>>,
    due: VecDeque<TraceId>,
    len: usize,
}

impl Absences {
    pub(crate) fn remember(&mut self, hosts: Box<[HostId]>, trace: TraceId) {
        if self.len < MOST_TRACES {
            self.waiting.entry(hosts).or_default().push(trace);
            self.len += 1;
        }
    }

    /// Takes over the lists of dead coordinators, from their seals in the order of their commits. A seal does not say here
    /// which hosts it waits for, so its trace is due at once. If they are still silent, that revisit remembers them.
    pub(crate) fn inherit(&mut self, seals: &[Watched]) {
        let mut traces: BTreeSet<TraceId> = BTreeSet::new();
        for seal in seals {
            match seal.watch.awaits_host {
                true => self.len + traces.len() < MOST_TRACES && traces.insert(seal.trace),
                false => traces.remove(&seal.trace),
            };
        }
        self.len += traces.len();
        self.due.extend(traces);
    }

    /// Takes up to `most` traces whose hosts are all back or gone for good.
    pub(crate) fn take_due(&mut self, fleet: &Fleet, now: Time, most: usize) -> impl Iterator<Item = TraceId> {
        let is_back = |host: &Host| {
            let is_prompt = host.link.as_ref().is_some_and(|link| !fleet.is_overdue(now - link.round_trip, now));
            is_prompt && host.rounds_unsent.is_empty() && !fleet.is_silent(host, now)
        };
        let present = |&id: &HostId| fleet.get(id).filter(|host| host.departure.is_none());
        for (hosts, traces) in self.waiting.extract_if(.., |hosts, _| hosts.iter().filter_map(present).all(is_back)) {
            match hosts.iter().any(|id| present(id).is_some()) {
                true => self.due.extend(traces),
                false => self.len -= traces.len(),
            }
        }
        let count = most.min(self.due.len());
        self.len -= count;
        self.due.drain(..count)
    }
}
