//! The failed spans and the Begins of a piece as they were before redaction.

use std::collections::BTreeMap;

use backtrail_rules::{Redactor, has_failed};

/// A digest reads from these how a call ended, which redaction may hide. They never leave the agent's process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Originals {
    /// By where the redacted record begins among the piece's records. A Begin has no span.
    spans: BTreeMap<usize, (Option<Vec<u8>>, Redactor)>,
}

impl Originals {
    /// Keeps the original of the record at `place`, if it is of a span that failed.
    pub fn keep(&mut self, place: usize, span: &[u8], redactor: &Redactor) {
        if has_failed(span) {
            self.spans.insert(place, (Some(span.to_vec()), redactor.clone()));
        }
    }

    /// The Begin at `place` is not redacted, since its bytes tell its copies apart. Its name leaves only in the digest.
    pub fn keep_begin(&mut self, place: usize, redactor: &Redactor) {
        self.spans.insert(place, (None, redactor.clone()));
    }

    pub(super) fn at(&self, place: usize) -> Option<&(Option<Vec<u8>>, Redactor)> {
        self.spans.get(&place)
    }
}
