//! The CPU and memory that a coordinator's parts take for a trace, among scripted hosts on a simulated clock.
//!
//! It runs on one thread, so it leaves out what memory costs when it moves between cores.

mod request;

use std::collections::VecDeque;
use std::time::Duration;

use backtrail_coordinator::{Coordinator, Intake, Job, LinkAction, LinkId, Settings};
use backtrail_model::{
    Cause, Class, ClusterKey, Epoch, HostInfo, RosterEntry, Source, Ticket, TraceId, Trigger, TriggerId,
};
use backtrail_wire::link::{Hello, Offer, OfferReason, Piece, RollAnswer, ToAgent, ToCoordinator};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest, Synced};
use clap::Parser;
use cpu_time::ThreadTime;
use foldhash::HashMap;
use rand::prelude::*;

use self::request::{Request, crumb, host_name};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COMMIT_TAKES: Duration = Duration::from_millis(200);
/// The hosts have long been in the roster by then.
const STORM_BEGINS: Duration = Duration::from_secs(12);
/// From then on, as many traces end as begin.
const STEADY_FROM: Duration = Duration::from_secs(19);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 2000)]
    hosts: usize,
    #[arg(long, default_value_t = 12_500)]
    traces_per_s: u64,
    /// How long the steady storm is measured, in simulated time
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// `cargo bench` passes it
    #[arg(long, hide = true)]
    bench: bool,
}

struct Storm {
    core: Coordinator,
    now: Duration,
    roster: Vec<RosterEntry>,
    /// Each host's link, and the offers that wait for its next frame.
    links: Vec<(Intake, Vec<ToCoordinator>)>,
    requests: HashMap<TraceId, Request>,
    fired: u64,
    to_store: VecDeque<(Duration, StoreRequest)>,
    random: StdRng,
    /// The CPU time of the parts' turns.
    spent: Duration,
}

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("Linux has this file");
    4096 * statm.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).expect("its second field is a number")
}

impl Storm {
    fn new(args: &Args) -> Self {
        let entry = |host| {
            let services = vec![format!("service-{}", host / 5).into()];
            let info = HostInfo { name: host_name(host), services, epoch: Epoch(1), ..HostInfo::default() };
            RosterEntry { info, ..RosterEntry::default() }
        };
        let mut storm = Self {
            core: Coordinator::new(Settings { lends_parts: true, ..Settings::default() }),
            now: Duration::ZERO,
            roster: (0..args.hosts).map(entry).collect(),
            links: (0..args.hosts).map(|_| Default::default()).collect(),
            requests: HashMap::default(),
            fired: 0,
            to_store: VecDeque::new(),
            random: StdRng::seed_from_u64(args.seed),
            spent: Duration::ZERO,
        };
        for (host, RosterEntry { info, .. }) in storm.roster.clone().into_iter().enumerate() {
            let source = Source { host: info.name.clone(), service: info.services[0].clone(), ..Source::default() };
            let hello =
                Hello { info, key_check: ClusterKey::default().check(), horizon_ms: 60_000, ..Hello::default() };
            let source = ToCoordinator::Source { number: 0, source: Box::new(source) };
            storm.send(host, vec![ToCoordinator::Hello(Box::new(hello)), source]);
        }
        storm
    }

    fn send(&mut self, host: usize, messages: Vec<ToCoordinator>) {
        let link = LinkId(host as u64);
        self.core.handle_agent(self.now, link, &mut self.links[host].0, messages).expect("the messages are sound");
    }

