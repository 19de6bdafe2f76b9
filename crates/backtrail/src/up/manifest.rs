//! `cluster.json`, which tells scripts and on-call's commands where a local cluster's nodes are.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const FILE: &str = "cluster.json";

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Of `up` itself.
    pub pid: u32,
    pub nodes: Vec<Entry>,
    /// The demo's services.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub demo: Vec<Entry>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Entry {
    pub role: String,
    pub name: String,
    pub pid: u32,
    pub command: Vec<String>,
    pub http: String,
    pub log: PathBuf,
    /// The log's length before this run.
    #[serde(skip)]
    pub log_start: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Where other nodes dial it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub listen: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub otlp_http: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub otlp_grpc: Option<String>,
    /// The agent that a demo service records to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
}

impl Manifest {
    pub fn with_role(&self, role: backtrail_node::Role) -> impl Iterator<Item = &Entry> {
        self.nodes.iter().filter(move |node| node.role == role.name())
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// A reader sees the whole file or none of it.
pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let draft = path.with_extension("draft");
    backtrail_node::certificates::write_private(&draft, &serde_json::to_string_pretty(value)?)?;
    std::fs::File::open(&draft)?.sync_all()?;
    std::fs::rename(draft, path).with_context(|| format!("cannot write {}", path.display()))
}
