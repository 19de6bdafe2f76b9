//! A served API, and spans and seals to put behind it.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Api, Config};
use backtrail_model::proto::{self, write_field};
use backtrail_model::{
    Attempt, Cause, Chunk, Class, Gap, GapReason, Headline, Seal, Source, SpanGroup, Ticket, TraceId, TriggerNote,
};
use backtrail_pack::Item;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{Span, TracesData};
use prost::Message;
use serde_json::Value;
use tempfile::TempDir;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::memory::Memory;

/// 2027-01-15T08:00:00Z.
pub const START_NS: u64 = 1_800_000_000_000_000_000;
pub const KEY: backtrail_model::ClusterKey = backtrail_model::ClusterKey(7);

pub struct Node {
    pub store: Arc<Memory>,
    pub dir: Arc<TempDir>,
    pub url: String,
    pub client: reqwest::Client,
    _running: DropGuard,
}

impl Node {
    pub async fn start() -> Self {
        Self::over(Arc::default(), TempDir::new().unwrap().into(), Config::default()).await
    }

    pub async fn over(store: Arc<Memory>, dir: Arc<TempDir>, config: Config) -> Self {
        let rates = backtrail_api::Rates::open(dir.path().join("rates"), KEY);
        let api = Api::new(store.clone(), config, dir.path(), rates, tokio::runtime::Handle::current()).unwrap();
        let stop = CancellationToken::new();
        store.state().api = Some(api.clone());
        let url = serve(api.router()).await;
        tokio::spawn(api.run(stop.clone()));
        Self { store, dir, url, client: reqwest::Client::new(), _running: stop.drop_guard() }
    }

    pub async fn restart(self, config: Config) -> Self {
        let (store, dir) = (self.store.clone(), self.dir.clone());
        drop(self);
        Self::over(store, dir, config).await
    }

    pub fn put(&self, seals: &[Seal]) -> u64 {
        self.store.commit(&seals.iter().map(Item::Seal).collect::<Vec<_>>())
    }

    /// Commits each group as a chunk, and then the seal. Returns the chunks' positions.
    pub fn put_chunked(&self, mut seal: Seal, groups: impl IntoIterator<Item = SpanGroup>) -> Vec<u64> {
        let Seal { trace, attempt, class, .. } = seal;
        let chunks =
            (0..).zip(groups).map(|(index, group)| Chunk { trace, attempt, class, index, spans: vec![group].into() });
        let positions: Vec<u64> = chunks.map(|chunk| self.store.commit(&[Item::Chunk(&chunk)])).collect();
        seal.chunks = positions.len() as u32;
        self.put(&[seal]);
        positions
    }

    pub async fn fetch(&self, path: &str) -> reqwest::Response {
        self.client.get(format!("{}{path}", self.url)).send().await.unwrap()
    }

    pub async fn get(&self, path: &str) -> (u16, Value) {
        let response = self.fetch(path).await;
        (response.status().as_u16(), response.json().await.unwrap())
    }

    pub async fn ok(&self, path: &str) -> Value {
        let (status, body) = self.get(path).await;
        assert_eq!(status, 200, "{path}: {body}");
        body
    }

    pub async fn protobuf(&self, trace: &str) -> TracesData {
        let bytes = self.fetch(&format!("/api/v1/traces/{trace}?format=protobuf")).await.bytes().await.unwrap();
        TracesData::decode(bytes).unwrap()
    }
}

pub async fn serve(router: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

pub async fn until(mut is_done: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("it never happened");
}

pub fn pair(key: &str, value: any_value::Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }) }
}

pub fn text(key: &str, value: &str) -> KeyValue {
    pair(key, any_value::Value::StringValue(value.into()))
}

pub fn span(id: u64, parent: u64, name: &str) -> Span {
    Span {
        span_id: id.to_be_bytes().into(),
        parent_span_id: if parent == 0 { Vec::new() } else { parent.to_be_bytes().into() },
        name: name.into(),
        start_time_unix_nano: START_NS + id * 1000,
        end_time_unix_nano: START_NS + id * 1000 + 5000,
        ..Span::default()
    }
}

pub fn source(host: &str, service: &str) -> Source {
    let resource =
        Resource { attributes: vec![text("service.name", service), text("host.name", host)], ..Resource::default() };
    Source { host: host.into(), service: service.into(), resource: resource.encode_to_vec(), ..Source::default() }
}

pub fn raw_group(source: Source, spans: impl IntoIterator<Item = Vec<u8>>) -> SpanGroup {
    let mut bytes = Vec::new();
    let count = spans.into_iter().map(|span| write_field(&mut bytes, 2, proto::Value::Bytes(&span))).count() as u32;
    SpanGroup { source: source.into(), count, bytes: bytes.into() }
}

pub fn group(host: &str, service: &str, spans: impl IntoIterator<Item = Span>) -> SpanGroup {
    raw_group(source(host, service), spans.into_iter().map(|span| span.encode_to_vec()))
}

/// A complete error trace that starts `trace` ms after [`START_NS`].
pub fn seal(trace: u64, base: u32, spans: Vec<SpanGroup>) -> Seal {
    let cause = Cause { rule: "failed".into(), error: "HTTP 500".into(), ..Cause::default() };
    Seal {
        trace: TraceId::from(u128::from(trace)),
        attempt: Attempt { sealer: base.into(), ticket: Ticket(trace) },
        base,
        class: Class::Error,
        chunks: 0,
        gaps: Vec::new(),
        triggers: vec![TriggerNote { host: "host-0".into(), class: Class::Error, unix_us: START_NS / 1000, cause }],
        as_of_unix_us: 0,
        watched_until_unix_us: 0,
        trigger_count: Default::default(),
        headline: Headline {
            service: "gateway".into(),
            operation: "quote".into(),
            start_unix_ns: START_NS + trace * 1_000_000,
            duration_ns: 5_000_000,
            spans: spans.iter().map(|group| u64::from(group.count)).sum(),
            hosts: 1,
            ..Headline::default()
        },
        spans: spans.into(),
        stored_by: None,
        round: None,
        filing: Default::default(),
        is_correction: false,
        skeleton: Vec::new(),
    }
}

pub fn gap(host: &str, reason: GapReason, parent_span: u64) -> Gap {
    Gap { host: Some(host.into()), reason, cause: None, detail: "a detail".into(), parent_span }
}

pub fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap_or_else(|| panic!("{value} is not an array")).iter()
}

/// The spans in an array of `ResourceSpans`.
pub fn spans_in(resources: &Value) -> Vec<&Value> {
    items(resources)
        .flat_map(|resource| items(&resource["scopeSpans"]))
        .flat_map(|scope| items(&scope["spans"]))
        .collect()
}

pub fn names(trace: &Value) -> Vec<&str> {
    spans_in(&trace["resourceSpans"]).iter().map(|span| span["name"].as_str().unwrap()).collect()
}

pub fn decoded_spans(data: TracesData) -> Vec<Span> {
    data.resource_spans.into_iter().flat_map(|resource| resource.scope_spans).flat_map(|scope| scope.spans).collect()
}
