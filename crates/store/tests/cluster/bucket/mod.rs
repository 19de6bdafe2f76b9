//! Old traces move to a bucket, and every answer stays the same.

mod answers;
mod expiry;
mod faults;
mod heirs;
mod inventory;
mod known_limits;
mod marks;
mod objects;
mod restoring;
mod resuming;
mod revising;
mod s3;
mod sparing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use backtrail_archive::Location;
use backtrail_model::{Cause, Class, Headline, Seal, Source, SpanBuffer, SpanGroup, Ticket, TraceId, TriggerNote};
use backtrail_wire::store::{Prior, SealResult, StoreReply, StoreRequest};
use objects::Objects;
use serde_json::Value;

use crate::harness::{Cluster, until};
use crate::rulings::filed;
use crate::writer::{Writer, field};

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
const MONTH: Duration = Duration::from_hours(30 * 24);

/// A cluster that moves traces after an hour, and keeps them for 30 days.
struct Rig {
    cluster: Cluster,
    objects: Arc<Objects>,
    writer: Writer,
    skipped_s: i64,
}

type Answers = BTreeMap<String, (u16, Value)>;

/// One span of the service, with an `order` attribute.
fn span(id: u64, service: &str, order: &str, start_unix_ns: u64) -> SpanBuffer {
    let time = |number: u8, unix_ns: u64| [&[number << 3 | 1], &unix_ns.to_le_bytes()[..]].concat();
    let attribute = [field(1, b"order"), field(2, &field(1, order.as_bytes()))].concat();
    let (name, times) = (field(5, id.to_string().as_bytes()), [time(7, start_unix_ns), time(8, start_unix_ns + 5000)]);
    let span = [field(2, &id.to_be_bytes()), name, times.concat(), field(9, &attribute)].concat();
    let source = Arc::new(Source { host: "host".into(), service: service.into(), ..Default::default() });
    vec![SpanGroup { source, count: 1, bytes: field(2, &span).into() }].into()
}

impl Rig {
    async fn start(nodes: usize, shards: u32) -> Self {
        Self::start_with(nodes, shards, None).await
    }

    /// With a `location`, `objects` is not used.
    async fn start_with(nodes: usize, shards: u32, location: Option<Location>) -> Self {
        let mut cluster = Cluster::plan(nodes, |config| config.retention = Some(MONTH.into()));
        let objects = Arc::<Objects>::default();
        let location = location.unwrap_or_else(|| objects.shared());
        cluster.stores.iter_mut().for_each(|store| store.config.bucket = Some(location.clone()));
        cluster.found(shards).await;
        Self { writer: cluster.writer(), cluster, objects, skipped_s: 0 }
    }

    async fn restart_all(&mut self) {
        let nodes = self.cluster.up();
        self.cluster.crash_together(&nodes).await;
        nodes.into_iter().for_each(|node| self.cluster.run(node));
        self.cluster.settle().await;
    }

    /// Lets the time pass while the nodes are down. Running nodes would take it for a jump, since each other's readings lag.
    async fn skip_while_down(&mut self, seconds: i64) {
        let nodes = self.cluster.up();
        self.cluster.crash_together(&nodes).await;
        self.skip(seconds);
        nodes.into_iter().for_each(|node| self.cluster.run(node));
        self.cluster.settle().await;
    }

    fn skip(&mut self, seconds: i64) {
        self.skipped_s += seconds;
        self.cluster.set_clocks(self.skipped_s);
    }

    /// An error or a slow trace of just now. Its span's name and `order` are its ticket.
    fn seal(&mut self, class: Class) -> Seal {
        let seal = filed(self.writer.seal());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(self.skipped_s as u64);
        let (number, start_unix_ns) = (seal.attempt.ticket.0, now.as_nanos() as u64);
        let (service, duration_ns) = (["cart", "pay", "ship"][number as usize % 3], number << 20);
        let cause = Cause { rule: class.name().into(), error: format!("E{}", number % 2).into(), ..Cause::default() };
        Seal {
            class,
            spans: span(number, service, &number.to_string(), start_unix_ns),
            triggers: vec![TriggerNote { host: "host".into(), class, unix_us: start_unix_ns / 1000, cause }],
            headline: Headline { service: service.into(), start_unix_ns, duration_ns, ..seal.headline },
            ..seal
        }
    }

    async fn commit(&mut self, seal: Seal) -> TraceId {
        let trace = seal.trace;
        assert_eq!(self.writer.commit(seal).await, SealResult::Committed);
        trace
    }

    /// Stores errors, which [`Writer::stored`] then lists.
    async fn store(&mut self, count: usize) -> Vec<TraceId> {
        let mut traces = Vec::new();
        for _ in 0..count {
            let seal = self.seal(Class::Error);
            self.writer.stored.insert(seal.trace, seal.attempt.ticket.0.to_string());
            traces.push(self.commit(seal).await);
        }
        traces
    }

    /// Since each running node's start.
    async fn moved(&self) -> u64 {
        self.cluster.total("moved_traces_total").await
    }

    /// Whether the bucket lacks traces of over an hour ago, once the shard's leader says. Unlike [`Self::moved`], this
    /// misses no move that commits across an election.
    async fn is_behind(&self, shard: u32) -> Option<bool> {
        let series = format!("bucket_age_seconds{{shard=\"{shard}\"}}");
        let ages = futures::future::join_all(self.cluster.up().into_iter().map(|it| self.cluster.series(it, &series)));
        ages.await.into_iter().flatten().max().map(|seconds| seconds >= HOUR_S as u64)
    }

    /// A gauge from before the clocks skipped would pass too, so the shard must first be seen to be behind.
    async fn until_caught_up(&self, shard: u32) {
        until("the shard's old traces have moved", async || self.is_behind(shard).await == Some(false)).await;
    }

