//! Tests a pool's records against one search.
//!
//! **A hidden value meets no condition,** not even `!=`, so an answer never depends on one. A span is tested as it is, which is
//! cheap, and only if that meets something is it redacted and tested again.

use backtrail_model::identity::REDACTED;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, Record, flag};
use backtrail_model::{Source, Text, TraceId, service};
use backtrail_pack::Comparison;
use backtrail_pack::term::{self, Term};
use backtrail_rules::Redactor;
use backtrail_span::{Learner, Role, SlotRef, Template, tag, timing};
use backtrail_wire::inquiry::{MOST_ATTRIBUTES, PoolSearch};

use super::vetting::is_healthy;
use crate::core::Map;
use crate::core::sources::{Sources, with_host};

/// A set of conditions has a bit for each attribute, and this one for the operation and the duration.
const PLACE: u32 = 1 << MOST_ATTRIBUTES;
/// Conditions that different spans meet add up if no more than this many other traces have met some in between.
const REMEMBERED: usize = 100_000;
/// The work for each byte of a span that is decoded and tested, and of one that is redacted.
const TEST_WORK: usize = 2;
pub const REDACTION_WORK: usize = 12;

pub struct Context<'a> {
    pub sources: &'a Sources,
    pub templates: &'a Learner,
    pub redactor: &'a Redactor,
    pub host: &'a Text,
    pub came_ms: u64,
}

pub struct Matcher {
    pub wanted: PoolSearch,
    pub work: usize,
    attributes: Vec<Comparison>,
    /// The operation, unless it holds an alias, which only a redacted name can equal.
    plain_name: Option<Text>,
    all: u32,
    /// By generation, the conditions that a source meets. `None` for another service's.
    sources: Map<u32, Option<u32>>,
    /// By ID, the conditions that a template's spans may meet.
    templates: Map<u64, u32>,
    /// The conditions that each trace has met: the latest traces, and those before.
    met: [Map<TraceId, u32>; 2],
    decoded: Vec<u8>,
}

impl Matcher {
    /// `None` if this release cannot understand the search.
    pub fn new(wanted: &PoolSearch) -> Option<Self> {
        let attributes: Vec<Comparison> = wanted.attributes.iter().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        (attributes.len() <= MOST_ATTRIBUTES).then(|| Self {
            wanted: wanted.clone(),
            work: 0,
            plain_name: wanted.operation.clone().filter(|name| !name.contains(backtrail_model::conceal::PREFIX)),
            all: PLACE | ((1 << attributes.len()) - 1),
            attributes,
            sources: Map::default(),
            templates: Map::default(),
            met: Default::default(),
            decoded: Vec::new(),
        })
    }

    pub fn wants_service(&self, source: &Source, redactor: &Redactor) -> bool {
        self.wanted.service.as_ref().is_none_or(|name| service::answers_to(&redactor.service(&source.service), name))
    }

    /// Whether this record makes its trace a match.
    #[inline]
    pub fn completes(&mut self, record: &Record<'_>, context: &Context<'_>) -> bool {
        let Some(met) = self.test(record, context).filter(|&met| met != 0) else { return false };
        let ([latest, earlier], trace) = (&mut self.met, record.header.trace);
        if latest.len() == REMEMBERED {
            std::mem::swap(latest, earlier);
            latest.clear();
        }
        self.work += 128;
        let sum = latest.entry(trace).or_insert_with(|| earlier.get(&trace).copied().unwrap_or(0));
        let before = std::mem::replace(sum, *sum | met);
        before != self.all && *sum == self.all
    }

