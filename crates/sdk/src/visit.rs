//! One stay of a request in this process: how it begins and ends.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use backtrail_model::TraceId;
use backtrail_model::record::{HEADER_LEN, Header, SPAN_ID_STEP, flag, kind, lasted};
use backtrail_model::trail::{Signature, first_visit_id, mark_span_id};
use backtrail_ring::VisitSlot;

use crate::clock::Watch;
use crate::draft::{Draft, MAX_NAME_LEN, RESERVED_BYTES};
use crate::encode::cut;
use crate::handle::Handle;
use crate::key::epoch_tag;
use crate::local::{Local, Spare};
use crate::ownerless;
use crate::recorder::Shared;
use crate::span::{Kind, Span};
use crate::trail::{self, Echo, Others, Passed};
use crate::w3c::{SAMPLED, Traceparent, own_value, split_tracestate};

/// How a request arrived. The default begins a new trace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inbound<'a> {
    traceparent: &'a [u8],
    tracestate: &'a [u8],
    pub(crate) trace: TraceId,
    is_new: bool,
    consumer: bool,
    /// A queue has pushed the request, so no caller would fire if it hung.
    pub(crate) is_delivery: bool,
    /// A server layer takes the request.
    pub(crate) is_layered: bool,
    from_outside: bool,
    /// For late work: the visit that it came from, and its parent span there.
    earlier: Option<(u64, u64)>,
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

    /// As [`Self::root`], for a load generator that stands in for the SDK's own IDs. No request may have had the ID before.
    #[doc(hidden)]
    pub fn first_root(trace: TraceId) -> Self {
        Self { is_new: backtrail_model::trail::began_inside(trace), ..Self::root(trace) }
    }

    /// Work under `context` that may begin after its visit has ended. Unlike the context, it keeps nothing open.
    #[cfg(feature = "tracing")]
    pub(crate) fn after(context: &crate::Context) -> Option<Self> {
        let visit = context.visit.as_ref()?;
        Some(Self { earlier: Some((visit.id, context.span)), ..Self::root(visit.trace) })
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

/// What a visit's spans, calls and tasks share. Only its atomics and `served` change while it is shared.
/// What every span needs comes first.
#[repr(C, align(64))]
pub struct Visit {
    pub trace: TraceId,
    pub id: u64,
    /// Belongs to [`Handle`].
    pub counts: AtomicU64,
    pub shared: Arc<Shared>,
    watch: Watch,
    /// The length at which a span is full.
    pub span_limit: u32,
    pub automatic_flag: u8,
    pub trace_flags: u8,
    /// It came with a trail that has the fleet's signature.
    pub is_signed: bool,
    /// It came with a trail that one of our SDKs seems to have written, but not for this trace. A hop may have
    /// restarted the trace.
    pub is_stray: bool,
    /// What its reply repeats of either trail.
    pub echo: Echo,
    /// The trace's signature, or zero until it is needed.
    signature: AtomicU64,
    /// By `watch`.
    began_ns: u64,
    /// [`ownerless::count`] as it began.
    pub earlier_ownerless_calls: u64,
    /// A server layer began it.
    pub is_layered: bool,
    pub was_served: AtomicBool,
    /// Other vendors' `tracestate` members, each after a comma.
    pub others: Vec<u8>,
    next: Option<Box<Self>>,
    /// Its place in the ring's table of open visits. A spare keeps it, so that a visit need not look for one.
    slot: Option<VisitSlot>,
    pub passed: Passed,
    /// The hosts that replies have named. It is only ever tried: a crumb left out costs a walk one more round.
    pub served: Mutex<Others>,
}

impl Spare for Visit {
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
            watch: Watch::default(),
            span_limit: (shared.writer.max_append() - RESERVED_BYTES) as u32,
            automatic_flag: if shared.automatic { flag::AUTOMATIC } else { 0 },
            trace_flags: 0,
            is_signed: false,
            is_stray: false,
            echo: Echo::default(),
            signature: AtomicU64::new(0),
            began_ns: 0,
            earlier_ownerless_calls: 0,
            is_layered: false,
            was_served: AtomicBool::new(false),
            others: Vec::new(),
            next: None,
            slot: shared.automatic.then(|| shared.writer.take_visit_slot()).flatten(),
            passed: Passed::default(),
            served: Mutex::default(),
        }
    }

    /// A spare visit, or a new one.
    #[inline(always)]
    pub fn take(shared: &Arc<Shared>) -> Box<Self> {
        let mut visit = Local::with(|local| local.visits.take(|| Box::new(Self::new(shared))));
        visit.reuse(shared);
        visit
    }

    #[inline(always)]
    fn reuse(&mut self, shared: &Arc<Shared>) {
        if !Arc::ptr_eq(&self.shared, shared) {
            self.change_recorder(shared);
        }
        self.passed.clear();
        self.others.clear();
        (self.earlier_ownerless_calls, self.is_layered) = (ownerless::count(), false);
        (self.is_signed, self.is_stray, *self.signature.get_mut()) = (false, false, 0);
        if std::mem::take(self.was_served.get_mut()) {
            self.served = Mutex::default();
        }
    }

    #[cold]
    #[inline(never)]
    fn change_recorder(&mut self, shared: &Arc<Shared>) {
        *self = Self { others: std::mem::take(&mut self.others), ..Self::new(shared) };
    }

    /// Starts the visit's clock, and returns the time.
    #[inline(always)]
    pub fn start_clock(&mut self) -> u64 {
        self.watch = self.shared.clock.watch();
        self.began_ns = self.now();
        self.began_ns
    }

    #[inline(always)]
    pub fn now(&self) -> u64 {
        self.watch.unix_ns()
    }

    /// The ID of the span that promised the visit's `number`th record. The visit's own is random and the step is odd,
    /// so IDs always differ within a visit, and between two visits as random ones do.
    #[inline(always)]
    pub fn span_id(&self, number: u32) -> u64 {
        self.id.wrapping_add(u64::from(number).wrapping_mul(SPAN_ID_STEP))
    }

    /// Joins or begins a trace. Returns the parent span, and the trail or nothing.
    #[inline(always)]
    fn read<'a>(&mut self, inbound: &Inbound<'a>) -> (u64, &'a [u8]) {
        let recover = || if inbound.tracestate.is_empty() { None } else { self.recover_parent(inbound) };
        let Some(parent) = Traceparent::parse(inbound.traceparent).or_else(recover) else {
            // The random flag would be true, but Go's SDK before 1.42 refuses a `traceparent` that has it.
            self.trace_flags = SAMPLED;
            self.trace = if inbound.trace.is_zero() { self.new_trace() } else { inbound.trace };
            return (0, &[]);
        };
        // Every request is recorded, so whatever flags came in, downstream is told so.
        (self.trace, self.trace_flags) = (parent.trace, parent.flags | SAMPLED);
        match own_value(inbound.tracestate) {
            Some(value)
                if !inbound.from_outside
                    && let Some(trail) = self.read_trail(value, inbound.may_be_inner()) =>
            {
                (parent.span, trail)
            }
            _ if inbound.tracestate.is_empty() => (parent.span, &[]),
            _ => (parent.span, self.trail_among_others(inbound).unwrap_or_default()),
        }
    }

    #[inline]
    fn new_trace(&self) -> TraceId {
        self.shared.key.name_entry(Local::with(Local::random_trace), epoch_tag(&self.shared.writer.crumb()))
    }

    /// For a request whose `traceparent` is missing or invalid. If that is because a hop has added a second one, the
    /// trail's signature shows which is the caller's.
    #[cold]
    #[inline(never)]
    fn recover_parent(&mut self, inbound: &Inbound<'_>) -> Option<Traceparent> {
        let value = split_tracestate(inbound.tracestate, &mut self.others).filter(|_| !inbound.from_outside);
        self.others.clear();
        let trail = Passed::default().read(value?)?;
        (self.is_stray, self.echo) = (trail::has_marked_span(trail), trail::echo_of(trail));
        self.shared.key.signed_parent(inbound.traceparent, &value?[trail.len()..])
    }

    #[cold]
    #[inline(never)]
    fn trail_among_others<'a>(&mut self, inbound: &Inbound<'a>) -> Option<&'a [u8]> {
        let value = split_tracestate(inbound.tracestate, &mut self.others).filter(|_| !inbound.from_outside)?;
        self.read_trail(value, inbound.may_be_inner())
    }

    /// An outsider can send a trail too. One with no signature is recorded all the same: its sender may lack the key.
    /// One with the wrong signature names the calls and hosts of some other trace, or of none.
    #[inline(always)]
    pub fn read_trail<'a>(&mut self, value: &'a [u8], may_be_inner: bool) -> Option<&'a [u8]> {
        let trail = self.passed.read(value)?;
        // As numbers, so that the time taken does not show how much of it is right.
        let given = Signature::try_from(&value[trail.len()..]).map(u64::from_ne_bytes);
        let is_right = given.ok().and_then(|given| Some(u64::from_ne_bytes(self.signature()?) == given));
        self.is_signed = is_right == Some(true);
        (self.is_stray, self.echo) = (!self.is_signed && trail::has_marked_span(trail), trail::echo_of(trail));
        if is_right == Some(false) {
            self.passed.clear();
            return None;
        }
        // A process with no key passes the signature on, and records it for the agent to check.
        if let (None, Ok(given), true) = (is_right, given, may_be_inner) {
            *self.signature.get_mut() = given;
            return Some(value);
        }
        Some(trail)
    }

    /// `None` until the process has the fleet's key.
    #[inline]
    pub fn signature(&self) -> Option<Signature> {
        match self.signature.load(Ordering::Relaxed) {
            0 => {
                let signature = self.shared.key.sign(self.trace)?;
                self.signature.store(u64::from_ne_bytes(signature), Ordering::Relaxed);
                Some(signature)
            }
            known => Some(known.to_ne_bytes()),
        }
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

    /// Lists the visit in the ring's table, and appends the Begin record. `start` is in Unix ns, and in ms since boot.
    #[inline(always)]
    pub fn open(&self, source: u32, flags: u8, start: (u64, u32), parent: u64, trail: &[u8], operation: &str) {
        let name = cut(operation, MAX_NAME_LEN);
        let (trail_len, len) = (trail.len() as u8, trail.len() + name.len());
        let head = move || {
            let fields: [&[u8]; 4] =
                [&start.0.to_le_bytes(), &parent.to_le_bytes(), &start.1.to_le_bytes(), &[trail_len]];
            let mut head: [u8; HEADER_LEN + 21] = self.head(kind::BEGIN, flags, fields, len);
            let header = Header { source, ..self.header(flags) }.to_bytes(kind::BEGIN, head.len() + len);
            head[..HEADER_LEN].copy_from_slice(&header);
            head
        };
        self.set_unanswered(flags & flag::ENTRY != 0);
        match &self.slot {
            Some(slot) => self.shared.writer.open_visit(slot, self.trace, self.id),
            None => self.count_unlisted(1),
        }
        Local::with(|local| self.shared.writer.append_parts::<2, _, _>(&local.lane, head, [trail, name], 1));
    }

    /// Says in the ring's table whether this is an entry whose response has not begun.
    #[inline(always)]
    pub fn set_unanswered(&self, is_unanswered: bool) {
        self.slot.iter().for_each(|slot| self.shared.writer.set_unanswered(slot, is_unanswered));
    }

    #[inline(always)]
    pub fn count_unlisted(&self, count: i64) {
        if self.automatic_flag != 0 {
            self.shared.writer.add_unlisted(count);
        }
    }

    /// Takes the visit out of the ring's table. Call it before the End is appended.
    #[inline(always)]
    pub fn unlist(&self) {
        match &self.slot {
            Some(slot) => self.shared.writer.end_visit(slot),
            None => self.count_unlisted(-1),
        }
    }

    /// For a visit that had `records`, and ends at a time that [`Self::now`] gave.
    #[inline(always)]
    pub fn ending(&self, records: u32, now_ns: u64) -> Ending {
        Ending { records, flags: lasted::to_flags(now_ns.saturating_sub(self.began_ns) / 1_000_000) }
    }

    #[inline(always)]
    pub fn end_record(&self, ending: Ending) -> [u8; HEADER_LEN + 4] {
        self.head(kind::END, ending.flags, [&ending.records.to_le_bytes()], 0)
    }
}

