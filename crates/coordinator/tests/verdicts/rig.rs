//! A coordinator among scripted hosts and a scripted store, on a clock that the test moves.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use backtrail_coordinator::{Coordinator, Intake, LinkAction, LinkId, Settings};
use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record, flag, records};
use backtrail_model::tier::Tier;
use backtrail_model::{
    Cause, Class, ClusterKey, Crumb, Epoch, HostId, HostInfo, Rank, RefusalReason, RosterEntry, Seal, Source, Ticket,
    TraceId, Trigger, TriggerId,
};
use backtrail_wire::link::{
    Cursor, Goodbye, Hello, Losses, Offer, OfferReason, Outcome, Piece, RollAnswer, RollCall, ToAgent, ToCoordinator,
};
use backtrail_wire::store::{Manual, SealResult, StoreReply, StoreRequest, Succession, Synced};

use crate::shard::Shard;

pub const TRACE: TraceId = TraceId([7; 16]);
pub const TICK_MS: u64 = 5;

#[derive(Default)]
pub struct Host {
    pub info: HostInfo,
    link: Option<(LinkId, Intake)>,
    pub records: Vec<u8>,
    /// The ticket, its asks, and the bytes sent.
    stream: Option<(Ticket, u32, usize)>,
    pub pool_born_ms: u64,
    pub copy_ends_at_ms: Option<u64>,
    /// When the oldest record that it holds was written.
    pub oldest_ms: Option<u64>,
    newest_ms: Option<u64>,
    /// When it last lost a record without remembering whose.
    pub lost_ms: Option<u64>,
    /// When the newest record that it has evicted and forgotten was written.
    pub forgot_ms: Option<u64>,
    pub is_paused: bool,
    pub heard_of: Vec<u64>,
    pub reported: Vec<u64>,
    pub lost_entries: Vec<backtrail_wire::in_flight::LostEntries>,
    /// It reads each message this long after it was sent.
    pub delay_ms: u64,
    /// So much of that delay is on the way back.
    pub pong_age_ms: u64,
    /// Its boot clock has lost this long, as a restored machine's has. Only its pongs show that.
    pub clock_lost_ms: u64,
    wall_ahead_us: u64,
    stepped_ms: u64,
    /// Its link carries nothing until then, and loses nothing.
    pub stalled_until_ms: u64,
    unread: VecDeque<(u64, ToAgent)>,
    /// It sends new records only when it is asked.
    pub is_slow_to_send: bool,
    /// It says that it has more, and never sends it.
    pub has_more: bool,
    /// It says that it has this many bytes left, as a large piece does.
    pub left: u64,
    pub has_full_watch_table: bool,
    /// It has room for new watches, but vouches for none.
    pub has_forgotten_endings: bool,
    /// While there is a list, roll calls wait in it, as those of a long replay wait behind asks.
    pub holds_back_roll_calls: Option<Vec<ToAgent>>,
    pub is_short_of_pins: bool,
    pub dropped_links_ms: Option<u64>,
    pub is_rejected: bool,
    pub has_evicted: bool,
    /// It was told that a revision has all its records.
    pub believes_stored: bool,
    pub had_exporters_heard: usize,
    /// It sends this many of its first bytes as a piece of their own, and calls that a repeat.
    pub repeated_bytes: usize,
    /// Its next piece is an empty repeat.
    pub has_shed_repeats: bool,
    /// The visits that its agent knows to be a queue's deliveries.
    pub deliveries: Vec<u64>,
    pub is_powering_off: bool,
    pub rolls_heard: usize,
    /// The time from which the last of those asked.
    pub since_heard_ms: Option<u64>,
    /// Those of them that were from a dead coordinator's log, while its watch lasted.
    pub replays_heard: usize,
    /// And those from such a log that came as its watch ended.
    pub last_looks_heard: usize,
    pub holds_heard: usize,
    pub is_told_busy: bool,
    pub asked_as: Option<Class>,
    pub released: Vec<Outcome>,
    /// The sequence number and the count of each trigger that it was told is covered.
    pub covered: Vec<(u64, u32)>,
    /// The record bytes that it was last allowed in all.
    pub allowed: u64,
    cursors: Vec<Cursor>,
    /// A record has come since its last answer, while it had no stream.
    has_note: bool,
}

