//! The lists of open suspects that every host witnesses, so that none is lost with its host and this coordinator.

use std::collections::VecDeque;

use backtrail_model::Fingerprint;
use backtrail_wire::ancestry::{Standing, ToHost};
use backtrail_wire::fingerprints::Fingerprints;

use super::sorted;

#[derive(Debug, Default)]
struct List {
    /// How many suspects it has left.
    open: u32,
    /// As hosts were told of them: those that take no pin, and the others.
    traces: [Fingerprints; 2],
}

/// Each beat's new suspects make one list. It stands until all of them have left it.
#[derive(Debug, Default)]
pub(super) struct Lists {
    /// What hosts were last told. The list after its newest is being filled.
    told: Standing,
    /// From the oldest that hosts were told of.
    lists: VecDeque<List>,
    pinned: Vec<Fingerprint>,
    unpinned: Vec<Fingerprint>,
}

impl Lists {
    /// Returns the list's number.
    pub fn enter(&mut self, trace: Fingerprint, is_pinned: bool) -> u64 {
        if is_pinned { &mut self.pinned } else { &mut self.unpinned }.push(trace);
        let number = self.told.newest + 1;
        let place = (number - self.told.oldest) as usize;
        self.lists.resize_with(place + 1, List::default);
        self.lists[place].open += 1;
        number
    }

    pub fn leave(&mut self, number: u64) {
        self.lists[(number - self.told.oldest) as usize].open -= 1;
    }

    /// What every host must be told now. `unix_us` names this run, if nothing has yet.
    pub fn news(&mut self, unix_us: u64, late_ms: u64) -> Vec<ToHost> {
        let former = self.told;
        self.told.late_ms = late_ms;
        self.told.newest += u64::from(self.pinned.len() + self.unpinned.len() > 0);
        while self.lists.pop_front_if(|list| list.open == 0).is_some() {
            self.told.oldest += 1;
        }
        if self.told == former {
            return Vec::new();
        }
        if self.told.run == 0 {
            self.told.run = unix_us | 1;
        }
        let [pinned, traces] = [&mut self.pinned, &mut self.unpinned].map(|traces| sorted(std::mem::take(traces)));
        let traces = [traces, pinned];
        if let Some(newest) = self.lists.back_mut().filter(|_| self.told.newest != former.newest) {
            newest.traces = traces.clone();
        }
        messages(self.told, traces).collect()
    }

    /// For a host that has just connected. It may lack lists that stand, and have settled ones from an earlier link.
    pub fn greeting(&self) -> Vec<ToHost> {
        let standing = (self.told.oldest..=self.told.newest).zip(&self.lists).filter(|(_, list)| list.open > 0);
        let lists = standing.flat_map(|(newest, list)| messages(Standing { newest, ..self.told }, list.traces.clone()));
        lists.chain(messages(self.told, Default::default())).filter(|_| self.told.run != 0).collect()
    }
}

fn messages(standing: Standing, [traces, pinned]: [Fingerprints; 2]) -> impl Iterator<Item = ToHost> {
    let keep = (!pinned.is_empty()).then_some(ToHost::Keep(pinned));
    [ToHost::Witness { standing, traces }].into_iter().chain(keep)
}
