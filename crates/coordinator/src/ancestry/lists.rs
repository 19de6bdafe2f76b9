//! The lists of open suspects that every host witnesses, so that none is lost with its host and this coordinator.

use std::collections::VecDeque;

use backtrail_model::Fingerprint;
use backtrail_wire::ancestry::{Standing, ToHost};

use super::sorted;

/// Each beat's new suspects make one list. It stands until all of them have left it.
#[derive(Debug, Default)]
pub(super) struct Lists {
    /// What hosts were last told. The list after its newest is being filled.
    told: Standing,
    /// How many suspects each list has left, from the oldest that hosts were told of.
    open: VecDeque<u32>,
    pinned: Vec<Fingerprint>,
    unpinned: Vec<Fingerprint>,
}

impl Lists {
    /// Returns the list's number.
    pub fn enter(&mut self, trace: Fingerprint, is_pinned: bool) -> u64 {
        if is_pinned { &mut self.pinned } else { &mut self.unpinned }.push(trace);
        let number = self.told.newest + 1;
        let place = (number - self.told.oldest) as usize;
        self.open.resize(place + 1, 0);
        self.open[place] += 1;
        number
    }

    pub fn leave(&mut self, number: u64) {
        self.open[(number - self.told.oldest) as usize] -= 1;
    }

    /// What every host must be told now. `unix_us` names this run, if nothing has yet.
    pub fn news(&mut self, unix_us: u64) -> Vec<ToHost> {
        let former = self.told;
        self.told.newest += u64::from(self.pinned.len() + self.unpinned.len() > 0);
        while self.open.pop_front_if(|open| *open == 0).is_some() {
            self.told.oldest += 1;
        }
        if self.told == former {
            return Vec::new();
        }
        if self.told.run == 0 {
            self.told.run = unix_us | 1;
        }
        let [pinned, traces] = [&mut self.pinned, &mut self.unpinned].map(|traces| sorted(std::mem::take(traces)));
        let keep = (!pinned.is_empty()).then_some(ToHost::Keep(pinned));
        [ToHost::Witness { standing: self.told, traces }].into_iter().chain(keep).collect()
    }

    /// For a host that has just connected, and may have lists from an earlier link.
    pub fn greeting(&self) -> Option<ToHost> {
        (self.told.run != 0).then(|| ToHost::Witness { standing: self.told, traces: Default::default() })
    }
}
