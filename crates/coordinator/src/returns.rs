//! The traces that were sealed without a silent host, to be collected again when it comes back.

use std::collections::{BTreeMap, VecDeque};

use backtrail_model::TraceId;

use crate::fleet::{Fleet, HostIndex};
use crate::time::{Time, millis};

/// Further traces are not remembered; they keep their gap. Those that the host was only unable to rule out may use
/// half of the room.
const MAX_REMEMBERED: usize = 4_000_000;
/// A host that has been silent for this long has evicted whatever it held, or lost it.
pub(crate) const GIVE_UP: Time = millis(600_000);

#[derive(Debug, Default)]
pub(crate) struct Returns {
    /// For each host, first the traces whose evidence names it.
    waiting: BTreeMap<HostIndex, VecDeque<TraceId>>,
    remembered: usize,
}

impl Returns {
    pub(crate) fn remember(&mut self, host: HostIndex, trace: TraceId, is_named: bool) {
        if self.remembered < if is_named { MAX_REMEMBERED } else { MAX_REMEMBERED / 2 } {
            let traces = self.waiting.entry(host).or_default();
            if is_named {
                traces.push_front(trace)
            } else {
                traces.push_back(trace)
            }
            self.remembered += 1;
        }
    }

    /// Takes about `most` traces whose host answers again, sharing them between such hosts.
    pub(crate) fn take(&mut self, fleet: &Fleet, now: Time, most: usize) -> Vec<(HostIndex, TraceId)> {
        let returned = self.waiting.keys().filter(|&&host| !fleet[host].is_silent(now)).count();
        let mut taken = Vec::new();
        self.waiting.retain(|&host, traces| {
            let before = traces.len();
            if !fleet[host].is_silent(now) {
                taken.extend(traces.drain(..before.min(most.div_ceil(returned))).map(|trace| (host, trace)));
            } else if fleet[host].quiet_since().is_some_and(|since| now - since > GIVE_UP) {
                traces.clear();
            }
            self.remembered -= before - traces.len();
            !traces.is_empty()
        });
        taken
    }
}
