//! Traces that have moved to the bucket.
//!
//! A trace has one history. It moves whole, a later seal builds on its moved ones, and it then moves whole again.
//!
//! A shard that can read neither its shelf nor its old keys takes such a seal for a new trace, so that fresh ones go on. That
//! begins a *sequel*, a second *stay*. Readers number its revisions after the moved ones, and join their spans and evidence.

mod repack;
mod sequel;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use backtrail_archive::{Card, Entry, Listing, Mark, Marks, Sealed, Shelf};
use backtrail_model::TraceId;
use backtrail_pack::{Extent, Location, Verdict};
use bytes::Bytes;
use futures::future::join_all;

pub use self::repack::{Repacked, extract};
use crate::{Glance, Lifetime, Revision, Store, Stored, Unavailable};

/// For one trace: all its revisions if it has a moved stay, and otherwise none.
pub type Whole = Result<Vec<Revision>, Unavailable>;

/// What the API needs of a store node that has a bucket. Its [`Store`] shows a trace only if its first seal is in the log.
#[async_trait]
pub trait MovedTraces: Send + Sync {
    /// From a replica that has applied this position, or with `None` from one that is known to be current.
    async fn wholes(&self, shard: u32, traces: &[TraceId], applied: Option<u64>) -> Result<Vec<Whole>, Unavailable>;

    /// A block of a part that passes [`backtrail_pack::is_intact`].
    async fn block(&self, shard: u32, part: u32, block: Extent) -> Result<Bytes, Unavailable>;

    /// The local replica's, as of all that it had applied when this was called. Some or all of it may be unread.
    async fn shelf(&self, shard: u32) -> Result<Arc<Shelf>, Unavailable>;

    /// The local replica's.
    fn marks(&self, shard: u32) -> Result<Arc<Marks>, Unavailable>;

    /// For each of these traces of one shard, when it was deleted, from a replica that is known to be current.
    async fn deletions(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Option<u64>>, Unavailable>;

    /// Commits the mark for these traces of one shard. The inner error is a refusal.
    async fn mark(&self, shard: u32, traces: Vec<TraceId>, mark: Mark) -> Result<Result<(), String>, Unavailable>;
}

impl Stored {
    /// A moved entry has no note. The note's offset holds its part's number.
    fn in_part(part: u32, Entry { position, block, slot }: Entry) -> Self {
        Self { position, location: Location { note: Extent { offset: part, len: 0 }, block, slot } }
    }

    /// The number of the part that it has moved to.
    pub fn part(self) -> Option<u32> {
        let Extent { offset, len } = self.location.note;
        (len == 0 && offset > 0).then_some(offset)
    }

    pub async fn block(self, store: &dyn Store, shard: u32) -> Result<Bytes, Unavailable> {
        match self.part().zip(store.moved()) {
            Some((part, moved)) => moved.block(shard, part, self.location.block).await,
            None => store.read(shard, self.position, self.location.block).await,
        }
    }
}

impl Revision {
    /// The seals of a moved stay, without rulings.
    pub fn of_card(&Listing { number: part, class, .. }: &Listing, card: Card) -> Vec<Self> {
        let revision = |Sealed { committed_unix_us, sealer, filing, outline, chunks, seal }| Self {
            committed_unix_us,
            complete: outline.verdict == Verdict::Complete,
            chunks: chunks.into_iter().map(|chunk| Stored::in_part(part, chunk)).collect(),
            seal: Stored::in_part(part, seal),
            is_unconfirmed: false,
            may_have_lost_next: false,
            earlier_loss_unix_us: None,
            sealer,
            filing,
            carried: Vec::new(),
            rulings: Vec::new(),
            begins_sequel: false,
            lifetime: Lifetime { is_kept: false, moved_as: class },
        };
        card.seals.into_iter().map(revision).collect()
    }

    /// The places of each stay's revisions.
    pub fn stays(revisions: &[Self]) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        revisions.chunk_by(|_, next| !next.begins_sequel).map(move |stay| {
            end += stay.len();
            end - stay.len()..end
        })
    }
}