/// What an End record says.
#[derive(Clone, Copy)]
pub struct Ending {
    records: u32,
    flags: u8,
}

impl Inbound<'_> {
    /// A message is an entry wherever it came from.
    fn may_be_inner(&self) -> bool {
        !self.consumer && !self.is_delivery
    }
}

pub fn begin(shared: &Arc<Shared>, operation: &str, inbound: &Inbound<'_>) -> Span {
    let mut visit = Visit::take(shared);
    let (parent_span, trail) = visit.read(inbound);
    let has_made_id = parent_span == 0 && (inbound.trace.is_zero() || inbound.is_new);
    let id = if has_made_id { first_visit_id(visit.trace) } else { mark_span_id(Local::with(Local::random_id)) };
    (visit.id, visit.is_layered) = (id, inbound.is_layered);
    // The record of late work names its earlier visit as the parent, and its span names the parent span.
    let (is_entry, kind, caller, parent_span) = match inbound.earlier {
        Some((earlier, parent_span)) => (false, Kind::Internal, earlier, parent_span),
        None if inbound.consumer => (true, Kind::Consumer, parent_span, parent_span),
        None => (!visit.is_signed, Kind::Server, parent_span, parent_span),
    };
    let flags = visit.automatic_flag | if is_entry { flag::ENTRY } else { 0 };
    let start_unix_ns = visit.start_clock();

    let mut draft = Local::with(|local| local.drafts.take(Draft::new));
    draft.begin(&visit, id, parent_span, operation, kind, flags | flag::TOP, start_unix_ns);
    let start_boot_ms = shared.clock.boot_ms(visit.watch, start_unix_ns);
    let flags = flags | if kind == Kind::Consumer { flag::CONSUMER } else { 0 };
    let flags = flags | if inbound.is_delivery { flag::ENTRY } else { 0 };
    visit.open(0, flags, (start_unix_ns, start_boot_ms), caller, trail, operation);
    Span::new(Handle::new(visit, 1), id, draft)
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
    let records = ownerless::declare(&visit, records);
    visit.unlist();
    let ending = visit.ending(records, visit.now());
    Local::with(|local| {
        visit.shared.writer.append_parts::<2, _, _>(&local.lane, || visit.end_record(ending), [], 1);
        local.visits.put(visit);
    });
}
