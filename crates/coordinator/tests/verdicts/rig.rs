//! A coordinator among scripted hosts and a scripted store, on a clock that the test moves.

use std::collections::BTreeMap;
use std::time::Duration;

use backtrail_coordinator::{Coordinator, Intake, LinkAction, LinkId, Settings};
use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_model::{
    Cause, Class, ClusterKey, Crumb, Epoch, Fingerprint, HostId, HostInfo, RosterEntry, Seal, Source, Ticket, TraceId,
    Trigger, TriggerId,
};
use backtrail_wire::link::{Offer, OfferReason, Outcome, Piece, RollAnswer, ToAgent, ToCoordinator};
use backtrail_wire::store::{Prior, SealResult, StoreReply, StoreRequest, Synced};

pub const TRACE: TraceId = TraceId([7; 16]);

#[derive(Default)]
pub struct Host {
    pub info: HostInfo,
    link: Option<(LinkId, Intake)>,
    records: Vec<u8>,
    /// The ticket, its asks, and the bytes sent.
    stream: Option<(Ticket, u32, usize)>,
    pub is_paused: bool,
    pub has_evicted: bool,
    pub rolls_heard: usize,
    pub released: Vec<Outcome>,
}

/// How a visit was called.
#[derive(Clone, Copy, PartialEq)]
pub enum Via {
    Direct,
    Proxy,
    Timeout,
    Queue,
}

pub struct Rig {
    core: Coordinator,
    pub now_ms: u64,
    pub hosts: Vec<Host>,
    pub revisions: Vec<(u64, Seal)>,
    links: u64,
    /// For each visit: its host, and the records that it has written.
    visits: BTreeMap<u64, (usize, u32)>,
}

