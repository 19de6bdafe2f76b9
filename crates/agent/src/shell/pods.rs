//! Watches the pods of this agent's Kubernetes node. While the API server is away, new pods' spans only lack their names.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use backtrail_model::origin::WORKLOADS;
use backtrail_otlp::{Pod, Pods};
use serde::Deserialize;

/// The server ends each watch after this long, so that one whose connection has died unseen ends too.
const WATCH: Duration = Duration::from_secs(600);
const CONNECT_LIMIT: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Kubernetes keeps no object over 1.5 MiB.
const LONGEST_EVENT: usize = 8 << 20;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "kubernetes")]
pub struct Config {
    /// Give spans the names of their pod, namespace and workload, from the pods of this Kubernetes node
    #[arg(long, env = "BACKTRAIL_KUBERNETES_NODE", value_name = "NAME")]
    pub kubernetes_node: Option<String>,

    /// Where to watch those pods
    #[arg(
        long,
        env = "BACKTRAIL_KUBERNETES_API",
        value_name = "URL",
        default_value = "https://kubernetes.default.svc"
    )]
    pub kubernetes_api: reqwest::Url,

    /// A folder with the `token` and `ca.crt` for that
    #[arg(
        long,
        env = "BACKTRAIL_KUBERNETES_ACCOUNT",
        value_name = "DIR",
        default_value = "/var/run/secrets/kubernetes.io/serviceaccount"
    )]
    pub kubernetes_account: PathBuf,
}

