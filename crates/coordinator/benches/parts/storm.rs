//! A storm on one coordinator, among scripted hosts on a simulated clock.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use backtrail_coordinator::{Coordinator, Intake, Job, LinkAction, LinkId, Settings};
use backtrail_model::{
    Cause, Class, ClusterKey, Epoch, Fingerprint, HostInfo, RosterEntry, Source, Ticket, TraceId, Trigger, TriggerId,
};
use backtrail_wire::link::{Hello, Offer, OfferReason, Piece, RollAnswer, RollCall, ToAgent, ToCoordinator};
use backtrail_wire::repeats::Restorer;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest, Synced};
use cpu_time::ThreadTime;
use foldhash::HashMap;
use rand::prelude::*;

use super::request::{Request, crumb, host_name};

const COMMIT_TAKES: Duration = Duration::from_millis(200);
/// The hosts have long been in the roster by then.
pub const STORM_BEGINS: Duration = Duration::from_secs(12);
/// From then on, as many traces end as begin.
pub const STEADY_FROM: Duration = Duration::from_secs(19);

/// A way in which the coordinator is late. The busy hosts are the quarter that has half of the visits.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Trouble {
    /// The busy hosts' answers fall 1.5 s behind within 3 s
    Behind,
    /// It stops for 0.6 s in every 3 s
    Pauses,
    /// Triggers are up to 6 s old, and the busy hosts' answers take 0.2 s
    Queued,
    /// Triggers are 6 to 9 s old, and the busy hosts' answers take 0.4 s
    TakenOver,
    /// As `queued`, and the quietest host stops for 4 s in every 10 s
    Stalls,
    /// As `stalls`, but triggers are fresh
    StallsInTime,
    /// Five busy hosts run for 0.2 s in every 3.5 s, out of step
    LateHosts,
}

pub struct Storm {
    pub core: Coordinator,
    now: Duration,
    roster: Vec<RosterEntry>,
    /// Each host's link, and the offers that wait for its next frame.
    links: Vec<(Intake, Vec<ToCoordinator>)>,
    pub requests: HashMap<TraceId, Request>,
    pub fired: u64,
    to_store: VecDeque<(Duration, StoreRequest)>,
    random: StdRng,
    /// The CPU time of the parts' turns.
    pub spent: Duration,
    pub trouble: Option<Trouble>,
    /// Each host's frames that it has yet to read, with the time at which it will.
    unread: Vec<VecDeque<(Duration, Vec<ToAgent>)>>,
    /// For each host, the traces that it holds and has not been asked for.
    unasked: Vec<BTreeSet<Fingerprint>>,
    restorers: Vec<Restorer>,
    /// The seals that had a gap.
    pub doubted: u64,
    /// From a trigger to its commit.
    pub slowest_seal: Duration,
    /// From a trigger to its seal, leaving out the triggers of the host that may stall.
    pub latest_seal: Duration,
}

impl Storm {
    pub fn new(hosts: usize, seed: u64) -> Self {
        let entry = |host| {
            let services = vec![format!("service-{}", host / 5).into()];
            let info = HostInfo { name: host_name(host), services, epoch: Epoch(1), ..HostInfo::default() };
            RosterEntry { info, ..RosterEntry::default() }
        };
        let mut storm = Self {
            core: Coordinator::new(Settings { lends_parts: true, ..Settings::default() }),
            now: Duration::ZERO,
            roster: (0..hosts).map(entry).collect(),
            links: (0..hosts).map(|_| Default::default()).collect(),
            requests: HashMap::default(),
            fired: 0,
            to_store: VecDeque::new(),
            random: StdRng::seed_from_u64(seed),
            spent: Duration::ZERO,
            trouble: None,
            unread: vec![VecDeque::new(); hosts],
            unasked: vec![BTreeSet::new(); hosts],
            restorers: (0..hosts).map(|_| Restorer::default()).collect(),
            doubted: 0,
            slowest_seal: Duration::ZERO,
            latest_seal: Duration::ZERO,
        };
        for (host, RosterEntry { info, .. }) in storm.roster.clone().into_iter().enumerate() {
            let source = Source { host: info.name.clone(), service: info.services[0].clone(), ..Source::default() };
            let hello = Hello {
                info,
                key_check: ClusterKey::default().check(),
                horizon_ms: 60_000,
                has_true_answers: true,
                ..Hello::default()
            };
            let source = ToCoordinator::Source { number: 0, source: Box::new(source), is_local: false };
            storm.send(host, vec![ToCoordinator::Hello(Box::new(hello)), source]);
        }
        storm
    }

