//! The agent's decisions, as a state machine that is given the time.
//!
//! The caller passes in what has happened ([`Agent::ingest`], [`Agent::receive`], [`Agent::link_up`] and so on), calls
//! [`Agent::advance`], and sends what [`Agent::output`] then holds. It calls `advance` again by [`Agent::deadline_ms`].
//! Everything between two commits is one transaction: a kill keeps all of it or none.

mod backoff;
mod behind;
mod checkpoints;
mod clock;
mod earlier_copies;
mod fetching;
mod first_rules;
mod former_statuses;
mod handover;
mod holds;
mod ingest;
mod inquiries;
mod kept_stays;
mod links;
mod long_visits;
mod losses;
mod lost_entries;
mod offers;
mod open_counts;
mod open_visits;
mod patience;
mod piece;
mod pin;
mod pin_redactor;
mod pins;
mod plain_spans;
mod pool_search;
mod rates;
mod recent_calls;
mod recent_requests;
mod refused_triggers;
mod related;
mod relays;
mod releases;
mod renewal;
mod report;
mod roll_call;
mod saved;
mod senders;
mod shedding;
mod sources;
mod spares;
mod steps;
mod stopping;
mod stream;
mod suspects;
pub mod templates;
#[cfg(test)]
mod tests;
mod triggers;
mod unbegun;
mod unchecked;
mod uncounted;
mod undecided;
mod visits;
mod waiting;
mod watch;
mod window;

use backtrail_model::version::Version;
use backtrail_model::{Class, ClusterKey, Crumb, Epoch, HostId, Source, Text, TraceId};
use backtrail_ring::Fired;
use backtrail_rules::Judge;
use backtrail_span::{Learner, Template};
use backtrail_wire::link::{ToAgent, ToCoordinator};
pub use fetching::FETCHED_TOGETHER;
use links::Links;
pub use links::SILENT_AFTER_MS;
use pins::Pins;
pub use renewal::Renewal;
use report::Reports;
use saved::{Changes, Totals};
use senders::Senders;
use shedding::KindTurns;
use sources::Sources;
use unchecked::Unchecked;
use undecided::Undecided;
use visits::Visits;

use crate::pool::{Memory, Pool, Unusable};

/// Sources and templates have their shares of this much of the journal. Only pins need more.
const SHARED_JOURNAL_BYTES: usize = 10 << 20;

/// Seeded by the cluster key, so that its order is repeatable and outsiders cannot choose keys that collide.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

fn new_map<K, V>(key: ClusterKey) -> Map<K, V> {
    Map::with_hasher(foldhash::fast::FixedState::with_seed(key.0))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The boot clock, which the host's applications share. It never goes back, and runs on while the agent restarts.
    pub ms: u64,
    /// The wall clock, which may be stepped. It dates triggers for people to read.
    pub unix_us: u64,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub name: Text,
    pub addresses: Vec<Text>,
    pub key: ClusterKey,
    /// Coordinators that are known from the start, and get the first link numbers. [`Agent::link_to`] adds others.
    pub coordinators: Vec<HostId>,
    /// The history that the pool is meant to hold.
    pub horizon_ms: u64,
    /// The epoch to use if there is no pool to keep, drawn at random.
    pub fresh_epoch: Epoch,
    /// Differs whenever [`Now::ms`] has started again. A pool from another boot is not kept.
    pub boot: u64,
}

impl Settings {
    /// An agent keeps only a pool that was made with the same.
    fn identity(&self) -> u64 {
        let name = backtrail_node::own_name(&self.name);
        xxhash_rust::xxh3::xxh3_64(format!("{} {} {name}", self.key.check(), self.boot).as_bytes())
    }
}

/// Where records come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feed {
    /// One application process, by a number that is its own for life. Its table of sources only ever grows.
    Process(u64),
    /// An OpenTelemetry SDK, which may hold a span this long. Nothing tells when its process dies.
    Exporter { delay_ms: u32 },
}

/// What one feed has produced since its last batch. The fields take effect in order.
#[derive(Clone, Copy, Debug)]
pub struct Batch<'a> {
    pub feed: Feed,
    /// What the records' `source` fields index.
    pub sources: &'a [Source],
    /// What the records' template numbers name, from 1. A process's list only ever grows.
    pub templates: &'a [Template],
    /// Whole records. A malformed one, and all after it, count as a loss.
    pub records: &'a [u8],
    pub triggers: &'a [Fired],
    pub dropped_records: u64,
    /// The traces of all those records. With `None` they may be of any trace.
    pub dropped_traces: Option<&'a [TraceId]>,
    /// Indexed by `Class as usize`. They count as fired and refused.
    pub dropped_triggers: [u64; Class::ALL.len()],
    /// An unknown number of records were lost.
    pub corrupt: bool,
    /// The process has died. Saying so again does nothing.
    pub closed: bool,
    /// With `closed` or a `listing`: the trace and the ID of visits with automatic triggers that are known to be open.
    pub open_visits: &'a [(TraceId, u64)],
    pub listing: Option<&'a backtrail_ring::Listing>,
}

