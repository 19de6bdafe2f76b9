//! Aliases for the parts of a span's or an event's name that repeat a redacted value.
//!
//! The rest of the name stays, and equal values have equal aliases, so operations can still be told apart.

use std::borrow::Cow;
use std::ops::Range;

use backtrail_model::ClusterKey;
use backtrail_model::proto::{Fields, Value, write_field};

use crate::attribute::field;
use crate::pattern::Pattern;
use crate::redact::MOST_COMPARED;
use crate::spelling::{Sought, Spelt};

/// A shorter value must stand alone in a name, since `ate` is in `GET /rates` by chance.
pub const SHORTEST_INSIDE_A_WORD: usize = 6;
/// Most spans of HTTP are named by one of these, which tells nothing that is private.
const METHODS: [&str; 9] = ["GET", "HEAD", "POST", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH"];

/// The hidden values of one span.
pub struct Secrets<'a> {
    values: Vec<Sought<'a>>,
    /// A repeat that lies within it stays, since an alias there would show what the value is.
    route: Option<Cow<'a, [u8]>>,
    /// Without one, a repeat is left out, so that no name grows.
    key: Option<ClusterKey>,
    /// The bytes that were searched so far.
    compared: usize,
    /// If given, any other name but the route is secret.
    allowed: Option<&'a [Pattern]>,
}

impl<'a> Secrets<'a> {
    pub fn new(values: Vec<Cow<'a, [u8]>>, route: Option<Cow<'a, [u8]>>, key: Option<ClusterKey>) -> Self {
        Self { values: values.into_iter().map(Sought::from).collect(), route, key, compared: 0, allowed: None }
    }

    pub fn allowing_only(self, allowed: Option<&'a [Pattern]>) -> Self {
        Self { allowed, ..self }
    }

    fn is_allowed(&self, name: &[u8]) -> bool {
        let is_route = || self.route.as_deref() == Some(after_method(name));
        self.allowed
            .is_none_or(|allowed| name == b"exception" || is_route() || allowed.iter().any(|it| it.matches(name)))
    }

    pub fn conceal<'n>(&mut self, name: &'n [u8]) -> Cow<'n, [u8]> {
        let alias = |part: &[u8]| self.key.map(|key| key.conceal(part).as_bytes().to_vec()).unwrap_or_default();
        self.compared = self.compared.saturating_add(self.values.len().saturating_mul(name.len()));
        if self.compared > MOST_COMPARED {
            alias(name).into()
        } else if !self.is_allowed(name) {
            let private = after_method(name);
            [&name[..name.len() - private.len()], &alias(private)].concat().into()
        } else {
            without(name, &self.values, self.route.as_deref(), alias)
        }
    }

    /// The span with its own name and its events' names concealed. `None` where nothing changes.
    pub fn conceal_names(&mut self, span: &[u8]) -> Option<Vec<u8>> {
        if self.values.is_empty() && self.allowed.is_none() {
            return None;
        }
        let span = self.replace(span, field::SPAN_NAME, Self::changed).map_or(Cow::Borrowed(span), Cow::Owned);
        let in_event = |secrets: &mut Self, event: &[u8]| secrets.replace(event, field::EVENT_NAME, Self::changed);
        self.replace(&span, field::SPAN_EVENTS, in_event).or(owned(span))
    }

    fn changed(&mut self, name: &[u8]) -> Option<Vec<u8>> {
        owned(self.conceal(name))
    }

    /// The message with each field `wanted` as `change` makes it. `None` where nothing changes.
    fn replace(
        &mut self,
        message: &[u8],
        wanted: u32,
        change: impl Fn(&mut Self, &[u8]) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let (mut out, mut is_changed) = (Vec::new(), false);
        for (number, value) in Fields::new(message) {
            let changed = match value {
                Value::Bytes(bytes) if number == wanted => change(self, bytes),
                _ => None,
            };
            is_changed |= changed.is_some();
            write_field(&mut out, number, changed.as_deref().map_or(value, Value::Bytes));
        }
        is_changed.then_some(out)
    }
}

