//! A real agent in the place of a scripted one, for cases that rest on the order of its messages.

use backtrail_agent::{Agent, Batch, Feed, Memory, Now, Settings};
use backtrail_coordinator::{Intake, LinkId};
use backtrail_model::record::{Body, Header, Record};
use backtrail_model::{Class, ClusterKey, Epoch, HostId, Source, Ticket, TraceId, Trigger, TriggerId};
use backtrail_wire::link::{Lineage, RollCall, ToAgent, ToCoordinator};

use super::Rig;

/// More pieces than an agent sends in a dozen turns.
const BACKLOG: u64 = 8_000;

pub struct Live {
    pub agent: Agent,
    /// The records and messages that wait for its next turn.
    pub ring: Vec<u8>,
    pub inbox: Vec<ToAgent>,
    /// It takes only the turns that the test gives it.
    pub is_starved: bool,
    /// Its messages wait for a later turn, and the coordinator reads them with that turn's.
    pub holds_output: bool,
}

impl Rig {
    /// Gives the host a real agent, which takes over the scripted one's pool before that has any record.
    pub fn make_live(&mut self, host: usize) {
        let memory = Memory::anonymous(16 << 20).unwrap();
        let agent = self.open_agent(host, memory, Now::default());
        let (ring, inbox) = Default::default();
        self.hosts[host].live = Some(Live { agent, ring, inbox, is_starved: false, holds_output: false });
        self.kill(host);
        self.dial_again(host);
        self.pass(1000);
    }

    pub fn live(&mut self, host: usize) -> &mut Live {
        self.hosts[host].live.as_mut().expect("the host has a real agent")
    }

    /// The host's boot clock and wall clock.
    fn clocks(&self, host: usize) -> Now {
        Now { ms: self.now_ms - self.hosts[host].clock_lost_ms, unix_us: self.now_ms * 1000 }
    }

    fn open_agent(&self, host: usize, memory: Memory, now: Now) -> Agent {
        let info = &self.hosts[host].info;
        let settings = Settings {
            name: info.name.clone(),
            addresses: Vec::new(),
            key: ClusterKey::default(),
            coordinators: vec![HostId(1)],
            horizon_ms: 60_000,
            fresh_epoch: info.epoch,
            boot: 0,
        };
        let mut agent = Agent::open(settings, memory, now);
        agent.set_lineage(Lineage::Unbroken);
        agent
    }

    /// Gives a real agent a new link, once [`Self::kill`] has ended the last.
    pub fn dial_again(&mut self, host: usize) {
        self.links += 1;
        self.hosts[host].link = Some((LinkId(self.links), Intake::default()));
        let now = self.clocks(host);
        let live = self.live(host);
        live.inbox.clear();
        live.agent.link_up(now, 0);
        self.give_turn(host);
    }

    /// Kills a real agent, and starts another on its pool.
    pub fn restart_agent(&mut self, host: usize) {
        let live = self.hosts[host].live.take().expect("the host has a real agent");
        let agent = self.open_agent(host, live.agent.into_memory(), self.clocks(host));
        self.hosts[host].live = Some(Live { agent, ..live });
        self.dial_again(host);
    }

    /// Starves a real agent, which then owes many pieces of other traces. All of them have a higher rank than an error.
    pub fn put_behind(&mut self, host: usize) {
        let first = self.now_ms << 20;
        let live = self.live(host);
        live.is_starved = true;
        for number in first..first + BACKLOG {
            let trace = TraceId::from(u128::from(number));
            let header = Header { trace, visit: 1, source: 0, flags: 0 };
            Record { header, body: Body::End { records: 0 } }.append_to(&mut live.ring);
            let trigger =
                Trigger::new(TriggerId { host: HostId::API, epoch: Epoch(0), sequence: 0 }, Class::Manual, 0, 0);
            let (ticket, links) = (Ticket(number << 8), Box::default());
            live.inbox.push(ToAgent::Ask { trace, ticket, trigger, allowance: 1 << 10, links });
        }
        self.give_turn(host);
    }

    /// Has a real agent read in its ring that a whole visit of the trace found no room there.
    pub fn note_drop(&mut self, host: usize, is_named: bool) {
        let (now, traces) = (self.clocks(host), [self.trace]);
        let dropped_traces = is_named.then_some(&traces[..]);
        let batch = Batch { dropped_records: 3, dropped_traces, ..Batch::new(Feed::Process(1)) };
        self.live(host).agent.ingest(now, &batch);
    }

    /// Leaves a real agent no room to watch a further trace.
    pub fn fill_watch_table(&mut self, host: usize) {
        let mut traces = (1u128 << 100..).map(|number| ClusterKey::default().fingerprint(number.into()));
        for count in (0..16).rev().map(|power| 1 << power) {
            let is_watched = |sent: &ToCoordinator| matches!(sent, ToCoordinator::RollAnswer(it) if it.watch_ms > 0);
            loop {
                let mut call = Box::new(RollCall { round: 1 << 30, ..RollCall::default() });
                call.asked[0] = traces.by_ref().take(count).collect();
                self.live(host).inbox.push(ToAgent::RollCall(call));
                if !self.give_turn(host).iter().any(is_watched) {
                    break;
                }
            }
        }
        self.kill(host);
        self.dial_again(host);
        self.pass(1000);
    }

    /// Has a real agent drain its ring, read its link and send. The coordinator reads that as one batch.
    pub fn give_turn(&mut self, host: usize) -> Vec<ToCoordinator> {
        let (now, at) = (self.clocks(host), self.now());
        let state = &mut self.hosts[host];
        let Live { agent, ring, inbox, holds_output, .. } = state.live.as_mut().expect("the host has a real agent");
        if !ring.is_empty() {
            let sources = [Source { service: state.info.services[0].clone(), ..Source::default() }];
            agent.ingest(
                now,
                &Batch { sources: &sources, records: &std::mem::take(ring), ..Batch::new(Feed::Process(1)) },
            );
        }
        inbox.drain(..).for_each(|message| agent.receive(now, 0, message));
        agent.advance(now);
        let sent = if *holds_output { Vec::new() } else { std::mem::take(agent.output(0)) };
        if let Some((link, intake)) = state.link.as_mut().filter(|_| !sent.is_empty()) {
            self.core.handle_agent(at, *link, intake, sent.clone()).unwrap();
        }
        sent
    }
}