    /// The conditions that the record meets.
    #[inline]
    fn test(&mut self, &Record { header, body }: &Record<'_>, context: &Context<'_>) -> Option<u32> {
        let (Body::Span(bytes) | Body::Templated { values: bytes, .. }) = body else { return None };
        let held = context.sources.named(header.source, context.came_ms)?;
        let of_source = self.sources.get(&held.generation).copied().unwrap_or_else(|| {
            let met = self.test_source(&held.source, context);
            *self.sources.entry(held.generation).or_insert(met)
        })?;
        let PoolSearch { ref operation, min_duration_ns, is_baseline, .. } = self.wanted;
        let is_anywhere = operation.is_none() && min_duration_ns.is_none() && !is_baseline;
        let given = of_source | if is_anywhere { PLACE } else { 0 };
        let may_be_place = operation.is_some() || !is_baseline || header.flags & flag::TOP != 0;
        let mut open = self.all & !given & if may_be_place { u32::MAX } else { !PLACE };
        if let Body::Templated { template, values } = body {
            let template = context.templates.get(template)?;
            open &= self.templates.get(&template.id()).copied().unwrap_or_else(|| {
                let possible = self.test_template(template);
                *self.templates.entry(template.id()).or_insert(possible)
            });
            if min_duration_ns.is_some() && timing(values)?.duration_ns() < min_duration_ns {
                open &= !PLACE;
            }
            self.decoded.clear();
            (open == 0 || template.decode(values, &mut self.decoded).is_ok()).then_some(())?;
        }
        let span = if let Body::Span(_) = body { bytes } else { &self.decoded };
        let mut met = 0;
        if open != 0 {
            self.work += TEST_WORK * span.len();
            met = self.test_span(span, open, self.plain_name.as_deref(), header.flags);
        }
        if met != 0 && !context.redactor.is_empty() {
            self.work += REDACTION_WORK * span.len();
        }
        if met != 0 {
            met = self.test_span(&context.redactor.span(span), met, self.wanted.operation.as_deref(), header.flags);
        }
        // Most spans meet nothing of their own, and their traces need not be remembered.
        (met != 0 || of_source != 0 || given == self.all).then_some(met | given)
    }

    fn test_source(&self, source: &Source, context: &Context<'_>) -> Option<u32> {
        self.wants_service(source, context.redactor).then(|| {
            let (shown, mut met) = (context.redactor.source(&with_host(source.clone(), context.host)), 0);
            term::of_source(&shown, &mut |term| met |= self.test_term(term));
            met
        })
    }

    /// The conditions that any span with this template may meet.
    fn test_template(&self, template: &Template) -> u32 {
        let has_other_name = |slot: SlotRef<'_>| {
            (slot.role, slot.tag, slot.in_event, slot.has_rest) == (Role::Plain, tag::NAME, false, false)
                && self.plain_name.as_ref().is_some_and(|name| name.as_bytes() != slot.constant)
        };
        let may_hold = |key: &str| {
            key == "error"
                || template.slots().any(|slot| match slot.role {
                    Role::Attribute => matches!(key.as_bytes().strip_prefix(slot.key), Some([] | [b'.', ..])),
                    Role::Plain if slot.in_event => slot.tag == tag::EVENT_ATTRIBUTE,
                    Role::Plain => matches!(slot.tag, tag::ATTRIBUTE | tag::EVENT | tag::LINK),
                    _ => false,
                })
        };
        self.conditions_where(|attribute| may_hold(attribute.key()))
            | if template.slots().any(has_other_name) { 0 } else { PLACE }
    }

    /// Those of the `open` conditions that the span meets.
    fn test_span(&self, span: &[u8], open: u32, name: Option<&str>, flags: u8) -> u32 {
        let mut met = 0;
        if open & !PLACE != 0 {
            term::of_span(b"", span, &mut |term| met |= self.test_term(term));
        }
        if open & PLACE != 0 {
            let head = SpanHead::scan(span);
            let is_place = name.is_none_or(|name| name.as_bytes() == head.name)
                && head.duration_ns() >= self.wanted.min_duration_ns
                && (!self.wanted.is_baseline || is_healthy(flags, span));
            met |= if is_place { PLACE } else { 0 };
        }
        met & open
    }

    #[inline]
    fn test_term(&self, term: Term<'_>) -> u32 {
        let is_hidden = || matches!(term, Term::Attribute(_, value) if value == REDACTED.as_bytes());
        self.conditions_where(|attribute| attribute.judge(term) == Some(true) && !is_hidden())
    }

    #[inline]
    fn conditions_where(&self, holds: impl Fn(&Comparison) -> bool) -> u32 {
        (0..).zip(&self.attributes).map(|(place, attribute)| u32::from(holds(attribute)) << place).sum()
    }
}
