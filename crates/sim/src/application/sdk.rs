//! What a process's SDK writes, and what it drops.

use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record, flag};
use backtrail_model::{Class, HostId};
use rand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Applications, EXPORT_DELAY, Event, Visit};
use crate::agenda::{MS, SECOND, Time};
use crate::host_name;
use crate::recording::{self, Mark};
use crate::truth::{self, Truth};

impl Applications {
    pub(super) fn unix_ns(&self, host: usize, time: Time) -> u64 {
        (self.hosts[host].unix_us + time) * 1000
    }

    pub(super) fn top_flags(&self, visit: usize) -> u8 {
        let inbound = &self.visits[visit].inbound;
        let is_entry = inbound.consumer || inbound.down.is_none();
        (u8::from(self.workload.automatic) * flag::AUTOMATIC) | (u8::from(is_entry) * flag::ENTRY)
    }

    pub(super) fn own_mark(&self, host: usize) -> Mark {
        self.hosts[host].staging.crumb.map(|crumb| (host, crumb))
    }

    pub(super) fn write(&mut self, number: usize, flags: u8, body: Body<'_>, now: Time, truth: &mut Truth) {
        let visit = &mut self.visits[number];
        visit.records += u32::from(!matches!(body, Body::Begin { .. } | Body::End { .. }));
        let (id, flags) = match (visit.loose, visit.exported) {
            (true, _) => (LOOSE_VISIT, flag::REPEATABLE),
            (false, true) => (visit.top_span, flags | flag::REPEATABLE),
            (false, false) => (visit.top_span, flags),
        };
        let (header, mut record) =
            (Header { trace: truth.traces[visit.trace].id, visit: id, source: 0, flags }, Vec::new());
        Record { header, body }.append_to(&mut record);
        if !visit.exported {
            return self.hand_over(number, &record, now, truth);
        }
        // Each host's exporter has its own beat, and now and then sends a record twice.
        let phase = visit.host as Time * MS;
        let export = (now + 1 + phase).next_multiple_of(EXPORT_DELAY) - phase;
        if self.rng.random_bool(0.05) {
            self.agenda.add(export + 100 * MS, Event::Export { visit: number, record: record.clone() });
        }
        self.agenda.add(export, Event::Export { visit: number, record });
    }

    /// A ring counts what it drops, and names it for two thirds of the time. An exporter does not.
    pub(super) fn hand_over(&mut self, number: usize, record: &[u8], now: Time, truth: &mut Truth) {
        let Visit { host, trace, exported, .. } = self.visits[number];
        let staging = &mut self.hosts[host].staging;
        let is_lost = staging.is_full || exported && (staging.agent_is_away || self.rng.random_bool(0.02));
        let ring = staging.live().expect("a live process has a ring");
        if is_lost {
            ring.dropped_records += u64::from(!exported);
            ring.dropped_traces.extend(
                (!exported && !(now / (30 * SECOND) + host as u64).is_multiple_of(3)).then_some(truth.traces[trace].id),
            );
            self.lose_record(number, now, truth);
        } else {
            ring.records.extend_from_slice(record);
        }
    }

    pub(super) fn lose_record(&self, visit: usize, time: Time, truth: &mut Truth) {
        let fact = self.fact(visit, truth);
        fact.dropped = fact.dropped.min(time);
    }

    pub(super) fn write_span(&mut self, visit: usize, id: u64, now: Time, truth: &mut Truth) {
        let Visit { host, begun, top_span, ref inbound, .. } = self.visits[visit];
        let (parent, flags) =
            if id == top_span { (inbound.parent_span, self.top_flags(visit) | flag::TOP) } else { (top_span, 0) };
        let times = (self.unix_ns(host, begun), self.unix_ns(host, now));
        let span = recording::span(id, parent, times, self.workload.span_noise, &mut self.rng);
        self.fact(visit, truth).spans.push((id, xxh3_64_with_seed(&span, HostId::of(&host_name(host)).0)));
        self.write(visit, flags, Body::Span(&span), now, truth);
    }

    pub(super) fn fire(&mut self, visit: usize, class: Class, now: Time, truth: &mut Truth) {
        let Visit { host, trace, exported, .. } = self.visits[visit];
        let (machine, trace) = (&mut self.hosts[host], &mut truth.traces[trace]);
        let is_full = machine.staging.is_full && self.rng.random_bool(0.3);
        let Some(ring) = machine.staging.live().filter(|_| !exported) else { return };
        trace.add_trigger(truth::Trigger { at: now, class, origin: Some((host, machine.epoch)), dropped: is_full });
        if is_full {
            ring.dropped_triggers[class as usize] += 1;
        } else {
            ring.triggers.push((trace.id, class));
        }
    }
}
