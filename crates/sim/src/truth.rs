//! What really happened. The applications and the faults write it, and only the oracle reads it.

use std::collections::BTreeMap;

use backtrail_model::{Class, Epoch, Text, TraceId};

use crate::agenda::{NEVER, Time};
use crate::application::EXPORT_DELAY;
use crate::workload::Hop;

#[derive(Default)]
pub struct Truth {
    pub traces: Vec<Trace>,
    pub places: BTreeMap<TraceId, usize>,
    pub hosts: Vec<HostHistory>,
    pub coordinators: Vec<Periods>,
    pub store: Periods,
    /// Each coordinator process that ended, and when.
    pub coordinator_stops: Vec<(usize, Time)>,
    /// The traces that a host can be sure to watch at once.
    pub watch_room: u64,
}

#[derive(Debug)]
pub struct Trace {
    pub id: TraceId,
    pub visits: Vec<Visit>,
    pub calls: Vec<Call>,
    pub triggers: Vec<Trigger>,
    /// The first moment at which a trigger fired, or an agent was entitled to fire one by itself.
    pub flagged: Time,
}

#[derive(Debug)]
pub struct Visit {
    pub host: usize,
    pub service: usize,
    /// The call that caused it.
    pub call: Option<usize>,
    /// From a stock SDK: no trails and no counts.
    pub loose: bool,
    /// Its records wait in an OpenTelemetry SDK's queue.
    pub exported: bool,
    pub begun: Time,
    /// When it made its last record.
    pub ended: Time,
    /// When its process died under it.
    pub died: Time,
    /// Each span's ID and the hash of its bytes, whether or not the host got it.
    pub spans: Vec<(u64, u64)>,
    /// When the first of its records was dropped on the way to the pool.
    pub dropped: Time,
    /// The hosts that its trails and dialled addresses name.
    pub names: Vec<usize>,
}

#[derive(Debug)]
pub struct Call {
    pub visit: usize,
    pub sent: Time,
    pub hop: Hop,
    /// Its trail names the caller's host.
    pub is_signed: bool,
    /// It names the service that it is for.
    pub is_named: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Trigger {
    pub at: Time,
    pub class: Class,
    /// The host and pool where it fired; `None` for the query API.
    pub origin: Option<(usize, Epoch)>,
    /// Its lane in the ring was full.
    pub dropped: bool,
}

#[derive(Default)]
pub struct HostHistory {
    /// Its agent was down, paused, cut off or behind a bad link.
    pub troubled: Periods,
    pub epoch: Epoch,
    pub pool_losses: Vec<Time>,
    /// When a record was first dropped on the way to its pool.
    pub first_drop: Option<Time>,
    /// When its pool first evicted.
    pub first_eviction: Option<Time>,
    /// When an OpenTelemetry SDK first exported to it.
    pub first_export: Option<Time>,
    /// By coordinator and service: when the host's word that it runs the service first arrived.
    pub announced: BTreeMap<(usize, Text), Time>,
    /// When it was asked to watch traces, and how many.
    pub watches: Vec<(Time, u32)>,
}

impl Visit {
    /// When the host had been given all that it would get of the visit.
    pub fn handed_over(&self) -> Time {
        self.ended + if self.exported { EXPORT_DELAY } else { 0 }
    }
}

impl HostHistory {
    pub fn lost_pool(&self, from: Time, to: Time) -> bool {
        self.pool_losses.iter().any(|at| (from..=to).contains(at))
    }
}

#[derive(Default)]
pub struct Periods(Vec<(Time, Time)>);

impl Periods {
    pub fn add(&mut self, from: Time, to: Time) {
        self.0.push((from, to));
    }

    pub fn touch(&self, from: Time, to: Time) -> bool {
        self.0.iter().any(|&(start, end)| start <= to && end >= from)
    }
}

impl Truth {
    pub fn add_trace(&mut self, id: TraceId) -> usize {
        self.places.insert(id, self.traces.len());
        self.traces.push(Trace { id, visits: Vec::new(), calls: Vec::new(), triggers: Vec::new(), flagged: NEVER });
        self.traces.len() - 1
    }

    pub fn trace(&self, id: TraceId) -> Option<&Trace> {
        self.places.get(&id).map(|&place| &self.traces[place])
    }

    /// Whether the host's pool had to hold all that the visit wrote, at time `at`.
    pub fn is_intact(&self, visit: &Visit, at: Time) -> bool {
        let host = &self.hosts[visit.host];
        visit.dropped > at && host.first_eviction.is_none_or(|first| first > at) && !host.lost_pool(visit.begun, at)
    }
}

impl Trace {
    pub fn add_trigger(&mut self, trigger: Trigger) {
        self.flagged = self.flagged.min(trigger.at);
        self.triggers.push(trigger);
    }
}
