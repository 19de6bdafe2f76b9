//! The state that all of a coordinator's collections share.

use backtrail_model::ClusterKey;
use backtrail_wire::store::StoreRequest;

use crate::credit::Credit;
use crate::fleet::Fleet;
use crate::roll::Rolls;
use crate::time::{Time, millis};

#[derive(Clone, Debug)]
pub struct Settings {
    pub name: backtrail_model::Text,
    pub cluster_key: ClusterKey,
    /// Drawn at random for each process. It names this coordinator's attempts.
    pub sealer: u64,
    /// Span bytes held before credit stops. A quarter as much again may be on its way over widened windows.
    pub memory: u64,
    /// Traces being collected at once; about 3 kB each, apart from their spans.
    pub max_traces: usize,
    /// How long to wait for a parent or callee that may be in a stock SDK which has not exported yet.
    pub export_delay: std::time::Duration,
    pub merger: backtrail_rules::MergerConfig,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            name: "coordinator".into(),
            cluster_key: ClusterKey::default(),
            sealer: 0,
            memory: 2 << 30,
            max_traces: 500_000,
            export_delay: std::time::Duration::from_secs(6),
            merger: backtrail_rules::MergerConfig::default(),
        }
    }
}

/// Cumulative counts, and present levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub offers: u64,
    pub pieces: u64,
    pub record_bytes: u64,
    /// Traces put on a roll call, and those of them put to the whole fleet.
    pub rolled: u64,
    pub rolled_fleet: u64,
    /// Committed revisions.
    pub complete: u64,
    pub unverified: u64,
    pub partial: u64,
    pub later_revisions: u64,
    pub conflicts: u64,
    pub chunks: u64,
    /// Offers and traces refused here, by class. Agents refuse more themselves, and the ledger counts both.
    pub refused: [u64; 3],
    pub traces: u64,
    /// Traces that wait for the collection tier, not for their request or a silent host.
    pub backlog: u64,
    /// Young traces whose pieces are on their way.
    pub pulling: u64,
    /// Stored traces for which a later revision is being worked on.
    pub late_work: u64,
    pub held_bytes: u64,
    pub links: u64,
    pub is_shedding: bool,
    /// The median time that hosts have lately taken to answer.
    pub round_trip_us: u64,
}

#[derive(Debug)]
pub(crate) struct Shared {
    pub settings: Settings,
    pub now: Time,
    /// This process was itself stalled, so no host is given up on before this.
    pub grace_until: Time,
    pub fleet: Fleet,
    pub rolls: Rolls,
    pub credit: Credit,
    pub to_store: Vec<StoreRequest>,
    pub stats: Stats,
}

impl Shared {
    pub(crate) fn new(settings: Settings) -> Self {
        Self {
            now: 0,
            grace_until: 0,
            fleet: Fleet::default(),
            rolls: Rolls::default(),
            credit: Credit::new(settings.memory / 4),
            to_store: Vec::new(),
            stats: Stats::default(),
            settings,
        }
    }

    pub(crate) fn default_export_delay(&self) -> Time {
        millis(self.settings.export_delay.as_millis() as u64)
    }
}
