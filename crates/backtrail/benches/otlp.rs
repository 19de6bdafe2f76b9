//! Spans a second that one agent core takes by OTLP and keeps, beside any other receiver that is given.

#[allow(dead_code)]
#[path = "../tests/opentelemetry/cluster.rs"]
mod cluster;
mod measure;

use std::io::Write;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use backtrail_lab::content::{Content, SpanSpec};
use backtrail_model::proto::{Fields, Value, write_field};
use clap::{Parser, ValueEnum};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

use cluster::Cluster;
use measure::{cpu_seconds, summary};

const BATCH_SPANS: usize = 512;
const CLIENTS: usize = 4;
/// Each client cycles through this many batches, with new trace IDs every time. Together they outgrow the caches.
const BATCHES: usize = 64;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    #[arg(long, default_value_t = 5)]
    rounds: usize,
    #[arg(long, value_delimiter = ',', default_value = "grpc,http,gzip")]
    transports: Vec<Transport>,
    /// A rules file for the agent. Without one, the slowest 1% of the requests are flagged and collected as well.
    #[arg(long)]
    rules: Option<String>,
    /// Another receiver on this machine, measured in turn with the agent.
    #[arg(long, num_args = 3, value_names = ["PID", "GRPC_URL", "HTTP_URL"])]
    peer: Option<Vec<String>>,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Transport {
    Grpc,
    Http,
    Gzip,
}

/// An export request of 500-byte spans, in visits of 3.33 spans that each belong to another trace.
#[derive(Clone)]
struct Batch {
    bytes: Vec<u8>,
    /// For each span: where its trace ID lies, its visit's place in the batch, and the span without the ID.
    spans: Vec<(usize, u128, Vec<u8>)>,
}

fn field(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, Value::Bytes(bytes));
    out
}

impl Batch {
    fn new() -> Self {
        let (mut content, mut scope, mut spans) = (Content::default(), field(1, &field(1, b"bench")), Vec::new());
        let visits = (0..).flat_map(|visit: u32| {
            let (trace_seed, operation) = (rand::random(), rand::random_range(0..20));
            (0..3 + u32::from(visit.is_multiple_of(3))).map(move |span| (visit, trace_seed, operation, span))
        });
        for (visit, trace_seed, operation, span) in visits.take(BATCH_SPANS) {
            let mut rest = Vec::new();
            content.encode(SpanSpec { trace_seed, operation, visit: 1, span, bytes: 500 }, &mut rest);
            scope.extend(field(2, &[&field(1, &[0; 16])[..], &rest].concat()));
            spans.push((scope.len() - rest.len() - 16, visit.into(), rest));
        }
        let service = [field(1, b"service.name"), field(2, &field(1, b"bench"))].concat();
        let bytes = field(1, &[field(1, &field(1, &service)), field(2, &scope)].concat());
        spans.iter_mut().for_each(|(at, ..)| *at += bytes.len() - scope.len());
        Self { bytes, spans }
    }

    /// Returns the body, and the trace of its first visit.
    fn renew(&mut self, transport: Transport) -> (Bytes, u128) {
        let first: u128 = rand::random();
        for (at, visit, _) in &self.spans {
            let id = first.wrapping_mul(2 * visit + 1);
            self.bytes[*at..at + 16].copy_from_slice(&id.to_be_bytes());
        }
        let body = match transport {
            Transport::Grpc => [&[0], &(self.bytes.len() as u32).to_be_bytes()[..], &self.bytes].concat(),
            Transport::Http => self.bytes.clone(),
            Transport::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
                encoder.write_all(&self.bytes).unwrap();
                encoder.finish().unwrap()
            }
        };
        (body.into(), first)
    }
}