    fn send(&mut self, host: usize, messages: Vec<ToCoordinator>) {
        let link = LinkId(host as u64);
        self.core.handle_agent(self.now, link, &mut self.links[host].0, messages).expect("the messages are sound");
    }

    pub fn run_until(&mut self, end: Duration, traces_per_s: u64) {
        while self.now < end {
            self.now += self.core.step();
            while self.fired < self.now.saturating_sub(STORM_BEGINS).as_millis() as u64 * traces_per_s / 1000 {
                self.fire();
            }
            if self.trouble == Some(Trouble::Pauses) && self.now.as_millis() % 3000 < 600 {
                continue;
            }
            self.core.tick(self.now);
            Vec::from_iter(self.core.poll_jobs()).into_iter().for_each(|job| self.run_job(job));
            for (link, action) in Vec::from_iter(self.core.poll_links()) {
                let LinkAction::Send(frame) = action else { panic!("a link was closed") };
                let read_at = self.read_at(link.0 as usize);
                self.unread[link.0 as usize].push_back((read_at, frame));
            }
            (0..self.links.len()).for_each(|host| self.read_frames(host));
            self.to_store.extend(self.core.poll_store().map(|request| (self.now + COMMIT_TAKES, request)));
            while let Some((_, request)) = self.to_store.pop_front_if(|(due, _)| *due <= self.now) {
                self.store(request);
            }
        }
    }

    /// When a host reads a frame that is sent now.
    fn read_at(&self, host: usize) -> Duration {
        let is_busy = host < self.links.len() / 4;
        let delay_ms = match self.trouble {
            Some(Trouble::Behind) if is_busy => ((self.now - STEADY_FROM).as_millis() as u64 / 2).min(1500),
            Some(Trouble::Stalls | Trouble::StallsInTime) if host + 1 == self.links.len() => {
                4000u64.saturating_sub(self.now.as_millis() as u64 % 10_000)
            }
            Some(Trouble::Stalls | Trouble::StallsInTime | Trouble::Queued) if is_busy => 200,
            Some(Trouble::TakenOver) if is_busy => 400,
            Some(Trouble::LateHosts) if host < 5 => {
                3300u64.saturating_sub((self.now.as_millis() as u64 + 700 * host as u64) % 3500)
            }
            _ => 0,
        };
        self.now + Duration::from_millis(delay_ms)
    }

    fn read_frames(&mut self, host: usize) {
        while let Some((_, frame)) = self.unread[host].pop_front_if(|(at, _)| *at <= self.now) {
            let mut answers = std::mem::take(&mut self.links[host].1);
            answers.extend(frame.into_iter().filter_map(|message| self.answer(host, message)));
            self.send(host, answers);
        }
    }

    fn run_job(&mut self, job: Job) {
        let began = ThreadTime::now();
        let done = job.run();
        self.spent += began.elapsed();
        self.core.handle_done(done);
    }

    /// The entry fires, and so does one other visit in ten.
    fn fire(&mut self) {
        let waited_ms: u32 = match self.trouble {
            Some(Trouble::Queued | Trouble::Stalls) => self.random.random_range(0..6000),
            Some(Trouble::TakenOver) => self.random.random_range(6000..9000),
            _ => 0,
        };
        let at_ms = self.now.as_millis() as u64 - u64::from(waited_ms);
        let request = Request::new(self.links.len(), at_ms, &mut self.random);
        let class = if self.random.random() { Class::Error } else { Class::Slow };
        self.fired += 1;
        for (place, visit) in request.visits.iter().enumerate() {
            self.unasked[visit.host].insert(ClusterKey::default().fingerprint(request.trace));
            if place > 0 && self.random.random_bool(0.9) {
                continue;
            }
            let id = TriggerId { host: crumb(visit.host).host, epoch: Epoch(1), sequence: self.fired };
            let trigger = Trigger::new(id, class, 1, self.now.as_micros() as u64);
            let cause = Cause { rule: class.name().into(), operation: "GET /quotes".into(), ..Cause::default() };
            let reason = OfferReason::Fired { trigger, cause, repeats: 0 };
            let offer = Offer {
                trace: request.trace,
                reason,
                waited_ms,
                is_pinned: false,
                made_at_ms: 0,
                crumbs: request.neighbours(place).collect(),
            };
            self.links[visit.host].1.push(ToCoordinator::Offer(Box::new(offer)));
        }
        // A host waits for a frame only once frames keep coming.
        if self.core.stats().rolled == 0 {
            let offers = std::mem::take(&mut self.links[request.visits[0].host].1);
            self.send(request.visits[0].host, offers);
        }
        self.requests.insert(request.trace, request);
    }

