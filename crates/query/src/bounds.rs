//! The conditions of a search that an outline decides, and conditions as the index takes them.

use std::ops::RangeInclusive;

use backtrail_model::open_calls::Proximity;
use backtrail_model::version::Since;
use backtrail_model::{Category, TraceId};
use backtrail_pack::{Outline, Verdict};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The conditions that an outline decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// A trace matches if any time from its start to its latest work or trigger is in this range.
    pub active_unix_ns: RangeInclusive<u64>,
    pub duration_ns: RangeInclusive<u64>,
    /// `manual` is met by any trace with a manual trigger.
    pub class: Option<Category>,
    pub verdict: Option<Verdict>,
    pub doubt: Option<Proximity>,
    pub kind: Option<u64>,
    /// Only the index checks it, to spare reads. The query that names the trace decides.
    #[serde(default, with = "Since::<12>")]
    pub trace: Option<TraceId>,
}

/// The bounds that a ruling can bring a trace into, or take it out of, and whether the bounds name a class or a kind.
#[derive(Clone, Copy)]
pub struct Judgement(Option<Verdict>, Option<Proximity>, bool);

impl Judgement {
    /// Whether a breakdown counts such a trace. It leaves out the healthy ones, unless they are asked for.
    #[inline]
    pub fn counts_by_cause(self, outline: &Outline) -> bool {
        self.2 || !matches!(outline.class, Category::Baseline | Category::Cleared)
    }

    pub fn is_any(self) -> bool {
        self.0.is_none() && self.1.is_none()
    }

    #[inline]
    pub fn admit(self, outline: &Outline) -> bool {
        self.0.is_none_or(|verdict| verdict == outline.verdict) && (self.1.is_none() || self.1 == outline.doubt())
    }
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            active_unix_ns: 0..=u64::MAX,
            duration_ns: 0..=u64::MAX,
            class: None,
            verdict: None,
            doubt: None,
            kind: None,
            trace: None,
        }
    }
}

impl Bounds {
    /// Conditions that the [`outline_hashes`] of every admitted outline meet.
    pub fn hashes(&self) -> Hashes {
        let shortest = self.duration_ns.start().checked_ilog2().map(Facet::Lasting);
        let facets =
            [self.kind.map(Facet::Kind), shortest, self.class.map(Facet::Class), self.verdict.map(Facet::Verdict)];
        facets.into_iter().flatten().map(|facet| vec![facet.hash()]).collect()
    }

    pub fn admit(&self, outline: &Outline) -> bool {
        self.admit_unjudged(outline) && self.judgement().admit(outline)
    }

    pub fn judgement(&self) -> Judgement {
        Judgement(self.verdict, self.doubt, self.class.is_some() || self.kind.is_some())
    }

    #[inline]
    pub fn admit_unjudged(&self, outline: &Outline) -> bool {
        outline.start_unix_ns <= *self.active_unix_ns.end()
            && outline.last_unix_ns() >= *self.active_unix_ns.start()
            && self.duration_ns.contains(&outline.duration_ns)
            && self.class.is_none_or(|class| class == outline.class || class == Category::Manual && outline.is_manual)
            && self.kind.is_none_or(|kind| kind == outline.kind)
    }
}

/// What the term index holds of an outline.
#[derive(Clone, Copy)]
enum Facet {
    Kind(u64),
    Class(Category),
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

pub fn outline_hashes(outline: &Outline) -> impl Iterator<Item = u64> {
    let lasting = (0..u64::BITS - outline.duration_ns.leading_zeros()).map(Facet::Lasting);
    let facets = [Facet::Kind(outline.kind), Facet::Class(outline.class), Facet::Verdict(outline.verdict)];
    let manual = outline.is_manual.then_some(Facet::Class(Category::Manual));
    facets.into_iter().chain(manual).chain(lasting).map(Facet::hash)
}

/// For each condition, the hashes of the terms that meet it.
pub type Hashes = Vec<Vec<u64>>;

/// A bit for each of so many conditions.
pub fn all_of(conditions: usize) -> u32 {
    (1 << conditions) - 1
}
