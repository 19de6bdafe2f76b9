//! Client spans that may be a proxy's, and whose parent may be in another process.
//!
//! A gateway reports each request as one such span, and a sidecar each call of its application. The two look alike, but only
//! the sidecar's lies under a request on this host. That request ends later, so the span waits for it before it is counted and
//! judged. A failure that is then still in doubt fires as undecided.

mod ancestry;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ancestry::{Above, Ancestries, Ancestry};
use backtrail_model::ending::Ending;
use backtrail_model::outcome::KIND_CLIENT;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, Header, LOOSE_VISIT, flag};
use backtrail_model::{Class, RuleTag, Source, Text, proxy};
use backtrail_rules::{decides_outcome, is_parent_remote};
use backtrail_span::tag;

use super::Agent;
use super::sources::Held;

const REQUEST: u8 = flag::TOP | flag::ENTRY;
/// The wait of a span that is likely to be a call, since a request may run on long after a call.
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
    /// It came when its service's last span had been a call.
    follows_a_call: bool,
}

/// What a span has turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Call,
    /// It is not counted, and fires as undecided if it ended badly.
    LikelyCall,
    /// It is counted, and its failure fires as undecided.
    LikelyRequest,
    Request,
}

impl Relay {
    fn charge(&self) -> usize {
        size_of::<Self>() + self.span.len()
    }

    /// Otherwise nothing shows it to be a proxy's, and it has been judged as an inner span already.
    fn is_marked(&self) -> bool {
        decides_outcome(self.header.flags)
    }

    fn has_ended_badly(&self) -> bool {
        Ending::of(self.header.flags, &self.span) != Ending::Answered
    }
}

#[derive(Default)]
pub struct Relays {
    /// Those that wait for an export, and then the patient ones. Each has the oldest first.
    queues: [VecDeque<Relay>; 2],
    bytes: usize,
    /// The services whose last span was a call.
    sidecars: BTreeSet<Text>,
    /// The services that have exported the parent of one of their own unmarked client spans, and so are applications.
    applications: BTreeSet<Text>,
    ancestries: Ancestries,
    /// Those that waited before this agent started have been read from the pool.
    pub are_recalled: bool,
}

impl Relays {
    /// Takes a proxy's client span, and any other that does not say where its parent is, until its service is known.
    #[inline]
    pub fn wants(&self, header: &Header, span: &[u8], source: &Source) -> bool {
        let is_call = |head: SpanHead<'_>| u64::from(head.kind) == KIND_CLIENT && head.parent != 0;
        header.visit == LOOSE_VISIT
            && (decides_outcome(header.flags) || !ends_in_local_parent(span))
            && is_call(SpanHead::scan_timing(span))
            && match decides_outcome(header.flags) {
                true => proxy::is_proxys(span),
                false => {
                    !self.applications.contains(&source.service)
                        && is_parent_remote(span).is_none()
                        && !proxy::is_proxys(span)
                }
            }
    }

