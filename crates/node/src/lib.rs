//! What every Backtrail node shares: settings, mutual TLS, the HTTP listener and metrics.
//!
//! ```no_run
//! # use backtrail_node::{Node, NodeConfig, Role};
//! # async fn run(config: NodeConfig, shutdown: tokio_util::sync::CancellationToken) -> anyhow::Result<()> {
//! let node = Node::new(&config, Role::Coordinator)?;
//! let _keys = node.keep_keys(None)?;
//! let links = node.metrics.counter("links_total", "Links that agents have opened.");
//! let http = node.serve_http(axum::Router::new(), shutdown.clone())?;
//! let listener = node.security.listen("127.0.0.1:7420".parse()?, &[Role::Agent])?;
//! node.set_ready(true);
//! while let Some(incoming) = shutdown.run_until_cancelled(listener.accept()).await {
//!     links.inc();
//!     tokio::spawn(async move {
//!         if let Ok((_stream, _peer)) = incoming.handshake().await { /* serve the link */ }
//!     });
//! }
//! http.stopped().await;
//! # Ok(()) }
//! ```

mod audit;
mod backoff;
pub mod certificates;
mod config;
mod dial;
pub mod guard;
mod http;
mod keys;
mod local_user;
mod metrics;
mod node;
pub mod parse;
mod read_ahead;
mod security;
mod stream;
mod tasks;
mod throttle;
mod tls;
mod tokens;
mod vmclock;

pub use audit::USER_HEADER;
pub use backoff::Backoff;
pub use config::{NodeConfig, Role};
pub use http::HttpServer;
pub use keys::{AgreedTime, Claim, Issued, Registrar, SILENT_HOLDER, own_name, split_provisional};
pub use metrics::Metrics;
pub use node::{Node, machine_name};
pub use prometheus;
pub use security::{Incoming, Listener, Peer, Security, bind};
pub use stream::Stream;
pub use tasks::{blocking, joined};
pub use throttle::Throttle;
pub use tls::api_client_config;
pub use tokens::{Token, TokenFile};
#[doc(hidden)]
pub use tracing;
pub use vmclock::VmClock;
