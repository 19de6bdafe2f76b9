//! Finding revisions and loading their entries.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::{Arc, Mutex};

use backtrail_model::{Class, HostId, TraceId};
use backtrail_pack::{Block, Content, Evidence, Extent, FILTER_BLOCK, Note, Outline};
use bytes::Bytes;
use foldhash::HashMap;
use futures::future::join_all;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use sbbf_rs_safe::Filter;
use serde_json::json;
use tokio::sync::OnceCell;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::error::Failure;
use crate::{Absence, Revision, Store, Stored, Unavailable};

/// Work on more bytes than this leaves the threads that the store's replication shares.
const INLINE_BYTES: usize = 128 << 10;
/// Blocks up to this size hold several traces, and so are worth keeping for the rest of a request.
const SHARED_BLOCK_BYTES: u32 = 128 << 10;
/// The cache of one request starts again when it holds this many decompressed bytes.
const CACHE_BYTES: usize = 32 << 20;
const ENTRIES_AHEAD: usize = 3;
pub(crate) const NOTES_AT_ONCE: usize = 32;
/// Stands in for a filter that cannot be read. It matches every term, so the trace is examined and not overlooked.
pub(crate) const MATCH_ALL: Bytes = Bytes::from_static(&[0xff; FILTER_BLOCK]);

pub(crate) type Contents = BoxStream<'static, Result<Content, Unavailable>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    Number(usize),
    Latest,
}

#[derive(Default)]
struct Cache {
    blocks: HashMap<(u32, u64, Extent), Arc<OnceCell<Block>>>,
    bytes: usize,
}

/// Reads for one request.
#[derive(Clone)]
pub(crate) struct Reader {
    store: Arc<dyn Store>,
    cache: Arc<Mutex<Cache>>,
}

/// One revision, with its seal loaded.
pub(crate) struct Opened {
    pub trace: TraceId,
    pub latest_revision: usize,
    pub evidence: Evidence,
    pub outline: Outline,
    /// This revision is the last.
    pub revisions: Vec<Revision>,
    seal: Content,
    reader: Reader,
}

impl Reader {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, cache: Arc::default() }
    }

    /// Each trace's revisions, with one call for each shard.
    pub async fn revisions(&self, traces: &[TraceId]) -> Vec<Result<Vec<Revision>, Unavailable>> {
        let mut by_shard = BTreeMap::<u32, (Vec<usize>, Vec<TraceId>)>::new();
        for (place, &trace) in traces.iter().enumerate() {
            let (places, traces) = by_shard.entry(trace.shard(self.store.shards())).or_default();
            places.push(place);
            traces.push(trace);
        }
        let found = join_all(by_shard.iter().map(|(&shard, (_, traces))| self.store.revisions(shard, traces))).await;
        let mut all: Vec<_> = traces.iter().map(|_| Err(Unavailable(String::new()))).collect();
        for ((places, _), found) in by_shard.values().zip(found) {
            places.iter().zip(found).for_each(|(&place, revisions)| all[place] = revisions);
        }
        all
    }

    pub async fn find(&self, trace: TraceId, wanted: Wanted) -> Result<Opened, Failure> {
        let revisions = self.revisions(&[trace]).await.remove(0)?;
        self.choose(trace, revisions, wanted).await
    }

    /// Opens one of a trace's revisions, or says why there is none.
    pub async fn choose(&self, trace: TraceId, mut all: Vec<Revision>, wanted: Wanted) -> Result<Opened, Failure> {
        if all.is_empty() {
            let absence = self.store.absence(trace).await;
            // A trace that commits between the two questions is no longer pending, and must not pass for unknown.
            all = self.revisions(&[trace]).await.remove(0)?;
            if all.is_empty() {
                return Err(self.explain(trace, absence?).await);
            }
        }
        if matches!(wanted, Wanted::Number(number) if number > all.len()) {
            all = self.store.current_revisions(trace).await?;
        }
        match wanted {
            Wanted::Number(number) if !(1..=all.len()).contains(&number) => {
                let why = format!("its latest revision is {}", all.len());
                Err(Failure::absent(trace, "no_such_revision", &why, json!({"latest_revision": all.len()})))
            }
            Wanted::Number(number) => Ok(self.open(trace, all, number).await?),
            Wanted::Latest => {
                let number = all.len();
                Ok(self.open(trace, all, number).await?)
            }
        }
    }

    async fn explain(&self, trace: TraceId, absence: Absence) -> Failure {
        match absence {
            Absence::Unknown => Failure::absent(trace, "unknown", "no trigger for it is known", json!({})),
            Absence::Pending => Failure::absent(trace, "pending", "it is still being collected", json!({})),
            Absence::Expired => Failure::absent(trace, "expired", "it is past retention", json!({})),
            Absence::Refused(refusal) => {
                let host = if refusal.host == HostId::API {
                    Some("api".into())
                } else {
                    let hosts = self.store.fleet().await.unwrap_or_default().hosts;
                    hosts.into_iter().map(|host| host.entry.info.name).find(|name| HostId::of(name) == refusal.host)
                };
                let why = format!("its trigger was refused ({})", refusal.reason.name());
                let fields = json!({"reason": refusal.reason, "class": refusal.class, "host": host});
                Failure::absent(trace, "refused", &why, fields)
            }
        }
    }

    /// Opens revision `number`, from 1, which must be among `all`.
    pub async fn open(&self, trace: TraceId, mut all: Vec<Revision>, number: usize) -> Result<Opened, Unavailable> {
        let latest_revision = all.len();
        all.truncate(number);
        let mut seal = self.content(trace, all[number - 1].seal).await?;
        let evidence = seal.evidence.take().ok_or_else(|| Unavailable("a revision points at a chunk".into()))?;
        let class = evidence.triggers.iter().map(|trigger| trigger.class).max().unwrap_or(Class::Slow);
        let outline = Outline::of(class, &evidence.headline, &evidence.triggers, &evidence.gaps);
        Ok(Opened { trace, latest_revision, evidence, outline, revisions: all, seal, reader: self.clone() })
    }

    async fn content(&self, trace: TraceId, Stored { position, location }: Stored) -> Result<Content, Unavailable> {
        let shard = trace.shard(self.store.shards());
        let is_shared = location.block.len <= SHARED_BLOCK_BYTES;
        let cache = || self.cache.lock().expect("no holder panics");
        let key = (shard, position, location.block);
        let cell = if is_shared { cache().blocks.entry(key).or_default().clone() } else { Arc::default() };
        let load = async || {
            let bytes = self.store.read(shard, position, location.block).await?;
            let block = offload(bytes.len(), move || Block::open(&bytes)).await?;
            if is_shared {
                let mut cache = cache();
                cache.bytes += block.size();
                if cache.bytes > CACHE_BYTES {
                    *cache = Cache::default();
                }
            }
            Ok::<_, Unavailable>(block)
        };
        Ok(cell.get_or_try_init(load).await?.entry(location.slot)?)
    }
}

