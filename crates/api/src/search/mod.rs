//! Search across shards.
//!
//! Each shard's index names candidates, newest first. The node that was asked merges them and reads each one to
//! confirm it, so a filter's false positive costs a read and is never a result.
//!
//! A shard's index has two levels. [`segment`]s hold a row and filters for each trace. The term index, made of [`run`]s,
//! says which segments are worth scanning. For conditions that the index cannot check, a shard also [`sift`]s its candidates.

mod beside;
mod breakdown;
pub(crate) mod conditions;
mod distinct;
mod drafts;
mod harvest;
mod index;
mod indexer;
mod kind_metrics;
mod kinds;
pub(crate) mod matching;
mod measure;
mod outdated;
mod parts;
mod ruled;
mod run;
mod scheduler;
mod segment;
mod shard;
mod share;
mod sift;
mod skip;
mod tally;
mod timeline;
mod usual;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
pub(crate) use backtrail_query::{Bounds, Terms};
use backtrail_query::{Judgement, Key};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
pub(crate) use breakdown::breakdown;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
pub(crate) use index::Index;
pub use index::SearchBytes;
pub(crate) use indexer::Indexer;
pub(crate) use kind_metrics::KindMetrics;
pub(crate) use kinds::kinds;
pub(crate) use scheduler::{Scheduler, on_search_threads};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shard::{Candidate, Candidates, Question, Seek, Sifting};
use tokio::time::timeout_at;

use crate::error::Failure;
use crate::head::Summary;
use crate::json::time_ns;
use crate::params::Params;
use crate::reader::{Opened, Reader, ahead};
use crate::{Api, Revision, Unavailable};

const DEFAULT_LIMIT: usize = 50;
pub(crate) const MAX_LIMIT: usize = 1000;
/// The end of a search's time is kept for reading traces, so that one silent shard does not cost the others' results.
const READING_TIME: Duration = Duration::from_millis(500);
const CANDIDATES_PER_SHARD: [usize; 2] = [512, 16_384];
const LOOKUPS_AT_ONCE: usize = 1024;
const READS_AT_ONCE: usize = 64;
const PAGE_VERSION: u8 = 3;

/// Where a search goes on from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    below: Option<Key>,
    /// For each shard, the last commit that the search has seen.
    through: BTreeMap<u32, u64>,
    /// The time of the first page, from which every page's "duration ago" counts.
    now_unix_ns: u64,
    /// Set once a page has been asked for with drafts.
    drafts: Option<drafts::Listed>,
    #[serde(skip)]
    order: Order,
    /// Set in a search for the longest traces, if a shard had no time to scan those from before this time.
    #[serde(skip)]
    scanned_back_to_unix_ns: Option<u64>,
    /// What each shard has found below `below`, so that a request's next round does not ask for that again.
    #[serde(skip)]
    leads: BTreeMap<u32, Lead>,
}

/// How far one shard has looked.
#[derive(Clone, Debug, Default)]
struct Lead {
    found: Vec<Candidate>,
    /// As [`Candidates::floor`].
    floor: Option<Key>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
enum Order {
    #[default]
    #[serde(rename = "time")]
    Newest,
    #[serde(rename = "duration")]
    Longest,
}

impl Page {
    fn token(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&(PAGE_VERSION, self)).expect("a page is plain data"))
    }

    fn parse(token: &str) -> Option<Self> {
        postcard::from_bytes(BASE64_URL_SAFE_NO_PAD.decode(token).ok()?.strip_prefix(&[PAGE_VERSION])?).ok()
    }
}

/// The shards that could not answer, with the reasons.
#[derive(Debug, Default)]
pub(crate) struct Unreachable(pub BTreeMap<u32, Unavailable>);

impl Unreachable {
    fn to_json(&self) -> Value {
        self.0.iter().map(|(shard, error)| json!({"shard": shard, "error": error.0})).collect()
    }

    /// An answer from no shard at all is a failure, and not an empty result.
    fn unless_all(self, shards: u32) -> Result<Self, Unavailable> {
        match self.0.values().next() {
            Some(error) if self.0.len() == shards as usize => {
                Err(Unavailable(format!("no shard can be searched: {error}")))
            }
            _ => Ok(self),
        }
    }
}

pub(crate) struct Results<T> {
    pub found: Vec<T>,
    pub next: Option<Page>,
    /// Set if time ran out: traces from before this time may be missing.
    pub searched_back_to_unix_ns: Option<u64>,
    pub unreachable: Unreachable,
    /// The shards that may have lost traces which match.
    pub maybe_lost: BTreeSet<u32>,
    /// As in [`Page`].
    through: BTreeMap<u32, u64>,
}

