//! A service's connection to its host's agent.

use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fmt, io};

use backtrail_model::service;
use backtrail_model::{Class, Source, TraceId};
use backtrail_ring::{Firing, RINGS_FOLDER, Writer};

use crate::clock::{CLOCK, Clock};
use crate::encode::Buffer;
use crate::key::Key;
use crate::span::Span;
use crate::templates::Templates;
use crate::upkeep;
use crate::value::{Attributes, Value};
use crate::visit::{self, Inbound};

/// Where the agent keeps its pool and rings, unless `BACKTRAIL_DATA_DIR` says otherwise.
pub const DEFAULT_DATA_DIR: &str = "/dev/shm/backtrail";
const DEFAULT_RING_BYTES: usize = 32 << 20;

/// Records one service's requests. Clones share one ring.
///
/// Keep it for the life of the process: dropping the last clone is what the agent sees as the process ending, and
/// visits that are still open then are reported as crashed. The default recorder records nothing.
#[derive(Clone, Default)]
pub struct Recorder(Option<Arc<Owner>>);

/// What visits need of their recorder. Spare visits keep it, so that beginning one touches no shared counter.
/// It is aligned to keep its fields off the cache line of its counts, which a thread with several recorders does touch.
#[repr(align(64))]
pub(crate) struct Shared {
    pub writer: Writer,
    pub templates: Templates,
    pub key: Key,
    pub stalls: crate::stalls::Stalls,
    pub clock: &'static Clock,
    pub automatic: bool,
    /// A forked child goes on recording, in a ring of its own.
    pub follows_forks: bool,
    #[cfg(feature = "tracing")]
    pub has_tracing_layer: std::sync::atomic::AtomicBool,
}

struct Owner {
    shared: Arc<Shared>,
    source: Source,
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.shared.writer.close();
    }
}

/// An instrumentation scope, valid with the recorder that made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scope {
    pub(crate) recorder: usize,
    pub(crate) source: u32,
}

/// Why a trigger fires. Under overload, triggers are shed fairly between pairs of operation and error.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reason<'a> {
    pub operation: &'a str,
    /// A short label for the sort of failure.
    pub error: &'a str,
}

impl Recorder {
    /// `service` becomes the resource's `service.name`.
    pub fn builder(service: &str) -> Builder {
        let builder = Builder {
            data_dir: env::var_os("BACKTRAIL_DATA_DIR").map_or(DEFAULT_DATA_DIR.into(), PathBuf::from),
            ring_bytes: DEFAULT_RING_BYTES,
            automatic: true,
            resource: Vec::new(),
            namespace: String::new(),
            source: Source { scope: encode_scope("backtrail", env!("CARGO_PKG_VERSION"), &[]), ..Source::default() },
        };
        builder
            .attribute("service.name", service)
            .attribute("telemetry.sdk.name", "backtrail")
            .attribute("telemetry.sdk.language", "rust")
            .attribute("telemetry.sdk.version", env!("CARGO_PKG_VERSION"))
    }

    /// Begins a visit, and returns its own span. The visit lasts until that span and every [`Span`],
    /// [`Context`](crate::Context) and [`Call`](crate::Call) that came from it are gone.
    #[inline]
    pub fn visit(&self, operation: &str, inbound: Inbound<'_>) -> Span {
        match &self.0 {
            Some(owner) => visit::begin(&owner.shared, operation, &inbound),
            None => Span::default(),
        }
    }

    /// Flags a trace, during a visit or after it. For a request that this host did not serve, give [`Class::Manual`]. False
    /// if the trigger was refused, which the agent then counts.
    pub fn trigger(&self, trace: TraceId, class: Class, reason: Reason<'_>) -> bool {
        self.trigger_with_related(trace, class, reason, &[])
    }

    /// As [`Recorder::trigger`], and the first 32 traces of `related` are collected too, at the lowest priority.
    pub fn trigger_with_related(&self, trace: TraceId, class: Class, reason: Reason<'_>, related: &[TraceId]) -> bool {
        self.0.as_ref().is_some_and(|owner| owner.shared.fire_explicit(trace, class, reason, related))
    }

    /// Registers a scope for [`Span::set_scope`]. Call it at start-up: it allocates and takes a lock.
    pub fn scope(&self, name: &str, version: &str, schema_url: &str, attributes: Attributes<'_>) -> io::Result<Scope> {
        let Some(owner) = &self.0 else { return Ok(Scope::default()) };
        let scope = encode_scope(name, version, attributes);
        let source = Source { scope, scope_schema_url: schema_url.into(), ..owner.source.clone() };
        Ok(Scope { recorder: Arc::as_ptr(&owner.shared) as usize, source: owner.shared.writer.add_source(&source)? })
    }

    /// Whether an agent has found this recorder's ring. Until then records wait in the ring.
    pub fn is_attached(&self) -> bool {
        self.writer().is_some_and(Writer::is_greeted)
    }

    /// The records that found the ring full.
    pub fn dropped_records(&self) -> u64 {
        self.writer().map_or(0, Writer::dropped_records)
    }

