//! Finding revisions and loading their entries.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::{Arc, Mutex, OnceLock};

use backtrail_model::{Category, HostId, Source, SpanGroup, Text, TraceId};
pub(crate) use backtrail_node::blocking;
use backtrail_node::joined;
use backtrail_pack::{Block, Content, Evidence, Extent, FILTER_BLOCK, Note, Outline, salted};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::{FutureExt, join_all};
use futures::stream::{self, BoxStream, Stream, StreamExt};
use sbbf_rs_safe::Filter;
use serde_json::json;
use tokio::sync::{OnceCell, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::doubt::warnings;
use crate::error::Failure;
use crate::json::time_us;
use crate::moved;
use crate::old_names::OldNames;
use crate::{Absence, BlindSpots, Retentions, Revision, Store, Stored, Stretch, Unavailable};

/// Work on more bytes than this leaves the threads that the store's replication shares.
const INLINE_BYTES: usize = 128 << 10;
/// Blocks up to this size hold several traces, and so are worth keeping for the rest of a request.
const SHARED_BLOCK_BYTES: u32 = 176 << 10;
/// A block or seal that is larger than this once decompressed is not kept, however well it was compressed.
const MOST_KEPT_BYTES: usize = 1 << 20;
/// The cache of one request starts again when it holds this many decompressed bytes.
const CACHE_BYTES: usize = 32 << 20;
/// How many larger blocks a node loads at once. Each takes a few MiB meanwhile, before any answer has reserved memory.
pub(crate) const LARGE_LOADS: usize = 16;
const ENTRIES_AHEAD: usize = 3;
/// The usual size of a large trace's entries.
const CHUNK_BYTES: usize = 1 << 20;
const USUAL_SPAN_BYTES: usize = 1 << 10;
pub(crate) const NOTES_AT_ONCE: usize = 32;
/// Stands in for a filter that cannot be read. It matches every term, so the trace is examined and not overlooked.
pub(crate) const MATCH_ALL: Bytes = Bytes::from_static(&[0xff; FILTER_BLOCK]);

pub(crate) type Contents = BoxStream<'static, Result<Content, Unavailable>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    Number(usize),
    Latest,
}

type LoadedOnce = OnceCell<Arc<Block>>;

#[derive(Default)]
struct Cache {
    /// By shard, and the part or else the position of the pack.
    blocks: HashMap<(u32, Result<u32, u64>, Extent), Arc<LoadedOnce>>,
    bytes: usize,
}

/// Reads for one request.
#[derive(Clone)]
pub(crate) struct Reader {
    store: Arc<dyn Store>,
    cache: Arc<Mutex<Cache>>,
    /// The node's [`LARGE_LOADS`].
    large_loads: Arc<Semaphore>,
    old_names: Arc<OldNames>,
    retentions: Arc<OnceLock<Retentions>>,
}

/// One revision, with its seal loaded.
pub(crate) struct Opened {
    pub trace: TraceId,
    /// `None` unless a quorum has confirmed it. There are at least `readable_revisions`.
    pub latest_revision: Option<usize>,
    pub readable_revisions: usize,
    /// See [`Revision::may_have_lost_next`].
    pub may_have_lost_revisions: bool,
    /// The request began before a loss and was sealed after it, so a number may have stood for other spans.
    pub may_have_reused_number: bool,
    pub evidence: Evidence,
    pub outline: Outline,
    /// What its cause waited for, once [looked up](Self::with_dependency).
    pub dependency: Option<Text>,
    /// Set in a revision that was [chosen](Reader::choose), unless its trace is kept.
    pub expires_unix_us: Option<u64>,
    /// Where its cause ran, once [looked up](Self::with_pod).
    pub pod: Option<crate::pod::Pod>,
    /// They end with this revision's seal, and its rulings up to this revision. A [draft](crate::drafts) has none.
    pub revisions: Vec<Revision>,
    /// A large seal is loaded again when its turn comes, so that an answer that waits for memory holds little.
    seal: Option<Content>,
    seal_bytes: usize,
    reader: Reader,
}