fn limit(params: &mut Params) -> Result<usize, Failure> {
    let limit =
        params.take("limit", "a number above zero", |text| text.parse().ok().filter(|&limit: &usize| limit > 0))?;
    Ok(limit.unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT))
}

pub(crate) async fn search(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    let page = params.take("page", "the next of an earlier answer", Page::parse)?;
    let mut page = page.unwrap_or(Page { now_unix_ns: params.now_unix_ns, ..Page::default() });
    params.now_unix_ns = page.now_unix_ns;
    let ((bounds, terms), limit) = (conditions::take(&mut params)?, limit(&mut params)?);
    page.order = params.variant("sort", "time or duration")?.unwrap_or_default();
    page.drafts.take_if(|_| page.order == Order::Longest);
    let wants_drafts = crate::drafts::is_wanted(&mut params)? && terms.cause.is_empty() && page.order == Order::Newest;
    let listing = Listing { limit, spans: matching::take_count(&mut params, "spans", limit)?, wants_drafts };
    params.finish()?;
    let is_first_page = page.below.is_none();
    let answer = list(&api, (&bounds, &terms), page, listing);
    api.with_asides((&bounds, &terms), is_first_page, answer).await.map(Json)
}

/// What one page lists.
#[derive(Clone, Copy)]
struct Listing {
    limit: usize,
    /// Of each trace's spans that match the query.
    spans: usize,
    wants_drafts: bool,
}

impl Listing {
    /// Gives a trace's key and its summary.
    fn describer(self, terms: &Terms) -> impl Describe<(Key, Summary)> + use<> {
        let query = terms.query.clone();
        move |opened: Opened| {
            let (query, key) = (query.clone(), Key::of(opened.trace, &opened.searched_outline()));
            async move { Ok((key, opened.with_dependency().await.listed(query.as_ref(), self.spans).await?)) }
        }
    }
}

/// Makes a result of a trace that matches.
pub(crate) trait Describe<T>: Fn(Opened) -> Self::Reading + Clone + Send + Sync + 'static {
    type Reading: Future<Output = Result<T, Unavailable>> + Send;
}

impl<T, R, F> Describe<T> for F
where
    R: Future<Output = Result<T, Unavailable>> + Send,
    F: Fn(Opened) -> R + Clone + Send + Sync + 'static,
{
    type Reading = R;
}

async fn list(api: &Api, (bounds, terms): (&Bounds, &Terms), page: Page, listing: Listing) -> Result<Value, Failure> {
    let (results, unsearched_drafts) = match listing.wants_drafts || page.drafts.is_some() {
        true => api.search_with_drafts(bounds, terms, page, listing).await?,
        false => (api.search_and(bounds, terms, page, listing.limit, listing.describer(terms)).await?, false),
    };
    let traces = Vec::from_iter(results.found.iter().map(|(_, summary)| summary));
    let next = results.next.as_ref().map(Page::token);
    Ok(json!({
        "traces": traces, "next": next, "searched_back_to": results.searched_back_to_unix_ns.map(time_ns),
        "unreachable_shards": results.unreachable.to_json(), "maybe_lost_shards": results.maybe_lost,
        "unsearched_drafts": unsearched_drafts,
    }))
}

