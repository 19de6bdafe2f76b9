//! What a piece's digest must read in the place of some of its records, where redaction is on.

use std::collections::BTreeMap;

use backtrail_rules::{Redactor, has_failed};

/// They never leave the agent's process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Originals {
    /// By where the record begins among the piece's records.
    records: BTreeMap<usize, Original>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Original {
    /// A failed span as it was. A digest reads from it how a call ended, which redaction may hide.
    Span(Vec<u8>, Redactor),
    /// A Begin's name as it may leave the host.
    Name(Vec<u8>),
}

impl Originals {
    /// Keeps the original of the record at `place`, if it is of a span that failed.
    pub fn keep(&mut self, place: usize, span: &[u8], redactor: &Redactor) {
        if has_failed(span) {
            self.records.insert(place, Original::Span(span.to_vec(), redactor.clone()));
        }
    }

    /// The Begin at `place` is not redacted, since its bytes tell its copies apart. Its name leaves only in the digest.
    pub fn rename_begin(&mut self, place: usize, name: Vec<u8>) {
        self.records.insert(place, Original::Name(name));
    }

    pub(super) fn at(&self, place: usize) -> Option<&Original> {
        self.records.get(&place)
    }
}
