//! Reads one shard's commits in order, and sends their new spans.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use backtrail_archive::Marks;
use backtrail_model::TraceId;
use futures::future::{OptionFuture, join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::backend::Failure;
use super::labelled::{Labelled, probe};
use super::news::{Found, Parts};
use super::outbox::{Origin, Outbox, Request, new_backoff};
use super::request::{count_spans, each_field, traces_in, without};
use super::unsettled::Unsettled;
use super::{Forwarder, IDLE_INTERVAL};
use crate::reader::ahead;
use crate::spans::{self, Window};
use crate::{Api, Commit, Revision, Unavailable};

/// Requests stay well under the 4 MiB that many backends allow, unless a single span is larger.
const BATCH_BYTES: usize = 1 << 20;
const COMMITS_AT_ONCE: usize = 32;
const TRACES_AHEAD: usize = 16;
/// A failed request may hang each time, so a backlog gets this many times as long as sending it again took.
const BACKLOG_SHARE: u32 = 3;

type Wanted = (TraceId, Vec<Revision>, Found);

/// What a shard's sender shares with the tasks beside it.
pub(super) struct Shard<'a> {
    pub forwarder: &'a Forwarder,
    pub api: &'a Api,
    pub number: u32,
    /// The backend has taken every commit up to this position.
    pub cursor: AtomicU64,
    /// A request that waits has spans of an expired commit, and of later ones.
    pub holds_expired: AtomicBool,
}

impl Shard<'_> {
    /// It fails while the replica is being opened again.
    fn marks(&self) -> Result<Arc<Marks>, Unavailable> {
        self.api.store.moved().map_or(Ok(Arc::default()), |moved| moved.marks(self.number))
    }
}

pub(super) struct Sender<'a> {
    shard: &'a Shard<'a>,
    outbox: Outbox,
    /// Spans that have not been sent once, and the first and last commit among them.
    batch: Vec<u8>,
    batch_origin: Option<Origin>,
    last_position: u64,
    /// The commit that is being read or could not be.
    reading: Option<Origin>,
    /// The last commit that has been read.
    read_through: u64,
    /// By position, the trace of each revision that has been read and is after the cursor.
    unconfirmed: BTreeMap<u64, Vec<TraceId>>,
    unsettled: Unsettled,
}

impl<'a> Sender<'a> {
    pub fn new(shard: &'a Shard<'a>) -> Self {
        let (outbox, batch, unconfirmed) = (Outbox::new(Instant::now()), Vec::new(), BTreeMap::new());
        let read_through = shard.cursor.load(Relaxed);
        let (batch_origin, reading, unsettled) = (None, None, Unsettled::after(read_through));
        Self { shard, outbox, batch, batch_origin, reading, last_position: 0, read_through, unconfirmed, unsettled }
    }

    /// Once told to stop, it ends at a commit's end, so that the next leader sends nothing twice.
    pub async fn run(mut self, stop: &CancellationToken) {
        let (mut backoff, mut resend_at) = (new_backoff(), Instant::now());
        while !stop.is_cancelled() {
            let began_at = Instant::now();
            let has_resent = began_at >= resend_at && self.resend_one().await;
            if has_resent {
                resend_at = Instant::now() + began_at.elapsed() * BACKLOG_SHARE;
            }
            let has_more = self.step(stop).await;
            if !matches!(has_more, Ok(true)) {
                self.flush().await;
                resend_at = began_at;
            }
            match has_more {
                Ok(false) if !has_resent => _ = stop.run_until_cancelled(sleep(IDLE_INTERVAL)).await,
                Ok(_) => backoff.reset(),
                Err(error) => {
                    self.shard.forwarder.progress().note_retry(error.0);
                    stop.run_until_cancelled(backoff.wait()).await;
                }
            }
        }
        self.flush().await;
    }

