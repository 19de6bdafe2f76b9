//! The calls that this host has received in the last seconds. They spare it a search of the pool whenever some host is lost.

use std::collections::VecDeque;

use backtrail_model::outcome::KIND_SERVER;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, LOOSE_VISIT, Record, flag};
use backtrail_model::trail::{CRUMB_LEN, SentSecond, began_inside, caller_and_entry, sent_second};
use backtrail_model::{Crumb, TraceId};
use backtrail_span::Learner;

use super::Now;
use super::templates::span_of;
use super::visits::AUTOMATIC_ENTRY;

/// A loss is acted on about 6 s after its oldest unlisted request began.
const KEPT_MS: u64 = 8_000;

/// A visit with automatic triggers, whose caller is inside the fleet and waits for it.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub trace: TraceId,
    pub caller: PoolKey,
    pub entry: PoolKey,
    pub began_ms: u64,
    pub sent: Option<SentSecond>,
}

/// A crumb in 32 bits. Two of a fleet's 2,000 pools share one in one fleet of 2,000, and then stand for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PoolKey(u32);

impl PoolKey {
    /// The caller and the entry of a call that came with no trail.
    pub const UNKNOWN: Self = Self(0);

    #[inline]
    fn of_text(crumb: &[u8; CRUMB_LEN]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(crumb) as u32)
    }
}

impl From<Crumb> for PoolKey {
    fn from(crumb: Crumb) -> Self {
        Self::of_text(&crumb.to_text())
    }
}

impl Call {
    /// The call that a Begin tells of. A message is none, since its sender's request may have ended long ago.
    #[inline]
    pub fn of(record: &Record<'_>, came_ms: u64, now: Now) -> Option<Self> {
        let Body::Begin { trail, .. } = record.body else { return None };
        if record.header.flags & (flag::AUTOMATIC | flag::ENTRY) != flag::AUTOMATIC {
            return None;
        }
        let [caller, entry] = caller_and_entry(trail)?.map(PoolKey::of_text);
        let began_ms = now.ms.saturating_sub(now.age_of(record, came_ms));
        Some(Self { trace: record.header.trace, caller, entry, began_ms, sent: sent_second(trail) })
    }

    /// A stock SDK's span, or a visit whose trail was stripped, may be of a call from any host that lists its request.
    #[inline]
    pub fn may_lack_trail(Record { header, body }: &Record<'_>) -> bool {
        let is_stripped = matches!(body, Body::Begin { trail: [], parent_span: 1.., .. })
            && header.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY;
        is_stripped || header.visit == LOOSE_VISIT
    }

    /// The call that such a record tells of, if its trace's ID can name the entry.
    #[inline]
    pub fn without_trail(record: &Record<'_>, templates: &Learner, came_ms: u64, now: Now) -> Option<Self> {
        let Record { header, body } = *record;
        if !began_inside(header.trace) || !Self::may_lack_trail(record) {
            return None;
        }
        let age_ms = match body {
            Body::Begin { .. } if header.flags & flag::CONSUMER == 0 => now.age_of(record, came_ms),
            _ if header.visit == LOOSE_VISIT && header.flags & flag::TOP != 0 => {
                let span = span_of(templates, body)?;
                let head = Some(SpanHead::scan(&span)).filter(|head| u64::from(head.kind) == KIND_SERVER)?;
                (now.unix_us / 1_000).saturating_sub(head.start_unix_ns / 1_000_000)
            }
            _ => return None,
        };
        Some(Self::untrailed(header.trace, now.ms.saturating_sub(age_ms)))
    }

    pub fn untrailed(trace: TraceId, began_ms: u64) -> Self {
        Self { trace, caller: PoolKey::UNKNOWN, entry: PoolKey::UNKNOWN, began_ms, sent: None }
    }
}

#[derive(Debug)]
pub struct RecentCalls {
    /// In the order of their arrival.
    pub calls: VecDeque<Call>,
    limit: usize,
    /// Every call that began after this time is here.
    pub whole_since_ms: u64,
}

impl RecentCalls {
    pub fn new(limit: usize, now_ms: u64) -> Self {
        Self { calls: VecDeque::new(), limit, whole_since_ms: now_ms }
    }

    #[inline]
    pub fn push(&mut self, call: Call, now_ms: u64) {
        while let Some(oldest) = self.calls.front()
            && (self.calls.len() >= self.limit || oldest.began_ms + KEPT_MS < now_ms)
        {
            self.whole_since_ms = self.whole_since_ms.max(oldest.began_ms);
            self.calls.pop_front();
        }
        self.calls.push_back(call);
    }
}
