//! The count with which each trigger has been offered.

use std::collections::BTreeMap;

use backtrail_model::{Epoch, HostId, TriggerId};
use smallvec::SmallVec;

use super::USUAL_TRIGGERS;

/// A usual trace's triggers need no allocation.
#[derive(Debug, Default)]
pub(super) struct Heard {
    /// A count of zero is that of a trigger which was removed.
    first: SmallVec<[(TriggerId, u32); USUAL_TRIGGERS]>,
    later: BTreeMap<TriggerId, u32>,
}

impl Heard {
    pub(super) fn raise(&mut self, id: TriggerId, count: u32) {
        let highest = match self.first.iter().position(|&(known, _)| known == id) {
            Some(place) => &mut self.first[place].1,
            None if self.first.len() < USUAL_TRIGGERS => return self.first.push((id, count)),
            None => self.later.entry(id).or_default(),
        };
        *highest = count.max(*highest);
    }

    pub(super) fn remove(&mut self, id: TriggerId) {
        self.first.iter_mut().filter(|(known, _)| *known == id).for_each(|(_, count)| *count = 0);
        self.later.remove(&id);
    }

    pub(super) fn of(&self, host: HostId) -> SmallVec<[(TriggerId, u32); 1]> {
        let mut all: SmallVec<_> =
            self.first.iter().copied().filter(|&(id, count)| id.host == host && count > 0).collect();
        if !self.later.is_empty() {
            let from_host = self.later.range(TriggerId { host, epoch: Epoch(0), sequence: 0 }..);
            all.extend(from_host.take_while(|(id, _)| id.host == host).map(|(&id, &count)| (id, count)));
        }
        all
    }
}
