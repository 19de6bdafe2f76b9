//! The hosts that have lately had the ancestors of each operation's spans. They only decide who is asked first.

use std::collections::BTreeMap;

use backtrail_model::HostId;

use super::chain::Chain;
use crate::time::{Instant, Micros, millis};

const KEPT_FOR: Micros = millis(600_000);
/// Of all operations together, in about 30 MB. Suspects whose hosts find no room are put to every host.
const MOST_HOSTS: usize = 1 << 20;

#[derive(Debug, Default)]
struct Operation {
    /// Each with when it was last on a chain.
    hosts: BTreeMap<HostId, Instant>,
    /// Its last chain lacked a parent, which only every host's answer can place outside the fleet.
    lacked_parent: bool,
}

#[derive(Debug, Default)]
pub(super) struct Upstream {
    operations: BTreeMap<u32, Operation>,
    hosts: usize,
    swept_at: Instant,
}

impl Upstream {
    pub fn hosts(&self, operation: u32) -> impl Iterator<Item = HostId> {
        self.operations.get(&operation).into_iter().flat_map(|known| known.hosts.keys().copied())
    }

    /// Whether those hosts are likely to have the whole chain.
    pub fn will_do(&self, operation: u32) -> bool {
        self.operations.get(&operation).is_some_and(|known| !known.lacked_parent)
    }

    pub fn learn(&mut self, operation: u32, chain: &Chain, now: Instant) {
        if chain.hosts.is_empty() || self.hosts >= MOST_HOSTS && !self.operations.contains_key(&operation) {
            return;
        }
        let known = self.operations.entry(operation).or_default();
        known.lacked_parent = chain.lacks_parent;
        for &host in &chain.hosts {
            if self.hosts < MOST_HOSTS || known.hosts.contains_key(&host) {
                self.hosts += usize::from(known.hosts.insert(host, now).is_none());
            }
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        if now - self.swept_at < KEPT_FOR / 10 {
            return;
        }
        self.operations.values_mut().for_each(|known| known.hosts.retain(|_, seen_at| now - *seen_at < KEPT_FOR));
        self.operations.retain(|_, known| !known.hosts.is_empty());
        (self.hosts, self.swept_at) = (self.operations.values().map(|known| known.hosts.len()).sum(), now);
    }
}
