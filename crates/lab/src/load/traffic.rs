//! The seeded generator of requests. Measurements are compared across releases, so a test pins what it generates.

use backtrail_model::Class;
use serde::{Deserialize, Serialize};

use super::{Hop, Topology, Visit};
use crate::random::Random;

const MAX_DEPTH: usize = 19;
const MAX_VISITS: f64 = 1000.0;
const SPAN_BYTES: u32 = 500;

/// Ordinary requests. The five rates of hops are shares of calls.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mix {
    /// Scales the number of visits. At one, a request has a mean of 12 hosts and 40 spans.
    pub size: f64,
    /// A visit's mean time before its calls.
    pub work_us: u64,
    /// The share of flagged requests that fail. The others are slow.
    pub errors: f64,
    /// The share of inner visits that fire a trigger too.
    pub inner_triggers: f64,
    pub trigger_delay_us: u64,
    /// The callee runs on for up to `outlive_us`, and the caller tries another host.
    pub timeouts: f64,
    pub outlive_us: u64,
    pub hedges: f64,
    /// The consumer starts up to `delivery_us` later.
    pub queues: f64,
    pub proxies: f64,
    pub stripped: f64,
    /// The share of visits that also call an API outside the fleet.
    pub outside_calls: f64,
    /// The share of messages and proxied calls that are delivered again, up to `delivery_us` later.
    pub copies: f64,
    pub delivery_us: u64,
    /// Unless it is zero, the entry also sends a message that is delivered at once, and again this much later.
    pub redelivery_us: u64,
    /// Every request calls the failing service, which fires the error.
    pub hot: bool,
}

impl Mix {
    pub const USUAL: Self = Self {
        size: 1.0,
        work_us: 600,
        errors: 0.5,
        inner_triggers: 0.1,
        trigger_delay_us: 0,
        timeouts: 0.006,
        outlive_us: 150_000,
        hedges: 0.006,
        queues: 0.006,
        proxies: 0.006,
        stripped: 0.0,
        outside_calls: 0.0,
        copies: 0.25,
        delivery_us: 40_000,
        redelivery_us: 0,
        hot: false,
    };

    /// Calls that are all direct and answered, which a walk alone can prove.
    pub const PLAIN: Self = Self { timeouts: 0.0, hedges: 0.0, queues: 0.0, proxies: 0.0, ..Self::USUAL };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    Mixed(Mix),
    /// A chain from the entry through these hosts. Behind them are a host that is called and one that gets a
    /// message. Each visit works for `work_us`, and the entry fires `trigger_delay_us` after it ends.
    Through {
        hosts: Vec<u32>,
        work_us: u64,
        trigger_delay_us: u64,
    },
    /// The entry sends a message, whose consumer on this host calls two others. No trail leads to any of the three.
    Behind {
        host: u32,
    },
    /// These visits, but for the entry's host and the operations. They also run on a host that is out of service.
    Fixed(Vec<Visit>),
    /// Twelve visits on as many hosts, four levels deep, each with one span as small as can be.
    Bare,
    /// One visit on every host, fired by the last leaf or by all.
    Wide {
        all_fire: bool,
    },
    /// `spans` shared between `hosts` hosts, which work at once for `work_us`. The entry fires at its end.
    Giant {
        spans: u32,
        hosts: u32,
        work_us: u64,
    },
    /// A child fires at once with an error of its own kind, while another keeps the request open for `work_us` and records `spans`.
    Lingering {
        spans: u32,
        work_us: u64,
    },
}

