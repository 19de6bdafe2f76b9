//! Forwarding stored traces to another backend.
//!
//! Each shard's leader reads the shard's commits after a replicated cursor, and moves the cursor once the backend has
//! taken them. The store's log is the only queue, so a slow backend costs no memory and holds up nothing.

mod backend;
mod labelled;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
pub use backend::Config;
use backend::{Backend, Outcome};
use backtrail_model::TraceId;
use backtrail_model::proto::Fields;
use backtrail_node::{Backoff, Metrics, throttled};
use backtrail_pack::Entry;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use labelled::Labelled;
use serde::Serialize;
use serde_json::json;

use crate::otlp::bytes_of;
use crate::reader::ahead;
use crate::spans::{self, Window};
use crate::{Api, Commit, Replica, Revision, Store, Unavailable};

/// Requests stay well under the 4 MiB that many backends allow, unless a single span is larger.
const BATCH_BYTES: usize = 1 << 20;
const COMMITS_AT_ONCE: usize = 32;
const TRACES_AHEAD: usize = 16;
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// The cursor goes through consensus, so it is not saved for every batch.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// What this node has forwarded since it started.
#[derive(Clone, Debug, Default, Serialize)]
struct Progress {
    revisions: u64,
    rejected_spans: u64,
    retries: u64,
    last_error: Option<String>,
    /// For each shard with a backlog, the time of its oldest commit that the backend has not taken.
    #[serde(skip)]
    waiting_since_unix_us: BTreeMap<u32, u64>,
}

impl Progress {
    fn lag_ms(&self, now_unix_us: u64) -> u64 {
        let oldest = self.waiting_since_unix_us.values().min();
        oldest.map_or(0, |oldest| now_unix_us.saturating_sub(*oldest) / 1000)
    }
}

pub(crate) struct Forwarder {
    backend: Backend,
    progress: Mutex<Progress>,
}

impl Forwarder {
    pub fn new(config: Config) -> anyhow::Result<Option<Arc<Self>>> {
        Ok(Backend::new(config)?.map(|backend| Self { backend, progress: Mutex::default() }.into()))
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("no holder panics")
    }

    pub fn export(self: Arc<Self>, metrics: &Metrics, store: Weak<dyn Store>) {
        let revisions = metrics.counter("forwarded_revisions_total", "Revisions that this node has forwarded.");
        let rejected = metrics.counter("forward_rejected_spans_total", "Spans that the backend refused for good.");
        let retries = metrics.counter("forward_retries_total", "Failed attempts to forward, each tried again.");
        let lag = metrics.float_gauge("forward_lag_seconds", "The age of the oldest commit waiting to be forwarded.");
        metrics.on_scrape(move || {
            let progress = self.progress();
            Metrics::advance(&revisions, progress.revisions);
            Metrics::advance(&rejected, progress.rejected_spans);
            Metrics::advance(&retries, progress.retries);
            lag.set(progress.lag_ms(store.upgrade().map_or(0, |store| store.now_unix_us())) as f64 / 1000.0);
        });
    }

    pub async fn run(self: Arc<Self>, api: &Api) {
        let spawn = |shard| {
            let (forwarder, api) = (self.clone(), api.clone());
            ahead(async move { forwarder.follow(&api, shard).await })
        };
        join_all((0..api.store.shards()).map(spawn)).await;
    }

    /// Forwards a shard whenever this node leads it.
    async fn follow(&self, api: &Api, shard: u32) {
        let led = || api.store.replicas().into_iter().find(|replica| replica.shard == shard && replica.leads);
        let mut cursor = 0;
        loop {
            if let Some(Replica { forwarded, .. }) = led() {
                cursor = forwarded.max(cursor);
                let deposed = async {
                    while led().is_some() {
                        tokio::time::sleep(IDLE_INTERVAL).await;
                    }
                };
                tokio::select! {
                    () = deposed => {}
                    () = self.lead(api, shard, &mut cursor, forwarded) => {}
                }
                self.progress().waiting_since_unix_us.remove(&shard);
            }
            tokio::time::sleep(IDLE_INTERVAL).await;
        }
    }

    async fn lead(&self, api: &Api, shard: u32, cursor: &mut u64, mut saved: u64) {
        let (mut backoff, mut saved_at) = (new_backoff(), Instant::now());
        loop {
            match self.step(api, shard, cursor).await {
                Ok(true) => backoff.reset(),
                Ok(false) => tokio::time::sleep(IDLE_INTERVAL).await,
                Err(error) => {
                    self.note_retry(error.0);
                    backoff.wait().await;
                }
            }
            if saved < *cursor && saved_at.elapsed() >= SAVE_INTERVAL {
                saved = api.store.set_forwarded(shard, *cursor).await.map_or(saved, |()| *cursor);
                saved_at = Instant::now();
            }
        }
    }

    /// Forwards some commits, and says whether more are waiting.
    async fn step(&self, api: &Api, shard: u32, cursor: &mut u64) -> Result<bool, Unavailable> {
        let commits = api.store.commits(shard, *cursor, COMMITS_AT_ONCE).await?;
        let (mut batch, mut revisions) = (Vec::new(), 0);
        for (place, commit) in commits.iter().enumerate() {
            if revisions == 0 {
                self.progress().waiting_since_unix_us.insert(shard, commit.committed_unix_us);
            }
            let sent_some = self.add(api, commit, &mut batch).await?;
            revisions += commit.sealed.len() as u64;
            // Ending the batch here means that a failure in a later commit cannot send this one twice.
            if sent_some || place + 1 == commits.len() {
                self.deliver(std::mem::take(&mut batch).into()).await;
                self.progress().revisions += std::mem::take(&mut revisions);
                *cursor = commit.position;
            }
        }
        let has_more = commits.len() == COMMITS_AT_ONCE;
        if !has_more {
            self.progress().waiting_since_unix_us.remove(&shard);
        }
        Ok(has_more)
    }

