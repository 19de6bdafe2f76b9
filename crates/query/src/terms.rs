//! The conditions of a search that need a revision's spans or triggers, and the exact test of a revision against them.
//!
//! A service and a host make up the search's *scope*. The operation and the attributes must be found in that scope. The
//! exception is a key that the scope lacks, such as a parcel's ID, which may be on any span of the trace.
//! A [TraceQL query](crate::traceql) is about all the spans, whatever the scope.

use std::sync::Arc;

use backtrail_model::version::Since;
use backtrail_model::{GroupHead, Source, SpanBuffer, SpanGroup, TraceId};
use backtrail_pack::fact::{Intrinsic, Place, Scope, Subject, Value};
use backtrail_pack::probe::{Probe, Prober};
use backtrail_pack::term::{self, Term};
use backtrail_pack::{Comparison, Content, Evidence};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::traceql::{self, Program, Query};
use crate::{Hashes, NO_ANSWER, Reach, Reaches, all_of};

/// The index has a bit for each, and two for [`Terms::echoes`].
const MOST_CONDITIONS: usize = 29;
/// Each costs the term index up to eight lookups.
const MOST_REACHES: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    pub service: Option<String>,
    pub operation: Option<String>,
    pub host: Option<String>,
    pub rule: Option<String>,
    pub related: Option<TraceId>,
    pub attributes: Vec<Comparison>,
    /// Equalities with the values that a breakdown counts a trace under. Only a store node tests them, so no draft meets them.
    #[serde(default, with = "Since::<11>")]
    pub cause: Vec<Comparison>,
    #[serde(default, with = "Since::<12>")]
    pub query: Option<Query>,
}

/// What a revision has shown so far. Each number has a bit for each attribute of the search.
#[derive(Clone, Default)]
pub struct Seen {
    /// The service, host and operation were found together.
    has_place: bool,
    met: u32,
    /// The scope has the attribute's key, with any value.
    has_key: u32,
    /// A span outside the scope meets it.
    met_elsewhere: u32,
    of_query: traceql::Seen,
}

/// What the facts of one span or source have shown.
#[derive(Clone, Copy, Default)]
pub struct Marks {
    is_operation: bool,
    met: u32,
    has_key: u32,
    of_query: traceql::Marks,
}

/// What a source means for the spans that have it.
#[derive(Clone, Copy)]
pub(crate) struct AtSource {
    is_in_scope: bool,
    /// Its own, as far as they count.
    marks: Marks,
}

impl Terms {
    pub fn is_empty(&self) -> bool {
        self.attributes.is_empty() && self.cause.is_empty() && self.query.is_none() && self.named().next().is_none()
    }

    /// Whether [`Self::hashes`] has every condition.
    pub fn is_indexed(&self) -> bool {
        self.query.is_none() && self.attributes.iter().all(|attribute| attribute.terms().is_some())
    }

    fn program(&self) -> Option<&Program> {
        self.query.as_ref().map(Query::program)
    }

