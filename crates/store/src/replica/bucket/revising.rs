//! A trace that has moved is revised like any other: a coordinator reads its prior, and the next seal builds on its last.
//!
//! Both need the trace's card. They share their requests with fresh traces, so the bucket gets only a moment. The download goes on
//! after that. The coordinator gives up the trace's place meanwhile, and its next try finds the prior ready and the card in the cache.

use std::collections::hash_map;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_api::{Revision, Unavailable};
use backtrail_archive::Name;
use backtrail_model::TraceId;
use backtrail_pack::{Entries, Entry, Part};
use backtrail_wire::store::Prior;
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::{cards, stays_on};
use crate::disk::index::Index;
use crate::replica::Replica;
use crate::shard::{self, Catalog, History, Key, Placed};

const MOMENT: Duration = Duration::from_millis(250);
const FETCHES_AT_ONCE: usize = 16;
/// A prior that came too late for its question is kept for this long, and all of them together up to so many bytes.
const KEPT_FOR: Duration = Duration::from_secs(120);
const KEPT_BYTES: usize = 16 << 20;

pub struct Fetches {
    /// Seals have turns of their own, since each has had its prior and is nearly done.
    for_seals: Semaphore,
    for_priors: Semaphore,
    /// The last prior was not read in a moment, so questions do not wait for the next ones.
    is_slow: AtomicBool,
    /// The traces whose priors are being read, and those that have been.
    priors: Mutex<HashMap<TraceId, Option<Fetched>>>,
}

struct Fetched {
    prior: Prior,
    /// The manifest by which it was read.
    shelf: Option<Name>,
    at: Instant,
}

impl Default for Fetches {
    fn default() -> Self {
        let [for_seals, for_priors] = [(); 2].map(|()| Semaphore::new(FETCHES_AT_ONCE));
        Self { for_seals, for_priors, is_slow: <_>::default(), priors: <_>::default() }
    }
}

impl Fetches {
    /// A prior of any size is kept while the others leave room.
    fn keep(&self, trace: TraceId, fetched: Option<Fetched>) {
        let priors = &mut *self.priors.lock();
        priors.retain(|_, kept| kept.as_ref().is_none_or(|kept| kept.at.elapsed() < KEPT_FOR));
        let bytes = |kept: &Fetched| 4096 + kept.prior.skeletons.iter().map(|skeleton| skeleton.len()).sum::<usize>();
        let has_room = priors.values().flatten().map(bytes).sum::<usize>() < KEPT_BYTES;
        _ = if has_room && fetched.is_some() { priors.insert(trace, fetched) } else { priors.remove(&trace) };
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
        let (fetches, waits) = (&self.shelving.fetches, || self.problem("is still reading it from the bucket"));
        if let Some(prior) = self.take_kept_prior(trace).await? {
            return Ok(Some(prior));
        }
        match fetches.priors.lock().entry(trace) {
            hash_map::Entry::Occupied(_) => return Err(waits()),
            hash_map::Entry::Vacant(vacant) => _ = vacant.insert(None),
        }
        let moment = if fetches.is_slow.load(Relaxed) { Duration::ZERO } else { MOMENT };
        let (replica, (answer, answered)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            let fetches = &replica.shelving.fetches;
            let Ok(_turn) = timeout(moment, fetches.for_priors.acquire()).await else {
                return fetches.keep(trace, None);
            };
            let (began, shelf) = (Instant::now(), replica.last_move().map(|(_, moved)| moved.manifest));
            let prior = replica.read_moved_prior(trace, ruled_through).await;
            fetches.is_slow.store(began.elapsed() > MOMENT, Relaxed);
            let late = answer.send(prior).err().and_then(|prior| prior.ok()?);
            fetches.keep(trace, late.map(|prior| Fetched { prior, shelf, at: Instant::now() }));
        });
        let answered = timeout(moment, answered).await;
        fetches.is_slow.fetch_or(answered.is_err() && !moment.is_zero(), Relaxed);
        answered.ok().and_then(Result::ok).unwrap_or_else(|| Err(waits()))
    }

    /// The prior that an earlier question has left, unless the trace may have moved again or has another seal.
    async fn take_kept_prior(self: &Arc<Self>, trace: TraceId) -> Result<Option<Prior>, Unavailable> {
        let kept = match self.shelving.fetches.priors.lock().entry(trace) {
            hash_map::Entry::Occupied(kept) if kept.get().is_some() => kept.remove(),
            _ => None,
        };
        let Some(Fetched { prior, shelf, at }) = kept else { return Ok(None) };
        let next = Key::Revision(trace, prior.revision + 1);
        let is_last = self.with_index(move |index, _| index.get(next)).await?.is_none();
        let is_current = is_last && shelf == self.last_move().map(|(_, moved)| moved.manifest);
        Ok(is_current.then(|| Prior { age_ms: prior.age_ms + at.elapsed().as_millis() as u64, ..prior }))
    }

    async fn read_moved_prior(
        self: &Arc<Self>,
        trace: TraceId,
        ruled_through: u64,
    ) -> Result<Option<Prior>, Unavailable> {
        let all = self.wholes(vec![trace], 0).await?.remove(0)?;
        let Some(seals @ [.., latest]) = Revision::stays(&all).last().map(|places| &all[places]) else {
            return Ok(None);
        };
        let (count, mut chain) = (seals.len() as u32, HashMap::default());
        for number in Prior::chain(count) {
            let seal = seals[number as usize - 1].seal;
            let block = match seal.part() {
                Some(part) => self.moved_block(part, seal.location.block).await??,
                None => seal.block(&*self.context, self.group).await?,
            };
            chain.insert(number, crate::blocking(move || Entries::open(&block)?.evidence(seal.location.slot)).await?);
        }
        let evidence = |number| chain.remove(&number).flatten().ok_or_else(|| self.problem("has erased the seal"));
        let age_ms = self.context.now_us().saturating_sub(latest.committed_unix_us) / 1000;
        shard::prior((count, latest), age_ms, ruled_through, evidence).map(Some)
    }

    async fn in_a_moment<T: Send + 'static>(
        self: &Arc<Self>,
        fetch: impl Future<Output = Result<T, Unavailable>> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let replica = self.clone();
        let task = tokio::spawn(async move {
            let _turn = timeout(MOMENT, replica.shelving.fetches.for_seals.acquire()).await.ok()?;
            Some(fetch.await)
        });
        let fetched = timeout(MOMENT, task).await.ok().and_then(Result::ok).flatten();
        fetched.unwrap_or_else(|| Err(self.problem("is still reading a moved trace from the bucket")))
    }
}
