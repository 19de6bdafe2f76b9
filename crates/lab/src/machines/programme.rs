//! What a run across machines plays and must show: a scenario, or three phases that end in a storm.

use anyhow::{Result, ensure};

use super::Args;
use crate::load::{Mix, Shape, Stream};
use crate::scenario::{self, Act, Changes, Gate, PEAK_SHARE, REAL_RPS_PER_HOST, STORM_SHARE, Scenario, Size, Step};

/// After the last request begins: time for it to end, even if every call behind it is lost.
const TAIL_S: f64 = 12.0;
/// For the pools of one machine, where unflagged requests are thinned and would not fill them.
const THINNED_POOLS_BUDGET: u64 = 8 << 30;
const PHASES: Scenario =
    Scenario { name: "machines", rps_per_host: REAL_RPS_PER_HOST, pool_size: "360MiB", ..scenario::STORM };

pub fn can_play(scenario: &Scenario) -> bool {
    scenario.retention_s.is_none() && scenario.changes.is_none() && scenario.steps.iter().all(super::steps::is_signal)
}

pub struct Programme {
    pub scenario: Scenario,
    pub size: Size,
    pub streams: Vec<Stream>,
    pub changes: Changes,
    /// In order.
    pub steps: Vec<Step>,
    pub stop_s: f64,
    pub pool_size: u64,
}

impl Programme {
    pub fn new(args: &Args) -> Result<Self> {
        ensure!(args.phases.len() == 3, "--phases takes three numbers of seconds");
        let is_overload = args.storm > STORM_SHARE;
        let seconds = args.phases.iter().copied().map(f64::from).sum();
        let gate = match (is_overload, args.giant_spans) {
            (true, _) => Gate::None,
            (false, 0) => Gate::Healthy,
            (false, _) => Gate::Giants,
        };
        let of_phases = Scenario { seconds, gate, refuses: is_overload, delays: is_overload, ..PHASES };
        let of_phases = args.fault.map_or(of_phases, |fault| fault.judged(of_phases));
        let scenario = args.scenario.copied().unwrap_or(of_phases).with_export_wait(args.checking.export_wait);
        let scenario = args.gate.map_or(scenario, |gate| scenario.with_gate(gate));
        let size = scenario.size(args.hosts, args.rps, args.seconds, args.flagged)?;
        let streams = if args.scenario.is_some() { (scenario.streams)(&size) } else { phases(args, size.rps) };
        let machines = (args.addresses.len() as u32).saturating_sub(1 + args.stores + args.coordinators).max(1);
        let budget = if args.unflagged < 1.0 { THINNED_POOLS_BUDGET } else { u64::MAX };
        let pool_size = scenario.pool_size_for(&streams, args.hosts.div_ceil(machines), budget)?;
        let storm = seconds - f64::from(args.phases[2])..seconds;
        let changes = args.fault.map(|fault| fault.changes(args, &size, storm)).unwrap_or_default();
        let mut steps: Vec<Step> = scenario.steps.iter().copied().chain(changes.steps(&size)).collect();
        steps.sort_by(|one, other| one.0.total_cmp(&other.0));
        Ok(Self {
            changes,
            steps,
            streams: streams.into_iter().flat_map(|stream| fitted(args, stream)).collect(),
            stop_s: size.seconds + (scenario.tail_s)(&size).max(TAIL_S),
            pool_size: args.pool_size.unwrap_or(pool_size),
            scenario,
            size,
        })
    }

    /// How many of the steps do this to the node of that name.
    pub fn count(&self, act: Act, name: &str) -> usize {
        self.steps.iter().filter(|step| step.1 == act && step.2.includes(name)).count()
    }
}

/// Thins ordinary unflagged requests, and splits a flood that is more than the network and the checker can take.
fn fitted(args: &Args, stream: Stream) -> Vec<Stream> {
    let followed = f64::from(args.followed);
    match stream.shape {
        Shape::Mixed(_) if !stream.flagged => Some(Stream { per_s: stream.per_s * args.unflagged, ..stream })
            .filter(|s| s.per_s > 0.0)
            .into_iter()
            .collect(),
        Shape::Mixed(_) if stream.per_s > followed => {
            let name = format!("{}, not followed", stream.name);
            let rest = Stream { name, per_s: stream.per_s - followed, tracked: false, ..stream.clone() };
            vec![Stream { per_s: followed, ..stream }, rest]
        }
        _ => vec![stream],
    }
}

fn phases(args: &Args, rps: f64) -> Vec<Stream> {
    let (mut streams, mut window) = (Vec::new(), (0.0, 0.0));
    for ((name, share), &seconds) in
        [("0.1%", 0.001), ("1.1%", PEAK_SHARE), ("storm", args.storm)].iter().zip(&args.phases)
    {
        window = (window.1, window.1 + f64::from(seconds));
        let stream = |name: &str, share: f64| Stream::flagged(name, Shape::Mixed(Mix::USUAL), window, rps * share);
        let unflagged = stream(&format!("{name}, unflagged"), 1.0 - share).unflagged();
        streams.extend([stream(name, *share), unflagged].into_iter().filter(|stream| stream.requests() > 0));
    }
    let giant =
        |hosts| Shape::Giant { spans: args.giant_spans.max(hosts), hosts, work_us: 5 * u64::from(args.giant_spans) };
    let extremes = [
        ("wide", Shape::Wide { all_fire: false }, 0.05),
        ("giant, 200 hosts", giant(200), 0.1),
        ("giant, one host", giant(1), 0.2),
    ];
    for (name, shape, at) in extremes.into_iter().filter(|_| args.giant_spans > 0 && window.1 > window.0) {
        let from_s = window.0 + at * (window.1 - window.0);
        streams.push(Stream::flagged(name, shape, (from_s, from_s + 1.0), 1.0));
    }
    streams
}