    async fn until_behind(&self, shard: u32) {
        until("the shard has old traces to move", async || self.is_behind(shard).await == Some(true)).await;
    }

    /// Without its age. It asks again as a coordinator does, if the trace waits for the bucket.
    async fn prior(&mut self, trace: TraceId) -> Option<Prior> {
        let mut reply = StoreReply::PriorLater(Ticket(0));
        until("the bucket has given the prior", async || {
            reply = self.writer.ask(StoreRequest::Prior { trace, ticket: Ticket(0) }).await;
            reply != StoreReply::PriorLater(Ticket(0))
        })
        .await;
        let StoreReply::Prior { prior, .. } = reply else { panic!("{reply:?}") };
        prior.map(|prior| Prior { age_ms: 0, ..*prior })
    }

    /// Builds on the trace's prior, as a coordinator does. A seal conflicts if the bucket is slow to give the moved ones.
    async fn revise(&mut self, seal: Seal) {
        let base = self.prior(seal.trace).await.unwrap().revision;
        let (seal, mut result) = (Seal { base, ..seal }, SealResult::Conflict);
        until("the seal is decided", async || {
            result = self.writer.commit(seal.clone()).await;
            result != SealResult::Conflict
        })
        .await;
        assert_eq!(result, SealResult::Committed);
    }

    /// Lets two hours pass, in which so many traces must move.
    async fn move_all(&mut self, traces: usize) {
        let expected = self.moved().await + traces as u64;
        self.skip(2 * HOUR_S);
        until("the traces have moved", async || self.moved().await >= expected).await;
        assert_eq!(self.moved().await, expected);
    }

    /// Waits until no running node has a pack in a shard's log. Only a closed segment is deleted, and a restart closes one.
    async fn until_off_the_disks(&mut self) {
        for node in self.cluster.up() {
            self.cluster.stop(node).await;
            self.cluster.run(node);
            self.cluster.settle().await;
        }
        let shards = self.cluster.places().await.len() as u32 - 1;
        let has_one = |log: &[u8]| log.windows(4).any(|bytes| bytes == [b'B', b'T', b'P', backtrail_pack::VERSION]);
        for (node, shard) in self.cluster.up().into_iter().flat_map(|node| (0..shards).map(move |it| (node, it))) {
            let logs = || self.cluster.logs(node, shard).into_iter().filter_map(|log| std::fs::read(log).ok());
            until("the log is deleted", async || !logs().any(|log| has_one(&log))).await;
        }
    }

    /// The IDs that a search lists, page after page.
    async fn found(&self, node: usize, query: &str) -> Vec<TraceId> {
        let listed = self.listed(node, query).await;
        listed.iter().map(|trace| trace["trace_id"].as_str().unwrap().parse().unwrap()).collect()
    }

    async fn listed(&self, node: usize, query: &str) -> Vec<Value> {
        let (mut listed, mut page) = (Vec::new(), String::new());
        loop {
            let (status, body) = self.cluster.answer(node, &format!("/api/v1/traces?limit=7&{query}{page}")).await;
            assert_eq!(status, 200, "{query}: {body}");
            listed.extend(body["traces"].as_array().unwrap().iter().cloned());
            let Some(next) = body["next"].as_str() else { return listed };
            page = format!("&page={next}");
        }
    }

    /// The binary status, once it is certain.
    async fn status(&self, node: usize, traces: &[TraceId]) -> Vec<u8> {
        let mut status = Vec::new();
        until("the status is certain", async || {
            status = self.cluster.status(node, traces).await;
            status.chunks(2).all(|pair| pair != crate::harness::CANNOT_KNOW)
        })
        .await;
        status
    }

    /// Every revision of these traces, and a range of searches, counts and breakdowns.
    async fn answers(&self, node: usize, traces: &[TraceId]) -> Answers {
        let mut paths = vec!["/api/v1/kinds".into(), "/api/v1/kinds?service=pay".into()];
        paths.extend(
            ["kinds?verdict=complete", "kinds?attribute=order>9", "breakdown?by=service"]
                .map(|it| format!("/api/v1/{it}")),
        );
        for trace in traces {
            paths.extend(
                ["1", "2", "3", "4", "latest"].map(|revision| format!("/api/v1/traces/{trace}?revision={revision}")),
            );
            paths.push(format!("/api/v1/traces/{trace}/outline"));
        }
        let mut answers = Answers::new();
        for path in paths {
            let mut answer = Default::default();
            until("a quorum confirms the answer", async || {
                answer = self.cluster.answer(node, &path).await;
                answer.1["readable_revisions"].is_null() || answer.1["maybe_lost_revisions"] == true || answer.0 == 404
            })
            .await;
            assert!(matches!(answer.0, 200 | 404), "{path}: {answer:?}");
            // It follows the clock.
            answer.1.as_object_mut().unwrap().remove("expired_before");
            answers.insert(path, answer);
        }
        let by_terms = [
            "service=cart",
            "attribute=order=7",
            "attribute=order=chunk",
            "attribute=order>9",
            "rule=slow",
            "q={span.order=\"7\"}",
            "sort=duration",
        ];
        let by_outline = ["", "class=error", "verdict=complete", "verdict=unverified", "min_duration=10ms"];
        for query in by_terms.into_iter().chain(by_outline) {
            answers.insert(query.into(), (200, self.listed(node, query).await.into()));
        }
        answers.insert("status".into(), (200, self.status(node, traces).await.into()));
        answers
    }

    async fn check(&self, traces: &[TraceId], expected: &Answers) {
        for node in self.cluster.up() {
            for (path, answer) in self.answers(node, traces).await {
                assert_eq!(answer, expected[&path], "{path} from node {node}");
            }
        }
    }
}