impl Rig {
    /// Host `n` is `host-n`, and runs `service-{n % 4}`.
    pub fn new(hosts: usize) -> Self {
        let host = |n| {
            let (name, services) = (format!("host-{n}").into(), vec![format!("service-{}", n % 4).into()]);
            Host { info: HostInfo { name, services, epoch: Epoch(1), ..HostInfo::default() }, ..Host::default() }
        };
        let (core, hosts) = (Coordinator::new(Settings::default()), (0..hosts).map(host).collect());
        let mut rig = Self { core, now_ms: 0, hosts, revisions: Vec::new(), links: 0, visits: BTreeMap::new() };
        (0..rig.hosts.len()).for_each(|host| rig.start(host));
        rig.run(1000);
        rig
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    pub fn start(&mut self, host: usize) {
        self.links += 1;
        self.hosts[host].link = Some((LinkId(self.links), Intake::default()));
        let (info, key_check) = (Box::new(self.hosts[host].info.clone()), ClusterKey::default().check());
        let source = Box::new(Source { service: info.services[0].clone(), ..Source::default() });
        let pool_age_ms = if info.epoch == Epoch(1) { self.now_ms } else { 0 };
        self.send(host, ToCoordinator::Hello { info, key_check, pool_age_ms });
        self.send(host, ToCoordinator::Source { number: 0, source });
    }

    pub fn kill(&mut self, host: usize) {
        let (link, _) = self.hosts[host].link.take().unwrap();
        self.hosts[host].stream = None;
        self.core.handle_link_closed(self.now(), link);
    }

    pub fn lose_pool(&mut self, host: usize) {
        self.kill(host);
        self.hosts[host].records.clear();
        self.hosts[host].info.epoch.0 += 1;
        self.start(host);
    }

    pub fn evict(&mut self, host: usize) {
        self.hosts[host].records.clear();
        self.hosts[host].has_evicted = true;
    }

    fn send(&mut self, host: usize, message: ToCoordinator) {
        let now = self.now();
        let (link, intake) = self.hosts[host].link.as_mut().unwrap();
        self.core.handle_agent(now, *link, intake.digest(vec![message]).unwrap());
    }

    fn crumb(&self, host: usize) -> String {
        let info = &self.hosts[host].info;
        String::from_utf8(Crumb::new(HostId::of(&info.name), info.epoch).to_text().to_vec()).unwrap()
    }

    fn write(&mut self, visit: u64, flags: u8, body: Body<'_>) {
        let (host, records) = self.visits.get_mut(&visit).unwrap();
        *records += u32::from(!matches!(body, Body::Begin { .. } | Body::End { .. }));
        Record { header: Header { trace: TRACE, visit, source: 0, flags }, body }
            .append_to(&mut self.hosts[*host].records);
    }

    /// Begins a visit whose one span has the visit's own ID.
    pub fn begin(&mut self, host: usize, parent_span: u64, trail: &str) -> u64 {
        let visit = self.visits.len() as u64 + 1;
        self.visits.insert(visit, (host, 0));
        self.write(visit, 0, Body::Begin { start_unix_ns: 1, parent_span, trail: trail.as_bytes(), operation: b"op" });
        let mut span = Vec::new();
        write_field(&mut span, 2, Value::Bytes(&visit.to_be_bytes()));
        self.write(visit, flag::TOP, Body::Span(&span));
        visit
    }

    /// Records a call to `host`'s service, and returns its trail.
    pub fn send_call(&mut self, caller: u64, host: usize, via: Via) -> String {
        let (from, number) = self.visits[&caller];
        let info = self.hosts[host].info.clone();
        let dialled = if via == Via::Direct { info.name.as_bytes() } else { b"" };
        let (flags, service) = if via == Via::Queue { (flag::MESSAGE, "") } else { (0, info.services[0].as_str()) };
        self.write(caller, flags, Body::Call { span: caller, number, dialled, service: service.as_bytes() });
        if matches!(via, Via::Direct | Via::Proxy) {
            let trail = format!("1{}", self.crumb(host));
            self.write(caller, u8::from(via == Via::Direct), Body::Reply { number, trail: trail.as_bytes() });
        }
        format!("1{caller:016x}{number:x}.{}", self.crumb(from))
    }

    pub fn call(&mut self, caller: u64, host: usize, via: Via) -> u64 {
        let trail = self.send_call(caller, host, via);
        self.begin(host, caller, &trail)
    }

    /// Ends the visits, each claiming `dropped` records more than it wrote.
    pub fn end(&mut self, visits: &[u64], dropped: u32) {
        for &visit in visits {
            self.write(visit, 0, Body::End { records: self.visits[&visit].1 + dropped });
        }
    }

    pub fn fire(&mut self, host: usize, class: Class) {
        let id = TriggerId { host: HostId::of(&self.hosts[host].info.name), epoch: Epoch(1), sequence: self.now_ms };
        let trigger = Trigger { id, class, kind: 0, unix_us: self.now_ms };
        self.offer(host, OfferReason::Fired { trigger, cause: Cause::default() });
    }

    pub fn offer(&mut self, host: usize, reason: OfferReason) {
        let offer = Offer { trace: TRACE, reason, waited_ms: 0, crumbs: Default::default() };
        self.send(host, ToCoordinator::Offer(Box::new(offer)));
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms / 5 {
            self.now_ms += 5;
            self.core.tick(self.now());
            for (link, action) in self.core.poll_links().collect::<Vec<_>>() {
                let host = self.hosts.iter().position(|host| host.link.as_ref().is_some_and(|(id, _)| *id == link));
                if let (Some(host), LinkAction::Send(messages)) =
                    (host.filter(|&host| !self.hosts[host].is_paused), action)
                {
                    messages.into_iter().for_each(|message| self.answer(host, message));
                }
            }
            for host in 0..self.hosts.len() {
                if self.hosts[host].stream.is_some_and(|(_, _, sent)| sent < self.hosts[host].records.len()) {
                    self.send_piece(host);
                }
            }
            self.core.poll_store().collect::<Vec<_>>().into_iter().for_each(|request| self.store(request));
        }
    }

    fn send_piece(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let (ticket, asks, sent) = host.stream.as_mut().unwrap();
        let records = host.records[std::mem::replace(sent, host.records.len())..].to_vec();
        let piece =
            Piece { ticket: *ticket, asks: *asks, records, age_ms: 100, evicted: host.has_evicted, ..Piece::default() };
        self.send(index, ToCoordinator::Piece(piece));
    }

    fn answer(&mut self, index: usize, message: ToAgent) {
        let host = &mut self.hosts[index];
        match message {
            ToAgent::Ask { ticket, .. } => {
                let (_, asks, sent) = host.stream.filter(|stream| stream.0 == ticket).unwrap_or_default();
                host.stream = Some((ticket, asks + 1, sent));
                self.send_piece(index);
            }
            ToAgent::RollCall { round, fingerprints, .. } => {
                let ours = Fingerprint::read_all(&fingerprints)
                    .position(|one| one == ClusterKey::default().fingerprint(TRACE));
                host.rolls_heard += usize::from(ours.is_some());
                let is_hit = host.stream.is_none() && (host.has_evicted || !host.records.is_empty());
                let hits = ours.filter(|_| is_hit).map(|place| place as u32).into_iter().collect();
                self.send(index, ToCoordinator::RollAnswer(RollAnswer { round, hits, loss_ms_ago: None }));
            }
            ToAgent::Release { outcome, .. } => {
                host.stream = None;
                host.released.push(outcome);
            }
            ToAgent::Ping => self.send(index, ToCoordinator::Pong),
            _ => {}
        }
    }

    fn store(&mut self, request: StoreRequest) {
        let reply = match request {
            StoreRequest::Seal(seal) if seal.base as usize == self.revisions.len() => {
                let attempt = seal.attempt;
                self.revisions.push((self.now_ms, Seal::clone(&seal)));
                StoreReply::Seal { attempt, result: SealResult::Committed }
            }
            StoreRequest::Seal(seal) => StoreReply::Seal { attempt: seal.attempt, result: SealResult::Conflict },
            StoreRequest::Prior { ticket, .. } => {
                let prior =
                    self.revisions.last().cloned().map(|(at, Seal { triggers, gaps, headline, skeleton, .. })| Prior {
                        revision: self.revisions.len() as u32,
                        age_ms: self.now_ms - at,
                        triggers,
                        gaps,
                        headline,
                        skeleton,
                    });
                StoreReply::Prior { ticket, prior }
            }
            StoreRequest::Sync(sync) => {
                let entry = |host: &Host| RosterEntry { info: host.info.clone(), ..RosterEntry::default() };
                let roster = (sync.roster_version == 0).then(|| (1, self.hosts.iter().map(entry).collect()));
                StoreReply::Sync(Box::new(Synced { roster, manual: Vec::new() }))
            }
            other => panic!("unexpected {other:?}"),
        };
        self.core.handle_store(self.now(), reply);
    }

    /// Each revision as its number of spans and its gaps.
    pub fn verdicts(&self) -> Vec<String> {
        let verdict = |(_, seal): &(u64, Seal)| {
            let gaps =
                seal.gaps.iter().map(|gap| format!(", {} {}", gap.host.as_deref().unwrap_or("?"), gap.reason.name()));
            format!("{} spans{}", seal.headline.spans, gaps.collect::<String>())
        };
        self.revisions.iter().map(verdict).collect()
    }
}