    fn answer(&mut self, host: usize, message: ToAgent) -> Option<ToCoordinator> {
        Some(match message {
            ToAgent::Ask { trace, ticket, .. } => ToCoordinator::Piece(self.piece(host, trace, ticket)?),
            ToAgent::RollCall(call) => ToCoordinator::RollAnswer(RollAnswer {
                round: call.round,
                hits: self.hits(host, *call),
                watch_ms: 60_000,
                has_kept_watches: true,
                has_kept_accepted_watches: true,
                ..RollAnswer::default()
            }),
            ToAgent::Welcome | ToAgent::Ping => {
                let sent_at_ms = self.now.as_millis() as u64;
                ToCoordinator::Pong { sent_at_ms, unix_us: sent_at_ms * 1000, stepped_ms: 0 }
            }
            _ => return None,
        })
    }

    fn hits(&mut self, host: usize, mut call: RollCall) -> Vec<u32> {
        self.restorers[host].restore(&mut call).expect("a host has one link");
        let asked = (0..).zip(call.asked.iter().flat_map(|batch| batch.to_vec()));
        asked.filter(|(_, fingerprint)| self.unasked[host].contains(fingerprint)).map(|(place, _)| place).collect()
    }

    /// `None` if the trace was sealed without it.
    fn piece(&mut self, host: usize, trace: TraceId, ticket: Ticket) -> Option<Piece> {
        let request = self.requests.get_mut(&trace)?;
        let place = request.visits.iter().position(|visit| visit.host == host).expect("only its hosts are asked");
        request.visits[place].asks += 1;
        self.unasked[host].remove(&ClusterKey::default().fingerprint(trace));
        let (asks, at_ms) = (request.visits[place].asks, Some(request.at_ms));
        let records = if asks == 1 { request.records(place) } else { Vec::new() };
        Some(Piece { ticket, asks, records, began_at_ms: at_ms, newest_at_ms: at_ms, ..Piece::default() })
    }

    fn store(&mut self, request: StoreRequest) {
        let reply = match request {
            StoreRequest::Seal(seal) => {
                let request = self.requests.remove(&seal.trace).expect("a trace is sealed once");
                let age = self.now - Duration::from_millis(request.at_ms);
                self.slowest_seal = self.slowest_seal.max(age);
                if request.visits[0].host + 1 < self.links.len() {
                    self.latest_seal = self.latest_seal.max(age - COMMIT_TAKES);
                }
                match seal.gaps[..] {
                    [] => assert_eq!(seal.headline.hosts as usize, request.visits.len()),
                    _ => self.doubted += 1,
                }
                StoreReply::Seal { attempt: seal.attempt, result: SealResult::Committed }
            }
            StoreRequest::Sync(sync) => StoreReply::Sync(Box::new(Synced {
                unix_ms: self.now.as_millis() as u64,
                roster: (sync.roster_version == 0).then(|| (1, self.roster.clone())),
                ..Synced::default()
            })),
            // This store keeps nothing, so the cost of a later revision is left out.
            StoreRequest::Prior { ticket, .. } => StoreReply::PriorLost(ticket),
            StoreRequest::Rule(decree) => StoreReply::Ruled(decree.serial),
            other => panic!("the storm needs no {other:?}"),
        };
        self.core.handle_store(self.now, reply);
    }
}