impl Reader {
    pub fn new(store: Arc<dyn Store>, large_loads: Arc<Semaphore>, old_names: Arc<OldNames>) -> Self {
        Self { store, cache: Arc::default(), large_loads, old_names, retentions: Arc::default() }
    }

    pub fn retentions(&self) -> &Retentions {
        self.retentions.get_or_init(|| self.store.retentions())
    }

    /// About the most memory that a reader's cache takes for so many traces.
    pub fn cache_bytes(traces: usize) -> u64 {
        (traces * SHARED_BLOCK_BYTES as usize).min(CACHE_BYTES) as u64
    }

    /// Asks one question of each shard's traces, and gives the answers in the traces' order.
    async fn by_shard<T, F>(&self, traces: &[TraceId], ask: impl Fn(u32, Vec<TraceId>) -> F) -> Vec<T>
    where
        F: Future<Output = Vec<T>>,
    {
        let (shards, mut by_shard) = (self.store.shards(), BTreeMap::<u32, Vec<TraceId>>::new());
        traces.iter().for_each(|&trace| by_shard.entry(trace.shard(shards)).or_default().push(trace));
        let asking =
            by_shard.into_iter().map(|(shard, traces)| ask(shard, traces).map(move |all| (shard, all.into_iter())));
        let mut answers: BTreeMap<_, _> = join_all(asking).await.into_iter().collect();
        traces.iter().filter_map(|trace| answers.get_mut(&trace.shard(shards))?.next()).collect()
    }

    pub async fn revisions(&self, traces: &[TraceId]) -> Vec<Result<Vec<Revision>, Unavailable>> {
        self.by_shard(
            traces,
            |shard, traces| async move { self.revisions_for(shard, &traces, Wanted::Number(1)).await },
        )
        .await
    }

    /// For traces that have no revision, whether one may have been lost.
    pub async fn may_have_lost(&self, traces: &[TraceId]) -> Vec<Result<bool, Unavailable>> {
        let ask = |shard, traces: Vec<TraceId>| async move {
            match self.store.may_have_lost(shard, &traces).await {
                Ok(all) => all.into_iter().map(Ok).collect(),
                Err(problem) => vec![Err(problem); traces.len()],
            }
        };
        self.by_shard(traces, ask).await
    }

    /// When each trace was deleted, if it was. Coordinators know nothing of that, and go on collecting its later spans.
    pub async fn deletions(&self, traces: &[TraceId]) -> Vec<Result<Option<u64>, Unavailable>> {
        let Some(moved) = self.store.moved() else { return vec![Ok(None); traces.len()] };
        let ask = |shard, traces: Vec<TraceId>| async move {
            match moved.deletions(shard, &traces).await {
                Ok(all) => all.into_iter().map(Ok).collect(),
                Err(problem) => vec![Err(problem); traces.len()],
            }
        };
        self.by_shard(traces, ask).await
    }

    /// Each trace's revisions, or why it has none.
    pub async fn look_up(&self, traces: &[TraceId], wanted: Wanted) -> Vec<Result<Vec<Revision>, Failure>> {
        self.by_shard(traces, |shard, traces| self.look_up_in(shard, traces, wanted)).await
    }

    /// A numbered revision is the same on any replica that has it, but only a quorum knows which is the latest.
    async fn revisions_for(
        &self,
        shard: u32,
        traces: &[TraceId],
        wanted: Wanted,
    ) -> Vec<Result<Vec<Revision>, Unavailable>> {
        if wanted == Wanted::Latest {
            return moved::current(&*self.store, shard, traces).await;
        }
        moved::with_moved(&*self.store, shard, traces, self.store.revisions(shard, traces).await).await
    }