    /// Reads some commits, and says whether more are waiting.
    async fn step(&mut self, stop: &CancellationToken) -> Result<bool, Unavailable> {
        let Shard { api, number, forwarder, .. } = self.shard;
        let commits = api.store.commits(*number, self.read_through, COMMITS_AT_ONCE).await?;
        self.reading = None;
        for commit in commits.iter().take_while(|_| !stop.is_cancelled()) {
            let origin = Origin { position: commit.position, committed_unix_us: commit.committed_unix_us };
            self.reading = Some(origin);
            self.unconfirmed.insert(origin.position, Vec::new());
            self.confirm();
            let unsent = self.batch.len();
            let (revisions, has_sent) = self.add(commit, origin).await.inspect_err(|_| {
                // The commit is read again, so its spans must not stay in the batch.
                self.batch.truncate(if self.batch_origin == Some(origin) { 0 } else { unsent });
                self.unconfirmed.remove(&origin.position);
            })?;
            (self.reading, self.read_through) = (None, commit.position);
            forwarder.progress().note_expired((commit.sealed.len() as u64).saturating_sub(revisions));
            // Otherwise the cursor could not pass this commit until the next batch was full.
            if has_sent {
                self.flush().await;
            }
        }
        Ok(commits.len() == COMMITS_AT_ONCE)
    }

    /// Adds what is new in a commit to the batch. Returns how many of its revisions had not expired, and whether a
    /// full batch was sent.
    async fn add(&mut self, commit: &Commit, origin: Origin) -> Result<(u64, bool), Unavailable> {
        if commit.position <= self.shard.expired_through() {
            return Ok((0, false));
        }
        let (mut parts, mut revisions, mut has_sent) = (Parts::of(commit, &self.unsettled), 0, false);
        while let Some(news) = parts.next(&*self.shard.api.store, self.shard.number).await? {
            let traces: Vec<TraceId> = news.iter().map(|&(trace, _)| trace).collect();
            let mut wanted = Vec::new();
            for ((trace, news), all) in news.into_iter().zip(self.shard.api.reader().revisions(&traces).await) {
                let all = all?;
                revisions += u64::from(all.is_empty() && self.shard.marks()?.is_deleted(trace));
                wanted.extend(news.find(&all).filter(|_| parts.is_new(trace, &all)).map(|found| (trace, all, found)));
            }
            revisions += wanted.len() as u64;
            has_sent |= self.add_revisions(wanted, origin).await?;
        }
        self.unsettled.note(commit)?;
        Ok((revisions, has_sent))
    }

    /// Returns whether a full batch was sent.
    async fn add_revisions(&mut self, wanted: Vec<Wanted>, origin: Origin) -> Result<bool, Unavailable> {
        let (reader, mut has_sent) = (self.shard.api.reader(), false);
        let open = move |(trace, all, found): Wanted| {
            let reader = reader.clone();
            async move {
                let before = found.needs_new_doubt.then(|| reader.open(trace, all.clone(), found.revision - 1));
                let before = OptionFuture::from(before).await.transpose()?;
                let opened = reader.open(trace, all, found.revision).await?;
                let is_news = before.is_none_or(|before| before.outline.doubt() != opened.outline.doubt());
                Ok::<_, Unavailable>(is_news.then_some((opened, found.seals_sent)))
            }
        };
        let mut opened = stream::iter(wanted).map(open).map(ahead).buffered(TRACES_AHEAD).boxed();
        while let Some(news) = opened.try_next().await? {
            let Some((opened, sent)) = news else { continue };
            self.unconfirmed.entry(origin.position).or_default().push(opened.trace);
            let earlier = &opened.revisions[..sent];
            let window =
                Window { after_entries: earlier.iter().flat_map(Revision::entries).count(), ..Window::default() };
            let mut pieces = spans::render(&opened, window, Labelled::of(&opened));
            while let Some(piece) = pieces.try_next().await? {
                for resource_spans in each_field(&piece) {
                    if self.batch.len() + resource_spans.len() > BATCH_BYTES {
                        self.flush().await;
                        has_sent = true;
                    }
                    self.batch_origin.get_or_insert(origin);
                    self.last_position = origin.position;
                    self.batch.extend_from_slice(resource_spans);
                }
            }
        }
        Ok(has_sent)
    }

    /// Sends the batch once, and returns when the outbox has room for another.
    async fn flush(&mut self) {
        let body = std::mem::take(&mut self.batch);
        if let Some(origin) = self.batch_origin.filter(|_| !body.is_empty()) {
            self.wait_out_pause().await;
            self.send(vec![Request::new(body.into(), origin, self.last_position)]).await;
        }
        self.batch_origin = None;
        self.confirm();
        while !self.outbox.has_room() {
            if !self.resend_one().await {
                sleep(IDLE_INTERVAL).await;
            }
        }
    }