impl Api {
    /// The newest traces that match, each as `keep` describes it.
    pub(crate) async fn search<T: Send + 'static>(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        page: Page,
        limit: usize,
        keep: fn(&Opened) -> T,
    ) -> Result<Results<T>, Unavailable> {
        self.search_and(bounds, terms, page, limit, move |opened: Opened| std::future::ready(Ok(keep(&opened)))).await
    }

    /// As [`Self::search`], where describing a trace may read more of it.
    pub(crate) async fn search_and<T: Send + 'static>(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        mut page: Page,
        limit: usize,
        describe: impl Describe<T>,
    ) -> Result<Results<T>, Unavailable> {
        let admission = self.scheduler.admit().await?;
        let (deadline, reader, shards) = (admission.deadline, self.reader(), self.store.shards());
        let (first_below, mut is_first_round) = (page.below, true);
        let (mut found, mut unreachable, mut maybe_lost) = (Vec::new(), Unreachable::default(), BTreeSet::new());
        let mut seek = Seek { takes_later_traces: page.drafts.is_some(), ..Seek::new(bounds, terms, 0) };
        // Twice a shard's share of the page, so that one round usually fills it.
        let mut wanted = 4 + 2 * limit / shards as usize;
        let more = 'rounds: loop {
            seek.limit = (seek.limit * 8).clamp(CANDIDATES_PER_SHARD[0], CANDIDATES_PER_SHARD[1]);
            seek.sifting = (!terms.is_indexed()).then(|| Sifting { terms: terms.clone(), wanted });
            wanted = CANDIDATES_PER_SHARD[1].min(8 * wanted);
            let (candidates, floor, silent) =
                self.candidates(&seek, &mut page, &mut unreachable, &mut maybe_lost, deadline - READING_TIME).await;
            // A later round has little time, so its silent shards are asked again on the next page.
            if std::mem::take(&mut is_first_round) {
                unreachable.0.extend(silent.into_iter().map(|shard| (shard, shard::silent())));
            } else if !silent.is_empty() {
                break true;
            }
            let mut rest = &candidates[..];
            while !rest.is_empty() {
                // Most candidates are true, or else most are false and there is no reason to hold back.
                let missed = candidates.len() - rest.len();
                let (batch, after) =
                    rest.split_at((limit - found.len() + 4 * missed).min(LOOKUPS_AT_ONCE).min(rest.len()));
                let traces: Vec<_> = batch.iter().map(|candidate| candidate.key.trace).collect();
                let confirm = |(candidate, revisions): (Candidate, Result<Vec<Revision>, Unavailable>)| {
                    let (reader, terms, scheduler) = (reader.clone(), terms.clone(), self.scheduler.clone());
                    let (through, wanted) = (page.through[&candidate.key.trace.shard(shards)], bounds.judgement());
                    let describe = describe.clone();
                    let read = async move {
                        confirm(&reader, &terms, wanted, candidate, revisions?, through).await?.then(describe).await
                    };
                    ahead(async move { scheduler.read(read).await })
                };
                let lookups = stream::once(reader.revisions(&traces))
                    .flat_map(|revisions| stream::iter(batch.iter().copied().zip(revisions)));
                let mut outcomes = lookups.map(confirm).buffered(READS_AT_ONCE).boxed();
                for (place, candidate) in batch.iter().enumerate() {
                    // A page's first candidate is always waited for, or one huge trace could stop the paging for ever.
                    let outcome = if page.below == first_below {
                        Ok(outcomes.next().await)
                    } else {
                        timeout_at(deadline.into(), outcomes.next()).await
                    };
                    let Ok(Some(outcome)) = outcome else { break 'rounds true };
                    page.below = Some(candidate.key);
                    let shard = candidate.key.trace.shard(shards);
                    match outcome {
                        Ok(Examined::Matches(kept)) => found.push(kept),
                        Ok(Examined::Differs) => {}
                        Ok(Examined::Lost) => drop(maybe_lost.insert(shard)),
                        Err(error) => drop(unreachable.0.insert(shard, error)),
                    }
                    if found.len() == limit || Instant::now() > deadline {
                        break 'rounds place + 1 < rest.len() || floor.is_some();
                    }
                }
                rest = after;
            }
            page.below = floor;
            if floor.is_none() || Instant::now() + READING_TIME > deadline {
                break floor.is_some();
            }
        };
        let unreachable = if found.is_empty() { unreachable.unless_all(shards)? } else { unreachable };
        let searched_back_to_unix_ns = match page.order {
            Order::Newest => page.below.filter(|_| more && found.len() < limit).map(|below| below.unix_ns),
            Order::Longest => page.scanned_back_to_unix_ns,
        };
        page.leads.clear();
        let through = page.through.clone();
        Ok(Results { found, next: more.then_some(page), searched_back_to_unix_ns, unreachable, maybe_lost, through })
    }

    /// Every reachable shard's candidates below the page's key, greatest first, as far down as all shards have looked.
    /// Last come the shards that had not answered by the deadline.
    async fn candidates(
        &self,
        seek: &Seek,
        page: &mut Page,
        unreachable: &mut Unreachable,
        maybe_lost: &mut BTreeSet<u32>,
        deadline: Instant,
    ) -> (Vec<Candidate>, Option<Key>, Vec<u32>) {
        let enough = seek.sifting.as_ref().map_or(seek.limit, |sifting| sifting.wanted);
        let is_behind =
            |shard: &u32| page.leads.get(shard).is_none_or(|it| it.floor.is_some() && it.found.len() < enough);
        let reachable = (0..self.store.shards()).filter(|shard| !unreachable.0.contains_key(shard));
        let shards: Vec<u32> = reachable.filter(is_behind).collect();
        let ask = |&shard: &u32| {
            let below = page.leads.get(&shard).map_or(page.below, |lead| lead.floor);
            let seek = Seek { below, through: page.through.get(&shard).copied(), ..seek.clone() };
            shard::ask::<Candidates>(&*self.store, shard, Question::seek(seek, page.order), deadline)
        };
        let answers = join_all(shards.iter().map(ask)).await;
        let mut silent = Vec::new();
        for (shard, answer) in shards.into_iter().zip(answers) {
            match answer {
                Ok(answer) => {
                    page.through.insert(shard, answer.through);
                    maybe_lost.extend(answer.maybe_lost.then_some(shard));
                    page.scanned_back_to_unix_ns = page.scanned_back_to_unix_ns.max(answer.scanned_back_to_unix_ns);
                    let lead = page.leads.entry(shard).or_default();
                    lead.found.extend(answer.found);
                    lead.floor = answer.floor;
                }
                Err(error) if error == shard::silent() => silent.push(shard),
                Err(error) => drop(unreachable.0.insert(shard, error)),
            }
        }
        page.leads.retain(|shard, _| !unreachable.0.contains_key(shard));
        let floor = page.leads.values().filter_map(|lead| lead.floor).max();
        let is_above = |candidate: &mut Candidate| Some(candidate.key) >= floor;
        let mut candidates = Vec::from_iter(page.leads.values_mut().flat_map(|it| it.found.extract_if(.., is_above)));
        candidates.sort_unstable_by_key(|&candidate| Reverse(candidate));
        // Of a trace's revisions only the latest can be a result.
        candidates.dedup_by_key(|candidate| candidate.key);
        (candidates, floor, silent)
    }
}