    async fn look_up_in(
        &self,
        shard: u32,
        traces: Vec<TraceId>,
        wanted: Wanted,
    ) -> Vec<Result<Vec<Revision>, Failure>> {
        let found = self.revisions_for(shard, &traces, wanted).await;
        let mut found: Vec<_> = found.into_iter().map(|one| one.map_err(Failure::from)).collect();
        let places: Vec<_> =
            (0..traces.len()).filter(|&place| found[place].as_ref().is_ok_and(Vec::is_empty)).collect();
        if places.is_empty() {
            return found;
        }
        let absent: Vec<_> = places.iter().map(|&place| traces[place]).collect();
        let (mut absences, deletions) = tokio::join!(self.store.absences(shard, &absent), self.deletions(&absent));
        for (absence, deletion) in absences.iter_mut().flatten().zip(deletions) {
            deletion.into_iter().flatten().for_each(|unix_us| *absence = Absence::Deleted(unix_us));
        }
        // A trace that commits between the two questions is no longer pending, and must not pass for unknown.
        let again = self.revisions_for(shard, &absent, wanted);
        let (again, names) = tokio::join!(again, self.refusers(absences.as_deref().unwrap_or_default()));
        for (nth, (place, revisions)) in places.into_iter().zip(again).enumerate() {
            found[place] = match (revisions, &absences) {
                (Ok(all), _) if !all.is_empty() => Ok(all),
                (Ok(_), Ok(absences)) => Err(explain(traces[place], &absences[nth], &names)),
                (Ok(_), Err(problem)) => Err(problem.clone().into()),
                (Err(problem), _) => Err(problem.into()),
            };
        }
        found
    }

    /// The names of the hosts whose triggers were refused, as far as they can be had.
    async fn refusers(&self, absences: &[Absence]) -> HashMap<HostId, Text> {
        let host = |absence: &Absence| if let Absence::Refused(refusal) = absence { Some(refusal.host) } else { None };
        let hosts: Vec<_> = absences.iter().filter_map(host).filter(|&host| host != HostId::API).collect();
        let names = if hosts.is_empty() { Ok(Vec::new()) } else { self.store.host_names(hosts.clone()).await };
        let named = hosts.into_iter().zip(names.unwrap_or_default()).filter_map(|(host, name)| Some((host, name?)));
        named.chain([(HostId::API, "api".into())]).collect()
    }

    pub async fn find(&self, trace: TraceId, wanted: Wanted) -> Result<Opened, Failure> {
        let revisions = self.look_up(&[trace], wanted).await.remove(0)?;
        match self.choose(trace, revisions, wanted).await {
            // The read itself may have shown the store that a revision is lost.
            Err(Failure::Unavailable(_)) if self.has_lost_part(trace).await => {
                self.choose(trace, self.look_up(&[trace], wanted).await.remove(0)?, wanted).await
            }
            opened => opened,
        }
    }

    /// Opens the revision that a trace's seal made. Seals count from 1.
    pub async fn find_seal(&self, trace: TraceId, seal: usize) -> Result<Opened, Failure> {
        let all = self.revisions(&[trace]).await.remove(0)?;
        let rulings: usize = all.iter().take(seal - 1).map(|revision| revision.rulings.len()).sum();
        self.find(trace, Wanted::Number(seal + rulings)).await
    }

    /// Whether the store has no revision of a trace that had one, or may have lost a later one.
    pub async fn has_lost_part(&self, trace: TraceId) -> bool {
        let revisions = self.revisions(&[trace]).await.remove(0);
        revisions.is_ok_and(|all| all.last().is_none_or(|last| last.may_have_lost_next))
    }

