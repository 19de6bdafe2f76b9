//! A trace that has moved is revised like any other: a coordinator reads its prior, and the next seal builds on its last.
//!
//! Both need the trace's card. They share their requests with fresh traces, so the bucket gets only a moment. The download goes on
//! after that, and the coordinator's next try finds it in the cache.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Revision, Unavailable};
use backtrail_model::TraceId;
use backtrail_pack::{Entries, Entry, Part};
use backtrail_wire::store::Prior;
use foldhash::HashMap;
use futures::future::join_all;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{cards, stays_on};
use crate::disk::index::Index;
use crate::replica::Replica;
use crate::shard::{self, Catalog, History, Key, Placed};

const MOMENT: Duration = Duration::from_millis(250);
const FETCHES_AT_ONCE: usize = 16;

pub struct Fetches(Semaphore);

impl Default for Fetches {
    fn default() -> Self {
        Self(Semaphore::new(FETCHES_AT_ONCE))
    }
}

/// As [`Catalog::moved`], for the traces that may have moved.
type MovedSeals = HashMap<TraceId, Option<Vec<Revision>>>;

pub struct WithMoved<'a>(pub &'a Index, pub &'a MovedSeals);

impl Catalog for WithMoved<'_> {
    type Error = io::Error;

    fn get(&self, key: Key) -> io::Result<Option<Placed>> {
        self.0.get(key)
    }

    fn get_since(&self, key: Key, position: u64) -> io::Result<Option<Placed>> {
        self.0.get_since(key, position)
    }

    fn moved(&self, trace: TraceId) -> Option<&[Revision]> {
        self.1.get(&trace).map_or(Some(&[]), Option::as_deref)
    }
}

impl Replica {
    /// Those of the traces that may have moved. It asks the bucket nothing.
    ///
    /// Without all of its shelf, a replica goes by its index, which calls a moved trace expired.
    pub async fn maybe_moved(
        self: &Arc<Self>,
        traces: impl Iterator<Item = TraceId>,
    ) -> Result<Vec<TraceId>, Unavailable> {
        if self.last_move().is_none() {
            return Ok(Vec::new());
        }
        let (shelf, marks) = (self.shelf_or_unread(0).await?, self.marks());
        let traces = traces.filter(|&trace| shelf.unread.is_some() || shelf.may_hold(trace));
        let traces = Vec::from_iter(traces.filter(|&trace| !marks.is_deleted(trace)));
        if shelf.unread.is_none() {
            return Ok(traces);
        }
        let histories = self.unmarked_histories(traces.clone()).await?;
        let may_have_moved = |(trace, history): &(_, _)| *history == History::Expired || shelf.may_hold(*trace);
        Ok(traces.into_iter().zip(histories).filter(may_have_moved).map(|(trace, _)| trace).collect())
    }

    /// For the seals among the entries. Their claims keep those traces from moving meanwhile.
    pub(in crate::replica) async fn moved_seals(
        self: &Arc<Self>,
        entries: impl Iterator<Item = &Entry>,
    ) -> Result<MovedSeals, Unavailable> {
        let sealed = entries.filter(|entry| matches!(entry.part, Part::Seal { .. })).map(|entry| entry.trace);
        let traces = self.maybe_moved(sealed).await?;
        let fetch = |&trace: &TraceId| {
            let replica = self.clone();
            self.in_a_moment(async move {
                // An expiry that has not seen this trace's claim commits first.
                drop(replica.shelving.marking.lock().await);
                let shelf = replica.shelf(0).await?;
                let cards = cards(&shelf, &replica.marks(), vec![trace], false).await.remove(0)?;
                stays_on(&shelf, cards).pop().map_or_else(|| replica.check_whole(&shelf).map(|()| Vec::new()), Ok)
            })
        };
        let seals = join_all(traces.iter().map(fetch)).await;
        Ok(traces.into_iter().zip(seals.into_iter().map(Result::ok)).collect())
    }

    /// The prior of a trace whose first seal is not in the log. `ruled_through` is as in [`Prior`].
    pub async fn moved_prior(
        self: &Arc<Self>,
        trace: TraceId,
        ruled_through: u64,
    ) -> Result<Option<Prior>, Unavailable> {
        let replica = self.clone();
        self.in_a_moment(async move {
            let all = replica.wholes(vec![trace], 0).await?.remove(0)?;
            let Some(seals @ [.., latest]) = Revision::stays(&all).last().map(|places| &all[places]) else {
                return Ok(None);
            };
            let (count, mut chain) = (seals.len() as u32, HashMap::default());
            for number in Prior::chain(count) {
                let seal = seals[number as usize - 1].seal;
                let block = seal.block(&*replica.context, replica.group).await?;
                chain.insert(
                    number,
                    crate::blocking(move || Entries::open(&block)?.evidence(seal.location.slot)).await?,
                );
            }
            let evidence =
                |number| chain.remove(&number).flatten().ok_or_else(|| replica.problem("has erased the seal"));
            let age_ms = replica.context.now_us().saturating_sub(latest.committed_unix_us) / 1000;
            shard::prior((count, latest), age_ms, ruled_through, evidence).map(Some)
        })
        .await
    }

    async fn in_a_moment<T: Send + 'static>(
        self: &Arc<Self>,
        fetch: impl Future<Output = Result<T, Unavailable>> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let replica = self.clone();
        let task = tokio::spawn(async move {
            let _turn = timeout(MOMENT, replica.shelving.fetches.0.acquire()).await.ok()?;
            Some(fetch.await)
        });
        let fetched = timeout(MOMENT, task).await.ok().and_then(Result::ok).flatten();
        fetched.unwrap_or_else(|| Err(self.problem("is still reading a moved trace from the bucket")))
    }
}
