//! Generated load: streams of requests at fixed rates.

use std::sync::Arc;

use backtrail_model::TraceId;
use serde::{Deserialize, Serialize};

use super::absence::Rota;
use super::{Absence, Cast, Key, Load, Request, Shape, Topology};
use crate::random::{Random, mix};

/// Requests of one shape, evenly spaced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub name: String,
    pub shape: Shape,
    pub from_s: f64,
    pub until_s: f64,
    pub per_s: f64,
    /// Its requests fire their triggers.
    pub flagged: bool,
    /// Its requests cross machines, and what they did is recorded. Of other streams only the triggers are counted.
    pub tracked: bool,
}

impl Stream {
    pub fn flagged(name: &str, shape: Shape, (from_s, until_s): (f64, f64), per_s: f64) -> Self {
        Self { name: name.to_owned(), shape, from_s, until_s, per_s, flagged: true, tracked: true }
    }

    pub fn unflagged(self) -> Self {
        Self { flagged: false, tracked: false, ..self }
    }

    /// Its requests are timed and read back.
    pub fn is_followed(&self) -> bool {
        self.flagged && self.tracked
    }

    /// The most requests that the streams start in one second.
    pub fn peak_per_s(streams: &[Self]) -> f64 {
        let at = |second: f64| {
            let running = streams.iter().filter(|stream| (stream.from_s..stream.until_s).contains(&second));
            running.map(|stream| stream.per_s).sum()
        };
        streams.iter().map(|stream| at(stream.from_s)).fold(1.0, f64::max)
    }

    pub fn requests(&self) -> u64 {
        ((self.until_s - self.from_s) * self.per_s - 1e-6).ceil() as u64
    }

    pub fn due_us(&self, index: u64) -> u64 {
        ((self.from_s + index as f64 / self.per_s) * 1e6) as u64
    }
}

/// The part of a load that one lab process starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// In order. It starts the tracked requests that enter at these, and keeps its untracked ones among them.
    pub hosts: Vec<u32>,
    /// `(turn, turns)`: it starts the untracked requests whose index leaves `turn` when divided by `turns`.
    pub untracked: Option<(u64, u64)>,
}

#[derive(Clone, Debug)]
pub struct Schedule {
    pub topology: Topology,
    pub streams: Vec<Stream>,
    seed: u64,
    cast: Cast,
    share: Share,
    is_own: Vec<bool>,
    rota: Rota,
    exits: Vec<(u32, u64)>,
}

impl Schedule {
    pub fn new(hosts: u32, seed: u64, streams: Vec<Stream>) -> Self {
        let (topology, share) = (Topology::new(hosts), Share { hosts: (0..hosts).collect(), untracked: Some((0, 1)) });
        let (is_own, rota, exits) = (vec![true; hosts as usize], Rota::default(), Vec::new());
        Self { cast: topology.cast(), topology, streams, seed, share, is_own, rota, exits }
    }

    pub fn with_absences(self, absences: &[Absence]) -> Self {
        let exits = absences.iter().filter_map(|absence| Some((absence.host, absence.exit_us()?))).collect();
        Self { rota: Rota::new(absences), exits, ..self }
    }

    pub fn with_share(self, share: Share) -> Self {
        let is_own = (0..self.topology.hosts).map(|host| share.hosts.binary_search(&host).is_ok()).collect();
        Self { share, is_own, ..self }
    }

    /// IDs as applications really make them: 64 bits padded with zeros, a clock and a counter, or random.
    pub fn trace(&self, key: Key) -> TraceId {
        let run = mix(self.seed, 0);
        let form = mix(run, key.bits()) % 4;
        let (high, low) = match form {
            0 => (0, key.bits() | (run | 1) << 48),
            1 => ((0x6b00_0000 + key.index() / 4096) << 32 | run >> 32, key.bits()),
            2 => (key.bits(), run | 1),
            _ => (mix(!run, key.bits()), mix(run, !key.bits())),
        };
        (u128::from(high) << 64 | u128::from(low)).into()
    }

    /// Only that host's machine has its ring. A whole request is dear to plan, and most gateways need no stand-in.
    fn first_host(&self, key: Key) -> u32 {
        let gateway = self.topology.entry_host(&mut self.random(key));
        if self.rota.always_serves(gateway) { gateway } else { self.request(key).visits[0].process }
    }

    fn random(&self, key: Key) -> Random {
        Random::new(mix(mix(self.seed, 1), key.bits()))
    }
}

impl Load for Schedule {
    fn cast(&self) -> &Cast {
        &self.cast
    }

    fn streams(&self) -> usize {
        self.streams.len()
    }

