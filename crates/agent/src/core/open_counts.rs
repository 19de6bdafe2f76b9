//! How many visits each process has open. Tables of visits are bounded, so this is what lets a death count the rest as refused.

use backtrail_model::ClusterKey;
use backtrail_model::record::flag;
use serde::{Deserialize, Serialize};

use super::{Map, new_map};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OpenCount {
    /// Begins less Ends, and never more than are open. It is negative while an End has overtaken its Begin.
    balance: i64,
    /// The process has automatic triggers.
    is_automatic: bool,
    #[serde(skip)]
    is_unsaved: bool,
}

#[derive(Debug)]
pub struct OpenCounts {
    pub all: Map<u64, OpenCount>,
    /// The processes whose journal entry is out of date.
    unsaved: Vec<u64>,
}

impl OpenCounts {
    pub fn new(key: ClusterKey) -> Self {
        Self { all: new_map(key), unsaved: Vec::new() }
    }

    /// An exporter has no count, since nothing tells when it dies.
    #[inline]
    fn change(&mut self, process: Option<u64>, change: impl FnOnce(&mut OpenCount)) {
        let Some(process) = process else { return };
        let count = self.all.entry(process).or_default();
        change(count);
        if !std::mem::replace(&mut count.is_unsaved, true) {
            self.unsaved.push(process);
        }
    }

    #[inline]
    pub fn begin(&mut self, process: Option<u64>, flags: u8) {
        self.change(process, |count| {
            count.balance = count.balance.saturating_add(1);
            count.is_automatic |= flags & flag::AUTOMATIC != 0;
        });
    }

    #[inline]
    pub fn end(&mut self, process: Option<u64>) {
        self.change(process, |count| count.balance = count.balance.saturating_sub(1));
    }

    /// The process has lost so many records, or an unknown number. Any of them may have been an End.
    pub fn allow_for_loss(&mut self, process: Option<u64>, records: Option<u64>) {
        self.change(process, |count| {
            count.balance =
                count.balance.saturating_sub_unsigned(records.unwrap_or(u64::MAX)).max(count.balance.min(0));
        });
    }

    /// Forgets a process. Returns how many of its open visits would fire, at the least.
    pub fn remove(&mut self, process: u64) -> u64 {
        let count = self.all.remove(&process).inspect(|_| self.unsaved.push(process));
        count.filter(|count| count.is_automatic).map_or(0, |count| count.balance.max(0) as u64)
    }

    pub fn take_changes(&mut self, mut each: impl FnMut(u64, Option<OpenCount>)) {
        for process in self.unsaved.drain(..) {
            self.all.entry(process).and_modify(|count| count.is_unsaved = false);
            each(process, self.all.get(&process).copied());
        }
    }

    /// Takes the journal's counts, in the place of what reading the pool has made of them.
    pub fn restore(&mut self, all: Map<u64, OpenCount>) {
        (self.all, self.unsaved) = (all, Vec::new());
    }
}
