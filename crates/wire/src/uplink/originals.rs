//! The failed spans of a piece as they were before redaction.

use std::collections::BTreeMap;

use backtrail_rules::{Redactor, has_failed};

/// A digest reads from these how a call ended, which redaction may hide. They never leave the agent's process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Originals {
    /// By where the redacted record begins among the piece's records.
    spans: BTreeMap<usize, (Vec<u8>, Redactor)>,
}

impl Originals {
    /// Keeps the original of the record at `place`, if it is of a span that failed.
    pub fn keep(&mut self, place: usize, span: &[u8], redactor: &Redactor) {
        if has_failed(span) {
            self.spans.insert(place, (span.to_vec(), redactor.clone()));
        }
    }

    pub(super) fn at(&self, place: usize) -> Option<&(Vec<u8>, Redactor)> {
        self.spans.get(&place)
    }
}