impl Shape {
    /// The entry host is the first thing drawn, so that it can be known without the rest.
    pub(super) fn visits(&self, topology: &Topology, random: &mut Random) -> Vec<Visit> {
        let entry = topology.entry_host(random);
        let plain = |host: u32, parent: u32| Visit {
            process: host,
            operation: topology.operation(host, 0),
            parent,
            spans: 3,
            span_bytes: SPAN_BYTES,
            work_us: 500,
            ..Visit::default()
        };
        let failing = |visit: Visit| Visit { error: true, trigger: Some(Class::Error), ..visit };
        match *self {
            Self::Mixed(ref mix) => Mixer { mix, topology, random, visits: Vec::new() }.request(entry),
            Self::Through { ref hosts, work_us, trigger_delay_us } => {
                let mut visits = vec![Visit { trigger_delay_us, ..failing(plain(entry, 0)) }];
                visits.extend((0..).zip(hosts).map(|(parent, &host)| Visit { work_us, ..plain(host, parent) }));
                let last = hosts.len() as u32;
                let message = Hop::Message { service_known: false };
                visits.push(Visit { hop: message, ..plain(topology.inner_host(random), last) });
                visits.push(Visit { work_us, ..plain(topology.inner_host(random), last) });
                visits
            }
            Self::Behind { host } => vec![
                Visit { trigger_delay_us: 50_000, ..failing(plain(entry, 0)) },
                Visit { hop: Hop::Message { service_known: true }, ..plain(host, 0) },
                plain(topology.inner_host(random), 1),
                plain(topology.inner_host(random), 1),
            ],
            Self::Fixed(ref visits) => {
                let hosts = std::iter::once(entry).chain(visits[1..].iter().map(|visit| visit.process));
                let placed = |(process, &visit)| Visit { process, operation: topology.operation(process, 0), ..visit };
                hosts.zip(visits).map(placed).collect()
            }
            Self::Bare => {
                let bare = |place: u32| Visit {
                    spans: 1,
                    span_bytes: 0,
                    work_us: 0,
                    ..plain((entry + place) % topology.hosts, place.saturating_sub(1) / 4 * 4)
                };
                (0..12).map(|place| if place == 0 { failing(bare(0)) } else { bare(place) }).collect()
            }
            Self::Wide { all_fire } => {
                let group = topology.hosts.isqrt();
                let mut visits: Vec<Visit> = (0..topology.hosts)
                    .map(|place| {
                        let leader = place.saturating_sub(1) / group * group + 1;
                        let parent = if place > leader { leader } else { 0 };
                        Visit { parallel: true, ..plain((entry + place) % topology.hosts, parent) }
                    })
                    .collect();
                let first_to_fire = if all_fire { 0 } else { visits.len() - 1 };
                visits[first_to_fire..].iter_mut().for_each(|visit| *visit = failing(*visit));
                visits
            }
            Self::Giant { spans, hosts, work_us } => {
                let hosts = hosts.min(topology.hosts);
                let part = |place: u32| Visit { spans: spans / hosts, work_us, ..plain(topology.hosts - 1 - place, 0) };
                let entry = Visit { parallel: true, ..failing(plain(entry, 0)) };
                std::iter::once(entry).chain((0..hosts).map(part)).collect()
            }
            Self::Lingering { spans, work_us } => vec![
                plain(entry, 0),
                Visit { is_odd: true, ..failing(plain(topology.inner_host(random), 0)) },
                Visit { spans, work_us, ..plain(topology.inner_host(random), 0) },
                plain(topology.inner_host(random), 0),
            ],
        }
    }
}

struct Mixer<'a> {
    mix: &'a Mix,
    topology: &'a Topology,
    random: &'a mut Random,
    visits: Vec<Visit>,
}