impl Batch<'_> {
    /// A batch with nothing in it.
    pub fn new(feed: Feed) -> Self {
        Self {
            feed,
            sources: &[],
            templates: &[],
            records: &[],
            triggers: &[],
            dropped_records: 0,
            dropped_traces: None,
            dropped_triggers: [0; Class::ALL.len()],
            corrupt: false,
            closed: false,
            open_visits: &[],
            listing: None,
        }
    }
}

pub struct Agent {
    settings: Settings,
    host: HostId,
    /// The time of the latest call.
    now: Now,
    pool: Pool,
    /// When it last advanced, and when it last did so after a start or a pause.
    advanced_ms: u64,
    resumed_ms: u64,
    replaced: Option<Unusable>,
    totals: Totals,
    changes: Changes,
    sources: Sources,
    unfit: uncounted::Unfit,
    templates: Learner,
    /// For each live process, the pool's number for each of its templates, or zero where that is not known yet.
    adopted: Map<u64, Vec<u16>>,
    visits: Visits,
    pins: Pins,
    links: Links,
    kind_turns: KindTurns,
    undecided: Undecided,
    unchecked: Unchecked,
    senders: Senders,
    reports: Reports,
    refused_triggers: refused_triggers::RefusedTriggers,
    checkpoints: checkpoints::Checkpoints,
    stopping: Option<stopping::Stopping>,
    recent_calls: recent_calls::RecentCalls,
    losses: losses::Losses,
    judge: Judge,
    rates: rates::Rates,
    relays: relays::Relays,
    suspects: suspects::Suspects,
    searches: pool_search::PoolSearches,
    /// Requests since then may have been waiting for a threshold in a judge that has forgotten them.
    lost_waiting_ms: Option<u64>,
    earlier_copies: earlier_copies::EarlierCopies,
    /// The one that moved last is last. Losing one costs only a repeat of that coordinator's traces, if it dies.
    cursors: Vec<backtrail_wire::link::Cursor>,
    /// The last moment at which a record may have been lost whose trace is unknown.
    unnamed_loss_ms: Option<u64>,
    /// When stale visits, sources and watches are next looked for.
    sweep_ms: u64,
    /// When the last sweep ran.
    swept_ms: u64,
    /// The pool has been searched for hangs among the untracked visits that began before then.
    examined_ms: u64,
    /// When the carried records were last read for their templates.
    carried_read_ms: u64,
    /// The host is leaving and has little time left, so no trace should keep a pin here only to wait.
    is_in_a_hurry: bool,
    /// Each of these halves what one `advance` sends, so that a host which is short of CPU is soon back at its triggers and pins.
    pub slice_halvings: u32,
    pub piece_buffers: backtrail_wire::uplink::Buffers,
    /// No later than the oldest late work came that is not stored yet.
    unstored_ms: Option<u64>,
    /// When it may last have overlooked late work of a trace whose watch it had accepted.
    overlooked_ms: Option<u64>,
    /// It has had room to watch every round since.
    declined_ms: Option<u64>,
}

impl Agent {
    /// Takes over the pool in `memory`, or makes a new one there. It has at least [`crate::MIN_POOL_BYTES`].
    pub fn open(settings: Settings, mut memory: Memory, now: Now) -> Self {
        let identity = settings.identity();
        let mut found = Pool::check(&memory, identity);
        loop {
            if found.is_err() {
                Pool::format(&mut memory, identity, settings.fresh_epoch, now.ms);
            }
            let mut agent = Self::new(settings.clone(), Pool::new(memory), found.err(), now);
            found = agent.recover();
            if found.is_ok() {
                agent.note_start_of_counting();
                agent.earlier_copies.until_ms = agent.pool.log.newest_ms();
                return agent;
            }
            memory = agent.pool.memory;
        }
    }

