//! The coordinator's decisions, as a state machine with no I/O and no clock.

mod agents;
mod drafts;
mod effects;
mod hosts_clock;
mod inquiries;
mod memos;
mod names;
mod report;
mod rules;
mod tick;
mod turns;
mod unconfirmed;
mod unheard;

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::tier::Tier;
use backtrail_model::{Seal, TraceId};
use backtrail_rules::Merger;
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{StoreReply, StoreRequest, Synced};

pub(crate) use self::inquiries::Member;
use self::names::Names;
use self::report::Report;
use self::turns::Berth;
pub use self::turns::{Done, Job};
use crate::admission::{Capacity, Commits, Pulls, RunningClock};
use crate::fleet::{Absences, EntryTracker, Inherited, LinkAction, Links, Rounds};
use crate::ids::{LinkId, MOST_PARTS, part_of_ticket, part_of_trace};
use crate::part::{Errand, MAX_SLOTS};
use crate::settings::Settings;
use crate::stats::Stats;
use crate::time::{Instant, LONG_AGO, Micros, SILENCE};
use crate::trace::{Common, Progress};

/// The longest that a caller may leave between ticks. A much longer pause is taken as a stall of this process.
pub const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Give it messages with `handle_*`, call [`Self::tick`], then take its output with `poll_*`.
#[derive(Debug)]
pub struct Coordinator {
    common: Common,
    parts: Vec<Berth>,
    jobs: Vec<Job>,
    /// The time of the snapshot of each job that has yet to end.
    lent_at: Vec<Instant>,
    /// Of the first revisions that have been committed since the shell last took these.
    pub(crate) stages: Vec<crate::trace::Stages>,
    lend_at: Instant,
    /// Some trace has waited for the limit in this period.
    was_blocked: bool,
    links: Links,
    last_reads: unheard::LastReads,
    /// The next three keep their times by it.
    clock: RunningClock,
    capacity: Capacity,
    pulls: Pulls,
    commits: Commits,
    tier: Arc<Tier>,
    /// Its own, in that table.
    weight: u8,
    absences: Absences,
    inherited: Inherited,
    entries: EntryTracker,
    /// As in [`Effect::Unanswered`](crate::trace::Effect::Unanswered). They are asked again at each period's chores.
    unanswered: Vec<(u64, TraceId)>,
    report: Report,
    merger: Merger,
    names: Names,
    memos: memos::Memos,
    ancestry: crate::ancestry::Ancestry,
    rules: rules::Rules,
    newcomers: crate::fleet::Newcomers,
    latecomers: crate::fleet::Latecomers,
    answers: Option<inquiries::AnswerSink>,
    to_store: Vec<StoreRequest>,
    unconfirmed: unconfirmed::Unconfirmed,
    /// With the parts' figures as they were after their last turn.
    stats: Stats,
    refused_at: Instant,
    drafts_read_at: Instant,
    ticked_at: Instant,
    chores_at: Instant,
    swept_at: Instant,
    is_draining: bool,
}

impl Coordinator {
    pub fn new(mut settings: Settings) -> Self {
        assert!((1..=MOST_PARTS).contains(&settings.parts), "a ticket has room for its part's number");
        settings.max_traces = settings.max_traces.min(MAX_SLOTS * settings.parts);
        Self {
            parts: (0..settings.parts).map(Berth::new).collect(),
            merger: Merger::new(settings.merger, settings.sealer),
            names: Names::default(),
            memos: Default::default(),
            ancestry: Default::default(),
            rules: Default::default(),
            newcomers: Default::default(),
            latecomers: crate::fleet::Latecomers::new(settings.sealer),
            answers: None,
            common: Common { rounds: Rounds::new(&settings), settings, ..Common::default() },
            jobs: Vec::new(),
            lent_at: Vec::new(),
            stages: Vec::new(),
            lend_at: Instant::START,
            was_blocked: false,
            links: Links::default(),
            last_reads: Default::default(),
            clock: RunningClock::default(),
            capacity: Capacity::default(),
            pulls: Pulls::default(),
            commits: Commits::default(),
            tier: Arc::default(),
            weight: 0,
            absences: Absences::default(),
            inherited: Inherited::default(),
            entries: EntryTracker::default(),
            unanswered: Vec::new(),
            report: Report::default(),
            to_store: Vec::new(),
            unconfirmed: Default::default(),
            stats: Stats::default(),
            refused_at: LONG_AGO,
            drafts_read_at: LONG_AGO,
            ticked_at: Instant::START,
            chores_at: Instant::START,
            swept_at: Instant::START,
            is_draining: false,
        }
    }