impl Mixer<'_> {
    fn request(mut self, entry: u32) -> Vec<Visit> {
        let count = (3.2 + 9.8 * self.random.heavy()).min(MAX_VISITS) * self.mix.size;
        let class = if self.random.chance(self.mix.errors) { Class::Error } else { Class::Slow };
        // Requests range from flat fan-outs to long chains.
        let descend = 0.1 + 0.75 * self.random.unit();
        self.visits.reserve(count as usize + 4);
        let first = self.visit(entry, 0);
        self.visits.push(first);
        let mut path = vec![0];
        while self.visits.len() < count as usize {
            let host = self.topology.inner_host(self.random);
            let place = self.call(host, path[path.len() - 1]);
            if self.random.chance(descend) && path.len() < MAX_DEPTH - 1 {
                path.push(place);
            } else {
                while path.len() > 1 && self.random.chance(0.25) {
                    path.pop();
                }
            }
        }
        if class == Class::Slow {
            let culprit = self.random.below(self.visits.len() as u32) as usize;
            self.visits[culprit].work_us += (40_000.0 * self.random.heavy()).min(400_000.0) as u64;
        }
        self.fire(class);
        if self.mix.redelivery_us > 0 {
            self.redeliver();
        }
        self.visits
    }

    fn redeliver(&mut self) {
        let host = self.topology.inner_host(self.random);
        let message = Visit { hop: Hop::Message { service_known: true }, ..self.visit(host, 0) };
        let process = self.topology.peer_of(host, self.random);
        self.visits.extend([message, Visit { process, copy: true, delay_us: self.mix.redelivery_us, ..message }]);
    }

    fn fire(&mut self, class: Class) {
        if self.mix.hot {
            let host = self.topology.failing_host(self.random);
            let visit = Visit { operation: self.topology.operation(host, 0), ..self.visit(host, 0) };
            self.visits.push(visit);
        }
        let main = if self.mix.hot { self.visits.len() - 1 } else { 0 };
        for (place, visit) in self.visits.iter_mut().enumerate() {
            if place == main || self.random.chance(self.mix.inner_triggers) {
                // A failing request is often noticed as slow first, and the error then upgrades it.
                let class = if place != main && self.random.chance(0.2) { Class::Slow } else { class };
                visit.trigger = Some(class);
                visit.trigger_delay_us = self.mix.trigger_delay_us;
                visit.error = class == Class::Error;
            }
        }
    }

    fn visit(&mut self, host: u32, parent: u32) -> Visit {
        let random = &mut *self.random;
        Visit {
            process: host,
            operation: self.topology.operation(host, random.below(1 << 16)),
            parent,
            spans: (1.0 + 2.75 * random.heavy()).min(500.0) as u32,
            span_bytes: (300.0 + 202.0 * random.heavy()).min(32_000.0) as u32,
            work_us: (self.mix.work_us as f64 * random.heavy().min(20.0)) as u64,
            parallel: random.chance(0.5),
            calls_outside: self.mix.outside_calls > 0.0 && random.chance(self.mix.outside_calls),
            ..Visit::default()
        }
    }

    /// Adds one call with its retries and copies, and returns the visit that may make further calls.
    fn call(&mut self, host: u32, parent: u32) -> u32 {
        let mix = self.mix;
        let mut visit = self.visit(host, parent);
        let mut draw = self.random.unit();
        let mut is = |share: f64| {
            draw -= share;
            draw <= 0.0
        };
        let up_to = |random: &mut Random, most_us: u64| (most_us as f64 * random.unit()) as u64;
        let abandoned = if is(mix.timeouts) {
            Some((20_000, mix.outlive_us))
        } else if is(mix.hedges) {
            Some((2_000, 20_000))
        } else {
            if is(mix.queues) {
                visit.hop = Hop::Message { service_known: self.random.chance(0.75) };
                visit.delay_us = up_to(self.random, mix.delivery_us);
            } else if is(mix.proxies) {
                visit.hop = Hop::Proxied;
            } else {
                visit.stripped = is(mix.stripped);
            }
            None
        };
        let peer = self.topology.peer_of(host, self.random);
        if let Some((timeout_us, runs_on_us)) = abandoned {
            let work_us = timeout_us + 1 + up_to(self.random, runs_on_us);
            self.visits.push(Visit { process: peer, work_us, timeout_us: Some(timeout_us), ..visit });
        }
        self.visits.push(visit);
        if visit.hop != Hop::Direct && self.random.chance(mix.copies) {
            let delay_us = if self.random.chance(0.5) { 0 } else { up_to(self.random, mix.delivery_us) };
            self.visits.push(Visit { process: peer, copy: true, delay_us, ..visit });
        }
        self.visits.len() as u32 - 1
    }
}
