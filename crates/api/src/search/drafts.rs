//! A search that lists [drafts](crate::drafts) among the stored traces.
//!
//! A draft may be committed at any moment, and must still be listed exactly once:
//!
//! - The coordinators are asked before the shards, and keep a draft until its commit, so one of the two has it.
//! - Later pages take the first revisions that were committed since the first page.
//! - A late export can move a trace's start down to a later page, so a page remembers which drafts have been listed.
//! - A new measure of a clock can move it up to a page that has been read, so a page also *follows* the drafts that it has
//!   not listed. The next page looks those up by ID.

use std::cmp::Reverse;
use std::time::Duration;

use backtrail_model::TraceId;
use backtrail_query::drafts::{DraftQuestion, DraftSearch, Matches};
use backtrail_wire::tagged;
use foldhash::HashSet;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::conditions::are_met_by;
use super::{Bounds, Describe, Key, Listing, MAX_LIMIT, Page, Results, Terms, matching};
use crate::head::Summary;
use crate::{Api, Revision, Unavailable};

/// A search waits this long for the coordinators.
const PATIENCE: Duration = Duration::from_millis(500);

/// Their IDs are in the page's token, which must fit in a URL of 8 kB.
const MOST_FOLLOWED: usize = 100;

/// What the earlier pages of a search have seen of drafts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Listed {
    /// Of the last [`MAX_LIMIT`] drafts that they have listed.
    hashes: Vec<[u8; 4]>,
    followed: Vec<TraceId>,
    /// The last page had more drafts than it could follow.
    has_lost_track: bool,
}

impl Listed {
    fn hash(trace: TraceId) -> [u8; 4] {
        (xxh3_64(&trace.0) as u32).to_le_bytes()
    }

    fn has(&self, trace: TraceId) -> bool {
        self.hashes.contains(&Self::hash(trace))
    }

    /// Takes note of one page, and of the drafts that the coordinators found for it.
    fn extend(&mut self, page: &[(Key, Summary)], drafts: Vec<TraceId>, has_more_drafts: bool) {
        self.hashes.extend(page.iter().filter(|(_, summary)| summary.settling).map(|(key, _)| Self::hash(key.trace)));
        self.hashes.drain(..self.hashes.len().saturating_sub(MAX_LIMIT));
        let mut seen: HashSet<TraceId> = page.iter().map(|(key, _)| key.trace).collect();
        let followed = std::mem::take(&mut self.followed).into_iter().chain(drafts);
        self.followed = followed.filter(|&trace| seen.insert(trace) && !self.has(trace)).collect();
        self.has_lost_track = has_more_drafts || self.followed.len() > MOST_FOLLOWED;
        self.followed.truncate(MOST_FOLLOWED);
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
        listing @ Listing { limit, spans: shown_spans, wants_drafts }: Listing,
    ) -> Result<(Results<(Key, Summary)>, bool), Unavailable> {
        let mut listed = page.drafts.get_or_insert_default().clone();
        let (below, followed) = (page.below, listed.followed.clone());
        let search = DraftSearch {
            bounds: bounds.clone(),
            terms: terms.clone(),
            below,
            followed,
            limit: limit + MOST_FOLLOWED,
            shown_spans,
        };
        let keyed = listing.describer(terms);
        let drafts = if wants_drafts { self.gather(search).await } else { Gathered::default() };
        let moved =
            tokio::time::timeout(PATIENCE, self.moved_up((bounds, terms), below, &mut listed.followed, &keyed)).await;
        let moved = moved.ok().and_then(Result::ok);
        let is_partial = drafts.is_partial || listed.has_lost_track || moved.is_none();
        let Results { found: stored, next, searched_back_to_unix_ns, unreachable, maybe_lost, through } =
            self.search_and(bounds, terms, page.clone(), limit, keyed).await?;

        let (mut floor, mut seen) = (drafts.floor.max(next.and_then(|next| next.below)), HashSet::default());
        let is_new =
            |(key, _): &(Key, Summary)| Some(*key) >= floor && !listed.has(key.trace) && seen.insert(key.trace);
        let draft_ids = drafts.found.iter().map(|(key, _)| key.trace).collect();
        let mut found: Vec<_> = moved.into_iter().flatten().chain(stored).chain(drafts.found).filter(is_new).collect();
        found.sort_unstable_by_key(|&(key, _)| Reverse(key));
        if found.len() > limit {
            found.truncate(limit);
            floor = found.last().map(|&(key, _)| below.map_or(key, |below| below.min(key)));
        }
        listed.extend(&found, draft_ids, drafts.floor.is_some());
        let next =
            floor.map(|floor| Page { below: Some(floor), through: through.clone(), drafts: Some(listed), ..page });
        let searched_back_to_unix_ns =
            searched_back_to_unix_ns.and(floor).filter(|_| found.len() < limit).map(|floor| floor.unix_ns);
        Ok((Results { found, next, searched_back_to_unix_ns, unreachable, maybe_lost, through }, is_partial))
    }

