//! One stay of a request in this process: how it begins and ends.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use backtrail_model::TraceId;
use backtrail_model::record::{HEADER_LEN, Header, flag, kind};

use crate::clock::Clock;
use crate::draft::{Draft, MAX_NAME_LEN, RESERVED_BYTES};
use crate::encode::cut;
use crate::handle::Handle;
use crate::local::{Local, Spare};
use crate::recorder::Shared;
use crate::span::{Kind, Span};
use crate::trail::{Down, Others, Passed};
use crate::w3c::{RANDOM, SAMPLED, Traceparent, own_value, split_tracestate};

/// How a request arrived. The default begins a new trace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inbound<'a> {
    traceparent: &'a [u8],
    tracestate: &'a [u8],
    trace: TraceId,
    consumer: bool,
    from_outside: bool,
}

impl<'a> Inbound<'a> {
    /// From the request's two headers; an absent one is empty. Without a valid `traceparent` a new trace begins.
    #[inline]
    pub fn new(traceparent: &'a (impl AsRef<[u8]> + ?Sized), tracestate: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        Self { traceparent: traceparent.as_ref(), tracestate: tracestate.as_ref(), ..Self::default() }
    }

    /// Begins a trace with an ID of the caller's choosing. Zero gets a random ID.
    #[inline]
    pub fn root(trace: TraceId) -> Self {
        Self { trace, ..Self::default() }
    }

    /// The request is a message from a queue. No caller waits for it, so it fires if it fails or is slow.
    #[inline]
    pub fn consumer(self) -> Self {
        Self { consumer: true, ..self }
    }

    /// The sender is outside the fleet, so any trail that it sent is ignored.
    #[inline]
    pub fn from_outside(self) -> Self {
        Self { from_outside: true, ..self }
    }
}

/// What a visit's spans, calls and tasks share. Only `counts`, `was_served` and `served` change while it is shared.
/// What every span needs comes first.
#[repr(C, align(64))]
pub struct Visit {
    pub trace: TraceId,
    pub id: u64,
    /// Belongs to [`Handle`].
    pub counts: AtomicU64,
    pub shared: Arc<Shared>,
    clock: &'static Clock,
    clock_origin: u64,
    /// The length at which a span is full.
    pub span_limit: u32,
    pub automatic_flag: u8,
    pub trace_flags: u8,
    pub has_trail: bool,
    pub was_served: AtomicBool,
    /// Other vendors' `tracestate` members, each after a comma.
    pub others: Vec<u8>,
    next: Option<Box<Self>>,
    pub passed: Passed,
    /// The hosts that replies have named. It is only ever tried: a crumb left out costs a walk one more round.
    pub served: Mutex<Others>,
}

impl Spare for Visit {
    const USED_BYTES: usize = size_of::<Self>();

    #[inline(always)]
    fn next(&mut self) -> &mut Option<Box<Self>> {
        &mut self.next
    }
}

impl Visit {
    #[cold]
    fn new(shared: &Arc<Shared>) -> Self {
        Self {
            trace: TraceId::default(),
            id: 0,
            counts: AtomicU64::new(0),
            shared: Arc::clone(shared),
            clock: shared.clock,
            clock_origin: 0,
            span_limit: (shared.writer.max_append() - RESERVED_BYTES) as u32,
            automatic_flag: if shared.automatic { flag::AUTOMATIC } else { 0 },
            trace_flags: 0,
            has_trail: false,
            was_served: AtomicBool::new(false),
            others: Vec::new(),
            next: None,
            passed: Passed::default(),
            served: Mutex::default(),
        }
    }

    #[inline(always)]
    fn reuse(&mut self, shared: &Arc<Shared>) {
        if !Arc::ptr_eq(&self.shared, shared) {
            self.change_recorder(shared);
        }
        self.passed.clear();
        self.others.clear();
        if std::mem::take(self.was_served.get_mut()) {
            self.served = Mutex::default();
        }
    }

    #[cold]
    #[inline(never)]
    fn change_recorder(&mut self, shared: &Arc<Shared>) {
        *self = Self { others: std::mem::take(&mut self.others), ..Self::new(shared) };
    }

    #[inline(always)]
    pub fn now(&self) -> u64 {
        self.clock.unix_ns(self.clock_origin)
    }

