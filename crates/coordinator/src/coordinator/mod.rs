//! The coordinator's decisions, as a state machine with no I/O and no clock.

mod agents;
mod replies;
mod tick;
mod turns;

use std::time::Duration;

use backtrail_rules::Merger;
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::StoreRequest;

use crate::admission::Admission;
use crate::balance::Balance;
use crate::fleet::LinkId;
use crate::late::LateWindow;
use crate::links::{LinkAction, Links};
use crate::newcomers::Newcomers;
use crate::part::Part;
use crate::report::Report;
use crate::returns::Returns;
use crate::shared::{Common, Settings};
use crate::stats::Stats;
use crate::strangers::Strangers;
use crate::table::{MAX_SLOTS, PARTS};
use crate::time::Time;

/// The longest that a caller may leave between ticks. A longer pause is taken as a stall of this process.
pub const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Give it messages with `handle_*`, call [`Self::tick`], then take its output with `poll_*`.
#[derive(Debug)]
pub struct Coordinator {
    common: Common,
    parts: [Part; PARTS],
    /// Without them the parts take their turns one after another, and the same input gives the same output.
    threads: Option<rayon::ThreadPool>,
    is_sharing: bool,
    links: Links,
    admission: Admission,
    balance: Balance,
    late_window: LateWindow,
    report: Report,
    returns: Returns,
    newcomers: Newcomers,
    strangers: Strangers,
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
            common: Common::new(settings),
            parts: std::array::from_fn(Part::new),
            threads: None,
            is_sharing: false,
            links: Links::default(),
            admission: Admission::default(),
            balance: Balance::default(),
            late_window: LateWindow::default(),
            report: Report::default(),
            returns: Returns::default(),
            newcomers: Newcomers::default(),
            strangers: Strangers::default(),
            ticked_at: 0,
            chores_at: 0,
            is_draining: false,
        }
    }

    pub fn stats(&self) -> Stats {
        Stats {
            links: self.links.len() as u64,
            passed_on: self.balance.passed_on(),
            is_shedding: self.admission.is_shedding(),
            round_trip_us: self.admission.pressure.round_trip() as u64,
            ..self.common.stats
        }
    }

    /// Whether it has the store's roster, without which it cannot call the roll.
    pub fn is_ready(&self) -> bool {
        self.common.fleet.roster_version != 0 && !self.is_draining
    }

    /// Whether it has no trace in progress and nothing to report.
    pub fn is_idle(&self) -> bool {
        self.common.stats.traces == 0
            && self.waiting() == 0
            && self.report.is_idle()
            && self.common.fleet.to_flush.iter().all(Vec::is_empty)
    }

    /// The share of its time that the busiest thread between the links and this has lately been at work.
    pub fn set_strain(&mut self, share: f64) {
        // What one thread could not keep up with is no reason to refuse, while others stand by.
        let has_more_threads = self.threads.is_some() && !self.is_sharing;
        self.choose_sharing(share);
        if !(has_more_threads && self.is_sharing) {
            self.admission.pressure.strain = share;
        }
    }

    /// Whether traces queue for its threads.
    pub fn is_short_of_cpu(&self) -> bool {
        self.admission.pressure.is_short_of_cpu(self.common.load())
    }

    /// Sends new offers to other coordinators, before a clean stop.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.common.fleet.indices().for_each(|host| self.common.fleet.send(host, ToAgent::Draining));
    }

    pub fn poll_links(&mut self) -> std::vec::Drain<'_, (LinkId, LinkAction)> {
        self.links.actions.drain(..)
    }

    pub fn poll_store(&mut self) -> std::vec::Drain<'_, StoreRequest> {
        self.common.to_store.drain(..)
    }

    fn set_time(&mut self, now: Duration) {
        self.common.now = now.as_micros() as Time;
    }
}