    fn next(&self, key: Key) -> Option<(Key, u64)> {
        let stream = &self.streams[key.stream()];
        let at = |index| Key::new(key.stream(), index);
        let index = if stream.tracked {
            let enters_here = |key| self.is_own[self.first_host(key) as usize];
            (key.index()..stream.requests()).find(|&index| enters_here(at(index)))?
        } else {
            let (turn, turns) = self.share.untracked?;
            key.index() + (turn + turns - key.index() % turns) % turns
        };
        (index < stream.requests()).then(|| (at(index), stream.due_us(index)))
    }

    fn request(&self, key: Key) -> Arc<Request> {
        let (stream, mut random) = (&self.streams[key.stream()], self.random(key));
        let mut visits = stream.shape.visits(&self.topology, &mut random);
        for visit in visits.iter_mut().filter(|_| !stream.is_followed()) {
            if !stream.flagged {
                (visit.trigger, visit.error) = (None, false);
            }
            if !stream.tracked && !self.is_own[visit.process as usize] {
                visit.process = self.share.hosts[random.below(self.share.hosts.len() as u32) as usize];
                visit.operation = self.topology.operation(visit.process, visit.operation);
            }
        }
        if !matches!(stream.shape, Shape::Fixed(_)) {
            let must_stay = !stream.tracked && self.share.hosts.len() < self.is_own.len();
            let preferred = if must_stay { &self.share.hosts[..] } else { &[] };
            self.rota.reroute(&mut visits, &self.topology, preferred, stream.due_us(key.index()));
        }
        Arc::new(Request::new(self.trace(key), random.bits(), visits))
    }

    fn is_tracked(&self, stream: usize) -> bool {
        self.streams[stream].tracked
    }

    fn exits(&self) -> Vec<(u32, u64)> {
        self.exits.clone()
    }

    /// Estimated from each stream's first requests, as if all streams ran at once.
    fn peak_bytes_per_s(&self) -> Vec<u64> {
        const SAMPLED_VISITS: usize = 300_000;
        let mut rates = vec![0.0; self.cast.processes.len()];
        for (number, stream) in self.streams.iter().enumerate() {
            let turns = if stream.tracked { Some(1) } else { self.share.untracked.map(|(_, turns)| turns) };
            let Some(turns) = turns else { continue };
            let (mut bytes, mut sampled, mut visits) = (vec![0.0; rates.len()], 0, 0);
            while sampled < stream.requests() && visits < SAMPLED_VISITS {
                for visit in &self.request(Key::new(number, sampled)).visits {
                    bytes[visit.process as usize] += f64::from(visit.spans) * f64::from(visit.span_bytes);
                    visits += 1;
                }
                sampled += 1;
            }
            let in_a_second = (stream.per_s / turns as f64).min(stream.requests() as f64).max(1.0);
            let scale = in_a_second / sampled.max(1) as f64;
            rates.iter_mut().zip(bytes).for_each(|(rate, bytes)| *rate += bytes * scale);
        }
        rates.into_iter().map(|rate| rate as u64).collect()
    }

