//! OTLP intake for the agent.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context;
use backtrail_model::{Crumb, Source};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "otlp")]
pub struct Config {
    /// Where to listen for OTLP over gRPC.
    #[arg(long, env = "BACKTRAIL_OTLP_GRPC", default_value = "127.0.0.1:4317")]
    pub otlp_grpc: SocketAddr,
    /// Where to listen for OTLP over HTTP.
    #[arg(long, env = "BACKTRAIL_OTLP_HTTP", default_value = "127.0.0.1:4318")]
    pub otlp_http: SocketAddr,
    /// How long a stock SDK on this host may hold a span before it exports it (OTEL_BSP_SCHEDULE_DELAY).
    #[arg(long, env = "BACKTRAIL_OTLP_EXPORT_DELAY", default_value = "5s", value_parser = humantime::parse_duration)]
    pub otlp_export_delay: Duration,
}

/// Records from one scope of one export request.
#[derive(Debug)]
pub struct Batch {
    /// The source of every record; their own `source` field is zero. `host` is empty.
    pub source: Arc<Source>,
    /// Whole, well-formed records: about 256 KiB at most, unless one record is larger.
    pub records: Vec<u8>,
    /// How long the SDK that sent them may hold a span.
    pub export_delay_ms: u32,
    taken: oneshot::Sender<Vec<u8>>,
}

impl Batch {
    /// Says that the records are in the pool. If a batch is dropped instead, its client is told to retry.
    pub fn taken(self) {
        // The buffer goes back for reuse. Its request may have been abandoned meanwhile.
        let _ = self.taken.send(self.records);
    }
}

/// Cumulative counts, for the agent's metrics.
#[derive(Debug, Default)]
pub struct Counters {
    pub accepted_spans: AtomicU64,
    /// Spans left out of requests that were otherwise accepted.
    pub rejected_spans: AtomicU64,
    /// Requests that were answered with an error.
    pub refused_requests: AtomicU64,
}

/// The two bound listeners.
pub struct Intake {
    grpc: TcpListener,
    http: TcpListener,
    counters: Arc<Counters>,
}

impl Intake {
    pub async fn bind(config: &Config) -> anyhow::Result<Self> {
        let bind = async |address, flag| {
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address} ({flag})"))
        };
        let grpc = bind(config.otlp_grpc, "--otlp-grpc").await?;
        let http = bind(config.otlp_http, "--otlp-http").await?;
        Ok(Self { grpc, http, counters: Arc::default() })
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

    /// Serves until `shutdown`. `crumb` is what plug-ins are told to put in their trails.
    pub async fn serve(self, _crumb: Crumb, _batches: mpsc::Sender<Batch>, shutdown: CancellationToken) {
        shutdown.cancelled().await;
    }
}
