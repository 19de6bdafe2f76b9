//! What a search asks for, and the exact test of a revision against it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use backtrail_model::{Class, Source, SpanGroup};
use backtrail_pack::term::{self, Term};
use backtrail_pack::{Content, Outline, Verdict};
use foldhash::HashMap;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Unavailable;
use crate::error::Failure;
use crate::params::Params;
use crate::reader::{Opened, offload, unpacked_bytes};

const MAX_ATTRIBUTES: usize = 16;

/// The conditions that an outline decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bounds {
    /// A trace matches if any time from its start to its latest work or trigger is in this range.
    pub active_unix_ns: RangeInclusive<u64>,
    pub duration_ns: RangeInclusive<u64>,
    pub class: Option<Class>,
    pub verdict: Option<Verdict>,
    pub kind: Option<u64>,
}

impl Default for Bounds {
    fn default() -> Self {
        Self { active_unix_ns: 0..=u64::MAX, duration_ns: 0..=u64::MAX, class: None, verdict: None, kind: None }
    }
}

impl Bounds {
    pub fn take(params: &mut Params) -> Result<Self, Failure> {
        let (start, end) = (params.time_ns("start")?, params.time_ns("end")?);
        let (shortest, longest) = (params.duration_ns("min_duration")?, params.duration_ns("max_duration")?);
        if start.zip(end).is_some_and(|(start, end)| start > end) {
            return Err(Failure::bad("start is after end"));
        }
        Ok(Self {
            active_unix_ns: start.unwrap_or(0)..=end.map_or(u64::MAX, |end| end.saturating_sub(1)),
            duration_ns: shortest.unwrap_or(0)..=longest.unwrap_or(u64::MAX),
            class: params.variant("class", "manual, error or slow")?,
            verdict: params.variant("verdict", "complete, unverified or partial")?,
            kind: params.hex("kind")?,
        })
    }

    /// Conditions that the [`outline_hashes`] of every admitted outline meet.
    pub(super) fn hashes(&self) -> Hashes {
        let shortest = self.duration_ns.start().checked_ilog2().map(Facet::Lasting);
        let facets =
            [self.kind.map(Facet::Kind), shortest, self.class.map(Facet::Class), self.verdict.map(Facet::Verdict)];
        facets.into_iter().flatten().map(|facet| vec![facet.hash()]).collect()
    }

    #[inline]
    pub fn admit(&self, outline: &Outline) -> bool {
        outline.start_unix_ns <= *self.active_unix_ns.end()
            && outline.last_unix_ns() >= *self.active_unix_ns.start()
            && self.duration_ns.contains(&outline.duration_ns)
            && self.class.is_none_or(|class| class == outline.class)
            && self.verdict.is_none_or(|verdict| verdict == outline.verdict)
            && self.kind.is_none_or(|kind| kind == outline.kind)
    }
}

/// What the term index holds of an outline.
#[derive(Clone, Copy)]
enum Facet {
    Kind(u64),
    Class(Class),
    Verdict(Verdict),
    /// The duration is at least two to this power, in nanoseconds.
    Lasting(u32),
}

impl Facet {
    /// Part of the term index's format. The seeds differ from those of [`Term::hash`].
    fn hash(self) -> u64 {
        let (seed, value) = match self {
            Self::Kind(kind) => (1000, kind),
            Self::Class(class) => (1001, class as u64),
            Self::Verdict(verdict) => (1002, verdict as u64),
            Self::Lasting(power) => (1003, power.into()),
        };
        xxh3_64_with_seed(&value.to_le_bytes(), seed)
    }
}

pub(super) fn outline_hashes(outline: &Outline) -> impl Iterator<Item = u64> {
    let lasting = (0..u64::BITS - outline.duration_ns.leading_zeros()).map(Facet::Lasting);
    let facets = [Facet::Kind(outline.kind), Facet::Class(outline.class), Facet::Verdict(outline.verdict)];
    facets.into_iter().chain(lasting).map(Facet::hash)
}

/// The terms of an entry's spans and sources. A resource or scope is walked once, however many groups share it.
pub(super) fn terms_of_spans(content: &Content, each: &mut impl FnMut(Term<'_>)) {
    let mut bare = HashMap::<*const Source, Arc<Source>>::default();
    for group in &content.spans {
        match bare.get(&Arc::as_ptr(&group.source)) {
            Some(source) => term::of_group(&SpanGroup { source: source.clone(), ..group.clone() }, each),
            None => {
                term::of_group(group, each);
                let (host, service) = (group.source.host.clone(), group.source.service.clone());
                bare.insert(Arc::as_ptr(&group.source), Source { host, service, ..Source::default() }.into());
            }
        }
    }
}

/// The conditions that need a revision's spans.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub service: Option<String>,
    pub operation: Option<String>,
    pub host: Option<String>,
    pub attributes: Vec<(String, String)>,
}