    async fn resend_one(&mut self) -> bool {
        self.wait_out_pause().await;
        let round = self.outbox.take_round(Instant::now());
        if round.is_empty() {
            return false;
        }
        self.send(round).await;
        self.confirm();
        true
    }

    async fn wait_out_pause(&mut self) {
        self.drop_expired();
        while let Some(rest) = self.outbox.paused_until.checked_duration_since(Instant::now()) {
            sleep(rest.min(IDLE_INTERVAL)).await;
            self.drop_expired();
        }
    }

    /// Counts the revisions that expired in the outbox. If they were kept, a restart would lose them uncounted.
    fn drop_expired(&mut self) {
        if self.outbox.oldest().is_none() {
            return;
        }
        let (horizon, mut expired) = (self.shard.expired_through(), 0);
        for request in self.outbox.take_through(horizon) {
            let unsent: HashSet<TraceId> = traces_in(&request.body).collect();
            for (_, traces) in self.unconfirmed.range_mut(request.positions()) {
                expired += traces.extract_if(.., |trace| unsent.contains(trace)).count() as u64;
            }
        }
        self.shard.holds_expired.fetch_or(self.outbox.oldest().is_some_and(|it| it.position <= horizon), Relaxed);
        self.shard.forwarder.progress().note_expired(expired);
        self.confirm();
    }

    /// Sends the requests side by side, without the traces that have been deleted since they were read.
    async fn send(&mut self, mut round: Vec<Request>) {
        let marks = loop {
            match self.shard.marks() {
                Ok(marks) => break marks,
                Err(_) => sleep(IDLE_INTERVAL).await,
            }
        };
        for request in round.iter_mut().filter(|_| !marks.is_empty()) {
            request.body = without(&request.body, |trace| marks.is_deleted(trace)).unwrap_or(request.body.clone());
        }
        round.retain(|request| !request.body.is_empty());
        let Shard { forwarder, api, .. } = self.shard;
        let send = async |request: Request| match forwarder.backend.send(request.body.clone()).await {
            Ok(taken) => {
                let mut progress = forwarder.progress();
                progress.takings.add_request(&request, Instant::now());
                progress.note_rejected(taken.rejected_spans, taken.why);
                None
            }
            Err(failure) => Some((request, failure)),
        };
        let failed: Vec<(Request, Failure)> =
            join_all(round.into_iter().map(send)).await.into_iter().flatten().collect();
        let takings = forwarder.progress().takings;
        let probes =
            failed.iter().map(|(request, failure)| request.probes_needed(failure, &takings, Instant::now())).max();
        for _ in 0..probes.unwrap_or(0) {
            let answer = forwarder.backend.send(probe(api.store.now_unix_us())).await;
            forwarder.progress().takings.add_probe(answer.err().as_ref(), Instant::now());
        }
        let mut progress = forwarder.progress();
        progress
            .takings
            .add_round(failed.iter().filter(|(request, _)| count_spans(&request.body) > 1).count(), Instant::now());
        for (request, failure) in failed {
            let spans = count_spans(&request.body);
            match self.outbox.gives_up(request, &failure, progress.takings, Instant::now()) {
                true => progress.note_rejected(spans, failure.why),
                false => progress.note_retry(failure.why),
            }
        }
    }

    /// Moves the cursor past the commits of which nothing is left to send.
    fn confirm(&mut self) {
        let oldest = [self.outbox.oldest(), self.batch_origin, self.reading].into_iter().flatten().min();
        let mut progress = self.shard.forwarder.progress();
        for (position, traces) in self.unconfirmed.extract_if(..oldest.map_or(u64::MAX, |it| it.position), |_, _| true)
        {
            progress.revisions += traces.len() as u64;
            self.shard.cursor.store(position, Relaxed);
        }
        match oldest {
            Some(oldest) => progress.waiting_since_unix_us.insert(self.shard.number, oldest.committed_unix_us),
            None => progress.waiting_since_unix_us.remove(&self.shard.number),
        };
    }
}
