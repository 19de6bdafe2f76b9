//! Writes down the truths that only the product's own state shows: pins, evictions and the roster.

use backtrail_wire::store::StoreRequest;

use super::World;
use crate::agenda::MS;
use crate::host_place;

impl World<'_> {
    pub(super) fn observe_agent(&mut self, host: usize) {
        let Some(agent) = &self.hosts[host].agent else { return };
        self.applications.hosts[host].unpinned.retain(|&place| {
            let trace = &self.truth.traces[place];
            let is_pinned = trace.flagged <= self.now && agent.is_pinned(trace.id);
            if is_pinned {
                self.oracle.pinned.entry((trace.id, host)).or_insert(self.now);
            }
            !is_pinned
        });
        // Asking costs a look at every block, so a pool that cannot be full yet is not asked.
        if self.hosts[host].fed_bytes > self.scenario.pool_bytes / 8 && agent.status().evicting {
            // The pool counts whole milliseconds.
            let through = (self.now / MS - agent.status().history_ms + 1) * MS;
            let evictions = &mut self.truth.hosts[host].evictions;
            if evictions.last().is_none_or(|&(_, before)| before < through) {
                evictions.push((self.now, through));
            }
        }
    }

    pub(super) fn observe_roster(&mut self, request: &StoreRequest) {
        let StoreRequest::Sync(sync) = request else { return };
        for host in sync.registered.iter().filter_map(|info| host_place(&info.name)) {
            self.truth.hosts[host].joined.get_or_insert(self.now);
        }
    }
}
