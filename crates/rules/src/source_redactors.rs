//! For each source, a copy of the redactor that has learnt the values which its resource and scope hide.

use std::collections::HashMap;
use std::hash::BuildHasher;

use backtrail_model::Source;
use foldhash::quality::FixedState;

use crate::Redactor;

/// Past this many, all are forgotten and learnt again.
const MOST_SOURCES: usize = 1024;

/// By the hash of a resource and a scope.
#[derive(Debug, Default)]
pub(crate) struct SourceRedactors(HashMap<u64, Redactor, FixedState>);

impl SourceRedactors {
    /// `rules` must be the same in every call.
    #[inline]
    pub fn get<'a>(&'a mut self, rules: &'a Redactor, source: &Source) -> &'a Redactor {
        if rules.is_empty() {
            return rules;
        }
        if self.0.len() > MOST_SOURCES {
            self.0.clear();
        }
        self.0.entry(FixedState::default().hash_one((&source.resource, &source.scope))).or_insert_with(|| {
            let mut own = rules.clone();
            own.learn_source(source);
            own
        })
    }
}
