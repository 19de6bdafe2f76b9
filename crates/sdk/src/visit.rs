//! One stay of a request in this process: how it begins and ends.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use backtrail_model::TraceId;
use backtrail_model::record::{HEADER_LEN, Header, flag, kind};

use crate::encode::{Buffer, cut};
use crate::handle::Handle;
use crate::local::Local;
use crate::recorder::Shared;
use crate::span::{Kind, MAX_NAME_LEN, Span};
use crate::trail::{Down, Others};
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

/// What a visit's spans, calls and tasks share. Only the last three fields change while it is shared.
pub struct Visit {
    pub shared: Arc<Shared>,
    pub trace: TraceId,
    pub id: u64,
    pub clock_origin: u64,
    pub trace_flags: u8,
    pub has_trail: bool,
    pub passed: Others,
    /// Other vendors' `tracestate` members, each after a comma.
    pub others: Vec<u8>,
    /// Belongs to [`Handle`].
    pub counts: AtomicU64,
    pub was_served: AtomicBool,
    /// The hosts that replies have named. It is only ever tried: a crumb left out costs a walk one more round.
    pub served: Mutex<Others>,
}

impl Visit {
    #[cold]
    fn new(shared: &Arc<Shared>) -> Box<Self> {
        Box::new(Self {
            shared: Arc::clone(shared),
            trace: TraceId::default(),
            id: 0,
            clock_origin: 0,
            trace_flags: 0,
            has_trail: false,
            passed: Others::new(),
            others: Vec::new(),
            counts: AtomicU64::new(0),
            was_served: AtomicBool::new(false),
            served: Mutex::default(),
        })
    }

    #[inline]
    fn reuse(&mut self, shared: &Arc<Shared>) {
        if !Arc::ptr_eq(&self.shared, shared) {
            self.shared = Arc::clone(shared);
        }
        self.passed.clear();
        self.others.clear();
        if std::mem::take(self.was_served.get_mut()) {
            self.served = Mutex::default();
        }
    }

    #[inline]
    pub fn now(&self) -> u64 {
        self.shared.clock.unix_ns(self.clock_origin)
    }

    #[inline]
    pub fn header(&self, flags: u8) -> Header {
        Header { trace: self.trace, visit: self.id, source: 0, flags }
    }

    #[inline]
    pub fn automatic_flag(&self) -> u8 {
        if self.shared.automatic { flag::AUTOMATIC } else { 0 }
    }

    /// Appends the records in `buffer`, of which there are `count`.
    #[inline]
    pub fn append(&self, local: &mut Local, buffer: &Buffer, count: u64) {
        self.shared.writer.append(&mut local.lane, buffer.as_bytes(), count);
    }

    /// The End record of a visit that had `records`.
    #[inline]
    pub fn end_record(&self, records: u32) -> [u8; HEADER_LEN + 4] {
        let mut record = [0; _];
        record[..HEADER_LEN].copy_from_slice(&self.header(0).to_bytes(kind::END, HEADER_LEN + 4));
        record[HEADER_LEN..].copy_from_slice(&records.to_le_bytes());
        record
    }
}

pub fn begin(shared: &Arc<Shared>, operation: &str, inbound: &Inbound<'_>) -> Span {
    Local::with(|local| {
        let mut visit = local.visits.take().unwrap_or_else(|| Visit::new(shared));
        visit.reuse(shared);
        visit.clock_origin = shared.clock.origin();
        let start_unix_ns = visit.now();
        visit.id = local.random_id();

        let (mut parent_span, mut trail) = (0, None);
        // Every request is recorded, so whatever flags came in, downstream is told so.
        if let Some(parent) = Traceparent::parse(inbound.traceparent) {
            (visit.trace, visit.trace_flags, parent_span) = (parent.trace, parent.flags | SAMPLED, parent.span);
            trail = own_value(inbound.tracestate).and_then(Down::parse);
            if trail.is_none() && !inbound.tracestate.is_empty() {
                trail = split_tracestate(inbound.tracestate, &mut visit.others).and_then(Down::parse);
            }
        } else if inbound.trace.is_zero() {
            let trace = u128::from(local.random_id()) << 64 | u128::from(local.random_id());
            (visit.trace, visit.trace_flags) = (trace.into(), SAMPLED | RANDOM);
        } else {
            (visit.trace, visit.trace_flags) = (inbound.trace, SAMPLED);
        }
        let trail = trail.filter(|_| !inbound.from_outside);
        visit.has_trail = trail.is_some();
        if let Some(trail) = trail {
            trail.pass_on(&mut visit.passed);
        }
        let flags = visit.automatic_flag() | if inbound.consumer || trail.is_none() { flag::ENTRY } else { 0 };

        let mut draft = local.drafts.take().unwrap_or_default();
        let (trail, operation) = (trail.map_or(&[][..], |trail| trail.text), cut(operation, MAX_NAME_LEN));
        const FIXED_LEN: usize = HEADER_LEN + 17;
        let fixed = draft.buffer.block::<FIXED_LEN>();
        let len = FIXED_LEN + trail.len() + operation.len();
        fixed[..HEADER_LEN].copy_from_slice(&visit.header(flags).to_bytes(kind::BEGIN, len));
        fixed[HEADER_LEN..][..8].copy_from_slice(&start_unix_ns.to_le_bytes());
        fixed[HEADER_LEN + 8..][..8].copy_from_slice(&parent_span.to_le_bytes());
        fixed[HEADER_LEN + 16] = trail.len() as u8;
        draft.buffer.push(trail);
        draft.buffer.push(operation);
        visit.append(local, &draft.buffer, 1);
        draft.buffer.clear();

        let (id, kind) = (visit.id, if inbound.consumer { Kind::Consumer } else { Kind::Server });
        draft.begin(&visit, id, parent_span, operation, kind, flags | flag::TOP, start_unix_ns);
        Span::new(Handle::new(visit), id, draft)
    })
}

/// Gives up a handle, counting `records` that it had not promised. The last one ends the visit.
#[inline]
pub fn release(handle: Handle, records: u32, local: &mut Local) {
    if let Some((visit, records)) = handle.release(records) {
        visit.shared.writer.append(&mut local.lane, &visit.end_record(records), 1);
        local.visits.put(visit);
    }
}