    /// The followed traces that have been stored at `below` or above it, and match. Other stored ones are no longer followed.
    async fn moved_up(
        &self,
        (bounds, terms): (&Bounds, &Terms),
        below: Option<Key>,
        followed: &mut Vec<TraceId>,
        keyed: &impl Describe<(Key, Summary)>,
    ) -> Result<Vec<(Key, Summary)>, Unavailable> {
        let (reader, traces, mut moved) = (self.reader(), followed.clone(), Vec::new());
        for (&trace, revisions) in traces.iter().zip(reader.revisions(&traces).await) {
            let revisions = revisions?;
            let Some(number) = revisions.get(..1).map(Revision::count) else { continue };
            let opened = reader.open(trace, revisions, number).await?;
            let outline = opened.searched_outline();
            if Some(Key::of(trace, &outline)) >= below && bounds.admit(&outline) && are_met_by(terms, &opened).await? {
                moved.push(keyed(opened).await?);
            } else {
                followed.retain(|&other| other != trace);
            }
        }
        Ok(moved)
    }

    async fn gather(&self, search: DraftSearch) -> Gathered {
        let question = tagged::encode(&DraftQuestion::from(search));
        let mut answers = self.store.ask_coordinators(question.into(), PATIENCE);
        let (mut gathered, mut found, reader) = (Gathered::default(), Vec::new(), self.reader());
        let mut has_asked = false;
        while let Some(answer) = answers.next().await {
            has_asked = true;
            let matches = answer.and_then(|answer| tagged::decode::<Matches>(&answer).ok());
            gathered.is_partial |= matches.as_ref().is_none_or(|it| it.ran_out_of_time);
            let matches = matches.unwrap_or_default();
            gathered.floor = gathered.floor.max(matches.found.last().filter(|_| matches.has_more).map(|&(key, _)| key));
            let mut matched = matches.matched.into_iter();
            found.extend(matches.found.into_iter().map(|(key, evidence)| (key, (evidence, matched.next()))));
        }
        gathered.is_partial |= !has_asked;
        found.sort_unstable_by_key(|&(key, _)| Reverse(key));
        // A coordinator may not know yet that the trace is stored. A shard that cannot say leaves its drafts in the list.
        let traces: Vec<TraceId> = found.iter().map(|(key, _)| key.trace).collect();
        let asking = async { tokio::join!(reader.revisions(&traces), reader.deletions(&traces)) };
        let (revisions, deletions) = tokio::time::timeout(PATIENCE, asking).await.unwrap_or_default();
        let mut known = revisions.into_iter().zip(deletions).map(|(revisions, deletion)| {
            revisions.is_ok_and(|stored| !stored.is_empty()) || deletion.is_ok_and(|time| time.is_some())
        });
        found.retain(|_| known.next() != Some(true));
        let summary = |(key, (evidence, matched)): (Key, (_, Option<_>))| {
            let mut summary = Summary::of(&reader.open_draft(key.trace, evidence, Vec::new()));
            summary.matched = matched.map(matching::to_json);
            (key, summary)
        };
        Gathered { found: found.into_iter().map(summary).collect(), ..gathered }
    }
}
