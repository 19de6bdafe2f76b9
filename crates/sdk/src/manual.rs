//! Recording by hand, for the plug-ins. Their spans live in another language, so they choose the IDs and times, and
//! hand over each span whole once it has ended. The agent judges those spans, as it does the ones from OTLP.

use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use backtrail_model::record::flag;
use backtrail_model::trail::{CRUMB_LEN, TrailKey, call_number, first_visit_id, mark_span_id};
use backtrail_model::{Class, Source, TraceId};
use backtrail_ring::{RINGS_FOLDER, Tap, Writer};

use crate::call::{self, Peer, Route};
use crate::clock::CLOCK;
use crate::draft::Draft;
use crate::encode::Buffer;
use crate::handle::Handle;
use crate::key::{Key, epoch_tag};
use crate::local::Local;
use crate::recorder::Shared;
pub use crate::recorder::encode_scope;
use crate::span::{Context, Kind, Link};
use crate::templates::Templates;
use crate::text::HeaderText;
pub use crate::trail::Passed;
use crate::trail::{self, MAX_REPLY_LEN};
use crate::upkeep;
pub use crate::upkeep::forks;
use crate::value::Attributes;
use crate::visit::Visit;
pub use crate::w3c::Traceparent;
use crate::w3c::{MAX_TRACESTATE_LEN, split_tracestate};

/// A span can take a quarter of it. It is allocated as it fills, since a server may have dozens of workers.
const RING_BYTES: usize = 64 << 20;

pub type Tracestate = HeaderText<MAX_TRACESTATE_LEN>;
pub type ReplyTrail = HeaderText<MAX_REPLY_LEN>;

thread_local! {
    /// The trace ID that this thread has made since it last began a visit.
    static JUST_MADE: Cell<Option<TraceId>> = const { Cell::new(None) };
}

/// What the ring that was last looked after knows of its agent. A plug-in makes a trace's ID before it picks a ring.
static KEY: Key = Key::unknown();
static EPOCH_TAG: AtomicU32 = AtomicU32::new(0);

pub fn new_trace_id() -> TraceId {
    let trace = KEY.name_entry(Local::with(Local::random_trace), EPOCH_TAG.load(Ordering::Relaxed));
    JUST_MADE.set(Some(trace));
    trace
}

pub fn new_span_id() -> u64 {
    mark_span_id(Local::with(Local::random_id))
}

/// Runs `record`. If `is_wanted`, its records may take the room that a full ring keeps for failed requests.
pub fn with_reserve<T>(is_wanted: bool, record: impl FnOnce() -> T) -> T {
    Local::with(|local| local.lane.may_use_reserve.set(is_wanted));
    let result = record();
    Local::with(|local| local.lane.may_use_reserve.set(false));
    result
}

/// The valid trail in a `tracestate`, with its signature.
pub fn find_trail(tracestate: &str) -> Option<&str> {
    let value = split_tracestate(tracestate.as_bytes(), &mut Vec::new())?;
    Passed::default().read(value).and(str::from_utf8(value).ok())
}

/// The other vendors' members of a `tracestate` that are well formed, each after a comma.
pub fn other_members(tracestate: &str) -> String {
    let mut others = Vec::new();
    split_tracestate(tracestate.as_bytes(), &mut others);
    String::from_utf8(others).unwrap_or_default()
}

pub fn encode_resource(attributes: Attributes<'_>) -> Vec<u8> {
    let mut resource: Buffer = Buffer::default();
    resource.attributes(1, attributes);
    resource.as_bytes().to_vec()
}

/// One process's ring. Unlike a [`Recorder`](crate::Recorder), it records nothing in a forked child.
pub struct Ring(Arc<Shared>);

impl Ring {
    /// A ring that the agent reads. `source` gets the number zero.
    pub fn shared(data_dir: &Path, source: &Source) -> io::Result<Self> {
        Self::new(Writer::create_sparse(data_dir, RING_BYTES, source)?, Key::in_folder(data_dir.join(RINGS_FOLDER)))
    }

    /// A ring that only its own process can read.
    pub fn private(source: &Source) -> io::Result<(Self, Tap)> {
        let (writer, tap) = Writer::create_private(RING_BYTES, source)?;
        Ok((Self::new(writer, Key::default())?, tap))
    }