    /// Opens one of a stored trace's revisions, or says that there is no such one.
    pub async fn choose(&self, trace: TraceId, mut all: Vec<Revision>, wanted: Wanted) -> Result<Opened, Failure> {
        if matches!(wanted, Wanted::Number(number) if number > Revision::count_numbered(&all)) {
            all = moved::current(&*self.store, trace.shard(self.store.shards()), &[trace]).await.remove(0)?;
        }
        let (count, latest) = (Revision::count_numbered(&all), Revision::count(&all));
        let wants_later = !matches!(wanted, Wanted::Number(number) if number <= count);
        if wants_later && all.iter().any(|revision| revision.is_unconfirmed) {
            return Err(Unavailable(format!("a lost log entry may have held its revision {}", count + 1)).into());
        }
        let number = match wanted {
            Wanted::Number(_) if wants_later && all.last().is_some_and(|last| last.may_have_lost_next) => {
                let why = format!("it has {count} revisions, and the store may have lost later ones");
                return Err(Failure::absent(trace, "maybe_lost", &why, json!({"readable_revisions": count})));
            }
            Wanted::Number(number) if !(1..=count).contains(&number) => {
                let why = format!("its latest revision is {count}");
                return Err(Failure::absent(trace, "no_such_revision", &why, json!({"latest_revision": count})));
            }
            Wanted::Number(number) => number,
            Wanted::Latest => latest,
        };
        let mut opened = self.open(trace, all.clone(), number).await?;
        opened.expires_unix_us = self.expiry(all, &opened).await;
        Ok(opened)
    }

    /// Opens revision `number`, from 1, which must be among `all`.
    pub async fn open(&self, trace: TraceId, mut all: Vec<Revision>, number: usize) -> Result<Opened, Unavailable> {
        let readable_revisions = Revision::count_numbered(&all);
        let may_have_lost_revisions = all.last().is_some_and(|last| last.may_have_lost_next);
        let is_confirmed = !may_have_lost_revisions && all.iter().all(|revision| !revision.is_unconfirmed);
        let latest_revision = is_confirmed.then_some(readable_revisions);
        let earlier_loss_unix_us = all.last().and_then(|last| last.earlier_loss_unix_us);
        Revision::truncate(&mut all, number);
        let last = all.last().expect("revisions count from 1");
        let mut seal = self.content(trace, last.seal).await?;
        let mut evidence = seal.evidence.take().ok_or_else(|| Unavailable("a revision points at a chunk".into()))?;
        // Only coordinators read the skeleton, and a large trace's takes megabytes.
        evidence.skeleton = Vec::new();
        evidence.rename(&self.old_names.renamings(&*self.store, trace.shard(self.store.shards()), &all).await?);
        last.changes().for_each(|change| evidence.take_ruling(change));
        let evidence = self.with_earlier_stays(trace, &all, evidence).await?;
        let outline = evidence.outline();
        let seal_bytes = held_bytes(&seal);
        let is_small = last.seal.location.block.len <= SHARED_BLOCK_BYTES && seal_bytes <= MOST_KEPT_BYTES;
        let seal = is_small.then_some(seal);
        let mut opened = Opened {
            trace,
            latest_revision,
            readable_revisions,
            may_have_lost_revisions,
            may_have_reused_number: false,
            dependency: None,
            expires_unix_us: None,
            pod: None,
            evidence,
            outline,
            revisions: all,
            seal,
            seal_bytes,
            reader: self.clone(),
        };
        opened.may_have_reused_number = earlier_loss_unix_us.is_some_and(|loss| opened.had_begun_by(loss));
        Ok(opened)
    }

    pub fn open_draft(&self, trace: TraceId, evidence: Evidence, spans: Vec<SpanGroup>) -> Opened {
        let seal = Content { evidence: None, spans };
        Opened {
            trace,
            latest_revision: None,
            readable_revisions: 0,
            may_have_lost_revisions: false,
            may_have_reused_number: false,
            dependency: None,
            expires_unix_us: None,
            pod: None,
            outline: evidence.outline(),
            evidence,
            revisions: Vec::new(),
            seal_bytes: held_bytes(&seal),
            seal: Some(seal),
            reader: self.clone(),
        }
    }

