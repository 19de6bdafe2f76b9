//! A client of the product's HTTP APIs, which are all that the checker sees of it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use backtrail_model::{Class, TraceId};
use bytes::{Buf, Bytes, BytesMut};
use reqwest::{Client, RequestBuilder, Response, StatusCode};
use serde::{Deserialize, Deserializer};

use crate::load::host_number;

const QUICK: Duration = Duration::from_secs(2);
/// The time in which every read must be answered while a zone is lost.
const READ_LIMIT: Duration = Duration::from_secs(5);
const PATIENT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Gap {
    pub host: Option<String>,
    pub reason: String,
    pub cause: Option<String>,
    pub detail: String,
}

impl Gap {
    /// A crowd of doubtful hosts shares one gap, whose detail names them.
    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        let detail = if self.host.is_none() && self.is_doubt() { &self.detail[..] } else { "" };
        let words = detail.split(|letter: char| !letter.is_alphanumeric() && letter != '-');
        words.filter(|word| host_number(word).is_some()).chain(self.host.as_deref())
    }

    pub fn names(&self, host: &str) -> bool {
        self.hosts().any(|own| own == host)
    }

    /// The seal could not wait for the first export of a new stock SDK.
    pub fn awaits_export(&self) -> bool {
        self.cause.as_deref() == Some("no_counts") && self.detail.contains("has never exported")
    }

    pub fn lacks_answer(&self) -> bool {
        self.detail.starts_with("did not answer")
    }

    /// Nothing is known to be missing there, and the host could not confirm that.
    pub fn is_doubt(&self) -> bool {
        self.reason == "unverified"
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.host.as_deref().unwrap_or("(no host)"), self.reason)?;
        self.cause.iter().try_for_each(|cause| write!(f, " ({cause})"))
    }
}

/// A trace without its spans. Where there is none, `revision` is zero and `state` says why.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct Head {
    pub revision: u32,
    pub latest_revision: Option<u32>,
    /// Given where the latest is not known.
    pub readable_revisions: u32,
    pub complete: bool,
    pub gaps: Vec<Gap>,
    pub doubt: Option<String>,
    pub class: String,
    pub state: String,
    pub reason: Option<String>,
}

impl Head {
    /// The product says that all the request's known calls are accounted for, though some host could not confirm it.
    pub fn is_remote(&self) -> bool {
        self.doubt.as_deref() == Some("remote")
    }

    /// As many as the node knew of.
    pub fn revisions(&self) -> u32 {
        self.latest_revision.unwrap_or(self.readable_revisions)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, serde::Serialize)]
pub struct Counts {
    pub fired: u64,
    pub merged: u64,
    pub stored: u64,
    pub refused: u64,
    pub pending: u64,
}

pub type Ledger = BTreeMap<Class, Counts>;

/// A row of the ledger's refusals.
#[derive(Clone, Debug, Deserialize)]
pub struct Refused {
    pub class: Class,
    pub reason: String,
    pub host: Option<String>,
    pub count: u64,
}

/// A revision as the store's index has it.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Stamp {
    pub complete: bool,
    #[serde(deserialize_with = "time")]
    pub stored_at: SystemTime,
}

fn time<'de, D: Deserializer<'de>>(from: D) -> Result<SystemTime, D::Error> {
    humantime::parse_rfc3339(&String::deserialize(from)?).map_err(serde::de::Error::custom)
}

/// What a host says of its pool.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Pool {
    pub history_ms: Option<u32>,
    pub evicting: Option<bool>,
}

/// A node's Prometheus text.
pub struct Metrics(String);

impl Metrics {
    /// The sum of the series whose names and labels have all of these.
    pub fn sum(&self, parts: &[&str]) -> f64 {
        let series =
            self.0.lines().filter(|line| !line.starts_with('#') && parts.iter().all(|part| line.contains(part)));
        series.filter_map(|line| line.rsplit_once(' ')?.1.parse::<f64>().ok()).sum()
    }

