//! Measures the traffic between agents and coordinators in a fleet of any size, and the verdicts that it gets. Nodes take no
//! simulated time to compute, so the figures are counts, not capacities.

use std::collections::BTreeMap;
use std::fmt;

use backtrail_model::GapReason;
use backtrail_wire::frame::{Codec, HEADER_LEN};
use backtrail_wire::link::{ToAgent, ToCoordinator};

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::scenario::{Fault, FaultKind, START, Scenario};
use crate::truth::Visit;
use crate::workload::{Hop, Workload};
use crate::world::World;
use crate::{Check, Violation};

/// Long enough for the slowest queue and for a seal's deadline.
const SETTLING: Time = 12 * SECOND;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Routes {
    /// Every caller dials its callee and gets a reply.
    Direct,
    /// One call in eight times out, is hedged, queued, retried, mirrored or proxied.
    Mixed,
    /// Every call goes through a proxy, and names the callee's service.
    Mesh,
    /// Every call goes through a proxy, and names nothing.
    BlindMesh,
}

/// Flagged requests of 12 visits each, on a fleet with five hosts to a service.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    pub hosts: u32,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    pub coordinators: u16,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub traces_per_s: u32,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    #[arg(long, default_value = "mixed")]
    pub routes: Routes,
    /// The share of the services that have a stock SDK.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    pub stock_percent: u8,
    /// Tells the coordinators that only calls which name a stock service reach it.
    #[arg(long)]
    pub declare_routes: bool,
    /// Tells the coordinators that every call is traced, and that every proxy marks its replies.
    #[arg(long)]
    pub all_calls_direct: bool,
    /// Host 0 falls silent before the first request. The shares leave out the requests that it serves.
    #[arg(long)]
    pub silent_host: bool,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Counts what crosses the links from the first request on.
#[derive(Default)]
pub(crate) struct Meter {
    codec: Codec,
    frame: Vec<u8>,
    /// Frames are batched by time, so they are counted only while the load is steady.
    steady: std::ops::Range<Time>,
    frames: u64,
    messages: u64,
    /// Encoded bytes in both directions, apart from records.
    control_bytes: u64,
    /// The bytes of the messages to agents, by kind.
    pub sent_bytes: BTreeMap<&'static str, u64>,
    /// Those that were sent whole, and not as a position in an earlier round.
    pub fingerprints: u64,
}

impl Meter {
    fn add_frame(&mut self, messages: usize, record_bytes: usize, now: Time) {
        self.frames += u64::from(self.steady.contains(&now));
        self.messages += messages as u64;
        self.control_bytes += (self.frame.len() - record_bytes) as u64;
        self.frame.clear();
    }

    pub fn going_up(&mut self, messages: &[ToCoordinator], now: Time) {
        let records =
            |message: &ToCoordinator| if let ToCoordinator::Piece(piece) = message { piece.records.len() } else { 0 };
        self.codec.encode(messages, false, &mut self.frame);
        self.add_frame(messages.len(), messages.iter().map(records).sum(), now);
    }

    pub fn going_down(&mut self, messages: &[ToAgent], now: Time) {
        for message in messages {
            let kind = match message {
                ToAgent::RollCall(_) => "rounds",
                ToAgent::Ask { .. } => "asks",
                ToAgent::Release { .. } | ToAgent::Covered { .. } => "releases",
                _ => "other",
            };
            self.codec.encode(&[message], false, &mut self.frame);
            *self.sent_bytes.entry(kind).or_default() += (self.frame.drain(..).len() - HEADER_LEN) as u64;
            if let ToAgent::RollCall(call) = message {
                self.fingerprints += call
                    .asked
                    .iter()
                    .chain(&call.standing)
                    .chain(&call.held)
                    .map(|batch| batch.len() as u64)
                    .sum::<u64>();
            }
        }
        self.codec.encode(messages, false, &mut self.frame);
        self.add_frame(messages.len(), 0, now);
    }
}

#[derive(Debug)]
pub struct Cost {
    load: Load,
    pub frames_per_s: f64,
    pub messages_per_s: f64,
    pub control_bytes_per_s: f64,
    pub fingerprints_per_s: f64,
    sent_bytes: BTreeMap<&'static str, u64>,
    /// Shares of the traces: some revision says `complete` wrongly; the last revision lacks a span.
    pub falsely_complete: f64,
    pub never_whole: f64,
    /// Shares of the requests that lost no record on its way to an agent. Revision 1 has every span and no gap but
    /// `unverified`; it has no gap at all.
    pub whole: f64,
    pub complete: f64,
    /// From the trigger to the first revision.
    pub median_ms: u64,
    pub p99_ms: u64,
    pub violations: Vec<Violation>,
}

