//! The values of one span of a trace: its own attributes, its resource's, and those that it inherits from the spans above it.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::attribute::field;
use backtrail_model::proto::{SpanHead, repeated};
use backtrail_model::{Source, Text};
use backtrail_pack::Outline;
use backtrail_pack::term::{self, Term};
use backtrail_rules::has_failed;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;

use crate::Unavailable;
use crate::reader::Opened;

/// Of a giant trace, spans of about this many bytes are kept, in case they are above the one that is sought.
const MOST_KEPT_BYTES: usize = 2 << 20;
const MOST_ANCESTORS: usize = 64;
const MOST_KEYS: usize = 256;
const MOST_ELEMENTS: usize = 16;
/// A longer value is cut, and ends in an ellipsis.
const LONGEST_VALUE: usize = 256;

/// Spans are comparable if these are the same. A service's server and client spans often share a name, such as `GET`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Place {
    pub service: Text,
    name: Text,
    kind: u8,
}

#[derive(Debug, Default)]
pub(super) struct Values {
    pub place: Place,
    pub by_key: BTreeMap<Text, Held>,
}

#[derive(Debug)]
pub(super) struct Held {
    /// An array has several.
    pub texts: Vec<Text>,
    pub is_of_resource: bool,
}

#[derive(Clone)]
struct Span {
    source: Arc<Source>,
    bytes: Bytes,
}

/// What a trace's cause names, and the values of its span.
pub(super) struct OfCause {
    pub cause: backtrail_model::RootCause,
    pub values: Values,
}

pub(super) async fn of_cause(opened: Opened) -> Result<OfCause, Unavailable> {
    let cause = Outline::cause(&opened.evidence.headline, &opened.evidence.triggers);
    let is_cause = |span: &Span, head: &SpanHead<'_>| match cause.site.span {
        0 => span.source.service == cause.site.service && head.name == cause.site.operation.as_bytes(),
        id => head.id == id,
    };
    let values = find(&opened, 1, is_cause).await?.pop().unwrap_or_default();
    Ok(OfCause { cause, values })
}

/// For each of the places, the values of a span there that did not fail.
pub(super) async fn at_places(opened: &Opened, mut places: HashSet<Place>) -> Result<Vec<Values>, Unavailable> {
    let most = places.len();
    let is_wanted = |span: &Span, head: &SpanHead<'_>| {
        let place = place_of(span, head);
        places.contains(&place) && !has_failed(&span.bytes) && places.remove(&place)
    };
    find(opened, most, is_wanted).await
}

fn place_of(span: &Span, head: &SpanHead<'_>) -> Place {
    Place { service: span.source.service.clone(), name: backtrail_rules::name(head.name), kind: head.kind }
}

/// Reads the trace until it has the `most` spans that are wanted.
async fn find(
    opened: &Opened,
    most: usize,
    mut is_wanted: impl FnMut(&Span, &SpanHead<'_>) -> bool,
) -> Result<Vec<Values>, Unavailable> {
    let (mut contents, mut by_id, mut found, mut kept_bytes) = (opened.contents(), HashMap::default(), Vec::new(), 0);
    while (found.len() < most || kept_bytes < MOST_KEPT_BYTES)
        && let Some(content) = contents.try_next().await?
    {
        for group in &content.spans {
            for bytes in repeated(&group.bytes, 2) {
                let span = Span { source: group.source.clone(), bytes: group.bytes.slice_ref(bytes) };
                let head = SpanHead::scan(bytes);
                found.extend((found.len() < most && is_wanted(&span, &head)).then(|| span.clone()));
                by_id.extend((kept_bytes < MOST_KEPT_BYTES && head.id != 0).then_some((head.id, span)));
            }
            kept_bytes += group.bytes.len();
        }
    }
    Ok(found.iter().map(|span| Values::of(span, &by_id)).collect())
}

impl Values {
    fn of(span: &Span, by_id: &HashMap<u64, Span>) -> Self {
        let mut values = Self { place: place_of(span, &SpanHead::scan(&span.bytes)), by_key: BTreeMap::new() };
        values.add(repeated(&span.bytes, field::SPAN_ATTRIBUTES), false);
        values.add(repeated(&span.source.resource, field::RESOURCE_ATTRIBUTES), true);
        let parent = |span: &&Span| by_id.get(&SpanHead::scan(&span.bytes).parent);
        for above in std::iter::successors(parent(&span), parent).take(MOST_ANCESTORS) {
            values.add(repeated(&above.bytes, field::SPAN_ATTRIBUTES), false);
        }
        values
    }

    /// Takes the attributes whose keys it lacks.
    fn add<'a>(&mut self, pairs: impl Iterator<Item = &'a [u8]>, is_of_resource: bool) {
        let mut new = BTreeMap::<Text, Held>::new();
        let mut take = |term: Term<'_>| {
            let (Term::Attribute(key, _) | Term::Integer(key, _) | Term::Fraction(key, _)) = term else { return };
            let key = shortened(key);
            if self.by_key.len() + new.len() < MOST_KEYS && !self.by_key.contains_key(&key) {
                let Held { texts, .. } = new.entry(key).or_insert(Held { texts: Vec::new(), is_of_resource });
                let text = text_of(term);
                texts.extend((texts.len() < MOST_ELEMENTS && !texts.contains(&text)).then_some(text));
            }
        };
        pairs.for_each(|pair| term::of_pair(pair, &mut take));
        self.by_key.extend(new);
    }
}

fn text_of(term: Term<'_>) -> Text {
    match term {
        Term::Attribute(_, bytes) => shortened(bytes),
        Term::Integer(_, number) => itoa::Buffer::new().format(number).into(),
        Term::Fraction(_, bits) => f64::from_bits(bits).to_string().into(),
        _ => Text::default(),
    }
}

fn shortened(bytes: &[u8]) -> Text {
    match bytes.split_at_checked(LONGEST_VALUE) {
        Some((start, [_, ..])) => format!("{}…", String::from_utf8_lossy(start).trim_end_matches('\u{fffd}')).into(),
        _ => Text::from_utf8_lossy(bytes),
    }
}
