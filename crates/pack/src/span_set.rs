//! Making one set of the spans in a revision's entries.

use backtrail_model::SpanGroup;
use backtrail_model::proto::{Fields, Value};
use foldhash::HashSet;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

/// The spans met so far, at 16 bytes each.
///
/// Two spans are the same when a reader could not tell them apart: their bytes, resource and scope are equal. Which
/// agent recorded them does not count, since an exporter may resend to another.
#[derive(Debug, Default)]
pub struct SpanSet {
    seen: HashSet<u128>,
}

impl SpanSet {
    pub fn with_capacity(spans: usize) -> Self {
        Self { seen: HashSet::with_capacity_and_hasher(spans, Default::default()) }
    }

    /// Adds a group's spans, and yields those that are new. Bytes that are not a span come out as one, so that
    /// nothing is dropped unseen.
    pub fn add<'a>(&mut self, group: &'a SpanGroup) -> impl Iterator<Item = &'a [u8]> {
        let source = &group.source;
        let urls = [&source.resource_schema_url, &source.scope_schema_url].map(|url| url.as_bytes());
        let parts = [&source.resource[..], &source.scope].into_iter().chain(urls);
        let seed = parts.fold(0, |seed, part| xxh3_64_with_seed(part, seed));
        let mut fields = Fields::new(&group.bytes);
        let spans = std::iter::from_fn(move || {
            let rest = fields.rest();
            if let Some((2, Value::Bytes(span))) = fields.next() {
                return Some(span);
            }
            fields = Fields::new(&[]);
            (!rest.is_empty()).then_some(rest)
        });
        spans.filter(move |span| self.seen.insert(xxh3_128_with_seed(span, seed)))
    }
}
