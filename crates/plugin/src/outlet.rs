//! Where a process's records go, and the resources and scopes that they name.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};

use backtrail_model::trail::{KEY_FILE, TrailKey};
use backtrail_model::{Source, TraceId, service};
use backtrail_sdk::manual::{self, Ring, Traceparent};
use backtrail_sdk::{Attributes, Value};

use crate::{Relay, Visit, lock};

#[derive(Clone, Copy, Default)]
pub struct Scope<'a> {
    pub name: &'a str,
    pub version: &'a str,
    pub schema_url: &'a str,
    pub attributes: Attributes<'a>,
}

/// A resource and a scope, as one tracer has them. Each outlet gives it a number on first use.
pub struct Origin {
    index: usize,
    pub(crate) source: Source,
    pub(crate) scope_name: String,
}

impl Origin {
    pub fn new(resource: Attributes<'_>, schema_url: &str, scope: Scope<'_>) -> Self {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let text = |wanted: &str| match resource.iter().find(|(key, _)| *key == wanted) {
            Some((_, Value::Text(text))) if !text.is_empty() => Some(*text),
            _ => None,
        };
        let (namespace, name) = (text(service::NAMESPACE_KEY), text(service::NAME_KEY));
        let source = Source {
            service: service::full_name(namespace.unwrap_or_default(), name.unwrap_or("unknown_service")),
            resource: manual::encode_resource(resource),
            resource_schema_url: schema_url.into(),
            scope: manual::encode_scope(scope.name, scope.version, scope.attributes),
            scope_schema_url: scope.schema_url.into(),
            ..Source::default()
        };
        Self { index: MADE.fetch_add(1, Ordering::Relaxed), source, scope_name: scope.name.into() }
    }
}

/// A ring of one process. A forked child needs another.
pub struct Outlet {
    pub(crate) ring: Ring,
    forks: u32,
    /// By each origin's index, once it has been used: its number, unless the ring's table had no room for it.
    numbers: Mutex<Vec<Option<Option<u32>>>>,
    /// The open visits, by their trace, their parent span and their ID.
    pub(crate) open: Mutex<BTreeMap<(TraceId, u64, u64), Weak<Visit>>>,
}

impl Outlet {
    /// An outlet under the agent's data directory. Triggers that the process fires itself name `origin`'s service.
    pub fn shared(data_dir: &Path, origin: &Origin) -> io::Result<Self> {
        Ok(Self::new(Ring::shared(data_dir, &origin.source)?))
    }

    /// An outlet for a process that cannot reach that directory. The process must send what the relay gives it.
    pub fn relayed(origin: &Origin) -> io::Result<(Self, Relay)> {
        let (ring, tap) = Ring::private(&origin.source)?;
        Ok((Self::new(ring), Relay(tap)))
    }

    /// Removes a shared outlet's file, whose folder has turned out not to be the agent's. The relay has its records.
    pub fn take_over(&self) -> io::Result<Relay> {
        self.ring.withdraw().map(Relay)
    }

    /// The stamp for an exporter's copy of a span. `process` is the value of the header `backtrail-process`.
    ///
    /// Until an agent has left its key in the folder, only an agent that knows this ring or process may ignore the copy.
    pub fn copy_stamp(&self, process: &str) -> String {
        let unconfirmed = self.ring.path().filter(|path| !path.with_file_name(KEY_FILE).exists());
        match unconfirmed.as_deref().and_then(Path::file_stem) {
            Some(ring) => format!("copy {} {process}", ring.display()),
            None => "copy".into(),
        }
    }

    fn new(ring: Ring) -> Self {
        Self { ring, forks: manual::forks(), numbers: Mutex::default(), open: Mutex::default() }
    }

    /// Whether it belongs to a process from which this one was forked.
    pub fn is_inherited(&self) -> bool {
        self.forks != manual::forks()
    }

    /// Takes the crumb and the key from the agent's answer to `GET /api/v1/crumb`.
    pub fn introduce(&self, crumb: &str, key: &str) {
        if let Ok(crumb) = crumb.as_bytes().try_into() {
            self.ring.introduce(crumb, TrailKey::parse(key));
        }
    }

    /// As [`Ring::maintain`].
    pub fn maintain(&self) -> io::Result<()> {
        self.ring.maintain()
    }

    /// As [`Ring::count_loss`].
    pub fn count_loss(&self) {
        self.ring.count_loss();
    }

    /// As [`Ring::signed_parent`].
    pub fn signed_parent(&self, lines: &str, trail: &str) -> Option<Traceparent> {
        self.ring.signed_parent(lines, trail)
    }

    pub fn has_open_visits(&self) -> bool {
        !lock(&self.open).is_empty()
    }

    /// The visit in which an unrecorded span of this process lies, such as one of a library's private provider. That is
    /// an open visit of the span's trace, other than one which began under the span.
    pub fn visit_around(&self, trace: TraceId, span: u64) -> Option<Arc<Visit>> {
        let open = lock(&self.open);
        let before = open.range((trace, 0, 0)..(trace, span, 0));
        let after = open.range((trace, span, u64::MAX)..=(trace, u64::MAX, u64::MAX));
        before.chain(after).find_map(|(_, visit)| visit.upgrade())
    }

    pub(crate) fn number_of(&self, origin: &Origin) -> Option<u32> {
        let mut numbers = lock(&self.numbers);
        if numbers.len() <= origin.index {
            numbers.resize(origin.index + 1, None);
        }
        *numbers[origin.index].get_or_insert_with(|| self.ring.add_source(&origin.source).ok())
    }
}
