//! Drafts: first revisions that a coordinator has made, and that wait for a first export or for their commit.
//!
//! Nothing stores a draft. A store node puts a reader's [`DraftQuestion`] to every coordinator, and each answers from its memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Instant;

use backtrail_model::version::Since;
use backtrail_model::{Doubt, Gap, GapReason, Headline, Seal, Text, TraceId};
use backtrail_pack::{Effort, Evidence, Item, Outline, Packer};
use backtrail_wire::tagged;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::traceql::Matched;
use crate::{Bounds, Key, Terms};

const SETTLING: &str = "the trace is settling: a stock SDK may yet export a part of it";

#[derive(Debug, Serialize, Deserialize)]
pub enum DraftQuestion {
    /// Answered by [`pack_draft`].
    Read(TraceId),
    /// Answered by [`Drafts::search`].
    Search(Box<DraftSearch>),
    /// It is about no draft, and only travels the same way.
    Inquiry(Box<backtrail_wire::inquiry::Inquiry>),
    /// A search with [`Terms::query`]. A coordinator that would skip that field fails on this variant, and so never finds too many.
    #[serde(serialize_with = "Since::<12>::variant")]
    Query(Box<DraftSearch>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DraftSearch {
    pub bounds: Bounds,
    pub terms: Terms,
    pub below: Option<Key>,
    /// These traces may match at `below` or above it too.
    pub followed: Vec<TraceId>,
    pub limit: usize,
    /// How many of a draft's spans that match [`Terms::query`] are shown.
    #[serde(default, with = "Since::<12>")]
    pub shown_spans: usize,
}

impl From<DraftSearch> for DraftQuestion {
    fn from(search: DraftSearch) -> Self {
        if search.terms.query.is_some() { Self::Query(search.into()) } else { Self::Search(search.into()) }
    }
}

/// One coordinator's answer to a search.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Matches {
    /// Newest first.
    pub found: Vec<(Key, Evidence)>,
    /// More match below the last of `found`.
    pub has_more: bool,
    pub ran_out_of_time: bool,
    /// One for each of `found`, if the search has a query.
    #[serde(default, with = "Since::<12>")]
    pub matched: Vec<Matched>,
}

/// A draft is never complete, so it has a gap that says why.
pub fn settling(mut evidence: Evidence) -> Evidence {
    let (reason, cause, detail) = (GapReason::Unverified, Some(Doubt::NoCounts), Text::const_new(SETTLING));
    evidence.gaps.retain(|gap| !gap.awaits_export());
    evidence.gaps.push(Gap { host: None, reason, cause, detail, parent_span: 0 });
    Evidence { watched_until_unix_us: 0, skeleton: Vec::new(), ..evidence }
}

/// A pack of the one seal, or no bytes if the coordinator has no such draft.
pub fn pack_draft(seal: Option<&Seal>, packer: &mut Packer) -> Bytes {
    seal.map(|seal| packer.pack(&[Item::Seal(seal)], Effort::Fast).into()).unwrap_or_default()
}

/// A coordinator's drafts at one moment, newest first.
pub struct Drafts(Vec<(Key, Arc<Seal>)>);

impl Drafts {
    pub fn new(seals: Vec<Arc<Seal>>) -> Self {
        let keyed = |seal: Arc<Seal>| (Key::of(seal.trace, &outline(&seal, &[])), seal);
        let mut drafts: Vec<_> = seals.into_iter().map(keyed).collect();
        drafts.sort_unstable_by_key(|&(key, _)| Reverse(key));
        Self(drafts)
    }

    pub fn search(&self, search: &DraftSearch, deadline: Instant) -> Bytes {
        /// So many are examined whatever the time, so that a busy machine still searches a quiet coordinator.
        const ALWAYS_EXAMINED: usize = 256;
        let DraftSearch { bounds, terms, below, followed, limit, shown_spans } = search;
        if terms.query.as_ref().is_some_and(|query| query.check().is_err()) {
            return Bytes::new();
        }
        let mut matches = Matches::default();
        let first = self.0.partition_point(|&(key, _)| below.is_some_and(|below| key >= below));
        let followed: foldhash::HashSet<_> = followed.iter().collect();
        let moved = self.0[..first].iter().filter(|(key, _)| followed.contains(&key.trace));
        for (examined, (key, seal)) in moved.chain(&self.0[first..]).enumerate() {
            matches.ran_out_of_time = examined >= ALWAYS_EXAMINED && Instant::now() > deadline;
            if matches.ran_out_of_time {
                break;
            }
            let evidence = settling(Evidence {
                gaps: seal.gaps.clone(),
                triggers: seal.triggers.clone(),
                headline: seal.headline.clone(),
                as_of_unix_us: seal.as_of_unix_us,
                ..Evidence::default()
            });
            if bounds.admit(&outline(seal, &evidence.gaps))
                && terms.are_met_by_draft(seal.trace, &evidence, &seal.spans)
            {
                matches.has_more = matches.found.len() >= *limit;
                if matches.has_more {
                    break;
                }
                if let Some(query) = &terms.query {
                    matches.matched.push(query.matched((seal.trace, &evidence), &seal.spans.to_otlp(), *shown_spans));
                }
                matches.found.push((*key, evidence));
            }
        }
        tagged::encode(&matches).into()
    }
}

fn outline(seal: &Seal, gaps: &[Gap]) -> Outline {
    as_searched(Outline::of(&seal.headline, &seal.triggers, gaps), &seal.headline, seal.as_of_unix_us)
}

/// The outline by which search finds a draft. Its `as_of`, if known, stands in for the time of its commit.
pub fn as_searched(own: Outline, headline: &Headline, as_of_unix_us: u64) -> Outline {
    let outline = own.on_stores_clock(headline);
    if as_of_unix_us == 0 { outline } else { outline.as_stored(as_of_unix_us, as_of_unix_us) }
}