    fn new(settings: Settings, pool: Pool, replaced: Option<Unusable>, now: Now) -> Self {
        let (key, journal) = (settings.key, pool.journal.capacity().min(SHARED_JOURNAL_BYTES));
        let judge = Judge::new(key);
        let for_pins = journal / 5 * 3 + (pool.journal.capacity() - journal) / 10 * 9;
        Self {
            host: HostId::of(&settings.name),
            now,
            advanced_ms: now.ms,
            resumed_ms: now.ms,
            replaced,
            totals: Totals::default(),
            changes: Changes::default(),
            // With the totals, the three budgets leave some of the journal for changes between snapshots.
            sources: Sources::new(key, journal / 5, judge.redactor().clone()),
            unfit: Default::default(),
            templates: Learner::new(journal / 10),
            adopted: new_map(key),
            pins: Pins::new(key, for_pins, pool.log.most_carried()),
            visits: Visits::new(key, (pool.memory.len() / 2048).max(1024)),
            links: Links::new(&settings.coordinators, now.ms),
            kind_turns: KindTurns::default(),
            undecided: Undecided::new(key),
            unchecked: Unchecked::new(key),
            senders: Senders::new(key),
            reports: Reports::new(now.ms),
            judge,
            rates: rates::Rates::new(settings.fresh_epoch.0 ^ now.ms.rotate_left(32), now),
            relays: Default::default(),
            suspects: Default::default(),
            searches: Default::default(),
            lost_waiting_ms: None,
            earlier_copies: Default::default(),
            refused_triggers: Default::default(),
            checkpoints: Default::default(),
            stopping: None,
            recent_calls: recent_calls::RecentCalls::new(pool.memory.len() / 2048, now.ms),
            losses: losses::Losses::new(key),
            cursors: Vec::new(),
            unnamed_loss_ms: None,
            sweep_ms: now.ms,
            swept_ms: now.ms,
            examined_ms: 0,
            is_in_a_hurry: false,
            slice_halvings: 0,
            piece_buffers: Default::default(),
            unstored_ms: None,
            overlooked_ms: None,
            declined_ms: None,
            carried_read_ms: 0,
            pool,
            settings,
        }
    }

    /// The pool as a kill would leave it: nothing more is committed.
    pub fn into_memory(self) -> Memory {
        self.pool.memory
    }

    /// Why the agent started a new pool, if it did.
    pub fn replaced(&self) -> Option<Unusable> {
        self.replaced
    }

    /// An agent that lacks this version cannot take the pool over.
    pub fn pool_version(&self) -> Version {
        self.pool.journal.version()
    }

    pub fn own_name(&self) -> &str {
        backtrail_node::own_name(&self.settings.name)
    }

    pub fn epoch(&self) -> Epoch {
        self.pool.epoch
    }

    pub fn crumb(&self) -> Crumb {
        Crumb::new(self.host, self.pool.epoch)
    }

    pub fn is_pinned(&self, trace: TraceId) -> bool {
        self.pins.get(self.settings.key.hash(trace)).is_some_and(|pin| pin.trace == trace)
    }

    /// A number of the caller's that commits with the records, to tell after a restart how far it had got.
    pub fn receipt(&self) -> u64 {
        self.totals.receipt
    }

    pub fn set_receipt(&mut self, receipt: u64) {
        self.totals.receipt = receipt;
        self.changes.any = true;
    }

