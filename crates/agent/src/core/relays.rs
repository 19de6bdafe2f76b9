//! A proxy's client spans whose parent may be in another process.
//!
//! A gateway reports each request as one such span, and a sidecar each call of its application. The two look alike, but only
//! the sidecar's has its parent on this host. That parent ends later, so the span waits for it before it is counted and judged.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use backtrail_model::outcome::KIND_CLIENT;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, Header, LOOSE_VISIT, flag};
use backtrail_model::{Source, Text, TraceId, proxy};
use backtrail_rules::decides_outcome;

use super::Agent;
use super::sources::Held;

/// The wait of a proxy whose last span had its parent here, since a request may run on long after a call.
const PATIENT_MS: u64 = 20_000;
/// Spans fall due together, so that a trace is read once for many of them.
const STEP_MS: u64 = 250;
/// Past this, the oldest are settled early.
const MOST_BYTES: usize = 16 << 20;
const MOST_SERVICES: usize = 4096;

struct Relay {
    header: Header,
    span: Box<[u8]>,
    parent: u64,
    source: Arc<Source>,
    generation: u32,
    came_ms: u64,
}

impl Relay {
    fn charge(&self) -> usize {
        size_of::<Self>() + self.span.len()
    }
}

#[derive(Default)]
pub struct Relays {
    /// Those that wait for an export, and then the patient ones. Each has the oldest first.
    queues: [VecDeque<Relay>; 2],
    bytes: usize,
    /// The services whose last span had its parent here.
    sidecars: BTreeSet<Text>,
    /// Those that waited before this agent started have been read from the pool.
    pub are_recalled: bool,
}

impl Relays {
    #[inline]
    pub fn wants(header: &Header, span: &[u8]) -> bool {
        let is_call = |head: SpanHead<'_>| u64::from(head.kind) == KIND_CLIENT && head.parent != 0;
        header.visit == LOOSE_VISIT
            && decides_outcome(header.flags)
            && is_call(SpanHead::scan_timing(span))
            && proxy::is_proxys(span)
    }

    /// The header has the pool's number for the source.
    pub fn hold(&mut self, header: Header, span: &[u8], held: &Held, came_ms: u64) {
        let (parent, source, generation) = (SpanHead::scan_timing(span).parent, held.source.clone(), held.generation);
        let relay = Relay { header, span: span.into(), parent, source, generation, came_ms };
        self.bytes += relay.charge();
        self.queues[0].push_back(relay);
    }

    pub fn clear(&mut self) {
        (self.queues, self.bytes) = Default::default();
    }

    /// When the oldest came.
    pub fn since_ms(&self) -> Option<u64> {
        self.queues.iter().filter_map(|queue| Some(queue.front()?.came_ms)).min()
    }
}

impl Agent {
    /// For each queue.
    fn relay_waits_ms(&self) -> [u64; 2] {
        let export_ms = self.totals.exporter.map_or(0, |(delay_ms, _)| delay_ms.into());
        let longest_ms = if self.is_in_a_hurry { 0 } else { self.real_horizon_ms() / 3 };
        [export_ms, PATIENT_MS].map(|wait_ms| wait_ms.min(longest_ms))
    }

    pub(super) fn relays_deadline_ms(&self) -> Option<u64> {
        self.relays.since_ms()?;
        let queues = self.relays.queues.iter().zip(self.relay_waits_ms());
        queues.filter_map(|(queue, wait_ms)| Some((queue.front()?.came_ms + wait_ms).next_multiple_of(STEP_MS))).min()
    }

    pub(super) fn settle_relays(&mut self) {
        if self.relays_deadline_ms().is_none_or(|due_ms| self.now.ms < due_ms) && self.relays.bytes <= MOST_BYTES {
            return;
        }
        let (waits_ms, now_ms, mut due) = (self.relay_waits_ms(), self.now.ms, Vec::new());
        let room = if self.relays.bytes > MOST_BYTES { MOST_BYTES / 8 * 7 } else { MOST_BYTES };
        let (Relays { queues, bytes, .. }, is_full) = (&mut self.relays, room < MOST_BYTES);
        for (queue, wait_ms) in queues.iter_mut().zip(waits_ms).rev() {
            while let Some(relay) = queue.pop_front_if(|it| *bytes > room || it.came_ms + wait_ms <= now_ms) {
                *bytes -= relay.charge();
                due.push(relay);
            }
        }
        due.reverse();
        due.sort_by_key(|relay| relay.header.trace);
        let (mut orphans, mut last) = (Vec::new(), (TraceId::default(), BTreeSet::new()));
        if self.relays.sidecars.len() >= MOST_SERVICES {
            self.relays.sidecars.clear();
        }
        for relay in due {
            if last.0 != relay.header.trace {
                last = (relay.header.trace, self.span_ids(relay.header.trace));
            }
            if last.1.contains(&relay.parent) {
                self.relays.sidecars.insert(relay.source.service.clone());
                self.judge_relay(&relay, relay.header.flags & !(flag::TOP | flag::ENTRY));
            } else {
                orphans.push(relay);
            }
        }
        orphans.sort_by_key(|relay| relay.came_ms);
        for relay in orphans {
            if !is_full && now_ms < relay.came_ms + waits_ms[1] && self.relays.sidecars.contains(&relay.source.service)
            {
                self.relays.bytes += relay.charge();
                self.relays.queues[1].push_back(relay);
                continue;
            }
            self.relays.sidecars.remove(&relay.source.service);
            if self.sources.get(relay.header.source).is_some_and(|held| held.generation == relay.generation) {
                self.count_request(&relay.header, Body::Span(&relay.span), relay.header.source, &[]);
            } else {
                self.rates.doubt();
            }
            self.judge_relay(&relay, relay.header.flags);
        }
    }

    fn judge_relay(&mut self, relay: &Relay, flags: u8) {
        self.judge_at_once(&Header { flags, ..relay.header }, &relay.span, &relay.source);
    }

    /// The trace's spans on this host. A plug-in's call shows its span before that has ended.
    fn span_ids(&mut self, trace: TraceId) -> BTreeSet<u64> {
        let (pool, mut ids) = (&mut self.pool, BTreeSet::new());
        for extent in Vec::from_iter(pool.log.extents(self.settings.key.hash(trace))) {
            ids.extend(pool.log.read(&pool.memory, extent, trace).filter_map(|(record, _)| match record.body {
                Body::Span(span) => Some(SpanHead::scan_timing(span).id),
                Body::Templated { values, .. } => backtrail_span::timing(values).map(|head| head.id),
                Body::Call { span, .. } => Some(span),
                _ => None,
            }));
        }
        ids
    }
}