/// How a visit was called.
#[derive(Clone, Copy, PartialEq)]
pub enum Via {
    Direct,
    Proxy,
    Timeout,
    /// By the callee's own name, with no reply.
    Dialled,
    Queue,
    /// With a reply that has no trail.
    Outside,
    /// The same, by the callee's own name.
    Stock,
}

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
    pub roster: Vec<RosterEntry>,
    pub roster_version: u64,
    pub is_store_down: bool,
    pub is_store_full: bool,
    pub prior_reads: usize,
    /// While there is a list, seals wait in it.
    pub held_seals: Option<Vec<StoreRequest>>,
    /// Pending until it has an outcome.
    pub manual: Option<Manual>,
    pub tier: Arc<Tier>,
    pub succession: Option<Succession>,
    /// The store knows that every host which says goodbye has joined again.
    pub are_goodbyes_stale: bool,
    /// The last answer to [`StoreReply::IsPending`].
    pub pending: Option<Vec<backtrail_model::Text>>,
    /// For each coordinator process.
    last_syncs_ms: BTreeMap<u64, u64>,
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
            roster,
            roster_version: 1,
            is_store_down: false,
            is_store_full: false,
            prior_reads: 0,
            held_seals: None,
            manual: None,
            tier: Arc::default(),
            succession: None,
            are_goodbyes_stale: false,
            pending: None,
            last_syncs_ms: BTreeMap::new(),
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

    pub fn start(&mut self, host: usize) {
        self.links += 1;
        self.hosts[host].info.uncounted |= self.hosts[host].info.export_delay_ms > 0;
        self.hosts[host].link = Some((LinkId(self.links), Intake::default()));
        let (info, key_check) = (self.hosts[host].info.clone(), ClusterKey::default().check());
        let source = Box::new(Source {
            host: info.name.clone(),
            service: info.services.first().cloned().unwrap_or_default(),
            ..Source::default()
        });
        let (pool_made_at_ms, stock_services) = (self.hosts[host].pool_born_ms, info.services.clone());
        let copy_ends_at_ms = self.hosts[host].copy_ends_at_ms;
        let hello = Hello { info, key_check, pool_made_at_ms, horizon_ms: 60_000, stock_services, copy_ends_at_ms };
        self.send(host, ToCoordinator::Hello(Box::new(hello)));
        self.send(host, ToCoordinator::Source { number: 0, source });
    }

    pub fn kill(&mut self, host: usize) {
        let (link, _) = self.hosts[host].link.take().unwrap();
        self.hosts[host].stream = None;
        self.hosts[host].unread.clear();
        self.hosts[host].has_note = false;
        self.core.handle_link_closed(self.now(), link);
    }

    pub fn say_goodbye(&mut self, host: usize, fingerprints: Vec<u8>, losses: Losses) {
        let (fingerprints, has_kept_watches) = (fingerprints.into(), !self.hosts[host].has_full_watch_table);
        let sent_at_ms = self.now_ms - self.hosts[host].pong_age_ms;
        let is_powering_off = self.hosts[host].is_powering_off;
        let goodbye =
            Goodbye { fingerprints, losses, has_kept_watches, sent_at_ms, status_sequence: 0, is_powering_off };
        self.send(host, ToCoordinator::Goodbye(Box::new(goodbye)));
    }

    pub fn list_as_departed(&mut self, host: usize, departed: bool) {
        let name = &self.hosts[host].info.name;
        self.roster.iter_mut().find(|entry| entry.info.name == *name).unwrap().departed = departed;
        self.roster_version += 1;
    }

    /// The host ends its pin and its stream, for want of room at that rank.
    pub fn give_up(&mut self, host: usize, rank: Rank) {
        self.hosts[host].stream = None;
        self.send(host, ToCoordinator::GaveUp { trace: TRACE, rank });
    }

    pub fn lose_pool(&mut self, host: usize) {
        self.kill(host);
        let state = &mut self.hosts[host];
        (state.records, state.oldest_ms, state.pool_born_ms) = (Vec::new(), None, self.now_ms);
        state.info.epoch.0 += 1;
        state.cursors.clear();
        self.start(host);
    }

    /// Restarts the host's agent with another registration.
    pub fn describe(&mut self, host: usize, change: impl FnOnce(&mut HostInfo)) {
        self.kill(host);
        change(&mut self.hosts[host].info);
        self.start(host);
    }

    pub fn replace_coordinator(&mut self) {
        self.replace_coordinator_with(Settings::default());
    }

    /// Makes the coordinator the heir of the last five minutes. `away` has hosts, each with the time since when.
    pub fn inherit(&mut self, away: &[(usize, u64)]) {
        let away_since_unix_ms = away.iter().map(|&(host, ms)| (HostId::of(&self.hosts[host].info.name), ms)).collect();
        let since_unix_ms = self.now_ms.saturating_sub(300_000);
        let (id, last_syncs_unix_ms) = (self.now_ms, self.last_syncs_ms.clone().into_iter().collect());
        self.succession =
            Some(Succession { id, live: Vec::new(), since_unix_ms, away_since_unix_ms, last_syncs_unix_ms });
    }

    pub fn replace_coordinator_with(&mut self, settings: Settings) {
        self.start_coordinator(settings);
        self.run(1500);
    }

    /// Has the hosts dial a new coordinator, and lets no time pass.
    pub fn start_coordinator(&mut self, settings: Settings) {
        self.core = Coordinator::new(Settings { sealer: self.now_ms, export_delay: self.export_delay, ..settings });
        for host in 0..self.hosts.len() {
            if self.hosts[host].link.is_some() {
                self.hosts[host].stream = None;
                self.start(host);
            }
        }
    }

    /// Takes the chosen records of a visit out of its host's pool, and returns them.
    pub fn remove(&mut self, visit: u64, chosen: impl Fn(&Body<'_>) -> bool) -> Vec<u8> {
        let (host, mut removed) = (&mut self.hosts[self.visits[&visit].0], Vec::new());
        for (record, bytes) in records(&std::mem::take(&mut host.records)).flatten() {
            let is_chosen = record.header.visit == visit && chosen(&record.body);
            if is_chosen { &mut removed } else { &mut host.records }.extend_from_slice(bytes);
        }
        removed
    }

    /// Loses a visit whole, as a full ring does.
    pub fn drop_visit(&mut self, visit: u64) {
        self.remove(visit, |_| true);
        let host = &mut self.hosts[self.visits[&visit].0];
        host.lost_ms = Some(self.now_ms);
        host.oldest_ms.take_if(|_| host.records.is_empty());
    }

    pub fn append(&mut self, host: usize, records: &[u8]) {
        self.hosts[host].records.extend_from_slice(records);
        self.hosts[host].oldest_ms.get_or_insert(self.now_ms);
        self.hosts[host].newest_ms = Some(self.now_ms);
        self.hosts[host].has_note |= self.hosts[host].stream.is_none() && self.hosts[host].rolls_heard > 0;
    }

    /// Records a stock SDK's span.
    pub fn loose_span(&mut self, host: usize, parent_span: u64, lasted_ms: u64) {
        let (mut span, mut record) = (Vec::new(), Vec::new());
        write_field(&mut span, 2, Value::Bytes(&(u64::MAX - self.now_ms).to_be_bytes()));
        write_field(&mut span, 4, Value::Bytes(&parent_span.to_be_bytes()));
        write_field(&mut span, 7, Value::Fixed64(1));
        write_field(&mut span, 8, Value::Fixed64(1 + lasted_ms * 1_000_000));
        let header = Header { trace: self.trace, visit: LOOSE_VISIT, source: 0, flags: 0 };
        Record { header, body: Body::Span(&span) }.append_to(&mut record);
        self.append(host, &record);
    }

    pub fn step_clock(&mut self, host: usize, ahead_us: u64) {
        (self.hosts[host].wall_ahead_us, self.hosts[host].stepped_ms) = (ahead_us, self.now_ms);
    }

    pub fn evict(&mut self, host: usize) {
        self.hosts[host].records.clear();
        self.hosts[host].has_evicted = true;
    }

    pub fn send(&mut self, host: usize, message: ToCoordinator) {
        let now = self.now();
        let (link, intake) = self.hosts[host].link.as_mut().unwrap();
        self.core.handle_agent(now, *link, intake, vec![message]).unwrap();
    }

    pub fn crumb(&self, host: usize) -> String {
        let info = &self.hosts[host].info;
        String::from_utf8(Crumb::new(HostId::of(&info.name), info.epoch).to_text().to_vec()).unwrap()
    }

    fn write(&mut self, visit: u64, flags: u8, body: Body<'_>) {
        let (host, records) = self.visits.get_mut(&visit).unwrap();
        *records += u32::from(!matches!(body, Body::Begin { .. } | Body::End { .. }));
        let (host, mut record) = (*host, Vec::new());
        Record { header: Header { trace: self.trace, visit, source: 0, flags }, body }.append_to(&mut record);
        self.append(host, &record);
    }

    /// Begins a visit whose one span has the visit's own ID.
    pub fn begin(&mut self, host: usize, parent_span: u64, trail: &str) -> u64 {
        self.begin_as(0, host, parent_span, trail)
    }

    /// A whole visit that took a message with no trail. A plug-in says so by its span, and the Rust SDK by its Begin.
    pub fn consume(&mut self, host: usize, parent_span: u64, is_plug_in: bool) {
        let visit = self.begin_as(if is_plug_in { 0 } else { flag::CONSUMER }, host, parent_span, "");
        if is_plug_in {
            self.remove(visit, |body| matches!(body, Body::Span(_)));
            self.visits.insert(visit, (host, 0));
            let mut span = Vec::new();
            write_field(&mut span, 2, Value::Bytes(&visit.to_be_bytes()));
            write_field(&mut span, 6, Value::Varint(5));
            self.write(visit, flag::TOP | flag::REPEATABLE, Body::Span(&span));
        }
        self.end(&[visit], 0);
    }

    fn begin_as(&mut self, flags: u8, host: usize, parent_span: u64, trail: &str) -> u64 {
        let visit = self.visits.len() as u64 + 1;
        self.visits.insert(visit, (host, 0));
        self.write(
            visit,
            flags,
            Body::Begin { start_unix_ns: 1, parent_span, start_boot_ms: 0, trail: trail.as_bytes(), operation: b"op" },
        );
        self.write_span(visit, visit, flag::TOP);
        visit
    }

    pub fn write_span(&mut self, visit: u64, id: u64, flags: u8) {
        let mut span = Vec::new();
        write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
        self.write(visit, flags, Body::Span(&span));
    }

    /// Records a call to `host`'s service, and returns its trail.
    pub fn send_call(&mut self, caller: u64, host: usize, via: Via) -> String {
        let (from, number) = self.visits[&caller];
        let info = self.hosts[host].info.clone();
        let dialled = if matches!(via, Via::Direct | Via::Dialled | Via::Stock) { info.name.as_bytes() } else { b"" };
        let (flags, service) = if via == Via::Queue { (flag::MESSAGE, "") } else { (0, info.services[0].as_str()) };
        self.write(caller, flags, Body::Call { span: caller, number, dialled, service: service.as_bytes() });
        if matches!(via, Via::Direct | Via::Proxy) {
            let trail = format!("1{}", self.crumb(host));
            self.write(caller, u8::from(via == Via::Direct), Body::Reply { number, trail: trail.as_bytes() });
        }
        if matches!(via, Via::Outside | Via::Stock) {
            self.write(caller, 0, Body::Reply { number, trail: b"" });
        }
        format!("1{caller:016x}{number:x}.{}", self.crumb(from))
    }

    /// Records a call to an address, and a reply with no trail.
    pub fn dial(&mut self, caller: u64, address: &str) {
        let number = self.visits[&caller].1;
        self.write(caller, 0, Body::Call { span: caller, number, dialled: address.as_bytes(), service: b"" });
        self.write(caller, 0, Body::Reply { number, trail: b"" });
    }

    /// Goes on to another request. The hosts and the store forget the last one.
    pub fn begin_trace(&mut self, trace: TraceId) {
        (self.trace, self.revisions, self.shard) = (trace, Vec::new(), Shard::default());
        for host in &mut self.hosts {
            (host.records, host.stream, host.oldest_ms, host.believes_stored) = Default::default();
        }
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
        self.fire_late(host, class, 0);
    }

    /// Offers a trigger that fired a while ago.
    pub fn fire_late(&mut self, host: usize, class: Class, waited_ms: u32) {
        let HostInfo { name, epoch, .. } = &self.hosts[host].info;
        let id = TriggerId { host: HostId::of(name), epoch: *epoch, sequence: self.now_ms };
        let trigger = Trigger { id, class, kind: 0, unix_us: self.now_ms };
        self.send_offer(host, OfferReason::Fired { repeats: 0, trigger, cause: Cause::default() }, waited_ms);
    }

    pub fn offer(&mut self, host: usize, reason: OfferReason) {
        self.send_offer(host, reason, 0);
    }

    fn send_offer(&mut self, host: usize, reason: OfferReason, waited_ms: u32) {
        let offer = Offer { trace: self.trace, reason, waited_ms, crumbs: Default::default() };
        self.send(host, ToCoordinator::Offer(Box::new(offer)));
    }

    pub fn run(&mut self, ms: u64) {
        self.pass(ms);
        if self.sits_out_waits {
            self.sit_out_wait();
        }
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.core.tick(self.now());
            for (link, action) in self.core.poll_links().collect::<Vec<_>>() {
                let host = self.hosts.iter().position(|host| host.link.as_ref().is_some_and(|(id, _)| *id == link));
                if let (Some(host), LinkAction::Send(messages)) =
                    (host.filter(|&host| !self.hosts[host].is_paused), action)
                {
                    let due_ms = self.now_ms + self.hosts[host].delay_ms;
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

    pub fn send_piece(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let (ticket, asks, sent) = host.stream.as_mut().unwrap();
        let is_repeat = *sent < host.repeated_bytes || std::mem::take(&mut host.has_shed_repeats);
        let end = if is_repeat { host.repeated_bytes } else { host.records.len() };
        let records = host.records[std::mem::replace(sent, end)..end].to_vec();
        let piece = Piece {
            ticket: *ticket,
            asks: *asks,
            records,
            is_repeat,
            deliveries: host.deliveries.clone(),
            left: host.left.max((host.has_more || is_repeat).into()),
            began_at_ms: host.oldest_ms,
            newest_at_ms: host.newest_ms,
            evicted: host.has_evicted && !host.believes_stored,
            evicted_as_stored: host.has_evicted && host.believes_stored,
            is_stored: host.has_evicted && host.believes_stored,
            ..Piece::default()
        };
        self.send(index, ToCoordinator::Piece(piece));
        if is_repeat {
            self.send_piece(index);
        }
    }

    pub fn answer_held_roll_calls(&mut self, host: usize) {
        self.hosts[host].holds_back_roll_calls.take().into_iter().flatten().for_each(|call| self.answer(host, call));
    }

    fn answer(&mut self, index: usize, message: ToAgent) {
        let host = &mut self.hosts[index];
        if let (ToAgent::RollCall(_), Some(held)) = (&message, &mut host.holds_back_roll_calls) {
            return held.push(message);
        }
        match message {
            ToAgent::Ask { trace, .. } | ToAgent::Release { trace, .. } if trace != self.trace => {}
            ToAgent::Ask { ticket, trigger, .. } => {
                host.asked_as = Some(trigger.class);
                let (_, asks, sent) = host.stream.filter(|stream| stream.0 == ticket).unwrap_or_default();
                host.stream = Some((ticket, asks + 1, sent));
                self.send_piece(index);
            }
            ToAgent::RollCall(call) => {
                let mut asked = call.asked.iter().chain(&call.standing).flat_map(|batch| batch.to_vec());
                let ours = asked.position(|one| one == ClusterKey::default().fingerprint(self.trace));
                host.rolls_heard += usize::from(ours.is_some());
                host.since_heard_ms = ours.map(|_| call.since_ms).or(host.since_heard_ms);
                let is_inherited = ours.is_some() && call.round >= RollCall::INHERITED;
                host.replays_heard += usize::from(is_inherited && !call.is_last_look);
                host.last_looks_heard += usize::from(is_inherited && call.is_last_look);
                let mut held = call.held.iter().flat_map(|batch| batch.to_vec());
                host.holds_heard += usize::from(held.any(|one| one == ClusterKey::default().fingerprint(self.trace)));
                let is_hit = match host.stream {
                    Some((_, _, sent)) => sent < host.records.len(),
                    None => host.has_evicted || !host.records.is_empty(),
                };
                let is_hit =
                    is_hit && (host.stream.is_some() || host.newest_ms >= Some(call.since_ms) || call.since_ms == 0);
                let place = |holds: bool| Vec::from_iter(ours.filter(|_| holds).map(|place| place as u32));
                let is_stored = is_hit && host.believes_stored && host.stream.is_none();
                let (hits, stored) = (place(is_hit && !is_stored), place(is_stored));
                let evicted = place(is_hit && !is_stored && host.records.is_empty());
                host.cursors.extend(call.cursor);
                let (cursors, is_full) = (host.cursors.clone(), host.has_full_watch_table);
                let (is_short_of_pins, has_kept_watches) =
                    (host.is_short_of_pins, !is_full && !host.has_forgotten_endings);
                let is_noted = call.round < RollCall::INHERITED && std::mem::take(&mut host.has_note) && !is_full;
                let notes = is_noted.then(|| ClusterKey::default().fingerprint(self.trace)).into_iter().collect();
                let dropped_links_at_ms = host.dropped_links_ms;
                let losses = Losses { dropped_at_ms: host.lost_ms, forgot_at_ms: host.forgot_ms };
                self.send(
                    index,
                    ToCoordinator::RollAnswer(RollAnswer {
                        round: call.round,
                        notes,
                        hits,
                        losses,
                        watch_ms: if is_full && call.asked.iter().any(|batch| !batch.is_empty()) { 0 } else { 60_000 },
                        has_kept_watches,
                        is_short_of_pins,
                        dropped_links_at_ms,
                        cursors,
                        evicted,
                        stored,
                    }),
                );
            }
            ToAgent::Release { outcome, .. } => {
                host.stream = None;
                host.released.push(outcome);
            }
            ToAgent::Covered { triggers, .. } => {
                host.covered.extend(triggers.into_iter().map(|(id, count)| (id.sequence, count)));
            }
            ToAgent::Allow { allowance, .. } => host.allowed = allowance,
            ToAgent::Welcome | ToAgent::Ping => {
                let sent_at_ms = self.now_ms - host.pong_age_ms - host.clock_lost_ms;
                let unix_us = sent_at_ms * 1000 + host.wall_ahead_us;
                let stepped_ms = host.stepped_ms;
                self.send(index, ToCoordinator::Pong { sent_at_ms, unix_us, stepped_ms })
            }
            ToAgent::HadExporters { .. } => host.had_exporters_heard += 1,
            ToAgent::HeardOf { transaction } => host.heard_of.push(transaction),
            ToAgent::Reported { sequence } => host.reported.push(sequence),
            ToAgent::LostEntries(lost) => host.lost_entries.push(lost),
            ToAgent::Busy(is_busy) => host.is_told_busy = is_busy,
            ToAgent::Rejected(_) => host.is_rejected = true,
            _ => {}
        }
    }

    /// Takes every registration as it comes, so that only the coordinator's own care keeps the roster right.
    fn register(&mut self, info: HostInfo) {
        match self.roster.iter_mut().find(|entry| entry.info.name == info.name) {
            Some(entry) if entry.lost_epochs.contains(&info.epoch) => return,
            Some(entry) if entry.is_declared => *entry = RosterEntry { info, ..RosterEntry::default() },
            Some(entry) => {
                entry.lost_epochs.extend(Some(entry.info.epoch).filter(|&epoch| epoch != info.epoch));
                entry.info = info;
            }
            None => self.roster.push(RosterEntry { info, ..RosterEntry::default() }),
        }
        self.roster_version += 1;
    }

    pub fn store(&mut self, request: StoreRequest) {
        if let (StoreRequest::Seal(_), Some(held)) = (&request, &mut self.held_seals) {
            return held.push(request);
        }
        if let (StoreRequest::Rule(_), Some(held)) = (&request, &mut self.shard.held_decrees) {
            return held.push(request);
        }
        let reply = match request {
            StoreRequest::Seal(seal) if self.is_store_full => {
                StoreReply::Seal { attempt: seal.attempt, result: SealResult::Refused(RefusalReason::StoreFull) }
            }
            StoreRequest::Seal(seal) => StoreReply::Seal { attempt: seal.attempt, result: self.commit(&seal) },
            StoreRequest::Rule(decree) => {
                self.rule(&decree);
                StoreReply::Ruled(decree.serial)
            }
            StoreRequest::Chunk(chunk) => {
                StoreReply::Chunk { attempt: chunk.attempt, index: chunk.index, result: Ok(()) }
            }
            StoreRequest::Prior { ticket, .. } => {
                self.prior_reads += 1;
                StoreReply::Prior { ticket, prior: self.prior().map(Box::new) }
            }
            StoreRequest::Sync(sync) => {
                self.last_syncs_ms.insert(sync.vitals.sealer, self.now_ms);
                self.manual.take_if(|_| !sync.manual_outcomes.is_empty());
                sync.registered.into_iter().for_each(|info| self.register(info));
                let roster =
                    (sync.roster_version != self.roster_version).then(|| (self.roster_version, self.roster.clone()));
                StoreReply::Sync(Box::new(Synced {
                    thresholds: Default::default(),
                    unix_ms: self.now_ms,
                    roster,
                    manual: self.manual.iter().cloned().collect(),
                    tier: self.tier.clone(),
                    cluster_version: Default::default(),
                    succession: self.succession.clone(),
                    rejoined: sync.departed.into_iter().filter(|_| self.are_goodbyes_stale).collect(),
                }))
            }
            StoreRequest::Watched { during_unix_us, .. } => StoreReply::Watched(self.watched(during_unix_us)),
            StoreRequest::Pending { pending, .. } => return self.pending = pending,
        };
        self.core.handle_store(self.now(), reply);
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

    /// A finished request whose entry, on host 0, called host 1. Returns the entry and the call's trail.
    pub fn pair(&mut self, via: Via) -> (u64, String) {
        let entry = self.begin(0, 0, "");
        let trail = self.send_call(entry, 1, via);
        let callee = self.begin(1, entry, &trail);
        self.end(&[entry, callee], 0);
        (entry, trail)
    }

    /// A whole visit with one span and no calls.
    pub fn visit(&mut self, host: usize, parent_span: u64, trail: &str) -> u64 {
        let visit = self.begin(host, parent_span, trail);
        self.end(&[visit], 0);
        visit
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
