//! One host's agent: the real core, fed as its shell would feed it.

use backtrail_agent::{Agent, Batch, Feed, Fired, Memory, Now, Settings};
use backtrail_model::record::records;
use backtrail_model::{Cause, Epoch, Source};
use backtrail_rules::Rules;
use backtrail_wire::link::Lineage;
use xxhash_rust::xxh3::xxh3_64;

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::application::{ANNOUNCED_EXPORT_DELAY, Machine};
use crate::scenario::{HORIZON, Scenario};
use crate::truth::HostHistory;
use crate::world::{Bottleneck, Starvation};
use crate::{KEY, coordinator_id, host_name, service_name};

/// The oracle could not tell which requests the fleet's thresholds flag.
const RULES: &str = "[[ignore]]\ntriggers = ['slow']";

pub struct Host {
    pub agent: Option<Agent>,
    /// The pool of an agent that is down.
    pub pool: Option<Memory>,
    /// What its agent keeps on disk: the last pool's epoch, and that pool's lineage.
    pub last_pool: Option<(Epoch, Lineage)>,
    /// Likewise, the stays that it keeps for coordinators.
    pub kept_stays: Vec<u8>,
    /// It has neither `--host-key-dir` nor `--tls-dir`, so its lineage file is lost with the pool, and its absence shows nothing.
    pub keeps_lineage_beside_pool: bool,
    /// Its frames carry checkpoints. The oracle does not expect the triggers that those cause, so only scripts set it.
    pub sends_checkpoints: bool,
    pub wake: Time,
    pub paused_until: Time,
    /// Its agent is not started again before this time.
    pub down_until: Time,
    /// The machine is off, so it does not even reset connections.
    pub off_until: Time,
    pub lossy_until: Time,
    pub ring_full_until: Time,
    pub bottleneck: Bottleneck,
    pub starvation: Starvation,
    /// What its agents have been given in all: record bytes, and traces to watch.
    pub fed_bytes: usize,
    /// Its machine is shutting down, so no process starts.
    pub is_leaving: bool,
    /// Rings whose source the running agent has seen.
    introduced: Vec<u64>,
    /// A plug-in without a ring sends an empty batch each second, so that its host is known to keep no counts.
    next_beat: Time,
}

pub fn clocks(machine: &Machine, now: Time) -> Now {
    Now { ms: machine.boot_ms(now), unix_us: machine.unix_us + now }
}

/// A process's threads write to different chunks, so one drain keeps no order between their records.
fn arrival_order(written: Vec<u8>, scenario: &Scenario) -> Vec<u8> {
    if !scenario.workload.is_threaded {
        return written;
    }
    let mut each: Vec<&[u8]> = records(&written).flatten().map(|(_, bytes)| bytes).collect();
    each.sort_by_key(|bytes| xxh3_64(bytes));
    each.concat()
}

impl Host {
    pub fn new() -> Self {
        Self {
            agent: None,
            pool: None,
            last_pool: None,
            kept_stays: Vec::new(),
            keeps_lineage_beside_pool: false,
            sends_checkpoints: false,
            wake: NEVER,
            paused_until: 0,
            down_until: 0,
            off_until: 0,
            lossy_until: 0,
            ring_full_until: 0,
            bottleneck: Bottleneck::default(),
            starvation: Starvation::default(),
            is_leaving: false,
            fed_bytes: 0,
            introduced: Vec::new(),
            next_beat: 0,
        }
    }

