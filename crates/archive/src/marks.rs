//! The traces of a shard that someone has asked to keep or to delete.

use std::collections::BTreeMap;

use backtrail_model::TraceId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    Kept,
    /// It ends `Kept`, and leaves no mark.
    Released,
    /// No read shows the trace.
    Deleted,
    /// It is deleted, and the bucket has none of its content.
    Erased,
}

/// Each with its date.
///
/// A shard's base holds all of them, also those of later entries. Applying those entries again gives the same marks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<TraceId, (Mark, u64)>);

impl Marks {
    /// Every base and every saved index holds them all.
    pub const MOST: usize = 100_000;

    /// A deletion is final, and keeps its first date.
    pub fn apply(&mut self, trace: TraceId, mark: Mark, unix_us: u64) {
        match (self.deleted_at(trace), mark) {
            (Some(deleted_us), Mark::Erased) => _ = self.0.insert(trace, (mark, deleted_us)),
            (Some(_), _) => {}
            (None, Mark::Released) => _ = self.0.remove(&trace),
            (None, _) => _ = self.0.insert(trace, (mark, unix_us)),
        }
    }

    pub fn forget_erased(&mut self, before_us: u64) {
        self.0.retain(|_, (mark, unix_us)| *mark != Mark::Erased || *unix_us >= before_us);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_room_for(&self, traces: &[TraceId]) -> bool {
        let new = traces.iter().filter(|trace| !self.0.contains_key(trace)).count();
        new == 0 || self.0.len() + new <= Self::MOST
    }

    pub fn is_kept(&self, trace: TraceId) -> bool {
        matches!(self.0.get(&trace), Some((Mark::Kept, _)))
    }

    #[inline]
    pub fn deleted_at(&self, trace: TraceId) -> Option<u64> {
        self.0.get(&trace).filter(|(mark, _)| *mark != Mark::Kept).map(|(_, unix_us)| *unix_us)
    }

    #[inline]
    pub fn is_deleted(&self, trace: TraceId) -> bool {
        self.deleted_at(trace).is_some()
    }

    /// The traces that have this mark, each with its date.
    pub fn with(&self, wanted: Mark) -> impl Iterator<Item = (TraceId, u64)> {
        self.0.iter().filter(move |(_, (mark, _))| *mark == wanted).map(|(trace, (_, unix_us))| (*trace, *unix_us))
    }
}

#[test]
fn applying_the_last_entries_again_changes_nothing() {
    let all = [Mark::Kept, Mark::Released, Mark::Deleted, Mark::Erased];
    for number in 0..256_usize {
        let entries = [0, 2, 4, 6].map(|shift| (all[number >> shift & 3], shift as u64));
        let apply = |mut marks: Marks, first: usize| {
            entries[first..].iter().for_each(|&(mark, unix_us)| marks.apply(1.into(), mark, unix_us));
            marks
        };
        let once = apply(Marks::default(), 0);
        (0..4).for_each(|first| assert_eq!(apply(once.clone(), first), once, "{entries:?} from {first}"));
    }
}