    pub fn stats(&self) -> Stats {
        Stats {
            links: self.links.len() as u64,
            hosts: self.common.fleet.len() as u64,
            pull_window: self.pulls.window(),
            waiting_seals: self.commits.waiting() as u64,
            capacity: self.capacity.per_s().unwrap_or_default() as u64,
            bottleneck: self.capacity.bottleneck(),
            shares: self.capacity.shares(),
            is_shedding: self.common.now - self.refused_at < SILENCE || self.is_flooded(),
            round_trip_us: self.pulls.round_trip().0 as u64,
            commit_us: self.commits.median().0 as u64,
            weight: self.weight.into(),
            suspects: self.ancestry.suspects,
            wide_looks: self.ancestry.wide_looks,
            rulings: self.common.rounds.rulings.sent(),
            ..self.stats
        }
    }

    /// Ticks that are closer than this gain little. Their best times are its multiples.
    pub fn step(&self) -> Duration {
        Duration::from_micros(self.links.step().0 as u64)
    }

    /// The newest table of coordinators that it has.
    pub fn tier(&self) -> &Arc<Tier> {
        &self.tier
    }

    /// Why the trace is not stored yet, if this coordinator is collecting it. Ask only while it is not [lent](Self::is_lent).
    pub fn progress(&mut self, trace: TraceId) -> Option<Progress> {
        let number = part_of_trace(trace, self.parts.len());
        self.parts[number].part.as_mut()?.progress(trace, &self.common)
    }

    /// Whether the trace or its part is in a [`Job`].
    pub fn is_lent(&self, trace: TraceId) -> bool {
        let part = self.parts[part_of_trace(trace, self.parts.len())].part.as_ref();
        part.is_none_or(|part| part.away().any(|giant| giant == trace))
    }

    /// The trace's first revision, if that is made and not yet stored. Its gaps leave out the wait for a first export.
    /// Ask only while it is not [lent](Self::is_lent).
    pub fn draft(&self, trace: TraceId) -> Option<&Arc<Seal>> {
        self.parts[part_of_trace(trace, self.parts.len())].part.as_ref()?.draft(trace)
    }

    /// The same for each trace whose part is not lent.
    pub fn drafts(&self) -> impl Iterator<Item = &Arc<Seal>> {
        self.parts.iter().flat_map(|berth| &berth.part).flat_map(|part| part.drafts())
    }

    /// Whether it has the store's roster, without which it cannot call the roll.
    pub fn is_ready(&self) -> bool {
        self.common.fleet.roster_version != 0 && !self.is_draining
    }

    /// Whether it has no trace in progress and nothing to report.
    pub fn is_idle(&self) -> bool {
        self.stats.traces == 0
            && self.parts.iter().all(Berth::is_at_rest)
            && self.absences.searches() == 0
            && self.report.is_idle()
            && !self.latecomers.is_asking()
            && self.common.fleet.outboxes.is_flushed()
            && self.common.rounds.rulings.is_idle()
    }

    /// Whether traces wait, or soon will, so that CPU is worth more than bytes or promptness.
    pub fn is_hurried(&self) -> bool {
        self.stats.backlog > 0 || self.pulls.are_hosts_late() || self.is_flooded()
    }

    fn is_flooded(&self) -> bool {
        self.capacity.shares().highest_shed().is_some()
    }