#[derive(Deserialize)]
#[serde(tag = "type", content = "object", rename_all = "UPPERCASE")]
enum Event {
    Added(Object),
    Modified(Object),
    Deleted(Object),
    Error { message: String },
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Object {
    metadata: Metadata,
    spec: Spec,
    status: Status,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Metadata {
    uid: String,
    name: String,
    namespace: String,
    labels: BTreeMap<String, String>,
    owner_references: Vec<Owner>,
}

#[derive(Deserialize)]
struct Owner {
    kind: String,
    name: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Spec {
    host_network: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Status {
    phase: String,
    #[serde(rename = "podIPs")]
    addresses: Vec<Address>,
}

#[derive(Deserialize)]
struct Address {
    ip: String,
}

impl Metadata {
    /// A Deployment owns its pods through a ReplicaSet, which it names after itself and the pods' template.
    fn workload(&self) -> Option<(&'static str, String)> {
        self.owner_references.iter().find_map(|Owner { kind, name }| {
            let hash = self.labels.get("pod-template-hash").filter(|_| kind == "ReplicaSet");
            let deployment = hash.and_then(|hash| name.strip_suffix(hash)?.strip_suffix('-'));
            let (kind, name) = deployment.map_or((&**kind, &**name), |name| ("Deployment", name));
            WORKLOADS.iter().find(|(known, _)| *known == kind).map(|&(_, key)| (key, name.into()))
        })
    }
}

fn apply(line: &[u8], pods: &Pods) -> Result<()> {
    let (Object { metadata, spec, status }, is_deleted) = match serde_json::from_slice(line)? {
        Event::Added(object) | Event::Modified(object) => (object, false),
        Event::Deleted(object) => (object, true),
        Event::Error { message } => bail!(message),
    };
    // A pod that has ended still shows the address that it has given back.
    let has_own = !spec.host_network && (is_deleted || !matches!(&*status.phase, "Succeeded" | "Failed"));
    let addresses = status.addresses.iter().filter(|_| has_own).filter_map(|it| it.ip.parse::<IpAddr>().ok()).collect();
    let (workload, Metadata { uid, name, namespace, .. }) = (metadata.workload(), metadata);
    pods.set(uid, Pod { name, namespace, workload, addresses }, is_deleted, Instant::now());
    Ok(())
}

/// Runs for ever, unless no node is named.
pub async fn follow(config: Box<Config>, pods: Arc<Pods>) {
    let Some(node) = &config.kubernetes_node else { return };
    let mut pause = Duration::ZERO;
    loop {
        pause = match watch(&config, node, &pods).await {
            Ok(()) => Duration::from_secs(1),
            Err(error) => {
                pods.doubt_all(Instant::now());
                tracing::warn!("cannot watch this node's pods, so new pods' spans lack their names: {error:#}");
                (2 * pause).clamp(Duration::from_secs(1), LONGEST_PAUSE)
            }
        };
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}

async fn watch(config: &Config, node: &str, pods: &Pods) -> Result<()> {
    let read = |name| {
        let path = config.kubernetes_account.join(name);
        std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let authorities = reqwest::Certificate::from_pem_bundle(read("ca.crt")?.as_bytes())?;
    let client = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_LIMIT).timeout(WATCH + CONNECT_LIMIT);
    let client = authorities.into_iter().fold(client, reqwest::ClientBuilder::add_root_certificate).build()?;
    // From version 0 the server begins with every pod in its cache, and does not ask etcd.
    let response = (client.get(config.kubernetes_api.join("api/v1/pods")?).bearer_auth(read("token")?.trim()))
        .query(&[("watch", "true"), ("resourceVersion", "0"), ("fieldSelector", &format!("spec.nodeName={node}"))])
        .query(&[("timeoutSeconds", WATCH.as_secs())]);
    let (mut response, mut rest) = (response.send().await?.error_for_status()?, Vec::new());
    pods.doubt_all(Instant::now());
    while let Some(chunk) = response.chunk().await? {
        for part in chunk.split_inclusive(|&byte| byte == b'\n') {
            rest.extend_from_slice(part);
            ensure!(rest.len() <= LONGEST_EVENT, "an event is over {LONGEST_EVENT} bytes");
            if rest.ends_with(b"\n") {
                apply(&std::mem::take(&mut rest), pods)?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use axum::extract::RawQuery;
    use axum::http::HeaderMap;
    use backtrail_model::Source;
    use serde_json::json;

    use super::*;

    fn added(name: &str, kind: &str, owner: &str) -> String {
        let (labels, owners) = (json!({"pod-template-hash": "5f7c"}), json!([{"kind": kind, "name": owner}]));
        let metadata =
            json!({"uid": name, "name": name, "namespace": "shop", "labels": labels, "ownerReferences": owners});
        format!("{}\n", json!({"type": "ADDED", "object": {"metadata": metadata}}))
    }

    #[tokio::test]
    async fn a_watch_names_each_pods_workload_and_ends_with_the_servers_error() {
        let serve = async |RawQuery(query): RawQuery, headers: HeaderMap| {
            assert!(query.unwrap().contains("spec.nodeName%3Dnode-1") && headers["authorization"] == "Bearer secret");
            let error = json!({"type": "ERROR", "object": {"kind": "Status", "message": "too old"}});
            let owned = [("a", "ReplicaSet", "rates-5f7c"), ("b", "StatefulSet", "db"), ("c", "Node", "node-1")];
            owned.map(|(name, kind, owner)| added(name, kind, owner)).concat() + &format!("{error}\n")
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let kubernetes_api = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let routes = axum::Router::new().route("/api/v1/pods", axum::routing::get(serve));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let (account, pods) = (tempfile::tempdir().unwrap(), Pods::default());
        std::fs::write(account.path().join("ca.crt"), "").unwrap();
        std::fs::write(account.path().join("token"), "secret\n").unwrap();
        let config = Config { kubernetes_node: None, kubernetes_api, kubernetes_account: account.path().into() };
        assert_eq!(watch(&config, "node-1", &pods).await.unwrap_err().to_string(), "too old");
        for (name, workload) in [("a", Some("rates")), ("b", Some("db")), ("c", None)] {
            let mut source = Source::default();
            source.add_text("host.name", name);
            pods.name_local(&mut source);
            assert_eq!((source.text("k8s.namespace.name"), source.workload()), (Some("shop"), workload));
        }
    }
}
