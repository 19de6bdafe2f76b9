//! The slow thresholds, with their slowdowns and lasting changes.

use axum::Json;
use axum::extract::State;
use backtrail_model::{OperationKey, Slowdown, Text, ThresholdChange, ThresholdSummary};
use serde_json::{Value, json};

use crate::Api;
use crate::error::Failure;
use crate::json::time_us;

const NEWS_MS: u64 = 86_400_000;

pub(crate) async fn all(api: State<Api>) -> Result<Json<Value>, Failure> {
    Ok(list(api.store.thresholds(None).await?))
}

/// The operations that are slower than usual, or whose usual has changed in the last day.
pub(crate) async fn news(api: State<Api>) -> Result<Json<Value>, Failure> {
    let since_unix_ms = (api.store.now_unix_us() / 1000).saturating_sub(NEWS_MS);
    Ok(list(api.store.thresholds(Some(since_unix_ms)).await?))
}

fn list(mut thresholds: Vec<ThresholdSummary>) -> Json<Value> {
    thresholds.sort_by_cached_key(|threshold| (threshold.service.clone(), operation(threshold)));
    Json(json!({"thresholds": thresholds.iter().map(show).collect::<Value>()}))
}

fn operation(threshold: &ThresholdSummary) -> Text {
    match (&threshold.name, threshold.operation) {
        (Some(name), _) => name.clone(),
        (None, OperationKey::OTHERS) => OperationKey::OTHERS_NAME.into(),
        (None, OperationKey(key)) => format!("unnamed~{:012x}", key >> 16).into(),
    }
}

fn show(threshold: &ThresholdSummary) -> Value {
    let time = |unix_ms: u64| time_us(unix_ms.saturating_mul(1000));
    let slowdown =
        |Slowdown { since_unix_ms, recent_ns }| json!({"since": time(since_unix_ms), "recent_ns": recent_ns});
    let change = |&ThresholdChange { unix_ms, from_ns, to_ns }| json!({"time": time(unix_ms), "from_ns": from_ns, "to_ns": to_ns});
    json!({
        "service": threshold.service,
        "operation": operation(threshold),
        "named": threshold.name.is_some(),
        "slow_ns": threshold.slow_ns,
        "samples": threshold.samples,
        "slowdown": threshold.slowdown.map(slowdown),
        "changes": threshold.changes.iter().map(change).collect::<Value>(),
    })
}
