//! The records that a scripted request leaves on its hosts.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record, flag, records};
use backtrail_model::trail::{began_inside, first_visit_id};
use backtrail_model::{Crumb, HostId, TraceId};

use super::Rig;
use crate::shard::Shard;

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

impl Rig {
    /// Goes on to another request. The hosts and the store forget the last one.
    pub fn begin_trace(&mut self, trace: TraceId) {
        (self.trace, self.revisions, self.shard) = (trace, Vec::new(), Shard::default());
        for host in &mut self.hosts {
            (host.records, host.stream, host.oldest_ms, host.believes_stored) = Default::default();
        }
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
        let has_made_id =
            |first: &u64| began_inside(self.trace) && parent_span == 0 && !self.visits.contains_key(first);
        let visit = Some(first_visit_id(self.trace)).filter(has_made_id).unwrap_or(self.visits.len() as u64 + 1);
        self.visits.insert(visit, (host, 0));
        // Only a real agent dates a visit by its record.
        let start_ms = self.hosts[host].live.as_ref().map_or(0, |_| self.now_ms);
        let (start_unix_ns, start_boot_ms) = (1 + start_ms * 1_000_000, start_ms as u32);
        self.write(
            visit,
            flags,
            Body::Begin { start_unix_ns, parent_span, start_boot_ms, trail: trail.as_bytes(), operation: b"op" },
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

    /// Records a stock SDK's span.
    pub fn loose_span(&mut self, host: usize, parent_span: u64, lasted_ms: u64) {
        self.loose_span_from(host, parent_span, 0, lasted_ms);
    }

    /// The same, with its start by the wall clock.
    pub fn loose_span_from(&mut self, host: usize, parent_span: u64, start_ms: u64, lasted_ms: u64) {
        let (mut span, mut record) = (Vec::new(), Vec::new());
        write_field(&mut span, 2, Value::Bytes(&(u64::MAX - self.now_ms).to_be_bytes()));
        write_field(&mut span, 4, Value::Bytes(&parent_span.to_be_bytes()));
        write_field(&mut span, 7, Value::Fixed64(1 + start_ms * 1_000_000));
        write_field(&mut span, 8, Value::Fixed64(1 + (start_ms + lasted_ms) * 1_000_000));
        let header = Header { trace: self.trace, visit: LOOSE_VISIT, source: 0, flags: 0 };
        Record { header, body: Body::Span(&span) }.append_to(&mut record);
        self.append(host, &record);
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

    pub fn append(&mut self, host: usize, records: &[u8]) {
        if let Some(live) = &mut self.hosts[host].live {
            return live.ring.extend_from_slice(records);
        }
        self.hosts[host].records.extend_from_slice(records);
        self.hosts[host].oldest_ms.get_or_insert(self.now_ms);
        self.hosts[host].newest_ms = Some(self.now_ms);
        let state = &mut self.hosts[host];
        state.has_alert |= state.rolls_heard > 0 && !(state.is_old && state.stream.is_some());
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
}
