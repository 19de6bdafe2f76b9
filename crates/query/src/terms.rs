//! The conditions of a search that need a revision's spans or triggers, and the exact test of a revision against them.
//!
//! A service and a host make up the search's *scope*. The operation and the attributes must be found in that scope. The
//! exception is a key that the scope lacks, such as a parcel's ID, which may be on any span of the trace.

use std::sync::Arc;

use backtrail_model::version::Since;
use backtrail_model::{GroupHead, Source, SpanBuffer, SpanGroup, TraceId};
use backtrail_pack::term::{self, Term};
use backtrail_pack::{Comparison, Content, Evidence, Outline};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Hashes, NO_ANSWER, all_of};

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
}

/// What a revision has shown so far. Each number has a bit for each attribute of the search.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    /// The service, host and operation were found together.
    has_place: bool,
    met: u32,
    /// The scope has the attribute's key, with any value.
    has_key: u32,
    /// A span outside the scope meets it.
    met_elsewhere: u32,
}

impl Terms {
    pub fn is_empty(&self) -> bool {
        self.attributes.is_empty() && self.cause.is_empty() && self.named().next().is_none()
    }

    /// Whether [`Self::hashes`] has every condition.
    pub fn is_indexed(&self) -> bool {
        self.attributes.iter().all(|attribute| attribute.terms().is_some())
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
        hashes.iter_mut().for_each(Vec::dedup);
        hashes
    }

    /// Further conditions that, with [`Self::hashes`], make a filter's answer sure. Only a lone service has any.
    pub fn echoes(&self) -> Hashes {
        let is_lone = self.operation.is_none() && self.attributes.is_empty() && self.named().count() == 1;
        let service = self.service.iter().filter(|_| is_lone && self.cause.is_empty());
        service.flat_map(|service| term::echoes(service.as_bytes())).map(|term| vec![term.hash()]).collect()
    }

    /// Tests a coordinator's spans. Making OTLP of them is most of its cost, so it is made only where needed.
    pub fn are_met_by_draft(&self, evidence: &Evidence, spans: &SpanBuffer) -> bool {
        let Some(seen) = self.examine_evidence(evidence) else { return false };
        let is_at_place = |head: &GroupHead| self.wants_source(head.origin.source());
        let may_have_place = seen.has_place || spans.groups().any(|(head, _)| is_at_place(head));
        if !may_have_place || self.attributes.is_empty() && (seen.has_place || self.operation.is_none()) {
            return may_have_place;
        }
        let needed = spans.groups().filter(|(head, _)| !self.attributes.is_empty() || is_at_place(head));
        let spans = needed.map(|(head, bytes)| head.to_otlp(bytes)).collect();
        self.conclude(self.examine(&Content { evidence: None, spans }, seen))
    }

    /// `None` if the triggers already rule the revision out.
    pub fn examine_evidence(&self, evidence: &Evidence) -> Option<Seen> {
        let causes = || evidence.triggers.iter().map(|trigger| &trigger.cause);
        let has_rule = self.rule.as_ref().is_none_or(|rule| causes().any(|cause| cause.rule == rule));
        let has_related = self.related.is_none_or(|trace| causes().any(|cause| cause.related.contains(&trace)));
        (has_rule && has_related).then(|| Seen { has_place: self.has_place_in(evidence), ..Seen::default() })
    }

    /// Whether a revision matches, whatever the rest of it holds.
    pub fn are_surely_met(&self, seen: Seen) -> bool {
        seen.has_place && seen.met == all_of(self.attributes.len())
    }

    /// Whether a revision matches, once all of it has been examined.
    pub fn conclude(&self, seen: Seen) -> bool {
        seen.has_place && seen.met | seen.met_elsewhere & !seen.has_key == all_of(self.attributes.len())
    }

    fn wants_source(&self, source: &Source) -> bool {
        let is_elsewhere = || source.other_machine() == self.host.as_deref();
        self.wants_service(&source.service) && (is_wanted(&self.host, &source.host) || is_elsewhere())
    }

    /// Whether the request, its cause or a gap is at the place, which may then have no span.
    fn has_place_in(&self, Evidence { headline, triggers, gaps, .. }: &Evidence) -> bool {
        let is_at = |service: &str, operation: &str, host: &str| {
            self.wants_service(service) && is_wanted(&self.operation, operation) && is_wanted(&self.host, host)
        };
        let cause = Outline::cause(headline, triggers, gaps).site;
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

    /// Notes the attributes that the term has the key of, and those that it meets.
    #[inline]
    fn judge(&self, term: Term<'_>, seen: &mut Seen) {
        for (place, attribute) in (0..).zip(&self.attributes) {
            if let Some(is_met) = attribute.judge(term) {
                seen.has_key |= 1 << place;
                seen.met |= u32::from(is_met) << place;
            }
        }
    }

    pub fn examine(&self, content: &Content, mut seen: Seen) -> Seen {
        // A lone `service.name` stands for `service`. Beside another name, it asks for a further service of the trace.
        let names = self.with_key("service.name");
        let scoping = if self.service.is_none() && names.count_ones() == 1 { names } else { 0 };
        let mut is_in_scope = HashMap::<*const Source, bool>::default();
        for group @ SpanGroup { source, .. } in &content.spans {
            let is_in_scope = *is_in_scope.entry(Arc::as_ptr(source)).or_insert_with(|| {
                let mut own = Seen::default();
                term::of_source(source, &mut |term| self.judge(term, &mut own));
                let is_in_scope = self.wants_source(source) && own.met & scoping == scoping;
                seen.met |= own.met & if is_in_scope { u32::MAX } else { names & !scoping };
                seen.has_key |= if is_in_scope { own.has_key } else { 0 };
                is_in_scope
            });
            if is_in_scope {
                let own = self.examine_spans(group);
                seen.has_place |= own.has_place;
                seen.met |= own.met;
                seen.has_key |= own.has_key;
            } else if !self.attributes.is_empty() {
                seen.met_elsewhere |= self.examine_spans(group).met;
            }
        }
        seen
    }

    fn examine_spans(&self, group: &SpanGroup) -> Seen {
        let operation = self.operation.as_deref().map(|name| Term::Operation(name.as_bytes()));
        // Every span either has failed or has not, so every span has the key `error`.
        let outcomes = self.with_key("error");
        let mut seen = Seen { has_place: operation.is_none(), has_key: outcomes, ..Seen::default() };
        term::of_spans(group, &mut |term| {
            seen.has_place |= Some(term) == operation;
            self.judge(term, &mut seen);
        });
        // The index has no term for a success, so only `error!=true` finds one.
        for (place, attribute) in (0..).zip(&self.attributes).filter(|(_, it)| it.terms().is_none()) {
            let wants_success = attribute.judge(Term::Attribute(b"error", b"false")) == Some(true);
            seen.met |= u32::from(wants_success && term::has_success(group)) << place;
        }
        seen
    }
}

/// The terms of which a trace has one if its cause has this value. A text that was cut, mended or made up is in no index.
fn hashes_of_cause(equality: &Comparison) -> Option<Vec<u64>> {
    let (key, value) = (equality.key(), equality.equal_text()?);
    Some(match key {
        _ if [key, value].iter().any(|text| text.contains(['…', char::REPLACEMENT_CHARACTER])) => return None,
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
