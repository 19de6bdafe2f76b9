//! Notes: what the coordinator knows of which hosts have the trace, and which hosts a roll call therefore leaves out.

use backtrail_proof::Instant;

use crate::Bug;
use crate::world::{State, World};

/// One host's note of the trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Note {
    /// It has yet to reach the coordinator.
    pub is_owed: bool,
    pub is_indexed: bool,
    /// The host forgot the trace before it could note it, and has said that it may have missed some.
    pub has_failed: bool,
    /// The roll call does not name the trace to this host.
    pub is_left_out: bool,
    /// The note has come since that was decided.
    pub has_matched: bool,
    /// It has stood for a hit, though it pinned nothing.
    pub was_hit: bool,
}

impl Note {
    pub fn deliver(&mut self) {
        if std::mem::take(&mut self.is_owed) {
            (self.is_indexed, self.has_matched) = (true, self.is_left_out);
        }
    }
}

impl World {
    /// Decides which hosts a roll call that names the trace leaves out.
    pub fn narrow(&self, state: &mut State) {
        let (born_at, has_root) = self.collectors[state.collector as usize].0.birth();
        let has_all_notes = match state.noted_after {
            None => self.bug == Some(Bug::UnfollowedSlotIsNarrowed),
            Some(after) => Instant(after.into()) < born_at || self.bug == Some(Bug::OlderTraceIsNarrowed),
        };
        let is_narrowed = has_all_notes && (has_root || self.bug == Some(Bug::UndatedTraceIsNarrowed));
        for note in state.hosts.iter_mut().map(|host| &mut host.note) {
            (note.is_left_out, note.has_matched) = (is_narrowed && !note.is_indexed, false);
        }
    }
}
