//! The tables that every note touches. The links' threads fill them, so the deciding thread sees only the few notes of watched traces.
//!
//! A note is indexed and looked up among the watches under one lock, and a round watches a trace before it looks in the index.
//! So either the round finds the note, or the note finds the watch.

use std::sync::{Arc, Mutex, MutexGuard};

use backtrail_model::{Fingerprint, HostId};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{RollCall, ToCoordinator};

use super::Watches;
use super::index::Index;
use super::past::Past;

/// A lock is held for no more notes or traces than these: under a millisecond.
const NOTES_AT_ONCE: usize = 4096;
pub(super) const TRACES_AT_ONCE: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Recent {
    pub index: Index,
    pub watches: Watches,
    /// The notes so far.
    pub notes: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Tables(Arc<(Mutex<Recent>, Mutex<Past>)>);

impl Tables {
    pub(super) fn recent(&self) -> MutexGuard<'_, Recent> {
        self.0.0.lock().expect("a panic may have lost notes")
    }

    pub(super) fn past(&self) -> MutexGuard<'_, Past> {
        self.0.1.lock().expect("a panic may have lost notes")
    }

    /// Files the notes or the history that a host's message has, and leaves in it only the notes of watched traces.
    pub(crate) fn sift(&self, host: HostId, message: &mut ToCoordinator) {
        match message {
            ToCoordinator::Notes(notes) => {
                let mut watched = Vec::<Fingerprint>::new();
                for some in notes.fingerprints.to_vec().chunks(NOTES_AT_ONCE) {
                    let mut recent = self.recent();
                    recent.notes += some.len() as u64;
                    recent.index.add(host, some);
                    watched.extend(recent.watches.matching(some).into_iter().map(|found| found.fingerprint));
                }
                watched.dedup();
                notes.fingerprints = watched.into_iter().collect();
                self.add_history(std::mem::take(&mut notes.running));
            }
            ToCoordinator::RollAnswer(answer) if answer.round < RollCall::INHERITED => {
                self.add_history(std::mem::take(&mut answer.recalled));
            }
            _ => {}
        }
    }

    fn add_history(&self, history: Fingerprints) {
        history.to_vec().chunks(NOTES_AT_ONCE).for_each(|some| self.past().add_history(some));
    }
}
