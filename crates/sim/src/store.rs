//! The store as one replica that never loses a commit: its real decisions, without Raft or disks.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use backtrail_api::{Docket, Entered, Revision};
use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::ruling::Decree;
use backtrail_model::{Attempt, Class, Gap, HostId, RefusalReason, Seal, SpanBuffer, TraceId, Watch};
use backtrail_pack::{Entry, Evidence, Item};
use backtrail_store::fleet::{Dispatcher, Fleet, MemoryShard};
use backtrail_store::shard::{self, Horizon, Key, MemoryCatalog, Placed};
use backtrail_wire::store::{Prior, SealResult, StoreReply, StoreRequest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agenda::{MS, Time};

const IN_MEMORY: &str = "a docket with no archive reads no disk";

/// Each span's ID, and the hash of its host and bytes.
pub type Spans = BTreeSet<(u64, u64)>;

#[derive(Default)]
pub struct Store {
    pub fleet: Fleet,
    pub dispatcher: Dispatcher,
    pub down_until: Time,
    pub flaky_until: Time,
    /// Until this time the disks have no room for this class or a lower one.
    pub full: Option<(Class, Time)>,
    pub catalog: MemoryCatalog,
    /// The entries in its one shard's log.
    position: u64,
    docket: Docket,
    chunks: BTreeMap<(Attempt, u32), Spans>,
    /// The time of each trace's last commit, and its seals.
    latest: BTreeMap<TraceId, (Time, Vec<Evidence>)>,
    shard: MemoryShard,
    /// Each with its time and position.
    watched: Vec<(Time, u64, Entry, Watch)>,
}

/// What a request wrote.
pub enum Written<'a> {
    Seal(Commit<'a>),
    Decree(Vec<Ruled>),
}

/// A seal that was written, with the spans that it adds to its base.
pub struct Commit<'a> {
    pub seal: &'a Seal,
    pub spans: Spans,
    /// Its own, and those that it carries from earlier rulings.
    pub gaps: Vec<Gap>,
}

/// A revision that a decree made.
pub struct Ruled {
    pub trace: TraceId,
    pub gaps: Vec<Gap>,
    /// What those who poll the trace are told.
    pub is_called_complete: bool,
}

fn spans_of(groups: &SpanBuffer) -> Spans {
    let mut spans = Spans::new();
    for group in groups.to_otlp() {
        for field in Fields::new(&group.bytes) {
            let (2, Value::Bytes(span)) = field else { panic!("a span group holds only spans") };
            spans.insert((SpanHead::scan(span).id, xxh3_64_with_seed(span, HostId::of(&group.source.host).0)));
        }
    }
    spans
}

impl Store {
    /// Returns the entry's answer, and whether it was written now.
    fn write(&mut self, entry: Entry, now: Time) -> (SealResult, bool) {
        let refused = self.full.filter(|&(_, until)| now < until).map(|(class, _)| class);
        let admits = Class::ALL.into_iter().find(|&class| Some(class) > refused);
        let Ok(decision) = shard::decide(&self.catalog, std::slice::from_ref(&entry), Horizon::default(), admits);
        if !decision.written.is_empty() {
            self.position += 1;
            self.catalog.insert(Key::of(&entry), Placed::of(&entry, self.position, now));
        }
        (decision.results[0], !decision.written.is_empty())
    }

    fn last_seal(&self, trace: TraceId) -> Option<Revision> {
        let Ok(history) = shard::ruled_history(&self.catalog, &self.docket, trace, Horizon::default());
        history.expect(IN_MEMORY).revisions().pop()
    }

    fn prior(&self, trace: TraceId, now: Time) -> Option<Prior> {
        let ((at, seals), latest) = (self.latest.get(&trace)?, self.last_seal(trace)?);
        let evidence = |number: u32| Ok::<_, Infallible>(seals[number as usize - 1].clone());
        shard::prior((seals.len() as u32, &latest), (now - at) / MS, self.docket.last_position(), evidence).ok()
    }

