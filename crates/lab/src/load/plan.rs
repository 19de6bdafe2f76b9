//! A request as a flat list of visits in pre-order, so that no walk over it recurses.

use backtrail_model::{Class, TraceId};
use serde::{Deserialize, Serialize};

use crate::content::SpanSpec;

/// The processes and operation names that plans refer to by number.
#[derive(Clone, Debug, Default)]
pub struct Cast {
    pub processes: Vec<Process>,
    pub operations: Vec<String>,
}

/// One service on one host.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub host: u32,
    pub host_name: String,
    pub service: String,
}

impl Process {
    pub fn new(host: u32, service: String) -> Self {
        Self { host, host_name: host_name(host), service }
    }
}

pub fn host_name(host: u32) -> String {
    format!("host-{host}")
}

pub fn host_number(name: &str) -> Option<u32> {
    name.strip_prefix("host-")?.parse().ok()
}

/// How a request reaches a visit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    /// The caller dials the callee's host and waits.
    #[default]
    Direct,
    /// The caller dials a proxy and waits. It knows only the callee's service.
    Proxied,
    /// The same, and it does not know even that.
    Routed,
    /// The caller sends a message and goes on. It may know the service that consumes it.
    Message { service_known: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    pub process: u32,
    pub operation: u32,
    /// Zero for the entry, which has no parent.
    pub parent: u32,
    /// The place after this visit's last descendant.
    pub end: u32,
    pub spans: u32,
    pub span_bytes: u32,
    pub work_us: u64,
    pub delay_us: u64,
    pub timeout_us: Option<u64>,
    pub trigger: Option<Class>,
    pub trigger_delay_us: u64,
    pub error: bool,
    /// Its error is of a kind that no ordinary request has.
    pub is_odd: bool,
    pub parallel: bool,
    pub hop: Hop,
    /// A proxy or queue delivers the previous sibling's call here too, and the caller never learns of it.
    pub copy: bool,
    /// Something between caller and callee removes the trails.
    pub stripped: bool,
    /// It also calls an API outside the fleet, whose reply has no trail.
    pub calls_outside: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub trace: TraceId,
    /// Decides the spans' content.
    pub seed: u64,
    pub visits: Vec<Visit>,
}

impl Request {
    /// Sets each visit's `end` from the parents.
    pub fn new(trace: TraceId, seed: u64, mut visits: Vec<Visit>) -> Self {
        for place in (0..visits.len()).rev() {
            let end = visits[place].end.max(place as u32 + 1);
            visits[place].end = end;
            let parent = visits[place].parent as usize;
            visits[parent].end = visits[parent].end.max(end);
        }
        Self { trace, seed, visits }
    }

    pub fn span_spec(&self, visit: u32, span: u32) -> SpanSpec {
        let Visit { operation, span_bytes, .. } = self.visits[visit as usize];
        SpanSpec { trace_seed: self.seed, operation: operation.into(), visit, span, bytes: span_bytes }
    }

    /// The visit and its copies: all that one call reaches.
    pub fn deliveries(&self, original: u32) -> impl Iterator<Item = u32> + '_ {
        let siblings_end = self.visits[self.visits[original as usize].parent as usize].end;
        std::iter::successors(Some(original), move |&visit| {
            Some(self.visits[visit as usize].end).filter(|&next| next < siblings_end && self.visits[next as usize].copy)
        })
    }

    pub fn spans(&self) -> u64 {
        self.visits.iter().map(|visit| u64::from(visit.spans)).sum()
    }
}
