//! Finds the copies of hidden values in the keys and values of attributes.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use super::MOST_COMPARED;
use crate::hidden_values::HiddenValues;
use crate::names::{self, SHORTEST_INSIDE_A_WORD};
use crate::spelling::{self, Sought};

/// A shorter value, such as `500`, is another attribute's by chance.
const SHORTEST_COPY: usize = 4;

pub(super) struct Copies<'a> {
    /// The hidden values of the span, resource or scope that is searched.
    values: Vec<Sought<'a>>,
    /// Every copy of one of `values`, whole or cut short, contains one of these in its plain reading.
    signs: Vec<Vec<u8>>,
    /// The hidden values of the trace's other spans.
    others: Option<&'a HiddenValues>,
    /// As in [`names::Secrets`].
    route: Option<Cow<'a, [u8]>>,
    compared: usize,
}

impl<'a> Copies<'a> {
    pub fn new(values: Vec<Cow<'a, [u8]>>, others: Option<&'a HiddenValues>, route: Option<Cow<'a, [u8]>>) -> Self {
        let values = Vec::from_iter(values.into_iter().filter(|value| value.len() >= SHORTEST_COPY).map(Sought::from));
        let spelt = values.iter().flat_map(|value| &value.spellings);
        let signs = spelt.flat_map(|plain| crate::cuts::shortest_parts(plain).map(<[u8]>::to_vec)).collect();
        Self { values, signs, others, route, compared: 0 }
    }

    /// The parts of a text that repeat a hidden value. It is all of a text that takes too long to search.
    pub fn in_text(&mut self, text: &[u8]) -> Vec<Range<usize>> {
        self.search(text, self.others)
    }

    /// Keys tell one span from another, so other spans' values change none. Keys are also made of common words, so only a long
    /// value that no such words spell counts there.
    pub fn in_key(&mut self, key: &[u8]) -> Vec<Range<usize>> {
        let is_words = |text: &[u8]| text.iter().all(|byte| matches!(byte, b'a'..=b'z' | b'_' | b'.'));
        let mut repeats = if is_words(key) { Vec::new() } else { self.search(key, None) };
        repeats.retain(|repeat| repeat.len() >= SHORTEST_INSIDE_A_WORD && !is_words(&key[repeat.clone()]));
        repeats
    }

    fn search(&mut self, text: &[u8], others: Option<&HiddenValues>) -> Vec<Range<usize>> {
        if text.len() < SHORTEST_COPY {
            return Vec::new();
        }
        if !self.may_compare(self.signs.len().div_ceil(2), text) {
            return std::iter::once(0..text.len()).collect();
        }
        let may_repeat = |plain: Vec<u8>| {
            self.signs.iter().any(|sign| memchr::memmem::find(&plain, sign).is_some())
                || others.is_some_and(|others| others.may_be_in(&plain))
        };
        if !spelling::only_reading(text).is_none_or(may_repeat) {
            return Vec::new();
        }
        let found = others.iter().flat_map(|others| others.repeated_in(text));
        let found = BTreeSet::from_iter(found.filter(|value| value.len() >= SHORTEST_COPY));
        if !self.may_compare(found.len(), text) {
            return std::iter::once(0..text.len()).collect();
        }
        let found = Vec::from_iter(found.into_iter().map(|value| Sought::from(Cow::from(value))));
        names::repeats(text, self.values.iter().chain(&found), self.route.as_deref())
    }

    fn may_compare(&mut self, values: usize, text: &[u8]) -> bool {
        self.compared = self.compared.saturating_add(values.saturating_mul(text.len()));
        self.compared <= MOST_COMPARED
    }
}
