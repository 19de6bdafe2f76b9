//! Making one set of the spans in a revision's entries.

use backtrail_model::SpanGroup;
use backtrail_model::identity::{DistinctSpans, Identifier};
use backtrail_model::proto::{Fields, Value};

/// The spans met so far. [`backtrail_model::identity`] says when two are the same, and the first copy is the one kept.
#[derive(Debug, Default)]
pub struct SpanSet {
    seen: DistinctSpans,
}

impl SpanSet {
    pub fn with_capacity(spans: usize) -> Self {
        Self { seen: DistinctSpans::with_capacity(spans) }
    }

    /// Adds a group's spans, and yields those that are new. Bytes that are not a span come out as one, so that
    /// nothing is dropped unseen.
    pub fn add<'a>(&mut self, group: &'a SpanGroup) -> impl Iterator<Item = &'a [u8]> {
        let identifier = Identifier::new(&group.source);
        let mut fields = Fields::new(&group.bytes);
        let spans = std::iter::from_fn(move || {
            let rest = fields.rest();
            if let Some((2, Value::Bytes(span))) = fields.next() {
                return Some(span);
            }
            fields = Fields::new(&[]);
            (!rest.is_empty()).then_some(rest)
        });
        spans.filter(move |span| self.seen.insert(identifier.identify(span)))
    }
}
