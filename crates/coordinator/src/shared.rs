//! The state that all of a coordinator's collections share, and how a part sees it during its turn.

use backtrail_model::{ClusterKey, Refusal, Ticket, TraceId, TriggerId};
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{ManualOutcome, StoreRequest};

use crate::admission::Load;
use crate::credit::Credit;
use crate::evidence::ServiceId;
use crate::fleet::{Fleet, HostIndex};
use crate::roll::{Audience, Rolls};
use crate::stats::Stats;
use crate::table::PARTS;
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

#[derive(Debug)]
pub(crate) struct Common {
    pub settings: Settings,
    pub now: Time,
    /// This process was itself stalled, so no host is given up on before this.
    pub grace_until: Time,
    pub fleet: Fleet,
    pub rolls: Rolls,
    pub credit: Credit,
    pub to_store: Vec<StoreRequest>,
    /// With the parts' figures as they were after their last turn.
    pub stats: Stats,
}

impl Common {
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

    pub(crate) fn load(&self) -> Load {
        load(&self.settings, |read| read(&self.stats))
    }
}

type Reading = fn(&Stats) -> u64;

fn load(settings: &Settings, total: impl Fn(Reading) -> u64) -> Load {
    let fullness = total(|stats| stats.traces) as f64 / settings.max_traces as f64;
    let held = total(|stats| stats.held_bytes) as f64 / settings.memory as f64;
    Load { backlog: total(|stats| stats.backlog), pulling: total(|stats| stats.pulling), fullness, held }
}

/// A change to what the parts share, which is made once they have all had their turn.
#[derive(Debug)]
pub(crate) enum Effect {
    Send(HostIndex, ToAgent),
    /// A piece on the host's link, which has sent so much, has been allowed more.
    Allowed {
        host: HostIndex,
        sent: u64,
        ahead: u64,
    },
    Roll {
        ticket: Ticket,
        trace: TraceId,
        audience: Audience,
        watch: bool,
    },
    /// The trace has joined the backlog, or left it.
    Backlog {
        trace: TraceId,
        has_joined: bool,
    },
    Finished {
        had_queued: bool,
    },
    /// The trace was sealed without the host.
    Absent {
        host: HostIndex,
        trace: TraceId,
        is_named: bool,
    },
    /// The trace is being sealed on the word of the service's hosts, while some other host has not answered.
    PassedOver(TraceId, ServiceId),
    /// The trace is being sealed without the hosts that have not answered this round, which are too many to list.
    Crowded(TraceId, u64),
    Refusal(Refusal),
    Manual(TriggerId, ManualOutcome),
    PutBack(TriggerId),
}

#[derive(Debug, Default)]
pub(crate) struct Output {
    pub effects: Vec<Effect>,
    pub to_store: Vec<StoreRequest>,
    /// From asking a host to reading its first answer.
    pub round_trips: Vec<Time>,
}

pub(crate) struct Shared<'a> {
    pub settings: &'a Settings,
    pub now: Time,
    pub grace_until: Time,
    pub fleet: &'a Fleet,
    pub rolls: &'a Rolls,
    /// This part's.
    pub stats: &'a mut Stats,
    pub output: &'a mut Output,
    /// As the turn began: the whole coordinator's, and this part's.
    before: (&'a Stats, Stats),
}

impl<'a> Shared<'a> {
    pub(crate) fn new(common: &'a Common, stats: &'a mut Stats, output: &'a mut Output) -> Self {
        let &Common { ref settings, now, grace_until, ref fleet, ref rolls, .. } = common;
        Self { settings, now, grace_until, fleet, rolls, before: (&common.stats, *stats), stats, output }
    }

    /// The whole coordinator's figure, as if every part had done in this turn what this one has. So a bound that each
    /// part keeps by it holds for all together, to within one step of each.
    pub(crate) fn total(&self, read: Reading) -> u64 {
        let parts = PARTS as u64;
        (read(self.before.0) + parts * read(self.stats)).saturating_sub(parts * read(&self.before.1))
    }

    pub(crate) fn load(&self) -> Load {
        load(self.settings, |read| self.total(read))
    }

    pub(crate) fn defer(&mut self, effect: Effect) {
        self.output.effects.push(effect);
    }

    pub(crate) fn send(&mut self, host: HostIndex, message: ToAgent) {
        self.defer(Effect::Send(host, message));
    }

    /// Pings a host that has been quiet. One that stops while it owes nothing would otherwise never count as silent.
    pub(crate) fn prod(&mut self, host: HostIndex) {
        if self.fleet[host].is_idle(self.now) {
            self.send(host, ToAgent::Ping);
        }
    }

    pub(crate) fn has_spare_roll_room(&self) -> bool {
        let deferred = self.total(|stats| stats.rolled_fleet) - self.before.0.rolled_fleet;
        self.rolls.has_spare_room(self.fleet, deferred as usize)
    }

    pub(crate) fn default_export_delay(&self) -> Time {
        millis(self.settings.export_delay.as_millis() as u64)
    }
}