    #[inline(always)]
    pub fn header(&self, flags: u8) -> Header {
        Header { trace: self.trace, visit: self.id, source: 0, flags }
    }

    /// The header of a record that has `tail_len` bytes after its `fields`, followed by those. They take `N` bytes.
    #[inline(always)]
    pub fn head<const N: usize, const FIELDS: usize>(
        &self,
        kind: u8,
        flags: u8,
        fields: [&[u8]; FIELDS],
        tail_len: usize,
    ) -> [u8; N] {
        let (mut head, mut len) = ([0; N], HEADER_LEN);
        head[..HEADER_LEN].copy_from_slice(&self.header(flags).to_bytes(kind, N + tail_len));
        for field in fields {
            head[len..][..field.len()].copy_from_slice(field);
            len += field.len();
        }
        debug_assert_eq!(len, N);
        head
    }

    /// The End record of a visit that had `records`.
    #[inline(always)]
    pub fn end_record(&self, records: u32) -> [u8; HEADER_LEN + 4] {
        self.head(kind::END, 0, [&records.to_le_bytes()], 0)
    }
}

pub fn begin(shared: &Arc<Shared>, operation: &str, inbound: &Inbound<'_>) -> Span {
    let (mut visit, mut draft, id) = Local::with(|local| {
        (local.visits.take(|| Box::new(Visit::new(shared))), local.drafts.take(Draft::new), local.random_id())
    });
    visit.reuse(shared);
    (visit.id, visit.clock_origin) = (id, visit.clock.origin());
    let start_unix_ns = visit.now();

    let (mut parent_span, mut trail) = (0, None);
    // Every request is recorded, so whatever flags came in, downstream is told so.
    if let Some(parent) = Traceparent::parse(inbound.traceparent) {
        (visit.trace, visit.trace_flags, parent_span) = (parent.trace, parent.flags | SAMPLED, parent.span);
        trail = own_value(inbound.tracestate).and_then(Down::parse);
        if trail.is_none() && !inbound.tracestate.is_empty() {
            trail = trail_among_others(inbound.tracestate, &mut visit.others);
        }
    } else if inbound.trace.is_zero() {
        let trace = Local::with(|local| u128::from(local.random_id()) << 64 | u128::from(local.random_id()));
        (visit.trace, visit.trace_flags) = (trace.into(), SAMPLED | RANDOM);
    } else {
        (visit.trace, visit.trace_flags) = (inbound.trace, SAMPLED);
    }
    let trail = trail.filter(|_| !inbound.from_outside);
    visit.has_trail = trail.is_some();
    if let Some(trail) = trail {
        trail.pass_on(&mut visit.passed);
    }
    let flags = visit.automatic_flag | if inbound.consumer || trail.is_none() { flag::ENTRY } else { 0 };

    let (trail, name) = (trail.map_or(&[][..], |trail| trail.text), cut(operation, MAX_NAME_LEN));
    let (of, trail_len, len) = (&*visit, trail.len() as u8, trail.len() + name.len());
    let head = move || -> [u8; HEADER_LEN + 17] {
        of.head(kind::BEGIN, flags, [&start_unix_ns.to_le_bytes(), &parent_span.to_le_bytes(), &[trail_len]], len)
    };
    Local::with(|local| shared.writer.append_parts(&local.lane, head, [trail, name], || [], 1));

    let kind = if inbound.consumer { Kind::Consumer } else { Kind::Server };
    draft.begin(&visit, id, parent_span, operation, kind, flags | flag::TOP, start_unix_ns);
    Span::new(Handle::new(visit), id, draft)
}

#[inline(never)]
fn trail_among_others<'a>(tracestate: &'a [u8], others: &mut Vec<u8>) -> Option<Down<'a>> {
    split_tracestate(tracestate, others).and_then(Down::parse)
}

/// Gives up a handle, counting `records` that it had not promised. The last one ends the visit.
#[inline(always)]
pub fn release(handle: Handle, records: u32) {
    if let Some((visit, records)) = handle.release(records) {
        end(visit, records);
    }
}

#[inline(never)]
fn end(visit: Box<Visit>, records: u32) {
    Local::with(|local| {
        visit.shared.writer.append_parts(&local.lane, || visit.end_record(records), [], || [], 1);
        local.visits.put(visit);
    });
}
