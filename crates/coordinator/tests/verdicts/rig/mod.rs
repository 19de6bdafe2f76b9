//! A coordinator among scripted hosts and a scripted store, on a clock that the test moves.

mod agents;
mod faults;
mod live;
mod requests;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use backtrail_coordinator::{Coordinator, Job, LinkAction, Settings};
use backtrail_model::tier::Tier;
use backtrail_model::{Class, Epoch, HostInfo, RosterEntry, Seal, TraceId};
use backtrail_store::fleet::{Dispatcher, Fleet};
use backtrail_wire::link::OfferReason;
use backtrail_wire::routes::Lesson;
use backtrail_wire::store::{HostReport, Manual, SettledGoodbye, StoreRequest, Succession};

pub use self::agents::Host;
pub use self::requests::Via;
use crate::shard::Shard;

pub const TRACE: TraceId = TraceId([7; 16]);
pub const TICK_MS: u64 = 5;

pub struct Rig {
    pub core: Coordinator,
    pub now_ms: u64,
    pub trace: TraceId,
    pub hosts: Vec<Host>,
    /// One that a ruling made is a copy of its seal, with other gaps.
    pub revisions: Vec<(u64, Seal)>,
    pub shard: Shard,
    /// Those of other traces, which only an heir reads.
    pub other_seals: Vec<(u64, Seal)>,
    /// An heir reads the last of them so many more times, as if there had been a storm.
    pub copies_of_other_seals: usize,
    /// The store has lost the revisions of these traces.
    pub lost_traces: BTreeSet<TraceId>,
    /// The store was restored then, so an earlier revision need not have been its trace's last.
    pub restored_ms: Option<u64>,
    /// The store's own logic, where that answers syncs in place of the script.
    pub real_fleet: Option<(Fleet, Dispatcher)>,
    pub roster: Vec<RosterEntry>,
    pub roster_version: u64,
    pub cluster_version: backtrail_model::version::Version,
    /// Of that logic's time of day.
    pub store_ahead_ms: u64,
    store_past: backtrail_store_client::past::Past,
    pub is_store_down: bool,
    pub is_store_full: bool,
    pub prior_reads: usize,
    /// While there is a list, seals wait in it.
    pub held_seals: Option<Vec<StoreRequest>>,
    /// Likewise, the verdicts on giants.
    pub held_jobs: Option<Vec<Job>>,
    /// The parts' turns, where they are lent. The test runs them.
    pub turns: Vec<Job>,
    /// Pending until it has an outcome.
    pub manual: Option<Manual>,
    pub tier: Arc<Tier>,
    pub succession: Option<Succession>,
    /// The store knows that every host which says goodbye has joined again.
    pub are_goodbyes_stale: bool,
    pub is_behind_with_refusals: bool,
    pub reports: Vec<HostReport>,
    /// Those that the coordinator has counted itself.
    pub refusals: Vec<backtrail_model::Refusal>,
    pub unregistered_pools: Vec<backtrail_model::Epoch>,
    pub lessons: Vec<Lesson>,
    /// Each with the time of its sync.
    pub settled_goodbyes: Vec<(SettledGoodbye, u64)>,
    /// The last answer to [`StoreReply::IsPending`].
    pub pending: Option<Vec<backtrail_model::Text>>,
    /// For each coordinator process.
    last_syncs_ms: BTreeMap<u64, u64>,
    watched_rounds: BTreeMap<u64, std::ops::Range<u64>>,
    links: u64,
    /// For every coordinator process.
    export_delay: Duration,
    pub sits_out_waits: bool,
    /// For each visit: its host, and the records that it has written.
    visits: BTreeMap<u64, (usize, u32)>,
}

impl Rig {
    /// A fleet for a case that holds both without the wait for a first export and [with it](crate::waiting).
    pub fn new(hosts: usize) -> Self {
        match crate::waiting::is_on() {
            true => Self { sits_out_waits: true, ..Self::on_defaults(hosts) },
            false => Self::without_wait(hosts),
        }
    }

    /// A fleet that is declared to have no new stock SDK, so that a trace is sealed as soon as all else allows.
    pub fn without_wait(hosts: usize) -> Self {
        Self::with_export_delay(hosts, Duration::ZERO)
    }

    pub fn on_defaults(hosts: usize) -> Self {
        Self::with_export_delay(hosts, Settings::default().export_delay)
    }

