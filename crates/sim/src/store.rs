//! The store as one replica that never loses a commit: its real decisions, without Raft or disks.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::{Attempt, Class, HostId, Seal, SpanGroup, TraceId};
use backtrail_pack::{Entry, Part};
use backtrail_store::fleet::{Dispatcher, Fleet, MemoryShard};
use backtrail_store::shard::{self, Horizon, Key, MemoryCatalog, Placed};
use backtrail_wire::store::{Prior, SealResult, StoreReply, StoreRequest, Watched};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agenda::{MS, Time};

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
    chunks: BTreeMap<(Attempt, u32), Spans>,
    latest: BTreeMap<TraceId, (Time, Prior)>,
    shard: MemoryShard,
    watched: Vec<(Time, Watched)>,
}

/// A seal that was written, with the spans that it adds to its base.
pub struct Commit<'a> {
    pub seal: &'a Seal,
    pub spans: Spans,
}

fn spans_of(groups: &[SpanGroup]) -> Spans {
    let mut spans = Spans::new();
    for group in groups.iter().cloned().map(backtrail_pack::as_otlp) {
        for field in Fields::new(&group.bytes) {
            let (2, Value::Bytes(span)) = field else { panic!("a span group holds only spans") };
            spans.insert((SpanHead::scan(span).id, xxh3_64_with_seed(span, HostId::of(&group.source.host).0)));
        }
    }
    spans
}

impl Store {
    /// Returns the entry's answer, and whether it was written now.
    fn write(&mut self, trace: TraceId, attempt: Attempt, class: Class, part: Part, now: Time) -> (SealResult, bool) {
        let entry = Entry { trace, attempt, class, part, complete: false, location: Default::default() };
        let refused = self.full.filter(|&(_, until)| now < until).map(|(class, _)| class);
        let admits = Class::ALL.into_iter().find(|&class| Some(class) > refused);
        let Ok(decision) = shard::decide(&self.catalog, std::slice::from_ref(&entry), Horizon::default(), admits);
        if !decision.written.is_empty() {
            self.catalog.insert(Key::of(&entry), Placed::of(&entry, now, now));
        }
        (decision.results[0], !decision.written.is_empty())
    }

    /// One round of what the fleet's leader does several times a second.
    fn tally(&mut self) {
        let questions = self.fleet.questions(1);
        let answer = self.shard.answer(&questions.by_shard[0], |trace| self.latest.contains_key(&trace));
        if let Some(tally) = questions.draw_up(vec![Some(answer)]) {
            self.fleet.tally(tally);
        }
    }

    pub fn apply<'a>(&mut self, request: &'a StoreRequest, now: Time) -> (Option<StoreReply>, Option<Commit<'a>>) {
        let mut commit = None;
        let reply = match request {
            StoreRequest::Chunk(chunk) => {
                let (attempt, index) = (chunk.attempt, chunk.index);
                let (result, is_written) = self.write(chunk.trace, attempt, chunk.class, Part::Chunk { index }, now);
                if is_written {
                    self.chunks.insert((attempt, index), spans_of(&chunk.spans));
                }
                let result = if let SealResult::Refused(reason) = result { Err(reason) } else { Ok(()) };
                StoreReply::Chunk { attempt, index, result }
            }
            StoreRequest::Seal(seal) => {
                let part = Part::Seal { base: seal.base, chunks: seal.chunks };
                let (result, is_written) = self.write(seal.trace, seal.attempt, seal.class, part, now);
                if is_written {
                    let mut spans = spans_of(&seal.spans);
                    spans.extend((0..seal.chunks).flat_map(|index| &self.chunks[&(seal.attempt, index)]));
                    let Seal { triggers, trigger_count, gaps, headline, skeleton, .. } = (**seal).clone();
                    let mut skeletons =
                        self.latest.remove(&seal.trace).map_or(Vec::new(), |(_, prior)| prior.skeletons);
                    let revision = seal.base + 1;
                    skeletons.splice(..skeletons.len() + 1 - Prior::chain(revision).count(), [skeleton.into()]);
                    let prior = Prior { revision, age_ms: 0, triggers, trigger_count, gaps, headline, skeletons };
                    self.latest.insert(seal.trace, (now, prior));
                    self.shard.commits.extend(seal.stored_by.map(|by| (seal.trace, by)));
                    let (trace, class, sealer) = (seal.trace, seal.class, seal.attempt.sealer);
                    self.watched.extend(seal.watch().map(|watch| (now, Watched { trace, class, sealer, watch })));
                    commit = Some(Commit { seal, spans });
                }
                StoreReply::Seal { attempt: seal.attempt, result }
            }
            &StoreRequest::Prior { trace, ticket } => {
                let prior =
                    self.latest.get(&trace).map(|(at, prior)| Prior { age_ms: (now - at) / MS, ..prior.clone() });
                StoreReply::Prior { ticket, prior: prior.map(Box::new) }
            }
            StoreRequest::Sync(sync) => {
                let sync = &mut sync.clone();
                Dispatcher::screen_goodbyes(&self.fleet, sync);
                self.dispatcher.screen(&self.fleet, sync);
                self.fleet.sync(sync, (crate::UNIX_US + now) / MS);
                self.tally();
                StoreReply::Sync(Box::new(self.dispatcher.answer(&self.fleet, sync, now / MS)))
            }
            StoreRequest::Watched { live, during_unix_us } => {
                let recent = self.watched.iter().filter(|(at, _)| during_unix_us.contains(&(crate::UNIX_US + at)));
                StoreReply::Watched(recent.map(|&(_, seal)| seal).filter(|seal| !live.contains(&seal.sealer)).collect())
            }
            StoreRequest::Pending { .. } => return (None, None),
        };
        (Some(reply), commit)
    }
}