    /// Every series by its name and labels, less the prefix.
    pub fn series(&self, prefix: &str) -> BTreeMap<&str, f64> {
        let pairs = self.0.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        pairs.filter_map(|(name, value)| Some((name.trim_start_matches(prefix), value.parse().ok()?))).collect()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Status {
    pub readable: bool,
    pub complete: bool,
}

/// One frame of a bulk read. A head begins each trace.
pub enum Frame {
    Head(Head),
    Spans(Bytes),
    Failed(String),
}

#[derive(Clone, Debug)]
pub struct Api {
    client: Client,
    token: Option<String>,
}

impl Api {
    pub const MAX_BULK: usize = 4096;

    pub fn new(client: reqwest::ClientBuilder, token: Option<String>) -> Result<Self> {
        let client = client.no_proxy().connect_timeout(QUICK).read_timeout(PATIENT).pool_idle_timeout(PATIENT);
        Ok(Self { client: client.build()?, token })
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response> {
        Ok(self.token.iter().fold(request, RequestBuilder::bearer_auth).send().await?)
    }

    async fn get(&self, url: String, timeout: Duration) -> Result<Response> {
        self.send(self.client.get(url).timeout(timeout)).await
    }

    fn bulk(&self, url: String, traces: &[TraceId]) -> RequestBuilder {
        self.client.post(url).body(traces.iter().flat_map(|trace| trace.0).collect::<Vec<u8>>())
    }

    pub async fn is_ready(&self, node: &str) -> bool {
        self.get(format!("{node}/ready"), QUICK).await.is_ok_and(|response| response.status().is_success())
    }

    /// Whether the store node sees every shard with all its replicas.
    pub async fn has_all_replicas(&self, store: &str) -> bool {
        let cluster = async { anyhow::Ok(self.get(format!("{store}/api/v1/cluster"), QUICK).await?.json().await?) };
        cluster.await.is_ok_and(|cluster: serde_json::Value| {
            let are_settled =
                cluster["groups"].as_array().is_some_and(|all| all.iter().all(|group| group["settled"] == true));
            are_settled && cluster["missing_replicas"] == 0 && cluster["leaderless_groups"] == 0
        })
    }

    /// For each shard its store nodes, the leader first.
    pub async fn shards(&self, store: &str) -> Result<Vec<Vec<String>>> {
        #[derive(Deserialize)]
        struct Group {
            shard: Option<u32>,
            nodes: Vec<String>,
            leader: Option<String>,
        }
        let cluster: serde_json::Value = self.get(format!("{store}/api/v1/cluster"), QUICK).await?.json().await?;
        let nodes = |Group { mut nodes, leader, .. }| {
            nodes.sort_by_key(|node| Some(node) != leader.as_ref());
            nodes
        };
        let groups: Vec<Group> = Vec::deserialize(&cluster["groups"])?;
        Ok(groups.into_iter().filter(|group| group.shard.is_some()).map(nodes).collect())
    }

    pub async fn is_pinned(&self, agent: &str, trace: TraceId) -> Result<bool> {
        let response = self.get(format!("{agent}/api/v1/pins/{trace}"), QUICK).await?;
        Ok(response.status() != StatusCode::NOT_FOUND && response.error_for_status().is_ok())
    }

    pub async fn statuses(&self, store: &str, traces: &[TraceId]) -> Result<Vec<Status>> {
        let request = self.bulk(format!("{store}/api/v1/bulk/status"), traces).timeout(QUICK);
        let body = self.send(request).await?.error_for_status()?.bytes().await?;
        ensure!(body.len() == 2 * traces.len(), "{} bytes of status for {} traces", body.len(), traces.len());
        Ok(body.chunks(2).map(|pair| Status { readable: pair[0] > 0, complete: pair[1] == 1 }).collect())
    }

    /// Each trace's revisions. `None` where the store cannot know, which [`Self::statuses`] does not tell from none.
    pub async fn stamps(&self, store: &str, traces: &[TraceId]) -> Result<Vec<Option<Vec<Stamp>>>> {
        #[derive(Deserialize)]
        struct Entry {
            state: String,
            #[serde(default)]
            revisions: Vec<Stamp>,
        }
        #[derive(Deserialize)]
        struct Answer {
            traces: Vec<Entry>,
        }
        let ids = serde_json::json!({"trace_ids": traces.iter().map(TraceId::to_string).collect::<Vec<_>>()});
        let request = self.client.post(format!("{store}/api/v1/bulk/status")).json(&ids).timeout(QUICK);
        let answer: Answer = self.send(request).await?.error_for_status()?.json().await?;
        ensure!(answer.traces.len() == traces.len(), "{} states for {} traces", answer.traces.len(), traces.len());
        Ok(answer.traces.into_iter().map(|entry| (entry.state != "unavailable").then_some(entry.revisions)).collect())
    }

    pub async fn metrics(&self, node: &str) -> Result<Metrics> {
        Ok(Metrics(self.get(format!("{node}/metrics"), QUICK).await?.error_for_status()?.text().await?))
    }

    pub async fn pools(&self, store: &str) -> Result<Vec<Pool>> {
        let response = self.get(format!("{store}/api/v1/fleet"), QUICK).await?.error_for_status()?;
        Ok(Vec::deserialize(&response.json::<serde_json::Value>().await?["hosts"])?)
    }

    /// `revision` is a number or `latest`.
    pub async fn traces(&self, store: &str, revision: &str, traces: Vec<TraceId>) -> Result<Frames> {
        let request = self.bulk(format!("{store}/api/v1/bulk/traces?revision={revision}"), &traces);
        Ok(Frames { response: self.send(request).await?.error_for_status()?, buffer: BytesMut::new() })
    }

    /// A plain read, as on-call makes it: the body of a 200 or 404.
    pub async fn trace(&self, store: &str, trace: TraceId) -> Result<Bytes> {
        let response = self.get(format!("{store}/api/v1/traces/{trace}"), QUICK).await?;
        let response =
            if response.status() == StatusCode::NOT_FOUND { response } else { response.error_for_status()? };
        Ok(response.bytes().await?)
    }

    /// The outline of a trace or of its draft, as the page reads it.
    pub async fn draft<T: serde::de::DeserializeOwned>(&self, store: &str, trace: TraceId) -> Result<Option<T>> {
        let response = self.get(format!("{store}/api/v1/traces/{trace}/outline?draft=true"), QUICK).await?;
        match response.status() {
            StatusCode::NOT_FOUND => Ok(None),
            _ => Ok(response.error_for_status()?.json().await?),
        }
    }

    /// Fails unless the store gives the trace's latest revision, which takes a quorum.
    pub async fn latest(&self, store: &str, trace: TraceId) -> Result<()> {
        let url = format!("{store}/api/v1/traces/{trace}?revision=latest");
        self.get(url, READ_LIMIT).await?.error_for_status()?.bytes().await?;
        Ok(())
    }

    /// Sends one span of a trace of its own to an agent, as a stock SDK would.
    pub async fn export(&self, otlp_http: &str) -> Result<()> {
        let now_ns = SystemTime::UNIX_EPOCH.elapsed()?.as_nanos().to_string();
        let span = serde_json::json!({"traceId": "57".repeat(16), "spanId": "57".repeat(8), "name": "tidy",
            "startTimeUnixNano": now_ns, "endTimeUnixNano": now_ns});
        let resource =
            serde_json::json!({"attributes": [{"key": "service.name", "value": {"stringValue": "archive"}}]});
        let body = serde_json::json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": [span]}]}]});
        self.client.post(format!("{otlp_http}/v1/traces")).json(&body).send().await?.error_for_status()?;
        Ok(())
    }

    pub async fn search(&self, store: &str, query: &str) -> Result<()> {
        self.get(format!("{store}/api/v1/traces?{query}"), PATIENT).await?.error_for_status()?.bytes().await?;
        Ok(())
    }

    pub async fn json(&self, url: &str) -> Result<serde_json::Value> {
        Ok(self.get(url.to_owned(), PATIENT).await?.error_for_status()?.json().await?)
    }

    pub async fn ledger(&self, store: &str) -> Result<(Ledger, Vec<Refused>)> {
        let response = self.get(format!("{store}/api/v1/ledger"), QUICK).await?.error_for_status()?;
        let json: serde_json::Value = response.json().await?;
        let counts = Class::ALL.into_iter().map(|class| Ok((class, Counts::deserialize(&json[class.name()])?)));
        Ok((counts.collect::<Result<_>>()?, Vec::deserialize(&json["refusals"])?))
    }
}

pub struct Frames {
    response: Response,
    buffer: BytesMut,
}

impl Frames {
    pub async fn next(&mut self) -> Result<Option<Frame>> {
        loop {
            if let [kind, a, b, c, d, ref rest @ ..] = self.buffer[..]
                && let len = u32::from_le_bytes([a, b, c, d]) as usize
                && rest.len() >= len
            {
                self.buffer.advance(5);
                let body = self.buffer.split_to(len).freeze();
                return Ok(Some(match kind {
                    1 => Frame::Head(serde_json::from_slice(&body).context("a trace's head")?),
                    2 => Frame::Spans(body),
                    3 => Frame::Failed(String::from_utf8_lossy(&body).into_owned()),
                    _ => bail!("a frame of kind {kind}"),
                }));
            }
            match self.response.chunk().await? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None if self.buffer.is_empty() => return Ok(None),
                None => bail!("the answer ended inside a frame"),
            }
        }
    }
}