    /// Set once a [`TracingLayer`](crate::TracingLayer) has been made for this recorder.
    #[cfg(feature = "tracing")]
    pub(crate) fn has_tracing_layer(&self) -> Option<&std::sync::atomic::AtomicBool> {
        self.0.as_ref().map(|owner| &owner.shared.has_tracing_layer)
    }

    pub(crate) fn writer(&self) -> Option<&Writer> {
        self.0.as_ref().map(|owner| &owner.shared.writer)
    }
}

impl fmt::Debug for Recorder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Recorder").field(&self.0.as_ref().map(|owner| &owner.source.service)).finish()
    }
}

impl Shared {
    pub fn fire_explicit(&self, trace: TraceId, class: Class, reason: Reason<'_>, related: &[TraceId]) -> bool {
        let (operation, error) = (reason.operation.as_bytes(), reason.error.as_bytes());
        self.fire_now(Firing { trace, class, unix_us: 0, rule: b"explicit", operation, error, related })
    }

    pub fn fire(&self, trace: TraceId, class: Class, rule: &str, operation: &[u8], error: &[u8]) -> bool {
        self.fire_now(Firing { trace, class, unix_us: 0, rule: rule.as_bytes(), operation, error, related: &[] })
    }

    /// For the SDK's own thread, which holds the lock that leaving a parent takes.
    pub fn fire_for_stall(&self, trace: TraceId, operation: &[u8]) {
        let (class, rule) = (Class::Slow, b"still_open");
        self.write_trigger(Firing { trace, class, unix_us: 0, rule, operation, error: b"", related: &[] });
    }

    fn fire_now(&self, firing: Firing<'_>) -> bool {
        // The parent's ring ends with the parent.
        crate::upkeep::leave_parent();
        self.write_trigger(firing)
    }

    fn write_trigger(&self, firing: Firing<'_>) -> bool {
        let unix_us = self.clock.watch().unix_ns() / 1000;
        !firing.trace.is_zero() && self.writer.fire(&Firing { unix_us, ..firing })
    }
}

pub fn encode_scope(name: &str, version: &str, attributes: Attributes<'_>) -> Vec<u8> {
    let mut scope: Buffer = Buffer::default();
    scope.bytes_field(1, name.as_bytes());
    scope.bytes_field(2, version.as_bytes());
    scope.attributes(3, attributes);
    scope.as_bytes().to_vec()
}

#[must_use]
pub struct Builder {
    namespace: String,
    data_dir: PathBuf,
    ring_bytes: usize,
    automatic: bool,
    /// Each attribute's key, and its field of the `Resource`.
    resource: Vec<(String, Vec<u8>)>,
    source: Source,
}

impl Builder {
    /// The agent's `--data-dir`. It need not exist yet.
    pub fn data_dir(mut self, data_dir: impl Into<PathBuf>) -> Self {
        self.data_dir = data_dir.into();
        self
    }

    /// The ring's memory: a power of two from 64 KiB to 1 GiB, by default 32 MiB. A span can take a quarter of it.
    pub fn ring_bytes(mut self, ring_bytes: usize) -> Self {
        self.ring_bytes = ring_bytes;
        self
    }

    /// With `false`, only explicit triggers flag this service's requests.
    pub fn automatic_triggers(mut self, automatic: bool) -> Self {
        self.automatic = automatic;
        self
    }

    /// Sets an attribute of the resource.
    pub fn attribute<'a>(mut self, key: &str, value: impl Into<Value<'a>>) -> Self {
        let value = value.into();
        match (key, value) {
            (service::NAME_KEY, Value::Text(name)) => self.source.service = name.into(),
            (service::NAMESPACE_KEY, Value::Text(namespace)) => self.namespace = namespace.into(),
            _ => {}
        }
        let mut field: Buffer = Buffer::default();
        field.attributes(1, &[(key, value)]);
        self.resource.retain(|(earlier, _)| earlier != key);
        self.resource.push((key.into(), field.as_bytes().into()));
        self
    }

    /// The resource's schema URL.
    pub fn schema_url(mut self, url: &str) -> Self {
        self.source.resource_schema_url = url.into();
        self
    }

    /// Makes the ring. No agent needs to be running.
    pub fn build(self) -> io::Result<Recorder> {
        let service = service::full_name(&self.namespace, &self.source.service);
        let source = Source {
            service,
            resource: self.resource.into_iter().flat_map(|(_, field)| field).collect(),
            ..self.source
        };
        let writer = Writer::create(&self.data_dir, self.ring_bytes, &source)?;
        let shared = Arc::new(Shared {
            writer,
            templates: Templates::new(self.ring_bytes),
            key: Key::in_folder(std::path::absolute(&self.data_dir)?.join(RINGS_FOLDER)),
            stalls: Default::default(),
            clock: &CLOCK,
            automatic: self.automatic,
            follows_forks: true,
            #[cfg(feature = "tracing")]
            has_tracing_layer: false.into(),
        });
        let owner = Arc::new(Owner { shared, source });
        upkeep::look_after(&owner.shared)?;
        Ok(Recorder(Some(owner)))
    }
}
