//! The arrays of ended collections, kept for the next ones. The allocator would miss the cache for each, one at a time.

use backtrail_model::TriggerNote;

use crate::evidence::{Call, Visit, VisitId};
use crate::walk::Asked;

/// Of hosts, visits, calls and groups of spans in a trace.
pub(crate) const USUAL: usize = 16;

/// Each is empty.
#[derive(Debug, Default)]
pub(crate) struct Room {
    pub asked: Vec<Asked>,
    pub visits: Vec<Visit>,
    pub calls: Vec<Call>,
    pub spooled: Vec<VisitId>,
    pub notes: Vec<TriggerNote>,
}

impl Room {
    /// Empties the arrays, and gives each the usual size.
    pub(crate) fn cleared(self) -> Self {
        Self {
            asked: cleared(self.asked, USUAL),
            visits: cleared(self.visits, USUAL),
            calls: cleared(self.calls, USUAL),
            spooled: cleared(self.spooled, USUAL),
            notes: cleared(self.notes, 2),
        }
    }
}

fn cleared<T>(mut items: Vec<T>, usual: usize) -> Vec<T> {
    items.clear();
    if items.capacity() == usual { items } else { Vec::with_capacity(usual) }
}