    /// Host `n` is `host-n`, and runs `service-{n % 4}`.
    pub fn with_export_delay(hosts: usize, export_delay: Duration) -> Self {
        let host = |n| {
            let (name, services) = (format!("host-{n}").into(), vec![format!("service-{}", n % 4).into()]);
            Host { info: HostInfo { name, services, epoch: Epoch(1), ..HostInfo::default() }, ..Host::default() }
        };
        let core = Coordinator::new(Settings { export_delay, ..Settings::default() });
        let (revisions, roster, visits) = Default::default();
        let mut rig = Self {
            core,
            now_ms: 0,
            trace: TRACE,
            export_delay,
            sits_out_waits: false,
            hosts: (0..hosts).map(host).collect(),
            revisions,
            shard: Shard::default(),
            other_seals: Vec::new(),
            copies_of_other_seals: 0,
            lost_traces: BTreeSet::new(),
            restored_ms: None,
            real_fleet: None,
            roster,
            roster_version: 1,
            cluster_version: Default::default(),
            store_ahead_ms: 0,
            store_past: Default::default(),
            is_store_down: false,
            is_store_full: false,
            prior_reads: 0,
            held_seals: None,
            held_jobs: None,
            turns: Vec::new(),
            manual: None,
            tier: Arc::default(),
            succession: None,
            are_goodbyes_stale: false,
            is_behind_with_refusals: false,
            unregistered_pools: Vec::new(),
            reports: Vec::new(),
            refusals: Vec::new(),
            lessons: Vec::new(),
            settled_goodbyes: Vec::new(),
            pending: None,
            last_syncs_ms: BTreeMap::new(),
            watched_rounds: BTreeMap::new(),
            links: 0,
            visits,
        };
        (0..rig.hosts.len()).for_each(|host| rig.start(host));
        rig.run(1000);
        rig
    }

    pub fn declaring_all_calls_direct(mut self) -> Self {
        self.replace_coordinator_with(Settings { all_calls_direct: true, ..Settings::default() });
        self
    }

    pub fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    pub fn run(&mut self, ms: u64) {
        self.pass(ms);
        if self.sits_out_waits {
            self.sit_out_wait();
        }
    }

    fn tick(&mut self) {
        self.core.tick(self.now());
        let (verdicts, turns): (Vec<Job>, _) = self.core.poll_jobs().partition(Job::is_long);
        self.turns.extend(turns);
        if let Some(held) = &mut self.held_jobs {
            return held.extend(verdicts);
        }
        for job in verdicts {
            self.core.handle_done(job.run());
            self.core.tick(self.now());
        }
    }

    /// Runs the jobs that have been held, and returns their number.
    pub fn run_held_jobs(&mut self) -> usize {
        self.held_jobs.iter_mut().flat_map(|held| held.drain(..)).map(|job| self.core.handle_done(job.run())).count()
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.tick();
            for (link, action) in self.core.poll_links().collect::<Vec<_>>() {
                let host = self.hosts.iter().position(|host| host.link.as_ref().is_some_and(|(id, _)| *id == link));
                if let (Some(host), LinkAction::Send(messages)) =
                    (host.filter(|&host| !self.hosts[host].is_paused), action)
                {
                    let due_ms = self.now_ms + self.hosts[host].delay_ms;
                    self.hosts[host].frames_heard += 1;
                    self.hosts[host].unread.extend(messages.into_iter().map(|message| (due_ms, message)));
                }
            }
            for host in 0..self.hosts.len() {
                if self.now_ms < self.hosts[host].stalled_until_ms {
                    continue;
                }
                while let Some((_, message)) =
                    self.hosts[host].unread.pop_front_if(|(due_ms, _)| *due_ms <= self.now_ms)
                {
                    self.answer(host, message);
                }
                if self.hosts[host].live.as_ref().is_some_and(|live| !live.is_starved) {
                    self.give_turn(host);
                }
                let state = &self.hosts[host];
                if !state.is_slow_to_send && state.stream.is_some_and(|(_, _, sent)| sent < state.records.len()) {
                    self.send_piece(host);
                }
            }
            if !self.is_store_down {
                self.core.poll_store().collect::<Vec<_>>().into_iter().for_each(|request| self.store(request));
            }
        }
    }

    /// Fires an error, and returns the revisions that there are a while later.
    pub fn collect(&mut self, host: usize, ms: u64) -> Vec<String> {
        self.fire(host, Class::Error);
        self.run(ms);
        self.verdicts()
    }

    /// Offers late work, and returns the last revision that there is a while later.
    pub fn revise(&mut self, host: usize, ms: u64) -> String {
        self.offer(host, OfferReason::Late);
        self.run(ms);
        self.verdicts().pop().unwrap()
    }

    /// Each revision as its number of spans and its gaps.
    pub fn verdicts(&self) -> Vec<String> {
        let verdict = |(_, seal): &(u64, Seal)| {
            let gaps = self
                .shown_gaps(seal)
                .map(|gap| format!(", {} {}", gap.host.as_deref().unwrap_or("?"), gap.reason.name()));
            format!("{} spans{}", seal.headline.spans, gaps.collect::<String>())
        };
        let is_shown = |&(place, _): &(usize, _)| !(self.sits_out_waits && self.only_ends_a_wait(place));
        self.revisions.iter().enumerate().filter(is_shown).map(|(_, revision)| verdict(revision)).collect()
    }
}
