//! The questions that one shard answers from its index.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::TraceId;
use backtrail_pack::Verdict;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::index::{Index, View};
use super::query::{Bounds, Hashes};
use super::segment::{Row, Segment};
use crate::reader::blocking;
use crate::{Store, Unavailable};

const VERSION: u8 = 1;
/// How long a question waits for an index that is being rebuilt.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(2);
/// How long a scan goes on before it answers with what it has.
const SCAN_LIMIT: Duration = Duration::from_millis(1500);
/// Traces of further kinds count only in the total.
const MAX_KINDS: usize = 10_000;

/// A trace's place in the results, which come greatest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Key {
    pub start_unix_ns: u64,
    pub trace: TraceId,
}

/// A revision whose outline matches and whose filters may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub key: Key,
    pub revision: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Seek {
    pub bounds: Bounds,
    pub hashes: Hashes,
    pub below: Option<Key>,
    /// Later commits are ignored.
    pub through: Option<u64>,
    pub limit: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Question {
    /// Answered by [`Candidates`].
    Seek(Seek),
    /// Answered by [`Tallies`].
    Tally(Bounds),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Candidates {
    /// Every candidate whose key is `floor` or greater.
    pub found: Vec<Candidate>,
    /// `None` if there are no others.
    pub floor: Option<Key>,
    pub through: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Tally {
    pub count: u64,
    pub partial: u64,
    pub first_unix_ns: u64,
    pub max_duration_ns: u64,
    pub newest: Candidate,
}

impl Tally {
    pub fn absorb(&mut self, other: &Self) {
        self.count += other.count;
        self.partial += other.partial;
        self.first_unix_ns = self.first_unix_ns.min(other.first_unix_ns);
        self.max_duration_ns = self.max_duration_ns.max(other.max_duration_ns);
        self.newest = self.newest.max(other.newest);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Tallies {
    pub kinds: HashMap<u64, Tally>,
    pub total: u64,
    pub truncated: bool,
}

fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(&(VERSION, message)).expect("messages are plain data").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unavailable> {
    let message = bytes.strip_prefix(&[VERSION]).and_then(|message| postcard::from_bytes(message).ok());
    message.ok_or_else(|| Unavailable("another store node speaks a different version of search".into()))
}

pub(super) async fn ask<T: DeserializeOwned>(
    store: &dyn Store,
    shard: u32,
    question: Question,
) -> Result<T, Unavailable> {
    decode(&store.ask(shard, encode(&question)).await?)
}

/// A segment that could not be scanned.
struct Unreadable(Arc<Segment>, io::Error);

impl Index {
    pub async fn answer(&self, shard: u32, question: &[u8]) -> Result<Bytes, Unavailable> {
        let question = Arc::new(decode::<Question>(question)?);
        let mut rebuilds = 0;
        loop {
            let view = tokio::time::timeout(CATCH_UP_LIMIT, self.view(shard)).await;
            let view = view.map_err(|_| Unavailable("the search index is still catching up".into()))??;
            let question = question.clone();
            let scan = move || match &*question {
                Question::Seek(seek) => view.seek(seek).map(|answer| encode(&answer)),
                Question::Tally(bounds) => view.tally(bounds).map(|answer| encode(&answer)),
            };
            let Unreadable(segment, error) = match blocking(scan).await {
                Ok(answer) => return Ok(answer),
                Err(unreadable) => unreadable,
            };
            self.discard(shard, &segment).await;
            rebuilds += 1;
            if rebuilds > 2 {
                return Err(error.into());
            }
        }
    }
}

impl Row {
    fn candidate(&self) -> Candidate {
        Candidate { key: Key { start_unix_ns: self.outline.start_unix_ns, trace: self.trace }, revision: self.revision }
    }
}

/// The greatest candidates so far.
struct Best<'a> {
    seek: &'a Seek,
    heap: BinaryHeap<Reverse<Candidate>>,
    /// The greatest key that was pushed out.
    dropped: Option<Key>,
}

impl Best<'_> {
    #[inline]
    fn offer(&mut self, row: Row) {
        let candidate = row.candidate();
        if self.dropped <= Some(candidate.key)
            && self.seek.bounds.admit(&row.outline)
            && self.seek.below.is_none_or(|below| candidate.key < below)
            && self.seek.through.is_none_or(|through| row.position <= through)
        {
            self.heap.push(Reverse(candidate));
            if self.heap.len() > self.seek.limit {
                self.dropped = self.heap.pop().map(|Reverse(least)| least.key).max(self.dropped);
            }
        }
    }
}

impl View {
    fn overlapping(&self, bounds: &Bounds) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let (first, last) = bounds.start_unix_ns.clone().into_inner();
        let overlaps =
            move |segment: &Segment| *segment.table.starts.start() <= last && *segment.table.starts.end() >= first;
        self.segments.iter().filter(move |segment| overlaps(segment))
    }

    fn seek(&self, seek: &Seek) -> Result<Candidates, Unreadable> {
        let deadline = Instant::now() + SCAN_LIMIT;
        let mut best = Best { seek, heap: BinaryHeap::new(), dropped: None };
        self.draft.scan(&seek.hashes, |row| best.offer(row));

        let ceiling = seek.below.map_or(u64::MAX, |below| below.start_unix_ns);
        let mut segments: Vec<_> = self.overlapping(&seek.bounds).collect();
        segments.retain(|segment| *segment.table.starts.start() <= ceiling);
        segments.sort_unstable_by_key(|segment| Reverse(*segment.table.starts.end()));
        let (mut buffers, mut unscanned) = (Default::default(), None);
        for segment in segments {
            let newest = *segment.table.starts.end();
            if best.dropped.is_some_and(|dropped| newest < dropped.start_unix_ns) {
                break;
            } else if newest.saturating_add(1) < ceiling && Instant::now() > deadline {
                unscanned = Some(Key { start_unix_ns: newest + 1, trace: TraceId::default() });
                break;
            }
            let scanned = segment.scan(&seek.hashes, &mut buffers, |row| best.offer(row));
            scanned.map_err(|error| Unreadable(segment.clone(), error))?;
        }
        // Revisions of one trace share a key, and a key's latest revisions are the ones kept. Only one that was
        // pushed out entirely lies below the floor.
        let mut found: Vec<Candidate> = best.heap.into_iter().map(|Reverse(candidate)| candidate).collect();
        let least = found.iter().map(|candidate| candidate.key).min();
        let floor = best.dropped.and(least).max(unscanned);
        found.retain(|candidate| Some(candidate.key) >= floor);
        Ok(Candidates { found, floor, through: seek.through.unwrap_or(self.draft.through) })
    }

    fn tally(&self, bounds: &Bounds) -> Result<Tallies, Unreadable> {
        let deadline = Instant::now() + SCAN_LIMIT;
        let (mut tallies, mut superseded) = (Tallies::default(), HashSet::default());
        // Rows come latest commit first, so a revision is met before the one that it replaces.
        let mut count = |row: Row| {
            let is_superseded =
                if row.revision > 1 { !superseded.insert(row.trace) } else { superseded.remove(&row.trace) };
            if !is_superseded && bounds.admit(&row.outline) {
                tallies.count(&row);
            }
        };
        self.draft.scan(&Hashes::new(), &mut count);
        let (mut buffers, mut truncated) = (Default::default(), false);
        for segment in self.overlapping(bounds).rev() {
            truncated = Instant::now() > deadline;
            if truncated {
                break;
            }
            segment
                .scan(&Hashes::new(), &mut buffers, &mut count)
                .map_err(|error| Unreadable(segment.clone(), error))?;
        }
        Ok(Tallies { truncated, ..tallies })
    }
}

impl Tallies {
    #[inline]
    fn count(&mut self, row: &Row) {
        let one = Tally {
            count: 1,
            partial: (row.outline.verdict == Verdict::Partial).into(),
            first_unix_ns: row.outline.start_unix_ns,
            max_duration_ns: row.outline.duration_ns,
            newest: row.candidate(),
        };
        self.total += 1;
        if let Some(tally) = self.kinds.get_mut(&row.outline.kind) {
            tally.absorb(&one);
        } else if self.kinds.len() < MAX_KINDS {
            self.kinds.insert(row.outline.kind, one);
        }
    }
}
