//! When a trace expires, keeping it for longer, and deleting it sooner.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, State};
use backtrail_archive::Mark;
use backtrail_model::{Category, TraceId};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::error::Failure;
use crate::json::time_us;
use crate::params::Params;
use crate::reader::{Opened, Reader, Wanted};
use crate::{Api, Lifetime, MovedTraces, Revision};

const NO_BUCKET: &str = "keeping and deleting traces need a store with --bucket, and cluster version 12";
/// The parameters of a search that only arrange its results.
const ARRANGING: [&str; 4] = ["limit", "page", "sort", "spans"];

impl Reader {
    /// When the trace of these revisions expires, or `None` while it is kept. `opened` is any one of them.
    pub(crate) async fn expiry(&self, all: Vec<Revision>, opened: &Opened) -> Option<u64> {
        let (Lifetime { is_kept, moved_as }, stored_unix_us) = (all[0].lifetime, all[0].committed_unix_us);
        let (retentions, latest) = (self.retentions(), Revision::count(&all));
        let class: Category = match moved_as {
            _ if is_kept => return None,
            Some(class) => class,
            None if opened.revision() == latest || retentions.iter().all(|it| *it == retentions[0]) => {
                opened.outline.class
            }
            // An earlier revision stays readable though the latest is not.
            None => self.open(opened.trace, all, latest).await.map_or(opened.outline.class, |it| it.outline.class),
        };
        Some(stored_unix_us.saturating_add(retentions[class as usize].as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Api {
    fn bucket(&self) -> Result<&dyn MovedTraces, Failure> {
        self.store.moved().ok_or_else(|| Failure::bad(NO_BUCKET))
    }

    /// The traces must be of one shard.
    async fn mark(&self, traces: Vec<TraceId>, mark: Mark) -> Result<(), Failure> {
        let shard = traces[0].shard(self.store.shards());
        self.bucket()?.mark(shard, traces, mark).await?.map_err(Failure::BadRequest)
    }

    async fn describe_lifetime(&self, trace: TraceId) -> Result<Json<Value>, Failure> {
        let expires_unix_us = self.reader().find(trace, Wanted::Latest).await?.expires_unix_us;
        Ok(Json(json!({"trace_id": trace.to_string(), "expires_at": expires_unix_us.map(time_us)})))
    }
}

pub(crate) async fn keep(api: State<Api>, Path(id): Path<String>) -> Result<Json<Value>, Failure> {
    let (trace, _) = (id.parse()?, api.bucket()?);
    let check = async || api.reader().look_up(&[trace], Wanted::Latest).await.remove(0).map(drop);
    check().await?;
    api.mark(vec![trace], Mark::Kept).await?;
    // It may have expired just before its mark. It cannot afterwards.
    match check().await {
        Err(absent @ Failure::Absent { .. }) => api.mark(vec![trace], Mark::Released).await.and(Err(absent)),
        checked => checked.map(|()| Json(json!({"trace_id": trace.to_string(), "expires_at": null}))),
    }
}

pub(crate) async fn release(api: State<Api>, Path(id): Path<String>) -> Result<Json<Value>, Failure> {
    let (trace, _) = (id.parse()?, api.bucket()?);
    api.mark(vec![trace], Mark::Released).await?;
    match api.describe_lifetime(trace).await {
        // A trace that was kept past its retention expires as soon as it is let go.
        Err(Failure::Absent { body, .. }) if body["state"] == "expired" => {
            Ok(Json(json!({"trace_id": trace.to_string(), "expires_at": time_us(api.store.now_unix_us())})))
        }
        described => described,
    }
}

pub(crate) async fn delete(api: State<Api>, Path(id): Path<String>) -> Result<Json<Value>, Failure> {
    let (trace, _) = (id.parse()?, api.bucket()?);
    // A mistyped ID must not pass for a deletion. A trace that is on its way, or cannot be read just now, is deleted all the same.
    if let Err(Failure::Absent { message, body }) = api.reader().look_up(&[trace], Wanted::Latest).await.remove(0)
        && matches!(body["state"].as_str(), Some("unknown" | "refused"))
    {
        return Err(Failure::Absent { message, body });
    }
    api.mark(vec![trace], Mark::Deleted).await?;
    Ok(Json(json!({"deleted": [trace.to_string()]})))
}

/// Whether the parameter tells some traces of a range from others. A value that cannot be read counts, so that the search says what
/// is wrong with it.
fn is_condition(name: &str, value: &str) -> bool {
    match name {
        "start" | "end" => false,
        "q" => !value.parse::<backtrail_query::traceql::Query>().is_ok_and(|query| query.tests_nothing()),
        "min_duration" => crate::params::duration_ns(value) != Some(0),
        _ => !ARRANGING.contains(&name),
    }
}

/// Refuses the searches that a slip makes too wide, such as a script's unset variable.
fn check_deletion(params: &mut Params) -> Result<(), Failure> {
    let is_open_ended =
        |name: &str, value: &str| name == "attribute" && (value.ends_with("^=") || value.ends_with("!="));
    let empty = params.empty.iter().map(String::as_str).find(|name| !ARRANGING.contains(name));
    if let Some(name) = empty.or(params.has(is_open_ended).then_some("attribute")) {
        return Err(Failure::bad(format!("{name} has an empty value, so nothing was deleted")));
    } else if params.text("draft")?.is_some() || !params.has(is_condition) {
        return Err(Failure::bad(
            "give a condition that the traces to delete must meet, and no draft: a range of time or {} is not enough",
        ));
    }
    Ok(())
}

/// Deletes one page of a search, and answers as the search does, with `deleted` in place of `traces`.
pub(crate) async fn delete_matching(api: State<Api>, mut params: Params) -> Result<Json<Value>, Failure> {
    api.bucket()?;
    check_deletion(&mut params)?;
    let Json(mut answer) = crate::search::search(api.clone(), params).await?;
    let found = answer.as_object_mut().and_then(|fields| fields.remove("traces")).unwrap_or_default();
    let ids = found.as_array().into_iter().flatten().filter_map(|trace| trace["trace_id"].as_str());
    let (ids, mut by_shard) = (Vec::from_iter(ids), BTreeMap::<u32, Vec<TraceId>>::new());
    for trace in ids.iter().map(|id| id.parse::<TraceId>()) {
        let trace = trace?;
        by_shard.entry(trace.shard(api.store.shards())).or_default().push(trace);
    }
    // The listener's line names the caller. It leaves out the search, which may hold the very data that has leaked.
    tracing::info!(target: "backtrail::audit", traces = ids.join(","), "deleting the traces that a search found");
    let marking = join_all(by_shard.into_values().map(|traces| api.mark(traces, Mark::Deleted)));
    marking.await.into_iter().collect::<Result<(), _>>()?;
    answer["deleted"] = json!(ids);
    Ok(Json(answer))
}
