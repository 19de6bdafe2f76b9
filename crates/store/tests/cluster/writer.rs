//! A coordinator's client that records every answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::{
    Attempt, Class, Epoch, Headline, HostId, HostInfo, OpenTriggers, Seal, Source, SpanGroup, StoredBy, Ticket,
    TraceId, TriggerId,
};
use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store_client::StoreClient;
use backtrail_wire::store::{HostReport, SealResult, StoreReply, StoreRequest, Sync, Unheard};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Cluster, PATIENCE, sum_of_series};

impl Cluster {
    pub fn writer(&self) -> Writer {
        Writer::new(&self.addresses())
    }
}

impl Writer {
    /// `stores` are its settings.
    pub fn new(stores: &[String]) -> Self {
        Self::with_config(stores, &NodeConfig::default())
    }

    pub fn with_config(stores: &[String], config: &NodeConfig) -> Self {
        let nodes = [(); 2].map(|()| Node::new(config, Role::Coordinator).unwrap());
        let ((sender, replies), collecting) = (mpsc::unbounded_channel(), watch::Sender::new(Some(false)));
        let unheard = watch::Sender::default();
        let [(client, listener), (rival, rival_listener)] = nodes.each_ref().map(|node| {
            let (client, replies) = StoreClient::start(stores, node);
            let listening =
                listen(client.clone(), replies, sender.clone(), collecting.subscribe(), unheard.subscribe());
            (client, AbortOnDropHandle::new(tokio::spawn(listening)))
        });
        let ([node, _], _listeners) = (nodes, [listener, rival_listener]);
        let (is_counted, stored) = <_>::default();
        Self { node, client, replies, rival, collecting, unheard, _listeners, next: 1, is_counted, stored }
    }
}

/// Answers the store's questions as a coordinator does, and passes on the other replies.
async fn listen(
    client: StoreClient,
    mut replies: mpsc::UnboundedReceiver<Vec<StoreReply>>,
    others: mpsc::UnboundedSender<StoreReply>,
    collecting: watch::Receiver<Option<bool>>,
    unheard: watch::Receiver<Arc<Unheard>>,
) {
    while let Some(batch) = replies.recv().await {
        for reply in batch {
            match (reply, *collecting.borrow()) {
                (StoreReply::IsPending { query, .. }, Some(is_pending)) => client.send(StoreRequest::Pending {
                    query,
                    pending: is_pending.then(Vec::new),
                    unheard: unheard.borrow().clone(),
                }),
                (StoreReply::IsPending { .. }, None) => {}
                (reply, _) => drop(others.send(reply)),
            }
        }
    }
}

/// A length-delimited protobuf field is a tag and then what postcard writes for a slice.
pub fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(number << 3 | 2, bytes)).unwrap()
}

/// One span whose name starts with `name` and goes on with random hex.
pub fn spans(name: &str, random_bytes: usize) -> backtrail_model::SpanBuffer {
    let mut random = StdRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
    let id = random.next_u64() | 1;
    let noise: String = (0..random_bytes / 8).map(|_| format!("{:016x}", random.next_u64())).collect();
    let span = [field(2, &id.to_be_bytes()), field(5, format!("{name} {noise}").as_bytes())].concat();
    let source = Arc::new(Source { host: "host".into(), service: "service".into(), ..Default::default() });
    vec![SpanGroup { source, count: 1, bytes: field(2, &span).into() }].into()
}

/// A sync that registers a host's pool, and reports its open triggers.
pub fn host_sync(host: &str, epoch: u64, open: OpenTriggers) -> Sync {
    let info = HostInfo { name: host.into(), epoch: Epoch(epoch), ..Default::default() };
    let report = HostReport { host: HostId::of(host), epoch: info.epoch, status: <_>::default(), open, unix_ms: 0 };
    Sync { roster_version: u64::MAX, registered: vec![info], statuses: vec![report], ..Default::default() }
}

pub struct Writer {
    node: Node,
    pub client: StoreClient,
    replies: mpsc::UnboundedReceiver<StoreReply>,
    /// A second coordinator, so that rival seals race in different packs.
    rival: StoreClient,
    /// What both say when they are asked whether they are collecting a trace. With `None` they do not answer.
    pub collecting: watch::Sender<Option<bool>>,
    pub unheard: watch::Sender<Arc<Unheard>>,
    _listeners: [AbortOnDropHandle<()>; 2],
    pub next: u64,
    /// Its seals name a trigger, so that the ledger counts them.
    pub is_counted: bool,
    /// Each acknowledged trace, and the name of the span that won.
    pub stored: BTreeMap<TraceId, String>,
}

impl Writer {
    /// New coordinators, which know nothing of the cluster and go on with new traces.
    pub fn restarted(self, cluster: &Cluster) -> Self {
        Self { next: self.next, ..cluster.writer() }
    }

    /// A first seal of a new trace, with one span named after its ticket.
    pub fn seal(&mut self) -> Seal {
        self.next += 1;
        let id = TriggerId { host: HostId(1), epoch: Epoch(1), sequence: self.next };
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
            trigger_count: Default::default(),
            headline: Headline { spans: 1, ..Default::default() },
            stored_by: self.is_counted.then_some(StoredBy { id, class: Class::Error }),
            round: None,
            filing: Default::default(),
            is_correction: false,
            skeleton: self.next.to_le_bytes().into(),
        }
    }

    /// One of the first client's metrics.
    pub fn metric(&self, name: &str) -> u64 {
        sum_of_series(&self.node.metrics.render(), &format!("backtrail_coordinator_{name}")).unwrap()
    }

    pub async fn reply(&mut self) -> StoreReply {
        timeout(PATIENCE, self.replies.recv()).await.expect("the store answers").unwrap()
    }

    pub async fn ask(&mut self, request: StoreRequest) -> StoreReply {
        self.client.send(request);
        self.reply().await
    }

    pub async fn commit(&mut self, seal: Seal) -> SealResult {
        let StoreReply::Seal { result, .. } = self.ask(StoreRequest::Seal(seal.into())).await else { panic!() };
        result
    }

    /// Registers a host's pool, and reports its open triggers.
    pub async fn report(&mut self, host: &str, epoch: u64, open: OpenTriggers) {
        self.ask(StoreRequest::Sync(host_sync(host, epoch, open).into())).await;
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

    /// For a short retention, under which a late rival would rightly win too.
    pub async fn store_unrivalled(&mut self) -> TraceId {
        let seal = self.seal();
        let sent = BTreeMap::from([(seal.attempt.ticket, seal.trace)]);
        let trace = seal.trace;
        self.client.send(StoreRequest::Seal(seal.into()));
        self.collect(sent).await;
        trace
    }

    pub async fn store(&mut self, count: usize) {
        let sent = self.send(count);
        self.collect(sent).await;
    }
}