/// All of a name that may be private: what follows its HTTP method, if it has one.
pub fn after_method(name: &[u8]) -> &[u8] {
    let first = name.split(|&byte| byte == b' ').next().unwrap_or_default();
    if is_method(first) { name.get(first.len() + 1..).unwrap_or_default() } else { name }
}

fn is_method(word: &[u8]) -> bool {
    METHODS.iter().any(|method| method.as_bytes() == word)
}

fn owned(bytes: Cow<'_, [u8]>) -> Option<Vec<u8>> {
    if let Cow::Owned(bytes) = bytes { Some(bytes) } else { None }
}

/// `name` with `alias` in the place of each run of bytes that repeats one of `values`.
fn without<'a>(
    name: &'a [u8],
    values: &[Sought<'_>],
    route: Option<&[u8]>,
    alias: impl Fn(&[u8]) -> Vec<u8>,
) -> Cow<'a, [u8]> {
    if values.is_empty() {
        return name.into();
    }
    replaced(name, repeats(name, values.iter(), route), alias).map_or(name.into(), Cow::Owned)
}

/// The parts of `text` that repeat one of `values`, outside its `route`. They may overlap.
pub fn repeats<'v>(
    text: &[u8],
    values: impl Iterator<Item = &'v Sought<'v>>,
    route: Option<&[u8]>,
) -> Vec<Range<usize>> {
    let route = route.and_then(|route| memchr::memmem::find(text, route).map(|start| start..start + route.len()));
    let is_in_route =
        |part: &Range<usize>| route.as_ref().is_some_and(|it| it.start <= part.start && part.end <= it.end);
    let (spelt, mut found) = (Spelt::new(text), Vec::new());
    for value in values.filter(|value| !is_method(&value.value)) {
        let counts = |(part, is_words)| (is_words || value.value.len() >= SHORTEST_INSIDE_A_WORD).then_some(part);
        found.extend(spelt.repeats_of(value).into_iter().filter_map(counts).filter(|part| !is_in_route(part)));
    }
    found
}

/// `text` with `stand_in` in the place of each run of bytes that `parts` cover. `None` if they cover nothing.
pub fn replaced(text: &[u8], mut parts: Vec<Range<usize>>, stand_in: impl Fn(&[u8]) -> Vec<u8>) -> Option<Vec<u8>> {
    parts.retain(|part| !part.is_empty());
    parts.sort_unstable_by_key(|part| part.start);
    parts.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        if overlaps {
            earlier.end = earlier.end.max(later.end);
        }
        overlaps
    });
    let (mut out, mut copied) = (Vec::new(), 0);
    for part in parts {
        out.extend_from_slice(&text[copied..part.start]);
        copied = part.end;
        out.extend(stand_in(&text[part]));
    }
    (copied > 0).then(|| [&out, &text[copied..]].concat())
}

/// Whether this place is neither inside a number nor inside a word, where a capital begins a new one.
pub fn is_boundary(name: &[u8], place: usize) -> bool {
    let Some((before, after)) = place.checked_sub(1).and_then(|last| name.get(last).zip(name.get(place))) else {
        return true;
    };
    let is_in_word = before.is_ascii_alphabetic() && after.is_ascii_lowercase()
        || before.is_ascii_uppercase() && after.is_ascii_uppercase();
    !(is_in_word || before.is_ascii_digit() && after.is_ascii_digit())
}

#[test]
fn only_real_repeats_are_replaced_and_overlapping_ones_together() {
    let hidden = |name: &str, values: &[&str]| {
        let values: Vec<_> = values.iter().map(|value| Cow::from(value.as_bytes()).into()).collect();
        let alias = |part: &[u8]| format!("<{}>", part.len()).into_bytes();
        String::from_utf8(without(name.as_bytes(), &values, None, alias).into()).unwrap()
    };
    assert_eq!(hidden("GET /rates/404", &["ate", "GET", "40"]), "GET /rates/404");
    assert_eq!(hidden("loadAda order123 Ada", &["Ada", "123"]), "load<3> order<3> <3>");
    assert_eq!(hidden("GET /users/ada/xlovelacex", &["/users/ada", "ada/", "lovelace"]), "GET <11>x<8>x");
}