    fn new(writer: Writer, key: Key) -> io::Result<Self> {
        let templates = Templates::new(RING_BYTES);
        let shared = Arc::new(Shared {
            stalls: Default::default(),
            writer,
            templates,
            key,
            clock: &CLOCK,
            automatic: true,
            follows_forks: false,
            #[cfg(feature = "tracing")]
            has_tracing_layer: false.into(),
        });
        upkeep::look_after(&shared)?;
        let ring = Self(shared);
        ring.name_new_traces();
        Ok(ring)
    }

    fn name_new_traces(&self) {
        let Some(key) = self.0.key.get() else { return };
        KEY.set(key);
        EPOCH_TAG.store(epoch_tag(&self.0.writer.crumb()), Ordering::Relaxed);
    }

    /// Takes the agent's crumb and key from its answer over HTTP, which may come before it has found the ring.
    pub fn introduce(&self, crumb: [u8; CRUMB_LEN], key: Option<TrailKey>) {
        self.0.writer.set_crumb(crumb);
        key.inspect(|&key| self.0.key.set(key));
        self.name_new_traces();
    }

    pub fn add_source(&self, source: &Source) -> io::Result<u32> {
        self.0.writer.add_source(source)
    }

    /// Tells the agent that a record of some trace was never written.
    pub fn count_loss(&self) {
        self.0.writer.count_lost_record();
    }

    /// Its file, unless it is private.
    pub fn path(&self) -> Option<std::path::PathBuf> {
        self.0.writer.path()
    }

    /// As [`Writer::withdraw`].
    pub fn withdraw(&self) -> io::Result<Tap> {
        self.0.writer.withdraw()
    }

    /// An error says that the ring was removed or damaged, and cannot be replaced.
    pub fn maintain(&self) -> io::Result<()> {
        self.0.writer.maintain(Instant::now()).inspect(|()| self.name_new_traces())
    }

    /// Which of several `traceparent` lines, joined by commas, is the caller's, by the signature of its `trail`.
    pub fn signed_parent(&self, lines: &str, trail: &str) -> Option<Traceparent> {
        let signature = &trail.as_bytes()[Passed::default().read(trail.as_bytes())?.len()..];
        self.0.key.signed_parent(lines.as_bytes(), signature)
    }

    pub fn begin(&self, beginning: &Beginning<'_>) -> OpenVisit {
        let mut visit = Visit::take(&self.0);
        let has_made_id = JUST_MADE.take() == Some(beginning.trace);
        (visit.trace, visit.id) =
            (beginning.trace, if has_made_id { first_visit_id(beginning.trace) } else { new_span_id() });
        let (trail, is_entry) = match beginning.cause {
            Cause::Inbound { trail, is_message, is_delivery } => {
                (visit.read_trail(trail.as_bytes(), !is_message && !is_delivery), is_message || !visit.is_signed)
            }
            Cause::Restarted { trail } => {
                if let Some(trail) = Passed::default().read(trail.as_bytes()) {
                    (visit.is_stray, visit.echo) = (trail::has_marked_span(trail), trail::echo_of(trail));
                }
                (None, true)
            }
            Cause::LateWork(passed) => {
                visit.passed = passed.clone();
                (None, false)
            }
        };
        let is_delivery = matches!(beginning.cause, Cause::Inbound { is_delivery: true, .. });
        let flags = flag::AUTOMATIC | if is_entry || is_delivery { flag::ENTRY } else { 0 };
        visit.start_clock();
        let start = (beginning.unix_ns, backtrail_ring::boot_clock().as_millis() as u32);
        visit.open(beginning.source, flags, start, beginning.parent, trail.unwrap_or_default(), beginning.operation);
        let context = Context { visit: Some(Handle::new(visit, 0)), span: 0 };
        OpenVisit { context, is_entry, calls: 0 }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.0.writer.close();
    }
}

pub struct Beginning<'a> {
    pub trace: TraceId,
    /// The caller's span, zero, or for late work the visit that it came from.
    pub parent: u64,
    pub cause: Cause<'a>,
    pub operation: &'a str,
    pub unix_ns: u64,
    pub source: u32,
}

