//! OTLP intake for the agent: gRPC and HTTP servers that turn spans into records without decoding them.
//!
//! A request goes through `server` (routing), `body` (reading), `compression`, `json` if it is JSON, `export`
//! (batches) and `span` (one record), and is answered only when the agent has taken all its records. Nothing runs
//! while no client is sending.

mod body;
mod canonical;
mod compression;
mod connections;
mod early;
mod export;
mod exporter;
mod failure;
mod json;
mod pods;
mod quota;
mod rejected;
mod reply;
mod resends;
mod server;
mod span;
pub mod spooled;
mod stamp;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context;
use backtrail_model::trail::TrailKey;
use backtrail_model::{Crumb, Source};
use backtrail_node::{TokenFile, parse};
pub use early::note_writer;
pub use pods::{Pod, Pods};
pub use rejected::Rejected;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;
#[doc(hidden)] // For the fuzz targets.
pub use {json::to_protobuf as json_to_protobuf, span::append as append_span};

/// The time that a stock SDK needs to encode and send a batch, once its delay is over.
const EXPORT_MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, clap::Args)]
#[group(id = "otlp")]
pub struct Config {
    /// Where to listen for OTLP over gRPC.
    #[arg(long, env = "BACKTRAIL_OTLP_GRPC", default_value = "127.0.0.1:4317", value_parser = parse::listen_address)]
    pub otlp_grpc: SocketAddr,
    /// Where to listen for OTLP over HTTP.
    #[arg(long, env = "BACKTRAIL_OTLP_HTTP", default_value = "127.0.0.1:4318", value_parser = parse::listen_address)]
    pub otlp_http: SocketAddr,
    /// Let the OTLP ports listen beyond loopback, though they have no TLS. They then need --otlp-token-file.
    #[arg(long, env = "BACKTRAIL_OTLP_OPEN")]
    pub otlp_open: bool,
    /// A file with the tokens that open the OTLP ports, one on each line. `backtrail init` writes otlp.tokens.
    #[arg(long, env = "BACKTRAIL_OTLP_TOKEN_FILE", value_name = "FILE")]
    pub otlp_token_file: Option<PathBuf>,
    /// How long a stock SDK on this host may hold a span before it exports it (OTEL_BSP_SCHEDULE_DELAY).
    #[arg(long, env = "BACKTRAIL_OTLP_EXPORT_DELAY", default_value = "5s", value_parser = parse::duration)]
    pub otlp_export_delay: Duration,
}

/// Records from one scope of one export request.
#[derive(Debug)]
pub struct Batch {
    /// The source of every record; their own `source` field is zero. `host` is empty.
    pub source: Arc<Source>,
    /// Whole, well-formed records: about 256 KiB at most, unless one record is larger.
    pub records: Vec<u8>,
    /// The spans of the same input that were turned away.
    pub rejected: Vec<Rejected>,
    /// The traces of spans that came with no token and no signature. These alone show no exporter.
    pub of_strangers: Vec<backtrail_model::TraceId>,
    /// The failed requests that a plug-in says it had no room for.
    pub dropped_failures: u64,
    /// How long the SDK that sent them may hold a span, with a margin for sending it.
    pub export_delay_ms: u32,
    /// The number by which a plug-in tells its process from others.
    pub sender: Option<u64>,
    /// What that plug-in says that it cannot see.
    pub unfit: Option<backtrail_model::Text>,
    taken: oneshot::Sender<(Vec<u8>, LeftOut)>,
}

/// The spans of a batch that the pool could not take, by reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeftOut {
    pub too_large: u64,
    pub without_source: u64,
}

impl Batch {
    /// Says that all other records are in the pool. If a batch is dropped instead, its client is told to retry.
    pub fn taken(self, left_out: LeftOut) {
        // The buffer goes back for reuse. Its request may have been abandoned meanwhile.
        let _ = self.taken.send((self.records, left_out));
    }
}

/// Cumulative counts, for the agent's metrics.
#[derive(Debug, Default)]
pub struct Counters {
    pub open_connections: AtomicU64,
    pub accepted_spans: AtomicU64,
    /// Spans left out of requests that were otherwise accepted.
    pub rejected_spans: AtomicU64,
    /// Traces that lost a span with no token and got no gap, since its sender was past its quota.
    pub unnoted_traces: AtomicU64,
    /// Requests that were answered with an error.
    pub refused_requests: AtomicU64,
    /// Connections that were closed to make room for new ones.
    pub closed_connections: AtomicU64,
}

/// The two bound listeners.
pub struct Intake {
    grpc: TcpListener,
    http: TcpListener,
    stock_delay_ms: u32,
    tokens: Option<TokenFile>,
    counters: Arc<Counters>,
    pods: Arc<Pods>,
}

impl Intake {
    pub async fn bind(config: &Config) -> anyhow::Result<Self> {
        let tokens = config.otlp_token_file.clone().map(TokenFile::open_list).transpose();
        let tokens = tokens.context("--otlp-token-file (`backtrail init` writes otlp.tokens)")?;
        let bind = async |address: SocketAddr, flag| {
            let is_loopback = address.ip().to_canonical().is_loopback();
            anyhow::ensure!(
                is_loopback || config.otlp_open,
                "{flag} {address} is not a loopback address, and it has no TLS: if only this host's own containers \
                 can reach it, add --otlp-open and --otlp-token-file"
            );
            anyhow::ensure!(
                is_loopback || tokens.is_some(),
                "{flag} {address} is not a loopback address, so it needs --otlp-token-file (`backtrail init` writes \
                 otlp.tokens). First give the applications that token, in OTEL_EXPORTER_OTLP_HEADERS"
            );
            backtrail_node::bind(address).context(flag)
        };
        let grpc = bind(config.otlp_grpc, "--otlp-grpc").await?;
        let http = bind(config.otlp_http, "--otlp-http").await?;
        let stock_delay_ms = (config.otlp_export_delay + EXPORT_MARGIN).as_millis().try_into().unwrap_or(u32::MAX);
        Ok(Self { grpc, http, stock_delay_ms, tokens, counters: Arc::default(), pods: Arc::default() })
    }

    pub fn with_pods(self, pods: Arc<Pods>) -> Self {
        Self { pods, ..self }
    }

    pub fn grpc_address(&self) -> std::io::Result<SocketAddr> {
        self.grpc.local_addr()
    }

    pub fn http_address(&self) -> std::io::Result<SocketAddr> {
        self.http.local_addr()
    }

    pub fn counters(&self) -> Arc<Counters> {
        self.counters.clone()
    }

    /// Serves until `shutdown`. Plug-ins are told to put `crumb` in their trails, sign those with `key`, and put their spools in `rings`.
    pub async fn serve(
        self,
        crumb: Crumb,
        key: watch::Receiver<TrailKey>,
        rings: PathBuf,
        batches: mpsc::Sender<Batch>,
        shutdown: CancellationToken,
    ) {
        let outlet = export::Outlet::new(batches, self.stock_delay_ms, self.pods);
        let server = server::Server::new(crumb, key, rings, self.tokens, outlet, self.counters);
        tokio::join!(server.accept(self.grpc, &shutdown), server.accept(self.http, &shutdown));
    }
}
