//! A node's identity and the services that every role has.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Router, middleware};
use backtrail_model::ClusterKey;
use backtrail_model::version::Version;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::guard::{self, Tokens};
use crate::keys::{Gauges, Keeper};
use crate::security::{bind, is_loopback};
use crate::{Claim, HttpServer, Metrics, NodeConfig, Registrar, Role, Security, TokenFile, audit};

/// Clones share their metrics and readiness.
#[derive(Clone, Debug)]
pub struct Node {
    pub name: String,
    pub zone: Option<String>,
    pub cluster_key: ClusterKey,
    pub security: Security,
    pub metrics: Metrics,
    http: SocketAddr,
    host_key_dir: Option<PathBuf>,
    tokens: Arc<Tokens>,
    ready: Arc<AtomicBool>,
}

/// The operating system's name for this machine.
pub fn machine_name() -> String {
    gethostname::gethostname().to_string_lossy().into()
}

impl Node {
    /// Reads the certificates and tokens, and refuses settings that would expose the node.
    pub fn new(config: &NodeConfig, role: Role) -> anyhow::Result<Self> {
        let http = config.http.unwrap_or((Ipv4Addr::LOCALHOST, role.default_http_port()).into());
        ensure!(
            is_loopback(http) || (config.tls_dir.is_some() && config.token_file.is_some()),
            "--http {http} is not a loopback address, so it needs --tls-dir and --token-file (`backtrail init` writes both)"
        );
        let read = |file: &Option<PathBuf>| file.clone().map(TokenFile::open).transpose();
        let tokens = Tokens {
            everything: read(&config.token_file).context("--token-file")?,
            reading: read(&config.read_token_file).context("--read-token-file")?,
            metrics: read(&config.metrics_token_file).context("--metrics-token-file")?,
            trusts_own_user: config.trust_own_user && is_loopback(http),
        };
        ensure!(!tokens.is_reading_everything(), "--read-token-file has the token of --token-file: give it another");
        let metrics = Metrics::new(role);
        let build = metrics.gauge_vec("build_info", "Always 1, labelled with the release.", &["version"]);
        build.with_label_values(&[env!("CARGO_PKG_VERSION")]).set(1);
        metrics
            .gauge("format_version", "The newest cluster version that this node can run in.")
            .set(Version::NEWEST.0.into());
        let zone = config.zone.clone().filter(|zone| !zone.is_empty());
        if let Some(zone) = &zone {
            let info = metrics.gauge_vec("zone_info", "Always 1, labelled with the node's zone.", &["zone"]);
            info.with_label_values(&[zone]).set(1);
        }
        Ok(Self {
            zone,
            name: config.name.clone().unwrap_or_else(machine_name),
            cluster_key: config.cluster_key,
            security: Security::new(config.tls_dir.as_deref(), role).context("--tls-dir")?,
            metrics,
            http,
            host_key_dir: config.host_key_dir.clone(),
            tokens: tokens.into(),
            ready: Arc::default(),
        })
    }

    /// Reloads the TLS folder and renews the certificate, until the result is dropped. A store node gives a
    /// `registrar`, and then issues certificates too. Call it once, inside a runtime.
    pub fn keep_keys(&self, registrar: Option<Registrar>) -> anyhow::Result<DropGuard> {
        let (gauges, stop) = (Gauges::new(&self.metrics), CancellationToken::new());
        if let Some(keys) = &self.security.keys {
            let keeper = Keeper::new(keys.clone(), &self.name, self.host_key_dir.clone(), registrar, gauges)?;
            tokio::spawn(stop.clone().run_until_cancelled_owned(keeper.run()));
        }
        Ok(stop.drop_guard())
    }

    /// The claim of a host that enrols to its name, which [`Self::keep_keys`] makes.
    pub fn claim(&self) -> anyhow::Result<Option<Claim>> {
        let Some(keys) = &self.security.keys else { return Ok(None) };
        Claim::open(keys, &self.name, &keys.hosts_dir(self.host_key_dir.as_deref()))
    }

    /// Sets what `/ready` answers. A node starts unready.
    pub fn set_ready(&self, ready: bool) {
        self.ready.store(ready, Ordering::Relaxed);
    }

    /// Binds `--http` and serves `routes`, `/metrics` and `/ready` in a task until `shutdown`. Call it inside a runtime.
    pub fn serve_http(&self, routes: Router, shutdown: CancellationToken) -> anyhow::Result<HttpServer> {
        let (metrics, ready) = (self.metrics.clone(), self.ready.clone());
        let metrics = async move || ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], metrics.render());
        let ready = async move || match ready.load(Ordering::Relaxed) {
            true => (StatusCode::OK, "ready\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        };
        let app = routes
            .route("/metrics", get(metrics))
            .layer(middleware::from_fn_with_state(self.tokens.clone(), guard::admit))
            .layer(middleware::from_fn(guard::same_origin))
            .layer(middleware::from_fn(audit::log_changes))
            .route("/ready", get(ready));
        let keys = self.security.keys.clone().filter(|_| !is_loopback(self.http));
        Ok(HttpServer::start(bind(self.http).context("--http")?, keys, app, shutdown))
    }
}