/// What reading a candidate showed.
enum Examined<T> {
    Matches(T),
    /// It lacks a term, has been revised, or has expired.
    Differs,
    /// The read itself showed the store that the candidate's spans are lost.
    Lost,
}

impl<T> Examined<T> {
    fn map<U>(self, keep: impl FnOnce(T) -> U) -> Examined<U> {
        match self {
            Self::Matches(opened) => Examined::Matches(keep(opened)),
            Self::Differs => Examined::Differs,
            Self::Lost => Examined::Lost,
        }
    }

    async fn then<U, F>(self, describe: impl FnOnce(T) -> F) -> Result<Examined<U>, Unavailable>
    where
        F: Future<Output = Result<U, Unavailable>>,
    {
        Ok(match self {
            Self::Matches(opened) => Examined::Matches(describe(opened).await?),
            Self::Differs => Examined::Differs,
            Self::Lost => Examined::Lost,
        })
    }
}

/// Examines the candidate if it was its trace's latest revision at position `through`.
async fn confirm(
    reader: &Reader,
    terms: &Terms,
    wanted: Judgement,
    candidate: Candidate,
    revisions: Vec<Revision>,
    through: u64,
) -> Result<Examined<Opened>, Unavailable> {
    let next = candidate.and_later(&revisions).and_then(|places| revisions[places].get(1));
    if next.is_some_and(|next| next.seal.position <= through) {
        return Ok(Examined::Differs);
    }
    examine(reader, terms, wanted, candidate, revisions).await
}

/// Opens the candidate's seal with all its rulings, and checks it against the terms and the verdict.
async fn examine(
    reader: &Reader,
    terms: &Terms,
    wanted: Judgement,
    candidate: Candidate,
    revisions: Vec<Revision>,
) -> Result<Examined<Opened>, Unavailable> {
    let (trace, has_it) = (candidate.key.trace, |all: &[Revision]| candidate.and_later(all).is_some());
    let Some(places) = candidate.and_later(&revisions) else { return Ok(Examined::Differs) };
    let read = async {
        let number = Revision::count(&revisions[..=places.start]);
        let opened = reader.open(trace, revisions, number).await?;
        // A value of the cause finds exactly the traces that a breakdown counts under it.
        let is_wanted =
            wanted.admit(&opened.outline) && (terms.cause.is_empty() || wanted.counts_by_cause(&opened.outline));
        Ok(if is_wanted && conditions::are_met_by(terms, &opened).await? {
            Examined::Matches(opened)
        } else {
            Examined::Differs
        })
    };
    match read.await {
        Err(_) if reader.revisions(&[trace]).await.remove(0).is_ok_and(|all| !has_it(&all)) => Ok(Examined::Lost),
        examined => examined,
    }
}