    /// A seal's evidence as it was stored, without the cost of its block's spans.
    pub async fn evidence(&self, trace: TraceId, entry @ Stored { location, .. }: Stored) -> Option<Evidence> {
        let _permit =
            if location.block.len <= SHARED_BLOCK_BYTES { None } else { self.large_loads.acquire().await.ok() };
        let bytes = entry.block(&*self.store, trace.shard(self.store.shards())).await.ok()?;
        offload(bytes.len(), move || backtrail_pack::Entries::open(&bytes)?.evidence(location.slot)).await.ok()?
    }

    pub async fn content(&self, trace: TraceId, entry: Stored) -> Result<Content, Unavailable> {
        let Stored { position, location } = entry;
        let shard = trace.shard(self.store.shards());
        let is_shared = location.block.len <= SHARED_BLOCK_BYTES;
        let cache = || self.cache.lock().expect("no holder panics");
        let key = (shard, entry.part().ok_or(position), location.block);
        let cell = if is_shared { cache().blocks.entry(key).or_default().clone() } else { Arc::default() };
        let load = async || {
            let _permit = if is_shared { None } else { self.large_loads.acquire().await.ok() };
            let bytes = entry.block(&*self.store, shard).await?;
            let block = offload(bytes.len(), move || Block::open(&bytes)).await?;
            if block.size() > MOST_KEPT_BYTES {
                cache().blocks.remove(&key);
            } else if is_shared {
                let mut cache = cache();
                cache.bytes += block.size();
                if cache.bytes > CACHE_BYTES {
                    *cache = Cache::default();
                }
            }
            Ok::<_, Unavailable>(Arc::new(block))
        };
        let block = Arc::clone(cell.get_or_try_init(load).await?);
        Ok(offload(block.entry_size(location.slot), move || block.entry(location.slot)).await?)
    }
}

fn explain(trace: TraceId, absence: &Absence, names: &HashMap<HostId, Text>) -> Failure {
    match absence {
        Absence::Unknown => Failure::absent(trace, "unknown", "no trigger for it is known", json!({})),
        Absence::UnknownDespite(BlindSpots { stretches, stretch_count, unnamed_refusals_until_unix_ms }) => {
            let time = |unix_ms: u64| time_us(unix_ms.saturating_mul(1000));
            let show = |(host, it): &(Text, Stretch)| json!({"host": host, "from": it.from_unix_ms.map(time), "to": time(it.to_unix_ms)});
            let until = unnamed_refusals_until_unix_ms.map(time);
            let unreported = stretches.first().map(|(host, _)| {
                let others = if *stretch_count > 1 {
                    format!(" or in {} other outages", stretch_count - 1)
                } else {
                    String::new()
                };
                format!("have gone unreported in an outage of {host}{others}")
            });
            let unnamed =
                until.as_ref().map(|until| format!("be among refusals up to {until} whose IDs were not kept"));
            let caveat = format!("one may {}", Vec::from_iter(unreported.into_iter().chain(unnamed)).join(", or "));
            let fields = json!({
                "caveat": caveat, "unreported": Vec::from_iter(stretches.iter().map(show)),
                "unreported_count": stretch_count, "unnamed_refusals_until": until,
            });
            Failure::absent(trace, "unknown", &format!("no trigger for it is known, but {caveat}"), fields)
        }
        Absence::Pending => Failure::absent(trace, "pending", "it is still being collected", json!({})),
        Absence::Awaiting(hosts) => {
            let why = format!("no host that answers has it, but a silent one may ({})", hosts.join(", "));
            Failure::absent(trace, "pending", &why, json!({"awaited_hosts": hosts}))
        }
        Absence::MaybeLost => {
            let why =
                "no trigger for it is known, but it may have been lost with abandoned store nodes or in a restore";
            Failure::absent(trace, "maybe_lost", why, json!({}))
        }
        Absence::Expired => Failure::absent(trace, "expired", "it is past retention", json!({})),
        Absence::Deleted(unix_us) => {
            Failure::absent(trace, "deleted", "it was deleted", json!({"deleted_at": time_us(*unix_us)}))
        }
        Absence::Refused(refusal) => {
            let why = format!("its trigger was refused ({})", refusal.reason.name());
            let class = if refusal.host == HostId::BASELINE { Category::Baseline.name() } else { refusal.class.name() };
            let fields = json!({"reason": refusal.reason, "class": class, "host": names.get(&refusal.host)});
            Failure::absent(trace, "refused", &why, fields)
        }
    }
}