impl Load {
    fn scenario(&self) -> Scenario {
        let rare = [Hop::Timeout, Hop::Hedge, Hop::Queue, Hop::Retried, Hop::Mirrored, Hop::Proxied];
        let services = (self.hosts as usize).div_ceil(5);
        let workload = Workload {
            requests: self.traces_per_s as usize * self.seconds as usize,
            period: Time::from(self.seconds) * SECOND,
            services,
            loose_services: (services * usize::from(self.stock_percent)).div_ceil(100),
            is_warm: true,
            visits: (12, 12),
            work: 20 * MS,
            spans_per_visit: (1, 1),
            hops: match self.routes {
                Routes::Direct => vec![Hop::Direct],
                Routes::Mixed => [Hop::Direct; 42].into_iter().chain(rare).collect(),
                Routes::Mesh | Routes::BlindMesh => vec![Hop::Proxied],
            },
            named: if matches!(self.routes, Routes::BlindMesh) { 0.0 } else { 1.0 },
            flagged: 1.0,
            ..Workload::default()
        };
        let silence = Fault { at: START - SECOND, lasts: NEVER, kind: FaultKind::KillAgent, host: 0, coordinator: 0 };
        Scenario {
            seed: self.seed,
            hosts: self.hosts as usize,
            coordinators: self.coordinators.into(),
            pool_bytes: 64 << 20,
            overloaded: false,
            link_delay: MS / 2,
            store_delay: 20 * MS,
            skew: 1,
            workload,
            declares_routes: self.declare_routes,
            all_calls_direct: self.all_calls_direct,
            export_wait: true,
            export_delay: crate::application::ANNOUNCED_EXPORT_DELAY,
            giant_facts: None,
            faults: self.silent_host.then_some(silence).into_iter().collect(),
        }
    }

    pub fn measure(self) -> Cost {
        let scenario = self.scenario();
        let (mut world, period) = (World::new(&scenario, None, None), scenario.workload.period);
        world.run_until(START);
        world.meter = Some(Meter { steady: START + period / 2..START + period, ..Meter::default() });
        // A stock SDK has no way to fire a trigger, so the query API flags the requests that have none.
        for time in (START..START + period + SECOND).step_by(100 * MS as usize) {
            world.run_until(time);
            for place in (0..world.truth.traces.len()).filter(|_| self.stock_percent > 0) {
                let trace = &world.truth.traces[place];
                if trace.flagged == NEVER && trace.begun() + 500 * MS < time {
                    world.trigger_by_api(place);
                }
            }
        }
        world.run_until(START + period + SETTLING);

        let (meter, seconds) = (world.meter.take().unwrap_or_default(), f64::from(self.seconds));
        let (mut waits, mut never_whole) = (Vec::new(), 0);
        let (mut whole, mut complete) = (0, 0);
        let is_harmed = |visit: &Visit| visit.dropped < NEVER || (self.silent_host && visit.host == 0);
        for trace in world.truth.traces.iter().filter(|trace| !trace.visits.iter().any(is_harmed)) {
            let revisions = world.oracle.revisions.get(&trace.id).map_or(&[][..], Vec::as_slice);
            let spans: usize = trace.visits.iter().map(|visit| visit.spans.len()).sum();
            never_whole += usize::from(revisions.last().is_none_or(|last| last.spans.len() < spans));
            if let Some(first) = revisions.first().filter(|first| first.spans.len() == spans) {
                whole += usize::from(first.gaps.iter().all(|gap| gap.reason == GapReason::Unverified));
                complete += usize::from(first.gaps.is_empty());
            }
            waits.push(revisions.first().map_or(u64::MAX, |first| (first.committed - trace.flagged) / MS));
        }
        waits.sort_unstable();
        let violations = &world.oracle.violations;
        let wrong = violations.iter().filter(|violation| violation.check == Check::FalseComplete);
        let wrong: std::collections::BTreeSet<_> = wrong.map(|violation| violation.trace).collect();
        Cost {
            load: self,
            frames_per_s: meter.frames as f64 * 2.0 / seconds,
            messages_per_s: meter.messages as f64 / seconds,
            control_bytes_per_s: meter.control_bytes as f64 / seconds,
            fingerprints_per_s: meter.fingerprints as f64 / seconds,
            sent_bytes: meter.sent_bytes,
            falsely_complete: wrong.len() as f64 / waits.len() as f64,
            never_whole: never_whole as f64 / waits.len() as f64,
            whole: whole as f64 / waits.len() as f64,
            complete: complete as f64 / waits.len() as f64,
            median_ms: waits.get(waits.len() / 2).copied().unwrap_or_default(),
            p99_ms: waits.get(waits.len() * 99 / 100).copied().unwrap_or_default(),
            violations: violations.clone(),
        }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "simulated: {:?}", self.load)?;
        let (hosts, coordinators) = (self.load.hosts.into(), self.load.coordinators.into());
        for (name, count) in [("a host", hosts), ("a coordinator", coordinators), ("the fleet", 1.0)] {
            let [frames, messages, bytes, fingerprints] =
                [self.frames_per_s, self.messages_per_s, self.control_bytes_per_s, self.fingerprints_per_s]
                    .map(|all: f64| all / count);
            let kilobytes = bytes / 1000.0;
            writeln!(
                f,
                "{name}, each second: {frames:.0} frames, {messages:.0} messages, {kilobytes:.1} kB of control, {fingerprints:.0} fingerprints"
            )?;
        }
        let traces = u64::from(self.load.traces_per_s) * u64::from(self.load.seconds);
        let kinds = Vec::from_iter(self.sent_bytes.iter().map(|(kind, bytes)| format!("{kind} {}", bytes / traces)));
        writeln!(f, "bytes to hosts for a trace: {}", kinds.join(", "))?;
        writeln!(f, "revision 1: {:.1}% whole, {:.1}% complete", 100.0 * self.whole, 100.0 * self.complete)?;
        let (wrong, short) = (100.0 * self.falsely_complete, 100.0 * self.never_whole);
        write!(
            f,
            "stored after {} ms, p99 {} ms; {wrong:.2}% falsely complete, {short:.2}% never whole; ",
            self.median_ms, self.p99_ms
        )?;
        write!(f, "{} violations", self.violations.len())?;
        self.violations.iter().take(1).try_for_each(|first| write!(f, "\n{first}"))
    }
}
