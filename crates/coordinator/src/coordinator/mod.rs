//! The coordinator's decisions, as a state machine with no I/O and no clock.

mod agents;
mod outcomes;
mod tick;

use std::time::Duration;

use backtrail_rules::Merger;
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::StoreRequest;

use crate::admission::{Admission, Load};
use crate::fleet::LinkId;
use crate::late::LateWindow;
use crate::links::{LinkAction, Links};
use crate::newcomers::Newcomers;
use crate::recent::Recent;
use crate::report::Report;
use crate::returns::Returns;
use crate::shared::{Settings, Shared, Stats};
use crate::table::{MAX_SLOTS, Table};
use crate::time::{Time, millis};

/// The longest that a caller may leave between ticks. A longer pause is taken as a stall of this process.
pub const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Give it messages with `handle_*`, call [`Self::tick`], then take its output with `poll_*`.
#[derive(Debug)]
pub struct Coordinator {
    shared: Shared,
    table: Table,
    links: Links,
    admission: Admission,
    late_window: LateWindow,
    report: Report,
    returns: Returns,
    newcomers: Newcomers,
    /// So that a late trigger reads the store before it pulls anything. A wrong answer either way costs only time.
    recently_stored: Recent<{ millis(30_000) }>,
    /// By trace, origin and class. A refusal ends the origin's other triggers for the trace too, so those that were
    /// already on their way must not store it.
    recently_refused: Recent<{ millis(1000) }>,
    merger: Merger,
    ticked_at: Time,
    chores_at: Time,
    is_draining: bool,
}

impl Coordinator {
    pub fn new(mut settings: Settings) -> Self {
        settings.max_traces = settings.max_traces.min(MAX_SLOTS / 2);
        Self {
            merger: Merger::new(settings.merger),
            shared: Shared::new(settings),
            table: Table::default(),
            links: Links::default(),
            admission: Admission::default(),
            late_window: LateWindow::default(),
            report: Report::default(),
            returns: Returns::default(),
            newcomers: Newcomers::default(),
            recently_stored: Recent::default(),
            recently_refused: Recent::default(),
            ticked_at: 0,
            chores_at: 0,
            is_draining: false,
        }
    }

    pub fn stats(&self) -> Stats {
        let (traces, links) = (self.table.len() as u64, self.links.len() as u64);
        Stats {
            traces,
            links,
            is_shedding: self.admission.is_shedding(),
            round_trip_us: self.admission.pressure.round_trip() as u64,
            ..self.shared.stats
        }
    }

    /// Whether it has the store's roster, without which it cannot call the roll.
    pub fn is_ready(&self) -> bool {
        self.shared.fleet.roster_version != 0 && !self.is_draining
    }

    /// Whether it has no trace in progress and nothing to report.
    pub fn is_idle(&self) -> bool {
        self.table.len() == 0 && self.report.is_idle() && self.shared.fleet.to_flush.is_empty()
    }

    /// The share of its time that the busiest thread between the links and this has lately been at work.
    pub fn set_strain(&mut self, share: f64) {
        self.admission.pressure.strain = share;
    }

    /// Sends new offers to other coordinators, before a clean stop.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.shared.fleet.indices().for_each(|host| self.shared.fleet.send(host, ToAgent::Draining));
    }

    pub fn poll_links(&mut self) -> std::vec::Drain<'_, (LinkId, LinkAction)> {
        self.links.actions.drain(..)
    }

    pub fn poll_store(&mut self) -> std::vec::Drain<'_, StoreRequest> {
        self.shared.to_store.drain(..)
    }

    fn set_time(&mut self, now: Duration) {
        self.shared.now = now.as_micros() as Time;
    }

    fn load(&self) -> Load {
        let fullness = self.table.len() as f64 / self.shared.settings.max_traces as f64;
        Load { backlog: self.shared.stats.backlog, pulling: self.shared.stats.pulling, fullness }
    }
}