    fn largest_visits(&self) -> Vec<u64> {
        let mut largest = vec![0; self.cast.processes.len()];
        for (number, stream) in self.streams.iter().enumerate() {
            for index in 0..stream.requests() {
                for visit in &self.request(Key::new(number, index)).visits {
                    let bytes = &mut largest[visit.process as usize];
                    *bytes = (u64::from(visit.spans) * u64::from(visit.span_bytes)).max(*bytes);
                }
            }
        }
        largest
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::load::{Hop, Mix};

    fn usual(count: u64) -> Vec<Arc<Request>> {
        let schedule = Schedule::new(2000, 1, vec![Stream::flagged("", Shape::Mixed(Mix::USUAL), (0.0, 1.0), 1.0)]);
        (0..count).map(|index| schedule.request(Key::new(0, index))).collect()
    }

    #[test]
    fn usual_requests_have_the_stated_means_and_heavy_tails() {
        let requests = usual(100_000);
        let mean =
            |of: &dyn Fn(&Request) -> usize| requests.iter().map(|request| of(request)).sum::<usize>() as f64 / 1e5;
        let hosts = mean(&|request| request.visits.iter().map(|visit| visit.process).collect::<HashSet<_>>().len());
        let spans = mean(&|request| request.spans() as usize);
        let bytes = mean(&|request| request.visits.iter().map(|v| (v.spans * v.span_bytes) as usize).sum()) / spans;
        let triggers = mean(&|request| request.visits.iter().filter(|visit| visit.trigger.is_some()).count());
        let is_open = |visit: &crate::load::Visit| visit.hop != Hop::Direct || visit.timeout_us.is_some();
        let open = mean(&|request| request.visits.iter().any(is_open).into());
        println!("{hosts} hosts, {spans} spans of {bytes} B, {triggers} triggers, {open} with an open edge");
        assert!((12.0..12.5).contains(&hosts) && (40.0..41.0).contains(&spans) && (500.0..505.0).contains(&bytes));
        assert!(triggers > 2.0 && open > 0.2);

        let depth = |request: &Request, mut visit: u32| {
            std::iter::from_fn(|| (visit != 0).then(|| visit = request.visits[visit as usize].parent)).count() + 1
        };
        let deepest = requests.iter().flat_map(|r| (0..r.visits.len() as u32).map(|visit| depth(r, visit))).max();
        assert_eq!(deepest, Some(19));
        assert!(requests.iter().any(|request| request.spans() > 1000));
        assert_eq!(requests.iter().map(|request| request.trace).collect::<HashSet<_>>().len(), requests.len());

        let mut visits = [0; 400];
        requests.iter().flat_map(|request| &request.visits).for_each(|visit| visits[visit.process as usize % 400] += 1);
        visits.sort_unstable();
        assert!(2 * visits[360..].iter().sum::<u32>() > visits.iter().sum());
    }

    #[test]
    fn the_usual_traffic_never_changes() {
        let digest = usual(2000).iter().fold(0, |digest, request| {
            let start = mix(digest, request.trace.spread(request.seed));
            request.visits.iter().fold(start, |digest, v| {
                let flags = [v.parallel, v.copy, v.trigger.is_some(), v.hop == Hop::Direct].map(u64::from);
                let sizes = [v.process, v.operation, v.parent, v.spans, v.span_bytes].map(u64::from);
                flags.into_iter().chain(sizes).chain([v.work_us, v.delay_us]).fold(digest, mix)
            })
        });
        assert_eq!(digest, 17_760_840_796_642_803_029);
    }

    #[test]
    fn machines_start_every_request_once_and_keep_untracked_ones_to_themselves() {
        let flagged = Stream::flagged("", Shape::Mixed(Mix::USUAL), (1.0, 3.0), 50.0);
        let whole = Schedule::new(30, 2, vec![flagged.clone(), flagged.unflagged()]);
        let mut started = Vec::new();
        for turn in 0..3 {
            let hosts: Vec<u32> = (turn * 10..turn * 10 + 10).collect();
            let part = whole.clone().with_share(Share { hosts: hosts.clone(), untracked: Some((turn.into(), 3)) });
            for stream in 0..2 {
                let first = part.next(Key::new(stream, 0));
                for (key, _) in std::iter::successors(first, |(key, _)| part.next(Key::new(stream, key.index() + 1))) {
                    assert!(stream == 0 || part.request(key).visits.iter().all(|v| hosts.contains(&v.process)));
                    started.push(key);
                }
            }
        }
        started.sort();
        assert_eq!(started, (0..200).map(|n| Key::new(n / 100, n as u64 % 100)).collect::<Vec<_>>());
    }

    #[test]
    fn a_request_whose_gateway_is_absent_starts_on_the_machine_of_its_stand_in() {
        let stream = Stream::flagged("", Shape::Mixed(Mix::USUAL), (0.0, 1.0), 100.0);
        let whole = Schedule::new(30, 2, vec![stream]).with_absences(&[Absence {
            host: 6,
            from_s: 0.0,
            until_s: None,
            exits: false,
        }]);
        let mut started = 0;
        for first in [0, 10, 20] {
            let hosts = Vec::from_iter(first..first + 10);
            let part = whole.clone().with_share(Share { hosts: hosts.clone(), untracked: None });
            let after = |(key, _): &(Key, u64)| part.next(Key::new(0, key.index() + 1));
            for (key, _) in std::iter::successors(part.next(Key::new(0, 0)), after) {
                assert!(hosts.contains(&part.request(key).visits[0].process), "{key:?}");
                started += 1;
            }
        }
        assert_eq!(started, 100);
    }

    #[test]
    fn an_untracked_request_stays_on_its_machine_while_a_host_is_absent() {
        let stream = Stream::flagged("usual", Shape::Mixed(crate::load::Mix::USUAL), (0.0, 1.0), 100.0).unflagged();
        let schedule = Schedule::new(40, 1, vec![stream])
            .with_absences(&[Absence { host: 5, from_s: 0.0, until_s: None, exits: false }])
            .with_share(Share { hosts: vec![5, 6], untracked: Some((0, 1)) });
        assert!((0..100).all(|index| schedule.request(Key::new(0, index)).visits.iter().all(|it| it.process == 6)));
    }
}