    pub fn start(&mut self, place: usize, machine: &mut Machine, scenario: &Scenario, now: Time) {
        let settings = Settings {
            name: host_name(place).into(),
            addresses: Vec::new(),
            key: KEY,
            coordinators: (0..scenario.coordinators).map(coordinator_id).collect(),
            horizon_ms: HORIZON / MS,
            fresh_epoch: machine.epoch,
            boot: 0,
        };
        let fresh = || Memory::anonymous(scenario.pool_bytes).expect("there is address space for a pool");
        let mut agent = Agent::open(settings, self.pool.take().unwrap_or_else(fresh), clocks(machine, now));
        assert_eq!(agent.epoch(), machine.epoch, "an agent keeps the pool that it left");
        let follows = |(epoch, lineage)| if epoch == machine.epoch { lineage } else { Lineage::Lost(epoch) };
        let lineage = match self.keeps_lineage_beside_pool {
            true => Lineage::Unknown,
            false => self.last_pool.map_or(Lineage::Unbroken, follows),
        };
        self.last_pool = Some((machine.epoch, lineage));
        agent.set_lineage(lineage);
        agent.restore_stays(&self.kept_stays, clocks(machine, now));
        agent.set_rules(Rules::parse(RULES).expect("the rules are valid"));
        machine.staging.agent_is_away = false;
        self.introduced.clear();
        self.agent = Some(agent);
    }

    pub fn kill(&mut self, machine: &mut Machine) {
        if let Some(stays) = self.agent.as_mut().and_then(Agent::take_unsaved_stays) {
            self.kept_stays = stays;
        }
        self.pool = self.agent.take().map(Agent::into_memory).or(self.pool.take());
        machine.staging.agent_is_away = true;
        self.wake = NEVER;
    }

    /// Hands the agent whatever the applications have written.
    pub fn drain(&mut self, machine: &mut Machine, history: &mut HostHistory, scenario: &Scenario, time: Time) {
        let (Some(agent), now) = (&mut self.agent, clocks(machine, time)) else { return };
        machine.staging.crumb = Some(agent.crumb());
        for ring in &mut machine.staging.rings {
            // A stock SDK contacts its agent only to export. A ring, or a plug-in without one, shows at once.
            let is_new = !scenario.workload.is_loose(ring.service) && !self.introduced.contains(&ring.id);
            let is_lossy = ring.dropped_records > 0 || ring.dropped_triggers != [0; 3];
            let is_beating = ring.exported && !scenario.workload.is_loose(ring.service) && time >= self.next_beat;
            if ring.records.is_empty()
                && ring.triggers.is_empty()
                && !is_lossy
                && !is_new
                && !is_beating
                && (ring.exported || !ring.closed)
            {
                continue;
            }
            self.introduced.extend(is_new.then_some(ring.id));
            if is_beating {
                self.next_beat = time + SECOND;
            }
            if ring.exported && history.first_contact(ring.process) == NEVER {
                history.contacts.push((ring.process, time));
            }
            if ring.dropped_records > 0 {
                history.drops_noticed.add(time, time);
            }
            let named =
                Some(std::mem::take(&mut ring.dropped_traces)).filter(|all| all.len() as u64 == ring.dropped_records);
            // A small pool soon forgets the names.
            if named.is_none() || ring.dropped_records > 0 && scenario.has_small_pools() {
                history.unnamed_drops.add(time, time);
            }
            self.fed_bytes += ring.records.len();
            let fired = |(trace, class)| Fired { trace, class, unix_us: now.unix_us, cause: Cause::default() };
            let delay_ms = (ANNOUNCED_EXPORT_DELAY / MS) as u32;
            let batch = Batch {
                feed: if ring.exported { Feed::Exporter { delay_ms } } else { Feed::Process(ring.id) },
                sources: &[Source { service: service_name(ring.service).into(), ..Source::default() }],
                templates: &[],
                records: &arrival_order(std::mem::take(&mut ring.records), scenario),
                triggers: &ring.triggers.drain(..).map(fired).collect::<Vec<_>>(),
                dropped_records: std::mem::take(&mut ring.dropped_records),
                dropped_traces: named.as_deref(),
                dropped_triggers: std::mem::take(&mut ring.dropped_triggers),
                corrupt: false,
                closed: ring.closed,
                open_visits: &[],
                listing: None,
            };
            agent.ingest(now, &batch);
        }
        machine.staging.rings.retain(|ring| !ring.closed);
    }
}