/// For each condition, the hashes of the terms that meet it.
pub(crate) type Hashes = Vec<Vec<u64>>;

/// A bit for each of so many conditions.
pub(super) fn all_of(conditions: usize) -> u32 {
    (1 << conditions) - 1
}

impl Terms {
    pub fn take(params: &mut Params) -> Result<Self, Failure> {
        let (service, operation, host) = (params.text("service")?, params.text("operation")?, params.text("host")?);
        let mut terms = Self { service, operation, host, attributes: Vec::new() };
        for pair in params.all("attribute") {
            let (key, value) = pair.split_once('=').ok_or_else(|| Failure::bad("attribute must be key=value"))?;
            terms.add_attribute(key, value)?;
        }
        Ok(terms)
    }

    pub fn add_attribute(&mut self, key: &str, value: &str) -> Result<(), Failure> {
        if self.attributes.len() == MAX_ATTRIBUTES {
            return Err(Failure::bad(format!("give at most {MAX_ATTRIBUTES} attributes")));
        }
        self.attributes.push((key.into(), value.into()));
        Ok(())
    }

    /// For each condition, the terms that meet it.
    fn conditions(&self) -> Vec<Vec<Term<'_>>> {
        let [service, operation, host] =
            [&self.service, &self.operation, &self.host].map(|text| text.as_deref().map(str::as_bytes));
        let place = match (service, operation) {
            (Some(service), Some(operation)) => Some(Term::Endpoint(service, operation)),
            _ => service.map(Term::Service).or(operation.map(Term::Operation)),
        };
        let attributes = self.attributes.iter().map(|(key, value)| {
            let key = key.as_bytes();
            let number = match value.parse::<i128>() {
                Ok(integer) => integer.try_into().ok().map(|integer| Term::Integer(key, integer)),
                Err(_) => value.parse().ok().map(|double| Term::double(key, double)),
            };
            [Term::Attribute(key, value.as_bytes())].into_iter().chain(number).collect()
        });
        place.into_iter().chain(host.map(Term::Host)).map(|term| vec![term]).chain(attributes).collect()
    }

    pub fn hashes(&self) -> Hashes {
        let mut hashes: Hashes =
            self.conditions().iter().map(|terms| terms.iter().map(|term| term.hash()).collect()).collect();
        hashes.iter_mut().for_each(Vec::dedup);
        hashes
    }

    /// Further conditions that, with [`Self::hashes`], make a filter's answer sure. Only a lone service has any.
    pub fn echoes(&self) -> Hashes {
        let service = self.service.iter().filter(|_| self.operation.is_none() && self.conditions().len() == 1);
        service.flat_map(|service| term::echoes(service.as_bytes())).map(|term| vec![term.hash()]).collect()
    }

    /// Of the conditions whose bits are set in `unmet`, those that no term from `walk` meets.
    fn still_unmet(&self, mut unmet: u32, walk: impl FnOnce(&mut dyn FnMut(Term<'_>))) -> u32 {
        let conditions = self.conditions();
        walk(&mut |found| {
            for (place, terms) in conditions.iter().enumerate() {
                if terms.contains(&found) {
                    unmet &= !(1 << place);
                }
            }
        });
        unmet
    }

    /// Reads only the entries that may help, and only until every condition is met.
    pub async fn are_met_by(&self, opened: &Opened) -> Result<bool, Unavailable> {
        let evidence = &opened.evidence;
        let mut unmet = self.still_unmet(all_of(self.conditions().len()), |mut each| {
            term::of_seal(&evidence.headline, &evidence.triggers, &evidence.gaps, &mut each);
        });
        let mut contents = opened.contents_with_any(self.hashes().concat());
        while unmet != 0 {
            let Some(content) = contents.try_next().await? else { return Ok(false) };
            let (terms, bytes) = (self.clone(), unpacked_bytes(&content));
            let walk = move |mut each: &mut dyn FnMut(Term<'_>)| terms_of_spans(&content, &mut each);
            unmet = offload(bytes, move || terms.still_unmet(unmet, walk)).await;
        }
        Ok(true)
    }
}