    /// The terms that every match has, apart from its attributes.
    fn named(&self) -> impl Iterator<Item = Term<'_>> {
        let [service, operation, host, rule] =
            [&self.service, &self.operation, &self.host, &self.rule].map(|text| text.as_deref().map(str::as_bytes));
        let place = match (service, operation) {
            (Some(service), Some(operation)) => Some(Term::Endpoint(service, operation)),
            _ => service.map(Term::Service).or(operation.map(Term::Operation)),
        };
        [place, host.map(Term::Host), rule.map(Term::Rule), self.related.as_ref().map(Term::Related)]
            .into_iter()
            .flatten()
    }

    /// The conditions that the index can check. Every match meets them.
    pub fn hashes(&self) -> Hashes {
        let attributes = self.attributes.iter().filter_map(Comparison::terms).map(|it| it.map(Term::hash).collect());
        let mut hashes: Hashes = self.named().map(|term| vec![term.hash()]).chain(attributes).collect();
        hashes.extend(self.cause.iter().filter_map(hashes_of_cause));
        hashes.extend(self.program().into_iter().flat_map(Program::hashes));
        hashes.truncate(MOST_CONDITIONS);
        hashes.iter_mut().for_each(Vec::dedup);
        hashes
    }

    /// The conditions that [`crate::Extremes`] can check. Every match meets them.
    pub fn reaches(&self) -> Reaches {
        // A span has the key `error` without any such attribute.
        let unindexed = self.attributes.iter().filter(|it| it.terms().is_none() && it.key() != "error");
        let reach = |attribute: &Comparison| {
            let subject = Subject::Attribute(Scope::Span, attribute.key().as_bytes());
            let beyond = |(side, limit, is_strict)| Reach::beyond(subject, side, limit, is_strict);
            attribute.limit().map_or_else(|| Reach::any(subject), beyond).map(|reach| vec![reach])
        };
        let mut all: Reaches = unindexed.filter_map(reach).collect();
        all.extend(self.program().into_iter().flat_map(Program::reaches));
        let mut room = MOST_REACHES;
        all.retain(|any| room.checked_sub(any.len()).map(|left| room = left).is_some());
        all
    }

    /// Further conditions that, with [`Self::hashes`], make a filter's answer sure. Only a lone service has any.
    pub fn echoes(&self) -> Hashes {
        let is_lone = self.operation.is_none() && self.attributes.is_empty() && self.named().count() == 1;
        let service = self.service.iter().filter(|_| is_lone && self.cause.is_empty() && self.query.is_none());
        service.flat_map(|service| term::echoes(service.as_bytes())).map(|term| vec![term.hash()]).collect()
    }

    /// Tests a coordinator's spans. Making OTLP of them is most of its cost, so it is made only where needed.
    pub fn are_met_by_draft(&self, trace: TraceId, evidence: &Evidence, spans: &SpanBuffer) -> bool {
        let Some(seen) = self.examine_evidence(trace, evidence) else { return false };
        let is_at_place = |head: &GroupHead| self.wants_source(head.origin.source());
        let may_have_place = seen.has_place || spans.groups().any(|(head, _)| is_at_place(head));
        if !may_have_place || !self.needs_all_spans() && (seen.has_place || self.operation.is_none()) {
            return may_have_place;
        }
        let needed = spans.groups().filter(|(head, _)| self.needs_all_spans() || is_at_place(head));
        let spans = needed.map(|(head, bytes)| head.to_otlp(bytes)).collect();
        self.conclude(&self.examine(&Content { evidence: None, spans }, seen))
    }

    /// Whether spans outside the scope can matter.
    fn needs_all_spans(&self) -> bool {
        !self.attributes.is_empty() || self.query.is_some()
    }

    pub(crate) fn needs_evidence(&self) -> bool {
        self.named().next().is_some() || self.program().is_some_and(Program::needs_evidence)
    }

    pub(crate) fn asks_for_verdict(&self) -> bool {
        self.program().is_some_and(|program| program.wants(Intrinsic::Verdict.into()))
    }

    /// Stands in for [`Self::examine_evidence`] unless the terms [need it](Self::needs_evidence).
    pub(crate) fn begin(&self) -> Seen {
        let of_query = self.program().map(|program| program.begin(None)).unwrap_or_default();
        Seen { has_place: true, of_query, ..Seen::default() }
    }

    /// `None` if the triggers already rule the revision out.
    pub fn examine_evidence(&self, trace: TraceId, evidence: &Evidence) -> Option<Seen> {
        let causes = || evidence.triggers.iter().map(|trigger| &trigger.cause);
        let has_rule = self.rule.as_ref().is_none_or(|rule| causes().any(|cause| cause.rule == rule));
        let has_related = self.related.is_none_or(|trace| causes().any(|cause| cause.related.contains(&trace)));
        let of_query = self.program().map(|program| program.begin(Some((trace, evidence)))).unwrap_or_default();
        (has_rule && has_related).then(|| Seen { has_place: self.has_place_in(evidence), of_query, ..Seen::default() })
    }

    /// Whether a revision matches, whatever the rest of it holds.
    pub fn are_surely_met(&self, seen: &Seen) -> bool {
        seen.has_place
            && seen.met == all_of(self.attributes.len())
            && self.program().is_none_or(|program| program.is_surely_met(&seen.of_query))
    }

    /// Whether a revision matches, once all of it has been examined.
    pub fn conclude(&self, seen: &Seen) -> bool {
        seen.has_place
            && seen.met | seen.met_elsewhere & !seen.has_key == all_of(self.attributes.len())
            && self.program().is_none_or(|program| program.conclude(&seen.of_query))
    }

    fn wants_source(&self, source: &Source) -> bool {
        let is_elsewhere = || source.other_machine() == self.host.as_deref();
        self.wants_service(&source.service) && (is_wanted(&self.host, &source.host) || is_elsewhere())
    }

    /// Whether the request, its cause or a gap is at the place, which may then have no span.
    fn has_place_in(&self, evidence @ Evidence { headline, gaps, .. }: &Evidence) -> bool {
        let is_at = |service: &str, operation: &str, host: &str| {
            self.wants_service(service) && is_wanted(&self.operation, operation) && is_wanted(&self.host, host)
        };
        let cause = evidence.cause().site;
        is_at(&headline.service, &headline.operation, "")
            || is_at(&cause.service, &cause.operation, &cause.host)
            || term::hosts_with_missing_work(gaps).any(|host| is_at("", "", host))
    }

    fn wants_service(&self, full_name: &str) -> bool {
        self.service.as_deref().is_none_or(|name| backtrail_model::service::answers_to(full_name, name))
    }

    /// The bits of the attributes with this key.
    fn with_key(&self, key: &str) -> u32 {
        (0..).zip(&self.attributes).map(|(place, attribute)| u32::from(attribute.key() == key) << place).sum()
    }

    pub fn examine(&self, content: &Content, mut seen: Seen) -> Seen {
        let (prober, mut sources) = (Prober::new(self), HashMap::<*const Source, AtSource>::default());
        for SpanGroup { source, bytes, .. } in &content.spans {
            let at = *sources.entry(Arc::as_ptr(source)).or_insert_with(|| self.at(source));
            if self.enter(at, &mut seen) {
                prober.spans(bytes, &mut |place, marks| self.add(at, place, marks, &mut seen));
            }
        }
        seen
    }

    pub(crate) fn at(&self, source: &Source) -> AtSource {
        // A lone `service.name` stands for `service`. Beside another name, it asks for a further service of the trace.
        let (names, own) = (self.with_key("service.name"), Prober::new(self).source(source));
        let scoping = if self.service.is_none() && names.count_ones() == 1 { names } else { 0 };
        let is_in_scope = self.wants_source(source) && own.met & scoping == scoping;
        let marks = match is_in_scope {
            // Every span either has failed or has not, so every span has the key `error`.
            true => Marks { has_key: own.has_key | self.with_key("error"), ..own },
            false => Marks { met: own.met & names & !scoping, has_key: 0, ..own },
        };
        AtSource { is_in_scope, marks }
    }

    /// Notes a group's source, and returns whether its spans can matter.
    #[inline]
    pub(crate) fn enter(&self, AtSource { is_in_scope, marks }: AtSource, seen: &mut Seen) -> bool {
        seen.has_place |= is_in_scope && self.operation.is_none();
        seen.met |= marks.met;
        seen.has_key |= marks.has_key;
        is_in_scope || self.needs_all_spans()
    }

    /// Notes one span.
    #[inline]
    pub(crate) fn add(&self, at: AtSource, place: Place, marks: Marks, seen: &mut Seen) {
        if at.is_in_scope {
            seen.has_place |= marks.is_operation;
            seen.met |= marks.met;
            seen.has_key |= marks.has_key;
        } else {
            seen.met_elsewhere |= marks.met;
        }
        if let Some(program) = self.program() {
            program.add(place, marks.of_query | at.marks.of_query, &mut seen.of_query);
        }
    }

    /// Notes those of the chosen attributes that the term has the key of, and those that it meets.
    #[inline]
    fn judge(&self, term: Term<'_>, is_chosen: impl Fn(&Comparison) -> bool, marks: &mut Marks) {
        for (place, attribute) in (0..).zip(&self.attributes).filter(|(_, attribute)| is_chosen(attribute)) {
            if let Some(is_met) = attribute.judge(term) {
                marks.has_key |= 1 << place;
                marks.met |= u32::from(is_met) << place;
            }
        }
    }
}

