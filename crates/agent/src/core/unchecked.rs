//! Visits that pass for entries only because their process had no key for trails yet.
//!
//! Such a process records the inbound signature. The agent has the key, so it checks that and takes a visit that was called
//! from inside the fleet for the inner one that it is.

use backtrail_model::ending::{ABORTED_RULE, Ending};
use backtrail_model::outcome::KIND_CONSUMER;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, CANCELLED_KEY, Header, Record, flag};
use backtrail_model::trail::{TrailKey, split_signature};
use backtrail_model::{ClusterKey, TraceId, attribute};
use backtrail_span::inline;

use super::templates::FeedTemplates;
use super::{Map, new_map};

/// Further visits stay entries, which keeps more and loses nothing.
const MOST_VISITS: usize = 1 << 16;
/// The SDK's trigger follows its span by much less than this.
const TRIGGER_WITHIN_MS: u64 = 5_000;

#[derive(Debug)]
pub(super) struct Unchecked {
    pub key: Option<TrailKey>,
    /// The open visits that have proved to be inner ones.
    inner: Map<(TraceId, u64), ()>,
    /// The triggers that the Rust SDK has fired for those, and until when each may come.
    needless: Map<(TraceId, &'static str), (u32, u64)>,
}

impl Unchecked {
    pub fn new(key: ClusterKey) -> Self {
        Self { key: None, inner: new_map(key), needless: new_map(key) }
    }

    #[inline]
    pub fn may_concern(&self, Record { header, body }: &Record<'_>) -> bool {
        match body {
            Body::Begin { trail, .. } => header.flags & flag::ENTRY != 0 && split_signature(trail).is_some(),
            _ => !self.inner.is_empty(),
        }
    }

    /// The record as a process with the key would have written it, if that differs.
    #[cold]
    pub fn corrected(&mut self, record: Record<'_>, templates: &FeedTemplates<'_>, now_ms: u64) -> Option<Vec<u8>> {
        let (Record { mut header, mut body }, visit) = (record, (record.header.trace, record.header.visit));
        match &mut body {
            Body::Begin { trail, .. } => {
                let signature;
                (*trail, signature) = split_signature(trail)?;
                let is_right = self.key.is_some_and(|key| key.has_signed(header.trace, signature));
                if is_right && header.flags & flag::CONSUMER == 0 && self.inner.len() < MOST_VISITS {
                    self.inner.insert(visit, ());
                    header.flags &= !flag::ENTRY;
                }
            }
            Body::End { .. } => return self.inner.remove(&visit).and(None),
            _ if header.flags & (flag::TOP | flag::ENTRY) != flag::TOP | flag::ENTRY => return None,
            _ if !self.inner.contains_key(&visit) => return None,
            Body::Span(span) => header = self.demoted(header, span, now_ms)?,
            Body::Templated { template, values } => {
                let mut span = Vec::new();
                inline::decode(templates.templates, *template, values, &mut span).ok()?;
                header = self.demoted(header, &span, now_ms)?;
            }
            _ => return None,
        }
        let mut bytes = Vec::new();
        Record { header, body }.append_to(&mut bytes);
        Some(bytes)
    }

    /// `None` for a consumer's span, which is another request's.
    fn demoted(&mut self, header: Header, span: &[u8], now_ms: u64) -> Option<Header> {
        if u64::from(SpanHead::scan(span).kind) == KIND_CONSUMER {
            return None;
        }
        let has = |key| attribute::find(span, attribute::field::SPAN_ATTRIBUTES, key).is_some();
        let fired = match Ending::of(header.flags, span) {
            _ if header.flags & flag::FIRED != 0 => Some("failed"),
            _ if header.flags & (flag::REPEATABLE | flag::CANCELLED) != 0 => None,
            Ending::Aborted => Some(ABORTED_RULE),
            _ => has(CANCELLED_KEY).then_some("cancelled"),
        };
        if let Some(rule) = fired {
            let (count, until_ms) = self.needless.entry((header.trace, rule)).or_default();
            (*count, *until_ms) = (*count + 1, now_ms + TRIGGER_WITHIN_MS);
        }
        Some(Header { flags: header.flags & !(flag::ENTRY | flag::CANCELLED | flag::FIRED), ..header })
    }

    /// Whether the SDK fired this trigger for a visit that has proved to be an inner one.
    #[inline]
    pub fn takes_back(&mut self, trace: TraceId, rule: &str) -> bool {
        let mut rules = ["failed", ABORTED_RULE, "cancelled"].into_iter().filter(|_| !self.needless.is_empty());
        let needless = rules.find(|&it| it == rule).and_then(|rule| self.needless.get_mut(&(trace, rule)));
        needless.filter(|(count, _)| *count > 0).map(|(count, _)| *count -= 1).is_some()
    }

    /// Forgets the triggers that never came, and the visits for which `is_open` no longer holds.
    pub fn sweep(&mut self, now_ms: u64, is_open: impl Fn(TraceId) -> bool) {
        self.needless.retain(|_, &mut (count, until_ms)| count > 0 && now_ms < until_ms);
        self.inner.retain(|&(trace, _), ()| is_open(trace));
    }
}
