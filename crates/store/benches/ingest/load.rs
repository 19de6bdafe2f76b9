//! Sealing traces through clients, as coordinators would.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use backtrail_lab::content::{Content, SpanSpec};
use backtrail_model::{Attempt, Class, Headline, Seal, Source, SpanBuffer, SpanGroup, Ticket, TraceId};
use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store_client::StoreClient;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use crate::Options;

const HOSTS: u32 = 12;
/// Traces reuse this many sets of spans: far more than one pack holds, so compression gains nothing by it.
const SAMPLES: u64 = 4096;
/// Past this many unanswered seals the schedule slips, and the waits show it.
const MAX_UNANSWERED: u64 = 150_000;
/// Without a schedule, each client keeps this many unanswered.
const FLAT_OUT_UNANSWERED: u64 = 12_000;

pub struct Load {
    seed: u64,
    spans: u32,
    samples: Vec<SpanBuffer>,
    nodes: Vec<Node>,
    clients: Vec<(StoreClient, UnboundedReceiver<Vec<StoreReply>>)>,
    sent: u64,
}

fn sample(seed: u64, spans: u32, content: &mut Content) -> SpanBuffer {
    let visit = |visit: u32| {
        let operation = (seed.wrapping_mul(31) + u64::from(visit) * 97) % 1200;
        let (count, mut bytes) = ((spans + visit) / HOSTS, Vec::new());
        for span in 0..count {
            let mut encoded = Vec::new();
            content.encode(SpanSpec { trace_seed: seed, operation, visit, span, bytes: 500 }, &mut encoded);
            bytes = postcard::to_extend(&(2u8 << 3 | 2, &encoded[..]), bytes).expect("a Vec never fills");
        }
        let (host, service) = (format!("host-{}", operation % 200).into(), format!("service-{}", operation / 3).into());
        SpanGroup { source: Arc::new(Source { host, service, ..Default::default() }), count, bytes: bytes.into() }
    };
    (0..HOSTS).map(visit).filter(|group| group.count > 0).collect()
}

impl Load {
    pub fn new(options: &Options, config: &NodeConfig, addresses: &[String]) -> anyhow::Result<Self> {
        let (seed, spans, mut content) = (rand::random::<u64>(), options.spans, Content::default());
        let samples = (0..SAMPLES).map(|place| sample(seed.wrapping_add(place), spans, &mut content)).collect();
        let node = |client| {
            let name = Some(format!("bench-{seed:x}-{client}"));
            Node::new(&NodeConfig { name, ..config.clone() }, Role::Coordinator)
        };
        let nodes = (0..options.clients).map(node).collect::<anyhow::Result<Vec<_>>>()?;
        let clients = nodes.iter().map(|node| StoreClient::start(addresses, node)).collect();
        Ok(Self { seed, spans, samples, nodes, clients, sent: 0 })
    }

    fn trace(&self, number: u64) -> TraceId {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), self.seed);
        (u128::from(hash) << 64 | u128::from(number + 1)).into()
    }

    pub fn any_trace(&self) -> TraceId {
        self.trace(rand::random_range(0..self.sent))
    }

    fn send(&mut self) {
        let seal = Seal {
            trace: self.trace(self.sent),
            attempt: Attempt { sealer: self.seed, ticket: Ticket(self.sent) },
            base: 0,
            class: Class::Error,
            chunks: 0,
            spans: self.samples[(self.sent % SAMPLES) as usize].clone(),
            gaps: Vec::new(),
            triggers: Vec::new(),
            as_of_unix_us: 0,
            watched_until_unix_us: 0,
            trigger_count: Default::default(),
            headline: Headline { spans: self.spans.into(), hosts: HOSTS, ..Default::default() },
            stored_by: None,
            round: None,
            filing: Default::default(),
            is_correction: false,
            skeleton: Vec::new(),
        };
        self.clients[self.sent as usize % self.clients.len()].0.send(StoreRequest::Seal(seal.into()));
        self.sent += 1;
    }

    /// Returns each trace's wait in ms, once all are committed.
    pub async fn run(&mut self, options: &Options, halfway: impl FnOnce()) -> anyhow::Result<Vec<f64>> {
        let (started, end, mut halfway) = (Instant::now(), options.seconds as f64, Some(halfway));
        let (mut dues, mut waits_ms) = (Vec::new(), Vec::new());
        let window = if options.flat_out { FLAT_OUT_UNANSWERED * options.clients } else { MAX_UNANSWERED };
        loop {
            let now = started.elapsed().as_secs_f64();
            let due = |sent: u64| if options.flat_out { now } else { sent as f64 / options.rate as f64 };
            while due(self.sent) <= now && due(self.sent) < end && self.sent < waits_ms.len() as u64 + window {
                dues.push(due(self.sent));
                self.send();
            }
            if due(self.sent) >= end && waits_ms.len() == dues.len() {
                return Ok(waits_ms);
            }
            halfway.take_if(|_| now > end / 2.0).into_iter().for_each(|halfway| halfway());
            sleep(Duration::from_millis(1)).await;
            let batches =
                self.clients.iter_mut().flat_map(|(_, replies)| std::iter::from_fn(|| replies.try_recv().ok()));
            for reply in batches.flatten() {
                let StoreReply::Seal { attempt, result: SealResult::Committed } = reply else { bail!("{reply:?}") };
                waits_ms.push((started.elapsed().as_secs_f64() - dues[attempt.ticket.0 as usize]) * 1e3);
            }
        }
    }

    /// Has a trace's leader read and check its block.
    pub async fn check_any(&mut self) -> anyhow::Result<()> {
        let (trace, (client, replies)) = (self.any_trace(), &mut self.clients[0]);
        client.send(StoreRequest::Prior { trace, ticket: Ticket(0) });
        let replies = replies.recv().await.context("the client stopped")?;
        let [StoreReply::Prior { prior: Some(prior), .. }] = &replies[..] else { bail!("{trace} is not stored") };
        ensure!(prior.revision == 1 && prior.headline.spans == u64::from(self.spans), "{trace} came back wrong");
        Ok(())
    }

    pub fn packed_bytes(&self) -> anyhow::Result<f64> {
        let packed = self.nodes.iter().map(|node| {
            let text = node.metrics.render();
            text.lines()
                .find_map(|line| line.strip_prefix("backtrail_coordinator_pack_bytes_total ")?.parse::<f64>().ok())
        });
        packed.sum::<Option<f64>>().context("the client counts its packs")
    }
}