    /// Sends new offers to other coordinators, before a clean stop.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.common.fleet.broadcast(&ToAgent::Draining);
    }

    /// The roster is taken here, and the rest is passed to the part of its trace.
    pub fn handle_store(&mut self, now: Duration, reply: StoreReply) {
        self.set_time(now);
        if let StoreReply::Seal { attempt, .. } = reply {
            self.commits.note_answer(attempt.ticket, self.clock.running(self.common.now));
        }
        self.take_reply(reply);
    }

    fn take_reply(&mut self, reply: StoreReply) {
        let part = match reply {
            StoreReply::Sync(synced) => return self.handle_synced(*synced),
            StoreReply::Ruled(serial) => return self.common.rounds.rulings.acknowledge(serial),
            StoreReply::WatchedInPart => return self.inherited.put_off_slot(self.common.now),
            StoreReply::Watched(watched) if self.latecomers.is_reading() => return self.latecomers.take(watched),
            StoreReply::Watched(watched) => {
                self.inherited.take(watched);
                return self.inherited.sort(&mut self.absences, &mut self.common);
            }
            StoreReply::Seal { attempt, result } => {
                let unix_ms = self.common.store_clock.remote_us(self.common.now, self.common.now) / 1000;
                self.unconfirmed.footings.remove(&attempt.ticket);
                self.names.note_result(attempt.ticket, result, &mut self.merger, unix_ms);
                let committing = &mut self.parts[part_of_ticket(attempt.ticket)].committing;
                *committing = committing.saturating_sub(1);
                part_of_ticket(attempt.ticket)
            }
            StoreReply::Chunk { attempt, .. } => part_of_ticket(attempt.ticket),
            StoreReply::Prior { ticket, .. } | StoreReply::PriorLost(ticket) | StoreReply::PriorLater(ticket) => {
                part_of_ticket(ticket)
            }
            StoreReply::IsPending { query, trace } if self.ancestry.is_pending(trace) => {
                let unheard = self.common.unheard.clone();
                return self.to_store.push(StoreRequest::Pending { query, pending: Some(Vec::new()), unheard });
            }
            StoreReply::IsPending { trace, .. } => part_of_trace(trace, self.parts.len()),
        };
        self.parts[part].input.replies.push(reply);
    }

    fn handle_synced(&mut self, synced: Synced) {
        let Synced { unix_ms, roster, manual, tier, succession, rejoined, thresholds, cluster_version, .. } = synced;
        self.common.routes.load(synced.lessons.lessons, self.common.now);
        self.commits.note_sync(self.common.now - self.report.sent_at());
        self.report.lessons_read = synced.lessons.read_version;
        self.rules.take(synced.rules, &mut self.common.fleet);
        self.report.rules_serial = self.rules.serial();
        self.report.holds_back_refusals = synced.is_behind_with_refusals;
        if std::mem::replace(&mut self.common.cluster_version, cluster_version) < cluster_version {
            self.common.fleet.broadcast(&ToAgent::ClusterVersion(cluster_version));
        }
        self.merger.load(thresholds, unix_ms);
        self.report.succeeded_id = succession.as_ref().map(|succession| succession.id);
        self.absences.running.inherit(synced.running, self.common.now);
        let live = Vec::from_iter(synced.watched_rounds.iter().map(|&(sealer, _)| sealer));
        self.inherited.peers.note(synced.watched_rounds, self.common.now);
        if !self.latecomers.is_reading() {
            self.to_store.extend(self.inherited.succeed(succession.clone(), self.report.sent_at()..self.common.now));
        }
        if tier.version > self.tier.version {
            self.common.fleet.broadcast(&ToAgent::Tier(tier.clone()));
            (self.weight, self.tier) = (tier.weight(self.common.settings.identity.id()), tier);
        }
        let Common { fleet, rounds, store_clock, store_step, now, .. } = &mut self.common;
        fleet.store_heard_at = *now;
        for (&id, &left_at) in self.report.sent_goodbyes.iter().filter(|(id, _)| rejoined.contains(id)) {
            fleet.take_back_goodbye(id);
            self.latecomers.note_rejoined(id, left_at, fleet, *now);
        }
        store_step.0 = synced.clock_step;
        store_clock.note_pong(self.report.sent_at(), unix_ms, *now);
        if let Some((version, roster)) = roster {
            fleet.note_lags(&roster, (*store_clock, *store_step), *now);
            self.links.close_removed(&roster, fleet, *now);
            self.entries.expect(&roster, fleet, (*store_clock, *store_step), *now);
            let (is_first, listed) = (fleet.roster_version == 0, fleet.newly_listed(&roster));
            fleet.load_roster(version, roster, *now);
            self.latecomers.note_listed(listed.into_iter().filter(|_| !is_first), fleet, *store_clock, *now);
        }
        fleet.currency.note_sync(self.report.sent_at());
        self.unconfirmed.has_news = true;
        self.latecomers.note_late(synced.late_stays, (live, succession), fleet, (*store_clock, *store_step), *now);
        self.newcomers.relieve_keepers(fleet);
        if self.newcomers.has_stranger(fleet) {
            fleet.doubt_roster(*now);
        }
        if fleet.note_synced(self.report.sent_at()) {
            rounds.catch_up_all(fleet, *now);
        }
        self.report.acknowledge(fleet, &synced.named);
        for manual in self.report.synced(manual) {
            self.parts[part_of_trace(manual.trace, self.common.settings.parts)]
                .input
                .errands
                .push(Errand::Manual(manual));
        }
    }

    pub fn poll_links(&mut self) -> std::vec::Drain<'_, (LinkId, LinkAction)> {
        self.links.actions.drain(..)
    }

    pub fn poll_store(&mut self) -> std::vec::Drain<'_, StoreRequest> {
        self.screen_seals();
        self.to_store.drain(..)
    }

    fn set_time(&mut self, now: Duration) {
        let now = Instant::START + Micros::from(now);
        assert!(now >= self.common.now, "time does not go back");
        if self.clock.note_gap(now - self.common.now) {
            self.common.fleet.note_stall(now);
        }
        if now - self.common.now > SILENCE / 2 {
            let fleet = &mut self.common.fleet;
            (fleet.stalled_at, fleet.resumed_at) = (fleet.stalled_at.max(Some(now)), now);
        }
        // No host is blamed for the time in which this process could not hear it.
        if now - self.ticked_at.max(self.common.fleet.woke_at) > SILENCE / 2 {
            self.common.fleet.excuse_until(now);
        }
        self.common.now = now;
    }
}