/// Sends until `end`. Returns the spans acknowledged, and the last batch with its first trace.
async fn send(urls: [String; 2], transport: Transport, mut batches: Vec<Batch>, end: Instant) -> (usize, Batch, u128) {
    let grpc = transport == Transport::Grpc;
    let client = Client::builder(TokioExecutor::new()).http2_only(grpc).build_http();
    let (url, content_type) = match grpc {
        true => (format!("{}/opentelemetry.proto.collector.trace.v1.TraceService/Export", urls[0]), "application/grpc"),
        false => (format!("{}/v1/traces", urls[1]), "application/x-protobuf"),
    };
    for sent in 1.. {
        let batch = &mut batches[sent % BATCHES];
        let (body, trace) = batch.renew(transport);
        let mut request = axum::http::Request::post(&url).header("content-type", content_type);
        if transport == Transport::Gzip {
            request = request.header("content-encoding", "gzip");
        }
        let response = client.request(request.body(Full::new(body)).unwrap()).await.unwrap();
        assert_eq!(response.status(), 200);
        let body = response.into_body().collect().await.unwrap();
        assert!(!grpc || body.trailers().is_some_and(|trailers| trailers["grpc-status"] == "0"));
        assert!(body.to_bytes().len() <= 7, "spans were rejected");
        if Instant::now() >= end {
            return (sent * BATCH_SPANS, batch.clone(), trace);
        }
    }
    unreachable!()
}

/// Flags the batch's first trace, and checks that its spans come back byte for byte.
async fn check_kept(cluster: &Cluster, batch: &Batch, trace: u128) {
    let id = format!("{trace:032x}");
    let trigger = cluster::client().post(cluster.field("store-0", "http") + "/api/v1/triggers");
    assert_eq!(trigger.json(&serde_json::json!({"trace_id": id})).send().await.unwrap().status(), 202);
    cluster.stored(&id).await;
    let stored = cluster.get("store-0", &format!("/api/v1/traces/{id}?format=protobuf")).await.bytes().await.unwrap();
    fn children(message: &[u8], wanted: u32) -> impl Iterator<Item = &[u8]> {
        Fields::new(message).filter_map(move |field| match field {
            (number, Value::Bytes(bytes)) if number == wanted => Some(bytes),
            _ => None,
        })
    }
    let scopes = children(&stored, 1).flat_map(|resource| children(resource, 2));
    let mut stored: Vec<_> = scopes.flat_map(|scope| children(scope, 2)).map(<[u8]>::to_vec).collect();
    let sent = batch.spans.iter().filter(|(_, visit, _)| *visit == 0);
    let mut sent: Vec<_> = sent.map(|(.., rest)| [&field(1, &trace.to_be_bytes())[..], rest].concat()).collect();
    stored.sort();
    sent.sort();
    assert!(stored == sent, "trace {id} did not come back as it was sent");
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let options = Options::parse();
    let mut flags = vec!["--pool-size", "448MiB", "--agent-flags", "--otlp-export-delay 0s"];
    flags.extend(options.rules.iter().flat_map(|rules| ["--rules", rules]));
    let cluster = Cluster::up(&flags);
    let agent = ["pid", "otlp_grpc", "otlp_http"].map(|field| cluster.field("host-0", field)).to_vec();
    let receivers: Vec<_> = [("agent", agent)].into_iter().chain(options.peer.map(|peer| ("peer", peer))).collect();
    for transport in options.transports {
        let mut results = vec![(Vec::new(), Vec::new()); receivers.len()];
        // The first round fills the pool, and is not counted.
        for round in 0..=options.rounds {
            for ((name, receiver), (per_core, per_second)) in receivers.iter().zip(&mut results) {
                let loads = [(); CLIENTS].map(|()| Vec::from_iter((0..BATCHES).map(|_| Batch::new())));
                let (cpu, start) = (cpu_seconds(&receiver[0]), Instant::now());
                let (urls, end) =
                    ([1, 2].map(|place| receiver[place].clone()), start + Duration::from_secs(options.seconds));
                let clients = loads.map(|batches| tokio::spawn(send(urls.clone(), transport, batches, end)));
                let sent = futures::future::try_join_all(clients).await.unwrap();
                let spans = sent.iter().map(|(spans, ..)| *spans as f64).sum::<f64>();
                if round > 0 {
                    per_core.push(spans / (cpu_seconds(&receiver[0]) - cpu));
                    per_second.push(spans / start.elapsed().as_secs_f64());
                }
                if *name == "agent" {
                    futures::future::join_all(sent.iter().map(|(_, batch, id)| check_kept(&cluster, batch, *id))).await;
                }
            }
        }
        for ((name, _), (per_core, per_second)) in receivers.iter().zip(results) {
            println!("{transport:?} {name}: {} spans/s a core, at {} spans/s", summary(per_core), summary(per_second));
        }
    }
}
