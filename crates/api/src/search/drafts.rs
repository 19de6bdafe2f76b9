//! A search that lists [drafts](crate::drafts) among the stored traces.
//!
//! A draft may be committed at any moment, and must still be listed exactly once:
//!
//! - The coordinators are asked before the shards, and keep a draft until its commit, so one of the two has it.
//! - Later pages take the first revisions that were committed since the first page.
//! - A late export can move a trace's start down to a later page, so a page remembers which drafts have been listed.

use std::cmp::Reverse;
use std::time::Duration;

use backtrail_model::TraceId;
use backtrail_query::drafts::{DraftQuestion, DraftSearch, Matches};
use backtrail_wire::tagged;
use foldhash::HashSet;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Bounds, Key, MAX_LIMIT, Page, Results, Terms};
use crate::head::Summary;
use crate::reader::Opened;
use crate::{Api, Unavailable};

/// A search waits this long for the coordinators.
const PATIENCE: Duration = Duration::from_millis(500);

/// Hashes of the last [`MAX_LIMIT`] drafts that earlier pages have listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Listed(Vec<[u8; 4]>);

impl Listed {
    fn hash(trace: TraceId) -> [u8; 4] {
        (xxh3_64(&trace.0) as u32).to_le_bytes()
    }

    fn has(&self, trace: TraceId) -> bool {
        self.0.contains(&Self::hash(trace))
    }

    fn extend(&mut self, traces: impl Iterator<Item = TraceId>) {
        self.0.extend(traces.map(Self::hash));
        self.0.drain(..self.0.len().saturating_sub(MAX_LIMIT));
    }
}

/// What the coordinators have found.
#[derive(Default)]
struct Gathered {
    found: Vec<(Key, Summary)>,
    /// A coordinator has more matches below this key.
    floor: Option<Key>,
    is_partial: bool,
}

impl Api {
    /// Also returns whether some drafts went unsearched.
    pub(super) async fn search_with_drafts(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        mut page: Page,
        limit: usize,
        wants_drafts: bool,
    ) -> Result<(Results<Summary>, bool), Unavailable> {
        let search = DraftSearch { bounds: bounds.clone(), terms: terms.clone(), below: page.below, limit };
        let drafts = if wants_drafts { self.gather(search).await } else { Gathered::default() };
        let mut listed = page.drafts.get_or_insert_default().clone();
        let keyed = |opened: &Opened| (Key::of(opened.trace, &opened.searched_outline()), Summary::of(opened));
        let Results { found: stored, next, searched_back_to_unix_ns, unreachable, maybe_lost, through } =
            self.search(bounds, terms, page.clone(), limit, keyed).await?;

        let (mut floor, mut seen) = (drafts.floor.max(next.and_then(|next| next.below)), HashSet::default());
        let is_new =
            |(key, _): &(Key, Summary)| Some(*key) >= floor && !listed.has(key.trace) && seen.insert(key.trace);
        let mut found: Vec<_> = stored.into_iter().chain(drafts.found).filter(is_new).collect();
        found.sort_unstable_by_key(|&(key, _)| Reverse(key));
        if found.len() > limit {
            found.truncate(limit);
            floor = found.last().map(|&(key, _)| key);
        }
        listed.extend(found.iter().filter(|(_, summary)| summary.settling).map(|(key, _)| key.trace));
        let next =
            floor.map(|floor| Page { below: Some(floor), through: through.clone(), drafts: Some(listed), ..page });
        let searched_back_to_unix_ns =
            searched_back_to_unix_ns.and(floor).filter(|_| found.len() < limit).map(|floor| floor.unix_ns);
        let found = found.into_iter().map(|(_, summary)| summary).collect();
        Ok((Results { found, next, searched_back_to_unix_ns, unreachable, maybe_lost, through }, drafts.is_partial))
    }

    async fn gather(&self, search: DraftSearch) -> Gathered {
        let question = tagged::encode(&DraftQuestion::Search(search.into()));
        let mut answers = self.store.ask_coordinators(question.into(), PATIENCE);
        let (mut gathered, mut found, reader) = (Gathered::default(), Vec::new(), self.reader());
        let mut has_asked = false;
        while let Some(answer) = answers.next().await {
            has_asked = true;
            let matches = answer.and_then(|answer| tagged::decode::<Matches>(&answer).ok());
            gathered.is_partial |= matches.as_ref().is_none_or(|it| it.ran_out_of_time);
            let matches = matches.unwrap_or_default();
            gathered.floor = gathered.floor.max(matches.found.last().filter(|_| matches.has_more).map(|&(key, _)| key));
            found.extend(matches.found);
        }
        gathered.is_partial |= !has_asked;
        // A coordinator may not know yet that the trace is stored. A shard that cannot say leaves its drafts in the list.
        let traces: Vec<TraceId> = found.iter().map(|(key, _)| key.trace).collect();
        let mut revisions = tokio::time::timeout(PATIENCE, reader.revisions(&traces)).await.into_iter().flatten();
        found.retain(|_| !matches!(revisions.next(), Some(Ok(stored)) if !stored.is_empty()));
        let summary =
            |(key, evidence): (Key, _)| (key, Summary::of(&reader.open_draft(key.trace, evidence, Vec::new())));
        Gathered { found: found.into_iter().map(summary).collect(), ..gathered }
    }
}
