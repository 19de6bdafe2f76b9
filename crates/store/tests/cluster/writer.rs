//! A coordinator's client that records every answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::{Attempt, Class, Headline, Seal, Source, SpanGroup, Ticket, TraceId};
use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store::StoreClient;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, sum_of_series};

impl Cluster {
    pub fn writer(&self) -> Writer {
        let nodes = [(); 2].map(|()| Node::new(&NodeConfig::default(), Role::Coordinator).unwrap());
        let [(client, replies), (rival, rival_replies)] =
            nodes.each_ref().map(|node| StoreClient::start(&self.addresses(), node));
        let [node, _] = nodes;
        Writer { node, client, replies, rival, rival_replies, unread: Vec::new(), next: 1, stored: BTreeMap::new() }
    }
}

/// One span whose name starts with `name` and goes on with random hex.
pub fn spans(name: &str, random_bytes: usize) -> Vec<SpanGroup> {
    let mut random = StdRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
    let id = random.next_u64() | 1;
    let noise: String = (0..random_bytes / 8).map(|_| format!("{:016x}", random.next_u64())).collect();
    // A length-delimited protobuf field is a tag and then what postcard writes for a slice.
    let field = |number: u8, bytes: &[u8]| postcard::to_stdvec(&(number << 3 | 2, bytes)).unwrap();
    let span = [field(2, &id.to_be_bytes()), field(5, format!("{name} {noise}").as_bytes())].concat();
    let source = Arc::new(Source { host: "host".into(), service: "service".into(), ..Default::default() });
    vec![SpanGroup { source, count: 1, bytes: field(2, &span).into(), compact: None }]
}

pub struct Writer {
    node: Node,
    pub client: StoreClient,
    replies: mpsc::UnboundedReceiver<Vec<StoreReply>>,
    /// A second coordinator, so that rival seals race in different packs.
    rival: StoreClient,
    rival_replies: mpsc::UnboundedReceiver<Vec<StoreReply>>,
    unread: Vec<StoreReply>,
    next: u64,
    /// Each acknowledged trace, and the name of the span that won.
    pub stored: BTreeMap<TraceId, String>,
}

impl Writer {
    /// A first seal of a new trace, with one span named after its ticket.
    pub fn seal(&mut self) -> Seal {
        self.next += 1;
        Seal {
            trace: u128::from(self.next).into(),
            attempt: Attempt { sealer: 1, ticket: Ticket(self.next) },
            base: 0,
            class: Class::Error,
            chunks: 0,
            spans: spans(&self.next.to_string(), 500),
            gaps: Vec::new(),
            triggers: Vec::new(),
            as_of_unix_us: 0,
            watched_until_unix_us: 0,
            headline: Headline { spans: 1, ..Default::default() },
            stored_by: None,
            round: None,
            skeleton: self.next.to_le_bytes().into(),
        }
    }

    /// One of the first client's metrics.
    pub fn metric(&self, name: &str) -> u64 {
        sum_of_series(&self.node.metrics.render(), &format!("backtrail_coordinator_{name}")).unwrap()
    }

    async fn batch(&mut self) -> Vec<StoreReply> {
        tokio::select! {
            batch = self.replies.recv() => batch.unwrap(),
            batch = self.rival_replies.recv() => batch.unwrap(),
        }
    }

    pub async fn reply(&mut self) -> StoreReply {
        loop {
            match self.unread.pop() {
                Some(StoreReply::IsPending { .. }) => {}
                Some(reply) => return reply,
                None => self.unread = timeout(PATIENCE, self.batch()).await.expect("the store answers"),
            }
        }
    }

    pub async fn ask(&mut self, request: StoreRequest) -> StoreReply {
        self.client.send(request);
        self.reply().await
    }

    pub async fn commit(&mut self, seal: Seal) -> SealResult {
        let StoreReply::Seal { result, .. } = self.ask(StoreRequest::Seal(seal.into())).await else { panic!() };
        result
    }

    /// Sends two rival seals for each of `count` new traces.
    pub fn send(&mut self, count: usize) -> BTreeMap<Ticket, TraceId> {
        let mut sent = BTreeMap::new();
        for _ in 0..count {
            let first = self.seal();
            for (seal, client) in [(Seal { trace: first.trace, ..self.seal() }, &self.rival), (first, &self.client)] {
                sent.insert(seal.attempt.ticket, seal.trace);
                client.send(StoreRequest::Seal(seal.into()));
            }
        }
        sent
    }

    /// Takes the answers to what was sent: exactly one seal of each trace must have won.
    pub async fn collect(&mut self, sent: BTreeMap<Ticket, TraceId>) {
        for _ in 0..sent.len() {
            match self.reply().await {
                StoreReply::Seal { attempt: Attempt { ticket, .. }, result: SealResult::Committed } => {
                    assert_eq!(self.stored.insert(sent[&ticket], ticket.0.to_string()), None, "two seals won");
                }
                StoreReply::Seal { result: SealResult::Conflict, .. } => {}
                other => panic!("{other:?}"),
            }
        }
        assert!(sent.values().all(|trace| self.stored.contains_key(trace)), "both seals lost");
    }

    pub async fn store(&mut self, count: usize) {
        let sent = self.send(count);
        self.collect(sent).await;
    }

    /// Answers the next question about a pending trace.
    pub async fn answer_query(&mut self, pending: bool) {
        for reply in timeout(PATIENCE, self.replies.recv()).await.unwrap().unwrap() {
            let StoreReply::IsPending { query, .. } = reply else { panic!("{reply:?}") };
            self.client.send(StoreRequest::Pending { query, pending: pending.then(Vec::new) });
        }
    }
}
