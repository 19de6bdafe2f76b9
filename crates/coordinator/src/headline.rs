//! Chooses the span that names a trace.

use backtrail_model::proto::SpanHead;
use backtrail_model::{Source, Text};
use serde::{Deserialize, Serialize};

use crate::intake::name;

/// The lowest rank wins: a root, then an entry, then an ended span over a Begin record, then the earliest start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rank {
    has_parent: bool,
    is_inner: bool,
    is_running: bool,
    start_unix_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Title {
    rank: Rank,
    pub service: Text,
    pub operation: Text,
    pub duration_ns: u64,
}

impl Title {
    /// Replaces `best` if this span has a better claim.
    pub(crate) fn offer(best: &mut Option<Box<Self>>, span: &SpanHead<'_>, is_entry: bool, source: &Source) {
        let rank = Rank {
            has_parent: span.parent != 0,
            is_inner: !is_entry && span.parent != 0,
            start_unix_ns: span.start_unix_ns,
            is_running: span.id == 0,
        };
        if best.as_ref().is_none_or(|best| rank < best.rank) {
            let duration_ns = span.duration_ns().unwrap_or(0);
            let title = Self { rank, service: source.service.clone(), operation: name(span.name), duration_ns };
            match best {
                Some(best) => **best = title,
                None => *best = Some(Box::new(title)),
            }
        }
    }

    pub(crate) fn keep_better(best: &mut Option<Box<Self>>, other: Option<Box<Self>>) {
        if other.as_ref().is_some_and(|other| best.as_ref().is_none_or(|best| other.rank < best.rank)) {
            *best = other;
        }
    }

    pub(crate) fn start_unix_ns(&self) -> u64 {
        self.rank.start_unix_ns
    }
}