/// Adds the moved stays to what the log has `found` for each trace.
///
/// The log is asked first, so a trace that moves between the two questions is not missed.
pub(crate) async fn with_moved(
    store: &dyn Store,
    shard: u32,
    traces: &[TraceId],
    found: Vec<Result<Vec<Revision>, Unavailable>>,
) -> Vec<Result<Vec<Revision>, Unavailable>> {
    let Some(moved) = store.moved() else { return found };
    let is_current = found.iter().all(|one| one.as_ref().is_ok_and(|all| !all.iter().any(|it| it.is_unconfirmed)));
    if is_current && let Ok(wholes) = moved.wholes(shard, traces, None).await {
        return found.into_iter().zip(wholes).map(|(found, whole)| or_else(whole, found)).collect();
    }
    // A sequel begins only after its trace has moved, so a replica that has its seals knows of every earlier stay.
    let applied = found.iter().flatten().filter_map(|all| Some(all.last()?.seal.position)).max().unwrap_or(0);
    let wholes = unless_in_log(moved.wholes(shard, traces, Some(applied)).await, &found);
    let unconfirmed = |(found, mut whole): (Whole, Whole)| {
        whole.iter_mut().flatten().for_each(|revision| revision.is_unconfirmed = true);
        let known = Some(or_else(whole, found)?).filter(|all| !all.is_empty());
        known.ok_or_else(|| Unavailable(format!("no current replica of shard {shard} says what it has moved")))
    };
    found.into_iter().zip(wholes).map(unconfirmed).collect()
}

/// The same for revisions that must be the latest.
pub(crate) async fn current(
    store: &dyn Store,
    shard: u32,
    traces: &[TraceId],
) -> Vec<Result<Vec<Revision>, Unavailable>> {
    let asking = async {
        let found = Vec::from_iter(store.current_revisions(shard, traces).await?.into_iter().map(Ok));
        let Some(moved) = store.moved() else { return Ok(found) };
        let wholes = unless_in_log(moved.wholes(shard, traces, None).await, &found);
        Ok(found.into_iter().zip(wholes).map(|(found, whole)| or_else(whole, found)).collect())
    };
    asking.await.unwrap_or_else(|problem: Unavailable| vec![Err(problem); traces.len()])
}

/// If no replica says what has moved, that fails only the traces that the log lacks. The others begin in the log.
fn unless_in_log(wholes: Result<Vec<Whole>, Unavailable>, found: &[Whole]) -> Vec<Whole> {
    let is_in_log = |found: &Whole| found.as_ref().is_ok_and(|all| !all.is_empty());
    wholes.unwrap_or_else(|error| found.iter().map(|it| is_in_log(it).then(Vec::new).ok_or(error.clone())).collect())
}

fn or_else(whole: Whole, in_log: Whole) -> Whole {
    if whole.as_ref().is_ok_and(Vec::is_empty) { in_log } else { whole }
}

/// As [`Store::glance`], which gives `None` for a trace that may have moved.
pub(crate) async fn glance(store: &dyn Store, traces: &[TraceId]) -> Vec<Option<Glance>> {
    let mut glances = store.glance(traces).await;
    let Some(moved) = store.moved() else { return glances };
    let mut by_shard = vec![Vec::new(); store.shards() as usize];
    let open = traces.iter().enumerate().filter(|&(place, _)| glances[place].is_none());
    open.for_each(|(place, trace)| by_shard[trace.shard(store.shards()) as usize].push(place));
    let ask = async |(shard, places): (u32, Vec<usize>)| {
        let wholes = moved.wholes(shard, &Vec::from_iter(places.iter().map(|&place| traces[place])), None).await;
        (places, wholes.unwrap_or_default())
    };
    let asking = Vec::from_iter((0..).zip(by_shard).filter(|(_, places)| !places.is_empty()).map(ask));
    for (places, wholes) in join_all(asking).await {
        for (place, whole) in places.into_iter().zip(wholes) {
            glances[place] = whole.ok().filter(|all| !all.is_empty()).map(|all| Glance::of(&all));
        }
    }
    glances
}
