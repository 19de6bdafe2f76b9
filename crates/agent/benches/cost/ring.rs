//! An application with the Rust SDK.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use backtrail_lab::content::Value;
use backtrail_model::trail::TrailKey;
use backtrail_model::{ClusterKey, Crumb, Epoch, HostId};
use backtrail_sdk::{Call, Class, Inbound, Peer, Recorder, Route, Span};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::visits::{Visits, spans_of, trace_of};
use crate::{Load, REASON};

const FLEET: usize = 2_000;
/// Visits overlap, as on an async server.
const IN_FLIGHT: usize = 32;

pub struct Application {
    recorder: Recorder,
    visits: Visits,
    random: SmallRng,
    crumbs: Vec<String>,
    in_flight: VecDeque<(u64, Span, Call)>,
    /// Visits, by the one with whose end they are flagged.
    to_flag: BinaryHeap<Reverse<(u64, u64)>>,
}

impl Application {
    pub fn new(recorder: Recorder, visits: Visits) -> Self {
        let crumb = |host| Crumb::new(HostId::of(&format!("host-{host}")), Epoch(rand::random())).to_text();
        let crumbs = (0..FLEET).map(|host| String::from_utf8_lossy(&crumb(host)).into()).collect();
        let random = SmallRng::seed_from_u64(visits.seed);
        Self { recorder, visits, random, crumbs, in_flight: VecDeque::new(), to_flag: BinaryHeap::new() }
    }

    fn describe(&mut self, span: &mut Span, visit: u64, number: u32) {
        self.visits.attributes(visit, number, 200, |key, value| match value {
            Value::Int(number) => _ = span.attribute(key, number),
            Value::Text(text) => _ = span.attribute(key, text),
        });
    }

    fn add_child(&mut self, parent: &Span, visit: u64, number: u32) {
        self.describe(&mut parent.span(&self.visits.name(visit, number)), visit, number);
    }

    fn trail(&mut self, crumbs: usize) -> String {
        (0..crumbs).map(|_| self.crumbs[self.random.random_range(0..FLEET)].as_str()).collect()
    }
}

impl Load for Application {
    /// The visit has a trail and makes a call. The oldest one ends.
    fn step(&mut self, number: u64, flag_every: u64, flag_lag: u64) -> u64 {
        let (trace, parent) = (trace_of(self.visits.seed, number), self.random.random::<u64>());
        let traceparent = format!("00-{trace}-{parent:016x}-01");
        let signature = TrailKey::of(ClusterKey::default()).sign(trace);
        let tracestate = format!("bt=1{parent:016x}1.{}{}", self.trail(3), String::from_utf8_lossy(&signature));
        let mut visit = self.recorder.visit(&self.visits.name(number, 0), Inbound::new(&traceparent, &tracestate));
        self.describe(&mut visit, number, 0);
        self.add_child(&visit, number, 1);
        let dialled = format!("host-{}", self.random.random_range(0..FLEET));
        let call = visit.call(Peer { dialled: &dialled, service: "tariffs" });
        self.in_flight.push_back((number, visit, call));
        let is_full = self.in_flight.len() > IN_FLIGHT;
        let Some((number, visit, call)) = self.in_flight.pop_front_if(|_| is_full) else { return 0 };
        call.replied(&format!("1{}", self.trail(2)), Route::Direct);
        (2..spans_of(number)).for_each(|place| self.add_child(&visit, number, place));
        visit.end();
        if number.is_multiple_of(flag_every) {
            self.to_flag.push(Reverse((number + self.random.random_range(0..=flag_lag), number)));
        }
        let mut flagged = 0;
        while let Some(&Reverse((_, visit))) = self.to_flag.peek().filter(|next| next.0.0 <= number) {
            self.to_flag.pop();
            assert!(self.recorder.trigger(trace_of(self.visits.seed, visit), Class::Error, REASON));
            flagged += 1;
        }
        flagged
    }
}