    /// Adds the spans that are new in a commit's revisions to the batch, and says whether that filled and sent it.
    async fn add(&self, api: &Api, commit: &Commit, batch: &mut Vec<u8>) -> Result<bool, Unavailable> {
        let (seals, reader, mut sent_some) = (commit.seals()?, api.reader(), false);
        let traces: Vec<TraceId> = seals.iter().map(|(entry, _)| entry.trace).collect();
        let open = move |((entry, number), found): ((Entry, u32), Result<Vec<Revision>, Unavailable>)| {
            let reader = reader.clone();
            async move {
                let (all, number) = (found?, number as usize);
                if all.len() < number {
                    throttled!(warn, trace = %entry.trace, "a trace expired before it was forwarded");
                    return Ok(None);
                }
                reader.open(entry.trace, all, number).await.map(Some)
            }
        };
        let found = api.reader().revisions(&traces).await;
        let mut opened = stream::iter(seals.into_iter().zip(found)).map(open).map(ahead).buffered(TRACES_AHEAD).boxed();
        while let Some(opened) = opened.try_next().await? {
            let Some(opened) = opened else { continue };
            let earlier = &opened.revisions[..opened.revision() - 1];
            let window =
                Window { after_entries: earlier.iter().flat_map(Revision::entries).count(), ..Window::default() };
            let mut pieces = spans::render(&opened, window, Labelled::of(&opened));
            while let Some(piece) = pieces.try_next().await? {
                for resource_spans in each_field(&piece) {
                    if batch.len() + resource_spans.len() > BATCH_BYTES {
                        self.deliver(std::mem::take(batch).into()).await;
                        sent_some = true;
                    }
                    batch.extend_from_slice(resource_spans);
                }
            }
        }
        Ok(sent_some)
    }

    /// Returns once the backend has taken the batch or refused it for good. A batch that is refused as bad data or as
    /// too large is halved, until only the spans at fault are lost.
    async fn deliver(&self, batch: Bytes) {
        let (mut waiting, mut backoff) = (vec![batch], new_backoff());
        while let Some(batch) = waiting.pop().filter(|batch| !batch.is_empty()) {
            match self.backend.send(batch.clone()).await {
                Outcome::Accepted { rejected_spans, why } => self.note_rejected(rejected_spans, why),
                Outcome::Rejected { .. } if self.wait_while_all_is_refused(&mut backoff).await => waiting.push(batch),
                Outcome::Rejected { why, blames_data } => match each_field(&batch).count() {
                    count @ 2.. if blames_data => {
                        let half: usize = each_field(&batch).take(count / 2).map(<[u8]>::len).sum();
                        waiting.extend([batch.slice(half..), batch.slice(..half)]);
                    }
                    _ => self.note_rejected(count_spans(&batch), why),
                },
                Outcome::Retry { why, after } => {
                    waiting.push(batch);
                    self.pause(why, backoff.next_delay().max(after)).await;
                }
            }
        }
    }

    /// Returns once the backend takes a request with no spans, and says whether it refused one first.
    ///
    /// Such a refusal is about the address, the token or the backend itself, and not about any trace. Carrying on would
    /// throw away the whole backlog, so forwarding sends nothing but these probes until an operator has mended it.
    async fn wait_while_all_is_refused(&self, backoff: &mut Backoff) -> bool {
        let mut was_refused = false;
        loop {
            match self.backend.probe().await {
                Outcome::Accepted { .. } => return was_refused,
                Outcome::Rejected { why, .. } => {
                    was_refused = true;
                    self.pause(why, backoff.next_delay()).await;
                }
                Outcome::Retry { why, after } => self.pause(why, backoff.next_delay().max(after)).await,
            }
        }
    }

    async fn pause(&self, why: String, delay: Duration) {
        self.note_retry(why);
        tokio::time::sleep(delay).await;
    }

    fn note_retry(&self, why: String) {
        throttled!(warn, why, "forwarding failed, and will be tried again");
        let mut progress = self.progress();
        progress.retries += 1;
        progress.last_error = Some(why);
    }

    fn note_rejected(&self, spans: u64, why: String) {
        if spans > 0 {
            throttled!(warn, spans, why, "the backend refused forwarded spans");
            let mut progress = self.progress();
            progress.rejected_spans = progress.rejected_spans.saturating_add(spans);
            progress.last_error = Some(why);
        }
    }
}

fn new_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(100), Duration::from_secs(10))
}

/// Each field of a message with its tag and length.
fn each_field(message: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut fields = Fields::new(message);
    std::iter::from_fn(move || {
        let before = fields.rest();
        fields.next().map(|_| &before[..before.len() - fields.rest().len()])
    })
}

fn count_spans(batch: &[u8]) -> u64 {
    bytes_of(batch, 1).flat_map(|resource| bytes_of(resource, 2)).flat_map(|scope| bytes_of(scope, 2)).count() as u64
}

pub(crate) async fn status(api: State<Api>) -> Json<serde_json::Value> {
    let Some(progress) = api.forwarder.as_ref().map(|forwarder| forwarder.progress().clone()) else {
        return Json(json!({"enabled": false}));
    };
    let mut status = json!(progress);
    status["enabled"] = true.into();
    status["lag_ms"] = progress.lag_ms(api.store.now_unix_us()).into();
    Json(status)
}