impl Opened {
    pub fn revision(&self) -> usize {
        self.revisions.len()
    }

    /// Every entry's content in order, a few being loaded ahead.
    pub fn contents(&self) -> Contents {
        self.contents_of(stream::iter(self.earlier_entries()))
    }

    /// The content of the seal, and of the other entries whose filters may hold one of the terms.
    pub fn contents_with_any(&self, hashes: Vec<u64>) -> Contents {
        let (store, hashes) = (self.reader.store.clone(), Arc::new(hashes));
        let shard = self.trace.shard(store.shards());
        let check = move |entry: Stored| {
            let (store, hashes) = (store.clone(), hashes.clone());
            async move {
                let filter = Filter::from_bytes(&entry.filter(&*store, shard).await);
                filter.is_none_or(|filter| hashes.iter().any(|&hash| filter.contains_hash(hash))).then_some(entry)
            }
        };
        self.contents_of(
            stream::iter(self.earlier_entries()).map(check).map(ahead).buffered(NOTES_AT_ONCE).filter_map(ready),
        )
    }

    fn earlier_entries(&self) -> Vec<Stored> {
        Revision::entries_before_last(&self.revisions).collect()
    }

    fn contents_of(&self, earlier: impl Stream<Item = Stored> + Send + 'static) -> Contents {
        let (reader, trace) = (self.reader.clone(), self.trace);
        let load = move |entry| {
            let reader = reader.clone();
            ahead(async move { reader.content(trace, entry).await })
        };
        earlier.map(load).buffered(ENTRIES_AHEAD).chain(stream::iter([Ok(self.seal.clone())])).boxed()
    }
}

impl Stored {
    /// The entry's filter, or [`MATCH_ALL`] if it cannot be read.
    pub(crate) async fn filter(self, store: &dyn Store, shard: u32) -> Bytes {
        let note = store.read(shard, self.position, self.location.note).await.ok();
        note.and_then(|note| Some(note.slice_ref(Note::parse(&note).ok()?.filter))).unwrap_or(MATCH_ALL)
    }
}

/// Runs work on `bytes` bytes: at once if they are few, and otherwise on the blocking pool.
pub(crate) async fn offload<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES { work() } else { blocking(work).await }
}

pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await).await
}

/// Starts work whose result is wanted later. It must be a task: a future that waits its turn in a stream is not
/// polled, and would stall everyone who needs a block that it has begun to load.
pub(crate) fn ahead<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    work: F,
) -> impl Future<Output = T> + Send {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    async { joined(task.await).await }
}

async fn joined<T>(result: Result<T, JoinError>) -> T {
    match result.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