impl Probe for Terms {
    type Marks = Marks;

    fn wants(&self, subject: Subject<'_>) -> bool {
        let is_wanted = match subject {
            Subject::Attribute(_, key) => self.attributes.iter().any(|attribute| may_be_within(attribute.key(), key)),
            Subject::Intrinsic(Intrinsic::Name) => self.operation.is_some(),
            Subject::Intrinsic(Intrinsic::Failed) => self.with_key("error") != 0,
            Subject::Intrinsic(_) => false,
        };
        is_wanted || self.program().is_some_and(|program| program.wants(subject))
    }

    fn wants_places(&self) -> bool {
        self.program().is_some_and(Program::wants_places)
    }

    #[inline]
    fn mark(&self, subject: Subject<'_>, value: Value<'_>, marks: &mut Marks) {
        match (subject, value) {
            (Subject::Attribute(_, key), _) => self.judge(Term::attribute(key, value), |_| true, marks),
            (Subject::Intrinsic(Intrinsic::Name), Value::Text(name)) => {
                marks.is_operation |= self.operation.as_ref().is_some_and(|wanted| wanted.as_bytes() == name);
            }
            // The index has no term for a success, so only `error!=true` finds one.
            (Subject::Intrinsic(Intrinsic::Failed), Value::Boolean(has_failed)) => {
                self.judge(Term::attribute(b"error", value), |it| has_failed || it.terms().is_none(), marks);
            }
            _ => {}
        }
        if let Some(program) = self.program() {
            program.mark(subject, value, &mut marks.of_query);
        }
    }
}

/// Whether the wanted key is the one found, or a member's if that is a map.
pub(crate) fn may_be_within(wanted: &str, found: &[u8]) -> bool {
    matches!(wanted.as_bytes().strip_prefix(found), Some([] | [b'.', ..]))
}

/// The terms of which a trace has one if its cause has this value. A text that was cut, mended or made up is in no index.
fn hashes_of_cause(equality: &Comparison) -> Option<Vec<u64>> {
    let (key, value) = (equality.key(), equality.equal_text()?);
    Some(match key {
        _ if [key, value].iter().any(|text| text.contains(['…', char::REPLACEMENT_CHARACTER])) => return None,
        "dependency" => return None,
        "host" if value.starts_with(NO_ANSWER) => return None,
        "host" => vec![Term::Host(value.as_bytes()).hash()],
        "service" => vec![Term::Service(value.as_bytes()).hash()],
        "operation" => vec![Term::Operation(value.as_bytes()).hash()],
        _ => equality.terms()?.map(Term::hash).collect(),
    })
}

fn is_wanted(wanted: &Option<String>, name: &str) -> bool {
    wanted.as_deref().is_none_or(|wanted| wanted == name)
}
