//! Inquiries: what a store node wants to know of every host, apart from any one trace.
//!
//! ```text
//! store node ── Inquiry ──► every coordinator ── HostQuestion ──► every agent
//! ```
//!
//! Each coordinator asks all the hosts and merges their answers, so one coordinator that works is enough.

use std::ops::RangeInclusive;
use std::sync::Arc;

use backtrail_model::rates::{RateReport, ReportId};
use backtrail_model::version::Since;
use backtrail_model::{Cause, Class, HostId, Text, TraceId};
use serde::{Deserialize, Serialize};

/// A host answers a search within this time, with what it has found so far.
pub const POOL_SEARCH_MS: u64 = 3_000;
/// The highest [`PoolSearch::limit`].
pub const MOST_MATCHES: usize = 1_000;
pub const MOST_ATTRIBUTES: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Answered by [`FleetMatches`].
    Search(PoolSearch),
    Rates(SliceQuestion),
    /// Answered by a list of [`UncountedService`], from before the hosts are told to clear the service that it names.
    #[serde(serialize_with = "Since::<12>::variant")]
    Uncounted(Option<Text>),
}

/// A service that keeps its host from vouching.
#[derive(Debug, Serialize, Deserialize)]
pub struct UncountedService {
    pub host: Text,
    pub service: Text,
    /// What its plug-in says that it cannot see.
    pub reason: Option<Text>,
}

/// About the slices of rates that a coordinator or a store node holds. `backtrail_query::slices` has the answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SliceQuestion {
    /// Which slices begin at this time or later.
    List { since_unix_ms: u64 },
    /// Every node but `holder` answers with no slice.
    Read { holder: u64, periods: Vec<Period> },
}

/// The time that a slice of rates covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Period {
    pub length_ms: u64,
    pub start_unix_ms: u64,
}

impl Period {
    pub fn end_unix_ms(self) -> u64 {
        self.start_unix_ms.saturating_add(self.length_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostQuestion {
    Search(PoolSearch),
    /// Asks for the next few reports. It also sets the clock by which the host dates them.
    Rates {
        store_unix_ms: u64,
        after: Option<ReportId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostAnswer {
    Matches(PoolMatches),
    Rates(Vec<Arc<RateReport>>),
}

/// Looks for requests in a pool. One host's spans of `service` must meet all the conditions, as redaction leaves those spans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolSearch {
    /// Drawn at random. A host that is asked by several coordinators searches once.
    pub id: u64,
    pub service: Option<Text>,
    /// One span must have both this name and the duration.
    pub operation: Option<Text>,
    pub min_duration_ns: Option<u64>,
    /// Filters such as `key=value`.
    pub attributes: Vec<String>,
    /// How long before `asked_at_ms` the spans reached the pool. A range from zero also takes those that came later.
    pub age_ms: RangeInclusive<u64>,
    pub limit: usize,
    /// Asks for a random sample of the requests that have neither failed nor been flagged, in place of the newest of all.
    pub is_baseline: bool,
    /// When on-call asked: by the store's clock in an [`Inquiry`], and by the host's boot clock in a [`HostQuestion`].
    /// With `None`, ages count from the question's arrival.
    #[serde(default, with = "Since::<11>")]
    pub asked_at_ms: Option<u64>,
    /// If there are any, the host searches for nothing, and says how these traces fared on it. See [`Self::vetting`].
    #[serde(default, with = "Since::<11>")]
    pub vetted: Vec<TraceId>,
}

impl PoolSearch {
    /// A host answers within this time. A vetting follows a search, and on-call waits for both.
    pub fn time_ms(&self) -> u64 {
        if self.vetted.is_empty() { POOL_SEARCH_MS } else { POOL_SEARCH_MS / 2 }
    }

    /// Asks every host about the candidates for a baseline, since the host that has found one sees only its own part.
    /// Each match has the order [`Match::UNWELL`] or [`Match::ENDED_WELL`].
    pub fn vetting(id: u64, traces: Vec<TraceId>) -> Self {
        Self {
            id,
            service: None,
            operation: None,
            min_duration_ns: None,
            attributes: Vec::new(),
            age_ms: 0..=0,
            limit: traces.len(),
            is_baseline: true,
            asked_at_ms: None,
            vetted: traces,
        }
    }
}

/// A search keeps the least of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Match {
    /// Its age in microseconds, or for a baseline its rough age and then a hash on which all hosts agree.
    pub order: u64,
    pub trace: TraceId,
}

impl Match {
    /// The trace has failed, is flagged or is still running on some host. It is the least order, so it prevails in a merge.
    pub const UNWELL: u64 = 0;
    /// An entry of the trace has ended with no failure.
    pub const ENDED_WELL: u64 = 1;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Matches {
    /// In order, and each trace once.
    pub least: Vec<Match>,
    pub has_more: bool,
}

impl Matches {
    pub fn merge(&mut self, other: Self, limit: usize) {
        let mut seen = std::collections::HashSet::new();
        self.least.extend(other.least);
        self.least.sort();
        self.least.retain(|it| seen.insert(it.trace));
        self.has_more |= other.has_more || self.least.len() > limit;
        self.least.truncate(limit);
    }
}

/// One host's answer to a search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolMatches {
    pub id: u64,
    pub matches: Matches,
    /// Set if the host ran out of time: it has not searched what is older.
    pub reached_age_ms: Option<u64>,
}

/// One coordinator's answer to a search.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FleetMatches {
    pub matches: Matches,
    pub roster: Vec<Text>,
    /// The hosts that answered, each with its [`PoolMatches::reached_age_ms`].
    pub answered: Vec<(HostId, Option<u64>)>,
}

/// Triggers from the API for the traces that a search has found. The fleet's log keeps this type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    pub traces: Vec<TraceId>,
    pub class: Class,
    pub cause: Cause,
    /// That of the first trigger, drawn at random. The others take the numbers after it.
    pub sequence: u64,
}
