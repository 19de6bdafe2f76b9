//! A model of the staging rings: what the applications have written and the agent has not read.

use backtrail_model::{Class, Crumb, TraceId};

/// One process's ring, or the OTLP exports of a process that has none.
#[derive(Default)]
pub struct Ring {
    pub id: u64,
    pub process: u64,
    pub service: usize,
    pub exported: bool,
    pub records: Vec<u8>,
    pub triggers: Vec<(TraceId, Class)>,
    pub dropped_records: u64,
    /// One for each dropped record that the ring could name.
    pub dropped_traces: Vec<TraceId>,
    pub dropped_triggers: [u64; 3],
    pub closed: bool,
}

/// The applications' side of one host.
#[derive(Default)]
pub struct Staging {
    /// The last is the live process's, unless it is closed.
    pub rings: Vec<Ring>,
    /// What the agent last wrote into the ring's header.
    pub crumb: Option<Crumb>,
    /// The ring has no room, or the OTLP port is closed.
    pub is_full: bool,
    pub agent_is_away: bool,
}

impl Staging {
    pub fn live(&mut self) -> Option<&mut Ring> {
        self.rings.last_mut().filter(|ring| !ring.closed)
    }
}
