//! What is known of a trace's shape: its visits and calls, without the spans' bytes.
//!
//! Evidence only grows. The same visit may arrive over several streams (a new link, or an earlier revision), and
//! counts add up within a stream but never across streams, so a repeat cannot make a short visit look whole.

use std::borrow::Cow;

use backtrail_model::record::LOOSE_VISIT;
use backtrail_model::{Crumb, HostId, Text};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::room::USUAL;

/// The stream of facts that were read from an earlier revision.
pub(crate) const STORED_STREAM: u32 = 0;

/// The hash of a service's name. A collision only widens a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ServiceId(pub u32);

impl ServiceId {
    pub(crate) fn of(name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name) as u32)
    }
}

/// A call as a trail names it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CallId {
    #[serde(with = "postcard::fixint::le")]
    pub span: u64,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct VisitId {
    pub host: HostId,
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Begin {
    /// From the `traceparent`; zero at the root.
    #[serde(with = "postcard::fixint::le")]
    pub parent_span: u64,
    /// From the trail.
    pub call: Option<CallId>,
    pub caller: Option<Crumb>,
    pub service: ServiceId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum End {
    Open,
    Crashed,
    Counted(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Visit {
    pub id: VisitId,
    #[serde(skip)]
    pub stream: u32,
    /// The epoch of the pool that it was read from.
    pub epoch_tag: u32,
    pub begin: Option<Begin>,
    pub end: End,
    /// The spans, calls and replies that have arrived, apart from those that are [`Mark`]s.
    pub records: u32,
    pub spans: u32,
}

impl Visit {
    pub(crate) fn new(id: VisitId) -> Self {
        Self { id, stream: STORED_STREAM, epoch_tag: 0, begin: None, end: End::Open, records: 0, spans: 0 }
    }

    fn absorb(&mut self, other: &Self, counts: impl Fn(u32, u32) -> u32) {
        self.begin = self.begin.or(other.begin);
        self.end = self.end.max(other.end);
        self.records = counts(self.records, other.records);
        self.spans = counts(self.spans, other.spans);
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.begin.is_some() && self.end == End::Counted(self.records)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sent {
    #[serde(with = "postcard::fixint::le")]
    pub span: u64,
    pub message: bool,
    pub service: Option<ServiceId>,
    /// `None` where a direct reply names the callee.
    pub target: Option<Box<Target>>,
}

/// Where a call went, in its caller's words. Either may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Target {
    pub dialled: Text,
    pub service: Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub replier: Option<Crumb>,
    pub direct: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Call {
    pub visit: VisitId,
    pub number: u32,
    pub sent: Option<Sent>,
    pub reply: Option<Reply>,
}

/// A record that an exporter may have sent twice, known by its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub visit: VisitId,
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
    /// Zero unless the record is a span.
    #[serde(with = "postcard::fixint::le")]
    pub span: u64,
    #[serde(with = "postcard::fixint::le")]
    pub parent_span: u64,
}

impl Mark {
    pub(crate) fn is_loose(&self) -> bool {
        self.visit.id == LOOSE_VISIT
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub visits: Vec<Visit>,
    pub calls: Vec<Call>,
    pub marks: Vec<Mark>,
}

impl Evidence {
    pub(crate) fn len(&self) -> usize {
        self.visits.len() + self.calls.len() + self.marks.len()
    }

    /// Sorts the facts and joins those that are about one thing. The other methods need this done.
    pub(crate) fn tidy(&mut self) {
        self.visits.sort_by_key(|visit| (visit.id, visit.stream));
        self.visits.dedup_by(|later, kept| {
            let same = (later.id, later.stream, later.epoch_tag) == (kept.id, kept.stream, kept.epoch_tag);
            if same {
                kept.absorb(later, u32::saturating_add);
            }
            same
        });
        self.calls.sort_by_key(|call| (call.visit, call.number));
        self.calls.dedup_by(|later, kept| {
            let same = (later.visit, later.number) == (kept.visit, kept.number);
            if same {
                kept.sent = kept.sent.take().or(later.sent.take());
                kept.reply = kept.reply.or(later.reply);
            }
            same
        });
        self.marks.sort();
        self.marks.dedup();
    }

    /// Each visit once, in order: the most that any stream shows, with its marks counted in.
    pub(crate) fn best_visits(&self) -> Cow<'_, [Visit]> {
        if self.marks.is_empty() && self.visits.array_windows().all(|[a, b]| a.id != b.id) {
            return Cow::Borrowed(&self.visits);
        }
        let best = |streams: &[Visit]| {
            let mut best = streams[0];
            streams.iter().for_each(|other| best.absorb(other, u32::max));
            let first = self.marks.partition_point(|mark| mark.visit < best.id);
            for mark in self.marks[first..].iter().take_while(|mark| mark.visit == best.id) {
                best.records += 1;
                best.spans += u32::from(mark.span != 0);
            }
            best
        };
        self.visits.chunk_by(|a, b| a.id == b.id).map(best).collect()
    }

    /// Sorted.
    pub(crate) fn whole_visits(&self) -> Vec<VisitId> {
        self.best_visits().iter().filter(|visit| visit.is_whole()).map(|visit| visit.id).collect()
    }

    pub(crate) fn loose(&self) -> impl Iterator<Item = &Mark> {
        self.marks.iter().filter(|mark| mark.is_loose())
    }

    pub(crate) fn has_host(&self, host: HostId) -> bool {
        self.visits.binary_search_by_key(&host, |visit| visit.id.host).is_ok()
            || self.marks.binary_search_by_key(&host, |mark| mark.visit.host).is_ok()
    }

    pub(crate) fn has_begin(&self, id: VisitId) -> bool {
        let streams = &self.visits[self.visits.partition_point(|visit| visit.id < id)..];
        streams.iter().take_while(|visit| visit.id == id).any(|visit| visit.begin.is_some())
    }

    /// The number of distinct records, which grows exactly when something new has been collected.
    pub(crate) fn weight(&self) -> u64 {
        let of_visit = |visit: &Visit| {
            u64::from(visit.records) + u64::from(visit.begin.is_some()) + u64::from(visit.end != End::Open)
        };
        self.best_visits().iter().map(of_visit).sum::<u64>() + self.loose().count() as u64
    }

    pub(crate) fn spans(&self) -> u64 {
        let counted = self.visits.chunk_by(|a, b| a.id == b.id).map(|streams| self.spans_of(streams));
        counted.sum::<u64>() + self.marks.iter().filter(|mark| mark.span != 0).count() as u64
    }

    /// A visit that outlives its host's pool has its first spans in one pool and its last in the next. Some may have
    /// been read into both, and then none is missing, so the visit's own count is the answer.
    fn spans_of(&self, streams: &[Visit]) -> u64 {
        let pools = streams.chunk_by(|a, b| a.epoch_tag == b.epoch_tag);
        let sum = pools.filter_map(|pool| pool.iter().map(|visit| u64::from(visit.spans)).max()).sum();
        let Some(End::Counted(records)) = streams.iter().map(|visit| visit.end).max().filter(|_| streams.len() > 1)
        else {
            return sum;
        };
        let calls = &self.calls[self.calls.partition_point(|call| call.visit < streams[0].id)..];
        let calls = calls.iter().take_while(|call| call.visit == streams[0].id);
        let others: u64 = calls.map(|call| u64::from(call.sent.is_some()) + u64::from(call.reply.is_some())).sum();
        sum.min(u64::from(records).saturating_sub(others))
    }

    /// Sorted.
    pub(crate) fn hosts(&self) -> SmallVec<[HostId; USUAL]> {
        let visited = self.visits.iter().map(|visit| visit.id.host);
        let mut hosts: SmallVec<_> = visited.chain(self.loose().map(|mark| mark.visit.host)).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    /// Makes facts that were read from a skeleton one stream, without adding up the streams that they came by.
    pub(crate) fn join_stored_streams(&mut self) {
        self.visits.dedup_by(|later, kept| {
            let same = (later.id, later.epoch_tag) == (kept.id, kept.epoch_tag);
            if same {
                kept.absorb(later, u32::max);
            }
            same
        });
    }
}