impl Opened {
    pub fn is_draft(&self) -> bool {
        self.revisions.is_empty()
    }

    pub fn revision(&self) -> usize {
        Revision::count(&self.revisions)
    }

    pub fn committed_unix_us(&self) -> u64 {
        self.revisions.iter().flat_map(Revision::verdicts).next_back().map_or(0, |(unix_us, _)| unix_us)
    }

    /// Its gaps as [lines of text](warnings), after its [`Self::loss_warning`].
    pub fn warnings(&self) -> impl Iterator<Item = (u64, String)> {
        self.loss_warning().map(|text| (0, text.into())).into_iter().chain(warnings(&self.evidence, &self.outline))
    }

    pub fn loss_warning(&self) -> Option<&'static str> {
        let reused = "the store may have lost a revision of this trace, and used its number again";
        let later = "the store may have lost a later revision of this trace";
        self.may_have_lost_revisions.then_some(later).or(self.may_have_reused_number.then_some(reused))
    }

    fn had_begun_by(&self, unix_us: u64) -> bool {
        (self.searched_outline().start_unix_ns / 1000).min(self.revisions[0].committed_unix_us) <= unix_us
    }

    /// The outline by which search finds and lists it.
    pub fn searched_outline(&self) -> Outline {
        let Some((first, last)) = self.revisions.first().zip(self.revisions.last()) else {
            return backtrail_query::drafts::as_searched(
                self.outline,
                &self.evidence.headline,
                self.evidence.as_of_unix_us,
            );
        };
        self.outline.on_stores_clock(&self.evidence.headline).as_stored(first.committed_unix_us, last.committed_unix_us)
    }

    pub fn entries(&self) -> Entries {
        let large_seal = self.revisions.last().map(|revision| revision.seal).filter(|_| self.seal.is_none());
        let stored = Revision::entries_before_last(&self.revisions).chain(large_seal).collect();
        Entries { reader: self.reader.clone(), trace: self.trace, stored, seal: self.seal.clone() }
    }

    /// About the memory of the entries that are loaded at once and of their output, which is twice an entry's size.
    pub fn working_bytes(&self) -> u64 {
        let chunks = Revision::entries_before_last(&self.revisions).take(ENTRIES_AHEAD).count();
        3 * (self.seal_bytes + chunks * self.usual_entry_bytes()) as u64
    }

    /// Whether its spans may be read for its head, which takes none of the readers' budget. One chunk can have a span of 16 MiB.
    pub fn is_small(&self) -> bool {
        let has_chunks = self.revisions.iter().any(|revision| !revision.chunks.is_empty());
        !has_chunks && self.outline.spans <= 10_000 && self.seal_bytes <= 2 * CHUNK_BYTES
    }

    /// The largest entry that [`Self::working_bytes`] allows for. A chunk passes its usual size by up to a span.
    pub fn largest_entry_bytes(&self) -> usize {
        self.seal_bytes.max(2 * self.usual_entry_bytes())
    }

    /// The earlier revisions of a small trace are small too, so that many of its readers fit in the budget.
    fn usual_entry_bytes(&self) -> usize {
        let has_chunks = self.revisions.iter().any(|revision| !revision.chunks.is_empty());
        let by_spans = (self.outline.spans as usize).saturating_mul(USUAL_SPAN_BYTES);
        if has_chunks { CHUNK_BYTES } else { by_spans.clamp(CHUNK_BYTES / 32, CHUNK_BYTES) }
    }

    /// Every entry's content in order, a few being loaded ahead.
    pub fn contents(&self) -> Contents {
        self.entries().contents_from(0)
    }

    /// The content of the seal if it is loaded, and of the other entries whose filters may hold one of the terms.
    pub fn contents_with_any(&self, hashes: Vec<u64>) -> Contents {
        let (store, hashes) = (self.reader.store.clone(), Arc::new(hashes));
        let (trace, shard) = (self.trace, self.trace.shard(store.shards()));
        let check = move |entry: Stored| {
            let (store, hashes) = (store.clone(), hashes.clone());
            async move {
                let filter = Filter::from_bytes(&entry.filter(&*store, shard).await);
                filter
                    .is_none_or(|filter| hashes.iter().any(|&hash| filter.contains_hash(salted(hash, trace))))
                    .then_some(entry)
            }
        };
        let entries = self.entries();
        let checks = stream::iter(entries.stored.clone()).map(check).map(ahead);
        entries.load(checks.buffered(NOTES_AT_ONCE).filter_map(ready))
    }
}

