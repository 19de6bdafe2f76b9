//! Finds the copies of hidden values in the keys and values of attributes.

use std::borrow::Cow;
use std::ops::Range;

use super::MOST_COMPARED;
use crate::hidden_values::HiddenValues;
use crate::names::{self, SHORTEST_INSIDE_A_WORD};
use crate::spelling::{self, spellings};

pub(super) struct Copies<'a> {
    /// The hidden values of the span, resource or scope that is searched.
    values: Vec<Cow<'a, [u8]>>,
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
        let spelt = values.iter().flat_map(|value| spellings(value));
        let signs = spelt.flat_map(|plain| crate::cuts::shortest_parts(&plain).map(<[u8]>::to_vec)).collect();
        Self { values, signs, others, route, compared: 0 }
    }

    /// The parts of a text that repeat a hidden value. It is all of a text that takes too long to search.
    pub fn in_text(&mut self, text: &[u8]) -> Vec<Range<usize>> {
        self.compared = self.compared.saturating_add(self.values.len().saturating_mul(text.len()));
        if self.compared > MOST_COMPARED {
            return std::iter::once(0..text.len()).collect();
        }
        let may_repeat = |plain: Vec<u8>| {
            self.signs.iter().any(|sign| memchr::memmem::find(&plain, sign).is_some())
                || self.others.is_some_and(|others| others.may_be_in(&plain))
        };
        if !spelling::only_reading(text).is_none_or(may_repeat) {
            return Vec::new();
        }
        let mut found = Vec::from_iter(self.others.iter().flat_map(|others| others.repeated_in(text)));
        found.sort_unstable();
        found.dedup();
        self.compared = self.compared.saturating_add(found.len().saturating_mul(text.len()));
        if self.compared > MOST_COMPARED {
            return std::iter::once(0..text.len()).collect();
        }
        names::repeats(text, self.values.iter().map(|value| &**value).chain(found), self.route.as_deref())
    }

    /// Keys are made of short, common words, so only a long value counts there.
    pub fn in_key(&mut self, key: &[u8]) -> Vec<Range<usize>> {
        let mut repeats = self.in_text(key);
        repeats.retain(|repeat| repeat.len() >= SHORTEST_INSIDE_A_WORD);
        repeats
    }
}
