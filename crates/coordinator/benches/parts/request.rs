//! A made-up request, and the records that it leaves on each of its hosts.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_model::{Crumb, Epoch, HostId, Text, TraceId};
use rand::prelude::*;

pub fn host_name(host: usize) -> Text {
    compact_str::format_compact!("host-{host}")
}

pub fn crumb(host: usize) -> Crumb {
    Crumb::new(HostId::of(&host_name(host)), Epoch(1))
}

fn crumb_text(host: usize) -> String {
    String::from_utf8_lossy(&crumb(host).to_text()).into()
}

#[derive(Clone, Copy)]
pub struct Visit {
    pub host: usize,
    id: u64,
    /// The caller's place. The entry is at place zero.
    caller: usize,
    spans: u64,
    is_direct: bool,
    pub asks: u32,
}

pub struct Request {
    pub trace: TraceId,
    pub at_ms: u64,
    pub visits: Vec<Visit>,
}

impl Request {
    /// It has a mean of 12 visits and 40 spans. Hosts with low numbers are the busy ones.
    pub fn new(hosts: usize, at_ms: u64, random: &mut StdRng) -> Self {
        let count = random.random_range(4..=20).min(hosts);
        let mut visits: Vec<Visit> = Vec::with_capacity(count);
        while visits.len() < count {
            let host = (random.random::<f64>().powi(2) * hosts as f64) as usize;
            let caller = random.random_range(0..visits.len().max(1));
            let (id, spans, is_direct) = (random.random(), random.random_range(1..=4), random.random_bool(0.976));
            if visits.iter().all(|visit| visit.host != host) {
                visits.push(Visit { host, id, caller, spans, is_direct, asks: 0 });
            }
        }
        Self { trace: random.random::<u128>().into(), at_ms, visits }
    }

    fn callees(&self, place: usize) -> impl Iterator<Item = (usize, &Visit)> {
        self.visits.iter().enumerate().skip(1).filter(move |(_, visit)| visit.caller == place)
    }

    pub fn neighbours(&self, place: usize) -> impl Iterator<Item = Crumb> {
        let caller = (place > 0).then(|| &self.visits[self.visits[place].caller]);
        self.callees(place).map(|(_, callee)| callee).chain(caller).map(|visit| crumb(visit.host))
    }

    /// The span that calls a visit has the complement of that visit's ID.
    pub fn records(&self, place: usize) -> Vec<u8> {
        let Visit { id, caller, spans, .. } = self.visits[place];
        let (mut bytes, mut records) = (Vec::new(), spans as u32);
        let mut write = |flags, body: Body<'_>| {
            Record { header: Header { trace: self.trace, visit: id, source: 0, flags }, body }.append_to(&mut bytes);
        };
        let (parent_span, trail) = match place {
            0 => (0, String::new()),
            _ => (!id, format!("1{:016x}{place:x}.{}", !id, crumb_text(self.visits[caller].host))),
        };
        let (start_unix_ns, trail) = (self.at_ms * 1_000_000, trail.as_bytes());
        write(0, Body::Begin { start_unix_ns, parent_span, start_boot_ms: 0, trail, operation: b"GET /quotes" });
        write(flag::TOP, Body::Span(&self.span(id, parent_span, place)));
        (1..spans).for_each(|step| write(0, Body::Span(&self.span(id ^ step, id, place + 20))));
        for (place, callee) in self.callees(place) {
            let (number, dialled, trail) = (place as u32, host_name(callee.host), crumb_text(callee.host));
            write(0, Body::Call { span: !callee.id, number, dialled: dialled.as_bytes(), service: b"" });
            write(callee.is_direct.into(), Body::Reply { number, trail: format!("1{trail}").as_bytes() });
            write(0, Body::Span(&self.span(!callee.id, id, place)));
            records += 3;
        }
        write(0, Body::End { records });
        bytes
    }

    /// It is about as long as a templated span's values. A span lies inside those of a lesser `depth`.
    fn span(&self, id: u64, parent: u64, depth: usize) -> Vec<u8> {
        let (mut span, start_ns, inset_ns) = (Vec::new(), self.at_ms * 1_000_000, depth as u64 * 100_000);
        write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
        write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes()));
        write_field(&mut span, 5, Value::Bytes(b"GET /quotes"));
        write_field(&mut span, 7, Value::Fixed64(start_ns + inset_ns));
        write_field(&mut span, 8, Value::Fixed64(start_ns + 9_000_000 - inset_ns));
        write_field(&mut span, 3, Value::Bytes(&[b'x'; 52]));
        span
    }
}
