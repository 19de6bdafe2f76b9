//! A stock SDK's exporter: it holds its spans, and sends them over OTLP every five seconds.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use backtrail_model::proto::{Value, write_field};
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::Node;

pub const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
struct State {
    /// The fields of the next batch's `ScopeSpans`.
    spans: Vec<u8>,
    /// When each earlier batch left.
    sent_at: Vec<SystemTime>,
    failure: Option<String>,
}

pub struct Exporter {
    state: Arc<Mutex<State>>,
    _task: AbortOnDropHandle<()>,
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

fn field(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, Value::Bytes(bytes));
    out
}

impl Exporter {
    /// `phase` is the share of an interval that passes before its first export.
    pub fn start(agent: &Node, service: &str, phase: f64) -> Result<Self> {
        let url = format!("{}/v1/traces", agent.otlp_http.as_ref().context("an agent has no OTLP port")?);
        let resource =
            field(1, &field(1, &[field(1, b"service.name"), field(2, &field(1, service.as_bytes()))].concat()));
        let (client, state) = (reqwest::Client::builder().no_proxy().build()?, Arc::<Mutex<State>>::default());
        let (own, mut beat) =
            (state.clone(), tokio::time::interval_at(tokio::time::Instant::now() + INTERVAL.mul_f64(phase), INTERVAL));
        let task = tokio::spawn(async move {
            loop {
                beat.tick().await;
                let spans = {
                    let mut state = lock(&own);
                    state.sent_at.push(SystemTime::now());
                    std::mem::take(&mut state.spans)
                };
                if spans.is_empty() {
                    continue;
                }
                let body = field(1, &[&resource[..], &field(2, &spans)].concat());
                let sent = client.post(&url).header("content-type", "application/x-protobuf").body(body).send().await;
                if let Err(error) = sent.and_then(reqwest::Response::error_for_status) {
                    lock(&own).failure = Some(error.to_string());
                }
            }
        });
        Ok(Self { state, _task: AbortOnDropHandle::new(task) })
    }

    /// Returns the number of the batch that takes the span.
    pub fn add(&self, span: &[u8]) -> usize {
        let mut state = lock(&self.state);
        write_field(&mut state.spans, 2, Value::Bytes(span));
        state.sent_at.len()
    }

    pub fn sent_at(&self, batch: usize) -> Option<SystemTime> {
        lock(&self.state).sent_at.get(batch).copied()
    }

    pub fn failure(&self) -> Option<String> {
        lock(&self.state).failure.clone()
    }
}