    /// The caller must first have ingested whatever the host's processes recorded before the message arrived.
    pub fn receive(&mut self, now: Now, link: usize, message: ToAgent) {
        self.now = now;
        if !self.heard(link, &message) {
            return;
        }
        match message {
            ToAgent::Ask { trace, ticket, trigger, allowance, links } => {
                self.ask(link, trace, ticket, trigger, allowance);
                self.take_back_links(trace, &links);
                self.revive_for_first_revision(trace);
                self.fire_held(trace);
            }
            ToAgent::Queued(traces) => traces.into_iter().for_each(|trace| self.note_queued(link, trace)),
            ToAgent::RollCall(call) => self.take_roll_call(link, call),
            ToAgent::Release { trace, ticket, outcome } => self.release(link, trace, ticket, outcome),
            ToAgent::Covered { trace, triggers } => self.note_covered(trace, &triggers),
            ToAgent::Allow { trace, ticket, allowance } => self.allow(link, trace, ticket, allowance),
            ToAgent::HadExporters { delay_ms } => drop(self.ingest(now, &Batch::new(Feed::Exporter { delay_ms }))),
            ToAgent::Welcome => self.take_welcome(link),
            ToAgent::KeepStay(stay) => self.keep_stay(link, *stay),
            ToAgent::ForgetStay(id) => self.reports.stays.forget(id),
            ToAgent::ClearService(service) => self.clear_service(&service),
            ToAgent::Thresholds(thresholds) => {
                for (trace, cause, came_ms) in self.judge.set_thresholds(thresholds, now.ms) {
                    self.raise_slow(trace, cause, came_ms);
                }
            }
            ToAgent::Counted { refusals } => self.forget_refusals(refusals),
            ToAgent::Named { below } => self.reports.set_named(below),
            ToAgent::CountedFormer { epoch, sequence } => self.note_stored_status(epoch, sequence),
            ToAgent::Draining => {
                self.links[link].draining = true;
                self.pins.touch_all();
            }
            ToAgent::Shares(shares) => {
                let former = std::mem::replace(&mut self.links[link].shares, shares);
                // Orphans that have backed off are on offer to nobody.
                if shares.has_room() && !former.has_room() || shares.is_at_ease && !former.is_at_ease {
                    self.pins.touch_all();
                } else if shares.kept < former.kept {
                    self.pins.touch_offered_soon();
                }
            }
            ToAgent::Busy(_) | ToAgent::Full(_) | ToAgent::Shedding(_) => {}
            ToAgent::OffersRead(offers) => self.links[link].window.note_read(offers),
            ToAgent::Rejected(_) | ToAgent::Superseded => self.link_down(now, link),
            ToAgent::Ping => self.links[link].pings += 1,
            ToAgent::Beat { interval_ms } => self.links[link].beat_ms = interval_ms.into(),
            ToAgent::Pong
            | ToAgent::Memo(_)
            | ToAgent::Rules(_)
            | ToAgent::HeardOf { .. }
            | ToAgent::Reported { .. } => {}
            ToAgent::LostEntries(lost) => self.note_lost_entries(link, lost),
            ToAgent::ClusterVersion(version) => {
                self.links[link].knows_spares = version.0 >= 12;
                self.note_cluster_version(link, version);
            }
            ToAgent::Ancestry(message) => self.take_ancestry(link, *message),
            ToAgent::Question(question) => self.take_question(link, &question),
            ToAgent::Follow(_) => self.links[link].is_narrowed = true,
            ToAgent::Tier(tier) => self.receive_tier(link, tier),
        }
    }

    /// Acts on the time and on everything passed in since the last call, and commits. It sends a bounded amount, and
    /// leaves the rest to a deadline that is the present.
    pub fn advance(&mut self, now: Now) {
        self.now = now;
        self.note_steps();
        if now.ms >= self.sweep_ms {
            self.sweep();
        }
        self.recall_waiting();
        self.settle_relays();
        self.check_silence();
        self.review_suspects();
        self.announce();
        self.review_losses();
        (0..self.links.len()).for_each(|link| self.refuse_stale_triggers(link));
        self.review_pins();
        (0..self.links.len()).for_each(|link| self.serve(link));
        self.advance_inquiries();
        self.report();
        self.commit();
    }

    /// The messages for a link, in order. Take them only after [`Agent::advance`], which commits what they tell of.
    pub fn output(&mut self, link: usize) -> &mut Vec<ToCoordinator> {
        &mut self.links[link].out
    }

    /// When [`Agent::advance`] must next be called if nothing else happens. It may be the present.
    pub fn deadline_ms(&self) -> u64 {
        let timers = [self.pins.deadline_ms(), self.links.deadline_ms(self.now.ms), self.report_deadline_ms()];
        timers
            .into_iter()
            .chain([self.losses.due_ms, self.searches.due_ms(), self.relays_deadline_ms()])
            .chain([self.suspects.deadline_ms()])
            .flatten()
            .fold(self.sweep_ms, u64::min)
    }

    /// The history that the pool really holds, where that is less than it is meant to.
    fn real_horizon_ms(&self) -> u64 {
        let held = if self.pool.log.is_evicting() { self.history_ms().max(1_000) } else { u64::MAX };
        held.min(self.settings.horizon_ms)
    }

    fn history_ms(&self) -> u64 {
        self.pool.log.whole_since_ms().map_or(0, |since| self.now.ms.saturating_sub(since))
    }

    fn sweep(&mut self) {
        self.sweep_ms = self.now.ms + (self.real_horizon_ms() / 16).clamp(50, 2_000);
        let elapsed_ms = self.now.ms.saturating_sub(std::mem::replace(&mut self.swept_ms, self.now.ms));
        self.prolong_holds(elapsed_ms);
        self.sweep_visits();
        self.fire_for_silent_senders();
        self.unchecked.sweep(self.now.ms, |trace| self.visits.is_running(trace));
        self.relieve_coordinators();
        self.expire_watches();
        self.retry_late_work();
        self.date_late_work();
        self.sweep_refused();
        self.expire_sources();
        self.expire_unfit();
        self.retire_templates();
    }
}