    fn run_until(&mut self, end: Duration, traces_per_s: u64) {
        while self.now < end {
            self.now += self.core.step();
            while self.fired < self.now.saturating_sub(STORM_BEGINS).as_millis() as u64 * traces_per_s / 1000 {
                self.fire();
            }
            self.core.tick(self.now);
            Vec::from_iter(self.core.poll_jobs()).into_iter().for_each(|job| self.run_job(job));
            for (link, action) in Vec::from_iter(self.core.poll_links()) {
                let LinkAction::Send(frame) = action else { panic!("a link was closed") };
                let mut answers = std::mem::take(&mut self.links[link.0 as usize].1);
                answers.extend(frame.into_iter().filter_map(|message| self.answer(link.0 as usize, message)));
                self.send(link.0 as usize, answers);
            }
            self.to_store.extend(self.core.poll_store().map(|request| (self.now + COMMIT_TAKES, request)));
            while let Some((_, request)) = self.to_store.pop_front_if(|(due, _)| *due <= self.now) {
                self.store(request);
            }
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
        let request = Request::new(self.links.len(), self.now.as_millis() as u64, &mut self.random);
        let class = if self.random.random() { Class::Error } else { Class::Slow };
        self.fired += 1;
        for (place, visit) in request.visits.iter().enumerate() {
            if place > 0 && self.random.random_bool(0.9) {
                continue;
            }
            let id = TriggerId { host: crumb(visit.host).host, epoch: Epoch(1), sequence: self.fired };
            let trigger = Trigger { id, class, kind: 1, unix_us: self.now.as_micros() as u64 };
            let cause = Cause { rule: class.name().into(), operation: "GET /quotes".into(), ..Cause::default() };
            let reason = OfferReason::Fired { trigger, cause, repeats: 0 };
            let offer =
                Offer { trace: request.trace, reason, waited_ms: 0, crumbs: request.neighbours(place).collect() };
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
            ToAgent::Ask { trace, ticket, .. } => ToCoordinator::Piece(self.piece(host, trace, ticket)),
            ToAgent::RollCall(call) => ToCoordinator::RollAnswer(RollAnswer {
                round: call.round,
                watch_ms: 60_000,
                has_kept_watches: true,
                ..RollAnswer::default()
            }),
            ToAgent::Welcome | ToAgent::Ping => {
                let sent_at_ms = self.now.as_millis() as u64;
                ToCoordinator::Pong { sent_at_ms, unix_us: sent_at_ms * 1000, stepped_ms: 0 }
            }
            _ => return None,
        })
    }

    fn piece(&mut self, host: usize, trace: TraceId, ticket: Ticket) -> Piece {
        let request = self.requests.get_mut(&trace).expect("only a flagged trace is asked for");
        let place = request.visits.iter().position(|visit| visit.host == host).expect("only its hosts are asked");
        request.visits[place].asks += 1;
        let (asks, at_ms) = (request.visits[place].asks, Some(request.at_ms));
        let records = if asks == 1 { request.records(place) } else { Vec::new() };
        Piece { ticket, asks, records, began_at_ms: at_ms, newest_at_ms: at_ms, ..Piece::default() }
    }

    fn store(&mut self, request: StoreRequest) {
        let reply = match request {
            StoreRequest::Seal(seal) => {
                let request = self.requests.remove(&seal.trace).expect("a trace is sealed once");
                assert_eq!((seal.headline.hosts as usize, &seal.gaps[..]), (request.visits.len(), &[][..]));
                StoreReply::Seal { attempt: seal.attempt, result: SealResult::Committed }
            }
            StoreRequest::Sync(sync) => StoreReply::Sync(Box::new(Synced {
                unix_ms: self.now.as_millis() as u64,
                roster: (sync.roster_version == 0).then(|| (1, self.roster.clone())),
                ..Synced::default()
            })),
            other => panic!("a healthy storm needs no {other:?}"),
        };
        self.core.handle_store(self.now, reply);
    }
}

fn main() {
    let args = Args::parse();
    let mut storm = Storm::new(&args);
    storm.run_until(STORM_BEGINS, 0);
    let idle_bytes = resident_bytes();
    storm.run_until(STEADY_FROM, args.traces_per_s);
    let (before, spent_before) = (storm.core.stats(), storm.spent);
    storm.run_until(STEADY_FROM + Duration::from_secs(args.seconds), args.traces_per_s);
    let stats = storm.core.stats();
    let stored = (stats.complete - before.complete) as f64;
    let own_bytes: usize = storm.requests.values().map(|request| size_of_val(&request.visits[..])).sum();
    println!(
        "{stored} traces stored; for each {:.1} µs and {:.2} verdicts; {} bytes resident for each of the {} in the table",
        (storm.spent - spent_before).as_secs_f64() * 1e6 / stored,
        (stats.verdicts - before.verdicts) as f64 / stored,
        (resident_bytes() - idle_bytes - own_bytes as u64) / stats.traces,
        stats.traces,
    );
}