/// A revision's entries, which can be loaded from any one on.
pub(crate) struct Entries {
    reader: Reader,
    trace: TraceId,
    stored: Vec<Stored>,
    /// It follows `stored`, if it is not among them.
    seal: Option<Content>,
}

impl Entries {
    /// About the memory of so large an entry, of those that are loaded ahead of it, and of its output.
    pub fn working_bytes(entry_bytes: usize) -> u64 {
        ((1 + ENTRIES_AHEAD + 2) * entry_bytes) as u64
    }

    /// The contents in order, a few being loaded ahead.
    pub fn contents_from(&self, first: usize) -> Contents {
        self.load(stream::iter(self.stored[first..].to_vec()))
    }

    fn load(&self, stored: impl Stream<Item = Stored> + Send + 'static) -> Contents {
        let (reader, trace) = (self.reader.clone(), self.trace);
        let load = move |entry| {
            let reader = reader.clone();
            ahead(async move { reader.content(trace, entry).await })
        };
        let loaded = stored.map(load).buffered(ENTRIES_AHEAD);
        loaded.chain(stream::iter(self.seal.clone().map(Ok))).boxed()
    }
}

impl Stored {
    /// The entry's filter, or [`MATCH_ALL`] if it cannot be read or has an earlier release's terms.
    pub(crate) async fn filter(self, store: &dyn Store, shard: u32) -> Bytes {
        if self.part().is_some() {
            return MATCH_ALL;
        }
        let note = store.read(shard, self.position, self.location.note).await.ok();
        note.and_then(|note| Some(note.slice_ref(Note::parse(&note).ok().filter(|it| !it.is_outdated)?.filter)))
            .unwrap_or(MATCH_ALL)
    }
}

fn source_bytes(source: &Source) -> usize {
    source.resource.len() + source.scope.len() + source.resource_schema_url.len() + source.scope_schema_url.len()
}

/// The memory of an entry's spans and sources.
pub(crate) fn held_bytes(content: &Content) -> usize {
    let mut seen = HashSet::default();
    let sources = content.spans.iter().map(|group| &group.source).filter(|source| seen.insert(Arc::as_ptr(source)));
    content.size() + sources.map(|source| source_bytes(source)).sum::<usize>()
}

/// About the size of an entry as OTLP, where each group repeats its source.
pub(crate) fn unpacked_bytes(content: &Content) -> usize {
    content.size() + content.spans.iter().map(|group| source_bytes(&group.source)).sum::<usize>()
}

/// Runs work on `bytes` bytes: at once if they are few, and otherwise on the blocking pool.
pub(crate) async fn offload<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES { work() } else { blocking(work).await }
}

/// Starts work whose result is wanted later. It must be a task: a future that waits its turn in a stream is not
/// polled, and would stall everyone who needs a block that it has begun to load.
pub(crate) fn ahead<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    work: F,
) -> impl Future<Output = T> + Send {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    async { joined(task.await).await }
}