    fn seal<'a>(&mut self, seal: &'a Seal, now: Time) -> (SealResult, Option<Commit<'a>>) {
        let entry = Item::Seal(seal).entry(<_>::default());
        // The store's client makes this refusal.
        if self.full.is_some_and(|(class, until)| class == Class::Manual && now < until)
            && seal.base > 0
            && !seal.is_correction
        {
            return (SealResult::Refused(RefusalReason::StoreFull), None);
        }
        let (result, is_written) = self.write(entry, now);
        if !is_written {
            return (result, None);
        }
        let mut spans = spans_of(&seal.spans);
        spans.extend((0..seal.chunks).flat_map(|index| &self.chunks[&(seal.attempt, index)]));
        let (trace, (committed, seals)) = (seal.trace, self.latest.entry(seal.trace).or_default());
        *committed = now;
        seals.push(shard::evidence_of(seal));
        self.shard.commits.extend(seal.stored_by.map(|by| (trace, by)));
        self.watched.extend(seal.watch().map(|watch| (now, self.position, entry, watch)));
        (result, self.prior(trace, now).map(|prior| Commit { seal, spans, gaps: prior.gaps }))
    }

    fn rule(&mut self, decree: &Decree, now: Time) -> Vec<Ruled> {
        if self.docket.has(decree).expect(IN_MEMORY) {
            return Vec::new();
        }
        self.position += 1;
        let position = self.position;
        self.docket.enter(&Entered { position, committed_unix_us: now, after: 0, decree: decree.clone() });
        let ruled = |&trace: &TraceId| {
            let last = self.last_seal(trace)?.rulings.pop().filter(|last| last.position == position)?;
            Some(Ruled { trace, gaps: self.prior(trace, now)?.gaps, is_called_complete: last.complete })
        };
        self.latest.keys().filter_map(ruled).collect()
    }

    /// One round of what the fleet's leader does several times a second.
    fn tally(&mut self) {
        let questions = self.fleet.questions(1);
        let answer = self.shard.answer(&questions.by_shard[0], |trace| self.latest.contains_key(&trace));
        if let Some(tally) = questions.draw_up(vec![Some(answer)]) {
            self.fleet.tally(tally);
        }
    }

    pub fn apply<'a>(&mut self, request: &'a StoreRequest, now: Time) -> (Option<StoreReply>, Option<Written<'a>>) {
        let mut written = None;
        let reply = match request {
            StoreRequest::Chunk(chunk) => {
                let (attempt, index) = (chunk.attempt, chunk.index);
                let (result, is_written) = self.write(Item::Chunk(chunk).entry(<_>::default()), now);
                if is_written {
                    self.chunks.insert((attempt, index), spans_of(&chunk.spans));
                }
                let result = if let SealResult::Refused(reason) = result { Err(reason) } else { Ok(()) };
                StoreReply::Chunk { attempt, index, result }
            }
            StoreRequest::Seal(seal) => {
                let (result, commit) = self.seal(seal, now);
                written = commit.map(Written::Seal);
                StoreReply::Seal { attempt: seal.attempt, result }
            }
            StoreRequest::Rule(decree) => {
                written = Some(Written::Decree(self.rule(decree, now)));
                StoreReply::Ruled(decree.serial)
            }
            &StoreRequest::Prior { trace, ticket } => {
                StoreReply::Prior { ticket, prior: self.prior(trace, now).map(Box::new) }
            }
            StoreRequest::Sync(sync) => {
                let sync = &mut sync.clone();
                Dispatcher::screen_goodbyes(&self.fleet, sync);
                self.dispatcher.screen(&self.fleet, sync);
                self.fleet.sync(sync, (crate::UNIX_US + now) / MS);
                self.tally();
                let mut synced = self.dispatcher.answer(&self.fleet, sync, now / MS);
                synced.cluster_version = backtrail_model::version::Version::NEWEST;
                StoreReply::Sync(Box::new(synced))
            }
            StoreRequest::Watched { live, during_unix_us } => {
                let recent = self.watched.iter().filter(|(at, ..)| during_unix_us.contains(&(crate::UNIX_US + at)));
                let seals = recent.map(|(at, position, entry, watch)| {
                    shard::watched(&self.docket, entry, *watch, (*position, crate::UNIX_US + at)).expect(IN_MEMORY)
                });
                StoreReply::Watched(seals.filter(|seal| !live.contains(&seal.sealer)).collect())
            }
            StoreRequest::Pending { .. } => return (None, None),
        };
        (Some(reply), written)
    }
}
