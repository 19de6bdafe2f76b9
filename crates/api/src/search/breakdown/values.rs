//! The values of one span of a trace: its own attributes, its resource's, and those that it inherits from the spans above it.

use std::collections::BTreeMap;

use backtrail_model::attribute::field;
use backtrail_model::proto::{SpanHead, repeated};
use backtrail_model::{Basis, RootCause, Text};
use backtrail_pack::Comparison;
use backtrail_pack::term::{self, Term};
use backtrail_rules::has_failed;
use foldhash::HashSet;

use super::dialled::unanswering;
use super::lineage::{Span, find};
use crate::Unavailable;
use crate::reader::Opened;

const MOST_KEYS: usize = 256;
const MOST_ELEMENTS: usize = 16;
/// A longer value is cut, and ends in an ellipsis.
const LONGEST_VALUE: usize = 256;

/// Spans are comparable if these are the same. A service's server and client spans often share a name, such as `GET`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Place {
    pub service: Text,
    pub name: Text,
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
    /// The service, if the key is its resource's.
    pub resource_of: Option<Text>,
}

/// The values of a trace's cause: all of them, or those of the `only` key.
///
/// Where the cause is a service that gave no answer or no spans, its span is its caller's. The callee's own span then stands for
/// it, or else the caller's without its resource.
pub(super) async fn of_cause(opened: &Opened, only: Option<&str>) -> Result<Values, Unavailable> {
    let RootCause { basis, site, .. } = opened.evidence.cause();
    let is_at_site = |Span { source, .. }: &Span| {
        let service: Text = backtrail_rules::name(source.service.as_bytes());
        [&service, &source.service].contains(&&site.service)
            && (site.host.is_empty() || source.host == site.host || source.other_machine() == Some(&site.host))
    };
    let inherit = |values: &mut Values, above: &Span| values.inherit(above, only);
    let is_unanswered = basis == Basis::Missing && site.span != 0;
    let of_callee = |span: &Span, head: &SpanHead<'_>| {
        (head.parent == site.span && is_at_site(span)).then(|| Values::of(span, head, only).with_resource(span, only))
    };
    if is_unanswered && let Some(values) = find(opened, 1, of_callee, inherit).await?.pop() {
        return Ok(values);
    }
    let of_span = |span: &Span, head: &SpanHead<'_>| {
        let is_cause = match site.span {
            0 => head.name == site.operation.as_bytes() && is_at_site(span),
            id => head.id == id,
        };
        let values = is_cause.then(|| Values::of(span, head, only))?;
        Some(if !is_unanswered && is_at_site(span) { values.with_resource(span, only) } else { values })
    };
    // Another span may have the same ID. Only a callee's site has the ID of a span that lies elsewhere.
    let of_own_span = |span: &Span, head: &SpanHead<'_>| {
        of_span(span, head).filter(|values| values.place.name == site.operation && is_at_site(span))
    };
    if !is_unanswered
        && site.span != 0
        && let Some(values) = find(opened, 1, of_own_span, inherit).await?.pop()
    {
        return Ok(values);
    }
    Ok(find(opened, 1, of_span, inherit).await?.pop().unwrap_or_default())
}

/// The values under which a count by this key has the trace.
pub(super) async fn counted_under(opened: &Opened, key: &str) -> Result<Option<Held>, Unavailable> {
    let RootCause { basis, site, .. } = opened.evidence.cause();
    let name = match key {
        "host" if site.host.is_empty() && basis == Basis::Missing => unanswering(opened, &site).await?,
        "host" => site.host,
        "service" => site.service,
        "operation" => site.operation,
        "dependency" => opened.find_dependency().await?.unwrap_or_default(),
        _ => return Ok(of_cause(opened, Some(&shortened(key.as_bytes()))).await?.by_key.into_values().next()),
    };
    Ok((!name.is_empty()).then(|| Held { texts: vec![name], resource_of: None }))
}

/// Whether counts have the trace under all of these values.
pub(in crate::search) async fn cause_has(opened: &Opened, equalities: &[Comparison]) -> Result<bool, Unavailable> {
    for equality in equalities {
        let held = counted_under(opened, equality.key()).await?;
        if !held.is_some_and(|held| held.texts.iter().any(|text| Some(text.as_str()) == equality.equal_text())) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// For each of the places, the values of a span there that did not fail.
pub(super) async fn at_places(opened: &Opened, mut places: HashSet<Place>) -> Result<Vec<Values>, Unavailable> {
    let most = places.len();
    let begin = |span: &Span, head: &SpanHead<'_>| {
        let place = place_of(span, head);
        let is_wanted = places.contains(&place) && !has_failed(&span.bytes) && places.remove(&place);
        is_wanted.then(|| Values::of(span, head, None).with_resource(span, None))
    };
    find(opened, most, begin, |values, above| values.inherit(above, None)).await
}

fn place_of(span: &Span, head: &SpanHead<'_>) -> Place {
    Place { service: span.source.service.clone(), name: backtrail_rules::name(head.name), kind: head.kind }
}

impl Values {
    pub fn of(span: &Span, head: &SpanHead<'_>, only: Option<&str>) -> Self {
        let mut values = Self { place: place_of(span, head), by_key: BTreeMap::new() };
        values.inherit(span, only);
        values
    }

    fn with_resource(mut self, span: &Span, only: Option<&str>) -> Self {
        self.add(repeated(&span.source.resource, field::RESOURCE_ATTRIBUTES), true, only);
        self
    }

    fn inherit(&mut self, span: &Span, only: Option<&str>) {
        self.add(repeated(&span.bytes, field::SPAN_ATTRIBUTES), false, only);
    }

    /// Takes the attributes whose keys it lacks.
    fn add<'a>(&mut self, pairs: impl Iterator<Item = &'a [u8]>, is_of_resource: bool, only: Option<&str>) {
        let mut new = BTreeMap::<Text, Held>::new();
        let mut take = |term: Term<'_>| {
            let (Term::Attribute(key, _) | Term::Integer(key, _) | Term::Fraction(key, _)) = term else { return };
            let key = shortened(key);
            let is_wanted = only.is_none_or(|only| key == only) && !self.by_key.contains_key(&key);
            if is_wanted && self.by_key.len() + new.len() < MOST_KEYS {
                let resource_of = is_of_resource.then(|| self.place.service.clone());
                let Held { texts, .. } = new.entry(key).or_insert(Held { texts: Vec::new(), resource_of });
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