#[derive(Clone, Copy)]
pub enum Cause<'a> {
    /// A request or a message. `trail` came with its parent, or is empty. A delivery is a request that a queue has pushed.
    Inbound { trail: &'a str, is_message: bool, is_delivery: bool },
    /// A request whose `trail` came without a parent in this trace.
    Restarted { trail: &'a str },
    /// Work under a visit that has ended or is another process's.
    LateWork(&'a Passed),
}

/// A visit, which ends when it is dropped.
pub struct OpenVisit {
    context: Context,
    pub is_entry: bool,
    calls: u32,
}

impl OpenVisit {
    fn visit(&self) -> &Handle {
        self.context.visit.as_ref().expect("it has a handle until it is dropped")
    }

    /// Frees the visit with no End record, so that it stays open for the agent.
    pub fn abandon(mut self) {
        // Its slot goes to another visit.
        self.visit().count_unlisted(1);
        drop(self.context.visit.take().map(|visit| visit.release(0)));
    }

    pub fn id(&self) -> u64 {
        self.visit().id
    }

    pub fn passed(&self) -> &Passed {
        &self.visit().passed
    }

    /// Whether it came with a trail that was not signed for its trace.
    pub fn is_stray(&self) -> bool {
        self.visit().is_stray
    }

    /// As [`Context::reply_trail`], with no address.
    pub fn reply_trail(&self) -> Option<ReplyTrail> {
        self.context.reply_trail("")
    }

    /// Records a call. Returns its number and its `tracestate`, which has the other vendors' members of `inbound`.
    pub fn call(&mut self, span: u64, dialled: &str, is_message: bool, inbound: &str) -> (u32, Tracestate) {
        self.calls += 1;
        let (visit, mut others) = (self.visit(), Vec::new());
        let number = call_number(self.calls, visit.shared.clock.boot_s());
        visit.count_record();
        call::append_call(visit, span, number, Peer { dialled, service: "" }, u8::from(is_message) * flag::MESSAGE);
        split_tracestate(inbound.as_bytes(), &mut others);
        (number, call::long_tracestate(visit, span, number, &others))
    }

    pub fn reply(&self, span: u64, number: u32, trail: &str, route: Route<'_>) {
        self.visit().count_record();
        call::append_reply(self.visit(), span, number, trail.as_bytes(), route);
    }

    /// Records a span with these [flags](flag). False if the ring had no room for it.
    pub fn span(&self, span: &Finished<'_>, source: u32, flags: u8) -> bool {
        let visit = self.visit();
        let dropped = visit.shared.writer.dropped_records();
        visit.count_record();
        Local::with(|local| {
            let mut draft = local.drafts.take(Draft::new);
            draft.append_finished(visit, span, source, flags | flag::AUTOMATIC, local);
            local.drafts.put(draft);
        });
        visit.shared.writer.dropped_records() == dropped
    }

    /// Call it once the response has begun, so that a stream is known for one even if its records are lost.
    pub fn note_response(&self) {
        self.visit().set_unanswered(false);
    }

    pub fn count_missing_span(&self) {
        self.visit().count_record();
    }

    /// Fires one of the built-in triggers, which have room of their own in the ring.
    pub fn fire(&self, class: Class, rule: &str, operation: &str, error: &str) {
        self.visit().shared.fire(self.visit().trace, class, rule, operation.as_bytes(), error.as_bytes());
    }
}

/// A span that has ended, with OTLP's fields.
#[derive(Clone, Copy, Default)]
pub struct Finished<'a> {
    pub id: u64,
    pub parent: u64,
    pub is_parent_remote: bool,
    /// W3C's flags, such as *sampled*.
    pub trace_flags: u8,
    pub trace_state: &'a str,
    pub name: &'a str,
    pub kind: Option<Kind>,
    pub span_type: &'a str,
    pub start_unix_ns: u64,
    pub end_unix_ns: u64,
    pub status: Status<'a>,
    /// No key comes twice.
    pub attributes: Attributes<'a>,
    pub events: &'a [Event<'a>],
    /// Each with the number of attributes that it has dropped.
    pub links: &'a [(Link<'a>, u32)],
    /// How many attributes, events and links the span has dropped.
    pub dropped: [u32; 3],
}

impl Finished<'_> {
    /// OTLP's `SpanFlags`.
    pub fn flags(&self) -> u32 {
        u32::from(self.trace_flags) | remote_flags(self.is_parent_remote)
    }
}

/// OTLP's `SpanFlags` of a span or a link. Bit 8 says that bit 9 is known, and bit 9 that the other span is remote.
pub fn remote_flags(is_remote: bool) -> u32 {
    0x100 | u32::from(is_remote) << 9
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Status<'a> {
    #[default]
    Unset,
    Ok,
    Error(&'a str),
}

#[derive(Clone, Copy, Default)]
pub struct Event<'a> {
    pub name: &'a str,
    pub unix_ns: u64,
    pub attributes: Attributes<'a>,
    pub dropped_attributes: u32,
}
