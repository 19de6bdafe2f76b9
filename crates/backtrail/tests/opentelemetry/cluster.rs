//! A `backtrail up` of three hosts, and its HTTP API.

#[allow(dead_code)]
#[path = "../cluster/support.rs"]
pub mod support;

use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

use serde_json::Value;

use support::Up;

/// The promised time from a trigger to a readable trace.
const PROMISE: Duration = Duration::from_secs(10);
/// For what has no deadline of its own.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub up: Up,
    _dir: tempfile::TempDir,
}

impl Cluster {
    pub fn up(flags: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self { up: Up::start(dir.path(), &[&["--hosts", "3", "--coordinators", "1"], flags].concat()), _dir: dir }
    }

    /// The cluster that tests running at this moment share. It stops with the last of them.
    pub fn shared(slot: &Mutex<Weak<Self>>, flags: &[&str]) -> Arc<Self> {
        let mut slot = slot.lock().unwrap_or_else(PoisonError::into_inner);
        let cluster = slot.upgrade().unwrap_or_else(|| Arc::new(Self::up(flags)));
        *slot = Arc::downgrade(&cluster);
        cluster
    }

    /// A field of a node in `cluster.json`.
    pub fn field(&self, name: &str, field: &str) -> String {
        let value = &self.up.named(name)[field];
        value.as_str().map_or_else(|| value.to_string(), str::to_owned)
    }

    pub async fn get(&self, node: &str, path: &str) -> reqwest::Response {
        client().get(self.field(node, "http") + path).send().await.unwrap()
    }

    /// Polls `path` on the first store node until its answer is a 200 that `holds`.
    pub async fn wait_for(&self, path: &str, holds: impl Fn(&Value) -> bool) -> Value {
        self.wait_within(PATIENCE, path, holds).await
    }

    async fn wait_within(&self, limit: Duration, path: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + limit;
        loop {
            let response = self.get("store-0", path).await;
            let (status, body) = (response.status(), response.json::<Value>().await.unwrap());
            if status == 200 && holds(&body) {
                return body;
            }
            assert!(Instant::now() < deadline, "{path} after {limit:?}: {status} {:.2000}", body.to_string());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Revision 1 of a trace that has just been flagged.
    pub async fn stored(&self, id: &str) -> Value {
        self.wait_within(PROMISE, &format!("/api/v1/traces/{id}"), |_| true).await
    }

    /// The latest revision, once it has so many spans.
    pub async fn latest_with(&self, id: &str, count: usize) -> Value {
        let path = format!("/api/v1/traces/{id}?revision=latest");
        self.wait_for(&path, |trace| spans(trace).len() >= count).await
    }
}

pub fn client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap()
}

pub fn list<'a>(value: &'a Value, key: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
    value[key].as_array().into_iter().flatten()
}

pub fn spans(trace: &Value) -> Vec<&Value> {
    let scopes = list(trace, "resourceSpans").flat_map(|resource| list(resource, "scopeSpans"));
    scopes.flat_map(|scope| list(scope, "spans")).collect()
}

/// The IDs of one host's spans, sorted.
pub fn span_ids_on(trace: &Value, host: &str) -> Vec<String> {
    let is_on = |resource: &&Value| {
        list(&resource["resource"], "attributes")
            .any(|pair| pair["key"] == "host.name" && pair["value"]["stringValue"] == host)
    };
    let scopes = list(trace, "resourceSpans").filter(is_on).flat_map(|resource| list(resource, "scopeSpans"));
    let ids = scopes.flat_map(|scope| list(scope, "spans")).map(|span| span["spanId"].as_str().unwrap().into());
    let mut ids: Vec<_> = ids.collect();
    ids.sort();
    ids
}

/// Each gap as `reason host`, sorted and without repeats.
pub fn gaps(trace: &Value) -> Vec<String> {
    let text = |gap: &Value| format!("{} {}", gap["reason"].as_str().unwrap(), gap["host"].as_str().unwrap_or("?"));
    let gaps: std::collections::BTreeSet<_> = list(trace, "gaps").map(text).collect();
    gaps.into_iter().collect()
}
