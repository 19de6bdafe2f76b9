//! The shape of requests: a seeded plan of visits and of the hops between them.

use backtrail_model::Class;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::agenda::{MS, NEVER, SECOND, Time};

/// How a call travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// The caller dials the callee and waits.
    Direct,
    /// Through a load balancer that hides the callee and does nothing else.
    Proxied,
    /// The caller gives up, and the callee runs on.
    Timeout,
    /// Two calls at once, of which the slower is abandoned.
    Hedge,
    /// A message that waits in a queue.
    Queue,
    /// A message that several consumers get, perhaps seconds apart.
    Redelivered,
    /// A proxy sends the request twice, and passes on the second reply.
    Retried,
    /// A proxy sends a copy elsewhere, and discards its reply.
    Mirrored,
    /// A proxy removes the trails.
    Stripped,
    /// A proxy cuts the request's trail short.
    Truncated,
    /// The callee, a database perhaps, records nothing.
    Untraced,
    /// A proxy sends a copy to a service with another name than the call gave.
    Canary,
    /// A message that is delivered again up to 55 s later.
    RedeliveredLate,
    /// A queue removes the trail, and holds the message for up to 40 s.
    StrippedMessage,
}

impl Hop {
    pub fn is_message(self) -> bool {
        matches!(self, Self::Queue | Self::Redelivered | Self::RedeliveredLate | Self::StrippedMessage)
    }

    pub fn is_stripped(self) -> bool {
        matches!(self, Self::Stripped | Self::StrippedMessage)
    }

    pub const RARE: [Self; 2] = [Self::Canary, Self::RedeliveredLate];
    pub const COMMON: [Self; 11] = [
        Self::Direct,
        Self::Proxied,
        Self::Timeout,
        Self::Hedge,
        Self::Queue,
        Self::Redelivered,
        Self::Retried,
        Self::Mirrored,
        Self::Stripped,
        Self::Truncated,
        Self::Untraced,
    ];
}

#[derive(Clone, Debug, Default)]
pub struct Workload {
    pub requests: usize,
    /// Requests begin at random times in this period.
    pub period: Time,
    /// The first few hosts also serve many requests that are never flagged.
    pub busy_hosts: usize,
    pub services: usize,
    /// The last few services use a stock SDK.
    pub loose_services: usize,
    /// The first few have a plug-in that cannot reach the agent's folder, so its trails and counts wait in an exporter.
    /// The rest have the Rust SDK, or a plug-in that writes each record at once as that does.
    pub ringless_services: usize,
    /// Records reach the agent out of order.
    pub is_threaded: bool,
    /// OpenTelemetry SDKs have exported before the first request, so the fleet knows of them.
    pub is_warm: bool,
    /// A request has this many visits, before hops that double some.
    pub visits: (usize, usize),
    /// The longest that an ordinary visit works before its calls.
    pub work: Time,
    pub spans_per_visit: (usize, usize),
    /// Bytes in each span that do not compress.
    pub span_noise: usize,
    /// Each call takes one of these at random.
    pub hops: Vec<Hop>,
    /// The share of calls that name the callee's service.
    pub named: f64,
    pub flagged: f64,
    /// The class of every trigger, in place of a mix.
    pub class: Option<Class>,
    /// The shares of flagged requests that have several triggers, and one that comes seconds late.
    pub refired: f64,
    pub late: f64,
    /// The shares of visits that take seconds, and that never end.
    pub long: f64,
    pub endless: f64,
    /// The share of requests that arrive with a parent from outside, and a forged trail in half of those.
    pub outside: f64,
    /// Agents fire for process deaths and for requests that stay open.
    pub automatic: bool,
    /// No agent fires for a request that has been open for less than this.
    pub open_limit: Time,
}

/// One visit. Its place in the plan names it.
#[derive(Clone, Debug)]
pub struct Step {
    pub service: usize,
    pub hop: Hop,
    pub work: Time,
    pub spans: usize,
    pub parallel: bool,
    pub callees: Vec<usize>,
    /// Fired this long after the visit's work, which is before its calls.
    pub triggers: Vec<(Class, Time)>,
}

impl Workload {
    pub fn is_loose(&self, service: usize) -> bool {
        service + self.loose_services >= self.services
    }

    pub fn is_exported(&self, service: usize) -> bool {
        service < self.ringless_services || self.is_loose(service)
    }

    /// A tree whose root is the first step.
    pub fn plan(&self, rng: &mut SmallRng) -> Vec<Step> {
        let mut steps: Vec<Step> = Vec::new();
        for place in 0..rng.random_range(self.visits.0..=self.visits.1) {
            let work = match rng.random::<f64>() {
                draw if draw < self.endless => NEVER,
                draw if draw < self.endless + self.long => rng.random_range(SECOND / 2..20 * SECOND),
                _ => rng.random_range(100..self.work),
            };
            if place > 0 {
                let caller = if rng.random_bool(0.3) { place - 1 } else { rng.random_range(0..place) };
                steps[caller].callees.push(place);
            }
            steps.push(Step {
                service: rng.random_range(0..self.services),
                hop: *self.hops.choose(rng).unwrap_or(&Hop::Direct),
                work,
                spans: rng.random_range(self.spans_per_visit.0..=self.spans_per_visit.1),
                parallel: rng.random(),
                callees: Vec::new(),
                triggers: Vec::new(),
            });
        }
        let triggers = match (rng.random_bool(self.flagged), rng.random_bool(self.refired)) {
            (false, _) => 0,
            (true, false) => 1,
            (true, true) => rng.random_range(2..5),
        };
        for _ in 0..triggers {
            let longest = if rng.random_bool(self.late) { 40 * SECOND } else { 150 * MS };
            let class = [Class::Slow, Class::Error, Class::Slow, Class::Error, Class::Manual][rng.random_range(0..5)];
            let place = if rng.random() { 0 } else { rng.random_range(0..steps.len()) };
            steps[place].triggers.push((self.class.unwrap_or(class), rng.random_range(0..longest)));
        }
        steps
    }
}