    /// The header has the pool's number for the source.
    pub fn hold(&mut self, header: Header, span: &[u8], held: &Held, came_ms: u64) {
        let (parent, source, generation) = (SpanHead::scan_timing(span).parent, held.source.clone(), held.generation);
        let relay = Relay { header, span: span.into(), parent, source, generation, came_ms, follows_a_call: false };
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

/// The OTLP ports put a span's flags last, so most spans need no scan. A value that ended in these bytes would hide one relay.
#[inline]
fn ends_in_local_parent(span: &[u8]) -> bool {
    matches!(span, [.., tag::FLAGS, 1, _, 1, 0, 0])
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
        self.relays.ancestries.forget_idle(self.now.ms);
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
        for known in [&mut self.relays.sidecars, &mut self.relays.applications] {
            if known.len() >= MOST_SERVICES {
                known.clear();
            }
        }
        // The calls go first, since they say what the other spans of their services are likely to be.
        let (mut others, mut ancestry) = (Vec::new(), Ancestry::default());
        for relay in due {
            if ancestry.trace != relay.header.trace {
                self.relays.ancestries.keep(ancestry);
                ancestry = self.ancestry(relay.header.trace);
            }
            let caller = ancestry.source_of(relay.parent).and_then(|number| self.sources.get(number));
            let (above, caller) = (ancestry.above(relay.parent), caller.map(|held| &*held.source));
            if !relay.is_marked() && caller.is_some_and(|caller| caller.service == relay.source.service) {
                self.relays.applications.insert(relay.source.service.clone());
                continue;
            }
            match Standing::by_ancestors(&relay, above, caller) {
                Some(Standing::Call) => {
                    self.relays.sidecars.insert(relay.source.service.clone());
                    self.settle_relay(&relay, Standing::Call);
                }
                // A job's calls share their parent, whereas each request to a gateway has a caller's span of its own.
                None if !relay.is_marked() && ancestry.has_several_children(relay.parent) => {
                    others.push((relay, above, Some(Standing::LikelyCall)));
                }
                standing => others.push((relay, above, standing)),
            }
        }
        self.relays.ancestries.keep(ancestry);
        others.sort_by_key(|(relay, ..)| relay.came_ms);
        for (mut relay, above, standing) in others {
            let service = &relay.source.service;
            if !relay.is_marked() && self.relays.applications.contains(service) {
                continue;
            }
            relay.follows_a_call |= self.relays.sidecars.contains(service);
            let standing = standing.unwrap_or_else(|| Standing::of_orphan(&relay));
            let may_change = standing != Standing::Request && above != Above::Root;
            if may_change && !is_full && now_ms < relay.came_ms + waits_ms[1] {
                self.relays.bytes += relay.charge();
                self.relays.queues[1].push_back(relay);
                continue;
            }
            if standing != Standing::LikelyCall {
                self.relays.sidecars.remove(service);
            }
            self.settle_relay(&relay, standing);
        }
    }

    fn settle_relay(&mut self, relay: &Relay, standing: Standing) {
        let Relay { header, span, source, .. } = relay;
        if standing == Standing::Call || standing == Standing::LikelyCall && !relay.has_ended_badly() {
            if relay.is_marked() {
                self.judge_at_once(&Header { flags: header.flags & !REQUEST, ..*header }, span, source);
            }
            return;
        }
        let header = Header { flags: header.flags | REQUEST, ..*header };
        match self.sources.get(header.source) {
            _ if standing == Standing::LikelyCall => {}
            Some(held) if held.generation == relay.generation => {
                // The last agent may have counted it too.
                if relay.came_ms < self.links.started_ms {
                    self.rates.doubt();
                }
                self.count_request(&header, Body::Span(span), header.source, &[]);
            }
            _ => self.rates.doubt(),
        }
        if let Some((class, mut cause)) = self.judge.span(&header, span, source, self.now.ms) {
            cause.is_undecided |=
                standing != Standing::Request && class == Class::Error && RuleTag::of(&cause).is_built_in();
            self.flag((class, cause), &header, span, source, relay.came_ms).for_each(|flagged| self.raise(flagged));
        }
    }
}

impl Standing {
    /// `None` if the parent is not here. `caller` is the parent's source.
    fn by_ancestors(relay: &Relay, above: Above, caller: Option<&Source>) -> Option<Self> {
        Some(match above {
            Above::Nothing => return None,
            // A browser's spans can lie under the request for its page.
            _ if caller.is_some_and(Source::is_a_devices) => Self::Request,
            Above::Request => Self::Call,
            _ if proxy::is_sidecars(&relay.span) => Self::Call,
            Above::Root if proxy::is_gateways(&relay.span) => Self::Request,
            Above::Break if proxy::is_gateways(&relay.span) => Self::LikelyRequest,
            // A job's call through its sidecar looks like an outsider's request to a gateway.
            _ if relay.has_ended_badly() => Self::LikelyCall,
            _ => Self::Call,
        })
    }

    fn of_orphan(relay: &Relay) -> Self {
        match () {
            () if proxy::is_sidecars(&relay.span) || !relay.is_marked() && relay.source.is_an_sdks() => {
                Self::LikelyCall
            }
            () if relay.follows_a_call => Self::LikelyRequest,
            () => Self::Request,
        }
    }
}
